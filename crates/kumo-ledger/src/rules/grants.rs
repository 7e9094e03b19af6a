//! The automatic operations that move shares between members. `journal/ledger/grants.md` explains their design.

use kumo_log::codec;
use kumo_view::Slot;

use super::{Executor, Mode, describe_stock};
use crate::MAX_LIST_LENGTH;
use crate::operation::{EscrowAction, Observed, Share};
use crate::reason::{INSUFFICIENT_STOCK, NOT_FOUND, NOT_OWNER};
use crate::rows::{
    DemandRow, Offer, OwnSiteRow, RecountCauses, Reservation, StockKey, Table, compute_key_id,
    format_share_name,
};

fn sum_shares(shares: &[Share<'_>]) -> u64 {
    (shares.iter()).fold(0, |sum, share| sum.saturating_add(share.quantity))
}

impl Executor<'_> {
    #[inline(never)]
    pub(super) fn execute_escrow_action(&mut self, action: &EscrowAction<'_>, observed: &Observed) {
        match *action {
            EscrowAction::Request {
                own_site,
                sites,
                claimed_grant,
            } => {
                self.record_requested_sites(sites);
                self.record_own_site(own_site, claimed_grant);
            }
            EscrowAction::Acknowledge { item } => self.record_acknowledgement(item, observed),
            EscrowAction::ReportLoss {
                site,
                member,
                checkpoint_count,
            } => self.record_owner_loss(site, member, checkpoint_count),
            EscrowAction::Recount(stock, cause) => {
                self.record_recount_request(stock, cause);
                self.update_stock(stock, &mut |this, row| {
                    this.request_recount(row, RecountCauses::REQUESTED)
                });
            }
            EscrowAction::Divide(stock, ref shares) => {
                self.divide_stock(stock, shares);
                self.record_first_grant(stock, observed);
            }
            EscrowAction::Grant(stock, ref shares) => self.grant_shares(stock, shares),
            EscrowAction::Return(stock, share) => {
                let observed = Observed {
                    counter: Some(share.quantity),
                    ..*observed
                };
                let name = format_share_name(share.holder, stock);
                self.release_reservation(name.as_bytes(), &observed);
            }
            EscrowAction::Demand(stock, quantity) => self.record_demand(stock, quantity),
            EscrowAction::Offer {
                stock,
                member,
                demand,
                deadline_ms,
            } => self.record_offer(stock, member, demand, deadline_ms),
            EscrowAction::Accept(stock, ref shares) => self.accept_offers(stock, shares),
        }
    }

    fn record_own_site(&mut self, own_site: Option<&[u8]>, claimed_grant: Option<u64>) {
        let slot = self.resolve_row(Table::OwnSite, &[self.writer()]);
        let Some(site) = own_site else {
            return self.transaction.delete(slot);
        };
        let row = OwnSiteRow {
            key_id: compute_key_id(&self.context.writer.key),
            site,
            claimed_grant,
        };
        self.transaction.put(slot, &codec::encode(&row));
    }

    /// Whether a merge applies an entry that its writer saw applied. Other members may already spend what it grants.
    pub(super) fn is_merged_grant(&self) -> bool {
        self.mode == Mode::Apply && !self.transaction.is_rejected_by_writer()
    }

    /// Reserves unreserved stock as `shares`. No merge rejects that for a hold, a site limit or a shortage.
    fn divide_stock(&mut self, stock: StockKey<'_>, shares: &[Share<'_>]) {
        if self.is_escrow_owner(stock) != Some(true) {
            self.reject(NOT_OWNER, || {
                format!(
                    "only the site's escrow owner may divide {}",
                    describe_stock(stock)
                )
            });
        }
        if !self.is_merged_grant() {
            self.check_site(stock.site);
            self.check_hold(stock);
            let row = self.find_stock(stock);
            self.check_unreserved(stock, sum_shares(shares), &row);
        }
        self.add_shares(stock, shares, u64::MAX, 0);
    }

    /// Moves `shares` out of the writer's own. If a merge finds less in that, the recipients still get all, since they
    /// may have spent it. The difference then is unreserved stock, or a deficit.
    fn grant_shares(&mut self, stock: StockKey<'_>, shares: &[Share<'_>]) {
        let (quantity, name) = (sum_shares(shares), format_share_name(self.writer(), stock));
        let slot = self.resolve_row(Table::Reservation, &[name.as_bytes()]);
        let value = self.transaction.get(slot).unwrap_or_default().to_vec();
        // The writer may have lost this entry, and may be spending a share that it has got since.
        let own_share = Reservation::decode(&value).ok().filter(|share| {
            (share.holder, share.stock) == (self.writer(), stock)
                && share.granted_at <= self.find_checkpoint_count().unwrap_or(u64::MAX)
        });
        let drawn_quantity = own_share.map_or(0, |share| share.quantity.min(quantity));
        if let Some(mut share) = own_share {
            self.reduce_reservation(slot, &mut share, drawn_quantity);
        }
        if drawn_quantity < quantity && !self.is_merged_grant() {
            self.reject(INSUFFICIENT_STOCK, || {
                format!(
                    "it grants {quantity} of {}, and the writer's share has {drawn_quantity}",
                    describe_stock(stock)
                )
            });
        }
        // A key cannot reserve the stock of a site that it may not use.
        let max_quantity =
            match self.is_escrow_owner(stock).is_some() && self.is_site_allowed(stock.site) {
                true => quantity,
                false => drawn_quantity,
            };
        self.add_shares(stock, shares, max_quantity, drawn_quantity);
    }

    /// Adds up to `max_quantity` of `shares`, of which `reserved_quantity` was reserved before. That ends the writer's
    /// accepted offers to their holders.
    fn add_shares(
        &mut self,
        stock: StockKey<'_>,
        shares: &[Share<'_>],
        max_quantity: u64,
        reserved_quantity: u64,
    ) {
        let (mut added_quantity, writer) = (0, self.context.writer.name.as_str());
        for &Share { holder, quantity } in shares {
            let quantity = quantity.min(max_quantity - added_quantity);
            let name = format_share_name(holder, stock);
            if quantity > 0 && self.add_reservation(name.as_bytes(), stock, quantity, holder) {
                added_quantity += quantity;
            }
            if let (slot, Some(mut demand)) = self.find_demand(stock, holder) {
                (demand.offers)
                    .retain(|offer| offer.holder != writer || offer.accepted_quantity == 0);
                self.transaction.put(slot, &codec::encode(&demand));
            }
        }
        self.update_stock(stock, &mut |_, row| {
            row.reserved =
                (row.reserved.saturating_sub(reserved_quantity)).saturating_add(added_quantity);
        });
    }

    fn find_demand(&mut self, stock: StockKey<'_>, member: &[u8]) -> (Slot, Option<DemandRow>) {
        let slot = self.resolve_row(Table::Demand, &[stock.site, stock.item, stock.lot, member]);
        (slot, self.read_record(slot))
    }

    fn record_demand(&mut self, stock: StockKey<'_>, quantity: u64) {
        let (slot, _) = self.find_demand(stock, self.writer());
        if quantity == 0 {
            return self.transaction.delete(slot);
        }
        self.check_site(stock.site);
        if self.is_escrow_owner(stock).is_none() {
            self.reject(NOT_FOUND, || {
                format!("{} is not protected", describe_stock(stock))
            });
        }
        let demand = DemandRow {
            stamp: self.compute_stamp(),
            quantity,
            ..DemandRow::default()
        };
        self.transaction.put(slot, &codec::encode(&demand));
    }

    /// Replaces the writer's offer. A demand that has its suppliers takes no further one.
    fn record_offer(&mut self, stock: StockKey<'_>, member: &[u8], stamp: u64, deadline_ms: u64) {
        let holder = &self.context.writer.name;
        if let (slot, Some(mut demand)) = self.find_demand(stock, member)
            && demand.stamp == stamp
        {
            demand.offers.retain(|offer| offer.holder != *holder);
            if deadline_ms > 0 && !demand.is_accepted && demand.offers.len() < MAX_LIST_LENGTH {
                demand.offers.push(Offer {
                    holder: holder.clone(),
                    deadline_ms,
                    accepted_quantity: 0,
                });
            }
            self.transaction.put(slot, &codec::encode(&demand));
        }
    }

    fn accept_offers(&mut self, stock: StockKey<'_>, shares: &[Share<'_>]) {
        if let (slot, Some(mut demand)) = self.find_demand(stock, self.writer()) {
            demand.is_accepted = true;
            for offer in &mut demand.offers {
                let share = (shares.iter()).find(|share| share.holder == offer.holder.as_bytes());
                offer.accepted_quantity = share.map_or(0, |share| share.quantity);
            }
            self.transaction.put(slot, &codec::encode(&demand));
        }
    }
}
