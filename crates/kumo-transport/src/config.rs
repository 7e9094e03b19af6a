//! Settings of a transport, and the text form of peer addresses.

use std::{fmt, net::SocketAddr, path::PathBuf, str::FromStr};

use kumo_log::{DatabaseId, Keypair};
use kumo_sync::topology::Address;

/// The longest site name.
pub const MAX_SITE_BYTES: usize = 128;
/// The longest `HOST:PORT`.
pub(crate) const MAX_ADDRESS_BYTES: usize = 260;

/// Settings of a [`Transport`](crate::Transport).
#[derive(Clone, Debug)]
pub struct TransportConfig {
    /// Peers of any other database are refused in the handshake.
    pub database: DatabaseId,
    /// This node's key.
    pub keypair: Keypair,
    /// Port 0 selects a free port. Outgoing connections bind to this IP if it is a specific one.
    pub listen: SocketAddr,
    /// The address given to peers. The default is derived from `listen`.
    pub advertise: Option<Address>,
    /// Nodes of one site share a LAN and one uplink. Nodes with no site (`""`) form one site.
    pub site: String,
    /// Addresses to dial, besides those learned from members. May include this node's own.
    pub peers: Vec<PeerHint>,
    /// The file in which learned addresses are remembered. Its loss or damage is harmless.
    pub address_file: Option<PathBuf>,
    /// An older copy of `address_file`, which is read if that has no other node's address.
    pub fallback_address_file: Option<PathBuf>,
    /// The directory in which partly received messages from hubs outlast the process. Its loss or damage is harmless.
    pub partial_message_directory: Option<PathBuf>,
    /// Whether to announce this node and find its peers on the LAN with mDNS. It has no effect if
    /// `listen` is a loopback address.
    pub lan_discovery: bool,
    /// Whether to dial only `peers`, and no learned address, as a node behind a proxy must.
    pub configured_peers_only: bool,
    /// Whether other nodes may dial this one. Otherwise it closes each inbound connection unread.
    pub accepts_connections: bool,
    /// Whether a device also dials hubs over QUIC, and a hub accepts it on the UDP port of `listen`.
    pub quic: bool,
}

impl TransportConfig {
    /// Settings with no site, no peers, no address file and no LAN discovery.
    pub fn new(database: DatabaseId, keypair: Keypair, listen: SocketAddr) -> Self {
        Self {
            database,
            keypair,
            listen,
            advertise: None,
            site: String::new(),
            peers: Vec::new(),
            address_file: None,
            fallback_address_file: None,
            partial_message_directory: None,
            lan_discovery: false,
            configured_peers_only: false,
            accepts_connections: true,
            quic: true,
        }
    }
}

/// A configured peer. Its text is `HOST:PORT` or `SITE=HOST:PORT`.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct PeerHint {
    /// The peer's site. Until the peer's key is known, [`is_hub_site`] decides whether it is a hub.
    pub site: Option<String>,
    /// Where the peer accepts connections.
    pub address: Address,
}

/// Text is not a valid peer.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ParsePeerError {
    /// The host or the port is missing or invalid.
    #[error("address {0:?} is not HOST:PORT with a port from 1 to 65535")]
    Address(String),
    /// The site is empty or too long.
    #[error("site {0:?} must have 1 to {MAX_SITE_BYTES} bytes")]
    Site(String),
    /// A line of a peers file is invalid.
    #[error("line {line_number}: {cause}")]
    Line {
        /// The 1-based number of the line.
        line_number: usize,
        /// What is wrong with it.
        cause: Box<ParsePeerError>,
    },
}

/// Parses `HOST:PORT`, where the host is a name, an IPv4 address or a bracketed IPv6 address.
pub fn parse_address(text: &str) -> Result<Address, ParsePeerError> {
    let is_name_byte = |byte: u8| byte.is_ascii_alphanumeric() || b".-_".contains(&byte);
    let port = match (text.parse::<SocketAddr>(), text.rsplit_once(':')) {
        (Ok(address), _) => Some(address.port()),
        (_, Some((host, port))) if !host.is_empty() && host.bytes().all(is_name_byte) => {
            port.parse().ok()
        }
        _ => None,
    };
    match port {
        Some(1..) if text.len() <= MAX_ADDRESS_BYTES => Ok(Address::new(text)),
        _ => Err(ParsePeerError::Address(text.to_owned())),
    }
}

/// Parses one [`PeerHint`] per line, and skips blank lines and lines that start with `#`.
pub fn parse_peers_file(text: &str) -> Result<Vec<PeerHint>, ParsePeerError> {
    (1..)
        .zip(text.trim_start_matches('\u{feff}').lines().map(str::trim))
        .filter(|(_, line)| !line.is_empty() && !line.starts_with('#'))
        .map(|(line_number, line)| {
            line.parse().map_err(|cause| ParsePeerError::Line {
                line_number,
                cause: Box::new(cause),
            })
        })
        .collect()
}

impl FromStr for PeerHint {
    type Err = ParsePeerError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (site, address) = match text.rsplit_once('=') {
            Some((site, _)) if !(1..=MAX_SITE_BYTES).contains(&site.len()) => {
                return Err(ParsePeerError::Site(site.to_owned()));
            }
            Some((site, address)) => (Some(site.to_owned()), address),
            None => (None, text),
        };
        let address = parse_address(address)?;
        Ok(Self { site, address })
    }
}

impl fmt::Display for PeerHint {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.site {
            Some(site) => write!(formatter, "{site}={}", self.address),
            None => self.address.fmt(formatter),
        }
    }
}

impl TryFrom<String> for PeerHint {
    type Error = ParsePeerError;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

impl From<PeerHint> for String {
    fn from(hint: PeerHint) -> Self {
        hint.to_string()
    }
}

/// Whether the first word of `site` is `hub`, as in `hub`, `hub-north` or `hub2`, but not in `hubli`.
/// It is only a hint: the membership decides which nodes are confirmers.
pub fn is_hub_site(site: &str) -> bool {
    site.strip_prefix("hub")
        .is_some_and(|rest| !rest.starts_with(char::is_lowercase))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hub_is_a_whole_word_of_the_site() {
        for site in ["hub", "hub-00", "hub2", "hub_north", "hubNorth"] {
            assert!(is_hub_site(site), "{site}");
        }
        for site in ["hubli", "hubé", "camp-hub", ""] {
            assert!(!is_hub_site(site), "{site}");
        }
    }

    #[test]
    fn valid_peers_round_trip() {
        for text in ["10.0.0.1:7400", "camp 7=[::1]:1", "hub-a=hub.example:65535"] {
            assert_eq!(text.parse::<PeerHint>().unwrap().to_string(), text);
        }
    }

    #[test]
    fn invalid_peers_are_refused() {
        for text in ["", "host", ":1", "a:0", "a:65536", "=a:1", "::1:5", "a b:1"] {
            assert!(text.parse::<PeerHint>().is_err(), "{text:?}");
        }
    }

    #[test]
    fn peers_file_error_names_the_line() {
        assert_eq!(
            parse_peers_file("\u{feff}# hubs\r\n\n a:1 \n")
                .unwrap()
                .len(),
            1
        );
        let error = parse_peers_file("a:1\n\nb\n").unwrap_err().to_string();
        assert!(error.starts_with("line 3: address \"b\""), "{error}");
    }
}
