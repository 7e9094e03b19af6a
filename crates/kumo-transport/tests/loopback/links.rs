//! Messages, flow control and failure detection on one link.

use std::{sync::atomic::Ordering, time::Duration};

use bytes::Bytes;
use kumo_transport::{Event, Lane, LinkKind, MAX_MESSAGE_BYTES};
use tokio::time::sleep;

use crate::support::{Pair, Shape, create_message, get_key, wait_until};

#[tokio::test]
async fn messages_of_every_size_arrive_in_order_on_both_lanes() {
    let Pair {
        mut hub,
        mut device,
        ..
    } = Pair::start(Shape::UNSHAPED).await;
    let (link, peer, kind) = device.wait_for_link().await;
    assert_eq!((peer, kind), (get_key(0), LinkKind::Upstream));
    let (_, peer, kind) = hub.wait_for_link().await;
    assert_eq!((peer, kind), (get_key(1), LinkKind::Downstream));

    let messages = [0, 1, 70_000, MAX_MESSAGE_BYTES, 5].map(create_message);
    for lane in [Lane::Control, Lane::Bulk] {
        for message in &messages {
            device.transport.send(link, lane, message.clone());
        }
        for message in &messages {
            assert!(hub.wait_for_message().await == (lane, message.clone()));
        }
    }
    for message in &messages {
        let drained_count = device.wait_for(|event| match event {
            Event::BulkDrained { byte_count, .. } => Some(byte_count),
            _ => None,
        });
        assert_eq!(drained_count.await, message.len());
    }
    let byte_count = hub.transport.bytes_received() as f64;
    assert!((1.0..1.01).contains(&(byte_count / (2 * MAX_MESSAGE_BYTES) as f64)));
}

#[tokio::test]
async fn oversized_message_closes_the_link() {
    let mut pair = Pair::start(Shape::UNSHAPED).await;
    let (_, link) = pair.wait_for_link().await;
    let message = Bytes::from(vec![0; MAX_MESSAGE_BYTES + 1]);
    pair.device.transport.send(link, Lane::Bulk, message);
    assert_eq!(pair.device.wait_for_link_down().await, link);
}

#[tokio::test]
async fn control_message_overtakes_a_bulk_message_in_flight() {
    let mut pair = Pair::start(Shape::UNSHAPED).await;
    let (_, link) = pair.wait_for_link().await;
    pair.proxy.is_stalled.send_replace(true);
    pair.device
        .transport
        .send(link, Lane::Bulk, create_message(MAX_MESSAGE_BYTES));
    wait_until(|| pair.device.transport.bytes_sent() > 20_000).await;
    pair.device
        .transport
        .send(link, Lane::Control, create_message(1));
    pair.proxy.is_stalled.send_replace(false);
    assert_eq!(pair.hub.wait_for_message().await.0, Lane::Control);
    assert_eq!(pair.hub.wait_for_message().await.0, Lane::Bulk);
}

#[tokio::test]
async fn slow_receiver_stops_the_sender_and_keeps_the_link() {
    let mut pair = Pair::start(Shape::UNSHAPED).await;
    let (_, link) = pair.wait_for_link().await;
    let message = create_message(1 << 20);
    for _ in 0..64 {
        pair.device
            .transport
            .send(link, Lane::Bulk, message.clone());
    }
    // Longer than the timeout of a silent link.
    sleep(Duration::from_secs(7)).await;
    assert!(pair.hub.transport.bytes_received() < 5 << 20);
    for _ in 0..64 {
        assert!(pair.hub.wait_for_message().await.1 == message);
    }
}

#[tokio::test]
async fn closing_delivers_queued_control_messages() {
    let mut pair = Pair::start(Shape::UNSHAPED).await;
    let (link, _) = pair.wait_for_link().await;
    let message = create_message(50_000);
    pair.hub
        .transport
        .send(link, Lane::Control, message.clone());
    pair.hub.transport.close_link(link);
    assert_eq!(pair.hub.wait_for_link_down().await, link);
    assert!(pair.device.wait_for_message().await.1 == message);
}

#[tokio::test]
async fn silent_link_times_out_and_the_dial_in_flight_replaces_it() {
    let mut pair = Pair::start(Shape::UNSHAPED).await;
    let (hub_link, device_link) = pair.wait_for_link().await;
    pair.proxy.is_stalled.send_replace(true);
    assert_eq!(pair.device.wait_for_link_down().await, device_link);
    assert_eq!(pair.hub.wait_for_link_down().await, hub_link);
    wait_until(|| pair.proxy.connection_count.load(Ordering::Relaxed) == 2).await;
    pair.proxy.is_stalled.send_replace(false);
    pair.wait_for_link().await;
    assert_eq!(pair.proxy.connection_count.load(Ordering::Relaxed), 2);
}

#[tokio::test]
async fn bulk_message_crosses_connections_that_each_carry_a_part_of_it() {
    let shape = Shape {
        max_connection_bytes: 300_000,
        ..Shape::UNSHAPED
    };
    let Pair {
        mut hub,
        mut device,
        ..
    } = Pair::start(shape).await;
    let message = create_message(1_000_000);
    // As with a replica, the receiver requests the message on every new link.
    let (sender, response) = (hub.transport.clone(), message.clone());
    let respond = hub.wait_for(|event| {
        if let Event::Message { link, .. } = event {
            sender.send(link, Lane::Bulk, response.clone());
        }
        None
    });
    let receiver = device.transport.clone();
    let request = device.wait_for(|event| match event {
        Event::Message { bytes, .. } => Some(bytes),
        Event::LinkUp { link, .. } => {
            receiver.send(link, Lane::Control, Bytes::new());
            None
        }
        _ => None,
    });
    let received = tokio::select! { bytes = respond => bytes, bytes = request => bytes };
    assert!(received == message);
    assert!(receiver.bytes_received() < 1_200_000);
}
