//! What a confirmer derives from its graph: anchors, proposals, and the content of a proposal.

use std::collections::{BTreeMap, BTreeSet};

use hashbrown::HashMap;
use kumo_chain::{ChainState, Checkpoint, Cut, LogUpdate, MAX_CUTS};
use kumo_log::{
    Anchor, Entry, EntryId, Hash, Head, LogId, MAX_ENTRY_BYTES, MAX_HEADS, Payload, Slice,
    pack::{self, MAX_PACK_BYTES, MAX_PACK_ENTRIES, Pack},
};

use super::Graph;
use super::hold::{TermCheck, Waits};
use crate::{
    EntryLocation, LoadError, LogSlot, SliceError, TailSnapshot,
    log_tail::LogTail,
    merge::{EntrySource, Item, LogRange, Merger},
    segment::{derive_effects, is_confirmed, verify_cuts_and_effects},
    waiver::can_waive,
    window::WindowLoader,
};

/// A log with at most this many entries left has fresh writes.
const MAX_FRESH_LOG_ENTRIES: u64 = 256;
/// The most fresh writes that one checkpoint takes ahead of the loose order.
const MAX_FRESH_ENTRIES: usize = 1024;
/// The most logs in a checkpoint. With the next limits, it keeps the headers of a full pipeline within one message.
const MAX_LOGS: usize = 8192;
/// No cut is added once the cuts have this many heads for each log, within [`CUT_HEAD_LIMITS`].
const MAX_CUT_HEADS_PER_LOG: usize = 16;
const CUT_HEAD_LIMITS: (usize, usize) = (2048, 32_768);
/// No entry is added once the membership entries and fork proofs, whose effects a header repeats, have this size.
const MAX_EFFECT_BYTES: usize = 64 << 10;

/// Bounds on one checkpoint. Each is also capped by the limits of a pack and a checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ProposalLimits {
    /// The most entries.
    pub max_entries: usize,
    /// No entry is added once the entries have this size.
    pub max_bytes: usize,
    /// The most cuts.
    pub max_cuts: usize,
    /// After this many loose entries, only fresh writes that depend on no omitted entry are added.
    pub max_loose_entries: usize,
    /// Whether a checkpoint with a waiver also takes the staged entries that this releases. They have
    /// the other limits to themselves.
    pub applies_waivers: bool,
}

impl Default for ProposalLimits {
    fn default() -> Self {
        Self {
            max_entries: MAX_PACK_ENTRIES,
            max_bytes: MAX_PACK_BYTES - MAX_ENTRY_BYTES,
            max_cuts: MAX_CUTS,
            max_loose_entries: usize::MAX,
            applies_waivers: true,
        }
    }
}

/// The next checkpoint of a chain.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Proposal {
    /// The checkpoint, with its effects and the hash of `pack`.
    pub checkpoint: Checkpoint,
    /// Its entries.
    pub pack: Pack,
}

/// A [`Proposal`] whose pack is not encoded yet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Draft {
    /// The checkpoint, whose `pack_hash` is not set.
    pub checkpoint: Checkpoint,
    /// Its entries, one slice per log.
    pub slices: Vec<Slice>,
}

/// What a graph has of a proposed checkpoint.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Collection {
    /// The valid entries, one slice per log. The caller checks `pack_hash`.
    Ready(Vec<Slice>),
    /// Some entries are not held.
    Missing,
    /// The graph has another branch of this log.
    Conflict(LogId),
    /// The graph holds the entries, and the checkpoint is wrong for them.
    Invalid(SliceError),
}

impl Graph {
    /// The next step of the graph's order after `base`, if there is one.
    ///
    /// `base` is the graph's chain, extended by the checkpoints that await their certificates.
    pub fn propose(
        &mut self,
        base: &ChainState,
        limits: &ProposalLimits,
    ) -> Result<Option<Proposal>, LoadError> {
        let encode_pack = |draft: Draft| {
            let pack = pack::encode(&draft.slices);
            let checkpoint = Checkpoint {
                pack_hash: pack.hash,
                ..draft.checkpoint
            };
            Proposal { checkpoint, pack }
        };
        Ok(self
            .draft_proposal(base, limits, &BTreeMap::new())?
            .map(encode_pack))
    }

    /// Like [`Self::propose`], but leaves encoding the pack, which is most of the work, to the caller.
    /// It takes no entry of a log past its length in `max_lengths`.
    pub fn draft_proposal(
        &mut self,
        base: &ChainState,
        limits: &ProposalLimits,
        max_lengths: &BTreeMap<LogId, u64>,
    ) -> Result<Option<Draft>, LoadError> {
        if self.counts.held == 0 || base.checkpoint_count() < self.chain().checkpoint_count() {
            return Ok(None);
        }
        self.anchor_sequence.update(&self.state.anchors);
        let mut prefix = OrderPrefix::new(&self.state, base, limits, max_lengths);
        let serials = self.anchor_sequence.iter_from(0);
        for anchor in serials.filter_map(|serial| self.state.anchors.get(serial)) {
            if prefix.is_full() {
                break;
            }
            if anchor.id.index >= base.get_log_length(&anchor.id.log) {
                prefix.add_segment(anchor.cut.iter())?;
            }
        }
        if !prefix.is_full() {
            self.add_loose_entries(&mut prefix)?;
        }
        let waived_logs = self.collect_waived_logs(&prefix);
        if limits.applies_waivers && !waived_logs.is_empty() {
            prefix.add_released_segment(waived_logs, &self.waits)?;
        }
        prefix.build_draft()
    }

    fn add_loose_entries(&self, prefix: &mut OrderPrefix<'_>) -> Result<(), LoadError> {
        let (limits, base) = (prefix.limits, prefix.base);
        let get_end = |tail: &LogTail| (tail.slot, tail.lengths.held);
        let loose_end = prefix.items.len().saturating_add(limits.max_loose_entries);
        prefix.limits.max_entries = limits.max_entries.min(loose_end);
        prefix.add_segment(self.iter_active_tails().map(get_end))?;
        prefix.limits.max_entries =
            (limits.max_entries).min(loose_end.saturating_add(MAX_FRESH_ENTRIES));
        if prefix.items.len() == loose_end && !prefix.is_full() {
            let is_fresh = |tail: &&LogTail| {
                tail.lengths.held <= base.get_log_length(&tail.id) + MAX_FRESH_LOG_ENTRIES
            };
            prefix.add_segment(self.iter_active_tails().filter(is_fresh).map(get_end))?;
        }
        prefix.limits = limits;
        Ok(())
    }

    /// The logs that the waivers in `prefix` name.
    fn collect_waived_logs(&self, prefix: &OrderPrefix<'_>) -> BTreeSet<LogId> {
        let waivers = self.waivers.iter().filter(|(id, (writer, _))| {
            (prefix.base.get_log_length(&id.log)..prefix.get_length(&id.log)).contains(&id.index)
                && can_waive(prefix.base.membership().get_roles(writer))
        });
        waivers.flat_map(|(_, (_, logs))| logs).copied().collect()
    }

    /// Loads the entries of `checkpoint`, which follows `base`, and checks its cuts and effects.
    ///
    /// The caller checks that `base.apply(checkpoint)` succeeds.
    pub fn collect(
        &self,
        base: &ChainState,
        checkpoint: &Checkpoint,
    ) -> Result<Collection, LoadError> {
        let mut ranges = Vec::with_capacity(checkpoint.logs.len());
        for update in &checkpoint.logs {
            let Some(tail) = self.state.find_tail(&update.log) else {
                continue;
            };
            let hash = tail.compute_hash_at(update.length)?;
            if hash.is_some_and(|hash| hash != update.hash) {
                return Ok(Collection::Conflict(update.log));
            }
            let start = base.get_log_length(&update.log);
            if tail.lengths.confirmed <= start && update.length <= tail.lengths.held {
                ranges.push((tail, start..update.length));
            }
        }
        if ranges.len() < checkpoint.logs.len() {
            return Ok(Collection::Missing);
        }
        let slices = ranges
            .into_iter()
            .map(|(tail, indexes)| tail.load_slice(indexes));
        let slices = slices.collect::<Result<Vec<_>, _>>()?;
        Ok(match verify_cuts_and_effects(base, checkpoint, &slices) {
            Ok(()) => Collection::Ready(slices),
            Err(error) => Collection::Invalid(error),
        })
    }

    /// The payload and heads of the next anchor of `own_log`.
    ///
    /// There is none if every held entry is anchored, or `own_log` has a staged entry.
    pub fn build_anchor(&self, own_log: LogId) -> Option<(Anchor, Vec<Head>)> {
        let own_lengths = self.get_lengths(&own_log);
        if self.counts.unanchored == 0 || own_lengths.held < own_lengths.stored {
            return None;
        }
        let mut heads = self.state.list_uncovered_logs(Some(own_log), |_| true);
        let mut entry_count = self.counts.unanchored;
        if heads.len() > MAX_HEADS {
            (heads, entry_count) = self.select_anchor_heads(own_log).ok()?;
        }
        let weight = self.get_max_anchor_weight().saturating_add(entry_count + 1);
        Some((Anchor { weight }, heads))
    }

    /// The heads of the longest prefix of the loose order that one anchor can list, and its length.
    fn select_anchor_heads(&self, own_log: LogId) -> Result<(Vec<Head>, u64), LoadError> {
        let mut lengths: BTreeMap<_, _> = self
            .iter_active_tails()
            .filter(|tail| tail.lengths.anchored > tail.covered_length)
            .map(|tail| (tail.id, tail.lengths.anchored))
            .collect();
        let ranges = self.iter_active_tails().map(|tail| {
            LogRange::new(
                tail.id,
                tail.slot.0,
                tail.lengths.anchored,
                tail.lengths.held,
            )
        });
        let mut loader = WindowLoader::new(&self.state);
        let mut merger = Merger::new(ranges.collect(), &mut loader)?;
        let mut entry_count = 0;
        while lengths.len() < MAX_HEADS
            && let Some(item) = merger.emit_next(&mut loader)?
        {
            lengths.insert(self.state.get_tail(LogSlot(item.key)).id, item.index + 1);
            entry_count += 1;
        }
        lengths.remove(&own_log);
        let heads = lengths
            .into_iter()
            .map(|(log, length)| Head { log, length });
        Ok((heads.collect(), entry_count))
    }
}

/// A bounded prefix of a graph's order after `base`.
///
/// It takes no entry of a log of which `base` has another branch, and nothing that depends on one.
struct OrderPrefix<'a> {
    state: &'a TailSnapshot,
    base: &'a ChainState,
    limits: ProposalLimits,
    max_lengths: &'a BTreeMap<LogId, u64>,
    loader: WindowLoader,
    /// The length of each examined log after `items`, or `None` if `base` has another branch of it.
    lengths: HashMap<LogId, Option<u64>>,
    items: Vec<Item>,
    byte_count: usize,
    cuts: Vec<Cut>,
    /// The logs whose entries past the current segment count as emitted.
    waived_logs: BTreeSet<LogId>,
    header: HeaderSize,
}

/// What the entries of a prefix add to the header of its checkpoint.
#[derive(Default)]
struct HeaderSize {
    /// By slot.
    has_log: Vec<bool>,
    log_count: usize,
    cut_head_count: usize,
    effect_bytes: usize,
    /// The size of the effect of each loaded entry that may have one, by slot and index.
    effect_sizes: BTreeMap<(u32, u64), usize>,
}

impl HeaderSize {
    fn add_entry(&mut self, item: Item) {
        let slot = LogSlot(item.key);
        if self.has_log.len() <= slot.index() {
            self.has_log.resize(slot.index() + 1, false);
        }
        self.log_count += usize::from(!std::mem::replace(&mut self.has_log[slot.index()], true));
        self.effect_bytes += self.effect_sizes.get(&(item.key, item.index)).unwrap_or(&0);
    }

    fn is_full(&self) -> bool {
        let max_head_count =
            (MAX_CUT_HEADS_PER_LOG * self.log_count).clamp(CUT_HEAD_LIMITS.0, CUT_HEAD_LIMITS.1);
        self.log_count >= MAX_LOGS
            || self.cut_head_count >= max_head_count
            || self.effect_bytes >= MAX_EFFECT_BYTES
    }
}

impl<'a> OrderPrefix<'a> {
    fn new(
        state: &'a TailSnapshot,
        base: &'a ChainState,
        limits: &ProposalLimits,
        max_lengths: &'a BTreeMap<LogId, u64>,
    ) -> Self {
        let caps = ProposalLimits::default();
        Self {
            state,
            base,
            limits: ProposalLimits {
                max_entries: limits.max_entries.clamp(1, caps.max_entries),
                max_bytes: limits.max_bytes.clamp(1, caps.max_bytes),
                max_cuts: limits.max_cuts.clamp(1, caps.max_cuts),
                ..*limits
            },
            max_lengths,
            loader: WindowLoader::new(state),
            lengths: HashMap::new(),
            items: Vec::new(),
            byte_count: 0,
            cuts: Vec::new(),
            waived_logs: BTreeSet::new(),
            header: HeaderSize::default(),
        }
    }

    fn is_full(&self) -> bool {
        self.items.len() >= self.limits.max_entries
            || self.byte_count >= self.limits.max_bytes
            || self.cuts.len() >= self.limits.max_cuts
            || self.header.is_full()
    }

    fn add_segment(&mut self, cut: impl Iterator<Item = (LogSlot, u64)>) -> Result<(), LoadError> {
        let mut ranges = Vec::new();
        for (slot, end) in cut {
            let tail = self.state.get_tail(slot);
            let end = self.limit_length(&tail.id, end);
            if let Some(start) = self.find_next_index(tail)?
                && start < end
            {
                ranges.push(LogRange::new(tail.id, slot.0, start, end));
            }
        }
        self.emit_ranges(ranges)
    }

    /// Adds the staged entries that wait only for each other, and for missing entries of `waived_logs`.
    ///
    /// They are never held, so no node orders them before they are confirmed.
    fn add_released_segment(
        &mut self,
        mut waived_logs: BTreeSet<LogId>,
        waits: &Waits,
    ) -> Result<(), LoadError> {
        let (state, mut ranges) = (self.state, Vec::new());
        for tail in state.iter_tails() {
            let start = self.get_length(&tail.id);
            if start < tail.lengths.held {
                // The stored entries of a waived log must precede those that depend on them.
                waived_logs.remove(&tail.id);
            } else if start < tail.lengths.stored && self.is_on_base_branch(tail)? {
                let end = self.find_valid_end(tail, start, waits)?;
                ranges.push(LogRange::new(tail.id, tail.slot.0, start, end));
            }
        }
        let (caps, limits) = (ProposalLimits::default(), &mut self.limits);
        limits.max_entries = caps.max_entries.min(self.items.len() + limits.max_entries);
        limits.max_bytes = caps.max_bytes.min(self.byte_count + limits.max_bytes);
        limits.max_cuts = caps.max_cuts;
        self.header = HeaderSize::default();
        self.waived_logs = waived_logs;
        self.emit_ranges(ranges)
    }

    /// The end of the stored entries of `tail` from `start` on that are valid after `base`.
    fn find_valid_end(&self, tail: &LogTail, start: u64, waits: &Waits) -> Result<u64, LoadError> {
        let is_valid = |index: u64, entry: &Entry<'_>, term_check: &TermCheck<'_>| {
            let id = EntryId {
                log: tail.id,
                index,
            };
            let (count, membership) = (entry.checkpoint_count, self.base.membership());
            count <= self.base.checkpoint_count()
                && (term_check.is_valid(self.base, count) || waits.is_attested(id, count))
                && membership
                    .get_roles_at(&tail.header.writer, count)
                    .permits(&entry.payload)
        };
        let mut end = start;
        while end
            < tail
                .lengths
                .stored
                .min(start + self.limits.max_entries as u64)
        {
            let run = tail.load_run(end)?;
            let (slice, term_check) = (run.slice.intersect(end..u64::MAX), TermCheck::new(&run));
            end += (end..)
                .zip(slice.entries.iter())
                .take_while(|(index, entry)| is_valid(*index, entry, &term_check))
                .count() as u64;
            if end < slice.end() {
                break;
            }
        }
        Ok(end)
    }

    /// Whether the stored entries of `tail` continue those in `base`.
    fn is_on_base_branch(&self, tail: &LogTail) -> Result<bool, LoadError> {
        Ok(match self.base.logs().get(&tail.id) {
            None => true,
            Some(state) => {
                !state.is_closed && tail.compute_hash_at(state.length)? == Some(state.hash)
            }
        })
    }

    /// The number of entries of `log` that are in `base` or this prefix.
    fn get_length(&self, log: &LogId) -> u64 {
        let length = self.lengths.get(log).copied().flatten();
        length.unwrap_or_else(|| self.base.get_log_length(log))
    }

    fn limit_length(&self, log: &LogId, length: u64) -> u64 {
        self.max_lengths
            .get(log)
            .map_or(length, |limit| length.min(*limit))
    }

    fn emit_ranges(&mut self, ranges: Vec<LogRange>) -> Result<(), LoadError> {
        let earlier_byte_count = self.byte_count;
        let mut merger = Merger::new(ranges, self)?;
        while !self.is_full()
            && let Some(item) = merger.emit_next(self)?
        {
            self.header.add_entry(item);
            self.items.push(item);
            self.byte_count = earlier_byte_count + merger.emitted_byte_count();
        }
        let cut: Cut = merger.iter_grown_logs().collect();
        self.lengths
            .extend(cut.iter().map(|head| (head.log, Some(head.length))));
        if !cut.is_empty() {
            self.header.cut_head_count += cut.len();
            self.cuts.push(cut);
        }
        Ok(())
    }

    /// The first entry of a log that is in neither `base` nor this prefix.
    fn find_next_index(&mut self, tail: &LogTail) -> Result<Option<u64>, LoadError> {
        if let Some(length) = self.lengths.get(&tail.id) {
            return Ok(*length);
        }
        let start = self.base.get_log_length(&tail.id);
        let length = (start < tail.lengths.held && self.is_on_base_branch(tail)?).then_some(start);
        self.lengths.insert(tail.id, length);
        Ok(length)
    }

    fn build_draft(mut self) -> Result<Option<Draft>, LoadError> {
        let heads = self.cuts.iter().flatten();
        let lengths: BTreeMap<_, _> = heads.map(|head| (head.log, head.length)).collect();
        if self.cuts.pop().is_none() {
            return Ok(None);
        }
        let (mut logs, mut slices) = (Vec::new(), Vec::new());
        let mut slice_indexes = vec![0; self.state.slot_count()];
        for (log, length) in lengths {
            let tail = self.state.find_tail(&log).expect("the log is held");
            let state = self.base.logs().get(&log);
            slice_indexes[tail.slot.index()] = slices.len() as u32;
            slices.push(tail.load_slice(state.map_or(0, |state| state.length)..length)?);
            logs.push(LogUpdate {
                log,
                length,
                hash: tail.compute_hash_at(length)?.expect("the length is held"),
                header: state.is_none().then_some(tail.header),
            });
        }
        let locate_item = |item: &Item| {
            let slice = slice_indexes[item.key as usize];
            let offset = (item.index - slices[slice as usize].start) as u32;
            EntryLocation { slice, offset }
        };
        let order: Vec<_> = self.items.iter().map(locate_item).collect();
        let mut checkpoint = Checkpoint {
            index: self.base.checkpoint_count(),
            parent: self.base.last_hash(),
            confirmed_length: self.base.confirmed_length() + order.len() as u64,
            effects: derive_effects(self.base, &logs, &slices, &order),
            logs,
            inner_cuts: self.cuts,
            pack_hash: Hash::default(),
        };
        self.base.add_restored_logs(&mut checkpoint);
        Ok(Some(Draft { checkpoint, slices }))
    }
}

impl EntrySource for OrderPrefix<'_> {
    type Error = LoadError;

    #[inline]
    fn load_bytes(&mut self, key: u32, index: u64) -> Result<&[u8], LoadError> {
        let window = self.loader.load_window(LogSlot(key), index)?;
        let offset = (index - window.start) as usize;
        if let Payload::Membership(body) | Payload::ForkProof(body) =
            window.entries.get_payload(offset)
        {
            let byte_count = body.len() + size_of::<kumo_chain::Effect>();
            self.header.effect_sizes.insert((key, index), byte_count);
        }
        Ok(window.entries.get_bytes(offset))
    }

    fn is_emitted_outside(&self, head: Head) -> bool {
        matches!(self.lengths.get(&head.log), Some(Some(length)) if head.length <= *length)
            || is_confirmed(self.base, head)
            || self.waived_logs.contains(&head.log)
    }
}
