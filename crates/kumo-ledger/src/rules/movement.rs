//! The stock postings of movements, and the checks of claims.

use std::collections::BTreeMap;

use kumo_view::Reason;

use super::{Executor, Mode, describe_stock};
use crate::operation::{
    EARLIER_RULES_PERIOD, Movement, MovementKind, MovementOptions, Observed, Operation, Posting,
};
use crate::reason::INSUFFICIENT_STOCK;
use crate::rows::{Recording, RecountCauses, Reservation, StockRow};
use crate::tag;

impl Executor<'_> {
    #[inline(always)]
    pub(super) fn execute_movement(&mut self, movement: &Movement<'_>, operation: &Operation<'_>) {
        let mut causes = self.entry_causes | operation.observed.recount_causes;
        if causes.contains(Observed::LOST_ATTEMPT_MARK) && self.has_rules_6() {
            causes -= Observed::LOST_ATTEMPT_MARK;
        }
        if movement.options.requests_recount {
            causes |= RecountCauses::REQUESTED;
        }
        // Its client was told that it applies, so the goods have left.
        if matches!(self.mode, Mode::Reject(reason) if reason != Reason::DUPLICATE)
            && self.is_guaranteed(operation)
        {
            causes |= RecountCauses::REJECTED_ENTRY;
        }
        // A node's own request for a recount moves nothing, and must apply at every site.
        if operation.type_tag != tag::STOCK_ADJUST || movement.lines[0].quantity > 0 {
            if !(operation.observed.is_guaranteed && self.is_covered_issue(movement, operation)) {
                self.check_movement_sites(movement);
            }
        } else if !self.has_rules_6() {
            self.skip_slots(operation);
            return self.reject(Reason::MALFORMED, || {
                "a `delta` of 0 needs rules version 6".into()
            });
        } else if !self.is_rejected() {
            let key = movement.lines[0].get_key(movement.destination.unwrap_or_default());
            self.record_recount_note(key, operation.note);
        }
        if !matches!(movement.kind, MovementKind::Stock) {
            causes = self.execute_other_postings(movement, operation, causes);
        }
        for line in movement.lines.iter() {
            for posting in [movement.get_outflow(line), movement.get_inflow(line)]
                .iter()
                .flatten()
            {
                self.execute_posting(posting, movement, operation, causes);
            }
        }
    }

    /// Whether a merge applies `movement` although its writer has lost the site, because it only draws on that member's
    /// own reservations.
    #[inline(never)]
    fn is_covered_issue(&mut self, movement: &Movement<'_>, operation: &Operation<'_>) -> bool {
        let is_merged_issue = operation.type_tag == tag::STOCK_ISSUE
            && self.mode == Mode::Apply
            && !self.transaction.is_rejected_by_writer();
        let site = movement.source.unwrap_or_default();
        if !is_merged_issue || !self.has_rules_6() || self.is_site_allowed(site) {
            return false;
        }
        let (writer, mut quantities) = (self.writer(), BTreeMap::<_, u64>::new());
        movement.lines.iter().all(|line| {
            let key = line.get_key(site);
            let quantity = quantities.entry(key).or_default();
            *quantity = quantity.saturating_add(line.quantity);
            let slot = (self.transaction).resolve_key(&self.encode_reservation_key(movement.reservation, key));
            let reservation = self.transaction.get(slot).map(Reservation::decode);
            matches!(reservation, Some(Ok(row)) if (row.holder, row.stock) == (writer, key) && row.quantity >= *quantity)
        })
    }

    #[inline(always)]
    fn execute_posting(
        &mut self,
        posting: &Posting<'_>,
        movement: &Movement<'_>,
        operation: &Operation<'_>,
        mut causes: RecountCauses,
    ) {
        let slot = self.take_slot(|| crate::rows::Table::Stock.encode_key(&posting.key.names()));
        let mut row = self.read_stock(slot);
        row.advance_to(self.period);
        let recording = Recording {
            is_prompt: operation.is_prompt_claim(),
            ..self.describe_recording(movement.options.occurred_at, &operation.observed)
        };
        // A merged chain's entry has periods of that chain, which do not show the counts that it missed.
        if row.has_missed_count(posting.observed_counts, self.writer_period)
            || (self.context.writer.periods.is_in_gap() && row.was_counted() && self.has_rules_6())
        {
            row.last_count.record_included_movement();
            causes |= RecountCauses::CONCURRENT;
        }
        self.check_count_order(posting, &movement.options, recording, &mut row, &mut causes);
        if posting.may_rely_on_lost_count(self.writer_period) {
            causes |= RecountCauses::UNCERTAIN_TIME;
        }
        // The writer records a shortfall for the whole operation, but only an inflow into that row hides it.
        if posting.nominal_delta < 0 || (row.balance >= 0 && movement.lines.len() > 1) {
            causes -= RecountCauses::SHORTFALL;
        }
        if self.is_overturned && posting.nominal_delta < 0 && self.has_rules_6() {
            causes |= self.withdraw_rejected_outflow(posting, movement, operation, &mut row);
        }
        row.add_causes(causes, self.context.id);
        row.reports.current += self.report_weight;
        if self.is_rejected() {
            row.has_rejected_inflow |= posting.delta > 0;
        } else {
            if posting.nominal_delta < 0 {
                self.set_checked_outflow(movement, Some(posting.key));
                self.withdraw_stock(posting, movement, operation, &mut row);
                self.set_checked_outflow(movement, None);
            }
            row.balance = self.add_quantity(row.balance, posting.delta);
            row.last_count
                .explain_variance(posting.nominal_delta - posting.delta);
            self.record_effect(posting.key, [posting.nominal_delta, posting.delta]);
        }
        self.write_stock(slot, posting.key, &mut row);
    }

    /// Compares `posting` with the last count of `row`, which its writer saw. Adds to `causes` if their order is unknown.
    #[inline(always)]
    pub(super) fn check_count_order(
        &self,
        posting: &Posting<'_>,
        options: &MovementOptions<'_>,
        recording: Recording,
        row: &mut StockRow,
        causes: &mut RecountCauses,
    ) {
        let is_included = posting.delta != posting.nominal_delta;
        // Only history tells whether the row was counted after that date, and then collected.
        if !row.was_counted()
            && recording.is_late()
            && row.count_period >= -i64::from(self.context.writer.periods.rules_start() > 0)
        {
            *causes |= RecountCauses::CONCURRENT;
        }
        let may_be_late = !options.follows_counts() && self.mode != Mode::Reject(Reason::DUPLICATE);
        // At any delay, the count may have found the goods of a movement that equals its variance.
        let equals_variance = posting.delta == row.last_count.variance()
            && posting.delta != 0
            && may_be_late
            && recording.occurred_at.is_none()
            && !recording.is_prompt;
        if is_included || equals_variance || row.last_count.is_close_to(recording) {
            let is_order_unknown = if is_included {
                let is_derived_from_date = !options.precedes_count(posting.key.site);
                row.last_count.record_included_movement()
                    || (is_derived_from_date && row.last_count.has_unconfirmed_clock(recording))
            } else {
                equals_variance
                    || (posting.delta != 0
                        && may_be_late
                        && (row.last_count).record_later_movement(recording, posting.delta))
            };
            row.record_order_check(is_order_unknown, causes);
        }
    }

    /// The goods of a rejected outflow have probably left, so nobody else may spend them if they are protected. Returns
    /// the causes to set.
    #[cold]
    fn withdraw_rejected_outflow(
        &mut self,
        posting: &Posting<'_>,
        movement: &Movement<'_>,
        operation: &Operation<'_>,
        row: &mut StockRow,
    ) -> RecountCauses {
        if self.is_escrow_owner(posting.key).is_none() {
            return RecountCauses::empty();
        }
        let drawn_quantity = match movement.reservation {
            Some(name) => self.draw_reservation(name, posting, operation.observed.instance, false),
            None => self.draw_share(posting),
        };
        row.reserved = row.reserved.saturating_sub(drawn_quantity);
        RecountCauses::REJECTED_ENTRY
    }

    /// Draws an outflow from the writer's reservation, and checks the rest if it is a claim.
    #[inline(always)]
    pub(super) fn withdraw_stock(
        &mut self,
        posting: &Posting<'_>,
        movement: &Movement<'_>,
        operation: &Operation<'_>,
        row: &mut StockRow,
    ) {
        let is_completed = movement.options.is_completed || self.is_guaranteed(operation);
        let is_claim = posting.delta != 0 && (!is_completed || matches!(self.mode, Mode::Precheck));
        let (key, mut quantity) = (posting.key, posting.nominal_delta.unsigned_abs());
        let is_owner = match movement.reservation {
            Some(_) => None,
            None => self.is_escrow_owner(key),
        };
        let is_in_other_escrow = is_owner == Some(false);
        // An owner has a share until its node returns that, and may have written the entry as a holder.
        if movement.reservation.is_some()
            || is_in_other_escrow
            || (is_owner.is_some() && self.has_rules_6())
        {
            let drawn_quantity = match movement.reservation {
                Some(name) => {
                    self.draw_reservation(name, posting, operation.observed.instance, is_claim)
                }
                None => self.draw_share(posting),
            };
            if is_claim && matches!(self.mode, Mode::Precheck) && drawn_quantity > row.quantity() {
                let on_hand = row.quantity();
                self.reject(INSUFFICIENT_STOCK, || {
                    format!(
                        "only {on_hand} of the reserved {} are on hand",
                        describe_stock(key)
                    )
                });
            }
            if is_claim
                && self.mode == Mode::Precheck
                && drawn_quantity > 0
                && !movement.options.overrides_escrow
            {
                self.check_deficit(key, movement.reservation, row);
            }
            row.reserved = row.reserved.saturating_sub(drawn_quantity);
            quantity -= drawn_quantity;
        }
        if !is_claim {
            return;
        }
        // No other member can take the owner's goods, so only a count that includes this claim could make it fail.
        let is_owner_claim =
            is_owner == Some(true) && !movement.options.overrides_escrow && quantity > 0;
        if is_owner_claim && self.is_merged_grant() && self.has_recorded_protection(key.item) {
            return;
        }
        if operation.type_tag != tag::STOCK_ADJUST {
            self.check_hold(key);
        }
        if is_in_other_escrow
            && quantity > 0
            && !movement.options.overrides_escrow
            && !self.may_precede_protection(key)
        {
            match self.mode == Mode::Precheck && row.quantity() == 0 {
                true => self.check_unreserved(key, quantity, row),
                false => self.reject_escrow(key, quantity),
            }
        }
        // `row` still has the drawn goods, which are no longer reserved.
        if quantity > 0 && self.has_rules_6() {
            quantity = posting.nominal_delta.unsigned_abs();
        }
        // The other shares are on the same shelf. Their holders' draws still apply, and may leave a shortfall.
        let is_override = movement.options.overrides_escrow && self.is_escrow_owner(key).is_some();
        if !is_override || posting.delta.unsigned_abs() > row.quantity() {
            self.check_unreserved(key, quantity, row);
        }
        if is_owner_claim && !is_completed && self.mode == Mode::Precheck && !self.has_failed() {
            self.record_known_protection(key.item);
        }
    }

    #[inline(always)]
    pub(super) fn check_unreserved(
        &mut self,
        key: crate::rows::StockKey<'_>,
        quantity: u64,
        row: &StockRow,
    ) {
        let (available, reserved) = (row.unreserved_quantity(), row.reserved);
        if quantity > available {
            let advice = self.take_share_advice(key);
            self.reject(INSUFFICIENT_STOCK, move || {
                let reserved = match (reserved, advice) {
                    (0, _) => String::new(),
                    (_, None) => format!(", and {reserved} reserved"),
                    (_, Some(advice)) => {
                        format!(", and {reserved} reserved; it is protected, and {advice}")
                    }
                };
                format!(
                    "it takes {quantity} of {}, which has {available} available{reserved}",
                    describe_stock(key)
                )
            });
        }
    }

    /// Versions 1 and 2 did not record whether a reservation covered an issue, but rejected it otherwise.
    #[inline(always)]
    fn is_guaranteed(&self, operation: &Operation<'_>) -> bool {
        operation.observed.is_guaranteed
            && !(self.writer_period.period == EARLIER_RULES_PERIOD
                && self.transaction.is_rejected_by_writer())
    }
}
