//! Checkpoints that follow a snapshot, and arrive before the chain has fast-forwarded to it.
//!
//! A supplier sends them right after the snapshot's last chunk, so that a slow link is not idle while this node
//! commits the snapshot and reports that.

use std::collections::VecDeque;

use kumo_sync::{replication::CheckpointItem, topology::LinkId};

/// The most memory of the messages that wait. A further one is a gap, which restarts the subscription.
const MAX_MEMORY_BYTES: usize = 16 << 20;

/// The waiting messages of one link.
#[derive(Default)]
pub(crate) struct EarlyCheckpoints {
    /// The checkpoint count of the snapshot that the chain is to fast-forward to.
    target_count: Option<u64>,
    link: Option<LinkId>,
    messages: VecDeque<Vec<CheckpointItem>>,
    memory_bytes: usize,
    /// Whether the message before `messages` is taken, and not committed yet.
    is_message_taken: bool,
}

impl EarlyCheckpoints {
    /// Returns whether a fast-forward has just been finished or abandoned.
    pub fn set_target_count(&mut self, target_count: Option<u64>) -> bool {
        std::mem::replace(&mut self.target_count, target_count).is_some() && target_count.is_none()
    }

    pub fn finish_message(&mut self) {
        self.is_message_taken = false;
    }

    pub fn remove_link(&mut self, link: LinkId) {
        if self.link.take_if(|other| *other == link).is_some() {
            (self.messages, self.memory_bytes) = Default::default();
        }
    }

    /// Whether `items` from `link` follow the snapshot, or a message that still waits.
    pub fn is_early(&self, link: LinkId, items: &[CheckpointItem]) -> bool {
        if self.is_message_taken || !self.messages.is_empty() {
            return self.link == Some(link) && !items.is_empty();
        }
        (self.target_count.zip(items.first()))
            .is_some_and(|(count, item)| item.checkpoint.index >= count)
    }

    /// Queues `items` if they are early and there is room. Returns them otherwise.
    pub fn defer_message(
        &mut self,
        link: LinkId,
        items: Vec<CheckpointItem>,
    ) -> Option<Vec<CheckpointItem>> {
        let memory_bytes = self.memory_bytes + estimate_memory_bytes(&items);
        if !self.is_early(link, &items) || memory_bytes > MAX_MEMORY_BYTES {
            return Some(items);
        }
        (self.link, self.memory_bytes) = (Some(link), memory_bytes);
        self.messages.push_back(items);
        None
    }

    /// Takes the oldest message, unless it waits for the fast-forward or for [`Self::finish_message`].
    pub fn pop_message(&mut self) -> Option<(LinkId, Vec<CheckpointItem>)> {
        let is_due = self.target_count.is_none() && !self.is_message_taken;
        let items = self.messages.pop_front_if(|_| is_due)?;
        self.memory_bytes -= estimate_memory_bytes(&items);
        self.is_message_taken = true;
        Some((self.link.expect("a message has a link"), items))
    }
}

fn estimate_memory_bytes(items: &[CheckpointItem]) -> usize {
    let estimate_item = |item: &CheckpointItem| {
        let signatures = item.certificate.iter();
        let signature_bytes =
            signatures.map(|certificate| size_of_val(&certificate.signatures[..]));
        size_of_val(item)
            + item.pack.len()
            + item.checkpoint.estimate_memory_bytes()
            + signature_bytes.sum::<usize>()
    };
    items.iter().map(estimate_item).sum()
}
