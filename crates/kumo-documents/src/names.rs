//! Checks the sites and items of a file against the catalogue and the stock.

use std::collections::HashMap;

use anyhow::{Result, bail, ensure};
use kumo_ledger::names::clean_name;
use kumo_ledger::query::{self, PageRequest};
use kumo_view::Rows;
use unicode_normalization::UnicodeNormalization;

use crate::lists::collect_items;
use crate::spreadsheet::Row;

/// Returns `text` as the ledger stores a name.
pub fn normalize_name(text: &str) -> String {
    clean_name(text).nfc().collect()
}

pub struct NameResolver<'a> {
    rows: &'a dyn Rows,
    has_catalogue: bool,
    /// The items by their code, name and barcode in lower case. It is loaded at the first cell that is no code.
    item_index: Option<HashMap<String, Vec<String>>>,
}

impl<'a> NameResolver<'a> {
    pub fn new(rows: &'a dyn Rows) -> Result<Self> {
        Ok(Self {
            rows,
            has_catalogue: query::has_item_catalogue(rows)?,
            item_index: None,
        })
    }

    fn has_stock(&self, site: &str, item: Option<&str>) -> Result<bool> {
        let request = PageRequest {
            after: None,
            limit: 1,
        };
        Ok(!query::list_stock(self.rows, Some(site), item, request)?
            .items
            .is_empty())
    }

    fn is_known_item(&self, site: &str, item: &str) -> Result<bool> {
        Ok(query::get_item(self.rows, item)?.is_some() || self.has_stock(site, Some(item))?)
    }

    /// Fails if two cells of `row` are one known name, whose comma lacks quotes.
    fn check_joined_names(&self, row: &Row, site: &str) -> Result<()> {
        for (column, text) in &row.joined_names {
            let name = normalize_name(text);
            let is_known = match *column {
                "site" => {
                    query::get_site(self.rows, &name)?.is_some() || self.has_stock(&name, None)?
                }
                _ => self.is_known_item(site, &name)?,
            };
            ensure!(
                !is_known,
                "{text:?} is a known {column}, but two cells in the file; quote it if it is one {column}, or else quote each cell"
            );
        }
        Ok(())
    }

    /// Returns the code of the item in `row`, which may give its barcode or name instead. Returns `None` if a catalogue
    /// exists and lacks it.
    pub fn resolve_item(&mut self, row: &Row, site: &str) -> Result<Option<String>> {
        self.check_joined_names(row, site)?;
        let item = row.read_name("item")?;
        if !self.has_catalogue || self.is_known_item(site, &item)? {
            return Ok(Some(item));
        }
        let index = match &mut self.item_index {
            Some(index) => index,
            index => index.insert(index_items(self.rows)?),
        };
        match index.get(&item.to_lowercase()).map(Vec::as_slice) {
            Some([code]) => Ok(Some(code.clone())),
            Some(codes) => bail!("item {item:?} may be any of {codes:?}; give its code"),
            // A catalogue without codes has the names in their place.
            None => Ok(
                query::get_item(self.rows, &normalize_name(row.get_cell("name")))?
                    .map(|entry| entry.item),
            ),
        }
    }
}

fn index_items(rows: &dyn Rows) -> Result<HashMap<String, Vec<String>>> {
    let mut index = HashMap::<_, Vec<_>>::new();
    for entry in collect_items(|request| query::list_items(rows, None, request))? {
        for text in [&entry.item]
            .into_iter()
            .chain(&entry.name)
            .chain(&entry.barcode)
        {
            let codes = index
                .entry(normalize_name(text).to_lowercase())
                .or_default();
            codes.extend((codes.last() != Some(&entry.item)).then(|| entry.item.clone()));
        }
    }
    Ok(index)
}

/// Fails with the first of `rows`, whose items the catalogue lacks, and their number.
pub fn reject_unknown_items(rows: &[&Row]) -> Result<()> {
    let Some(row) = rows.first() else {
        return Ok(());
    };
    bail!(
        "row {}: the catalogue has no item {:?} (rows with an unknown item: {}); correct the name, or have an admin import the items first",
        row.number,
        row.get_cell("item"),
        rows.len()
    )
}
