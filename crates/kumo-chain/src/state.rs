//! The state that a chain of checkpoints leads to.

use std::sync::Arc;

use kumo_log::{DatabaseId, Hash, LogHeader, LogId};
use serde::{Deserialize, Serialize};

use crate::{
    ChangeError, Checkpoint, ConfirmerSet, FIRST_PROTOCOL_VERSION, Genesis, LogTable, LogUpdate,
    Membership, Parameters, Role,
};

/// The confirmed end of one log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LogState {
    /// Identifies the log's writer.
    pub header: LogHeader,
    /// The confirmed length.
    pub length: u64,
    /// The chain hash at that length.
    pub hash: Hash,
    /// The index of the last checkpoint that changed this state.
    pub checkpoint_index: u64,
    /// Whether a confirmed fork proof ended the log. References past its length are satisfied.
    pub is_closed: bool,
}

/// Why a checkpoint does not extend a chain.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ChainError {
    /// The index or the parent hash is not the expected one.
    #[error("checkpoint {index} does not follow the chain of {checkpoint_count} checkpoints")]
    NotNext {
        /// The checkpoint's index.
        index: u64,
        /// The chain's length.
        checkpoint_count: u64,
    },
    /// A log update does not extend an open log, or has a wrong header.
    #[error("update of log {0} is invalid")]
    Log(LogId),
    /// The cuts do not add up to the confirmed length.
    #[error("cuts of checkpoint {0} are inconsistent")]
    Cuts(u64),
    /// An effect is not applicable.
    #[error(transparent)]
    Change(#[from] ChangeError),
}

/// What the checkpoints so far say about logs and members. Cloning is O(1).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChainState {
    genesis: Arc<Genesis>,
    database: DatabaseId,
    checkpoint_count: u64,
    last_hash: Hash,
    confirmed_length: u64,
    last_effect_count: u64,
    confirmers: Arc<ConfirmerSet>,
    pub(crate) membership: Membership,
    pub(crate) logs: LogTable,
}

impl ChainState {
    /// The state before the first checkpoint.
    pub fn new(genesis: Genesis) -> Result<Self, ChangeError> {
        let database = genesis.compute_id();
        let membership = Membership::default().apply(&genesis.list_changes(), 0)?;
        let keys = membership.get_keys_with_role(Role::Confirmer);
        Ok(Self {
            genesis: Arc::new(genesis),
            database,
            checkpoint_count: 0,
            last_hash: Hash(database.0),
            confirmed_length: 0,
            last_effect_count: 0,
            confirmers: Arc::new(ConfirmerSet {
                epoch: 0,
                first_index: 0,
                keys,
            }),
            membership,
            logs: LogTable::default(),
        })
    }

    /// The database's first record.
    pub fn genesis(&self) -> &Genesis {
        &self.genesis
    }

    /// The database's id.
    pub fn database(&self) -> &DatabaseId {
        &self.database
    }

    /// The number of checkpoints.
    pub fn checkpoint_count(&self) -> u64 {
        self.checkpoint_count
    }

    /// The parent hash of the next checkpoint.
    pub fn last_hash(&self) -> Hash {
        self.last_hash
    }

    /// The number of confirmed entries.
    pub fn confirmed_length(&self) -> u64 {
        self.confirmed_length
    }

    /// The checkpoint count since which membership and the set of closed logs are unchanged.
    pub fn last_effect_count(&self) -> u64 {
        self.last_effect_count
    }

    /// The confirmers that certify the next checkpoint.
    pub fn confirmers(&self) -> &ConfirmerSet {
        &self.confirmers
    }

    /// The confirmer count once removed ones are replaced: the greatest so far of which the present count is a majority.
    pub fn compute_full_confirmer_count(&self) -> usize {
        let (membership, present_count) = (self.membership(), self.confirmers.keys.len());
        let count_confirmers = |count| membership.count_role_at(Role::Confirmer, count);
        (membership.list_epoch_starts().into_iter())
            .map(count_confirmers)
            .filter(|count| *count < 2 * present_count)
            .fold(present_count, usize::max)
    }

    /// The members, now and at every earlier checkpoint count.
    pub fn membership(&self) -> &Membership {
        &self.membership
    }

    /// The version of the rules for the entries that follow the last checkpoint.
    pub fn rules_version(&self) -> u32 {
        self.membership()
            .get_rules_version_at(self.checkpoint_count())
    }

    /// The periods of the entries that follow `checkpoint_count` checkpoints.
    pub fn get_periods_at(&self, checkpoint_count: u64) -> crate::Periods {
        let last_restart_version = self.genesis().get_last_period_restart_version();
        (self.membership).get_periods_at(checkpoint_count, last_restart_version)
    }

    /// The engine's settings for the entries that follow the last checkpoint.
    pub fn parameters(&self) -> Parameters {
        self.membership.get_parameters_at(self.checkpoint_count)
    }

    /// The version of the engine's rules for the entries that follow the last checkpoint.
    pub fn protocol_version(&self) -> u32 {
        self.parameters().protocol_version
    }

    /// Each log that has a confirmed entry or is closed. One that is not [known](Self::is_log_known) may be absent, or shorter.
    pub fn logs(&self) -> &LogTable {
        &self.logs
    }

    /// The confirmed length of `log`.
    pub fn get_log_length(&self, log: &LogId) -> u64 {
        self.logs.get(log).map_or(0, |state| state.length)
    }

    /// Whether `later` can result from further checkpoints. If not, it is of another chain. Without a term, only
    /// the logs can show that.
    pub fn can_lead_to(&self, later: &Self) -> bool {
        later.compare_term(self.checkpoint_count, self.last_term()) != Some(false)
            && self.logs.resident().iter().all(|(log, state)| {
                match later.logs.get(log).filter(|_| later.is_log_known(log, 0)) {
                    Some(next) => {
                        next == *state
                            || (next.length >= state.length
                                && (next.checkpoint_index >= self.checkpoint_count
                                    || !self.is_log_known(log, 0)))
                    }
                    None => state.is_older_than(later.logs_known_from()),
                }
            })
    }

    /// Whether the logs can result from a history whose checkpoint at `index` has `update`.
    pub fn can_follow_update(&self, index: u64, update: &LogUpdate) -> bool {
        (index < self.logs_known_from() && !self.is_log_known(&update.log, 0))
            || self.logs.get(&update.log).is_some_and(|state| {
                let is_equal = (state.length, state.hash) == (update.length, update.hash);
                match state.checkpoint_index > index {
                    true => state.length > update.length || (is_equal && state.is_closed),
                    false => is_equal && state.checkpoint_index == index,
                }
            })
    }

    /// Returns the state after `checkpoint`. The caller checks its certificate and its pack.
    pub fn apply(&self, checkpoint: &Checkpoint) -> Result<Self, ChainError> {
        self.clone().into_next(checkpoint)
    }

    /// Like [`Self::apply`], but copies only the parts of this state that a clone shares.
    pub fn into_next(self, checkpoint: &Checkpoint) -> Result<Self, ChainError> {
        debug_assert!(
            checkpoint.is_well_formed(),
            "decoding would refuse {checkpoint:?}"
        );
        let index = checkpoint.index;
        if index != self.checkpoint_count || checkpoint.parent != self.last_hash {
            return Err(ChainError::NotNext {
                index,
                checkpoint_count: self.checkpoint_count,
            });
        }
        let (previous_length, mut next) = (self.confirmed_length, self);
        next.restore_logs(checkpoint);
        next.checkpoint_count += 1;
        next.last_hash = checkpoint.compute_hash();
        next.apply_log_updates(checkpoint)?;
        (next.membership).update_periods(checkpoint, previous_length);
        if next.confirmed_length != checkpoint.confirmed_length {
            return Err(ChainError::Cuts(index));
        }
        if checkpoint.has_effects() {
            next.apply_effects(checkpoint)?;
        }
        if next.protocol_version() > FIRST_PROTOCOL_VERSION {
            next.advance_generation(checkpoint);
        }
        if checkpoint.starts_term() && next.protocol_version() > FIRST_PROTOCOL_VERSION {
            (next.membership.terms_mut()).start_term(next.checkpoint_count, next.last_hash);
        }
        Ok(next)
    }

    fn apply_log_updates(&mut self, checkpoint: &Checkpoint) -> Result<(), ChainError> {
        for update in &checkpoint.logs {
            let (header, previous_length) = match (self.logs.get(&update.log), update.header) {
                (Some(state), None) if !state.is_closed => (state.header, state.length),
                (None, Some(header)) if header.log_id(&self.database) == update.log => (header, 0),
                _ => return Err(ChainError::Log(update.log)),
            };
            let growth = update
                .length
                .checked_sub(previous_length)
                .filter(|growth| *growth > 0);
            let total = growth.and_then(|growth| self.confirmed_length.checked_add(growth));
            self.confirmed_length = total.ok_or(ChainError::Log(update.log))?;
            let state = LogState {
                header,
                length: update.length,
                hash: update.hash,
                checkpoint_index: checkpoint.index,
                is_closed: false,
            };
            self.logs.insert(update.log, state);
        }
        Ok(())
    }

    fn apply_effects(&mut self, checkpoint: &Checkpoint) -> Result<(), ChainError> {
        self.last_effect_count = self.checkpoint_count;
        for effect in &checkpoint.effects {
            self.membership = self
                .membership
                .apply(&effect.changes, self.checkpoint_count)?;
            if let Some(header) = effect.closed_log {
                let log = header.log_id(&self.database);
                let (length, hash) = match self.logs.get(&log) {
                    Some(state) => (state.length, state.hash),
                    None => (0, header.initial_hash(&self.database)),
                };
                let checkpoint_index = checkpoint.index;
                self.logs.insert(
                    log,
                    LogState {
                        header,
                        length,
                        hash,
                        checkpoint_index,
                        is_closed: true,
                    },
                );
            }
        }
        let keys = self.membership.get_keys_with_role(Role::Confirmer);
        if keys != self.confirmers.keys {
            let (epoch, first_index) = (self.confirmers.epoch + 1, self.checkpoint_count);
            self.confirmers = Arc::new(ConfirmerSet {
                epoch,
                first_index,
                keys,
            });
        }
        Ok(())
    }
}
