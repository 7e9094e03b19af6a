//! Routes, their ranking, and the status that the two ends of a link exchange.

use kumo_log::{Hash, PublicKey};
use serde::{Deserialize, Serialize};

use super::Address;

/// The most nodes on a route, both ends included.
pub const MAX_PATH_LENGTH: usize = 32;

/// A hash of a site's name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SiteId(pub u64);

impl SiteId {
    /// Derives the id of the site named `name`.
    pub fn from_name(name: &str) -> Self {
        let hash = Hash::compute("kumo site 1", &[name.as_bytes()]);
        Self(u64::from_le_bytes(std::array::from_fn(|index| {
            hash.0[index]
        })))
    }

    /// The site that the node with `key` announces while it cannot relay. No other node is in it.
    pub(super) fn from_key(key: &PublicKey) -> Self {
        Self::from_name(&key.to_string())
    }
}

/// One node of a route.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Hop {
    pub key: PublicKey,
    pub site: SiteId,
    pub address: Option<Address>,
    /// Whether it leaves its site's uplink to any other relay: it is bootstrapping, or its own uplink is much slower.
    pub yields_uplink: bool,
}

/// Identifies a set of nodes that are known to be connected. A smaller value is a better group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Group {
    /// The route ends at a confirmer that is linked to a majority. Any two majorities intersect,
    /// so all such nodes are connected.
    Majority,
    /// The route ends at a confirmer with no majority. The key is the smallest in its mesh.
    Minority(PublicKey),
    /// The route ends at the device with this key.
    Hubless(PublicKey),
}

impl Group {
    /// The group of a route whose hub has not reported yet, or has become silent. Any hub that answers is better.
    pub(super) const UNCONFIRMED: Self = Self::Minority(PublicKey([u8::MAX; 32]));
    /// The group of a route to a majority that has made no progress. Only another majority route is better.
    pub(super) const STALLED: Self = Self::Minority(PublicKey([0; 32]));
}

/// A node's way to the root of its group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Route {
    pub group: Group,
    /// Starts at the root and ends at the node itself.
    pub path: Vec<Hop>,
    /// In a minority, the [`abbreviate_key`] of each confirmer that is linked to the root and in its
    /// group. A dial to one of them finds no better route.
    pub mesh: Vec<[u8; 4]>,
}

/// Identifies a confirmer in a [`Route`]. A collision only postpones a dial.
pub(super) fn abbreviate_key(key: &PublicKey) -> [u8; 4] {
    std::array::from_fn(|index| key.0[index])
}

/// Orders the routes that a device can choose from. A smaller value is a better route.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Rank {
    group: Group,
    /// The index in the path of the relay of the device's site.
    relay_index: usize,
    /// Set if the route would make the device a relay, which it becomes only for a real gain.
    is_new_relay: bool,
    /// Of two relays that meet, one that does not yield keeps its uplink, or else the one with
    /// the smaller key.
    relay_order: Option<(bool, PublicKey)>,
    path_length: usize,
}

impl Route {
    /// The route of a device with no upstream link.
    pub fn start_group(node: Hop) -> Self {
        Self {
            group: Group::Hubless(node.key),
            path: vec![node],
            mesh: Vec::new(),
        }
    }

    /// The route of `node` if it chooses the last node of this route as its upstream peer.
    pub fn extend(&self, node: Hop) -> Self {
        let mut route = self.clone();
        route.group = self.compute_group_for(&node);
        route.path.push(node);
        route
    }

    /// The group of `node` if it extends this route. A last hop that cannot relay does not connect its
    /// downstream peers, so each starts a group of its own, which is worse than that of any working hub.
    fn compute_group_for(&self, node: &Hop) -> Group {
        if self
            .path
            .last()
            .is_none_or(|hop| hop.site == node.site || hop.site != SiteId::from_key(&hop.key))
        {
            return self.group;
        }
        let mut key = PublicKey([u8::MAX; 32]);
        key.0[8..].copy_from_slice(&node.key.0[..24]);
        match self.group {
            Group::Hubless(_) => Group::Hubless(node.key),
            group => group.max(Group::Minority(key)),
        }
    }

    /// Whether the path includes `key`.
    pub fn contains(&self, key: &PublicKey) -> bool {
        self.path.iter().any(|hop| hop.key == *key)
    }

    /// If the path ends inside `site`, the index at which it last enters it: that site's relay.
    pub fn find_relay(&self, site: SiteId) -> Option<usize> {
        let local_hops = self.path.iter().rev().take_while(|hop| hop.site == site);
        Some(self.path.len() - local_hops.count()).filter(|index| *index < self.path.len())
    }

    /// Whether the last node is linked directly to a confirmer.
    pub fn has_hub_uplink(&self) -> bool {
        self.path.len() == 2 && !matches!(self.group, Group::Hubless(_))
    }

    /// Whether the relay of `site` is a confirmer with no majority, or is linked directly to one.
    pub fn has_hub_relay(&self, site: SiteId) -> bool {
        !self.mesh.is_empty() && self.find_relay(site).is_some_and(|index| index <= 1)
    }

    /// Whether `key` is a confirmer of the minority that the relay of `site` reaches directly.
    pub fn is_redundant_hub(&self, key: &PublicKey, site: SiteId) -> bool {
        self.has_hub_relay(site) && self.mesh.contains(&abbreviate_key(key))
    }

    /// Ranks this route as the upstream of `node`, or returns `None` if it would form a loop or be
    /// too long. `is_relay` says whether `node` is its site's relay now.
    pub fn rank_for(&self, node: &Hop, is_relay: bool) -> Option<Rank> {
        if self.path.len() >= MAX_PATH_LENGTH
            || self.contains(&node.key)
            || self.group >= Group::Hubless(node.key)
        {
            return None;
        }
        let relay = self.find_relay(node.site);
        Some(Rank {
            group: self.compute_group_for(node),
            relay_index: relay.unwrap_or(self.path.len()),
            is_new_relay: relay.is_none() && !is_relay,
            relay_order: match relay {
                Some(0) => None,
                Some(index) => Some(&self.path[index]),
                None => Some(node),
            }
            .map(|relay| (relay.yields_uplink, relay.key)),
            path_length: self.path.len(),
        })
    }
}

/// Why the sender of a [`Status`] needs the link. A link that neither end needs is closed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Need {
    /// The sender has not yet received a status, or waits before it decides.
    Undecided,
    /// The sender does not need the link.
    None,
    /// The link is the sender's upstream link.
    Upstream,
    /// The link is part of the mesh, joins two groups, or leads to an unknown key.
    Other,
}

impl Need {
    pub fn keeps_link(self) -> bool {
        matches!(self, Self::Upstream | Self::Other)
    }
}

/// What one end of a link tells the other, at the start and whenever it changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    pub(super) need: Need,
    /// `None` if the sender does not know the receiver as a member: a route contains addresses.
    pub(super) route: Option<Route>,
    /// Whether the sender knows itself as a member. A node that does not waits for one that does.
    pub(super) is_enrolled: bool,
    /// Asks the receiver to search for a better route, which it may reach and the sender cannot.
    pub(super) delegates_search: bool,
}
