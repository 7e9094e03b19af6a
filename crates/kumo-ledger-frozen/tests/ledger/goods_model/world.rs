//! Crews that act on real shelves, and record it on partitioned devices.

use std::collections::BTreeMap;

use kumo_ledger_frozen::query;
use kumo_log::EntryId;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use super::Feature::{self, *};
use super::device::{Device, WriteOptions};
use super::fixture::{ALL, build_batch, merge_objects};
use super::trucks::Truck;
use super::{FULL_FEATURE_VERSION, RULES_VERSION};

const DEVICE_NAMES: [&str; 4] = ["hub", "ana", "bo", "cy"];
const SITES: [&str; 3] = ["depot", "north", "south"];
const ITEMS: [&str; 2] = ["rice", "nets"];

pub type ShelfKey = (&'static str, &'static str);

#[derive(Clone, Default)]
pub struct Shelf {
    pub quantity: u64,
    /// The goods of which the records give no evidence. The books may be lower by this much.
    pub hidden_quantity: u64,
    imported_quantity: Option<i64>,
}

/// An entry with a plain movement.
#[derive(Clone)]
pub struct Movement {
    pub operation: Value,
    pub changes: Vec<(ShelfKey, i64)>,
    /// Present if the entry is wrong: the operations that it should have had.
    pub replacement: Option<Vec<Value>>,
    pub is_resolved: bool,
}

pub struct World {
    pub features: Vec<Feature>,
    pub random: ChaCha8Rng,
    pub devices: Vec<Device>,
    /// The index of the device that records the current step.
    pub device_index: usize,
    pub step: usize,
    pub shelves: BTreeMap<ShelfKey, Shelf>,
    pub trucks: Vec<Truck>,
    pub movements: BTreeMap<EntryId, Movement>,
    pub operations: BTreeMap<EntryId, Value>,
    pub guaranteed_ids: Vec<EntryId>,
    /// The shelves of the short deliveries that equal their waybill's last load, which may have a flag.
    pub discrepancy_keys: Vec<ShelfKey>,
    /// The retry of each write that has one.
    retry_ids: BTreeMap<EntryId, EntryId>,
    pub trace: Vec<String>,
}

pub fn build_stock(verb: &str, (site, item): ShelfKey, fields: Value) -> Value {
    merge_objects(
        json!({"type": format!("stock.{verb}"), "site": site, "item": item}),
        fields,
    )
}

impl World {
    pub fn new(seed: u64, features: Vec<Feature>) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let rules_version = match features.contains(&Upgrade) {
            true => random.random_range(1..FULL_FEATURE_VERSION),
            false if features.contains(&IntermediateVersion) => FULL_FEATURE_VERSION,
            false => RULES_VERSION,
        };
        let keys = SITES
            .into_iter()
            .flat_map(|site| ITEMS.map(|item| (site, item)));
        Self {
            features,
            random,
            devices: DEVICE_NAMES
                .map(|name| Device::new(name, rules_version))
                .into(),
            device_index: 0,
            step: 0,
            shelves: keys.map(|key| (key, Shelf::default())).collect(),
            trucks: Vec::new(),
            movements: BTreeMap::new(),
            operations: BTreeMap::new(),
            guaranteed_ids: Vec::new(),
            discrepancy_keys: Vec::new(),
            retry_ids: BTreeMap::new(),
            trace: vec![format!("rules version {rules_version}")],
        }
    }

    pub fn device(&mut self) -> &mut Device {
        &mut self.devices[self.device_index]
    }

    pub fn choose_device(&mut self) {
        self.device_index = self.random.random_range(0..self.devices.len());
    }

    /// Before an upgrade, crews do only what the earlier version records rightly.
    pub fn is_enabled(&self, feature: Feature) -> bool {
        self.features.contains(&feature)
            && (self.devices[0].rules_version >= FULL_FEATURE_VERSION
                || [Counts, DisputedHandoffs, Reservations].contains(&feature)
                || (feature == ReusedWaybills && self.features.contains(&LegacyReuse)))
    }

    pub fn find_shelf(&self, site: &str, item: &str) -> Option<ShelfKey> {
        self.shelves
            .keys()
            .copied()
            .find(|key| *key == (site, item))
    }

    pub fn run_steps(&mut self) {
        if self.features.contains(&ManyRows) {
            let build_receipt = |index: u32| json!({"type": "stock.receive", "site": "north", "item": index.to_string(), "quantity": 1});
            self.device()
                .write(build_batch((0..260).map(build_receipt)));
        }
        for key in Vec::from_iter(self.shelves.keys().copied()) {
            let quantity = self.random.random_range(1..12);
            self.record_changes(
                build_stock("receive", key, json!({"quantity": quantity})),
                &[(key, quantity)],
            );
            if self.is_enabled(Reservations) && self.random.random_bool(0.5) {
                self.reserve_stock(key, quantity);
            }
        }
        self.device().confirm_order();
        self.merge_all();
        // In a long history, a later count or flag hides most errors.
        let step_count = *[20, 40, 80, 140].choose(&mut self.random).unwrap();
        let [second_item_share, merge_probability] =
            [(); 2].map(|()| *[0.0, 0.1, 0.5].choose(&mut self.random).unwrap());
        let max_skew = *[1, 10, 150].choose(&mut self.random).unwrap();
        let clock_offsets = DEVICE_NAMES.map(|_| self.random.random_range(-max_skew..max_skew));
        let [upgrade_step, deliveries_step] =
            [(); 2].map(|()| self.random.random_range(1..=step_count));
        for step in 1..=step_count {
            self.step = step;
            for (device, offset) in self.devices.iter_mut().zip(clock_offsets) {
                device.clock = step as i64 + offset;
            }
            let has_intermediate_version = self.features.contains(&IntermediateVersion);
            if step == upgrade_step && self.features.contains(&Upgrade) {
                let rules_version = match has_intermediate_version {
                    true => FULL_FEATURE_VERSION,
                    false => RULES_VERSION,
                };
                self.confirm_change(rules_version, None);
            }
            if has_intermediate_version && step == (upgrade_step + step_count) / 2 {
                self.confirm_change(RULES_VERSION, self.devices[0].revoked_name);
            }
            let previous_index = self.device_index;
            self.choose_device();
            if self.is_enabled(Sequential) {
                self.pull_from_device(previous_index);
            }
            if step == deliveries_step && self.is_enabled(ManyDeliveries) {
                let build_acceptance = |index: u32| json!({"type": "handoff.accept", "handoff": index.to_string(), "from": "port", "to": "north", "item": "soap", "quantity": 1});
                self.record_changes(build_batch((0..64).map(build_acceptance)), &[]);
            }
            self.run_step(second_item_share, merge_probability);
        }
    }

    fn run_step(&mut self, second_item_share: f64, merge_probability: f64) {
        let [site, to] = SITES.sample_array(&mut self.random).unwrap();
        let mut items = ITEMS;
        items.rotate_left(usize::from(self.random.random_bool(second_item_share)));
        let [item, other_item] = items;
        let (key, quantity) = ((site, item), self.random.random_range(1..6_i64));
        let issue = build_stock("issue", key, json!({"quantity": quantity}));
        let transfer = json!({"type": "stock.move", "from": site, "to": to, "item": item, "quantity": quantity});
        let (debit, credit) = ((key, -quantity), ((to, item), quantity));
        match self.random.random_range(0..44) {
            0..3 => self.record_movement(
                build_stock("receive", key, json!({"quantity": quantity})),
                vec![(key, quantity)],
            ),
            3..6 => self.record_movement(issue, vec![debit]),
            6..9 => self.record_movement(transfer, vec![debit, credit]),
            9 => self.record_movement(
                build_stock("adjust", key, json!({"delta": -quantity})),
                vec![debit],
            ),
            10 => self.record_movement(build_batch([transfer, issue]), vec![debit, credit, debit]),
            11..15 => self.send_truck(key, to, quantity as u64),
            15..21 => self.end_trip(),
            21 | 22 => self.decide_random_conflict(),
            23 | 24 if self.is_enabled(Counts) => self.count_with_discrepancy(key),
            25 if self.is_enabled(Reservations) => self.reserve_stock(key, quantity + 2),
            26..29 if self.is_enabled(Reservations) => self.use_reservation(),
            29 if self.is_enabled(Resolves) => {
                self.record_mistake(transfer, vec![debit, credit], None)
            }
            30 if self.is_enabled(Resolves) => {
                self.record_mistake(issue, vec![debit], Some((site, other_item)))
            }
            31 | 32 if self.is_enabled(UnrecordedGoods) => {
                let shelf = self.shelves.get_mut(&key).unwrap();
                shelf.quantity += 5;
                shelf.hidden_quantity += 5;
                self.trace.push(format!("{key:?} gets 5 unrecorded"));
            }
            33 | 34 if self.is_enabled(Imports) => self.import_stock((site, "rice"), quantity),
            35 if self.is_enabled(Removal) => {
                let hub = &self.devices[0];
                self.confirm_change(hub.rules_version, hub.revoked_name.xor(Some("cy")))
            }
            36 if self.random.random_bool(merge_probability) => self.merge_all(),
            37.. => self.pull_from_random_device(),
            _ => {}
        }
    }

    fn confirm_change(&mut self, rules_version: u32, revoked_name: Option<&'static str>) {
        self.trace.push(format!(
            "hub confirms version {rules_version}, revoked {revoked_name:?}"
        ));
        self.devices[0].confirm_change(rules_version, revoked_name);
    }

    pub fn write_entry(&mut self, operation: &Value, options: WriteOptions) -> Option<EntryId> {
        let id = self.device().write_with_options(operation, options).ok()?;
        self.operations.insert(id, operation.clone());
        let (name, outcome) = (self.device().name, self.device().get_outcome(id));
        self.trace.push(format!(
            "{name} writes {id} ({outcome}): {operation:.400}",
            operation = operation.to_string()
        ));
        Some(id)
    }

    /// Moves the goods if the shelves have them and the device accepts `operation`.
    pub fn record_changes(
        &mut self,
        operation: Value,
        changes: &[(ShelfKey, i64)],
    ) -> Option<EntryId> {
        let mut shelves = self.shelves.clone();
        for (key, change) in changes {
            let shelf = shelves.get_mut(key).unwrap();
            shelf.quantity = shelf.quantity.checked_add_signed(*change)?;
        }
        let id = match self.is_enabled(Retries)
            && self.device().rules_version >= FULL_FEATURE_VERSION
            && self.random.random_bool(0.08)
        {
            true => self.write_twice(&operation)?,
            false => {
                let is_plain = ["stock.issue", "stock.move"]
                    .iter()
                    .any(|name| operation["type"] == *name);
                // A mistaken entry has other `changes`, and is saved only if its device applies it.
                let is_accurate = changes
                    .first()
                    .is_some_and(|(key, _)| operation["item"] == key.1);
                let options = WriteOptions {
                    skips_precheck: self.is_enabled(SkippedPrechecks)
                        && !self.is_enabled(UnrecordedGoods)
                        && is_plain
                        && is_accurate
                        && operation["reservation"].is_null(),
                    ..WriteOptions::default()
                };
                self.write_entry(&operation, options)?
            }
        };
        self.shelves = shelves;
        Some(id)
    }

    /// The write reaches a peer, the device is restored from a backup, and the client retries.
    fn write_twice(&mut self, operation: &Value) -> Option<EntryId> {
        let options = WriteOptions {
            idempotency_key: Some(self.random.random()),
            ..WriteOptions::default()
        };
        let (backup, own_index) = (self.device().clone(), self.device_index);
        let id = self.write_entry(operation, options)?;
        self.device_index = (own_index + 1) % self.devices.len();
        self.pull_from_device(own_index);
        (self.devices[own_index], self.device_index) = (backup, own_index);
        self.device().incarnation += 1;
        self.trace
            .push("the writer is restored, and retries".to_owned());
        self.pull_from_random_device();
        if let Some(retry_id) = self.write_entry(operation, options) {
            self.retry_ids.insert(id, retry_id);
        }
        Some(id)
    }

    /// Whether the current device has the entry `id` or its retry.
    pub fn has_seen_write(&self, id: EntryId) -> bool {
        let device = &self.devices[self.device_index];
        device.has_entry(id)
            || self
                .retry_ids
                .get(&id)
                .is_some_and(|&retry_id| device.has_entry(retry_id))
    }

    fn record_movement(&mut self, operation: Value, changes: Vec<(ShelfKey, i64)>) {
        if let Some(id) = self.record_changes(operation.clone(), &changes) {
            self.movements.insert(
                id,
                Movement {
                    operation,
                    changes,
                    replacement: None,
                    is_resolved: false,
                },
            );
        }
    }

    /// Records goods that stay where they are. The crew may take them from `actual_key` instead.
    fn record_mistake(
        &mut self,
        operation: Value,
        mut changes: Vec<(ShelfKey, i64)>,
        actual_key: Option<ShelfKey>,
    ) {
        let (key, change) = changes[0];
        let actual_changes = Vec::from_iter(actual_key.map(|key| (key, change)));
        if self.shelves[&key].quantity < change.unsigned_abs()
            && let Some(id) = self.record_changes(operation.clone(), &actual_changes)
        {
            changes.extend(actual_changes);
            let replacement =
                Some(Vec::from_iter(actual_key.map(|key| {
                    build_stock("issue", key, json!({"quantity": -change}))
                })));
            self.trace
                .push(format!("that should have been {replacement:?}"));
            self.movements.insert(
                id,
                Movement {
                    operation,
                    changes,
                    replacement,
                    is_resolved: false,
                },
            );
        }
    }

    fn reserve_stock(&mut self, key: ShelfKey, quantity: i64) {
        let (name, holder) = (
            format!("R{}", self.random.random_range(0..9)),
            DEVICE_NAMES.choose(&mut self.random),
        );
        self.record_changes(
            build_stock(
                "reserve",
                key,
                json!({"quantity": quantity, "reservation": name, "holder": holder}),
            ),
            &[],
        );
    }

    fn use_reservation(&mut self) {
        let name = self.device().name;
        let mut rows = query::list_reservations(&self.device().replay, ALL)
            .unwrap()
            .items;
        rows.retain(|row| row.holder == name || name == "hub");
        let Some(row) = rows.choose(&mut self.random) else {
            return;
        };
        let (key, quantity) = (
            self.find_shelf(&row.site, &row.item).unwrap(),
            self.random.random_range(0..=row.quantity as i64),
        );
        if quantity == 0 {
            self.record_changes(
                json!({"type": "stock.release", "reservation": row.reservation}),
                &[],
            );
            return;
        }
        let issue = build_stock(
            "issue",
            key,
            json!({"quantity": quantity, "reservation": row.reservation}),
        );
        if self.random.random_bool(0.3) {
            // Another item can make this draw a conflict.
            let other_key = (key.0, ITEMS[usize::from(key.1 == ITEMS[0])]);
            let batch = build_batch([
                issue,
                build_stock("issue", other_key, json!({"quantity": 3})),
            ]);
            self.record_changes(batch, &[(key, -quantity), (other_key, -3)]);
            return;
        }
        let incarnation = self.device().incarnation;
        if let Some(id) = self.record_changes(issue, &[(key, -quantity)])
            && self.device().incarnation == incarnation
            && self.device().rules_version >= FULL_FEATURE_VERSION
            && self.device().is_last_issue_guaranteed()
        {
            self.guaranteed_ids.push(id);
        }
    }

    /// The first import of a shelf is right. Another file may have another quantity.
    fn import_stock(&mut self, key: ShelfKey, quantity: i64) {
        let (quantity, change) = match self.shelves[&key].imported_quantity {
            Some(imported) => (imported + i64::from(self.random.random_bool(0.3)), 0),
            None => (quantity, quantity),
        };
        let marker = format!("import/{}/{}", key.0, key.1);
        let batch = build_batch([
            json!({"type": "kv.transact", "conditions": [{"key": marker, "absent": true}], "mutations": [{"key": marker, "put": quantity}]}),
            build_stock("receive", key, json!({"quantity": quantity})),
        ]);
        if self.record_changes(batch, &[(key, change)]).is_some() {
            self.shelves
                .get_mut(&key)
                .unwrap()
                .imported_quantity
                .get_or_insert(quantity);
        }
    }

    /// Goods may have been lost or found just before the count.
    fn count_with_discrepancy(&mut self, key: ShelfKey) {
        // Version 1 has no flag for a concurrent count.
        let is_synchronous = self.devices[0].rules_version == 1;
        if is_synchronous {
            self.merge_all();
            if !self.device().list_conflicts().is_empty() && self.random.random_bool(0.5) {
                return;
            }
            self.devices[0].confirm_order();
        }
        let change = *[0, 0, -4, -1, 1].choose(&mut self.random).unwrap();
        self.count_shelf(
            key,
            self.shelves[&key].quantity.saturating_add_signed(change),
        );
        if is_synchronous {
            self.merge_all();
        }
    }

    pub fn count_shelf(&mut self, key: ShelfKey, counted: u64) {
        let options = WriteOptions {
            skips_precheck: self.is_enabled(SkippedPrechecks),
            ..WriteOptions::default()
        };
        if self
            .write_entry(
                &build_stock("count", key, json!({"counted": counted})),
                options,
            )
            .is_some()
        {
            let shelf = self.shelves.get_mut(&key).unwrap();
            (shelf.quantity, shelf.hidden_quantity) = (counted, 0);
            self.discrepancy_keys.retain(|other| *other != key);
        }
    }

    fn pull_from_device(&mut self, index: usize) {
        if let Ok([device, other]) = self.devices.get_disjoint_mut([self.device_index, index]) {
            device.pull_entries(other);
            self.trace
                .push(format!("{} pulls from {}", device.name, other.name));
        }
    }

    fn pull_from_random_device(&mut self) {
        let index = self.random.random_range(0..self.devices.len());
        self.pull_from_device(index);
        if self.device_index == 0 && self.device().incarnation == 0 && self.random.random_bool(0.6)
        {
            self.device().confirm_order();
            self.trace.push("hub confirms".to_owned());
        }
    }

    pub fn merge_all(&mut self) {
        let (hub, others) = self.devices.split_first_mut().unwrap();
        let mut indexes = Vec::from_iter(0..others.len());
        indexes.shuffle(&mut self.random);
        indexes
            .into_iter()
            .for_each(|index| hub.pull_entries(&others[index]));
        others.iter_mut().for_each(|other| other.pull_entries(hub));
        self.trace.push(format!(
            "all merge: {:?}",
            hub.format_stock()
                .iter()
                .filter(|row| ITEMS.iter().any(|item| row.contains(item)))
                .collect::<Vec<_>>()
        ));
        // Every later entry follows a history in which more has left such a shelf than has arrived.
        for shelf in self
            .shelves
            .values_mut()
            .filter(|shelf| shelf.quantity < shelf.hidden_quantity)
        {
            shelf.hidden_quantity = 0;
        }
    }
}
