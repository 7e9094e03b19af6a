//! Erases a removed device's directory once the hubs store every entry in it.
//!
//! A removed device gets no checkpoints, so it asks the hubs directly, through the enrolment protocol. The answers that
//! decide are about the storage of the stopped and locked node, so no write can follow them.

use std::fs;
use std::time::Duration;

use kumo_log::{Hash, Head, PublicKey, Run, codec};
use kumo_replica::{count_late_copies, find_confirmed_hash};
use kumo_transport::{read_stored_address, request_enrolment};
use kumo_view::ViewKind;
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;

use crate::directory::sync_directory;
use crate::{DataDirectory, Node, SetupError};

/// The start of a [`CopyQuery`]: a zero, with which no credential starts, and the format's version.
pub(crate) const QUERY_PREFIX: &[u8] = &[0, 1];
/// The response of a hub that knows of the sender's removal, and stores everything in its query.
const COPIED_RESPONSE: &[u8] = b"copied";
/// The most ends in one query, which keeps it within the size of an enrolment message.
const MAX_END_COUNT: usize = 16;
/// The name of `data/` from the decision on. The emptied directory stays.
const ERASED_DIRECTORY: &str = "erased";
const MIN_QUERY_INTERVAL: Duration = Duration::from_secs(1);
const MAX_QUERY_INTERVAL: Duration = Duration::from_secs(300);

/// The last of some consecutive entries. Its chain hash covers them all.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct BranchEnd {
    writer: PublicKey,
    head: Head,
    hash: Hash,
}

/// A chain, and entries that it does not confirm.
#[derive(Debug, Serialize, Deserialize)]
struct CopyQuery {
    checkpoint_count: u64,
    last_hash: Hash,
    ends: Vec<BranchEnd>,
}

/// What a device stores, including the unconfirmed entries of other members.
#[derive(Clone, Debug)]
pub struct Inventory {
    confirmers: Vec<PublicKey>,
    /// At least one encoded [`CopyQuery`].
    queries: Vec<Vec<u8>>,
}

/// The result of [`DataDirectory::erase_if_copied`].
#[derive(Debug)]
pub enum Erasure {
    /// The directory has no data, identity or settings any more.
    Completed,
    /// Too few hubs have confirmed the removal and this inventory. Pass it to [`Node::wait_until_copied`].
    Pending(Inventory),
    /// The directory may have writes about which no hub can be asked, for this reason.
    Refused(String),
}

impl Inventory {
    fn new(chain: &kumo_chain::ChainState, runs: &[Run]) -> Self {
        let branches = runs.chunk_by(|run, next| {
            run.slice.log == next.slice.log && run.end_hash == next.previous_hash
        });
        let ends = Vec::from_iter(branches.filter_map(<[Run]>::last).map(|run| BranchEnd {
            writer: run.header.writer,
            head: Head {
                log: run.slice.log,
                length: run.slice.end(),
            },
            hash: run.end_hash,
        }));
        let encode_query = |ends: &[BranchEnd]| {
            let query = CopyQuery {
                checkpoint_count: chain.checkpoint_count(),
                last_hash: chain.last_hash(),
                ends: ends.to_vec(),
            };
            [QUERY_PREFIX, &codec::encode(&query)].concat()
        };
        Self {
            confirmers: chain.confirmers().keys.to_vec(),
            queries: match ends.is_empty() {
                true => vec![encode_query(&[])],
                false => ends.chunks(MAX_END_COUNT).map(encode_query).collect(),
            },
        }
    }

    /// Whether a majority of the confirmers answers every query of the node in `directory` with [`COPIED_RESPONSE`].
    async fn is_copied(&self, directory: &DataDirectory) -> Result<bool, SetupError> {
        let (identity, settings) = (directory.read_identity()?, directory.read_settings()?);
        let address_path = directory.data_path().join("addresses");
        let mut answers = JoinSet::new();
        for &hub in &self.confirmers {
            let mut addresses =
                Vec::from_iter(settings.parse_peers()?.into_iter().map(|peer| peer.address));
            if settings.configured_peers_only != Some(true) {
                addresses.extend(read_stored_address(
                    &address_path,
                    identity.database,
                    &identity.keypair,
                    &hub,
                ));
            }
            let (identity, queries) = (identity.clone(), self.queries.clone());
            answers.spawn(async move {
                for query in &queries {
                    let result = request_enrolment(
                        &identity.keypair,
                        &identity.database,
                        hub,
                        &addresses,
                        query,
                    )
                    .await;
                    if !result.is_ok_and(|(_, response)| response == COPIED_RESPONSE) {
                        return false;
                    }
                }
                true
            });
        }
        let mut copy_count = 0;
        while let Some(answer) = answers.join_next().await {
            copy_count += usize::from(answer.unwrap_or(false));
            if copy_count > self.confirmers.len() / 2 {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

impl Node {
    /// Waits until a majority of the hubs knows that this node in `directory` is removed, and stores `inventory`.
    /// Then stop the node, and call [`DataDirectory::erase_if_copied`], since it may have further entries.
    pub async fn wait_until_copied(
        &self,
        directory: &DataDirectory,
        inventory: Option<&Inventory>,
    ) {
        let mut interval = MIN_QUERY_INTERVAL;
        loop {
            tokio::time::sleep(interval).await;
            let is_reported = self
                .get_status()
                .await
                .is_ok_and(|status| status.is_removal_reported);
            let read_chain = || {
                Some(Inventory::new(
                    self.read_stored_view(ViewKind::Confirmed)?.chain(),
                    &[],
                ))
            };
            if !is_reported {
                interval = MIN_QUERY_INTERVAL;
            } else if let Some(inventory) = inventory.cloned().or_else(read_chain)
                && inventory.is_copied(directory).await.unwrap_or(false)
            {
                return;
            } else {
                interval = MAX_QUERY_INTERVAL.min(interval * 3 / 2);
            }
        }
    }

    /// Returns the response to the encoded [`CopyQuery`] of `sender`, which is empty unless the device may rely on this hub.
    pub(crate) async fn answer_copy_query(&self, sender: PublicKey, query: &[u8]) -> Vec<u8> {
        let (node, query) = (self.clone(), codec::decode("copy query", query));
        let has_copy = tokio::task::spawn_blocking(move || {
            query.is_ok_and(|query| node.has_copy(sender, &query))
        });
        match has_copy.await {
            Ok(true) => COPIED_RESPONSE.to_vec(),
            _ => Vec::new(),
        }
    }

    fn has_copy(&self, sender: PublicKey, query: &CopyQuery) -> bool {
        let Ok(reader) = self.read_view(ViewKind::Confirmed) else {
            return false;
        };
        let (chain, history) = (reader.chain(), &self.shared().history);
        let is_confirmed = |end: &BranchEnd| {
            find_confirmed_hash(history, chain, end.writer, end.head)
                .is_ok_and(|found| found == Some((end.head, end.hash)))
        };
        (chain.membership().get_member(&sender)).is_some_and(|member| member.roles.is_empty())
            && chain.confirmers().find_index(&self.public_key()).is_some()
            && query.checkpoint_count <= chain.checkpoint_count()
            && history.find_last_hash(query.checkpoint_count) == Some(query.last_hash)
            && query.ends.iter().all(is_confirmed)
            && history.get_first_index() == 0
            && history.find_missing_range(0).is_none()
    }
}

impl DataDirectory {
    /// Erases the directory of a stopped node, if a majority of the hubs that it knows answers that the node is removed,
    /// and that their confirmed history has every entry in the directory.
    pub async fn erase_if_copied(&self) -> Result<Erasure, SetupError> {
        let lock = self.lock()?;
        let inventory = match self.read_inventory() {
            Ok(inventory) => inventory,
            Err(error) => return Ok(Erasure::Refused(error.to_string())),
        };
        if !inventory.is_copied(self).await? {
            return Ok(Erasure::Pending(inventory));
        }
        let (source, target) = (self.data_path(), self.path().join(ERASED_DIRECTORY));
        fs::rename(&source, target).map_err(SetupError::for_file(&source))?;
        sync_directory(self.path())?;
        drop(lock);
        self.finish_erasure()?;
        Ok(Erasure::Completed)
    }

    /// Completes an erasure that a crash may have interrupted. Returns whether the directory is erased.
    pub fn finish_erasure(&self) -> Result<bool, SetupError> {
        let erased_path = self.path().join(ERASED_DIRECTORY);
        if !erased_path.exists() || self.data_path().exists() {
            return Ok(false);
        }
        for directory in [&erased_path, self.path()] {
            let remove_entry = |entry: std::io::Result<fs::DirEntry>| match entry?.path() {
                path if path == erased_path => Ok(()),
                path if path.is_dir() => fs::remove_dir_all(path),
                path => fs::remove_file(path),
            };
            (fs::read_dir(directory).and_then(|mut entries| entries.try_for_each(remove_entry)))
                .map_err(SetupError::for_file(directory))?;
            sync_directory(directory)?;
        }
        Ok(true)
    }

    fn read_inventory(&self) -> Result<Inventory, SetupError> {
        let refuse = |cause| Err(SetupError::invalid_file(self.path(), cause));
        if !self.list_unmerged_bundles().is_empty() {
            return refuse("it has a bundle with the writes of a former chain");
        }
        let mut storage = self.open_storage()?;
        if !storage.take_recovered_branches().is_empty() {
            return refuse("it has entries of a forked log");
        }
        if count_late_copies(&storage) > 0 {
            return refuse("it has copies of waived operations");
        }
        let runs = storage.load_unconfirmed_runs(PublicKey::default(), usize::MAX)?;
        match storage.chain() {
            Some(chain) => Ok(Inventory::new(chain, &runs)),
            None => refuse("it has no genesis record"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_directory_with_a_copy_of_a_waived_operation_has_no_inventory() {
        let path = tempfile::tempdir().unwrap();
        let directory = DataDirectory::new(path.path());
        let mut storage = directory.open_storage().unwrap();
        // The key of a late copy's record starts with `C`.
        storage.put_record(b"C0", vec![0]).unwrap();
        storage.sync_now().unwrap();
        drop(storage);
        let error = directory.read_inventory().err().unwrap().to_string();
        assert!(error.contains("copies of waived operations"), "{error}");
    }
}
