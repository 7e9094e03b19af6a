//! Parses incoming frames and reassembles messages.

use std::sync::Arc;

use bytes::Bytes;
use kumo_log::codec;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::{
    error::LinkError,
    frame::{Channel, Frame, MAX_OFFERS, Prefix, compute_digest},
};
use crate::{
    MAX_MESSAGE_BYTES,
    resume::{PartialMessage, SharedPartialMessages},
};

/// The largest message from an unknown key that needs no share of the budget for such keys.
const MAX_UNBUDGETED_BYTES: usize = 64 << 10;

/// A complete message.
#[derive(Debug)]
pub(crate) struct Message {
    pub channel: Channel,
    pub bytes: Bytes,
    pub unknown_key_share: Option<OwnedSemaphorePermit>,
}

/// One result of parsing.
#[derive(Debug)]
pub(crate) enum Item {
    Message(Message),
    /// A frame that belongs to no message.
    Signal(Frame),
}

#[derive(Debug)]
struct Assembly {
    bytes: Vec<u8>,
    message_length: usize,
    skipped: Option<Prefix>,
    unknown_key_share: Option<OwnedSemaphorePermit>,
}

/// The incoming messages of one connection.
#[derive(Debug)]
pub(crate) struct Inbox {
    /// The bytes so far of the next header, its length included.
    header: Vec<u8>,
    /// The channel and the remaining length of the current frame's chunk.
    chunk: Option<(Channel, usize)>,
    assemblies: [Option<Assembly>; Channel::ALL.len()],
    partial_messages: SharedPartialMessages,
    /// The prefixes that the peer may skip. They outlive their entries in `partial_messages`.
    offered: Vec<PartialMessage>,
    /// The memory that all unknown keys share, if the peer is one.
    pub unknown_key_budget: Option<Arc<Semaphore>>,
}

impl Inbox {
    pub fn new(partial_messages: SharedPartialMessages) -> Self {
        Self {
            header: Vec::new(),
            chunk: None,
            assemblies: Default::default(),
            partial_messages,
            offered: Vec::new(),
            unknown_key_budget: None,
        }
    }

    /// Advances `input` past the next item and returns it, or consumes all of `input`.
    pub fn parse(&mut self, input: &mut &[u8]) -> Result<Option<Item>, LinkError> {
        loop {
            if let Some(message) = self.read_chunk(input)? {
                return Ok(Some(Item::Message(message)));
            }
            let Some(frame) = self.read_header(input)? else {
                return Ok(None);
            };
            match frame {
                Frame::Start {
                    channel,
                    message_length,
                    chunk_length,
                    skipped,
                } => {
                    self.start_message(channel, message_length as usize, skipped)?;
                    self.chunk = Some((channel, chunk_length as usize));
                }
                Frame::Continue {
                    channel,
                    chunk_length,
                } => {
                    self.chunk = Some((channel, chunk_length as usize));
                }
                _ => return Ok(Some(Item::Signal(frame))),
            }
        }
    }

    /// Keeps `message` until the peer resumes it. Returns the offer to send, if there is room for it.
    pub fn pin_offer(&mut self, message: PartialMessage) -> Option<Prefix> {
        let prefix = describe_prefix(&message);
        let byte_count: usize = self.offered.iter().map(|offered| offered.bytes.len()).sum();
        let is_possible = self.offered.len() < MAX_OFFERS
            && byte_count + message.bytes.len() <= MAX_MESSAGE_BYTES
            && self
                .offered
                .iter()
                .all(|offered| describe_prefix(offered) != prefix);
        is_possible.then(|| {
            self.offered.push(message);
            prefix
        })
    }

    /// Has `other` continue the bulk channel, even in the middle of a message.
    pub fn move_bulk_channel(&mut self, other: &mut Self) {
        let index = Channel::Bulk as usize;
        other.assemblies[index] = self.assemblies[index].take();
        other.offered = std::mem::take(&mut self.offered);
    }

    /// The received length of the incomplete bulk message.
    pub fn get_partial_length(&self) -> Option<usize> {
        Some(
            self.assemblies[Channel::Bulk as usize]
                .as_ref()?
                .bytes
                .len(),
        )
    }

    /// Has the incomplete bulk message kept on disk, if it is resumable.
    pub fn store_partial_message(&self) {
        if let Some(assembly) = &self.assemblies[Channel::Bulk as usize]
            && let Some(prefix) = assembly.skipped
        {
            (self.partial_messages.lock()).store_prefix(prefix.digest, &assembly.bytes);
        }
    }

    /// Removes the incomplete bulk message, if it is resumable.
    pub fn take_partial_message(&mut self) -> Option<PartialMessage> {
        let assembly = self.assemblies[Channel::Bulk as usize].take()?;
        let digest = assembly.skipped?.digest;
        let bytes = Bytes::from(assembly.bytes.into_boxed_slice());
        (!bytes.is_empty()).then_some(PartialMessage { digest, bytes })
    }

    fn read_header(&mut self, input: &mut &[u8]) -> Result<Option<Frame>, LinkError> {
        let Some(&length) = self.header.first().or(input.first()) else {
            return Ok(None);
        };
        let missing_count = 1 + usize::from(length) - self.header.len();
        let (bytes, rest) = input.split_at(missing_count.min(input.len()));
        self.header.extend_from_slice(bytes);
        *input = rest;
        if bytes.len() < missing_count {
            return Ok(None);
        }
        let frame = codec::decode("frame header", &self.header[1..])?;
        self.header.clear();
        Ok(Some(frame))
    }

    fn start_message(
        &mut self,
        channel: Channel,
        message_length: usize,
        skipped: Option<Prefix>,
    ) -> Result<(), LinkError> {
        LinkError::check_message_length(channel, message_length)?;
        if self.assemblies[channel as usize].is_some() {
            return Err(LinkError::Protocol("a message started inside another"));
        }
        let unknown_key_share = match &self.unknown_key_budget {
            Some(budget) if message_length > MAX_UNBUDGETED_BYTES => {
                let share = budget.clone().try_acquire_many_owned(message_length as u32);
                Some(share.map_err(|_| LinkError::UnknownKeyBudget(message_length))?)
            }
            _ => None,
        };
        let mut bytes = Vec::with_capacity(message_length);
        if let Some(prefix) = skipped.filter(|prefix| prefix.length > 0) {
            let is_match = |offered: &PartialMessage| {
                describe_prefix(offered) == prefix && offered.bytes.len() <= message_length
            };
            let index = self.offered.iter().position(is_match);
            let index = index.ok_or(LinkError::Protocol(
                "a message skips a prefix that was not offered",
            ))?;
            bytes.extend_from_slice(&self.offered.swap_remove(index).bytes);
        }
        self.assemblies[channel as usize] = Some(Assembly {
            bytes,
            message_length,
            skipped,
            unknown_key_share,
        });
        Ok(())
    }

    fn read_chunk(&mut self, input: &mut &[u8]) -> Result<Option<Message>, LinkError> {
        let Some((channel, missing_count)) = self.chunk else {
            return Ok(None);
        };
        let slot = &mut self.assemblies[channel as usize];
        let assembly = slot
            .as_mut()
            .filter(|assembly| missing_count <= assembly.message_length - assembly.bytes.len())
            .ok_or(LinkError::Protocol("a chunk lies outside its message"))?;
        let (bytes, rest) = input.split_at(missing_count.min(input.len()));
        assembly.bytes.extend_from_slice(bytes);
        *input = rest;
        self.chunk = (bytes.len() < missing_count).then(|| (channel, missing_count - bytes.len()));
        let Some(assembly) = slot.take_if(|done| done.bytes.len() == done.message_length) else {
            return Ok(None);
        };
        if let Some(prefix) = assembly
            .skipped
            .filter(|_| self.unknown_key_budget.is_none())
        {
            self.partial_messages.lock().remove(&prefix.digest);
            if prefix.length > 0 && compute_digest(&assembly.bytes) != prefix.digest {
                return Err(LinkError::Protocol(
                    "a resumed message has the wrong digest",
                ));
            }
        }
        Ok(Some(Message {
            channel,
            bytes: assembly.bytes.into(),
            unknown_key_share: assembly.unknown_key_share,
        }))
    }
}

fn describe_prefix(message: &PartialMessage) -> Prefix {
    Prefix {
        digest: message.digest,
        length: message.bytes.len() as u32,
    }
}
