//! Keeps the application's index of a confirmer's history current.

use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use kumo_view::{ViewKind, ViewReader};
use tokio::time::sleep;

use super::reconciliation::BackgroundClient;

const INDEXING_INTERVAL: Duration = Duration::from_secs(5);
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

pub(super) async fn run_indexer(client: &BackgroundClient) {
    let mut routes = client.shared.hub_route.subscribe();
    while routes
        .wait_for(|route| route.confirmer_epoch.is_some())
        .await
        .is_ok()
    {
        let is_current = match client.shared.view.read(ViewKind::Confirmed) {
            Some(reader) => update_index(client, &reader).await,
            None => true,
        };
        sleep(if is_current {
            INDEXING_INTERVAL
        } else {
            RETRY_INTERVAL
        })
        .await;
    }
}

/// Indexes at least the entries of the confirmed `reader`. Returns false after a failure.
pub(super) async fn update_index(client: &BackgroundClient, reader: &ViewReader) -> bool {
    while let Some(service) = reader.application().get_history_service() {
        match service.extend_index(reader, &client.directory.data_path(), &|| {
            client.shared.is_stopped()
        }) {
            Ok(false) => break,
            Ok(true) => {
                super::allocator::release_thread_memory();
                if let Err(error) =
                    record_indexed_chain(&client.directory.data_path(), reader.chain())
                {
                    tracing::debug!(%error, "cannot record the indexed chain");
                }
            }
            Err(error) => {
                tracing::debug!(%error, "history is not indexed yet");
                return false;
            }
        }
        tokio::task::yield_now().await;
    }
    true
}
