//! The `search` parameter of lists.

use serde_json::{Value, json};

use crate::support::{TestNode, build_receive};

/// Follows the cursors of `path`, and returns `field` of each item.
fn collect_field(node: &TestNode, path: &str, field: &str) -> Value {
    let (mut values, mut after) = (Vec::new(), String::new());
    loop {
        let page = node.get(&format!("{path}{after}")).expect_ok();
        let items = page["items"].as_array().unwrap();
        values.extend(items.iter().map(|item| item[field].clone()));
        match page["next"].as_str() {
            Some(cursor) => after = format!("&after={cursor}"),
            None => return values.into(),
        }
    }
}

#[test]
fn search_ignores_case_diacritics_and_word_order() {
    let node = TestNode::start_founder();
    node.write_confirmed(&[
        build_receive("north", "Insulin 100 IU/ml", 10),
        build_receive("north", "Thé vert", 4),
        build_receive("south", "चावल 25 kg", 4),
        json!({"type": "task.create", "task": "t", "site": "north", "title": "Unload the truck"}),
    ]);
    for (query, expected) in [
        ("site=north&search=Insulin", json!(["Insulin 100 IU/ml"])),
        ("search=iu+SULIN", json!(["Insulin 100 IU/ml"])),
        ("site=south&search=insulin", json!([])),
        ("search=insulin+vert", json!([])),
        ("search=the", json!(["Thé vert"])),
        ("search=चावल", json!(["चावल 25 kg"])),
    ] {
        let items = collect_field(&node, &format!("/v1/stock?{query}"), "item");
        assert_eq!(items, expected, "{query}");
    }
    let tasks = collect_field(&node, "/v1/tasks?search=TRUCK", "task");
    assert_eq!(tasks, json!(["t"]));
}

#[test]
fn search_pages_return_each_match_once() {
    let node = TestNode::start_founder();
    let build_name = |index| {
        format!(
            "{index:04} {}",
            ["salt", "rice"][usize::from(index % 128 == 0)]
        )
    };
    let names: Vec<String> = (0..3000).map(build_name).collect();
    let receives = names.iter().map(|name| build_receive("north", name, 1));
    node.write_confirmed(&receives.collect::<Vec<_>>());
    let expected = json!(names.iter().step_by(128).collect::<Vec<_>>());
    for limit in [1, 7, 8, 24, 25] {
        let path = format!("/v1/stock?search=rice&limit={limit}");
        assert_eq!(collect_field(&node, &path, "item"), expected, "{path}");
    }
}

#[test]
fn search_cursor_does_not_skip_a_row_inserted_after_the_page() {
    let node = TestNode::start_founder();
    node.write_confirmed(
        &["a rice", "c salt", "d rice"].map(|item| build_receive("north", item, 1)),
    );
    let page = node.get("/v1/stock?search=rice&limit=1").expect_ok();
    node.write_confirmed(&[build_receive("north", "b rice", 1)]);
    let path = format!(
        "/v1/stock?search=rice&after={}",
        page["next"].as_str().unwrap()
    );
    assert_eq!(
        collect_field(&node, &path, "item"),
        json!(["b rice", "d rice"])
    );
}

#[test]
fn search_ignores_other_scripts_diacritics_and_invisible_characters() {
    let node = TestNode::start_founder();
    let cases = [
        ("أرز", "ارز"),
        ("سكّر", "سكر"),
        ("סֻכָּר", "סכר"),
        ("đường trắng", "duong+trang"),
        ("Mydło", "mydlo"),
        ("KIT417", "KIT417%1D"),
        ("KIT418", "%E2%80%8FKIT418"),
        ("کمک\u{200c}های", "کمکهای"),
        ("दाल", "दाल"),
        ("दल", "दल"),
    ];
    node.write_confirmed(&cases.map(|(item, _)| build_receive("north", item, 1)));
    for (item, search) in cases {
        let items = collect_field(&node, &format!("/v1/stock?search={search}"), "item");
        assert_eq!(items, json!([item]), "{search}");
    }
}
