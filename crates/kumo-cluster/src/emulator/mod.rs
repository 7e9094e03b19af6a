//! The link emulator: a userspace TCP and UDP proxy that partitions, delays and rate-limits traffic.
//!
//! Every node listens on its own loopback IP address and advertises a port of the emulator, which
//! identifies a source by its IP address. A partition is silent. It drops datagrams; TCP bytes, closes
//! and new connections stall, and continue after the heal if both ends are still open. The TCP proxy
//! does not model congestion control, acknowledgments or retransmission backoff; `--packets` replaces both
//! proxies with a tunnel for IP packets, which does.

mod connection;
mod namespace;
mod packet;
mod profile;
mod route;
#[cfg(test)]
mod tests;
mod tunnel;
mod udp;

use std::collections::{BTreeMap, HashMap};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::Context;
use rustix::process::{Resource, getrlimit};
use tokio::net::TcpListener;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};
use tokio::time::{Instant, sleep, timeout};

pub use profile::{LinkArgs, LinkOverride, LinkProfile, LinkShape, ProfileName};
use route::{Bottleneck, Route};

use crate::names::SiteKind;
use crate::tasks::BackgroundRuntime;

const RESERVED_FILES_PER_NODE: usize = 6;
/// The limit on UDP flows, each of which has a socket, is this plus four for each node.
const MIN_FLOW_LIMIT: usize = 2_048;
/// A flow is forgotten when its sender has been silent for this long.
const FLOW_IDLE_TIMEOUT: Duration = Duration::from_secs(120);
const LISTEN_BACKLOG: u32 = 4_096;
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// A node as the emulator sees it.
#[derive(Clone, Debug)]
pub struct Endpoint {
    /// The node's site. Its name selects the kind of uplink; see [`SiteKind`].
    pub site: String,
    /// Where the node listens. For a local node, also the source IP address of its connections.
    pub listen_address: SocketAddr,
    /// Where the emulator accepts connections for the node, if it can be dialed.
    pub proxy_address: Option<SocketAddr>,
    /// False for a node on another host, which only receives connections through this emulator.
    pub is_local: bool,
}

/// TCP and UDP payload that the emulator has delivered, TLS and QUIC framing included.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ByteCounts {
    /// From the node or site.
    pub sent: u64,
    /// To the node or site.
    pub received: u64,
}

/// The packet-level traffic of one direction of a link while shaping is on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize)]
pub struct PacketCounts {
    /// The bytes that have used the link's rate, with headers and lost packets.
    pub transmitted_bytes: u64,
    /// The packets that were lost at random.
    pub lost_count: u64,
    /// The packets that a full queue has dropped.
    pub overflow_count: u64,
}

/// A running emulator with its own threads. Nodes are identified by their index in `endpoints`.
pub struct Emulator {
    network: Arc<Network>,
    _runtime: BackgroundRuntime,
}

impl Emulator {
    /// Listens on every proxy address, with no partition and with shaping off.
    pub fn start(endpoints: Vec<Endpoint>, profile: LinkProfile) -> anyhow::Result<Emulator> {
        let runtime = BackgroundRuntime::start("link-emulator")?;
        let handle = runtime.get_handle().clone();
        let network = Arc::new(Network::new(endpoints, profile));
        let emulator = Emulator {
            network: network.clone(),
            _runtime: runtime,
        };
        let _context = handle.enter();
        if profile.uses_tunnel {
            let tunnel = tunnel::Tunnel::new(network, namespace::create_device()?);
            handle.spawn(tunnel.forward_packets());
            return Ok(emulator);
        }
        for (target, endpoint) in network.nodes.iter().enumerate() {
            let Some(address) = endpoint.proxy_address else {
                continue;
            };
            let listener = network
                .bind_listener(target, address)
                .with_context(|| format!("the link emulator cannot listen on {address}"))?;
            handle.spawn(accept_connections(network.clone(), listener, target));
            // Nodes dial only hubs over UDP, so a socket for each device would only use up open files.
            if !network.uplinks.contains_key(&endpoint.site) {
                let socket = udp::bind_socket(address)
                    .with_context(|| format!("the link emulator cannot bind UDP {address}"))?;
                handle.spawn(udp::forward_datagrams(network.clone(), socket, target));
            }
        }
        Ok(emulator)
    }

    /// Replaces the partition. Nodes in none of the `sides` form one more side.
    pub fn set_partition(&self, sides: &[Vec<usize>]) {
        self.network.conditions.send_modify(|conditions| {
            conditions.side_indexes.fill(0);
            for (side_index, side) in sides.iter().enumerate() {
                side.iter()
                    .for_each(|&node| conditions.side_indexes[node] = side_index + 1);
            }
        });
    }

    /// Returns whether the partition separates the nodes with these indexes.
    pub fn is_partitioned(&self, first: usize, second: usize) -> bool {
        self.network.is_partitioned(first, second)
    }

    /// Closes the TCP connections that cross the partition, as a long outage would. UDP flows that cross it
    /// stay silent even after the heal, so their ends time out.
    pub fn disconnect_partitioned(&self) {
        let side_indexes = self.network.conditions.borrow().side_indexes.clone();
        self.network.disconnections.send_replace(side_indexes);
    }

    /// Turns delays, rates and flapping on or off. Flapping links start their period now.
    pub fn set_shaping(&self, is_enabled: bool) {
        let shaping_start = is_enabled.then(Instant::now);
        self.network
            .conditions
            .send_modify(|conditions| conditions.shaping_start = shaping_start);
    }

    /// Returns the traffic of the node with index `node`.
    pub fn get_node_bytes(&self, node: usize) -> ByteCounts {
        let counters = &self.network.counters[node];
        let [sent, received] =
            [&counters.sent, &counters.received].map(|count| count.load(Ordering::Relaxed));
        ByteCounts { sent, received }
    }

    /// Returns the bytes that the node with index `node` has exchanged with other sites.
    pub fn get_node_uplink_bytes(&self, node: usize) -> u64 {
        self.network.counters[node]
            .over_uplink
            .load(Ordering::Relaxed)
    }

    /// Returns the traffic over the uplink of `site`. A hub has no uplink.
    pub fn get_uplink_bytes(&self, site: &str) -> ByteCounts {
        self.network
            .uplinks
            .get(site)
            .map_or_else(ByteCounts::default, |uplink| ByteCounts {
                sent: uplink.up.get_byte_count(),
                received: uplink.down.get_byte_count(),
            })
    }

    /// Returns the packet-level traffic over the uplink of `site`: from the site, then to it.
    pub fn get_uplink_packets(&self, site: &str) -> [PacketCounts; 2] {
        let get_counts =
            |link: &Uplink| [&link.up, &link.down].map(|link| link.get_packet_counts());
        self.network
            .uplinks
            .get(site)
            .map(get_counts)
            .unwrap_or_default()
    }
}

struct Conditions {
    side_indexes: Vec<usize>,
    shaping_start: Option<Instant>,
}

#[derive(Clone)]
struct Uplink {
    up: Arc<Bottleneck>,
    down: Arc<Bottleneck>,
}

#[derive(Default)]
struct NodeCounters {
    sent: AtomicU64,
    received: AtomicU64,
    over_uplink: AtomicU64,
}

/// The open files that an accepted connection may use.
#[expect(dead_code, reason = "a permit is only held")]
enum Permit {
    /// One, until the partition ends.
    StalledDial(OwnedSemaphorePermit),
    /// Two.
    Connection(OwnedSemaphorePermit),
}

struct Network {
    nodes: Vec<Endpoint>,
    sources: HashMap<IpAddr, usize>,
    profile: LinkProfile,
    uplinks: BTreeMap<String, Uplink>,
    /// By node index, the uplinks that devices have in place of their site's. The site's counters omit them.
    extra_uplinks: BTreeMap<usize, Uplink>,
    /// For each node, the link that carries all that it sends to other hubs, if it is a hub.
    hub_links: Vec<Arc<Bottleneck>>,
    /// Numbers the links of single connections, so that a redial does not repeat the same losses.
    private_link_count: AtomicUsize,
    counters: Vec<NodeCounters>,
    connection_permits: Arc<Semaphore>,
    /// For dials into a partition. A real network keeps no state for them, so they must not delay others.
    stalled_dial_permits: Arc<Semaphore>,
    flow_permits: Arc<Semaphore>,
    conditions: watch::Sender<Conditions>,
    /// The side of each node at the last call of `disconnect_partitioned`.
    disconnections: watch::Sender<Vec<usize>>,
}

impl Network {
    fn new(nodes: Vec<Endpoint>, profile: LinkProfile) -> Network {
        let create_uplink = |(index, node): (usize, &Endpoint)| {
            let shape = match SiteKind::classify(&node.site) {
                SiteKind::Hub if profile.uplinked_hub != Some(index) => return None,
                SiteKind::Hub | SiteKind::Camp => profile.get_camp_uplink(&node.site),
                SiteKind::Truck => profile.truck_uplink,
            };
            let up = Bottleneck::new(shape, shape.up_rate, 2 * index);
            let down = Bottleneck::new(shape, shape.down_rate, 2 * index + 1);
            Some((node.site.clone(), Uplink { up, down }))
        };
        let mut uplinks: BTreeMap<_, _> =
            nodes.iter().enumerate().filter_map(create_uplink).collect();
        for node in &nodes {
            if let Some(shared) = uplinks.get(profile.get_location(&node.site)).cloned() {
                uplinks.insert(node.site.clone(), shared);
            }
        }
        let has_extra_uplink = |index: &usize| {
            let site = &nodes[*index].site;
            let rank = nodes[..*index]
                .iter()
                .filter(|node| node.site == *site)
                .count();
            SiteKind::classify(site) != SiteKind::Hub && rank < profile.extra_uplink_count.into()
        };
        let create_extra_uplink = |index| {
            let (shape, link_id) = (profile.extra_uplink, 3 * nodes.len() + 2 * index);
            let up = Bottleneck::new(shape, shape.up_rate, link_id);
            let down = Bottleneck::new(shape, shape.down_rate, link_id + 1);
            (index, Uplink { up, down })
        };
        let extra_uplinks = (0..nodes.len())
            .filter(has_extra_uplink)
            .map(create_extra_uplink)
            .collect();
        let create_hub_link = |index| {
            let link_id = 2 * nodes.len() + index;
            Bottleneck::new(profile.hub_link, profile.hub_link.up_rate, link_id)
        };
        let local_nodes = nodes.iter().enumerate().filter(|(_, node)| node.is_local);
        let side_indexes = vec![0; nodes.len()];
        let connection_limit = compute_connection_limit(nodes.len());
        Network {
            sources: local_nodes
                .map(|(index, node)| (node.listen_address.ip(), index))
                .collect(),
            connection_permits: Arc::new(Semaphore::new(connection_limit)),
            stalled_dial_permits: Arc::new(Semaphore::new(connection_limit / 2)),
            flow_permits: Arc::new(Semaphore::new(MIN_FLOW_LIMIT + 4 * nodes.len())),
            private_link_count: AtomicUsize::new(0),
            profile,
            uplinks,
            extra_uplinks,
            hub_links: (0..nodes.len()).map(create_hub_link).collect(),
            counters: nodes.iter().map(|_| NodeCounters::default()).collect(),
            disconnections: watch::Sender::new(side_indexes.clone()),
            conditions: watch::Sender::new(Conditions {
                side_indexes,
                shaping_start: None,
            }),
            nodes,
        }
    }

    /// The receive window is announced before `accept`, so a hub's listener needs the buffer size
    /// of the slowest uplink.
    fn bind_listener(&self, target: usize, address: SocketAddr) -> std::io::Result<TcpListener> {
        let is_hub = !self.uplinks.contains_key(&self.nodes[target].site);
        let sources = (0..self.nodes.len()).filter(|_| is_hub);
        let sizes =
            sources.filter_map(|source| self.build_route(source, target).compute_buffer_size());
        let socket = connection::create_socket(sizes.min())?;
        socket.bind(address)?;
        socket.listen(LISTEN_BACKLOG)
    }

    fn build_route(&self, source: usize, target: usize) -> Route {
        let (source_site, target_site) = (&self.nodes[source].site, &self.nodes[target].site);
        let find_uplink = |node, site| self.extra_uplinks.get(&node).or(self.uplinks.get(site));
        let bottlenecks = match (
            find_uplink(source, source_site),
            find_uplink(target, target_site),
        ) {
            (None, None) => vec![self.hub_links[source].clone()],
            _ if self.profile.is_same_lan(source_site, target_site) => {
                let shape = self.profile.site_link;
                let link_id = self.private_link_count.fetch_add(1, Ordering::Relaxed);
                vec![Bottleneck::new(shape, shape.up_rate, link_id)]
            }
            (from, to) => {
                let up = from.map(|uplink| uplink.up.clone());
                up.into_iter()
                    .chain(to.map(|uplink| uplink.down.clone()))
                    .collect()
            }
        };
        Route {
            source,
            target,
            bottlenecks,
        }
    }

    fn is_partitioned(&self, source: usize, target: usize) -> bool {
        let side_indexes = &self.conditions.borrow().side_indexes;
        side_indexes[source] != side_indexes[target]
    }

    /// Returns whether shaping is on, or else for how long a partition or an outage blocks `route`.
    fn check_route(&self, route: &Route) -> Result<bool, Duration> {
        if self.is_partitioned(route.source, route.target) {
            return Err(Duration::MAX);
        }
        let Some(start) = self.conditions.borrow().shaping_start else {
            return Ok(false);
        };
        route
            .compute_remaining_outage(start.elapsed())
            .map_or(Ok(true), Err)
    }

    /// Waits until `route` is neither partitioned nor in an outage. Returns whether shaping is on.
    async fn wait_until_open(&self, route: &Route) -> bool {
        let mut receiver = self.conditions.subscribe();
        loop {
            match self.check_route(route) {
                Ok(is_shaped) => return is_shaped,
                // A change and the end of an outage both lead to a new check.
                Err(duration) => drop(timeout(duration, receiver.changed()).await),
            }
        }
    }

    /// Returns the permit for a new connection, or `None` if too many dials are stalled.
    async fn admit_connection(&self, source: usize, target: usize) -> Option<Permit> {
        if self.is_partitioned(source, target) {
            let permit = self.stalled_dial_permits.clone().try_acquire_owned();
            return permit.ok().map(Permit::StalledDial);
        }
        let permit = self.connection_permits.clone().acquire_owned().await;
        permit.ok().map(Permit::Connection)
    }

    async fn wait_until_disconnected(&self, source: usize, target: usize) {
        let mut receiver = self.disconnections.subscribe();
        while receiver.changed().await.is_ok() {
            let side_indexes = receiver.borrow_and_update();
            if side_indexes[source] != side_indexes[target] {
                return;
            }
        }
    }

    fn count_bytes(&self, route: &Route, size: usize) {
        route.count_bytes(size);
        let (source, target) = (&self.counters[route.source], &self.counters[route.target]);
        source.sent.fetch_add(size as u64, Ordering::Relaxed);
        target.received.fetch_add(size as u64, Ordering::Relaxed);
        if self.nodes[route.source].site != self.nodes[route.target].site {
            source.over_uplink.fetch_add(size as u64, Ordering::Relaxed);
            target.over_uplink.fetch_add(size as u64, Ordering::Relaxed);
        }
    }
}

/// Returns how many connections fit into the limit on open files, next to half as many stalled dials
/// and the listeners and HTTP connections of `node_count` nodes.
fn compute_connection_limit(node_count: usize) -> usize {
    let file_limit = getrlimit(Resource::Nofile)
        .current
        .unwrap_or(u64::MAX)
        .min(1 << 24) as usize;
    let reserved_count = (RESERVED_FILES_PER_NODE * node_count).min(file_limit / 2);
    (file_limit - reserved_count) * 15 / 16 * 2 / 5
}

/// Connections from an address that belongs to no node are closed. Past the connection limit, new
/// ones wait in the listener's backlog. Past the limit on stalled dials, further ones are closed.
async fn accept_connections(network: Arc<Network>, listener: TcpListener, target: usize) {
    loop {
        match listener.accept().await {
            Ok((client, address)) => {
                if let Some(&source) = network.sources.get(&address.ip())
                    && let Some(permit) = network.admit_connection(source, target).await
                {
                    // An error only means that one end has gone.
                    let network = network.clone();
                    tokio::spawn(connection::forward_connection(
                        network, client, permit, source, target,
                    ));
                }
            }
            Err(error) => {
                eprintln!(
                    "link emulator: accept for {} failed: {error}",
                    network.nodes[target].listen_address
                );
                sleep(ACCEPT_RETRY_INTERVAL).await;
            }
        }
    }
}
