//! Limits the probes that find a node of the prober's own group. Each costs a TLS handshake on two
//! uplinks, while a dial that nobody answers costs a SYN.
//!
//! Two groups connect if either finds the other. A small group has few nodes to find redundantly, so
//! its bursts cover every address. A large group has many probers, so each of them may be slow.

use std::{collections::BTreeSet, time::Duration};

use super::{
    SiteId, Topology,
    targets::{DialResult, Target},
};

/// The redundant probes after which a relay limits its probes of sites that are partly in its group.
const CONNECTED_SITE_BURST: u32 = 4;
/// The same for its probes of other sites.
const OTHER_SITE_BURST: u32 = 24;
/// The sustained interval between a site's redundant probes, per member, and its limits.
const INTERVAL_PER_MEMBER: Duration = Duration::from_secs(2);
const MIN_INTERVAL: Duration = Duration::from_secs(30);
const MAX_INTERVAL: Duration = Duration::from_secs(900);

/// A token bucket, which starts anew whenever the node's group changes.
#[derive(Debug, Default)]
pub(super) struct ProbeBudget {
    /// When the redundant probes so far will be paid for at the sustained rate. `None` before the search.
    debt_until: Option<Duration>,
}

impl ProbeBudget {
    pub fn charge_probe(&mut self, now: Duration, interval: Duration) {
        self.debt_until = Some(self.debt_until.unwrap_or_default().max(now) + interval);
    }
}

/// The earliest times of the next probes.
#[derive(Default)]
pub(super) struct ProbeTimes {
    /// The sites with a node that is known to be in the prober's group.
    connected_sites: BTreeSet<SiteId>,
    connected_site_time: Duration,
    other_site_time: Duration,
}

impl ProbeTimes {
    pub fn get_time(&self, target: &Target) -> Duration {
        let site = target.site.as_ref();
        if target.last_result == Some(DialResult::Failed) {
            // An address that was silent is in another group if it answers.
            Duration::ZERO
        } else if site.is_some_and(|site| self.connected_sites.contains(site)) {
            self.connected_site_time
        } else {
            self.other_site_time
        }
    }
}

impl Topology {
    /// The devices that search for their relay share one relay's rate, and so do the hubs of a mesh.
    pub(super) fn compute_probe_interval(&self) -> Duration {
        let prober_count = match self.is_relay() {
            true if self.is_confirmer() => self.route.mesh.len().max(1),
            true => 1,
            false => (self.targets.by_address.values())
                .filter(|target| target.site == Some(self.node.site))
                .count(),
        };
        let interval = (INTERVAL_PER_MEMBER * self.members.members.len() as u32).min(MAX_INTERVAL);
        (interval * prober_count as u32).max(MIN_INTERVAL)
    }

    pub(super) fn compute_probe_times(&mut self, now: Duration) -> ProbeTimes {
        let (interval, is_relay) = (self.compute_probe_interval(), self.is_relay());
        let redundant_sites = (self.targets.by_address.values())
            .filter(|target| target.last_result == Some(DialResult::Redundant))
            .filter_map(|target| target.site);
        let linked_sites = (self.links.iter()).filter_map(|(link, _)| self.get_peer_site(link));
        let route_sites = self.route.path.iter().map(|hop| hop.site);
        let connected_sites = redundant_sites.chain(linked_sites).chain(route_sites);
        let connected_sites = connected_sites.collect();

        // While their relay reaches another site, the first probes of the other devices are spread
        // over the interval.
        let is_spread = !is_relay && self.route.find_relay(self.node.site) != Some(0);
        let phase = u32::from(self.node.key.0[29]) * u32::from(is_spread);
        let debt_until = &mut self.probe_budget.debt_until;
        let debt_until = *debt_until.get_or_insert(now + interval * phase / 256);
        let get_time =
            |burst: u32| debt_until.saturating_sub(interval * burst * u32::from(is_relay));
        ProbeTimes {
            connected_sites,
            connected_site_time: get_time(CONNECTED_SITE_BURST),
            other_site_time: get_time(OTHER_SITE_BURST),
        }
    }
}
