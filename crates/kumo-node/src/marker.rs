//! Where the boot marker lives, and whether it describes the last process of its key.
//!
//! The marker is named after the key and not the data directory, so a backup that is restored to
//! another path is still recognized as old.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use std::{env, fs, io};

use kumo_platform::{get_user_runtime_directory, read_path_identity};
use kumo_store::{BootMarker, FileBootMarker, MemoryBootMarker};

use crate::directory::{create_private_directory, sync_directory, write_private_file};
use crate::{Identity, SetupError, generate_random_bytes};

/// A file in `data/` that names the runtime directory of a key's first marker, until the key's first use.
const UNUSED_KEY_FILE: &str = "unused-key";
/// The extension of the file with the inode number and change time of that, which no copy of it has.
const INODE_EXTENSION: &str = "inode";

/// An empty file in `data/` that exists if the last process had a durable marker.
const DURABLE_FLAG_FILE: &str = "has-durable-marker";

/// `XDG_RUNTIME_DIR`, or else a directory of this user in shared memory or the temporary directory.
pub(crate) fn get_default_runtime_directory() -> PathBuf {
    let path = env::var_os("XDG_RUNTIME_DIR").filter(|path| !path.is_empty());
    path.map_or_else(get_user_runtime_directory, PathBuf::from)
}

/// The name includes the boot id, so a reboot hides the marker even if `runtime_directory`
/// is on a disk.
pub(crate) fn get_marker_path(runtime_directory: &Path, identity: &Identity) -> PathBuf {
    static BOOT_ID: LazyLock<String> = LazyLock::new(|| {
        kumo_platform::read_boot_id().unwrap_or_else(|error| {
            tracing::warn!("cannot read the boot id, so every start counts as a reboot: {error}");
            hex::encode(generate_random_bytes::<16>())
        })
    });
    runtime_directory
        .join("kumo")
        .join(format!("{}.{}", identity.public_key(), *BOOT_ID))
}

/// Creates the marker's directory, and returns the marker's path.
pub(crate) fn prepare_marker_path(
    runtime_directory: &Path,
    identity: &Identity,
) -> Result<PathBuf, SetupError> {
    let directory = runtime_directory.join("kumo");
    create_private_directory(&directory)?;
    let owner = kumo_platform::find_foreign_owner(&directory);
    if let Some(owner) = owner.map_err(SetupError::for_file(&directory))? {
        let message =
            format!("it belongs to user {owner}; set XDG_RUNTIME_DIR to a directory of this user");
        return Err(SetupError::for_file(&directory)(io::Error::other(message)));
    }
    Ok(get_marker_path(runtime_directory, identity))
}

/// Writes the marker of a newly generated key. Its empty content means that the key has never voted.
pub(crate) fn create_marker(
    runtime_directory: &Path,
    identity: &Identity,
) -> Result<(), SetupError> {
    let path = prepare_marker_path(runtime_directory, identity)?;
    if path.exists() {
        let cause = io::Error::other("the key is already in use; generate a new identity");
        return Err(SetupError::File { path, cause });
    }
    FileBootMarker::new(&path)
        .write_marker(&[])
        .map_err(SetupError::for_file(&path))
}

/// Records in `data_path` that its key is unused, and has its marker in `runtime_directory`. The first
/// process may then use another one. The record does not survive a wipe, or a restore from a copy.
pub(crate) fn record_unused_key(
    data_path: &Path,
    runtime_directory: &Path,
) -> Result<(), SetupError> {
    create_private_directory(data_path)?;
    let directory =
        fs::canonicalize(runtime_directory).map_err(SetupError::for_file(runtime_directory))?;
    create_inode_record(
        &data_path.join(UNUSED_KEY_FILE),
        &directory.to_string_lossy(),
    )?;
    sync_directory(&data_path.join(".."))
}

/// Whether `name`, in `data/`, is a file of that record, or a temporary one.
pub(crate) fn is_unused_key_file(name: &str) -> bool {
    name.starts_with(UNUSED_KEY_FILE) || name.starts_with(".tmp")
}

/// Whether `data_path` has the original of that record, or is an image of it.
pub(crate) fn has_unused_key_record(data_path: &Path) -> bool {
    matches_inode_record(&data_path.join(UNUSED_KEY_FILE))
}

/// Durably deletes that record. Call it before the process sends anything.
pub(crate) fn record_key_use(data_path: &Path) -> Result<(), SetupError> {
    for extension in ["", INODE_EXTENSION] {
        let path = data_path.join(UNUSED_KEY_FILE).with_extension(extension);
        if path.exists() {
            fs::remove_file(&path).map_err(SetupError::for_file(&path))?;
            sync_directory(data_path)?;
        }
    }
    Ok(())
}

/// Whether the key is unused. A disk image keeps the record, so the marker of the key's creation must exist
/// too. If that is not the one at `marker_path`, it is deleted, so that it shows this only once.
fn take_unused_marker(data_path: &Path, identity: &Identity, marker_path: &Path) -> bool {
    let record_path = data_path.join(UNUSED_KEY_FILE);
    let is_unused = |path: &Path| FileBootMarker::new(path).read_marker() == Some(Vec::new());
    has_unused_key_record(data_path)
        && (is_unused(marker_path)
            || fs::read_to_string(&record_path).is_ok_and(|directory| {
                let path = get_marker_path(Path::new(&directory), identity);
                is_unused(&path) && fs::remove_file(path).is_ok()
            }))
}

fn create_inode_record(path: &Path, content: &str) -> Result<(), SetupError> {
    create_recorded_file(path, content, &path.with_extension(INODE_EXTENSION))
}

/// Durably creates a new file at `path`, and then describes its inode in `record_path`. The file has no temporary
/// name: if btrfs replays a rename after a power loss, the file gets a new change time.
pub(crate) fn create_recorded_file(
    path: &Path,
    content: &str,
    record_path: &Path,
) -> Result<(), SetupError> {
    let create_file = || {
        if path.symlink_metadata().is_ok() {
            fs::remove_file(path)?;
        }
        let mut file = kumo_platform::create_private_file(path)?;
        file.write_all(content.as_bytes())?;
        file.sync_all()
    };
    create_file().map_err(SetupError::for_file(path))?;
    sync_directory(path.parent().unwrap_or(Path::new(".")))?;
    let inode = describe_inode(path).map_err(SetupError::for_file(path))?;
    write_private_file(record_path, &inode)
}

fn matches_inode_record(path: &Path) -> bool {
    let actual = describe_inode(path);
    let expected = fs::read_to_string(path.with_extension(INODE_EXTENSION));
    matches!((actual, expected), (Ok(actual), Ok(expected)) if actual == expected)
}

pub(crate) fn describe_inode(path: &Path) -> io::Result<String> {
    let file = read_path_identity(path)?;
    Ok(format!(
        "{} {}.{:09}\n",
        file.file_id,
        file.changed_at.as_secs(),
        file.changed_at.subsec_nanos()
    ))
}

/// Opens the boot marker at `path` with its lock, and discards content that a later process may have
/// outdated. If a copy of this node holds the lock, the marker describes that copy's disk, so this one
/// starts without a marker, as after a reboot.
pub(crate) fn open_marker(
    path: &Path,
    data_path: &Path,
    identity: &Identity,
    durable_directory: Option<&Path>,
) -> Result<(Box<dyn BootMarker>, Option<kumo_platform::PathLock>), SetupError> {
    let file = kumo_platform::open_marker_file(path).map_err(SetupError::for_file(path))?;
    let Some(lock) = kumo_platform::try_lock_path(path).map_err(SetupError::for_file(path))? else {
        tracing::warn!(marker = %path.display(), "another process runs a copy of this node");
        return Ok((Box::new(MemoryBootMarker::new()), None));
    };
    let mut marker = build_marker(path, identity);
    let is_used = marker
        .read_marker()
        .is_some_and(|content| !content.is_empty());
    let path = fs::canonicalize(path).map_err(SetupError::for_file(path))?;
    let link =
        get_marker_path(&get_user_runtime_directory(), identity).with_added_extension("latest");
    let is_superseded = kumo_platform::read_marker_link(&link).is_some_and(|latest| latest != path);
    // A wipe also deletes `DURABLE_FLAG_FILE`.
    let is_wiped = !data_path.join(UNUSED_KEY_FILE).exists() && !data_path.join("wal").exists();
    if !is_used && !is_superseded && take_unused_marker(data_path, identity, &path) {
        marker
            .write_marker(&[])
            .map_err(SetupError::for_file(&path))?;
    } else if !is_used || is_superseded {
        file.set_len(0).map_err(SetupError::for_file(&path))?;
        if let Err(error) = supersede_other_markers(&path, &link, identity) {
            tracing::warn!("cannot record which runtime directory has the boot marker: {error}");
        }
    }
    let mut flag_paths = vec![data_path.join(DURABLE_FLAG_FILE)];
    flag_paths.extend(find_external_flag_path(identity));
    if let Some(directory) = durable_directory {
        let path = get_durable_path(directory, data_path, identity)?;
        create_durable_marker(directory, &path, &flag_paths, is_wiped)?;
        marker = marker.with_durable_copy(path);
    } else {
        for path in flag_paths.iter().filter(|path| path.exists()) {
            fs::remove_file(path).map_err(SetupError::for_file(path))?;
        }
    }
    Ok((Box::new(marker), Some(lock)))
}

/// The marker at `path`, with the records that survive a reboot. Its first write creates the file.
pub(crate) fn build_marker(path: &Path, identity: &Identity) -> FileBootMarker {
    FileBootMarker::new(path)
        .with_growth_record(find_growth_path(identity))
        .with_choice_record(find_choice_path(identity))
}

/// The growth record is outside the node's directory, so that a restore of that or of its volume leaves it.
fn find_growth_path(identity: &Identity) -> Option<PathBuf> {
    let configured = env::var_os("XDG_STATE_HOME").map(PathBuf::from);
    let directory = (configured.filter(|path| path.is_absolute()))
        .or_else(|| Some(env::home_dir()?.join(".local/state")))?;
    Some(
        directory
            .join("kumo")
            .join(format!("{}.growth", identity.public_key())),
    )
}

fn find_choice_path(identity: &Identity) -> Option<PathBuf> {
    Some(find_growth_path(identity)?.with_extension("choice"))
}

pub(crate) fn find_restrictions_path(identity: &Identity) -> Option<PathBuf> {
    Some(find_growth_path(identity)?.with_extension("restrictions-1.json"))
}

/// A copy of [`DURABLE_FLAG_FILE`] beside the growth record, since a backup may predate that file.
fn find_external_flag_path(identity: &Identity) -> Option<PathBuf> {
    Some(find_growth_path(identity)?.with_extension(DURABLE_FLAG_FILE))
}

/// Points `link` at the marker at `path`. The key may have an older one in another runtime directory.
fn supersede_other_markers(
    path: &Path,
    link: &Path,
    identity: &Identity,
) -> Result<(), SetupError> {
    prepare_marker_path(&get_user_runtime_directory(), identity)?;
    kumo_platform::write_marker_link(link, path).map_err(SetupError::for_file(link))
}

/// A marker on the data's file system would be restored together with the data.
pub(crate) fn get_durable_path(
    directory: &Path,
    data_path: &Path,
    identity: &Identity,
) -> Result<PathBuf, SetupError> {
    let read_device = |path: &Path| {
        let file = read_path_identity(path).map_err(SetupError::for_file(path));
        file.map(|file| file.device_id)
    };
    if read_device(directory)? == read_device(data_path)? {
        let message = "durable_marker_directory is on the file system of the data directory; mount another medium there";
        return Err(SetupError::for_file(directory)(io::Error::other(message)));
    }
    Ok(directory.join(format_durable_name(identity)))
}

/// Creates the marker at `path` only once. If it is missing later, its medium is probably not mounted, and
/// would return with outdated votes.
fn create_durable_marker(
    directory: &Path,
    path: &Path,
    flag_paths: &[PathBuf],
    is_wiped: bool,
) -> Result<(), SetupError> {
    if (is_wiped || flag_paths.iter().any(|path| path.exists())) && !path.exists() {
        let message = "the marker is missing from durable_marker_directory; mount its medium, or create this as an empty file if the medium is new";
        return Err(SetupError::for_file(path)(io::Error::other(message)));
    }
    for flag_path in flag_paths.iter().filter(|path| !path.exists()) {
        kumo_platform::open_marker_file(path).map_err(SetupError::for_file(path))?;
        sync_directory(directory)?;
        // A node starts even on a full disk.
        let parent = flag_path.parent().expect("the flag is in a directory");
        if let Err(error) =
            create_private_directory(parent).and_then(|()| write_private_file(flag_path, ""))
        {
            tracing::warn!("cannot record the use of durable_marker_directory: {error}");
        }
    }
    Ok(())
}

fn format_durable_name(identity: &Identity) -> String {
    format!("{}.marker", identity.public_key())
}

/// Deletes the marker at `path`, its durable copy, and the growth and choice records, so that the next start is as after a reboot.
pub(crate) fn remove_markers(
    path: &Path,
    identity: &Identity,
    durable_directory: Option<&Path>,
) -> Result<(), SetupError> {
    let durable_path = durable_directory.map(|path| path.join(format_durable_name(identity)));
    if let Some(path) = find_external_flag_path(identity).filter(|path| path.exists()) {
        fs::remove_file(&path).map_err(SetupError::for_file(&path))?;
        sync_directory(path.parent().expect("the flag is in a directory"))?;
    }
    let growth_path = find_growth_path(identity);
    for path in std::iter::once(path)
        .chain(growth_path.as_deref())
        .chain(find_choice_path(identity).as_deref())
        .chain(durable_path.as_deref())
        .filter(|path| path.exists())
    {
        fs::remove_file(path).map_err(SetupError::for_file(path))?;
    }
    durable_directory.map_or(Ok(()), sync_directory)
}
