//! The correction of each conflict group does what its preview has shown, in random histories.

use std::collections::BTreeMap;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use crate::corrections::start_partitioned;
use crate::support::{TestNode, build_issue, build_receive};

const ITEM_COUNT: usize = 24;
const SITES: [&str; 3] = ["depot", "north", "south"];

/// Returns a random operation on `item`. The precheck may refuse it.
fn generate_operation(random: &mut ChaCha8Rng, item: &str) -> Value {
    let (index, quantity) = (random.random_range(0..3), random.random_range(1..=8));
    let (from, to) = (SITES[index], SITES[(index + 1) % 3]);
    let name = format!("{item} from {from}");
    match random.random_range(0..8) {
        0 | 1 => build_issue(from, item, quantity),
        2 => {
            json!({"type": "stock.move", "from": from, "to": to, "item": item, "quantity": quantity})
        }
        3 => {
            json!({"type": "handoff.offer", "handoff": name, "from": from, "to": to, "item": item, "quantity": quantity})
        }
        4 => {
            json!({"type": "handoff.accept", "handoff": name, "from": from, "to": to, "item": item, "quantity": quantity})
        }
        5 => {
            json!({"type": "shipment.receive", "shipment": name, "from": from, "to": to, "site": to,
            "lines": [{"item": item, "expected": quantity, "quantity": quantity / 2}]})
        }
        6 => json!({"type": "loss.acknowledge", "site": to, "item": item, "quantity": 1}),
        _ => build_receive(from, item, quantity),
    }
}

/// Adds the `field` of each of `rows` to `quantities`, unless it is 0. A row's `kind` replaces `kind`.
fn insert_quantities(
    quantities: &mut BTreeMap<String, u64>,
    kind: &str,
    rows: &Value,
    field: &str,
) {
    for row in rows.as_array().into_iter().flatten() {
        let site = row.get("site").unwrap_or(&row["from"]);
        let key = format!(
            "{} {site} {}",
            row["kind"].as_str().unwrap_or(kind),
            row["item"]
        );
        match row[field].as_u64().unwrap() {
            0 => quantities.remove(&key),
            quantity => quantities.insert(key, quantity),
        };
    }
}

fn read_quantities(hub: &TestNode) -> BTreeMap<String, u64> {
    let mut quantities = BTreeMap::new();
    for (kind, path) in [
        ("stock", "/v1/stock"),
        ("handoff", "/v1/handoffs"),
        ("loss", "/v1/losses"),
    ] {
        insert_quantities(&mut quantities, kind, &hub.get_items(path), "quantity");
    }
    quantities
}

#[test]
fn each_correction_changes_stock_transit_and_losses_as_its_preview_shows() {
    let mut random = ChaCha8Rng::seed_from_u64(0);
    let items = Vec::from_iter((0..ITEM_COUNT).map(|index| format!("item {index}")));
    let receipts = (items.iter()).flat_map(|item| SITES.map(|site| build_receive(site, item, 10)));
    let (hub, mut devices) = start_partitioned::<3>(&Vec::from_iter(receipts));
    for device in &mut devices {
        for item in items.iter().cycle().take(10 * ITEM_COUNT) {
            let response = device.post("/v1/operations", &generate_operation(&mut random, item));
            assert!([200, 409].contains(&response.status), "{}", response.body);
        }
        device.reconnect(&hub);
    }
    let mut change_counts = [0; 2];
    while let Some(group) = hub.get_items("/v1/conflict-groups?limit=1").get(0) {
        let mut expected = read_quantities(&hub);
        for (count, field) in change_counts.iter_mut().zip(["changes", "other_changes"]) {
            insert_quantities(&mut expected, "stock", &group[field], "quantity_after");
            *count += group[field].as_array().map_or(0, Vec::len);
        }
        hub.run_json(&["conflicts", "correct", group["id"].as_str().unwrap()]);
        assert_eq!(read_quantities(&hub), expected, "{group}");
    }
    assert!(
        change_counts.iter().all(|&count| count >= 10),
        "{change_counts:?}"
    );
}
