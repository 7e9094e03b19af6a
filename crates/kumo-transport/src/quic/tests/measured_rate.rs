//! The rate that a link reports while it carries the fleet's usual checkpoints.

use super::*;

/// Sends 3 kB to the device twice a second, for a minute. Returns the ends, and the rates that the hub has reported.
async fn send_checkpoints(shape: Shape) -> (Network, [End; 2], Vec<u64>) {
    let (network, [device, mut hub]) = connect_link(shape).await;
    for index in 0..120 {
        hub.send_message(Channel::Bulk, vec![0; 2_000 + 400 * (index % 7)]);
        sleep(SECOND / 2).await;
    }
    let mut rates = Vec::new();
    while let Ok(report) = hub.reports.try_recv() {
        if let Report::RateMeasured(rate) = report {
            rates.push(rate);
        }
    }
    (network, [device, hub], rates)
}

#[tokio::test(start_paused = true)]
async fn a_delay_within_a_short_burst_is_not_taken_for_a_slow_path() {
    let shape = Shape {
        max_jitter: 0.2,
        ..Shape::FIELD
    };
    let (network, [mut device, hub], rates) = send_checkpoints(shape).await;
    network.0.lock().shape = Shape::FIELD;
    sleep(3 * SECOND).await;
    while device.reports.try_recv().is_ok() {}
    hub.send_bulk(500_000);
    let seconds = device.receive_bulk(500_000).await;
    println!("{seconds:.2} s, with a floor of 2.4; rates {rates:?}");
    assert!(rates.iter().all(|rate| *rate > 100_000) && seconds < 4.0);
}

#[tokio::test(start_paused = true)]
async fn a_thin_path_is_measured() {
    let shape = Shape {
        bytes_per_second: [2.5e3; 2],
        max_queue_delay: 4.0,
        ..Shape::FIELD
    };
    let (_, _, rates) = send_checkpoints(shape).await;
    assert!(
        rates
            .last()
            .is_some_and(|rate| (1_500..3_500).contains(rate)),
        "{rates:?}"
    );
}
