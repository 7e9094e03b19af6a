//! Decides when the worker executes a large number of unconfirmed entries.
//!
//! Checkpoints and small changes never wait. Large work on the tail waits while later input is likely to make it
//! obsolete, but a change is published within 1 s, or 4 times the cost of the work.
//! See `journal/views/view-scheduler.md`.

use std::time::Duration;

/// The limit on the age of a change: the round in progress, the delay and cheap work. The rest of 1 s is slack.
const PUBLICATION_TIMEOUT: Duration = Duration::from_millis(750);
/// Expensive work waits for this multiple of its cost.
const DELAY_PER_COST: u32 = 2;
/// Repeated reorders pause for this multiple of their cost, as far as [`compute_max_delay`] allows.
const PAUSE_PER_COST: u32 = 16;
/// A smaller backlog costs too little to wait for a quorum that would hide it.
const MIN_AWAITING_ENTRY_COUNT: u64 = 16_384;
/// A satellite uplink that came up with the LAN has a quorum by then.
const MAX_QUORUM_WAIT: Duration = Duration::from_secs(2);
/// Later parts of a backlog do not wait for a quorum again within this time.
const QUORUM_WAIT_INTERVAL: Duration = Duration::from_secs(60);
/// The assumed cost of an entry before the first measurement.
const INITIAL_ENTRY_COST: Duration = Duration::from_micros(2);

/// What replication knows about the checkpoints that follow a view's target.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ReplicationState {
    /// No confirmer majority is reachable, so none are expected.
    #[default]
    NoQuorum,
    /// A majority is reachable or only paused under load, and will confirm the unconfirmed entries.
    Confirming,
    /// They exist, and the node is downloading them or a snapshot.
    CatchingUp,
}

/// Unconfirmed entries to apply.
#[derive(Clone, Copy)]
pub(super) struct TailWork {
    pub entry_count: u64,
    /// Whether the overlay has records of an earlier execution, which are cheaper to repeat.
    pub has_records: bool,
}

struct Measurement {
    work: TailWork,
    started_at: Duration,
    is_published: bool,
}

pub(super) struct ViewScheduler {
    /// The arrival of the oldest change that the current round has and the published view lacks.
    unpublished_since: Option<Duration>,
    /// The end of the pause that earlier work requires.
    pause_end: Duration,
    /// The unconfirmed entries of the current round that no published view has. They cause no pause.
    new_entry_count: u64,
    /// When a backlog last began to wait for a quorum.
    quorum_wait_start: Option<Duration>,
    measurement: Option<Measurement>,
    /// The last two costs of one entry, indexed by [`TailWork::has_records`].
    entry_costs: [[Duration; 2]; 2],
}

impl ViewScheduler {
    pub fn new() -> Self {
        Self {
            unpublished_since: None,
            pause_end: Duration::ZERO,
            new_entry_count: 0,
            quorum_wait_start: None,
            measurement: None,
            entry_costs: [[INITIAL_ENTRY_COST; 2]; 2],
        }
    }

    /// Records that a step starts at `now`, which is the end of work that the previous step published.
    pub fn record_step(&mut self, now: Duration) {
        let Some(finished) = self.measurement.take_if(|running| running.is_published) else {
            return;
        };
        let cost = now.saturating_sub(finished.started_at);
        let costs = &mut self.entry_costs[usize::from(finished.work.has_records)];
        *costs = [costs[1], cost.div_f64(finished.work.entry_count as f64)];
        let cost = self.estimate_cost(TailWork {
            entry_count: (finished.work.entry_count).saturating_sub(self.new_entry_count),
            ..finished.work
        });
        // Earlier idle time counts as a pause, so the few batches of one backlog do not wait for each other.
        let pause_start = self.pause_end.max(now.saturating_sub(PUBLICATION_TIMEOUT));
        self.pause_end = (pause_start + cost * PAUSE_PER_COST).min(now + compute_max_delay(cost));
    }

    pub fn new_entry_count(&self) -> u64 {
        self.new_entry_count
    }

    pub fn set_new_entry_count(&mut self, entry_count: u64) {
        self.new_entry_count = entry_count;
    }

    /// Returns when to start `work`, which applies published entries again.
    pub fn schedule_reorder(
        &mut self,
        now: Duration,
        work: TailWork,
        replication: ReplicationState,
    ) -> Duration {
        let cost = self.estimate_cost(work);
        let delay = match replication {
            ReplicationState::NoQuorum => Duration::ZERO,
            ReplicationState::Confirming => cost * DELAY_PER_COST,
            ReplicationState::CatchingUp => compute_max_delay(cost),
        };
        let since = *self.unpublished_since.get_or_insert(now);
        (self.pause_end).clamp(since + delay, since + compute_max_delay(cost))
    }

    /// Returns until when a device with no route leaves `new_entry_count` entries out of its tail, which would then have
    /// `entry_count`. A returning crew's LAN comes up just before its uplink, and with a quorum the view hides that backlog.
    pub fn schedule_unrouted_backlog(
        &mut self,
        now: Duration,
        new_entry_count: u64,
        entry_count: u64,
    ) -> Duration {
        if new_entry_count < MIN_AWAITING_ENTRY_COUNT {
            return now;
        }
        (self.quorum_wait_start).take_if(|start| now >= *start + QUORUM_WAIT_INTERVAL);
        let start = *self.quorum_wait_start.get_or_insert(now);
        let cost = self.estimate_cost(TailWork {
            entry_count,
            has_records: false,
        });
        // No round is in progress, so its share of the limit is free too.
        let deadline = start + (compute_max_delay(cost) + cost).min(MAX_QUORUM_WAIT);
        if now < deadline {
            self.unpublished_since.get_or_insert(start);
        }
        deadline
    }

    /// Starts to measure `work`, or with `None` discards the measurement of work that was not finished.
    pub fn start_measurement(&mut self, now: Duration, work: Option<TailWork>) {
        assert!(work.is_none_or(|work| work.entry_count > 0));
        self.measurement = work.map(|work| Measurement {
            work,
            started_at: now,
            is_published: false,
        });
    }

    pub fn record_publication(&mut self) {
        self.unpublished_since = None;
        if let Some(measurement) = &mut self.measurement {
            measurement.is_published = true;
        }
    }

    /// Uses the lower of two measurements, because one may include a suspension of the process.
    fn estimate_cost(&self, work: TailWork) -> Duration {
        let [older, newer] = self.entry_costs[usize::from(work.has_records)];
        older.min(newer).mul_f64(work.entry_count as f64)
    }
}

/// The longest wait before work that takes `cost`.
fn compute_max_delay(cost: Duration) -> Duration {
    PUBLICATION_TIMEOUT
        .saturating_sub(2 * cost)
        .max(cost * DELAY_PER_COST)
}

#[cfg(test)]
mod tests {
    use super::{ReplicationState::*, *};

    const SECOND: Duration = Duration::from_secs(1);
    const WORK: TailWork = TailWork {
        entry_count: 100_000,
        has_records: true,
    };

    /// Runs a reorder that is requested at `now` and takes `cost`. Returns when it is published.
    fn run_reorder(
        scheduler: &mut ViewScheduler,
        now: Duration,
        cost: Duration,
        replication: ReplicationState,
    ) -> Duration {
        let start = scheduler.schedule_reorder(now, WORK, replication);
        scheduler.start_measurement(start, Some(WORK));
        scheduler.record_publication();
        scheduler.record_step(start + cost);
        start + cost
    }

    #[test]
    fn continuous_reorders_have_a_bounded_age_and_use_a_third_of_the_time_at_most() {
        for replication in [NoQuorum, Confirming, CatchingUp] {
            for cost in [1, 20, 240, 260, 5000].map(Duration::from_millis) {
                let (mut scheduler, mut now) = (ViewScheduler::new(), Duration::ZERO);
                for index in 0..100 {
                    let end = run_reorder(&mut scheduler, now, cost, replication);
                    // The oldest change arrived just after the previous reorder started.
                    assert!(end - now + cost <= SECOND.max(4 * cost));
                    assert!(index < 50 || end - now >= 3 * cost);
                    now = end;
                }
            }
        }
    }

    #[test]
    fn without_a_quorum_a_short_burst_of_reorders_does_not_wait() {
        let (mut scheduler, cost) = (ViewScheduler::new(), SECOND / 50);
        for now in (0..3).map(|index| 10 * SECOND + index * cost) {
            assert_eq!(run_reorder(&mut scheduler, now, cost, NoQuorum), now + cost);
        }
    }

    #[test]
    fn the_first_execution_of_a_long_tail_causes_no_long_pause() {
        let mut scheduler = ViewScheduler::new();
        scheduler.set_new_entry_count(WORK.entry_count / 100 * 99);
        let now = run_reorder(&mut scheduler, SECOND, 20 * SECOND, NoQuorum);
        assert!(scheduler.schedule_reorder(now, WORK, NoQuorum) < now + SECOND);
    }

    #[test]
    fn a_suspension_during_one_reorder_does_not_delay_the_next() {
        let mut scheduler = ViewScheduler::new();
        let now = run_reorder(&mut scheduler, SECOND, 3600 * SECOND, Confirming);
        assert!(scheduler.schedule_reorder(now, WORK, Confirming) < now + SECOND);
    }
}
