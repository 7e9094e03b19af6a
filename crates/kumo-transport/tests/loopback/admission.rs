//! What other databases, unknown keys and invalid input get.

use std::time::Duration;

use kumo_log::DatabaseId;
use kumo_sync::topology::MAX_UNKNOWN_INBOUND_LINKS;
use kumo_transport::{Event, LinkKind, MemberSet, StartError, Transport};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::sleep,
};

use crate::support::{Node, create_config, create_members, get_key, wait_until};

#[tokio::test]
async fn peer_of_another_database_is_refused_in_the_handshake() {
    let mut hub = Node::start(create_config(0, "", &[]), create_members(1, 2));
    let mut config = create_config(1, "", &[hub.address()]);
    config.database = DatabaseId([8; 32]);
    let device = Node::start(config, create_members(1, 2));
    // Each refusal is a server hello and an alert, of about 160 bytes together.
    wait_until(|| device.transport.bytes_received() >= 400).await;
    assert_eq!(device.transport.connection_count(), 0);
    assert_eq!(hub.transport.connection_count(), 0);
    assert!(hub.events.try_recv().is_err());
}

#[tokio::test]
async fn invalid_handshake_does_not_affect_members() {
    let mut hub = Node::start(create_config(0, "", &[]), create_members(1, 2));
    let mut stream = TcpStream::connect(hub.address()).await.unwrap();
    stream.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
    assert!(stream.read_to_end(&mut Vec::new()).await.unwrap_or(0) <= 7);
    let _device = Node::start(create_config(1, "", &[hub.address()]), create_members(1, 2));
    assert_eq!(hub.wait_for_link().await.1, get_key(1));
}

#[tokio::test]
async fn unknown_key_learns_no_address_until_it_is_enrolled() {
    let hub = Node::start(create_config(0, "", &[]), create_members(2, 2));
    let other_hub = Node::start(create_config(1, "", &[hub.address()]), create_members(2, 2));
    wait_until(|| hub.list_peers(LinkKind::Mesh) == [get_key(1)]).await;
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("addresses");
    let mut config = create_config(2, "", &[hub.address()]);
    config.address_file = Some(path.clone());
    let mut device = Node::start(config, create_members(2, 3));
    assert_eq!(device.wait_for_link().await.2, LinkKind::Lateral);
    let address = other_hub.address().to_string();
    let is_address_known = || {
        let bytes = std::fs::read(&path).unwrap_or_default();
        String::from_utf8_lossy(&bytes).contains(&address)
    };
    sleep(Duration::from_secs(3)).await;
    assert!(!is_address_known());

    hub.transport.set_members(create_members(2, 3));
    let kind = device.wait_for(|event| match event {
        Event::LinkKindChanged { kind, .. } => Some(kind),
        _ => None,
    });
    assert_eq!(kind.await, LinkKind::Upstream);
    wait_until(is_address_known).await;
}

#[tokio::test]
async fn node_with_no_membership_gets_a_link_to_fetch_it() {
    let hub = Node::start(create_config(0, "", &[]), create_members(1, 2));
    let mut device = Node::start(create_config(1, "", &[hub.address()]), MemberSet::default());
    assert_eq!(device.wait_for_link().await.2, LinkKind::Lateral);
    device.transport.set_members(create_members(1, 2));
    wait_until(|| hub.list_peers(LinkKind::Downstream) == [get_key(1)]).await;
}

#[tokio::test]
async fn node_that_starts_before_its_enrolment_waits_on_one_connection() {
    let hub = Node::start(create_config(0, "", &[]), create_members(1, 1));
    let mut device = Node::start(create_config(1, "", &[hub.address()]), MemberSet::default());
    wait_until(|| hub.transport.connection_count() == 1).await;
    sleep(Duration::from_secs(2)).await;
    assert!(device.events.try_recv().is_err());
    hub.transport.set_members(create_members(1, 2));
    assert_eq!(device.wait_for_link().await.2, LinkKind::Lateral);
    assert_eq!(hub.transport.connection_count(), 1);
}

#[tokio::test]
async fn links_from_unknown_keys_are_limited() {
    let mut hub = Node::start(create_config(0, "", &[]), create_members(1, 2));
    let start_device = |index| {
        Node::start(
            create_config(index, "", &[hub.address()]),
            create_members(1, 50),
        )
    };
    let _devices: Vec<_> = (1..50).map(start_device).collect();
    wait_until(|| hub.transport.connection_count() >= 49).await;
    wait_until(|| hub.list_peers(LinkKind::Downstream) == [get_key(1)]).await;
    let (mut link_count, mut max_link_count) = (0, 0);
    while let Ok(event) = hub.events.try_recv() {
        link_count += usize::from(matches!(event, Event::LinkUp { .. }));
        link_count -= usize::from(matches!(event, Event::LinkDown { .. }));
        max_link_count = max_link_count.max(link_count);
    }
    assert!(
        max_link_count <= MAX_UNKNOWN_INBOUND_LINKS + 1,
        "{max_link_count} links"
    );
}

#[tokio::test]
async fn address_in_use_is_an_error() {
    let hub = Node::start(create_config(0, "", &[]), MemberSet::default());
    let mut config = create_config(1, "", &[]);
    config.listen = hub.address();
    let result = Transport::start(config, MemberSet::default(), drop);
    assert!(matches!(result, Err(StartError::Listen { .. })));
}

#[tokio::test]
async fn node_that_accepts_no_connections_only_dials() {
    let create_closed_node = |peers: &[_]| {
        let mut config = create_config(1, "", peers);
        config.accepts_connections = false;
        Node::start(config, create_members(2, 2))
    };
    let node = create_closed_node(&[]);
    let mut stream = TcpStream::connect(node.address()).await.unwrap();
    stream.write_all(b"GET / HTTP/1.1\r\n\r\n").await.ok();
    stream.read_to_end(&mut Vec::new()).await.ok();
    assert_eq!(node.transport.bytes_received(), 0);
    let hub = Node::start(create_config(0, "", &[]), create_members(2, 2));
    assert_eq!(
        create_closed_node(&[hub.address()]).wait_for_link().await.1,
        get_key(0)
    );
}
