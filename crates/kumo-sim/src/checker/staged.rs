//! Which entries a view may show without all their dependencies.

use std::collections::BTreeMap;

use kumo_chain::ChainState;
use kumo_log::{EntryId, Head, LogId, PublicKey};
use kumo_order::TailSnapshot;

use super::{WriteLedger, model::ModelEntry};

/// What is known about the node whose view is checked.
pub(crate) struct StagedAllowance {
    pub key: PublicKey,
    /// Whether its process started on a damaged or copied disk that lacked a dependency of its writes.
    pub has_lost_data: bool,
    /// Whether its disk has damage that is not known to be repaired.
    pub needs_repair: bool,
    /// Its stored entries, for the writers of their logs.
    pub tail: Option<TailSnapshot>,
}

impl StagedAllowance {
    /// The unconfirmed `entries` of a view that lack a dependency, directly or not, for a permitted reason: the
    /// node has lost data and wrote them, or the dependency is in an open log of a forked key.
    pub(super) fn find_staged_entries(
        &self,
        chain: &ChainState,
        ledger: &WriteLedger,
        entries: &[ModelEntry],
    ) -> Vec<EntryId> {
        let is_forked = |log: &LogId| {
            match chain.logs().get(log) {
                Some(state) => !state.is_closed && ledger.may_have_forked(&state.header.writer),
                // Damage may have taken the checkpoint that discarded the branch.
                None => self.needs_repair && ledger.is_log_of_forked_key(log),
            }
        };
        // A view omits the node's staged membership changes, which may wait for a forked log.
        let is_stored_own_entry = |head: Head| {
            self.tail.as_ref().is_some_and(|tail| {
                head.length <= tail.get_lengths(&head.log).stored
                    && tail
                        .find_header(&head.log)
                        .is_some_and(|header| header.writer == self.key)
            })
        };
        let (mut held_lengths, mut staged_lengths) = (BTreeMap::new(), BTreeMap::new());
        let mut staged_ids = Vec::new();
        for entry in entries {
            let (id, parsed, is_own) = (entry.id, entry.parse(), entry.writer == self.key);
            let is_unmet = |head: &Head| {
                let state = chain.logs().get(&head.log);
                let length = held_lengths.get(&head.log).copied();
                head.length > length.unwrap_or(chain.get_log_length(&head.log))
                    && !state.is_some_and(|state| state.is_closed)
            };
            let predecessor = Head {
                log: id.log,
                length: id.index,
            };
            let unmet_heads = Vec::from_iter(parsed.heads.chain([predecessor]).filter(is_unmet));
            let has_checkpoints = parsed.checkpoint_count <= chain.checkpoint_count();
            let follows_fork = |head: &Head| {
                is_forked(&head.log)
                    || ((staged_lengths.get(&head.log) >= Some(&head.length)
                        || (is_own && is_stored_own_entry(*head)))
                        && chain.logs().keys().any(is_forked))
            };
            if has_checkpoints && unmet_heads.is_empty() {
                held_lengths.insert(id.log, id.index + 1);
            } else if (is_own && self.has_lost_data)
                || (has_checkpoints && unmet_heads.iter().all(follows_fork))
            {
                staged_lengths.insert(id.log, id.index + 1);
                staged_ids.push(id);
            }
        }
        staged_ids
    }
}
