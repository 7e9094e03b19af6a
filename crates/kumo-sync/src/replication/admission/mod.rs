//! Admits the camps' backlogs at a confirmer against credit, and shares that credit among their writers.
//!
//! A batch without credit waits here in its compressed form, where fresh writes and smaller backlogs overtake it.
//! A link with many waiting bytes is paused, so the rest of a backlog waits on its device.
//! See `journal/merge/overload.md`.

mod credit;
mod fleet_backlog;
mod handover;
mod message;
#[cfg(test)]
mod tests;
mod usage;
mod view_lags;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use bytes::Bytes;
use kumo_log::{LogId, PublicKey, Run, batch::RunInfo};
use kumo_order::LogLengths;

pub use self::{
    credit::DEFAULT_WINDOW_ENTRIES,
    fleet_backlog::{Backlogs, FleetBacklog},
    handover::{HandoverMessage, Promises},
    message::{AdmissionMessage, LagReport},
    view_lags::{ViewLags, ViewProgress},
};
use self::{
    credit::{Balance, Credit},
    usage::{MIN_FLOOD_USAGE, MIN_HEAVY_USAGE, WriterUsages},
};
use super::{LogRange, Peers, TopicMessage};
use crate::topology::{LinkId, LinkKind};

/// While most confirmers' views lag, each admits one entry in this time.
const LAGGING_ENTRY_INTERVAL: Duration = Duration::from_micros(50);
/// A link is paused from this many waiting bytes on, which are a minute of a satellite uplink.
const MAX_LINK_BYTES: usize = 4 << 20;
/// The same for the sum of all links, of which each gets an equal part.
const MAX_UNPAUSED_BYTES: usize = 16 << 20;
/// Further batches are refused, which only senders that ignore a pause cause. Heavy writers get half of these bytes.
const MAX_QUEUED_BYTES: usize = 64 << 20;
const ITEM_OVERHEAD_BYTES: usize = 128;

/// How far this confirmer has processed the entries that it admitted.
#[derive(Clone, Copy)]
pub struct Load<'a> {
    /// The number of confirmers that share the window.
    pub confirmer_count: usize,
    /// What the camps have announced.
    pub backlogs: Backlogs,
    /// The confirmed entries that the median confirmer's view lacks.
    pub unapplied_count: u64,
    /// The lengths of a log.
    pub get_lengths: &'a dyn Fn(&LogId) -> LogLengths,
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
    /// The first consecutive entries of each log.
    ranges: Vec<LogRange>,
}

/// The first consecutive entries of each log among `runs`.
fn list_first_ranges<'a>(runs: impl Iterator<Item = &'a RunInfo>) -> Vec<LogRange> {
    let mut ranges = BTreeMap::new();
    for run in runs {
        let indexes = ranges.entry(run.log).or_insert(run.start..run.end);
        if indexes.end == run.start {
            indexes.end = run.end;
        }
    }
    Vec::from_iter(
        ranges
            .into_iter()
            .map(|(log, indexes)| LogRange { log, indexes }),
    )
}

impl Item {
    fn estimate_bytes(&self) -> usize {
        let message_bytes = match &self.message {
            Deferred::Batch { bytes, .. } => bytes.len(),
            Deferred::WantCompleted { ranges, .. } => size_of_val(&ranges[..]),
        };
        ITEM_OVERHEAD_BYTES * (1 + self.writers.len())
            + size_of_val(&self.ranges[..])
            + message_bytes
    }
}

/// The waiting messages of one link. There is at least one.
#[derive(Debug, Default)]
struct LinkQueue {
    items: VecDeque<Item>,
    byte_count: usize,
    /// The logs whose later runs must wait too.
    logs: BTreeSet<LogId>,
    /// The entries that the link offers and this node has not stored, the waiting ones included.
    backlog_count: u64,
}

/// The messages that wait on each link, this confirmer's credit, and each writer's recent usage.
#[derive(Debug, Default)]
pub struct AdmissionQueue {
    links: BTreeMap<LinkId, LinkQueue>,
    paused_links: BTreeSet<LinkId>,
    byte_count: usize,
    /// When the next batch is admitted although the view lags.
    lagging_admission_at: Duration,
    credit: Credit,
    usages: WriterUsages,
    /// The entries that wait here or at other confirmers after their link has closed.
    pub promises: Promises,
}

impl AdmissionQueue {
    /// The entries that all confirmers together admit before a checkpoint or an anchor returns credit.
    pub fn window(&self) -> u64 {
        self.credit.window
    }

    /// Replaces [`DEFAULT_WINDOW_ENTRIES`].
    pub fn set_window(&mut self, entry_count: u64) {
        self.credit.window = entry_count;
    }

    /// Adds verified `runs`, from any source, to the usage of their writers. Those that this confirmer has admitted
    /// from a camp, which `is_intake` says, also use credit.
    pub fn record_stored(&mut self, now: Duration, runs: &[Run], is_intake: bool) {
        for run in runs {
            if is_intake {
                let entry_count = run.slice.entries.len() as u64;
                let is_fresh = self.usages.is_fresh(now, &run.header.writer, entry_count);
                self.credit.charge_run(run, is_fresh);
            }
            self.usages.record_run(now, run);
        }
    }

    /// Returns whether each run of a batch from `link` may be stored now.
    pub fn select_admitted_runs(
        &mut self,
        now: Duration,
        link: LinkId,
        directory: &[RunInfo],
        load: Load<'_>,
    ) -> Vec<bool> {
        if self.follows_promised_entries(link, &list_first_ranges(directory.iter()), load) {
            return vec![false; directory.len()];
        }
        let mut entry_counts = BTreeMap::<PublicKey, u64>::new();
        for run in directory {
            *entry_counts.entry(run.header.writer).or_default() += run.end - run.start;
        }
        let balance = (self.credit).update_balance(load);
        let is_fresh = |run: &RunInfo| {
            let writer = &run.header.writer;
            balance.admits_fresh_writes
                && self.usages.is_fresh(now, writer, entry_counts[writer])
                && (self.links.get(&link)).is_none_or(|queue| !queue.logs.contains(&run.log))
        };
        let flags = Vec::from_iter(directory.iter().map(is_fresh));
        if flags.contains(&false)
            && self.links.is_empty()
            && self.admit_backlog(now, entry_counts.values().sum(), balance, load)
        {
            return vec![true; directory.len()];
        }
        flags
    }

    /// Whether one of `ranges` from `link` starts after a gap, which entries that wait elsewhere are going to fill.
    fn follows_promised_entries(&self, link: LinkId, ranges: &[LogRange], load: Load<'_>) -> bool {
        !self.promises.is_empty()
            && ranges.iter().any(|LogRange { log, indexes }| {
                let length = (load.get_lengths)(log).stored;
                length < indexes.start && self.promises.is_promised(link, log, length)
            })
    }

    /// Promises the verified entries that wait for the closed `link`, as far as they continue the stored ones.
    pub fn promise_waiting_entries(
        &mut self,
        now: Duration,
        link: LinkId,
        get_stored_length: impl Fn(&LogId) -> u64,
    ) {
        let items = self
            .links
            .get(&link)
            .into_iter()
            .flat_map(|queue| &queue.items);
        let is_verified = |item: &&Item| {
            matches!(
                item.message,
                Deferred::Batch {
                    is_verified: true,
                    ..
                }
            )
        };
        let mut lengths = BTreeMap::new();
        for LogRange { log, indexes } in items.filter(is_verified).flat_map(|item| &item.ranges) {
            let length = lengths
                .get(log)
                .copied()
                .unwrap_or_else(|| get_stored_length(log));
            if indexes.contains(&length) {
                lengths.insert(*log, indexes.end);
            }
        }
        self.promises.add_own(now, link, lengths);
    }

    /// Ends and reports promises. Returns when to call again.
    pub fn update_promises(&mut self, now: Duration, peers: &mut Peers) -> Duration {
        (self.promises).advance(now, peers, |link| self.links.contains_key(&link))
    }

    /// Returns whether a batch with `entry_count` entries of a backlog is admitted now.
    fn admit_backlog(
        &mut self,
        now: Duration,
        entry_count: u64,
        balance: Balance,
        load: Load<'_>,
    ) -> bool {
        // A view that has stopped, as on a full disk, must not stop the camps.
        let is_lagging = load.unapplied_count >= self.credit.window / 2;
        let is_admitted =
            balance.admits_backlog && (!is_lagging || now >= self.lagging_admission_at);
        if is_admitted {
            let entry_count = u32::try_from(entry_count).unwrap_or(u32::MAX);
            self.lagging_admission_at = now + LAGGING_ENTRY_INTERVAL * entry_count;
        }
        is_admitted
    }

    /// The waiting entries of the links that `is_closed` selects.
    pub fn count_closed_entries(&self, is_closed: impl Fn(LinkId) -> bool) -> u64 {
        let queues = self.links.iter().filter(|(link, _)| is_closed(**link));
        let items = queues.flat_map(|(_, queue)| &queue.items);
        items
            .map(|item| item.entry_count)
            .fold(0, u64::saturating_add)
    }

    /// Whether no message waits.
    pub fn is_empty(&self) -> bool {
        self.links.is_empty()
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
        let max_bytes = match self.usages.get_max_usage(now, &writers) {
            MIN_HEAVY_USAGE.. => MAX_QUEUED_BYTES / 2,
            _ => MAX_QUEUED_BYTES,
        };
        if self.byte_count > max_bytes {
            return false;
        }
        let entry_count = runs.iter().map(|run| run.end - run.start).sum();
        let (queue, item) = (
            self.links.entry(link).or_default(),
            Item {
                message,
                writers,
                entry_count,
                ranges: list_first_ranges(runs.iter().copied()),
            },
        );
        queue.logs.extend(runs.iter().map(|run| run.log));
        queue.byte_count += item.estimate_bytes();
        self.byte_count += item.estimate_bytes();
        queue.items.push_back(item);
        true
    }

    /// Sets the backlog of each link with waiting messages to the result of `count_backlog`.
    pub fn update_backlogs(&mut self, count_backlog: impl Fn(LinkId) -> u64) {
        for (link, queue) in &mut self.links {
            queue.backlog_count = count_backlog(*link);
        }
    }

    /// Takes the first message of the link with the smallest backlog, if it may be handled. Without a `load`, all may.
    ///
    /// Camps therefore finish one after another, and the rows of their sites become final early. A writer's recent usage
    /// counts as backlog, so announcing a flood in small parts gains nothing.
    pub fn pop_message(
        &mut self,
        now: Duration,
        load: Option<Load<'_>>,
    ) -> Option<(LinkId, Deferred)> {
        let has_free_message = (self.links.values()).any(|queue| queue.items[0].entry_count == 0);
        // Most calls find no credit, and need not rank a hundred links.
        if self.links.is_empty()
            || load.is_some_and(|load| {
                !has_free_message && !self.credit.update_balance(load).admits_backlog
            })
        {
            return None;
        }
        let is_ready = |(link, queue): &(&LinkId, &LinkQueue)| {
            load.is_none_or(|load| {
                !self.follows_promised_entries(**link, &queue.items[0].ranges, load)
            })
        };
        let rank_link = |(link, queue): (&LinkId, &LinkQueue)| {
            let item = &queue.items[0];
            let usage = self.usages.get_max_usage(now, &item.writers);
            let rank = match usage {
                _ if item.entry_count == 0 => (false, 0),
                MIN_FLOOD_USAGE.. => (true, usage),
                _ => (false, usage.saturating_add(queue.backlog_count)),
            };
            (rank, item.entry_count, *link)
        };
        let (_, entry_count, link) = self.links.iter().filter(is_ready).map(rank_link).min()?;
        if let Some(load) = load.filter(|_| entry_count > 0) {
            let balance = (self.credit).update_balance(load);
            if !self.admit_backlog(now, entry_count, balance, load) {
                return None;
            }
        }
        let queue = self.links.get_mut(&link)?;
        let item = queue.items.pop_front()?;
        queue.byte_count -= item.estimate_bytes();
        self.byte_count -= item.estimate_bytes();
        self.links.retain(|_, queue| !queue.items.is_empty());
        Some((link, item.message))
    }

    /// Pauses the uploads on the links that have too many waiting bytes, and resumes those that have half as many.
    ///
    /// A confirmer whose chain is behind also pauses the others. It would otherwise store what they have long confirmed,
    /// and fall further behind. Its credit returns late too, so it has the camps that have moved send their batches again.
    pub fn update_pauses(&mut self, peers: &mut Peers) {
        if peers.is_chain_behind() {
            let closed = self
                .links
                .extract_if(.., |link, _| peers.get(*link).is_none());
            self.byte_count -= closed.map(|(_, queue)| queue.byte_count).sum::<usize>();
        }
        let max_bytes = match self.byte_count > MAX_UNPAUSED_BYTES {
            true => MAX_LINK_BYTES.min(MAX_UNPAUSED_BYTES / self.links.len()),
            false => MAX_LINK_BYTES,
        };
        let is_paused = |(link, queue): &(&LinkId, &LinkQueue)| {
            queue.byte_count >= max_bytes >> u32::from(self.paused_links.contains(link))
        };
        let mut links =
            BTreeSet::from_iter(self.links.iter().filter(is_paused).map(|(link, _)| *link));
        if peers.is_chain_behind() {
            let mesh = peers.iter().filter(|(_, peer)| peer.kind == LinkKind::Mesh);
            links.extend(mesh.map(|(link, _)| link));
        }
        for link in links.symmetric_difference(&self.paused_links) {
            let message = AdmissionMessage::UploadPaused(links.contains(link));
            peers.send(*link, &message.to_message());
        }
        self.paused_links = links;
    }

    /// When to call [`Self::pop_message`] again, unless the load changes earlier.
    pub fn get_deadline(&self, now: Duration) -> Duration {
        match self.links.is_empty() || now >= self.lagging_admission_at {
            true => Duration::MAX,
            false => self.lagging_admission_at,
        }
    }
}
