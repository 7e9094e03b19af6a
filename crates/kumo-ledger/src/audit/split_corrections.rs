//! Gives a client's own `conflict.correct` of a part of a delivery the amendments that a group's correction has.

use kumo_log::EntryId;
use kumo_log::field::{write_bytes, write_integer};
use kumo_view::{Conflict, OutcomeCode, Refusal, Rows, ViewError, ViewReader};

use super::MissedReceipts;
use crate::operation::{
    Action, DecisionKind, EARLIER_RULES_PERIOD, Target, decode_operations, get_writer_period,
    visit_operations,
};
use crate::postings::read_batch_annotations;
use crate::query::preview::draft_correction_amendments;
use crate::reason::NOT_FOUND;
use crate::{MAX_LIST_LENGTH, has_earlier_rules, parse_operation, tag};

/// The most conflicts of one query for missed receipts.
const MAX_SEARCH_COUNT: usize = 64;

/// Returns each corrected entry, after the index of its correction in `operations`. Returns none if those have an
/// amendment, because their client then has stated the figures.
fn list_corrected_ids(operations: &[Vec<u8>]) -> Vec<(usize, EntryId)> {
    let (mut ids, mut has_amendment) = (Vec::new(), false);
    for (index, bytes) in operations.iter().enumerate() {
        if let Some(&(tag::CONFLICT_CORRECT | tag::ENTRY_AMEND | tag::BATCH)) = bytes.first() {
            let _ = visit_operations(bytes, |operation| {
                if let Action::Decide(decision) = &operation.action {
                    has_amendment |= matches!(decision.kind, DecisionKind::Amend(_));
                    ids.extend(
                        (decision.kind == DecisionKind::Correct).then_some((index, decision.id)),
                    );
                }
            });
        }
    }
    ids.retain(|_| !has_amendment);
    ids
}

pub fn needs_check(operations: &[Vec<u8>], reader: &ViewReader) -> bool {
    !list_corrected_ids(operations).is_empty() && !has_earlier_rules(reader)
}

/// Returns what `visit` gives for the open conflicts among `ids`, or the default if none of them is `not_found`.
fn visit_conflicts<T: Default>(
    ids: &[(usize, EntryId)],
    reader: &ViewReader,
    visit: impl FnOnce(&[Conflict<'_>]) -> Result<T, ViewError>,
) -> Result<T, ViewError> {
    let mut rows = Vec::new();
    for &(_, id) in ids.iter().filter(|_| !has_earlier_rules(reader)) {
        let key = Conflict::encode_key(id);
        rows.extend(reader.get(&key)?.map(|value| (key, value)));
    }
    let conflicts = (rows.iter().map(|(key, value)| Conflict::decode(key, value)))
        .collect::<Result<Vec<_>, _>>()?;
    match conflicts.iter().any(is_not_found) {
        true => visit(&conflicts),
        false => Ok(T::default()),
    }
}

fn is_not_found(conflict: &Conflict<'_>) -> bool {
    conflict.outcome == OutcomeCode::from_reason(NOT_FOUND)
}

/// Returns the queries for the pruned receipts that the corrections in `operations` may need.
pub fn list_queries(
    operations: &[Vec<u8>],
    reader: &ViewReader,
) -> Result<Vec<Vec<u8>>, ViewError> {
    visit_conflicts(&list_corrected_ids(operations), reader, |conflicts| {
        let receipts = MissedReceipts::default();
        draft_correction_amendments(reader, conflicts, &receipts)?;
        if !receipts.is_complete() {
            // A write has one round of queries, and an answer can change what later corrections need.
            for conflict in conflicts.iter().filter(|conflict| is_not_found(conflict)) {
                receipts.list_entries(
                    reader,
                    conflict.id,
                    &Target::from_entry(conflict.operation),
                )?;
            }
        }
        Ok(receipts.list_queries(MAX_SEARCH_COUNT))
    })
}

/// Puts the amendments that the corrections in `operations` need before the first correction, in one batch with it.
/// Refuses a correction whose amendments depend on pruned history that `answers` lack.
pub fn insert_amendments(
    operations: &mut [Vec<u8>],
    answers: &[&Vec<u8>],
    reader: &ViewReader,
) -> Result<Option<(usize, Refusal)>, ViewError> {
    let (ids, mut receipts) = (list_corrected_ids(operations), MissedReceipts::default());
    for answer in answers {
        receipts.add_answer(Some(answer))?;
    }
    let amendments = visit_conflicts(&ids, reader, |conflicts| {
        draft_correction_amendments(reader, conflicts, &receipts)
    })?;
    if let Some(&(index, id)) = ids.iter().find(|(_, id)| receipts.is_pending(*id)) {
        let message = format!(
            "entry {id} may be one part of a delivery whose other receipts this node no longer stores; \
             reach a hub, or correct it on a hub"
        );
        return Ok(Some((
            index,
            Refusal {
                reason: NOT_FOUND,
                message,
            },
        )));
    }
    if amendments.is_empty() {
        return Ok(None);
    }
    let bytes = &mut operations[ids[0].0];
    let client_operations = decode_operations(bytes).unwrap_or_default();
    let operation_count = amendments.len() + client_operations.len();
    // Only an entry from history has a writer period.
    if operation_count > MAX_LIST_LENGTH || get_writer_period(bytes) != EARLIER_RULES_PERIOD {
        return Ok(None);
    }
    let mut batch = Vec::new();
    write_integer(&mut batch, tag::BATCH, 0);
    for (tag, text) in [tag::NOTE, tag::OPERATOR]
        .into_iter()
        .zip(read_batch_annotations(bytes))
    {
        text.inspect(|text| write_bytes(&mut batch, tag, text));
    }
    write_integer(&mut batch, tag::LIST_LENGTH, operation_count as u64);
    for amendment in amendments {
        let mut amendment = parse_operation(amendment.to_string().as_bytes())
            .expect("its names and figures are those of an entry");
        receipts.embed_target(&mut amendment, reader)?;
        batch.extend(amendment);
    }
    // The type of a client's operation takes 2 bytes.
    let start = client_operations[0].fields.as_ptr().addr() - bytes.as_ptr().addr() - 2;
    batch.extend_from_slice(&bytes[start..]);
    *bytes = batch;
    Ok(None)
}
