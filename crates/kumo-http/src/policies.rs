//! Reads of the catalogue, lots, holds and site rights.

use axum::extract::State;
use kumo_ledger::query::{self, CatalogueItem, HoldItem, LotItem, SiteItem, SiteRightsItem};
use serde::Deserialize;
use utoipa::IntoParams;

use crate::error::ApiResult;
use crate::ledger::respond_with_page;
use crate::names::filter_by_names;
use crate::read::List;
use crate::request::{PageQuery, Parameters, ReadQuery, deserialize_from_text};
use crate::search::search_list;
use crate::state::ApiState;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct CatalogueFilter {
    /// Only the item with this code.
    item: Option<String>,
    /// Only the items with this barcode.
    barcode: Option<String>,
    /// Only items whose code, name or barcode contain all these words, in any case.
    search: Option<String>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct LotFilter {
    /// Only this item.
    item: Option<String>,
    /// Only lots that expire on this day, as `YYYY-MM-DD`, or earlier.
    #[serde(default, deserialize_with = "deserialize_from_text")]
    #[param(value_type = Option<String>)]
    expires_by: Option<jiff::civil::Date>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct HoldFilter {
    /// Only this item.
    item: Option<String>,
}

/// Lists the catalogue: the last `item.set` of each item.
#[utoipa::path(get, path = "/v1/items", params(CatalogueFilter, ReadQuery, PageQuery),
    responses((status = 200, description = "One page", body = inline(List<CatalogueItem>))))]
pub async fn list_items(
    State(state): State<ApiState>,
    parameters: Parameters<CatalogueFilter>,
) -> ApiResult {
    respond_with_page(&state, parameters, true, |rows, filter, request| {
        search_list(filter.search.as_deref(), request, |request| {
            filter_by_names(
                [&filter.item, &filter.barcode],
                request,
                |[item, barcode], request| {
                    let Some(item) = item else {
                        return query::list_items(rows, barcode, request);
                    };
                    let entry = query::get_item(rows, item)?
                        .filter(|entry| barcode.is_none() || entry.barcode.as_deref() == barcode);
                    Ok(query::Page {
                        items: Vec::from_iter(entry),
                        next: None,
                    })
                },
            )
        })
    })
    .await
}

/// Lists the sites that have stock or a `site.set`.
#[utoipa::path(get, path = "/v1/sites", params(ReadQuery, PageQuery),
    responses((status = 200, description = "One page", body = inline(List<SiteItem>))))]
pub async fn list_sites(State(state): State<ApiState>, parameters: Parameters) -> ApiResult {
    respond_with_page(&state, parameters, true, |rows, _, request| {
        query::list_sites(rows, request)
    })
    .await
}

/// Lists the lots that have an expiry date or a hold, by item and lot.
#[utoipa::path(get, path = "/v1/lots", params(LotFilter, ReadQuery, PageQuery),
    responses((status = 200, description = "One page", body = inline(List<LotItem>))))]
pub async fn list_lots(
    State(state): State<ApiState>,
    parameters: Parameters<LotFilter>,
) -> ApiResult {
    respond_with_page(&state, parameters, true, |rows, filter, request| {
        filter_by_names([&filter.item], request, |[item], request| {
            query::list_lots(rows, item, filter.expires_by, request)
        })
    })
    .await
}

/// Lists the open holds by name.
#[utoipa::path(get, path = "/v1/holds", params(HoldFilter, ReadQuery, PageQuery),
    responses((status = 200, description = "One page", body = inline(List<HoldItem>))))]
pub async fn list_holds(
    State(state): State<ApiState>,
    parameters: Parameters<HoldFilter>,
) -> ApiResult {
    respond_with_page(&state, parameters, true, |rows, filter, request| {
        filter_by_names([&filter.item], request, |[item], request| {
            query::list_holds(rows, item, request)
        })
    })
    .await
}

/// Lists the members that may change the stock of only some sites.
#[utoipa::path(get, path = "/v1/site-rights", params(ReadQuery, PageQuery),
    responses((status = 200, description = "One page", body = inline(List<SiteRightsItem>))))]
pub async fn list_site_rights(State(state): State<ApiState>, parameters: Parameters) -> ApiResult {
    respond_with_page(&state, parameters, true, |rows, _, request| {
        query::list_site_rights(rows, rows.chain().membership(), request)
    })
    .await
}
