//! Valid inputs from which each target starts.

use std::collections::BTreeMap;
use std::time::Duration;

use kumo_ledger::{parse_operation, parse_recorded_operation};
use kumo_log::batch::Batch;
use kumo_log::{
    DatabaseId, EntriesBuilder, EntryFields, ForkProof, Head, LogId, LogWriter, Payload, Run,
    codec, pack,
};
use kumo_replica::{BranchRequest, Destination, RpcMessage, RpcRequest, SignedRequest};
use kumo_replica::{Reply, Request};
use kumo_store::snapshot::{RowChunker, SnapshotStore};
use kumo_sync::budget::{
    Allowance, BudgetMessage, Demand, Grant, SiteAccount, SiteReport, SiteState, UplinkRequest,
    ViewDelay,
};
use kumo_sync::fleet::hub_report::{HubReport, MemberLag};
use kumo_sync::replication::{
    Envelope, Message, TopicMessage,
    admission::{AdmissionMessage, HandoverMessage},
};

use crate::compression::{generate_entry_streams, generate_row_actions, generate_row_streams};
use crate::disk::FIRST_AGED_SELECTOR;
use crate::encode_step;
use crate::http::HUB_QUERY_PREFIX;
use crate::ledger::{generate_ledger_steps, generate_period_steps};
use crate::network::{
    DEFAULT_CONFIRMER_COUNT, NODE_COUNT, Network, STOLEN_WRITER, create_genesis, get_keypair,
};
use crate::peers::{ACTION_COUNT, METHOD_COUNT, action};
use crate::recovery::{generate_choice_records, generate_lost_chain_bundles};

/// Operations of every type, which apply in this order.
pub(crate) const OPERATIONS: [&str; 19] = [
    r#"{"type":"stock.receive","site":"north","item":"rice","quantity":900,"note":"水","operator":"e\u0301"}"#,
    r#"{"type":"stock.reserve","reservation":"r","site":"north","item":"rice","quantity":9,"holder":"0"}"#,
    r#"{"type":"stock.issue","site":"north","item":"rice","lot":"","quantity":1,"reservation":"r"}"#,
    r#"{"type":"stock.move","from":"north","to":"south","item":"rice","quantity":2}"#,
    r#"{"type":"stock.adjust","site":"north","item":"rice","delta":-3}"#,
    r#"{"type":"stock.count","site":"north","item":"rice","counted":40}"#,
    r#"{"type":"stock.release","reservation":"r"}"#,
    r#"{"type":"task.create","task":"300c33b0-afb1-42a4-ae70-983c4dad33cb","site":"north","title":"Unload"}"#,
    r#"{"type":"task.claim","task":"300c33b0-afb1-42a4-ae70-983c4dad33cb"}"#,
    r#"{"type":"task.handoff","task":"300c33b0-afb1-42a4-ae70-983c4dad33cb","to":"0"}"#,
    r#"{"type":"task.release","task":"300c33b0-afb1-42a4-ae70-983c4dad33cb"}"#,
    r#"{"type":"task.complete","task":"t"}"#,
    r#"{"type":"handoff.offer","handoff":"h","from":"north","to":"south","item":"rice","quantity":5}"#,
    r#"{"type":"handoff.accept","handoff":"h","quantity":4}"#,
    r#"{"type":"kv.put","key":"k","value":{"a": [1.50e1, "\ud83d\ude00\\"], "b": null}}"#,
    r#"{"type":"kv.transact","conditions":[{"key":"k","equals":{"b":null,"a":[15,"😀\\"]}}],"mutations":[]}"#,
    r#"{"type":"kv.transact","conditions":[{"key":"j","absent":true}],"mutations":[{"key":"j","add":2}]}"#,
    r#"{"type":"batch","operations":[{"type":"kv.delete","key":"k"},{"type":"handoff.cancel","handoff":"h"}]}"#,
    r#"{"type":"conflict.resolve","id":"00000000000000000000000000000000:11"}"#,
];

/// Operations of the types and fields that rules version 5 added, which an admin applies after [`OPERATIONS`].
pub(crate) const LATER_OPERATIONS: [&str; 19] = [
    r#"{"type":"stock.receive","site":"north","item":"rice","lot":"A","quantity":90,"occurred_at":"1970-01-01T00:01:00Z","reason":"gift"}"#,
    r#"{"type":"lot.set","item":"rice","lot":"A","expires_on":"9999-12-30"}"#,
    r#"{"type":"stock.issue","site":"north","item":"rice","quantity":1,"first_expiring":true,"before_count":[]}"#,
    r#"{"type":"stock.issue","site":"south","item":"rice","quantity":50,"completed":true,"requests_recount":true}"#,
    r#"{"type":"shipment.dispatch","shipment":"s","from":"north","to":"south","lines":[{"item":"rice","quantity":5},{"item":"rice","lot":"A","quantity":2}],"waybill":"7"}"#,
    r#"{"type":"shipment.receive","shipment":"s","from":"north","to":"south","site":"south","lines":[{"item":"rice","expected":2,"quantity":1}],"before_count":["south"]}"#,
    r#"{"type":"handoff.accept","handoff":"e","from":"north","to":"south","item":"rice","quantity":1}"#,
    r#"{"type":"shipment.join","shipment":"s","receipt":"e"}"#,
    r#"{"type":"loss.acknowledge","site":"south","item":"rice","quantity":1}"#,
    r#"{"type":"lot.hold","hold":"h","item":"rice"}"#,
    r#"{"type":"lot.release","hold":"h"}"#,
    r#"{"type":"item.set","item":"rice","name":"Rice","unit":"kg","barcode":"1","protected":true}"#,
    r#"{"type":"site.set","site":"north","name":"North","escrow_owner":"1"}"#,
    r#"{"type":"member.set_sites","member":"1","sites":["north","south"]}"#,
    r#"{"type":"stock.issue","site":"north","item":"rice","quantity":1,"override_escrow":true}"#,
    r#"{"type":"stock.reconcile","period":0,"lines":[{"site":"north","item":"rice","delta":1,"counts":1,"flags":0,"needs_recount":false}]}"#,
    r#"{"type":"entry.amend","id":"00000000000000000000000000000000:3","item":"rice","quantity":3}"#,
    r#"{"type":"entry.reverse","id":"00000000000000000000000000000000:3"}"#,
    r#"{"type":"clock.verify"}"#,
];
/// Only a node writes these types.
const ESCROW_OPERATIONS: [&str; 11] = [
    r#"{"type":"escrow.transfer","site":"north","previous_owner":"2","owner":"1","previous_grant":0}"#,
    r#"{"type":"escrow.request","own_site":"north","sites":["south"],"claimed_grant":0}"#,
    r#"{"type":"escrow.acknowledge","item":"rice"}"#,
    r#"{"type":"escrow.loss","site":"north","member":"0","checkpoint_count":1}"#,
    r#"{"type":"escrow.recount","site":"north","item":"rice","cause":"removal"}"#,
    r#"{"type":"escrow.divide","site":"north","item":"rice","shares":[{"holder":"0","quantity":4},{"holder":"1","quantity":4}]}"#,
    r#"{"type":"escrow.demand","site":"north","item":"rice","quantity":6}"#,
    r#"{"type":"escrow.offer","site":"north","item":"rice","member":"0","demand":1,"deadline_ms":5000}"#,
    r#"{"type":"escrow.accept","site":"north","item":"rice","shares":[{"holder":"1","quantity":2}]}"#,
    r#"{"type":"escrow.grant","site":"north","item":"rice","shares":[{"holder":"0","quantity":2}]}"#,
    r#"{"type":"escrow.return","site":"north","item":"rice","holder":"0","quantity":1}"#,
];

/// The other types and fields that rules version 7 added.
const RULES_7_OPERATIONS: [&str; 6] = [
    r#"{"type":"order.create","site":"b","order":"o","from":"a","lines":[{"item":"rice","quantity":9}]}"#,
    r#"{"type":"order.approve","site":"b","order":"o","lines":[{"item":"rice","quantity":5}]}"#,
    r#"{"type":"shipment.dispatch","shipment":"p","from":"a","to":"b","lines":[{"item":"rice","quantity":2}],"order":"o"}"#,
    r#"{"type":"order.close","site":"b","order":"o"}"#,
    r#"{"type":"kv.patch","key":"k","patch":{"a":{"b":null,"c":[1,{}]}}}"#,
    r#"{"type":"shipment.receive","shipment":"h","from":"a","to":"b","site":"b","lines":[{"item":"rice","expected":5,"quantity":2,"sent":9}],"waybill":"7","closes":true}"#,
];

/// A report of chosen legacy rows: one with a value, and one without.
const LEGACY_REPORT: &[u8] = b"\x02\x02\x01a\x01\x01v\x01b\x00";

/// Returns the seeds of each target.
pub fn generate_seeds() -> BTreeMap<&'static str, Vec<Vec<u8>>> {
    let mut network = run_sample_network(DEFAULT_CONFIRMER_COUNT);
    let operations = OPERATIONS.map(|json| parse_operation(json.as_bytes()).unwrap());
    let all_json = [
        &OPERATIONS[..],
        &LATER_OPERATIONS,
        &ESCROW_OPERATIONS,
        &RULES_7_OPERATIONS,
    ]
    .concat();
    let parse = |json: &&str| parse_recorded_operation(json.as_bytes()).unwrap();
    let all_operations = Vec::from_iter(all_json.iter().map(parse));
    let runs = [1, 20, 120].map(|entry_count| sign_runs(&operations, entry_count));
    let packs = runs
        .each_ref()
        .map(|runs| pack::encode(&[runs[0].slice.clone()]).bytes.to_vec());
    // One message of each type and size.
    let messages =
        (network.sent_messages.iter()).map(|bytes| ((bytes[1], bytes.len() / 16), bytes.to_vec()));
    let mut messages: Vec<_> = messages.collect::<BTreeMap<_, _>>().into_values().collect();
    messages.extend(read_fixture_messages());
    // The sample network has no backlog.
    let admission_messages = [
        AdmissionMessage::UploadPaused(true),
        AdmissionMessage::Backlog(u64::MAX),
        AdmissionMessage::ViewLag(kumo_sync::replication::admission::LagReport {
            confirmed_length: u64::MAX,
            lag_count: u64::MAX,
        }),
        AdmissionMessage::ViewBehind(vec![kumo_log::PublicKey([0; 32])]),
    ];
    messages.extend(admission_messages.map(|message| message.to_message().encode().to_vec()));
    let heads = vec![kumo_log::Head {
        log: kumo_log::LogId([7; 16]),
        length: u64::MAX,
    }];
    let report = kumo_sync::replication::UploadReport(heads.clone());
    messages.push(report.to_message().encode().to_vec());
    let handover_messages = [
        HandoverMessage::Promised(heads.clone()),
        HandoverMessage::Skip(heads),
    ];
    messages.extend(handover_messages.map(|message| message.to_message().encode().to_vec()));
    messages.push(build_hub_report().to_message().encode().to_vec());
    messages.extend(list_budget_messages().map(|message| message.to_message().encode().to_vec()));
    let edits = || (0..48).map(|index| encode_step(index, &[index / 2, index * 5, 0, 1]));
    let list_selectors = || (0..48).chain(FIRST_AGED_SELECTOR..FIRST_AGED_SELECTOR + 48);
    let frames = [
        &[5, 0, 3, 4, 2, 0, 1, 2][..],
        &[2, 2, 9],
        &[3, 1, 3, 2, 3, 4],
    ]
    .concat();
    let bundle = include_bytes!("../../crates/kumo-cli/tests/fixtures/format-1/tablet.bundle");
    let segment = [&[1][..], &[7; 16], &[2, 0, 0], &[1, b'k', 0, 1, 1, 2, b'v']].concat();
    BTreeMap::from([
        // The records follow the magic, the version and the database id.
        ("bundle_encryption", kumo_node::build_encryption_seeds()),
        ("bundle_framing", vec![bundle[8 + 1 + 32..].to_vec()]),
        (
            "invitation",
            (3..6).map(|length| vec![0; 32 * length]).collect(),
        ),
        ("page", vec![b"\x00\x02\x01abv\x01\x01\x00c".to_vec()]),
        ("segment", vec![segment]),
        ("bulletins", crate::bulletins::generate_bulletin_steps()),
        (
            "change_stream",
            crate::changes::generate_change_streams(&operations),
        ),
        ("csv", generate_tables()),
        ("entry_stream", generate_entry_streams(&runs[1])),
        (
            "steps",
            Vec::from_iter((0..4).map(|mode| {
                [1, mode, 0, 0, 0]
                    .into_iter()
                    .chain((0..96_u8).map(|index| index.wrapping_mul(67)))
                    .collect()
            })),
        ),
        ("row_assembly", generate_row_actions()),
        ("row_stream", generate_row_streams(&operations)),
        ("http", generate_requests()),
        (
            "entry",
            runs[1][0]
                .slice
                .entries
                .iter_bytes()
                .map(<[u8]>::to_vec)
                .collect(),
        ),
        (
            "pack",
            packs
                .iter()
                .flat_map(|bytes| [bytes.clone(), decompress_pack(bytes)])
                .collect(),
        ),
        (
            "batch",
            runs.iter()
                .map(|runs| Batch::encode(runs.clone()).bytes().to_vec())
                .collect(),
        ),
        (
            "ledger_json",
            (all_json.iter().map(|json| Vec::from(*json)))
                .chain([all_json.join("\n").into()])
                .collect(),
        ),
        (
            "ledger_operations",
            [
                generate_ledger_steps(&operations),
                generate_period_steps(&all_operations),
            ]
            .concat(),
        ),
        ("aged_replica", generate_scripts(&all_operations, &messages)),
        (
            "merged_checkpoints",
            vec![vec![], vec![0, 0, 1], vec![9, 0, 0x80]],
        ),
        ("requests", generate_request_steps(&messages)),
        ("records", generate_records(&network, &messages)),
        ("replica", generate_scripts(&operations, &messages)),
        (
            "bundle",
            vec![
                export_bundle(&mut network, false),
                export_bundle(&mut network, true),
                encode_step(0, &sign_legacy_page(&network)),
            ],
        ),
        ("choice_record", generate_choice_records()),
        ("recovery_bundle", generate_lost_chain_bundles()),
        (
            "storage",
            (list_selectors().zip(edits().cycle()))
                .map(|(selector, edit)| [vec![selector], edit].concat())
                .collect(),
        ),
        (
            "storage_frames",
            list_selectors()
                .map(|index| {
                    [vec![index], encode_step(index / 3, &[index, 1, 0, 0x80, 0])].concat()
                })
                .collect(),
        ),
        ("view_store", edits().collect()),
        ("snapshot_chunk", generate_chunks(&operations)),
        ("transport", generate_transport_steps(&frames)),
    ])
}

/// Returns a message of each kind that has a fixture. The sample network sends only some of them.
fn read_fixture_messages() -> Vec<Vec<u8>> {
    let crates = std::path::Path::new(env!("CARGO_MANIFEST_DIR")).join("../crates");
    let entries = [
        "kumo-cli/tests/fixtures/messages",
        "kumo-replica/tests/fixtures/protocol-3",
    ]
    .into_iter()
    .flat_map(|directory| std::fs::read_dir(crates.join(directory)).unwrap());
    let mut paths: Vec<_> = entries.map(|entry| entry.unwrap().path()).collect();
    paths.sort();
    Vec::from_iter(paths.iter().map(|path| std::fs::read(path).unwrap()))
}

/// Returns nodes with history, a snapshot, and an anchored tail that is not confirmed.
pub(crate) fn run_sample_network(confirmer_count: usize) -> Network {
    let mut network = Network::start(confirmer_count);
    for is_partitioned in [false, true] {
        network.set_partitioned(is_partitioned);
        write_operations(&mut network, &OPERATIONS);
    }
    network
}

/// Lets the nodes take turns to save `operations`, each in a checkpoint of its own if there is a quorum.
pub(crate) fn write_operations(network: &mut Network, operations: &[&str]) {
    for (index, json) in operations.iter().enumerate() {
        network.write_operation(index % NODE_COUNT, json).unwrap();
        network.run_for(Duration::from_millis(400));
    }
}

/// For each request among `messages`, and for an empty body of each method, sends it in each way.
fn generate_request_steps(messages: &[Vec<u8>]) -> Vec<Vec<u8>> {
    let mut requests = Vec::from_iter((0..METHOD_COUNT).map(|method| (method, Default::default())));
    for message in messages.iter().flat_map(|bytes| Message::decode(bytes)) {
        if let Some(RpcMessage::Request { request, .. }) = RpcMessage::from_message(&message) {
            requests.push((request.content.method.0 as u8, request.content.body));
        }
    }
    Vec::from_iter(requests.iter().map(|(method, body)| {
        let opcodes = (0..2 * NODE_COUNT as u8).map(|selector| method + METHOD_COUNT * selector);
        Vec::from_iter(opcodes.flat_map(|opcode| encode_step(opcode, body)))
    }))
}

fn sign_runs(operations: &[Vec<u8>], entry_count: usize) -> Vec<Run> {
    let mut builder = EntriesBuilder::default();
    for (index, bytes) in (0..).zip(operations.iter().cycle().take(entry_count)) {
        let head = Head {
            log: LogId([index as u8 % 3; 16]),
            length: index,
        };
        builder.push(&EntryFields {
            timestamp_ms: (index * index * 9) as i64,
            checkpoint_count: index / 50,
            heads: &[head][..usize::from(index % 4 == 1)],
            payload: Payload::from_parts(if index % 7 == 6 { 3 } else { 0 }, bytes).unwrap(),
        });
    }
    LogWriter::new(get_keypair(0).clone(), DatabaseId::default(), [0; 16]).append(&builder.finish())
}

fn decompress_pack(bytes: &[u8]) -> Vec<u8> {
    let (input, mut content) = (&mut &bytes[1..], Vec::new());
    while let Ok(header) = codec::read_varint(input) {
        if header % 2 == 0 {
            content.extend(codec::read_bytes(input, header / 2).unwrap());
        } else {
            let length = codec::read_varint(input).unwrap();
            content.extend(zstd::decode_all(codec::read_bytes(input, length).unwrap()).unwrap());
        }
    }
    content
}

fn generate_records(network: &Network, messages: &[Vec<u8>]) -> Vec<Vec<u8>> {
    let storage = network.nodes[&0].replica.storage();
    let snapshot = SnapshotStore::new(storage.file_system().clone()).read_committed();
    let mut records = vec![
        codec::encode(&(3_u8, storage.chain().unwrap())),
        codec::encode(&(4_u8, create_genesis(DEFAULT_CONFIRMER_COUNT))),
        codec::encode(&(5_u8, snapshot.unwrap().unwrap())),
    ];
    records.extend(
        storage
            .iter_records(&[])
            .map(|(_, value)| [&[2], &value[..]].concat()),
    );
    for bytes in messages {
        records.push([&[0], &bytes[..]].concat());
        if let Ok(Message::Confirmer(Envelope::Direct(body))) = Message::decode(bytes) {
            records.push([&[1], &body[..]].concat());
        }
    }
    records
}

fn generate_scripts(operations: &[Vec<u8>], messages: &[Vec<u8>]) -> Vec<Vec<u8>> {
    let step =
        |action, node: u8, payload: &[u8]| encode_step(action + ACTION_COUNT * node, payload);
    let mut scripts = Vec::new();
    for (index, bytes) in (0..=u8::MAX).cycle().zip(messages) {
        let actions = [action::WRITER_MESSAGE, action::UNKNOWN_PEER_MESSAGE];
        scripts.push(
            actions
                .map(|action| step(action, index % 3, bytes))
                .concat(),
        );
    }
    for (index, bytes) in (0..).zip(operations) {
        let entry = |writer| {
            [
                &[writer, index % 6, index, index % 3, 1, index, 1],
                &bytes[..],
            ]
            .concat()
        };
        let steps = [
            step(action::PARTITION, index % 2, &[]),
            step(action::SIGNED_ENTRY, 2, &[index % 4, 0, 0, 0, 0, 7]),
            step(action::SIGNED_ENTRY, 1, &entry(1)),
            step(action::HONEST_WRITE, 2, &[index]),
            step(action::WAIT, 0, &[200]),
            step(action::SIGNED_ENTRY, 0, &entry(index)),
            step(action::EDITED_MESSAGE, index % 3, &[index, 2, 0, 0x80]),
            step(action::RESTART, index % 3, &[]),
        ];
        scripts.push(steps.concat());
    }
    // The queried branch is the confirmed one only if its entry has the body 7.
    for (node, body) in [(0, 7), (0, 8), (2, 8)] {
        let steps = [
            step(action::SIGNED_ENTRY, 0, &[0, 0, 0, 0, 0, body]),
            step(action::WAIT, 0, &[200]),
            step(action::WRITER_MESSAGE, node, &encode_branch_query()),
        ];
        scripts.push(steps.concat());
    }
    scripts
}

fn encode_legacy_page() -> Vec<u8> {
    let hash = kumo_view::AdditiveHash::from_row(&[], LEGACY_REPORT);
    codec::encode(&(
        LogId::default(),
        1_u64,
        u64::MAX,
        hash,
        0_u64,
        LEGACY_REPORT,
    ))
}

/// Returns the bundle record in which a confirmer reports [`LEGACY_REPORT`].
pub(crate) fn sign_legacy_page(network: &Network) -> bytes::Bytes {
    let (keypair, page) = (get_keypair(0), encode_legacy_page());
    let signature = keypair.sign(kumo_log::Domain::LegacyRows, &network.database, &page);
    let signed = codec::encode(&(1_u64, keypair.public_key(), page, signature));
    let batch = [&b"\x01\x00legacy\x01"[..], &signed].concat();
    assert!(kumo_replica::is_legacy_page(&batch));
    Message::Batch(batch.into()).encode()
}

/// Returns a query about a branch of the log that the `replica` target's first writer signs.
fn encode_branch_query() -> bytes::Bytes {
    let database = create_genesis(DEFAULT_CONFIRMER_COUNT).compute_id();
    let mut builder = EntriesBuilder::default();
    builder.push(&EntryFields {
        timestamp_ms: 0,
        checkpoint_count: 0,
        heads: &[],
        payload: Payload::from_parts(0, &[7]).unwrap(),
    });
    let mut writer = LogWriter::new(get_keypair(STOLEN_WRITER).clone(), database, [0; 16]);
    let run = &writer.append(&builder.finish())[0];
    let proof = ForkProof {
        header: run.header,
        losing_branch: run.signed_head(),
    };
    let call = BranchRequest {
        proof,
        is_known_fork: false,
    }
    .to_call(Destination::NearestConfirmer);
    let request = SignedRequest::sign(get_keypair(STOLEN_WRITER), &database, [0; 16], &call);
    request.into_message().encode()
}

pub(crate) fn export_bundle(network: &mut Network, starts_at_view: bool) -> Vec<u8> {
    let request = Request::ExportRecords {
        cursor: None,
        first_checkpoint: None,
        starts_at_view,
    };
    let Some(Ok(Reply::Records { records, .. })) = network.send_request(0, request) else {
        panic!("the sample network exports no bundle");
    };
    records
        .iter()
        .flat_map(|record| encode_step(0, record))
        .collect()
}

fn generate_chunks(operations: &[Vec<u8>]) -> Vec<Vec<u8>> {
    let mut chunker = RowChunker::default();
    for (index, value) in operations.iter().enumerate() {
        let _ = chunker.push_row(
            format!("s{index:03}").as_bytes(),
            &value[..value.len().min(index)],
        );
    }
    let compressed = chunker.finish_chunk().unwrap().compress().to_vec();
    let columns = (1..16).map(|count| {
        (0..count)
            .flat_map(|_| encode_step(0, &[0, 1, 1, 9]))
            .collect()
    });
    columns.chain([compressed]).collect()
}

fn generate_transport_steps(frames: &[u8]) -> Vec<Vec<u8>> {
    use kumo_sync::topology::{Action, LinkId, MemberSet, SiteId, Topology};

    let keys = [0, 1, 3].map(|member| get_keypair(member).public_key());
    let members = MemberSet {
        is_recovering_alone: false,
        needs_history: false,
        is_bootstrapping: false,
        is_disk_full: false,
        members: keys.into(),
        confirmers: [keys[0], keys[1]].into(),
    };
    let mut topology = Topology::new(keys[0], SiteId::from_name("hub"), members);
    topology.handle_connected(Duration::ZERO, LinkId(0), keys[2], None);
    let statuses = std::iter::from_fn(|| topology.poll_action(Duration::ZERO)).filter_map(
        |action| match action {
            Action::SendStatus(_, status) => Some(encode_step(3, &codec::encode(&status))),
            _ => None,
        },
    );
    let gossip = [&[1, 1][..], &keys[0].0, &[1; 100]].concat();
    let quic_parameters = [0xc0, 0, 0, 0, 0xff, 0x04, 0xde, 0x1b, 2, 0x43, 0xe8];
    assert_eq!(
        kumo_transport::fuzzing::read_min_ack_delays(&quic_parameters),
        [Some(1000); 2]
    );
    let others = [
        (0, frames),
        (1, b"hub=127.0.0.1:7400\n[::1]:7 # comment"),
        (2, &gossip),
        (9, &quic_parameters),
    ];
    statuses
        .chain(others.map(|(opcode, payload)| encode_step(opcode, payload)))
        .collect()
}

fn generate_tables() -> Vec<Vec<u8>> {
    let key = get_keypair(1).public_key();
    let tables = [
        "site,item,quantity,lot,note\nnorth,thé,\"1,200.00\",A,\"a\nb\"\nsouth,'=salt,1.20E+02,,\n",
        "\u{feff}Stock;;\r\n;;\r\nITEM;Site; Quantity \r\nrice;north;1.200,0\r\n",
        "site\titem\tquantity\rnorth\te\u{301}\t１ ２００\r",
        &format!("name|public key|roles\ntablet|{key}|writer+admin\n"),
    ];
    let prefix_selector = |selector| tables.map(|table| [&[selector], table.as_bytes()].concat());
    [0, 0x41, 0x83]
        .into_iter()
        .flat_map(prefix_selector)
        .collect()
}

fn generate_requests() -> Vec<Vec<u8>> {
    let key = get_keypair(1).public_key();
    let member = format!(r#"{{"name":"tablet","public_key":"{key}","roles":["writer"]}}"#);
    let ndjson = "content-type: application/x-ndjson\nidempotency-key: k";
    let mut requests = vec![
        format!(
            "POST /v1/operations?precheck=false\n{ndjson}\n\n{}",
            OPERATIONS.join("\r\n")
        ),
        format!("POST /v1/members\n\n{member}"),
        format!("POST /v1/members\n\n[{member}]"),
        "DELETE /v1/members/tablet".into(),
        "POST /v1/invitations\n\n{\"name\":\"a\",\"roles\":[\"reader\"],\"lifetime_seconds\":9}"
            .into(),
        "PUT /v1/clock\n\n{\"offset_seconds\":-1.5e3}".into(),
        "POST /v1/confirmer/trust-disk".into(),
        "PUT /v1/periods\n\n{\"period_entries\":1024}".into(),
        format!("POST /v1/idempotency-keys\n\n{}", OPERATIONS[0]),
        "POST /v1/shipment-codes".into(),
        "POST /v1/drafts/amendment\n\n{\"id\":\"$LOG:1\",\"quantity\":2}".into(),
        "POST /v1/drafts/dispatch?site=north\n\nitem,lot,quantity\nrice,,1".into(),
        "POST /v1/drafts/import/items\n\nitem,name,unit\nrice,Rice,kg".into(),
        "POST /v1/drafts/receipt\n\ns".into(),
        "POST /v1/drafts/closure\n\ns".into(),
        "POST /v1/drafts/pick-list?site=b&order=o\n\n".into(),
        "POST /v1/bundle\n\nbundle".into(),
        "GET /v1/events\nlast-event-id: 1-2-3-4\norigin: http://a\nhost: a".into(),
    ];
    let write = |json| format!("POST /v1/operations?wait=confirmed&timeout_ms=9\n\n{json}");
    requests.extend(OPERATIONS.map(write));
    requests.extend(LATER_OPERATIONS.map(write));
    requests.extend(RULES_7_OPERATIONS.map(write));
    let paths = [
        "operations/$LOG:1?wait=confirmed&timeout_ms=1",
        "conflicts/$LOG:1/competitors?limit=2",
        "conflicts?writer=hub&site=north&after=00",
        "stock?site=north&item=rice&after=6e&view=confirmed",
        "stock-card?site=north&item=rice&after=1",
        "tasks?site=north&owner=hub",
        "kv?prefix=k&min_confirmed_length=1",
        "kv/a%2Fb/c",
        "history?from=1&limit=5&after=3",
        "history?writer=hub&limit=2&after=1",
        "fleet?site=north&connected=true&search=h&after=68",
        "checkpoints?from=0&after=0",
        "events?after=1",
        "bundle?from_checkpoint=1",
        "reports/period?site=north&from=1970-01-01T00:00:00Z&to=2100-01-01T00:00:00Z",
        "reports/site?site=north&from=1970-01-01T00:00:00Z&to=2100-01-01T00:00:00Z&csv=true",
        "reports/recall?item=rice&lot=A",
        "stocktake-sheet?site=north",
        "waybill?shipment=s",
    ];
    let lists = "sites reservations handoffs losses digest members status items lots holds shipments movements periods".split(' ');
    requests.extend(
        paths
            .into_iter()
            .chain(lists)
            .map(|path| format!("GET /v1/{path}")),
    );
    requests.extend(generate_hub_queries().map(|query| format!("{HUB_QUERY_PREFIX}{query}")));
    requests.into_iter().map(Vec::from).collect()
}

/// Returns a search of each kind.
pub(crate) fn generate_hub_queries() -> impl Iterator<Item = String> {
    let searches = [
        r#""Card":{"site":"north","item":"rice","skipped_count":1,"limit":2}"#,
        r#""Period":{"times_ms":{"start":0,"end":9},"keys":{"start":[115],"end":[116]},"limit":2,"has_tail":true}"#,
        r#""Writer":{"keys":[],"start":0,"limit":2,"is_descending":false}"#,
        r#""Writer":{"keys":[],"start":9,"limit":2,"is_descending":true}"#,
        r#""Unmarked":{"site":"north","start":0,"limit":2}"#,
    ];
    searches.map(|search| format!("{{{search}}}")).into_iter()
}

/// No member of the sample network lags.
fn build_hub_report() -> HubReport {
    HubReport {
        can_vote: true,
        problem_count: u32::MAX,
        backup_time_ms: Some(i64::MIN),
        lags: vec![MemberLag {
            key_prefix: [1; 8],
            seconds: u32::MAX,
            has_budget: true,
        }],
    }
}

/// The sample network has no budget.
fn list_budget_messages() -> [BudgetMessage; 4] {
    let (key, mut account) = (kumo_log::PublicKey([1; 32]), SiteAccount::default());
    account.record_own_usage((key, 20_000), Some(5_000_000), 1_000);
    let allowance = Some(Allowance {
        bytes_per_day: 5_000_000,
        granted_count: 1,
        expired_count: 0,
        balance_bytes: Some(u64::MAX),
        is_full: false,
    });
    let (demand, delay) = (Demand::Upload, Some(ViewDelay::default()));
    [
        BudgetMessage::Request(UplinkRequest { demand, allowance }),
        BudgetMessage::Grant(Grant {
            checkpoint_count: 2,
            present_age_ms: Some(u64::MAX),
            granted_age_ms: None,
            required_bytes: Some(u64::MAX),
        }),
        BudgetMessage::Site(SiteState { account, delay }),
        BudgetMessage::Reports(vec![(key, SiteReport::default())]),
    ]
}
