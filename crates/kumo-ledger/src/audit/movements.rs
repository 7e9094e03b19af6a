//! The lines of all confirmed stock cards. The cursor is an item key and the number of its lines that are listed.

use std::collections::BTreeSet;

use kumo_view::{SearchContext, ViewError};
use serde::Serialize;
use utoipa::ToSchema;

use super::card::CardCursors;
use super::page::MAX_PAGE_BYTES;
use super::service::select_postings;
use super::{CardLine, CardSearch};
use crate::postings::{PostingIndex, encode_key_range};
use crate::query::{Page, PageRequest, QueryError};
use crate::rows::decode_key;

/// A line of the stock card of one item at one site.
#[derive(Serialize, ToSchema)]
pub struct MovementItem {
    /// The site.
    pub site: String,
    /// The item.
    pub item: String,
    /// The change.
    #[serde(flatten)]
    pub line: CardLine,
}

/// Lists the cards of the confirmed view by site and item.
pub fn list_movements(
    request: PageRequest<'_>,
    context: SearchContext<'_>,
) -> Result<Page<MovementItem>, QueryError> {
    let (mut keys, mut first_line_index) = (encode_key_range(&[]), 0);
    if let Some(cursor) = request.after {
        let position = cursor
            .split_once('-')
            .and_then(|(key, index)| hex::decode(key).ok().zip(index.parse().ok()));
        (keys.start, first_line_index) = position
            .filter(|(key, _)| keys.contains(key))
            .ok_or_else(|| QueryError::InvalidCursor(cursor.into()))?;
    }
    let reader = context.reader.to_confirmed();
    let read_page = |index: &PostingIndex<'_>| {
        let mut cursors = CardCursors::new(index);
        let (mut items, mut note_byte_count) = (Vec::new(), 0);
        for (card_index, key) in list_item_keys(index, request.limit + 1)?
            .into_iter()
            .enumerate()
        {
            let format_cursor =
                |line_index: &str| Some(format!("{}-{line_index}", hex::encode(&key)));
            if items.len().max(card_index) >= request.limit || note_byte_count > MAX_PAGE_BYTES {
                return Ok(Page {
                    items,
                    next: format_cursor("0"),
                });
            }
            let [site, item, _] = decode_key(&key)?;
            let skipped_count = if key == keys.start {
                first_line_index
            } else {
                0
            };
            let search = CardSearch {
                site,
                item,
                skipped_count,
                limit: request.limit - items.len(),
            };
            let card = search.read_whole_view(&mut cursors, &reader)?;
            for line in card.items {
                note_byte_count += line.note.as_ref().map_or(0, String::len);
                items.push(MovementItem {
                    site: search.site.clone(),
                    item: search.item.clone(),
                    line,
                });
            }
            if let Some(line_index) = card.next {
                return Ok(Page {
                    items,
                    next: format_cursor(&line_index),
                });
            }
        }
        Ok(Page { items, next: None })
    };
    Ok(select_postings(context, keys.clone(), reader.length()).read_index(read_page)?)
}

/// Returns the first `max_count` item keys that have a posting.
fn list_item_keys(
    index: &PostingIndex<'_>,
    max_count: usize,
) -> Result<BTreeSet<Vec<u8>>, ViewError> {
    let mut keys = BTreeSet::new();
    index.visit_totals(&(i64::MIN..i64::MAX), |key, _| {
        keys.insert(key.to_vec());
        keys.len() <= max_count || keys.pop_last().is_some_and(|last_key| last_key != key)
    })?;
    Ok(keys)
}
