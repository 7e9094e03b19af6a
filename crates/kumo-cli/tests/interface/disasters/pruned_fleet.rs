//! Three hubs with a snapshot, and two devices that have pruned the history before it.

use super::*;

pub const HUB_NAMES: [&str; 3] = ["hub", "hub-1", "hub-2"];
pub const DEVICE_NAMES: [&str; 2] = ["tablet", "laptop"];

pub struct PrunedFleet {
    pub hubs: [TestNode; 3],
    pub devices: [TestNode; 2],
    /// The quantity of `north/rice/` once every saved write is confirmed.
    pub expected_quantity: u64,
}

pub fn get_checkpoint_count(node: &TestNode) -> u64 {
    get_status(node)["checkpoint_count"].as_u64().unwrap()
}

pub fn wait_until_current(hub: &TestNode) {
    wait_until("the hub is current", || {
        get_status(hub)["confirmer_state"] == "current"
    });
}

impl PrunedFleet {
    pub fn start_nodes() -> Self {
        let founder = TestNode::start_founder();
        let [second, third] = add_two_hubs(&founder);
        let mut hubs = [founder, second, third];
        hubs.iter_mut().for_each(TestNode::kill);
        start_hubs(&mut hubs);
        hubs[0].wait_until_ready();
        hubs[0].write_until_snapshot();
        for hub in &hubs {
            wait_until("each hub offers the snapshot", || {
                get_status(hub)["snapshot_length"] != 0
            });
        }
        let devices = DEVICE_NAMES.map(|name| hubs[0].start_member(name, &["writer"]));
        for device in &devices {
            assert_eq!(device.get("/v1/history?from=0").status, 410);
        }
        let mut fleet = Self {
            hubs,
            devices,
            expected_quantity: 1,
        };
        fleet.reconnect_devices();
        fleet.assert_converged();
        fleet
    }

    fn list_addresses(&self) -> [String; 3] {
        self.hubs.each_ref().map(|hub| hub.listen_address.clone())
    }

    pub fn start_hub(&mut self, index: usize) {
        let addresses = self.list_addresses();
        let peers = addresses.each_ref().map(String::as_str);
        start_node(&mut self.hubs[index], &format!("hub-{index}"), &peers);
    }

    /// Restarts device `index` with every hub as a peer.
    pub fn connect_device(&mut self, index: usize) {
        let addresses = self.list_addresses();
        let peers = addresses.each_ref().map(String::as_str);
        restart_node(&mut self.devices[index], DEVICE_NAMES[index], &peers);
    }

    /// Restarts device `index` without a peer, and returns the receipt of one write.
    pub fn write_offline(&mut self, index: usize) -> Value {
        restart_node(&mut self.devices[index], DEVICE_NAMES[index], &[]);
        self.expected_quantity += 1;
        self.devices[index].write(build_receive("north", "rice", 1))
    }

    pub fn confirm_on_hub(&mut self, index: usize) {
        self.hubs[index].wait_until_ready();
        self.expected_quantity += 1;
        confirm_write(&self.hubs[index], build_receive("north", "rice", 1));
    }

    /// Each device writes offline, and then dials the hubs.
    pub fn reconnect_devices(&mut self) {
        for index in 0..2 {
            self.write_offline(index);
            self.connect_device(index);
        }
    }

    pub fn back_up_hubs(&mut self) {
        self.hubs.iter_mut().for_each(TestNode::kill);
        self.hubs.iter().for_each(|hub| back_up(hub, "node"));
        start_hubs(&mut self.hubs);
    }

    /// Runs `trust-disk` on each hub. One refuses until it has the checkpoints of its linked peers.
    pub fn trust_disks(&self) {
        self.hubs
            .iter()
            .for_each(TestNode::trust_disk_after_catch_up);
        self.hubs.iter().for_each(TestNode::wait_until_ready);
    }

    /// Waits until every hub votes and all nodes share a view, which must have each write once.
    #[track_caller]
    pub fn assert_converged(&self) {
        self.hubs.iter().for_each(wait_until_current);
        // The first pass confirms the writes of each node, and the second distributes them.
        for _ in 0..2 {
            for node in self.devices.iter().chain(&self.hubs) {
                node.wait_for_same_view(&self.hubs[0]);
                wait_until("the node has a quorum", || {
                    get_status(node)["quorum"] == true
                });
            }
        }
        assert_eq!(
            self.hubs[0].get_quantities("?view=confirmed")["north/rice/"],
            self.expected_quantity
        );
    }
}
