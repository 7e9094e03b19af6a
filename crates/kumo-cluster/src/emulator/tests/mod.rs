//! Tests on real sockets. Durations are checked only as lower bounds, which load cannot break.

mod udp;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};

use super::*;
use crate::subnet::Subnet;

const SILENCE: Duration = Duration::from_millis(200);

/// Node 0 is a hub; nodes 1 and 2 are devices of one camp.
struct Fixture {
    emulator: Emulator,
    hub_listener: TcpListener,
    subnet: Subnet,
}

impl Fixture {
    async fn start(uplink: &str) -> Fixture {
        let subnet = Subnet::claim(None).unwrap();
        let create_endpoint = |(index, site): (usize, &str)| Endpoint {
            site: site.to_owned(),
            listen_address: subnet.get_listen_address(index),
            proxy_address: Some(subnet.get_proxy_address(index)),
            is_local: true,
        };
        let endpoints = ["hub-00", "camp-00", "camp-00"]
            .into_iter()
            .enumerate()
            .map(create_endpoint);
        let args = LinkArgs {
            uplink: Some(uplink.parse().unwrap()),
            ..LinkArgs::default()
        };
        let emulator = Emulator::start(endpoints.collect(), args.build_profile()).unwrap();
        emulator.set_shaping(true);
        let hub_listener = TcpListener::bind(subnet.get_listen_address(0))
            .await
            .unwrap();
        Fixture {
            emulator,
            hub_listener,
            subnet,
        }
    }

    async fn dial_hub(&self, source: usize) -> TcpStream {
        let socket = TcpSocket::new_v4().unwrap();
        socket
            .bind(SocketAddr::new(
                self.subnet.get_listen_address(source).ip(),
                0,
            ))
            .unwrap();
        socket
            .connect(self.subnet.get_proxy_address(0))
            .await
            .unwrap()
    }

    async fn connect_to_hub(&self, source: usize) -> (TcpStream, TcpStream) {
        (
            self.dial_hub(source).await,
            self.hub_listener.accept().await.unwrap().0,
        )
    }
}

async fn read_all(mut stream: TcpStream) -> Vec<u8> {
    let mut bytes = Vec::new();
    stream.read_to_end(&mut bytes).await.unwrap();
    bytes
}

#[tokio::test]
async fn partition_stalls_bytes_and_closes_until_the_heal() {
    let fixture = Fixture::start("rtt_ms=0").await;
    let (mut device, mut hub) = fixture.connect_to_hub(1).await;
    fixture.emulator.set_partition(&[vec![1]]);
    device.write_all(b"stalled").await.unwrap();
    drop(device);
    assert!(timeout(SILENCE, hub.read_u8()).await.is_err());
    fixture.emulator.set_partition(&[]);
    assert_eq!(read_all(hub).await, b"stalled");
    assert_eq!(
        fixture.emulator.get_uplink_bytes("camp-00"),
        ByteCounts {
            sent: 7,
            received: 0
        }
    );
    assert_eq!(
        fixture.emulator.get_node_bytes(0),
        ByteCounts {
            sent: 0,
            received: 7
        }
    );
}

#[tokio::test]
async fn stalled_dials_have_their_own_limit_and_delay_no_other_connection() {
    let fixture = Fixture::start("rtt_ms=0").await;
    let network = &fixture.emulator.network;
    for permits in [&network.connection_permits, &network.stalled_dial_permits] {
        permits.forget_permits(permits.available_permits() - 1);
    }
    fixture.emulator.set_partition(&[vec![1]]);
    let mut stalled = fixture.dial_hub(1).await;
    stalled.write_u8(1).await.unwrap();
    assert_eq!(read_all(fixture.dial_hub(1).await).await, b"");
    drop(fixture.connect_to_hub(2).await);
    fixture.emulator.set_partition(&[]);
    let (mut hub, _) = fixture.hub_listener.accept().await.unwrap();
    assert_eq!(hub.read_u8().await.unwrap(), 1);
}

#[tokio::test]
async fn partition_stalls_new_connections_of_other_sides_only() {
    let fixture = Fixture::start("rtt_ms=0").await;
    fixture.emulator.set_partition(&[vec![1]]);
    let mut stalled = fixture.dial_hub(1).await;
    stalled.write_u8(1).await.unwrap();
    let (mut device, mut hub) = fixture.connect_to_hub(2).await;
    device.write_u8(2).await.unwrap();
    assert_eq!(hub.read_u8().await.unwrap(), 2);
    assert!(
        timeout(SILENCE, fixture.hub_listener.accept())
            .await
            .is_err()
    );
    fixture.emulator.set_partition(&[]);
    assert_eq!(
        fixture
            .hub_listener
            .accept()
            .await
            .unwrap()
            .0
            .read_u8()
            .await
            .unwrap(),
        1
    );
}

#[tokio::test]
async fn disconnect_closes_only_connections_that_cross_the_partition() {
    let fixture = Fixture::start("rtt_ms=0").await;
    let (mut crossing, mut crossing_hub) = fixture.connect_to_hub(1).await;
    let (mut device, mut hub) = fixture.connect_to_hub(2).await;
    crossing.write_u8(1).await.unwrap();
    crossing_hub.read_u8().await.unwrap();
    fixture.emulator.set_partition(&[vec![1]]);
    fixture.emulator.disconnect_partitioned();
    assert_eq!(read_all(crossing).await, b"");
    device.write_u8(2).await.unwrap();
    assert_eq!(hub.read_u8().await.unwrap(), 2);
}

#[tokio::test]
async fn devices_of_a_camp_share_the_uplink_rate_and_delay() {
    let fixture = Fixture::start("rtt_ms=200,up_kbit=4000").await;
    let payload: Vec<u8> = (0..100_000).map(|index| (index % 251) as u8).collect();
    let connections = [
        fixture.connect_to_hub(1).await,
        fixture.connect_to_hub(2).await,
    ];
    let start = Instant::now();
    let transfers = connections.map(|(mut device, hub)| {
        let payload = payload.clone();
        tokio::spawn(async move { device.write_all(&payload).await.unwrap() });
        tokio::spawn(read_all(hub))
    });
    for transfer in transfers {
        assert_eq!(transfer.await.unwrap(), payload);
    }
    // 200,000 bytes at 500,000 bytes per second, and half of the round trip.
    assert!(start.elapsed() >= Duration::from_millis(500));
}

#[test]
fn a_hub_shares_one_rate_among_its_links_to_all_other_hubs() {
    let create_endpoint = |index: u8| Endpoint {
        site: crate::names::format_hub_name(index.into()),
        listen_address: SocketAddr::from(([127, 0, 0, index], 1)),
        proxy_address: None,
        is_local: true,
    };
    let args = LinkArgs {
        links: ProfileName::Field,
        ..LinkArgs::default()
    };
    let network = Network::new((0..3).map(create_endpoint).collect(), args.build_profile());
    let start = Instant::now();
    let send_100_megabits = |(source, target)| {
        let end = network
            .build_route(source, target)
            .reserve(start, 12_500_000);
        (end - start).as_secs()
    };
    assert_eq!([(0, 1), (0, 2), (1, 2)].map(send_100_megabits), [1, 2, 1]);
}
