//! The thread-safe entry point to a view.

use std::{
    collections::VecDeque,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    time::Duration,
};

use kumo_chain::ChainState;
use kumo_log::{EntryId, LogHeader, LogId, PublicKey};
use kumo_order::TailSnapshot;
use kumo_store::view_store::ViewStoreError;
use parking_lot::{Condvar, Mutex, RwLock};

use crate::{
    Application, BacklogFilter, CheckpointObserver, CheckpointSource, ConfirmedCapture,
    ConfirmedOutcome, Event, EventPage, ReplicationState, Revocation, SnapshotImport, SnapshotPart,
    StepImport, ViewChanges, ViewError, ViewKind, ViewReader, WriteGuard,
    displacement::DisplacedRange,
    execution::OrderedBatch,
    history::LoadedCheckpoint,
    legacy::LegacyInput,
    published::{LocalWrite, Published},
    snapshot::Recordings,
    visibility::Visibility,
};

/// Counters and conditions of the worker. The counters run from process start.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ViewStatus {
    /// Executions of entries by the worker, repeated ones included.
    pub entries_applied: u64,
    /// Entries whose recorded writes were repeated after a reorder, without executing them.
    pub entries_reused: u64,
    /// Evaluations of local operations before they were saved. The worker executes each of those too.
    pub entries_evaluated: u64,
    /// Publications that followed a reorder.
    pub reorder_count: u64,
    /// The checkpoints that the worker has applied, published or not.
    pub applied_checkpoint_count: u64,
    /// The entries of those checkpoints.
    pub applied_length: u64,
    /// The checkpoints in the store. A restart reads the history from this index on.
    pub flushed_checkpoint_count: u64,
    /// The checkpoint count at which the worker last deleted or inserted legacy rows, or 0.
    pub legacy_change_checkpoint_count: u64,
    /// The memory of the unconfirmed entries' records.
    pub overlay_bytes: usize,
    /// Whether that exceeds [`ViewConfig::unspilled_bytes`](crate::ViewConfig::unspilled_bytes), or the view has paused.
    pub is_overlay_full: bool,
    /// Whether unconfirmed entries are spilled to disk.
    pub is_spilled: bool,
    /// The held entries that the view omits because of its [`BacklogFilter`].
    pub hidden_entry_count: u64,
    /// Whether a deep reorder is waiting for more late entries.
    pub is_reorder_deferred: bool,
    /// Whether the history that the view needs is pruned, so that only a snapshot can advance it.
    pub needs_snapshot: bool,
    /// Whether that is because the view has reached rules version 2 with [`LegacyInput::Unknown`].
    pub needs_legacy_rows: bool,
    /// The pinned rules version at which applying stopped, because the application's is older.
    pub unsupported_rules_version: Option<u32>,
    /// The failure that the worker is retrying after.
    pub last_error: Option<String>,
    /// Why the stores have refused a write, until a retry succeeds.
    pub write_error: Option<String>,
}

/// A request that the worker runs between steps.
pub(crate) enum Command {
    StageSnapshot(Option<SnapshotPart>),
    InstallSnapshot(SnapshotImport),
    InstallStep(StepImport),
    Capture(Box<dyn FnOnce(ConfirmedCapture) + Send>),
    ImportOutcomes(EntryId, Vec<ConfirmedOutcome>),
    PruneOutcomes(u64, PublicKey),
    /// A reader found the stores of this generation corrupt.
    Rebuild(u64),
    /// Computes the confirmed view again from the first checkpoint.
    ReplayHistory,
    SetRevocation(Option<Arc<Revocation>>),
}

#[derive(Default)]
pub(crate) struct Inbox {
    /// The newest target, until the worker takes all of it. It includes every local write so far.
    pub target: Option<TailSnapshot>,
    /// Whether the worker has looked at `target`, and omitted a backlog of it.
    pub is_target_seen: bool,
    pub backlog_filter: Option<BacklogFilter>,
    pub is_unrouted: bool,
    pub uploaded_lengths: Arc<std::collections::BTreeMap<LogId, u64>>,
    pub replication: ReplicationState,
    pub commands: VecDeque<Command>,
    /// See [`ViewHandle::set_snapshot_count`].
    pub snapshot_count: u64,
    /// See [`ViewHandle::set_final_flush_skipped`].
    pub is_final_flush_skipped: bool,
    pub legacy_input: LegacyInput,
    /// The sync that makes `target` and every local write so far durable.
    pub sync_number: u64,
    /// Views for the worker to free, since that may take long and delete files.
    pub replaced_views: Vec<Arc<Published>>,
    is_signaled: bool,
}

/// Locks are taken in the order of the fields.
pub(crate) struct Shared {
    pub application: Arc<dyn Application>,
    pub history: Box<dyn CheckpointSource>,
    pub observer: OnceLock<Box<dyn CheckpointObserver>>,
    pub are_guarantees_suspended: AtomicBool,
    /// See [`ViewHandle::set_loss_checkpoint_count`].
    pub loss_checkpoint_count: AtomicU64,
    /// See [`ViewHandle::set_restrictions`].
    pub restrictions: RwLock<Arc<[crate::Restriction]>>,
    /// See [`ViewReader::take_refused_operation`].
    pub refused_operation: Mutex<Vec<u8>>,
    listener: OnceLock<Box<dyn Fn() + Send + Sync>>,
    /// Held while `published` is replaced, and from the start of a local write to its commit.
    pub write_lock: Mutex<()>,
    pub inbox: Mutex<Inbox>,
    work_signal: Condvar,
    /// The newest view, durable or not.
    published: RwLock<Option<Arc<Published>>>,
    visibility: RwLock<Visibility<Published>>,
    pub status: Mutex<ViewStatus>,
    pub recordings: Mutex<Recordings>,
    pub traces: Arc<Mutex<crate::traces::TraceQueue>>,
    /// The checkpoint that history was last read from, since its next page is likely to follow.
    pub history_cache: Mutex<Option<Arc<OrderedBatch>>>,
    /// Indexed by [`ViewKind`].
    pub rows_hashes: [Mutex<crate::rows::RangeHashes>; 2],
    pub detached_slices: RwLock<Vec<kumo_log::Slice>>,
    pub displaced_ranges: RwLock<Vec<DisplacedRange>>,
    pub reported_outcomes: RwLock<crate::ReportedOutcomes>,
    /// See [`ViewHandle::set_bulletins`].
    pub bulletins: RwLock<Arc<crate::Bulletins>>,
    /// Whether the last [`ViewHandle::set_revocation`] had a revocation, which the worker may not have applied yet.
    pub has_revocation: AtomicBool,
}

impl Shared {
    pub fn new(application: Arc<dyn Application>, history: Box<dyn CheckpointSource>) -> Self {
        Self {
            application,
            history,
            observer: OnceLock::new(),
            detached_slices: RwLock::default(),
            displaced_ranges: RwLock::default(),
            reported_outcomes: RwLock::default(),
            bulletins: RwLock::default(),
            has_revocation: AtomicBool::new(false),
            are_guarantees_suspended: AtomicBool::new(false),
            loss_checkpoint_count: AtomicU64::new(0),
            restrictions: RwLock::default(),
            refused_operation: Mutex::default(),
            listener: OnceLock::new(),
            write_lock: Mutex::default(),
            inbox: Mutex::default(),
            work_signal: Condvar::new(),
            published: RwLock::default(),
            visibility: RwLock::new(Visibility::new()),
            status: Mutex::default(),
            recordings: Mutex::default(),
            traces: Arc::default(),
            history_cache: Mutex::default(),
            rows_hashes: Default::default(),
        }
    }

    pub fn get_published(&self) -> Option<Arc<Published>> {
        self.published.read().clone()
    }

    fn get_visible(&self) -> Option<Arc<Published>> {
        self.visibility.read().get_visible()
    }

    /// Replaces the published view, which clients see after sync `sync_number`. Returns whether they see it
    /// already. The caller holds the write lock.
    pub fn publish(
        &self,
        published: Published,
        sync_number: u64,
        events: impl IntoIterator<Item = Event>,
    ) -> bool {
        let published = Arc::new(published);
        *self.published.write() = Some(published.clone());
        let mut visibility = self.visibility.write();
        let _replaced_views = visibility.push_view(published, sync_number, events);
        let is_visible = !visibility.has_pending_view();
        drop(visibility);
        is_visible
    }

    /// Like [`Self::publish`], for a view that adds `write`.
    pub fn publish_local_write(
        &self,
        mut published: Published,
        write: LocalWrite,
        event: Event,
    ) -> bool {
        self.status.lock().entries_evaluated += write.outcomes.len() as u64;
        let mut inbox = self.inbox.lock();
        if let Some(target) = &mut inbox.target {
            *target = target.with_local(write.header, &write.slice);
        }
        published.local_writes.push_back(write);
        self.publish(published, inbox.sync_number, [event])
    }

    pub fn notify_listener(&self) {
        if let Some(listener) = self.listener.get() {
            listener();
        }
    }

    /// Whether the application implements the rules for entries that follow `chain`.
    pub fn is_supported(&self, chain: &ChainState) -> bool {
        chain.rules_version() <= self.application.rules_version()
    }

    /// See [`ViewHandle::may_have_legacy_rows`].
    pub fn may_have_legacy_rows(&self, checkpoint_count: u64) -> bool {
        let last_index = checkpoint_count.saturating_sub(1);
        self.application.get_legacy_table().is_some()
            && (self.get_published())
                .is_some_and(|view| view.chain().membership().get_rules_version_at(last_index) == 1)
    }

    /// Makes the worker rebuild the view if `result`, read from `published`, says that a store is corrupt.
    pub fn report_damage<T>(
        &self,
        published: &Published,
        result: Result<T, ViewError>,
    ) -> Result<T, ViewError> {
        if let Err(ViewError::Store(ViewStoreError::Corrupt(_))) = &result {
            self.push_command(Command::Rebuild(published.base.store_generation));
        }
        result
    }

    /// The entries of the checkpoint that confirms `position`.
    pub fn load_confirmed_batch(
        &self,
        position: u64,
        chain: &ChainState,
    ) -> Result<Arc<OrderedBatch>, ViewError> {
        let has_position =
            |batch: &Arc<OrderedBatch>| (batch.start..batch.end()).contains(&position);
        if let Some(batch) = self.history_cache.lock().clone().filter(has_position) {
            return Ok(batch);
        }
        let mut batch = OrderedBatch::default();
        if let Some(index) = self.history.find_checkpoint(position)? {
            let loaded = LoadedCheckpoint::load(&*self.history, index)?;
            // A refetched checkpoint precedes the recovery of its retired logs.
            if loaded
                .checkpoint
                .logs
                .iter()
                .all(|update| chain.get_log_length(&update.log) >= update.length)
            {
                batch.push_checkpoint(loaded, chain)?;
            }
        }
        let batch = Some(Arc::new(batch)).filter(has_position);
        self.history_cache.lock().clone_from(&batch);
        batch.ok_or_else(|| ViewError::Pruned(format!("position {position}")))
    }

    fn push_command(&self, command: Command) {
        self.signal_worker(|inbox| inbox.commands.push_back(command));
    }

    fn signal_worker<T>(&self, update: impl FnOnce(&mut Inbox) -> T) -> T {
        let mut inbox = self.inbox.lock();
        inbox.is_signaled = true;
        let result = update(&mut inbox);
        drop(inbox);
        self.work_signal.notify_one();
        result
    }
}

/// Reads a view, writes to it, and tells its [`ViewWorker`](crate::ViewWorker) what to compute.
#[derive(Clone)]
pub struct ViewHandle {
    pub(crate) shared: Arc<Shared>,
}

impl ViewHandle {
    /// Replaces the ranges that [`ViewReader::find_displacement`] searches.
    pub fn set_displaced_ranges(&self, ranges: Vec<DisplacedRange>) {
        *self.shared.displaced_ranges.write() = ranges;
    }

    /// Identifies the retired logs that the published view has.
    pub fn get_known_logs(&self) -> kumo_chain::KnownLogs {
        self.read(ViewKind::Confirmed)
            .map_or_else(Default::default, |view| view.chain().known_logs())
    }

    /// Replaces the outcomes that [`ViewReader::find_reported_outcome`] searches. An event tells clients to read their receipts again.
    pub fn set_reported_outcomes(&self, outcomes: crate::ReportedOutcomes) {
        *self.shared.reported_outcomes.write() = outcomes;
        if let Some(reader) = self.read(ViewKind::Confirmed) {
            self.shared.visibility.write().push_event(Event::Reordered {
                position: reader.chain().confirmed_length(),
                are_changes_listed: false,
            });
        }
        self.shared.notify_listener();
    }

    /// Replaces the bulletins of later readers and writes, and emits `events`. What they omit must be in the durable view.
    pub fn set_bulletins(&self, bulletins: crate::Bulletins, events: Vec<Event>) {
        *self.shared.bulletins.write() = Arc::new(bulletins);
        if !events.is_empty() {
            let mut visibility = self.shared.visibility.write();
            (events.into_iter()).for_each(|event| visibility.push_event(event));
            drop(visibility);
            self.shared.notify_listener();
        }
    }

    /// Replaces the entries that [`ViewReader::find_detached_operation`] searches.
    pub fn set_detached_slices(&self, slices: Vec<kumo_log::Slice>) {
        *self.shared.detached_slices.write() = slices;
    }

    /// The rules of the view.
    pub fn application(&self) -> &Arc<dyn Application> {
        &self.shared.application
    }

    /// Asks for the view of `target`: its chain, whose checkpoints must be in the history, and its
    /// unconfirmed entries. It replaces any target that the worker has not started on.
    /// The entries of another application's database are never applied, so its view stays unavailable.
    pub fn set_target(&self, target: TailSnapshot) {
        if target.chain().genesis().application != self.application().name() {
            return;
        }
        self.shared.signal_worker(|inbox| {
            inbox.is_target_seen = false;
            inbox.target.replace(target)
        });
    }

    /// Says that the targets and local writes that follow are durable only after sync `sync_number`.
    /// Reads and events omit them until [`finish_sync`](Self::finish_sync) reports it.
    pub fn require_sync(&self, sync_number: u64) {
        self.shared.inbox.lock().sync_number = sync_number;
    }

    /// Says whether the view may lack writes of this node, or what they depend on. No unconfirmed receipt is
    /// guaranteed then.
    pub fn set_guarantees_suspended(&self, is_suspended: bool) {
        self.shared
            .are_guarantees_suspended
            .store(is_suspended, Ordering::SeqCst);
    }

    /// Says that this node may have used what it was granted before `checkpoint_count` in writes that are destroyed.
    /// Call it before the suspension of guarantees ends.
    pub fn set_loss_checkpoint_count(&self, checkpoint_count: u64) {
        (self.shared.loss_checkpoint_count).store(checkpoint_count, Ordering::SeqCst);
    }

    /// Sets the [restrictions](crate::WriterView::restrictions) that a precheck gets.
    pub fn set_restrictions(&self, restrictions: &[crate::Restriction]) {
        *self.shared.restrictions.write() = restrictions.into();
    }

    /// Shows the views that waited for the syncs up to `sync_number`.
    pub fn finish_sync(&self, sync_number: u64) {
        let mut visibility = self.shared.visibility.write();
        let had_pending_view = visibility.has_pending_view();
        let mut replaced = visibility.finish_sync(sync_number);
        let visible = visibility.get_visible();
        drop(visibility);
        let Some(visible) = visible.filter(|_| had_pending_view) else {
            return;
        };
        self.shared.notify_listener();
        replaced.retain(|view| !Arc::ptr_eq(&view.base, &visible.base));
        if !replaced.is_empty() {
            self.shared
                .signal_worker(|inbox| inbox.replaced_views.extend(replaced));
        }
    }

    /// The number of entries of `log` in the view that the next write extends, durable or not.
    pub fn get_published_log_length(&self, log: &LogId) -> Option<u64> {
        Some(self.shared.get_published()?.get_log_length(log))
    }

    /// Says which checkpoints to expect. While there are any, a large reorder of unconfirmed entries waits briefly,
    /// so that most entries are executed only once.
    pub fn set_replication_state(&self, state: ReplicationState) {
        if self.shared.inbox.lock().replication != state {
            self.shared.signal_worker(|inbox| inbox.replication = state);
        }
    }

    /// Says which backlogs the view omits until they are confirmed. With `None`, it shows every entry of its target.
    pub fn set_backlog_filter(&self, filter: Option<BacklogFilter>) {
        if self.shared.inbox.lock().backlog_filter != filter {
            self.shared.signal_worker(|inbox| {
                (inbox.backlog_filter, inbox.is_target_seen) = (filter, false);
            });
        }
    }

    /// Says whether the node is a device with no route to a quorum. A backlog that arrives then waits a moment for a
    /// [filter](Self::set_backlog_filter).
    pub fn set_unrouted(&self, is_unrouted: bool) {
        if self.shared.inbox.lock().is_unrouted != is_unrouted {
            (self.shared).signal_worker(|inbox| inbox.is_unrouted = is_unrouted);
        }
    }

    /// Says how much of each log has been sent to a confirmer. No write would wait for those entries, so they are no backlog.
    pub fn set_uploaded_lengths(&self, lengths: std::collections::BTreeMap<LogId, u64>) {
        self.shared.signal_worker(|inbox| {
            (inbox.uploaded_lengths, inbox.is_target_seen) = (Arc::new(lengths), false);
        });
    }

    /// The newest durable view, or `None` until the worker has reached its first target.
    pub fn read(&self, kind: ViewKind) -> Option<ViewReader> {
        // A bulletin ends after the view that has reached it is visible, so it is read first.
        let bulletins = self.shared.bulletins.read().clone();
        let visible = self.shared.get_visible()?;
        Some(ViewReader::new(self.shared.clone(), visible, kind).with_bulletins(bulletins))
    }

    /// The view that the next write is evaluated on. It may not be durable yet, so no client may see it.
    pub fn read_published(&self, kind: ViewKind) -> Option<ViewReader> {
        let published = self.shared.get_published()?;
        Some(ViewReader::new(self.shared.clone(), published, kind))
    }

    /// Starts entries of the log `header` at `index`. Returns `None` if there is no published view, if it
    /// lacks one of that log's earlier entries, or if applying has stopped at newer rules.
    pub fn begin_write(&self, header: LogHeader, index: u64) -> Option<WriteGuard<'_>> {
        WriteGuard::begin(&self.shared, header, index)
    }

    /// Whether [`begin_write`](Self::begin_write) would block now. It is for tests.
    #[doc(hidden)]
    pub fn is_write_locked(&self) -> bool {
        self.shared.write_lock.is_locked()
    }

    /// A number that changes whenever the published view's rows were replaced, rebuilt or pruned, which may
    /// lose outcomes. It is `None` until there is a published view.
    pub fn get_store_generation(&self) -> Option<u64> {
        Some(self.shared.get_visible()?.base.store_generation)
    }

    /// The worker's counters and conditions.
    pub fn get_status(&self) -> ViewStatus {
        self.shared.status.lock().clone()
    }

    /// The sequence number that the next event will have.
    pub fn next_event_sequence(&self) -> u64 {
        self.shared.visibility.read().next_event_sequence()
    }

    /// Up to `limit` events from `sequence` on.
    pub fn read_events(&self, sequence: u64, limit: usize) -> EventPage {
        self.shared.visibility.read().read_events(sequence, limit)
    }

    /// Sets the function that is called when a view becomes visible, on the thread that caused it, and when
    /// `needs_snapshot` becomes true. It must not block. Only the first call has an effect.
    pub fn set_listener(&self, listener: impl Fn() + Send + Sync + 'static) {
        let _ = self.shared.listener.set(Box::new(listener));
    }

    /// Sets who gets the confirmed view at chosen checkpoints. Only the first call has an effect.
    pub fn set_observer(&self, observer: impl CheckpointObserver) {
        let _ = self.shared.observer.set(Box::new(observer));
    }

    /// Replaces the confirmed rows, atomically. The published view stays until a target reaches the
    /// snapshot's checkpoint count.
    pub fn install_snapshot(&self, import: SnapshotImport) {
        self.shared.push_command(Command::InstallSnapshot(import));
    }

    /// Like [`Self::install_snapshot`], but changes only the rows of a step.
    pub fn install_step(&self, import: StepImport) {
        self.shared.push_command(Command::InstallStep(import));
    }

    /// Has the worker pass its confirmed rows to `handle_capture`, after the earlier commands, and then notify its listener.
    pub fn capture_confirmed(
        &self,
        handle_capture: impl FnOnce(ConfirmedCapture) + Send + 'static,
    ) {
        (self.shared).push_command(Command::Capture(Box::new(handle_capture)));
    }

    /// Says whether the worker records the changes between the captures of its observer.
    pub fn set_recording(&self, is_enabled: bool) {
        self.shared.recordings.lock().is_enabled = is_enabled;
    }

    /// Makes the worker keep [execution traces](crate::ExecutionTrace), and releases those before position `start`. With
    /// `None`, it keeps none.
    pub fn set_trace_start(&self, start: Option<u64>) {
        self.shared.traces.lock().set_start(start);
    }

    /// Passes the recorded changes, which are consecutive, to `take_changes`, and the checkpoint count at which the
    /// recording in progress starts.
    pub fn access_recordings<T>(
        &self,
        take_changes: impl FnOnce(&mut VecDeque<ViewChanges>, Option<u64>) -> T,
    ) -> T {
        let recordings = &mut *self.shared.recordings.lock();
        take_changes(&mut recordings.finished, recordings.open_count)
    }

    /// Says that the chain can fast-forward to `checkpoint_count`. A store that is ahead of the target, and not of
    /// that, is kept: an earlier process may have installed a snapshot, and died before its chain followed.
    pub fn set_snapshot_count(&self, checkpoint_count: u64) {
        self.shared.inbox.lock().snapshot_count = checkpoint_count;
    }

    /// Says whether a clean shutdown leaves the store where it is, so that the next process can capture the rows from there on.
    pub fn set_final_flush_skipped(&self, is_skipped: bool) {
        self.shared.inbox.lock().is_final_flush_skipped = is_skipped;
    }

    /// Writes `part` of a snapshot ahead of [`Self::install_snapshot`], which is then quick. The view does not
    /// change. `None` discards the parts so far.
    pub fn stage_snapshot(&self, part: Option<SnapshotPart>) {
        self.shared.push_command(Command::StageSnapshot(part));
    }

    /// Computes the confirmed view and every outcome again from the first checkpoint. The published view
    /// stays until that has caught up.
    pub fn replay_history(&self) {
        self.shared.push_command(Command::ReplayHistory);
    }

    /// Executes the unconfirmed entries again, now and later with `revocation`.
    pub fn set_revocation(&self, revocation: Option<Arc<Revocation>>) {
        (self.shared.has_revocation).store(revocation.is_some(), Ordering::SeqCst);
        self.shared.push_command(Command::SetRevocation(revocation));
    }

    /// Sets the legacy rows of the checkpoints that the worker has yet to apply.
    pub fn set_legacy_input(&self, input: LegacyInput) {
        self.shared.inbox.lock().legacy_input = input;
    }

    /// Whether a snapshot at `checkpoint_count` may have legacy rows that have not affected any outcome yet.
    pub fn may_have_legacy_rows(&self, checkpoint_count: u64) -> bool {
        self.shared.may_have_legacy_rows(checkpoint_count)
    }

    /// Stores the `outcomes` of consecutive confirmed entries from `first` on, which a snapshot skipped.
    pub fn import_outcomes(&self, first: EntryId, outcomes: Vec<ConfirmedOutcome>) {
        self.shared
            .push_command(Command::ImportOutcomes(first, outcomes));
    }

    /// Deletes the outcomes of confirmed entries before `position`, except those that `kept_writer` wrote.
    /// It scans every stored outcome.
    pub fn prune_outcomes(&self, position: u64, kept_writer: PublicKey) {
        self.shared
            .push_command(Command::PruneOutcomes(position, kept_writer));
    }

    /// Blocks the worker's thread until it has a new target or command, [`wake_worker`](Self::wake_worker)
    /// is called, or `timeout` passes.
    pub fn wait_for_work(&self, timeout: Option<Duration>) {
        let mut inbox = self.shared.inbox.lock();
        match timeout {
            _ if inbox.is_signaled => {}
            Some(timeout) => drop(self.shared.work_signal.wait_for(&mut inbox, timeout)),
            None => self.shared.work_signal.wait(&mut inbox),
        }
        inbox.is_signaled = false;
    }

    /// Makes the current or the next [`wait_for_work`](Self::wait_for_work) return.
    pub fn wake_worker(&self) {
        self.shared.signal_worker(|_| ());
    }
}
