//! Drafts the `entry.amend` that replaces a mistyped quantity, with that of the receipt which expected it.

mod acknowledgments;
mod parts;

use std::collections::BTreeSet;
use std::ops::Range;

use anyhow::{Context, Result, bail, ensure};
use kumo_ledger::audit::{CardLine, PrunedTargets, Successor};
use kumo_ledger::operation::{Line, MovementKind, Target};
use kumo_ledger::query::{self, ShipmentItem};
use kumo_ledger::rows::{DecisionRow, decode_record};
use kumo_log::EntryId;
use kumo_view::{Conflict, OrderedHistory, Rows, ViewReader};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use utoipa::ToSchema;

use crate::names::normalize_name;

const DISPATCH_TYPES: [&str; 2] = ["shipment.dispatch", "handoff.offer"];
const RECEIPT_TYPES: [&str; 3] = ["shipment.receive", "handoff.accept", "handoff.cancel"];

/// The quantity to replace.
#[derive(Clone, Debug, clap::Args, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AmendmentRequest {
    /// The entry, as LOG:INDEX.
    pub id: String,
    /// The right quantity, which may be 0. An adjustment keeps its sign.
    #[arg(long)]
    pub quantity: u64,
    /// The item, needed if the entry has several lines.
    #[arg(long)]
    pub item: Option<String>,
    /// The lot, needed if the entry has several of the item.
    #[arg(long)]
    pub lot: Option<String>,
    /// The site, needed if the entry has that lot at several.
    #[arg(long)]
    pub site: Option<String>,
    /// The entry is a receipt whose missing goods will follow, so they return to transit instead of being lost.
    #[arg(long)]
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub partial: bool,
}

/// The operation that amends an entry.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct AmendmentDraft {
    /// A `batch`. It sets figures, so a repetition changes nothing.
    #[schema(value_type = Object)]
    pub operation: Value,
}

/// One line of an entry, with the figures that its earlier amendments have left.
pub struct Amendment {
    id: EntryId,
    site: Option<String>,
    item: String,
    lot: String,
    quantity: i64,
    expected: i64,
    is_open_conflict: bool,
    /// A site of the line, if the entry is outdated, so that the view may have forgotten its amendments.
    outdated_site: Option<String>,
    transit: Option<Transit>,
    /// The destination of its shipment, if the line has been received there.
    loss_site: Option<String>,
    /// If the line is a partial delivery, the most that it can expect.
    max_expected: Option<i64>,
    /// The name of a partial delivery's shipment, if a later trip may have reused it.
    reusable_name: Option<String>,
}

/// What remains in transit of a dispatched line.
struct Transit {
    shipment: String,
    destination: String,
    /// It is negative if the receipts expected more than is dispatched.
    quantity: i64,
    source: String,
    /// The positions between the dispatch and the next one of its name, if there is one.
    trip_positions: Option<Range<u64>>,
    /// The positions at which the source has received goods of the line under that name.
    return_positions: Vec<u64>,
}

impl Transit {
    /// Returns the lines of the trip in `card` that have `lot` and one of `types`, and are not reversed.
    fn list_lines<'a>(&self, card: &'a [CardLine], lot: &str, types: &[&str]) -> Vec<&'a CardLine> {
        let is_selected = |line: &&CardLine| {
            types.contains(&&*line.operation_type)
                && line.shipment.as_ref() == Some(&self.shipment)
                && line.lot == lot
                && (self.trip_positions.as_ref())
                    .is_none_or(|positions| positions.contains(&line.position))
        };
        let reversed_ids =
            BTreeSet::from_iter(card.iter().filter_map(|line| line.reverses.as_ref()));
        (card.iter().filter(is_selected))
            .filter(|line| !reversed_ids.contains(&line.origin.id))
            .collect()
    }
}

fn convert_name(name: &[u8]) -> String {
    String::from_utf8_lossy(name).into_owned()
}

/// An expired row reads as missing.
fn read_decision_row(reader: &ViewReader, id: EntryId) -> Result<Option<DecisionRow>> {
    let writer = reader.describe_writer(Default::default(), reader.chain().checkpoint_count());
    let value = reader.get(&DecisionRow::encode_key(id))?;
    let row: Option<DecisionRow> = value.as_deref().map(decode_record).transpose()?;
    Ok(row.filter(|row| !row.is_expired(writer.periods.current())))
}

impl Amendment {
    /// Finds the only line that `request` selects. `pruned_targets` has its entry if the node has pruned that.
    pub fn load(
        reader: &ViewReader,
        request: &AmendmentRequest,
        pruned_targets: &PrunedTargets,
    ) -> Result<Self> {
        let id: EntryId = request.id.parse()?;
        let bytes = match pruned_targets.get(&id) {
            Some(entry) => entry.bytes.clone(),
            None => {
                (reader.read_operation(id)?)
                    .with_context(|| format!("entry {id} is no operation in this node's view"))?
                    .bytes
            }
        };
        let mut target = Target::from_entry(&bytes);
        let writer = reader.describe_writer(Default::default(), reader.chain().checkpoint_count());
        if let Some(row) = read_decision_row(reader, id)? {
            target.apply_amendments(&row.amended_lines);
        }
        let matches_name = |requested: &Option<String>, name: &[u8]| {
            requested.as_ref().is_none_or(|requested| {
                normalize_name(requested) == normalize_name(&convert_name(name))
            })
        };
        let is_selected = |line: &Line<'_>| {
            matches_name(&request.item, line.item) && matches_name(&request.lot, line.lot)
        };
        let site = request.site.as_deref().map(str::as_bytes);
        let movement = match &target.select_lines(site, is_selected)[..] {
            [line] => line.movement.clone(),
            [] if target.select_lines(None, |_| true).is_empty() => bail!(
                "entry {id} records no movement; repeat a count, and amend the original entry instead of an amendment"
            ),
            lines => bail!(
                "entry {id} has {} such movements; expected one, so give its item, lot and site",
                lines.len()
            ),
        };
        let line = movement.lines[0];
        let is_outdated = writer.periods.is_period_outdated(target.writer_period);
        let mut amendment = Self {
            id,
            site: request.site.clone(),
            item: convert_name(line.item),
            lot: convert_name(line.lot),
            quantity: line.quantity as i64,
            expected: line.expected as i64,
            is_open_conflict: reader.get(&Conflict::encode_key(id))?.is_some(),
            outdated_site: (movement.source.or(movement.destination))
                .filter(|_| is_outdated)
                .map(convert_name),
            transit: None,
            max_expected: None,
            reusable_name: None,
            loss_site: match movement.kind {
                MovementKind::Receipt(shipment) if movement.destination == Some(shipment.to) => {
                    Some(convert_name(shipment.to))
                }
                _ => None,
            },
        };
        if let (MovementKind::Dispatch(shipment), false) =
            (movement.kind, amendment.is_open_conflict)
        {
            let name = convert_name(shipment.name);
            amendment.transit = Some(Transit {
                quantity: amendment.sum_lines(query::get_shipments(reader, &name)?)
                    - amendment.sum_lines(query::get_early_receipts(reader, &name)?),
                shipment: name,
                destination: convert_name(shipment.to),
                source: convert_name(shipment.from),
                trip_positions: None,
                return_positions: Vec::new(),
            });
        }
        amendment.set_max_expected(reader, &movement, request)?;
        Ok(amendment)
    }

    fn sum_lines(&self, shipments: Vec<ShipmentItem>) -> i64 {
        (shipments.into_iter().flat_map(|shipment| shipment.lines))
            .filter(|line| line.item == self.item && line.lot == self.lot)
            .map(|line| line.quantity as i64)
            .sum()
    }

    /// Returns the line's transit if a receipt must expect another quantity, once the line has `quantity`.
    fn find_received_transit(&self, quantity: u64) -> Option<&Transit> {
        let change = (quantity as i64).saturating_sub(self.quantity);
        self.transit.as_ref().filter(|transit| {
            let is_received = transit.quantity != self.quantity;
            is_received && (transit.quantity <= 0 || transit.quantity.saturating_add(change) < 0)
        })
    }

    /// Returns the site and item of the card for [`Self::check_own_card`], if the entry is outdated.
    pub fn find_own_card(&self) -> Option<[String; 2]> {
        Some([self.outdated_site.clone()?, self.item.clone()])
    }

    /// Fails if `card` has an amendment of the line that the view has forgotten.
    pub fn check_own_card(&self, card: &[CardLine]) -> Result<()> {
        let id = self.id.to_string();
        let lines = card.iter().filter(|line| {
            let is_original = line.origin.id == id && line.operation_type != "stock.shortfall";
            line.lot == self.lot && (is_original || line.amends.as_ref() == Some(&id))
        });
        let quantity = (lines.map(|line| line.change).reduce(i64::saturating_add))
            .map_or(self.quantity, i64::saturating_abs);
        ensure!(
            quantity == self.quantity,
            "entry {id} was amended to {quantity} too long ago to be amended again; adjust the stock instead"
        );
        Ok(())
    }

    /// Returns the site and item of the card for [`Self::select_trip`], if the entry is a dispatch whose name can be
    /// reused, or whose amendment to `quantity` includes a receipt.
    pub fn find_dispatch_card(&self, quantity: u64) -> Option<[String; 2]> {
        let transit = (self.transit.as_ref())
            .filter(|transit| !kumo_ledger::names::names_one_trip(transit.shipment.as_bytes()))
            .or_else(|| self.find_received_transit(quantity))?;
        Some([transit.source.clone(), self.item.clone()])
    }

    /// Finds the returns and the later trips of the dispatch's name that `card` has. A name is reused only once nothing
    /// is in transit.
    pub fn select_trip(&mut self, card: &[CardLine]) {
        let (id, Some(transit)) = (self.id.to_string(), &mut self.transit) else {
            return;
        };
        let mut dispatches = transit
            .list_lines(card, &self.lot, &DISPATCH_TYPES)
            .into_iter();
        if let Some(own) = dispatches.find(|line| line.origin.id == id)
            && let Some(next) = dispatches.find(|line| line.origin.id != id)
        {
            (transit.quantity, transit.trip_positions) = (0, Some(own.position..next.position));
        }
        transit.return_positions = (transit.list_lines(card, &self.lot, &RECEIPT_TYPES).iter())
            .filter(|line| line.other_site.as_ref() == Some(&transit.destination))
            .map(|line| line.position)
            .collect();
    }

    /// Returns the site and item of the card that has the receipt, if the amendment to `quantity` includes one.
    pub fn find_receipt_card(&self, quantity: u64) -> Option<[String; 2]> {
        let transit = self.find_received_transit(quantity)?;
        Some([transit.destination.clone(), self.item.clone()])
    }

    /// Gives the line `quantity`. A receipt that expected the mistyped goods is amended too, which repairs its loss.
    /// `receipt_card` has the lines of [that card](Self::find_receipt_card), and `pruned_targets` [that receipt](Self::find_receipt_id).
    pub fn build_draft(
        self,
        reader: &ViewReader,
        quantity: u64,
        receipt_card: &[CardLine],
        pruned_targets: &PrunedTargets,
        loss_changes: &[Successor],
    ) -> Result<AmendmentDraft> {
        ensure!(
            quantity <= kumo_ledger::MAX_QUANTITY,
            "quantity is {quantity}; the limit is {}",
            kumo_ledger::MAX_QUANTITY
        );
        let change = quantity as i64 - self.quantity;
        let expected = self
            .max_expected
            .map_or(self.expected, |maximum| maximum.min(quantity as i64));
        let mut operation = self.build_operation("quantity", quantity as i64);
        if expected != self.expected {
            operation["expected"] = json!(expected);
        }
        let mut operations =
            Vec::from_iter((change != 0 || expected != self.expected).then_some(operation));
        if let Some(transit) = self.find_received_transit(quantity)
            && transit.quantity + change != 0
        {
            let receipt = self.load_receipt(reader, transit, receipt_card, pruned_targets)?;
            let expected = receipt.expected + transit.quantity + change;
            ensure!(
                expected >= 0,
                "the goods were received in several entries; reverse {} first",
                receipt.id
            );
            // In this order, the transit does not become negative in between.
            let index = if change > 0 { operations.len() } else { 0 };
            operations.insert(index, receipt.build_operation("expected", expected));
            operations.splice(
                ..0,
                receipt.reduce_acknowledgments(
                    reader,
                    receipt.expected - expected,
                    loss_changes,
                )?,
            );
        }
        ensure!(
            !operations.is_empty(),
            "the entry already has the quantity {quantity}"
        );
        operations.splice(
            ..0,
            self.reduce_acknowledgments(reader, change, loss_changes)?,
        );
        if self.is_open_conflict {
            operations.push(json!({"type": "conflict.correct", "id": self.id.to_string()}));
        }
        Ok(AmendmentDraft {
            operation: json!({"type": "batch", "operations": operations}),
        })
    }

    /// Returns the last receipt of the dispatched line in `card` that is not reversed, unless a return has followed it.
    pub fn find_receipt_id(&self, card: &[CardLine]) -> Option<EntryId> {
        let transit = self.transit.as_ref()?;
        let receipt = transit.list_lines(card, &self.lot, &RECEIPT_TYPES).pop()?;
        // After a dispatch of the destination, the source receives a trip in the other direction.
        let end = (transit.list_lines(card, &self.lot, &DISPATCH_TYPES).iter())
            .map(|line| line.position)
            .find(|&position| position > receipt.position)
            .unwrap_or(u64::MAX);
        let is_returned = (transit.return_positions.iter())
            .any(|position| (receipt.position..end).contains(position));
        receipt.origin.id.parse().ok().filter(|_| !is_returned)
    }

    fn load_receipt(
        &self,
        reader: &ViewReader,
        transit: &Transit,
        card: &[CardLine],
        pruned_targets: &PrunedTargets,
    ) -> Result<Self> {
        let id = self.find_receipt_id(card).context(
            "the goods have been returned or were received elsewhere; reverse that entry first",
        )?;
        let request = AmendmentRequest {
            id: id.to_string(),
            quantity: 0,
            item: Some(self.item.clone()),
            lot: Some(self.lot.clone()),
            site: Some(transit.destination.clone()),
            partial: false,
        };
        Self::load(reader, &request, pruned_targets)
    }

    fn build_operation(&self, field: &str, figure: i64) -> Value {
        let mut operation = json!({"type": "entry.amend", "id": self.id.to_string(), "item": self.item, "lot": self.lot, field: figure});
        if let Some(site) = &self.site {
            operation["site"] = json!(site);
        }
        operation
    }
}
