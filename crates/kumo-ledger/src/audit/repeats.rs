//! Cancels a movement that a retry has recorded twice.

use std::collections::BTreeSet;
use std::ops::Range;

use kumo_log::{EntryId, Payload, Request};
use kumo_view::{
    ClientTag, Conflict, HistoryItem, Reason, RepeatPage, Rows, SearchContext, ViewError,
    ViewReader,
};
use serde::{Deserialize, Serialize};

use super::scan::{get_operation, list_steps, load_entry, visit_history};
use super::service::decode_message;
use crate::operation::{Action, DecisionKind, Target, visit_operations};
use crate::retries::remove_recorded_fields;
use crate::rows::{DecisionRow, RecountCauses, StockRow, Table};

/// The most operations of each attempt that one search reads.
const MAX_OPERATION_COUNT: u64 = 256;
/// The most entries after a retry that are searched for decisions on its first attempt.
const MAX_DECISION_DISTANCE: u64 = 1 << 22;

/// Finds the movements that two attempts of one write have both recorded.
#[derive(Serialize, Deserialize)]
pub(super) struct RepeatSearch {
    /// The first entry of each attempt.
    pub attempts: [EntryId; 2],
    /// The index in the write at which to start.
    pub start_index: u64,
}

#[derive(Serialize, Deserialize)]
pub(super) struct RepeatAnswer {
    pairs: Vec<AttemptPair>,
    /// See [`RepeatPage::next_index`].
    next_index: Option<u64>,
}

/// Two attempts of one operation. The later one in the order is the repeat, so that every disk of their member reverses the same one.
#[derive(Serialize, Deserialize)]
struct AttemptPair {
    first: EntryId,
    repeat: EntryId,
    repeat_position: u64,
    /// Whether the view has stored the decisions since the repeat.
    has_decision_rows: bool,
}

impl RepeatSearch {
    /// Reads the attempts' entries that precede the position `end`.
    pub fn search_confirmed(
        &self,
        end: u64,
        context: SearchContext<'_>,
    ) -> Result<RepeatAnswer, ViewError> {
        let reader = context.reader;
        let (mut pairs, mut next_index) = (Vec::new(), None);
        for index in self.start_index..self.start_index.saturating_add(MAX_OPERATION_COUNT) {
            let [left, right] = self.attempts.map(|id| {
                let index = id.index.saturating_add(index);
                let item = load_entry(reader, EntryId { index, ..id })?;
                Ok::<_, ViewError>(item.filter(|item| item.position < end))
            });
            next_index = Some(index);
            let Some((left, right)) = left?.zip(right?) else {
                break;
            };
            next_index = Some(index + 1);
            let mut items = [left, right];
            items.sort_by_key(|item| item.position);
            let requests = items.each_ref().map(|item| item.entry().payload.request());
            if requests.contains(&Some(Request::Duplicate)) {
                continue;
            }
            let tags = requests
                .map(|request| ClientTag::from_request(request?).filter(|tag| tag.index == index));
            let tags = match tags {
                [Some(left), Some(right)] if left.matches_tag(&right) => [left, right],
                _ => {
                    next_index = None;
                    break;
                }
            };
            let is_narrow = tags.iter().any(|tag| tag.wide_tag.is_none());
            let [first, repeat] = &items;
            if is_counted(first, reader)?
                && is_counted(repeat, reader)?
                && has_only_movements(repeat)
                && (!is_narrow || is_narrow_retry(&items, tags, reader)?)
            {
                let [period, current_period] =
                    [repeat.checkpoint_index, reader.chain().checkpoint_count()]
                        .map(|count| reader.chain().get_periods_at(count).index());
                pairs.push(AttemptPair {
                    first: first.id,
                    repeat: repeat.id,
                    repeat_position: repeat.position,
                    has_decision_rows: period + 1 >= current_period,
                });
            }
        }
        remove_decided_pairs(&mut pairs, 0, context)?;
        Ok(RepeatAnswer { pairs, next_index })
    }
}

/// Returns the reversals for `answer`. Their rows keep the flag, since a clerk may be reversing a first attempt offline.
pub(super) fn build_page(
    answer: &[u8],
    context: SearchContext<'_>,
) -> Result<RepeatPage, ViewError> {
    let RepeatAnswer {
        mut pairs,
        next_index,
    } = decode_message(answer)?;
    remove_decided_pairs(&mut pairs, context.reader.confirmed_length(), context)?;
    let operations = pairs.iter().map(|AttemptPair { first, repeat, .. }| {
        let json = serde_json::json!({"type": "entry.reverse", "id": repeat.to_string(), "note": format!("automatic reversal of a retry of {first}")});
        crate::parse_operation(json.to_string().as_bytes())
            .expect("a reversal of any entry id is valid")
    });
    Ok(RepeatPage {
        operations: operations.collect(),
        next_index,
    })
}

/// Whether the later of `items` is a retry of the other, if their `tags` share only 32 bits. Two of a member's keys can
/// collide in those, so the operations must be equal, and the later one's writer must have lost keys.
fn is_narrow_retry(
    items: &[HistoryItem; 2],
    [first_tag, repeat_tag]: [ClientTag; 2],
    reader: &ViewReader,
) -> Result<bool, ViewError> {
    let operations = (items.each_ref()).map(|item| get_operation(item).unwrap_or_default());
    let [first_fields, repeat_fields] = operations.map(|bytes| {
        let mut fields = serde_json::from_str(crate::format_operation(bytes).get()).ok()?;
        remove_recorded_fields(&mut fields);
        Some(fields)
    });
    // The view lists a match with a request that it remembers as a conflict, which a clerk decides.
    if first_fields.is_none()
        || first_fields != repeat_fields
        || items[1].outcome.reason() == Some(Reason::RETRY_UNDECIDABLE)
    {
        return Ok(false);
    }
    Ok(repeat_tag.shows_lost_keys(&first_tag) || has_retry_flag(operations[1], reader)?)
}

/// Whether a stock row of the entry `bytes` is flagged for a possible retry. A count ends that flag, and corrects the row.
fn has_retry_flag(bytes: &[u8], reader: &ViewReader) -> Result<bool, ViewError> {
    for operation in Target::from_entry(bytes).operations {
        let Action::Move(movement) = &operation.action else {
            continue;
        };
        for posting in movement.postings() {
            let value = reader.get(&Table::Stock.encode_key(&posting.key.names()))?;
            if let Some(row) = value.as_deref().map(StockRow::decode).transpose()?
                && row.recount_causes().contains(RecountCauses::POSSIBLE_RETRY)
            {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

/// Whether `item` is applied, or is or was a conflict.
fn is_counted(item: &HistoryItem, reader: &ViewReader) -> Result<bool, ViewError> {
    // An entry that its writer saw rejected is no conflict, although it has a row of decisions.
    let may_be_conflict = matches!(
        item.entry().payload,
        Payload::Operation {
            writer_applied: true,
            ..
        }
    );
    Ok(item.outcome.is_applied()
        || (may_be_conflict
            && (reader.get(&Conflict::encode_key(item.id))?.is_some()
                || is_decided(item.id, reader)?)))
}

fn is_decided(id: EntryId, reader: &ViewReader) -> Result<bool, ViewError> {
    Ok(reader.get(&DecisionRow::encode_key(id))?.is_some())
}

fn has_only_movements(item: &HistoryItem) -> bool {
    let operations = Target::from_entry(get_operation(item).unwrap_or_default()).operations;
    !operations.is_empty()
        && (operations.iter()).all(|operation| matches!(operation.action, Action::Move(_)))
}

/// Removes each pair of which a clerk has voided or amended either attempt after the repeat, at `min_position` or later.
/// That clerk may have seen both, and have cancelled one.
fn remove_decided_pairs(
    pairs: &mut Vec<AttemptPair>,
    min_position: u64,
    context: SearchContext<'_>,
) -> Result<(), ViewError> {
    let reader = context.reader;
    let (mut start, mut doubtful_pairs) = (reader.length(), Vec::new());
    for pair in std::mem::take(pairs) {
        let position = pair.repeat_position.max(min_position);
        if pair.has_decision_rows
            && !is_decided(pair.first, reader)?
            && !is_decided(pair.repeat, reader)?
        {
            pairs.push(pair);
        } else if reader.length().saturating_sub(position) <= MAX_DECISION_DISTANCE {
            start = start.min(position);
            doubtful_pairs.push(pair);
        }
    }
    let ids = list_changed_entries(start..reader.length(), context)?;
    doubtful_pairs.retain(|pair| !ids.contains(&pair.first) && !ids.contains(&pair.repeat));
    pairs.append(&mut doubtful_pairs);
    Ok(())
}

/// Returns the targets of the applied voids and amendments at `positions`.
fn list_changed_entries(
    positions: Range<u64>,
    context: SearchContext<'_>,
) -> Result<BTreeSet<EntryId>, ViewError> {
    let mut ids = BTreeSet::new();
    for step in list_steps(positions) {
        if context.is_cancelled() {
            return Err(ViewError::Load("the search is cancelled".into()));
        }
        visit_history(context.reader, step, |item| {
            if let Payload::Operation { bytes, .. } = item.entry().payload
                && item.outcome.is_applied()
            {
                let _ = visit_operations(bytes, |operation| match &operation.action {
                    Action::Decide(decision) if decision.kind != DecisionKind::Correct => {
                        ids.insert(decision.id);
                    }
                    _ => {}
                });
            }
            Ok(())
        })?;
    }
    Ok(ids)
}
