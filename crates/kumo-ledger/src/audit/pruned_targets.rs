//! Fetches the targets of reversals and amendments from a hub, if this node has pruned them or their decisions.

use std::collections::BTreeMap;

use kumo_log::EntryId;
use kumo_log::field::write_integer;
use kumo_view::{
    HistoryItem, HistorySearch, OrderedOperation, Outcome, SearchContext, ViewError, ViewReader,
};
use serde::{Deserialize, Serialize};

use super::forgotten_decisions::{PRUNED_PROBLEM, find_problem, has_decision_row, list_target_ids};
use super::scan::{get_operation, load_entry};
use super::service::{Query, decode_answer, decode_message, encode_message};
use crate::operation::{Action, DecisionKind, Target, decode_operations};
use crate::tag;

/// The most entries of one query.
const MAX_ENTRY_COUNT: usize = 64;
/// An answer ends after the entry that takes it past this size.
pub(super) const MAX_ANSWER_BYTES: usize = 2 << 20;

/// An entry as a hub has it.
#[derive(Clone, Serialize, Deserialize)]
pub struct PrunedTarget {
    pub(super) id: EntryId,
    /// Its operation.
    pub bytes: Vec<u8>,
    timestamp_ms: i64,
    checkpoint_count: u64,
    is_applied: bool,
    /// Why it cannot be decided again.
    pub(super) problem: Option<String>,
}

impl PrunedTarget {
    /// Describes `entry`, whose operation is `bytes`.
    pub(super) fn new(entry: &HistoryItem, bytes: &[u8]) -> Self {
        Self {
            id: entry.id,
            bytes: bytes.to_vec(),
            timestamp_ms: entry.entry().timestamp_ms,
            // An entry of a merged chain counts the checkpoints of that chain.
            checkpoint_count: entry.entry().checkpoint_count.min(entry.checkpoint_index),
            is_applied: entry.outcome.is_applied(),
            problem: None,
        }
    }

    /// Returns it as an entry that a decision can change, if it was applied. Its writer is unknown.
    pub(crate) fn to_applied_operation(&self) -> Option<OrderedOperation> {
        self.is_applied.then(|| OrderedOperation {
            bytes: self.bytes.clone(),
            writer: Default::default(),
            checkpoint_count: self.checkpoint_count,
            timestamp_ms: self.timestamp_ms,
            outcome: Outcome::Applied,
        })
    }
}

/// The entries that hubs have sent.
pub type PrunedTargets = BTreeMap<EntryId, PrunedTarget>;

/// Fetches those of the entries that this node has pruned.
#[derive(Clone, Serialize, Deserialize)]
pub struct TargetSearch {
    /// Up to 64 entries.
    pub ids: Vec<EntryId>,
}

fn is_pruned(reader: &ViewReader, id: EntryId) -> bool {
    matches!(reader.read_operation(id), Err(ViewError::Pruned(_)))
}

impl HistorySearch for TargetSearch {
    type Output = PrunedTargets;

    fn build_query(&mut self, context: SearchContext<'_>) -> Result<Option<Vec<u8>>, ViewError> {
        self.ids.retain(|&id| is_pruned(context.reader, id));
        Ok((!self.ids.is_empty()).then(|| encode_message(&Query::Targets(self.clone()))))
    }

    fn build_output(
        self,
        answer: Option<&[u8]>,
        _: SearchContext<'_>,
    ) -> Result<PrunedTargets, ViewError> {
        let targets: Vec<PrunedTarget> = decode_answer(answer)?;
        Ok(targets
            .into_iter()
            .map(|target| (target.id, target))
            .collect())
    }
}

impl TargetSearch {
    /// Returns those of the entries that precede the position `end`.
    pub(super) fn search_confirmed(
        &self,
        end: u64,
        context: SearchContext<'_>,
    ) -> Result<Vec<PrunedTarget>, ViewError> {
        let (mut targets, mut byte_count) = (Vec::new(), 0);
        for &id in self.ids.iter().take(MAX_ENTRY_COUNT) {
            let entry = load_entry(context.reader, id)?.filter(|entry| entry.position < end);
            let Some((entry, bytes)) = entry.as_ref().zip(entry.as_ref().and_then(get_operation))
            else {
                continue;
            };
            let problem = find_problem(id, context)?;
            if problem == Some(PRUNED_PROBLEM) {
                return Err(ViewError::Pruned(format!("the decisions on entry {id}")));
            }
            targets.push(PrunedTarget {
                problem: problem.map(String::from),
                ..PrunedTarget::new(entry, bytes)
            });
            byte_count += bytes.len();
            if byte_count > MAX_ANSWER_BYTES || context.is_cancelled() {
                break;
            }
        }
        Ok(targets)
    }
}

/// Returns the queries for the targets of `operations` that this node cannot check by itself.
pub(super) fn list_queries(
    operations: &[Vec<u8>],
    context: SearchContext<'_>,
) -> Result<Vec<Vec<u8>>, ViewError> {
    let mut ids = Vec::new();
    for id in operations.iter().flat_map(|bytes| list_target_ids(bytes)) {
        if is_pruned(context.reader, id) || find_problem(id, context)? == Some(PRUNED_PROBLEM) {
            ids.push(id);
        }
    }
    let encode_query =
        |ids: &[EntryId]| encode_message(&Query::Targets(TargetSearch { ids: ids.to_vec() }));
    Ok(ids.chunks(MAX_ENTRY_COUNT).map(encode_query).collect())
}

pub(super) fn decode_answers(answers: &[&Vec<u8>]) -> Result<PrunedTargets, ViewError> {
    let mut targets = PrunedTargets::new();
    for answer in answers {
        let items: Vec<PrunedTarget> = decode_message(answer)?;
        targets.extend(items.into_iter().map(|target| (target.id, target)));
    }
    Ok(targets)
}

/// Replaces what the client has recorded in each reversal and amendment of the entry `bytes` by its target from
/// `targets`, if any, with that entry's checkpoint count as the `counter`. Preparation relies on both.
pub(super) fn embed_targets(
    bytes: &mut Vec<u8>,
    targets: &PrunedTargets,
    reader: &ViewReader,
) -> Result<(), ViewError> {
    let (mut output, mut copied_length) = (Vec::new(), 0);
    for operation in decode_operations(bytes).unwrap_or_default() {
        let Action::Decide(decision) = &operation.action else {
            continue;
        };
        if !matches!(
            decision.kind,
            DecisionKind::Reverse | DecisionKind::Amend(_)
        ) {
            continue;
        }
        let start = operation.fields.as_ptr().addr() - bytes.as_ptr().addr();
        output.extend_from_slice(&bytes[copied_length..start + operation.client_length]);
        copied_length = start + operation.fields.len();
        // The node would clean the names of the embedded bytes.
        if let Some(entry) = targets
            .get(&decision.id)
            .filter(|entry| !crate::names::has_unclean_name(&entry.bytes))
            && (entry.is_applied || has_decision_row(decision.id, reader)?)
            && output.len() <= kumo_log::MAX_ENTRY_BYTES
        {
            let target = Target::from_entry(&entry.bytes).with_timestamp(entry.timestamp_ms);
            if !target.operations.is_empty() {
                target.encode(&mut output);
                write_integer(&mut output, tag::COUNTER, entry.checkpoint_count);
            }
        }
    }
    if copied_length > 0 {
        output.extend_from_slice(&bytes[copied_length..]);
        *bytes = output;
    }
    Ok(())
}
