//! Turns staged entries into held ones as their dependencies are met.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};

use hashbrown::HashMap;
use kumo_chain::{ChainState, Roles};
use kumo_log::{Entry, EntryId, Head, Heads, LogId, PublicKey, Run};
use smallvec::SmallVec;

use super::Graph;
use crate::{BatchId, LoadError, LogSlot, anchor::decode_weight, iter_waived_logs};

/// Why the first staged entry of a log is not held.
enum Wait {
    Checkpoints(u64),
    Heads {
        heads: Vec<Head>,
        unmet_count: usize,
    },
    /// Its writer lacked the needed role, or it depends on itself.
    Invalid,
    /// It follows a checkpoint of another confirmed chain.
    OtherChain,
}

/// Each log with a staged entry is either ready to be examined or waiting.
#[derive(Default)]
pub(super) struct Waits {
    /// By the batch of the first staged entry, so that a spilled batch is decoded about once.
    ready: BTreeSet<(BatchId, LogSlot)>,
    reasons: HashMap<LogSlot, Wait>,
    by_head: BTreeSet<(Head, LogSlot)>,
    by_checkpoint_count: BTreeSet<(u64, LogSlot)>,
    /// The lengths that count as held during [`Graph::list_withdrawn_heads`].
    assumed_lengths: BTreeMap<LogId, u64>,
    /// The heads of waiting entries that follow this chain, with the greatest checkpoint count of those. Their writers
    /// have held these heads on this chain, whichever term the signature that is stored here has.
    attested_heads: BTreeMap<Head, u64>,
}

impl Waits {
    fn insert(&mut self, slot: LogSlot, wait: Wait) {
        match &wait {
            Wait::Checkpoints(count) => {
                self.by_checkpoint_count.insert((*count, slot));
            }
            Wait::Heads { heads, .. } => {
                self.by_head.extend(heads.iter().map(|head| (*head, slot)))
            }
            Wait::Invalid | Wait::OtherChain => {}
        }
        self.reasons.insert(slot, wait);
    }

    pub fn remove(&mut self, slot: LogSlot) {
        match self.reasons.remove(&slot) {
            Some(Wait::Checkpoints(count)) => {
                self.by_checkpoint_count.remove(&(count, slot));
            }
            Some(Wait::Heads { heads, .. }) => {
                for head in heads {
                    self.by_head.remove(&(head, slot));
                }
            }
            Some(Wait::Invalid | Wait::OtherChain) | None => {}
        }
    }

    /// Whether an entry that follows at least `checkpoint_count` checkpoints of this chain depends on `id`.
    pub fn is_attested(&self, id: EntryId, checkpoint_count: u64) -> bool {
        let [first, last] = [id.index + 1, u64::MAX].map(|length| Head {
            log: id.log,
            length,
        });
        (self.attested_heads.range(first..=last)).any(|(_, count)| *count >= checkpoint_count)
    }

    /// The logs that are marked for examination, and do not wait.
    pub fn iter_ready_slots(&self) -> impl Iterator<Item = LogSlot> {
        let slots = self.ready.iter().map(|(_, slot)| *slot);
        slots.filter(|slot| !self.reasons.contains_key(slot))
    }

    /// The waits for at most `length` entries of `log`.
    pub fn iter_by_head(&self, log: LogId, length: u64) -> impl Iterator<Item = (Head, LogSlot)> {
        let first = (Head { log, length: 0 }, LogSlot(0));
        let last = (Head { log, length }, LogSlot(u32::MAX));
        self.by_head.range(first..=last).copied()
    }
}

/// Decides whether the term of a run admits its entries to a chain.
///
/// The term is that of the last entry. Anyone can join a run to an earlier one, whose signature had another term.
pub(super) struct TermCheck<'a> {
    run: &'a Run,
    last_checkpoint_count: OnceCell<u64>,
}

impl<'a> TermCheck<'a> {
    pub fn new(run: &'a Run) -> Self {
        Self {
            run,
            last_checkpoint_count: OnceCell::new(),
        }
    }

    pub fn is_valid(&self, chain: &ChainState, checkpoint_count: u64) -> bool {
        self.find_wait(chain, checkpoint_count).is_none()
    }

    fn find_wait(&self, chain: &ChainState, checkpoint_count: u64) -> Option<Wait> {
        let is_contradicted =
            |count| chain.compare_term(count, self.run.signature.term) == Some(false);
        if !is_contradicted(checkpoint_count) {
            return None;
        }
        let last_count = *self.last_checkpoint_count.get_or_init(|| {
            (self.run.slice.entries.iter().last()).map_or(0, |entry| entry.checkpoint_count)
        });
        if last_count > chain.checkpoint_count() {
            return Some(Wait::Checkpoints(last_count));
        }
        is_contradicted(last_count).then_some(Wait::OtherChain)
    }
}

impl Graph {
    /// The writer of each staged entry that waits for `log`, with the length that it waits for.
    pub fn iter_waiting_writers(&self, log: &LogId) -> impl Iterator<Item = (PublicKey, u64)> {
        let waits = self.waits.iter_by_head(*log, u64::MAX);
        waits.map(|(head, slot)| (self.state.get_tail(slot).header.writer, head.length))
    }

    /// The writers with an entry that follows another confirmed chain. Only an operator's merge confirms it.
    pub fn collect_other_chain_writers(&self) -> BTreeSet<PublicKey> {
        let tails = (self.iter_active_tails())
            .filter(|tail| matches!(self.waits.reasons.get(&tail.slot), Some(Wait::OtherChain)));
        tails.map(|tail| tail.header.writer).collect()
    }

    /// The stored end of each log of `writer` whose first staged entry follows a checkpoint that this chain lacks.
    pub fn list_ends_after_unknown_checkpoints(&self, writer: &PublicKey) -> Vec<Head> {
        let tails = self.iter_active_tails().filter(|tail| {
            tail.header.writer == *writer
                && matches!(
                    self.waits.reasons.get(&tail.slot),
                    Some(Wait::Checkpoints(_) | Wait::OtherChain)
                )
        });
        Vec::from_iter(tails.map(|tail| Head {
            log: tail.id,
            length: tail.lengths.stored,
        }))
    }

    /// The logs whose first staged entry waits for `log`.
    pub fn iter_waiting_logs(&self, log: &LogId) -> impl Iterator<Item = LogId> {
        let waits = self.waits.iter_by_head(*log, u64::MAX);
        waits.map(|(_, slot)| self.state.get_tail(slot).id)
    }

    /// The writer of each staged entry that waits for entries that are not stored, with the first of those.
    pub fn iter_missing_entries(&self) -> impl Iterator<Item = (PublicKey, EntryId)> {
        self.waits
            .by_head
            .iter()
            .filter_map(|&(Head { log, length }, slot)| {
                let index = self.get_stored_length(&log);
                (index < length).then(|| {
                    (
                        self.state.get_tail(slot).header.writer,
                        EntryId { log, index },
                    )
                })
            })
    }

    /// The heads of the staged entries that would be held if the losing branches of forks, which had
    /// `discarded_lengths`, still were, and the end of those entries in each log. Unless `discarded_lengths` is empty,
    /// it examines every unconfirmed entry twice.
    pub fn list_withdrawn_heads(
        &mut self,
        discarded_lengths: &BTreeMap<LogId, u64>,
    ) -> Result<(Vec<Head>, Vec<Head>), LoadError> {
        if discarded_lengths.is_empty() || self.counts.staged == 0 {
            return Ok(Default::default());
        }
        self.withdraw_held_entries();
        self.waits.assumed_lengths = discarded_lengths.clone();
        let result = self.hold_ready_entries();
        let mut heads = self.state.compute_heads(None);
        let ends = self.iter_logs().map(|(log, _, lengths)| Head {
            log,
            length: lengths.held,
        });
        let mut ends = Vec::from_iter(ends);
        self.withdraw_held_entries();
        result.and(self.hold_ready_entries())?;
        heads.retain(|head| !self.state.is_held(*head));
        ends.retain(|end| !self.state.is_held(*end));
        Ok((heads, ends))
    }

    /// Marks a log for examination if it has a staged entry that is not known to wait.
    pub(super) fn schedule_log(&mut self, slot: LogSlot) {
        let tail = self.state.get_tail(slot);
        if tail.lengths.held < tail.lengths.stored && !self.waits.reasons.contains_key(&slot) {
            let (_, run) = tail.get_run(tail.lengths.held);
            self.waits.ready.insert((run.batch.id, slot));
        }
    }

    /// Holds every entry whose dependencies are met.
    pub(super) fn hold_ready_entries(&mut self) -> Result<(), LoadError> {
        while let Some((_, slot)) = self.waits.ready.pop_first() {
            let result = self.hold_next_run(slot);
            self.schedule_log(slot);
            result?;
        }
        Ok(())
    }

    /// Stages every unconfirmed entry again, because one that was held is gone or means something else.
    pub(super) fn withdraw_held_entries(&mut self) {
        self.state.generation += 1;
        self.state.first_intact_generation = self.state.generation;
        self.state.anchors.clear();
        self.log_anchors.clear();
        self.waivers.clear();
        for slot in Vec::from_iter(self.active_logs.values().copied()) {
            self.withdraw_log(slot);
        }
        self.schedule_staged_logs();
    }

    /// Discards every wait, and marks each log with a staged entry for examination.
    pub(super) fn schedule_staged_logs(&mut self) {
        self.waits = Waits::default();
        for slot in Vec::from_iter(self.active_logs.values().copied()) {
            self.schedule_log(slot);
        }
    }

    /// Stages the unconfirmed entries of one log. The caller withdraws what depends on them.
    pub(super) fn withdraw_log(&mut self, slot: LogSlot) {
        self.update_log(slot, |tail| {
            let confirmed = tail.lengths.confirmed;
            (tail.lengths.held, tail.lengths.anchored) = (confirmed, confirmed);
            tail.covered_length = confirmed;
            tail.clear_referrers();
            tail.recount_staged_bytes();
        });
    }

    /// Schedules the logs that waited only for the first `length` entries of `log`.
    pub(super) fn wake_head_waiters(&mut self, log: LogId, length: u64) {
        if self.waits.by_head.is_empty() {
            return;
        }
        let met: SmallVec<[_; 4]> = self.waits.iter_by_head(log, length).collect();
        for (head, slot) in met {
            self.waits.by_head.remove(&(head, slot));
            self.waits.attested_heads.remove(&head);
            if let Some(Wait::Heads { unmet_count, .. }) = self.waits.reasons.get_mut(&slot) {
                *unmet_count -= 1;
                if *unmet_count == 0 {
                    self.waits.reasons.remove(&slot);
                    self.schedule_log(slot);
                }
            }
        }
    }

    /// Schedules the logs that waited for checkpoints that the graph now has.
    pub(super) fn wake_checkpoint_waiters(&mut self) {
        while let Some(&(count, slot)) = self.waits.by_checkpoint_count.first()
            && count <= self.chain().checkpoint_count()
        {
            self.waits.remove(slot);
            self.schedule_log(slot);
        }
    }

    /// Holds the first staged entries of a log, up to the end of their run or page, or an unmet dependency.
    fn hold_next_run(&mut self, slot: LogSlot) -> Result<(), LoadError> {
        let tail = self.state.get_tail(slot);
        let (log, writer, mut length) = (tail.id, tail.header.writer, tail.lengths.held);
        if length >= tail.lengths.stored || self.waits.reasons.contains_key(&slot) {
            return Ok(());
        }
        let (run_end, _) = tail.get_run(length);
        let mut run = tail.load_run_part(length..run_end)?;
        let slice = run.slice.intersect(length..u64::MAX);
        if slice.end() < run_end {
            // The term is that of the last entry.
            run = tail.load_run_part(run_end - 1..run_end)?;
        }
        let term_check = TermCheck::new(&run);
        let mut cached_roles: Option<(u64, Roles)> = None;
        let mut result = Ok(());
        for entry in slice.entries.iter() {
            let count = entry.checkpoint_count;
            let id = EntryId { log, index: length };
            let roles = match cached_roles {
                Some((cached_count, roles)) if cached_count == count => roles,
                _ => {
                    let roles = self.chain().membership().get_roles_at(&writer, count);
                    match term_check.find_wait(self.chain(), count) {
                        None => cached_roles = Some((count, roles)),
                        Some(_) if self.waits.is_attested(id, count) => {}
                        Some(wait) => {
                            self.waits.insert(slot, wait);
                            break;
                        }
                    }
                    roles
                }
            };
            if let Some(wait) = self.find_wait(id, &entry, roles) {
                if let Wait::Heads { heads, .. } = &wait
                    && (self.chain().compare_term(count, run.signature.term) == Some(true)
                        || self.waits.is_attested(id, count))
                {
                    self.attest_heads(heads, count);
                }
                self.waits.insert(slot, wait);
                break;
            }
            if let Some(weight) = decode_weight(&entry.payload) {
                result = self.hold_anchor(slot, length, weight, entry.heads);
                if result.is_err() {
                    break;
                }
            }
            for waived_log in iter_waived_logs(entry, roles) {
                let (_, logs) = self.waivers.entry(id).or_insert((writer, Vec::new()));
                logs.push(waived_log);
            }
            length += 1;
            for head in entry.heads {
                self.state.record_reference(slot, head);
            }
        }
        if length > slice.start {
            self.update_log(slot, |tail| tail.raise_held_length(length));
            self.wake_head_waiters(log, length);
        }
        result
    }

    /// Records that an entry after `checkpoint_count` checkpoints of this chain depends on `heads`.
    fn attest_heads(&mut self, heads: &[Head], checkpoint_count: u64) {
        for head in heads {
            let previous_count = self.waits.attested_heads.get(head).copied();
            if previous_count >= Some(checkpoint_count) {
                continue;
            }
            self.waits.attested_heads.insert(*head, checkpoint_count);
            if let Some(slot) = self.state.find_tail(&head.log).map(|tail| tail.slot) {
                self.waits.remove(slot);
                self.schedule_log(slot);
            }
        }
    }

    fn hold_anchor(
        &mut self,
        slot: LogSlot,
        index: u64,
        weight: u64,
        heads: Heads<'_>,
    ) -> Result<(), LoadError> {
        self.update_log(slot, |tail| tail.raise_held_length(index));
        let heads = heads.filter_map(|head| self.resolve_head(head));
        let mut anchor = self.resolve_anchor(slot, index, weight, heads);
        self.close_cut(&mut anchor)?;
        self.update_log(slot, |tail| tail.raise_held_length(index + 1));
        self.cover_lengths(anchor.iter_covered());
        self.register_anchor(anchor);
        Ok(())
    }

    #[inline]
    fn find_wait(&self, id: EntryId, entry: &Entry<'_>, roles: Roles) -> Option<Wait> {
        if entry.checkpoint_count > self.chain().checkpoint_count() {
            return Some(Wait::Checkpoints(entry.checkpoint_count));
        }
        if !roles.permits(&entry.payload) {
            return Some(Wait::Invalid);
        }
        let mut heads = Vec::new();
        for head in entry.heads {
            if head.log == id.log && head.length > id.index {
                return Some(Wait::Invalid);
            }
            if head.log != id.log
                && !self.state.is_held(head)
                && self.waits.assumed_lengths.get(&head.log) < Some(&head.length)
            {
                heads.push(head);
            }
        }
        heads.sort_unstable();
        heads.dedup();
        let unmet_count = heads.len();
        (unmet_count > 0).then_some(Wait::Heads { heads, unmet_count })
    }
}
