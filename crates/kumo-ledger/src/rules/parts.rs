//! Deliveries in parts. A **part** is a receipt at the destination that expects no more than arrived. A **closure** also
//! books the remainder as a loss, which follows the parts that its writer lacked.
//!
//! The posting index has no receipt counters, so those decide only flags and rejections here, and never a loss.

use std::collections::BTreeSet;

use kumo_view::Slot;

use super::{Executor, compute_digests};
use crate::Addition;
use crate::names::names_one_trip;
use crate::operation::{Line, Movement, MovementKind, Operation};
use crate::rows::{
    EqualPart, GoodsDigest, LastReceipt, Parts, ReceiptRow, RecountCauses, TransitLine, TransitRow,
};

/// A new part is compared with this many earlier ones.
const MAX_GOODS_HASH_COUNT: usize = 64;

/// Returns `None` if nothing has arrived. Unlike a digest, it ignores the lines of 0, which a closure lists and a part omits.
fn hash_arrived_goods(receipt: &Movement<'_>) -> Option<u32> {
    let lines = receipt.lines.iter().filter(|line| line.quantity > 0);
    let hashes =
        lines.map(|line| crate::rows::hash_instance(&(line.item, line.lot, line.quantity)) as u32);
    hashes.reduce(u32::wrapping_add)
}

/// A part or a closure, and the state of its transit row before it.
pub(crate) struct Part {
    record: Parts,
    lines: Vec<PartLine>,
    closes: bool,
    repeats_closure: bool,
    /// Whether it may have the same goods as a part that its writer lacked.
    has_equal_part: bool,
}

struct PartLine {
    /// The goods in transit. Before the dispatch, it is what the earlier parts leave of `sent`.
    remainder: i64,
    /// What is added to the line's balance to get that.
    undispatched_quantity: i64,
    /// What the line must have for this receipt.
    required_quantity: i64,
    /// What a closure must expect in addition, since a decision that its writer lacked has returned that to transit.
    surplus: u64,
    /// The closure whose loss the receipt may reduce.
    closure: Option<LastReceipt>,
    /// Whether a return may have ended the line.
    may_be_returned: bool,
    /// Whether the goods may be those of another part.
    may_repeat: bool,
}

impl PartLine {
    /// The quantity of the dispatch that no part has received.
    fn compute_missing_quantity(&self) -> i64 {
        let loss = self.closure.map_or(0, |closure| closure.compute_loss());
        self.remainder.saturating_add_unsigned(loss)
    }
}

impl Part {
    /// Returns `None` if `receipt` has a line twice. `row` is its transit row. `may_reopen` is set if it cannot
    /// belong to a later trip than a closure there.
    fn new(
        receipt: &Movement<'_>,
        row: &TransitRow<'_>,
        period: i64,
        closes: bool,
        may_reopen: bool,
    ) -> Option<Self> {
        let postings = || receipt.transit_postings().zip(receipt.lines.iter());
        let names = BTreeSet::from_iter(postings().map(|(posting, _)| posting.names()));
        if names.len() < receipt.lines.len() {
            return None;
        }
        let route_hash = receipt.transit_postings().next()?.hash_route();
        let record = row
            .parts
            .iter()
            .find(|parts| parts.route_hash == route_hash);
        let mut record = Parts {
            route_hash,
            ..record.cloned().unwrap_or_default()
        };
        record.has_dispatch |= row.open_lines().any(|line| line.hash_route() == route_hash);
        let describe_line = |(posting, line): (TransitLine<'_>, &Line<'_>)| {
            let undispatched_quantity = if record.has_dispatch {
                0
            } else {
                line.sent as i64
            };
            let line_record = row.find_record(&posting, period);
            let last_receipt = line_record.and_then(|line| line.receipt);
            let remainder = row.get_quantity(&posting) + undispatched_quantity;
            // Under a reusable name, any other remainder may be that of a later trip.
            let max_surplus = match receipt.shipment() {
                _ if !closes => 0,
                Some(shipment) if record.has_increase && names_one_trip(shipment.name) => i64::MAX,
                _ => line_record.map_or(0, |line| line.net_increase),
            };
            PartLine {
                remainder,
                surplus: (remainder - line.expected as i64).min(max_surplus).max(0) as u64,
                undispatched_quantity,
                required_quantity: line.quantity.min(line.expected) as i64,
                closure: last_receipt.filter(|last| {
                    record.is_closed && may_reopen && !last.is_return && last.compute_loss() > 0
                }),
                may_be_returned: last_receipt.is_some_and(|last| last.is_return),
                may_repeat: false,
            }
        };
        Some(Self {
            lines: postings().map(describe_line).collect(),
            record,
            closes,
            repeats_closure: false,
            has_equal_part: false,
        })
    }

    /// Whether the dispatch has these goods besides those of the other parts.
    fn fits_dispatch(&self) -> bool {
        (self.lines.iter()).all(|line| line.required_quantity <= line.compute_missing_quantity())
    }

    /// Whether those goods are also still in transit, instead of in a closure's loss. The view forgets a dispatch that
    /// has arrived whole, so `sent` counts only if all of the `receipt_count` earlier receipts are parts.
    pub(crate) fn is_open(&self, receipt_count: u64) -> bool {
        (self.record.has_dispatch || receipt_count <= self.record.count)
            && (self.lines.iter()).all(|line| line.required_quantity <= line.remainder)
    }

    /// Whether it fits the dispatch, and each overlapping receipt in `receipts` that its writer lacked is a part of the
    /// same trip. It then marks the lines that may repeat one of them.
    pub(super) fn compare_receipts(
        &mut self,
        receipt: &Movement<'_>,
        operation: &Operation<'_>,
        receipts: &ReceiptRow,
        first_period: i64,
    ) -> bool {
        let count_receipts = |lines: &[Line<'_>]| {
            let items = lines.iter().map(|line| [line.item, line.lot]);
            receipts.count_overlapping_receipts(items, first_period)
        };
        let Some(seen_count) = operation.observed.get_overlap_count() else {
            return false;
        };
        let missed_count = count_receipts(&receipt.lines).abs_diff(seen_count);
        // A closure of a shipment that has arrived whole books no loss.
        let has_no_effect = self.closes
            && (self.lines.iter()).all(|line| {
                line.required_quantity == 0 && line.remainder == 0 && !line.may_be_returned
            });
        if !self.fits_dispatch()
            || receipts.is_rejected
            || (missed_count > self.record.count && !has_no_effect)
        {
            return false;
        }
        let digests = [compute_digests(receipt)[1], GoodsDigest::COMPLETE];
        let has_known_goods = !receipt.options.is_additional
            && (digests.into_iter()).any(|digest| receipts.digests.contains(digest));
        self.has_equal_part = missed_count > 0
            && hash_arrived_goods(receipt)
                .is_some_and(|hash| has_known_goods || self.record.goods_hashes.contains(&hash));
        // Two clerks have each stated that these goods are the last.
        self.repeats_closure = self.closes && has_known_goods;
        for (state, line) in self.lines.iter_mut().zip(receipt.lines.iter()) {
            let empty_closure = state.closure.filter(|closure| closure.quantity == 0);
            state.may_repeat = line.quantity > 0
                && (has_known_goods
                    || (missed_count > u64::from(empty_closure.is_some())
                        && count_receipts(std::slice::from_ref(line)) > 0));
        }
        true
    }
}

impl Executor<'_> {
    /// Returns `receipt`, which is `operation`, as a part of the transit row in `slot`. A receipt of a whole dispatch is none.
    pub(crate) fn find_part(
        &mut self,
        slot: Slot,
        receipt: &Movement<'_>,
        operation: &Operation<'_>,
    ) -> Option<Part> {
        let MovementKind::Receipt(shipment) = receipt.kind else {
            return None;
        };
        // Without the dispatch, a writer cannot tell which trip of a reusable name it closes or completes.
        let is_trip_known =
            || names_one_trip(shipment.name) || receipt.lines.iter().all(|line| line.sent == 0);
        let closes = receipt.options.closes && is_trip_known();
        if !self.has(Addition::Parts)
            || receipt.destination != Some(shipment.to)
            || super::line_records::is_early_acceptance(operation)
            || (!closes
                && receipt
                    .lines
                    .iter()
                    .any(|line| line.quantity < line.expected))
        {
            return None;
        }
        let period = self.period;
        let mut row = self.read_transit(slot);
        row.remove_expired_records(period);
        let is_whole = row.lines.len() == receipt.lines.len()
            && (receipt.transit_postings()).all(|line| row.get_quantity(&line) == -line.quantity);
        if is_whole && !closes && row.parts.is_empty() {
            return None;
        }
        // The writer records one of these causes if its view had ended the trip.
        let causes = RecountCauses::STRAY_RECEIPT | RecountCauses::REPEATED_RECEIPT;
        let may_reopen = names_one_trip(shipment.name)
            || (is_trip_known() && !operation.observed.recount_causes.intersects(causes));
        let mut part = Part::new(receipt, &row, period, closes, may_reopen)?;
        // A return that precedes its dispatch leaves no record of its line, but marks the source.
        for (line, posting) in part.lines.iter_mut().zip(receipt.transit_postings()) {
            line.may_be_returned |= closes
                && self
                    .find_stock(posting.stock_keys()[0])
                    .may_have_stray_receipt;
        }
        Some(part)
    }

    /// Posts the transit of `part`, which is `receipt` and `operation`, to the row `name` in `slot`.
    #[cold]
    pub(super) fn post_part(
        &mut self,
        (slot, name): (Slot, &[u8]),
        mut part: Part,
        receipt: &Movement<'_>,
        operation: &Operation<'_>,
    ) {
        // With the record, the row would take the postings for those of another kind of entry.
        self.update_row_parts(slot, name, |parts| {
            parts.retain(|other| other.route_hash != part.record.route_hash)
        });
        let changes_loss = part
            .lines
            .iter()
            .zip(receipt.lines.iter())
            .any(|(state, line)| {
                state.closure.is_some()
                    || state.surplus > 0
                    || (part.closes && state.remainder < line.expected as i64)
            });
        if changes_loss {
            let lines = Vec::from_iter(
                (part.lines.iter())
                    .map(|line| (line.undispatched_quantity, line.surplus, line.closure)),
            );
            self.post_beside_closure(slot, name, receipt, &lines);
        } else {
            self.post_shipment(slot, name, receipt, operation, None);
        }
        let postings = receipt.transit_postings().zip(receipt.lines.iter());
        for (state, (posting, line)) in part.lines.iter().zip(postings) {
            if state.may_repeat {
                self.add_unverified_line(&mut part.record, &posting);
            }
            let repeats_closure = part.repeats_closure && state.closure.is_some();
            if state.compute_missing_quantity() == state.required_quantity && !repeats_closure {
                self.remove_unverified_line(&mut part.record, &posting, true);
            } else if state.remainder <= (line.expected + state.surplus) as i64 {
                self.remove_unverified_line(&mut part.record, &posting, false);
            }
        }
        if let Some(site) = receipt.destination.filter(|_| part.has_equal_part) {
            part.record.equal_part = Some(EqualPart {
                id: self.context.id,
                site: site.to_vec(),
            });
        }
        let hashes = &mut part.record.goods_hashes;
        hashes.extend(hash_arrived_goods(receipt).filter(|hash| !hashes.contains(hash)));
        hashes.drain(..hashes.len().saturating_sub(MAX_GOODS_HASH_COUNT));
        part.record.period = self.period;
        part.record.count += 1;
        part.record.is_closed |= part.closes;
        self.update_row_parts(slot, name, |parts| parts.push(part.record));
    }

    /// Returns the record of the route of `movement` in the row in `slot`, if a closure has ended its trip.
    pub(super) fn find_closed_parts(
        &mut self,
        slot: Slot,
        movement: &Movement<'_>,
    ) -> Option<Parts> {
        let route_hash = movement.transit_postings().next()?.hash_route();
        let mut records = self.read_transit(slot).parts.into_iter();
        records.find(|parts| parts.route_hash == route_hash && parts.is_closed)
    }

    fn update_row_parts(&mut self, slot: Slot, name: &[u8], update: impl FnOnce(&mut Vec<Parts>)) {
        let value = self.transaction.get(slot).unwrap_or_default().to_vec();
        let mut row = TransitRow::decode(&value).unwrap_or_default();
        update(&mut row.parts);
        self.write_transit(slot, name, row);
    }

    /// Updates `parts` after a `posting` other than a part's, which has given its line the `balance`.
    #[cold]
    pub(super) fn update_parts(
        &mut self,
        parts: &mut Parts,
        posting: &TransitLine<'_>,
        balance: i64,
        is_dispatch: bool,
    ) {
        if is_dispatch && !parts.has_dispatch {
            if balance <= 0 {
                self.remove_unverified_line(parts, posting, balance == 0);
            }
        } else if posting.quantity != 0 {
            parts.count = 0;
            if !is_dispatch && posting.quantity > 0 {
                (parts.has_increase, parts.equal_part) = (true, None);
            }
            // A return may copy its quantity from the line.
            if self.remove_unverified_line(parts, posting, false) {
                self.flag_stock(posting.stock_keys()[0], RecountCauses::REPEATED_RECEIPT);
            }
        }
    }

    /// Flags the destination of `line` until its parts add up to its dispatch.
    fn add_unverified_line(&mut self, parts: &mut Parts, line: &TransitLine<'_>) {
        let position = parts.unverified_lines.binary_search(&line.hash_names());
        if let Err(index) = position {
            parts.unverified_lines.insert(index, line.hash_names());
        }
        self.update_stock(line.stock_keys()[1], &mut |this, row| {
            row.add_unverified_line(position.is_err(), this.context.id)
        });
    }

    /// Unless `is_verified`, the destination of `line` keeps its flag until a count. Returns whether it was unverified.
    fn remove_unverified_line(
        &mut self,
        parts: &mut Parts,
        line: &TransitLine<'_>,
        is_verified: bool,
    ) -> bool {
        let Ok(index) = parts.unverified_lines.binary_search(&line.hash_names()) else {
            return false;
        };
        parts.unverified_lines.remove(index);
        self.update_stock(line.stock_keys()[1], &mut |this, row| {
            if row.remove_unverified_line() && !is_verified {
                row.add_causes(RecountCauses::REPEATED_RECEIPT, this.context.id);
            }
        });
        true
    }
}
