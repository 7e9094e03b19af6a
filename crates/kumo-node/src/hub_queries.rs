//! Requests to other members, such as the reads that a device delegates because only hubs keep all history.

use std::time::{Duration, Instant};

use bytes::Bytes;
use kumo_log::{PublicKey, codec};
use kumo_replica::{ApplicationQuery, Destination, PingRequest, Reply, Request, RpcRequest};

use crate::{Node, NodeError, node::WeakNode};

/// A longer answer is not sent. It leaves room below the size limit of a message.
pub const MAX_ANSWER_BYTES: usize = 16 << 20;

impl Node {
    /// Sends `request` to `destination`, and returns the verified response. It returns `None` if the destination is
    /// unreachable, fails the request, or does not answer within `timeout`.
    pub(crate) async fn call_member<R: RpcRequest>(
        &self,
        destination: Destination,
        request: &R,
        timeout: Duration,
    ) -> Result<Option<R::Response>, NodeError> {
        let reply = self.send_request(Request::Call(request.to_call(destination)));
        Ok(
            match tokio::time::timeout(timeout, reply)
                .await
                .ok()
                .transpose()?
            {
                Some(Reply::Answer(Some(body))) => codec::decode("response", &body).ok(),
                _ => None,
            },
        )
    }

    /// Like [`call_member`](Self::call_member), for the nearest hub. A hub answers itself.
    pub(crate) async fn call_hub<R: RpcRequest>(
        &self,
        request: &R,
        timeout: Duration,
    ) -> Result<Option<R::Response>, NodeError> {
        self.call_member(Destination::NearestConfirmer, request, timeout)
            .await
    }

    /// Sends `query`, of less than 64 KiB, to the nearest hub, and returns its verified answer. It returns
    /// `None` if no hub is reachable, or none answers within `timeout`.
    pub async fn query_hub(
        &self,
        query: Bytes,
        timeout: Duration,
    ) -> Result<Option<Bytes>, NodeError> {
        self.call_hub(&ApplicationQuery(query), timeout).await
    }

    /// Sends `query` to one of the hubs `keys` after another, until one answers or `deadline` has passed. A hub fails a
    /// query for which it lacks the history.
    pub(crate) async fn query_hubs(
        &self,
        keys: &[PublicKey],
        query: Bytes,
        deadline: Instant,
    ) -> Result<Option<Bytes>, NodeError> {
        let query = ApplicationQuery(query);
        for &key in keys.iter().filter(|&&key| key != self.public_key()) {
            let destination = Destination::Member(key);
            // A hub that is down must not take the time of the others.
            let Some(timeout) = deadline.checked_duration_since(Instant::now()) else {
                break;
            };
            let ping = self.call_member(destination.clone(), &PingRequest, timeout / 8);
            if ping.await?.is_some()
                && let Some(answer) = self.call_member(destination, &query, timeout).await?
            {
                return Ok(Some(answer));
            }
        }
        Ok(None)
    }

    /// Returns the nearest hub's present checkpoint count, even while it is busy with queries. It returns `None`
    /// if no hub answers within `timeout`.
    pub async fn ping_hub(&self, timeout: Duration) -> Result<Option<u64>, NodeError> {
        let response = self.call_hub(&PingRequest, timeout).await?;
        Ok(response.map(|response| response.checkpoint_count))
    }
}

/// Answers members' calls of [`Node::query_hub`] one at a time, until the node stops.
pub(crate) async fn serve_searches(node: WeakNode) {
    let mut answer = None;
    while let Some(reply) =
        (node.upgrade()).map(|node| node.queue_request(Request::ServeQuery(answer.take())))
        && let Ok(Ok(Reply::Query(query))) = reply.await
        && let Some(node) = node.upgrade()
    {
        answer =
            (node.answer_search(query).await).filter(|answer| answer.len() <= MAX_ANSWER_BYTES);
    }
}
