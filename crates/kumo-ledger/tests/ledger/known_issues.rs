//! Bugs of the newest rules version that nodes use. Each test is expected to fail.

use kumo_ledger::Ledger;
use kumo_view::Application;
use serde_json::{Value, json};

use crate::device::Device;
use crate::instances::build_acceptance;
use crate::stock::{build_count, build_issue, build_offer, build_receipt};

/// Merges a tablet's `operation` after the hub's under version 1, raises the version, and corrects it.
fn check_upgraded_correction(
    hub_operations: &[Value],
    operation: Value,
    count: Option<u64>,
    expected: u64,
) {
    let mut hub = Device::new("hub", 1);
    hub.write(build_receipt(70));
    hub.write(build_offer(30));
    let mut tablet = hub.create_peer("tablet", 1);
    let id = tablet.write(operation);
    for operation in hub_operations {
        hub.write(operation);
    }
    hub.pull_entries(&tablet);
    if let Some(counted) = count {
        hub.write(build_count(counted));
    }
    hub.confirm_change(Ledger.rules_version(), None);
    hub.correct_conflict(id);
    let row = &hub.list_stock()[0];
    assert!(
        row.quantity == expected || row.needs_recount,
        "the corrected row is wrong, and has no flag"
    );
}

#[test]
#[should_panic(expected = "the corrected row is wrong, and has no flag")]
fn known_issue_a_correction_repeats_an_issue_that_a_count_of_version_1_includes() {
    check_upgraded_correction(&[build_issue(40)], build_issue(40), Some(60), 60);
}

#[test]
#[should_panic(expected = "the corrected row is wrong, and has no flag")]
fn known_issue_a_correction_records_no_acceptance_that_lost_to_a_cancellation_of_version_1() {
    let cancellation = json!({"type": "handoff.cancel", "handoff": "h"});
    check_upgraded_correction(&[cancellation], build_acceptance("h", 30), None, 40);
}
