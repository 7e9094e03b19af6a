//! A site's uplink, as operators see it.

use std::{collections::BTreeMap, time::Duration};

use kumo_sync::budget::{SiteReport, compute_saving_time, get_day};

use super::Budgets;
use crate::{context::Context, fleet::FleetMember};

/// The bytes of a site's uplink, and its budget.
#[derive(Clone, Debug, Default)]
pub struct UplinkStatus {
    /// The bytes in both directions, with packet headers, by the days since 1970 in UTC.
    pub day_bytes: BTreeMap<u32, u64>,
    /// The budget in bytes per day.
    pub budget: Option<u64>,
    /// The member whose setting that is.
    pub budget_member: Option<String>,
    /// The bytes that the view may take now. They are negative after an overrun.
    pub balance_bytes: Option<i64>,
    /// While a budget limits the view, the time since it last had all that its hub had.
    pub view_age: Option<Duration>,
    /// Why the view is not current, and what to do.
    pub view_wait: Option<String>,
    /// Whether the site has a budget that its hub ignores.
    pub is_budget_ignored: bool,
}

impl UplinkStatus {
    /// How old the view is and why, once that is more than a short wait for the next update.
    pub(crate) fn describe_delay(&self) -> Option<String> {
        const MIN_REPORTED_AGE: Duration = Duration::from_secs(5);
        let seconds = self
            .view_age
            .filter(|age| *age >= MIN_REPORTED_AGE)?
            .as_secs();
        let age = match seconds {
            ..120 => format!("{seconds} s"),
            _ => format!("{} min", seconds / 60),
        };
        Some(format!(
            "the view is {age} old: {}",
            self.view_wait.as_ref()?
        ))
    }
}

impl Budgets {
    pub fn get_status(&self, context: &Context) -> UplinkStatus {
        let (account, now) = (&self.site.account, context.env.now());
        let (budget, key) = account.find_budget().unzip();
        let delay = self.site.delay.filter(|delay| delay.is_enforced);
        let view_age = delay
            .map(|delay| Duration::from_millis(delay.since.map_or(0, |time| time.get_age_ms(now))));
        let has_route = context.peers.local_status().quorum_distance.is_some();
        let describe_wait = |required_bytes: Option<u64>| {
            match (budget, required_bytes) {
            _ if !has_route => "no majority of the hubs is reachable".to_owned(),
            (_, None) => "the next update is being downloaded".to_owned(),
            (None, _) => "the site whose uplink this node uses has a budget; `kumo sync` updates the view now".to_owned(),
            (Some(budget), Some(bytes)) => {
                let missing_bytes = bytes.saturating_add_signed(account.get_balance().saturating_neg());
                let minute_count = compute_saving_time(budget, missing_bytes).as_secs().div_ceil(60);
                format!(
                    "the next update takes about {} kB, which the site's budget of {} MB a day allows in about {} min; `kumo sync` updates the view now",
                    bytes.div_ceil(1000),
                    budget as f64 / 1e6,
                    minute_count.max(1)
                )
            }
        }
        };
        UplinkStatus {
            day_bytes: account.list_day_bytes(),
            budget,
            budget_member: (key.filter(|_| context.storage.has_chain()))
                .and_then(|key| context.storage.find_name(&key)),
            balance_bytes: budget.map(|_| account.get_balance()),
            view_age,
            view_wait: (delay.filter(|delay| delay.since.is_some()))
                .map(|delay| describe_wait(delay.required_bytes)),
            is_budget_ignored: self.site.delay.is_some_and(|delay| !delay.is_enforced),
        }
    }

    /// Gives each of `members` the newest report of its site, or its own if it has no site.
    pub fn add_reports(&self, context: &Context, members: &mut [FleetMember]) {
        let mut reports = self.hub.reports.list_reports(context.env.now(), None);
        if !self.site.account.is_empty() {
            reports.push((context.env.key(), self.site.build_report(&context.env)));
        }
        reports.sort_by_key(|(_, report)| std::cmp::Reverse(report.age_ms));
        let get_owner = |site: &Option<String>, key| site.clone().ok_or(key);
        let reports: BTreeMap<_, &SiteReport> = (reports.iter())
            .map(|(key, report)| (get_owner(&report.site, *key), report))
            .collect();
        let today = get_day(context.env.time().wall_clock_ms);
        for state in members {
            let owner = get_owner(&state.profile.site, state.member.key);
            state.uplink = reports.get(&owner).map(|report| (*report).clone());
            state.site_bytes_today =
                (state.uplink.as_ref()).and_then(|report| report.get_day_bytes(today));
        }
    }
}
