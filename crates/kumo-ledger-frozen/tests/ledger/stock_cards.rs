//! Stock cards of histories in which several items share waybill names.

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use crate::device::{Device, WriteOptions};
use crate::fixture::build_batch;

const SITES: [&str; 3] = ["depot", "camp", "port"];
const ITEMS: [&str; 3] = ["rice", "insulin", "nets"];
const ROUTES: [[&str; 2]; 4] = [
    ["depot", "camp"],
    ["depot", "camp"],
    ["port", "camp"],
    ["depot", "port"],
];
const NAMES: [&str; 6] = ["T1", "T1", "T1", "T1~2", "T2", "T3"];
/// `KUMO_LEDGER_SEED_COUNT` overrides it, and `KUMO_LEDGER_FIRST_SEED` the first seed, 0.
const SEED_COUNT: u64 = 20;
/// Another route's offer makes an early receipt of version 2 doubtful.
const REGRESSION_SEEDS: [u64; 1] = [423];
const STEP_COUNT: i64 = 80;

fn build_step(verb: &str, name: &str, [from, to]: [&str; 2], item: &str, quantity: u64) -> Value {
    json!({"type": format!("handoff.{verb}"), "handoff": name, "from": from, "to": to, "item": item, "quantity": quantity})
}

fn create_hub(rules_version: u32) -> Device {
    let mut hub = Device::new("hub", rules_version);
    for site in ["depot", "port"] {
        for item in ITEMS {
            hub.write(
                json!({"type": "stock.receive", "site": site, "item": item, "quantity": 100}),
            );
        }
    }
    hub
}

#[test]
fn a_card_has_the_handoff_whose_name_another_item_used_before() {
    for rules_version in [3, 4] {
        let mut hub = create_hub(rules_version);
        let acceptance = json!({"type": "handoff.accept", "handoff": "T1"});
        hub.write(json!({"type": "stock.count", "site": "camp", "item": "rice", "counted": 0}));
        hub.write(build_step("offer", "T1", ROUTES[0], "rice", 10));
        hub.write(&acceptance);
        hub.write(build_step("accept", "T1", ROUTES[0], "rice", 19));
        hub.write(build_step("offer", "T1", ROUTES[0], "rice", 20));
        hub.write(build_step("offer", "T1", ROUTES[0], "insulin", 30));
        hub.write(&acceptance);
        assert_eq!(hub.compute_card_balance("depot", "insulin"), 70);
        // This acceptance makes the card replay the rice's handoffs too.
        hub.write(build_step("accept", "T1", ROUTES[0], "insulin", 5));
        assert_eq!(hub.compute_card_balance("camp", "insulin"), 35);
    }
}

fn generate_operation(random: &mut ChaCha8Rng, device: &Device) -> Value {
    let [name, item, site] = [&NAMES[..], &ITEMS, &SITES].map(|list| *list.choose(random).unwrap());
    let (route, quantity) = (*ROUTES.choose(random).unwrap(), random.random_range(9..12));
    let handoffs = device.list_handoffs();
    let open_name = handoffs.choose(random).map_or(name, |row| &row.handoff);
    match (
        random.random_range(0..20),
        device.list_conflicts().choose(random),
    ) {
        (0..6, _) => build_step("offer", name, route, item, quantity),
        (6..9, _) => build_step("accept", name, route, item, quantity),
        (9..12, _) => json!({"type": "handoff.accept", "handoff": open_name}),
        (12, _) => json!({"type": "handoff.accept", "handoff": open_name, "quantity": quantity}),
        (13, _) => json!({"type": "handoff.cancel", "handoff": open_name}),
        (14, _) => {
            json!({"type": "stock.move", "from": route[0], "to": route[1], "item": item, "quantity": 45})
        }
        (15..17, Some(conflict)) => json!({"type": "conflict.correct", "id": conflict.id}),
        (17, Some(conflict)) => json!({"type": "conflict.resolve", "id": conflict.id}),
        _ => json!({"type": "stock.count", "site": site, "item": item, "counted": 4 * quantity}),
    }
}

/// Returns the merged view of three devices. A quarter of the seeds start under rules version 2.
fn generate_history(seed: u64, rules_version: u32) -> Device {
    let random = &mut ChaCha8Rng::seed_from_u64(seed);
    let hub = create_hub(if seed % 4 == 3 { 2 } else { rules_version });
    let mut devices = ["hub", "ana", "bo"].map(|name| hub.create_peer(name, 0));
    let (merge_probability, mut requests) = (random.random_range(0.1..1.0), Vec::new());
    for step in 0..STEP_COUNT {
        if step == STEP_COUNT / 3 {
            devices[0].confirm_change(rules_version, None);
        }
        let index = random.random_range(0..devices.len());
        if random.random_bool(merge_probability) {
            for other in devices.clone() {
                devices[index].pull_entries(&other);
            }
        }
        let mut operation = generate_operation(random, &devices[index]);
        if random.random_bool(0.15) {
            operation = build_batch([operation, generate_operation(random, &devices[index])]);
        }
        let options = WriteOptions {
            skips_precheck: random.random_bool(0.1),
            idempotency_key: random.random_bool(0.5).then(|| random.random()),
        };
        requests.push((index, operation, options));
        let retry = requests.choose(random).filter(|_| random.random_bool(0.15));
        for (index, operation, options) in requests.last().into_iter().chain(retry) {
            devices[*index].clock = step + random.random_range(0..10);
            // The precheck refuses many of these operations.
            let _ = devices[*index].write_with_options(operation, *options);
        }
    }
    let [mut hub, peers @ ..] = devices;
    peers.iter().for_each(|peer| hub.pull_entries(peer));
    hub
}

#[test]
fn every_card_of_a_random_history_ends_at_the_quantity_in_the_view() {
    let read_variable =
        |name, default| std::env::var(name).map_or(default, |text| text.parse().unwrap());
    let first_seed = read_variable("KUMO_LEDGER_FIRST_SEED", 0);
    let seeds = first_seed..first_seed + read_variable("KUMO_LEDGER_SEED_COUNT", SEED_COUNT);
    for (seed, rules_version) in REGRESSION_SEEDS
        .into_iter()
        .chain(seeds)
        .flat_map(|seed| [(seed, 3), (seed, 4)])
    {
        println!("seed {seed}, rules version {rules_version}");
        let hub = generate_history(seed, rules_version);
        let rows = hub.list_stock();
        for (site, item) in SITES
            .into_iter()
            .flat_map(|site| ITEMS.map(|item| (site, item)))
        {
            let row = rows.iter().find(|row| row.site == site && row.item == item);
            let expected = row.map_or(0, |row| row.quantity as i64);
            assert_eq!(
                hub.compute_card_balance(site, item),
                expected,
                "{site} {item}"
            );
        }
    }
}
