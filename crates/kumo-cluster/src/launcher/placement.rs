//! Which host runs each node, and the addresses that follow from that.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr, ToSocketAddrs};

use anyhow::{Context, ensure};

use super::ClusterPlan;
use crate::emulator::LinkProfile;
use crate::names::{SiteKind, format_truck_name};
use crate::subnet::Subnet;

/// The hosts of a cluster that spans machines. Every host and the benchmark need equal values.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct HostArgs {
    /// Hosts of the hubs, as names or IPv4 addresses. Hub i runs on the i-th, wrapping around.
    #[arg(long, value_delimiter = ',', value_name = "HOST,...", requires_all = ["camp_hosts", "secret"])]
    pub hub_hosts: Vec<String>,
    /// Hosts of the camps. All devices of camp i run on the i-th, wrapping around.
    #[arg(
        long,
        value_delimiter = ',',
        value_name = "HOST,...",
        requires = "hub_hosts"
    )]
    pub camp_hosts: Vec<String>,
    /// Each node of a host takes two consecutive ports, from this one on.
    #[arg(long, default_value_t = 7400)]
    pub base_port: u16,
    /// The secret from which the hosts derive keys and API tokens. Use a new one for each cluster.
    #[arg(long, env = "KUMO_CLUSTER_SECRET", hide_env_values = true)]
    pub secret: Option<String>,
}

/// Which nodes of the plan a launcher runs.
#[derive(Clone, Debug, Default)]
pub enum Placement {
    /// All of them, behind the link emulator.
    #[default]
    Local,
    /// The hubs and camps that `hosts` assigns to `own_host`, on the real network.
    Host {
        /// The hosts of the cluster.
        hosts: HostArgs,
        /// One of the names in `hosts`.
        own_host: String,
    },
    /// The camps that `hosts` assigns to `own_host`, each behind an emulated uplink. They dial the hubs on the real network,
    /// and cannot reach the camps of other hosts.
    Camps {
        /// The hosts of the cluster.
        hosts: HostArgs,
        /// One of the camp hosts.
        own_host: String,
    },
    /// The trucks, behind the link emulator. The other nodes run on these hosts.
    Trucks(HostArgs),
}

/// The addresses of one node.
#[derive(Clone, Copy, Debug)]
pub(super) struct Addresses {
    pub(super) listen: SocketAddr,
    pub(super) api: SocketAddr,
    /// Where this launcher's nodes dial the node, if they can.
    pub(super) dial: Option<SocketAddr>,
    /// Whether the emulator listens at `dial`.
    pub(super) is_reachable: bool,
    /// Whether this launcher runs the node.
    pub(super) is_local: bool,
    /// Whether the node must ignore the addresses that peers advertise, which bypass the emulator.
    pub(super) is_confined: bool,
}

impl Placement {
    pub(super) fn uses_emulator(&self) -> bool {
        !matches!(self, Placement::Host { .. })
    }

    pub(super) fn assign_addresses(
        &self,
        plan: &ClusterPlan,
        subnet: &Subnet,
        links: &LinkProfile,
    ) -> anyhow::Result<Vec<Addresses>> {
        let uses_tunnel = links.uses_tunnel;
        ensure!(
            !uses_tunnel || matches!(self, Placement::Local),
            "--packets cannot reach other hosts; omit it and shape the real network"
        );
        let get_dial_address = |node| match uses_tunnel {
            true => subnet.get_tunnel_address(node),
            false => subnet.get_proxy_address(node),
        };
        let mut addresses: Vec<Addresses> = (0..plan.get_node_count())
            .map(|node| Addresses {
                listen: subnet.get_listen_address(node),
                api: subnet.get_api_address(node),
                dial: self.uses_emulator().then(|| get_dial_address(node)),
                is_reachable: true,
                is_local: self.uses_emulator(),
                is_confined: matches!(self, Placement::Trucks(_)),
            })
            .collect();
        let (hosts, own_host) = match self {
            Placement::Local => return Ok(addresses),
            Placement::Host { hosts, own_host } | Placement::Camps { hosts, own_host } => {
                (hosts, Some(own_host))
            }
            Placement::Trucks(hosts) => (hosts, None),
        };
        let mut next_addresses = BTreeMap::new();
        for host in hosts.hub_hosts.iter().chain(&hosts.camp_hosts) {
            next_addresses.insert(
                host,
                SocketAddr::from((resolve_host(host)?, hosts.base_port)),
            );
        }
        if let Some(own_host) = own_host {
            ensure!(
                next_addresses.contains_key(own_host),
                "--host is {own_host:?}, which is in neither --hub-hosts nor --camp-hosts"
            );
        }
        for (node, addresses) in addresses.iter_mut().enumerate() {
            let Some(host) = hosts.select_host(plan, node) else {
                continue;
            };
            let next_address = next_addresses
                .get_mut(host)
                .context("the host was not resolved")?;
            let listen = *next_address;
            let next_port = listen.port().checked_add(2).with_context(|| {
                format!(
                    "--base-port is {}, which leaves too few ports on {host}",
                    hosts.base_port
                )
            })?;
            next_address.set_port(next_port);
            // A truck reaches other LANs through the hubs only, which also spares its emulator their sockets.
            let is_hidden = own_host.is_none()
                && node >= plan.confirmer_count
                && !links.is_same_lan(&plan.format_site(node), &format_truck_name(0));
            let is_local = own_host == Some(host);
            let is_behind_emulator =
                matches!(self, Placement::Camps { .. }) && node >= plan.confirmer_count;
            *addresses = Addresses {
                listen: if is_behind_emulator {
                    addresses.listen
                } else {
                    listen
                },
                api: SocketAddr::new(listen.ip(), listen.port() + 1),
                dial: addresses.dial.or(Some(listen)).filter(|_| !is_hidden),
                // The other hosts' camps are still listed, because a camp selects its hub by its rank among all sites.
                is_reachable: is_local || !is_behind_emulator,
                is_local,
                is_confined: is_behind_emulator,
            };
        }
        Ok(addresses)
    }
}

impl HostArgs {
    /// Returns where `host` serves a benchmark: on the port before those of its nodes.
    pub(crate) fn resolve_service_address(&self, host: &str) -> anyhow::Result<SocketAddr> {
        ensure!(
            self.base_port > 1,
            "--base-port is {}; expected at least 2",
            self.base_port
        );
        Ok((resolve_host(host)?, self.base_port - 1).into())
    }

    fn select_host(&self, plan: &ClusterPlan, node: usize) -> Option<&String> {
        let (hosts, index) = match SiteKind::classify(&plan.format_site(node)) {
            SiteKind::Hub => (&self.hub_hosts, node),
            SiteKind::Camp => (
                &self.camp_hosts,
                plan.compute_camp_index(node - plan.confirmer_count),
            ),
            SiteKind::Truck => return None,
        };
        hosts.get(index.checked_rem(hosts.len())?)
    }
}

fn resolve_host(host: &str) -> anyhow::Result<Ipv4Addr> {
    let mut addresses = (host, 0)
        .to_socket_addrs()
        .with_context(|| format!("cannot resolve host {host:?}"))?;
    let address = addresses.find_map(|address| match address {
        SocketAddr::V4(address) => Some(*address.ip()),
        SocketAddr::V6(_) => None,
    });
    address.with_context(|| format!("host {host:?} has no IPv4 address"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_node_has_one_launcher_and_all_agree_on_its_address() {
        let plan = ClusterPlan {
            trucks: vec![vec![5]],
            ..ClusterPlan::new(3, 2, 6).unwrap()
        };
        let names = ["127.0.0.1", "127.0.0.2"].map(str::to_owned);
        let hosts = HostArgs {
            hub_hosts: names.to_vec(),
            camp_hosts: names.to_vec(),
            base_port: 9000,
            secret: None,
        };
        let subnet = Subnet::claim(None).unwrap();
        let [first, second] = names.map(|own_host| Placement::Host {
            hosts: hosts.clone(),
            own_host,
        });
        let shares = [first, second, Placement::Trucks(hosts)].map(|placement| {
            placement
                .assign_addresses(&plan, &subnet, &LinkProfile::default())
                .unwrap()
        });
        for node in 0..plan.get_node_count() {
            assert_eq!(
                shares.iter().filter(|share| share[node].is_local).count(),
                1,
                "{node}"
            );
            assert!(
                shares
                    .iter()
                    .all(|share| share[node].api == shares[0][node].api),
                "{node}"
            );
        }
        assert_eq!(shares[2][3].api, "127.0.0.1:9005".parse().unwrap());
    }
}
