//! Reads that search history: stock cards, and the entries that caused a conflict.

use axum::extract::State;
use kumo_ledger::audit::{CompetitorFilter, Movement, StockCard};
use kumo_ledger::query::Page;
use kumo_log::{EntryId, Payload};
use kumo_view::{Context, ViewError, ViewReader, Writer};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use tokio_util::sync::CancellationToken;
use utoipa::{IntoParams, ToSchema};

use super::entry_json::{EntryWriter, HistoryItem, get_writer_name};
use super::error::{ApiError, ApiResult};
use super::history::explain_history_error;
use super::limits::MAX_COMPETITOR_DISTANCE;
use super::names::filter_by_names;
use super::operations::{ReceiptStatus, read_receipt};
use super::read::{List, respond_from_scan};
use super::request::{PageQuery, Parameters, PathParameter, ReadQuery};
use super::state::ApiState;

/// History is searched in steps of this many entries.
const STEP_ENTRY_COUNT: u64 = 8192;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct CardQuery {
    site: String,
    item: String,
}

/// One line of a stock card.
#[derive(Serialize, ToSchema)]
struct CardLine {
    position: u64,
    id: String,
    /// The writer's wall clock, in UTC.
    time: String,
    writer: String,
    status: ReceiptStatus,
    #[serde(flatten)]
    movement: Movement,
    #[serde(flatten)]
    annotations: Annotations,
}

#[derive(Default, Serialize, Deserialize, ToSchema)]
struct Annotations {
    operator: Option<String>,
    note: Option<String>,
}

fn get_operation(item: &kumo_view::HistoryItem) -> Option<&[u8]> {
    match item.entry().payload {
        Payload::Operation { bytes, .. } => Some(bytes),
        _ => None,
    }
}

/// Lists every change of one item at one site, with running balances.
///
/// Each page reads the history from its start, so it needs a node that has all of it, such as a hub.
#[utoipa::path(get, path = "/v1/stock-card", params(CardQuery, ReadQuery, PageQuery),
    responses((status = 200, description = "One page", body = inline(List<CardLine>))))]
pub async fn list_card_lines(
    State(state): State<ApiState>,
    Parameters { read, page, route }: Parameters<CardQuery>,
) -> ApiResult {
    let skipped_count = page.parse_numeric_cursor()?.unwrap_or(0);
    respond_from_scan(
        read.open_view(&state.node).await?,
        move |reader, cancellation| {
            filter_by_names([&Some(route.site), &Some(route.item)], |[site, item]| {
                let card = StockCard::new(site.unwrap_or_default(), item.unwrap_or_default());
                let raise_position = find_raise_position(&state, reader)?;
                read_card(
                    reader,
                    card,
                    raise_position,
                    skipped_count,
                    page.limit(),
                    cancellation,
                )
            })
            .map_err(|error| explain_history_error(&state.node, error))
        },
    )
    .await
}

/// Returns the first position that version 2 of the rules applies to.
fn find_raise_position(state: &ApiState, reader: &ViewReader) -> Result<u64, ViewError> {
    let chain = reader.chain();
    let is_raised = |&count: &u64| chain.membership().get_rules_version_at(count) >= 2;
    Ok(match (0..=chain.checkpoint_count()).find(is_raised) {
        None => u64::MAX,
        Some(0) => 0,
        Some(count) => state.node.read_checkpoint(count - 1)?.confirmed_length,
    })
}

fn read_card(
    reader: &ViewReader,
    mut card: StockCard,
    raise_position: u64,
    skipped_count: u64,
    limit: usize,
    cancellation: &CancellationToken,
) -> Result<Page<CardLine>, ViewError> {
    let (mut lines, mut line_count, mut position) = (Vec::new(), 0, 0);
    while position < reader.length() && !cancellation.is_cancelled() {
        let items = reader.read_history(position, STEP_ENTRY_COUNT as usize)?;
        position += items.len() as u64;
        for item in &items {
            let Some(operation) = get_operation(item).filter(|bytes| card.is_relevant(bytes))
            else {
                continue;
            };
            let writer = &Writer {
                key: item.writer,
                name: get_writer_name(reader, &item.writer),
                // The view has checked the writer's roles.
                is_admin: true,
                is_revoked: false,
                rules_version: if item.position < raise_position { 1 } else { 2 },
            };
            let context = Context {
                id: item.id,
                writer,
            };
            if let Some(reason) = item.outcome.reason() {
                if let Payload::Operation {
                    writer_applied: true,
                    ..
                } = item.entry().payload
                {
                    card.record_rejection(&context, operation, reason);
                }
                continue;
            }
            for movement in card.record_operation(&context, operation) {
                if lines.len() == limit {
                    return Ok(Page {
                        items: lines,
                        next: Some(line_count.to_string()),
                    });
                }
                line_count += 1;
                if line_count > skipped_count {
                    lines.push(build_card_line(reader, item, operation, movement));
                }
            }
        }
    }
    Ok(Page {
        items: lines,
        next: None,
    })
}

fn build_card_line(
    reader: &ViewReader,
    item: &kumo_view::HistoryItem,
    operation: &[u8],
    movement: Movement,
) -> CardLine {
    let time = jiff::Timestamp::from_millisecond(item.entry().timestamp_ms);
    CardLine {
        position: item.position,
        id: item.id.to_string(),
        time: time.map(|time| format!("{time:.0}")).unwrap_or_default(),
        writer: get_writer_name(reader, &item.writer),
        status: ReceiptStatus::new(item.position < reader.confirmed_length()),
        movement,
        annotations: serde_json::from_str(kumo_ledger::format_operation(operation).get())
            .unwrap_or_default(),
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
        read.open_view(&state.node).await?,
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
