//! Verifies the checkpoints and unconfirmed runs of a lost chain, and divides them into [`LostEntries`].

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use kumo_chain::{Certificate, ChainState, Change, Checkpoint, Cut, MAX_CUTS};
use kumo_log::{
    Entries, EntryId, Hash, Head, LogHeader, LogId, PublicKey, Run, Slice, extend_chain, pack,
};

use super::lost_members::{LostMembers, MergedPrefix, decode_removals};
use super::{ChainPosition, LostChainError, LostEntries, LostLog, SharedPrefixFinder};
use crate::order_segment;

/// The limits of a part, unless it has only one checkpoint.
const MAX_PART_ENTRIES: usize = 65_536;
const MAX_PART_BYTES: usize = 4 << 20;
/// The most entry bytes that wait for a certificate.
const MAX_UNCERTIFIED_BYTES: usize = 256 << 20;

/// Reads a lost chain from any checkpoint on. Each method takes the present state of the chosen chain.
#[derive(Default)]
pub struct LostChainReader {
    takeovers: Vec<Hash>,
    allows_missing: bool,
    /// Known from the first certificate on.
    members: Option<LostMembers>,
    /// The length of the chains' common prefix. It is known only if no unmerged checkpoint precedes the input,
    /// and only then is `members` exact.
    shared_count: Option<u64>,
    /// The index from which the checkpoints of [`Self::infer_shared_count`] have had no effect.
    unchanged_since: Option<u64>,
    merged_prefixes: Vec<MergedPrefix>,
    last_hash: Option<Hash>,
    checkpoint_count: u64,
    uncertified: Vec<(Checkpoint, Vec<Slice>)>,
    uncertified_bytes: usize,
    /// Each log, with its chain hash after the entries that are in a part.
    logs: BTreeMap<LogId, LostLog>,
    unconfirmed_runs: BTreeMap<LogId, Vec<Run>>,
    part: Part,
    finished_parts: VecDeque<LostEntries>,
}

/// The next [`LostEntries`].
#[derive(Default)]
struct Part {
    slices: BTreeMap<LogId, Vec<Slice>>,
    cuts: Vec<Cut>,
    changes: Vec<(EntryId, Vec<Change>)>,
    change_index: u64,
    enrolled_keys: BTreeSet<PublicKey>,
    entry_count: usize,
    byte_count: usize,
}

impl Part {
    fn has_capacity(&self, entry_count: usize, byte_count: usize, cut_count: usize) -> bool {
        self.entry_count + entry_count <= MAX_PART_ENTRIES
            && self.byte_count + byte_count <= MAX_PART_BYTES
            && self.cuts.len() + cut_count <= MAX_CUTS
    }
}

impl LostChainReader {
    /// Creates a reader that accepts the checkpoints with the hashes in `takeovers` without signatures.
    pub fn new(takeovers: Vec<Hash>, merged_prefixes: Vec<MergedPrefix>) -> Self {
        Self {
            takeovers,
            merged_prefixes,
            ..Self::default()
        }
    }

    /// Sets whether unconfirmed entries are ordered although checkpoints or entries that they follow are missing.
    pub fn set_allows_missing(&mut self, allows_missing: bool) {
        self.allows_missing = allows_missing;
    }

    /// Reports that the next checkpoint, at index `shared_count`, is the first in which the chains differ.
    pub fn set_shared_count(&mut self, shared_count: u64) {
        (self.shared_count, self.members) = (Some(shared_count), None);
    }

    /// Sets the shared count if the entries of the next `checkpoint` show that the chains had the same members
    /// before it. It is for a hub that lacks its own checkpoint at that index.
    pub fn infer_shared_count(
        &mut self,
        chosen: &ChainState,
        checkpoint: &Checkpoint,
        pack_bytes: &[u8],
    ) -> Result<(), LostChainError> {
        if self.shared_count.is_some() || self.members.is_some() || !self.uncertified.is_empty() {
            return Ok(());
        }
        let index = checkpoint.index;
        let count = SharedPrefixFinder::new(chosen)
            .count_shared_checkpoints(checkpoint, &pack::decode(pack_bytes)?);
        if count >= *self.unchanged_since.get_or_insert(index)
            && chosen
                .membership()
                .list_change_indexes()
                .range(count..index)
                .next()
                .is_none()
        {
            self.set_shared_count(count);
        } else if checkpoint.has_effects() {
            self.unchanged_since = None;
        }
        Ok(())
    }

    /// Reports that the chains share at least `shared_count` checkpoints, although some of them were added.
    pub fn raise_shared_count(&mut self, shared_count: u64) {
        self.shared_count = self.shared_count.map(|count| count.max(shared_count));
    }

    /// The length of the chains' common prefix, if it is known.
    pub fn shared_count(&self) -> Option<u64> {
        self.shared_count
    }

    /// The prefix that is merged once the parts of [`Self::finish_checkpoints`] are confirmed.
    pub fn build_merged_prefix(&self) -> Option<MergedPrefix> {
        Some(MergedPrefix {
            checkpoint_count: self.checkpoint_count,
            last_hash: self.last_hash?,
            shared_count: self.shared_count?,
            members: self.members.clone()?,
        })
    }

    /// Adopts the members of the merged prefix that ends at `last_hash`, unless they are known.
    fn resume_prefix(&mut self, last_hash: Hash) {
        let mut prefixes = self.merged_prefixes.iter();
        if self.shared_count.is_none()
            && let Some(prefix) = prefixes.find(|prefix| prefix.last_hash == last_hash)
        {
            self.shared_count = Some(prefix.shared_count);
            self.members = Some(prefix.members.clone());
            (self.uncertified, self.uncertified_bytes) = (Vec::new(), 0);
        }
    }

    /// Fails unless the first `checkpoint_count` checkpoints of the lost chain are in the input or in a merged
    /// prefix. Adopts the members of that prefix.
    fn require_checkpoints(&mut self, checkpoint_count: u64) -> Result<(), LostChainError> {
        if checkpoint_count <= self.checkpoint_count {
            return Ok(());
        }
        let prefixes = self.merged_prefixes.iter().filter(|prefix| {
            (prefix.shared_count + 1..=prefix.checkpoint_count).contains(&checkpoint_count)
                && (self.shared_count).is_none_or(|count| count == prefix.shared_count)
        });
        match prefixes.max_by_key(|prefix| prefix.checkpoint_count) {
            Some(prefix) => {
                self.shared_count = Some(prefix.shared_count);
                self.members = Some(prefix.members.clone());
                self.checkpoint_count = prefix.checkpoint_count;
                Ok(())
            }
            None if self.allows_missing => Ok(()),
            None => Err(LostChainError::MissingCheckpoints(checkpoint_count)),
        }
    }

    /// Reports the `position` of an input that has no checkpoint of the lost chain.
    pub fn add_position(&mut self, position: ChainPosition) -> Result<(), LostChainError> {
        self.merged_prefixes.retain(|prefix| {
            prefix.checkpoint_count != position.checkpoint_count
                || prefix.last_hash == position.last_hash
        });
        self.require_checkpoints(position.checkpoint_count)
    }

    /// Fails if an entry of `slices` follows a checkpoint or an entry that a later merge could still add.
    fn check_dependencies(
        &mut self,
        chosen: &ChainState,
        slices: &[Slice],
    ) -> Result<(), LostChainError> {
        let ends = BTreeMap::from_iter(slices.iter().map(|slice| (slice.log, slice.end())));
        let is_missing = |head: &Head| {
            let state = chosen.logs().get(&head.log);
            head.length > *ends.get(&head.log).unwrap_or(&0)
                && state.is_none_or(|state| head.length > state.length && !state.is_closed)
        };
        for slice in slices {
            for (offset, mut entry) in slice.entries.iter().enumerate() {
                self.require_checkpoints(entry.checkpoint_count)?;
                if !self.allows_missing
                    && let Some(Head { log, length }) = entry.heads.find(is_missing)
                {
                    let (id, index) = (slice.get_id(offset), length - 1);
                    return Err(LostChainError::MissingDependency(
                        id,
                        EntryId { log, index },
                    ));
                }
            }
        }
        Ok(())
    }

    /// Takes the next part. Each must be confirmed before the following one.
    pub fn poll_entries(&mut self) -> Option<LostEntries> {
        self.finished_parts.pop_front()
    }

    /// Adds the next checkpoint. The caller may omit the first ones if both chains have them.
    pub fn add_checkpoint(
        &mut self,
        chosen: &ChainState,
        checkpoint: Checkpoint,
        pack_bytes: &[u8],
        certificate: Option<&Certificate>,
    ) -> Result<(), LostChainError> {
        let (index, hash) = (checkpoint.index, checkpoint.compute_hash());
        if (self.last_hash.replace(hash)).is_some_and(|previous| previous != checkpoint.parent)
            || pack::compute_hash(pack_bytes)? != checkpoint.pack_hash
            || certificate.is_some_and(|certificate| certificate.vote.hash != hash)
        {
            return Err(LostChainError::Mismatch(index));
        }
        self.checkpoint_count = index.saturating_add(1);
        if index == 0 {
            self.set_shared_count(0);
        }
        self.resume_prefix(checkpoint.parent);
        let mut updates = checkpoint.logs.iter();
        let is_merged = updates.all(|update| update.length <= chosen.get_log_length(&update.log));
        // Its confirmers may be unknown until the end of a merged prefix.
        if self.shared_count.is_some()
            || !is_merged
            || self.members.is_some()
            || !self.uncertified.is_empty()
        {
            self.queue_checkpoint(chosen, checkpoint, pack_bytes, certificate)?;
        }
        self.resume_prefix(hash);
        Ok(())
    }

    /// Keeps `checkpoint` until a certificate verifies it, and then adds it to a part.
    fn queue_checkpoint(
        &mut self,
        chosen: &ChainState,
        checkpoint: Checkpoint,
        pack_bytes: &[u8],
        certificate: Option<&Certificate>,
    ) -> Result<(), LostChainError> {
        let index = checkpoint.index;
        let slices = pack::decode(pack_bytes)?;
        self.uncertified_bytes += count_bytes(&slices) + checkpoint.estimate_memory_bytes();
        self.uncertified.push((checkpoint, slices));
        let Some(certificate) = certificate else {
            let is_bounded = self.uncertified_bytes <= MAX_UNCERTIFIED_BYTES;
            return is_bounded
                .then_some(())
                .ok_or(LostChainError::Uncertified(index));
        };
        let (first_index, epoch) = (self.uncertified[0].0.index, certificate.vote.epoch);
        let mut members =
            (self.members.take()).unwrap_or_else(|| LostMembers::new(chosen, first_index, epoch));
        certificate.verify_with_takeovers(
            chosen.database(),
            &members.collect_confirmers(),
            &self.takeovers,
        )?;
        self.uncertified_bytes = 0;
        for (checkpoint, slices) in std::mem::take(&mut self.uncertified) {
            self.add_certified(chosen, &checkpoint, slices, &mut members)?;
        }
        self.members = Some(members);
        Ok(())
    }

    /// Adds a run of unconfirmed entries. The runs of one log come in their order.
    pub fn add_run(&mut self, chosen: &ChainState, run: &Run) -> Result<(), LostChainError> {
        run.verify(chosen.database())?;
        let runs = self.unconfirmed_runs.entry(run.slice.log).or_default();
        runs.push(run.clone());
        Ok(())
    }

    /// Reports the end of the input, which completes the parts of its checkpoints.
    pub fn finish_checkpoints(&mut self) -> Result<(), LostChainError> {
        self.finish_part();
        match self.uncertified.first() {
            Some((checkpoint, _)) => Err(LostChainError::Uncertified(checkpoint.index)),
            None => Ok(()),
        }
    }

    /// Orders the unconfirmed runs, once `chosen` has the parts of all checkpoints. Returns the number of
    /// entries that are left out: those of keys that were never members, those after a lost entry of their log,
    /// and those on a dependency cycle.
    pub fn finish_runs(&mut self, chosen: &ChainState) -> Result<u64, LostChainError> {
        let (mut slices, mut entry_count) = (Vec::new(), 0);
        for (log, runs) in std::mem::take(&mut self.unconfirmed_runs) {
            let (mut index, mut consecutive_runs) =
                (chosen.get_log_length(&log), Vec::<Run>::new());
            for run in runs {
                let Some(run) = run.trim_front(index.max(run.slice.start)) else {
                    continue;
                };
                entry_count += run.slice.entries.len();
                let last = consecutive_runs.last();
                if run.slice.start == index
                    && last.is_none_or(|last| last.end_hash == run.previous_hash)
                {
                    index = run.slice.end();
                    consecutive_runs.push(run);
                } else if last.is_none() && self.shared_count.is_none() {
                    return Err(LostChainError::Gap(EntryId { log, index }));
                }
            }
            let is_member =
                |run: &Run| chosen.membership().get_member(&run.header.writer).is_some();
            if consecutive_runs.first().is_some_and(is_member) {
                let run = Run::concatenate(&consecutive_runs);
                self.register_log(run.header, &run.slice, run.previous_hash);
                slices.push(run.slice);
            }
        }
        self.check_dependencies(chosen, &slices)?;
        let order = order_segment(&slices);
        let mut offsets = BTreeMap::<usize, Range<usize>>::new();
        for (position, location) in order.iter().enumerate() {
            let (index, offset) = (location.slice as usize, location.offset as usize);
            offsets.entry(index).or_insert(offset..offset).end += 1;
            self.add_removals(&slices[index], offset)?;
            self.part.entry_count += 1;
            self.part.byte_count += slices[index].entries.get_bytes(offset).len();
            if self.part.has_capacity(1, 0, 0) && position + 1 < order.len() {
                continue;
            }
            for (index, offsets) in std::mem::take(&mut offsets) {
                let start = slices[index].start;
                let slice = slices[index]
                    .intersect(start + offsets.start as u64..start + offsets.end as u64);
                let log = self
                    .logs
                    .get_mut(&slice.log)
                    .expect("the log is registered");
                log.hash = extend_chain(log.hash, &slice.entries);
                self.part.slices.insert(slice.log, vec![slice]);
            }
            self.finish_part();
        }
        Ok((entry_count - order.len()) as u64)
    }

    /// Has the unconfirmed entry at `offset` of `slice` take effect if it is an admin's removal of members.
    fn add_removals(&mut self, slice: &Slice, offset: usize) -> Result<(), LostChainError> {
        let (id, payload) = (slice.get_id(offset), slice.entries.get(offset).payload);
        let writer = self.logs[&slice.log].header.writer;
        match self
            .members
            .as_mut()
            .filter(|_| self.shared_count.is_some())
        {
            Some(members) => {
                let changes = members.apply_removals(&writer, payload);
                self.part
                    .changes
                    .extend(changes.map(|changes| (id, changes)));
            }
            None if decode_removals(payload).is_some() => {
                return Err(LostChainError::UnknownMembers(id));
            }
            None => {}
        }
        Ok(())
    }

    fn register_log(&mut self, header: LogHeader, slice: &Slice, hash: Hash) {
        let log = LostLog {
            header,
            hash,
            first_index: slice.start,
        };
        self.logs.entry(slice.log).or_insert(log).hash = hash;
    }

    fn add_certified(
        &mut self,
        chosen: &ChainState,
        checkpoint: &Checkpoint,
        slices: Vec<Slice>,
        members: &mut LostMembers,
    ) -> Result<(), LostChainError> {
        let changes = members.apply_effects(checkpoint);
        let mut ids = changes.iter().map(|(id, _)| *id);
        if self.shared_count.is_none()
            && let Some(id) = ids.find(|id| id.index >= chosen.get_log_length(&id.log))
        {
            return Err(LostChainError::UnknownMembers(id));
        }
        let cuts = checkpoint.compute_cuts();
        let entry_count = slices.iter().map(|slice| slice.entries.len()).sum();
        let byte_count = count_bytes(&slices);
        if !self.part.has_capacity(entry_count, byte_count, cuts.len()) {
            self.finish_part();
        }
        for (update, slice) in checkpoint.logs.iter().zip(slices) {
            let log = update.log;
            let header = (update.header)
                .or(self.logs.get(&log).map(|lost| lost.header))
                .or(chosen.logs().get(&log).map(|state| state.header));
            let header = header.ok_or(LostChainError::Gap(EntryId { log, index: 0 }))?;
            self.register_log(header, &slice, update.hash);
            self.part.slices.entry(log).or_default().push(slice);
        }
        self.part.entry_count += entry_count;
        self.part.byte_count += byte_count;
        self.part.cuts.extend(cuts);
        // Later entries must be executed with the changed members.
        if !changes.is_empty() {
            (self.part.changes, self.part.change_index) = (changes, checkpoint.index);
            self.part.enrolled_keys = std::mem::take(&mut members.enrolled_keys);
            self.finish_part();
        }
        Ok(())
    }

    fn finish_part(&mut self) {
        let part = std::mem::take(&mut self.part);
        let join_slices = |slices: &Vec<Slice>| Slice {
            entries: Entries::concatenate(&Vec::from_iter(
                slices.iter().map(|slice| slice.entries.clone()),
            )),
            ..slices[0]
        };
        let slices: Vec<_> = part.slices.values().map(join_slices).collect();
        if !slices.is_empty() {
            self.finished_parts.push_back(LostEntries {
                logs: part.slices.keys().map(|log| self.logs[log]).collect(),
                pack: pack::encode(&slices).bytes,
                cuts: part.cuts,
                changes: part.changes,
                readmitted_keys: part.enrolled_keys,
                expected_effect_count: None,
                change_index: part.change_index,
            });
        }
    }
}

fn count_bytes(slices: &[Slice]) -> usize {
    slices.iter().map(|slice| slice.entries.byte_count()).sum()
}
