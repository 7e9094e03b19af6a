//! Streaming certified checkpoints to subscribers.

use std::time::Duration;

use kumo_chain::ChainState;
use kumo_log::pack;
use kumo_store::{HistoryRecord, StoreError};
use kumo_sync::{
    replication::{CheckpointItem, Message, Subscriber},
    topology::{LinkId, LinkKind},
};

use crate::{Replica, local_logs::StoredLogs};

/// The bytes from which a message takes no further checkpoint.
const MESSAGE_BYTES: usize = 192 << 10;
/// The smallest pack from which it pays to remove the entries that the subscriber stores.
const MIN_PARTIAL_PACK_BYTES: usize = 8 << 10;
/// Every message costs each device a certificate check, so a confirmer gathers small checkpoints for
/// this long per member, unless the camp waits for one of them.
const PACING_PER_MEMBER: Duration = Duration::from_micros(400);
const MAX_PACING: Duration = Duration::from_millis(500);
/// The number of gathered entries that is sent at once.
const MAX_PACED_ENTRIES: u64 = 256;
/// The delay before history that could not be read is tried again.
const READ_RETRY_DELAY: Duration = Duration::from_secs(1);

impl Replica {
    pub(crate) fn supply_checkpoints(&mut self) {
        for (link, subscriber) in self.subscriptions.get_lagging_subscribers(&self.peers) {
            if self.snapshots.is_replay_withheld(link)
                || !self.is_due(self.get_send_time(link, &subscriber))
            {
                continue;
            }
            let receiver = subscriber.allows_partial_packs.then_some(link);
            let (items, sent_at) = match self.read_checkpoint_items(subscriber.next_index, receiver)
            {
                Ok(items) => (items, self.now()),
                Err(error) => {
                    tracing::error!("cannot read checkpoints for a peer: {error}");
                    (Vec::new(), self.now() + READ_RETRY_DELAY)
                }
            };
            let next_index = subscriber.next_index + items.len() as u64;
            if !items.is_empty() {
                self.peers.send(link, &Message::Checkpoints(items));
            }
            self.subscriptions
                .record_sent(sent_at, &mut self.peers, link, next_index);
            let is_complete = next_index == self.get_checkpoint_count();
            match StoredLogs::open(&mut self.storage, &self.own_logs.durable_lengths) {
                Some(logs) if is_complete => self.exchange.forget_confirmed(link, &logs),
                _ => self.wake_at(sent_at),
            }
        }
    }

    /// Reads one message of checkpoints from `first_index` on. With a `receiver`, packs may omit the
    /// entries that it stores.
    pub(crate) fn read_checkpoint_items(
        &self,
        first_index: u64,
        receiver: Option<LinkId>,
    ) -> Result<Vec<CheckpointItem>, StoreError> {
        let (mut items, mut byte_count) = (Vec::<CheckpointItem>::new(), 0);
        let mut last_certified = None;
        for index in first_index..self.get_checkpoint_count() {
            let record = self.storage.history().read_record(index)?;
            byte_count += record.pack.len() + estimate_header_bytes(&record);
            let partial_pack = receiver.and_then(|link| self.encode_partial_pack(link, &record));
            if record.certificate.is_some() {
                // The newest certificate verifies the earlier checkpoints, up to a change of epoch.
                let previous = last_certified
                    .replace(items.len())
                    .map(|index| &mut items[index]);
                if let Some(item) = previous.filter(|item| item.checkpoint.effects.is_empty()) {
                    item.certificate = None;
                }
            }
            items.push(CheckpointItem {
                checkpoint: record.checkpoint,
                is_partial: partial_pack.is_some(),
                pack: partial_pack.unwrap_or(record.pack),
                certificate: record.certificate,
            });
            if byte_count >= MESSAGE_BYTES {
                break;
            }
        }
        Ok(items)
    }

    fn get_send_time(&self, link: LinkId, subscriber: &Subscriber) -> Duration {
        let is_camp = self
            .peers
            .get(link)
            .is_some_and(|peer| peer.kind != LinkKind::Mesh);
        let is_paced = is_camp
            && self.confirmation.is_confirmer()
            && !self.exchange.is_awaiting_confirmation(link);
        let pacing = self.storage.chain().filter(|_| is_paced).and_then(|chain| {
            let sent = self
                .storage
                .history()
                .read_header(subscriber.next_index.checked_sub(1)?);
            let entry_count = chain.confirmed_length() - sent.ok()?.0.confirmed_length;
            (entry_count < MAX_PACED_ENTRIES).then(|| compute_pacing(chain))
        });
        subscriber.sent_at + pacing.unwrap_or_default()
    }

    /// Encodes the pack without the logs that the peer of `link` stores, if that removes most of it.
    fn encode_partial_pack(&self, link: LinkId, record: &HistoryRecord) -> Option<bytes::Bytes> {
        let is_known = |log, length| self.exchange.get_known_length(link, &log) >= length;
        let mut updates = record.checkpoint.logs.iter();
        if record.pack.len() < MIN_PARTIAL_PACK_BYTES || !updates.any(|u| is_known(u.log, u.length))
        {
            return None;
        }
        let count_bytes = |slices: &[kumo_log::Slice]| -> usize {
            slices.iter().map(|slice| slice.entries.byte_count()).sum()
        };
        let mut slices = pack::decode(&record.pack).ok()?;
        let full_byte_count = count_bytes(&slices);
        slices.retain(|slice| !is_known(slice.log, slice.end()));
        (count_bytes(&slices) <= full_byte_count / 2).then(|| pack::encode(&slices).bytes)
    }
}

fn compute_pacing(chain: &ChainState) -> Duration {
    (PACING_PER_MEMBER * chain.membership().member_count() as u32).min(MAX_PACING)
}

fn estimate_header_bytes(record: &HistoryRecord) -> usize {
    let checkpoint = &record.checkpoint;
    let head_count: usize = checkpoint.inner_cuts.iter().map(Vec::len).sum();
    80 + 52 * checkpoint.logs.len() + 20 * head_count
}
