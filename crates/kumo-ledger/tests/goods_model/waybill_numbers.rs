//! How many rows are flagged after weeks of deliveries between tablets that are often offline.

use std::collections::BTreeMap;

use rand::RngExt;
use rand::seq::IndexedRandom;
use serde_json::{Value, json};

use crate::fleet::{Fleet, HOUR_MS, HUB_COUNT, Precheck, RULES_VERSION};
use crate::world::{list_conflicts, read_row};

const SITES: [&str; 4] = ["depot", "north", "south", "east"];
const TABLETS_PER_SITE: usize = 2;
const ITEM_COUNT: usize = 40;
const WEEK_COUNT: usize = 4;
const DAILY_TRIP_COUNT: usize = 10;

struct Trip {
    name: String,
    from: &'static str,
    to: &'static str,
    /// Each item, its dispatched quantity, and the quantity that arrives.
    lines: Vec<(String, i64, i64)>,
    arrival_step: usize,
}

struct Deliveries {
    fleet: Fleet,
    shelves: BTreeMap<(&'static str, String), i64>,
    trips: Vec<Trip>,
}

impl Deliveries {
    fn new(seed: u64) -> Self {
        let mut fleet = Fleet::new(seed, SITES.len() * TABLETS_PER_SITE, RULES_VERSION, None);
        let mut shelves = BTreeMap::new();
        for site in SITES {
            for item in (0..ITEM_COUNT).map(|index| format!("item-{index}")) {
                let receipt =
                    json!({"type": "stock.receive", "site": site, "item": item, "quantity": 5000});
                fleet.write_entry(0, &receipt, Precheck::On).unwrap();
                shelves.insert((site, item), 5000);
            }
        }
        fleet.max_checkpoint_length = 400;
        (0..fleet.nodes.len()).for_each(|node| fleet.synchronize_with_hub(node));
        Self {
            fleet,
            shelves,
            trips: Vec::new(),
        }
    }

    fn choose_tablet(&mut self, site: &str) -> usize {
        let index = SITES.iter().position(|other| *other == site).unwrap();
        HUB_COUNT + TABLETS_PER_SITE * index + self.fleet.random.random_range(0..TABLETS_PER_SITE)
    }

    /// If its tablet still shows `name` in transit, the clerk takes another number.
    fn dispatch_trip(&mut self, mut name: String, step: usize) {
        let random = &mut self.fleet.random;
        let [mut from, mut to] = SITES.sample_array(random).unwrap();
        if random.random_bool(0.7) {
            (from, to) = (SITES[0], *SITES[1..].choose(random).unwrap());
        }
        let (first_item, line_count) = (
            random.random_range(0..ITEM_COUNT),
            random.random_range(1..=3),
        );
        let lines = Vec::from_iter((0..line_count).map(|offset| {
            let quantity = 10 * random.random_range(1..=5);
            let loss = random.random_range(1..=3) * i64::from(random.random_bool(0.1));
            (
                format!("item-{}", (first_item + offset) % ITEM_COUNT),
                quantity,
                quantity - loss,
            )
        }));
        let arrival_step = step + random.random_range(1..DAILY_TRIP_COUNT);
        let mut dispatch = match &lines[..] {
            [(item, quantity, _)] => {
                json!({"type": "handoff.offer", "item": item, "quantity": quantity})
            }
            _ => {
                let lines = lines
                    .iter()
                    .map(|(item, quantity, _)| json!({"item": item, "quantity": quantity}));
                json!({"type": "shipment.dispatch", "lines": Vec::from_iter(lines)})
            }
        };
        (dispatch["from"], dispatch["to"]) = (json!(from), json!(to));
        let node = self.choose_tablet(from);
        for attempt in 0.. {
            dispatch[if line_count == 1 {
                "handoff"
            } else {
                "shipment"
            }] = json!(name);
            if self
                .fleet
                .write_entry(node, &dispatch, Precheck::On)
                .is_some()
            {
                break;
            }
            assert!(attempt < 9, "{dispatch} is refused");
            name.push('b');
        }
        for (item, quantity, _) in &lines {
            *self.shelves.get_mut(&(from, item.clone())).unwrap() -= quantity;
        }
        self.trips.push(Trip {
            name,
            from,
            to,
            lines,
            arrival_step,
        });
    }

    fn receive_trip(
        &mut self,
        Trip {
            name,
            from,
            to,
            lines,
            ..
        }: Trip,
    ) {
        let mut receipt: Value = match &lines[..] {
            [(item, _, quantity)] => {
                json!({"type": "handoff.accept", "handoff": name, "item": item, "quantity": quantity})
            }
            _ => {
                let lines = (lines.iter()).map(|(item, expected, quantity)| json!({"item": item, "expected": expected, "quantity": quantity}));
                json!({"type": "shipment.receive", "shipment": name, "site": to, "lines": Vec::from_iter(lines)})
            }
        };
        (receipt["from"], receipt["to"]) = (json!(from), json!(to));
        let node = self.choose_tablet(to);
        if self
            .fleet
            .write_entry(node, &receipt, Precheck::On)
            .is_none()
        {
            receipt["additional"] = json!(true);
            self.fleet
                .write_entry(node, &receipt, Precheck::On)
                .unwrap();
        }
        for (item, _, quantity) in lines {
            *self.shelves.get_mut(&(to, item)).unwrap() += quantity;
        }
    }

    fn correct_conflicts(&mut self) {
        self.fleet.synchronize_with_hub(0);
        for id in list_conflicts(self.fleet.confirmed_view()) {
            let correction = json!({"type": "conflict.correct", "id": id.to_string()});
            self.fleet
                .write_entry(0, &correction, Precheck::On)
                .unwrap();
        }
        self.fleet.synchronize_with_hub(0);
    }
}

/// Returns the percentages of flagged and of right rows. No row is counted, so no flag is ever cleared by a clerk.
fn measure_rows(
    has_weekly_numbers: bool,
    daily_sync_probability: f64,
    fleet_count: u64,
) -> [f64; 2] {
    let (mut flagged_count, mut right_count, mut row_count) = (0, 0, 0);
    let weekly_trip_count = 7 * DAILY_TRIP_COUNT;
    for seed in 0..fleet_count {
        let mut deliveries = Deliveries::new(seed);
        for step in 0..WEEK_COUNT * weekly_trip_count + DAILY_TRIP_COUNT {
            deliveries.fleet.now_ms += 24 * HOUR_MS / DAILY_TRIP_COUNT as i64;
            if step < WEEK_COUNT * weekly_trip_count {
                let number = if has_weekly_numbers {
                    step % weekly_trip_count
                } else {
                    step
                };
                deliveries.dispatch_trip(format!("WB-{number}"), step);
            }
            for trip in Vec::from_iter(
                deliveries
                    .trips
                    .extract_if(.., |trip| trip.arrival_step == step),
            ) {
                deliveries.receive_trip(trip);
            }
            for node in HUB_COUNT..deliveries.fleet.nodes.len() {
                if (deliveries.fleet.random)
                    .random_bool(daily_sync_probability / DAILY_TRIP_COUNT as f64)
                {
                    deliveries.fleet.synchronize_with_hub(node);
                }
            }
            if step % DAILY_TRIP_COUNT == 0 {
                deliveries.correct_conflicts();
            }
        }
        deliveries.fleet.confirm_all_entries();
        deliveries.correct_conflicts();
        for ((site, item), &shelf) in &deliveries.shelves {
            let row = read_row(deliveries.fleet.confirmed_view(), site, item);
            assert!(
                row.balance == shelf || row.needs_recount(),
                "seed {seed}: {item} at {site} has {row:?}; expected {shelf}"
            );
            flagged_count += u32::from(row.needs_recount());
            right_count += u32::from(row.balance == shelf);
            row_count += 1;
        }
    }
    let percentages =
        [flagged_count, right_count].map(|count| 100.0 * f64::from(count) / f64::from(row_count));
    println!(
        "weekly numbers: {has_weekly_numbers}, {daily_sync_probability} syncs per day: {percentages:.1?} % flagged and right"
    );
    percentages
}

#[test]
fn at_most_5_percent_of_rows_are_flagged_with_unique_or_weekly_numbers() {
    for has_weekly_numbers in [false, true] {
        for daily_sync_probability in [1.0, 0.25] {
            let [flagged, right] = measure_rows(has_weekly_numbers, daily_sync_probability, 4);
            assert!(flagged <= 5.0 && right >= 99.0);
        }
    }
}
