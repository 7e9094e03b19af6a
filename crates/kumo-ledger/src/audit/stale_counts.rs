//! Detects a stale count that has `observed_quantity`, but no `instance`.
//!
//! Movements that cancel out leave the quantity as the client saw it, so only history shows them.

use std::collections::BTreeMap;

use kumo_log::field::write_integer;
use kumo_view::{HistoryItem, Rows, ViewError, ViewReader};

use super::scan::{MAX_SEARCH_DISTANCE, get_operation, take_last_step};
use crate::operation::{
    Action, Count, Decision, DecisionKind, Operation, TargetLine, decode_operations,
    visit_operations,
};
use crate::rows::{RECORDING_MARGIN_SECONDS, StockKey, StockRow, Table};
use crate::{has_earlier_rules, tag};

/// The last movements of one row, summed from the newest back.
#[derive(Default)]
struct MovementSuffix {
    sum: i128,
    /// Whether one of them may have followed the count.
    is_recent: bool,
    /// Whether the sum has returned to 0.
    is_cancelled: bool,
    /// An earlier count ends the search, so that a recount clears the flag.
    has_reached_count: bool,
}

struct SuffixSearch {
    rows: BTreeMap<Vec<u8>, MovementSuffix>,
    min_recent_time_ms: i64,
}

pub fn needs_check(operations: &[Vec<u8>], reader: &ViewReader) -> bool {
    let mut has_count = false;
    for bytes in operations
        .iter()
        .filter(|bytes| matches!(bytes.first(), Some(&(tag::STOCK_COUNT | tag::BATCH))))
    {
        let _ = visit_operations(bytes, |operation| {
            has_count |= find_count(operation).is_some()
        });
    }
    has_count && !has_earlier_rules(reader)
}

/// Gives each stale count an `instance` that matches no row. `now_ms` is `None` if the clock may be wrong.
pub fn mark_stale_counts(
    operations: &mut [Vec<u8>],
    now_ms: Option<i64>,
    reader: &ViewReader,
) -> Result<(), ViewError> {
    let mut search = SuffixSearch {
        rows: BTreeMap::new(),
        min_recent_time_ms: now_ms.map_or(i64::MIN, |now_ms| {
            now_ms.saturating_sub(1000 * RECORDING_MARGIN_SECONDS as i64)
        }),
    };
    for operation in operations
        .iter()
        .flat_map(|bytes| decode_operations(bytes).unwrap_or_default())
    {
        if let Some(key) = find_count(&operation).map(|count| encode_key(count.stock))
            && let Some(value) = reader.get(&key)?
            && let reports = StockRow::decode(&value)?.reports
            && reports.current + reports.previous > 1
        {
            search.rows.entry(key).or_default();
        }
    }
    search.read_history(reader)?;
    let mut marker = Vec::new();
    write_integer(&mut marker, tag::INSTANCE, 0);
    for bytes in operations {
        let is_stale = |count: Count<'_>| {
            search
                .rows
                .get(&encode_key(count.stock))
                .is_some_and(|row| row.is_cancelled)
        };
        let counts = decode_operations(bytes)
            .into_iter()
            .flatten()
            .filter(|operation| find_count(operation).is_some_and(is_stale));
        let offsets = Vec::from_iter(
            counts.map(|count| count.fields.as_ptr_range().end.addr() - bytes.as_ptr().addr()),
        );
        for offset in offsets.into_iter().rev() {
            bytes.splice(offset..offset, marker.iter().copied());
        }
    }
    Ok(())
}

impl SuffixSearch {
    fn read_history(&mut self, reader: &ViewReader) -> Result<(), ViewError> {
        let mut positions = reader.length().saturating_sub(MAX_SEARCH_DISTANCE)..reader.length();
        let mut has_recent_entry = true;
        while !positions.is_empty()
            && self.rows.values().any(|row| {
                !row.is_cancelled && !row.has_reached_count && (row.is_recent || has_recent_entry)
            })
        {
            // A backlog follows the confirmed entries, however old it is.
            has_recent_entry = positions.end > reader.confirmed_length();
            let result = take_last_step(reader, &mut positions, |item| {
                has_recent_entry |= item.entry().timestamp_ms >= self.min_recent_time_ms;
                Ok(item.outcome.is_applied().then(|| item.clone()))
            });
            match result {
                Err(ViewError::Pruned(_)) => break,
                items => items?.iter().for_each(|item| self.add_entry(item)),
            }
        }
        Ok(())
    }

    fn add_entry(&mut self, item: &HistoryItem) {
        let is_recent = item.entry().timestamp_ms >= self.min_recent_time_ms;
        let operations = decode_operations(get_operation(item).unwrap_or_default());
        for operation in operations.iter().flatten().rev() {
            self.add_operation(
                operation,
                1,
                is_recent || operation.observed.has_unconfirmed_clock,
            );
        }
    }

    fn add_operation(&mut self, operation: &Operation<'_>, sign: i64, is_recent: bool) {
        match &operation.action {
            Action::Move(movement) => movement
                .postings()
                .for_each(|posting| self.add_delta(posting.key, sign * posting.delta, is_recent)),
            Action::Reconcile { lines, .. } => lines
                .iter()
                .for_each(|line| self.add_delta(line.stock, line.delta, false)),
            Action::Decide(Decision {
                kind: DecisionKind::Amend(amendment),
                target: Some(target),
                ..
            }) => {
                if let Some(TargetLine { mut movement, .. }) = target.find_line(amendment) {
                    movement.lines[0].quantity = operation.observed.counter.unwrap_or(0);
                    let amended = amendment.build_movement(&movement);
                    for (old, new) in movement.postings().zip(amended.postings()) {
                        self.add_delta(old.key, new.delta - old.delta, false);
                    }
                }
            }
            Action::Decide(decision) => {
                let sign = if decision.kind == DecisionKind::Correct {
                    1
                } else {
                    -1
                };
                let operations = decision.target.iter().flat_map(|target| &target.operations);
                for operation in
                    operations.filter(|operation| matches!(operation.action, Action::Move(_)))
                {
                    self.add_operation(operation, sign, false);
                }
            }
            Action::Count(count) => {
                if let Some(row) = self.rows.get_mut(&encode_key(count.stock)) {
                    row.has_reached_count = true;
                }
            }
            _ => {}
        }
    }

    fn add_delta(&mut self, stock: StockKey<'_>, delta: i64, is_recent: bool) {
        if let Some(row) = self
            .rows
            .get_mut(&encode_key(stock))
            .filter(|row| !row.has_reached_count && delta != 0)
        {
            row.sum += i128::from(delta);
            row.is_recent |= is_recent;
            row.is_cancelled |= row.is_recent && row.sum == 0;
        }
    }
}

/// Returns the count of `operation` if that has `observed_quantity` and no `instance`.
fn find_count<'a>(operation: &Operation<'a>) -> Option<Count<'a>> {
    match operation.action {
        Action::Count(count)
            if count.observed_balance.is_some()
                && operation.observed.client_instance.is_none()
                && operation.observed.counter.is_none() =>
        {
            Some(count)
        }
        _ => None,
    }
}

fn encode_key(stock: StockKey<'_>) -> Vec<u8> {
    Table::Stock.encode_key(&stock.names())
}
