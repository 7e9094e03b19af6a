//! Idempotency keys that a node issues. Their sequence numbers cost almost nothing in entries and views.

use std::ops::Range;

use kumo_log::{Hash, PublicKey, codec};
use kumo_store::Storage;

use crate::{RequestError, context::records::RecordKind};

/// The first bytes of an issued key. The hash of a client's key has them with a probability of 2^-48.
const PREFIX: &[u8] = b"issued";
/// Replaces [`PREFIX`] in the key of a write that supersedes the one for which the key was issued.
const SUPERSEDING_PREFIX: &[u8] = b"reused";
const INTEGER_BYTES: usize = 6;
/// The low bits of the first number's and of the checkpoint count's integer that have those. The high bits together state
/// the number of further operations. They are 0 in the keys of releases up to 0.4.0.
const SEQUENCE_BITS: u32 = 38;
const CHECKPOINT_COUNT_BITS: u32 = 40;
const LOW_COUNT_BITS: u32 = 8 * INTEGER_BYTES as u32 - SEQUENCE_BITS;

/// The content of an [`Idempotency::key`](crate::Idempotency::key) that a node issued.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct IssuedKey {
    /// See [`LogId::to_series`](kumo_log::LogId::to_series).
    pub series: u64,
    /// One number for each operation.
    pub sequences: Range<u64>,
    /// The number of checkpoints that the node had.
    pub checkpoint_count: u64,
}

impl IssuedKey {
    /// Returns the prefix, three integers, and a checksum that binds them to `member` and `body`.
    pub fn encode(&self, member: &PublicKey, body: &Hash) -> Hash {
        self.encode_with_count(member, body, self.sequences.end - self.sequences.start)
    }

    fn encode_with_count(&self, member: &PublicKey, body: &Hash, stated_count: u64) -> Hash {
        let further_count = stated_count.saturating_sub(1);
        let integers = [
            self.series,
            self.sequences.start | (further_count % (1 << LOW_COUNT_BITS)) << SEQUENCE_BITS,
            self.checkpoint_count | (further_count >> LOW_COUNT_BITS) << CHECKPOINT_COUNT_BITS,
        ];
        let content = codec::encode(&(integers, self.sequences.end));
        let checksum = Hash::compute("kumo issued key 1", &[&member.0, &body.0, &content]);
        let [series, start, count] = integers.map(u64::to_le_bytes);
        let integers = [&series, &start, &count].map(|bytes| &bytes[..INTEGER_BYTES]);
        let bytes = [PREFIX, &integers.concat(), &checksum.0].concat();
        Hash(std::array::from_fn(|index| bytes[index]))
    }

    /// Returns `None` for a client's key, and fails if `key` was issued for another member or request.
    pub fn decode(
        key: &Hash,
        member: &PublicKey,
        body: &Hash,
        operation_count: usize,
    ) -> Result<Option<Self>, RequestError> {
        let Some(bytes) = key.0.strip_prefix(PREFIX) else {
            return Ok(None);
        };
        let mut issued = Self::decode_integers(bytes);
        let stated_count = issued.sequences.end - issued.sequences.start;
        issued.sequences.end = issued.sequences.start + operation_count as u64;
        match issued.encode_with_count(member, body, stated_count) == *key {
            true => Ok(Some(issued)),
            false => Err(RequestError::IdempotencyMismatch),
        }
    }

    /// Like [`Self::decode`], if the number of operations is unknown. It tries each up to `max_count`.
    pub fn decode_with_any_count(
        key: &Hash,
        member: &PublicKey,
        body: &Hash,
        max_count: usize,
    ) -> Option<Self> {
        key.0.starts_with(PREFIX).then(|| {
            (1..=max_count).find_map(|count| Self::decode(key, member, body, count).ok().flatten())
        })?
    }

    /// Returns the first operation's part of `key`, without checking it against a body. `None` for a client's key.
    pub fn decode_unchecked(key: &Hash) -> Option<Self> {
        let mut issued = Self::decode_integers(key.0.strip_prefix(PREFIX)?);
        issued.sequences.end = issued.sequences.start + 1;
        Some(issued)
    }

    /// Whether the node may have issued this key before its last loss. The only copy of its write may then be on a peer
    /// that the node has not reached.
    pub fn precedes_loss(&self, storage: &Storage) -> bool {
        RecordKind::LossEnd.read(storage, &[]) >= Some(self.checkpoint_count)
    }

    /// Returns the key that `key` supersedes, if it does, with as many operations as it states.
    pub fn decode_superseded(key: &Hash) -> Option<Self> {
        key.0
            .strip_prefix(SUPERSEDING_PREFIX)
            .map(Self::decode_integers)
    }

    fn decode_integers(bytes: &[u8]) -> Self {
        let [series, start, checkpoint_count] = std::array::from_fn(|index| {
            let bytes = bytes[index * INTEGER_BYTES..][..INTEGER_BYTES].iter();
            bytes.rfold(0, |value, &byte| value << 8 | u64::from(byte))
        });
        let further_count =
            start >> SEQUENCE_BITS | (checkpoint_count >> CHECKPOINT_COUNT_BITS) << LOW_COUNT_BITS;
        let start = start % (1 << SEQUENCE_BITS);
        Self {
            series,
            sequences: start..start + further_count + 1,
            checkpoint_count: checkpoint_count % (1 << CHECKPOINT_COUNT_BITS),
        }
    }
}

impl crate::Idempotency {
    /// Whether `key` has the form of the keys that nodes issue.
    pub fn is_issued_key(key: &Hash) -> bool {
        key.0.starts_with(PREFIX)
    }

    /// Returns a key for any other body. This node saves only one of the writes with that key or `issued_key`.
    ///
    /// It is a client's key to the views, so that a different write is no duplicate after a wipe.
    pub fn derive_superseding_key(mut issued_key: Hash) -> Hash {
        issued_key.0[..PREFIX.len()].copy_from_slice(SUPERSEDING_PREFIX);
        issued_key
    }

    /// Returns the key of the write's record.
    pub(super) fn encode_record_key(&self) -> Vec<u8> {
        match self.key.0.strip_prefix(SUPERSEDING_PREFIX) {
            Some(rest) => [PREFIX, rest].concat(),
            None => self.key.0.to_vec(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Idempotency;

    #[test]
    fn a_key_states_its_operation_count_and_one_without_it_stays_valid() {
        let (member, body) = (PublicKey::default(), Hash::default());
        for count in [1, 3, 1025, 250_000] {
            let issued = IssuedKey {
                series: 5,
                sequences: 70..70 + count,
                checkpoint_count: 9,
            };
            let key = issued.encode(&member, &body);
            for key in [key, issued.encode_with_count(&member, &body, 1)] {
                let decode = |count: u64| IssuedKey::decode(&key, &member, &body, count as usize);
                assert_eq!(decode(count), Ok(Some(issued.clone())));
                assert_eq!(decode(count + 1), Err(RequestError::IdempotencyMismatch));
            }
            assert_eq!(
                IssuedKey::decode_superseded(&Idempotency::derive_superseding_key(key)),
                Some(issued)
            );
        }
    }
}
