//! An immutable copy of a graph's unconfirmed entries.

use std::{ops::Range, sync::Arc};

use hashbrown::HashSet;
use imbl::Vector;
use kumo_chain::ChainState;
use kumo_log::{Entry, Hash, Head, LogHeader, LogId, PublicKey, Run, RunSignature, Slice};

use crate::{
    BatchId, LoadError, LogLengths, LogSlot,
    anchor::AnchorTable,
    log_tail::{COVERING_WRITER_COUNT, LogTail, Referrer},
    run_index::{RunIndex, RunRef},
    segment::is_confirmed,
    slot_table::SlotTable,
    staged_writes::{CURRENT_LOG_RANK, StagedPart},
    stored_batch::{BatchContent, StoredBatch},
    tail::OmittedSuffix,
};

/// The unconfirmed entries of a [`Graph`](crate::Graph) at one moment. Cloning is O(1).
#[derive(Clone)]
pub struct TailSnapshot {
    pub(crate) chain: ChainState,
    pub(crate) generation: u64,
    /// The first generation whose held entries are all still held or confirmed.
    pub(crate) first_intact_generation: u64,
    /// Identifies the staged writes that count as held. It is 0 in a graph's own snapshots.
    pub(crate) staged_hash: u64,
    pub(crate) anchors: AnchorTable,
    /// `None` in a graph's own snapshots.
    pub(crate) omitted_suffix: Option<OmittedSuffix>,
    /// By slot. A slot that is free, or whose log only other snapshots have, is `None`.
    logs: Vector<Option<Arc<LogTail>>>,
    slots: SlotTable,
}

impl TailSnapshot {
    /// A snapshot with no unconfirmed entry, which belongs to no graph.
    pub fn empty(chain: &ChainState) -> Self {
        Self {
            chain: chain.clone(),
            generation: 0,
            first_intact_generation: 0,
            staged_hash: 0,
            anchors: AnchorTable::default(),
            omitted_suffix: None,
            logs: Vector::new(),
            slots: SlotTable::default(),
        }
    }

    /// The checkpoints that the entries follow.
    pub fn chain(&self) -> &ChainState {
        &self.chain
    }

    /// Changes whenever a held entry is withdrawn, after which its id may name other bytes, and whenever
    /// a staged write may have moved.
    pub fn generation(&self) -> (u64, u64) {
        (self.generation, self.staged_hash)
    }

    /// The slot of `log`, which has one at least while it has an unconfirmed entry.
    pub fn find_slot(&self, log: &LogId) -> Option<LogSlot> {
        self.find_tail(log).map(|tail| tail.slot)
    }

    /// The id and header of the log in `slot`. Panics if the slot is not of this snapshot.
    pub fn get_log(&self, slot: LogSlot) -> (LogId, LogHeader) {
        let tail = self.get_tail(slot);
        (tail.id, tail.header)
    }

    /// The header of `log`, if it has a stored or confirmed entry.
    pub fn find_header(&self, log: &LogId) -> Option<LogHeader> {
        let header = self.find_tail(log).map(|tail| tail.header);
        header.or_else(|| Some(self.chain.logs().get(log)?.header))
    }

    /// The lengths of `log`.
    pub fn get_lengths(&self, log: &LogId) -> LogLengths {
        match self.find_tail(log) {
            Some(tail) => tail.lengths,
            None => LogLengths::new_confirmed(self.chain.get_log_length(log)),
        }
    }

    /// The number of held entries of `log`, confirmed ones included.
    pub fn get_held_length(&self, log: &LogId) -> u64 {
        self.get_lengths(log).held
    }

    /// Loads the stored run that has the unconfirmed entry `id`.
    pub fn load_run(&self, id: kumo_log::EntryId) -> Result<Option<kumo_log::Run>, LoadError> {
        let tail = self.find_tail(&id.log);
        tail.filter(|tail| (tail.lengths.confirmed..tail.lengths.stored).contains(&id.index))
            .map(|tail| tail.load_run(id.index))
            .transpose()
    }

    /// The held end of each log of `writer` that has an unconfirmed, held entry.
    pub fn iter_writer_ends(&self, writer: PublicKey) -> impl Iterator<Item = Head> {
        self.iter_tails()
            .filter(move |tail| {
                tail.header.writer == writer && tail.lengths.held > tail.lengths.confirmed
            })
            .map(|tail| Head {
                log: tail.id,
                length: tail.lengths.held,
            })
    }

    /// The entry bytes of the runs that have the unconfirmed `indexes` of the log in `slot`. It loads nothing.
    pub fn count_run_bytes(&self, slot: LogSlot, indexes: Range<u64>) -> u64 {
        let mut start = indexes.start;
        let runs = self.get_tail(slot).iter_runs_from(start);
        let runs = runs.take_while(|(end, _)| std::mem::replace(&mut start, *end) < indexes.end);
        runs.map(|(_, run)| u64::from(run.byte_count)).sum()
    }

    /// Loads the entries of `log` at `indexes`, if all are unconfirmed, and held or staged.
    pub fn load_slice(&self, log: &LogId, indexes: Range<u64>) -> Result<Option<Slice>, LoadError> {
        let tail = self.find_tail(log).filter(|tail| {
            let lengths = tail.lengths;
            lengths.confirmed <= indexes.start && indexes.end <= lengths.stored.max(lengths.held)
        });
        tail.map(|tail| tail.load_slice(indexes)).transpose()
    }

    /// The size of the entries of `log` at `indexes`, less up to one run at each end. It loads nothing.
    pub fn count_inner_bytes(&self, log: &LogId, indexes: Range<u64>) -> usize {
        let runs = self
            .find_tail(log)
            .map(|tail| tail.iter_runs_from(indexes.start));
        let inner = runs
            .into_iter()
            .flatten()
            .skip(1)
            .take_while(|(end, _)| *end <= indexes.end);
        inner.map(|(_, run)| run.byte_count as usize).sum()
    }

    /// The heads for a new entry, by ascending log id.
    ///
    /// A log's last entry is a head until a checkpoint, an anchor or two other writers cover it. With
    /// `own_log`, that log and the entries that it references are omitted too.
    pub fn compute_heads(&self, own_log: Option<LogId>) -> Vec<Head> {
        self.compute_writer_heads(None, own_log)
    }

    /// Like [`Self::compute_heads`], but also omits what the other logs of `writer` cover: an own entry
    /// that one of them references, and another writer's entry that two do, since one may be forked.
    pub fn compute_writer_heads(
        &self,
        writer: Option<PublicKey>,
        own_log: Option<LogId>,
    ) -> Vec<Head> {
        let own_slot = own_log.and_then(|log| self.find_slot(&log));
        self.list_uncovered_logs(own_log, |tail| {
            let is_covering = |referrer: &Referrer| {
                Some(referrer.slot) == own_slot
                    || ((referrer.is_repeated || Some(tail.header.writer) == writer)
                        && Some(self.get_tail(referrer.slot).header.writer) == writer)
            };
            tail.other_writer_count < COVERING_WRITER_COUNT
                && !tail.referrers.iter().any(is_covering)
        })
    }

    /// A hash that is equal on nodes that hold the same entries and checkpoints.
    pub fn compute_heads_hash(&self) -> Result<Hash, LoadError> {
        let tails = self.iter_tails();
        let mut tails: Vec<_> = tails
            .filter(|tail| tail.lengths.held > tail.lengths.confirmed)
            .collect();
        tails.sort_unstable_by_key(|tail| tail.id);
        let mut bytes = Vec::with_capacity(tails.len() * size_of::<Hash>());
        for tail in tails {
            let LogLengths { held, stored, .. } = tail.lengths;
            let mut hash = tail.compute_hash_at(held.min(stored))?.unwrap_or_default();
            if stored < held {
                hash = kumo_log::extend_chain(hash, &tail.load_slice(stored..held)?.entries);
            }
            bytes.extend_from_slice(&hash.0);
        }
        let last_hash = self.chain.last_hash();
        Ok(Hash::compute("kumo heads 1", &[&last_hash.0, &bytes]))
    }

    /// Returns this snapshot with newer entries of the node's own log as loose entries.
    ///
    /// It skips entries that the snapshot has, and stops at a gap or a missing checkpoint. An entry with
    /// an unmet head is added as a staged write.
    #[must_use]
    pub fn with_local(&self, header: LogHeader, slice: &Slice) -> Self {
        let mut next = self.clone();
        if slice.end() <= self.get_held_length(&slice.log) {
            return next;
        }
        let slot = next.allocate_slot(slice.log, header);
        let tail = next.get_tail(slot);
        let held = tail.lengths.held;
        if tail.is_closed || held < tail.lengths.stored || held < slice.start {
            return next;
        }
        let slice = slice.intersect(held..u64::MAX);
        let is_holdable =
            |entry: &Entry<'_>| entry.checkpoint_count <= self.chain.checkpoint_count();
        let end = held + slice.entries.iter().take_while(is_holdable).count() as u64;
        if end == held {
            return next;
        }
        let slice = slice.intersect(held..end);
        let is_unmet = |head: Head| {
            let tail = self.find_tail(&head.log);
            !self.is_held(head) || tail.is_some_and(|tail| head.length > tail.staged_part.start)
        };
        if tail.staged_part.find_rank(held).is_none()
            && let Some(offset) =
                (slice.entries.iter()).position(|mut entry| entry.heads.any(is_unmet))
        {
            let (start, rank) = (held + offset as u64, CURRENT_LOG_RANK);
            next.set_staged_part(slot, StagedPart { start, rank });
        }
        for head in slice.entries.iter().flat_map(|entry| entry.heads) {
            next.record_reference(slot, head);
        }
        let tail = next.get_tail_mut(slot);
        tail.raise_held_length(end);
        tail.runs.insert(end, build_unsigned_run(header, slice));
        next
    }

    /// The number of held entries, confirmed ones included.
    pub fn count_entries(&self) -> u64 {
        let counts = self
            .iter_tails()
            .map(|tail| tail.lengths.held - tail.lengths.confirmed);
        self.chain.confirmed_length() + counts.sum::<u64>()
    }

    /// The indexes of the held, unconfirmed entries of each log that has any.
    pub fn iter_held_ranges(&self) -> impl Iterator<Item = (LogId, Range<u64>)> {
        self.iter_tails()
            .map(|tail| (tail.id, tail.lengths.confirmed..tail.lengths.held))
            .filter(|(_, indexes)| !indexes.is_empty())
    }

    /// The number of held entries that `chain`, which is not behind this snapshot's, does not confirm.
    pub fn count_entries_after(&self, chain: &ChainState) -> u64 {
        let tails = self.iter_tails();
        let tails = tails.filter(|tail| tail.lengths.held > tail.lengths.confirmed);
        tails
            .map(|tail| (tail.lengths.held).saturating_sub(chain.get_log_length(&tail.id)))
            .sum()
    }

    /// Returns this snapshot with the checkpoints of `chain`, but no other new entries. `chain` is that of a
    /// `later` snapshot, or one between the two.
    ///
    /// There is none if a held entry was withdrawn or its log closed in between, or if an anchor would have to
    /// be judged again after a fast-forward or a membership change.
    pub fn with_checkpoints(&self, chain: &ChainState, later: &Self) -> Option<Self> {
        let is_newly_closed = |tail: &LogTail| {
            let state = chain.logs().get(&tail.id);
            !tail.is_closed && state.is_some_and(|state| state.is_closed)
        };
        let has_anchor =
            || (self.anchors.serials()).any(|serial| self.anchors.get(serial).is_some());
        let needs_check = self.generation != later.generation
            || self.chain.last_effect_count() != chain.last_effect_count();
        if !self.is_of_same_graph(later)
            || self.staged_hash != later.staged_hash
            || !(later.first_intact_generation..=later.generation).contains(&self.generation)
            || (needs_check && (has_anchor() || self.iter_tails().any(is_newly_closed)))
        {
            return None;
        }
        let mut next = self.clone();
        (next.chain, next.generation) = (chain.clone(), later.generation);
        next.omitted_suffix = None;
        for tail in self.iter_tails() {
            let state = chain.logs().get(&tail.id);
            if let Some(state) = state.filter(|state| state.length > tail.lengths.confirmed) {
                let tail = next.get_tail_mut(tail.slot);
                tail.raise_confirmed_length(state.length, state.hash);
                if tail.lengths.held == state.length && tail.lengths.stored == state.length {
                    tail.runs = RunIndex::default();
                }
            }
        }
        for serial in self.anchors.serials() {
            let node = self.anchors.get(serial);
            if node.is_some_and(|node| node.id.index < next.get_tail(node.slot).lengths.confirmed) {
                next.anchors.remove(serial);
            }
        }
        Some(next)
    }

    /// Whether a dependency on `head` is met.
    pub fn is_held(&self, head: Head) -> bool {
        match self.find_tail(&head.log) {
            Some(tail) => tail.is_closed || head.length <= tail.lengths.held,
            None => is_confirmed(&self.chain, head),
        }
    }

    /// Notes that a held entry of the log in `referrer` has `head`.
    pub(crate) fn record_reference(&mut self, referrer: LogSlot, head: Head) {
        let Some(target) = self.find_tail(&head.log) else {
            return;
        };
        if head.length != target.lengths.held
            || head.length <= target.covered_length
            || target.other_writer_count >= COVERING_WRITER_COUNT
            || target.slot == referrer
        {
            return;
        }
        let get_writer = |slot: LogSlot| self.get_tail(slot).header.writer;
        let writer = get_writer(referrer);
        let mut referrers = target.referrers.iter();
        let known_index = referrers.position(|known| get_writer(known.slot) == writer);
        let target = self.get_tail_mut(target.slot);
        match known_index {
            Some(index) => {
                let known = &mut target.referrers[index];
                known.is_repeated |= std::mem::replace(&mut known.slot, referrer) != referrer;
            }
            None => {
                target.referrers.push(Referrer {
                    slot: referrer,
                    is_repeated: false,
                });
                target.other_writer_count += usize::from(writer != target.header.writer);
            }
        }
    }

    /// The held length of each log but `own_log` whose last entry no checkpoint or anchor covers, and
    /// that `is_listed` accepts, by ascending log id.
    pub(crate) fn list_uncovered_logs(
        &self,
        own_log: Option<LogId>,
        is_listed: impl Fn(&LogTail) -> bool,
    ) -> Vec<Head> {
        let tails = self.iter_tails().filter(|tail| {
            tail.lengths.held > tail.covered_length && Some(tail.id) != own_log && is_listed(tail)
        });
        let mut heads: Vec<_> = tails
            .map(|tail| Head {
                log: tail.id,
                length: tail.lengths.held,
            })
            .collect();
        heads.sort_unstable();
        heads
    }

    /// Whether slots mean the same in both snapshots.
    pub(crate) fn is_of_same_graph(&self, other: &Self) -> bool {
        self.slots.is_same(&other.slots)
    }

    /// An upper bound on the index of every slot.
    pub(crate) fn slot_count(&self) -> usize {
        self.logs.len()
    }

    /// Each slot's log, if it has one.
    pub(crate) fn iter_slots(&self) -> impl Iterator<Item = Option<&LogTail>> {
        self.logs.iter().map(Option::as_deref)
    }

    pub(crate) fn iter_tails(&self) -> impl Iterator<Item = &LogTail> {
        self.iter_slots().flatten()
    }

    pub(crate) fn find_tail(&self, log: &LogId) -> Option<&LogTail> {
        let slot = self.slots.find_slot(log)?;
        self.logs.get(slot.index())?.as_deref()
    }

    pub(crate) fn get_tail(&self, slot: LogSlot) -> &LogTail {
        let tail = self.logs[slot.index()].as_deref();
        tail.expect("the slot belongs to this snapshot")
    }

    pub(crate) fn get_tail_mut(&mut self, slot: LogSlot) -> &mut LogTail {
        let tail = self.logs[slot.index()].as_mut();
        Arc::make_mut(tail.expect("the slot belongs to this snapshot"))
    }

    /// The slot of `log`, which is added to this snapshot if needed.
    pub(crate) fn allocate_slot(&mut self, log: LogId, header: LogHeader) -> LogSlot {
        if let Some(slot) = self.find_slot(&log) {
            return slot;
        }
        let guard = self.slots.acquire_slot(log);
        let slot = guard.slot;
        while self.logs.len() <= slot.index() {
            self.logs.push_back(None);
        }
        self.logs[slot.index()] = Some(Arc::new(LogTail::new(log, header, guard, &self.chain)));
        slot
    }

    /// Removes the logs that have no unconfirmed entry, so that no cost grows with their number. The
    /// cut of an anchor may name them, so they stay while there is one.
    pub(crate) fn remove_confirmed_logs(&mut self) {
        if !self.anchors.serials().is_empty() {
            return;
        }
        let (confirmed, active): (Vec<_>, Vec<_>) = (self.iter_tails())
            .partition(|tail| tail.lengths.stored.max(tail.lengths.held) == tail.lengths.confirmed);
        // After a waiver, a confirmed entry may reference an unconfirmed one.
        let referrers = active.iter().flat_map(|tail| &tail.referrers);
        let referrers: HashSet<_> = referrers.map(|referrer| referrer.slot).collect();
        let slots = confirmed.iter().map(|tail| tail.slot);
        for slot in slots
            .filter(|slot| !referrers.contains(slot))
            .collect::<Vec<_>>()
        {
            self.logs[slot.index()] = None;
        }
        while self.logs.back().is_some_and(Option::is_none) {
            self.logs.pop_back();
        }
    }
}

fn build_unsigned_run(header: LogHeader, slice: Slice) -> RunRef {
    let entry_count = slice.entries.len() as u64;
    let run = Run {
        header,
        previous_hash: Hash::default(),
        end_hash: Hash::default(),
        signature: RunSignature::default(),
        slice,
    };
    RunRef {
        batch: StoredBatch::new(
            BatchId::default(),
            entry_count,
            BatchContent::Unsigned(Arc::new(run)),
        ),
        run_index: 0,
        byte_count: 0,
        checkpoint_count: 0,
    }
}
