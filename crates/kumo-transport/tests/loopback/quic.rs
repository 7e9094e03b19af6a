//! Links over QUIC on real sockets, and the fallback to TCP.

use std::time::Duration;

use kumo_transport::{Lane, MAX_MESSAGE_BYTES};

use crate::support::{Pair, Shape, create_members, create_message};

#[tokio::test]
async fn messages_of_every_size_cross_a_quic_link() {
    let mut pair = Pair::start_quic().await;
    let (_, link) = pair.wait_for_link().await;
    assert!(pair.device.transport.list_links()[0].is_quic);
    let messages = [0, 1, 70_000, MAX_MESSAGE_BYTES, 5].map(create_message);
    for lane in [Lane::Control, Lane::Bulk] {
        for message in &messages {
            pair.device.transport.send(link, lane, message.clone());
        }
        for message in &messages {
            assert!(pair.hub.wait_for_message().await == (lane, message.clone()));
        }
    }
    assert!(pair.hub.transport.bytes_received() > 2 * MAX_MESSAGE_BYTES as u64);
}

#[tokio::test]
async fn closing_a_quic_link_delivers_queued_control_messages() {
    let mut pair = Pair::start_quic().await;
    let (hub_link, device_link) = pair.wait_for_link().await;
    let message = create_message(50_000);
    (pair.hub.transport).send(hub_link, Lane::Control, message.clone());
    pair.hub.transport.close_link(hub_link);
    assert!(pair.device.wait_for_message().await.1 == message);
    assert_eq!(pair.device.wait_for_link_down().await, device_link);
    assert_eq!(pair.device.transport.timeout_count(), 0);
}

#[tokio::test]
async fn long_link_with_no_udp_runs_on_tcp() {
    let mut pair = Pair::start(Shape {
        round_trip: Duration::from_millis(300),
        ..Shape::UNSHAPED
    })
    .await;
    pair.wait_for_link().await;
    assert!(!pair.device.transport.list_links()[0].is_quic);
    assert_eq!(pair.hub.transport.connection_count(), 1);
}

#[tokio::test]
async fn device_that_becomes_a_hub_closes_its_quic_link() {
    let mut pair = Pair::start_quic().await;
    let (_, link) = pair.wait_for_link().await;
    pair.device.transport.set_members(create_members(2, 2));
    assert_eq!(pair.device.wait_for_link_down().await, link);
}
