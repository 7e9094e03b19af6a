//! Decides when a confirmer stores the batches of its camps, and tells its peers what waits.

use std::time::Duration;

use kumo_log::{Head, LogId, Run, batch::read_directory};
use kumo_order::Graph;
use kumo_sync::{
    replication::{
        EntryExchange, LogRange, Peers,
        admission::{
            AdmissionQueue, Deferred, FleetBacklog, LagReport, Load, ViewLags, ViewProgress,
        },
        stored_logs::StoredLogs,
    },
    topology::LinkId,
};
use kumo_view::{ViewHandle, ViewKind};

use super::entry_receiver::{ReceivedBatch, verify_batch};
use crate::context::{confirmers::ConfirmerRole, environment::Environment};

/// The fleet is under load from this fraction of the window on, and while large entries wait for credit.
const LOADED_WINDOW_DIVISOR: u64 = 32;

/// A batch that got no job is verified before it waits, and not after, if it has at most this many runs.
const MAX_INLINE_SIGNATURES: usize = 32;

/// What becomes of a batch. The flags say which of its runs are stored at once.
pub(crate) enum Admission {
    Whole,
    Queued(Vec<bool>),
    /// The queue is full, so the other runs must be requested again.
    Refused(Vec<bool>),
}

#[derive(Default)]
pub(crate) struct AdmissionGate {
    queue: AdmissionQueue,
    fleet_backlog: FleetBacklog,
    view_lags: ViewLags,
    /// The links that have closed with waiting batches, which are yet to be promised.
    closed_links: Vec<LinkId>,
    is_confirmer: bool,
    /// Whether intake needs credit, which this node can then regain by a checkpoint or an anchor.
    needs_credit: bool,
    /// The confirmed length of the view, if there is one.
    applied_length: Option<u64>,
    /// The result of [`count_released_entries`] when a batch last had to wait.
    blocked_at_count: Option<u64>,
}

/// The entries that are confirmed or anchored, and so use no credit.
fn count_released_entries(graph: &Graph) -> u64 {
    graph.chain().confirmed_length() + graph.counts().held - graph.counts().unanchored
}

impl AdmissionGate {
    pub fn set_window(&mut self, entry_count: u64) {
        self.queue.set_window(entry_count);
    }

    pub fn is_fleet_loaded(&self, peers: &Peers) -> bool {
        peers.get_fleet_backlog() >= self.queue.window() / LOADED_WINDOW_DIVISOR
            || !self.queue.is_empty()
    }

    pub fn update_role(&mut self, role: ConfirmerRole, view: &ViewHandle, has_view: bool) {
        self.is_confirmer = role.is_confirmer;
        self.needs_credit = role.is_confirming || (role.is_confirmer && has_view);
        let reader = (self.needs_credit).then(|| view.read(ViewKind::Confirmed));
        self.applied_length = reader.flatten().map(|reader| reader.confirmed_length());
    }

    pub fn remove_link(&mut self, link: LinkId) {
        self.fleet_backlog.remove_link(link);
        self.view_lags.remove_link(link);
        if self.queue.has_link(link) {
            self.closed_links.push(link);
        }
    }

    pub fn has_waiting_messages(&self, link: LinkId) -> bool {
        self.queue.has_link(link)
    }

    pub fn handle_promised(&mut self, link: LinkId, heads: Vec<Head>) {
        self.queue.promises.handle_promised(link, heads);
    }

    /// Promises the batches of closed links, and has `exchange` request no promised entry from a camp.
    pub fn update_promises(
        &mut self,
        graph: &Graph,
        peers: &mut Peers,
        exchange: &mut EntryExchange,
        env: &mut Environment,
    ) {
        for link in self.closed_links.drain(..) {
            (self.queue)
                .promise_waiting_entries(env.now(), link, |log| graph.get_stored_length(log));
        }
        env.wake_at(self.queue.update_promises(env.now(), peers));
        if let Some(lengths) = self.queue.promises.take_changed_lengths() {
            exchange.set_promised_lengths(peers, lengths);
        }
    }

    pub fn handle_backlog_report(&mut self, link: LinkId, entry_count: u64) {
        self.fleet_backlog.handle_report(link, entry_count);
    }

    pub fn handle_lag_report(&mut self, link: LinkId, report: LagReport) {
        self.view_lags.handle_report(link, report);
    }

    fn get_progress(&self, graph: &Graph) -> ViewProgress {
        ViewProgress {
            confirmed_length: graph.chain().confirmed_length(),
            applied_length: self.applied_length,
        }
    }

    /// Runs `action` with the present load, or with `None` if intake needs no credit.
    fn with_load<T>(
        &mut self,
        graph: &Graph,
        action: impl FnOnce(&mut AdmissionQueue, Option<Load<'_>>) -> T,
    ) -> T {
        let load = Load {
            confirmer_count: graph.chain().confirmers().keys.len(),
            backlogs: self.fleet_backlog.get_backlogs(),
            unapplied_count: (self.view_lags).compute_median(self.get_progress(graph)),
            get_lengths: &|log: &LogId| graph.get_lengths(log),
        };
        action(&mut self.queue, self.needs_credit.then_some(load))
    }

    /// Queues `batch`, which the device on `link` has sent, unless all its runs may be stored now.
    pub fn select_runs(
        &mut self,
        now: Duration,
        graph: &Graph,
        link: LinkId,
        batch: &ReceivedBatch,
    ) -> Admission {
        let selection = self.with_load(graph, |queue, load| {
            let (load, directory) = (load?, read_directory(&batch.bytes).ok()?);
            let flags = queue.select_admitted_runs(now, link, &directory, load);
            flags.contains(&false).then_some((directory, flags))
        });
        let Some((directory, flags)) = selection else {
            return Admission::Whole;
        };
        let runs = (directory.iter().zip(&flags))
            .filter_map(|(run, is_admitted)| (!is_admitted).then_some(run));
        let message = Deferred::Batch {
            bytes: batch.bytes.clone(),
            // Only verified entries are promised to other confirmers.
            is_verified: batch.verified.is_some()
                || (directory.len() <= MAX_INLINE_SIGNATURES
                    && verify_batch(batch.bytes.clone(), graph.chain().database()).is_ok()),
        };
        match (self.queue).push_message(now, link, message, &Vec::from_iter(runs)) {
            true => Admission::Queued(flags),
            false => Admission::Refused(flags),
        }
    }

    pub fn record_stored(&mut self, now: Duration, runs: &[Run], is_from_device: bool) {
        (self.queue).record_stored(now, runs, is_from_device && self.needs_credit);
    }

    /// Passes the end of a transfer to `exchange`, after the batches of `link` that wait.
    pub fn handle_want_completed(
        &mut self,
        now: Duration,
        exchange: &mut EntryExchange,
        logs: &StoredLogs<'_>,
        link: LinkId,
        sequence: u64,
        ranges: Vec<LogRange>,
    ) {
        let is_queued = self.queue.has_link(link) && {
            let ranges = ranges.clone();
            (self.queue).push_message(now, link, Deferred::WantCompleted { sequence, ranges }, &[])
        };
        if !is_queued {
            exchange.handle_want_completed(now, link, sequence, ranges, logs);
        }
    }

    /// Takes the next deferred message if it is due.
    pub fn poll_deferred(
        &mut self,
        graph: &Graph,
        env: &mut Environment,
    ) -> Option<(LinkId, Deferred)> {
        let item = self.with_load(graph, |queue, load| queue.pop_message(env.now(), load));
        if item.is_none() {
            env.wake_at(self.queue.get_deadline(env.now()));
            self.blocked_at_count = (!self.queue.is_empty()).then(|| count_released_entries(graph));
        }
        item
    }

    /// Pauses and resumes uploads, and reports this confirmer's backlog and lag to the others. Returns when to call again.
    pub fn send_reports(
        &mut self,
        now: Duration,
        peers: &mut Peers,
        exchange: &EntryExchange,
        logs: &StoredLogs<'_>,
    ) -> Duration {
        if !self.is_confirmer {
            peers.set_fleet_backlog(0);
            peers.set_handing_over(false);
            peers.set_chain_behind(false);
            self.queue.update_pauses(peers);
            return Duration::MAX;
        }
        let counts = (
            logs.graph.chain().confirmed_length(),
            logs.graph.counts().held,
        );
        let count_missing =
            |Head { log, length }| length.saturating_sub(logs.graph.get_stored_length(&log));
        let deadline = self.fleet_backlog.advance(now, peers, counts, |peers| {
            self.queue.update_backlogs(|link| {
                (exchange.iter_offers(link).map(count_missing)).fold(0, u64::saturating_add)
            });
            // Without the batches of camps that have moved, this confirmer would get the least share for them.
            let closed_count = (self.queue).count_closed_entries(|link| peers.get(link).is_none());
            (exchange.count_offered_entries(now, peers, |link| self.queue.has_link(link), logs))
                .saturating_add(closed_count)
        });
        let (progress, window) = (self.get_progress(logs.graph), self.queue.window());
        let deadline = deadline.min(self.view_lags.advance(now, peers, progress, window));
        self.queue.update_pauses(peers);
        // Checkpoints and anchors follow admission in the order of steps.
        match self.blocked_at_count.take() {
            Some(count) if count != count_released_entries(logs.graph) => now,
            _ => deadline,
        }
    }
}
