//! Forwards the nodes' own IP packets through the emulated links, so that the kernel's TCP runs end to end.
//!
//! A node at `127.N.a.b` is dialed at `127.1.a.b`, which is routed to a TUN device. Swapping the second
//! octets of a packet's two addresses delivers it, routes the reply to the device, and changes no checksum.

use std::collections::HashMap;
use std::fs::File;
use std::io::{Read, Write};
use std::net::{IpAddr, SocketAddrV4};
use std::sync::Arc;

use etherparse::{IpNumber, Ipv4Header, NetSlice, SlicedPacket, TcpHeader, TransportSlice};
use tokio::io::{Interest, unix::AsyncFd};
use tokio::time::interval;

use super::packet::{PacketSender, create_packet_channel};
use super::{FLOW_IDLE_TIMEOUT, Network};

const MTU: usize = 1_500;
/// The offsets of the second octets of the source and destination addresses in an IPv4 header.
const SUBNET_OFFSETS: (usize, usize) = (13, 17);

/// One direction of a TCP connection or UDP flow, with the addresses that its sender uses.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct FlowId {
    is_tcp: bool,
    source: SocketAddrV4,
    destination: SocketAddrV4,
}

struct Packet {
    flow: FlowId,
    /// Whether it starts a TCP connection.
    is_syn: bool,
    acknowledgment_number: Option<u32>,
    payload_size: usize,
}

struct Flow {
    /// The indexes of the source and target nodes.
    nodes: (usize, usize),
    acknowledgment_number: Option<u32>,
    is_disconnected: bool,
    /// Whether it has had a packet since the last call of `remove_idle_flows`.
    is_active: bool,
}

pub(super) struct Tunnel {
    network: Arc<Network>,
    device: Arc<AsyncFd<File>>,
    flows: HashMap<FlowId, Flow>,
    channels: HashMap<(usize, usize), PacketSender>,
}

impl Tunnel {
    pub(super) fn new(network: Arc<Network>, device: AsyncFd<File>) -> Tunnel {
        Tunnel {
            network,
            device: Arc::new(device),
            flows: HashMap::new(),
            channels: HashMap::new(),
        }
    }

    pub(super) async fn forward_packets(mut self) {
        let (device, mut buffer) = (self.device.clone(), [0; MTU]);
        let mut disconnections = self.network.disconnections.subscribe();
        let mut idle_checks = interval(FLOW_IDLE_TIMEOUT);
        loop {
            tokio::select! {
                biased;
                _ = disconnections.changed() => self.disconnect_flows(&disconnections.borrow()),
                _ = idle_checks.tick() => self.remove_idle_flows(),
                result = device.async_io(Interest::READABLE, |mut file| file.read(&mut buffer)) => match result {
                    Ok(size) => drop(self.forward_packet(&mut buffer[..size])),
                    Err(error) => return eprintln!("link emulator: cannot read the TUN device: {error}"),
                },
            }
        }
    }

    /// Returns `None` if `bytes` is not a TCP or UDP packet between two nodes.
    fn forward_packet(&mut self, bytes: &mut [u8]) -> Option<()> {
        let packet = parse_packet(bytes)?;
        let source_ip = packet.flow.source.ip().octets();
        let mut target_ip = packet.flow.destination.ip().octets();
        target_ip[1] = source_ip[1];
        let find_node = |ip| self.network.sources.get(&IpAddr::from(ip)).copied();
        let nodes = (find_node(source_ip)?, find_node(target_ip)?);
        if !self.flows.contains_key(&packet.flow) && self.network.is_partitioned(nodes.0, nodes.1) {
            return Some(());
        }
        let is_disconnected = |flow: &Flow| flow.is_disconnected && !packet.is_syn;
        let flow = Flow {
            nodes,
            acknowledgment_number: packet.acknowledgment_number,
            is_disconnected: self.flows.get(&packet.flow).is_some_and(is_disconnected),
            is_active: true,
        };
        if flow.is_disconnected {
            reset_sender(self.device.get_ref(), packet.flow, &flow);
        } else {
            bytes.swap(SUBNET_OFFSETS.0, SUBNET_OFFSETS.1);
            let open = || open_channel(&self.network, &self.device, nodes);
            self.channels
                .entry(nodes)
                .or_insert_with(open)
                .send_packet(bytes, 0);
        }
        self.flows.insert(packet.flow, flow);
        Some(())
    }

    /// Ends the flows between sides. The two ends of a UDP flow must notice that by their timeouts.
    fn disconnect_flows(&mut self, side_indexes: &[usize]) {
        for (&id, flow) in &mut self.flows {
            if side_indexes[flow.nodes.0] != side_indexes[flow.nodes.1] {
                flow.is_disconnected = true;
                reset_sender(self.device.get_ref(), id, flow);
            }
        }
    }

    fn remove_idle_flows(&mut self) {
        self.flows
            .retain(|_, flow| std::mem::take(&mut flow.is_active));
        let used = self
            .flows
            .values()
            .filter_map(|flow| self.channels.remove_entry(&flow.nodes));
        self.channels = used.collect();
    }
}

fn open_channel(
    network: &Arc<Network>,
    device: &Arc<AsyncFd<File>>,
    (source, target): (usize, usize),
) -> PacketSender {
    let (sender, mut receiver) = create_packet_channel(network, source, target);
    let (network, device) = (network.clone(), device.clone());
    tokio::spawn(async move {
        while let Some(bytes) = receiver.receive_packet().await {
            let payload_size = parse_packet(&bytes).map_or(0, |packet| packet.payload_size);
            network.count_bytes(&receiver.route, payload_size);
            // A failed write loses the packet.
            let _ = device.get_ref().write(&bytes);
        }
    });
    sender
}

fn parse_packet(bytes: &[u8]) -> Option<Packet> {
    let packet = SlicedPacket::from_ip(bytes).ok()?;
    let NetSlice::Ipv4(ip) = packet.net? else {
        return None;
    };
    let (ports, payload, tcp) = match packet.transport? {
        TransportSlice::Tcp(tcp) => (
            (tcp.source_port(), tcp.destination_port()),
            tcp.payload(),
            Some(tcp),
        ),
        TransportSlice::Udp(udp) => (
            (udp.source_port(), udp.destination_port()),
            udp.payload(),
            None,
        ),
        _ => return None,
    };
    Some(Packet {
        flow: FlowId {
            is_tcp: tcp.is_some(),
            source: SocketAddrV4::new(ip.header().source_addr(), ports.0),
            destination: SocketAddrV4::new(ip.header().destination_addr(), ports.1),
        },
        is_syn: tcp.as_ref().is_some_and(|tcp| tcp.syn()),
        acknowledgment_number: tcp
            .filter(|tcp| tcp.ack())
            .map(|tcp| tcp.acknowledgment_number()),
        payload_size: payload.len(),
    })
}

/// Sends a reset to the sender of a TCP flow. If that has received more since its last acknowledgment,
/// it ignores the reset, and its next packet causes another.
fn reset_sender(mut device: &File, id: FlowId, flow: &Flow) {
    const SIZE_ERROR: &str = "a TCP header fits into a packet";
    let Some(sequence_number) = flow.acknowledgment_number else {
        return;
    };
    let (from, to) = (id.destination, id.source);
    let mut tcp = TcpHeader::new(from.port(), to.port(), sequence_number, 0);
    let mut ip = Ipv4Header::new(
        tcp.header_len_u16(),
        64,
        IpNumber::TCP,
        from.ip().octets(),
        to.ip().octets(),
    )
    .expect(SIZE_ERROR);
    tcp.rst = true;
    tcp.checksum = tcp.calc_checksum_ipv4(&ip, &[]).expect(SIZE_ERROR);
    ip.header_checksum = ip.calc_header_checksum();
    let _ = device.write(&[&ip.to_bytes()[..], &tcp.to_bytes()].concat());
}
