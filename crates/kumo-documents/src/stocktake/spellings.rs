//! Finds the stock row that a row of a sheet names.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use kumo_ledger::query::StockItem;

use super::stamp::Stamp;
use crate::names::{NameResolver, normalize_name};
use crate::spreadsheet::Row;

/// The item and lot of each stock row, by their clean spelling. An earlier release may have stored another.
pub struct StoredSpellings(BTreeMap<LotKey, Vec<LotKey>>);

/// An item and a lot.
pub type LotKey = (String, String);

impl StoredSpellings {
    pub fn new(stock: &[StockItem]) -> Self {
        let mut spellings = BTreeMap::<_, Vec<_>>::new();
        for row in stock {
            let key = (normalize_name(&row.item), normalize_name(&row.lot));
            spellings
                .entry(key)
                .or_default()
                .push((row.item.clone(), row.lot.clone()));
        }
        Self(spellings)
    }

    fn list_candidates(&self, key: &LotKey) -> &[LotKey] {
        self.0.get(key).map_or(&[], Vec::as_slice)
    }

    /// Returns the lot that `row` names, unless the catalogue lacks its item, and its stamp.
    pub fn resolve_row(
        &self,
        row: &Row,
        site: &str,
        resolver: &mut NameResolver<'_>,
    ) -> Result<(Option<LotKey>, Option<Stamp>)> {
        let key = (row.read_name("item")?, normalize_name(row.get_cell("lot")));
        let (candidates, text) = (self.list_candidates(&key), row.get_cell("stamp"));
        if !text.is_empty() {
            let (key, stamp) = (candidates.iter().chain([&key]))
                .find_map(|key| Some((key.clone(), Stamp::parse(text, [site, &key.0, &key.1])?)))
                .context("the stamp belongs to another item or lot; restore the row, or clear its stamp if it is a new lot")?;
            return Ok((Some(key), Some(stamp)));
        }
        let key = match candidates {
            [stored] if *stored != key => Some(stored.clone()),
            _ => resolver.resolve_item(row, site)?.map(|item| (item, key.1)),
        };
        Ok((key, None))
    }
}
