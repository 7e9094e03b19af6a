//! The records of open and closed shipments, and the draft that closes one as short.

use axum::body::Body;
use axum::extract::State;
use axum::http::StatusCode;
use kumo_chain::Role;
use kumo_documents::waybill::{self, ClosureDraft};
use kumo_ledger::audit::{Delivery, DeliverySearch};
use kumo_ledger::names::{clean_name, clean_shipment_name};
use kumo_ledger::query::{self, PageRequest};
use kumo_node::FleetMember;
use kumo_view::ViewReader;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::audit::read_page;
use crate::error::{ApiError, ApiResult};
use crate::fleet::FleetItem;
use crate::imports::convert_document_error;
use crate::lengths::Lengths;
use crate::limits::MAX_JSON_BYTES;
use crate::read::{Cost, List, WithLengths, respond_from_view};
use crate::request::{PageQuery, Parameters, ReadQuery};
use crate::state::ApiState;

/// A printed record has this many routes of one name.
const MAX_PRINTED_ROUTE_COUNT: usize = 20;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct DeliveryFilter {
    /// The source or the destination.
    site: String,
    /// Only the shipment or handoff with this name.
    shipment: Option<String>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct DeliveryNoteQuery {
    /// The source or the destination.
    site: String,
    /// The name of a shipment or handoff.
    shipment: String,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct EqualPartFilter {
    /// Only the parts that this site has received.
    site: Option<String>,
}

/// The printable record of a shipment.
#[derive(Serialize, ToSchema)]
pub struct DeliveryNote {
    /// A page for printing.
    html: String,
}

/// A closure, and the devices that may have received more.
#[derive(Serialize, ToSchema)]
pub struct Closure {
    #[serde(flatten)]
    draft: ClosureDraft,
    /// The destination's writers that this node is not in contact with, or whose announced entries it lacks.
    unsynchronized_writers: Vec<FleetItem>,
}

fn build_search(
    site: &str,
    shipment: Option<&str>,
    request: PageRequest<'_>,
) -> ApiResult<DeliverySearch> {
    let shipment = shipment.map(|name| clean_shipment_name(name).into_owned());
    Ok(DeliverySearch::new(
        clean_name(site).into_owned(),
        shipment,
        request,
    )?)
}

/// Lists the shipments and handoffs that have left or reached a site, from the last one that changed there.
///
/// It includes the closed ones.
#[utoipa::path(get, path = "/v1/deliveries", params(DeliveryFilter, ReadQuery, PageQuery),
    responses((status = 200, description = "One page", body = inline(List<Delivery>))))]
pub async fn list_deliveries(
    State(state): State<ApiState>,
    Parameters { read, page, route }: Parameters<DeliveryFilter>,
) -> ApiResult {
    let request = PageRequest {
        after: page.after.as_deref(),
        limit: page.limit(),
    };
    let search = build_search(&route.site, route.shipment.as_deref(), request)?;
    let reader = read.open_view(&state).await?;
    Lengths::from(&reader).respond(read_page(&state.node, &reader, search).await?)
}

/// Lists the parts that have the same goods as a concurrent one, until a clerk says whether they repeat it.
#[utoipa::path(get, path = "/v1/equal-parts", params(EqualPartFilter, ReadQuery, PageQuery),
    responses((status = 200, description = "One page", body = inline(List<query::EqualPartItem>))))]
pub async fn list_equal_parts(
    State(state): State<ApiState>,
    parameters: Parameters<EqualPartFilter>,
) -> ApiResult {
    crate::ledger::respond_with_page(&state, parameters, true, |rows, filter, request| {
        query::list_equal_parts(
            rows,
            filter.site.as_deref().map(clean_name).as_deref(),
            request,
        )
    })
    .await
}

/// Returns the printable record of a shipment, with its dates, its receivers and its differences.
#[utoipa::path(get, path = "/v1/delivery-note", params(DeliveryNoteQuery, ReadQuery),
    responses((status = 200, description = "The record", body = inline(WithLengths<DeliveryNote>))))]
pub async fn get_delivery_note(
    State(state): State<ApiState>,
    Parameters { read, route, .. }: Parameters<DeliveryNoteQuery>,
) -> ApiResult {
    let request = PageRequest {
        after: None,
        limit: MAX_PRINTED_ROUTE_COUNT,
    };
    let search = build_search(&route.site, Some(&route.shipment), request)?;
    let reader = read.open_view(&state).await?;
    let deliveries = read_page(&state.node, &reader, search).await?.items;
    if deliveries.is_empty() {
        let message = format!(
            "no shipment named {:?} has left or reached the site {:?}",
            route.shipment, route.site
        );
        return Err(ApiError::new(StatusCode::NOT_FOUND, "not_found", message)
            .with_lengths((&reader).into()));
    }
    respond_from_view(reader, Cost::Heavy, move |rows| {
        let html =
            waybill::render_delivery_note(rows, &deliveries).map_err(convert_document_error)?;
        Ok(DeliveryNote { html })
    })
    .await
}

/// Returns the operation that closes a shipment as short, and the devices that may have unseen parts. Nothing is saved.
///
/// The body is the name of an open shipment, or the text of its QR codes.
#[utoipa::path(post, path = "/v1/drafts/closure", request_body(content_type = "application/octet-stream"),
    responses((status = 200, description = "The draft", body = inline(WithLengths<Closure>))))]
pub async fn draft_closure(
    State(state): State<ApiState>,
    parameters: ApiResult<Parameters>,
    body: Body,
) -> ApiResult {
    let bytes = state.bodies.read_body(body, MAX_JSON_BYTES).await?;
    let reader = parameters?.read.open_view(&state).await?;
    let (mut fleet, own_key) = (state.node.list_fleet().await?, state.node.public_key());
    respond_from_view(reader, Cost::Heavy, move |rows| {
        let draft = waybill::draft_closure(rows, &String::from_utf8_lossy(&bytes))
            .map_err(convert_document_error)?;
        fleet.retain(|state| state.member.key != own_key);
        let mut writers = select_site_writers(
            rows,
            &fleet,
            draft.operation["to"].as_str().unwrap_or_default(),
        )?;
        writers.retain(|state| {
            !state.is_connected || state.merge.is_active() || state.missing_count > 0
        });
        let unsynchronized_writers = writers.into_iter().map(FleetItem::from).collect();
        Ok(Closure {
            draft,
            unsynchronized_writers,
        })
    })
    .await
}

/// Returns the writers that have `site` as their `--site` or are limited to it. Without any, it returns the unlimited devices.
fn select_site_writers<'a>(
    rows: &ViewReader,
    fleet: &'a [FleetMember],
    site: &str,
) -> ApiResult<Vec<&'a FleetMember>> {
    let (mut site_writers, mut unlimited_devices) = (Vec::new(), Vec::new());
    for state in fleet
        .iter()
        .filter(|state| state.member.roles.contains(Role::Writer))
    {
        // No limit has the empty name.
        let is_unlimited = query::is_site_allowed(rows, &state.member, "")?;
        if state.profile.site.as_deref() == Some(site)
            || (!is_unlimited && query::is_site_allowed(rows, &state.member, site)?)
        {
            site_writers.push(state);
        } else if is_unlimited && !state.member.roles.contains(Role::Confirmer) {
            unlimited_devices.push(state);
        }
    }
    Ok(if site_writers.is_empty() {
        unlimited_devices
    } else {
        site_writers
    })
}
