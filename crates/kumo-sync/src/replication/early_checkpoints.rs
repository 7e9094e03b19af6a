//! Checkpoints that follow a snapshot, and arrive before the chain has fast-forwarded to it.
//!
//! A supplier sends them whenever a slow link would be idle: before this node requests the snapshot, and while it
//! installs that.

use std::collections::VecDeque;

use super::{CheckpointItem, Message};
use crate::topology::LinkId;

/// The most memory of the messages that wait. A further one is a gap, which restarts the subscription.
const MAX_MEMORY_BYTES: usize = 16 << 20;

/// The waiting messages of one link. They are decoded only when they are due.
#[derive(Default)]
pub struct EarlyCheckpoints {
    link: Option<LinkId>,
    messages: VecDeque<Message>,
    memory_bytes: usize,
    /// The link whose message before `messages` has a running job.
    pub job_link: Option<LinkId>,
}

impl EarlyCheckpoints {
    /// Discards the messages of `link`.
    pub fn remove_link(&mut self, link: LinkId) {
        if self.link == Some(link) {
            *self = Self::default();
        }
    }

    /// Whether `message` from `link` has checkpoints that start past `next_index`, or follow a message that still waits.
    pub fn is_early(&self, link: LinkId, message: &Message, next_index: u64) -> bool {
        get_first_index(message).is_some_and(|index| {
            match self.job_link.is_some() || !self.messages.is_empty() {
                true => self.link == Some(link),
                false => index > next_index,
            }
        })
    }

    /// Queues the early `message`, or returns it if there is no room.
    pub fn push_message(&mut self, link: LinkId, message: Message) -> Option<Message> {
        let memory_bytes = self.memory_bytes + estimate_memory_bytes(&message);
        if memory_bytes > MAX_MEMORY_BYTES {
            return Some(message);
        }
        (self.link, self.memory_bytes) = (Some(link), memory_bytes);
        self.messages.push_back(message);
        None
    }

    /// Takes the oldest message, unless a job runs, or `is_waiting` holds for its link and its first checkpoint index.
    pub fn pop_message(
        &mut self,
        is_waiting: impl Fn(LinkId, u64) -> bool,
    ) -> Option<(LinkId, Message)> {
        let link = self.link.filter(|_| self.job_link.is_none())?;
        let is_due =
            |message: &mut Message| !is_waiting(link, get_first_index(message).unwrap_or(0));
        let message = self.messages.pop_front_if(is_due)?;
        self.memory_bytes -= estimate_memory_bytes(&message);
        Some((link, message))
    }
}

/// The first checkpoint index of a subscription's `message`, or 0 if it has no checkpoint.
fn get_first_index(message: &Message) -> Option<u64> {
    let item = match message {
        Message::Checkpoints(items) => items.first(),
        Message::CodedCheckpoint { item, .. } => item.as_deref(),
        Message::MergedCheckpoints(merged) => return Some(merged.first_index),
        _ => return None,
    };
    Some(item.map_or(0, |item| item.checkpoint.index))
}

fn estimate_memory_bytes(message: &Message) -> usize {
    let estimate_item = |item: &CheckpointItem| {
        let signatures = item.certificate.iter();
        let signature_bytes =
            signatures.map(|certificate| size_of_val(&certificate.signatures[..]));
        size_of_val(item)
            + item.pack.len()
            + item.checkpoint.estimate_memory_bytes()
            + signature_bytes.sum::<usize>()
    };
    size_of_val(message)
        + match message {
            Message::Checkpoints(items) => items.iter().map(estimate_item).sum(),
            Message::CodedCheckpoint {
                item: Some(item), ..
            } => estimate_item(item),
            Message::MergedCheckpoints(merged) => merged.layout.len() + merged.entries.len(),
            _ => 0,
        }
}
