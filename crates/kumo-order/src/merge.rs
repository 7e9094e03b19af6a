//! Orders one segment: a topological sort that keeps one candidate entry per log in a tournament.

use std::{cmp::Reverse, collections::BinaryHeap};

use hashbrown::HashMap;
use kumo_log::{Entry, Head, LogId};

use crate::{compute_sort_timestamp, staged_writes::StagedPart};

/// Supplies the entries of a segment.
pub(crate) trait EntrySource {
    type Error;

    /// The canonical bytes of entry `index` of the log whose [`LogRange::key`] is `key`.
    fn load_bytes(&mut self, key: u32, index: u64) -> Result<&[u8], Self::Error>;

    /// Whether a dependency that is outside the segment's ranges counts as emitted.
    fn is_emitted_outside(&self, _head: Head) -> bool {
        true
    }
}

/// The part of one log that is in a segment.
#[derive(Clone, Copy, Debug)]
pub(crate) struct LogRange {
    pub log: LogId,
    /// Identifies the log to the [`EntrySource`].
    pub key: u32,
    /// The number of entries that precede the segment.
    pub emitted: u64,
    /// The first index that the merger emits. The caller emits `emitted..start` itself, and reports
    /// each to [`Merger::mark_emitted`].
    pub start: u64,
    pub end: u64,
    /// The staged writes, which sort after all other entries.
    pub staged_part: StagedPart,
}

impl LogRange {
    pub fn new(log: LogId, key: u32, start: u64, end: u64) -> Self {
        Self {
            log,
            key,
            emitted: start,
            start,
            end,
            staged_part: StagedPart::NONE,
        }
    }
}

/// An emitted entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Item {
    /// The [`LogRange::key`] of its log.
    pub key: u32,
    pub index: u64,
    pub timestamp_ms: i64,
}

/// Compares as `(timestamp, log id)`, because cursors are sorted by log id.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct SortKey(u128);

impl SortKey {
    #[inline]
    pub fn new(timestamp_ms: i64, cursor_index: usize) -> Self {
        Self(u128::from(timestamp_ms.abs_diff(i64::MIN)) << 64 | cursor_index as u128)
    }

    #[inline]
    fn cursor_index(self) -> usize {
        self.0 as u32 as usize
    }
}

/// The minimum of one optional key per cursor. Unlike a binary heap, an update has no branch that
/// depends on the keys, which a processor would mispredict.
struct Tournament {
    /// Node `i` is the minimum of nodes `2i` and `2i + 1`. The second half are the leaves.
    nodes: Vec<u128>,
}

impl Tournament {
    const ABSENT: u128 = u128::MAX;

    fn new(leaf_count: usize) -> Self {
        Self {
            nodes: vec![Self::ABSENT; 2 * leaf_count.max(1)],
        }
    }

    #[inline]
    fn peek_min(&self) -> Option<SortKey> {
        (self.nodes[1] != Self::ABSENT).then_some(SortKey(self.nodes[1]))
    }

    #[inline]
    fn set_leaf(&mut self, leaf_index: usize, key: Option<SortKey>) {
        let mut index = self.nodes.len() / 2 + leaf_index;
        let mut min = key.map_or(Self::ABSENT, |key| key.0);
        while index > 1 {
            self.nodes[index] = min;
            let sibling = self.nodes[index ^ 1];
            min = std::hint::select_unpredictable(sibling < min, sibling, min);
            index /= 2;
        }
        self.nodes[1] = min;
    }
}

struct Cursor {
    range: LogRange,
    /// The timestamp and size of the entry at `range.emitted`.
    timestamp_ms: i64,
    byte_count: u32,
    /// Its dependencies that are not known to be emitted, each as a cursor index and a length.
    dependencies: Vec<(u32, u64)>,
    /// The length of this log that each blocked cursor waits for.
    waiters: BinaryHeap<Reverse<(u64, u32)>>,
}

/// Emits the entries of a segment one at a time, loading each log only as far as needed.
pub(crate) struct Merger {
    cursors: Vec<Cursor>,
    /// The cursor index and the [`LogRange::end`] of each log.
    logs: HashMap<LogId, (u32, u64)>,
    /// The heads of the entry that is being examined that extend past the segment.
    outside_heads: Vec<Head>,
    /// The next entry of each log, unless it waits. Only the smallest is known to have its dependencies
    /// emitted: checking that last finds nearly all of them emitted, since they mostly have earlier timestamps.
    candidates: Tournament,
    emitted_byte_count: usize,
}

impl Merger {
    /// Starts a segment that has at most one range per log.
    pub fn new<S: EntrySource>(
        mut ranges: Vec<LogRange>,
        source: &mut S,
    ) -> Result<Self, S::Error> {
        ranges.sort_unstable_by_key(|range| range.log);
        let cursors = ranges.iter().map(|&range| Cursor {
            range,
            timestamp_ms: 0,
            byte_count: 0,
            dependencies: Vec::new(),
            waiters: BinaryHeap::new(),
        });
        let mut merger = Self {
            cursors: cursors.collect(),
            logs: (ranges.iter().zip(0..))
                .map(|(range, index)| (range.log, (index, range.end)))
                .collect(),
            outside_heads: Vec::new(),
            candidates: Tournament::new(ranges.len()),
            emitted_byte_count: 0,
        };
        for cursor_index in 0..ranges.len() {
            let key = merger.examine_next_entry(cursor_index, source)?;
            merger.candidates.set_leaf(cursor_index, key);
        }
        merger.remove_blocked_candidates();
        Ok(merger)
    }

    /// The [`LogRange::key`] of each cursor, by cursor index.
    pub fn iter_keys(&self) -> impl Iterator<Item = u32> {
        self.cursors.iter().map(|cursor| cursor.range.key)
    }

    /// The emitted length of each log that [`Self::emit_next`] has advanced, by ascending log id.
    pub fn iter_grown_logs(&self) -> impl Iterator<Item = Head> {
        let ranges = self.cursors.iter().map(|cursor| cursor.range);
        ranges
            .filter(|range| range.emitted > range.start)
            .map(|range| Head {
                log: range.log,
                length: range.emitted,
            })
    }

    /// The total size of the entries that [`Self::emit_next`] has returned.
    pub fn emitted_byte_count(&self) -> usize {
        self.emitted_byte_count
    }

    /// The sort key of the entry that [`Self::emit_next`] would return.
    #[inline]
    pub fn peek_key(&self) -> Option<SortKey> {
        self.candidates.peek_min()
    }

    /// Emits the smallest entry whose dependencies are emitted, if there is one.
    #[inline]
    pub fn emit_next<S: EntrySource>(&mut self, source: &mut S) -> Result<Option<Item>, S::Error> {
        let Some(key) = self.peek_key() else {
            return Ok(None);
        };
        let cursor_index = key.cursor_index();
        let cursor = &mut self.cursors[cursor_index];
        let item = Item {
            key: cursor.range.key,
            index: cursor.range.emitted,
            timestamp_ms: cursor.timestamp_ms,
        };
        self.emitted_byte_count += cursor.byte_count as usize;
        cursor.range.emitted += 1;
        let key = self.examine_next_entry(cursor_index, source)?;
        self.candidates.set_leaf(cursor_index, key);
        self.wake_waiters(cursor_index);
        self.remove_blocked_candidates();
        Ok(Some(item))
    }

    /// Records that the caller emitted the next entry of a cursor, which is below its `start`.
    #[inline]
    pub fn mark_emitted<S: EntrySource>(
        &mut self,
        cursor_index: usize,
        source: &mut S,
    ) -> Result<(), S::Error> {
        self.cursors[cursor_index].range.emitted += 1;
        if let Some(key) = self.examine_next_entry(cursor_index, source)? {
            self.candidates.set_leaf(cursor_index, Some(key));
        }
        self.wake_waiters(cursor_index);
        self.remove_blocked_candidates();
        Ok(())
    }

    /// Reads a cursor's next entry, and returns its key unless it can never be emitted.
    #[inline(always)]
    fn examine_next_entry<S: EntrySource>(
        &mut self,
        cursor_index: usize,
        source: &mut S,
    ) -> Result<Option<SortKey>, S::Error> {
        let cursor = &mut self.cursors[cursor_index];
        let range = &cursor.range;
        if !(range.start..range.end).contains(&range.emitted) {
            return Ok(None);
        }
        let bytes = source.load_bytes(range.key, range.emitted)?;
        let fields = Entry::parse_ordering_fields(bytes);
        let (timestamp_ms, heads) = fields.expect("`Entries` holds valid entries only");
        let timestamp_ms =
            compute_sort_timestamp(timestamp_ms, range.staged_part.find_rank(range.emitted));
        (cursor.timestamp_ms, cursor.byte_count) = (timestamp_ms, bytes.len() as u32);
        self.outside_heads.clear();
        for head in heads {
            let target = self.logs.get(&head.log);
            if let Some(&(target_index, end)) = target {
                (cursor.dependencies).push((target_index, head.length.min(end)));
            }
            if target.is_none_or(|&(_, end)| head.length > end) {
                self.outside_heads.push(head);
            }
        }
        let is_ready = (self.outside_heads.iter()).all(|&head| source.is_emitted_outside(head));
        Ok(is_ready.then(|| SortKey::new(timestamp_ms, cursor_index)))
    }

    /// Makes the smallest candidate wait for a dependency, until there is one that has none left.
    #[inline]
    fn remove_blocked_candidates(&mut self) {
        while let Some(cursor_index) = self.peek_key().map(SortKey::cursor_index)
            && let Some((target_index, length)) = self.cursors[cursor_index].dependencies.pop()
        {
            let target = &mut self.cursors[target_index as usize];
            if length > target.range.emitted {
                target.waiters.push(Reverse((length, cursor_index as u32)));
                self.candidates.set_leaf(cursor_index, None);
            }
        }
    }

    #[inline]
    fn wake_waiters(&mut self, cursor_index: usize) {
        let emitted = self.cursors[cursor_index].range.emitted;
        while let Some(&Reverse((length, waiter_index))) = self.cursors[cursor_index].waiters.peek()
            && length <= emitted
        {
            self.cursors[cursor_index].waiters.pop();
            let waiter_index = waiter_index as usize;
            let key = SortKey::new(self.cursors[waiter_index].timestamp_ms, waiter_index);
            self.candidates.set_leaf(waiter_index, Some(key));
        }
    }
}
