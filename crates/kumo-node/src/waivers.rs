//! Waivers of missing logs.

use std::{collections::BTreeSet, time::Duration};

use kumo_chain::Role;
use kumo_log::{EntryId, LogId};
use kumo_replica::{Request, RequestError};

use crate::{Node, NodeError};

const QUERY_TIMEOUT: Duration = Duration::from_secs(8);

impl Node {
    /// The hub query for [`list_waivable_logs`](Self::list_waivable_logs). The answer is a JSON array.
    pub const MISSING_LOGS_QUERY: &str = r#""MissingLogs1""#;

    /// Saves a waiver of `logs`. The checkpoint that confirms it also confirms the entries that wait for
    /// lost entries of those logs.
    pub async fn waive_logs(&self, mut logs: BTreeSet<LogId>) -> Result<EntryId, NodeError> {
        let status = self.get_status().await?;
        // Only a hub is sent the waiting entries.
        if status.has_quorum
            && status.roles.contains(Role::Admin)
            && !status.roles.contains(Role::Confirmer)
        {
            let waivable = self.list_waivable_logs().await?;
            // This node also lists logs that the hubs store, and that wait for a missing one.
            if !logs.is_disjoint(&waivable) {
                let is_listed = |log: &LogId| {
                    (status.blocked_writers.iter()).any(|writer| writer.missing_logs.contains(log))
                };
                logs.retain(|log| waivable.contains(log) || !is_listed(log));
            }
            if let Some(log) = logs.difference(&waivable).next() {
                return Err(RequestError::LogNotMissing(*log).into());
            }
        }
        Ok(self.save_entries(Request::WaiveLogs(logs)).await?.first)
    }

    /// The logs that any admin may waive, according to this node if it is a hub, and else to the nearest hub.
    pub async fn list_waivable_logs(&self) -> Result<BTreeSet<LogId>, NodeError> {
        let status = self.get_status().await?;
        if status.roles.contains(Role::Confirmer) {
            let writers = status
                .blocked_writers
                .into_iter()
                .filter(|writer| writer.is_waivable());
            return Ok(writers.flat_map(|writer| writer.missing_logs).collect());
        }
        let answer = self
            .query_hub(Self::MISSING_LOGS_QUERY.into(), QUERY_TIMEOUT)
            .await?;
        let logs = answer.and_then(|answer| serde_json::from_slice(&answer).ok());
        Ok(logs.ok_or(RequestError::WaiverUnsupported)?)
    }
}
