//! Receipts, with the checks for entries that this node saved and that the order may lack.

use std::time::Duration;

use kumo_log::{EntryId, PublicKey};
use kumo_view::{Displacement, Receipt, ViewError, ViewKind, ViewReader};

use crate::{Node, NodeError, SavedEntries};

/// Why an entry that this node has saved has no receipt.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReceiptError {
    /// The entry is stored behind a damaged one, which a peer may still supply.
    #[error(
        "entry {id} is saved behind a damaged entry of its log; follow `kumo status` before you enter it again"
    )]
    Detached {
        /// The entry.
        id: EntryId,
        /// Its operation, if it has one.
        operation: Option<Vec<u8>>,
    },
    /// The order has a write of another copy of this node under this id.
    #[error("another copy of this node forked log {log}, and its branch was confirmed, so the write {0} may be lost; look for it in `kumo history`", log = .0.log)]
    Forked(EntryId),
    /// That is possible until a hub has compared the entry.
    #[error(
        "a snapshot replaced entry {0}, and no hub has compared it with the confirmed history yet"
    )]
    Unverified(EntryId),
    /// The node is fetching an outcome that a snapshot skipped.
    #[error("entry {0} is confirmed, and its outcome is still being fetched from a confirmer")]
    OutcomePending(EntryId),
}

impl Node {
    /// Returns the receipt of entry `id` once it is confirmed, or its tentative one after `timeout`.
    pub async fn wait_for_confirmation(
        &self,
        id: EntryId,
        timeout: Duration,
    ) -> Result<Receipt, NodeError> {
        let (own_key, _demand) = (self.public_key(), self.demand_confirmation(id));
        let is_final = |reader: &ViewReader| {
            check_attachment(reader, id).is_err()
                || (is_settled(reader, id)
                    && !matches!(
                        read_receipt(reader, id, own_key),
                        Err(NodeError::Receipt(
                            ReceiptError::Unverified(_) | ReceiptError::OutcomePending(_)
                        ))
                    ))
        };
        let reader = self.wait_for_view(ViewKind::Latest, timeout, is_final);
        read_receipt(&reader.await?, id, own_key)
    }
}

/// Whether entry `id` is in the confirmed prefix of `reader`'s view, or a hub has told this removed node its position.
pub fn is_confirmed(reader: &ViewReader, id: EntryId) -> bool {
    reader.chain().get_log_length(&id.log) > id.index || reader.find_reported_outcome(id).is_some()
}

/// Whether no later view confirms entry `id`, because it [is confirmed](is_confirmed) or has lost a fork.
pub fn is_settled(reader: &ViewReader, id: EntryId) -> bool {
    is_confirmed(reader, id) || reader.find_displacement(id) == Some(Displacement::Discarded)
}

/// The receipt of any member's entry, on the node with `own_key`.
pub fn read_receipt(
    reader: &ViewReader,
    id: EntryId,
    own_key: PublicKey,
) -> Result<Receipt, NodeError> {
    check_attachment(reader, id)?;
    match reader.chain().logs().get(&id.log) {
        Some(log) if log.header.writer == own_key => read_own_receipt(reader, id),
        _ if reader.find_reported_outcome(id).is_some() => read_own_receipt(reader, id),
        // A removed node gets no checkpoint that names the log.
        None if reader.find_displacement(id) == Some(Displacement::Discarded) => {
            read_own_receipt(reader, id)
        }
        _ => {
            reader.check_entry_known(id)?;
            reader.get_receipt(id)?.ok_or(NodeError::UnknownEntry(id))
        }
    }
}

/// The receipt of an entry that this node wrote.
pub fn read_own_receipt(reader: &ViewReader, id: EntryId) -> Result<Receipt, NodeError> {
    check_own_branch(reader, id)?;
    let receipt = reader
        .get_receipt(id)
        .map_err(|error| convert_own_error(error, id))?;
    Ok(reader.apply_reported_outcome(receipt.ok_or(NodeError::UnknownEntry(id))?))
}

/// The receipts of those entries of `saved` that the view has.
pub fn read_own_receipts(
    reader: &ViewReader,
    saved: SavedEntries,
) -> Result<Vec<Receipt>, NodeError> {
    let (first, last) = (saved.first, saved.last());
    check_own_branch(reader, last)?;
    let receipts = reader.get_receipts(first.log, first.index..last.index + 1);
    let receipts = receipts
        .map_err(|error| convert_own_error(error, first))?
        .into_iter();
    Ok(receipts
        .map(|receipt| reader.apply_reported_outcome(receipt))
        .collect())
}

/// Fails with [`ReceiptError::Detached`] if that applies to the entry `id`.
pub fn check_attachment(reader: &ViewReader, id: EntryId) -> Result<(), ReceiptError> {
    if reader.get_log_length(&id.log) <= id.index
        && reader.find_displacement(id) == Some(Displacement::Detached)
        && (reader.chain().logs().get(&id.log)).is_none_or(|log| !log.is_closed)
    {
        let operation = reader.find_detached_operation(id);
        return Err(ReceiptError::Detached { id, operation });
    }
    Ok(())
}

fn check_own_branch(reader: &ViewReader, id: EntryId) -> Result<(), ReceiptError> {
    match reader.find_displacement(id) {
        Some(Displacement::Discarded) => Err(ReceiptError::Forked(id)),
        Some(Displacement::Unverified) => Err(ReceiptError::Unverified(id)),
        Some(Displacement::Detached) | None => Ok(()),
    }
}

fn convert_own_error(error: ViewError, id: EntryId) -> NodeError {
    match error {
        ViewError::Pruned(_) => ReceiptError::OutcomePending(id).into(),
        error => error.into(),
    }
}
