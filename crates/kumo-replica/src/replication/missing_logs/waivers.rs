//! Checking and saving an operator's waiver.

use std::collections::BTreeSet;

use kumo_log::{EntryId, LogId, MAX_HEADS, Payload, pack};
use kumo_order::build_waiver_heads;
use kumo_store::{HistoryReader, StoreError};

use super::{
    EntrySources, HolderSearch, MissingEntries, MissingLogs, Remedy, find_missing_entries,
};
use crate::{
    Reply, RequestError,
    context::{Context, storage::ChainStorage},
    local_log::writer::LocalWriter,
};

/// An admin's request to confirm the entries that wait for lost ones.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Waiver {
    /// The logs of the lost entries.
    pub logs: BTreeSet<LogId>,
    /// The names of members whose disks are destroyed, so that they store no copy although they cannot say so.
    pub destroyed_members: BTreeSet<String>,
}

impl From<BTreeSet<LogId>> for Waiver {
    fn from(logs: BTreeSet<LogId>) -> Self {
        Self {
            logs,
            destroyed_members: BTreeSet::new(),
        }
    }
}

impl MissingLogs {
    /// Saves `waiver`. The reply is valid once storage is synced.
    pub fn write_waiver(
        &self,
        context: &mut Context,
        writer: &mut LocalWriter,
        sources: &EntrySources<'_>,
        waiver: Waiver,
    ) -> Result<Reply, RequestError> {
        let Waiver {
            mut logs,
            destroyed_members,
        } = waiver;
        if !(1..=MAX_HEADS).contains(&logs.len()) {
            return Err(RequestError::ItemCount(logs.len()));
        }
        // Only a confirmer is sent the staged entries, and linked to the other confirmers.
        let is_confirmer = context.storage.is_confirmer(&context.env.key());
        context.storage.require_admin(&context.env.key())?;
        if context.peers.local_status().quorum_distance.is_none() {
            return Err(RequestError::NoQuorum);
        }
        if is_confirmer {
            let holders = HolderSearch::new(context, sources.fleet);
            self.check_waiver(
                &holders,
                &find_missing_entries(&context.storage, sources),
                &destroyed_members,
                &mut logs,
            )?;
            check_release(&context.storage, &logs)?;
        }
        let first = writer.write_control_entry(
            &mut context.storage,
            &mut context.env,
            &build_waiver_heads(&logs),
            Payload::Empty,
        )?;
        Ok(Reply::Written {
            first,
            entry_count: 1,
            is_retry: false,
        })
    }

    /// Checks that no copy of the `missing` entries of `logs` is known. Removes the logs that are only staged.
    fn check_waiver(
        &self,
        holders: &HolderSearch<'_>,
        missing: &MissingEntries,
        destroyed_members: &BTreeSet<String>,
        logs: &mut BTreeSet<LogId>,
    ) -> Result<(), RequestError> {
        let ids = BTreeSet::from_iter(missing.values().flatten().copied());
        let missing_logs: BTreeSet<_> = ids.iter().map(|id| id.log).collect();
        // Another node also lists the logs that are staged here, since it is not sent them.
        if !logs.is_disjoint(&missing_logs) {
            let graph = holders.context.storage.graph();
            logs.retain(|log| {
                missing_logs.contains(log)
                    || graph.get_held_length(log) == graph.get_stored_length(log)
            });
        }
        if let Some(log) = logs.difference(&missing_logs).next() {
            return Err(RequestError::LogNotMissing(*log));
        }
        for id @ EntryId { log, .. } in ids.into_iter().filter(|id| logs.contains(&id.log)) {
            for remedy in self.list_copy_remedies(holders, id) {
                return Err(match remedy {
                    // The fleet table may not show the announcer's lost link yet.
                    Remedy::Upload(name) if !self.is_reportable(holders.context.env.now(), &id) => {
                        RequestError::UploadInterrupted { log, name }
                    }
                    Remedy::Upload(name) | Remedy::Contact(name)
                        if destroyed_members.contains(&name) =>
                    {
                        continue;
                    }
                    Remedy::Upload(name) => RequestError::UploadInterrupted { log, name },
                    Remedy::Contact(name) => RequestError::CopyPossible { log, name },
                    Remedy::Waiver | Remedy::Download => RequestError::LogNotMissing(log),
                });
            }
        }
        Ok(())
    }
}

/// Checks that a checkpoint with a waiver of `logs` would release a staged entry.
fn check_release(storage: &ChainStorage, logs: &BTreeSet<LogId>) -> Result<(), RequestError> {
    let graph = storage.graph();
    // A checkpoint applies no waiver of a log whose held entries it omits.
    if (logs.iter()).any(|log| graph.get_held_length(log) > storage.chain().get_log_length(log)) {
        return Err(RequestError::WaiverIneffective);
    }
    let mut released: BTreeSet<_> = logs
        .iter()
        .flat_map(|log| graph.iter_waiting_logs(log))
        .collect();
    let missing_logs = graph.iter_missing_entries().map(|(_, id)| id.log);
    let awaited_logs: BTreeSet<_> = missing_logs
        .chain(graph.iter_logs().map(|(log, ..)| log))
        .collect();
    for waiting_log in (awaited_logs.difference(logs)).flat_map(|log| graph.iter_waiting_logs(log))
    {
        released.remove(&waiting_log);
    }
    match released.is_empty() {
        true => Err(RequestError::WaiverIneffective),
        false => Ok(()),
    }
}

/// Whether the checkpoint that confirms the waiver at `position` also confirms an entry without one of its dependencies.
/// It does not if the lost entries arrived first.
pub fn has_released_entries(history: &HistoryReader, position: u64) -> Result<bool, StoreError> {
    let Some(index) = history.find_checkpoint_index(position)? else {
        return Ok(false);
    };
    let chain = history.read_chain_state(index + 1)?;
    let slices = pack::decode(&history.read_record(index)?.pack)?;
    let mut heads =
        (slices.iter().flat_map(|slice| slice.entries.iter())).flat_map(|entry| entry.heads);
    Ok(heads.any(|head| head.length > chain.get_log_length(&head.log)))
}
