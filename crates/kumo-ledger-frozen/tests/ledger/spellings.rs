//! Names with outer spaces, as release 0.1.0 stored them.

use kumo_ledger_frozen::names::clean_operation;
use kumo_ledger_frozen::{format_operation, parse_operation};
use serde_json::{Value, json};

use crate::device::Device;

fn clean_names(device: &Device, operation: &Value) -> Value {
    let bytes = parse_operation(operation.to_string().as_bytes()).unwrap();
    let cleaned = clean_operation(&bytes, &device.replay, &|_| false).unwrap();
    serde_json::from_str(format_operation(&cleaned).get()).unwrap()
}

#[test]
fn a_spelling_stays_for_an_open_handoff_and_not_for_an_emptied_row() {
    let mut device = Device::new("hub", 2);
    let receipt = json!({"type": "stock.receive", "site": "depot ", "item": "nets ", "lot": "B2 ", "quantity": 5});
    let mut handoff = json!({"type": "handoff.offer", "handoff": "WB-1", "from": "depot ", "to": "camp ", "item": "nets ", "lot": "B2 ", "quantity": 5});
    device.write(&receipt);
    assert_eq!(clean_names(&device, &receipt), receipt);
    device.write(&handoff);
    handoff["type"] = "handoff.accept".into();
    assert_eq!(clean_names(&device, &handoff), handoff);
    let expected = json!({"type": "stock.receive", "site": "depot", "item": "nets", "lot": "B2", "quantity": 5});
    assert_eq!(clean_names(&device, &receipt), expected);
}

#[test]
fn a_repeated_acceptance_with_an_old_spelling_is_rejected() {
    for rules_version in [2, 3, 4] {
        for field in ["handoff", "from", "to", "item", "lot"] {
            for is_cancelled in [false, true] {
                let mut device = Device::new("hub", rules_version);
                let mut handoff = json!({"type": "handoff.offer", "handoff": "WB-1", "from": "depot", "to": "camp", "item": "nets", "lot": "B2", "quantity": 5, "operator": "Ana"});
                handoff[field] = "old ".into();
                let build_movement = |operation_type: &str, site: &str| json!({"type": operation_type, "site": handoff[site], "item": handoff["item"], "lot": handoff["lot"], "quantity": 5});
                let issue = build_movement("stock.issue", "to");
                device.write(build_movement("stock.receive", "from"));
                device.write(&handoff);
                if is_cancelled {
                    device.write(json!({"type": "handoff.cancel", "handoff": handoff["handoff"]}));
                }
                handoff["type"] = "handoff.accept".into();
                assert_eq!(clean_names(&device, &handoff), handoff);
                device.write(&handoff);
                device.write(issue);
                let result = device.try_write(clean_names(&device, &handoff));
                assert_eq!(result, Err("not_found"), "{field} under {rules_version}");
            }
        }
    }
}
