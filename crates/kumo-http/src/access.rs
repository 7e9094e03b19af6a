//! Admission of requests: the bearer token, the web origin and the limit on concurrency.

use std::sync::Arc;
use std::time::Instant;

use axum::extract::{Request, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::middleware::Next;
use axum::response::IntoResponse;
use subtle::ConstantTimeEq;
use tokio::sync::OwnedSemaphorePermit;

use super::accounts::{Account, Scope};
use super::error::{ApiError, ApiResult};
use super::limits::MAX_CONCURRENT_REQUESTS;
use super::scopes::check_scope;
use super::server::ConnectionAuthentication;
use super::state::ApiState;

/// Passes on only requests that their token allows, and that come from no other web origin.
///
/// A browser never adds the token by itself and no response has CORS headers, so the origin check
/// is a second barrier, for a page that has obtained the token.
pub async fn admit_request(
    State(state): State<ApiState>,
    request: Request,
    next: Next,
) -> ApiResult {
    check_origin(request.headers())?;
    let account = find_account(request.headers(), &state)?;
    if let Some(connection) = request.extensions().get::<ConnectionAuthentication>() {
        connection.record_token();
    }
    let _permit = state.acquire_permit()?;
    let request = check_scope(&state, account, request).await?;
    let (start, method, uri) = (
        Instant::now(),
        request.method().clone(),
        request.uri().clone(),
    );
    let headers = request.headers().clone();
    let mut response = next.run(request).await;
    // A write has taken effect, so its receipts are never replaced by an error.
    let is_read = !crate::is_write(&method, uri.path());
    if is_read {
        // A read may have waited beyond the end of its account or session.
        find_account(&headers, &state)?;
        let refuse = |error| ([(header::CONNECTION, "close")], error).into_response();
        response = state
            .responses
            .admit_response(response)
            .await
            .unwrap_or_else(refuse);
    }
    let (status, duration) = (response.status(), start.elapsed());
    state
        .request_metrics
        .record_request(is_read, status, duration);
    tracing::debug!(%method, %uri, status = status.as_u16(), duration_us = duration.as_micros() as u64, "request answered");
    Ok(response)
}

impl ApiState {
    /// The owner's token in the links of `kumo console`, which a browser's history keeps.
    pub fn derive_link_token(&self) -> String {
        let generation = self.accounts.lock().link_generation.to_le_bytes();
        kumo_log::Hash::compute("kumo link token 1", &[&generation, self.token.as_bytes()])
            .to_string()
    }

    /// Counts a request or an event stream against the limit, until the permit is dropped.
    pub fn acquire_permit(&self) -> ApiResult<OwnedSemaphorePermit> {
        Arc::clone(&self.request_permits)
            .try_acquire_owned()
            .map_err(|_| {
                let message = format!(
                    "{MAX_CONCURRENT_REQUESTS} requests are already in progress; retry later"
                );
                ApiError::new(StatusCode::TOO_MANY_REQUESTS, "overloaded", message)
            })
    }
}

fn check_origin(headers: &HeaderMap) -> ApiResult<()> {
    let Some(origin) = headers.get(header::ORIGIN) else {
        return Ok(());
    };
    let origin = String::from_utf8_lossy(origin.as_bytes());
    let authority = origin
        .split_once("://")
        .map(|(_, authority)| authority.as_bytes());
    match (authority, headers.get(header::HOST)) {
        (Some(authority), Some(host)) if authority.eq_ignore_ascii_case(host.as_bytes()) => Ok(()),
        _ => Err(ApiError::new(
            StatusCode::FORBIDDEN,
            "forbidden_origin",
            format!("header Origin is {origin:?}; only this node's own origin may call the API"),
        )),
    }
}

pub fn find_account(headers: &HeaderMap, state: &ApiState) -> ApiResult<Account> {
    let token = (headers.get(header::AUTHORIZATION))
        .and_then(|value| value.to_str().ok()?.split_once(' '))
        .filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"))
        .map(|(_, token)| token.trim());
    let message = match token {
        Some(token)
            if (token.as_bytes().ct_eq(state.token.as_bytes())
                | token.as_bytes().ct_eq(state.derive_link_token().as_bytes()))
            .into() =>
        {
            return Ok(Account {
                name: String::new(),
                scope: Scope::Owner,
            });
        }
        Some(token) => match state
            .accounts
            .lock()
            .find_account(token, kumo_platform::read_boot_clock())
        {
            Some(account) => return Ok(account),
            None => {
                "the bearer token differs from the file api-token in the node's data directory, and belongs to no account or session"
            }
        },
        None => "header `Authorization: Bearer TOKEN` is missing",
    };
    Err(ApiError::new(
        StatusCode::UNAUTHORIZED,
        "unauthorized",
        message,
    ))
}
