//! Batches in which a client spells out a correction: `conflict.resolve`, adjustments that cover what the
//! books lack, and the conflict's movements again.

use std::collections::BTreeMap;

use kumo_log::EntryId;
use kumo_view::Reason;

use super::decision::decode_conflict;
use super::stock::Direction;
use super::{ExactExecutor, Report};
use crate::application::contains_operation;
use crate::goods::GoodsMovement;
use crate::identity::Identity;
use crate::observed::{Fact, Observed};
use crate::operation::{Operation, count_operations, list_resolved_ids, visit_operations};
use crate::prefix::Prefix;
use crate::reason::OVERFLOW;
use crate::rows::{Route, StockKey, StockRow};
use crate::rules::{Mode, Verdict, ensure};
use crate::{MAX_LIST_LENGTH, MAX_QUANTITY};

/// The fields by which a repeated movement is recognized.
#[derive(PartialEq)]
struct Content<'a> {
    operation_type: &'static str,
    movement: Option<GoodsMovement<'a>>,
    /// The name, the route and the accepted quantity.
    handoff: Option<(&'a [u8], Option<Route<'a>>, Option<u64>)>,
}

impl<'a> Content<'a> {
    fn from_operation(operation: &Operation<'a>) -> Option<Self> {
        let movement = GoodsMovement::from_operation(operation, Observed::EMPTY);
        let handoff = match *operation {
            Operation::OfferHandoff(name, transfer) => Some((name, Some(transfer.route()), None)),
            Operation::AcceptHandoff(name, acceptance) => {
                Some((name, acceptance.route, acceptance.quantity))
            }
            Operation::CancelHandoff(name) => Some((name, None, None)),
            _ => None,
        };
        (movement.is_some() || handoff.is_some()).then(|| Self {
            operation_type: operation.type_name(),
            movement,
            handoff,
        })
    }
}

/// A movement of a conflict that the batch resolves.
struct Original<'a> {
    entry_id: EntryId,
    id: Identity,
    content: Content<'a>,
    observed: Observed<'a>,
}

impl Original<'_> {
    fn get_report(&self) -> Report<'_> {
        Report {
            id: self.id,
            observed: &self.observed,
            mode: Mode::Repetition,
        }
    }
}

#[derive(Default)]
pub(super) struct Repetitions<'a> {
    /// By the index of the batch's operation that repeats it.
    originals: BTreeMap<usize, Original<'a>>,
    /// Whether the batch also counts or moves other goods. Its movements may then be at any time before or after a count.
    is_inexact: bool,
}

impl<'a> Repetitions<'a> {
    /// Matches the operations of the entry `bytes` with those in the `conflict_rows` that it resolves.
    pub fn match_operations(
        bytes: &'a [u8],
        conflict_rows: &'a [(EntryId, Vec<u8>)],
    ) -> Verdict<Self> {
        let (mut unmatched, mut repetitions) = (Vec::new(), Self::default());
        if conflict_rows.is_empty() {
            return Ok(repetitions);
        }
        for &(entry_id, ref row) in conflict_rows {
            let Some(conflict) = decode_conflict(entry_id, row)? else {
                continue;
            };
            let ((prefix, _), mut index) = (Prefix::split_entry(conflict.operation)?, 0);
            visit_operations::<false, Reason>(conflict.operation, |operation, &observed| {
                let id = prefix.compute_identity(entry_id, index);
                index += 1;
                unmatched.extend(Content::from_operation(operation).map(|content| Original {
                    entry_id,
                    id,
                    content,
                    observed,
                }));
                ensure(unmatched.len() <= MAX_LIST_LENGTH, OVERFLOW)
            })?;
        }
        let (has_movements, mut index, mut has_adjustment) = (!unmatched.is_empty(), 0, false);
        visit_operations::<false, Reason>(bytes, |operation, observed| {
            let content = Content::from_operation(operation);
            let get_instance = |observed: &Observed<'_>| {
                observed
                    .state?
                    .instance
                    .filter(|_| operation.is_handoff_end())
            };
            let position = unmatched.iter().position(|original| {
                let instances = get_instance(&original.observed).zip(get_instance(observed));
                content.as_ref() == Some(&original.content)
                    && instances.is_none_or(|(first, second)| first == second)
            });
            match (position, operation) {
                (Some(position), _) => drop(
                    repetitions
                        .originals
                        .insert(index, unmatched.remove(position)),
                ),
                (None, Operation::Adjust(_, 0..)) => has_adjustment = true,
                (None, _) => repetitions.is_inexact |= has_movements && operation.reports_goods(),
            }
            index += 1;
            Ok(())
        })?;
        repetitions.is_inexact |= has_adjustment && !unmatched.is_empty();
        Ok(repetitions)
    }

    pub fn is_repeated(&self, id: Identity) -> bool {
        self.originals.values().any(|original| original.id == id)
    }
}

impl ExactExecutor<'_, '_> {
    /// Returns the rows of the conflicts whose movements the entry `bytes` may repeat.
    pub(super) fn read_resolved_conflicts(
        &mut self,
        bytes: &[u8],
    ) -> Verdict<Vec<(EntryId, Vec<u8>)>> {
        let (ids, mut rows, mut byte_count) = (list_resolved_ids(bytes), Vec::new(), 0);
        if !ids.is_empty()
            && count_operations(bytes).is_some()
            && contains_operation(bytes, |operation| operation.reports_goods())
        {
            for id in ids {
                if let Some(row) = self.read_conflict_row(id) {
                    byte_count += row.len();
                    ensure(byte_count <= kumo_view::MAX_VALUE_BYTES, OVERFLOW)?;
                    rows.push((id, row));
                }
            }
        }
        Ok(rows)
    }

    /// Runs the movement at `index` of its entry.
    pub(super) fn move_goods_in_entry(
        &mut self,
        operation: &Operation<'_>,
        report: Report<'_>,
        index: usize,
        repetitions: &Repetitions<'_>,
    ) -> Verdict {
        if repetitions.is_inexact {
            let original = repetitions.originals.get(&index).map(Original::get_report);
            for report in [report].into_iter().chain(original) {
                self.update_reported_rows(operation, report, StockRow::request_recount)?;
            }
        }
        match (repetitions.originals.get(&index), operation) {
            (Some(original), _) => self.repeat_movement(operation, original),
            (None, &Operation::Adjust(stock, delta @ 0..)) => {
                self.cover_repetitions(&stock, delta.unsigned_abs(), report, repetitions)
            }
            (None, _) => self.move_goods(operation, report),
        }
    }

    /// The goods moved when the conflict was written, so `operation` runs with what that writer saw.
    fn repeat_movement(&mut self, operation: &Operation<'_>, original: &Original<'_>) -> Verdict {
        // Unlike the conflict, a repetition has no guarantee that reserved goods are on hand.
        let mut observed = original.observed;
        observed.set(Fact::Shortage, 1);
        let report = Report {
            observed: &observed,
            ..original.get_report()
        };
        self.mark_rows_corrected(operation, report)?;
        let own_id = std::mem::replace(&mut self.base.id, original.entry_id);
        let verdict = self.move_goods(operation, report);
        self.base.id = own_id;
        verdict
    }

    /// Runs a positive `stock.adjust`. The part that repeated movements take out again is a shortfall.
    fn cover_repetitions(
        &mut self,
        stock: &StockKey<'_>,
        quantity: u64,
        report: Report<'_>,
        repetitions: &Repetitions<'_>,
    ) -> Verdict {
        let (row, mut repeated_quantity, mut debited_quantity) = (self.read_stock(stock)?, 0, 0);
        for original in repetitions.originals.values() {
            if let Some(movement) = original
                .content
                .movement
                .filter(|movement| movement.debited == Some(*stock))
            {
                repeated_quantity += movement.quantity;
                if self.get_observed_counts(stock, Direction::Outflow, original.get_report())?
                    == row.history.counts
                {
                    debited_quantity += movement.quantity;
                }
            }
        }
        let unreserved_quantity = row.get_unreserved_quantity();
        let is_row_unchanged = report
            .observed
            .state
            .is_some_and(|state| state.unreserved_quantity == unreserved_quantity);
        let shortfall = quantity.min(match is_row_unchanged {
            true => debited_quantity,
            false => debited_quantity.saturating_sub(unreserved_quantity),
        });
        self.credit_stock(
            stock,
            quantity.saturating_sub(repeated_quantity) + shortfall,
            report,
        )?;
        if repeated_quantity == 0 {
            return Ok(());
        }
        self.update_stock(stock, |row| {
            row.balance.shortfall = MAX_QUANTITY.min(row.balance.shortfall + shortfall);
            row.request_recount();
        })
    }
}
