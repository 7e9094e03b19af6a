//! The table of confirmed logs, part of which may be outside memory. See `journal/replication/log-archives.md`.

use std::{fmt::Debug, sync::Arc};

use imbl::{OrdMap, OrdSet};
use itertools::Itertools;
use kumo_log::{LogId, PublicKey};
use serde::{Deserialize, Deserializer, Serialize, Serializer, ser::SerializeMap};

use crate::{ChainState, LogState};

/// States by ascending log id.
pub type LogStateIterator<'a> = Box<dyn Iterator<Item = (LogId, LogState)> + 'a>;

/// An immutable set of retired logs. An implementation that cannot read a state must not return without it.
pub trait LogArchive: Debug + Send + Sync {
    /// Identifies the content.
    fn get_id(&self) -> u128;

    /// The state of `log`, if the archive has one.
    fn find_state(&self, log: &LogId) -> Option<LogState>;

    /// The logs from `first_log` on. It may omit those of other writers than `writer`.
    fn iter_states(&self, first_log: LogId, writer: Option<PublicKey>) -> LogStateIterator<'_>;
}

/// A map from log ids to states. Its content, equality and encoding do not depend on which logs are archived.
#[derive(Clone, Debug, Default)]
pub struct LogTable {
    resident: OrdMap<LogId, LogState>,
    /// Newest first. A log's state is the resident one, or else that of the first archive with the log.
    archives: Arc<[Arc<dyn LogArchive>]>,
    /// Logs that an archive has, and the table does not.
    removed_logs: OrdSet<LogId>,
}

/// What [`ChainState::detach_archives`] takes from a table.
#[derive(Debug, Serialize, Deserialize)]
pub struct ArchiveReferences {
    archive_ids: Vec<u128>,
    removed_logs: OrdSet<LogId>,
}

impl LogTable {
    /// The state of `log`.
    #[inline]
    pub fn get(&self, log: &LogId) -> Option<LogState> {
        (self.resident.get(log).copied()).or_else(|| self.find_archived_state(log))
    }

    /// Whether the table has a state of `log`.
    pub fn contains_key(&self, log: &LogId) -> bool {
        self.get(log).is_some()
    }

    /// The logs in memory, which include all that are not retired.
    pub fn resident(&self) -> &OrdMap<LogId, LogState> {
        &self.resident
    }

    /// All logs, by ascending id. It reads every archive.
    pub fn iter(&self) -> impl Iterator<Item = (LogId, LogState)> {
        self.iter_from(LogId::default())
    }

    /// The logs from `first_log` on, by ascending id.
    pub fn iter_from(&self, first_log: LogId) -> impl Iterator<Item = (LogId, LogState)> {
        self.merge_states(first_log, None)
    }

    /// The logs of `writer`, by ascending id.
    pub fn iter_writer_logs(&self, writer: PublicKey) -> impl Iterator<Item = (LogId, LogState)> {
        self.merge_states(LogId::default(), Some(writer))
    }

    fn merge_states(
        &self,
        first_log: LogId,
        writer: Option<PublicKey>,
    ) -> impl Iterator<Item = (LogId, LogState)> {
        let resident = (self.resident.range(first_log..)).map(|(log, state)| (*log, *state));
        let archived =
            (self.archives.iter()).map(move |archive| archive.iter_states(first_log, writer));
        let sources = [Box::new(resident) as LogStateIterator<'_>]
            .into_iter()
            .chain(archived);
        let ranked_sources = sources.enumerate().map(move |(rank, states)| {
            states
                .filter(move |(_, state)| writer.is_none_or(|writer| writer == state.header.writer))
                .map(move |(log, state)| (log, rank, state))
        });
        ranked_sources
            .kmerge_by(|first, second| (first.0, first.1) < (second.0, second.1))
            .dedup_by(|first, second| first.0 == second.0)
            .filter(|(log, ..)| !self.removed_logs.contains(log))
            .map(|(log, _, state)| (log, state))
    }

    fn find_archived_state(&self, log: &LogId) -> Option<LogState> {
        let state = self
            .archives
            .iter()
            .find_map(|archive| archive.find_state(log));
        state.filter(|_| !self.removed_logs.contains(log))
    }

    pub(crate) fn insert(&mut self, log: LogId, state: LogState) {
        self.removed_logs.remove(&log);
        self.resident.insert(log, state);
    }

    pub(crate) fn remove(&mut self, log: &LogId) {
        self.resident.remove(log);
        if self.find_archived_state(log).is_some() {
            self.removed_logs.insert(*log);
        }
    }

    /// Keeps only the logs for which `is_kept` holds. Unless those are all, they become resident.
    pub(crate) fn retain(&mut self, is_kept: impl Fn(&LogId, &LogState) -> bool) {
        if !self.iter().all(|(log, state)| is_kept(&log, &state)) {
            *self =
                OrdMap::from_iter(self.iter().filter(|(log, state)| is_kept(log, state))).into();
        }
    }

    /// Adds `archive`, and drops the resident `states`, which it has.
    pub(crate) fn add_archive<'a>(
        &mut self,
        archive: Arc<dyn LogArchive>,
        states: impl IntoIterator<Item = &'a (LogId, LogState)>,
    ) {
        for (log, _) in states {
            self.resident.remove(log);
        }
        self.archives = [archive]
            .into_iter()
            .chain(self.archives.iter().cloned())
            .collect();
    }

    pub(crate) fn clear_archives(&mut self) {
        *self = std::mem::take(&mut self.resident).into();
    }

    /// Adds the states of an `earlier` table for which `is_added` holds, given this table's state of the log. It must
    /// hold for an archived log that this table lacks, and this table's own states must not be older than archived ones.
    pub(crate) fn inherit_states(
        &mut self,
        earlier: &Self,
        is_added: impl Fn(&LogId, &LogState, Option<LogState>) -> bool,
    ) {
        let shares_archives = self.archives.is_empty();
        let mut copied = earlier.clone();
        if shares_archives {
            copied.clear_archives();
        }
        for (log, state) in copied.iter() {
            if is_added(&log, &state, self.get(&log)) {
                self.insert(log, state);
            }
        }
        if shares_archives {
            self.archives = Arc::clone(&earlier.archives);
            let removed_logs = earlier.removed_logs.iter().copied();
            self.removed_logs = removed_logs
                .filter(|log| !self.resident.contains_key(log))
                .collect();
        }
    }
}

impl From<OrdMap<LogId, LogState>> for LogTable {
    fn from(resident: OrdMap<LogId, LogState>) -> Self {
        Self {
            resident,
            ..Self::default()
        }
    }
}

impl PartialEq for LogTable {
    fn eq(&self, other: &Self) -> bool {
        self.iter().eq(other.iter())
    }
}

impl Eq for LogTable {}

impl Serialize for LogTable {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if self.archives.is_empty() {
            return self.resident.serialize(serializer);
        }
        let mut map = serializer.serialize_map(Some(self.iter().count()))?;
        self.iter()
            .try_for_each(|(log, state)| map.serialize_entry(&log, &state))?;
        map.end()
    }
}

impl<'de> Deserialize<'de> for LogTable {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        OrdMap::deserialize(deserializer).map(Self::from)
    }
}

impl ChainState {
    /// The retired logs that are in memory, by ascending id.
    pub fn iter_unarchived_logs(&self) -> impl Iterator<Item = (LogId, LogState)> {
        (self.logs.resident.iter())
            .filter(|(log, state)| self.is_retired(log, state))
            .map(|(log, state)| (*log, *state))
    }

    /// Frees the memory of `states`, which are the content of `archive`. The result equals this state. Returns `false`,
    /// and does nothing, if one of those logs has left memory since [`Self::iter_unarchived_logs`].
    pub fn add_archive(
        &mut self,
        archive: Arc<dyn LogArchive>,
        states: &[(LogId, LogState)],
    ) -> bool {
        if !states
            .iter()
            .all(|(log, _)| self.logs.resident.contains_key(log))
        {
            return false;
        }
        let is_unchanged = |(log, state): &&(LogId, LogState)| {
            self.logs.resident.get(log) == Some(state) && self.is_retired(log, state)
        };
        let unchanged_states = Vec::from_iter(states.iter().filter(is_unchanged));
        self.logs.add_archive(archive, unchanged_states);
        true
    }

    /// The ids of the archives that the table reads.
    pub fn iter_archive_ids(&self) -> impl Iterator<Item = u128> {
        self.logs.archives.iter().map(|archive| archive.get_id())
    }

    /// Takes the archives out of the table, if it has any. The state is then only valid for encoding, until
    /// [`Self::attach_archives`].
    pub fn detach_archives(&mut self) -> Option<ArchiveReferences> {
        let references = ArchiveReferences {
            archive_ids: self.iter_archive_ids().collect(),
            removed_logs: self.logs.removed_logs.clone(),
        };
        self.logs.clear_archives();
        (!references.archive_ids.is_empty()).then_some(references)
    }

    /// Reverses [`Self::detach_archives`]. If `find_archive` lacks one, no retired log is known afterwards.
    pub fn attach_archives(
        &mut self,
        references: ArchiveReferences,
        find_archive: impl Fn(u128) -> Option<Arc<dyn LogArchive>>,
    ) {
        match references
            .archive_ids
            .into_iter()
            .map(find_archive)
            .collect()
        {
            Some(archives) => {
                (self.logs.archives, self.logs.removed_logs) = (archives, references.removed_logs)
            }
            None => self.forget_logs(self.horizon(), |_, _| true, []),
        }
    }
}
