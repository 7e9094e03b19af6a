//! Listeners on a specific IP follow changes of their interface. Each test runs in its own network namespace.

use std::{process::Command, time::Duration};

use tokio::time::sleep;

use crate::support::*;

const NAMESPACE_VARIABLE: &str = "KUMO_TEST_NAMESPACE";
/// Longer than the transport's check of its interface, and than its first mDNS announcements.
const SETTLING_TIME: Duration = Duration::from_secs(4);

/// Runs the current test again in a new network namespace, where `test` is awaited.
async fn run_in_namespace(test: impl Future<Output = ()>) {
    if std::env::var_os(NAMESPACE_VARIABLE).is_some() {
        run_ip("link set lo up");
        return test.await;
    }
    let status = Command::new("unshare")
        .arg("-Urn")
        .arg(std::env::current_exe().unwrap())
        .args([
            std::thread::current().name().unwrap(),
            "--exact",
            "--ignored",
        ])
        .env(NAMESPACE_VARIABLE, "1")
        .status();
    assert!(status.unwrap().success());
}

fn run_ip(arguments: &str) {
    let status = Command::new("ip").args(arguments.split(' ')).status();
    assert!(status.unwrap().success(), "ip {arguments}");
}

/// Adds an interface that has a carrier once `switch` is up.
fn add_interface() {
    run_ip("link add lan type veth peer name switch");
    run_ip("address add 192.0.2.1/24 dev lan");
    run_ip("link set lan up");
}

fn start_device(index: u8) -> Node {
    let mut config = create_config(index, "camp", &[]);
    (config.listen, config.lan_discovery) = ("192.0.2.1:0".parse().unwrap(), true);
    Node::start(config, create_members(1, 3))
}

#[tokio::test]
#[ignore = "needs `unshare` and `ip`"]
async fn devices_that_start_without_their_ip_or_a_carrier_find_each_other() {
    run_in_namespace(async {
        let mut first = start_device(1);
        add_interface();
        let _second = start_device(2);
        sleep(SETTLING_TIME).await;
        run_ip("link set switch up");
        assert_eq!(first.wait_for_link().await.1, get_key(2));
    })
    .await;
}

#[tokio::test]
#[ignore = "needs `unshare` and `ip`"]
async fn discovery_continues_after_the_interface_is_removed_and_added() {
    run_in_namespace(async {
        add_interface();
        run_ip("link set switch up");
        sleep(SETTLING_TIME).await;
        let mut first = start_device(1);
        sleep(SETTLING_TIME).await;
        run_ip("link delete lan");
        add_interface();
        run_ip("link set switch up");
        let _second = start_device(2);
        assert_eq!(first.wait_for_link().await.1, get_key(2));
    })
    .await;
}

#[tokio::test]
#[ignore = "needs `unshare` and `ip`"]
async fn link_from_a_replaced_ip_is_dialed_again_without_a_timeout() {
    run_in_namespace(async {
        add_interface();
        run_ip("link set switch up");
        run_ip("address add 198.51.100.1/24 dev switch");
        let mut config = create_config(0, "hub", &[]);
        config.listen = "198.51.100.1:0".parse().unwrap();
        let hub = Node::start(config, create_members(1, 2));
        let mut config = create_config(1, "camp", &[hub.address()]);
        config.listen = "192.0.2.1:0".parse().unwrap();
        let mut device = Node::start(config, create_members(1, 2));
        device.wait_for_link().await;
        run_ip("address delete 192.0.2.1/24 dev lan");
        run_ip("address add 192.0.2.2/24 dev lan");
        device.wait_for_link().await;
        assert_eq!(device.transport.timeout_count(), 0);
    })
    .await;
}

#[tokio::test]
#[ignore = "needs `unshare` and `ip`"]
async fn node_repeats_its_announcement_without_a_query() {
    run_in_namespace(async {
        add_interface();
        run_ip("link set switch up");
        let _device = start_device(1);
        sleep(2 * SETTLING_TIME).await;
        let socket =
            socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::DGRAM, None).unwrap();
        socket.set_reuse_address(true).unwrap();
        socket.set_nonblocking(true).unwrap();
        socket
            .bind(&std::net::SocketAddr::from(([0; 4], 5353)).into())
            .unwrap();
        let socket = tokio::net::UdpSocket::from_std(socket.into()).unwrap();
        // An announcement is a DNS response with four answers. A reply to a query has fewer.
        let wait_for_announcement = async {
            let mut header = [0; 12];
            while header[2] & 0x80 == 0 || header[7] < 4 {
                socket.recv(&mut header).await.unwrap();
            }
        };
        tokio::time::timeout(Duration::from_secs(40), wait_for_announcement)
            .await
            .unwrap();
    })
    .await;
}
