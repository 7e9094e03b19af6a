//! Keeps the start of bulk messages whose connection ended, so that a later one can resume them.

use std::{collections::VecDeque, path::PathBuf, sync::Arc, time::Duration};

use bytes::Bytes;
use kumo_log::PublicKey;
use kumo_sync::topology::MAX_UNKNOWN_INBOUND_LINKS;
use parking_lot::Mutex;

use crate::{MAX_MESSAGE_BYTES, partial_files::PartialFiles};

/// The most partial messages that are kept.
pub(crate) const MAX_PARTIAL_MESSAGES: usize = 4;
/// How long a partial message is kept: for longer than a site is planned to be offline.
const PARTIAL_MESSAGE_LIFETIME: Duration = Duration::from_secs(5 * 86_400);

pub(crate) type SharedPartialMessages = Arc<Mutex<PartialMessages>>;

/// The received start of the message that has `digest`.
#[derive(Clone, Debug)]
pub(crate) struct PartialMessage {
    pub digest: [u8; 16],
    pub bytes: Bytes,
}

/// Partial messages, newest first. They are keyed by content alone, so that a relay that fails
/// over to another hub keeps its progress.
#[derive(Debug, Default)]
pub(crate) struct PartialMessages(VecDeque<(PartialMessage, Duration)>, Option<PartialFiles>);

impl PartialMessages {
    /// Starts with the messages that an earlier process has stored in `directory`.
    pub fn open(directory: Option<PathBuf>) -> Self {
        let (files, messages) = directory.map(PartialFiles::open).unzip();
        let mut partial_messages = Self(VecDeque::new(), files);
        for message in messages.into_iter().flatten() {
            partial_messages.insert(Duration::ZERO, message);
        }
        partial_messages
    }

    /// Keeps the first `bytes` of the message with `digest` for a later process.
    pub fn store_prefix(&mut self, digest: [u8; 16], bytes: &[u8]) {
        if let Some(files) = &mut self.1 {
            files.store_prefix(digest, bytes);
        }
    }

    pub fn insert(&mut self, now: Duration, message: PartialMessage) {
        let is_longer = |kept: &PartialMessage| {
            kept.digest == message.digest && kept.bytes.len() > message.bytes.len()
        };
        if self.0.iter().any(|(kept, _)| is_longer(kept)) {
            return;
        }
        self.0.retain(|(kept, _)| kept.digest != message.digest);
        self.0.push_front((message, now + PARTIAL_MESSAGE_LIFETIME));
        self.0.truncate(MAX_PARTIAL_MESSAGES);
        let mut byte_count = 0;
        self.0.retain(|(message, _)| {
            byte_count += message.bytes.len();
            byte_count <= MAX_MESSAGE_BYTES
        });
    }

    pub fn remove(&mut self, digest: &[u8; 16]) {
        self.0.retain(|(message, _)| message.digest != *digest);
        if let Some(files) = &mut self.1 {
            files.remove_file(*digest);
        }
    }

    /// Drops the expired messages, and lists the others.
    pub fn list_messages(&mut self, now: Duration) -> Vec<PartialMessage> {
        self.0.retain(|(_, expires_at)| *expires_at > now);
        self.0.iter().map(|(message, _)| message.clone()).collect()
    }
}

/// The last partial message of each key that is not a known member, newest first. Each is offered only to its
/// sender, which therefore cannot corrupt or displace the transfer of a member.
#[derive(Debug, Default)]
pub(crate) struct NonMemberMessages(VecDeque<(PublicKey, PartialMessage)>);

impl NonMemberMessages {
    pub fn insert_message(&mut self, sender: PublicKey, message: PartialMessage) {
        self.0.retain(|(key, _)| *key != sender);
        self.0.push_front((sender, message));
        self.0.truncate(MAX_UNKNOWN_INBOUND_LINKS);
        let mut byte_count = 0;
        self.0.retain(|(_, message)| {
            byte_count += message.bytes.len();
            byte_count <= MAX_MESSAGE_BYTES
        });
    }

    pub fn find_message(&self, sender: PublicKey) -> Option<PartialMessage> {
        let (_, message) = self.0.iter().find(|(key, _)| *key == sender)?;
        Some(message.clone())
    }

    /// Drops the partial message of `sender` if `bytes` completes it.
    pub fn remove_completed(&mut self, sender: PublicKey, bytes: &[u8]) {
        self.0
            .retain(|(key, message)| *key != sender || !bytes.starts_with(&message.bytes));
    }
}
