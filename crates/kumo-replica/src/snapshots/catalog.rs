//! The certified snapshots that a node knows of, and the chunks that it stores.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Range,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use kumo_chain::{ChainState, EpochProof};
use kumo_log::{Hash, codec};
use kumo_store::{RemovedFiles, Storage, StoreError, snapshot::SnapshotStore};
use kumo_sync::snapshot::SharedSnapshot;
use kumo_view::{ConfirmedPoint, ViewHandle};

use super::{RETRY_DELAY, chain_filter::push_snapshot, get_count};

use crate::{
    context::{environment::Environment, group_commit::Waiter, storage::ChainStorage},
    replication::history_repair::RequiredHistory,
};

pub(crate) struct Catalog {
    store: SnapshotStore,
    stored_chunks: BTreeSet<Hash>,
    /// How often this process has read each of them for a peer, up to 255.
    chunk_read_counts: BTreeMap<Hash, u8>,
    /// The snapshot that is durable on this node.
    committed: Option<SharedSnapshot>,
    /// Whether a chunk of that one is lost.
    is_committed_damaged: bool,
    /// The newest certified snapshot that this node knows of.
    newest: Option<SharedSnapshot>,
    /// The snapshots that are known to be of another confirmed chain.
    foreign: VecDeque<SharedSnapshot>,
    /// The rows of the newest snapshot that this node built or knows of.
    row_count: u64,
    /// The snapshot that a job is building or committing, if it is certified.
    pending: Option<SharedSnapshot>,
    /// Whether a job uses the chunk files. At most one does.
    is_job_running: bool,
    retry_at: Duration,
    /// The failure that set `retry_at`.
    last_error: String,
    /// Until when an admin may be making this node a confirmer.
    candidacy_end: Duration,
    /// The checkpoint count of the last installed step, or 0, and when it was installed. No earlier snapshot is of use.
    last_step: (u64, Duration),
}

impl Catalog {
    /// How long a node fetches and keeps all history after a request to make it a confirmer.
    const CANDIDACY_DURATION: Duration = Duration::from_secs(3600);

    pub fn open(storage: &Storage) -> Self {
        let store = SnapshotStore::new(storage.file_system().clone());
        let committed = store.read_committed().unwrap_or_else(|error| {
            tracing::warn!("cannot read the stored snapshot: {error}");
            None
        });
        let committed = committed.map(Arc::new);
        let mut catalog = Self {
            store,
            stored_chunks: BTreeSet::new(),
            chunk_read_counts: BTreeMap::new(),
            newest: committed.clone(),
            committed,
            is_committed_damaged: false,
            foreign: VecDeque::new(),
            row_count: 0,
            pending: None,
            is_job_running: false,
            retry_at: Duration::ZERO,
            last_error: String::new(),
            candidacy_end: Duration::ZERO,
            last_step: (0, Duration::ZERO),
        };
        catalog.list_chunks();
        catalog
    }

    pub fn store(&self) -> &SnapshotStore {
        &self.store
    }

    pub fn set_reserved_bytes(&mut self, byte_count: u64) {
        self.store.set_reserved_bytes(byte_count);
    }

    pub fn stored_chunks(&self) -> &BTreeSet<Hash> {
        &self.stored_chunks
    }

    pub fn committed(&self) -> Option<&SharedSnapshot> {
        self.committed.as_ref()
    }

    pub fn is_committed_damaged(&self) -> bool {
        self.is_committed_damaged
    }

    pub fn newest(&self) -> Option<&SharedSnapshot> {
        self.newest.as_ref()
    }

    pub fn row_count(&self) -> u64 {
        self.row_count
    }

    pub fn pending(&self) -> Option<&SharedSnapshot> {
        self.pending.as_ref()
    }

    pub fn is_job_running(&self) -> bool {
        self.is_job_running
    }

    pub fn step_count(&self) -> u64 {
        self.last_step.0
    }

    pub fn stepped_at(&self) -> Duration {
        self.last_step.1
    }

    pub fn record_step(&mut self, checkpoint_count: u64, now: Duration) {
        self.last_step = (checkpoint_count, now);
    }

    pub fn retry_at(&self) -> Duration {
        self.retry_at
    }

    pub fn last_error(&self) -> &str {
        &self.last_error
    }

    /// Reserves the chunk files for a job on `pending`, or on a snapshot that is not certified yet.
    pub fn begin_job(&mut self, pending: Option<SharedSnapshot>) {
        assert!(!self.is_job_running, "two jobs use the chunk files");
        (self.is_job_running, self.pending) = (true, pending);
    }

    pub fn end_job(&mut self) {
        (self.is_job_running, self.pending) = (false, None);
    }

    /// Records chunks that a job or a download has written.
    pub fn add_chunks(&mut self, hashes: &[Hash]) {
        self.stored_chunks.extend(hashes);
    }

    /// Records that a job has written all chunks of a snapshot with `row_count` rows.
    pub fn record_build(&mut self, row_count: u64) {
        self.row_count = row_count;
        self.list_chunks();
    }

    /// Records that a job has committed `snapshot`. Returns the one that it replaces.
    pub fn replace_committed(&mut self, snapshot: SharedSnapshot) -> Option<SharedSnapshot> {
        tracing::info!(
            confirmed_length = snapshot.manifest.confirmed_length,
            byte_count = snapshot.byte_count,
            "stored a snapshot"
        );
        let replaced = self.committed.replace(snapshot);
        self.list_chunks();
        replaced
    }

    /// Removes the chunks that are not in `used`.
    pub fn retain_chunks(&mut self, used: &BTreeSet<&Hash>) -> Result<RemovedFiles, StoreError> {
        let unused = self
            .stored_chunks
            .extract_if(.., |hash| !used.contains(hash));
        self.store.remove_chunks(unused)
    }

    /// Reads a compressed chunk for a peer. One that is damaged or missing counts as lost.
    ///
    /// A peer that rejects a chunk asks for it again, and may have no other source. The second read therefore
    /// verifies the hash, which the file's checksum does not if the bytes were bad when they were written.
    pub fn read_chunk(&mut self, hash: Hash) -> Result<Bytes, StoreError> {
        let read_count = self.chunk_read_counts.entry(hash).or_default();
        *read_count = read_count.saturating_add(1);
        let verification = (*read_count == 2).then(|| self.store.read_chunk(&hash));
        let result = verification
            .transpose()
            .and_then(|_| self.store.read_compressed(&hash));
        if let Err(error) = &result {
            // A shortage of file descriptors fails the listing too, and says nothing about the chunk.
            if self.try_list_chunks().is_ok() || !matches!(error, StoreError::Io { .. }) {
                self.stored_chunks.remove(&hash);
            }
        }
        result
    }

    /// The confirmed length of the snapshot that is durable on this node.
    pub fn get_committed_length(&self) -> u64 {
        self.committed
            .as_ref()
            .map_or(0, |snapshot| snapshot.manifest.confirmed_length)
    }

    /// Reads which chunks are on disk, after a job or a failure has changed that.
    pub fn list_chunks(&mut self) {
        if let Err(error) = self.try_list_chunks() {
            tracing::warn!("{error}");
        }
    }

    /// Keeps the previous list after an error.
    fn try_list_chunks(&mut self) -> Result<(), StoreError> {
        let result = self
            .store
            .list_chunks()
            .map(|hashes| self.stored_chunks = hashes);
        self.chunk_read_counts
            .retain(|hash, _| self.stored_chunks.contains(hash));
        self.is_committed_damaged = self
            .committed
            .as_ref()
            .is_some_and(|snapshot| !self.has_chunks(snapshot));
        result
    }

    pub fn has_chunks(&self, snapshot: &SharedSnapshot) -> bool {
        snapshot
            .manifest
            .iter_chunks()
            .all(|hash| self.stored_chunks.contains(hash))
    }

    /// The committed snapshot, if it is complete.
    pub fn get_intact(&self) -> Option<&SharedSnapshot> {
        self.committed
            .as_ref()
            .filter(|_| !self.is_committed_damaged)
    }

    /// The checkpoint count of that snapshot, or 0.
    pub fn get_intact_count(&self) -> u64 {
        self.get_intact().map_or(0, get_count)
    }

    /// The checkpoint count of the newest certified snapshot, or 0.
    pub fn get_newest_count(&self) -> u64 {
        self.newest.as_ref().map_or(0, get_count)
    }

    /// Whether [`Self::compare_with_chain`] has refused `snapshot`.
    pub fn is_foreign(&self, snapshot: &SharedSnapshot) -> bool {
        self.foreign
            .iter()
            .any(|other| other.manifest == snapshot.manifest)
    }

    /// Returns `false`, and forgets `snapshot`, if it contradicts the chain. A pruned or unreadable hash is no
    /// contradiction.
    pub fn compare_with_chain(
        &mut self,
        storage: &ChainStorage,
        snapshot: &SharedSnapshot,
    ) -> bool {
        if self.is_foreign(snapshot) {
            return false;
        }
        let manifest = &snapshot.manifest;
        let find_difference = || {
            if manifest.checkpoint_count > storage.checkpoint_count() {
                let state = self.store.read_chain_state(manifest).ok()?;
                return Some(
                    !storage.chain().can_lead_to(&state)
                        || (storage.find_missing_choice())
                            .is_some_and(|chosen| chosen.contradicts_state(&state)),
                );
            }
            let point: ConfirmedPoint =
                codec::decode("view metadata", &manifest.view_metadata).ok()?;
            Some(
                storage.find_checkpoint_hash(manifest.checkpoint_count.checked_sub(1)?)?
                    != point.last_hash,
            )
        };
        if find_difference() != Some(true) {
            return true;
        }
        tracing::warn!(
            checkpoint_count = manifest.checkpoint_count,
            "ignoring a snapshot of another confirmed chain"
        );
        push_snapshot(&mut self.foreign, snapshot);
        if self
            .committed
            .take_if(|other| other.manifest == *manifest)
            .is_some()
        {
            (self.newest, self.is_committed_damaged) = (None, false);
        }
        false
    }

    /// Records a verified snapshot of this chain.
    pub fn learn_snapshot(&mut self, env: &mut Environment, snapshot: &SharedSnapshot) {
        if self.update_newest(snapshot) {
            env.wake_now();
        }
    }

    /// The same without a further round. Returns whether `snapshot` is the newest now.
    pub fn update_newest(&mut self, snapshot: &SharedSnapshot) -> bool {
        let is_newer = get_count(snapshot) > self.get_newest_count();
        if is_newer {
            self.newest = Some(snapshot.clone());
            self.row_count = snapshot.manifest.row_count;
        }
        is_newer
    }

    /// Delays every step that writes, after one has failed.
    pub fn postpone_snapshots(&mut self, env: &mut Environment, error: &dyn std::fmt::Display) {
        tracing::warn!("a snapshot step failed, and will be retried: {error}");
        (self.retry_at, self.last_error) = (env.now() + RETRY_DELAY, error.to_string());
        self.list_chunks();
        env.wake_at(self.retry_at);
    }

    /// Makes `snapshot`, whose chunks are stored, the committed one. The history is synced first, or a
    /// power loss would make the node fast-forward over checkpoints that it had.
    pub fn commit_snapshot(
        &mut self,
        storage: &ChainStorage,
        env: &mut Environment,
        snapshot: SharedSnapshot,
    ) {
        self.begin_job(Some(snapshot));
        env.defer_until_durable(storage, Waiter::Snapshot);
    }

    pub fn record_candidacy(&mut self, env: &Environment) {
        self.candidacy_end = env.now() + Self::CANDIDACY_DURATION;
    }

    /// The index from which this node must keep every checkpoint. A device also refetches lost
    /// checkpoints that no snapshot replaces, because it may be the only source of another device.
    fn get_first_required_index(
        &self,
        storage: &ChainStorage,
        view: &ViewHandle,
        env: &Environment,
    ) -> u64 {
        if storage.is_confirmer(&env.key()) || self.is_candidate(env) {
            return 0;
        }
        let first_index = storage.history().get_first_index();
        let view = view.get_status();
        let newest_count = self.get_newest_count();
        let required_index = match self.get_intact() {
            Some(snapshot) => get_count(snapshot),
            // History was lost, and no peer may have a snapshot yet.
            None if view.needs_snapshot => view.applied_checkpoint_count.min(newest_count),
            None => newest_count,
        };
        required_index.max(self.step_count()).min(first_index)
    }

    /// Returns `snapshot` or an equal known one, if a majority of its epoch's confirmers signed it.
    pub fn verify_snapshot(
        &self,
        storage: &ChainStorage,
        env: &Environment,
        snapshot: SharedSnapshot,
    ) -> Result<SharedSnapshot, kumo_chain::SnapshotError> {
        let chain = storage.chain();
        let mut verified = self.newest.iter().chain(&self.committed);
        match verified.find(|known| known.manifest == snapshot.manifest) {
            Some(known) => Ok(known.clone()),
            None => snapshot
                .verify(chain.genesis(), chain.database(), env.accepted_takeovers())
                .map(|()| snapshot),
        }
    }

    /// Extends the proofs of the newest snapshot by those of later epochs, from the history.
    pub fn collect_epoch_proofs(
        &self,
        storage: &ChainStorage,
        chain: &ChainState,
    ) -> Option<Vec<EpochProof>> {
        let mut proofs = self
            .newest()
            .map(|newest| newest.epoch_proofs.clone())
            .unwrap_or_default();
        let epoch_starts = chain.membership().list_epoch_starts();
        proofs.truncate(epoch_starts.len());
        for first_index in &epoch_starts[proofs.len()..] {
            let (checkpoint, certificate) = storage.history().read_header(first_index - 1).ok()?;
            proofs.push(EpochProof {
                checkpoint,
                certificate: certificate?,
            });
        }
        Some(proofs)
    }
}

impl RequiredHistory for Catalog {
    fn get_snapshot_count(&self) -> u64 {
        self.get_intact_count()
    }

    fn is_candidate(&self, env: &Environment) -> bool {
        env.now() < self.candidacy_end
    }

    fn find_missing_history(
        &self,
        storage: &ChainStorage,
        view: &ViewHandle,
        env: &Environment,
    ) -> Option<Range<u64>> {
        storage
            .history()
            .find_missing_range(self.get_first_required_index(storage, view, env))
    }
}

#[cfg(test)]
mod tests {
    use kumo_store::{MemoryFileSystem, StorageConfig};

    use super::*;

    #[test]
    fn chunks_stay_stored_while_no_file_can_be_opened() {
        let disk = MemoryFileSystem::new();
        let storage = Storage::open(Arc::new(disk.clone()), StorageConfig::default()).unwrap();
        let mut catalog = Catalog::open(&storage);
        let hash = Hash::default();
        catalog.store().write_compressed(&hash, &[7]).unwrap();
        catalog.add_chunks(&[hash]);
        disk.crash_after_calls(0);
        assert!(storage.probe_free_space(8).is_err());
        assert!(catalog.read_chunk(hash).is_err());
        assert!(catalog.stored_chunks().contains(&hash));
    }
}
