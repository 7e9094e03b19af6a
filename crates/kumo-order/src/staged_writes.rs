//! Keeps a node's own saved writes in its own view after its disk lost something that they depend on.
//!
//! They stay staged in the graph, so nothing anchors or confirms them ahead of their dependencies. New
//! writes are evaluated after them, and depend on them. See `journal/durability.md`.

use std::collections::{BTreeMap, BTreeSet};

use kumo_log::{EntryId, Head, LogId, Payload, PublicKey};

use crate::{LoadError, TailSnapshot, log_tail::LogTail};

/// Exceeds the generation of any graph.
const GENERATION_STEP: u64 = 1 << 32;
/// Exceeds the difference between any two clocks.
const STAGED_TIMESTAMP_OFFSET_MS: i64 = i64::MAX / 2;

/// The timestamp by which an entry is sorted. The lost data may have been a staged write's only path to
/// an entry that it saw, so it follows every held entry.
#[inline]
pub fn compute_sort_timestamp(timestamp_ms: i64, is_staged: bool) -> i64 {
    match is_staged {
        true => timestamp_ms.saturating_add(STAGED_TIMESTAMP_OFFSET_MS),
        false => timestamp_ms,
    }
}

impl TailSnapshot {
    /// Whether this is a result of [`StagedWrites::extend_snapshot`].
    pub fn has_staged_writes(&self) -> bool {
        self.generation >= GENERATION_STEP
    }

    /// Whether `id` is a staged write that this snapshot counts as held.
    pub fn is_staged_write(&self, id: EntryId) -> bool {
        self.find_tail(&id.log)
            .is_some_and(|tail| (tail.staged_start..tail.lengths.held).contains(&id.index))
    }
}

/// The logs of one writer whose operations are staged, and what those wait for.
#[derive(Debug)]
pub struct StagedWrites {
    /// At the start of the process: the end of the newest log of operations, and each log's last staged membership change.
    previous_ends: BTreeMap<LogId, u64>,
    logs: BTreeSet<LogId>,
    required_lengths: BTreeMap<LogId, u64>,
    /// How much of `required_lengths` the last snapshot held, and then the index of each log's first staged write.
    held_lengths: Vec<u64>,
    generation_offset: u64,
}

impl StagedWrites {
    /// Collects the staged writes of `writer`, whose newest log of operations is stored up to `previous_end`.
    /// Returns `None` if that end and the writer's membership changes are held.
    pub fn find(
        snapshot: &TailSnapshot,
        writer: PublicKey,
        previous_end: Option<Head>,
    ) -> Result<Option<Self>, LoadError> {
        let previous_ends = BTreeMap::from_iter(previous_end.map(|end| (end.log, end.length)));
        let mut writes = Self {
            required_lengths: previous_ends.clone(),
            previous_ends,
            logs: BTreeSet::new(),
            held_lengths: Vec::new(),
            generation_offset: 0,
        };
        for tail in snapshot
            .iter_tails()
            .filter(|tail| tail.header.writer == writer)
        {
            writes.add_staged_entries(snapshot, tail)?;
        }
        Ok(Some(writes).filter(|writes| !writes.has_held_previous_ends(snapshot)))
    }

    /// The heads by which a new log follows every stored write.
    pub fn iter_previous_ends(&self) -> impl Iterator<Item = Head> {
        (self.previous_ends.iter()).map(|(&log, &length)| Head { log, length })
    }

    fn has_held_previous_ends(&self, snapshot: &TailSnapshot) -> bool {
        self.iter_previous_ends().all(|end| snapshot.is_held(end))
    }

    /// The end in `snapshot` of each log with a staged write.
    pub fn list_ends(&self, snapshot: &TailSnapshot) -> Vec<Head> {
        let tails = self.logs.iter().filter_map(|log| snapshot.find_tail(log));
        let get_end = |tail: &LogTail| Head {
            log: tail.id,
            length: tail.lengths.stored,
        };
        tails.map(get_end).collect()
    }

    /// The logs that have a staged write, or an entry that one waits for.
    pub fn iter_required_logs(&self) -> impl Iterator<Item = &LogId> {
        self.required_lengths.keys()
    }

    /// Adds a log of this process, whose entries follow the staged ones.
    pub fn add_log(&mut self, log: LogId) {
        self.logs.insert(log);
    }

    /// Returns `snapshot` with the staged writes as loose entries, or `None` once it holds them all.
    pub fn extend_snapshot(&mut self, snapshot: &TailSnapshot) -> Option<TailSnapshot> {
        let tails = self.logs.iter().filter_map(|log| snapshot.find_tail(log));
        let staged: Vec<_> = tails
            .filter(|tail| tail.lengths.held < tail.lengths.stored)
            .collect();
        if staged.is_empty() && self.has_held_previous_ends(snapshot) {
            return None;
        }
        let mut next = snapshot.clone();
        for tail in &staged {
            let next_tail = next.get_tail_mut(tail.slot);
            next_tail.staged_start = tail.lengths.held;
            next_tail.raise_held_length(tail.lengths.stored);
        }
        // An order is updated on the assumption that no entry depends on one that arrives later.
        let required = self.required_lengths.iter();
        let held_lengths: Vec<_> = required
            .map(|(log, length)| next.get_held_length(log).min(*length))
            .chain(staged.iter().map(|tail| tail.lengths.held))
            .collect();
        if held_lengths != self.held_lengths {
            self.held_lengths = held_lengths;
            self.generation_offset += GENERATION_STEP;
        }
        next.generation += self.generation_offset;
        next.first_intact_generation += self.generation_offset;
        Some(next)
    }

    fn add_staged_entries(
        &mut self,
        snapshot: &TailSnapshot,
        tail: &LogTail,
    ) -> Result<(), LoadError> {
        let mut index = tail.lengths.held;
        while index < tail.lengths.stored {
            let slice = tail.load_run(index)?.slice;
            for (entry, length) in slice.entries.iter().zip(slice.start + 1..) {
                match entry.payload {
                    Payload::Operation { .. } => {
                        self.logs.insert(tail.id);
                    }
                    Payload::Membership(..) if length > tail.lengths.held => {
                        self.previous_ends.insert(tail.id, length);
                        self.required_lengths.insert(tail.id, tail.lengths.stored);
                    }
                    _ => continue,
                }
                for head in entry.heads.filter(|head| !snapshot.is_held(*head)) {
                    let length = self.required_lengths.entry(head.log).or_default();
                    *length = head.length.max(*length);
                }
            }
            index = slice.end();
        }
        Ok(())
    }
}
