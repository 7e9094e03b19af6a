//! Whole replicas that receive bad messages, signed bad entries and bad bundles.
//!
//! Afterwards an honest write must still be confirmed, with the same view on every node.

use std::time::Duration;

use bytes::Bytes;
use kumo_log::batch::Batch;
use kumo_log::{EntriesBuilder, EntryFields, Head, LogId, LogWriter, Payload};
use kumo_replica::{Destination, Method, OutgoingCall, Request, SignedRequest};
use kumo_store::MemoryFileSystem;
use kumo_sync::replication::Message;
use kumo_view::ViewKind;

use crate::network::{
    DEFAULT_CONFIRMER_COUNT, DEVICE, NODE_COUNT, Network, STOLEN_WRITER, UNKNOWN_PEER, get_keypair,
};
use crate::seeds::OPERATIONS;
use crate::{replace_varints, split_steps, take_byte, widen_byte};

const MAX_STEP_COUNT: usize = 40;

/// A step's opcode is an action, plus [`ACTION_COUNT`] times the node that it acts on.
pub mod action {
    pub const WRITER_MESSAGE: u8 = 0;
    pub const UNKNOWN_PEER_MESSAGE: u8 = 1;
    pub const SIGNED_ENTRY: u8 = 2;
    pub const HONEST_WRITE: u8 = 3;
    pub const WAIT: u8 = 4;
    pub const PARTITION: u8 = 5;
    pub const EDITED_MESSAGE: u8 = 6;
    pub const RESTART: u8 = 7;
}
pub const ACTION_COUNT: u8 = 8;

pub fn check_replica(input: &[u8]) {
    run_steps(Network::start(DEFAULT_CONFIRMER_COUNT), input);
}

/// Like [`check_replica`], while periods start and logs are retired.
pub fn check_aged_replica(input: &[u8]) {
    run_steps(Network::resume_aged(), input);
}

/// The number of methods that [`check_requests`] calls.
pub const METHOD_COUNT: u8 = 32;

/// Signs each step's payload as the body of a request. Its opcode is the method, plus [`METHOD_COUNT`] times the
/// sum of the receiving node and, if the request names that node, [`NODE_COUNT`].
pub fn check_requests(input: &[u8]) {
    let mut network = Network::resume_aged();
    for (nonce, (opcode, body)) in (0..).zip(split_steps(input).take(MAX_STEP_COUNT)) {
        let selector = usize::from(opcode / METHOD_COUNT);
        let node = selector % NODE_COUNT;
        let call = OutgoingCall {
            destination: match selector {
                ..NODE_COUNT => Destination::NearestConfirmer,
                _ => Destination::Member(get_keypair(node).public_key()),
            },
            method: Method((opcode % METHOD_COUNT).into()),
            body: Bytes::copy_from_slice(body),
            verified_epoch: 0,
        };
        let keypair = get_keypair(STOLEN_WRITER);
        let request = SignedRequest::sign(keypair, &network.database, [nonce; 16], &call);
        network.deliver_message(STOLEN_WRITER, node, request.into_message().encode());
        network.run_for(Duration::from_millis(20));
    }
    network.assert_converges();
}

fn run_steps(mut network: Network, input: &[u8]) {
    // Writers 0 and 1 share a log, so using both forks it.
    let mut writers = [0, 0, 1, 2].map(|nonce| {
        LogWriter::new(
            get_keypair(STOLEN_WRITER).clone(),
            network.database,
            [nonce; 16],
        )
    });
    for (opcode, mut payload) in split_steps(input).take(MAX_STEP_COUNT) {
        let node = usize::from(opcode / ACTION_COUNT) % NODE_COUNT;
        match opcode % ACTION_COUNT {
            action::WRITER_MESSAGE => {
                network.deliver_message(STOLEN_WRITER, node, Bytes::copy_from_slice(payload))
            }
            action::UNKNOWN_PEER_MESSAGE => {
                network.deliver_message(UNKNOWN_PEER, node, Bytes::copy_from_slice(payload))
            }
            action::SIGNED_ENTRY => {
                let batch = sign_entry(&network, &mut writers, payload);
                network.deliver_message(STOLEN_WRITER, node, Message::Batch(batch).encode());
            }
            action::EDITED_MESSAGE => {
                // A recent message of an honest node has hashes and signatures that are valid now.
                let age = usize::from(take_byte(&mut payload)) % network.sent_messages.len();
                let mut bytes = network.sent_messages.iter().nth_back(age).unwrap().to_vec();
                replace_varints(&mut bytes, payload);
                network.deliver_message(STOLEN_WRITER, node, bytes.into());
            }
            action::HONEST_WRITE => {
                network.write_operation(
                    node,
                    OPERATIONS[usize::from(take_byte(&mut payload)) % OPERATIONS.len()],
                );
            }
            action::WAIT => {
                network.run_for(Duration::from_millis(20) * take_byte(&mut payload).into())
            }
            action::PARTITION => network.set_partitioned(node != 0),
            _ => network.start_node(node).unwrap(),
        }
        network.run_for(Duration::ZERO);
    }
    network.assert_converges();
    let reader = network.nodes[&0].view.read(ViewKind::Latest).unwrap();
    reader.compute_heads_hash().unwrap();
}

/// `input` is one byte each of writer, kind, timestamp, checkpoint count and head count; two bytes for
/// each head; and the body.
fn sign_entry(network: &Network, writers: &mut [LogWriter; 4], mut input: &[u8]) -> Bytes {
    let [writer, kind, timestamp, checkpoint_count, head_count] =
        [(); 5].map(|()| take_byte(&mut input));
    let mut logs: Vec<LogId> = writers.iter().map(|writer| writer.head().log).collect();
    let chain = network.nodes[&0].replica.storage().chain().unwrap();
    logs.extend(chain.logs().resident().keys().chain([&LogId::default()]));
    let heads: Vec<Head> = (0..head_count % 4)
        .map(|_| Head {
            log: logs[usize::from(take_byte(&mut input)) % logs.len()],
            length: widen_byte(take_byte(&mut input)),
        })
        .collect();
    let mut builder = EntriesBuilder::default();
    builder.push(&EntryFields {
        timestamp_ms: widen_byte(timestamp).wrapping_mul(101) as i64,
        checkpoint_count: widen_byte(checkpoint_count),
        heads: &heads,
        payload: Payload::from_parts(kind % 6, input).unwrap_or(Payload::Empty),
    });
    let runs = writers[usize::from(writer % 4)].append(&builder.finish());
    Batch::encode(runs).bytes().clone()
}

/// Imports each step as a bundle record into a new device. A record is refused or leaves it readable.
pub fn check_bundle(input: &[u8]) {
    let mut network = Network::new(
        DEFAULT_CONFIRMER_COUNT,
        [(); NODE_COUNT].map(|()| MemoryFileSystem::new()),
        100,
    );
    network.start_node(DEVICE).unwrap();
    for (_, record) in split_steps(input).take(MAX_STEP_COUNT) {
        let request = Request::ImportRecord(Bytes::copy_from_slice(record));
        assert!(network.send_request(DEVICE, request).is_some());
    }
    network.run_for(Duration::from_secs(1));
    let status = network.nodes[&DEVICE].view.get_status();
    assert_eq!(status.last_error, None);
    network.start_node(DEVICE).unwrap();
}
