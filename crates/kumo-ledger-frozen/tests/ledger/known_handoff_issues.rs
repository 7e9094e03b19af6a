//! Open bugs of handoffs. Each test is expected to fail.

use kumo_ledger_frozen::Ledger;
use kumo_ledger_frozen::query::{self, EndedOffers, GroupAction};
use kumo_view::Application;
use serde_json::{Value, json};

use crate::device::{Device, WriteOptions};
use crate::fixture::{ALL, build_transfer};
use crate::instances::build_acceptance;
use crate::stock::{build_offer, build_receipt};

fn create_hub(rules_version: u32) -> Device {
    let mut hub = Device::new("hub", rules_version);
    hub.write(build_receipt(100));
    hub
}

fn build_waybill_acceptance(quantity: u64) -> Value {
    build_transfer(
        "handoff.accept",
        json!({"handoff": "h", "quantity": quantity}),
    )
}

fn sum_losses(device: &Device) -> u64 {
    let page = query::list_losses(&device.replay, None, None, ALL).unwrap();
    page.items.iter().map(|item| item.quantity).sum()
}

/// Returns the conflict count after the correction of an acceptance of rules version 1 whose handoff was cancelled.
fn count_conflicts_after_correction(has_history: bool) -> usize {
    let mut hub = create_hub(1);
    hub.write(build_offer(30));
    let mut tablet = hub.create_peer("tablet", 1);
    let id = tablet.write(build_acceptance("h", 30));
    hub.write(json!({"type": "handoff.cancel", "handoff": "h"}));
    hub.pull_entries(&tablet);
    hub.confirm_change(Ledger.rules_version(), None);
    assert_eq!(hub.list_conflicts().len(), 1);
    if has_history {
        hub.correct_group(id);
    } else {
        // A pruned node has no entry for `EndedOffers::record_entry`.
        let offers = EndedOffers::new(&hub.replay, hub.rules_version).unwrap();
        let action = GroupAction::Correct;
        let operations =
            query::build_group_operations(&hub.replay, &offers, id, action, None, None);
        for bytes in operations.unwrap() {
            hub.write_bytes(&bytes, WriteOptions::default()).unwrap();
        }
    }
    hub.list_conflicts().len()
}

#[test]
#[should_panic(expected = "the conflict stays open on a pruned node")]
fn known_issue_an_acceptance_of_version_1_is_not_corrected_without_its_offer_in_history() {
    assert_eq!(count_conflicts_after_correction(true), 0);
    assert_eq!(
        count_conflicts_after_correction(false),
        0,
        "the conflict stays open on a pruned node"
    );
}

/// The shipment of 10 has arrived in full, and that of 20 is in transit.
#[test]
#[should_panic(expected = "the report booked a false loss")]
fn known_issue_a_late_report_ends_the_next_shipment_of_its_waybill() {
    let mut hub = create_hub(Ledger.rules_version());
    let mut tablet = hub.create_peer("tablet", 1);
    hub.write(build_offer(10));
    hub.write(build_waybill_acceptance(10));
    hub.write(build_offer(20));
    tablet.write(build_waybill_acceptance(10));
    hub.pull_entries(&tablet);
    assert!(hub.list_stock().iter().all(|row| row.needs_recount));
    assert_eq!(sum_losses(&hub), 0, "the report booked a false loss");
}

/// The hub's shipment of 10 has arrived in full, and the depot's shipment of 20 is in transit.
#[test]
#[should_panic(expected = "the correction booked a false loss")]
fn known_issue_a_corrected_offer_takes_the_report_of_another_shipment_of_its_waybill() {
    let mut hub = create_hub(Ledger.rules_version());
    let [mut depot, mut tablet] =
        [("depot", 1), ("tablet", 2)].map(|(name, clock)| hub.create_peer(name, clock));
    hub.write(build_offer(10));
    let offer_id = depot.write(build_offer(20));
    hub.pull_entries(&depot);
    hub.write(build_waybill_acceptance(10));
    hub.confirm_order();
    tablet.write(build_waybill_acceptance(10));
    hub.pull_entries(&tablet);
    assert_eq!(sum_losses(&hub), 0);
    hub.correct_group(offer_id);
    assert!(hub.list_stock().iter().all(|row| row.needs_recount));
    assert_eq!(sum_losses(&hub), 0, "the correction booked a false loss");
}

/// Only the first shipment has arrived. A report of the second one has the same bytes.
#[test]
#[should_panic(expected = "the destination is wrong, and has no flag")]
fn known_issue_a_second_report_ends_the_next_shipment_of_equal_quantity_without_a_flag() {
    let mut hub = create_hub(Ledger.rules_version());
    hub.write(build_offer(10));
    hub.write(build_waybill_acceptance(10));
    hub.write(build_offer(10));
    hub.try_write(build_waybill_acceptance(10)).ok();
    let row = &hub.list_stock()[1];
    assert_eq!(row.site, "south");
    assert!(
        row.quantity == 10 || row.needs_recount,
        "the destination is wrong, and has no flag"
    );
}

/// The shipment of 10 has arrived in full, and that of 20 is in transit. A short delivery of the latter has the same entries.
#[test]
#[should_panic(expected = "the report booked a false loss, and no row has a flag")]
fn known_issue_an_early_receipt_ends_the_previous_shipment_of_its_waybill_without_a_flag() {
    let mut hub = create_hub(Ledger.rules_version());
    let mut tablet = hub.create_peer("tablet", 1);
    hub.write(build_offer(20));
    tablet.write(build_waybill_acceptance(10));
    hub.pull_entries(&tablet);
    hub.write(build_offer(10));
    assert!(
        sum_losses(&hub) == 0 || hub.list_stock().iter().any(|row| row.needs_recount),
        "the report booked a false loss, and no row has a flag"
    );
}
