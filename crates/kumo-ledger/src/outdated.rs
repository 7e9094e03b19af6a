//! Records the members whose entries were merged more than a period after they were written.

use std::ops::ControlFlow;

use kumo_log::codec;
use kumo_view::{Rows, ViewError};

use crate::Executor;
use crate::rows::{Table, decode_key};

impl Executor<'_> {
    #[cold]
    pub(crate) fn record_outdated_writer(&mut self) {
        let slot = self.resolve_row(Table::OutdatedWriter, &[self.writer()]);
        self.transaction.put(slot, &codec::encode(&self.period));
    }
}

/// Returns the members that have had such an entry applied in the current or the previous period.
pub fn list_outdated_writers(rows: &dyn Rows) -> Result<Vec<String>, ViewError> {
    let (table, mut names) = (Table::OutdatedWriter as u8, Vec::new());
    rows.scan(&[table], Some(&[table + 1]), &mut |key, _| {
        names.extend(decode_key(key).map(|[name]| name));
        ControlFlow::Continue(())
    })?;
    Ok(names)
}
