//! Embeds the target of a decision.

use kumo_view::{Conflict, ViewError};

use super::Preparer;
use crate::operation::{Action, Decision, DecisionKind, Observed, Target};
use crate::reason::NOT_FOUND;
use crate::rows::DecisionRow;

/// Beyond this size, an entry embeds no more conflicts. It leaves room for the other fields of 1,000 decisions.
const MAX_EMBEDDING_BYTES: usize = crate::MAX_OPERATION_BYTES - (64 << 10);

impl Preparer<'_> {
    /// Returns the bytes of the entry that `decision` means, or none if the writer cannot decide that entry.
    pub(super) fn find_target(&mut self, decision: &Decision<'_>) -> Result<Vec<u8>, ViewError> {
        let (id, key) = (decision.id, Conflict::encode_key(decision.id));
        let slot = self.executor.transaction.resolve_key(&key);
        if let Some(value) = self.executor.transaction.get(slot) {
            return Ok(Conflict::decode(&key, value)?.operation.to_vec());
        }
        if decision.kind != DecisionKind::Reverse {
            return Ok(Vec::new());
        }
        let problem = match (self.view.read_operation)(id) {
            Ok(Some(entry))
                if entry.outcome.is_applied() || self.find_decision_row(decision).is_some() =>
            {
                let operations = Target::from_entry(&entry.bytes).operations;
                if operations.is_empty() {
                    "neither moves nor counts goods"
                } else if operations
                    .iter()
                    .any(|operation| matches!(operation.action, Action::EndHandoff(_)))
                {
                    "does not record the route of its handoff; adjust the stock instead"
                } else {
                    return Ok(entry.bytes.clone());
                }
            }
            Ok(Some(_)) => "is rejected",
            Ok(None) => "is not in this node's view",
            Err(ViewError::Pruned(_)) => "is no longer stored on this node; reverse it on a hub",
            Err(error) => return Err(error),
        };
        self.executor
            .reject(NOT_FOUND, || format!("entry {id} {problem}"));
        Ok(Vec::new())
    }

    pub(super) fn observe_decision<'b>(
        &mut self,
        decision: &mut Decision<'b>,
        target_bytes: &'b [u8],
        observed: &mut Observed,
    ) {
        // A decision without its target still finds an open conflict.
        let has_room = decision.kind == DecisionKind::Reverse
            || self.output.len() + target_bytes.len() <= MAX_EMBEDDING_BYTES;
        decision.target = Some(Target::from_entry(target_bytes))
            .filter(|target| has_room && !target.operations.is_empty());
        observed.counter = self
            .find_decision_row(decision)
            .map(|row| row.decision_count);
    }

    fn find_decision_row(&mut self, decision: &Decision<'_>) -> Option<DecisionRow> {
        let slot = self
            .executor
            .transaction
            .resolve_key(&DecisionRow::encode_key(decision.id));
        self.executor.read_record(slot)
    }
}
