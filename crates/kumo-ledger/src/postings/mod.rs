//! The posting index: what each entry did to each stock row, sorted by site and item.
//!
//! Stock cards, reports and the reconciler read it instead of history. It is derived data. A hub stores it as immutable
//! runs, and a reader builds in memory whatever those lack. `docs/formats/posting-index.md` has the layout.

mod batch;
mod buffer;
mod directory;
mod diverted_receipts;
mod extraction;
mod merge;
mod posting;
mod reader;
mod replay;
mod replay_rows;
mod run;
mod site;
mod suffix;
mod traced;

use std::ops::Range;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};

use kumo_view::{OrderedHistory, Rows, ViewError};

pub(crate) use self::batch::visit_stock_keys;
pub(crate) use self::directory::{append_run, merge_runs, read_indexed_length};
pub use self::directory::{extend_index, truncate_index};
pub(crate) use self::extraction::read_batch_annotations;
pub(crate) use self::posting::IMPORT_REASON;
pub(crate) use self::posting::MAX_RECENT_COUNTS;
pub use self::posting::Totals;
pub(crate) use self::posting::{Header, LOSS_TAG, Posting, PostingFlags, Source};
pub(crate) use self::reader::{ItemReader, RunSet, SourceReader};
use self::run::{Run, RunWriter, convert_io_error};
pub(crate) use self::site::{
    CARRIED_BALANCE_TAG, CARRIED_COUNT_TAG, ExtractQuery, OMITTED_COUNTS_TAG, SiteIndex,
};
pub(crate) use self::traced::{apply_traced, needs_trace};
use crate::rows::Table;

/// The lengths of runs, in entries. All users of one directory must have the same.
#[derive(Clone, Copy, Debug)]
pub struct RunLengths {
    /// Fewer entries get no file, so every reader replays them.
    pub min_stored: u64,
    /// The most entries that are replayed at once, which bounds memory.
    pub max_batch: u64,
    /// A run of this length has totals for each item. It must exceed `max_batch`.
    pub summarized: u64,
    /// A run of this length is not merged again, and has every row that a replay needs.
    pub sealed: u64,
    /// A reader fails once the runs that it has built for itself exceed this many bytes.
    pub max_memory_bytes: usize,
}

impl Default for RunLengths {
    fn default() -> Self {
        Self {
            min_stored: 1 << 10,
            max_batch: 1 << 17,
            summarized: 1 << 19,
            sealed: 1 << 24,
            max_memory_bytes: 256 << 20,
        }
    }
}

/// The first byte of a record's key.
#[derive(Clone, Copy)]
#[repr(u8)]
enum Section {
    /// By item key: chunks of postings.
    Postings = b'p',
    /// By row key: the replay's row at the end of the run, or nothing if it was deleted.
    Rows = b'r',
    /// By position: a [`Source`].
    Sources = b's',
    /// By item key: an [`ItemSummary`](posting::ItemSummary).
    Summaries = b't',
}

impl Section {
    fn encode_key(self, suffix: &[u8]) -> Vec<u8> {
        [&[self as u8], suffix].concat()
    }

    fn encode_range(self, suffixes: &Range<Vec<u8>>) -> Range<Vec<u8>> {
        self.encode_key(&suffixes.start)..self.encode_key(&suffixes.end)
    }

    fn full_range(self) -> Range<Vec<u8>> {
        vec![self as u8]..vec![self as u8 + 1]
    }
}

/// Postings are read in ranges, and most other records one at a time.
fn get_block_bytes(key: &[u8]) -> usize {
    if key[0] == Section::Postings as u8 {
        64 << 10
    } else {
        8 << 10
    }
}

/// The postings of consecutive entries.
pub struct PostingIndex<'a> {
    history: &'a dyn OrderedHistory,
    lengths: RunLengths,
    /// The stock keys whose postings are complete.
    keys: Range<Vec<u8>>,
    /// The rows before the first run, unless that starts at position 0.
    base: Option<&'a dyn Rows>,
    runs: Vec<Run>,
    /// Readers omit the postings from this position on.
    end: u64,
}

/// Selects the postings to read.
pub struct IndexRequest<'a> {
    /// The order.
    pub history: &'a dyn OrderedHistory,
    /// The directory of [`extend_index`].
    pub data_directory: &'a Path,
    /// The lengths that [`extend_index`] got.
    pub lengths: RunLengths,
    /// The keys of the stock rows, from [`encode_key_range`].
    pub keys: Range<Vec<u8>>,
    /// The position after the last entry.
    pub end: u64,
    /// Set once nobody waits for the result.
    pub cancellation: &'a AtomicBool,
}

impl IndexRequest<'_> {
    /// Returns the result of `read`. If that finds a damaged file, it runs again without that file.
    pub fn read_index<T>(
        &self,
        mut read: impl FnMut(&PostingIndex<'_>) -> Result<T, ViewError>,
    ) -> Result<T, ViewError> {
        let (all_keys, mut replayed_keys) = (encode_key_range(&[]), &self.keys);
        loop {
            let mut index = self.create_index(directory::open_runs(self.data_directory));
            index.keys = replayed_keys.clone();
            let result = index.append_remaining_entries(self.cancellation);
            // Only a replay of some sites reads rows that the view may have collected.
            if matches!(result, Err(ViewError::Pruned(_))) && *replayed_keys != all_keys {
                replayed_keys = &all_keys;
                continue;
            }
            index.keys = self.keys.clone();
            let result = result.and_then(|()| read(&index));
            if result.is_ok() || !index.runs.iter().any(Run::is_deleted) {
                return result;
            }
        }
    }

    /// Returns the postings from position `start` on. `base` has the rows at `start`, and `row_histories` are from
    /// a search of the earlier entries.
    pub fn replay_suffix<'a>(
        &'a self,
        start: u64,
        base: &'a dyn Rows,
        row_histories: Option<&str>,
    ) -> Result<PostingIndex<'a>, ViewError> {
        let mut bytes = Vec::new();
        let mut writer = RunWriter::new(&mut bytes, start..start)?;
        let encoded_rows = row_histories.and_then(|text| hex::decode(text).ok());
        let mut rows: Vec<(&[u8], &[u8])> =
            encoded_rows.as_ref().map_or(Ok(Vec::new()), |bytes| {
                kumo_log::codec::decode("row histories", bytes)
            })?;
        rows.sort_unstable();
        for (key, value) in rows {
            writer.push_record(&Section::Rows.encode_key(key), value)?;
        }
        writer.write_footer().map_err(convert_io_error)?;
        let mut index = PostingIndex {
            base: Some(base),
            ..self.create_index(vec![Run::from_bytes(bytes)?])
        };
        index.append_remaining_entries(self.cancellation)?;
        Ok(index)
    }

    fn create_index(&self, runs: Vec<Run>) -> PostingIndex<'_> {
        PostingIndex {
            history: self.history,
            lengths: self.lengths,
            keys: self.keys.clone(),
            base: None,
            runs,
            end: self.end,
        }
    }
}

impl PostingIndex<'_> {
    fn indexed_length(&self) -> u64 {
        self.runs.last().map_or(0, |run| run.positions().end)
    }

    fn append_remaining_entries(&mut self, cancellation: &AtomicBool) -> Result<(), ViewError> {
        let (stored_count, stored_length) = (self.runs.len(), self.indexed_length());
        while self.indexed_length() < self.end {
            if cancellation.load(Ordering::Relaxed)
                || self.runs.iter().map(Run::memory_bytes).sum::<usize>()
                    > self.lengths.max_memory_bytes
            {
                return Err(ViewError::Load(format!(
                    "the posting index has only {stored_length} of {} entries so far",
                    self.end
                )));
            }
            let mut bytes = Vec::new();
            match self.find_merge_start(stored_count) {
                Some(start) => {
                    self.write_merged_run(start, &mut bytes)?;
                    self.runs.truncate(start);
                }
                None => _ = self.write_next_run(&mut bytes)?,
            }
            self.runs.push(Run::from_bytes(bytes)?);
        }
        Ok(())
    }

    /// The runs that have the replay's rows, newest first.
    fn iter_row_runs(&self) -> impl Iterator<Item = &Run> {
        let start = self
            .runs
            .iter()
            .rposition(|run| run.entry_count() >= self.lengths.sealed);
        self.runs[start.unwrap_or(0)..].iter().rev()
    }
}

/// Returns the range of the stock keys that start with `names`. For a site and an item, its start is the **item key**.
pub fn encode_key_range(names: &[&str]) -> Range<Vec<u8>> {
    let prefix = Table::Stock.encode_key(&Vec::from_iter(
        names.iter().chain(&[""]).map(|name| name.as_bytes()),
    ));
    // No key of names contains the byte 0xff.
    prefix.clone()..[&prefix[..], &[0xff]].concat()
}

/// Returns the key of a stock row without its lot.
pub(crate) fn get_item_key(stock_key: &[u8]) -> &[u8] {
    &stock_key[..stock_key
        .iter()
        .rposition(|&byte| byte == 0)
        .map_or(0, |index| index + 1)]
}
