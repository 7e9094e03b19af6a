//! What lets a merge find that a write supersedes another, under request version 2.
//!
//! The extra values are in the high bits of existing fields, so that an earlier release still stores and relays them.

use kumo_log::Request;

use super::{WideTag, issued::IssuedRequest};

/// The low bits of a wide tag's `index` that are the operation's index.
const INDEX_BITS: u32 = 20;
/// The low bits of a late use's `checkpoint_count` that are that count.
const CHECKPOINT_COUNT_BITS: u32 = 40;
const SERIES_MASK: u64 = (1 << 48) - 1;

/// The issued key that a write supersedes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SupersededKey {
    series: u64,
    first_sequence: u64,
}

impl SupersededKey {
    /// `first_sequence` is the number of the first operation for which the key was issued.
    pub fn new(series: u64, first_sequence: u64) -> Self {
        Self {
            series,
            first_sequence: first_sequence % (u64::MAX >> INDEX_BITS),
        }
    }

    /// The [`WideTag::key_hash`] of the superseding write, as a little-endian integer.
    pub fn to_key_hash(self) -> u64 {
        self.series.wrapping_add(self.first_sequence) & SERIES_MASK
    }

    /// The `index` field of the superseding write's operation at `index`.
    pub fn encode_index(self, index: u64) -> u64 {
        (self.first_sequence + 1) << INDEX_BITS | index
    }

    /// Returns `None` unless `request` is that of a superseding write.
    pub(super) fn from_request(request: Request) -> Option<Self> {
        WideTag::from_request(request)?;
        let Request::LongTag { tag, index, .. } = request else {
            return None;
        };
        let first_sequence = (index >> INDEX_BITS).checked_sub(1)?;
        Some(Self {
            series: tag.wrapping_sub(first_sequence) & SERIES_MASK,
            first_sequence,
        })
    }

    /// The request of the superseded write's first operation.
    pub(super) fn to_original(self) -> IssuedRequest {
        IssuedRequest::new(self.series, self.first_sequence)
    }
}

/// The operation's index in the `index` field of a wide tag.
#[inline]
pub(super) fn decode_index(field: u64) -> u64 {
    field % (1 << INDEX_BITS)
}

/// The `checkpoint_count` field of a [`Request::IssuedEarlier`] for the operation at `index` of its write.
pub fn encode_late_use(checkpoint_count: u64, index: u64) -> u64 {
    index << CHECKPOINT_COUNT_BITS | checkpoint_count
}

/// Returns the arguments of [`encode_late_use`].
pub(super) fn decode_late_use(field: u64) -> (u64, u64) {
    (
        field % (1 << CHECKPOINT_COUNT_BITS),
        field >> CHECKPOINT_COUNT_BITS,
    )
}
