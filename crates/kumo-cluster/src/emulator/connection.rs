//! Forwards one TCP connection through the emulated links.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::sync::{Semaphore, mpsc};
use tokio::time::{Instant, sleep};

use super::packet::sleep_if_future;
use super::route::{MAX_CHUNK_SIZE, Route, SEGMENT_SIZE};
use super::{Network, Permit};

/// The IPv4 and TCP headers of a segment, with timestamps.
const HEADER_SIZE: usize = 52;
/// How far ahead of a bottleneck a connection queues. It hides late timers, so the link stays full.
const QUEUE_DURATION: Duration = Duration::from_millis(20);
/// The window covers the one-way delay and two retransmissions.
const MAX_DELAY_FACTOR: u32 = 5;
const MIN_WINDOW_SIZE: usize = 2 * MAX_CHUNK_SIZE;
const MAX_WINDOW_SIZE: usize = 8 << 20;

/// Creates a socket of the emulator. With a `buffer_size`, a sender's data waits in the sender, as
/// it does behind a real bottleneck, and not in megabytes of loopback buffer.
pub(super) fn create_socket(buffer_size: Option<usize>) -> io::Result<TcpSocket> {
    let socket = TcpSocket::new_v4()?;
    socket.set_reuseaddr(true)?;
    socket.set_nodelay(true)?;
    if let Some(buffer_size) = buffer_size {
        // Loopback segments of 64 KiB would not fit into the receive window.
        SockRef::from(&socket).set_tcp_mss(SEGMENT_SIZE as u32)?;
        SockRef::from(&socket).set_recv_buffer_size(buffer_size)?;
    }
    Ok(socket)
}

/// Connects `client`, which node `source` opened, to node `target`, until either side closes.
pub(super) async fn forward_connection(
    network: Arc<Network>,
    mut client: TcpStream,
    mut permit: Permit,
    source: usize,
    target: usize,
) -> io::Result<()> {
    let (outbound, inbound) = (
        network.build_route(source, target),
        network.build_route(target, source),
    );
    if let Some(buffer_size) = outbound.compute_buffer_size() {
        SockRef::from(&client).set_recv_buffer_size(buffer_size)?;
    }
    let mut early_bytes = Vec::new();
    let open_connection = async {
        emulate_handshake(&network, &outbound).await;
        if let Permit::StalledDial(_) = permit {
            let result = network.connection_permits.clone().acquire_owned().await;
            permit = Permit::Connection(result.map_err(io::Error::other)?);
        }
        io::Result::Ok(())
    };
    tokio::select! {
        result = open_connection => result?,
        // The client gave up while its SYN would have been lost, so the target sees nothing.
        result = read_until_closed(&mut client, &mut early_bytes) => return result,
    }
    let mut server = connect_target(&network, &inbound).await?;
    let (client_reader, client_writer) = client.split();
    let (server_reader, server_writer) = server.split();
    let client_reader = AsyncReadExt::chain(early_bytes.as_slice(), client_reader);
    let forward_both = async {
        tokio::try_join!(
            forward_direction(&network, &outbound, client_reader, server_writer),
            forward_direction(&network, &inbound, server_reader, client_writer),
        )
    };
    tokio::select! {
        result = forward_both => result.map(drop),
        () = network.wait_until_disconnected(source, target) => Ok(()),
    }
}

/// Takes the round trip of a TCP handshake, which the kernel has already completed on loopback.
async fn emulate_handshake(network: &Network, route: &Route) {
    if network.wait_until_open(route).await && !route.compute_delay().is_zero() {
        sleep(2 * route.compute_delay()).await;
        network.wait_until_open(route).await;
    }
}

async fn read_until_closed(client: &mut TcpStream, bytes: &mut Vec<u8>) -> io::Result<()> {
    while bytes.len() < MAX_CHUNK_SIZE {
        if client.read_buf(bytes).await? == 0 {
            return Ok(());
        }
    }
    std::future::pending().await
}

async fn connect_target(network: &Network, inbound: &Route) -> io::Result<TcpStream> {
    let (server, client) = (
        &network.nodes[inbound.source],
        &network.nodes[inbound.target],
    );
    let socket = if server.is_local {
        let socket = create_socket(inbound.compute_buffer_size())?;
        socket.bind(SocketAddr::new(client.listen_address.ip(), 0))?;
        socket
    } else if network.profile.has_fast_network {
        create_socket(inbound.compute_buffer_size())?
    } else {
        // A real network needs its whole window, but unsent bytes must still wait in the node.
        let socket = create_socket(None)?;
        SockRef::from(&socket).set_tcp_notsent_lowat(16 << 10)?;
        socket
    };
    socket.connect(server.listen_address).await
}

/// Copies one direction. The end of the stream is delayed and stalled like data.
async fn forward_direction(
    network: &Network,
    route: &Route,
    mut reader: impl AsyncRead + Unpin,
    mut writer: impl AsyncWrite + Unpin,
) -> io::Result<()> {
    let delay = route.compute_delay();
    let window_size = match route.compute_capacity(MAX_DELAY_FACTOR * delay + QUEUE_DURATION) {
        None if delay.is_zero() => MIN_WINDOW_SIZE,
        capacity => capacity
            .unwrap_or(MAX_WINDOW_SIZE)
            .clamp(MIN_WINDOW_SIZE, MAX_WINDOW_SIZE),
    };
    let window = Semaphore::new(window_size);
    let (sender, mut receiver) = mpsc::unbounded_channel();
    let transmit = async {
        let (mut buffer, mut is_shaped) = (Vec::new(), true);
        loop {
            buffer.resize(
                if is_shaped {
                    route.compute_chunk_size()
                } else {
                    MAX_CHUNK_SIZE
                },
                0,
            );
            // A reset ends the stream like a close: what was sent before it is still delivered.
            let size = reader.read(&mut buffer).await.unwrap_or(0);
            let permit = window
                .acquire_many(size as u32)
                .await
                .map_err(io::Error::other)?;
            is_shaped = network.wait_until_open(route).await;
            let link_size = size + size.div_ceil(SEGMENT_SIZE) * HEADER_SIZE;
            let transmission_end = is_shaped.then(|| route.reserve(Instant::now(), link_size));
            let arrival =
                transmission_end.map(|end| end + delay + route.sample_retransmission_delay(size));
            if sender
                .send((arrival, buffer[..size].to_vec(), permit))
                .is_err()
                || size == 0
            {
                return Ok(());
            }
            // Each connection queues its next chunk only now, so busy connections take turns.
            sleep_if_future(transmission_end.and_then(|end| end.checked_sub(QUEUE_DURATION))).await;
        }
    };
    let deliver = async {
        while let Some((arrival, chunk, _permit)) = receiver.recv().await {
            sleep_if_future(arrival).await;
            network.wait_until_open(route).await;
            if chunk.is_empty() {
                break;
            }
            network.count_bytes(route, chunk.len());
            writer.write_all(&chunk).await?;
        }
        writer.shutdown().await
    };
    tokio::try_join!(transmit, deliver).map(drop)
}
