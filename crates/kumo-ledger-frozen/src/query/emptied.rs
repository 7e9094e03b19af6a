//! Stock rows that unconfirmed entries have emptied. The ledger may keep no row for them.

use std::collections::{BTreeMap, BTreeSet};

use kumo_view::{Rows, ViewError};

use super::page::{PageBuilder, decode_cursor};
use super::{
    Page, PageRequest, QueryError, StockItem, build_stock_item, list_stock, matches_filter,
};
use crate::goods::GoodsMovement;
use crate::json::normalize_name;
use crate::operation::{Malformed, Operation, visit_operations};
use crate::rows::{Balance, Table, decode_key};

/// The keys of the stock rows that some operations debit or count.
#[derive(Default)]
pub struct DebitedStock(BTreeSet<Vec<u8>>);

impl DebitedStock {
    /// Adds the rows of the applied operation `bytes`.
    pub fn add_operation(&mut self, bytes: &[u8]) {
        let _ = visit_operations::<false, Malformed>(bytes, |operation, observed| {
            let stock = match operation {
                Operation::Count(count) => Some(count.stock),
                _ => GoodsMovement::from_operation(operation, observed)
                    .and_then(|movement| movement.debited),
            };
            self.0
                .extend(stock.map(|stock| Table::Stock.encode_key(&stock.names())));
            Ok(())
        });
    }

    /// Like [`list_stock`], and lists these rows even if they are empty.
    pub fn list_stock(
        &self,
        rows: &dyn Rows,
        site: Option<&str>,
        item: Option<&str>,
        request: PageRequest<'_>,
    ) -> Result<Page<StockItem>, QueryError> {
        let Page { items, next } = list_stock(rows, site, item, request)?;
        let encode_key = |row: &StockItem| {
            Table::Stock.encode_key(&[&row.site, &row.item, &row.lot].map(String::as_bytes))
        };
        let last_key = next.as_ref().and(items.last()).map(encode_key);
        let mut items: BTreeMap<_, _> = items
            .into_iter()
            .map(|row| (encode_key(&row), row))
            .collect();
        let (site, item) = (site.map(normalize_name), item.map(normalize_name));
        let keys = self.0.range(decode_cursor(Table::Stock as u8, request)?..);
        for key in keys.take_while(|&key| last_key.as_ref().is_none_or(|last| key < last)) {
            let row = build_stock_item(
                decode_key(key).map_err(ViewError::from)?,
                Balance::default(),
            );
            if matches_filter(&site, Some(row.site.as_bytes()))
                && matches_filter(&item, Some(row.item.as_bytes()))
            {
                items.entry(key.clone()).or_insert(row);
            }
        }
        let mut page = PageBuilder::new(request);
        let _ = items
            .into_iter()
            .try_for_each(|(key, row)| page.push(row, 0, || hex::encode(key)));
        page.page.next = page.page.next.or(next);
        Ok(page.page)
    }
}
