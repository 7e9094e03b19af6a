//! Suggests what a site should order, and which lots its supplier should pick.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::{Context, Result, ensure};
use jiff::Timestamp;
use kumo_ledger::MAX_LIST_LENGTH;
use kumo_ledger::audit::PeriodItem;
use kumo_ledger::query::{self, StockItem};
use kumo_view::Rows;
use maud::html;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use utoipa::ToSchema;

use crate::collect_items;
use crate::forecast::projection::{IssueRate, Projection, SECONDS_PER_DAY};
use crate::report::{compute_remaining_seconds, list_usable_lots};
use crate::waybill::page::{describe_site, render_document};

/// The console's message key and the English text of each column of a pick list.
const PICK_HEADINGS: [(&str, &str); 6] = [
    ("orders:page.number", "No."),
    ("common:item", "Item"),
    ("orders:page.lot", "Lot"),
    ("orders:page.expiry", "Expires"),
    ("orders:pick", "Pick"),
    ("orders:picked", "Picked"),
];

/// What a site should order of one item.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct SuggestedLine {
    /// The item.
    pub item: String,
    /// What the site will issue in the days of cover, at the rate of the measured period.
    pub needed: u64,
    /// Its stock that is not held, and that it will issue at that rate before it expires.
    pub usable: u64,
    /// What is on its way to the site.
    pub in_transit: u64,
    /// What remains of its open orders.
    pub on_order: u64,
    /// What those three leave of `needed`.
    pub suggested: u64,
}

/// Returns a line for each of `totals` with issues. They are those of `site` in the period `elapsed`.
pub fn suggest_order(
    rows: &dyn Rows,
    site: &str,
    totals: Vec<PeriodItem>,
    elapsed: &Range<Timestamp>,
    cover_days: u16,
) -> Result<Vec<SuggestedLine>> {
    let usable_lots = list_usable_lots(rows, site, elapsed.end)?;
    let [mut in_transit, mut on_order] = [(); 2].map(|()| BTreeMap::<String, u64>::new());
    for line in collect_items(|request| query::filter_handoffs(rows, Some(site), None, request))? {
        let sum = in_transit.entry(line.item).or_default();
        *sum = sum.saturating_add(line.quantity * u64::from(line.to == site));
    }
    let orders =
        collect_items(|request| query::list_orders(rows, Some(site), Some(true), request))?;
    for line in orders
        .into_iter()
        .filter(|order| order.site == site)
        .flat_map(|order| order.lines)
    {
        let sum = on_order.entry(line.item).or_default();
        *sum = sum.saturating_add(line.remaining);
    }
    let suggest_line = |totals: PeriodItem| {
        let rate = IssueRate::measure((&totals).into(), elapsed);
        let lots = usable_lots.get(&totals.item).map_or(&[][..], Vec::as_slice);
        let needed = rate.compute_demand(i64::from(cover_days) * SECONDS_PER_DAY);
        let usable = Projection::new(lots, rate).compute_issued_quantity();
        let [in_transit, on_order] =
            [&in_transit, &on_order].map(|sums| sums.get(&totals.item).copied().unwrap_or(0));
        let suggested = [usable, in_transit, on_order]
            .into_iter()
            .fold(needed, u64::saturating_sub);
        SuggestedLine {
            item: totals.item,
            needed,
            usable,
            in_transit,
            on_order,
            suggested,
        }
    };
    Ok(totals
        .into_iter()
        .filter(|totals| totals.issued > 0)
        .map(suggest_line)
        .collect())
}

/// The lots that a supplier should send for what remains of an order.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct PickList {
    /// A `shipment.dispatch` of them. Change each line that is picked differently. It is null if the supplier has none of the goods.
    #[schema(value_type = Option<Object>)]
    pub operation: Option<Value>,
    /// By item, what the supplier's usable stock does not cover.
    pub missing: BTreeMap<String, u64>,
    /// A page for printing.
    pub html: String,
}

/// Picks by earliest expiry what remains of the order `name` of `site`, as the dispatch named `shipment`.
pub fn draft_pick_list(
    rows: &dyn Rows,
    [site, name]: [&str; 2],
    shipment: &str,
    now: Timestamp,
) -> Result<PickList> {
    let order = query::get_order(rows, site, name)?;
    let (from, order) = (order.and_then(|order| Some((order.from.clone()?, order))))
        .with_context(|| format!("this node knows no order {name:?} of the site {site:?}"))?;
    ensure!(
        order.state.is_open(),
        "nothing remains of the order {name:?}"
    );
    let (mut picks, mut missing) = (Vec::<(StockItem, u64)>::new(), BTreeMap::new());
    let policies = query::StockPolicies::new(rows)?;
    for line in order.lines.iter().filter(|line| line.remaining > 0) {
        let mut lots = collect_items(|request| {
            query::list_stock(rows, Some(&from), Some(&line.item), request)
        })?;
        policies.add_all_fields(&mut lots)?;
        lots.retain(|row| !row.held && compute_remaining_seconds(row, now) > 0);
        lots.sort_by_key(|row| compute_remaining_seconds(row, now));
        // The reservations of a protected item are mostly shares, which a dispatch draws on.
        let is_protected = query::get_item(rows, &line.item)?.is_some_and(|item| item.protected);
        let mut remainder = line.remaining;
        for row in lots {
            let quantity = remainder.min(
                row.quantity
                    .saturating_sub(row.reserved * u64::from(!is_protected)),
            );
            if quantity > 0 && picks.len() < MAX_LIST_LENGTH {
                remainder -= quantity;
                picks.push((row, quantity));
            }
        }
        missing.extend((remainder > 0).then(|| (line.item.clone(), remainder)));
    }
    let content = html! {
        h2 { span data-message="orders:page.title" { "Pick list for the order" } " " bdi { (name) } }
        p { span data-message="orders:page.from" { "From" } " " strong { (describe_site(rows, &from)?) } }
        p { span data-message="orders:page.to" { "To" } " " strong { (describe_site(rows, site)?) } }
        @if order.state == query::OrderState::Requested { p data-message="orders:page.notApproved" { "The order is not approved yet." } }
        p.signature data-message="orders:page.signature" { "Picked by (name, date, signature)" }
        table {
            thead { tr { @for (key, heading) in PICK_HEADINGS { th data-message=(key) { (heading) } } } }
            tbody { @for (index, (row, quantity)) in picks.iter().enumerate() { tr {
                td { data value=(index + 1) { (index + 1) } }
                td { bdi { (row.item) } " " bdi { (row.name.as_deref().filter(|name| *name != row.item).unwrap_or_default()) } }
                td { bdi { (row.lot) } }
                td { @if let Some(date) = &row.expires_on { time datetime=(date) { (date) } } }
                td { data value=(quantity) { (quantity) } }
                td {}
            } } }
        }
        @for (item, quantity) in &missing {
            p { span data-message="orders:page.missing" { "Not in stock:" } " " data value=(quantity) { (quantity) } " × " bdi { (item) } }
        }
    };
    let lines = Vec::from_iter(
        (picks.iter())
            .map(|(row, quantity)| json!({"item": row.item, "lot": row.lot, "quantity": quantity})),
    );
    let dispatch = json!({"type": "shipment.dispatch", "shipment": shipment, "from": from, "to": site, "lines": lines, "order": name});
    Ok(PickList {
        operation: (!picks.is_empty()).then_some(dispatch),
        missing,
        html: render_document(&format!("Pick list {name}"), content),
    })
}
