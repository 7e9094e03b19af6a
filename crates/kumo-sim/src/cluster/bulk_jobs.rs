//! Passes bulk messages through the production [`BulkInbox`](kumo_sync::bulk_inbox::BulkInbox), with jobs
//! that take a random time.

use kumo_log::work::measure_work;
use kumo_replica::{Input, JobResult, MessageJob};
use kumo_sync::bulk_inbox::Delivery;
use kumo_sync::topology::LinkId;

use super::events::ProcessEvent;
use super::threads::Pool;
use super::{Cluster, NodeId};
use crate::Violation;

/// What enters the inbox of a link.
#[derive(Debug)]
pub(crate) enum BulkEvent {
    Message(bytes::Bytes),
    Prepared { sequence: u64, result: JobResult },
    LinkDown,
}

impl Cluster {
    pub(super) fn handle_bulk_event(
        &mut self,
        node: NodeId,
        link: LinkId,
        event: BulkEvent,
    ) -> Result<(), Violation> {
        let message_length = match &event {
            BulkEvent::Message(bytes) if self.config.resources.is_some() => Some(bytes.len()),
            _ => None,
        };
        let inbox = &mut self.get_process(node).bulk_inbox;
        match event {
            BulkEvent::Message(bytes) => inbox.push_message(link, bytes, ()),
            BulkEvent::Prepared { sequence, result } => inbox.record_result(link, sequence, result),
            BulkEvent::LinkDown => inbox.push_link_down(link),
        }
        while let Some(input) = self.pop_bulk_input(node, link) {
            self.handle_event(node, ProcessEvent::Delivery(input))?;
        }
        if let Some((byte_count, process)) = message_length.zip(self.nodes[node].process.as_ref())
            && let queued_count @ 1.. = process.bulk_inbox.count_queued(link)
        {
            let is_first = queued_count == 1;
            let input = Input::BulkQueued {
                link,
                byte_count,
                is_first,
            };
            self.handle_event(node, ProcessEvent::Delivery(input))?;
        }
        Ok(())
    }

    fn pop_bulk_input(&mut self, node: NodeId, link: LinkId) -> Option<Input> {
        let (process, mut jobs) = (self.nodes[node].process.as_mut()?, Vec::new());
        let (next, work) = measure_work(|| {
            (process.bulk_inbox).pop_delivery(link, |sequence, bytes, is_next| {
                let job = process.replica.prepare_message(link, bytes, is_next);
                job.map(|job| jobs.push((sequence, job))).is_some()
            })
        });
        self.charge_core(node, work);
        for (sequence, job) in jobs {
            self.statistics.count_event("queued message job");
            let pool = match job {
                MessageJob::Urgent(_) => Pool::Urgent,
                MessageJob::ForAdmission(_) => Pool::ForAdmission,
                MessageJob::ForView(_) => Pool::ForView,
            };
            let (result, delay) = self.run_job(node, pool, || job.run());
            let delay = delay + self.draw_delay(self.config.max_view_delay);
            let event = BulkEvent::Prepared { sequence, result };
            self.schedule_for(node, delay, ProcessEvent::Bulk(link, event));
        }
        Some(match next?.0 {
            Delivery::Message(bytes) => Input::Message { link, bytes },
            Delivery::Prepared(result) => Input::JobFinished(result),
            Delivery::LinkDown => Input::LinkDown { link },
        })
    }
}
