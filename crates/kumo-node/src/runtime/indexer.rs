//! Keeps the application's index of a confirmer's history current.

use std::time::Duration;

use kumo_view::{ViewKind, ViewReader};
use tokio::time::sleep;

use super::reconciliation::BackgroundClient;

const INDEXING_INTERVAL: Duration = Duration::from_secs(5);
/// The pause after a failure, such as a full disk or history that is still being fetched.
const RETRY_INTERVAL: Duration = Duration::from_secs(30);

/// Deletes the index of the positions that history has lost, since other entries may get those.
pub(super) fn truncate_index(client: &BackgroundClient) -> std::io::Result<()> {
    let (history, application) = (&client.shared.history, client.shared.view.application());
    let length = match history.checkpoint_count().checked_sub(1) {
        // A node whose history starts after a snapshot may lack the header.
        Some(index) => (history.read_header(index)).map_or(0, |header| header.0.confirmed_length),
        None => 0,
    };
    if let Some(service) = application.get_history_service() {
        service.truncate_index(length, &client.directory.data_path())?;
    }
    Ok(())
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
            Ok(true) => super::allocator::release_thread_memory(),
            Err(error) => {
                tracing::debug!(%error, "history is not indexed yet");
                return false;
            }
        }
        tokio::task::yield_now().await;
    }
    true
}
