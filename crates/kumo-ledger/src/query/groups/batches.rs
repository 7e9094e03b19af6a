//! Divides the decisions on a group of conflicts into batches, each within the limits of one entry.

use std::collections::BTreeMap;

use kumo_ledger_frozen::query::grouping::ConflictRecord;
use kumo_log::EntryId;
use kumo_view::{MAX_WRITTEN_BYTES, Rows, ViewError};

use crate::MAX_LIST_LENGTH;
use crate::operation::{Action, Operation, decode_operations};
use crate::rows::Table;

/// The limits of a batch's operations, of the bytes of its embedded targets, and of the bytes of the transit rows that
/// its decisions rewrite. The last leaves room for the other rows.
const LIMITS: [usize; 3] = [MAX_LIST_LENGTH, 256 << 10, MAX_WRITTEN_BYTES / 4];

/// Returns the ids of `records` in their order, by batch.
pub(super) fn divide_decisions(
    rows: &dyn Rows,
    records: &[ConflictRecord],
) -> Result<Vec<Vec<EntryId>>, ViewError> {
    let (mut batches, mut totals) = (Vec::<Vec<EntryId>>::new(), [0; 3]);
    let mut row_sizes = BTreeMap::new();
    for record in records {
        let operations = decode_operations(&record.operation).unwrap_or_default();
        let mut row_bytes = 0;
        for (name, operation) in (operations.iter())
            .filter_map(|operation| Some((get_shipment_name(operation)?, operation)))
        {
            if !row_sizes.contains_key(name) {
                let mut byte_count = 0;
                for table in [Table::Transit, Table::RejectedDispatch] {
                    byte_count +=
                        (rows.get(&table.encode_key(&[name]))?).map_or(0, |row| row.len());
                }
                row_sizes.insert(name, byte_count);
            }
            // A correction may add its lines to the row.
            let size = row_sizes.entry(name).or_default();
            *size += operation.fields.len();
            row_bytes += *size;
        }
        let costs = [operations.len().max(1), record.operation.len(), row_bytes];
        totals = std::array::from_fn(|index| totals[index] + costs[index]);
        let is_within_limits = totals
            .iter()
            .zip(LIMITS)
            .all(|(total, limit)| *total <= limit);
        match batches.last_mut() {
            Some(batch) if is_within_limits => batch.push(record.id),
            _ => {
                batches.push(vec![record.id]);
                totals = costs;
            }
        }
    }
    Ok(batches)
}

fn get_shipment_name<'a>(operation: &Operation<'a>) -> Option<&'a [u8]> {
    match &operation.action {
        Action::Move(movement) => movement.shipment().map(|shipment| shipment.name),
        Action::EndHandoff(end) => Some(end.name),
        _ => None,
    }
}
