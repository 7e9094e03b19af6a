//! Goods in transit, and the counters of their receipts.

use std::collections::BTreeSet;

use kumo_ledger_frozen::formats::{Identity, Route, RowBuffer, emit_varint};
use kumo_log::codec::{decode_zigzag, encode_zigzag, read_bytes, read_varint};
use kumo_log::{DecodeError, codec};
use serde::{Deserialize, Serialize};
use smallvec::{SmallVec, smallvec};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::stock::{decode_integers, encode_integers};
use super::{Counter, LineRecord, Parts, ReceiptDigests, ReceiptItems, StockKey, Table};
use crate::shipment_code::ShipmentCode;

/// The most final digits of a shipment's name that are its serial number in the key of a [`ReceiptRow`].
const MAX_SERIAL_DIGITS: usize = 6;
/// Precedes the [records](LineRecord), and those the waybill. No UTF-8 text has this byte.
const RECORDS_PREFIX: u8 = 0xff;
/// Precedes the waybill after an amendment of the dispatch. No UTF-8 text has this byte either.
const AMENDED_DISPATCH_PREFIX: u8 = 0xfe;
/// Precede the [`Parts`] and the day of the dispatch, and those the other prefixes. No UTF-8 text has these bytes.
const PARTS_PREFIX: u8 = 0xfd;
const DISPATCH_DAY_PREFIX: u8 = 0xfc;
/// From rules version 6 on, it is set in a stamp that does not identify the dispatch of the row's open lines.
const UNKNOWN_DISPATCH_BIT: u64 = 1 << 21;

/// The balance of one transit account. A negative one is an **early receipt**.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct TransitLine<'a> {
    pub from: &'a [u8],
    pub to: &'a [u8],
    pub item: &'a [u8],
    pub lot: &'a [u8],
    pub quantity: i64,
}

impl<'a> TransitLine<'a> {
    #[inline]
    pub(crate) fn from_route(Route { source, to }: Route<'a>, quantity: i64) -> Self {
        Self {
            from: source.site,
            to,
            item: source.item,
            lot: source.lot,
            quantity,
        }
    }

    /// The names that identify the account within its shipment.
    #[inline]
    pub fn names(&self) -> [&'a [u8]; 4] {
        [self.from, self.to, self.item, self.lot]
    }

    /// Hashes those names.
    pub fn hash_names(&self) -> u64 {
        super::hash_instance(&self.names())
    }

    /// Hashes its source and its destination.
    pub fn hash_route(&self) -> u64 {
        super::hash_instance(&[self.from, self.to])
    }

    /// The stock rows of the source and the destination.
    pub fn stock_keys(&self) -> [StockKey<'a>; 2] {
        [self.from, self.to].map(|site| StockKey {
            site,
            item: self.item,
            lot: self.lot,
        })
    }
}

/// The transit accounts with one name.
#[derive(Clone, Default)]
pub struct TransitRow<'a> {
    /// Identifies the entry that created the row, or from rules version 6 on its last dispatch. It is 0 if the name has a UUID.
    pub stamp: u64,
    /// Ascending by [names](TransitLine::names). None has the quantity 0.
    pub lines: Vec<TransitLine<'a>>,
    /// The label of the last dispatch that had one.
    pub waybill: Option<&'a [u8]>,
    /// From rules version 6 on, at most one for each line. They can outlast the `lines`.
    pub records: Vec<LineRecord>,
    /// From rules version 6 on, whether the last dispatch is amended. Its receipts may expect more than it has.
    pub has_amended_dispatch: bool,
    /// From rules version 7 on, the day on which the goods of the open lines left, since 1970.
    pub dispatched_on: Option<u64>,
    /// From rules version 7 on, at most one record for each route. They can outlast the `lines`.
    pub parts: Vec<Parts>,
}

impl<'a> TransitRow<'a> {
    /// Decodes the row's `value`.
    #[inline]
    pub fn decode(mut value: &'a [u8]) -> Result<Self, DecodeError> {
        let (stamp, mut lines) = (read_varint(&mut value)?, Vec::new());
        let mut line = TransitLine::default();
        while !value.is_empty() {
            line.quantity = decode_zigzag(read_varint(&mut value)?);
            if line.quantity == 0 {
                break;
            }
            for (name, is_site) in [
                (&mut line.from, true),
                (&mut line.item, false),
                (&mut line.lot, false),
                (&mut line.to, true),
            ] {
                let length = read_varint(&mut value)?;
                if length > 0 || !is_site {
                    *name = read_bytes(&mut value, length)?;
                }
            }
            lines.push(line);
        }
        let (mut dispatched_on, mut parts) = (None, Vec::new());
        if let [DISPATCH_DAY_PREFIX, rest @ ..] = value {
            value = rest;
            dispatched_on = Some(read_varint(&mut value)?);
        }
        if let [PARTS_PREFIX, bytes @ ..] = value {
            (parts, value) = codec::decode_prefix("parts", bytes)?;
        }
        let has_amended_dispatch = value.first() == Some(&AMENDED_DISPATCH_PREFIX);
        let (records, label) = match &value[has_amended_dispatch.into()..] {
            [RECORDS_PREFIX, bytes @ ..] => codec::decode_prefix("line records", bytes)?,
            label => (Vec::new(), label),
        };
        let waybill = Some(label).filter(|label| !label.is_empty());
        Ok(Self {
            stamp,
            lines,
            waybill,
            records,
            has_amended_dispatch,
            dispatched_on,
            parts,
        })
    }

    /// A site that the previous line has too is stored as an empty name.
    #[inline]
    pub(crate) fn encode(&self) -> RowBuffer {
        let (mut value, mut previous) = (RowBuffer::new(), TransitLine::default());
        emit_varint(self.stamp, |byte| value.push(byte));
        for line in &self.lines {
            emit_varint(encode_zigzag(line.quantity), |byte| value.push(byte));
            let omit_equal = |site: &'a [u8], previous| if site == previous { b"" } else { site };
            for name in [
                omit_equal(line.from, previous.from),
                line.item,
                line.lot,
                omit_equal(line.to, previous.to),
            ] {
                emit_varint(name.len() as u64, |byte| value.push(byte));
                value.extend_from_slice(name);
            }
            previous = *line;
        }
        let has_records = !self.records.is_empty();
        let has_details = self.dispatched_on.is_some() || !self.parts.is_empty();
        if has_details || self.waybill.is_some() || self.has_amended_dispatch || has_records {
            value.push(0);
            if let Some(day) = self.dispatched_on {
                value.push(DISPATCH_DAY_PREFIX);
                emit_varint(day, |byte| value.push(byte));
            }
            if !self.parts.is_empty() {
                value.push(PARTS_PREFIX);
                value.extend_from_slice(&codec::encode(&self.parts));
            }
            value.extend(self.has_amended_dispatch.then_some(AMENDED_DISPATCH_PREFIX));
            if has_records {
                value.push(RECORDS_PREFIX);
                value.extend_from_slice(&codec::encode(&self.records));
            }
            value.extend_from_slice(self.waybill.unwrap_or_default());
        }
        value
    }

    /// Adds `sign` times `lines` to the row `value`, and encodes the open lines. The result is empty if there are none.
    pub(crate) fn add_open_lines<'b>(
        value: &[u8],
        lines: impl Iterator<Item = TransitLine<'b>>,
        sign: i64,
    ) -> RowBuffer {
        let mut row = TransitRow::decode(value).unwrap_or_default();
        for line in lines {
            row.add_posting(TransitLine {
                quantity: sign * line.quantity,
                ..line
            });
        }
        row.lines.retain(|line| line.quantity > 0);
        match row.lines.is_empty() {
            true => RowBuffer::new(),
            false => row.encode(),
        }
    }

    /// Returns `stamp` if it is that of a dispatch.
    pub(crate) fn convert_to_dispatch_stamp(stamp: u64) -> Option<u64> {
        (stamp != 0 && stamp & UNKNOWN_DISPATCH_BIT == 0).then_some(stamp)
    }

    /// Records that `stamp` does not identify the dispatch of the open lines.
    pub(crate) fn mark_unknown_dispatch(&mut self) {
        if self.stamp != 0 {
            self.stamp |= UNKNOWN_DISPATCH_BIT;
        }
    }

    /// Whether no account of `postings` would be negative after them.
    pub(crate) fn covers(mut self, mut postings: impl Iterator<Item = TransitLine<'a>>) -> bool {
        postings.all(|posting| self.add_posting(posting).1 >= 0)
    }

    /// The lines that are dispatched and not received.
    pub fn open_lines(&self) -> impl Iterator<Item = &TransitLine<'a>> {
        self.lines.iter().filter(|line| line.quantity > 0)
    }

    /// Returns the balance of the account of `line`.
    pub fn get_quantity(&self, line: &TransitLine<'_>) -> i64 {
        self.find_index(line)
            .map_or(0, |index| self.lines[index].quantity)
    }

    /// Returns the record of `line` in `period`.
    pub fn find_record(&self, line: &TransitLine<'_>, period: i64) -> Option<&LineRecord> {
        let line_hash = (!self.records.is_empty()).then(|| line.hash_names())?;
        (self.records.iter())
            .find(|record| record.line_hash == line_hash)
            .filter(|record| !record.is_expired(period) || self.get_quantity(line) != 0)
    }

    /// Removes the parts and the records that say nothing in `period`.
    pub(crate) fn remove_expired_records(&mut self, period: i64) {
        if !self.parts.is_empty() {
            let route_hashes = BTreeSet::from_iter(self.lines.iter().map(TransitLine::hash_route));
            (self.parts).retain(|parts| {
                parts.outlasts_lines(period) || route_hashes.contains(&parts.route_hash)
            });
        }
        if self.records.iter().any(|record| record.is_expired(period)) {
            let line_hashes = Vec::from_iter(self.lines.iter().map(TransitLine::hash_names));
            (self.records).retain(|record| {
                !record.is_expired(period) || line_hashes.contains(&record.line_hash)
            });
        }
    }

    /// Whether the row says no more in `period` than a missing one.
    pub(crate) fn is_expired(&self, period: i64) -> bool {
        self.lines.is_empty()
            && self.records.iter().all(|record| record.is_expired(period))
            && !self.parts.iter().any(|parts| parts.outlasts_lines(period))
    }

    /// Adds the quantity of `posting` to its account, and returns the old and the new balance.
    #[inline]
    pub(crate) fn add_posting(&mut self, posting: TransitLine<'a>) -> (i64, i64) {
        let position = self.find_index(&posting);
        let old_quantity = position.map_or(0, |index| self.lines[index].quantity);
        let new_quantity = old_quantity.saturating_add(posting.quantity);
        match (position, new_quantity) {
            (Ok(index), 0) => drop(self.lines.remove(index)),
            (Ok(index), _) => self.lines[index].quantity = new_quantity,
            (Err(_), 0) => {}
            (Err(index), _) => self.lines.insert(index, posting),
        }
        (old_quantity, new_quantity)
    }

    /// Returns the API's `instance` of `line` as a handoff.
    pub fn compute_instance(&self, line: &TransitLine<'_>) -> u64 {
        super::hash_instance(&(self.stamp, line.names(), line.quantity))
    }

    #[inline]
    fn find_index(&self, line: &TransitLine<'_>) -> Result<usize, usize> {
        self.lines
            .binary_search_by(|other| other.names().cmp(&line.names()))
    }
}

/// The recent receipts, applied or rejected, of one shipment code, or of the shipments with one other name and destination.
#[derive(Clone, Default)]
pub struct ReceiptRow {
    /// The period of the last one.
    pub period: i64,
    /// Their number.
    pub receipts: Counter,
    /// Those of the goods that each one expected and received, unless it is reversed. Only the writer's node reads
    /// this and `is_rejected`.
    pub(crate) digests: ReceiptDigests,
    /// From rules version 6 on, their items.
    pub(crate) items: ReceiptItems,
    /// Whether the last one was rejected.
    pub is_rejected: bool,
    /// From rules version 6 on, whether two of them have had a common digest.
    pub has_repeated_goods: bool,
    /// From rules version 6 on, whether a dispatch with another name has had this folded one as its `waybill`.
    pub is_waybill: bool,
    /// From rules version 6 on, whether an early receipt has had this folded name.
    pub is_early_receipt: bool,
}

impl ReceiptRow {
    /// Returns the key for the shipment `name` and its destination `to`. The codes of one process have consecutive
    /// keys, and so have names that differ only in a final serial number. Such keys take a few bits each in a snapshot.
    #[inline]
    pub fn encode_key(name: &[u8], to: &[u8]) -> SmallVec<[u8; 8]> {
        let mut key = smallvec![Table::Receipts as u8];
        match ShipmentCode::parse(name) {
            Some(code) => key.extend_from_slice(&code.to_key_number().to_be_bytes()[1..]),
            None => key.extend_from_slice(&hash_serial_name(name, to).to_be_bytes()[3..]),
        }
        key
    }

    /// Decodes the row's `value`.
    pub fn decode(mut value: &[u8]) -> Result<Self, DecodeError> {
        let [period, current, first_digest, previous, flags] = decode_integers(&mut value)?;
        let mut digests = ReceiptDigests::default();
        digests
            .0
            .extend(Some(first_digest as u32).filter(|&digest| digest != 0));
        // No digest is 0, and the items start with that byte.
        while value.first().is_some_and(|&byte| byte != 0) {
            digests.0.push(read_varint(&mut value)? as u32);
        }
        Ok(Self {
            period: period as i64,
            receipts: Counter { current, previous },
            digests,
            items: ReceiptItems(value.into()),
            is_rejected: flags & 1 != 0,
            has_repeated_goods: flags & 2 != 0,
            is_waybill: flags & 4 != 0,
            is_early_receipt: flags & 8 != 0,
        })
    }

    #[inline]
    pub(crate) fn encode(&self) -> RowBuffer {
        let (Counter { current, previous }, digests) = (self.receipts, &self.digests.0);
        let integers = [
            self.period as u64,
            current,
            digests.first().map_or(0, |&digest| digest.into()),
            previous,
            u64::from(self.is_rejected)
                | u64::from(self.has_repeated_goods) << 1
                | u64::from(self.is_waybill) << 2
                | u64::from(self.is_early_receipt) << 3,
        ];
        let mut buffer = [0; 64];
        let length = encode_integers(
            &integers,
            digests.len() > 1 || !self.items.0.is_empty(),
            &mut buffer,
        );
        let mut value = RowBuffer::from_slice(&buffer[..length]);
        for &digest in digests.iter().skip(1) {
            emit_varint(digest.into(), |byte| value.push(byte));
        }
        value.extend_from_slice(&self.items.0);
        value
    }

    /// Returns the digests of the receipts in `period` and the one before it.
    pub(crate) fn get_recent_digests(&self, period: i64) -> ReceiptDigests {
        self.digests.advance(period - self.period)
    }

    /// Returns how many of the receipts since the start of `first_period` may have one of `items`.
    pub(crate) fn count_overlapping_receipts<'a>(
        &self,
        items: impl Iterator<Item = [&'a [u8]; 2]>,
        first_period: i64,
    ) -> u64 {
        let receipt_count = self.count_since(first_period);
        receipt_count - self.items.count_disjoint_receipts(items, receipt_count)
    }

    /// Returns the number of receipts since the start of `first_period`.
    #[inline]
    pub fn count_since(&self, first_period: i64) -> u64 {
        self.receipts.sum_since(self.period, first_period)
    }
}

/// Returns the number in the last digits of `name`, plus a hash of `to`, the other bytes and the digit count.
#[inline]
fn hash_serial_name(name: &[u8], to: &[u8]) -> u64 {
    let digits = name.iter().rev().take(MAX_SERIAL_DIGITS);
    let digit_count = digits.take_while(|byte| byte.is_ascii_digit()).count();
    let (stem, digits) = name.split_at(name.len() - digit_count);
    let serial = (digits.iter()).fold(0, |serial, digit| 10 * serial + u64::from(digit - b'0'));
    xxh3_64_with_seed(stem, xxh3_64_with_seed(to, digit_count as u64)).wrapping_add(serial)
}

/// A handoff name and route that was accepted or cancelled under rules version 3 or 4. Those versions store only a hash
/// of the names, so the raise cannot compute the key of a [`ReceiptRow`]. Only the writer's node reads this row.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct EndedWaybill {
    /// The last accepted and the last cancelled quantity.
    pub quantities: [Option<u64>; 2],
}

impl EndedWaybill {
    /// Returns the key for the handoff `name` and the route of `line`.
    pub fn encode_key(name: &[u8], line: &TransitLine<'_>) -> Vec<u8> {
        let identity = Identity::from_value(&[name, line.from, line.to, line.item, line.lot]);
        Self::convert_key(&identity.to_bytes())
    }

    /// Returns the key for the waybill that has `identity` under versions 3 and 4.
    pub(crate) fn convert_key(identity: &[u8]) -> Vec<u8> {
        [&[Table::EndedWaybill as u8], &identity[..5]].concat()
    }
}
