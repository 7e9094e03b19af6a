//! A persistent connection on a link that works for seconds at a time.

use super::*;

const BATCH_BYTES: usize = 1_000;
const THIN: Shape = Shape {
    bytes_per_second: [1_250.0; 2],
    ..Shape::FIELD
};

async fn connect_persistent_link(shape: Shape, seed: u64) -> (Network, [End; 2]) {
    let (network, mut links) = connect_links(shape, seed, 1).await;
    for end in &links[0] {
        let settings = Settings {
            is_persistent: true,
            ..end.settings
        };
        end.commands.send(Command::Configure(settings)).unwrap();
    }
    (network, links.remove(0))
}

/// Uploads during ten contacts, the second to the eleventh. Returns the share of their capacity that has arrived in messages.
async fn measure_useful_share(shape: Shape, seed: u64, [online, offline]: [u32; 2]) -> f64 {
    let (network, [device, mut hub]) = connect_persistent_link(shape, seed).await;
    let capacity = shape.bytes_per_second[0] * f64::from(10 * online);
    for _ in 0..2 * capacity as usize / BATCH_BYTES {
        device.send_message(Channel::Bulk, vec![7; BATCH_BYTES]);
    }
    drop(device.reports);
    // The hub confirms, and sends the fleet's writes.
    let commands = hub.commands.clone();
    let download = vec![7; (1.4 * shape.bytes_per_second[0]) as usize];
    tokio::spawn(async move {
        while commands
            .send(Command::Send(Channel::Bulk, download.clone().into()))
            .is_ok()
        {
            sleep(5 * SECOND / 2).await;
        }
    });
    let mut byte_count = 0;
    for contact_index in 0..=10 {
        for (loss, seconds) in [(shape.loss, online), (1.0, offline)] {
            network.0.lock().shape.loss = loss;
            let end = Instant::now() + seconds * SECOND;
            while let Ok((_, bytes)) = tokio::time::timeout_at(end, hub.receive_message()).await {
                byte_count += bytes.len() * usize::from(contact_index > 0);
            }
        }
    }
    byte_count as f64 / capacity
}

#[tokio::test(start_paused = true)]
async fn short_contacts_carry_mostly_messages() {
    let lossy = Shape {
        bytes_per_second: [6_250.0, 31_250.0],
        loss: 0.1,
        ..Shape::FIELD
    };
    for (shape, seconds) in [
        (THIN, [10, 50]),
        (THIN, [30, 60]),
        (THIN, [20, 500]),
        (lossy, [10, 50]),
    ] {
        for seed in 1..=2 {
            let share = measure_useful_share(shape, seed, seconds).await;
            println!("{:?}, {seconds:?}: {share:.2}", shape.bytes_per_second);
            assert!(share > 0.7, "{shape:?}, {seconds:?}: {share}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn hub_sends_nothing_into_an_outage_and_a_dead_link_ends_after_ten_minutes() {
    let (network, [device, mut hub]) = connect_persistent_link(THIN, 1).await;
    hub.send_bulk(MESSAGE_BYTES);
    sleep(10 * SECOND).await;
    network.0.lock().shape.loss = 1.0;
    let failed_at = Instant::now();
    drop(device);
    sleep(120 * SECOND).await;
    let byte_count = network.0.lock().byte_count;
    while hub.wait_for_responsiveness().await.is_some() {}
    assert!((590..620).contains(&failed_at.elapsed().as_secs()));
    let byte_count = network.0.lock().byte_count - byte_count;
    println!("{byte_count} bytes in eight minutes");
    assert!(byte_count < 5_000);
}
