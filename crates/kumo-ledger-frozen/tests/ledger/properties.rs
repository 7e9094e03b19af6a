//! Invariants under random operations, duplicates, reordering and damaged bytes.

use std::collections::BTreeMap;

use kumo_ledger_frozen::{format_operation, parse_recorded_operation, query};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};
use xxhash_rust::xxh3::Xxh3;

use crate::fixture::{ALL, APPLIED, Signed, View, build_batch, build_stock, build_transfer};

const SITES: [&str; 2] = ["north", "south"];

fn generate_operation(random: &mut ChaCha8Rng) -> Value {
    let [site, to] = [(); 2].map(|()| SITES.choose(random).unwrap());
    let (quantity, name) = (
        random.random_range(1..12_i64),
        random.random_range(0..6).to_string(),
    );
    let mut operation = match random.random_range(0..15) {
        0..3 => build_stock("receive", json!({"site": site, "quantity": quantity})),
        3 => build_stock("issue", json!({"site": site, "quantity": quantity})),
        4 => build_transfer(
            "stock.move",
            json!({"from": site, "to": to, "quantity": quantity}),
        ),
        5 => build_stock("adjust", json!({"site": site, "delta": 2 * quantity - 13})),
        6 => build_stock("count", json!({"site": site, "counted": 3 * quantity})),
        7 => build_stock(
            "reserve",
            json!({"site": site, "quantity": quantity, "reservation": name}),
        ),
        8 => json!({"type": "stock.release", "reservation": name}),
        9 | 10 => build_transfer(
            "handoff.offer",
            json!({"handoff": name, "from": site, "to": to, "quantity": quantity}),
        ),
        11 => json!({"type": "handoff.accept", "handoff": name, "quantity": quantity / 2}),
        12 => json!({"type": "handoff.cancel", "handoff": name}),
        13 => json!({"type": "task.create", "task": name, "site": site, "title": "é"}),
        _ => {
            json!({"type": "kv.transact", "conditions": [], "mutations": [{"key": name, "put": {"a": ["é", 1.5]}}]})
        }
    };
    let is_withdrawal = ["stock.issue", "stock.move", "handoff.offer"]
        .map(Value::from)
        .contains(&operation["type"]);
    if is_withdrawal && random.random_bool(0.4) {
        operation["reservation"] = random.random_range(0..6).to_string().into();
    }
    operation
}

/// Returns the entries of three writers that each worked alone, shuffled, with some duplicated.
fn generate_entries(random: &mut ChaCha8Rng, rules_version: u32) -> Vec<Signed> {
    let mut entries = Vec::new();
    for (log_index, writer) in ["ana", "bo", "admin"].into_iter().enumerate() {
        let mut view = View::new();
        view.rules_version = rules_version;
        for _ in 0..80 {
            let operation = match random.random_range(0..6) {
                0 => build_batch([(); 3].map(|()| generate_operation(random))),
                _ => generate_operation(random),
            };
            let mut entry = view.sign(writer, operation);
            entry.id.log.0[0] = log_index as u8;
            view.merge(&entry);
            entries.extend(vec![entry; random.random_range(1..=2)]);
        }
    }
    entries
        .chunks_mut(200)
        .for_each(|chunk| chunk.shuffle(random));
    entries
}

/// Balances as an auditor would compute them from the applied operations of history.
#[derive(Default)]
struct Audit {
    balances: BTreeMap<String, i64>,
    offers: BTreeMap<String, Value>,
    /// Everything received, adjusted or counted, less everything issued.
    net_supply: i64,
}

impl Audit {
    fn record_operation(&mut self, operation: &Value) {
        let get = |name: &str| operation[name].as_i64().unwrap();
        let handoff = operation["handoff"].to_string();
        let supply = match operation["type"].as_str().unwrap() {
            "stock.receive" => get("quantity"),
            "stock.issue" => -get("quantity"),
            "stock.adjust" => get("delta"),
            "stock.count" => get("counted") - get("observed_quantity"),
            "stock.move" => {
                self.add_stock(&operation["from"], -get("quantity"));
                return self.add_stock(&operation["to"], get("quantity"));
            }
            "handoff.offer" => {
                assert_eq!(self.offers.insert(handoff, operation.clone()), None);
                return self.add_stock(&operation["from"], -get("quantity"));
            }
            "handoff.accept" => {
                let offer = self.offers.remove(&handoff).unwrap();
                return self.add_stock(&offer["to"], get("quantity"));
            }
            "handoff.cancel" => {
                let offer = self.offers.remove(&handoff).unwrap();
                return self.add_stock(&offer["from"], offer["quantity"].as_i64().unwrap());
            }
            "batch" => {
                let operations = operation["operations"].as_array().unwrap();
                return operations
                    .iter()
                    .for_each(|operation| self.record_operation(operation));
            }
            _ => return,
        };
        self.net_supply += supply;
        self.add_stock(&operation["site"], supply);
    }

    fn add_stock(&mut self, site: &Value, delta: i64) {
        let balance = self
            .balances
            .entry(site.as_str().unwrap().to_owned())
            .or_default();
        *balance += delta;
        assert!(*balance >= 0, "the running balance of {site} is {balance}");
    }

    fn assert_matches(&self, view: &View) {
        let reservations = query::list_reservations(&view.replay, ALL).unwrap().items;
        let mut total = 0;
        for site in SITES {
            let quantity = self.balances.get(site).map_or(0, |balance| *balance as u64);
            let at_site = reservations.iter().filter(|row| row.site == site);
            let reserved = at_site.map(|row| row.quantity).sum();
            assert!(reserved <= quantity);
            assert_eq!(
                view.get_balance(site),
                (quantity > 0).then_some((quantity, reserved))
            );
            total += quantity;
        }
        let handoffs = query::list_handoffs(&view.replay, ALL).unwrap().items;
        let losses = query::list_losses(&view.replay, None, None, ALL)
            .unwrap()
            .items;
        total += handoffs.iter().map(|row| row.quantity).sum::<u64>();
        total += losses.iter().map(|row| row.quantity).sum::<u64>();
        assert_eq!(total as i64, self.net_supply);
    }
}

#[test]
fn version_1_stock_is_conserved_and_equals_the_sum_of_history_in_any_order() {
    let mut outcomes = BTreeMap::<_, u32>::new();
    for seed in 0..40 {
        let (mut view, mut audit) = (View::new(), Audit::default());
        view.rules_version = 1;
        for entry in generate_entries(&mut ChaCha8Rng::seed_from_u64(seed), 1) {
            let outcome = view.merge(&entry);
            if outcome == APPLIED {
                audit.record_operation(&format_operation(&entry.bytes).get().parse().unwrap());
            }
            audit.assert_matches(&view);
            *outcomes.entry(outcome).or_default() += 1;
        }
    }
    let expected = [
        "already_exists",
        APPLIED,
        "concurrent_count",
        "excess_quantity",
        "insufficient_stock",
        "not_found",
        "not_owner",
    ];
    assert_eq!(outcomes.into_keys().collect::<Vec<_>>(), expected);
}

fn damage_entry(entry: &mut Signed, random: &mut ChaCha8Rng) {
    let offset = random.random_range(0..entry.bytes.len());
    match random.random_range(0..4) {
        0 => entry.bytes.truncate(offset),
        1 => entry.bytes.push(random.random()),
        _ => entry.bytes[offset] = random.random(),
    }
}

/// The expected values are those that release 0.1.0 computes for the same entries.
#[test]
fn version_1_keeps_its_outcomes_and_view_hashes() {
    let (random, mut checksum) = (&mut ChaCha8Rng::seed_from_u64(2), Xxh3::new());
    for _ in 0..300 {
        let mut view = View::new();
        view.rules_version = 1;
        for mut entry in generate_entries(random, 1) {
            if random.random_bool(0.1) {
                // The tags that version 2 reads after an operation.
                entry.bytes.extend([random.random_range(0x36..=0x40), 1]);
            }
            if random.random_bool(0.2) {
                damage_entry(&mut entry, random);
            }
            checksum.update(view.merge(&entry).as_bytes());
        }
        checksum.update(
            view.replay
                .compute_digest()
                .view_hash
                .to_string()
                .as_bytes(),
        );
    }
    assert_eq!(checksum.digest(), 5894712581487792374);
}

#[test]
fn damaged_operations_are_rejected_or_valid_and_later_writes_proceed() {
    [2, 3].into_iter().for_each(check_damaged_operations);
}

fn check_damaged_operations(rules_version: u32) {
    let random = &mut ChaCha8Rng::seed_from_u64(1);
    let (mut view, mut malformed_count) = (View::new(), 0);
    view.rules_version = rules_version;
    for mut entry in (0..20)
        .flat_map(|_| generate_entries(random, rules_version))
        .collect::<Vec<_>>()
    {
        damage_entry(&mut entry, random);
        let (outcome, json) = (view.merge(&entry), format_operation(&entry.bytes));
        if json.get().starts_with(r#"{"type":"malformed""#) {
            assert_ne!(outcome, APPLIED);
            malformed_count += 1;
        } else {
            assert_eq!(
                parse_recorded_operation(json.get().as_bytes()).unwrap(),
                entry.bytes
            );
        }
    }
    assert!(malformed_count > 1000);
    assert!(query::list_stock(&view.replay, None, None, ALL).is_ok());
    assert!(query::list_tasks(&view.replay, None, None, ALL).is_ok());
    assert!(query::list_values(&view.replay, "", ALL).is_ok());
    assert!(query::list_conflicts(&view.replay, None, None, ALL).is_ok());
    assert_eq!(
        view.write("ana", build_stock("receive", json!({"quantity": 1}))),
        APPLIED
    );
}
