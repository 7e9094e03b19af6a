//! Reads a connection's streams, within the budget for messages that are not yet processed.

use std::{
    io,
    sync::Arc,
    task::{Context, Poll, ready},
    time::Duration,
};

use kumo_log::codec;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::{
    Connection, LinkError, Report,
    frame::{Channel, Frame},
    inbox::{Inbox, Item, Message},
    load::RECEIVED,
    subflows::SEGMENT_READER,
};
use crate::{
    Permit,
    multipath::SubflowId,
    quic::{BULK_STREAM, CONTROL_STREAM},
    resume::SharedPartialMessages,
};

/// The bytes of one stream that may be reported and not yet processed.
const RECEIVE_BUDGET_BYTES: usize = 4 << 20;
/// The same for all streams of an inbound unknown key, besides its share of the budget for large messages.
const UNKNOWN_KEY_RECEIVE_BUDGET_BYTES: usize = 512 << 10;
/// The share of that budget that a message takes besides its bytes.
const MESSAGE_OVERHEAD_BYTES: usize = 512;
/// The least time and the fewest bytes between two reports of a bulk message's progress.
const PROGRESS_STEP: (Duration, usize) = (Duration::from_secs(1), 1 << 10);

/// The receiving state of one stream.
pub(super) struct Reader {
    pub inbox: Inbox,
    budget: Arc<Semaphore>,
    /// A message that waits for the given share of `budget`. Nothing is read meanwhile.
    blocked_message: Option<(Message, u32)>,
    pub consumed_count: u64,
    /// Nothing is read until this many bytes of the control stream are consumed.
    barrier: u64,
    /// The time and the length of the incomplete bulk message at its start or last report.
    bulk_progress: Option<(Duration, usize)>,
}

impl Reader {
    pub fn new(partial_messages: SharedPartialMessages) -> Self {
        Self {
            inbox: Inbox::new(partial_messages),
            budget: Arc::new(Semaphore::new(RECEIVE_BUDGET_BYTES)),
            blocked_message: None,
            consumed_count: 0,
            barrier: 0,
            bulk_progress: None,
        }
    }

    /// Returns whether a report of the incomplete bulk message's progress is due.
    pub fn poll_bulk_progress(&mut self, now: Duration) -> bool {
        let Some(length) = self.inbox.get_partial_length() else {
            return false;
        };
        let previous = self.bulk_progress.get_or_insert((now, length));
        let is_due = now >= previous.0 + PROGRESS_STEP.0 && length >= previous.1 + PROGRESS_STEP.1;
        if is_due {
            *previous = (now, length);
        }
        is_due
    }

    pub fn is_blocked(&self) -> bool {
        self.blocked_message.is_some()
    }

    /// Waits for the share of the blocked message, or returns `None` if there is none.
    pub fn wait_for_share(&self) -> impl Future<Output = Option<OwnedSemaphorePermit>> + use<> {
        let request =
            (self.blocked_message.as_ref()).map(|(_, share)| (self.budget.clone(), *share));
        async move {
            let (budget, share) = request?;
            budget.acquire_many_owned(share).await.ok()
        }
    }
}

impl Connection {
    pub(super) fn poll_read(
        &mut self,
        context: &mut Context<'_>,
        stream_index: usize,
    ) -> Poll<Result<(), LinkError>> {
        let (reader, control) = (&self.readers[stream_index], &self.readers[CONTROL_STREAM]);
        if reader.is_blocked() || control.is_blocked() || reader.barrier > control.consumed_count {
            return Poll::Pending;
        }
        let mut input = match ready!(self.carrier.poll_fill_buffer(context, stream_index)) {
            // Bytes of the stream are lost, so only a new link can continue.
            Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                return Poll::Ready(Err(error.into()));
            }
            // The control stream may still have messages, and reports the end after them.
            Ok([]) | Err(_) if stream_index == BULK_STREAM => return Poll::Pending,
            Ok([]) => return Poll::Ready(Err(LinkError::Closed)),
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => {
                return Poll::Ready(Err(LinkError::Closed));
            }
            result => result?,
        };
        let (reader, available_count) = (&mut self.readers[stream_index], input.len());
        let item = reader.inbox.parse(&mut input)?;
        let consumed_count = available_count - input.len();
        self.carrier.consume_bytes(stream_index, consumed_count);
        reader.consumed_count += consumed_count as u64;
        match item {
            Some(Item::Signal(Frame::Barrier { control_offset }))
                if stream_index == BULK_STREAM =>
            {
                reader.barrier = control_offset;
            }
            Some(Item::Signal(Frame::Segmented)) => self.start_receiving_segments(stream_index)?,
            Some(Item::Signal(frame)) => self.handle_signal(frame)?,
            Some(Item::Message(message)) => self.handle_message(stream_index, message)?,
            None => {}
        }
        let now = self.started_at.elapsed();
        if self.readers[stream_index].poll_bulk_progress(now) {
            self.report_bulk_progress(stream_index);
        }
        if let (Some(meter), Some(round_trip)) =
            (&mut self.path_meter, self.window.base_round_trip())
        {
            meter.record_received(now, round_trip, consumed_count);
        }
        if stream_index == BULK_STREAM {
            self.liveness.record_transfer(now, consumed_count);
        }
        self.update_last_heard(now);
        self.update_responsiveness(now);
        Poll::Ready(Ok(()))
    }

    pub(super) fn handle_message(
        &mut self,
        stream_index: usize,
        message: Message,
    ) -> Result<(), LinkError> {
        self.liveness.record_message();
        if message.channel == Channel::Bulk
            && stream_index == CONTROL_STREAM
            && !self.window.is_mesh
        {
            self.liveness
                .record_tcp_message(self.started_at.elapsed(), message.bytes.len());
        }
        let stream_count = self.carrier.get_bulk_index() + 1;
        let reader = &mut self.readers[stream_index];
        reader
            .bulk_progress
            .take_if(|_| message.channel == Channel::Bulk);
        if message.channel == Channel::Bulk
            && self.subflows.is_receiving
            && stream_index != SEGMENT_READER
        {
            let packet = codec::decode("subflow packet", &message.bytes)?;
            return self.handle_packet(SubflowId::PRIMARY, packet);
        }
        let weight = match reader.inbox.unknown_key_budget {
            Some(_) => stream_count * RECEIVE_BUDGET_BYTES / UNKNOWN_KEY_RECEIVE_BUDGET_BYTES,
            None => 1,
        };
        let share = weight * (message.bytes.len() + MESSAGE_OVERHEAD_BYTES);
        let share = share.min(RECEIVE_BUDGET_BYTES) as u32;
        let previous = reader.blocked_message.replace((message, share));
        assert!(
            previous.is_none(),
            "stream {stream_index} was read while it was blocked"
        );
        if let Ok(share) = reader.budget.clone().try_acquire_many_owned(share) {
            self.deliver_blocked_message(stream_index, share);
        } else {
            self.load.has_blocked = true;
        }
        Ok(())
    }

    /// A message from a hub that takes this long may not end before the process does.
    pub(super) fn report_bulk_progress(&mut self, reader_index: usize) {
        self.has_slow_upload |= self.settings.is_on_hub && !self.settings.is_unknown_key;
        if self.settings.is_to_hub {
            self.readers[reader_index].inbox.store_partial_message();
        }
        self.report(Report::BulkProgress);
    }

    pub(super) fn deliver_blocked_message(
        &mut self,
        stream_index: usize,
        share: OwnedSemaphorePermit,
    ) {
        if let Some((message, _)) = self.readers[stream_index].blocked_message.take() {
            self.subflows.control_counts[RECEIVED] += u64::from(message.channel.precedes_bulk());
            self.report(Report::Message {
                channel: message.channel,
                bytes: message.bytes,
                permit: Permit {
                    _link_share: share,
                    _unknown_key_share: message.unknown_key_share,
                },
            });
        }
    }
}
