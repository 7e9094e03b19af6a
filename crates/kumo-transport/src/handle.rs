//! The public handle of a running transport.
#![allow(unused)]

use std::{io, net::SocketAddr, time::Duration};

use bytes::Bytes;
use kumo_log::PublicKey;
use kumo_sync::topology::{Lane, LinkId, LinkKind, MemberSet};

use crate::{Event, TransportConfig};

/// A transport could not start.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    /// The listening socket could not be opened.
    #[error("cannot listen on {address}: {source}")]
    Listen {
        /// The configured address.
        address: SocketAddr,
        /// The operating system's error.
        source: io::Error,
    },
}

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
    /// The smallest recent round-trip time.
    pub round_trip: Duration,
}

/// A running transport. No method blocks, and all may be called from any thread. The transport
/// stops when the last clone is dropped.
#[derive(Clone)]
pub struct Transport {}

impl Transport {
    /// Listens and starts dialing, on the current tokio runtime. `on_event` is called from that
    /// runtime, in order, and must not block: queue the event. [`Permit`](crate::Permit) values
    /// bound that queue.
    pub fn start(
        config: TransportConfig,
        members: MemberSet,
        on_event: impl FnMut(Event) + Send + 'static,
    ) -> Result<Self, StartError> {
        todo!()
    }

    /// Queues a message. It is dropped if `link` is down.
    pub fn send(&self, link: LinkId, lane: Lane, message: Bytes) {}

    /// Closes `link` after its queued control messages. [`Event::LinkDown`] follows.
    pub fn close_link(&self, link: LinkId) {}

    /// Replaces the members and confirmers.
    pub fn set_members(&self, members: MemberSet) {}

    /// Closes the listener and every link.
    pub fn shutdown(&self) {}

    /// The address of the listening socket.
    pub fn local_address(&self) -> SocketAddr {
        todo!()
    }

    /// The bytes written to all sockets since the start, TLS included.
    pub fn bytes_sent(&self) -> u64 {
        0
    }

    /// The bytes read from all sockets since the start, TLS included.
    pub fn bytes_received(&self) -> u64 {
        0
    }

    /// The links that are up.
    pub fn list_links(&self) -> Vec<LinkInfo> {
        Vec::new()
    }
}
