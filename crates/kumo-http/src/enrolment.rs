//! Enrols many devices from a spreadsheet, with one printed sheet of invitations.

use std::collections::BTreeSet;

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use kumo_documents::enrolment::{
    self, EnrolmentDraft, MAX_DEVICE_COUNT, NewDevice, PrintedInvitation,
};
use kumo_documents::spreadsheet::FileOptions;
use kumo_view::ViewKind;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::error::{ApiError, ApiResult};
use crate::imports::convert_document_error;
use crate::invitations::{InvitationItem, InvitationRequest, create_invitation};
use crate::limits::MAX_JSON_BYTES;
use crate::read::{Cost, WithLengths, respond_from_view};
use crate::request::{Parameters, parse_json};
use crate::state::ApiState;

/// The invitations of one sheet.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SheetRequest {
    /// Up to 500 devices with different names.
    devices: Vec<NewDevice>,
    /// How long the tokens are valid, up to 30 days.
    lifetime_seconds: u64,
}

/// New invitations.
#[derive(Serialize, ToSchema)]
pub struct InvitationSheet {
    /// One for each device, without its `qr_code_svg`.
    items: Vec<InvitationItem>,
    /// A page for printing, with their QR codes.
    html: String,
}

/// Returns the new sites and devices in a CSV file or an .xlsx workbook. Nothing is saved.
#[utoipa::path(post, path = "/v1/drafts/enrolment", params(FileOptions), request_body(content_type = "application/octet-stream"),
    responses((status = 200, description = "The draft", body = inline(WithLengths<EnrolmentDraft>))))]
pub async fn draft_enrolment(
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
        enrolment::draft_enrolment(reader, &bytes, &options).map_err(convert_document_error)
    })
    .await
}

/// Creates an invitation for each device, limited to its sites, and a printable sheet of them. This node must be an admin.
#[utoipa::path(post, path = "/v1/invitation-sheets", request_body = SheetRequest,
    responses((status = 200, description = "The invitations", body = InvitationSheet)))]
pub async fn post_invitation_sheet(
    State(state): State<ApiState>,
    _parameters: Parameters,
    body: Body,
) -> ApiResult<Json<InvitationSheet>> {
    let SheetRequest {
        devices,
        lifetime_seconds,
    } = parse_json(&state.bodies.read_body(body, MAX_JSON_BYTES).await?)?;
    let names = BTreeSet::from_iter(devices.iter().map(|device| &device.name));
    if !(1..=MAX_DEVICE_COUNT).contains(&devices.len()) || names.len() < devices.len() {
        return Err(ApiError::bad_request(format!(
            "`devices` has {} items with {} names; expected 1 to {MAX_DEVICE_COUNT} with different names",
            devices.len(),
            names.len()
        )));
    }
    let build_sheet = move || {
        let mut items = Vec::new();
        for device in &devices {
            let device_site = (device.sites.first()).ok_or_else(|| {
                ApiError::bad_request(format!("the device {:?} has no `sites`", device.name))
            })?;
            let request = InvitationRequest {
                name: device.name.clone(),
                roles: vec![device.role],
                sites: Some(device.sites.clone()),
                device_site: Some(device_site.clone()),
                lifetime_seconds,
            };
            items.push(create_invitation(&state.node, request)?);
        }
        let invitations = devices
            .iter()
            .zip(&items)
            .map(|(device, item)| PrintedInvitation {
                device,
                token: &item.token,
                link: &item.link,
                expires_at: jiff::Timestamp::from_millisecond(item.expires_at_ms)
                    .unwrap_or(jiff::Timestamp::MAX),
            });
        let reader = state.node.read_view(ViewKind::Latest)?;
        let html = enrolment::render_invitation_sheet(&reader, &Vec::from_iter(invitations))
            .map_err(convert_document_error)?;
        Ok(Json(InvitationSheet { items, html }))
    };
    Cost::Heavy.run(build_sheet).await
}
