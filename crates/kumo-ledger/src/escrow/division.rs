//! The equal parts of one protected row, as release 0.4.0 computes them. Under rules with grants, it decides only
//! whether the owner has a part.

use crate::rows::StockRow;

/// When the escrow owner keeps a part.
#[derive(Hash)]
pub(super) enum OwnerPart {
    Always,
    /// If every holder gets a unit.
    AfterHolders,
    Never,
}

pub(super) struct Division {
    shares: Vec<u64>,
    unreserved_quantity: u64,
    has_deficit: bool,
    has_owner_part: bool,
    /// An equal part, rounded down.
    floor_part: u64,
}

impl Division {
    /// Divides what `row` has besides the reservations that are not among `shares`.
    pub fn new(row: &StockRow, shares: Vec<u64>, owner_part: OwnerPart) -> Self {
        let other_quantity = row.reserved.saturating_sub(shares.iter().sum());
        let (total, holder_count) = (
            row.quantity().saturating_sub(other_quantity),
            shares.len() as u64,
        );
        let has_owner_part = match owner_part {
            OwnerPart::Always => true,
            OwnerPart::AfterHolders => total > holder_count,
            OwnerPart::Never => false,
        };
        Self {
            shares,
            unreserved_quantity: row.unreserved_quantity(),
            has_deficit: row.deficit() > 0,
            has_owner_part,
            floor_part: total / (holder_count + u64::from(has_owner_part)).max(1),
        }
    }

    pub fn has_owner_part(&self) -> bool {
        self.has_owner_part
    }

    /// The last units go to the first holders, unless the owner has a part.
    fn get_part(&self) -> u64 {
        self.floor_part.max((!self.has_owner_part).into())
    }

    /// Returns what the owner adds to each share.
    pub fn list_refills(&self) -> Vec<u64> {
        let (part, mut unreserved) = (self.get_part(), self.unreserved_quantity);
        let compute_refill = |&share: &u64| {
            let owner_part = u64::from(self.has_owner_part) * part.min(unreserved.div_ceil(2));
            let quantity = part.saturating_sub(share).min(unreserved - owner_part);
            let quantity = quantity * u64::from(2 * share < part && quantity > share);
            unreserved -= quantity;
            quantity
        };
        self.shares.iter().map(compute_refill).collect()
    }

    /// Returns what the holder of `share` returns: all beyond its part, if the row has a deficit or the owner cannot
    /// refill the members that have less than half of theirs.
    pub fn compute_excess(&self, share: u64) -> u64 {
        if self.has_deficit {
            return share.saturating_sub(self.floor_part);
        }
        let (part, unreserved) = (self.get_part(), self.unreserved_quantity);
        let mut quantities =
            (self.shares.iter().copied()).chain(self.has_owner_part.then_some(unreserved));
        match quantities.any(|quantity| 2 * quantity < part)
            && self.list_refills().iter().all(|&quantity| quantity == 0)
        {
            true => share.saturating_sub(part),
            false => 0,
        }
    }
}
