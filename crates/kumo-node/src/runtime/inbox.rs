//! The queue of the core thread, in which clients overtake peers.

use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use kumo_replica::{Input, JobResult, Reply, Request, RequestError};
use kumo_transport::{Event, LinkId};
use parking_lot::{Condvar, Mutex};
use tokio::sync::oneshot;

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

/// The most events of one link that precede a new event of an idle link.
const MAX_ADMITTED_PER_LINK: usize = 8;

/// The events of all links. Each link's stay in order, but its backlog cannot delay another link's heartbeats.
#[derive(Default)]
struct PeerQueue {
    events: VecDeque<Event>,
    /// For each link with any of `events`: their number, and its later events.
    backlogs: HashMap<LinkId, (usize, VecDeque<Event>)>,
}

impl PeerQueue {
    fn push_event(&mut self, event: Event) {
        if let Some(link) = get_link(&event) {
            let (admitted_count, backlog) = self.backlogs.entry(link).or_default();
            if *admitted_count == MAX_ADMITTED_PER_LINK {
                return backlog.push_back(event);
            }
            *admitted_count += 1;
        }
        self.events.push_back(event);
    }

    fn pop_event(&mut self) -> Option<Event> {
        let event = self.events.pop_front()?;
        if let Some(link) = get_link(&event)
            && let Some((admitted_count, backlog)) = self.backlogs.get_mut(&link)
        {
            match backlog.pop_front() {
                Some(next) => self.events.push_back(next),
                None if *admitted_count > 1 => *admitted_count -= 1,
                None => drop(self.backlogs.remove(&link)),
            }
        }
        Some(event)
    }
}

fn get_link(event: &Event) -> Option<LinkId> {
    match event {
        Event::LinkUp { link, .. }
        | Event::LinkKindChanged { link, .. }
        | Event::LinkDown { link }
        | Event::Message { link, .. }
        | Event::LinkMeasured { link, .. }
        | Event::LinkSilenceChanged { link, .. }
        | Event::BulkProgress { link }
        | Event::BulkDrained { link, .. } => Some(*link),
        Event::KeysObserved(_) => None,
    }
}

#[derive(Default)]
struct Queues {
    local: Vec<LocalWork>,
    /// Bounded by the permits of the messages.
    peer: PeerQueue,
    has_new_view: bool,
    is_closed: bool,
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

    /// Waits up to `timeout` for any work, and moves the local work to `output`. Returns `false` once
    /// the inbox is closed.
    pub fn take_local_work(&self, timeout: Duration, output: &mut Vec<LocalWork>) -> bool {
        let mut queues = self.queues.lock();
        let is_idle =
            queues.local.is_empty() && queues.peer.events.is_empty() && !queues.has_new_view;
        if is_idle && !queues.is_closed && !timeout.is_zero() {
            self.wakeup.wait_for(&mut queues, timeout);
        }
        output.append(&mut queues.local);
        if std::mem::take(&mut queues.has_new_view) {
            output.push(LocalWork::Input(Input::ViewPublished));
        }
        !queues.is_closed
    }

    /// Returns the oldest peer event, unless `yields_to_local_work` is set and there is such work.
    pub fn pop_peer_event(&self, yields_to_local_work: bool) -> Option<Event> {
        let mut queues = self.queues.lock();
        if yields_to_local_work && !queues.local.is_empty() {
            return None;
        }
        queues.peer.pop_event()
    }

    fn update_queues(&self, update: impl FnOnce(&mut Queues)) {
        let mut queues = self.queues.lock();
        if !queues.is_closed {
            update(&mut queues);
            drop(queues);
            self.wakeup.notify_one();
        }
    }
}

#[cfg(test)]
mod tests {
    use kumo_transport::{Lane, Permit};

    use super::*;

    #[test]
    fn the_backlog_of_one_link_stays_in_order_and_does_not_delay_another_link() {
        let inbox = Inbox::default();
        let backlog = Vec::from_iter((0..200).map(|index| (LinkId(1), index)));
        let heartbeat = (LinkId(2), 0);
        for &(link, index) in backlog.iter().chain([&heartbeat]) {
            inbox.push_peer_event(Event::Message {
                link,
                lane: Lane::Control,
                bytes: vec![index].into(),
                permit: Permit::create_empty(),
            });
        }
        let mut order = Vec::new();
        while let Some(Event::Message { link, bytes, .. }) = inbox.pop_peer_event(false) {
            order.push((link, bytes[0]));
        }
        assert_eq!(order.remove(MAX_ADMITTED_PER_LINK), heartbeat);
        assert_eq!(order, backlog);
        assert!(inbox.queues.lock().peer.backlogs.is_empty());
    }
}
