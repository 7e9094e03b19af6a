//! The event loop: it gives each replica its inputs and carries out its outputs.

use std::any::Any;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::atomic::Ordering;
use std::time::Duration;

use kumo_replica::{Input, Job, Output};
use kumo_store::SyncJob;
use kumo_sync::topology::LinkId;
use kumo_view::{Step, ViewKind};
use rand::RngExt;

use super::bandwidth::Signal;
use super::bulk_jobs::BulkEvent;
use super::dialing::RouterEvent;
use super::network::Packet;
use super::threads::Pool;
use super::topology::UPDATE_INTERVAL;
use super::{Cluster, NodeId};
use crate::Violation;
use crate::checker::CheckError;
use crate::violation::{ensure, violation};

/// The simulated CPU time between a wake-up and the next one that it asks for at once.
const STEP_DURATION: Duration = Duration::from_micros(20);
/// A replica that asks this many times in a row to run again at once is in a busy loop.
const MAX_SPIN_COUNT: u32 = 20_000;
/// How often a cluster with resources compares a published view with a replay.
const REPLAY_INTERVAL: Duration = Duration::from_millis(500);
/// The error of every call of a crashed disk.
const CRASH_ERROR: &str = "simulated crash";

#[derive(Debug)]
pub(crate) enum Event {
    UpdateTopology,
    /// The next packet of a link's direction and lane may have arrived.
    Deliver(LinkId, Packet),
    Signal(LinkId, Signal),
    /// An event for a node's process with the given id.
    Process(NodeId, u64, ProcessEvent),
}

#[derive(Debug)]
pub(crate) enum ProcessEvent {
    Input(Input),
    /// An input from the bulk inbox, within the core thread's step for a [`Self::Bulk`].
    Delivery(Input),
    Advance,
    /// A long step of the core thread has ended.
    ResumeCore,
    StepView,
    RunSync(SyncJob),
    RunJob(Pool, Job),
    Router(RouterEvent),
    Bulk(LinkId, BulkEvent),
}

impl Cluster {
    /// Handles every event up to `duration` from now.
    pub fn run_for(&mut self, duration: Duration) -> Result<(), Violation> {
        let end = self.now + duration;
        while let Some(entry) = self
            .queue
            .first_entry()
            .filter(|entry| entry.key().0 <= end)
        {
            let ((time, _), event) = entry.remove_entry();
            self.now = time;
            self.statistics.event_count += 1;
            let limit = self.config.max_event_count;
            ensure!(
                self.statistics.event_count <= limit,
                Robustness,
                "event_count is above {limit} at {time:?}"
            );
            match event {
                Event::UpdateTopology if self.config.camp_count.is_some() => {
                    self.schedule_at(self.now + UPDATE_INTERVAL, Event::UpdateTopology);
                    self.update_connections()?;
                }
                Event::UpdateTopology => self.update_topology(),
                Event::Deliver(link, packet) => self.deliver_packet(link, packet)?,
                Event::Signal(link, signal) => self.handle_signal(link, signal),
                Event::Process(node, id, event) => {
                    if self.nodes[node]
                        .process
                        .as_ref()
                        .is_some_and(|process| process.id == id)
                    {
                        self.handle_event(node, event)?;
                    }
                }
            }
        }
        self.now = end;
        Ok(())
    }

    pub(super) fn schedule_at(&mut self, time: Duration, event: Event) {
        self.event_number += 1;
        self.queue.insert((time, self.event_number), event);
    }

    /// Schedules `event` for the current process of `node`, if there is one.
    pub(super) fn schedule_for(&mut self, node: NodeId, delay: Duration, event: ProcessEvent) {
        if let Some(process) = &self.nodes[node].process {
            self.schedule_at(self.now + delay, Event::Process(node, process.id, event));
        }
    }

    /// Draws a delay up to `limit`, usually a short one.
    pub(super) fn draw_delay(&mut self, limit: Duration) -> Duration {
        limit.mul_f64(self.random.random::<f64>().powi(3)) + STEP_DURATION
    }

    /// Ends only the process after a panic that a failed read explains. After a simulated crash every read fails, and
    /// a real process would have ended already.
    pub(super) fn handle_event(
        &mut self,
        node: NodeId,
        event: ProcessEvent,
    ) -> Result<(), Violation> {
        let payload = match catch_unwind(AssertUnwindSafe(|| self.dispatch_event(node, event))) {
            Ok(result) => return result,
            Err(payload) => payload,
        };
        self.resume_unexplained_panic(node, payload);
        self.finish_step(node, Step::Busy)
    }

    /// Continues the panic with `payload`, unless a read of the crashed disk of `node` has caused it.
    pub(super) fn resume_unexplained_panic(&self, node: NodeId, payload: Box<dyn Any + Send>) {
        let message = payload.downcast_ref::<String>().map_or("", String::as_str);
        if !(self.nodes[node].disk.has_crashed() && message.contains(CRASH_ERROR)) {
            resume_unwind(payload);
        }
    }

    fn dispatch_event(&mut self, node: NodeId, event: ProcessEvent) -> Result<(), Violation> {
        let time = self.nodes[node].get_time(self.now);
        let _span = tracing::error_span!("node", node, now = ?self.now).entered();
        let Some(process) = &mut self.nodes[node].process else {
            return Ok(());
        };
        if let Some(backlog) = &mut process.backlog {
            backlog.push(event);
            return Ok(());
        }
        let Some(event) = self.queue_core_event(node, event) else {
            return Ok(());
        };
        let process = self.nodes[node].process.as_mut().expect("the node runs");
        match event {
            ProcessEvent::Input(input) | ProcessEvent::Delivery(input) => {
                process.spin_count = 0;
                let job = match &input {
                    Input::Message { link, bytes } if process.router.is_none() => {
                        process.replica.prepare_message(*link, bytes, true)
                    }
                    _ => None,
                };
                let input = job.map_or(input, |job| Input::JobFinished(job.run()));
                self.run_on_core(node, |replica| replica.handle(time, input));
                // Otherwise further inputs may arrive first, as in a burst.
                if self.random.random_bool(0.8) {
                    self.advance_replica(node, time);
                }
            }
            ProcessEvent::ResumeCore => return self.resume_core(node),
            ProcessEvent::Router(event) => return self.handle_router_event(node, event),
            ProcessEvent::Bulk(link, event) => return self.handle_bulk_event(node, link, event),
            ProcessEvent::Advance => {
                if process.advance_at.take_if(|at| *at <= self.now).is_none() {
                    return Ok(());
                }
                self.advance_replica(node, time);
                let process = self.get_process(node);
                let is_spinning = process.replica.next_deadline() <= time.monotonic;
                process.spin_count = if is_spinning {
                    process.spin_count + 1
                } else {
                    0
                };
                ensure!(
                    process.spin_count < MAX_SPIN_COUNT,
                    Liveness,
                    "node {node} is in a busy loop"
                );
            }
            ProcessEvent::StepView => {
                if process.view_step_at.take_if(|at| *at <= self.now).is_none() {
                    return Ok(());
                }
                let step = self.step_view(node, time.monotonic);
                self.check_hidden_entries(node, step)?;
                return self.finish_step(node, step);
            }
            ProcessEvent::RunSync(job) => {
                let input = ProcessEvent::Input(Input::Synced(job.run()));
                let delay = self.draw_delay(self.config.max_sync_delay);
                self.schedule_for(node, delay, input);
            }
            ProcessEvent::RunJob(pool, job) => {
                let (result, delay) = self.run_job(node, pool, || job.run());
                let input = ProcessEvent::Input(Input::JobFinished(result));
                self.schedule_for(node, STEP_DURATION + delay, input);
            }
        }
        self.finish_step(node, Step::Busy)
    }

    pub(super) fn advance_replica(&mut self, node: NodeId, time: kumo_replica::Time) {
        self.run_on_core(node, |replica| replica.advance(time));
        let process = self.get_process(node);
        (process.quorum_history).record_advance(time.monotonic, process.replica.has_quorum());
    }

    /// Checks the node, carries out its outputs, and schedules its replica and its view worker.
    pub(super) fn finish_step(&mut self, node: NodeId, view_step: Step) -> Result<(), Violation> {
        if self.nodes[node].disk.has_crashed() {
            self.statistics.count_event("crash at an I/O call");
            self.stop_node(node, self.nodes[node].is_crash_power_loss);
            return Ok(());
        }
        let add_context = |violation: Violation| violation.at_node(node);
        self.check_storage(node).map_err(add_context)?;
        self.record_synced_changes(node);
        let now = self.now;
        while let process = self.get_process(node)
            && !process.threads.is_core_busy(now)
            && let Some(output) = process.replica.poll_output()
        {
            self.handle_output(node, output).map_err(add_context)?;
        }
        if self
            .get_process(node)
            .is_view_published
            .swap(false, Ordering::Relaxed)
        {
            self.sample_published_view(node).map_err(add_context)?;
            let delay = self.get_process(node).threads.get_view_delay(now);
            self.schedule_for(
                node,
                STEP_DURATION + delay,
                ProcessEvent::Input(Input::ViewPublished),
            );
        }
        self.schedule_wake_ups(node, view_step);
        if let Some(cause) = self.get_process(node).replica.storage().stop_cause() {
            let cause = cause.to_owned();
            // Reading the history finds no damage to the WAL, so compaction may meet that later.
            let state = &self.nodes[node];
            let is_expected = state.is_disk_failing
                || state.needs_repair
                || (state.latent_damage >= Some(super::damage::LatentDamage::Wal)
                    && cause.starts_with("wal/"));
            ensure!(
                is_expected,
                Robustness,
                "node {node} stopped on an intact disk: {cause}"
            );
            self.statistics.count_event("storage stopped");
            self.stop_node(node, false);
        }
        Ok(())
    }

    /// Like [`Self::check_published_view`]. A cluster with resources has tails too long to replay for each view, so it
    /// checks only the confirmed part of most.
    pub(super) fn sample_published_view(
        &mut self,
        node: NodeId,
    ) -> Result<kumo_order::reference::Lengths, Violation> {
        let view = match self.config.resources.is_some() && self.now < self.next_replay_at {
            true => self
                .get_view(node)
                .and_then(|view| view.read(ViewKind::Latest)),
            false => None,
        };
        let Some(view) = view else {
            self.next_replay_at = self.now + REPLAY_INTERVAL;
            return self.check_published_view(node);
        };
        self.checker.check_confirmed_digest(&view)?;
        let graph = self.get_storage(node).and_then(|storage| storage.graph());
        let logs = graph.into_iter().flat_map(|graph| graph.iter_logs());
        let logs =
            (logs.map(|(log, ..)| log)).chain(view.chain().logs().iter().map(|(log, _)| log));
        let lengths = logs
            .map(|log| (log, view.get_log_length(&log)))
            .collect::<kumo_order::reference::Lengths>();
        let shown = &mut self.nodes[node].shown;
        shown.check_confirmed_length(view.confirmed_length())?;
        shown.extend_lengths(lengths.clone());
        Ok(lengths)
    }

    /// Checks the view of `node` against the promises, and returns its log lengths if it has one.
    pub(super) fn check_published_view(
        &mut self,
        node: NodeId,
    ) -> Result<kumo_order::reference::Lengths, Violation> {
        let process = self.get_process(node);
        let (is_readable, view) = (process.is_readable, process.view.clone());
        let Some((confirmed, latest)) = view
            .read(ViewKind::Confirmed)
            .zip(view.read(ViewKind::Latest))
        else {
            ensure!(
                !is_readable,
                Availability,
                "the node is readable and has no view"
            );
            return Ok(Default::default());
        };
        self.statistics.checked_view_count += 1;
        let has_staged_writes = self.get_process(node).may_show_staged_writes();
        let state = &self.nodes[node];
        let allowance = crate::checker::StagedAllowance {
            key: state.key,
            destroyed: &state.process.as_ref().expect("it has a view").destroyed,
            has_clone: self.has_clone(node) || self.checker.ledger.has_imported_runs(&state.key),
            needs_repair: state.needs_repair,
            has_lost_data: has_staged_writes && (state.is_damaged || state.is_copy),
            tail: (self.get_storage(node).and_then(|storage| storage.graph()))
                .map(|graph| graph.snapshot()),
            saved_changes: (self.checker.ledger.writes.iter())
                .filter_map(|write| match (&write.request, &write.state) {
                    (kumo_replica::Request::ChangeMembership(..), crate::WriteState::Saved(id))
                        if write.node == node =>
                    {
                        Some(*id)
                    }
                    _ => None,
                })
                .chain(self.checker.iter_confirmed_changes(&state.key))
                .collect(),
            branches: &state.branches,
        };
        let result = self
            .checker
            .check_view(node, &confirmed, &latest, &allowance);
        let lengths = self.excuse_read_failure(node, result)?;
        let is_decided = |(log, range): (_, std::ops::Range<u64>)| {
            let id = kumo_log::EntryId {
                log,
                index: range.start,
            };
            latest.find_reported_decision(id).is_some()
        };
        if latest.tail().iter_held_ranges().any(is_decided) {
            self.statistics.count_event("view with a reported decision");
        }
        let stored_count = (self.nodes[node].get_chain()).map(|chain| chain.checkpoint_count());
        let shown = &mut self.nodes[node].shown;
        if is_readable {
            shown.check_revocation(&latest, stored_count)?;
            shown.check_confirmed_length(latest.confirmed_length())?;
            shown.extend_lengths(lengths.iter().map(|(log, length)| (*log, *length)));
        }
        Ok(lengths)
    }

    /// Accepts a failed read while the node's disk needs repair. A wrong answer is never accepted.
    pub(super) fn excuse_read_failure<T: Default>(
        &self,
        node: NodeId,
        result: Result<T, CheckError>,
    ) -> Result<T, Violation> {
        result.or_else(|error| match error {
            CheckError::Violation(violation) => Err(violation),
            CheckError::Read(_) if self.nodes[node].needs_repair => Ok(T::default()),
            CheckError::Read(error) => Err(violation!(Robustness, "a read failed: {error}")),
        })
    }

    fn check_storage(&mut self, node: NodeId) -> Result<(), Violation> {
        let count = self.nodes[node]
            .get_chain()
            .map(|chain| chain.checkpoint_count());
        let state = &mut self.nodes[node];
        let Some(process) = &mut state.process else {
            return Ok(());
        };
        if let Some(graph) = process.replica.storage().graph() {
            state.branches.record_graph(graph, &self.checker.ledger);
        }
        let previous_count = std::mem::replace(&mut process.checked_checkpoint_count, count);
        ensure!(
            count >= previous_count,
            StablePrefix,
            "the chain shrank to {count:?}"
        );
        if count != previous_count {
            tracing::debug!("checkpoint count {count:?}");
            self.checker.check_chain(process.replica.storage())?;
        }
        Ok(())
    }

    fn handle_output(&mut self, node: NodeId, output: Output) -> Result<(), Violation> {
        match output {
            Output::Send { link, lane, bytes } => {
                if let Some(nodes) = self.network.links.get(&link).map(|link| link.nodes) {
                    let receiver = &self.nodes[nodes[usize::from(nodes[0] == node)]];
                    self.checker.check_message(&receiver.key, lane, &bytes)?;
                }
                self.send_message(node, link, lane, bytes);
            }
            Output::Close { link } => {
                self.statistics.count_event("link closed by a replica");
                self.close_link(link);
            }
            Output::LinkStallChanged { link, is_stalled } => {
                if self.config.camp_count.is_some() {
                    let event = RouterEvent::Stalled(link, is_stalled);
                    self.schedule_for(node, Duration::ZERO, ProcessEvent::Router(event));
                }
            }
            Output::HubBehind { link, other_hubs } => {
                if self.config.camp_count.is_some() {
                    let event = RouterEvent::HubBehind(link, other_hubs);
                    self.schedule_for(node, Duration::ZERO, ProcessEvent::Router(event));
                }
            }
            Output::Sync(job) => {
                let delay = self.draw_delay(self.config.max_sync_delay);
                let extra = self.sync_delay.filter(|(slow_node, _)| *slow_node == node);
                let delay = delay + extra.unwrap_or_default().1;
                self.schedule_for(node, delay, ProcessEvent::RunSync(job));
            }
            Output::Job(job) => {
                let delay = self.draw_delay(self.config.max_view_delay);
                self.schedule_for(node, delay, ProcessEvent::RunJob(Pool::Background, job));
            }
            Output::Compute(job) => {
                let delay = self.draw_delay(self.config.max_sync_delay);
                self.schedule_for(node, delay, ProcessEvent::RunJob(Pool::Urgent, job));
            }
            Output::Reply { id, reply } => self.handle_reply(node, id, reply)?,
            Output::MembershipChanged(members) => {
                if self.config.camp_count.is_some() {
                    let event = RouterEvent::Members(members.clone());
                    self.schedule_for(node, Duration::ZERO, ProcessEvent::Router(event));
                }
                self.get_process(node).members = Some(members);
            }
            Output::Readable(is_readable) => {
                tracing::debug!("readable: {is_readable}");
                self.get_process(node).is_readable = is_readable;
                if is_readable {
                    let state = &mut self.nodes[node];
                    let confirmers = state.get_chain().map(|chain| chain.confirmers());
                    let is_confirmer = confirmers.is_some_and(|set| set.keys.contains(&state.key));
                    state.shown.begin_reads(is_confirmer);
                    self.check_published_view(node)?;
                }
            }
        }
        Ok(())
    }

    fn schedule_wake_ups(&mut self, node: NodeId, view_step: Step) {
        let (now, view_delay) = (self.now, self.draw_delay(self.config.max_view_delay));
        let process = self.get_process(node);
        let to_delay = |deadline: Duration| {
            let deadline = process.started_at.checked_add(deadline)?;
            Some(deadline.saturating_sub(now).max(STEP_DURATION))
        };
        let advance_delay = to_delay(process.replica.next_deadline());
        let view_delay = match view_step {
            Step::Busy => Some(view_delay + process.view_delay),
            Step::Idle { deadline } => deadline.and_then(to_delay),
        };
        let view_delay = view_delay.map(|delay| delay.max(process.threads.get_view_delay(now)));
        let reschedule = |scheduled_at: &mut Option<Duration>, delay: Option<Duration>| {
            let time = now.checked_add(delay?)?;
            scheduled_at.is_none_or(|at| time < at).then(|| {
                *scheduled_at = Some(time);
                time - now
            })
        };
        let advance_delay = reschedule(&mut process.advance_at, advance_delay);
        if let Some(delay) = reschedule(&mut process.view_step_at, view_delay) {
            self.schedule_for(node, delay, ProcessEvent::StepView);
        }
        if let Some(delay) = advance_delay {
            self.schedule_for(node, delay, ProcessEvent::Advance);
        }
    }
}
