//! The shipments, reservations and tasks that unconfirmed entries opened. The ledger deletes the row of a closed one.

use std::collections::BTreeMap;

use kumo_log::{Payload, PublicKey};
use kumo_view::{RowVisitor, Rows, ViewError, ViewReader};

use super::{frozen, has_earlier_rules};
use crate::audit::{get_writer_name, visit_history};
use crate::operation::{Action, Decision, DecisionKind, MovementKind, Operation, visit_operations};
use crate::rows::{Reservation, Table, Task, TransitRow};

const MAX_SCANNED_ENTRY_COUNT: u64 = 100_000;

/// Returns each row as one of the last 100,000 unconfirmed entries opened it. A list of these rows has a reused name
/// once for each use, the open one last.
pub fn read_opened_rows(reader: &ViewReader) -> Result<Box<dyn Rows>, ViewError> {
    if has_earlier_rules(reader) {
        let mut rows = frozen::OpenedRows::default();
        visit_unconfirmed_operations(reader, |bytes, writer| {
            rows.add_operation(bytes, || get_writer_name(reader, writer))
        })?;
        rows.add_corrected_handoffs(reader)?;
        return Ok(Box::new(rows));
    }
    let mut rows = OpenedRows {
        rows: BTreeMap::new(),
        rules_version: reader.rules_version(),
    };
    visit_unconfirmed_operations(reader, |bytes, writer| {
        // An applied entry is well formed.
        let _ = visit_operations(bytes, |operation| {
            rows.add_operation(operation, &|| get_writer_name(reader, writer))
        });
    })?;
    Ok(Box::new(rows))
}

pub(super) fn visit_unconfirmed_operations(
    reader: &ViewReader,
    mut visit: impl FnMut(&[u8], &PublicKey),
) -> Result<(), ViewError> {
    let start = reader
        .length()
        .saturating_sub(MAX_SCANNED_ENTRY_COUNT)
        .max(reader.confirmed_length());
    visit_history(reader, start..reader.length(), |item| {
        if let Payload::Operation { bytes, .. } = item.entry().payload
            && item.outcome.is_applied()
        {
            visit(bytes, &item.writer);
        }
        Ok(())
    })
}

struct OpenedRows {
    /// By key, and then in the order of opening.
    rows: BTreeMap<(Vec<u8>, usize), Vec<u8>>,
    rules_version: u32,
}

impl OpenedRows {
    fn add_operation(&mut self, operation: &Operation<'_>, get_writer_name: &dyn Fn() -> String) {
        let (table, name, value) = match operation.action {
            Action::Move(ref movement) => {
                let MovementKind::Dispatch(shipment) = movement.kind else {
                    return;
                };
                let mut row = TransitRow::default();
                for posting in movement.transit_postings() {
                    row.add_posting(posting);
                }
                (Table::Transit, shipment.name, row.encode().to_vec())
            }
            Action::Reserve {
                reservation,
                stock,
                quantity,
                holder,
            } => {
                let writer_name = get_writer_name();
                let holder = holder.unwrap_or(writer_name.as_bytes());
                (
                    Table::Reservation,
                    reservation,
                    Reservation {
                        stamp: 0,
                        drawn_quantity: 0,
                        quantity,
                        stock,
                        holder,
                        granted_at: 0,
                    }
                    .encode(),
                )
            }
            Action::CreateTask { task, site, title } => (
                Table::Task,
                task,
                Task {
                    stamp: 0,
                    site,
                    title,
                    owner: None,
                }
                .encode()
                .to_vec(),
            ),
            Action::Decide(Decision {
                kind: DecisionKind::Correct,
                target: Some(ref target),
                ..
            }) => {
                return target
                    .operations
                    .iter()
                    .for_each(|operation| self.add_operation(operation, get_writer_name));
            }
            _ => return,
        };
        self.rows
            .insert((table.encode_key(&[name]), self.rows.len()), value);
    }
}

impl Rows for OpenedRows {
    fn find_rules_version(&self) -> Option<u32> {
        Some(self.rules_version)
    }

    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, ViewError> {
        let mut uses = self
            .rows
            .range((key.to_vec(), 0)..(key.to_vec(), usize::MAX));
        Ok(uses.next_back().map(|(_, value)| value.clone()))
    }

    fn scan(
        &self,
        start: &[u8],
        end: Option<&[u8]>,
        visit: &mut RowVisitor<'_>,
    ) -> Result<(), ViewError> {
        let _ = (self.rows.range((start.to_vec(), 0)..))
            .take_while(|((key, _), _)| end.is_none_or(|end| key.as_slice() < end))
            .try_for_each(|((key, _), value)| visit(key, value));
        Ok(())
    }
}
