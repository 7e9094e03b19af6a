//! Sites that have no node. The launcher's own process runs their transports, behind the link emulator.

use kumo_log::Keypair;
use kumo_transport::{PeerHint, TransportConfig};

use super::Cluster;
use crate::emulator::Endpoint;
use crate::subnet::Subnet;

/// The addresses of light sites follow those of the `node_count` nodes.
pub(super) fn build_endpoint(subnet: &Subnet, node_count: usize, site_index: usize) -> Endpoint {
    Endpoint {
        site: format!("light-{site_index:04}"),
        listen_address: subnet.get_listen_address(node_count + site_index),
        proxy_address: None,
        is_local: true,
    }
}

impl Cluster {
    /// Configures the relay of the light site with `site_index`. It dials only the hubs, and cannot be dialed.
    pub fn configure_light_transport(
        &self,
        site_index: usize,
        keypair: Keypair,
    ) -> TransportConfig {
        let endpoint = build_endpoint(&self.subnet, self.nodes.len(), site_index);
        let peers = self.nodes[self.list_hubs()].iter().filter_map(|hub| {
            Some(PeerHint {
                site: Some(hub.site.clone()),
                address: hub.addresses.dial?.into(),
            })
        });
        TransportConfig {
            site: endpoint.site,
            peers: peers.collect(),
            configured_peers_only: true,
            accepts_connections: false,
            ..TransportConfig::new(self.compute_database_id(), keypair, endpoint.listen_address)
        }
    }
}
