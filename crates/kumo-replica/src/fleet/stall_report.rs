//! Notices that this node's writes or its view make no progress, whatever the cause.

use std::{collections::VecDeque, time::Duration};

use kumo_log::Head;
use kumo_view::ViewHandle;

use crate::context::{environment::Environment, storage::ChainStorage};

/// How long a write or the view may stall before the status reports it.
const STALL_REPORT_DELAY: Duration = Duration::from_secs(20);
/// The shortest time between two samples. A stall is reported up to this much too early.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct StallMonitor {
    /// The written entries and the stored checkpoints at the last sample.
    sampled_counts: Option<(u64, u64)>,
    sample_at: Duration,
    /// The ends of this node's unconfirmed logs at recent samples, oldest first.
    write_samples: VecDeque<(Duration, Vec<Head>)>,
    /// While the view lags, its applied checkpoints and entries, and since when they are unchanged.
    view_sample: Option<((u64, u64), Duration)>,
}

impl StallMonitor {
    pub fn sample_progress(
        &mut self,
        storage: &ChainStorage,
        view: &ViewHandle,
        env: &mut Environment,
    ) {
        let counts = Some((
            env.counters().written_entry_count,
            storage.checkpoint_count(),
        ));
        if (counts == self.sampled_counts && self.view_sample.is_none())
            || !env.is_due(self.sample_at)
        {
            return;
        }
        let now = env.now();
        (self.sampled_counts, self.sample_at) = (counts, now + SAMPLE_INTERVAL);

        let own_logs = storage
            .graph()
            .iter_logs()
            .filter(|(_, header, _)| header.writer == env.key());
        let heads = own_logs.map(|(log, _, lengths)| Head {
            log,
            length: lengths.stored,
        });
        self.write_samples.push_back((now, heads.collect()));
        // A sample includes the entries of earlier ones.
        while self
            .write_samples
            .get(1)
            .is_some_and(|(time, _)| is_overdue(*time, now))
        {
            self.write_samples.pop_front();
        }

        self.sample_view(view, storage.checkpoint_count(), env);
    }

    pub fn sample_view(&mut self, view: &ViewHandle, checkpoint_count: u64, env: &mut Environment) {
        let (now, progress) = (env.now(), get_view_progress(view));
        let unchanged = self
            .view_sample
            .filter(|(previous, _)| *previous == progress);
        self.view_sample =
            (progress.0 < checkpoint_count).then(|| unchanged.unwrap_or((progress, now)));
        if self.view_sample.is_some() {
            env.wake_at(self.sample_at);
        }
    }

    pub fn describe_write_stall(&self, storage: &ChainStorage, now: Duration) -> Option<String> {
        let (_, heads) = self
            .write_samples
            .iter()
            .rfind(|(time, _)| is_overdue(*time, now))?;
        let is_unconfirmed = |head: &Head| {
            storage.chain().get_log_length(&head.log)
                < head
                    .length
                    .min(storage.graph().get_stored_length(&head.log))
        };
        heads.iter().any(is_unconfirmed).then(|| {
            format!(
                "a write of this node has been unconfirmed for {} s or more, although a majority is reachable; a \
                 slow link or a backlog on its way to the leader may delay it",
                STALL_REPORT_DELAY.as_secs()
            )
        })
    }

    pub fn describe_view_stall(&self, view: &ViewHandle, now: Duration) -> Option<String> {
        let (progress, since) = self.view_sample?;
        (is_overdue(since, now) && progress == get_view_progress(view)).then(|| {
            format!(
                "the view has applied nothing for {} s or more, and reads omit the stored checkpoints from {} on",
                STALL_REPORT_DELAY.as_secs(),
                progress.0
            )
        })
    }
}

fn is_overdue(sampled_at: Duration, now: Duration) -> bool {
    now + SAMPLE_INTERVAL >= sampled_at + STALL_REPORT_DELAY
}

fn get_view_progress(view: &ViewHandle) -> (u64, u64) {
    let status = view.get_status();
    (status.applied_checkpoint_count, status.entries_applied)
}
