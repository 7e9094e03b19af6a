//! An operator's remedies beyond the fault model, on a running hub.

use std::io;

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use axum::http::StatusCode;
use futures_util::TryStreamExt;
use kumo_node::{MergeSummary, RecoveryError};
use serde::{Deserialize, Serialize};
use tokio::io::AsyncBufReadExt;
use tokio_util::io::StreamReader;
use unicode_normalization::UnicodeNormalization;
use utoipa::{IntoParams, ToSchema};

use super::error::{ApiError, ApiResult};
use super::limits::MAX_JSON_BYTES;
use super::request::{Parameters, parse_json};
use super::state::ApiState;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ConfirmationQuery {
    /// Must be `true`, because a recovery cannot be undone.
    confirm: Option<bool>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ChoiceQuery {
    /// Must be `true`, because a recovery cannot be undone.
    confirm: Option<bool>,
    /// Also confirms writes that follow checkpoints or entries which are neither merged nor in the bundle.
    allow_missing: Option<bool>,
}

impl ConfirmationQuery {
    fn check_confirmation(&self) -> ApiResult<()> {
        let message = "confirm must be true, because a recovery cannot be undone";
        (self.confirm == Some(true))
            .then_some(())
            .ok_or_else(|| ApiError::bad_request(message))
    }
}

#[derive(Serialize, ToSchema)]
pub struct ChoiceSummary {
    /// The bundle's entries that this chain lacked, and has now confirmed.
    merged_count: u64,
    /// Its entries that cannot be confirmed, such as the losing branch of a forked log.
    invalid_count: u64,
    /// Present if its unconfirmed writes were not merged, because they follow something that is missing.
    #[serde(skip_serializing_if = "Option::is_none")]
    warning: Option<String>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AdminRequest {
    /// The name of a present member.
    name: String,
}

#[derive(Serialize, ToSchema)]
pub struct ApprovalSummary {
    /// The number of further hubs that must approve, or 0 if the member is an admin.
    missing_approval_count: usize,
}

impl From<RecoveryError> for ApiError {
    fn from(error: RecoveryError) -> Self {
        match error {
            RecoveryError::Node(error) => error.into(),
            // A merge writes a copy of the bundle, and a record of its progress.
            RecoveryError::Bundle(kumo_node::BundleError::Io(cause))
                if matches!(
                    cause.kind(),
                    io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded
                ) =>
            {
                let message =
                    format!("the hub's disk has no space for a copy of the bundle: {cause}");
                Self::new(StatusCode::INSUFFICIENT_STORAGE, "storage_failed", message)
            }
            RecoveryError::Setup(_) => {
                Self::new(StatusCode::INSUFFICIENT_STORAGE, "storage_failed", error)
            }
            RecoveryError::Bundle(error) => error.into(),
            RecoveryError::SameChain => Self::new(StatusCode::CONFLICT, "same_chain", error),
            _ => Self::new(StatusCode::BAD_REQUEST, "invalid_bundle", error),
        }
    }
}

/// Keeps this hub's chain, and confirms on it the entries of another chain's bundle.
///
/// Its hubs vote again if a conflicting certificate had halted them. An empty body does only that.
/// Repeating the request is harmless.
#[utoipa::path(post, path = "/v1/recovery/choose-chain", params(ChoiceQuery),
    request_body(content_type = "application/octet-stream"),
    responses((status = 200, description = "The entries are confirmed", body = ChoiceSummary)))]
pub async fn choose_chain(
    State(state): State<ApiState>,
    parameters: Parameters<ChoiceQuery>,
    body: Body,
) -> ApiResult<Json<ChoiceSummary>> {
    let ChoiceQuery {
        confirm,
        allow_missing,
    } = parameters.route;
    let mut reader = StreamReader::new(body.into_data_stream().map_err(io::Error::other));
    let merge = async {
        ConfirmationQuery { confirm }.check_confirmation()?;
        if reader
            .fill_buf()
            .await
            .map_err(ApiError::bad_request)?
            .is_empty()
        {
            state.node.choose_chain().await?;
            return Ok((MergeSummary::default(), None));
        }
        let result = match allow_missing {
            Some(true) => state.node.merge_incomplete_chain(&mut reader).await,
            _ => state.node.merge_lost_chain(&mut reader).await,
        };
        ApiResult::Ok(match result {
            Err(error @ RecoveryError::WritesWithheld { summary, .. }) => {
                (summary, Some(error.to_string()))
            }
            result => (result?, None),
        })
    };
    let result = merge.await;
    // A client that is still sending would not see the response.
    let _ = tokio::io::copy_buf(&mut reader, &mut tokio::io::sink()).await;
    let (summary, warning) = result?;
    Ok(Json(ChoiceSummary {
        merged_count: summary.merged_count,
        invalid_count: summary.invalid_count,
        warning,
    }))
}

/// Approves a member as an admin. It takes effect once a majority of hubs has approved within an hour.
#[utoipa::path(post, path = "/v1/recovery/admin", params(ConfirmationQuery), request_body = AdminRequest,
    responses((status = 200, description = "This hub has approved", body = ApprovalSummary)))]
pub async fn approve_admin(
    State(state): State<ApiState>,
    parameters: Parameters<ConfirmationQuery>,
    body: Body,
) -> ApiResult<Json<ApprovalSummary>> {
    let AdminRequest { name } = parse_json(&state.bodies.read_body(body, MAX_JSON_BYTES).await?)?;
    parameters.route.check_confirmation()?;
    Ok(Json(ApprovalSummary {
        missing_approval_count: state
            .node
            .approve_admin(&String::from_iter(name.nfc()))
            .await?,
    }))
}
