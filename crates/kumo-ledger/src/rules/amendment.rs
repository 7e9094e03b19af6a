//! Amendments, which replace the figures of one line of an entry and post only the difference.

use kumo_log::{EntryId, codec};

use super::decision::Repost;
use super::{Executor, quote_name};
use crate::operation::{
    Action, Amendment, Decision, DecisionKind, EARLIER_RULES_PERIOD, Movement, MovementKind,
    MovementOptions, Observed, ObservedDecisions, Operation, Posting, Target, TargetLine,
    visit_operations,
};
use crate::reason::{NOT_FOUND, VOID_ENTRY_PROBLEM};
use crate::rows::{AmendedLine, DecisionRow, LineRecord, RecountCauses, TransitLine, WriterPeriod};

impl Executor<'_> {
    /// If the target `is_open_conflict`, the amendment changes only what a correction will post.
    pub(super) fn execute_amendment(
        &mut self,
        decision: &Decision<'_>,
        amendment: &Amendment<'_>,
        observed: &Observed,
        is_open_conflict: bool,
    ) {
        let id = decision.id;
        let slot = self.transaction.resolve_key(&DecisionRow::encode_key(id));
        let old_row = self.read_decision_row(slot);
        let lacks_decisions = DecisionRow::may_lack_decisions(old_row.as_ref());
        let (mut row, mut target) = (old_row.unwrap_or_default(), decision.target.clone());
        let line = target.as_mut().and_then(|target| {
            target.apply_amendments(&row.amended_lines);
            target.find_line(amendment)
        });
        let Some((target, line)) = target.zip(line) else {
            return self.reject(NOT_FOUND, || {
                let [item, lot] = [amendment.item, amendment.lot].map(quote_name);
                format!("entry {id} has no single line of {item} with the lot {lot}; give its `site`, `item` and `lot`")
            });
        };
        let TargetLine {
            operation_index,
            line_index,
            movement: mut old,
        } = line;
        if let Some(quantity) =
            self.find_forgotten_quantity(&target, &row, observed, is_open_conflict)
        {
            let line = &mut old.lines[0];
            line.quantity = quantity;
            if !matches!(old.kind, MovementKind::Receipt(_)) {
                line.expected = quantity;
            }
        }
        let (mut new, indexes) = (
            amendment.build_movement(&old),
            [operation_index, line_index],
        );
        if let (Some(quantity), None) = (amendment.quantity, amendment.expected)
            && matches!(old.kind, MovementKind::Receipt(_))
            && let Some(expected) = self.find_early_expected(id, indexes, &old, quantity)
        {
            new.lines[0].expected = expected;
        }
        self.check_amendment(amendment, &old);
        // A lower quantity makes a receipt book a loss.
        if new.lines[0].quantity < old.lines[0].quantity {
            self.check_movement_sites(&new);
        }
        if row.is_void {
            self.reject(NOT_FOUND, || format!("entry {id} {VOID_ENTRY_PROBLEM}"));
        }
        let writer_period = self.describe_target_period(id, &target, observed, is_open_conflict);
        let [old_line, new_line] = [&old, &new].map(|movement| movement.lines[0]);
        let is_omitted = row.omitted_indexes.contains(&(operation_index as u64));
        // Its writer has missed an amendment to another quantity.
        let may_have_missed_amendment = self.has_rules_6()
            && (row.amended_lines.iter()).any(|line| line.indexes == indexes)
            && ObservedDecisions::from_observed(observed)
                .is_some_and(|observed| observed.decision_count != row.decision_count);
        let is_contradiction = old_line.quantity != new_line.quantity
            && (observed.counter != Some(old_line.quantity) || may_have_missed_amendment);
        let is_valid = !self.is_rejected() && !row.is_void && !is_omitted;
        let repost = Repost {
            sign: i64::from(is_valid && !is_open_conflict),
            is_void: amendment.quantity.is_some(),
            flags_every_row: row.is_void
                || is_omitted
                || is_contradiction
                || writer_period.period == EARLIER_RULES_PERIOD
                || (writer_period.is_outdated && !is_open_conflict && lacks_decisions),
            ..Repost::new(decision, writer_period, operation_index)
        };
        // Nothing else may contradict a return of the goods of a reversed delivery.
        let may_be_void = row.is_void
            || (writer_period.is_outdated && !is_open_conflict && row.decision_count == 0);
        if may_be_void && self.has_rules_6() && matches!(old.kind, MovementKind::Receipt(_)) {
            self.flag_route(&old, RecountCauses::DECISION);
        }
        let mut line_records = Vec::new();
        if repost.sign != 0 {
            line_records = self.post_transit_difference(id, &old, &new);
            if new_line.quantity > new_line.expected && old_line.quantity <= old_line.expected {
                self.flag_route(&new, RecountCauses::EXCESS_GOODS);
            }
        }
        let version = self.context.rules_version();
        let operation = &target.operations[operation_index];
        for (old_posting, new_posting) in old.postings().zip(new.postings()) {
            let difference = Posting {
                nominal_delta: new_posting.nominal_delta - old_posting.nominal_delta,
                delta: new_posting.delta - old_posting.delta,
                ..old_posting
            };
            let loss = new.compute_loss(&new_line, version) - old.compute_loss(&old_line, version);
            if repost.sign != 0 && new_posting.nominal_delta < old_posting.nominal_delta.min(0) {
                self.repost_reservation(
                    &old,
                    &operation.observed,
                    difference.key,
                    difference.nominal_delta,
                );
                self.withdraw_difference(difference, &new, operation, writer_period);
            }
            if is_valid && !old.options.follows_counts() {
                self.update_stock(difference.key, &mut |this, row| {
                    if (row.last_count).may_end_exemption([old_posting.delta, new_posting.delta]) {
                        row.add_causes(RecountCauses::DECISION, this.context.id);
                    }
                });
            }
            // For a line of 0, no writer has checked that the row has a count which can include it.
            if is_valid
                && self.has_rules_6()
                && old_posting.nominal_delta == 0
                && new_posting.delta != new_posting.nominal_delta
            {
                self.flag_stock(difference.key, RecountCauses::DECISION);
            }
            if difference.nominal_delta != 0 {
                self.check_repost_order(&[old_posting, new_posting], &old, operation, repost);
            }
            let delta = self.repost_stock(difference, repost);
            if repost.sign != 0 && difference.nominal_delta > 0 {
                self.repost_reservation(
                    &old,
                    &operation.observed,
                    difference.key,
                    difference.nominal_delta,
                );
            }
            if is_valid && (difference.nominal_delta != 0 || loss != 0) {
                let deltas = [difference.nominal_delta, delta];
                let is_reduction = new_line.quantity < old_line.quantity;
                self.record_repost(difference.key, repost, deltas, loss, is_reduction);
            }
        }
        if !self.is_rejected() {
            row.set_amended_line(AmendedLine {
                indexes,
                quantity: new_line.quantity,
                expected: new_line.expected,
            });
            row.period = match is_open_conflict {
                true => i64::MAX,
                false => self.period,
            };
            row.decision_count += 1;
            self.transaction.put(slot, &codec::encode(&row));
        }
        if repost.sign != 0 {
            self.record_amendment(
                (id, indexes),
                (amendment, observed),
                operation,
                [&old, &new],
                &line_records,
            );
        }
    }

    /// Returns the quantity that the writer of an amendment saw, if the view has forgotten the decisions on `target`
    /// that left it. `row` is what the view has.
    fn find_forgotten_quantity(
        &self,
        target: &Target<'_>,
        row: &DecisionRow,
        observed: &Observed,
        is_open_conflict: bool,
    ) -> Option<u64> {
        let is_forgotten = self.has_rules_6()
            && !is_open_conflict
            && row.decision_count == 0
            && target.writer_period < self.period - 1
            && ObservedDecisions::from_observed(observed)?.decision_count > 0;
        observed.counter.filter(|_| is_forgotten)
    }

    /// Whether the entry amends what a receipt expected. Its writer has then matched an amended dispatch with its receipt.
    pub(super) fn has_expected_amendment(&mut self) -> bool {
        *self.has_expected_amendment.get_or_insert_with(|| {
            let mut is_found = false;
            let _ = visit_operations(self.bytes, |operation| {
                is_found |= matches!(&operation.action, Action::Decide(Decision {
                    kind: DecisionKind::Amend(amendment), ..
                }) if amendment.expected.is_some());
            });
            is_found
        })
    }

    /// What a receipt expected is no stock, so either end of its shipment may amend that.
    fn check_amendment(&mut self, amendment: &Amendment<'_>, movement: &Movement<'_>) {
        if amendment.quantity.is_some() {
            self.check_movement_sites(movement);
        }
        match movement.kind {
            _ if amendment.expected.is_none() => {}
            MovementKind::Receipt(shipment) if self.is_site_allowed(shipment.from) => {}
            MovementKind::Receipt(shipment) => self.check_site(shipment.to),
            _ => self.reject(NOT_FOUND, || {
                "`expected` is given, but the line is not that of a shipment's receipt".into()
            }),
        }
    }

    /// Changes transit and losses from the line of `old` to that of `new`, which the entry `id` records. Returns
    /// the records that its transit row had.
    pub(super) fn post_transit_difference(
        &mut self,
        id: EntryId,
        old: &Movement<'_>,
        new: &Movement<'_>,
    ) -> Vec<LineRecord> {
        let mut line_records = Vec::new();
        if let Some(shipment) = old.shipment()
            && let Some((slot, _)) = self.copy_transit(shipment.name)
        {
            let lines = old.transit_postings().zip(new.transit_postings());
            let differences = lines.map(|(old, new)| TransitLine {
                quantity: new.quantity - old.quantity,
                ..old
            });
            line_records = self.post_transit(slot, shipment.name, None, None, differences);
            if old.source.is_some() && self.has_rules_6() {
                self.mark_amended_dispatch(slot);
            }
        }
        self.post_to_order(new, 1);
        self.post_to_order(old, -1);
        self.amend_losses(id, old, new);
        line_records
    }

    /// Treats the increase of an outflow as a completed movement: it draws on a share, and the precheck checks the rest,
    /// unless a count includes it.
    fn withdraw_difference(
        &mut self,
        mut difference: Posting<'_>,
        movement: &Movement<'_>,
        operation: &Operation<'_>,
        writer_period: WriterPeriod,
    ) {
        let movement = Movement {
            reservation: None,
            options: MovementOptions {
                is_completed: true,
                ..movement.options
            },
            ..movement.clone()
        };
        self.update_stock(difference.key, &mut |this, row| {
            if row.is_repost_skipped(
                difference.observed_counts,
                writer_period,
                this.context.rules_version(),
            ) {
                difference.delta = 0;
            }
            this.withdraw_stock(&difference, &movement, operation, row)
        });
    }
}
