//! The checkpoints of a bundle that the chain has passed: comparing them, and storing the missing ones.

use kumo_chain::{ChainState, Checkpoint, LogUpdate};
use kumo_log::Hash;
use kumo_order::recovery::ChainPosition;
use kumo_store::HistoryRecord;
use kumo_sync::replication::CheckpointItem;

use crate::{
    RequestError,
    context::{
        environment::Environment,
        event::Event,
        storage::{ChainStorage, RETAINED_ENTRY_COUNT},
    },
    replication::{
        bundle::{convert_store_error, to_invalid_record},
        history_repair::verify_past_certificate,
    },
};

/// Fails if one of `items` is of another chain. A valid certificate of that chain is reported as a conflict.
pub(crate) fn compare_checkpoints(
    storage: &ChainStorage,
    env: &mut Environment,
    items: &[CheckpointItem],
) -> Result<(), RequestError> {
    let Some(offset) = (items.iter()).position(|item| contradicts_chain(storage, &item.checkpoint))
    else {
        return Ok(());
    };
    let Checkpoint {
        index,
        parent: mut hash,
        ..
    } = items[offset].checkpoint;
    let certificate = (items[offset..].iter())
        .take_while(|item| {
            std::mem::replace(&mut hash, item.checkpoint.compute_hash()) == item.checkpoint.parent
        })
        .find_map(|item| item.certificate.as_ref());
    let chain = storage.chain();
    if let Some(certificate) = certificate
        && certificate.vote.hash == hash
        && (certificate.verify_with_takeovers(chain.database(), chain.confirmers(), &[])).is_ok()
    {
        env.emit_event(Event::CertificateConflicted(certificate.clone()));
    }
    Err(build_conflict_error(index))
}

fn build_conflict_error(index: u64) -> RequestError {
    to_invalid_record(format!(
        "checkpoint {index} contradicts the confirmed chain, so the bundle has another confirmed chain; \
         merge it with `kumo recover choose-chain` on a hub"
    ))
}

/// The ends of the logs that changed last, each with the index of its checkpoint.
pub(crate) fn list_log_ends(chain: &ChainState) -> Vec<(u64, LogUpdate)> {
    const MAX_LOG_END_COUNT: usize = 64;
    let logs = chain
        .logs()
        .resident()
        .iter()
        .filter(|(_, state)| !state.is_closed);
    let mut ends = Vec::from_iter(logs.map(|(log, state)| {
        let update = LogUpdate {
            log: *log,
            length: state.length,
            hash: state.hash,
            header: None,
        };
        (state.checkpoint_index, update)
    }));
    ends.sort_by_key(|(index, _)| std::cmp::Reverse(*index));
    ends.truncate(MAX_LOG_END_COUNT);
    ends
}

/// Fails if the chain contradicts `position`, or could yet grow into another one of that length. Without the
/// hash at `position`, it compares `log_ends`, and fails if there is none.
pub(crate) fn compare_position(
    storage: &ChainStorage,
    (position, log_ends): (ChainPosition, Vec<(u64, LogUpdate)>),
) -> Result<(), RequestError> {
    let ChainPosition {
        checkpoint_count,
        last_hash,
    } = position;
    let own_count = storage.checkpoint_count();
    if checkpoint_count > own_count {
        return Err(to_invalid_record(format!(
            "the bundle follows {checkpoint_count} checkpoints and lacks the last, and this node has only {own_count}; \
             import it on a node that has them, or merge it with `kumo recover choose-chain` if the hubs have another confirmed chain"
        )));
    }
    let is_compatible = match storage.history().find_last_hash(checkpoint_count) {
        _ if checkpoint_count == own_count => storage.chain().last_hash() == last_hash,
        Some(hash) => hash == last_hash,
        None if log_ends.is_empty() => {
            return Err(to_invalid_record(format!(
                "the bundle follows {checkpoint_count} checkpoints, and neither it nor this node has the last; \
                 import it on a hub that has that checkpoint"
            )));
        }
        None => (log_ends.iter())
            .all(|(index, update)| storage.chain().can_follow_update(*index, update)),
    };
    match is_compatible {
        true => Ok(()),
        false => Err(build_conflict_error(checkpoint_count.saturating_sub(1))),
    }
}

fn find_confirmed_hash(storage: &ChainStorage, index: u64) -> Option<Hash> {
    (storage.find_checkpoint_hash(index))
        .or_else(|| storage.history().read_parent_hash(index + 1).ok())
}

fn contradicts_chain(storage: &ChainStorage, checkpoint: &Checkpoint) -> bool {
    if checkpoint.index >= storage.checkpoint_count() {
        return false;
    }
    match find_confirmed_hash(storage, checkpoint.index) {
        Some(hash) => hash != checkpoint.compute_hash(),
        None => {
            let parent = (checkpoint.index.checked_sub(1))
                .and_then(|index| storage.find_checkpoint_hash(index));
            parent.is_some_and(|parent| parent != checkpoint.parent)
                || (checkpoint.logs.iter())
                    .any(|update| !storage.chain().can_follow_update(checkpoint.index, update))
        }
    }
}

/// Whether this node cannot read `checkpoint`, and would not prune it.
pub(crate) fn lacks_checkpoint(
    storage: &ChainStorage,
    env: &Environment,
    checkpoint: &Checkpoint,
) -> bool {
    let history = storage.history();
    let later_entry_count =
        (storage.chain().confirmed_length()).saturating_sub(checkpoint.confirmed_length);
    let is_retained = storage.is_confirmer(&env.key())
        || later_entry_count < RETAINED_ENTRY_COUNT
        || checkpoint.index >= history.get_first_index();
    is_retained && history.read_record(checkpoint.index).is_err()
}

/// Stores those of `items` that this node lacks and that hashes link to its chain, the newest first. A certificate
/// is no such link, since the same hubs may have signed an abandoned chain. Fails on a hub if some have no link.
pub(crate) fn backfill_checkpoints(
    storage: &mut ChainStorage,
    env: &mut Environment,
    mut items: Vec<CheckpointItem>,
) -> Result<(), RequestError> {
    if storage.is_backfilling() {
        return Err(RequestError::Overloaded);
    }
    compare_checkpoints(storage, env, &items)?;
    items.retain(|item| lacks_checkpoint(storage, env, &item.checkpoint));
    let mut records = Vec::new();
    for item in items {
        let index = item.checkpoint.index;
        if index >= storage.checkpoint_count() {
            return Err(to_invalid_record(format!(
                "checkpoint {index} has no certificate"
            )));
        }
        verify_past_certificate(storage.chain(), &item, env).map_err(to_invalid_record)?;
        records.push(HistoryRecord {
            checkpoint: item.checkpoint,
            pack: item.pack,
            certificate: item.certificate,
            audit_signatures: Vec::new(),
        });
    }
    let mut result = Ok(());
    for records in records
        .chunk_by(|first, second| first.checkpoint.index + 1 == second.checkpoint.index)
        .rev()
    {
        let index = records[records.len() - 1].checkpoint.index;
        if find_confirmed_hash(storage, index).is_some() {
            (storage.backfill_history(records)).map_err(convert_store_error)?;
        } else if storage.is_confirmer(&env.key()) {
            result = result.and(Err(RequestError::UnlinkedHistory(index)));
        }
    }
    result
}
