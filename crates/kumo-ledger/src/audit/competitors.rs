//! The entries that caused a conflict.

use std::collections::BTreeSet;
use std::ops::Range;

use kumo_ledger_frozen::audit::CompetitorFilter;
use kumo_view::{HistoryItem, SearchContext, ViewError};
use serde_json::value::RawValue;

use super::EntryWriter;
use super::page::PartialPage;
use super::scan::{MAX_SEARCH_DISTANCE, get_operation, load_entry, take_last_step};
use crate::has_earlier_rules;
use crate::operation::{Action, Decision, decode_operations};
use crate::query::{Page, list_resource_keys};
use crate::rows::Table;

/// Lists, nearest first, the applied operations of other logs at `positions` that use a row of `conflict`.
///
/// A page that has an item ends after 200,000 entries, or where history is pruned. Its cursor is the end of the
/// remaining positions.
pub fn list_competitors(
    conflict: &HistoryItem,
    mut positions: Range<u64>,
    limit: usize,
    context: SearchContext<'_>,
) -> Result<Page<Box<RawValue>>, ViewError> {
    let reader = context.reader;
    let mut filter = CompetitorFilter::new(get_operation(conflict).unwrap_or_default());
    let own_keys = BTreeSet::from_iter(list_used_keys(get_operation(conflict).unwrap_or_default()));
    let load_operation = |id| {
        let entry = load_entry(reader, id)?;
        Ok(entry
            .as_ref()
            .and_then(get_operation)
            .unwrap_or_default()
            .to_vec())
    };
    let (mut page, end) = (PartialPage::default(), positions.end);
    while !positions.is_empty()
        && !context.is_cancelled()
        && (page.item_count() == 0 || end - positions.end < MAX_SEARCH_DISTANCE)
    {
        let step = take_last_step(reader, &mut positions, |item| match get_operation(item) {
            Some(operation) if item.outcome.is_applied() && item.id.log != conflict.id.log => {
                let is_competitor = match has_earlier_rules(reader) {
                    true => filter.is_competitor(operation, reader, load_operation)?,
                    false => list_used_keys(operation)
                        .iter()
                        .any(|key| own_keys.contains(key)),
                };
                Ok(is_competitor.then_some(item.position))
            }
            _ => Ok(None),
        });
        if matches!(step, Err(ViewError::Pruned(_))) && page.item_count() > 0 {
            break;
        }
        for position in step? {
            let item = EntryWriter::new(reader).format_item(&reader.read_history(position, 1)?[0]);
            page.push_item(limit, item, position);
            if page.is_full {
                return Ok(page.into());
            }
        }
    }
    if page.item_count() == 0 {
        filter.check_completeness()?;
    }
    (page.is_full, page.cursor) = (!positions.is_empty(), positions.end);
    Ok(page.into())
}

/// Returns the keys of the stock, shipments, reservations, tasks and values that an entry or its targets name.
fn list_used_keys(bytes: &[u8]) -> Vec<Vec<u8>> {
    let operations = decode_operations(bytes).unwrap_or_default();
    let mut keys = list_resource_keys(&operations).concat();
    for operation in &operations {
        match &operation.action {
            Action::Decide(Decision {
                target: Some(target),
                ..
            }) => keys.extend(list_resource_keys(&target.operations).concat()),
            Action::PatchValue { key, .. } => keys.push(Table::Value.encode_key(&[key])),
            Action::Mutate(mutation) => keys.push(Table::Value.encode_key(&[mutation.key])),
            Action::Transact(conditions, mutations) => {
                let names = conditions
                    .iter()
                    .map(|condition| condition.key)
                    .chain(mutations.iter().map(|mutation| mutation.key));
                keys.extend(names.map(|name| Table::Value.encode_key(&[name])));
            }
            _ => {}
        }
    }
    keys
}
