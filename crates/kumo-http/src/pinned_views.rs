//! Views that the node keeps for a client, so that all pages of a list are of one view.

use std::collections::HashMap;
use std::sync::{Mutex, MutexGuard, PoisonError};

use axum::extract::State;
use axum::http::StatusCode;
use kumo_view::ViewReader;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout_at};
use utoipa::ToSchema;

use super::error::{ApiError, ApiResult};
use super::lengths::Lengths;
use super::limits::{MAX_PINNED_BYTES, MAX_PINNED_VIEWS, PINNED_VIEW_IDLE_TIMEOUT};
use super::read::WithLengths;
use super::request::{Parameters, PathParameter, ReadQuery};
use super::state::ApiState;

/// Each pinned view by its id, with the time at which it expires.
#[derive(Default)]
pub struct PinnedViews(Mutex<HashMap<u64, (ViewReader, Instant)>>);

impl PinnedViews {
    fn lock_views(&self) -> MutexGuard<'_, HashMap<u64, (ViewReader, Instant)>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Returns the view with `view_id`, and restarts its idle timeout.
    pub fn get_view(&self, view_id: u64) -> ApiResult<ViewReader> {
        let mut views = self.lock_views();
        let (reader, deadline) = views.get_mut(&view_id).ok_or_else(|| {
            let message = format!(
                "view_id {view_id} has expired or was released, or the node has restarted; read the list again from its start"
            );
            ApiError::new(StatusCode::GONE, "view_expired", message)
        })?;
        *deadline = Instant::now() + PINNED_VIEW_IDLE_TIMEOUT;
        Ok(reader.clone())
    }

    /// Returns the new id. Above [`MAX_PINNED_VIEWS`] or [`MAX_PINNED_BYTES`], the views that have been idle longest expire.
    fn insert_view(&self, reader: ViewReader) -> u64 {
        // A JavaScript number has 53 exact bits.
        let view_id = u64::from_le_bytes(kumo_node::generate_random_bytes()) >> 11;
        let mut views = self.lock_views();
        while (views.len() == MAX_PINNED_VIEWS
            || reader.count_unshared_bytes(views.values().map(|(other, _)| other))
                > MAX_PINNED_BYTES)
            && let Some((&oldest, _)) = views.iter().min_by_key(|(_, (_, deadline))| *deadline)
        {
            views.remove(&oldest);
        }
        views.insert(view_id, (reader, Instant::now() + PINNED_VIEW_IDLE_TIMEOUT));
        view_id
    }

    /// Removes the view with `view_id` if its deadline has passed, and otherwise returns that deadline.
    fn expire_view(&self, view_id: u64) -> Option<Instant> {
        let mut views = self.lock_views();
        if views.get(&view_id)?.1 <= Instant::now() {
            views.remove(&view_id);
        }
        Some(views.get(&view_id)?.1)
    }
}

/// A view that the node keeps.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct PinnedView {
    /// Pass it as the parameter `view_id` of any read.
    pub view_id: u64,
}

/// Keeps the current view for later reads, until it is released or has been unused for 10 minutes.
#[utoipa::path(post, path = "/v1/views", params(ReadQuery),
    responses((status = 200, description = "The view's id", body = inline(WithLengths<PinnedView>))))]
pub async fn pin_view(State(state): State<ApiState>, parameters: Parameters) -> ApiResult {
    let reader = parameters.read.open_view(&state).await?;
    let lengths = Lengths::from(&reader);
    let view_id = state.pinned_views.insert_view(reader);
    tokio::spawn(async move {
        while let Some(deadline) = state.pinned_views.expire_view(view_id)
            && timeout_at(deadline, state.node.wait_until_stopped())
                .await
                .is_err()
        {}
    });
    lengths.respond(PinnedView { view_id })
}

/// Releases a pinned view.
#[utoipa::path(delete, path = "/v1/views/{id}", params(("id" = u64, Path, description = "The `view_id`")),
    responses((status = 204, description = "The node no longer keeps the view")))]
pub async fn release_view(
    State(state): State<ApiState>,
    PathParameter(id): PathParameter,
) -> ApiResult<StatusCode> {
    let view_id = id
        .parse()
        .map_err(|_| ApiError::not_found(format!("{id:?} is no view_id")))?;
    state.pinned_views.lock_views().remove(&view_id);
    Ok(StatusCode::NO_CONTENT)
}
