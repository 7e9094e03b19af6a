//! Groups of conflicts, and the operations that close a whole group.

use std::collections::BTreeSet;

use kumo_log::{EntryId, codec};
use kumo_view::{Rows, ViewError};
use serde_json::{Value, json};

use super::conflicts::{ConflictFilter, describe_conflict, parse_id_cursor};
use super::ended_offers::EndedOffers;
use super::grouping::{ConflictRecord, list_resource_keys, read_groups, sort_for_resolution};
use super::items::{ConflictGroupItem, StockChangeItem};
use super::other_changes::list_other_changes;
use super::page::{MAX_PAGE_BYTES, Page, PageBuilder, PageRequest, QueryError, count_json_bytes};
use crate::operation::{Malformed, Operation, count_operations, visit_operations};
use crate::overlay::RowOverlay;
use crate::prefix::Prefix;
use crate::rows::{Balance, Table, decode_key};
use crate::rules::{apply_correction, preview_exact_correction};
use crate::{MAX_LIST_LENGTH, ParseError, parse_operation};

/// A group shows at most this many of its conflicts.
pub const MAX_LISTED_CONFLICT_COUNT: usize = 20;

/// How to close the conflicts of a group.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GroupAction {
    /// Records the goods that they moved, with `conflict.correct`.
    Correct,
    /// Changes no stock, with `conflict.resolve`.
    Resolve,
}

/// The operations for a group could not be built.
#[derive(Debug, thiserror::Error)]
pub enum GroupError {
    /// The `note` or the `operator` is invalid.
    #[error(transparent)]
    InvalidAnnotation(#[from] ParseError),
    /// The rows could not be read.
    #[error(transparent)]
    View(#[from] ViewError),
}

/// Lists the groups in which some conflict matches `writer` and `site`, by id. It reads every conflict, and
/// previews the corrections under `rules_version`.
pub fn list_conflict_groups(
    rows: &dyn Rows,
    rules_version: u32,
    ended_offers: &EndedOffers,
    writer: Option<&str>,
    site: Option<&str>,
    request: PageRequest<'_>,
) -> Result<Page<ConflictGroupItem>, QueryError> {
    let (filter, after) = (ConflictFilter::new(writer, site), parse_id_cursor(request)?);
    let mut page = PageBuilder::new(request);
    for group in read_groups(rows, list_resource_keys)? {
        let id = group[0].id;
        if Some(id) <= after
            || !group
                .iter()
                .any(|record| filter.matches(&record.as_conflict()))
        {
            continue;
        }
        let (mut conflicts, mut byte_count) = (Vec::new(), 0);
        for record in group.iter().take(MAX_LISTED_CONFLICT_COUNT) {
            if byte_count < MAX_PAGE_BYTES {
                let conflict = describe_conflict(rows, &record.as_conflict())?;
                byte_count += count_json_bytes(&conflict);
                conflicts.push(conflict);
            }
        }
        let writers: BTreeSet<_> = group.iter().map(|record| &record.writer).collect();
        let mut item = ConflictGroupItem {
            id: id.to_string(),
            cause: conflicts[0].clone(),
            conflict_count: group.len() as u64,
            writers: writers.into_iter().cloned().collect(),
            conflicts,
            changes: Vec::new(),
            other_changes: Vec::new(),
            omitted_change_count: 0,
            needs_hub: false,
            instance: Some(hash_conflict_ids(&group)),
        };
        preview_correction(
            rows,
            rules_version,
            ended_offers,
            &sort_for_correction(group),
            &mut item,
        )?;
        let byte_count = count_json_bytes(&item);
        if page.push(item, byte_count, || id.to_string()).is_break() {
            break;
        }
    }
    Ok(page.page)
}

/// Returns the `instance` of `group`.
pub fn hash_conflict_ids(group: &[ConflictRecord]) -> u64 {
    let ids: BTreeSet<_> = group.iter().map(|record| record.id).collect();
    xxhash_rust::xxh3::xxh3_64(&codec::encode(&ids)) & crate::MAX_QUANTITY
}

fn find_group(rows: &dyn Rows, id: EntryId) -> Result<Option<Vec<ConflictRecord>>, ViewError> {
    Ok(read_groups(rows, list_resource_keys)?
        .into_iter()
        .find(|group| group.iter().any(|record| record.id == id)))
}

/// Returns the `instance` of the group of the conflict `id`, if that is unresolved.
pub fn compute_group_instance(rows: &dyn Rows, id: EntryId) -> Result<Option<u64>, ViewError> {
    Ok(find_group(rows, id)?.as_deref().map(hash_conflict_ids))
}

/// Returns the operations, one entry each, that close the group of the conflict `id`. There are none if
/// `id` is no unresolved conflict.
pub fn build_group_operations(
    rows: &dyn Rows,
    ended_offers: &EndedOffers,
    id: EntryId,
    action: GroupAction,
    note: Option<&str>,
    operator: Option<&str>,
) -> Result<Vec<Vec<u8>>, GroupError> {
    let group = find_group(rows, id)?.unwrap_or_default();
    let (operation_type, records) = match action {
        GroupAction::Correct => ("conflict.correct", sort_for_correction(group)),
        // The retry of an interrupted resolution finds the remaining conflicts through `id`.
        GroupAction::Resolve => (
            "conflict.resolve",
            sort_for_resolution(group, id, list_resource_keys),
        ),
    };
    let (mut batches, mut batch, mut corrected_count) = (Vec::new(), Vec::new(), 0);
    for record in records {
        let operation_count = count_operations(&record.operation)
            .unwrap_or(1)
            .max(ended_offers.list_offers(record.id).len());
        corrected_count += operation_count;
        if corrected_count > MAX_LIST_LENGTH {
            batches.push(std::mem::take(&mut batch));
            corrected_count = operation_count;
        }
        batch.push(record.id);
    }
    batches.extend((!batch.is_empty()).then_some(batch));
    let encode_batch = |ids: Vec<EntryId>| {
        let bytes = encode_decisions(operation_type, &ids, note, operator)?;
        Ok(ended_offers.attach_offers(bytes))
    };
    batches.into_iter().map(encode_batch).collect()
}

/// Returns a batch with one operation of `operation_type` for each of `ids`.
pub fn encode_decisions(
    operation_type: &str,
    ids: &[EntryId],
    note: Option<&str>,
    operator: Option<&str>,
) -> Result<Vec<u8>, ParseError> {
    let operations: Value = ids
        .iter()
        .map(|id| json!({"type": operation_type, "id": id.to_string()}))
        .collect();
    let mut batch = json!({"type": "batch", "operations": operations});
    for (name, text) in [("note", note), ("operator", operator)] {
        if let Some(text) = text {
            batch[name] = text.into();
        }
    }
    parse_operation(batch.to_string().as_bytes())
}

/// Sorts by id, and puts last the acceptances and cancellations whose offer is not in their own log.
/// The order matters only for an offer without a shipment record: one that was rejected under rules
/// version 1, is by a revoked writer, or whose record newer ones have replaced.
/// Those that identify their offer go first instead, so that it never opens and needs no alias.
fn sort_for_correction(mut group: Vec<ConflictRecord>) -> Vec<ConflictRecord> {
    group.sort_by_key(|record| record.id);
    let mut offers = BTreeSet::new();
    let (records, deferred): (Vec<_>, Vec<_>) = group.into_iter().partition(|record| {
        let mut follows_own_offers = true;
        let _ = visit_operations::<false, Malformed>(&record.operation, |operation, _| {
            match operation {
                Operation::OfferHandoff(name, _) => {
                    offers.insert((record.id.log, name.to_vec()));
                }
                Operation::AcceptHandoff(name, _) | Operation::CancelHandoff(name) => {
                    follows_own_offers &= offers.remove(&(record.id.log, name.to_vec()));
                }
                _ => {}
            }
            Ok(())
        });
        follows_own_offers
    });
    let (exact, legacy): (Vec<_>, Vec<_>) = deferred
        .into_iter()
        .partition(|record| Prefix::is_next(&record.operation));
    exact.into_iter().chain(records).chain(legacy).collect()
}

fn preview_correction(
    rows: &dyn Rows,
    rules_version: u32,
    ended_offers: &EndedOffers,
    group: &[ConflictRecord],
    group_item: &mut ConflictGroupItem,
) -> Result<(), ViewError> {
    let mut overlay = RowOverlay::new(rows);
    for record in group {
        overlay.keys.clear();
        // The write reports a correction that is rejected.
        let _ = match rules_version {
            ..3 => apply_correction(&record.as_conflict(), &mut overlay),
            _ => preview_exact_correction(
                &record.as_conflict(),
                rules_version,
                &ended_offers.list_offers(record.id),
                &mut overlay,
            ),
        };
    }
    overlay.failure.map_or(Ok(()), Err)?;
    for (key, value) in overlay.rows {
        if key[0] != Table::Stock as u8 {
            for change in list_other_changes(&key, rows.get(&key)?.as_deref(), value.as_deref())? {
                group_item.add_other_change(change);
            }
            continue;
        }
        let decode = |value: Option<Vec<u8>>| {
            value.map_or(Ok(Balance::default()), |value| Balance::decode(&value))
        };
        let (before, after) = (decode(rows.get(&key)?)?, decode(value)?);
        let shortfall = after
            .get_unseen_shortfall(0)
            .saturating_sub(before.get_unseen_shortfall(0));
        if shortfall > 0 || before.quantity != after.quantity || after.needs_recount {
            let [site, item, lot] = decode_key(&key)?;
            group_item.changes.push(StockChangeItem {
                site,
                item,
                lot,
                quantity_before: before.quantity,
                quantity_after: after.quantity,
                shortfall,
                reservation_shortfall: after.get_reservation_shortfall(),
                needs_recount: after.needs_recount,
            });
        }
    }
    Ok(())
}
