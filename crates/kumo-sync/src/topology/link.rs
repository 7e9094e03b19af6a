//! The types that the topology, the transport and the replica share.

use std::{collections::BTreeSet, fmt, sync::Arc};

use kumo_log::PublicKey;
use serde::{Deserialize, Serialize};

/// Identifies one connection. A process never uses an id twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkId(pub u64);

/// What the peer of a link is to this node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LinkKind {
    /// This node's route to the hubs or, with no hub reachable, to the root of its group. A node
    /// has at most one, and a confirmer has none.
    Upstream,
    /// The peer's route leads through this node.
    Downstream,
    /// Both ends are confirmers.
    Mesh,
    /// Any other link, including every link to a key that is not a known member.
    Lateral,
}

/// How long the peer of an open link has not been heard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Responsiveness {
    /// No answer is late.
    #[default]
    Responsive,
    /// An answer is late, so the link may be about to fail.
    Overdue,
    /// Nothing has arrived for several round trips. The link stays open in case its outage is short.
    Silent,
}

/// The priority class of a message. Messages of one lane arrive in the order sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Lane {
    /// Small, urgent messages. They overtake bulk messages, also partly sent ones.
    Control,
    /// Large messages, sent under flow control.
    Bulk,
}

/// The current members, as of the newest checkpoint held. Empty before the genesis is known.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MemberSet {
    /// The key of every current member, confirmers included.
    pub members: BTreeSet<PublicKey>,
    /// The confirmers of the current epoch.
    pub confirmers: BTreeSet<PublicKey>,
    /// Whether this node is a member that started empty and has not caught up. It can then relay
    /// nothing, and leaves its site's uplink to any node that can.
    pub is_bootstrapping: bool,
    /// Whether this node's disk refuses writes. It can then relay nothing, so its peers route around it.
    pub is_disk_full: bool,
    /// Whether this node is the only confirmer and is recovering. It is a majority by itself, but only devices can
    /// have the checkpoints that it lost, so it probes them.
    pub is_recovering_alone: bool,
    /// Whether this node is to become a confirmer and lacks history. Its site's relay may have pruned that, so it
    /// links to a hub itself.
    pub needs_history: bool,
}

/// What the transport knows about keys, besides the links that are up.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ObservedKeys {
    /// The connected keys that are not known as members.
    pub non_members: BTreeSet<PublicKey>,
    /// The keys, this node's included, that two processes use at once.
    pub cloned: BTreeSet<PublicKey>,
    /// The members whose last connection was refused, because their release has an older link protocol.
    pub outdated: BTreeSet<PublicKey>,
    /// One of the confirmers that this node's route reaches, if they are no majority.
    pub minority_confirmer: Option<PublicKey>,
    /// Whether this node's upstream link leads to a confirmer that answers.
    pub has_hub_route: bool,
    /// The configured listen address, while no network interface has its IP.
    pub unassigned_listen_address: Option<std::net::SocketAddr>,
}

/// Where a node accepts connections, as `HOST:PORT`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Address(Arc<str>);

impl Address {
    /// Wraps `text`, which is resolved only when it is dialed.
    pub fn new(text: &str) -> Self {
        Self(text.into())
    }

    /// The address as `HOST:PORT`.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl From<std::net::SocketAddr> for Address {
    fn from(address: std::net::SocketAddr) -> Self {
        Self::new(&address.to_string())
    }
}

impl fmt::Display for Address {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&self.0)
    }
}
