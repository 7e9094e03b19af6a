//! The writes that `follow` has left in a bundle. A new write would be ordered before them.

use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};

use kumo_chain::Change;
use kumo_log::Head;
use kumo_replica::Request;
use kumo_view::{ViewHandle, ViewKind};

use crate::directory::write_private_file;
use crate::{NodeError, RequestError, SetupError};

/// The number is the version of the format.
const FILE_NAME: &str = "unmerged-writes-1.json";

fn read_unmerged_ends(data_path: &Path) -> Vec<Head> {
    let bytes = std::fs::read(data_path.join(FILE_NAME)).unwrap_or_default();
    serde_json::from_slice(&bytes).unwrap_or_default()
}

/// Records `ends` in `data_path`, with those of the `former_path` that it replaces.
pub(super) fn save_unmerged_ends(
    data_path: &Path,
    former_path: &Path,
    ends: impl Iterator<Item = Head>,
) -> Result<(), SetupError> {
    let ends = Vec::from_iter(ends.chain(read_unmerged_ends(former_path)));
    let text = serde_json::to_string(&ends).expect("a list of heads has no map");
    write_private_file(&data_path.join(FILE_NAME), &text)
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
    ends: Vec<Head>,
    is_resolved: AtomicBool,
}

impl UnmergedWrites {
    pub fn read_file(data_path: &Path) -> Self {
        let ends = read_unmerged_ends(data_path);
        Self {
            is_resolved: ends.is_empty().into(),
            ends,
        }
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

    /// Stops waiting for the writes, durably.
    pub fn discard_ends(&self, data_path: &Path) -> Result<(), SetupError> {
        if !self.is_resolved.load(Ordering::SeqCst) {
            write_private_file(&data_path.join(FILE_NAME), "[]")?;
            self.is_resolved.store(true, Ordering::SeqCst);
        }
        Ok(())
    }
}
