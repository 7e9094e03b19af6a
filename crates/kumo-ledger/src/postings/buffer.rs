//! Collects the postings of one run, and sorts them by item.
//!
//! Sites and items have separate dictionaries, which stay in the processor's cache. A table of all pairs would not.

use std::hash::BuildHasher;

use hashbrown::HashTable;
use kumo_view::ViewError;
use prefetch_index::prefetch_index;

use super::merge::PostingWriter;
use super::replay_rows::PREFETCH_DISTANCE;
use super::run::RunWriter;
use super::{Header, Posting, Section};

const HEADER_BYTES: usize = size_of::<[u64; 5]>();
const CACHE_LINE_BYTES: usize = 64;

/// Numbers byte strings in the order of their first use.
#[derive(Default)]
struct Dictionary {
    words: Vec<Box<[u8]>>,
    ids: HashTable<u32>,
    hasher: foldhash::fast::RandomState,
}

impl Dictionary {
    #[inline]
    fn insert_word(&mut self, word: &[u8]) -> u32 {
        let (hash, words) = (self.hasher.hash_one(word), &mut self.words);
        if let Some(&id) = self.ids.find(hash, |&id| *words[id as usize] == *word) {
            return id;
        }
        words.push(word.into());
        let rehash = |&id: &u32| self.hasher.hash_one(&*words[id as usize]);
        *(self.ids.insert_unique(hash, words.len() as u32 - 1, rehash)).get()
    }

    /// Writes `locations` to `output`, in a stable order by the word with the id `get_id`.
    fn sort_locations(
        &self,
        locations: &[Location],
        output: &mut [Location],
        get_id: impl Fn(&Location) -> u32,
    ) {
        let mut offsets = vec![0; self.words.len()];
        (locations.iter()).for_each(|location| offsets[get_id(location) as usize] += 1);
        let (mut ids, mut offset) = (Vec::from_iter(0..self.words.len()), 0);
        ids.sort_unstable_by_key(|&id| &self.words[id]);
        for id in ids {
            offset += std::mem::replace(&mut offsets[id], offset);
        }
        for location in locations {
            let offset = &mut offsets[get_id(location) as usize];
            output[std::mem::replace(offset, *offset + 1)] = *location;
        }
    }
}

/// The item of a posting, and its range in [`PostingBuffer::bytes`].
#[derive(Clone, Copy)]
struct Location {
    site: u32,
    item: u32,
    start: u32,
    end: u32,
}

#[derive(Default)]
pub(super) struct PostingBuffer {
    /// The part of an item key before the item's name, and the rest.
    sites: Dictionary,
    items: Dictionary,
    locations: Vec<Location>,
    /// Each posting's header and body.
    bytes: Vec<u8>,
    /// Whether a posting has a lower position than its predecessor.
    is_unordered: bool,
    last_position: u64,
}

impl PostingBuffer {
    pub fn with_capacity(posting_count: usize) -> Self {
        Self {
            locations: Vec::with_capacity(posting_count),
            bytes: Vec::with_capacity(posting_count * 2 * HEADER_BYTES),
            ..Self::default()
        }
    }

    /// The size of the encoded postings, without their headers.
    pub fn count_body_bytes(&self) -> usize {
        self.bytes.len() - HEADER_BYTES * self.locations.len()
    }

    /// Appends a posting. Those of one position keep their order.
    #[inline]
    pub fn push_posting(&mut self, stock_key: &[u8], header: Header, posting: &Posting<'_>) {
        let item_key = super::get_item_key(stock_key);
        let site_length = item_key.iter().position(|&byte| byte == 0);
        let (site, item) = item_key.split_at(site_length.map_or(0, |length| length + 1));
        self.is_unordered |=
            std::mem::replace(&mut self.last_position, header.position) > header.position;
        let start = self.bytes.len() as u32;
        (self.bytes).extend_from_slice(header.to_integers().map(u64::to_le_bytes).as_flattened());
        posting.encode(&mut self.bytes);
        self.locations.push(Location {
            site: self.sites.insert_word(site),
            item: self.items.insert_word(item),
            start,
            end: u32::try_from(self.bytes.len()).expect("a run's postings are below 4 GiB"),
        });
    }

    #[inline]
    fn read_posting(&self, location: &Location) -> (Header, &[u8]) {
        let (header, body) =
            self.bytes[location.start as usize..location.end as usize].split_at(HEADER_BYTES);
        let integers = std::array::from_fn(|index| u64::from_le_bytes(header.as_chunks().0[index]));
        (Header::from_integers(integers), body)
    }

    /// Writes the postings by item key, and those of one item by position.
    pub fn write_postings(mut self, writer: &mut RunWriter<'_>) -> Result<(), ViewError> {
        let mut locations = std::mem::take(&mut self.locations);
        if self.is_unordered {
            locations.sort_by_key(|location| self.read_posting(location).0.position);
        }
        let mut buffer = locations.clone();
        (self.items).sort_locations(&locations, &mut buffer, |location| location.item);
        (self.sites).sort_locations(&buffer, &mut locations, |location| location.site);
        let (mut posting_writer, mut key) =
            (PostingWriter::default(), vec![Section::Postings as u8]);
        let mut last_ids = None;
        for (index, location) in locations.iter().enumerate() {
            if let Some(later) = locations.get(index + PREFETCH_DISTANCE) {
                prefetch_index(&self.bytes, later.start as usize);
                prefetch_index(&self.bytes, later.start as usize + CACHE_LINE_BYTES);
            }
            let ids = (location.site as usize, location.item as usize);
            if last_ids.replace(ids) != Some(ids) {
                key.truncate(1);
                key.extend_from_slice(&self.sites.words[ids.0]);
                key.extend_from_slice(&self.items.words[ids.1]);
                posting_writer.select_item(writer, &key)?;
            }
            let (header, body) = self.read_posting(location);
            posting_writer.append_posting(writer, header, body)?;
        }
        posting_writer.finish_item(writer)
    }
}
