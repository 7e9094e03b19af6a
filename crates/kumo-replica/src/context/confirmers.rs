//! This node's relation to the confirmers.

use std::time::Duration;

use kumo_log::PublicKey;
use kumo_sync::{replication::Peers, topology::LinkKind};

use crate::context::storage::ChainStorage;

/// This node's part in confirmation, as other components see it.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct ConfirmerRole {
    pub is_confirmer: bool,
    pub is_leader: bool,
    pub leader: Option<PublicKey>,
    /// Whether it is a confirmer in a majority that makes progress.
    pub is_confirming: bool,
    /// When it last heard its leader or, as the leader, a majority.
    pub quorum_seen_at: Option<Duration>,
}

pub(crate) fn has_confirmer_link(storage: &ChainStorage, peers: &Peers) -> bool {
    peers
        .iter()
        .any(|(_, peer)| !peer.is_silent && storage.is_confirmer(&peer.key))
}

/// Whether this confirmer and those that it has live links to are a majority.
pub(crate) fn is_linked_to_majority(storage: &ChainStorage, peers: &Peers) -> bool {
    let mesh = (peers.iter()).filter(|(_, peer)| peer.kind == LinkKind::Mesh && !peer.is_silent);
    mesh.count() + 1 >= storage.chain().confirmers().majority()
}
