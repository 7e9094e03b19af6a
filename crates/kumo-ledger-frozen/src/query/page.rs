//! Pages of a list, and their cursors.

use std::ops::ControlFlow;

use kumo_log::DecodeError;
use kumo_view::{Rows, ViewError};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// A page ends early once its rows have this many bytes, so that large values cannot exhaust memory.
pub const MAX_PAGE_BYTES: usize = 8 << 20;

/// Which part of a list to return.
#[derive(Clone, Copy, Debug)]
pub struct PageRequest<'a> {
    /// The previous page's [`Page::next`].
    pub after: Option<&'a str>,
    /// The most items to return; 0 counts as 1.
    pub limit: usize,
}

/// Part of a list, in ascending order of names.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Page<T> {
    /// The items.
    pub items: Vec<T>,
    /// The cursor of the next page, if there are more items.
    pub next: Option<String>,
}

/// A query failed.
#[derive(Debug, thiserror::Error)]
pub enum QueryError {
    /// The parameter `after` was not returned by this list.
    #[error("parameter `after` is {0:?}, which is not a cursor of this list")]
    InvalidCursor(String),
    /// The rows could not be read.
    #[error(transparent)]
    View(#[from] ViewError),
}

/// Lists the rows whose keys start with `prefix`, and for which `decode` returns an item.
pub(super) fn list_rows<T>(
    rows: &dyn Rows,
    prefix: &[u8],
    request: PageRequest<'_>,
    decode: impl Fn(&[u8], &[u8]) -> Result<Option<T>, DecodeError>,
) -> Result<Page<T>, QueryError> {
    let mut page = PageBuilder::new(request);
    page.scan_prefix(rows, prefix, &decode_cursor(prefix[0], request)?, &decode)?;
    Ok(page.page)
}

/// Returns the smallest key that the page may contain. A cursor is the last returned key, in hex.
pub fn decode_cursor(table: u8, request: PageRequest<'_>) -> Result<Vec<u8>, QueryError> {
    let Some(cursor) = request.after else {
        return Ok(vec![table]);
    };
    match hex::decode(cursor) {
        Ok(key) if key.first() == Some(&table) => Ok([&key[..], &[0]].concat()),
        _ => Err(QueryError::InvalidCursor(cursor.into())),
    }
}

/// Returns the size of `item` in a response.
pub fn count_json_bytes(item: &impl Serialize) -> usize {
    serde_json::to_vec(item)
        .expect("a list item has only string keys")
        .len()
}

pub struct PageBuilder<T> {
    pub page: Page<T>,
    limit: usize,
    byte_count: usize,
    /// The cursor of the item that filled the page. It is returned only if another item follows.
    last_cursor: Option<String>,
}

impl<T> PageBuilder<T> {
    pub fn new(request: PageRequest<'_>) -> Self {
        Self {
            page: Page {
                items: Vec::new(),
                next: None,
            },
            limit: request.limit,
            byte_count: 0,
            last_cursor: None,
        }
    }

    pub fn push(
        &mut self,
        item: T,
        byte_count: usize,
        encode_cursor: impl FnOnce() -> String,
    ) -> ControlFlow<()> {
        if self.last_cursor.is_some() {
            self.page.next = self.last_cursor.clone();
            return ControlFlow::Break(());
        }
        self.page.items.push(item);
        self.byte_count += byte_count;
        if self.page.items.len() >= self.limit || self.byte_count >= MAX_PAGE_BYTES {
            self.last_cursor = Some(encode_cursor());
        }
        ControlFlow::Continue(())
    }

    /// Whether a row with `key` has filled the page.
    pub fn is_last_key(&self, key: &[u8]) -> bool {
        (self.last_cursor.as_ref()).is_some_and(|cursor| *cursor == hex::encode(key))
    }

    pub(super) fn scan_prefix(
        &mut self,
        rows: &dyn Rows,
        prefix: &[u8],
        start: &[u8],
        decode: &impl Fn(&[u8], &[u8]) -> Result<Option<T>, DecodeError>,
    ) -> Result<(), ViewError> {
        // No key contains the byte 0xff.
        let (start, end) = (start.max(prefix), [prefix, &[0xff]].concat());
        let mut result = Ok(());
        if *start < *end {
            rows.scan(
                start,
                Some(&end),
                &mut |key, value| match decode(key, value) {
                    Ok(None) => ControlFlow::Continue(()),
                    // A cursor cannot separate rows with equal keys, which only `OpenedRows` has.
                    Ok(Some(item)) if self.is_last_key(key) => {
                        self.page.items.push(item);
                        ControlFlow::Continue(())
                    }
                    Ok(Some(item)) => self.push(item, value.len(), || hex::encode(key)),
                    Err(error) => {
                        result = Err(error.into());
                        ControlFlow::Break(())
                    }
                },
            )?;
        }
        result
    }
}
