use tokio::net::UdpSocket;

use super::*;

impl Fixture {
    fn bind_hub(&self) -> UdpSocket {
        crate::emulator::udp::bind_socket(self.subnet.get_listen_address(0)).unwrap()
    }

    async fn bind_device(&self, source: usize) -> UdpSocket {
        let ip = self.subnet.get_listen_address(source).ip();
        let socket = UdpSocket::bind((ip, 0)).await.unwrap();
        let proxy_address = self.subnet.get_proxy_address(0);
        socket.connect(proxy_address).await.unwrap();
        socket
    }

    /// Sends 100 packets of 1,000 bytes at once, and returns the indexes of those that arrive.
    async fn send_burst(&self) -> (Vec<u8>, PacketCounts) {
        let (hub, device) = (self.bind_hub(), self.bind_device(1).await);
        for index in 0..100 {
            device.send(&[index; 972]).await.unwrap();
        }
        let counts = loop {
            let [counts, _] = self.emulator.get_uplink_packets("camp-00");
            if counts.transmitted_bytes / 1_000 + counts.overflow_count == 100 {
                break counts;
            }
            sleep(Duration::from_millis(5)).await;
        };
        let mut indexes = Vec::new();
        for _ in counts.lost_count + counts.overflow_count..100 {
            indexes.push(receive_byte(&hub).await.0);
        }
        assert!(timeout(SILENCE, receive_byte(&hub)).await.is_err());
        (indexes, counts)
    }
}

async fn receive_byte(socket: &UdpSocket) -> (u8, SocketAddr) {
    let mut buffer = [0];
    let (_, address) = socket.recv_from(&mut buffer).await.unwrap();
    (buffer[0], address)
}

/// Returns the address of `device` as `hub` sees it.
async fn exchange_byte(device: &UdpSocket, hub: &UdpSocket, value: u8) -> SocketAddr {
    device.send(&[value]).await.unwrap();
    let (received, address) = receive_byte(hub).await;
    hub.send_to(&[received], address).await.unwrap();
    assert_eq!(receive_byte(device).await.0, value);
    address
}

#[tokio::test]
async fn full_queue_drops_packets_and_headers_count_against_the_rate() {
    let fixture = Fixture::start("rtt_ms=100,up_kbit=80,queue_ms=450").await;
    let start = Instant::now();
    let (indexes, counts) = fixture.send_burst().await;
    assert_eq!(indexes[..5], [0, 1, 2, 3, 4]);
    assert!(counts.overflow_count > 0);
    let packet_count = indexes.len() as u64;
    assert_eq!(counts.transmitted_bytes, packet_count * 1_000);
    let payload_size = fixture.emulator.get_uplink_bytes("camp-00").sent;
    assert_eq!(payload_size, packet_count * 972);
    assert!(start.elapsed() >= SILENCE + Duration::from_millis(packet_count * 100 + 50));
}

#[tokio::test]
async fn seed_determines_which_packets_are_lost() {
    let list_arrivals = async |seed| {
        let fixture = Fixture::start(&format!("loss_percent=20,seed={seed}")).await;
        fixture.send_burst().await.0
    };
    let arrivals = list_arrivals(1).await;
    assert!((65..95).contains(&arrivals.len()), "{arrivals:?}");
    assert_eq!(arrivals, list_arrivals(1).await);
    assert_ne!(arrivals, list_arrivals(2).await);
}

#[tokio::test]
async fn outage_drops_datagrams() {
    let fixture = Fixture::start("online_s=0,offline_s=1000").await;
    let (hub, device) = (fixture.bind_hub(), fixture.bind_device(1).await);
    device.send(&[1]).await.unwrap();
    assert!(timeout(5 * SILENCE, receive_byte(&hub)).await.is_err());
    fixture.emulator.set_shaping(false);
    exchange_byte(&device, &hub, 2).await;
}

#[tokio::test]
async fn flow_survives_a_partition_but_not_a_disconnection() {
    let fixture = Fixture::start("rtt_ms=0").await;
    let (hub, device) = (fixture.bind_hub(), fixture.bind_device(1).await);
    let other_device = fixture.bind_device(2).await;
    let other_address = exchange_byte(&other_device, &hub, 1).await;
    let address = exchange_byte(&device, &hub, 1).await;
    let assert_silence = async || {
        device.send(&[0]).await.unwrap();
        hub.send_to(&[0], address).await.unwrap();
        for socket in [&hub, &device] {
            assert!(timeout(2 * SILENCE, receive_byte(socket)).await.is_err());
        }
    };
    fixture.emulator.set_partition(&[vec![1]]);
    assert_silence().await;
    fixture.emulator.set_partition(&[]);
    assert_eq!(exchange_byte(&device, &hub, 2).await, address);

    fixture.emulator.set_partition(&[vec![1]]);
    fixture.emulator.disconnect_partitioned();
    fixture.emulator.set_partition(&[]);
    assert_silence().await;
    exchange_byte(&fixture.bind_device(1).await, &hub, 3).await;
    assert_eq!(exchange_byte(&other_device, &hub, 4).await, other_address);
}
