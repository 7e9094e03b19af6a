//! The thread that verifies this node's clock, indexes a confirmer's history, and runs the leader's [`Reconciler`].

use std::error::Error;

use std::sync::Arc;
use std::time::Duration;

use kumo_chain::Role;
use kumo_clock::{Timestamp, WriterClock};
use kumo_log::{EntryId, PublicKey};
use kumo_replica::{Reply, Request, RequestError};
use kumo_view::{ConfirmedHistory, HubClocks, Reconciler, ViewKind, ViewReader, Writer};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use super::clock_sampler::{run_sampler, sample_other_hubs};
use super::indexer::{run_indexer, truncate_index, update_index};
use super::{LocalWork, Priority, RunState, Runtime, Shared, spawn_thread};
use crate::recovery::UnmergedWrites;
use crate::{DataDirectory, NodeError, SetupError, is_confirmed};

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// After observing new entries, the thread sleeps this many times as long as that took.
const IDLE_RATIO: u32 = 4;
/// Each write waits for the confirmation of the last, so other writes queue behind few bytes on a slow link.
const WRITE_BYTES: usize = 128 << 10;
/// The pause after a failure. The next attempt reads the whole view again.
const RETRY_INTERVAL: Duration = Duration::from_secs(30);
/// While the leader lacks the writer role, each confirmer with that role waits this much longer than the one before it.
const RANK_DELAY: Duration = Duration::from_secs(10);

pub(super) fn start_thread(
    runtime: &Runtime,
    directory: &DataDirectory,
    key: PublicKey,
    site: Option<String>,
) -> Result<(), SetupError> {
    let client = BackgroundClient {
        shared: Arc::clone(&runtime.shared),
        key,
        site,
        directory: directory.clone(),
    };
    if let Err(error) = truncate_index(&client) {
        tracing::warn!(%error, "cannot delete the index of entries that history lacks");
    }
    let thread = spawn_thread(
        &runtime.shared,
        "kumo-reconcile",
        Priority::Background,
        || client.run(),
    )?;
    runtime.resources.lock().threads.push(thread);
    Ok(())
}

/// Sends requests to the replica, without keeping the node alive as a [`Node`](crate::Node) would.
pub(super) struct BackgroundClient {
    pub shared: Arc<Shared>,
    pub key: PublicKey,
    pub site: Option<String>,
    pub directory: DataDirectory,
}

impl BackgroundClient {
    /// Runs until the node stops.
    fn run(self) {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_time()
            .build();
        let (mut run_state, client) = (self.shared.run_state.subscribe(), Arc::new(self));
        runtime
            .expect("a runtime without I/O opens no file")
            .block_on(async {
                tokio::select! {
                    _ = run_state.wait_for(|state| *state != RunState::Running) => {}
                    () = run_sampler(&client) => {}
                    () = run_reconcilers(&client) => {}
                    () = run_indexer(&client) => {}
                    () = super::local_index::run_local_indexer(&client) => {}
                }
            });
        client.shared.clock.save_file();
    }

    pub async fn send_request(&self, request: Request) -> Result<Reply, NodeError> {
        let (sender, receiver) = oneshot::channel();
        self.shared
            .inbox
            .push_local(LocalWork::Request(request, sender));
        let result = receiver.await.map_err(|_| NodeError::Stopped)?;
        Ok(result.map_err(|failure| failure.error)?)
    }

    /// Returns the id of the last entry.
    pub async fn save_operations(&self, operations: Vec<Vec<u8>>) -> Result<EntryId, NodeError> {
        UnmergedWrites::read_file(&self.directory).check_merged(&self.shared.view)?;
        let request = Request::Write {
            operations,
            precheck: true,
            idempotency: None,
        };
        match self.send_request(request).await? {
            Reply::Written {
                first, entry_count, ..
            } => Ok(EntryId {
                index: first.index + entry_count - 1,
                ..first
            }),
            _ => unreachable!("the reply to a write names its entries"),
        }
    }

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
            delay: RANK_DELAY * rank as u32,
        })
    }
}

async fn run_reconcilers(client: &Arc<BackgroundClient>) {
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
        if let Some((reconciler, rules_version)) = reconciler
            && let Err(error) = drive_reconciler(client, reconciler, rules_version).await
            && !client.shared.is_stopped()
        {
            tracing::warn!(
                "cannot reconcile the view, and tries again in {RETRY_INTERVAL:?}: {error}"
            );
            sleep(RETRY_INTERVAL).await;
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// Runs `reconciler` for as long as this node must reconcile under `rules_version`.
async fn drive_reconciler(
    client: &Arc<BackgroundClient>,
    mut reconciler: Box<dyn Reconciler>,
    rules_version: u32,
) -> Result<(), Box<dyn Error>> {
    let (clock, mut changes) = (&client.shared.clock, client.shared.changes.subscribe());
    let open_history = || {
        client
            .open_history()
            .filter(|history| history.writer.rules_version == rules_version)
    };
    while let Some(stored) = open_history() {
        let history = ConfirmedHistory {
            rows: &stored.reader,
            order: &stored.reader,
            writer: &stored.writer,
            data_directory: &client.directory.data_path(),
        };
        let now = clock.read_monotonic();
        let due_at = reconciler.observe_history(&history, now)?;
        let idle_duration = POLL_INTERVAL.max(IDLE_RATIO * (clock.read_monotonic() - now));
        let mut operations = Vec::new();
        if due_at.is_some_and(|due_at| due_at + stored.delay <= now) {
            sample_other_hubs(client).await;
            update_index(client, &stored.reader).await;
            operations = reconciler.plan_operations(&history, &read_hub_clocks(client), now)?;
            let (operation_count, duration) = (operations.len(), clock.read_monotonic() - now);
            tracing::info!(operation_count, ?duration, "planned a reconciliation");
        }
        drop(stored);
        super::allocator::release_thread_memory();
        for operations in group_operations(operations) {
            let Some(id) = client.save_accepted_operations(operations).await? else {
                continue;
            };
            while open_history().is_some_and(|history| !is_confirmed(&history.reader, id)) {
                // The loss of the leadership publishes no view.
                let _ = timeout(POLL_INTERVAL, changes.changed()).await;
            }
        }
        sleep(idle_duration).await;
    }
    Ok(())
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
    /// The time that confirmers of a lower rank get to reconcile a row first.
    delay: Duration,
}
