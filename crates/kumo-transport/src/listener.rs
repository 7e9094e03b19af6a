//! Moves a listener on a specific IP to the IP that replaces it on its network interface.

use std::{
    net::{IpAddr, SocketAddr},
    time::Duration,
};

use tokio::{net::TcpListener, time::sleep};

use crate::{
    socket::{is_assigned, is_remotely_usable, listen},
    task::Reporter,
};

const CHECK_INTERVAL: Duration = Duration::from_secs(2);

/// Reports a new listener whenever the interface of `configured` has another IP in its place, or has it again.
///
/// The interface's other IPs at the start are never used, since the operator did not select them.
pub(crate) async fn follow_interface(
    configured: SocketAddr,
    report: Reporter<(TcpListener, SocketAddr)>,
) {
    let Some(interface) = find_interface(configured.ip()) else {
        return;
    };
    let (initial_ips, mut current) = (list_ips(&interface), configured);
    let is_replacement = |ip: &IpAddr| {
        ip.is_ipv4() == configured.is_ipv4() && is_remotely_usable(*ip) && !initial_ips.contains(ip)
    };
    loop {
        sleep(CHECK_INTERVAL).await;
        let ip = ([configured.ip(), current.ip()].into_iter())
            .find(|ip| is_assigned(*ip))
            .or_else(|| list_ips(&interface).into_iter().find(is_replacement));
        let Some(ip) = ip.filter(|ip| *ip != current.ip()) else {
            continue;
        };
        let address = SocketAddr::new(ip, configured.port());
        match listen(address) {
            Ok(listener) => {
                tracing::warn!(%configured, %address, interface, "listening on the interface's new IP");
                current = address;
                report((listener, address));
            }
            Err(error) => {
                tracing::warn!(%address, %error, "cannot listen on the interface's new IP")
            }
        }
    }
}

fn find_interface(ip: IpAddr) -> Option<String> {
    let interfaces = is_remotely_usable(ip).then(if_addrs::get_if_addrs)?.ok()?;
    let interface = interfaces
        .into_iter()
        .find(|interface| interface.ip() == ip)?;
    Some(interface.name)
}

fn list_ips(name: &str) -> Vec<IpAddr> {
    let interfaces = if_addrs::get_if_addrs().unwrap_or_default().into_iter();
    (interfaces.filter(|interface| interface.name == name))
        .map(|interface| interface.ip())
        .collect()
}
