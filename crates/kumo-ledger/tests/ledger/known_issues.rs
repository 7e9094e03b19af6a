//! Bugs of the newest rules version that nodes use. Each test is expected to fail.

use kumo_ledger::Ledger;
use kumo_view::Application;
use serde_json::json;

use crate::device::{Device, WriteOptions};
use crate::instances::build_acceptance;
use crate::stock::{
    build_count, build_issue, build_offer, build_receipt, build_reservation, build_reserved_issue,
};

const WITHOUT_PRECHECK: WriteOptions = WriteOptions {
    skips_precheck: true,
    idempotency_key: None,
};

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
        let options = WriteOptions {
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

#[test]
#[should_panic(expected = "the retry counts twice, and the row has no flag")]
fn known_issue_a_retry_from_a_backup_that_precedes_the_rules_upgrade_counts_twice() {
    let mut hub = Device::new("hub", 2);
    hub.write(build_receipt(100));
    let mut restored = hub.create_peer("tablet", 2);
    restored.incarnation = 1;
    hub.confirm_change(Ledger.rules_version(), None);
    for mut device in [hub.create_peer("tablet", 1), restored] {
        let options = WriteOptions {
            skips_precheck: false,
            idempotency_key: Some(7),
        };
        device.write_with_options(build_issue(30), options).unwrap();
        hub.pull_entries(&device);
        hub.confirm_order();
    }
    let row = &hub.list_stock()[0];
    assert!(
        row.quantity == 70 || row.needs_recount,
        "the retry counts twice, and the row has no flag"
    );
}

/// Returns a hub with 100 rice, and the device that holds a confirmed reservation of 80.
fn create_hub_and_holder() -> (Device, Device) {
    let mut hub = Device::new("hub", Ledger.rules_version());
    hub.write(build_receipt(100));
    let mut holder = hub.create_peer("clinic", 1);
    holder.write(build_reservation(80));
    hub.pull_entries(&holder);
    hub.confirm_order();
    (hub, holder)
}

#[test]
#[should_panic(expected = "the requested recount is refused: Err(\"insufficient_stock\")")]
fn known_issue_a_row_that_a_refused_issue_flagged_refuses_a_count_below_its_reservations() {
    let (mut hub, _) = create_hub_and_holder();
    hub.write_with_options(build_issue(50), WITHOUT_PRECHECK)
        .unwrap();
    assert_eq!(hub.format_stock(), ["north rice 100?"]);
    let result = hub.try_write(build_count(50));
    assert!(
        result.is_ok(),
        "the requested recount is refused: {result:?}"
    );
}

#[test]
#[should_panic(expected = "the holder's issue is refused: Err(\"insufficient_stock\")")]
fn known_issue_two_counts_of_another_writer_take_reserved_goods() {
    let (hub, mut holder) = create_hub_and_holder();
    let mut tablet = hub.create_peer("tablet", 2);
    for _ in 0..2 {
        assert!(holder.clone().try_write(build_reserved_issue(10)).is_ok());
        tablet
            .write_with_options(build_count(0), WITHOUT_PRECHECK)
            .unwrap();
        holder.pull_entries(&tablet);
    }
    let result = holder.try_write(build_reserved_issue(10));
    assert!(result.is_ok(), "the holder's issue is refused: {result:?}");
}

#[test]
#[should_panic(expected = "the acceptance ended a handoff that its client had not read")]
fn known_issue_an_operation_without_an_instance_acts_on_a_later_row_of_its_name() {
    let mut hub = Device::new("hub", Ledger.rules_version());
    hub.write(build_receipt(100));
    hub.write(build_offer(10));
    let acceptance = json!({"type": "handoff.accept", "handoff": hub.list_handoffs()[0].handoff});
    hub.write(json!({"type": "handoff.cancel", "handoff": "h"}));
    hub.write(build_offer(20));
    assert!(
        hub.try_write(acceptance).is_err(),
        "the acceptance ended a handoff that its client had not read"
    );
}
