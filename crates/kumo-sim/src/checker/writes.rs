//! What clients sent and got back: the record behind P1, P3 and P5.

use std::collections::{BTreeMap, BTreeSet};

use kumo_chain::{ChainState, Change, Role, decode_changes};
use kumo_log::{EntryId, Hash, Head, LogId, Payload, PublicKey, Run};
use kumo_order::reference::Lengths;
use kumo_replica::{Request, RequestError};
use kumo_view::{Outcome, Reason};

use super::model::ModelEntry;
use crate::violation::ensure;
use crate::{NodeId, Violation};

const TAG_PREFIX: &str = "#write-";

/// Identifies a client's write or membership change across retries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct WriteId(pub(crate) usize);

/// What a client knows about its write.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum WriteState {
    /// No reply has arrived yet.
    Pending,
    /// The node crashed or its disk failed, so the write may or may not be saved.
    Unknown,
    /// The write is saved, from this entry on.
    Saved(EntryId),
    /// The write was refused and saved nothing.
    Refused(RequestError),
}

#[derive(Debug)]
pub(crate) struct Write {
    pub node: NodeId,
    pub request: Request,
    pub entry_count: usize,
    pub state: WriteState,
    /// The lengths that the node had shown when the first attempt began.
    pub seen_lengths: Lengths,
    /// For each attempt that its process did not answer, that process's own logs and `seen_lengths` at the time.
    /// A later process appends to none of those logs, so an entry in one was made by that attempt or an earlier one.
    pub interrupted_attempts: Vec<(BTreeSet<LogId>, Lengths)>,
    /// Each retry that began while its result was unknown.
    pub retries: Vec<Retry>,
    /// Whether its node may have lost some of `seen_lengths` while its result was unknown.
    pub has_lost_reads: bool,
    /// Whether a fault may have destroyed its only copy.
    pub may_be_lost: bool,
    /// Whether the attempt that made its entries followed lost ones. It may stay unconfirmed only until the waivers.
    pub may_need_waiver: bool,
    /// Whether a disk fault may have taken entries that it depends on. It must be confirmed after the waivers.
    pub has_torn_dependency: bool,
    /// Whether its log may have forked.
    pub is_forked: bool,
    /// Whether the node still has the disk on which it may have stored the idempotency key.
    pub can_retry: bool,
    pub is_first_attempt: bool,
    /// For a retry after a loss of data, the write that it repeats, and whose tags its entries have.
    pub first_write: Option<WriteId>,
    /// Those retries of this write.
    pub late_retries: Vec<WriteId>,
    /// Whether such a retry was answered with the entries of an earlier attempt.
    pub is_replayed: bool,
    /// The first entry with which such a retry must be answered.
    pub expected_first: Option<EntryId>,
    /// Whether at least one file of its node is certain to have its key, once it is saved.
    pub is_key_stored: bool,
    /// For a key that the node issued, the node's checkpoint count before that.
    pub key_checkpoint_count: Option<u64>,
    /// For a promotion that was answered as abandoned, the keys that it had added as readers.
    pub abandoned_keys: Option<Vec<PublicKey>>,
    /// Whether it is a durable change whose reply waits for the view.
    pub is_synced: bool,
    /// Whether its node must store it or report its loss: no wipe or restore has removed it.
    pub is_expected_on_disk: bool,
}

/// The state of a write's node when a retry began.
#[derive(Debug)]
pub(crate) struct Retry {
    /// The stored length of each log with unconfirmed entries.
    pub stored_lengths: Lengths,
    pub follows_lost_entries: bool,
}

impl Write {
    /// Whether a retry that followed lost entries made the unconfirmed entry `first`.
    pub fn is_made_by_retry_after_loss(&self, first: EntryId) -> bool {
        let lacks_entry = |retry: &&Retry| {
            (retry.stored_lengths.get(&first.log)).is_none_or(|length| *length <= first.index)
        };
        (self.retries.iter().rfind(lacks_entry)).is_some_and(|retry| retry.follows_lost_entries)
    }

    /// Whether it is a change that gives `key` a role.
    fn names_key(&self, key: &PublicKey) -> bool {
        matches!(&self.request, Request::ChangeMembership(changes, _) if iter_granted_keys(changes).any(|other| other == *key))
    }

    /// The lengths that the write must follow if its entries are in `log`.
    fn get_seen_lengths(&self, log: &LogId) -> &Lengths {
        let attempt = (self.interrupted_attempts.iter()).find(|(logs, _)| logs.contains(log));
        attempt.map_or(&self.seen_lengths, |(_, lengths)| lengths)
    }
}

/// An entry with its outcome in the replay.
pub(crate) struct CheckedOutcome<'a> {
    pub entry: &'a ModelEntry,
    pub outcome: Outcome,
    /// Whether the ledger may apply it as a possible duplicate, because it has asked for a recount.
    pub may_repeat: bool,
    pub is_staged: bool,
}

fn add_offset(first: EntryId, offset: usize) -> EntryId {
    let index = first.index + offset as u64;
    EntryId { index, ..first }
}

/// Identifies one entry of a write.
type Tag = (WriteId, usize);

#[derive(Debug, Default)]
pub(crate) struct WriteLedger {
    pub writes: Vec<Write>,
    /// The writers that may sign two branches of a log.
    pub forked_keys: BTreeSet<PublicKey>,
    /// Their logs, whose entries may be on a losing branch.
    forked_logs: BTreeSet<LogId>,
    /// The chain hashes at each end of a run that a test has imported, with the run's writer.
    imported_hashes: BTreeMap<(PublicKey, Head), BTreeSet<Hash>>,
    /// Only a write with late retries may have several entries per tag.
    confirmed: BTreeMap<Tag, Vec<EntryId>>,
    /// The position of the first confirmed application of each tag.
    applied_positions: BTreeMap<Tag, u64>,
    has_waivers: bool,
    imported_fork_keys: BTreeSet<PublicKey>,
    /// The final length of each closed log.
    pub closed_lengths: Lengths,
    /// Each key that a confirmed entry gave roles, and the number of writes before that.
    grants: Vec<(PublicKey, usize)>,
}

/// The text that marks an operation's note, or the name of a member that a change adds.
pub(crate) fn format_tag(write: WriteId, offset: usize) -> String {
    format!("{TAG_PREFIX}{}-{offset}#", write.0)
}

fn parse_tag(bytes: &[u8]) -> Option<Tag> {
    let mut windows = bytes.windows(TAG_PREFIX.len());
    let start = windows.rposition(|window| window == TAG_PREFIX.as_bytes())? + TAG_PREFIX.len();
    let text = bytes[start..].split(|byte| *byte == b'#').next()?;
    let (write, offset) = std::str::from_utf8(text).ok()?.split_once('-')?;
    Some((WriteId(write.parse().ok()?), offset.parse().ok()?))
}

fn find_tag(entry: &ModelEntry) -> Option<Tag> {
    match entry.parse().payload {
        // No view applies a late copy.
        Payload::Operation {
            request: Some(kumo_log::Request::LateCopy { .. }),
            ..
        } => None,
        Payload::Operation { bytes, .. } => parse_tag(bytes),
        Payload::Membership(body) => {
            decode_changes(body)
                .ok()?
                .iter()
                .find_map(|change| match change {
                    Change::Put(member) => parse_tag(member.name.as_bytes()),
                    _ => None,
                })
        }
        _ => None,
    }
}

fn iter_granted_keys(changes: &[Change]) -> impl Iterator<Item = PublicKey> {
    changes.iter().filter_map(|change| match change {
        Change::Put(member) => Some(member.key),
        _ => None,
    })
}

impl WriteLedger {
    pub fn get(&self, write: WriteId) -> &Write {
        &self.writes[write.0]
    }

    pub fn is_confirmed(&self, write: WriteId) -> bool {
        let record = self.get(write);
        (0..record.entry_count).all(|offset| {
            let tag = (record.first_write.unwrap_or(write), offset);
            let mut ids = self.confirmed.get(&tag).into_iter().flatten();
            ids.any(|id| match record.state {
                WriteState::Saved(first) if record.is_replayed => *id == add_offset(first, offset),
                _ => self.find_write(tag, *id) == Some(write),
            })
        })
    }

    /// Whether the write of `entry` was retried after a loss of data.
    pub fn has_late_retries(&self, entry: &ModelEntry) -> bool {
        find_tag(entry).is_some_and(|(write, _)| !self.get(write).late_retries.is_empty())
    }

    /// The write or late retry that made the entry `id` with `tag`. An unanswered late retry cannot be identified.
    fn find_write(&self, (first_write, offset): Tag, id: EntryId) -> Option<WriteId> {
        let record = self.get(first_write);
        let mut logs = record.interrupted_attempts.iter().map(|(logs, _)| logs);
        if record.late_retries.is_empty() || logs.any(|logs| logs.contains(&id.log)) {
            return Some(first_write);
        }
        let mut writes = [first_write].into_iter().chain(record.late_retries.clone());
        writes.find(|write| {
            let record = self.get(*write);
            !record.is_replayed
                && matches!(record.state, WriteState::Saved(first) if add_offset(first, offset) == id)
        })
    }

    /// Checks the `outcomes` of entries that follow the first `confirmed_length` ones: no operation applies twice, unless
    /// its outcome `may_repeat`, and none is a duplicate without an earlier attempt. Returns the newly applied tags.
    pub fn check_outcomes(
        &self,
        confirmed_length: u64,
        outcomes: &[CheckedOutcome<'_>],
    ) -> Result<BTreeMap<Tag, u64>, Violation> {
        let (mut positions, mut tags) = (BTreeMap::new(), BTreeSet::new());
        for (position, item) in (confirmed_length..).zip(outcomes) {
            let Some(tag @ (write, _)) = find_tag(item.entry) else {
                continue;
            };
            let (id, is_repeated) = (item.entry.id, !tags.insert(tag));
            if item.outcome.is_applied() {
                let confirmed = self.applied_positions.get(&tag).copied();
                let earlier = (confirmed.filter(|position| *position < confirmed_length))
                    .or(positions.get(&tag).copied());
                ensure!(
                    earlier.is_none() || item.may_repeat,
                    ExactlyOnce,
                    "{write:?} applies at position {earlier:?}, and again as {id} at position {position}: {:?}",
                    item.entry.parse().payload.request()
                );
                positions.entry(tag).or_insert(position);
            } else if item.outcome.reason() == Some(Reason::DUPLICATE) {
                let mut confirmed_ids = self.confirmed.get(&tag).into_iter().flatten();
                // A staged duplicate may be in a view without the attempt that it follows.
                ensure!(
                    is_repeated
                        || confirmed_ids.any(|other| *other != id)
                        || item.is_staged
                        || self.has_waivers
                        || self.forked_keys.contains(&item.entry.writer),
                    ExactlyOnce,
                    "{write:?} is a duplicate as {id}, and has no earlier attempt"
                );
            }
        }
        Ok(positions)
    }

    /// Whether the write of the operation `bytes` has asked for a precheck.
    pub fn has_precheck(&self, bytes: &[u8]) -> bool {
        let record = parse_tag(bytes).and_then(|(write, _)| self.writes.get(write.0));
        record.is_some_and(|record| matches!(record.request, Request::Write { precheck: true, .. }))
    }

    /// Records the result of [`Self::check_outcomes`] for a checkpoint.
    pub fn record_applications(&mut self, positions: BTreeMap<Tag, u64>) {
        for (tag, position) in positions {
            self.applied_positions.entry(tag).or_insert(position);
        }
    }

    /// Whether a change that is neither refused nor confirmed makes `key` a confirmer.
    pub fn has_unconfirmed_promotion(&self, key: &PublicKey) -> bool {
        let is_promotion = |change: &Change| matches!(change, Change::Put(member) if member.key == *key && member.roles.contains(Role::Confirmer));
        self.writes.iter().enumerate().any(|(index, write)| {
            matches!(&write.request, Request::ChangeMembership(changes, _) if changes.iter().any(is_promotion))
                && !matches!(write.state, WriteState::Refused(_))
                && !self.is_confirmed(WriteId(index))
        })
    }

    /// The saved writes of `node`, each with the end of its entries.
    pub fn iter_saved(&self, node: NodeId) -> impl Iterator<Item = (WriteId, Head)> {
        let writes = self.writes.iter().enumerate();
        writes.filter_map(move |(index, write)| match write.state {
            WriteState::Saved(EntryId { log, index: first }) if write.node == node => {
                let length = first + write.entry_count as u64;
                Some((WriteId(index), Head { log, length }))
            }
            _ => None,
        })
    }

    /// Notes that the disk of `node` may have lost its writes, except those that `is_retained` accepts.
    pub fn record_disk_loss(&mut self, node: NodeId, is_retained: impl Fn(WriteId) -> bool) {
        for write in (0..self.writes.len()).map(WriteId) {
            // Its retry may make the entry from a view that has lost what the first attempt saw.
            if self.get(write).node == node && self.get(write).state == WriteState::Unknown {
                self.writes[write.0].has_lost_reads = true;
            }
            if self.get(write).node == node && !is_retained(write) {
                self.writes[write.0].may_be_lost |= !self.is_confirmed(write);
                self.writes[write.0].can_retry = false;
            }
        }
    }

    /// Notes that the disk of `node` was copied. The copy may keep an unsynced write that the
    /// original loses together with its idempotency key, so a retry could repeat it.
    pub fn record_disk_copy(&mut self, node: NodeId) {
        for write in self.writes.iter_mut().filter(|write| write.node == node) {
            write.can_retry &= matches!(write.state, WriteState::Saved(_));
        }
    }

    /// Limits what each unconfirmed write must follow to the entries of `chain`, before a waiver.
    pub fn forget_unconfirmed_reads(&mut self, chain: &ChainState) {
        self.has_waivers = true;
        for (log, length) in self.writes.iter_mut().flat_map(|write| {
            let attempts = write.interrupted_attempts.iter_mut();
            (attempts.flat_map(|(_, lengths)| lengths)).chain(&mut write.seen_lengths)
        }) {
            *length = chain.get_log_length(log).min(*length);
        }
    }

    /// Checks an order that follows `lengths` and every entry confirmed within them.
    ///
    /// In a node's own view, its writes that are `is_staged` need not follow entries that the view lacks.
    pub fn check_order(
        &self,
        mut lengths: Lengths,
        ordered: &[ModelEntry],
        is_staged: impl Fn(&EntryId) -> bool,
    ) -> Result<(), Violation> {
        let mut ids = BTreeMap::new();
        for (position, entry) in ordered.iter().enumerate() {
            let id = entry.id;
            let is_lost = |log: &LogId| {
                is_staged(&id) && ordered[position..].iter().all(|later| later.id.log != *log)
            };
            if let Some(tag @ (_, offset)) = find_tag(entry)
                && let Some(write_id) = self.find_write(tag, id)
            {
                let (write, other_id) = (self.get(write_id), ids.insert((write_id, offset), id));
                let confirmed_ids = (self.confirmed.get(&tag).into_iter().flatten().copied())
                    .filter(|id| self.find_write(tag, *id) == Some(write_id));
                for other_id in other_id.into_iter().chain(confirmed_ids) {
                    ensure!(
                        other_id == id,
                        ExactlyOnce,
                        "{write_id:?} is both {id} and {other_id}"
                    );
                }
                check_reply(write_id, write, offset, id)?;
                let unforked = write.get_seen_lengths(&id.log).iter();
                for (log, length) in unforked.filter(|(log, _)| !self.forked_logs.contains(log)) {
                    ensure!(
                        lengths.get(log).unwrap_or(&0) >= length || is_lost(log),
                        CausalOrder,
                        "{write_id:?} ({id}) precedes entry {} of log {log}, which its writer saw",
                        length - 1
                    );
                }
            }
            lengths.insert(id.log, id.index + 1);
        }
        Ok(())
    }

    /// Checks that `entries`, which `node` holds, include no other node's write that is not durable
    /// there: a power loss could take its idempotency key, and a retry would repeat it.
    pub fn check_durability(&self, node: NodeId, entries: &[ModelEntry]) -> Result<(), Violation> {
        for (id, _) in entries.iter().filter_map(find_tag) {
            let write = self.get(id);
            let is_unsynced = write.state == WriteState::Pending
                && write.is_first_attempt
                && write.can_retry
                && !write.is_synced;
            ensure!(
                write.node == node || !is_unsynced,
                ExactlyOnce,
                "{id:?} left node {} before its fsync",
                write.node
            );
        }
        Ok(())
    }

    pub fn record_import(&mut self, runs: &[Run]) {
        for run in runs {
            let key = (run.header.writer, run.signed_head().head);
            let hashes = self.imported_hashes.entry(key).or_default();
            hashes.insert(run.end_hash);
            if hashes.len() > 1 {
                self.imported_fork_keys.insert(run.header.writer);
            }
        }
    }

    /// Whether a test has imported runs that it signed with `key`.
    pub fn has_imported_runs(&self, key: &PublicKey) -> bool {
        self.imported_hashes.keys().any(|(writer, _)| writer == key)
    }

    /// Whether `key` has a cloned process, or has signed two imported branches.
    pub fn may_have_forked(&self, key: &PublicKey) -> bool {
        self.forked_keys.contains(key) || self.imported_fork_keys.contains(key)
    }

    /// Notes which of the unconfirmed `entries` of a view may be discarded.
    pub fn record_forked_logs(&mut self, entries: &[ModelEntry]) {
        let forked = entries
            .iter()
            .filter(|entry| self.forked_keys.contains(&entry.writer));
        self.forked_logs.extend(forked.map(|entry| entry.id.log));
    }

    pub fn record_confirmed(&mut self, ordered: &[ModelEntry]) {
        let tags = ordered
            .iter()
            .filter_map(|entry| Some((find_tag(entry)?, entry.id)));
        for (tag, id) in tags {
            self.confirmed.entry(tag).or_default().push(id);
        }
        for entry in ordered {
            if let Payload::Membership(body) = entry.parse().payload {
                let changes = decode_changes(body).unwrap_or_default();
                let grants = iter_granted_keys(&changes).map(|key| (key, self.writes.len()));
                self.grants.extend(grants);
            }
        }
    }

    /// Returns a saved write that must be confirmed and is not. A fork may discard a write only if it has closed
    /// the write's log or removed its key, which `is_removed` says for a node. A write may wait for a waiver only if
    /// it `lacks_dependency` on every node.
    pub fn find_unconfirmed(
        &self,
        is_removed: impl Fn(NodeId) -> bool,
        lacks_dependency: impl Fn(WriteId) -> bool,
    ) -> Option<WriteId> {
        (0..self.writes.len()).map(WriteId).find(|id| {
            let write = self.get(*id);
            let is_discarded = |first: EntryId| {
                write.is_forked
                    && (self.closed_lengths.contains_key(&first.log) || is_removed(write.node))
            };
            matches!(write.state, WriteState::Saved(first) if !is_discarded(first))
                && !write.may_be_lost
                && !self.is_confirmed(*id)
                && !((write.may_need_waiver || write.has_torn_dependency) && lacks_dependency(*id))
        })
    }

    /// Returns a member of `chain` that only abandoned promotions and refused changes name.
    pub fn find_abandoned_member(&self, chain: &ChainState) -> Option<PublicKey> {
        let keys = (self.writes.iter()).flat_map(|write| write.abandoned_keys.iter().flatten());
        keys.copied().find(|key| {
            let mut requests = self.writes.iter().filter(|write| write.names_key(key));
            !chain.membership().get_roles(key).is_empty()
                && requests.all(|write| {
                    write.abandoned_keys.is_some() || matches!(write.state, WriteState::Refused(_))
                })
        })
    }

    /// Checks every reply against the confirmed order, also those that arrived after it.
    pub fn check_replies(&self) -> Result<(), Violation> {
        for &(key, write_count) in &self.grants {
            let is_cause = |write: &Write| match (&write.request, &write.state) {
                (_, WriteState::Refused(_)) => false,
                _ => write.names_key(&key),
            };
            ensure!(
                self.writes[..write_count].iter().any(is_cause),
                Availability,
                "key {key} got a role, though every request that names it was refused"
            );
        }
        for (&tag, ids) in &self.confirmed {
            for (write, id) in ids
                .iter()
                .filter_map(|id| Some((self.find_write(tag, *id)?, *id)))
            {
                check_reply(write, self.get(write), tag.1, id)?;
            }
        }
        Ok(())
    }
}

fn check_reply(
    write_id: WriteId,
    write: &Write,
    offset: usize,
    id: EntryId,
) -> Result<(), Violation> {
    match &write.state {
        WriteState::Saved(first) => ensure!(
            (first.log, first.index + offset as u64) == (id.log, id.index),
            ExactlyOnce,
            "{write_id:?} was saved from {first} on, but its entry {offset} is {id}"
        ),
        WriteState::Refused(error) => {
            let is_change = matches!(write.request, Request::ChangeMembership(..));
            ensure!(
                !is_change,
                Availability,
                "change {write_id:?} is {id} after: {error}"
            );
            ensure!(
                is_change,
                ExactlyOnce,
                "{write_id:?} is {id} after: {error}"
            );
        }
        WriteState::Pending | WriteState::Unknown => ensure!(
            write.abandoned_keys.is_none(),
            Availability,
            "the abandoned promotion {write_id:?} is {id}"
        ),
    }
    Ok(())
}
