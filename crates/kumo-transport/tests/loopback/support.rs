//! Transports on loopback with recorded events, and a proxy that shapes, stalls and cuts a link.

use std::{
    collections::BTreeSet,
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use kumo_log::{DatabaseId, Keypair, PublicKey};
use kumo_transport::{
    Event, Lane, LinkId, LinkKind, MemberSet, PeerHint, Transport, TransportConfig,
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{
        TcpListener, TcpStream, UdpSocket,
        tcp::{OwnedReadHalf, OwnedWriteHalf},
    },
    sync::{mpsc, watch},
    time::{Instant, sleep, sleep_until, timeout},
};

/// Only stops a test that would hang. No test depends on how long a step takes.
const TEST_TIMEOUT: Duration = Duration::from_secs(180);

pub fn get_key(index: u8) -> PublicKey {
    Keypair::from_seed([index; 32]).public_key()
}

/// The keys with indexes below `member_count`, of which the first `confirmer_count` confirm.
pub fn create_members(confirmer_count: u8, member_count: u8) -> MemberSet {
    MemberSet {
        is_bootstrapping: false,
        is_disk_full: false,
        is_recovering_alone: false,
        needs_history: false,
        members: (0..member_count).map(get_key).collect(),
        confirmers: (0..confirmer_count).map(get_key).collect(),
    }
}

pub fn create_config(index: u8, site: &str, peers: &[SocketAddr]) -> TransportConfig {
    let keypair = Keypair::from_seed([index; 32]);
    let peers = peers.iter().map(|address| PeerHint {
        site: None,
        address: (*address).into(),
    });
    TransportConfig {
        site: site.to_owned(),
        peers: peers.collect(),
        ..TransportConfig::new(DatabaseId([7; 32]), keypair, ([127, 0, 0, 1], 0).into())
    }
}

pub fn create_message(length: usize) -> Bytes {
    (0..length).map(|index| (index % 251) as u8).collect()
}

pub async fn wait_until(mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + TEST_TIMEOUT;
    while !condition() {
        assert!(Instant::now() < deadline, "the condition was never met");
        sleep(Duration::from_millis(10)).await;
    }
}

pub struct Node {
    pub transport: Transport,
    pub events: mpsc::UnboundedReceiver<Event>,
}

impl Node {
    pub fn start(config: TransportConfig, members: MemberSet) -> Self {
        let (sender, events) = mpsc::unbounded_channel();
        let transport = Transport::start(config, members, move |event| drop(sender.send(event)));
        Self {
            transport: transport.unwrap(),
            events,
        }
    }

    pub fn address(&self) -> SocketAddr {
        self.transport.local_address()
    }

    /// The peers of the links of `kind`.
    pub fn list_peers(&self, kind: LinkKind) -> Vec<PublicKey> {
        let links = self.transport.list_links().into_iter();
        links
            .filter(|link| link.kind == kind)
            .map(|link| link.peer)
            .collect()
    }

    /// Skips events until `select` returns a value.
    pub async fn wait_for<T>(&mut self, mut select: impl FnMut(Event) -> Option<T>) -> T {
        loop {
            let event = timeout(TEST_TIMEOUT, self.events.recv()).await;
            if let Some(value) = select(event.expect("the event never came").unwrap()) {
                return value;
            }
        }
    }

    pub async fn wait_for_link(&mut self) -> (LinkId, PublicKey, LinkKind) {
        self.wait_for(|event| match event {
            Event::LinkUp {
                link, peer, kind, ..
            } => Some((link, peer, kind)),
            _ => None,
        })
        .await
    }

    pub async fn wait_for_link_down(&mut self) -> LinkId {
        self.wait_for(|event| match event {
            Event::LinkDown { link } => Some(link),
            _ => None,
        })
        .await
    }

    pub async fn wait_for_message(&mut self) -> (Lane, Bytes) {
        self.wait_for(|event| match event {
            Event::Message { lane, bytes, .. } => Some((lane, bytes)),
            Event::LinkDown { .. } => panic!("the link failed"),
            _ => None,
        })
        .await
    }
}

/// A hub and a device that reaches it only through a proxy.
pub struct Pair {
    pub hub: Node,
    pub device: Node,
    pub proxy: Proxy,
}

impl Pair {
    /// Starts a proxy that forwards only TCP.
    pub async fn start(shape: Shape) -> Self {
        Self::start_with(shape, false).await
    }

    /// Starts a proxy that forwards UDP at once and delays TCP, so that the link runs on QUIC.
    pub async fn start_quic() -> Self {
        Self::start_with(
            Shape {
                round_trip: TEST_TIMEOUT,
                ..Shape::UNSHAPED
            },
            true,
        )
        .await
    }

    async fn start_with(shape: Shape, forwards_udp: bool) -> Self {
        let (listener, socket) = bind_both_ports().await;
        let address = listener.local_addr().unwrap();
        let mut config = create_config(0, "hub", &[]);
        config.advertise = Some(address.into());
        let hub = Node::start(config, create_members(1, 2));
        if forwards_udp {
            tokio::spawn(forward_datagrams(socket, hub.address()));
        }
        let proxy = Proxy::start(listener, hub.address(), shape);
        let device = Node::start(create_config(1, "camp", &[address]), create_members(1, 2));
        Self { hub, device, proxy }
    }

    /// Returns the hub's and the device's id of their next link.
    pub async fn wait_for_link(&mut self) -> (LinkId, LinkId) {
        (
            self.hub.wait_for_link().await.0,
            self.device.wait_for_link().await.0,
        )
    }
}

/// Forwards datagrams to `target`, and its answers to every client so far.
async fn forward_datagrams(socket: UdpSocket, target: SocketAddr) {
    let (mut buffer, mut clients) = ([0; 1_500], BTreeSet::new());
    // The pause lets both QUIC handshakes of a dial start, so the abandoned one gets the other's packets.
    sleep(Duration::from_millis(200)).await;
    while let Ok((length, source)) = socket.recv_from(&mut buffer).await {
        if source != target {
            clients.insert(source);
            socket.send_to(&buffer[..length], target).await.ok();
            continue;
        }
        for client in &clients {
            socket.send_to(&buffer[..length], client).await.ok();
        }
    }
}

#[derive(Clone, Copy)]
pub struct Shape {
    pub round_trip: Duration,
    pub bytes_per_second: f64,
    /// Each connection is closed after this many bytes in one direction.
    pub max_connection_bytes: u64,
}

impl Shape {
    pub const UNSHAPED: Self = Self {
        round_trip: Duration::ZERO,
        bytes_per_second: f64::INFINITY,
        max_connection_bytes: u64::MAX,
    };
}

/// A proxy with an unbounded queue, which is the worst case for latency.
#[derive(Clone)]
pub struct Proxy {
    pub is_stalled: watch::Sender<bool>,
    pub connection_count: Arc<AtomicU64>,
    shape: Shape,
}

impl Proxy {
    pub fn start(listener: TcpListener, target: SocketAddr, shape: Shape) -> Self {
        let proxy = Self {
            is_stalled: watch::Sender::new(false),
            connection_count: Arc::default(),
            shape,
        };
        let handle = proxy.clone();
        tokio::spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                proxy.connection_count.fetch_add(1, Ordering::Relaxed);
                let server = TcpStream::connect(target).await.unwrap();
                client.set_nodelay(true).unwrap();
                server.set_nodelay(true).unwrap();
                let (client, server) = (client.into_split(), server.into_split());
                tokio::spawn(proxy.clone().forward_bytes(client.0, server.1));
                tokio::spawn(proxy.clone().forward_bytes(server.0, client.1));
            }
        });
        handle
    }

    async fn forward_bytes(self, input: OwnedReadHalf, mut output: OwnedWriteHalf) {
        let (sender, mut queue) = mpsc::unbounded_channel();
        let shape = self.shape;
        tokio::spawn(async move {
            let mut input = input.take(shape.max_connection_bytes);
            let mut buffer =
                vec![0; (shape.bytes_per_second / 100.0).clamp(500.0, 65_536.0) as usize];
            let mut idle_at = Instant::now();
            while let Ok(length @ 1..) = input.read(&mut buffer).await {
                let duration = Duration::from_secs_f64(length as f64 / shape.bytes_per_second);
                idle_at = idle_at.max(Instant::now()) + duration;
                sender
                    .send((idle_at + shape.round_trip / 2, buffer[..length].to_vec()))
                    .ok();
            }
        });
        let mut is_stalled = self.is_stalled.subscribe();
        loop {
            let item = queue.recv().await;
            is_stalled.wait_for(|is_stalled| !is_stalled).await.ok();
            let Some((time, bytes)) = item else { return };
            if time > Instant::now() {
                sleep_until(time).await;
            }
            if output.write_all(&bytes).await.is_err() {
                return;
            }
        }
    }
}

pub async fn bind_both_ports() -> (TcpListener, UdpSocket) {
    loop {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        // The UDP port with the number of a free TCP port may be in use.
        if let Ok(socket) = UdpSocket::bind(listener.local_addr().unwrap()).await {
            break (listener, socket);
        }
    }
}
