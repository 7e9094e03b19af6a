//! Keeps each link's bulk messages in order while jobs prepare the large ones.
//!
//! A queued message keeps its permit, so the link's receive budget bounds its queue.

use std::collections::{HashMap, VecDeque};

use kumo_replica::{JobResult, MessageJob, Replica};
use kumo_transport::{Event, LinkId};

use super::compute_pool::ComputePools;
use super::inbox::LocalWork;

/// The messages at the front of a link's queue that may have a job. It bounds the decoded entries.
const MAX_PREPARED_PER_LINK: usize = 4;

#[derive(Default)]
pub(super) struct BulkQueues {
    queues: HashMap<LinkId, VecDeque<QueuedEvent>>,
    event_count: u64,
}

struct QueuedEvent {
    sequence: u64,
    event: Event,
    state: State,
}

enum State {
    New,
    /// It gets no job before it is at the front.
    Deferred,
    Running,
    Prepared(JobResult),
}

impl BulkQueues {
    pub fn push_event(&mut self, link: LinkId, event: Event) {
        self.event_count += 1;
        self.queues.entry(link).or_default().push_back(QueuedEvent {
            sequence: self.event_count,
            event,
            state: State::New,
        });
    }

    pub fn record_result(&mut self, link: LinkId, sequence: u64, result: JobResult) {
        let mut queue = self.queues.get_mut(&link).into_iter().flatten();
        if let Some(queued) = queue.find(|queued| queued.sequence == sequence) {
            queued.state = State::Prepared(result);
        }
    }

    /// Starts the jobs that are due on `link`. Returns its next event unless that waits for its job,
    /// with the result that replaces it if it had one.
    pub fn pop_event(
        &mut self,
        link: LinkId,
        replica: &Replica,
        pools: &mut ComputePools,
    ) -> Option<(Event, Option<JobResult>)> {
        self.pop_event_with(link, |sequence, bytes, is_next| {
            let Some(job) = replica.prepare_message(link, bytes, is_next) else {
                return false;
            };
            let pool = match job {
                MessageJob::Urgent(_) => &mut pools.urgent,
                MessageJob::ForView(_) => &mut pools.view,
            };
            pool.submit_work(move || LocalWork::PreparedMessage {
                link,
                sequence,
                result: job.run(),
            });
            true
        })
    }

    /// `start_job` takes a message's sequence number, its bytes and whether it is at the front, and returns
    /// whether it started a job.
    fn pop_event_with(
        &mut self,
        link: LinkId,
        mut start_job: impl FnMut(u64, &[u8], bool) -> bool,
    ) -> Option<(Event, Option<JobResult>)> {
        let queue = self.queues.get_mut(&link)?;
        // A closed link gets no further job, or a peer could leave a new queue behind with each connection.
        let is_closed = matches!(queue.back()?.event, Event::LinkDown { .. });
        let prepared_count = if is_closed { 0 } else { MAX_PREPARED_PER_LINK };
        for (index, queued) in queue.iter_mut().take(prepared_count).enumerate() {
            let Event::Message { bytes, .. } = &queued.event else {
                continue;
            };
            if !matches!(
                (&queued.state, index),
                (State::New, _) | (State::Deferred, 0)
            ) {
                continue;
            }
            queued.state = match start_job(queued.sequence, bytes, index == 0) {
                true => State::Running,
                false => State::Deferred,
            };
        }
        let next = queue.pop_front_if(|queued| !matches!(queued.state, State::Running))?;
        if queue.is_empty() {
            self.queues.remove(&link);
        }
        Some(match next.state {
            State::Prepared(result) => (next.event, Some(result)),
            _ => (next.event, None),
        })
    }
}

#[cfg(test)]
mod tests {
    use kumo_transport::{Lane, Permit};

    use super::*;

    /// Queues 6 large messages, and returns how many jobs start and how many events are handed out.
    fn count_jobs_and_events(is_closed: bool) -> (usize, usize) {
        let (mut queues, link) = (BulkQueues::default(), LinkId(1));
        for _ in 0..6 {
            let (lane, bytes, permit) = (Lane::Bulk, Default::default(), Permit::create_empty());
            queues.push_event(
                link,
                Event::Message {
                    link,
                    lane,
                    bytes,
                    permit,
                },
            );
        }
        if is_closed {
            queues.push_event(link, Event::LinkDown { link });
        }
        let mut job_count = 0;
        let pop_event = || {
            queues.pop_event_with(link, |_, _, _| {
                job_count += 1;
                true
            })
        };
        let event_count = std::iter::from_fn(pop_event).count();
        assert_eq!(queues.queues.is_empty(), is_closed);
        (job_count, event_count)
    }

    #[test]
    fn an_open_link_gets_a_limited_number_of_jobs_and_waits_for_the_first() {
        assert_eq!(count_jobs_and_events(false), (MAX_PREPARED_PER_LINK, 0));
    }

    #[test]
    fn a_closed_link_gets_no_job_and_leaves_no_queue() {
        assert_eq!(count_jobs_and_events(true), (0, 7));
    }
}
