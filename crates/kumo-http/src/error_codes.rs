//! The status and code of each error that the node can return.

use axum::http::StatusCode;
use kumo_chain::ChangeError;
use kumo_ledger::ParseError;
use kumo_ledger::query::QueryError;
use kumo_node::{BundleError, NodeError, ReceiptError, RequestError};
use kumo_store::StoreError;
use kumo_view::ViewError;

use super::error::ApiError;

/// Whether `error` answers a write without operations, which has looked up its idempotency key and found no entry.
pub fn is_unsaved_key(error: &NodeError) -> bool {
    match error {
        NodeError::Request(RequestError::EarlierAttemptPossible(cause)) => {
            matches!(**cause, RequestError::ItemCount(0))
        }
        error => matches!(error, NodeError::Request(RequestError::ItemCount(0))),
    }
}

impl ApiError {
    /// Says that an earlier attempt may be saved, if `lookup`, for which [`is_unsaved_key`] holds, does.
    pub fn with_doubt_of(self, lookup: &NodeError) -> Self {
        if !lookup.is_possibly_saved() {
            return self;
        }
        let detail =
            "this node has lost data, so an earlier attempt with this idempotency key may be saved";
        self.with_detail(Some(detail.to_owned()))
            .mark_possibly_saved()
    }
}

impl From<NodeError> for ApiError {
    fn from(error: NodeError) -> Self {
        let is_possibly_saved = error.is_possibly_saved();
        match error {
            NodeError::Request(error) if is_possibly_saved => {
                Self::from(error).mark_possibly_saved()
            }
            NodeError::Request(error) => error.into(),
            NodeError::Receipt(error) => error.into(),
            NodeError::View(error) => error.into(),
            NodeError::UnmergedWrites => Self::catching_up(error),
            NodeError::HistoryMissing => Self::catching_up(error),
            NodeError::HubBusy => Self::new(StatusCode::SERVICE_UNAVAILABLE, "hub_busy", error),
            NodeError::UnknownEntry(_) => Self::not_found(error),
            NodeError::Stopped => Self::new(StatusCode::SERVICE_UNAVAILABLE, "stopping", error),
            NodeError::PossiblySaved(cause) => Self::from(*cause)
                .with_detail(Some("the write may have been saved".to_owned()))
                .mark_possibly_saved(),
            _ => Self::internal(error),
        }
    }
}

impl From<ReceiptError> for ApiError {
    fn from(error: ReceiptError) -> Self {
        match &error {
            ReceiptError::Detached { operation, .. } => {
                let detail = operation.as_ref().map(|operation| {
                    let mut json = Vec::new();
                    kumo_ledger::write_operation_json(operation, &mut json);
                    format!("its operation is {}", String::from_utf8_lossy(&json))
                });
                Self::new(StatusCode::CONFLICT, "entry_detached", error).with_detail(detail)
            }
            ReceiptError::Forked(_) => Self::new(StatusCode::CONFLICT, "log_forked", error),
            // A 4xx would tell a client that retries a write that it is not saved.
            ReceiptError::Unverified(_) | ReceiptError::OutcomePending(_) => {
                Self::catching_up(error)
            }
        }
    }
}

impl From<RequestError> for ApiError {
    fn from(error: RequestError) -> Self {
        let (status, code) = match &error {
            RequestError::CatchingUp => {
                return Self::catching_up(error);
            }
            RequestError::NotWriter => (StatusCode::FORBIDDEN, "not_writer"),
            RequestError::NotAdmin => (StatusCode::FORBIDDEN, "not_admin"),
            RequestError::Rejected {
                reason,
                message: None,
                ..
            } => {
                let message = format!(
                    "nothing was saved, because the latest view rejects the operation: {reason}"
                );
                return Self::new(StatusCode::CONFLICT, reason.name(), message);
            }
            RequestError::Rejected {
                reason,
                message: Some(message),
                ..
            } => {
                let message = format!("nothing was saved: {message}");
                return Self::new(StatusCode::CONFLICT, reason.name(), message);
            }
            RequestError::RetryUndecidable { candidates } => {
                let ranges = candidates.iter().map(|range| super::error::EntryRange {
                    log: range.log.to_string(),
                    first_index: range.indexes.start,
                    end_index: range.indexes.end,
                });
                return Self::new(StatusCode::CONFLICT, "retry_undecidable", &error)
                    .with_candidates(ranges);
            }
            RequestError::EarlierAttemptPossible(cause) => {
                let message = format!("this attempt was refused: {error}");
                return Self::from((**cause).clone()).with_message(message);
            }
            RequestError::BackupIncomplete | RequestError::LegacyRowsUncertified => {
                return Self::catching_up(error);
            }
            RequestError::IdempotencyMismatch => {
                let message = "this Idempotency-Key was used with another body, or issued for another body or member";
                return Self::new(
                    StatusCode::UNPROCESSABLE_ENTITY,
                    "idempotency_mismatch",
                    message,
                );
            }
            RequestError::EntryTooLarge { .. } | RequestError::RowsTooLarge { .. } => {
                return Self::too_large(error);
            }
            RequestError::LogNotMissing(_)
            | RequestError::UploadInterrupted { .. }
            | RequestError::CopyPossible { .. } => (StatusCode::CONFLICT, "log_not_missing"),
            RequestError::WaiverIneffective => (StatusCode::CONFLICT, "waiver_incomplete"),
            RequestError::NoQuorum => (StatusCode::SERVICE_UNAVAILABLE, "no_quorum"),
            RequestError::UnknownLog(_) => (StatusCode::SERVICE_UNAVAILABLE, "hub_unreachable"),
            RequestError::PlanExceeded { .. } => (StatusCode::CONFLICT, "plan_exceeded"),
            RequestError::NotCaughtUp { .. }
            | RequestError::HistoryNotReplicated { .. }
            | RequestError::NotConnected { .. }
            | RequestError::EarlierEntryPending(_)
            | RequestError::PromotionPending { .. } => (StatusCode::CONFLICT, "not_caught_up"),
            RequestError::PromotionAbandoned { .. } => {
                (StatusCode::CONFLICT, "promotion_abandoned")
            }
            RequestError::OldConfirmers { .. } => (StatusCode::CONFLICT, "old_hub"),
            RequestError::Superseded => (StatusCode::UNPROCESSABLE_ENTITY, "superseded"),
            RequestError::RemovedKey { .. } => (StatusCode::BAD_REQUEST, "removed_key"),
            RequestError::ConfirmerDemotion { .. } => (StatusCode::BAD_REQUEST, "demotion"),
            RequestError::Change(ChangeError::NotFound(_)) => return Self::not_found(error),
            RequestError::Change(ChangeError::LastOfRole(role)) => {
                return Self::new(StatusCode::BAD_REQUEST, format!("last_{role}"), &error);
            }
            RequestError::Change(_) | RequestError::ItemCount(_) => {
                return Self::bad_request(error);
            }
            RequestError::Storage(_) | RequestError::MirrorIncomplete => {
                (StatusCode::INSUFFICIENT_STORAGE, "storage_failed")
            }
            RequestError::HistoryMissing(_) | RequestError::UnlinkedHistory(_) => {
                return Self::pruned(error);
            }
            RequestError::InvalidRecord(_) | RequestError::DetachedEntries(_) => {
                (StatusCode::BAD_REQUEST, "invalid_bundle")
            }
            RequestError::HubNotCurrent(_) => (StatusCode::SERVICE_UNAVAILABLE, "hub_unreachable"),
            RequestError::NotConfirmer(_) | RequestError::BackupOutdated => {
                (StatusCode::FORBIDDEN, "not_confirmer")
            }
            RequestError::HubLostData(_) => (StatusCode::CONFLICT, "hub_lost_data"),
            RequestError::ImportUnfinished | RequestError::PeerImportUnfinished(_) => {
                (StatusCode::CONFLICT, "import_unfinished")
            }
            RequestError::TrustIneffective(_) | RequestError::ComparisonPending(_) => {
                (StatusCode::CONFLICT, "trust_ineffective")
            }
            RequestError::RecoveryPending => (StatusCode::SERVICE_UNAVAILABLE, "recovery_pending"),
            RequestError::Overloaded => (StatusCode::TOO_MANY_REQUESTS, "overloaded"),
        };
        Self::new(status, code, error)
    }
}

impl From<ViewError> for ApiError {
    fn from(error: ViewError) -> Self {
        match error {
            ViewError::Pruned(_) => Self::pruned(error).mark_pruned_read(),
            ViewError::Storage(error) => error.into(),
            // The view is being rebuilt.
            ViewError::Store(_) | ViewError::Decode(_) => Self::catching_up(error),
            _ => Self::internal(error),
        }
    }
}

impl From<StoreError> for ApiError {
    fn from(error: StoreError) -> Self {
        match error {
            StoreError::MissingCheckpoint { .. } => Self::pruned(error),
            // The checkpoint is being refetched.
            StoreError::Damaged { .. } => Self::catching_up(error).mark_history_damaged(),
            _ => Self::internal(error),
        }
    }
}

impl From<QueryError> for ApiError {
    fn from(error: QueryError) -> Self {
        match error {
            QueryError::InvalidCursor(_) => Self::bad_request(error),
            QueryError::View(error) => error.into(),
        }
    }
}

impl From<ParseError> for ApiError {
    fn from(error: ParseError) -> Self {
        if error.is_too_large {
            Self::too_large(error)
        } else {
            Self::bad_request(error)
        }
    }
}

impl From<BundleError> for ApiError {
    fn from(error: BundleError) -> Self {
        match error {
            BundleError::Node(error) => error.into(),
            _ => Self::new(StatusCode::BAD_REQUEST, "invalid_bundle", error),
        }
    }
}

#[cfg(test)]
mod tests {
    use axum::response::IntoResponse;
    use serde_json::{Value, json};

    use super::*;

    async fn render_error(error: NodeError) -> (StatusCode, Value) {
        let (head, body) = ApiError::from(error).into_response().into_parts();
        let bytes = axum::body::to_bytes(body, usize::MAX).await.unwrap();
        let mut body: Value = serde_json::from_slice(&bytes).unwrap();
        (head.status, body["error"].take())
    }

    #[tokio::test]
    async fn only_an_interrupted_write_has_the_field_possibly_saved() {
        let expected = json!({"code": "stopping", "message": "the node is stopping"});
        assert_eq!(
            render_error(NodeError::Stopped).await,
            (StatusCode::SERVICE_UNAVAILABLE, expected)
        );

        let expected = json!({
            "code": "stopping",
            "message": "the node is stopping; the write may have been saved",
            "possibly_saved": true,
        });
        let error = NodeError::PossiblySaved(NodeError::Stopped.into());
        assert_eq!(
            render_error(error).await,
            (StatusCode::SERVICE_UNAVAILABLE, expected)
        );
    }
}
