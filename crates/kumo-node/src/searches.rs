//! Runs an application's searches, with a confirmer's help for history that this node has pruned.
//!
//! The confirmer searches only the prefix that is confirmed in the device's view. The device adds its own
//! unconfirmed entries, so the result is of one view, and has nothing that is not durable on the device.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use kumo_replica::RequestError;
use kumo_view::{HistorySearch, HistoryService, SearchContext, ViewError, ViewKind, ViewReader};
use tokio::sync::Semaphore;

use crate::{MAX_ANSWER_BYTES, Node, NodeError};

/// The limit of an answer after its decompression. It has about 300,000 outflows of a recall.
const MAX_DECOMPRESSED_BYTES: u64 = 4 * MAX_ANSWER_BYTES as u64;
const ANSWER_TIMEOUT: Duration = Duration::from_secs(60);
/// The timeout for a query that the local index has answered too.
const FALLBACK_TIMEOUT: Duration = Duration::from_secs(5);
/// After a failed query, a confirmer that answers a ping within this time is reachable.
const PING_TIMEOUT: Duration = Duration::from_secs(15);
/// How long a confirmer waits until its view has a device's confirmed prefix.
const VIEW_TIMEOUT: Duration = Duration::from_secs(2);

/// Limits the blocking threads that read history. Writes have their own, so that no search delays one.
pub(crate) struct SearchPermits {
    scans: Arc<Semaphore>,
    write_checks: Arc<Semaphore>,
}

impl SearchPermits {
    pub fn for_current_runtime() -> Self {
        let thread_count = tokio::runtime::Handle::current().metrics().num_workers();
        Self {
            scans: Semaphore::new(thread_count).into(),
            write_checks: Semaphore::new(thread_count).into(),
        }
    }
}

/// Sets its flag when it is dropped.
#[derive(Default)]
struct CancellationGuard(Arc<AtomicBool>);

impl Drop for CancellationGuard {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

impl Node {
    /// Runs `search` on the view of `reader`. If this node has pruned what that needs, it asks the nearest hub, and
    /// the others if that one fails the query.
    pub async fn search_history<S: HistorySearch>(
        &self,
        reader: &ViewReader,
        mut search: S,
    ) -> Result<S::Output, NodeError> {
        let build_query =
            move |context: SearchContext<'_>| Ok((search.build_query(context)?, search));
        let (query, search) = self.scan_history(reader, build_query).await?;
        let answer = match query {
            Some(query) => Some(self.fetch_answer(reader, query.into()).await?),
            None => None,
        };
        self.scan_history(reader, move |context| {
            search.build_output(answer.as_deref(), context)
        })
        .await
    }

    /// Runs `scan` on a blocking thread, one at a time per thread of the runtime. Dropping the future cancels it.
    pub async fn scan_history<T: Send + 'static>(
        &self,
        reader: &ViewReader,
        scan: impl FnOnce(SearchContext<'_>) -> Result<T, ViewError> + Send + 'static,
    ) -> Result<T, NodeError> {
        let guard = CancellationGuard::default();
        let (reader, directory, cancellation) =
            (reader.clone(), self.data_path().to_owned(), guard.0.clone());
        run_blocking(&self.search_permits().scans, move || {
            scan(SearchContext {
                reader: &reader,
                data_directory: &directory,
                cancellation: &cancellation,
            })
        })
        .await
    }

    pub(crate) async fn fetch_answer(
        &self,
        reader: &ViewReader,
        query: Bytes,
    ) -> Result<Vec<u8>, NodeError> {
        let end = reader.confirmed_length();
        let (request, local_query) = (encode_request(end, &query), query.clone());
        let search_local_index = move |context: SearchContext<'_>| {
            Ok(get_service(context.reader)?.search_local_index(&local_query, end, context))
        };
        let local_answer = match self.scan_history(reader, search_local_index).await? {
            Some(Ok(answer)) if answer.is_complete => return Ok(answer.bytes),
            answer => answer,
        };
        let pruned_error = match self.search_confirmed(reader, query, end).await {
            Err(error @ NodeError::View(ViewError::Pruned(_))) => error,
            result => return result,
        };
        let local_answer = local_answer.map_or(Err(pruned_error), |answer| Ok(answer?.bytes));
        if reader.chain().confirmers().keys[..] == [self.public_key()] {
            // No other hub has the history that this one lacks.
            return local_answer;
        }
        // A hub's answer is preferred, because the local index lacks old entries.
        let timeout = if local_answer.is_ok() {
            FALLBACK_TIMEOUT
        } else {
            ANSWER_TIMEOUT
        };
        let deadline = Instant::now() + timeout;
        let mut answer = self.query_hub(request.clone(), timeout).await?;
        let is_hub_reachable = answer.is_none()
            && local_answer.is_err()
            && self.ping_hub(PING_TIMEOUT).await?.is_some();
        if is_hub_reachable {
            let keys = reader.chain().confirmers().keys.clone();
            answer = self.query_hubs(&keys, request, deadline).await?;
        }
        match answer {
            Some(answer) => {
                let answer = self.scan_history(reader, move |_| decompress_answer(&answer));
                // An answer that exceeds the limit is unusable.
                answer.await.or(local_answer)
            }
            None if is_hub_reachable
                && reader
                    .chain()
                    .confirmers()
                    .keys
                    .contains(&self.public_key()) =>
            {
                Err(NodeError::HistoryMissing)
            }
            None if is_hub_reachable => Err(NodeError::HubBusy),
            None => local_answer,
        }
    }

    async fn search_confirmed(
        &self,
        reader: &ViewReader,
        query: Bytes,
        end: u64,
    ) -> Result<Vec<u8>, NodeError> {
        self.scan_history(reader, move |context| {
            get_service(context.reader)?.search_confirmed(&query, end, context)
        })
        .await
    }

    /// Returns the answer to the `request` that a device's [`search_history`](Self::search_history) has sent.
    pub async fn answer_search(&self, request: Bytes) -> Option<Bytes> {
        let end = u64::from_le_bytes(*request.first_chunk()?);
        let has_prefix = |reader: &ViewReader| reader.confirmed_length() >= end;
        let reader = self.wait_for_view(ViewKind::Confirmed, VIEW_TIMEOUT, has_prefix);
        let reader = reader.await.ok().filter(has_prefix)?;
        let query = request.slice(size_of_val(&end)..);
        let answer = self.search_confirmed(&reader, query, end).await.ok()?;
        let compressed = self.scan_history(&reader, move |_| {
            zstd::bulk::compress(&answer, zstd::DEFAULT_COMPRESSION_LEVEL)
                .map_err(convert_codec_error)
        });
        compressed.await.ok().map(Bytes::from)
    }

    /// Returns `operations` as the application completes them from history, or its refusal.
    pub(crate) async fn check_write(
        &self,
        operations: Vec<Vec<u8>>,
        precheck: bool,
    ) -> Result<Result<Vec<Vec<u8>>, RequestError>, NodeError> {
        let needs_check = |reader: &ViewReader| {
            let service = reader.application().get_history_service();
            service.is_some_and(|service| service.needs_write_check(&operations, reader))
        };
        let Some(reader) = self.read_stored_view(ViewKind::Latest).filter(needs_check) else {
            return Ok(Ok(operations));
        };
        let (rows, data_directory) = (reader.clone(), self.data_path().to_owned());
        let (queries, mut operations) =
            run_blocking(&self.search_permits().write_checks, move || {
                let context = SearchContext {
                    reader: &rows,
                    data_directory: &data_directory,
                    cancellation: &false.into(),
                };
                Ok((
                    get_service(&rows)?.list_write_queries(&operations, context)?,
                    operations,
                ))
            })
            .await?;
        let mut answers = Vec::new();
        for query in queries {
            // Without an answer, the application refuses the operation.
            let Ok(answer) = self.fetch_answer(&reader, query.into()).await else {
                break;
            };
            answers.push(answer);
        }
        let (now_ms, clock) = self.shared().clock.read_system_clocks();
        let is_only_confirmer = reader.chain().confirmers().keys[..] == [self.public_key()];
        let now_ms = (clock.is_confirmed || is_only_confirmer).then_some(now_ms);
        let data_directory = self.data_path().to_owned();
        run_blocking(&self.search_permits().write_checks, move || {
            let context = SearchContext {
                reader: &reader,
                data_directory: &data_directory,
                cancellation: &false.into(),
            };
            if let Some((index, refusal)) =
                get_service(&reader)?.apply_answers(&mut operations, precheck, &answers, context)?
            {
                let (reason, message) = (refusal.reason, Some(refusal.message));
                return Ok(Err(RequestError::Rejected {
                    index,
                    reason,
                    message,
                }));
            }
            Ok(
                match get_service(&reader)?.check_write(
                    &mut operations,
                    precheck,
                    now_ms,
                    &reader,
                )? {
                    Some((index, reason)) => Err(RequestError::Rejected {
                        index,
                        reason,
                        message: None,
                    }),
                    None => Ok(operations),
                },
            )
        })
        .await
    }
}

/// Returns the request for [`Node::answer_search`].
pub(crate) fn encode_request(end: u64, query: &[u8]) -> Bytes {
    [&end.to_le_bytes(), query].concat().into()
}

pub(crate) fn decompress_answer(answer: &[u8]) -> Result<Vec<u8>, ViewError> {
    let stated_bytes = zstd::zstd_safe::get_frame_content_size(answer)
        .ok()
        .flatten();
    let capacity = stated_bytes.unwrap_or(u64::MAX).min(MAX_DECOMPRESSED_BYTES);
    zstd::bulk::decompress(answer, capacity as usize).map_err(convert_codec_error)
}

async fn run_blocking<T: Send + 'static>(
    permits: &Arc<Semaphore>,
    work: impl FnOnce() -> Result<T, ViewError> + Send + 'static,
) -> Result<T, NodeError> {
    let permit = permits.clone().acquire_owned().await;
    let task = tokio::task::spawn_blocking(move || (work(), permit));
    Ok(task
        .await
        .map_err(|error| NodeError::Failed(error.to_string()))?
        .0?)
}

pub(crate) fn get_service(reader: &ViewReader) -> Result<&dyn HistoryService, ViewError> {
    let application = reader.application();
    (application.get_history_service()).ok_or_else(|| {
        ViewError::Load(format!(
            "application {:?} has no history service",
            application.name()
        ))
    })
}

fn convert_codec_error(error: std::io::Error) -> ViewError {
    ViewError::Load(format!("invalid answer to a search: {error}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_answer_may_exceed_the_limit_of_a_message_after_its_decompression() {
        let decompress_zeros = |byte_count| {
            let answer = zstd::bulk::compress(&vec![0; byte_count], 1).unwrap();
            decompress_answer(&answer).ok().map(|bytes| bytes.len())
        };
        assert_eq!(
            decompress_zeros(2 * MAX_ANSWER_BYTES),
            Some(2 * MAX_ANSWER_BYTES)
        );
        assert_eq!(decompress_zeros(MAX_DECOMPRESSED_BYTES as usize + 1), None);
    }
}
