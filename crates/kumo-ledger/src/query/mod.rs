//! Paginated reads of the ledger's rows. Filters are normalized to NFC, as names are.
//!
//! Each function reads the rows of any rules version.

mod conflicts;
mod equal_parts;
pub(crate) mod groups;
mod held_lots;
mod opened;
mod orders;
mod policies;
pub(crate) mod preview;
mod recount_reasons;
mod reservations;
mod shortage;
mod stock;
mod stock_search;
mod tasks;
mod transit;

use std::ops::ControlFlow;

use kumo_ledger_frozen::query as frozen;
use kumo_ledger_frozen::query::page::{PageBuilder, decode_cursor};
pub use kumo_ledger_frozen::query::{
    ConflictGroupItem, ConflictItem, ConflictTaskItem, GoodsItem, GroupAction, GroupError,
    HandoffItem, LossItem, MAX_LISTED_CONFLICT_COUNT, MAX_PAGE_BYTES, OtherChangeItem, Page,
    PageRequest, QueryError, ReservationItem, StockChangeItem, TaskItem, ValueItem, get_value,
    has_content_acceptance, list_values,
};
use kumo_view::{Rows, ViewError};
use unicode_normalization::UnicodeNormalization;

pub use self::conflicts::list_conflicts;
pub(crate) use self::conflicts::{decode_amended_operations, list_resource_keys};
pub use self::equal_parts::{EqualPartItem, list_equal_parts};
pub use self::groups::{
    GroupRequest, build_group_operations, list_conflict_groups, list_group_conflicts,
};
pub(crate) use self::held_lots::HeldLots;
pub use self::opened::read_opened_rows;
pub use self::orders::{OrderItem, OrderState, OrderedLine, get_order, list_orders};
pub use self::policies::{
    CatalogueItem, HoldItem, LotItem, SiteItem, SiteRightsItem, get_item, get_lot, get_site,
    has_item_catalogue, has_site_catalogue, is_site_allowed, list_holds, list_items, list_lots,
    list_site_rights, list_sites,
};
pub use self::recount_reasons::RecountReason;
pub use self::reservations::{filter_reservations, list_reservations};
pub use self::shortage::describe_shortage;
pub use self::stock::{
    StockItem, StockPolicies, get_stock, list_expiring_stock, list_losses, list_recounts,
    list_stock, list_stock_with_emptied, list_stored_sites,
};
pub use self::stock_search::LotFilter;
pub use self::tasks::{get_task, list_tasks};
pub use self::transit::{
    ShipmentItem, ShipmentLine, filter_handoffs, get_early_receipts, get_shipments,
    list_early_receipts, list_handoffs, list_shipments,
};
use crate::has_earlier_rules;

/// An item whose name may later identify another instance.
pub trait InstanceItem {
    /// Sets the item's `instance` from the `rows` that it was listed from.
    fn load_instance(&mut self, rows: &dyn Rows) -> Result<(), ViewError>;
}

/// Sets the `instance` of each item of `page`, if `is_requested`.
pub fn add_instances<T: InstanceItem>(
    rows: &dyn Rows,
    mut page: Page<T>,
    is_requested: bool,
) -> Result<Page<T>, QueryError> {
    if is_requested {
        for item in &mut page.items {
            item.load_instance(rows)?;
        }
    }
    Ok(page)
}

/// An optional name that a row must have.
struct NameFilter(Option<String>);

impl NameFilter {
    fn new(name: Option<&str>) -> Self {
        Self(name.map(|name| name.nfc().collect()))
    }

    fn matches_any<'a>(&self, names: impl IntoIterator<Item = &'a [u8]>) -> bool {
        (self.0.as_ref())
            .is_none_or(|expected| names.into_iter().any(|name| name == expected.as_bytes()))
    }
}

/// Lists the items that `decode` returns for each row whose key starts with `prefix`. Those of one key share a page.
fn list_rows<I: IntoIterator>(
    rows: &dyn Rows,
    prefix: &[u8],
    request: PageRequest<'_>,
    decode: impl Fn(&[u8], &[u8]) -> Result<I, ViewError>,
) -> Result<Page<I::Item>, QueryError> {
    let mut page = PageBuilder::new(request);
    extend_page(
        &mut page,
        rows,
        prefix,
        &decode_cursor(prefix[0], request)?,
        &decode,
    )?;
    Ok(page.page)
}

fn extend_page<I: IntoIterator>(
    page: &mut PageBuilder<I::Item>,
    rows: &dyn Rows,
    prefix: &[u8],
    start: &[u8],
    decode: &impl Fn(&[u8], &[u8]) -> Result<I, ViewError>,
) -> Result<(), ViewError> {
    scan_prefix(rows, prefix, start, |key, value| {
        let mut byte_count = value.len();
        for item in decode(key, value)? {
            if page.is_last_key(key) {
                page.page.items.push(item);
            } else if page
                .push(item, std::mem::take(&mut byte_count), || hex::encode(key))
                .is_break()
            {
                return Ok(ControlFlow::Break(()));
            }
        }
        Ok(ControlFlow::Continue(()))
    })
}

/// Visits the rows from the key `start` on whose keys start with `prefix`.
pub(crate) fn scan_prefix(
    rows: &dyn Rows,
    prefix: &[u8],
    start: &[u8],
    mut visit: impl FnMut(&[u8], &[u8]) -> Result<ControlFlow<()>, ViewError>,
) -> Result<(), ViewError> {
    // No key of names contains the byte 0xff.
    let (start, end, mut result) = (start.max(prefix), [prefix, &[0xff]].concat(), Ok(()));
    if *start < *end {
        rows.scan(start, Some(&end), &mut |key, value| {
            visit(key, value).unwrap_or_else(|error| {
                result = Err(error);
                ControlFlow::Break(())
            })
        })?;
    }
    result
}

fn convert_page<T, U: From<T>>(page: Page<T>) -> Page<U> {
    Page {
        items: page.items.into_iter().map(U::from).collect(),
        next: page.next,
    }
}

pub(crate) fn convert_text(bytes: &[u8]) -> String {
    String::from_utf8_lossy(bytes).into_owned()
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}
