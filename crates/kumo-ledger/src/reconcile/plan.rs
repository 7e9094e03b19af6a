//! Turns the replays of rows into `stock.reconcile` operations.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use kumo_clock::WriterClock;
use kumo_log::EntryId;
use kumo_log::codec::encode_zigzag;
use kumo_log::field::{write_bytes, write_integer};
use kumo_view::{ConfirmedHistory, Conflict, HubClocks, Outcome, OutcomeCode, ViewError};

use super::reader::{HistoryReader, RowHistory};
use super::records::{PostingRecord, Progress, RowRecords};
use super::replay::{Change, Estimate, Timeline};
use super::variances::divide_delta;
use super::{RowVersion, has_ordered_entries};
use crate::operation::{Action, decode_operations, get_writer_period};
use crate::postings::{PostingIndex, get_item_key};
use crate::reason::CONCURRENT_COUNT;
use crate::rows::{ConflictOrigin, RecountCauses, StockRow, Table, decode_key};
use crate::{MAX_LIST_LENGTH, MAX_QUANTITY, MAX_TIME, tag};

/// The result of replaying some rows.
#[derive(Default)]
pub(super) struct Plan {
    pub operations: Vec<Vec<u8>>,
    /// The rows that `operations` name.
    pub reconciled_keys: BTreeSet<Vec<u8>>,
    /// For each row that further evidence may decide, the clocks whose evidence matters.
    pub unverified_clocks: BTreeMap<Vec<u8>, BTreeSet<WriterClock>>,
    /// The rows that need postings from before a gap in history.
    pub deferred_keys: BTreeSet<Vec<u8>>,
    /// The number of lines of each reconcile, and their bytes.
    lines: Vec<(usize, Vec<u8>)>,
    /// The rows whose entries have a certain order, and the concurrent counts that their replays have read.
    certain_keys: BTreeSet<Vec<u8>>,
    count_ids: BTreeSet<EntryId>,
    /// Whether the index has no gap.
    has_all_postings: bool,
    /// Whether a line may give a part of its delta to earlier counts.
    divides_deltas: bool,
}

/// Replays the stock `rows`, which are those of `history` by ascending key. `first_checkpoint` is the first that `index`
/// covers, if history has a gap. `new_count_totals` has the number of counts of each row since its last replay.
pub(super) fn plan_reconciles(
    history: &ConfirmedHistory<'_>,
    index: &PostingIndex<'_>,
    first_checkpoint: Option<u64>,
    rows: &[(Vec<u8>, StockRow)],
    new_count_totals: &BTreeMap<Vec<u8>, usize>,
    hub_clocks: &HubClocks,
    max_posting_count: usize,
) -> Result<Plan, ViewError> {
    let mut reader = HistoryReader::new(history, index, hub_clocks, max_posting_count)?;
    let mut plan = Plan {
        has_all_postings: first_checkpoint.is_none(),
        divides_deltas: first_checkpoint.is_none()
            && history.writer.rules_version >= crate::RULES_VERSION_6,
        ..Plan::default()
    };
    for rows in rows.chunk_by(|(first, _), (second, _)| get_item_key(first) == get_item_key(second))
    {
        for ((key, row), row_history) in
            rows.iter()
                .zip(reader.read_item(rows, new_count_totals, plan.divides_deltas)?)
        {
            let records = &row_history.records;
            if first_checkpoint.is_some_and(|index| !records.starts_after(index)) {
                plan.deferred_keys.insert(key.clone());
            } else if records.progress != Progress::Failed
                && records
                    .find_start()
                    .is_none_or(|start| start >= history.writer.periods.rules_start())
            {
                plan.add_row(history, key, row, row_history, reader.create_timeline())?;
            }
        }
    }
    plan.encode_operations(history)?;
    Ok(plan)
}

impl Plan {
    fn add_row(
        &mut self,
        history: &ConfirmedHistory<'_>,
        key: &[u8],
        row: &StockRow,
        RowHistory {
            records,
            variance_records,
        }: RowHistory,
        mut timeline: Timeline<'_>,
    ) -> Result<(), ViewError> {
        let [changes, mut posted_changes] = list_changes(history, row, &records)?;
        let mut estimate = match timeline.estimate_balance(&records.counts, &changes) {
            Some(estimate) => estimate,
            None if row.was_counted() => return Ok(()),
            // The rules may have forgotten the earlier decision.
            None if records.has_repeated_decision
                && self.has_all_postings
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
            .then(|| timeline.infer_balance(&records.counts, &changes))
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
        if self.divides_deltas {
            if let Some(records) = &variance_records {
                [_, posted_changes] = list_changes(history, row, records)?;
            }
            let RowRecords {
                counts, variances, ..
            } = variance_records.as_ref().unwrap_or(&records);
            earlier_parts = divide_delta(
                &mut timeline,
                counts,
                &posted_changes,
                variances,
                row.balance,
            );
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
                !timeline.may_have_late_record(&records.counts, &changes, variance);
        }
        self.unverified_clocks
            .insert(key.to_vec(), unverified_clocks);
        // Hubs with different clock samples would replace each other's estimates forever. The writer of a count that is
        // ordered by date knew which movements its form had shown.
        let has_other_estimate = has_dated_order
            || (records.last_writer)
                .is_some_and(|(writer, is_reconcile)| is_reconcile && writer != history.writer.key);
        if has_other_estimate && !is_order_certain {
            return Ok(());
        }
        if is_order_certain && row.causes == RecountCauses::CONCURRENT {
            self.certain_keys.insert(key.to_vec());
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
            self.count_ids.extend(counts.map(|origin| origin.id));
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
            match self.lines.last_mut() {
                Some(last) if last.0 + line_count <= MAX_LIST_LENGTH => {
                    last.0 += line_count;
                    last.1.extend(bytes);
                }
                _ => self.lines.push((line_count, bytes)),
            }
            self.reconciled_keys.insert(key.to_vec());
        }
        Ok(())
    }

    fn encode_operations(&mut self, history: &ConfirmedHistory<'_>) -> Result<(), ViewError> {
        for (line_count, lines) in &self.lines {
            let mut operation = Vec::new();
            write_integer(&mut operation, tag::STOCK_RECONCILE, 0);
            write_integer(
                &mut operation,
                tag::PERIOD,
                encode_zigzag(history.writer.periods.current()),
            );
            write_integer(&mut operation, tag::LIST_LENGTH, *line_count as u64);
            operation.extend(lines);
            self.operations.push(operation);
        }
        if !self.certain_keys.is_empty() {
            // A replay does not read the counts that a later one has superseded.
            Conflict::scan(history.rows, None, |conflict| {
                if conflict.outcome == OutcomeCode::from_reason(CONCURRENT_COUNT)
                    && !(history.writer.periods)
                        .is_period_outdated(get_writer_period(conflict.operation))
                {
                    self.count_ids.insert(conflict.id);
                }
                ControlFlow::Continue(())
            })?;
        }
        for &id in &self.count_ids {
            self.operations
                .extend(build_count_correction(history, id, &self.certain_keys)?);
        }
        Ok(())
    }
}

/// Returns the operation that closes the conflict `id`, if that has only counts of the rows with `certain_keys`.
/// Their replays have used those counts or later ones, so nothing is left for a clerk to decide.
fn build_count_correction(
    history: &ConfirmedHistory<'_>,
    id: EntryId,
    certain_keys: &BTreeSet<Vec<u8>>,
) -> Result<Option<Vec<u8>>, ViewError> {
    let key = Conflict::encode_key(id);
    let Some(value) = history.rows.get(&key)? else {
        return Ok(None);
    };
    let bytes = Conflict::decode(&key, &value)?.operation;
    let is_decided = decode_operations(bytes).unwrap_or_default().iter().all(|operation| {
        matches!(operation.action, Action::Count(count) if certain_keys.contains(&Table::Stock.encode_key(&count.stock.names())))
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

/// Returns the changes that the balance needs if they follow the last count, and those of them that an entry has posted.
fn list_changes(
    history: &ConfirmedHistory<'_>,
    row: &StockRow,
    records: &RowRecords,
) -> Result<[Vec<Change>; 2], ViewError> {
    let (mut changes, mut posted_changes) = (Vec::new(), Vec::new());
    for posting in &records.postings {
        let id = posting.change.origin.id;
        if is_in_effect(history, row, records, posting)? {
            changes.push(posting.change);
            let is_posted = posting.outcome.is_applied() || records.corrected_ids.contains(&id);
            posted_changes.extend(is_posted.then_some(posting.change));
        } else if is_open_conflict(history, id)? {
            // Its correction will post it, so its order must be certain too.
            changes.push(Change {
                delta: 0,
                ..posting.change
            });
        }
    }
    Ok([changes, posted_changes])
}

/// Whether the balance must include `posting` if it followed the last count.
fn is_in_effect(
    history: &ConfirmedHistory<'_>,
    row: &StockRow,
    records: &RowRecords,
    posting: &PostingRecord,
) -> Result<bool, ViewError> {
    let origin = &posting.change.origin;
    Ok(match posting.outcome {
        _ if records.void_ids.contains(&origin.id) => false,
        Outcome::Applied => true,
        Outcome::Rejected(_) if records.corrected_ids.contains(&origin.id) => true,
        // The correction of an open conflict posts nothing if the conflict has missed a count. It then sets no flag for
        // a receipt that it omits either.
        Outcome::Rejected(_) => {
            let periods = &history.writer.periods;
            let period = periods.find_period(posting.checkpoint_count);
            row.is_repost_skipped(
                posting.observed_counts,
                ConflictOrigin::describe_period(origin.id, period, periods, history.rows)?,
                history.writer.rules_version,
            ) && (records.omitted_ids.contains(&origin.id) || is_open_conflict(history, origin.id)?)
        }
    })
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
