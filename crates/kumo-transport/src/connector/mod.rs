//! Opens authenticated connections in both directions, within limits on their number and time.

mod deferral;
mod race;

use std::{
    collections::{BTreeMap, VecDeque},
    io,
    net::{IpAddr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use kumo_sync::topology::Address;
use tokio::{
    net::{TcpListener, TcpStream},
    sync::mpsc,
    task::JoinSet,
    time::{Instant, sleep, timeout, timeout_at},
};

use crate::{
    carrier::Established,
    enrolment::{EnrolmentRequest, serve_enrolment},
    multipath::planner::{PROBE_TIMEOUT, PROBE_TRAIN},
    quic::{Quic, probe_hub},
    resolver::resolve_address,
    socket::{self, ByteCounters, Socket},
    task::{Reporter, TaskGuard},
    tls::{HANDSHAKE_TIMEOUT, Protocol, Tls},
};
pub(crate) use deferral::Deferral;
use race::RaceState;

/// The most inbound handshakes in progress, for TCP and for QUIC each. A new one replaces the oldest.
const MAX_INBOUND_HANDSHAKES: usize = 256;
/// With more QUIC handshakes in progress, a client must first prove that it receives at its address.
const MAX_UNVALIDATED_HANDSHAKES: usize = 64;
/// The pause between attempts to open the UDP port.
const BIND_RETRY_DELAY: Duration = Duration::from_secs(1);
/// The pause after a failed `accept`, which usually means that no file descriptor is free.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// The inbound handshakes in progress, newest first.
#[derive(Default)]
struct Handshakes(VecDeque<TaskGuard>);

impl Handshakes {
    fn count_running(&mut self) -> usize {
        self.0.retain(|task| !task.0.is_finished());
        self.0.len()
    }

    fn spawn(&mut self, handshake: impl Future<Output = ()> + Send + 'static) {
        if self.count_running() == MAX_INBOUND_HANDSHAKES {
            self.0.pop_back();
        }
        (self.0).push_front(TaskGuard(tokio::spawn(handshake).abort_handle()));
    }
}

/// Performs handshakes and reports them to the engine.
#[derive(Clone)]
pub(crate) struct Connector {
    pub tls: Tls,
    pub quic: Quic,
    /// Replace `tls` and `quic` in the dials of subflows.
    pub subflow_handshakes: Arc<(Tls, Quic)>,
    pub race: Arc<RaceState>,
    pub source_ip: IpAddr,
    pub counters: Arc<ByteCounters>,
    /// Takes each connection that is not the result of a dial, with its address if it is outbound.
    pub report_connection: Reporter<(Established, Option<Address>)>,
    /// Takes each answer of a hub whose round trip suggests a thin link.
    pub report_late_answer: Reporter<()>,
    pub enrolment_requests: mpsc::Sender<EnrolmentRequest>,
}

impl Connector {
    /// Reports each inbound connection that completes its handshake.
    pub async fn accept_connections(self, listener: TcpListener) {
        let mut handshakes = Handshakes::default();
        loop {
            match listener.accept().await {
                Ok((stream, _)) => handshakes.spawn(self.clone().accept_connection(stream)),
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    sleep(ACCEPT_RETRY_DELAY).await;
                }
            }
        }
    }

    async fn accept_connection(self, stream: TcpStream) {
        let handshake = async {
            let socket = Socket::new(stream, self.counters.clone())?;
            timeout(HANDSHAKE_TIMEOUT, self.tls.accept(socket)).await?
        };
        match handshake.await {
            Ok(session) if session.protocol == Protocol::Enrolment => {
                if let Err(error) = serve_enrolment(session, &self.enrolment_requests).await {
                    tracing::debug!(%error, "enrolment connection failed");
                }
            }
            Ok(session) => (self.report_connection)((session.into(), None)),
            Err(error) => tracing::debug!(%error, "inbound handshake failed"),
        }
    }

    /// Like [`Self::accept_connections`], for QUIC on the UDP port of `address`.
    pub async fn accept_quic_connections(self, address: SocketAddr) {
        let bind_endpoint = || self.quic.bind_endpoint(address, noq::Side::Server);
        let mut result = bind_endpoint().inspect_err(|error| {
            tracing::warn!(%address, %error, "cannot listen on UDP; uplinks use TCP until that succeeds");
        });
        while result.is_err() {
            sleep(BIND_RETRY_DELAY).await;
            result = bind_endpoint();
        }
        let mut handshakes = Handshakes::default();
        while let Ok(endpoint) = &result
            && let Some(incoming) = endpoint.accept().await
        {
            if handshakes.count_running() < MAX_UNVALIDATED_HANDSHAKES
                || incoming.remote_address_validated()
            {
                handshakes.spawn(self.clone().accept_quic_connection(incoming));
            } else if let Err(error) = incoming.retry() {
                tracing::debug!(%error, "inbound QUIC handshake failed");
            }
        }
    }

    async fn accept_quic_connection(self, incoming: noq::Incoming) {
        match async { timeout(HANDSHAKE_TIMEOUT, self.quic.accept(incoming)).await? }.await {
            Ok(session) => (self.report_connection)((session.into(), None)),
            Err(error) => tracing::debug!(%error, "inbound QUIC handshake failed"),
        }
    }

    pub async fn connect_socket(&self, address: &Address, is_urgent: bool) -> io::Result<Socket> {
        let stream = socket::connect(address, self.source_ip, is_urgent).await?;
        Socket::new(stream, self.counters.clone())
    }

    pub fn create_subflow_connector(&self) -> Self {
        let (tls, quic) = (*self.subflow_handshakes).clone();
        Self {
            tls,
            quic,
            ..self.clone()
        }
    }

    /// Reports a TCP connection to the hub at `address`, which then replaces its QUIC link.
    pub async fn replace_link_by_tcp(self, address: Address) {
        let options = DialOptions {
            is_urgent: false,
            tries_quic: false,
            starts_quic_early: true,
            is_uplink_down: false,
            is_thin: false,
            deferral: None,
        };
        if let Ok(established) = self.dial(&address, options).await {
            (self.report_connection)((established, Some(address)));
        }
    }

    /// The shortest round trip of a train of UDP probes to the hub at `address`.
    pub async fn measure_round_trip(&self, address: &Address) -> Option<Duration> {
        let remote = *resolve_address(address).await.ok()?.first()?;
        let ((probe_count, spacing), source) = (PROBE_TRAIN, self.source_ip);
        let mut probes = JoinSet::from_iter((0..probe_count).map(|index| async move {
            sleep(index * spacing).await;
            probe_hub(remote, source).await.ok()
        }));
        let (started_at, mut min_round_trip) = (Instant::now(), None);
        // A probe that is answered later has a longer round trip.
        let get_deadline = |min: Option<_>| {
            started_at + min.map_or(PROBE_TIMEOUT, |min| min + (probe_count - 1) * spacing)
        };
        while let Ok(Some(result)) =
            timeout_at(get_deadline(min_round_trip), probes.join_next()).await
        {
            min_round_trip = min_round_trip
                .into_iter()
                .chain(result.ok().flatten())
                .min();
        }
        min_round_trip
    }

    pub async fn dial(&self, address: &Address, options: DialOptions) -> io::Result<Established> {
        // The state of a handshake is large, and most dials in flight never reach it, so it is boxed.
        let handshake = async {
            if let Some(deferral) = options.deferral
                && let Some(socket) =
                    Box::pin(self.defer_handshake(address, options, deferral)).await?
            {
                return Ok(Box::pin(self.tls.connect(socket)).await?.into());
            }
            if options.tries_quic && options.is_thin {
                return Box::pin(self.dial_over_thin_link(address)).await;
            }
            if options.tries_quic {
                return Box::pin(self.race_handshakes(address, options)).await;
            }
            let socket = self.connect_socket(address, options.is_urgent).await?;
            Ok(Box::pin(self.tls.connect(socket)).await?.into())
        };
        timeout(HANDSHAKE_TIMEOUT, handshake).await?
    }
}

#[derive(Clone, Copy)]
pub(crate) struct DialOptions {
    pub is_urgent: bool,
    pub tries_quic: bool,
    /// Whether an urgent dial sends QUIC's large first packet before the hub has answered. A device that searches for its relay does not.
    pub starts_quic_early: bool,
    pub is_uplink_down: bool,
    /// Whether the site's last uplink was thin.
    pub is_thin: bool,
    pub deferral: Option<Deferral>,
}

/// The dials in flight.
#[derive(Default)]
pub(crate) struct Dials {
    tasks: JoinSet<(Address, io::Result<Established>)>,
    by_address: BTreeMap<Address, TaskGuard>,
}

impl Dials {
    pub fn start(&mut self, connector: &Connector, address: Address, options: DialOptions) {
        let (connector, dialed) = (connector.clone(), address.clone());
        let task = self.tasks.spawn(async move {
            let result = connector.dial(&dialed, options).await;
            (dialed, result)
        });
        self.by_address.insert(address, TaskGuard(task));
    }

    pub fn list_addresses(&self) -> Vec<Address> {
        self.by_address.keys().cloned().collect()
    }

    pub fn cancel(&mut self, address: &Address) {
        self.by_address.remove(address);
    }

    /// Waits for the next result, or returns `None` if no dial is in flight.
    ///
    /// A dial that connected before it was cancelled is still returned: its peer may have chosen
    /// that connection over another.
    pub async fn wait_for_result(&mut self) -> Option<(Address, io::Result<Established>)> {
        loop {
            let Ok((id, (address, result))) = self.tasks.join_next_with_id().await? else {
                continue;
            };
            let task = self.by_address.get(&address);
            if result.is_ok() || task.is_some_and(|task| task.0.id() == id) {
                self.cancel(&address);
                return Some((address, result));
            }
        }
    }
}
