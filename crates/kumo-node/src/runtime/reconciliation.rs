//! Runs the leader's [`Reconciler`], and saves its operations.

use std::collections::VecDeque;
use std::error::Error;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use kumo_chain::Role;
use kumo_clock::{Timestamp, WriterClock};
use kumo_log::{EntryId, PublicKey};
use kumo_replica::RequestError;
use kumo_view::{
    ConfirmedHistory, HistoryThreads, HubClocks, MIN_BACKLOG_ENTRIES, Reconciler, ViewKind,
    ViewReader, Writer,
};
use tokio::sync::mpsc;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use super::background::{BackgroundClient, BacklogStatus};
use super::clock_sampler::sample_other_hubs;
use super::indexer::Indexer;
use super::merge_pacing::{ObservationPacer, POLL_INTERVAL};
use crate::{NodeError, is_confirmed};

/// The size of one write. The core thread prechecks it at once.
const WRITE_BYTES: usize = 128 << 10;
/// The writes that may await their confirmation. Other writes queue behind them, and a slow link needs about a tenth of
/// their bytes.
const MAX_UNCONFIRMED_WRITES: usize = 24;
/// The most threads of one plan.
const MAX_THREAD_COUNT: usize = 4;
/// The pause after a failure. The next attempt reads the whole view again.
const RETRY_INTERVAL: Duration = Duration::from_secs(30);
/// While the leader lacks the writer role, each confirmer with that role waits this much longer than the one before it.
const RANK_DELAY: Duration = Duration::from_secs(10);
/// During a merge, the other hubs' clocks are sampled at this interval, so that the plan at its end need not wait for that.
const SAMPLING_INTERVAL: Duration = Duration::from_secs(5);

impl BackgroundClient {
    /// Saves those of `operations` that the precheck accepts, and returns the id of the last entry, if there is one.
    async fn save_accepted_operations(
        &self,
        mut operations: Vec<Vec<u8>>,
    ) -> Result<Option<EntryId>, NodeError> {
        while !operations.is_empty() {
            match self.save_operations(operations.clone()).await {
                Err(NodeError::Request(error @ RequestError::Rejected { index, .. })) => {
                    tracing::warn!(%error, "omitted an operation of a reconciliation");
                    operations.remove(index);
                }
                result => return result.map(Some),
            }
        }
        Ok(None)
    }

    /// Saves the operations of `receiver` in writes of about [`WRITE_BYTES`]. Passes the last id of each to
    /// `saved_ids`, and returns the number of operations.
    async fn save_planned_operations(
        &self,
        mut receiver: mpsc::UnboundedReceiver<Vec<Vec<u8>>>,
        saved_ids: mpsc::UnboundedSender<EntryId>,
        rules_version: u32,
    ) -> Result<usize, NodeError> {
        let (mut last_ids, mut operation_count) = (VecDeque::new(), 0);
        while let Some(mut operations) = receiver.recv().await {
            operations.extend(std::iter::from_fn(|| receiver.try_recv().ok()).flatten());
            operation_count += operations.len();
            for operations in group_operations(operations) {
                let is_full = last_ids.len() == MAX_UNCONFIRMED_WRITES;
                if let Some(id) = last_ids.pop_front_if(|_| is_full) {
                    self.wait_for_confirmation(id, rules_version).await;
                }
                if let Some(id) = self.save_accepted_operations(operations).await? {
                    last_ids.push_back(id);
                    // The receiver ends earlier only with the node.
                    let _ = saved_ids.send(id);
                }
            }
        }
        Ok(operation_count)
    }

    /// Indexes the writes that end at `saved_ids` as they are confirmed, since the next plan needs them. Returns once all are.
    async fn index_saved_operations(
        &self,
        mut saved_ids: mpsc::UnboundedReceiver<EntryId>,
        indexer: &mut Indexer,
        rules_version: u32,
    ) {
        let mut indexed: Option<ViewReader> = None;
        while let Some(id) = saved_ids.recv().await {
            if (indexed.as_ref()).is_some_and(|reader| is_confirmed(reader, id)) {
                continue;
            }
            self.wait_for_confirmation(id, rules_version).await;
            indexed = (self.open_history_under(rules_version)).map(|history| history.reader);
            if let Some(reader) = &indexed {
                indexer.run_step(self, reader);
            }
        }
    }

    /// Also returns once this node must no longer reconcile under `rules_version`.
    async fn wait_for_confirmation(&self, id: EntryId, rules_version: u32) {
        let mut changes = self.shared.changes.subscribe();
        while (self.open_history_under(rules_version))
            .is_some_and(|history| !is_confirmed(&history.reader, id))
        {
            // The loss of the leadership publishes no view.
            let _ = timeout(POLL_INTERVAL, changes.changed()).await;
        }
    }

    fn open_history_under(&self, rules_version: u32) -> Option<StoredHistory> {
        (self.open_history()).filter(|history| history.writer.rules_version == rules_version)
    }

    /// Returns the confirmed history if this node must reconcile. That is the job of the leader or, if the leader
    /// lacks the writer role, of every confirmer that has it, since any of them may be down.
    fn open_history(&self) -> Option<StoredHistory> {
        let leader = self.shared.hub_route.borrow().leader?;
        let reader = self.shared.view.read(ViewKind::Confirmed)?;
        let chain = reader.chain();
        let is_writer = |key: &&PublicKey| chain.membership().get_roles(key).contains(Role::Writer);
        let rank = match is_writer(&&leader) {
            true => (leader == self.key).then_some(0),
            false => {
                (chain.confirmers().keys.iter().filter(is_writer)).position(|key| *key == self.key)
            }
        }?;
        let writer = Writer::from_chain(chain, self.key, chain.checkpoint_count());
        writer.is_confirmer.then(|| StoredHistory {
            reader,
            writer,
            data_directory: self.directory.data_path(),
            pending_entry_count: 0,
            delay: RANK_DELAY * rank as u32,
            operation_sender: None,
        })
    }
}

pub(super) async fn run_reconcilers(client: &Arc<BackgroundClient>) {
    let mut routes = client.shared.hub_route.subscribe();
    while routes
        .wait_for(|route| route.confirmer_epoch.and(route.leader).is_some())
        .await
        .is_ok()
    {
        let reconciler = client.open_history().and_then(|history| {
            let rules_version = history.writer.rules_version;
            Some((
                history
                    .reader
                    .application()
                    .create_reconciler(rules_version)?,
                rules_version,
            ))
        });
        if let Some((reconciler, rules_version)) = reconciler {
            client.is_reconciling.store(true, Ordering::Relaxed);
            let result = Driver::new(client, reconciler, rules_version).run().await;
            client.is_reconciling.store(false, Ordering::Relaxed);
            client.shared.reconciled_length.lock().take();
            if let Err(error) = result
                && !client.shared.is_stopped()
            {
                tracing::warn!(
                    "cannot reconcile the view, and tries again in {RETRY_INTERVAL:?}: {error}"
                );
                sleep(RETRY_INTERVAL).await;
            }
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// Runs one reconciler for as long as this node must reconcile under one version of the rules.
struct Driver<'a> {
    client: &'a Arc<BackgroundClient>,
    reconciler: Box<dyn Reconciler>,
    rules_version: u32,
    pacer: ObservationPacer,
    indexer: Indexer,
    /// The last sampling of the other hubs' clocks: when it started, and its task.
    sampling: Option<(Duration, JoinHandle<bool>)>,
    /// When the last sampling that has ended had started.
    sampled_at: Option<Duration>,
}

impl<'a> Driver<'a> {
    fn new(
        client: &'a Arc<BackgroundClient>,
        reconciler: Box<dyn Reconciler>,
        rules_version: u32,
    ) -> Self {
        Self {
            client,
            reconciler,
            rules_version,
            pacer: ObservationPacer::default(),
            indexer: Indexer::new(true),
            sampling: None,
            sampled_at: None,
        }
    }

    fn open_history(&self) -> Option<StoredHistory> {
        self.client.open_history_under(self.rules_version)
    }

    fn read_time(&self) -> Duration {
        self.client.shared.clock.read_monotonic()
    }

    async fn run(mut self) -> Result<(), Box<dyn Error>> {
        let (mut status, mut observed, mut due_at) = (BacklogStatus::default(), None, None);
        while let Some(mut stored) = self.open_history() {
            let length = stored.reader.length();
            if observed != Some((length, false)) {
                status = self.client.fetch_backlog_status().await?;
            }
            let (now, pending_count) = (self.read_time(), status.count_pending(length));
            stored.pending_entry_count = pending_count;
            let state = Some((length, pending_count >= MIN_BACKLOG_ENTRIES));
            let is_due = |due_at: Option<Duration>| {
                due_at.is_some_and(|due_at| due_at + stored.delay <= now)
            };
            if (self.pacer.poll(now, pending_count) && state != observed) || is_due(due_at) {
                (observed, due_at) = (
                    state,
                    self.reconciler.observe_history(&stored.borrow(), now)?,
                );
                self.pacer
                    .record_observation(now, self.read_time(), pending_count);
                if due_at.is_none() {
                    *self.client.shared.reconciled_length.lock() = Some(length);
                }
            }
            if is_due(due_at) {
                (observed, due_at) = (None, None);
                if self.reconcile_rows(stored, now).await? > 0 {
                    continue;
                }
            } else {
                if due_at.is_some() && self.pacer.is_near_merge(now) {
                    self.sample_in_advance(now);
                }
                let has_indexed =
                    self.indexer
                        .run_due_step(self.client, &stored.reader, pending_count);
                drop(stored);
                if has_indexed {
                    tokio::task::yield_now().await;
                    continue;
                }
            }
            super::allocator::release_thread_memory();
            sleep(self.pacer.get_poll_interval(now)).await;
        }
        Ok(())
    }

    /// Starts to sample the other hubs' clocks, unless that is in progress or recent.
    fn sample_in_advance(&mut self, now: Duration) {
        if let Some((started_at, task)) = &self.sampling {
            if !task.is_finished() {
                return;
            }
            self.sampled_at = self.sampled_at.max(Some(*started_at));
            if now < *started_at + SAMPLING_INTERVAL {
                return;
            }
        }
        let client = Arc::clone(self.client);
        self.sampling = Some((
            now,
            tokio::spawn(async move { sample_other_hubs(&client).await }),
        ));
    }

    /// Plans from `stored`, the history of the last observation, which was at `now`. Two other threads save and index the operations
    /// meanwhile. Returns their number once they are confirmed, so that the next observation sees their effects.
    async fn reconcile_rows(
        &mut self,
        mut stored: StoredHistory,
        now: Duration,
    ) -> Result<usize, Box<dyn Error>> {
        let has_recent_samples =
            (self.sampled_at).is_some_and(|time| now < time + 3 * SAMPLING_INTERVAL);
        if !(has_recent_samples && self.pacer.is_near_merge(now)) {
            sample_other_hubs(self.client).await;
            self.sampled_at = Some(now);
        }
        while self.indexer.run_step(self.client, &stored.reader) {
            tokio::task::yield_now().await;
        }
        let (preparation, pending_count) = (self.read_time() - now, stored.pending_entry_count);
        let (client, rules_version) = (self.client, self.rules_version);
        let (sender, receiver) = mpsc::unbounded_channel();
        stored.operation_sender = Some(sender);
        let (duration, operation_count) = std::thread::scope(|scope| {
            let (id_sender, saved_ids) = mpsc::unbounded_channel();
            let save = client.save_planned_operations(receiver, id_sender, rules_version);
            let index = client.index_saved_operations(saved_ids, &mut self.indexer, rules_version);
            let create_builder = || std::thread::Builder::new().name("kumo-plan".to_owned());
            create_builder().spawn_scoped(scope, || client.run_until_stopped(index))?;
            let saver = create_builder().spawn_scoped(scope, || client.run_until_stopped(save))?;
            let clocks = read_hub_clocks(client);
            let result = (self.reconciler).plan_operations(&stored.borrow(), &clocks, now);
            let result = result.map(|mut operations| stored.save_early(&mut operations));
            let duration = client.shared.clock.read_monotonic() - now;
            drop(stored);
            let saved = saver.join().expect("the saving thread does not panic");
            result?;
            Ok::<_, Box<dyn Error>>((duration, saved.ok_or(NodeError::Stopped)??))
        })?;
        tracing::info!(
            operation_count,
            ?duration,
            ?preparation,
            pending_count,
            "planned a reconciliation"
        );
        Ok(operation_count)
    }
}

/// Divides `operations` into writes of about [`WRITE_BYTES`].
fn group_operations(operations: Vec<Vec<u8>>) -> impl Iterator<Item = Vec<Vec<u8>>> {
    let mut operations = operations.into_iter();
    std::iter::from_fn(move || {
        let (mut group, mut byte_count) = (Vec::new(), 0);
        while byte_count < WRITE_BYTES
            && let Some(operation) = operations.next()
        {
            byte_count += operation.len();
            group.push(operation);
        }
        (!group.is_empty()).then_some(group)
    })
}

fn read_hub_clocks(client: &BackgroundClient) -> HubClocks {
    let (timestamp_ms, state) = client.shared.clock.read_system_clocks();
    let clock = WriterClock {
        writer: client.key,
        clock: state.reading.clock,
    };
    HubClocks {
        samples: client
            .shared
            .clock
            .with_tracker(|tracker| tracker.hub_samples().clone()),
        now: Timestamp {
            clock,
            timestamp_ms,
        },
    }
}

struct StoredHistory {
    reader: ViewReader,
    writer: Writer,
    data_directory: PathBuf,
    pending_entry_count: u64,
    /// The time that confirmers of a lower rank get to reconcile a row first.
    delay: Duration,
    /// During a plan, leads to the thread that saves its operations.
    operation_sender: Option<mpsc::UnboundedSender<Vec<Vec<u8>>>>,
}

impl StoredHistory {
    fn borrow(&self) -> ConfirmedHistory<'_> {
        ConfirmedHistory {
            rows: &self.reader,
            order: &self.reader,
            writer: &self.writer,
            data_directory: &self.data_directory,
            pending_entry_count: self.pending_entry_count,
            threads: Some(self),
        }
    }
}

impl HistoryThreads for StoredHistory {
    fn save_early(&self, operations: &mut Vec<Vec<u8>>) {
        if let Some(sender) = (self.operation_sender.as_ref()).filter(|_| !operations.is_empty()) {
            // That thread reports why it has ended.
            let _ = sender.send(std::mem::take(operations));
        }
    }

    fn run_on_each(&self, job: &(dyn Fn(&ConfirmedHistory<'_>) + Sync)) {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        std::thread::scope(|scope| {
            for _ in 1..core_count.min(MAX_THREAD_COUNT) {
                let builder = std::thread::Builder::new().name("kumo-plan".to_owned());
                // It inherits this thread's priority.
                if let Err(error) = builder.spawn_scoped(scope, || job(&self.borrow())) {
                    tracing::warn!(%error, "planning a reconciliation with fewer threads");
                }
            }
            job(&self.borrow());
        });
    }
}
