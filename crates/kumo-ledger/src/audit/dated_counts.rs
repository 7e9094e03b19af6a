//! Compares a count that has `occurred_at` with the movements that its node has recorded.
//!
//! It only improves the figure that a flagged row shows until its reconcile, and detects a form that was opened late.

use std::collections::BTreeMap;

use kumo_log::field::write_integer;
use kumo_view::{HistoryItem, Rows, ViewError, ViewReader};

use super::scan::{MAX_SEARCH_DISTANCE, get_operation, take_last_step};
use crate::operation::{Action, Count, Operation, decode_operations, visit_operations};
use crate::postings::visit_stock_keys;
use crate::rows::{StockKey, StockRow, Table};
use crate::{MAX_CLOCK_DIFFERENCE_SECONDS, MAX_QUANTITY, has_earlier_rules, tag};

/// The movements of one count's row, summed from the newest back.
#[derive(Default)]
struct RowSearch {
    /// The count's `occurred_at`.
    time: u64,
    balance: i64,
    /// Whether the count's `instance` is that of the row.
    is_current: bool,
    /// The sum of the movements since its form was opened, if it has another `instance` and `observed_quantity`.
    missed_sum: Option<i64>,
    sum: i64,
    /// The sum of the movements after `time`, if there are any.
    later_sum: Option<i64>,
    /// Whether no earlier entry changes the result.
    is_complete: bool,
    /// Whether the row has a movement too close to `time`, or an operation that only the reconciler can order.
    is_uncertain: bool,
}

pub fn needs_check(operations: &[Vec<u8>], reader: &ViewReader) -> bool {
    let mut has_count = false;
    for bytes in (operations.iter())
        .filter(|bytes| matches!(bytes.first(), Some(&(tag::STOCK_COUNT | tag::BATCH))))
    {
        let _ = visit_operations(bytes, |operation| {
            has_count |= find_count(operation).is_some()
        });
    }
    has_count && !has_earlier_rules(reader)
}

/// Gives each dated count the balance at its time as `observed_quantity`, if history shows that.
pub fn update_observed_quantities(
    operations: &mut [Vec<u8>],
    reader: &ViewReader,
) -> Result<(), ViewError> {
    let mut searches = create_searches(operations, reader)?;
    read_history(&mut searches, reader)?;
    for bytes in operations {
        let mut replacements = Vec::new();
        for operation in decode_operations(bytes).unwrap_or_default() {
            if let Some((count, _)) = find_count(&operation)
                && let Some(search) = searches.get(&encode_key(count.stock))
                && let Some(fields) = search.encode_fields(&count)
            {
                let start = operation.fields.as_ptr().addr() - bytes.as_ptr().addr();
                let range = start + operation.client_length..start + operation.fields.len();
                replacements.push((range, fields));
            }
        }
        for (range, fields) in replacements.into_iter().rev() {
            bytes.splice(range, fields);
        }
    }
    Ok(())
}

fn create_searches(
    operations: &[Vec<u8>],
    reader: &ViewReader,
) -> Result<BTreeMap<Vec<u8>, RowSearch>, ViewError> {
    let (mut searches, mut use_counts) = (BTreeMap::new(), BTreeMap::<_, usize>::new());
    for operation in
        (operations.iter()).flat_map(|bytes| decode_operations(bytes).unwrap_or_default())
    {
        visit_stock_keys(&operation, &mut |stock| {
            *use_counts.entry(encode_key(stock)).or_default() += 1
        });
        if let Some((count, time)) = find_count(&operation)
            && let Some(value) = reader.get(&encode_key(count.stock))?
        {
            let (row, instance) = (
                StockRow::decode(&value)?,
                operation.observed.client_instance,
            );
            let search = RowSearch {
                time,
                balance: row.balance,
                is_current: instance.is_some_and(|instance| row.has_instance(instance)),
                missed_sum: (instance.and(count.observed_balance)).map(|shown| row.balance - shown),
                ..RowSearch::default()
            };
            searches.insert(encode_key(count.stock), search);
        }
    }
    // The view lacks the other operations of the write.
    searches.retain(|key, _| use_counts[key] == 1);
    Ok(searches)
}

fn read_history(
    searches: &mut BTreeMap<Vec<u8>, RowSearch>,
    reader: &ViewReader,
) -> Result<(), ViewError> {
    let mut positions = reader.length().saturating_sub(MAX_SEARCH_DISTANCE)..reader.length();
    while !positions.is_empty() && searches.values().any(|search| !search.is_complete) {
        let items = match take_last_step(reader, &mut positions, |item| {
            Ok(item.outcome.is_applied().then(|| item.clone()))
        }) {
            Err(ViewError::Pruned(_)) => return Ok(()),
            items => items?,
        };
        items.iter().for_each(|item| add_entry(searches, item));
        let last_time = items.iter().map(get_time).max();
        for search in searches.values_mut() {
            // A backlog follows the confirmed entries, however old it is.
            let is_past =
                positions.end < reader.confirmed_length() && last_time < Some(search.time);
            search.is_complete |=
                positions.end == 0 || (search.is_current && search.later_sum.is_none() && is_past);
        }
    }
    Ok(())
}

fn add_entry(searches: &mut BTreeMap<Vec<u8>, RowSearch>, item: &HistoryItem) {
    let operations = decode_operations(get_operation(item).unwrap_or_default());
    for operation in operations.iter().flatten().rev() {
        let mut update_search = |stock: StockKey<'_>, update: &dyn Fn(&mut RowSearch)| {
            let search = searches.get_mut(&encode_key(stock));
            search.filter(|search| !search.is_complete).map(update);
        };
        match &operation.action {
            Action::Move(movement) => {
                let time = get_time(item).min(movement.options.occurred_at.unwrap_or(u64::MAX));
                for posting in movement.postings().filter(|posting| posting.delta != 0) {
                    update_search(posting.key, &|search| {
                        search.add_movement(time, posting.delta)
                    });
                }
            }
            Action::Count(count) => update_search(count.stock, &|search| {
                search.is_uncertain |= get_time(item) >= search.time;
                search.is_complete = true;
            }),
            _ => {
                _ = visit_stock_keys(operation, &mut |stock| {
                    update_search(stock, &|search| search.is_uncertain = true)
                })
            }
        }
    }
}

impl RowSearch {
    fn add_movement(&mut self, time: u64, delta: i64) {
        if time > self.time + MAX_CLOCK_DIFFERENCE_SECONDS {
            self.later_sum = Some(self.later_sum.unwrap_or(0).saturating_add(delta));
        }
        self.is_uncertain |= time.abs_diff(self.time) <= MAX_CLOCK_DIFFERENCE_SECONDS;
        self.sum = self.sum.saturating_add(delta);
        self.is_complete = !self.is_current && self.missed_sum == Some(self.sum);
    }

    /// Returns the fields that replace the `observed_quantity` and the `instance` of `count`, if those change.
    fn encode_fields(&self, count: &Count<'_>) -> Option<Vec<u8>> {
        if self.is_current && self.later_sum.is_none() {
            return None;
        }
        let balance = Some(self.balance.saturating_sub(self.later_sum.unwrap_or(0)))
            .filter(|balance| (0..=MAX_QUANTITY as i64).contains(balance));
        let balance = match self.is_current {
            true => balance.or(count.observed_balance).unwrap_or(0),
            false => balance.filter(|&balance| {
                self.is_complete
                    && !self.is_uncertain
                    && balance != count.observed_balance.unwrap_or(self.balance)
            })?,
        };
        let mut fields = Vec::new();
        write_integer(&mut fields, tag::BALANCE, balance.max(0) as u64);
        // No row has this instance.
        write_integer(&mut fields, tag::INSTANCE, 0);
        Some(fields)
    }
}

/// Returns the count of `operation` and its `occurred_at`, unless it lacks that or is sent again from history.
fn find_count<'a>(operation: &Operation<'a>) -> Option<(Count<'a>, u64)> {
    match operation.action {
        Action::Count(count) if operation.observed.counter.is_none() => {
            Some((count, count.occurred_at?))
        }
        _ => None,
    }
}

fn get_time(item: &HistoryItem) -> u64 {
    (item.entry().timestamp_ms / 1000).max(0) as u64
}

fn encode_key(stock: StockKey<'_>) -> Vec<u8> {
    Table::Stock.encode_key(&stock.names())
}
