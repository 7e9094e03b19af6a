//! The row of one lot of one item at one site.

use kumo_ledger_frozen::formats::emit_varint;
use kumo_log::codec::read_varint;
use kumo_log::{DecodeError, EntryId, LogId};

use super::LastCount;

/// A row of period 0 has the `count_period` -2.
const COUNT_PERIOD_OFFSET: i64 = 2;
/// The layout of [`StockRow::compute_instance`].
const INSTANCE_HASH_BITS: u32 = 28;
const INSTANCE_CHECK_OFFSET: u32 = INSTANCE_HASH_BITS + u16::BITS;
/// The position of [`StockRow::unreconciled_count_total`] in the integer that has the causes.
const UNRECONCILED_TOTAL_OFFSET: u32 = u16::BITS;
/// The same for [`StockRow::unverified_lines`].
const UNVERIFIED_LINES_OFFSET: u32 = UNRECONCILED_TOTAL_OFFSET + u8::BITS;

bitflags::bitflags! {
    /// Why a stock row needs a recount.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
    pub struct RecountCauses: u16 {
        /// The physical order of a count and a movement or another count is unknown. A reconcile clears only this cause.
        const CONCURRENT = 1;
        /// A count's client had not seen the row's last movement.
        const STALE_COUNT = 1 << 1;
        /// A count was rejected, or a movement was rejected and is no conflict.
        const REJECTED_ENTRY = 1 << 2;
        /// A shipment may have been received twice.
        const REPEATED_RECEIPT = 1 << 3;
        /// A decision could not be posted exactly, or contradicts another.
        const DECISION = 1 << 4;
        /// An entry may be a retry that counts twice.
        const POSSIBLE_RETRY = 1 << 5;
        /// A client set `requests_recount`.
        const REQUESTED = 1 << 6;
        /// More goods arrived than were dispatched.
        const EXCESS_GOODS = 1 << 7;
        /// More goods have left than the balance had.
        const SHORTFALL = 1 << 8;
        /// A dispatch was recorded after its receipt, so a count may include it.
        const LATE_DISPATCH = 1 << 9;
        /// An early receipt was joined to another shipment, or may belong to a cancelled one.
        const STRAY_RECEIPT = 1 << 10;
        /// A movement's `occurred_at` does not tell whether the last count includes it.
        const UNCERTAIN_TIME = 1 << 11;
        /// Earlier rules had flagged the row.
        const EARLIER_RULES = 1 << 12;
    }
}

/// The number of operations of one kind in a row's period and in the one before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct Counter {
    pub current: u64,
    pub previous: u64,
}

impl Counter {
    /// Returns the number of operations since the start of `first_period`, in a row that has `row_period`.
    #[inline(always)]
    pub fn sum_since(self, row_period: i64, first_period: i64) -> u64 {
        self.current * u64::from(row_period >= first_period)
            + self.previous * u64::from(row_period > first_period)
    }

    /// Returns the counter `period_count` periods later.
    #[inline]
    pub(crate) fn advance(self, period_count: i64) -> Self {
        match period_count {
            ..=0 => self,
            1 => Self {
                current: 0,
                previous: self.current,
            },
            _ => Self::default(),
        }
    }
}

/// The period in which an entry was written, as a later position in the order sees it.
#[derive(Clone, Copy, Debug)]
pub struct WriterPeriod {
    /// Its number.
    pub period: i64,
    /// Whether the entry's counters can no longer be compared.
    pub is_outdated: bool,
}

/// A stock account.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StockRow {
    /// Negative if more goods have left than were recorded.
    pub balance: i64,
    /// The sum of the open reservations. It may exceed the balance.
    pub reserved: u64,
    /// The period of each counter's `current`.
    pub period: i64,
    /// The movements, counts and voids that name the row, applied or rejected.
    pub reports: Counter,
    /// Its counts, applied or rejected.
    pub counts: Counter,
    /// Its reconciles, and the entries that may change the result of one.
    pub flags: Counter,
    /// No count has a later period.
    pub count_period: i64,
    /// The causes that entries have set since the last count that missed nothing.
    pub causes: RecountCauses,
    /// The early receipts from or to the row.
    pub early_receipt_count: u64,
    /// Whether an inflow was rejected since the last count that missed nothing.
    pub has_rejected_inflow: bool,
    /// Whether a shipment from or to the row has recently returned, or had an early receipt beside open lines.
    pub may_have_stray_receipt: bool,
    /// Twice the number of [unverified lines](super::Parts::unverified_lines) to the row, plus 1 if one has had a part
    /// since the last count that missed nothing.
    unverified_lines: u16,
    pub(crate) last_count: LastCount,
    /// From rules version 6 on, the counts since the last reconcile, from the first that has cleared
    /// [`RecountCauses::CONCURRENT`] on. Their variances may need a reconcile.
    pub(crate) unreconciled_count_total: u8,
    /// The id of the last entry that added a cause. The log is text, which the row codec stores in a dictionary.
    flag_log: [u8; 32],
    flag_index: u64,
}

impl StockRow {
    /// Returns the row of a key that has none in `period`. An earlier row may have been collected.
    #[inline]
    pub fn new(period: i64) -> Self {
        Self {
            period,
            count_period: period - COUNT_PERIOD_OFFSET,
            ..Self::default()
        }
    }

    /// Decodes the row's `value`.
    #[inline(always)]
    pub fn decode(mut value: &[u8]) -> Result<Self, DecodeError> {
        let integers: [u64; 16] = decode_integers(&mut value)?;
        let get_counter = |current: usize, previous: usize| Counter {
            current: integers[current],
            previous: integers[previous],
        };
        Ok(Self {
            balance: (integers[0] as i64).wrapping_sub(integers[13] as i64),
            reports: get_counter(1, 3),
            period: integers[2] as i64,
            count_period: (integers[4] as i64).wrapping_sub(COUNT_PERIOD_OFFSET),
            last_count: LastCount::from_integers([integers[5], integers[8]]),
            counts: get_counter(6, 7),
            reserved: integers[9],
            flags: get_counter(10, 11),
            causes: RecountCauses::from_bits_retain(integers[12] as u16),
            unreconciled_count_total: (integers[12] >> UNRECONCILED_TOTAL_OFFSET) as u8,
            unverified_lines: (integers[12] >> UNVERIFIED_LINES_OFFSET) as u16,
            early_receipt_count: integers[14] >> 2,
            has_rejected_inflow: integers[14] & 2 != 0,
            may_have_stray_receipt: integers[14] & 1 != 0,
            flag_index: integers[15],
            flag_log: value.try_into().unwrap_or_default(),
        })
    }

    #[inline(always)]
    pub(crate) fn encode<'a>(&self, buffer: &'a mut [u8; 192]) -> &'a [u8] {
        let [count_time, count_details] = self.last_count.to_integers();
        let integers = [
            self.quantity(),
            self.reports.current,
            self.period as u64,
            self.reports.previous,
            (self.count_period + COUNT_PERIOD_OFFSET) as u64,
            count_time,
            self.counts.current,
            self.counts.previous,
            count_details,
            self.reserved,
            self.flags.current,
            self.flags.previous,
            u64::from(self.unverified_lines) << UNVERIFIED_LINES_OFFSET
                | u64::from(self.unreconciled_count_total) << UNRECONCILED_TOTAL_OFFSET
                | u64::from(self.causes.bits()),
            self.shortfall(),
            self.early_receipt_count << 2
                | u64::from(self.has_rejected_inflow) << 1
                | u64::from(self.may_have_stray_receipt),
            self.flag_index,
        ];
        let mut length = encode_integers(&integers, !self.causes.is_empty(), buffer);
        if !self.causes.is_empty() {
            buffer[length..][..self.flag_log.len()].copy_from_slice(&self.flag_log);
            length += self.flag_log.len();
        }
        &buffer[..length]
    }

    /// The quantity on hand.
    #[inline(always)]
    pub fn quantity(&self) -> u64 {
        self.balance.max(0) as u64
    }

    /// The goods that have left, and that no inflow explains.
    #[inline(always)]
    pub fn shortfall(&self) -> u64 {
        self.balance.min(0).unsigned_abs()
    }

    /// The quantity that no reservation has.
    #[inline(always)]
    pub fn unreserved_quantity(&self) -> u64 {
        self.quantity().saturating_sub(self.reserved)
    }

    /// The quantity that is reserved but not on hand.
    #[inline(always)]
    pub fn deficit(&self) -> u64 {
        self.reserved.saturating_sub(self.quantity())
    }

    /// The stored causes, and those that last as long as a shortfall, an early receipt or an unverified line does.
    pub fn recount_causes(&self) -> RecountCauses {
        let mut causes = RecountCauses::empty();
        causes.set(RecountCauses::SHORTFALL, self.balance < 0);
        causes.set(
            RecountCauses::STRAY_RECEIPT,
            self.may_have_stray_receipt && self.early_receipt_count > 0,
        );
        causes.set(
            RecountCauses::REPEATED_RECEIPT,
            self.unverified_lines & 1 != 0,
        );
        causes | self.causes
    }

    /// Whether the balance may differ from the shelf.
    pub fn needs_recount(&self) -> bool {
        !self.recount_causes().is_empty()
    }

    /// Whether stock lists show the row.
    pub fn is_listed(&self) -> bool {
        self.balance > 0 || self.needs_recount()
    }

    /// The last entry that added to `causes`.
    pub fn flagged_by(&self) -> Option<EntryId> {
        let mut log = [0; 16];
        hex::decode_to_slice(self.flag_log, &mut log).ok()?;
        Some(EntryId {
            log: LogId(log),
            index: self.flag_index,
        })
    }

    /// Whether the row has been counted.
    pub fn was_counted(&self) -> bool {
        self.last_count.exists()
    }

    /// The time of the last count by its writer's clock, in Unix seconds. Earlier rules did not store it.
    pub fn counted_at(&self) -> Option<u64> {
        self.last_count.time()
    }

    /// Returns the API's `instance`. Every movement and count changes it, even a rejected one. Above a hash, it has the
    /// low bytes of the row's period and of its counts, and check bits.
    pub fn compute_instance(&self) -> u64 {
        let state = (
            self.balance,
            self.period,
            self.reports.current,
            self.reports.previous,
        );
        let counters = u16::from_le_bytes([self.period as u8, self.counts.current as u8]);
        add_check_bits(
            u64::from(counters) << INSTANCE_HASH_BITS
                | (super::hash_instance(&state) % (1 << INSTANCE_HASH_BITS)),
        )
    }

    /// Whether `instance` is that of the row's present state. One of release 0.3.0 is a longer form of the same hash.
    pub fn has_instance(&self, instance: u64) -> bool {
        (instance ^ self.compute_instance()).trailing_zeros() >= INSTANCE_HASH_BITS
    }

    /// Whether the row is known to have a count that it lacked when it had `instance`.
    pub fn has_count_after(&self, instance: u64) -> bool {
        let [period, counts] = ((instance >> INSTANCE_HASH_BITS) as u16).to_le_bytes();
        let is_valid =
            instance != 0 && instance == add_check_bits(instance % (1 << INSTANCE_CHECK_OFFSET));
        is_valid
            && match (self.period as u8).wrapping_sub(period) as i8 {
                ..0 => false,
                age @ 0..=1 => {
                    let present_counts =
                        self.count_since(self.counts, self.period - i64::from(age));
                    (present_counts as u8).wrapping_sub(counts) as i8 > 0
                }
                _ => self.counts != Counter::default(),
            }
    }

    /// Returns the part of the row's `counter` that is in `first_period` or later.
    #[inline(always)]
    pub fn count_since(&self, counter: Counter, first_period: i64) -> u64 {
        counter.sum_since(self.period, first_period)
    }

    /// Whether the row has a count that an entry with `observed_counts` had not seen.
    #[inline(always)]
    pub fn has_missed_count(&self, observed_counts: u64, writer: WriterPeriod) -> bool {
        match writer.is_outdated {
            true => self.count_period >= writer.period,
            false => observed_counts != self.count_since(self.counts, writer.period),
        }
    }

    /// Whether a decision leaves the balance as it is, because its target has missed a count. From rules version 6 on,
    /// that needs a count which the row records.
    pub fn is_repost_skipped(
        &self,
        observed_counts: u64,
        target: WriterPeriod,
        rules_version: u32,
    ) -> bool {
        self.has_missed_count(observed_counts, target)
            && (rules_version < crate::RULES_VERSION_6 || self.was_counted())
    }

    /// Makes `period` that of the counters, before one is incremented.
    #[inline(always)]
    pub(crate) fn advance_to(&mut self, period: i64) {
        if period > self.period {
            let period_count = period - std::mem::replace(&mut self.period, period);
            for counter in [&mut self.reports, &mut self.counts, &mut self.flags] {
                *counter = counter.advance(period_count);
            }
            // No later posting may depend on whether the view has collected the row.
            if self.balance == 0 && self.reports == Counter::default() {
                self.last_count = LastCount::default();
                self.count_period = period - COUNT_PERIOD_OFFSET;
            }
            if self.count_period < period - 1 {
                self.last_count.set_variance(0);
                self.unreconciled_count_total = 0;
            }
            self.may_have_stray_receipt &= period_count == 1 || self.early_receipt_count > 0;
        }
    }

    /// Adds the result of comparing a movement with the last count to `causes`. `flags` rises with either result,
    /// so that the effect of a reconcile follows from history alone.
    pub(crate) fn record_order_check(
        &mut self,
        is_order_unknown: bool,
        causes: &mut RecountCauses,
    ) {
        if is_order_unknown {
            *causes |= RecountCauses::CONCURRENT;
        }
        self.flags.current += u64::from(!causes.contains(RecountCauses::CONCURRENT));
    }

    /// Flags the row for the entry `id`, unless `causes` is empty.
    #[inline(always)]
    pub(crate) fn add_causes(&mut self, causes: RecountCauses, id: EntryId) {
        self.flags.current += u64::from(causes.contains(RecountCauses::CONCURRENT));
        if !self.causes.contains(causes) {
            self.causes |= causes;
            (self.flag_log, self.flag_index) = (format_log(id.log), id.index);
        }
    }

    /// Flags the row for a part of an unverified line. A row with too many such lines stays flagged until a count.
    pub(crate) fn add_unverified_line(&mut self, is_new_line: bool, id: EntryId) {
        match self
            .unverified_lines
            .checked_add(2 * u16::from(is_new_line))
        {
            Some(value) => self.unverified_lines = value | 1,
            None => self.add_causes(RecountCauses::REPEATED_RECEIPT, id),
        }
    }

    /// Whether a shipment to the row has an unverified line.
    pub fn has_unverified_lines(&self) -> bool {
        self.unverified_lines != 0
    }

    /// Returns whether the unverified lines had flagged the row.
    pub(crate) fn remove_unverified_line(&mut self) -> bool {
        let was_flagged = self.unverified_lines & 1 != 0;
        self.unverified_lines = match self.unverified_lines {
            ..4 => 0,
            value => value - 2,
        };
        was_flagged
    }

    /// Ends the flags of earlier receipts, after a count that missed nothing.
    pub(crate) fn clear_receipt_flags(&mut self) {
        (self.may_have_stray_receipt, self.has_rejected_inflow) = (false, false);
        self.unverified_lines &= !1;
    }

    pub(crate) fn copy_causes(&mut self, source: &Self) {
        (self.causes, self.flag_log, self.flag_index) =
            (source.causes, source.flag_log, source.flag_index);
    }

    pub(crate) fn remove_causes(&mut self, causes: RecountCauses) {
        self.causes -= causes;
        if self.causes.is_empty() {
            (self.flag_log, self.flag_index) = Default::default();
        }
    }

    /// Whether the row says no more in `period` than a missing one.
    pub(crate) fn is_expired(&self, period: i64) -> bool {
        self.period < period - 1
            && !self.is_listed()
            && self.reserved == 0
            && self.early_receipt_count == 0
            && !self.has_unverified_lines()
    }
}

fn add_check_bits(instance: u64) -> u64 {
    super::hash_instance(&instance) >> INSTANCE_CHECK_OFFSET << INSTANCE_CHECK_OFFSET | instance
}

#[cold]
fn format_log(log: LogId) -> [u8; 32] {
    let mut digits = [0; 32];
    hex::encode_to_slice(log.0, &mut digits).expect("a log id has 16 bytes");
    digits
}

/// Writes `integers` as varints, and returns their length. Unless `is_complete`, it omits trailing zeros.
#[inline(always)]
pub(super) fn encode_integers<const N: usize>(
    integers: &[u64; N],
    is_complete: bool,
    buffer: &mut [u8],
) -> usize {
    let (mut length, mut trimmed_length) = (0, 1);
    for &integer in integers {
        emit_varint(integer, |byte| {
            buffer[length] = byte;
            length += 1;
        });
        trimmed_length = if integer == 0 { trimmed_length } else { length };
    }
    if is_complete { length } else { trimmed_length }
}

/// Reads what [`encode_integers`] has written.
#[inline(always)]
pub(super) fn decode_integers<const N: usize>(value: &mut &[u8]) -> Result<[u64; N], DecodeError> {
    let mut integers = [0; N];
    for integer in &mut integers {
        if value.is_empty() {
            break;
        }
        *integer = read_varint(value)?;
    }
    Ok(integers)
}
