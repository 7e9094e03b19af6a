//! Bugs of the newest rules version that nodes use. Each test is expected to fail.

use kumo_ledger::Ledger;
use kumo_view::Application;
use serde_json::json;

use crate::device::Device;
use crate::instances::build_acceptance;
use crate::stock::{build_offer, build_receipt};

/// A plain `conflict.correct` leaves this conflict open. The correction of its group searches history.
#[test]
#[should_panic(expected = "the corrected row is wrong, and has no flag")]
fn known_issue_a_correction_records_no_acceptance_that_lost_to_a_cancellation_of_version_1() {
    let mut hub = Device::new("hub", 1);
    hub.write(build_receipt(70));
    hub.write(build_offer(30));
    let mut tablet = hub.create_peer("tablet", 1);
    let id = tablet.write(build_acceptance("h", 30));
    hub.write(json!({"type": "handoff.cancel", "handoff": "h"}));
    hub.pull_entries(&tablet);
    hub.confirm_change(Ledger.rules_version(), None);
    hub.correct_conflict(id);
    let row = &hub.list_stock()[0];
    assert!(
        row.quantity == 40 || row.needs_recount,
        "the corrected row is wrong, and has no flag"
    );
}

#[test]
#[should_panic(expected = "the first destination is wrong, and has no flag")]
fn known_issue_an_acceptance_of_version_1_ends_a_later_handoff_of_its_name() {
    let mut hub = Device::new("hub", 1);
    hub.write(build_receipt(70));
    hub.write(build_offer(30));
    let mut tablet = hub.create_peer("tablet", 1);
    tablet.write(build_acceptance("h", 30));
    hub.write(json!({"type": "handoff.cancel", "handoff": "h"}));
    let mut later_offer = build_offer(30);
    later_offer["to"] = "east".into();
    hub.write(later_offer);
    hub.confirm_change(Ledger.rules_version(), None);
    hub.pull_entries(&tablet);
    assert!(
        hub.list_stock().iter().any(|row| row.site == "south"),
        "the first destination is wrong, and has no flag"
    );
}

#[test]
#[should_panic(expected = "a delivered handoff is in transit")]
fn known_issue_a_corrected_offer_leaves_its_delivery_with_a_cancelled_one() {
    let mut hub = Device::new("hub", Ledger.rules_version());
    hub.write(build_receipt(100));
    hub.write(build_offer(100));
    hub.write(json!({"type": "handoff.cancel", "handoff": "h"}));
    let (mut depot, mut operation) = (hub.create_peer("depot", 1), build_offer(30));
    let id = depot.write(json!({"type": "batch", "operations": [{"type": "task.create", "task": "t", "site": "north", "title": ""}, operation]}));
    hub.write(json!({"type": "task.create", "task": "t", "site": "north", "title": ""}));
    operation["type"] = "handoff.accept".into();
    hub.write(operation);
    hub.pull_entries(&depot);
    hub.correct_conflict(id);
    assert!(
        hub.list_handoffs().is_empty(),
        "a delivered handoff is in transit"
    );
}

#[test]
#[should_panic(expected = "the retry booked a loss")]
fn known_issue_a_retry_that_ends_another_handoff_books_a_loss() {
    let mut hub = Device::new("hub", Ledger.rules_version());
    hub.write(build_receipt(100));
    let mut tablet = hub.create_peer("tablet", 2);
    tablet.write(build_offer(2));
    hub.write(build_offer(5));
    let mut restored = hub.create_peer("tablet", 1);
    restored.incarnation = 1;
    for device in [&mut tablet, &mut restored] {
        let options = crate::device::WriteOptions {
            skips_precheck: false,
            idempotency_key: Some(7),
        };
        device
            .write_with_options(build_acceptance("h", 2), options)
            .unwrap();
        hub.pull_entries(device);
    }
    let losses = kumo_ledger::query::list_losses(&hub.replay, None, None, crate::fixture::ALL);
    assert!(losses.unwrap().items.is_empty(), "the retry booked a loss");
}
