//! Matches a receipt with its dispatch, and with the earlier receipts of its name.

use std::collections::{BTreeMap, BTreeSet};

use kumo_ledger_frozen::formats::{self as frozen, Deliveries, Route, RowBuffer};
use kumo_view::Slot;

use super::Preparer;
use crate::names::names_one_trip;
use crate::operation::{
    Action, Instance, Line, Lines, Movement, MovementKind, Observed, ObservedTrips, Operation,
    Posting, Shipment, Target,
};
use crate::reason::{ALREADY_EXISTS, NOT_FOUND, UNKNOWN_SITE};
use crate::rows::{
    EndedWaybill, GoodsDigest, LastAcceptance, ReceiptRow, RecountCauses, TransitRow, decode_record,
};
use crate::rules::{compute_digests, quote_name};
use crate::shipment_code::ShipmentCode;
use crate::tag;

/// Fills in the line of a `handoff.accept` or `handoff.cancel`, if exactly one in the transit row `value` fits it.
pub(super) fn complete_handoff_end<'a>(operation: &mut Operation<'a>, value: &'a [u8]) {
    let content = match &operation.action {
        Action::EndHandoff(_) => None,
        Action::Move(movement)
            if matches!(
                operation.type_tag,
                tag::HANDOFF_ACCEPT | tag::HANDOFF_CANCEL
            ) =>
        {
            movement.transit_postings().next()
        }
        _ => return,
    };
    let row = TransitRow::decode(value).unwrap_or_default();
    let instance = operation.observed.client_instance;
    let mut lines = row.open_lines().filter(|line| {
        content.is_none_or(|content| content.names() == line.names())
            && instance.is_none_or(|instance| instance == row.compute_instance(line))
    });
    let Some(&line) = lines.next().filter(|_| lines.next().is_none()) else {
        return;
    };
    (
        operation.observed.client_instance,
        operation.observed.instance,
    ) = (None, Some(Instance::Stamp(0)));
    match &mut operation.action {
        Action::EndHandoff(end) => operation.action = Action::Move(end.build_receipt(line)),
        Action::Move(movement) => movement.lines[0].expected = line.quantity as u64,
        _ => {}
    }
}

impl Preparer<'_> {
    /// Returns the slot and a copy of the transit row that `action` names.
    pub(super) fn copy_shipment_row(&mut self, action: &Action<'_>) -> Option<(Slot, RowBuffer)> {
        self.executor.copy_transit(match action {
            Action::Move(movement) => movement.shipment()?.name,
            Action::EndHandoff(end) => end.name,
            _ => return None,
        })
    }

    /// A report would list the goods of a `dispatch` to its own source as issued and as received.
    pub(super) fn check_destination(&mut self, dispatch: &Movement<'_>) {
        if let Some(Shipment { from, to, .. }) = dispatch.shipment()
            && from == to
        {
            self.executor.reject(UNKNOWN_SITE, || {
                format!(
                    "`from` and `to` are both {}; give another destination",
                    quote_name(to)
                )
            });
        }
    }

    /// `value` is the shipment's transit row, which is in `slot`. `fits_dispatch` is set if `movement` is a part of a
    /// delivery, and the other parts leave its goods.
    pub(super) fn observe_shipment(
        &mut self,
        movement: &Movement<'_>,
        slot: Slot,
        value: &[u8],
        fits_dispatch: bool,
        observed: &mut Observed,
    ) {
        let row = TransitRow::decode(value).unwrap_or_default();
        if let MovementKind::Receipt(shipment) = movement.kind {
            let is_in_transit = self.executor.is_in_transit(slot, movement);
            if movement.options.closes {
                self.check_closure(movement, shipment, is_in_transit);
            }
            if !is_in_transit {
                self.check_early_receipt(shipment, &row, observed);
            }
            let covering_row = is_in_transit.then_some(&row);
            self.observe_receipt(movement, shipment, covering_row, fits_dispatch, observed);
            return self.observe_line_records(movement, shipment, &row, observed);
        }
        let acceptances = (movement.transit_postings())
            .filter(|line| row.get_quantity(line) >= 0)
            .filter_map(|line| row.find_record(&line, self.executor.period)?.acceptance);
        let acceptance_hash = LastAcceptance::combine_hashes(acceptances);
        let is_compared = self.executor.has_rules_6()
            && movement.lines.len() == 1
            && (movement.shipment()).is_some_and(|shipment| !names_one_trip(shipment.name));
        let receipt_residue = is_compared.then(|| {
            let period = self.executor.period;
            ObservedTrips::compute_residue(
                self.executor.count_overlapping_receipts(movement, period),
            )
        });
        observed.record_trips(ObservedTrips {
            acceptance_hash,
            receipt_residue,
        });
        if let Some(shipment) = movement.shipment()
            && self.is_received_code(shipment, &row)
        {
            self.executor.reject(ALREADY_EXISTS, || {
                format!(
                    "the code {} has been used; generate a new one",
                    quote_name(shipment.name)
                )
            });
        }
        // Goods that have arrived left some time ago, perhaps before the source's last count.
        for (line, posting) in movement.transit_postings().zip(movement.postings()) {
            let has_time = posting.delta == 0 || movement.options.occurred_at.is_some();
            if row.get_quantity(&line) < 0
                && !has_time
                && self.executor.find_stock(posting.key).was_counted()
            {
                observed.recount_causes |= RecountCauses::LATE_DISPATCH;
            }
        }
    }

    /// Refuses a `closure` at another site than its destination, or of goods that are neither in transit nor `sent`.
    fn check_closure(
        &mut self,
        closure: &Movement<'_>,
        shipment: Shipment<'_>,
        is_in_transit: bool,
    ) {
        if closure.destination != Some(shipment.to) {
            self.executor.reject(UNKNOWN_SITE, || {
                format!(
                    "`closes` needs the `site` {}, which is `to`",
                    quote_name(shipment.to)
                )
            });
        }
        if !is_in_transit && (closure.lines.iter()).any(|line| line.expected > line.sent) {
            self.executor.reject(NOT_FOUND, || format!(
                "{} has less in transit than `expected`; read the shipment again, or give `sent` if this node lacks its dispatch",
                quote_name(shipment.name)));
        }
    }

    /// Returns the stamp of the last dispatch of the only line of `receipt`, if its name is reusable.
    pub(super) fn find_dispatch_stamp(&mut self, receipt: &Movement<'_>) -> Option<u64> {
        let shipment = (receipt.shipment()).filter(|shipment| !names_one_trip(shipment.name))?;
        let (_, value) = self.executor.copy_transit(shipment.name)?;
        let (row, line) = (
            TransitRow::decode(&value).ok()?,
            receipt.transit_postings().next()?,
        );
        match row.get_quantity(&line) {
            1.. => TransitRow::convert_to_dispatch_stamp(row.stamp),
            _ => (row.find_record(&line, self.executor.period)?.receipt)?.get_dispatch_stamp(),
        }
    }

    /// Compares `receipt` with the records of its lines in the transit `row`.
    fn observe_line_records(
        &mut self,
        receipt: &Movement<'_>,
        shipment: Shipment<'_>,
        row: &TransitRow<'_>,
        observed: &mut Observed,
    ) {
        for (posting, line) in receipt.transit_postings().zip(receipt.lines.iter()) {
            let Some(record) = row.find_record(&posting, self.executor.period) else {
                continue;
            };
            if (record.receipt).is_some_and(|previous| previous.missing_offer_count > 0) {
                observed.record_early_acceptance();
            }
            if record.dispatch_increase > 0 && row.get_quantity(&posting) + posting.quantity > 0 {
                observed.record_part_of_increased_dispatch();
            }
            // Only the end of a handoff has an `instance`. It expects the whole line.
            if record.has_several_dispatches
                && observed.instance.is_some()
                && line.quantity < line.expected
            {
                self.executor.reject(NOT_FOUND, || format!(
                    "several trips named {} carry {} together; record this one with `shipment.receive`, and give its `expected`",
                    quote_name(shipment.name), line.expected));
            }
        }
    }

    /// Whether `shipment`, which has the transit `row`, is named by a code, and has both a dispatch and a receipt.
    fn is_received_code(&mut self, shipment: Shipment<'_>, row: &TransitRow<'_>) -> bool {
        ShipmentCode::parse(shipment.name).is_some()
            && row.lines.iter().all(|line| line.quantity > 0)
            && {
                let receipts = self.find_receipts(shipment);
                !receipts.digests.is_empty() && !receipts.is_rejected
            }
    }

    fn find_receipts(&mut self, shipment: Shipment<'_>) -> ReceiptRow {
        let slot = self
            .executor
            .transaction
            .resolve_key(&ReceiptRow::encode_key(shipment.name, shipment.to));
        let row = self.executor.read_receipts(slot);
        ReceiptRow {
            digests: row.get_recent_digests(self.executor.period),
            ..row
        }
    }

    /// Whether the conflict `target` has receipts, and no other entry may have received their goods.
    pub(super) fn has_unique_receipts(
        &mut self,
        id: kumo_log::EntryId,
        target: &Target<'_>,
    ) -> bool {
        if self.executor.is_target_outdated(id, target.writer_period) {
            return false;
        }
        let (period, mut own_counts) = (target.writer_period, BTreeMap::<_, u64>::new());
        for operation in target.operations.iter().rev() {
            let receipt = match &operation.action {
                Action::Move(movement) => movement,
                Action::EndHandoff(_) => return false,
                _ => continue,
            };
            let MovementKind::Receipt(shipment) = receipt.kind else {
                continue;
            };
            // The counter includes this receipt and the later ones of its batch.
            let own_count = own_counts.entry([shipment.name, shipment.to]).or_default();
            *own_count += 1;
            let receipt_count = self.find_receipts(shipment).count_since(period);
            let seen_count = operation.observed.get_receipt_count();
            let has_other_receipt = receipt_count != seen_count + *own_count
                && !((seen_count, *own_count) == (0, 1)
                    && self.is_other_early_part(receipt, shipment));
            // A receipt that may repeat it has flagged its rows, unless a count has cleared that.
            let may_be_repeated = |posting: Posting<'_>| {
                let row = self.executor.find_stock(posting.key);
                row.causes.contains(RecountCauses::REPEATED_RECEIPT)
                    || row.count_since(row.counts, period) != posting.observed_counts
            };
            if has_other_receipt && receipt.postings().any(may_be_repeated) {
                return false;
            }
        }
        !own_counts.is_empty()
    }

    /// Whether the posted receipts of `shipment` lack their dispatch, and have both expected and received other goods
    /// than the rejected `receipt`.
    fn is_other_early_part(&mut self, receipt: &Movement<'_>, shipment: Shipment<'_>) -> bool {
        let (_, value) = self.executor.copy_transit(shipment.name).unzip();
        let value = value.unwrap_or_default();
        let row = TransitRow::decode(&value).unwrap_or_default();
        let (mut other_lines, mut has_corrected_part) = (Vec::new(), false);
        for line in &row.lines {
            if line.quantity > 0 || [line.from, line.to] != [shipment.from, shipment.to] {
                return false;
            }
            let (expected, record) = (
                line.quantity.unsigned_abs(),
                row.find_record(line, self.executor.period),
            );
            let quantity =
                (record.and_then(|record| record.receipt)).map_or(expected, |other| other.quantity);
            has_corrected_part |= record.is_some_and(|record| record.has_corrected_part);
            other_lines.push(Line {
                expected,
                ..Line::new(line.item, line.lot, quantity)
            });
        }
        let other = Movement {
            lines: Lines::Many(other_lines),
            ..*receipt
        };
        let list_goods = |movement: &Movement<'_>| {
            let get_figures: [fn(&Line<'_>) -> u64; 2] =
                [|line| line.expected, |line| line.quantity];
            get_figures.map(|get_figure| {
                let lines = movement.lines.iter().filter(|line| get_figure(line) > 0);
                BTreeSet::from_iter(
                    lines.map(|line| (line.item.to_vec(), line.lot.to_vec(), get_figure(line))),
                )
            })
        };
        let [own_goods, other_goods] = [receipt, &other].map(list_goods);
        let receipts = self.find_receipts(shipment);
        let is_distinct = match has_corrected_part {
            // The lines are the sum of several receipts.
            true => !receipts.has_repeated_goods && receipts.digests.are_all_wide(),
            // These digests match only if no dispatch has changed the lines, and nothing arrived beyond them.
            false => (compute_digests(&other).into_iter())
                .all(|digest| receipts.digests.contains(digest)),
        };
        is_distinct && own_goods[0] != other_goods[0] && own_goods[1] != other_goods[1]
    }

    /// Marks a receipt that the transit `row` does not cover as stray, unless the view has every receipt of its name.
    fn check_early_receipt(
        &mut self,
        shipment: Shipment<'_>,
        row: &TransitRow<'_>,
        observed: &mut Observed,
    ) {
        let period = self.executor.period;
        let problem = match ShipmentCode::parse(shipment.name).map(|code| code.find_period(period))
        {
            None if ShipmentCode::resembles(shipment.name) => {
                Some("does not have the form KS-0000-0000-0000; compare it with the waybill")
            }
            None if period < 2 && self.executor.context.writer.periods.rules_start() == 0 => return,
            None => None,
            Some(None) => Some("has wrong check digits; compare it with the waybill"),
            Some(Some(code_period)) if code_period < period - 1 => {
                Some("is not in transit, and so old that it has probably been received")
            }
            Some(_) if self.is_received_code(shipment, row) => {
                Some("has been received or cancelled; reverse that entry if it is wrong")
            }
            Some(_) => return,
        };
        observed.recount_causes |= RecountCauses::STRAY_RECEIPT;
        if let Some(problem) = problem {
            self.executor.reject(NOT_FOUND, || {
                format!(
                    "the code {} {problem}; `precheck=false` saves the receipt anyway",
                    quote_name(shipment.name)
                )
            });
        }
    }

    /// `covering_row` is the transit row, if it has everything that `receipt` expects.
    fn observe_receipt(
        &mut self,
        receipt: &Movement<'_>,
        shipment: Shipment<'_>,
        covering_row: Option<&TransitRow<'_>>,
        fits_dispatch: bool,
        observed: &mut Observed,
    ) {
        let (earlier, period) = (self.find_receipts(shipment), self.executor.period);
        let overlap_count = (self.executor.has_rules_6()).then(|| {
            earlier.count_overlapping_receipts(
                receipt.lines.iter().map(|line| [line.item, line.lot]),
                period,
            )
        });
        observed.set_receipt_counts(earlier.count_since(period), overlap_count);
        if receipt.options.is_additional {
            // The dispatch shows whether the client is right.
            observed.recount_causes |= RecountCauses::STRAY_RECEIPT;
            return;
        }
        if earlier.count_since(period - 1) == 0 {
            if covering_row.is_none() {
                self.check_earlier_waybills(receipt, shipment, observed);
            }
            return;
        }
        // The rules flag its rows until the parts add up to the dispatch.
        if fits_dispatch && !earlier.is_rejected {
            return;
        }
        let [repeats_expected, repeats_received] = compute_digests(receipt).map(|digest| {
            earlier.digests.contains(digest) || earlier.digests.contains(GoodsDigest::COMPLETE)
        });
        let is_repeated = repeats_expected || repeats_received;
        let is_new = covering_row.is_some_and(|row| {
            let mut lines = receipt.transit_postings().zip(receipt.lines.iter());
            let is_whole =
                lines.all(|(posting, line)| row.get_quantity(&posting) == line.quantity as i64);
            !earlier.is_rejected && (is_whole || !repeats_received)
        });
        if !is_new {
            // Other goods are those of another trip or part, if their dispatch arrives.
            observed.recount_causes |= match !is_repeated && !earlier.is_rejected {
                true => RecountCauses::STRAY_RECEIPT,
                false => RecountCauses::REPEATED_RECEIPT,
            };
        }
        if covering_row.is_none() && is_repeated {
            self.reject_repeated_receipt(shipment.name);
        }
    }

    /// Compares `receipt`, which transit does not cover, with the handoffs that ended before the raise.
    fn check_earlier_waybills(
        &mut self,
        receipt: &Movement<'_>,
        shipment: Shipment<'_>,
        observed: &mut Observed,
    ) {
        let transaction = &mut *self.executor.transaction;
        let deliveries_slot =
            transaction.resolve_key(&frozen::Table::Deliveries.encode_key(&[shipment.to]));
        let mut is_repeated = false;
        for (posting, line) in receipt.transit_postings().zip(receipt.lines.iter()) {
            let slot = transaction.resolve_key(&EndedWaybill::encode_key(shipment.name, &posting));
            let waybill: Option<EndedWaybill> = transaction
                .get(slot)
                .and_then(|value| decode_record(value).ok());
            let route = Route {
                source: posting.stock_keys()[0],
                to: posting.to,
            };
            // Version 2 records no quantity.
            let is_listed = (transaction.get(deliveries_slot))
                .and_then(|value| Deliveries::decode(value).ok())
                .is_some_and(|deliveries| deliveries.contains(shipment.name, route));
            if is_listed || waybill.is_some() {
                observed.recount_causes |= RecountCauses::REPEATED_RECEIPT;
            }
            is_repeated |= waybill.map_or(is_listed, |waybill| {
                waybill.quantities.contains(&Some(line.expected))
                    || waybill.quantities.contains(&Some(line.quantity))
            });
        }
        if is_repeated {
            self.reject_repeated_receipt(shipment.name);
        }
    }

    fn reject_repeated_receipt(&mut self, name: &[u8]) {
        self.executor.reject(NOT_FOUND, || format!(
            "{} has been received or cancelled with these goods; reverse that entry, or set `additional` if these are further goods",
            quote_name(name)));
    }
}
