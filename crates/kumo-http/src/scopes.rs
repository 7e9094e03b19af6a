//! Limits a request to the scope of its token.

use axum::extract::Request;
use axum::http::StatusCode;
use kumo_node::{Node, RequestError};
use kumo_view::{ViewKind, Writer};
use serde::Deserialize;
use serde_json::value::RawValue;

use crate::DRAFTS_PATH;
use crate::accounts::{Account, Scope};
use crate::error::{ApiError, ApiResult};
use crate::limits::MAX_NDJSON_BYTES;
use crate::names::resolve_operation_names;
use crate::state::ApiState;
use crate::work::Cost;

/// The types of the operations that only an admin writes start with these.
const POLICY_PREFIXES: [&str; 6] = [
    "item.",
    "site.",
    "lot.hold",
    "lot.release",
    "member.",
    "escrow.",
];

/// The fields of an operation, or of a group's action, that a clerk's scope restricts.
#[derive(Deserialize)]
struct Attribution {
    #[serde(default, rename = "type")]
    operation_type: String,
    operator: Option<String>,
    #[serde(default)]
    operations: Vec<Attribution>,
}

/// Why a clerk's operations need a role of this node. The route refuses them unless their key is saved already, since
/// the first attempt has changed the view that decides this.
#[derive(Clone)]
pub struct RoleRefusal(String);

impl From<RoleRefusal> for ApiError {
    fn from(refusal: RoleRefusal) -> Self {
        create_scope_error(refusal.0)
    }
}

fn create_scope_error(message: impl ToString) -> ApiError {
    ApiError::new(StatusCode::FORBIDDEN, "forbidden", message)
}

/// Returns `request` with `account` as an extension, if that may send it.
pub async fn check_scope(
    state: &ApiState,
    account: Account,
    mut request: Request,
) -> ApiResult<Request> {
    let path = request.uri().path();
    let is_read = request.method().is_safe()
        || path.starts_with(DRAFTS_PATH)
        || path.starts_with("/v1/views");
    match (account.scope, path) {
        _ if is_read => {}
        (Scope::Owner, _) | (Scope::Shared | Scope::Clerk | Scope::Supervisor, "/v1/session") => {}
        (
            Scope::Clerk | Scope::Supervisor,
            "/v1/idempotency-keys" | "/v1/shipment-codes" | "/v1/sync",
        ) => {}
        (Scope::Clerk | Scope::Supervisor, _)
            if path == "/v1/operations" || path.starts_with("/v1/conflict-groups/") =>
        {
            let (parts, body) = request.into_parts();
            let (bytes, clerk) = (
                state.bodies.read_body(body, MAX_NDJSON_BYTES).await?,
                account.name.clone(),
            );
            let node = state.node.clone();
            let (bytes, refusal) = Cost::Write
                .run(move || {
                    check_attribution(&bytes, &clerk, &node).map(|refusal| (bytes, refusal))
                })
                .await?;
            request = Request::from_parts(parts, bytes.into());
            if let Some(refusal) = refusal {
                request.extensions_mut().insert(refusal);
            }
        }
        (Scope::Read, _) => return Err(create_scope_error("the token is read-only")),
        (Scope::Shared, _) => {
            return Err(create_scope_error(
                "the token is read-only until a clerk signs in",
            ));
        }
        (Scope::Clerk | Scope::Supervisor, _) => {
            return Err(create_scope_error(format!(
                "route {path} needs the token in the file api-token"
            )));
        }
    }
    request.extensions_mut().insert(account);
    Ok(request)
}

/// Each entry must name `clerk` and no other operator, and need no role but that of a writer.
fn check_attribution(body: &[u8], clerk: &str, node: &Node) -> ApiResult<Option<RoleRefusal>> {
    let body = body
        .strip_prefix("\u{feff}".as_bytes())
        .unwrap_or(body)
        .trim_ascii();
    let entries = serde_json::Deserializer::from_slice(if body.is_empty() { b"{}" } else { body });
    let convert_error = |error| ApiError::bad_request(format!("invalid body: {error}"));
    let mut operations = Vec::new();
    for json in entries.into_iter::<&RawValue>() {
        let json = json.map_err(convert_error)?.get();
        let entry: Attribution = serde_json::from_str(json).map_err(convert_error)?;
        // The route reports an invalid operation.
        if let Ok(mut operation) = kumo_ledger::parse_operation(json.as_bytes())
            && resolve_operation_names(node, &mut operation).is_ok()
        {
            operations.push(operation);
        }
        let mut inner_operators = entry
            .operations
            .iter()
            .filter_map(|operation| operation.operator.as_deref());
        if entry.operator.as_deref() != Some(clerk) || inner_operators.any(|name| name != clerk) {
            return Err(create_scope_error(format!(
                "field `operator` must be {clerk:?}, the clerk who is signed in"
            )));
        }
        let mut types = entry
            .operations
            .iter()
            .chain([&entry])
            .map(|operation| &operation.operation_type);
        if let Some(name) = types.find(|name| {
            POLICY_PREFIXES
                .iter()
                .any(|prefix| name.starts_with(prefix))
        }) {
            return Err(create_scope_error(format!(
                "`{name}` needs the token in the file api-token of an admin's node"
            )));
        }
    }
    check_roles(&operations, node)
}

fn check_roles(operations: &[Vec<u8>], node: &Node) -> ApiResult<Option<RoleRefusal>> {
    let reader = node
        .read_stored_view(ViewKind::Latest)
        .ok_or(RequestError::CatchingUp)?;
    let writer = Writer::from_chain(
        reader.chain(),
        node.public_key(),
        reader.chain().checkpoint_count(),
    );
    if !(writer.is_admin || writer.is_confirmer) || kumo_ledger::has_earlier_rules(&reader) {
        return Ok(None);
    }
    let refusal = kumo_ledger::find_privileged_operation(&reader, &writer, operations)?;
    Ok(refusal.map(|refusal| {
        RoleRefusal(format!(
            "{}; a clerk does not have this node's roles",
            refusal.message
        ))
    }))
}
