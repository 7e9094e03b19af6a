//! Counts that any node saves at any later time, with their `occurred_at`.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use crate::fleet::{Fleet, HOUR_MS, Precheck, RULES_VERSION};
use crate::world::read_row;

const NODE_COUNT: usize = 4;

fn build_operation(name: &str, field: &str, quantity: i64) -> Value {
    json!({"type": name, "site": "camp", "item": "rice", field: quantity})
}

/// Returns the expected and the actual balance and flag after a history whose events are an hour apart.
fn run_history(seed: u64) -> [(i64, bool); 2] {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let (mut fleet, mut shelf) = (Fleet::new(0, 2, RULES_VERSION, None), 1000);
    let receipt = build_operation("stock.receive", "quantity", shelf);
    fleet.write_entry(0, &receipt, Precheck::On).unwrap();
    (0..NODE_COUNT).for_each(|node| fleet.synchronize_with_hub(node));
    // Each unsaved count has its node and its operation.
    let mut forms: Vec<(usize, Value)> = Vec::new();
    // The change that the last count found, and whether a later movement equals it.
    let (mut variance, mut may_be_late) = (0, false);
    for step in 0..30 {
        fleet.now_ms += HOUR_MS;
        let node = random.random_range(0..NODE_COUNT);
        match random.random_range(0..6).min(if step < 20 { 5 } else { 1 }) {
            1 if !forms.is_empty() => {
                let (node, count) = forms.swap_remove(random.random_range(0..forms.len()));
                fleet.write_entry(node, &count, Precheck::On).unwrap();
            }
            2 => {
                let quantity = random.random_range(1..20);
                let (name, sign) = [("stock.issue", -1), ("stock.receive", 1)][step % 2];
                shelf += sign * quantity;
                may_be_late |= sign * quantity == variance;
                let movement = build_operation(name, "quantity", quantity);
                fleet.write_entry(node, &movement, Precheck::On).unwrap();
            }
            3 => {
                (variance, may_be_late) = (-random.random_range(0..3), false);
                shelf += variance;
                let mut count = build_operation("stock.count", "counted", shelf);
                let time = jiff::Timestamp::from_millisecond(fleet.now_ms).unwrap();
                count["occurred_at"] = format!("{time:.0}").into();
                if random.random_bool(0.5) {
                    let row = read_row(fleet.read_view(node), "camp", "rice");
                    count["observed_quantity"] = row.quantity().into();
                    count["instance"] = row.compute_instance().into();
                }
                forms.push((node, count));
            }
            4 => fleet.reconcile_until_idle().unwrap(),
            _ => fleet.synchronize_with_hub(node),
        }
    }
    for (node, count) in forms {
        fleet.now_ms += HOUR_MS;
        fleet.write_entry(node, &count, Precheck::On).unwrap();
    }
    (0..NODE_COUNT).for_each(|node| fleet.synchronize_with_hub(node));
    fleet.reconcile_until_idle().unwrap();
    let row = read_row(fleet.confirmed_view(), "camp", "rice");
    [(shelf, may_be_late), (row.balance, row.needs_recount())]
}

#[test]
fn dated_counts_give_the_shelf_and_flag_only_a_possible_late_record() {
    let results = (0..500).map(|seed| (seed, run_history(seed)));
    let failures = Vec::from_iter(results.filter(|(_, [expected, actual])| expected != actual));
    assert_eq!(failures, []);
}
