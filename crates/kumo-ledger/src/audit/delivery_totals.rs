//! The record of one shipment: what was sent, what arrived, and who recorded that.

use std::collections::BTreeMap;

use kumo_view::{ViewError, ViewReader};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{CardLine, LineOrigin};
use crate::operation::{Action, decode_operations};
use crate::postings::{LOSS_TAG, Posting};
use crate::query::{self, convert_text};
use crate::tag;

/// A shipment or handoff, from its dispatch to its last receipt. Trips with one name and route share it.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Delivery {
    /// The name of the shipment or handoff.
    pub shipment: String,
    /// The number of its paper waybill.
    pub waybill: Option<String>,
    /// The site that the goods left.
    pub from: String,
    /// The destination.
    pub to: String,
    /// How far it has got.
    pub state: DeliveryState,
    /// The entries that sent the goods, in their order.
    pub dispatches: Vec<DeliveryEntry>,
    /// The entries that received or returned goods, or closed the shipment, in their order.
    pub receipts: Vec<DeliveryEntry>,
    /// By item and lot.
    pub lines: Vec<DeliveryLine>,
    /// False if it lacks the entries of the other site, because this device has pruned its history and no hub answered.
    pub has_both_ends: bool,
}

/// How far a [`Delivery`] has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum DeliveryState {
    /// Goods are in transit.
    Open,
    /// Goods are received that no dispatch in this view has.
    Early,
    /// All goods are received, returned or lost.
    Closed,
}

/// An entry of a [`Delivery`] that is not reversed.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct DeliveryEntry {
    /// Its id, time and writer.
    #[serde(flatten)]
    pub origin: LineOrigin,
    /// The person at the device.
    pub operator: Option<String>,
    /// `confirmed` or `tentative`.
    pub status: String,
    /// What it has recorded.
    pub kind: DeliveryEntryKind,
}

/// What a [`DeliveryEntry`] has recorded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum DeliveryEntryKind {
    /// Nothing has arrived.
    Closure,
    /// Goods have arrived at the destination.
    Receipt,
    /// Goods have come back to the source.
    Return,
    /// Goods have left the source.
    Dispatch,
}

/// One lot of one item in a [`Delivery`], after all amendments.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DeliveryLine {
    /// The item.
    pub item: String,
    /// The lot, which may be empty.
    pub lot: String,
    /// What the dispatches have. It is null without any.
    pub sent: Option<i64>,
    /// What has arrived at the destination.
    pub received: i64,
    /// What has come back to the source.
    pub returned: i64,
    /// What receipts have booked as lost.
    pub lost: i64,
    /// What is still expected.
    pub in_transit: i64,
}

/// The sums of the postings of one delivery.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct DeliveryTotals {
    /// The position of the last posting at the searched site.
    pub last_position: Option<u64>,
    /// By item and lot.
    lines: BTreeMap<String, BTreeMap<String, LineTotals>>,
    /// By id.
    entries: BTreeMap<String, PostedEntry>,
    waybill: Option<String>,
    /// The source and the destination, if an entry has been read.
    route: Option<[String; 2]>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct LineTotals {
    sent: i64,
    /// At the other site, and at the searched one.
    inflows: [i64; 2],
    lost: i64,
}

impl LineTotals {
    fn add_totals(&mut self, other: Self) {
        self.sent = self.sent.saturating_add(other.sent);
        self.inflows = [0, 1].map(|index| self.inflows[index].saturating_add(other.inflows[index]));
        self.lost = self.lost.saturating_add(other.lost);
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct PostedEntry {
    position: u64,
    is_dispatch: bool,
    is_at_site: bool,
    /// `None` if it is reversed.
    entry: Option<DeliveryEntry>,
}

impl DeliveryTotals {
    /// Adds a `posting` of `item`, whose card has `line`. `is_at_site` is false at the other end.
    pub fn add_posting(
        &mut self,
        is_at_site: bool,
        item: &str,
        posting: &Posting<'_>,
        line: CardLine,
    ) {
        let is_dispatch = matches!(
            posting.type_tag,
            tag::SHIPMENT_DISPATCH | tag::HANDOFF_OFFER
        );
        let mut totals = LineTotals {
            lost: posting.loss,
            ..LineTotals::default()
        };
        match is_dispatch {
            true => totals.sent = -posting.nominal_delta,
            false => totals.inflows[usize::from(is_at_site)] = posting.nominal_delta,
        }
        let lots = self.lines.entry(item.to_owned()).or_default();
        lots.entry(convert_text(posting.lot))
            .or_default()
            .add_totals(totals);
        self.last_position = self.last_position.max(is_at_site.then_some(line.position));
        if posting.type_tag != LOSS_TAG && line.amends.is_none() {
            let id = line
                .reverses
                .clone()
                .unwrap_or_else(|| line.origin.id.clone());
            let entry = line.reverses.is_none().then_some(DeliveryEntry {
                origin: line.origin,
                operator: line.operator,
                status: line.status,
                kind: match posting.nominal_delta {
                    _ if is_dispatch => DeliveryEntryKind::Dispatch,
                    0 => DeliveryEntryKind::Closure,
                    _ => DeliveryEntryKind::Receipt,
                },
            });
            self.add_entry(
                id,
                PostedEntry {
                    position: line.position,
                    is_dispatch,
                    is_at_site,
                    entry,
                },
            );
        }
    }

    fn add_entry(&mut self, id: String, entry: PostedEntry) {
        // One line with goods makes an entry a receipt.
        let get_rank = |posted: &PostedEntry| {
            (
                posted.position,
                posted.entry.as_ref().map(|entry| entry.kind),
            )
        };
        if (self.entries.get(&id)).is_none_or(|other| get_rank(other) < get_rank(&entry)) {
            self.entries.insert(id, entry);
        }
    }

    /// Adds the sums of later postings.
    pub fn add_totals(&mut self, other: Self) {
        self.last_position = self.last_position.max(other.last_position);
        for (item, lots) in other.lines {
            for (lot, totals) in lots {
                (self
                    .lines
                    .entry(item.clone())
                    .or_default()
                    .entry(lot)
                    .or_default())
                .add_totals(totals);
            }
        }
        for (id, entry) in other.entries {
            self.add_entry(id, entry);
        }
    }

    fn is_sent_from_site(&self) -> bool {
        (self.entries.values()).any(|posted| posted.is_dispatch && posted.is_at_site)
    }

    /// Returns the items, if the searched site has sent them.
    pub fn list_sent_items(&self) -> Option<Vec<&str>> {
        (self.is_sent_from_site()).then(|| self.lines.keys().map(String::as_str).collect())
    }

    /// Reads the route and the paper number of the shipment `name` from its last dispatch, or else its last receipt.
    pub fn load_waybill(&mut self, name: &str, reader: &ViewReader) -> Result<(), ViewError> {
        let last_entry = (self.entries.iter()).max_by_key(|(_, posted)| {
            (posted.entry.is_some(), posted.is_dispatch, posted.position)
        });
        let Some(id) = last_entry
            .filter(|_| self.waybill.is_none())
            .and_then(|(id, _)| id.parse().ok())
        else {
            return Ok(());
        };
        let bytes = match reader.read_operation(id) {
            Err(ViewError::Pruned(_)) => None,
            entry => entry?.map(|entry| entry.bytes),
        };
        for operation in decode_operations(&bytes.unwrap_or_default()).unwrap_or_default() {
            if let Action::Move(movement) = &operation.action
                && let Some(shipment) = movement
                    .shipment()
                    .filter(|shipment| shipment.name == name.as_bytes())
            {
                self.route = Some([shipment.from, shipment.to].map(convert_text));
                self.waybill = operation.find_label().map(convert_text);
            }
        }
        Ok(())
    }

    /// Returns `None` if all its entries are reversed.
    pub fn into_delivery(
        self,
        site: &str,
        (shipment, other_site): (String, String),
        has_both_ends: bool,
        reader: &ViewReader,
    ) -> Result<Option<Delivery>, ViewError> {
        let is_source =
            self.is_sent_from_site() || (self.route.as_ref()).is_some_and(|[from, _]| from == site);
        let [from, to] = match is_source {
            true => [site.to_owned(), other_site],
            // The posting of a diverted delivery names its destination.
            false => (self.route.filter(|[_, to]| *to == other_site))
                .unwrap_or([other_site, site.to_owned()]),
        };
        let [open, early] = [query::get_shipments, query::get_early_receipts].map(|read_routes| {
            let routes = read_routes(reader, &shipment)?;
            Ok::<_, ViewError>(
                routes
                    .into_iter()
                    .find(|route| (&route.from, &route.to) == (&from, &to)),
            )
        });
        let (open, early) = (open?, early?);
        let mut entries = Vec::from_iter(self.entries.into_values());
        entries.sort_by_key(|posted| posted.position);
        for posted in entries
            .iter_mut()
            .filter(|posted| posted.is_at_site == is_source)
        {
            if let Some(entry) = posted
                .entry
                .as_mut()
                .filter(|entry| entry.kind == DeliveryEntryKind::Receipt)
            {
                entry.kind = DeliveryEntryKind::Return;
            }
        }
        let [dispatches, receipts] = [true, false].map(|is_dispatch| {
            let entries = entries
                .iter()
                .filter(|posted| posted.is_dispatch == is_dispatch);
            Vec::from_iter(entries.filter_map(|posted| posted.entry.clone()))
        });
        let mut lines = BTreeMap::new();
        for (item, lots) in self.lines {
            for (lot, totals) in lots {
                let line = DeliveryLine {
                    sent: Some(totals.sent).filter(|_| !dispatches.is_empty()),
                    received: totals.inflows[usize::from(!is_source)],
                    returned: totals.inflows[usize::from(is_source)],
                    lost: totals.lost,
                    ..DeliveryLine::default()
                };
                lines.insert((item.clone(), lot), line);
            }
        }
        for line in open.iter().flat_map(|open| &open.lines) {
            let key = (line.item.clone(), line.lot.clone());
            lines.entry(key).or_default().in_transit = line.quantity as i64;
        }
        let delivery = Delivery {
            state: match (&open, early) {
                (Some(_), _) => DeliveryState::Open,
                (None, Some(_)) => DeliveryState::Early,
                (None, None) => DeliveryState::Closed,
            },
            waybill: self.waybill.or(open.and_then(|open| open.waybill)),
            lines: Vec::from_iter(lines.into_iter().map(|((item, lot), line)| DeliveryLine {
                item,
                lot,
                ..line
            })),
            shipment,
            from,
            to,
            dispatches,
            receipts,
            has_both_ends,
        };
        Ok((delivery.dispatches.len() + delivery.receipts.len() > 0).then_some(delivery))
    }
}
