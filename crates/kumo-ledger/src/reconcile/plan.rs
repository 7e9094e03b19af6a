//! Turns the replays of rows into `stock.reconcile` operations.

use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Mutex, OnceLock, PoisonError};

use kumo_clock::WriterClock;
use kumo_log::EntryId;
use kumo_log::codec::encode_zigzag;
use kumo_log::field::{write_bytes, write_integer};
use kumo_view::{ConfirmedHistory, Conflict, HubClocks, OutcomeCode, ViewError};

use super::reader::{HistoryReader, RowHistory, SharedInputs};
use super::records::{Progress, RowRecords};
use super::replay::{Change, Estimate, Timeline};
use super::sources::Evidence;
use super::variances::divide_delta;
use super::watched_rows::{RowVersion, has_ordered_entries};
use crate::operation::{Action, decode_operations, get_writer_period};
use crate::postings::{PostingIndex, get_item_key};
use crate::reason::CONCURRENT_COUNT;
use crate::rows::{ConflictOrigin, RecountCauses, StockRow, Table, decode_key};
use crate::{MAX_LIST_LENGTH, MAX_QUANTITY, MAX_TIME, tag};

/// A thread takes this many items at once. They are neighbors, so they share blocks of the index.
const ITEMS_PER_JOB: usize = 64;

/// Shorter operations are saved, delivered and indexed while the plan continues.
const MAX_OPERATION_LINES: usize = MAX_LIST_LENGTH / 4;

/// A stock row to replay.
pub(super) struct DueRow {
    pub key: Vec<u8>,
    pub row: StockRow,
    /// The number of its counts since its last replay.
    pub new_count_total: usize,
}

/// The result of replaying some rows.
pub(super) struct Plan {
    pub operations: Vec<Vec<u8>>,
    /// One for each [`DueRow`].
    pub rows: Vec<RowPlan>,
}

/// The result of replaying one row.
#[derive(Default)]
pub(super) struct RowPlan {
    pub lines: Option<RowLines>,
    /// The clocks whose further evidence may decide the row.
    pub unverified_clocks: BTreeSet<WriterClock>,
    /// Whether it needs postings from before a gap in history.
    pub is_deferred: bool,
    /// If its entries have a certain order, the concurrent counts that its replay has read.
    decided_count_ids: Option<Vec<EntryId>>,
}

/// The lines of one row in a reconcile: one for its balance, and one for each earlier count that gets a part of `delta`.
pub(super) struct RowLines {
    pub delta: i64,
    /// Whether verified clocks leave the order of the row's entries uncertain. A replay after the line would then find
    /// the same, whereas the variance that the line sets, or a new sample of a hub's clock, can end another doubt.
    pub is_order_ambiguous: bool,
    line_count: usize,
    bytes: Vec<u8>,
}

/// Replays the stock `rows`, which are those of `history` by ascending key, on each of its threads. The result does not
/// depend on their number. `first_checkpoint` is the first that `index` covers, if history has a gap.
pub(super) fn plan_reconciles(
    history: &ConfirmedHistory<'_>,
    index: &PostingIndex<'_>,
    first_checkpoint: Option<u64>,
    rows: &[DueRow],
    hub_clocks: &HubClocks,
    max_posting_count: usize,
) -> Result<Plan, ViewError> {
    let inputs = SharedInputs {
        runs: index.get_runs(),
        evidence: Evidence::read(index, history.order.length(), hub_clocks)?,
        max_posting_count,
        large_item_lock: Default::default(),
    };
    let items = Vec::from_iter(
        rows.chunk_by(|first, second| get_item_key(&first.key) == get_item_key(&second.key)),
    );
    let jobs = Vec::from_iter(
        items
            .chunks(ITEMS_PER_JOB)
            .map(|items| (items, OnceLock::new())),
    );
    let (next_index, encoder) = (AtomicUsize::new(0), Mutex::new(ReconcileEncoder::default()));
    let run_jobs = |history: &ConfirmedHistory<'_>| {
        let planner = RowPlanner {
            history,
            first_checkpoint,
        };
        let mut reader = HistoryReader::new(history, &inputs);
        while let Some((items, result)) = jobs.get(next_index.fetch_add(1, Ordering::Relaxed)) {
            result.get_or_init(|| planner.plan_items(&mut reader, items));
            let mut encoder = encoder.lock().unwrap_or_else(PoisonError::into_inner);
            while let Some(Ok(plans)) = (jobs.get(encoder.job_count)).and_then(|job| job.1.get()) {
                encoder.add_job(history, plans);
            }
            if let Some(threads) = history.threads {
                threads.save_early(&mut encoder.operations);
            }
        }
    };
    match history.threads.filter(|_| jobs.len() > 1) {
        Some(threads) => threads.run_on_each(&run_jobs),
        None => run_jobs(history),
    }
    let mut plans = Vec::with_capacity(rows.len());
    for (_, result) in jobs {
        plans.extend(result.into_inner().expect("a thread has run each job")?);
    }
    let mut encoder = encoder.into_inner().unwrap_or_else(PoisonError::into_inner);
    encoder.finish_operation(history);
    let mut operations = encoder.operations;
    operations.extend(build_count_corrections(history, rows, &plans)?);
    Ok(Plan {
        operations,
        rows: plans,
    })
}

struct RowPlanner<'a> {
    history: &'a ConfirmedHistory<'a>,
    first_checkpoint: Option<u64>,
}

impl RowPlanner<'_> {
    /// Whether a line may give a part of its delta to earlier counts.
    fn divides_deltas(&self) -> bool {
        self.first_checkpoint.is_none()
            && self.history.writer.rules_version >= crate::RULES_VERSION_6
    }

    fn plan_items(
        &self,
        reader: &mut HistoryReader<'_>,
        items: &[&[DueRow]],
    ) -> Result<Vec<RowPlan>, ViewError> {
        let (mut plans, rules_start) = (Vec::new(), self.history.writer.periods.rules_start());
        for &rows in items {
            for (row, mut row_history) in rows
                .iter()
                .zip(reader.read_item(rows, self.divides_deltas())?)
            {
                let records = &row_history.records;
                let mut plan = RowPlan {
                    is_deferred: (self.first_checkpoint)
                        .is_some_and(|index| !records.starts_after(index)),
                    ..RowPlan::default()
                };
                if !plan.is_deferred
                    && records.progress != Progress::Failed
                    && records
                        .find_start()
                        .is_none_or(|start| start >= rules_start)
                {
                    self.plan_row(row, &mut row_history, reader.create_timeline(), &mut plan)?;
                }
                reader.recycle_buffers(row_history);
                plans.push(plan);
            }
        }
        Ok(plans)
    }

    fn plan_row(
        &self,
        DueRow { key, row, .. }: &DueRow,
        RowHistory {
            records,
            variance_records,
        }: &mut RowHistory,
        mut timeline: Timeline<'_>,
        plan: &mut RowPlan,
    ) -> Result<(), ViewError> {
        let history = self.history;
        select_changes(history, row, records)?;
        let changes = &records.postings;
        let mut estimate = match timeline.estimate_balance(&records.counts, changes) {
            Some(estimate) => estimate,
            None if row.was_counted() => return Ok(()),
            // The rules may have forgotten the earlier decision.
            None if records.has_repeated_decision
                && self.first_checkpoint.is_none()
                && !records.has_earlier_posting =>
            {
                Estimate {
                    balance: changes.iter().map(|change| i128::from(change.delta)).sum(),
                    is_certain: true,
                }
            }
            // The rules could not tell whether a collected row had a count.
            None => Estimate {
                balance: row.balance.into(),
                is_certain: true,
            },
        };
        let has_dated_order = (records.counts.iter()).any(|count| count.origin.is_ordered_by_date);
        let has_complete_history = row.causes == RecountCauses::CONCURRENT
            && !has_dated_order
            && !(row.last_count.has_doubtful_history()
                || records.has_undated_inflow
                || records.has_duplicate);
        let inferred_balance = (has_complete_history && !estimate.is_certain)
            .then(|| timeline.infer_balance(&records.counts, changes))
            .flatten();
        if let Some(balance) = inferred_balance {
            estimate = Estimate {
                balance,
                is_certain: true,
            };
        }
        estimate.is_certain &= !records.has_duplicate;
        let unverified_clocks = std::mem::take(&mut timeline.unverified_clocks);
        let mut earlier_parts = Vec::new();
        if self.divides_deltas() {
            if let Some(records) = variance_records {
                select_changes(history, row, records)?;
            }
            let RowRecords {
                counts,
                postings,
                variances,
                ..
            } = variance_records.as_ref().unwrap_or(records);
            earlier_parts = divide_delta(&mut timeline, counts, postings, variances, row.balance);
        }
        let is_order_certain = estimate.is_certain;
        let is_confirmed = is_order_certain && estimate.balance == row.balance.into();
        // A line that changes only variances never follows a reconcile, so it cannot repeat.
        let needs_variances = is_confirmed
            && !earlier_parts.is_empty()
            && !records
                .last_writer
                .is_some_and(|(_, is_reconcile)| is_reconcile);
        // A row without the cause `CONCURRENT` needs a line only for the variances of its counts.
        if has_ordered_entries(row) && !needs_variances {
            return Ok(());
        }
        if history.writer.rules_version >= crate::RULES_VERSION_6 {
            let variance = i128::from(row.last_count.variance()) + estimate.balance
                - i128::from(row.balance)
                - earlier_parts.iter().map(|&(_, part)| part).sum::<i128>();
            estimate.is_certain &=
                !timeline.may_have_late_record(&records.counts, changes, variance);
        }
        plan.unverified_clocks = unverified_clocks;
        // Hubs with different clock samples would replace each other's estimates forever. The writer of a count that is
        // ordered by date knew which movements its form had shown.
        let has_other_estimate = has_dated_order
            || (records.last_writer)
                .is_some_and(|(writer, is_reconcile)| is_reconcile && writer != history.writer.key);
        if has_other_estimate && !is_order_certain {
            return Ok(());
        }
        if is_order_certain && row.causes == RecountCauses::CONCURRENT {
            // The correction of an outdated entry would flag its rows.
            let periods = &history.writer.periods;
            let counts = records.concurrent_counts.iter().filter(|origin| {
                match history.writer.rules_version {
                    ..crate::RULES_VERSION_6 => {
                        !periods.is_period_outdated(periods.find_period(origin.checkpoint_count))
                    }
                    _ => !periods.is_outdated(origin.checkpoint_count),
                }
            });
            plan.decided_count_ids = Some(counts.map(|origin| origin.id).collect());
        }
        // The earlier counts get their variances even if neither the balance nor the flag changes.
        let variance_effect = needs_variances.then_some((0, !has_ordered_entries(row)));
        if let Some((delta, needs_recount)) = choose_effect(row, estimate).or(variance_effect) {
            let version = RowVersion::new(row, history.writer.periods.current());
            let encode = |delta| {
                encode_line(
                    key,
                    version,
                    delta,
                    needs_recount,
                    inferred_balance.is_some(),
                )
            };
            let (mut line_count, mut bytes) = (1, encode(delta)?);
            for (time_ms, part) in earlier_parts {
                if part.abs() <= MAX_QUANTITY.into()
                    && (0..=MAX_TIME as i64).contains(&(time_ms / 1000))
                {
                    bytes.extend(encode(part as i64)?);
                    write_integer(&mut bytes, tag::OCCURRED_AT, time_ms as u64 / 1000);
                    line_count += 1;
                }
            }
            plan.lines = Some(RowLines {
                delta,
                is_order_ambiguous: !is_order_certain && plan.unverified_clocks.is_empty(),
                line_count,
                bytes,
            });
        }
        Ok(())
    }
}

/// Joins the lines of consecutive jobs into operations.
#[derive(Default)]
struct ReconcileEncoder {
    job_count: usize,
    operations: Vec<Vec<u8>>,
    /// The lines of the next operation.
    line_count: usize,
    line_bytes: Vec<u8>,
}

impl ReconcileEncoder {
    fn add_job(&mut self, history: &ConfirmedHistory<'_>, plans: &[RowPlan]) {
        self.job_count += 1;
        for lines in plans.iter().filter_map(|plan| plan.lines.as_ref()) {
            if self.line_count + lines.line_count > MAX_OPERATION_LINES {
                self.finish_operation(history);
            }
            self.line_count += lines.line_count;
            self.line_bytes.extend(&lines.bytes);
        }
    }

    fn finish_operation(&mut self, history: &ConfirmedHistory<'_>) {
        let line_count @ 1.. = std::mem::take(&mut self.line_count) else {
            return;
        };
        let mut operation = Vec::new();
        write_integer(&mut operation, tag::STOCK_RECONCILE, 0);
        write_integer(
            &mut operation,
            tag::PERIOD,
            encode_zigzag(history.writer.periods.current()),
        );
        write_integer(&mut operation, tag::LIST_LENGTH, line_count as u64);
        operation.append(&mut self.line_bytes);
        self.operations.push(operation);
    }
}

fn build_count_corrections(
    history: &ConfirmedHistory<'_>,
    rows: &[DueRow],
    plans: &[RowPlan],
) -> Result<Vec<Vec<u8>>, ViewError> {
    let (mut certain_keys, mut count_ids) = (BTreeSet::new(), BTreeSet::new());
    for (row, plan) in rows.iter().zip(plans) {
        if let Some(ids) = &plan.decided_count_ids {
            certain_keys.insert(&row.key[..]);
            count_ids.extend(ids);
        }
    }
    if !certain_keys.is_empty() {
        // A replay does not read the counts that a later one has superseded.
        Conflict::scan(history.rows, None, |conflict| {
            if conflict.outcome == OutcomeCode::from_reason(CONCURRENT_COUNT)
                && !(history.writer.periods)
                    .is_period_outdated(get_writer_period(conflict.operation))
            {
                count_ids.insert(conflict.id);
            }
            ControlFlow::Continue(())
        })?;
    }
    let corrections =
        (count_ids.into_iter()).map(|id| build_count_correction(history, id, &certain_keys));
    corrections.filter_map(Result::transpose).collect()
}

/// Returns the operation that closes the conflict `id`, if that has only counts of the rows with `certain_keys`.
/// Their replays have used those counts or later ones, so nothing is left for a clerk to decide.
fn build_count_correction(
    history: &ConfirmedHistory<'_>,
    id: EntryId,
    certain_keys: &BTreeSet<&[u8]>,
) -> Result<Option<Vec<u8>>, ViewError> {
    let key = Conflict::encode_key(id);
    let Some(value) = history.rows.get(&key)? else {
        return Ok(None);
    };
    let bytes = Conflict::decode(&key, &value)?.operation;
    let is_decided = decode_operations(bytes).unwrap_or_default().iter().all(|operation| {
        matches!(operation.action, Action::Count(count) if certain_keys.contains(&Table::Stock.encode_key(&count.stock.names())[..]))
    });
    if !is_decided {
        return Ok(None);
    }
    let mut operation = Vec::new();
    write_integer(&mut operation, tag::CONFLICT_CORRECT, 0);
    write_bytes(&mut operation, tag::ENTRY_LOG, &id.log.0);
    write_integer(&mut operation, tag::ENTRY_INDEX, id.index);
    Ok(Some(operation))
}

/// Does not use the JSON parser, which would normalize the names of `key`.
fn encode_line(
    key: &[u8],
    version: RowVersion,
    delta: i64,
    needs_recount: bool,
    is_inferred: bool,
) -> Result<Vec<u8>, ViewError> {
    let mut line = Vec::new();
    let [site, item, lot] = decode_key(key)?;
    for (tag, name) in [(tag::SITE, site), (tag::ITEM, item), (tag::LOT, lot)] {
        if !name.is_empty() {
            write_bytes(&mut line, tag, name.as_bytes());
        }
    }
    write_integer(&mut line, tag::DELTA, encode_zigzag(delta));
    write_integer(&mut line, tag::COUNTS, version.counts);
    write_integer(&mut line, tag::COUNTER, version.flags);
    write_integer(&mut line, tag::BOOLEAN, needs_recount.into());
    if is_inferred {
        write_integer(&mut line, tag::BOOLEAN, 1);
    }
    Ok(line)
}

/// Keeps the postings of `records` that the balance needs if they follow the last count.
fn select_changes(
    history: &ConfirmedHistory<'_>,
    row: &StockRow,
    records: &mut RowRecords,
) -> Result<(), ViewError> {
    let (mut changes, mut omitted_indexes) = (std::mem::take(&mut records.postings), Vec::new());
    for (index, change) in changes.iter_mut().enumerate() {
        let id = change.origin.id;
        if is_in_effect(history, row, records, change)? {
            change.is_posted = change.is_applied || records.corrected_ids.contains(&id);
        } else if is_open_conflict(history, id)? {
            // Its correction will post it, so its order must be certain too.
            change.delta = 0;
        } else {
            omitted_indexes.push(index);
        }
    }
    if !omitted_indexes.is_empty() {
        let mut is_kept = (0..).map(|index| omitted_indexes.binary_search(&index).is_err());
        changes.retain(|_| is_kept.next() == Some(true));
    }
    records.postings = changes;
    Ok(())
}

/// Whether the balance must include `change` if it followed the last count.
#[inline]
fn is_in_effect(
    history: &ConfirmedHistory<'_>,
    row: &StockRow,
    records: &RowRecords,
    change: &Change,
) -> Result<bool, ViewError> {
    let id = change.origin.id;
    if records.void_ids.contains(&id) {
        return Ok(false);
    }
    if change.is_applied || records.corrected_ids.contains(&id) {
        return Ok(true);
    }
    // The correction of an open conflict posts nothing if the conflict has missed a count. It then sets no flag for
    // a receipt that it omits either.
    let periods = &history.writer.periods;
    let period = periods.find_period(change.stated_checkpoint_count);
    Ok(row.is_repost_skipped(
        change.observed_counts,
        ConflictOrigin::describe_period(id, period, periods, history.rows)?,
        history.writer.rules_version,
    ) && (records.omitted_ids.contains(&id) || is_open_conflict(history, id)?))
}

/// Returns the delta and the flag of the line for `row`, or `None` if it would change nothing.
fn choose_effect(row: &StockRow, estimate: Estimate) -> Option<(i64, bool)> {
    let delta = estimate.balance - i128::from(row.balance);
    let is_in_range = delta.abs().max(estimate.balance.abs()) <= MAX_QUANTITY.into();
    (is_in_range && (delta != 0 || estimate.is_certain))
        .then_some((delta as i64, !estimate.is_certain))
}

fn is_open_conflict(history: &ConfirmedHistory<'_>, id: EntryId) -> Result<bool, ViewError> {
    Ok(history.rows.get(&Conflict::encode_key(id))?.is_some())
}
