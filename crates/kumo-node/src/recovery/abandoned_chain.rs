//! Detects that a hub has copied a chain that the operator has abandoned.

use std::time::Duration;

use crate::{DataDirectory, Node};

const POLL_INTERVAL: Duration = Duration::from_secs(2);

impl Node {
    /// Waits until this hub, which has lost its data, has another chain than the one that a majority confirms by an
    /// operator's choice. Returns the address to pass to [`follow_chain`](super::follow_chain) after a shutdown.
    pub async fn wait_for_chosen_peer(&self, directory: &DataDirectory) -> String {
        let path = directory.data_path().join("addresses");
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            let Ok(status) = self.get_status().await else {
                return std::future::pending().await;
            };
            let find_address = |key| {
                kumo_transport::read_stored_address(&path, self.database(), self.keypair(), &key)
            };
            if let Some(address) = status.peer_to_follow.and_then(find_address) {
                return address.to_string();
            }
            // A node learns of a loss only at a start.
            if status.has_quorum
                && status.confirmer_state != Some(kumo_replica::ConfirmerState::Recovering)
                && status.checkpoint_count >= status.known_checkpoint_count
            {
                return std::future::pending().await;
            }
        }
    }
}
