//! What has been decided about an entry that reports goods.

use kumo_log::EntryId;
use kumo_view::{Periods, Rows, ViewError};
use serde::{Deserialize, Serialize};

/// A [record](super::decode_record) of the postings of an entry that are in effect.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct DecisionRow {
    /// The period of the last decision. It is `i64::MAX` for an amended open conflict, whose correction needs the row.
    pub period: i64,
    /// The number of decisions. A rejection that is no conflict counts as one.
    pub decision_count: u64,
    /// Whether none of the entry's postings is in effect.
    pub is_void: bool,
    /// The indexes in [`Target::operations`](crate::operation::Target::operations) that a correction has omitted.
    pub omitted_indexes: Vec<u64>,
    /// The lines whose figures differ from those in the entry's bytes.
    pub amended_lines: Vec<AmendedLine>,
}

/// The figures that the last `entry.amend` of a line has left.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct AmendedLine {
    /// The index in [`Target::operations`](crate::operation::Target::operations), and that in the operation's lines.
    pub indexes: [usize; 2],
    /// The line's quantity.
    pub quantity: u64,
    /// What the line expected, if it is that of a receipt. Otherwise it equals `quantity`.
    pub expected: u64,
}

impl DecisionRow {
    /// Whether the rules ignore the row in `period`. The view may collect it later.
    pub fn is_expired(&self, period: i64) -> bool {
        self.period < period - 1
    }

    /// Whether an outdated entry may have had a decision that its `row` lacks, and that has not flagged all its rows.
    pub(crate) fn may_lack_decisions(row: Option<&Self>) -> bool {
        row.is_none_or(|row| !row.amended_lines.is_empty())
    }

    /// Replaces the figures of the line that `line` names.
    pub(crate) fn set_amended_line(&mut self, line: AmendedLine) {
        self.amended_lines
            .retain(|other| other.indexes != line.indexes);
        self.amended_lines.push(line);
    }

    /// Returns the key of the row for entry `id`.
    pub fn encode_key(id: EntryId) -> [u8; 25] {
        let mut key = kumo_view::Conflict::encode_key(id);
        key[0] = super::Table::Decision as u8;
        key
    }
}

/// A [record](super::decode_record) for a conflict that was written after a gap of its period, from rules version 6 on.
/// A reconcile must predict what its correction posts, so that cannot depend on the history of the correction's writer.
#[derive(Serialize, Deserialize)]
pub struct ConflictOrigin {
    /// The period in which the entry was written. The row expires once that precedes the previous one.
    pub period: i64,
    /// The number of checkpoints that its writer had.
    pub checkpoint_count: u64,
}

impl ConflictOrigin {
    /// Returns the key of the row for the conflict `id`.
    pub fn encode_key(id: EntryId) -> [u8; 25] {
        let mut key = DecisionRow::encode_key(id);
        key[0] = super::Table::ConflictOrigin as u8;
        key
    }

    /// Whether a decision treats an entry of `period` as outdated. `read_row` is called only in a period with a gap.
    pub(crate) fn is_entry_outdated(
        period: i64,
        periods: &Periods,
        read_row: impl FnOnce() -> Option<Self>,
    ) -> bool {
        periods.is_period_outdated(period)
            && (period < (periods.current() - 1).max(0)
                || read_row().is_none_or(|row| periods.is_outdated(row.checkpoint_count)))
    }

    /// Returns the writer period that the correction of the conflict `id`, which was written in `period`, would use.
    pub(crate) fn describe_period(
        id: EntryId,
        period: i64,
        periods: &Periods,
        rows: &dyn Rows,
    ) -> Result<super::WriterPeriod, ViewError> {
        let value = rows.get(&Self::encode_key(id))?;
        let row = value.as_deref().map(super::decode_record).transpose()?;
        Ok(super::WriterPeriod {
            period,
            is_outdated: Self::is_entry_outdated(period, periods, || row),
        })
    }
}

/// A [record](super::decode_record) for an open conflict with goods, from rules version 6 on. Its correction compares
/// that time with counts, and must flag the same rows on a node that has pruned the entry.
#[derive(Serialize, Deserialize)]
pub struct ConflictTime {
    /// The entry's timestamp.
    pub timestamp_ms: i64,
}

impl ConflictTime {
    /// Returns the key of the row for the conflict `id`.
    pub fn encode_key(id: EntryId) -> [u8; 25] {
        let mut key = DecisionRow::encode_key(id);
        key[0] = super::Table::ConflictTime as u8;
        key
    }
}

/// A [record](super::decode_record) that the raise writes for an open conflict with acceptances of rules version 2,
/// which name no source.
#[derive(Default, Serialize, Deserialize)]
pub struct AcceptanceSources {
    /// The source of each such acceptance, if earlier rules knew it.
    pub sites: Vec<Option<String>>,
}

impl AcceptanceSources {
    /// Returns the key of the row for the conflict `id`.
    pub fn encode_key(id: EntryId) -> [u8; 25] {
        let mut key = DecisionRow::encode_key(id);
        key[0] = super::Table::AcceptanceSources as u8;
        key
    }
}
