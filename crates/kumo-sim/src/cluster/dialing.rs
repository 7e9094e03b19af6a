//! Runs the production [`Topology`] on every node, in place of the transport's engine.
//!
//! Each hub is a site, and the other nodes are spread over the camps. Every node is configured with all addresses.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use kumo_log::PublicKey;
use kumo_replica::Input;
use kumo_sync::topology::{
    Action, Address, AddressSource, CloneDetector, Lane, LinkId, LinkKind, MemberSet, ObservedKeys,
    Responsiveness, SiteId, Status, Topology,
};
use rand::{RngExt, seq::SliceRandom};

use super::bulk_jobs::BulkEvent;
use super::events::{Event, ProcessEvent};
use super::network::Packet;
use super::{Cluster, NodeId};
use crate::Violation;

const DIAL_TIMEOUT: Duration = Duration::from_secs(45);
/// How long an uplink is unusable before it is overdue, and before it is silent.
const SILENCE_DELAYS: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(2)];
/// The range of the time after which an unusable link fails.
const LINK_TIMEOUTS_MS: std::ops::Range<u64> = 2_000..5_000;
/// Half of the uplinks last this many times longer, as a QUIC link does in a transfer.
const OUTAGE_FACTOR: u64 = 6;

/// The links of one process.
pub(crate) struct Router {
    topology: Topology,
    /// When each dial in flight started.
    dials: BTreeMap<NodeId, Duration>,
    /// The peer of each link that is up.
    peers: BTreeMap<LinkId, PublicKey>,
    silent_links: BTreeSet<LinkId>,
    clones: CloneDetector,
    reported_keys: ObservedKeys,
    poll_at: Option<Duration>,
}

impl Router {
    /// Returns the observed keys if they have changed.
    fn poll_keys(&mut self, now: Duration, own_key: PublicKey) -> Option<ObservedKeys> {
        let keys = ObservedKeys {
            outdated: Default::default(),
            non_members: self.topology.non_members().clone(),
            cloned: self.clones.poll_cloned_keys(now).copied().collect(),
            minority_confirmer: self.topology.find_minority_confirmer(),
            has_hub_route: self.topology.has_hub_route(),
            unassigned_listen_address: None,
        };
        self.topology.set_cloned(keys.cloned.contains(&own_key));
        (std::mem::replace(&mut self.reported_keys, keys.clone()) != keys).then_some(keys)
    }
}

/// An input of a [`Router`].
#[derive(Debug)]
pub(crate) enum RouterEvent {
    Poll,
    Members(MemberSet),
    Status(LinkId, Status),
    Message(LinkId, Lane, Bytes),
    Responsiveness(LinkId, Responsiveness),
    Stalled(LinkId, bool),
    HubBehind(LinkId, Vec<kumo_log::PublicKey>),
    Closed(LinkId),
}

fn format_address(node: NodeId) -> Address {
    Address::new(&node.to_string())
}

fn parse_address(address: &Address) -> NodeId {
    address
        .as_str()
        .parse()
        .expect("an address is a node's index")
}

impl Cluster {
    pub(super) fn get_site(&self, node: NodeId) -> SiteId {
        let camp_count = self.config.camp_count.map_or(1, usize::from);
        let device = node.checked_sub(self.config.hub_count);
        SiteId(device.map_or(node, |device| self.config.hub_count + device % camp_count) as u64)
    }

    /// The round trip that the transport would report.
    fn get_round_trip(&self, [first, second]: [NodeId; 2]) -> Duration {
        match self.get_site(first) == self.get_site(second) {
            true => Duration::from_millis(2),
            false => {
                2 * (self.find_path_delay([first, second])).unwrap_or(self.config.network.max_delay)
            }
        }
    }

    fn get_router(&mut self, node: NodeId) -> Option<&mut Router> {
        self.nodes[node].process.as_mut()?.router.as_mut()
    }

    /// Gives the new process of `node` its topology, if the cluster has camps.
    pub(super) fn start_router(&mut self, node: NodeId) {
        if self.config.camp_count.is_none() {
            return;
        }
        let mut topology = Topology::new(
            self.nodes[node].key,
            self.get_site(node),
            MemberSet::default(),
        );
        topology.set_process_nonce(self.get_process(node).id.to_le_bytes());
        for other in 0..self.nodes.len() {
            let (site, is_hub) = (Some(self.get_site(other)), other < self.config.hub_count);
            topology.add_address(
                &format_address(other),
                AddressSource::Configured { site, is_hub },
            );
        }
        topology.set_own_address(format_address(node));
        self.get_process(node).router = Some(Router {
            topology,
            dials: BTreeMap::new(),
            peers: BTreeMap::new(),
            silent_links: BTreeSet::new(),
            reported_keys: ObservedKeys::default(),
            clones: CloneDetector::default(),
            poll_at: None,
        });
        self.schedule_for(
            node,
            Duration::ZERO,
            ProcessEvent::Router(RouterEvent::Poll),
        );
    }

    /// Completes or fails the dials in flight, and detects unusable links.
    pub(super) fn update_connections(&mut self) -> Result<(), Violation> {
        for link in Vec::from_iter(self.network.links.keys().copied()) {
            self.detect_silence(link);
        }
        for node in 0..self.nodes.len() {
            let mut targets = Vec::from_iter(0..self.nodes.len());
            if self.config.resources.is_some() {
                // Otherwise every returning camp would reach hub 0 first.
                targets.retain(|target| {
                    (self.get_router(node)).is_some_and(|router| router.dials.contains_key(target))
                });
                targets.shuffle(&mut self.random);
            }
            for target in targets {
                self.update_dial(node, target)?;
            }
        }
        Ok(())
    }

    fn update_dial(&mut self, node: NodeId, target: NodeId) -> Result<(), Violation> {
        let Some(&started_at) = self
            .get_router(node)
            .and_then(|router| router.dials.get(&target))
        else {
            return Ok(());
        };
        let is_refused = self.can_send(node, target)
            && self.can_send(target, node)
            && (self.nodes[target].process.is_none()
                || self.nodes[target].key == self.nodes[node].key);
        let is_failed = self.nodes[node].is_responsive()
            && (is_refused || self.now >= started_at + DIAL_TIMEOUT);
        let link = self
            .can_connect(node, target)
            .then(|| self.insert_link([node, target], [LinkKind::Lateral; 2]));
        if link.is_none() && !is_failed {
            return Ok(());
        }
        let (round_trip, address) = (self.get_round_trip([node, target]), format_address(target));
        for (own, peer, dialed) in [(node, target, Some(address)), (target, node, None)] {
            let (now, key) = (
                self.nodes[own].get_time(self.now).monotonic,
                self.nodes[peer].key,
            );
            if link.is_some() {
                self.send_process_report(peer, own);
            }
            let Some(Router {
                topology, dials, ..
            }) = self.get_router(own)
            else {
                continue;
            };
            dials.retain(|target, _| dialed.is_none() || *target != peer);
            if let Some(link) = link {
                topology.handle_connected(now, link, key, dialed);
                topology.set_round_trip(now, link, round_trip);
            } else if let Some(address) = dialed {
                topology.handle_dial_failed(now, &address);
            }
        }
        [node, target]
            .into_iter()
            .try_for_each(|node| self.handle_event(node, ProcessEvent::Router(RouterEvent::Poll)))
    }

    /// Tells `receiver` which process `sender` runs, and whether that has seen a clone of `receiver`.
    fn send_process_report(&mut self, sender: NodeId, receiver: NodeId) -> Option<()> {
        let [sender_key, receiver_key] = [sender, receiver].map(|node| self.nodes[node].key);
        let nonce = self.get_process(sender).id.to_le_bytes();
        let is_cloned = self
            .get_router(sender)?
            .reported_keys
            .cloned
            .contains(&receiver_key);
        let now = self.nodes[receiver].get_time(self.now).monotonic;
        let router = self.get_router(receiver)?;
        router.topology.members().members.get(&sender_key)?;
        router.clones.record_process(now, sender_key, nonce);
        is_cloned.then(|| router.clones.record_clone(now, receiver_key))
    }

    fn detect_silence(&mut self, link: LinkId) {
        let nodes @ [first, second] = self.network.links[&link].nodes;
        let is_uplink = self.get_site(first) != self.get_site(second)
            && first.max(second) >= self.config.hub_count;
        let is_usable = self.can_connect(first, second);
        let state = self.network.links.get_mut(&link).expect("the link is open");
        let mut responsiveness = Responsiveness::Responsive;
        if is_usable {
            (state.closes_at, state.usable_at) = (None, self.now);
        } else {
            let draw_time = || {
                let factor = if is_uplink && self.random.random() {
                    OUTAGE_FACTOR
                } else {
                    1
                };
                self.now
                    + Duration::from_millis(factor * self.random.random_range(LINK_TIMEOUTS_MS))
            };
            if *state.closes_at.get_or_insert_with(draw_time) <= self.now {
                return self.close_link(link);
            }
            responsiveness = match SILENCE_DELAYS
                .map(|delay| is_uplink && self.now >= state.usable_at + delay)
            {
                [_, true] => Responsiveness::Silent,
                [true, _] => Responsiveness::Overdue,
                _ => Responsiveness::Responsive,
            };
        }
        if std::mem::replace(&mut state.responsiveness, responsiveness) != responsiveness {
            for node in nodes {
                let event = RouterEvent::Responsiveness(link, responsiveness);
                self.schedule_for(node, Duration::ZERO, ProcessEvent::Router(event));
            }
        }
    }

    pub(super) fn handle_router_event(
        &mut self,
        node: NodeId,
        event: RouterEvent,
    ) -> Result<(), Violation> {
        let now = self.nodes[node].get_time(self.now).monotonic;
        let router = self.get_router(node).expect("the cluster has camps");
        match event {
            RouterEvent::Poll => drop(router.poll_at.take_if(|time| *time <= now)),
            RouterEvent::Stalled(link, is_stalled) => {
                router.topology.set_link_stalled(link, is_stalled)
            }
            RouterEvent::HubBehind(link, other_hubs) => {
                router.topology.set_hub_behind(now, link, &other_hubs)
            }
            RouterEvent::Members(members) => router.topology.set_members(members),
            RouterEvent::Status(link, status) => router.topology.handle_status(now, link, status),
            RouterEvent::Message(link, ..) if !router.peers.contains_key(&link) => {
                self.close_link(link)
            }
            RouterEvent::Message(link, Lane::Control, bytes) => {
                return self
                    .handle_event(node, ProcessEvent::Input(Input::Message { link, bytes }));
            }
            RouterEvent::Message(link, Lane::Bulk, bytes) => {
                return self.handle_bulk_event(node, link, BulkEvent::Message(bytes));
            }
            RouterEvent::Responsiveness(link, responsiveness) => {
                router.topology.set_responsiveness(link, responsiveness);
                let is_silent = responsiveness == Responsiveness::Silent;
                let has_changed = match is_silent {
                    true => router.peers.contains_key(&link) && router.silent_links.insert(link),
                    false => router.silent_links.remove(&link),
                };
                if has_changed {
                    self.statistics.count_event("change of a link's silence");
                    self.handle_event(
                        node,
                        ProcessEvent::Input(Input::LinkSilenceChanged { link, is_silent }),
                    )?;
                }
            }
            RouterEvent::Closed(link) => router.topology.handle_closed(now, link),
        }
        while let Some(action) = self
            .get_router(node)
            .and_then(|router| router.topology.poll_action(now))
        {
            if let Some(event) = self.perform_action(node, action) {
                self.handle_event(node, event)?;
            }
        }
        let key = self.nodes[node].key;
        if let Some(keys) = self
            .get_router(node)
            .and_then(|router| router.poll_keys(now, key))
        {
            self.handle_event(node, ProcessEvent::Input(Input::KeysObserved(keys)))?;
        }
        if let Some(router) = self.get_router(node)
            && let Some(time) = router.topology.next_deadline()
            && router.poll_at.is_none_or(|scheduled| time < scheduled)
        {
            router.poll_at = Some(time);
            self.schedule_for(
                node,
                time.saturating_sub(now),
                ProcessEvent::Router(RouterEvent::Poll),
            );
        }
        Ok(())
    }

    /// Returns the event that tells the replica of `node` about `action`, if it needs one.
    fn perform_action(&mut self, node: NodeId, action: Action) -> Option<ProcessEvent> {
        if !matches!(action, Action::SendStatus(..)) {
            tracing::debug!("{action:?}");
        }
        let now = self.now;
        let router = self.get_router(node)?;
        let describe_link =
            |link, peer, kind| Some(ProcessEvent::Input(Input::LinkUp { link, peer, kind }));
        match action {
            Action::Dial { address, .. } => drop(router.dials.insert(parse_address(&address), now)),
            Action::CancelDial(address) => drop(router.dials.remove(&parse_address(&address))),
            Action::SendStatus(link, status) => {
                let state = self.network.links.get_mut(&link)?;
                let end = usize::from(state.nodes[0] == node);
                state.statuses[end].push_back(status);
                let time = now + self.draw_network_delay();
                self.schedule_at(
                    time,
                    Event::Deliver(
                        link,
                        Packet::Queued {
                            end,
                            lane: Lane::Control,
                        },
                    ),
                );
            }
            Action::Close(link) => self.close_link(link),
            Action::LinkUp { link, peer, kind } => {
                router.peers.insert(link, peer);
                if let Some(state) = self.network.links.get(&link) {
                    let round_trip = self.get_round_trip(state.nodes);
                    self.schedule_for(
                        node,
                        Duration::ZERO,
                        ProcessEvent::Input(Input::LinkMeasured { link, round_trip }),
                    );
                }
                return describe_link(link, peer, kind);
            }
            Action::LinkKindChanged(link, kind) => {
                return describe_link(link, router.peers[&link], kind);
            }
            Action::LinkDown(link) => {
                router.peers.remove(&link);
                router.silent_links.remove(&link);
                return Some(ProcessEvent::Bulk(link, BulkEvent::LinkDown));
            }
        }
        None
    }
}
