//! Cancels the retries that this node saved after a loss, and that the views applied besides their first attempts.

use kumo_log::EntryId;
use kumo_replica::{RepeatedWrite, Reply, Request};
use kumo_view::{Reason, ViewError, ViewKind, ViewReader};

use crate::automatic_writes::save_accepted_operations;
use crate::{Node, NodeError};

/// The most reversals in one write.
const MAX_REVERSAL_COUNT: usize = 256;

/// Handles each repeated write whose attempts are both confirmed.
pub(crate) async fn reverse_repeated_writes(node: &Node) -> Result<(), NodeError> {
    let Reply::RepeatedWrites(writes) = node.send_request(Request::ListRepeatedWrites).await?
    else {
        unreachable!("the reply to ListRepeatedWrites is a list of writes");
    };
    for write in writes {
        let reader = node.read_view(ViewKind::Latest)?;
        let plan = tokio::task::spawn_blocking(move || plan_reversals(&reader, write));
        let reversals = match plan.await.map_err(|_| NodeError::Stopped)? {
            Ok(Some(reversals)) => reversals,
            // The node fetches the outcomes that a snapshot has skipped.
            Ok(None) | Err(ViewError::Pruned(_)) => continue,
            Err(error) => return Err(error.into()),
        };
        for operations in reversals.chunks(MAX_REVERSAL_COUNT) {
            save_accepted_operations(node, operations).await?;
        }
        node.send_request(Request::ForgetRepeatedWrite(write))
            .await?;
    }
    Ok(())
}

/// Returns `None` while an outcome may change. The later attempt in the order is reversed, so that two disks of one
/// member, each with the record of one attempt, reverse the same one.
fn plan_reversals(
    reader: &ViewReader,
    write: RepeatedWrite,
) -> Result<Option<Vec<Vec<u8>>>, ViewError> {
    let [own_receipts, other_receipts] = (write.attempts)
        .map(|EntryId { log, index }| reader.get_receipts(log, index..index + write.entry_count));
    let (own_receipts, other_receipts) = (own_receipts?, other_receipts?);
    if (own_receipts.len() as u64) < write.entry_count
        || !(own_receipts.iter().chain(&other_receipts)).all(|receipt| receipt.is_confirmed)
    {
        return Ok(None);
    }
    let mut reversals = Vec::new();
    for (own, other) in own_receipts.into_iter().zip(other_receipts) {
        let [first, repeat] = match own.position < other.position {
            true => [own, other],
            false => [other, own],
        };
        if let Some(service) = reader.application().get_history_service()
            && first.outcome.is_applied()
            && repeat.outcome.reason() != Some(Reason::DUPLICATE)
        {
            reversals.extend(service.build_repeat_reversal(first.id, repeat.id, reader)?);
        }
    }
    Ok(Some(reversals))
}
