//! Membership.

use axum::body::Body;
use axum::extract::State;
use axum::http::StatusCode;
use kumo_chain::{Change, MAX_CHANGES, Member, Role};
use kumo_ledger::query::Page;
use kumo_log::{EntryId, PublicKey};
use kumo_node::{ChangeOptions, NodeError, RequestError};
use kumo_view::ViewKind;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::error::{ApiError, ApiResult};
use super::lengths::Lengths;
use super::limits::{DEFAULT_TIMEOUT, MAX_JSON_BYTES, MEMBERSHIP_TIMEOUT};
use super::names::{MemberNames, find_stored_name, resolve_member_name};
use super::operations::{Receipt, ReceiptStatus, Wait, wait_for_saved_entry};
use super::read::{Cost, List, WithLengths, respond_from_view};
use super::request::{PageQuery, Parameters, PathParameter, ReadQuery, parse_json};
use super::state::ApiState;

/// A member of the database.
#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct MemberItem {
    /// 1 to 128 bytes.
    name: String,
    /// 64 hex digits. A request may leave it out to replace the roles of an existing member.
    #[schema(value_type = Option<String>)]
    public_key: Option<PublicKey>,
    /// Any of `admin`, `confirmer`, `writer` and `reader`.
    #[schema(value_type = Vec<String>, min_items = 1)]
    roles: Vec<Role>,
}

#[derive(ToSchema)]
#[serde(untagged)]
#[expect(
    dead_code,
    reason = "it only describes the request in the OpenAPI document"
)]
enum MemberRequest {
    Single(MemberItem),
    Several(Vec<MemberItem>),
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ChangeQuery {
    /// Accepted as for a write. A change always waits for confirmation, up to `timeout_ms` (8,000 by default).
    #[param(inline)]
    #[serde(rename = "wait")]
    _wait: Option<Wait>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct PutQuery {
    /// Accepted as for a write. A change always waits for confirmation, up to `timeout_ms` (8,000 by default).
    #[param(inline)]
    #[serde(rename = "wait")]
    _wait: Option<Wait>,
    /// Whether a removed key may become a member again. The default is false.
    readmit: Option<bool>,
    /// Whether a confirmer's new roles may lack `confirmer`. The default is false.
    demote: Option<bool>,
}

/// The receipt of a change that has not taken effect yet.
#[derive(Serialize, ToSchema)]
struct PendingReceipt {
    #[serde(flatten)]
    #[schema(inline)]
    receipt: Receipt,
    /// Present while a new confirmer catches up. The receipt is then that of the entry which made it a reader.
    #[serde(skip_serializing_if = "Option::is_none")]
    message: Option<String>,
}

/// Lists the members by name.
#[utoipa::path(get, path = "/v1/members", params(ReadQuery, PageQuery),
    responses((status = 200, description = "One page", body = inline(List<MemberItem>))))]
pub async fn list_members(State(state): State<ApiState>, parameters: Parameters) -> ApiResult {
    let (last_name, limit) = (
        parameters.page.parse_key_cursor()?.unwrap_or_default(),
        parameters.page.limit(),
    );
    respond_from_view(
        parameters.read.open_view(&state).await?,
        Cost::Heavy,
        move |reader| {
            let mut members = reader
                .chain()
                .membership()
                .members()
                .filter(|member| member.name.as_bytes() > &last_name[..]);
            let describe_member = |member: &Member| MemberItem {
                name: member.name.clone(),
                public_key: Some(member.key),
                roles: member.roles.iter().collect(),
            };
            let items: Vec<_> = members.by_ref().take(limit).map(describe_member).collect();
            let next = members
                .next()
                .and(items.last())
                .map(|member| hex::encode(&member.name));
            Ok(Page { items, next })
        },
    )
    .await
}

/// Adds members, or replaces their roles.
///
/// An array is one entry, which applies whole or not at all. It needs an admin's node and a reachable
/// majority of confirmers. A 409 means that a new confirmer has not caught up yet: retry.
#[utoipa::path(post, path = "/v1/members", params(PutQuery), request_body = inline(MemberRequest),
    responses((status = 200, description = "The change is confirmed", body = inline(WithLengths<Receipt>)),
        (status = 202, description = "The change is saved, and `pending`", body = inline(WithLengths<PendingReceipt>))))]
pub async fn post_members(
    State(state): State<ApiState>,
    parameters: Parameters<PutQuery>,
    body: Body,
) -> ApiResult {
    let body = state.bodies.read_body(body, MAX_JSON_BYTES).await?;
    let items: Vec<MemberItem> = match body.trim_ascii_start() {
        [b'[', ..] => parse_json(&body)?,
        _ => vec![parse_json(&body)?],
    };
    if !(1..=MAX_CHANGES).contains(&items.len()) {
        return Err(ApiError::bad_request(format!(
            "the body has {} members; expected 1 to {MAX_CHANGES}",
            items.len()
        )));
    }
    let names = MemberNames::new(&state.node);
    let convert_item = |item: MemberItem| {
        let name = (item.public_key)
            .and_then(|key| find_stored_name(&state.node, &key, &item.name))
            .unwrap_or_else(|| names.resolve_name(&item.name));
        let find_key = || {
            Some(
                state
                    .node
                    .read_view(ViewKind::Latest)
                    .ok()?
                    .chain()
                    .membership()
                    .find_member(&name)?
                    .key,
            )
        };
        if find_key().is_none() {
            crate::names::check_removable_name(&name)?;
        }
        let key = (item.public_key.or_else(find_key)).ok_or_else(|| {
            ApiError::bad_request(format!(
                "field `public_key` is missing, and {name:?} is not a member yet"
            ))
        })?;
        Ok(Change::Put(Member {
            name,
            key,
            roles: item.roles.into_iter().collect(),
        }))
    };
    let changes = items
        .into_iter()
        .map(convert_item)
        .collect::<ApiResult<_>>()?;
    let options = ChangeOptions {
        allows_readmission: parameters.route.readmit.unwrap_or(false),
        allows_demotion: parameters.route.demote.unwrap_or(false),
    };
    apply_changes_with(&state, changes, options, &parameters.read).await
}

/// Removes a member.
#[utoipa::path(delete, path = "/v1/members/{name}", params(("name" = String, Path), ChangeQuery),
    responses((status = 200, description = "The change is confirmed", body = inline(WithLengths<Receipt>)),
        (status = 202, description = "The change is saved, and `pending`", body = inline(WithLengths<Receipt>))))]
pub async fn delete_member(
    State(state): State<ApiState>,
    PathParameter(name): PathParameter,
    parameters: Parameters<ChangeQuery>,
) -> ApiResult {
    let name = resolve_member_name(&state.node, &name);
    apply_changes(&state, vec![Change::Remove(name)], &parameters.read).await
}

pub async fn apply_changes(state: &ApiState, changes: Vec<Change>, query: &ReadQuery) -> ApiResult {
    apply_changes_with(state, changes, ChangeOptions::default(), query).await
}

async fn apply_changes_with(
    state: &ApiState,
    changes: Vec<Change>,
    options: ChangeOptions,
    query: &ReadQuery,
) -> ApiResult {
    // The node answers a saved change once its view has it.
    let request = state.node.change_membership_with(changes, options);
    let result = tokio::time::timeout(MEMBERSHIP_TIMEOUT + DEFAULT_TIMEOUT, request).await;
    let message = "the change may be saved, but the view does not have it yet";
    match result.map_err(|_| ApiError::catching_up(message).mark_possibly_saved())? {
        Err(NodeError::Request(error @ RequestError::PromotionPending { enrolment, .. })) => {
            let reader = wait_for_saved_entry(&state.node, enrolment, None).await?;
            let receipt = kumo_node::read_own_receipt(&reader, enrolment)
                .map_err(|error| ApiError::from(error).mark_possibly_saved())?;
            respond_as_pending(
                receipt.into(),
                Lengths::from(&reader),
                Some(error.to_string()),
            )
        }
        result => respond_when_confirmed(state, result?, query).await,
    }
}

fn respond_as_pending(
    mut receipt: Receipt,
    lengths: Lengths,
    message: Option<String>,
) -> ApiResult {
    receipt.status = ReceiptStatus::Pending;
    let mut response = lengths.respond(PendingReceipt { receipt, message })?;
    *response.status_mut() = StatusCode::ACCEPTED;
    Ok(response)
}

/// Responds with the receipt of the saved admin entry `id` once it is confirmed, or as `pending` on timeout.
pub async fn respond_when_confirmed(state: &ApiState, id: EntryId, query: &ReadQuery) -> ApiResult {
    let timeout = if query.timeout_ms.is_some() {
        query.timeout()
    } else {
        MEMBERSHIP_TIMEOUT
    };
    let reader = wait_for_saved_entry(&state.node, id, Some(timeout)).await?;
    let (receipt, lengths) = (
        kumo_node::read_own_receipt(&reader, id)
            .map_err(|error| ApiError::from(error).mark_possibly_saved())?,
        Lengths::from(&reader),
    );
    if !receipt.is_confirmed {
        return respond_as_pending(receipt.into(), lengths, None);
    }
    if let Some(reason) = receipt.outcome.reason() {
        let message = format!(
            "entry {id} changed nothing, because a concurrent membership change was confirmed first"
        );
        return Err(ApiError::new(
            StatusCode::UNPROCESSABLE_ENTITY,
            reason.name(),
            message,
        ));
    }
    lengths.respond(Receipt::from(receipt))
}
