//! Keeps the application's index of a confirmer's history current.

use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering;
use std::time::Duration;
use std::{fs, io};

use kumo_replica::HubRoute;
use kumo_view::{ViewError, ViewKind, ViewReader};
use tokio::time::sleep;

use super::background::{BackgroundClient, BacklogStatus};
use super::merge_pacing::{INDEXING_INTERVAL, POLL_INTERVAL, is_indexing_due};

/// The pause after a failure, such as a full disk or history that is still being fetched.
const RETRY_INTERVAL: Duration = Duration::from_secs(30);

/// Starts the name of an empty file, which continues with the count and the last hash of the indexed checkpoints. A
/// restore that copies over the data directory leaves such a file, as it leaves the index of that chain.
const CHAIN_FILE_PREFIX: &str = "index-chain-";

fn format_chain_name(checkpoint_count: u64, hash: kumo_log::Hash) -> String {
    format!("{checkpoint_count}-{hash}")
}

/// Returns the path of each such file, and its name after the prefix.
fn list_chain_files(data_path: &Path) -> io::Result<Vec<(PathBuf, String)>> {
    let files = fs::read_dir(data_path)?.flatten().filter_map(|file| {
        let name = file
            .file_name()
            .to_str()?
            .strip_prefix(CHAIN_FILE_PREFIX)?
            .to_owned();
        Some((file.path(), name))
    });
    Ok(files.collect())
}

fn record_indexed_chain(data_path: &Path, chain: &kumo_chain::ChainState) -> io::Result<()> {
    let name = format_chain_name(chain.checkpoint_count(), chain.last_hash());
    fs::File::create(data_path.join(format!("{CHAIN_FILE_PREFIX}{name}")))?;
    (list_chain_files(data_path)?.into_iter())
        .filter(|(_, other)| *other != name)
        .try_for_each(|(path, _)| fs::remove_file(path))
}

/// Deletes the index of the positions that history has lost, since other entries may get those. Deletes all of it if it
/// may be that of another chain.
pub(super) fn truncate_index(client: &BackgroundClient) -> io::Result<()> {
    let (history, application) = (&client.shared.history, client.shared.view.application());
    let length = match history.checkpoint_count().checked_sub(1) {
        // A node whose history starts after a snapshot may lack the header.
        Some(index) => (history.read_header(index)).map_or(0, |header| header.0.confirmed_length),
        None => 0,
    };
    let read_chain_name = |name: &str| {
        let count: u64 = name.split_once('-')?.0.parse().ok()?;
        let (checkpoint, _) = history.read_header(count.checked_sub(1)?).ok()?;
        Some(format_chain_name(count, checkpoint.compute_hash()))
    };
    let data_path = client.directory.data_path();
    let mut foreign_files = list_chain_files(&data_path)?;
    foreign_files.retain(|(_, name)| read_chain_name(name).as_ref() != Some(name));
    if let Some(service) = application.get_history_service() {
        service.truncate_index(
            if foreign_files.is_empty() { length } else { 0 },
            &data_path,
        )?;
    }
    (foreign_files.into_iter()).try_for_each(|(path, _)| fs::remove_file(path))
}

/// Extends the index, unless the reconciler's thread does.
pub(super) async fn run_indexer(client: &BackgroundClient) {
    let (mut routes, mut indexer) = (client.shared.hub_route.subscribe(), Indexer::new(false));
    let (mut status, mut status_due_at) = (BacklogStatus::default(), Duration::ZERO);
    loop {
        if !is_confirmer(&routes.borrow()) {
            client.shared.view.set_trace_start(None);
        }
        if routes.wait_for(is_confirmer).await.is_err() {
            return;
        }
        let now = client.shared.clock.read_monotonic();
        if now >= status_due_at {
            status = client.fetch_backlog_status().await.unwrap_or_default();
            status_due_at = now + INDEXING_INTERVAL;
        }
        let reader = client.shared.view.read(ViewKind::Confirmed);
        let has_worked = reader.is_some_and(|reader| {
            release_traces(client, &reader);
            !client.is_reconciling.load(Ordering::Relaxed)
                && indexer.run_due_step(client, &reader, status.count_pending(reader.length()))
        });
        match has_worked {
            true => tokio::task::yield_now().await,
            false => sleep(POLL_INTERVAL).await,
        }
    }
}

/// Merges the runs of the index, while another thread may extend it.
pub(super) async fn run_compactor(client: &BackgroundClient) {
    let mut routes = client.shared.hub_route.subscribe();
    while routes.wait_for(is_confirmer).await.is_ok() {
        match compact_index(client) {
            Ok(true) => tokio::task::yield_now().await,
            Ok(false) => sleep(POLL_INTERVAL).await,
            Err(error) => {
                tracing::debug!(%error, "cannot compact the index");
                sleep(RETRY_INTERVAL).await;
            }
        }
    }
}

/// Returns whether it has merged runs.
fn compact_index(client: &BackgroundClient) -> Result<bool, ViewError> {
    let reader = client.shared.view.read(ViewKind::Confirmed);
    let service = client.shared.view.application().get_history_service();
    let Some((reader, service)) = reader.zip(service) else {
        return Ok(false);
    };
    let result = service.compact_index(&reader, &client.directory.data_path(), &|| {
        client.shared.is_stopped()
    });
    super::allocator::release_thread_memory();
    result
}

fn is_confirmer(route: &HubRoute) -> bool {
    route.confirmer_epoch.is_some()
}

/// One thread's work on the index. Each method returns whether it has done a step.
pub(super) struct Indexer {
    is_reconciling: bool,
    /// When the index last had all confirmed entries that it stores.
    current_at: Option<Duration>,
    /// After a failure, when to extend the index again.
    extension_retry_at: Duration,
}

impl Indexer {
    pub fn new(is_reconciling: bool) -> Self {
        Self {
            is_reconciling,
            current_at: None,
            extension_retry_at: Duration::ZERO,
        }
    }

    /// Calls [`Self::run_step`] if a batch is due, while `pending_count` entries are yet to reach `reader`.
    pub fn run_due_step(
        &mut self,
        client: &BackgroundClient,
        reader: &ViewReader,
        pending_count: u64,
    ) -> bool {
        let now = client.shared.clock.read_monotonic();
        let elapsed = self.current_at.map_or(Duration::MAX, |time| now - time);
        let unindexed_count = count_unindexed(client, reader).unwrap_or(0);
        now >= self.extension_retry_at
            && is_indexing_due(unindexed_count, pending_count, elapsed, self.is_reconciling)
            && self.run_step(client, reader)
    }

    /// Indexes the next entries of the confirmed `reader`.
    pub fn run_step(&mut self, client: &BackgroundClient, reader: &ViewReader) -> bool {
        let Some(service) = reader.application().get_history_service() else {
            return false;
        };
        let (_guard, data_path) = (client.index_lock.lock(), client.directory.data_path());
        let result = service.extend_index(reader, &data_path, &|| client.shared.is_stopped());
        let now = client.shared.clock.read_monotonic();
        let has_extended = result.unwrap_or_else(|error| {
            tracing::debug!(%error, "history is not indexed yet");
            self.extension_retry_at = now + RETRY_INTERVAL;
            false
        });
        if has_extended {
            release_traces(client, reader);
            super::allocator::release_thread_memory();
            if let Err(error) = record_indexed_chain(&data_path, reader.chain()) {
                tracing::debug!(%error, "cannot record the indexed chain");
            }
        }
        if !has_extended || count_unindexed(client, reader) == Some(0) {
            self.current_at = Some(now);
        }
        has_extended
    }
}

/// Makes the view keep the execution traces that the index lacks, and no others.
fn release_traces(client: &BackgroundClient, reader: &ViewReader) {
    let indexed_length = count_unindexed(client, reader).map(|count| reader.length() - count);
    client.shared.view.set_trace_start(indexed_length);
}

fn count_unindexed(client: &BackgroundClient, reader: &ViewReader) -> Option<u64> {
    let service = reader.application().get_history_service()?;
    let indexed_length = service.read_indexed_length(&client.directory.data_path())?;
    Some(reader.length().saturating_sub(indexed_length))
}
