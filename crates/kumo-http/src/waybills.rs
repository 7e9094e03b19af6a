//! Shipment codes, printed waybills, and drafts of their receipts.

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use axum::response::IntoResponse;
use kumo_documents::spreadsheet::FileOptions;
use kumo_documents::waybill::{self, DispatchDraft, MAX_PIXEL_COUNT, ReceiptDraft, Waybill};
use kumo_view::ViewReader;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::error::ApiResult;
use crate::imports::convert_document_error;
use crate::limits::MAX_JSON_BYTES;
use crate::read::{Cost, WithLengths, respond_from_view};
use crate::request::{Parameters, ReadQuery};
use crate::state::ApiState;

/// A name for one shipment.
#[derive(Serialize, ToSchema)]
pub struct ShipmentCode {
    /// The `shipment` of a dispatch, or the `handoff` of an offer.
    shipment: String,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct WaybillQuery {
    /// The name of an open shipment.
    shipment: String,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct PhotoQuery {
    /// The number of pixels in a row.
    width: usize,
}

/// The QR codes in a photograph.
#[derive(Serialize, ToSchema)]
pub struct ScannedCodes {
    /// The text of each readable one.
    codes: Vec<String>,
}

/// Generates a unique shipment name with check digits. Nothing is saved.
#[utoipa::path(post, path = "/v1/shipment-codes", responses((status = 200, description = "The code", body = ShipmentCode)))]
pub async fn generate_shipment_code(
    State(state): State<ApiState>,
    Parameters { read, .. }: Parameters,
) -> ApiResult {
    let shipment = generate_code(&state, &read.open_view(&state).await?);
    Ok(Json(ShipmentCode { shipment }).into_response())
}

pub fn generate_code(state: &ApiState, reader: &ViewReader) -> String {
    let periods = reader
        .chain()
        .get_periods_at(reader.chain().checkpoint_count());
    state.shipment_codes.generate_code(periods.current())
}

/// Returns a new shipment code, and the lines in a CSV file or an .xlsx workbook. Nothing is saved.
#[utoipa::path(post, path = "/v1/drafts/dispatch", params(FileOptions), request_body(content_type = "application/octet-stream"),
    responses((status = 200, description = "The draft", body = inline(WithLengths<DispatchDraft>))))]
pub async fn draft_dispatch(
    State(state): State<ApiState>,
    parameters: ApiResult<Parameters<FileOptions>>,
    body: Body,
) -> ApiResult {
    let bytes = state.bodies.read_body(body, MAX_JSON_BYTES).await?;
    let Parameters {
        read,
        route: options,
        ..
    } = parameters?;
    let reader = read.open_view(&state).await?;
    let permit = state.acquire_file_permit().await;
    respond_from_view(reader, Cost::Heavy, move |reader| {
        let _permit = permit;
        waybill::draft_dispatch(reader, &bytes, &options, generate_code(&state, reader))
            .map_err(convert_document_error)
    })
    .await
}

/// Returns the waybill of an open shipment, with its content in QR codes.
#[utoipa::path(get, path = "/v1/waybill", params(WaybillQuery, ReadQuery),
    responses((status = 200, description = "The waybill", body = inline(WithLengths<Waybill>))))]
pub async fn get_waybill(
    State(state): State<ApiState>,
    Parameters { read, route, .. }: Parameters<WaybillQuery>,
) -> ApiResult {
    respond_from_view(read.open_view(&state).await?, Cost::Heavy, move |rows| {
        waybill::build_waybill(rows, &route.shipment).map_err(convert_document_error)
    })
    .await
}

/// Returns the operation that receives a waybill. Nothing is saved.
///
/// The body is the text of its QR codes, or the name of a shipment that this node knows.
#[utoipa::path(post, path = "/v1/drafts/receipt", request_body(content_type = "application/octet-stream"),
    responses((status = 200, description = "The draft", body = inline(WithLengths<ReceiptDraft>))))]
pub async fn draft_receipt(
    State(state): State<ApiState>,
    parameters: ApiResult<Parameters>,
    body: Body,
) -> ApiResult {
    let bytes = state.bodies.read_body(body, MAX_JSON_BYTES).await?;
    respond_from_view(
        parameters?.read.open_view(&state).await?,
        Cost::Heavy,
        move |rows| {
            waybill::draft_receipt(rows, &String::from_utf8_lossy(&bytes))
                .map_err(convert_document_error)
        },
    )
    .await
}

/// Reads the QR codes in a photograph. The body has one byte of brightness per pixel, row by row.
#[utoipa::path(post, path = "/v1/drafts/qr-codes", params(PhotoQuery), request_body(content_type = "application/octet-stream"),
    responses((status = 200, description = "The codes", body = ScannedCodes)))]
pub async fn read_qr_codes(
    State(state): State<ApiState>,
    parameters: ApiResult<Parameters<PhotoQuery>>,
    body: Body,
) -> ApiResult {
    let pixels = state.bodies.read_body(body, MAX_PIXEL_COUNT).await?;
    let width = parameters?.route.width;
    let codes = Cost::Heavy
        .run(move || waybill::read_qr_codes(&pixels, width).map_err(convert_document_error))
        .await?;
    Ok(Json(ScannedCodes { codes }).into_response())
}
