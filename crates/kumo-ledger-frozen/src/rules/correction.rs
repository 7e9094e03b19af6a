//! What a conflict leaves in the rows, and how it is corrected.

use kumo_log::EntryId;
use kumo_view::{Conflict, KeyList, Reason, Transaction};

use super::import::{MarkerState, find_marker};
use super::resolution::Decision;
use super::{Executor, Mode, Verdict, declare_keys, decode_row, ensure};
use crate::goods::GoodsMovement;
use crate::observed::{Fact, Observed};
use crate::operation::{Operation, count_operations, list_resolved_ids, visit_operations};
use crate::prefix::Prefix;
use crate::reason::OVERFLOW;
use crate::rows::StockKey;
use crate::{Ledger, MAX_LIST_LENGTH, MAX_QUANTITY};

/// A movement of a conflict that the running batch resolves.
pub(super) struct ResolvedMovement<'a> {
    pub id: EntryId,
    operation_type: &'static str,
    movement: GoodsMovement<'a>,
    observed: Observed<'a>,
}

/// Lists the movements of the conflicts in `rows`, each given by its id and its row.
pub(super) fn list_resolved_movements(
    rows: &[(EntryId, Vec<u8>)],
) -> Verdict<Vec<ResolvedMovement<'_>>> {
    let mut movements = Vec::new();
    for (id, row) in rows {
        // A batch can repeat no more movements than this, and a malformed conflict has none to repeat.
        let _ = visit_operations::<true, Reason>(
            decode_conflict(*id, row)?.operation,
            |operation, observed| {
                ensure(movements.len() < MAX_LIST_LENGTH, OVERFLOW)?;
                let movement = GoodsMovement::from_operation(operation, observed);
                movements.extend(movement.map(|movement| ResolvedMovement {
                    id: *id,
                    operation_type: operation.type_name(),
                    movement,
                    observed: *observed,
                }));
                Ok(())
            },
        );
    }
    Ok(movements)
}

/// Runs the operations of `conflict` that moved goods, as its writer and whatever the books have.
pub(crate) fn apply_correction(
    conflict: &Conflict<'_>,
    transaction: &mut dyn Transaction,
) -> Verdict {
    visit_correction(conflict, transaction, |executor, operation, observed| {
        if executor.rejection == Some(Reason::WRITER_REVOKED) {
            executor.record_rejection(operation, observed)?;
        }
        executor.execute_outlined(operation, observed)
    })
}

/// Calls `visit` with each operation that a correction of `conflict` runs, and with its executor.
pub(super) fn visit_correction(
    conflict: &Conflict<'_>,
    transaction: &mut dyn Transaction,
    mut visit: impl FnMut(&mut Executor<'_>, &Operation<'_>, &Observed<'_>) -> Verdict,
) -> Verdict {
    let reason = conflict.outcome.decode(&Ledger).reason();
    let (Some(reason), Some(_)) = (reason, count_operations(conflict.operation)) else {
        return Ok(());
    };
    // Rules version 1 lists a rejected correction, whose goods are those of the conflict that it names.
    if !list_resolved_ids(conflict.operation).is_empty() {
        return Ok(());
    }
    let mut marker_state = MarkerState::Absent;
    visit_operations::<false, Reason>(conflict.operation, |operation, observed| {
        marker_state = marker_state.advance(operation, transaction);
        let has_goods = operation.is_handoff_end()
            || find_marker(operation).is_some()
            || GoodsMovement::from_operation(operation, observed).is_some();
        if !has_goods || marker_state != MarkerState::Absent {
            return Ok(());
        }
        let mut keys = KeyList::default();
        declare_keys(operation, &mut keys);
        let slots: Vec<_> = keys
            .iter()
            .map(|key| transaction.resolve_key(key))
            .collect();
        let mut executor = Executor {
            rejection: Some(reason),
            resolved_slots: &slots,
            ..Executor::from_conflict(conflict, transaction)
        };
        visit(&mut executor, operation, observed)
    })
}

pub(super) fn decode_conflict(id: EntryId, row: &[u8]) -> Verdict<Conflict<'_>> {
    let mut conflict = decode_row(Some(row), |row| {
        Conflict::decode(&Conflict::encode_key(id), row)
    })?;
    // Version 2 cannot read an entry with a prefix.
    if Prefix::is_next(conflict.operation) {
        conflict.operation = &[];
    }
    Ok(conflict)
}

impl Executor<'_> {
    /// Records that the goods of the rejected entry `bytes` have moved. It changes no quantity.
    pub fn record_rejected_entry(&mut self, bytes: &[u8]) -> Verdict {
        let mut marker_state = MarkerState::Absent;
        visit_operations::<false, Reason>(bytes, |operation, observed| {
            marker_state = marker_state.advance(operation, self.transaction);
            match (marker_state, operation) {
                (MarkerState::Absent, _) => self.record_rejection(operation, observed),
                (MarkerState::OtherQuantity, Operation::Receive(stock, _)) => {
                    self.request_recount(stock)
                }
                _ => Ok(()),
            }
        })
    }

    fn record_rejection(&mut self, operation: &Operation<'_>, observed: &Observed<'_>) -> Verdict {
        match operation {
            Operation::Count(count) => self.record_rejected_count(count, observed)?,
            Operation::OfferHandoff(name, transfer) => {
                self.record_rejected_offer(name, transfer)?
            }
            _ => {}
        }
        let Some(movement) = GoodsMovement::from_operation(operation, observed) else {
            return Ok(());
        };
        if let Some(stock) = movement.credited {
            self.record_inflow(&stock, true)?;
        }
        for (stock, fact) in [
            (movement.debited, Fact::SourceCount),
            (movement.credited, Fact::DestinationCount),
        ] {
            if let Some(stock) = stock {
                self.record_rejected_movement(&stock, observed.get_or_zero(fact))?;
            }
        }
        Ok(())
    }

    /// A closed conflict is no error, so that corrections of overlapping groups all apply.
    pub(super) fn correct_conflict(&mut self, id: EntryId, observed: &Observed<'_>) -> Verdict {
        let slot = self.take_slot();
        let Some(row) = self.transaction.get(slot).map(<[u8]>::to_vec) else {
            return self.dispute_resolution(id, observed);
        };
        self.transaction.delete(slot);
        let conflict = decode_conflict(id, &row)?;
        self.corrected_count += count_operations(conflict.operation).unwrap_or(1);
        ensure(self.corrected_count <= MAX_LIST_LENGTH, OVERFLOW)?;
        self.create_tombstone(&conflict, Decision::Recorded)?;
        apply_correction(&conflict, self.transaction)
    }

    /// Runs an operation of a batch in which a client spells out a correction: adjustments that cover what
    /// the books lack, the conflict's movements again, and `conflict.resolve`. The adjustments count as
    /// shortfalls and the movements as the conflict's own, so such batches commute as corrections do.
    pub(super) fn execute_with_resolution(
        &mut self,
        operation: &Operation<'_>,
        observed: &Observed<'_>,
        originals: &mut Vec<ResolvedMovement<'_>>,
    ) -> Verdict {
        let movement = GoodsMovement::from_operation(operation, observed);
        let index = originals.iter().position(|original| {
            Some(original.movement) == movement && original.operation_type == operation.type_name()
        });
        let Some(original) = index.map(|index| originals.remove(index)) else {
            if let Operation::Adjust(stock, delta @ 1..) = operation {
                return self.record_covered_shortfall(
                    stock,
                    delta.unsigned_abs(),
                    observed,
                    originals,
                );
            }
            return self.execute_outlined(operation, observed);
        };
        let mut observed = *observed;
        for fact in [Fact::SourceCount, Fact::DestinationCount, Fact::Shortfall] {
            observed.set(fact, original.observed.get_or_zero(fact));
        }
        let own_id = std::mem::replace(&mut self.id, original.id);
        self.mode = Mode::Repetition;
        let verdict = self.execute_outlined(operation, &observed);
        (self.id, self.mode) = (own_id, Mode::Normal);
        verdict
    }

    /// Runs a positive `stock.adjust`, and records as a shortfall the part that `originals` take out again.
    fn record_covered_shortfall(
        &mut self,
        stock: &StockKey<'_>,
        quantity: u64,
        observed: &Observed<'_>,
        originals: &[ResolvedMovement<'_>],
    ) -> Verdict {
        let slot = self.take_slot();
        let balance = self.read_balance(slot)?;
        let movements = originals.iter().map(|original| original.movement);
        let debits = movements.filter(|movement| movement.debited == Some(*stock));
        let debited_quantity: u64 = debits.map(|movement| movement.quantity).sum();
        let covered_quantity = quantity.min(debited_quantity);
        let missing_quantity =
            debited_quantity.saturating_sub(balance.quantity.saturating_sub(balance.reserved));
        // An inflow that the writer had not seen, such as a concurrent correction of the cause, supplies
        // the surplus. An entry of rules version 1 does not record what its writer saw.
        let observed_revision = observed.get(Fact::Revision);
        let surplus = match observed_revision == Some(balance.revision) {
            true => 0,
            false => covered_quantity.saturating_sub(missing_quantity),
        };
        self.credit_stock(slot, stock, quantity - surplus, observed)?;
        if covered_quantity == 0 {
            return Ok(());
        }
        // The goods may instead have come from a reservation, or from a movement that the client missed.
        let needs_recount = balance.reserved > 0
            || surplus > 0
            || observed_revision.is_some_and(|revision| revision != balance.revision);
        self.update_balance(stock, |balance| {
            balance.shortfall = MAX_QUANTITY.min(balance.shortfall + covered_quantity - surplus);
            balance.needs_recount |= needs_recount;
        })
    }
}
