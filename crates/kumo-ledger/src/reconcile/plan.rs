//! Turns the replays of rows into `stock.reconcile` operations.

use std::collections::{BTreeMap, BTreeSet};

use kumo_clock::WriterClock;
use kumo_log::EntryId;
use kumo_log::codec::encode_zigzag;
use kumo_log::field::{write_bytes, write_integer};
use kumo_view::{ConfirmedHistory, Conflict, HubClocks, Outcome, ViewError};

use super::RowVersion;
use super::replay::{Change, Estimate, Timeline};
use super::scan::{PostingRecord, Scan};
use crate::operation::{Action, decode_operations, get_writer_period};
use crate::rows::{RecountCauses, StockRow, Table, WriterPeriod, decode_key};
use crate::{MAX_LIST_LENGTH, MAX_QUANTITY, tag};

/// What one scan of history yields.
#[derive(Default)]
pub(super) struct Plan {
    pub operations: Vec<Vec<u8>>,
    /// The rows that `operations` name.
    pub reconciled_keys: BTreeSet<Vec<u8>>,
    /// The rows that need another scan.
    pub deferred_keys: Vec<Vec<u8>>,
    /// For each row that further evidence may decide, the clocks whose evidence matters.
    pub unverified_clocks: BTreeMap<Vec<u8>, BTreeSet<WriterClock>>,
}

/// Replays the stock `rows`, which are those of `history`.
pub(super) fn plan_reconciles(
    history: &dyn ConfirmedHistory,
    rows: &BTreeMap<Vec<u8>, StockRow>,
    clocks: &HubClocks,
    max_record_count: usize,
) -> Result<Plan, ViewError> {
    let mut scan = Scan::read_history(
        history,
        rows.keys().cloned(),
        &clocks.samples,
        max_record_count,
    )?;
    let period = history.writer().periods.current();
    let (mut plan, mut lines) = (Plan::default(), Vec::new());
    let (mut certain_keys, mut count_ids) = (BTreeSet::new(), BTreeSet::new());
    for (key, records) in std::mem::take(&mut scan.complete_rows) {
        let (row, mut changes) = (&rows[&key], Vec::new());
        for mut posting in records.postings {
            posting.change.origin.follows_every_count = !has_missed_count(history, row, &posting);
            if is_in_effect(history, &scan, &posting)? {
                changes.push(posting.change);
            } else if is_open_conflict(history, posting.change.origin.id)? {
                // Its correction will post it, so its order must be certain too.
                changes.push(Change {
                    delta: 0,
                    ..posting.change
                });
            }
        }
        let mut timeline = Timeline::new(&scan.clocks, clocks);
        let estimate = timeline
            .estimate_balance(&records.counts, &changes)
            .map(|estimate| Estimate {
                is_certain: estimate.is_certain && !records.has_duplicate,
                ..estimate
            });
        plan.unverified_clocks
            .insert(key.clone(), timeline.unverified_clocks);
        if estimate.is_some_and(|estimate| estimate.is_certain)
            && row.causes == RecountCauses::CONCURRENT
        {
            certain_keys.insert(key.clone());
            count_ids.extend(records.counts.iter().map(|count| count.origin.id));
        }
        if let Some((delta, needs_recount)) =
            estimate.and_then(|estimate| choose_effect(row, estimate))
        {
            lines.push(encode_line(
                &key,
                RowVersion::new(row, period),
                delta,
                needs_recount,
            )?);
            plan.reconciled_keys.insert(key);
        }
    }
    plan.deferred_keys = scan.deferred_keys;
    for lines in lines.chunks(MAX_LIST_LENGTH) {
        let mut operation = Vec::new();
        write_integer(&mut operation, tag::STOCK_RECONCILE, 0);
        write_integer(&mut operation, tag::PERIOD, encode_zigzag(period));
        write_integer(&mut operation, tag::LIST_LENGTH, lines.len() as u64);
        operation.extend(lines.iter().flatten());
        plan.operations.push(operation);
    }
    for id in count_ids {
        plan.operations
            .extend(build_count_correction(history, id, &certain_keys)?);
    }
    Ok(plan)
}

/// Returns the operation that closes the conflict `id`, if that has only counts of the rows with `certain_keys`.
/// Their replays have used those counts, so nothing is left for a clerk to decide.
fn build_count_correction(
    history: &dyn ConfirmedHistory,
    id: EntryId,
    certain_keys: &BTreeSet<Vec<u8>>,
) -> Result<Option<Vec<u8>>, ViewError> {
    let key = Conflict::encode_key(id);
    let Some(value) = history.rows().get(&key)? else {
        return Ok(None);
    };
    let bytes = Conflict::decode(&key, &value)?.operation;
    let is_decided = decode_operations(bytes).unwrap_or_default().iter().all(|operation| {
        matches!(operation.action, Action::Count(count) if certain_keys.contains(&Table::Stock.encode_key(&count.stock.names())))
    });
    // The correction of an outdated entry would flag its rows.
    if !is_decided
        || history
            .writer()
            .periods
            .is_period_outdated(get_writer_period(bytes))
    {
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
    Ok(line)
}

/// Makes the test that a decision on the entry of `posting` would make.
fn has_missed_count(
    history: &dyn ConfirmedHistory,
    row: &StockRow,
    posting: &PostingRecord,
) -> bool {
    let periods = &history.writer().periods;
    let period = periods.find_period(posting.change.origin.checkpoint_count);
    row.has_missed_count(
        posting.observed_counts,
        WriterPeriod {
            period,
            is_outdated: periods.is_period_outdated(period),
        },
    )
}

/// Whether the balance must include `posting` if it followed the last count.
fn is_in_effect(
    history: &dyn ConfirmedHistory,
    scan: &Scan,

    posting: &PostingRecord,
) -> Result<bool, ViewError> {
    let origin = &posting.change.origin;
    Ok(match posting.outcome {
        _ if scan.void_ids.contains(&origin.id) => false,
        Outcome::Applied => true,
        Outcome::Rejected(_) if scan.corrected_ids.contains(&origin.id) => true,
        // The correction of an open conflict posts nothing if the conflict has missed a count.
        Outcome::Rejected(_) => {
            !origin.follows_every_count && is_open_conflict(history, origin.id)?
        }
    })
}

/// Returns the delta and the flag of the line for `row`, or `None` if it would change nothing.
fn choose_effect(row: &StockRow, estimate: Estimate) -> Option<(i64, bool)> {
    let is_concurrent = row.causes.contains(RecountCauses::CONCURRENT);
    let delta = estimate.balance - i128::from(row.balance);
    if delta.abs().max(estimate.balance.abs()) > MAX_QUANTITY.into() {
        return None;
    }
    let effect = match estimate.is_certain {
        _ if !is_concurrent && !row.causes.is_empty() => return None,
        true => (delta as i64, false),
        // The counters of an unflagged row have ordered its entries, which only an `occurred_at` can put in doubt.
        false if row.causes.is_empty() => (0, estimate.has_ambiguous_date || delta != 0),
        false => (delta as i64, is_concurrent),
    };
    (effect != (0, is_concurrent)).then_some(effect)
}

fn is_open_conflict(history: &dyn ConfirmedHistory, id: EntryId) -> Result<bool, ViewError> {
    Ok(history.rows().get(&Conflict::encode_key(id))?.is_some())
}
