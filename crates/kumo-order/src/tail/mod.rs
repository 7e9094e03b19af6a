//! The order of the unconfirmed entries: anchored segments, then the loose segment.
//!
//! An anchored segment is kept as its anchor and its size, and is ordered when it is read. Only the
//! loose segment, into which late entries are inserted, is kept entry by entry.

mod item_list;
mod loose;
mod mark;
mod parts;
mod reader;
mod segments;
mod tracker;

use std::sync::Arc;

use kumo_log::EntryId;
use parking_lot::Mutex;

pub use mark::OrderMark;
pub(crate) use parts::OmittedSuffix;
pub use reader::{OrderReader, OrderedEntries, OrderedId};
pub use tracker::OrderTracker;

use crate::{LoadError, TailSnapshot, log_tail::LogTail};
use item_list::ItemList;
use segments::SegmentList;

/// The order of the held, unconfirmed entries of one snapshot. Cloning is cheap.
///
/// Positions count from the start of the confirmed order.
#[derive(Clone)]
pub struct TailOrder {
    snapshot: TailSnapshot,
    segments: SegmentList,
    loose: ItemList,
    /// The order of the last large anchored segment that was read, shared with later clones.
    large_segment: Arc<Mutex<Option<(reader::SegmentKey, ItemList)>>>,
}

impl TailOrder {
    /// The entries that are ordered.
    pub fn snapshot(&self) -> &TailSnapshot {
        &self.snapshot
    }

    /// The position of the first unconfirmed entry.
    pub fn confirmed_length(&self) -> u64 {
        self.snapshot.chain().confirmed_length()
    }

    /// The position of the first loose entry.
    pub fn anchored_length(&self) -> u64 {
        self.confirmed_length() + self.segments.entry_count()
    }

    /// The position after the last entry.
    pub fn length(&self) -> u64 {
        self.anchored_length() + self.loose.len()
    }

    /// Reads the order from `position`, or from the confirmed length if that is greater.
    pub fn open_reader(&self, position: u64) -> OrderReader {
        OrderReader::new(self, position)
    }

    /// Whether [`find_position`](Self::find_position) may order a segment or decode a block, which can take
    /// tens of milliseconds.
    pub fn is_search_slow(&self, id: EntryId) -> bool {
        self.find_log_with(id).is_some_and(|tail| {
            id.index < tail.lengths.anchored || tail.get_run(id.index).1.batch.is_spilled()
        })
    }

    /// The position of the entry `id`, if it is held and unconfirmed.
    pub fn find_position(&self, id: EntryId) -> Result<Option<u64>, LoadError> {
        let Some(tail) = self.find_log_with(id) else {
            return Ok(None);
        };
        let (start, items) = if id.index >= tail.lengths.anchored {
            (self.anchored_length(), self.loose.clone())
        } else {
            let segment_index = self.segments.find_by_entry(tail.slot, id.index);
            let start = self.confirmed_length() + self.segments.get_start(segment_index);
            (start, self.open_reader(start).order_next_segment()?)
        };
        let slice = tail.load_slice(id.index..id.index + 1)?;
        let item = crate::merge::Item {
            key: tail.slot.0,
            index: id.index,
            timestamp_ms: crate::compute_sort_timestamp(
                slice.entries.get(0).timestamp_ms,
                tail.staged_part.find_rank(id.index),
            ),
        };
        Ok(items.find_offset(item).map(|offset| start + offset))
    }

    /// The log of the entry `id`, if that is held and unconfirmed.
    fn find_log_with(&self, id: EntryId) -> Option<&LogTail> {
        let tail = self.snapshot.find_tail(&id.log);
        tail.filter(|tail| (tail.lengths.confirmed..tail.lengths.held).contains(&id.index))
    }
}
