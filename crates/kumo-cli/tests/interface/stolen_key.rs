//! What a stolen writer key, and a key that is no member, can do to running nodes.

use std::path::Path;

use bytes::Bytes;
use kumo_log::{
    EntriesBuilder, EntryFields, EntryId, Hash, Head, LogId, LogWriter, Payload, batch::Batch,
    codec,
};
use kumo_node::Identity;
use kumo_replica::{PingRequest, RpcMessage};
use kumo_sync::replication::{MESSAGE_FORMAT_VERSION, Message, TopicMessage};
use kumo_transport::MAX_MESSAGE_BYTES;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use crate::mock_peer::MockPeer;
use crate::support::{TestNode, build_receive, wait_until};

const STOLEN_NAME: &str = "stolen";

pub fn generate_identity(hub: &TestNode) -> Identity {
    Identity::generate(serde_json::from_value(hub.identity["database_id"].clone()).unwrap())
}

/// A writer whose key the test holds.
struct StolenKey {
    identity: Identity,
    /// The checkpoint count from which the key is a writer.
    checkpoint_count: u64,
}

impl StolenKey {
    fn enrol(hub: &TestNode) -> Self {
        let identity = generate_identity(hub);
        let member =
            json!({"name": STOLEN_NAME, "public_key": identity.public_key(), "roles": ["writer"]});
        hub.post("/v1/members", &member).expect_ok();
        let checkpoint_count = read_status_count(hub, "checkpoint_count");
        Self {
            identity,
            checkpoint_count,
        }
    }

    fn open_log(&self, nonce: u64) -> LogWriter {
        LogWriter::new(
            self.identity.keypair.clone(),
            self.identity.database,
            u128::from(nonce).to_le_bytes(),
        )
    }

    /// Appends one operation to `log`, and returns the message that carries it.
    fn sign_operation(&self, log: &mut LogWriter, heads: &[Head], bytes: &[u8]) -> Bytes {
        let mut builder = EntriesBuilder::default();
        builder.push(&EntryFields {
            timestamp_ms: 0,
            checkpoint_count: self.checkpoint_count,
            heads,
            payload: Payload::Operation {
                bytes,
                writer_applied: true,
                request: None,
            },
        });
        let batch = Batch::encode(log.append(&builder.finish()));
        Message::Batch(batch.bytes().clone()).encode()
    }

    /// Appends a receipt of `item` to `log`, and has `node` handle it.
    fn deliver_receive(&self, log: &mut LogWriter, item: &str, node: &TestNode) {
        let json = build_receive(STOLEN_NAME, item, 1).to_string();
        let operation = kumo_ledger::parse_operation(json.as_bytes()).unwrap();
        let peer = MockPeer::connect(&self.identity, node);
        peer.send_message(self.sign_operation(log, &[], &operation));
        peer.send_invalid_message(Bytes::from_static(b"invalid"));
    }
}

fn read_status_count(node: &TestNode, name: &str) -> u64 {
    node.get("/v1/status").expect_ok()[name].as_u64().unwrap()
}

fn list_items(node: &TestNode, path: &str) -> Vec<Value> {
    serde_json::from_value(node.get_items(path)).unwrap()
}

fn list_stolen_entries(node: &TestNode) -> Vec<Value> {
    let mut entries = list_items(node, "/v1/history?view=confirmed");
    entries.retain(|entry| entry["writer"] == STOLEN_NAME);
    entries
}

fn sum_file_sizes(path: &Path) -> u64 {
    match std::fs::read_dir(path) {
        Ok(entries) => entries
            .flatten()
            .map(|entry| sum_file_sizes(&entry.path()))
            .sum(),
        Err(_) => path.metadata().map_or(0, |metadata| metadata.len()),
    }
}

#[test]
fn a_forked_log_is_closed_and_writes_that_depend_on_either_branch_stay() {
    let mut hub = TestNode::start_founder();
    let stolen = StolenKey::enrol(&hub);
    let mut devices = ["north", "south"].map(|name| (name, hub.start_member(name, &["writer"])));
    hub.kill();
    devices.iter_mut().for_each(|(_, device)| device.kill());

    // Each device runs alone, gets its own branch of one log, and writes on top of it.
    let mut branches = [stolen.open_log(0), stolen.open_log(0)];
    for ((name, device), branch) in devices.iter_mut().zip(&mut branches) {
        device.start(&["--site", name]);
        device.wait_until_ready();
        stolen.deliver_receive(branch, name, device);
        wait_until("the device shows its branch", || {
            list_items(device, "/v1/stock?site=stolen").len() == 1
        });
        device.write(build_receive(name, "rice", 1));
        device.kill();
    }
    hub.start(&["--site", "hub"]);
    for (name, device) in &mut devices {
        device.start(&["--site", name, "--peer", &hub.listen_address]);
    }
    wait_until("the fork proof and both writes are confirmed", || {
        let history = hub.get("/v1/history?view=confirmed").body["items"].take();
        let entries = || history.as_array().into_iter().flatten();
        entries().any(|entry| entry["kind"] == "fork_proof")
            && entries()
                .filter(|entry| entry["operation"]["item"] == "rice")
                .count()
                == 2
    });
    let confirmed_branch = list_stolen_entries(&hub);
    assert!(confirmed_branch.len() <= 1, "{confirmed_branch:?}");

    // Neither branch grows any more. An entry of another log is still ordered, as that of a removed writer.
    for branch in &mut branches {
        stolen.deliver_receive(branch, "extension", &hub);
    }
    stolen.deliver_receive(&mut stolen.open_log(1), "late", &hub);
    wait_until("the entry of the other log is confirmed", || {
        list_stolen_entries(&hub).len() > confirmed_branch.len()
    });
    for (name, device) in &devices {
        device.write_confirmed(&[build_receive(name, "rice", 1)]);
    }
    for (name, device) in &devices {
        device.wait_for_same_view(&hub);
        assert_eq!(
            device.get_items(&format!("/v1/stock?site={name}"))[0]["quantity"],
            2
        );
        assert_eq!(read_status_count(device, "staged_entry_count"), 0);
        let members = list_items(device, "/v1/members");
        assert!(
            members.iter().all(|member| member["name"] != STOLEN_NAME),
            "{members:?}"
        );
        let mut entries = list_stolen_entries(device);
        let late = entries.pop().unwrap();
        assert_eq!(
            (&late["operation"]["item"], &late["reason"]),
            (&json!("late"), &json!("writer_revoked"))
        );
        assert_eq!(entries, confirmed_branch);
    }
}

#[test]
fn staged_entries_beyond_the_quota_are_not_stored_and_honest_writes_confirm() {
    const ENTRY_BYTES: u64 = 512 << 10;
    const QUOTA_BYTES: u64 = 64 << 20;
    const QUOTA_ENTRY_COUNT: u64 = QUOTA_BYTES / ENTRY_BYTES;
    const SENT_ENTRY_COUNT: u64 = 4 * QUOTA_ENTRY_COUNT;
    const ENTRIES_PER_HONEST_WRITE: u64 = 64;
    let hub = TestNode::start_founder();
    let stolen = StolenKey::enrol(&hub);
    let device = hub.start_member("tablet", &["writer"]);
    let peer = MockPeer::connect(&stolen.identity, &hub);
    let missing_head = Head {
        log: LogId([9; 16]),
        length: 1,
    };
    let (mut random, mut operation) = (ChaCha8Rng::seed_from_u64(0), vec![0; ENTRY_BYTES as usize]);
    for index in 0..SENT_ENTRY_COUNT {
        // Each entry is incompressible and starts a log, so the quota alone can refuse it.
        random.fill_bytes(&mut operation);
        let mut log = stolen.open_log(index);
        peer.send_message(stolen.sign_operation(&mut log, &[missing_head], &operation));
        if index % ENTRIES_PER_HONEST_WRITE == 0 {
            device.write_confirmed(&[build_receive("north", "rice", 1)]);
        }
    }
    peer.send_invalid_message(Bytes::from_static(b"invalid"));

    assert_eq!(
        read_status_count(&hub, "staged_entry_count"),
        QUOTA_ENTRY_COUNT
    );
    // Until its segment is released, the write-ahead log has a spilled entry twice.
    let stored_bytes = sum_file_sizes(&hub.data_directory());
    assert!(
        stored_bytes < 5 * QUOTA_BYTES / 2,
        "stored_bytes is {stored_bytes}"
    );
    device.write_confirmed(&[build_receive("north", "rice", 1)]);
    device.wait_for_same_view(&hub);
    assert_eq!(read_status_count(&device, "staged_entry_count"), 0);
    assert_eq!(
        hub.get_items("/v1/stock")[0]["quantity"],
        SENT_ENTRY_COUNT / ENTRIES_PER_HONEST_WRITE + 1
    );
}

#[test]
fn a_replayed_response_with_a_long_return_path_is_not_forwarded() {
    let hub = TestNode::start_founder();
    let peer = MockPeer::connect(&StolenKey::enrol(&hub).identity, &hub);
    let is_reply = |message: &_| RpcMessage::from_message(message).is_some();
    peer.send_request(&PingRequest);
    let reply = peer.receive_message(is_reply);
    // One of the hub's first link ids is the peer's, so that reply comes back if it is forwarded.
    for (hop_count, link) in [1000, 1]
        .into_iter()
        .flat_map(|count| (0..4).map(move |link| (count, link)))
    {
        let mut replayed = RpcMessage::from_message(&reply).unwrap();
        if let RpcMessage::Response { link_ids, .. } = &mut replayed {
            *link_ids = vec![link; hop_count];
        }
        peer.send_message(replayed.to_message().encode());
    }
    assert_eq!(peer.receive_message(is_reply), reply);
}

/// A `Checkpoints` message with `change_count` changes, of 2 bytes each in the message and 64 in memory.
fn encode_checkpoint_with_changes(change_count: usize) -> Bytes {
    let (variant, item_count, effect_count) = (4_u8, 1_u8, 1_u8);
    let (zero, hash) = (0_u8, Hash::default());
    let checkpoint_start = (zero, hash, zero, zero, zero, hash, effect_count);
    let entry = EntryId {
        log: LogId::default(),
        index: 0,
    };
    let start = (
        MESSAGE_FORMAT_VERSION,
        variant,
        item_count,
        checkpoint_start,
        entry,
        change_count,
    );
    let (set_rules_version, remaining_fields) = ([2, 1], vec![0; 4]);
    [
        codec::encode(&start),
        set_rules_version.repeat(change_count),
        remaining_fields,
    ]
    .concat()
    .into()
}

#[test]
fn the_largest_message_of_a_non_member_is_refused_within_bounded_memory() {
    let decoded = Message::decode(&encode_checkpoint_with_changes(3));
    assert!(
        matches!(&decoded, Ok(Message::Checkpoints(items)) if items[0].checkpoint.effects[0].changes.len() == 3),
        "{decoded:?}"
    );
    let hub = TestNode::start_founder();
    let initial_bytes = read_status_count(&hub, "peak_rss_bytes");
    let message = encode_checkpoint_with_changes(MAX_MESSAGE_BYTES / 2 - 100);
    MockPeer::connect(&generate_identity(&hub), &hub).send_invalid_message(message);

    // The message, the decoder's budget of 8 MiB, and the copies that a growing list leaves behind.
    let growth_bytes = read_status_count(&hub, "peak_rss_bytes") - initial_bytes;
    println!("growth_bytes is {growth_bytes}");
    assert!(growth_bytes < 64 << 20, "growth_bytes is {growth_bytes}");
    hub.write_confirmed(&[build_receive("north", "rice", 1)]);
}

#[test]
fn a_value_with_a_reserved_member_name_is_listed_as_bytes() {
    const VALUE: &str = r#"[{"$serde_json::private::RawValue":1}]"#;
    let json = format!(r#"{{"type":"kv.put","key":"k","value":{VALUE}}}"#).replace('$', "#");
    let mut operation = kumo_ledger::parse_operation(json.as_bytes()).unwrap();
    *operation.iter_mut().rfind(|byte| **byte == b'#').unwrap() = b'$';
    let hub = TestNode::start_founder();
    let stolen = StolenKey::enrol(&hub);
    // The second entry follows the removal of its writer, and is a conflict.
    let mut log = stolen.open_log(0);
    for entry_count in 1..=2 {
        let peer = MockPeer::connect(&stolen.identity, &hub);
        peer.send_message(stolen.sign_operation(&mut log, &[], &operation));
        wait_until("the entry is confirmed", || {
            list_stolen_entries(&hub).len() == entry_count
        });
        if entry_count == 1 {
            hub.run_text(&["member", "remove", STOLEN_NAME], b"");
        }
    }
    let format_bytes = |bytes: &[u8]| json!({"type": "malformed", "bytes": hex::encode(bytes)});
    assert_eq!(
        hub.get_items("/v1/kv")[0]["value"],
        format_bytes(VALUE.as_bytes())
    );
    for path in ["/v1/conflicts", "/v1/history?writer=stolen"] {
        assert_eq!(
            hub.get_items(path)[0]["operation"],
            format_bytes(&operation)
        );
    }
    assert_eq!(list_items(&hub, "/v1/conflict-groups").len(), 1);
}
