//! The handoffs, reservations and tasks that some operations opened. The ledger deletes the row of a closed one.

use std::collections::BTreeMap;

use kumo_view::{RowVisitor, Rows, ViewError};

use crate::identity::Identity;
use crate::operation::{Malformed, Operation, visit_operations};
use crate::rows::{Handoff, Reservation, Table, Task};

/// The last row that was opened under each name, as it was opened.
#[derive(Default)]
pub struct OpenedRows(BTreeMap<Vec<u8>, Vec<u8>>);

impl OpenedRows {
    /// Adds the rows of the applied operation `bytes`.
    pub fn add_operation(&mut self, bytes: &[u8], get_writer_name: impl Fn() -> String) {
        let (stamp, id) = (0, Identity::ZERO);
        let _ = visit_operations::<false, Malformed>(bytes, |operation, _| {
            let (table, name, value) = match *operation {
                Operation::OfferHandoff(name, transfer) => {
                    let (route, quantity) = (transfer.route(), transfer.source.quantity);
                    (
                        Table::Handoff,
                        name,
                        Handoff {
                            route,
                            quantity,
                            stamp,
                            id,
                        }
                        .encode(),
                    )
                }
                Operation::Reserve {
                    reservation,
                    stock,
                    quantity,
                    holder,
                } => {
                    let writer_name = get_writer_name();
                    let holder = holder.unwrap_or(writer_name.as_bytes());
                    let row = Reservation {
                        stock,
                        holder,
                        quantity,
                        stamp,
                        id,
                    };
                    (Table::Reservation, reservation, row.encode())
                }
                Operation::CreateTask { task, site, title } => {
                    let row = Task {
                        site,
                        title,
                        owner: None,
                        stamp,
                        id,
                    };
                    (Table::Task, task, row.encode())
                }
                _ => return Ok(()),
            };
            self.0.insert(table.encode_key(&[name]), value.to_vec());
            Ok(())
        });
    }
}

impl Rows for OpenedRows {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, ViewError> {
        Ok(self.0.get(key).cloned())
    }

    fn scan(
        &self,
        start: &[u8],
        end: Option<&[u8]>,
        visit: &mut RowVisitor<'_>,
    ) -> Result<(), ViewError> {
        let _ = (self.0.range(start.to_vec()..))
            .take_while(|(key, _)| end.is_none_or(|end| key.as_slice() < end))
            .try_for_each(|(key, value)| visit(key, value));
        Ok(())
    }
}
