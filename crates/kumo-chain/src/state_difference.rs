//! The chain state of a step: what any state from the step's start on lacks of the one at its end.

use kumo_log::{DecodeError, Hash, codec};

use crate::ChainState;

impl ChainState {
    /// A hash of the part of this state that is equal on all nodes.
    pub fn compute_shared_hash(&self) -> Hash {
        Hash::compute("kumo chain state 1", &[&self.encode_pieces().concat()])
    }

    /// Encodes this state for a node whose chain has at least `start_count` of its checkpoints. The members are omitted if
    /// they have not changed since, and so are the unchanged logs.
    pub fn encode_difference(&self, start_count: u64) -> Vec<u8> {
        let mut changed = self.clone();
        changed.logs = (self.logs.resident().iter())
            .filter(|(_, state)| state.checkpoint_index >= start_count)
            .map(|(log, state)| (*log, *state))
            .collect::<imbl::OrdMap<_, _>>()
            .into();
        let pieces = changed.encode_pieces();
        let mut head = changed.without_logs();
        let has_members = self.membership.has_member_change_after(start_count);
        if !has_members {
            head.membership.copy_members(&Default::default());
        }
        [codec::encode(&(has_members, head)), pieces[1..].concat()].concat()
    }

    /// Returns the later state of an [`Self::encode_difference`], without its retired logs. The caller compares its
    /// [hash](Self::compute_shared_hash).
    pub fn apply_difference(&self, bytes: &[u8]) -> Result<Self, DecodeError> {
        let ((has_members, mut chain), bytes) = codec::decode_prefix_within::<(bool, Self)>(
            "chain state",
            bytes,
            codec::MemoryLimit::Unlimited,
        )?;
        if !has_members {
            chain.membership.copy_members(&self.membership);
        }
        let logs = (self.logs.resident().iter())
            .filter(|(log, state)| !chain.is_retired(log, state))
            .map(|(log, state)| (*log, *state))
            .collect::<imbl::OrdMap<_, _>>();
        chain.logs = logs.into();
        chain.insert_compact_logs(bytes)?;
        Ok(chain)
    }
}
