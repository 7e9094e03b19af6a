//! Clerks move and count goods, and record that at once, later or twice.

use kumo_ledger::MAX_RECORDING_DELAY_SECONDS;
use kumo_log::Hash;
use kumo_view::REQUEST_WINDOW_LENGTH;
use rand::RngExt;
use rand::seq::IndexedRandom;
use serde_json::{Value, json};

use super::{
    Feature, ITEMS, Record, RecordKind, Retry, RowKey, SITES, Shelves, World, build_batch,
    choose_value, read_row,
};
use crate::faults::Fault;
use crate::fleet::{HUB_COUNT, Key, MINUTE_MS, Precheck};

/// Operations that a clerk is about to save, and their effect on the shelves.
pub(super) struct Draft {
    pub node: usize,
    pub operations: Vec<Value>,
    pub keys: Vec<RowKey>,
    pub shelves: Shelves,
}

impl Draft {
    pub fn change_shelf(&mut self, key: RowKey, delta: i64) {
        *self.shelves.get_mut(&key).unwrap() += delta;
        self.keys.push(key);
    }
}

impl World {
    pub(super) fn start_draft(&self, node: usize) -> Draft {
        Draft {
            node,
            operations: Vec::new(),
            keys: Vec::new(),
            shelves: self.shelves.clone(),
        }
    }

    pub(super) fn add_movement(&mut self, draft: &mut Draft, site: &'static str) {
        let random = &mut self.fleet.random;
        let (item, other_site) = (choose_value(random, &ITEMS), choose_value(random, &SITES));
        let (kind, quantity) = (random.random_range(0..9), random.random_range(1..=4));
        let outflow = draft.shelves[&(site, item)].min(quantity);
        if kind < 2 || outflow == 0 {
            draft.change_shelf((site, item), quantity);
            return draft.operations.push(
                json!({"type": "stock.receive", "site": site, "item": item, "quantity": quantity}),
            );
        }
        draft.change_shelf((site, item), -outflow);
        let mut operation = if kind == 2 {
            json!({"type": "stock.adjust", "site": site, "item": item, "delta": -outflow})
        } else if kind < 6 && other_site != site {
            draft.change_shelf((other_site, item), outflow);
            json!({"type": "stock.move", "from": site, "to": other_site, "item": item, "quantity": outflow})
        } else {
            json!({"type": "stock.issue", "site": site, "item": item, "quantity": outflow})
        };
        let reservation = self
            .reservations
            .iter()
            .rfind(|(_, key, holder)| (*key, *holder) == ((site, item), draft.node));
        if let Some((name, ..)) = reservation.filter(|_| kind != 2 && self.fleet.random.random()) {
            operation["reservation"] = json!(name);
        }
        self.mark_completed(&mut operation, draft.node);
        draft.operations.push(operation);
    }

    pub(super) fn mark_completed(&mut self, outflow: &mut Value, node: usize) {
        if self.fleet.random.random_bool(self.completed_probability) && self.has_current_rules(node)
        {
            outflow["completed"] = json!(true);
        }
    }

    pub(super) fn build_record(&self, draft: &Draft, kind: RecordKind) -> Record {
        Record {
            operation: build_batch(draft.operations.clone()),
            kind,
            node: draft.node,
            keys: draft.keys.clone(),
            time_ms: self.fleet.now_ms,
            is_late: false,
            rules_version: self.fleet.get_rules_version(draft.node),
            attempts: Vec::new(),
            reversals: Vec::new(),
            right_quantity: None,
            amendments: Vec::new(),
            corrections: Vec::new(),
            is_contested: false,
        }
    }

    /// Saves `draft`, and moves its goods if it is a movement. Returns false if the precheck makes the clerk give up.
    pub(super) fn save_draft(
        &mut self,
        draft: &Draft,
        kind: RecordKind,
        mut precheck: Precheck,
    ) -> bool {
        let (node, mut record) = (draft.node, self.build_record(draft, kind));
        let rules_version = self.fleet.get_rules_version(node);
        if self.is_sampled(Feature::SkippedPrechecks, 0.6) && self.fleet.is_raised() {
            precheck = Precheck::Off;
        }
        let key = (self.has_feature(Feature::Retries) && rules_version >= 3)
            .then(|| self.fleet.generate_key(node));
        // A delayed entry replicates before its timestamp, so a deferred record could see it too early.
        let delay_ms = match self.is_sampled(Feature::RecordingDelays, 0.5)
            && !self.has_feature(Feature::DeferredRecords)
        {
            true => self
                .fleet
                .random
                .random_range(0..1000 * MAX_RECORDING_DELAY_SECONDS as i64),
            false => 0,
        };
        let backup = self.fleet.nodes[node].disk.clone();
        let Some(id) = self
            .fleet
            .write_request(node, &record.operation, precheck, key, delay_ms)
        else {
            return false;
        };
        if let Some(key) = key.filter(|_| self.fleet.random.random_bool(0.2) && node >= HUB_COUNT) {
            self.retries.push(Retry {
                record: self.records.len(),
                node,
                key,
                backup,
            });
        }
        if kind == RecordKind::Movement {
            self.shelves.clone_from(&draft.shelves);
        }
        record.attempts.push(id);
        self.records.push(record);
        // Versions 1 and 2 give wrong stock for concurrent entries, so those are confirmed only after the raise.
        if rules_version < 3 && !self.fleet.is_raised() {
            self.fleet.confirm_all_entries();
            (0..self.fleet.nodes.len()).for_each(|node| self.fleet.download_checkpoints(node));
        }
        true
    }

    pub(super) fn move_goods(&mut self) {
        let (site, _) = self.choose_row();
        let node = self.choose_writer(site);
        self.move_goods_on(node, site);
    }

    pub(super) fn move_goods_on(&mut self, node: usize, site: &'static str) {
        let mut draft = self.start_draft(node);
        self.add_movement(&mut draft, site);
        if self.is_sampled(Feature::LateRecords, 0.25) {
            self.records
                .push(self.build_record(&draft, RecordKind::Movement));
            self.shelves = draft.shelves;
            return self
                .fleet
                .trace_event(|| format!("note on paper: {}", draft.operations[0]));
        }
        if self.is_sampled(Feature::DeferredRecords, 0.4) && self.has_current_rules(node) {
            return self.defer_record(draft);
        }
        if self.records.len().is_multiple_of(4) && self.has_current_rules(node) {
            draft.operations[0]["before_count"] = json!([]);
        }
        if self.has_feature(Feature::MistypedQuantities) && self.fleet.random.random_bool(0.4) {
            return self.save_mistyped_draft(draft);
        }
        if self.is_sampled(Feature::Batches, 0.4) {
            self.add_movement(&mut draft, site);
        }
        self.save_draft(&draft, RecordKind::Movement, Precheck::On);
    }

    pub(super) fn count_shelves(&mut self) {
        let key = self.choose_row();
        let node = self.choose_writer(key.0);
        self.count_shelves_on(node, key);
    }

    pub(super) fn count_shelves_on(&mut self, node: usize, (site, first_item): RowKey) {
        if !self.has_feature(Feature::Counts) {
            return;
        }
        let mut draft = self.start_draft(node);
        let is_stale = self.is_sampled(Feature::StaleCounts, 0.4) && self.has_current_rules(node);
        let is_batch = self.is_sampled(Feature::Batches, 0.3);
        for item in ITEMS
            .into_iter()
            .filter(|item| is_batch || *item == first_item)
        {
            let mut count = json!({"type": "stock.count", "site": site, "item": item, "counted": self.shelves[&(site, item)]});
            if is_stale {
                let row = read_row(self.fleet.read_view(node), site, item);
                (count["observed_quantity"], count["instance"]) =
                    (json!(row.quantity()), json!(row.compute_instance()));
            }
            self.extend_hidden_theft(node, (site, item));
            draft.operations.push(count);
            draft.keys.push((site, item));
        }
        if is_stale {
            // The goods move while the form of the count is open.
            let mut movement = self.start_draft(node);
            self.add_movement(&mut movement, site);
            self.save_draft(&movement, RecordKind::Movement, Precheck::On);
        }
        self.save_draft(&draft, RecordKind::Count, Precheck::On);
    }

    /// A count that equals the balance detects no theft, because an unrecorded inflow has replaced the goods.
    fn extend_hidden_theft(&mut self, node: usize, key: RowKey) {
        let mut records = self
            .deferred_records
            .iter()
            .map(|deferred| &self.records[deferred.record]);
        if records.any(|record| record.keys.contains(&key))
            && self.has_current_rules(node)
            && read_row(self.fleet.read_view(node), key.0, key.1).balance == self.shelves[&key]
            && let Some(time_ms) = self.theft_times_ms.get_mut(&key)
        {
            *time_ms = self.fleet.now_ms;
        }
    }

    pub(super) fn steal_goods(&mut self) {
        let key = self.choose_row();
        if self.has_feature(Feature::Theft) && self.shelves[&key] > 0 {
            self.shelves.insert(key, self.shelves[&key] - 1);
            self.theft_times_ms.insert(key, self.fleet.now_ms);
            self.fleet.trace_event(|| format!("steal 1 of {key:?}"));
        }
    }

    /// Enters a movement from paper, because it was not recorded in time or its entry was lost.
    pub(super) fn write_late_record(&mut self) {
        let is_on_paper = |world: &Self, record: &Record| {
            record.kind == RecordKind::Movement
                && !world.is_saved(record)
                && record.operation["type"]
                    .as_str()
                    .unwrap()
                    .starts_with("stock.")
        };
        let Some(index) = self.choose_record(is_on_paper) else {
            return;
        };
        let Record {
            mut operation,
            keys,
            time_ms,
            ..
        } = self.records[index].clone();
        let node = self.choose_writer(keys[0].0);
        if !self.has_current_rules(node) {
            return;
        }
        operation.as_object_mut().unwrap().remove("before_count");
        if operation["type"] != "stock.receive" {
            operation["completed"] = json!(true);
        }
        if self.fleet.fault != Some(Fault::LateRecordsHaveNoTime) {
            operation["occurred_at"] = json!(
                jiff::Timestamp::from_second(time_ms / 1000)
                    .unwrap()
                    .to_string()
            );
        }
        let is_counted = |key: &&RowKey| {
            self.records.iter().any(|count| {
                let is_later = count.kind == RecordKind::Count
                    && count.time_ms > time_ms
                    && count.keys.contains(key);
                is_later
                    && count
                        .attempts
                        .iter()
                        .any(|&id| self.fleet.is_held(node, id))
            })
        };
        let counted_sites = Vec::from_iter(keys.iter().filter(is_counted).map(|(site, _)| site));
        // A device assumes that a movement follows its own recent count, if its clock says so.
        let is_recent = self.records.iter().any(|count| {
            count.kind == RecordKind::Count
                && count.node == node
                && self.fleet.now_ms - count.time_ms < 25 * MINUTE_MS
        });
        if (self.fleet.random.random() || is_recent) && !counted_sites.is_empty() {
            operation["before_count"] = json!(counted_sites);
        }
        let right_quantity = self.mistype_late_record(index, &mut operation);
        if let Some(id) = self.fleet.write_entry(node, &operation, Precheck::Off) {
            if right_quantity.is_some() {
                self.records[index].right_quantity = right_quantity;
            }
            self.retries.retain(|retry| retry.record != index);
            self.deferred_records
                .retain(|deferred| deferred.record != index);
            self.records[index].attempts.push(id);
            self.records[index].is_late = true;
        }
    }

    /// Restores a device from a backup that precedes a request, and repeats that request.
    pub(super) fn write_retry(&mut self) {
        if self.retries.is_empty() {
            return;
        }
        let Retry {
            record,
            node,
            key,
            backup,
        } = self.retries.remove(0);
        let first_attempt = self.records[record].attempts[0];
        if self.is_sampled(Feature::RequestFloods, 0.5) && self.has_current_rules(node) {
            self.features.remove(&Feature::RequestFloods);
            let operation = json!({"type": "kv.put", "key": "reading", "value": 1});
            for _ in 0..=REQUEST_WINDOW_LENGTH + 64 {
                let key = Key::Chosen(Hash(self.fleet.random.random()));
                self.fleet
                    .write_request(node, &operation, Precheck::On, Some(key), 0);
            }
        }
        self.fleet.replace_disk(node, backup);
        self.fleet.restart_process(node);
        for _ in 0..choose_value(&mut self.fleet.random, &[0, 0, 1, 3]) {
            let (peer, (site, _)) = (self.choose_node(), self.choose_row());
            self.fleet.exchange_entries(node, peer);
            self.move_goods_on(node, site);
        }
        // A node that holds the first attempt answers with its receipt. Without a first attempt, the retry would
        // be a late record that lacks `occurred_at`.
        if !self.fleet.is_held(node, first_attempt) && !self.fleet.is_lost(first_attempt) {
            let record = &mut self.records[record];
            record.attempts.extend(self.fleet.write_request(
                node,
                &record.operation,
                Precheck::Off,
                Some(key),
                0,
            ));
        }
    }

    pub(super) fn reserve_stock(&mut self) {
        if !self.has_feature(Feature::Reservations) {
            return;
        }
        let key @ (site, item) = self.choose_row();
        let (mut node, name) = (
            self.choose_writer(site),
            format!("reservation-{}", self.reservations.len()),
        );
        let mut operation = json!({"type": "stock.reserve", "reservation": name, "site": site, "item": item, "quantity": 4});
        match self
            .reservations
            .choose(&mut self.fleet.random)
            .filter(|_| self.fleet.random.random_bool(0.2))
        {
            Some((name, _, holder)) => {
                (operation, node) = (
                    json!({"type": "stock.release", "reservation": name}),
                    *holder,
                )
            }
            None => self.reservations.push((name, key, node)),
        }
        self.fleet.write_entry(node, &operation, Precheck::On);
    }
}
