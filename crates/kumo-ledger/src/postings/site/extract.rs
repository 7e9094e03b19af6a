//! Copies one site's postings into a new run, and reduces the old ones to a **carried balance** for each lot.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;
use std::ops::Range;

use kumo_log::{EntryId, codec};
use kumo_view::ViewError;
use serde::{Deserialize, Serialize};

use crate::postings::merge::PostingWriter;
use crate::postings::posting::iter_chunk;
use crate::postings::reader::visit_newest_rows;
use crate::postings::replay_rows::{ROW_HISTORY_TABLE, RowHistory, encode_omitted_lots_key};
use crate::postings::run::{Run, RunWriter, convert_io_error, visit_merged_records};
use crate::postings::{Header, MAX_RECENT_COUNTS, Posting, PostingFlags, Section, Totals};

/// The `type_tag` of a carried balance. No operation has it.
pub(crate) const CARRIED_BALANCE_TAG: u8 = u8::MAX;
/// The `type_tag` of a **carried count**: the time of a count that the preceding carried balance includes.
pub(crate) const CARRIED_COUNT_TAG: u8 = u8::MAX - 1;
/// The `type_tag` of a posting with the time of the last count of an item's omitted lots.
pub(crate) const OMITTED_COUNTS_TAG: u8 = u8::MAX - 2;
/// The most lots of an item that remain with a carried balance of 0, for their carried counts.
const MAX_EMPTY_LOT_COUNT: usize = 32;
/// The times of a row's conflicts are dropped once its history is unchanged for this many positions.
const MAX_IDLE_LENGTH: u64 = 1 << 26;
/// The key of the [`Coverage`]. It is a row, so that merges keep it.
const COVERAGE_KEY: [u8; 2] = [Section::Rows as u8, 0];

/// The key of an empty row in each page from a hub with the postings of this release.
const REVISION_KEY: [u8; 3] = [Section::Rows as u8, 0, 2];

/// Whether `page` is from a hub with the postings of this release. Those of 0.3.0 omit some.
pub(super) fn has_current_revision(page: &Run) -> Result<bool, ViewError> {
    let mut cursor = page.create_cursor();
    cursor.seek_key(&REVISION_KEY)?;
    Ok(cursor.key() == Some(&REVISION_KEY))
}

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
    /// By stock key, the conflicts that the postings after `positions` have removed from the row's history.
    closed_conflicts: BTreeMap<Vec<u8>, Vec<(EntryId, i64)>>,
    /// By stock key, the times of the last counts among the written postings.
    count_times: BTreeMap<Vec<u8>, Vec<i64>>,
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
            closed_conflicts: BTreeMap::new(),
            count_times: BTreeMap::new(),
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
                    self.record_closed_conflict(&header, &Posting::decode(body)?);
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
        let posting = Posting::decode(body)?;
        let key = match posting.type_tag {
            OMITTED_COUNTS_TAG => Some(encode_omitted_lots_key(&self.item.key[1..])),
            _ => (posting.is_amendable_count()).then(|| self.encode_stock_key(&posting)),
        };
        if let Some(times) = key.map(|key| self.count_times.entry(key).or_default()) {
            times.drain(..times.len().saturating_sub(MAX_RECENT_COUNTS - 1));
            times.push(header.timestamp.saturating_add(posting.time_offset));
        }
        self.postings
            .push_posting(&mut self.writer, &self.item.key, header, body)
    }

    /// A hub's row histories are those at the end of its index, but the device replays from `positions.end` on.
    fn record_closed_conflict(&mut self, header: &Header, posting: &Posting<'_>) {
        let has_target_time =
            !(posting.flags).intersects(PostingFlags::NO_EFFECT | PostingFlags::HAS_DATE);
        if let Some(decision) = posting.decision.filter(|_| has_target_time) {
            let time = header.timestamp.saturating_add(posting.time_offset);
            let key = self.encode_stock_key(posting);
            (self.closed_conflicts.entry(key).or_default()).push((decision.target_id, time));
        }
    }

    fn encode_stock_key(&self, posting: &Posting<'_>) -> Vec<u8> {
        let mut key = self.item.key[1..].to_vec();
        kumo_ledger_frozen::formats::write_name(&mut key, posting.lot);
        key
    }

    /// Writes the rows, with those of `view_run`, and the sources of the copied postings.
    pub fn finish_run(mut self, view_run: Option<&Run>) -> Result<(), ViewError> {
        self.coverage.write_to(&mut self.writer)?;
        if view_run.is_none() {
            self.writer.push_record(&REVISION_KEY, &[])?;
        }
        self.write_row_histories(view_run.is_some())?;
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

    /// Copies the conflicts of the rows that are not idle. A compaction, which `has_all_postings` of the site, takes the
    /// count times from those, so they depend neither on when a hub answered nor on how long a row was idle.
    fn write_row_histories(&mut self, has_all_postings: bool) -> Result<(), ViewError> {
        let [start, end] =
            [&self.keys.start, &self.keys.end].map(|key| [&[ROW_HISTORY_TABLE], &key[..]].concat());
        let min_position = (self.positions.end)
            .saturating_sub(MAX_IDLE_LENGTH)
            .max(self.positions.start);
        let mut histories = BTreeMap::<_, RowHistory>::new();
        visit_newest_rows(
            self.runs.iter().rev(),
            &Section::Rows.encode_range(&(start..end)),
            &mut |key, value| {
                if let Some(mut history) = value.get(1..).map(RowHistory::decode).transpose()?
                    && history.position >= min_position
                {
                    history.count_times.clear();
                    (history.conflicts)
                        .extend(self.closed_conflicts.remove(&key[2..]).unwrap_or_default());
                    histories.insert(key[2..].to_vec(), history);
                }
                Ok(true)
            },
        )?;
        if has_all_postings {
            for (key, count_times) in std::mem::take(&mut self.count_times) {
                histories.entry(key).or_default().count_times = count_times;
            }
        }
        histories.into_iter().try_for_each(|(key, history)| {
            let key = Section::Rows.encode_key(&[&[ROW_HISTORY_TABLE], &key[..]].concat());
            (self.writer).push_record(&key, &[&[1], &codec::encode(&history)[..]].concat())
        })
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::postings::encode_key_range;
    use crate::rows::Table;
    use crate::tag;

    /// Returns a hub's run with a count at each of `positions`, whose time is its position.
    fn build_run(positions: &[u64], end: u64) -> Run {
        let (mut bytes, mut postings) = (Vec::new(), PostingWriter::default());
        let mut writer = RunWriter::new(&mut bytes, 0..end).unwrap();
        let stock_key = Table::Stock.encode_key(&[b"a", b"rice", b""]);
        let count = Posting {
            type_tag: tag::STOCK_COUNT,
            ..Posting::default()
        };
        for &position in positions {
            let header = Header {
                position,
                timestamp: position as i64,
                ..Header::default()
            };
            let key = Section::Postings.encode_key(&stock_key);
            (postings.push_posting(&mut writer, &key, header, &codec::encode(&count))).unwrap();
        }
        postings.finish_item(&mut writer).unwrap();
        if let Some(&position) = positions.last() {
            let last_positions = &positions[positions.len().saturating_sub(MAX_RECENT_COUNTS)..];
            let count_times =
                Vec::from_iter(last_positions.iter().map(|&position| position as i64));
            let history = RowHistory {
                position,
                count_times,
                conflicts: Vec::new(),
            };
            let key = Section::Rows.encode_key(&[&[ROW_HISTORY_TABLE], &stock_key[..]].concat());
            (writer.push_record(&key, &[&[1], &codec::encode(&history)[..]].concat())).unwrap();
        }
        writer.write_footer().unwrap();
        Run::from_bytes(bytes).unwrap()
    }

    fn read_count_times(run: &Run) -> Vec<i64> {
        let mut cursor = run.create_cursor();
        cursor
            .seek_key(&Section::Rows.encode_key(&[ROW_HISTORY_TABLE]))
            .unwrap();
        cursor.key().map_or(Vec::new(), |_| {
            RowHistory::decode(&cursor.value()[1..])
                .unwrap()
                .count_times
        })
    }

    #[test]
    fn a_download_has_the_count_times_that_a_hub_had_at_its_end() {
        let (mut random, keys) = (
            rand_chacha::ChaCha8Rng::seed_from_u64(1),
            encode_key_range(&["a"]),
        );
        for _ in 0..200 {
            let hub_end = 1 << random.random_range(10..30);
            let positions = BTreeSet::from_iter(
                (0..random.random_range(1..50)).map(|_| random.random_range(0..hub_end)),
            );
            let (positions, end) = (Vec::from_iter(positions), random.random_range(1..=hub_end));
            let coverage = Coverage::new(1000 * random.random_range(0..end) as i64);
            let (hub_runs, mut page, mut bytes) =
                ([build_run(&positions, hub_end)], Vec::new(), Vec::new());
            let mut extract =
                Extract::new(&hub_runs, keys.clone(), 0..end, coverage.clone(), &mut page).unwrap();
            extract.copy_postings(usize::MAX).unwrap();
            extract.finish_run(None).unwrap();
            let runs = [build_run(&[], end), Run::from_bytes(page).unwrap()];
            write_compacted_run(&runs, &runs[0], &keys, coverage, &mut bytes).unwrap();
            let earlier_positions =
                &positions[..positions.partition_point(|&position| position < end)];
            assert_eq!(
                read_count_times(&Run::from_bytes(bytes).unwrap()),
                read_count_times(&build_run(earlier_positions, end)),
                "end is {end}, and the positions are {positions:?}"
            );
        }
    }
}
