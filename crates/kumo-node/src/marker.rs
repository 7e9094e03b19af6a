//! Where the boot marker lives.
//!
//! The marker is named after the key and not the data directory, so a backup that is restored to
//! another path is still recognized as old.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{env, fs, io};

use kumo_store::{BootMarker, FileBootMarker};

use crate::directory::create_private_directory;
use crate::{Identity, SetupError};

/// `XDG_RUNTIME_DIR`, or else a directory of this user in shared memory or the temporary directory.
pub(crate) fn get_default_runtime_directory() -> PathBuf {
    if let Some(path) = env::var_os("XDG_RUNTIME_DIR").filter(|path| !path.is_empty()) {
        return path.into();
    }
    let shared_memory = Path::new("/dev/shm");
    let parent = if shared_memory.is_dir() {
        shared_memory.to_owned()
    } else {
        env::temp_dir()
    };
    parent.join(format!("kumo-{}", rustix::process::geteuid().as_raw()))
}

/// The name includes the kernel's boot id, so a reboot hides the marker even if `runtime_directory`
/// is on a disk.
pub(crate) fn get_marker_path(runtime_directory: &Path, identity: &Identity) -> PathBuf {
    let boot_id = fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default();
    runtime_directory
        .join("kumo")
        .join(format!("{}.{}", identity.public_key(), boot_id.trim()))
}

/// Creates the marker's directory, and returns the marker's path.
pub(crate) fn prepare_marker_path(
    runtime_directory: &Path,
    identity: &Identity,
) -> Result<PathBuf, SetupError> {
    let directory = runtime_directory.join("kumo");
    create_private_directory(&directory)?;
    let owner = fs::metadata(&directory)
        .map_err(SetupError::for_file(&directory))?
        .uid();
    if owner != rustix::process::geteuid().as_raw() {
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
