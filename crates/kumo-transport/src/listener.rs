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

pub(crate) enum InterfaceChange {
    /// A new listener replaces the previous one, if there was any.
    Moved(TcpListener, SocketAddr),
    /// The listener's interface has gained a carrier, or was removed and added again.
    Reconnected,
}

/// Reports a new listener whenever the interface of `configured` has another IP in its place, or has it again.
/// Unless `is_listening` is set, it first waits for an interface to get that IP.
///
/// The interface's other IPs at the start are never used, since the operator did not select them.
pub(crate) async fn follow_interface(
    mut configured: SocketAddr,
    is_listening: bool,
    report: Reporter<InterfaceChange>,
) {
    if !is_listening {
        let listener;
        (configured, listener) = wait_for_listener(configured).await;
        report(InterfaceChange::Moved(listener, configured));
    }
    if !is_remotely_usable(configured.ip()) {
        return;
    }
    let mut connected_index = find_connected_index(configured.ip());
    let interface = loop {
        match find_interface(configured.ip()) {
            Some(interface) => break interface.name,
            None => sleep(CHECK_INTERVAL).await,
        }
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
            let index = find_connected_index(current.ip());
            if std::mem::replace(&mut connected_index, index) != index && index.is_some() {
                report(InterfaceChange::Reconnected);
            }
            continue;
        };
        let address = SocketAddr::new(ip, configured.port());
        match listen(address) {
            Ok(listener) => {
                tracing::warn!(%configured, %address, interface, "listening on the interface's new IP");
                current = address;
                connected_index = find_connected_index(ip);
                report(InterfaceChange::Moved(listener, address));
            }
            Err(error) => {
                tracing::warn!(%address, %error, "cannot listen on the interface's new IP")
            }
        }
    }
}

async fn wait_for_listener(address: SocketAddr) -> (SocketAddr, TcpListener) {
    loop {
        sleep(CHECK_INTERVAL).await;
        match listen(address).and_then(|listener| Ok((listener.local_addr()?, listener))) {
            Ok(result) => return result,
            Err(error) => tracing::debug!(%address, %error, "cannot listen yet"),
        }
    }
}

fn find_interface(ip: IpAddr) -> Option<if_addrs::Interface> {
    let mut interfaces = if_addrs::get_if_addrs().ok()?.into_iter();
    interfaces.find(|interface| interface.ip() == ip)
}

/// The index of the interface with `ip`, if it has a carrier.
fn find_connected_index(ip: IpAddr) -> Option<u32> {
    find_interface(ip)
        .filter(if_addrs::Interface::is_oper_up)?
        .index
}

fn list_ips(name: &str) -> Vec<IpAddr> {
    let interfaces = if_addrs::get_if_addrs().unwrap_or_default().into_iter();
    (interfaces.filter(|interface| interface.name == name))
        .map(|interface| interface.ip())
        .collect()
}
