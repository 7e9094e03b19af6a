//! The entries that caused a conflict.

use axum::extract::State;
use kumo_ledger::audit::CompetitorFilter;
use kumo_ledger::query::Page;
use kumo_log::{EntryId, Payload};
use kumo_view::{ViewError, ViewReader};
use serde_json::value::RawValue;
use tokio_util::sync::CancellationToken;

use crate::http::entry_json::{EntryWriter, HistoryItem};
use crate::http::error::{ApiError, ApiResult};
use crate::http::limits::MAX_COMPETITOR_DISTANCE;
use crate::http::operations::read_receipt;
use crate::http::read::{List, respond_from_scan};
use crate::http::request::{PageQuery, Parameters, PathParameter, ReadQuery};
use crate::http::state::ApiState;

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
/// They are the applied operations of other logs that name the same stock, task or key, are ordered
/// before it, and were not yet confirmed on its writer. At most 200,000 entries are searched.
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
            let positions = seen_length.max(position.saturating_sub(MAX_COMPETITOR_DISTANCE))
                ..position.min(cursor.unwrap_or(position));
            Ok(find_competitors(
                reader,
                &conflict,
                positions,
                page.limit(),
                cancellation,
            )?)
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
    let mut competitors = Vec::new();
    while !positions.is_empty() && !cancellation.is_cancelled() {
        let start = positions
            .end
            .saturating_sub(STEP_ENTRY_COUNT)
            .max(positions.start);
        let items = match reader.read_history(start, (positions.end - start) as usize) {
            Err(ViewError::Pruned(_)) => break,
            result => result?,
        };
        for item in items
            .iter()
            .rev()
            .filter(|item| item.outcome.is_applied() && item.id.log != conflict.id.log)
        {
            if get_operation(item).is_some_and(|operation| filter.is_competitor(operation)) {
                competitors.push(EntryWriter::new(reader).format_item(item));
                if competitors.len() == limit {
                    return Ok(Page {
                        items: competitors,
                        next: Some(item.position.to_string()),
                    });
                }
            }
        }
        positions.end = start;
    }
    Ok(Page {
        items: competitors,
        next: None,
    })
}
