//! The writes that `follow` has left in a bundle. A new write would be ordered before them.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use kumo_chain::{ChainState, Change};
use kumo_log::{Head, TermId};
use kumo_replica::Request;
use kumo_view::{ViewHandle, ViewKind};
use serde::{Deserialize, Serialize};

use crate::directory::{sync_directory, write_private_file};
use crate::node::WeakNode;
use crate::{DataDirectory, NodeError, RequestError, SetupError};

/// The record beside `data/`, where a wipe leaves it. The number is the version of the format.
const FILE_NAME: &str = "pending-merge-1.json";
/// The record within a downloaded `data/`, so that one rename installs both.
const STAGED_FILE_NAME: &str = "unmerged-writes-1.json";

/// The [`CompletedMerge`] beside the record.
const COMPLETED_FILE_NAME: &str = "completed-merge-1.json";

const POLL_INTERVAL: Duration = Duration::from_secs(1);
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(8);

/// A chain position that had all of `ends`. A device later forgets their logs, while the record may remain.
#[derive(Serialize, Deserialize)]
struct CompletedMerge {
    ends: Vec<Head>,
    checkpoint_count: u64,
    term: Option<TermId>,
}

impl CompletedMerge {
    /// The stored ends, if `chain` extends the stored position.
    fn read_ends(directory_path: &Path, chain: &ChainState) -> Vec<Head> {
        let bytes = std::fs::read(directory_path.join(COMPLETED_FILE_NAME)).unwrap_or_default();
        let merge = serde_json::from_slice::<Self>(&bytes).ok().filter(|merge| {
            merge.checkpoint_count <= chain.checkpoint_count()
                && chain.compare_term(merge.checkpoint_count, merge.term) != Some(false)
        });
        merge.map_or(Vec::new(), |merge| merge.ends)
    }

    fn save_ends(
        directory_path: &Path,
        chain: &ChainState,
        ends: &[Head],
    ) -> Result<(), SetupError> {
        let merge = Self {
            ends: ends.to_vec(),
            checkpoint_count: chain.checkpoint_count(),
            term: chain.last_term(),
        };
        let text = serde_json::to_string(&merge).expect("a completed merge has no map");
        write_private_file(&directory_path.join(COMPLETED_FILE_NAME), &text)
    }
}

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
        for path in [FILE_NAME, COMPLETED_FILE_NAME].map(|name| directory_path.join(name)) {
            match std::fs::remove_file(&path) {
                Err(error) if error.kind() == std::io::ErrorKind::NotFound => continue,
                result => result.map_err(SetupError::for_file(&path))?,
            }
            sync_directory(directory_path)?;
        }
        Ok(())
    }

    /// Fails while the confirmed chain of `view` lacks one of the writes.
    pub fn check_merged(&self, view: &ViewHandle) -> Result<(), NodeError> {
        if self.is_resolved.load(Ordering::SeqCst) {
            return Ok(());
        }
        let reader = (view.read(ViewKind::Confirmed)).ok_or(RequestError::CatchingUp)?;
        self.check_chain(reader.chain())
    }

    fn check_chain(&self, chain: &ChainState) -> Result<(), NodeError> {
        let merged_ends =
            BTreeSet::from_iter(CompletedMerge::read_ends(&self.directory_path, chain));
        let is_merged = |end: &Head| {
            (chain.logs().get(&end.log))
                .is_some_and(|state| state.length >= end.length || state.is_closed)
                || (!chain.is_log_known(&end.log, 0) && merged_ends.contains(end))
        };
        if !self.ends.iter().all(is_merged) {
            return Err(NodeError::UnmergedWrites);
        }
        if !self.is_resolved.swap(true, Ordering::SeqCst)
            && !self.ends.iter().all(|end| merged_ends.contains(end))
            && let Err(error) = CompletedMerge::save_ends(&self.directory_path, chain, &self.ends)
        {
            tracing::warn!("cannot write {COMPLETED_FILE_NAME}: {error}");
        }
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

/// Runs until the node stops or the writes are merged. A device that has skipped their merge asks a hub about their logs.
pub(crate) async fn watch_unmerged_writes(node: WeakNode) {
    // A later merge stays in the table of logs until `logs_known_from` changes.
    let mut answered_known_from = 0;
    while let Some(node) = node.upgrade().filter(|node| !node.shared().is_stopped()) {
        let writes = node.unmerged_writes();
        if writes.check_merged(&node.shared().view).is_ok() {
            return;
        }
        if let Ok(mut chain) = node.read_confirmed_chain()
            && chain.logs_known_from() != answered_known_from
        {
            let logs = writes.ends.iter().map(|end| end.log).collect();
            if let Ok(true) = node
                .add_retired_logs(&mut chain, logs, LOOKUP_TIMEOUT)
                .await
            {
                if writes.check_chain(&chain).is_ok() {
                    return;
                }
                if (writes.ends.iter()).all(|end| chain.is_log_known(&end.log, 0)) {
                    answered_known_from = chain.logs_known_from();
                }
            }
        }
        drop(node);
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use kumo_chain::{Checkpoint, Effect, LogUpdate};
    use kumo_log::{Hash, LogHeader};

    use super::*;

    /// Confirms the first entry of the log with `nonce`, with generations of one log.
    fn confirm_log(chain: &ChainState, nonce: u8) -> (ChainState, Head) {
        let header = LogHeader {
            writer: chain.confirmers().keys[0],
            nonce: [nonce; 16],
        };
        let (log, length) = (header.log_id(chain.database()), 1);
        let checkpoint = Checkpoint {
            index: chain.checkpoint_count(),
            parent: chain.last_hash(),
            confirmed_length: chain.confirmed_length() + 1,
            logs: vec![LogUpdate {
                log,
                length,
                hash: Hash([nonce; 32]),
                header: Some(header),
            }],
            inner_cuts: Vec::new(),
            pack_hash: Hash::default(),
            effects: vec![Effect::from_leader(Change::SetGenerationLogCount(1))],
        };
        (chain.apply(&checkpoint).unwrap(), Head { log, length })
    }

    #[test]
    fn a_completed_merge_blocks_no_write_after_its_logs_are_forgotten() {
        let path = tempfile::tempdir().unwrap();
        let directory = DataDirectory::new(path.path());
        let first = ChainState::new(kumo_chain::Genesis {
            nonce: [0; 16],
            application: "test".to_owned(),
            rules_version: 1,
            parameters: Default::default(),
            members: vec![kumo_chain::Member {
                key: kumo_log::Keypair::from_seed([1; 32]).public_key(),
                name: "hub".to_owned(),
                roles: kumo_chain::Role::ALL.into_iter().collect(),
            }],
        })
        .unwrap();
        let (merged, end) = confirm_log(&first, 1);
        let later = (2..6).fold(merged.clone(), |chain, nonce| confirm_log(&chain, nonce).0);
        let pruned = later.without_retired_logs();
        assert!(!pruned.logs().contains_key(&end.log));
        std::fs::write(
            path.path().join(FILE_NAME),
            serde_json::to_string(&[end]).unwrap(),
        )
        .unwrap();
        let is_writable_after_start = |chain| {
            UnmergedWrites::read_file(&directory)
                .check_chain(chain)
                .is_ok()
        };
        assert_eq!(
            [&pruned, &merged, &pruned, &first].map(is_writable_after_start),
            [false, true, true, false]
        );
    }
}
