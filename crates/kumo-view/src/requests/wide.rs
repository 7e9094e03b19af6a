//! A client's key with 80 bits: 48 of the key alone, and 32 of the key with its body.
//!
//! It has the form of a [`Request::LongTag`], so that a release that cannot apply it still stores and relays it.

use kumo_log::{Hash, Request};

const WIDE_FLAG: u64 = 1 << 63;
const UNTAGGED_FLAG: u64 = 1 << 62;
const COUNT_BITS: u32 = 30;
/// The length of a key's hash.
pub(super) const KEY_HASH_BYTES: usize = 6;

/// Identifies a write with a client's key, under [request version](crate::Application::get_request_version) 2.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WideTag {
    /// A hash of the member and the key.
    pub key_hash: [u8; KEY_HASH_BYTES],
    /// A hash of the member, the key and the body. Narrow tags of the same write start with it.
    pub tag: u32,
}

impl WideTag {
    /// Takes the first bytes of both hashes.
    pub fn from_hashes(key_hash: &Hash, request_hash: &Hash) -> Self {
        Self {
            key_hash: std::array::from_fn(|index| key_hash.0[index]),
            tag: u32::from_le_bytes(std::array::from_fn(|index| request_hash.0[index])),
        }
    }

    /// Returns the request of the operation at `index`. Its writer has seen `observed_count` tagged requests of its
    /// member, and `has_unknown_logs` if the write may repeat an entry without a request.
    pub fn to_request(self, index: u64, observed_count: u64, has_unknown_logs: bool) -> Request {
        let flags = WIDE_FLAG | if has_unknown_logs { UNTAGGED_FLAG } else { 0 };
        Request::LongTag {
            tag: (self.key_hash.iter()).rfold(0, |hash, &byte| hash << 8 | u64::from(byte)),
            observed_count: flags
                | (observed_count % (1 << COUNT_BITS)) << 32
                | u64::from(self.tag),
            index,
        }
    }

    /// Returns `None` for any other kind of request.
    #[inline]
    pub fn from_request(request: Request) -> Option<Self> {
        match request {
            Request::LongTag {
                tag,
                observed_count,
                ..
            } if observed_count & WIDE_FLAG != 0 => Some(Self {
                key_hash: std::array::from_fn(|index| tag.to_le_bytes()[index]),
                tag: observed_count as u32,
            }),
            _ => None,
        }
    }
}

/// Returns the low bits of the count in the `observed_count` field of a wide request, unless its writer had unknown logs.
pub(super) fn decode_observed_count(observed_count: u64) -> Option<u64> {
    (observed_count & UNTAGGED_FLAG == 0).then_some((observed_count >> 32) % (1 << COUNT_BITS))
}

/// Returns the difference between `request_count` and the count in the `observed_count` field of a wide request.
pub(super) fn count_missed_requests(request_count: u64, observed_count: u64) -> u64 {
    if observed_count & UNTAGGED_FLAG != 0 {
        return super::UNTAGGED_COUNT_OFFSET;
    }
    // The field has only the count's low bits.
    let difference = request_count.wrapping_sub(observed_count >> 32) << (64 - COUNT_BITS);
    (difference as i64 >> (64 - COUNT_BITS)).unsigned_abs()
}
