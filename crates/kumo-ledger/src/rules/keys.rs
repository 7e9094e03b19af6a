//! The keys that the frequent operations declare, so that the engine reads those of a whole batch at once.

use kumo_view::KeyList;

use super::Executor;
use crate::operation::{Action, MovementKind, Operation, visit_entry};
use crate::rows::{ReceiptRow, Table};

/// An entry of this size names too few values and transit rows to exceed
/// [`MAX_NAMED_VALUE_BYTES`](crate::MAX_NAMED_VALUE_BYTES).
const MAX_UNMEASURED_ENTRY_BYTES: usize = 1024;

/// Whether the entry `bytes` declares its values and transit rows. Otherwise the rules read them one by one, and can
/// reject it before all are in memory.
#[inline(always)]
pub(super) fn declares_large_rows(bytes: &[u8]) -> bool {
    bytes.len() <= MAX_UNMEASURED_ENTRY_BYTES
}

#[inline]
pub(crate) fn declare_keys(bytes: &[u8], keys: &mut KeyList) {
    // Execution rejects a malformed entry.
    let _ = visit_entry::<false>(
        crate::RULES_VERSION,
        bytes,
        #[inline(always)]
        |operation| declare_operation_keys(operation, declares_large_rows(bytes), keys),
    );
}

#[inline(always)]
fn declare_operation_keys(operation: &Operation<'_>, has_large_rows: bool, keys: &mut KeyList) {
    #[inline(always)]
    fn declare_key(keys: &mut KeyList, table: Table, names: &[&[u8]]) {
        keys.push_with(
            #[inline(always)]
            |output| table.write_key(output, names),
        );
    }
    match &operation.action {
        Action::Move(movement) => {
            if let Some(shipment) = movement.shipment().filter(|_| has_large_rows) {
                declare_key(keys, Table::Transit, &[shipment.name]);
            }
            if let MovementKind::Receipt(shipment) = movement.kind {
                keys.push(&ReceiptRow::encode_key(shipment.name, shipment.to));
            }
            for line in movement.lines.iter() {
                for site in [movement.source, movement.destination]
                    .into_iter()
                    .flatten()
                {
                    declare_key(keys, Table::Stock, &line.get_key(site).names());
                }
            }
        }
        Action::Count(count) => declare_key(keys, Table::Stock, &count.stock.names()),
        Action::Reconcile { lines, .. } => {
            for line in lines {
                declare_key(keys, Table::Stock, &line.stock.names());
            }
        }
        Action::CreateTask { task, .. } | Action::ChangeTask(task, _) => {
            declare_key(keys, Table::Task, &[task])
        }
        Action::Mutate(mutation) if has_large_rows => {
            declare_key(keys, Table::Value, &[mutation.key])
        }
        Action::PatchValue { key, .. } if has_large_rows => declare_key(keys, Table::Value, &[key]),
        Action::Transact(conditions, mutations) if has_large_rows => {
            for key in (conditions.iter().map(|condition| condition.key))
                .chain(mutations.iter().map(|mutation| mutation.key))
            {
                declare_key(keys, Table::Value, &[key]);
            }
        }
        _ => {}
    }
}

impl Executor<'_> {
    #[inline(never)]
    pub(super) fn skip_slots(&mut self, operation: &Operation<'_>) {
        let mut keys = KeyList::default();
        declare_operation_keys(operation, declares_large_rows(self.bytes), &mut keys);
        self.next_slot = self.next_slot.map(|index| index + keys.len());
    }
}
