//! Passes bulk messages through the production [`BulkInbox`](kumo_sync::bulk_inbox::BulkInbox), with jobs
//! that take a random time.

use kumo_replica::{Input, JobResult};
use kumo_sync::bulk_inbox::Delivery;
use kumo_sync::topology::LinkId;

use super::events::ProcessEvent;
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
        let inbox = &mut self.get_process(node).bulk_inbox;
        match event {
            BulkEvent::Message(bytes) => inbox.push_message(link, bytes, ()),
            BulkEvent::Prepared { sequence, result } => inbox.record_result(link, sequence, result),
            BulkEvent::LinkDown => inbox.push_link_down(link),
        }
        while let Some(input) = self.pop_bulk_input(node, link) {
            self.handle_event(node, ProcessEvent::Input(input))?;
        }
        Ok(())
    }

    fn pop_bulk_input(&mut self, node: NodeId, link: LinkId) -> Option<Input> {
        let (process, mut results) = (self.nodes[node].process.as_mut()?, Vec::new());
        let next = process
            .bulk_inbox
            .pop_delivery(link, |sequence, bytes, is_next| {
                let job = process.replica.prepare_message(link, bytes, is_next);
                job.map(|job| {
                    results.push(BulkEvent::Prepared {
                        sequence,
                        result: job.run(),
                    })
                })
                .is_some()
            });
        for event in results {
            self.statistics.count_event("queued message job");
            let delay = self.draw_delay(self.config.max_view_delay);
            self.schedule_for(node, delay, ProcessEvent::Bulk(link, event));
        }
        Some(match next?.0 {
            Delivery::Message(bytes) => Input::Message { link, bytes },
            Delivery::Prepared(result) => Input::JobFinished(result),
            Delivery::LinkDown => Input::LinkDown { link },
        })
    }
}
