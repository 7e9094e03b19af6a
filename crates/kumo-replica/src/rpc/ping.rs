//! The request that any member answers at once.

use serde::{Deserialize, Serialize};

use super::{Call, Method, RpcRequest};
use crate::context::{Context, environment::Environment};

/// Asks a member how far it is.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PingRequest;

/// The state of the member that answered a [`PingRequest`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PingResponse {
    /// The number of its checkpoints.
    pub checkpoint_count: u64,
    /// Whether it has yet to catch up for the first time, or after losing data.
    pub is_catching_up: bool,
    /// Its clock when it answered.
    pub clock: Option<kumo_clock::ClockReading>,
}

impl RpcRequest for PingRequest {
    const METHOD: Method = Method::PING;
    type Response = PingResponse;
}

pub(crate) fn answer_ping(call: Call<PingRequest>, context: &mut Context) {
    let response = PingResponse {
        checkpoint_count: context.storage.checkpoint_count(),
        is_catching_up: context.peers.local_status().is_catching_up,
        clock: context.env.time().clock.map(|clock| clock.reading),
    };
    call.responder.send_response(&mut context.env, &response);
}

/// Asks a hub for the [latest time](kumo_clock::ClockSteps::own_time_ms) that its wall clock has shown around a step.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ClockStepRequest;

impl RpcRequest for ClockStepRequest {
    const METHOD: Method = Method::CLOCK_STEP;
    type Response = Option<i64>;
}

pub(crate) fn answer_clock_step(call: Call<ClockStepRequest>, env: &mut Environment) {
    let time_ms = env.time().clock.and_then(|clock| clock.steps.own_time_ms);
    call.responder.send_response(env, &time_ms);
}
