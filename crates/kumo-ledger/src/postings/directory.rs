//! The files of the index. A missing or damaged one is built again from history.

use std::cmp::Reverse;
use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, PoisonError};

use kumo_view::{OrderedHistory, ViewError};

use super::run::{Run, convert_io_error};
use super::{PostingIndex, RunLengths, encode_key_range};

pub(super) const DIRECTORY_NAME: &str = "posting-index";
/// The directory of the index that earlier releases kept.
const EARLIER_DIRECTORY_NAME: &str = "card-index";
/// An empty file, which shows that the runs have the postings of this release. Those of 0.3.0 omit some.
pub(super) const REVISION_FILE_NAME: &str = "posting-index-revision-2";
pub(super) const EXTENSION: &str = ".v1";
/// A merge can delete a file between the listing and the attempt to open it.
const MAX_LISTING_COUNT: usize = 3;
/// Operations of more bytes get a run, however few they are. Each line repeats its note, so their postings can be hundreds of
/// times as large, and a reader would have those in memory.
const MAX_UNSTORED_BYTES: usize = 256 << 10;

/// The temporary files of a new run and of a merged one, which two threads may write at once.
pub(super) const NEW_RUN_FILE_NAME: &str = "building";
const MERGED_RUN_FILE_NAME: &str = "merging";

/// Held while a run replaces others, so that another thread does not take its successors for unused ones.
static REPLACEMENT_LOCK: Mutex<()> = Mutex::new(());

/// Adds one run to the index in `data_directory`, or merges some. `history` must be confirmed. Returns false if there
/// was nothing to do. Only one thread may call this for a directory.
pub fn extend_index(
    history: &dyn OrderedHistory,
    data_directory: &Path,
    lengths: RunLengths,
    is_cancelled: &dyn Fn() -> bool,
) -> Result<bool, ViewError> {
    let keys = encode_key_range(&[]);
    extend_selected_index(history, data_directory, lengths, keys, is_cancelled)
}

/// Like [`extend_index`], but merges nothing.
pub(crate) fn append_run(
    history: &dyn OrderedHistory,
    data_directory: &Path,
    lengths: RunLengths,
    is_cancelled: &dyn Fn() -> bool,
) -> Result<bool, ViewError> {
    let _ = fs::remove_dir_all(data_directory.join(EARLIER_DIRECTORY_NAME));
    let keys = encode_key_range(&[]);
    IndexWriter {
        history,
        data_directory,
        lengths,
        keys,
        is_cancelled,
    }
    .append_run()
}

/// Like [`extend_index`], but only merges. Another thread may be in [`append_run`].
pub(crate) fn merge_runs(
    history: &dyn OrderedHistory,
    data_directory: &Path,
    lengths: RunLengths,
    is_cancelled: &dyn Fn() -> bool,
) -> Result<bool, ViewError> {
    let keys = encode_key_range(&[]);
    IndexWriter {
        history,
        data_directory,
        lengths,
        keys,
        is_cancelled,
    }
    .merge_runs()
}

/// Returns the number of entries that the runs in `data_directory` have.
pub(crate) fn read_indexed_length(data_directory: &Path) -> u64 {
    (list_runs(&data_directory.join(DIRECTORY_NAME)).last()).map_or(0, |positions| positions.end)
}

/// Deletes each run in `data_directory` that has a position from `length` on, or all if they are of another revision.
pub fn truncate_index(length: u64, data_directory: &Path) -> io::Result<()> {
    let revision_path = data_directory.join(REVISION_FILE_NAME);
    let length = if revision_path.exists() { length } else { 0 };
    iter_paths(&data_directory.join(DIRECTORY_NAME))
        .filter(|path| parse_positions(path).is_some_and(|positions| positions.end > length))
        .try_for_each(fs::remove_file)?;
    // On a full disk, the next start deletes the runs again.
    let _ = File::create(revision_path);
    Ok(())
}

/// Like [`extend_index`], for an index that has only the postings of the stock `keys`.
pub(super) fn extend_selected_index(
    history: &dyn OrderedHistory,
    data_directory: &Path,
    lengths: RunLengths,
    keys: Range<Vec<u8>>,
    is_cancelled: &dyn Fn() -> bool,
) -> Result<bool, ViewError> {
    let writer = IndexWriter {
        history,
        data_directory,
        lengths,
        keys,
        is_cancelled,
    };
    Ok(writer.merge_runs()? || writer.append_run()?)
}

struct IndexWriter<'a> {
    history: &'a dyn OrderedHistory,
    data_directory: &'a Path,
    lengths: RunLengths,
    keys: Range<Vec<u8>>,
    is_cancelled: &'a dyn Fn() -> bool,
}

impl IndexWriter<'_> {
    fn append_run(&self) -> Result<bool, ViewError> {
        let indexed_length = read_indexed_length(self.data_directory);
        if self.history.length() < indexed_length + self.lengths.min_stored
            && !(self.has_all_keys()
                && count_operation_bytes(self.history, indexed_length)? > MAX_UNSTORED_BYTES)
        {
            return Ok(false);
        }
        let index = self.open_index();
        self.store_run(NEW_RUN_FILE_NAME, |file| index.write_next_run(file))
    }

    fn merge_runs(&self) -> Result<bool, ViewError> {
        let runs = list_runs(&self.data_directory.join(DIRECTORY_NAME));
        let entry_counts =
            Vec::from_iter(runs.iter().map(|positions| positions.end - positions.start));
        if self.lengths.find_merge_start(&entry_counts).is_none() {
            return Ok(false);
        }
        let mut index = self.open_index();
        // Another thread may have indexed a later view.
        index.runs.retain(|run| run.positions().end <= index.end);
        match index.find_merge_start(0) {
            Some(start) => self.store_run(MERGED_RUN_FILE_NAME, |file| {
                index.write_merged_run(start, file)
            }),
            None => Ok(false),
        }
    }

    fn has_all_keys(&self) -> bool {
        self.keys == encode_key_range(&[])
    }

    fn open_index(&self) -> PostingIndex<'_> {
        PostingIndex {
            history: self.history,
            lengths: self.lengths,
            keys: self.keys.clone(),
            base: None,
            runs: open_runs(self.data_directory),
            end: self.history.length(),
        }
    }

    fn store_run(
        &self,
        temporary_name: &str,
        write_run: impl FnOnce(&mut dyn Write) -> Result<Range<u64>, ViewError>,
    ) -> Result<bool, ViewError> {
        // A power loss must not cost a hub days of replay. A device may lack the history to build any run again.
        let min_synced_count = match self.has_all_keys() {
            true => RunLengths::default().sealed,
            false => 0,
        };
        store_run(
            self.data_directory,
            temporary_name,
            min_synced_count,
            ReplacedRuns::Unused,
            self.is_cancelled,
            write_run,
        )?;
        Ok(true)
    }
}

/// Returns the size of the operations from position `start` on.
fn count_operation_bytes(history: &dyn OrderedHistory, start: u64) -> Result<usize, ViewError> {
    let mut byte_count = 0;
    if start < history.length() {
        history.visit_entries(start..history.length(), &mut |entry| {
            byte_count += entry.operation.len();
            Ok(())
        })?;
    }
    Ok(byte_count)
}

/// Which runs [`store_run`] deletes.
#[derive(Clone, Copy)]
pub(super) enum ReplacedRuns {
    /// Those that no reader would open.
    Unused,
    /// All others, once the new one is stored. One that ends later would take precedence over it.
    All,
}

/// Stores the run of `write_run`, and deletes those that it replaces. It is synced if it has `min_synced_count` entries.
pub(super) fn store_run(
    data_directory: &Path,
    temporary_name: &str,
    min_synced_count: u64,
    replaced_runs: ReplacedRuns,
    is_cancelled: &dyn Fn() -> bool,
    write_run: impl FnOnce(&mut dyn Write) -> Result<Range<u64>, ViewError>,
) -> Result<(), ViewError> {
    let directory = data_directory.join(DIRECTORY_NAME);
    let _ = fs::create_dir(&directory);
    let temporary_path = directory.join(temporary_name);
    let mut file = CancellableFile {
        file: File::create(&temporary_path).map_err(convert_io_error)?,
        is_cancelled,
    };
    let mut guard = None;
    let result = write_run(&mut file).and_then(|positions| {
        if positions.end - positions.start >= min_synced_count {
            file.file.sync_all().map_err(convert_io_error)?;
        }
        drop(file);
        guard = Some(REPLACEMENT_LOCK.lock());
        let new_path = get_path(&directory, &positions);
        fs::rename(&temporary_path, &new_path).map_err(convert_io_error)?;
        match replaced_runs {
            ReplacedRuns::Unused => Ok(()),
            ReplacedRuns::All => (iter_paths(&directory).filter(|path| *path != new_path))
                .try_for_each(fs::remove_file)
                .map_err(convert_io_error),
        }
    });
    let _guard =
        (guard.unwrap_or_else(|| REPLACEMENT_LOCK.lock())).unwrap_or_else(PoisonError::into_inner);
    let mut used_paths = Vec::from_iter(
        list_runs(&directory)
            .iter()
            .map(|positions| get_path(&directory, positions)),
    );
    let other_names = [NEW_RUN_FILE_NAME, MERGED_RUN_FILE_NAME]
        .into_iter()
        .filter(|&name| name != temporary_name);
    used_paths.extend(other_names.map(|name| directory.join(name)));
    for path in iter_paths(&directory).filter(|path| !used_paths.contains(path)) {
        let _ = fs::remove_file(path);
    }
    result
}

/// Opens the stored runs, up to the first that is missing or damaged.
pub(super) fn open_runs(data_directory: &Path) -> Vec<Run> {
    let (directory, mut runs) = (data_directory.join(DIRECTORY_NAME), Vec::new());
    for _ in 0..MAX_LISTING_COUNT {
        let listed = list_runs(&directory);
        let open_run = |positions| {
            Run::open_file(get_path(&directory, positions))
                .ok()
                .filter(|run| run.positions() == *positions)
        };
        runs = listed.iter().map_while(open_run).collect();
        if runs.len() == listed.len() {
            break;
        }
    }
    runs
}

/// Returns the positions of the longest runs that follow each other from position 0.
pub(super) fn list_runs(directory: &Path) -> Vec<Range<u64>> {
    let (mut runs, mut length) = (
        Vec::<Range<u64>>::from_iter(
            iter_paths(directory).filter_map(|path| parse_positions(&path)),
        ),
        0,
    );
    runs.sort_unstable_by_key(|positions| (positions.start, Reverse(positions.end)));
    runs.retain(|positions| {
        let is_next = positions.start == length && !positions.is_empty();
        length = if is_next { positions.end } else { length };
        is_next
    });
    runs
}

fn parse_positions(path: &Path) -> Option<Range<u64>> {
    let name = path.file_name()?.to_str()?.strip_suffix(EXTENSION)?;
    let (start, end) = name.split_once('-')?;
    Some(start.parse().ok()?..end.parse().ok()?)
}

pub(super) fn iter_paths(directory: &Path) -> impl Iterator<Item = PathBuf> {
    fs::read_dir(directory)
        .into_iter()
        .flatten()
        .flatten()
        .map(|entry| entry.path())
}

fn get_path(directory: &Path, positions: &Range<u64>) -> PathBuf {
    directory.join(format!(
        "{:012}-{:012}{EXTENSION}",
        positions.start, positions.end
    ))
}

/// Fails its writes after a cancellation, which ends a long merge.
struct CancellableFile<'a> {
    file: File,
    is_cancelled: &'a dyn Fn() -> bool,
}

impl Write for CancellableFile<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        match (self.is_cancelled)() {
            true => Err(io::Error::other("the indexing was cancelled")),
            false => self.file.write(bytes),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}
