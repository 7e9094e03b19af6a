//! QUIC connections for uplinks: endpoints, handshakes and their settings.

mod black_hole;
pub(crate) mod datagram;
mod parity;
mod path;
pub(crate) mod peer_parameters;
pub(crate) mod rate;
pub(crate) mod reassembly;
mod receiver;
mod repair;
#[cfg(test)]
mod simulation;
mod socket;
mod streams;
#[cfg(test)]
mod tests;

use std::{
    io,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket},
    sync::Arc,
    time::Duration,
};

use kumo_log::{Hash, Keypair, PublicKey};
use noq::{
    AckFrequencyConfig, AsyncUdpSocket, ClientConfig, Connecting, Endpoint, EndpointConfig,
    Incoming, MtuDiscoveryConfig, ServerConfig, Side, TokioRuntime, TransportConfig,
    crypto::rustls::{HandshakeData, QuicClientConfig, QuicServerConfig},
};
use noq_proto::RandomConnectionIdGenerator;
use ring::hmac;
use rustls::pki_types::CertificateDer;
use tokio::time::Instant;

pub(crate) use streams::{BULK_STREAM, CONTROL_STREAM, QuicStreams};

use crate::{
    outdated_handshakes::OutdatedHandshakes,
    socket::{ByteCounters, select_source_ip},
    tls::{Protocol, Tls, identify_peer},
};
use path::SharedPath;
use peer_parameters::ParameterCheck;

/// The round trip that is assumed until it is measured. The first packet is repeated after three.
const INITIAL_ROUND_TRIP: Duration = Duration::from_millis(500);
/// The same on a thin link, where a repeated first packet would displace the handshake's last one.
const THIN_INITIAL_ROUND_TRIP: Duration = Duration::from_millis(1_300);
/// An acknowledgment is sent after more than this many packets, or after this time.
const ACKNOWLEDGMENT_THRESHOLD: (u8, Duration) = (15, Duration::from_millis(80));
/// The UDP payload of an IPv6 packet of 1,500 bytes.
const MAX_PACKET_BYTES: u16 = 1_452;
/// The first byte of a packet of an established connection.
const SHORT_HEADER: u8 = 0x40;
const CONNECTION_ID_BYTES: usize = 4;
const DATAGRAM_BUFFER_BYTES: usize = 32 << 10;

/// An authenticated QUIC connection.
pub(crate) struct QuicSession {
    pub streams: Box<QuicStreams>,
    pub peer: PublicKey,
    pub protocol: Protocol,
    pub local_ip: Option<IpAddr>,
    pub remote_address: SocketAddr,
    pub handshake_time: Duration,
}

/// Performs the QUIC handshakes of one node.
#[derive(Clone)]
pub(crate) struct Quic {
    endpoint: EndpointConfig,
    client: ClientConfig,
    server: ServerConfig,
    /// Replaces `server` while `outdated_handshakes` are paused.
    strict_server: ServerConfig,
    outdated_handshakes: OutdatedHandshakes,
    counters: Arc<ByteCounters>,
    pub handshake: HandshakeMode,
}

/// The settings of an outbound connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum HandshakeMode {
    Default,
    /// The first packet is repeated only after three times [`THIN_INITIAL_ROUND_TRIP`].
    Unrepeated,
    /// Like `Unrepeated`, and neither end probes for larger packets.
    Thin,
}

impl Quic {
    pub fn new(tls: &Tls, keypair: &Keypair, counters: Arc<ByteCounters>) -> Self {
        const SUITE_ERROR: &str = "the TLS settings include AES-128-GCM";
        // With a stable key, a restarted hub resets the connections of its previous process at once.
        let reset_key = Hash::compute("kumo quic reset 1", &[&keypair.seed()]);
        let mut endpoint = EndpointConfig::new(create_reset_key(reset_key.0));
        // Resets also answer the probes of all sites whose uplinks return together.
        endpoint.min_reset_interval(Duration::from_micros(100));
        endpoint.cid_generator(Arc::new(|| {
            Box::new(RandomConnectionIdGenerator::new(CONNECTION_ID_BYTES))
        }));
        let client = QuicClientConfig::try_from(tls.connector.config().clone()).map(ParameterCheck);
        let [server, strict_server] = [&tls.acceptor, &tls.strict_acceptor].map(|acceptor| {
            let server = QuicServerConfig::try_from(acceptor.config().clone()).map(ParameterCheck);
            let mut server = ServerConfig::with_crypto(Arc::new(server.expect(SUITE_ERROR)));
            server.max_incoming(256).incoming_buffer_size(8 << 10);
            server
        });
        Self {
            endpoint,
            client: ClientConfig::new(Arc::new(client.expect(SUITE_ERROR))),
            server,
            strict_server,
            outdated_handshakes: tls.outdated_handshakes.clone(),
            counters,
            handshake: HandshakeMode::Default,
        }
    }

    fn create_endpoint(&self, socket: Box<dyn AsyncUdpSocket>, side: Side) -> io::Result<Endpoint> {
        let server = side.is_server().then(|| self.server.clone());
        let mut config = self.endpoint.clone();
        if side.is_client() {
            // With a shared key, a packet that is sent to another of this node's endpoints would reset its connection.
            config.reset_key(create_reset_key(rand::random()));
        }
        if self.handshake == HandshakeMode::Thin {
            (config.max_udp_payload_size(rate::PACKET_BYTES as u16)).map_err(io::Error::other)?;
        }
        let runtime = Arc::new(TokioRuntime);
        Endpoint::new_with_abstract_socket(config, server, socket, runtime)
    }

    pub fn bind_endpoint(&self, address: SocketAddr, side: Side) -> io::Result<Endpoint> {
        let (socket, mute_guard) = socket::bind_socket(address, side, self.counters.clone())?;
        mute_guard.release();
        self.create_endpoint(socket, side)
    }

    /// Connects from a new socket, on `source` if that IP can reach `remote`. The caller sets the timeout.
    pub async fn connect(&self, remote: SocketAddr, source: IpAddr) -> io::Result<QuicSession> {
        let (route, source) = connect_socket(remote, source)?;
        // The packet that closes an abandoned handshake would have 1,200 bytes too.
        let (socket, mute_guard) =
            socket::bind_socket((source, 0).into(), Side::Client, self.counters.clone())?;
        let endpoint = self.create_endpoint(socket, Side::Client)?;
        let result = (self.connect_from(&endpoint, route.local_addr()?.ip(), remote)).await;
        mute_guard.release();
        result
    }

    async fn connect_from(
        &self,
        endpoint: &Endpoint,
        local_ip: IpAddr,
        remote: SocketAddr,
    ) -> io::Result<QuicSession> {
        let (path, mut config) = (SharedPath::new(), self.client.clone());
        config.transport_config(create_transport_config(&path, self.handshake));
        // An IP address as the name makes rustls omit the server name extension.
        let connecting = endpoint.connect_with(config, remote, "0.0.0.0");
        finish_handshake(connecting.map_err(io::Error::other)?, Some(local_ip), path).await
    }

    pub async fn accept(&self, incoming: Incoming) -> io::Result<QuicSession> {
        let server = match self.outdated_handshakes.is_paused(Instant::now()) {
            true => &self.strict_server,
            false => &self.server,
        };
        let (path, mut config) = (SharedPath::new(), server.clone());
        config.transport_config(create_transport_config(&path, HandshakeMode::Default));
        let local_ip = incoming.local_ip();
        let session =
            finish_handshake(incoming.accept_with(Arc::new(config))?, local_ip, path).await?;
        (self.outdated_handshakes).record_handshake(Instant::now(), session.protocol);
        Ok(session)
    }
}

/// Returns a socket that is connected to `remote`, which reveals the source IP of the route, and the IP that it was bound to.
fn connect_socket(remote: SocketAddr, source: IpAddr) -> io::Result<(UdpSocket, IpAddr)> {
    let source = select_source_ip(source, remote).unwrap_or(match remote {
        SocketAddr::V4(_) => Ipv4Addr::UNSPECIFIED.into(),
        SocketAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
    });
    let socket = UdpSocket::bind((source, 0))?;
    socket.connect(remote)?;
    Ok((socket, source))
}

/// Sends the hub at `remote` a short packet of no connection, which it answers with a stateless reset. Returns the
/// round trip. The caller sets the timeout.
pub(crate) async fn probe_hub(remote: SocketAddr, source: IpAddr) -> io::Result<Duration> {
    let (socket, _) = connect_socket(remote, source)?;
    socket.set_nonblocking(true)?;
    let (socket, started_at) = (tokio::net::UdpSocket::from_std(socket)?, Instant::now());
    let mut packet: [u8; 25] = rand::random();
    packet[0] = SHORT_HEADER;
    socket.send(&packet).await?;
    socket.recv(&mut packet).await?;
    Ok(started_at.elapsed())
}

fn create_reset_key(secret: [u8; 32]) -> Arc<hmac::Key> {
    Arc::new(hmac::Key::new(hmac::HMAC_SHA256, &secret))
}

fn create_transport_config(path: &SharedPath, mode: HandshakeMode) -> Arc<TransportConfig> {
    let mut acknowledgments = AckFrequencyConfig::default();
    acknowledgments
        .ack_eliciting_threshold(ACKNOWLEDGMENT_THRESHOLD.0.into())
        .max_ack_delay(Some(ACKNOWLEDGMENT_THRESHOLD.1));
    // With a step of more than half the range, the first probe has the largest size, and is usually the only one.
    let mut discovery = MtuDiscoveryConfig::default();
    discovery
        .upper_bound(MAX_PACKET_BYTES)
        .minimum_change((MAX_PACKET_BYTES - 1_200) / 2 + 1);
    let mut config = TransportConfig::default();
    config
        .max_concurrent_bidi_streams(0_u8.into())
        .max_concurrent_uni_streams(2_u8.into())
        // The link's own failure detector ends a silent connection.
        .max_idle_timeout(None)
        .stream_receive_window(rate::MAX_WINDOW_BYTES.into())
        .receive_window(streams::UNKNOWN_KEY_WINDOW_BYTES.into())
        .initial_rtt(match mode {
            HandshakeMode::Default => INITIAL_ROUND_TRIP,
            HandshakeMode::Unrepeated | HandshakeMode::Thin => THIN_INITIAL_ROUND_TRIP,
        })
        .mtu_discovery_config((mode != HandshakeMode::Thin).then_some(discovery))
        .ack_frequency_config(Some(acknowledgments))
        // noq-proto 1.7 limits each datagram of a batch to the size of the first. After a small
        // loss probe, it panics on a frame that does not fit into the second.
        .enable_segmentation_offload(false)
        .datagram_receive_buffer_size(Some(DATAGRAM_BUFFER_BYTES))
        .datagram_send_buffer_size(DATAGRAM_BUFFER_BYTES)
        .congestion_controller_factory(Arc::new(path.clone()));
    Arc::new(config)
}

async fn finish_handshake(
    connecting: Connecting,
    local_ip: Option<IpAddr>,
    path: SharedPath,
) -> io::Result<QuicSession> {
    let (started_at, remote_address) = (Instant::now(), connecting.remote_address());
    let connection = connecting.await?;
    let protocol = (connection.handshake_data())
        .and_then(|data| data.downcast::<HandshakeData>().ok()?.protocol);
    let keys =
        (connection.peer_identity()).and_then(|keys| keys.downcast::<Vec<CertificateDer>>().ok());
    Ok(QuicSession {
        peer: identify_peer(keys.as_deref().map(Vec::as_slice))?,
        protocol: Protocol::parse(protocol.as_deref())?,
        local_ip,
        remote_address,
        handshake_time: started_at.elapsed(),
        streams: Box::new(QuicStreams::open(connection, path).await?),
    })
}
