//! Forwards UDP datagrams through the emulated links, as a NAT does: each client address is a flow
//! with its own socket towards the target.

use std::collections::HashMap;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use socket2::SockRef;
use tokio::net::UdpSocket;
use tokio::sync::mpsc;
use tokio::time::timeout;

use super::packet::create_packet_channel;
use super::{FLOW_IDLE_TIMEOUT, Network};

/// The IPv4 and UDP headers.
const HEADER_SIZE: usize = 28;
/// The payload of a 1,500-byte packet. Larger datagrams are dropped.
const MAX_DATAGRAM_SIZE: usize = 1_472;
/// Holds the datagrams that arrive while the emulator has no core. The kernel may grant less.
const RECEIVE_BUFFER_SIZE: usize = 4 << 20;
/// A flow with fewer datagrams from its client has a shorter timeout. Each dial leaves several, which would otherwise
/// use up the limit on flows and force later links onto TCP.
const NEW_FLOW_DATAGRAM_COUNT: usize = 16;
const NEW_FLOW_IDLE_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) fn bind_socket(address: SocketAddr) -> io::Result<UdpSocket> {
    let socket = std::net::UdpSocket::bind(address)?;
    socket.set_nonblocking(true)?;
    SockRef::from(&socket).set_recv_buffer_size(RECEIVE_BUFFER_SIZE)?;
    UdpSocket::from_std(socket)
}

/// Serves the proxy address of node `target`. A datagram starts no flow, and is dropped, if it comes
/// from no node, crosses the partition or exceeds the limit on flows.
pub(super) async fn forward_datagrams(network: Arc<Network>, proxy: UdpSocket, target: usize) {
    let proxy = Arc::new(proxy);
    let mut flows = HashMap::<SocketAddr, mpsc::UnboundedSender<Vec<u8>>>::new();
    let mut buffer = [0; MAX_DATAGRAM_SIZE + 1];
    loop {
        let Ok((size @ ..=MAX_DATAGRAM_SIZE, client)) = proxy.recv_from(&mut buffer).await else {
            continue;
        };
        if flows.get(&client).is_none_or(|flow| flow.is_closed())
            && let Some(&source) = network.sources.get(&client.ip())
            && !network.is_partitioned(source, target)
            && let Ok(permit) = network.flow_permits.clone().try_acquire_owned()
        {
            let (sender, datagrams) = mpsc::unbounded_channel();
            flows.retain(|_, flow| !flow.is_closed());
            flows.insert(client, sender);
            let flow = Flow {
                network: network.clone(),
                proxy: proxy.clone(),
                client,
                source,
                target,
            };
            tokio::spawn(async move {
                flow.run_until_idle(datagrams).await;
                drop(permit);
            });
        }
        if let Some(flow) = flows.get(&client) {
            // If the flow has just ended, the datagram is lost.
            let _ = flow.send(buffer[..size].to_vec());
        }
    }
}

/// The datagrams between the socket `client` of node `source` and node `target`.
struct Flow {
    network: Arc<Network>,
    proxy: Arc<UdpSocket>,
    client: SocketAddr,
    source: usize,
    target: usize,
}

impl Flow {
    async fn run_until_idle(&self, mut datagrams: mpsc::UnboundedReceiver<Vec<u8>>) {
        tokio::select! {
            biased;
            () = self.network.wait_until_disconnected(self.source, self.target) => {}
            result = self.forward_both(&mut datagrams) => {
                if let Err(error) = result {
                    eprintln!("link emulator: no UDP socket for {}: {error}", self.client);
                }
                return;
            }
        }
        // In a new flow, a QUIC connection would continue as after a change of address.
        while let Ok(Some(_)) = timeout(FLOW_IDLE_TIMEOUT, datagrams.recv()).await {}
    }

    /// A failed send or receive, as after the target's exit, loses one datagram.
    async fn forward_both(
        &self,
        datagrams: &mut mpsc::UnboundedReceiver<Vec<u8>>,
    ) -> io::Result<()> {
        let (network, server) = (&self.network, self.connect_target().await?);
        let (outbound, mut to_server) = create_packet_channel(network, self.source, self.target);
        let (inbound, mut to_client) = create_packet_channel(network, self.target, self.source);
        let read_client = async {
            let mut timeouts = std::iter::repeat_n(NEW_FLOW_IDLE_TIMEOUT, NEW_FLOW_DATAGRAM_COUNT);
            while let Ok(Some(datagram)) = timeout(
                timeouts.next().unwrap_or(FLOW_IDLE_TIMEOUT),
                datagrams.recv(),
            )
            .await
            {
                outbound.send_packet(&datagram, HEADER_SIZE);
            }
        };
        let read_server = async {
            let mut buffer = [0; MAX_DATAGRAM_SIZE + 1];
            loop {
                if let Ok(size @ ..=MAX_DATAGRAM_SIZE) = server.recv(&mut buffer).await {
                    inbound.send_packet(&buffer[..size], HEADER_SIZE);
                }
            }
        };
        let write_server = async {
            while let Some(datagram) = to_server.receive_packet().await {
                network.count_bytes(&to_server.route, datagram.len());
                let _ = server.send(&datagram).await;
            }
        };
        let write_client = async {
            while let Some(datagram) = to_client.receive_packet().await {
                network.count_bytes(&to_client.route, datagram.len());
                let _ = self.proxy.send_to(&datagram, self.client).await;
            }
        };
        tokio::select! {
            () = read_client => {}
            _ = async { tokio::join!(read_server, write_server, write_client) } => {}
        }
        Ok(())
    }

    async fn connect_target(&self) -> io::Result<UdpSocket> {
        let server = &self.network.nodes[self.target];
        let source_ip = if server.is_local {
            self.client.ip()
        } else {
            Ipv4Addr::UNSPECIFIED.into()
        };
        let socket = bind_socket((source_ip, 0).into())?;
        socket.connect(server.listen_address).await?;
        Ok(socket)
    }
}
