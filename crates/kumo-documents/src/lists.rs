//! Reads all pages of a list.

use kumo_ledger::query::{Page, PageRequest, QueryError};

const PAGE_ITEM_COUNT: usize = 10_000;

/// Returns the items of every page that `read_page` gives.
pub fn collect_items<T>(
    read_page: impl Fn(PageRequest<'_>) -> Result<Page<T>, QueryError>,
) -> Result<Vec<T>, QueryError> {
    let (mut items, mut cursor) = (Vec::new(), None::<String>);
    loop {
        let page = read_page(PageRequest {
            after: cursor.as_deref(),
            limit: PAGE_ITEM_COUNT,
        })?;
        items.extend(page.items);
        cursor = page.next;
        if cursor.is_none() {
            return Ok(items);
        }
    }
}
