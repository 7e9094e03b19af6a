//! The threads that verify this node's clock, index its history, and reconcile it on the leader.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use kumo_log::{EntryId, PublicKey};
use kumo_replica::{Reply, Request};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::clock_sampler::run_sampler;
use super::indexer::{run_compactor, run_indexer, truncate_index};
use super::local_index::run_local_indexer;
use super::reconciliation::run_reconcilers;
use super::{LocalWork, Priority, RunState, Runtime, Shared, spawn_thread};
use crate::recovery::UnmergedWrites;
use crate::{DataDirectory, NodeError, SetupError};

pub(super) fn start_threads(
    runtime: &Runtime,
    directory: &DataDirectory,
    key: PublicKey,
    site: Option<String>,
) -> Result<(), SetupError> {
    let client = Arc::new(BackgroundClient {
        shared: Arc::clone(&runtime.shared),
        key,
        site,
        directory: directory.clone(),
        is_reconciling: false.into(),
        index_lock: Mutex::new(()),
    });
    if let Err(error) = truncate_index(&client) {
        tracing::warn!(%error, "cannot delete the index of entries that history lacks");
    }
    let index_client = Arc::clone(&client);
    let run_index = move || {
        let client = &index_client;
        client.run_until_stopped(async {
            tokio::select! {
                () = run_sampler(client) => {}
                () = run_indexer(client) => {}
                () = run_local_indexer(client) => {}
            }
        });
        client.shared.clock.save_file();
    };
    let thread = spawn_thread(
        &runtime.shared,
        "kumo-index",
        Priority::Background,
        run_index,
    )?;
    runtime.resources.lock().threads.push(thread);
    let compaction_client = Arc::clone(&client);
    let run_compaction =
        move || _ = compaction_client.run_until_stopped(run_compactor(&compaction_client));
    let thread = spawn_thread(
        &runtime.shared,
        "kumo-compact",
        Priority::Background,
        run_compaction,
    )?;
    runtime.resources.lock().threads.push(thread);
    let run_reconcile = move || _ = client.run_until_stopped(run_reconcilers(&client));
    let thread = spawn_thread(
        &runtime.shared,
        "kumo-reconcile",
        Priority::View,
        run_reconcile,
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
    /// Set while the reconciler's thread extends the index, so that it does not wait for one of a lower priority.
    pub is_reconciling: AtomicBool,
    /// Held while a thread extends the index.
    pub index_lock: Mutex<()>,
}

/// How far a confirmer is from having confirmed all that it knows of.
#[derive(Clone, Copy, Default)]
pub(super) struct BacklogStatus {
    chain_length: u64,
    unconfirmed_count: u64,
}

impl BacklogStatus {
    /// Returns the entries that a confirmed view of `length` lacks.
    pub fn count_pending(self, length: u64) -> u64 {
        (self.unconfirmed_count).saturating_add(self.chain_length.saturating_sub(length))
    }
}

impl BackgroundClient {
    /// Runs `task` on this thread. Returns `None` if the node stops first.
    pub fn run_until_stopped<T>(&self, task: impl Future<Output = T>) -> Option<T> {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_time()
            .build();
        let mut run_state = self.shared.run_state.subscribe();
        runtime
            .expect("a runtime without I/O opens no file")
            .block_on(async {
                tokio::select! {
                    _ = run_state.wait_for(|state| *state != RunState::Running) => None,
                    output = task => Some(output),
                }
            })
    }

    pub async fn fetch_backlog_status(&self) -> Result<BacklogStatus, NodeError> {
        match self.send_request(Request::GetStatus).await? {
            Reply::Status(status) => Ok(BacklogStatus {
                chain_length: status.chain_length,
                unconfirmed_count: status.fleet_backlog_count,
            }),
            _ => unreachable!("the reply to `GetStatus` is the status"),
        }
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
}
