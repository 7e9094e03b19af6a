//! What one operation says about one stock row, and its encoding.

use std::ops::RangeInclusive;

use kumo_clock::ClockEvidence;
use kumo_log::codec::{self, decode_zigzag, encode_zigzag, read_bytes, read_varint, write_varint};
use kumo_log::{DecodeError, EntryId, LogId, PublicKey};
use kumo_view::{OutcomeCode, ViewError};
use serde::{Deserialize, Serialize};

use super::CARRIED_COUNT_TAG;
use crate::tag;

/// The number of a lot's last counts whose times are kept apart from its postings.
pub(crate) const MAX_RECENT_COUNTS: usize = 16;

/// Each field of a [`Header`] and of a [`Posting`] takes at least one byte, and so does the length of the latter.
pub(super) const MIN_POSTING_BYTES: usize = 25;

/// The `type_tag` of a posting with only the loss of a shipment that was received at another site than its destination.
/// It has [`PostingFlags::NO_EFFECT`], so cards and release 0.3.0 skip it.
pub(crate) const LOSS_TAG: u8 = u8::MAX - 3;

/// The `reason` of a count that imports opening stock.
pub(crate) const IMPORT_REASON: &[u8] = b"opening stock";
/// A negative adjustment with one of these reasons is a disposal.
const DISPOSAL_REASONS: [&[u8]; 2] = [b"expired", b"damaged"];

/// The fields that are stored as differences from the previous posting of an item.
#[derive(Clone, Copy, Debug, Default)]
pub struct Header {
    pub position: u64,
    pub checkpoint_index: u64,
    /// The entry's timestamp, in Unix seconds.
    pub timestamp: i64,
    /// The position of the entry's [`Source`].
    pub source: u64,
    /// The entry's index in its log.
    pub entry_index: u64,
}

impl Header {
    #[inline]
    pub(super) fn from_integers(integers: [u64; 5]) -> Self {
        let [position, checkpoint_index, timestamp, source, entry_index] = integers;
        Self {
            position,
            checkpoint_index,
            timestamp: timestamp as i64,
            source,
            entry_index,
        }
    }

    #[inline]
    pub(super) fn to_integers(self) -> [u64; 5] {
        [
            self.position,
            self.checkpoint_index,
            self.timestamp as u64,
            self.source,
            self.entry_index,
        ]
    }

    /// Converts an offset of a [`Posting`] to milliseconds since 1970.
    pub fn compute_time_ms(&self, offset_seconds: i64) -> i64 {
        self.timestamp
            .saturating_add(offset_seconds)
            .saturating_mul(1000)
    }
}

/// The entries of one log from one clock evidence to the next.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Source {
    pub log: LogId,
    pub writer: PublicKey,
    pub evidence: Option<ClockEvidence>,
}

/// Properties of a [`Posting`].
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct PostingFlags(u8);

bitflags::bitflags! {
    impl PostingFlags: u8 {
        /// It has no line on a card: its entry was rejected, or is a decision that posted nothing.
        const NO_EFFECT = 1;
        const HAS_DATE = 1 << 1;
        /// The client has listed the site in `before_count`.
        const BEFORE_COUNT = 1 << 2;
        const UNCONFIRMED_CLOCK = 1 << 3;
        /// Another attempt of its request may have been written earlier.
        const MAY_BE_RETRY = 1 << 4;
        /// A rejection leaves its idempotency key unused, so that a retry is no duplicate.
        const MAY_BE_REPEATED = 1 << 5;
        /// Rules version 1 to 4 executed it.
        const EARLIER_RULES = 1 << 6;
        /// The client has given an empty `before_count`.
        const FOLLOWS_COUNTS = 1 << 7;
        /// On a count, instead of `BEFORE_COUNT`: its writer may have seen entries that followed its date.
        const ORDERED_BY_DATE = 1 << 2;
        /// On a movement, instead of `BEFORE_COUNT` and `FOLLOWS_COUNTS`: it may repeat a lost attempt of an unknown time.
        const LOST_ATTEMPT = 1 << 2 | 1 << 7;
    }
}

impl PostingFlags {
    /// Whether a movement has [`Self::BEFORE_COUNT`].
    pub fn precedes_count(self) -> bool {
        self.contains(Self::BEFORE_COUNT) && !self.contains(Self::LOST_ATTEMPT)
    }

    /// Whether a movement has [`Self::FOLLOWS_COUNTS`].
    pub fn follows_counts(self) -> bool {
        self.contains(Self::FOLLOWS_COUNTS) && !self.contains(Self::LOST_ATTEMPT)
    }
}

/// A movement, count or reconcile of one row. For a decision, it describes the target's operation.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Posting<'a> {
    /// The change of the shelf. For a count or a reconcile, it is that of the balance.
    pub nominal_delta: i64,
    /// The checkpoints before the entry's own that its writer had not seen.
    pub missed_checkpoint_count: u64,
    pub observed_counts: u64,
    pub lot: &'a [u8],
    pub type_tag: u8,
    pub flags: PostingFlags,
    pub outcome: OutcomeCode,
    pub operation_index: u32,
    /// The change of the balance minus `nominal_delta`. It is not 0 if a count includes the movement.
    pub count_correction: i64,
    /// What it adds to the row's losses in transit.
    pub loss: i64,
    /// When it happened, in seconds after the entry's timestamp.
    pub time_offset: i64,
    /// The same for the count that gets its [variance](Self::variance).
    pub variance_time_offset: i64,
    pub counted: Option<u64>,
    pub decision: Option<DecisionDetails<'a>>,
    pub reason: Option<&'a [u8]>,
    pub operator: Option<&'a [u8]>,
    pub note: Option<&'a [u8]>,
    pub other_site: Option<&'a [u8]>,
    pub shipment: Option<&'a [u8]>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct DecisionDetails<'a> {
    pub type_tag: u8,
    pub target_id: EntryId,
    /// Whether it undoes all or a part of the target's movement.
    pub is_negation: bool,
    /// The writer of the conflict that it closes.
    pub conflict_writer: Option<&'a str>,
}

impl DecisionDetails<'_> {
    pub fn is_void(&self) -> bool {
        matches!(self.type_tag, tag::CONFLICT_RESOLVE | tag::ENTRY_REVERSE)
    }

    pub fn is_correction(&self) -> bool {
        self.type_tag == tag::CONFLICT_CORRECT
    }

    pub fn is_amendment(&self) -> bool {
        self.type_tag == tag::ENTRY_AMEND
    }
}

impl<'a> Posting<'a> {
    /// Appends the postcard encoding to `output`, faster than the derived code.
    #[inline]
    pub(super) fn encode(&self, output: &mut Vec<u8>) {
        let write_text = |output: &mut Vec<u8>, text: &[u8]| {
            write_varint(output, text.len() as u64);
            output.extend_from_slice(text);
        };
        write_varint(output, encode_zigzag(self.nominal_delta));
        write_varint(output, self.missed_checkpoint_count);
        write_varint(output, self.observed_counts);
        write_text(output, self.lot);
        output.extend_from_slice(&[self.type_tag, self.flags.0, self.outcome.0]);
        write_varint(output, self.operation_index.into());
        let integers = [
            self.count_correction,
            self.loss,
            self.time_offset,
            self.variance_time_offset,
        ];
        if integers == [0; 4] && self.counted.is_none() && self.decision.is_none() {
            output.extend_from_slice(&[0; 6]);
        } else {
            postcard::to_extend(&(integers, self.counted, self.decision), &mut *output)
                .expect("a vector accepts every write");
        }
        for text in [
            self.reason,
            self.operator,
            self.note,
            self.other_site,
            self.shipment,
        ] {
            output.push(text.is_some().into());
            text.inspect(|text| write_text(output, text));
        }
    }

    /// Reads the postcard encoding, faster than the derived code.
    #[inline(always)]
    pub fn decode(body: &'a [u8]) -> Result<Self, DecodeError> {
        let mut fields = FieldReader(body);
        Ok(Self {
            nominal_delta: fields.read_signed()?,
            missed_checkpoint_count: fields.read_unsigned()?,
            observed_counts: fields.read_unsigned()?,
            lot: fields.read_text()?,
            type_tag: fields.read_byte()?,
            flags: PostingFlags(fields.read_byte()?),
            outcome: OutcomeCode(fields.read_byte()?),
            operation_index: (fields.read_unsigned()?.try_into()).map_err(|_| INVALID_POSTING)?,
            count_correction: fields.read_signed()?,
            loss: fields.read_signed()?,
            time_offset: fields.read_signed()?,
            variance_time_offset: fields.read_signed()?,
            counted: fields.read_option(FieldReader::read_unsigned)?,
            decision: fields.read_option(FieldReader::read_decision)?,
            reason: fields.read_option(FieldReader::read_text)?,
            operator: fields.read_option(FieldReader::read_text)?,
            note: fields.read_option(FieldReader::read_text)?,
            other_site: fields.read_option(FieldReader::read_text)?,
            shipment: fields.read_option(FieldReader::read_text)?,
        })
    }

    /// Returns the `lot` of the encoded posting `body`, which is much faster than decoding all of it.
    #[inline]
    pub(crate) fn decode_lot(body: &[u8]) -> Result<&[u8], DecodeError> {
        let mut fields = FieldReader(body);
        // `nominal_delta`, `missed_checkpoint_count` and `observed_counts` precede it.
        for _ in 0..3 {
            fields.read_unsigned()?;
        }
        fields.read_text()
    }

    /// Returns the element of `counts` that gets the [variance](Self::variance): the first count that included what
    /// happened at `time`, or else the latest.
    pub fn find_count<'b, T>(
        &self,
        time: i64,
        counts: &'b [T],
        get_time: impl Fn(&T) -> i64,
    ) -> Option<&'b T> {
        let has_time =
            self.type_tag != tag::STOCK_RECONCILE || self.flags.contains(PostingFlags::HAS_DATE);
        let later_counts = counts
            .iter()
            .filter(|count| has_time && get_time(count) >= time);
        later_counts
            .min_by_key(|count| get_time(count))
            .or_else(|| counts.iter().max_by_key(|count| get_time(count)))
    }

    /// Fails if the variance may belong to a count that a site index omits. `count_time` is that of the result of
    /// [`Self::find_count`] for `time`, and `omitted_count_time` that of the last omitted count.
    pub(crate) fn check_count_is_known(
        &self,
        time: i64,
        count_time: Option<i64>,
        omitted_count_time: Option<i64>,
    ) -> Result<(), ViewError> {
        match omitted_count_time.is_some()
            && count_time.map(|count_time| count_time.min(time)) <= omitted_count_time
        {
            true => Err(ViewError::Pruned(format!(
                "a count of lot {:?}",
                String::from_utf8_lossy(self.lot)
            ))),
            false => Ok(()),
        }
    }

    /// Whether its movement takes goods from the row. A decision may undo that.
    pub fn is_outflow(&self) -> bool {
        match self.decision.is_some_and(|decision| decision.is_negation) {
            true => self.nominal_delta > 0,
            false => self.nominal_delta < 0,
        }
    }

    /// Whether it is a count to which a later posting may add a [variance](Self::variance).
    pub(crate) fn is_amendable_count(&self) -> bool {
        [tag::STOCK_COUNT, CARRIED_COUNT_TAG].contains(&self.type_tag)
            && !(self.flags).intersects(PostingFlags::NO_EFFECT | PostingFlags::EARLIER_RULES)
    }

    /// What it adds to the variance of an earlier count.
    pub fn variance(&self) -> i64 {
        match self.type_tag {
            tag::STOCK_RECONCILE => self.nominal_delta,
            _ => self.count_correction,
        }
    }
}

const INVALID_POSTING: DecodeError = DecodeError::Invalid("posting");

/// The rest of an encoded [`Posting`].
struct FieldReader<'a>(&'a [u8]);

impl<'a> FieldReader<'a> {
    #[inline(always)]
    fn read_byte(&mut self) -> Result<u8, DecodeError> {
        self.0.split_off_first().copied().ok_or(INVALID_POSTING)
    }

    #[inline(always)]
    fn read_unsigned(&mut self) -> Result<u64, DecodeError> {
        match *self.0 {
            [byte @ ..0x80, ref rest @ ..] => {
                self.0 = rest;
                Ok(byte.into())
            }
            _ => read_varint(&mut self.0),
        }
    }

    #[inline(always)]
    fn read_signed(&mut self) -> Result<i64, DecodeError> {
        self.read_unsigned().map(decode_zigzag)
    }

    #[inline(always)]
    fn read_text(&mut self) -> Result<&'a [u8], DecodeError> {
        let length = self.read_unsigned()?;
        read_bytes(&mut self.0, length)
    }

    #[cold]
    fn read_decision(&mut self) -> Result<DecisionDetails<'a>, DecodeError> {
        let details;
        (details, self.0) = postcard::take_from_bytes(self.0).map_err(|_| INVALID_POSTING)?;
        Ok(details)
    }

    #[inline(always)]
    fn read_option<T>(
        &mut self,
        read: impl FnOnce(&mut Self) -> Result<T, DecodeError>,
    ) -> Result<Option<T>, DecodeError> {
        match self.read_byte()? {
            0 => Ok(None),
            1 => read(self).map(Some),
            _ => Err(INVALID_POSTING),
        }
    }
}

/// Consecutive postings of one item.
#[derive(Default)]
pub(super) struct Chunk {
    pub bytes: Vec<u8>,
    last_header: Header,
}

impl Chunk {
    pub fn push_posting(&mut self, header: Header, body: &[u8]) {
        let previous = if self.bytes.is_empty() {
            Header::default()
        } else {
            self.last_header
        };
        for (integer, previous) in header.to_integers().into_iter().zip(previous.to_integers()) {
            write_varint(
                &mut self.bytes,
                encode_zigzag(integer.wrapping_sub(previous) as i64),
            );
        }
        write_varint(&mut self.bytes, body.len() as u64);
        self.bytes.extend_from_slice(body);
        self.last_header = header;
    }
}

/// Returns the header and the encoded [`Posting`] of each element of a [`Chunk`].
#[inline]
pub(super) fn iter_chunk(
    mut bytes: &[u8],
) -> impl Iterator<Item = Result<(Header, &[u8]), DecodeError>> {
    let mut integers = [0_u64; 5];
    std::iter::from_fn(move || {
        (!bytes.is_empty()).then(|| {
            for integer in &mut integers {
                *integer = integer.wrapping_add_signed(decode_zigzag(read_varint(&mut bytes)?));
            }
            let length = read_varint(&mut bytes)?;
            Ok((
                Header::from_integers(integers),
                read_bytes(&mut bytes, length)?,
            ))
        })
    })
}

/// Sums of postings, by the columns of a report.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Totals {
    pub imported: i64,
    pub received: i64,
    pub issued: i64,
    pub lost: i64,
    pub disposed: i64,
    pub adjusted: i64,
}

impl Totals {
    /// Returns the parts of `posting`, each with its time in milliseconds since 1970.
    #[inline]
    pub(super) fn split_posting(
        header: &Header,
        posting: &Posting<'_>,
    ) -> impl Iterator<Item = (i64, Self)> + use<> {
        let (mut totals, delta) = (Self::default(), posting.nominal_delta);
        let reason = posting.reason.unwrap_or_default();
        match posting.type_tag {
            tag::STOCK_RECONCILE => {}
            tag::STOCK_COUNT if reason == IMPORT_REASON => totals.imported = delta,
            tag::STOCK_ADJUST if posting.is_outflow() && DISPOSAL_REASONS.contains(&reason) => {
                totals.disposed = -delta
            }
            tag::STOCK_COUNT | tag::STOCK_ADJUST => totals.adjusted = delta,
            _ if posting.is_outflow() => totals.issued = -delta,
            _ => {
                (totals.received, totals.lost) = (delta.saturating_add(posting.loss), posting.loss)
            }
        }
        let variance = Self {
            adjusted: posting.variance(),
            ..Self::default()
        };
        let part_count = match posting.flags.contains(PostingFlags::NO_EFFECT) {
            true => usize::from(posting.type_tag == LOSS_TAG),
            false => 1 + usize::from(variance.adjusted != 0),
        };
        [
            (header.compute_time_ms(posting.time_offset), totals),
            (
                header.compute_time_ms(posting.variance_time_offset),
                variance,
            ),
        ]
        .into_iter()
        .take(part_count)
    }

    /// Adds each column of `other`.
    pub fn add_totals(&mut self, other: &Self) {
        self.imported = self.imported.saturating_add(other.imported);
        self.disposed = self.disposed.saturating_add(other.disposed);
        self.received = self.received.saturating_add(other.received);
        self.issued = self.issued.saturating_add(other.issued);
        self.lost = self.lost.saturating_add(other.lost);
        self.adjusted = self.adjusted.saturating_add(other.adjusted);
    }

    /// The change of the balance.
    pub fn net_change(&self) -> i64 {
        self.imported
            .saturating_add(self.received)
            .saturating_sub(self.issued)
            .saturating_sub(self.disposed)
            .saturating_sub(self.lost)
            .saturating_add(self.adjusted)
    }
}

/// The postings of one item in one run.
#[derive(Serialize, Deserialize)]
pub(super) struct ItemSummary {
    pub times_ms: RangeInclusive<i64>,
    pub totals: Totals,
}

impl ItemSummary {
    pub fn decode(value: &[u8]) -> Result<Self, DecodeError> {
        codec::decode("item summary", value)
    }

    pub fn add_part(&mut self, time_ms: i64, totals: &Totals) {
        self.times_ms = time_ms.min(*self.times_ms.start())..=time_ms.max(*self.times_ms.end());
        self.totals.add_totals(totals);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn decoding_inverts_the_derived_encoding_and_rejects_each_prefix() {
        let full_posting = Posting {
            nominal_delta: i64::MIN,
            missed_checkpoint_count: u64::MAX,
            observed_counts: 300,
            lot: b"lot",
            type_tag: 200,
            flags: PostingFlags::LOST_ATTEMPT,
            outcome: OutcomeCode(129),
            operation_index: u32::MAX,
            count_correction: -1,
            loss: 2,
            time_offset: -300,
            variance_time_offset: i64::MAX,
            counted: Some(128),
            decision: Some(DecisionDetails {
                type_tag: tag::ENTRY_AMEND,
                target_id: EntryId {
                    log: LogId([7; 16]),
                    index: 1000,
                },
                is_negation: true,
                conflict_writer: Some("tablet"),
            }),
            reason: Some(b"reason"),
            operator: Some(b""),
            note: Some(&[0xe9; 200]),
            other_site: Some(b"site"),
            shipment: Some(b"shipment"),
        };
        for posting in [Posting::default(), full_posting] {
            let (body, mut own_body) = (codec::encode(&posting), Vec::new());
            posting.encode(&mut own_body);
            assert_eq!(own_body, body);
            assert_eq!(
                format!("{:?}", Posting::decode(&body).unwrap()),
                format!("{posting:?}")
            );
            assert_eq!(Posting::decode_lot(&body).unwrap(), posting.lot);
            assert!((0..body.len()).all(|length| Posting::decode(&body[..length]).is_err()));
        }
    }
}
