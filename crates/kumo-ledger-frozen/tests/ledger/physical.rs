//! Checks the books against a model of the physical goods.
//!
//! Crews act on real shelves and record it on partitioned devices, with few names and skewed clocks.

use std::collections::{BTreeMap, BTreeSet};

use kumo_ledger_frozen::query::{self, HandoffItem};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use crate::device::Device;
use crate::fixture::{ALL, build_batch, merge_objects};

const DEVICE_NAMES: [&str; 4] = ["hub", "ana", "bo", "cy"];
const SITES: [&str; 3] = ["depot", "north", "south"];
const ITEMS: [&str; 2] = ["rice", "nets"];
/// `KUMO_LEDGER_SEED_COUNT` overrides it, and `KUMO_LEDGER_FIRST_SEED` the first seed, 0.
const SEED_COUNT: u64 = 400;
/// A log's count is rejected after another device has seen it applied, and the log counts again.
/// A duplicate acceptance that has seen a shortfall is applied in place of the first, which has not.
/// An applied count has not seen a rejected one that agrees with the books.
/// The second case, with a cancellation, and with a count in place of the shortfall.
const REGRESSION_SEEDS: [u64; 5] = [3828, 10183, 38606, 40151, 70432];
const STEP_COUNT: i64 = 150;

type ShelfKey = (&'static str, &'static str);

#[derive(Clone, Copy, PartialEq)]
enum TruckState {
    InTransit,
    /// The sender has cancelled the handoff, but the goods will arrive.
    CancelledInError,
    Delivered(u64),
    Returned,
}

#[derive(Clone)]
struct Truck {
    waybill: String,
    source: ShelfKey,
    to: &'static str,
    quantity: u64,
    state: TruckState,
}

impl Truck {
    fn matches(&self, handoff: &HandoffItem) -> bool {
        handoff.handoff.split('~').next() == Some(&self.waybill)
            && (&*handoff.from, &*handoff.item) == self.source
            && handoff.to == self.to
    }

    fn build_operation(&self, operation_type: &str, quantity: u64) -> Value {
        let (from, item) = self.source;
        json!({"type": operation_type, "handoff": self.waybill, "from": from, "to": self.to, "item": item, "quantity": quantity})
    }
}

struct World {
    random: ChaCha8Rng,
    devices: Vec<Device>,
    /// The index of the device that records the current step.
    device_index: usize,
    shelves: BTreeMap<ShelfKey, u64>,
    trucks: Vec<Truck>,
    has_counts: bool,
}

fn build_stock(verb: &str, (site, item): ShelfKey, fields: Value) -> Value {
    merge_objects(
        json!({"type": format!("stock.{verb}"), "site": site, "item": item}),
        fields,
    )
}

impl World {
    fn new(seed: u64) -> Self {
        let keys = SITES
            .into_iter()
            .flat_map(|site| ITEMS.map(|item| (site, item)));
        Self {
            random: ChaCha8Rng::seed_from_u64(seed),
            devices: DEVICE_NAMES.map(|name| Device::new(name, 2)).into(),
            device_index: 0,
            shelves: keys.map(|key| (key, 0)).collect(),
            trucks: Vec::new(),
            has_counts: seed.is_multiple_of(2),
        }
    }

    fn device(&mut self) -> &mut Device {
        &mut self.devices[self.device_index]
    }

    fn choose_device(&mut self) {
        self.device_index = self.random.random_range(0..self.devices.len());
    }

    /// Moves the goods if the shelves have them and the device accepts `operation`. Returns whether it did.
    fn record_movement(&mut self, operation: Value, changes: &[(ShelfKey, i64)]) -> bool {
        let mut shelves = self.shelves.clone();
        for (key, change) in changes {
            match shelves[key].checked_add_signed(*change) {
                Some(quantity) => shelves.insert(*key, quantity),
                None => return false,
            };
        }
        let is_recorded = self.device().try_write(operation).is_ok();
        if is_recorded {
            self.shelves = shelves;
        }
        is_recorded
    }

    fn run_step(&mut self) {
        self.choose_device();
        let [site, to] = SITES.sample_array(&mut self.random).unwrap();
        let item = *ITEMS.choose(&mut self.random).unwrap();
        let (key, quantity) = ((site, item), self.random.random_range(1..6_i64));
        let issue = build_stock("issue", key, json!({"quantity": quantity}));
        let transfer = json!({"type": "stock.move", "from": site, "to": to, "item": item, "quantity": quantity});
        let (debit, credit) = ((key, -quantity), ((to, item), quantity));
        let name = format!("WB-{}", self.random.random_range(0..3));
        let reservation =
            json!({"quantity": quantity, "reservation": format!("{name} {site} {item}")});
        let (operation, changes) = match self.random.random_range(0..28) {
            0..3 => (
                build_stock("receive", key, json!({"quantity": 2 * quantity})),
                vec![(key, 2 * quantity)],
            ),
            3..6 => (issue, vec![debit]),
            6..9 => (transfer, vec![debit, credit]),
            9 => (
                build_stock("adjust", key, json!({"delta": -quantity})),
                vec![debit],
            ),
            10 => (build_batch([transfer, issue]), vec![debit, credit, debit]),
            11 => (build_stock("reserve", key, reservation), vec![]),
            12 => return self.use_reservation(),
            13..16 => return self.send_truck(name, key, to, quantity as u64),
            16..20 => return self.end_trip(),
            20 | 21 if self.has_counts => return self.count_with_discrepancy(key),
            22 => return self.correct_random_conflict(),
            _ => return self.pull_from_random_device(),
        };
        self.record_movement(operation, &changes);
    }

    fn use_reservation(&mut self) {
        let name = self.device().name;
        let reservations = query::list_reservations(&self.device().replay, ALL)
            .unwrap()
            .items;
        let Some(row) = reservations.iter().find(|row| row.holder == name) else {
            return;
        };
        let (key, quantity) = (
            self.find_shelf(&row.site, &row.item),
            self.random.random_range(0..=row.quantity),
        );
        if quantity == 0 {
            self.device()
                .write(json!({"type": "stock.release", "reservation": row.reservation}));
        } else {
            let fields = json!({"quantity": quantity, "reservation": row.reservation});
            self.record_movement(
                build_stock("issue", key, fields),
                &[(key, -(quantity as i64))],
            );
        }
    }

    fn find_shelf(&self, site: &str, item: &str) -> ShelfKey {
        *self
            .shelves
            .keys()
            .find(|key| **key == (site, item))
            .unwrap()
    }

    /// Waybills share names. Two with the same name, sites and item could not be told apart at the gate.
    fn send_truck(&mut self, waybill: String, source: ShelfKey, to: &'static str, quantity: u64) {
        let is_same =
            |other: &Truck| (&other.waybill, other.source, other.to) == (&waybill, source, to);
        if self.trucks.iter().any(is_same) {
            return;
        }
        let truck = Truck {
            waybill,
            source,
            to,
            quantity,
            state: TruckState::InTransit,
        };
        let offer = truck.build_operation("handoff.offer", quantity);
        if self.record_movement(offer, &[(source, -(quantity as i64))]) {
            self.trucks.push(truck);
        }
    }

    /// A truck arrives or returns, or a device records that again, or cancels goods that do arrive.
    fn end_trip(&mut self) {
        let index = self
            .trucks
            .len()
            .saturating_sub(self.random.random_range(1..5));
        let Some(truck) = self.trucks.get(index).cloned() else {
            return;
        };
        if truck.state != TruckState::Returned && self.random.random_bool(0.7) {
            return self.accept_truck(index);
        }
        let handoffs = self.device().list_handoffs();
        let Some(handoff) = handoffs.iter().find(|handoff| truck.matches(handoff)) else {
            return;
        };
        self.device()
            .write(json!({"type": "handoff.cancel", "handoff": handoff.handoff}));
        if truck.state == TruckState::InTransit && self.random.random_bool(0.5) {
            *self.shelves.get_mut(&truck.source).unwrap() += truck.quantity;
            self.trucks[index].state = TruckState::Returned;
        } else if truck.state == TruckState::InTransit {
            self.trucks[index].state = TruckState::CancelledInError;
        }
    }

    fn accept_truck(&mut self, index: usize) {
        let truck = self.trucks[index].clone();
        let (quantity, change) = match truck.state {
            TruckState::Delivered(quantity) => (quantity, 0),
            _ => {
                let quantity = truck.quantity - u64::from(self.random.random_bool(0.2));
                (quantity, quantity as i64)
            }
        };
        let handoffs = self.device().list_handoffs();
        let acceptance = match handoffs.iter().find(|handoff| truck.matches(handoff)) {
            Some(handoff) => {
                json!({"type": "handoff.accept", "handoff": handoff.handoff, "quantity": quantity})
            }
            None => truck.build_operation("handoff.accept", quantity),
        };
        let is_recorded = self.record_movement(acceptance, &[((truck.to, truck.source.1), change)]);
        assert!(
            is_recorded || matches!(truck.state, TruckState::Delivered(_)),
            "an arrival was refused"
        );
        self.trucks[index].state = TruckState::Delivered(quantity);
    }

    /// Goods may have been lost or found just before the count.
    fn count_with_discrepancy(&mut self, key: ShelfKey) {
        let change = *[0, 0, 0, -2, -1, 1].choose(&mut self.random).unwrap();
        let counted = self.shelves[&key].saturating_add_signed(change);
        self.record_movement(
            build_stock("count", key, json!({"counted": counted})),
            &[(key, change)],
        );
    }

    fn correct_random_conflict(&mut self) {
        let conflicts = self.device().list_conflicts();
        match conflicts.choose(&mut self.random) {
            Some(conflict) if self.random.random_bool(0.3) => {
                self.device().correct_group(&conflict.id);
            }
            Some(conflict) => self.device().correct_conflict(&conflict.id),
            None => {}
        }
    }

    fn recount_random_row(&mut self) {
        let rows = query::list_recounts(&self.device().replay, None, None, ALL)
            .unwrap()
            .items;
        if let Some(row) = rows.choose(&mut self.random) {
            let key = self.find_shelf(&row.site, &row.item);
            let count = build_stock("count", key, json!({"counted": self.shelves[&key]}));
            self.device().write(count);
        }
    }

    fn pull_from_random_device(&mut self) {
        let other = self.devices.choose(&mut self.random).unwrap().clone();
        self.device().pull_entries(&other);
        if self.device_index == 0 && self.random.random_bool(0.3) {
            self.device().confirm_order();
        }
    }

    fn merge_all(&mut self) {
        let (hub, others) = self.devices.split_first_mut().unwrap();
        others.shuffle(&mut self.random);
        others.iter().for_each(|other| hub.pull_entries(other));
        others
            .iter_mut()
            .for_each(|other| hub.exchange_entries(other));
    }

    /// Every device corrects and recounts by itself, so most of the work is done more than once.
    fn run_decision_round(&mut self, has_recounts: bool) {
        for _ in 0..self.random.random_range(1..30) {
            self.choose_device();
            match has_recounts && self.random.random_bool(0.3) {
                true => self.recount_random_row(),
                false => self.correct_random_conflict(),
            }
        }
        self.merge_all();
    }

    /// Asserts that each row equals its shelf or needs a recount, and returns how many need one.
    fn check_books(&self) -> usize {
        let (hub, mut recount_count) = (&self.devices[0], 0);
        let rows = hub.list_stock();
        for (&(site, item), &expected) in &self.shelves {
            let row = rows.iter().find(|row| row.site == site && row.item == item);
            let quantity = row.map_or(0, |row| row.quantity);
            assert_eq!(
                hub.sample_card_balance(site, item),
                quantity as i64,
                "card of {site} {item}"
            );
            match row.is_some_and(|row| row.needs_recount) {
                true => recount_count += 1,
                false => assert_eq!(quantity, expected, "{site} {item}"),
            }
        }
        recount_count
    }

    fn check_trucks(&self) {
        let (hub, mut expected_loss) = (&self.devices[0], 0);
        let mut handoffs = hub.list_handoffs();
        for truck in &self.trucks {
            let quantities: Vec<_> = (handoffs.extract_if(.., |handoff| truck.matches(handoff)))
                .map(|handoff| handoff.quantity)
                .collect();
            assert_eq!(
                quantities,
                Vec::from_iter((truck.state == TruckState::InTransit).then_some(truck.quantity))
            );
            if let TruckState::Delivered(quantity) = truck.state {
                expected_loss += truck.quantity - quantity;
            }
        }
        assert_eq!(handoffs, []);
        assert_eq!(
            query::list_early_receipts(&hub.replay, ALL).unwrap().items,
            []
        );
        let losses = query::list_losses(&hub.replay, None, None, ALL)
            .unwrap()
            .items;
        assert_eq!(
            losses.iter().map(|row| row.quantity).sum::<u64>(),
            expected_loss
        );
    }
}

#[derive(Debug, Default)]
struct Coverage {
    /// The operation type and the reason of the conflicts after the merge.
    conflict_kinds: BTreeSet<String>,
    conflict_count: usize,
    recount_count: usize,
    row_count: usize,
}

fn run_seed(seed: u64, coverage: &mut Coverage) {
    let mut world = World::new(seed);
    let clock_offsets = DEVICE_NAMES.map(|_| world.random.random_range(-STEP_COUNT..STEP_COUNT));
    for time in 0..STEP_COUNT {
        for (device, offset) in world.devices.iter_mut().zip(clock_offsets) {
            device.clock = time + offset / (1 + seed as i64 % 5).pow(2);
        }
        world.run_step();
    }
    for index in 0..world.trucks.len() {
        if world.trucks[index].state == TruckState::CancelledInError {
            world.accept_truck(index);
        }
    }
    world.merge_all();
    for conflict in world.devices[0].list_conflicts() {
        let operation: Value = conflict.operation.get().parse().unwrap();
        (coverage.conflict_kinds).insert(format!(
            "{} {}",
            operation["type"].as_str().unwrap(),
            conflict.reason
        ));
        coverage.conflict_count += 1;
    }
    // Recounts would hide a wrong correction, so most seeds check the corrections alone first.
    let mut has_recounts = seed.is_multiple_of(3);
    for _ in 0..100 {
        if world.devices[0].list_conflicts().is_empty() {
            let recount_count = world.check_books();
            world.check_trucks();
            if !std::mem::replace(&mut has_recounts, true) {
                coverage.recount_count += recount_count;
                coverage.row_count += world.shelves.len();
            }
            if recount_count == 0 {
                return;
            }
        }
        world.run_decision_round(has_recounts);
    }
    panic!("the ledger still asks for decisions after 100 rounds");
}

#[test]
fn books_equal_the_shelves_after_the_requested_corrections() {
    let seed_count =
        std::env::var("KUMO_LEDGER_SEED_COUNT").map_or(SEED_COUNT, |count| count.parse().unwrap());
    let first_seed =
        std::env::var("KUMO_LEDGER_FIRST_SEED").map_or(0, |seed| seed.parse().unwrap());
    let mut coverage = Coverage::default();
    for seed in (first_seed..first_seed + seed_count).chain(REGRESSION_SEEDS) {
        let run = std::panic::AssertUnwindSafe(|| run_seed(seed, &mut coverage));
        assert!(std::panic::catch_unwind(run).is_ok(), "seed {seed} failed");
    }
    println!("{coverage:#?}");
    for kind in [
        "batch insufficient_stock",
        "handoff.accept not_found",
        "handoff.cancel not_found",
        "handoff.offer already_exists",
        "handoff.offer insufficient_stock",
        "stock.count concurrent_count",
        "stock.issue not_found",
        "stock.move insufficient_stock",
        "stock.reserve already_exists",
    ] {
        assert!(coverage.conflict_kinds.contains(kind), "no seed has {kind}");
    }
    // Rules that flagged every row would satisfy the other assertions.
    assert!((1..coverage.row_count / 2).contains(&coverage.recount_count));
}
