//! Decides when to plan, and which of the changed rows. It reads neither a clock nor the view.
//!
//! A line is void once a later entry flags its row again, so a row waits for the backlog that has changed it. It does not
//! wait for any other, and all rows are planned as soon as no backlog is left.

use std::collections::BTreeMap;
use std::time::Duration;

use kumo_log::LogId;
use kumo_view::MIN_BACKLOG_ENTRIES;

/// How long a row must get no new flag before it starts a plan, unless a merge has just ended.
pub const DEBOUNCE_INTERVAL: Duration = Duration::from_secs(5);
/// A plan for scattered rows reads most of the index, so it also takes those that have got no flag for this long.
const MIN_QUIET_INTERVAL: Duration = Duration::from_millis(1500);
/// The longest that a row without a new flag waits for a backlog.
const MAX_MERGE_DELAY: Duration = Duration::from_secs(30);
/// A merge has announced this many entries, or confirms this many per second.
const MIN_MERGE_ENTRIES: u64 = 1000;
/// A log is part of a backlog if one observation finds this many of its entries.
const MIN_BACKLOG_LOG_ENTRIES: u64 = 32;
/// For this long after a merge, rows are planned without a debounce: writes that were concurrent with it still arrive.
const PROMPT_DURATION: Duration = Duration::from_secs(10);
/// The shortest time between two such plans.
const MIN_PROMPT_INTERVAL: Duration = Duration::from_millis(250);
/// The shortest time between two plans during a merge, and the mean one between prompt plans if merges keep ending.
const MERGE_PLAN_INTERVAL: Duration = Duration::from_secs(10);
/// The number of prompt plans that may be ahead of that mean.
const MAX_PROMPT_BURST: u32 = 8;

/// The entries that may flag a row again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Backlog {
    Log(LogId),
    /// Any merge, because the entries that changed the row were not read.
    Unknown,
}

/// What a row has had since its last replay.
#[derive(Clone, Copy, Debug)]
pub(super) struct RowChange {
    /// The time of its last flag.
    pub changed_at: Duration,
    /// The last backlog that named it.
    pub backlog: Option<Backlog>,
}

#[derive(Clone, Default)]
pub(super) struct Schedule {
    observed_at: Option<Duration>,
    /// When each backlog counts as ended or stalled, unless more of it is confirmed.
    backlog_ends: BTreeMap<Backlog, Duration>,
    has_pending_backlog: bool,
    /// Whether a merge has started, and has pending entries.
    is_merging: bool,
    prompt_end: Duration,
    planned_at: Option<Duration>,
    /// When the prompt plans so far would have ended at one per [`MERGE_PLAN_INTERVAL`].
    prompt_debt_end: Duration,
}

impl Schedule {
    /// Records that `entry_count` entries were confirmed since the last call, and that `pending_count` are yet to be.
    pub fn record_progress(&mut self, now: Duration, entry_count: u64, pending_count: u64) {
        let elapsed = (self.observed_at.replace(now)).map(|time| now.saturating_sub(time));
        self.has_pending_backlog = pending_count >= MIN_BACKLOG_ENTRIES;
        self.backlog_ends.retain(|_, end| *end > now);
        let is_fast = elapsed.map_or(self.has_pending_backlog, |elapsed| {
            entry_count >= MIN_MERGE_ENTRIES * elapsed.as_secs().max(1)
        });
        if is_fast {
            self.backlog_ends
                .insert(Backlog::Unknown, now + DEBOUNCE_INTERVAL);
        }
        self.is_merging |= is_fast || pending_count >= MIN_MERGE_ENTRIES;
        if self.is_merging && !self.has_pending_backlog {
            (self.is_merging, self.prompt_end) = (false, now + PROMPT_DURATION);
        }
    }

    /// Records that `entry_count` of the entries of the last [`Self::record_progress`] are of `log`.
    pub fn record_log(&mut self, now: Duration, log: LogId, entry_count: u64) {
        if entry_count >= MIN_BACKLOG_LOG_ENTRIES && (self.is_merging || now < self.prompt_end) {
            self.backlog_ends
                .insert(Backlog::Log(log), now + DEBOUNCE_INTERVAL);
        }
    }

    /// Returns the backlog that `log` is, if it is one.
    pub fn find_backlog(&self, log: LogId) -> Option<Backlog> {
        Some(Backlog::Log(log)).filter(|backlog| self.backlog_ends.contains_key(backlog))
    }

    /// Returns when to plan the rows with `changes`, or `None` if there is none.
    pub fn find_due_time(
        &self,
        now: Duration,
        changes: impl Iterator<Item = RowChange>,
    ) -> Option<Duration> {
        let is_prompt = self.is_prompt(now);
        let due_times = changes.map(|change| match is_prompt {
            true => change.changed_at,
            false => (change.changed_at + DEBOUNCE_INTERVAL).max(self.find_backlog_end(change)),
        });
        let min_interval = match is_prompt {
            true => MIN_PROMPT_INTERVAL,
            false if self.is_merging => MERGE_PLAN_INTERVAL,
            false => Duration::ZERO,
        };
        let min_time =
            (self.planned_at.filter(|_| !min_interval.is_zero())).map(|time| time + min_interval);
        Some(due_times.min()?.max(min_time.unwrap_or_default()))
    }

    /// Whether a plan at `now` takes the row with `change`.
    pub fn is_row_due(&self, now: Duration, change: RowChange) -> bool {
        match self.is_prompt(now) {
            true => change.changed_at <= now,
            false => {
                (change.changed_at + MIN_QUIET_INTERVAL).max(self.find_backlog_end(change)) <= now
            }
        }
    }

    /// Records a plan that has replayed a row.
    pub fn record_plan(&mut self, now: Duration) {
        if self.is_prompt(now) {
            self.prompt_debt_end = self.prompt_debt_end.max(now) + MERGE_PLAN_INTERVAL;
        }
        self.planned_at = Some(now);
    }

    fn is_prompt(&self, now: Duration) -> bool {
        now < self.prompt_end
            && !self.has_pending_backlog
            && self.prompt_debt_end <= now + (MAX_PROMPT_BURST - 1) * MERGE_PLAN_INTERVAL
    }

    /// Returns until when the row with `change` waits for its backlog.
    fn find_backlog_end(&self, change: RowChange) -> Duration {
        let end = (change.backlog).and_then(|backlog| self.backlog_ends.get(&backlog));
        end.map_or(Duration::ZERO, |&end| {
            end.min(change.changed_at + MAX_MERGE_DELAY)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP_MS: u64 = 500;

    /// What one observation finds: the pending entries, and for each log its number, its new entries and a row that they flag.
    type Observation = (u64, Vec<(u8, u64, Option<u64>)>);

    /// Returns the time in milliseconds and the rows of each plan in the first `duration_ms`.
    fn list_plans(duration_ms: u64, observe: impl Fn(u64) -> Observation) -> Vec<(u64, Vec<u64>)> {
        let (mut schedule, mut rows, mut plans) =
            (Schedule::default(), BTreeMap::new(), Vec::new());
        schedule.record_progress(Duration::ZERO, 0, 0);
        for time_ms in (STEP_MS..duration_ms).step_by(STEP_MS as usize) {
            let (now, (pending_count, logs)) = (Duration::from_millis(time_ms), observe(time_ms));
            schedule.record_progress(now, logs.iter().map(|log| log.1).sum(), pending_count);
            for (number, entry_count, row) in logs {
                let log = LogId([number; 16]);
                schedule.record_log(now, log, entry_count);
                let change = RowChange {
                    changed_at: now,
                    backlog: schedule.find_backlog(log),
                };
                rows.extend(row.map(|row| (row, change)));
            }
            if (schedule.find_due_time(now, rows.values().copied())).is_some_and(|time| time <= now)
            {
                let due_rows = rows.extract_if(.., |_, change| schedule.is_row_due(now, *change));
                plans.push((time_ms, due_rows.map(|(row, _)| row).collect()));
                schedule.record_plan(now);
            }
        }
        plans
    }

    /// An upload of 10,000 entries per second by `log`, which flags a new row with each observation until `end_ms`.
    fn upload(log: u8, time_ms: u64, end_ms: u64) -> Vec<(u8, u64, Option<u64>)> {
        Vec::from_iter((time_ms <= end_ms).then_some((log, 5000, Some(time_ms))))
    }

    #[test]
    fn a_merge_gets_one_plan_when_its_last_entry_is_confirmed() {
        let plans = list_plans(60_000, |time_ms| {
            (
                10 * 25_000_u64.saturating_sub(time_ms),
                upload(1, time_ms, 25_000),
            )
        });
        assert_eq!(
            plans,
            [(25_000, Vec::from_iter((500..=25_000).step_by(500)))]
        );
    }

    #[test]
    fn a_pause_between_the_batches_of_a_backlog_is_not_its_end() {
        let plans = list_plans(60_000, |time_ms| {
            let logs = (time_ms % 4000 == 0).then(|| upload(1, time_ms, 20_000));
            (
                5000 * 5_u64.saturating_sub(time_ms / 4000),
                logs.unwrap_or_default(),
            )
        });
        assert_eq!(plans, [(20_000, vec![4000, 8000, 12_000, 16_000, 20_000])]);
    }

    #[test]
    fn only_a_flag_soon_after_a_merge_gets_no_debounce() {
        let plans = list_plans(60_000, |time_ms| match time_ms {
            1000 => (0, vec![(1, 5000, Some(1))]),
            3000 | 20_000 => (0, vec![(2, 1, Some(time_ms))]),
            _ => (0, Vec::new()),
        });
        assert_eq!(
            plans,
            [(1000, vec![1]), (3000, vec![3000]), (25_000, vec![20_000])]
        );
    }

    #[test]
    fn a_backlog_that_stalls_delays_its_rows_by_one_debounce() {
        let plans = list_plans(60_000, |time_ms| (100_000, upload(1, time_ms, 1000)));
        assert_eq!(plans, [(6000, vec![500, 1000])]);
    }

    #[test]
    fn an_endless_backlog_does_not_delay_the_rows_of_other_logs() {
        let plans = list_plans(28_000, |time_ms| {
            let mut logs = upload(1, time_ms, u64::MAX);
            logs.extend((time_ms == 2000).then_some((2, 5000, Some(1))));
            logs.extend((time_ms == 20_000).then_some((3, 1, Some(2))));
            (100_000, logs)
        });
        assert_eq!(plans, [(7000, vec![1]), (25_000, vec![2])]);
    }

    #[test]
    fn the_rows_of_an_endless_backlog_are_planned_at_intervals() {
        let plans = list_plans(60_000, |time_ms| (100_000, upload(1, time_ms, u64::MAX)));
        let last_rows = Vec::from_iter(
            plans
                .iter()
                .map(|(time_ms, rows)| (*time_ms, rows[rows.len() - 1])),
        );
        assert_eq!(
            last_rows,
            [(30_500, 500), (40_500, 10_500), (50_500, 20_500)]
        );
    }

    #[test]
    fn a_flood_that_is_never_announced_causes_few_plans() {
        let plans = list_plans(600_000, |time_ms| (0, upload(1, time_ms, u64::MAX)));
        assert!((60..=68).contains(&plans.len()), "{} plans", plans.len());
    }
}
