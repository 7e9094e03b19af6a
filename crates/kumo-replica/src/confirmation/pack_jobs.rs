//! Encoding the packs of large checkpoints off the replica's thread, several at a time.
//!
//! A checkpoint's cuts depend only on the log lengths before it, so a leader drafts several ahead. It
//! links each to its parent once that one's pack, and therefore its hash, is known.

use std::collections::{BTreeMap, VecDeque};

use kumo_chain::{ChainState, Checkpoint};
use kumo_confirm::HashedCheckpoint;
use kumo_log::{
    Hash, LogId,
    pack::{self, Pack},
};
use kumo_order::{Collection, Draft, LoadError, ProposalLimits};
use rand::RngExt;

use crate::context::{
    Context,
    environment::Environment,
    jobs::{JobOutput, PackSlot},
    storage::ChainStorage,
};

/// A larger checkpoint compresses better, and a smaller one takes less of a device's memory.
const PROPOSAL_LIMITS: ProposalLimits = ProposalLimits {
    max_entries: 65_536,
    max_bytes: 4 << 20,
    max_cuts: kumo_chain::MAX_CUTS,
    // The rest of a full checkpoint is for fresh writes, which a backlog with earlier timestamps would otherwise precede.
    max_loose_entries: 64_512,
    applies_waivers: true,
};
/// The most drafts of a leader, and the most packs that a follower encodes ahead.
const MAX_PACK_JOBS: usize = 4;
/// A draft that follows another has this many times the entries of the smallest job, so that drafting
/// ahead does not make packs small.
const FOLLOWING_DRAFT_RATIO: u64 = 8;

#[derive(Default)]
pub(crate) struct PackJobs {
    /// The hash of the checkpoint that the first draft follows.
    parent: Hash,
    /// The hash of the last returned checkpoint. Only its child continues its term.
    last_proposal: Hash,
    drafts: VecDeque<PendingDraft>,
    draft_count: u64,
    /// The packs of proposed checkpoints by their index and hash, or `None` while the job runs.
    proposed_packs: BTreeMap<(u64, Hash), Option<Pack>>,
}

/// A checkpoint whose `parent` and `pack_hash` are not set yet.
struct PendingDraft {
    id: u64,
    checkpoint: Checkpoint,
    pack: Option<Pack>,
    /// Whether it left out held entries.
    is_full: bool,
    /// The chain state after it, apart from the last hash, if another draft may follow.
    next_base: Option<ChainState>,
}

/// The result of [`PackJobs::poll_proposal`].
pub(crate) enum ProposalPoll {
    Ready {
        checkpoint: HashedCheckpoint,
        pack: Pack,
        is_full: bool,
    },
    Pending,
    Idle,
}

impl PackJobs {
    /// Drops the work that the chain has passed, and the drafts of a former leader.
    pub fn discard_obsolete(&mut self, checkpoint_count: u64, is_leader: bool) {
        self.proposed_packs
            .retain(|(index, _), _| *index >= checkpoint_count);
        if !is_leader {
            self.drafts.clear();
        }
    }

    /// Whether a job is encoding the pack of `checkpoint`.
    pub fn is_encoding(&self, checkpoint: &HashedCheckpoint) -> bool {
        matches!(self.proposed_packs.get(&get_key(checkpoint)), Some(None))
    }

    /// Takes the pack that a job encoded from the verified entries of `checkpoint`.
    pub fn take_pack(&mut self, checkpoint: &HashedCheckpoint) -> Option<Pack> {
        self.proposed_packs.remove(&get_key(checkpoint))?
    }

    /// Returns whether `pack` is still needed.
    pub fn finish_job(&mut self, slot: PackSlot, pack: Pack) -> bool {
        let slot = match slot {
            PackSlot::Draft(id) => self
                .drafts
                .iter_mut()
                .find_map(|draft| (draft.id == id).then_some(&mut draft.pack)),
            PackSlot::Proposed(key) => self.proposed_packs.get_mut(&key),
        };
        slot.map(|slot| *slot = Some(pack)).is_some()
    }

    /// Returns the checkpoint that follows `base` if its pack is encoded, and starts on later ones.
    pub fn poll_proposal(
        &mut self,
        context: &mut Context,
        base: &ChainState,
        max_lengths: &BTreeMap<LogId, u64>,
    ) -> Result<ProposalPoll, LoadError> {
        if std::mem::replace(&mut self.parent, base.last_hash()) != base.last_hash() {
            self.drafts.clear();
        }
        while self.drafts.len() < MAX_PACK_JOBS && self.add_draft(context, base, max_lengths)? {}
        let Some(pack) = self.drafts.front_mut().map(|draft| draft.pack.take()) else {
            return Ok(ProposalPoll::Idle);
        };
        let Some((pack, draft)) = pack.and_then(|pack| Some((pack, self.drafts.pop_front()?)))
        else {
            return Ok(ProposalPoll::Pending);
        };
        let mut checkpoint = Checkpoint {
            parent: self.parent,
            pack_hash: pack.hash,
            ..draft.checkpoint
        };
        if self.parent != self.last_proposal {
            checkpoint.start_term(context.env.random().random());
        }
        let checkpoint = HashedCheckpoint::from(checkpoint);
        (self.parent, self.last_proposal) = (checkpoint.hash(), checkpoint.hash());
        Ok(ProposalPoll::Ready {
            checkpoint,
            pack,
            is_full: draft.is_full || !self.drafts.is_empty(),
        })
    }

    /// Drafts one more checkpoint after `base` and the earlier drafts. Returns whether there was one.
    fn add_draft(
        &mut self,
        context: &mut Context,
        base: &ChainState,
        max_lengths: &BTreeMap<LogId, u64>,
    ) -> Result<bool, LoadError> {
        let graph = context.storage.graph_mut();
        let count_excluded = |(log, length): (_, &u64)| {
            let length = graph.chain().get_log_length(log).max(*length);
            graph.get_held_length(log).saturating_sub(length)
        };
        let excluded_count: u64 = max_lengths.iter().map(count_excluded).sum();
        let held_end = graph.chain().confirmed_length() + graph.counts().held - excluded_count;
        let min_count = FOLLOWING_DRAFT_RATIO * context.env.min_job_entries();
        let base = match self.drafts.back().map(|last| &last.next_base) {
            None => base,
            Some(Some(base)) if held_end >= base.confirmed_length() + min_count => base,
            Some(_) => return Ok(false),
        };
        let limits = ProposalLimits {
            max_entries: PROPOSAL_LIMITS.max_entries / context.env.checkpoint_divisor,
            max_loose_entries: PROPOSAL_LIMITS.max_loose_entries / context.env.checkpoint_divisor,
            ..PROPOSAL_LIMITS
        };
        let Some(Draft { checkpoint, slices }) =
            graph.draft_proposal(base, &limits, max_lengths)?
        else {
            return Ok(false);
        };
        if context.storage.has_unscanned_logs && base.ends_unknown_log(&checkpoint) {
            // The leader resigns, since fetching the history may take hours.
            context
                .env
                .emit_event(crate::context::event::Event::BatchRefused);
            return Ok(false);
        }
        let is_large = is_large_checkpoint(&context.env, base, &checkpoint);
        let next_base =
            (is_large && checkpoint.effects.is_empty()).then(|| base.apply(&checkpoint));
        self.draft_count += 1;
        let id = self.draft_count;
        self.drafts.push_back(PendingDraft {
            id,
            pack: (!is_large).then(|| pack::encode(&slices)),
            is_full: checkpoint.confirmed_length < held_end,
            next_base: next_base.and_then(Result::ok),
            checkpoint,
        });
        if is_large {
            context.env.start_urgent_job(move || {
                JobOutput::Pack(PackSlot::Draft(id), pack::encode(&slices))
            });
        }
        Ok(true)
    }

    /// Starts encoding the large ones of the `proposed` checkpoints, which follow `base`, up to the first
    /// that is invalid or whose entries are not held.
    pub fn encode_proposed_packs(
        &mut self,
        storage: &ChainStorage,
        env: &mut Environment,
        mut base: ChainState,
        proposed: &[HashedCheckpoint],
        has_body: impl Fn(&Hash) -> bool,
    ) -> Option<()> {
        let is_known = |packs: &BTreeMap<_, _>, checkpoint| {
            let key = get_key(checkpoint);
            packs.contains_key(&key) || has_body(&key.1)
        };
        let proposed = &proposed[..proposed.len().min(MAX_PACK_JOBS)];
        // Applying a checkpoint takes time for each of its logs, and this runs for every new entry.
        let last_index = (proposed.iter())
            .rposition(|checkpoint| !is_known(&self.proposed_packs, checkpoint))?;
        for (index, checkpoint) in proposed[..=last_index].iter().enumerate() {
            if index > 0 {
                base = base.apply(&proposed[index - 1]).ok()?;
            }
            let (key, packs) = (get_key(checkpoint), &self.proposed_packs);
            if !is_known(packs, checkpoint)
                && packs.len() < MAX_PACK_JOBS
                && is_large_checkpoint(env, &base, checkpoint)
            {
                let collection = storage.graph().collect(&base, checkpoint);
                let Ok(Collection::Ready(slices)) = collection else {
                    return None;
                };
                self.proposed_packs.insert(key, None);
                env.start_urgent_job(move || {
                    JobOutput::Pack(PackSlot::Proposed(key), pack::encode(&slices))
                });
            }
        }
        Some(())
    }
}

fn get_key(checkpoint: &HashedCheckpoint) -> (u64, Hash) {
    (checkpoint.index, checkpoint.hash())
}

fn is_large_checkpoint(env: &Environment, base: &ChainState, checkpoint: &Checkpoint) -> bool {
    checkpoint.confirmed_length >= base.confirmed_length() + env.min_job_entries()
}
