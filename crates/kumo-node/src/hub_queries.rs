//! Reads that a device delegates to a hub, because only hubs keep all history.

use std::time::Duration;

use bytes::Bytes;
use kumo_replica::{Reply, Request};

use crate::{Node, NodeError};

/// A longer answer is not sent. It leaves room below the size limit of a message.
pub const MAX_ANSWER_BYTES: usize = 16 << 20;

impl Node {
    /// Sends `query`, of at most 16 KiB, to the nearest hub, and returns its verified answer. It returns
    /// `None` if no hub is reachable, or none answers within `timeout`.
    pub async fn query_hub(
        &self,
        query: Bytes,
        timeout: Duration,
    ) -> Result<Option<Bytes>, NodeError> {
        let reply = tokio::time::timeout(timeout, self.send_request(Request::QueryHub(query)));
        Ok(match reply.await.ok().transpose()? {
            Some(Reply::Answer(answer)) => answer,
            _ => None,
        })
    }

    /// Returns the nearest hub's present checkpoint count, even while it is busy with queries. It returns `None`
    /// if no hub that supports the request answers within `timeout`.
    pub async fn ping_hub(&self, timeout: Duration) -> Result<Option<u64>, NodeError> {
        let answer = self.query_hub(Request::PING_QUERY.into(), timeout).await?;
        Ok(answer.and_then(|bytes| Some(u64::from_le_bytes(bytes[..].try_into().ok()?))))
    }

    /// Answers members' calls of [`query_hub`](Self::query_hub) one at a time, until the node stops.
    /// Call it at most once per node.
    pub async fn serve_hub_queries<F: Future<Output = Option<Bytes>>>(
        &self,
        mut answer_query: impl FnMut(Bytes) -> F,
    ) {
        let mut answer = None;
        while let Ok(Reply::Query(query)) = self.send_request(Request::ServeQuery(answer)).await {
            answer = answer_query(query)
                .await
                .filter(|answer| answer.len() <= MAX_ANSWER_BYTES);
        }
    }
}
