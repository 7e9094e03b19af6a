//! A hub counts only with the confirmed history, and only within the plan.

use kumo_chain::UNPLANNED_CONFIRMER_COUNT;
use kumo_replica::{ConfirmerState, RequestError};
use kumo_sim::{Cluster, ClusterConfig, NodeId, Violation, WriteState};
use kumo_sync::replication::{Message, Status};

use crate::history_repair::{
    FIRST_SEGMENT, create_snapshot_config, start_founder_and_candidates, write_checkpoints,
};
use crate::snapshots::{count_fast_forwards, write_history};
use crate::support::*;

const FOUNDER: NodeId = 0;

fn expect_refusal(
    cluster: &mut Cluster,
    roles: &[(NodeId, &[kumo_chain::Role])],
) -> Result<RequestError, Violation> {
    let change = cluster.change_membership(FOUNDER, build_changes(cluster, roles))?;
    match wait_for_reply(cluster, change)? {
        WriteState::Refused(error) => Ok(error),
        state => panic!("the change is {state:?}"),
    }
}

fn assert_promotion_is_refused(cluster: &mut Cluster, candidate: NodeId) -> TestResult {
    for _ in 0..10 {
        let error = expect_refusal(cluster, &[(candidate, CONFIRMER_ROLES)])?;
        assert!(matches!(error, RequestError::NotCaughtUp { .. }), "{error}");
    }
    Ok(())
}

/// Whether `node` knows of no missing or damaged checkpoint. It reads none.
fn has_all_history(cluster: &Cluster, node: NodeId) -> bool {
    let history = cluster.get_storage(node).unwrap().history();
    history.find_missing_range(0).is_none()
}

fn is_current(cluster: &Cluster, hub: NodeId) -> bool {
    get_status(cluster, hub).confirmer_state == Some(ConfirmerState::Current)
}

#[test]
fn a_member_is_promoted_only_with_the_checkpoints_of_the_admin() -> TestResult {
    let mut cluster = start_cluster_with(ClusterConfig {
        confirmer_count: 1,
        ..ClusterConfig::new(2, 0)
    })?;
    cluster.stall_bulk_lane(FOUNDER);
    confirm_write(&mut cluster, FOUNDER)?;
    assert_promotion_is_refused(&mut cluster, 1)?;
    cluster.converge()?;
    confirm_roles(&mut cluster, FOUNDER, &[(1, CONFIRMER_ROLES)])?;
    finish_scenario(&mut cluster)
}

#[test]
fn a_member_without_a_link_to_the_holder_of_the_history_is_not_promoted() -> TestResult {
    let (mut cluster, candidate) = (start_cluster_with(create_snapshot_config(1, 2))?, 2);
    cluster.isolate_nodes(&[FOUNDER]);
    write_history(&mut cluster, 40)?;
    cluster.converge()?;
    cluster.block_direction(FOUNDER, candidate);
    run_seconds(&mut cluster, 60)?;
    assert_promotion_is_refused(&mut cluster, candidate)?;
    assert!(get_status(&cluster, candidate).is_candidate);
    finish_scenario(&mut cluster)
}

#[test]
fn only_the_operator_waives_history_that_its_holder_cannot_read() -> TestResult {
    let mut cluster = start_founder_and_candidates()?;
    // Damages the second segment, at whichever index it starts.
    assert!((1..20).any(|index| {
        (0..20).for_each(|_| cluster.truncate_file(FOUNDER, &format!("history/{index:016x}-")));
        let history = cluster.get_storage(FOUNDER).unwrap().history();
        history.read_record(index).is_err()
    }));
    assert_promotion_is_refused(&mut cluster, 1)?;
    assert!(
        get_status(&cluster, 1)
            .problems
            .concat()
            .contains("trust-disk")
    );
    cluster.trust_disk(1)?;
    confirm_roles(&mut cluster, FOUNDER, &[(1, CONFIRMER_ROLES)])?;
    // The waiver has ended with its epoch.
    let error = expect_refusal(&mut cluster, &[(FOUNDER, &[])])?;
    assert!(
        matches!(error, RequestError::HistoryNotReplicated { .. }),
        "{error}"
    );
    Ok(())
}

#[test]
fn a_hub_whose_promotion_is_confirmed_late_votes_only_with_all_history() -> TestResult {
    let (candidate, admin) = (1, 2);
    let mut cluster = start_cluster_with(ClusterConfig {
        confirmer_count: 1,
        ..create_snapshot_config(3, 0)
    })?;
    cluster.stall_bulk_lane(admin);
    let changes = build_changes(&cluster, &[(candidate, CONFIRMER_ROLES)]);
    let change = cluster.change_membership(admin, changes)?;
    let state = wait_for_reply(&mut cluster, change)?;
    assert!(matches!(state, WriteState::Saved(_)), "{state:?}");
    cluster.isolate_nodes(&[admin]);
    cluster.stop_node(candidate, false);
    write_history(&mut cluster, 40)?;
    (0..20).for_each(|_| cluster.truncate_file(FOUNDER, FIRST_SEGMENT));
    cluster.heal_network();
    cluster.start_node(candidate)?;
    wait_until_confirmed(&mut cluster, change)?;
    let write = save_operations(&mut cluster, FOUNDER, &[PUT])?;
    run_seconds(&mut cluster, 60)?;
    assert!(!cluster.is_confirmed(write));
    let state = get_status(&cluster, candidate).confirmer_state;
    assert_eq!(state, Some(ConfirmerState::Recovering));
    cluster.trust_disk(candidate)?;
    wait_until_confirmed(&mut cluster, write)
}

#[test]
fn a_linked_hub_with_a_full_disk_is_not_reported_as_unreachable() -> TestResult {
    let mut cluster = start_cluster(3, 0)?;
    confirm_write(&mut cluster, FOUNDER)?;
    (0..3).for_each(|hub| cluster.stop_node(hub, true));
    (0..3).try_for_each(|hub| cluster.start_node(hub))?;
    cluster.set_free_bytes(2, Some(0));
    run_seconds(&mut cluster, 30)?;
    let wait = get_status(&cluster, FOUNDER).confirmation_wait.unwrap();
    assert!(
        wait.contains("full disk") && !wait.contains("unreachable"),
        "{wait}"
    );
    finish_scenario(&mut cluster)
}

#[test]
fn hubs_with_full_disks_report_only_a_stopped_hub_as_unreachable() -> TestResult {
    let mut cluster = start_cluster(3, 1)?;
    confirm_write(&mut cluster, FOUNDER)?;
    (0..3).for_each(|hub| cluster.stop_node(hub, true));
    (0..3).try_for_each(|hub| cluster.start_node(hub))?;
    (0..3).for_each(|hub| cluster.set_free_bytes(hub, Some(0)));
    run_seconds(&mut cluster, 30)?;
    for node in (0..4).cycle().take(40) {
        run_seconds(&mut cluster, 1)?;
        let wait = get_status(&cluster, node).confirmation_wait.unwrap();
        assert!(
            wait.contains("full disk") && !wait.contains("unreachable"),
            "node {node}: {wait}"
        );
    }
    cluster.stop_node(2, false);
    run_seconds(&mut cluster, 30)?;
    let wait = get_status(&cluster, FOUNDER).confirmation_wait.unwrap();
    assert!(wait.contains("unreachable: node-2;"), "{wait}");
    finish_scenario(&mut cluster)
}

#[test]
fn history_that_every_hub_lacks_delays_no_recovery() -> TestResult {
    let mut cluster = start_cluster_with(create_snapshot_config(3, 0))?;
    write_history(&mut cluster, 40)?;
    run_seconds(&mut cluster, 310)?;
    for hub in 0..3 {
        cluster.delete_file(hub, FIRST_SEGMENT);
        cluster.stop_node(hub, false);
    }
    cluster.converge()?;
    cluster.wipe_disk(2);
    cluster.converge()?;
    assert!(is_current(&cluster, 2) && !has_all_history(&cluster, 2));
    Ok(())
}

#[test]
fn a_wiped_hub_is_current_only_with_all_history() -> TestResult {
    // After the others have rebooted, the wiped hub takes part in the election.
    for is_rebooted in [false, true] {
        let mut cluster = start_cluster_with(create_snapshot_config(3, 0))?;
        write_history(&mut cluster, 40)?;
        cluster.wipe_disk(2);
        (0..2).try_for_each(|hub| restart_node(&mut cluster, hub, is_rebooted))?;
        run_seconds(&mut cluster, 10)?;
        // Neither holder can read the first checkpoints.
        let backups = [0, 1].map(|hub| cluster.back_up_disk(hub));
        (0..40).for_each(|index| cluster.truncate_file(index % 2, FIRST_SEGMENT));
        cluster.start_node(2)?;
        confirm_write(&mut cluster, FOUNDER)?;
        run_seconds(&mut cluster, 100)?;
        assert!(count_fast_forwards(&cluster, 2) > 0 && !is_current(&cluster, 2));
        cluster.restore_disk(1, &backups[1]);
        cluster.start_node(1)?;
        cluster.run_until(TIMEOUT, |cluster| is_current(cluster, 2))?;
        assert!(has_all_history(&cluster, 2));
        finish_scenario(&mut cluster)?;
    }
    Ok(())
}

#[test]
fn a_hub_is_removed_only_once_most_remaining_hubs_store_the_history() -> TestResult {
    let mut cluster = start_cluster_with(create_snapshot_config(3, 0))?;
    cluster.stop_node(2, false);
    write_history(&mut cluster, 40)?;
    (0..2).for_each(|hub| cluster.stall_bulk_lane(hub));
    cluster.start_node(2)?;
    let roles = [(FOUNDER, ADMIN_ROLES), (1, &[])];
    let names = vec!["node-2".to_owned()];
    assert_eq!(
        expect_refusal(&mut cluster, &roles)?,
        RequestError::HistoryNotReplicated { names }
    );
    finish_scenario(&mut cluster)?;
    confirm_roles(&mut cluster, FOUNDER, &roles)?;
    finish_scenario(&mut cluster)
}

#[test]
fn a_hub_refetches_damaged_history_from_a_removed_hub() -> TestResult {
    let mut cluster = start_cluster_with(create_snapshot_config(2, 0))?;
    write_checkpoints(&mut cluster)?;
    confirm_roles(&mut cluster, FOUNDER, &[(1, &[])])?;
    (0..20).for_each(|_| cluster.truncate_file(FOUNDER, FIRST_SEGMENT));
    finish_scenario(&mut cluster)
}

#[test]
fn a_running_hub_repairs_unread_damage_before_the_other_copies_are_lost() -> TestResult {
    let mut cluster = start_cluster_with(create_snapshot_config(3, 0))?;
    write_checkpoints(&mut cluster)?;
    run_seconds(&mut cluster, 310)?;
    (0..20).for_each(|_| cluster.truncate_file(FOUNDER, FIRST_SEGMENT));
    run_seconds(&mut cluster, 10)?;
    (1..3).for_each(|hub| cluster.delete_file(hub, FIRST_SEGMENT));
    finish_scenario(&mut cluster)
}

fn start_founder(
    hub_count: usize,
    device_count: usize,
    planned_count: impl Into<Option<u8>>,
) -> Result<Cluster, Violation> {
    start_cluster_with(ClusterConfig {
        confirmer_count: 1,
        planned_confirmer_count: planned_count.into(),
        allows_growth_past_plan: false,
        ..ClusterConfig::new(hub_count, device_count)
    })
}

fn promote_hubs(cluster: &mut Cluster, hubs: std::ops::Range<NodeId>) -> TestResult {
    let roles = Vec::from_iter(hubs.map(|hub| (hub, CONFIRMER_ROLES)));
    confirm_roles(cluster, FOUNDER, &roles)?;
    cluster.converge()
}

/// Images the first three hubs, adds the others, confirms a write, and runs the images in isolation.
fn restore_three_images(
    hub_count: usize,
    planned_count: impl Into<Option<u8>>,
) -> Result<Cluster, Violation> {
    let mut cluster = start_founder(hub_count, 0, planned_count)?;
    promote_hubs(&mut cluster, 1..3)?;
    let backups = [0, 1, 2].map(|hub| cluster.back_up_disk(hub));
    promote_hubs(&mut cluster, 2..hub_count)?;
    confirm_write(&mut cluster, FOUNDER)?;
    cluster.converge()?;
    cluster.isolate_nodes(&[0, 1, 2]);
    for (hub, backup) in backups.iter().enumerate() {
        cluster.restore_disk(hub, backup);
        cluster.stop_node(hub, true);
    }
    (0..3).try_for_each(|hub| cluster.start_node(hub))?;
    Ok(cluster)
}

#[test]
fn restored_images_do_not_resume_without_a_plan() -> TestResult {
    for hub_count in [3, 7] {
        let mut cluster = restore_three_images(hub_count, UNPLANNED_CONFIRMER_COUNT)?;
        run_seconds(&mut cluster, 100)?;
        assert!(!get_status(&cluster, FOUNDER).has_quorum);
        if hub_count == 7 {
            finish_scenario(&mut cluster)?;
        }
    }
    Ok(())
}

/// The genesis record of such a database states no plan, not even that it has none.
#[test]
fn restored_images_of_a_database_of_an_earlier_release_do_not_resume() -> TestResult {
    let mut cluster = restore_three_images(3, None)?;
    run_seconds(&mut cluster, 100)?;
    assert!(!get_status(&cluster, FOUNDER).has_quorum);
    Ok(())
}

#[test]
#[should_panic(expected = "the restored images confirm over a confirmed checkpoint")]
fn known_issue_restored_images_of_all_planned_hubs_resume() {
    let mut cluster = restore_three_images(3, 3).unwrap();
    let result = run_seconds(&mut cluster, 100);
    assert_ne!(
        result.map_err(|violation| violation.property),
        Err(kumo_sim::Property::StablePrefix),
        "the restored images confirm over a confirmed checkpoint"
    );
}

#[test]
fn a_false_report_of_checkpoints_does_not_block_rebooted_hubs() -> TestResult {
    let (mut cluster, device) = (start_cluster(3, 1)?, 3);
    confirm_write(&mut cluster, device)?;
    (0..3).for_each(|hub| cluster.stop_node(hub, true));
    (0..3).try_for_each(|hub| cluster.start_node(hub))?;
    let report = Message::Status(Status {
        checkpoint_count: 1_000_000,
        ..Status::default()
    });
    let mut report_for = |seconds| {
        for _ in 0..seconds {
            cluster.inject_message(device, &report);
            run_seconds(&mut cluster, 1)?;
        }
        Ok(get_status(&cluster, FOUNDER).has_quorum)
    };
    assert_eq!([report_for(30)?, report_for(40)?], [false, true]);
    confirm_write(&mut cluster, FOUNDER).map(drop)
}

#[test]
fn a_hub_restored_from_an_image_is_current_only_with_all_history() -> TestResult {
    let mut cluster = start_cluster_with(create_snapshot_config(3, 0))?;
    let image = cluster.back_up_disk(2);
    write_history(&mut cluster, 40)?;
    cluster.restore_disk(2, &image);
    cluster.stop_node(2, true);
    run_seconds(&mut cluster, 10)?;
    let backup = cluster.back_up_disk(1);
    // Neither holder can read the checkpoints that follow the image.
    for index in 0..10 {
        let prefix = format!("history/{index:016x}-");
        (0..40).for_each(|attempt| cluster.truncate_file(attempt % 2, &prefix));
    }
    cluster.start_node(2)?;
    confirm_write(&mut cluster, FOUNDER)?;
    run_seconds(&mut cluster, 100)?;
    assert!(count_fast_forwards(&cluster, 2) > 0);
    assert!(!is_current(&cluster, 2));
    cluster.restore_disk(1, &backup);
    cluster.start_node(1)?;
    cluster.run_until(TIMEOUT, |cluster| is_current(cluster, 2))?;
    assert!(has_all_history(&cluster, 2));
    Ok(())
}

#[test]
fn a_hub_that_starts_without_a_history_file_is_not_current() -> TestResult {
    let mut cluster = start_cluster_with(create_snapshot_config(3, 0))?;
    write_history(&mut cluster, 40)?;
    run_seconds(&mut cluster, 310)?;
    cluster.delete_file(2, FIRST_SEGMENT);
    cluster.start_node(2)?;
    cluster.run_until(TIMEOUT, |cluster| is_current(cluster, 2))?;
    assert!(has_all_history(&cluster, 2));
    finish_scenario(&mut cluster)
}

/// Stops three hubs, and deletes the segments that start at `indexes` on each.
fn create_common_gaps(indexes: impl Iterator<Item = u64>) -> Result<Cluster, Violation> {
    let mut cluster = start_cluster_with(create_snapshot_config(3, 0))?;
    write_history(&mut cluster, 40)?;
    run_seconds(&mut cluster, 310)?;
    for index in indexes {
        (0..3).for_each(|hub| cluster.delete_file(hub, &format!("history/{index:016x}-")));
    }
    Ok(cluster)
}

fn list_stored_indexes(cluster: &Cluster, hub: NodeId) -> Vec<u64> {
    let history = cluster.get_storage(hub).unwrap().history();
    Vec::from_iter((0..40).filter(|index| history.read_record(*index).is_ok()))
}

#[test]
fn a_wiped_hub_copies_the_history_before_a_gap_that_every_hub_has() -> TestResult {
    let mut cluster = create_common_gaps(6..12)?;
    cluster.wipe_disk(2);
    (0..3).try_for_each(|hub| cluster.start_node(hub))?;
    run_seconds(&mut cluster, 100)?;
    let history = cluster.get_storage(2).unwrap().history();
    assert!(
        (0..6).all(|index| history.read_record(index).is_ok()),
        "the wiped hub lacks the history before the gap"
    );
    assert!((0..3).all(|hub| is_current(&cluster, hub) && !has_all_history(&cluster, hub)));
    Ok(())
}

#[test]
fn each_replaced_hub_is_current_only_with_the_history_between_common_gaps() -> TestResult {
    let mut cluster = create_common_gaps((6..12).chain(20..26))?;
    (0..3).try_for_each(|hub| cluster.start_node(hub))?;
    run_seconds(&mut cluster, 100)?;
    let expected = list_stored_indexes(&cluster, 0);
    assert!(expected.contains(&0) && expected.contains(&18) && expected.len() < 36);
    for hub in 0..3 {
        cluster.wipe_disk(hub);
        cluster.start_node(hub)?;
        cluster.run_until(TIMEOUT, |cluster| is_current(cluster, hub))?;
        assert_eq!(list_stored_indexes(&cluster, hub), expected);
    }
    Ok(())
}

#[test]
fn a_running_hub_writes_a_deleted_active_history_file_again() -> TestResult {
    let mut cluster = start_cluster(3, 0)?;
    write_checkpoints(&mut cluster)?;
    for hub in 0..3 {
        let file_system = cluster.get_storage(hub).unwrap().file_system().clone();
        let count_files = || file_system.list_directory("history").unwrap().len();
        assert_eq!(count_files(), 1);
        cluster.unlink_file(hub, FIRST_SEGMENT);
        assert_eq!(count_files(), 0);
        write_checkpoints(&mut cluster)?;
        assert_eq!(count_files(), 1);
    }
    write_checkpoints(&mut cluster)?;
    let checkpoint_count = get_status(&cluster, 2).checkpoint_count;
    (0..3).for_each(|hub| cluster.stop_node(hub, false));
    for hub in 0..3 {
        cluster.start_node(hub)?;
        let history = cluster.get_storage(hub).unwrap().history();
        assert!((0..checkpoint_count).all(|index| history.read_record(index).is_ok()));
    }
    finish_scenario(&mut cluster)
}

#[test]
fn a_running_hub_refetches_a_deleted_history_file_that_it_has_open() -> TestResult {
    // So few segments that all stay open.
    let mut config = ClusterConfig::new(3, 0);
    config.storage.history_segment_checkpoints = 8;
    let mut cluster = start_cluster_with(config)?;
    write_checkpoints(&mut cluster)?;
    for hub in 0..3 {
        cluster.unlink_file(hub, FIRST_SEGMENT);
        run_seconds(&mut cluster, 20)?;
    }
    (0..3).for_each(|hub| cluster.stop_node(hub, false));
    for hub in 0..3 {
        cluster.start_node(hub)?;
        let history = cluster.get_storage(hub).unwrap().history();
        assert!(history.read_record(0).is_ok());
    }
    finish_scenario(&mut cluster)
}

#[test]
fn rebooted_hubs_with_a_common_gap_vote_while_one_hub_is_stopped() -> TestResult {
    let mut cluster = start_cluster_with(create_snapshot_config(5, 0))?;
    write_history(&mut cluster, 40)?;
    run_seconds(&mut cluster, 310)?;
    for index in 6..12 {
        (0..5).for_each(|hub| cluster.delete_file(hub, &format!("history/{index:016x}-")));
    }
    (0..4).try_for_each(|hub| cluster.start_node(hub))?;
    for hub in [2, 3] {
        run_seconds(&mut cluster, 30)?;
        cluster.stop_node(hub, true);
        cluster.start_node(hub)?;
    }
    run_seconds(&mut cluster, 30)?;
    confirm_write(&mut cluster, FOUNDER)?;
    // The stopped hub may have the missing checkpoints.
    assert!(!is_current(&cluster, 2) && !is_current(&cluster, 3));
    Ok(())
}

#[test]
fn a_fast_forwarded_member_has_all_outcomes_once_it_is_a_confirmer() -> TestResult {
    let (mut cluster, candidate) = (start_founder_and_candidates()?, 1);
    let key = cluster.get_keypair(candidate).public_key();
    let roles = [(candidate, CONFIRMER_ROLES), (2, CONFIRMER_ROLES)];
    cluster.change_membership(FOUNDER, build_changes(&cluster, &roles))?;
    cluster.run_until(TIMEOUT, |cluster| {
        let view = read_view(cluster, candidate);
        view.chain().confirmers().find_index(&key).is_some()
    })?;
    let view = read_view(&cluster, candidate);
    for position in 0..view.confirmed_length() {
        if let Err(error) = view.read_history(position, 1) {
            panic!("the new confirmer cannot read position {position}: {error}");
        }
    }
    drop(view);
    finish_scenario(&mut cluster)
}
