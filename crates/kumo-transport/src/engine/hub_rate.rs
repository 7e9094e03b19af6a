//! Runs a hub's [`HubMeter`], pings for its send budget, and tells its camps of a slow uplink.

use std::time::Duration;

use kumo_sync::topology::{LinkId, LinkKind};

use super::Engine;
use crate::{
    connection::Command,
    hub_meter::{HubMeter, PINGED_LINK_COUNT},
    multipath::message::UplinkMessage,
};

#[derive(Default)]
pub(super) struct HubRate {
    pub meter: HubMeter,
    /// The last ping for the send budget, and its link.
    budget_ping: (Duration, Option<LinkId>),
    /// The measurement that the camps were last told.
    reported: Option<(u32, Duration)>,
}

impl Engine {
    pub(super) fn get_hub_meter_deadline(&self) -> Option<Duration> {
        (self.is_confirmer()).then(|| self.hub_rate.meter.next_deadline())
    }

    pub(super) fn is_remote_link(&self, link: LinkId) -> bool {
        (self.topology.get_peer_site(link))
            .is_some_and(|site| site != self.site || self.config.site.is_empty())
    }

    /// When the send budget needs a ping, on the engine's clock.
    pub(super) fn get_budget_ping_time(&self) -> Option<Duration> {
        (self.resources.send_budget.0).get_ping_time(self.hub_rate.budget_ping.0)
    }

    /// The links to other hubs that pass this one's uplink.
    fn list_mesh_links(&self) -> Vec<LinkId> {
        let links = self
            .links
            .iter()
            .filter(|(_, state)| state.kind == Some(LinkKind::Mesh));
        (links.map(|(link, _)| *link))
            .filter(|link| self.is_remote_link(*link))
            .collect()
    }

    pub(super) fn update_hub_rate(&mut self, now: Duration) {
        if self.get_budget_ping_time().is_some_and(|time| time <= now) {
            let previous = self.hub_rate.budget_ping.1;
            let link = (self.list_mesh_links().into_iter())
                .min_by_key(|link| (Some(*link) <= previous, *link));
            self.hub_rate.budget_ping = (now, link);
            link.inspect(|link| self.send_command(*link, Command::Ping));
        }
        if self.get_hub_meter_deadline().is_none_or(|time| now < time) {
            return;
        }
        let mesh_links = self.list_mesh_links();
        self.hub_rate.meter.handle_timeout(now, mesh_links.len());
        for link in mesh_links.into_iter().take(PINGED_LINK_COUNT) {
            self.send_command(link, Command::Ping);
        }
        let measurement = self.hub_rate.meter.get_slow_rate();
        if std::mem::replace(&mut self.hub_rate.reported, measurement) != measurement {
            let rate = measurement.map(|(rate, _)| rate);
            match rate {
                Some(bytes_per_second) => tracing::warn!(
                    bytes_per_second,
                    "this hub's uplink is slow, so camps prefer other hubs"
                ),
                None => tracing::info!("this hub's uplink no longer counts as slow"),
            }
            for (link, _) in self
                .links
                .iter()
                .filter(|(_, state)| !state.settings.is_mesh)
            {
                self.send_uplink_message(*link, &UplinkMessage::HubRate { rate });
            }
        }
    }

    /// Tells the peer of a new link if this hub's uplink is slow.
    pub(super) fn announce_hub_rate(&self, link: LinkId) {
        if let Some((rate, _)) = self.hub_rate.reported.filter(|_| self.is_confirmer()) {
            self.send_uplink_message(link, &UplinkMessage::HubRate { rate: Some(rate) });
        }
    }
}
