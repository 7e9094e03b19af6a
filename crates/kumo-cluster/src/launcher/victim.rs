//! Selects the node that a fault stops, by its role.

use serde::{Deserialize, Serialize};

use super::Cluster;
use crate::names::SiteKind;

/// The role of the node to stop.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, Serialize, Deserialize)]
pub enum Victim {
    /// The hub that proposes checkpoints.
    Leader,
    /// The hub to which a truck is linked.
    TruckHub,
    /// The device that holds the uplink of a camp.
    CampRelay,
    /// The device that holds the uplink of a truck.
    TruckRelay,
}

impl Cluster {
    /// Returns the first local node that has the role `victim`, according to its status.
    pub async fn find_victim(&self, victim: Victim) -> anyhow::Result<Option<usize>> {
        let (own_kind, peer_kind) = match victim {
            Victim::Leader => (SiteKind::Hub, None),
            Victim::TruckHub => (SiteKind::Hub, Some(SiteKind::Truck)),
            Victim::CampRelay => (SiteKind::Camp, Some(SiteKind::Hub)),
            Victim::TruckRelay => (SiteKind::Truck, Some(SiteKind::Hub)),
        };
        for (index, node) in self.nodes.iter().enumerate() {
            if self.get_pid(index).is_none() || node.get_site_kind() != own_kind {
                continue;
            }
            let status = node.client.get_status().await?;
            let peers = status.peers.iter();
            let mut peers = peers.filter_map(|peer| self.find_node(peer.name.as_ref()?).ok());
            let has_role = match peer_kind {
                Some(kind) => peers.any(|peer| self.nodes[peer].get_site_kind() == kind),
                None => status.leader.as_ref() == Some(&node.name),
            };
            if has_role {
                return Ok(Some(index));
            }
        }
        Ok(None)
    }
}
