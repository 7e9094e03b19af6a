//! One machine, and the process that may run on it.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use kumo_chain::{ChainState, Genesis};
use kumo_log::{DatabaseId, Head, Keypair, PublicKey};
use kumo_replica::{JobResult, OpenError, Replica, ReplicaConfig, RequestId, Time};
use kumo_store::{BootMarker, FileSystem, MemoryBootMarker, MemoryFileSystem, Storage};
use kumo_sync::bulk_inbox::BulkInbox;
use kumo_sync::topology::MemberSet;
use kumo_view::{Application, ViewHandle, ViewStores, ViewWorker, open_view};

use super::clients::PendingRequest;
use super::damage::LatentDamage;
use super::dialing::Router;
use super::events::ProcessEvent;
use super::lost_entries::Holdings;
use super::operator::DiskLoss;
use super::shown::ShownState;
use super::threads::Threads;
use crate::checker::{DestroyedEntries, StoredBranches};
use crate::view_disk::ViewDisk;
use crate::{ClusterConfig, WriteId};

/// The wall clock of a node with no offset when the simulation starts.
const START_WALL_CLOCK_MS: i64 = 1_800_000_000_000;
/// The fewest real entries for which a replica starts a job.
const MIN_JOB_ENTRIES: u32 = 4096;

pub(crate) struct Node {
    pub name: String,
    pub keypair: Keypair,
    pub key: PublicKey,
    pub genesis: Option<Genesis>,
    pub application: Arc<dyn Application>,
    pub disk: MemoryFileSystem,
    pub view_disk: ViewDisk,
    pub marker: MemoryBootMarker,
    pub clock_offset_ms: i64,
    pub process: Option<Process>,
    /// Whether a crash at an I/O call is a power loss.
    pub is_crash_power_loss: bool,
    /// The checkpoint count when the node lost durable state, until it has recovered.
    pub lost_state_at: Option<u64>,
    /// The fault of its disk since the node was last a `current` confirmer.
    pub disk_loss: Option<DiskLoss>,
    /// All that the machine's ended processes have stored.
    pub max_holdings: Holdings,
    /// Whether this disk was ever damaged, so that the node may have lost data.
    pub is_damaged: bool,
    /// Whether it was damaged since [`super::Cluster::check_histories`] last passed, so that reads may fail.
    pub needs_repair: bool,
    /// The damage since the storage was last opened.
    pub latent_damage: Option<LatentDamage>,
    /// Whether damage may have left the mirror without a saved write.
    pub is_mirror_damaged: bool,
    /// The writes whose loss the node has reported. It must keep doing so, unless it is damaged again.
    pub reported_losses: BTreeSet<WriteId>,
    /// Whether the disk was restored or cloned, so that peers may have later entries of its own logs.
    pub is_copy: bool,
    /// Whether its next start recognizes copied files.
    pub is_data_copied: bool,
    /// Whether the disk's free space is limited.
    pub is_disk_full: bool,
    /// Whether the machine stays off while faults are repaired, and so misses epochs.
    pub is_dormant: bool,
    /// What a power loss leaves of the disks under `Defect::DeferredSync`.
    pub disks_at_start: Option<(MemoryFileSystem, ViewDisk)>,
    /// Whether the disk is full or an fsync will fail.
    pub is_disk_failing: bool,
    /// Whether another process has run with this one's randomness.
    pub is_forked: bool,
    pub uplink: super::budgets::Uplink,
    pub shown: ShownState,
    pub branches: StoredBranches,
}

pub(crate) struct Process {
    pub id: u64,
    pub replica: Replica,
    pub view: ViewHandle,
    pub worker: ViewWorker,
    pub is_view_published: Arc<AtomicBool>,
    pub started_at: Duration,
    pub is_readable: bool,
    /// Whether the process was given a bundle.
    pub has_imported: bool,
    /// Whether an import was truncated or refused, and no whole bundle has replaced it.
    pub has_failed_import: bool,
    /// The node's key, if the process started with own writes that wait for lost data.
    pub staged_writer: Option<PublicKey>,
    pub started_without_genesis: bool,
    pub destroyed: DestroyedEntries,
    /// What the replica last reported to the transport.
    pub members: Option<MemberSet>,
    /// Present if the cluster has camps.
    pub router: Option<Router>,
    pub bulk_inbox: BulkInbox<(), JobResult>,
    pub threads: Threads,
    /// An additional delay of each step of the view.
    pub view_delay: Duration,
    /// The events that wait while the process is paused.
    pub backlog: Option<Vec<ProcessEvent>>,
    pub advance_at: Option<Duration>,
    pub view_step_at: Option<Duration>,
    /// The number of times in a row that the replica or the worker asked to run again at once.
    pub spin_count: u32,
    pub quorum_history: super::hidden_entries::QuorumHistory,
    pub checked_checkpoint_count: Option<u64>,
    pub requests: BTreeMap<RequestId, PendingRequest>,
}

impl Process {
    /// Whether its own writes waited at its start or were unreadable then, or it has reported a loss of writes that a peer may return.
    pub fn may_show_staged_writes(&self) -> bool {
        self.staged_writer.is_some()
            || (self.started_without_genesis && !self.replica.storage().list_repairs().is_empty())
            || !self.replica.storage().list_losses().is_empty()
    }
}

impl Node {
    pub fn new(name: String, keypair: Keypair) -> Self {
        Self {
            name,
            key: keypair.public_key(),
            keypair,
            genesis: None,
            application: Arc::new(kumo_ledger::Ledger),
            disk: MemoryFileSystem::new(),
            view_disk: ViewDisk::default(),
            marker: create_new_key_marker(),
            clock_offset_ms: 0,
            process: None,
            is_crash_power_loss: false,
            lost_state_at: None,
            disk_loss: None,
            max_holdings: Holdings::default(),
            is_damaged: false,
            needs_repair: false,
            latent_damage: None,
            is_mirror_damaged: false,
            reported_losses: BTreeSet::new(),
            is_copy: false,
            is_data_copied: false,
            is_disk_full: false,
            is_dormant: false,
            disks_at_start: None,
            is_disk_failing: false,
            is_forked: false,
            uplink: Default::default(),
            shown: ShownState::default(),
            branches: StoredBranches::default(),
        }
    }

    pub fn get_chain(&self) -> Option<&ChainState> {
        self.process.as_ref()?.replica.storage().chain()
    }

    /// Whether a process runs and stores the entries of a log up to `end`.
    pub fn is_stored(&self, end: Head) -> bool {
        let storage = self
            .process
            .as_ref()
            .map(|process| process.replica.storage());
        let graph = storage.and_then(Storage::graph);
        graph.is_some_and(|graph| graph.get_stored_length(&end.log) >= end.length)
    }

    /// Whether a process runs and is not paused.
    pub fn is_responsive(&self) -> bool {
        self.process
            .as_ref()
            .is_some_and(|process| process.backlog.is_none())
    }

    pub fn get_time(&self, now: Duration) -> Time {
        let started_at = self
            .process
            .as_ref()
            .map_or(now, |process| process.started_at);
        Time {
            monotonic: now - started_at,
            wall_clock_ms: START_WALL_CLOCK_MS + self.clock_offset_ms + now.as_millis() as i64,
            clock: None,
        }
    }

    /// Opens the storage, the view and the replica, as the node's runtime does.
    pub fn open_process(
        &mut self,
        config: &ClusterConfig,
        database: DatabaseId,
        (id, seed): (u64, [u8; 32]),
        now: Duration,
    ) -> Result<Process, OpenError> {
        let file_system = Arc::new(self.disk.clone());
        let storage = Storage::open(file_system.clone(), config.storage)?;
        let stores = ViewStores {
            confirmed: Box::new(self.view_disk.clone()),
            file_system,
            ..ViewStores::in_memory()
        };
        let history = storage.history().clone();
        let (view, mut worker) = open_view(config.view, self.application.clone(), stores, history);
        worker.set_load_runner(kumo_view::LoadJob::run);
        let is_view_published = Arc::new(AtomicBool::new(false));
        let flag = is_view_published.clone();
        view.set_listener(move || flag.store(true, Ordering::Relaxed));
        let replica_config = ReplicaConfig {
            keypair: self.keypair.clone(),
            database,
            genesis: self.genesis.clone(),
            accepted_takeovers: Vec::new(),
            is_data_copied: self.is_data_copied,
            planned_confirmer_count: config.planned_confirmer_count,
            seed,
        };
        let (marker, disk) = (self.marker.clone(), self.disk.clone());
        let marker = Box::new(CrashingMarker { marker, disk });
        let time = self.get_time(now);
        let mut replica = Replica::open(replica_config, storage, marker, view.clone(), time)?;
        replica.set_snapshot_config(config.snapshots);
        if self.uplink.site.is_some() {
            self.uplink.byte_counts.1 = self.uplink.byte_counts.0;
            replica.set_uplink_budget(self.uplink.site.clone(), self.uplink.bytes_per_day);
            replica.set_uplink_usage(0, self.uplink.demand);
        }
        if config.allows_growth_past_plan {
            replica.allow_growth_past_plan();
        }
        if let Some(resources) = &config.resources {
            replica.set_min_job_entries(MIN_JOB_ENTRIES / resources.scale);
            replica.set_admission_window(resources.window_credits);
            replica.set_max_batch_bytes(resources.max_batch_bytes);
            replica.set_checkpoint_divisor(resources.scale as usize);
        } else if id % 2 == 1 {
            // Half of the processes treat nearly every batch and pack as large.
            replica.set_min_job_entries(1);
        }
        Ok(Process {
            id,
            started_without_genesis: replica.storage().chain().is_none(),
            destroyed: DestroyedEntries::default(),
            staged_writer: replica.has_staged_writes().then_some(self.key),
            replica,
            view,
            worker,
            is_view_published,
            started_at: now,
            is_readable: false,
            has_imported: false,
            has_failed_import: false,
            members: None,
            router: None,
            bulk_inbox: BulkInbox::default(),
            threads: Threads::default(),
            view_delay: Duration::ZERO,
            backlog: None,
            advance_at: None,
            view_step_at: None,
            spin_count: 0,
            quorum_history: Default::default(),
            checked_checkpoint_count: None,
            requests: BTreeMap::new(),
        })
    }
}

/// The marker that generating a key writes.
pub(crate) fn create_new_key_marker() -> MemoryBootMarker {
    let mut marker = MemoryBootMarker::new();
    marker.write_marker(&[]).expect("the content is empty");
    marker
}

/// Makes each marker write one of the disk's calls, so that the process can crash just before it.
#[derive(Debug)]
struct CrashingMarker {
    marker: MemoryBootMarker,
    disk: MemoryFileSystem,
}

impl BootMarker for CrashingMarker {
    fn read_marker(&self) -> Option<Vec<u8>> {
        self.marker.read_marker()
    }

    fn write_marker(&mut self, content: &[u8]) -> io::Result<()> {
        self.disk.sync_directory("runtime")?;
        self.marker.write_marker(content)
    }
}
