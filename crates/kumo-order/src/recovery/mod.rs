//! Recovery checkpoints, with which an operator repairs a database beyond the fault model.
//!
//! One either confirms the entries of a lost chain, with their ids and bytes, or changes members without
//! an admin. A log's confirmed length decides which entries are new, so none is ordered twice. Each has a
//! **marker**: a new log of one entry, which exists only in the checkpoint's pack.

mod chain_position;
mod chosen_history;
mod lost_chain;
mod lost_members;
mod shared_prefix;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use kumo_chain::{
    CertificateError, ChainState, Change, ChangeError, Checkpoint, Cut, Effect, LogUpdate,
    MAX_NAME_BYTES, Member, Membership, MembershipEntry, RECOVERY_MARKER_PREFIX as MARKER_PREFIX,
    Role, Roles,
};
use kumo_log::{
    DecodeError, EntriesBuilder, EntryFields, EntryId, ForkProof, Hash, Head, LogHeader, LogId,
    Payload, PublicKey, RunError, Slice, codec, extend_chain, pack,
};
use serde::{Deserialize, Serialize};

pub use self::chain_position::ChainPosition;
pub use self::chosen_history::ChosenHistory;
pub use self::lost_chain::LostChainReader;
pub use self::lost_members::MergedPrefix;
pub use self::shared_prefix::SharedPrefixFinder;
use crate::{Proposal, order_checkpoint};

/// Why the entries of a lost chain cannot be confirmed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LostChainError {
    /// The input starts after entries that the chosen chain lacks.
    #[error(
        "entry {0} is neither in the bundle nor on the chosen chain; first use the bundle of a node with older history"
    )]
    Gap(EntryId),
    /// The hub lacks the history that says whether the entries of a retired log are confirmed already.
    #[error(
        "this hub lacks the history of the old log {0}, so it could confirm its entries twice; wait until it has fetched all history, or import a backup that has it, and repeat the command"
    )]
    UnknownLog(LogId),
    /// The input starts after the enrolment of a writer.
    #[error(
        "the enrolment of key {0} is neither in the bundle nor on the chosen chain; first use the bundle of a node with older history"
    )]
    UnknownWriter(PublicKey),
    /// The input starts after unmerged checkpoints, which may have given a name to another key.
    #[error(
        "entry {0} changes members, and the bundle lacks the earlier changes of its chain; first use the bundle of a node with older history, on this hub"
    )]
    UnknownMembers(EntryId),
    /// The input follows checkpoints of its chain that it lacks.
    #[error(
        "the bundle follows {0} checkpoints, of which it lacks some that this hub has not merged; first use the bundle of a node that has them, on this hub, or pass --allow-missing if no node does"
    )]
    MissingCheckpoints(u64),
    /// An unconfirmed entry follows the second entry, which the input lacks.
    #[error(
        "entry {0} follows entry {1}, which is neither in the bundle nor on the chosen chain; first use the bundle of a node that has it, or pass --allow-missing if no node does"
    )]
    MissingDependency(EntryId, EntryId),
    /// The hub cannot read the checkpoint that decides whether a removal or a demotion stays.
    #[error(
        "the bundle changes the roles of {name:?}, which checkpoint {index} removed or demoted, and this hub lacks that checkpoint; to accept the change, run `kumo member add {key} --name={quoted_name} {roles} --readmit` on an admin's node, and repeat the command",
        name = .member.name,
        quoted_name = shlex::try_quote(&.member.name).unwrap_or("NAME".into()),
        key = .member.key,
        roles = Vec::from_iter(.member.roles.iter().map(|role| format!("--role {role}"))).join(" ")
    )]
    UnknownRevocation {
        /// The index of the missing checkpoint.
        index: u64,
        /// The member, with its name on the chosen chain and its roles on the lost chain.
        member: Member,
    },
    /// The chosen chain cannot apply a readmission, since a key never changes its name.
    #[error(
        "entry {0} readmits {1:?}, and the chosen chain has given that name to another key; let that member upload its writes, remove it, enrol its device with a new key and name, and repeat the command"
    )]
    NameTaken(EntryId, String),
    /// The chosen chain cannot apply a removal.
    #[error(
        "entry {0} removes the only admin of the chosen chain; give another member the role admin, and repeat the command"
    )]
    LastAdmin(EntryId),
    /// A checkpoint is not the one that its successor or its certificate names.
    #[error("checkpoint {0} does not match its pack, its parent or its certificate")]
    Mismatch(u64),
    /// Too many checkpoints wait for a certificate, or the input ends before it.
    #[error("checkpoint {0} has no certificate")]
    Uncertified(u64),
    /// A certificate is invalid.
    #[error(transparent)]
    Certificate(#[from] CertificateError),
    /// An unconfirmed run is not authentic.
    #[error(transparent)]
    Run(#[from] RunError),
    /// A pack is malformed.
    #[error(transparent)]
    Decode(#[from] DecodeError),
}

/// The writer and the timestamp of a marker.
#[derive(Clone, Copy, Debug)]
pub struct Author {
    /// The key of the node that builds the checkpoint.
    pub key: PublicKey,
    /// Its wall clock.
    pub timestamp_ms: i64,
}

/// Verified, consecutive entries of a lost chain's order that fit in one checkpoint.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostEntries {
    /// One item for each slice of `pack`.
    logs: Vec<LostLog>,
    pack: Bytes,
    /// The cuts that give the lost chain's order.
    cuts: Vec<Cut>,
    /// What each entry changed on the lost chain. A removal is a `Put` with no roles, since the name may
    /// have another key on the chosen chain.
    changes: Vec<(EntryId, Vec<Change>)>,
    /// The keys to which `changes` may give roles although the chosen chain has them as removed.
    pub readmitted_keys: BTreeSet<PublicKey>,
    /// Set if `changes` has **deferred** ones, whose entries the chosen chain has confirmed without an effect.
    /// They apply only to a chain with this `last_effect_count`, and so only once.
    pub expected_effect_count: Option<u64>,
    /// The index of the lost checkpoint that has `changes`.
    #[serde(skip)]
    change_index: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct LostLog {
    header: LogHeader,
    /// The chain hash after the slice.
    hash: Hash,
    /// The index of the log's first entry in the whole input. A gap after it is the result of a fork.
    first_index: u64,
}

/// How [`LostEntries`] relate to a chain.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LostEntryCounts {
    /// The entries that the chain lacks, and can confirm.
    pub new_count: u64,
    /// The entries on another branch of a forked log, which it never can.
    pub forked_count: u64,
}

/// The new entries of each log, with the update that confirms them.
type NewLogs = BTreeMap<LogId, (LogUpdate, Slice)>;

impl LostEntries {
    /// Counts the entries that `chain` lacks.
    pub fn count_entries(&self, chain: &ChainState) -> Result<LostEntryCounts, LostChainError> {
        let (logs, counts) = self.select_new_logs(chain)?;
        self.adapt_effects(chain, &logs).and(Ok(counts))
    }

    /// Restricts `readmitted_keys` to the removals that the lost chain has seen: those among the first
    /// `shared_count` checkpoints of `chosen`, and those that a merge confirmed.
    fn restrict_readmissions(
        &mut self,
        chosen: &ChainState,
        shared_count: u64,
        history: &ChosenHistory<impl Fn(u64) -> Option<Checkpoint>>,
    ) -> Result<(), LostChainError> {
        let membership = chosen.membership();
        for key in std::mem::take(&mut self.readmitted_keys) {
            let changes = self.changes.iter().flat_map(|(_, changes)| changes);
            let assignments = changes.filter_map(|change| match change {
                Change::Put(member) if member.key == key => Some(member),
                _ => None,
            });
            // An error names the roles of a readmission, not the empty ones of a removal.
            let Some(member) = assignments.max_by_key(|member| !member.roles.is_empty()) else {
                continue;
            };
            if !membership.get_roles(&key).is_empty() {
                // Only a removal in `changes` can precede the readmission.
                self.readmitted_keys
                    .extend(membership.is_removed_after(&key, 0).then_some(key));
                continue;
            }
            let mut indexes = (0..chosen.checkpoint_count()).rev();
            if membership.is_removed_after(&key, 0)
                && let Some(index) = indexes.find(|index| membership.is_removed_after(&key, *index))
                && (index < shared_count || history.is_change_known(chosen, member, index)?)
            {
                self.readmitted_keys.insert(key);
            }
        }
        Ok(())
    }

    /// Limits the roles of each member that `chosen` has demoted after its first `shared_count` checkpoints,
    /// other than by a merge, to those that it last assigned.
    fn preserve_demotions(
        &mut self,
        chosen: &ChainState,
        shared_count: u64,
        history: &ChosenHistory<impl Fn(u64) -> Option<Checkpoint>>,
    ) -> Result<(), LostChainError> {
        let membership = chosen.membership();
        for change in self.changes.iter_mut().flat_map(|(_, changes)| changes) {
            let Change::Put(member) = change else {
                continue;
            };
            let Member { key, roles, .. } = &*member;
            let is_granted =
                |role| roles.contains(role) && !membership.get_roles(key).contains(role);
            if !(is_granted(Role::Admin) || is_granted(Role::Writer))
                || membership.count_changes(key) < 2
            {
                continue;
            }
            let (mut is_demoted, mut assigned_roles) = (false, Roles::default());
            for index in shared_count..chosen.checkpoint_count() {
                let [before, after] =
                    [index, index + 1].map(|count| membership.get_roles_at(key, count));
                let is_revoked = |role| before.contains(role) && !after.contains(role);
                if before != after
                    && (is_demoted || is_revoked(Role::Admin) || is_revoked(Role::Writer))
                    && !history.is_change_known(chosen, member, index)?
                {
                    (is_demoted, assigned_roles) = (true, after);
                }
            }
            if is_demoted {
                let roles = &mut member.roles;
                let is_kept =
                    |role: &Role| *role != Role::Confirmer && assigned_roles.contains(*role);
                *roles = roles.iter().filter(is_kept).collect();
                // Empty roles would be a removal, which the lost chain did not make.
                if roles.is_empty() {
                    *roles = [Role::Reader].into();
                }
            }
        }
        Ok(())
    }

    /// The checkpoint after `base` that confirms the entries which it lacks and the deferred changes, if any.
    pub fn build_checkpoint(
        &self,
        base: &ChainState,
        author: Author,
    ) -> Result<Option<Proposal>, LostChainError> {
        let (mut logs, _) = self.select_new_logs(base)?;
        let is_obsolete = match self.expected_effect_count {
            Some(count) => count != base.last_effect_count(),
            None => logs.is_empty(),
        };
        if is_obsolete {
            return Ok(None);
        }
        let is_new = |log: &LogId, index: u64| {
            (logs.get(log)).is_some_and(|(_, slice)| (slice.start..slice.end()).contains(&index))
        };
        let mut cuts = self.cuts.clone();
        cuts.retain_mut(|cut| {
            cut.retain(|Head { log, length }| is_new(log, length.wrapping_sub(1)));
            !cut.is_empty()
        });
        cuts.pop();
        let effects = self.adapt_effects(base, &logs)?;
        add_marker(&mut logs, base, author, Payload::Empty);
        assemble_checkpoint(base, logs, cuts, effects).map(Some)
    }

    /// The part of `changes` that is deferred or belongs to the entries in `logs`, and applies after `base`.
    fn adapt_effects(
        &self,
        base: &ChainState,
        logs: &NewLogs,
    ) -> Result<Vec<Effect>, LostChainError> {
        let (mut membership, mut effects) = (base.membership().clone(), Vec::new());
        let may_readmit = |key: &PublicKey| {
            self.readmitted_keys.contains(key) || !base.membership().is_removed_after(key, 0)
        };
        for (id, lost_changes) in &self.changes {
            let is_new =
                |(_, slice): &&(LogUpdate, Slice)| (slice.start..slice.end()).contains(&id.index);
            let slice = logs.get(&id.log).filter(is_new).map(|(_, slice)| slice);
            let is_deferred =
                self.expected_effect_count.is_some() && id.index < base.get_log_length(&id.log);
            if slice.is_none() && !is_deferred {
                continue;
            }
            let mut changes = Vec::new();
            let mut apply_change = |change: &Change| {
                if let Some(change) = adapt_change(&membership, change, may_readmit) {
                    let count = base.checkpoint_count() + 1;
                    membership = membership.apply(std::slice::from_ref(&change), count)?;
                    changes.push(change);
                }
                Ok(())
            };
            // An entry may remove the last admin before it adds the next one.
            let mut pending = Vec::from_iter(lost_changes);
            let mut taken_name = None;
            for _ in 0..2 {
                taken_name = None;
                pending.retain(|change| match apply_change(change) {
                    Err(ChangeError::NameTaken(name)) => {
                        taken_name = Some(name);
                        true
                    }
                    result => result == Err(ChangeError::LastOfRole(Role::Admin)),
                });
            }
            if let Some(name) = taken_name {
                return Err(LostChainError::NameTaken(*id, name));
            }
            if pending
                .iter()
                .any(|change| matches!(change, Change::Put(member) if member.roles.is_empty()))
            {
                return Err(LostChainError::LastAdmin(*id));
            }
            let entry = slice.map(|slice| slice.entries.get((id.index - slice.start) as usize));
            let index = if is_deferred { !id.index } else { id.index };
            effects.push(Effect {
                entry: EntryId { index, ..*id },
                changes,
                closed_log: entry.and_then(|entry| find_closed_log(base, entry.payload)),
            });
        }
        Ok(effects)
    }

    fn select_new_logs(
        &self,
        chain: &ChainState,
    ) -> Result<(NewLogs, LostEntryCounts), LostChainError> {
        let (mut logs, mut counts) = (NewLogs::new(), LostEntryCounts::default());
        for (lost, slice) in self.logs.iter().zip(pack::decode(&self.pack)?) {
            let LostLog { header, hash, .. } = *lost;
            let (log, state) = (slice.log, chain.logs().get(&slice.log));
            let index = chain.get_log_length(&log);
            if slice.end() > index
                && !chain.is_log_known(&log, kumo_chain::get_birth_count(&header))
            {
                return Err(LostChainError::UnknownLog(log));
            }
            if lost.first_index > index {
                return Err(LostChainError::Gap(EntryId { log, index }));
            }
            if slice.end() <= index {
                continue;
            }
            if chain.membership().get_member(&header.writer).is_none() {
                return Err(LostChainError::UnknownWriter(header.writer));
            }
            let slice = slice.intersect(index..u64::MAX);
            let previous_hash =
                state.map_or_else(|| header.initial_hash(chain.database()), |state| state.hash);
            if state.is_some_and(|state| state.is_closed)
                || extend_chain(previous_hash, &slice.entries) != hash
            {
                counts.forked_count += slice.entries.len() as u64;
                continue;
            }
            counts.new_count += slice.entries.len() as u64;
            let update = LogUpdate {
                log,
                length: slice.end(),
                hash,
                header: state.is_none().then_some(header),
            };
            logs.insert(log, (update, slice));
        }
        Ok((logs, counts))
    }
}

/// The checkpoint after `base` whose marker applies `changes`.
pub fn build_membership_checkpoint(
    base: &ChainState,
    author: Author,
    changes: Vec<Change>,
) -> Result<Proposal, ChangeError> {
    (base.membership()).apply(&changes, base.checkpoint_count() + 1)?;
    let body = MembershipEntry::new(base.membership(), changes.clone()).encode();
    let mut logs = NewLogs::new();
    let effect = Effect {
        entry: add_marker(&mut logs, base, author, Payload::Membership(&body)),
        changes,
        closed_log: None,
    };
    let mut effects = vec![effect];
    base.append_epoch_start(&mut effects);
    let proposal = assemble_checkpoint(base, logs, Vec::new(), effects);
    Ok(proposal.expect("a marker with valid changes extends its chain"))
}

/// Whether `checkpoint`, which follows `base`, has a confirmer's marker.
pub(crate) fn has_marker(base: &ChainState, checkpoint: &Checkpoint) -> bool {
    let mut headers = checkpoint.logs.iter().filter_map(|update| update.header);
    headers.any(|header| {
        header.nonce.starts_with(MARKER_PREFIX)
            && base.confirmers().find_index(&header.writer).is_some()
    })
}

fn add_marker(
    logs: &mut NewLogs,
    base: &ChainState,
    author: Author,
    payload: Payload<'_>,
) -> EntryId {
    let mut builder = EntriesBuilder::default();
    builder.push(&EntryFields {
        timestamp_ms: author.timestamp_ms,
        checkpoint_count: base.checkpoint_count(),
        heads: &[],
        payload,
    });
    let entries = builder.finish();
    // The nonce depends on the entry, so two markers are never branches of one log.
    let parts = [&base.last_hash().0[..], entries.get_bytes(0)];
    let digest = Hash::compute("kumo recovery marker 1", &parts);
    let header = LogHeader {
        writer: author.key,
        nonce: std::array::from_fn(|index| *MARKER_PREFIX.get(index).unwrap_or(&digest.0[index])),
    };
    let log = header.log_id(base.database());
    let update = LogUpdate {
        log,
        length: 1,
        hash: extend_chain(header.initial_hash(base.database()), &entries),
        header: Some(header),
    };
    let slice = Slice {
        log,
        start: 0,
        entries,
    };
    logs.insert(log, (update, slice));
    EntryId { log, index: 0 }
}

/// Builds the checkpoint, and checks that every node can apply and order it.
fn assemble_checkpoint(
    base: &ChainState,
    logs: NewLogs,
    inner_cuts: Vec<Cut>,
    effects: Vec<Effect>,
) -> Result<Proposal, LostChainError> {
    let (logs, slices): (Vec<_>, Vec<_>) = logs.into_values().unzip();
    let entry_count: usize = slices.iter().map(|slice| slice.entries.len()).sum();
    let byte_count: usize = slices.iter().map(|slice| slice.entries.byte_count()).sum();
    if entry_count > pack::MAX_PACK_ENTRIES || byte_count > pack::MAX_PACK_BYTES {
        return Err(DecodeError::Invalid("size of a recovery checkpoint").into());
    }
    let pack = pack::encode(&slices);
    let mut checkpoint = Checkpoint {
        index: base.checkpoint_count(),
        parent: base.last_hash(),
        confirmed_length: base.confirmed_length() + entry_count as u64,
        logs,
        inner_cuts,
        pack_hash: pack.hash,
        effects,
    };
    base.add_restored_logs(&mut checkpoint);
    match base.apply(&checkpoint).is_ok()
        && order_checkpoint(&checkpoint, &slices).len() == entry_count
    {
        true => Ok(Proposal { checkpoint, pack }),
        false => Err(LostChainError::Mismatch(checkpoint.index)),
    }
}

/// The log that `payload` closed on the lost chain, if it is open in `base`.
fn find_closed_log(base: &ChainState, payload: Payload<'_>) -> Option<LogHeader> {
    let Payload::ForkProof(body) = payload else {
        return None;
    };
    let ForkProof { header, .. } = codec::decode("fork proof", body).ok()?;
    let state = base.logs().get(&header.log_id(base.database()));
    state.is_none_or(|state| !state.is_closed).then_some(header)
}

/// The entry whose changes `effect` applies. A deferred effect has the complement of that entry's index, since
/// the view would otherwise change the entry's confirmed outcome.
fn get_effect_source(effect: &Effect) -> EntryId {
    let index = effect.entry.index.min(!effect.entry.index);
    EntryId {
        index,
        ..effect.entry
    }
}

/// The chosen chain keeps its confirmers, its own removals and its names.
fn adapt_change(
    membership: &Membership,
    change: &Change,
    may_readmit: impl Fn(&PublicKey) -> bool,
) -> Option<Change> {
    let Change::Put(Member { name, key, roles }) = change else {
        return Some(change.clone());
    };
    let is_removal = roles.is_empty();
    let other_roles = roles.iter().filter(|role| *role != Role::Confirmer);
    let is_confirmer = membership.get_roles(key).contains(Role::Confirmer);
    let roles = Roles::from_iter(other_roles.chain(is_confirmer.then_some(Role::Confirmer)));
    let (name, roles) = match membership.get_member(key) {
        Some(existing) if existing.roles == roles => return None,
        Some(existing) if existing.roles.is_empty() && !may_readmit(key) => return None,
        Some(existing) if roles.is_empty() => return Some(Change::Remove(existing.name.clone())),
        Some(existing) => (existing.name.clone(), roles),
        None if is_removal => return None,
        // A hub of the lost chain needs a name for its entries, and access to the chosen chain.
        None if roles.is_empty() => (find_free_name(membership, name, key), [Role::Reader].into()),
        None => (find_free_name(membership, name, key), roles),
    };
    let key = *key;
    Some(Change::Put(Member { name, key, roles }))
}

/// Returns `name`, with the start of `key` appended if another member has it.
fn find_free_name(membership: &Membership, name: &str, key: &PublicKey) -> String {
    match membership.find_member(name) {
        None => name.to_owned(),
        Some(_) => append_key_suffix(name, key),
    }
}

/// Returns the name that a merge gives to the member with `key` if another member has `name`.
pub fn append_key_suffix(name: &str, key: &PublicKey) -> String {
    let suffix = format!("-{key:.8}");
    name[..name.floor_char_boundary(MAX_NAME_BYTES - suffix.len())].to_owned() + &suffix
}
