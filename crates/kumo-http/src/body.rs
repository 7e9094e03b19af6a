//! Keeps the bodies of requests and responses within the limits on size, time and memory.

use std::sync::Arc;

use axum::body::{Body, BodyDataStream, HttpBody};
use axum::http::StatusCode;
use axum::response::Response;
use bytes::Bytes;
use futures_util::StreamExt;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use super::error::{ApiError, ApiResult};
use super::limits::{
    BODY_DISCARD_TIMEOUT, BODY_IDLE_TIMEOUT, MAX_BUFFERED_BODY_BYTES, MAX_BUFFERED_RESPONSE_BYTES,
    MAX_SMALL_RESPONSE_BYTES,
};

/// A body with its share of the memory budget.
#[derive(Default)]
struct Buffer {
    bytes: Vec<u8>,
    permit: Option<OwnedSemaphorePermit>,
}

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// The memory that the bodies of all requests share.
pub struct BodyBudget(Arc<Semaphore>);

impl Default for BodyBudget {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(MAX_BUFFERED_BODY_BYTES)))
    }
}

impl BodyBudget {
    /// Reads a body of at most `max_bytes`. It counts against the memory budget until it is dropped.
    pub async fn read_body(&self, body: Body, max_bytes: usize) -> ApiResult<Bytes> {
        let declared_bytes = usize::try_from(body.size_hint().lower()).unwrap_or(usize::MAX);
        let mut chunks = body.into_data_stream();
        let result = self
            .buffer_chunks(&mut chunks, declared_bytes, max_bytes)
            .await;
        if result.is_err() {
            // Closing a socket with unread data resets it, and the client would never see the error.
            let discard = async { while let Some(Ok(_)) = chunks.next().await {} };
            let _ = timeout(BODY_DISCARD_TIMEOUT, discard).await;
        }
        result.map(Bytes::from_owner)
    }

    async fn buffer_chunks(
        &self,
        chunks: &mut BodyDataStream,
        declared_bytes: usize,
        max_bytes: usize,
    ) -> ApiResult<Buffer> {
        let check_size = |byte_count| match byte_count <= max_bytes {
            true => Ok(()),
            false => Err(ApiError::too_large(format!(
                "the body exceeds the limit of {max_bytes} bytes"
            ))),
        };
        check_size(declared_bytes)?;
        let mut buffer = Buffer::default();
        loop {
            let chunk = timeout(BODY_IDLE_TIMEOUT, chunks.next())
                .await
                .map_err(|_| {
                    ApiError::bad_request(format!(
                        "no part of the body arrived for {BODY_IDLE_TIMEOUT:?}"
                    ))
                })?;
            let Some(chunk) = chunk else {
                return Ok(buffer);
            };
            let chunk = chunk
                .map_err(|error| ApiError::bad_request(format!("cannot read the body: {error}")))?;
            check_size(buffer.bytes.len() + chunk.len())?;
            let permit = self.0.clone().try_acquire_many_owned(chunk.len() as u32).map_err(|_| {
                let message = format!("the bodies of the requests in progress exceed {MAX_BUFFERED_BODY_BYTES} bytes; retry later");
                ApiError::new(StatusCode::TOO_MANY_REQUESTS, "overloaded", message)
            })?;
            match &mut buffer.permit {
                Some(first) => first.merge(permit),
                None => buffer.permit = Some(permit),
            }
            buffer.bytes.extend_from_slice(&chunk);
        }
    }
}

/// The memory that the large responses to all reads share.
pub struct ResponseBudget(Arc<Semaphore>);

impl Default for ResponseBudget {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(MAX_BUFFERED_RESPONSE_BYTES)))
    }
}

impl ResponseBudget {
    /// Counts `byte_count` against the budget until the permit is dropped.
    pub fn reserve_bytes(&self, byte_count: u64) -> ApiResult<OwnedSemaphorePermit> {
        let permit_count = byte_count.min(MAX_BUFFERED_RESPONSE_BYTES as u64) as u32;
        self.0.clone().try_acquire_many_owned(permit_count).map_err(|_| {
            let message = format!("the responses that clients have not received yet exceed {MAX_BUFFERED_RESPONSE_BYTES} bytes; retry later, or lower limit");
            ApiError::new(StatusCode::TOO_MANY_REQUESTS, "overloaded", message)
        })
    }

    /// Counts a large, complete body against the budget until it has been sent. A stream paces itself.
    pub async fn admit_response(&self, response: Response) -> ApiResult {
        let byte_count = response.body().size_hint().exact().unwrap_or(0);
        if byte_count <= MAX_SMALL_RESPONSE_BYTES as u64 {
            return Ok(response);
        }
        let permit = self.reserve_bytes(byte_count)?;
        let (parts, body) = response.into_parts();
        let bytes = axum::body::to_bytes(body, usize::MAX).await;
        let buffer = Buffer {
            bytes: bytes.map_err(ApiError::internal)?.into(),
            permit: Some(permit),
        };
        Ok(Response::from_parts(
            parts,
            Bytes::from_owner(buffer).into(),
        ))
    }
}

#[cfg(test)]
mod tests {
    use axum::response::IntoResponse;

    use super::*;

    #[tokio::test]
    async fn only_large_responses_count_until_they_are_dropped() {
        let large_bytes = MAX_SMALL_RESPONSE_BYTES + 1;
        let budget = ResponseBudget(Arc::new(Semaphore::new(large_bytes)));
        let admit = |byte_count| budget.admit_response(vec![0_u8; byte_count].into_response());
        let first = admit(large_bytes).await.unwrap();
        let refused = admit(large_bytes).await.into_response();
        assert_eq!(refused.status(), StatusCode::TOO_MANY_REQUESTS);
        assert!(admit(MAX_SMALL_RESPONSE_BYTES).await.is_ok());
        drop(first);
        assert!(admit(large_bytes).await.is_ok());
    }

    #[tokio::test]
    async fn budget_is_held_until_the_body_is_dropped() {
        let budget = BodyBudget(Arc::new(Semaphore::new(10)));
        let read = async |text: &'static str| {
            budget
                .read_body(text.into(), 8)
                .await
                .map_err(|error| error.into_response().status())
        };
        assert_eq!(read("123456789").await, Err(StatusCode::PAYLOAD_TOO_LARGE));
        let first = read("12345678").await.unwrap();
        assert_eq!(read("123").await, Err(StatusCode::TOO_MANY_REQUESTS));
        assert_eq!(read("12").await.unwrap(), "12");
        drop(first);
        assert_eq!(read("123").await.unwrap(), "123");
    }
}
