//! The ledger as an [`Application`] of the view engine.

use kumo_log::field::write_integer;
use kumo_view::{Application, Context, KeyList, Outcome, Reason, Rows, Transaction, ViewError};

use crate::operation::{Malformed, Operation, visit_operations, write_entry_id};
use crate::rows::Table;
use crate::rules::{Executor, declare_keys, draw_from_reservation};
use crate::{reason, tag};

/// The rules of stock, reservations, tasks, handoffs and key-value rows.
#[derive(Clone, Copy, Debug, Default)]
pub struct Ledger;

impl Application for Ledger {
    fn name(&self) -> &'static str {
        "kumo-ledger"
    }

    fn rules_version(&self) -> u32 {
        1
    }

    fn reasons(&self) -> &'static [Reason] {
        reason::ALL
    }

    fn declare_keys(&self, operation: &[u8], keys: &mut KeyList) {
        // `apply` stops at malformed bytes no later than this does, so it has every slot it uses.
        let _ = visit_operations::<false, Malformed>(operation, |operation| {
            declare_keys(operation, keys);
            Ok(())
        });
    }

    fn apply(
        &self,
        operation: &[u8],
        context: &Context<'_>,
        transaction: &mut dyn Transaction,
    ) -> Outcome {
        let mut executor = Executor {
            context,
            transaction,
            next_slot: 0,
        };
        let mut is_escrowed = true;
        let verdict = visit_operations::<true, Reason>(operation, |operation| {
            is_escrowed &=
                matches!(operation, Operation::Issue(issue) if issue.reservation.is_some());
            executor.execute(operation)
        });
        if is_escrowed && verdict.is_ok() {
            executor.transaction.mark_escrowed();
        }
        verdict.into()
    }

    /// Records in each `stock.count` the balance and the last count that the writer sees, after the
    /// earlier operations of its batch.
    fn prepare(
        &self,
        bytes: &[u8],
        context: &Context<'_>,
        transaction: &mut dyn Transaction,
    ) -> Option<Vec<u8>> {
        if !contains_operation(bytes, |operation| matches!(operation, Operation::Count(_))) {
            return None;
        }
        let mut executor = Executor {
            context,
            transaction,
            next_slot: 0,
        };
        let (mut prepared, mut copied_length) = (Vec::new(), 0);
        let mut keys = KeyList::default();
        let result = visit_operations::<true, Reason>(bytes, |operation| {
            // A rejected operation may be saved, and applied by a later merge, so preparation goes on.
            let _verdict = match operation {
                Operation::Count(count) if count.observation.is_none() => {
                    let observation = executor.observe_stock()?;
                    let offset = bytes.len() - count.remaining_bytes;
                    prepared.extend_from_slice(&bytes[copied_length..offset]);
                    copied_length = offset;
                    write_integer(&mut prepared, tag::BALANCE, observation.quantity);
                    if let Some(id) = observation.count_id {
                        write_entry_id(&mut prepared, id);
                    }
                    executor.count_stock(count, observation)
                }
                _ => executor.execute(operation),
            };
            declare_keys(operation, &mut keys);
            executor.next_slot = keys.len();
            Ok(())
        });
        prepared.extend_from_slice(&bytes[copied_length..]);
        result.ok().map(|()| prepared)
    }

    fn is_guaranteed(
        &self,
        operation: &[u8],
        context: &Context<'_>,
        confirmed: &dyn Rows,
    ) -> Result<bool, ViewError> {
        let mut read_result = Ok(());
        let verdict = visit_operations::<false, Reason>(operation, |operation| {
            let withdrawal = operation.withdrawal().ok_or(reason::NOT_FOUND)?;
            let name = withdrawal.reservation.ok_or(reason::NOT_FOUND)?;
            let row = confirmed.get(&Table::Reservation.encode_key(&[name]));
            let row = row.unwrap_or_else(|error| {
                read_result = Err(error);
                None
            });
            draw_from_reservation(row.as_deref(), withdrawal, &context.writer.name).map(drop)
        });
        read_result.map(|()| verdict.is_ok())
    }

    fn may_use_escrow(&self, operation: &[u8]) -> bool {
        contains_operation(operation, |operation| {
            matches!(operation, Operation::ReleaseReservation(_))
                || (operation.withdrawal())
                    .is_some_and(|withdrawal| withdrawal.reservation.is_some())
        })
    }
}

/// Whether the operation in `bytes`, or any operation of a batch, matches `predicate`.
pub(crate) fn contains_operation(bytes: &[u8], predicate: impl Fn(&Operation<'_>) -> bool) -> bool {
    let mut is_found = false;
    let result = visit_operations::<false, Malformed>(bytes, |operation| {
        is_found |= predicate(operation);
        Ok(())
    });
    is_found && result.is_ok()
}
