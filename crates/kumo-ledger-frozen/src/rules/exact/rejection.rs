//! What a rejected entry leaves in the rows. It changes no quantity.

use kumo_log::codec;
use kumo_view::Reason;

use super::decision::StockKeys;
use super::import::ImportTracker;
use super::stock::Direction;
use super::{ExactExecutor, Report};
use crate::application::contains_operation;
use crate::goods::GoodsMovement;
use crate::operation::{Operation, visit_operations};
use crate::prefix::Prefix;
use crate::rows::{OfferState, StockKey};
use crate::rules::import::MarkerState;
use crate::rules::{Mode, Verdict};

/// Lists the rows that `operation` changes, each with the direction and the quantity.
pub(super) fn list_changes<'a>(
    operation: &Operation<'a>,
    report: Report<'a>,
) -> Vec<(StockKey<'a>, Direction, u64)> {
    let Some(movement) = GoodsMovement::from_operation(operation, report.observed) else {
        return Vec::new();
    };
    let sides = [
        (movement.debited, Direction::Outflow),
        (movement.credited, Direction::Inflow),
    ];
    Vec::from_iter(
        sides
            .into_iter()
            .filter_map(|(stock, direction)| Some((stock?, direction, movement.quantity))),
    )
}

impl ExactExecutor<'_, '_> {
    /// Calls `visit` with each operation of the executor's entry, which has the well-formed `bytes`.
    pub(super) fn visit_reports(
        &mut self,
        bytes: &[u8],
        mode: Mode,
        mut visit: impl FnMut(&mut Self, &Operation<'_>, Report<'_>) -> Verdict,
    ) -> Verdict {
        let ((prefix, _), mut index) = (Prefix::split_entry(bytes)?, 0);
        visit_operations::<false, Reason>(bytes, |operation, observed| {
            let id = prefix.compute_identity(self.base.id, index);
            index += 1;
            visit(self, operation, Report { id, observed, mode })
        })
    }

    /// Records the entry `bytes`, which its writer saw applied. Returns whether it is a conflict.
    pub fn record_rejection(&mut self, bytes: &[u8], reason: Reason) -> Verdict<bool> {
        self.defers_recounts = reason == Reason::WRITER_REVOKED;
        let has_decision = contains_operation(bytes, |operation| operation.is_decision());
        // A revoked writer's decision requests its recounts once a member corrects it.
        let is_conflict = !has_decision
            || (self.defers_recounts
                && contains_operation(bytes, |operation| {
                    !matches!(operation, Operation::CorrectConflict(_))
                }));
        // An entry that is neither applied nor a conflict may be written again.
        let request = Prefix::split_entry(bytes)?.0.request;
        if !self.check_request(request, is_conflict)? {
            // No decision follows a duplicate.
            self.defers_recounts = false;
            self.visit_reports(bytes, Mode::Normal, Self::record_duplicate)?;
            return Ok(false);
        }
        let is_first_attempt = self.check_attempt(request, !is_conflict)?;
        let offer_state = if has_decision {
            OfferState::Discarded
        } else {
            OfferState::Conflict
        };
        let (mut marker_state, mut imports) = (MarkerState::Absent, ImportTracker::default());
        self.visit_reports(bytes, Mode::Normal, |executor, operation, report| {
            marker_state = marker_state.advance(operation, executor.base.transaction);
            if let Some(stock) = imports.find_imported_row(operation)
                && marker_state == MarkerState::Absent
                && !executor.read_stock(&stock)?.history.has_import
            {
                executor.begin_import(&stock, report)?;
            }
            if request.is_some() {
                executor.record_requested_end(report);
            }
            if has_decision {
                executor.record_dropped_step(operation, report)?;
            }
            match *operation {
                Operation::Count(ref count) => executor.record_rejected_count(count, report)?,
                Operation::Receive(stock, _) if marker_state == MarkerState::OtherQuantity => {
                    executor.request_recount(&stock)?
                }
                Operation::OfferHandoff(name, transfer) => {
                    executor.record_rejected_offer(
                        executor.build_offer(name, &transfer, report),
                        offer_state,
                        report,
                    )?;
                }
                Operation::AcceptHandoff(name, acceptance) => {
                    executor.record_rejected_end(name, Some(acceptance), report)?
                }
                Operation::CancelHandoff(name) => {
                    executor.record_rejected_end(name, None, report)?
                }
                Operation::CorrectConflict(id) => {
                    ExactExecutor::new(executor.base).dispute_resolution(id, report)?
                }
                // The entry that a revoked writer resolves may be applied, and then no conflict names its rows.
                Operation::ResolveConflict(id)
                    if is_conflict && executor.read_conflict_row(id).is_none() =>
                {
                    ExactExecutor::new(executor.base)
                        .record_rejected_resolution(operation, report)?
                }
                _ => {}
            }
            for (stock, direction, quantity) in list_changes(operation, report) {
                executor.record_rejected_movement(&stock, direction, quantity, report)?;
            }
            Ok(())
        })?;
        if !is_conflict || !is_first_attempt {
            let keys = self.list_stock_keys(bytes)?;
            self.request_recounts(&keys)?;
        }
        if !is_conflict {
            self.visit_reports(bytes, Mode::Normal, Self::record_rejected_resolution)?;
        }
        Ok(is_conflict || self.resolves_unknown_entry(bytes)?)
    }

    /// Whether a legacy `conflict.resolve` in `bytes` names an entry that may be applied. No row has that
    /// entry's goods, so only a conflict can show that its writer wanted them discarded.
    fn resolves_unknown_entry(&mut self, bytes: &[u8]) -> Verdict<bool> {
        let mut is_unknown = false;
        self.visit_reports(bytes, Mode::Normal, |executor, operation, report| {
            if let Operation::ResolveConflict(id) = *operation
                && report.is_legacy()
            {
                is_unknown |= executor.read_conflict_row(id).is_none()
                    && executor.base.read_tombstone(id)?.is_none();
            }
            Ok(())
        })?;
        Ok(is_unknown)
    }

    /// The writer of a rejected `conflict.resolve` may have entered the movements separately, or knew that
    /// the goods did not move. The entry that it names may even be applied in this order.
    pub(super) fn record_rejected_resolution(
        &mut self,
        operation: &Operation<'_>,
        report: Report<'_>,
    ) -> Verdict {
        let Operation::ResolveConflict(id) = *operation else {
            return Ok(());
        };
        let keys = match report.observed.state {
            Some(state) => {
                codec::decode::<StockKeys>("stock keys", state.names).unwrap_or_default()
            }
            None => self.find_conflict_keys(id)?,
        };
        self.count_decided_rows(&keys)?;
        self.request_recounts(&keys)
    }
}
