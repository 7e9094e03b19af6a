//! Finds the earlier operations that an entry refers to only by a name or an id.

use std::collections::BTreeMap;

use kumo_log::EntryId;
use kumo_view::{HistoryItem, SearchContext, ViewError};
use serde::Serialize;
use serde_json::{Value, json};
use utoipa::ToSchema;

use super::scan::{MAX_SEARCH_DISTANCE, get_operation, load_stored_entry, take_last_step};
use crate::rows::SHARE_PREFIX;
use crate::{format_operation, query};

/// Each field that names a row, with the type of the operation that creates it.
const NAMED_ROWS: [(&str, &str); 2] = [("task", "task.create"), ("reservation", "stock.reserve")];

/// What one entry acts on.
#[derive(Debug, Serialize, ToSchema)]
pub struct SubjectItem {
    /// The entry's id.
    pub id: String,
    /// The operation that created each task or reservation, by its name, and that of each decided entry, by its id.
    /// A reservation also has the `remaining_quantity` that the entry found, if history shows it.
    #[schema(value_type = BTreeMap<String, Object>)]
    pub subjects: BTreeMap<String, Value>,
}

/// A name whose creation is still to be found.
struct Reference {
    item_index: usize,
    position: u64,
    field: &'static str,
    creating_type: &'static str,
    name: String,
    /// What the entries since the creation have drawn on a reservation, unless that is unknown.
    drawn_quantity: Option<u64>,
}

impl Reference {
    /// Accounts for `part`, an operation of `entry`, if it has changed the reservation.
    fn record_draw(&mut self, entry: &HistoryItem, part: &Value) {
        let has_name = |operation: &Value| {
            operation["reservation"] == self.name
                && operation["type"] != self.creating_type
                && operation["quantity"].is_u64()
        };
        let is_target = (part["observed_operations"].as_array())
            .is_some_and(|targets| targets.iter().any(has_name));
        if entry.position > self.position || !(has_name(part) || is_target) {
            return;
        }
        // Whether a decision or a rejected outflow changes a reservation depends on rows that history lacks.
        self.drawn_quantity = (self.drawn_quantity.zip(part["quantity"].as_u64()))
            .filter(|_| !is_target && entry.outcome.is_applied() && entry.position < self.position)
            .map(|(sum, quantity)| sum.saturating_add(quantity));
    }
}

/// Returns the subjects of each of `ids`. It omits those that are pruned, and closed rows that were created more
/// than 200,000 entries earlier.
pub fn list_subjects(
    ids: &[EntryId],
    context: SearchContext<'_>,
) -> Result<Vec<SubjectItem>, ViewError> {
    let (reader, mut items, mut references) = (context.reader, Vec::new(), Vec::new());
    for (item_index, &id) in ids.iter().enumerate() {
        let (entry, mut subjects) = (load_stored_entry(reader, id)?, BTreeMap::new());
        let position = entry.as_ref().map_or(0, |entry| entry.position);
        for part in entry.iter().flat_map(list_parts) {
            if let Some(target_id) = part["id"].as_str().and_then(|text| text.parse().ok())
                && let Some(target) = load_stored_entry(reader, target_id)?
            {
                subjects.insert(target_id.to_string(), parse_entry(&target));
            }
            for (field, creating_type) in NAMED_ROWS {
                if let Some(name) = part[field].as_str()
                    && part["type"] != creating_type
                    && part["item"].is_null()
                {
                    references.push(Reference {
                        item_index,
                        position,
                        field,
                        creating_type,
                        name: name.to_owned(),
                        // An outflow draws on a share without naming it.
                        drawn_quantity: (!name.starts_with(SHARE_PREFIX)).then_some(0),
                    });
                }
            }
        }
        items.push(SubjectItem {
            id: id.to_string(),
            subjects,
        });
    }
    find_creations(&mut references, &mut items, context)?;
    for reference in references
        .into_iter()
        .filter(|reference| reference.field == "task")
    {
        if let Some(task) = query::get_task(reader, &reference.name)? {
            let operation = json!({"type": reference.creating_type, "task": task.task, "site": task.site, "title": task.title});
            items[reference.item_index]
                .subjects
                .insert(reference.name, operation);
        }
    }
    Ok(items)
}

/// Removes each of `references` whose creation history has, and adds that to `items`.
fn find_creations(
    references: &mut Vec<Reference>,
    items: &mut [SubjectItem],
    context: SearchContext<'_>,
) -> Result<(), ViewError> {
    let end = references
        .iter()
        .map(|reference| reference.position)
        .max()
        .unwrap_or(0);
    let mut positions = end.saturating_sub(MAX_SEARCH_DISTANCE)..end + 1;
    let names = aho_corasick::AhoCorasick::new(references.iter().map(|reference| &reference.name))
        .map_err(|error| ViewError::Load(error.to_string()))?;
    while !references.is_empty() && !positions.is_empty() && !context.is_cancelled() {
        let step = take_last_step(context.reader, &mut positions, |item| {
            let has_name = get_operation(item).is_some_and(|bytes| names.is_match(bytes));
            Ok(has_name.then(|| item.clone()))
        });
        if let Err(ViewError::Pruned(_)) = step {
            break;
        }
        for entry in step? {
            for part in list_parts(&entry).into_iter().rev() {
                for reference in references.iter_mut() {
                    reference.record_draw(&entry, &part);
                }
                let is_created = |reference: &mut Reference| {
                    entry.outcome.is_applied()
                        && entry.position < reference.position
                        && part["type"] == reference.creating_type
                        && part[reference.field] == reference.name
                };
                for reference in references.extract_if(.., is_created) {
                    let mut subject = part.clone();
                    if let Some((quantity, drawn_quantity)) =
                        part["quantity"].as_u64().zip(reference.drawn_quantity)
                    {
                        subject["remaining_quantity"] =
                            quantity.saturating_sub(drawn_quantity).into();
                    }
                    items[reference.item_index]
                        .subjects
                        .insert(reference.name, subject);
                }
            }
        }
    }
    Ok(())
}

fn parse_entry(entry: &HistoryItem) -> Value {
    let json = get_operation(entry).map(format_operation);
    json.and_then(|json| serde_json::from_str(json.get()).ok())
        .unwrap_or_default()
}

/// Returns the operations of a batch, or the entry's only one.
fn list_parts(entry: &HistoryItem) -> Vec<Value> {
    let operation = parse_entry(entry);
    operation["operations"]
        .as_array()
        .cloned()
        .unwrap_or_else(|| vec![operation])
}
