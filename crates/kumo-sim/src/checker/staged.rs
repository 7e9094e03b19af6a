//! Which entries a view may show without all their dependencies.

use std::{collections::BTreeMap, ops::Range};

use kumo_chain::ChainState;
use kumo_log::{EntryId, Head, LogId, Payload, PublicKey};
use kumo_order::{TailSnapshot, reference::Lengths};

use super::{StoredBranches, model::ModelEntry};

/// What a machine once stored, and did not hold when its process started.
#[derive(Debug, Default)]
pub(crate) struct DestroyedEntries {
    pub checkpoint_indexes: Range<u64>,
    pub entry_indexes: BTreeMap<LogId, Range<u64>>,
}

impl DestroyedEntries {
    /// Whether the entries before `head` include a destroyed one.
    fn affects_head(&self, head: &Head) -> bool {
        (self.entry_indexes.get(&head.log)).is_some_and(|indexes| indexes.start < head.length)
    }

    /// Whether the first `count` checkpoints include a destroyed one.
    fn affects_checkpoints(&self, count: u64) -> bool {
        !self.checkpoint_indexes.is_empty() && self.checkpoint_indexes.start < count
    }
}

/// What is known about the node whose view is checked.
pub(crate) struct StagedAllowance<'a> {
    pub key: PublicKey,
    /// Whether its process started on a damaged or copied disk that lacked a dependency of its writes.
    pub has_lost_data: bool,
    pub destroyed: &'a DestroyedEntries,
    /// Whether another machine has its key, and so writes own entries whose dependencies this one never had.
    pub has_clone: bool,
    /// Whether its disk has damage that is not known to be repaired.
    pub needs_repair: bool,
    /// Its stored entries, for the membership changes that its view omits.
    pub tail: Option<TailSnapshot>,
    /// Its acknowledged or confirmed membership changes, which leave `tail` once confirmed, possibly before its view has them.
    pub saved_changes: Vec<EntryId>,
    pub branches: &'a StoredBranches,
}

impl StagedAllowance<'_> {
    /// The unconfirmed `entries` of a view that lack a dependency, directly or not, for a permitted reason: the
    /// node wrote them after a destroyed entry or checkpoint, or every missing entry is within `losing_lengths`, the losing branches
    /// that this node has stored. `complete_chain` is the view's `chain` with every retired log.
    pub(super) fn find_staged_entries(
        &self,
        (chain, complete_chain): (&ChainState, &ChainState),
        losing_lengths: Lengths,
        entries: &[ModelEntry],
    ) -> Vec<EntryId> {
        let has_open_fork = (losing_lengths.iter())
            .any(|(&log, &length)| !is_met(chain, &Lengths::new(), Head { log, length }));
        // `assumed_lengths` would be held if the losing branches still were.
        let (mut held_lengths, mut assumed_lengths) = (Lengths::new(), losing_lengths);
        let mut staged_ids = Vec::new();
        for entry in entries {
            let (id, parsed, is_own) = (entry.id, entry.parse(), entry.writer == self.key);
            let predecessor = Head {
                log: id.log,
                length: id.index,
            };
            let heads = parsed.heads.chain([predecessor]);
            let unmet_heads =
                Vec::from_iter(heads.filter(|head| !is_met(chain, &held_lengths, *head)));
            let has_checkpoints = parsed.checkpoint_count <= chain.checkpoint_count();
            let follows_fork = |head: &Head| {
                is_met(chain, &assumed_lengths, *head)
                    || (is_own && has_open_fork && self.is_own_change(*head))
            };
            let follows_loss = |head: &Head| {
                let is_staged = |id: &EntryId| id.log == head.log && id.index < head.length;
                self.destroyed.affects_head(head)
                    // The node has yet to look up that log.
                    || (!chain.is_log_known(&head.log, 0)
                        && head.length <= complete_chain.get_log_length(&head.log))
                    || staged_ids.iter().any(is_staged)
                    || self.is_own_change(*head)
            };
            if has_checkpoints && unmet_heads.is_empty() {
                held_lengths.insert(id.log, id.index + 1);
            } else if has_checkpoints && unmet_heads.iter().all(follows_fork) {
                let length = assumed_lengths.entry(id.log).or_default();
                *length = (id.index + 1).max(*length);
                staged_ids.push(id);
            } else if is_own
                && self.has_lost_data
                && (self.has_clone
                    || (!has_checkpoints
                        && self.destroyed.affects_checkpoints(parsed.checkpoint_count))
                    || unmet_heads.iter().any(follows_loss))
            {
                staged_ids.push(id);
            }
        }
        staged_ids
    }

    /// Whether `head` ends at a stored membership change of this node. A view omits one that is staged.
    fn is_own_change(&self, head: Head) -> bool {
        let id = EntryId {
            log: head.log,
            index: head.length - 1,
        };
        if self.saved_changes.contains(&id) {
            return true;
        }
        self.tail.as_ref().is_some_and(|tail| {
            let is_change = match tail.load_slice(&head.log, head.length - 1..head.length) {
                Ok(slice) => slice.is_some_and(|slice| {
                    matches!(slice.entries.get(0).payload, Payload::Membership(_))
                }),
                Err(_) => self.needs_repair,
            };
            is_change
                && (tail.find_header(&head.log)).is_some_and(|header| header.writer == self.key)
        })
    }
}

/// Whether `chain` or `lengths` satisfies a dependency on `head`.
pub(crate) fn is_met(chain: &ChainState, lengths: &Lengths, head: Head) -> bool {
    head.length <= chain.get_log_length(&head.log)
        || lengths.get(&head.log) >= Some(&head.length)
        || (chain.logs().get(&head.log)).is_some_and(|state| state.is_closed)
}
