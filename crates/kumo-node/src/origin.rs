//! Recognizes a data directory that was put back from a copy of its files, if a reboot has cleared the boot marker.
//!
//! No copy has the inode number and change time of its original. An incremental restore skips the files
//! that have not changed since the backup, so the file whose inode is recorded is replaced regularly.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use crossbeam_channel::{Receiver, RecvTimeoutError};
use kumo_platform::read_path_identity;

use crate::SetupError;
use crate::directory::sync_directory;
use crate::marker::{create_recorded_file, describe_inode};

/// Files in `data/` that list the inodes of the WAL; earlier releases left them empty. They alternate, so that the record describes one of them after any crash.
const ORIGIN_FILES: [&str; 2] = ["origin", "origin.alternate"];
/// The inode number and change time of the present origin file.
const RECORD_FILE: &str = "origin.inode";
/// How often a running node replaces its origin file.
const REPLACEMENT_INTERVAL: Duration = Duration::from_secs(30);
/// The directory and extension of the files that votes and checkpoints are appended to.
const WAL_FILES: (&str, &str) = ("wal", "wal");
const HISTORY_FILES: (&str, &str) = ("history", "active");
/// The first line of an origin file. Each further one has the inode number and the name of a WAL segment.
const ORIGIN_HEADER: &str = "kumo origin 1\n";
/// The most by which one write sets a later change time than modification time.
const MAX_TIMESTAMP_SKEW: Duration = Duration::from_millis(20);

/// Whether `data_path` is a copy of the files on which the last process ran. An image of the whole file
/// system is not recognized.
fn is_data_copied(data_path: &Path) -> bool {
    let find_identity = |path: PathBuf| Some((read_path_identity(&path).ok()?, path));
    let Some((origin, origin_path)) = find_origin(data_path).and_then(find_identity) else {
        return data_path.join(RECORD_FILE).exists();
    };
    let has_copy_time = |files| {
        list_files(data_path, files).any(|path| find_copy_time(&path) > Some(origin.changed_at))
    };
    let content = fs::read_to_string(origin_path).unwrap_or_default();
    // Release 0.3.0 left a change time on a history file that it renamed. Each checkpoint changes the WAL too.
    has_copy_time(WAL_FILES)
        || (content.strip_prefix(ORIGIN_HEADER)).is_some_and(|lines| {
            has_copy_time(HISTORY_FILES) || has_replaced_segment(data_path, lines)
        })
}

fn list_files(
    data_path: &Path,
    (directory, extension): (&str, &'static str),
) -> impl Iterator<Item = PathBuf> + use<> {
    let entries = fs::read_dir(data_path.join(directory)).into_iter();
    (entries.flatten().flatten().map(|entry| entry.path()))
        .filter(move |path| path.extension() == Some(extension.as_ref()))
}

/// Whether a WAL segment has another inode than in the `lines` of an origin file. A restore that keeps no times does that.
fn has_replaced_segment(data_path: &Path, lines: &str) -> bool {
    (lines.lines().filter_map(|line| line.split_once(' '))).any(|(expected_id, name)| {
        read_path_identity(&data_path.join(WAL_FILES.0).join(name))
            .is_ok_and(|file| file.file_id.to_string() != expected_id)
    })
}

fn format_origin(data_path: &Path) -> String {
    let lines = list_files(data_path, WAL_FILES).filter_map(|path| {
        let file_id = read_path_identity(&path).ok()?.file_id;
        Some(format!(
            "{file_id} {}
",
            path.file_name()?.to_str()?
        ))
    });
    [ORIGIN_HEADER.to_owned()]
        .into_iter()
        .chain(lines)
        .collect()
}

/// Returns [`is_data_copied`], and makes a positive result last until [`record_data_origin`]. Call it before the storage
/// is opened, since its recovery writes to the appended files, which resets their times.
pub(crate) fn detect_data_copy(data_path: &Path) -> Result<bool, SetupError> {
    let is_copied = is_data_copied(data_path);
    if is_copied && let Some(path) = find_origin(data_path) {
        fs::remove_file(&path).map_err(SetupError::for_file(&path))?;
        sync_directory(data_path)?;
    }
    Ok(is_copied)
}

/// Makes the files in `data_path` the originals. Call it once the replica has recorded any data loss.
/// A failure is only logged, because a node runs even on a full disk.
pub(crate) fn record_data_origin(data_path: &Path) {
    if let Err(error) = replace_origin(data_path) {
        tracing::warn!("cannot record the origin of the data directory: {error}");
    }
}

/// Replaces the origin file regularly, and a last time when the sender of `shutdown` is dropped.
pub(crate) fn renew_data_origin(data_path: &Path, shutdown: &Receiver<()>) {
    let mut is_running = true;
    while is_running {
        is_running = shutdown.recv_timeout(REPLACEMENT_INTERVAL) == Err(RecvTimeoutError::Timeout);
        // The next process must see a restore that happened under this one.
        if !is_data_copied(data_path) {
            record_data_origin(data_path);
        }
    }
}

fn replace_origin(data_path: &Path) -> Result<(), SetupError> {
    let [mut next, mut previous] = ORIGIN_FILES.map(|name| data_path.join(name));
    if find_origin(data_path).as_ref() == Some(&next) {
        (next, previous) = (previous, next);
    }
    create_recorded_file(
        &next,
        &format_origin(data_path),
        &data_path.join(RECORD_FILE),
    )?;
    if previous.exists() {
        fs::remove_file(&previous).map_err(SetupError::for_file(&previous))?;
    }
    Ok(())
}

/// The origin file that the record describes.
fn find_origin(data_path: &Path) -> Option<PathBuf> {
    let expected = fs::read_to_string(data_path.join(RECORD_FILE)).ok()?;
    let mut paths = ORIGIN_FILES.iter().map(|name| data_path.join(name));
    paths.find(|path| describe_inode(path).is_ok_and(|actual| actual == expected))
}

/// The change time of `path`, if its last change was no write. A copy that keeps the modification time is one.
fn find_copy_time(path: &Path) -> Option<Duration> {
    // In this order, a concurrent write cannot make the change time the later one.
    let changed_at = read_path_identity(path).ok()?.changed_at;
    let modified_at = fs::metadata(path).ok()?.modified().ok()?;
    let modified_at = modified_at.duration_since(UNIX_EPOCH).ok()?;
    (changed_at > modified_at + MAX_TIMESTAMP_SKEW).then_some(changed_at)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_crash_at_any_step_of_a_replacement_leaves_the_originals() {
        let directory = tempfile::tempdir().unwrap();
        let data_path = directory.path();
        for _ in 0..2 {
            replace_origin(data_path).unwrap();
            assert!(!is_data_copied(data_path));
            // Before and after the record is replaced, a crash leaves the other file too.
            let paths = ORIGIN_FILES.map(|name| data_path.join(name));
            fs::write(paths.iter().find(|path| !path.exists()).unwrap(), "").unwrap();
            assert!(!is_data_copied(data_path));
        }
    }

    /// A rename sets the change time, and the replay of btrfs's log can repeat it after a power loss.
    #[cfg(unix)]
    #[test]
    fn an_origin_file_is_not_renamed_after_its_creation() {
        let directory = tempfile::tempdir().unwrap();
        for _ in 0..50 {
            replace_origin(directory.path()).unwrap();
            let path = find_origin(directory.path()).unwrap();
            let modified_at = fs::metadata(&path).unwrap().modified().unwrap();
            let changed_at = read_path_identity(&path).unwrap().changed_at;
            assert_eq!(UNIX_EPOCH + changed_at, modified_at);
        }
    }

    /// Creates an active history file whose modification time is older than the origin file.
    fn create_old_history_file(data_path: &Path, name: &str) -> fs::File {
        fs::create_dir(data_path.join("history")).unwrap();
        let file = fs::File::create(data_path.join("history").join(name)).unwrap();
        file.set_modified(UNIX_EPOCH).unwrap();
        replace_origin(data_path).unwrap();
        // File times advance once per clock tick.
        std::thread::sleep(2 * MAX_TIMESTAMP_SKEW);
        file
    }

    #[test]
    fn a_detected_copy_outlasts_the_writes_of_a_failed_start() {
        let directory = tempfile::tempdir().unwrap();
        let file = create_old_history_file(directory.path(), "0.active");
        assert!(!detect_data_copy(directory.path()).unwrap());
        file.set_modified(UNIX_EPOCH).unwrap();
        assert!(detect_data_copy(directory.path()).unwrap());
        file.set_len(1).unwrap();
        assert!(detect_data_copy(directory.path()).unwrap());
        record_data_origin(directory.path());
        assert!(!detect_data_copy(directory.path()).unwrap());
    }

    #[test]
    fn a_segment_that_a_restore_replaces_without_keeping_its_times_shows_a_copy() {
        let directory = tempfile::tempdir().unwrap();
        let [path, next_path, temporary_path] =
            ["0.wal", "1.wal", ".0.tmp"].map(|name| directory.path().join("wal").join(name));
        fs::create_dir(directory.path().join("wal")).unwrap();
        fs::write(&path, "first").unwrap();
        replace_origin(directory.path()).unwrap();
        fs::write(&path, "first, second").unwrap();
        fs::write(next_path, "third").unwrap();
        assert!(!is_data_copied(directory.path()));
        fs::write(&temporary_path, "first").unwrap();
        fs::rename(&temporary_path, &path).unwrap();
        kumo_platform::update_file_times(&path).unwrap();
        assert!(is_data_copied(directory.path()));
    }

    #[test]
    fn a_history_file_that_release_0_3_0_has_renamed_is_no_copy() {
        let directory = tempfile::tempdir().unwrap();
        let data_path = directory.path();
        let file = create_old_history_file(data_path, "0.active");
        create_recorded_file(
            &find_origin(data_path).unwrap(),
            "",
            &data_path.join(RECORD_FILE),
        )
        .unwrap();
        std::thread::sleep(2 * MAX_TIMESTAMP_SKEW);
        file.set_modified(UNIX_EPOCH).unwrap();
        assert!(!is_data_copied(data_path));
    }

    #[test]
    fn a_file_that_the_storage_renames_is_no_copy() {
        use kumo_store::fs::{DiskFileSystem, FileSystem};
        let directory = tempfile::tempdir().unwrap();
        create_old_history_file(directory.path(), "next.tmp");
        let file_system = DiskFileSystem::open(directory.path()).unwrap();
        file_system
            .rename_file("history/next.tmp", "history/0.active")
            .unwrap();
        assert!(!is_data_copied(directory.path()));
    }

    #[test]
    fn the_record_from_before_a_shutdown_shows_a_copy() {
        let directory = tempfile::tempdir().unwrap();
        let (data_path, record_path) = (directory.path(), directory.path().join(RECORD_FILE));
        let (_, shutdown) = crossbeam_channel::bounded(0);
        replace_origin(data_path).unwrap();
        let backup = fs::read(&record_path).unwrap();
        renew_data_origin(data_path, &shutdown);
        assert!(!is_data_copied(data_path));
        fs::write(record_path, backup).unwrap();
        renew_data_origin(data_path, &shutdown);
        assert!(is_data_copied(data_path));
    }
}
