//! Announces this node on the LAN with mDNS, and reports the other nodes of its database.
//!
//! An announcement is only a hint where to dial: the handshake authenticates the peer.

use std::{net::SocketAddr, time::Duration};

use kumo_log::Hash;
use kumo_sync::topology::{Address, SiteId};
use mdns_sd::{IfKind, ResolvedService, ServiceDaemon, ServiceEvent, ServiceInfo};
use tokio::time::{sleep, timeout};

use crate::{
    TransportConfig, socket::is_remotely_usable, task::Reporter, tls::compute_database_tag,
};

const SERVICE_TYPE: &str = "_kumo._tcp.local.";
const DATABASE_PROPERTY: &str = "database";
const SITE_PROPERTY: &str = "site";
/// The most addresses that are taken from one announcement.
const MAX_ADDRESSES_PER_NODE: usize = 4;
/// The library doubles the time between queries up to an hour, and cannot see an outage of a switch or
/// access point. With this restart, queries are at most 8 s apart. Nodes that are known do not answer them.
const BROWSE_RESTART_INTERVAL: Duration = Duration::from_secs(15);
/// A peer that missed the announcement of a new address keeps the old one for two minutes, and does not query it.
const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_secs(8);

/// A running responder and querier. Dropping it stops them.
pub(crate) struct Discovery(ServiceDaemon);

impl Drop for Discovery {
    fn drop(&mut self) {
        self.0.shutdown().ok();
    }
}

/// Starts discovery if `config` asks for it. A failure is logged: configured and remembered
/// addresses still work.
pub(crate) fn start_discovery(
    config: &TransportConfig,
    report: Reporter<(Address, SiteId)>,
) -> Option<Discovery> {
    if !config.lan_discovery || config.listen.ip().is_loopback() {
        return None;
    }
    start_daemon(config, report)
        .inspect_err(|error| tracing::warn!(%error, "LAN discovery is unavailable"))
        .ok()
}

fn start_daemon(
    config: &TransportConfig,
    report: Reporter<(Address, SiteId)>,
) -> mdns_sd::Result<Discovery> {
    let discovery = Discovery(ServiceDaemon::new()?);
    let (daemon, ip) = (&discovery.0, config.listen.ip());
    if ip.is_unspecified() {
        daemon.disable_interface(vec![IfKind::LoopbackV4, IfKind::LoopbackV6])?;
        if ip.is_ipv4() {
            daemon.disable_interface(IfKind::IPv6)?;
        }
    } else {
        daemon.disable_interface(IfKind::All)?;
        daemon.enable_interface(IfKind::Addr(ip))?;
    }
    let tag = compute_database_tag(&config.database);
    let service = describe_service(config, &tag)?;
    let own_name = service.get_fullname().to_owned();
    daemon.register(service.clone())?;
    tokio::spawn(repeat_announcements(daemon.clone(), service));
    let daemon = daemon.clone();
    tokio::spawn(async move {
        let browse = || report_services(&daemon, &own_name, &tag, &report);
        while timeout(BROWSE_RESTART_INTERVAL, browse()).await.is_err() {}
    });
    Ok(discovery)
}

/// Returns once the daemon has stopped.
async fn repeat_announcements(daemon: ServiceDaemon, service: ServiceInfo) {
    sleep(ANNOUNCEMENT_INTERVAL).await;
    while let Ok(()) | Err(mdns_sd::Error::Again) = daemon.register(service.clone()) {
        sleep(ANNOUNCEMENT_INTERVAL).await;
    }
}

/// Replaces the daemon's search, and reports its results. Returns only if the daemon has stopped.
async fn report_services(
    daemon: &ServiceDaemon,
    own_name: &str,
    tag: &str,
    report: &Reporter<(Address, SiteId)>,
) {
    let events = match daemon.browse(SERVICE_TYPE) {
        Ok(events) => events,
        Err(mdns_sd::Error::Again) => std::future::pending().await,
        Err(_) => return,
    };
    while let Ok(event) = events.recv_async().await {
        if let ServiceEvent::ServiceResolved(service) = event
            && service.get_fullname() != own_name
            && let Some((site, addresses)) = parse_service(&service, tag)
        {
            for address in addresses {
                report((address.into(), site));
            }
        }
    }
    // The daemon may have ended only this search. The next one shows whether it still runs.
    std::future::pending().await
}

/// The announcement has only hashes, so it reveals no key, name or database id.
fn describe_service(config: &TransportConfig, tag: &str) -> mdns_sd::Result<ServiceInfo> {
    let key = config.keypair.public_key();
    let name = format!("kumo-{:.16}", Hash::compute("kumo mdns 1", &[&key.0]));
    let site = format!("{:x}", SiteId::from_name(&config.site).0);
    let properties = [(DATABASE_PROPERTY, tag), (SITE_PROPERTY, &site)];
    let ips = Vec::from_iter(Some(config.listen.ip()).filter(|ip| !ip.is_unspecified()));
    let (host, port) = (format!("{name}.local."), config.listen.port());
    let service = ServiceInfo::new(SERVICE_TYPE, &name, &host, &ips[..], port, &properties[..])?;
    Ok(match ips.is_empty() {
        true => service.enable_addr_auto(),
        false => service,
    })
}

/// Returns the site and the addresses of `service`, if it is a node of the database with `tag`.
fn parse_service(service: &ResolvedService, tag: &str) -> Option<(SiteId, Vec<SocketAddr>)> {
    if service.get_property_val_str(DATABASE_PROPERTY)? != tag {
        return None;
    }
    let site = u64::from_str_radix(service.get_property_val_str(SITE_PROPERTY)?, 16).ok()?;
    let ips = service.get_addresses().iter().map(|ip| ip.to_ip_addr());
    let ips = ips
        .filter(|ip| is_remotely_usable(*ip))
        .take(MAX_ADDRESSES_PER_NODE);
    Some((
        SiteId(site),
        ips.map(|ip| (ip, service.get_port()).into()).collect(),
    ))
}

#[cfg(test)]
mod tests {
    use kumo_log::{DatabaseId, Keypair};

    use super::*;

    fn parse_announcement(listen: &str, tag: &str) -> Option<(SiteId, Vec<SocketAddr>)> {
        let keypair = Keypair::from_seed([1; 32]);
        let mut config =
            TransportConfig::new(DatabaseId([2; 32]), keypair, listen.parse().unwrap());
        config.site = "camp".to_owned();
        parse_service(
            &describe_service(&config, "own")
                .unwrap()
                .as_resolved_service(),
            tag,
        )
    }

    #[test]
    fn announcement_round_trips_within_one_database() {
        let expected = (
            SiteId::from_name("camp"),
            vec!["192.0.2.1:7400".parse().unwrap()],
        );
        assert_eq!(parse_announcement("192.0.2.1:7400", "own"), Some(expected));
        assert_eq!(parse_announcement("192.0.2.1:7400", "other"), None);
    }

    #[test]
    fn announced_loopback_and_link_local_addresses_are_ignored() {
        for listen in ["127.0.0.1:7400", "[fe80::1]:7400"] {
            assert_eq!(parse_announcement(listen, "own").unwrap().1, []);
        }
    }
}
