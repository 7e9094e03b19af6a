//! The threads of a running node.
//!
//! | Thread | Work |
//! | --- | --- |
//! | the caller's tokio runtime | sockets, and the [`Node`](crate::Node) methods |
//! | `kumo-core` | the replica: ordering, replication, confirmation, local writes |
//! | `kumo-sync` | `fdatasync`, so that the core never waits for the disk |
//! | `kumo-compute` | verifies large batches and encodes large packs; started on demand |
//! | `kumo-bulk` | decodes backlogs, and encodes what peers download; started on demand |
//! | `kumo-view` | applies entries, at a low priority |
//! | `kumo-job` | the replica's background jobs, at the lowest priority |
//! | `kumo-index` | samples the hubs' clocks, and indexes history, at the lowest priority |
//! | `kumo-reconcile` | on the leader, runs the reconciler and indexes new entries for it, at a low priority |

pub(crate) mod allocator;
mod background;
mod clock;
mod clock_sampler;
mod compute_pool;
mod core_thread;
mod disk_watchdog;
mod inbox;
mod indexer;
mod local_index;
mod merge_pacing;
mod peer_queue;
mod priority;
mod reconciliation;
mod scrub;
mod startup;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::thread::{self, JoinHandle};

use kumo_store::HistoryReader;
use kumo_transport::Transport;
use kumo_view::ViewHandle;
use parking_lot::Mutex;
use tokio::sync::watch;

use self::clock::Clock;
use self::disk_watchdog::{CallCounter, DiskState};
use self::inbox::Inbox;
pub(crate) use self::inbox::{LocalWork, RequestFailure};
use self::priority::Priority;
pub(crate) use self::startup::start_runtime;
use crate::SetupError;

/// Whether a node is running.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum RunState {
    Running,
    /// With the cause, if the node stopped by itself.
    Stopped(Option<String>),
}

/// What the threads and the handle share.
pub(crate) struct Shared {
    pub inbox: Inbox,
    pub clock: Clock,
    pub demands: crate::budget::DemandCounts,
    pub hub_route: watch::Sender<kumo_replica::HubRoute>,
    pub local_index: local_index::LocalIndexProgress,
    /// See [`Node::get_reconciled_length`](crate::Node::get_reconciled_length).
    pub reconciled_length: Mutex<Option<u64>>,
    pub core_calls: CallCounter,
    pub sync_calls: CallCounter,
    pub disk_state: DiskState,
    pub view: ViewHandle,
    pub history: HistoryReader,
    /// Whether the replica allows reads of the published view.
    pub is_readable: AtomicBool,
    /// See [`Node::is_loading`](crate::Node::is_loading), which also ends with `is_readable`.
    pub is_loading: AtomicBool,
    /// Whether damage has stopped the storage, or a scrub has found some.
    pub needs_restart: watch::Sender<bool>,
    /// Signals each published view, and each change of `is_readable` or `run_state`.
    pub changes: watch::Sender<()>,
    pub run_state: watch::Sender<RunState>,
}

impl Shared {
    /// Tells every thread to stop. The first `failure` is kept.
    pub fn stop(&self, failure: Option<String>) {
        self.run_state.send_modify(|state| {
            if !matches!(state, RunState::Stopped(Some(_))) {
                *state = RunState::Stopped(failure);
            }
        });
        self.inbox.close();
        self.view.wake_worker();
        self.changes.send_replace(());
    }

    pub fn is_stopped(&self) -> bool {
        *self.run_state.borrow() != RunState::Running
    }
}

/// Owns a node's threads and file locks. Dropping it stops the node.
pub(crate) struct Runtime {
    pub shared: Arc<Shared>,
    pub transport: Transport,
    resources: Mutex<Resources>,
}

#[derive(Default)]
struct Resources {
    threads: Vec<JoinHandle<()>>,
    locks: Vec<kumo_platform::PathLock>,
}

impl Runtime {
    /// Stops the node, waits until its state is on disk, and releases its directory.
    pub fn shutdown(&self) {
        self.shared.stop(None);
        self.transport.shutdown();
        let mut resources = self.resources.lock();
        for thread in resources.threads.drain(..) {
            // A panic has already been recorded as the node's failure.
            let _ = thread.join();
        }
        resources.locks.clear();
    }
}

impl Drop for Runtime {
    fn drop(&mut self) {
        self.shutdown();
    }
}

/// Starts a thread whose panic stops the whole node.
fn spawn_thread(
    shared: &Arc<Shared>,
    name: &'static str,
    priority: Priority,
    body: impl FnOnce() + Send + 'static,
) -> Result<JoinHandle<()>, SetupError> {
    let shared = Arc::clone(shared);
    let run = move || {
        priority.apply_to_current_thread();
        if std::panic::catch_unwind(std::panic::AssertUnwindSafe(body)).is_err() {
            shared.stop(Some(format!("thread {name} panicked")));
        }
    };
    thread::Builder::new()
        .name(name.to_owned())
        .spawn(run)
        .map_err(|cause| SetupError::Thread { name, cause })
}
