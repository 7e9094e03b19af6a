//! Moves shares to a member whose write needs more than its own.
//!
//! 1. That member states a **demand** for the row.
//! 2. The owner **repeats** it with a deadline.
//! 3. The member copies that deadline into its demand, which proves that its write still waits.
//! 4. Each holder returns what is missing. Once that is enough, the owner reserves it for the member.
//!
//! So only a holder reduces its share, and none does while the owner or the member is out of reach. The owner's own demand
//! has a deadline from the start. A demand ends with its deadline, its withdrawal or any movement of the row. The row is
//! then divided equally again. A deadline decides only where shares go, never who may spend them.

use std::collections::BTreeMap;

use kumo_view::{Shortage, ViewError};

use super::{Planner, scan_prefix};
use crate::names::clean_name;
use crate::operation::{Action, decode_operations};
use crate::query::HeldLots;
use crate::rows::{StockKey, StockRow, Table, decode_key};

/// Keeps a request within the limit of a list's length.
const MAX_DEMAND_COUNT: usize = 200;
/// The owner serves a demand for this long, which is as long as a write waits.
const DEMAND_LIFETIME_MS: u64 = 5000;
/// A holder ignores a deadline that is this old by its own clock, since the owner may have left before it could end it.
const MAX_CLOCK_SKEW_MS: u64 = 60_000;

#[derive(Clone, Hash, PartialEq)]
pub(super) struct Demand {
    /// The site, item and lot.
    pub names: [Vec<u8>; 3],
    /// Exceeds that of each open demand of the row that its writer saw. Only the greatest is served, so a demand whose
    /// writer has gone offline blocks no other.
    pub sequence_number: u64,
    /// The [instance](StockRow::compute_instance) of the row for which the demand is open.
    pub instance: u64,
    /// The share that its writer needs, or 0 in the owner's repetition.
    pub quantity: u64,
    /// By the owner's clock. It is 0 in a demand before its repetition, and in a repetition that has expired.
    pub deadline_ms: u64,
}

impl Demand {
    fn get_stock(&self) -> StockKey<'_> {
        build_stock_key(&self.names)
    }
}

fn build_stock_key([site, item, lot]: &[Vec<u8>; 3]) -> StockKey<'_> {
    StockKey { site, item, lot }
}

impl<'a> Planner<'a> {
    /// Returns the open demands and repetitions of `row`, with their writers.
    fn iter_row_demands(
        &self,
        stock: StockKey<'_>,
        row: &StockRow,
    ) -> impl Iterator<Item = (&'a str, &'a Demand)> {
        let demands = self.policies.demands.get(stock.site).into_iter().flatten();
        demands
            .filter(move |(_, demand)| {
                demand.get_stock() == stock && demand.instance == row.compute_instance()
            })
            .map(|(member, demand)| (member.as_str(), demand))
    }

    /// Returns the newest valid demand of `row` for which `is_selected` holds, with its writer.
    fn find_newest_demand(
        &self,
        stock: StockKey<'_>,
        row: &StockRow,
        is_selected: impl Fn(&str, &Demand) -> bool,
    ) -> Option<(&'a str, &'a Demand)> {
        (self.iter_row_demands(stock, row))
            .filter(|(member, demand)| {
                demand.quantity > 0
                    && row.deficit() == 0
                    && self.can_draw(member, stock.site)
                    && is_selected(member, demand)
            })
            .max_by_key(|&(member, demand)| (demand.sequence_number, member))
    }

    /// Returns the demand of `row` that is served, with its writer.
    pub(super) fn find_demand(
        &self,
        stock: StockKey<'_>,
        row: &StockRow,
    ) -> Option<(&'a str, &'a Demand)> {
        let is_owner = self.policies.get_owner(stock.site) == self.writer;
        self.find_newest_demand(stock, row, |member, demand| {
            let deadline_ms = demand.deadline_ms;
            deadline_ms > 0
                && self.find_deadline_ms(demand, row) == Some(deadline_ms)
                && match is_owner {
                    true => self.is_before_deadline(deadline_ms),
                    false => {
                        member == self.writer
                            || self.now_ms <= deadline_ms.saturating_add(MAX_CLOCK_SKEW_MS)
                    }
                }
        })
    }

    /// Returns the deadline that the owner has stated for `demand`.
    fn find_deadline_ms(&self, demand: &Demand, row: &StockRow) -> Option<u64> {
        let stock = demand.get_stock();
        let owner = self.policies.get_owner(stock.site);
        (self.iter_row_demands(stock, row))
            .find(|&(writer, other)| {
                writer == owner && other.sequence_number == demand.sequence_number
            })
            .map(|(_, other)| other.deadline_ms)
    }

    /// Whether `deadline_ms`, which this node has stated, is in the future. A backward step of its clock ends it too.
    fn is_before_deadline(&self, deadline_ms: u64) -> bool {
        (self.now_ms..=self.now_ms + 2 * DEMAND_LIFETIME_MS).contains(&deadline_ms)
    }

    /// Returns what `member` lacks of `demand`.
    pub(super) fn compute_lack(&self, member: &str, demand: &Demand) -> Result<u64, ViewError> {
        let share = self.read_share(member, demand.get_stock())?;
        Ok(demand.quantity.saturating_sub(share))
    }

    /// Returns what this node, as a holder, returns of `row` for the `demand` of `member`. It may exceed its share.
    pub(super) fn compute_demanded_quantity(
        &self,
        (member, demand): (&str, &Demand),
        row: &StockRow,
    ) -> Result<u64, ViewError> {
        Ok(match member != self.writer {
            true => (self.compute_lack(member, demand)?).saturating_sub(row.unreserved_quantity()),
            false => 0,
        })
    }

    pub(super) fn list_open_demands(&self, demands: &[Demand]) -> Result<Vec<Demand>, ViewError> {
        let mut open_demands = Vec::new();
        for demand in demands {
            if self.read_stock(demand.get_stock())?.compute_instance() == demand.instance {
                open_demands.push(demand.clone());
            }
        }
        Ok(open_demands)
    }

    /// Returns this node's demands for `shortages`, and then its repetitions as an owner.
    pub(super) fn list_own_demands(
        &self,
        shortages: &[Shortage],
    ) -> Result<Vec<Demand>, ViewError> {
        let (mut quantities, mut demands) = (BTreeMap::new(), Vec::new());
        for shortage in shortages {
            let names = decode_key(&shortage.key)?.map(String::into_bytes);
            let quantity: &mut u64 = quantities.entry(names).or_default();
            *quantity = quantity.saturating_add(shortage.required_quantity);
        }
        for (names, quantity) in quantities {
            let stock = build_stock_key(&names);
            let row = self.read_stock(stock)?;
            let quantity = quantity.min(row.quantity());
            let is_owner = self.policies.get_owner(stock.site) == self.writer;
            let stored_demand = (self.iter_row_demands(stock, &row))
                .find(|&(member, demand)| member == self.writer && demand.quantity == quantity)
                .map(|(_, demand)| (demand.sequence_number, self.find_deadline_ms(demand, &row)));
            let numbers =
                (self.iter_row_demands(stock, &row)).map(|(_, demand)| demand.sequence_number);
            // A write that outlasts the deadline of its demand states a new one.
            let (sequence_number, deadline_ms) = match stored_demand {
                Some((number, None)) => (number, 0),
                Some((number, Some(deadline_ms @ 1..)))
                    if !is_owner || self.is_before_deadline(deadline_ms) =>
                {
                    (number, deadline_ms)
                }
                _ => (
                    numbers.max().unwrap_or(0).saturating_add(1),
                    u64::from(is_owner) * (self.now_ms + DEMAND_LIFETIME_MS),
                ),
            };
            demands.push(Demand {
                names: names.clone(),
                sequence_number,
                instance: row.compute_instance(),
                quantity,
                deadline_ms,
            });
        }
        let owned_demands = (self.policies.demands.iter())
            .filter(|(site, _)| self.policies.get_owner(site) == self.writer)
            .flat_map(|(_, demands)| demands);
        for (member, demand) in owned_demands.filter(|(member, _)| member != self.writer) {
            let (stock, row) = (demand.get_stock(), self.read_stock(demand.get_stock())?);
            if self.find_newest_demand(stock, &row, |_, _| true) == Some((member, demand))
                && self.is_divisible(stock, &row)?
                && self.has_confirmed_escrow(stock.site)?
            {
                // An expired repetition stays while its demand is open, so that the demand is not repeated again.
                let deadline_ms = match self.find_deadline_ms(demand, &row) {
                    Some(deadline_ms) if self.is_before_deadline(deadline_ms) => deadline_ms,
                    Some(_) => 0,
                    None => self.now_ms + DEMAND_LIFETIME_MS,
                };
                demands.push(Demand {
                    quantity: 0,
                    deadline_ms,
                    ..demand.clone()
                });
            }
        }
        demands.truncate(MAX_DEMAND_COUNT);
        Ok(demands)
    }

    /// See [`Application::list_shortages`](kumo_view::Application::list_shortages).
    pub(super) fn list_shortages(
        &self,
        entries: &[Vec<u8>],
        site_setting: Option<&str>,
    ) -> Result<Vec<Shortage>, ViewError> {
        let mut shortages = Vec::new();
        for (names, required_quantity) in self.sum_claims(entries)? {
            let stock = build_stock_key(&names);
            let (row, owner) = (self.read_stock(stock)?, self.policies.get_owner(stock.site));
            let available_quantity = self.read_available_quantity(stock, &row)?;
            if required_quantity <= available_quantity {
                continue;
            }
            // The node would clean these names in a request.
            let is_clean =
                |name: &Vec<u8>| str::from_utf8(name).is_ok_and(|name| clean_name(name) == name);
            if required_quantity > row.quantity()
                || !names.iter().all(is_clean)
                || !self.can_draw(self.writer, stock.site)
                || !self.is_divisible(stock, &row)?
                || self.find_obstacle(stock.site, stock.item)?.is_some()
            {
                return Ok(Vec::new());
            }
            shortages.push(Shortage {
                key: Table::Stock.encode_key(&stock.names()),
                required_quantity,
                supplier: owner.into(),
                is_supplier_local: owner == self.writer
                    || (self.policies.find_own_site(owner))
                        .is_some_and(|site| Some(site) == site_setting.map(str::as_bytes)),
            });
        }
        Ok(shortages)
    }

    /// Returns what `entries` take of each protected row, apart from named reservations and overrides.
    fn sum_claims(&self, entries: &[Vec<u8>]) -> Result<BTreeMap<[Vec<u8>; 3], u64>, ViewError> {
        let mut claims = BTreeMap::<_, u64>::new();
        let operations =
            (entries.iter()).flat_map(|bytes| decode_operations(bytes).unwrap_or_default());
        for operation in operations {
            let Action::Move(movement) = &operation.action else {
                continue;
            };
            if movement.reservation.is_some() || movement.options.overrides_escrow {
                continue;
            }
            for posting in movement.postings().filter(|posting| {
                posting.delta < 0 && self.policies.protected_items.contains(posting.key.item)
            }) {
                let (stock, quantity) = (posting.key, posting.delta.unsigned_abs());
                let lots = match movement.options.is_first_expiring {
                    true => self.select_lots(stock, quantity)?,
                    false => vec![(stock.lot.to_vec(), quantity)],
                };
                for (lot, quantity) in lots {
                    let sum = claims.entry([stock.site.to_vec(), stock.item.to_vec(), lot]);
                    let sum = sum.or_default();
                    *sum = sum.saturating_add(quantity);
                }
            }
        }
        Ok(claims)
    }

    /// Divides `quantity` among the lots of `stock` that expire first, unless this node has enough or the site has too little.
    fn select_lots(
        &self,
        stock: StockKey<'_>,
        mut quantity: u64,
    ) -> Result<Vec<(Vec<u8>, u64)>, ViewError> {
        let (mut candidates, mut available_quantity) = (Vec::new(), 0u64);
        let held_lots = HeldLots::load(self.rows, |item| item == stock.item)?;
        let prefix = Table::Stock.encode_key(&[stock.site, stock.item, b""]);
        scan_prefix(self.rows, &prefix, |key, value| {
            let ([_, _, name], row) = (decode_key(key)?, StockRow::decode(value)?);
            let lot = name.as_bytes();
            let stock = StockKey { lot, ..stock };
            if row.quantity() > 0
                && self.is_divisible(stock, &row)?
                && held_lots
                    .find_other_spelling(self.rows, stock.item, lot)?
                    .is_none()
            {
                available_quantity =
                    available_quantity.saturating_add(self.read_available_quantity(stock, &row)?);
                let expires_on = self.read_lot(stock)?.expires_on.unwrap_or(u64::MAX);
                candidates.push((expires_on, name.into_bytes(), row.quantity()));
            }
            Ok(())
        })?;
        if available_quantity >= quantity {
            return Ok(Vec::new());
        }
        candidates.sort();
        let mut lots = Vec::new();
        for (_, lot, lot_quantity) in candidates {
            lots.extend((quantity > 0).then_some((lot, lot_quantity.min(quantity))));
            quantity = quantity.saturating_sub(lot_quantity);
        }
        Ok(if quantity == 0 { lots } else { Vec::new() })
    }

    /// Returns the greatest claim on `row` that this node can make without naming a reservation.
    fn read_available_quantity(
        &self,
        stock: StockKey<'_>,
        row: &StockRow,
    ) -> Result<u64, ViewError> {
        let is_owner = self.policies.get_owner(stock.site) == self.writer;
        let share = (self.read_share(self.writer, stock)?).saturating_sub(row.deficit());
        Ok(share + u64::from(is_owner) * row.unreserved_quantity())
    }
}
