//! Retired logs, which no snapshot has and a node may forget. See `journal/replication/retired-logs.md`.
//!
//! The **active** logs are equal on all nodes, and [`ChainState::apply`] reads no others. What a state has of the
//! retired ones is local: a prefix of the confirmed entries, which is the whole if the log is **known**.

use std::{collections::BTreeMap, sync::Arc};

use imbl::OrdSet;
use kumo_log::{LogHeader, LogId};
use serde::{Deserialize, Serialize};

use crate::{
    ChainState, Change, Checkpoint, Effect, LogArchive, LogState, LogTable, RECOVERY_MARKER_PREFIX,
};

/// By default, a generation has about eight days of process starts.
const GENERATION_LOGS_PER_MEMBER: u64 = 32;
const MIN_GENERATION_LOGS: u64 = 32_768;
/// The start of a nonce whose next [`BIRTH_BYTES`] are a checkpoint count.
const BIRTH_PREFIX: &[u8] = b"\xb1\x27";
const BIRTH_BYTES: usize = 5;
/// The birth count of a log that is never retired.
pub const MAX_BIRTH_COUNT: u64 = (1 << (8 * BIRTH_BYTES)) - 1;

/// The generations of a chain's logs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Retirement {
    /// Replaces the default number of new logs in a generation.
    pub generation_log_count: Option<u64>,
    /// The number of logs that have started in the current generation.
    new_log_count: u64,
    /// The checkpoint counts at which the current and the previous generation started.
    generation_start: u64,
    horizon: u64,
    /// Local: the table has every log that is not older than this checkpoint count.
    known_from: u64,
    /// Local: older logs whose state in the table, or whose absence from it, is exact.
    known_logs: OrdSet<LogId>,
}

/// Changes when a node forgets retired logs, or learns of some.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct KnownLogs {
    known_from: u64,
    /// The number of older logs that are known one by one.
    pub older_log_count: usize,
}

/// The checkpoint count that the nonce of a log states, or 0. The log is not retired before the horizon passes it.
pub fn get_birth_count(header: &LogHeader) -> u64 {
    let bytes = header.nonce.strip_prefix(BIRTH_PREFIX).unwrap_or_default();
    (bytes.iter().take(BIRTH_BYTES)).fold(0, |count, byte| count << 8 | u64::from(*byte))
}

/// Returns `nonce` with the birth count `checkpoint_count`.
pub fn set_birth_count(mut nonce: [u8; 16], checkpoint_count: u64) -> [u8; 16] {
    if checkpoint_count > 0 {
        let prefix = [
            BIRTH_PREFIX,
            &checkpoint_count.to_be_bytes()[size_of::<u64>() - BIRTH_BYTES..],
        ]
        .concat();
        nonce[..prefix.len()].copy_from_slice(&prefix);
    }
    nonce
}

/// Returns `nonce` with an explicit birth count of 0. See [`has_zero_birth_mark`].
pub fn set_zero_birth_mark(mut nonce: [u8; 16]) -> [u8; 16] {
    nonce[..BIRTH_PREFIX.len()].copy_from_slice(BIRTH_PREFIX);
    nonce[BIRTH_PREFIX.len()..][..BIRTH_BYTES].fill(0);
    nonce
}

/// Whether the nonce of a log states a birth count of 0 explicitly. The random nonce of a release before 0.3.0 does so
/// with a probability of 2^-56.
pub fn has_zero_birth_mark(header: &LogHeader) -> bool {
    header.nonce == set_zero_birth_mark(header.nonce)
}

impl LogState {
    /// Whether the log was born and last changed before `checkpoint_count`.
    pub fn is_older_than(&self, checkpoint_count: u64) -> bool {
        self.checkpoint_index < checkpoint_count && get_birth_count(&self.header) < checkpoint_count
    }
}

impl Checkpoint {
    /// The previous states of the retired logs that the checkpoint extends, closes or waives.
    pub fn restored_logs(&self) -> &[LogState] {
        find_restored_logs(&self.effects).unwrap_or_default()
    }
}

pub(crate) fn find_restored_logs(effects: &[Effect]) -> Option<&[LogState]> {
    match &effects
        .first()
        .filter(|effect| effect.closed_log.is_none())?
        .changes[..]
    {
        [Change::RestoreLogs(states)] => Some(states),
        _ => None,
    }
}

impl ChainState {
    /// The checkpoint count at which the current generation started.
    pub fn generation_start(&self) -> u64 {
        self.membership().retirement().generation_start
    }

    /// The checkpoint count at which the previous generation started. Older logs are retired.
    pub fn horizon(&self) -> u64 {
        self.membership().retirement().horizon
    }

    /// Every log that is not older than this checkpoint count is known. With 0, the table is complete.
    pub fn logs_known_from(&self) -> u64 {
        self.membership().retirement().known_from
    }

    /// Identifies the set of known logs among those of one node.
    pub fn known_logs(&self) -> KnownLogs {
        KnownLogs {
            known_from: self.logs_known_from(),
            older_log_count: self.membership.retirement().known_logs.len(),
        }
    }

    /// Whether the log with `state` is retired. Closed and waived logs, and the markers of a recovery, never are.
    pub fn is_retired(&self, log: &LogId, state: &LogState) -> bool {
        state.is_older_than(self.horizon()) && !self.is_permanent(log, state)
    }

    fn is_permanent(&self, log: &LogId, state: &LogState) -> bool {
        state.is_closed
            || state.header.nonce.starts_with(RECOVERY_MARKER_PREFIX)
            || self.membership().get_waiver(log).is_some()
    }

    /// Whether the table has every confirmed entry of `log`. `birth_count` is at most [`get_birth_count`] of its header.
    pub fn is_log_known(&self, log: &LogId, birth_count: u64) -> bool {
        let retirement = self.membership().retirement();
        birth_count >= retirement.known_from
            || (self.logs.get(log)).is_some_and(|state| {
                !state.is_older_than(retirement.known_from) || self.is_permanent(log, &state)
            })
            || retirement.known_logs.contains(log)
    }

    /// Whether a writer may extend its log with `header`, which other nodes then know for a whole generation.
    pub fn is_log_recent(&self, log: &LogId, header: &LogHeader) -> bool {
        let count = self.next_birth_count();
        get_birth_count(header) >= count
            || self
                .logs
                .get(log)
                .is_some_and(|state| !state.is_older_than(count))
    }

    /// The birth count of a new, [recent](Self::is_log_recent) log.
    pub fn next_birth_count(&self) -> u64 {
        self.generation_start().max(self.logs_known_from())
    }

    /// The logs that the effects of `checkpoint` close or waive.
    fn iter_ended_logs(&self, checkpoint: &Checkpoint) -> impl Iterator<Item = (LogId, u64)> {
        let headers = checkpoint
            .effects
            .iter()
            .filter_map(|effect| effect.closed_log);
        (headers.map(|header| (header.log_id(self.database()), get_birth_count(&header))))
            .chain(checkpoint.iter_waivers().map(|waiver| (waiver.log, 0)))
    }

    /// Whether the next `checkpoint` closes or waives a log that is not known.
    pub fn ends_unknown_log(&self, checkpoint: &Checkpoint) -> bool {
        self.iter_ended_logs(checkpoint)
            .any(|(log, birth_count)| !self.is_log_known(&log, birth_count))
    }

    /// Adds [`Checkpoint::restored_logs`] to the next `checkpoint`.
    pub fn add_restored_logs(&self, checkpoint: &mut Checkpoint) {
        let logs = (checkpoint.logs.iter().map(|update| update.log))
            .chain(self.iter_ended_logs(checkpoint).map(|(log, _)| log));
        let find_retired = |log| {
            Some((
                log,
                self.logs
                    .get(&log)
                    .filter(|state| self.is_retired(&log, state))?,
            ))
        };
        let states = BTreeMap::from_iter(logs.filter_map(find_retired));
        if !states.is_empty() {
            let change = Change::RestoreLogs(states.into_values().collect());
            checkpoint.effects.insert(0, Effect::from_leader(change));
        }
    }

    /// This state, with what the next `checkpoint` states about each retired log that it changes.
    #[must_use]
    pub fn with_restored_logs(&self, checkpoint: &Checkpoint) -> Self {
        let mut next = self.clone();
        next.restore_logs(checkpoint);
        next
    }

    pub(crate) fn restore_logs(&mut self, checkpoint: &Checkpoint) {
        let logs = (checkpoint.logs.iter().map(|update| update.log))
            .chain(self.iter_ended_logs(checkpoint).map(|(log, _)| log))
            .take_while(|_| self.horizon() > 0)
            .filter(|log| (self.logs.get(log)).is_some_and(|state| self.is_retired(log, &state)));
        for log in Vec::from_iter(logs) {
            self.logs.remove(&log);
        }
        for state in checkpoint.restored_logs() {
            self.logs
                .insert(state.header.log_id(self.database()), *state);
        }
    }

    /// Counts the new logs of the last `checkpoint`, and ends the generation if it is full.
    pub(crate) fn advance_generation(&mut self, checkpoint: &Checkpoint) {
        let default_count = MIN_GENERATION_LOGS
            .max(GENERATION_LOGS_PER_MEMBER * self.membership.member_count() as u64);
        let retirement = self.membership.retirement_mut();
        retirement.new_log_count = match retirement.generation_start {
            // The first generation has every log of protocol version 1.
            0 => self.logs.resident().len() as u64,
            _ => {
                retirement.new_log_count
                    + checkpoint
                        .logs
                        .iter()
                        .filter(|update| update.header.is_some())
                        .count() as u64
            }
        };
        if retirement.new_log_count
            >= retirement
                .generation_log_count
                .unwrap_or(default_count)
                .max(1)
        {
            retirement.horizon =
                std::mem::replace(&mut retirement.generation_start, checkpoint.index + 1);
            retirement.new_log_count = 0;
        }
    }

    /// The part of this state that is equal on all nodes.
    #[must_use]
    pub fn without_retired_logs(&self) -> Self {
        let mut next = self.clone();
        next.logs.clear_archives();
        next.forget_logs(self.horizon(), |_, _| false, []);
        next.membership.retirement_mut().known_from = self.horizon();
        next
    }

    /// Drops the retired logs that are older than `checkpoint_count`, unless `is_kept` or they are among `needed_logs`.
    /// Those, which must be known, remain so.
    pub fn forget_logs(
        &mut self,
        checkpoint_count: u64,
        is_kept: impl Fn(&LogId, &LogState) -> bool,
        needed_logs: impl IntoIterator<Item = LogId>,
    ) {
        let known_logs: OrdSet<LogId> = needed_logs.into_iter().collect();
        let mut logs = self.logs.clone();
        logs.retain(|log, state| {
            !(state.is_older_than(checkpoint_count) && self.is_retired(log, state))
                || is_kept(log, state)
                || known_logs.contains(log)
        });
        self.logs = logs;
        let retirement = self.membership.retirement_mut();
        retirement.known_from = retirement.known_from.max(checkpoint_count);
        retirement.known_logs = known_logs;
    }

    /// Makes logs known from their `states` after `checkpoint_count` checkpoints of this chain, where `None` stands for no
    /// confirmed entry. It does nothing if this state may have forgotten a later change, or lacks an earlier one.
    pub fn add_known_logs(&mut self, checkpoint_count: u64, states: &[(LogId, Option<LogState>)]) {
        if (self.logs_known_from()..=self.checkpoint_count()).contains(&checkpoint_count) {
            for (log, state) in states {
                if let Some(state) =
                    state.filter(|state| self.is_extension(log, state, self.logs.get(log)))
                {
                    self.logs.insert(*log, state);
                }
                self.membership.retirement_mut().known_logs.insert(*log);
            }
        }
    }

    /// Adds the logs of an `earlier` state of this chain. They stay known unless they could have been changed and retired since.
    pub fn inherit_logs(&mut self, earlier: &Self) {
        let mut logs = std::mem::take(&mut self.logs);
        logs.inherit_states(&earlier.logs, |log, state, own| {
            state.is_older_than(self.horizon()) && self.is_extension(log, state, own)
        });
        self.logs = logs;
        if self.logs_known_from() <= earlier.checkpoint_count() {
            let (retirement, other) = (
                self.membership.retirement_mut(),
                earlier.membership.retirement(),
            );
            retirement.known_from = retirement.known_from.min(other.known_from);
            retirement
                .known_logs
                .extend(other.known_logs.iter().copied());
        }
    }

    /// Whether `state` replaces the table's `own` state of a retired `log`.
    fn is_extension(&self, log: &LogId, state: &LogState, own: Option<LogState>) -> bool {
        own.is_none_or(|own| own.length < state.length && self.is_retired(log, &own))
    }

    /// Makes the logs of `scan` known, if it has read every checkpoint up to those that this state knows.
    pub fn add_scanned_logs(&mut self, scan: LogScan) {
        if (self.logs_known_from()..=self.checkpoint_count()).contains(&scan.indexes.end) {
            for (log, state) in std::mem::replace(&mut self.logs, scan.logs).iter() {
                if !self.is_retired(&log, &state) || self.get_log_length(&log) < state.length {
                    self.logs.insert(log, state);
                }
            }
            let retirement = self.membership.retirement_mut();
            retirement.known_from = retirement.known_from.min(scan.indexes.start);
        }
    }
}

/// Recovers forgotten logs from the checkpoints of a chain.
#[derive(Debug, Default)]
pub struct LogScan {
    /// The last consecutive checkpoints that it has read.
    indexes: std::ops::Range<u64>,
    logs: LogTable,
}

impl LogScan {
    /// Moves the logs in memory to the result of `create_archive`, if they are more than `max_log_count`. Those that are
    /// not retired become resident again in [`ChainState::add_scanned_logs`].
    pub fn archive_logs<E>(
        &mut self,
        max_log_count: usize,
        create_archive: impl FnOnce(&[(LogId, LogState)]) -> Result<Arc<dyn LogArchive>, E>,
    ) -> Result<(), E> {
        if self.logs.resident().len() > max_log_count {
            let states = Vec::from_iter(self.logs.resident().clone());
            self.logs.add_archive(create_archive(&states)?, &states);
        }
        Ok(())
    }

    /// Reads `checkpoint`, whose index is above those of the earlier ones.
    pub fn add_checkpoint(&mut self, checkpoint: &Checkpoint) {
        if std::mem::replace(&mut self.indexes.end, checkpoint.index + 1) != checkpoint.index {
            self.indexes.start = checkpoint.index;
        }
        for update in &checkpoint.logs {
            if let Some(header) = update
                .header
                .or_else(|| Some(self.logs.get(&update.log)?.header))
            {
                let state = LogState {
                    header,
                    length: update.length,
                    hash: update.hash,
                    checkpoint_index: checkpoint.index,
                    is_closed: false,
                };
                self.logs.insert(update.log, state);
            }
        }
    }
}
