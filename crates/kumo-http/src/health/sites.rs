//! Which sites and devices are silent, and which lag.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};

use kumo_chain::Role;
use kumo_log::PublicKey;
use kumo_node::{FleetMember, KeyPrefix, MemberLag, compute_key_prefix};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// A budget delays a site's view on purpose, but it is meant to cover an update each day.
const BUDGET_LAG_SECONDS: u64 = 86_400;

pub(super) type Lags = HashMap<KeyPrefix, MemberLag>;

/// Of a member that two hubs report, it keeps the shorter lag. The member may download from only one of them.
pub(super) fn index_lags(lags: &[MemberLag]) -> Lags {
    let mut lags = lags.to_vec();
    lags.sort_by_key(|lag| Reverse(lag.seconds));
    lags.into_iter().map(|lag| (lag.key_prefix, lag)).collect()
}

pub(super) fn find_lag<'a>(lags: &'a Lags, key: &PublicKey) -> Option<&'a MemberLag> {
    lags.get(&compute_key_prefix(key))
}

/// The members that are no hubs.
#[derive(Default, Serialize, Deserialize, ToSchema)]
pub struct Sites {
    /// Their number.
    pub device_count: usize,
    /// Those that are in contact.
    pub connected_device_count: usize,
    /// Those that have been out of contact for the threshold or longer.
    pub silent_device_count: usize,
    /// Those that have never had a contact, and so have no known site.
    pub unseen_device_count: usize,
    /// The sites of the others. A device without a `--site` counts as one, under its own name.
    pub site_count: usize,
    /// The sites that are `silent`.
    pub silent_site_count: usize,
    /// The sites that are `lagging`.
    pub lagging_site_count: usize,
    /// The sites with a lag or a device that is out of contact, the worst first.
    pub sites: Vec<SiteHealth>,
}

/// The devices that had one `--site` at their last contacts.
#[derive(Default, Serialize, Deserialize, ToSchema)]
pub struct SiteHealth {
    /// That name.
    pub site: String,
    /// Whether `seconds_since_contact` has reached the threshold.
    pub silent: bool,
    /// Whether `lag_seconds` has reached the threshold, and with a budget also one day.
    pub lagging: bool,
    /// The number of its devices.
    pub device_count: usize,
    /// Those that are in contact.
    pub connected_device_count: usize,
    /// The age of the newest contact with one of them, which is 0 while it lasts.
    pub seconds_since_contact: u64,
    /// For at least how long its hub has had a checkpoint that the site lacks. A lag below 15 s counts as 0.
    pub lag_seconds: u64,
    /// Whether a budget contributes to that lag.
    pub has_budget: bool,
    /// Its unconfirmed entries that the hubs know of.
    pub unconfirmed_count: u64,
}

impl Sites {
    pub(super) fn new(fleet: &[FleetMember], lags: &Lags, threshold_seconds: u64) -> Self {
        let (mut totals, mut sites) = (Self::default(), BTreeMap::new());
        for state in (fleet.iter()).filter(|state| !state.member.roles.contains(Role::Confirmer)) {
            totals.device_count += 1;
            let Some(seconds) = state.contact_age_ms.map(|age_ms| age_ms / 1000) else {
                totals.unseen_device_count += 1;
                continue;
            };
            totals.connected_device_count += usize::from(state.is_connected);
            totals.silent_device_count +=
                usize::from(!state.is_connected && seconds >= threshold_seconds);
            let name = state.profile.site.as_ref().unwrap_or(&state.member.name);
            let site = sites.entry(name).or_insert_with(|| SiteHealth {
                site: name.clone(),
                seconds_since_contact: seconds,
                ..SiteHealth::default()
            });
            site.device_count += 1;
            site.connected_device_count += usize::from(state.is_connected);
            site.seconds_since_contact = site.seconds_since_contact.min(seconds);
            site.unconfirmed_count =
                (site.unconfirmed_count).saturating_add(state.unconfirmed_count.unwrap_or(0));
            if let Some(lag) = find_lag(lags, &state.member.key).filter(|_| state.is_connected) {
                (site.lag_seconds, site.has_budget) =
                    (site.lag_seconds, site.has_budget).max((lag.seconds.into(), lag.has_budget));
            }
        }
        totals.site_count = sites.len();
        for mut site in sites.into_values() {
            let lag_threshold = threshold_seconds.max(if site.has_budget {
                BUDGET_LAG_SECONDS
            } else {
                1
            });
            site.silent =
                site.connected_device_count == 0 && site.seconds_since_contact >= threshold_seconds;
            site.lagging = site.lag_seconds >= lag_threshold;
            totals.silent_site_count += usize::from(site.silent);
            totals.lagging_site_count += usize::from(site.lagging);
            if site.lag_seconds > 0 || site.connected_device_count < site.device_count {
                totals.sites.push(site);
            }
        }
        totals.sites.sort_by_key(|site| {
            let seconds = site.seconds_since_contact.max(site.lag_seconds);
            Reverse((site.silent || site.lagging, seconds))
        });
        totals
    }
}
