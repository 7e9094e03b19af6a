//! Open bugs of nodes that lack the legacy rows. Each test is expected to fail.

use super::*;

#[test]
#[should_panic(expected = "a confirmed outcome has changed")]
fn known_issue_a_bundle_with_rows_that_the_lost_hub_lacked_changes_a_confirmed_outcome() {
    let rows_source = start_preview_node("counted", &[]);
    let mut hub = start_node_without_legacy_rows();
    let expected = get_history(&hub);
    restore_hub(&mut hub, &export_history(&rows_source, "rows.kumo"));
    let mut history = Value::Null;
    wait_until("the hub serves its history", || {
        history = get_history(&hub);
        (history.as_array()).is_some_and(|items| items.len() == COUNTED_LENGTH)
    });
    assert_eq!(
        find_count(&history)["outcome"],
        find_count(&expected)["outcome"],
        "a confirmed outcome has changed"
    );
}

#[test]
#[should_panic(expected = "the device refuses reads")]
fn known_issue_an_offline_device_without_the_legacy_rows_refuses_reads() {
    let hub = start_preview_node("counted", &[]);
    let path = export_history(&hub, "bundle.kumo");
    remove_legacy_pages(&path);
    let tablet = start_first_rules_tablet(&[]);
    tablet.run_json(&["bundle", "import", &path]);
    wait_for_counted_length(&tablet);
    let response = tablet.get("/v1/stock");
    assert_ne!(response.status, 503, "the device refuses reads");
    response.expect_ok();
}
