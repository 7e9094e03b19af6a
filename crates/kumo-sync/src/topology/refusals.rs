//! Slows the dials to addresses that answer and refuse this node, since each costs a handshake on a metered link.
//!
//! All such addresses share one schedule, so the cost does not grow with the number of hubs. Any other address is dialed as usual.

use std::time::Duration;

use super::{
    Address, LinkId, Topology, UNKNOWN_LINK_LIFETIME, link_table::Link, targets::DialResult,
};

/// Refusals are usual for this long, while nodes start and learn of each other.
const GRACE_PERIOD: Duration = Duration::from_secs(20);
/// After that, the time between dials is half the age of the refusals, within these limits.
const DIAL_INTERVALS: (Duration, Duration) = (Duration::from_secs(90), Duration::from_secs(300));

#[derive(Debug, Default)]
pub(super) struct Refusals {
    started_at: Option<Duration>,
    /// The time of the last dial to an address that has refused.
    pub dialed_at: Duration,
}

impl Refusals {
    /// The earliest time of the next dial to an address that has refused.
    pub fn get_dial_time(&self, now: Duration) -> Duration {
        let Some(started_at) = self.started_at.filter(|time| now >= *time + GRACE_PERIOD) else {
            return now;
        };
        let age = self.dialed_at.saturating_sub(started_at);
        started_at + age + (age / 2).clamp(DIAL_INTERVALS.0, DIAL_INTERVALS.1)
    }
}

impl Topology {
    /// Reports that the peer at `address` has answered a dial, and refused this node's database or release.
    pub fn handle_dial_refused(&mut self, now: Duration, address: &Address) {
        self.dialer.finish_dial(address);
        self.targets.record_result(now, address, DialResult::Failed);
        self.set_refusing(now, address, true);
        self.schedule_update();
    }

    /// Whether the peer of `link` is a member that does not know this node as one.
    pub fn is_refused(&self, link: LinkId) -> bool {
        let status = self
            .links
            .get(link)
            .and_then(|state| state.received.as_ref());
        status.is_some_and(|status| status.is_enrolled && status.route.is_none())
    }

    /// Records what the last status of `link` says about its address.
    pub(super) fn update_refusal(&mut self, now: Duration, link: LinkId) {
        let Some(state) = self
            .links
            .get(link)
            .filter(|state| state.received.is_some())
        else {
            return;
        };
        let is_known = (state.received.as_ref()).is_some_and(|status| status.route.is_some());
        if let Some(address) = state.dialed.clone() {
            if is_known
                && (self.targets.by_address.get(&address)).is_some_and(|target| target.is_refusing)
            {
                // The other peers have probably learned of this node too.
                self.targets.refusals = Refusals::default();
            }
            self.set_refusing(now, &address, !is_known);
        }
    }

    /// Records the end of a link that this node has dialed.
    pub(super) fn update_refusal_after_close(&mut self, now: Duration, link: &Link) {
        let Some(address) = &link.dialed else { return };
        if link.received.is_none() && !self.members.members.contains(&link.peer) {
            // This node keeps few links to unknown keys, and has wasted the handshake.
            self.set_refusing(now, address, true);
        } else if link.kind.is_some() && now < link.connected_at + UNKNOWN_LINK_LIFETIME * 5 / 6 {
            // The link has failed, perhaps during the upload of a removed device.
            self.set_refusing(now, address, false);
        }
    }

    pub(super) fn set_refusing(&mut self, now: Duration, address: &Address, is_refusing: bool) {
        let own_site = self.configured_site;
        if let Some(target) = self.targets.by_address.get_mut(address) {
            // A dial within the site costs nothing.
            let is_refusing = is_refusing && (target.is_hub || target.site != Some(own_site));
            if is_refusing {
                self.targets.refusals.started_at.get_or_insert(now);
            }
            let has_ended = std::mem::replace(&mut target.is_refusing, is_refusing) && !is_refusing;
            if has_ended && (self.targets.by_address.values()).all(|target| !target.is_refusing) {
                self.targets.refusals = Refusals::default();
            }
        }
    }
}
