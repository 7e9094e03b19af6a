//! Cancels the retries that this member saved after a loss, and that the views applied besides their first attempts.

use kumo_log::EntryId;
use kumo_replica::{RepeatedWrite, Reply, Request};
use kumo_view::{ViewKind, ViewReader};

use crate::automatic_writes::save_accepted_operations;
use crate::searches::get_service;
use crate::{Node, NodeError};

/// Handles each repeated write whose attempts are both confirmed.
pub(crate) async fn reverse_repeated_writes(node: &Node) -> Result<(), NodeError> {
    let Reply::RepeatedWrites(writes) = node.send_request(Request::ListRepeatedWrites).await?
    else {
        unreachable!("the reply to ListRepeatedWrites is a list of writes");
    };
    for write in writes {
        match reverse_write(node, write).await {
            Ok(true) => drop(
                node.send_request(Request::ForgetRepeatedWrite(write))
                    .await?,
            ),
            Ok(false) => {}
            Err(error) => tracing::debug!("cannot reverse {write:?}: {error}"),
        }
    }
    Ok(())
}

/// Returns false while an outcome may change.
async fn reverse_write(node: &Node, write: RepeatedWrite) -> Result<bool, NodeError> {
    let mut index = 0;
    loop {
        let reader = node.read_view(ViewKind::Latest)?;
        if has_unconfirmed_attempt(&reader, write, index) {
            return Ok(false);
        }
        let service = reader.application().get_history_service();
        let Some(query) =
            service.and_then(|service| service.build_repeat_query(write.attempts, index))
        else {
            return Ok(true);
        };
        let answer = node.fetch_answer(&reader, query.into()).await?;
        let page = node.scan_history(&reader, move |context| {
            get_service(context.reader)?.build_repeat_reversals(&answer, context)
        });
        let page = page.await?;
        save_accepted_operations(node, &page.operations).await?;
        match page.next_index {
            Some(next_index) if next_index > index => index = next_index,
            _ => return Ok(true),
        }
    }
}

/// Whether the entry at `index` of either attempt is among the unconfirmed ones of `reader`.
fn has_unconfirmed_attempt(reader: &ViewReader, write: RepeatedWrite, index: u64) -> bool {
    (write.attempts.iter()).any(|EntryId { log, index: start }| {
        (reader.chain().get_log_length(log)..reader.get_log_length(log)).contains(&(start + index))
    })
}
