//! Bugs of the newest rules version that nodes use. Each test is expected to fail.

use kumo_ledger_frozen::Ledger;
use kumo_view::Application;
use serde_json::json;

use crate::device::{Device, WriteOptions};
use crate::instances::build_acceptance;
use crate::stock::{build_issue, build_offer, build_receipt};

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

#[test]
#[should_panic(expected = "the second resolution is a conflict")]
fn known_issue_a_second_resolution_of_a_conflict_that_version_1_closed_is_a_conflict() {
    let mut hub = Device::new("hub", 1);
    hub.write(build_receipt(1));
    let mut tablet = hub.create_peer("tablet", 1);
    hub.write(build_issue(1));
    let id = tablet.write(build_issue(1));
    hub.exchange_entries(&mut tablet);
    for device in [&mut hub, &mut tablet] {
        device.write(json!({"type": "conflict.resolve", "id": id.to_string()}));
    }
    hub.confirm_change(Ledger.rules_version(), None);
    hub.pull_entries(&tablet);
    assert!(
        hub.list_conflicts().is_empty(),
        "the second resolution is a conflict"
    );
}

#[test]
#[should_panic(expected = "two sites look alike")]
fn known_issue_a_clean_name_can_look_like_another() {
    let mut hub = Device::new("hub", Ledger.rules_version());
    for site in ["north", "n\u{43e}rth"] {
        let mut receipt = build_receipt(1);
        receipt["site"] = kumo_ledger_frozen::names::clean_name(site).into();
        hub.try_write(receipt).ok();
    }
    assert!(hub.list_stock().len() < 2, "two sites look alike");
}

#[test]
#[should_panic(expected = "the removed key set a flag")]
fn known_issue_a_refused_entry_of_a_removed_key_requests_a_recount() {
    let mut hub = Device::new("hub", Ledger.rules_version());
    hub.write(build_receipt(1));
    let mut tablet = hub.create_peer("tablet", 1);
    hub.confirm_change(Ledger.rules_version(), Some("tablet"));
    let options = WriteOptions {
        skips_precheck: true,
        idempotency_key: None,
    };
    let id = tablet.write_with_options(build_issue(2), options).unwrap();
    hub.pull_entries(&tablet);
    assert_eq!(hub.get_outcome(id), "writer_revoked");
    assert!(
        !hub.list_stock()[0].needs_recount,
        "the removed key set a flag"
    );
}
