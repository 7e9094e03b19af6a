//! Gives each thread of a process a clock, if the cluster has [`Resources`](crate::Resources).
//!
//! A call runs at once. Its thread then stays busy for the cost of the work that it did, and its results wait that long.

use std::collections::VecDeque;
use std::time::Duration;

use kumo_log::work::{WorkCounts, WorkKind, measure_work};
use kumo_replica::{JobResult, Replica};
use kumo_view::Step;

use super::events::ProcessEvent;
use super::{Cluster, NodeId};
use crate::Violation;

/// The size of a node's pool for urgent jobs.
const URGENT_THREAD_COUNT: usize = 4;
/// The core thread's clock may run this far ahead, which saves most events of a lightly loaded node.
const CORE_TOLERANCE: Duration = Duration::from_micros(500);

/// The threads that run a job.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Pool {
    Urgent,
    ForAdmission,
    ForView,
    Background,
}

/// When each thread of a process becomes idle.
#[derive(Debug, Default)]
pub(crate) struct Threads {
    core: Duration,
    view: Duration,
    urgent: [Duration; URGENT_THREAD_COUNT],
    for_admission: [Duration; URGENT_THREAD_COUNT / 2],
    for_view: [Duration; 1],
    background: [Duration; 1],
    /// The events that wait for the core thread.
    core_queue: VecDeque<ProcessEvent>,
    /// Whether a [`ProcessEvent::ResumeCore`] is scheduled.
    is_resume_scheduled: bool,
}

impl Threads {
    /// Whether the outputs of the last step of the core thread, and its next step, must wait.
    pub fn is_core_busy(&self, now: Duration) -> bool {
        self.core > now + CORE_TOLERANCE
    }

    /// How long the view's thread stays busy.
    pub fn get_view_delay(&self, now: Duration) -> Duration {
        self.view.saturating_sub(now)
    }
}

impl Cluster {
    /// Calls `run` on the core thread of `node`.
    pub(super) fn run_on_core<T>(
        &mut self,
        node: NodeId,
        run: impl FnOnce(&mut Replica) -> T,
    ) -> T {
        let (result, work) = measure_work(|| run(&mut self.get_process(node).replica));
        self.charge_core(node, work);
        result
    }

    /// Adds one step with `work` to the core thread of `node`.
    pub(super) fn charge_core(&mut self, node: NodeId, work: WorkCounts) {
        let Some(cost) = self.record_work(node, work) else {
            return;
        };
        let usage = &mut self.usage.nodes[node];
        usage.max_core_step = usage.max_core_step.max(cost);
        usage.core_block_count += work[WorkKind::DecodedBlock];
        if cost > crate::overload::MAX_CORE_STEP {
            tracing::debug!("a core step takes {cost:?}: {work:?}");
        }
        self.record_stored_entries(node);
        let slow_core = (self.config.resources.as_ref()).and_then(|resources| resources.slow_core);
        let factor = (slow_core.filter(|(slow, _)| *slow == node)).map_or(1, |(_, factor)| factor);
        let now = self.now;
        let threads = &mut self.get_process(node).threads;
        threads.core = threads.core.max(now) + cost * factor;
        self.schedule_core_resume(node);
    }

    /// Returns `event`, unless it needs the core thread of `node` and must wait for that.
    pub(super) fn queue_core_event(
        &mut self,
        node: NodeId,
        event: ProcessEvent,
    ) -> Option<ProcessEvent> {
        let needs_core = matches!(
            event,
            ProcessEvent::Input(_) | ProcessEvent::Advance | ProcessEvent::Bulk(..)
        );
        let threads = &mut self.get_process(node).threads;
        if needs_core && threads.is_resume_scheduled {
            threads.core_queue.push_back(event);
            return None;
        }
        Some(event)
    }

    /// Carries out the outputs of the step that has ended, and handles the waiting events until one takes long.
    pub(super) fn resume_core(&mut self, node: NodeId) -> Result<(), Violation> {
        self.get_process(node).threads.is_resume_scheduled = false;
        // The step may have grown since this event was scheduled.
        self.schedule_core_resume(node);
        self.finish_step(node, Step::Busy)?;
        while let Some(process) = &mut self.nodes[node].process
            && !process.threads.is_resume_scheduled
            && let Some(event) = process.threads.core_queue.pop_front()
        {
            self.handle_event(node, event)?;
        }
        Ok(())
    }

    fn schedule_core_resume(&mut self, node: NodeId) {
        let now = self.now;
        let threads = &mut self.get_process(node).threads;
        if threads.is_core_busy(now) && !threads.is_resume_scheduled {
            threads.is_resume_scheduled = true;
            let delay = threads.core - now;
            self.schedule_for(node, delay, ProcessEvent::ResumeCore);
        }
    }

    /// Runs one step of the view of `node`.
    pub(super) fn step_view(&mut self, node: NodeId, time: Duration) -> Step {
        let Some(resources) = &self.config.resources else {
            return self.get_process(node).worker.step(time);
        };
        let process = self.nodes[node].process.as_mut().expect("the node runs");
        let before = process.view.get_status();
        let (step, work) = measure_work(|| process.worker.step(time));
        let after = process.view.get_status();
        let applied_count = after.entries_applied - before.entries_applied;
        let reused_count = after.entries_reused - before.entries_reused;
        let cost =
            resources.compute_cost(work) + resources.compute_view_cost(applied_count, reused_count);
        let slow_view = resources.slow_view.filter(|(slow, _)| *slow == node);
        let cost = cost * slow_view.map_or(1, |(_, factor)| factor);
        process.threads.view = process.threads.view.max(self.now) + cost;
        self.usage.nodes[node].work += work;
        self.usage.nodes[node].applied_count += applied_count + reused_count;
        step
    }

    /// Runs a job on the first idle thread of `pool`. Returns its result, and how long that takes.
    pub(super) fn run_job(
        &mut self,
        node: NodeId,
        pool: Pool,
        run: impl FnOnce() -> JobResult,
    ) -> (JobResult, Duration) {
        let (result, work) = measure_work(run);
        let Some(cost) = self.record_work(node, work) else {
            return (result, Duration::ZERO);
        };
        let now = self.now;
        let threads = &mut self.get_process(node).threads;
        let clocks: &mut [Duration] = match pool {
            Pool::Urgent => &mut threads.urgent,
            Pool::ForAdmission => &mut threads.for_admission,
            Pool::ForView => &mut threads.for_view,
            Pool::Background => &mut threads.background,
        };
        let idle_at = clocks.iter_mut().min().expect("a pool has threads");
        *idle_at = now.max(*idle_at) + cost;
        (result, *idle_at - now)
    }

    /// Adds `work` to the usage of `node` and returns its cost, if the cluster has resources.
    fn record_work(&mut self, node: NodeId, work: WorkCounts) -> Option<Duration> {
        let cost = self.config.resources.as_ref()?.compute_cost(work);
        self.usage.nodes[node].work += work;
        Some(cost)
    }
}
