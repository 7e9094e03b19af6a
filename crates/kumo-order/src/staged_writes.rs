//! Keeps a node's writes after what it has shown, when its disk or a fork has taken a dependency of that.
//!
//! Such writes stay staged in the graph, so nothing anchors or confirms them ahead of their dependencies.
//! Only the node's own view has them, after the entries that it showed before a fork withdrew them.
//! See `journal/replication/causal-order.md`.

use std::collections::{BTreeMap, BTreeSet};

use kumo_log::{EntryId, Hash, Head, LogId};

use crate::{
    LoadError, LogSlot, TailSnapshot,
    merge::{LogRange, Merger},
    window::WindowLoader,
};

/// The rank of the logs of this process, which follow those of earlier ones.
pub(crate) const CURRENT_LOG_RANK: u32 = u32::MAX;
/// The rank of other entries that a fork has withdrawn. Own writes may have seen them.
const WITHDRAWN_RANK: u32 = 0;

/// The timestamp by which an entry is sorted. The missing data may have been a staged write's only path
/// to an entry that it saw, so it follows every held entry, and the own logs of a lower `staged_rank`.
#[inline]
pub fn compute_sort_timestamp(timestamp_ms: i64, staged_rank: Option<u32>) -> i64 {
    staged_rank.map_or(timestamp_ms, |rank| {
        i64::MAX - i64::from(CURRENT_LOG_RANK - rank)
    })
}

/// The staged entries of an own log that a snapshot counts as held.
#[derive(Clone, Copy, Debug)]
pub(crate) struct StagedPart {
    pub start: u64,
    pub rank: u32,
}

impl StagedPart {
    pub const NONE: Self = Self {
        start: u64::MAX,
        rank: 0,
    };

    /// The rank of the entry `index`, if it is in this part.
    #[inline]
    pub fn find_rank(self, index: u64) -> Option<u32> {
        (index >= self.start).then_some(self.rank)
    }
}

impl TailSnapshot {
    /// Whether this is a node's own view while its writes wait for a missing dependency.
    pub fn has_staged_writes(&self) -> bool {
        self.staged_hash != 0
    }

    /// The rank of the log of `id`, if that is a staged write which this snapshot counts as held.
    pub fn find_staged_rank(&self, id: EntryId) -> Option<u32> {
        let tail = self.find_tail(&id.log)?;
        (tail.staged_part.find_rank(id.index)).filter(|_| id.index < tail.lengths.held)
    }

    pub(crate) fn set_staged_part(&mut self, slot: LogSlot, part: StagedPart) {
        let tail = self.get_tail_mut(slot);
        tail.staged_part = part;
        let log = tail.id;
        self.extend_staged_hash(log, part.start);
    }

    fn extend_staged_hash(&mut self, log: LogId, index: u64) {
        let (previous, index) = (self.staged_hash.to_le_bytes(), index.to_le_bytes());
        let hash = Hash::compute("kumo staged writes", &[&previous, &log.0, &index]);
        self.staged_hash = u64::from_le_bytes(std::array::from_fn(|offset| hash.0[offset])) | 1;
    }
}

/// The part of a log of operations that this node wrote. A clone of the node may have continued the log.
#[derive(Clone, Copy, Debug)]
struct WrittenPart {
    rank: u32,
    length: u64,
}

/// What a node's next write or membership change must follow besides its view.
#[derive(Debug, Default)]
pub struct StagedWrites {
    /// Their causal past has every entry that the node has saved or shown, and may not hold.
    ends: BTreeMap<LogId, u64>,
    /// Further ends, each with the checkpoint count at which a fork withdrew it.
    withdrawn_heads: BTreeMap<Head, u64>,
    logs: BTreeMap<LogId, WrittenPart>,
    /// The length of each log of this node's key whose operations it shows without a record of having written them.
    adopted_lengths: BTreeMap<LogId, u64>,
    /// The logs whose missing entries an adopted or withdrawn entry depends on.
    awaited_logs: BTreeSet<LogId>,
    /// The end of each log's entries that wait only for the losing branch of a fork.
    withdrawn_ends: Vec<Head>,
}

impl StagedWrites {
    /// Adds the operations of an earlier process up to `end`. `rank` ascends from log to log.
    pub fn add_previous_log(&mut self, end: Head, rank: u32) {
        let (rank, length) = (rank.saturating_add(WITHDRAWN_RANK + 1), end.length);
        self.logs.insert(end.log, WrittenPart { rank, length });
    }

    /// Adds the operations up to `end`. An unknown log gets the lowest rank, so that its heads decide its position.
    pub fn extend_log(&mut self, end: Head) {
        let length = self.adopted_lengths.entry(end.log).or_default();
        *length = end.length.max(*length);
    }

    /// Whether a shown entry may depend on a clone's continuation of `log`. A new entry of `log` would form a cycle with it.
    pub fn is_log_awaited(&self, log: &LogId) -> bool {
        self.awaited_logs.contains(log)
    }

    /// Forgets the operations of `log`, whose indexes now name the entries of another branch.
    pub fn remove_log(&mut self, log: &LogId) {
        self.logs.remove(log);
        self.adopted_lengths.remove(log);
    }

    /// Keeps the entries up to `ends`, which wait only for the losing branch of a fork, in the node's view.
    pub fn set_withdrawn_ends(&mut self, ends: Vec<Head>) {
        self.withdrawn_ends = ends;
    }

    /// Makes every later own entry follow `end`.
    pub fn require_end(&mut self, end: Head) {
        let length = self.ends.entry(end.log).or_default();
        *length = end.length.max(*length);
    }

    /// Makes every later own entry follow `head`, if that entry has at least `checkpoint_count` checkpoints.
    /// An older view either has `head` or has never shown it, and cannot stage a write that depends on it.
    pub fn require_withdrawn_head(&mut self, head: Head, checkpoint_count: u64) {
        self.withdrawn_heads.entry(head).or_insert(checkpoint_count);
    }

    /// Records new own operations up to `end`, which follow [`Self::iter_ends`] of `checkpoint_count`.
    pub fn record_operations(&mut self, end: Head, checkpoint_count: u64) {
        self.add_previous_log(end, CURRENT_LOG_RANK);
        self.replace_ends(end, checkpoint_count);
    }

    /// Records a new own entry that ends at `end`, and follows [`Self::iter_ends`] of `checkpoint_count`.
    pub fn replace_ends(&mut self, end: Head, checkpoint_count: u64) {
        (self.withdrawn_heads).retain(|_, count| *count > checkpoint_count);
        self.ends.retain(|log, _| *log == end.log);
        self.require_end(end);
    }

    /// The heads that a new own entry with `checkpoint_count` needs, except those that its view has.
    /// A log may occur more than once.
    pub fn iter_ends(&self, checkpoint_count: u64) -> impl Iterator<Item = Head> {
        let withdrawn = (self.withdrawn_heads.iter())
            .filter_map(move |(head, count)| (*count <= checkpoint_count).then_some(*head));
        (self.ends.iter())
            .map(|(&log, &length)| Head { log, length })
            .chain(withdrawn)
    }

    /// Whether `snapshot` would stage a new own entry.
    pub fn is_waiting(&self, snapshot: &TailSnapshot) -> bool {
        self.iter_ends(u64::MAX).any(|end| !snapshot.is_held(end))
    }

    /// Returns `snapshot` with the node's staged operations and the withdrawn entries as loose entries.
    pub fn extend_snapshot(&mut self, mut snapshot: TailSnapshot) -> TailSnapshot {
        self.awaited_logs.clear();
        if !self.is_waiting(&snapshot) {
            return snapshot;
        }
        snapshot.staged_hash = 1;
        let mut lengths =
            BTreeMap::from_iter(self.logs.iter().map(|(log, part)| (*log, part.length)));
        // The view meets the same error when it reads the entry, and reports it.
        let _ = self.add_other_entries(&snapshot, &mut lengths);
        for LogRange {
            log,
            key,
            start,
            end,
            ..
        } in list_staged_ranges(&snapshot, &lengths)
        {
            let rank = self.logs.get(&log).map_or(WITHDRAWN_RANK, |part| part.rank);
            snapshot.get_tail_mut(LogSlot(key)).raise_held_length(end);
            snapshot.set_staged_part(LogSlot(key), StagedPart { start, rank });
            // An order is updated on the assumption that no entry depends on one that arrives later.
            if rank != CURRENT_LOG_RANK {
                snapshot.extend_staged_hash(log, end);
            }
        }
        snapshot
    }

    /// Extends the written `lengths` by the adopted and the withdrawn entries, except those that follow a cycle.
    ///
    /// A head names no branch, so an entry that depends on a clone's branch may seem to follow a write that follows it.
    fn add_other_entries(
        &mut self,
        snapshot: &TailSnapshot,
        lengths: &mut BTreeMap<LogId, u64>,
    ) -> Result<(), LoadError> {
        let written_lengths = lengths.clone();
        let withdrawn = self
            .withdrawn_ends
            .iter()
            .map(|end| (&end.log, &end.length));
        for (log, end) in withdrawn.chain(&self.adopted_lengths) {
            let length = lengths.entry(*log).or_default();
            *length = *end.max(length);
        }
        if *lengths == written_lengths {
            return Ok(());
        }
        let (ranges, mut loader) = (
            list_staged_ranges(snapshot, lengths),
            WindowLoader::new(snapshot),
        );
        for range in &ranges {
            let slice = snapshot
                .get_tail(LogSlot(range.key))
                .load_slice(range.start..range.end)?;
            let heads = slice.entries.iter().flat_map(|entry| entry.heads);
            let missing = heads.filter(|head| head.length > snapshot.get_lengths(&head.log).stored);
            self.awaited_logs.extend(missing.map(|head| head.log));
        }
        let mut merger = Merger::new(ranges, &mut loader)?;
        while merger.emit_next(&mut loader)?.is_some() {}
        *lengths = written_lengths;
        for end in merger.iter_grown_logs() {
            let length = lengths.entry(end.log).or_default();
            *length = end.length.max(*length);
        }
        Ok(())
    }
}

/// The staged entries of `snapshot` below `lengths`.
fn list_staged_ranges(snapshot: &TailSnapshot, lengths: &BTreeMap<LogId, u64>) -> Vec<LogRange> {
    let find_range = |(log, length): (&LogId, &u64)| {
        let tail = snapshot.find_tail(log)?;
        let (start, end) = (tail.lengths.held, tail.lengths.stored.min(*length));
        (start < end).then(|| LogRange::new(*log, tail.slot.0, start, end))
    };
    lengths.iter().filter_map(find_range).collect()
}
