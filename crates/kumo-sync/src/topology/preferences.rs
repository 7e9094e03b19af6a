//! Applies measurements of uplinks to the choice of a site's relay and of its hub.

use std::{collections::BTreeMap, time::Duration};

use kumo_log::PublicKey;

use super::{Address, Group, LinkId, Responsiveness, Topology};

/// How long a device that has agreed to become the relay dials the hub for that.
const TAKEOVER_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a device that has given its uplink up refuses to take over. One uplink can be faster up, and another down.
const MIN_YIELD_DURATION: Duration = Duration::from_secs(1_800);
/// How long a hub's report of a slow uplink counts.
const HUB_RATE_LIFETIME: Duration = Duration::from_secs(3_600);
/// A relay leaves a hub with a slow uplink only for one that is this many times faster, or has reported none.
const MIN_HUB_RATE_RATIO: u32 = 3;
/// How long a relay stays with a slow hub if another has been slow too. The cause is then probably common to all.
const HUB_CHANGE_DELAY: Duration = Duration::from_secs(300);
/// How long a relay avoids a hub whose view is behind. It returns only when it next rebalances.
const BEHIND_HUB_DURATION: Duration = Duration::from_secs(60);

#[derive(Debug, Default)]
pub(super) struct Preferences {
    /// When this device gave its uplink up for a faster one. It then leaves the relay's role to any other.
    pub yielded_at: Option<Duration>,
    takeover_end: Duration,
    /// The earliest time at which to leave a slow hub.
    hub_change_at: Duration,
    has_persistent_uplink: bool,
    /// The bytes per second of each hub that has a slow uplink, and until when that counts.
    hub_rates: BTreeMap<PublicKey, (u32, Duration)>,
    /// Until when each hub whose view is behind is avoided.
    behind_hubs: BTreeMap<PublicKey, Duration>,
}

impl Topology {
    /// The upstream link, if it leads to a hub of another site that has a majority.
    pub fn find_hub_uplink(&self) -> Option<LinkId> {
        self.upstream.filter(|link| {
            self.route.has_hub_uplink()
                && self.is_mutual(*link)
                && (self.is_relay() || self.configured_site == super::SiteId::from_name(""))
        })
    }

    /// Sets whether a link to a hub stays open for minutes of silence. That hub is then dialed again meanwhile.
    pub fn set_persistent_uplink(&mut self, is_persistent: bool) {
        if std::mem::replace(&mut self.preferences.has_persistent_uplink, is_persistent)
            != is_persistent
        {
            self.schedule_update();
        }
    }

    /// The hub of a persistent uplink that is silent, unless a newer link leads to it.
    pub(super) fn find_suspended_hub(&self) -> Option<PublicKey> {
        let uplink = self
            .upstream
            .filter(|_| self.preferences.has_persistent_uplink)?;
        let peer = self.links.get(uplink)?.peer;
        let mut links = self.links.iter().filter(|(_, state)| state.peer == peer);
        (links.all(|(_, state)| state.responsiveness == Responsiveness::Silent)).then_some(peer)
    }

    /// The address of the hub that this site prefers.
    pub fn get_preferred_hub(&self) -> Option<&Address> {
        self.hubs.as_ref()?.first()
    }

    /// The addresses of the nodes that are known or assumed to be hubs.
    pub fn iter_hub_addresses(&self) -> impl Iterator<Item = &Address> {
        let targets = self.targets.iter_targets(false);
        targets.filter_map(|(address, target)| target.is_hub.then_some(address))
    }

    /// An address at which this node reaches the confirmer `key`.
    pub fn find_hub_address(&self, key: &PublicKey) -> Option<&Address> {
        let dialed = self.links.by_peer.get(key);
        let dialed = dialed.and_then(|link| self.links.get(*link)?.dialed.as_ref());
        dialed.or_else(|| {
            let targets = self.targets.iter_targets(false);
            let targets = targets.filter(|(_, target)| target.is_hub && target.key == Some(*key));
            let (address, _) = targets.min_by_key(|(_, target)| target.attempt_count)?;
            Some(address)
        })
    }

    /// Makes this device link to its relay's hub, and replace that relay once it [yields](Self::yield_uplink). Returns
    /// whether it agrees. Unless `is_rate_measured`, only its round trip is known to be better.
    pub fn take_over_uplink(&mut self, now: Duration, is_rate_measured: bool) -> bool {
        let is_able = self.route.group == Group::Majority
            && self.route.find_relay(self.node.site) == Some(1)
            && !self.is_relay()
            && !self.members.is_bootstrapping;
        let is_willing = (self.preferences.yielded_at)
            .is_none_or(|time| is_rate_measured && now >= time + MIN_YIELD_DURATION);
        if is_able && is_willing {
            self.preferences.takeover_end = now + TAKEOVER_TIMEOUT;
            self.set_yielded_at(None);
        }
        is_able && is_willing
    }

    /// Makes this relay give its uplink up as soon as another device of its site has one.
    pub fn yield_uplink(&mut self, now: Duration) {
        self.preferences.takeover_end = Duration::ZERO;
        self.set_yielded_at(Some(now));
    }

    pub(super) fn set_yielded_at(&mut self, time: Option<Duration>) {
        self.preferences.yielded_at = time;
        self.node.yields_uplink = self.members.is_bootstrapping || time.is_some();
        self.schedule_update();
    }

    pub(super) fn is_taking_over(&self, now: Duration) -> bool {
        now < self.preferences.takeover_end && !self.is_relay()
    }

    /// The hub to dial for a takeover.
    pub(super) fn find_takeover_address(&mut self, now: Duration) -> Option<Address> {
        if !self.is_taking_over(now) {
            return None;
        }
        self.schedule_update_at(self.preferences.takeover_end);
        self.find_hub_address(&self.route.path[0].key).cloned()
    }

    /// Records the report of the hub on `link`: the bytes per second of its own uplink, or `None` if that is not slow.
    pub fn set_hub_rate(&mut self, now: Duration, link: LinkId, rate: Option<u32>) {
        let Some(hub) = self.find_linked_hub(link) else {
            return;
        };
        let rates = &mut self.preferences.hub_rates;
        if rate.is_some() && !rates.is_empty() && !rates.contains_key(&hub) {
            self.preferences.hub_change_at = now + HUB_CHANGE_DELAY;
        }
        match rate {
            Some(rate) => rates.insert(hub, (rate, now + HUB_RATE_LIFETIME)),
            None => rates.remove(&hub),
        };
        self.hubs = None;
        self.schedule_update();
    }

    /// Records that the views of the hub on `link` and of `other_hubs` are far behind the rest. A relay then moves to another one.
    pub fn set_hub_behind(&mut self, now: Duration, link: LinkId, other_hubs: &[PublicKey]) {
        if let Some(hub) = self.find_linked_hub(link) {
            let others = (other_hubs.iter()).filter(|key| self.members.confirmers.contains(key));
            let ends = others
                .chain([&hub])
                .map(|key| (*key, now + BEHIND_HUB_DURATION));
            self.preferences.behind_hubs.extend(ends);
            self.hubs = None;
            self.schedule_update();
        }
    }

    fn find_linked_hub(&self, link: LinkId) -> Option<PublicKey> {
        let peer = self.links.get(link).map(|state| state.peer);
        peer.filter(|peer| self.members.confirmers.contains(peer))
    }

    pub(super) fn remove_expired_hub_reports(&mut self, now: Duration) {
        let Preferences {
            hub_rates,
            behind_hubs,
            ..
        } = &mut self.preferences;
        let count = hub_rates.len() + behind_hubs.len();
        hub_rates.retain(|_, (_, end)| now < *end);
        behind_hubs.retain(|_, end| now < *end);
        self.hubs
            .take_if(|_| hub_rates.len() + behind_hubs.len() < count);
        let ends = (hub_rates.values().map(|(_, end)| end)).chain(behind_hubs.values());
        if let Some(end) = ends.min().copied() {
            self.schedule_update_at(end);
        }
    }

    /// Whether the view of `hub` is behind, or another hub is known or assumed to have a much faster uplink.
    pub(super) fn is_slow_hub(&self, hub: &PublicKey) -> bool {
        let rates = &self.preferences.hub_rates;
        self.preferences.behind_hubs.contains_key(hub)
            || rates.get(hub).is_some_and(|(rate, _)| {
                (self.members.confirmers.iter()).any(|other| {
                    (rates.get(other)).is_none_or(|(other, _)| *other / MIN_HUB_RATE_RATIO > *rate)
                })
            })
    }

    /// The hubs' addresses, most preferred first.
    pub(super) fn list_preferred_hubs(&self) -> Vec<Address> {
        let mut hubs = self.targets.list_hubs(self.node.site);
        hubs.sort_by_key(|address| {
            let target = &self.targets.by_address[address];
            target.site != Some(self.node.site)
                && target.key.is_some_and(|key| self.is_slow_hub(&key))
        });
        hubs
    }

    /// The hub to dial in place of a slow one. A hub that does not answer is passed over.
    pub(super) fn find_faster_hub(&mut self, now: Duration) -> Option<Address> {
        if now < self.preferences.hub_change_at && self.preferences.behind_hubs.is_empty() {
            self.schedule_update_at(self.preferences.hub_change_at);
            return None;
        }
        self.find_hub_uplink()
            .filter(|_| self.is_slow_hub(&self.route.path[0].key))?;
        let hubs = self
            .hubs
            .iter()
            .flatten()
            .map(|address| (address, &self.targets.by_address[address]));
        let (address, _) = hubs
            .filter(|(_, target)| target.key.is_none_or(|key| !self.is_slow_hub(&key)))
            .min_by_key(|(_, target)| target.count_unused_dials())?;
        Some(address.clone())
    }
}
