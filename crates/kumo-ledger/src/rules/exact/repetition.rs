//! Batches in which a client spells out a correction: `conflict.resolve`, adjustments that cover what the
//! books lack, and the conflict's movements again.

use std::collections::BTreeMap;

use kumo_log::EntryId;
use kumo_view::Reason;

use super::decision::decode_conflict;
use super::rejection::list_changes;
use super::stock::Direction;
use super::{ExactExecutor, Report};
use crate::application::contains_operation;
use crate::goods::GoodsMovement;
use crate::identity::Identity;
use crate::observed::{Fact, Observed};
use crate::operation::{Operation, count_operations, list_resolved_ids, visit_operations};
use crate::prefix::Prefix;
use crate::reason::OVERFLOW;
use crate::rows::{Route, StockKey};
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
    /// The rows of the batch's other movements.
    other_rows: Vec<StockKey<'a>>,
    /// Whether those may replace a legacy movement, which does not show the counts that it preceded.
    has_legacy_original: bool,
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
        let mut index = 0;
        visit_operations::<false, Reason>(bytes, |operation, _| {
            if let Some(content) = Content::from_operation(operation) {
                if let Some(position) = unmatched
                    .iter()
                    .position(|original| original.content == content)
                {
                    repetitions
                        .originals
                        .insert(index, unmatched.remove(position));
                } else if let Some(movement) = content.movement {
                    repetitions
                        .other_rows
                        .extend(movement.debited.into_iter().chain(movement.credited));
                }
            }
            index += 1;
            Ok(())
        })?;
        repetitions.has_legacy_original = unmatched
            .iter()
            .any(|original| original.get_report().is_legacy());
        Ok(repetitions)
    }

    pub fn is_repeated(&self, id: Identity) -> bool {
        self.originals.values().any(|original| original.id == id)
    }

    pub fn has_other_movement(&self, stock: &StockKey<'_>) -> bool {
        self.other_rows
            .iter()
            .any(|other| other.names() == stock.names())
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
        if repetitions.has_legacy_original {
            for (stock, ..) in list_changes(operation, report) {
                self.request_recount(&stock)?;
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
