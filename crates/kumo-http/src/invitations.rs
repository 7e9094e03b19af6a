//! Invitations.

use std::time::Duration;

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use kumo_chain::Role;
use kumo_ledger::rows::{SiteLimit, SiteLimits, Table};
use kumo_node::{InvitationError, MAX_SITE_BYTES, Node, RequestError};
use kumo_view::{Refusal, Rows, ViewKind, Writer};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::error::{ApiError, ApiResult};
use super::limits::MAX_JSON_BYTES;
use super::names::resolve_member_name;
use super::request::{Parameters, parse_json};
use super::state::ApiState;
use super::work::Cost;

/// The terms of a new invitation.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct InvitationRequest {
    /// The new member's name, which no current member may have.
    pub(crate) name: String,
    /// Any of `admin`, `writer` and `reader`.
    #[schema(value_type = Vec<String>, min_items = 1)]
    pub(crate) roles: Vec<Role>,
    /// The sites whose stock the member may change. The node saves a `member.set_sites` with the enrolment.
    pub(crate) sites: Option<Vec<String>>,
    /// The site of the new device's LAN, which `link` proposes to the Android app. At most 128 bytes.
    pub(crate) device_site: Option<String>,
    /// How long the token is valid, up to 30 days.
    pub(crate) lifetime_seconds: u64,
}

/// A new invitation.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct InvitationItem {
    /// The secret for `kumo join`.
    pub token: String,
    /// The token as a link that opens the Android app.
    #[serde(default)]
    pub link: String,
    /// An SVG document with the QR code of `link`, unless that is too long for one.
    pub qr_code_svg: Option<String>,
    /// The new member's name.
    pub name: String,
    /// When the token expires, by this node's clock, in milliseconds since 1970.
    pub expires_at_ms: i64,
    /// The addresses at which the new device looks for this node.
    pub addresses: Vec<String>,
}

/// Creates an expiring, single-use token with which a new device enrols itself.
///
/// This node must be an admin. When the token is used, it must be running and reach a majority of confirmers.
#[utoipa::path(post, path = "/v1/invitations", request_body = InvitationRequest,
    responses((status = 200, description = "The invitation", body = InvitationItem)))]
pub async fn post_invitation(
    State(state): State<ApiState>,
    _parameters: Parameters,
    body: Body,
) -> ApiResult<Json<InvitationItem>> {
    let request: InvitationRequest =
        parse_json(&state.bodies.read_body(body, MAX_JSON_BYTES).await?)?;
    let create_item = move || {
        let mut item = create_invitation(&state.node, request)?;
        item.qr_code_svg = kumo_documents::waybill::render_qr_svg(&item.link).ok();
        Ok(Json(item))
    };
    Cost::Write.run(create_item).await
}

/// Returns the invitation without its QR code. It blocks.
pub(crate) fn create_invitation(
    node: &Node,
    request: InvitationRequest,
) -> ApiResult<InvitationItem> {
    let name = resolve_member_name(node, &request.name);
    crate::names::check_removable_name(&name)?;
    let device_site = request.device_site.unwrap_or_default();
    if device_site.len() > MAX_SITE_BYTES {
        return Err(ApiError::bad_request(format!(
            "device_site has {} bytes; expected at most {MAX_SITE_BYTES}",
            device_site.len()
        )));
    }
    let roles = request.roles.into_iter().collect();
    let lifetime = Duration::from_secs(request.lifetime_seconds);
    let operations = Vec::from_iter(build_limit(node, &name, request.sites)?);
    match node.create_invitation_with(&name, roles, lifetime, operations) {
        Ok(invitation) => {
            let site = String::from_iter(form_urlencoded::byte_serialize(device_site.as_bytes()));
            let link = format!("kumo://join?site={site}&token={invitation}");
            Ok(InvitationItem {
                qr_code_svg: None,
                link,
                token: invitation.to_string(),
                name,
                expires_at_ms: invitation.expires_at_ms(),
                addresses: invitation
                    .addresses()
                    .iter()
                    .map(ToString::to_string)
                    .collect(),
            })
        }
        Err(InvitationError::Node(error)) => Err(error.into()),
        Err(error) => Err(ApiError::bad_request(error)),
    }
}

/// Returns the `member.set_sites` that gives the member `name` exactly `sites`, and not those of a removed namesake.
fn build_limit(node: &Node, name: &str, sites: Option<Vec<String>>) -> ApiResult<Option<Vec<u8>>> {
    let reader = node.read_view(ViewKind::Latest)?;
    let (chain, mut json) = (
        reader.chain(),
        serde_json::json!({"type": "member.set_sites", "member": name}),
    );
    let writer = Writer::from_chain(chain, node.public_key(), chain.checkpoint_count());
    let has_inherited_limit = chain.membership().count_keys_named(name) > 0
        && !kumo_ledger::has_earlier_rules(&reader)
        && SiteLimits((reader.get(&Table::MemberSites.encode_key(&[name.as_bytes()]))?).as_deref())
            .find_limit(SiteLimit::ANY_KEY)
            .sites
            .is_some();
    match sites {
        // The invitation itself is refused.
        _ if !writer.is_admin => return Ok(None),
        Some(sites) => json["sites"] = sites.into(),
        None if has_inherited_limit => {}
        None => return Ok(None),
    }
    if writer.is_revoked {
        return Err(RequestError::NotWriter.into());
    }
    let mut operation = kumo_ledger::parse_operation(json.to_string().as_bytes())?;
    super::operations::adapt_to_view(node, &mut operation)?;
    match kumo_ledger::precheck_policy(&reader, &writer, &operation)? {
        Some(Refusal { reason, message }) => Err(RequestError::Rejected {
            index: 0,
            reason,
            message: Some(message),
        }
        .into()),
        None => Ok(Some(operation)),
    }
}
