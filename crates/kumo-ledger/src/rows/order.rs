//! The row of one order, from rules version 7 on.

use serde::{Deserialize, Serialize};

/// What a site has ordered under one name, and what dispatches have sent for that. Either may be merged first.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct OrderRow<'a> {
    /// The period of its last change.
    pub period: i64,
    /// The site that is asked for the goods. It is `None` until the `order.create` is merged.
    #[serde(borrow)]
    pub supplier: Option<&'a [u8]>,
    /// The time of that entry, in Unix seconds.
    pub created_at: u64,
    /// Whether the supplier has approved it.
    pub is_approved: bool,
    /// Whether either site has closed it.
    pub is_closed: bool,
    /// Ascending by item.
    #[serde(borrow)]
    pub lines: Vec<OrderLine<'a>>,
}

/// One item of an [`OrderRow`], with all its lots.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct OrderLine<'a> {
    /// The item.
    pub item: &'a [u8],
    /// What the site has asked for.
    pub ordered: u64,
    /// It equals `ordered` until an approval reduces it.
    pub approved: u64,
    /// The sum of the posted dispatches, after their amendments.
    pub dispatched: u64,
}

impl OrderLine<'_> {
    /// What is approved and not dispatched.
    pub fn compute_remainder(&self) -> u64 {
        self.approved.saturating_sub(self.dispatched)
    }
}

impl<'a> OrderRow<'a> {
    /// Whether it awaits goods, or its `order.create`.
    pub fn is_open(&self) -> bool {
        !self.is_closed
            && (self.lines.iter()).any(|line| match self.supplier {
                Some(_) => line.compute_remainder() > 0,
                None => line.dispatched > 0,
            })
    }

    /// Whether the row says no more in `period` than a missing one.
    pub fn is_expired(&self, period: i64) -> bool {
        self.period < period - 1 && !self.is_open()
    }

    /// Returns the index of the line of `item`, or else the index at which to insert it.
    pub(crate) fn find_index(&self, item: &[u8]) -> Result<usize, usize> {
        self.lines.binary_search_by_key(&item, |line| line.item)
    }

    /// Returns the line of `item`, which it inserts if that is new.
    pub(crate) fn insert_line(&mut self, item: &'a [u8]) -> &mut OrderLine<'a> {
        let index = self.find_index(item).unwrap_or_else(|index| {
            self.lines.insert(
                index,
                OrderLine {
                    item,
                    ..OrderLine::default()
                },
            );
            index
        });
        &mut self.lines[index]
    }
}
