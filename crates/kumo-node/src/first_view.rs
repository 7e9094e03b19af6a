//! Downloads the first view of a new member, so that it can work offline from then on.

use std::net::{SocketAddr, TcpListener};
use std::time::{Duration, Instant};

use kumo_transport::LinkKind;
use kumo_view::{Application, ViewKind, ViewReader};

use crate::{
    DEFAULT_LISTEN_ADDRESS, DataDirectory, InvitationError, Node, NodeError, NodeOptions, Settings,
    Status,
};

/// How long the download may be without any link.
const NO_LINK_TIMEOUT: Duration = Duration::from_secs(60);
/// How long the download waits for the hubs' addresses, besides a few round trips. A hub may not have announced one.
const ADDRESS_TIMEOUT: Duration = Duration::from_secs(5);
/// How long the download waits for the local index. The node's next start continues it.
const LOCAL_INDEX_TIMEOUT: Duration = Duration::from_secs(15);
/// A node that others of its site download from stops once it has sent them less than this many bytes in this time.
const RELAY_IDLE_LIMIT: (u64, Duration) = (16 << 10, Duration::from_secs(2));
const ADDRESS_CHECK_INTERVAL: Duration = Duration::from_millis(50);
const LINK_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// A copy of `data/addresses` at the end of the join. It is outside `data/`, so that a wiped node knows more hubs than its inviter.
pub(crate) const JOIN_ADDRESS_FILE: &str = "join-addresses";

/// Runs the node in `directory` until its view includes its own membership, and stops it. Call it after
/// [`Invitation::join_database`](crate::Invitation::join_database). A repeated call keeps earlier progress.
pub async fn download_first_view(
    directory: &DataDirectory,
    application: impl Application,
) -> Result<(), InvitationError> {
    download_first_view_with(directory, application, |_| {}).await
}

/// As [`download_first_view`], and calls `report_progress` about once a second.
pub async fn download_first_view_with(
    directory: &DataDirectory,
    application: impl Application,
    report_progress: impl Fn(&Status),
) -> Result<(), InvitationError> {
    let settings = Settings {
        listen: Some(choose_listen_address(directory)?),
        ..Settings::default()
    };
    let options = NodeOptions {
        settings,
        ..NodeOptions::default()
    };
    let application_name = application.name();
    let node = Node::start(directory, application, options)?;
    let result = wait_for_membership(&node, application_name, report_progress).await;
    if result.is_ok() {
        save_hub_addresses(&node).await;
        // Without the copy, the configured peers remain.
        let _ = std::fs::copy(
            directory.data_path().join("addresses"),
            directory.path().join(JOIN_ADDRESS_FILE),
        );
        if let Ok(length) = node
            .read_view(ViewKind::Confirmed)
            .map(|reader| reader.length())
        {
            let _ = tokio::time::timeout(
                LOCAL_INDEX_TIMEOUT,
                node.shared().local_index.wait_for_length(length),
            )
            .await;
        }
        finish_relaying(&node).await;
    }
    node.shutdown().await?;
    result
}

/// The node listens, so that devices that join together choose one relay. If another program has its port, mDNS announces a free one.
fn choose_listen_address(directory: &DataDirectory) -> Result<SocketAddr, crate::SetupError> {
    let address = (directory.read_settings()?.listen).unwrap_or(DEFAULT_LISTEN_ADDRESS);
    Ok(match TcpListener::bind(address) {
        Err(error) if error.kind() != std::io::ErrorKind::AddrNotAvailable => {
            (address.ip(), 0).into()
        }
        _ => address,
    })
}

/// Waits while other devices download from this one, since they would otherwise each continue over the uplink.
async fn finish_relaying(node: &Node) {
    let transport = node.transport();
    let (mut sent_count, mut progress_at) = (transport.bytes_sent(), Instant::now());
    while progress_at.elapsed() < RELAY_IDLE_LIMIT.1
        && (transport.list_links().iter()).any(|link| link.kind == LinkKind::Downstream)
    {
        tokio::time::sleep(ADDRESS_CHECK_INTERVAL).await;
        if transport.bytes_sent() >= sent_count + RELAY_IDLE_LIMIT.0 {
            (sent_count, progress_at) = (transport.bytes_sent(), Instant::now());
        }
    }
}

async fn wait_for_membership(
    node: &Node,
    application_name: &'static str,
    report_progress: impl Fn(&Status),
) -> Result<(), InvitationError> {
    let key = node.public_key();
    let is_member = |reader: &ViewReader| reader.chain().membership().get_member(&key).is_some();
    let mut linked_at = Instant::now();
    while linked_at.elapsed() < NO_LINK_TIMEOUT {
        let status = node.get_status().await?;
        report_progress(&status);
        if let Some(cause) = status.download_failure {
            return Err(InvitationError::Download(cause));
        }
        if let Some(expected) = status.expected_application {
            let actual = application_name;
            return Err(crate::SetupError::Application { expected, actual }.into());
        }
        match node
            .wait_for_view(ViewKind::Latest, LINK_CHECK_INTERVAL, is_member)
            .await
        {
            Ok(reader) if is_member(&reader) => return Ok(()),
            Err(NodeError::Stopped) => return Err(NodeError::Stopped.into()),
            _ if node.transport().list_links().is_empty() => {}
            _ => linked_at = Instant::now(),
        }
    }
    Err(InvitationError::NoView)
}

async fn save_hub_addresses(node: &Node) {
    let transport = node.transport();
    let round_trip = transport
        .list_links()
        .iter()
        .map(|link| link.round_trip)
        .max();
    let deadline = Instant::now() + ADDRESS_TIMEOUT + 4 * round_trip.unwrap_or_default();
    while !transport.save_addresses().await && Instant::now() < deadline {
        tokio::time::sleep(ADDRESS_CHECK_INTERVAL).await;
    }
}
