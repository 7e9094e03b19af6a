//! Refuses a reversal or an amendment of an entry whose earlier decisions the view has forgotten.

use std::collections::BTreeSet;

use kumo_log::EntryId;
use kumo_view::{Conflict, Refusal, Rows, SearchContext, ViewError, ViewReader};

use super::pruned_targets::PrunedTargets;
use super::scan::{get_operation, load_stored_entry};
use super::service::select_postings;
use crate::operation::{Action, DecisionKind, Target, visit_operations};
use crate::postings::encode_key_range;
use crate::reason::{NOT_FOUND, VOID_ENTRY_PROBLEM};
use crate::rows::{DecisionRow, decode_record};
use crate::tag;

pub(super) const PRUNED_PROBLEM: &str = "may have a decision that this node no longer stores; reach a hub, or reverse or amend it on a hub";

pub(super) fn list_target_ids(bytes: &[u8]) -> Vec<EntryId> {
    let mut ids = Vec::new();
    if matches!(
        bytes.first(),
        Some(&(tag::ENTRY_REVERSE | tag::ENTRY_AMEND | tag::BATCH))
    ) {
        let _ = visit_operations(bytes, |operation| match &operation.action {
            Action::Decide(decision)
                if matches!(
                    decision.kind,
                    DecisionKind::Reverse | DecisionKind::Amend(_)
                ) =>
            {
                ids.push(decision.id)
            }
            _ => {}
        });
    }
    ids
}

fn get_period(reader: &ViewReader) -> i64 {
    (reader
        .chain()
        .get_periods_at(reader.chain().checkpoint_count()))
    .current()
}

pub fn needs_check(operations: &[Vec<u8>], reader: &ViewReader) -> bool {
    (operations.iter()).any(|bytes| !list_target_ids(bytes).is_empty())
        && !crate::has_earlier_rules(reader)
}

/// Returns the index of the first of `operations` to refuse.
pub fn find_refusal(
    operations: &[Vec<u8>],
    pruned_targets: &PrunedTargets,
    context: SearchContext<'_>,
) -> Result<Option<(usize, Refusal)>, ViewError> {
    for (index, bytes) in operations.iter().enumerate() {
        for id in list_target_ids(bytes) {
            let problem = match pruned_targets.get(&id) {
                Some(_) if has_decision_row(id, context.reader)? => None,
                Some(target) => target.problem.as_deref(),
                None => find_problem(id, context)?,
            };
            if let Some(problem) = problem {
                let message = format!("entry {id} {problem}");
                return Ok(Some((
                    index,
                    Refusal {
                        reason: NOT_FOUND,
                        message,
                    },
                )));
            }
        }
    }
    Ok(None)
}

pub(super) fn has_decision_row(id: EntryId, reader: &ViewReader) -> Result<bool, ViewError> {
    let row = reader.get(&DecisionRow::encode_key(id))?;
    let row: Option<DecisionRow> = row.as_deref().map(decode_record).transpose()?;
    Ok(row.is_some_and(|row| !row.is_expired(get_period(reader))))
}

pub(super) fn find_problem(
    id: EntryId,
    context: SearchContext<'_>,
) -> Result<Option<&'static str>, ViewError> {
    let reader = context.reader;
    if get_period(reader) < 2
        || has_decision_row(id, reader)?
        || reader.get(&Conflict::encode_key(id))?.is_some()
    {
        return Ok(None);
    }
    // The precheck itself refuses an entry that the node lacks.
    let Some(entry) = load_stored_entry(reader, id)? else {
        return Ok(None);
    };
    if reader
        .chain()
        .get_periods_at(entry.checkpoint_index)
        .index()
        + 1
        >= reader
            .chain()
            .get_periods_at(reader.chain().checkpoint_count())
            .index()
    {
        return Ok(None);
    }
    let (target, mut items) = (
        Target::from_entry(get_operation(&entry).unwrap_or_default()),
        BTreeSet::new(),
    );
    for operation in &target.operations {
        match &operation.action {
            Action::Move(movement) if movement.postings().next().is_none() => {
                return Ok(Some(
                    "is too old to tell whether it has been reversed or amended",
                ));
            }
            Action::Move(movement) => items.extend(
                movement
                    .postings()
                    .map(|posting| [posting.key.site, posting.key.item]),
            ),
            _ => {}
        }
    }
    let confirmed = reader.to_confirmed();
    for names in items {
        let names = names.map(String::from_utf8_lossy);
        let keys = encode_key_range(&[&names[0], &names[1]]);
        let request = select_postings(
            SearchContext {
                reader: &confirmed,
                ..context
            },
            keys.clone(),
            confirmed.length(),
        );
        let result = request.read_index(|index| {
            let mut problem = None;
            (index.create_item_reader()).visit_postings_backwards(&keys.start, &mut |header, posting| {
                problem = match posting.decision.filter(|decision| decision.target_id == id) {
                    Some(decision) if decision.is_void() => Some(VOID_ENTRY_PROBLEM),
                    Some(decision) if decision.is_amendment() => Some("was amended too long ago to be decided again; adjust the stock instead"),
                    _ => None,
                };
                Ok(problem.is_none() && header.position > entry.position)
            })?;
            Ok(problem)
        });
        match result {
            Ok(None) => {}
            Err(ViewError::Pruned(_)) => {
                return Ok(Some(PRUNED_PROBLEM));
            }
            result => return result,
        }
    }
    Ok(None)
}
