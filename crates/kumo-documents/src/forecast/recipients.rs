//! Finds the site that could use goods which expire unused at another.

use std::cmp::Reverse;

use super::projection::{NO_EXPIRY, Projection, Supply};
use super::supplies::{Account, Origin};

struct Candidate<'a> {
    site: &'a str,
    account: &'a mut Account,
    projection: Projection,
    /// The site has more than it can issue until then.
    surplus_end_seconds: i64,
}

/// The sites that issue one item. Those that run out first are first.
pub(super) struct Recipients<'a> {
    candidates: Vec<Candidate<'a>>,
    trial: Projection,
}

impl<'a> Recipients<'a> {
    pub fn new(accounts: Vec<(&'a str, &'a mut Account)>) -> Self {
        let mut candidates = Vec::from_iter(accounts.into_iter().map(|(site, account)| {
            let projection = Projection::new(&account.supplies, account.rate);
            let last_surplus = (account.supplies.iter().enumerate()).rfind(|(index, supply)| {
                supply.expiry_seconds != NO_EXPIRY && projection.get_unused_quantity(*index) > 0
            });
            Candidate {
                site,
                surplus_end_seconds: last_surplus.map_or(0, |(_, supply)| supply.expiry_seconds),
                account,
                projection,
            }
        }));
        candidates.sort_by_cached_key(|candidate| {
            let (rate, projection) = (candidate.account.rate, &candidate.projection);
            (
                projection.get_cover_seconds(),
                Reverse(rate.compute_demand(1 << 30)),
            )
        });
        Self {
            candidates,
            trial: Projection::default(),
        }
    }

    /// Returns the site that can use most of `surplus`, and that quantity, which then counts as a supply of that site.
    /// `surplus` must arrive no earlier than any site's own supplies.
    pub fn assign_surplus(&mut self, surplus: Supply<Origin>) -> Option<(&'a str, u64)> {
        let (mut best_index, mut best_quantity) = (None, 0);
        let usable_seconds = surplus.expiry_seconds - surplus.arrival_seconds;
        for (index, candidate) in self.candidates.iter_mut().enumerate() {
            if best_quantity == surplus.quantity || usable_seconds <= 0 {
                break;
            }
            let account = &mut *candidate.account;
            if candidate.surplus_end_seconds >= surplus.expiry_seconds
                || account.rate.compute_demand(usable_seconds) <= best_quantity
            {
                continue;
            }
            let supply_index = account.insert_supply(surplus);
            let trial = self.trial.project_supplies(&account.supplies, account.rate);
            account.supplies.remove(supply_index);
            let quantity = trial.compute_gain(&candidate.projection, surplus.quantity);
            if quantity > best_quantity {
                (best_index, best_quantity) = (Some(index), quantity);
            }
        }
        let best = &mut self.candidates[best_index?];
        best.account.insert_supply(Supply {
            quantity: best_quantity,
            ..surplus
        });
        (best.projection).project_supplies(&best.account.supplies, best.account.rate);
        Some((best.site, best_quantity))
    }
}
