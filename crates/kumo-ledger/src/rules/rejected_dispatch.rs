//! The lines of the dispatches that are open conflicts. With them, a receipt can be corrected before its dispatch.

use kumo_ledger_frozen::formats::RowBuffer;

use super::Executor;
use crate::MAX_TRANSIT_ROW_BYTES;
use crate::operation::Operation;
use crate::rows::{Table, TransitRow};

impl Executor<'_> {
    /// Adds the lines of `operation`, if it is a dispatch. `sign` is 1 if its conflict opens, and -1 if that closes.
    pub(super) fn post_rejected_dispatch(&mut self, operation: &Operation<'_>, sign: i64) {
        if let Some((name, dispatch)) = operation.as_dispatch()
            && let Some((slot, value)) = self.copy_large_row(Table::RejectedDispatch, name)
        {
            match TransitRow::add_open_lines(&value, dispatch.transit_postings(), sign) {
                value if value.is_empty() => self.transaction.delete(slot),
                value if value.len() <= MAX_TRANSIT_ROW_BYTES => self.transaction.put(slot, &value),
                // A correction then omits the receipt, and its rows stay flagged.
                _ => {}
            }
        }
    }

    /// Returns the transit row that `name` would have if each of its rejected dispatches were corrected.
    pub(super) fn copy_corrected_transit(&mut self, name: &[u8]) -> RowBuffer {
        let [transit, rejected] = [Table::Transit, Table::RejectedDispatch].map(|table| {
            self.copy_large_row(table, name)
                .map(|(_, value)| value)
                .unwrap_or_default()
        });
        let lines = TransitRow::decode(&rejected).unwrap_or_default().lines;
        TransitRow::add_open_lines(&transit, lines.into_iter(), 1)
    }
}
