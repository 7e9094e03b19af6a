//! Open bugs of reservations and tasks. Each test is expected to fail.

use kumo_ledger_frozen::Ledger;
use kumo_view::Application;
use serde_json::json;

use crate::device::Device;
use crate::stock::{
    build_count, build_issue, build_receipt, build_reservation, build_reserved_issue,
};

#[test]
#[should_panic(expected = "the writer's count took the reserved goods")]
fn known_issue_a_count_takes_reserved_goods_after_a_conflict_of_its_writer() {
    let mut holder = Device::new("clinic", Ledger.rules_version());
    holder.write(build_receipt(100));
    holder.write(build_reservation(80));
    let mut tablet = holder.create_peer("tablet", 1);
    assert!(tablet.try_write(build_count(0)).is_err());
    holder.write(build_issue(1));
    holder.confirm_order();
    tablet.write(build_issue(20));
    tablet.pull_entries(&holder);
    assert_eq!(tablet.list_conflicts().len(), 1);
    tablet.try_write(build_count(0)).ok();
    holder.pull_entries(&tablet);
    let result = holder.try_write(build_reserved_issue(10));
    assert_ne!(
        result,
        Err("insufficient_stock"),
        "the writer's count took the reserved goods"
    );
    result.unwrap();
}

#[test]
#[should_panic(expected = "the claim took a task that its client had not read")]
fn known_issue_a_claim_without_an_instance_takes_a_later_task_of_its_name() {
    let mut hub = Device::new("hub", Ledger.rules_version());
    let build_task =
        |title| json!({"type": "task.create", "task": "t", "site": "north", "title": title});
    let claim = json!({"type": "task.claim", "task": "t"});
    hub.write(build_task("Repair the valve"));
    hub.write(&claim);
    hub.write(json!({"type": "task.complete", "task": "t"}));
    hub.write(build_task("Replace the pump"));
    assert!(
        hub.try_write(claim).is_err(),
        "the claim took a task that its client had not read"
    );
}
