//! Compares the requests of two entries with clients' keys, whichever request version each has.

use kumo_log::Request;

use super::{REQUEST_WINDOW_LENGTH, UNTAGGED_COUNT_OFFSET, WideTag, superseding, wide};

/// What the request of an entry says about its client's key.
#[derive(Clone, Copy, Debug)]
pub struct ClientTag {
    /// The first bits of the hash of the member, the key and the body. Narrow and wide tags have them.
    pub tag: u32,
    /// `None` for a narrow tag.
    pub wide_tag: Option<WideTag>,
    /// The operation's index in its write.
    pub index: u64,
    /// `None` if its writer lacked entries of a release before 0.3.0.
    observed_count: Option<u64>,
}

impl ClientTag {
    /// Returns `None` unless `request` has a client's key.
    pub fn from_request(request: Request) -> Option<Self> {
        let (tag, observed_count, index) = match request {
            Request::ShortTag {
                tag,
                observed_count,
            } => (tag, observed_count, 0),
            Request::LongTag {
                tag,
                observed_count,
                index,
            } => (tag as u32, observed_count, index),
            _ => return None,
        };
        Some(match WideTag::from_request(request) {
            Some(wide) => Self {
                tag: wide.tag,
                wide_tag: Some(wide),
                index: superseding::decode_index(index),
                observed_count: wide::decode_observed_count(observed_count),
            },
            None => Self {
                tag,
                wide_tag: None,
                index,
                observed_count: Some(observed_count).filter(|&count| count < UNTAGGED_COUNT_OFFSET),
            },
        })
    }

    /// Whether both are equal in each part that both have.
    pub fn matches_tag(&self, other: &Self) -> bool {
        self.tag == other.tag
            && (self.wide_tag.zip(other.wide_tag)).is_none_or(|(left, right)| left == right)
    }

    /// Whether its writer had lost records of keys, given that the view had forgotten the request `earlier`. A writer
    /// with all records has then observed at least [`REQUEST_WINDOW_LENGTH`] more requests.
    pub fn shows_lost_keys(&self, earlier: &Self) -> bool {
        self.observed_count
            .is_none_or(|count| count < earlier.observed_count.unwrap_or(0) + REQUEST_WINDOW_LENGTH)
    }
}
