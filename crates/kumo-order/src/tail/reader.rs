//! Streams a tail's order in bounded chunks.

use hashbrown::HashMap;
use kumo_log::{EntryId, LogId, PublicKey, Slice};

use super::{ItemList, TailOrder, segments::DenseCut};
use crate::{
    EntryLocation, LoadError, LogSlot,
    merge::{Item, LogRange, Merger},
    window::WindowLoader,
};

/// The fewest entries for which a segment's order is cached for other readers.
const MIN_CACHED_SEGMENT_ENTRIES: u64 = if cfg!(test) { 4 } else { 8192 };

/// Determines the order of a segment: the snapshot's generation, and each slot's log and range.
pub(super) type SegmentKey = (u64, Vec<(u32, LogId, u64, u64)>);

/// An entry's id, with the slot in place of the log id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct OrderedId {
    /// See [`TailSnapshot::get_log`](crate::TailSnapshot::get_log).
    pub slot: LogSlot,
    /// The entry's index in its log.
    pub index: u64,
}

/// Consecutive entries of the order.
#[derive(Clone, Debug, Default)]
pub struct OrderedEntries {
    /// Slices that have the entries, and possibly others. A log may have several.
    pub slices: Vec<Slice>,
    /// The slot of each slice's log.
    pub slots: Vec<LogSlot>,
    /// The writer of each slice.
    pub writers: Vec<PublicKey>,
    /// The entries, in order.
    pub order: Vec<EntryLocation>,
}

impl OrderedEntries {
    /// The id of each entry, in order.
    pub fn iter_ids(&self) -> impl ExactSizeIterator<Item = EntryId> {
        let get_id = |at: &EntryLocation| self.slices[at.slice as usize].get_id(at.offset as usize);
        self.order.iter().map(get_id)
    }
}

/// A cursor over one [`TailOrder`]. Consecutive reads reuse what it has loaded.
pub struct OrderReader {
    order: TailOrder,
    loader: WindowLoader,
    position: u64,
    /// The order of the segment that has `position`, once it is computed, and that segment's start.
    segment: ItemList,
    segment_start: u64,
    /// The segment to order next, and the cut before it once that is computed.
    next_segment_index: usize,
    cut: Option<DenseCut>,
}

impl OrderReader {
    pub(super) fn new(order: &TailOrder, position: u64) -> Self {
        let position = position.clamp(order.confirmed_length(), order.length());
        let next_segment_index = order
            .segments
            .find_by_offset(position - order.confirmed_length());
        Self {
            order: order.clone(),
            loader: WindowLoader::new(&order.snapshot),
            position,
            segment: ItemList::default(),
            segment_start: order.confirmed_length() + order.segments.get_start(next_segment_index),
            next_segment_index,
            cut: None,
        }
    }

    /// The position of the next entry.
    pub fn position(&self) -> u64 {
        self.position
    }

    /// The ids of the next `max_count` entries, or of all that remain. Loose entries are not loaded.
    pub fn read_ids(&mut self, max_count: usize) -> Result<Vec<OrderedId>, LoadError> {
        let mut ids = Vec::with_capacity(self.count_remaining(max_count));
        self.read_items(max_count, |item, _| {
            let (slot, index) = (LogSlot(item.key), item.index);
            ids.push(OrderedId { slot, index });
            Ok(true)
        })?;
        Ok(ids)
    }

    /// The next `max_count` entries, or all that remain.
    pub fn read_entries(&mut self, max_count: usize) -> Result<OrderedEntries, LoadError> {
        self.read_entries_within(max_count, usize::MAX)
    }

    /// Like [`read_entries`](Self::read_entries), but adds no entry once those read exceed `max_bytes`.
    pub fn read_entries_within(
        &mut self,
        max_count: usize,
        max_bytes: usize,
    ) -> Result<OrderedEntries, LoadError> {
        let (mut entries, mut byte_count) = (OrderedEntries::default(), 0);
        entries.order.reserve(self.count_remaining(max_count));
        let mut slice_indexes = HashMap::<u32, u32>::new();
        self.read_items(max_count, |item, loader| {
            let slices = &mut entries.slices;
            let slice_index = slice_indexes.entry(item.key).or_insert(u32::MAX);
            if (slices.get(*slice_index as usize)).is_none_or(|slice| item.index >= slice.end()) {
                *slice_index = slices.len() as u32;
                slices.push(loader.load_window(LogSlot(item.key), item.index)?.clone());
                entries.slots.push(LogSlot(item.key));
            }
            let slice = &slices[*slice_index as usize];
            let offset = (item.index - slice.start) as u32;
            byte_count += slice.entries.get_bytes(offset as usize).len();
            entries.order.push(EntryLocation {
                slice: *slice_index,
                offset,
            });
            Ok(byte_count <= max_bytes)
        })?;
        let get_writer = |slot: &LogSlot| self.order.snapshot.get_tail(*slot).header.writer;
        entries.writers = entries.slots.iter().map(get_writer).collect();
        Ok(entries)
    }

    fn count_remaining(&self, max_count: usize) -> usize {
        (self.order.length() - self.position).min(max_count as u64) as usize
    }

    /// Passes the next items to `consume` until it returns `false`. After an error, the reader must be opened again.
    fn read_items(
        &mut self,
        max_count: usize,
        mut consume: impl FnMut(Item, &mut WindowLoader) -> Result<bool, LoadError>,
    ) -> Result<(), LoadError> {
        let end = self.position + self.count_remaining(max_count) as u64;
        while self.position < end {
            let segment_end = self.segment_start + self.segment.len();
            if self.position >= segment_end {
                self.segment = self.order_next_segment()?;
                self.segment_start = segment_end;
                continue;
            }
            let count = end.min(segment_end) - self.position;
            let items = self.segment.iter_from(self.position - self.segment_start);
            for item in items.take(count as usize) {
                self.position += 1;
                if !consume(item, &mut self.loader)? {
                    return Ok(());
                }
            }
        }
        Ok(())
    }

    /// Orders the next anchored segment, or returns the loose one.
    pub(super) fn order_next_segment(&mut self) -> Result<ItemList, LoadError> {
        let TailOrder {
            snapshot, segments, ..
        } = &self.order;
        let segment_index = self.next_segment_index;
        let Some(anchor) = segments.get_anchor(segment_index) else {
            return Ok(self.order.loose.clone());
        };
        self.next_segment_index += 1;
        let cut = (self.cut).get_or_insert_with(|| segments.compute_cut(segment_index, snapshot));
        let ranges: Vec<_> = (anchor.cut.iter())
            .filter_map(|(slot, end)| {
                let start = cut.lengths[slot.index()];
                (start < end).then(|| LogRange::new(snapshot.get_tail(slot).id, slot.0, start, end))
            })
            .collect();
        let entry_count = cut.add_anchor(anchor);
        if entry_count < MIN_CACHED_SEGMENT_ENTRIES {
            return order_ranges(ranges, entry_count, &mut self.loader);
        }

        let bounds = ranges
            .iter()
            .map(|range| (range.key, range.log, range.start, range.end));
        let key = (snapshot.generation, bounds.collect());
        if let Some((cached_key, items)) = &*self.order.large_segment.lock()
            && *cached_key == key
        {
            return Ok(items.clone());
        }
        let items = order_ranges(ranges, entry_count, &mut self.loader)?;
        *self.order.large_segment.lock() = Some((key, items.clone()));
        Ok(items)
    }
}

fn order_ranges(
    ranges: Vec<LogRange>,
    entry_count: u64,
    loader: &mut WindowLoader,
) -> Result<ItemList, LoadError> {
    let mut merger = Merger::new(ranges, loader)?;
    let mut items = ItemList::default();
    while let Some(item) = merger.emit_next(loader)? {
        items.push(item);
    }
    assert_eq!(items.len(), entry_count, "held entries are on no cycle");
    Ok(items)
}
