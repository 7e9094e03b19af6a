//! A page that a search of confirmed history starts, and a search of the unconfirmed entries continues.

use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use crate::query::Page;

/// The most items of a page.
pub const MAX_PAGE_LIMIT: usize = 10_000;
/// A page ends after the item that takes it past this size.
pub const MAX_PAGE_BYTES: usize = 4 << 20;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct PartialPage {
    items: Vec<Box<RawValue>>,
    byte_count: usize,
    /// The cursor that continues after the last item.
    pub cursor: u64,
    /// Whether an item did not fit.
    pub is_full: bool,
}

impl PartialPage {
    pub fn item_count(&self) -> usize {
        self.items.len()
    }

    /// Appends the page that follows this one.
    pub fn append_page(&mut self, next: Self) {
        if !next.items.is_empty() {
            self.cursor = next.cursor;
        }
        self.items.extend(next.items);
        self.byte_count += next.byte_count;
        self.is_full = next.is_full;
    }

    /// Appends `item`, after which `cursor` continues, unless the page has `limit` items.
    pub fn push_item(&mut self, limit: usize, item: Box<RawValue>, cursor: u64) {
        self.is_full = self.items.len() >= limit || self.byte_count > MAX_PAGE_BYTES;
        if !self.is_full {
            self.byte_count += item.get().len();
            self.items.push(item);
            self.cursor = cursor;
        }
    }
}

impl From<PartialPage> for Page<Box<RawValue>> {
    fn from(page: PartialPage) -> Self {
        Self {
            items: page.items,
            next: page.is_full.then(|| page.cursor.to_string()),
        }
    }
}
