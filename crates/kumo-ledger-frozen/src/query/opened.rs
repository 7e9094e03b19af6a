//! The handoffs, reservations and tasks that some operations opened. The ledger deletes the row of a closed one.

use std::collections::BTreeMap;

use kumo_view::{RowVisitor, Rows, ViewError};

use crate::identity::Identity;
use crate::operation::{Malformed, Operation, visit_operations};
use crate::rows::{Handoff, Reservation, Table, Task};

/// Each row as it was opened. A scan visits the key of a reused name once for each use, the open one last.
#[derive(Default)]
pub struct OpenedRows(BTreeMap<Vec<u8>, Vec<Vec<u8>>>);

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
            let values = self.0.entry(table.encode_key(&[name])).or_default();
            values.push(value.to_vec());
            Ok(())
        });
    }

    /// Adds each handoff that is open in `view` under one of these names, and differs from that name's last offer.
    /// A correction has opened it.
    pub fn add_corrected_handoffs(&mut self, view: &dyn Rows) -> Result<(), ViewError> {
        let keys = vec![Table::Handoff as u8]..vec![Table::Handoff as u8 + 1];
        for (key, values) in self.0.range_mut(keys) {
            let Some(value) = view.get(key)? else {
                continue;
            };
            let mut row = Handoff::decode(&value)?;
            (row.stamp, row.id) = (0, Identity::ZERO);
            let value = row.encode().to_vec();
            if values.last() != Some(&value) {
                values.push(value);
            }
        }
        Ok(())
    }
}

impl Rows for OpenedRows {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, ViewError> {
        Ok(self.0.get(key).and_then(|values| values.last().cloned()))
    }

    fn scan(
        &self,
        start: &[u8],
        end: Option<&[u8]>,
        visit: &mut RowVisitor<'_>,
    ) -> Result<(), ViewError> {
        let _ = (self.0.range(start.to_vec()..))
            .take_while(|(key, _)| end.is_none_or(|end| key.as_slice() < end))
            .try_for_each(|(key, values)| values.iter().try_for_each(|value| visit(key, value)));
        Ok(())
    }
}
