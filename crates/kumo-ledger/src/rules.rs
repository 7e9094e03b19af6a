//! What each operation reads, checks and writes.
//!
//! [`declare_keys`] and [`Executor::execute`] must agree: an applied operation takes exactly the slots
//! that it declared, in that order, because the next operation of a batch takes the following ones.

use kumo_log::DecodeError;
use kumo_view::{Conflict, Context, KeyList, Reason, Slot, Transaction};

use crate::MAX_QUANTITY;
use crate::json::value::{are_values_equal, parse_integer};
use crate::operation::{
    Condition, Count, FieldReader, Mutation, Observation, Operation, TaskChange, Transfer,
    ValueChange, Withdrawal, write_entry_id,
};
use crate::reason::{
    ALREADY_CLAIMED, ALREADY_EXISTS, CONCURRENT_COUNT, CONDITION_FAILED, EXCESS_QUANTITY,
    INSUFFICIENT_STOCK, NOT_FOUND, NOT_OWNER, OVERFLOW,
};
use crate::rows::{Balance, Handoff, Reservation, StockKey, Table, Task};

type Verdict<T = ()> = Result<T, Reason>;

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
            // The destination is only prefetched, for the acceptance that usually follows.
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
        Operation::ResolveConflict(id) => keys.push(&Conflict::encode_key(*id)),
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

/// Returns what is left of `reservation` after `withdrawal` by the member `writer`.
pub(crate) fn draw_from_reservation<'a>(
    reservation: Option<&'a [u8]>,
    withdrawal: &Withdrawal<'_>,
    writer: &str,
) -> Verdict<Reservation<'a>> {
    let mut reservation = decode_row(reservation, Reservation::decode)?;
    ensure(reservation.stock == withdrawal.stock, NOT_FOUND)?;
    ensure(reservation.holder == writer.as_bytes(), NOT_OWNER)?;
    reservation.quantity = subtract_stock(reservation.quantity, withdrawal.quantity)?;
    Ok(reservation)
}

/// Executes the operations of one entry.
pub(crate) struct Executor<'a> {
    pub context: &'a Context<'a>,
    pub transaction: &'a mut dyn Transaction,
    /// The index of the next declared key.
    pub next_slot: usize,
}

impl Executor<'_> {
    #[inline(always)]
    pub fn execute(&mut self, operation: &Operation<'_>) -> Verdict {
        match operation {
            Operation::Receive(_, quantity) => {
                let slot = self.take_slot();
                self.adjust_stock(slot, *quantity as i64)
            }
            Operation::Issue(withdrawal) => self.withdraw_stock(withdrawal),
            Operation::Move(transfer) => {
                self.withdraw_stock(&transfer.source)?;
                let slot = self.take_slot();
                self.adjust_stock(slot, transfer.source.quantity as i64)
            }
            Operation::Adjust(_, delta) => {
                let slot = self.take_slot();
                self.adjust_stock(slot, *delta)
            }
            Operation::Count(count) => {
                self.count_stock(count, count.observation.ok_or(Reason::MALFORMED)?)
            }
            Operation::Reserve {
                stock,
                quantity,
                holder,
                ..
            } => self.reserve_stock(&Reservation {
                stock: *stock,
                holder: holder.unwrap_or(self.context.writer.name.as_bytes()),
                quantity: *quantity,
            }),
            Operation::ReleaseReservation(_) => self.release_reservation(),
            Operation::CreateTask { site, title, .. } => {
                let slot = self.take_unused_slot()?;
                let task = Task {
                    site,
                    title,
                    owner: None,
                };
                self.transaction.put(slot, &task.encode());
                Ok(())
            }
            Operation::ChangeTask(_, change) => self.change_task(*change),
            Operation::OfferHandoff(_, transfer) => self.offer_handoff(transfer),
            Operation::AcceptHandoff(_, quantity) => self.accept_handoff(*quantity),
            Operation::CancelHandoff(_) => self.cancel_handoff(),
            Operation::Mutate(mutation) => self.mutate_value(mutation),
            Operation::Transact(conditions, mutations) => {
                self.transact_values(conditions, mutations)
            }
            Operation::ResolveConflict(_) => {
                let slot = self.take_slot();
                ensure(self.transaction.get(slot).is_some(), NOT_FOUND)?;
                self.transaction.delete(slot);
                Ok(())
            }
        }
    }

    #[inline(always)]
    fn take_slot(&mut self) -> Slot {
        self.next_slot += 1;
        Slot::declared(self.next_slot - 1)
    }

    fn take_unused_slot(&mut self) -> Verdict<Slot> {
        let slot = self.take_slot();
        ensure(self.transaction.get(slot).is_none(), ALREADY_EXISTS)?;
        Ok(slot)
    }

    #[inline(always)]
    fn read_balance(&mut self, slot: Slot) -> Verdict<Balance> {
        match self.transaction.get(slot) {
            None => Ok(Balance::default()),
            value => decode_row(value, Balance::decode),
        }
    }

    /// Writes `balance` if it keeps the invariants of a stock row.
    #[inline(always)]
    fn write_balance(&mut self, slot: Slot, balance: Balance) -> Verdict {
        ensure(balance.reserved <= balance.quantity, INSUFFICIENT_STOCK)?;
        ensure(balance.quantity <= MAX_QUANTITY, OVERFLOW)?;
        match balance.quantity {
            0 => self.transaction.delete(slot),
            _ => self.transaction.put(slot, balance.encode(&mut [0; _])),
        }
        Ok(())
    }

    /// Adds `delta` to the unreserved stock.
    fn adjust_stock(&mut self, slot: Slot, delta: i64) -> Verdict {
        let mut balance = self.read_balance(slot)?;
        balance.quantity =
            (balance.quantity.checked_add_signed(delta)).ok_or(INSUFFICIENT_STOCK)?;
        self.write_balance(slot, balance)
    }

    #[inline(always)]
    fn withdraw_stock(&mut self, withdrawal: &Withdrawal<'_>) -> Verdict {
        let stock_slot = self.take_slot();
        if withdrawal.reservation.is_some() {
            let slot = self.take_slot();
            let writer = &self.context.writer.name;
            let rest = draw_from_reservation(self.transaction.get(slot), withdrawal, writer)?;
            match (rest.quantity, rest.encode()) {
                (0, _) => self.transaction.delete(slot),
                (_, value) => self.transaction.put(slot, &value),
            }
            self.unreserve_stock(stock_slot, withdrawal.quantity)?;
        }
        self.adjust_stock(stock_slot, -(withdrawal.quantity as i64))
    }

    fn unreserve_stock(&mut self, slot: Slot, quantity: u64) -> Verdict {
        let mut balance = self.read_balance(slot)?;
        balance.reserved = subtract_stock(balance.reserved, quantity)?;
        self.write_balance(slot, balance)
    }

    /// Returns the balance and the last count that the next operation, a count, sees.
    pub fn observe_stock(&mut self) -> Verdict<Observation> {
        let quantity = self.read_balance(Slot::declared(self.next_slot))?.quantity;
        let last_count = self.transaction.get(Slot::declared(self.next_slot + 1));
        let count_id = last_count.map(|input| FieldReader::<false> { input }.read_entry_id());
        Ok(Observation {
            quantity,
            count_id: count_id.transpose()?,
        })
    }

    pub fn count_stock(&mut self, count: &Count<'_>, observation: Observation) -> Verdict {
        ensure(
            self.observe_stock()?.count_id == observation.count_id,
            CONCURRENT_COUNT,
        )?;
        let (stock_slot, count_slot) = (self.take_slot(), self.take_slot());
        self.adjust_stock(
            stock_slot,
            count.counted as i64 - observation.quantity as i64,
        )?;
        let mut value = Vec::new();
        write_entry_id(&mut value, self.context.id);
        self.transaction.put(count_slot, &value);
        Ok(())
    }

    fn reserve_stock(&mut self, reservation: &Reservation<'_>) -> Verdict {
        let name_slot = self.take_unused_slot()?;
        let (slot, stock_slot) = (self.take_slot(), self.take_slot());
        let mut balance = self.read_balance(stock_slot)?;
        balance.reserved = balance.reserved.saturating_add(reservation.quantity);
        self.write_balance(stock_slot, balance)?;
        self.transaction.put(name_slot, &[]);
        self.transaction.put(slot, &reservation.encode());
        Ok(())
    }

    fn release_reservation(&mut self) -> Verdict {
        let (slot, writer) = (self.take_slot(), self.context.writer);
        let reservation = decode_row(self.transaction.get(slot), Reservation::decode)?;
        ensure(
            reservation.holder == writer.name.as_bytes() || writer.is_admin,
            NOT_OWNER,
        )?;
        let (stock_key, quantity) = (
            Table::Stock.encode_key(&reservation.stock.names()),
            reservation.quantity,
        );
        self.transaction.delete(slot);
        let stock_slot = self.transaction.resolve_key(&stock_key);
        self.unreserve_stock(stock_slot, quantity)
    }

    fn change_task(&mut self, change: TaskChange<'_>) -> Verdict {
        let (slot, writer) = (self.take_slot(), self.context.writer);
        let task = decode_row(self.transaction.get(slot), Task::decode)?;
        let writer_name = Some(writer.name.as_bytes());
        let owner = match change {
            TaskChange::Claim if task.owner.is_some() => return Err(ALREADY_CLAIMED),
            TaskChange::Claim => writer_name,
            _ if task.owner != writer_name && !writer.is_admin => return Err(NOT_OWNER),
            TaskChange::Release => None,
            TaskChange::HandOff(recipient) => Some(recipient),
            TaskChange::Complete => {
                self.transaction.delete(slot);
                return Ok(());
            }
        };
        let value = Task { owner, ..task }.encode();
        self.transaction.put(slot, &value);
        Ok(())
    }

    fn offer_handoff(&mut self, transfer: &Transfer<'_>) -> Verdict {
        let slot = self.take_unused_slot()?;
        self.withdraw_stock(&transfer.source)?;
        let _prefetched_destination = self.take_slot();
        let handoff = Handoff {
            source: transfer.source.stock,
            to: transfer.to,
            quantity: transfer.source.quantity,
        };
        self.transaction.put(slot, &handoff.encode());
        Ok(())
    }

    fn accept_handoff(&mut self, quantity: Option<u64>) -> Verdict {
        let slot = self.take_slot();
        let handoff = decode_row(self.transaction.get(slot), Handoff::decode)?;
        let quantity = quantity.unwrap_or(handoff.quantity);
        let lost_quantity = (handoff.quantity.checked_sub(quantity)).ok_or(EXCESS_QUANTITY)?;
        let names = [handoff.to, handoff.source.item, handoff.source.lot];
        let stock_key = Table::Stock.encode_key(&names);
        if lost_quantity > 0 {
            let loss_key = Table::Loss.encode_key(&names);
            let loss_slot = self.transaction.resolve_key(&loss_key);
            let mut loss = self.read_balance(loss_slot)?;
            loss.quantity = MAX_QUANTITY.min(loss.quantity.saturating_add(lost_quantity));
            self.write_balance(loss_slot, loss)?;
        }
        self.close_handoff(slot, &stock_key, quantity)
    }

    fn cancel_handoff(&mut self) -> Verdict {
        let slot = self.take_slot();
        let handoff = decode_row(self.transaction.get(slot), Handoff::decode)?;
        let (stock_key, quantity) = (
            Table::Stock.encode_key(&handoff.source.names()),
            handoff.quantity,
        );
        self.close_handoff(slot, &stock_key, quantity)
    }

    fn close_handoff(&mut self, slot: Slot, stock_key: &[u8], credited_quantity: u64) -> Verdict {
        self.transaction.delete(slot);
        let stock_slot = self.transaction.resolve_key(stock_key);
        self.adjust_stock(stock_slot, credited_quantity as i64)
    }

    fn transact_values(
        &mut self,
        conditions: &[Condition<'_>],
        mutations: &[Mutation<'_>],
    ) -> Verdict {
        for condition in conditions {
            let slot = self.take_slot();
            let is_met = match (self.transaction.get(slot), condition.expected) {
                (Some(value), Some(expected)) => are_values_equal(value, expected),
                (value, expected) => value == expected,
            };
            ensure(is_met, CONDITION_FAILED)?;
        }
        // `overflow` is reported only if no later mutation fails for another reason.
        let mut verdict = Ok(());
        for mutation in mutations {
            match self.mutate_value(mutation) {
                Err(OVERFLOW) => verdict = Err(OVERFLOW),
                result => result?,
            }
        }
        verdict
    }

    fn mutate_value(&mut self, mutation: &Mutation<'_>) -> Verdict {
        let slot = self.take_slot();
        match mutation.change {
            ValueChange::Put(value) => self.transaction.put(slot, value),
            ValueChange::Delete => self.transaction.delete(slot),
            ValueChange::Add(delta) => {
                let counter = self.transaction.get(slot).map_or(Some(0), parse_integer);
                let sum = counter.ok_or(CONDITION_FAILED)?.saturating_add(delta);
                ensure(sum.unsigned_abs() <= MAX_QUANTITY, OVERFLOW)?;
                self.transaction.put(slot, sum.to_string().as_bytes());
            }
        }
        Ok(())
    }
}

#[inline(always)]
fn ensure(condition: bool, reason: Reason) -> Verdict {
    if condition { Ok(()) } else { Err(reason) }
}

fn subtract_stock(available: u64, quantity: u64) -> Verdict<u64> {
    available.checked_sub(quantity).ok_or(INSUFFICIENT_STOCK)
}

/// Decodes a row that must exist. Only these rules write rows, so decoding cannot fail; the rules
/// must not panic, so they reject the operation if it does.
#[inline(always)]
fn decode_row<'a, T>(
    value: Option<&'a [u8]>,
    decode: impl FnOnce(&'a [u8]) -> Result<T, DecodeError>,
) -> Verdict<T> {
    decode(value.ok_or(NOT_FOUND)?).map_err(|_| Reason::MALFORMED)
}
