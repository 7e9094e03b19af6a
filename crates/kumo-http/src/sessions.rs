//! The routes for named tokens, clerks and their sessions.

use axum::body::Body;
use axum::extract::State;
use axum::http::StatusCode;
use axum::response::IntoResponse;
use axum::{Extension, Json};
use kumo_documents::{APPROVAL_SEPARATOR, normalize_name};
use kumo_ledger::MAX_NAME_BYTES;
use kumo_platform::read_boot_clock;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::accounts::{Account, Credential, PinHash, Scope, generate_token};
use crate::error::{ApiError, ApiResult};
use crate::lengths::Lengths;
use crate::read::{Cost, WithLengths};
use crate::request::{Parameters, PathParameter, parse_json};
use crate::state::ApiState;

pub const MAX_BODY_BYTES: usize = 4096;
const PIN_LENGTHS: std::ops::RangeInclusive<usize> = 4..=32;

/// The accounts of a node.
#[derive(Serialize, ToSchema)]
pub struct AccountList {
    /// By name. Only the owner sees the tokens.
    items: Vec<Account>,
    /// It is always null.
    next: Option<String>,
    /// The account of the request's token.
    current: Account,
    /// The units that each clerk may write off within 24 hours without a supervisor.
    write_off_limit: u64,
    /// For the owner, a token with its rights that is valid until the next `shared` token is added.
    #[serde(skip_serializing_if = "Option::is_none")]
    link_token: Option<String>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AccountRequest {
    name: String,
    scope: Scope,
    /// 4 to 32 digits. Exactly the scopes `clerk` and `supervisor` have one.
    pin: Option<String>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SessionRequest {
    /// The clerk.
    name: String,
    pin: String,
}

/// The result of a change to an account or a session.
#[derive(Serialize, ToSchema)]
pub struct AccountToken {
    name: String,
    /// The new bearer token, if there is one. The node stores only its hash.
    token: Option<String>,
}

/// Lists this node's named tokens and clerks.
#[utoipa::path(get, path = "/v1/accounts", responses((status = 200, description = "The accounts", body = inline(WithLengths<AccountList>))))]
pub async fn list_accounts(
    State(state): State<ApiState>,
    Extension(current): Extension<Account>,
    _: Parameters,
) -> ApiResult {
    let mut items = state.accounts.lock().list_accounts();
    items.retain(|account| current.scope == Scope::Owner || account.scope.has_pin());
    let write_off_limit = state.accounts.lock().get_write_off_limit();
    let reader = state.node.read_stored_view(kumo_view::ViewKind::Latest);
    reader
        .as_ref()
        .map(Lengths::from)
        .unwrap_or_default()
        .respond(AccountList {
            items,
            next: None,
            link_token: (current.scope == Scope::Owner).then(|| state.derive_link_token()),
            current,
            write_off_limit,
        })
}

/// Adds a named token, a clerk or a supervisor to this node, or replaces its token, PIN or scope.
#[utoipa::path(post, path = "/v1/accounts", request_body = AccountRequest, responses((status = 200, description = "The account", body = AccountToken)))]
pub async fn add_account(State(state): State<ApiState>, body: Body) -> ApiResult {
    let AccountRequest { name, scope, pin } =
        parse_json(&state.bodies.read_body(body, MAX_BODY_BYTES).await?)?;
    let name = normalize_name(&name);
    if !(1..=MAX_NAME_BYTES).contains(&name.len()) {
        return Err(ApiError::bad_request(format!(
            "field `name` has {} bytes; expected 1 to {MAX_NAME_BYTES}",
            name.len()
        )));
    }
    let accounts = state.accounts.lock().list_accounts();
    if (accounts.iter())
        .any(|account| account.name == name && account.scope.has_pin() != scope.has_pin())
    {
        let message = format!(
            "{name:?} is the name of another kind of account; remove that first, or choose another name"
        );
        return Err(ApiError::new(
            StatusCode::CONFLICT,
            "already_exists",
            message,
        ));
    }
    crate::names::check_removable_name(&name)?;
    if scope.has_pin() && name.contains(APPROVAL_SEPARATOR.trim_end()) {
        return Err(ApiError::bad_request(format!(
            "field `name` contains {APPROVAL_SEPARATOR:?}, which marks an approval in history"
        )));
    }
    let is_valid = |pin: &str| {
        PIN_LENGTHS.contains(&pin.len()) && pin.bytes().all(|byte| byte.is_ascii_digit())
    };
    Cost::Write
        .run(move || {
            let (token, hash) = generate_token();
            let (credential, token) = match (scope, pin) {
                (Scope::Read | Scope::Shared, None) => {
                    (Credential::Token { scope, hash }, Some(token))
                }
                (Scope::Clerk, Some(pin)) if is_valid(&pin) => {
                    (Credential::Pin(PinHash::new(&pin)), None)
                }
                (Scope::Supervisor, Some(pin)) if is_valid(&pin) => (Credential::Supervisor(PinHash::new(&pin)), None),
                (Scope::Clerk | Scope::Supervisor, _) => {
                    return Err(ApiError::bad_request(format!(
                        "a clerk's `pin` must have {} to {} digits",
                        PIN_LENGTHS.start(),
                        PIN_LENGTHS.end()
                    )));
                }
                _ => {
                    return Err(ApiError::bad_request(
                        "field `scope` must be `clerk` or `supervisor` with a `pin`, or else `read` or `shared`",
                    ));
                }
            };
            store_credential(&state, &name, Some(credential))?;
            Ok(Json(AccountToken { name, token }).into_response())
        })
        .await
}

/// Removes a named token or a clerk, with its sessions.
#[utoipa::path(delete, path = "/v1/accounts/{name}", params(("name" = String, Path)), responses((status = 200, description = "The account", body = AccountToken)))]
pub async fn remove_account(
    State(state): State<ApiState>,
    PathParameter(name): PathParameter,
) -> ApiResult {
    Cost::Write
        .run(
            move || match store_credential(&state, &normalize_name(&name), None)? {
                true => Ok(Json(AccountToken { name, token: None }).into_response()),
                false => Err(ApiError::not_found(format!(
                    "this node has no account named {name:?}"
                ))),
            },
        )
        .await
}

fn store_credential(
    state: &ApiState,
    name: &str,
    credential: Option<Credential>,
) -> ApiResult<bool> {
    state
        .accounts
        .lock()
        .set_credential(name, credential)
        .map_err(|error| ApiError::internal(format!("{error:#}")))
}

/// Signs a clerk or a supervisor in. The token is valid for 12 hours, or until the node restarts.
#[utoipa::path(post, path = "/v1/session", request_body = SessionRequest, responses((status = 200, description = "The session", body = AccountToken)))]
pub async fn open_session(State(state): State<ApiState>, body: Body) -> ApiResult {
    let SessionRequest { name, pin } =
        parse_json(&state.bodies.read_body(body, MAX_BODY_BYTES).await?)?;
    let name = normalize_name(&name);
    let hash = verify_pin(&state, &name, pin).await?;
    let token = (state.accounts.lock()).open_session(&name, hash, read_boot_clock());
    let token = Some(token.ok_or_else(|| create_pin_error(&name))?);
    Ok(Json(AccountToken { name, token }).into_response())
}

fn create_pin_error(name: &str) -> ApiError {
    ApiError::new(
        StatusCode::FORBIDDEN,
        "wrong_pin",
        format!("this node has no clerk or supervisor {name:?} with that PIN"),
    )
}

/// Returns the hash of the account `name` if it has `pin`. A wrong one counts towards its lockout.
pub async fn verify_pin(state: &ApiState, name: &str, pin: String) -> ApiResult<PinHash> {
    let (accounts_state, clerk) = (state.clone(), name.to_owned());
    let hash = Cost::Write
        .run(move || {
            Ok(accounts_state
                .accounts
                .lock()
                .start_attempt(&clerk, read_boot_clock()))
        })
        .await?
        .map_err(|lockout| {
            let message = format!(
                "{name:?} had too many wrong PINs; retry in {} s, or have the PIN replaced",
                lockout.as_secs() + 1
            );
            ApiError::new(StatusCode::TOO_MANY_REQUESTS, "locked_out", message)
                .with_retry_delay(lockout.as_secs() + 1)
        })?;
    let (state, clerk) = (state.clone(), name.to_owned());
    let is_valid = move |hash: &PinHash| {
        hash.matches(&pin) && state.accounts.lock().finish_attempt(&clerk, hash)
    };
    let hash = Cost::Heavy.run(move || Ok(hash.filter(is_valid))).await?;
    hash.ok_or_else(|| create_pin_error(name))
}

/// Ends the sessions of the request's clerk on this node.
#[utoipa::path(delete, path = "/v1/session", responses((status = 200, description = "The clerk", body = AccountToken)))]
pub async fn close_sessions(
    State(state): State<ApiState>,
    Extension(Account { name, .. }): Extension<Account>,
) -> ApiResult {
    state.accounts.lock().close_sessions(&name);
    Ok(Json(AccountToken { name, token: None }).into_response())
}
