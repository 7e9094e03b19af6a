//! A key that is no member receives no data, and a removed one none that is newer than its removal.

use std::collections::BTreeMap;

use kumo_chain::ChainState;
use kumo_log::{Entry, Hash, PublicKey, batch::Batch};
use kumo_sync::bulletin::BulletinMessage;
use kumo_sync::replication::{Message, Topic};
use kumo_sync::snapshot::SnapshotMessage;
use kumo_sync::steps::StepMessage;
use kumo_sync::topology::Lane;

use crate::Violation;
use crate::violation::violation;

#[derive(Default)]
pub(super) struct AccessChecker {
    /// The checkpoint count of the oldest offered snapshot that has each chunk.
    chunk_counts: BTreeMap<Hash, u64>,
}

impl AccessChecker {
    /// Checks a message that is sent to `receiver` while `chain` is the longest chain.
    pub fn check_message(
        &mut self,
        chain: &ChainState,
        receiver: &PublicKey,
        lane: Lane,
        bytes: &[u8],
    ) -> Result<(), Violation> {
        let membership = chain.membership();
        let is_member = !membership.get_roles(receiver).is_empty();
        if is_member && lane == Lane::Bulk {
            return Ok(());
        }
        let message = Message::decode(bytes);
        let message = message.map_err(|error| violation!(Robustness, "a sent message: {error}"))?;
        self.record_offer(&message);
        let Some((kind, count)) = self.classify_data(message).filter(|_| !is_member) else {
            return Ok(());
        };
        let was_member = |count| !membership.get_roles_at(receiver, count).is_empty();
        if (count..chain.checkpoint_count()).any(was_member) {
            return Ok(());
        }
        Err(violation!(
            Access,
            "{kind} of checkpoint count {count} goes to a key that has been no member since then"
        ))
    }

    fn record_offer(&mut self, message: &Message) {
        if let Message::Snapshot(SnapshotMessage::Offer { snapshot, .. }) = message {
            for hash in snapshot.manifest.iter_chunks() {
                let count = self.chunk_counts.entry(*hash).or_insert(u64::MAX);
                *count = snapshot.manifest.checkpoint_count.min(*count);
            }
        }
    }

    /// The kind of data in `message`, and the checkpoint count that its newest part reveals or follows.
    fn classify_data(&self, message: Message) -> Option<(&'static str, u64)> {
        Some(match message {
            Message::Checkpoints(items) | Message::History(items) => {
                ("a checkpoint", items.last()?.checkpoint.index)
            }
            Message::CodedCheckpoint { item, .. } => ("a checkpoint", item?.checkpoint.index),
            Message::MergedCheckpoints(merged) => ("a checkpoint", merged.first_index),
            Message::CodedBatch { bytes, .. } if !bytes.is_empty() => ("a coded batch", 0),
            Message::Batch(bytes) => {
                let batch = Batch::decode(bytes).ok()?;
                let entries = batch
                    .runs()
                    .iter()
                    .flat_map(|run| run.slice.entries.iter_bytes());
                let entries = entries.filter_map(|bytes| Entry::parse(bytes).ok());
                ("an entry", entries.map(|e| e.checkpoint_count).max()?)
            }
            Message::Snapshot(SnapshotMessage::Offer { snapshot, .. }) => {
                ("a snapshot offer", snapshot.manifest.checkpoint_count)
            }
            Message::Snapshot(SnapshotMessage::Chunk { hash, .. }) => {
                let count = self.chunk_counts.get(&hash);
                ("a snapshot chunk", count.copied().unwrap_or(0))
            }
            Message::Snapshot(SnapshotMessage::Rows(piece)) => {
                let count = self.chunk_counts.get(&piece.rows.chunk);
                ("snapshot rows", count.copied().unwrap_or(0))
            }
            Message::Snapshot(SnapshotMessage::Members(update)) => {
                ("a member update", update.checkpoint_count)
            }
            Message::Topic {
                topic: Topic::RPC, ..
            } => ("a request or a response", 0),
            Message::Topic {
                topic: Topic::BULLETIN,
                body,
                ..
            } => match kumo_log::codec::decode("bulletin", &body).ok()? {
                BulletinMessage::Bulletin(signed) => {
                    ("a bulletin", signed.content.checkpoint_count)
                }
                _ => return None,
            },
            Message::Topic {
                topic: Topic::STEPS,
                body,
                ..
            } => match kumo_log::codec::decode("step", &body).ok()? {
                StepMessage::Frame { id, .. } => ("a step", id.end_count),
                _ => return None,
            },
            Message::Pack(_) => ("a pack", 0),
            Message::Genesis(_) => ("the genesis record", 0),
            _ => return None,
        })
    }
}
