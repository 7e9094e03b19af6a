//! The keys that each operation declares.

use kumo_view::{Conflict, KeyList};

use crate::operation::{Operation, Transfer, Withdrawal};
use crate::rows::{StockKey, Table};

#[inline(always)]
pub(crate) fn declare_keys(operation: &Operation<'_>, keys: &mut KeyList) {
    match operation {
        Operation::Receive(stock, _) | Operation::Adjust(stock, _) => {
            declare_stock(keys, Table::Stock, stock);
        }
        Operation::Issue(withdrawal) => declare_withdrawal(keys, withdrawal),
        Operation::Move(transfer) => declare_transfer(keys, transfer),
        Operation::Count(count) => {
            declare_stock(keys, Table::Stock, &count.stock);
            declare_stock(keys, Table::LastCount, &count.stock);
        }
        Operation::Reserve {
            reservation, stock, ..
        } => {
            declare_name(keys, Table::UsedReservationName, reservation);
            declare_name(keys, Table::Reservation, reservation);
            declare_stock(keys, Table::Stock, stock);
        }
        Operation::ReleaseReservation(name) => declare_name(keys, Table::Reservation, name),
        Operation::CreateTask { task, .. } | Operation::ChangeTask(task, _) => {
            declare_name(keys, Table::Task, task);
        }
        Operation::OfferHandoff(name, transfer) => {
            declare_name(keys, Table::Handoff, name);
            declare_transfer(keys, transfer);
        }
        Operation::AcceptHandoff(name, _) | Operation::CancelHandoff(name) => {
            declare_name(keys, Table::Handoff, name);
        }
        Operation::Mutate(mutation) => declare_name(keys, Table::Value, mutation.key),
        Operation::Transact(conditions, mutations) => {
            let condition_keys = conditions.iter().map(|condition| condition.key);
            for key in condition_keys.chain(mutations.iter().map(|mutation| mutation.key)) {
                declare_name(keys, Table::Value, key);
            }
        }
        Operation::ResolveConflict(id) | Operation::CorrectConflict(id) => {
            keys.push(&Conflict::encode_key(*id))
        }
    }
}

fn declare_transfer(keys: &mut KeyList, transfer: &Transfer<'_>) {
    declare_withdrawal(keys, &transfer.source);
    declare_stock(keys, Table::Stock, &transfer.destination());
}

#[inline]
fn declare_withdrawal(keys: &mut KeyList, withdrawal: &Withdrawal<'_>) {
    declare_stock(keys, Table::Stock, &withdrawal.stock);
    if let Some(name) = withdrawal.reservation {
        declare_name(keys, Table::Reservation, name);
    }
}

fn declare_stock(keys: &mut KeyList, table: Table, stock: &StockKey<'_>) {
    keys.push_with(|output| table.write_stock_key(output, stock));
}

fn declare_name(keys: &mut KeyList, table: Table, name: &[u8]) {
    keys.push_with(|output| table.write_key(output, &[name]));
}
