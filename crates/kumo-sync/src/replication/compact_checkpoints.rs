//! A smaller encoding of many consecutive checkpoints, for a peer that is behind.
//!
//! A checkpoint of one write is mostly hashes and log ids, and its pack is too small to compress. The
//! hashes that the receiver can compute are set to zero, and the whole list is compressed.

use bytes::Bytes;
use kumo_log::{DecodeError, Hash, codec, pack};

use super::CheckpointItem;

/// Shorter lists save too little for the cost of a compression context.
const MIN_ITEM_COUNT: usize = 16;
/// The most bytes of a list before compression.
const MAX_CONTENT_BYTES: usize = 256 << 10;
/// The largest decompressed pack whose hash is omitted. It bounds the work of decoding.
const MAX_REHASHED_PACK_BYTES: usize = 2 << 10;
const COMPRESSION_LEVEL: i32 = 3;

/// Returns `None` if the plain encoding is preferable, or if decoding would not restore `items`.
pub(super) fn encode(items: &[CheckpointItem]) -> Option<Bytes> {
    if items.len() < MIN_ITEM_COUNT {
        return None;
    }
    let mut stripped = items.to_vec();
    for (index, item) in stripped.iter_mut().enumerate() {
        if index > 0 {
            item.checkpoint.parent = Hash::default();
        }
        if is_pack_hash_omitted(item) {
            item.checkpoint.pack_hash = Hash::default();
        }
    }
    let content = codec::encode(&stripped);
    if content.len() > MAX_CONTENT_BYTES || restore_hashes(stripped).ok()? != items {
        return None;
    }
    let compressed = zstd::bulk::compress(&content, COMPRESSION_LEVEL).ok()?;
    Some(compressed.into())
}

/// Restores the items. Only a certificate shows that the computed hashes are the confirmed ones.
pub(super) fn decode(bytes: &[u8]) -> Result<Vec<CheckpointItem>, DecodeError> {
    let content = zstd::bulk::decompress(bytes, MAX_CONTENT_BYTES)
        .map_err(|_| DecodeError::Invalid("compressed checkpoints"))?;
    restore_hashes(codec::decode("compact checkpoints", &content)?)
}

fn restore_hashes(mut items: Vec<CheckpointItem>) -> Result<Vec<CheckpointItem>, DecodeError> {
    let mut parent = None;
    for item in &mut items {
        if is_pack_hash_omitted(item) {
            item.checkpoint.pack_hash = pack::compute_hash(&item.pack)?;
        }
        item.checkpoint.parent = parent.unwrap_or(item.checkpoint.parent);
        parent = Some(item.checkpoint.compute_hash());
    }
    Ok(items)
}

fn is_pack_hash_omitted(item: &CheckpointItem) -> bool {
    !item.is_partial
        && pack::read_content_length(&item.pack)
            .is_ok_and(|length| length <= MAX_REHASHED_PACK_BYTES)
}

#[cfg(test)]
mod tests {
    use kumo_chain::{Checkpoint, LogUpdate};
    use kumo_log::{EntriesBuilder, EntryFields, LogId, Payload, Slice};

    use super::*;
    use crate::replication::Message;

    /// A chain of checkpoints with one entry each, of the given payload sizes, from 8 logs.
    fn create_items(payload_sizes: impl IntoIterator<Item = usize>) -> Vec<CheckpointItem> {
        let mut parent = Hash::compute("parent", &[]);
        let create_item = |(index, payload_size): (u64, usize)| {
            let mut builder = EntriesBuilder::default();
            builder.push(&EntryFields {
                timestamp_ms: index as i64 * 35,
                checkpoint_count: index,
                heads: &[],
                payload: Payload::Membership(&vec![7; payload_size]),
            });
            let (log, start) = (LogId([index as u8 % 8; 16]), index / 8);
            let entries = builder.finish();
            let pack = pack::encode(&[Slice {
                log,
                start,
                entries,
            }]);
            let checkpoint = Checkpoint {
                index,
                parent,
                confirmed_length: index + 1,
                logs: vec![LogUpdate {
                    log,
                    length: start + 1,
                    hash: pack.hash,
                    header: None,
                }],
                inner_cuts: Vec::new(),
                pack_hash: pack.hash,
                effects: Vec::new(),
            };
            parent = checkpoint.compute_hash();
            CheckpointItem {
                checkpoint,
                pack: pack.bytes,
                is_partial: false,
                certificate: None,
            }
        };
        (0..).zip(payload_sizes).map(create_item).collect()
    }

    #[test]
    fn small_checkpoints_take_under_a_third_of_their_plain_size() {
        let items = create_items([40; 80]);
        let plain_length = codec::encode(&items).len();
        let message = Message::Checkpoints(items);
        let bytes = message.encode();
        assert!(3 * bytes.len() < plain_length, "{} bytes", bytes.len());
        assert_eq!(Message::decode(&bytes), Ok(message));
    }

    #[test]
    fn partial_and_large_packs_keep_their_hashes() {
        let mut items = create_items((0..20).map(|index| index * 200));
        (items[3].pack, items[3].is_partial) = (pack::encode(&[]).bytes, true);
        assert_eq!(decode(&encode(&items).unwrap()), Ok(items));
    }

    #[test]
    fn items_that_are_no_chain_keep_the_plain_encoding() {
        let mut items = create_items([40; 20]);
        items.swap(5, 6);
        assert_eq!(encode(&items), None);
    }

    #[test]
    fn content_above_the_limit_is_neither_encoded_nor_decoded() {
        let items = create_items([40; 2_000]);
        assert_eq!(encode(&items), None);
        let bytes = zstd::bulk::compress(&codec::encode(&items), COMPRESSION_LEVEL).unwrap();
        assert_eq!(
            decode(&bytes),
            Err(DecodeError::Invalid("compressed checkpoints"))
        );
    }
}
