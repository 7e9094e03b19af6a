//! Trucks carry goods between sites. Clerks record both ends, sometimes twice or under a wrong name.

use kumo_ledger::Addition;
use rand::RngExt;
use rand::seq::IndexedRandom;
use serde_json::{Value, json};

use super::movements::Draft;
use super::{Feature, ITEMS, RecordKind, SITES, World};
use crate::fleet::Precheck;

const REUSED_NAME: &str = "WB-1";

#[derive(Clone)]
pub(super) struct Truck {
    pub name: String,
    pub from: &'static str,
    pub to: &'static str,
    /// Each item, its dispatched quantity, and the quantity that arrives.
    pub lines: Vec<(&'static str, i64, i64)>,
    /// The site that has received it, and the index of that record.
    pub delivery: Option<(&'static str, usize)>,
    /// The name in its receipt.
    pub receipt_name: String,
    /// The index of the record of its dispatch.
    pub dispatch: usize,
    /// Whether another truck carries a part of its shipment.
    pub is_part: bool,
    /// Whether a clerk has reported its delivery again, or as a return.
    pub has_false_receipt: bool,
    /// Whether the writer of its receipt lacked its dispatch.
    pub is_received_early: bool,
}

impl Truck {
    /// Moves its last line, or else one unit, to another truck.
    fn split_off_part(&mut self) -> Option<Self> {
        let line = match &mut self.lines[..] {
            [(item, expected @ 2.., quantity)] => {
                (*expected, *quantity) = (*expected - 1, *quantity - 1);
                (*item, 1, 1)
            }
            [_] => return None,
            _ => self.lines.pop()?,
        };
        self.is_part = true;
        Some(Self {
            lines: vec![line],
            ..self.clone()
        })
    }

    /// The forms of its receipt at `site` under `rules_version`, in the order in which a clerk tries them.
    fn list_receipts(
        &self,
        name: &str,
        site: &str,
        rules_version: u32,
        prefers_handoff: bool,
        may_be_short: bool,
    ) -> Vec<Value> {
        let Self { from, to, .. } = self;
        let mut receipts = Vec::new();
        if let [(item, expected, quantity)] = self.lines[..]
            && (prefers_handoff || rules_version < 5)
            && !self.is_part
        {
            if name != REUSED_NAME && site == *to {
                receipts
                    .push(json!({"type": "handoff.accept", "handoff": name, "quantity": quantity}));
            } else if name != REUSED_NAME && site == *from && quantity == expected {
                receipts.push(json!({"type": "handoff.cancel", "handoff": name}));
            }
            let is_short = may_be_short && (1..expected).contains(&quantity) && rules_version >= 5;
            if site == *to && (quantity == expected || is_short) && rules_version >= 2 {
                receipts.push(json!({"type": "handoff.accept", "handoff": name, "from": from, "to": to, "item": item, "quantity": quantity}));
            }
        }
        if rules_version >= 5 {
            let lines = self.lines.iter().map(|(item, expected, quantity)| json!({"item": item, "expected": expected, "quantity": quantity}));
            receipts.push(json!({"type": "shipment.receive", "shipment": name, "from": from, "to": to, "site": site, "lines": Vec::from_iter(lines)}));
        }
        receipts
    }
}

impl World {
    pub(super) fn dispatch_truck(&mut self) {
        let [mut from, mut to] = SITES.sample_array(&mut self.fleet.random).unwrap();
        let is_reused = self.is_sampled(Feature::ReusedNames, 0.8);
        if is_reused && self.fleet.random.random_bool(0.7) {
            [from, to] = [SITES[0], SITES[1]];
        }
        let node = self.choose_writer(from);
        let (mut draft, mut lines) = (self.start_draft(node), Vec::new());
        let is_handoff = self.fleet.random.random() || !self.has_current_rules(node);
        for &item in ITEMS.sample(&mut self.fleet.random, if is_handoff { 1 } else { 2 }) {
            let quantity = self.shelves[&(from, item)].min(self.fleet.random.random_range(1..=3));
            if quantity > 0 {
                draft.change_shelf((from, item), -quantity);
                let mut arrived = quantity - i64::from(self.fleet.random.random_bool(0.2));
                if draft.shelves[&(from, item)] > 0
                    && self.is_enabled_and_sampled(Feature::ExcessGoods, 0.2)
                {
                    draft.change_shelf((from, item), -1);
                    self.theft_times_ms.insert((from, item), self.fleet.now_ms);
                    arrived = quantity + 1;
                }
                lines.push((item, quantity, arrived));
            }
        }
        let name = match is_reused && self.has_current_rules(node) {
            true => REUSED_NAME.to_owned(),
            false => self.generate_trip_name(),
        };
        let mut operation = match lines[..] {
            [] => return,
            [(item, quantity, _)] if is_handoff => {
                json!({"type": "handoff.offer", "handoff": name, "item": item, "quantity": quantity})
            }
            _ => {
                let lines = lines
                    .iter()
                    .map(|(item, quantity, _)| json!({"item": item, "quantity": quantity}));
                json!({"type": "shipment.dispatch", "shipment": name, "lines": Vec::from_iter(lines)})
            }
        };
        (operation["from"], operation["to"]) = (json!(from), json!(to));
        self.mark_completed(&mut operation, node);
        draft.operations.push(operation);
        if self.save_draft(&draft, RecordKind::Movement, Precheck::On) {
            let mut truck = Truck {
                receipt_name: name.clone(),
                name,
                from,
                to,
                lines,
                delivery: None,
                dispatch: self.records.len() - 1,
                is_part: false,
                has_false_receipt: false,
                is_received_early: false,
            };
            if self.is_enabled_and_sampled(Feature::PartialDeliveries, 0.5)
                && self.has_current_rules(node)
            {
                self.trucks.extend(truck.split_off_part());
            }
            self.trucks.push(truck);
        }
    }

    /// Each history uses serial numbers, UUIDs or shipment codes, since their receipt rows differ.
    fn generate_trip_name(&self) -> String {
        let index = self.trucks.len() as u64;
        match self.seed % 3 {
            0 => format!("trip-{index}"),
            1 => format!("{index:032x}"),
            _ => kumo_ledger::ShipmentCodeGenerator::new(index).generate_code(0),
        }
    }

    fn choose_truck(&mut self, is_eligible: impl Fn(&Truck) -> bool) -> Option<(usize, Truck)> {
        let trucks = Vec::from_iter(
            self.trucks
                .iter()
                .enumerate()
                .filter(|(_, truck)| is_eligible(truck)),
        );
        trucks
            .choose(&mut self.fleet.random)
            .map(|&(index, truck)| (index, truck.clone()))
    }

    /// Saves the first form of the receipt that the precheck accepts. The last form has `last_precheck`.
    fn save_receipt(
        &mut self,
        mut draft: Draft,
        truck: &Truck,
        site: &'static str,
        kind: RecordKind,
        last_precheck: Precheck,
    ) -> bool {
        truck
            .lines
            .iter()
            .for_each(|&(item, _, quantity)| draft.change_shelf((site, item), quantity));
        draft.operations.push(Value::Null);
        if kind == RecordKind::Movement && self.is_sampled(Feature::Batches, 0.3) {
            self.add_movement(&mut draft, site);
        }
        let task = (kind == RecordKind::Movement).then(|| self.claim_unloading_task(&mut draft));
        let rules_version = self.fleet.get_rules_version(draft.node);
        let mut receipts = truck.list_receipts(
            &truck.receipt_name,
            site,
            rules_version,
            self.fleet.random.random(),
            // Under a mistyped name, no entry would have the offered quantity.
            self.is_enabled(Feature::ShortEarlyAcceptances) && truck.receipt_name == truck.name,
        );
        if self.is_enabled(Feature::Closures)
            && Addition::Parts.is_in(rules_version)
            && site == truck.to
            && let Some(receipt) = receipts.last_mut()
        {
            self.add_part_fields(receipt, truck);
        }
        // A refused receipt without its goods names no row, so no clerk saves one.
        let skips_prechecks = self.features.take(&Feature::SkippedPrechecks);
        let is_saved = receipts.into_iter().any(|receipt| {
            let precheck = if receipt["type"] == "shipment.receive" {
                last_precheck
            } else {
                Precheck::On
            };
            draft.operations[0] = receipt;
            let right_quantity =
                (kind == RecordKind::Movement).then(|| self.mistype_receipt(&mut draft));
            let is_saved = self.save_draft(&draft, kind, precheck);
            if is_saved {
                self.records.last_mut().unwrap().right_quantity = right_quantity.flatten();
            }
            is_saved
        });
        self.features.extend(skips_prechecks);
        if let Some(task) = task.flatten() {
            self.fleet.write_entry(
                0,
                &json!({"type": "task.complete", "task": task}),
                Precheck::On,
            );
        }
        is_saved
    }

    /// Gives each line of `receipt` the quantity on the waybill of `truck`. A short one closes its lines.
    fn add_part_fields(&self, receipt: &mut Value, truck: &Truck) {
        let parts = (self.trucks.iter()).filter(|other| other.dispatch == truck.dispatch);
        for (index, (item, expected, quantity)) in truck.lines.iter().enumerate() {
            let lines = parts.clone().flat_map(|part| &part.lines);
            let sent: i64 = lines
                .filter(|line| line.0 == *item)
                .map(|line| line.1)
                .sum();
            receipt["lines"][index]["sent"] = sent.into();
            if quantity < expected {
                receipt["closes"] = true.into();
            }
        }
    }

    pub(super) fn receive_truck(&mut self) {
        let Some((index, mut truck)) = self.choose_truck(|truck| truck.delivery.is_none()) else {
            return;
        };
        let site = if self.fleet.random.random_bool(0.1) {
            truck.from
        } else if self.is_enabled_and_sampled(Feature::DivertedDeliveries, 0.2) {
            SITES
                .into_iter()
                .find(|site| ![truck.from, truck.to].contains(site))
                .unwrap()
        } else {
            truck.to
        };
        let node = self.choose_writer(site);
        if self.is_sampled(Feature::MistypedNames, 0.5)
            && site == truck.to
            && truck.name != REUSED_NAME
            && !truck.is_part
            && self.has_current_rules(node)
        {
            truck.receipt_name.push_str("/02");
        }
        self.count_before_receipt(node, &truck, site);
        truck.is_received_early =
            !(self.records[truck.dispatch].attempts.iter()).any(|&id| self.fleet.is_held(node, id));
        if self.save_receipt(
            self.start_draft(node),
            &truck,
            site,
            RecordKind::Movement,
            Precheck::Off,
        ) {
            self.trucks[index] = Truck {
                delivery: Some((site, self.records.len() - 1)),
                ..truck
            };
        }
    }

    /// Whether a second receipt of `truck` may make the parts of its dispatch add up exactly, which lists them instead of flagging their rows.
    pub(super) fn may_fill_dispatch(&self, truck: &Truck) -> bool {
        let parts = (self.trucks.iter()).filter(|other| other.dispatch == truck.dispatch);
        let (item, _, quantity) = truck.lines[0];
        let lines = parts
            .flat_map(|part| &part.lines)
            .filter(|line| line.0 == item);
        let (sent, arrived) = lines.fold((0, 0), |sums, line| (sums.0 + line.1, sums.1 + line.2));
        truck.is_part
            && Addition::Parts.is_in(self.fleet.max_rules_version)
            && [quantity, arrived].contains(&(sent - quantity))
    }

    /// Reports a delivery again, or reports a delivered truck as returned.
    pub(super) fn write_false_receipt(&mut self) {
        let Some((index, mut truck)) = self.choose_truck(|truck| truck.delivery.is_some()) else {
            return;
        };
        let (mut site, record) = truck.delivery.unwrap();
        // An acceptance of version 1 or 2 does not name its source, so it cannot flag that.
        if self.is_sampled(Feature::FalseReturns, 0.5) && self.records[record].rules_version >= 3 {
            (site, truck.receipt_name) = (truck.from, truck.name.clone());
            truck.lines.iter_mut().for_each(|line| line.2 = line.1);
        } else if !self.has_feature(Feature::RepeatedReceipts) {
            return;
        }
        let node = self.choose_writer(site);
        // Such a report equals the receipt of the name's next trip or part.
        let is_undecidable = (truck.name == REUSED_NAME || truck.is_part)
            && self.records[record]
                .attempts
                .iter()
                .any(|&id| self.fleet.is_held(node, id));
        let precheck = if self.is_sampled(Feature::SkippedPrechecks, 0.5) {
            Precheck::Off
        } else {
            Precheck::On
        };
        if !is_undecidable && (self.fleet.is_raised() || self.fleet.get_rules_version(node) >= 3) {
            self.trucks[index].has_false_receipt |= self.save_receipt(
                self.start_draft(node),
                &truck,
                site,
                RecordKind::FalseReceipt,
                precheck,
            );
        }
    }

    pub(super) fn join_stray_receipt(&mut self) {
        if let Some((_, truck)) = self.choose_truck(|truck| truck.name != truck.receipt_name) {
            let operation = json!({"type": "shipment.join", "shipment": truck.name, "receipt": truck.receipt_name});
            let node = self.choose_node();
            self.fleet.write_entry(node, &operation, Precheck::On);
        }
    }
}
