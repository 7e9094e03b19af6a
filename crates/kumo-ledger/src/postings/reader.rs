//! Reads postings, totals, sources and the replay's rows across runs.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Range;

use kumo_log::{DecodeError, codec};
use kumo_view::{RowVisitor, Rows, ViewError};

use super::posting::{ItemSummary, MIN_POSTING_BYTES, iter_chunk};
use super::replay_rows::{LOG_TABLE, ROW_HISTORY_TABLE, RowHistory};
use super::run::{Cursor, RecordVisitor, Run, visit_merged_records};
use super::{
    Header, MAX_RECENT_COUNTS, Posting, PostingIndex, Section, Source, Totals, get_item_key,
};
use crate::rows::decode_key;

/// Returns false to end the visit.
type PostingVisitor<'a> = dyn FnMut(&Header, &Posting<'_>) -> Result<bool, ViewError> + 'a;

/// An [`ItemReader`] keeps this many bytes of an item's postings for a further visit.
const MAX_CACHED_BYTES: usize = 8 << 20;

/// The runs of a [`PostingIndex`]. Unlike that, it can be shared between threads.
#[derive(Clone, Copy)]
pub(crate) struct RunSet<'a> {
    runs: &'a [Run],
    summarized_length: u64,
    end: u64,
}

impl<'a> RunSet<'a> {
    /// Calls `visit` with an item key in `keys` and totals of that item, each with a time. No totals span an end of `times_ms`.
    /// If `visit` returns false, it needs no greater key.
    pub fn visit_totals(
        &self,
        keys: &Range<Vec<u8>>,
        times_ms: &Range<i64>,
        mut visit: impl FnMut(&[u8], &[(i64, Totals)]) -> bool,
    ) -> Result<(), ViewError> {
        let classify_time = |time_ms: &i64| (*time_ms < times_ms.start, *time_ms < times_ms.end);
        let mut parts = Vec::new();
        for run in self
            .runs
            .iter()
            .filter(|run| run.positions().start < self.end)
        {
            let has_summaries =
                run.entry_count() >= self.summarized_length && run.positions().end <= self.end;
            let section = if has_summaries {
                Section::Summaries
            } else {
                Section::Postings
            };
            let mut postings = run.create_cursor();
            visit_merged_records(
                [run].into_iter(),
                &section.encode_range(keys),
                &mut |key, value| {
                    if !has_summaries {
                        return Ok(visit(&key[1..], self.split_chunk(value, &mut parts)?));
                    }
                    let summary = ItemSummary::decode(value)?;
                    if classify_time(summary.times_ms.start())
                        == classify_time(summary.times_ms.end())
                    {
                        return Ok(visit(
                            &key[1..],
                            &[
                                (*summary.times_ms.start(), summary.totals),
                                (*summary.times_ms.end(), Totals::default()),
                            ],
                        ));
                    }
                    let (posting_key, mut is_needed) =
                        (Section::Postings.encode_key(&key[1..]), true);
                    postings.seek_key(&posting_key)?;
                    while is_needed && postings.key() == Some(&posting_key) {
                        is_needed =
                            visit(&key[1..], self.split_chunk(postings.value(), &mut parts)?);
                        postings.read_next_record()?;
                    }
                    Ok(is_needed)
                },
            )?;
        }
        Ok(())
    }

    fn split_chunk<'b>(
        &self,
        chunk: &[u8],
        parts: &'b mut Vec<(i64, Totals)>,
    ) -> Result<&'b [(i64, Totals)], ViewError> {
        parts.clear();
        for posting in iter_chunk(chunk) {
            let (header, body) = posting?;
            if header.position < self.end {
                parts.extend(Totals::split_posting(&header, &Posting::decode(body)?));
            }
        }
        Ok(parts)
    }

    pub fn create_item_reader(self) -> ItemReader<'a> {
        ItemReader {
            cursors: self.runs.iter().map(Run::create_cursor).collect(),
            end: self.end,
            cached_key: Vec::new(),
            cached_runs: Vec::new(),
        }
    }

    pub fn create_source_reader(self) -> SourceReader<'a> {
        SourceReader {
            cursors: self
                .runs
                .iter()
                .map(|run| (run.positions().end, run.create_cursor()))
                .collect(),
        }
    }
}

impl PostingIndex<'_> {
    pub(crate) fn get_runs(&self) -> RunSet<'_> {
        RunSet {
            runs: &self.runs,
            summarized_length: self.lengths.summarized,
            end: self.end,
        }
    }

    pub(crate) fn create_item_reader(&self) -> ItemReader<'_> {
        self.get_runs().create_item_reader()
    }

    pub(crate) fn create_source_reader(&self) -> SourceReader<'_> {
        self.get_runs().create_source_reader()
    }

    /// Calls `visit` with a description of each posting and its source. Indexes of one history give the same texts.
    pub fn describe_postings(&self, mut visit: impl FnMut(String)) -> Result<(), ViewError> {
        let (mut items, mut start) = (self.create_item_reader(), self.keys.start.clone());
        let sources = BTreeMap::from_iter(self.list_sources(0)?);
        while let Some(key) = items.find_item_key(&start)? {
            items.visit_postings(&key, |header, posting| {
                let source = sources.get(&header.source).map(codec::encode);
                visit(format!("{key:?} {header:?} {posting:?} {source:?}"));
                Ok(())
            })?;
            start = [key, vec![0]].concat();
        }
        Ok(())
    }

    /// Reads the rows after the last run, or after `next_run`.
    pub(super) fn create_row_reader<'b>(&'b self, next_run: Option<&'b Run>) -> RowReader<'b> {
        let runs = Vec::from_iter(next_run.into_iter().chain(self.iter_row_runs()));
        RowReader {
            state: RefCell::new((
                Vec::new(),
                runs.iter().map(|run| run.create_cursor()).collect(),
            )),
            base: self.base,
            runs,
        }
    }

    /// Returns the sources from position `start` on, with their positions.
    pub(crate) fn list_sources(&self, start: u64) -> Result<Vec<(u64, Source)>, ViewError> {
        let keys = Section::Sources.encode_key(&start.to_be_bytes())
            ..Section::Sources.encode_key(&self.end.to_be_bytes());
        let mut sources = Vec::new();
        visit_merged_records(
            self.runs.iter().filter(|run| run.positions().end > start),
            &keys,
            &mut |key, value| {
                sources.push((
                    u64::from_be_bytes(codec::read_array(&mut &key[1..])?),
                    codec::decode("source", value)?,
                ));
                Ok(true)
            },
        )?;
        Ok(sources)
    }

    /// Calls `visit` with an item key and totals of that item, each with a time. No totals span an end of `times_ms`.
    /// If `visit` returns false, it needs no greater key.
    pub fn visit_totals(
        &self,
        times_ms: &Range<i64>,
        visit: impl FnMut(&[u8], &[(i64, Totals)]) -> bool,
    ) -> Result<(), ViewError> {
        self.get_runs().visit_totals(&self.keys, times_ms, visit)
    }

    /// Returns what a replay of later entries needs besides the view's rows. Without `has_all_counts`, it has only the
    /// times of each row's last counts.
    pub(crate) fn export_row_histories(
        &self,
        keys: &Range<Vec<u8>>,
        has_all_counts: bool,
    ) -> Result<String, ViewError> {
        let [start, end] =
            [&keys.start, &keys.end].map(|key| [&[ROW_HISTORY_TABLE], &key[..]].concat());
        let (mut rows, mut items) = (Vec::new(), self.create_item_reader());
        let (mut item_key, mut lots) = (Vec::new(), BTreeMap::new());
        visit_newest_rows(
            self.iter_row_runs(),
            &Section::Rows.encode_range(&(start..end)),
            &mut |key, value| {
                let mut value = value.to_vec();
                if has_all_counts
                    && let Some(mut history) = value.get(1..).map(RowHistory::decode).transpose()?
                    && history.count_times.len() >= MAX_RECENT_COUNTS
                {
                    if item_key != get_item_key(&key[2..]) {
                        item_key = get_item_key(&key[2..]).to_vec();
                        lots = items.read_count_times(&item_key)?;
                    }
                    let [_, _, lot] = decode_key(&key[2..])?;
                    (history.count_times).extend(lots.remove(lot.as_bytes()).unwrap_or_default());
                    value = [&[1], &codec::encode(&history)[..]].concat();
                }
                rows.push((key[1..].to_vec(), value));
                Ok(true)
            },
        )?;
        Ok(hex::encode(codec::encode(&rows)))
    }
}

/// Reads the postings of items. Ascending item keys are the fastest.
pub(crate) struct ItemReader<'a> {
    cursors: Vec<Cursor<'a>>,
    end: u64,
    /// The key of the last item that was read backwards.
    cached_key: Vec<u8>,
    /// Its chunks in each run, from the newest run on.
    cached_runs: Vec<Vec<Vec<u8>>>,
}

impl ItemReader<'_> {
    /// Returns the first item key with a posting that is not less than `start`.
    pub fn find_item_key(&mut self, start: &[u8]) -> Result<Option<Vec<u8>>, ViewError> {
        let key = Section::Postings.encode_key(start);
        self.cursors
            .iter_mut()
            .try_for_each(|cursor| cursor.seek_key(&key))?;
        let item_keys = self
            .cursors
            .iter()
            .filter_map(|cursor| cursor.key()?.strip_prefix(&key[..1]));
        Ok(item_keys.min().map(<[u8]>::to_vec))
    }

    /// Visits the postings of `item_key` in their order.
    pub fn visit_postings(
        &mut self,
        item_key: &[u8],
        mut visit: impl FnMut(&Header, &Posting<'_>) -> Result<(), ViewError>,
    ) -> Result<(), ViewError> {
        let key = Section::Postings.encode_key(item_key);
        for cursor in &mut self.cursors {
            cursor.seek_key(&key)?;
            while cursor.key() == Some(&key) {
                for posting in iter_chunk(cursor.value()) {
                    let (header, body) = posting?;
                    if header.position < self.end {
                        visit(&header, &Posting::decode(body)?)?;
                    }
                }
                cursor.read_next_record()?;
            }
        }
        Ok(())
    }

    /// Returns by lot the time of each count of `item_key`, in Unix seconds.
    pub fn read_count_times(
        &mut self,
        item_key: &[u8],
    ) -> Result<BTreeMap<Vec<u8>, Vec<i64>>, ViewError> {
        let mut lots = BTreeMap::<_, Vec<_>>::new();
        self.visit_postings(item_key, |header, posting| {
            if posting.is_amendable_count() {
                let time = header.timestamp.saturating_add(posting.time_offset);
                lots.entry(posting.lot.to_vec()).or_default().push(time);
            }
            Ok(())
        })?;
        Ok(lots)
    }

    /// Visits the postings of `item_key` from the last to the first.
    pub fn visit_postings_backwards(
        &mut self,
        item_key: &[u8],
        visit: &mut PostingVisitor<'_>,
    ) -> Result<(), ViewError> {
        self.visit_bodies_backwards(item_key, |header, body| {
            visit(header, &Posting::decode(body)?)
        })
    }

    /// Like [`Self::visit_postings_backwards`], but leaves the decoding to `visit`.
    pub fn visit_bodies_backwards(
        &mut self,
        item_key: &[u8],
        mut visit: impl FnMut(&Header, &[u8]) -> Result<bool, ViewError>,
    ) -> Result<(), ViewError> {
        if self.cached_key.get(1..) != Some(item_key) {
            self.cached_key = Section::Postings.encode_key(item_key);
            self.cached_runs.clear();
        }
        let mut byte_count = 0;
        for (index, cursor) in self.cursors.iter_mut().rev().enumerate() {
            let mut new_chunks = Vec::new();
            if index >= self.cached_runs.len() {
                cursor.seek_key(&self.cached_key)?;
                while cursor.key() == Some(&self.cached_key) {
                    new_chunks.push(cursor.value().to_vec());
                    cursor.read_next_record()?;
                }
            }
            let chunks = self.cached_runs.get(index).unwrap_or(&new_chunks);
            byte_count += chunks.iter().map(Vec::len).sum::<usize>();
            if index == self.cached_runs.len() && byte_count <= MAX_CACHED_BYTES {
                self.cached_runs.push(std::mem::take(&mut new_chunks));
            }
            let mut postings = Vec::new();
            for chunk in self
                .cached_runs
                .get(index)
                .unwrap_or(&new_chunks)
                .iter()
                .rev()
            {
                postings.clear();
                postings.reserve(chunk.len() / MIN_POSTING_BYTES);
                for posting in iter_chunk(chunk) {
                    postings.push(posting?);
                }
                for (header, body) in postings.iter().rev() {
                    if header.position < self.end && !visit(header, body)? {
                        return Ok(());
                    }
                }
            }
        }
        Ok(())
    }
}

pub(crate) struct SourceReader<'a> {
    /// Each run's end position and cursor.
    cursors: Vec<(u64, Cursor<'a>)>,
}

impl SourceReader<'_> {
    pub fn read_source(&mut self, header: &Header) -> Result<Source, ViewError> {
        let key = Section::Sources.encode_key(&header.source.to_be_bytes());
        if let Some((_, cursor)) = self
            .cursors
            .iter_mut()
            .find(|(end, _)| header.source < *end)
        {
            cursor.seek_key(&key)?;
            if cursor.key() == Some(&key) {
                return Ok(codec::decode("source", cursor.value())?);
            }
        }
        Err(DecodeError::Invalid("source of a posting").into())
    }
}

/// The replay's rows after the last run.
pub(super) struct RowReader<'a> {
    runs: Vec<&'a Run>,
    base: Option<&'a dyn Rows>,
    /// A buffer for keys, and the cursors from the newest run to the oldest.
    state: RefCell<(Vec<u8>, Vec<Cursor<'a>>)>,
}

impl Rows for RowReader<'_> {
    fn get(&self, row_key: &[u8]) -> Result<Option<Vec<u8>>, ViewError> {
        let (key, cursors) = &mut *self.state.borrow_mut();
        key.clear();
        key.push(Section::Rows as u8);
        key.extend_from_slice(row_key);
        for cursor in cursors {
            cursor.seek_key(key)?;
            if cursor.key() == Some(key) {
                return Ok(cursor.value().get(1..).map(<[u8]>::to_vec));
            }
        }
        self.base.map_or(Ok(None), |base| base.get(row_key))
    }

    /// Omits the replay's own tables. Only the raise scans rows, and no replay with a base has one.
    fn scan(
        &self,
        start: &[u8],
        end: Option<&[u8]>,
        visit: &mut RowVisitor<'_>,
    ) -> Result<(), ViewError> {
        let end = end.map_or(Section::Rows.full_range().end, |end| {
            Section::Rows.encode_key(end)
        });
        visit_newest_rows(
            self.runs.iter().copied(),
            &(Section::Rows.encode_key(start.max(&[LOG_TABLE + 1]))..end),
            &mut |key, value| {
                Ok(value
                    .get(1..)
                    .is_none_or(|row| visit(&key[1..], row).is_continue()))
            },
        )
    }
}

/// Visits the first record of each key of `runs`, which are ordered from the newest to the oldest.
pub(super) fn visit_newest_rows<'a>(
    runs: impl Iterator<Item = &'a Run>,
    keys: &Range<Vec<u8>>,
    visit: &mut RecordVisitor<'_>,
) -> Result<(), ViewError> {
    let mut last_key = Vec::new();
    visit_merged_records(runs, keys, &mut |key, value| {
        if key == last_key {
            return Ok(true);
        }
        key.clone_into(&mut last_key);
        visit(key, value)
    })
}
