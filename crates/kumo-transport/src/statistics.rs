//! The counters and the link list of a transport, which any thread may read.

use std::{
    collections::BTreeMap,
    net::SocketAddr,
    sync::{Arc, atomic::AtomicU64},
    time::Duration,
};

use kumo_log::PublicKey;
use kumo_sync::topology::{Address, LinkId, LinkKind};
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

/// Why a dial failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DialFailure {
    /// The peer answered, and refused the name of the protocol, which includes the database's tag.
    #[error("it belongs to another database, or runs a release that cannot connect")]
    OtherDatabase,
    /// The peer answered, and does not know this node as a member.
    #[error("it does not know this node as a member")]
    NotMember,
    /// Any other error.
    #[error("{0}")]
    Other(String),
}

impl From<&std::io::Error> for DialFailure {
    fn from(error: &std::io::Error) -> Self {
        match error.get_ref().and_then(|source| source.downcast_ref()) {
            Some(rustls::Error::AlertReceived(rustls::AlertDescription::NoApplicationProtocol)) => {
                Self::OtherDatabase
            }
            _ => Self::Other(error.to_string()),
        }
    }
}

/// What the engine publishes for the handle.
pub(crate) struct Statistics {
    pub listen_address: Mutex<SocketAddr>,
    pub bytes: Arc<ByteCounters>,
    /// Each link that is up, with its current round trip in microseconds.
    pub links: Mutex<BTreeMap<LinkId, (LinkInfo, Arc<AtomicU64>)>>,
    pub timeout_count: AtomicU64,
    pub connection_count: AtomicU64,
    pub bulk_progress_count: AtomicU64,
    /// Each configured address and each hub that has refused this node, with the cause if its last dial failed.
    pub dial_failures: Mutex<BTreeMap<Address, Option<DialFailure>>>,
}
