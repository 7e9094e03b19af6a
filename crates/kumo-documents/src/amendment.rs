//! Replaces a mistyped quantity: one batch reverses the entry, and repeats its movements at their own time.

use anyhow::{Context, Result, bail, ensure};
use kumo_ledger::audit::CardLine;
use kumo_ledger::query::{self, ShipmentItem};
use kumo_log::{EntryId, Payload};
use kumo_view::ViewReader;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use utoipa::ToSchema;

use crate::names::normalize_name;

const OUTFLOW_TYPES: [&str; 5] = [
    "stock.issue",
    "stock.move",
    "stock.adjust",
    "shipment.dispatch",
    "handoff.offer",
];
const RECEIPT_TYPES: [&str; 3] = ["shipment.receive", "handoff.accept", "handoff.cancel"];

/// The quantity to replace.
#[derive(Clone, Debug, clap::Args, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AmendmentRequest {
    /// The entry, as LOG:INDEX.
    pub id: String,
    /// The right quantity. An adjustment keeps its sign, and 0 removes the line.
    #[arg(long)]
    pub quantity: u64,
    /// The item, needed if the entry has several lines.
    #[arg(long)]
    pub item: Option<String>,
    /// The lot, needed if the entry has several of the item.
    #[arg(long)]
    pub lot: Option<String>,
}

/// The operation that amends an entry.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct AmendmentDraft {
    /// A `batch`. It applies once, since an entry can be reversed only once.
    #[schema(value_type = Object)]
    pub operation: Value,
}

/// An entry's movements as a client would write them, and the position of the line to change.
pub struct Amendment {
    id: String,
    movements: Vec<Value>,
    movement_index: usize,
    /// The JSON pointer of the line in its movement.
    line_pointer: String,
}

fn get_text<'a>(object: &'a Value, field: &str) -> &'a str {
    object[field].as_str().unwrap_or_default()
}

impl Amendment {
    /// Finds the only line that `request` selects.
    pub fn load(reader: &ViewReader, request: &AmendmentRequest) -> Result<Self> {
        let (id, mut positions) = (request.id.clone(), Vec::new());
        let movements = read_movements(reader, &id)?;
        for (index, movement) in movements.iter().enumerate() {
            let lines = match movement["lines"].as_array() {
                Some(lines) => Vec::from_iter(
                    lines
                        .iter()
                        .enumerate()
                        .map(|(index, line)| (format!("/lines/{index}"), line)),
                ),
                None => vec![(String::new(), movement)],
            };
            for (pointer, line) in lines {
                let is_selected = |(field, name): (_, &Option<String>)| {
                    name.as_ref().is_none_or(|name| {
                        normalize_name(name) == normalize_name(get_text(line, field))
                    })
                };
                positions.extend(
                    [("item", &request.item), ("lot", &request.lot)]
                        .into_iter()
                        .all(is_selected)
                        .then_some((index, pointer)),
                );
            }
        }
        let [(movement_index, line_pointer)] =
            <[_; 1]>::try_from(positions).map_err(|positions| {
                anyhow::anyhow!(
                    "entry {id} has {} such movements; expected one, so give its item and lot",
                    positions.len()
                )
            })?;
        Ok(Self {
            id,
            movements,
            movement_index,
            line_pointer,
        })
    }

    fn get_line(&mut self) -> &mut Value {
        self.movements[self.movement_index]
            .pointer_mut(&self.line_pointer)
            .expect("`load` has found the line")
    }

    /// Returns the site and item of the card that has the receipts of the line, if it is dispatched and less than its
    /// quantity is in transit.
    pub fn find_receipt_card(&mut self, reader: &ViewReader) -> Result<Option<[String; 2]>> {
        let is_received = self
            .read_transit_quantity(reader)?
            .is_some_and(|quantity| self.get_line()["quantity"] != quantity);
        let item = get_text(self.get_line(), "item").to_owned();
        Ok(is_received.then(|| {
            [
                get_text(&self.movements[self.movement_index], "to").to_owned(),
                item,
            ]
        }))
    }

    fn get_dispatch_name(&self) -> Option<String> {
        let movement = &self.movements[self.movement_index];
        let name = movement["shipment"]
            .as_str()
            .or(movement["handoff"].as_str());
        name.filter(|_| OUTFLOW_TYPES.contains(&get_text(movement, "type")))
            .map(str::to_owned)
    }

    /// The quantity is negative if the receipts expected more than is dispatched.
    fn read_transit_quantity(&mut self, reader: &ViewReader) -> Result<Option<i64>> {
        let Some(name) = self.get_dispatch_name() else {
            return Ok(None);
        };
        let line = &*self.get_line();
        let sum_lines = |shipments: Vec<ShipmentItem>| {
            let lines = shipments.into_iter().flat_map(|shipment| shipment.lines);
            lines
                .filter(|other| {
                    other.item == get_text(line, "item") && other.lot == get_text(line, "lot")
                })
                .map(|other| other.quantity as i64)
                .sum::<i64>()
        };
        Ok(Some(
            sum_lines(query::get_shipments(reader, &name)?)
                - sum_lines(query::get_early_receipts(reader, &name)?),
        ))
    }

    /// Gives the line `quantity`. A receipt that expected the mistyped goods is amended too, which repairs its loss.
    /// `receipt_card` has the lines of [that card](Self::find_receipt_card).
    pub fn build_draft(
        mut self,
        reader: &ViewReader,
        quantity: u64,
        receipt_card: &[CardLine],
    ) -> Result<AmendmentDraft> {
        ensure!(
            quantity <= kumo_ledger::MAX_QUANTITY,
            "quantity is {quantity}; the limit is {}",
            kumo_ledger::MAX_QUANTITY
        );
        let (name, transit_quantity) = (
            self.get_dispatch_name(),
            self.read_transit_quantity(reader)?,
        );
        let line = self.get_line();
        let field = if line["delta"].is_null() {
            "quantity"
        } else {
            "delta"
        };
        let old_quantity = line[field].as_i64().unwrap_or(0);
        let change = quantity as i64 - old_quantity.abs();
        ensure!(
            change != 0 || transit_quantity.is_some_and(|quantity| quantity < 0),
            "the entry already has the quantity {quantity}"
        );
        line[field] = (if old_quantity < 0 { -1 } else { 1 } * quantity as i64).into();
        let [item, lot] = ["item", "lot"].map(|field| Some(get_text(line, field).to_owned()));
        let mut operations = self.into_operations();
        if let Some(open_quantity) = transit_quantity
            .filter(|&open_quantity| open_quantity == 0 || open_quantity + change < 0)
        {
            let is_receipt = |line: &&CardLine| {
                RECEIPT_TYPES.contains(&&*line.operation_type)
                    && line.shipment == name
                    && Some(&line.lot) == lot.as_ref()
                    && receipt_card
                        .iter()
                        .all(|other| other.reverses.as_ref() != Some(&line.origin.id))
            };
            let card_line = receipt_card.iter().rfind(is_receipt).context(
                "the goods have been returned or were received elsewhere; reverse that entry first",
            )?;
            let mut receipt = Self::load(
                reader,
                &AmendmentRequest {
                    id: card_line.origin.id.clone(),
                    quantity,
                    item,
                    lot,
                },
            )?;
            let expected =
                receipt.get_line()["expected"].as_i64().unwrap_or(0) + open_quantity + change;
            ensure!(
                expected >= 0,
                "the goods were received in several entries; reverse {} first",
                receipt.id
            );
            receipt.get_line()["expected"] = expected.into();
            operations.extend(receipt.into_operations());
        }
        Ok(AmendmentDraft {
            operation: json!({"type": "batch", "operations": operations}),
        })
    }

    fn into_operations(mut self) -> Vec<Value> {
        let has_goods = |line: &Value| {
            ["quantity", "expected", "delta"]
                .iter()
                .any(|field| line[field].as_i64().is_some_and(|number| number != 0))
        };
        self.movements.retain_mut(|movement| {
            match movement.get_mut("lines").and_then(Value::as_array_mut) {
                Some(lines) => {
                    lines.retain(has_goods);
                    !lines.is_empty()
                }
                None => has_goods(movement),
            }
        });
        // New stock precedes the reversal, so that goods which have been issued since cause no shortfall.
        let (inflows, others) = self
            .movements
            .into_iter()
            .partition(|movement| movement["type"] == "stock.receive");
        [
            inflows,
            vec![json!({"type": "entry.reverse", "id": self.id})],
            others,
        ]
        .concat()
    }
}

fn read_movements(reader: &ViewReader, id: &str) -> Result<Vec<Value>> {
    let receipt = reader
        .get_receipt(id.parse::<EntryId>()?)?
        .with_context(|| format!("entry {id} is not in this node's view"))?;
    let item = reader.read_history(receipt.position, 1)?.remove(0);
    let Payload::Operation { bytes, .. } = item.entry().payload else {
        bail!("entry {id} is no operation")
    };
    let entry: Value = serde_json::from_str(kumo_ledger::format_operation(bytes).get())?;
    let time = json!(format!(
        "{:.0}",
        jiff::Timestamp::from_millisecond(item.entry().timestamp_ms)?
    ));
    let mut movements = Vec::new();
    for operation in entry["operations"]
        .as_array()
        .map_or(std::slice::from_ref(&entry), Vec::as_slice)
    {
        for mut movement in convert_movement(operation.clone())
            .with_context(|| format!("entry {id} cannot be amended"))?
        {
            for (field, value) in [
                ("occurred_at", &time),
                ("operator", &entry["operator"]),
                ("note", &entry["note"]),
            ] {
                if movement[field].is_null() && !value.is_null() {
                    movement[field] = value.clone();
                }
            }
            if let Some(fields) = movement.as_object_mut() {
                // A reversal restores no reservation.
                fields.retain(|field, _| {
                    !field.starts_with("observed_")
                        && !["reservation", "instance", "first_expiring"].contains(&&**field)
                });
            }
            movements.push(movement);
        }
    }
    Ok(movements)
}

/// Returns movements with the postings of `operation` that do not depend on the view.
fn convert_movement(mut operation: Value) -> Result<Vec<Value>> {
    let type_name = get_text(&operation, "type").to_owned();
    if OUTFLOW_TYPES.contains(&&*type_name) {
        operation["completed"] = true.into();
    }
    let get_field = |field| {
        operation
            .get(format!("observed_{field}"))
            .or(operation.get(field))
    };
    Ok(match &*type_name {
        "stock.count" => bail!("it has a count; count the lot again"),
        "handoff.accept" | "handoff.cancel" => {
            let [Some(from), Some(to), Some(item), Some(expected)] =
                ["from", "to", "item", "quantity"].map(get_field)
            else {
                bail!("it does not record the route of its handoff")
            };
            let line = json!({"item": item, "lot": get_field("lot").unwrap_or(&json!("")), "expected": expected, "quantity": operation.get("quantity").unwrap_or(expected)});
            let site = if type_name == "handoff.accept" {
                to
            } else {
                from
            };
            let mut receipt = json!({"type": "shipment.receive", "shipment": operation["handoff"], "from": from, "to": to, "site": site, "lines": [line]});
            for field in ["note", "operator", "occurred_at", "before_count", "reason"] {
                operation
                    .get(field)
                    .inspect(|value| receipt[field] = (*value).clone());
            }
            vec![receipt]
        }
        "stock.issue" if operation["first_expiring"] == true => {
            let build_issue = |line: &Value| {
                let mut issue = operation.clone();
                (issue["lot"], issue["quantity"]) =
                    (get_text(line, "lot").into(), line["quantity"].clone());
                issue
            };
            operation["observed_lots"]
                .as_array()
                .context("it does not record its lots")?
                .iter()
                .map(build_issue)
                .collect()
        }
        "stock.receive" | "shipment.receive" | "loss.acknowledge" => vec![operation],
        _ => Vec::from_iter(OUTFLOW_TYPES.contains(&&*type_name).then_some(operation)),
    })
}
