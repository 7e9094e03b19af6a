//! What each operation reads, checks and writes.
//!
//! [`declare_keys`] and [`Executor::execute`] must agree: an applied operation takes exactly the slots
//! that it declared, in that order, because the next operation of a batch takes the following ones.
//!
//! Versions 1 and 2 of the rules share this code, and are frozen. [`exact`] has versions 3 and 4.
//! Version 1 decodes no recorded fields and creates no
//! revisions, stamps or shipment records, so the code that reads them has no effect there.

mod correction;
mod exact;
mod handoff;
mod import;
pub(crate) mod instance;
mod keys;
mod observe;
pub(crate) mod resolution;
mod shipments;
mod stock;
mod task;
mod value;

use kumo_log::{DecodeError, EntryId};
use kumo_view::{Conflict, Context, Reason, Slot, Transaction};

pub(crate) use self::correction::apply_correction;
pub(crate) use self::exact::{ExactExecutor, preview_exact_correction};
pub use self::import::IMPORT_MARKER_PREFIX;
pub(crate) use self::import::is_marker_key;
pub(crate) use self::instance::{compute_instance_checksum, compute_stock_checksum};
pub(crate) use self::keys::declare_keys;
pub(crate) use self::resolution::{LEGACY_TABLE, Tombstone};
pub(crate) use self::stock::{check_reserved_withdrawal, decode_observed_reservation};
pub(crate) use self::task::is_observed_task;
use crate::MAX_LIST_LENGTH;
use crate::identity::Identity;
use crate::observed::{Fact, Observed};
use crate::operation::{Operation, visit_operations};
use crate::reason::{ALREADY_EXISTS, NOT_FOUND};
use crate::rows::{Reservation, Table};

pub(crate) type Verdict<T = ()> = Result<T, Reason>;

/// Why an operation is executed.
#[derive(Clone, Copy, PartialEq)]
enum Mode {
    Normal,
    /// A client repeats a conflict's movement in the batch that resolves it.
    Repetition,
    /// `conflict.correct` records a conflict's movement, whatever the books have.
    Correction,
}

/// Executes the operations of one entry.
pub(crate) struct Executor<'a> {
    id: EntryId,
    /// The writer's member name.
    writer: &'a [u8],
    is_admin: bool,
    /// Whether `conflict.resolve` leaves a tombstone.
    writes_tombstones: bool,
    is_version_2: bool,
    is_version_3: bool,
    is_version_4: bool,
    /// Whether history says that the entry was applied, so that checks on other items' rows are skipped.
    pub is_known_applied: bool,
    mode: Mode,
    /// In a correction, why the entry was rejected.
    rejection: Option<Reason>,
    pub transaction: &'a mut dyn Transaction,
    /// In a correction, the slots of the keys that the conflict's operation declares.
    resolved_slots: &'a [Slot],
    /// The index of the next declared key.
    pub next_slot: usize,
    /// The number of operations in the conflicts that the entry has corrected.
    corrected_count: usize,
}

/// Runs the operation that [`Executor::visit_resolution`] is at.
pub(crate) type Step<'a, 'b> = &'b mut dyn FnMut(&mut Executor<'a>) -> Verdict;

impl<'a> Executor<'a> {
    #[inline(always)]
    pub fn new(context: &Context<'a>, transaction: &'a mut dyn Transaction) -> Self {
        Self {
            id: context.id,
            writer: context.writer.name.as_bytes(),
            is_admin: context.writer.is_admin,
            writes_tombstones: matches!(
                context.rules_version(),
                kumo_view::PREVIEW_RULES_VERSION | 2..
            ),
            is_version_2: context.rules_version() >= 2,
            is_version_3: context.rules_version() >= 3,
            is_version_4: context.rules_version() >= 4,
            is_known_applied: false,
            mode: Mode::Normal,
            rejection: None,
            transaction,
            resolved_slots: &[],
            next_slot: 0,
            corrected_count: 0,
        }
    }

    /// Returns the executor that corrects `conflict` as its writer.
    fn from_conflict(conflict: &Conflict<'a>, transaction: &'a mut dyn Transaction) -> Self {
        Self {
            id: conflict.id,
            writer: conflict.writer.as_bytes(),
            is_admin: false,
            writes_tombstones: true,
            is_version_2: true,
            is_version_3: false,
            is_version_4: false,
            is_known_applied: false,
            mode: Mode::Correction,
            rejection: None,
            transaction,
            resolved_slots: &[],
            next_slot: 0,
            corrected_count: 0,
        }
    }

    #[inline(always)]
    pub fn execute(&mut self, operation: &Operation<'_>, observed: &Observed<'_>) -> Verdict {
        ensure(observed.get(Fact::UnmatchedInstance).is_none(), NOT_FOUND)?;
        match operation {
            Operation::Receive(stock, quantity) => {
                let slot = self.take_slot();
                self.credit_stock(slot, stock, *quantity, observed)
            }
            Operation::Issue(withdrawal) => self.withdraw_stock(withdrawal, observed),
            Operation::Move(transfer) => {
                self.withdraw_stock(&transfer.source, observed)?;
                let slot = self.take_slot();
                self.credit_stock(
                    slot,
                    &transfer.destination(),
                    transfer.source.quantity,
                    observed,
                )
            }
            Operation::Adjust(stock, delta) => match (self.take_slot(), delta.unsigned_abs()) {
                (slot, quantity) if *delta > 0 => {
                    self.credit_stock(slot, stock, quantity, observed)
                }
                (slot, quantity) => self.debit_stock(slot, stock, quantity, 0, observed),
            },
            Operation::Count(count) => self.count_stock(count, observed),
            Operation::Reserve {
                stock,
                quantity,
                holder,
                ..
            } => self.reserve_stock(Reservation {
                stock: *stock,
                holder: holder.unwrap_or(self.writer),
                quantity: *quantity,
                stamp: 0,
                id: Identity::ZERO,
            }),
            Operation::ReleaseReservation(_) => self.release_reservation(observed),
            Operation::CreateTask { task, site, title } => self.create_task(task, site, title),
            Operation::ChangeTask(name, change) => self.change_task(name, *change, observed),
            Operation::OfferHandoff(name, transfer) => self.offer_handoff(name, transfer, observed),
            Operation::AcceptHandoff(name, acceptance) => {
                self.end_handoff(name, Some(acceptance), observed)
            }
            Operation::CancelHandoff(name) => self.end_handoff(name, None, observed),
            Operation::Mutate(mutation) => self.mutate_value(mutation),
            Operation::Transact(conditions, mutations) => {
                self.transact_values(conditions, mutations)
            }
            Operation::ResolveConflict(id) => self.resolve_conflict(*id),
            Operation::CorrectConflict(id) => self.correct_conflict(*id, observed),
        }
    }

    /// Like [`execute`](Self::execute), for callers off the critical path.
    #[inline(never)]
    pub fn execute_outlined(
        &mut self,
        operation: &Operation<'_>,
        observed: &Observed<'_>,
    ) -> Verdict {
        self.execute(operation, observed)
    }

    /// Calls `visit` with each operation of the entry `bytes`, which resolves the conflicts `resolved_ids`,
    /// and with the step that executes it.
    pub fn visit_resolution(
        &mut self,
        bytes: &[u8],
        resolved_ids: &[EntryId],
        mut visit: impl FnMut(&mut Self, &Operation<'_>, &Observed<'_>, Step<'a, '_>) -> Verdict,
    ) -> Verdict {
        if self.is_version_3 {
            return ExactExecutor::new(self).visit_entry(bytes, visit);
        }
        let (mut rows, mut byte_count) = (Vec::new(), 0);
        for &id in resolved_ids {
            let slot = self.transaction.resolve_key(&Conflict::encode_key(id));
            // The limit bounds the memory. One entry cannot repeat more than that.
            if let Some(row) = self.transaction.get(slot)
                && byte_count < kumo_view::MAX_VALUE_BYTES
            {
                byte_count += row.len();
                rows.push((id, row.to_vec()));
            }
        }
        let mut originals = correction::list_resolved_movements(&rows)?;
        // A list of the maximum length may lack movements.
        let mut repeated_ids: Vec<_> = match originals.len() < MAX_LIST_LENGTH {
            true => originals.iter().map(|original| original.id).collect(),
            false => Vec::new(),
        };
        repeated_ids.dedup();
        visit_operations::<true, Reason>(bytes, |operation, observed| {
            visit(self, operation, observed, &mut |executor| {
                executor.execute_with_resolution(operation, observed, &mut originals)
            })
        })?;
        // A batch that repeats every movement of a conflict agrees with a concurrent correction.
        repeated_ids.retain(|id| originals.iter().all(|original| original.id != *id));
        for id in repeated_ids {
            self.set_decision(id, resolution::Decision::Recorded)?;
        }
        Ok(())
    }

    #[inline(always)]
    fn take_slot(&mut self) -> Slot {
        let index = self.next_slot;
        self.next_slot += 1;
        (self.resolved_slots.get(index).copied()).unwrap_or(Slot::declared(index))
    }

    fn take_unused_slot(&mut self) -> Verdict<Slot> {
        let slot = self.take_slot();
        ensure(self.transaction.get(slot).is_none(), ALREADY_EXISTS)?;
        Ok(slot)
    }

    fn resolve_row(&mut self, table: Table, names: &[&[u8]]) -> Slot {
        self.transaction.resolve_key(&table.encode_key(names))
    }

    fn compute_row_stamp(&self, name: &[u8]) -> u64 {
        match self.is_version_2 {
            true => instance::compute_row_stamp(name, self.id),
            false => 0,
        }
    }
}

#[inline(always)]
fn ensure(condition: bool, reason: Reason) -> Verdict {
    if condition { Ok(()) } else { Err(reason) }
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

#[inline(always)]
fn decode_row_or_default<'a, T: Default>(
    value: Option<&'a [u8]>,
    decode: impl FnOnce(&'a [u8]) -> Result<T, DecodeError>,
) -> Verdict<T> {
    match value {
        None => Ok(T::default()),
        value => decode_row(value, decode),
    }
}
