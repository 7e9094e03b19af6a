//! Measurements for `journal/merge/transport.md`. They print figures and assert only correctness:
//! `cargo test --release -p kumo-transport --test loopback -- --ignored --nocapture NAME`.

use std::time::Duration;

use kumo_transport::{Event, Lane};
use tokio::time::{Instant, sleep};

use crate::support::{Node, Pair, Shape, create_config, create_members, create_message};

/// Sends `length` bytes on the bulk lane, with a control message every `interval`.
async fn measure_transfer(
    kbit_per_second: f64,
    round_trip_ms: u64,
    length: usize,
    interval: Duration,
) {
    let started_at = Instant::now();
    let mut pair = Pair::start(Shape {
        round_trip: Duration::from_millis(round_trip_ms),
        bytes_per_second: kbit_per_second * 125.0,
        ..Shape::UNSHAPED
    })
    .await;
    let (link, _) = pair.wait_for_link().await;
    let (connect_time, handshake_bytes) = (started_at.elapsed(), pair.hub.transport.bytes_sent());
    let (message, sender) = (create_message(length), pair.hub.transport.clone());
    let started_at = Instant::now();
    sender.send(link, Lane::Bulk, message.clone());
    let timestamps = tokio::spawn(async move {
        loop {
            let micros = started_at.elapsed().as_micros() as u64;
            sender.send(link, Lane::Control, micros.to_le_bytes().to_vec().into());
            sleep(interval).await;
        }
    });
    let mut latencies = Vec::new();
    let received = pair.device.wait_for(|event| match event {
        Event::Message {
            lane: Lane::Bulk,
            bytes,
            ..
        } => Some(bytes),
        Event::Message { bytes, .. } => {
            let sent_at = Duration::from_micros(u64::from_le_bytes(bytes[..].try_into().unwrap()));
            latencies.push(started_at.elapsed() - sent_at);
            None
        }
        Event::LinkDown { .. } => panic!("the link failed"),
        _ => None,
    });
    assert!(received.await == message);
    let duration = started_at.elapsed();
    timestamps.abort();
    latencies.sort();
    println!(
        "{kbit_per_second} kbit/s, {round_trip_ms} ms: connect {connect_time:.2?} ({handshake_bytes} B), {length} B in \
         {duration:.2?} (floor {:.2} s), one-way control latency p50 {:.2?}, max {:.2?}",
        length as f64 / kbit_per_second / 125.0 + round_trip_ms as f64 / 2000.0,
        latencies[latencies.len() / 2],
        latencies[latencies.len() - 1],
    );
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "a measurement that takes two minutes"]
async fn measure_control_latency_under_bulk_load() {
    let (short, long) = (Duration::from_millis(100), Duration::from_secs(2));
    tokio::join!(
        measure_transfer(100_000.0, 2, 20 << 20, short / 10),
        measure_transfer(100_000.0, 100, 20 << 20, short / 10),
        measure_transfer(2_000.0, 600, 4 << 20, short),
        measure_transfer(512.0, 600, 2 << 20, short),
        measure_transfer(20.0, 2_000, 200 << 10, long),
        measure_transfer(20.0, 10_000, 200 << 10, long),
    );
}

#[tokio::test]
#[ignore = "a measurement that takes a minute"]
async fn measure_idle_uplink_traffic() {
    let mut pair = Pair::start(Shape::UNSHAPED).await;
    pair.wait_for_link().await;
    let transport = &pair.device.transport;
    sleep(Duration::from_secs(5)).await;
    let initial_count = transport.bytes_sent() + transport.bytes_received();
    sleep(Duration::from_secs(60)).await;
    let byte_count = transport.bytes_sent() + transport.bytes_received() - initial_count;
    println!(
        "first 5 s: {initial_count} B; idle: {} B/s in both directions",
        byte_count / 60
    );
    assert_eq!(transport.connection_count(), 1);
}

/// Downloads 4 MiB over the link of `scripts/lossy-link.py` with `port`, while uploading.
async fn measure_lossy_download(port: u16, upload_length: usize, quic: bool) {
    let reflected_address = ([192, 0, 2, 2], port).into();
    let mut config = create_config(0, "hub", &[]);
    config.quic = quic;
    config.listen = ([192, 0, 2, 1], port).into();
    config.advertise = Some(kumo_transport::Address::from(reflected_address));
    let mut hub = Node::start(config, create_members(1, 2));
    let mut device = Node::start(
        create_config(1, "camp", &[reflected_address]),
        create_members(1, 2),
    );
    let (hub_link, device_link) = (hub.wait_for_link().await.0, device.wait_for_link().await.0);
    let (download, upload) = (create_message(4 << 20), create_message(upload_length));
    let started_at = Instant::now();
    hub.transport.send(hub_link, Lane::Bulk, download.clone());
    device
        .transport
        .send(device_link, Lane::Bulk, upload.clone());
    let receive = async |node: &mut Node, expected| {
        assert!(node.wait_for_message().await.1 == expected);
        started_at.elapsed()
    };
    let (down_time, up_time) =
        tokio::join!(receive(&mut device, download), receive(&mut hub, upload));
    let is_quic = hub.transport.list_links()[0].is_quic;
    println!(
        "QUIC {is_quic}: 4 MiB down in {down_time:.1?}, {upload_length} B up in {up_time:.1?}"
    );
}

#[tokio::test]
#[ignore = "a measurement that runs only under scripts/lossy-link.py"]
async fn measure_throughput_with_packet_loss() {
    let mut tasks = tokio::task::JoinSet::new();
    for (port, upload_length) in (7400..).zip([0, 0, 0, 2 << 20, 2 << 20, 2 << 20].repeat(2)) {
        tasks.spawn(measure_lossy_download(port, upload_length, port < 7406));
    }
    assert_eq!(tasks.join_all().await.len(), 12);
}
