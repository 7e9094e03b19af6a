//! What has been decided about an entry that reports goods.

use kumo_log::EntryId;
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
