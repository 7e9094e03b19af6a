//! Corrects stock rows whose counts were concurrent with other entries, by replaying them in physical order.
//!
//! This is no part of the rules: it plans `stock.reconcile` operations, which state their own effects.
//! `docs/reconciliation.md` describes the results, and `journal/ledger/reconciliation.md` the design.

mod evidence;
mod plan;
mod reader;
mod records;
mod replay;
mod schedule;
mod sources;
mod variances;
mod watched_rows;

use std::time::Duration;

use kumo_view::{ConfirmedHistory, HubClocks, Reconciler, ViewError};

pub(crate) use self::evidence::{attach_evidence, build_clock_operation, read_evidence};
pub use self::schedule::DEBOUNCE_INTERVAL;
use self::schedule::Schedule;
use self::watched_rows::WatchedRows;
use crate::postings::{IndexRequest, PostingIndex, RunLengths, encode_key_range};

/// After more new entries, reading the whole stock table is faster than reading their rows.
const MAX_OBSERVED_ENTRIES: u64 = 1 << 17;
/// The table does not show which counts no leader has replayed, so this many entries are then searched for counts.
const RECENT_ENTRY_COUNT: u64 = 1 << 12;

/// The postings of a row take at most about 40 MB. Beyond that, those with the same order and quantity are summed.
const MAX_POSTING_COUNT: usize = 1 << 18;

/// The ledger's [`Reconciler`]. Its memory is proportional to the number of flagged rows.
#[derive(Clone, Default)]
pub struct StockReconciler {
    max_posting_count: Option<usize>,
    observed_length: Option<u64>,
    schedule: Schedule,
    rows: WatchedRows,
}

impl StockReconciler {
    /// Returns a reconciler that keeps at most `max_posting_count` postings of a row in memory, instead of 2^18.
    pub fn with_posting_limit(max_posting_count: usize) -> Self {
        Self {
            max_posting_count: Some(max_posting_count),
            ..Self::default()
        }
    }
}

impl Reconciler for StockReconciler {
    fn observe_history(
        &mut self,
        history: &ConfirmedHistory<'_>,
        now: Duration,
    ) -> Result<Option<Duration>, ViewError> {
        let (rows, schedule, end) = (&mut self.rows, &mut self.schedule, history.order.length());
        let start = self.observed_length.replace(end);
        let entry_count = end.saturating_sub(start.unwrap_or(end));
        schedule.record_progress(now, entry_count, history.pending_entry_count);
        match start.filter(|_| entry_count <= MAX_OBSERVED_ENTRIES) {
            Some(start) => rows.observe_entries(history, start..end, schedule, now)?,
            None => {
                rows.observe_all_rows(history, now)?;
                let positions = end.saturating_sub(RECENT_ENTRY_COUNT)..end;
                match rows.observe_entries(history, positions, schedule, now) {
                    // A hub whose history has a gap divides no delta.
                    Err(ViewError::Pruned(_)) => {}
                    result => result?,
                }
            }
        }
        Ok(schedule.find_due_time(now, rows.iter_changes()))
    }

    fn plan_operations(
        &mut self,
        history: &ConfirmedHistory<'_>,
        clocks: &HubClocks,
        now: Duration,
    ) -> Result<Vec<Vec<u8>>, ViewError> {
        let rows =
            (self.rows).take_due_rows(history, |change| self.schedule.is_row_due(now, change))?;
        if rows.is_empty() {
            return Ok(Vec::new());
        }
        self.schedule.record_plan(now);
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
                clocks,
                max_posting_count,
            )
        };
        let plan = match request.read_index(|index| create_plan(index, None)) {
            Err(ViewError::Pruned(_)) => {
                let (index, first_checkpoint) = request.replay_after_gap()?;
                create_plan(&index, Some(first_checkpoint))?
            }
            plan => plan?,
        };
        for (row, row_plan) in rows.into_iter().zip(plan.rows) {
            (self.rows).record_replay(row, row_plan, history.writer.periods.current(), now);
        }
        Ok(plan.operations)
    }
}
