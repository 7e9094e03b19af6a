//! The order, its checkpoints and its hashes.

use std::collections::BTreeMap;

use axum::extract::State;
use kumo_ledger::audit::EntryWriter;
use kumo_ledger::query::Page;
use kumo_log::{Hash, LogId};
use kumo_node::Node;
use kumo_view::{ViewError, ViewReader};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use utoipa::{IntoParams, ToSchema};

use super::error::{ApiError, ApiResult};
use super::lengths::Lengths;
use super::limits::MAX_PAGE_CUT_LENGTHS;
use super::read::{Cost, List, WithLengths, respond_from_view};
use super::request::{PageQuery, Parameters, ReadQuery};
use super::state::ApiState;

/// The JSON of most history items is shorter than this.
const TYPICAL_ITEM_BYTES: usize = 512;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct RangeQuery {
    /// The first index, from 0. `after` takes precedence.
    from: Option<u64>,
}

/// Returns `items`, which are numbered from `start`, as a page of a list of `total_count` items.
fn build_page<T>(items: Vec<T>, start: u64, total_count: u64) -> Page<T> {
    let end = start.saturating_add(items.len() as u64);
    Page {
        next: (!items.is_empty() && end < total_count).then(|| (end - 1).to_string()),
        items,
    }
}

/// Converts a failed read of history, and tells the client where this node's history starts.
pub fn explain_history_error(node: &Node, error: ViewError) -> ApiError {
    match (&error, node.find_history_start()) {
        (ViewError::Pruned(_), Some(position @ 1..)) if node.get_first_checkpoint_index() > 0 => {
            ApiError::pruned(format!(
                "{error}; it has history from position {position} on, and a hub has all of it"
            ))
            .mark_pruned_read()
        }
        _ => error.into(),
    }
}

/// Answers with up to `limit` entries from position `start` on.
pub async fn respond_with_history(
    state: ApiState,
    reader: ViewReader,
    start: u64,
    limit: usize,
) -> ApiResult {
    let lengths @ Lengths {
        confirmed_length,
        length,
    } = Lengths::from(&reader);
    Cost::Heavy
        .run(move || {
            let items = reader
                .read_history(start, limit)
                .map_err(|error| explain_history_error(&state.node, error).with_lengths(lengths))?;
            let page = build_page(items, start, length);
            let mut json = Vec::with_capacity(TYPICAL_ITEM_BYTES * (page.items.len() + 1));
            json.extend_from_slice(br#"{"items":["#);
            let mut writer = EntryWriter::new(&reader);
            for (index, item) in page.items.iter().enumerate() {
                json.extend((index > 0).then_some(b','));
                writer.write_item(item, &mut json);
            }
            let next = Value::from(page.next);
            json.extend(
                format!(
                    r#"],"next":{next},"confirmed_length":{confirmed_length},"length":{length}}}"#
                )
                .bytes(),
            );
            Ok(lengths.respond_with_json(json))
        })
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
    let (start, limit) = (
        parameters.page.get_start(parameters.route.from)?,
        parameters.page.limit(),
    );
    respond_from_view(
        parameters.read.open_view(&state).await?,
        Cost::Heavy,
        move |reader| {
            let checkpoint_count = reader.chain().checkpoint_count();
            let (mut items, mut length_count) = (Vec::new(), 0);
            for index in (start..checkpoint_count).take(limit) {
                let checkpoint = state.node.read_checkpoint(index)?;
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
    /// Equal exactly in views with the same order and the same confirmed prefix.
    order_hash: String,
    /// The hash of the last checkpoint. It is equal exactly in views with the same confirmed prefix.
    #[schema(value_type = String)]
    checkpoint_hash: Hash,
    /// Equal exactly in views with the same rows.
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
        parameters.read.open_view(&state).await?,
        Cost::Heavy,
        move |reader| {
            let (digest, checkpoint_hash) = (reader.digest(), reader.chain().last_hash());
            let heads_hash = reader.compute_heads_hash()?;
            let tail_hash = (reader.length() > reader.confirmed_length()).then_some(heads_hash);
            Ok(Digest {
                order_hash: kumo_ledger::format_order_hash(
                    reader,
                    digest,
                    (checkpoint_hash, tail_hash),
                ),
                checkpoint_hash,
                view_hash: kumo_ledger::format_view_hash(reader, digest, || {
                    reader.compute_rows_hash()
                })?,
                heads_hash: match (heads_hash, reader.find_effective_revocation()) {
                    // Equal hashes promise equal views, and a removed node's revocation changes its view.
                    (hash, Some(revocation)) => kumo_log::Hash::compute(
                        "kumo revoked heads 1",
                        &[&hash.0, &kumo_log::codec::encode(revocation)],
                    ),
                    (hash, None) => hash,
                },
            })
        },
    )
    .await
}
