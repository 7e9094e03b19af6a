//! The anchored segments, in order, with their sizes.

use std::sync::Arc;

use imbl::Vector;

use crate::{LogSlot, TailSnapshot, anchor::AnchorNode};

/// A whole cut is saved once the anchors since the last one have listed this many logs per slot. It
/// then costs a quarter of a byte per listed log, and any cut is a short replay away.
const LISTED_LOGS_PER_SAVED_SLOT: usize = if cfg!(test) { 1 } else { 32 };

#[derive(Clone)]
struct Segment {
    anchor: Arc<AnchorNode>,
    /// The number of entries up to the segment's end, including `SegmentList::origin`.
    end: u64,
    /// The length of each slot before this segment. A length may be below the confirmed one.
    saved_cut: Option<Arc<[u64]>>,
}

/// Cloning is O(1). Offsets count from the confirmed length.
#[derive(Clone, Default)]
pub(super) struct SegmentList {
    segments: Vector<Segment>,
    /// The number of entries that were removed from the front.
    origin: u64,
}

/// The length of each slot after some segments, and at least its confirmed length.
#[derive(Default)]
pub(super) struct DenseCut {
    pub lengths: Vec<u64>,
    /// The number of logs that anchors have listed since the last saved cut.
    listed_log_count: usize,
}

impl DenseCut {
    /// Extends the cut by `anchor`, and returns the number of entries that this adds.
    pub fn add_anchor(&mut self, anchor: &AnchorNode) -> u64 {
        let mut entry_count = 0;
        for (slot, length) in anchor.cut.iter() {
            let known_length = &mut self.lengths[slot.index()];
            entry_count += length.saturating_sub(*known_length);
            *known_length = length.max(*known_length);
            self.listed_log_count += 1;
        }
        entry_count
    }
}

impl SegmentList {
    pub fn len(&self) -> usize {
        self.segments.len()
    }

    pub fn entry_count(&self) -> u64 {
        self.get_start(self.len())
    }

    /// The offset of the first entry of a segment, or of the end for `len()`.
    pub fn get_start(&self, segment_index: usize) -> u64 {
        let previous = segment_index.checked_sub(1);
        previous.map_or(0, |index| self.segments[index].end - self.origin)
    }

    pub fn get_anchor(&self, segment_index: usize) -> Option<&Arc<AnchorNode>> {
        Some(&self.segments.get(segment_index)?.anchor)
    }

    pub fn iter_anchors(&self) -> impl Iterator<Item = &AnchorNode> {
        self.segments.iter().map(|segment| &*segment.anchor)
    }

    /// The segment that has the entry at `offset`, or `len()`.
    pub fn find_by_offset(&self, offset: u64) -> usize {
        self.find_first(|index| self.segments[index].end - self.origin > offset)
    }

    /// The segment that has an anchored, unconfirmed entry.
    pub fn find_by_entry(&self, slot: LogSlot, entry_index: u64) -> usize {
        let is_in_saved_cut = |index| {
            let (_, lengths) = self.find_saved_cut(index);
            lengths
                .get(slot.index())
                .is_some_and(|length| *length > entry_index)
        };
        let (start, _) = self.find_saved_cut(self.find_first(is_in_saved_cut).saturating_sub(1));
        let has_entry = |index: &usize| {
            let mut cut = self.segments[*index].anchor.cut.iter();
            cut.any(|(other_slot, length)| other_slot == slot && length > entry_index)
        };
        (start..self.len()).find(has_entry).unwrap_or(self.len())
    }

    /// The cut before a segment, or after the last for `len()`.
    pub fn compute_cut(&self, segment_index: usize, snapshot: &TailSnapshot) -> DenseCut {
        let (start, saved_lengths) = self.find_saved_cut(segment_index);
        let slots = snapshot.iter_slots();
        let mut cut = DenseCut {
            lengths: slots
                .map(|tail| tail.map_or(0, |tail| tail.lengths.confirmed))
                .collect(),
            listed_log_count: 0,
        };
        for (length, saved_length) in cut.lengths.iter_mut().zip(saved_lengths) {
            *length = (*length).max(*saved_length);
        }
        for index in start..segment_index {
            cut.add_anchor(&self.segments[index].anchor);
        }
        cut
    }

    /// Appends the segment of `anchor`. `end_cut` is the cut after the last segment.
    pub fn push(&mut self, anchor: Arc<AnchorNode>, end_cut: &mut DenseCut) {
        let mut saved_cut = None;
        if end_cut.listed_log_count >= LISTED_LOGS_PER_SAVED_SLOT * end_cut.lengths.len() {
            saved_cut = Some(end_cut.lengths.as_slice().into());
            end_cut.listed_log_count = 0;
        }
        let end = self.origin + self.entry_count() + end_cut.add_anchor(&anchor);
        self.segments.push_back(Segment {
            anchor,
            end,
            saved_cut,
        });
    }

    pub fn truncate(&mut self, segment_count: usize) {
        if segment_count == 0 {
            *self = Self::default();
        }
        while self.len() > segment_count {
            self.segments.pop_back();
        }
    }

    /// Removes `segment_count` segments, and `entry_count` entries in all, from the front.
    ///
    /// Returns false, and leaves the sizes wrong, if an entry was not in those segments or the next.
    pub fn remove_confirmed(
        &mut self,
        segment_count: usize,
        entry_count: u64,
        snapshot: &TailSnapshot,
    ) -> bool {
        for _ in 0..segment_count {
            self.segments.pop_front();
        }
        self.origin += entry_count;
        self.segments.front().is_none_or(|segment| {
            let count_unconfirmed = |(slot, length): (LogSlot, u64)| {
                length.saturating_sub(snapshot.get_tail(slot).lengths.confirmed)
            };
            let remaining_count: u64 = segment.anchor.cut.iter().map(count_unconfirmed).sum();
            segment.end == self.origin + remaining_count
        })
    }

    /// The last saved cut that is not after a segment's start, with the index of the segment after it.
    fn find_saved_cut(&self, segment_index: usize) -> (usize, &[u64]) {
        let mut indexes = (0..(segment_index + 1).min(self.len())).rev();
        let saved =
            indexes.find_map(|index| Some((index, self.segments[index].saved_cut.as_deref()?)));
        saved.unwrap_or((0, &[]))
    }

    /// The first segment index for which the monotonic `predicate` holds, or `len()`.
    fn find_first(&self, predicate: impl Fn(usize) -> bool) -> usize {
        let (mut low, mut high) = (0, self.len());
        while low < high {
            let middle = low.midpoint(high);
            if predicate(middle) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        low
    }
}
