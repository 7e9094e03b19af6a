//! The task that joins the topology, the connections and the transport's user.

use std::{
    collections::BTreeMap,
    io,
    net::{IpAddr, SocketAddr},
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use kumo_log::{DecodeError, PublicKey, codec};
use kumo_sync::topology::{
    Action, Address, AddressSource, CloneDetector, Lane, LinkId, LinkKind, MemberSet, ObservedKeys,
    SiteId, Topology,
};
use serde::{Deserialize, Serialize};
use tokio::{
    net::TcpListener,
    sync::{Semaphore, mpsc},
    time::{Instant, sleep_until},
};

use crate::{
    Event, LinkInfo, MAX_MESSAGE_BYTES, Permit, TransportConfig,
    carrier::Established,
    connection::{Channel, Command, Connection, LinkError, Resources, Settings, SharedPathHint},
    connector::{Connector, DialOptions, Dials, TaskGuard},
    discovery::{Discovery, start_discovery},
    gossip::Gossip,
    handle::Statistics,
    is_hub_site,
    listener::follow_interface,
    resume::PartialMessage,
    socket::is_assigned,
};

/// The heartbeat interval within a site and between hubs.
const LOCAL_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(1_250);
/// The heartbeat interval on an uplink. A ping, its pong and their IP headers are about 210 bytes.
const UPLINK_HEARTBEAT_INTERVAL: Duration = Duration::from_secs(3);
/// How much longer the accepting end waits, so that on an idle link it only answers.
const ACCEPTOR_HEARTBEAT_DELAY: Duration = Duration::from_millis(500);
/// The bytes of large messages from all inbound unknown keys that are in memory at once.
const UNKNOWN_KEY_BUDGET_BYTES: usize = MAX_MESSAGE_BYTES + (4 << 20);

/// A request from the handle, or a report from another task.
pub(crate) enum Input {
    Send {
        link: LinkId,
        lane: Lane,
        message: Bytes,
    },
    CloseLink(LinkId),
    SetMembers(MemberSet),
    Shutdown,
    Accepted(Established),
    Discovered(Address, SiteId),
    ListenerMoved(TcpListener, SocketAddr),
    Message {
        link: LinkId,
        channel: Channel,
        bytes: Bytes,
        permit: Permit,
    },
    /// The round trip of the link has changed.
    Measured(LinkId),
    BulkDrained {
        link: LinkId,
        byte_count: usize,
    },
    /// The round trip of a TCP link is long, or has become so.
    PathLengthened(LinkId),
    /// A QUIC connection to the address of such a link.
    Upgraded(Established, Address),
    Overdue {
        link: LinkId,
        is_overdue: bool,
    },
    Closed {
        link: LinkId,
        peer: PublicKey,
        error: Option<LinkError>,
        partial_message: Option<PartialMessage>,
    },
}

/// From link protocol version 2 on, this follows the first status of a connection.
#[derive(Serialize, Deserialize)]
struct ProcessReport {
    /// Random, and the same on all connections of the sender's process.
    nonce: [u8; 8],
    /// Whether the sender has seen two processes use the receiver's key.
    is_receiver_cloned: bool,
}

/// The engine's end of one connection.
struct Link {
    commands: mpsc::UnboundedSender<Command>,
    peer: PublicKey,
    protocol_version: u8,
    is_quic: bool,
    dialed: Option<Address>,
    is_outbound: bool,
    has_sent_status: bool,
    remote_address: SocketAddr,
    round_trip_micros: Arc<AtomicU64>,
    settings: Settings,
    /// Set while the link is up.
    kind: Option<LinkKind>,
}

/// What runs on the current listen address. Dropping it stops all of that.
struct ListenerTasks {
    _tcp_acceptor: TaskGuard,
    quic_acceptor: Option<TaskGuard>,
    _discovery: Option<Discovery>,
}

pub(crate) struct Engine {
    config: TransportConfig,
    site: SiteId,
    started_at: Instant,
    topology: Topology,
    gossip: Gossip,
    process_nonce: [u8; 8],
    clones: CloneDetector,
    reported_keys: ObservedKeys,
    connector: Connector,
    dials: Dials,
    resources: Resources,
    links: BTreeMap<LinkId, Link>,
    next_link: LinkId,
    /// The IP in this node's address, if it is taken from its connections.
    detected_ip: Option<IpAddr>,
    statistics: Arc<Statistics>,
    on_event: Box<dyn FnMut(Event) + Send>,
}

impl Engine {
    pub fn new(
        mut config: TransportConfig,
        members: MemberSet,
        connector: Connector,
        statistics: Arc<Statistics>,
        on_event: Box<dyn FnMut(Event) + Send>,
    ) -> Self {
        let site = SiteId::from_name(&config.site);
        let mut topology = Topology::new(config.keypair.public_key(), site, members);
        for hint in std::mem::take(&mut config.peers) {
            let source = AddressSource::Configured {
                site: hint.site.as_deref().map(SiteId::from_name),
                is_hub: hint.site.is_none_or(|site| is_hub_site(&site)),
            };
            topology.add_address(&hint.address, source);
        }
        if config.configured_peers_only {
            topology.restrict_addresses();
        }
        let mut engine = Self {
            site,
            started_at: Instant::now(),
            gossip: Gossip::open(&config, &mut topology),
            topology,
            dials: Dials::default(),
            process_nonce: rand::random(),
            clones: CloneDetector::default(),
            reported_keys: ObservedKeys::default(),
            resources: Resources {
                inputs: connector.inputs.clone(),
                partial_messages: Arc::default(),
                path_hint: SharedPathHint::default(),
                unknown_key_budget: Arc::new(Semaphore::new(UNKNOWN_KEY_BUDGET_BYTES)),
            },
            connector,
            links: BTreeMap::new(),
            next_link: LinkId(0),
            detected_ip: None,
            statistics,
            on_event,
            config,
        };
        engine.set_listen_address(engine.config.listen);
        engine
    }

    fn set_listen_address(&mut self, listen: SocketAddr) {
        (self.config.listen, self.connector.source_ip) = (listen, listen.ip());
        *self.statistics.listen_address.lock() = listen;
        let specific = (!listen.ip().is_unspecified()).then(|| listen.into());
        if let Some(address) = self.config.advertise.clone().or(specific) {
            self.set_own_address(address);
        }
    }

    fn start_listener_tasks(&self, listener: TcpListener) -> ListenerTasks {
        let acceptor = tokio::spawn(self.connector.clone().accept_connections(listener));
        ListenerTasks {
            _tcp_acceptor: TaskGuard(acceptor.abort_handle()),
            quic_acceptor: None,
            _discovery: start_discovery(&self.config, self.resources.inputs.clone()),
        }
    }

    pub async fn run(mut self, listener: TcpListener, mut inputs: mpsc::UnboundedReceiver<Input>) {
        let mut tasks = self.start_listener_tasks(listener);
        let follower = follow_interface(self.config.listen, self.resources.inputs.clone());
        let _follower = TaskGuard(tokio::spawn(follower).abort_handle());
        let mut timer = pin!(sleep_until(self.started_at));
        loop {
            if tasks.quic_acceptor.is_none() && self.config.quic && self.is_confirmer() {
                let acceptor = self
                    .connector
                    .clone()
                    .accept_quic_connections(self.config.listen);
                tasks.quic_acceptor = Some(TaskGuard(tokio::spawn(acceptor).abort_handle()));
            }
            self.perform_due_actions();
            let deadlines = [
                self.topology.next_deadline(),
                self.gossip.next_deadline(),
                self.clones.next_deadline(),
            ];
            let deadline = deadlines.into_iter().flatten().min();
            let deadline = deadline.map(|time| self.started_at + time);
            if let Some(deadline) = deadline.filter(|deadline| *deadline != timer.deadline()) {
                timer.as_mut().reset(deadline);
            }
            tokio::select! {
                biased;
                Some((address, result)) = self.dials.wait_for_result() => {
                    self.handle_dial_result(address, result);
                }
                input = inputs.recv() => match input {
                    None | Some(Input::Shutdown) => break,
                    Some(Input::ListenerMoved(listener, address)) => {
                        drop(tasks);
                        self.set_listen_address(address);
                        tasks = self.start_listener_tasks(listener);
                    }
                    Some(input) => self.handle_input(input),
                },
                () = &mut timer, if deadline.is_some() => {}
            }
        }
        self.statistics.links.lock().clear();
    }

    fn get_time(&self) -> Duration {
        self.started_at.elapsed()
    }

    fn is_confirmer(&self) -> bool {
        let own_key = self.config.keypair.public_key();
        self.topology.members().confirmers.contains(&own_key)
    }

    fn may_use_quic(&self, address: &Address) -> bool {
        self.config.quic && !self.is_confirmer() && self.topology.is_remote_hub(address)
    }

    fn start_upgrade(&self, link: LinkId) {
        if let Some(state) = self.links.get(&link)
            && let Some(address) = &state.dialed
            && self.may_use_quic(address)
        {
            tokio::spawn(
                self.connector
                    .clone()
                    .upgrade_link(address.clone(), state.remote_address),
            );
        }
    }

    fn send_command(&self, link: LinkId, command: Command) {
        if let Some(link) = self.links.get(&link) {
            // A connection that has ended reports that itself.
            link.commands.send(command).ok();
        }
    }

    fn is_up(&self, link: LinkId) -> bool {
        self.links
            .get(&link)
            .is_some_and(|link| link.kind.is_some())
    }

    fn handle_input(&mut self, input: Input) {
        match input {
            Input::Send {
                link,
                lane,
                message,
            } => {
                let channel = match lane {
                    Lane::Control => Channel::Control,
                    Lane::Bulk => Channel::Bulk,
                };
                self.send_command(link, Command::Send(channel, message));
            }
            Input::CloseLink(link) => {
                self.send_command(link, Command::Close);
                self.remove_link(link);
            }
            Input::SetMembers(members) if members != *self.topology.members() => {
                self.topology.set_members(members);
                self.gossip
                    .update_members(self.get_time(), &mut self.topology);
                for link in self.links.keys().copied().collect::<Vec<_>>() {
                    self.refresh_link(link);
                }
            }
            Input::Discovered(address, site) => {
                self.topology
                    .add_address(&address, AddressSource::Discovered { site });
            }
            Input::Accepted(session) => self.add_link(session, None),
            Input::Message {
                link,
                channel,
                bytes,
                permit,
            } => {
                if let Err(error) = self.handle_message(link, channel, bytes, permit) {
                    tracing::debug!(link = link.0, %error, "closing a link");
                    self.remove_link(link);
                }
            }
            Input::Measured(link) => self.report_round_trip(link),
            Input::BulkDrained { link, byte_count } if self.is_up(link) => {
                (self.on_event)(Event::BulkDrained { link, byte_count });
            }
            Input::PathLengthened(link) => self.start_upgrade(link),
            Input::Upgraded(session, address) => self.add_link(session, Some(address)),
            Input::Overdue { link, is_overdue } => self.topology.set_overdue(link, is_overdue),
            Input::Closed {
                link,
                peer,
                error,
                partial_message,
            } => {
                if let Some(error) = error {
                    self.log_link_error(link, peer, &error);
                }
                self.remove_link(link);
                if let Some(message) = partial_message {
                    self.keep_partial_message(peer, message);
                }
            }
            Input::SetMembers(_)
            | Input::BulkDrained { .. }
            | Input::ListenerMoved(..)
            | Input::Shutdown => {}
        }
    }

    fn log_link_error(&self, link: LinkId, peer: PublicKey, error: &LinkError) {
        if matches!(error, LinkError::Timeout) {
            self.statistics
                .timeout_count
                .fetch_add(1, Ordering::Relaxed);
        }
        if self.is_up(link) && self.topology.is_mutual(link) && !matches!(error, LinkError::Closed)
        {
            tracing::info!(link = link.0, ?peer, %error, "link failed");
        } else {
            tracing::debug!(link = link.0, ?peer, %error, "connection ended");
        }
    }

    fn handle_dial_result(&mut self, address: Address, result: io::Result<Established>) {
        match result {
            Ok(session) => self.add_link(session, Some(address)),
            Err(error) => {
                tracing::debug!(%address, %error, "dial failed");
                self.topology.handle_dial_failed(self.get_time(), &address);
            }
        }
    }

    fn handle_message(
        &mut self,
        link: LinkId,
        channel: Channel,
        bytes: Bytes,
        permit: Permit,
    ) -> Result<(), DecodeError> {
        let lane = match channel {
            Channel::Status => {
                let (status, rest) = codec::decode_prefix("link status", &bytes)?;
                if !rest.is_empty() {
                    self.handle_process_report(link, codec::decode("process report", rest)?);
                }
                self.topology.handle_status(self.get_time(), link, status);
                self.refresh_link(link);
                return Ok(());
            }
            Channel::Gossip => {
                let now = self.get_time();
                return self
                    .gossip
                    .handle_message(now, link, &bytes, &mut self.topology);
            }
            _ if !self.is_up(link) => return Err(DecodeError::Invalid("message before link up")),
            Channel::Control => Lane::Control,
            Channel::Bulk => Lane::Bulk,
        };
        (self.on_event)(Event::Message {
            link,
            lane,
            bytes,
            permit,
        });
        Ok(())
    }

    fn handle_process_report(&mut self, link: LinkId, report: ProcessReport) {
        let (now, members) = (self.get_time(), &self.topology.members().members);
        if let Some(state) = self
            .links
            .get(&link)
            .filter(|state| members.contains(&state.peer))
        {
            self.clones.record_process(now, state.peer, report.nonce);
            if report.is_receiver_cloned {
                self.clones
                    .record_clone(now, self.config.keypair.public_key());
            }
        }
    }

    /// The report to append to the status that is about to be sent on `link`.
    fn take_process_report(&mut self, link: LinkId) -> Option<ProcessReport> {
        let state = self.links.get_mut(&link)?;
        let is_first = !std::mem::replace(&mut state.has_sent_status, true);
        (is_first && state.protocol_version >= 2).then(|| ProcessReport {
            nonce: self.process_nonce,
            is_receiver_cloned: self.reported_keys.cloned.contains(&state.peer),
        })
    }

    fn add_link(&mut self, session: Established, dialed: Option<Address>) {
        let (link, peer, is_outbound) = (self.next_link, session.peer, dialed.is_some());
        self.next_link.0 += 1;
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
            protocol_version: session.protocol_version,
            is_quic: session.carrier.as_quic().is_some(),
            is_outbound,
            dialed,
            has_sent_status: false,
            remote_address: session.remote_address,
            round_trip_micros: Arc::default(),
            settings: self.compute_settings(link, peer, is_outbound),
            kind: None,
        };
        let (resources, round_trip) = (self.resources.clone(), state.round_trip_micros.clone());
        let connection = Connection::new(link, session, state.settings, resources, round_trip);
        tokio::spawn(connection.run(receiver));
        self.links.insert(link, state);
        self.report_round_trip(link);
    }

    fn remove_link(&mut self, link: LinkId) {
        self.links.remove(&link);
        self.topology.handle_closed(self.get_time(), link);
    }

    fn compute_settings(&self, link: LinkId, peer: PublicKey, is_outbound: bool) -> Settings {
        let members = self.topology.members();
        let is_mesh = members.confirmers.contains(&peer) && self.is_confirmer();
        let interval = match is_mesh || self.topology.get_peer_site(link) == Some(self.site) {
            true => LOCAL_HEARTBEAT_INTERVAL,
            false => UPLINK_HEARTBEAT_INTERVAL,
        };
        Settings {
            heartbeat_interval: interval + ACCEPTOR_HEARTBEAT_DELAY * u32::from(!is_outbound),
            is_mesh,
            is_to_hub: is_outbound && !is_mesh && members.confirmers.contains(&peer),
            is_unknown_key: !is_outbound && !members.members.contains(&peer),
        }
    }

    /// Updates everything that depends on what is known about the peer of `link`.
    fn refresh_link(&mut self, link: LinkId) {
        let Some(state) = self.links.get(&link) else {
            return;
        };
        let settings = self.compute_settings(link, state.peer, state.is_outbound);
        if settings.is_mesh && state.is_quic && state.is_outbound {
            // This node has become a hub. It dials again over TCP, which reports a crashed peer at once.
            return self.handle_input(Input::CloseLink(link));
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

    fn set_own_address(&mut self, address: Address) {
        self.topology.set_own_address(address.clone());
        self.gossip
            .set_own_address(self.get_time(), address, &mut self.topology);
    }

    /// On a wildcard listener, takes this node's IP from a connection. It changes only when the old
    /// one is a loopback IP or is no longer assigned, so two interfaces do not alternate.
    fn detect_own_address(&mut self, ip: IpAddr) {
        if self.config.advertise.is_some() || !self.config.listen.ip().is_unspecified() {
            return;
        }
        let is_better = self.detected_ip.is_none_or(|old| {
            old != ip && !ip.is_loopback() && (old.is_loopback() || !is_assigned(old))
        });
        if is_better && (ip.is_ipv4() || self.config.listen.is_ipv6()) {
            self.detected_ip = Some(ip);
            self.set_own_address(SocketAddr::new(ip, self.config.listen.port()).into());
        }
    }

    fn keep_partial_message(&mut self, peer: PublicKey, message: PartialMessage) {
        if !self.topology.members().members.contains(&peer) {
            return;
        }
        self.resources
            .partial_messages
            .lock()
            .insert(self.get_time(), message);
        // The link that replaces the ended one may be up already.
        for (link, state) in &self.links {
            if state
                .kind
                .is_some_and(|kind| state.peer == peer || kind == LinkKind::Upstream)
            {
                self.offer_partial_messages(*link);
            }
        }
    }

    fn offer_partial_messages(&self, link: LinkId) {
        let is_member = |link: &Link| self.topology.members().members.contains(&link.peer);
        if self.links.get(&link).is_some_and(is_member) {
            let messages = self
                .resources
                .partial_messages
                .lock()
                .list_messages(self.get_time());
            for message in messages {
                let length = message.bytes.len();
                tracing::debug!(link = link.0, length, "offering a partial message");
                self.send_command(link, Command::Offer(message));
            }
        }
    }

    fn perform_due_actions(&mut self) {
        let now = self.get_time();
        while let Some(action) = self.topology.poll_action(now) {
            self.perform_action(action);
        }
        let cloned_keys = self.clones.poll_cloned_keys(now);
        if *self.topology.non_members() != self.reported_keys.non_members
            || cloned_keys.clone().ne(&self.reported_keys.cloned)
        {
            self.reported_keys.cloned = cloned_keys.clone().copied().collect();
            self.reported_keys.non_members = self.topology.non_members().clone();
            (self.on_event)(Event::KeysObserved(self.reported_keys.clone()));
        }
        drop(cloned_keys);
        for (link, message) in self.gossip.handle_timeout(now, self.topology.members()) {
            self.send_command(link, Command::Send(Channel::Gossip, message));
        }
    }

    fn report_round_trip(&mut self, link: LinkId) {
        let Some(state) = self.links.get(&link) else {
            return;
        };
        let round_trip = Duration::from_micros(state.round_trip_micros.load(Ordering::Relaxed));
        let now = self.get_time();
        self.topology.set_round_trip(now, link, round_trip);
        if self.is_up(link) {
            (self.on_event)(Event::LinkMeasured { link, round_trip });
        }
    }

    fn perform_action(&mut self, action: Action) {
        match action {
            Action::Dial { address, is_urgent } => {
                let tries_quic = self.may_use_quic(&address);
                let options = DialOptions {
                    is_urgent,
                    tries_quic,
                };
                self.dials.start(&self.connector, address, options);
            }
            Action::CancelDial(address) => self.dials.cancel(&address),
            Action::SendStatus(link, status) => {
                let mut message = codec::encode(&status);
                message.extend(
                    self.take_process_report(link)
                        .iter()
                        .flat_map(codec::encode),
                );
                self.send_command(link, Command::Send(Channel::Status, message.into()));
            }
            Action::Close(link) => drop(self.links.remove(&link)),
            Action::LinkUp { link, peer, kind } => {
                tracing::debug!(link = link.0, ?peer, ?kind, "link up");
                self.set_kind(link, kind);
                self.offer_partial_messages(link);
                let protocol_version = self
                    .links
                    .get(&link)
                    .map_or(1, |state| state.protocol_version);
                (self.on_event)(Event::LinkUp {
                    link,
                    peer,
                    kind,
                    protocol_version,
                });
                self.report_round_trip(link);
            }
            Action::LinkKindChanged(link, kind) => {
                tracing::debug!(link = link.0, ?kind, "link kind changed");
                self.set_kind(link, kind);
                (self.on_event)(Event::LinkKindChanged { link, kind });
            }
            Action::LinkDown(link) => {
                tracing::debug!(link = link.0, "link down");
                self.statistics.links.lock().remove(&link);
                self.gossip.update_link(self.get_time(), link, None, false);
                (self.on_event)(Event::LinkDown { link });
            }
        }
    }

    fn set_kind(&mut self, link: LinkId, kind: LinkKind) {
        let Some(state) = self.links.get_mut(&link) else {
            return;
        };
        state.kind = Some(kind);
        if kind == LinkKind::Upstream && self.topology.members().confirmers.contains(&state.peer) {
            let transport = if state.is_quic { "QUIC" } else { "TCP" };
            tracing::info!(link = link.0, hub = ?state.peer, transport, "uplink established");
        }
        let info = LinkInfo {
            link,
            peer: state.peer,
            kind,
            remote_address: state.remote_address,
            is_quic: state.is_quic,
            round_trip: Duration::ZERO,
        };
        let round_trip_micros = state.round_trip_micros.clone();
        self.statistics
            .links
            .lock()
            .insert(link, (info, round_trip_micros));
        self.refresh_link(link);
        let site = self.topology.get_peer_site(link);
        for (other, state) in &self.links {
            if kind == LinkKind::Downstream
                && state.is_quic
                && *other != link
                && self.topology.get_peer_site(*other) == site
            {
                self.send_command(*other, Command::EndOutageAllowance);
            }
        }
    }
}
