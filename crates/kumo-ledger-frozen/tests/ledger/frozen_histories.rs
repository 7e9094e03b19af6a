//! A short history for each difference between rules versions 3 and 4. [`frozen`](super::frozen) pins their results.

use kumo_ledger_frozen::parse_operation;
use serde_json::{Value, json};

use self::Step::*;
use crate::device::{Device, WriteOptions};

/// Every write skips the precheck.
pub enum Step {
    HubWrite(Value),
    HubWriteBytes(Vec<u8>),
    TabletWrite(Value),
    /// The tablet pulls the hub's entries.
    Download,
    /// The hub appends the tablet's entries to its order.
    Upload,
    /// Raises the rules to version 4.
    Raise,
    /// The hub corrects the group of each conflict.
    CorrectConflicts,
    /// The hub and the tablet each resolve the conflicts that they list.
    ResolveConflicts,
}

/// Runs `steps` after a receipt of 100 at `north`, and returns the hub.
pub fn run_steps(first_version: u32, steps: &[Step]) -> Device {
    let options = WriteOptions {
        skips_precheck: true,
        idempotency_key: None,
    };
    let mut hub = Device::new("hub", first_version);
    hub.write(build_stock("receive", "north", "quantity", 100));
    let mut tablet = hub.create_peer("tablet", 1);
    for step in steps {
        match step {
            HubWrite(operation) => _ = hub.write_with_options(operation, options).unwrap(),
            HubWriteBytes(bytes) => _ = hub.write_bytes(bytes, options).unwrap(),
            TabletWrite(operation) => _ = tablet.write_with_options(operation, options).unwrap(),
            Download => tablet.pull_entries(&hub),
            Upload => hub.pull_entries(&tablet),
            Raise => hub.confirm_change(4, None),
            CorrectConflicts => {
                for conflict in hub.list_conflicts() {
                    hub.correct_group(&conflict.id);
                }
            }
            ResolveConflicts => {
                for device in [&mut hub, &mut tablet] {
                    for conflict in device.list_conflicts() {
                        device.write(json!({"type": "conflict.resolve", "id": conflict.id}));
                    }
                }
            }
        }
        hub.confirm_order();
    }
    hub
}

fn build_stock(verb: &str, site: &str, field: &str, amount: u64) -> Value {
    json!({"type": format!("stock.{verb}"), "site": site, "item": "rice", field: amount})
}

fn build_transfer(verb: &str, to: &str, quantity: u64) -> Value {
    json!({"type": format!("handoff.{verb}"), "handoff": "h", "from": "north", "to": to, "item": "rice", "quantity": quantity})
}

/// Lists each history's name, first rules version and steps.
#[rustfmt::skip]
pub fn list_histories() -> Vec<(&'static str, u32, Vec<Step>)> {
    let build_offer = |quantity| build_transfer("offer", "south", quantity);
    let build_content_acceptance = |quantity| build_transfer("accept", "south", quantity);
    let build_acceptance = |quantity: u64| json!({"type": "handoff.accept", "handoff": "h", "quantity": quantity});
    let build_cancellation = || json!({"type": "handoff.cancel", "handoff": "h"});
    let build_count = |site, counted| build_stock("count", site, "counted", counted);
    let build_stale_count = || json!({"type": "stock.count", "site": "north", "item": "rice", "counted": 70, "observed_quantity": 100});
    let build_reserved = |verb: &str, quantity: u64| json!({"type": format!("stock.{verb}"), "site": "north", "item": "rice", "quantity": quantity, "reservation": "r"});
    let build_task = || json!({"type": "task.create", "task": "t", "site": "north", "title": ""});
    // The batch is a conflict if the hub creates the task too.
    let add_task = |operation: Value| json!({"type": "batch", "operations": [build_task(), operation]});
    let state_prefix = [&[0x4e, 25, 0, 0, 0, 1, 1][..], &[7; 16], &[0; 4]].concat();
    let legacy_acceptance = b"\x0e\0\x44\x01W\x3c\0\x40\x04camp\x41\x04rice\x30\x01".to_vec();
    vec![
        ("refused issue and count below the reservations", 4, vec![
            HubWrite(build_reserved("reserve", 80)), Download,
            TabletWrite(build_stock("issue", "north", "quantity", 50)), TabletWrite(build_count("north", 0)), Upload,
            HubWrite(build_reserved("issue", 10)), HubWrite(build_count("north", 0)), HubWrite(build_reserved("issue", 10)),
        ]),
        ("count of a corrected balance", 4, vec![
            HubWrite(build_stale_count()), HubWrite(build_stale_count()),
            HubWrite(build_stock("receive", "north", "quantity", 20)), HubWrite(build_stale_count()),
        ]),
        ("refused steps of several routes", 4, vec![
            HubWrite(build_transfer("offer", "east", 140)), HubWrite(build_offer(140)), HubWrite(build_acceptance(140)),
            HubWrite(build_transfer("offer", "west", 5)), HubWrite(build_cancellation()),
            HubWrite(build_offer(5)), HubWrite(build_cancellation()), HubWrite(build_offer(5)),
        ]),
        ("more routes than a name keeps", 4, [HubWrite(build_acceptance(1))].into_iter().chain((0..35).flat_map(|index| {
            [HubWrite(build_transfer("offer", &index.to_string(), 1)), HubWrite(build_cancellation())]
        })).collect()),
        ("early receipt after a count", 4, vec![
            HubWrite(build_count("south", 10)), HubWrite(build_content_acceptance(10)), TabletWrite(build_acceptance(10)), Upload,
        ]),
        ("late offer from a counted source", 4, vec![
            HubWrite(build_content_acceptance(10)), HubWrite(build_count("north", 90)), HubWrite(build_offer(10)),
        ]),
        ("corrected offer with a copied delivery", 4, vec![
            HubWrite(build_offer(100)), HubWrite(build_cancellation()), Download,
            TabletWrite(add_task(build_offer(30))), HubWrite(add_task(build_content_acceptance(30))), Upload, CorrectConflicts,
        ]),
        ("resolved offer with a copied delivery", 4, vec![
            HubWrite(build_offer(100)), HubWrite(build_cancellation()), Download,
            TabletWrite(add_task(build_offer(30))), HubWrite(add_task(build_content_acceptance(30))), Upload, ResolveConflicts,
        ]),
        ("second acceptance of a waybill in doubt", 4, vec![
            HubWrite(build_acceptance(10)), HubWrite(build_offer(10)), Download,
            TabletWrite(build_acceptance(10)), HubWrite(build_acceptance(10)), Upload,
            HubWrite(build_count("north", 90)), HubWrite(build_count("south", 10)), CorrectConflicts,
        ]),
        ("second cancellation of a waybill in doubt", 4, vec![
            HubWrite(build_acceptance(10)), HubWrite(build_offer(10)), Download,
            TabletWrite(build_cancellation()), HubWrite(build_cancellation()), Upload,
            HubWrite(build_count("north", 100)), HubWrite(build_count("south", 0)), CorrectConflicts,
        ]),
        ("trip after both counts of a waybill in doubt", 4, vec![
            HubWrite(build_offer(10)), HubWrite(build_cancellation()), HubWrite(build_content_acceptance(10)),
            HubWrite(build_count("north", 90)), HubWrite(build_count("south", 10)), HubWrite(build_offer(10)), HubWrite(build_acceptance(10)),
        ]),
        ("client bytes with recorded fields", 4, vec![
            HubWriteBytes([state_prefix.clone(), legacy_acceptance.clone()].concat()),
            HubWriteBytes([state_prefix, parse_operation(build_task().to_string().as_bytes()).unwrap()].concat()),
            HubWriteBytes(legacy_acceptance),
        ]),
        ("refused acceptance after a cancellation of version 1", 1, vec![
            HubWrite(build_offer(10)), HubWrite(build_cancellation()), Raise,
            HubWrite(build_offer(10)), HubWrite(build_acceptance(10)), HubWrite(build_content_acceptance(10)),
        ]),
        ("refused acceptance after a cancellation of version 2", 2, vec![
            HubWrite(build_offer(10)), HubWrite(build_cancellation()), Raise, HubWrite(build_count("north", 100)),
            HubWrite(build_offer(10)), HubWrite(build_acceptance(10)), HubWrite(build_content_acceptance(10)),
        ]),
        ("refused acceptance with a legacy route and a newer one", 2, vec![
            HubWrite(build_offer(10)), HubWrite(build_cancellation()), Raise,
            HubWrite(build_transfer("offer", "east", 5)), HubWrite(build_cancellation()), HubWrite(build_acceptance(10)),
        ]),
        ("end of a legacy handoff after a count", 2, vec![
            HubWrite(build_offer(10)), Raise, HubWrite(build_count("south", 10)), HubWrite(build_acceptance(10)),
        ]),
        ("legacy acceptance with several routes", 1, vec![
            HubWrite(build_offer(10)), Download, TabletWrite(build_acceptance(10)), HubWrite(build_cancellation()),
            HubWrite(build_transfer("offer", "east", 5)), HubWrite(build_cancellation()), Upload, Raise, CorrectConflicts,
        ]),
        ("legacy acceptance after the next offer", 2, vec![
            HubWrite(build_offer(10)), Download, TabletWrite(build_acceptance(10)), HubWrite(build_acceptance(10)),
            Raise, HubWrite(build_offer(20)), Upload, CorrectConflicts,
        ]),
        ("legacy acceptance before the next offer", 2, vec![
            HubWrite(build_offer(10)), Download, TabletWrite(build_acceptance(10)), HubWrite(build_acceptance(10)),
            Raise, Upload, HubWrite(build_offer(20)), ResolveConflicts,
        ]),
        ("legacy acceptance that was rejected before the raise", 2, vec![
            HubWrite(build_offer(10)), Download, TabletWrite(build_acceptance(10)), HubWrite(build_acceptance(10)),
            Upload, Raise, HubWrite(build_transfer("offer", "east", 20)), ResolveConflicts,
        ]),
        ("unchecked legacy operations on later instances", 1, vec![
            TabletWrite(json!({"type": "task.claim", "task": "t"})), TabletWrite(build_acceptance(10)),
            Raise, HubWrite(add_task(build_offer(10))), Upload,
        ]),
        ("second legacy resolution", 1, vec![
            HubWrite(build_task()), TabletWrite(build_task()), Upload, Download, Raise, ResolveConflicts, Upload,
        ]),
    ]
}
