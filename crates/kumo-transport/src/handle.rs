//! The public handle of a running transport.

use std::{
    io,
    net::{SocketAddr, UdpSocket},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use kumo_log::Keypair;
use kumo_sync::topology::{Address, Lane, LinkId, MemberSet};
use parking_lot::Mutex;
use tokio::{
    net::TcpListener,
    sync::{mpsc, oneshot},
};

use crate::{
    Event, TransportConfig,
    config::MAX_SITE_BYTES,
    connector::Connector,
    engine::{Engine, Input, create_reporter},
    enrolment::{EnrolmentRequest, MAX_QUEUED_ENROLMENTS},
    quic::Quic,
    socket,
    statistics::{DialFailure, LinkInfo, Statistics},
    tls::{Protocol, Tls},
};

const MAX_PORT_ATTEMPTS: usize = 16;

/// A transport could not start.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    /// The listening socket could not be opened.
    #[error("cannot listen on {address}: {source}")]
    Listen {
        /// The configured address.
        address: SocketAddr,
        /// The operating system's error.
        source: io::Error,
    },
    /// The site's name is too long.
    #[error("site {0:?} is longer than {MAX_SITE_BYTES} bytes")]
    Site(String),
}

/// A running transport. No method blocks, and all may be called from any thread. The transport
/// stops when the last clone is dropped.
#[derive(Clone)]
pub struct Transport(Arc<Handle>);

struct Handle {
    inputs: mpsc::UnboundedSender<Input>,
    advertise: Option<Address>,
    statistics: Arc<Statistics>,
    enrolment_receiver: Mutex<Option<mpsc::Receiver<EnrolmentRequest>>>,
}

impl Drop for Handle {
    fn drop(&mut self) {
        self.inputs.send(Input::Shutdown).ok();
    }
}

/// With port 0, the system selects a free TCP port, whose UDP port may be in use. A hub needs both.
fn listen_with_free_udp_port(address: SocketAddr) -> io::Result<TcpListener> {
    for _ in 0..MAX_PORT_ATTEMPTS {
        let listener = socket::listen(address)?;
        if address.port() != 0 || UdpSocket::bind(listener.local_addr()?).is_ok() {
            return Ok(listener);
        }
    }
    socket::listen(address)
}

impl Transport {
    /// Listens and starts dialing, on the current tokio runtime. `on_event` is called from that
    /// runtime, in order, and must not block: queue the event. [`Permit`](crate::Permit) values
    /// bound that queue.
    pub fn start(
        config: TransportConfig,
        members: MemberSet,
        on_event: impl FnMut(Event) + Send + 'static,
    ) -> Result<Self, StartError> {
        if config.site.len() > MAX_SITE_BYTES {
            return Err(StartError::Site(config.site));
        }
        let address = config.listen;
        let result = listen_with_free_udp_port(address)
            .and_then(|listener| Ok((listener.local_addr()?, listener)));
        let (local_address, listener) = match result {
            Ok((local_address, listener)) => (local_address, Some(listener)),
            // A device must work offline, also while its interface is down or has another IP.
            Err(error) if error.kind() == io::ErrorKind::AddrNotAvailable => {
                tracing::warn!(%address, "no interface has the listen IP; this node only dials until one does");
                (address, None)
            }
            Err(source) => return Err(StartError::Listen { address, source }),
        };
        let config = TransportConfig {
            listen: local_address,
            ..config
        };
        let statistics = Arc::new(Statistics {
            listen_address: Mutex::new(local_address),
            bytes: Arc::default(),
            links: Mutex::default(),
            timeout_count: AtomicU64::default(),
            connection_count: AtomicU64::default(),
            bulk_progress_count: AtomicU64::default(),
            dial_failures: Mutex::new(
                (config.peers.iter())
                    .map(|peer| (peer.address.clone(), None))
                    .collect(),
            ),
        });
        let (inputs, receiver) = mpsc::unbounded_channel();
        let on_event = Box::new(on_event);
        let (enrolment_requests, enrolment_receiver) = mpsc::channel(MAX_QUEUED_ENROLMENTS);
        let tls = Tls::new(&config.keypair, &config.database, Protocol::Link);
        let subflow_tls = Tls::new(&config.keypair, &config.database, Protocol::Subflow);
        let subflow_quic = Quic::new(&subflow_tls, &config.keypair, statistics.bytes.clone());
        let connector = Connector {
            subflow_handshakes: Arc::new((subflow_tls, subflow_quic)),
            quic: Quic::new(&tls, &config.keypair, statistics.bytes.clone()),
            tls,
            race: Arc::default(),
            source_ip: local_address.ip(),
            counters: statistics.bytes.clone(),
            report_late_answer: create_reporter(&inputs, |()| Input::LateAnswer),
            report_connection: create_reporter(&inputs, |(session, dialed)| {
                Input::Connected(session, dialed)
            }),
            enrolment_requests,
        };
        let advertise = config.advertise.clone();
        let engine = Engine::new(
            config,
            members,
            connector,
            inputs.clone(),
            statistics.clone(),
            on_event,
        );
        tokio::spawn(engine.run(listener, receiver));
        Ok(Self(Arc::new(Handle {
            inputs,
            advertise,
            statistics,
            enrolment_receiver: Mutex::new(Some(enrolment_receiver)),
        })))
    }

    fn submit(&self, input: Input) {
        // After a shutdown, requests have no effect.
        self.0.inputs.send(input).ok();
    }

    /// Queues a message. It is dropped if `link` is down.
    pub fn send(&self, link: LinkId, lane: Lane, message: Bytes) {
        self.submit(Input::Send {
            link,
            lane,
            message,
        });
    }

    /// Closes `link` after its queued control messages. [`Event::LinkDown`] follows.
    pub fn close_link(&self, link: LinkId) {
        self.submit(Input::CloseLink(link));
    }

    /// Replaces the members and confirmers.
    pub fn set_members(&self, members: MemberSet) {
        self.submit(Input::SetMembers(members));
    }

    /// See [`Topology::set_hub_behind`](kumo_sync::topology::Topology::set_hub_behind).
    pub fn set_hub_behind(&self, link: LinkId, other_hubs: Vec<kumo_log::PublicKey>) {
        self.submit(Input::SetHubBehind(link, other_hubs));
    }

    /// See [`Topology::set_link_stalled`](kumo_sync::topology::Topology::set_link_stalled).
    pub fn set_link_stalled(&self, link: LinkId, is_stalled: bool) {
        self.submit(Input::SetLinkStalled(link, is_stalled));
    }

    /// While `is_suspended` is set, the transport has no links, so that peers use other nodes.
    pub fn set_suspended(&self, is_suspended: bool) {
        self.submit(Input::SetSuspended(is_suspended));
    }

    /// While `is_metered` is set, this node's uplink carries no probes of its rate, and no data of another uplink.
    /// While it is idle, it has a heartbeat only about once a minute.
    pub fn set_metered(&self, is_metered: bool) {
        self.submit(Input::SetMetered(is_metered));
    }

    /// While `is_blocked` is set, peers prefer other routes, as if the disk were full. The links stay open.
    pub fn set_disk_blocked(&self, is_blocked: bool) {
        self.submit(Input::SetDiskBlocked(is_blocked));
    }

    /// Gossips the first address record of another member of this site, which a benchmark simulates.
    pub fn publish_address(&self, keypair: Keypair, address: Address) {
        self.submit(Input::PublishAddress(Box::new(keypair), address));
    }

    /// Writes the address file now. Returns whether the address of every confirmer is known.
    pub async fn save_addresses(&self) -> bool {
        let (sender, receiver) = oneshot::channel();
        self.submit(Input::SaveAddresses(sender));
        receiver.await.unwrap_or(false)
    }

    /// Closes the listener and every link.
    pub fn shutdown(&self) {
        self.submit(Input::Shutdown);
    }

    /// The address of the listening socket.
    pub fn local_address(&self) -> SocketAddr {
        *self.0.statistics.listen_address.lock()
    }

    /// The addresses at which a new peer may reach this node: the advertised one, or else the
    /// listener's, which for a wildcard listener is one per network interface.
    pub fn list_addresses(&self) -> Vec<Address> {
        match &self.0.advertise {
            Some(address) => vec![address.clone()],
            None => socket::expand_wildcard(self.local_address())
                .map(Address::from)
                .collect(),
        }
    }

    /// Returns the requests of [`request_enrolment`](crate::request_enrolment), to the first caller.
    pub fn take_enrolment_requests(&self) -> Option<mpsc::Receiver<EnrolmentRequest>> {
        self.0.enrolment_receiver.lock().take()
    }

    /// The bytes written to all sockets since the start, TLS included.
    pub fn bytes_sent(&self) -> u64 {
        self.0.statistics.bytes.sent.load(Ordering::Relaxed)
    }

    /// The bytes read from all sockets since the start, TLS included.
    pub fn bytes_received(&self) -> u64 {
        self.0.statistics.bytes.received.load(Ordering::Relaxed)
    }

    /// The bytes to and from other sites since the start, with the packets' headers. Those of TCP are estimated.
    pub fn uplink_bytes(&self) -> u64 {
        self.0.statistics.bytes.uplink.load(Ordering::Relaxed)
    }

    /// The handshakes completed since the start, probes included.
    pub fn connection_count(&self) -> u64 {
        self.0.statistics.connection_count.load(Ordering::Relaxed)
    }

    /// The connections that ended since the start because the peer was silent.
    pub fn timeout_count(&self) -> u64 {
        self.0.statistics.timeout_count.load(Ordering::Relaxed)
    }

    /// The number of [`Event::BulkProgress`] events since the start.
    pub fn bulk_progress_count(&self) -> u64 {
        (self.0.statistics.bulk_progress_count).load(Ordering::Relaxed)
    }

    /// The configured addresses whose last dial failed.
    pub fn list_dial_failures(&self) -> Vec<(Address, DialFailure)> {
        let failures = self.0.statistics.dial_failures.lock();
        (failures.iter())
            .filter_map(|(address, failure)| Some((address.clone(), failure.clone()?)))
            .collect()
    }

    /// The links that are up.
    pub fn list_links(&self) -> Vec<LinkInfo> {
        let links = self.0.statistics.links.lock();
        let links = links.values().map(|(info, round_trip_micros)| LinkInfo {
            round_trip: Duration::from_micros(round_trip_micros.load(Ordering::Relaxed)),
            ..info.clone()
        });
        links.collect()
    }
}
