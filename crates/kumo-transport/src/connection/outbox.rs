//! Queues outgoing messages and splits them into frames by priority.

use std::collections::VecDeque;

use bytes::Bytes;

use super::{
    error::{LinkError, MAX_QUEUED_BYTES},
    frame::{Channel, Frame, MAX_OFFERS, Prefix, compute_digest},
};

/// The smallest bulk message that can be resumed on a later connection.
const MIN_RESUMABLE_BYTES: usize = 4 << 10;
/// The memory that a queued message is assumed to need besides its bytes.
const MESSAGE_OVERHEAD_BYTES: usize = 128;

#[derive(Debug, Default)]
struct Queue {
    messages: VecDeque<Bytes>,
    /// The next byte of the first message, once that is started.
    offset: Option<usize>,
    byte_count: usize,
}

/// The outgoing messages of one connection.
#[derive(Debug, Default)]
pub(super) struct Outbox {
    queues: [Queue; Channel::ALL.len()],
    peer_offers: VecDeque<Prefix>,
    /// Whether the bulk messages are the packets of a subflow, which no later connection resumes.
    pub has_packets: bool,
}

impl Outbox {
    pub fn push(&mut self, channel: Channel, message: Bytes) -> Result<(), LinkError> {
        LinkError::check_message_length(channel, message.len())?;
        let queue = &mut self.queues[channel as usize];
        queue.byte_count += message.len() + MESSAGE_OVERHEAD_BYTES;
        queue.messages.push_back(message);
        match queue.byte_count > MAX_QUEUED_BYTES {
            true => Err(LinkError::QueueFull(channel)),
            false => Ok(()),
        }
    }

    /// Records that the peer has `prefix` already.
    pub fn add_offer(&mut self, prefix: Prefix) {
        self.peer_offers.truncate(MAX_OFFERS - 1);
        self.peer_offers.push_front(prefix);
    }

    /// Moves the bulk messages, even a partly sent one, to a new outbox. This one then takes packets.
    pub fn split_bulk_channel(&mut self) -> Self {
        let (mut other, index) = (Self::default(), Channel::Bulk as usize);
        other.queues[index] = std::mem::take(&mut self.queues[index]);
        (other.peer_offers, self.has_packets) = (std::mem::take(&mut self.peer_offers), true);
        other
    }

    /// At least the unsent bytes of the bulk messages, with their frames.
    pub fn count_bulk_bytes(&self) -> usize {
        let queue = &self.queues[Channel::Bulk as usize];
        queue.byte_count - queue.offset.unwrap_or(0)
    }

    pub fn has_bulk_messages(&self) -> bool {
        !self.queues[Channel::Bulk as usize].messages.is_empty()
    }

    /// The channel with the highest priority that has bytes to send.
    pub fn find_next_channel(&self) -> Option<Channel> {
        let has_messages = |channel: &Channel| !self.queues[*channel as usize].messages.is_empty();
        Channel::ALL.into_iter().find(has_messages)
    }

    /// Appends one frame of `channel`, with up to `max_chunk_length` message bytes. Returns the
    /// message's length if the frame completes it.
    pub fn write_frame(
        &mut self,
        channel: Channel,
        max_chunk_length: usize,
        output: &mut Vec<u8>,
    ) -> Option<usize> {
        let queue = &mut self.queues[channel as usize];
        let message = queue.messages.front()?;
        let is_resumable =
            channel == Channel::Bulk && !self.has_packets && message.len() >= MIN_RESUMABLE_BYTES;
        let skipped = (is_resumable && queue.offset.is_none())
            .then(|| take_offer(&mut self.peer_offers, message));
        let skipped_length = skipped.map_or(0, |prefix| prefix.length as usize);
        let start = queue.offset.unwrap_or(skipped_length);
        let end = message.len().min(start + max_chunk_length);
        let chunk_length = (end - start) as u32;
        let frame = match queue.offset.replace(end) {
            Some(_) => Frame::Continue {
                channel,
                chunk_length,
            },
            None => Frame::Start {
                channel,
                message_length: message.len() as u32,
                chunk_length,
                skipped,
            },
        };
        frame.encode(output);
        output.extend_from_slice(&message[start..end]);
        if end < message.len() {
            return None;
        }
        queue.messages.pop_front();
        queue.offset = None;
        queue.byte_count -= end + MESSAGE_OVERHEAD_BYTES;
        Some(end)
    }
}

/// Returns the prefix of `message` that the peer offered last, or an empty one. An offer is used
/// once, since the peer gives up its copy then.
fn take_offer(offers: &mut VecDeque<Prefix>, message: &[u8]) -> Prefix {
    let digest = compute_digest(message);
    let is_match =
        |offer: &&Prefix| offer.digest == digest && offer.length as usize <= message.len();
    let length = offers.iter().find(is_match).map_or(0, |offer| offer.length);
    offers.retain(|offer| offer.digest != digest);
    Prefix { digest, length }
}
