//! The messages of link protocol 3 keep their encodings. Never regenerate `tests/fixtures/protocol-3`.

use std::{collections::BTreeMap, fs, path::Path};

use kumo_log::codec;
use kumo_sync::{
    fleet::message::FleetMessage,
    replication::{
        Envelope, Message, Topic, TopicMessage, log_lookup::LogRequest,
        uncertified_chain::UncertifiedEnd,
    },
    rpc::RpcMessage,
};
use kumo_view::tag_scan::TagRequest;
use serde::{Serialize, de::DeserializeOwned};

use crate::{
    BranchRequest, OperatorRequest, PingRequest, RpcRequest,
    confirmation::{
        import_notices::ImportNotice, quorum_requests::QuorumReportRequest,
        quorum_route::QuorumRouteRequest,
    },
    local_log::peer_log_ends::LogEndsRequest,
    membership::{
        proofs::{AttestationRequest, ProofMessage},
        revocations::{RevocationMessage, RevocationRequest},
    },
    replication::{
        divergence::{Comparison, pruned_positions::CheckpointRequest},
        history_repair::gap_query::GapMessage,
    },
    snapshots::outcomes::OutcomeRequest,
};

/// Returns the messages whose file name is `prefix`, or continues it after a hyphen. Each must encode to its file.
fn read_messages(prefix: &str) -> BTreeMap<String, Message> {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/protocol-3");
    let mut messages = BTreeMap::new();
    for entry in fs::read_dir(directory).unwrap().map(Result::unwrap) {
        let name = entry.file_name().into_string().unwrap();
        if prefix.is_empty() || format!("{name}-").starts_with(&format!("{prefix}-")) {
            let bytes = fs::read(entry.path()).unwrap();
            let message = Message::decode(&bytes).expect(&name);
            assert_eq!(message.encode(), bytes, "{name}");
            messages.insert(name, message);
        }
    }
    messages
}

fn decode_exactly<T: Serialize + DeserializeOwned>(name: &str, bytes: &[u8]) -> T {
    let value = codec::decode("body", bytes).expect(name);
    assert_eq!(codec::encode(&value), bytes, "{name}");
    value
}

fn check_topic<T: TopicMessage>() {
    let messages = read_messages(&format!("Topic-{}", T::TOPIC.0));
    assert!(!messages.is_empty(), "{:?} has no fixture", T::TOPIC);
    for (name, message) in messages {
        let Message::Topic { body, .. } = &message else {
            panic!("{name} is {message:?}");
        };
        assert_eq!(decode_exactly::<T>(&name, body).to_message(), message);
    }
}

fn check_method<T: RpcRequest>() {
    let [request, response] = ["Request", "Response"].map(|kind| format!("{kind}-{}", T::METHOD.0));
    let messages = [&request, &response].map(|prefix| read_messages(prefix));
    assert!(!messages[0].is_empty(), "{request} has no fixture");
    for (name, message) in messages.into_iter().flatten() {
        match RpcMessage::from_message(&message) {
            Some(RpcMessage::Request { request, .. }) if request.content.method == T::METHOD => {
                decode_exactly::<T>(&name, &request.content.body);
            }
            Some(RpcMessage::Response {
                response: Some(response),
                ..
            }) => drop(decode_exactly::<T::Response>(&name, &response.body)),
            other => panic!("{name} is {other:?}"),
        }
    }
}

#[test]
fn each_message_has_the_variant_in_its_file_name() {
    let messages = read_messages("");
    assert_eq!(messages.len(), 87);
    for (name, message) in messages {
        let text = match &message {
            Message::Topic { topic, .. } if name.starts_with("Re") => {
                assert_eq!(*topic, Topic::RPC, "{name}");
                continue;
            }
            Message::Topic { topic, .. } => {
                assert!(name.starts_with(&format!("Topic-{}", topic.0)), "{name}");
                continue;
            }
            Message::Confirmer(Envelope::Direct(body)) => {
                let message: kumo_confirm::Message = decode_exactly(&name, body);
                format!("Confirmer({:?})", message.body)
            }
            _ => format!("{message:?}"),
        };
        let expected = name.trim_start_matches("Compact").replace('-', "(");
        assert!(text.starts_with(&expected), "{name} is {text}");
    }
}

#[test]
fn each_topic_keeps_its_body() {
    check_topic::<RpcMessage>();
    check_topic::<Comparison>();
    check_topic::<UncertifiedEnd>();
    check_topic::<GapMessage>();
    check_topic::<OperatorRequest>();
    check_topic::<RevocationMessage>();
    check_topic::<ProofMessage>();
    check_topic::<FleetMessage>();
}

#[test]
fn each_method_keeps_its_request_and_its_response() {
    check_method::<PingRequest>();
    check_method::<BranchRequest>();
    check_method::<RevocationRequest>();
    check_method::<OutcomeRequest>();
    check_method::<QuorumReportRequest>();
    check_method::<QuorumRouteRequest>();
    check_method::<TagRequest>();
    check_method::<AttestationRequest>();
    check_method::<LogRequest>();
}

/// Checks the `method` number of `T`, and that it has these bodies. Returns the request's debug text, and the response.
fn check_bodies<T: RpcRequest + std::fmt::Debug>(
    method: u16,
    request: &[&[u8]],
    response: &[&[u8]],
) -> (String, T::Response) {
    assert_eq!(T::METHOD.0, method);
    let request: T = decode_exactly("request", &request.concat());
    let response = decode_exactly("response", &response.concat());
    (format!("{request:?}"), response)
}

#[test]
fn each_message_of_release_0_4_0_keeps_its_bodies() {
    let (header, head) = (
        [&[1; 32][..], &[2; 16]].concat(),
        [&[3; 16][..], &[4]].concat(),
    );
    let response: [&[u8]; 6] = [&[1], &header, &head, &[5; 32], &[0x86; 64], &[9; 8]];
    let (_, ends) = check_bodies::<LogEndsRequest>(28, &[&[1], &[7; 32]], &response);
    let [(header, end)] = ends[..] else {
        panic!("expected one end in {ends:?}");
    };
    assert_eq!((header.writer.0, header.nonce), ([1; 32], [2; 16]));
    assert_eq!(
        (end.head.log.0, end.head.length, end.hash.0),
        ([3; 16], 4, [5; 32])
    );
    assert_eq!(end.signature.term, Some(kumo_log::TermId([9; 8])));

    let (notice, ()) = check_bodies::<ImportNotice>(29, &[&[1]], &[]);
    assert_eq!(notice, "ImportNotice(true)");
    assert_eq!(ImportNotice::TOPIC, Topic(9));

    let (request, is_shared) =
        check_bodies::<CheckpointRequest>(37, &[&[0xac, 2], &[8; 32]], &[&[1, 0]]);
    assert!(request.contains("index: 300,"), "{request}");
    assert_eq!(is_shared, Some(false));
}
