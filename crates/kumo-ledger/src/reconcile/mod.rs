//! Corrects stock rows whose counts were concurrent with other entries, by replaying them in physical order.
//!
//! This is no part of the rules: it plans `stock.reconcile` operations, which state their own effects.
//! `docs/reconciliation.md` describes the results, and `journal/reconciliation.md` the design.

mod evidence;
mod plan;
mod replay;
mod scan;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::time::Duration;

use kumo_clock::WriterClock;
use kumo_view::{ConfirmedHistory, HubClocks, Reconciler, Rows, ViewError};

pub(crate) use self::evidence::{attach_evidence, build_clock_operation};
use crate::operation::{Action, Operation, visit_operations};
use crate::rows::{RecountCauses, StockKey, StockRow, Table};

/// How long a row must get no new flag before it is replayed.
pub const DEBOUNCE_INTERVAL: Duration = Duration::from_secs(5);
/// How long such a row waits for the other rows, so that one scan serves a whole merge and does not slow it.
const MAX_BATCH_DELAY: Duration = Duration::from_secs(120);
/// The most entries that one scan reads: two default periods. A row that needs more stays flagged.
const MAX_SCANNED_ENTRIES: usize = 1 << 25;
/// The most postings and counts in memory, about 150 MB. Past it, the largest rows wait for another scan.
const MAX_RECORD_COUNT: usize = 1 << 20;
/// The entries that a new leader searches for an `occurred_at` that its predecessor may not have checked.
const INITIAL_ENTRY_COUNT: usize = 1 << 19;
/// The last checkpoints of a period, whose latest timestamp counts as the time of its end.
const PERIOD_END_CHECKPOINT_COUNT: usize = 64;
/// With more changed rows, reading the whole stock table is faster than reading each.
const MAX_POINT_READS: usize = 1 << 16;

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

/// A row that is flagged, or has a new movement with `occurred_at`.
#[derive(Clone)]
struct WatchedRow {
    version: RowVersion,
    /// When it last changed, if it has not been replayed since.
    changed_at: Option<Duration>,
    /// Whether its last replay planned a line, which `version` includes.
    awaits_reconcile: bool,
    /// The clocks whose new evidence may change the result of its last replay.
    unverified_clocks: BTreeSet<WriterClock>,
}

/// What newly confirmed entries name.
#[derive(Default)]
struct NewEntries {
    /// Their stock rows, up to one more than [`MAX_POINT_READS`].
    keys: foldhash::HashSet<Vec<u8>>,
    /// The rows of their movements with `occurred_at`, and the earliest such time of each.
    dates: BTreeMap<Vec<u8>, u64>,
    sampled_clocks: BTreeSet<WriterClock>,
    key_buffer: Vec<u8>,
}

impl NewEntries {
    fn read_history(history: &dyn ConfirmedHistory, start: Option<u64>) -> Result<Self, ViewError> {
        let mut entries = Self::default();
        let mut remaining_count = start.map_or(INITIAL_ENTRY_COUNT, |_| MAX_SCANNED_ENTRIES);
        for index in history.checkpoint_indexes().rev() {
            if Some(index) < start || remaining_count == 0 {
                break;
            }
            for (writer, slice) in history.read_checkpoint(index)? {
                remaining_count = remaining_count.saturating_sub(slice.entries.len());
                for (_, _, bytes) in scan::iter_operations(&slice) {
                    // A malformed entry changes no row, so what it names is only read in vain.
                    let _ = visit_operations(bytes, |operation| entries.insert_rows(operation));
                    let evidence =
                        evidence::read_evidence(bytes).filter(|evidence| evidence.sample.is_some());
                    entries
                        .sampled_clocks
                        .extend(evidence.map(|evidence| WriterClock {
                            writer,
                            clock: evidence.clock,
                        }));
                }
            }
        }
        Ok(entries)
    }

    fn insert_rows(&mut self, operation: &Operation<'_>) {
        match &operation.action {
            Action::Move(movement) => {
                let occurred_at = movement.options.occurred_at;
                movement
                    .postings()
                    .for_each(|posting| self.insert_row(posting.key, occurred_at));
            }
            Action::Count(count) => self.insert_row(count.stock, None),
            Action::Reconcile { lines, .. } => lines
                .iter()
                .for_each(|line| self.insert_row(line.stock, None)),
            Action::Decide(decision) => {
                let operations = decision.target.iter().flat_map(|target| &target.operations);
                operations.for_each(|operation| self.insert_rows(operation));
            }
            _ => {}
        }
    }

    fn insert_row(&mut self, stock: StockKey<'_>, occurred_at: Option<u64>) {
        let key = write_stock_key(stock, &mut self.key_buffer);
        if self.keys.len() <= MAX_POINT_READS && !self.keys.contains(key) {
            self.keys.insert(key.to_vec());
        }
        if let Some(time) = occurred_at {
            let earliest = self.dates.entry(key.to_vec()).or_insert(time);
            *earliest = time.min(*earliest);
        }
    }
}

/// The ledger's [`Reconciler`]. Its memory is proportional to the number of flagged rows.
#[derive(Clone, Default)]
pub struct StockReconciler {
    max_record_count: Option<usize>,
    observed_checkpoint_count: Option<u64>,
    /// A period, and the result of [`Self::read_collected_time_ms`] in it.
    collected_time: Option<(i64, i64)>,
    rows: BTreeMap<Vec<u8>, WatchedRow>,
}

impl StockReconciler {
    /// Returns a reconciler whose scans keep about `max_record_count` postings and counts, instead of 2^20.
    pub fn with_record_limit(max_record_count: usize) -> Self {
        Self {
            max_record_count: Some(max_record_count),
            ..Self::default()
        }
    }

    fn observe_row(
        &mut self,
        key: &[u8],
        row: &StockRow,
        is_dated: bool,
        period: i64,
        now: Duration,
    ) {
        // A replay cannot improve a row that has only other causes, and would misplace a stale count.
        let is_replayable = (row.was_counted() || is_dated || self.rows.contains_key(key))
            && (row.causes.is_empty() || row.causes.contains(RecountCauses::CONCURRENT));
        let is_unchanged =
            |watched: &WatchedRow| RowVersion::new(row, watched.version.period) == watched.version;
        let watched = self.rows.get(key);
        let has_changed = match watched {
            Some(watched) => {
                !is_unchanged(watched) && (!row.causes.is_empty() || watched.awaits_reconcile)
            }
            None => !row.causes.is_empty(),
        };
        if is_replayable && (is_dated || has_changed) {
            let watched = WatchedRow {
                version: RowVersion::new(row, period),
                changed_at: Some(now),
                awaits_reconcile: false,
                unverified_clocks: BTreeSet::new(),
            };
            self.rows.insert(key.to_vec(), watched);
        } else if row.causes.is_empty()
            && watched.is_some_and(|watched| watched.changed_at.is_none())
        {
            self.rows.remove(key);
        }
    }

    /// Estimates when the period before the previous one ended. A row that was last counted earlier may have been
    /// collected, so its writer's node cannot compare an `occurred_at` with that count.
    fn read_collected_time_ms(&mut self, history: &dyn ConfirmedHistory) -> Result<i64, ViewError> {
        let periods = &history.writer().periods;
        if let Some((_, time_ms)) = self
            .collected_time
            .filter(|&(period, _)| period == periods.current())
        {
            return Ok(time_ms);
        }
        let mut time_ms = i64::MIN;
        let indexes = history.checkpoint_indexes().rev();
        for index in indexes
            .skip_while(|&index| periods.find_period(index) >= periods.current() - 1)
            .take(PERIOD_END_CHECKPOINT_COUNT)
        {
            for (_, slice) in history.read_checkpoint(index)? {
                time_ms = slice
                    .entries
                    .iter()
                    .map(|entry| entry.timestamp_ms)
                    .fold(time_ms, i64::max);
            }
        }
        self.collected_time = Some((periods.current(), time_ms));
        Ok(time_ms)
    }

    fn observe_flagged_rows(
        &mut self,
        rows: &dyn Rows,
        period: i64,
        now: Duration,
    ) -> Result<(), ViewError> {
        let table = Table::Stock as u8;
        rows.scan(&[table], Some(&[table + 1]), &mut |key, value| {
            if let Ok(row) = StockRow::decode(value) {
                self.observe_row(key, &row, false, period, now);
            }
            ControlFlow::Continue(())
        })
    }
}

impl Reconciler for StockReconciler {
    fn observe_history(
        &mut self,
        history: &dyn ConfirmedHistory,
        now: Duration,
    ) -> Result<Option<Duration>, ViewError> {
        let start = self
            .observed_checkpoint_count
            .replace(history.checkpoint_indexes().end);
        let mut entries = NewEntries::read_history(history, start)?;
        let period = history.writer().periods.current();
        if start.is_none() || entries.keys.len() > MAX_POINT_READS {
            self.observe_flagged_rows(history.rows(), period, now)?;
            entries.keys = entries.dates.keys().cloned().collect();
        }
        for key in &entries.keys {
            let row = read_row(history, key)?;
            let is_dated = match entries.dates.get(key) {
                Some(&time) => {
                    row.was_counted()
                        || time as i64 * 1000 <= self.read_collected_time_ms(history)?
                }
                None => false,
            };
            self.observe_row(key, &row, is_dated, period, now);
        }
        for watched in self.rows.values_mut() {
            if !watched
                .unverified_clocks
                .is_disjoint(&entries.sampled_clocks)
            {
                watched.changed_at = Some(now);
            }
        }
        let change_times = self.rows.values().filter_map(|watched| watched.changed_at);
        let bounds = change_times.clone().min().zip(change_times.max());
        Ok(bounds.map(|(first, last)| last.min(first + MAX_BATCH_DELAY) + DEBOUNCE_INTERVAL))
    }

    fn plan_operations(
        &mut self,
        history: &dyn ConfirmedHistory,
        clocks: &HubClocks,
        now: Duration,
    ) -> Result<Vec<Vec<u8>>, ViewError> {
        let mut rows = BTreeMap::new();
        for (key, watched) in &self.rows {
            if watched
                .changed_at
                .is_some_and(|time| time + DEBOUNCE_INTERVAL <= now)
            {
                rows.insert(key.clone(), read_row(history, key)?);
            }
        }
        let mut plan = plan::plan_reconciles(
            history,
            &rows,
            clocks,
            self.max_record_count.unwrap_or(MAX_RECORD_COUNT),
        )?;
        plan.deferred_keys
            .iter()
            .for_each(|key| _ = rows.remove(key));
        for (key, row) in rows {
            let is_reconciled = plan.reconciled_keys.contains(&key);
            if row.causes.is_empty() && !is_reconciled {
                self.rows.remove(&key);
                continue;
            }
            // If the line has no effect, the row lacks this increment, and is replayed again.
            let mut version = RowVersion::new(&row, history.writer().periods.current());
            version.flags += u64::from(is_reconciled);
            let unverified_clocks = plan.unverified_clocks.remove(&key).unwrap_or_default();
            self.rows.insert(
                key,
                WatchedRow {
                    version,
                    changed_at: None,
                    awaits_reconcile: is_reconciled,
                    unverified_clocks,
                },
            );
        }
        Ok(plan.operations)
    }
}

fn read_row(history: &dyn ConfirmedHistory, key: &[u8]) -> Result<StockRow, ViewError> {
    Ok(match history.rows().get(key)? {
        Some(value) => StockRow::decode(&value)?,
        None => StockRow::new(history.writer().periods.current()),
    })
}

/// Replaces the content of `buffer` by the key of the row of `stock`.
fn write_stock_key<'a>(stock: StockKey<'_>, buffer: &'a mut Vec<u8>) -> &'a [u8] {
    buffer.clear();
    Table::Stock.write_key(buffer, &[stock.site, stock.item, stock.lot]);
    buffer
}
