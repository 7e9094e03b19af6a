//! Gives a client's own `conflict.correct` of a part of a delivery the amendments that a group's correction has.

use kumo_log::EntryId;
use kumo_log::field::{write_bytes, write_integer};
use kumo_view::{Conflict, OutcomeCode, Rows, ViewError, ViewReader};

use crate::operation::{
    Action, DecisionKind, EARLIER_RULES_PERIOD, decode_operations, get_writer_period,
    visit_operations,
};
use crate::postings::read_batch_annotations;
use crate::query::preview::draft_correction_amendments;
use crate::reason::NOT_FOUND;
use crate::{MAX_LIST_LENGTH, has_earlier_rules, parse_operation, tag};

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

/// Puts the amendments that the corrections in `operations` need before the first correction, in one batch with it.
pub fn insert_amendments(operations: &mut [Vec<u8>], reader: &ViewReader) -> Result<(), ViewError> {
    let (ids, mut rows) = (list_corrected_ids(operations), Vec::new());
    for &(_, id) in ids.iter().filter(|_| !has_earlier_rules(reader)) {
        let key = Conflict::encode_key(id);
        rows.extend(reader.get(&key)?.map(|value| (key, value)));
    }
    let conflicts = (rows.iter().map(|(key, value)| Conflict::decode(key, value)))
        .collect::<Result<Vec<_>, _>>()?;
    if (conflicts.iter()).all(|conflict| conflict.outcome != OutcomeCode::from_reason(NOT_FOUND)) {
        return Ok(());
    }
    let (amendments, bytes) = (
        draft_correction_amendments(reader, &conflicts)?,
        &mut operations[ids[0].0],
    );
    let client_operations = decode_operations(bytes).unwrap_or_default();
    let operation_count = amendments.len() + client_operations.len();
    // Only an entry from history has a writer period.
    if amendments.is_empty()
        || operation_count > MAX_LIST_LENGTH
        || get_writer_period(bytes) != EARLIER_RULES_PERIOD
    {
        return Ok(());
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
        batch.extend(
            parse_operation(amendment.to_string().as_bytes())
                .expect("its names and figures are those of an entry"),
        );
    }
    // The type of a client's operation takes 2 bytes.
    let start = client_operations[0].fields.as_ptr().addr() - bytes.as_ptr().addr() - 2;
    batch.extend_from_slice(&bytes[start..]);
    *bytes = batch;
    Ok(())
}
