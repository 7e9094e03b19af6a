//! Gathers what each site has and expects: its shelf, the goods in transit to it, and its open orders.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::Result;
use jiff::Timestamp;
use kumo_ledger::audit::{Inventory, IssueTotals, LotExpiry, LotState, LotTable};
use kumo_ledger::query::{self, OrderItem, ShipmentItem};
use kumo_view::Rows;

use super::lines::{OverdueShipment, SupplySource};
use super::projection::{IssueRate, NO_EXPIRY, SECONDS_PER_DAY, Supply};
use crate::collect_items;

/// Converts between UTC days since 1970, and seconds from the present.
#[derive(Clone, Copy)]
pub(super) struct Calendar {
    pub now: Timestamp,
}

impl Calendar {
    /// The day on which `seconds` from now have passed.
    pub fn get_day(self, seconds: i64) -> i64 {
        (self.now.as_second() + seconds).div_euclid(SECONDS_PER_DAY)
    }

    /// The time until `day` starts, or 0 if it has.
    pub fn count_seconds_until(self, day: i64) -> i64 {
        (day * SECONDS_PER_DAY - self.now.as_second()).max(0)
    }

    pub fn format_day(day: i64) -> String {
        let time = Timestamp::from_second(day * SECONDS_PER_DAY).unwrap_or(Timestamp::MAX);
        time.strftime("%F").to_string()
    }

    fn parse_day(date: &str) -> Option<i64> {
        let start: Timestamp = format!("{date}T00:00:00Z").parse().ok()?;
        Some(start.as_second() / SECONDS_PER_DAY)
    }

    /// Returns `None` if the lot has expired.
    fn create_supply(
        self,
        quantity: u64,
        expiry: Option<LotExpiry>,
        (source, arrival_seconds): (SupplySource, i64),
    ) -> Option<Supply<Origin>> {
        let expiry_seconds = expiry.map_or(NO_EXPIRY, |expiry| {
            self.count_seconds_until(i64::from(expiry.last_day) + 1)
        });
        let lot_index = expiry.map_or(0, |expiry| expiry.lot_index);
        (expiry_seconds > 0).then_some(Supply {
            expiry_seconds,
            arrival_seconds,
            quantity,
            origin: Origin { lot_index, source },
        })
    }
}

#[derive(Clone, Copy)]
pub(super) struct Origin {
    /// It is meaningful only for a lot with a date.
    pub lot_index: u32,
    pub source: SupplySource,
}

/// One item at one site.
pub(super) struct Account {
    pub item: String,
    pub rate: IssueRate,
    /// In the order of their expiry.
    pub supplies: Vec<Supply<Origin>>,
    /// Few accounts have any.
    pub exclusions: Option<Box<Exclusions>>,
}

/// The goods of an [`Account`] that its `supplies` omit.
#[derive(Default)]
pub(super) struct Exclusions {
    /// The stock that is set aside for other sites' orders.
    pub committed: Vec<Supply<Origin>>,
    pub overdue_quantity: u64,
    pub unfilled_quantity: u64,
}

impl Account {
    /// Returns its index, which follows the supplies with the same expiry.
    pub fn insert_supply(&mut self, supply: Supply<Origin>) -> usize {
        let index = (self.supplies).partition_point(|x| x.expiry_seconds <= supply.expiry_seconds);
        self.supplies.insert(index, supply);
        index
    }

    /// Sets aside up to `quantity` of the stock that expires first after `arrival_seconds`, and returns it.
    fn commit_stock(&mut self, mut quantity: u64, arrival_seconds: i64) -> Vec<Supply<Origin>> {
        let mut picks = Vec::new();
        for supply in &mut self.supplies {
            if supply.origin.source == SupplySource::Stock
                && supply.expiry_seconds > arrival_seconds
                && let picked @ 1.. = quantity.min(supply.quantity)
            {
                (quantity, supply.quantity) = (quantity - picked, supply.quantity - picked);
                picks.push(Supply {
                    quantity: picked,
                    ..*supply
                });
            }
        }
        let exclusions = self.exclusions.get_or_insert_default();
        exclusions.committed.extend(&picks);
        picks
    }
}

#[derive(Default)]
pub(super) struct Site {
    /// By item. Those of items that the site only expects follow the first `stored_count`.
    pub accounts: Vec<Account>,
    stored_count: usize,
    /// The indexes of those others, by item.
    added_indexes: BTreeMap<String, usize>,
    pub last_change_ms: Option<i64>,
}

impl Site {
    fn find_index(&self, item: &str) -> Option<usize> {
        let stored = &self.accounts[..self.stored_count];
        (stored.binary_search_by_key(&item, |account| &account.item))
            .ok()
            .or_else(|| self.added_indexes.get(item).copied())
    }
}

pub(super) struct Network {
    pub sites: BTreeMap<String, Site>,
    pub lots: LotTable,
    /// Oldest first.
    pub overdue_shipments: Vec<OverdueShipment>,
    pub calendar: Calendar,
    pub lead_days: i64,
    elapsed: Range<Timestamp>,
}

impl Network {
    /// `inventory` is of `rows`, and has the issues of the period `elapsed`, which ends now.
    pub fn load(
        rows: &dyn Rows,
        inventory: Inventory,
        elapsed: Range<Timestamp>,
        lead_days: i64,
    ) -> Result<Self> {
        let calendar = Calendar { now: elapsed.end };
        let sites = inventory.sites.into_iter().map(|(name, inventory)| {
            let accounts = Vec::from_iter(inventory.items.into_iter().map(|item| {
                let mut supplies = Vec::with_capacity(item.lots.len());
                supplies.extend(item.lots.iter().filter_map(|lot| {
                    calendar.create_supply(lot.quantity, lot.expiry, (SupplySource::Stock, 0))
                }));
                supplies.sort_by_key(|supply| supply.expiry_seconds);
                Account {
                    item: item.item,
                    rate: IssueRate::measure(item.issues, &elapsed),
                    supplies,
                    exclusions: None,
                }
            }));
            let site = Site {
                stored_count: accounts.len(),
                accounts,
                added_indexes: BTreeMap::new(),
                last_change_ms: inventory.last_change_ms,
            };
            (name, site)
        });
        let mut network = Self {
            sites: sites.collect(),
            lots: inventory.lots,
            overdue_shipments: Vec::new(),
            calendar,
            lead_days,
            elapsed,
        };
        for shipment in collect_items(|request| query::list_shipments(rows, None, request))? {
            network.add_shipment(rows, shipment)?;
        }
        (network.overdue_shipments).sort_by_key(|line| std::cmp::Reverse(line.days_overdue));
        let mut orders =
            collect_items(|request| query::list_orders(rows, None, Some(true), request))?;
        orders.sort_by(|first, second| first.created_at.cmp(&second.created_at));
        orders.iter().for_each(|order| network.add_order(order));
        Ok(network)
    }

    fn get_or_insert_account(&mut self, site: &str, item: &str) -> &mut Account {
        if !self.sites.contains_key(site) {
            self.sites.insert(site.to_owned(), Site::default());
        }
        let site = self.sites.get_mut(site).expect("the site was just added");
        let index = site.find_index(item).unwrap_or_else(|| {
            site.added_indexes
                .insert(item.to_owned(), site.accounts.len());
            site.accounts.push(Account {
                item: item.to_owned(),
                rate: IssueRate::measure(IssueTotals::default(), &self.elapsed),
                supplies: Vec::new(),
                exclusions: None,
            });
            site.accounts.len() - 1
        });
        &mut site.accounts[index]
    }

    /// A shipment without a date counts as dispatched today.
    fn add_shipment(&mut self, rows: &dyn Rows, shipment: ShipmentItem) -> Result<()> {
        let (calendar, today) = (self.calendar, self.calendar.get_day(0));
        let dispatch_day = (shipment.dispatched_on.as_deref()).and_then(Calendar::parse_day);
        let arrival_day = dispatch_day.map_or(today, |day| day.min(today)) + self.lead_days;
        let arrival = (
            SupplySource::InTransit,
            calendar.count_seconds_until(arrival_day),
        );
        for line in &shipment.lines {
            let state = self.lots.find_state(rows, &line.item, &line.lot)?;
            let account = self.get_or_insert_account(&shipment.to, &line.item);
            if arrival_day < today {
                let sum = &mut account.exclusions.get_or_insert_default().overdue_quantity;
                *sum = sum.saturating_add(line.quantity);
            } else if let LotState::Usable(expiry) = state
                && let Some(supply) = calendar.create_supply(line.quantity, expiry, arrival)
            {
                account.insert_supply(supply);
            }
        }
        if arrival_day < today {
            let mut items = Vec::from_iter(shipment.lines.into_iter().map(|line| line.item));
            items.dedup();
            self.overdue_shipments.push(OverdueShipment {
                shipment: shipment.shipment,
                waybill: shipment.waybill,
                from: shipment.from,
                to: shipment.to,
                dispatched_on: shipment.dispatched_on.unwrap_or_default(),
                days_overdue: (today - arrival_day) as u64,
                item_count: items.len(),
                items,
            });
        }
        Ok(())
    }

    /// Moves what the supplier can send to the site that has ordered, so that each unit counts at one site.
    fn add_order(&mut self, order: &OrderItem) {
        let Some(supplier) = &order.from else {
            return;
        };
        let arrival_day = self.calendar.get_day(0) + self.lead_days;
        let arrival_seconds = self.calendar.count_seconds_until(arrival_day);
        for line in order.lines.iter().filter(|line| line.remaining > 0) {
            let picks = self.sites.get_mut(supplier).and_then(|site| {
                let index = site.find_index(&line.item)?;
                Some(site.accounts[index].commit_stock(line.remaining, arrival_seconds))
            });
            let account = self.get_or_insert_account(&order.site, &line.item);
            let mut remainder = line.remaining;
            for mut supply in picks.unwrap_or_default() {
                (supply.arrival_seconds, supply.origin.source) =
                    (arrival_seconds, SupplySource::OnOrder);
                remainder -= supply.quantity;
                account.insert_supply(supply);
            }
            if remainder > 0 {
                let sum = &mut account.exclusions.get_or_insert_default().unfilled_quantity;
                *sum = sum.saturating_add(remainder);
            }
        }
    }
}
