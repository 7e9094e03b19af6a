//! This node's membership entries that are not confirmed yet.
//!
//! A request is checked against the confirmed membership, so it waits for those that name its members.

use std::collections::{BTreeMap, BTreeSet};

use kumo_chain::{Change, decode_changes};
use kumo_log::{EntryId, Payload, PublicKey};
use kumo_store::StoreError;

use crate::context::storage::ChainStorage;

#[derive(Debug, Default)]
pub(crate) struct OwnChanges {
    /// The member names of each entry.
    names: BTreeMap<EntryId, BTreeSet<String>>,
    is_restored: bool,
}

impl OwnChanges {
    /// Records the entries that earlier processes of `writer` appended. Later calls do nothing.
    pub fn restore_entries(
        &mut self,
        storage: &ChainStorage,
        writer: PublicKey,
    ) -> Result<(), StoreError> {
        if self.is_restored {
            return Ok(());
        }
        let graph = storage.graph();
        for (log, _, lengths) in
            (graph.iter_logs()).filter(|(_, header, _)| header.writer == writer)
        {
            let load_entries = |end| graph.load_slice(&log, lengths.confirmed..end);
            // A log has either only operations or none.
            let is_control_log = load_entries(lengths.confirmed + 1)?.is_some_and(|slice| {
                !matches!(slice.entries.get(0).payload, Payload::Operation { .. })
            });
            if is_control_log && let Some(slice) = load_entries(lengths.stored)? {
                for (offset, entry) in slice.entries.iter().enumerate() {
                    if let Payload::Membership(body) = entry.payload
                        && let Ok(changes) = decode_changes(body)
                    {
                        self.record_entry(storage, slice.get_id(offset), &changes);
                    }
                }
            }
        }
        self.is_restored = true;
        Ok(())
    }

    /// Makes later requests for the members of `changes` wait for `entry`.
    pub fn record_entry(&mut self, storage: &ChainStorage, entry: EntryId, changes: &[Change]) {
        self.names.retain(|id, _| is_unconfirmed(storage, *id));
        let names = changes.iter().filter_map(Change::member_name);
        self.names.insert(entry, names.map(str::to_owned).collect());
    }

    pub fn has_unconfirmed_entry(&self, storage: &ChainStorage) -> bool {
        self.names.keys().any(|id| is_unconfirmed(storage, *id))
    }

    /// Returns an unconfirmed entry that names a member of `changes`.
    pub fn find_unconfirmed_entry(
        &self,
        storage: &ChainStorage,
        changes: &[Change],
    ) -> Option<EntryId> {
        let overlapping = self.names.iter().filter(|(_, names)| {
            (changes.iter().filter_map(Change::member_name)).any(|name| names.contains(name))
        });
        overlapping
            .map(|(id, _)| *id)
            .find(|id| is_unconfirmed(storage, *id))
    }
}

/// An entry that the disk lost, or that a fork discarded, may never be confirmed and is not awaited.
fn is_unconfirmed(storage: &ChainStorage, id: EntryId) -> bool {
    let confirmed_length = storage.chain().get_log_length(&id.log);
    (confirmed_length..storage.graph().get_stored_length(&id.log)).contains(&id.index)
}
