//! Erases a removed device's directory once the hubs store every entry in it.
//!
//! A removed device gets no checkpoints, so it asks the hubs directly, through the enrolment protocol. The answers that
//! decide are about the storage of the stopped and locked node, so no write can follow them.

use std::collections::BTreeMap;
use std::fs;
use std::time::Duration;

use kumo_log::{Hash, Head, PublicKey, Run, codec};
use kumo_replica::{count_late_copies, find_confirmed_hash};
use kumo_transport::{Address, LinkKind, parse_address, read_stored_address, request_enrolment};
use kumo_view::ViewKind;
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;

use crate::directory::sync_directory;
use crate::{DataDirectory, Node, SetupError};

/// The start of every query: a zero, with which no credential starts. A format byte follows.
pub(crate) const QUERY_PREFIX: &[u8] = &[0];
/// The format byte of a [`CopyQuery`].
const COPY_FORMAT: u8 = 1;
/// The format byte of a list of hubs' keys. The response has [`ADDRESS_RESPONSE_PREFIX`] and an optional address per key.
const ADDRESS_FORMAT: u8 = 2;
const ADDRESS_RESPONSE_PREFIX: &[u8] = b"addresses";
/// The format byte of the credential of a device that may have tried to join before. Release 0.3.0 refuses it as an unknown token.
pub(crate) const REPEATED_JOIN_FORMAT: u8 = 3;
/// The format byte of an age file with the key of a bundle. The response is that key.
pub(crate) const BUNDLE_KEY_FORMAT: u8 = 4;
/// The most keys in one address query, which keeps its response within the size of an enrolment message.
const MAX_ADDRESS_COUNT: usize = 7;
/// The most linked peers that one round asks for addresses.
const MAX_ADDRESS_SOURCES: usize = 3;
/// The response of a hub that knows of the sender's removal, and stores everything in its query.
const COPIED_RESPONSE: &[u8] = b"copied";
/// The most ends in one query, which keeps it within the size of an enrolment message.
const MAX_END_COUNT: usize = 16;
/// The name of `data/` from the decision on. The emptied directory stays.
const ERASED_DIRECTORY: &str = "erased";
pub(crate) const ADDRESS_FILE: &str = "addresses";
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

/// The addresses that peers have reported for the hubs, by key. A handshake verifies the key at each.
type HubAddresses = BTreeMap<PublicKey, Vec<Address>>;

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
            [QUERY_PREFIX, &[COPY_FORMAT], &codec::encode(&query)].concat()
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
    async fn is_copied(
        &self,
        directory: &DataDirectory,
        reported_addresses: &HubAddresses,
    ) -> Result<bool, SetupError> {
        let identity = directory.read_identity()?;
        let mut answers = JoinSet::new();
        for &hub in &self.confirmers {
            let mut addresses = directory.list_member_addresses(&hub)?;
            addresses.extend(reported_addresses.get(&hub).into_iter().flatten().cloned());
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
    /// Then stop the node, and pass the result to [`DataDirectory::erase_if_copied`], since it may have further entries.
    pub async fn wait_until_copied(
        &self,
        directory: &DataDirectory,
        inventory: Option<&Inventory>,
    ) -> HubAddresses {
        let (mut interval, mut addresses) = (MIN_QUERY_INTERVAL, HubAddresses::new());
        loop {
            tokio::time::sleep(interval).await;
            let is_reported = self
                .get_status()
                .await
                .is_ok_and(|status| status.is_removal_reported);
            if !is_reported {
                interval = MIN_QUERY_INTERVAL;
                continue;
            }
            let inventory = match inventory {
                Some(inventory) => Some(inventory.clone()),
                None => self.read_chain_inventory().await,
            };
            if let Some(inventory) = inventory {
                if (inventory.is_copied(directory, &addresses).await).unwrap_or(false) {
                    return addresses;
                }
                addresses = (self.request_hub_addresses(directory, &inventory.confirmers)).await;
            }
            interval = MAX_QUERY_INTERVAL.min(interval * 3 / 2);
        }
    }

    /// The inventory of the confirmed chain alone. A removed node may be unable to rebuild its view.
    async fn read_chain_inventory(&self) -> Option<Inventory> {
        let history = self.shared().history.clone();
        let load_chain = move || history.read_chain_state(history.checkpoint_count()).ok();
        let chain = match self.read_stored_view(ViewKind::Confirmed) {
            Some(reader) => reader.chain().clone(),
            None => tokio::task::spawn_blocking(load_chain).await.ok()??,
        };
        Some(Inventory::new(&chain, &[]))
    }

    /// Asks linked peers for the addresses of `hubs`, since the address gossip omits removed keys.
    async fn request_hub_addresses(
        &self,
        directory: &DataDirectory,
        hubs: &[PublicKey],
    ) -> HubAddresses {
        let mut result = HubAddresses::new();
        if self.settings().configured_peers_only == Some(true) {
            return result;
        }
        let mut links = self.transport().list_links();
        links.sort_by_key(|link| (!hubs.contains(&link.peer), link.kind != LinkKind::Upstream));
        for link in links.into_iter().take(MAX_ADDRESS_SOURCES) {
            let mut peer_addresses =
                (directory.list_member_addresses(&link.peer)).unwrap_or_default();
            // Discovery may have supplied the only address of this peer.
            peer_addresses.push(link.remote_address.into());
            if hubs.contains(&link.peer) {
                (result.entry(link.peer).or_default()).push(link.remote_address.into());
            }
            for keys in hubs.chunks(MAX_ADDRESS_COUNT) {
                let query = [QUERY_PREFIX, &[ADDRESS_FORMAT], &codec::encode(&keys)].concat();
                let (keypair, database) = (self.keypair(), self.database());
                let response =
                    request_enrolment(keypair, &database, link.peer, &peer_addresses, &query).await;
                let Some(texts) = response.ok().and_then(|(_, response)| {
                    let bytes = response.strip_prefix(ADDRESS_RESPONSE_PREFIX)?;
                    codec::decode::<Vec<Option<String>>>("hub addresses", bytes).ok()
                }) else {
                    break;
                };
                for (key, text) in keys.iter().zip(texts) {
                    let address = text.and_then(|text| parse_address(&text).ok());
                    result.entry(*key).or_default().extend(address);
                }
            }
        }
        result
    }

    /// Returns the response to a `query` of `sender` that follows [`QUERY_PREFIX`]. It is empty unless the device may rely on it.
    pub(crate) async fn answer_copy_query(&self, sender: PublicKey, query: &[u8]) -> Vec<u8> {
        let (node, query) = (self.clone(), query.to_vec());
        let response = tokio::task::spawn_blocking(move || match query.split_first()? {
            (&COPY_FORMAT, bytes) => {
                let query = codec::decode("copy query", bytes).ok()?;
                (node.has_copy(sender, &query)).then(|| COPIED_RESPONSE.to_vec())
            }
            (&ADDRESS_FORMAT, bytes) => {
                let keys: Vec<_> = codec::decode("address query", bytes).ok()?;
                node.encode_hub_addresses(sender, &keys)
            }
            (&BUNDLE_KEY_FORMAT, age_file) => node.answer_key_query(sender, age_file),
            _ => None,
        });
        response.await.ok().flatten().unwrap_or_default()
    }

    /// Tells a removed `sender` the addresses of those `keys` that are confirmers.
    fn encode_hub_addresses(&self, sender: PublicKey, keys: &[PublicKey]) -> Option<Vec<u8>> {
        let reader = self.read_stored_view(ViewKind::Confirmed)?;
        if keys.len() > MAX_ADDRESS_COUNT || !is_removed(reader.chain(), &sender) {
            return None;
        }
        let path = self.data_path().join(ADDRESS_FILE);
        let addresses = Vec::from_iter(keys.iter().map(|key| {
            reader.chain().confirmers().find_index(key)?;
            Some(read_stored_address(&path, self.database(), self.keypair(), key)?.to_string())
        }));
        Some([ADDRESS_RESPONSE_PREFIX, &codec::encode(&addresses)].concat())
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
        is_removed(chain, &sender)
            && chain.confirmers().find_index(&self.public_key()).is_some()
            && query.checkpoint_count <= chain.checkpoint_count()
            && history.find_last_hash(query.checkpoint_count) == Some(query.last_hash)
            && query.ends.iter().all(is_confirmed)
            && history.get_first_index() == 0
            && history.find_missing_range(0).is_none()
    }
}

fn is_removed(chain: &kumo_chain::ChainState, key: &PublicKey) -> bool {
    (chain.membership().get_member(key)).is_some_and(|member| member.roles.is_empty())
}

impl DataDirectory {
    /// The configured addresses, any of which may be that of `key`, and its stored one.
    fn list_member_addresses(&self, key: &PublicKey) -> Result<Vec<Address>, SetupError> {
        let (identity, settings) = (self.read_identity()?, self.read_settings()?);
        let path = self.data_path().join(ADDRESS_FILE);
        let stored = read_stored_address(&path, identity.database, &identity.keypair, key)
            .filter(|_| settings.configured_peers_only != Some(true));
        let configured = settings.parse_peers()?.into_iter().map(|peer| peer.address);
        Ok(configured.chain(stored).collect())
    }

    /// Erases the directory of a stopped node, if a majority of the hubs that it knows answers that the node is removed,
    /// and that their confirmed history has every entry in the directory.
    pub async fn erase_if_copied(&self, addresses: &HubAddresses) -> Result<Erasure, SetupError> {
        let lock = self.lock()?;
        let inventory = match self.read_inventory() {
            Ok(inventory) => inventory,
            Err(error) => return Ok(Erasure::Refused(error.to_string())),
        };
        if !inventory.is_copied(self, addresses).await? {
            return Ok(Erasure::Pending(inventory));
        }
        // That record has the names of items, and only the identity gives its path.
        if let Some(path) = crate::marker::find_restrictions_path(&self.read_identity()?)
            && let Err(error) = crate::restrictions::remove_record(&path)
        {
            tracing::warn!("cannot delete the names of the protected items: {error}");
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
