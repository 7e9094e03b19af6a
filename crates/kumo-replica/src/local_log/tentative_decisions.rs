//! Records the writes that decide on an unconfirmed entry. A retry of that entry may still be ordered first, and take its place.

use kumo_log::{EntryId, codec};
use kumo_store::{RecordChange, StoreError};
use kumo_view::WriteGuard;

use crate::{
    TentativeDecision,
    context::{records::RecordKind, storage::ChainStorage},
};

/// Returns the record of the write of `operations` that starts at `first`, if it needs one.
pub(super) fn build_decision_record(
    guard: &WriteGuard<'_>,
    first: EntryId,
    operations: &[Vec<u8>],
) -> Option<RecordChange> {
    let service = guard.application().get_history_service()?;
    let mut targets = (operations.iter()).flat_map(|bytes| service.list_decided_entries(bytes));
    let is_unconfirmed = |id: EntryId| {
        (guard.chain().get_log_length(&id.log)..guard.get_log_length(&id.log)).contains(&id.index)
    };
    let write = TentativeDecision {
        view_length: guard.view().length(),
        first,
        entry_count: operations.len() as u64,
    };
    (targets.any(is_unconfirmed))
        .then(|| RecordChange::put(&build_key(write), codec::encode(&write)))
}

/// Returns the writes in the order in which they were saved.
pub(crate) fn list_tentative_decisions(storage: &ChainStorage) -> Vec<TentativeDecision> {
    let records = RecordKind::TentativeDecision.read_all(storage).into_iter();
    let mut writes = Vec::from_iter(records.map(|(_, write)| write));
    writes.sort();
    writes
}

pub(crate) fn forget_tentative_decision(
    storage: &mut ChainStorage,
    write: TentativeDecision,
) -> Result<(), StoreError> {
    storage.delete_record(&build_key(write))
}

fn build_key(write: TentativeDecision) -> Vec<u8> {
    RecordKind::TentativeDecision.build_key(&codec::encode(&write.first))
}
