//! Filters and pagination.

use kumo_ledger_frozen::query::{self, MAX_PAGE_BYTES, Page, PageRequest, QueryError};
use serde_json::json;

use super::fixture::{ALL, View, build_batch, build_stock};

/// In ascending order. Several are prefixes of others, or contain the bytes that keys reserve.
const NAMES: [&str; 6] = ["a", "a\0", "a\0b", "a\u{1}", "é", "\u{10ffff}"];

/// Follows `next` to the end, and checks that only the last page is short.
fn collect_pages<T>(
    limit: usize,
    list: impl Fn(PageRequest<'_>) -> Result<Page<T>, QueryError>,
) -> Vec<T> {
    let (mut items, mut after) = (Vec::new(), None);
    loop {
        let page = list(PageRequest {
            after: after.as_deref(),
            limit,
        })
        .unwrap();
        assert!(page.items.len() == limit || page.next.is_none() && page.items.len() < limit);
        assert!(after.is_none() || !page.items.is_empty());
        items.extend(page.items);
        after = page.next;
        if after.is_none() {
            return items;
        }
    }
}

#[test]
fn stock_pages_are_sorted_and_complete_under_every_filter() {
    let mut view = View::new();
    let mut keys = Vec::new();
    for (index, site) in NAMES.iter().enumerate() {
        for item in &NAMES[index % 3..] {
            for lot in ["", "\0"] {
                view.write(
                    "ana",
                    build_stock(
                        "receive",
                        json!({"site": site, "item": item, "lot": lot, "quantity": 1}),
                    ),
                );
                keys.push([*site, *item, lot]);
            }
        }
    }
    let filters = || {
        NAMES
            .map(Some)
            .into_iter()
            .chain([None, Some(""), Some("b")])
    };
    for (site, item) in filters().flat_map(|site| filters().map(move |item| (site, item))) {
        let mut expected = keys.clone();
        expected.retain(|key| {
            site.is_none_or(|site| key[0] == site) && item.is_none_or(|item| key[1] == item)
        });
        for limit in [1, 2, 3, 100] {
            let items = collect_pages(limit, |request| {
                query::list_stock(&view.replay, site, item, request)
            });
            let actual: Vec<_> = items
                .iter()
                .map(|row| [&*row.site, &row.item, &row.lot])
                .collect();
            assert_eq!(
                actual, expected,
                "site {site:?}, item {item:?}, limit {limit}"
            );
        }
    }
}

#[test]
fn task_and_value_filters_are_normalized() {
    let mut view = View::new();
    for (index, name) in NAMES.iter().enumerate() {
        view.write(
            "ana",
            json!({"type": "task.create", "task": name, "site": NAMES[3 + index % 2], "title": ""}),
        );
        view.write(
            NAMES[3 + index / 3],
            json!({"type": "task.claim", "task": name}),
        );
        view.write(
            "ana",
            json!({"type": "kv.put", "key": name, "value": index}),
        );
    }
    let decomposed = Some("e\u{301}");
    let tasks = collect_pages(1, |request| {
        query::list_tasks(&view.replay, decomposed, decomposed, request)
    });
    assert_eq!(
        tasks.iter().map(|row| &row.task).collect::<Vec<_>>(),
        [NAMES[3], NAMES[5]]
    );
    for (prefix, expected) in [
        ("", &NAMES[..]),
        ("a\0", &NAMES[1..3]),
        ("e\u{301}", &NAMES[4..5]),
    ] {
        let values = collect_pages(2, |request| {
            query::list_values(&view.replay, prefix, request)
        });
        assert_eq!(
            values.iter().map(|row| &row.key).collect::<Vec<_>>(),
            expected
        );
    }
    assert_eq!(
        query::get_value(&view.replay, "e\u{301}")
            .unwrap()
            .unwrap()
            .key,
        "é"
    );
}

#[test]
fn conflicts_are_paginated() {
    let mut view = View::new();
    let entries = [(); 5].map(|()| view.sign("ana", build_stock("issue", json!({"quantity": 1}))));
    assert!(
        entries
            .iter()
            .all(|entry| view.merge(entry) == "insufficient_stock")
    );
    let conflicts = collect_pages(2, |request| {
        query::list_conflicts(&view.replay, None, None, request)
    });
    assert_eq!(
        conflicts.into_iter().map(|row| row.id).collect::<Vec<_>>(),
        entries.map(|entry| entry.id.to_string())
    );
}

#[test]
fn large_values_end_a_page_early() {
    let mut view = View::new();
    for index in 0..130 {
        let entry = view.sign(
            "ana",
            json!({"type": "kv.put", "key": index.to_string(), "value": "v".repeat(65_534)}),
        );
        view.merge(&entry);
    }
    let page = query::list_values(&view.replay, "", ALL).unwrap();
    assert_eq!(
        (page.items.len(), page.next.is_some()),
        (MAX_PAGE_BYTES >> 16, true)
    );
}

#[test]
fn task_titles_end_a_page_of_conflicts_early() {
    let mut view = View::new();
    for task in ["a", "b", "c"] {
        let title = "\u{1}".repeat(1024);
        view.write(
            "ana",
            json!({"type": "task.create", "task": task, "site": "north", "title": title}),
        );
        let claim = json!({"type": "task.claim", "task": task});
        let entry = view.sign("bo", build_batch(vec![claim.clone(); 1000]));
        view.write("ana", claim);
        view.merge(&entry);
    }
    let page = query::list_conflicts(&view.replay, None, None, ALL).unwrap();
    assert_eq!((page.items.len(), page.next.is_some()), (2, true));
    let (rows, version) = (&view.replay, view.rules_version);
    let offers = query::EndedOffers::new(rows, version).unwrap();
    let page = query::list_conflict_groups(rows, version, &offers, None, None, ALL).unwrap();
    assert_eq!((page.items.len(), page.next.is_some()), (1, true));
}

#[test]
fn cursor_of_another_list_is_refused() {
    let view = View::new();
    for after in ["", "xyz", "7462"].map(Some) {
        let request = PageRequest { after, limit: 1 };
        assert!(matches!(
            query::list_stock(&view.replay, None, None, request),
            Err(QueryError::InvalidCursor(_))
        ));
        assert!(matches!(
            query::list_conflicts(&view.replay, None, None, request),
            Err(QueryError::InvalidCursor(_))
        ));
    }
}
