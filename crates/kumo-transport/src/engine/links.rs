//! Starts, configures and ends the connections.

use std::{
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use kumo_log::PublicKey;
use kumo_sync::topology::{Address, Group, LinkId, LinkKind};
use tokio::sync::mpsc;

use super::{Engine, Link, subflows::Owner};
use crate::{
    carrier::Established,
    connection::{Command, Connection, Settings},
    multipath::message::Constraints,
    tls::Protocol,
};

/// The heartbeat interval within a site and between hubs.
const LOCAL_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(1_250);
/// The heartbeat interval on an uplink. A ping, its pong and their IP headers are about 210 bytes.
const UPLINK_HEARTBEAT_INTERVAL: Duration = Duration::from_secs(3);
/// How much longer the accepting end waits, so that on an idle link it only answers.
const ACCEPTOR_HEARTBEAT_DELAY: Duration = Duration::from_millis(500);
/// The packets of a handshake take longer than this on a thin link, besides its round trip.
const MAX_FAST_HANDSHAKE_TIME: Duration = Duration::from_millis(800);

impl Engine {
    pub(super) fn add_link(&mut self, session: Established, dialed: Option<Address>) {
        if session.protocol == Protocol::Subflow {
            return self.accept_subflow(session);
        }
        self.record_protocol(session.peer, session.protocol);
        if self.is_suspended || !session.protocol.is_link() {
            if let Some(address) = dialed {
                self.topology.handle_dial_failed(self.get_time(), &address);
            }
            return;
        }
        let (link, peer, is_outbound) = (self.allocate_link_id(), session.peer, dialed.is_some());
        self.statistics
            .connection_count
            .fetch_add(1, Ordering::Relaxed);
        if let Some(ip) = session.local_ip {
            self.detect_own_address(ip.to_canonical());
        }
        self.topology
            .handle_connected(self.get_time(), link, peer, dialed.clone());
        let (commands, receiver) = mpsc::unbounded_channel();
        let state = Link {
            commands,
            peer,
            is_quic: session.carrier.as_quic().is_some(),
            is_outbound,
            dialed,
            has_sent_status: false,
            is_silent: false,
            is_overdue: false,
            is_thin: false,
            is_fast: session.handshake_time < MAX_FAST_HANDSHAKE_TIME,
            constraints: None,
            opened_at: self.get_time(),
            local_ip: session.local_ip,
            remote_address: session.remote_address,
            round_trip_micros: Arc::default(),
            settings: self.compute_settings(link, peer, is_outbound),
            subflow_key: session.export_subflow_key(is_outbound),
            kind: None,
        };
        let (resources, round_trip) = (self.resources.clone(), state.round_trip_micros.clone());
        let mut connection = Connection::new(link, session, state.settings, resources, round_trip);
        connection.set_subflow_key(state.subflow_key.clone());
        tokio::spawn(connection.run(receiver));
        self.links.insert(link, state);
        self.announce_hub_rate(link);
        self.report_round_trip(link);
    }

    pub(super) fn allocate_link_id(&mut self) -> LinkId {
        self.next_link.0 += 1;
        LinkId(self.next_link.0 - 1)
    }

    pub(super) fn remove_link(&mut self, link: LinkId) {
        self.drop_connection(link);
        self.topology.handle_closed(self.get_time(), link);
    }

    pub(super) fn remove_links(&mut self, is_selected: impl Fn(&Link) -> bool) {
        let selected = self.links.iter().filter(|(_, state)| is_selected(state));
        for link in Vec::from_iter(selected.map(|(link, _)| *link)) {
            self.remove_link(link);
        }
    }

    pub(super) fn drop_connection(&mut self, link: LinkId) {
        self.uplinks.is_outdated = true;
        self.hub_rate.meter.remove_link(link);
        self.close_subflows(|(Owner::Link(owner, _) | Owner::Relay(owner, _))| owner == link);
        if let Some(state) = self.links.remove(&link)
            && state.is_quic
            && state.is_outbound
        {
            // If no other hub answers either, the uplink has failed, and not only QUIC.
            let is_other_hub = |address: &Address| {
                self.topology.is_remote_hub(address) && state.dialed.as_ref() != Some(address)
            };
            let is_outage = self.topology.group() != Group::Majority
                && self.dials.list_addresses().iter().any(is_other_hub);
            let has_failed = state.is_overdue && !is_outage;
            (self.quic_backoff).record_link_end(self.get_time(), state.opened_at, has_failed);
        }
    }

    pub(super) fn send_command(&self, link: LinkId, command: Command) {
        if let Some(link) = self.links.get(&link) {
            // A connection that has ended reports that itself.
            link.commands.send(command).ok();
        }
    }

    pub(super) fn is_up(&self, link: LinkId) -> bool {
        self.links
            .get(&link)
            .is_some_and(|link| link.kind.is_some())
    }

    pub(super) fn compute_settings(
        &self,
        link: LinkId,
        peer: PublicKey,
        is_outbound: bool,
    ) -> Settings {
        let members = self.topology.members();
        let kind = self.links.get(&link).and_then(|state| state.kind);
        let is_mesh = members.confirmers.contains(&peer) && self.is_confirmer();
        let interval = match is_mesh || self.topology.get_peer_site(link) == Some(self.site) {
            true => LOCAL_HEARTBEAT_INTERVAL,
            false => UPLINK_HEARTBEAT_INTERVAL,
        };
        let is_to_hub = is_outbound && !is_mesh && members.confirmers.contains(&peer);
        // Nodes without a site share no LAN.
        let is_to_other_site = !is_mesh
            && (self.config.site.is_empty()
                || (self.topology.get_peer_site(link)).is_some_and(|site| site != self.site));
        Settings {
            is_to_other_site,
            is_metered: self.uplinks.is_metered && is_to_hub && is_to_other_site,
            heartbeat_interval: interval + ACCEPTOR_HEARTBEAT_DELAY * u32::from(!is_outbound),
            is_mesh,
            is_on_hub: self.is_confirmer(),
            is_to_hub,
            is_to_relay: kind == Some(LinkKind::Upstream) && !members.confirmers.contains(&peer),
            is_persistent: (is_to_hub || self.is_confirmer())
                && (self.links.get(&link))
                    .and_then(|state| state.constraints)
                    .is_some_and(Constraints::is_constrained),
            reports_load: kind.is_some()
                && (self.is_confirmer() || members.confirmers.contains(&peer)),
            is_unknown_key: !is_outbound && !members.members.contains(&peer),
        }
    }

    /// Updates everything that depends on what is known about the peer of `link`.
    pub(super) fn refresh_link(&mut self, link: LinkId) {
        self.uplinks.is_outdated = true;
        let Some(state) = self.links.get(&link) else {
            return;
        };
        let settings = self.compute_settings(link, state.peer, state.is_outbound);
        if settings.is_mesh && state.is_quic && state.is_outbound {
            // This node has become a hub. It dials again over TCP, which reports a crashed peer at once.
            return self.send_command(link, Command::Close);
        }
        let site = state.kind.and(self.topology.get_peer_site(link));
        self.gossip
            .update_link(self.get_time(), link, site, settings.is_mesh);
        if let Some(state) = self
            .links
            .get_mut(&link)
            .filter(|state| state.settings != settings)
        {
            state.settings = settings;
            self.send_command(link, Command::Configure(settings));
        }
    }
}
