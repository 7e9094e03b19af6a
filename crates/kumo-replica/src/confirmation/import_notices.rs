//! Tells the linked confirmers that this node has imported only part of a backup.
//!
//! They copy that part, and would otherwise elect a leader that confirms over the rest.

use std::{collections::BTreeSet, time::Duration};

use kumo_log::PublicKey;
use kumo_sync::{
    replication::{Access, Peers, Topic, TopicMessage},
    topology::LinkId,
};
use serde::{Deserialize, Serialize};

use crate::{
    RequestError,
    context::{Context, records::RecordKind, storage::ChainStorage},
    local_log::readiness::Readiness,
    replication::bundle::import::{may_import_backup, store_required_count},
    rpc::{Call, Destination, Method, RpcRequest, send_request},
};

/// The time between two notices to a confirmer that has not acknowledged one.
const NOTICE_INTERVAL: Duration = Duration::from_secs(1);

/// Says whether the sender's import is unfinished. It is valid until the next notice, or until the link closes.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct ImportNotice(bool);

impl RpcRequest for ImportNotice {
    const METHOD: Method = Method::IMPORT_NOTICE;
    type Response = ();
}

/// A non-member can send no request, so its notice is a message of the link.
impl TopicMessage for ImportNotice {
    const TOPIC: Topic = Topic::IMPORT_NOTICE;
}

#[derive(Default)]
pub(crate) struct ImportNotices {
    /// The links whose peers know that this node's import is unfinished.
    notified_links: BTreeSet<LinkId>,
    /// The links whose peers have an unfinished import.
    importing_links: BTreeSet<LinkId>,
    /// The links whose peers know that this non-member has no unfinished import.
    released_links: BTreeSet<LinkId>,
    /// The links of the non-members that have reported that.
    finished_links: BTreeSet<LinkId>,
    send_at: Duration,
    ignores_devices: bool,
}

impl ImportNotices {
    /// From now on, only a confirmer's notice counts. A stolen key must not block the operator for good.
    pub fn ignore_devices(&mut self) {
        self.ignores_devices = true;
    }

    pub fn advance(&mut self, context: &mut Context, readiness: &mut Readiness) {
        let may_have_backup = may_import_backup(&context.storage, &context.env.key());
        if !may_have_backup && context.peers.local_status().quorum_distance.is_some() {
            // The hubs confirm, so a later restore must not wait for this import.
            store_required_count(context, None);
        }
        let Context {
            storage,
            peers,
            env,
        } = context;
        let has_lost_data = RecordKind::DataLoss.is_present(storage);
        if !may_have_backup {
            readiness.discard_unknown_count();
        }
        // A hub that the rest of the backup promotes is no confirmer of the partial chain.
        let awaits_devices = has_lost_data && !self.ignores_devices;
        let importing_keys =
            || (self.importing_links.iter()).filter_map(|link| Some(peers.get(*link)?.key));
        let importing_device =
            importing_keys().find(|key| awaits_devices && !storage.is_confirmer(key));
        let importing_device = importing_device.or_else(|| {
            (awaits_devices.then(|| self.find_unenrolled_importer(storage, peers))).flatten()
        });
        readiness.importing_hub =
            importing_device.or(importing_keys().find(|key| storage.is_confirmer(key)));
        let is_unfinished = match storage.is_confirmer(&env.key()) {
            // A failed import on an intact hub must not delay an election. A device has a link to only one hub.
            true => {
                (readiness.is_import_unfinished() && has_lost_data) || importing_device.is_some()
            }
            false => {
                // An intact device whose chain has passed the end of the bundle lacks no checkpoint of it.
                (readiness.find_required_count())
                    .is_some_and(|count| may_have_backup || count >= storage.checkpoint_count())
                    && peers.local_status().quorum_distance.is_none()
            }
        };
        if storage.checkpoint_count() > 0
            && peers.local_status().quorum_distance.is_none()
            && storage
                .chain()
                .membership()
                .get_member(&env.key())
                .is_none()
        {
            self.send_link_notices(peers, is_unfinished);
        }
        if !is_unfinished && self.notified_links.is_empty() {
            return;
        }
        let outdated_peers = Vec::from_iter(peers.iter().filter(|(link, peer)| {
            storage.is_confirmer(&peer.key) && self.notified_links.contains(link) != is_unfinished
        }));
        if !outdated_peers.is_empty() && env.is_due(self.send_at) {
            self.send_at = env.now() + NOTICE_INTERVAL;
            env.wake_at(self.send_at);
            for (_, peer) in outdated_peers {
                let destination = Destination::Member(peer.key);
                send_request(env, destination, &ImportNotice(is_unfinished));
            }
        }
    }

    pub fn answer_request(&mut self, call: Call<ImportNotice>, context: &mut Context) {
        let links = &mut self.importing_links;
        let response = apply_notice(links, &context.peers, &call.sender, &call.request);
        (call.responder).send_result(&mut context.env, response.as_ref());
    }

    pub fn handle_response(
        &mut self,
        (notice, ()): (ImportNotice, ()),
        signer: PublicKey,
        peers: &Peers,
    ) {
        apply_notice(&mut self.notified_links, peers, &signer, &notice);
        self.send_at = Duration::ZERO;
    }

    pub fn remove_link(&mut self, link: LinkId) {
        self.notified_links.remove(&link);
        self.importing_links.remove(&link);
        self.released_links.remove(&link);
        self.finished_links.remove(&link);
    }

    pub fn handle_link_notice(&mut self, link: LinkId, ImportNotice(is_unfinished): ImportNotice) {
        set_contained(&mut self.finished_links, link, !is_unfinished);
    }

    /// Sends this non-member's state to each member that assumes the other one.
    fn send_link_notices(&mut self, peers: &mut Peers, is_unfinished: bool) {
        let members = (peers.iter()).filter(|(_, peer)| peer.access == Access::Member);
        for link in Vec::from_iter(members.map(|(link, _)| link)) {
            if set_contained(&mut self.released_links, link, !is_unfinished) {
                peers.send(link, &ImportNotice(is_unfinished).to_message());
            }
        }
    }

    /// Returns a non-member that has as many checkpoints as this node, unless that has a quorum. It has them from a
    /// bundle, whose rest may enrol it. Its import counts as unfinished until it reports otherwise.
    fn find_unenrolled_importer(&self, storage: &ChainStorage, peers: &Peers) -> Option<PublicKey> {
        let checkpoint_count = storage.checkpoint_count();
        if checkpoint_count == 0 || peers.local_status().quorum_distance.is_some() {
            return None;
        }
        let (_, peer) = peers.iter().find(|(link, peer)| {
            peer.access == Access::Unknown
                && peer.checkpoint_count() == checkpoint_count
                && !self.finished_links.contains(link)
        })?;
        Some(peer.key)
    }
}

/// Fails if this confirmer or a linked one has only part of a bundle.
pub(super) fn check_imports(
    storage: &ChainStorage,
    readiness: &Readiness,
) -> Result<(), RequestError> {
    if readiness.is_import_unfinished() {
        return Err(RequestError::ImportUnfinished);
    }
    let name = (readiness.importing_hub)
        .map(|key| storage.find_name(&key).unwrap_or_else(|| key.to_string()));
    name.map_or(Ok(()), |name| Err(RequestError::PeerImportUnfinished(name)))
}

/// Adds the link to `key` to `links`, or removes it. Returns `None` if there is no such link.
fn apply_notice(
    links: &mut BTreeSet<LinkId>,
    peers: &Peers,
    key: &PublicKey,
    &ImportNotice(is_unfinished): &ImportNotice,
) -> Option<()> {
    set_contained(links, peers.find_link(key)?, is_unfinished);
    Some(())
}

/// Returns whether `links` has changed.
fn set_contained(links: &mut BTreeSet<LinkId>, link: LinkId, is_contained: bool) -> bool {
    match is_contained {
        true => links.insert(link),
        false => links.remove(&link),
    }
}
