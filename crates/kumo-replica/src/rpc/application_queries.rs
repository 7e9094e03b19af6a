//! Queues members' queries for the driver of a confirmer, which answers one at a time.

use std::collections::VecDeque;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Call, Method, Responder, RpcRequest};
use crate::{Reply, RequestId, context::environment::Environment};

/// One more query makes the oldest one that is not running fail.
pub(crate) const MAX_QUEUED_QUERIES: usize = 31;

/// A read of history that only confirmers keep. The application defines its bytes, and those of the response.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ApplicationQuery(pub Bytes);

impl RpcRequest for ApplicationQuery {
    const METHOD: Method = Method::APPLICATION_QUERY;
    type Response = Bytes;
}

#[derive(Default)]
pub(crate) struct ApplicationQueries {
    queue: VecDeque<Call<ApplicationQuery>>,
    running: Option<Responder<ApplicationQuery>>,
    /// The driver's request for the next query.
    idle_server: Option<RequestId>,
}

impl ApplicationQueries {
    pub fn enqueue_query(&mut self, call: Call<ApplicationQuery>, env: &mut Environment) {
        self.queue.push_back(call);
        let has_server = self.running.is_some() || self.idle_server.is_some();
        let is_refused = !has_server || self.queue.len() > MAX_QUEUED_QUERIES;
        if let Some(oldest) = self.queue.pop_front_if(|_| is_refused) {
            oldest.responder.send_failure(env);
        }
        self.run_next_query(env);
    }

    /// Sends `answer` for the running query, and replies to `id` with the next one.
    pub fn serve_query(&mut self, env: &mut Environment, id: RequestId, answer: Option<Bytes>) {
        if let Some(responder) = self.running.take() {
            responder.send_result(env, answer.as_ref());
        }
        self.idle_server = Some(id);
        self.run_next_query(env);
    }

    fn run_next_query(&mut self, env: &mut Environment) {
        if let Some(id) = self.idle_server
            && let Some(call) = self.queue.pop_front()
        {
            (self.idle_server, self.running) = (None, Some(call.responder));
            env.send_reply(id, Ok(Reply::Query(call.request.0)));
        }
    }
}
