//! Orders, their suggested quantities, and pick lists.

use std::num::NonZeroU16;

use axum::extract::State;
use kumo_documents::orders::{self, PickList, SuggestedLine};
use kumo_ledger::names::clean_name;
use kumo_ledger::query::{self, OrderItem};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::error::ApiResult;
use crate::imports::convert_document_error;
use crate::ledger::respond_with_page;
use crate::read::{Cost, List, WithLengths, respond_from_view};
use crate::request::{PageQuery, Parameters, ReadQuery};
use crate::site_reports::{DEFAULT_REPORT_DURATION, read_site_totals};
use crate::state::ApiState;

const DEFAULT_COVER_DAYS: u16 = 30;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct OrderFilter {
    /// Only orders that this site has placed or is asked for.
    site: Option<String>,
    /// Only open orders, or only the others.
    open: Option<bool>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct SuggestionQuery {
    /// The site that orders.
    site: String,
    /// For how many days its stock should last. The default is 30.
    #[param(value_type = Option<u16>, minimum = 1)]
    days: Option<NonZeroU16>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct PickListQuery {
    /// The site that has ordered.
    site: String,
    /// Its name for the order.
    order: String,
}

/// What a site should order.
#[derive(Serialize, ToSchema)]
pub struct OrderSuggestion {
    /// One for each item that the site has issued in the last 30 days.
    items: Vec<SuggestedLine>,
}

/// Lists the open and the recently ended orders by site and name.
#[utoipa::path(get, path = "/v1/orders", params(OrderFilter, ReadQuery, PageQuery),
    responses((status = 200, description = "One page", body = inline(List<OrderItem>))))]
pub async fn list_orders(
    State(state): State<ApiState>,
    parameters: Parameters<OrderFilter>,
) -> ApiResult {
    respond_with_page(&state, parameters, true, |rows, filter, request| {
        let site = filter.site.as_deref().map(clean_name);
        query::list_orders(rows, site.as_deref(), filter.open, request)
    })
    .await
}

/// Suggests what a site should order, from its issues of the last 30 days.
#[utoipa::path(get, path = "/v1/order-suggestion", params(SuggestionQuery, ReadQuery),
    responses((status = 200, description = "The suggestion", body = inline(WithLengths<OrderSuggestion>))))]
pub async fn suggest_order(
    State(state): State<ApiState>,
    Parameters { read, route, .. }: Parameters<SuggestionQuery>,
) -> ApiResult {
    let (now, site) = (state.read_time(), clean_name(&route.site).into_owned());
    let start = now.checked_sub(DEFAULT_REPORT_DURATION).unwrap_or(now);
    let reader = read.open_view(&state).await?;
    let totals = read_site_totals(
        &state.node,
        &reader,
        &site,
        start.as_millisecond()..i64::MAX,
    )
    .await?;
    let cover_days = route.days.map_or(DEFAULT_COVER_DAYS, NonZeroU16::get);
    respond_from_view(reader, Cost::Heavy, move |rows| {
        let items = orders::suggest_order(rows, &site, totals, &(start..now), cover_days)
            .map_err(convert_document_error)?;
        Ok(OrderSuggestion { items })
    })
    .await
}

/// Returns the lots that expire first for what remains of an order, as a dispatch and as a page. Nothing is saved.
#[utoipa::path(post, path = "/v1/drafts/pick-list", params(PickListQuery),
    responses((status = 200, description = "The draft", body = inline(WithLengths<PickList>))))]
pub async fn draft_pick_list(
    State(state): State<ApiState>,
    Parameters { read, route, .. }: Parameters<PickListQuery>,
) -> ApiResult {
    let reader = read.open_view(&state).await?;
    let (shipment, now) = (
        crate::waybills::generate_code(&state, &reader),
        state.read_time(),
    );
    respond_from_view(reader, Cost::Heavy, move |rows| {
        let names = [clean_name(&route.site), clean_name(&route.order)];
        orders::draft_pick_list(rows, [&names[0], &names[1]], &shipment, now)
            .map_err(convert_document_error)
    })
    .await
}
