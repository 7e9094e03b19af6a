//! Copies one site's postings into a new run, and reduces the old ones to a **carried balance** for each lot.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;
use std::ops::Range;

use kumo_log::codec;
use kumo_view::ViewError;
use serde::{Deserialize, Serialize};

use crate::postings::merge::PostingWriter;
use crate::postings::posting::iter_chunk;
use crate::postings::reader::visit_newest_rows;
use crate::postings::replay_rows::{ROW_HISTORY_TABLE, RowHistory};
use crate::postings::run::{Run, RunWriter, convert_io_error, visit_merged_records};
use crate::postings::{
    Header, MAX_RECENT_COUNTS, Posting, PostingFlags, RunLengths, Section, Totals,
};
use crate::tag;

/// The `type_tag` of a carried balance. No operation has it.
pub(crate) const CARRIED_BALANCE_TAG: u8 = u8::MAX;
/// The `type_tag` of a **carried count**: the time of a count that the preceding carried balance includes.
pub(crate) const CARRIED_COUNT_TAG: u8 = u8::MAX - 1;
/// The `type_tag` of a posting with the time of the last count of an item's omitted lots.
pub(crate) const OMITTED_COUNTS_TAG: u8 = u8::MAX - 2;
/// The most lots of an item that remain with a carried balance of 0, for their carried counts.
const MAX_EMPTY_LOT_COUNT: usize = 32;
/// The key of the [`Coverage`]. It is a row, so that merges keep it.
const COVERAGE_KEY: [u8; 2] = [Section::Rows as u8, 0];

/// Which postings a run of a site index has.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Coverage {
    /// No posting from this time on is reduced.
    pub start_ms: i64,
    pub has_carried_balances: bool,
    /// During a download, the item key and the position of the first missing posting.
    pub cursor: Option<(Vec<u8>, u64)>,
}

impl Coverage {
    pub fn new(start_ms: i64) -> Self {
        Self {
            start_ms,
            ..Self::default()
        }
    }

    pub fn read_from(run: Option<&Run>) -> Result<Option<Self>, ViewError> {
        let Some(mut cursor) = run.map(Run::create_cursor) else {
            return Ok(None);
        };
        cursor.seek_key(&COVERAGE_KEY)?;
        let is_found = cursor.key() == Some(&COVERAGE_KEY);
        Ok(is_found
            .then(|| codec::decode("coverage", cursor.value()))
            .transpose()?)
    }

    pub fn write_to(&self, writer: &mut RunWriter<'_>) -> Result<(), ViewError> {
        writer.push_record(&COVERAGE_KEY, &codec::encode(self))
    }
}

/// Writes a run from position 0 with the postings of `runs`, and the rows of `view_run`.
pub(super) fn write_compacted_run(
    runs: &[Run],
    view_run: &Run,
    keys: &Range<Vec<u8>>,
    coverage: Coverage,
    output: &mut dyn Write,
) -> Result<Range<u64>, ViewError> {
    let positions = 0..view_run.positions().end;
    let mut extract = Extract::new(runs, keys.clone(), positions.clone(), coverage, output)?;
    extract.copy_postings(usize::MAX)?;
    extract.finish_run(Some(view_run)).map(|()| positions)
}

/// Builds one run from the postings of `runs` at `keys` and `positions`.
pub(super) struct Extract<'a> {
    runs: &'a [Run],
    keys: Range<Vec<u8>>,
    positions: Range<u64>,
    coverage: Coverage,
    writer: RunWriter<'a>,
    postings: PostingWriter,
    source_positions: BTreeSet<u64>,
    /// By stock key, what the postings after `positions` have added to the row's history, and removed from it.
    later_changes: BTreeMap<Vec<u8>, RowHistory>,
    item: ItemState,
}

/// The progress within one item key.
#[derive(Default)]
struct ItemState {
    key: Vec<u8>,
    /// The position of the last posting. A page does not end within one position.
    last_position: Option<u64>,
    /// The last reduced posting's header, and the reduced postings by lot.
    carried: Option<(Header, BTreeMap<Vec<u8>, CarriedLot>)>,
    /// The time of the last count of an omitted lot, in Unix seconds.
    omitted_count_time: Option<i64>,
    /// After a recent posting, no posting is reduced.
    has_recent_posting: bool,
}

/// What remains of the reduced postings of one lot.
#[derive(Default)]
struct CarriedLot {
    balance: i64,
    /// In Unix seconds. A later posting may add a variance to one of these counts.
    count_times: Vec<i64>,
}

/// A posting that is this long after the coverage's start has a wrong time, and must not keep its successors.
const MAX_RECENT_MS: i64 = 2 * super::RETENTION_MS;

impl<'a> Extract<'a> {
    pub fn new(
        runs: &'a [Run],
        keys: Range<Vec<u8>>,
        positions: Range<u64>,
        coverage: Coverage,
        output: &'a mut dyn Write,
    ) -> Result<Self, ViewError> {
        Ok(Self {
            runs,
            keys,
            writer: RunWriter::new(output, positions.clone())?,
            positions,
            coverage,
            postings: PostingWriter::default(),
            source_positions: BTreeSet::new(),
            later_changes: BTreeMap::new(),
            item: ItemState::default(),
        })
    }

    /// Copies about `max_bytes` of postings from the coverage's cursor on, and advances that cursor.
    pub fn copy_postings(&mut self, max_bytes: usize) -> Result<(), ViewError> {
        let (first_key, first_position) = self.coverage.cursor.take().unwrap_or_default();
        self.keys.start = first_key.clone().max(self.keys.start.clone());
        let (keys, mut byte_count) = (Section::Postings.encode_range(&self.keys), 0);
        visit_merged_records(self.runs.iter(), &keys, &mut |key, chunk| {
            let is_continued = key[1..] == first_key && first_position > 0;
            if key != self.item.key {
                if self.coverage.cursor.is_some() {
                    self.keys.end = key[1..].to_vec();
                    return Ok(false);
                }
                self.write_carried_balances()?;
                self.item = ItemState {
                    key: key.to_vec(),
                    ..ItemState::default()
                };
                byte_count += key.len();
            }
            for posting in iter_chunk(chunk) {
                let (header, body) = posting?;
                if header.position < self.positions.start
                    || (is_continued && header.position < first_position)
                {
                    continue;
                }
                if header.position >= self.positions.end {
                    self.record_later_change(&header, &Posting::decode(body)?);
                } else if self.coverage.cursor.is_none()
                    && self.select_posting(&header, &Posting::decode(body)?, is_continued)
                {
                    self.write_carried_balances()?;
                    if byte_count >= max_bytes && self.item.last_position != Some(header.position) {
                        self.coverage.cursor = Some((key[1..].to_vec(), header.position));
                    } else {
                        self.write_posting(header, body)?;
                        byte_count += body.len();
                    }
                }
            }
            Ok(true)
        })?;
        self.write_carried_balances()?;
        self.postings.finish_item(&mut self.writer)
    }

    /// Returns whether to copy `posting`. Otherwise it adds its changes to the carried balances.
    fn select_posting(
        &mut self,
        header: &Header,
        posting: &Posting<'_>,
        is_continued: bool,
    ) -> bool {
        let iter_parts = || Totals::split_posting(header, posting);
        let last_time_ms = iter_parts()
            .map(|(time_ms, _)| time_ms)
            .fold(header.compute_time_ms(0), i64::max);
        let follows_recent_posting =
            is_continued || self.positions.start > 0 || self.item.has_recent_posting;
        if follows_recent_posting || last_time_ms >= self.coverage.start_ms {
            self.item.has_recent_posting |=
                last_time_ms < self.coverage.start_ms.saturating_add(MAX_RECENT_MS);
            return true;
        }
        let (last_header, lots) = self.item.carried.get_or_insert_default();
        let CarriedLot {
            balance,
            count_times,
        } = lots.entry(posting.lot.to_vec()).or_default();
        *balance = iter_parts().fold(*balance, |sum, (_, part)| {
            sum.saturating_add(part.net_change())
        });
        let time = header.timestamp.saturating_add(posting.time_offset);
        if posting.type_tag == OMITTED_COUNTS_TAG {
            self.item.omitted_count_time = self.item.omitted_count_time.max(Some(time));
        } else if posting.is_amendable_count() {
            count_times.drain(..count_times.len().saturating_sub(MAX_RECENT_COUNTS - 1));
            count_times.push(time);
        }
        (*last_header, self.item.last_position) = (*header, Some(header.position));
        self.coverage.has_carried_balances = true;
        false
    }

    fn write_carried_balances(&mut self) -> Result<(), ViewError> {
        let (mut header, mut lots) = self.item.carried.take().unwrap_or_default();
        header.timestamp = self.coverage.start_ms.div_euclid(1000) - 1;
        let mut empty_lots = Vec::from_iter(
            (lots.iter().filter(|(_, carried)| carried.balance == 0))
                .map(|(lot, carried)| (carried.count_times.iter().copied().max(), lot.clone())),
        );
        empty_lots.sort_unstable();
        for (index, (count_time, lot)) in empty_lots.into_iter().rev().enumerate() {
            if index >= MAX_EMPTY_LOT_COUNT || count_time.is_none() {
                self.item.omitted_count_time = self.item.omitted_count_time.max(count_time);
                lots.remove(&lot);
            }
        }
        let omitted_count_time = self.item.omitted_count_time.take();
        let mut write_carried_posting = |type_tag, lot: &[u8], nominal_delta, time: i64| {
            let posting = Posting {
                nominal_delta,
                lot,
                type_tag,
                time_offset: time.saturating_sub(header.timestamp),
                ..Posting::default()
            };
            self.write_posting(header, &codec::encode(&posting))
        };
        for (lot, carried) in &lots {
            write_carried_posting(CARRIED_BALANCE_TAG, lot, carried.balance, header.timestamp)?;
            for &time in &carried.count_times {
                write_carried_posting(CARRIED_COUNT_TAG, lot, 0, time)?;
            }
        }
        omitted_count_time.map_or(Ok(()), |time| {
            write_carried_posting(OMITTED_COUNTS_TAG, b"", 0, time)
        })
    }

    fn write_posting(&mut self, header: Header, body: &[u8]) -> Result<(), ViewError> {
        self.item.last_position = Some(header.position);
        self.source_positions.insert(header.source);
        self.postings
            .push_posting(&mut self.writer, &self.item.key, header, body)
    }

    /// A hub's row histories are those at the end of its index, but the device replays from `positions.end` on.
    fn record_later_change(&mut self, header: &Header, posting: &Posting<'_>) {
        let time = header.timestamp.saturating_add(posting.time_offset);
        if posting.flags.contains(PostingFlags::NO_EFFECT)
            || (posting.decision.is_none() && posting.type_tag != tag::STOCK_COUNT)
        {
            return;
        }
        let mut stock_key = self.item.key[1..].to_vec();
        kumo_ledger_frozen::formats::write_name(&mut stock_key, posting.lot);
        let changes = self.later_changes.entry(stock_key).or_default();
        match posting.decision {
            Some(decision) => changes.conflicts.push((decision.target_id, time)),
            None => changes.count_times.push(time),
        }
    }

    /// Writes the rows, with those of `view_run`, and the sources of the copied postings.
    pub fn finish_run(mut self, view_run: Option<&Run>) -> Result<(), ViewError> {
        self.coverage.write_to(&mut self.writer)?;
        self.copy_row_histories()?;
        let view_keys =
            Section::Rows.encode_key(&[ROW_HISTORY_TABLE + 1])..Section::Rows.full_range().end;
        visit_merged_records(view_run.into_iter(), &view_keys, &mut |key, value| {
            self.writer.push_record(key, value).map(|()| true)
        })?;
        let mut cursors = Vec::from_iter(self.runs.iter().map(Run::create_cursor));
        for position in self.source_positions {
            let key = Section::Sources.encode_key(&position.to_be_bytes());
            for cursor in &mut cursors {
                cursor.seek_key(&key)?;
                if cursor.key() == Some(&key) {
                    self.writer.push_record(&key, cursor.value())?;
                    break;
                }
            }
        }
        self.writer.write_footer().map_err(convert_io_error)
    }

    /// Omits the histories that a hub has certainly dropped as idle.
    fn copy_row_histories(&mut self) -> Result<(), ViewError> {
        let [start, end] =
            [&self.keys.start, &self.keys.end].map(|key| [&[ROW_HISTORY_TABLE], &key[..]].concat());
        let min_position = self
            .positions
            .end
            .saturating_sub(4 * RunLengths::default().sealed)
            .max(self.positions.start);
        visit_newest_rows(
            self.runs.iter().rev(),
            &Section::Rows.encode_range(&(start..end)),
            &mut |key, value| {
                if let Some(mut history) = value.get(1..).map(RowHistory::decode).transpose()?
                    && history.position >= min_position
                {
                    if let Some(changes) = self.later_changes.remove(&key[2..]) {
                        history.count_times.truncate(
                            history
                                .count_times
                                .len()
                                .saturating_sub(changes.count_times.len()),
                        );
                        history.conflicts.extend(changes.conflicts);
                    }
                    self.writer
                        .push_record(key, &[&[1], &codec::encode(&history)[..]].concat())?;
                }
                Ok(true)
            },
        )
    }
}
