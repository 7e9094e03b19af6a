//! The counters and the link list of a transport, which any thread may read.

use std::{
    collections::BTreeMap,
    net::SocketAddr,
    sync::{Arc, atomic::AtomicU64},
    time::Duration,
};

use kumo_log::PublicKey;
use kumo_sync::topology::{LinkId, LinkKind};
use parking_lot::Mutex;

use crate::socket::ByteCounters;

/// The state of one link that is up.
#[derive(Clone, Debug)]
pub struct LinkInfo {
    /// The link.
    pub link: LinkId,
    /// The peer's key.
    pub peer: PublicKey,
    /// What the peer is to this node.
    pub kind: LinkKind,
    /// The remote end of the socket.
    pub remote_address: SocketAddr,
    /// Whether the link runs on QUIC, and not on TCP.
    pub is_quic: bool,
    /// The smallest recent round-trip time.
    pub round_trip: Duration,
}

/// What the engine publishes for the handle.
pub(crate) struct Statistics {
    pub listen_address: Mutex<SocketAddr>,
    pub bytes: Arc<ByteCounters>,
    /// Each link that is up, with its current round trip in microseconds.
    pub links: Mutex<BTreeMap<LinkId, (LinkInfo, Arc<AtomicU64>)>>,
    pub timeout_count: AtomicU64,
    pub connection_count: AtomicU64,
}
