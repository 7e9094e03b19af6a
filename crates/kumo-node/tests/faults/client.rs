//! A client of one node, which retries each write with its idempotency key until it is saved.

use kumo_node::log::Hash;
use kumo_node::view::{Rows, ViewKind};
use kumo_node::{Idempotency, Node, NodeError, WriteOptions};

use super::record::{Record, SavedWrite};

struct Request {
    operation: Vec<u8>,
    /// `None` until the node has issued a key.
    idempotency: Option<Idempotency>,
}

#[derive(Default)]
pub struct Client {
    pub record: Record,
    requests: Vec<Request>,
    saved_request_count: usize,
}

impl Client {
    pub fn add_request(&mut self, operation: Vec<u8>, has_client_key: bool) {
        let body = Hash::compute("body", &[&operation]);
        let idempotency = has_client_key.then_some(Idempotency { key: body, body });
        self.requests.push(Request {
            operation,
            idempotency,
        });
    }

    /// Makes the client repeat every request.
    pub fn record_lost_disk(&mut self) {
        self.saved_request_count = 0;
        for write in &mut self.record.writes {
            write.may_be_lost = true;
        }
    }

    /// Sends the requests that have no answer yet, and stops at the first error.
    pub async fn send_requests(&mut self, node: &Node) -> Result<(), NodeError> {
        for Request {
            operation,
            idempotency,
        } in &mut self.requests[self.saved_request_count..]
        {
            let confirmed = node.read_view(ViewKind::Confirmed)?;
            self.record.confirmed_reads.push((
                confirmed.length(),
                confirmed.get(super::ROW_KEY)?.unwrap_or_default(),
            ));
            let latest = node.read_view(ViewKind::Latest)?;
            let observed_id = latest
                .read_history(latest.length().saturating_sub(1), 1)?
                .first()
                .map(|item| item.id);
            drop((confirmed, latest));

            if idempotency.is_none() {
                *idempotency = Some(
                    node.issue_key(1, Hash::compute("body", &[operation]))
                        .await?,
                );
            }
            let options = WriteOptions {
                idempotency: *idempotency,
                ..WriteOptions::default()
            };
            let saved = node
                .write_operations(vec![operation.clone()], options)
                .await?;
            self.saved_request_count += 1;
            self.record.writes.push(SavedWrite {
                operation: operation.clone(),
                id: saved.first,
                observed_id: observed_id.filter(|_| !saved.is_retry),
                may_be_lost: false,
            });
        }
        Ok(())
    }
}
