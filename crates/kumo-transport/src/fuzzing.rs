//! Entry points to this crate's private decoders, for the targets in `fuzz/`. They do no I/O.

use std::time::Duration;

use kumo_log::codec;
use kumo_sync::topology::{LinkId, SiteId, Topology};
use noq_proto::{Side, transport_parameters::TransportParameters};

use crate::{
    TransportConfig,
    address_book::AddressBook,
    connection::inbox::Inbox,
    gossip::Gossip,
    multipath::{
        SubflowId,
        message::{Packet, UplinkMessage},
        receiver::SegmentReceiver,
        sender::SegmentSender,
    },
    quic::{
        datagram::Datagram,
        peer_parameters::read_min_ack_delay_micros,
        rate::{RateController, Sample},
        reassembly::Reassembly,
    },
};

/// Parses `bytes` as a connection's stream that arrives in reads of `read_length` bytes. Describes
/// each message and signal up to the first error.
pub fn parse_stream(bytes: &[u8], read_length: usize) -> Vec<String> {
    let (mut inbox, mut items) = (Inbox::new(Default::default()), Vec::new());
    for mut input in bytes.chunks(read_length) {
        while let Some(result) = inbox.parse(&mut input).transpose() {
            items.push(format!("{result:?}"));
            if result.is_err() {
                return items;
            }
        }
    }
    items
}

/// Handles `bytes` as a gossip message and as an address file. Returns how many of the two accept it.
pub fn decode_addresses(config: &TransportConfig, topology: &mut Topology, bytes: &[u8]) -> usize {
    let (now, link) = (Duration::ZERO, LinkId(0));
    let mut gossip = Gossip::open(config, topology);
    gossip.update_link(now, link, Some(SiteId::from_name(&config.site)), false);
    let is_message = gossip.handle_message(now, link, bytes, topology).is_ok();
    let mut book = AddressBook::new(config.database, config.keypair.clone());
    usize::from(is_message) + usize::from(book.load_file(bytes).is_ok())
}

/// Decodes `bytes` as consecutive QUIC datagrams, and passes the reports to a rate controller and the parity to a stream.
/// Returns the pacing rate after each.
pub fn apply_datagrams(mut bytes: &[u8]) -> Vec<f64> {
    let (mut controller, mut sample, mut rates) =
        (RateController::default(), Sample::default(), Vec::new());
    let mut stream = Reassembly::default();
    while let Ok((datagram, rest)) = codec::decode_prefix("datagram", bytes) {
        bytes = rest;
        controller.sent_bytes += 5e3;
        (sample.sequence, sample.sent_at) = (sample.sequence + 1, sample.sent_at + 0.1);
        let now = sample.sent_at + 0.6;
        if let Datagram::Parity { part, .. } = datagram {
            stream.insert_chunk(part.column.into(), &part.bytes, 1 << 20);
            stream.insert_parity(part);
            stream.consume_bytes(stream.get_readable().len());
            continue;
        }
        let Datagram::Report {
            clock_micros,
            received_bytes,
            ..
        } = datagram
        else {
            controller.record_loss(5e3);
            continue;
        };
        sample.sent_bytes = controller.sent_bytes;
        (sample.received_at, sample.received_bytes) =
            (clock_micros as f64 / 1e6, received_bytes as f64);
        controller.record_acknowledgment(now, sample.sent_at, 5e3);
        controller.record_sample(now, sample);
        rates.push(controller.compute_pacing_rate());
    }
    rates
}

/// Decodes `bytes` as the QUIC transport parameters of a client and of a server, and returns each `min_ack_delay`.
pub fn read_min_ack_delays(bytes: &[u8]) -> [Option<u64>; 2] {
    [Side::Server, Side::Client].map(|side| {
        read_min_ack_delay_micros(&TransportParameters::read(side, &mut { bytes }).ok()?)
    })
}

/// Decodes `bytes` as a message of the uplinks channel, and as consecutive packets of two subflows, which it passes to a
/// sender and a receiver. Returns the bytes of the frames that are delivered.
pub fn apply_subflow_packets(mut bytes: &[u8]) -> usize {
    codec::decode::<UplinkMessage>("uplink message", bytes).ok();
    let (mut sender, mut receiver) = (SegmentSender::new(None), SegmentReceiver::default());
    sender.add_subflow(SubflowId(1));
    let (mut now, mut byte_count) = (Duration::ZERO, 0);
    while let Ok(((is_further, delay_ms, packet), rest)) =
        codec::decode_prefix::<(bool, u16, Packet)>("packet", bytes)
    {
        (bytes, now) = (rest, now + Duration::from_millis(delay_ms.into()));
        sender.poll_segment(now, true, 0, |length| Some(vec![0; length].into()));
        let id = SubflowId(is_further.into());
        match packet {
            Packet::Segment(segment) => drop(receiver.insert_segment(id, segment)),
            Packet::Acknowledgment(value) => drop(sender.handle_acknowledgment(now, id, value)),
        }
        while let Some(frames) = receiver.take_frames(1) {
            byte_count += frames.len();
        }
    }
    byte_count
}
