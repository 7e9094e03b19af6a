//! Corrections, which post the goods of a conflict, and voids, which leave an entry without effect on stock.

use kumo_log::{EntryId, codec};
use kumo_view::{Conflict, Reason};

use super::Executor;
use crate::operation::{
    Action, Condition, Decision, DecisionKind, EARLIER_RULES_PERIOD, Movement, MovementKind,
    Observed, ObservedDecisions, Operation, Posting, Target, decode_operations,
};
use crate::reason::{NOT_FOUND, VOID_ENTRY_PROBLEM};
use crate::rows::{
    ConflictOrigin, ConflictTime, DecisionRow, Recording, RecountCauses, StockKey, StockRow,
    TransitRow, WriterPeriod,
};

/// The conflict of a decision's target.
#[derive(Clone, Copy)]
struct OpenConflict {
    reason: Reason,
    /// Whether its correction flags its rows instead of posting to them.
    only_flags: bool,
}

/// What a decision does with one operation of its target.
#[derive(Clone, Copy)]
pub(super) struct Repost {
    /// Multiplies the postings: 1 posts them, and -1 negates them.
    pub sign: i64,
    /// Whether it withdraws what the target has reported, as a void and the amendment of a quantity do.
    pub is_void: bool,
    pub flags_every_row: bool,
    /// Whether it voids a target that is void already, so that its rejection omits nothing.
    pub repeats_void: bool,
    /// Whether a receipt is posted only if its goods are in transit, or in a rejected dispatch.
    pub needs_transit: bool,
    /// Whether the rows of a handoff's end are flagged through its offer.
    pub has_ended_offer: bool,
    /// Set on each row that the target takes goods from.
    pub outflow_causes: RecountCauses,
    pub writer_period: WriterPeriod,
    pub target_id: EntryId,
    pub target_index: usize,
    /// When the target was recorded, in Unix seconds.
    pub target_time: Option<u64>,
}

impl Repost {
    /// Returns a repost that neither posts nor flags.
    pub fn new(decision: &Decision<'_>, writer_period: WriterPeriod, target_index: usize) -> Self {
        Self {
            sign: 0,
            is_void: false,
            flags_every_row: false,
            repeats_void: false,
            needs_transit: false,
            has_ended_offer: false,
            outflow_causes: RecountCauses::empty(),
            writer_period,
            target_id: decision.id,
            target_index,
            target_time: decision.target.as_ref().and_then(|target| target.timestamp),
        }
    }
}

/// Whether the target of `repost`, which has missed a count of `row`, may follow the last count that the balance uses.
fn may_be_in_balance(row: &StockRow, repost: Repost) -> bool {
    const LIMIT: i64 = crate::MAX_QUANTITY as i64;
    // The missed count may be a rejected one.
    row.causes.intersects(RecountCauses::REJECTED_ENTRY | RecountCauses::POSSIBLE_RETRY)
        // A count has no known variance after a concurrent movement. A reconcile has already placed an open conflict.
        || (repost.is_void && row.last_count.get_included_changes() == Some([-LIMIT, LIMIT]))
}

/// Whether `operations` are those of a batch that imports opening stock.
pub(crate) fn has_import_marker(operations: &[Operation<'_>]) -> bool {
    let is_marker = |condition: &Condition<'_>| {
        condition
            .key
            .starts_with(crate::IMPORT_MARKER_PREFIX.as_bytes())
    };
    operations.iter().any(|operation| match &operation.action {
        Action::Transact(conditions, _) => conditions.iter().any(is_marker),
        _ => false,
    })
}

impl Executor<'_> {
    #[inline(never)]
    pub(super) fn execute_decision(&mut self, decision: &Decision<'_>, observed: &Observed) {
        let key = Conflict::encode_key(decision.id);
        let Some(conflict_slot) = self.measure_row(|this| this.transaction.resolve_key(&key))
        else {
            return;
        };
        let value = self.transaction.get(conflict_slot).map(<[u8]>::to_vec);
        if let DecisionKind::Amend(amendment) = &decision.kind {
            return self.execute_amendment(decision, amendment, observed, value.is_some());
        }
        match (
            value
                .as_ref()
                .and_then(|value| Conflict::decode(&key, value).ok()),
            &decision.target,
        ) {
            (Some(conflict), _) => {
                let target =
                    Target::from_entry_under(self.context.rules_version(), conflict.operation);
                if !self.is_rejected() {
                    self.transaction.delete(conflict_slot);
                    if self.has_rules_6() {
                        let slot =
                            (self.transaction).resolve_key(&ConflictTime::encode_key(decision.id));
                        self.transaction.delete(slot);
                    }
                    self.flag_acceptance_sources(decision.id, &target);
                    if decision.kind == DecisionKind::Correct {
                        self.write_tombstone(decision.id, &target);
                    }
                    for operation in &target.operations {
                        self.post_rejected_dispatch(operation, -1);
                    }
                }
                let rejection = conflict.outcome.decode(&crate::Ledger).reason();
                if !target.operations.is_empty() {
                    let only_flags = decision.kind == DecisionKind::Correct
                        && self.may_repeat_goods(conflict.operation);
                    self.decide_target(
                        decision,
                        observed,
                        &target,
                        rejection.map(|reason| OpenConflict { reason, only_flags }),
                    );
                }
            }
            (None, Some(target)) => self.decide_target(decision, observed, target, None),
            (None, None) => self.decide_without_target(decision),
        }
    }

    /// Whether the conflict `bytes` imports opening stock, or is a client's own correction of earlier rules. Another
    /// import or correction may have recorded the same goods.
    fn may_repeat_goods(&self, bytes: &[u8]) -> bool {
        let operations = decode_operations(bytes).unwrap_or_default();
        let is_decision = |operation: &Operation<'_>| matches!(operation.action, Action::Decide(_));
        has_import_marker(&operations) || (self.has_rules_6() && operations.iter().any(is_decision))
    }

    fn decide_target(
        &mut self,
        decision: &Decision<'_>,
        observed: &Observed,
        target: &Target<'_>,
        conflict: Option<OpenConflict>,
    ) {
        let slot = self
            .transaction
            .resolve_key(&DecisionRow::encode_key(decision.id));
        let old_row = self.read_decision_row(slot);
        let only_flags = conflict.is_some_and(|conflict| conflict.only_flags);
        let is_void = decision.kind != DecisionKind::Correct;
        let is_conflicting = old_row.as_ref().is_some_and(|row| {
            row.is_void || (is_void && observed.counter.unwrap_or(0) != row.decision_count)
        });
        if is_conflicting {
            self.reject(NOT_FOUND, || {
                format!("entry {} {VOID_ENTRY_PROBLEM}", decision.id)
            });
        }
        let writer_period =
            self.describe_target_period(decision.id, target, observed, conflict.is_some());
        let repost = Repost {
            sign: match (is_void, conflict) {
                _ if self.is_rejected() || is_conflicting => 0,
                (true, None) => -1,
                (false, Some(_)) => 1,
                _ => 0,
            },
            is_void,
            // An expired row may have had a decision on an outdated target. A correction that was written under
            // earlier rules embeds no rows, so it could not flag them if it contradicts a void.
            flags_every_row: is_conflicting
                || (is_void && writer_period.period == EARLIER_RULES_PERIOD)
                || only_flags
                || (writer_period.is_outdated
                    && conflict.is_none()
                    && DecisionRow::may_lack_decisions(old_row.as_ref())),
            repeats_void: is_void && old_row.as_ref().is_some_and(|row| row.is_void),
            needs_transit: conflict.is_some_and(|conflict| conflict.reason == NOT_FOUND)
                && !self.has_unique_receipts(observed),
            outflow_causes: observed.recount_causes,
            ..Repost::new(decision, writer_period, 0)
        };
        // Its writer saw a conflict, which a forgotten decision has probably closed. No flag would show a reopened loss.
        let skips_acknowledgments = self.has_rules_6()
            && decision.kind == DecisionKind::Resolve
            && writer_period.is_outdated
            && old_row.is_none();
        let DecisionRow {
            decision_count,
            mut omitted_indexes,
            amended_lines,
            ..
        } = old_row.unwrap_or_default();
        let mut amended_target = target.clone();
        amended_target.apply_amendments(&amended_lines);
        if only_flags {
            omitted_indexes = (0..target.operations.len() as u64).collect();
        }
        let offer_names = self.flag_ended_offers(decision, target);
        for (target_index, operation) in target.operations.iter().enumerate() {
            let is_omitted = omitted_indexes
                .binary_search(&(target_index as u64))
                .is_ok()
                || (skips_acknowledgments && operation.type_tag == crate::tag::LOSS_ACKNOWLEDGE);
            let repost = Repost {
                sign: if is_omitted { 0 } else { repost.sign },
                needs_transit: repost.needs_transit
                    && repost.sign > 0
                    && !(self.is_receipt_posted)
                        .is_some_and(|is_posted| is_posted(decision.id, target_index, operation)),
                has_ended_offer: matches!(operation.action, Action::EndHandoff(end) if offer_names.contains(end.name)),
                target_index,
                ..repost
            };
            if let Action::Move(receipt) = &operation.action
                && let (MovementKind::Receipt(shipment), -1) = (receipt.kind, repost.sign)
            {
                // The receipt has left the digests of its original figures.
                self.remove_digests(shipment, receipt);
            }
            if !self.repost_operation(&amended_target.operations[target_index], repost)
                && repost.sign > 0
            {
                omitted_indexes.push(target_index as u64);
            }
        }
        if !self.is_rejected() {
            let row = DecisionRow {
                period: self.period,
                decision_count: decision_count + 1,
                is_void,
                omitted_indexes,
                // A correction may have amended what its receipt expected.
                amended_lines: self
                    .read_decision_row(slot)
                    .map_or(amended_lines, |row| row.amended_lines),
            };
            self.transaction.put(slot, &codec::encode(&row));
        }
    }

    /// The posting index has no receipt counters, so the writer of a correction compares them.
    fn has_unique_receipts(&self, observed: &Observed) -> bool {
        self.has_rules_6()
            && ObservedDecisions::from_observed(observed)
                .is_some_and(|observed| observed.has_unique_receipts)
    }

    pub(super) fn describe_target_period(
        &mut self,
        id: EntryId,
        target: &Target<'_>,
        observed: &Observed,
        is_open_conflict: bool,
    ) -> WriterPeriod {
        // A reconcile must predict what a correction posts, so that cannot depend on its writer's history.
        let follows_gaps = self.has_rules_6()
            && (!is_open_conflict
                || (target.operations.iter())
                    .all(|operation| matches!(operation.action, Action::Count(_))))
            && !self.writer_period.is_outdated
            && ObservedDecisions::from_observed(observed)
                .is_some_and(|observed| observed.follows_gaps);
        let period = (target.writer_period).clamp(EARLIER_RULES_PERIOD, self.period);
        WriterPeriod {
            period,
            is_outdated: match follows_gaps {
                true => period < (self.period - 1).max(0),
                false => self.is_target_outdated(id, period),
            },
        }
    }

    /// Whether the rows alone make the entry `id`, which was written in `period`, outdated for a decision.
    pub(crate) fn is_target_outdated(&mut self, id: EntryId, period: i64) -> bool {
        ConflictOrigin::is_entry_outdated(period, &self.context.writer.periods, || {
            let key = self.has_rules_6().then(|| ConflictOrigin::encode_key(id))?;
            let slot = self.transaction.resolve_key(&key);
            self.read_record(slot)
        })
    }

    /// Records the time of the entry, which becomes a conflict, and that it follows the gaps of its period, if that has any.
    pub(super) fn record_conflict_origin(&mut self) {
        if self.has_rules_6() {
            let slot = (self.transaction).resolve_key(&ConflictTime::encode_key(self.context.id));
            let row = ConflictTime {
                timestamp_ms: self.context.timestamp_ms,
            };
            self.transaction.put(slot, &codec::encode(&row));
        }
        let WriterPeriod {
            period,
            is_outdated,
        } = self.writer_period;
        if self.has_rules_6()
            && !is_outdated
            && self.context.writer.periods.is_period_outdated(period)
        {
            let slot = (self.transaction).resolve_key(&ConflictOrigin::encode_key(self.context.id));
            let row = ConflictOrigin {
                period,
                checkpoint_count: self.context.checkpoint_count,
            };
            self.transaction.put(slot, &codec::encode(&row));
        }
    }

    /// An expired row reads as missing, so that no posting depends on when the view collects it.
    pub(crate) fn read_decision_row(&mut self, slot: kumo_view::Slot) -> Option<DecisionRow> {
        self.read_record::<DecisionRow>(slot)
            .filter(|row| !row.is_expired(self.period))
    }

    /// Decides an entry that is no open conflict, and whose goods the decision does not embed.
    fn decide_without_target(&mut self, decision: &Decision<'_>) {
        let slot = self
            .transaction
            .resolve_key(&DecisionRow::encode_key(decision.id));
        let is_in_effect = match self.read_decision_row(slot) {
            Some(row) => {
                let is_earlier = self.writer_period.period == EARLIER_RULES_PERIOD;
                if is_earlier && decision.kind == DecisionKind::Resolve && self.has_rules_6() {
                    self.check_earlier_decision(decision.id);
                }
                !row.is_void
            }
            None => {
                self.writer_period.period != EARLIER_RULES_PERIOD
                    || self.check_earlier_decision(decision.id)
            }
        };
        if decision.kind != DecisionKind::Correct || !is_in_effect {
            self.reject(NOT_FOUND, || {
                format!("entry {} is no open conflict", decision.id)
            });
        }
    }

    /// Returns false if it omits the postings of `operation`.
    fn repost_operation(&mut self, operation: &Operation<'_>, repost: Repost) -> bool {
        let mut is_posted = false;
        match &operation.action {
            Action::Move(movement) => is_posted = self.repost_movement(movement, operation, repost),
            Action::Count(count) => {
                // A confirmer's reconcile uses the counts of every site, and then closes their conflicts.
                if repost.is_void || !(self.context.writer.is_confirmer && self.has_rules_6()) {
                    self.check_site(count.stock.site);
                }
                self.repost_stock(
                    Posting {
                        key: count.stock,
                        nominal_delta: 0,
                        delta: 0,
                        observed_counts: count.observed_counts,
                    },
                    repost,
                );
                is_posted = true;
            }
            Action::EndHandoff(end) => {
                if repost.sign > 0 {
                    // A rejected offer of a reused name must not make the open line ambiguous.
                    let transit = self
                        .copy_transit(end.name)
                        .map(|(_, value)| value)
                        .unwrap_or_default();
                    let values = [transit, self.copy_corrected_transit(end.name)];
                    let receipt = values.iter().find_map(|value| end.find_receipt(value));
                    is_posted = receipt
                        .is_some_and(|receipt| self.repost_movement(&receipt, operation, repost));
                }
                // No row could be flagged instead, so the precheck keeps the conflict open.
                if self.mode == super::Mode::Precheck
                    && repost.sign > 0
                    && !is_posted
                    && end.destination.is_none()
                    && !repost.has_ended_offer
                {
                    self.reject(NOT_FOUND, || format!("no handoff named {} is open, and this node's history lacks its offer; correct this conflict on a hub, or resolve it", super::quote_name(end.name)));
                }
                end.destination
                    .inspect(|&key| self.flag_stock(key, RecountCauses::DECISION));
            }
            _ => {}
        }
        is_posted
    }

    fn repost_movement(
        &mut self,
        movement: &Movement<'_>,
        operation: &Operation<'_>,
        mut repost: Repost,
    ) -> bool {
        self.check_movement_sites(movement);
        // After a contradicted correction of a delivery, nothing else may contradict a return of the same goods.
        if matches!(movement.kind, MovementKind::Receipt(_))
            && self.has_rules_6()
            && self.is_rejected()
            && repost.flags_every_row
            && !repost.is_void
        {
            self.flag_route(movement, RecountCauses::DECISION);
        }
        let mut transit = None;
        if let Some(shipment) = movement.shipment().filter(|_| repost.sign != 0)
            && let Some((slot, _)) = self.copy_transit(shipment.name)
        {
            let is_receipt = matches!(movement.kind, MovementKind::Receipt(_));
            // Under these rules, its rejection would have flagged the rows.
            if is_receipt && repost.writer_period.period == EARLIER_RULES_PERIOD {
                self.flag_route(movement, RecountCauses::DECISION);
            }
            if is_receipt
                && repost.needs_transit
                && !TransitRow::decode(&self.copy_corrected_transit(shipment.name))
                    .unwrap_or_default()
                    .covers(movement.transit_postings())
            {
                repost.sign = 0;
                self.flag_omitted_receipt(movement, repost);
            } else if repost.sign > 0 {
                self.mark_return(shipment, movement);
            }
            transit = Some((slot, shipment));
        }
        let mut acknowledgment = None;
        if repost.sign > 0
            && self.has_rules_6()
            && self.is_excess_acknowledgment(movement, &operation.observed)
        {
            acknowledgment = self.reduce_acknowledgment(movement, &operation.observed);
            repost.sign = acknowledgment.is_some().into();
        }
        self.post_losses(
            repost.target_id,
            acknowledgment.as_ref().unwrap_or(movement),
            &operation.observed,
            repost.sign,
        );
        if let Some((slot, shipment)) = transit {
            match repost.sign {
                1 => self.post_shipment(slot, shipment.name, movement, operation, Some(repost)),
                _ => self.void_shipment(slot, shipment.name, movement, operation, repost),
            }
        }
        for line in movement.lines.iter() {
            let postings = [movement.get_outflow(line), movement.get_inflow(line)];
            for posting in postings.into_iter().flatten() {
                self.check_repost_order(&[posting], movement, operation, repost);
                let (delta, sign) = (self.repost_stock(posting, repost), repost.sign);
                if sign != 0 && posting.nominal_delta < 0 {
                    self.repost_reservation(
                        movement,
                        &operation.observed,
                        posting.key,
                        sign * posting.nominal_delta,
                    );
                }
                if sign != 0 {
                    let deltas = [sign * posting.nominal_delta, delta];
                    let loss = sign * movement.compute_loss(line, self.context.rules_version());
                    self.record_repost(posting.key, repost, deltas, loss, sign < 0);
                }
            }
        }
        repost.sign != 0
    }

    /// Flags the rows of `receipt` that have neither the flag of a repetition nor a later count.
    fn flag_omitted_receipt(&mut self, receipt: &Movement<'_>, repost: Repost) {
        // Nothing else may contradict a return of the same goods to the source.
        for posting in receipt.transit_postings() {
            self.update_stock(posting.stock_keys()[0], &mut |this, row| {
                let is_flagged = row.causes.contains(RecountCauses::REPEATED_RECEIPT)
                    && !repost.writer_period.is_outdated;
                if this.has_rules_6() && !is_flagged {
                    row.add_causes(RecountCauses::DECISION, this.context.id);
                }
            });
        }
        for posting in receipt.postings() {
            self.update_stock(posting.key, &mut |this, row| {
                if this.has_rules_6()
                    && !row.causes.contains(RecountCauses::REPEATED_RECEIPT)
                    && !row.is_repost_skipped(
                        posting.observed_counts,
                        repost.writer_period,
                        this.context.rules_version(),
                    )
                {
                    row.add_causes(RecountCauses::DECISION, this.context.id);
                }
            });
        }
    }

    /// Repeats the target's comparison with the last count for each of `postings`, which are those of one row before
    /// and after the decision. A reconcile may have cancelled the first, and the count may include the last.
    pub(super) fn check_repost_order(
        &mut self,
        postings: &[Posting<'_>],
        movement: &Movement<'_>,
        operation: &Operation<'_>,
        repost: Repost,
    ) {
        if repost.sign == 0 || !self.has_rules_6() {
            return;
        }
        let recording = Recording {
            // An unknown time is close to any count.
            recorded_at: repost.target_time.unwrap_or(0),
            occurred_at: movement.options.occurred_at,
            has_unconfirmed_clock: operation.observed.has_unconfirmed_clock
                || repost.target_time.is_none(),
            is_prompt: operation.is_prompt_claim(),
        };
        self.update_stock(postings[0].key, &mut |this, row| {
            if !row.has_missed_count(postings[0].observed_counts, repost.writer_period) {
                // Each comparison raises `flags` once, whatever its result.
                for posting in postings {
                    let mut causes = operation.observed.recount_causes & RecountCauses::CONCURRENT;
                    this.check_count_order(posting, &movement.options, recording, row, &mut causes);
                    row.add_causes(causes, this.context.id);
                }
            }
        });
    }

    /// A count that the target had not seen either includes what really moved or has flagged the row, so the balance
    /// then stays. Returns the change of the balance.
    pub(super) fn repost_stock(&mut self, posting: Posting<'_>, repost: Repost) -> i64 {
        let mut delta = 0;
        self.update_stock(posting.key, &mut |this, row| {
            let is_counted = row.is_repost_skipped(
                posting.observed_counts,
                repost.writer_period,
                this.context.rules_version(),
            );
            let mut causes = this.entry_causes;
            if repost.repeats_void && this.has_rules_6() {
                causes -= RecountCauses::REJECTED_ENTRY;
            }
            // Only history tells whether a row that has been collected had a count.
            if !is_counted
                && repost.sign != 0
                && row.has_missed_count(posting.observed_counts, repost.writer_period)
            {
                causes |= RecountCauses::CONCURRENT | RecountCauses::DECISION;
            }
            // Only history tells whether an earlier decision has changed what this one undoes.
            if !is_counted
                && repost.sign < 0
                && repost.writer_period.is_outdated
                && repost.flags_every_row
                && this.has_rules_6()
            {
                causes |= RecountCauses::CONCURRENT;
            }
            if repost.sign > 0 && posting.delta < 0 && !is_counted {
                causes |= repost.outflow_causes;
            }
            if repost.flags_every_row
                || (is_counted && (repost.is_void || repost.writer_period.is_outdated))
            {
                causes |= RecountCauses::DECISION;
            }
            // A reconcile posts an open conflict that has missed a count.
            let may_change_replay = this.has_rules_6() && repost.is_void && !this.is_rejected();
            if is_counted && posting.delta != 0 && (repost.sign != 0 || may_change_replay) {
                let needs_replay = this.has_rules_6() && may_be_in_balance(row, repost);
                let is_order_unknown = row.last_count.record_included_movement();
                row.record_order_check(is_order_unknown || needs_replay, &mut causes);
            }
            if posting.may_rely_on_lost_count(repost.writer_period) {
                causes |= RecountCauses::UNCERTAIN_TIME;
            }
            row.add_causes(causes, this.context.id);
            let posted_delta = if is_counted { 0 } else { posting.delta };
            row.last_count
                .explain_variance(repost.sign * (posting.nominal_delta - posted_delta));
            row.reports.current += this.report_weight * u64::from(repost.is_void);
            if repost.sign != 0 && !is_counted {
                delta = repost.sign * posting.delta;
                row.balance = this.add_quantity(row.balance, delta);
            }
        });
        delta
    }

    /// Records the effect of a decision, with the nominal and the applied delta in `deltas`.
    pub(super) fn record_repost(
        &mut self,
        key: StockKey<'_>,
        repost: Repost,
        deltas: [i64; 2],
        loss: i64,
        is_negation: bool,
    ) {
        if let Some(effect) = self.record_effect(key, deltas) {
            effect.target_index = Some(repost.target_index);
            (effect.loss, effect.is_negation) = (loss, is_negation);
        }
    }

    /// Records that the entry has posted nothing, for a decision whose writer saw it applied.
    pub(super) fn void_rejected_entry(&mut self) {
        let slot = self
            .transaction
            .resolve_key(&DecisionRow::encode_key(self.context.id));
        let row = DecisionRow {
            period: self.period,
            decision_count: 1,
            is_void: true,
            ..DecisionRow::default()
        };
        self.transaction.put(slot, &codec::encode(&row));
    }
}
