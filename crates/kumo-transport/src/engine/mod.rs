//! The task that joins the topology, the connections and the transport's user.

mod actions;
mod constraints;
mod hub_rate;
mod keys;
mod links;
mod listening;
mod quic_backoff;
mod reports;
mod subflows;
mod uplinks;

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
use kumo_log::{Keypair, PublicKey};
use kumo_sync::topology::{
    Address, AddressSource, CloneDetector, Lane, LinkId, LinkKind, MemberSet, ObservedKeys, SiteId,
    Topology,
};
use tokio::{
    net::TcpListener,
    sync::{Semaphore, mpsc, oneshot},
    time::{Instant, sleep_until},
};

use crate::{
    Event, MAX_MESSAGE_BYTES, TransportConfig,
    carrier::Established,
    connection::{Channel, Command, Report, Resources, Settings, SharedPathHint},
    connector::{Connector, Dials},
    gossip::Gossip,
    is_hub_site,
    listener::InterfaceChange,
    multipath::message::{Constraints, SubflowKey},
    resolver::SavedNames,
    resume::{NonMemberMessages, PartialMessages},
    socket::is_assigned,
    statistics::Statistics,
    task::Reporter,
};
use quic_backoff::QuicBackoff;
use subflows::SubflowConnections;
use uplinks::Uplinks;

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
    SetLinkStalled(LinkId, bool),
    SetHubBehind(LinkId, Vec<PublicKey>),
    PublishAddress(Box<Keypair>, Address),
    SetSuspended(bool),
    SetDiskBlocked(bool),
    SetMetered(bool),
    SaveAddresses(oneshot::Sender<bool>),
    Shutdown,
    /// A connection that is not the result of a dial, with its address if it is outbound.
    Connected(Established, Option<Address>),
    SubflowDialed(LinkId, io::Result<Established>),
    /// A round trip to a hub, with the link of the relay that has asked for it.
    HubProbed(Option<LinkId>, Duration),
    /// A hub has answered a dial after the round trip of a thin link with a queue.
    LateAnswer,
    Discovered(Address, SiteId),
    InterfaceChanged(InterfaceChange),
    Report(LinkId, Report),
}

/// Returns a reporter that converts each report and sends it to `inputs`.
pub(crate) fn create_reporter<T: 'static>(
    inputs: &mpsc::UnboundedSender<Input>,
    convert: fn(T) -> Input,
) -> Reporter<T> {
    let inputs = inputs.clone();
    // The engine is gone only during shutdown.
    Arc::new(move |report| drop(inputs.send(convert(report))))
}

/// The engine's end of one connection.
struct Link {
    commands: mpsc::UnboundedSender<Command>,
    peer: PublicKey,
    is_quic: bool,
    dialed: Option<Address>,
    is_outbound: bool,
    has_sent_status: bool,
    is_silent: bool,
    is_overdue: bool,
    is_thin: bool,
    /// Whether it has delivered more than a thin link can, or its handshake was short.
    is_fast: bool,
    /// What a relay has last announced on this link, whichever end it is.
    constraints: Option<Constraints>,
    opened_at: Duration,
    local_ip: Option<IpAddr>,
    remote_address: SocketAddr,
    round_trip_micros: Arc<AtomicU64>,
    settings: Settings,
    /// Present if the peer's release has subflows and the uplinks channel.
    subflow_key: Option<SubflowKey>,
    /// Set while the link is up.
    kind: Option<LinkKind>,
}

impl Link {
    fn get_round_trip(&self) -> Duration {
        Duration::from_micros(self.round_trip_micros.load(Ordering::Relaxed))
    }
}

pub(crate) struct Engine {
    config: TransportConfig,
    site: SiteId,
    started_at: Instant,
    topology: Topology,
    gossip: Gossip,
    saved_names: SavedNames,
    process_nonce: [u8; 8],
    clones: CloneDetector,
    reported_keys: ObservedKeys,
    refusals: keys::Refusals,
    connector: Connector,
    inputs: mpsc::UnboundedSender<Input>,
    dials: Dials,
    quic_backoff: QuicBackoff,
    non_member_messages: NonMemberMessages,
    is_suspended: bool,
    /// The topology's `is_disk_full` is set while this or `is_disk_blocked` is.
    is_disk_full: bool,
    is_disk_blocked: bool,
    is_listening: bool,
    resources: Resources,
    links: BTreeMap<LinkId, Link>,
    subflows: SubflowConnections,
    uplinks: Uplinks,
    uplink_history: constraints::UplinkHistory,
    hub_rate: hub_rate::HubRate,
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
        inputs: mpsc::UnboundedSender<Input>,
        statistics: Arc<Statistics>,
        on_event: Box<dyn FnMut(Event) + Send>,
    ) -> Self {
        let site = SiteId::from_name(&config.site);
        let mut topology = Topology::new(config.keypair.public_key(), site, members);
        let process_nonce = rand::random();
        topology.set_process_nonce(process_nonce);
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
        let started_at = Instant::now();
        let mut engine = Self {
            site,
            started_at,
            gossip: Gossip::open(&config, &mut topology),
            saved_names: SavedNames::load(config.address_file.as_deref()),
            is_disk_full: topology.members().is_disk_full,
            is_disk_blocked: false,
            topology,
            dials: Dials::default(),
            quic_backoff: QuicBackoff::default(),
            non_member_messages: NonMemberMessages::default(),
            is_suspended: false,
            is_listening: false,
            process_nonce,
            clones: CloneDetector::default(),
            reported_keys: ObservedKeys::default(),
            refusals: keys::Refusals::default(),
            resources: Resources {
                report: create_reporter(&inputs, |(link, report)| Input::Report(link, report)),
                partial_messages: Arc::new(
                    PartialMessages::open(config.partial_message_directory.clone()).into(),
                ),
                path_hint: SharedPathHint::default(),
                send_budget: (Default::default(), started_at),
                unknown_key_budget: Arc::new(Semaphore::new(UNKNOWN_KEY_BUDGET_BYTES)),
            },
            connector,
            inputs,
            links: BTreeMap::new(),
            subflows: SubflowConnections::default(),
            uplinks: Uplinks::default(),
            uplink_history: constraints::UplinkHistory::load(config.address_file.as_deref()),
            hub_rate: hub_rate::HubRate::default(),
            next_link: LinkId(0),
            detected_ip: None,
            statistics,
            on_event,
            config,
        };
        engine.set_listen_address(engine.config.listen);
        engine
    }

    pub async fn run(
        mut self,
        listener: Option<TcpListener>,
        mut inputs: mpsc::UnboundedReceiver<Input>,
    ) {
        let mut tasks = listener.map(|listener| self.start_listener_tasks(listener));
        let _follower = self.start_interface_follower();
        let mut timer = pin!(sleep_until(self.started_at));
        loop {
            if let Some(tasks) = &mut tasks {
                self.update_quic_acceptor(tasks);
            }
            self.perform_due_actions();
            let deadlines = [
                self.topology.next_deadline(),
                self.gossip.next_deadline(),
                self.get_budget_ping_time(),
                self.get_hub_meter_deadline(),
                self.uplinks.planner.next_deadline(),
                self.clones.next_deadline(),
                self.refusals.next_deadline(self.is_confirmer()),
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
                                Some(Input::InterfaceChanged(InterfaceChange::Moved(listener, address))) => {
                                    drop(tasks);
                                    self.set_listen_address(address);
            tasks = Some(self.start_listener_tasks(listener));
            self.remove_links(|link| link.local_ip.is_some_and(|ip| !is_assigned(ip)));
            }
            Some(Input::InterfaceChanged(InterfaceChange::Reconnected)) => {
            if let Some(tasks) = &mut tasks { self.restart_discovery(tasks); }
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

    fn apply_members(&mut self, mut members: MemberSet) {
        members.is_disk_full = self.is_disk_full || self.is_disk_blocked;
        if members == *self.topology.members() {
            return;
        }
        self.topology.set_members(members);
        self.gossip
            .update_members(self.get_time(), &mut self.topology);
        for link in self.links.keys().copied().collect::<Vec<_>>() {
            self.refresh_link(link);
        }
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
            Input::SetMembers(members) => {
                self.is_disk_full = members.is_disk_full;
                self.apply_members(members);
            }
            Input::SetDiskBlocked(is_blocked) => {
                self.is_disk_blocked = is_blocked;
                self.apply_members(self.topology.members().clone());
            }
            Input::SetMetered(is_metered) => {
                (self.uplinks.is_metered, self.uplinks.is_outdated) = (is_metered, true);
                for link in Vec::from_iter(self.links.keys().copied()) {
                    self.refresh_link(link);
                }
            }
            Input::SubflowDialed(connection, result) => {
                self.handle_subflow_dialed(connection, result)
            }
            Input::HubProbed(requester, round_trip) => {
                self.handle_hub_probed(requester, round_trip)
            }
            Input::SetHubBehind(link, other_hubs) => {
                self.topology
                    .set_hub_behind(self.get_time(), link, &other_hubs)
            }
            Input::LateAnswer => self.handle_late_answer(),
            Input::SetLinkStalled(link, is_stalled) => {
                self.topology.set_link_stalled(link, is_stalled)
            }
            Input::PublishAddress(keypair, address) => {
                self.gossip
                    .publish_address(self.get_time(), &keypair, address, &mut self.topology)
            }
            Input::SetSuspended(is_suspended) => {
                self.is_suspended = is_suspended;
                self.remove_links(|_| is_suspended);
            }
            Input::SaveAddresses(reply) => {
                let has_confirmers = self.gossip.has_confirmer_records(self.topology.members());
                self.gossip.save_file(self.started_at.elapsed(), move || {
                    reply.send(has_confirmers).ok();
                });
            }
            Input::Discovered(address, site) => {
                self.topology
                    .add_address(&address, AddressSource::Discovered { site });
            }
            Input::Connected(session, dialed) => self.add_link(session, dialed),
            Input::Report(link, report) => self.handle_report(link, report),
            Input::InterfaceChanged(_) | Input::Shutdown => {}
        }
    }
}
