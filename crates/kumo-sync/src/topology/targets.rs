//! The addresses that a node can dial, and the result of dialing each.

use std::{
    collections::{BTreeMap, BTreeSet},
    hash::{DefaultHasher, Hash, Hasher},
    time::Duration,
};

use kumo_log::PublicKey;

use super::{Address, MemberSet, SiteId, refusals::Refusals};
use crate::fetch::Backoff;

/// The most unauthenticated addresses that are kept. The oldest is dropped first.
const MAX_DISCOVERED_ADDRESSES: usize = 256;

/// The longest delay before a peer that was in this node's group is dialed again.
pub(super) const MAX_REDUNDANT_DELAY: Duration = Duration::from_secs(1800);

/// Where an address came from.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum AddressSource {
    /// The node's settings. The address is kept for the life of the process.
    Configured {
        /// The peer's site, if it was given.
        site: Option<SiteId>,
        /// Whether to assume a hub until the peer's key is known.
        is_hub: bool,
    },
    /// A member. The address replaces the one that was learned for `key` before.
    Member {
        /// The key of the node at the address.
        key: PublicKey,
        /// Its site.
        site: SiteId,
    },
    /// An unauthenticated announcement on the LAN.
    Discovered {
        /// The announced site.
        site: SiteId,
    },
}

/// How a dial, or the link that it opened, ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum DialResult {
    /// The peer did not answer, or the link broke at once.
    Failed,
    /// The link was used, and then ended.
    Ended,
    /// The peer answered, and neither end needed the link.
    Redundant,
    /// One end did not know the other as a member.
    Unrecognized,
}

/// What suggests that an address is on this node's LAN, whatever its site.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Proximity {
    #[default]
    Unknown,
    /// The address is configured without a site.
    Possible,
    /// The address was announced on the LAN, and no dial has failed since.
    Announced,
}

/// One address that can be dialed.
#[derive(Debug, Default)]
pub(super) struct Target {
    pub key: Option<PublicKey>,
    pub site: Option<SiteId>,
    pub is_hub: bool,
    /// The dials since the last link that was used.
    pub attempt_count: u32,
    pub last_result: Option<DialResult>,
    pub last_result_at: Duration,
    /// Whether the last dial was answered by a node that does not accept this one.
    pub is_refusing: bool,
    /// The order of probes: 0 for a node on the LAN, or a pseudorandom number that differs between nodes.
    pub shuffle_key: u64,
    pub proximity: Proximity,
    /// Whether no dial has ended since this node or the peer may have moved.
    pub is_unmeasured: bool,
    /// Until when a slow round trip to the address is assumed to persist.
    pub remote_until: Option<Duration>,
    /// The value of `proximity` without an announcement.
    configured_proximity: Proximity,
    is_configured: bool,
    is_hub_hint: bool,
}

impl Target {
    /// The earliest time of the next dial, given the longest delay after a failure.
    pub fn get_retry_time(&self, max_failure_delay: Duration) -> Duration {
        let (first_delay, max_delay) = match self.last_result {
            None => return Duration::ZERO,
            Some(DialResult::Ended) => return self.last_result_at,
            Some(DialResult::Failed) => (Duration::from_millis(100), max_failure_delay),
            Some(DialResult::Unrecognized) => (Duration::from_millis(500), Duration::from_secs(8)),
            Some(DialResult::Redundant) => (Duration::from_secs(4), MAX_REDUNDANT_DELAY),
        };
        let backoff = Backoff::new(first_delay, max_delay);
        self.last_result_at + backoff.compute_delay(self.attempt_count.saturating_sub(1))
    }

    /// The dials in a row that led to no used link.
    pub fn count_unused_dials(&self) -> u32 {
        self.attempt_count * u32::from(self.last_result != Some(DialResult::Ended))
    }

    /// Whether the node is not of `own_site`, and may be on the same LAN.
    pub fn is_neighbor(&self, own_site: SiteId) -> bool {
        self.site != Some(own_site)
            && match self.proximity {
                Proximity::Unknown => false,
                Proximity::Possible => !self.is_hub,
                Proximity::Announced => true,
            }
    }

    /// Whether it may be dialed other than as a probe or a shortcut. Most of a large fleet is not.
    fn is_direct(&self, own_site: SiteId) -> bool {
        self.is_hub
            || self.is_configured
            || self.proximity != Proximity::Unknown
            || self.site == Some(own_site)
    }

    fn classify(&mut self, members: &MemberSet) {
        self.is_hub = match self.key {
            Some(key) if members.members.contains(&key) => members.confirmers.contains(&key),
            _ => self.is_hub_hint,
        };
    }
}

/// Every address that a node knows.
#[derive(Debug)]
pub(super) struct Targets {
    own_key: PublicKey,
    pub by_address: BTreeMap<Address, Target>,
    own_site: SiteId,
    /// The addresses that have ever been [direct](Target::is_direct).
    direct_addresses: BTreeSet<Address>,
    learned: BTreeMap<PublicKey, Address>,
    discovered: Vec<Address>,
    pub refusals: Refusals,
    /// Whether new addresses are ignored.
    pub is_restricted: bool,
}

impl Targets {
    pub fn new(own_key: PublicKey, own_site: SiteId) -> Self {
        Self {
            is_restricted: false,
            own_key,
            own_site,
            direct_addresses: BTreeSet::new(),
            by_address: BTreeMap::new(),
            learned: BTreeMap::new(),
            discovered: Vec::new(),
            refusals: Refusals::default(),
        }
    }

    /// The targets by ascending address. Unless `is_complete`, it may omit those that are not direct.
    pub fn iter_targets(
        &self,
        is_complete: bool,
    ) -> impl Iterator<Item = (&Address, &Target)> + Clone {
        // A scan is faster than lookups of most addresses.
        let is_scan = is_complete || self.direct_addresses.len() > self.by_address.len() / 16;
        let direct_targets = self
            .direct_addresses
            .iter()
            .map(|address| (address, &self.by_address[address]));
        (self.by_address.iter().take_while(move |_| is_scan))
            .chain(direct_targets.take_while(move |_| !is_scan))
    }

    fn classify_address(&mut self, address: &Address, members: &MemberSet) {
        if let Some(target) = self.by_address.get_mut(address) {
            target.classify(members);
            if target.is_direct(self.own_site) {
                self.direct_addresses.insert(address.clone());
            }
        }
    }

    pub fn add(&mut self, address: &Address, source: AddressSource, members: &MemberSet) {
        let is_new = !self.by_address.contains_key(address);
        if is_new && self.is_restricted {
            return;
        }
        let target = self.by_address.entry(address.clone()).or_default();
        if is_new {
            target.shuffle_key = compute_shuffle_key((self.own_key, address));
            target.is_unmeasured = true;
        }
        if matches!(source, AddressSource::Discovered { .. }) {
            // A node that announces itself on the LAN is probed before any that may be anywhere.
            target.shuffle_key = 0;
            // The announcement is of another node, which may have this node's previous address.
            target.key.take_if(|key| *key == self.own_key);
            target.is_unmeasured |= target.proximity != Proximity::Announced;
            (target.proximity, target.remote_until) = (Proximity::Announced, None);
            if target.last_result == Some(DialResult::Failed) {
                target.attempt_count = 0;
            }
        }
        let (mut replaced, mut moved_key) = (None, None);
        match source {
            AddressSource::Configured { site, is_hub } => {
                target.is_configured = true;
                target.is_hub_hint = is_hub;
                target.site = target.site.or(site);
                if site.is_none() {
                    target.configured_proximity = Proximity::Possible;
                    target.proximity = target.proximity.max(Proximity::Possible);
                }
            }
            // Another device cannot hide a hub by claiming its address.
            AddressSource::Member { key, .. }
                if target.is_hub
                    && target.key.is_some_and(|hub| hub != key)
                    && key != self.own_key
                    && !members.confirmers.contains(&key) => {}
            AddressSource::Member { key, site } => {
                target.key = Some(key);
                target.site = Some(site);
                replaced = self.learned.insert(key, address.clone());
                moved_key = Some(key);
            }
            AddressSource::Discovered { site } if is_new => {
                target.site = Some(site);
                self.discovered.push(address.clone());
                if self.discovered.len() > MAX_DISCOVERED_ADDRESSES {
                    replaced = Some(self.discovered.remove(0));
                }
            }
            AddressSource::Discovered { .. } => {}
        }
        self.classify_address(address, members);
        if let Some(replaced) = replaced.filter(|replaced| replaced != address) {
            self.remove_if_unreferenced(&replaced);
            // Another node may have the previous address now.
            if let Some(target) = self.by_address.get_mut(&replaced)
                && target.key.take_if(|key| Some(*key) == moved_key).is_some()
            {
                target.classify(members);
            }
        }
    }

    fn remove_if_unreferenced(&mut self, address: &Address) {
        let is_referenced = self.by_address.get(address).is_some_and(|target| {
            let learned = target.key.and_then(|key| self.learned.get(&key));
            target.is_configured || learned == Some(address)
        });
        if !is_referenced {
            self.by_address.remove(address);
            self.direct_addresses.remove(address);
        }
    }

    /// Records which node answered at `address`.
    pub fn identify(
        &mut self,
        address: &Address,
        key: PublicKey,
        site: Option<SiteId>,
        members: &MemberSet,
    ) {
        if let Some(target) = self.by_address.get_mut(address) {
            target.key = Some(key);
            target.site = site.or(target.site);
            target.is_unmeasured = false;
        }
        self.classify_address(address, members);
    }

    pub fn record_result(&mut self, now: Duration, address: &Address, result: DialResult) {
        if let Some(target) = self.by_address.get_mut(address) {
            let is_repeated = target.last_result == Some(result) && result != DialResult::Ended;
            target.attempt_count = match is_repeated {
                true => target.attempt_count.saturating_add(1),
                false => 1,
            };
            target.last_result = Some(result);
            target.last_result_at = now;
            if result == DialResult::Failed {
                (target.proximity, target.is_unmeasured) = (target.configured_proximity, false);
            }
        }
    }

    /// Makes every target whose last dial ended with `result` eligible at once.
    pub fn forget_results(&mut self, result: DialResult) {
        for target in self.by_address.values_mut() {
            if target.last_result == Some(result) {
                target.last_result = None;
                target.attempt_count = 0;
            }
        }
    }

    pub fn reclassify(&mut self, members: &MemberSet) {
        for address in Vec::from_iter(self.by_address.keys().cloned()) {
            self.classify_address(&address, members);
        }
    }

    /// The hubs' addresses, in the order in which a device of `site` prefers them.
    ///
    /// Hubs of the same site come first, spread by device. The others are spread by site: evenly
    /// if the settings list the sites, and by hash otherwise. The sites of one hub have distinct first fallbacks, and the rest are spread by hash.
    pub fn list_hubs(&self, site: SiteId) -> Vec<Address> {
        let (mut local, mut remote, mut sites) = (Vec::new(), Vec::new(), BTreeSet::new());
        for (address, target) in self.iter_targets(false) {
            match (target.is_hub, target.site == Some(site)) {
                (true, true) => local.push(address.clone()),
                (true, false) => remote.push(address.clone()),
                (false, false) if target.is_configured => sites.extend(target.site),
                (false, _) => {}
            }
        }
        let site_number = match sites.is_empty() {
            true => site.0,
            false => sites.range(..site).count() as u64,
        };
        let device_number = u64::from(self.own_key.0[30]);
        for (hubs, number) in [(&mut local, device_number), (&mut remote, site_number)] {
            let first_index = number.checked_rem(hubs.len() as u64).unwrap_or(0);
            hubs.rotate_left(first_index as usize);
        }
        // In one fixed order, all sites whose hubs have failed would move to the same next one.
        if let hub_count @ 2.. = remote.len() as u64 {
            remote.swap(1, 1 + (site_number / hub_count % (hub_count - 1)) as usize);
        }
        if let Some(fallbacks) = remote.get_mut(2..) {
            fallbacks.sort_by_cached_key(|address| compute_shuffle_key((site, address)));
        }
        local.append(&mut remote);
        local
    }
}

fn compute_shuffle_key(value: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}
