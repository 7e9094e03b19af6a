//! Links form and transfers finish despite faults of the network and of the machine.

use std::{collections::BTreeMap, net::SocketAddr, time::Duration};

use kumo_transport::{Address, Event, Lane};
use tokio::net::UdpSocket;

use crate::support::*;

#[tokio::test]
async fn message_of_a_removed_key_reports_progress_and_resumes_on_the_next_link() {
    let shape = Shape {
        bytes_per_second: 50_000.0,
        max_connection_bytes: 150_000,
        ..Shape::UNSHAPED
    };
    let mut pair = Pair::start(shape).await;
    pair.hub.transport.set_members(create_members(1, 1));
    let (message, mut has_progress) = (create_message(200_000), false);
    for _ in 0..10 {
        let (hub_link, link) = pair.wait_for_link().await;
        // This message follows the hub's offer of the received prefix.
        pair.hub
            .transport
            .send(hub_link, Lane::Control, create_message(1));
        pair.device.wait_for_message().await;
        pair.device
            .transport
            .send(link, Lane::Bulk, message.clone());
        let received = pair.hub.wait_for(|event| {
            has_progress |= matches!(event, Event::BulkProgress { .. });
            match event {
                Event::Message { bytes, .. } => Some(Some(bytes)),
                Event::LinkDown { .. } => Some(None),
                _ => None,
            }
        });
        if let Some(bytes) = received.await {
            assert!(bytes == message && has_progress);
            return;
        }
    }
    panic!("the message restarts on every link");
}

/// Forwards only the first three datagrams of the newest client, and of the answers to it.
async fn forward_handshakes(socket: UdpSocket, hub: SocketAddr) {
    let (mut buffer, mut client, mut counts) = ([0; 1_500], hub, BTreeMap::new());
    while let Ok((length, source)) = socket.recv_from(&mut buffer).await {
        if source != hub && length >= 1_200 && !counts.contains_key(&(source, hub)) {
            client = source;
        }
        let target = if source == hub { client } else { hub };
        let count = counts.entry((source, target)).or_insert(0);
        *count += 1;
        if *count <= 3 {
            socket.send_to(&buffer[..length], target).await.ok();
        }
    }
}

#[tokio::test]
async fn uplink_uses_tcp_if_udp_is_dropped_after_the_handshake() {
    let (listener, socket) = bind_both_ports().await;
    let address = listener.local_addr().unwrap();
    let mut config = create_config(0, "hub", &[]);
    config.advertise = Some(address.into());
    let hub = Node::start(config, create_members(1, 2));
    tokio::spawn(forward_handshakes(socket, hub.address()));
    Proxy::start(
        listener,
        hub.address(),
        Shape {
            round_trip: Duration::from_millis(600),
            ..Shape::UNSHAPED
        },
    );
    let device = Node::start(create_config(1, "camp", &[address]), create_members(1, 2));
    wait_until(|| {
        device
            .transport
            .list_links()
            .iter()
            .any(|link| !link.is_quic)
    })
    .await;
}

#[test]
fn host_names_are_resolved_outside_the_blocking_pool() {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    let runtime = builder
        .enable_all()
        .max_blocking_threads(1)
        .build()
        .unwrap();
    let (_sender, receiver) = std::sync::mpsc::channel::<()>();
    runtime.spawn_blocking(move || receiver.recv());
    runtime.block_on(async {
        let hub = Node::start(create_config(0, "hub", &[]), create_members(1, 2));
        let mut config = create_config(1, "camp", &[hub.address()]);
        config.peers[0].address = Address::new(&format!("localhost:{}", hub.address().port()));
        assert_eq!(
            Node::start(config, create_members(1, 2))
                .wait_for_link()
                .await
                .1,
            get_key(0)
        );
    });
}

#[tokio::test]
async fn node_whose_listen_ip_is_not_assigned_starts_and_dials() {
    let hub = Node::start(create_config(0, "hub", &[]), create_members(1, 2));
    let mut config = create_config(1, "camp", &[hub.address()]);
    (config.listen, config.lan_discovery) = ("192.0.2.1:7400".parse().unwrap(), false);
    assert_eq!(
        Node::start(config, create_members(1, 2))
            .wait_for_link()
            .await
            .1,
        get_key(0)
    );
}

#[tokio::test]
async fn suspended_transport_closes_its_links_until_it_resumes() {
    let mut pair = Pair::start(Shape::UNSHAPED).await;
    let (link, _) = pair.wait_for_link().await;
    pair.hub.transport.set_suspended(true);
    assert_eq!(pair.hub.wait_for_link_down().await, link);
    let connection_count = pair.device.transport.connection_count();
    wait_until(|| pair.device.transport.connection_count() > connection_count + 1).await;
    assert!(pair.hub.transport.list_links().is_empty());
    pair.hub.transport.set_suspended(false);
    pair.hub.wait_for_link().await;
}

#[tokio::test]
async fn device_of_a_large_fleet_learns_the_address_of_any_other_site() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("addresses");
    let hub = Node::start(create_config(0, "hub", &[]), create_members(1, 100));
    let last_index = (2..100).max_by_key(|index| get_key(*index)).unwrap();
    let other = Node::start(
        create_config(last_index, "north", &[hub.address()]),
        create_members(1, 100),
    );
    let mut config = create_config(1, "south", &[hub.address()]);
    config.address_file = Some(path.clone());
    let _device = Node::start(config, create_members(1, 100));
    let address = other.address().to_string();
    wait_until(|| {
        String::from_utf8_lossy(&std::fs::read(&path).unwrap_or_default()).contains(&address)
    })
    .await;
}

#[tokio::test]
async fn device_leaves_a_hub_whose_disk_is_blocked() {
    let start_node = |index, site: &str, peers: &[SocketAddr]| {
        Node::start(create_config(index, site, peers), create_members(2, 3))
    };
    let first = start_node(0, "first", &[]);
    let second = start_node(1, "second", &[first.address()]);
    let hubs = [first, second];
    let device = start_node(2, "camp", &hubs.each_ref().map(Node::address));
    for (blocked_index, expected_index) in [(0, 1), (1, 0)] {
        hubs[blocked_index].transport.set_disk_blocked(true);
        hubs[blocked_index]
            .transport
            .set_members(create_members(2, 3));
        wait_until(|| {
            device.list_peers(kumo_transport::LinkKind::Upstream) == [get_key(expected_index)]
        })
        .await;
        hubs[blocked_index].transport.set_disk_blocked(false);
    }
}
