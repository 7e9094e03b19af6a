//! Finds the rows that need a replay, and remembers which of them have changed since their last one.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{ControlFlow, Range};
use std::time::Duration;

use foldhash::HashMap;
use kumo_clock::WriterClock;
use kumo_log::LogId;
use kumo_view::{ConfirmedHistory, ViewError};

use super::plan::{DueRow, RowPlan};
use super::read_evidence;
use super::schedule::{Backlog, RowChange, Schedule};
use super::variances::MAX_DIVIDED_COUNTS;
use crate::operation::{Action, visit_operations};
use crate::postings::visit_stock_keys;
use crate::rows::{RecountCauses, StockRow, Table};

/// How long a row waits for history that its hub lacks, before it is replayed again.
const GAP_RETRY_INTERVAL: Duration = Duration::from_secs(30);

/// The counters of a row that a reconcile depends on.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct RowVersion {
    period: i64,
    pub counts: u64,
    pub flags: u64,
}

impl RowVersion {
    pub fn new(row: &StockRow, period: i64) -> Self {
        let [counts, flags] =
            [row.counts, row.flags].map(|counter| row.count_since(counter, period));
        Self {
            period,
            counts,
            flags,
        }
    }
}

/// A row that has the cause [`RecountCauses::CONCURRENT`], or whose count has cleared that before a reconcile.
#[derive(Clone)]
struct WatchedRow {
    version: RowVersion,
    /// Set if it has not been replayed since.
    change: Option<RowChange>,
    /// Its counts since it was last replayed.
    new_count_total: usize,
    /// The clocks whose new evidence may change the result of its last replay.
    unverified_clocks: BTreeSet<WriterClock>,
    /// Set from the plan of a line until the row is observed again.
    planned_line: Option<PlannedLine>,
}

/// What a row has after its line, if no other entry has changed it.
#[derive(Clone, Copy)]
struct PlannedLine {
    /// `None` if the row needs another replay in any case, or if its balance cannot show that the line was applied.
    balance: Option<i64>,
    report_count: u64,
}

impl WatchedRow {
    /// Whether a replay of `row` in `current_period` would repeat the last one.
    fn accept_row(&mut self, row: &StockRow, current_period: i64) -> bool {
        let (period, version) = (
            self.version.period,
            RowVersion::new(row, self.version.period),
        );
        let Some(line) = self.planned_line.take() else {
            return version == self.version;
        };
        // An entry that invalidates the line raises `flags` as the line would.
        self.version.flags += 1;
        version == self.version
            && period == current_period
            && line.balance == Some(row.balance)
            && line.report_count == row.count_since(row.reports, period)
    }
}

/// What the new entries say about one row.
#[derive(Default)]
struct NamedRow {
    /// Its counts under rules version 6.
    count_total: usize,
    /// Whether one of them is of another writer than this hub.
    has_other_writer: bool,
    /// The logs of the last two entries, if they differ. One of them is usually a backlog, if any is.
    logs: [Option<LogId>; 2],
}

/// Its memory is proportional to the number of flagged rows.
#[derive(Clone, Default)]
pub(super) struct WatchedRows(BTreeMap<Vec<u8>, WatchedRow>);

impl WatchedRows {
    pub fn iter_changes(&self) -> impl Iterator<Item = RowChange> {
        self.0.values().filter_map(|watched| watched.change)
    }

    /// `new_count_total` is the number of the row's counts under rules version 6 since the last call.
    fn observe_row(
        &mut self,
        key: &[u8],
        row: &StockRow,
        new_count_total: usize,
        period: i64,
        change: RowChange,
    ) {
        // A replay cannot improve a row that has only other causes, and would misplace a stale count.
        // A second count hides that the first has cleared a flag.
        let needs_replay = row.causes.contains(RecountCauses::CONCURRENT)
            || (has_ordered_entries(row)
                && new_count_total > usize::from(!row.last_count.has_unknown_variance()));
        let mut new_watched = WatchedRow {
            version: RowVersion::new(row, period),
            change: Some(change),
            new_count_total,
            unverified_clocks: BTreeSet::new(),
            planned_line: None,
        };
        let Some(watched) = self.0.get_mut(key) else {
            return self
                .0
                .extend(needs_replay.then(|| (key.to_vec(), new_watched)));
        };
        watched.new_count_total += new_count_total;
        if !needs_replay && watched.change.is_none() {
            self.0.remove(key);
        } else if needs_replay && !watched.accept_row(row, period) {
            let backlog = change
                .backlog
                .or(watched.change.and_then(|change| change.backlog));
            new_watched.change = Some(RowChange { backlog, ..change });
            new_watched.new_count_total = watched.new_count_total;
            *watched = new_watched;
        }
    }

    /// Examines the whole stock table.
    pub fn observe_all_rows(
        &mut self,
        history: &ConfirmedHistory<'_>,
        now: Duration,
    ) -> Result<(), ViewError> {
        let (table, mut old_rows) = (Table::Stock as u8, std::mem::take(&mut self.0));
        let (period, has_rules_6) = (
            history.writer.periods.current(),
            history.writer.rules_version >= crate::RULES_VERSION_6,
        );
        let change = RowChange {
            changed_at: now,
            backlog: Some(Backlog::Unknown),
        };
        old_rows.retain(|_, watched| watched.unverified_clocks.is_empty());
        history
            .rows
            .scan(&[table], Some(&[table + 1]), &mut |key, value| {
                if let Ok(row) = StockRow::decode(value)
                    // Such a count may have cleared a flag before its reconcile.
                    && let is_recounted = has_rules_6
                        && (row.last_count.has_unknown_variance() || row.unreconciled_count_total > 0)
                        && row.count_since(row.counts, period - 1) > 0
                    && (is_recounted || row.causes.contains(RecountCauses::CONCURRENT))
                {
                    let new_count_total = usize::from(row.unreconciled_count_total)
                        .min(MAX_DIVIDED_COUNTS)
                        .max(usize::from(!row.causes.contains(RecountCauses::CONCURRENT)));
                    self.0.extend(old_rows.remove_entry(key));
                    self.observe_row(key, &row, new_count_total, period, change);
                }
                ControlFlow::Continue(())
            })
    }

    /// Examines the rows and the clocks that the entries at `positions` name, and tells `schedule` their logs.
    pub fn observe_entries(
        &mut self,
        history: &ConfirmedHistory<'_>,
        positions: Range<u64>,
        schedule: &mut Schedule,
        now: Duration,
    ) -> Result<(), ViewError> {
        let (mut rows, mut sampled_clocks) = (BTreeMap::<_, NamedRow>::new(), BTreeSet::new());
        let mut entry_counts = HashMap::<LogId, u64>::default();
        history.order.visit_entries(positions, &mut |entry| {
            *entry_counts.entry(entry.id.log).or_default() += 1;
            // A malformed entry changes no row, so what it names is only read in vain.
            let _ = visit_operations(entry.operation, |operation| {
                visit_stock_keys(operation, &mut |stock| {
                    let row = rows
                        .entry(Table::Stock.encode_key(&stock.names()))
                        .or_default();
                    row.count_total += usize::from(
                        matches!(operation.action, Action::Count(_))
                            && entry.rules_version >= crate::RULES_VERSION_6,
                    );
                    row.has_other_writer |= entry.writer != history.writer.key;
                    if row.logs[0] != Some(entry.id.log) {
                        row.logs = [Some(entry.id.log), row.logs[0]];
                    }
                });
            });
            let evidence =
                read_evidence(entry.operation).filter(|evidence| evidence.sample.is_some());
            sampled_clocks.extend(evidence.map(|evidence| WriterClock {
                writer: entry.writer,
                clock: evidence.clock,
            }));
            Ok(())
        })?;
        for (log, entry_count) in entry_counts {
            schedule.record_log(now, log, entry_count);
        }
        let period = history.writer.periods.current();
        for (key, named) in &rows {
            // A replay after the row's line may use new evidence, or an entry that has changed none of its counters.
            if (named.has_other_writer || !sampled_clocks.is_empty())
                && let Some(line) = self
                    .0
                    .get_mut(key)
                    .and_then(|watched| watched.planned_line.as_mut())
            {
                line.balance = None;
            }
            let backlog =
                (named.logs.into_iter().flatten()).find_map(|log| schedule.find_backlog(log));
            let change = RowChange {
                changed_at: now,
                backlog,
            };
            self.observe_row(
                key,
                &read_row(history, key)?,
                named.count_total,
                period,
                change,
            );
        }
        if !sampled_clocks.is_empty() {
            for watched in (self.0.values_mut())
                .filter(|watched| !watched.unverified_clocks.is_disjoint(&sampled_clocks))
            {
                watched.change = Some(RowChange {
                    changed_at: now,
                    backlog: None,
                });
            }
        }
        Ok(())
    }

    /// Removes the rows whose change `is_due`, and returns those of them that still need a replay, by ascending key.
    pub fn take_due_rows(
        &mut self,
        history: &ConfirmedHistory<'_>,
        is_due: impl Fn(RowChange) -> bool,
    ) -> Result<Vec<DueRow>, ViewError> {
        let mut rows = Vec::new();
        for (key, watched) in
            (self.0).extract_if(.., |_, watched| watched.change.is_some_and(&is_due))
        {
            let (row, new_count_total) = (read_row(history, &key)?, watched.new_count_total);
            let needs_replay = row.causes.contains(RecountCauses::CONCURRENT)
                || (has_ordered_entries(&row)
                    && (row.last_count.has_unknown_variance() || new_count_total > 1));
            rows.extend(needs_replay.then_some(DueRow {
                key,
                row,
                new_count_total,
            }));
        }
        Ok(rows)
    }

    /// Watches a row again after its replay in `period`, if it is flagged.
    pub fn record_replay(
        &mut self,
        DueRow { key, row, .. }: DueRow,
        plan: RowPlan,
        period: i64,
        now: Duration,
    ) {
        if has_ordered_entries(&row) {
            return;
        }
        let watched = WatchedRow {
            version: RowVersion::new(&row, period),
            change: plan.is_deferred.then_some(RowChange {
                changed_at: now + GAP_RETRY_INTERVAL,
                backlog: None,
            }),
            new_count_total: 0,
            unverified_clocks: plan.unverified_clocks,
            planned_line: plan.lines.map(|lines| PlannedLine {
                // A line in a later period also resets the row's counters.
                balance: (lines.delta != 0 && lines.is_order_ambiguous && row.period == period)
                    .then_some(row.balance + lines.delta),
                report_count: row.count_since(row.reports, period),
            }),
        };
        self.0.insert(key, watched);
    }
}

/// Whether `row` has no cause that makes a replay misplace its entries. It may need one for its variances.
pub(super) fn has_ordered_entries(row: &StockRow) -> bool {
    RecountCauses::DECISION.contains(row.causes)
}

fn read_row(history: &ConfirmedHistory<'_>, key: &[u8]) -> Result<StockRow, ViewError> {
    Ok(match history.rows.get(key)? {
        Some(value) => StockRow::decode(&value)?,
        None => StockRow::new(history.writer.periods.current()),
    })
}
