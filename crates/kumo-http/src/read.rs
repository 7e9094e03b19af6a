//! What all reads share: waiting for a view, and reporting its lengths.

use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use kumo_node::Node;
use kumo_view::{SearchContext, ViewKind, ViewReader};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::error::{ApiError, ApiResult};
use super::lengths::Lengths;
use super::request::{ReadQuery, ViewName};
use super::state::ApiState;
pub use super::work::Cost;

impl Lengths {
    /// Returns `body` with the lengths in its headers.
    pub fn attach(self, body: impl IntoResponse) -> Response {
        let mut response = body.into_response();
        self.insert_headers(response.headers_mut());
        response
    }

    /// Returns the object `body` as JSON, with the lengths in it and in the headers.
    pub fn respond(self, body: impl Serialize) -> ApiResult {
        let json = serde_json::to_vec(&WithLengths {
            body,
            lengths: self,
        })
        .map_err(ApiError::internal)?;
        Ok(self.respond_with_json(json))
    }

    /// Returns `json`, which already has the lengths, with them in the headers too.
    pub fn respond_with_json(self, json: Vec<u8>) -> Response {
        self.attach((
            [(
                header::CONTENT_TYPE,
                HeaderValue::from_static("application/json"),
            )],
            json,
        ))
    }
}

/// A response object, with the lengths of its view.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct WithLengths<T> {
    /// The result of the read.
    #[serde(flatten)]
    pub body: T,
    /// The lengths of the view that it used.
    #[serde(flatten)]
    pub lengths: Lengths,
}

/// One page of a list.
#[derive(ToSchema)]
#[expect(
    dead_code,
    reason = "it only describes the response in the OpenAPI document"
)]
pub struct List<T> {
    items: Vec<T>,
    /// Pass it as `after` to get the next page. It is null on the last page.
    #[schema(required)]
    next: Option<String>,
    /// The number of entries in the confirmed prefix.
    confirmed_length: u64,
    /// The number of entries in the view's order.
    length: u64,
}

impl ReadQuery {
    pub fn view_kind(&self) -> ViewKind {
        match self.view {
            ViewName::Latest => ViewKind::Latest,
            ViewName::Confirmed => ViewKind::Confirmed,
        }
    }

    /// Returns the selected view, after waiting for `min_confirmed_length`.
    pub async fn open_view(&self, state: &ApiState) -> ApiResult<ViewReader> {
        if let Some(view_id) = self.view_id {
            if self.min_confirmed_length.is_some() {
                return Err(ApiError::bad_request(
                    "query parameters `view_id` and `min_confirmed_length` exclude each other",
                ));
            }
            let reader = state.pinned_views.get_view(view_id)?;
            return Ok(match self.view {
                ViewName::Latest => reader,
                ViewName::Confirmed => reader.to_confirmed(),
            });
        }
        let node = &state.node;
        let Some(minimum) = self.min_confirmed_length else {
            return Ok(node.read_view(self.view_kind())?);
        };
        let is_long_enough = |reader: &ViewReader| reader.confirmed_length() >= minimum;
        let reader = node
            .wait_for_view(self.view_kind(), self.timeout(), is_long_enough)
            .await?;
        if is_long_enough(&reader) {
            return Ok(reader);
        }
        let message = format!(
            "confirmed_length is {} after {} ms, below min_confirmed_length {minimum}",
            reader.confirmed_length(),
            self.timeout().as_millis()
        );
        Err(
            ApiError::new(StatusCode::GATEWAY_TIMEOUT, "timeout", message)
                .with_lengths((&reader).into()),
        )
    }
}

/// Answers with the result of a search of the history, which is cancelled once the client has disconnected.
pub async fn respond_from_scan<T: Serialize>(
    node: &Node,
    reader: ViewReader,
    scan: impl FnOnce(SearchContext<'_>) -> ApiResult<T> + Send + 'static,
) -> ApiResult {
    let lengths = Lengths::from(&reader);
    let response = node.scan_history(&reader, move |context| {
        Ok(scan(context).and_then(|body| lengths.respond(body)))
    });
    response.await?.map_err(|error| error.with_lengths(lengths))
}

/// Answers with the object that `read` computes from `reader`.
pub async fn respond_from_view<T: Serialize>(
    reader: ViewReader,
    cost: Cost,
    read: impl FnOnce(&ViewReader) -> ApiResult<T> + Send + 'static,
) -> ApiResult {
    cost.run(move || {
        let lengths = Lengths::from(&reader);
        lengths.respond(read(&reader).map_err(|error| error.with_lengths(lengths))?)
    })
    .await
}
