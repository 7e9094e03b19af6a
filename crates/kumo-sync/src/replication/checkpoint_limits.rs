//! Bounds the memory and the time that one message of checkpoints can cost its receiver.
//!
//! Its size bounds neither: a kilobyte can decompress to a whole pack, and a partial pack can name one. A
//! sender ends a message where the receiver would refuse the next item.

use std::ops::Range;

use super::CheckpointItem;
use kumo_log::{LogId, Slice, pack};
use kumo_order::TailSnapshot;

const MAX_ITEM_COUNT: usize = 4096;
const MAX_PARTIAL_PACK_COUNT: usize = 4;
/// No item follows packs with this many decompressed bytes.
const FULL_CONTENT_BYTES: usize = 16 << 20;

/// Why a message of checkpoints is refused.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum MessageLimitError {
    /// The checkpoint with this index does not follow the previous one.
    #[error("checkpoint {0} does not follow the previous one of its message")]
    NotConsecutive(u64),
    /// The message was full before the checkpoint with this index.
    #[error(
        "checkpoint {0} follows {MAX_ITEM_COUNT} checkpoints, {MAX_PARTIAL_PACK_COUNT} partial packs or \
         {FULL_CONTENT_BYTES} decompressed bytes in its message"
    )]
    Full(u64),
}

/// The cost of the items of one message so far.
#[derive(Default)]
pub struct MessageCost {
    item_count: usize,
    partial_pack_count: usize,
    content_bytes: usize,
}

impl MessageCost {
    /// Adds the cost of `item`.
    pub fn add_item(&mut self, item: &CheckpointItem) {
        self.item_count += 1;
        self.partial_pack_count += usize::from(item.is_partial);
        // A pack without a valid length fails before it is decompressed.
        self.content_bytes += pack::read_content_length(&item.pack).unwrap_or(0);
    }

    /// Whether the message may have no further item.
    pub fn is_full(&self) -> bool {
        self.item_count >= MAX_ITEM_COUNT
            || self.partial_pack_count >= MAX_PARTIAL_PACK_COUNT
            || self.content_bytes >= FULL_CONTENT_BYTES
    }
}

/// Checks a received message, without decompressing anything.
pub fn check_message_limits(items: &[CheckpointItem]) -> Result<(), MessageLimitError> {
    let mut cost = MessageCost::default();
    for (previous, item) in items.iter().zip(items.iter().skip(1)) {
        let index = item.checkpoint.index;
        cost.add_item(previous);
        if cost.is_full() {
            return Err(MessageLimitError::Full(index));
        }
        if previous.checkpoint.index.checked_add(1) != Some(index) {
            return Err(MessageLimitError::NotConsecutive(index));
        }
    }
    Ok(())
}

/// Loads the entries of `log` at `indexes`, unless they are not stored, or are known to exceed a pack.
pub fn load_bounded_slice(tail: &TailSnapshot, log: &LogId, indexes: Range<u64>) -> Option<Slice> {
    let is_bounded = indexes.end.checked_sub(indexes.start)? <= pack::MAX_PACK_ENTRIES as u64
        && tail.count_inner_bytes(log, indexes.clone()) <= pack::MAX_PACK_BYTES;
    is_bounded.then(|| tail.load_slice(log, indexes).ok()?)?
}

#[cfg(test)]
mod tests {
    use kumo_chain::Checkpoint;
    use kumo_log::{EntriesBuilder, EntryFields, Hash, LogId, Payload, Slice};

    use super::*;

    fn create_items(count: u64, slices: &[Slice], is_partial: bool) -> Vec<CheckpointItem> {
        let pack = pack::encode(slices);
        let create_item = |index| CheckpointItem {
            checkpoint: Checkpoint {
                index,
                parent: Hash::default(),
                confirmed_length: 0,
                logs: Vec::new(),
                inner_cuts: Vec::new(),
                pack_hash: pack.hash,
                effects: Vec::new(),
            },
            pack: pack.bytes.clone(),
            is_partial,
            certificate: None,
        };
        (0..count).map(create_item).collect()
    }

    /// Asserts that a message may have `count` of these items, and no more.
    fn assert_item_limit(count: usize, slices: &[Slice], is_partial: bool) {
        let items = create_items(count as u64 + 1, slices, is_partial);
        assert_eq!(check_message_limits(&items[..count]), Ok(()));
        let expected = Err(MessageLimitError::Full(count as u64));
        assert_eq!(check_message_limits(&items), expected);
    }

    #[test]
    fn empty_and_partial_packs_are_limited_by_their_count() {
        assert_item_limit(MAX_ITEM_COUNT, &[], false);
        assert_item_limit(MAX_PARTIAL_PACK_COUNT, &[], true);
    }

    #[test]
    fn compressible_packs_are_limited_by_their_content() {
        let mut builder = EntriesBuilder::default();
        for _ in 0..9 {
            builder.push(&EntryFields {
                timestamp_ms: 0,
                checkpoint_count: 0,
                heads: &[],
                payload: Payload::Membership(&vec![0; 1_000_000]),
            });
        }
        let slice = Slice {
            log: LogId([1; 16]),
            start: 0,
            entries: builder.finish(),
        };
        assert_item_limit(2, &[slice], false);
    }

    #[test]
    fn an_index_cannot_repeat() {
        let mut items = create_items(2, &[], false);
        items[1].checkpoint.index = 0;
        assert_eq!(
            check_message_limits(&items),
            Err(MessageLimitError::NotConsecutive(0))
        );
    }
}
