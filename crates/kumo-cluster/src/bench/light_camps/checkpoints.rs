//! Verifies the checkpoints that light camps receive. Each distinct message is decoded once for all of them.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use kumo_chain::{ChainState, Checkpoint};
use kumo_compress::EntryDecoder;
use kumo_log::{Hash, PublicKey, pack};
use kumo_sync::replication::{CheckpointItem, Message};
use parking_lot::{Mutex, RwLock};
use tokio::sync::OnceCell;

/// The checkpoints of one verified message.
#[derive(Clone)]
pub(super) struct Delivery {
    pub indexes: Range<u64>,
    /// The checkpoint count that its last certificate verifies, or 0.
    pub certified_count: u64,
    pub is_coded: bool,
}

/// A hub, and the checkpoint index of the last message of its coded stream.
pub(super) type StreamPosition = (PublicKey, u64);

type SharedDelivery = Arc<OnceCell<Option<Delivery>>>;

pub(super) struct CheckpointVerifier {
    /// The state before the first checkpoint. The confirmers do not change.
    pub genesis_state: ChainState,
    checkpoints: RwLock<BTreeMap<u64, (Hash, Arc<Checkpoint>)>>,
    /// By the hash of the sender's key and the message.
    deliveries: Mutex<HashMap<Hash, SharedDelivery>>,
    decoders: Mutex<HashMap<StreamPosition, Box<EntryDecoder>>>,
}

impl CheckpointVerifier {
    pub fn new(genesis_state: ChainState) -> Self {
        Self {
            genesis_state,
            checkpoints: RwLock::default(),
            deliveries: Mutex::default(),
            decoders: Mutex::default(),
        }
    }

    /// Returns the checkpoint at `index`, which must be that of a [`Delivery`].
    pub fn get_checkpoint(&self, index: u64) -> Arc<Checkpoint> {
        self.checkpoints.read()[&index].1.clone()
    }

    /// Returns the checkpoints of the message `bytes`, if it has any. The receiver's stream is at `position`.
    pub async fn verify_message(
        self: &Arc<Self>,
        position: StreamPosition,
        bytes: Bytes,
    ) -> anyhow::Result<Option<Delivery>> {
        let hash = Hash::compute("kumo benchmark message", &[&position.0.0, &bytes]);
        let delivery = self.deliveries.lock().entry(hash).or_default().clone();
        let decode = async || {
            let verifier = self.clone();
            tokio::task::spawn_blocking(move || verifier.decode_message(position, &bytes)).await?
        };
        delivery.get_or_try_init(decode).await.cloned()
    }

    fn decode_message(
        &self,
        position: StreamPosition,
        bytes: &[u8],
    ) -> anyhow::Result<Option<Delivery>> {
        let (items, is_coded) = match Message::decode(bytes)? {
            Message::Checkpoints(items) => (items, false),
            Message::CodedCheckpoint {
                index,
                item: Some(mut item),
            } => {
                let mut decoder = match index {
                    0 => Box::new(EntryDecoder::new(*self.genesis_state.database())),
                    _ => (self.decoders.lock().remove(&position))
                        .with_context(|| format!("coded message {index} continues no stream"))?,
                };
                let slices =
                    decoder.decode_slices(&item.pack, kumo_transport::MAX_MESSAGE_BYTES)?;
                item.pack = pack::encode(&slices).bytes;
                self.decoders
                    .lock()
                    .insert((position.0, item.checkpoint.index), decoder);
                (vec![*item], true)
            }
            Message::MergedCheckpoints(_) => {
                bail!("a subscriber without partial packs got merged checkpoints")
            }
            _ => return Ok(None),
        };
        let start = items
            .first()
            .context("a message has no checkpoints")?
            .checkpoint
            .index;
        let mut delivery = Delivery {
            indexes: start..start,
            certified_count: 0,
            is_coded,
        };
        for item in items {
            let (index, expected_index) = (item.checkpoint.index, delivery.indexes.end);
            ensure!(
                index == expected_index,
                "a message has checkpoint {index}; expected {expected_index}"
            );
            delivery.indexes.end += 1;
            if item.certificate.is_some() {
                delivery.certified_count = delivery.indexes.end;
            }
            self.add_item(item)
                .with_context(|| format!("checkpoint {index}"))?;
        }
        Ok(Some(delivery))
    }

    fn add_item(&self, item: CheckpointItem) -> anyhow::Result<()> {
        let (checkpoint, chain) = (item.checkpoint, &self.genesis_state);
        let hash = checkpoint.compute_hash();
        ensure!(
            pack::compute_hash(&item.pack)? == checkpoint.pack_hash,
            "the pack differs from pack_hash"
        );
        if let Some(certificate) = item.certificate {
            ensure!(
                certificate.vote.hash == hash,
                "the certificate is of another checkpoint"
            );
            certificate.verify(chain.database(), chain.confirmers())?;
        }
        let mut checkpoints = self.checkpoints.write();
        let previous = checkpoints.get(&checkpoint.index.wrapping_sub(1));
        ensure!(
            previous.is_none_or(|(hash, _)| *hash == checkpoint.parent),
            "parent is not the previous hash"
        );
        let (first_hash, _) = checkpoints
            .entry(checkpoint.index)
            .or_insert_with(|| (hash, Arc::new(checkpoint)));
        ensure!(
            *first_hash == hash,
            "two messages have the hashes {first_hash} and {hash}"
        );
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::launcher::ClusterPlan;

    #[test]
    fn a_wrong_pack_parent_or_second_version_is_refused() {
        let genesis = ClusterPlan::new(1, 1, 1).unwrap().derive_genesis();
        let verifier = CheckpointVerifier::new(ChainState::new(genesis).unwrap());
        let verify_item = |change: fn(&mut Checkpoint)| {
            let pack = pack::encode(&[]);
            let mut checkpoint = Checkpoint {
                index: 0,
                parent: Hash::default(),
                confirmed_length: 0,
                logs: Vec::new(),
                inner_cuts: Vec::new(),
                pack_hash: pack.hash,
                effects: Vec::new(),
            };
            change(&mut checkpoint);
            let item = CheckpointItem {
                checkpoint,
                pack: pack.bytes,
                is_partial: false,
                certificate: None,
            };
            verifier.add_item(item).map_err(|error| error.to_string())
        };
        verify_item(|_| {}).unwrap();
        assert!(
            verify_item(|checkpoint| checkpoint.pack_hash = Hash::default())
                .unwrap_err()
                .contains("pack_hash")
        );
        assert!(
            verify_item(|checkpoint| checkpoint.index = 1)
                .unwrap_err()
                .contains("parent")
        );
        assert!(
            verify_item(|checkpoint| checkpoint.confirmed_length = 1)
                .unwrap_err()
                .contains("two messages")
        );
    }
}
