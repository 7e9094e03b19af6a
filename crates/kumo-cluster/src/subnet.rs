//! Loopback addresses for the nodes of one cluster.

use std::io;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};

use anyhow::{Context, bail};

/// Ports are fixed, since every node has its own IP address. They are below the ephemeral range.
const CONTROL_PORT: u16 = 27_400;
const LISTEN_PORT: u16 = 27_401;
const PROXY_PORT: u16 = 27_402;
const API_PORT: u16 = 27_403;

/// Subnets are numbered from 2, which leaves 127.0.0.0/15 to the system and to other programs.
const SUBNET_NUMBERS: std::ops::RangeInclusive<u8> = 2..=254;
/// With `--packets`, nodes are dialed in this subnet of the cluster's own network namespace.
pub(crate) const TUNNEL_SUBNET_NUMBER: u8 = 1;
const HOSTS_PER_OCTET: usize = 250;

/// The number of nodes that fit into one subnet.
pub const MAX_NODE_COUNT: usize = HOSTS_PER_OCTET * HOSTS_PER_OCTET;

/// The exclusive use of `127.N.0.0/16`, held as a listening socket so that it ends with the process.
pub struct Subnet {
    number: u8,
    listener: TcpListener,
}

impl Subnet {
    /// Claims the subnet `preferred_number` if it is free, and otherwise a random free one.
    pub fn claim(preferred_number: Option<u8>) -> anyhow::Result<Subnet> {
        let first = preferred_number.unwrap_or_else(|| rand::random_range(SUBNET_NUMBERS));
        let numbers = (0..=u8::MAX).map(|offset| first.wrapping_add(offset));
        for number in numbers.filter(|number| SUBNET_NUMBERS.contains(number)) {
            let address = SocketAddr::from(([127, number, 0, 1], CONTROL_PORT));
            match TcpListener::bind(address) {
                Ok(listener) => return Ok(Subnet { number, listener }),
                Err(error) if error.kind() == io::ErrorKind::AddrInUse => {}
                Err(error) => {
                    return Err(error).with_context(|| {
                        format!(
                            "cannot listen on {address}; a local cluster needs all of 127.0.0.0/8"
                        )
                    });
                }
            }
        }
        bail!("port {CONTROL_PORT} is in use in every subnet 127.N.0.0/16")
    }

    /// Returns N of `127.N.0.0/16`.
    pub fn get_number(&self) -> u8 {
        self.number
    }

    /// Returns the socket that holds the claim. `kumo cluster up` serves its commands on it.
    pub fn get_listener(&self) -> &TcpListener {
        &self.listener
    }

    /// Returns where the node with index `node_index` listens for peers.
    pub fn get_listen_address(&self, node_index: usize) -> SocketAddr {
        compute_address(self.number, node_index, LISTEN_PORT)
    }

    /// Returns where the link emulator accepts connections for the node.
    pub fn get_proxy_address(&self, node_index: usize) -> SocketAddr {
        compute_address(self.number, node_index, PROXY_PORT)
    }

    /// Returns the address whose packets the link emulator forwards to the node with `--packets`.
    pub fn get_tunnel_address(&self, node_index: usize) -> SocketAddr {
        compute_address(TUNNEL_SUBNET_NUMBER, node_index, LISTEN_PORT)
    }

    /// Returns where the node serves its HTTP API.
    pub fn get_api_address(&self, node_index: usize) -> SocketAddr {
        compute_address(self.number, node_index, API_PORT)
    }
}

fn compute_address(subnet_number: u8, node_index: usize, port: u16) -> SocketAddr {
    assert!(
        node_index < MAX_NODE_COUNT,
        "node_index {node_index} exceeds the subnet"
    );
    let [high, low] = [node_index / HOSTS_PER_OCTET, node_index % HOSTS_PER_OCTET];
    (
        Ipv4Addr::new(127, subnet_number, high as u8 + 1, low as u8 + 1),
        port,
    )
        .into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn claimed_subnet_is_not_claimed_again() {
        let first = Subnet::claim(None).unwrap();
        let second = Subnet::claim(Some(first.get_number())).unwrap();
        assert_ne!(first.get_api_address(0), second.get_api_address(0));
    }
}
