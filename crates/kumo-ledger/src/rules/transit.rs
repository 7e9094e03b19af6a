//! The transit postings of shipments.

use kumo_ledger_frozen::formats::{RowBuffer, compute_row_stamp};
use kumo_log::EntryId;
use kumo_view::Slot;

use super::{Executor, quote_name};
use crate::names::names_one_trip;
use crate::operation::{
    EARLIER_RULES_PERIOD, HandoffEnd, Line, Movement, MovementKind, Operation, Posting, Shipment,
};
use crate::reason::{ALREADY_EXISTS, EXCESS_QUANTITY, NOT_FOUND, OVERFLOW};
use crate::rows::{
    GoodsDigest, LineRecord, ReceiptDigests, ReceiptRow, RecountCauses, Table, TransitLine,
    TransitRow,
};
use crate::{Addition, MAX_TRANSIT_ROW_BYTES, tag};

/// The causes that put the rows at both ends of a shipment in doubt.
const ROUTE_CAUSES: RecountCauses =
    RecountCauses::REPEATED_RECEIPT.union(RecountCauses::POSSIBLE_RETRY);

/// Returns the digests of the expected and of the received goods of `receipt`.
pub(crate) fn compute_digests(receipt: &Movement<'_>) -> [GoodsDigest; 2] {
    let lines = receipt.lines.iter();
    [
        GoodsDigest::from_lines(
            lines
                .clone()
                .map(|line| (line.item, line.lot, line.expected)),
        ),
        GoodsDigest::from_lines(lines.map(|line| (line.item, line.lot, line.quantity))),
    ]
}

impl Executor<'_> {
    /// Executes the transit and loss postings of `movement`. Returns `causes` with those that it adds.
    pub(super) fn execute_other_postings(
        &mut self,
        movement: &Movement<'_>,
        operation: &Operation<'_>,
        mut causes: RecountCauses,
    ) -> RecountCauses {
        let transit_slot = (movement.shipment())
            .and_then(|shipment| self.take_large_slot(Table::Transit, shipment.name));
        let (mut needs_transit, mut receipts) = (false, None);
        let mut route_causes = ROUTE_CAUSES;
        let mut part = (transit_slot.filter(|_| !self.is_rejected()))
            .and_then(|slot| self.find_part(slot, movement, operation));
        if let MovementKind::Receipt(shipment) = movement.kind {
            // Without a posting or a conflict, nothing else would contradict a return of the same goods.
            route_causes |= RecountCauses::REJECTED_ENTRY;
            let slot =
                self.take_slot(|| ReceiptRow::encode_key(shipment.name, shipment.to).to_vec());
            let row = self.read_receipts(slot);
            let first_period = self.writer_period.period.max(self.period - 1);
            let receipt_count = row.count_since(first_period);
            receipts = Some((
                slot,
                row.digests.is_empty() && names_one_trip(shipment.name),
            ));
            for (posting, line) in movement.transit_postings().zip(movement.lines.iter()) {
                if line.quantity > line.expected {
                    for key in posting.stock_keys() {
                        self.flag_stock(key, RecountCauses::EXCESS_GOODS);
                    }
                }
            }
            // The writer could not rule out a repetition. The dispatch does, whenever it is ordered.
            if causes.contains(RecountCauses::STRAY_RECEIPT) {
                causes -= RecountCauses::STRAY_RECEIPT;
                if transit_slot.is_some_and(|slot| !self.is_in_transit(slot, movement)) {
                    self.mark_route(movement);
                    // The row of a diverted delivery counts no early receipt, so it needs its own flag.
                    for Posting { key, .. } in movement.postings() {
                        if self.has_rules_6() && ![shipment.from, shipment.to].contains(&key.site) {
                            self.flag_stock(key, RecountCauses::STRAY_RECEIPT);
                        }
                    }
                }
            }
            let has_missed_receipt = receipt_count
                != match self.has_rules_6() {
                    true => operation.observed.get_receipt_count(),
                    false => operation.observed.counter.unwrap_or(0),
                };
            let items = movement.lines.iter().map(|line| [line.item, line.lot]);
            if !self.writer_period.is_outdated
                && let Some(part) = &mut part
                && part.compare_receipts(movement, operation, &row, first_period)
            {
                // The sum of the parts shows whether one repeats another.
            } else if has_missed_receipt
                && self.has_rules_6()
                && !self.writer_period.is_outdated
                && let Some(slot) = transit_slot
                && operation.observed.get_overlap_count()
                    == Some(row.count_overlapping_receipts(items, first_period))
            {
                // The dispatch shows whether it has the goods of all receipts.
                if !self.is_in_transit(slot, movement) {
                    self.mark_route(movement);
                }
            } else if has_missed_receipt || self.writer_period.is_outdated {
                causes |= RecountCauses::REPEATED_RECEIPT;
                // Earlier rules left no counter, but a writer that saw the offer cannot have received it early.
                needs_transit = receipt_count > 0
                    || (self.writer_period.period == EARLIER_RULES_PERIOD
                        && operation.observed.instance.is_some());
            }
        }
        if causes.intersects(route_causes) {
            self.flag_route(movement, causes & route_causes);
        }
        if !self.is_rejected() {
            // `post_shipment` may withdraw a part of these.
            self.post_losses(self.context.id, movement, &operation.observed, 1);
            if let Some((slot, shipment)) = transit_slot.zip(movement.shipment()) {
                self.check_transit(slot, shipment, movement, needs_transit);
                self.check_order(movement);
                if receipts.is_some()
                    && self.has_rules_6()
                    && !names_one_trip(shipment.name)
                    && !self.is_in_transit(slot, movement)
                {
                    self.record_paper_number(shipment.name, movement);
                }
                self.mark_return(shipment, movement);
                match part {
                    Some(part) => self.post_part((slot, shipment.name), part, movement, operation),
                    None => self.post_shipment(slot, shipment.name, movement, operation, None),
                }
            }
            let line = movement.lines[0];
            if operation.type_tag == tag::HANDOFF_ACCEPT && line.quantity > line.expected {
                self.reject(EXCESS_QUANTITY, || {
                    format!(
                        "{} were offered; `shipment.receive` records a greater quantity",
                        line.expected
                    )
                });
            }
        }
        if let Some((slot, is_first_of_trip)) = receipts {
            let is_complete = is_first_of_trip
                && !self.is_rejected()
                && !movement.options.closes
                && transit_slot.is_some_and(|slot| self.read_transit(slot).lines.is_empty());
            let digests = match is_complete {
                true => [GoodsDigest::COMPLETE; 2],
                false => compute_digests(movement),
            };
            let lines = if is_complete {
                &[][..]
            } else {
                &movement.lines
            };
            self.count_receipt(
                slot,
                &ReceiptDigests::new(&digests, self.has_rules_6()),
                lines,
            );
        }
        causes
    }

    fn check_transit(
        &mut self,
        slot: Slot,
        shipment: Shipment<'_>,
        movement: &Movement<'_>,
        needs_transit: bool,
    ) {
        if needs_transit && !self.is_in_transit(slot, movement) {
            self.reject(NOT_FOUND, || {
                format!("{} has been received", quote_name(shipment.name))
            });
        }
        if matches!(movement.kind, MovementKind::Dispatch(_))
            && self.read_transit(slot).open_lines().next().is_some()
        {
            self.reject(ALREADY_EXISTS, || {
                format!(
                    "a shipment named {} is in transit",
                    quote_name(shipment.name)
                )
            });
        }
    }

    /// Returns the receipt row in `slot` as that of the current period.
    #[inline]
    fn advance_receipts(&mut self, slot: Slot) -> ReceiptRow {
        let mut row = self.read_receipts(slot);
        let is_recent = row.period >= self.period - 1;
        ReceiptRow {
            period: self.period,
            receipts: row.receipts.advance(self.period - row.period),
            items: std::mem::take(&mut row.items),
            is_rejected: row.is_rejected && is_recent,
            has_repeated_goods: row.has_repeated_goods && is_recent,
            is_waybill: row.is_waybill && is_recent,
            is_early_receipt: row.is_early_receipt && is_recent,
            digests: self.get_digests(row),
        }
    }

    /// Records `number`, which is the `waybill` of a dispatch or the name of an early receipt. If it has been both, the
    /// goods of `movement` may be received twice. The comparison ignores ASCII case, spaces and punctuation.
    pub(super) fn record_paper_number(&mut self, number: &[u8], movement: &Movement<'_>) {
        let Some(shipment) = movement.shipment() else {
            return;
        };
        let bytes = (number.iter()).filter(|byte| !byte.is_ascii() || byte.is_ascii_alphanumeric());
        let number = Vec::from_iter(bytes.map(u8::to_ascii_uppercase));
        let slot = (self.transaction).resolve_key(&ReceiptRow::encode_key(&number, shipment.to));
        let mut row = self.advance_receipts(slot);
        match movement.kind {
            MovementKind::Receipt(_) => row.is_early_receipt = true,
            _ => row.is_waybill = true,
        }
        self.transaction.put(slot, &row.encode());
        if row.is_waybill && row.is_early_receipt {
            self.mark_route(movement);
        }
    }

    /// Adds a receipt to the counter in `slot`. Without `lines`, it may have any item.
    fn count_receipt(&mut self, slot: Slot, digests: &ReceiptDigests, lines: &[Line<'_>]) {
        let mut row = self.advance_receipts(slot);
        row.is_rejected = self.is_rejected();
        row.has_repeated_goods |= self.has_rules_6() && row.digests.intersects(digests);
        row.digests.insert_all(digests, self.has_rules_6());
        row.receipts.current += 1;
        if self.has_rules_6() {
            let receipt_count = row.count_since(self.period - 1);
            row.items.push_receipt(
                lines.iter().map(|line| [line.item, line.lot]),
                receipt_count,
            );
        }
        self.transaction.put(slot, &row.encode());
    }

    /// Rules version 5 keeps each digest for as long as its `row`.
    fn get_digests(&self, row: ReceiptRow) -> ReceiptDigests {
        match self.has_rules_6() {
            true => row.get_recent_digests(self.period),
            false => row.digests,
        }
    }

    /// Lets the precheck accept the goods of the reversed `receipt` again.
    pub(super) fn remove_digests(&mut self, shipment: Shipment<'_>, receipt: &Movement<'_>) {
        let slot = self
            .transaction
            .resolve_key(&ReceiptRow::encode_key(shipment.name, shipment.to));
        let (mut row, digests) = (self.read_receipts(slot), compute_digests(receipt));
        if !row.digests.is_empty() {
            match digests.iter().any(|&digest| row.digests.contains(digest)) {
                true => digests
                    .into_iter()
                    .for_each(|digest| row.digests.remove(digest)),
                false => row.digests.remove(GoodsDigest::COMPLETE),
            }
            self.transaction.put(slot, &row.encode());
        }
    }

    pub(crate) fn read_receipts(&mut self, slot: Slot) -> ReceiptRow {
        self.transaction
            .get(slot)
            .and_then(|value| ReceiptRow::decode(value).ok())
            .unwrap_or_default()
    }

    /// Returns how many receipts of the name and destination of `movement` since the start of `first_period` may have
    /// one of its items.
    pub(crate) fn count_overlapping_receipts(
        &mut self,
        movement: &Movement<'_>,
        first_period: i64,
    ) -> u64 {
        let Some(shipment) = movement.shipment() else {
            return 0;
        };
        let key = ReceiptRow::encode_key(shipment.name, shipment.to);
        let slot = self.transaction.resolve_key(&key);
        let items = movement.lines.iter().map(|line| [line.item, line.lot]);
        (self.read_receipts(slot)).count_overlapping_receipts(items, first_period)
    }

    pub(super) fn read_transit(&mut self, slot: Slot) -> TransitRow<'_> {
        self.transaction
            .get(slot)
            .and_then(|value| TransitRow::decode(value).ok())
            .unwrap_or_default()
    }

    /// Returns the slot and a copy of the transit row of `name`, which the operation has not declared.
    pub(crate) fn copy_transit(&mut self, name: &[u8]) -> Option<(Slot, RowBuffer)> {
        self.copy_large_row(Table::Transit, name)
    }

    pub(super) fn copy_large_row(
        &mut self,
        table: Table,
        name: &[u8],
    ) -> Option<(Slot, RowBuffer)> {
        let slot = self.measure_row(|this| this.resolve_row(table, &[name]))?;
        Some((slot, self.transaction.get(slot).unwrap_or_default().into()))
    }

    /// Whether the transit row in `slot` has everything that `receipt` expects.
    pub(crate) fn is_in_transit(&mut self, slot: Slot, receipt: &Movement<'_>) -> bool {
        self.read_transit(slot).covers(receipt.transit_postings())
    }

    /// Removes the record of each line that it changes. Returns all records that the row had. `dispatch` has the
    /// entry and the time of `postings`, if they are a new dispatch.
    pub(super) fn post_transit<'b>(
        &mut self,
        slot: Slot,
        name: &[u8],
        dispatch: Option<(EntryId, Option<u64>)>,
        waybill: Option<&[u8]>,
        postings: impl Iterator<Item = TransitLine<'b>>,
    ) -> Vec<LineRecord> {
        let old_value = RowBuffer::from_slice(self.transaction.get(slot).unwrap_or_default());
        let mut row = TransitRow::decode(&old_value).unwrap_or_default();
        if row.lines.is_empty() {
            row.stamp = compute_row_stamp(name, self.context.id);
        }
        if let Some((_, time)) = dispatch.filter(|_| self.has(Addition::DispatchDay)) {
            row.dispatched_on = time.map(|time| time / crate::SECONDS_PER_DAY);
        }
        match dispatch.map(|(id, _)| id) {
            _ if !self.has_rules_6() => {}
            Some(id) if row.open_lines().next().is_none() => {
                row.stamp = compute_row_stamp(name, id)
            }
            None if !row.lines.is_empty() => {}
            _ => row.mark_unknown_dispatch(),
        }
        row.remove_expired_records(self.period);
        let old_records = row.records.clone();
        row.waybill = waybill.or(row.waybill);
        let mut dispatched_route = None;
        for posting in postings {
            let (old_quantity, new_quantity) = row.add_posting(posting);
            self.add_quantity(new_quantity, 0);
            if let Some(parts) =
                (row.parts.iter_mut()).find(|parts| parts.route_hash == posting.hash_route())
            {
                self.update_parts(parts, &posting, new_quantity, dispatch.is_some());
                dispatched_route = dispatch.and(Some(parts.route_hash));
            }
            if posting.quantity != 0 && !row.records.is_empty() {
                let line_hash = posting.hash_names();
                row.records.retain(|record| record.line_hash != line_hash);
            }
            row.has_amended_dispatch &=
                posting.quantity <= 0 || old_quantity > 0 || new_quantity <= 0;
            let change = i64::from(new_quantity < 0) - i64::from(old_quantity < 0);
            for key in posting.stock_keys().into_iter().filter(|_| change != 0) {
                self.update_stock(key, &mut |_, row| {
                    row.early_receipt_count = row.early_receipt_count.saturating_add_signed(change)
                });
            }
        }
        if let Some(parts) =
            (row.parts.iter_mut()).find(|parts| Some(parts.route_hash) == dispatched_route)
        {
            // A second dispatch starts another trip.
            parts.is_closed &= !std::mem::replace(&mut parts.has_dispatch, true);
        }
        // An early receipt beside an open line of its name probably has a mistyped site, item or lot.
        if row.lines.len() > 1 && row.open_lines().next().is_some() {
            for key in row
                .lines
                .iter()
                .filter(|line| line.quantity < 0)
                .take(crate::MAX_LIST_LENGTH)
                .flat_map(TransitLine::stock_keys)
            {
                self.update_stock(key, &mut |_, row| row.may_have_stray_receipt = true);
            }
        }
        self.write_transit(slot, name, row);
        old_records
    }

    pub(super) fn write_transit(&mut self, slot: Slot, name: &[u8], mut row: TransitRow<'_>) {
        if row.is_expired(self.period) {
            return self.transaction.delete(slot);
        }
        if row.lines.is_empty() {
            (row.stamp, row.waybill, row.has_amended_dispatch) = (0, None, false);
            row.dispatched_on = None;
        }
        match row.encode() {
            value if value.len() <= MAX_TRANSIT_ROW_BYTES => self.transaction.put(slot, &value),
            _ => self.reject(OVERFLOW, || {
                format!(
                    "the lines of {} would exceed {MAX_TRANSIT_ROW_BYTES} bytes",
                    quote_name(name)
                )
            }),
        }
    }

    pub(super) fn mark_amended_dispatch(&mut self, slot: Slot) {
        let mut row = self.read_transit(slot);
        row.has_amended_dispatch = true;
        if !row.lines.is_empty() {
            let value = row.encode();
            self.transaction.put(slot, &value);
        }
    }

    /// A return may cancel goods that an early receipt with a mistyped name has delivered, whichever is ordered first.
    pub(super) fn mark_return(&mut self, shipment: Shipment<'_>, movement: &Movement<'_>) {
        if movement.destination.is_some_and(|site| site != shipment.to) {
            self.mark_route(movement);
        }
    }

    /// Flags the rows at both ends of `movement` for as long as they have an early receipt.
    fn mark_route(&mut self, movement: &Movement<'_>) {
        for key in movement
            .transit_postings()
            .flat_map(|posting| posting.stock_keys())
        {
            self.update_stock(key, &mut |_, row| row.may_have_stray_receipt = true);
        }
    }

    /// Flags the rows of each line of `movement` at both ends of its shipment.
    pub(super) fn flag_route(&mut self, movement: &Movement<'_>, causes: RecountCauses) {
        for key in movement
            .transit_postings()
            .flat_map(|posting| posting.stock_keys())
        {
            self.flag_stock(key, causes);
        }
    }

    #[inline(never)]
    pub(super) fn end_handoff(&mut self, end: &HandoffEnd<'_>, operation: &Operation<'_>) {
        let (next_slot, mut operation) = (self.next_slot.take(), operation.clone());
        // It records no counter, and names no row for a reconcile.
        operation.observed.recount_causes |= RecountCauses::REPEATED_RECEIPT;
        let value = self
            .copy_transit(end.name)
            .map(|(_, value)| value)
            .unwrap_or_default();
        let is_open = end
            .find_receipt(&value)
            .inspect(|receipt| self.execute_movement(receipt, &operation))
            .is_some();
        self.next_slot = next_slot;
        if !is_open {
            self.reject(NOT_FOUND, || format!("no single handoff named {} is open; give its `from`, `to`, `item` and `quantity`, or use `shipment.receive`", quote_name(end.name)));
        }
        if let Some(key) = end.destination.filter(|_| !is_open) {
            self.flag_stock(key, RecountCauses::REPEATED_RECEIPT);
        }
    }

    /// Moves the early receipts with the name `receipt` to the name `shipment`, whose open lines must cover them.
    pub(super) fn join_receipt(&mut self, shipment: &[u8], receipt: &[u8]) {
        let Some(((shipment_slot, shipment_value), (receipt_slot, receipt_value))) =
            self.copy_transit(shipment).zip(self.copy_transit(receipt))
        else {
            return;
        };
        let dispatched = TransitRow::decode(&shipment_value).unwrap_or_default();
        let mut lines = TransitRow::decode(&receipt_value).unwrap_or_default().lines;
        lines.retain(|line| line.quantity < 0);
        if lines.is_empty()
            || lines
                .iter()
                .any(|line| dispatched.get_quantity(line) < -line.quantity)
        {
            return self.reject(NOT_FOUND, || {
                format!(
                    "{} is no early receipt whose route and goods {} has in transit",
                    quote_name(receipt),
                    quote_name(shipment)
                )
            });
        }
        self.post_transit(shipment_slot, shipment, None, None, lines.iter().copied());
        self.post_transit(
            receipt_slot,
            receipt,
            None,
            None,
            lines.iter().map(|line| TransitLine {
                quantity: -line.quantity,
                ..*line
            }),
        );
        for route_lines in
            lines.chunk_by(|first, second| [first.from, first.to] == [second.from, second.to])
        {
            let TransitLine { from, to, .. } = route_lines[0];
            if !self.is_site_allowed(from) {
                self.check_site(to);
            }
            let [receipt_slot, shipment_slot] = [receipt, shipment].map(|name| {
                self.transaction
                    .resolve_key(&ReceiptRow::encode_key(name, to))
            });
            let row = self.read_receipts(receipt_slot);
            let digests = self.get_digests(row);
            self.count_receipt(receipt_slot, &ReceiptDigests::default(), &[]);
            self.count_receipt(shipment_slot, &digests, &[]);
        }
        // A rejected join cannot find these rows, so no join may increment `reports`.
        for key in lines.iter().flat_map(TransitLine::stock_keys) {
            self.flag_stock(key, RecountCauses::STRAY_RECEIPT);
        }
    }
}
