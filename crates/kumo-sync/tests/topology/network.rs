//! A simulated network of topologies, with delays, silent partitions, crashes and timeouts.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Range,
    time::Duration,
};

use kumo_log::{Hash, PublicKey};
use kumo_sync::topology::{
    Action, Address, AddressSource, LinkId, LinkKind, MemberSet, Responsiveness, SiteId, Status,
    Topology,
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const DIAL_TIMEOUT: Duration = Duration::from_secs(45);

enum Packet {
    /// The end of the handshake, at the dialer and then at the acceptor.
    Established,
    Status(Status),
    Closed,
}

enum Step {
    Poll(usize),
    /// The next packet arrives at one end of a connection.
    Deliver(usize, usize),
    /// One end of a connection times out if it still cannot reach the other.
    CheckLiveness(usize, usize),
    ExpireDial(usize),
}

/// End 0 dialed, and end 1 accepted.
struct Connection {
    nodes: [usize; 2],
    is_open: [bool; 2],
    is_established: [bool; 2],
    inboxes: [VecDeque<Packet>; 2],
}

pub struct Node {
    pub site: String,
    pub key: PublicKey,
    /// The links that are up, with the index of each peer.
    pub links: BTreeMap<LinkId, (usize, LinkKind)>,
    pub dials: BTreeMap<Address, usize>,
    pub topology: Option<Topology>,
    poll_time: Option<Duration>,
}

pub struct Network {
    pub nodes: Vec<Node>,
    pub members: MemberSet,
    pub now: Duration,
    pub rng: ChaCha8Rng,
    pub uplink_round_trip: Duration,
    /// The nodes that are on one LAN, whatever their sites.
    pub shared_lan: Range<usize>,
    /// Each packet is delayed by a random time up to this, as on overloaded nodes.
    pub max_jitter: Duration,
    pub handshake_count: usize,
    pub dial_count: usize,
    pub status_count: usize,
    pub link_up_count: usize,
    /// The times that a device started to use a link to another site.
    pub uplink_up_count: usize,
    is_reachable: Box<dyn Fn(usize, usize) -> bool>,
    connections: BTreeMap<usize, Connection>,
    steps: BTreeMap<(Duration, u64), Step>,
    step_count: u64,
}

fn get_address(index: usize) -> Address {
    Address::new(&format!("{index:04}:1"))
}

impl Network {
    /// Starts the hubs and then the devices, at the indexes in that order. Every node knows every
    /// address and site, and no key.
    pub fn start(seed: u64, hub_count: usize, camp_count: usize, device_count: usize) -> Self {
        let create_node = |index: usize| Node {
            site: match index.checked_sub(hub_count) {
                None => format!("hub-{index}"),
                Some(device) => format!("camp-{}", device * camp_count / device_count),
            },
            key: PublicKey(Hash::compute("test", &[&seed.to_le_bytes(), &index.to_le_bytes()]).0),
            links: BTreeMap::new(),
            dials: BTreeMap::new(),
            topology: None,
            poll_time: None,
        };
        let nodes: Vec<_> = (0..hub_count + device_count).map(create_node).collect();
        let mut network = Self {
            members: MemberSet {
                is_bootstrapping: false,
                is_disk_full: false,
                is_recovering_alone: false,
                needs_history: false,
                members: nodes.iter().map(|node| node.key).collect(),
                confirmers: nodes[..hub_count].iter().map(|node| node.key).collect(),
            },
            nodes,
            now: Duration::ZERO,
            rng: ChaCha8Rng::seed_from_u64(seed),
            uplink_round_trip: Duration::from_millis(600),
            shared_lan: 0..0,
            max_jitter: Duration::from_micros(500),
            handshake_count: 0,
            dial_count: 0,
            status_count: 0,
            link_up_count: 0,
            uplink_up_count: 0,
            is_reachable: Box::new(|_, _| true),
            connections: BTreeMap::new(),
            steps: BTreeMap::new(),
            step_count: 0,
        };
        network.restart_all();
        network
    }

    pub fn restart_all(&mut self) {
        let sites: Vec<_> = self
            .nodes
            .iter()
            .map(|node| SiteId::from_name(&node.site))
            .collect();
        (0..self.nodes.len()).for_each(|index| self.start_with_sites(index, &sites));
    }

    pub fn restart(&mut self, index: usize) {
        let sites: Vec<_> = self
            .nodes
            .iter()
            .map(|node| SiteId::from_name(&node.site))
            .collect();
        self.start_with_sites(index, &sites);
    }

    fn start_with_sites(&mut self, index: usize, sites: &[SiteId]) {
        self.crash(index);
        let mut topology = Topology::new(self.nodes[index].key, sites[index], self.members.clone());
        for (other, node) in self.nodes.iter().enumerate() {
            let (site, is_hub) = (Some(sites[other]), node.site.starts_with("hub"));
            topology.add_address(
                &get_address(other),
                AddressSource::Configured { site, is_hub },
            );
        }
        topology.set_own_address(get_address(index));
        self.nodes[index].topology = Some(topology);
        self.schedule(Duration::ZERO, Step::Poll(index));
    }

    /// Stops a node without telling its peers.
    pub fn crash(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        (node.topology, node.poll_time) = (None, None);
        node.links.clear();
        node.dials.clear();
        let mut peer_ends = Vec::new();
        for (id, connection) in &mut self.connections {
            if let Some(end) = connection.nodes.iter().position(|node| *node == index) {
                // A dial that has not arrived yet can still reach the node's next process.
                connection.is_open[end] &= end == 1 && !connection.is_established[0];
                peer_ends.push((*id, 1 - end));
            }
        }
        for (id, end) in peer_ends {
            self.schedule_liveness_check(id, end);
        }
    }

    /// Delivers the LAN announcement of the node `sender` to the node `receiver`.
    pub fn announce(&mut self, sender: usize, receiver: usize) {
        let site = SiteId::from_name(&self.nodes[sender].site);
        if let Some(topology) = &mut self.nodes[receiver].topology {
            topology.add_address(&get_address(sender), AddressSource::Discovered { site });
            self.poll(receiver);
        }
    }

    /// Gives the running node `index` the address of `peer` without a site, and the key at that address.
    pub fn configure_peer(&mut self, index: usize, peer: usize) {
        let (key, site) = (
            self.nodes[peer].key,
            SiteId::from_name(&self.nodes[peer].site),
        );
        let topology = self.nodes[index].topology.as_mut().unwrap();
        let configured = AddressSource::Configured {
            site: None,
            is_hub: true,
        };
        for source in [configured, AddressSource::Member { key, site }] {
            topology.add_address(&get_address(peer), source);
        }
    }

    pub fn set_members(&mut self, members: MemberSet) {
        self.members = members;
        for index in 0..self.nodes.len() {
            if let Some(topology) = &mut self.nodes[index].topology {
                topology.set_members(self.members.clone());
                self.poll(index);
            }
        }
    }

    /// Sets whether the running node `index` is bootstrapping.
    pub fn set_bootstrapping(&mut self, index: usize, is_bootstrapping: bool) {
        let members = MemberSet {
            is_bootstrapping,
            ..self.members.clone()
        };
        self.set_own_members(index, members);
    }

    /// Replaces the members that the running node `index` knows.
    pub fn set_own_members(&mut self, index: usize, members: MemberSet) {
        self.nodes[index]
            .topology
            .as_mut()
            .unwrap()
            .set_members(members);
        self.poll(index);
    }

    /// Tells the running node `index` whether the peer of its upstream link answers.
    pub fn set_upstream_responsiveness(&mut self, index: usize, responsiveness: Responsiveness) {
        let Node {
            links, topology, ..
        } = &mut self.nodes[index];
        let mut links = links.iter();
        let (link, _) = links
            .find(|(_, (_, kind))| *kind == LinkKind::Upstream)
            .unwrap();
        topology
            .as_mut()
            .unwrap()
            .set_responsiveness(*link, responsiveness);
        self.poll(index);
    }

    /// Calls `update` with the topology of the running node `index` and the time.
    pub fn update_topology<T>(
        &mut self,
        index: usize,
        update: impl FnOnce(&mut Topology, Duration) -> T,
    ) -> T {
        let result = update(self.nodes[index].topology.as_mut().unwrap(), self.now);
        self.poll(index);
        result
    }

    /// Replaces the symmetric relation that says which nodes can exchange packets.
    pub fn set_reachability(&mut self, is_reachable: impl Fn(usize, usize) -> bool + 'static) {
        self.is_reachable = Box::new(is_reachable);
        for id in self.connections.keys().copied().collect::<Vec<_>>() {
            for end in 0..2 {
                self.schedule_liveness_check(id, end);
            }
        }
        self.retransmit();
    }

    /// Delivers the packets that a partition or a stopped node held up.
    pub fn retransmit(&mut self) {
        for id in self.connections.keys().copied().collect::<Vec<_>>() {
            for end in 0..2 {
                for _ in 0..self.connections[&id].inboxes[end].len() {
                    self.schedule(self.get_round_trip(id), Step::Deliver(id, end));
                }
            }
        }
    }

    pub fn can_reach(&self, first: usize, second: usize) -> bool {
        let is_running = |index: usize| self.nodes[index].topology.is_some();
        is_running(first) && is_running(second) && (self.is_reachable)(first, second)
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end_time = self.now + duration;
        while let Some(entry) = self
            .steps
            .first_entry()
            .filter(|entry| entry.key().0 <= end_time)
        {
            self.now = entry.key().0;
            match entry.remove() {
                Step::Poll(index) => self.poll(index),
                Step::Deliver(id, end) => self.deliver(id, end),
                Step::CheckLiveness(id, end) => self.check_liveness(id, end),
                Step::ExpireDial(id) => self.expire_dial(id),
            }
        }
        self.now = end_time;
    }

    /// Runs until `condition` holds, and returns how long that took.
    #[track_caller]
    pub fn run_until(&mut self, limit_seconds: f64, condition: impl Fn(&Self) -> bool) -> Duration {
        let (start_time, limit) = (self.now, Duration::from_secs_f64(limit_seconds));
        while !condition(self) {
            let links: Vec<_> = self
                .nodes
                .iter()
                .take(40)
                .map(|node| node.links.values())
                .collect();
            assert!(
                self.now - start_time < limit,
                "not met within {limit:?}: {links:?}"
            );
            self.run_for((limit / 100).min(Duration::from_millis(250)));
        }
        self.now - start_time
    }

    /// The label of each node's connected component in the graph that `list_neighbors` describes.
    fn label_components(&self, list_neighbors: impl Fn(usize) -> Vec<usize>) -> Vec<usize> {
        let mut labels = vec![usize::MAX; self.nodes.len()];
        for first in 0..self.nodes.len() {
            let mut pending = vec![first];
            while let Some(index) = pending.pop() {
                if labels[index] == usize::MAX {
                    labels[index] = first;
                    pending.extend(list_neighbors(index));
                }
            }
        }
        labels
    }

    /// Whether links that are up at both ends join all nodes that have a path between them.
    pub fn is_connected(&self) -> bool {
        let list_reachable = |index| {
            (0..self.nodes.len())
                .filter(|other| self.can_reach(index, *other))
                .collect()
        };
        let list_linked = |index: usize| {
            let links = self.nodes[index].links.iter().filter(|(link, (peer, _))| {
                self.can_reach(index, *peer) && self.nodes[*peer].links.contains_key(link)
            });
            links.map(|(_, (peer, _))| *peer).collect()
        };
        self.label_components(list_linked) == self.label_components(list_reachable)
    }

    fn schedule(&mut self, delay: Duration, step: Step) {
        self.step_count += 1;
        self.steps.insert((self.now + delay, self.step_count), step);
    }

    fn get_round_trip(&self, id: usize) -> Duration {
        let nodes = self.connections[&id].nodes;
        let sites = nodes.map(|index| &self.nodes[index].site);
        let is_shared_lan = nodes.iter().all(|index| self.shared_lan.contains(index));
        match sites.iter().filter(|site| site.starts_with("camp")).count() {
            _ if sites[0] == sites[1] || is_shared_lan => Duration::from_millis(2),
            0 => Duration::from_millis(100),
            uplink_count => self.uplink_round_trip * uplink_count as u32,
        }
    }

    fn schedule_liveness_check(&mut self, id: usize, end: usize) {
        let delay = Duration::from_millis(self.rng.random_range(2_000..3_750));
        self.schedule(
            delay + 3 * self.get_round_trip(id),
            Step::CheckLiveness(id, end),
        );
    }

    fn send(&mut self, id: usize, end: usize, packet: Packet, half_round_trip_count: u32) {
        if let Some(connection) = self.connections.get_mut(&id) {
            self.status_count += usize::from(matches!(packet, Packet::Status(_)));
            connection.inboxes[end].push_back(packet);
            let max_micros = self.max_jitter.as_micros() as u64;
            let jitter = Duration::from_micros(self.rng.random_range(0..max_micros));
            let delay = self.get_round_trip(id) * half_round_trip_count / 2 + jitter;
            self.schedule(delay, Step::Deliver(id, end));
        }
    }

    fn close_end(&mut self, id: usize, end: usize) {
        let Some(connection) = self.connections.get_mut(&id) else {
            return;
        };
        connection.is_open[end] = false;
        if connection.is_established[0] && connection.is_open[1 - end] {
            self.send(id, 1 - end, Packet::Closed, 1);
            self.schedule_liveness_check(id, 1 - end);
        } else {
            self.connections.remove(&id);
        }
    }

    fn check_liveness(&mut self, id: usize, end: usize) {
        if let Some(connection) = self.connections.get(&id)
            && connection.is_open[end]
            && connection.is_established[end]
            && !(connection.is_open[1 - end]
                && self.can_reach(connection.nodes[0], connection.nodes[1]))
        {
            self.handle_packet(id, end, Packet::Closed);
        }
    }

    fn expire_dial(&mut self, id: usize) {
        if let Some(connection) = self.connections.get(&id)
            && connection.is_open[0]
            && !connection.is_established[0]
        {
            let (index, address) = (connection.nodes[0], get_address(connection.nodes[1]));
            self.close_end(id, 0);
            let node = &mut self.nodes[index];
            node.dials.remove(&address);
            node.topology
                .as_mut()
                .unwrap()
                .handle_dial_failed(self.now, &address);
            self.poll(index);
        }
    }

    fn deliver(&mut self, id: usize, end: usize) {
        if let Some(connection) = self.connections.get(&id)
            && connection.is_open[end]
            && self.can_reach(connection.nodes[0], connection.nodes[1])
            && let Some(packet) = self.connections.get_mut(&id).unwrap().inboxes[end].pop_front()
        {
            self.handle_packet(id, end, packet);
        }
    }

    fn handle_packet(&mut self, id: usize, end: usize, packet: Packet) {
        let round_trip = self.get_round_trip(id);
        let connection = self.connections.get_mut(&id).unwrap();
        let (index, peer, link) = (
            connection.nodes[end],
            connection.nodes[1 - end],
            LinkId(id as u64),
        );
        let peer_key = self.nodes[peer].key;
        let node = &mut self.nodes[index];
        let topology = node.topology.as_mut().unwrap();
        match packet {
            Packet::Established => {
                connection.is_established[end] = true;
                let dialed = (end == 0).then(|| get_address(peer));
                topology.handle_connected(self.now, link, peer_key, dialed);
                topology.set_round_trip(self.now, link, round_trip);
                if end == 0 {
                    node.dials.remove(&get_address(peer));
                    self.handshake_count += 1;
                    self.send(id, 1, Packet::Established, 1);
                }
                self.schedule_liveness_check(id, end);
            }
            Packet::Status(status) => topology.handle_status(self.now, link, status),
            Packet::Closed => {
                topology.handle_closed(self.now, link);
                self.close_end(id, end);
            }
        }
        self.poll(index);
    }

    fn poll(&mut self, index: usize) {
        let now = self.now;
        while let Some(action) = self.nodes[index]
            .topology
            .as_mut()
            .and_then(|topology| topology.poll_action(now))
        {
            self.perform(index, action);
        }
        let node = &mut self.nodes[index];
        if let Some(time) = node.topology.as_ref().and_then(Topology::next_deadline)
            && node
                .poll_time
                .is_none_or(|scheduled| scheduled <= now || time < scheduled)
        {
            node.poll_time = Some(time);
            self.schedule(time - now, Step::Poll(index));
        }
    }

    fn perform(&mut self, index: usize, action: Action) {
        let find_end = |network: &Self, link: LinkId| {
            let connection = network.connections.get(&(link.0 as usize)).unwrap();
            let end = usize::from(connection.nodes[0] != index);
            (link.0 as usize, end, connection.nodes[1 - end])
        };
        match action {
            Action::Dial { address, .. } => self.start_dial(index, address),
            Action::CancelDial(address) => {
                let id = self.nodes[index].dials.remove(&address).unwrap();
                self.close_end(id, 0);
            }
            Action::SendStatus(link, status) => {
                let (id, end, _) = find_end(self, link);
                self.send(id, 1 - end, Packet::Status(status), 1);
            }
            Action::Close(link) => {
                let (id, end, _) = find_end(self, link);
                self.close_end(id, end);
            }
            Action::LinkUp { link, kind, .. } => {
                let (_, _, peer) = find_end(self, link);
                let links = &mut self.nodes[index].links;
                let peers: BTreeSet<_> = links.values().map(|(peer, _)| *peer).collect();
                assert!(
                    !peers.contains(&peer),
                    "node {index} has two links to {peer}"
                );
                links.insert(link, (peer, kind));
                self.link_up_count += 1;
                let is_remote = self.nodes[index].site != self.nodes[peer].site;
                self.uplink_up_count += usize::from(is_remote && kind == LinkKind::Upstream);
            }
            Action::LinkKindChanged(link, kind) => {
                self.nodes[index].links.get_mut(&link).unwrap().1 = kind
            }
            Action::LinkDown(link) => drop(self.nodes[index].links.remove(&link).unwrap()),
        }
        let links = self.nodes[index].links.values();
        assert!(
            links
                .filter(|(_, kind)| *kind == LinkKind::Upstream)
                .count()
                <= 1
        );
    }

    fn start_dial(&mut self, index: usize, address: Address) {
        self.dial_count += 1;
        let id = self.step_count as usize;
        let connection = Connection {
            nodes: [index, address.as_str()[..4].parse().unwrap()],
            is_open: [true; 2],
            is_established: [false; 2],
            inboxes: Default::default(),
        };
        self.connections.insert(id, connection);
        assert_eq!(self.nodes[index].dials.insert(address, id), None);
        self.send(id, 0, Packet::Established, 4);
        self.schedule(DIAL_TIMEOUT, Step::ExpireDial(id));
    }
}
