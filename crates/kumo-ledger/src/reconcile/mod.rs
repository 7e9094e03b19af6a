//! Corrects stock rows whose counts were concurrent with other entries, by replaying them in physical order.
//!
//! This is no part of the rules: it plans `stock.reconcile` operations, which state their own effects.
//! `docs/reconciliation.md` describes the results, and `journal/ledger/reconciliation.md` the design.

mod evidence;
mod plan;
mod reader;
mod records;
mod replay;
mod variances;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{ControlFlow, Range};
use std::time::Duration;

use kumo_clock::WriterClock;
use kumo_view::{ConfirmedHistory, HubClocks, Reconciler, ViewError};

pub(crate) use self::evidence::{attach_evidence, build_clock_operation, read_evidence};
use crate::operation::{Action, visit_operations};
use crate::postings::{IndexRequest, PostingIndex, RunLengths, encode_key_range, visit_stock_keys};
use crate::rows::{RecountCauses, StockRow, Table};

/// How long a row must get no new flag before it starts a plan.
pub const DEBOUNCE_INTERVAL: Duration = Duration::from_secs(5);
/// How long such a row waits for the end of a merge, which would flag it again and which its reconcile would slow.
const MAX_MERGE_DELAY: Duration = Duration::from_secs(120);
/// More confirmed entries per second than this are a merge.
const MIN_MERGE_RATE: u128 = 1000;
/// A merge has ended after this time at a lower rate.
const MERGE_END_INTERVAL: Duration = Duration::from_millis(1500);
/// How long a row waits for history that its hub lacks, before it is replayed again.
const GAP_RETRY_INTERVAL: Duration = Duration::from_secs(30);
/// After more new entries, reading the whole stock table is faster than reading their rows.
const MAX_OBSERVED_ENTRIES: u64 = 1 << 17;
/// The table does not show which counts no leader has replayed, so this many entries are then searched for counts.
const RECENT_ENTRY_COUNT: u64 = 1 << 12;

/// The postings of a row take at most about 45 MB. Beyond that, those with the same order and quantity are summed.
const MAX_POSTING_COUNT: usize = 1 << 18;

/// The counters of a row that a reconcile depends on.
#[derive(Clone, Copy, PartialEq, Eq)]
struct RowVersion {
    period: i64,
    counts: u64,
    flags: u64,
}

impl RowVersion {
    fn new(row: &StockRow, period: i64) -> Self {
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
    /// It includes the line that the last replay planned.
    version: RowVersion,
    /// When it last changed, if it has not been replayed since.
    changed_at: Option<Duration>,
    /// Its counts since it was last replayed.
    new_count_total: usize,
    /// The clocks whose new evidence may change the result of its last replay.
    unverified_clocks: BTreeSet<WriterClock>,
}

/// The ledger's [`Reconciler`]. Its memory is proportional to the number of flagged rows.
#[derive(Clone, Default)]
pub struct StockReconciler {
    max_posting_count: Option<usize>,
    observed_length: Option<u64>,
    observed_at: Duration,
    /// The time from which no merge is in progress.
    merge_end: Duration,
    rows: BTreeMap<Vec<u8>, WatchedRow>,
}

impl StockReconciler {
    /// Returns a reconciler that keeps at most `max_posting_count` postings of a row in memory, instead of 2^18.
    pub fn with_posting_limit(max_posting_count: usize) -> Self {
        Self {
            max_posting_count: Some(max_posting_count),
            ..Self::default()
        }
    }

    /// `new_count_total` is the number of the row's counts under rules version 6 since the last call.
    fn observe_row(
        &mut self,
        key: &[u8],
        row: &StockRow,
        new_count_total: usize,
        period: i64,
        now: Duration,
    ) {
        let is_unchanged =
            |watched: &WatchedRow| RowVersion::new(row, watched.version.period) == watched.version;
        // A replay cannot improve a row that has only other causes, and would misplace a stale count.
        let watched = self.rows.get_mut(key);
        let old_count_total = watched.map_or(0, |watched| {
            watched.new_count_total += new_count_total;
            watched.new_count_total - new_count_total
        });
        // A second count hides that the first has cleared a flag.
        let needs_variances = has_ordered_entries(row)
            && new_count_total > usize::from(!row.last_count.has_unknown_variance());
        if !row.causes.contains(RecountCauses::CONCURRENT) && !needs_variances {
            if self
                .rows
                .get(key)
                .is_some_and(|watched| watched.changed_at.is_none())
            {
                self.rows.remove(key);
            }
        } else if !self.rows.get(key).is_some_and(is_unchanged) {
            self.rows.insert(
                key.to_vec(),
                WatchedRow {
                    version: RowVersion::new(row, period),
                    changed_at: Some(now),
                    new_count_total: old_count_total + new_count_total,
                    unverified_clocks: BTreeSet::new(),
                },
            );
        }
    }

    fn observe_all_rows(
        &mut self,
        history: &ConfirmedHistory<'_>,
        now: Duration,
    ) -> Result<(), ViewError> {
        let (table, mut old_rows) = (Table::Stock as u8, std::mem::take(&mut self.rows));
        let (period, has_rules_6) = (
            history.writer.periods.current(),
            history.writer.rules_version >= crate::RULES_VERSION_6,
        );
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
                        .min(variances::MAX_DIVIDED_COUNTS)
                        .max(usize::from(!row.causes.contains(RecountCauses::CONCURRENT)));
                    self.rows.extend(old_rows.remove_entry(key));
                    self.observe_row(key, &row, new_count_total, period, now);
                }
                ControlFlow::Continue(())
            })
    }

    /// Examines the rows and the clocks that the entries at `positions` name.
    fn observe_entries(
        &mut self,
        history: &ConfirmedHistory<'_>,
        positions: Range<u64>,
        now: Duration,
    ) -> Result<(), ViewError> {
        let (mut keys, mut sampled_clocks) = (BTreeMap::<_, usize>::new(), BTreeSet::new());
        history.order.visit_entries(positions, &mut |entry| {
            // A malformed entry changes no row, so what it names is only read in vain.
            let _ = visit_operations(entry.operation, |operation| {
                visit_stock_keys(operation, &mut |stock| {
                    *keys
                        .entry(Table::Stock.encode_key(&stock.names()))
                        .or_default() += usize::from(
                        matches!(operation.action, Action::Count(_))
                            && entry.rules_version >= crate::RULES_VERSION_6,
                    );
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
        for (key, &new_count_total) in &keys {
            self.observe_row(
                key,
                &read_row(history, key)?,
                new_count_total,
                history.writer.periods.current(),
                now,
            );
        }
        if !sampled_clocks.is_empty() {
            for watched in self
                .rows
                .values_mut()
                .filter(|watched| !watched.unverified_clocks.is_disjoint(&sampled_clocks))
            {
                watched.changed_at = Some(now);
            }
        }
        Ok(())
    }
}

impl Reconciler for StockReconciler {
    fn observe_history(
        &mut self,
        history: &ConfirmedHistory<'_>,
        now: Duration,
    ) -> Result<Option<Duration>, ViewError> {
        let (end, elapsed) = (
            history.order.length(),
            now.saturating_sub(std::mem::replace(&mut self.observed_at, now)),
        );
        let start = self.observed_length.replace(end);
        let entry_count = end.saturating_sub(start.unwrap_or(end));
        match start.filter(|_| entry_count <= MAX_OBSERVED_ENTRIES) {
            Some(start) => self.observe_entries(history, start..end, now)?,
            None => {
                self.observe_all_rows(history, now)?;
                let positions = end.saturating_sub(RECENT_ENTRY_COUNT)..end;
                match self.observe_entries(history, positions, now) {
                    // A hub whose history has a gap divides no delta.
                    Err(ViewError::Pruned(_)) => {}
                    result => result?,
                }
            }
        }
        if 1000 * u128::from(entry_count) > MIN_MERGE_RATE * elapsed.as_millis() {
            self.merge_end = now + MERGE_END_INTERVAL;
        }
        let first_change = self
            .rows
            .values()
            .filter_map(|watched| watched.changed_at)
            .min();
        Ok(first_change.map(|time| {
            self.merge_end
                .clamp(time + DEBOUNCE_INTERVAL, time + MAX_MERGE_DELAY)
        }))
    }

    fn plan_operations(
        &mut self,
        history: &ConfirmedHistory<'_>,
        clocks: &HubClocks,
        now: Duration,
    ) -> Result<Vec<Vec<u8>>, ViewError> {
        let (mut rows, mut new_count_totals) = (Vec::new(), BTreeMap::new());
        // A plan for scattered rows reads most of the index, so it also takes those that a merge flagged last.
        for (key, watched) in self.rows.extract_if(.., |_, watched| {
            watched
                .changed_at
                .is_some_and(|time| time + MERGE_END_INTERVAL <= now)
        }) {
            let row = read_row(history, &key)?;
            let needs_replay = row.causes.contains(RecountCauses::CONCURRENT)
                || (has_ordered_entries(&row)
                    && (row.last_count.has_unknown_variance() || watched.new_count_total > 1));
            new_count_totals.insert(key.clone(), watched.new_count_total);
            rows.extend(needs_replay.then_some((key, row)));
        }
        let request = IndexRequest {
            history: history.order,
            data_directory: history.data_directory,
            lengths: RunLengths::default(),
            keys: encode_key_range(&[]),
            end: history.order.length(),
            cancellation: &false.into(),
        };
        let max_posting_count = self.max_posting_count.unwrap_or(MAX_POSTING_COUNT);
        let create_plan = |index: &PostingIndex<'_>, first_checkpoint| {
            plan::plan_reconciles(
                history,
                index,
                first_checkpoint,
                &rows,
                &new_count_totals,
                clocks,
                max_posting_count,
            )
        };
        let mut plan = match request.read_index(|index| create_plan(index, None)) {
            Err(ViewError::Pruned(_)) => {
                let (index, first_checkpoint) = request.replay_after_gap()?;
                create_plan(&index, Some(first_checkpoint))?
            }
            plan => plan?,
        };
        for (key, row) in rows
            .into_iter()
            .filter(|(_, row)| !has_ordered_entries(row))
        {
            let mut version = RowVersion::new(&row, history.writer.periods.current());
            // An entry that invalidates the line raises `flags` as the line would, so a row that stays flagged is replayed again.
            if plan.reconciled_keys.contains(&key) {
                version.flags = u64::MAX;
            }
            let unverified_clocks = plan.unverified_clocks.remove(&key).unwrap_or_default();
            let changed_at = (plan.deferred_keys.contains(&key)).then(|| now + GAP_RETRY_INTERVAL);
            self.rows.insert(
                key,
                WatchedRow {
                    version,
                    changed_at,
                    new_count_total: 0,
                    unverified_clocks,
                },
            );
        }
        Ok(plan.operations)
    }
}

/// Whether `row` has no cause that makes a replay misplace its entries. It may need one for its variances.
fn has_ordered_entries(row: &StockRow) -> bool {
    RecountCauses::DECISION.contains(row.causes)
}

fn read_row(history: &ConfirmedHistory<'_>, key: &[u8]) -> Result<StockRow, ViewError> {
    Ok(match history.rows.get(key)? {
        Some(value) => StockRow::decode(&value)?,
        None => StockRow::new(history.writer.periods.current()),
    })
}
