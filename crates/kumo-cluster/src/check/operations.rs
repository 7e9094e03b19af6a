//! Random operations on a few contended rows, so that merges change many outcomes.

use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use rand_distr::{Distribution, Zipf};
use serde_json::{Value, json};

const SITE_COUNT: u32 = 12;
const ITEM_COUNT: u32 = 40;
const NAME_COUNT: u32 = 500;
const MAX_QUANTITY: u32 = 50;

/// Draws from 1 to `count` with Zipf exponent 1.
fn draw_rank(random: &mut ChaCha8Rng, count: u32) -> u32 {
    let distribution = Zipf::new(f64::from(count), 1.0).expect("every count is at least 1");
    distribution.sample(random) as u32
}

pub fn draw_site(random: &mut ChaCha8Rng) -> String {
    format!("site-{}", draw_rank(random, SITE_COUNT))
}

/// No name is a prefix of another.
pub fn draw_name(random: &mut ChaCha8Rng) -> String {
    format!("name-{:03}", draw_rank(random, NAME_COUNT))
}

pub fn draw_operation(random: &mut ChaCha8Rng) -> Value {
    let (site, to, name) = (draw_site(random), draw_site(random), draw_name(random));
    let to = if to == site { "depot".into() } else { to };
    let item = format!("item-{}", draw_rank(random, ITEM_COUNT));
    let quantity = draw_rank(random, MAX_QUANTITY);
    let create_stock_operation =
        |kind: &str| json!({"type": kind, "site": site, "item": item, "quantity": quantity});
    match random.random_range(0..100) {
        0..25 => create_stock_operation("stock.receive"),
        25..50 => create_stock_operation("stock.issue"),
        50..60 => json!({"type": "stock.move", "from": site, "to": to, "item": item,
            "quantity": quantity}),
        60..62 => json!({"type": "stock.count", "site": site, "item": item, "counted": quantity}),
        62..66 => json!({"type": "task.create", "task": name, "site": site, "title": "Inspect"}),
        66..70 => json!({"type": "task.claim", "task": name}),
        70..73 => json!({"type": "task.complete", "task": name}),
        73..77 => json!({"type": "handoff.offer", "handoff": name, "from": site, "to": to,
            "item": item, "quantity": quantity}),
        77..80 => json!({"type": "handoff.accept", "handoff": name}),
        80..81 => json!({"type": "handoff.cancel", "handoff": name}),
        81..85 => json!({"type": "kv.put", "key": name, "value": quantity}),
        85..93 => json!({"type": "kv.transact", "conditions": [],
            "mutations": [{"key": name, "add": 1}]}),
        93..96 => json!({"type": "kv.transact", "conditions": [{"key": name, "equals": quantity}],
            "mutations": [{"key": name, "delete": true}]}),
        _ => json!({"type": "batch", "operations": [draw_plain_receive(random),
            create_stock_operation("stock.issue")]}),
    }
}

fn draw_plain_receive(random: &mut ChaCha8Rng) -> Value {
    json!({"type": "stock.receive", "site": draw_site(random), "item": "item-1", "quantity": 1})
}

/// Receives stock of the most contended row, and reserves it for the writer as `reservation`.
pub fn create_reservation(reservation: &str) -> Value {
    json!({"type": "batch", "operations": [
        {"type": "stock.receive", "site": "site-1", "item": "item-1", "quantity": 30},
        {"type": "stock.reserve", "reservation": reservation, "site": "site-1", "item": "item-1",
            "quantity": 30},
    ]})
}

/// Issues from what [`create_reservation`] reserved, at times more than is left.
pub fn draw_reserved_issue(random: &mut ChaCha8Rng, reservation: &str) -> Value {
    json!({"type": "stock.issue", "site": "site-1", "item": "item-1", "reservation": reservation,
        "quantity": draw_rank(random, 10)})
}
