//! Waivers of missing logs.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use kumo_chain::Role;
use kumo_log::{EntryId, LogId};
use kumo_replica::{MissingLogsRequest, Request, RequestError, Waiver, has_released_entries};
use kumo_view::ViewKind;

use crate::{Node, NodeError};

const QUERY_TIMEOUT: Duration = Duration::from_secs(8);

impl Node {
    /// Saves a waiver of `logs`. The checkpoint that confirms it also confirms the entries that wait for
    /// lost entries of those logs.
    pub async fn waive_logs(&self, logs: BTreeSet<LogId>) -> Result<EntryId, NodeError> {
        self.save_waiver(logs.into()).await
    }

    /// Like [`waive_logs`](Self::waive_logs), but needs no answer from the `destroyed_members` of `waiver`.
    pub async fn save_waiver(&self, mut waiver: Waiver) -> Result<EntryId, NodeError> {
        let status = self.get_status().await?;
        // Only a hub is sent the waiting entries.
        if status.has_quorum
            && status.roles.contains(Role::Admin)
            && !status.roles.contains(Role::Confirmer)
        {
            let holders = self.list_possible_holders().await?;
            let (logs, missing) = (
                &mut waiver.logs,
                BTreeSet::from_iter(holders.keys().copied()),
            );
            // This node also lists logs that the hubs store, and that wait for a missing one.
            if !logs.is_disjoint(&missing) {
                let is_listed = |log: &LogId| {
                    (status.blocked_writers.iter()).any(|writer| writer.missing_logs.contains(log))
                };
                logs.retain(|log| missing.contains(log) || !is_listed(log));
            }
            if let Some(log) = logs.difference(&missing).next() {
                return Err(RequestError::LogNotMissing(*log).into());
            }
            for &log in &waiver.logs {
                if let Some(name) = holders[&log]
                    .difference(&waiver.destroyed_members)
                    .next()
                    .cloned()
                {
                    return Err(RequestError::CopyPossible { log, name }.into());
                }
            }
        }
        Ok(self.save_entries(Request::WaiveLogs(waiver)).await?.first)
    }

    /// Whether the waiver `id` is confirmed, and has released no entry. That happens if the lost entries arrived first.
    pub fn is_waiver_without_effect(&self, id: EntryId) -> Result<bool, NodeError> {
        let receipt = self
            .read_view(ViewKind::Confirmed)?
            .get_receipt(id)
            .map_err(RequestError::from)?;
        let result =
            receipt.map(|receipt| has_released_entries(&self.shared().history, receipt.position));
        Ok(result.transpose().map_err(RequestError::from)? == Some(false))
    }

    /// The logs that any admin may waive, according to this node if it is a hub, and else to the nearest hub.
    pub async fn list_waivable_logs(&self) -> Result<BTreeSet<LogId>, NodeError> {
        let mut holders = self.list_possible_holders().await?;
        holders.retain(|_, names| names.is_empty());
        Ok(holders.into_keys().collect())
    }

    /// The names of the members that may store each missing log, according to this node if it is a hub, and else to
    /// the nearest hub.
    pub async fn list_possible_holders(
        &self,
    ) -> Result<BTreeMap<LogId, BTreeSet<String>>, NodeError> {
        let holders = self.call_hub(&MissingLogsRequest, QUERY_TIMEOUT).await?;
        Ok(holders.ok_or(RequestError::NoQuorum)?)
    }
}
