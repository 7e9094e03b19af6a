//! TCP sockets: options, connecting, and byte counters.

use std::{
    io::{self, IoSlice},
    net::{IpAddr, Ipv4Addr, SocketAddr},
    pin::{Pin, pin},
    sync::{
        Arc, Once,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    task::{Context, Poll, ready},
    time::Duration,
};

use bytes::{Buf, BytesMut};
use kumo_platform::tcp;
pub(crate) use kumo_platform::tcp::bind_listener as listen;
use kumo_sync::topology::Address;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf},
    net::TcpStream,
    task::JoinSet,
    time::{Instant, sleep, timeout},
};

use crate::resolver::resolve_address;

/// How often an urgent dial sends its SYN from a new socket, since the kernel's retries back off.
const SYN_RESTART_INTERVAL: Duration = Duration::from_secs(4);
/// The most addresses of one host name that are tried, all at once.
const MAX_RESOLVED_ADDRESSES: usize = 4;
/// The kernel closes a connection after 15 timeouts in a row, which must take longer than a link's own timeout.
const MIN_RETRANSMISSION_CAP: Duration = Duration::from_millis(1_500);
/// The size of a read during a bulk transfer. TLS itself asks for only 4 KiB per system call.
const READ_AHEAD_BYTES: usize = 64 << 10;

/// The payload of a full TCP segment, and its IP and TCP headers.
const SEGMENT_BYTES: (u64, u64) = (1_448, 52);
/// The packets that open and close a connection.
const CONNECTION_OVERHEAD_BYTES: u64 = 7 * SEGMENT_BYTES.1;
/// A connection with a shorter round trip is on a local network.
pub(crate) const MAX_LOCAL_ROUND_TRIP: Duration = Duration::from_millis(20);

/// The bytes that passed through all sockets of a transport.
#[derive(Debug, Default)]
pub(crate) struct ByteCounters {
    pub sent: AtomicU64,
    pub received: AtomicU64,
    /// The bytes to and from other sites, with the packets' headers.
    pub uplink: AtomicU64,
}

/// A TCP connection that counts its bytes and records when the last one arrived.
#[derive(Debug)]
pub(crate) struct Socket {
    stream: TcpStream,
    counters: Arc<ByteCounters>,
    /// Bytes that were read ahead. It has no allocation while the link is idle.
    read_ahead: BytesMut,
    /// Whether the last read filled the caller's buffer, so that more data is likely to wait.
    is_streaming: bool,
    /// Whether it has become a link, and whether that is known to lead to another site.
    is_link: AtomicBool,
    is_uplink: AtomicBool,
    /// Its bytes on the wire until that is known.
    unassigned_bytes: AtomicU64,
    pub local_address: SocketAddr,
    pub remote_address: SocketAddr,
    pub opened_at: Instant,
    pub last_read_at: Instant,
}

impl Socket {
    pub fn new(stream: TcpStream, counters: Arc<ByteCounters>) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        request_low_latency(&stream);
        let now = Instant::now();
        Ok(Self {
            local_address: stream.local_addr()?,
            remote_address: stream.peer_addr()?,
            stream,
            counters,
            read_ahead: BytesMut::new(),
            is_streaming: false,
            is_link: AtomicBool::new(false),
            is_uplink: AtomicBool::new(false),
            unassigned_bytes: AtomicU64::new(CONNECTION_OVERHEAD_BYTES),
            opened_at: now,
            last_read_at: now,
        })
    }

    /// Stops the retransmission timeout from doubling beyond a few round trips, so that the connection resumes
    /// soon after a short outage. It has no effect before Linux 6.15, or on other systems.
    pub fn cap_retransmission_timeout(&self, round_trip: Duration) {
        let timeout = (3 * round_trip).max(MIN_RETRANSMISSION_CAP);
        if let Err(error) = tcp::set_max_retransmission_timeout(&self.stream, timeout) {
            tracing::debug!(%error, ?timeout, "cannot cap the retransmission timeout");
        }
    }

    /// The kernel's smoothed round trip. It ends at a proxy that terminates TCP, if there is one.
    pub fn query_round_trip(&self) -> Option<Duration> {
        tcp::query_round_trip(&self.stream)
    }

    /// Says whether the connection's bytes are known to be those of an uplink. A new device learns late which peers are hubs.
    pub fn set_uplink(&self, is_uplink: bool) {
        self.is_link.store(true, Ordering::Relaxed);
        if is_uplink && !self.is_uplink.swap(true, Ordering::Relaxed) {
            let byte_count = self.unassigned_bytes.load(Ordering::Relaxed);
            self.counters
                .uplink
                .fetch_add(byte_count, Ordering::Relaxed);
        }
    }

    /// Estimates the headers of `byte_count` bytes: those of their segments, and one acknowledgment for every two.
    fn count_wire_bytes(&self, byte_count: u64) {
        let segment_count = byte_count.div_ceil(SEGMENT_BYTES.0);
        let counter = match self.is_uplink.load(Ordering::Relaxed) {
            true => &self.counters.uplink,
            false => &self.unassigned_bytes,
        };
        let header_bytes = (segment_count + segment_count.div_ceil(2)) * SEGMENT_BYTES.1;
        counter.fetch_add(byte_count + header_bytes, Ordering::Relaxed);
    }

    fn poll_read_ahead(&mut self, context: &mut Context<'_>) -> Poll<io::Result<usize>> {
        self.read_ahead.reserve(READ_AHEAD_BYTES);
        let result = pin!(self.stream.read_buf(&mut self.read_ahead)).poll(context);
        if result.is_pending() {
            (self.read_ahead, self.is_streaming) = (BytesMut::new(), false);
        }
        result
    }
}

impl Drop for Socket {
    /// A dial that fails or loses a race never becomes a link.
    fn drop(&mut self) {
        if !self.is_link.load(Ordering::Relaxed) {
            self.set_uplink(self.query_round_trip() >= Some(MAX_LOCAL_ROUND_TRIP));
        }
    }
}

/// Requests BBR and a short send queue. A connection works without them.
fn request_low_latency(stream: &TcpStream) {
    const MAX_UNSENT_BYTES: u32 = 64 << 10;
    if let Err(error) = tcp::request_bbr(stream) {
        static WARNING: Once = Once::new();
        WARNING.call_once(|| {
            tracing::warn!(
                cause = %error.kind(),
                "the kernel refuses BBR, so an uplink over TCP may be twice as slow; \
                 load tcp_bbr and add bbr to net.ipv4.tcp_allowed_congestion_control"
            );
        });
    }
    tcp::limit_unsent_bytes(stream, MAX_UNSENT_BYTES).ok();
}

/// Replaces a wildcard IP with the IP of each interface that other machines can use, if there is
/// one, and otherwise with the loopback IP.
pub(crate) fn expand_wildcard(address: SocketAddr) -> impl Iterator<Item = SocketAddr> {
    let mut ips = vec![address.ip()];
    if address.ip().is_unspecified() {
        let interfaces = if_addrs::get_if_addrs().unwrap_or_default().into_iter();
        ips = interfaces.map(|interface| interface.ip()).collect();
        ips.retain(|ip| is_remotely_usable(*ip) && (ip.is_ipv4() || address.is_ipv6()));
    }
    if ips.is_empty() {
        ips.push(Ipv4Addr::LOCALHOST.into());
    }
    ips.into_iter().map(move |ip| (ip, address.port()).into())
}

/// Whether `ip` names one machine to another, without an interface scope.
pub(crate) fn is_remotely_usable(ip: IpAddr) -> bool {
    let needs_scope = matches!(ip, IpAddr::V6(ip) if ip.is_unicast_link_local());
    !(ip.is_loopback() || ip.is_unspecified() || ip.is_multicast() || needs_scope)
}

/// Connects to `address`, from `source` if that is a specific IP that can reach it. The caller
/// sets the timeout.
pub(crate) async fn connect(
    address: &Address,
    source: IpAddr,
    is_urgent: bool,
) -> io::Result<TcpStream> {
    let mut attempts = JoinSet::new();
    for remote in resolve_address(address)
        .await?
        .into_iter()
        .take(MAX_RESOLVED_ADDRESSES)
    {
        attempts.spawn(async move {
            // The first attempt keeps running, for round trips above the restart interval.
            tokio::select! {
                result = connect_once(remote, source) => result,
                result = reconnect_periodically(remote, source), if is_urgent => result,
            }
        });
    }
    let mut result = Err(io::ErrorKind::NotFound.into());
    while result.is_err()
        && let Some(attempt) = attempts.join_next().await
    {
        result = attempt?;
    }
    result
}

async fn reconnect_periodically(remote: SocketAddr, source: IpAddr) -> io::Result<TcpStream> {
    sleep(SYN_RESTART_INTERVAL).await;
    loop {
        if let Ok(result) = timeout(SYN_RESTART_INTERVAL, connect_once(remote, source)).await {
            return result;
        }
    }
}

/// Returns `source` if it is a specific IP that can reach `remote`.
pub(crate) fn select_source_ip(source: IpAddr, remote: SocketAddr) -> Option<IpAddr> {
    let is_usable = !source.is_unspecified()
        && source.is_ipv4() == remote.is_ipv4()
        && source.is_loopback() == remote.ip().is_loopback()
        && is_assigned(source);
    is_usable.then_some(source)
}

/// Whether an interface of this machine has `ip`.
pub(crate) fn is_assigned(ip: IpAddr) -> bool {
    let result = std::net::UdpSocket::bind((ip, 0));
    !result.is_err_and(|error| error.kind() == io::ErrorKind::AddrNotAvailable)
}

async fn connect_once(remote: SocketAddr, source: IpAddr) -> io::Result<TcpStream> {
    let socket = match select_source_ip(source, remote) {
        Some(source) => tcp::bind_socket((source, 0).into())?,
        None => tcp::create_socket(remote)?,
    };
    socket.connect(remote).await
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let previous_length = buffer.filled().len();
        if self.read_ahead.is_empty() && self.is_streaming {
            ready!(self.poll_read_ahead(context))?;
        }
        if self.read_ahead.is_empty() {
            ready!(Pin::new(&mut self.stream).poll_read(context, buffer))?;
            self.is_streaming = buffer.remaining() == 0;
        } else {
            let byte_count = self.read_ahead.len().min(buffer.remaining());
            buffer.put_slice(&self.read_ahead[..byte_count]);
            self.read_ahead.advance(byte_count);
        }
        let byte_count = (buffer.filled().len() - previous_length) as u64;
        self.counters
            .received
            .fetch_add(byte_count, Ordering::Relaxed);
        self.count_wire_bytes(byte_count);
        self.last_read_at = Instant::now();
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let byte_count = ready!(Pin::new(&mut self.stream).poll_write_vectored(context, slices))?;
        self.counters
            .sent
            .fetch_add(byte_count as u64, Ordering::Relaxed);
        self.count_wire_bytes(byte_count as u64);
        Poll::Ready(Ok(byte_count))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
