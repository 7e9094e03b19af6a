//! The `instance` of listed stock, tasks, handoffs and reservations.

use kumo_view::{Rows, ViewError};

use super::{HandoffItem, Page, QueryError, ReservationItem, StockItem, TaskItem};
use crate::rows::{StockKey, Table};
use crate::rules::{compute_instance_checksum, compute_stock_checksum};

/// An item whose name may later identify another instance.
pub trait InstanceItem {
    /// Sets the item's `instance` from the `rows` that it was listed from.
    fn load_instance(&mut self, rows: &dyn Rows) -> Result<(), ViewError>;
}

/// Sets the `instance` of each item of `page`, if `is_requested`.
pub fn add_instances<T: InstanceItem>(
    rows: &dyn Rows,
    mut page: Page<T>,
    is_requested: bool,
) -> Result<Page<T>, QueryError> {
    if is_requested {
        for item in &mut page.items {
            item.load_instance(rows)?;
        }
    }
    Ok(page)
}

fn read_instance(rows: &dyn Rows, table: Table, name: &str) -> Result<Option<u64>, ViewError> {
    let row = rows.get(&table.encode_key(&[name.as_bytes()]))?;
    Ok(row.and_then(|row| compute_instance_checksum(table, &row)))
}

impl InstanceItem for StockItem {
    fn load_instance(&mut self, rows: &dyn Rows) -> Result<(), ViewError> {
        let [site, item, lot] = [&self.site, &self.item, &self.lot].map(String::as_bytes);
        let row = rows.get(&Table::Stock.encode_key(&[site, item, lot]))?;
        let inflows = rows.get(&Table::Inflows.encode_key(&[site]))?;
        self.instance = compute_stock_checksum(
            &StockKey { site, item, lot },
            row.as_deref(),
            inflows.as_deref(),
        );
        Ok(())
    }
}

impl InstanceItem for TaskItem {
    fn load_instance(&mut self, rows: &dyn Rows) -> Result<(), ViewError> {
        self.instance = read_instance(rows, Table::Task, &self.task)?;
        Ok(())
    }
}

impl InstanceItem for HandoffItem {
    fn load_instance(&mut self, rows: &dyn Rows) -> Result<(), ViewError> {
        self.instance = read_instance(rows, Table::Handoff, &self.handoff)?;
        Ok(())
    }
}

impl InstanceItem for ReservationItem {
    fn load_instance(&mut self, rows: &dyn Rows) -> Result<(), ViewError> {
        self.instance = read_instance(rows, Table::Reservation, &self.reservation)?;
        Ok(())
    }
}
