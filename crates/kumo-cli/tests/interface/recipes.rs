//! The upgrade and restore recipes of `docs/operations.md`, on three hubs and a device.

use serde_json::{Value, json};

use crate::support::{TestNode, build_receive, copy_directory, wait_until};

const HUB_SITES: [&str; 3] = ["hub", "hub-1", "hub-2"];

struct Fleet {
    hubs: [TestNode; 3],
    device: TestNode,
}

fn get_status(node: &TestNode) -> Value {
    node.get("/v1/status").expect_ok()
}

fn get_confirmed_quantity(node: &TestNode) -> Value {
    node.get_items("/v1/stock?view=confirmed")[0]["quantity"].take()
}

fn receive_rice(node: &TestNode, quantity: u64) {
    node.write_confirmed(&[build_receive("north", "rice", quantity)]);
}

/// Puts back the stopped hub's directory, on a machine that has rebooted.
fn restore_backup(hub: &TestNode) {
    for path in [hub.data_directory(), hub.get_path("runtime")] {
        std::fs::remove_dir_all(path).unwrap();
    }
    copy_directory(&hub.get_path("backup"), &hub.data_directory());
}

impl Fleet {
    fn start() -> Self {
        let founder = TestNode::start_founder();
        let [second, third] = ["hub-1", "hub-2"].map(|name| {
            let hub = founder.start_member(name, &["writer"]);
            let roles = ["confirmer", "writer"];
            let member =
                json!({"name": name, "public_key": hub.identity["public_key"], "roles": roles});
            founder.post("/v1/members", &member).expect_ok();
            hub
        });
        let device = founder.start_member("tablet", &["writer"]);
        let fleet = Self {
            hubs: [founder, second, third],
            device,
        };
        fleet.wait_until_healthy();
        fleet
    }

    /// Starts hub `index` with the other hubs as its peers.
    fn start_hub(&mut self, index: usize) {
        let site = HUB_SITES[index];
        let [first, second] =
            [1, 2].map(|offset| self.hubs[(index + offset) % 3].listen_address.clone());
        self.hubs[index].start(&["--site", site, "--peer", &first, "--peer", &second]);
    }

    /// Starts every hub, and vouches for their disks once the status asks for that.
    fn resume_restored_hubs(&mut self) {
        (0..3).for_each(|index| self.start_hub(index));
        wait_until("the status names the restored hubs", || {
            let wait_reason = get_status(&self.hubs[2])["confirmation_wait"].to_string();
            wait_reason.contains("lost data: hub, hub-1, hub-2")
        });
        for hub in &self.hubs {
            hub.run_json(&["confirmer", "trust-disk", "--accept-data-loss"]);
        }
    }

    fn back_up_hubs(&mut self) {
        for index in 0..3 {
            let hub = &mut self.hubs[index];
            assert!(hub.terminate());
            copy_directory(&hub.data_directory(), &hub.get_path("backup"));
            self.start_hub(index);
        }
    }

    fn start_device(&mut self) {
        self.device
            .start(&["--site", "tablet", "--peer", &self.hubs[0].listen_address]);
    }

    /// Waits until every hub votes, reports no problem, and has the device's view.
    fn wait_until_healthy(&self) {
        for hub in &self.hubs {
            wait_until("the hub is current and has no problem", || {
                let status = get_status(hub);
                status["confirmer_state"] == "current" && status["problems"] == json!([])
            });
            hub.wait_for_same_view(&self.device);
        }
    }
}

#[test]
fn a_rolling_restart_keeps_every_hub_current_and_confirms_throughout() {
    let mut fleet = Fleet::start();
    for index in 0..3 {
        assert!(fleet.hubs[index].terminate());
        receive_rice(&fleet.device, 1);
        fleet.start_hub(index);
        wait_until("the hub knows its state", || {
            !get_status(&fleet.hubs[index])["confirmer_state"].is_null()
        });
        assert_eq!(get_status(&fleet.hubs[index])["confirmer_state"], "current");
    }
    assert!(fleet.device.terminate());
    fleet.start_device();
    fleet.wait_until_healthy();
    assert_eq!(get_confirmed_quantity(&fleet.device), 3);
}

#[test]
fn hubs_that_are_all_restored_from_backups_lose_nothing_that_a_bundle_has() {
    let mut fleet = Fleet::start();
    receive_rice(&fleet.device, 1);
    fleet.back_up_hubs();
    receive_rice(&fleet.device, 10);
    receive_rice(&fleet.hubs[1], 100);
    fleet.wait_until_healthy();
    let expected_history = fleet.device.get_items("/v1/history?view=confirmed");

    fleet.hubs.iter_mut().for_each(TestNode::kill);
    let bundle_path = fleet.device.get_path("newest.kumo");
    let bundle_path = bundle_path.to_str().unwrap();
    fleet.device.run_json(&["bundle", "export", bundle_path]);
    fleet.device.kill();
    // One hub runs at a time, so that they cannot reach each other.
    for index in 0..3 {
        restore_backup(&fleet.hubs[index]);
        fleet.start_hub(index);
        fleet.hubs[index].run_json(&["bundle", "import", bundle_path]);
        assert!(fleet.hubs[index].terminate());
    }

    // The hubs confirm without the device, which must then find no contradiction.
    fleet.resume_restored_hubs();
    fleet.hubs[2].wait_until_ready();
    receive_rice(&fleet.hubs[2], 1000);
    fleet.start_device();
    fleet.wait_until_healthy();
    assert_eq!(get_status(&fleet.device)["problems"], json!([]));
    let length = expected_history.as_array().unwrap().len();
    for hub in &fleet.hubs {
        assert_eq!(get_confirmed_quantity(hub), 1111);
        assert_eq!(
            hub.get_items(&format!("/v1/history?limit={length}")),
            expected_history
        );
    }
}

#[test]
fn hubs_that_are_all_restored_from_backups_regain_the_view_from_a_pruned_device() {
    let mut fleet = Fleet::start();
    fleet.back_up_hubs();
    fleet.device.kill();
    receive_rice(&fleet.hubs[1], 1);
    fleet.hubs[0].write_until_snapshot();
    fleet.start_device();
    fleet.wait_until_healthy();
    fleet.hubs.iter_mut().for_each(TestNode::kill);
    assert_eq!(fleet.device.get("/v1/history?from=100").status, 410);

    let expected_count = get_status(&fleet.device)["checkpoint_count"].take();
    for (hub, site) in fleet.hubs.iter_mut().zip(HUB_SITES) {
        restore_backup(hub);
        hub.start(&["--site", site, "--peer", &fleet.device.listen_address]);
        wait_until("the hub has the device's checkpoints", || {
            get_status(hub)["checkpoint_count"] == expected_count
        });
        assert!(hub.terminate());
    }

    fleet.resume_restored_hubs();
    receive_rice(&fleet.device, 10);
    for hub in &fleet.hubs {
        hub.wait_for_same_view(&fleet.device);
        assert_eq!(get_confirmed_quantity(hub), 11);
    }
}

#[test]
fn a_hub_is_rebuilt_from_a_copy_of_its_identity() {
    let mut fleet = Fleet::start();
    receive_rice(&fleet.hubs[1], 1);
    let hub = &mut fleet.hubs[1];
    hub.kill();
    let (directory, lost_directory) = (hub.data_directory(), hub.get_path("lost"));
    std::fs::rename(&directory, &lost_directory).unwrap();
    std::fs::remove_dir_all(hub.get_path("runtime")).unwrap();
    std::fs::create_dir(&directory).unwrap();
    for name in ["identity.json", "kumo.toml"] {
        std::fs::copy(lost_directory.join(name), directory.join(name)).unwrap();
    }
    hub.token = "a-new-token-of-random-text".into();
    std::fs::write(directory.join("api-token"), &hub.token).unwrap();
    fleet.start_hub(1);
    fleet.wait_until_healthy();

    fleet.hubs[2].kill();
    receive_rice(&fleet.hubs[1], 10);
    assert_eq!(get_confirmed_quantity(&fleet.hubs[1]), 11);
}

#[test]
fn the_documented_alias_has_the_environment_of_the_service() {
    let alias = include_str!("../../../../docs/operations.md")
        .lines()
        .find(|line| line.starts_with("alias kumo="))
        .unwrap();
    let service = include_str!("../../../../deploy/kumo.service");
    let variables = Vec::from_iter(
        service
            .lines()
            .filter_map(|line| line.strip_prefix("Environment=")),
    );
    assert!(!variables.is_empty());
    for variable in variables {
        assert!(
            alias.split(' ').any(|word| word == variable),
            "the alias lacks {variable}"
        );
    }
}
