//! Keeps each link's received bulk messages, and its end, in order while jobs prepare the large ones.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;

use crate::topology::LinkId;

/// The messages at the front of a link's queue that may have a job. It bounds the decoded entries.
const MAX_PREPARED_PER_LINK: usize = 4;

/// The queues of all links. A job's result is an `R`. A queued message keeps its permit `P`, so the link's
/// receive budget bounds its queue.
#[derive(Debug)]
pub struct BulkInbox<P, R> {
    queues: BTreeMap<LinkId, VecDeque<Item<P, R>>>,
    item_count: u64,
}

/// What the replica is given next for a link.
#[derive(Debug)]
pub enum Delivery<R> {
    /// A message that had no job.
    Message(Bytes),
    /// The result of a message's job, which replaces the message.
    Prepared(R),
    /// The end of the link.
    LinkDown,
}

#[derive(Debug)]
struct Item<P, R> {
    sequence: u64,
    delivery: Delivery<R>,
    permit: Option<P>,
    job: JobState,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum JobState {
    New,
    /// The message gets no job before it is at the front.
    Deferred,
    Running,
    Finished,
}

impl<P, R> Default for BulkInbox<P, R> {
    fn default() -> Self {
        Self {
            queues: BTreeMap::new(),
            item_count: 0,
        }
    }
}

impl<P, R> BulkInbox<P, R> {
    /// Queues a bulk message that arrived on `link`.
    pub fn push_message(&mut self, link: LinkId, bytes: Bytes, permit: P) {
        self.push_item(link, Delivery::Message(bytes), Some(permit));
    }

    /// Queues the end of `link`.
    pub fn push_link_down(&mut self, link: LinkId) {
        self.push_item(link, Delivery::LinkDown, None);
    }

    fn push_item(&mut self, link: LinkId, delivery: Delivery<R>, permit: Option<P>) {
        self.item_count += 1;
        self.queues.entry(link).or_default().push_back(Item {
            sequence: self.item_count,
            delivery,
            permit,
            job: JobState::New,
        });
    }

    /// The number of deliveries of `link` that have not been popped.
    pub fn count_queued(&self, link: LinkId) -> usize {
        self.queues.get(&link).map_or(0, VecDeque::len)
    }

    /// Records the `result` of the job that was started with `sequence`.
    pub fn record_result(&mut self, link: LinkId, sequence: u64, result: R) {
        let mut queue = self.queues.get_mut(&link).into_iter().flatten();
        let item = queue.find(|item| item.sequence == sequence);
        let item = item.expect("a message stays queued while its job runs");
        (item.delivery, item.job) = (Delivery::Prepared(result), JobState::Finished);
    }

    /// Starts the jobs that are due on `link`, and returns its next delivery unless that waits for its job.
    ///
    /// `start_job` takes a message's sequence number, its bytes and whether it is at the front, and returns
    /// whether it started a job.
    pub fn pop_delivery(
        &mut self,
        link: LinkId,
        mut start_job: impl FnMut(u64, &[u8], bool) -> bool,
    ) -> Option<(Delivery<R>, Option<P>)> {
        let queue = self.queues.get_mut(&link)?;
        // A closed link gets no further job, or a peer could leave a new queue behind with each connection.
        let is_closed = matches!(queue.back()?.delivery, Delivery::LinkDown);
        let prepared_count = if is_closed { 0 } else { MAX_PREPARED_PER_LINK };
        for (index, item) in queue.iter_mut().take(prepared_count).enumerate() {
            if let Delivery::Message(bytes) = &item.delivery
                && matches!(
                    (item.job, index),
                    (JobState::New, _) | (JobState::Deferred, 0)
                )
            {
                item.job = match start_job(item.sequence, bytes, index == 0) {
                    true => JobState::Running,
                    false => JobState::Deferred,
                };
            }
        }
        let next = queue.pop_front_if(|item| item.job != JobState::Running)?;
        if queue.is_empty() {
            self.queues.remove(&link);
        }
        Some((next.delivery, next.permit))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Queues 6 large messages, and returns the numbers of started jobs and of deliveries.
    fn count_jobs_and_deliveries(is_closed: bool) -> (usize, usize) {
        let (mut inbox, link) = (BulkInbox::<(), ()>::default(), LinkId(1));
        for _ in 0..6 {
            inbox.push_message(link, Bytes::new(), ());
        }
        if is_closed {
            inbox.push_link_down(link);
        }
        let mut job_count = 0;
        let pop_delivery = || {
            inbox.pop_delivery(link, |_, _, _| {
                job_count += 1;
                true
            })
        };
        let delivery_count = std::iter::from_fn(pop_delivery).count();
        assert_eq!(inbox.queues.is_empty(), is_closed);
        (job_count, delivery_count)
    }

    #[test]
    fn an_open_link_gets_a_limited_number_of_jobs_and_waits_for_the_first() {
        assert_eq!(count_jobs_and_deliveries(false), (MAX_PREPARED_PER_LINK, 0));
    }

    #[test]
    fn a_closed_link_gets_no_job_and_leaves_no_queue() {
        assert_eq!(count_jobs_and_deliveries(true), (0, 7));
    }
}
