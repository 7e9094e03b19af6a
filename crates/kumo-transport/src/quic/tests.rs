//! Whole links over QUIC on a simulated network. All times are virtual.

mod ack_delay;
mod loss_probes;
mod measured_rate;
mod short_contacts;

use bytes::Bytes;
use kumo_log::DatabaseId;
use kumo_sync::topology::{
    LinkId,
    Responsiveness::{self, Overdue, Responsive, Silent},
};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use tokio::{
    sync::{Semaphore, mpsc},
    task::JoinSet,
    time::{sleep, timeout},
};

use super::{
    simulation::{HUB_ADDRESS, Network, Shape},
    *,
};
use crate::connection::{Channel, Command, Connection, Report, Resources, Settings};

const SECOND: Duration = Duration::from_secs(1);
const MESSAGE_BYTES: usize = 50_000;

/// One end of a link.
struct End {
    commands: mpsc::UnboundedSender<Command>,
    reports: mpsc::UnboundedReceiver<Report>,
    settings: Settings,
}

impl End {
    fn start(session: QuicSession, is_to_hub: bool) -> Self {
        let (commands, receiver) = mpsc::unbounded_channel();
        let (sender, reports) = mpsc::unbounded_channel();
        let settings = Settings {
            is_metered: false,
            is_to_other_site: true,
            heartbeat_interval: Duration::from_millis(if is_to_hub { 3_000 } else { 3_500 }),
            is_mesh: false,
            is_to_hub,
            is_to_relay: false,
            is_persistent: false,
            reports_load: false,
            is_on_hub: false,
            is_unknown_key: false,
        };
        let resources = Resources {
            report: Arc::new(move |(_, report)| drop(sender.send(report))),
            partial_messages: Arc::default(),
            send_budget: (Default::default(), Instant::now()),
            path_hint: Default::default(),
            unknown_key_budget: Arc::new(Semaphore::new(0)),
        };
        let connection = Connection::new(
            LinkId(0),
            session.into(),
            settings,
            resources,
            Arc::default(),
        );
        tokio::spawn(connection.run(receiver));
        Self {
            commands,
            reports,
            settings,
        }
    }

    fn send_message(&self, channel: Channel, message: impl Into<Bytes>) {
        self.commands
            .send(Command::Send(channel, message.into()))
            .unwrap();
    }

    fn send_bulk(&self, byte_count: usize) {
        let message = Bytes::from(vec![7; MESSAGE_BYTES]);
        for _ in 0..byte_count / MESSAGE_BYTES {
            self.send_message(Channel::Bulk, message.clone());
        }
    }

    async fn receive_message(&mut self) -> (Channel, Bytes) {
        loop {
            match self.reports.recv().await.unwrap() {
                Report::Message { channel, bytes, .. } => return (channel, bytes),
                Report::Closed { error, .. } => panic!("the link ended: {error:?}"),
                _ => {}
            }
        }
    }

    /// Returns the next state of the link, or `None` at its end.
    async fn wait_for_responsiveness(&mut self) -> Option<Responsiveness> {
        loop {
            match self.reports.recv().await.unwrap() {
                Report::Responsiveness(responsiveness) => return Some(responsiveness),
                Report::Closed { .. } => return None,
                _ => {}
            }
        }
    }

    /// Returns the seconds until `byte_count` bytes have arrived.
    async fn receive_bulk(&mut self, byte_count: usize) -> f64 {
        let started_at = Instant::now();
        for _ in 0..byte_count / MESSAGE_BYTES {
            assert!(self.receive_message().await.1 == [7; MESSAGE_BYTES][..]);
        }
        started_at.elapsed().as_secs_f64()
    }
}

fn create_quic(index: u8) -> (Quic, Tls) {
    let keypair = Keypair::from_seed([index; 32]);
    let tls = Tls::new(&keypair, &DatabaseId([0; 32]), Protocol::Link);
    let mut quic = Quic::new(&tls, &keypair, Arc::default());
    quic.endpoint.rng_seed(Some([index; 32]));
    (quic, tls)
}

/// Returns the network, and the device's and the hub's end of each of `link_count` links.
async fn connect_links(shape: Shape, seed: u64, link_count: usize) -> (Network, Vec<[End; 2]>) {
    let [device, hub] = [1, 2].map(|index| create_quic(index).0);
    let (network, mut links) = (Network::new(shape, seed), Vec::new());
    let server = hub
        .create_endpoint(network.bind_socket(), Side::Server)
        .unwrap();
    for _ in 0..link_count {
        let client = device
            .create_endpoint(network.bind_socket(), Side::Client)
            .unwrap();
        let connect = device.connect_from(&client, HUB_ADDRESS.ip(), HUB_ADDRESS);
        let accept = async { hub.accept(server.accept().await.unwrap()).await };
        let ends = tokio::join!(async { End::start(connect.await.unwrap(), true) }, async {
            End::start(accept.await.unwrap(), false)
        },);
        links.push(ends.into());
    }
    (network, links)
}

async fn connect_link(shape: Shape) -> (Network, [End; 2]) {
    let (network, mut links) = connect_links(shape, 1, 1).await;
    (network, links.remove(0))
}

/// Uploads and downloads `byte_counts` at once on each link. Returns the seconds of the slowest upload
/// and download, and the IP bytes per message byte.
async fn run_transfers(
    shape: Shape,
    seed: u64,
    link_count: usize,
    byte_counts: [usize; 2],
) -> [f64; 3] {
    let (network, links) = connect_links(shape, seed, link_count).await;
    let ([upload_bytes, download_bytes], mut transfers) = (byte_counts, JoinSet::new());
    for [mut device, mut hub] in links {
        transfers.spawn(async move {
            device.send_bulk(upload_bytes);
            hub.send_bulk(download_bytes);
            tokio::join!(
                hub.receive_bulk(upload_bytes),
                device.receive_bulk(download_bytes)
            )
        });
    }
    let times = transfers.join_all().await.into_iter();
    let (upload, download) = times.fold((0.0, 0.0), |max, time| {
        (time.0.max(max.0), time.1.max(max.1))
    });
    let message_bytes = link_count * (upload_bytes + download_bytes);
    [
        upload,
        download,
        network.0.lock().byte_count as f64 / message_bytes as f64,
    ]
}

/// A name, a link, the number of connections, and the kilobytes that each uploads and downloads.
#[rustfmt::skip]
fn list_scenarios() -> Vec<(&'static str, Shape, usize, [usize; 2])> {
    let field = Shape::FIELD;
    vec![
        ("field", field, 1, [1_800, 5_000]),
        ("short", field, 1, [150, 500]),
        ("outages", Shape { compute_rate_share: |time| f64::from(time % 12.0 < 4.0), ..field }, 1, [1_800, 5_000]),
        ("5% loss", Shape { loss: 0.05, ..field }, 1, [1_800, 5_000]),
        ("15% loss", Shape { loss: 0.15, ..field }, 1, [1_800, 5_000]),
        ("jitter", Shape { max_jitter: 0.1, ..field }, 1, [1_800, 5_000]),
        ("50 ms queue", Shape { max_queue_delay: 0.05, ..field }, 1, [1_800, 5_000]),
        ("rate drop", Shape { compute_rate_share: |time| if (8.0..28.0).contains(&time) { 0.25 } else { 1.0 }, ..field }, 1, [1_800, 5_000]),
        ("20 kbit/s", Shape { bytes_per_second: [2.5e3; 2], round_trip: 2.0, max_queue_delay: 4.0, ..field }, 1, [150, 150]),
        ("3 connections", field, 3, [1_800, 5_000]),
        ("30 connections", field, 30, [0, 500]),
        ("100 Mbit/s", Shape { bytes_per_second: [12.5e6; 2], max_queue_delay: 0.1, ..field }, 1, [2_000, 60_000]),
        ("100 Mbit/s, 40 ms", Shape { bytes_per_second: [12.5e6; 2], round_trip: 0.04, ..field }, 1, [2_000, 11_000]),
    ]
}

#[tokio::test(start_paused = true)]
#[ignore = "prints measurements"]
async fn measure_transfers() {
    for (name, shape, link_count, kilobytes) in list_scenarios() {
        if std::env::var("SCENARIO").is_ok_and(|selected| selected != name) {
            continue;
        }
        let byte_counts = kilobytes.map(|count| count * 1_000);
        let floors = [0, 1]
            .map(|index| (link_count * byte_counts[index]) as f64 / shape.bytes_per_second[index]);
        print!("{name}: floors without headers {floors:.1?};");
        for seed in 1..=4 {
            print!(
                " {:.2?}",
                run_transfers(shape, seed, link_count, byte_counts).await
            );
        }
        println!();
    }
}

#[tokio::test(start_paused = true)]
async fn transfers_in_both_directions_fill_the_link() {
    let names = ["field", "jitter", "20 kbit/s", "30 connections"];
    let scenarios = list_scenarios().into_iter();
    for (name, shape, link_count, kilobytes) in scenarios.filter(|(name, ..)| names.contains(name))
    {
        let byte_counts = kilobytes.map(|count| count * 1_000);
        let seconds = run_transfers(shape, 1, link_count, byte_counts).await;
        for index in [0, 1] {
            let capacity = seconds[index] * shape.bytes_per_second[index];
            assert!(
                (link_count * byte_counts[index]) as f64 >= 0.7 * capacity,
                "{name}: {seconds:?}"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn process_that_runs_a_quarter_of_the_time_fills_the_link() {
    tokio::spawn(async {
        loop {
            sleep(Duration::from_millis(25)).await;
            tokio::time::advance(Duration::from_millis(75)).await;
        }
    });
    let seconds = run_transfers(Shape::FIELD, 1, 1, [1_800_000, 7_000_000]).await;
    println!("throttled, with floors of 28 s: {seconds:.2?}");
    assert!(seconds[0].max(seconds[1]) < 1.5 * 28.0);
}

/// Returns the download rates of a link and of a Cubic flow that starts `lead_time` earlier.
async fn share_link_with_cubic(loss: f64, lead_time: Duration) -> [f64; 2] {
    let (network, [mut device, hub]) = connect_link(Shape {
        loss,
        ..Shape::FIELD
    })
    .await;
    let cubic = tokio::spawn(network.run_cubic_download(lead_time + 90 * SECOND));
    sleep(lead_time).await;
    hub.send_bulk(30_000_000);
    let mut byte_count = 0;
    while !cubic.is_finished() {
        byte_count += device.receive_message().await.1.len();
    }
    [byte_count as f64 / 90.0, cubic.await.unwrap()]
}

#[tokio::test(start_paused = true)]
async fn neither_a_link_nor_a_cubic_download_beside_it_starves() {
    for (loss, lead_seconds) in [(0.01, 0), (0.01, 15), (0.0, 0), (0.0, 15)] {
        let rates = share_link_with_cubic(loss, lead_seconds * SECOND).await;
        println!("loss {loss}, lead {lead_seconds} s: rates {rates:.0?}");
        assert!(rates.iter().all(|rate| *rate > 35e3));
    }
}

#[tokio::test(start_paused = true)]
async fn idle_link_uses_under_100_bytes_per_second() {
    let (network, [mut device, _hub]) = connect_link(Shape::FIELD).await;
    assert!(
        timeout(600 * SECOND, device.receive_message())
            .await
            .is_err()
    );
    let rate = network.0.lock().byte_count / 600;
    println!("idle: {rate} bytes per second");
    assert!(rate < 100);
}

#[tokio::test(start_paused = true)]
async fn transfer_survives_an_outage_with_a_change_of_address() {
    let (network, [mut device, hub]) = connect_link(Shape::FIELD).await;
    hub.send_bulk(2_000_000);
    device.receive_bulk(500_000).await;
    network.0.lock().shape.loss = 1.0;
    sleep(10 * SECOND).await;
    network.0.lock().public_ip = [192, 0, 2, 3];
    network.0.lock().shape.loss = 0.01;
    device.receive_bulk(1_500_000).await;
}

#[tokio::test(start_paused = true)]
async fn transfer_adapts_when_the_device_moves_to_another_link() {
    let create_shape = |rate, round_trip| Shape {
        bytes_per_second: [rate; 2],
        round_trip,
        ..Shape::FIELD
    };
    let [fast, field, slow] = [(5e6, 0.05), (250e3, 0.6), (5e3, 2.0)];
    for ((old_rate, old_round_trip), (rate, round_trip)) in
        [(fast, field), (field, slow), (slow, field), (field, fast)]
    {
        let (network, [mut device, hub]) =
            connect_link(create_shape(old_rate, old_round_trip)).await;
        let [old_bytes, new_bytes] =
            [old_rate * 10.0, rate * 60.0].map(|count: f64| count.min(15e6) as usize);
        hub.send_bulk(old_bytes + new_bytes);
        device.receive_bulk(old_bytes).await;
        network.0.lock().shape = create_shape(rate, round_trip);
        let added_seconds = device.receive_bulk(new_bytes).await - new_bytes as f64 / rate;
        println!("{old_rate} to {rate} bytes per second: {added_seconds:.1} s above the floor");
        assert!(added_seconds < 30.0);
    }
}

#[tokio::test(start_paused = true)]
async fn dead_hub_is_overdue_and_silent_within_seconds_and_its_link_ends() {
    let (network, [mut device, hub]) = connect_link(Shape::FIELD).await;
    device.send_bulk(2_000_000);
    hub.send_bulk(5_000_000);
    device.receive_bulk(2_000_000).await;
    network.0.lock().shape.loss = 1.0;
    let failed_at = Instant::now() + SECOND * 3 / 10;
    for (expected, max_seconds) in [(Some(Overdue), 2), (Some(Silent), 4), (None, 32)] {
        assert_eq!(device.wait_for_responsiveness().await, expected);
        println!("{expected:?} after {:?}", failed_at.elapsed());
        assert!(failed_at.elapsed() < max_seconds * SECOND);
    }
}

#[tokio::test(start_paused = true)]
async fn link_to_a_dead_hub_ends_within_20_seconds_unless_a_transfer_is_in_progress() {
    let (network, [mut device, hub]) = connect_link(Shape::FIELD).await;
    hub.send_bulk(2_000_000);
    device.receive_bulk(2_000_000).await;
    sleep(10 * SECOND).await;
    network.0.lock().shape.loss = 1.0;
    let failed_at = Instant::now();
    while device.wait_for_responsiveness().await.is_some() {}
    assert!(failed_at.elapsed() < 20 * SECOND);
}

#[tokio::test(start_paused = true)]
async fn link_that_is_cut_only_towards_the_hub_ends_within_seconds() {
    let (network, [mut device, hub]) = connect_link(Shape::FIELD).await;
    hub.send_bulk(5_000_000);
    device.receive_bulk(500_000).await;
    network.0.lock().shape.bytes_per_second[0] = 0.0;
    let blocked_at = Instant::now();
    device.send_bulk(MESSAGE_BYTES);
    while device.wait_for_responsiveness().await.is_some() {}
    assert!(
        blocked_at.elapsed() < 8 * SECOND,
        "{:?}",
        blocked_at.elapsed()
    );
}

#[tokio::test(start_paused = true)]
async fn both_ends_report_an_outage_and_its_end() {
    let (network, [mut device, mut hub]) = connect_link(Shape::FIELD).await;
    device.send_bulk(2_000_000);
    hub.receive_bulk(200_000).await;
    for seconds in [25, 4] {
        network.0.lock().shape.loss = 1.0;
        sleep(seconds * SECOND).await;
        network.0.lock().shape.loss = 0.0;
        let ended_at = Instant::now();
        for end in [&mut device, &mut hub] {
            for expected in [Overdue, Silent, Responsive] {
                assert_eq!(end.wait_for_responsiveness().await, Some(expected));
            }
        }
        assert!(ended_at.elapsed() < SECOND);
        hub.receive_bulk(200_000).await;
    }
}

#[tokio::test(start_paused = true)]
async fn bulk_message_never_overtakes_a_control_message() {
    let (_, [device, mut hub]) = connect_link(Shape {
        loss: 0.1,
        ..Shape::FIELD
    })
    .await;
    for index in 0..=u8::MAX {
        device.send_message(Channel::Control, vec![index; usize::from(index) * 6 + 1]);
        sleep(SECOND / 50).await;
        device.send_message(Channel::Bulk, vec![index; usize::from(index) * 6 + 1]);
        sleep(SECOND / 5).await;
    }
    let mut counts = [0, 0];
    while counts != [256, 256] {
        let (channel, bytes) = hub.receive_message().await;
        let count = &mut counts[usize::from(channel == Channel::Bulk)];
        assert_eq!(bytes, vec![*count as u8; *count * 6 + 1]);
        *count += 1;
        assert!(counts[1] <= counts[0]);
    }
}

#[tokio::test(start_paused = true)]
async fn control_messages_overtake_bulk_data_and_need_no_retransmission_on_an_idle_link() {
    for (bulk_bytes, percentile) in [(0, 99), (15_000_000, 90)] {
        let (_, [device, mut hub]) = connect_link(Shape {
            loss: 0.03,
            ..Shape::FIELD
        })
        .await;
        device.send_bulk(bulk_bytes);
        let mut delays = Vec::new();
        for _ in 0..400 {
            let sent_at = Instant::now();
            device.send_message(Channel::Control, vec![0; 200]);
            while hub.receive_message().await.0 != Channel::Control {}
            delays.push(sent_at.elapsed());
        }
        delays.sort();
        println!(
            "{bulk_bytes} bulk bytes: p50 {:?}, p99 {:?}",
            delays[200], delays[395]
        );
        // A retransmission takes three one-way delays.
        assert!(delays[4 * percentile - 1] < SECOND * 9 / 10);
    }
}

/// Returns the sorted delays of 400 bulk messages of `length` bytes, one per second, and the IP bytes per message byte.
async fn measure_burst_delays(loss: f64, length: usize, is_writing: bool) -> (Vec<Duration>, f64) {
    let (network, [mut device, hub]) = connect_link(Shape {
        loss,
        ..Shape::FIELD
    })
    .await;
    let (mut delays, mut random) = (Vec::new(), StdRng::seed_from_u64(1));
    let message = Bytes::from_iter((0..length).map(|_| random.random::<u8>()));
    for _ in 0..400 {
        let sent_at = Instant::now();
        if is_writing {
            device.send_message(Channel::Bulk, vec![0]);
        }
        hub.send_message(Channel::Bulk, message.clone());
        assert!(device.receive_message().await.1 == message);
        delays.push(sent_at.elapsed());
        tokio::time::sleep_until(sent_at + SECOND).await;
    }
    delays.sort();
    let byte_count = network.0.lock().byte_count;
    (delays, byte_count as f64 / (400 * length) as f64)
}

#[tokio::test(start_paused = true)]
async fn bulk_messages_need_no_retransmission_on_a_link_with_idle_time() {
    for (loss, length) in [(0.01, 500), (0.01, 60_000), (0.0, 60_000)] {
        let (delays, overhead) = measure_burst_delays(loss, length, length < 1_000).await;
        let [p50, p90, p98] = [200, 360, 392].map(|index| delays[index]);
        println!(
            "loss {loss}, {length} bytes: {p50:?}, {p90:?}, {p98:?}, {:?}; {overhead:.3} IP bytes per byte",
            delays[397]
        );
        assert!(p98 < p50 + SECOND * 3 / 10);
        assert!(loss > 0.0 || overhead < 1.08);
    }
}

#[tokio::test(start_paused = true)]
async fn transfer_continues_when_the_path_stops_carrying_large_packets() {
    let (network, [mut device, hub]) = connect_link(Shape::FIELD).await;
    hub.send_bulk(3_000_000);
    device.receive_bulk(1_000_000).await;
    network.0.lock().shape.mtu = 1_280;
    let seconds = device.receive_bulk(2_000_000).await;
    assert!(seconds < 16.0, "{seconds}");
}

#[tokio::test(start_paused = true)]
#[ignore = "prints measurements"]
async fn measure_share_beside_cubic() {
    for loss in [0.0, 0.01] {
        print!("loss {loss}, kB/s by the lead of the Cubic flow:");
        for lead_seconds in [0, 2, 5, 8, 11, 15, 19, 24] {
            let [rate, _] = share_link_with_cubic(loss, lead_seconds * SECOND).await;
            print!(" {:.0}", rate / 1e3);
        }
        println!();
    }
}

#[tokio::test(start_paused = true)]
async fn short_messages_to_a_site_that_writes_nothing_get_no_parity() {
    let (_, overhead) = measure_burst_delays(0.01, 1_000, false).await;
    assert!(overhead < 1.3, "{overhead}");
}

#[tokio::test(start_paused = true)]
async fn delay_that_a_path_has_gained_is_not_taken_for_a_queue() {
    let (network, [mut device, hub]) = connect_link(Shape {
        round_trip: 0.002,
        ..Shape::FIELD
    })
    .await;
    for index in 0..20 {
        if index == 10 {
            network.0.lock().shape = Shape::FIELD;
        }
        hub.send_message(Channel::Bulk, vec![0; 8_000]);
        tokio::join!(device.receive_message(), sleep(SECOND));
    }
    hub.send_bulk(2_000_000);
    let seconds = device.receive_bulk(2_000_000).await;
    println!("{seconds:.1} s, with a floor of 8.7");
    assert!(seconds < 12.0);
}
