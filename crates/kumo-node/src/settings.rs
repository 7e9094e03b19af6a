//! The content of `kumo.toml`.

use std::collections::BTreeSet;
use std::io;
use std::net::{Ipv4Addr, SocketAddr, ToSocketAddrs};
use std::num::NonZeroU8;
use std::path::PathBuf;

use kumo_log::Hash;
use kumo_transport::{Address, MAX_SITE_BYTES, ParsePeerError, PeerHint, parse_address};
use serde::{Deserialize, Deserializer, Serialize};

use crate::{SetupError, UplinkBudget};

/// The address for peers when none is set.
pub const DEFAULT_LISTEN_ADDRESS: SocketAddr =
    SocketAddr::new(std::net::IpAddr::V4(Ipv4Addr::UNSPECIFIED), 7400);
/// The address of the HTTP API when none is set.
pub const DEFAULT_API_ADDRESS: SocketAddr =
    SocketAddr::new(std::net::IpAddr::V4(Ipv4Addr::LOCALHOST), 7401);

const TEMPLATE: &str = r#"# Settings of this node. A flag of `kumo serve` overrides the setting with the same name.
#
# listen = "0.0.0.0:7400"         # Address for peers.
# api = "127.0.0.1:7401"          # Address of the HTTP API and the console.
# advertise = "192.0.2.1:7400"    # Address that peers dial, if it differs from `listen`.
# site = "camp-1"                 # Nodes of one site share a LAN, and one of them relays to the hubs.
# peers = ["hub=192.0.2.2:7400"]  # Known nodes, as ADDRESS or SITE=ADDRESS.
# peers_file = "peers.txt"        # More of them, one per line. Relative to this directory.
# discovery = true                # Find nodes on the LAN with mDNS.
# quic = true                     # Use QUIC on long links between devices and hubs.
# uplink_budget_mb_per_day = 5    # For the whole site, in both directions together. It delays the view.
# configured_peers_only = false   # Dial no learned address, for a node behind a proxy.
# planned_hubs = 15               # Replaces the count of `kumo init --planned-hubs`. Set it on every hub.
# durable_marker_directory = "/mnt/marker"  # On another medium. A reboot then keeps this hub `current`.
"#;

/// A node's network settings. `None` selects the default.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// The address for peers; [`DEFAULT_LISTEN_ADDRESS`] by default. Port 0 selects a free port.
    #[serde(deserialize_with = "deserialize_address")]
    pub listen: Option<SocketAddr>,
    /// The address of the HTTP API of `kumo serve`; [`DEFAULT_API_ADDRESS`] by default.
    #[serde(deserialize_with = "deserialize_address")]
    pub api: Option<SocketAddr>,
    /// The address that peers dial, if it differs from `listen`.
    pub advertise: Option<String>,
    /// The name of the node's LAN. One node of a site relays between it and the hubs.
    pub site: Option<String>,
    /// Known nodes, each as `ADDRESS` or `SITE=ADDRESS`.
    #[serde(alias = "peer", skip_serializing_if = "Vec::is_empty")]
    pub peers: Vec<String>,
    /// A file with more known nodes, one per line.
    pub peers_file: Option<PathBuf>,
    /// Whether to find nodes on the LAN with mDNS; `true` by default.
    pub discovery: Option<bool>,
    /// Whether uplinks use QUIC where it works; `true` by default.
    pub quic: Option<bool>,
    /// The budget of the site's uplink. The smallest one that a device of the site has set applies.
    pub uplink_budget_mb_per_day: Option<UplinkBudget>,
    /// How many times faster the budget accrues, so that a benchmark can measure a day in minutes. It is never stored.
    #[serde(skip)]
    pub budget_speedup: Option<std::num::NonZeroU16>,
    /// Whether to dial only `peers` and `peers_file`, and no learned address; `false` by default.
    pub configured_peers_only: Option<bool>,
    /// Replaces the planned hub count of the genesis record. Every hub needs the same value.
    pub planned_hubs: Option<NonZeroU8>,
    /// A directory on another medium, which is never backed up, for a durable copy of the boot marker.
    ///
    /// A rebooted hub then stays `current`, so confirmation resumes with any majority. It is off by
    /// default, because it needs that medium and adds a sync of it to every vote. Turn it on where hubs
    /// often lose power together. See `journal/storage/readiness.md`.
    pub durable_marker_directory: Option<PathBuf>,
    /// The codes of the takeovers that this node follows; see [`Takeover`](crate::Takeover).
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub accepted_takeovers: Vec<Hash>,
}

impl Settings {
    /// Returns these settings with each unset one taken from `fallback`. Lists are joined.
    pub fn merge(self, fallback: Self) -> Self {
        Self {
            listen: self.listen.or(fallback.listen),
            api: self.api.or(fallback.api),
            advertise: self.advertise.or(fallback.advertise),
            site: self.site.or(fallback.site),
            peers: [self.peers, fallback.peers].concat(),
            peers_file: self.peers_file.or(fallback.peers_file),
            discovery: self.discovery.or(fallback.discovery),
            quic: self.quic.or(fallback.quic),
            budget_speedup: self.budget_speedup.or(fallback.budget_speedup),
            uplink_budget_mb_per_day: (self.uplink_budget_mb_per_day)
                .or(fallback.uplink_budget_mb_per_day),
            configured_peers_only: self
                .configured_peers_only
                .or(fallback.configured_peers_only),
            planned_hubs: self.planned_hubs.or(fallback.planned_hubs),
            durable_marker_directory: self
                .durable_marker_directory
                .or(fallback.durable_marker_directory),
            accepted_takeovers: BTreeSet::from_iter(
                [self.accepted_takeovers, fallback.accepted_takeovers].concat(),
            )
            .into_iter()
            .collect(),
        }
    }

    /// Checks the values that are stored as text, so that a node which could not start is never created.
    pub(crate) fn validate(&self) -> Result<(), SetupError> {
        if let Some(site) = self
            .site
            .as_ref()
            .filter(|site| site.len() > MAX_SITE_BYTES)
        {
            return Err(describe_invalid("site")(ParsePeerError::Site(site.clone())));
        }
        self.parse_advertise()?;
        self.parse_peers().map(drop)
    }

    pub(crate) fn parse_advertise(&self) -> Result<Option<Address>, SetupError> {
        let address = self.advertise.as_deref().map(parse_address);
        address.transpose().map_err(describe_invalid("advertise"))
    }

    pub(crate) fn parse_peers(&self) -> Result<Vec<PeerHint>, SetupError> {
        let parse_peer = |peer: &String| peer.parse().map_err(describe_invalid("peer"));
        self.peers.iter().map(parse_peer).collect()
    }

    /// Returns the settings file `text` with these values. Its comments and its unchanged lines stay.
    pub(crate) fn update_toml(&self, text: &str) -> Result<String, Box<dyn std::error::Error>> {
        let previous = toml::Table::try_from(toml::from_str::<Self>(text)?)?;
        let (mut document, mut added_text) =
            (text.parse::<toml_edit::DocumentMut>()?, String::new());
        for (name, value) in toml::Table::try_from(self)? {
            if previous.get(&name) == Some(&value) {
                continue;
            }
            let is_alias = name == "peers" && document.contains_key("peer");
            let item = document.get_mut(if is_alias { "peer" } else { &name });
            match item.and_then(toml_edit::Item::as_value_mut) {
                Some(stored) => {
                    let decor = stored.decor().clone();
                    *stored = value.to_string().parse()?;
                    *stored.decor_mut() = decor;
                }
                None => added_text += &format!("{name} = {value}\n"),
            }
        }
        let text = document.to_string();
        let separator = if text.is_empty() || text.ends_with('\n') {
            ""
        } else {
            "\n"
        };
        Ok(format!("{text}{separator}{added_text}"))
    }

    pub(crate) fn to_toml(&self) -> Result<String, toml::ser::Error> {
        Ok(format!("{TEMPLATE}\n{}", toml::to_string(self)?))
    }
}

/// Resolves the `HOST:PORT` of [`Settings::listen`] or [`Settings::api`] to its first address.
pub fn resolve_address(text: &str) -> io::Result<SocketAddr> {
    let create_error = |cause| io::Error::other(format!("expected HOST:PORT: {cause}"));
    let mut addresses = text.to_socket_addrs().map_err(create_error)?;
    addresses
        .next()
        .ok_or_else(|| io::Error::other("the host has no address"))
}

fn deserialize_address<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<SocketAddr>, D::Error> {
    let text = Option::<String>::deserialize(deserializer)?;
    let address = text.as_deref().map(resolve_address);
    address.transpose().map_err(serde::de::Error::custom)
}

fn describe_invalid(name: &'static str) -> impl Fn(ParsePeerError) -> SetupError {
    move |cause| SetupError::InvalidSetting { name, cause }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn template_lines_are_valid_once_uncommented() {
        let lines = TEMPLATE.lines().filter(|line| line.contains(" = "));
        let text = Vec::from_iter(lines.map(|line| &line[2..])).join("\n");
        let settings: Settings = toml::from_str(&text).unwrap();
        settings.validate().unwrap();
        assert_eq!(settings.listen, Some(DEFAULT_LISTEN_ADDRESS));
        assert_eq!(settings.api, Some(DEFAULT_API_ADDRESS));
    }

    #[test]
    fn address_may_have_a_host_name() {
        let settings: Settings = toml::from_str("api = \"localhost:7401\"").unwrap();
        assert!(settings.api.unwrap().ip().is_loopback());
    }
}
