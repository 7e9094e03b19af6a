//! The engine's listeners, and the address that it gives to peers.

use std::net::{IpAddr, SocketAddr};

use kumo_sync::topology::Address;
use tokio::net::TcpListener;

use super::{Engine, Input, create_reporter};
use crate::{
    discovery::{Discovery, start_discovery},
    listener::follow_interface,
    socket::is_assigned,
    task::TaskGuard,
};

/// What runs on the current listen address. Dropping it stops all of that.
pub(super) struct ListenerTasks {
    _tcp_acceptor: TaskGuard,
    quic_acceptor: Option<TaskGuard>,
    discovery: Option<Discovery>,
}

impl Engine {
    pub(super) fn set_listen_address(&mut self, listen: SocketAddr) {
        (self.config.listen, self.connector.source_ip) = (listen, listen.ip());
        *self.statistics.listen_address.lock() = listen;
        let specific = (!listen.ip().is_unspecified()).then(|| listen.into());
        if let Some(address) = self.config.advertise.clone().or(specific) {
            self.set_own_address(address);
        }
    }

    pub(super) fn start_listener_tasks(&mut self, listener: TcpListener) -> ListenerTasks {
        let acceptor = match self.config.accepts_connections {
            true => tokio::spawn(self.connector.clone().accept_connections(listener)),
            false => tokio::spawn(async move { while listener.accept().await.is_ok() {} }),
        };
        self.is_listening = true;
        let mut tasks = ListenerTasks {
            _tcp_acceptor: TaskGuard(acceptor.abort_handle()),
            quic_acceptor: None,
            discovery: None,
        };
        self.restart_discovery(&mut tasks);
        tasks
    }

    /// The mDNS daemon resolves a specific IP to an interface index only at its start.
    pub(super) fn restart_discovery(&self, tasks: &mut ListenerTasks) {
        tasks.discovery = None;
        let report = create_reporter(&self.inputs, |(address, site)| {
            Input::Discovered(address, site)
        });
        tasks.discovery = start_discovery(&self.config, report);
    }

    /// Opens the UDP port once this node is a confirmer.
    pub(super) fn update_quic_acceptor(&self, tasks: &mut ListenerTasks) {
        if tasks.quic_acceptor.is_none()
            && self.config.quic
            && self.config.accepts_connections
            && self.is_confirmer()
        {
            let acceptor = (self.connector.clone()).accept_quic_connections(self.config.listen);
            tasks.quic_acceptor = Some(TaskGuard(tokio::spawn(acceptor).abort_handle()));
        }
    }

    pub(super) fn start_interface_follower(&self) -> TaskGuard {
        let report = create_reporter(&self.inputs, Input::InterfaceChanged);
        TaskGuard(
            tokio::spawn(follow_interface(
                self.config.listen,
                self.is_listening,
                report,
            ))
            .abort_handle(),
        )
    }

    fn set_own_address(&mut self, address: Address) {
        self.topology.set_own_address(address.clone());
        self.gossip
            .set_own_address(self.get_time(), address, &mut self.topology);
    }

    /// On a wildcard listener, takes this node's IP from a connection. It changes only when the old
    /// one is a loopback IP or is no longer assigned, so two interfaces do not alternate.
    pub(super) fn detect_own_address(&mut self, ip: IpAddr) {
        if self.config.advertise.is_some() || !self.config.listen.ip().is_unspecified() {
            return;
        }
        let is_better = self.detected_ip.is_none_or(|old| {
            old != ip && !ip.is_loopback() && (old.is_loopback() || !is_assigned(old))
        });
        if is_better && (ip.is_ipv4() || self.config.listen.is_ipv6()) {
            self.detected_ip = Some(ip);
            self.set_own_address(SocketAddr::new(ip, self.config.listen.port()).into());
        }
    }
}
