//! Compares the books with the shelves and the trucks.

use std::collections::BTreeSet;

use kumo_ledger_frozen::query;
use kumo_log::EntryId;
use rand::RngExt;
use rand::seq::SliceRandom;

use super::Feature::*;
use super::device::Device;
use super::fixture::{ALL, APPLIED};
use super::trucks::TruckState;
use super::world::{ShelfKey, World};

#[derive(Debug, PartialEq)]
pub enum Violation {
    UnflaggedQuantity {
        key: ShelfKey,
        actual: u64,
        expected: u64,
    },
    NeedlessFlag(ShelfKey),
    /// A short delivery that equals the last load of its waybill has set no flag.
    MissingFlag(ShelfKey),
    CardBalance {
        key: ShelfKey,
        actual: i64,
        expected: u64,
    },
    RejectedGuarantee(EntryId, &'static str),
    OrderDependence(ShelfKey, [(u64, bool); 2]),
    Transit(&'static str),
    NoConvergence,
}

#[derive(Debug, Default)]
pub struct Coverage {
    pub row_count: usize,
    pub flagged_row_count: usize,
    /// The rows without a flag that were compared with their shelf before any recount.
    pub verified_row_count: usize,
    pub conflict_count: usize,
    pub guarantee_count: usize,
}

impl World {
    pub fn run_history(&mut self, coverage: &mut Coverage) -> Result<(), Violation> {
        self.run_steps();
        self.device_index = 0;
        for index in 0..self.trucks.len() {
            if self.trucks[index].state == TruckState::CancelledInError {
                if let Some(next_index) = self.find_indistinguishable_truck(index) {
                    self.accept_truck(next_index);
                }
                self.accept_truck(index);
            }
        }
        self.merge_all();
        coverage.conflict_count += self.devices[0].list_conflicts().len();
        coverage.guarantee_count += self.guaranteed_ids.len();
        for &id in &self.guaranteed_ids {
            match self.devices[0].get_outcome(id) {
                APPLIED | "writer_revoked" => {}
                reason => return Err(Violation::RejectedGuarantee(id, reason)),
            }
        }
        self.check_books(&self.devices[0], &mut Coverage::default())?;
        self.check_correction_orders(coverage)?;
        self.settle_books()?;
        self.check_cards()?;
        if self.features.contains(&LegacyReuse) {
            self.features.retain(|feature| *feature != LegacyReuse);
            // The goods that are found keep each count above the row's reservations.
            for (key, shelf) in self.shelves.clone() {
                self.count_shelf(key, shelf.quantity + 30);
            }
        }
        self.check_late_ends()?;
        self.check_late_offers()
    }

    fn check_late_offers(&mut self) -> Result<(), Violation> {
        if !self.is_enabled(LateOffers) {
            return Ok(());
        }
        for offer in self.deliver_without_offers() {
            self.write_entry(&offer, Default::default());
            self.check_and_recount()?;
            while self.close_leftover_handoff() {
                self.check_and_recount()?;
            }
        }
        Ok(())
    }

    /// Ends the remaining trips and the handoffs that have no truck, each after all flagged rows were recounted.
    fn check_late_ends(&mut self) -> Result<(), Violation> {
        while self.close_leftover_handoff() {
            self.check_and_recount()?;
        }
        for index in 0..self.trucks.len() {
            if self.trucks[index].state == TruckState::InTransit {
                if self.is_enabled(SkippedPrechecks)
                    && self.device().rules_version >= 3
                    && self.random.random_bool(0.5)
                {
                    self.return_truck_in_rejected_batch(index);
                } else {
                    self.accept_truck(index);
                }
                self.check_and_recount()?;
            }
        }
        while self.close_leftover_handoff() {
            self.check_and_recount()?;
        }
        Ok(())
    }

    fn check_and_recount(&mut self) -> Result<(), Violation> {
        self.check_books(&self.devices[0], &mut Coverage::default())?;
        for row in self.devices[0].list_stock() {
            if row.needs_recount
                && let Some(key) = self.find_shelf(&row.site, &row.item)
            {
                self.count_shelf(key, self.shelves[&key].quantity);
            }
        }
        Ok(())
    }

    /// Decides and recounts until no conflict or flag is left, and selects the hub.
    fn settle_books(&mut self) -> Result<(), Violation> {
        // Recounts would hide a wrong correction, so most seeds check the decisions alone first.
        let mut has_recounts = self.random.random_bool(0.3);
        for _ in 0..100 {
            if !has_decidable_conflict(&self.devices[0]) {
                let mut result = Coverage::default();
                self.check_books(&self.devices[0], &mut result)?;
                if result.flagged_row_count == 0 {
                    self.device_index = 0;
                    return Ok(());
                }
                has_recounts = true;
            }
            self.run_decision_round(has_recounts);
        }
        Err(Violation::NoConvergence)
    }

    /// Corrects every conflict in a random order, and in the reverse one.
    fn check_correction_orders(&mut self, coverage: &mut Coverage) -> Result<(), Violation> {
        let mut conflicts = self.devices[0].list_conflicts();
        conflicts.shuffle(&mut self.random);
        let hubs = [(); 2].map(|()| {
            let mut hub = self.devices[0].clone();
            conflicts.reverse();
            conflicts
                .iter()
                .for_each(|conflict| hub.correct_conflict(&conflict.id));
            hub.list_conflicts()
                .iter()
                .for_each(|conflict| hub.correct_conflict(&conflict.id));
            hub
        });
        self.trace.extend(
            conflicts
                .iter()
                .map(|conflict| format!("conflict {}: {}", conflict.id, conflict.reason)),
        );
        for hub in &hubs {
            self.check_books(hub, coverage)?;
        }
        let [first, second] = hubs.each_ref().map(|hub| {
            let mut rows = hub.list_stock();
            rows.retain(|row| {
                !row.lot.is_empty() || self.find_shelf(&row.site, &row.item).is_none()
            });
            rows
        });
        assert!(
            first == second,
            "a row without a shelf depends on the order"
        );
        for &key in self.shelves.keys() {
            let [first, second] = hubs.each_ref().map(|hub| {
                let rows = query::list_stock(&hub.replay, Some(key.0), Some(key.1), ALL)
                    .unwrap()
                    .items;
                rows.first()
                    .map_or((0, false), |row| (row.quantity, row.needs_recount))
            });
            if first != second {
                return Err(Violation::OrderDependence(key, [first, second]));
            }
        }
        Ok(())
    }

    /// Lists the shelves that an open conflict names, or whose records are wrong or incomplete through no fault of the rules.
    fn list_unverifiable_keys(&self, hub: &Device) -> BTreeSet<ShelfKey> {
        if self.features.contains(&LegacyReuse) {
            return self.shelves.keys().copied().collect();
        }
        let mut keys = BTreeSet::new();
        for movement in self
            .movements
            .values()
            .filter(|movement| movement.replacement.is_some() && !movement.is_resolved)
        {
            keys.extend(movement.changes.iter().map(|(key, _)| key));
        }
        for goods in hub
            .list_conflicts()
            .into_iter()
            .flat_map(|conflict| conflict.goods)
        {
            let sites = goods.from.iter().chain(&goods.to);
            keys.extend(sites.filter_map(|site| self.find_shelf(site, &goods.item)));
        }
        // Version 1 recorded only the name of a handoff, so the group's preview names those rows.
        if hub
            .list_conflicts()
            .iter()
            .any(|conflict| conflict.goods.is_empty())
        {
            for change in hub
                .list_groups()
                .into_iter()
                .flat_map(|group| group.changes)
            {
                keys.extend(self.find_shelf(&change.site, &change.item));
            }
        }
        keys
    }

    fn check_books(&self, hub: &Device, coverage: &mut Coverage) -> Result<(), Violation> {
        let (rows, unverifiable_keys) = (hub.list_stock(), self.list_unverifiable_keys(hub));
        for (&key, shelf) in &self.shelves {
            coverage.row_count += 1;
            let row = rows.iter().find(|row| (&*row.site, &*row.item) == key);
            let (actual, expected) = (row.map_or(0, |row| row.quantity), shelf.quantity);
            let is_flagged = row.is_some_and(|row| row.needs_recount);
            if self.is_enabled(Sequential) && !is_flagged && self.discrepancy_keys.contains(&key) {
                return Err(Violation::MissingFlag(key));
            }
            if is_flagged {
                coverage.flagged_row_count += 1;
                if self.is_enabled(Sequential) && !self.discrepancy_keys.contains(&key) {
                    return Err(Violation::NeedlessFlag(key));
                }
            } else if !unverifiable_keys.contains(&key) {
                coverage.verified_row_count += 1;
                if actual > expected || actual + shelf.hidden_quantity < expected {
                    return Err(Violation::UnflaggedQuantity {
                        key,
                        actual,
                        expected,
                    });
                }
            }
        }
        if !hub.list_conflicts().is_empty() {
            return Ok(());
        }
        match [ReusedWaybills, Upgrade, SkippedPrechecks]
            .iter()
            .any(|feature| self.features.contains(feature))
        {
            true => Ok(()),
            false => self.check_transit(hub),
        }
    }

    fn check_transit(&self, hub: &Device) -> Result<(), Violation> {
        let (mut handoffs, mut expected_loss) = (hub.list_handoffs(), 0);
        for truck in &self.trucks {
            match truck.state {
                TruckState::InTransit => {
                    let index = handoffs.iter().position(|handoff| {
                        truck.matches(handoff) && handoff.quantity == truck.quantity
                    });
                    handoffs.remove(index.ok_or(Violation::Transit("a truck has no handoff"))?);
                }
                TruckState::Delivered(quantity) => expected_loss += truck.quantity - quantity,
                _ => {}
            }
        }
        let losses = query::list_losses(&hub.replay, None, None, ALL)
            .unwrap()
            .items;
        if !handoffs.is_empty() {
            Err(Violation::Transit("a handoff has no truck"))
        } else if losses.iter().map(|row| row.quantity).sum::<u64>() != expected_loss {
            Err(Violation::Transit("the losses differ"))
        } else if query::list_early_receipts(&hub.replay, ALL)
            .unwrap()
            .items
            .iter()
            .any(|row| row.from != "port")
        {
            Err(Violation::Transit("an early receipt has not met its offer"))
        } else {
            Ok(())
        }
    }

    fn check_cards(&mut self) -> Result<(), Violation> {
        let key = *self
            .shelves
            .keys()
            .nth(self.random.random_range(0..self.shelves.len()))
            .unwrap();
        let rows = query::list_stock(&self.devices[0].replay, Some(key.0), Some(key.1), ALL)
            .unwrap()
            .items;
        let (actual, expected) = (
            self.devices[0].sample_card_balance(key.0, key.1),
            rows.first().map_or(0, |row| row.quantity),
        );
        match actual == expected as i64 {
            true => Ok(()),
            false => Err(Violation::CardBalance {
                key,
                actual,
                expected,
            }),
        }
    }
}

/// A correction leaves the end of a handoff open if version 1 has recorded nothing of its goods.
fn has_decidable_conflict(hub: &Device) -> bool {
    hub.list_conflicts().iter().any(|conflict| {
        !conflict.goods.is_empty() || {
            let mut corrected = hub.clone();
            corrected.correct_conflict(&conflict.id);
            corrected
                .list_conflicts()
                .iter()
                .all(|other| other.id != conflict.id)
        }
    })
}
