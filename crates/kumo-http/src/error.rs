//! The API's error response.

use axum::Json;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use serde::Serialize;
use utoipa::ToSchema;

use super::lengths::Lengths;
use super::missing_outcomes::PrunedRead;
use super::repair_wait::DamagedHistory;

/// The cause of a failed request.
#[derive(Debug, Serialize, ToSchema)]
pub struct ErrorDetail {
    /// Stable identifier, such as `bad_request`, `catching_up` or `insufficient_stock`.
    pub code: String,
    /// Description that names the parameter and its value.
    pub message: String,
    /// Line of the NDJSON body that caused the error, from 1.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub line: Option<usize>,
    /// Present if the write may be saved despite the error. Repeat it only with the same `Idempotency-Key`.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub possibly_saved: bool,
    /// With `retry_undecidable`, the entries that may include the write's first attempt.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Vec<EntryRange>>)]
    pub candidates: Option<Box<[EntryRange]>>,
}

/// Consecutive entries of one log.
#[derive(Debug, Serialize, ToSchema)]
pub struct EntryRange {
    pub log: String,
    pub first_index: u64,
    /// The index after the last entry.
    pub end_index: u64,
}

/// The body of every response with an error status.
#[derive(Debug, Serialize, ToSchema)]
pub struct ErrorBody {
    error: ErrorDetail,
    /// The view's confirmed length, if the error is the result of reading a view.
    #[serde(skip_serializing_if = "Option::is_none")]
    confirmed_length: Option<u64>,
    /// The length of that view.
    #[serde(skip_serializing_if = "Option::is_none")]
    length: Option<u64>,
}

/// A failed request.
#[derive(Debug)]
pub struct ApiError {
    status: StatusCode,
    body: Box<ErrorBody>,
    is_history_damaged: bool,
    is_pruned_read: bool,
    retry_delay_seconds: u64,
}

/// The result of a request handler.
pub type ApiResult<T = Response> = Result<T, ApiError>;

impl ApiError {
    /// Sets the `Retry-After` of a 429 or 503.
    pub fn with_retry_delay(mut self, seconds: u64) -> Self {
        self.retry_delay_seconds = seconds;
        self
    }

    pub fn new(status: StatusCode, code: impl Into<String>, message: impl ToString) -> Self {
        let error = ErrorDetail {
            code: code.into(),
            message: message.to_string(),
            line: None,
            possibly_saved: false,
            candidates: None,
        };
        Self {
            status,
            is_history_damaged: false,
            is_pruned_read: false,
            retry_delay_seconds: 1,
            body: Box::new(ErrorBody {
                error,
                confirmed_length: None,
                length: None,
            }),
        }
    }

    pub fn bad_request(message: impl ToString) -> Self {
        Self::new(StatusCode::BAD_REQUEST, "bad_request", message)
    }

    pub fn not_found(message: impl ToString) -> Self {
        Self::new(StatusCode::NOT_FOUND, "not_found", message)
    }

    pub fn too_large(message: impl ToString) -> Self {
        Self::new(StatusCode::PAYLOAD_TOO_LARGE, "too_large", message)
    }

    pub fn pruned(message: impl ToString) -> Self {
        Self::new(StatusCode::GONE, "pruned", message)
    }

    pub fn catching_up(message: impl ToString) -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, "catching_up", message)
    }

    pub fn internal(message: impl ToString) -> Self {
        Self::new(StatusCode::INTERNAL_SERVER_ERROR, "internal", message)
    }

    /// Attributes the error to a line of the NDJSON body, if there is one.
    pub fn with_line(mut self, line: Option<usize>) -> Self {
        if let Some(line) = line {
            let detail = &mut self.body.error;
            detail.message = format!("line {line}: {}", detail.message);
            detail.line = Some(line);
        }
        self
    }

    /// Names the entries that may include the write's first attempt.
    pub fn with_candidates(mut self, candidates: impl Iterator<Item = EntryRange>) -> Self {
        self.body.error.candidates = Some(candidates.collect());
        self
    }

    /// Says that the request's write may be saved despite the error.
    pub fn mark_possibly_saved(mut self) -> Self {
        self.body.error.possibly_saved = true;
        self
    }

    /// Converts an error about the receipt of a saved write. A 4xx would tell the client that nothing is saved.
    pub fn mark_saved(mut self) -> Self {
        if self.status.is_client_error() {
            self.status = StatusCode::SERVICE_UNAVAILABLE;
        }
        self.mark_possibly_saved()
    }

    /// Says that the request may succeed once damaged history is refetched.
    pub fn mark_history_damaged(mut self) -> Self {
        self.is_history_damaged = true;
        self
    }

    /// Says that a read of the view met a missing outcome or checkpoint.
    pub fn mark_pruned_read(mut self) -> Self {
        self.is_pruned_read = true;
        self
    }

    /// Appends `detail` to the message, if there is one.
    pub fn with_detail(mut self, detail: Option<String>) -> Self {
        (self.body.error.message).extend(detail.map(|detail| format!("; {detail}")));
        self
    }

    /// Replaces the message.
    pub fn with_message(mut self, message: String) -> Self {
        self.body.error.message = message;
        self
    }

    /// Reports the lengths of the view that produced the error.
    pub fn with_lengths(mut self, lengths: Lengths) -> Self {
        self.body.confirmed_length = Some(lengths.confirmed_length);
        self.body.length = Some(lengths.length);
        self
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        if self.status == StatusCode::INTERNAL_SERVER_ERROR {
            tracing::error!(cause = self.body.error.message, "request failed");
        }
        let mut response = (self.status, Json(&self.body)).into_response();
        if self.is_history_damaged {
            response.extensions_mut().insert(DamagedHistory);
        }
        let lengths = self.body.confirmed_length.zip(self.body.length);
        let lengths = lengths.map(|(confirmed_length, length)| Lengths {
            confirmed_length,
            length,
        });
        if self.is_pruned_read && self.status == StatusCode::GONE {
            response.extensions_mut().insert(PrunedRead { lengths });
        }
        let headers = response.headers_mut();
        if let Some(lengths) = lengths {
            lengths.insert_headers(headers);
        }
        match self.status {
            StatusCode::UNAUTHORIZED => headers.insert(
                header::WWW_AUTHENTICATE,
                header::HeaderValue::from_static("Bearer"),
            ),
            StatusCode::SERVICE_UNAVAILABLE | StatusCode::TOO_MANY_REQUESTS => {
                headers.insert(header::RETRY_AFTER, self.retry_delay_seconds.into())
            }
            _ => None,
        };
        response
    }
}
