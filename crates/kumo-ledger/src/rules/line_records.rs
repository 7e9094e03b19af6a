//! From rules version 6 on, what a receipt expected follows the entries of its transit line that its writer lacked.
//!
//! An early `handoff.accept` ends its line, so it expects what its offer leaves. Any other receipt expects less once its
//! dispatch is reduced. The rules amend `expected`, which moves goods only between transit and losses.

use kumo_ledger_frozen::formats::compute_row_stamp;
use kumo_log::{EntryId, codec};
use kumo_view::Slot;

use super::Executor;
use super::decision::Repost;
use crate::names::names_one_trip;
use crate::operation::{
    Amendment, EARLIER_RULES_PERIOD, Line, Lines, Movement, MovementKind, Observed,
    ObservedDecisions, ObservedTrips, Operation, Shipment,
};
use crate::rows::{
    AmendedLine, DecisionRow, LastAcceptance, LastReceipt, LineRecord, Parts, PreviousTrip,
    RecountCauses, TransitLine, TransitRow, WriterPeriod,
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

/// Which trip of its line an amended entry belongs to.
#[derive(Clone, Copy, PartialEq)]
enum AmendedTrip {
    /// The last one, or an unknown one.
    Last,
    /// The one at this index of [`LineRecord::previous_trips`].
    Previous(usize),
    /// An ended one without a record.
    Unrecorded,
}

impl PostedLine<'_> {
    /// Returns the trip of the dispatch that has `stamp`. Without its amendment, the line has `old_balance`, and the row
    /// the `dispatch_stamp`.
    fn find_trip(&self, stamp: u64, dispatch_stamp: Option<u64>, old_balance: i64) -> AmendedTrip {
        let receipt_stamp = (self.record.receipt).and_then(|receipt| receipt.get_dispatch_stamp());
        if names_one_trip(self.name) || [dispatch_stamp, receipt_stamp].contains(&Some(stamp)) {
            return AmendedTrip::Last;
        }
        let trips = &self.record.previous_trips;
        match (trips.iter()).rposition(|trip| trip.receipt.row_stamp == Some(stamp)) {
            Some(index) => AmendedTrip::Previous(index),
            None if receipt_stamp.is_some() || (dispatch_stamp.is_some() && old_balance > 0) => {
                AmendedTrip::Unrecorded
            }
            None => AmendedTrip::Last,
        }
    }

    /// Lets the last receipt expect the balance too, if it is short. Its writer saw it end the line.
    fn follow_increase(&mut self) {
        if let Some(receipt) = &mut self.record.receipt
            && receipt.compute_loss() > 0
            && !receipt.ends_line()
        {
            let expected = receipt.expected.saturating_add_signed(self.balance);
            receipt.stated_expected = receipt.stated_expected.max(Some(expected));
            self.record.net_increase = 0;
        }
    }
}

/// Whether `movement` is a receipt at the source of its shipment.
fn is_return(movement: &Movement<'_>) -> bool {
    (movement.shipment()).is_some_and(|shipment| movement.destination == Some(shipment.from))
}

/// Whether `operation` is a `handoff.accept` whose writer saw no offer.
pub(super) fn is_early_acceptance(operation: &Operation<'_>) -> bool {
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
        let (postings, waybill) = (movement.transit_postings(), operation.find_waybill());
        let has_difference = (movement.lines.iter()).any(|line| line.quantity != line.expected);
        // The row loses its stamp with its last line.
        let row_stamp =
            match has_difference || is_early_acceptance(operation) || is_return(movement) {
                true => self.read_transit(slot).stamp,
                false => 0,
            };
        let (id, target_index) = repost.map_or((self.context.id, self.target_index), |repost| {
            (repost.target_id, repost.target_index)
        });
        let writer_period = repost.map_or(self.writer_period, |repost| repost.writer_period);
        let is_dispatch = matches!(movement.kind, MovementKind::Dispatch(_));
        let had_row = self.transaction.get(slot).is_some();
        let dispatch = is_dispatch.then(|| {
            let recording = self.describe_recording(None, &operation.observed);
            let time = repost.map_or(Some(recording.recorded_at), |repost| repost.target_time);
            (id, movement.options.occurred_at.or(time))
        });
        let records = self.post_transit(slot, name, dispatch, waybill, postings);
        self.post_to_order(movement, 1);
        if !self.has_rules_6() {
            return;
        }
        if is_dispatch {
            self.check_missed_receipts(slot, movement, &operation.observed, writer_period);
        }
        if let Some(waybill) = waybill.filter(|&waybill| waybill != name) {
            self.record_paper_number(waybill, movement);
        }
        let leaves_early_receipt = had_row && {
            let row = self.read_transit(slot);
            (row.lines.iter()).any(|line| line.quantity < 0)
                && (is_dispatch
                    || (movement.transit_postings()).any(|posting| {
                        (posting.quantity + 1..0).contains(&row.get_quantity(&posting))
                    }))
        };
        let is_routine = records.is_empty()
            && repost.is_none()
            && !is_early_acceptance(operation)
            && !has_difference
            && !is_return(movement)
            && !leaves_early_receipt;
        if is_routine {
            return;
        }
        let ends_line = is_early_acceptance(operation)
            && !movement.options.is_additional
            && writer_period.period != EARLIER_RULES_PERIOD
            // It may repeat the acceptance of an earlier trip.
            && !repost.is_some_and(|repost| repost.needs_transit)
            // An amendment of the conflict has stated what it expected.
            && (repost.is_none() || !self.is_operation_amended(id, target_index));
        let decided_index = repost.map(|repost| repost.target_index);
        let acceptances = movement.transit_postings().filter_map(|posting| {
            let line_hash = posting.hash_names();
            (records.iter().find(|record| record.line_hash == line_hash))?.acceptance
        });
        let has_missed_acceptance = is_dispatch
            && LastAcceptance::combine_hashes(acceptances)
                != ObservedTrips::from_observed(&operation.observed).acceptance_hash;
        self.update_line_records(
            slot,
            movement,
            &records,
            decided_index,
            &mut |this, index, line| {
                if is_dispatch {
                    return this.record_dispatch(line, id, has_missed_acceptance);
                }
                line.record.has_corrected_part |=
                    repost.is_some() && line.balance < line.posting.quantity;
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
                    is_return: is_return(movement),
                    missing_offer_count: 0,
                    row_stamp: Some(row_stamp),
                };
                this.record_receipt(line, receipt, &operation.observed);
            },
        );
    }

    /// Posts the transit of `receipt`, which is a part or a closure, and takes from the closures' losses what that lacks.
    /// For each line, `lines` have the quantity whose dispatch is not posted yet, what `receipt` must expect in addition, and
    /// the earlier closure.
    pub(super) fn post_beside_closure(
        &mut self,
        slot: Slot,
        name: &[u8],
        receipt: &Movement<'_>,
        lines: &[(i64, u64, Option<LastReceipt>)],
    ) {
        let row_stamp = Some(self.read_transit(slot).stamp);
        let records = self.post_transit(slot, name, None, None, receipt.transit_postings());
        self.update_line_records(slot, receipt, &records, None, &mut |this, index, line| {
            let (
                Line {
                    quantity, expected, ..
                },
                (undispatched_quantity, surplus, closure),
            ) = (receipt.lines[index], lines[index]);
            let mut own_receipt = LastReceipt {
                id: this.context.id,
                indexes: [this.target_index, index],
                quantity,
                expected,
                stated_expected: None,
                is_acceptance: false,
                is_return: false,
                missing_offer_count: 0,
                row_stamp,
            };
            this.amend_expected(line, &mut own_receipt, expected + surplus);
            for mut other in [own_receipt].into_iter().chain(closure) {
                let deficit = (line.balance + undispatched_quantity).min(0).unsigned_abs();
                let expected = other.expected - deficit.min(other.compute_loss());
                this.amend_expected(line, &mut other, expected);
                other.stated_expected = Some(expected);
                let has_loss =
                    |last: LastReceipt| last.id == this.context.id && last.compute_loss() > 0;
                if !line.record.receipt.is_some_and(has_loss) {
                    line.record.receipt = Some(other);
                }
            }
        });
    }

    /// Adds to the loss of the closure of `line` the `quantity` that a decision on a part, the entry `part_id`, has returned to
    /// transit. `parts` is the record of the closed trip. Returns whether the line has such a closure.
    fn extend_closure(
        &mut self,
        line: &mut PostedLine<'_>,
        parts: Option<&Parts>,
        part_id: EntryId,
        quantity: i64,
    ) -> bool {
        let Some((parts, mut closure)) = parts.zip(line.record.receipt) else {
            return false;
        };
        let quantity = match parts.has_dispatch {
            true => quantity.min(line.balance),
            false => quantity,
        };
        if quantity <= 0
            || closure.id == part_id
            || closure.is_return
            || closure.compute_loss() == 0
        {
            return false;
        }
        let expected = closure.expected + quantity as u64;
        self.amend_expected(line, &mut closure, expected);
        closure.stated_expected = Some(expected);
        line.record.receipt = Some(closure);
        true
    }

    /// Flags the destination of the posted `dispatch` if its writer has missed a receipt of its item that has taken the
    /// goods of another dispatch. Both trips were open at once, so that may be its own receipt.
    fn check_missed_receipts(
        &mut self,
        slot: Slot,
        dispatch: &Movement<'_>,
        observed: &Observed,
        writer_period: WriterPeriod,
    ) {
        let Some(residue) = ObservedTrips::from_observed(observed).receipt_residue else {
            return;
        };
        let first_period = writer_period.period.max(self.period - 1);
        let receipt_count = self.count_overlapping_receipts(dispatch, first_period);
        let has_missed_receipt = receipt_count > 0
            && (writer_period.is_outdated
                || ObservedTrips::compute_residue(receipt_count) != residue);
        if has_missed_receipt
            && let Some(posting) = dispatch.transit_postings().next()
            && self.read_transit(slot).get_quantity(&posting) == posting.quantity
        {
            self.flag_stock(posting.stock_keys()[1], RecountCauses::STRAY_RECEIPT);
        }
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
        let records = self.post_transit(slot, name, None, operation.find_waybill(), postings);
        self.post_to_order(movement, repost.sign);
        let is_dispatch = matches!(movement.kind, MovementKind::Dispatch(_));
        if repost.sign == 0 || !self.has_rules_6() {
            return;
        }
        let is_part = !is_dispatch
            && !is_return(movement)
            && (movement.lines.iter()).all(|line| line.quantity >= line.expected);
        let closed_parts = is_part
            .then(|| self.find_closed_parts(slot, movement))
            .flatten();
        self.update_line_records(
            slot,
            movement,
            &records,
            Some(repost.target_index),
            &mut |this, _, line| {
                let quantity = -line.posting.quantity;
                if this.extend_closure(line, closed_parts.as_ref(), repost.target_id, quantity) {
                    return;
                }
                let receipt = line.record.receipt;
                let is_recorded = (line
                    .record
                    .previous_trips
                    .iter()
                    .map(|trip| trip.receipt)
                    .chain(receipt))
                .any(|other| other.id == repost.target_id);
                match is_dispatch {
                    true => {
                        line.record = line.record.take_earlier_trips();
                        let source = this.find_stock(line.posting.stock_keys()[0]);
                        line.record.is_overdrawn = source.may_have_stray_receipt;
                    }
                    false => {
                        line.record.has_corrected_part = false;
                        // A return takes, or has taken, what this part had left in transit.
                        if receipt.is_some_and(|last| last.is_return && last.id != repost.target_id)
                            || (!is_recorded && line.record.has_earlier_return())
                        {
                            this.flag_stock(line.posting.stock_keys()[0], RecountCauses::DECISION);
                        } else if line.balance + line.posting.quantity > 0 {
                            line.record.net_increase =
                                (line.record.net_increase).saturating_sub(line.posting.quantity);
                        }
                    }
                }
                (line.record.previous_trips).retain(|trip| trip.receipt.id != repost.target_id);
                let acceptance = receipt
                    .filter(|receipt| is_dispatch && receipt.ends_line() && line.balance < 0);
                line.record.acceptance =
                    acceptance.map(|receipt| LastAcceptance::new(receipt.id, false));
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
        (amendment, observed): (&Amendment<'_>, &Observed),
        operation: &Operation<'_>,
        [old, new]: [&Movement<'_>; 2],
        records: &[LineRecord],
    ) {
        let Some(Shipment { name, .. }) = new.shipment().filter(|_| self.has_rules_6()) else {
            return;
        };
        let Some((slot, _)) = self.copy_transit(name) else {
            return;
        };
        let Line {
            quantity, expected, ..
        } = new.lines[0];
        let (old_line, is_dispatch) = (old.lines[0], matches!(new.kind, MovementKind::Dispatch(_)));
        // What the amendment has added to transit.
        let change = match is_dispatch {
            true => quantity as i64 - old_line.quantity as i64,
            false => old_line.expected as i64 - expected as i64,
        };
        let stated_receipt = LastReceipt {
            id,
            indexes,
            quantity,
            expected,
            stated_expected: Some(expected),
            is_acceptance: operation.type_tag == tag::HANDOFF_ACCEPT,
            is_return: is_return(new),
            missing_offer_count: 0,
            row_stamp: None,
        };
        let stamp = compute_row_stamp(name, id);
        let dispatch_stamp = TransitRow::convert_to_dispatch_stamp(self.read_transit(slot).stamp);
        let part_stamp =
            ObservedDecisions::from_observed(observed).and_then(|observed| observed.dispatch_stamp);
        let is_target = |receipt: &LastReceipt| (receipt.id, receipt.indexes) == (id, indexes);
        let is_part = !is_dispatch && !is_return(new) && amendment.is_of_part();
        let closed_parts = is_part.then(|| self.find_closed_parts(slot, new)).flatten();
        let amend_line = |this: &mut Self, line: &mut PostedLine<'_>| {
            let record = &mut line.record;
            if is_dispatch {
                if record.reduction == 0 {
                    record.original_quantity = old_line.quantity;
                }
                record.reduction = record.reduction.saturating_add_signed(-change);
                let is_own = |receipt: LastReceipt| match names_one_trip(line.name) {
                    true => receipt.row_stamp.is_some(),
                    false => receipt.row_stamp == Some(stamp),
                };
                if record.receipt.is_none_or(is_own) {
                    record.net_increase = record.net_increase.saturating_add(change);
                    record.dispatch_increase =
                        record.dispatch_increase.saturating_add_signed(change);
                    if (1..=change).contains(&line.balance) {
                        line.follow_increase();
                    }
                }
                return this.settle_line(line);
            }
            if amendment.expected.is_some() {
                let is_part = amendment.is_of_part();
                let has_later_part = is_part
                    && (record.receipt)
                        .is_some_and(|receipt| receipt.row_stamp.is_some() && !is_target(&receipt));
                if has_later_part || (is_part && line.balance > 0) {
                    record.reassigned_quantity =
                        record.reassigned_quantity.saturating_add_signed(-change);
                    record.net_increase = record.net_increase.saturating_add(change);
                }
                if has_later_part && change != 0 && line.balance == change {
                    return this.settle_line(line);
                }
                if let Some(receipt) = record.receipt
                    && !is_part
                    && !is_target(&receipt)
                    && receipt.get_dispatch_stamp().is_some()
                    && [0, change].contains(&line.balance)
                {
                    record.push_previous_trip(receipt, record.reduction);
                }
                let row_stamp = record
                    .receipt
                    .filter(is_target)
                    .and_then(|receipt| receipt.row_stamp);
                record.receipt = Some(LastReceipt {
                    row_stamp,
                    ..stated_receipt
                });
                return;
            }
            let receipt = record.receipt.get_or_insert(stated_receipt);
            if is_target(receipt) {
                (receipt.quantity, receipt.expected) = (quantity, expected);
                this.settle_line(line);
            }
        };
        self.update_line_records(
            slot,
            new,
            records,
            Some(indexes[0]),
            &mut |this, _, line| {
                let old_balance = line.balance - change;
                let trip = match is_dispatch {
                    true => line.find_trip(stamp, dispatch_stamp, old_balance),
                    false => (line.record.previous_trips.iter())
                        .rposition(|trip| is_target(&trip.receipt))
                        .map(AmendedTrip::Previous)
                        .or(part_stamp
                            .map(|stamp| line.find_trip(stamp, dispatch_stamp, old_balance)))
                        .unwrap_or(AmendedTrip::Last),
                };
                // The return has taken what this part had left in transit.
                let last_receipt = match trip {
                    AmendedTrip::Last => line.record.receipt,
                    AmendedTrip::Previous(index) => Some(line.record.previous_trips[index].receipt),
                    AmendedTrip::Unrecorded => None,
                };
                // A whole receipt leaves no record, so it may be a part of any trip.
                let may_be_earlier_part = old_line.quantity == old_line.expected
                    && amendment.expected.is_none()
                    && !last_receipt.is_some_and(|last| is_target(&last))
                    && line.record.has_earlier_return();
                if !is_dispatch
                    && quantity != old_line.quantity
                    && (may_be_earlier_part
                        || last_receipt.is_some_and(|last| last.is_return && !is_target(&last)))
                {
                    this.flag_stock(line.posting.stock_keys()[0], RecountCauses::DECISION);
                }
                let has_remainder = match trip {
                    // The early receipt was a further part of that trip.
                    _ if is_dispatch
                        && trip != AmendedTrip::Last
                        && change > 0
                        && line.balance == 0 =>
                    {
                        false
                    }
                    AmendedTrip::Unrecorded => true,
                    AmendedTrip::Previous(index) => {
                        this.amend_previous_trip(line, index, change, &amend_line) != 0
                    }
                    AmendedTrip::Last
                        if this.extend_closure(line, closed_parts.as_ref(), id, change) =>
                    {
                        false
                    }
                    AmendedTrip::Last => {
                        amend_line(this, line);
                        line.record.is_overdrawn |=
                            line.balance < old_balance && (is_dispatch || old_balance >= 0);
                        line.record.has_doubtful_loss |= !is_dispatch
                            && amendment.expected.is_none()
                            && old_line.quantity == old_line.expected
                            && quantity < expected;
                        match old_balance {
                            ..=0 => old_line.quantity > 0 && line.balance > 0,
                            // Nothing shows whether the open goods are those of this dispatch.
                            _ => {
                                dispatch_stamp.is_none()
                                    && !names_one_trip(name)
                                    && old_balance != old_line.quantity as i64
                                    && this.count_overlapping_receipts(new, this.period - 1) > 1
                            }
                        }
                    }
                };
                let is_unmatched = match is_dispatch {
                    true => !this.has_expected_amendment(),
                    false => amendment.is_of_part() && trip != AmendedTrip::Last,
                };
                if change != 0 && has_remainder && is_unmatched {
                    this.flag_unsettled_line(line, trip != AmendedTrip::Last || old_balance > 0);
                }
            },
        );
    }

    /// Calls `amend_line` with the previous trip at `index` of `line`, to whose balance an amendment has added `change`.
    /// Returns that trip's balance.
    fn amend_previous_trip(
        &mut self,
        line: &mut PostedLine<'_>,
        index: usize,
        change: i64,
        amend_line: &dyn Fn(&mut Self, &mut PostedLine<'_>),
    ) -> i64 {
        let trip = line.record.previous_trips[index];
        let balance = trip.balance.saturating_add(change);
        let record = LineRecord {
            receipt: Some(trip.receipt),
            reduction: trip.reduction,
            ..LineRecord::default()
        };
        let mut trip_line = PostedLine {
            balance,
            record,
            ..*line
        };
        amend_line(self, &mut trip_line);
        line.balance += trip_line.balance - balance;
        line.record.previous_trips[index] = PreviousTrip {
            receipt: trip_line.record.receipt.unwrap_or(trip.receipt),
            reduction: trip_line.record.reduction,
            balance: trip_line.balance,
            ..trip
        };
        trip_line.balance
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
            let mut record = LineRecord {
                line_hash,
                period,
                ..record.cloned().unwrap_or_default()
            };
            record.remove_expired_trips();
            lines.push(PostedLine {
                name,
                posting,
                balance: row.get_quantity(&posting),
                record,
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
                records.insert(
                    line_hash,
                    record.trim_record(line.balance, !names_one_trip(name)),
                );
            }
        }
        let value = self.transaction.get(slot).unwrap_or_default().to_vec();
        let mut row = TransitRow::decode(&value).unwrap_or_default();
        (row.records).retain(|record| !records.contains_key(&record.line_hash));
        row.records.extend(records.into_values().flatten());
        row.records.truncate(crate::MAX_LIST_LENGTH);
        let max_trip_count = crate::MAX_LIST_LENGTH / row.records.len().max(1);
        for record in &mut row.records {
            record.truncate_previous_trips(max_trip_count);
        }
        self.write_transit(slot, name, row);
    }

    /// `has_missed_acceptance` is set if the writer of the dispatch `id` saw other acceptances than its lines have.
    fn record_dispatch(
        &mut self,
        line: &mut PostedLine<'_>,
        id: EntryId,
        has_missed_acceptance: bool,
    ) {
        let (old_balance, quantity) = (
            line.balance - line.posting.quantity,
            line.posting.quantity as u64,
        );
        let mut record = std::mem::take(&mut line.record);
        line.record = record.take_earlier_trips();
        line.record.is_overdrawn = record.is_overdrawn;
        line.record.has_doubtful_loss = record.has_doubtful_loss;
        line.record.acceptance = record.acceptance.map(|acceptance| LastAcceptance {
            has_dispatch: true,
            ..acceptance
        });
        line.record.has_several_dispatches = old_balance > 0;
        // The acceptance has taken the goods of one dispatch, and may belong to this one.
        let is_ambiguous = has_missed_acceptance
            && record
                .acceptance
                .is_some_and(|acceptance| acceptance.has_dispatch);
        match record.receipt.filter(|_| old_balance <= 0) {
            Some(mut receipt)
                if receipt.missing_offer_count > 0 || (old_balance < 0 && !receipt.ends_line()) =>
            {
                receipt.missing_offer_count = receipt.missing_offer_count.saturating_sub(1);
                if receipt.row_stamp.is_some() {
                    receipt.row_stamp = Some(compute_row_stamp(line.name, id));
                }
                line.record.receipt = Some(receipt);
                if receipt.ends_line() && line.balance > 0 && record.mixed_period.is_some() {
                    self.flag_stock(line.posting.stock_keys()[1], RecountCauses::STRAY_RECEIPT);
                }
                self.settle_line(line);
            }
            Some(mut receipt)
                if is_ambiguous
                    && receipt.is_acceptance
                    && receipt.compute_loss() > 0
                    && quantity == receipt.quantity =>
            {
                self.amend_expected(line, &mut receipt, quantity);
            }
            Some(receipt) if old_balance == 0 => {
                line.record.push_previous_trip(receipt, record.reduction)
            }
            _ => {}
        }
        if line.balance < 0 && !record.receipt.is_some_and(|receipt| receipt.ends_line()) {
            line.record.mixed_period = Some(self.period);
        }
        // It has absorbed what remained of another trip.
        if record.is_overdrawn && line.balance > 0 {
            self.flag_unsettled_line(line, true);
        }
        if is_ambiguous && (line.balance > 0 || line.record.receipt.is_none()) {
            self.flag_stock(line.posting.stock_keys()[1], RecountCauses::STRAY_RECEIPT);
        }
    }

    /// `observed` is what the writer of `receipt` has recorded.
    fn record_receipt(
        &mut self,
        line: &mut PostedLine<'_>,
        mut receipt: LastReceipt,
        observed: &Observed,
    ) {
        let old_balance = line.balance - line.posting.quantity;
        let mut missing_offer_count = (old_balance <= 0).then_some(0);
        if let Some(mut previous) = line.record.receipt.filter(LastReceipt::ends_line) {
            if previous.missing_offer_count > 0 {
                missing_offer_count = Some(previous.missing_offer_count);
            }
            // Had the offer been ordered last, `previous` would not have ended the line.
            let is_further_part =
                receipt.ends_line() || receipt.expected <= previous.compute_loss();
            if observed.follows_early_acceptance() && is_further_part && previous.compute_loss() > 0
            {
                let quantity = previous.quantity;
                self.amend_expected(line, &mut previous, quantity);
                line.record.receipt = Some(previous);
            }
        }
        let ended_receipt = line.record.receipt.filter(|_| old_balance == 0);
        if let Some(previous) = ended_receipt.filter(|last| last.get_dispatch_stamp().is_some()) {
            (line.record).push_previous_trip(previous, line.record.reduction);
        }
        // Its node has taken `expected` from an offer that another has replaced.
        let is_offer_replaced = receipt.is_acceptance
            && !receipt.ends_line()
            && line.target_index.is_none()
            && old_balance > 0
            && line.balance < 0;
        if is_offer_replaced {
            let expected = receipt
                .quantity
                .max(old_balance as u64)
                .min(receipt.expected);
            self.amend_expected(line, &mut receipt, expected);
        }
        let is_short_acceptance = receipt.is_acceptance && receipt.compute_loss() > 0;
        if receipt.ends_line() || is_short_acceptance {
            // It includes a loss that has just been withdrawn.
            let old_balance = line.balance - line.posting.quantity;
            let has_dispatch = old_balance > 0
                || (old_balance < 0
                    && line
                        .record
                        .acceptance
                        .is_some_and(|acceptance| acceptance.has_dispatch));
            line.record.acceptance = Some(LastAcceptance::new(receipt.id, has_dispatch));
        }
        let may_be_short = receipt.ends_line() && line.balance > 0;
        if line.record.has_several_dispatches
            || (may_be_short && line.record.mixed_period.is_some())
        {
            receipt.stated_expected = Some(receipt.expected);
            if is_short_acceptance || may_be_short {
                self.flag_stock(line.posting.stock_keys()[1], RecountCauses::STRAY_RECEIPT);
            }
        }
        if receipt.ends_line() && (line.balance < 0 || receipt.expected == 0) {
            receipt.missing_offer_count = missing_offer_count.map_or(0, |count| count + 1);
        }
        line.record.receipt = Some(receipt);
        let has_missed_increase = !observed.is_part_of_increased_dispatch()
            && line.balance > 0
            && line.balance as u64 <= line.record.dispatch_increase;
        if has_missed_increase {
            line.follow_increase();
        }
        self.settle_line(line);
        if line.balance <= 0 {
            line.record.net_increase = 0;
        } else if has_missed_increase
            || (receipt.is_return && line.balance <= line.record.net_increase)
        {
            self.flag_unsettled_line(line, false);
        }
        if receipt.is_return && line.record.has_doubtful_loss {
            self.flag_unsettled_line(line, true);
        }
        line.record.is_overdrawn |= receipt.is_return || old_balance > 0;
        line.record.is_overdrawn |= ended_receipt.is_none()
            && old_balance >= 0
            && line.balance.unsigned_abs() <= line.record.reduction;
    }

    /// Flags the destination of `line`, whose balance has a remainder of an ended trip. The source is flagged too if goods
    /// have recently returned to it, or if `flags_source`, since a return copies its quantity from the line.
    fn flag_unsettled_line(&mut self, line: &PostedLine<'_>, flags_source: bool) {
        let [source, destination] = line.posting.stock_keys();
        self.flag_stock(destination, RecountCauses::DECISION);
        if flags_source || self.find_stock(source).may_have_stray_receipt {
            self.flag_stock(source, RecountCauses::DECISION);
        }
    }

    /// Moves the balance of `line` towards 0, as far as its last receipt permits.
    fn settle_line(&mut self, line: &mut PostedLine<'_>) {
        let Some(mut receipt) = line.record.receipt else {
            return;
        };
        // Without that increase, the receipt would have ended the line with excess goods.
        if line.balance > 0
            && line.balance == line.record.net_increase
            && receipt.quantity > receipt.expected
            && !receipt.ends_line()
        {
            receipt.stated_expected = Some(receipt.expected.saturating_add_signed(line.balance));
            line.record.net_increase = 0;
        }
        let max_reduction = (line.record.reduction).saturating_add(line.record.reassigned_quantity);
        let max_expected = receipt.stated_expected.unwrap_or(crate::MAX_QUANTITY);
        let expected = receipt.expected.saturating_add_signed(line.balance);
        // Otherwise the receipt is early, and its dispatch will cover it.
        if receipt.ends_line() || expected.saturating_add(max_reduction) >= max_expected {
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
