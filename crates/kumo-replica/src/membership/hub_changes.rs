//! What must hold before the confirmers change: the new set is within the plan, and stores the history.

use std::collections::BTreeSet;

use kumo_chain::{Membership, Role};
use kumo_confirm::ChainSize;
use kumo_log::PublicKey;
use kumo_sync::replication::{Probe, ProbeAnswer, ProbeCondition, ProbeReply};
use rand::RngExt;

use crate::{
    context::{environment::Environment, storage::ChainStorage},
    local_log::startup::get_chain_size,
};

/// The most entries that may precede a change of the confirmers and follow the history that they have shown.
const MAX_UNPROBED_ENTRIES: u64 = 4096;

pub(crate) fn build_probe(
    env: &mut Environment,
    candidate: Option<PublicKey>,
    condition: ProbeCondition,
) -> Probe {
    Probe {
        nonce: env.random().random(),
        candidate,
        condition,
    }
}

/// Whether the database must not grow to `count` confirmers. Earlier releases outgrew the plan of the genesis
/// record, so removed hubs may be replaced beyond that, but not beyond a configured `planned_count`.
pub(crate) fn exceeds_plan(storage: &ChainStorage, planned_count: Option<u8>, count: u64) -> bool {
    let chain = storage.chain();
    count > chain.genesis().get_max_confirmer_count(planned_count) as u64
        && (planned_count.is_some() || count > chain.compute_full_confirmer_count() as u64)
}

/// Whether the checkpoints that `probe` requires of its candidate are durable here.
pub(crate) fn has_required_checkpoints(storage: &ChainStorage, probe: &Probe) -> bool {
    let durable_count = storage.history().durable_checkpoint_count();
    matches!(probe.condition, ProbeCondition::StoredCheckpointCount(count) if count <= durable_count)
}

/// The members that have shown, during one attempt of a request, that they store the history.
#[derive(Debug, Default)]
pub(crate) struct HistoryHolders {
    /// The chain that they must store. It does not follow each checkpoint, or none could reach it under load.
    target: Option<ChainSize>,
    keys: BTreeSet<PublicKey>,
}

impl HistoryHolders {
    pub fn contains_key(&self, key: &PublicKey) -> bool {
        self.keys.contains(key)
    }

    /// The target, unless too many entries follow it. A change is ordered after every held entry.
    fn get_recent_target(&self, storage: &ChainStorage) -> Option<ChainSize> {
        let length = storage.chain().confirmed_length() + storage.graph().counts().held;
        (self.target).filter(|target| length <= target.confirmed_length + MAX_UNPROBED_ENTRIES)
    }

    /// Replaces a target that is not recent, and returns the checkpoint count to ask for.
    pub fn update_target(&mut self, storage: &ChainStorage) -> u64 {
        let target = self.get_recent_target(storage).unwrap_or_else(|| {
            self.keys.clear();
            get_chain_size(storage.chain())
        });
        self.target.insert(target).checkpoint_count
    }

    /// Records a candidate's own `reply`, and returns whether that makes it a holder.
    pub fn record_reply(&mut self, storage: &ChainStorage, reply: &ProbeReply) -> bool {
        let is_for_target = self.get_recent_target(storage).is_some_and(|target| {
matches!(reply.probe.condition, ProbeCondition::StoredCheckpointCount(count) if count >= target.checkpoint_count)
});
        is_for_target && reply.answer == ProbeAnswer::Satisfied && self.keys.insert(reply.signer)
    }

    /// If `next` lacks a present confirmer, and no majority of its confirmers are holders, the others of them.
    pub fn list_awaited_confirmers(
        &self,
        storage: &ChainStorage,
        next: &Membership,
    ) -> Vec<PublicKey> {
        let mut keys = next.get_keys_with_role(Role::Confirmer);
        let is_removal = (storage.chain().confirmers().keys.iter()).any(|key| !keys.contains(key));
        let holder_count = keys.iter().filter(|key| self.contains_key(key)).count();
        let is_awaited = is_removal && 2 * holder_count <= keys.len();
        keys.retain(|key| is_awaited && !self.contains_key(key));
        keys
    }
}
