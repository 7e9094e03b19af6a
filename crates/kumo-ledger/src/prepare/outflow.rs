//! Expiry dates, and the guarantee of a draw on a confirmed reservation.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use kumo_view::ViewError;

use super::Preparer;
use crate::operation::{Line, Lines, Movement, Observed};
use crate::query::HeldLots;
use crate::reason::{LOT_EXPIRED, LOT_HELD, NOT_FOUND};
use crate::rows::{
    EscrowRow, RECORDING_MARGIN_SECONDS, RecountCauses, Reservation, StockKey, Table, decode_key,
};
use crate::rules::{describe_stock, quote_name};
use crate::{MAX_LIST_LENGTH, SECONDS_PER_DAY, tag};

/// A lot, and the quantity to take from it.
type SelectedLot = (String, u64);

/// Replaces the one line of `issue` by one for each of `lots`.
pub(super) fn replace_lines<'a>(issue: &mut Movement<'a>, lots: &'a [SelectedLot]) {
    let item = issue.lines[0].item;
    issue.lines = Lines::Many(
        lots.iter()
            .map(|(lot, quantity)| Line::new(item, lot.as_bytes(), *quantity))
            .collect(),
    );
}

impl Preparer<'_> {
    pub(super) fn observe_outflows(
        &mut self,
        movement: &mut Movement<'_>,
        type_tag: u8,
        observed: &mut Observed,
    ) -> Result<(), ViewError> {
        let Some(site) = movement.source else {
            return Ok(());
        };
        movement
            .reservation
            .inspect(|name| self.observe_reservation(name, observed));
        let (day, mut drawn_quantities) = (self.get_day(movement), BTreeMap::new());
        let first_key = movement.lines[0].get_key(site);
        if (movement.reservation).is_some_and(|name| self.executor.is_share(name, None, first_key))
        {
            // A merge can give a share another stamp.
            observed.instance = None;
        }
        if type_tag == tag::STOCK_ADJUST && self.executor.is_escrow_owner(first_key).is_some() {
            let lot = self.executor.find_lot(first_key);
            // A client's date must not make a lot expire early.
            let day = day.min(self.get_hub_time() / SECONDS_PER_DAY);
            let is_expired = lot.expires_on.is_some_and(|expires_on| expires_on < day)
                && (!self.executor.is_backdated(first_key)
                    || self.executor.find_stock(first_key).reserved == 0);
            if lot.hold_count > 0 || is_expired {
                // Nobody may spend the lot, so its disposal needs no share. The entry is completed instead.
                (movement.options.overrides_escrow, observed.is_guaranteed) = (true, true);
                return Ok(());
            }
        }
        observed.is_guaranteed = observed.client_instance.is_none();
        let held_lots = match type_tag {
            tag::STOCK_ADJUST => HeldLots::default(),
            _ => self.load_held_lots(|item| movement.lines.iter().any(|line| line.item == item))?,
        };
        // No other member can take the owner's goods, so only a count that includes this claim could make it fail.
        let is_owner_claim = movement.reservation.is_none()
            && !movement.options.overrides_escrow
            && self.executor.has_rules_6()
            && self.executor.is_escrow_owner(first_key) == Some(true)
            && EscrowRow::find_value(self.view.confirmed, site)?.is_some();
        let mut needs_escrow = false;
        for line in movement.lines.iter() {
            let key = line.get_key(site);
            self.executor.set_checked_outflow(movement, Some(key));
            observed.is_guaranteed &= self.check_held_spellings(&held_lots, key)?;
            let lot = self.executor.find_lot(key);
            if let Some(expires_on) = lot
                .expires_on
                .filter(|&expires_on| expires_on < day && type_tag != tag::STOCK_ADJUST)
            {
                let date = kumo_schema::format_date(expires_on).unwrap_or_default();
                let is_disputed = movement.options.occurred_at.is_none()
                    && (self.now().min(self.get_hub_time())) / SECONDS_PER_DAY <= expires_on;
                let advice = match is_disputed {
                    true => "this node's clock and its hub's disagree on that, so check both",
                    false => "`stock.adjust` disposes of it",
                };
                self.executor.reject(LOT_EXPIRED, || {
                    format!("{} expired on {date}; {advice}", describe_stock(key))
                });
            }
            // An outflow that a count includes takes nothing from the shelf.
            let is_included = movement
                .get_outflow(line)
                .is_some_and(|posting| posting.delta == 0);
            let is_owner = self.executor.is_escrow_owner(key);
            let quantity = match is_owner.is_some() || movement.reservation.is_some() {
                true => *(drawn_quantities.entry(key))
                    .and_modify(|sum: &mut u64| *sum = sum.saturating_add(line.quantity))
                    .or_insert(line.quantity),
                false => line.quantity,
            };
            let share = (is_owner.filter(|_| self.executor.has_rules_6()))
                .map_or(0, |_| self.executor.read_reserved_quantity(None, key));
            if !movement.options.overrides_escrow && !is_included {
                observed.is_guaranteed &=
                    self.check_spender(key, movement.reservation, quantity > share, true)?;
                if movement.reservation.is_none() {
                    self.describe_holders(key, quantity)?;
                }
            }
            observed.is_guaranteed &= lot.hold_count == 0
                && (movement.reservation.is_some() || is_owner == Some(is_owner_claim));
            if observed.is_guaranteed {
                let row = is_owner
                    .map(|_| self.executor.find_stock(key))
                    .unwrap_or_default();
                let quantity = quantity.saturating_add(row.deficit());
                if quantity > self.find_confirmed_quantity(movement.reservation, key)? {
                    needs_escrow = true;
                    observed.is_guaranteed = is_owner_claim
                        && quantity <= share.saturating_add(row.unreserved_quantity());
                }
            }
        }
        if needs_escrow && observed.is_guaranteed && type_tag == tag::STOCK_ISSUE {
            observed.record_owner_issue();
        }
        self.executor.set_checked_outflow(movement, None);
        Ok(())
    }

    pub(super) fn load_held_lots(
        &mut self,
        is_selected: impl Fn(&[u8]) -> bool,
    ) -> Result<HeldLots, ViewError> {
        match self.executor.load_policy_counts().hold_count {
            0 => Ok(HeldLots::default()),
            _ => HeldLots::load(self.view.latest, is_selected),
        }
    }

    /// Refuses a claim on `stock` if its lot is on hold under another spelling. Returns whether the claim passes.
    pub(super) fn check_held_spellings(
        &mut self,
        held_lots: &HeldLots,
        stock: StockKey<'_>,
    ) -> Result<bool, ViewError> {
        let spelling = held_lots.find_other_spelling(self.view.latest, stock.item, stock.lot)?;
        // An earlier operation of the entry may have released that hold.
        let spelling = spelling
            .map(str::as_bytes)
            .filter(|&lot| self.executor.find_lot(StockKey { lot, ..stock }).hold_count > 0);
        if let Some(lot) = spelling {
            self.executor.reject(LOT_HELD, || {
                format!(
                    "an admin has put {} on hold, spelled {}; if those are two lots, give each its expiry date",
                    describe_stock(stock),
                    quote_name(lot)
                )
            });
        }
        Ok(spelling.is_none())
    }

    /// Returns what the writer can still draw of the confirmed part of a reservation, or of its share.
    fn find_confirmed_quantity(
        &mut self,
        name: Option<&[u8]>,
        stock: StockKey<'_>,
    ) -> Result<u64, ViewError> {
        let (key, writer) = (
            self.executor.encode_reservation_key(name, stock),
            self.executor.writer(),
        );
        let slot = self.executor.transaction.resolve_key(&key);
        let Some((latest, confirmed)) = self
            .executor
            .transaction
            .get(slot)
            .zip(self.view.confirmed.get(&key)?)
        else {
            return Ok(0);
        };
        let (latest, confirmed) = (
            Reservation::decode(latest)?,
            Reservation::decode(&confirmed)?,
        );
        let is_same =
            (confirmed.stamp, confirmed.holder, confirmed.stock) == (latest.stamp, writer, stock);
        let unconfirmed_draws = latest.drawn_quantity.wrapping_sub(confirmed.drawn_quantity);
        Ok(if is_same {
            confirmed.quantity.saturating_sub(unconfirmed_draws)
        } else {
            0
        })
    }

    /// Divides `issue` among the usable lots that expire first. The last one gets what none has, and fails the claim.
    pub(super) fn select_lots(
        &mut self,
        issue: &Movement<'_>,
        observed: &mut Observed,
    ) -> Result<Vec<SelectedLot>, ViewError> {
        let StockKey { site, item, .. } = issue.lines[0].get_key(issue.source.unwrap_or_default());
        let start = Table::Stock.encode_key(&[site, item, b""]);
        let mut keys = BTreeSet::from_iter(self.executor.transaction.list_written_keys(&start)?);
        // No key contains the byte 0xff.
        self.view.latest.scan(
            &start,
            Some(&[&start[..], &[0xff]].concat()),
            &mut |key, _| {
                keys.insert(key.to_vec());
                ControlFlow::Continue(())
            },
        )?;
        let (day, mut candidates) = (self.get_day(issue), Vec::new());
        let held_lots = self.load_held_lots(|held_item| held_item == item)?;
        for [_, _, name] in keys.iter().flat_map(|key| decode_key(key)) {
            let key = StockKey {
                site,
                item,
                lot: name.as_bytes(),
            };
            let (lot, quantity) = (
                self.executor.find_lot(key),
                self.find_usable_quantity(key, issue.options.overrides_escrow),
            );
            let expires_on = lot.expires_on.unwrap_or(u64::MAX);
            if expires_on >= day {
                self.check_lot_count(key, issue, observed);
            }
            let is_held = lot.hold_count > 0
                || (held_lots.find_other_spelling(self.view.latest, item, key.lot)?).is_some();
            if !is_held && expires_on >= day && quantity > 0 {
                candidates.push((expires_on, name, quantity));
            }
        }
        candidates.sort();
        let (mut remaining, mut lots) = (issue.lines[0].quantity, Vec::new());
        let has_more_lots = candidates.len() > MAX_LIST_LENGTH;
        for (_, name, quantity) in candidates.into_iter().take(MAX_LIST_LENGTH) {
            lots.extend((remaining > 0).then_some((name, quantity.min(remaining))));
            remaining -= quantity.min(remaining);
        }
        if has_more_lots && remaining > 0 {
            self.executor.reject(kumo_view::Reason::TOO_LARGE, || format!("`first_expiring` takes from at most {MAX_LIST_LENGTH} lots, which lack {remaining}; divide the issue"));
        }
        match lots.last_mut() {
            Some((_, quantity)) => *quantity += remaining,
            None => lots.push((String::new(), remaining)),
        }
        Ok(lots)
    }

    /// Present quantities select the wrong lots if the last count of `stock` includes `issue`.
    fn check_lot_count(
        &mut self,
        stock: StockKey<'_>,
        issue: &Movement<'_>,
        observed: &mut Observed,
    ) {
        let (row, options) = (self.executor.find_stock(stock), &issue.options);
        let is_after = |time: u64| {
            row.was_counted() && row.counted_at().is_none_or(|counted_at| time < counted_at)
        };
        if options.precedes_count(stock.site) || options.occurred_at.is_some_and(is_after) {
            observed.recount_causes |= RecountCauses::UNCERTAIN_TIME;
            self.executor.reject(NOT_FOUND, || format!(
                "a count of {} may include this issue, so `first_expiring` cannot tell its lots; give its `lot`", describe_stock(stock)));
        }
        // No posting compares the issue with the count of a lot that it may have emptied.
        let may_include_outflow =
            (row.last_count.get_included_changes()).is_some_and(|[min, _]| min < 0);
        let is_close = row
            .counted_at()
            .is_some_and(|time| self.now() <= time + RECORDING_MARGIN_SECONDS);
        if row.quantity() == 0
            && may_include_outflow
            && is_close
            && options.occurred_at.is_none()
            && !options.follows_counts()
        {
            observed.recount_causes |= RecountCauses::UNCERTAIN_TIME;
        }
    }

    /// Returns the greatest claim on `stock` that the writer can make without naming a reservation.
    fn find_usable_quantity(&mut self, stock: StockKey<'_>, overrides_escrow: bool) -> u64 {
        let row = self.executor.find_stock(stock);
        let unreserved_quantity = match self.executor.is_escrow_owner(stock) {
            Some(_) if overrides_escrow => return row.quantity(),
            Some(false) => 0,
            Some(true) if self.executor.has_rules_6() => row.unreserved_quantity(),
            _ => return row.unreserved_quantity(),
        };
        (self.executor.read_reserved_quantity(None, stock)).saturating_sub(row.deficit())
            + unreserved_quantity
    }

    /// Returns the seconds since 1970 by the last sample of a hub's clock.
    fn get_hub_time(&self) -> u64 {
        (self.now()).saturating_add_signed(self.view.clock_offset_ms / 1000)
    }

    /// Returns the day of `movement` in UTC, counted from 1970. This node's clock or the hub's may be behind, so the
    /// later one decides expiry.
    fn get_day(&self, movement: &Movement<'_>) -> u64 {
        let own_time = (self.view.corrected_time_ms)
            .map_or(self.now(), |time_ms| time_ms.max(0) as u64 / 1000);
        let now = own_time.max(self.get_hub_time());
        movement.options.occurred_at.unwrap_or(now) / SECONDS_PER_DAY
    }
}
