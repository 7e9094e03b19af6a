//! A packet link in virtual time, under real QUIC endpoints.

use std::{
    collections::HashMap,
    io::{self, IoSliceMut},
    net::SocketAddr,
    num::NonZeroUsize,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
    time::Duration,
};

use noq::{
    AsyncUdpSocket, UdpSender,
    udp::{RecvMeta, Transmit},
};
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use tokio::{
    sync::mpsc,
    time::{Instant, sleep, sleep_until},
};

pub const HUB_ADDRESS: SocketAddr = SocketAddr::new(
    std::net::IpAddr::V4(std::net::Ipv4Addr::new(192, 0, 2, 1)),
    7400,
);
/// The IPv4 and UDP headers.
const HEADER_BYTES: usize = 28;

/// Times are in seconds. Pairs are upload and download.
#[derive(Clone, Copy, Debug)]
pub struct Shape {
    pub bytes_per_second: [f64; 2],
    pub round_trip: f64,
    pub max_jitter: f64,
    pub max_queue_delay: f64,
    pub loss: f64,
    /// Longer IP packets are lost.
    pub mtu: usize,
    /// The share of the rate at a given time. Zero is an outage.
    pub compute_rate_share: fn(f64) -> f64,
}

impl Shape {
    pub const FIELD: Self = Self {
        bytes_per_second: [64e3, 250e3],
        round_trip: 0.6,
        max_jitter: 0.0,
        max_queue_delay: 1.0,
        loss: 0.01,
        mtu: 1_500,
        compute_rate_share: |_| 1.0,
    };
}

type Packet = (Instant, SocketAddr, Vec<u8>);

#[derive(Debug)]
pub struct Link {
    pub shape: Shape,
    /// The IP at which the hub sees all clients. Packets to another one are lost.
    pub public_ip: [u8; 4],
    /// The IP bytes of both directions, lost ones included.
    pub byte_count: usize,
    /// The most datagrams that a socket accepts in one transmission. Set it before `bind_socket`.
    pub max_segment_count: NonZeroUsize,
    started_at: Instant,
    random: StdRng,
    idle_times: [f64; 2],
    sockets: HashMap<u16, mpsc::UnboundedSender<Packet>>,
}

impl Link {
    /// Returns when a packet arrives, or `None` if it is lost.
    fn schedule_packet(&mut self, direction: usize, length: usize) -> Option<Instant> {
        let (shape, now) = (self.shape, self.started_at.elapsed().as_secs_f64());
        let start_time = self.idle_times[direction].max(now);
        let rate = shape.bytes_per_second[direction] * (shape.compute_rate_share)(start_time);
        // With an exact limit, a flow that is clocked by its acknowledgments would never lose a packet.
        let max_queue_delay = shape.max_queue_delay * self.random.random_range(0.98..1.02);
        if rate == 0.0 || length > shape.mtu || start_time > now + max_queue_delay {
            return None;
        }
        self.idle_times[direction] = start_time + length as f64 / rate;
        let delay = shape.round_trip / 2.0 + shape.max_jitter * self.random.random::<f64>();
        let time = self.started_at + Duration::from_secs_f64(self.idle_times[direction] + delay);
        (!self.random.random_bool(shape.loss)).then_some(time)
    }
}

#[derive(Clone, Debug)]
pub struct Network(pub Arc<Mutex<Link>>);

impl Network {
    pub fn new(shape: Shape, seed: u64) -> Self {
        Self(Arc::new(Mutex::new(Link {
            shape,
            public_ip: [192, 0, 2, 2],
            byte_count: 0,
            max_segment_count: NonZeroUsize::MIN,
            started_at: Instant::now(),
            random: StdRng::seed_from_u64(seed),
            idle_times: [0.0; 2],
            sockets: HashMap::new(),
        })))
    }

    /// The first socket is the hub's.
    pub fn bind_socket(&self) -> Box<dyn AsyncUdpSocket> {
        let (sender, mut scheduled) = mpsc::unbounded_channel::<Packet>();
        let (arrived, packets) = mpsc::unbounded_channel();
        tokio::spawn(async move {
            while let Some(packet) = scheduled.recv().await {
                if packet.0 > Instant::now() {
                    sleep_until(packet.0).await;
                }
                arrived.send(packet).ok();
            }
        });
        let sockets = &mut self.0.lock().sockets;
        let port = HUB_ADDRESS.port() + sockets.len() as u16;
        sockets.insert(port, sender);
        Box::new(Socket(Sender(self.clone(), port), packets))
    }

    /// Downloads with the window of TCP Cubic (RFC 9438) for `duration`. Returns the bytes per second.
    pub async fn run_cubic_download(self, duration: Duration) -> f64 {
        const SEGMENT_BYTES: usize = 1_500;
        let (started_at, round_trip) = (Instant::now(), self.0.lock().shape.round_trip);
        let (mut window, mut last_loss, mut segment_count) = (10.0, None::<(Instant, f64)>, 0);
        let mut in_flight = std::collections::VecDeque::new();
        while started_at.elapsed() < duration {
            while (in_flight.len() as f64) < window {
                let arrival = self.0.lock().schedule_packet(1, SEGMENT_BYTES);
                in_flight.push_back((Instant::now(), arrival));
            }
            let (sent_at, arrival) = in_flight.pop_front().unwrap();
            if let Some(arrival) = arrival {
                sleep_until(arrival + Duration::from_secs_f64(round_trip / 2.0)).await;
                segment_count += 1;
                window = last_loss.map_or(window + 1.0, |(time, max_window)| {
                    let time = time.elapsed().as_secs_f64() - (max_window * 0.75).cbrt();
                    (0.4 * time.powi(3) + max_window).clamp(window, window + 0.5)
                });
            } else if last_loss.is_none_or(|(time, _)| sent_at > time) {
                last_loss = Some((Instant::now(), window));
                window = (0.7 * window).max(2.0);
            } else {
                sleep(Duration::from_millis(1)).await;
            }
        }
        (segment_count * SEGMENT_BYTES) as f64 / duration.as_secs_f64()
    }
}

#[derive(Clone, Debug)]
struct Sender(Network, u16);

#[derive(Debug)]
struct Socket(Sender, mpsc::UnboundedReceiver<Packet>);

impl UdpSender for Sender {
    fn poll_send(
        self: Pin<&mut Self>,
        transmit: &Transmit<'_>,
        _: &mut Context<'_>,
    ) -> Poll<io::Result<()>> {
        let (mut link, destination) = (self.0.0.lock(), transmit.destination);
        let client_address = SocketAddr::from((link.public_ip, self.1));
        let (direction, source) = match destination == HUB_ADDRESS {
            true => (0, client_address),
            false => (1, HUB_ADDRESS),
        };
        let segment_size = transmit.segment_size.unwrap_or(transmit.contents.len());
        for datagram in transmit.contents.chunks(segment_size) {
            let length = datagram.len() + HEADER_BYTES;
            link.byte_count += length;
            if (direction == 0 || destination.ip() == client_address.ip())
                && let Some(time) = link.schedule_packet(direction, length)
            {
                let packet = (time, source, datagram.to_vec());
                link.sockets[&destination.port()].send(packet).ok();
            }
        }
        Poll::Ready(Ok(()))
    }

    fn max_transmit_segments(&self) -> NonZeroUsize {
        self.0.0.lock().max_segment_count
    }
}

impl AsyncUdpSocket for Socket {
    fn create_sender(&self) -> Pin<Box<dyn UdpSender>> {
        Box::pin(self.0.clone())
    }

    fn poll_recv(
        &mut self,
        context: &mut Context<'_>,
        buffers: &mut [IoSliceMut<'_>],
        metadata: &mut [RecvMeta],
    ) -> Poll<io::Result<usize>> {
        let packet = ready!(self.1.poll_recv(context));
        let (_, source, bytes) = packet.ok_or(io::ErrorKind::NotConnected)?;
        buffers[0][..bytes.len()].copy_from_slice(&bytes);
        (metadata[0].addr, metadata[0].len, metadata[0].stride) =
            (source, bytes.len(), bytes.len());
        Poll::Ready(Ok(1))
    }

    fn may_fragment(&self) -> bool {
        false
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        Ok(([0; 4], self.0.1).into())
    }
}
