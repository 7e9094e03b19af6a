//! The operations that accompany an enrolment, such as the new member's limits. They are outside `data/`, so a wipe keeps them.

use std::path::PathBuf;
use std::time::{Duration, Instant};
use std::{fs, io};

use kumo_log::{Hash, codec};
use kumo_view::{ViewKind, ViewReader};

use super::CONFIRMATION_TIMEOUT;
use crate::{Node, NodeError, RequestError, WriteOptions};

/// Its name has the version of its files' format.
const DIRECTORY_NAME: &str = "invitations-1";
/// How long a join waits for a quorum, as during an election.
const QUORUM_TIMEOUT: Duration = Duration::from_secs(8);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The authenticator is the token's secret, so only its hash is stored.
fn hash_authenticator(authenticator: &[u8; 16]) -> Hash {
    Hash::compute("kumo invitation file 1", &[authenticator])
}

impl Node {
    fn get_invitation_directory(&self) -> PathBuf {
        self.data_path().with_file_name(DIRECTORY_NAME)
    }

    pub(super) fn store_invitation_operations(
        &self,
        authenticator: &[u8; 16],
        operations: &[Vec<u8>],
    ) -> io::Result<()> {
        let directory = self.get_invitation_directory();
        fs::create_dir_all(&directory)?;
        let path = directory.join(hash_authenticator(authenticator).to_string());
        let temporary_path = path.with_extension("tmp");
        fs::write(&temporary_path, codec::encode(&operations))?;
        fs::File::options()
            .write(true)
            .open(&temporary_path)?
            .sync_all()?;
        fs::rename(temporary_path, path)?;
        kumo_platform::sync_directory(&directory)
    }

    pub(super) fn load_invitation_operations(
        &self,
        authenticator: &[u8; 16],
    ) -> Option<Vec<Vec<u8>>> {
        let path =
            (self.get_invitation_directory()).join(hash_authenticator(authenticator).to_string());
        codec::decode("invitation", &fs::read(path).ok()?).ok()
    }

    /// Waits until the view has the checkpoints that the route to a quorum reports. An older view could take the name
    /// of another admin's member for unused, and give that member the limits.
    pub(super) async fn wait_for_known_checkpoints(&self) -> Result<(), NodeError> {
        let (deadline, _demand) = (Instant::now() + QUORUM_TIMEOUT, self.demand_current_view());
        let status = loop {
            match self.get_status().await? {
                status if status.has_quorum => break status,
                _ if Instant::now() >= deadline => return Err(RequestError::NoQuorum.into()),
                _ => tokio::time::sleep(POLL_INTERVAL).await,
            }
        };
        let is_current = |reader: &ViewReader| {
            reader.chain().checkpoint_count() >= status.known_checkpoint_count
        };
        let reader = self
            .wait_for_view(ViewKind::Confirmed, CONFIRMATION_TIMEOUT, is_current)
            .await?;
        is_current(&reader)
            .then_some(())
            .ok_or(RequestError::CatchingUp.into())
    }

    /// Returns once the operations are confirmed, so that the new member's first view has them.
    pub(super) async fn save_invitation_operations(
        &self,
        operations: Vec<Vec<u8>>,
    ) -> Result<(), String> {
        if operations.is_empty() {
            return Ok(());
        }
        let describe_failure = |cause: &dyn std::fmt::Display| {
            format!("the member's limits are not in force: {cause}; repeat the command later")
        };
        let options = WriteOptions {
            precheck: false,
            idempotency: None,
        };
        let saved = (self.write_operations(operations, options).await)
            .map_err(|error| describe_failure(&error))?;
        let receipt = (self
            .wait_for_confirmation(saved.last(), CONFIRMATION_TIMEOUT)
            .await)
            .map_err(|error| describe_failure(&error))?;
        match receipt.outcome.reason() {
            Some(reason) => Err(describe_failure(&reason.name())),
            None if !receipt.is_confirmed => Err(describe_failure(&"they are not confirmed yet")),
            None => Ok(()),
        }
    }
}
