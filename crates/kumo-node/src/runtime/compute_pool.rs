//! The threads that do the replica's large computations.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread::JoinHandle;

use crossbeam_channel::{Receiver, Sender};

use super::allocator::iter_jobs;
use super::inbox::LocalWork;
use super::{Priority, Shared, spawn_thread};

/// The core thread inserts and orders entries about this many times faster than one thread verifies and
/// packs them.
const MAX_URGENT_THREAD_COUNT: usize = 4;

type Work = Box<dyn FnOnce() -> LocalWork + Send>;

/// A pool for each priority. On a shared machine, the devices that complete packs would otherwise delay
/// the hubs that confirm the next ones.
pub(super) struct ComputePools {
    /// For work that confirmation or other nodes wait for.
    pub urgent: ComputePool,
    /// For the camps' backlogs and downloads, which votes must not wait for.
    pub bulk: ComputePool,
    /// For work that only the view waits for.
    pub view: ComputePool,
}

impl ComputePools {
    pub fn new(shared: &Arc<Shared>) -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let urgent_count = core_count.min(MAX_URGENT_THREAD_COUNT);
        Self {
            urgent: ComputePool::new(shared, Priority::Normal, urgent_count),
            bulk: ComputePool::new(shared, Priority::Bulk, urgent_count),
            view: ComputePool::new(shared, Priority::View, 1),
        }
    }

    /// Waits for the work that is running. The node must have been stopped.
    pub fn join_threads(self) {
        for pool in [self.urgent, self.bulk, self.view] {
            drop(pool.sender);
            // A panic has already been recorded as the node's failure.
            pool.threads
                .into_iter()
                .for_each(|thread| drop(thread.join()));
        }
    }
}

/// Starts a thread only when every other is busy, so a node without large messages has none.
pub(super) struct ComputePool {
    shared: Arc<Shared>,
    sender: Sender<Work>,
    receiver: Receiver<Work>,
    unfinished_count: Arc<AtomicUsize>,
    threads: Vec<JoinHandle<()>>,
    priority: Priority,
    max_thread_count: usize,
}

impl ComputePool {
    fn new(shared: &Arc<Shared>, priority: Priority, max_thread_count: usize) -> Self {
        let (sender, receiver) = crossbeam_channel::unbounded();
        Self {
            shared: Arc::clone(shared),
            sender,
            receiver,
            unfinished_count: Arc::default(),
            threads: Vec::new(),
            priority,
            max_thread_count,
        }
    }

    /// Runs `work` after earlier work has started, and passes its result to the core thread.
    pub fn submit_work(&mut self, work: impl FnOnce() -> LocalWork + Send + 'static) {
        let unfinished_count = self.unfinished_count.fetch_add(1, Ordering::Relaxed) + 1;
        if self.threads.len() < unfinished_count.min(self.max_thread_count) {
            self.start_thread();
        }
        if self.threads.is_empty() {
            self.unfinished_count.fetch_sub(1, Ordering::Relaxed);
            return self.shared.inbox.push_local(work());
        }
        // The pool holds a receiver, so the channel is open.
        let _ = self.sender.send(Box::new(work));
    }

    fn start_thread(&mut self) {
        let (shared, receiver) = (Arc::clone(&self.shared), self.receiver.clone());
        let unfinished_count = Arc::clone(&self.unfinished_count);
        let run_work = move || {
            for work in iter_jobs(receiver).take_while(|_| !shared.is_stopped()) {
                let result = work();
                unfinished_count.fetch_sub(1, Ordering::Relaxed);
                shared.inbox.push_local(result);
            }
        };
        let name = match self.priority {
            Priority::Bulk => "kumo-bulk",
            _ => "kumo-compute",
        };
        match spawn_thread(&self.shared, name, self.priority, run_work) {
            Ok(thread) => self.threads.push(thread),
            Err(error) => tracing::warn!(%error, "continuing with fewer compute threads"),
        }
    }
}
