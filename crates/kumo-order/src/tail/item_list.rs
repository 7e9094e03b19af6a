//! An explicit order of entries, packed into shared chunks at about 6 bytes per entry.

use std::{ops::RangeInclusive, sync::Arc};

use kumo_log::codec::{decode_zigzag, encode_zigzag, read_varint, write_varint};

use crate::merge::Item;

/// The most items in a chunk. An insertion unpacks whole chunks.
const MAX_CHUNK_ITEMS: usize = if cfg!(test) { 8 } else { 2048 };

#[derive(Clone)]
pub(super) struct Chunk {
    /// The key, the index and the timestamp's delta of each item, as varints.
    bytes: Vec<u8>,
    item_count: usize,
    last_timestamp_ms: i64,
    timestamps: RangeInclusive<i64>,
}

impl Chunk {
    pub fn max_timestamp_ms(&self) -> i64 {
        *self.timestamps.end()
    }

    pub fn iter(&self) -> impl Iterator<Item = Item> {
        let (mut input, mut timestamp_ms) = (&self.bytes[..], 0_i64);
        std::iter::from_fn(move || {
            let key = read_varint(&mut input).ok()? as u32;
            let index = read_varint(&mut input).ok()?;
            timestamp_ms = timestamp_ms.wrapping_add(decode_zigzag(read_varint(&mut input).ok()?));
            Some(Item {
                key,
                index,
                timestamp_ms,
            })
        })
    }

    #[inline]
    fn push(&mut self, item: Item) {
        let timestamp_ms = item.timestamp_ms;
        let delta = timestamp_ms.wrapping_sub(self.last_timestamp_ms);
        write_varint(&mut self.bytes, u64::from(item.key));
        write_varint(&mut self.bytes, item.index);
        write_varint(&mut self.bytes, encode_zigzag(delta));
        self.item_count += 1;
        self.last_timestamp_ms = timestamp_ms;
        let (min, max) = (*self.timestamps.start(), *self.timestamps.end());
        self.timestamps = min.min(timestamp_ms)..=max.max(timestamp_ms);
    }
}

/// Cloning copies one pointer per chunk, and the last chunk.
#[derive(Clone, Default)]
pub(super) struct ItemList {
    sealed: Vec<Arc<Chunk>>,
    /// The chunk after `sealed`, which is not empty.
    open: Option<Chunk>,
    item_count: u64,
}

impl ItemList {
    pub fn len(&self) -> u64 {
        self.item_count
    }

    pub fn iter_chunks(&self) -> impl DoubleEndedIterator<Item = &Chunk> {
        self.sealed.iter().map(Arc::as_ref).chain(&self.open)
    }

    pub fn chunk_count(&self) -> usize {
        self.sealed.len() + usize::from(self.open.is_some())
    }

    /// The items from `offset` on.
    pub fn iter_from(&self, mut offset: u64) -> impl Iterator<Item = Item> {
        let mut skipped_count = 0;
        for chunk in self.iter_chunks() {
            if offset < chunk.item_count as u64 {
                break;
            }
            offset -= chunk.item_count as u64;
            skipped_count += 1;
        }
        let chunks = self.iter_chunks().skip(skipped_count);
        chunks.flat_map(Chunk::iter).skip(offset as usize)
    }

    /// The offset of `item`. The search starts at the end, where recent entries are.
    pub fn find_offset(&self, item: Item) -> Option<u64> {
        let mut start = self.item_count;
        self.iter_chunks().rev().find_map(|chunk| {
            start -= chunk.item_count as u64;
            if !chunk.timestamps.contains(&item.timestamp_ms) {
                return None;
            }
            Some(start + chunk.iter().position(|other| other == item)? as u64)
        })
    }

    #[inline]
    pub fn push(&mut self, item: Item) {
        let chunk = self.open.get_or_insert_with(|| Chunk {
            bytes: Vec::with_capacity(256),
            item_count: 0,
            last_timestamp_ms: 0,
            timestamps: item.timestamp_ms..=item.timestamp_ms,
        });
        chunk.push(item);
        self.item_count += 1;
        if chunk.item_count == MAX_CHUNK_ITEMS {
            self.seal_open_chunk();
        }
    }

    /// Appends a chunk, and merges it with a small last one, so that chunks stay half full on average.
    pub fn push_chunk(&mut self, chunk: Arc<Chunk>) {
        let open_count = self.open.as_ref().map_or(0, |open| open.item_count);
        if open_count + chunk.item_count < MAX_CHUNK_ITEMS {
            chunk.iter().for_each(|item| self.push(item));
            return;
        }
        self.seal_open_chunk();
        self.item_count += chunk.item_count as u64;
        self.sealed.push(chunk);
    }

    /// Removes and returns the chunks from `chunk_index` on.
    pub fn split_off_chunks(&mut self, chunk_index: usize) -> Vec<Arc<Chunk>> {
        if chunk_index >= self.chunk_count() {
            return Vec::new();
        }
        let mut chunks = self.sealed.split_off(chunk_index);
        chunks.extend(self.open.take().map(Arc::new));
        self.item_count -= chunks
            .iter()
            .map(|chunk| chunk.item_count as u64)
            .sum::<u64>();
        chunks
    }

    /// Removes the first `count` items.
    pub fn remove_prefix(&mut self, mut count: u64) {
        for chunk in self.split_off_chunks(0) {
            if count == 0 {
                self.push_chunk(chunk);
                continue;
            }
            if count < chunk.item_count as u64 {
                chunk
                    .iter()
                    .skip(count as usize)
                    .for_each(|item| self.push(item));
            }
            count = count.saturating_sub(chunk.item_count as u64);
        }
    }

    fn seal_open_chunk(&mut self) {
        if let Some(mut chunk) = self.open.take() {
            chunk.bytes.shrink_to_fit();
            self.sealed.push(Arc::new(chunk));
        }
    }
}
