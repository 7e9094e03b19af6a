//! Open bugs of nodes that lack the legacy rows. Each test is expected to fail.

use super::*;

#[test]
#[should_panic(expected = "a confirmed outcome has changed")]
fn known_issue_acknowledging_the_loss_of_the_legacy_rows_changes_a_confirmed_outcome() {
    let mut hub = start_preview_node("counted", &[]);
    let (expected, backup_path) = (get_history(&hub), export_history(&hub, "backup.kumo"));
    remove_legacy_pages(&backup_path);
    restore_hub(&mut hub, &backup_path);
    assert_waits_for_rows(&hub, &expected);
    hub.run_json(&["storage", "acknowledge-loss", "--legacy-rows"]);
    wait_until("the hub serves reads", || {
        hub.get("/v1/stock").status == 200
    });
    wait_for_counted_length(&hub);
    assert_eq!(
        find_count(&get_history(&hub))["outcome"],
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
    let mut tablet = start_first_rules_tablet(&[]);
    tablet.run_json(&["bundle", "import", &path]);
    assert_waits_for_rows(&tablet, &get_history(&hub));
    tablet.kill();
    tablet.start(&[]);
    assert_waits_for_rows(&tablet, &get_history(&hub));
    let response = tablet.get("/v1/stock");
    assert_ne!(response.status, 503, "the device refuses reads");
    response.expect_ok();
}
