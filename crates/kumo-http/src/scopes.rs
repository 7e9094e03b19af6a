//! Limits a request to the scope of its token.

use axum::extract::Request;
use axum::http::StatusCode;
use serde::Deserialize;

use crate::DRAFTS_PATH;
use crate::accounts::{Account, Scope};
use crate::error::{ApiError, ApiResult};
use crate::limits::MAX_NDJSON_BYTES;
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
        (Scope::Owner, _) | (Scope::Shared | Scope::Clerk, "/v1/session") => {}
        (Scope::Clerk, "/v1/idempotency-keys" | "/v1/shipment-codes") => {}
        (Scope::Clerk, _)
            if path == "/v1/operations" || path.starts_with("/v1/conflict-groups/") =>
        {
            let (parts, body) = request.into_parts();
            let (bytes, clerk) = (
                state.bodies.read_body(body, MAX_NDJSON_BYTES).await?,
                account.name.clone(),
            );
            let bytes = Cost::Write
                .run(move || check_attribution(&bytes, &clerk).map(|()| bytes))
                .await?;
            request = Request::from_parts(parts, bytes.into());
        }
        (Scope::Read, _) => return Err(create_scope_error("the token is read-only")),
        (Scope::Shared, _) => {
            return Err(create_scope_error(
                "the token is read-only until a clerk signs in",
            ));
        }
        (Scope::Clerk, _) => {
            return Err(create_scope_error(format!(
                "route {path} needs the token in the file api-token"
            )));
        }
    }
    request.extensions_mut().insert(account);
    Ok(request)
}

/// A batch's operations may name other operators, as those of an amendment do. The entry names the clerk.
fn check_attribution(body: &[u8], clerk: &str) -> ApiResult<()> {
    let body = body
        .strip_prefix("\u{feff}".as_bytes())
        .unwrap_or(body)
        .trim_ascii();
    let entries = serde_json::Deserializer::from_slice(if body.is_empty() { b"{}" } else { body });
    for entry in entries.into_iter::<Attribution>() {
        let entry =
            entry.map_err(|error| ApiError::bad_request(format!("invalid body: {error}")))?;
        if entry.operator.as_deref() != Some(clerk) {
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
    Ok(())
}
