//! Keeps a device's [local index](kumo_view::HistoryService::update_local_index) current.

use std::time::{Duration, Instant};

use bytes::Bytes;
use kumo_log::codec;
use kumo_replica::{ApplicationQuery, Destination, Reply, Request, RpcRequest};
use kumo_view::{LocalIndexOwner, LocalIndexStep, SearchContext, ViewError, ViewKind};
use tokio::sync::{Notify, watch};
use tokio::time::{sleep_until, timeout};

use super::background::BackgroundClient;
use crate::searches::{decompress_answer, encode_request};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The interval doubles after each failure, up to this.
const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(600);
/// A page of 256 KiB takes 210 s at 10 kbit/s, and shares the link with replication.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(600);
/// After each answer, the link stays free for this many times as long as that answer took.
const IDLE_RATIO: u32 = 3;

/// Lets a caller wait for the index.
#[derive(Default)]
pub(crate) struct LocalIndexProgress {
    wakeup: Notify,
    /// The confirmed length at which the index was last complete.
    complete_length: watch::Sender<u64>,
}

impl LocalIndexProgress {
    /// Returns once the index is complete at `confirmed_length`. Meanwhile, a download makes no pauses.
    pub async fn wait_for_length(&self, confirmed_length: u64) {
        let mut lengths = self.complete_length.subscribe();
        self.wakeup.notify_one();
        let _ = lengths.wait_for(|length| *length >= confirmed_length).await;
    }
}

pub(super) async fn run_local_indexer(client: &BackgroundClient) {
    let mut interval = POLL_INTERVAL;
    loop {
        let _ = timeout(interval, client.shared.local_index.wakeup.notified()).await;
        interval = match update_index(client).await {
            Ok(()) => POLL_INTERVAL,
            Err(error) => {
                tracing::debug!(%error, "the local index is incomplete");
                MAX_RETRY_INTERVAL.min(2 * interval)
            }
        };
    }
}

/// Runs steps until the index is complete, or needs a download that cannot start now.
async fn update_index(client: &BackgroundClient) -> Result<(), ViewError> {
    let (shared, mut answer) = (&client.shared, None);
    let mut next_query_at = Instant::now();
    let complete_length = &shared.local_index.complete_length;
    while let Some(reader) = shared.view.read(ViewKind::Confirmed)
        && reader.length() != *complete_length.borrow()
    {
        let owner = LocalIndexOwner {
            key: client.key,
            site: client.site.as_deref(),
            now_ms: shared.clock.read_system_clocks().0,
        };
        let context = SearchContext {
            reader: &reader,
            data_directory: &client.directory.data_path(),
            cancellation: &false.into(),
        };
        let step = match reader.application().get_history_service() {
            Some(service) if !reader.chain().confirmers().keys.contains(&client.key) => {
                service.update_local_index(&owner, answer.take().as_deref(), context)?
            }
            _ => LocalIndexStep::Complete,
        };
        let length = reader.length();
        drop(reader);
        match step {
            LocalIndexStep::Complete => {
                complete_length.send_replace(length);
                break;
            }
            LocalIndexStep::Progress => super::allocator::release_thread_memory(),
            // The pause follows the step that stores the answer, so that a restart does not repeat its download.
            LocalIndexStep::Query { .. } if Instant::now() < next_query_at => {
                sleep_until(next_query_at.into()).await
            }
            LocalIndexStep::Query { .. } if !is_uplink_free(client).await => break,
            LocalIndexStep::Query { end, query } => {
                let start = Instant::now();
                answer = Some(fetch_answer(client, end, &query).await?);
                if complete_length.receiver_count() == 0 {
                    next_query_at = Instant::now() + IDLE_RATIO * start.elapsed();
                }
            }
        }
        tokio::task::yield_now().await;
    }
    Ok(())
}

/// Whether the node reaches a hub, and its site has no merge that a download would delay.
async fn is_uplink_free(client: &BackgroundClient) -> bool {
    let is_in_hub_contact = client.shared.hub_route.borrow().is_in_hub_contact;
    is_in_hub_contact
        && matches!(client.send_request(Request::GetStatus).await,
            Ok(Reply::Status(status)) if status.merges.is_empty() && status.snapshot_download.is_none())
}

async fn fetch_answer(
    client: &BackgroundClient,
    end: u64,
    query: &[u8],
) -> Result<Vec<u8>, ViewError> {
    let call = ApplicationQuery(encode_request(end, query)).to_call(Destination::NearestConfirmer);
    match timeout(ANSWER_TIMEOUT, client.send_request(Request::Call(call))).await {
        Ok(Ok(Reply::Answer(Some(body)))) => {
            decompress_answer(&codec::decode::<Bytes>("response", &body)?)
        }
        _ => Err(ViewError::Load("no hub has answered the query".into())),
    }
}
