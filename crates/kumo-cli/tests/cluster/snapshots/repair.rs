//! A confirmer whose view has diverged.

use kumo_store::view_store::{DiskViewStore, IngestionMode, ViewStore};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;

use super::{HUB, TestCluster};
use crate::support::wait_until;

const DIVERGED: usize = 2;

/// Replaces `right` by `wrong` in a row of the stopped `node`, with valid checksums, as a fault of its
/// memory would.
fn alter_stored_row(test: &TestCluster, node: usize) {
    let mut store = DiskViewStore::open(&test.get_data_path(node, "view")).unwrap();
    let mut rows = store.snapshot().range(&[], None);
    let (key, value) = loop {
        let (key, value) = rows.next_row().unwrap().expect("no row has the value");
        if let Some(index) = value.windows(5).position(|bytes| bytes == b"right") {
            break (
                key.to_vec(),
                [&value[..index], b"wrong", &value[index + 5..]].concat(),
            );
        }
    };
    let mut ingestion = store.begin_ingestion(IngestionMode::Update).unwrap();
    ingestion.write(&key, Some(&value)).unwrap();
    ingestion.commit().unwrap();
}

/// If an operation reads the altered row, the view's hash differs too. Otherwise only a chunk does.
fn assert_divergence_is_repaired(is_row_read: bool) {
    let test = TestCluster::start(3, 0, 0);
    test.write_operation(
        HUB,
        &json!({"type": "kv.put", "key": "row", "value": "right"}),
    );
    test.wait_for_same_view(DIVERGED);
    // A clean shutdown flushes the view.
    let process_id = test.cluster.get_pid(DIVERGED).unwrap();
    kill_process(Pid::from_raw(process_id as i32).unwrap(), Signal::TERM).unwrap();
    test.runtime.block_on(test.cluster.wait_for_crash());
    alter_stored_row(&test, DIVERGED);
    test.start_node(DIVERGED);
    wait_until("only `view_hash` differs", || {
        let [intact, altered] = [HUB, DIVERGED].map(|node| test.get_confirmed_digest(node));
        intact.order_hash == altered.order_hash && intact.view_hash != altered.view_hash
    });
    let read_row = || test.get_json(DIVERGED, "/v1/kv/row").unwrap()["value"].take();
    assert_eq!(read_row(), "wrong");

    let condition = json!({"key": "row", "equals": "right"});
    let mutation = json!({"key": "count", "add": 1});
    let operation = match is_row_read {
        true => json!({"type": "kv.transact", "conditions": [condition], "mutations": [mutation]}),
        false => super::build_increment("count"),
    };
    let id = test.write_operation(HUB, &operation).id;
    test.run_task(test.cluster.get_client(HUB).wait_for_confirmation(&id));
    test.write_until_snapshot(1, 10, 8);

    wait_until("the confirmer reports the repair", || {
        let problems = test.get_status(DIVERGED)["problems"].to_string();
        problems.contains("differed from the certified snapshot")
            && problems.contains("was replaced")
    });
    test.wait_for_same_view(DIVERGED);
    wait_until("the row is repaired", || read_row() == "right");
    assert_eq!(test.get_json(DIVERGED, "/v1/kv/count").unwrap()["value"], 1);
    wait_until("the receipt is repaired", || {
        let receipt = test.get_json(DIVERGED, &format!("/v1/operations/{id}"));
        receipt.is_ok_and(|receipt| receipt["outcome"] == "applied")
    });
    for hub in [0, 1] {
        // A hub reports the other's differing view until it receives the repaired digest.
        wait_until("an intact hub lists no problem", || {
            let problems: Vec<String> =
                serde_json::from_value(test.get_status(hub)["problems"].take()).unwrap();
            let prefix = r#"the view differs from that of the hubs ["hub-02"]"#;
            assert!(
                problems.iter().all(|text| text.starts_with(prefix)),
                "{problems:?}"
            );
            problems.is_empty()
        });
    }

    // With another hub down, the next snapshot needs the repaired one's signature.
    test.cluster.stop_nodes([1]);
    test.write_until_snapshot(1, 10, 8);
}

#[test]
fn a_confirmer_with_an_altered_row_reports_it_and_adopts_the_certified_snapshot() {
    assert_divergence_is_repaired(false);
}

#[test]
fn a_confirmer_that_computed_a_wrong_outcome_reports_it_and_adopts_the_certified_snapshot() {
    assert_divergence_is_repaired(true);
}
