//! Redirects a reversal or an amendment whose target has become the `duplicate` of a retry.

use kumo_log::{EntryId, Payload};
use kumo_view::{HistoryItem, Reason, SearchContext, ViewError, ViewReader, request_lookup};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::scan::{get_operation, load_entry};
use super::service::{decode_message, select_postings};
use crate::operation::{Action, Target};
use crate::postings::encode_key_range;
use crate::reason::NOT_FOUND;

const NOTE_PREFIX: &str = "automatic repetition of ";
/// The most entries with the movement of a duplicate that are read to find its counted attempt.
const MAX_CANDIDATE_COUNT: usize = 4096;

/// Finds the entries of one write that have lost their targets. Its answer has the JSON of their replacements.
#[derive(Serialize, Deserialize)]
pub(super) struct LostDecisionSearch {
    pub first: EntryId,
    pub entry_count: u64,
}

impl LostDecisionSearch {
    /// Reads the entries that precede the position `end`.
    pub fn search_confirmed(
        &self,
        end: u64,
        context: SearchContext<'_>,
    ) -> Result<Vec<Value>, ViewError> {
        let (reader, EntryId { log, index }) = (context.reader, self.first);
        reader.check_entry_known(self.first)?;
        let end_index =
            (index.saturating_add(self.entry_count)).min(reader.chain().get_log_length(&log));
        let mut operations = Vec::new();
        for entry in reader.read_outcomes(log, index.min(end_index)..end_index)? {
            if entry.position < end
                && entry.outcome.decode(&crate::Ledger).reason() == Some(NOT_FOUND)
            {
                operations.extend(redirect_entry(
                    &read_entry(reader, entry.position)?,
                    end,
                    context,
                )?);
            }
        }
        Ok(operations)
    }
}

/// Returns the operations in the `answer` to a [`LostDecisionSearch`].
pub(super) fn parse_answer(answer: &[u8]) -> Result<Vec<Vec<u8>>, ViewError> {
    let parse_operation = |json: Value| {
        crate::parse_operation(json.to_string().as_bytes())
            .map_err(|error| ViewError::Load(format!("invalid redirected decision: {error}")))
    };
    decode_message::<Vec<Value>>(answer)?
        .into_iter()
        .map(parse_operation)
        .collect()
}

fn read_entry(reader: &ViewReader, position: u64) -> Result<HistoryItem, ViewError> {
    (reader.read_history(position, 1)?.pop())
        .ok_or_else(|| ViewError::Load(format!("history lacks position {position}")))
}

/// Returns `entry` with the counted attempt in place of each duplicate target, unless it has other operations than
/// reversals and amendments.
fn redirect_entry(
    entry: &HistoryItem,
    end: u64,
    context: SearchContext<'_>,
) -> Result<Option<Value>, ViewError> {
    let json = crate::format_operation(get_operation(entry).unwrap_or_default());
    let mut json: Value = decode_message(json.get().as_bytes())?;
    crate::retries::remove_recorded_fields(&mut json);
    json["note"] = format!("{NOTE_PREFIX}{}", entry.id).into();
    let decisions = match json["operations"].is_array() {
        true => json["operations"]
            .as_array_mut()
            .into_iter()
            .flatten()
            .collect(),
        false => vec![&mut json],
    };
    let mut is_redirected = false;
    for decision in decisions {
        let Some(("entry.reverse" | "entry.amend", Ok(id))) = decision["type"]
            .as_str()
            .zip(decision["id"].as_str().map(str::parse))
        else {
            return Ok(None);
        };
        if let Some(target) = load_entry(context.reader, id)?
            && target.outcome.reason() == Some(Reason::DUPLICATE)
        {
            let Some(counted_id) = find_counted_attempt(&target, end, context)? else {
                return Ok(None);
            };
            (decision["id"], is_redirected) = (counted_id.to_string().into(), true);
        }
    }
    Ok(is_redirected.then_some(json))
}

/// Returns the attempt of the request of `duplicate` that has posted its goods, unless a clerk has decided on that one.
fn find_counted_attempt(
    duplicate: &HistoryItem,
    end: u64,
    context: SearchContext<'_>,
) -> Result<Option<EntryId>, ViewError> {
    let target = Target::from_entry(get_operation(duplicate).unwrap_or_default());
    let Some(movement) = target
        .operations
        .iter()
        .find_map(|operation| match &operation.action {
            Action::Move(movement) => movement.postings().next(),
            _ => None,
        })
    else {
        return Ok(None);
    };
    let names = [movement.key.site, movement.key.item].map(String::from_utf8_lossy);
    let (reader, keys) = (context.reader, encode_key_range(&[&names[0], &names[1]]));
    select_postings(context, keys.clone(), end).read_index(|index| {
        let (mut decisions, mut candidate_count, mut counted_id) = (Vec::new(), 0, None);
        (index.create_item_reader()).visit_postings_backwards(
            &keys.start,
            &mut |header, posting| {
                if let Some(decision) = posting.decision {
                    decisions.push((decision.target_id, header.position));
                } else if header.position < duplicate.position
                    && posting.nominal_delta == movement.nominal_delta
                {
                    let candidate = read_entry(reader, header.position)?;
                    candidate_count += 1;
                    counted_id = (candidate.outcome.reason() != Some(Reason::DUPLICATE)
                        && is_same_request(&candidate, duplicate))
                    .then_some(candidate.id);
                }
                Ok(counted_id.is_none() && candidate_count < MAX_CANDIDATE_COUNT)
            },
        )?;
        for (_, position) in decisions
            .into_iter()
            .filter(|&(id, _)| Some(id) == counted_id)
        {
            if !is_repetition(&read_entry(reader, position)?) {
                return Ok(None);
            }
        }
        Ok(counted_id)
    })
}

fn is_same_request(first: &HistoryItem, second: &HistoryItem) -> bool {
    let identities = [first, second].map(|item| match item.entry().payload {
        Payload::Operation { bytes, request, .. } => {
            request_lookup::Identity::from_entry(&crate::Ledger, item.id.log, request?, bytes)
        }
        _ => None,
    });
    first.writer == second.writer && identities[0].is_some() && identities[0] == identities[1]
}

fn is_repetition(entry: &HistoryItem) -> bool {
    let json = crate::format_operation(get_operation(entry).unwrap_or_default());
    serde_json::from_str::<Value>(json.get())
        .is_ok_and(|json| (json["note"].as_str()).is_some_and(|note| note.starts_with(NOTE_PREFIX)))
}
