//! The **site index**: a device's copy of the recent postings of one site. It outlasts the device's history.
//!
//! The device extends it from its own history, and downloads from a hub the positions that it has skipped.

mod download;
mod extract;
mod target_time;

use std::collections::BTreeMap;
use std::fs;
use std::ops::{ControlFlow, Range};
use std::path::{Path, PathBuf};

use kumo_view::{LocalIndexOwner, LocalIndexStep, OrderedHistory, Rows, SearchContext, ViewError};

pub(crate) use self::download::ExtractQuery;
use self::download::{Download, DownloadKind};
pub(crate) use self::extract::{CARRIED_BALANCE_TAG, CARRIED_COUNT_TAG, OMITTED_COUNTS_TAG};
use self::extract::{Coverage, write_compacted_run};
use super::directory::{
    DIRECTORY_NAME, REVISION_FILE_NAME, ReplacedRuns, extend_selected_index, iter_paths, list_runs,
    open_runs, store_run,
};
use super::replay_rows::{LOG_TABLE, ReplayRows};
use super::run::{Run, RunWriter, convert_io_error};
use super::{IndexRequest, PostingIndex, RunLengths, Section, encode_key_range};
use crate::rows::Table;

const ROOT_DIRECTORY_NAME: &str = "site-index";
const DAY_MS: i64 = 86_400_000;
const RETENTION_MS: i64 = 90 * DAY_MS;
/// A compaction is due once the index covers this much more than [`RETENTION_MS`].
const COMPACTION_INTERVAL_MS: i64 = 7 * DAY_MS;
/// The covered time of a larger index or download is halved.
const MAX_INDEX_BYTES: u64 = 32 << 20;
/// The number of last entries whose timestamps estimate the present time.
const CLOCK_SAMPLE_COUNT: u64 = 1024;

/// No run has totals or is sealed, because a compaction replaces all of them.
fn get_run_lengths() -> RunLengths {
    RunLengths {
        min_stored: 1 << 13,
        summarized: u64::MAX,
        sealed: u64::MAX,
        ..RunLengths::default()
    }
}

pub(crate) struct SiteIndex<'a> {
    site: &'a str,
    keys: Range<Vec<u8>>,
    directory: PathBuf,
    context: SearchContext<'a>,
}

impl<'a> SiteIndex<'a> {
    pub fn new(site: &'a str, context: SearchContext<'a>) -> Self {
        let name = format!("{:032x}", xxhash_rust::xxh3::xxh3_128(site.as_bytes()));
        Self {
            site,
            keys: encode_key_range(&[site]),
            directory: context.data_directory.join(ROOT_DIRECTORY_NAME).join(name),
            context,
        }
    }

    pub fn is_stored(&self) -> bool {
        self.directory.exists()
    }

    /// Whether the index may have postings of release 0.3.0, which omit some losses.
    pub fn is_outdated(&self) -> bool {
        !self.directory.join(REVISION_FILE_NAME).exists()
    }

    fn mark_current(&self) -> Result<(), ViewError> {
        fs::write(self.directory.join(REVISION_FILE_NAME), []).map_err(convert_io_error)
    }

    fn mark_outdated(&self) -> Result<(), ViewError> {
        match self.is_outdated() {
            true => Ok(()),
            false => {
                fs::remove_file(self.directory.join(REVISION_FILE_NAME)).map_err(convert_io_error)
            }
        }
    }

    fn remove_runs(&self) -> Result<(), ViewError> {
        (iter_paths(&self.directory.join(DIRECTORY_NAME)).try_for_each(fs::remove_file))
            .map_err(convert_io_error)
    }

    /// Deletes each site index in `data_directory` that is not one of `indexes`.
    pub fn remove_other_indexes(indexes: &[Self], data_directory: &Path) {
        for path in iter_paths(&data_directory.join(ROOT_DIRECTORY_NAME)) {
            if indexes.iter().all(|index| index.directory != path) {
                let _ = fs::remove_dir_all(path);
            }
        }
    }

    /// Calls `read` with the postings of `keys` below position `end`, and the time before which they are reduced to
    /// carried balances, if any are.
    pub fn read_index<T>(
        &self,
        keys: Range<Vec<u8>>,
        end: u64,
        mut read: impl FnMut(&PostingIndex<'_>, Option<i64>) -> Result<T, ViewError>,
    ) -> Result<T, ViewError> {
        let request = IndexRequest {
            history: self.context.reader,
            data_directory: &self.directory,
            lengths: get_run_lengths(),
            keys,
            end,
            cancellation: self.context.cancellation,
        };
        let mut has_all_positions = false;
        let result = request.read_index(|index| {
            has_all_positions = true;
            read(index, read_carried_time(index)?)
        });
        match result {
            Err(ViewError::Pruned(cause)) if !has_all_positions => Err(ViewError::Pruned(format!(
                "the download of the cards of site {:?} is incomplete, and {cause}",
                self.site
            ))),
            result => result,
        }
    }

    /// Does one step towards an index of the confirmed view. `answer` is a hub's answer to the last step's query.
    pub fn update_index(
        &self,
        owner: &LocalIndexOwner<'_>,
        answer: Option<&[u8]>,
    ) -> Result<LocalIndexStep, ViewError> {
        fs::create_dir_all(&self.directory).map_err(convert_io_error)?;
        if self.is_outdated() && list_runs(&self.directory.join(DIRECTORY_NAME)).is_empty() {
            self.remove_runs()?;
            self.mark_current()?;
        }
        if let Some(download) = Download::open(self, DownloadKind::Gap) {
            return download.continue_download(owner, answer);
        }
        if let Some(coverage) = Coverage::read_from(open_runs(&self.directory).first())?
            && self.is_in_future(&coverage, owner)?
        {
            let start_ms = self.compute_retention(owner)?.start;
            return Download::start_download(self, DownloadKind::Gap, 0, Coverage::new(start_ms));
        }
        let result = self.index_local_history(owner);
        if let Err(ViewError::Pruned(_)) = result {
            let (runs, start_ms) = (
                open_runs(&self.directory),
                self.compute_retention(owner)?.start,
            );
            let (start, coverage) = match Coverage::read_from(runs.first())? {
                Some(coverage) if coverage.start_ms + RETENTION_MS > start_ms => {
                    (get_length(&runs), coverage)
                }
                _ => (0, Coverage::new(start_ms)),
            };
            return Download::start_download(self, DownloadKind::Gap, start, coverage);
        }
        result
    }

    /// Like [`Self::update_index`], for the download that replaces an [outdated](Self::is_outdated) index.
    pub fn replace_index(
        &self,
        owner: &LocalIndexOwner<'_>,
        answer: Option<&[u8]>,
    ) -> Result<LocalIndexStep, ViewError> {
        if !self.is_outdated() {
            let _ = fs::remove_dir_all(DownloadKind::Replacement.get_directory(self));
            return Ok(LocalIndexStep::Complete);
        }
        match Download::open(self, DownloadKind::Replacement) {
            Some(download) if !download.is_obsolete() => download.continue_download(owner, answer),
            _ => {
                let coverage = Coverage::new(self.compute_retention(owner)?.start);
                Download::start_download(self, DownloadKind::Replacement, 0, coverage)
            }
        }
    }

    fn index_local_history(
        &self,
        owner: &LocalIndexOwner<'_>,
    ) -> Result<LocalIndexStep, ViewError> {
        let min_stored = get_run_lengths().min_stored;
        let has_appended = self.append_run(min_stored)?;
        if !has_appended
            && let Some(last_run) = list_runs(&self.directory.join(DIRECTORY_NAME)).pop()
        {
            // Even a short gap needs a download.
            self.context
                .reader
                .visit_entries(last_run.end..last_run.end + 1, &mut |_| Ok(()))?;
            return Ok(LocalIndexStep::Complete);
        }
        let runs = open_runs(&self.directory);
        if get_length(&runs) + min_stored > self.context.reader.length() {
            let (stored, retention) = (
                Coverage::read_from(runs.first())?,
                self.compute_retention(owner)?,
            );
            let start_ms = match &stored {
                Some(stored) if stored.start_ms + COMPACTION_INTERVAL_MS > retention.start => {
                    self.find_reduced_start(&self.directory.join(DIRECTORY_NAME), stored, owner)?
                }
                _ => Some(retention.start),
            };
            drop(runs);
            if let Some(start_ms) = start_ms {
                self.compact_runs(Coverage {
                    start_ms,
                    ..stored.unwrap_or_default()
                })?;
            }
        }
        Ok(LocalIndexStep::Progress)
    }

    fn compact_runs(&self, coverage: Coverage) -> Result<(), ViewError> {
        while self.append_run(1)? {}
        let (mut runs, mut bytes) = (open_runs(&self.directory), Vec::new());
        if get_length(&runs) != self.context.reader.length() {
            // After a power loss, the view can be shorter than the index.
            return Ok(());
        }
        self.write_view_rows(0, &coverage, &mut bytes)?;
        runs.push(Run::from_bytes(bytes)?);
        self.replace_runs(&runs, runs.len() - 1, coverage, ReplacedRuns::Unused)
    }

    /// Returns false if fewer than `min_stored` entries are not indexed, and no merge is due.
    fn append_run(&self, min_stored: u64) -> Result<bool, ViewError> {
        let lengths = RunLengths {
            min_stored,
            ..get_run_lengths()
        };
        extend_selected_index(
            self.context.reader,
            &self.directory,
            lengths,
            self.keys.clone(),
            &|| self.context.is_cancelled(),
        )
    }

    /// Stores one run with the postings of `runs`. The run at `view_index` is from [`Self::write_view_rows`].
    fn replace_runs(
        &self,
        runs: &[Run],
        view_index: usize,
        coverage: Coverage,
        replaced_runs: ReplacedRuns,
    ) -> Result<(), ViewError> {
        store_run(
            &self.directory,
            super::directory::NEW_RUN_FILE_NAME,
            0,
            replaced_runs,
            &|| self.context.is_cancelled(),
            |output| write_compacted_run(runs, &runs[view_index], &self.keys, coverage, output),
        )
    }

    /// Returns the times that the index should cover, from the start of a UTC day. They end at the earlier of the
    /// [present times](Self::estimate_present_times), so that one wrong clock expires nothing.
    fn compute_retention(&self, owner: &LocalIndexOwner<'_>) -> Result<Range<i64>, ViewError> {
        let [own_ms, other_ms] = self.estimate_present_times(owner)?;
        let end_ms = own_ms.min(other_ms).max(0);
        // One more day covers the 90 days of every time zone.
        Ok(round_down_to_day(end_ms - RETENTION_MS - DAY_MS).max(DAY_MS)..end_ms)
    }

    /// Whether wrong clocks have made `coverage` start in the future, so that only a download restores its postings.
    fn is_in_future(
        &self,
        coverage: &Coverage,
        owner: &LocalIndexOwner<'_>,
    ) -> Result<bool, ViewError> {
        Ok(coverage.start_ms > owner.now_ms
            && coverage.start_ms > self.estimate_present_times(owner)?[1])
    }

    /// Returns the device's time, and the median of the other last writers' times. Without those, both are the device's.
    fn estimate_present_times(&self, owner: &LocalIndexOwner<'_>) -> Result<[i64; 2], ViewError> {
        let (length, mut clocks_ms) = (self.context.reader.length(), BTreeMap::new());
        let result = self.context.reader.visit_entries(
            length.saturating_sub(CLOCK_SAMPLE_COUNT)..length,
            &mut |entry| {
                clocks_ms.insert(entry.writer, entry.timestamp_ms);
                Ok(())
            },
        );
        if !matches!(result, Err(ViewError::Pruned(_))) {
            result?;
        }
        clocks_ms.remove(&owner.key);
        let mut times_ms = Vec::from_iter(clocks_ms.into_values());
        times_ms.sort_unstable();
        let median_ms = times_ms.get(times_ms.len() / 2);
        Ok([owner.now_ms, median_ms.copied().unwrap_or(owner.now_ms)])
    }

    /// Returns the middle of `coverage`, if the files in `directory` exceed [`MAX_INDEX_BYTES`] and cover several days.
    fn find_reduced_start(
        &self,
        directory: &Path,
        coverage: &Coverage,
        owner: &LocalIndexOwner<'_>,
    ) -> Result<Option<i64>, ViewError> {
        let byte_counts = iter_paths(directory)
            .flat_map(fs::metadata)
            .map(|metadata| metadata.len());
        if byte_counts.sum::<u64>() <= MAX_INDEX_BYTES {
            return Ok(None);
        }
        let middle_ms = round_down_to_day(
            coverage
                .start_ms
                .midpoint(self.compute_retention(owner)?.end),
        );
        Ok((middle_ms > coverage.start_ms).then_some(middle_ms))
    }

    /// Writes a run from position `start` to the view's end, with only the view's rows that a replay of the site reads.
    fn write_view_rows(
        &self,
        start: u64,
        coverage: &Coverage,
        output: &mut Vec<u8>,
    ) -> Result<(), ViewError> {
        let reader = self.context.reader;
        let mut writer = RunWriter::new(output, start..reader.length())?;
        coverage.write_to(&mut writer)?;
        let replay_rows = ReplayRows::new(reader as &dyn Rows, &self.keys);
        for table in LOG_TABLE + 1..=kumo_view::FIRST_RESERVED_KEY_BYTE {
            let keys = match table == Table::Stock as u8 {
                true => self.keys.clone(),
                false if replay_rows.is_ignored(&[table]) => continue,
                false => vec![table]..vec![table + 1],
            };
            let mut result = Ok(());
            reader.scan(&keys.start, Some(&keys.end), &mut |key, value| {
                result =
                    writer.push_record(&Section::Rows.encode_key(key), &[&[1], value].concat());
                match result {
                    Ok(()) => ControlFlow::Continue(()),
                    Err(_) => ControlFlow::Break(()),
                }
            })?;
            result?;
        }
        writer.write_footer().map_err(convert_io_error)
    }
}

/// Returns the time before which `index` has only carried balances, if it has any.
fn read_carried_time(index: &PostingIndex<'_>) -> Result<Option<i64>, ViewError> {
    let coverage = Coverage::read_from(index.runs.first())?;
    Ok(coverage
        .filter(|coverage| coverage.has_carried_balances)
        .map(|coverage| coverage.start_ms))
}

fn get_length(runs: &[Run]) -> u64 {
    runs.last().map_or(0, |run| run.positions().end)
}

fn round_down_to_day(time_ms: i64) -> i64 {
    time_ms - time_ms.rem_euclid(DAY_MS)
}
