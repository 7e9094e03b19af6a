//! A range of the order, with everything that executing it needs.

use kumo_log::{EntryFields, EntryId, Payload, Slice};
use kumo_order::EntryLocation;

use crate::{Context, Writer, digest::EntryHash};

/// Consecutive entries of the order.
pub(crate) struct OrderedBatch<W = Writer> {
    /// The position of the first entry.
    pub start: u64,
    /// The index of the last checkpoint, if the entries are confirmed.
    pub last_checkpoint_index: u64,
    /// The entries. A log may have several slices.
    pub slices: Vec<Slice>,
    /// The writer of each slice, or only its key.
    pub writers: Vec<W>,
    /// The location of each entry, by position.
    pub order: Vec<EntryLocation>,
}

impl<W> Default for OrderedBatch<W> {
    fn default() -> Self {
        Self {
            start: 0,
            last_checkpoint_index: 0,
            slices: Vec::new(),
            writers: Vec::new(),
            order: Vec::new(),
        }
    }
}

impl<W> OrderedBatch<W> {
    pub fn map_writers<T>(self, map: impl FnMut(W) -> T) -> OrderedBatch<T> {
        OrderedBatch {
            start: self.start,
            last_checkpoint_index: self.last_checkpoint_index,
            slices: self.slices,
            writers: self.writers.into_iter().map(map).collect(),
            order: self.order,
        }
    }

    /// The position after the last entry.
    pub fn end(&self) -> u64 {
        self.start + self.order.len() as u64
    }

    #[inline(always)]
    pub fn get_id(&self, EntryLocation { slice, offset }: EntryLocation) -> EntryId {
        self.slices[slice as usize].get_id(offset as usize)
    }

    #[inline(always)]
    pub fn get_bytes(&self, EntryLocation { slice, offset }: EntryLocation) -> &[u8] {
        self.slices[slice as usize]
            .entries
            .get_bytes(offset as usize)
    }

    #[inline(always)]
    pub fn compute_hash(&self, item: EntryLocation) -> EntryHash {
        EntryHash::new(self.get_id(item), self.get_bytes(item))
    }

    #[inline(always)]
    pub fn get_payload(&self, item: EntryLocation) -> Payload<'_> {
        self.get_content(item).payload
    }

    #[inline(always)]
    pub fn get_content(&self, EntryLocation { slice, offset }: EntryLocation) -> EntryFields<'_> {
        self.slices[slice as usize]
            .entries
            .get_content(offset as usize)
    }
}

impl OrderedBatch {
    /// The context and the payload of an entry.
    #[inline(always)]
    pub fn get_inputs(&self, item: EntryLocation) -> (Context<'_>, Payload<'_>) {
        let (writer, content) = (&self.writers[item.slice as usize], self.get_content(item));
        (
            Context::from_entry(self.get_id(item), writer, &content),
            content.payload,
        )
    }
}
