//! Divides a row with one entry, and lets its holders refill each other without the owner.

use kumo_view::ViewError;

use super::balance::{Balance, distribute_quantity};
use super::{Planner, list_shares};
use crate::operation::{EscrowAction, Share};
use crate::rows::{Reservation, StockKey, StockRow};

impl<'a> Planner<'a> {
    /// Returns the share of each of `holders`, and then the unreserved stock of `row` if that is the owner's part.
    fn read_parts(
        &self,
        stock: StockKey<'_>,
        row: &StockRow,
        holders: &[&str],
    ) -> Result<Vec<u64>, ViewError> {
        let mut parts = self.read_shares(stock, holders)?;
        if holders.is_empty()
            || self
                .divide_row(stock, row, holders, &parts)
                .has_owner_part()
        {
            parts.push(row.unreserved_quantity());
        }
        Ok(parts)
    }

    /// Returns what the owner adds to the shares of `row`. An owner without a part leaves nothing unreserved, since no
    /// device could get that while the owner is out of reach.
    pub(super) fn list_divided_shares(
        &self,
        stock: StockKey<'_>,
        row: &StockRow,
        holders: &[&'a str],
    ) -> Result<Vec<Share<'a>>, ViewError> {
        let parts = self.read_parts(stock, row, holders)?;
        let quantities = if parts.len() == holders.len() {
            distribute_quantity(&parts, row.unreserved_quantity())
        } else if self.is_demanded(stock) {
            Vec::new()
        } else {
            Balance::new(&parts, 0).list_refills(holders.len())
        };
        Ok(list_shares(holders, &quantities))
    }

    /// Returns the operations with which this node gives up what it may not keep of its `share`.
    pub(super) fn plan_grants(
        &self,
        share: &Reservation<'_>,
        holders: &[&str],
    ) -> Result<Vec<Vec<u8>>, ViewError> {
        let (stock, row) = (share.stock, self.read_stock(share.stock)?);
        if self.is_demanded(stock) {
            return Ok(Vec::new());
        }
        let mut parts = self.read_parts(stock, &row, holders)?;
        if parts.len() == holders.len() {
            // The owner may be dividing the unreserved stock concurrently.
            let additions = distribute_quantity(&parts, row.unreserved_quantity());
            (parts.iter_mut().zip(additions)).for_each(|(part, addition)| *part += addition);
        }
        let (balance, is_divisible) = (
            Balance::new(&parts, row.deficit()),
            self.is_divisible(stock, &row)?,
        );
        // The last quantity is returned.
        let mut quantities = match holders.iter().position(|&holder| holder == self.writer) {
            None if is_divisible && row.deficit() == 0 && parts.len() == holders.len() => {
                distribute_quantity(&parts, share.quantity)
            }
            None => return Ok(vec![self.encode_release(share, share.quantity)]),
            Some(index) if row.deficit() > 0 && !row.needs_recount() => {
                let mut quantities = vec![0; holders.len()];
                quantities.push(balance.compute_contribution(index, row.deficit()));
                quantities
            }
            Some(index) if is_divisible => balance.list_refills(index),
            Some(_) => Vec::new(),
        };
        quantities.resize(holders.len() + 1, 0);
        let (shares, returned_quantity) =
            (list_shares(holders, &quantities), quantities[holders.len()]);
        let grants = (shares.chunks(crate::MAX_LIST_LENGTH))
            .map(|shares| EscrowAction::Grant(stock, shares.to_vec()).encode());
        let release =
            (returned_quantity > 0).then(|| self.encode_release(share, returned_quantity));
        Ok(Vec::from_iter(grants.chain(release)))
    }
}
