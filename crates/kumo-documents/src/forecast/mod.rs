//! The forecast of the whole network: what runs out where and when, and what expires unused.
//!
//! `docs/forecast.md` states its assumptions.

mod lines;
pub(crate) mod projection;
mod recipients;
mod supplies;

use std::cmp::Reverse;
use std::collections::HashMap;
use std::ops::Range;

use anyhow::Result;
use jiff::Timestamp;
use kumo_ledger::audit::Inventory;
use kumo_ledger::query;
use kumo_view::Rows;

pub use self::lines::{
    ExpiringLot, Forecast, ForecastList, OverdueShipment, SiteContact, SiteForecast, StockOut,
    SupplySource,
};
pub use self::projection::Supply;
use self::projection::{Projection, SECONDS_PER_DAY};
use self::recipients::Recipients;
use self::supplies::{Account, Calendar, Exclusions, Network, Origin};

const DAYS_PER_WEEK: usize = 7;

/// What a forecast covers.
pub struct ForecastRequest<'a> {
    /// The period whose issues give the rates. It ends at the present.
    pub elapsed: Range<Timestamp>,
    /// The number of days, today included.
    pub days: u16,
    /// The days from a dispatch to its arrival.
    pub lead_days: u16,
    /// Only the lines of this site.
    pub site: Option<String>,
    /// Only the lines of the items for which this returns true.
    pub item_filter: Option<&'a dyn Fn(&str) -> bool>,
    /// The most stock-outs.
    pub stock_out_limit: usize,
    /// The most expiring lots.
    pub expiring_limit: usize,
    /// The most overdue shipments.
    pub overdue_limit: usize,
}

impl ForecastRequest<'_> {
    fn selects_site(&self, site: &str) -> bool {
        self.site.as_ref().is_none_or(|selected| selected == site)
    }

    fn selects_item(&self, item: &str) -> bool {
        self.item_filter.is_none_or(|is_selected| is_selected(item))
    }
}

/// The indexes of a site in [`Network::sites`], and of one of its accounts.
type AccountIndex = (usize, usize);

/// The fields are in the order of their precedence in the list.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Shortage {
    cover_seconds: i64,
    quantity: Reverse<u64>,
    index: AccountIndex,
}

struct Surplus {
    index: AccountIndex,
    supply: Supply<Origin>,
    unused_quantity: u64,
    is_selected: bool,
}

/// Returns the forecast of the view `rows`, whose `inventory` is given. Its sites have no `contact` yet.
pub fn build_forecast(
    rows: &dyn Rows,
    inventory: Inventory,
    request: &ForecastRequest<'_>,
) -> Result<Forecast> {
    let (elapsed, lead_days) = (request.elapsed.clone(), request.lead_days.into());
    let mut network = Network::load(rows, inventory, elapsed, lead_days)?;
    let today = network.calendar.get_day(0);
    let mut forecast = Forecast {
        today: Calendar::format_day(today),
        last_day: Calendar::format_day(today + i64::from(request.days) - 1),
        ..Forecast::default()
    };
    let (mut shortages, surpluses) = project_accounts(&network, request, &mut forecast.sites);
    let mut catalogue = Catalogue {
        rows,
        entries: HashMap::new(),
    };

    forecast.stock_out_count = shortages.len();
    if request.stock_out_limit < shortages.len() {
        shortages.select_nth_unstable(request.stock_out_limit);
        shortages.truncate(request.stock_out_limit);
    }
    shortages.sort_unstable();
    let sites = Vec::from_iter(&network.sites);
    for shortage in shortages {
        let (name, site) = sites[shortage.index.0];
        let account = &site.accounts[shortage.index.1];
        let line = describe_stock_out(name, account, &shortage, network.calendar, &mut catalogue);
        forecast.stock_outs.push(line?);
    }

    forecast.expiring_count = (surpluses.iter()).filter(|line| line.is_selected).count();
    forecast.expiring = list_expiring(
        &mut network,
        surpluses,
        request.expiring_limit,
        &mut catalogue,
    )?;

    forecast.overdue = network.overdue_shipments;
    forecast.overdue.retain(|line| {
        (request.selects_site(&line.from) || request.selects_site(&line.to))
            && line.items.iter().any(|item| request.selects_item(item))
    });
    for line in &forecast.overdue {
        if let Ok(index) = (forecast.sites).binary_search_by_key(&&line.to, |site| &site.site) {
            forecast.sites[index].overdue_count += 1;
        }
    }
    forecast.overdue_count = forecast.overdue.len();
    forecast.overdue.truncate(request.overdue_limit);

    for site in &mut forecast.sites {
        site.name = query::get_site(rows, &site.site)?.and_then(|entry| entry.name);
    }
    (forecast.sites)
        .sort_by_cached_key(|x| Reverse((x.already_out_count, x.weekly_counts.clone())));
    Ok(forecast)
}

/// Returns the selected stock-outs, and the surpluses of all sites. Appends the totals of each selected site to `totals`.
fn project_accounts(
    network: &Network,
    request: &ForecastRequest<'_>,
    totals: &mut Vec<SiteForecast>,
) -> (Vec<Shortage>, Vec<Surplus>) {
    let (calendar, today) = (network.calendar, network.calendar.get_day(0));
    let end_seconds = calendar.count_seconds_until(today + i64::from(request.days));
    let (mut shortages, mut surpluses) = (Vec::new(), Vec::new());
    let mut projection = Projection::default();
    for (site_index, (name, site)) in network.sites.iter().enumerate() {
        let is_selected = request.selects_site(name);
        let last_change = (site.last_change_ms).and_then(|ms| Timestamp::from_millisecond(ms).ok());
        let mut total = SiteForecast {
            site: name.clone(),
            weekly_counts: vec![0; usize::from(request.days).div_ceil(DAYS_PER_WEEK)],
            last_movement_at: last_change.map(|time| format!("{:.0}", time.min(calendar.now))),
            ..SiteForecast::default()
        };
        let accounts = site.accounts.iter().enumerate();
        for (account_index, account) in accounts.filter(|(_, x)| request.selects_item(&x.item)) {
            let index = (site_index, account_index);
            projection.project_supplies(&account.supplies, account.rate);
            if let Some(seconds) = projection.get_cover_seconds()
                && is_selected
                && seconds < end_seconds.into()
            {
                let days_left = (calendar.get_day(seconds as i64) - today) as usize;
                match seconds {
                    0 => total.already_out_count += 1,
                    _ => total.weekly_counts[days_left / DAYS_PER_WEEK] += 1,
                }
                total.stock_out_count += 1;
                shortages.push(Shortage {
                    cover_seconds: seconds as i64,
                    quantity: Reverse(projection.compute_shortage(end_seconds)),
                    index,
                });
            }
            for (supply_index, &supply) in account.supplies.iter().enumerate() {
                if supply.expiry_seconds <= end_seconds
                    && let unused_quantity @ 1.. = projection.get_unused_quantity(supply_index)
                {
                    total.expiring_count += 1;
                    surpluses.push(Surplus {
                        index,
                        supply,
                        unused_quantity,
                        is_selected,
                    });
                }
            }
        }
        totals.extend(is_selected.then_some(total));
    }
    (shortages, surpluses)
}

fn describe_stock_out(
    site: &str,
    account: &Account,
    shortage: &Shortage,
    calendar: Calendar,
    catalogue: &mut Catalogue<'_>,
) -> Result<StockOut> {
    let no_exclusions = Exclusions::default();
    let exclusions = account.exclusions.as_deref().unwrap_or(&no_exclusions);
    let select_supplies =
        |source| (account.supplies.iter()).filter(move |x| x.origin.source == source);
    let shelf = select_supplies(SupplySource::Stock).chain(&exclusions.committed);
    let mut shelf = Vec::from_iter(shelf.copied());
    shelf.sort_by_key(|supply| supply.expiry_seconds);
    let (rate, day) = (account.rate, calendar.get_day(shortage.cover_seconds));
    let daily_issues = rate.quantity as f64 * SECONDS_PER_DAY as f64 / rate.seconds as f64;
    let [name, unit] = catalogue.get_entry(&account.item)?;
    Ok(StockOut {
        site: site.to_owned(),
        item: account.item.clone(),
        name,
        unit,
        runs_out_on: Calendar::format_day(day),
        days_left: (day - calendar.get_day(0)) as u64,
        shortage: shortage.quantity.0,
        daily_issues: (daily_issues * 100.0).round() / 100.0,
        usable: sum_quantities(&shelf),
        days_of_cover: Projection::new(&shelf, rate)
            .get_days_of_cover()
            .unwrap_or(0),
        in_transit: sum_quantities(select_supplies(SupplySource::InTransit)),
        on_order: sum_quantities(select_supplies(SupplySource::OnOrder)),
        overdue: exclusions.overdue_quantity,
        unfilled: exclusions.unfilled_quantity,
        committed: sum_quantities(&exclusions.committed),
    })
}

pub(crate) fn sum_quantities<'a, T: 'a>(supplies: impl IntoIterator<Item = &'a Supply<T>>) -> u64 {
    (supplies.into_iter()).fold(0, |sum, supply| sum.saturating_add(supply.quantity))
}

/// Describes the first `limit` selected `surpluses`. A line's recipient depends on neither the limit nor the selection.
fn list_expiring(
    network: &mut Network,
    mut surpluses: Vec<Surplus>,
    limit: usize,
    catalogue: &mut Catalogue<'_>,
) -> Result<Vec<ExpiringLot>> {
    if limit == 0 {
        return Ok(Vec::new());
    }
    surpluses.sort_by_key(|line| (line.supply.expiry_seconds, Reverse(line.unused_quantity)));
    let listed = surpluses
        .iter()
        .enumerate()
        .filter(|(_, line)| line.is_selected);
    surpluses.truncate(listed.take(limit).last().map_or(0, |(index, _)| index + 1));

    let (calendar, sites) = (network.calendar, Vec::from_iter(&network.sites));
    let names = Vec::from_iter(surpluses.iter().map(|line| {
        let (name, site) = sites[line.index.0];
        (name.clone(), site.accounts[line.index.1].item.clone())
    }));
    let mut accounts = HashMap::<&str, Vec<_>>::new();
    for ((_, item), _) in names.iter().zip(&surpluses).filter(|(_, x)| x.is_selected) {
        accounts.entry(item).or_default();
    }
    for (name, site) in &mut network.sites {
        for account in site.accounts.iter_mut().filter(|x| x.rate.quantity > 0) {
            if let Some(accounts) = accounts.get_mut(&*account.item) {
                accounts.push((name.as_str(), account));
            }
        }
    }
    let mut recipients: HashMap<_, _> = (accounts.into_iter())
        .map(|(item, accounts)| (item, Recipients::new(accounts)))
        .collect();

    let mut lines = Vec::new();
    for ((site, item), surplus) in names.iter().zip(&surpluses) {
        let supply = surplus.supply;
        let arrival_day = calendar.get_day(supply.arrival_seconds) + network.lead_days;
        let recipient = recipients.get_mut(item.as_str()).and_then(|recipients| {
            recipients.assign_surplus(Supply {
                quantity: surplus.unused_quantity,
                arrival_seconds: calendar.count_seconds_until(arrival_day),
                ..supply
            })
        });
        if surplus.is_selected {
            let [name, unit] = catalogue.get_entry(item)?;
            lines.push(ExpiringLot {
                site: site.clone(),
                item: item.clone(),
                name,
                unit,
                lot: network.lots.get_name(supply.origin.lot_index)?,
                expires_on: Calendar::format_day(calendar.get_day(supply.expiry_seconds) - 1),
                source: supply.origin.source,
                quantity: supply.quantity,
                unused: surplus.unused_quantity,
                recipient: recipient.map(|(site, _)| site.to_owned()),
                recipient_quantity: recipient.map_or(0, |(_, quantity)| quantity),
            });
        }
    }
    Ok(lines)
}

/// Caches the name and the unit of each item.
struct Catalogue<'a> {
    rows: &'a dyn Rows,
    entries: HashMap<String, [Option<String>; 2]>,
}

impl Catalogue<'_> {
    fn get_entry(&mut self, item: &str) -> Result<[Option<String>; 2]> {
        if !self.entries.contains_key(item) {
            let entry = query::get_item(self.rows, item)?.map(|entry| [entry.name, entry.unit]);
            self.entries
                .insert(item.to_owned(), entry.unwrap_or_default());
        }
        Ok(self.entries[item].clone())
    }
}
