//! Starts and cancels dials, within a limit on their number and rate for each purpose.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use kumo_log::PublicKey;

use super::{
    Action, Address, Group, LinkId, SiteId,
    probe_budget::ProbeTimes,
    route::Route,
    targets::{DialResult, MAX_REDUNDANT_DELAY, Proximity, Target, Targets},
};

/// How long a dial runs, at least and at most, before it gives way to another address.
const DIAL_TIME_SLICE: (Duration, Duration) = (Duration::from_secs(3), Duration::from_secs(40));
/// The number of hubs whose dials are urgent.
const URGENT_HUB_COUNT: usize = 3;
/// Addresses with at least this many attempts take turns, however long each has failed.
const MAX_RANKED_ATTEMPTS: u32 = 3;

/// Why an address is dialed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Purpose {
    /// A confirmer links to every other confirmer.
    Mesh,
    /// A device links directly to a node further up its route, or to its preferred hub.
    Shortcut,
    /// A relay links to every node of its site.
    Site,
    /// A relay measures the links to nodes of other sites that may be on its LAN.
    Neighbor,
    /// A device searches for a hub.
    Hub,
    /// A node with no majority searches for other groups, or a confirmer for the address of another.
    Probe,
}

struct Limits {
    max_dial_count: usize,
    dial_interval: Duration,
    max_failure_delay: Duration,
}

impl Purpose {
    fn get_limits(self, is_relay: bool) -> Limits {
        let (max_dial_count, dial_interval_ms, max_failure_delay_ms) = match self {
            Self::Mesh => (64, 0, 1_000),
            Self::Shortcut => (2, 0, 8_000),
            Self::Site => (32, 40, 4_000),
            Self::Neighbor => (8, 100, 1_000),
            Self::Hub => (16, 300, 1_000),
            Self::Probe if is_relay => (24, 100, 2_000),
            Self::Probe => (1, 100, 2_000),
        };
        Limits {
            max_dial_count,
            dial_interval: Duration::from_millis(dial_interval_ms),
            max_failure_delay: Duration::from_millis(max_failure_delay_ms),
        }
    }
}

/// What a node needs dialed now.
pub(super) struct DialPlan<'a> {
    /// Each active purpose, with the delay between its activation and its first dial.
    pub purposes: BTreeMap<Purpose, Duration>,
    pub shortcut: Option<Address>,
    /// The least proximity of the neighbors to dial.
    pub min_proximity: Proximity,
    /// Every hub, most preferred first.
    pub hubs: &'a [Address],
    pub own_key: PublicKey,
    pub own_site: SiteId,
    pub route: &'a Route,
    pub probe_times: ProbeTimes,
    pub is_confirmer: bool,
    /// Whether the node knows itself as a member.
    pub is_enrolled: bool,
    /// Unset for a device that searches for its relay. Those take turns, so they probe slowly.
    pub is_relay: bool,
    /// Whether the node probes devices although its group is a majority.
    pub is_recovering_alone: bool,
    pub linked_peers: &'a BTreeMap<PublicKey, LinkId>,
    /// The hub whose link is silent, and stays open too long to wait for its end.
    pub suspended_hub: Option<PublicKey>,
}

impl DialPlan<'_> {
    fn includes(&self, purpose: Purpose, address: &Address, target: &Target) -> bool {
        let is_local = target.site == Some(self.own_site);
        let is_redundant_hub = |key| self.route.is_redundant_hub(&key, self.own_site);
        let has_purpose = match purpose {
            Purpose::Mesh => target.is_hub,
            Purpose::Hub => target.is_hub && !target.key.is_some_and(is_redundant_hub),
            Purpose::Shortcut => self.shortcut.as_ref() == Some(address),
            Purpose::Site => is_local,
            Purpose::Neighbor => {
                target.is_unmeasured
                    && target.proximity >= self.min_proximity
                    && target.is_neighbor(self.own_site)
            }
            Purpose::Probe if self.route.group == Group::Majority && !self.is_recovering_alone => {
                !target.is_hub && target.key.is_none()
            }
            Purpose::Probe => !target.is_hub && (self.is_confirmer || !is_local),
        };
        let is_linked = |key| {
            key == self.own_key
                || (self.linked_peers.contains_key(&key) && self.suspended_hub != Some(key))
        };
        has_purpose && !target.key.is_some_and(is_linked)
    }

    /// Lengthens `interval` with the `dial_count` unanswered dials. On an overloaded network they
    /// are only slow, and more would make them slower. A node that is not enrolled needs just one
    /// peer, and a whole fleet of such nodes may start at once.
    fn scale_interval(&self, purpose: Purpose, interval: Duration, dial_count: usize) -> Duration {
        let extra_time = interval * dial_count as u32;
        match purpose {
            _ if !self.is_enrolled => interval + extra_time * 8,
            Purpose::Site => interval + extra_time / 4,
            _ => interval,
        }
    }

    fn find_hub_index(&self, address: &Address, target: &Target) -> usize {
        let hubs = if target.is_hub { self.hubs } else { &[] };
        let index = hubs.iter().position(|hub| hub == address);
        index.unwrap_or(usize::MAX)
    }

    /// Orders the targets of one purpose. The devices of a site agree on the order of its
    /// addresses, so that they meet at the first one that answers. Empty devices cannot serve each other,
    /// and each has its own order.
    fn rank_target(
        &self,
        purpose: Purpose,
        address: &Address,
        target: &Target,
    ) -> impl Ord + use<> {
        let shuffle_key =
            (purpose == Purpose::Probe || !self.is_enrolled).then_some(target.shuffle_key);
        let hub_index = self.find_hub_index(address, target);
        let key = (target.key.is_none(), target.key);
        let attempt_count = target.attempt_count.min(MAX_RANKED_ATTEMPTS);
        let attempted_at = (attempt_count == MAX_RANKED_ATTEMPTS).then_some(target.last_result_at);
        (attempt_count, attempted_at, hub_index, shuffle_key, key)
    }
}

#[derive(Debug)]
struct Dial {
    purpose: Purpose,
    started_at: Duration,
}

#[derive(Debug)]
struct Schedule {
    activated_at: Duration,
    next_dial_at: Duration,
}

/// The dials in flight.
#[derive(Debug, Default)]
pub(super) struct Dialer {
    dials: BTreeMap<Address, Dial>,
    schedules: BTreeMap<Purpose, Schedule>,
    paused_until: Duration,
}

impl Dialer {
    /// Starts no dial before `time`.
    pub fn pause_until(&mut self, time: Duration) {
        self.paused_until = time;
    }

    /// Removes the dial to `address`, and returns its purpose if it was in flight.
    pub fn finish_dial(&mut self, address: &Address) -> Option<Purpose> {
        self.dials.remove(address).map(|dial| dial.purpose)
    }

    pub fn has_dials(&self, purpose: Purpose) -> bool {
        self.dials.values().any(|dial| dial.purpose == purpose)
    }

    /// Starts no dial for `purpose` before `time`.
    pub fn delay_purpose(&mut self, purpose: Purpose, time: Duration) {
        if let Some(schedule) = self.schedules.get_mut(&purpose) {
            schedule.next_dial_at = schedule.next_dial_at.max(time);
        }
    }

    /// Ends any delay of `purpose`.
    pub fn resume_purpose(&mut self, purpose: Purpose) {
        if let Some(schedule) = self.schedules.get_mut(&purpose) {
            schedule.next_dial_at = Duration::ZERO;
        }
    }

    /// Cancels the dials that `plan` excludes and starts those that are due. Returns the time at
    /// which the next one is due.
    pub fn update(
        &mut self,
        now: Duration,
        plan: &DialPlan<'_>,
        targets: &mut Targets,
        actions: &mut VecDeque<Action>,
    ) -> Option<Duration> {
        self.schedules
            .retain(|purpose, _| plan.purposes.contains_key(purpose));
        self.dials.retain(|address, dial| {
            let target = targets.by_address.get(address);
            let is_planned = plan.purposes.contains_key(&dial.purpose)
                && target.is_some_and(|target| plan.includes(dial.purpose, address, target));
            if !is_planned {
                actions.push_back(Action::CancelDial(address.clone()));
            }
            is_planned
        });
        let mut deadline = None;
        for (&purpose, &delay) in &plan.purposes {
            let schedule = self.schedules.entry(purpose).or_insert(Schedule {
                activated_at: now,
                next_dial_at: now,
            });
            let start_time = (schedule.activated_at + delay).max(self.paused_until);
            let time = match start_time > now {
                true => Some(start_time),
                false => self.start_dials(now, purpose, plan, targets, actions),
            };
            deadline = deadline.into_iter().chain(time).min();
        }
        deadline
    }

    fn start_dials(
        &mut self,
        now: Duration,
        purpose: Purpose,
        plan: &DialPlan<'_>,
        targets: &mut Targets,
        actions: &mut VecDeque<Action>,
    ) -> Option<Duration> {
        let limits = purpose.get_limits(plan.is_relay);
        loop {
            let schedule = self.schedules.get(&purpose)?;
            if schedule.next_dial_at > now {
                return Some(schedule.next_dial_at);
            }
            let address = match self.select_target(now, purpose, plan, targets) {
                Ok(address) => address,
                Err(retry_time) => return retry_time,
            };
            let dials = self
                .dials
                .iter()
                .filter(|(_, dial)| dial.purpose == purpose);
            let dial_count = dials.clone().count();
            if dial_count >= limits.max_dial_count {
                // The longer a search lasts, the slower it rotates: an outage of days costs few
                // bytes, and a very slow link gets enough time in the end.
                let (min_slice, max_slice) = DIAL_TIME_SLICE;
                let slice = ((now - schedule.activated_at) / 16).clamp(min_slice, max_slice);
                let (oldest, dial) = dials.min_by_key(|(_, dial)| dial.started_at)?;
                if dial.started_at + slice > now {
                    return Some(dial.started_at + slice + min_slice / 8);
                }
                let oldest = oldest.clone();
                self.dials.remove(&oldest);
                targets.record_result(now, &oldest, DialResult::Failed);
                actions.push_back(Action::CancelDial(oldest));
            }
            let is_urgent = match purpose {
                Purpose::Hub => plan
                    .hubs
                    .iter()
                    .take(URGENT_HUB_COUNT)
                    .any(|hub| *hub == address),
                Purpose::Mesh | Purpose::Site => true,
                Purpose::Shortcut | Purpose::Neighbor | Purpose::Probe => false,
            };
            if targets.by_address[&address].is_refusing {
                targets.refusals.dialed_at = now;
            }
            let started_at = now;
            self.dials.insert(
                address.clone(),
                Dial {
                    purpose,
                    started_at,
                },
            );
            self.delay_purpose(
                purpose,
                now + plan.scale_interval(purpose, limits.dial_interval, dial_count),
            );
            actions.push_back(Action::Dial { address, is_urgent });
        }
    }

    /// Returns the best target that may be dialed now, or else the time at which there is one.
    fn select_target(
        &self,
        now: Duration,
        purpose: Purpose,
        plan: &DialPlan<'_>,
        targets: &Targets,
    ) -> Result<Address, Option<Duration>> {
        let max_failure_delay = purpose.get_limits(plan.is_relay).max_failure_delay;
        let is_complete = matches!(purpose, Purpose::Probe | Purpose::Shortcut);
        let candidates = targets
            .iter_targets(is_complete)
            .filter(|(address, target)| {
                plan.includes(purpose, address, target) && !self.dials.contains_key(address)
            });
        let best = candidates
            .map(|(address, target)| {
                let mut time = target.get_retry_time(max_failure_delay).max(now);
                if target.is_refusing && purpose != Purpose::Mesh {
                    time = time.max(targets.refusals.get_dial_time(now));
                }
                // The relay rechecks such hubs, so the devices that search for it need not.
                if purpose == Purpose::Hub
                    && !plan.is_relay
                    && target.last_result == Some(DialResult::Redundant)
                {
                    time = time.max(target.last_result_at + MAX_REDUNDANT_DELAY);
                }
                // A hub whose key is unknown may be in the mesh that the relay already reaches.
                let is_hub_probe = purpose == Purpose::Hub
                    && !plan.is_relay
                    && target.key.is_none()
                    && plan.route.has_hub_relay(plan.own_site);
                if purpose == Purpose::Probe || is_hub_probe {
                    time = time.max(plan.probe_times.get_time(target));
                }
                (time, plan.rank_target(purpose, address, target), address)
            })
            .min();
        match best {
            Some((time, _, address)) if time <= now => Ok(address.clone()),
            _ => Err(best.map(|(time, ..)| time)),
        }
    }
}
