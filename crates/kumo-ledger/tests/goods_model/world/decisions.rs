//! Clerks make mistakes, reverse them, and decide conflicts.

use kumo_log::EntryId;
use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};
use serde_json::json;

use super::checks::list_conflicts;
use super::movements::Draft;
use super::{Feature, RecordKind, World, build_batch};
use crate::fleet::Precheck;

impl World {
    pub(super) fn write_erroneous_entry(&mut self) {
        if self.has_feature(Feature::ErroneousEntries) {
            let (site, _) = self.choose_row();
            let node = self.choose_writer(site);
            let mut draft = self.start_draft(node);
            draft
                .shelves
                .values_mut()
                .for_each(|quantity| *quantity += 1);
            self.add_movement(&mut draft, site);
            self.save_draft(&draft, RecordKind::Erroneous, Precheck::On);
        }
    }

    /// One or two clerks reverse an erroneous entry that they see.
    pub(super) fn reverse_erroneous_entry(&mut self) {
        let Some(index) = self.choose_record(|_, record| {
            record.kind == RecordKind::Erroneous && record.reversals.is_empty()
        }) else {
            return;
        };
        let candidates = self.list_holders(index);
        let reversal_count = 1 + usize::from(self.fleet.random.random_bool(0.3));
        for &(node, id) in candidates.sample(&mut self.fleet.random, reversal_count) {
            let reversal = self.fleet.write_entry(
                node,
                &json!({"type": "entry.reverse", "id": id.to_string()}),
                Precheck::On,
            );
            self.records[index]
                .reversals
                .extend(reversal.map(|id| (id, true)));
        }
    }

    /// Saves the only movement of `draft` with a wrong quantity.
    pub(super) fn save_mistyped_draft(&mut self, mut draft: Draft) {
        let operation = &mut draft.operations[0];
        let field = if operation["delta"].is_null() {
            "quantity"
        } else {
            "delta"
        };
        let figure = operation[field].as_i64().unwrap();
        operation[field] = json!(figure.signum() * (figure.abs() % 3 + 1));
        if self.save_draft(&draft, RecordKind::Movement, Precheck::On) {
            self.records.last_mut().unwrap().right_quantity = Some(figure.unsigned_abs());
        }
    }

    /// One or two clerks amend a mistyped entry that they see.
    pub(super) fn amend_mistyped_entry(&mut self) {
        let Some(index) = self.choose_record(|_, record| {
            record.right_quantity.is_some() && record.amendments.is_empty()
        }) else {
            return;
        };
        let record = self.records[index].clone();
        let amendment_count = 1 + usize::from(self.fleet.random.random_bool(0.3));
        for &(node, id) in self
            .list_holders(index)
            .sample(&mut self.fleet.random, amendment_count)
        {
            let amendment = record.build_amendment(id, record.right_quantity.unwrap());
            let id = self.fleet.write_entry(node, &amendment, Precheck::On);
            self.records[index].amendments.extend(id);
        }
    }

    /// Returns each node with the current rules that holds an attempt of the record at `index`, with that attempt.
    pub(super) fn list_holders(&self, index: usize) -> Vec<(usize, EntryId)> {
        let mut holders = Vec::new();
        for &id in &self.records[index].attempts {
            let nodes = (0..self.fleet.nodes.len())
                .filter(|&node| self.fleet.is_held(node, id) && self.has_current_rules(node));
            holders.extend(nodes.map(|node| (node, id)));
        }
        holders
    }

    fn write_decision(&mut self, node: usize, id: EntryId, is_right: bool) -> Option<EntryId> {
        let has_target = self.has_current_rules(node);
        let may_amend = has_target && self.is_enabled(Feature::BatchedDecisions);
        let record = self
            .records
            .iter_mut()
            .find(|record| record.attempts.contains(&id));
        let is_erroneous = record
            .as_ref()
            .is_none_or(|record| record.kind == RecordKind::Erroneous);
        let kind = if is_erroneous == is_right {
            "conflict.resolve"
        } else {
            "conflict.correct"
        };
        let (operation, mut batch_id) = (json!({"type": kind, "id": id.to_string()}), None);
        if let Some(record) = record.as_ref().filter(|_| may_amend && is_right)
            && let Some(quantity) = record
                .right_quantity
                .filter(|_| record.amendments.is_empty())
        {
            let mut operations = vec![operation.clone(), record.build_amendment(id, quantity)];
            operations.rotate_left(id.index as usize % 2);
            batch_id = self
                .fleet
                .write_entry(node, &build_batch(operations), Precheck::On);
        }
        let decision =
            batch_id.or_else(|| self.fleet.write_entry(node, &operation, Precheck::On))?;
        match record {
            Some(record) if !is_right => record.is_contested = true,
            Some(record) if is_erroneous => record.reversals.push((decision, has_target)),
            Some(record) => {
                record.corrections.push(decision);
                record.amendments.extend(batch_id);
            }
            None => {}
        }
        Some(decision)
    }

    pub(super) fn decide_conflict(&mut self) {
        let node = self.choose_node();
        let conflicts = list_conflicts(self.fleet.read_view(node));
        let Some(&id) = conflicts.choose(&mut self.fleet.random) else {
            return;
        };
        let Some(decision) = self.write_decision(node, id, true) else {
            return;
        };
        // A wrong decision is undetectable if the right one is lost.
        let is_contested =
            self.has_feature(Feature::OppositeDecisions) && !self.has_feature(Feature::LostEntries);
        for other in (0..self.fleet.nodes.len()).filter(|_| is_contested) {
            if self.fleet.random.random_bool(0.4)
                && self.fleet.is_held(other, id)
                && !self.fleet.is_held(other, decision)
            {
                self.write_decision(other, id, false);
            }
        }
    }

    /// An admin who sees everything decides each conflict rightly.
    pub(super) fn close_conflicts(&mut self) -> Result<(), String> {
        self.fleet.confirm_all_entries();
        self.fleet.download_checkpoints(0);
        // The correction of an acceptance by name alone needs that of its offer first.
        for _ in 0..2 {
            let mut conflicts = list_conflicts(self.fleet.read_view(0));
            conflicts.shuffle(&mut self.fleet.random);
            conflicts
                .into_iter()
                .for_each(|id| _ = self.write_decision(0, id, true));
        }
        // Such an acceptance that remains has no offer. Closing it against the precheck leaves its goods unrecorded.
        for id in list_conflicts(self.fleet.read_view(0)) {
            let lacks_content = self
                .records
                .iter()
                .any(|record| record.rules_version < 3 && record.attempts.contains(&id));
            let correction = json!({"type": "conflict.correct", "id": id.to_string()});
            if !lacks_content
                || self
                    .fleet
                    .write_entry(0, &correction, Precheck::Off)
                    .is_none()
            {
                return Err(format!("an admin cannot close the conflict {id}"));
            }
            for record in self
                .records
                .iter_mut()
                .filter(|record| record.kind == RecordKind::Movement)
            {
                record.attempts.retain(|&attempt| attempt != id);
            }
        }
        self.fleet.confirm_all_entries();
        Ok(())
    }
}
