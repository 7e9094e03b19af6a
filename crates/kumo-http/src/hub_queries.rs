//! Answers the queries of devices.

use bytes::Bytes;
use kumo_node::Node;

use crate::rules;

/// Returns when `node` stops.
pub async fn serve_searches(node: Node) {
    node.serve_hub_queries(|query| answer_query(&node, query))
        .await;
}

async fn answer_query(node: &Node, query: Bytes) -> Option<Bytes> {
    if query == rules::RELEASES_QUERY {
        return rules::answer_releases_query(node).await;
    }
    node.answer_search(query).await
}
