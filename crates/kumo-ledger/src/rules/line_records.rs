//! From rules version 6 on, what a receipt expected follows the entries of its transit line that its writer lacked.
//!
//! An early `handoff.accept` ends its line, so it expects what its offer leaves. Any other receipt expects less once its
//! dispatch is reduced. The rules amend `expected`, which moves goods only between transit and losses.

use kumo_log::{EntryId, codec};
use kumo_view::Slot;

use super::Executor;
use super::decision::Repost;
use crate::operation::{
    Amendment, EARLIER_RULES_PERIOD, Line, Lines, Movement, MovementKind, Operation, Shipment,
};
use crate::rows::{
    AmendedLine, DecisionRow, LastReceipt, LineRecord, RecountCauses, TransitLine, TransitRow,
};
use crate::tag;

/// One transit line after a posting.
struct PostedLine<'a> {
    name: &'a [u8],
    posting: TransitLine<'a>,
    balance: i64,
    record: LineRecord,
    /// For a decision, the index of the current operation of its target.
    target_index: Option<usize>,
}

/// Whether `operation` is a `handoff.accept` whose writer saw no offer.
fn is_early_acceptance(operation: &Operation<'_>) -> bool {
    operation.type_tag == tag::HANDOFF_ACCEPT && operation.observed.instance.is_none()
}

impl Executor<'_> {
    /// Posts the transit of `operation`, which is `movement`, to the row in `slot`. A correction passes its `repost`.
    #[inline]
    pub(super) fn post_shipment(
        &mut self,
        slot: Slot,
        name: &[u8],
        movement: &Movement<'_>,
        operation: &Operation<'_>,
        repost: Option<Repost>,
    ) {
        let postings = movement.transit_postings();
        let records = self.post_transit(slot, name, operation.find_waybill(), postings);
        let is_routine = records.is_empty()
            && repost.is_none()
            && !is_early_acceptance(operation)
            && (movement.lines.iter()).all(|line| line.quantity >= line.expected);
        if is_routine || !self.has_rules_6() {
            return;
        }
        let (id, target_index) = repost.map_or((self.context.id, self.target_index), |repost| {
            (repost.target_id, repost.target_index)
        });
        let writer_period = repost.map_or(self.writer_period, |repost| repost.writer_period);
        let ends_line = is_early_acceptance(operation)
            && !movement.options.is_additional
            && writer_period.period != EARLIER_RULES_PERIOD
            // An amendment of the conflict has stated what it expected.
            && (repost.is_none() || !self.is_operation_amended(id, target_index));
        let decided_index = repost.map(|repost| repost.target_index);
        self.update_line_records(
            slot,
            movement,
            &records,
            decided_index,
            &mut |this, index, line| {
                if matches!(movement.kind, MovementKind::Dispatch(_)) {
                    return this.record_dispatch(line, operation);
                }
                let Line {
                    quantity, expected, ..
                } = movement.lines[index];
                let receipt = LastReceipt {
                    id,
                    indexes: [target_index, index],
                    quantity,
                    expected,
                    stated_expected: (!ends_line).then_some(expected),
                    is_acceptance: operation.type_tag == tag::HANDOFF_ACCEPT,
                    missing_offer_count: 0,
                };
                this.record_receipt(line, receipt, operation.observed.follows_early_acceptance());
            },
        );
    }

    /// Negates the transit of `operation`, which is `movement`. The acceptance of a void offer is an early receipt again.
    pub(super) fn void_shipment(
        &mut self,
        slot: Slot,
        name: &[u8],
        movement: &Movement<'_>,
        operation: &Operation<'_>,
        repost: Repost,
    ) {
        let postings = movement.transit_postings().map(|line| TransitLine {
            quantity: repost.sign * line.quantity,
            ..line
        });
        let records = self.post_transit(slot, name, operation.find_waybill(), postings);
        if records.is_empty() || repost.sign == 0 {
            return;
        }
        let is_dispatch = matches!(movement.kind, MovementKind::Dispatch(_));
        self.update_line_records(
            slot,
            movement,
            &records,
            Some(repost.target_index),
            &mut |this, _, line| {
                let acceptance = (std::mem::take(&mut line.record).receipt)
                    .filter(|receipt| is_dispatch && receipt.ends_line() && line.balance < 0);
                line.record.receipt = acceptance.map(|acceptance| LastReceipt {
                    missing_offer_count: acceptance.missing_offer_count + 1,
                    ..acceptance
                });
                this.settle_line(line);
            },
        );
    }

    /// Returns what the line at `indexes` of the entry `id`, which is `old`, expects once its quantity is `quantity`,
    /// if it is an early acceptance that no offer covers.
    pub(super) fn find_early_expected(
        &mut self,
        id: EntryId,
        indexes: [usize; 2],
        old: &Movement<'_>,
        quantity: u64,
    ) -> Option<u64> {
        let (_, value) = self.copy_transit(old.shipment()?.name)?;
        let (row, posting) = (
            TransitRow::decode(&value).ok()?,
            old.transit_postings().next()?,
        );
        let receipt = row.find_record(&posting, self.period)?.receipt?;
        let balance = row.get_quantity(&posting);
        let is_early = receipt.ends_line() && (balance < 0 || receipt.missing_offer_count > 0);
        (is_early && (receipt.id, receipt.indexes) == (id, indexes))
            .then(|| quantity.max(receipt.expected.saturating_add_signed(balance)))
    }

    /// Runs after `amendment` has changed the line at `indexes` of `operation`, which the entry `id` records, from `old`
    /// to `new`. `records` are those of its transit row before that.
    pub(super) fn record_amendment(
        &mut self,
        (id, indexes): (EntryId, [usize; 2]),
        amendment: &Amendment<'_>,
        operation: &Operation<'_>,
        [old, new]: [&Movement<'_>; 2],
        records: &[LineRecord],
    ) {
        let shipment = new.shipment().filter(|_| self.has_rules_6());
        let Some((slot, _)) = shipment.and_then(|shipment| self.copy_transit(shipment.name)) else {
            return;
        };
        let Line {
            quantity, expected, ..
        } = new.lines[0];
        self.update_line_records(
            slot,
            new,
            records,
            Some(indexes[0]),
            &mut |this, _, line| {
                let record = &mut line.record;
                if matches!(new.kind, MovementKind::Dispatch(_)) {
                    if record.reduction == 0 {
                        record.original_quantity = old.lines[0].quantity;
                    }
                    record.reduction = (record.reduction.saturating_add(old.lines[0].quantity))
                        .saturating_sub(quantity);
                    return this.settle_line(line);
                }
                let stated_receipt = LastReceipt {
                    id,
                    indexes,
                    quantity,
                    expected,
                    stated_expected: Some(expected),
                    is_acceptance: operation.type_tag == tag::HANDOFF_ACCEPT,
                    missing_offer_count: 0,
                };
                if amendment.expected.is_some() {
                    record.receipt = Some(stated_receipt);
                    return;
                }
                let receipt = record.receipt.get_or_insert(stated_receipt);
                if (receipt.id, receipt.indexes) == (id, indexes) {
                    (receipt.quantity, receipt.expected) = (quantity, expected);
                    this.settle_line(line);
                }
            },
        );
    }

    fn is_operation_amended(&mut self, id: EntryId, target_index: usize) -> bool {
        let slot = self.transaction.resolve_key(&DecisionRow::encode_key(id));
        let row = self.read_decision_row(slot).unwrap_or_default();
        (row.amended_lines.iter()).any(|line| line.indexes[0] == target_index)
    }

    /// Calls `update` with the index and the state of each line of `movement`, which is posted to the row in `slot`, and
    /// stores their records. `old_records` are those before that posting.
    #[cold]
    fn update_line_records(
        &mut self,
        slot: Slot,
        movement: &Movement<'_>,
        old_records: &[LineRecord],
        target_index: Option<usize>,
        update: &mut dyn FnMut(&mut Self, usize, &mut PostedLine<'_>),
    ) {
        let Some(Shipment { name, .. }) = movement.shipment() else {
            return;
        };
        let mut lines = Vec::<PostedLine<'_>>::new();
        let (period, row) = (self.period, self.read_transit(slot));
        for posting in movement.transit_postings() {
            let line_hash = posting.hash_names();
            let record = old_records
                .iter()
                .find(|record| record.line_hash == line_hash);
            lines.push(PostedLine {
                name,
                posting,
                balance: row.get_quantity(&posting),
                record: LineRecord {
                    line_hash,
                    period,
                    ..record.copied().unwrap_or_default()
                },
                target_index,
            });
        }
        let mut records = std::collections::BTreeMap::new();
        for (index, mut line) in lines.into_iter().enumerate() {
            let line_hash = line.record.line_hash;
            // A further line with the same names finds the balance of both, so neither has a record.
            if records.insert(line_hash, None).is_none() {
                update(self, index, &mut line);
                let record = LineRecord {
                    line_hash,
                    period,
                    ..line.record
                };
                records.insert(line_hash, record.trim_record(line.balance));
            }
        }
        let value = self.transaction.get(slot).unwrap_or_default().to_vec();
        let mut row = TransitRow::decode(&value).unwrap_or_default();
        (row.records).retain(|record| !records.contains_key(&record.line_hash));
        row.records.extend(records.into_values().flatten());
        row.records.truncate(crate::MAX_LIST_LENGTH);
        self.write_transit(slot, name, row);
    }

    fn record_dispatch(&mut self, line: &mut PostedLine<'_>, operation: &Operation<'_>) {
        let (old_balance, quantity) = (
            line.balance - line.posting.quantity,
            line.posting.quantity as u64,
        );
        let Some(mut receipt) = std::mem::take(&mut line.record)
            .receipt
            .filter(|_| old_balance <= 0)
        else {
            line.record.has_several_dispatches = old_balance > 0;
            return;
        };
        if receipt.missing_offer_count > 0 || (old_balance < 0 && !receipt.ends_line()) {
            receipt.missing_offer_count = receipt.missing_offer_count.saturating_sub(1);
            line.record.receipt = Some(receipt);
            return self.settle_line(line);
        }
        // The acceptance has booked the loss of one dispatch. It may belong to this one, or to a third that finds no record.
        if receipt.is_acceptance
            && receipt.compute_loss() > 0
            && !operation.follows_short_acceptance()
        {
            self.flag_stock(line.posting.stock_keys()[1], RecountCauses::STRAY_RECEIPT);
            if quantity == receipt.quantity {
                self.amend_expected(line, &mut receipt, quantity);
            }
        }
    }

    /// `follows_early_acceptance` is set if the writer of `receipt` saw an acceptance of its line without the offer.
    fn record_receipt(
        &mut self,
        line: &mut PostedLine<'_>,
        mut receipt: LastReceipt,
        follows_early_acceptance: bool,
    ) {
        let old_balance = line.balance - line.posting.quantity;
        let mut missing_offer_count = (old_balance == 0).then_some(0);
        if let Some(mut previous) = line.record.receipt.filter(LastReceipt::ends_line) {
            if previous.missing_offer_count > 0 {
                missing_offer_count = Some(previous.missing_offer_count);
            }
            // Had the offer been ordered last, `previous` would not have ended the line.
            let is_further_part =
                receipt.ends_line() || receipt.expected <= previous.compute_loss();
            if follows_early_acceptance && is_further_part && previous.compute_loss() > 0 {
                let quantity = previous.quantity;
                self.amend_expected(line, &mut previous, quantity);
            }
        }
        if line.record.has_several_dispatches {
            receipt.stated_expected = Some(receipt.expected);
            if receipt.is_acceptance && receipt.compute_loss() > 0 {
                self.flag_stock(line.posting.stock_keys()[1], RecountCauses::STRAY_RECEIPT);
            }
        }
        if receipt.ends_line() && (line.balance < 0 || receipt.expected == 0) {
            receipt.missing_offer_count = missing_offer_count.map_or(0, |count| count + 1);
        }
        line.record.receipt = Some(receipt);
        self.settle_line(line);
    }

    /// Moves the balance of `line` towards 0, as far as its last receipt permits.
    fn settle_line(&mut self, line: &mut PostedLine<'_>) {
        let Some(mut receipt) = line.record.receipt else {
            return;
        };
        let max_expected = receipt.stated_expected.unwrap_or(crate::MAX_QUANTITY);
        let expected = receipt.expected.saturating_add_signed(line.balance);
        // Otherwise the receipt is early, and its dispatch will cover it.
        if receipt.ends_line() || expected.saturating_add(line.record.reduction) >= max_expected {
            let min_expected = receipt.quantity.min(receipt.expected);
            if line.balance > 0 {
                receipt.missing_offer_count = 0;
            }
            self.amend_expected(
                line,
                &mut receipt,
                expected.min(max_expected).max(min_expected),
            );
        }
        if line.balance == 0 && receipt.expected > 0 {
            receipt.missing_offer_count = 0;
        }
        line.record.receipt = Some(receipt);
    }

    /// Changes what `receipt` has taken from the transit of `line` to `expected`.
    fn amend_expected(
        &mut self,
        line: &mut PostedLine<'_>,
        receipt: &mut LastReceipt,
        expected: u64,
    ) {
        if expected == receipt.expected {
            return;
        }
        let TransitLine {
            from,
            to,
            item,
            lot,
            ..
        } = line.posting;
        let name = line.name;
        let [old, new] = [receipt.expected, expected].map(|expected| Movement {
            kind: MovementKind::Receipt(Shipment { name, from, to }),
            source: None,
            destination: Some(to),
            lines: Lines::One(Line {
                expected,
                ..Line::new(item, lot, receipt.quantity)
            }),
            reservation: None,
            options: Default::default(),
        });
        self.post_transit_difference(receipt.id, &old, &new);
        let [old_loss, new_loss] =
            [&old, &new].map(|receipt| receipt.lines[0].compute_loss(self.context.rules_version()));
        if let Some(effect) = self.record_effect(new.lines[0].get_key(to), [0; 2]) {
            (effect.loss, effect.target_index) = (new_loss - old_loss, line.target_index);
            effect.is_remainder = true;
        }
        line.balance += receipt.expected as i64 - expected as i64;
        receipt.expected = expected;
        let slot = (self.transaction).resolve_key(&DecisionRow::encode_key(receipt.id));
        let mut row = self.read_decision_row(slot).unwrap_or_default();
        // `decision_count` stays, so that a decision of the receipt's writer contradicts nothing.
        row.set_amended_line(AmendedLine {
            indexes: receipt.indexes,
            quantity: receipt.quantity,
            expected,
        });
        row.period = self.period;
        self.transaction.put(slot, &codec::encode(&row));
    }
}
