//! What lets a merge find that a write supersedes another, from request version 2 on.
//!
//! The extra values are in the high bits of existing fields, so that an earlier release still stores and relays them.

use kumo_log::Request;

use super::{WideTag, issued::IssuedRequest};

/// The low bits of a wide tag's `index` that are the operation's index.
const INDEX_BITS: u32 = 20;
/// The low bits of a late use's `checkpoint_count` that are that count.
const CHECKPOINT_COUNT_BITS: u32 = 40;
/// Under request version 3, this bit of that field says that the bits between have the original's operation count.
const RANGE_FLAG: u64 = 1 << 63;
/// Those start with the count's base-2 logarithm, in this many bits. The count without its highest bit follows.
const WIDTH_BITS: u32 = 5;
/// No write has more operations.
const MAX_OPERATION_COUNT: u64 = 1 << 18;
const SERIES_MASK: u64 = (1 << 48) - 1;

/// The issued key that a write supersedes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SupersededKey {
    series: u64,
    first_sequence: u64,
    /// The number of operations for which it was issued, or 1 if that is unknown.
    pub(super) operation_count: u64,
}

impl SupersededKey {
    /// `first_sequence` is the number of the first operation for which the key was issued.
    pub fn new(series: u64, first_sequence: u64) -> Self {
        Self {
            series,
            first_sequence: first_sequence % (u64::MAX >> INDEX_BITS),
            operation_count: 1,
        }
    }

    /// Supersedes all `operation_count` numbers of the key, which needs request version 3. Returns `None` if an entry
    /// cannot hold that count together with the first number, which takes over 2^20 earlier numbers in one process.
    pub fn with_operation_count(self, operation_count: u64) -> Option<Self> {
        let shift = INDEX_BITS + WIDTH_BITS + operation_count.checked_ilog2()?;
        (operation_count <= MAX_OPERATION_COUNT && self.first_sequence < RANGE_FLAG >> shift)
            .then_some(Self {
                operation_count,
                ..self
            })
    }

    /// The [`WideTag::key_hash`] of the superseding write, as a little-endian integer.
    pub fn to_key_hash(self) -> u64 {
        self.series.wrapping_add(self.first_sequence) & SERIES_MASK
    }

    /// The `index` field of the superseding write's operation at `index`.
    pub fn encode_index(self, index: u64) -> u64 {
        let width = self.operation_count.ilog2();
        if width == 0 {
            return (self.first_sequence + 1) << INDEX_BITS | index;
        }
        let range = self.first_sequence << width | (self.operation_count - (1 << width));
        RANGE_FLAG | (range << WIDTH_BITS | u64::from(width)) << INDEX_BITS | index
    }

    /// Returns `None` unless `request` is that of a superseding write.
    pub(super) fn from_request(request: Request, request_version: u32) -> Option<Self> {
        WideTag::from_request(request)?;
        let Request::LongTag { tag, index, .. } = request else {
            return None;
        };
        let (first_sequence, operation_count) = if request_version > 2 && index & RANGE_FLAG != 0 {
            let bits = (index - RANGE_FLAG) >> INDEX_BITS;
            let (range, width) = (bits >> WIDTH_BITS, bits % (1 << WIDTH_BITS));
            let count = (1 << width) + range % (1 << width);
            (range >> width, MAX_OPERATION_COUNT.min(count))
        } else {
            ((index >> INDEX_BITS).checked_sub(1)?, 1)
        };
        Some(Self {
            series: tag.wrapping_sub(first_sequence) & SERIES_MASK,
            first_sequence,
            operation_count,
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_entry_holds_the_range_of_the_superseded_key() {
        for (first_sequence, count) in [
            (0, 1),
            (0, 2),
            (7, 3),
            (1 << 24, 10_000),
            ((1 << 21) - 1, 250_000),
        ] {
            let key = SupersededKey::new(99, first_sequence)
                .with_operation_count(count)
                .unwrap();
            let wide = WideTag {
                tag: 1,
                key_hash: std::array::from_fn(|index| key.to_key_hash().to_le_bytes()[index]),
            };
            let request = wide.to_request(key.encode_index(5), 0, false);
            assert_eq!(SupersededKey::from_request(request, 3), Some(key));
            assert_eq!(decode_index(key.encode_index(5)), 5);
        }
        assert_eq!(
            SupersededKey::new(99, 1 << 21).with_operation_count(250_000),
            None
        );
    }
}
