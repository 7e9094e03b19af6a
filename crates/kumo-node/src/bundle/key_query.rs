//! A member that a bundle's exporter did not know gets the bundle's key from a peer that it knew.

use kumo_log::PublicKey;
use kumo_transport::{Address, LinkKind, read_stored_address, request_enrolment};
use kumo_view::ViewKind;
use tokio::task::JoinSet;

use super::{BundleError, BundleHeader, BundleKey, BundleKeys};
use crate::Node;
use crate::erasure::{ADDRESS_FILE, BUNDLE_KEY_FORMAT, QUERY_PREFIX};

/// The most linked peers, and the most further hubs, that are asked.
const MAX_SOURCE_COUNT: usize = 3;

impl Node {
    /// Returns the keys of the bundle with `header`, or `None` if that is not encrypted. A node that is no recipient asks its peers.
    pub async fn decrypt_bundle_keys(
        &self,
        header: &BundleHeader,
    ) -> Result<Option<BundleKeys>, BundleError> {
        header.check_database(self.database())?;
        let Some(table) = &header.key_table else {
            return Ok(None);
        };
        if let Some(keys) = table.decrypt_keys(&BundleKey::from_keypair(self.keypair())) {
            return Ok(Some(keys));
        }
        let mut responses = JoinSet::new();
        for (peer, addresses) in self.list_key_sources() {
            let Some(age_file) = table.find_member_file(&peer) else {
                continue;
            };
            let query = [QUERY_PREFIX, &[BUNDLE_KEY_FORMAT], age_file].concat();
            let (keypair, database) = (self.keypair().clone(), self.database());
            responses.spawn(async move {
                request_enrolment(&keypair, &database, peer, &addresses, &query).await
            });
        }
        while let Some(result) = responses.join_next().await {
            if let Ok(Ok((_, response))) = result
                && let Ok(key) = String::from_utf8_lossy(&response).parse()
                && let Some(keys) = table.decrypt_keys(&key)
            {
                return Ok(Some(keys));
            }
        }
        Err(BundleError::NotRecipient)
    }

    /// Returns the peers to ask, with their addresses. A node without a link has none.
    fn list_key_sources(&self) -> Vec<(PublicKey, Vec<Address>)> {
        let reader = self.read_stored_view(ViewKind::Confirmed);
        let hubs = reader.map_or(Vec::new(), |reader| {
            reader.chain().confirmers().keys.to_vec()
        });
        let mut links = self.transport().list_links();
        links.sort_by_key(|link| (!hubs.contains(&link.peer), link.kind != LinkKind::Upstream));
        links.truncate(MAX_SOURCE_COUNT);
        let mut sources = Vec::from_iter(
            links
                .iter()
                .map(|link| (link.peer, vec![link.remote_address.into()])),
        );
        if self.settings().configured_peers_only != Some(true) && !links.is_empty() {
            let other_hubs = (hubs.into_iter()).filter(|hub| {
                *hub != self.public_key() && links.iter().all(|link| link.peer != *hub)
            });
            sources.extend(
                other_hubs
                    .take(MAX_SOURCE_COUNT)
                    .map(|hub| (hub, Vec::new())),
            );
            let path = self.data_path().join(ADDRESS_FILE);
            for (peer, addresses) in &mut sources {
                addresses.extend(read_stored_address(
                    &path,
                    self.database(),
                    self.keypair(),
                    peer,
                ));
            }
        }
        sources
    }

    /// Returns the key in `age_file` as text, if `sender` is a current member. Such a member may download all data anyway.
    pub(crate) fn answer_key_query(&self, sender: PublicKey, age_file: &[u8]) -> Option<Vec<u8>> {
        let reader = self.read_view(ViewKind::Confirmed).ok()?;
        if reader.chain().membership().get_roles(&sender).is_empty() {
            return None;
        }
        let text = BundleKey::from_keypair(self.keypair()).decrypt_text(age_file)?;
        Some(text.parse::<BundleKey>().ok()?.expose_text().into_bytes())
    }
}
