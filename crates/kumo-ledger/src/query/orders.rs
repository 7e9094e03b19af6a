//! Lists of orders.

use kumo_view::{Rows, ViewError};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{NameFilter, Page, PageRequest, QueryError, convert_text, list_rows};
use crate::rows::{OrderRow, Table, decode_key, decode_record};

/// What a site has ordered, and what has been sent for that.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct OrderItem {
    /// The site that gets the goods.
    pub site: String,
    /// Its name for the order.
    pub order: String,
    /// The supplier. It is null until the order itself has merged.
    pub from: Option<String>,
    /// How far it has got.
    pub state: OrderState,
    /// When it was created, in UTC.
    pub created_at: Option<String>,
    /// By item.
    pub lines: Vec<OrderedLine>,
}

/// How far an order has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum OrderState {
    /// Dispatches name it, but this view lacks its `order.create`.
    Awaited,
    /// Goods remain, and the supplier has not approved it.
    Requested,
    /// Approved goods remain.
    Approved,
    /// Nothing remains.
    Fulfilled,
    /// One of its sites has closed it.
    Closed,
}

impl OrderState {
    /// Whether the order awaits goods, or its `order.create`.
    pub fn is_open(self) -> bool {
        !matches!(self, Self::Fulfilled | Self::Closed)
    }
}

/// One item of an order, with all its lots.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct OrderedLine {
    /// The item.
    pub item: String,
    /// What the site has asked for.
    pub ordered: u64,
    /// It equals `ordered` unless the supplier has reduced it.
    pub approved: u64,
    /// What the dispatches that name the order have. It may exceed `approved`.
    pub dispatched: u64,
    /// What is approved and not dispatched. It is 0 in a closed order.
    pub remaining: u64,
}

fn decode_order(key: &[u8], value: &[u8]) -> Result<OrderItem, ViewError> {
    let ([site, order], row): (_, OrderRow<'_>) = (decode_key(key)?, decode_record(value)?);
    let lines = row.lines.iter().map(|line| OrderedLine {
        item: convert_text(line.item),
        ordered: line.ordered,
        approved: line.approved,
        dispatched: line.dispatched,
        remaining: if row.is_closed {
            0
        } else {
            line.compute_remainder()
        },
    });
    Ok(OrderItem {
        site,
        order,
        from: row.supplier.map(convert_text),
        state: match row.supplier {
            _ if row.is_closed => OrderState::Closed,
            _ if !row.is_open() => OrderState::Fulfilled,
            None => OrderState::Awaited,
            Some(_) if row.is_approved => OrderState::Approved,
            Some(_) => OrderState::Requested,
        },
        created_at: (row.supplier).map(|_| crate::audit::format_time(1000 * row.created_at as i64)),
        lines: lines
            .filter(|line| line.ordered > 0 || line.dispatched > 0)
            .collect(),
    })
}

/// Lists by site and name the orders that `site` has placed or is asked for. It scans all orders.
pub fn list_orders(
    rows: &dyn Rows,
    site: Option<&str>,
    is_open: Option<bool>,
    request: PageRequest<'_>,
) -> Result<Page<OrderItem>, QueryError> {
    let site = NameFilter::new(site);
    list_rows(rows, &[Table::Order as u8], request, |key, value| {
        let order = decode_order(key, value)?;
        let sites = order.from.iter().chain([&order.site]).map(String::as_bytes);
        let is_selected = site.matches_any(sites)
            && is_open.is_none_or(|is_open| is_open == order.state.is_open());
        Ok((is_selected && !order.lines.is_empty()).then_some(order))
    })
}

/// Returns the order that `site` has placed under exactly this `name`.
pub fn get_order(rows: &dyn Rows, site: &str, name: &str) -> Result<Option<OrderItem>, ViewError> {
    let key = Table::Order.encode_key(&[site.as_bytes(), name.as_bytes()]);
    rows.get(&key)?
        .map(|value| decode_order(&key, &value))
        .transpose()
}
