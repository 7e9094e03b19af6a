//! Admits a backlog at a confirmer no faster than its camps download the resulting checkpoints.
//!
//! A camp learns that its own write is confirmed only after every earlier checkpoint. A backlog that is
//! confirmed at once would delay that by its whole download. `journal/coded-fanout.md` has the figures.

use std::{
    collections::{BTreeSet, VecDeque},
    time::Duration,
};

use bytes::Bytes;
use kumo_log::{LogId, batch::RunInfo};
use kumo_sync::{replication::LogRange, topology::LinkId};

/// The entries between admission and a camp's link from which batches wait. Fewer would leave a satellite
/// downlink idle while the next batch is confirmed.
const MAX_UNSENT_ENTRIES: u64 = 32_768;
/// Batches with fewer entries have fresh writes.
const MIN_BACKLOG_ENTRIES: u64 = 1024;
/// One batch is admitted in this time, however slow the camps are.
const MAX_ADMISSION_INTERVAL: Duration = Duration::from_millis(750);
/// The most bytes that wait. Beyond them, the oldest batches are admitted at once.
const MAX_QUEUED_BYTES: usize = 32 << 20;
const ITEM_OVERHEAD_BYTES: usize = 128;

/// A bulk message that waits.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Deferred {
    Batch {
        bytes: Bytes,
        is_verified: bool,
    },
    /// It must not overtake the batches that it follows.
    WantCompleted {
        sequence: u64,
        ranges: Vec<LogRange>,
    },
}

impl Deferred {
    fn estimate_bytes(&self) -> usize {
        ITEM_OVERHEAD_BYTES
            + match self {
                Self::Batch { bytes, .. } => bytes.len(),
                Self::WantCompleted { ranges, .. } => size_of_val(&ranges[..]),
            }
    }
}

#[derive(Debug, Default)]
pub(crate) struct AdmissionQueue {
    items: VecDeque<(LinkId, Deferred)>,
    byte_count: usize,
    /// The logs of the batches that were queued since the queue was last empty.
    logs: BTreeSet<LogId>,
    admitted_at: Duration,
}

impl AdmissionQueue {
    /// Whether a batch with `directory` must wait. `count_unsent` returns the entries that are admitted and
    /// not yet sent to the camps, or 0 if their links are fast.
    pub fn must_defer(
        &mut self,
        now: Duration,
        directory: &[RunInfo],
        count_unsent: impl FnOnce() -> u64,
    ) -> bool {
        let entry_count: u64 = directory.iter().map(|run| run.end - run.start).sum();
        if entry_count < MIN_BACKLOG_ENTRIES {
            return directory.iter().any(|run| self.logs.contains(&run.log));
        }
        if self.items.is_empty() {
            self.admitted_at = now;
        }
        !self.items.is_empty() || count_unsent() >= MAX_UNSENT_ENTRIES
    }

    pub fn has_link(&self, link: LinkId) -> bool {
        self.items.iter().any(|(other, _)| *other == link)
    }

    pub fn push_item(&mut self, link: LinkId, item: Deferred, directory: &[RunInfo]) {
        self.logs.extend(directory.iter().map(|run| run.log));
        self.byte_count += item.estimate_bytes();
        self.items.push_back((link, item));
    }

    /// Takes the oldest item if it may be handled.
    pub fn pop_item(
        &mut self,
        now: Duration,
        count_unsent: impl FnOnce() -> u64,
    ) -> Option<(LinkId, Deferred)> {
        let is_forced = now >= self.get_deadline() || self.byte_count > MAX_QUEUED_BYTES;
        let (link, item) = self.items.pop_front_if(|(_, item)| {
            is_forced || !is_backlog(item) || count_unsent() < MAX_UNSENT_ENTRIES
        })?;
        self.byte_count -= item.estimate_bytes();
        if is_backlog(&item) {
            self.admitted_at = now;
        }
        if self.items.is_empty() {
            assert_eq!(self.byte_count, 0, "the empty queue counts bytes");
            self.logs.clear();
        }
        Some((link, item))
    }

    /// When the oldest item is admitted at the latest.
    pub fn get_deadline(&self) -> Duration {
        match self.items.is_empty() {
            true => Duration::MAX,
            false => self.admitted_at + MAX_ADMISSION_INTERVAL,
        }
    }
}

fn is_backlog(item: &Deferred) -> bool {
    let Deferred::Batch { bytes, .. } = item else {
        return false;
    };
    let directory = kumo_log::batch::read_directory(bytes).unwrap_or_default();
    directory.iter().map(|run| run.end - run.start).sum::<u64>() >= MIN_BACKLOG_ENTRIES
}

#[cfg(test)]
mod tests {
    use kumo_log::{Run, batch::Batch};

    use super::*;
    use crate::test_support::{STOLEN, append_run, create_graph, open_log};

    fn create_batch(nonce: u8, entry_count: u64) -> (Deferred, [RunInfo; 1]) {
        let mut log = open_log(&create_graph(), STOLEN, nonce.into());
        let runs = Vec::from_iter((0..entry_count).map(|_| append_run(&mut log, &[], &[])));
        let batch = Batch::encode(vec![Run::concatenate(&runs)]);
        let (bytes, is_verified) = (batch.bytes().clone(), true);
        (
            Deferred::Batch { bytes, is_verified },
            [RunInfo::from(&batch.runs()[0])],
        )
    }

    #[test]
    fn a_backlog_waits_for_the_camps_or_the_interval_and_other_logs_overtake_it() {
        let (mut queue, link, now) = (AdmissionQueue::default(), LinkId(1), Duration::ZERO);
        assert!(
            !queue.must_defer(
                now,
                &create_batch(0, MIN_BACKLOG_ENTRIES).1,
                || MAX_UNSENT_ENTRIES - 1
            )
        );
        for nonce in 0..2 {
            let (batch, directory) = create_batch(nonce, MIN_BACKLOG_ENTRIES);
            assert!(queue.must_defer(now, &directory, || MAX_UNSENT_ENTRIES));
            queue.push_item(link, batch, &directory);
        }
        assert!(queue.must_defer(now, &create_batch(1, 1).1, || 0));
        assert!(!queue.must_defer(now, &create_batch(2, 1).1, || u64::MAX));

        assert_eq!(queue.pop_item(now, || MAX_UNSENT_ENTRIES), None);
        assert!(
            queue
                .pop_item(MAX_ADMISSION_INTERVAL, || u64::MAX)
                .is_some()
        );
        assert_eq!(queue.pop_item(MAX_ADMISSION_INTERVAL, || u64::MAX), None);
        assert!(queue.pop_item(MAX_ADMISSION_INTERVAL, || 0).is_some());
        assert_eq!(queue.get_deadline(), Duration::MAX);
    }
}
