//! Rules versions 3 and 4, which identify exactly what each writer saw. `journal/ledger/ledger-rules-3.md` has the
//! design, and `journal/ledger/ledger-rules-4.md` the differences.
//!
//! Their invariant: a stock row equals its shelf, is named by an open conflict, or has `needs_recount`.
//! A **legacy** operation was written under an earlier version, and has no [`ObservedState`].

mod closing;
mod content;
mod count;
mod decision;
mod duplicate;
mod import;
mod legacy;
mod near_match;
mod observe;
mod offer;
mod reassignment;
mod refusal;
mod rejection;
mod repetition;
mod reservation;
mod stock;

use std::collections::BTreeSet;

use kumo_log::codec;
use kumo_view::{KeyList, Reason, RequestPart, Slot};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub(crate) use self::decision::preview_exact_correction;
use self::import::ImportTracker;
use self::repetition::Repetitions;
use super::{Executor, Mode, Step, Verdict, declare_keys, decode_row, ensure};
use crate::MAX_NAMED_VALUE_BYTES;
use crate::entry_keys::{list_entry_keys, may_exceed_value_limit};
use crate::identity::Identity;
use crate::observed::{Fact, Observed};
use crate::operation::{Operation, visit_operations};
use crate::prefix::{ObservedState, Prefix};
use crate::reason::{NOT_FOUND, OVERFLOW};
use crate::rows::{StockRow, Table, Task};

/// Executes operations under rules version 3.
pub(crate) struct ExactExecutor<'a, 'b> {
    /// Has the entry and the transaction, and runs what no version has changed.
    base: &'b mut Executor<'a>,
    /// Whether recounts are requested only by a later correction, so that a stolen key cannot request any.
    defers_recounts: bool,
}

/// One operation's identity and observations, and why it is executed.
#[derive(Clone, Copy)]
struct Report<'a> {
    id: Identity,
    observed: &'a Observed<'a>,
    mode: Mode,
}

impl<'a> Report<'a> {
    fn is_legacy(&self) -> bool {
        self.observed.state.is_none()
    }

    /// Offers and early receipts are matched at their own positions, so that the order of corrections has no
    /// effect.
    fn may_match_receipts(&self) -> bool {
        self.mode != Mode::Correction
    }

    /// Returns the name in the offer that the writer saw under `name`, which may be an alias.
    fn get_offer_name(&self, name: &'a [u8]) -> &'a [u8] {
        let is_valid = |name: &&[u8]| {
            (1..=crate::MAX_NAME_BYTES).contains(&name.len()) && str::from_utf8(name).is_ok()
        };
        Some(self.get_state().names)
            .filter(is_valid)
            .unwrap_or(name)
    }

    fn get_state(&self) -> ObservedState<'a> {
        self.observed.state.unwrap_or(ObservedState {
            history: Identity::UNKNOWN,
            ..ObservedState::default()
        })
    }
}

impl<'a, 'b> ExactExecutor<'a, 'b> {
    pub fn new(base: &'b mut Executor<'a>) -> Self {
        Self {
            base,
            defers_recounts: false,
        }
    }

    /// Calls `visit` with each operation of the entry `bytes`, and with the step that executes it.
    pub fn visit_entry(
        &mut self,
        bytes: &[u8],
        mut visit: impl FnMut(&mut Executor<'a>, &Operation<'_>, &Observed<'_>, Step<'a, '_>) -> Verdict,
    ) -> Verdict {
        let (prefix, _) = Prefix::split_entry(bytes)?;
        ensure(self.check_request(prefix.request, true)?, Reason::DUPLICATE)?;
        self.check_value_bytes(bytes)?;
        let is_first_attempt = self.check_attempt(prefix.request, false)?;
        let conflict_rows = self.read_resolved_conflicts(bytes)?;
        let repetitions = Repetitions::match_operations(bytes, &conflict_rows)?;
        let (mut index, mut keys, mut imports) = (0, KeyList::default(), ImportTracker::default());
        visit_operations::<true, Reason>(bytes, |operation, observed| {
            let id = prefix.compute_identity(self.base.id, index);
            let mut observed = *observed;
            observed.matches_any_instance =
                prefix.request.is_none() && self.may_mean_any_instance(&observed);
            let observed = &observed;
            let report = Report {
                id,
                observed,
                mode: Mode::Normal,
            };
            self.base.next_slot = keys.len();
            let imported_row = imports.find_imported_row(operation);
            if prefix.request.is_some() {
                self.record_requested_end(report);
            }
            visit(self.base, operation, observed, &mut |base| {
                let mut executor = ExactExecutor::new(base);
                if let Some(stock) = &imported_row {
                    executor.begin_import(stock, report)?;
                }
                executor.execute_in_entry(operation, report, index, &repetitions)?;
                // A count since the rejected attempt may include these goods.
                if !is_first_attempt {
                    executor.update_reported_rows(operation, report, StockRow::request_recount)?;
                }
                Ok(())
            })?;
            declare_keys(operation, &mut keys);
            index += 1;
            Ok(())
        })
    }

    /// Version 1 records no instance either, but its writer saw one unless it saw the entry rejected. That
    /// is not known to a stock card, for which an applied entry's result is the same.
    fn may_mean_any_instance(&self, observed: &Observed<'_>) -> bool {
        self.base.is_version_4
            && observed.state.is_none()
            && observed.get(Fact::Instance).is_none()
            && (self.base.is_known_applied || self.base.transaction.is_rejected_by_writer())
    }

    /// Runs the operation at `index` of its entry. The next slot must be the first that it declares.
    fn execute_in_entry(
        &mut self,
        operation: &Operation<'_>,
        report: Report<'_>,
        index: usize,
        repetitions: &Repetitions<'_>,
    ) -> Verdict {
        match *operation {
            Operation::Count(ref count) => self.count_stock(count, report),
            _ if report.observed.get(Fact::UnmatchedInstance).is_some() => Err(NOT_FOUND),
            Operation::Reserve {
                stock,
                quantity,
                holder,
                ..
            } => self.reserve_stock(stock, quantity, holder, report),
            Operation::ReleaseReservation(name) => self.release_reservation(name, report),
            Operation::CreateTask { site, title, .. } if !report.is_legacy() => {
                let slot = self.base.take_unused_slot()?;
                let task = Task {
                    site,
                    title,
                    owner: None,
                    stamp: 0,
                    id: report.id,
                };
                self.base.transaction.put(slot, &task.encode());
                Ok(())
            }
            Operation::CreateTask { .. }
            | Operation::ChangeTask(..)
            | Operation::Mutate(_)
            | Operation::Transact(..) => self.base.execute_outlined(operation, report.observed),
            Operation::ResolveConflict(id) => self.resolve_conflict(id, repetitions),
            Operation::CorrectConflict(id) => self.correct_conflict(id, report),
            _ => self.move_goods_in_entry(operation, report, index, repetitions),
        }
    }

    /// Runs `operation` if it moves goods.
    fn move_goods(&mut self, operation: &Operation<'_>, report: Report<'_>) -> Verdict {
        match *operation {
            Operation::Receive(stock, quantity) => self.credit_stock(&stock, quantity, report),
            Operation::Issue(withdrawal) => self.issue_stock(&withdrawal, report),
            Operation::Move(transfer) => {
                self.withdraw_stock(&transfer.source, report)?;
                self.credit_stock(&transfer.destination(), transfer.source.quantity, report)
            }
            Operation::Adjust(stock, delta @ 0..) => {
                self.credit_stock(&stock, delta.unsigned_abs(), report)
            }
            Operation::Adjust(stock, delta) => {
                self.debit_unreserved_stock(&stock, delta.unsigned_abs(), report)
            }
            Operation::OfferHandoff(name, transfer) => self.offer_handoff(name, &transfer, report),
            Operation::AcceptHandoff(name, acceptance) => {
                self.end_handoff(name, Some(acceptance), report)
            }
            Operation::CancelHandoff(name) => self.end_handoff(name, None, report),
            _ => Ok(()),
        }
    }

    /// Bounds the stored values that the entry `bytes` names, which every node holds in memory together.
    fn check_value_bytes(&mut self, bytes: &[u8]) -> Verdict {
        if self.base.is_known_applied || !may_exceed_value_limit(bytes) {
            return Ok(());
        }
        let (keys, mut byte_count) = (list_entry_keys(bytes), 0);
        for key in BTreeSet::from_iter(keys.iter().filter(|key| key[0] == Table::Value as u8)) {
            let slot = self.base.transaction.resolve_key(key);
            byte_count += self.base.transaction.get(slot).map_or(0, <[u8]>::len);
            ensure(byte_count <= MAX_NAMED_VALUE_BYTES, OVERFLOW)?;
        }
        Ok(())
    }

    /// Returns whether `request` is new, and stores it if `is_recorded`. One row has the bits of 64 indexes.
    fn check_request(&mut self, request: Option<RequestPart>, is_recorded: bool) -> Verdict<bool> {
        let Some(RequestPart {
            request_hash,
            index,
        }) = request
        else {
            return Ok(true);
        };
        let id = Identity::from_value(&(self.base.writer, request_hash, index / 64));
        let slot = self.resolve_record(Table::Request, id);
        let (mask, bit) = (
            self.read_record::<u64>(slot)?.unwrap_or(0),
            1 << (index % 64),
        );
        if is_recorded {
            self.write_record(slot, &(mask | bit));
        }
        Ok(mask & bit == 0)
    }

    /// Like [`check_request`](Self::check_request), for the entries that were rejected and are no conflict.
    /// Their rows use the bitwise complement of the request hash.
    fn check_attempt(&mut self, request: Option<RequestPart>, is_recorded: bool) -> Verdict<bool> {
        let attempt = request.map(|request| RequestPart {
            request_hash: request.request_hash.map(|byte| !byte),
            ..request
        });
        self.check_request(attempt, is_recorded)
    }

    fn resolve_record(&mut self, table: Table, id: Identity) -> Slot {
        (self.base.transaction).resolve_key(&[&[table as u8][..], &id.to_bytes()].concat())
    }

    fn read_record<T: DeserializeOwned>(&mut self, slot: Slot) -> Verdict<Option<T>> {
        let decode_record = |row| decode_row(Some(row), |row| codec::decode("ledger record", row));
        self.base
            .transaction
            .get(slot)
            .map(decode_record)
            .transpose()
    }

    fn write_record(&mut self, slot: Slot, record: &impl Serialize) {
        self.base.transaction.put(slot, &codec::encode(record));
    }
}
