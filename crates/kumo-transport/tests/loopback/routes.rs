//! Routes that form from one configured address, gossip and the address file.

use kumo_transport::LinkKind;

use crate::support::{Node, create_config, create_members, get_key, wait_until};

/// Whether one of `devices` has an uplink and all others are linked to that one.
fn has_one_relay(devices: &[Node]) -> bool {
    let is_routed = |device: &Node| device.list_peers(LinkKind::Upstream).len() == 1;
    let is_relay =
        |device: &Node| device.list_peers(LinkKind::Downstream).len() == devices.len() - 1;
    devices.iter().all(is_routed) && devices.iter().any(is_relay)
}

#[tokio::test]
async fn one_address_yields_a_mesh_and_a_relay_that_is_replaced() {
    let first_hub = Node::start(create_config(0, "hub", &[]), create_members(3, 9));
    let seed = first_hub.address();
    let start_node =
        |index, site| Node::start(create_config(index, site, &[seed]), create_members(3, 9));
    let hubs = [first_hub, start_node(1, "hub"), start_node(2, "hub")];
    let mut devices: Vec<_> = (3..9).map(|index| start_node(index, "camp")).collect();
    let count_uplinks = || {
        hubs.iter()
            .flat_map(|hub| hub.list_peers(LinkKind::Downstream))
            .count()
    };
    wait_until(|| {
        hubs.iter()
            .all(|hub| hub.list_peers(LinkKind::Mesh).len() == 2)
    })
    .await;
    wait_until(|| has_one_relay(&devices) && count_uplinks() == 1).await;

    devices.retain(|device| device.list_peers(LinkKind::Downstream).is_empty());
    assert_eq!(devices.len(), 5);
    wait_until(|| has_one_relay(&devices) && count_uplinks() == 1).await;
}

#[tokio::test]
async fn remembered_addresses_connect_devices_with_no_hub() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("addresses");
    let hub = Node::start(create_config(0, "", &[]), create_members(1, 3));
    let other_device = Node::start(create_config(1, "", &[hub.address()]), create_members(1, 3));
    let start_device = |peers: &[_]| {
        let mut config = create_config(2, "", peers);
        config.address_file = Some(path.clone());
        Node::start(config, create_members(1, 3))
    };
    let device = start_device(&[hub.address()]);
    let address = other_device.address().to_string();
    wait_until(|| {
        String::from_utf8_lossy(&std::fs::read(&path).unwrap_or_default()).contains(&address)
    })
    .await;
    drop((hub, device));

    assert_eq!(start_device(&[]).wait_for_link().await.1, get_key(1));
}

#[tokio::test]
async fn a_failed_save_of_the_address_file_is_retried() {
    let directory = tempfile::tempdir().unwrap();
    let missing_directory = directory.path().join("data");
    let path = missing_directory.join("addresses");
    let hub = Node::start(create_config(0, "", &[]), create_members(1, 2));
    let mut config = create_config(1, "", &[hub.address()]);
    config.address_file = Some(path.clone());
    let mut device = Node::start(config, create_members(1, 2));
    device.wait_for_link().await;
    while !device.transport.save_addresses().await {}

    std::fs::create_dir(missing_directory).unwrap();
    let address = hub.address().to_string();
    wait_until(|| {
        String::from_utf8_lossy(&std::fs::read(&path).unwrap_or_default()).contains(&address)
    })
    .await;
}
