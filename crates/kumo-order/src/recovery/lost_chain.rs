//! Verifies the checkpoints and unconfirmed runs of a lost chain, and divides them into [`LostEntries`].

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use kumo_chain::{
    Certificate, ChainState, Change, Checkpoint, ConfirmerSet, Cut, MAX_CUTS, Member, Role, Roles,
};
use kumo_log::{Entries, EntryId, Hash, LogHeader, LogId, Run, Slice, extend_chain, pack};

use super::{LostChainError, LostEntries, LostLog};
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
    /// Known from the first certificate on.
    members: Option<LostMembers>,
    last_hash: Option<Hash>,
    uncertified: Vec<(Checkpoint, Vec<Slice>)>,
    uncertified_bytes: usize,
    /// Each log, with its chain hash after the entries that are in a part.
    logs: BTreeMap<LogId, LostLog>,
    unconfirmed_runs: BTreeMap<LogId, Vec<Run>>,
    part: Part,
    finished_parts: VecDeque<LostEntries>,
}

/// The members of the lost chain by name, and its epoch.
struct LostMembers {
    members: BTreeMap<String, Member>,
    epoch: u64,
}

/// The next [`LostEntries`].
#[derive(Default)]
struct Part {
    slices: BTreeMap<LogId, Vec<Slice>>,
    cuts: Vec<Cut>,
    changes: Vec<(EntryId, Vec<Change>)>,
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
    pub fn new(takeovers: Vec<Hash>) -> Self {
        Self {
            takeovers,
            ..Self::default()
        }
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
            let changes = members.apply_effects(&checkpoint);
            self.add_certified(chosen, &checkpoint, slices, changes)?;
        }
        self.members = Some(members);
        Ok(())
    }

    /// Adds a run of unconfirmed entries. The runs of one log come in their order.
    pub fn add_run(&mut self, chosen: &ChainState, run: &Run) -> Result<(), LostChainError> {
        run.verify(chosen.database())?;
        let runs = self.unconfirmed_runs.entry(run.slice.log).or_default();
        let next = match runs.last() {
            None => Some(run.clone()),
            Some(last) => (run.trim_front(last.slice.end())).filter(|next| {
                (next.slice.start, next.previous_hash) == (last.slice.end(), last.end_hash)
            }),
        };
        runs.extend(next);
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
    /// entries that are left out: those of keys that were never members, and those on a dependency cycle.
    pub fn finish_runs(&mut self, chosen: &ChainState) -> u64 {
        let (mut slices, mut entry_count) = (Vec::new(), 0);
        for runs in std::mem::take(&mut self.unconfirmed_runs).into_values() {
            let run = Run::concatenate(&runs);
            let Some(run) = run.trim_front(chosen.get_log_length(&run.slice.log)) else {
                continue;
            };
            entry_count += run.slice.entries.len();
            if chosen.membership().get_member(&run.header.writer).is_some() {
                self.register_log(run.header, &run.slice, run.previous_hash);
                slices.push(run.slice);
            }
        }
        let order = order_segment(&slices);
        let mut offsets = BTreeMap::<usize, Range<usize>>::new();
        for (position, location) in order.iter().enumerate() {
            let (index, offset) = (location.slice as usize, location.offset as usize);
            offsets.entry(index).or_insert(offset..offset).end += 1;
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
        (entry_count - order.len()) as u64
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
        changes: Vec<(EntryId, Vec<Change>)>,
    ) -> Result<(), LostChainError> {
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
            self.part.changes = changes;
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
            });
        }
    }
}

fn count_bytes(slices: &[Slice]) -> usize {
    slices.iter().map(|slice| slice.entries.byte_count()).sum()
}

impl LostMembers {
    /// The members of `chosen` at `checkpoint_count`, or at the nearest count in `epoch`.
    fn new(chosen: &ChainState, checkpoint_count: u64, epoch: u64) -> Self {
        let membership = chosen.membership();
        let starts = [vec![0], membership.list_epoch_starts(), vec![u64::MAX]].concat();
        let epoch = epoch.min(starts.len() as u64 - 2);
        let count = checkpoint_count.clamp(starts[epoch as usize], starts[epoch as usize + 1] - 1);
        let members = membership.all_members().map(|member| Member {
            roles: membership.get_roles_at(&member.key, count),
            ..member.clone()
        });
        let members = members.filter(|member| !member.roles.is_empty());
        Self {
            members: members
                .map(|member| (member.name.clone(), member))
                .collect(),
            epoch,
        }
    }

    fn collect_confirmers(&self) -> ConfirmerSet {
        let hubs = (self.members.values()).filter(|member| member.roles.contains(Role::Confirmer));
        let mut keys: Vec<_> = hubs.map(|member| member.key).collect();
        keys.sort_unstable();
        ConfirmerSet {
            epoch: self.epoch,
            first_index: 0,
            keys,
        }
    }

    /// Applies the effects of `checkpoint`, and returns them in the form of [`LostEntries`].
    fn apply_effects(&mut self, checkpoint: &Checkpoint) -> Vec<(EntryId, Vec<Change>)> {
        if checkpoint.effects.is_empty() {
            return Vec::new();
        }
        let confirmers = self.collect_confirmers();
        let effects = checkpoint.effects.iter().map(|effect| {
            let changes = effect.changes.iter();
            (
                effect.entry,
                changes
                    .filter_map(|change| self.apply_change(change))
                    .collect(),
            )
        });
        let effects = effects.collect();
        self.epoch += u64::from(self.collect_confirmers() != confirmers);
        effects
    }

    fn apply_change(&mut self, change: &Change) -> Option<Change> {
        match change {
            Change::Put(member) => drop(self.members.insert(member.name.clone(), member.clone())),
            Change::Remove(name) => {
                let roles = Roles::default();
                return Some(Change::Put(Member {
                    roles,
                    ..self.members.remove(name)?
                }));
            }
            Change::SetRulesVersion(_) => {}
        }
        Some(change.clone())
    }
}
