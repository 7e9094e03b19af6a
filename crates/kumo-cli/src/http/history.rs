//! The order, its checkpoints and its hashes.

use std::collections::BTreeMap;

use axum::extract::State;
use kumo_chain::{Change, decode_changes};
use kumo_ledger::query::Page;
use kumo_log::{Anchor, EntryId, Hash, LogId, Payload};
use kumo_node::Node;
use kumo_view::{ViewError, ViewReader};
use serde::{Deserialize, Serialize};
use serde_json::value::{RawValue, to_raw_value};
use serde_json::{Value, json};
use utoipa::{IntoParams, ToSchema};

use super::ApiState;
use super::error::{ApiError, ApiResult};
use super::limits::MAX_PAGE_CUT_LENGTHS;
use super::operations::{OutcomeName, get_reason_name};
use super::read::{Cost, List, WithLengths, respond_from_view};
use super::request::{PageQuery, Parameters, ReadQuery, serialize_as_text};

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct RangeQuery {
    /// The first position or index, from 0. `after` takes precedence.
    from: Option<u64>,
}

impl Parameters<RangeQuery> {
    fn get_start(&self) -> ApiResult<u64> {
        let after_cursor = self
            .page
            .parse_numeric_cursor()?
            .map(|last| last.saturating_add(1));
        Ok(after_cursor.or(self.route.from).unwrap_or(0))
    }
}

/// Returns `items`, which are numbered from `start`, as a page of a list of `total_count` items.
fn build_page<T>(items: Vec<T>, start: u64, total_count: u64) -> Page<T> {
    let end = start.saturating_add(items.len() as u64);
    Page {
        next: (!items.is_empty() && end < total_count).then(|| (end - 1).to_string()),
        items,
    }
}

#[derive(Clone, Copy, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum EntryKind {
    Operation,
    Membership,
    Anchor,
    ForkProof,
    Empty,
}

/// One entry of the order.
#[derive(Serialize, ToSchema)]
pub struct HistoryItem {
    position: u64,
    /// `LOG:INDEX`.
    #[serde(serialize_with = "serialize_as_text")]
    #[schema(value_type = String)]
    id: EntryId,
    /// Lowercase hex, which sorts as the ordering rule sorts logs.
    #[schema(value_type = String)]
    log: LogId,
    index: u64,
    /// The writer's member name.
    writer: String,
    /// The writer's wall clock.
    timestamp_ms: i64,
    /// The number of checkpoints that the writer had.
    checkpoint_count: u64,
    /// The entries that the writer had seen beyond those checkpoints, as `[log, length]`.
    #[schema(value_type = Vec<Vec<Value>>)]
    heads: Vec<(LogId, u64)>,
    kind: EntryKind,
    /// The weight of an anchor.
    #[serde(skip_serializing_if = "Option::is_none")]
    weight: Option<u64>,
    /// The operation or the membership change, as it was written.
    #[schema(required, value_type = Option<Object>)]
    operation: Option<Box<RawValue>>,
    /// The outcome that the writer of an operation saw.
    #[schema(required)]
    writer_outcome: Option<OutcomeName>,
    outcome: OutcomeName,
    /// Why the entry is rejected.
    #[schema(required)]
    reason: Option<&'static str>,
}

impl HistoryItem {
    pub fn new(item: &kumo_view::HistoryItem, reader: &ViewReader) -> Self {
        let entry = item.entry();
        let (mut weight, mut operation, mut writer_outcome) = (None, None, None);
        let kind = match entry.payload {
            Payload::Operation {
                bytes,
                writer_applied,
            } => {
                operation = Some(kumo_ledger::format_operation(bytes));
                writer_outcome = Some(OutcomeName::new(writer_applied));
                EntryKind::Operation
            }
            Payload::Membership(body) => {
                let changes: Vec<Value> = decode_changes(body)
                    .iter()
                    .flatten()
                    .map(describe_change)
                    .collect();
                operation = to_raw_value(&json!({"type": "membership", "changes": changes})).ok();
                EntryKind::Membership
            }
            Payload::Anchor(body) => {
                weight = Some(
                    kumo_log::codec::decode::<Anchor>("anchor", body)
                        .map_or(0, |anchor| anchor.weight),
                );
                EntryKind::Anchor
            }
            Payload::ForkProof(_) => EntryKind::ForkProof,
            Payload::Empty => EntryKind::Empty,
        };
        Self {
            position: item.position,
            id: item.id,
            log: item.id.log,
            index: item.id.index,
            writer: get_writer_name(item, reader),
            timestamp_ms: entry.timestamp_ms,
            checkpoint_count: entry.checkpoint_count,
            heads: entry.heads.map(|head| (head.log, head.length)).collect(),
            kind,
            weight,
            operation,
            writer_outcome,
            outcome: OutcomeName::new(item.outcome.is_applied()),
            reason: get_reason_name(item.outcome),
        }
    }
}

pub fn get_writer_name(item: &kumo_view::HistoryItem, reader: &ViewReader) -> String {
    let member = reader.chain().membership().get_member(&item.writer);
    member.map_or_else(|| item.writer.to_string(), |member| member.name.clone())
}

fn describe_change(change: &Change) -> Value {
    match change {
        Change::Put(member) => {
            let roles: Vec<_> = member.roles.iter().collect();
            json!({"type": "member.put", "name": member.name, "public_key": member.key, "roles": roles})
        }
        Change::Remove(name) => json!({"type": "member.remove", "name": name}),
        Change::SetRulesVersion(version) => json!({"type": "rules.set", "version": version}),
    }
}

/// Converts a failed read of history, and tells the client where this node's history starts.
pub fn explain_history_error(node: &Node, error: ViewError) -> ApiError {
    let index = node.history().get_first_index();
    match (&error, node.history().read_header(index)) {
        (ViewError::Pruned(_), Ok((checkpoint, _))) if index > 0 => {
            let position = checkpoint.confirmed_length;
            ApiError::pruned(format!(
                "{error}; it has history from position {position} (checkpoint {index}), and a hub has all of it"
            ))
        }
        _ => error.into(),
    }
}

/// Lists the entries of the order. It is a 410 `pruned` where the node no longer has them.
#[utoipa::path(get, path = "/v1/history", params(RangeQuery, ReadQuery, PageQuery),
    responses((status = 200, description = "One page", body = inline(List<HistoryItem>))))]
pub async fn list_history(
    State(state): State<ApiState>,
    parameters: Parameters<RangeQuery>,
) -> ApiResult {
    let (start, limit) = (parameters.get_start()?, parameters.page.limit());
    respond_from_view(
        parameters.read.open_view(&state.node).await?,
        Cost::Heavy,
        move |reader| {
            let items = reader
                .read_history(start, limit)
                .map_err(|error| explain_history_error(&state.node, error))?;
            let items = items
                .iter()
                .map(|item| HistoryItem::new(item, reader))
                .collect();
            Ok(build_page(items, start, reader.length()))
        },
    )
    .await
}

/// One step of confirmation.
#[derive(Serialize, ToSchema)]
struct CheckpointItem {
    index: u64,
    /// The number of entries that are confirmed with this checkpoint and the earlier ones.
    confirmed_length: u64,
    /// Each cut has the absolute length of every log that grew in it.
    #[schema(value_type = Vec<BTreeMap<String, u64>>)]
    cuts: Vec<BTreeMap<LogId, u64>>,
}

/// Lists checkpoints. It is a 410 `pruned` where the node no longer has them.
#[utoipa::path(get, path = "/v1/checkpoints", params(RangeQuery, ReadQuery, PageQuery),
    responses((status = 200, description = "One page", body = inline(List<CheckpointItem>))))]
pub async fn list_checkpoints(
    State(state): State<ApiState>,
    parameters: Parameters<RangeQuery>,
) -> ApiResult {
    let (start, limit) = (parameters.get_start()?, parameters.page.limit());
    respond_from_view(
        parameters.read.open_view(&state.node).await?,
        Cost::Heavy,
        move |reader| {
            let checkpoint_count = reader.chain().checkpoint_count();
            let (mut items, mut length_count) = (Vec::new(), 0);
            for index in (start..checkpoint_count).take(limit) {
                let (checkpoint, _) = state.node.history().read_header(index)?;
                let cuts = checkpoint.compute_cuts();
                length_count += cuts.iter().map(Vec::len).sum::<usize>();
                let cuts = cuts
                    .iter()
                    .map(|cut| cut.iter().map(|head| (head.log, head.length)).collect());
                items.push(CheckpointItem {
                    index,
                    confirmed_length: checkpoint.confirmed_length,
                    cuts: cuts.collect(),
                });
                if length_count >= MAX_PAGE_CUT_LENGTHS {
                    break;
                }
            }
            Ok(build_page(items, start, checkpoint_count))
        },
    )
    .await
}

/// Hashes for comparing nodes.
#[derive(Serialize, ToSchema)]
struct Digest {
    /// Equal in views with the same order.
    order_hash: String,
    /// Equal in views with the same rows.
    view_hash: String,
    /// Equal on nodes that hold the same entries and checkpoints.
    #[schema(value_type = String)]
    heads_hash: Hash,
}

/// Returns the hashes of the whole view.
#[utoipa::path(get, path = "/v1/digest", params(ReadQuery),
    responses((status = 200, description = "The hashes", body = inline(WithLengths<Digest>))))]
pub async fn get_digest(State(state): State<ApiState>, parameters: Parameters) -> ApiResult {
    respond_from_view(
        parameters.read.open_view(&state.node).await?,
        Cost::Light,
        |reader| {
            let digest = reader.digest();
            Ok(Digest {
                order_hash: digest.order_hash.to_string(),
                view_hash: digest.view_hash.to_string(),
                heads_hash: reader.compute_heads_hash()?,
            })
        },
    )
    .await
}
