//! Builds a descending page of history from ascending searches, which are all that a hub of release 0.2.0 answers.

use std::ops::Range;

use serde::Deserialize;

use super::page::PartialPage;
use crate::error::{ApiError, ApiResult};

const FIRST_RANGE_LENGTH: u64 = 65_536;

/// Returns the last `limit` matches below the position `end`, or `None` if `search_ascending` does.
pub async fn collect_descending<F: Future<Output = ApiResult<Option<PartialPage>>>>(
    mut end: u64,
    limit: usize,
    search_ascending: impl Fn(Range<u64>) -> F,
) -> ApiResult<Option<PartialPage>> {
    #[derive(Deserialize)]
    struct Item {
        position: u64,
    }
    let mut page = PartialPage::default();
    let (mut range_length, mut was_full) = (FIRST_RANGE_LENGTH, false);
    while end > 0 && !page.is_full {
        range_length = range_length.clamp(1, end);
        let Some(matches) = search_ascending(end - range_length..end).await? else {
            return Ok(None);
        };
        // A full page lacks the newest matches of its range.
        if matches.is_full {
            range_length /= 2;
        } else {
            for item in matches.items().iter().rev() {
                let Item { position } =
                    serde_json::from_str(item.get()).map_err(ApiError::internal)?;
                page.push_item(limit, item.clone(), position);
            }
            end -= range_length;
            range_length *= if was_full { 1 } else { 2 };
        }
        was_full = matches.is_full;
    }
    Ok(Some(page))
}

#[cfg(test)]
mod tests {
    use serde_json::json;
    use serde_json::value::to_raw_value;

    use super::*;

    fn build_page(positions: impl Iterator<Item = u64>, limit: usize) -> PartialPage {
        let mut page = PartialPage::default();
        for position in positions.take(limit + 1) {
            page.push_item(
                limit,
                to_raw_value(&json!({"position": position})).unwrap(),
                position,
            );
        }
        page
    }

    #[tokio::test]
    async fn ascending_searches_give_the_descending_page() {
        const END: u64 = 10_000_000;
        for (range, step) in [
            (0..0, 1),
            (0..50, 1),
            (7..900, 1),
            (0..END, 9973),
            (END - 51..END, 1),
        ] {
            for limit in [1, 50] {
                let positions = range.clone().step_by(step).collect::<Vec<_>>();
                let query_count = std::cell::Cell::new(0);
                let page = collect_descending(END, limit, |range| {
                    query_count.set(query_count.get() + 1);
                    let matches = positions
                        .iter()
                        .copied()
                        .filter(|position| range.contains(position));
                    std::future::ready(Ok(Some(build_page(matches, limit))))
                });
                let expected = build_page(positions.iter().rev().copied(), limit);
                assert_eq!(json!(page.await.unwrap()), json!(expected));
                assert!(query_count.get() < 64);
            }
        }
    }
}
