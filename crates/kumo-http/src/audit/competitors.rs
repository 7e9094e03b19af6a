//! The entries that caused a conflict.

use axum::extract::State;
use kumo_ledger::audit::CompetitorFilter;
use kumo_ledger::query::Page;
use kumo_log::{EntryId, Payload};
use kumo_view::{ViewError, ViewReader};
use serde_json::value::RawValue;
use tokio_util::sync::CancellationToken;

use super::card_index::visit_history;
use super::page::PartialPage;
use crate::entry_json::{EntryWriter, HistoryItem};
use crate::error::{ApiError, ApiResult};
use crate::history::explain_history_error;
use crate::limits::MAX_COMPETITOR_DISTANCE;
use crate::operations::read_receipt;
use crate::read::{List, respond_from_scan};
use crate::request::{PageQuery, Parameters, PathParameter, ReadQuery};
use crate::state::ApiState;

/// History is searched in steps of this many entries.
const STEP_ENTRY_COUNT: u64 = 8192;

fn get_operation(item: &kumo_view::HistoryItem) -> Option<&[u8]> {
    match item.entry().payload {
        Payload::Operation { bytes, .. } => Some(bytes),
        _ => None,
    }
}

/// Lists the entries that competed with a conflict, nearest first.
///
/// They are the applied operations of other logs that use the same stock, task or key, are ordered
/// before it, and were not yet confirmed on its writer. A page that has an item ends after 200,000 entries,
/// or where the node has pruned its history. A page that starts there is a 410 `pruned`.
#[utoipa::path(get, path = "/v1/conflicts/{id}/competitors", params(("id" = String, Path, description = "`LOG:INDEX`"), ReadQuery, PageQuery),
    responses((status = 200, description = "One page", body = inline(List<HistoryItem>))))]
pub async fn list_competitors(
    State(state): State<ApiState>,
    PathParameter(id): PathParameter,
    Parameters { read, page, .. }: Parameters,
) -> ApiResult {
    let id: EntryId = id.parse().map_err(ApiError::not_found)?;
    let own_key = state.node.public_key();
    let cursor = page.parse_numeric_cursor()?;
    respond_from_scan(
        read.open_view(&state).await?,
        move |reader, cancellation| {
            let position = read_receipt(reader, id, own_key)?.position;
            let conflict = reader.read_history(position, 1)?.remove(0);
            let last_seen_header = conflict
                .entry()
                .checkpoint_count
                .checked_sub(1)
                .map(|index| state.node.read_checkpoint(index));
            let seen_length = last_seen_header
                .and_then(Result::ok)
                .map_or(0, |checkpoint| checkpoint.confirmed_length);
            let positions = seen_length..position.min(cursor.unwrap_or(position));
            find_competitors(reader, &conflict, positions, page.limit(), cancellation)
                .map_err(|error| explain_history_error(&state.node, error))
        },
    )
    .await
}

fn find_competitors(
    reader: &ViewReader,
    conflict: &kumo_view::HistoryItem,
    mut positions: std::ops::Range<u64>,
    limit: usize,
    cancellation: &CancellationToken,
) -> Result<Page<Box<RawValue>>, ViewError> {
    let mut filter = CompetitorFilter::new(get_operation(conflict).unwrap_or_default());
    let (mut page, end) = (PartialPage::default(), positions.end);
    let mut step_entry_count = STEP_ENTRY_COUNT;
    while !positions.is_empty() && !cancellation.is_cancelled() {
        if page.item_count() > 0 && end - positions.end >= MAX_COMPETITOR_DISTANCE {
            break;
        }
        let start = positions
            .end
            .saturating_sub(step_entry_count)
            .max(positions.start);
        let mut found_positions = Vec::new();
        let result = visit_history(reader, start..positions.end, |item| {
            if item.outcome.is_applied()
                && item.id.log != conflict.id.log
                && let Some(operation) = get_operation(item)
                && filter.is_competitor(operation, reader, |id| load_operation(reader, id))?
            {
                found_positions.push(item.position);
            }
            Ok(())
        });
        match result {
            // Shorter steps reach the oldest entry that is not pruned.
            Err(ViewError::Pruned(_)) if step_entry_count > 1 => {
                step_entry_count /= 2;
                continue;
            }
            Err(ViewError::Pruned(_)) if page.item_count() > 0 => break,
            result => result?,
        }
        for position in found_positions.into_iter().rev() {
            let item = EntryWriter::new(reader).format_item(&reader.read_history(position, 1)?[0]);
            page.push_item(limit, item, position);
            if page.is_full {
                return Ok(page.into());
            }
        }
        positions.end = start;
    }
    if page.item_count() == 0 {
        filter.check_completeness()?;
    }
    (page.is_full, page.cursor) = (!positions.is_empty(), positions.end);
    Ok(page.into())
}

/// Returns the operation of the entry `id`, or no bytes if the view has none.
fn load_operation(reader: &ViewReader, id: EntryId) -> Result<Vec<u8>, ViewError> {
    let Some(receipt) = reader.get_receipt(id)? else {
        return Ok(Vec::new());
    };
    let items = reader.read_history(receipt.position, 1)?;
    Ok(get_operation(&items[0]).unwrap_or_default().to_vec())
}
