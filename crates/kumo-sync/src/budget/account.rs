//! The bytes that a site's uplink has carried, and the balance of its budget.
//!
//! Each device adds only to its own counters, so copies merge by their maxima, and any device can become the relay.

use std::{collections::BTreeMap, time::Duration};

use kumo_log::PublicKey;
use serde::{Deserialize, Serialize};

use super::{DAY, compute_share};

/// The days before today that are kept. A device that has been absent for longer is forgotten, with its budget.
const RETAINED_DAY_COUNT: u32 = 31;
/// The unused budget of this time is saved up, or more if the next grant needs it.
const SAVING_PERIOD: Duration = Duration::from_secs(7200);

/// The days since 1970 in UTC.
pub fn get_day(wall_clock_ms: i64) -> u32 {
    (wall_clock_ms / DAY.as_millis() as i64).clamp(0, i32::MAX.into()) as u32
}

/// What one device has contributed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct DeviceUsage {
    total_bytes: u64,
    day_bytes: BTreeMap<u32, u64>,
    /// The number of changes of the device's setting, and its bytes per day.
    budget: (u64, Option<u64>),
    /// The last day on which it was known to be at the site.
    present_day: u32,
}

/// One device's copy of its site's account.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SiteAccount {
    site: Option<String>,
    devices: BTreeMap<PublicKey, DeviceUsage>,
    /// The bytes that may be spent on the view, while there is a budget.
    balance: Option<i64>,
    /// The fraction of a byte that `balance` lacks.
    #[serde(skip)]
    remainder: f64,
    #[serde(skip)]
    change_count: u64,
}

impl SiteAccount {
    /// Assigns the account to `site`. That of another site is emptied.
    pub fn set_site(&mut self, site: Option<String>) {
        if self.site != site {
            *self = Self {
                site,
                ..Self::default()
            };
        }
    }

    /// The site's name.
    pub fn site(&self) -> Option<&String> {
        self.site.as_ref()
    }

    /// Whether no device has used the uplink or set a budget.
    pub fn is_empty(&self) -> bool {
        self.devices.is_empty()
    }

    /// Increases whenever more than the balance changes.
    pub fn change_count(&self) -> u64 {
        self.change_count
    }

    /// The smallest budget that a device has set, in bytes per day, and that device.
    pub fn find_budget(&self) -> Option<(u64, PublicKey)> {
        let devices = self.devices.iter();
        (devices.filter_map(|(key, usage)| Some((usage.budget.1?, *key)))).min()
    }

    /// The bytes that may be spent on the view. They are negative after an overrun, and 0 without a budget.
    pub fn get_balance(&self) -> i64 {
        self.balance.unwrap_or(0)
    }

    /// The balance at which the unused budget is no longer saved up, unless a grant needs more.
    pub fn get_full_balance(&self) -> u64 {
        (self.find_budget()).map_or(0, |(budget, _)| compute_share(budget, SAVING_PERIOD) as u64)
    }

    /// The bytes of all devices since the account began.
    pub fn count_total_bytes(&self) -> u64 {
        (self.devices.values()).fold(0, |sum, usage| usage.total_bytes.saturating_add(sum))
    }

    /// The bytes of each retained day that has any.
    pub fn list_day_bytes(&self) -> BTreeMap<u32, u64> {
        let mut days = BTreeMap::<u32, u64>::new();
        for (day, bytes) in self.devices.values().flat_map(|usage| &usage.day_bytes) {
            let sum = days.entry(*day).or_default();
            *sum = sum.saturating_add(*bytes);
        }
        days
    }

    /// Records the setting of the device `key`, which is this one, and `byte_count` further bytes of its uplink.
    pub fn record_own_usage(
        &mut self,
        (key, today): (PublicKey, u32),
        budget: Option<u64>,
        byte_count: u64,
    ) {
        if byte_count == 0 && budget.is_none() && !self.devices.contains_key(&key) {
            return;
        }
        let usage = self.devices.entry(key).or_default();
        self.change_count +=
            u64::from(byte_count > 0 || usage.budget.1 != budget || usage.present_day != today);
        if usage.budget.1 != budget {
            usage.budget = (usage.budget.0.saturating_add(1), budget);
        }
        usage.present_day = today;
        if byte_count > 0 {
            let day_bytes = usage.day_bytes.entry(today).or_default();
            *day_bytes = day_bytes.saturating_add(byte_count);
            usage.total_bytes = usage.total_bytes.saturating_add(byte_count);
        }
        self.debit_balance(byte_count);
    }

    /// Adds the budget of `elapsed` to the balance, which stops at the full one or at `required_bytes`.
    pub fn accrue_budget(&mut self, elapsed: Duration, required_bytes: Option<u64>) {
        let Some((budget, _)) = self.find_budget() else {
            self.balance = None;
            return;
        };
        let limit = self.get_full_balance().max(required_bytes.unwrap_or(0));
        let limit = i64::try_from(limit).unwrap_or(i64::MAX);
        let share = self.remainder + compute_share(budget, elapsed);
        let balance = self.balance.unwrap_or(self.get_full_balance() as i64);
        self.remainder = share.fract();
        self.balance = Some(balance.max(balance.saturating_add(share as i64).min(limit)));
    }

    /// An overrun delays the view by a day at most.
    fn debit_balance(&mut self, byte_count: u64) {
        let floor =
            (self.find_budget()).map_or(0, |(budget, _)| 0_i64.saturating_sub_unsigned(budget));
        self.balance =
            (self.balance).map(|balance| balance.saturating_sub_unsigned(byte_count).max(floor));
    }

    /// Adds what the copy of the device `sender` knows about the devices for which `is_member` holds.
    pub fn merge_account(
        &mut self,
        (sender, other): (PublicKey, &Self),
        today: u32,
        is_member: impl Fn(&PublicKey) -> bool,
    ) {
        if self.site.is_none() || self.site != other.site {
            return;
        }
        let (previous_total, mut other_total) = (self.count_total_bytes(), 0_u64);
        for (key, theirs) in other.devices.iter().filter(|(key, _)| is_member(key)) {
            let present_day = match *key == sender {
                true => today,
                false => theirs.present_day.min(today),
            };
            if !is_retained(present_day, today) {
                continue;
            }
            let usage = self.devices.entry(*key).or_default();
            let previous = usage.clone();
            usage.total_bytes = usage.total_bytes.max(theirs.total_bytes);
            usage.budget = usage.budget.max(theirs.budget);
            usage.present_day = usage.present_day.max(present_day);
            for (day, bytes) in
                (theirs.day_bytes.iter()).filter(|(day, _)| is_retained(**day, today))
            {
                let own_bytes = usage.day_bytes.entry(*day).or_default();
                *own_bytes = (*own_bytes).max(*bytes);
            }
            other_total = other_total.saturating_add(theirs.total_bytes);
            self.change_count += u64::from(*usage != previous);
        }
        // A device that was absent has saved up too little for the bytes that it has missed, so the balance is
        // taken from the copy that has missed fewer.
        let [own_missed, other_missed] = [previous_total, other_total]
            .map(|total| self.count_total_bytes().saturating_sub(total));
        if other.balance.is_some() && (self.balance.is_none() || other_missed < own_missed) {
            self.balance = other.balance;
            self.debit_balance(other_missed);
        } else {
            self.debit_balance(own_missed);
        }
    }

    /// Forgets old days, absent devices, and those for which `is_member` does not hold.
    pub fn remove_expired(&mut self, today: u32, is_member: impl Fn(&PublicKey) -> bool) {
        let device_count = self.devices.len();
        self.devices.retain(|key, usage| {
            // A clock that is set back must not discard the days that follow it.
            let is_recent = |day: u32| day.saturating_add(RETAINED_DAY_COUNT) >= today;
            usage.day_bytes.retain(|day, _| is_recent(*day));
            is_member(key) && is_recent(usage.present_day)
        });
        self.change_count += u64::from(self.devices.len() != device_count);
    }
}

/// Another device's clock may be in the next day.
fn is_retained(day: u32, today: u32) -> bool {
    (today.saturating_sub(RETAINED_DAY_COUNT)..=today + 1).contains(&day)
}
