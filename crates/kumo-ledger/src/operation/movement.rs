//! Movements of goods, and their postings.

use std::collections::BTreeSet;
use std::ops::{Deref, DerefMut};

use kumo_log::EntryId;
use kumo_log::field::{Value, write_integer};

use super::SiteList;
use crate::names::iter_fields;
use crate::rows::{StockKey, TransitLine, TransitRow, WriterPeriod};
use crate::tag;

/// An operation that moves goods between stock, transit and loss accounts.
#[derive(Clone)]
pub struct Movement<'a> {
    /// Its accounts other than stock.
    pub kind: MovementKind<'a>,
    /// The site whose stock each line decreases.
    pub source: Option<&'a [u8]>,
    /// The site whose stock each line increases.
    pub destination: Option<&'a [u8]>,
    /// The goods.
    pub lines: Lines<'a>,
    /// The reservation that it draws on.
    pub reservation: Option<&'a [u8]>,
    /// The client's other optional fields.
    pub options: MovementOptions<'a>,
}

/// The accounts of a [`Movement`] other than stock.
#[derive(Clone, Copy)]
pub enum MovementKind<'a> {
    /// None: `stock.receive`, `stock.issue`, `stock.move` or `stock.adjust`.
    Stock,
    /// Each line's `quantity` enters transit.
    Dispatch(Shipment<'a>),
    /// Each line's `expected` leaves transit, and what it exceeds `quantity` by is lost.
    Receipt(Shipment<'a>),
    /// The line's `quantity` leaves the losses of this site that its writer saw.
    AcknowledgeLoss(&'a [u8], ObservedReceipts<'a>),
}

/// The encoded hashes of the receipts whose open losses the writer of an acknowledgment saw, from rules version 6 on.
#[derive(Clone, Copy, Default)]
pub struct ObservedReceipts<'a>(pub(crate) &'a [u8]);

impl ObservedReceipts<'_> {
    fn hash_receipt(id: EntryId) -> u64 {
        crate::rows::hash_instance(&id) % (1 << 35)
    }

    /// Returns the bytes for the receipts `ids`.
    pub(crate) fn encode_ids(ids: impl Iterator<Item = EntryId>) -> Vec<u8> {
        let mut bytes = Vec::new();
        for hash in BTreeSet::from_iter(ids.map(Self::hash_receipt)) {
            write_integer(&mut bytes, tag::COUNTS, hash);
        }
        bytes
    }

    pub(crate) fn contains_id(self, id: EntryId) -> bool {
        let hash = Self::hash_receipt(id);
        iter_fields(self.0)
            .any(|(_, value)| matches!(value, Value::Integer(other) if other == hash))
    }
}

/// The name and route of a shipment or handoff.
#[derive(Clone, Copy)]
#[allow(missing_docs)]
pub struct Shipment<'a> {
    pub name: &'a [u8],
    pub from: &'a [u8],
    pub to: &'a [u8],
}

impl Shipment<'_> {
    /// Returns the `instance` of a receipt whose names are those of a scanned waybill.
    pub(crate) fn compute_waybill_instance(&self) -> u64 {
        crate::rows::hash_instance(&[self.name, self.from, self.to])
    }
}

/// One lot of one item in a [`Movement`].
#[derive(Clone, Copy)]
#[allow(missing_docs)]
pub struct Line<'a> {
    pub item: &'a [u8],
    pub lot: &'a [u8],
    pub quantity: u64,
    /// Equals `quantity`, except in a receipt.
    pub expected: u64,
    /// In a receipt whose writer lacks the dispatch, the quantity on the waybill. Otherwise it is 0.
    pub sent: u64,
    /// For the source's row, then the destination's.
    pub observed: [ObservedCounts; 2],
}

impl<'a> Line<'a> {
    #[inline(always)]
    pub(crate) fn new(item: &'a [u8], lot: &'a [u8], quantity: u64) -> Self {
        Self {
            item,
            lot,
            quantity,
            expected: quantity,
            sent: 0,
            observed: Default::default(),
        }
    }

    /// What a receipt's line has lost. Before rules version 6, excess goods are a negative loss.
    #[inline(always)]
    pub fn compute_loss(&self, rules_version: u32) -> i64 {
        match self.expected as i64 - self.quantity as i64 {
            ..0 if rules_version >= crate::RULES_VERSION_6 => 0,
            loss => loss,
        }
    }

    /// Returns the key of the line's stock at `site`.
    #[inline(always)]
    pub fn get_key(&self, site: &'a [u8]) -> StockKey<'a> {
        StockKey {
            site,
            item: self.item,
            lot: self.lot,
        }
    }
}

/// What a writer saw of a row's counts.
#[derive(Clone, Copy, Default)]
pub struct ObservedCounts {
    /// Their number in the writer period.
    pub counts: u64,
    /// Whether the movement's `occurred_at` precedes the last one.
    pub is_before_count: bool,
}

/// The lines of a [`Movement`]. A single one needs no allocation.
#[derive(Clone)]
#[allow(missing_docs)]
pub enum Lines<'a> {
    One(Line<'a>),
    Many(Vec<Line<'a>>),
}

impl<'a> Deref for Lines<'a> {
    type Target = [Line<'a>];

    #[inline(always)]
    fn deref(&self) -> &[Line<'a>] {
        match self {
            Self::One(line) => std::slice::from_ref(line),
            Self::Many(lines) => lines,
        }
    }
}

impl DerefMut for Lines<'_> {
    #[inline(always)]
    fn deref_mut(&mut self) -> &mut Self::Target {
        match self {
            Self::One(line) => std::slice::from_mut(line),
            Self::Many(lines) => lines,
        }
    }
}

/// The optional fields of a [`Movement`].
#[derive(Clone, Copy, Default)]
pub struct MovementOptions<'a> {
    /// Whether the writer's node chooses the lots.
    pub is_first_expiring: bool,
    /// Whether the client states that this receipt repeats no receipt in its node's view.
    pub is_additional: bool,
    /// Whether a receipt's loss is whatever the other parts of its delivery leave.
    pub closes: bool,
    /// Whether the goods have left, so that the outflow is no claim.
    pub is_completed: bool,
    /// Whether it may take stock that is in another member's escrow.
    pub overrides_escrow: bool,
    /// Whether it flags its rows.
    pub requests_recount: bool,
    /// When the goods moved, in Unix seconds.
    pub occurred_at: Option<u64>,
    /// The order of its destination that a dispatch serves.
    pub order: Option<&'a [u8]>,
    /// Why they moved.
    pub reason: Option<&'a [u8]>,
    /// The sites whose last count includes the movement.
    pub before_count: Option<SiteList<'a>>,
}

impl MovementOptions<'_> {
    /// Whether the client states that the last count at `site` includes the movement.
    #[inline(always)]
    pub fn precedes_count(&self, site: &[u8]) -> bool {
        self.before_count.is_some_and(|sites| sites.contains(site))
    }

    /// Whether the client states, by an empty `before_count`, that no count in its node's view includes the movement.
    #[inline(always)]
    pub fn follows_counts(&self) -> bool {
        self.before_count.is_some_and(|sites| sites.0.is_empty())
    }
}

/// The effect of a [`Movement`] on one stock row.
#[derive(Clone, Copy)]
pub struct Posting<'a> {
    /// The row.
    pub key: StockKey<'a>,
    /// The change of the shelf.
    pub nominal_delta: i64,
    /// The change of the balance. It is 0 if a count includes the movement.
    pub delta: i64,
    /// The row's counts in the writer period.
    pub observed_counts: u64,
}

impl Posting<'_> {
    /// Whether it is 0 because of a count that a waiver or a fork may have left out of the order.
    #[inline(always)]
    pub(crate) fn may_rely_on_lost_count(&self, writer: WriterPeriod) -> bool {
        writer.is_outdated && self.delta != self.nominal_delta
    }
}

impl<'a> Movement<'a> {
    /// The shipment that it dispatches or receives.
    #[inline(always)]
    pub fn shipment(&self) -> Option<Shipment<'a>> {
        match self.kind {
            MovementKind::Dispatch(shipment) | MovementKind::Receipt(shipment) => Some(shipment),
            _ => None,
        }
    }

    /// Its stock postings: for each line, that of the source and then that of the destination.
    pub fn postings(&self) -> impl Iterator<Item = Posting<'a>> {
        let list_postings = |line| [self.get_outflow(line), self.get_inflow(line)];
        self.lines.iter().flat_map(list_postings).flatten()
    }

    #[inline(always)]
    pub(crate) fn get_outflow(&self, line: &Line<'a>) -> Option<Posting<'a>> {
        Some(self.build_posting(
            line.get_key(self.source?),
            -(line.quantity as i64),
            line.observed[0],
        ))
    }

    #[inline(always)]
    pub(crate) fn get_inflow(&self, line: &Line<'a>) -> Option<Posting<'a>> {
        Some(self.build_posting(
            line.get_key(self.destination?),
            line.quantity as i64,
            line.observed[1],
        ))
    }

    /// Calls `visit` with the nominal delta and what the writer saw for each of the [postings](Self::postings), until it fails.
    #[inline(always)]
    pub(crate) fn visit_observed_counts<E>(
        &mut self,
        mut visit: impl FnMut(StockKey<'a>, i64, &mut ObservedCounts) -> Result<(), E>,
    ) -> Result<(), E> {
        for line in self.lines.iter_mut() {
            if let Some(site) = self.source {
                visit(
                    line.get_key(site),
                    -(line.quantity as i64),
                    &mut line.observed[0],
                )?;
            }
            if let Some(site) = self.destination {
                visit(
                    line.get_key(site),
                    line.quantity as i64,
                    &mut line.observed[1],
                )?;
            }
        }
        Ok(())
    }

    #[inline(always)]
    fn build_posting(
        &self,
        key: StockKey<'a>,
        nominal_delta: i64,
        observed: ObservedCounts,
    ) -> Posting<'a> {
        let is_before_count = observed.is_before_count || self.options.precedes_count(key.site);
        Posting {
            key,
            nominal_delta,
            delta: if is_before_count { 0 } else { nominal_delta },
            observed_counts: observed.counts,
        }
    }

    /// What each line adds to the transit of the [shipment](Self::shipment).
    #[inline]
    pub fn transit_postings(&self) -> impl Iterator<Item = TransitLine<'a>> {
        let sign = if matches!(self.kind, MovementKind::Receipt(_)) {
            -1
        } else {
            1
        };
        self.lines.iter().filter_map(move |line| {
            let Shipment { from, to, .. } = self.shipment()?;
            Some(TransitLine {
                from,
                to,
                item: line.item,
                lot: line.lot,
                quantity: sign * line.expected as i64,
            })
        })
    }

    /// What `line` adds to the losses of its shipment's destination.
    pub(crate) fn compute_loss(&self, line: &Line<'_>, rules_version: u32) -> i64 {
        match self.kind {
            MovementKind::Receipt(_) => line.compute_loss(rules_version),
            _ => 0,
        }
    }

    /// What it adds to each loss row.
    #[inline]
    pub fn loss_postings(&self, rules_version: u32) -> impl Iterator<Item = (StockKey<'a>, i64)> {
        self.lines.iter().filter_map(move |line| match self.kind {
            MovementKind::Receipt(shipment) => match line.compute_loss(rules_version) {
                0 => None,
                loss => Some((line.get_key(shipment.to), loss)),
            },
            MovementKind::AcknowledgeLoss(site, _) => {
                Some((line.get_key(site), -(line.quantity as i64)))
            }
            _ => None,
        })
    }
}

/// A `handoff.accept` or `handoff.cancel` whose bytes lack its line. The writer's node completes it, which makes it a
/// [`Movement`]. One that was written under earlier rules takes the open line at its position.
#[derive(Clone, Copy)]
pub struct HandoffEnd<'a> {
    /// The handoff.
    pub name: &'a [u8],
    /// Whether the goods return to their source.
    pub is_cancellation: bool,
    /// The quantity that arrived, unless all did.
    pub quantity: Option<u64>,
    /// The destination's row, which rules version 2 recorded without the source.
    pub destination: Option<StockKey<'a>>,
    /// The client's optional fields.
    pub options: MovementOptions<'a>,
}

impl<'a> HandoffEnd<'a> {
    /// Returns the receipt of the only open line in the transit row `value` that fits.
    pub(crate) fn find_receipt(&self, value: &'a [u8]) -> Option<Movement<'a>> {
        let row = TransitRow::decode(value).ok()?;
        let mut lines = row.open_lines().filter(|line| {
            self.destination
                .is_none_or(|key| key == line.stock_keys()[1])
        });
        let line = lines.next().filter(|_| lines.next().is_none())?;
        Some(self.build_receipt(*line))
    }

    /// Returns the receipt that ends `line`.
    #[inline(always)]
    pub fn build_receipt(&self, line: TransitLine<'a>) -> Movement<'a> {
        let TransitLine { from, to, .. } = line;
        let expected = line.quantity as u64;
        Movement {
            kind: MovementKind::Receipt(Shipment {
                name: self.name,
                from,
                to,
            }),
            source: None,
            destination: Some(if self.is_cancellation { from } else { to }),
            lines: Lines::One(Line {
                expected,
                ..Line::new(line.item, line.lot, self.quantity.unwrap_or(expected))
            }),
            reservation: None,
            options: self.options,
        }
    }
}
