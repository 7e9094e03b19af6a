//! Makes a hub's lack of old history a temporary error. It fetches that after a promotion, a wipe or a fast-forward.

use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use kumo_node::Node;

use super::error::ApiError;
use super::lengths::Lengths;
use super::state::ApiState;

/// Marks a 410 `pruned` that a read of the view caused.
#[derive(Clone, Debug)]
pub struct PrunedRead {
    pub lengths: Option<Lengths>,
}

/// Replaces such a response by a 503 `catching_up` on a node that will get the outcomes.
pub async fn convert_pruned_read(
    State(state): State<ApiState>,
    request: Request,
    next: Next,
) -> Response {
    let response = next.run(request).await;
    match response.extensions().get::<PrunedRead>().cloned() {
        Some(PrunedRead { lengths }) if is_restoring_outcomes(&state.node).await => {
            let error =
                ApiError::catching_up("this hub is still restoring the outcomes of old entries");
            match lengths {
                Some(lengths) => error.with_lengths(lengths).into_response(),
                None => error.into_response(),
            }
        }
        _ => response,
    }
}

/// A confirmer fetches each missing checkpoint that a peer has, and then each outcome. Another gap may be permanent.
async fn is_restoring_outcomes(node: &Node) -> bool {
    let Ok(status) = node.get_status().await else {
        return false;
    };
    let first_index = node.get_first_checkpoint_index();
    let mut peer_indexes = status
        .peers
        .iter()
        .filter_map(|peer| peer.first_checkpoint_index);
    status.confirmer_state.is_some()
        && (first_index == 0 || peer_indexes.any(|index| index < first_index))
}
