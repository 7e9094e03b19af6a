//! Selects stock by its item and lot, before a list builds any of its items.

use std::cell::RefCell;

use foldhash::HashMap;
use kumo_view::{ViewError, ViewReader};

use super::stock::{is_listed_or_emptied, select_stock};
use super::{Page, PageRequest, QueryError, StockItem};
use crate::rows::decode_key;

const MAX_CACHED_LOT_COUNT: usize = 1 << 16;

/// Caches a predicate, since many sites have the same lots.
pub struct LotFilter<F> {
    is_match: F,
    /// By a stock key without its site.
    results: RefCell<HashMap<Vec<u8>, bool>>,
}

impl<F: Fn(StockItem) -> Result<bool, ViewError>> LotFilter<F> {
    /// `is_match` gets only the fields `item` and `lot`.
    pub fn new(is_match: F) -> Self {
        Self {
            is_match,
            results: RefCell::default(),
        }
    }

    /// Lists the matching stock of a site and an item, if `filters` has them. It needs rules version 5.
    pub fn list_stock(
        &self,
        reader: &ViewReader,
        filters: [Option<&str>; 2],
        includes_emptied: bool,
        request: PageRequest<'_>,
    ) -> Result<Page<StockItem>, QueryError> {
        let confirmed_rows = reader.to_confirmed();
        select_stock(reader, filters, request, |key, row| {
            match self.evaluate_key(key)? {
                true if includes_emptied => is_listed_or_emptied(&confirmed_rows, key, row),
                is_match => Ok(is_match && row.is_listed()),
            }
        })
    }

    fn evaluate_key(&self, key: &[u8]) -> Result<bool, ViewError> {
        let item_and_lot = &key[key.iter().position(|&byte| byte == 0).unwrap_or(0)..];
        let mut results = self.results.borrow_mut();
        if let Some(&is_match) = results.get(item_and_lot) {
            return Ok(is_match);
        }
        let [_, item, lot] = decode_key(key)?;
        let is_match = (self.is_match)(StockItem {
            item,
            lot,
            ..StockItem::default()
        })?;
        if results.len() < MAX_CACHED_LOT_COUNT {
            results.insert(item_and_lot.to_vec(), is_match);
        }
        Ok(is_match)
    }
}
