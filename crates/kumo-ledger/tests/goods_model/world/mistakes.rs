//! Mistyped receipts and late records, and the entries that make their repair harder.

use kumo_log::EntryId;
use rand::RngExt;
use rand::seq::IndexedRandom;
use serde_json::{Value, json};

use super::movements::Draft;
use super::shipments::Truck;
use super::{Feature, Record, RecordKind, World};
use crate::fleet::Precheck;

impl Record {
    /// Gives the first line of its attempt `id` the `quantity`.
    pub(super) fn build_amendment(&self, id: EntryId, quantity: u64) -> Value {
        let line = self
            .operation
            .pointer("/lines/0")
            .unwrap_or(&self.operation);
        json!({"type": "entry.amend", "id": id.to_string(), "item": line["item"], "quantity": quantity})
    }
}

impl World {
    /// Returns the right quantity, if it has changed the first line of the receipt in `draft`.
    pub(super) fn mistype_receipt(&mut self, draft: &mut Draft) -> Option<u64> {
        let [receipt] = &mut draft.operations[..] else {
            return None;
        };
        let figure = receipt.pointer_mut("/lines/0/quantity")?;
        let quantity = figure.as_u64()?;
        self.is_enabled_and_sampled(Feature::MistypedReceipts, 0.5)
            .then(|| {
                let is_zero = quantity > 0 && self.fleet.random.random();
                *figure = json!(if is_zero { 0 } else { quantity + 1 });
                quantity
            })
    }

    /// Returns the right quantity, if it has changed `operation`, which is the first attempt of the record at `index`.
    pub(super) fn mistype_late_record(
        &mut self,
        index: usize,
        operation: &mut Value,
    ) -> Option<u64> {
        let quantity = operation["quantity"].as_u64()?;
        let is_only_attempt =
            self.records[index].attempts.is_empty() && !self.has_feature(Feature::LostEntries);
        (is_only_attempt && self.is_enabled_and_sampled(Feature::MistypedLateRecords, 0.5)).then(
            || {
                operation["quantity"] = json!(quantity % 3 + 1);
                quantity
            },
        )
    }

    /// `node` counts the goods of `truck` at `site`, and records their receipt just afterwards.
    pub(super) fn count_before_receipt(&mut self, node: usize, truck: &Truck, site: &'static str) {
        // A theft could cancel the goods in the count, and a removed node would not record them.
        let is_detectable = [
            Feature::Theft,
            Feature::ExcessGoods,
            Feature::Removals,
            Feature::StaleCounts,
        ]
        .iter()
        .all(|&feature| !self.has_feature(feature));
        if is_detectable
            && self.has_current_rules(node)
            && self.is_enabled_and_sampled(Feature::CountsBeforeReceipts, 0.5)
        {
            let (shelves, mut draft) = (self.shelves.clone(), self.start_draft(node));
            for &(item, _, quantity) in &truck.lines {
                draft.change_shelf((site, item), quantity);
            }
            self.shelves = draft.shelves;
            self.count_shelves_on(node, draft.keys[0]);
            self.shelves = shelves;
        }
    }

    /// Two clerks amend a right entry to the same wrong quantity, and one of them restores it.
    pub(super) fn revert_amendment(&mut self) {
        if !self.is_enabled(Feature::RevertedAmendments) || self.has_feature(Feature::LostEntries) {
            return;
        }
        let Some(index) = self.choose_record(|_, record| {
            record.kind == RecordKind::Movement
                && record.right_quantity.is_none()
                && record.attempts.len() == 1
                && matches!(
                    record.operation["type"].as_str(),
                    Some("stock.issue" | "stock.receive")
                )
        }) else {
            return;
        };
        let Some([(first, id), (second, _)]) = self
            .list_holders(index)
            .sample_array(&mut self.fleet.random)
        else {
            return;
        };
        // An amendment that is written under rules 5 does not record the decisions that its writer saw.
        if [first, second].map(|node| self.fleet.get_rules_version(node))
            != [self.fleet.max_rules_version; 2]
        {
            return;
        }
        let record = &mut self.records[index];
        let quantity = record.operation["quantity"].as_u64().unwrap();
        let [wrong, right] =
            [quantity - 1, quantity].map(|quantity| record.build_amendment(id, quantity));
        let has_mistake = self
            .fleet
            .write_entry(first, &wrong, Precheck::On)
            .is_some();
        if has_mistake {
            (record.right_quantity, record.is_contested) = (Some(quantity), true);
            if let Some(amendment) = self.fleet.write_entry(first, &right, Precheck::On) {
                record.amendments.push(amendment);
                self.fleet.write_entry(second, &wrong, Precheck::On);
            }
        }
    }

    pub(super) fn create_unloading_tasks(&mut self) {
        if self.has_feature(Feature::UnloadingTasks) && self.fleet.is_raised() {
            for task in (0..6).map(|index| format!("unload-{index}")) {
                let operation =
                    json!({"type": "task.create", "task": task, "site": "depot", "title": ""});
                self.fleet.write_entry(0, &operation, Precheck::On);
                self.unloading_tasks.push(task);
            }
        }
    }

    /// Adds a claim to the receipt in `draft`. Returns its task, which an admin completes concurrently.
    pub(super) fn claim_unloading_task(&mut self, draft: &mut Draft) -> Option<String> {
        let is_sampled = self.is_enabled_and_sampled(Feature::UnloadingTasks, 0.5);
        let task = self.unloading_tasks.pop_if(|_| is_sampled)?;
        draft
            .operations
            .push(json!({"type": "task.claim", "task": task}));
        Some(task)
    }
}
