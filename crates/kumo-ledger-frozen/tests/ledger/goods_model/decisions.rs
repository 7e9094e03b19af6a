//! What crews do about conflicts and flags.

use kumo_ledger_frozen::query;
use kumo_log::EntryId;
use rand::RngExt;
use rand::seq::IndexedRandom;
use serde_json::{Value, json};

use super::FULL_FEATURE_VERSION;
use super::Feature::*;
use super::device::WriteOptions;
use super::fixture::{ALL, build_batch};
use super::world::{Movement, World, build_stock};

fn build_decision(verb: &str, id: EntryId) -> Value {
    json!({"type": format!("conflict.{verb}"), "id": id.to_string()})
}

impl World {
    pub fn decide_random_conflict(&mut self) {
        let conflicts = self.device().list_conflicts();
        let Some(id) = conflicts
            .choose(&mut self.random)
            .map(|conflict| conflict.id.parse().unwrap())
        else {
            return;
        };
        let may_resolve =
            self.is_enabled(Resolves) && self.device().rules_version >= FULL_FEATURE_VERSION;
        let entries = match self.movements.get(&id).filter(|_| may_resolve).cloned() {
            Some(movement) if self.random.random_bool(0.7) => self.build_resolution(id, &movement),
            None if may_resolve && self.random.random_bool(0.3) => self.build_new_report(id),
            _ => None,
        };
        let mut trial_device = self.device().clone();
        if let Some(entries) = entries.filter(|entries| {
            entries
                .iter()
                .all(|entry| trial_device.try_write(entry).is_ok())
        }) {
            for entry in &entries {
                self.write_entry(entry, WriteOptions::default());
            }
            self.movements
                .entry(id)
                .and_modify(|movement| movement.is_resolved = true);
        } else {
            self.write_entry(&build_decision("correct", id), WriteOptions::default());
        }
    }

    /// Returns the entries that dismiss the count `id`, or resolve a truck's report and enter it again.
    fn build_new_report(&mut self, id: EntryId) -> Option<Vec<Value>> {
        let (operation, mut entries) = (
            self.operations[&id].clone(),
            vec![build_decision("resolve", id)],
        );
        if operation["type"] == "stock.count" {
            return Some(entries);
        }
        // Another truck may have a shared name by now.
        self.trucks.iter().find(|truck| truck.has_end(id))?;
        operation["handoff"]
            .as_str()?
            .starts_with("unique")
            .then(|| entries.push(operation))?;
        Some(match self.random.random_bool(0.5) {
            true => vec![build_batch(entries)],
            false => entries,
        })
    }

    /// Returns the entries that resolve the conflict `id`, and record what really moved.
    fn build_resolution(&mut self, id: EntryId, movement: &Movement) -> Option<Vec<Value>> {
        let mut operations = vec![build_decision("resolve", id)];
        if let Some(replacement) = &movement.replacement {
            operations.extend(replacement.clone());
            return Some(vec![build_batch(operations)]);
        }
        if !self.is_enabled(UnrecordedGoods) && self.random.random_bool(0.3) {
            operations.push(movement.operation.clone());
            return Some(operations);
        }
        let key = movement.changes[0].0;
        let debited_quantity: i64 = movement
            .changes
            .iter()
            .map(|(_, change)| (-change).max(0))
            .sum();
        let rows = query::list_stock(&self.device().replay, Some(key.0), Some(key.1), ALL)
            .unwrap()
            .items;
        if let delta @ 1.. =
            debited_quantity - rows.first().map_or(0, |row| row.quantity - row.reserved) as i64
        {
            operations.push(build_stock("adjust", key, json!({"delta": delta})));
        }
        match movement.operation["operations"].as_array() {
            Some(repeated) => operations.extend(repeated.clone()),
            None => operations.push(movement.operation.clone()),
        }
        operations.rotate_left(self.random.random_range(0..2));
        Some(vec![build_batch(operations)])
    }

    /// Every device decides and recounts by itself, so most of the work is done more than once.
    pub fn run_decision_round(&mut self, has_recounts: bool) {
        for _ in 0..self.random.random_range(1..30) {
            self.step += 1;
            self.choose_device();
            if !(has_recounts && self.random.random_bool(0.3)) {
                self.decide_random_conflict();
            } else if let rows = query::list_recounts(&self.device().replay, None, None, ALL)
                .unwrap()
                .items
                && let Some(row) = rows.choose(&mut self.random)
                && let Some(key) = self.find_shelf(&row.site, &row.item)
            {
                self.count_shelf(key, self.shelves[&key].quantity);
            }
        }
        self.merge_all();
    }
}
