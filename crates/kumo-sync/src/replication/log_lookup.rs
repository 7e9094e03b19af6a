//! A confirmer's statement of the state that retired logs had at a position of the chain.

use std::collections::{BTreeMap, BTreeSet};

use kumo_chain::{ChainState, LogState};
use kumo_log::{LogId, PublicKey};
use kumo_order::recovery::ChainPosition;
use kumo_store::HistoryReader;
use serde::{Deserialize, Serialize};

/// The most logs in a request, and the most further ones of its sender in the response.
pub const MAX_REQUESTED_LOGS: usize = 2048;
const MAX_OWN_LOGS: usize = 4096;
/// The most headers that are read for one request.
const MAX_SEARCHED_CHECKPOINTS: usize = 1 << 20;

/// Logs that are not active at `position`.
#[derive(Debug, Serialize, Deserialize)]
pub struct LogRequest {
    /// The end of the sender's chain, or of the snapshot that it installs.
    pub position: ChainPosition,
    /// Each with its birth count, if the sender has its header.
    pub logs: BTreeMap<LogId, Option<u64>>,
    /// Whether the response also has the newest retired logs of the sender.
    pub includes_own_logs: bool,
}

/// The state of each log, or `None` if it has no confirmed entry. A log that the confirmer does not know is omitted.
pub type LogStates = Vec<(LogId, Option<LogState>)>;

impl LogRequest {
    /// Answers the request of `sender` from `chain`, if its `history` has the position.
    pub fn find_states(
        &self,
        sender: PublicKey,
        chain: &ChainState,
        history: &HistoryReader,
    ) -> Option<LogStates> {
        let count = self.position.checkpoint_count;
        if count > chain.checkpoint_count()
            || history.find_last_hash(count)? != self.position.last_hash
        {
            return None;
        }
        let logs = self
            .logs
            .iter()
            .filter(|(log, birth_count)| chain.is_log_known(log, birth_count.unwrap_or(0)));
        let mut logs = BTreeSet::from_iter(logs.map(|(log, _)| *log));
        if self.includes_own_logs {
            let mut own_logs = Vec::from_iter(
                chain
                    .logs()
                    .iter_writer_logs(sender)
                    .filter(|(log, _)| chain.is_log_known(log, 0)),
            );
            own_logs.sort_by_key(|(_, state)| std::cmp::Reverse(state.checkpoint_index));
            logs.extend(own_logs.into_iter().take(MAX_OWN_LOGS).map(|(log, _)| log));
        }
        let is_unchanged = |log: &LogId| {
            chain
                .logs()
                .get(log)
                .is_none_or(|state| state.checkpoint_index < count)
        };
        let mut states = Vec::from_iter(
            logs.extract_if(.., is_unchanged)
                .map(|log| (log, chain.logs().get(&log))),
        );
        // The first change of a log that is not active either restores it, or is the first in the chain.
        for index in (count..chain.checkpoint_count()).take(MAX_SEARCHED_CHECKPOINTS) {
            if logs.is_empty() {
                break;
            }
            let (checkpoint, _) = history.read_header(index).ok()?;
            let restored = checkpoint
                .restored_logs()
                .iter()
                .map(|state| (state.header.log_id(chain.database()), Some(Some(*state))));
            let updated = checkpoint
                .logs
                .iter()
                .map(|update| (update.log, update.header.map(|_| None)));
            let closed = (checkpoint
                .effects
                .iter()
                .filter_map(|effect| effect.closed_log))
            .map(|header| header.log_id(chain.database()))
            .map(|log| (log, (chain.get_log_length(&log) == 0).then_some(None)));
            let changes = restored
                .chain(updated)
                .chain(closed)
                .filter(|(log, _)| logs.remove(log));
            states.extend(changes.filter_map(|(log, state)| Some((log, state?))));
        }
        Some(states)
    }
}
