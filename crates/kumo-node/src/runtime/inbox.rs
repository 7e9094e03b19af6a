//! The queue of the core thread, in which clients overtake peers.

use std::time::Duration;

use kumo_replica::{Input, JobResult, Reply, Request, RequestError};
use kumo_transport::{Event, LinkId};
use parking_lot::{Condvar, Mutex};
use tokio::sync::oneshot;

use super::peer_queue::PeerQueue;

/// Receives the reply to one request.
pub(crate) type ReplySender = oneshot::Sender<Result<Reply, RequestFailure>>;

pub(crate) struct RequestFailure {
    pub error: RequestError,
    /// Whether the disk may hold changes that the replica could neither sync nor undo.
    pub is_storage_stopped: bool,
}

/// Work that originates in this process.
pub(crate) enum LocalWork {
    Request(Request, ReplySender),
    Input(Input),
    /// The job of a queued bulk message finished.
    PreparedMessage {
        link: LinkId,
        sequence: u64,
        result: JobResult,
    },
}

#[derive(Default)]
struct Queues {
    local: Vec<LocalWork>,
    /// Bounded by the permits of the messages.
    peer: PeerQueue,
    has_new_view: bool,
    is_closed: bool,
    /// Whether the core thread waits for local work only.
    is_gathering: bool,
}

#[derive(Default)]
pub(crate) struct Inbox {
    queues: Mutex<Queues>,
    wakeup: Condvar,
}

impl Inbox {
    pub fn push_local(&self, work: LocalWork) {
        self.update_queues(|queues| queues.local.push(work));
    }

    pub fn push_peer_event(&self, event: Event) {
        self.update_queues(|queues| queues.peer.push_event(event));
    }

    /// Queues one [`Input::ViewPublished`], however often it is called before that is taken.
    pub fn report_new_view(&self) {
        self.update_queues(|queues| queues.has_new_view = true);
    }

    /// Drops all queued and future work, which fails its requests.
    pub fn close(&self) {
        *self.queues.lock() = Queues {
            is_closed: true,
            ..Queues::default()
        };
        self.wakeup.notify_one();
    }

    /// Lets peer events accumulate for `duration`, or until there is local work. It does not wait while any work is queued.
    pub fn gather_peer_events(&self, duration: Duration) {
        let mut queues = self.queues.lock();
        if queues.local.is_empty() && queues.peer.is_empty() && !queues.is_closed {
            queues.is_gathering = true;
            self.wakeup.wait_for(&mut queues, duration);
            queues.is_gathering = false;
        }
    }

    /// Waits up to `timeout` for any work, and moves the local work to `output`. Returns `false` once
    /// the inbox is closed.
    pub fn take_local_work(&self, timeout: Duration, output: &mut Vec<LocalWork>) -> bool {
        let mut queues = self.queues.lock();
        let is_idle = queues.local.is_empty() && queues.peer.is_empty() && !queues.has_new_view;
        if is_idle && !queues.is_closed && !timeout.is_zero() {
            self.wakeup.wait_for(&mut queues, timeout);
        }
        output.append(&mut queues.local);
        if std::mem::take(&mut queues.has_new_view) {
            output.push(LocalWork::Input(Input::ViewPublished));
        }
        !queues.is_closed
    }

    /// Returns the next peer event, unless `yields_to_local_work` is set and there is such work.
    pub fn pop_peer_event(&self, yields_to_local_work: bool) -> Option<Event> {
        let mut queues = self.queues.lock();
        if yields_to_local_work && !queues.local.is_empty() {
            return None;
        }
        queues.peer.pop_event()
    }

    /// Records that the core thread has spent `duration` on an event of `link`.
    pub fn charge_link(&self, link: Option<LinkId>, duration: Duration) {
        self.queues.lock().peer.charge_link(link, duration);
    }

    fn update_queues(&self, update: impl FnOnce(&mut Queues)) {
        let mut queues = self.queues.lock();
        if !queues.is_closed {
            update(&mut queues);
            if !(queues.is_gathering && queues.local.is_empty()) {
                drop(queues);
                self.wakeup.notify_one();
            }
        }
    }
}
