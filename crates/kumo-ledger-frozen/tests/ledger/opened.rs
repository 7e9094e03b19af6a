//! The list of what unconfirmed entries opened.

use kumo_ledger_frozen::query::{self, OpenedRows};
use kumo_ledger_frozen::{Ledger, parse_operation};
use kumo_view::Application;
use serde_json::json;

use crate::device::Device;
use crate::fixture::ALL;
use crate::stock::{build_offer, build_receipt};

/// Formats the handoffs that the offers of `quantities` opened as `NAME QUANTITY`.
fn format_opened_handoffs(device: &Device, quantities: &[u64]) -> Vec<String> {
    let mut rows = OpenedRows::default();
    for quantity in quantities {
        let bytes = parse_operation(build_offer(*quantity).to_string().as_bytes()).unwrap();
        rows.add_operation(&bytes, String::new);
    }
    rows.add_corrected_handoffs(&device.replay).unwrap();
    let items = query::list_handoffs(&rows, ALL).unwrap().items;
    items
        .iter()
        .map(|item| format!("{} {}", item.handoff, item.quantity))
        .collect()
}

#[test]
fn the_open_handoff_is_the_last_opened_row_of_its_name() {
    let mut hub = Device::new("hub", Ledger.rules_version());
    hub.write(build_receipt(100));
    let mut tablet = hub.create_peer("tablet", 1);
    hub.write(build_offer(10));
    let mut offer = build_offer(20);
    offer["to"] = "east".into();
    let id = tablet.write(offer);
    hub.pull_entries(&tablet);
    assert_eq!(format_opened_handoffs(&hub, &[10]), ["h 10"]);
    hub.write(json!({"type": "handoff.accept", "handoff": "h"}));
    hub.correct_conflict(id);
    assert_eq!(hub.list_handoffs()[0].handoff, "h");
    assert_eq!(format_opened_handoffs(&hub, &[10]), ["h 10", "h 20"]);
}
