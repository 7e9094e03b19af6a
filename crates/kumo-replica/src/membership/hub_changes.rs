//! What must hold before the confirmers change: the new set is within the plan, and stores the history.
//!
//! Both are asked by probes, which nodes of every release relay. So a probe's condition is part of its
//! nonce, and the kind of an answer is part of what it signs.

use std::collections::BTreeSet;

use kumo_chain::{Membership, Role};
use kumo_confirm::ChainSize;
use kumo_log::{DatabaseId, PublicKey};
use kumo_sync::replication::{Peers, Probe, ProbeReply};
use rand::RngExt;

use crate::{
    context::{environment::Environment, storage::ChainStorage},
    local_log::startup::get_chain_size,
    replication::lag::get_known_checkpoint_count,
};

/// A nonce with this prefix has a condition in its next [`CONDITION_BYTES`], little-endian.
const CONDITION_PREFIX: &[u8] = b"hub";
const CONDITION_BYTES: usize = 5;
/// The most entries that may precede a change of the confirmers and follow the history that they have shown.
const MAX_UNPROBED_ENTRIES: u64 = 4096;

/// What a [`ProbeReply`] states.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ProbeAnswer {
    /// The only answer of earlier releases, which ignore the condition.
    Plain,
    /// The candidate durably stores every checkpoint up to the condition's count.
    HistoryStored,
    /// The condition's confirmer count exceeds the plan of the signer.
    PlanExceeded,
    /// The candidate implements the probed rules version.
    RulesSupported,
}

impl ProbeAnswer {
    fn tag(self) -> &'static [u8] {
        match self {
            Self::Plain => &[],
            Self::HistoryStored => &[1],
            Self::PlanExceeded => &[2],
            Self::RulesSupported => &[3],
        }
    }

    pub fn sign_reply(self, env: &Environment, probe: Probe) -> ProbeReply {
        ProbeReply::sign(env.keypair(), &env.database(), probe, self.tag())
    }

    /// The answer that `reply` is a signature of.
    pub fn verify_reply(reply: &ProbeReply, database: &DatabaseId) -> Option<Self> {
        let answers = [
            Self::Plain,
            Self::HistoryStored,
            Self::PlanExceeded,
            Self::RulesSupported,
        ];
        (answers.into_iter()).find(|answer| reply.verify(database, answer.tag()))
    }
}

/// `condition` is the checkpoint count that `candidate` must store, or else the next confirmer count.
pub(crate) fn build_probe(
    env: &mut Environment,
    candidate: Option<PublicKey>,
    condition: u64,
) -> Probe {
    let mut nonce: [u8; 16] = env.random().random();
    let prefix = [
        CONDITION_PREFIX,
        &condition.to_le_bytes()[..CONDITION_BYTES],
    ]
    .concat();
    nonce[..prefix.len()].copy_from_slice(&prefix);
    Probe { nonce, candidate }
}

/// `None` for the probe of an earlier release.
pub(crate) fn read_condition(probe: &Probe) -> Option<u64> {
    let (rest, mut bytes) = (probe.nonce.strip_prefix(CONDITION_PREFIX)?, [0; 8]);
    bytes[..CONDITION_BYTES].copy_from_slice(&rest[..CONDITION_BYTES]);
    Some(u64::from_le_bytes(bytes))
}

/// Whether the database must not grow to `count` confirmers. Earlier releases outgrew the plan of the genesis
/// record, so removed hubs may be replaced beyond that, but not beyond a configured `planned_count`.
pub(crate) fn exceeds_plan(storage: &ChainStorage, planned_count: Option<u8>, count: u64) -> bool {
    let chain = storage.chain();
    count > chain.genesis().get_max_confirmer_count(planned_count) as u64
        && (planned_count.is_some() || count > chain.compute_full_confirmer_count() as u64)
}

/// Whether the checkpoints that `probe` requires of its candidate are durable here. Without a condition,
/// those are all that the peers report.
pub(crate) fn has_required_checkpoints(
    storage: &ChainStorage,
    peers: &Peers,
    probe: &Probe,
) -> bool {
    let required_count =
        read_condition(probe).unwrap_or_else(|| get_known_checkpoint_count(storage, peers));
    storage.history().durable_checkpoint_count() >= required_count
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

    /// Records a candidate's own `answer`, and returns whether that makes it a holder. An earlier release
    /// does not say how much it stores, so its answer counts only if it is a confirmer already.
    pub fn record_reply(
        &mut self,
        storage: &ChainStorage,
        reply: &ProbeReply,
        answer: ProbeAnswer,
    ) -> bool {
        let is_for_target = (self.get_recent_target(storage))
            .is_some_and(|target| read_condition(&reply.probe) >= Some(target.checkpoint_count));
        is_for_target
            && (answer == ProbeAnswer::HistoryStored || storage.is_confirmer(&reply.signer))
            && self.keys.insert(reply.signer)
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
