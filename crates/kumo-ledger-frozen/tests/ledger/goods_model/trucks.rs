//! Trucks, whose waybills share names.

use kumo_ledger_frozen::query::HandoffItem;
use kumo_log::EntryId;
use rand::RngExt;
use rand::seq::IndexedRandom;
use serde_json::{Value, json};

use super::FULL_FEATURE_VERSION;
use super::Feature::*;
use super::device::WriteOptions;
use super::fixture::build_batch;
use super::world::{ShelfKey, World};

#[derive(Clone, Copy, PartialEq)]
pub enum TruckState {
    InTransit,
    /// The sender has cancelled the handoff, but the goods will arrive.
    CancelledInError,
    Delivered(u64),
    Returned,
}

#[derive(Clone)]
pub struct Truck {
    waybill: String,
    pub source: ShelfKey,
    pub destination: ShelfKey,
    pub quantity: u64,
    pub state: TruckState,
    offer_id: EntryId,
    acceptance_ids: Vec<EntryId>,
    cancellation_ids: Vec<EntryId>,
}

impl Truck {
    fn has_same_waybill(&self, other: &Self) -> bool {
        (&self.waybill, self.source, self.destination)
            == (&other.waybill, other.source, other.destination)
    }

    fn list_end_ids(&self) -> Vec<EntryId> {
        [&self.acceptance_ids[..], &self.cancellation_ids].concat()
    }

    pub fn has_end(&self, id: EntryId) -> bool {
        self.list_end_ids().contains(&id)
    }

    pub fn matches(&self, handoff: &HandoffItem) -> bool {
        handoff.handoff.split('~').next() == Some(&self.waybill)
            && (&*handoff.from, &*handoff.item) == self.source
            && handoff.to == self.destination.0
    }
}

fn build_waybill(
    operation_type: &str,
    name: &str,
    (from, item): ShelfKey,
    to: &str,
    quantity: u64,
) -> Value {
    json!({"type": operation_type, "handoff": name, "from": from, "to": to, "item": item, "quantity": quantity})
}

impl World {
    pub fn send_truck(&mut self, mut source: ShelfKey, to: &'static str, quantity: u64) {
        let mut destination = (to, source.1);
        let mut waybill = match (self.devices[0].rules_version == 1
            && !self.features.contains(&LegacyReuse))
            || self.random.random_bool(0.2)
        {
            true => format!("unique-{}", self.step),
            false => format!("WB-{}", self.random.random_range(0..3)),
        };
        let is_used = |truck: &Truck| {
            (&truck.waybill, truck.source, truck.destination) == (&waybill, source, destination)
        };
        if !self.is_enabled(ReusedWaybills) && self.trucks.iter().any(is_used) {
            return;
        }
        if self.is_enabled(ReusedWaybills)
            && self.random.random_bool(0.5)
            && let Some(last) = self
                .trucks
                .last()
                .filter(|truck| truck.waybill.starts_with("WB"))
        {
            (waybill, source, destination) = (last.waybill.clone(), last.source, last.destination);
        }
        let offer = build_waybill("handoff.offer", &waybill, source, destination.0, quantity);
        let is_refused = self.is_enabled(RefusedOffers)
            && !self.is_enabled(UnrecordedGoods)
            && self.shelves[&source].quantity >= quantity
            && self.random.random_bool(0.3);
        let offer_id = match is_refused {
            true => self
                .write_rejected_batch(offer)
                .inspect(|_| self.shelves.get_mut(&source).unwrap().quantity -= quantity),
            false => self.record_changes(offer, &[(source, -(quantity as i64))]),
        };
        if let Some(offer_id) = offer_id {
            self.trucks.push(Truck {
                waybill,
                source,
                destination,
                quantity,
                state: TruckState::InTransit,
                offer_id,
                acceptance_ids: Vec::new(),
                cancellation_ids: Vec::new(),
            });
        }
    }

    /// Returns the next truck with the waybill of the truck `index`, if the device has seen all their records,
    /// and only the next one's handoff is open. A report of either truck then writes the same bytes, and for
    /// the next one that history must have no flag. So no rules can flag a report of the truck `index`.
    pub fn find_indistinguishable_truck(&self, index: usize) -> Option<usize> {
        let mut open_indexes = Vec::new();
        for (other_index, other) in self.trucks.iter().enumerate() {
            if other.has_same_waybill(&self.trucks[index]) {
                let end_ids = other.list_end_ids();
                if !end_ids
                    .iter()
                    .chain([&other.offer_id])
                    .all(|&id| self.has_seen_write(id))
                {
                    return None;
                }
                open_indexes.extend(end_ids.is_empty().then_some(other_index));
            }
        }
        match open_indexes[..] {
            [next_index] if next_index != index && !self.features.contains(&MisdirectedReports) => {
                Some(next_index)
            }
            _ => None,
        }
    }

    /// A truck arrives or returns, or a device that has no record of that records it too.
    pub fn end_trip(&mut self) {
        let index = self
            .trucks
            .len()
            .saturating_sub(self.random.random_range(1..4));
        if self.trucks.is_empty() {
            return;
        }
        let index = self.find_indistinguishable_truck(index).unwrap_or(index);
        let truck = self.trucks[index].clone();
        if self.is_enabled(Sequential) && truck.state != TruckState::InTransit {
            return;
        }
        let is_acceptance = match truck.state {
            TruckState::Returned
                if !self.is_enabled(DisputedHandoffs)
                    || self.devices[0].rules_version < FULL_FEATURE_VERSION =>
            {
                false
            }
            TruckState::Delivered(_) if !self.is_enabled(DisputedHandoffs) => true,
            _ => self.random.random_bool(0.6),
        };
        let ids = if is_acceptance {
            &truck.acceptance_ids
        } else {
            &truck.cancellation_ids
        };
        if !ids.iter().any(|&id| self.device().has_entry(id)) {
            match is_acceptance {
                true => self.accept_truck(index),
                false => self.cancel_truck(index),
            }
        }
    }

    /// Accepts or cancels a listed handoff that has no truck, which moves no goods. Returns whether one ended.
    pub fn close_leftover_handoff(&mut self) -> bool {
        let mut handoffs = self.device().list_handoffs();
        for truck in self
            .trucks
            .iter()
            .filter(|truck| truck.state == TruckState::InTransit)
        {
            let is_match = |handoff: &HandoffItem| {
                truck.matches(handoff) && handoff.quantity == truck.quantity
            };
            if let Some(index) = handoffs.iter().position(is_match) {
                handoffs.remove(index);
            }
        }
        let Some(handoff) = handoffs.choose(&mut self.random) else {
            return false;
        };
        let operation_type = ["handoff.accept", "handoff.cancel"].choose(&mut self.random);
        let operation = json!({"type": operation_type, "handoff": handoff.handoff});
        self.write_entry(&operation, WriteOptions::default())
            .is_some()
    }

    /// The truck returns, and its cancellation is saved in a batch that another operation fails.
    pub fn return_truck_in_rejected_batch(&mut self, index: usize) {
        let (truck, handoffs) = (self.trucks[index].clone(), self.device().list_handoffs());
        let Some(handoff) = handoffs.iter().find(|handoff| truck.matches(handoff)) else {
            return;
        };
        if self
            .write_rejected_batch(json!({"type": "handoff.cancel", "handoff": handoff.handoff}))
            .is_some()
        {
            self.shelves.get_mut(&truck.source).unwrap().quantity += truck.quantity;
            self.trucks[index].state = TruckState::Returned;
        }
    }

    fn write_rejected_batch(&mut self, operation: Value) -> Option<EntryId> {
        let batch = build_batch([
            operation,
            json!({"type": "stock.release", "reservation": "missing"}),
        ]);
        self.write_entry(
            &batch,
            WriteOptions {
                skips_precheck: true,
                ..WriteOptions::default()
            },
        )
    }

    /// Records one more trip of a used waybill, delivers further trucks, and counts both sites. Returns their unwritten offers.
    pub fn deliver_without_offers(&mut self) -> Vec<Value> {
        let Some(truck) = self.trucks.choose(&mut self.random).cloned() else {
            return Vec::new();
        };
        let build_step = |verb, quantity| {
            build_waybill(
                verb,
                &truck.waybill,
                truck.source,
                truck.destination.0,
                quantity,
            )
        };
        self.count_shelf(truck.source, self.shelves[&truck.source].quantity + 20);
        let mut offers = Vec::new();
        for index in 0..self.random.random_range(2..5) {
            let quantity = self.random.random_range(2..5);
            let delivered_quantity = quantity - u64::from(self.random.random_bool(0.3));
            let options = WriteOptions {
                skips_precheck: true,
                ..WriteOptions::default()
            };
            match index {
                0 => drop(self.write_entry(&build_step("handoff.offer", quantity), options)),
                _ => offers.push(build_step("handoff.offer", quantity)),
            }
            self.write_entry(&build_step("handoff.accept", delivered_quantity), options);
            self.shelves.get_mut(&truck.source).unwrap().quantity -= quantity;
            self.shelves.get_mut(&truck.destination).unwrap().quantity += delivered_quantity;
        }
        for key in [truck.source, truck.destination] {
            self.count_shelf(key, self.shelves[&key].quantity);
        }
        offers
    }

    fn cancel_truck(&mut self, index: usize) {
        let (truck, handoffs) = (self.trucks[index].clone(), self.device().list_handoffs());
        let handoff = handoffs
            .iter()
            .find(|handoff| truck.matches(handoff) && handoff.quantity == truck.quantity);
        let Some(handoff) = handoff.filter(|_| self.has_seen_write(truck.offer_id)) else {
            return;
        };
        let (state, change) = match truck.state {
            // Version 1 keeps no record of a cancellation, so a later acceptance stays an early receipt.
            TruckState::InTransit
                if self.is_enabled(DisputedHandoffs)
                    && self.devices[0].rules_version > 1
                    && self.random.random_bool(0.5) =>
            {
                (TruckState::CancelledInError, 0)
            }
            TruckState::InTransit => (TruckState::Returned, truck.quantity as i64),
            state => (state, 0),
        };
        if let Some(id) = self.record_changes(
            json!({"type": "handoff.cancel", "handoff": handoff.handoff}),
            &[(truck.source, change)],
        ) {
            self.trace.push(format!("truck {index} returns {change}"));
            self.trucks[index].state = state;
            self.trucks[index].cancellation_ids.push(id);
        }
    }

    /// Whether `quantity` is that of the last delivery or the last return with the waybill of `truck`.
    fn equals_last_load(&self, truck: &Truck, quantity: u64) -> bool {
        let mut trucks = self
            .trucks
            .iter()
            .filter(|other| truck.has_same_waybill(other));
        let delivered = trucks
            .clone()
            .rfind(|other| matches!(other.state, TruckState::Delivered(_)));
        let returned = trucks.rfind(|other| other.state == TruckState::Returned);
        delivered.is_some_and(|other| other.state == TruckState::Delivered(quantity))
            || returned.is_some_and(|other| other.quantity == quantity)
    }

    pub fn accept_truck(&mut self, index: usize) {
        let (truck, handoffs) = (self.trucks[index].clone(), self.device().list_handoffs());
        let (quantity, change) = match truck.state {
            TruckState::Delivered(quantity) => (quantity, 0),
            TruckState::Returned => (0, 0),
            _ => {
                let is_short = truck.quantity > 1 && self.random.random_bool(0.2);
                let quantity = truck.quantity - u64::from(is_short);
                if is_short && self.equals_last_load(&truck, quantity) {
                    self.discrepancy_keys
                        .extend([truck.source, truck.destination]);
                }
                (quantity, quantity)
            }
        };
        let build_acceptance =
            |name: &str| json!({"type": "handoff.accept", "handoff": name, "quantity": quantity});
        let changes = [(truck.destination, change as i64)];
        let id = match handoffs.iter().find(|handoff| truck.matches(handoff)) {
            Some(handoff) if self.random.random_bool(0.7) => {
                self.record_changes(build_acceptance(&handoff.handoff), &changes)
            }
            None if self.is_enabled(SkippedPrechecks)
                && truck.waybill.starts_with("unique")
                && change > 0 =>
            {
                let options = WriteOptions {
                    skips_precheck: true,
                    ..WriteOptions::default()
                };
                self.write_entry(&build_acceptance(&truck.waybill), options)
                    .inspect(|_| {
                        self.shelves.get_mut(&truck.destination).unwrap().quantity += change
                    })
            }
            _ => self.record_changes(
                build_waybill(
                    "handoff.accept",
                    &truck.waybill,
                    truck.source,
                    truck.destination.0,
                    quantity,
                ),
                &changes,
            ),
        };
        // The crew insists on goods that have arrived. Only version 3 records that.
        let is_insistent = change > 0 && self.device().rules_version >= 3;
        let id = id.or_else(|| {
            let acceptance = build_waybill(
                "handoff.accept",
                &truck.waybill,
                truck.source,
                truck.destination.0,
                quantity,
            );
            let options = WriteOptions {
                skips_precheck: true,
                ..WriteOptions::default()
            };
            let id = is_insistent.then(|| self.write_entry(&acceptance, options))??;
            self.shelves.get_mut(&truck.destination).unwrap().quantity += change;
            Some(id)
        });
        if let Some(id) = id {
            self.trace.push(format!("truck {index} delivers {change}"));
            self.trucks[index].acceptance_ids.push(id);
            if truck.state != TruckState::Returned {
                self.trucks[index].state = TruckState::Delivered(quantity);
            }
        }
    }
}
