//! Merges runs, so that their number stays logarithmic up to the sealed length.

use std::io::Write;
use std::ops::Range;

use kumo_log::codec;
use kumo_view::{Application, KeyList, ViewError};

use super::posting::{Chunk, ItemSummary, iter_chunk};
use super::reader::visit_newest_rows;
use super::replay_rows::{LOG_TABLE, ROW_HISTORY_TABLE, RowHistory};
use super::run::{Run, RunWriter, convert_io_error, visit_merged_records};
use super::{Posting, PostingIndex, RunLengths, Section, Totals};
use crate::Ledger;

/// The number of equal runs that are merged into one.
const MERGE_WIDTH: u64 = 4;
/// That number for long runs, which a large merge or a rebuild writes in quick succession.
const LONG_MERGE_WIDTH: u64 = 16;
const MIN_LONG_ENTRY_COUNT: u64 = 100_000;
/// A chunk ends after the posting that takes it past this size.
const MAX_CHUNK_BYTES: usize = 32 << 10;

impl RunLengths {
    /// Returns the index from which the runs with `entry_counts` are due to be merged.
    pub(super) fn find_merge_start(&self, entry_counts: &[u64]) -> Option<usize> {
        (0..entry_counts.len()).find(|&index| {
            let width = match entry_counts[index] >= MIN_LONG_ENTRY_COUNT {
                true => LONG_MERGE_WIDTH,
                false => MERGE_WIDTH,
            };
            entry_counts[index] < self.sealed
                && entry_counts[index..].iter().sum::<u64>()
                    >= self.sealed.min(width * entry_counts[index])
        })
    }
}

impl PostingIndex<'_> {
    /// Like [`RunLengths::find_merge_start`], for the runs after the first `skipped_count`.
    pub(super) fn find_merge_start(&self, skipped_count: usize) -> Option<usize> {
        let entry_counts = Vec::from_iter(self.runs[skipped_count..].iter().map(Run::entry_count));
        Some(skipped_count + self.lengths.find_merge_start(&entry_counts)?)
    }

    /// Writes one run that replaces those from the index `start` on, and returns its positions.
    pub(super) fn write_merged_run(
        &self,
        start: usize,
        output: &mut dyn Write,
    ) -> Result<Range<u64>, ViewError> {
        let runs = &self.runs[start..];
        let positions = runs[0].positions().start..self.indexed_length();
        let entry_count = positions.end - positions.start;
        let mut writer = RunWriter::new(output, positions.clone())?;
        let mut postings = PostingWriter {
            has_summaries: entry_count >= self.lengths.summarized,
            ..PostingWriter::default()
        };
        visit_merged_records(
            runs.iter(),
            &Section::Postings.full_range(),
            &mut |key, chunk| {
                postings.select_item(&mut writer, key)?;
                for posting in iter_chunk(chunk) {
                    let (header, body) = posting?;
                    postings.append_posting(&mut writer, header, body)?;
                }
                Ok(true)
            },
        )?;
        postings.finish_item(&mut writer)?;
        match entry_count >= self.lengths.sealed {
            true => self.write_live_rows(&mut writer, positions.start)?,
            false => visit_newest_rows(
                runs.iter().rev(),
                &Section::Rows.full_range(),
                &mut |key, value| {
                    let is_needed = !value.is_empty() || positions.start > 0;
                    is_needed
                        .then(|| writer.push_record(key, value))
                        .transpose()
                        .map(|_| true)
                },
            )?,
        }
        visit_merged_records(
            runs.iter(),
            &Section::Sources.full_range(),
            &mut |key, value| writer.push_record(key, value).map(|()| true),
        )?;
        for (key, value) in postings.summary_keys.iter().zip(postings.summaries.iter()) {
            writer.push_record(&Section::Summaries.encode_key(key), value)?;
        }
        writer.write_footer().map_err(convert_io_error)?;
        Ok(positions)
    }

    /// Writes all rows but those that the view has collected, and the replay's own that are idle since `start` and have no
    /// count.
    fn write_live_rows(&self, writer: &mut RunWriter<'_>, start: u64) -> Result<(), ViewError> {
        let (end, mut rules) = (self.indexed_length(), (0, 0));
        self.history.visit_entries(end - 1..end, &mut |entry| {
            rules = (
                entry.rules_version,
                self.history
                    .describe_writer(entry.writer, entry.checkpoint_index)
                    .periods
                    .current(),
            );
            Ok(())
        })?;
        let (rules_version, period) = rules;
        let expiring_prefixes = Ledger.list_expiring_prefixes(rules_version);
        visit_newest_rows(
            self.iter_row_runs(),
            &Section::Rows.full_range(),
            &mut |key, value| {
                let is_live = match (key[1], value.get(1..)) {
                    (_, None) => false,
                    (LOG_TABLE, Some(row)) => {
                        codec::decode::<u64>("source position", row)? >= start
                    }
                    (ROW_HISTORY_TABLE, Some(row)) => {
                        let history = RowHistory::decode(row)?;
                        !history.count_times.is_empty()
                            || history.position + self.lengths.sealed >= start
                    }
                    (table, Some(row)) => {
                        !(expiring_prefixes.contains(&table)
                            && Ledger.is_expired(&key[1..], row, rules_version, period))
                    }
                };
                (is_live || self.base.is_some())
                    .then(|| writer.push_record(key, value))
                    .transpose()
                    .map(|_| true)
            },
        )
    }
}

/// Divides sorted postings into chunks, and sums those of each item.
#[derive(Default)]
pub(super) struct PostingWriter {
    has_summaries: bool,
    key: Vec<u8>,
    chunk: Chunk,
    summary: Option<ItemSummary>,
    summary_keys: KeyList,
    summaries: KeyList,
}

impl PostingWriter {
    pub fn push_posting(
        &mut self,
        writer: &mut RunWriter<'_>,
        key: &[u8],
        header: super::Header,
        body: &[u8],
    ) -> Result<(), ViewError> {
        self.select_item(writer, key)?;
        self.append_posting(writer, header, body)
    }

    /// Makes `key` that of the next postings. It must not be less than the previous one.
    pub fn select_item(&mut self, writer: &mut RunWriter<'_>, key: &[u8]) -> Result<(), ViewError> {
        if key != self.key {
            self.finish_item(writer)?;
            key.clone_into(&mut self.key);
        }
        Ok(())
    }

    #[inline]
    pub fn append_posting(
        &mut self,
        writer: &mut RunWriter<'_>,
        header: super::Header,
        body: &[u8],
    ) -> Result<(), ViewError> {
        if self.chunk.bytes.len() >= MAX_CHUNK_BYTES {
            self.write_chunk(writer)?;
        }
        self.chunk.push_posting(header, body);
        if self.has_summaries {
            for (time_ms, totals) in Totals::split_posting(&header, &Posting::decode(body)?) {
                self.summary
                    .get_or_insert(ItemSummary {
                        times_ms: time_ms..=time_ms,
                        totals: Totals::default(),
                    })
                    .add_part(time_ms, &totals);
            }
        }
        Ok(())
    }

    pub fn finish_item(&mut self, writer: &mut RunWriter<'_>) -> Result<(), ViewError> {
        if let Some(summary) = self.summary.take() {
            self.summary_keys.push(&self.key[1..]);
            self.summaries.push(&codec::encode(&summary));
        }
        self.write_chunk(writer)
    }

    fn write_chunk(&mut self, writer: &mut RunWriter<'_>) -> Result<(), ViewError> {
        if !self.chunk.bytes.is_empty() {
            writer.push_record(&self.key, &self.chunk.bytes)?;
            self.chunk.bytes.clear();
        }
        Ok(())
    }
}
