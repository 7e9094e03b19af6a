//! Moves shares to a member whose write needs more than its own.
//!
//! 1. That member states a **demand** for the row.
//! 2. Each holder that sees it answers with an **offer**, which has a deadline by the holder's clock.
//! 3. Once the offers are enough, the member **accepts** the largest ones. That proves that its write still waits.
//! 4. Each accepted holder grants its quantity, unless its deadline has passed. It then withdraws its offer, and a
//!    member that still waits starts again.
//!
//! So only a holder reduces its share, and none does for a member that has left, or that cannot get enough. The member
//! withdraws its demand when its write ends. A deadline decides only where shares go, never who may spend them.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use kumo_view::{Shortage, ViewError};

use super::{Planner, scan_prefix};
use crate::operation::{Action, EscrowAction, Share, decode_operations};
use crate::query::HeldLots;
use crate::rows::{DemandRow, Offer, Reservation, StockKey, StockRow, Table, decode_key};

/// An offer lasts as long as a write waits.
const OFFER_LIFETIME_MS: u64 = 5000;

fn build_stock_key([site, item, lot]: &[Vec<u8>; 3]) -> StockKey<'_> {
    StockKey { site, item, lot }
}

impl<'a> Planner<'a> {
    /// Returns this node's steps for its own `shortages`, and for the demands of other members.
    pub(super) fn plan_demands(&self, shortages: &[Shortage]) -> Result<Vec<Vec<u8>>, ViewError> {
        let (mut quantities, mut operations) = (BTreeMap::<_, u64>::new(), Vec::new());
        for shortage in shortages {
            let names = decode_key(&shortage.key)?.map(String::into_bytes);
            let quantity = quantities.entry(names).or_default();
            *quantity = quantity.saturating_add(shortage.required_quantity);
        }
        for (names, demands) in &self.policies.demands {
            let (stock, is_waiting) = (build_stock_key(names), quantities.contains_key(names));
            if !is_waiting && demands.contains_key(self.writer) {
                operations.push(EscrowAction::Demand(stock, 0).encode());
            }
            // Of two waiting members, the one with the first name gets the other's share.
            let other_demands = (demands.iter()).filter(|&(member, _)| {
                member != self.writer && (!is_waiting || member.as_str() < self.writer)
            });
            operations.extend(self.answer_demands(stock, other_demands)?);
        }
        for (names, quantity) in &quantities {
            let demands = self.policies.demands.get(names);
            let demand = demands.and_then(|demands| demands.get(self.writer));
            operations.extend(self.advance_demand(build_stock_key(names), *quantity, demand)?);
        }
        Ok(operations)
    }

    /// Returns the next step of this node's `demand`, whose waiting writes take `quantity` of `stock`.
    fn advance_demand(
        &self,
        stock: StockKey<'_>,
        quantity: u64,
        demand: Option<&DemandRow>,
    ) -> Result<Option<Vec<u8>>, ViewError> {
        let row = self.read_stock(stock)?;
        let quantity = quantity.min(row.quantity());
        let mut lack = self.compute_lack(self.writer, stock, &row, quantity)?;
        if lack == 0 || quantity == 0 {
            return Ok(None);
        }
        let new_demand = EscrowAction::Demand(stock, quantity).encode();
        let Some(demand) = demand.filter(|demand| demand.quantity == quantity) else {
            return Ok(Some(new_demand));
        };
        let (mut supplies, mut accepted_quantity) = (Vec::new(), 0u64);
        for offer in &demand.offers {
            let supply = self.read_supply(&offer.holder, stock, &row)?;
            accepted_quantity =
                accepted_quantity.saturating_add(supply.min(offer.accepted_quantity));
            supplies.push((Reverse(supply), offer.holder.as_bytes()));
        }
        if accepted_quantity >= lack {
            return Ok(None);
        }
        supplies.sort();
        let mut shares = Vec::new();
        for (Reverse(supply), holder) in supplies {
            let quantity = supply.min(lack);
            shares.extend((quantity > 0).then_some(Share { holder, quantity }));
            lack -= quantity;
        }
        // If a supplier has withdrawn its offer, or no longer has what was accepted, the other offers may be enough.
        Ok(match lack {
            0 => Some(EscrowAction::Accept(stock, shares).encode()),
            _ => demand.is_accepted.then_some(new_demand),
        })
    }

    /// Returns this node's offers and grants for the `demands` of `stock`.
    fn answer_demands<'b>(
        &self,
        stock: StockKey<'_>,
        demands: impl Iterator<Item = (&'b String, &'b DemandRow)>,
    ) -> Result<Vec<Vec<u8>>, ViewError> {
        let mut demands = demands
            .filter(|(member, demand)| {
                self.is_open(member, stock, demand)
                    || demand.is_accepted && demand.find_offer(self.writer).is_some()
            })
            .peekable();
        if demands.peek().is_none() {
            return Ok(Vec::new());
        }
        let (row, mut operations) = (self.read_stock(stock)?, Vec::new());
        let [mut unreserved_quantity, mut share] = self.read_own_supply(stock, &row)?;
        for (member, demand) in demands {
            let holder = member.as_bytes();
            let encode_offer = |deadline_ms| {
                let offer = EscrowAction::Offer {
                    stock,
                    member: holder,
                    demand: demand.stamp,
                    deadline_ms,
                };
                offer.encode()
            };
            if !self.is_open(member, stock, demand) {
                operations.push(encode_offer(0));
            } else if let Some(offer) = demand.find_offer(self.writer) {
                let mut remaining = offer.accepted_quantity;
                let mut take_shares = |supply: &mut u64| {
                    let quantity = remaining.min(*supply);
                    (remaining, *supply) = (remaining - quantity, *supply - quantity);
                    (quantity > 0).then(|| vec![Share { holder, quantity }])
                };
                let division = take_shares(&mut unreserved_quantity);
                operations
                    .extend(division.map(|shares| EscrowAction::Divide(stock, shares).encode()));
                let grant = take_shares(&mut share);
                operations.extend(grant.map(|shares| EscrowAction::Grant(stock, shares).encode()));
            } else if unreserved_quantity + share > 0
                && self.compute_lack(member, stock, &row, demand.quantity)? > 0
            {
                operations.push(encode_offer(self.now_ms + OFFER_LIFETIME_MS));
            }
        }
        Ok(operations)
    }

    /// Whether this node may still offer or grant something for the `demand` of another `member`. A backward step of its
    /// clock ends an offer too.
    fn is_open(&self, member: &str, stock: StockKey<'_>, demand: &DemandRow) -> bool {
        let is_current = |offer: &Offer| {
            (self.now_ms..=self.now_ms + 2 * OFFER_LIFETIME_MS).contains(&offer.deadline_ms)
        };
        self.can_draw(member, stock.site)
            && (demand.find_offer(self.writer)).map_or(!demand.is_accepted, is_current)
    }

    /// Whether this node keeps what it has of `stock` for its own demand, or for one that it has an offer for.
    pub(super) fn is_demanded(&self, stock: StockKey<'_>) -> bool {
        let mut demands = (self.policies.demands.first_key_value())
            .and_then(|_| {
                self.policies
                    .demands
                    .get(&stock.names().map(<[u8]>::to_vec))
            })
            .into_iter()
            .flatten();
        let is_demanded = demands.any(|(member, demand)| {
            member == self.writer
                || demand.find_offer(self.writer).is_some() && self.is_open(member, stock, demand)
        });
        self.is_waiting.set(self.is_waiting.get() || is_demanded);
        is_demanded
    }

    /// Returns the unreserved stock and the share that this node may grant of `row`.
    fn read_own_supply(&self, stock: StockKey<'_>, row: &StockRow) -> Result<[u64; 2], ViewError> {
        if !self.can_draw(self.writer, stock.site)
            || !self.policies.protected_items.contains(stock.item)
            || !self.is_divisible(stock, row)?
        {
            return Ok([0; 2]);
        }
        let value = self.read_share_value(self.writer, stock)?;
        let share = value.as_deref().map(Reservation::decode).transpose()?;
        if share.is_some_and(|share| share.granted_at < self.role_start) {
            return Ok([0; 2]);
        }
        let may_divide = self.is_owner(stock)
            && row.unreserved_quantity() > 0
            && self.policies.find_grant(stock.site) >= Some(self.role_start)
            && self.has_confirmed_escrow(stock.site)?
            && self.find_obstacle(stock.site, stock.item)?.is_none();
        Ok([
            u64::from(may_divide) * row.unreserved_quantity(),
            share.map_or(0, |share| share.quantity),
        ])
    }

    /// Returns the share of `member`, plus the unreserved stock of `row` if it is the owner.
    fn read_supply(
        &self,
        member: &str,
        stock: StockKey<'_>,
        row: &StockRow,
    ) -> Result<u64, ViewError> {
        let is_owner = self.policies.get_owner(stock.site) == member;
        Ok((self.read_share(member, stock)?)
            .saturating_add(u64::from(is_owner) * row.unreserved_quantity()))
    }

    /// Returns what `member` lacks for an outflow of `quantity`. Its share must cover the deficit of `row` too.
    fn compute_lack(
        &self,
        member: &str,
        stock: StockKey<'_>,
        row: &StockRow,
        quantity: u64,
    ) -> Result<u64, ViewError> {
        let required_quantity = quantity.saturating_add(row.deficit());
        Ok(required_quantity.saturating_sub(self.read_supply(member, stock, row)?))
    }

    /// See [`Application::list_shortages`](kumo_view::Application::list_shortages).
    pub(super) fn list_shortages(&self, entries: &[Vec<u8>]) -> Result<Vec<Shortage>, ViewError> {
        let mut shortages = Vec::new();
        for (names, required_quantity) in self.sum_claims(entries)? {
            let stock = build_stock_key(&names);
            let row = self.read_stock(stock)?;
            if self.compute_lack(self.writer, stock, &row, required_quantity)? == 0 {
                continue;
            } else if required_quantity > row.quantity()
                || !self.can_draw(self.writer, stock.site)
                || !self.is_divisible(stock, &row)?
                || self.find_obstacle(stock.site, stock.item)?.is_some()
            {
                return Ok(Vec::new());
            }
            let demand =
                (self.policies.demands.get(&names)).and_then(|demands| demands.get(self.writer));
            let mut supply = self.read_supply(self.writer, stock, &row)?;
            for offer in demand.iter().flat_map(|demand| &demand.offers) {
                supply = supply.saturating_add(self.read_supply(&offer.holder, stock, &row)?);
            }
            let mut suppliers = Vec::new();
            let owner = self.policies.get_owner(stock.site);
            for member in self
                .iter_site_devices(stock.site)
                .filter(|member| *member != owner)
                .chain([owner])
            {
                if member != self.writer && self.read_supply(member, stock, &row)? > 0 {
                    suppliers.push(member.to_owned());
                }
            }
            shortages.push(Shortage {
                suppliers,
                key: Table::Stock.encode_key(&stock.names()),
                required_quantity,
                offered_quantity: supply.saturating_sub(row.deficit()).min(row.quantity()),
            });
        }
        Ok(shortages)
    }

    /// Returns what `entries` take or reserve of each protected row, apart from draws on named reservations and overrides.
    fn sum_claims(&self, entries: &[Vec<u8>]) -> Result<BTreeMap<[Vec<u8>; 3], u64>, ViewError> {
        let mut claims = BTreeMap::<_, u64>::new();
        let mut add_claim = |stock: StockKey<'_>, quantity| {
            let sum = claims.entry(stock.names().map(<[u8]>::to_vec)).or_default();
            *sum = sum.saturating_add(quantity);
        };
        let operations =
            (entries.iter()).flat_map(|bytes| decode_operations(bytes).unwrap_or_default());
        for operation in operations {
            let movement = match &operation.action {
                Action::Move(movement) => movement,
                &Action::Reserve {
                    stock, quantity, ..
                } if self.is_owner(stock) => {
                    add_claim(stock, quantity);
                    continue;
                }
                _ => continue,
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
                    add_claim(StockKey { lot: &lot, ..stock }, quantity);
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
                let supply = self.read_supply(self.writer, stock, &row)?;
                available_quantity =
                    available_quantity.saturating_add(supply.saturating_sub(row.deficit()));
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
}
