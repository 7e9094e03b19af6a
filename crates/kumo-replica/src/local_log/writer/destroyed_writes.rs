//! Detects a write whose idempotency record has survived the damage that destroyed its entries.

use kumo_log::EntryId;

use crate::{
    Reply, RequestError,
    context::{records::RecordKind, storage::ChainStorage},
};

/// Whether the node has lost an entry of `reply`, which is that of a key's record. The retry is then saved again, as
/// after a wipe, and the views count it once. It fails while checkpoints or retired logs that may have the entry are missing.
pub(super) fn is_write_destroyed(
    storage: &ChainStorage,
    reply: &Reply,
) -> Result<bool, RequestError> {
    let Reply::Written {
        first: EntryId { log, index: start },
        entry_count,
        ..
    } = *reply
    else {
        return Ok(false);
    };
    let has_had_loss = !storage.list_losses().is_empty() || RecordKind::LossEnd.is_present(storage);
    if !(has_had_loss && storage.has_chain()) {
        return Ok(false);
    }
    let (mut indexes, detached_ranges) =
        (start..start + entry_count, storage.list_detached_ranges());
    let stored_length = storage.graph().get_stored_length(&log);
    let is_stored = |index: u64| {
        index < stored_length
            || (detached_ranges.iter())
                .any(|(other, range)| *other == log && range.contains(&index))
    };
    if indexes.clone().all(is_stored) {
        return Ok(indexes.any(|index| storage.chain().is_waived(EntryId { log, index })));
    }
    let lacks_own_logs = (RecordKind::MissingOwnLogs.is_present(storage)
        || storage.has_unscanned_logs)
        && storage.chain().logs_known_from() > 0;
    match storage.lacks_lost_checkpoints() || lacks_own_logs {
        true => Err(RequestError::EarlierAttemptPossible(Box::new(
            RequestError::CatchingUp,
        ))),
        false => Ok(true),
    }
}
