//! A delivery counts once. Where a free-form name makes that undecidable, both sites are flagged.

use kumo_ledger::{RULES_VERSION, ShipmentCodeGenerator};
use serde_json::{Value, json};

use crate::corrections::start_partitioned_with_rules;
use crate::support::{TestNode, build_receive, format_lines};

fn build_step(verb: &str, name: &str, quantity: u64) -> Value {
    json!({"type": format!("handoff.{verb}"), "handoff": name, "from": "depot", "to": "camp",
        "item": "rice", "quantity": quantity})
}

/// Returns a hub that has confirmed a delivery of 200 as `name`, and offline devices that lack its offer.
fn start_with_delivery<const N: usize>(name: &str) -> (TestNode, [TestNode; N]) {
    let (hub, devices) =
        start_partitioned_with_rules(RULES_VERSION, &[build_receive("depot", "rice", 1000)]);
    hub.write_confirmed(&["offer", "accept"].map(|verb| build_step(verb, name, 200)));
    (hub, devices)
}

#[test]
fn the_precheck_refuses_an_acceptance_that_repeats_any_earlier_delivery() {
    let hub = TestNode::start_with_rules(RULES_VERSION);
    let build_offer = |quantity| build_step("offer", "WB-17", quantity);
    let build_acceptance = |quantity| build_step("accept", "WB-17", quantity);
    hub.write_confirmed(&[
        build_receive("depot", "rice", 1000),
        build_offer(200),
        json!({"type": "handoff.accept", "handoff": "WB-17", "quantity": 190}),
        // An open offer takes an equal quantity.
        build_offer(50),
        build_acceptance(50),
        build_offer(50),
        build_acceptance(50),
        build_offer(50),
    ]);
    let cancellation = hub.write(json!({"type": "handoff.cancel", "handoff": "WB-17"}));
    hub.write_confirmed(&[
        json!({"type": "entry.reverse", "id": cancellation["id"]}),
        build_acceptance(50),
        // Other quantities may precede their offers.
        build_acceptance(7),
        build_acceptance(8),
    ]);
    let unsaved = [1, 2, 1].map(build_acceptance);
    let batch = json!({"type": "batch", "operations": unsaved});
    let repetitions = [200, 190, 50, 7, 8].map(build_acceptance);
    for operation in repetitions.iter().chain([&batch]) {
        (hub.post("/v1/operations", operation)).assert_error(409, "not_found", "`additional`");
    }
    (hub.post_lines("", format_lines(&unsaved))).assert_error(409, "not_found", "`additional`");
    assert_eq!(hub.get_items("/v1/stock?site=camp")[0]["quantity"], 355);

    (hub.post("/v1/operations?precheck=false", &build_acceptance(200))).expect_ok();
    assert_eq!(hub.get_items("/v1/stock?site=camp")[0]["quantity"], 555);
    let mut further_delivery = build_acceptance(200);
    further_delivery["additional"] = true.into();
    hub.write(further_delivery);
    assert_eq!(hub.get_items("/v1/stock?site=camp")[0]["quantity"], 755);
}

#[test]
fn codes_distinguish_an_equal_second_shipment_from_a_repetition_with_another_quantity() {
    let generator = ShipmentCodeGenerator::new(7);
    let [first_code, second_code] = [0; 2].map(|period| generator.generate_code(period));
    let (hub, []) = start_with_delivery(&first_code);
    let repetition = build_step("accept", &first_code, 190);
    (hub.post("/v1/operations", &repetition)).assert_error(409, "not_found", "has been received");
    hub.write(build_step("accept", &second_code.to_lowercase(), 200));
    assert_eq!(hub.get_items("/v1/stock?needs_recount=true"), json!([]));
    hub.write(build_step("offer", &second_code, 200));
    assert_eq!(hub.get_items("/v1/early-receipts"), json!([]));
    assert_eq!(
        hub.get_quantities(""),
        json!({"camp/rice/": 400, "depot/rice/": 600})
    );
}

#[test]
fn a_waybill_that_is_accepted_again_with_another_quantity_flags_both_sites() {
    let (hub, []) = start_with_delivery("WB-2");
    hub.write(build_step("accept", "WB-3", 1));
    assert_eq!(hub.get_items("/v1/stock?needs_recount=true"), json!([]));
    hub.write(build_step("accept", "WB-2", 190));
    assert_eq!(
        hub.get_quantities("?needs_recount=true"),
        json!({"camp/rice/": 391, "depot/rice/": 800})
    );
}

#[test]
#[should_panic(expected = "the delivery counts twice")]
fn known_issue_a_waybill_that_is_accepted_again_with_another_quantity_counts_twice() {
    let (hub, []) = start_with_delivery("WB-2");
    hub.post("/v1/operations", &build_step("accept", "WB-2", 190));
    let quantity = hub.get_items("/v1/stock?site=camp")[0]["quantity"].as_u64();
    assert!(quantity <= Some(200), "the delivery counts twice");
}

#[test]
fn a_waybill_that_an_offline_device_accepts_again_counts_once() {
    let (hub, [mut device]) = start_with_delivery("WB-2");
    hub.write_confirmed(&["offer", "accept"].map(|verb| build_step(verb, "WB-2", 50)));
    device.write(build_step("accept", "WB-2", 200));
    device.reconnect(&hub);
    assert_eq!(hub.get_items("/v1/stock?site=camp")[0]["quantity"], 250);
}
