//! Reads of the ledger's rows.

use axum::extract::State;
use kumo_ledger::query::{
    self, ConflictItem, HandoffItem, LossItem, Page, PageRequest, QueryError, ReservationItem,
    ShipmentItem, StockItem, TaskItem, ValueItem,
};
use kumo_view::ViewReader;
use serde::{Deserialize, Serialize};
use utoipa::IntoParams;

use super::error::{ApiError, ApiResult};
use super::limits::DEFAULT_PAGE_LIMIT;
use super::names::filter_by_names;
use super::read::{Cost, List, WithLengths, respond_from_view};
use super::request::{PageQuery, Parameters, PathParameter, ReadQuery};
use super::search::search_list;
use super::state::ApiState;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct StockRowFilter {
    /// Only this site.
    site: Option<String>,
    /// Only this item.
    item: Option<String>,
    /// Only rows whose item, lot, name and barcode contain all these words, in any case.
    search: Option<String>,
    /// Only rows whose lot expires on this day, as `YYYY-MM-DD`, or earlier. It excludes `needs_recount` and `emptied`.
    #[serde(default, deserialize_with = "crate::request::deserialize_from_text")]
    #[param(value_type = Option<String>)]
    expires_by: Option<jiff::civil::Date>,
    /// With `true`, only rows that must be counted again.
    #[serde(default)]
    needs_recount: bool,
    /// With `true`, also the rows that one of the last 100,000 unconfirmed entries has emptied.
    #[serde(default)]
    emptied: bool,
    /// With `true`, each item has its `instance`.
    #[serde(default)]
    instances: bool,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct StockFilter {
    /// Only this site.
    site: Option<String>,
    /// Only this item.
    item: Option<String>,
    /// Only rows whose item and lot contain all these words, in any case.
    search: Option<String>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct NamedStockFilter {
    /// Only handoffs from or to this site, or reservations at it.
    site: Option<String>,
    /// Only this item.
    item: Option<String>,
    /// Only rows whose item, lot, handoff name, waybill number or holder contain all these words, in any case.
    search: Option<String>,
    /// With `true`, lists instead what the last 100,000 unconfirmed entries opened, even if it is closed again.
    #[serde(default)]
    opened: bool,
    /// With `true`, each item has its `instance`.
    #[serde(default)]
    instances: bool,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ShipmentFilter {
    /// Only shipments from or to this site.
    site: Option<String>,
    /// Only shipments whose name, items and lots contain all these words, in any case.
    search: Option<String>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct TaskFilter {
    /// Only tasks at this site.
    site: Option<String>,
    /// Only tasks that the member with this name owns.
    owner: Option<String>,
    /// Only tasks whose title or owner contain all these words, in any case.
    search: Option<String>,
    /// With `true`, lists instead what the last 100,000 unconfirmed entries opened, even if it is closed again.
    #[serde(default)]
    opened: bool,
    /// With `true`, each item has its `instance`.
    #[serde(default)]
    instances: bool,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ConflictFilter {
    /// Only operations that the member with this name wrote.
    writer: Option<String>,
    /// Only operations that name this site.
    site: Option<String>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct KeyFilter {
    /// Only keys that start with this text.
    prefix: Option<String>,
}

/// Answers with the page that `list` reads. `is_scan` says that it may read far more than it returns.
pub async fn respond_with_page<F: Send + 'static, T: Serialize + 'static>(
    state: &ApiState,
    Parameters { read, page, route }: Parameters<F>,
    is_scan: bool,
    list: fn(&ViewReader, &F, PageRequest<'_>) -> Result<Page<T>, QueryError>,
) -> ApiResult {
    let cost = Cost::heavy_if(is_scan || page.limit() > DEFAULT_PAGE_LIMIT);
    respond_from_view(read.open_view(state).await?, cost, move |reader| {
        let request = PageRequest {
            after: page.after.as_deref(),
            limit: page.limit(),
        };
        Ok(list(reader, &route, request)?)
    })
    .await
}

/// Lists stock by site, item and lot.
#[utoipa::path(get, path = "/v1/stock", params(StockRowFilter, ReadQuery, PageQuery),
    responses((status = 200, description = "One page", body = inline(List<StockItem>))))]
pub async fn list_stock(
    State(state): State<ApiState>,
    parameters: Parameters<StockRowFilter>,
) -> ApiResult {
    let filter = &parameters.route;
    if filter.expires_by.is_some() && (filter.needs_recount || filter.emptied) {
        return Err(ApiError::bad_request(
            "query parameter `expires_by` excludes `needs_recount` and `emptied`",
        ));
    }
    let is_scan = filter.search.is_some()
        || filter.expires_by.is_some()
        || filter.needs_recount
        || filter.emptied
        || (filter.site.is_none() && filter.item.is_some());
    respond_with_page(&state, parameters, is_scan, |rows, filter, request| {
        let policies = query::StockPolicies::new(rows)?;
        let words = crate::search::SearchWords::new(filter.search.as_deref());
        let lot_filter = query::LotFilter::new(|mut stock| {
            policies.add_item_fields(std::slice::from_mut(&mut stock))?;
            Ok(words.match_item(&stock, &mut String::new()))
        });
        let mut page = search_list(filter.search.as_deref(), request, |request| {
            let mut page = filter_by_names(
                [&filter.site, &filter.item],
                request,
                |[site, item], request| {
                    if let Some(date) = filter.expires_by {
                        return query::list_expiring_stock(rows, [site, item], date, request);
                    }
                    match filter.needs_recount {
                        true => query::list_recounts(rows, site, item, request),
                        false if !words.is_empty() && !kumo_ledger::has_earlier_rules(rows) => {
                            lot_filter.list_stock(rows, [site, item], filter.emptied, request)
                        }
                        false if filter.emptied => {
                            query::list_stock_with_emptied(rows, site, item, request)
                        }
                        false => query::list_stock(rows, site, item, request),
                    }
                },
            )?;
            if filter.search.is_some() {
                policies.add_item_fields(&mut page.items)?;
            }
            Ok(page)
        })?;
        policies.add_all_fields(&mut page.items)?;
        query::add_instances(rows, page, filter.instances)
    })
    .await
}

/// Returns the rows that a list with the parameter `opened` reads.
fn select_rows(
    reader: &ViewReader,
    is_opened: bool,
) -> Result<Box<dyn kumo_view::Rows>, QueryError> {
    Ok(match is_opened {
        true => query::read_opened_rows(reader)?,
        false => Box::new(reader.clone()),
    })
}

/// Lists the open shipments and handoffs by name, each with its lines.
#[utoipa::path(get, path = "/v1/shipments", params(ShipmentFilter, ReadQuery, PageQuery),
    responses((status = 200, description = "One page", body = inline(List<ShipmentItem>))))]
pub async fn list_shipments(
    State(state): State<ApiState>,
    parameters: Parameters<ShipmentFilter>,
) -> ApiResult {
    respond_with_page(&state, parameters, true, |rows, filter, request| {
        search_list(filter.search.as_deref(), request, |request| {
            filter_by_names([&filter.site], request, |[site], request| {
                query::list_shipments(rows, site, request)
            })
        })
    })
    .await
}

/// Lists what handoffs lost in transit, by destination, item and lot.
#[utoipa::path(get, path = "/v1/losses", params(StockFilter, ReadQuery, PageQuery),
    responses((status = 200, description = "One page", body = inline(List<LossItem>))))]
pub async fn list_losses(
    State(state): State<ApiState>,
    parameters: Parameters<StockFilter>,
) -> ApiResult {
    respond_with_page(&state, parameters, true, |rows, filter, request| {
        search_list(filter.search.as_deref(), request, |request| {
            filter_by_names(
                [&filter.site, &filter.item],
                request,
                |[site, item], request| query::list_losses(rows, site, item, request),
            )
        })
    })
    .await
}

/// Lists open tasks by name.
#[utoipa::path(get, path = "/v1/tasks", params(TaskFilter, ReadQuery, PageQuery),
    responses((status = 200, description = "One page", body = inline(List<TaskItem>))))]
pub async fn list_tasks(
    State(state): State<ApiState>,
    parameters: Parameters<TaskFilter>,
) -> ApiResult {
    let filter = &parameters.route;
    let is_scan =
        filter.opened || filter.site.is_some() || filter.owner.is_some() || filter.search.is_some();
    respond_with_page(&state, parameters, is_scan, |reader, filter, request| {
        let rows = &*select_rows(reader, filter.opened)?;
        let page = search_list(filter.search.as_deref(), request, |request| {
            filter_by_names(
                [&filter.site, &filter.owner],
                request,
                |[site, owner], request| query::list_tasks(rows, site, owner, request),
            )
        })?;
        query::add_instances(rows, page, filter.instances && !filter.opened)
    })
    .await
}

/// Lists open handoffs by name. Each line of a shipment is one.
#[utoipa::path(get, path = "/v1/handoffs", params(NamedStockFilter, ReadQuery, PageQuery),
    responses((status = 200, description = "One page", body = inline(List<HandoffItem>))))]
pub async fn list_handoffs(
    State(state): State<ApiState>,
    parameters: Parameters<NamedStockFilter>,
) -> ApiResult {
    respond_with_page(&state, parameters, true, |reader, filter, request| {
        let rows = &*select_rows(reader, filter.opened)?;
        let Page { items, next } = search_list(filter.search.as_deref(), request, |request| {
            let Page { items: lines, next } = filter_by_names(
                [&filter.site, &filter.item],
                request,
                |[site, item], request| query::filter_handoffs(rows, site, item, request),
            )?;
            let mut items = Vec::new();
            for lines in lines.chunk_by(|first, second| first.handoff == second.handoff) {
                let shipment = match filter.search {
                    Some(_) => query::get_shipments(rows, &lines[0].handoff)?.pop(),
                    None => None,
                };
                let waybill = shipment.and_then(|shipment| shipment.waybill);
                items.extend(lines.iter().map(|line| (line.clone(), waybill.clone())));
            }
            Ok(Page { items, next })
        })?;
        let items = items.into_iter().map(|(line, _)| line).collect();
        query::add_instances(
            rows,
            Page { items, next },
            filter.instances && !filter.opened,
        )
    })
    .await
}

/// Lists the shipments that were accepted by their content, and whose offer has not arrived.
#[utoipa::path(get, path = "/v1/early-receipts", params(ReadQuery, PageQuery),
    responses((status = 200, description = "One page", body = inline(List<HandoffItem>))))]
pub async fn list_early_receipts(
    State(state): State<ApiState>,
    parameters: Parameters,
) -> ApiResult {
    respond_with_page(&state, parameters, true, |rows, _, request| {
        query::list_early_receipts(rows, request)
    })
    .await
}

/// Lists open reservations by name.
#[utoipa::path(get, path = "/v1/reservations", params(NamedStockFilter, ReadQuery, PageQuery),
    responses((status = 200, description = "One page", body = inline(List<ReservationItem>))))]
pub async fn list_reservations(
    State(state): State<ApiState>,
    parameters: Parameters<NamedStockFilter>,
) -> ApiResult {
    respond_with_page(&state, parameters, true, |reader, filter, request| {
        let rows = &*select_rows(reader, filter.opened)?;
        let page = search_list(filter.search.as_deref(), request, |request| {
            filter_by_names(
                [&filter.site, &filter.item],
                request,
                |[site, item], request| query::filter_reservations(rows, site, item, request),
            )
        })?;
        query::add_instances(rows, page, filter.instances && !filter.opened)
    })
    .await
}

/// Lists unresolved conflicts: operations that their writer saw applied and that the view rejects.
#[utoipa::path(get, path = "/v1/conflicts", params(ConflictFilter, ReadQuery, PageQuery),
    responses((status = 200, description = "One page", body = inline(List<ConflictItem>))))]
pub async fn list_conflicts(
    State(state): State<ApiState>,
    parameters: Parameters<ConflictFilter>,
) -> ApiResult {
    respond_with_page(&state, parameters, true, |rows, filter, request| {
        filter_by_names(
            [&filter.writer, &filter.site],
            request,
            |[writer, site], request| query::list_conflicts(rows, writer, site, request),
        )
    })
    .await
}

/// Lists keys and their values.
#[utoipa::path(get, path = "/v1/kv", params(KeyFilter, ReadQuery, PageQuery),
    responses((status = 200, description = "One page", body = inline(List<ValueItem>))))]
pub async fn list_values(
    State(state): State<ApiState>,
    parameters: Parameters<KeyFilter>,
) -> ApiResult {
    respond_with_page(&state, parameters, true, |rows, filter, request| {
        query::list_values(rows, filter.prefix.as_deref().unwrap_or_default(), request)
    })
    .await
}

/// Returns the value of one key.
#[utoipa::path(get, path = "/v1/kv/{key}", params(("key" = String, Path), ReadQuery),
    responses((status = 200, description = "The key and its value", body = inline(WithLengths<ValueItem>))))]
pub async fn get_value(
    State(state): State<ApiState>,
    PathParameter(key): PathParameter,
    parameters: Parameters,
) -> ApiResult {
    respond_from_view(
        parameters.read.open_view(&state).await?,
        Cost::Light,
        move |reader| {
            query::get_value(reader, &key)?
                .ok_or_else(|| ApiError::not_found(format!("key {key:?} has no value")))
        },
    )
    .await
}
