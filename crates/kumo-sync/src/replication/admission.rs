//! Admits backlogs at a confirmer no faster than the fleet consumes them, and shares that rate among their writers.
//!
//! A camp learns that its own write is confirmed only after it has downloaded and applied every earlier checkpoint. A
//! backlog therefore waits here, where writers with less recent usage overtake it. See `journal/merge/fair-admission.md`.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use super::LogRange;
use crate::topology::LinkId;
use bytes::Bytes;
use kumo_log::{LogId, PublicKey, Run, batch::RunInfo};

/// The entries between admission and a camp's link from which batches wait. Fewer would leave a satellite
/// downlink idle while the next batch is confirmed.
const WINDOW_ENTRIES: u64 = 32_768;
/// Processors and fast links handle at least this many times the entries of a satellite downlink.
const FAST_STAGE_RATIO: u64 = 8;
/// One batch is admitted in this time, however slow this confirmer's camps and view are.
const LOCAL_STALL_INTERVAL: Duration = Duration::from_millis(750);
/// Half a window of entries, or one smaller batch, is admitted in this time in any case.
const MAX_ADMISSION_INTERVAL: Duration = Duration::from_secs(4);
/// The most bytes that wait. Beyond them, batches are admitted at once. Heavy writers get half of them.
const MAX_QUEUED_BYTES: usize = 32 << 20;
const ITEM_OVERHEAD_BYTES: usize = 128;

/// A writer's usage is its stored entries, minus one per this time.
const USAGE_DECAY_INTERVAL: Duration = Duration::from_millis(8);
/// An entry counts once more for each multiple of this size.
const BYTES_PER_USAGE_UNIT: usize = 256;
/// Runs that keep their writer's usage below this never wait.
const MAX_FRESH_USAGE: u64 = 256;
/// A writer with this usage, which is two weeks of a device's work, is heavy. It gets only half the window.
const MIN_HEAVY_USAGE: u64 = 32_768;
const MAX_USAGE: u32 = 4 * MIN_HEAVY_USAGE as u32;

/// The admitted entries that the fleet has yet to consume.
#[derive(Clone, Copy, Debug, Default)]
pub struct Load {
    /// The unconfirmed entries. All confirmers have about the same count.
    pub held_count: u64,
    /// The confirmed entries that the median subscriber has not been sent, if most have slow links.
    pub unsent_count: Option<u64>,
    /// The confirmed entries that this node's view lacks.
    pub unapplied_count: u64,
}

impl Load {
    /// The share of the window that the held entries use, and the share that all entries use.
    fn compute_window_usage(self) -> (u64, u64) {
        let held_count = match self.unsent_count {
            Some(_) => self.held_count,
            None => self.held_count / FAST_STAGE_RATIO,
        };
        let local_count =
            (self.unapplied_count / FAST_STAGE_RATIO).max(self.unsent_count.unwrap_or(0));
        (held_count, held_count + local_count)
    }
}

/// A bulk message that waits.
#[derive(Debug, PartialEq, Eq)]
pub enum Deferred {
    /// A batch that is kept in memory.
    Batch {
        /// Its encoding.
        bytes: Bytes,
        /// Whether its signatures have been verified.
        is_verified: bool,
    },
    /// It must not overtake the batches that it follows.
    WantCompleted {
        /// The sequence number of the message.
        sequence: u64,
        /// Its ranges.
        ranges: Vec<LogRange>,
    },
}

#[derive(Debug)]
struct Item {
    message: Deferred,
    writers: BTreeSet<PublicKey>,
    entry_count: u64,
}

impl Item {
    fn estimate_bytes(&self) -> usize {
        let message_bytes = match &self.message {
            Deferred::Batch { bytes, .. } => bytes.len(),
            Deferred::WantCompleted { ranges, .. } => size_of_val(&ranges[..]),
        };
        ITEM_OVERHEAD_BYTES * (1 + self.writers.len()) + message_bytes
    }
}

/// The waiting messages of one link. There is at least one.
#[derive(Debug, Default)]
struct LinkQueue {
    items: VecDeque<Item>,
    /// The logs whose later runs must wait too.
    logs: BTreeSet<LogId>,
}

/// The messages that wait on each link, and each writer's recent usage.
#[derive(Debug, Default)]
pub struct AdmissionQueue {
    links: BTreeMap<LinkId, LinkQueue>,
    byte_count: usize,
    admitted_at: Duration,
    /// When each member's usage has decayed to zero.
    usage_ends: BTreeMap<PublicKey, Duration>,
    /// The same with a limit of twice [`MAX_FRESH_USAGE`], so that single writes are fresh again soon after a backlog.
    burst_ends: BTreeMap<PublicKey, Duration>,
}

/// The usage that decays to zero at `end`.
fn compute_usage(now: Duration, end: Option<&Duration>) -> u64 {
    let remaining = end.map_or(Duration::ZERO, |end| end.saturating_sub(now));
    (remaining.as_millis() / USAGE_DECAY_INTERVAL.as_millis()) as u64
}

impl AdmissionQueue {
    /// Adds verified `runs`, from any source, to the usage of their writers.
    pub fn record_stored(&mut self, now: Duration, runs: &[Run]) {
        for Run { header, slice, .. } in runs {
            let usage = slice.entries.len() + slice.entries.byte_count() / BYTES_PER_USAGE_UNIT;
            for (ends, max_usage) in [
                (&mut self.usage_ends, MAX_USAGE),
                (&mut self.burst_ends, 2 * MAX_FRESH_USAGE as u32),
            ] {
                let end = ends.entry(header.writer).or_default();
                *end = (now.max(*end) + USAGE_DECAY_INTERVAL * usage as u32)
                    .min(now + USAGE_DECAY_INTERVAL * max_usage);
            }
        }
    }

    /// The greatest usage of `writers`.
    fn get_usage<'a>(
        &self,
        now: Duration,
        writers: impl IntoIterator<Item = &'a PublicKey>,
    ) -> u64 {
        let ends = (writers.into_iter()).filter_map(|writer| self.usage_ends.get(writer));
        compute_usage(now, ends.max())
    }

    /// Returns whether each run of a batch from `link` may be stored now.
    pub fn select_admitted_runs(
        &mut self,
        now: Duration,
        link: LinkId,
        directory: &[RunInfo],
        measure_load: impl FnOnce() -> Load,
    ) -> Vec<bool> {
        let mut entry_counts = BTreeMap::<PublicKey, u64>::new();
        for run in directory {
            *entry_counts.entry(run.header.writer).or_default() += run.end - run.start;
        }
        let is_fresh = |run: &RunInfo| {
            let writer = &run.header.writer;
            compute_usage(now, self.burst_ends.get(writer)) + entry_counts[writer]
                <= MAX_FRESH_USAGE
                && (self.links.get(&link)).is_none_or(|queue| !queue.logs.contains(&run.log))
        };
        let flags = Vec::from_iter(directory.iter().map(is_fresh));
        if flags.contains(&false) && self.links.is_empty() {
            self.admitted_at = now;
            if self.has_capacity(
                now,
                self.get_usage(now, entry_counts.keys()),
                measure_load(),
            ) {
                return vec![true; directory.len()];
            }
        }
        flags
    }

    /// Whether the window has room for a batch whose writers have `usage`.
    fn has_capacity(&self, now: Duration, usage: u64, load: Load) -> bool {
        let (held_count, total_count) = load.compute_window_usage();
        match usage >= MIN_HEAVY_USAGE {
            true => total_count < WINDOW_ENTRIES / 2,
            false if now >= self.admitted_at + LOCAL_STALL_INTERVAL => held_count < WINDOW_ENTRIES,
            false => total_count < WINDOW_ENTRIES,
        }
    }

    /// Whether a message of `link` waits.
    pub fn has_link(&self, link: LinkId) -> bool {
        self.links.contains_key(&link)
    }

    /// Queues `message`, whose `runs` wait. Returns `false` if it is refused, and must be requested again.
    pub fn push_message(
        &mut self,
        now: Duration,
        link: LinkId,
        message: Deferred,
        runs: &[&RunInfo],
    ) -> bool {
        let writers = runs.iter().map(|run| run.header.writer).collect();
        if self.byte_count > MAX_QUEUED_BYTES / 2
            && self.get_usage(now, &writers) >= MIN_HEAVY_USAGE
        {
            return false;
        }
        let entry_count = runs.iter().map(|run| run.end - run.start).sum();
        let (queue, item) = (
            self.links.entry(link).or_default(),
            Item {
                message,
                writers,
                entry_count,
            },
        );
        queue.logs.extend(runs.iter().map(|run| run.log));
        self.byte_count += item.estimate_bytes();
        queue.items.push_back(item);
        true
    }

    /// Takes the first message of the link where that has the least usage, if it may be handled.
    pub fn pop_message(
        &mut self,
        now: Duration,
        measure_load: impl FnOnce() -> Load,
    ) -> Option<(LinkId, Deferred)> {
        let rank_link = |(link, queue): (&LinkId, &LinkQueue)| {
            let Item {
                writers,
                entry_count,
                ..
            } = &queue.items[0];
            (self.get_usage(now, writers), *entry_count, *link)
        };
        let (usage, entry_count, link) = self.links.iter().map(rank_link).min()?;
        let interval = MAX_ADMISSION_INTERVAL * entry_count.div_ceil(WINDOW_ENTRIES / 2) as u32;
        let is_forced = now >= self.admitted_at + interval || self.byte_count > MAX_QUEUED_BYTES;
        if entry_count > 0 {
            if !is_forced && !self.has_capacity(now, usage, measure_load()) {
                return None;
            }
            self.admitted_at = now;
        }
        let item = self.links.get_mut(&link)?.items.pop_front()?;
        self.links.retain(|_, queue| !queue.items.is_empty());
        self.byte_count -= item.estimate_bytes();
        Some((link, item.message))
    }

    /// When to call [`Self::pop_message`] again, unless the load changes earlier.
    pub fn get_deadline(&self, now: Duration) -> Duration {
        match self.admitted_at + LOCAL_STALL_INTERVAL {
            _ if self.links.is_empty() => Duration::MAX,
            time if now < time => time,
            _ => now + LOCAL_STALL_INTERVAL,
        }
    }
}

#[cfg(test)]
mod tests;
