//! Checking and saving an operator's waiver.

use std::collections::BTreeSet;

use kumo_chain::Role;
use kumo_log::{EntryId, LogId, MAX_HEADS, Payload, codec};
use kumo_order::build_waiver_heads;
use kumo_sync::replication::Peers;

use super::{
    EntrySources, MissingEntries, MissingLogs, Remedy, RemedyContext, can_apply_waivers,
    find_missing_entries,
};
use crate::{
    Reply, RequestError, environment::Environment, local_writer::LocalWriter, storage::ChainStorage,
};

impl MissingLogs {
    /// Saves a waiver of `logs`, and closes those that have a reported gap. The reply names the last saved
    /// entry, and is valid once storage is synced.
    pub fn write_waiver(
        &self,
        storage: &mut ChainStorage,
        peers: &Peers,
        writer: &mut LocalWriter,
        sources: &EntrySources<'_>,
        env: &mut Environment,
        mut logs: BTreeSet<LogId>,
    ) -> Result<Reply, RequestError> {
        if !(1..=MAX_HEADS).contains(&logs.len()) {
            return Err(RequestError::ItemCount(logs.len()));
        }
        // Only a confirmer is sent the staged entries, and linked to the other confirmers.
        let is_confirmer = storage.is_confirmer(&env.key());
        let mut gaps = self.collect_gaps(storage, sources, env.now());
        gaps.retain(|id, _| is_confirmer && logs.contains(&id.log));
        if gaps.len() < logs.len() && !storage.get_roles(&env.key()).contains(Role::Admin) {
            return Err(RequestError::NotAdmin);
        }
        if peers.local_status().quorum_distance.is_none() {
            return Err(RequestError::NoQuorum);
        }
        if is_confirmer {
            let context = RemedyContext::new(storage, peers, sources.fleet, env);
            self.check_waiver(
                &context,
                &find_missing_entries(storage, sources, &gaps),
                &mut logs,
            )?;
            if gaps.is_empty() {
                check_release(storage, &logs)?;
            }
        }
        let mut last_id = None;
        for (id, gap) in gaps {
            let body = codec::encode(&gap.header);
            last_id =
                Some(writer.write_control_entry(storage, env, &[], Payload::ForkProof(&body))?);
            logs.remove(&id.log);
        }
        let first = match last_id.filter(|_| logs.is_empty()) {
            Some(id) => id,
            None => writer.write_control_entry(
                storage,
                env,
                &build_waiver_heads(&logs),
                Payload::Empty,
            )?,
        };
        Ok(Reply::Written {
            first,
            entry_count: 1,
            is_retry: false,
        })
    }

    /// Checks that no copy of the `missing` entries of `logs` is known. Removes the logs that are only staged.
    fn check_waiver(
        &self,
        context: &RemedyContext<'_>,
        missing: &MissingEntries,
        logs: &mut BTreeSet<LogId>,
    ) -> Result<(), RequestError> {
        let ids = BTreeSet::from_iter(missing.values().flatten().copied());
        let missing_logs: BTreeSet<_> = ids.iter().map(|id| id.log).collect();
        // Another node also lists the logs that are staged here, since it is not sent them.
        if !logs.is_disjoint(&missing_logs) {
            let graph = context.storage.graph();
            logs.retain(|log| {
                missing_logs.contains(log)
                    || graph.get_held_length(log) == graph.get_stored_length(log)
            });
        }
        if let Some(log) = logs.difference(&missing_logs).next() {
            return Err(RequestError::LogNotMissing(*log));
        }
        if !can_apply_waivers(context.storage, context.peers, context.env) {
            return Err(RequestError::WaiverUnsupported);
        }
        for id @ EntryId { log, .. } in ids.into_iter().filter(|id| logs.contains(&id.log)) {
            match self.find_copy_remedy(context, id) {
                None => {}
                Some(Remedy::Upload(name)) => {
                    return Err(RequestError::UploadInterrupted { log, name });
                }
                Some(Remedy::Contact(name)) => {
                    return Err(RequestError::CopyPossible { log, name });
                }
                Some(_) => return Err(RequestError::LogNotMissing(log)),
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
