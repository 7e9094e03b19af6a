//! The handle of a running node.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use kumo_chain::Change;
use kumo_log::{DatabaseId, EntryId, Keypair, PublicKey};
use kumo_replica::{ChangeOptions, Idempotency, Reply, Request, RequestError, Status};
use kumo_transport::{EnrolmentRequest, Transport};
use kumo_view::{Application, ViewKind, ViewReader};
use tokio::sync::{mpsc, oneshot};

use crate::key_locks::KeyLocks;
use crate::runtime::{LocalWork, RunState, Runtime, Shared, start_runtime};
use crate::searches::SearchPermits;
use crate::shortages::ShortageRegistry;
use crate::{DataDirectory, NodeError, Settings, SetupError};

/// The longest wait of [`Node::trust_disk`] for a peer's comparison of the chains.
const COMPARISON_TIMEOUT: Duration = Duration::from_secs(5);
const COMPARISON_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// How to start a [`Node`].
#[derive(Clone, Debug, Default)]
pub struct NodeOptions {
    /// Overrides the settings in `kumo.toml`.
    pub settings: Settings,
    /// See [`Node::set_clock_offset_ms`].
    pub clock_offset_ms: i64,
}

/// How to save operations.
#[derive(Clone, Copy, Debug)]
pub struct WriteOptions {
    /// Whether to save nothing if the latest view rejects any of the operations. `true` by default.
    pub precheck: bool,
    /// Makes a retry on this node return the first call's entries. After a wipe or a restore, the retry's own
    /// entries are rejected as [`Reason::DUPLICATE`](kumo_view::Reason::DUPLICATE) instead.
    pub idempotency: Option<Idempotency>,
}

impl Default for WriteOptions {
    fn default() -> Self {
        Self {
            precheck: true,
            idempotency: None,
        }
    }
}

/// Consecutive entries of this node's log that are durable.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SavedEntries {
    /// The first entry.
    pub first: EntryId,
    /// The number of entries, at least 1.
    pub entry_count: u64,
    /// Whether an earlier call with the same idempotency key saved them.
    pub is_retry: bool,
}

impl SavedEntries {
    /// The entries' ids, in the order of their operations.
    pub fn ids(&self) -> impl Iterator<Item = EntryId> + use<> {
        let EntryId { log, index } = self.first;
        (index..index + self.entry_count).map(move |index| EntryId { log, index })
    }

    /// The last entry. Once it is confirmed, so are the others.
    pub fn last(&self) -> EntryId {
        EntryId {
            index: self.first.index + self.entry_count - 1,
            ..self.first
        }
    }
}

/// A running node. Clones share it, and it stops when the last one is dropped.
#[derive(Clone)]
pub struct Node {
    inner: Arc<Inner>,
}

/// A handle that does not keep its node running.
pub(crate) struct WeakNode(Weak<Inner>);

impl WeakNode {
    pub fn upgrade(&self) -> Option<Node> {
        self.0.upgrade().map(|inner| Node { inner })
    }
}

struct Inner {
    search_permits: SearchPermits,
    runtime: Runtime,
    run_id: u64,
    data_path: PathBuf,
    database: DatabaseId,
    keypair: Keypair,
    settings: Settings,
    unmerged_bundles: Vec<std::path::PathBuf>,
    unmerged_writes: crate::recovery::UnmergedWrites,
    /// Why the node saves no automatic write, or obeys a restriction that its view lacks.
    restriction_problem: parking_lot::Mutex<Option<String>>,
    /// Whether [`Node::accept_data_loss`] has succeeded since the last plan of automatic writes.
    has_accepted_loss: AtomicBool,
    shortage_registry: ShortageRegistry,
    key_locks: KeyLocks,
}

impl Node {
    /// Starts the node in `directory`. Blocks while it opens the files, which does not include
    /// applying entries: see [`wait_for_view`](Self::wait_for_view).
    ///
    /// # Panics
    /// Outside a tokio runtime with I/O and timers. The node's sockets use that runtime.
    pub fn start(
        directory: &DataDirectory,
        application: impl Application,
        options: NodeOptions,
    ) -> Result<Self, SetupError> {
        let identity = directory.read_identity()?;
        let settings = options.settings.merge(directory.read_settings()?);
        let record_path = crate::marker::find_restrictions_path(&identity);
        let node = Self::start_with(
            directory,
            identity,
            Arc::new(application),
            settings,
            options.clock_offset_ms,
        )?;
        let weak_inner = Arc::downgrade(&node.inner);
        let get_node = move || weak_inner.upgrade().map(|inner| Self { inner });
        let record = crate::restrictions::RestrictionRecord::open(record_path, &node.shared().view);
        tokio::spawn(crate::automatic_writes::save_automatic_writes(
            get_node, record,
        ));
        Ok(node)
    }

    /// Starts the node without reading `identity.json` or `kumo.toml`.
    pub(crate) fn start_with(
        directory: &DataDirectory,
        identity: crate::Identity,
        application: Arc<dyn Application>,
        settings: Settings,
        clock_offset_ms: i64,
    ) -> Result<Self, SetupError> {
        let runtime = start_runtime(
            directory,
            &identity,
            application,
            &settings,
            clock_offset_ms,
        )?;
        let inner = Inner {
            search_permits: SearchPermits::for_current_runtime(),
            unmerged_bundles: directory.list_unmerged_bundles(),
            unmerged_writes: crate::recovery::UnmergedWrites::read_file(directory),
            restriction_problem: parking_lot::Mutex::default(),
            has_accepted_loss: AtomicBool::default(),
            shortage_registry: ShortageRegistry::default(),
            key_locks: KeyLocks::default(),
            runtime,
            run_id: u64::from_le_bytes(crate::generate_random_bytes()),
            data_path: directory.data_path(),
            database: identity.database,
            keypair: identity.keypair,
            settings,
        };
        let inner = Arc::new(inner);
        if let Some(requests) = inner.runtime.transport.take_enrolment_requests() {
            tokio::spawn(serve_enrolments(Arc::downgrade(&inner), requests));
        }
        let create_weak_node = || WeakNode(Arc::downgrade(&inner));
        tokio::spawn(crate::recovery::watch_unmerged_writes(create_weak_node()));
        tokio::spawn(crate::hub_queries::serve_searches(create_weak_node()));
        tokio::spawn(crate::rules_upgrade::upgrade_rules_when_supported(
            create_weak_node(),
        ));
        Ok(Self { inner })
    }

    /// The id of the node's database.
    pub fn database(&self) -> DatabaseId {
        self.inner.database
    }

    /// A random number that changes at each start. While it is the same, the node has every write that it saved.
    pub fn run_id(&self) -> u64 {
        self.inner.run_id
    }

    /// The node's member key.
    pub fn public_key(&self) -> PublicKey {
        self.inner.keypair.public_key()
    }

    /// The directory that a wipe removes. An application may keep derived data in a subdirectory.
    pub fn data_path(&self) -> &Path {
        &self.inner.data_path
    }

    /// The settings in effect.
    pub fn settings(&self) -> &Settings {
        &self.inner.settings
    }

    /// The address on which the node accepts peers.
    pub fn listen_address(&self) -> SocketAddr {
        self.transport().local_address()
    }

    /// On the confirmer that reconciles, the last confirmed length at which nothing was left to reconcile.
    pub fn get_reconciled_length(&self) -> Option<u64> {
        *self.shared().reconciled_length.lock()
    }

    /// Shifts the wall clock that the node stamps on its entries.
    pub fn set_clock_offset_ms(&self, offset_ms: i64) {
        self.shared().clock.set_offset_ms(offset_ms);
    }

    /// The node's wall clock with its offset, in milliseconds since 1970.
    pub fn read_wall_clock_ms(&self) -> i64 {
        self.shared().clock.read_time().wall_clock_ms
    }

    /// Saves one entry per operation, all or none, and returns once they are durable. They are
    /// visible in the latest view by then, and tentative until they are confirmed.
    ///
    /// After an error, [`NodeError::is_possibly_saved`] says whether the entries may exist. They may
    /// also exist if the future is dropped.
    ///
    /// If the precheck refuses them for a [shortage](kumo_view::Shortage), it first waits up to 5 s for other members.
    /// A retry waits until the earlier calls with its idempotency key have ended.
    pub async fn write_operations(
        &self,
        operations: Vec<Vec<u8>>,
        options: WriteOptions,
    ) -> Result<SavedEntries, NodeError> {
        let _guard = match options.idempotency {
            Some(Idempotency { key, .. }) => Some(self.inner.key_locks.lock_key(key).await),
            None => None,
        };
        self.wait_for_clock_comparison().await;
        let demand = self.demand_urgent_upload(&operations);
        let saved = self.save_despite_shortages(operations, options).await?;
        demand
            .into_iter()
            .for_each(crate::DemandGuard::outlast_upload);
        Ok(saved)
    }

    /// Like [`Self::write_operations`], with one attempt.
    pub(crate) async fn save_operations(
        &self,
        operations: Vec<Vec<u8>>,
        options: WriteOptions,
    ) -> Result<SavedEntries, NodeError> {
        let WriteOptions {
            precheck,
            idempotency,
        } = options;
        let save = |operations| async move {
            let clock_state = self.read_clock_state();
            let saved = self
                .save_entries(Request::Write {
                    operations,
                    precheck,
                    idempotency,
                })
                .await?;
            self.shared().clock.record_write(clock_state);
            Ok(saved)
        };
        match self.check_write(operations, precheck).await? {
            Ok(operations) => save(operations).await,
            // A write with no operations saves nothing, and still answers a retry.
            Err(refusal) => save(Vec::new()).await.map_err(|error| match error {
                NodeError::Request(RequestError::ItemCount(0)) => refusal.into(),
                NodeError::Request(RequestError::EarlierAttemptPossible(_)) => {
                    RequestError::EarlierAttemptPossible(Box::new(refusal)).into()
                }
                error => error,
            }),
        }
    }

    /// Returns an idempotency key for one write of `operation_count` operations, and for its retries. `body` is a hash
    /// of the request. The key adds almost nothing to entries and views, and is valid until the end of the next period.
    pub async fn issue_key(
        &self,
        operation_count: usize,
        body: kumo_log::Hash,
    ) -> Result<Idempotency, NodeError> {
        match self
            .send_request(Request::IssueKey {
                operation_count,
                body,
            })
            .await?
        {
            Reply::IssuedKey(idempotency) => Ok(idempotency),
            _ => unreachable!("the reply to IssueKey is a key"),
        }
    }

    /// Returns the entries that this node has saved under the idempotency `key`, whatever their body. `None` does not
    /// prove that there are none, since a wipe or a restore takes the records of keys.
    pub async fn find_write(&self, key: kumo_log::Hash) -> Result<Option<SavedEntries>, NodeError> {
        Ok(match self.send_request(Request::FindWrite(key)).await? {
            Reply::Written {
                first,
                entry_count,
                is_retry,
            } => Some(SavedEntries {
                first,
                entry_count,
                is_retry,
            }),
            _ => None,
        })
    }

    /// Saves `changes` as one membership entry, which takes effect once it is confirmed. Without a
    /// reachable majority of confirmers, it saves nothing. It refuses to readmit a removed key, or to demote a hub.
    pub async fn change_membership(&self, changes: Vec<Change>) -> Result<EntryId, NodeError> {
        self.change_membership_with(changes, ChangeOptions::default())
            .await
    }

    /// As [`Self::change_membership`], with `options` that say what the changes may do.
    pub async fn change_membership_with(
        &self,
        changes: Vec<Change>,
        options: ChangeOptions,
    ) -> Result<EntryId, NodeError> {
        Ok(self
            .save_entries(Request::ChangeMembership(changes, options))
            .await?
            .first)
    }

    /// Returns the state of replication and confirmation.
    pub async fn get_status(&self) -> Result<Status, NodeError> {
        match self.send_request(Request::GetStatus).await? {
            Reply::Status(mut status) => {
                let paths = self.inner.unmerged_bundles.iter();
                (status.problems).extend(
                    paths.filter_map(|path| crate::recovery::describe_unmerged_bundle(path)),
                );
                if let Err(error @ NodeError::UnmergedWrites) = self.check_unmerged_writes()
                    && !self.has_unmerged_bundle()
                {
                    status.problems.push(error.to_string());
                }
                (status.problems).extend(self.inner.restriction_problem.lock().clone());
                self.shared().disk_state.add_problem(&mut status);
                Ok(*status)
            }
            _ => unreachable!("the reply to GetStatus is a status"),
        }
    }

    pub(crate) fn set_restriction_problem(&self, problem: Option<String>) {
        *self.inner.restriction_problem.lock() = problem;
    }

    /// Records that a complete backup of this hub has just been stored. The other hubs learn its time.
    pub async fn record_backup(&self) -> Result<(), NodeError> {
        self.send_request(Request::RecordBackup).await.map(drop)
    }

    /// Lists every member by name. A hub knows of the whole fleet, and a device of its peers and the nodes behind it.
    pub async fn list_fleet(&self) -> Result<Vec<crate::FleetMember>, NodeError> {
        match self.send_request(Request::ListFleet).await? {
            Reply::Fleet(members) => Ok(members),
            _ => unreachable!("the reply to ListFleet is a list of members"),
        }
    }

    /// Lists the writers that were removed from the wall clock time `start_ms` on, while this node may have lacked their entries.
    pub async fn list_removed_writers(
        &self,
        start_ms: i64,
    ) -> Result<Vec<crate::FleetMember>, NodeError> {
        match self
            .send_request(Request::ListRemovedWriters { start_ms })
            .await?
        {
            Reply::Fleet(members) => Ok(members),
            _ => unreachable!("the reply to ListRemovedWriters is a list of members"),
        }
    }

    /// Declares that this confirmer's disk is not an old copy, so that it votes again after a reboot
    /// without waiting for other confirmers. If that is wrong, confirmed entries can be lost.
    ///
    /// It fails with [`RequestError::HubLostData`] if the node knows that its disk is empty, damaged or old.
    pub async fn trust_disk(&self) -> Result<(), NodeError> {
        self.request_disk_trust(false).await
    }

    /// Like [`trust_disk`](Self::trust_disk), but also after a detected loss. It gives up the confirmed entries that the disk lacks.
    pub async fn accept_data_loss(&self) -> Result<(), NodeError> {
        self.request_disk_trust(true).await?;
        self.inner.has_accepted_loss.store(true, Ordering::Relaxed);
        Ok(())
    }

    pub(crate) fn take_loss_acceptance(&self) -> bool {
        self.inner.has_accepted_loss.swap(false, Ordering::Relaxed)
    }

    /// A peer that has just connected may have an abandoned chain, which is no obstacle once that is known.
    async fn request_disk_trust(&self, accepts_data_loss: bool) -> Result<(), NodeError> {
        let deadline = Instant::now() + COMPARISON_TIMEOUT;
        loop {
            match (self.send_request(Request::TrustDisk { accepts_data_loss })).await {
                Err(NodeError::Request(RequestError::ComparisonPending(_)))
                    if Instant::now() < deadline => {}
                result => return result.map(drop),
            }
            tokio::time::sleep(COMPARISON_POLL_INTERVAL).await;
        }
    }

    /// Removes the reports of lost data from the status, durably. It restores nothing.
    pub async fn acknowledge_loss(&self) -> Result<(), NodeError> {
        self.send_request(Request::AcknowledgeLoss).await.map(drop)
    }

    /// Ends this hub's wait for the rows of the 0.2.0 preview, if it has one. That can change confirmed outcomes.
    pub async fn discard_legacy_rows(&self) -> Result<(), NodeError> {
        self.send_request(Request::DiscardLegacyRows)
            .await
            .map(drop)
    }

    /// Durably stops waiting for the merge of a bundle of [`follow_chain`](crate::follow_chain). It fails while
    /// that bundle is in the node's directory.
    pub fn discard_unmerged_writes(&self) -> Result<(), NodeError> {
        if self.has_unmerged_bundle() {
            return self.check_unmerged_writes();
        }
        (self.inner.unmerged_writes.discard_ends())
            .map_err(|error| NodeError::Failed(error.to_string()))
    }

    /// Does the same from an admin for the rebooted hubs with `names`, and waits until they are
    /// `current`. It does nothing while there is a quorum, since hubs then recover by themselves.
    pub async fn trust_hubs(&self, names: &[String]) -> Result<(), NodeError> {
        const RETRY_INTERVAL: Duration = Duration::from_millis(500);
        const RETRY_COUNT: usize = 20;
        let send_request = || self.send_request(Request::TrustHubs(names.to_vec()));
        for _ in 0..RETRY_COUNT {
            match send_request().await {
                Err(NodeError::Request(RequestError::HubNotCurrent(_))) => {
                    tokio::time::sleep(RETRY_INTERVAL).await
                }
                result => return result.map(drop),
            }
        }
        send_request().await.map(drop)
    }

    /// Returns an immutable, consistent view, without waiting for any other thread's work.
    ///
    /// A node that is too old for the database's rules has no latest view, which would lack its saved writes.
    pub fn read_view(&self, kind: ViewKind) -> Result<ViewReader, NodeError> {
        let shared = self.shared();
        if shared.is_stopped() {
            return Err(NodeError::Stopped);
        }
        let reader = shared
            .is_readable
            .load(Ordering::SeqCst)
            .then(|| shared.view.read(kind));
        reader
            .flatten()
            .filter(|reader| {
                kind == ViewKind::Confirmed
                    || reader.chain().rules_version() <= reader.application().rules_version()
            })
            .ok_or(NodeError::Request(RequestError::CatchingUp))
    }

    /// Waits until the node is readable and `condition` holds, and returns that view. After `timeout`,
    /// it returns what [`read_view`](Self::read_view) does.
    pub async fn wait_for_view(
        &self,
        kind: ViewKind,
        timeout: Duration,
        mut condition: impl FnMut(&ViewReader) -> bool,
    ) -> Result<ViewReader, NodeError> {
        let reader = self
            .wait_until(timeout, || self.read_view(kind).ok().filter(&mut condition))
            .await;
        reader.map_or_else(|| self.read_view(kind), Ok)
    }

    /// Calls `probe` now and after each published view, until it returns a value, `timeout` passes or
    /// the node stops.
    pub async fn wait_until<T>(
        &self,
        timeout: Duration,
        mut probe: impl FnMut() -> Option<T>,
    ) -> Option<T> {
        let mut changes = self.shared().changes.subscribe();
        let wait = async {
            loop {
                let value = probe();
                if value.is_some() || self.shared().is_stopped() || changes.changed().await.is_err()
                {
                    return value;
                }
            }
        };
        tokio::time::timeout(timeout, wait).await.ok().flatten()
    }

    /// Waits until the node has stopped saving because stored data is damaged. Call [`shutdown`](Self::shutdown)
    /// and [`start`](Self::start) then: a start recovers the intact data, and reports the rest.
    pub async fn wait_until_restart_needed(&self) {
        let mut needs_restart = self.shared().needs_restart.subscribe();
        // `self` keeps the sender alive.
        let _ = needs_restart.wait_for(|is_needed| *is_needed).await;
    }

    /// Waits until the node stops. An error means that it stopped by itself.
    pub async fn wait_until_stopped(&self) -> Result<(), NodeError> {
        let mut run_state = self.shared().run_state.subscribe();
        match run_state
            .wait_for(|state| *state != RunState::Running)
            .await
            .as_deref()
        {
            Ok(RunState::Stopped(Some(cause))) => Err(NodeError::Failed(cause.clone())),
            _ => Ok(()),
        }
    }

    /// Stops the node, and returns once its state is on disk and its directory is unlocked. Writes
    /// in progress fail with [`NodeError::PossiblySaved`], and other calls with [`NodeError::Stopped`].
    pub async fn shutdown(&self) -> Result<(), NodeError> {
        // Records a merge that no write or status request has followed.
        self.check_unmerged_writes().ok();
        let node = self.clone();
        node.shared().stop(None);
        let task = tokio::task::spawn_blocking(move || node.inner.runtime.shutdown());
        task.await
            .map_err(|error| NodeError::Failed(error.to_string()))?;
        self.wait_until_stopped().await
    }

    /// Unlike [`Self::send_request`], the result does not keep the node running.
    pub(crate) fn queue_request(
        &self,
        request: Request,
    ) -> oneshot::Receiver<Result<Reply, crate::runtime::RequestFailure>> {
        let (sender, receiver) = oneshot::channel();
        (self.shared().inbox).push_local(LocalWork::Request(request, sender));
        receiver
    }

    pub(crate) async fn send_request(&self, request: Request) -> Result<Reply, NodeError> {
        if self.shared().is_stopped() {
            return Err(NodeError::Stopped);
        }
        let is_read = matches!(
            request,
            Request::IssueKey { .. }
                | Request::GetStatus
                | Request::ListFleet
                | Request::ListRemovedWriters { .. }
                | Request::ListRepeatedWrites
                | Request::ListTentativeDecisions
                | Request::FindWrite(_)
                | Request::ExportRecords { .. }
                | Request::Call(_)
                | Request::ServeQuery(_)
        );
        let (error, is_uncertain) = match self.queue_request(request).await {
            Ok(Ok(reply)) => return Ok(reply),
            Ok(Err(failure)) => (failure.error.into(), failure.is_storage_stopped),
            Err(_) => (NodeError::Stopped, true),
        };
        if is_uncertain && !is_read {
            return Err(NodeError::PossiblySaved(Box::new(error)));
        }
        Err(error)
    }

    fn has_unmerged_bundle(&self) -> bool {
        self.inner.unmerged_bundles.iter().any(|path| path.exists())
    }

    pub(crate) fn unmerged_writes(&self) -> &crate::recovery::UnmergedWrites {
        &self.inner.unmerged_writes
    }

    fn check_unmerged_writes(&self) -> Result<(), NodeError> {
        let writes = &self.inner.unmerged_writes;
        let result = writes.check_merged(&self.shared().view);
        writes.remove_obsolete_record(|| self.has_unmerged_bundle());
        result
    }

    pub(crate) async fn save_entries(&self, request: Request) -> Result<SavedEntries, NodeError> {
        if crate::recovery::must_follow_merge(&request) {
            self.check_unmerged_writes()?;
        }
        match self.send_request(request).await? {
            Reply::Written {
                first,
                entry_count,
                is_retry,
            } => Ok(SavedEntries {
                first,
                entry_count,
                is_retry,
            }),
            _ => unreachable!("the reply to a write names its entries"),
        }
    }

    pub(crate) fn shortage_registry(&self) -> &ShortageRegistry {
        &self.inner.shortage_registry
    }

    pub(crate) fn search_permits(&self) -> &SearchPermits {
        &self.inner.search_permits
    }

    pub(crate) fn keypair(&self) -> &Keypair {
        &self.inner.keypair
    }

    pub(crate) fn transport(&self) -> &Transport {
        &self.inner.runtime.transport
    }

    pub(crate) fn clone_shared(&self) -> Arc<Shared> {
        Arc::clone(&self.inner.runtime.shared)
    }

    pub(crate) fn shared(&self) -> &Shared {
        &self.inner.runtime.shared
    }
}

/// Answers enrolment requests one at a time, without keeping an idle node alive.
async fn serve_enrolments(node: Weak<Inner>, mut requests: mpsc::Receiver<EnrolmentRequest>) {
    while let Some(request) = requests.recv().await
        && let Some(inner) = node.upgrade()
    {
        let node = Node { inner };
        let response = node.answer_enrolment(request.peer, &request.bytes).await;
        // A device that has disconnected repeats its request.
        let _ = request.response.send(response);
    }
}
