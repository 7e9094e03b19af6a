//! Lists of the goods in transit.

use kumo_view::{Rows, ViewError};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{
    HandoffItem, InstanceItem, NameFilter, Page, PageRequest, QueryError, convert_page,
    convert_text, frozen, has_earlier_rules, list_rows,
};
use crate::operation::Shipment;
use crate::rows::{
    GoodsDigest, PolicyCounts, ReceiptRow, Table, TransitLine, TransitRow, decode_key,
    decode_record,
};

/// The goods that are dispatched under one name on one route, and not yet received.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ShipmentItem {
    /// The name of the shipment or handoff.
    pub shipment: String,
    /// The site that the goods left.
    pub from: String,
    /// The destination.
    pub to: String,
    /// By item and lot.
    pub lines: Vec<ShipmentLine>,
    /// The label in the dispatch, such as the number of a paper waybill.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub waybill: Option<String>,
    /// The UTC day on which the goods left. It is unknown for a dispatch that was merged before rules version 7.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub dispatched_on: Option<String>,
}

/// One lot of one item in a shipment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ShipmentLine {
    /// The item.
    pub item: String,
    /// The lot, which may be empty.
    pub lot: String,
    /// The quantity that is still in transit.
    pub quantity: u64,
}

impl ShipmentItem {
    /// Whether `rows`, which have no open line of it, have its amended dispatch, or a receipt of this name and
    /// destination that expected exactly these lines.
    pub fn has_whole_receipt(&self, rows: &dyn Rows) -> Result<bool, ViewError> {
        let value = rows.get(&Table::Transit.encode_key(&[self.shipment.as_bytes()]))?;
        if value.is_some_and(|value| {
            TransitRow::decode(&value).is_ok_and(|row| row.has_amended_dispatch)
        }) {
            return Ok(true);
        }
        let key = ReceiptRow::encode_key(self.shipment.as_bytes(), self.to.as_bytes());
        let row = rows
            .get(&key)?
            .as_deref()
            .map(ReceiptRow::decode)
            .transpose()?;
        let lines = (self.lines.iter())
            .map(|line| (line.item.as_bytes(), line.lot.as_bytes(), line.quantity));
        Ok(row.is_some_and(|row| row.digests.contains(GoodsDigest::from_lines(lines))))
    }

    /// Whether `rows` have a receipt of one of these lines, and an amendment that has reduced its dispatch.
    pub fn has_reduced_receipt(&self, rows: &dyn Rows) -> Result<bool, ViewError> {
        let value = rows.get(&Table::Transit.encode_key(&[self.shipment.as_bytes()]))?;
        let value = value.filter(|_| !has_earlier_rules(rows));
        let row = value.as_deref().map(TransitRow::decode).transpose()?;
        let records = row.unwrap_or_default().records;
        Ok(self.lines.iter().any(|line| {
            let [from, to, item, lot] =
                [&self.from, &self.to, &line.item, &line.lot].map(String::as_bytes);
            let line_hash = TransitLine {
                from,
                to,
                item,
                lot,
                quantity: 0,
            }
            .hash_names();
            (records.iter()).any(|record| {
                (record.line_hash, record.original_quantity) == (line_hash, line.quantity)
                    && record.reduction > 0
                    && record.receipt.is_some()
            })
        }))
    }

    /// Returns the `instance` with which a `shipment.receive` of these lines passes the precheck, if the catalogue in
    /// `rows` lacks one of their names. The dispatch has passed that check with a newer catalogue.
    pub fn find_waybill_instance(&self, rows: &dyn Rows) -> Result<Option<u64>, ViewError> {
        let value = rows
            .get(PolicyCounts::KEY)?
            .filter(|_| !has_earlier_rules(rows));
        let counts: Option<PolicyCounts> = value.as_deref().map(decode_record).transpose()?;
        let counts = counts.unwrap_or_default();
        let sites =
            [&self.from, &self.to].map(|site| (Table::Site, counts.catalogue_site_count, site));
        let items =
            (self.lines.iter()).map(|line| (Table::Item, counts.catalogue_item_count, &line.item));
        for (table, catalogue_count, name) in sites.into_iter().chain(items) {
            if catalogue_count > 0 && rows.get(&table.encode_key(&[name.as_bytes()]))?.is_none() {
                let [name, from, to] = [&self.shipment, &self.from, &self.to].map(String::as_bytes);
                return Ok(Some(Shipment { name, from, to }.compute_waybill_instance()));
            }
        }
        Ok(None)
    }
}

impl From<HandoffItem> for ShipmentItem {
    fn from(
        HandoffItem {
            handoff,
            from,
            to,
            item,
            lot,
            quantity,
            ..
        }: HandoffItem,
    ) -> Self {
        Self {
            shipment: handoff,
            from,
            to,
            lines: vec![ShipmentLine {
                item,
                lot,
                quantity,
            }],
            waybill: None,
            dispatched_on: None,
        }
    }
}

impl InstanceItem for HandoffItem {
    fn load_instance(&mut self, rows: &dyn Rows) -> Result<(), ViewError> {
        if has_earlier_rules(rows) {
            return frozen::InstanceItem::load_instance(self, rows);
        }
        if let Some(value) = rows.get(&Table::Transit.encode_key(&[self.handoff.as_bytes()]))? {
            let [from, to, item, lot] =
                [&self.from, &self.to, &self.item, &self.lot].map(String::as_bytes);
            let line = TransitLine {
                from,
                to,
                item,
                lot,
                quantity: self.quantity as i64,
            };
            self.instance = Some(TransitRow::decode(&value)?.compute_instance(&line));
        }
        Ok(())
    }
}

/// Lists by name the open shipments and handoffs from or to `site`. It scans all of them.
pub fn list_shipments(
    rows: &dyn Rows,
    site: Option<&str>,
    request: PageRequest<'_>,
) -> Result<Page<ShipmentItem>, QueryError> {
    if has_earlier_rules(rows) {
        return frozen::filter_handoffs(rows, site, None, request).map(convert_page);
    }
    let site = NameFilter::new(site);
    list_rows(rows, &[Table::Transit as u8], request, |key, value| {
        decode_shipments(key, value, |line| {
            line.quantity > 0 && site.matches_any([line.from, line.to])
        })
    })
}

/// Returns the open shipments named `name`: one for each route. Earlier rules have none.
pub fn get_shipments(rows: &dyn Rows, name: &str) -> Result<Vec<ShipmentItem>, ViewError> {
    read_shipments(rows, name, |line| line.quantity > 0)
}

/// Returns what has been received under `name` before its dispatch, for each route.
pub fn get_early_receipts(rows: &dyn Rows, name: &str) -> Result<Vec<ShipmentItem>, ViewError> {
    read_shipments(rows, name, |line| line.quantity < 0)
}

fn read_shipments(
    rows: &dyn Rows,
    name: &str,
    is_selected: fn(&TransitLine<'_>) -> bool,
) -> Result<Vec<ShipmentItem>, ViewError> {
    let key = Table::Transit.encode_key(&[name.as_bytes()]);
    let value = rows.get(&key)?.filter(|_| !has_earlier_rules(rows));
    value.map_or(Ok(Vec::new()), |value| {
        decode_shipments(&key, &value, is_selected)
    })
}

fn decode_shipments(
    key: &[u8],
    value: &[u8],
    is_selected: impl Fn(&TransitLine<'_>) -> bool,
) -> Result<Vec<ShipmentItem>, ViewError> {
    let (
        [name],
        TransitRow {
            mut lines,
            waybill,
            dispatched_on,
            ..
        },
    ) = (decode_key(key)?, TransitRow::decode(value)?);
    lines.retain(is_selected);
    let build_line = |line: &TransitLine<'_>| ShipmentLine {
        item: convert_text(line.item),
        lot: convert_text(line.lot),
        quantity: line.quantity.unsigned_abs(),
    };
    let routes = lines.chunk_by(|first, second| (first.from, first.to) == (second.from, second.to));
    Ok(Vec::from_iter(routes.map(|lines| ShipmentItem {
        shipment: name.clone(),
        from: convert_text(lines[0].from),
        to: convert_text(lines[0].to),
        lines: lines.iter().map(build_line).collect(),
        waybill: waybill.map(convert_text),
        dispatched_on: dispatched_on.and_then(kumo_schema::format_date),
    })))
}

/// Lists open handoffs by name. Each line of a shipment is one.
pub fn list_handoffs(
    rows: &dyn Rows,
    request: PageRequest<'_>,
) -> Result<Page<HandoffItem>, QueryError> {
    filter_handoffs(rows, None, None, request)
}

/// Lists the open handoffs of `item` from or to `site`. It scans every handoff.
pub fn filter_handoffs(
    rows: &dyn Rows,
    site: Option<&str>,
    item: Option<&str>,
    request: PageRequest<'_>,
) -> Result<Page<HandoffItem>, QueryError> {
    if has_earlier_rules(rows) {
        return frozen::filter_handoffs(rows, site, item, request);
    }
    let [site, item] = [site, item].map(NameFilter::new);
    list_lines(rows, request, |line| {
        line.quantity > 0 && site.matches_any([line.from, line.to]) && item.matches_any([line.item])
    })
}

/// Lists the goods that are received and whose dispatch has not arrived, by name, sites, item and lot.
pub fn list_early_receipts(
    rows: &dyn Rows,
    request: PageRequest<'_>,
) -> Result<Page<HandoffItem>, QueryError> {
    if has_earlier_rules(rows) {
        return frozen::list_early_receipts(rows, request);
    }
    list_lines(rows, request, |line| line.quantity < 0)
}

fn list_lines(
    rows: &dyn Rows,
    request: PageRequest<'_>,
    is_selected: impl Fn(&TransitLine<'_>) -> bool,
) -> Result<Page<HandoffItem>, QueryError> {
    list_rows(rows, &[Table::Transit as u8], request, |key, value| {
        let build_item = |line: TransitLine<'_>| {
            let ([handoff], [from, to, item, lot]) =
                (decode_key(key)?, line.names().map(convert_text));
            Ok(HandoffItem {
                handoff,
                from,
                to,
                item,
                lot,
                quantity: line.quantity.unsigned_abs(),
                instance: None,
            })
        };
        TransitRow::decode(value)?
            .lines
            .into_iter()
            .filter(&is_selected)
            .map(build_item)
            .collect::<Result<Vec<_>, _>>()
    })
}
