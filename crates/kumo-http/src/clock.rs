//! The route with which tests change a node's clocks.

use std::time::Duration;

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use kumo_node::clock::{ClockReading, ClockSample};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::error::{ApiError, ApiResult};
use crate::limits::MAX_JSON_BYTES;
use crate::request::parse_json;
use crate::state::ApiState;

/// Keeps timestamps exact in JavaScript.
const MAX_SECONDS: f64 = 1e12;

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct ClockChange {
    /// The wall clock's error, until the node restarts. It may be negative.
    offset_seconds: Option<f64>,
    /// Simulated elapsed time. It is added to the wall clock and the boot clock, but to no timeout, and survives
    /// restarts.
    advance_seconds: Option<f64>,
}

#[derive(Serialize, ToSchema)]
pub(crate) struct ClockStatus {
    /// The wall clock's error.
    offset_seconds: f64,
    /// The verified clock's id and time.
    #[schema(value_type = Object)]
    reading: ClockReading,
    /// The round trip to a hub that verifies a device's clock.
    #[schema(value_type = Option<Object>)]
    sample: Option<ClockSample>,
}

/// Changes the clocks that stamp and verify entries. It is for tests.
#[utoipa::path(put, path = "/v1/clock", request_body = ClockChange,
    responses((status = 200, description = "The clock after the change", body = ClockStatus)))]
pub(crate) async fn put_clock(
    State(state): State<ApiState>,
    body: Body,
) -> ApiResult<Json<ClockStatus>> {
    let change: ClockChange = parse_json(&state.bodies.read_body(body, MAX_JSON_BYTES).await?)?;
    let offset_ms = change
        .offset_seconds
        .map(convert_clock_offset)
        .transpose()
        .map_err(ApiError::bad_request)?;
    match change.advance_seconds {
        None if offset_ms.is_none() => {
            return Err(ApiError::bad_request(
                "the body needs `offset_seconds` or `advance_seconds`",
            ));
        }
        None => {}
        Some(seconds @ 0.0..=MAX_SECONDS) => {
            state.node.advance_clock(Duration::from_secs_f64(seconds))
        }
        Some(seconds) => {
            return Err(ApiError::bad_request(format!(
                "advance_seconds is {seconds}; expected 0 to {MAX_SECONDS}"
            )));
        }
    }
    if let Some(offset_ms) = offset_ms {
        state.node.set_clock_offset_ms(offset_ms);
    }
    let clock = state.node.read_clock_state();
    Ok(Json(ClockStatus {
        offset_seconds: state.node.clock_offset_ms() as f64 / 1000.0,
        reading: clock.reading,
        sample: clock.sample,
    }))
}

/// Converts an offset to milliseconds.
pub fn convert_clock_offset(offset_seconds: f64) -> Result<i64, String> {
    match offset_seconds.abs() <= MAX_SECONDS {
        true => Ok((offset_seconds * 1000.0).round() as i64),
        false => Err(format!(
            "offset_seconds is {offset_seconds}; expected at most {MAX_SECONDS} either way"
        )),
    }
}
