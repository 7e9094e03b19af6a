//! Certified snapshots: building them, jumping to them, and pruning the history behind them.
//!
//! Every step derives from what is on disk, so a restart resumes anywhere. A committed snapshot that is
//! ahead of the chain makes the chain jump, and a view that lacks history is replaced from it.

mod building;
mod candidates;
mod certification;
mod disclosure;
mod installation;
mod outcomes;
mod pruning;
mod rows;
mod transfer;

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    sync::Arc,
    time::Duration,
};

use kumo_log::{Hash, codec};
use kumo_store::{Storage, snapshot::SnapshotStore};
use kumo_sync::{
    snapshot::{Bases, Downloads, ReplayLimits, SharedSnapshot, Uploads},
    topology::LinkId,
};
use kumo_view::ViewHandle;

use self::{
    candidates::Candidates,
    certification::Certification,
    installation::Installation,
    outcomes::OutcomeRepair,
    rows::{RowReceiver, RowSender},
};
use crate::{Job, Output, Replica, durability::Waiter};

/// The delay before a step that storage refused is tried again.
const RETRY_DELAY: Duration = Duration::from_secs(2);

/// When snapshots are made and used. `interval` must be equal on all members of a database.
#[derive(Clone, Copy, Debug)]
pub struct SnapshotConfig {
    /// A checkpoint is a candidate if its confirmed length reaches a new multiple of this.
    pub interval: u64,
    /// A confirmer builds a candidate that has been the newest for this long.
    pub settle_delay: Duration,
    /// A device builds a candidate that has been the newest for one to two times this long.
    pub device_delay: Duration,
    /// The number of confirmed entries whose history a device keeps.
    pub retained_entry_count: u64,
    /// When a peer is told to jump.
    pub replay_limits: ReplayLimits,
}

impl Default for SnapshotConfig {
    fn default() -> Self {
        Self {
            interval: 65_536,
            settle_delay: Duration::from_secs(1),
            device_delay: Duration::from_secs(300),
            retained_entry_count: 100_000,
            replay_limits: ReplayLimits {
                margin_bytes: 512 << 10,
                streaming_margin_bytes: 16 << 20,
            },
        }
    }
}

/// How far the download of a snapshot is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SnapshotProgress {
    /// The snapshot's confirmed length.
    pub confirmed_length: u64,
    /// Its approximate size.
    pub byte_count: u64,
    /// The number of its chunks.
    pub chunk_count: u64,
    /// The number of those that this node stores.
    pub stored_chunk_count: u64,
}

pub(crate) struct Snapshots {
    config: SnapshotConfig,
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
    /// The certified snapshot that this node stores next, if it is newer than the committed one.
    copy_target: Option<SharedSnapshot>,
    /// The snapshot that a job is building or committing, if it is certified.
    pending: Option<SharedSnapshot>,
    /// Whether a job uses the chunk files. At most one does.
    is_job_running: bool,
    retry_at: Duration,
    /// The snapshots whose chunks the last removal of unused ones kept, by checkpoint count.
    retained_counts: BTreeSet<u64>,
    /// The checkpoint count of the last certified snapshot that this node's view differed from.
    diverged_count: Option<u64>,
    /// Whether that view has not been replaced yet.
    needs_repair: bool,
    /// The position before which outcomes were last pruned.
    pruned_length: u64,
    /// The checkpoints in the view's store when history was last pruned.
    pruned_flushed_count: u64,
    jump_count: u64,
    candidates: Candidates,
    certification: Certification,
    installation: Installation,
    outcomes: OutcomeRepair,
    downloads: Downloads,
    uploads: Uploads,
    row_receiver: RowReceiver,
    row_sender: RowSender,
    bases: Bases,
}

impl Snapshots {
    /// Reads the committed snapshot, and has `view` capture candidates.
    pub fn open(storage: &Storage, view: &ViewHandle) -> Self {
        let store = SnapshotStore::new(storage.file_system().clone());
        let committed = store.read_committed().unwrap_or_else(|error| {
            tracing::warn!("cannot read the stored snapshot: {error}");
            None
        });
        let committed = committed.map(Arc::new);
        let bases = store.read_bases().unwrap_or_else(|error| {
            tracing::warn!("cannot read the list of base snapshots: {error}");
            None
        });
        let config = SnapshotConfig::default();
        let mut snapshots = Self {
            config,
            store,
            stored_chunks: BTreeSet::new(),
            chunk_read_counts: BTreeMap::new(),
            newest: committed.clone(),
            outcomes: OutcomeRepair::default(),
            committed,
            is_committed_damaged: false,
            copy_target: None,
            pending: None,
            is_job_running: false,
            retry_at: Duration::ZERO,
            retained_counts: BTreeSet::new(),
            diverged_count: None,
            needs_repair: false,
            pruned_length: 0,
            pruned_flushed_count: 0,
            jump_count: 0,
            candidates: Candidates::observe(view, config.interval),
            certification: Certification::default(),
            installation: Installation::default(),
            downloads: Downloads::default(),
            uploads: Uploads::default(),
            row_receiver: RowReceiver::default(),
            row_sender: RowSender::default(),
            bases: bases.unwrap_or_default(),
        };
        snapshots.list_chunks();
        snapshots
    }

    pub fn remove_link(&mut self, link: LinkId) {
        self.downloads.remove_link(link);
        self.uploads.remove_link(link);
        self.row_sender.stop_stream(link);
        self.certification.remove_link(link);
    }

    /// Whether the peer of `link` is to get a snapshot instead of its next checkpoints.
    pub fn is_replay_withheld(&self, link: LinkId) -> bool {
        self.uploads.is_replay_withheld(link)
    }

    pub fn get_progress(&self) -> Option<SnapshotProgress> {
        let target = self.downloads.target()?;
        let chunk_count = target.manifest.iter_chunks().count() as u64;
        Some(SnapshotProgress {
            confirmed_length: target.manifest.confirmed_length,
            byte_count: target.byte_count,
            chunk_count,
            stored_chunk_count: chunk_count - self.downloads.count_missing() as u64,
        })
    }

    /// The confirmed length of the snapshot that is durable on this node.
    pub fn get_committed_length(&self) -> u64 {
        self.committed
            .as_ref()
            .map_or(0, |snapshot| snapshot.manifest.confirmed_length)
    }

    /// The number of times that this process skipped checkpoints.
    pub fn jump_count(&self) -> u64 {
        self.jump_count
    }

    pub fn describe_problems(&self) -> impl Iterator<Item = String> {
        let action = if self.needs_repair {
            "is being replaced"
        } else {
            "was replaced"
        };
        let divergence = self.diverged_count.map(|count| {
            format!("the view differed from the certified snapshot at checkpoint_count {count}, and {action}; check this node's memory and disk")
        });
        divergence
            .into_iter()
            .chain(self.outcomes.describe_problem())
    }

    /// Reads which chunks are on disk, after a job or a failure has changed that.
    fn list_chunks(&mut self) {
        self.stored_chunks = self.store.list_chunks().unwrap_or_default();
        (self.chunk_read_counts).retain(|hash, _| self.stored_chunks.contains(hash));
        self.is_committed_damaged = self
            .committed
            .as_ref()
            .is_some_and(|snapshot| !self.has_chunks(snapshot));
    }

    fn has_chunks(&self, snapshot: &SharedSnapshot) -> bool {
        snapshot
            .manifest
            .iter_chunks()
            .all(|hash| self.stored_chunks.contains(hash))
    }

    /// The committed snapshot, if it is complete.
    fn get_intact(&self) -> Option<&SharedSnapshot> {
        self.committed
            .as_ref()
            .filter(|_| !self.is_committed_damaged)
    }

    /// The checkpoint count of that snapshot, or 0.
    fn get_intact_count(&self) -> u64 {
        self.get_intact().map_or(0, get_count)
    }
}

fn get_count(snapshot: &SharedSnapshot) -> u64 {
    snapshot.manifest.checkpoint_count
}

impl Replica {
    /// Replaces the default settings. Call it before the view's worker runs.
    pub fn set_snapshot_config(&mut self, config: SnapshotConfig) {
        self.snapshots.candidates.set_interval(config.interval);
        self.snapshots.config = config;
    }

    /// The index from which this node must keep every checkpoint. A device also refetches lost
    /// checkpoints that no snapshot replaces, because it may be the only source of another device.
    pub(crate) fn get_first_required_index(&self) -> u64 {
        if self.is_confirmer_key(&self.key) {
            return 0;
        }
        let first_index = self.storage.history().get_first_index();
        let view = self.view.get_status();
        let newest_count = self.snapshots.newest.as_ref().map_or(0, get_count);
        let required_index = match self.snapshots.get_intact() {
            Some(snapshot) => get_count(snapshot),
            // History was lost, and no peer may have a snapshot yet.
            None if view.needs_snapshot => view.applied_checkpoint_count.min(newest_count),
            None => newest_count,
        };
        required_index.min(first_index)
    }

    pub(crate) fn advance_snapshots(&mut self) {
        if self.storage.chain().is_none() {
            return;
        }
        self.collect_candidates();
        self.advance_certification();
        self.snapshots.select_copy_target();
        self.advance_bases();
        if self.is_due(self.snapshots.retry_at) {
            self.advance_installation();
            self.advance_download();
            self.advance_building();
            self.advance_pruning();
        }
        let jump_target = self.snapshots.get_jump_target(self.get_checkpoint_count());
        let is_jumping = jump_target.is_some() || self.snapshots.installation.is_view_behind;
        self.view
            .set_replication_state(self.get_replication_state(is_jumping));
        self.advance_row_streams();
        self.advance_uploads();
        self.advance_outcome_repair();
    }

    /// Which checkpoints the view can expect.
    fn get_replication_state(&self, awaits_snapshot: bool) -> kumo_view::ReplicationState {
        use kumo_view::ReplicationState::{CatchingUp, Confirming, NoQuorum};
        let count = self.get_checkpoint_count();
        let is_behind = || {
            self.peers
                .iter()
                .any(|(_, peer)| peer.checkpoint_count() > count)
        };
        match self.peers.local_status().quorum_distance {
            _ if awaits_snapshot => CatchingUp,
            None => NoQuorum,
            Some(_) if is_behind() => CatchingUp,
            Some(_) => Confirming,
        }
    }

    /// Runs `work` in the background, and passes its result to `finish`.
    fn start_job<T: Send + 'static>(
        &mut self,
        work: impl FnOnce() -> T + Send + 'static,
        finish: impl FnOnce(&mut Self, T) + Send + 'static,
    ) {
        self.outputs.push_back(Output::Job(Job::new(work, finish)));
    }

    /// As `start_job`, for work on the chunk files of `pending`, or of a snapshot not yet certified.
    fn start_chunk_job<T: Send + 'static, E: std::fmt::Display + Send + 'static>(
        &mut self,
        pending: Option<SharedSnapshot>,
        work: impl FnOnce(SnapshotStore) -> Result<T, E> + Send + 'static,
        finish: impl FnOnce(&mut Self, T) + Send + 'static,
    ) {
        (self.snapshots.is_job_running, self.snapshots.pending) = (true, pending);
        let store = self.snapshots.store.clone();
        let job = Job::new(
            move || work(store),
            |replica, result| {
                (replica.snapshots.is_job_running, replica.snapshots.pending) = (false, None);
                match result {
                    Ok(value) => finish(replica, value),
                    Err(error) => replica.postpone_snapshots(&error),
                }
            },
        );
        // Work that a peer or a jump waits for does not run at the lowest priority.
        let snapshots = &self.snapshots;
        let is_awaited = snapshots
            .uploads
            .has_unstored_request(&snapshots.stored_chunks)
            || snapshots
                .get_jump_target(self.get_checkpoint_count())
                .is_some()
            || self.needs_base();
        self.outputs.push_back(match is_awaited {
            true => Output::Compute(job),
            false => Output::Job(job),
        });
    }

    fn postpone_snapshots(&mut self, error: &dyn std::fmt::Display) {
        tracing::warn!("a snapshot step failed, and will be retried: {error}");
        self.snapshots.retry_at = self.now() + RETRY_DELAY;
        self.snapshots.list_chunks();
        self.wake_at(self.snapshots.retry_at);
    }

    /// Makes `snapshot`, whose chunks are stored, the committed one. The history is synced first, or a
    /// power loss would make the node jump over checkpoints that it had.
    fn commit_snapshot(&mut self, snapshot: SharedSnapshot) {
        (self.snapshots.is_job_running, self.snapshots.pending) = (true, Some(snapshot));
        self.wait_for_sync(Waiter::Snapshot);
    }

    pub(crate) fn commit_pending_snapshot(&mut self) {
        let Some(snapshot) = self.snapshots.pending.clone() else {
            return;
        };
        let pending = Some(snapshot.clone());
        let bases = self.is_confirmer_key(&self.key).then(|| {
            self.select_bases();
            codec::encode(&self.snapshots.bases)
        });
        let work = move |store: SnapshotStore| {
            let result = store.commit(&snapshot);
            if let Some(Err(error)) = bases.map(|bases| store.write_bases(&bases)) {
                tracing::warn!("cannot store the list of base snapshots: {error}");
            }
            Ok::<_, Infallible>((result, snapshot))
        };
        self.start_chunk_job(pending, work, |replica, (result, snapshot)| {
            if let Err(error) = result {
                replica
                    .download_backoff
                    .record_write_failure(replica.time.monotonic, &error);
                return replica.postpone_snapshots(&error);
            }
            tracing::info!(
                confirmed_length = snapshot.manifest.confirmed_length,
                byte_count = snapshot.byte_count,
                "stored a snapshot"
            );
            let replaced = replica.snapshots.committed.replace(snapshot);
            if let Some(replaced) = replaced.filter(|_| replica.is_confirmer_key(&replica.key)) {
                (replica.snapshots.uploads).retain_snapshot(replica.time.monotonic, replaced);
            }
            replica.snapshots.list_chunks();
        });
    }
}
