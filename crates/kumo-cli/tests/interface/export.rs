//! The export to SQLite.

use std::path::Path;
use std::process::Stdio;

use rusqlite::Connection;
use rusqlite::types::Value as SqlValue;
use serde_json::json;

use crate::corrections::{build_offer, correct_all_groups, start_offline_devices};
use crate::support::{TestNode, build_issue, build_receive, wait_until};

fn query_rows(path: &Path, query: &str) -> Vec<Vec<SqlValue>> {
    let database = Connection::open(path).unwrap();
    let mut statement = database.prepare(query).unwrap();
    let column_count = statement.column_count();
    let rows = statement.query_map([], |row| {
        (0..column_count).map(|index| row.get(index)).collect()
    });
    rows.unwrap().map(Result::unwrap).collect()
}

#[test]
fn an_updated_export_equals_a_new_one_and_adds_up_to_the_stock() {
    let hub = TestNode::start_founder();
    let path = hub.get_path("updated.db");
    let mut export_count = 0;
    let mut compare_exports = || {
        hub.write_confirmed(&[json!({"type": "kv.put", "key": "k", "value": 1})]);
        export_count += 1;
        let new_path = hub.get_path(&format!("{export_count}.db"));
        for path in [&path, &new_path] {
            hub.run_json(&["export", "sqlite", path.to_str().unwrap()]);
        }
        for query in [
            "SELECT * FROM movements ORDER BY site, item, rowid",
            "SELECT * FROM stock ORDER BY site, item, lot",
            "SELECT * FROM items",
        ] {
            assert_eq!(query_rows(&path, query), query_rows(&new_path, query));
        }
        let sums = query_rows(
            &path,
            "SELECT site, item, sum(change) AS total FROM movements GROUP BY 1, 2 HAVING total != 0",
        );
        assert!(!sums.is_empty());
        assert_eq!(
            sums,
            query_rows(
                &path,
                "SELECT site, item, quantity FROM stock WHERE quantity > 0 ORDER BY 1, 2"
            )
        );
    };
    hub.write_confirmed(&[
        build_receive("depot", "rice", 100),
        build_receive("depot", "o'; DROP TABLE stock", 5),
        build_offer("depot", "camp", "rice", 30),
    ]);
    let [mut camp] = start_offline_devices(&hub);
    camp.write(build_issue("depot", "rice", 60));
    compare_exports();
    hub.write(json!({"type": "handoff.accept", "handoff": "WB-2", "quantity": 28}));
    compare_exports();
    hub.write(json!({"type": "stock.count", "site": "depot", "item": "rice", "counted": 10}));
    compare_exports();
    camp.reconnect(&hub);
    compare_exports();
    correct_all_groups(&hub);
    if crate::support::get_rules_version() >= 5 {
        for operation in [
            json!({"type": "stock.reserve", "reservation": "r", "site": "camp", "item": "rice", "quantity": 1}),
            json!({"type": "stock.release", "reservation": "r"}),
            json!({"type": "lot.hold", "hold": "h", "item": "rice"}),
            json!({"type": "item.set", "item": "salt", "name": "Salt"}),
        ] {
            hub.write(operation);
            compare_exports();
        }
        let receipt = hub.write(build_receive("east", "salt", 1));
        hub.write(json!({"type": "entry.reverse", "id": receipt["id"]}));
    }
    compare_exports();
    let movements = crate::audit::read_all_pages(&hub, "/v1/movements?view=confirmed");
    assert_eq!(json!(movements), hub.get_items("/v1/movements"));
    hub.get("/v1/movements?after=00-1")
        .assert_error(400, "bad_request", "after");
    TestNode::start_founder().assert_command_fails(
        &["export", "sqlite", path.to_str().unwrap()],
        b"",
        "export of the database",
    );
}

#[test]
fn a_following_export_has_only_confirmed_entries() {
    let hub = TestNode::start_founder();
    hub.write_confirmed(&[build_receive("depot", "rice", 100)]);
    let [mut camp] = start_offline_devices(&hub);
    camp.write(build_issue("depot", "rice", 60));
    let path = hub.get_path("export.db");
    let arguments = ["export", "sqlite", path.to_str().unwrap(), "--follow"];
    let has_quantity = |quantity| {
        query_rows(&path, "SELECT quantity FROM stock") == [[SqlValue::Integer(quantity)]]
    };
    camp.run_json(&arguments[..3]);
    assert!(has_quantity(100));
    let mut follower = hub
        .build_command(&arguments)
        .stdout(Stdio::null())
        .spawn()
        .unwrap();
    let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| {
        camp.reconnect(&hub);
        wait_until("the export has the issue", || has_quantity(40));
        hub.write(build_issue("depot", "rice", 1));
        wait_until("the export has the second issue", || has_quantity(39));
    }));
    follower.kill().unwrap();
    follower.wait().unwrap();
    result.unwrap();
}

#[test]
fn a_following_export_fails_once_its_file_is_deleted() {
    let hub = TestNode::start_founder();
    let path = hub.get_path("export.db");
    let mut command = hub.build_command(&["export", "sqlite", path.to_str().unwrap(), "--follow"]);
    let mut follower = (command
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn())
    .unwrap();
    let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| {
        std::io::Read::read_exact(follower.stdout.as_mut().unwrap(), &mut [0]).unwrap();
        std::fs::remove_file(&path).unwrap();
        wait_until("the follower exits", || {
            follower.try_wait().unwrap().is_some()
        });
    }));
    follower.kill().unwrap();
    let output = follower.wait_with_output().unwrap();
    result.unwrap();
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(
        !output.status.success() && message.contains("was deleted or replaced"),
        "{message}"
    );
}

#[test]
fn another_database_file_is_left_unchanged() {
    let node = TestNode::start_founder();
    let path = node.get_path("other.db");
    Connection::open(&path)
        .unwrap()
        .execute("CREATE TABLE stock (name)", [])
        .unwrap();
    let bytes = std::fs::read(&path).unwrap();
    node.assert_command_fails(
        &["export", "sqlite", path.to_str().unwrap()],
        b"",
        "give a new file",
    );
    assert_eq!(std::fs::read(&path).unwrap(), bytes);
}

#[test]
fn stored_values_do_not_affect_an_update() {
    let hub = TestNode::start_founder();
    let path = hub.get_path("updated.db");
    let export = || hub.run_json(&["export", "sqlite", path.to_str().unwrap()]);
    hub.write_confirmed(&[
        build_receive("north", "rice", 40),
        build_receive("south", "rice", 40),
    ]);
    export();
    for value in [r#"[{"site": "", "item": "rice"}]"#, "1e400"] {
        let body = format!(r#"{{"type": "kv.put", "key": "k", "value": {value}}}"#);
        let request = hub.build_request(reqwest::Method::POST, "/v1/operations");
        crate::support::send_request(request.body(body)).expect_ok();
    }
    hub.write_confirmed(&[build_issue("north", "rice", 10)]);
    export();
    assert_eq!(
        query_rows(&path, "SELECT count(*), sum(quantity) FROM stock"),
        [[SqlValue::Integer(2), SqlValue::Integer(70)]]
    );
}

#[test]
fn columns_that_the_user_has_added_get_their_defaults() {
    let hub = TestNode::start_founder();
    let path = hub.get_path("updated.db");
    let export = || hub.run_json(&["export", "sqlite", path.to_str().unwrap()]);
    hub.write_confirmed(&[build_receive("north", "rice", 40)]);
    export();
    let additions = "ALTER TABLE stock ADD COLUMN available AS (quantity - reserved);
        ALTER TABLE stock ADD COLUMN is_checked NOT NULL DEFAULT 7;
        ALTER TABLE stock ADD COLUMN name AS (upper(item));";
    (rusqlite::Connection::open(&path)
        .unwrap()
        .execute_batch(additions))
    .unwrap();
    hub.write_confirmed(&[build_issue("north", "rice", 10)]);
    export();
    assert_eq!(
        query_rows(&path, "SELECT available, is_checked FROM stock"),
        [[SqlValue::Integer(30), SqlValue::Integer(7)]]
    );
}
