//! Repeats this node's decisions on entries that a retry has since replaced.

use kumo_replica::{Reply, Request};
use kumo_view::ViewKind;

use crate::automatic_writes::save_accepted_operations;
use crate::searches::get_service;
use crate::{Node, NodeError};

/// Handles each confirmed write that has decided on an entry which was unconfirmed then.
pub(crate) async fn repeat_lost_decisions(node: &Node) -> Result<(), NodeError> {
    let Reply::TentativeDecisions(writes) =
        node.send_request(Request::ListTentativeDecisions).await?
    else {
        unreachable!("the reply to ListTentativeDecisions is a list of writes");
    };
    for write in writes {
        let (reader, log) = (node.read_view(ViewKind::Latest)?, write.first.log);
        let unconfirmed_indexes = reader.chain().get_log_length(&log)..reader.get_log_length(&log);
        if unconfirmed_indexes.contains(&(write.first.index + write.entry_count - 1)) {
            continue;
        }
        if let Some(query) =
            get_service(&reader)?.build_lost_decision_query(write.first, write.entry_count)
        {
            let answer = node.fetch_answer(&reader, query.into()).await?;
            let operations = get_service(&reader)?.read_lost_decisions(&answer)?;
            save_accepted_operations(node, &operations).await?;
        }
        node.send_request(Request::ForgetTentativeDecision(write))
            .await?;
    }
    Ok(())
}
