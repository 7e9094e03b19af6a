//! The writes that `follow` has left in a bundle. A new write would be ordered before them.

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};

use kumo_chain::Change;
use kumo_log::Head;
use kumo_replica::Request;
use kumo_view::{ViewHandle, ViewKind};

use crate::directory::{sync_directory, write_private_file};
use crate::{DataDirectory, NodeError, RequestError, SetupError};

/// The record beside `data/`, where a wipe leaves it. The number is the version of the format.
const FILE_NAME: &str = "pending-merge-1.json";
/// The record within a downloaded `data/`, so that one rename installs both.
const STAGED_FILE_NAME: &str = "unmerged-writes-1.json";

/// A damaged record yields an end that no chain reaches, so only the operator ends the refusal.
fn read_unmerged_ends(directory: &DataDirectory) -> Vec<Head> {
    let bytes = match std::fs::read(directory.path().join(FILE_NAME)) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => return Vec::new(),
        result => result.unwrap_or_default(),
    };
    let unreachable_end = Head {
        log: Default::default(),
        length: u64::MAX,
    };
    serde_json::from_slice(&bytes).unwrap_or(vec![unreachable_end])
}

/// Moves a staged record out of `data/`. The caller holds the lock of `directory`.
pub(super) fn install_unmerged_ends(directory: &DataDirectory) -> Result<(), SetupError> {
    let staged_path = directory.data_path().join(STAGED_FILE_NAME);
    if !staged_path.exists() {
        return Ok(());
    }
    super::follow::rename_durably(&staged_path, &directory.path().join(FILE_NAME))?;
    sync_directory(&directory.data_path())
}

/// Stages `ends` in `data_path`, with those of the `directory` whose data that replaces.
pub(super) fn save_unmerged_ends(
    data_path: &Path,
    directory: &DataDirectory,
    ends: impl Iterator<Item = Head>,
) -> Result<(), SetupError> {
    let ends = Vec::from_iter(ends.chain(read_unmerged_ends(directory)));
    let text = serde_json::to_string(&ends).expect("a list of heads has no map");
    write_private_file(&data_path.join(STAGED_FILE_NAME), &text)
}

/// Whether a merged entry could overwrite the effect of `request`. A merge keeps removals, and may need a readmission.
pub(crate) fn must_follow_merge(request: &Request) -> bool {
    match request {
        Request::Write { .. } | Request::EnrolMember { .. } => true,
        Request::ChangeMembership(changes, options) => {
            !options.allows_readmission
                && changes
                    .iter()
                    .any(|change| matches!(change, Change::Put(_)))
        }
        _ => false,
    }
}

/// The log ends that a running node's chain must reach before the node writes.
pub(crate) struct UnmergedWrites {
    directory_path: PathBuf,
    ends: Vec<Head>,
    is_resolved: AtomicBool,
    has_record: AtomicBool,
}

impl UnmergedWrites {
    pub fn read_file(directory: &DataDirectory) -> Self {
        let ends = read_unmerged_ends(directory);
        Self {
            directory_path: directory.path().to_owned(),
            has_record: (!ends.is_empty()).into(),
            is_resolved: ends.is_empty().into(),
            ends,
        }
    }

    /// Durably deletes the record in `directory_path`, if there is one.
    pub fn remove_record(directory_path: &Path) -> Result<(), SetupError> {
        let path = directory_path.join(FILE_NAME);
        match std::fs::remove_file(&path) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => return Ok(()),
            result => result.map_err(SetupError::for_file(&path))?,
        }
        sync_directory(directory_path)
    }

    /// Fails while the confirmed chain of `view` lacks one of the writes.
    pub fn check_merged(&self, view: &ViewHandle) -> Result<(), NodeError> {
        if self.is_resolved.load(Ordering::SeqCst) {
            return Ok(());
        }
        let reader = (view.read(ViewKind::Confirmed)).ok_or(RequestError::CatchingUp)?;
        if (self.ends.iter()).any(|end| {
            (reader.chain().logs().get(&end.log))
                .is_none_or(|state| state.length < end.length && !state.is_closed)
        }) {
            return Err(NodeError::UnmergedWrites);
        }
        self.is_resolved.store(true, Ordering::SeqCst);
        Ok(())
    }

    /// Deletes the record after the merge, so that it does not apply to an older `data/`. It stays while
    /// `has_bundle` returns true, since a restored copy of the former chain also has the writes.
    pub fn remove_obsolete_record(&self, has_bundle: impl FnOnce() -> bool) {
        if self.has_record.load(Ordering::SeqCst)
            && self.is_resolved.load(Ordering::SeqCst)
            && !has_bundle()
            && self.has_record.swap(false, Ordering::SeqCst)
            && let Err(error) = Self::remove_record(&self.directory_path)
        {
            tracing::warn!("cannot delete {FILE_NAME}: {error}");
        }
    }

    /// Stops waiting for the writes, durably.
    pub fn discard_ends(&self) -> Result<(), SetupError> {
        if !self.is_resolved.load(Ordering::SeqCst) {
            Self::remove_record(&self.directory_path)?;
            self.is_resolved.store(true, Ordering::SeqCst);
        }
        Ok(())
    }
}
