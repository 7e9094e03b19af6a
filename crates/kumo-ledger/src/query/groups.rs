//! Groups of conflicts, and the operations that close a whole group.

mod batches;
pub(crate) mod split_deliveries;

use std::collections::BTreeSet;

use kumo_ledger_frozen::query::EndedOffers;
use kumo_ledger_frozen::query::grouping::{self, ConflictRecord};
use kumo_ledger_frozen::query::page::count_json_bytes;
use kumo_log::EntryId;
use kumo_view::{Conflict, Reason, ViewError, ViewReader};

use self::batches::divide_decisions;
use super::conflicts::{ConflictFilter, describe_conflict, list_resource_keys, select_conflicts};
use super::preview::{draft_correction_amendments, preview_correction};
use super::{
    ConflictGroupItem, ConflictItem, GroupAction, GroupError, MAX_LISTED_CONFLICT_COUNT,
    MAX_PAGE_BYTES, Page, PageBuilder, PageRequest, QueryError, frozen, has_earlier_rules,
};
use crate::Ledger;
use crate::audit::MissedReceipts;
use crate::operation::decode_operations;
use crate::reason::{CONDITION_FAILED, SITE_NOT_ALLOWED};

/// An action on the group of one conflict.
#[derive(Clone, Copy, Debug)]
pub struct GroupRequest<'a> {
    /// Any conflict of the group.
    pub id: EntryId,
    /// What to decide for each of its conflicts.
    pub action: GroupAction,
    /// The `instance` with which the group was listed.
    pub instance: Option<u64>,
    /// The entries' `note`.
    pub note: Option<&'a str>,
    /// Their `operator`.
    pub operator: Option<&'a str>,
}

/// Lists by id the groups in which some conflict matches `writer` and `site`. It reads every conflict.
pub fn list_conflict_groups(
    reader: &ViewReader,
    writer: Option<&str>,
    site: Option<&str>,
    request: PageRequest<'_>,
    missed_receipts: &MissedReceipts,
) -> Result<Page<ConflictGroupItem>, QueryError> {
    if has_earlier_rules(reader) {
        let offers = EndedOffers::search_history(reader)?;
        return frozen::list_conflict_groups(
            reader,
            reader.rules_version(),
            &offers,
            writer,
            site,
            request,
        );
    }
    let (filter, after) = (
        ConflictFilter::new(writer, site),
        frozen::parse_id_cursor(request)?,
    );
    let mut page = PageBuilder::new(request);
    for group in read_groups(reader)? {
        let id = group[0].id;
        if Some(id) > after
            && group
                .iter()
                .any(|record| filter.matches(reader, &record.as_conflict()))
        {
            let item = describe_group(reader, group, missed_receipts)?;
            let byte_count = count_json_bytes(&item);
            if page.push(item, byte_count, || id.to_string()).is_break() {
                break;
            }
        }
    }
    Ok(page.page)
}

/// Lists by id all conflicts of the group of `id`, so that each can be decided by itself.
pub fn list_group_conflicts(
    reader: &ViewReader,
    id: EntryId,
    request: PageRequest<'_>,
) -> Result<Page<ConflictItem>, QueryError> {
    let ids = BTreeSet::from_iter(find_group(reader, id)?.iter().map(|record| record.id));
    select_conflicts(reader, request, |conflict| ids.contains(&conflict.id))
}

/// Returns the operations, one entry each, that close a group, or `None` if it is not the expected instance. There
/// are none if the request's `id` is no unresolved conflict. They are valid only if `missed_receipts` stays complete.
pub fn build_group_operations(
    reader: &ViewReader,
    request: GroupRequest<'_>,
    missed_receipts: &MissedReceipts,
) -> Result<Option<Vec<Vec<u8>>>, GroupError> {
    let GroupRequest {
        id,
        action,
        instance,
        note,
        operator,
    } = request;
    let group = find_group(reader, id)?;
    if !group.is_empty()
        && instance.is_some_and(|expected| expected != frozen::hash_conflict_ids(&group))
    {
        return Ok(None);
    }
    if has_earlier_rules(reader) {
        let offers = EndedOffers::search_history(reader)?;
        return frozen::build_group_operations(reader, &offers, id, action, note, operator)
            .map(Some);
    }
    let (operation_type, records) = match action {
        GroupAction::Correct => ("conflict.correct", sort_for_correction(group)),
        // The retry of an interrupted resolution finds the remaining conflicts through `id`.
        GroupAction::Resolve => (
            "conflict.resolve",
            grouping::sort_for_resolution(group, id, list_group_keys),
        ),
    };
    let amendments = match action {
        GroupAction::Correct => {
            let conflicts = Vec::from_iter(records.iter().map(ConflictRecord::as_conflict));
            draft_correction_amendments(reader, &conflicts, missed_receipts)?
        }
        GroupAction::Resolve => Vec::new(),
    };
    // Each amendment embeds its whole target, so it is an entry of its own.
    let amendments = amendments.into_iter().map(|mut amendment| {
        for (name, text) in [("note", note), ("operator", operator)] {
            if let Some(text) = text {
                amendment[name] = text.into();
            }
        }
        crate::parse_operation(amendment.to_string().as_bytes())
    });
    let batches = divide_decisions(reader, &records)?;
    let operations = batches
        .iter()
        .map(|ids| frozen::encode_decisions(operation_type, ids, note, operator));
    Ok(Some(
        amendments.chain(operations).collect::<Result<_, _>>()?,
    ))
}

fn read_groups(reader: &ViewReader) -> Result<Vec<Vec<ConflictRecord>>, ViewError> {
    grouping::read_groups(
        reader,
        if has_earlier_rules(reader) {
            grouping::list_resource_keys
        } else {
            list_group_keys
        },
    )
}

fn find_group(reader: &ViewReader, id: EntryId) -> Result<Vec<ConflictRecord>, ViewError> {
    let mut groups = read_groups(reader)?.into_iter();
    Ok(groups
        .find(|group| group.iter().any(|record| record.id == id))
        .unwrap_or_default())
}

fn list_group_keys(conflict: &Conflict<'_>) -> [Vec<Vec<u8>>; 2] {
    let [mut consumed, supplied] =
        list_resource_keys(&decode_operations(conflict.operation).unwrap_or_default());
    if let Some(Reason::WRITER_REVOKED | CONDITION_FAILED | SITE_NOT_ALLOWED) =
        conflict.outcome.decode(&Ledger).reason()
    {
        // One change of rights, or one repeated import, rejects many entries of a writer. No table has the byte 0.
        consumed.push([&[0, conflict.outcome.0], conflict.writer.as_bytes()].concat());
    }
    [consumed, supplied]
}

/// Sorts by id, and puts last those that were `not_found`: a correction omits such a receipt unless transit covers it.
fn sort_for_correction(mut group: Vec<ConflictRecord>) -> Vec<ConflictRecord> {
    group.sort_by_cached_key(|record| {
        (
            record.as_conflict().outcome.decode(&Ledger).reason() == Some(crate::reason::NOT_FOUND),
            record.id,
        )
    });
    group
}

fn describe_group(
    reader: &ViewReader,
    group: Vec<ConflictRecord>,
    missed_receipts: &MissedReceipts,
) -> Result<ConflictGroupItem, ViewError> {
    let (mut conflicts, mut byte_count) = (Vec::new(), 0);
    for record in group.iter().take(MAX_LISTED_CONFLICT_COUNT) {
        if byte_count < MAX_PAGE_BYTES {
            let conflict = describe_conflict(reader, &record.as_conflict())?;
            byte_count += count_json_bytes(&conflict);
            conflicts.push(conflict);
        }
    }
    let group = sort_for_correction(group);
    let writers = BTreeSet::from_iter(group.iter().map(|record| &record.writer));
    let mut item = ConflictGroupItem {
        id: conflicts[0].id.clone(),
        cause: conflicts[0].clone(),
        conflict_count: group.len() as u64,
        writers: writers.into_iter().cloned().collect(),
        conflicts,
        changes: Vec::new(),
        other_changes: Vec::new(),
        omitted_change_count: 0,
        needs_hub: false,
        instance: Some(frozen::hash_conflict_ids(&group)),
    };
    preview_correction(reader, &group, missed_receipts, &mut item)?;
    item.needs_hub = (group.iter()).any(|record| missed_receipts.is_pending(record.id));
    Ok(item)
}
