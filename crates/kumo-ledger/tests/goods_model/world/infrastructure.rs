//! Links, clocks, restarts, lost disks, and the work of admins and hubs.

use rand::RngExt;
use serde_json::json;

use super::{DEVICES_PER_SITE, Feature, SITES, World, choose_value};
use crate::fleet::{HOUR_MS, HUB_COUNT, Precheck};

impl World {
    fn choose_device(&mut self) -> usize {
        self.fleet
            .random
            .random_range(HUB_COUNT..self.fleet.nodes.len())
    }

    pub(super) fn synchronize_peers(&mut self) {
        let (first, second) = (self.choose_node(), self.choose_node());
        self.fleet.exchange_entries(first, second);
    }

    pub(super) fn synchronize_node(&mut self) {
        let node = self.choose_node();
        if self.fleet.random.random_bool(self.sync_probabilities[node]) {
            match self.fleet.random.random_bool(0.9) {
                true => self.fleet.synchronize_with_hub(node),
                // A bundle carries the entries, so the device has no hub contact.
                false => self.fleet.upload_entries(node),
            }
        }
    }

    /// A hub reconciles. It may be a former leader, whose view is old and whose entries are confirmed late.
    pub(super) fn reconcile_on_hub(&mut self) {
        let hub = self.fleet.random.random_range(0..HUB_COUNT);
        if self.is_sampled(Feature::Reconciles, 0.8) {
            self.fleet.synchronize_with_hub(hub);
        }
        if self.has_feature(Feature::Reconciles) {
            self.fleet.run_reconciler(hub);
        }
        if self.is_sampled(Feature::Reconciles, 0.6) {
            self.fleet.upload_entries(hub);
        }
    }

    pub(super) fn set_policy(&mut self) {
        let (device, (site, item)) = (self.choose_device(), self.choose_row());
        let member = &self.fleet.nodes[device].name;
        let operation = match self.fleet.random.random_range(0..5) {
            0 => json!({"type": "lot.hold", "hold": item, "item": item, "lot": ""}),
            1 => json!({"type": "lot.release", "hold": item}),
            2 => json!({"type": "batch", "operations": [
                {"type": "site.set", "site": site, "escrow_owner": member},
                {"type": "item.set", "item": "insulin", "protected": true},
                {"type": "item.set", "item": "rice"},
            ]}),
            _ => {
                json!({"type": "member.set_sites", "member": member, "sites": [SITES[(device - HUB_COUNT) / DEVICES_PER_SITE]]})
            }
        };
        if self.has_feature(Feature::Policies) {
            self.fleet.write_entry(0, &operation, Precheck::On);
            self.fleet.upload_entries(0);
        }
    }

    pub(super) fn remove_member(&mut self) {
        let device = self.choose_device();
        if self.has_feature(Feature::Removals) && self.fleet.is_raised() {
            self.fleet.remove_member(device);
        }
    }

    /// An admin waives a device's lost entries, or a fork proof discards them and removes the device.
    pub(super) fn lose_entries(&mut self) {
        let device = self.choose_device();
        let has_retry = self
            .records
            .iter()
            .any(|record| record.attempts.len() > 1 && !record.is_late);
        // After a retry, the loss of the first attempt would leave a late record that lacks `occurred_at`.
        if !self.has_feature(Feature::LostEntries) || !self.fleet.is_raised() || has_retry {
            return;
        }
        // A loss matters most if another node has built on the lost entries.
        let (peer, key) = (self.choose_node(), self.choose_row());
        for node in [device, peer] {
            self.fleet.exchange_entries(device, node);
            match self.fleet.random.random_range(0..5) {
                0 | 1 => self.count_shelves_on(node, key),
                2 => self.move_goods_on(node, key.0),
                3 => self.write_late_record(),
                _ => self.decide_conflict(),
            }
            self.fleet.now_ms += 1;
        }
        self.fleet.drop_log_suffix(device);
        if self.fleet.random.random() {
            self.count_shelves_on(0, key);
            self.fleet.upload_entries(0);
        }
        if self.fleet.random.random_bool(0.3) {
            self.fleet.remove_member(device);
        }
    }

    pub(super) fn raise_rules(&mut self) {
        self.fleet.raise_rules();
    }

    pub(super) fn step_clock(&mut self) {
        let node = self.choose_node();
        let random = &mut self.fleet.random;
        // Clocks that are wrong by the same amount would confirm each other, so each node has its own errors.
        let multiple = choose_value(random, &[-10_000, -5, -1, 0, 4, 10_000])
            * (self.fleet.nodes.len() as i64 + 1);
        let large_error_ms = (multiple + node as i64 + 1) * HOUR_MS / 3;
        let error_ms =
            choose_value(random, &[0, large_error_ms]) + random.random_range(-40_000..=40_000);
        if self.has_feature(Feature::WrongClocks) {
            self.fleet.set_wall_clock_error(node, error_ms);
        }
    }

    pub(super) fn restart_node(&mut self) {
        let node = self.choose_node();
        match self.is_sampled(Feature::Reboots, 0.7) {
            true => self.fleet.reboot_machine(node),
            false => self.fleet.restart_process(node),
        }
    }
}
