//! The database's periods, and their length.

use axum::{body::Body, extract::State};
use kumo_chain::{Change, PeriodHistory};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{
    error::ApiResult,
    lengths::Lengths,
    limits::MAX_JSON_BYTES,
    members::apply_changes,
    operations::Receipt,
    read::WithLengths,
    request::{Parameters, ReadQuery, parse_json},
    state::ApiState,
};

/// The periods of the confirmed history.
#[derive(Serialize, ToSchema)]
pub struct Periods {
    /// The number of the current period. Each rules version starts with period 0.
    period: i64,
    /// A period starts after each checkpoint that reaches a multiple of this many entries.
    period_entries: u64,
    /// `starts` has the checkpoint count at which each later period starts. `gaps` has the index of each checkpoint
    /// with a waiver, a fork proof or a merged chain.
    #[schema(value_type = Object)]
    history: PeriodHistory,
}

/// A new length of periods.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PeriodLength {
    /// The number of confirmed entries in a period, at least 1.
    period_entries: u64,
}

/// Returns the current period, and the starts of all.
#[utoipa::path(get, path = "/v1/periods", params(ReadQuery),
    responses((status = 200, description = "The periods", body = inline(WithLengths<Periods>))))]
pub async fn get_periods(State(state): State<ApiState>, parameters: Parameters) -> ApiResult {
    let reader = parameters.read.open_view(&state).await?;
    let (chain, membership) = (reader.chain(), reader.chain().membership());
    Lengths::from(&reader).respond(Periods {
        period: chain.get_periods_at(chain.checkpoint_count()).current(),
        period_entries: chain.parameters().period_length,
        history: membership.period_history().clone(),
    })
}

/// Sets the length of periods.
///
/// It needs an admin's node and a reachable majority of confirmers. A period should outlast a device's longest absence.
#[utoipa::path(put, path = "/v1/periods", request_body = PeriodLength,
    params(("timeout_ms" = Option<u64>, Query, description = "How long to wait for confirmation. The default is 8,000.")),
    responses((status = 200, description = "The change is confirmed", body = inline(WithLengths<Receipt>)),
        (status = 202, description = "The change is saved, and `pending`", body = inline(WithLengths<Receipt>))))]
pub async fn set_period_length(
    State(state): State<ApiState>,
    parameters: ApiResult<Parameters>,
    body: Body,
) -> ApiResult {
    let body = state.bodies.read_body(body, MAX_JSON_BYTES).await?;
    let PeriodLength { period_entries } = parse_json(&body)?;
    apply_changes(
        &state,
        vec![Change::SetPeriodLength(period_entries)],
        &parameters?.read,
    )
    .await
}
