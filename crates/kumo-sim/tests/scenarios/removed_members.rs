//! A node that has not learned of a removal passes nothing newer on to the removed member.

use std::time::Duration;

use kumo_chain::Role;
use kumo_log::{EntriesBuilder, EntryFields, LogWriter, Payload, batch::Batch};
use kumo_sim::{Cluster, ClusterConfig, NodeId, Violation, WriteId};
use kumo_view::{Outcome, Reason};

use crate::snapshots::{count_fast_forwards, create_config, write_history};
use crate::support::*;

const TABLET: NodeId = 4;
const LINK_DELAY: Duration = Duration::from_millis(50);

/// Removes the tablet while it and `lagging` are isolated, and confirms `checkpoint_count` checkpoints.
fn remove_tablet_behind(lagging: NodeId, checkpoint_count: u64) -> Result<Cluster, Violation> {
    let mut cluster = start_cluster_with(create_config(2))?;
    cluster.isolate_nodes(&[lagging, TABLET]);
    run_seconds(&mut cluster, 10)?;
    confirm_roles(&mut cluster, 0, &[(TABLET, &[])])?;
    write_history(&mut cluster, checkpoint_count)?;
    Ok(cluster)
}

#[test]
fn a_lagging_hub_or_relay_forwards_no_snapshot_to_a_removed_member() -> TestResult {
    for lagging in [2, 3] {
        let mut cluster = remove_tablet_behind(lagging, 40)?;
        let checkpoint_count = get_status(&cluster, TABLET).checkpoint_count;
        cluster.heal_network();
        for other in (0..TABLET).filter(|other| *other != lagging) {
            cluster.block_direction(other, TABLET);
        }
        run_seconds(&mut cluster, 20)?;
        assert_eq!(count_fast_forwards(&cluster, lagging), 1);
        assert_eq!(
            get_status(&cluster, TABLET).checkpoint_count,
            checkpoint_count
        );
        let file_system = cluster.get_storage(TABLET).unwrap().file_system();
        assert!(
            file_system
                .list_directory("snapshot")
                .unwrap_or_default()
                .is_empty()
        );
        finish_scenario(&mut cluster)?;
    }
    Ok(())
}

#[test]
fn a_lagging_node_relays_no_entry_that_follows_a_checkpoint_which_it_lacks() -> TestResult {
    let mut cluster = remove_tablet_behind(3, 1)?;
    let (keypair, database) = (cluster.get_keypair(0).clone(), *cluster.chain().database());
    let mut writer = LogWriter::new(keypair, database, Default::default());
    for node in [3, 0] {
        let mut builder = EntriesBuilder::default();
        builder.push(&EntryFields {
            timestamp_ms: 0,
            checkpoint_count: get_status(&cluster, node).checkpoint_count,
            heads: &[],
            payload: Payload::Empty,
        });
        let batch = Batch::encode(writer.append(&builder.finish()));
        cluster.import_batch(3, &batch)?.unwrap();
    }
    run_seconds(&mut cluster, 5)?;
    let get_stored_length = |node| {
        let graph = cluster.get_storage(node).unwrap().graph().unwrap();
        graph.get_stored_length(&writer.head().log)
    };
    assert_eq!([3, TABLET].map(get_stored_length), [2, 1]);
    finish_scenario(&mut cluster)?;
    assert_eq!(cluster.chain().get_log_length(&writer.head().log), 2);
    Ok(())
}

#[test]
fn a_relay_forwards_a_snapshot_to_a_member_before_it_has_all_of_it() -> TestResult {
    let mut cluster = start_cluster_with(create_config(2))?;
    cluster.isolate_nodes(&[3, TABLET]);
    run_seconds(&mut cluster, 10)?;
    write_history(&mut cluster, 40)?;
    cluster.heal_network();
    for hub in 0..3 {
        cluster.block_direction(hub, TABLET);
        cluster.stall_bulk_lane(hub);
    }
    cluster.run_until(TIMEOUT, |cluster| {
        get_status(cluster, TABLET).snapshot_download.is_some()
    })?;
    assert_eq!(count_fast_forwards(&cluster, 3), 0);
    finish_scenario(&mut cluster)
}

#[test]
fn a_removed_device_uploads_to_a_hub_that_was_added_while_it_was_offline() -> TestResult {
    let (device, new_hub) = (1, 2);
    for is_removed_first in [false, true] {
        let mut cluster = start_cluster_with(ClusterConfig {
            spare_count: 1,
            ..ClusterConfig::new(1, 1)
        })?;
        write_history(&mut cluster, 1)?;
        cluster.isolate_nodes(&[device]);
        let write = save_operations(&mut cluster, device, &[PUT])?;
        let checkpoint_count = get_status(&cluster, device).checkpoint_count;
        if is_removed_first {
            confirm_roles(&mut cluster, 0, &[(device, &[])])?;
        }
        confirm_roles(&mut cluster, 0, &[(new_hub, ADMIN_ROLES)])?;
        confirm_roles(&mut cluster, 0, &[(new_hub, CONFIRMER_ROLES)])?;
        confirm_roles(&mut cluster, new_hub, &[(0, &[])])?;
        cluster.stop_node(0, false);
        if !is_removed_first {
            confirm_roles(&mut cluster, new_hub, &[(device, &[])])?;
        }
        cluster.heal_network();
        wait_until_confirmed(&mut cluster, write)?;
        let status = get_status(&cluster, device);
        assert!(status.problems.concat().contains("this node was removed"));
        assert_eq!(status.checkpoint_count, checkpoint_count);
    }
    Ok(())
}

/// Links the removed `device`, which has one unconfirmed write, only to a later hub that missed its own removal.
fn link_device_to_removed_hub(
    device: NodeId,
    removed_hub: NodeId,
) -> Result<(Cluster, WriteId), Violation> {
    let mut config = ClusterConfig::new(3, 1);
    config.spare_count = 1;
    config.network.lateral_probability = 1.0;
    let mut cluster = start_cluster_with(config)?;
    write_history(&mut cluster, 1)?;
    cluster.isolate_nodes(&[device]);
    confirm_roles(&mut cluster, 0, &[(removed_hub, ADMIN_ROLES)])?;
    confirm_roles(&mut cluster, 0, &[(removed_hub, CONFIRMER_ROLES)])?;
    confirm_roles(&mut cluster, 0, &[(device, &[])])?;
    run_seconds(&mut cluster, 30)?;
    cluster.stop_node(removed_hub, false);
    confirm_roles(&mut cluster, 0, &[(removed_hub, &[])])?;
    let write = save_operations(&mut cluster, device, &[PUT])?;
    cluster.heal_network();
    cluster.isolate_nodes(&[device, removed_hub]);
    cluster.start_node(removed_hub)?;
    run_seconds(&mut cluster, 60)?;
    assert_eq!(get_status(&cluster, removed_hub).peers.len(), 1);
    Ok((cluster, write))
}

#[test]
fn a_removed_device_uploads_nothing_to_a_hub_that_missed_its_own_removal() -> TestResult {
    let removed_hub = 4;
    let (mut cluster, write) = link_device_to_removed_hub(3, removed_hub)?;
    assert!(find_receipt(&cluster, removed_hub, write).is_none());
    cluster.heal_network();
    wait_until_confirmed(&mut cluster, write)
}

#[test]
fn a_removed_device_uploads_nothing_to_a_hub_that_was_partitioned_just_before_its_removal()
-> TestResult {
    let (device, removed_hub) = (3, 4);
    let mut config = ClusterConfig::new(3, 1);
    config.spare_count = 1;
    config.network.lateral_probability = 1.0;
    let mut cluster = start_cluster_with(config)?;
    write_history(&mut cluster, 1)?;
    cluster.isolate_nodes(&[device]);
    confirm_roles(&mut cluster, 0, &[(removed_hub, ADMIN_ROLES)])?;
    confirm_roles(&mut cluster, 0, &[(removed_hub, CONFIRMER_ROLES)])?;
    confirm_roles(&mut cluster, 0, &[(device, &[])])?;
    let write = save_operations(&mut cluster, device, &[PUT])?;
    cluster.stop_node(device, false);
    run_seconds(&mut cluster, 30)?;
    cluster.heal_network();
    cluster.isolate_nodes(&[device, removed_hub]);
    cluster.start_node(device)?;
    confirm_roles(&mut cluster, 0, &[(removed_hub, &[])])?;
    run_seconds(&mut cluster, 60)?;
    assert_eq!(get_status(&cluster, removed_hub).peers.len(), 1);
    assert!(find_receipt(&cluster, removed_hub, write).is_none());
    cluster.heal_network();
    wait_until_confirmed(&mut cluster, write)
}

const REVOKED: Outcome = Outcome::Rejected(Reason::WRITER_REVOKED);

fn get_outcome(cluster: &Cluster, node: NodeId, write: WriteId) -> Outcome {
    find_receipt(cluster, node, write).unwrap().outcome
}

/// Starts 3 hubs and 2 devices, which all have a stock of 100.
fn start_with_stock(camp_count: usize) -> Result<Cluster, Violation> {
    let mut cluster = start_cluster_with(ClusterConfig {
        camp_count: std::num::NonZeroUsize::new(camp_count),
        ..ClusterConfig::new(3, 2)
    })?;
    save_operations(&mut cluster, 0, &[format_stock_operation("receive", 100)])?;
    run_seconds(&mut cluster, 5)?;
    Ok(cluster)
}

/// Confirms an issue of `quantity` by each of `writers`, and isolates the tablet before it receives a checkpoint.
/// Returns the last write.
fn confirm_issues_without_receipt(
    cluster: &mut Cluster,
    writers: &[NodeId],
    quantity: u64,
) -> Result<WriteId, Violation> {
    (0..TABLET).for_each(|node| cluster.stall_bulk_lane(node));
    let mut writes = Vec::new();
    for writer in writers {
        writes.push(save_operations(
            cluster,
            *writer,
            &[format_stock_operation("issue", quantity)],
        )?);
        run_seconds(cluster, 1)?;
    }
    cluster.heal_network();
    cluster.isolate_nodes(&[TABLET]);
    run_seconds(cluster, 40)?;
    let write = writes[writes.len() - 1];
    assert!(cluster.is_confirmed(write));
    assert!(!find_receipt(cluster, TABLET, write).unwrap().is_confirmed);
    Ok(write)
}

#[test]
fn a_removed_device_shows_exactly_its_later_writes_as_revoked_until_it_is_readmitted() -> TestResult
{
    for (camp_count, reaches_hubs) in [(0, true), (0, false), (1, true), (1, false)] {
        let mut cluster = start_with_stock(camp_count)?;
        let early = confirm_issues_without_receipt(&mut cluster, &[TABLET], 1)?;
        let late = save_operations(&mut cluster, TABLET, &[format_stock_operation("issue", 10)])?;
        confirm_roles(&mut cluster, 0, &[(TABLET, &[])])?;
        let checkpoint_count = get_status(&cluster, TABLET).checkpoint_count;
        cluster.heal_network();
        for hub in (0..3).filter(|_| !reaches_hubs) {
            cluster.block_direction(hub, TABLET);
        }
        run_seconds(&mut cluster, 60)?;
        for is_restarted in [false, true] {
            if is_restarted {
                cluster.isolate_nodes(&[TABLET]);
                restart_node(&mut cluster, TABLET, true)?;
            }
            for node in [0, TABLET] {
                assert_eq!(
                    [early, late].map(|write| get_outcome(&cluster, node, write)),
                    [Outcome::Applied, REVOKED],
                    "node {node}, camp_count {camp_count}, reaches_hubs {reaches_hubs}, is_restarted {is_restarted}"
                );
                assert_eq!(sum_stock(&cluster, node, "north"), 99);
            }
        }
        assert_eq!(
            get_status(&cluster, TABLET).checkpoint_count,
            checkpoint_count
        );
        let offline = save_operations(&mut cluster, TABLET, &[PUT])?;
        assert_eq!(get_outcome(&cluster, TABLET, offline), REVOKED);
        confirm_roles(&mut cluster, 0, &[(TABLET, &[Role::Writer])])?;
        finish_scenario(&mut cluster)?;
        cluster.isolate_nodes(&[TABLET]);
        let write = save_operations(&mut cluster, TABLET, &[PUT])?;
        assert_eq!(get_outcome(&cluster, TABLET, write), Outcome::Applied);
    }
    Ok(())
}

#[test]
fn a_revocation_leaves_a_view_identical_until_the_device_writes_again() -> TestResult {
    let mut cluster = start_with_stock(0)?;
    confirm_issues_without_receipt(&mut cluster, &[TABLET], 1)?;
    let expected_digest = read_view(&cluster, TABLET).digest();
    confirm_roles(&mut cluster, 0, &[(TABLET, &[])])?;
    run_seconds(&mut cluster, 5)?;
    cluster.heal_network();
    cluster.run_until(TIMEOUT, |cluster| {
        read_view(cluster, TABLET).revocation().is_some()
    })?;
    assert_eq!(read_view(&cluster, TABLET).digest(), expected_digest);
    assert_eq!(
        read_view(&cluster, TABLET).find_effective_revocation(),
        None
    );
    save_operations(&mut cluster, TABLET, &[PUT])?;
    assert!(
        read_view(&cluster, TABLET)
            .find_effective_revocation()
            .is_some()
    );
    Ok(())
}

#[test]
fn a_revocation_with_an_earlier_rejection_in_the_view_is_effective() -> TestResult {
    let mut cluster = start_with_stock(0)?;
    let write = confirm_issues_without_receipt(&mut cluster, &[0, TABLET], 100)?;
    confirm_roles(&mut cluster, 0, &[(TABLET, &[])])?;
    run_seconds(&mut cluster, 5)?;
    cluster.heal_network();
    cluster.run_until(TIMEOUT, |cluster| {
        !get_outcome(cluster, TABLET, write).is_applied()
    })?;
    assert!(
        read_view(&cluster, TABLET)
            .find_effective_revocation()
            .is_some()
    );
    Ok(())
}

#[test]
fn a_removed_device_shows_a_write_that_was_applied_between_two_losses_of_its_role() -> TestResult {
    let mut cluster = start_with_stock(0)?;
    cluster.stall_bulk_lane(TABLET);
    let write = save_operations(&mut cluster, TABLET, &[PUT])?;
    confirm_roles(&mut cluster, 0, &[(TABLET, &[Role::Reader])])?;
    cluster.run_until(TIMEOUT, |cluster| {
        get_outcome(cluster, TABLET, write) == REVOKED
    })?;
    (0..TABLET).for_each(|node| cluster.block_direction(node, TABLET));
    run_seconds(&mut cluster, 10)?;
    confirm_roles(&mut cluster, 0, &[(TABLET, &[Role::Writer])])?;
    cluster.heal_network();
    (0..TABLET).for_each(|node| cluster.stall_bulk_lane(node));
    run_seconds(&mut cluster, 5)?;
    cluster.heal_network();
    cluster.isolate_nodes(&[TABLET]);
    run_seconds(&mut cluster, 40)?;
    assert!(cluster.is_confirmed(write));
    confirm_roles(&mut cluster, 0, &[(TABLET, &[])])?;
    run_seconds(&mut cluster, 5)?;
    assert_eq!(get_outcome(&cluster, TABLET, write), REVOKED);
    cluster.heal_network();
    run_seconds(&mut cluster, 30)?;
    for node in [0, TABLET] {
        assert_eq!(get_outcome(&cluster, node, write), Outcome::Applied);
    }
    assert!(
        read_view(&cluster, TABLET)
            .find_effective_revocation()
            .is_some()
    );
    Ok(())
}

#[test]
fn a_power_loss_takes_back_no_revocation_that_a_device_has_shown() -> TestResult {
    let mut cluster = start_with_stock(0)?;
    cluster.isolate_nodes(&[TABLET]);
    run_seconds(&mut cluster, 10)?;
    let write = save_operations(&mut cluster, TABLET, &[PUT])?;
    confirm_roles(&mut cluster, 0, &[(TABLET, &[])])?;
    cluster.set_sync_delay(TABLET, Duration::from_secs(2));
    cluster.heal_network();
    cluster.run_until(TIMEOUT, |cluster| {
        get_outcome(cluster, TABLET, write) == REVOKED
    })?;
    cluster.isolate_nodes(&[TABLET]);
    restart_node(&mut cluster, TABLET, true)?;
    assert_eq!(get_outcome(&cluster, TABLET, write), REVOKED);
    Ok(())
}

#[test]
fn a_removed_device_shows_a_rejection_that_precedes_its_removal() -> TestResult {
    let mut cluster = start_with_stock(0)?;
    let write = confirm_issues_without_receipt(&mut cluster, &[0, TABLET], 100)?;
    confirm_roles(&mut cluster, 0, &[(TABLET, &[])])?;
    cluster.heal_network();
    run_seconds(&mut cluster, 30)?;
    let expected = get_outcome(&cluster, 0, write);
    assert_eq!(expected.reason().unwrap().name(), "insufficient_stock");
    assert_eq!(get_outcome(&cluster, TABLET, write), expected);

    cluster.isolate_nodes(&[TABLET]);
    restart_node(&mut cluster, TABLET, true)?;
    assert_eq!(get_outcome(&cluster, TABLET, write), expected);

    confirm_roles(&mut cluster, 0, &[(TABLET, &[Role::Writer])])?;
    finish_scenario(&mut cluster)?;
    assert_eq!(get_outcome(&cluster, TABLET, write), expected);
    assert_eq!(sum_stock(&cluster, TABLET, "north"), 0);
    Ok(())
}

/// Node 0 and then the tablet write concurrently. The hubs confirm that, and the tablet learns only of its removal.
/// The tablet's last operation must be one that the hubs apply.
fn check_applied_after_removal(
    mut cluster: Cluster,
    hub_operation: &str,
    tablet_operations: &[&str],
) -> TestResult {
    (0..TABLET).for_each(|node| cluster.stall_bulk_lane(node));
    let mut write = save_operations(&mut cluster, 0, &[hub_operation])?;
    for operation in tablet_operations {
        run_seconds(&mut cluster, 1)?;
        write = save_operations(&mut cluster, TABLET, &[operation])?;
    }
    run_seconds(&mut cluster, 1)?;
    cluster.heal_network();
    cluster.isolate_nodes(&[TABLET]);
    run_seconds(&mut cluster, 40)?;
    confirm_roles(&mut cluster, 0, &[(TABLET, &[])])?;
    run_seconds(&mut cluster, 5)?;
    cluster.heal_network();
    run_seconds(&mut cluster, 30)?;
    assert!(read_view(&cluster, TABLET).revocation().is_some());
    assert!(!find_receipt(&cluster, TABLET, write).unwrap().is_confirmed);
    assert_eq!(get_outcome(&cluster, 0, write), Outcome::Applied);
    assert_eq!(get_outcome(&cluster, TABLET, write), Outcome::Applied);
    assert!(
        read_view(&cluster, TABLET)
            .find_effective_revocation()
            .is_some()
    );

    cluster.isolate_nodes(&[TABLET]);
    restart_node(&mut cluster, TABLET, true)?;
    assert_eq!(get_outcome(&cluster, TABLET, write), Outcome::Applied);
    confirm_roles(&mut cluster, 0, &[(TABLET, &[Role::Writer])])?;
    finish_scenario(&mut cluster)
}

#[test]
fn a_removed_device_keeps_an_applied_issue_that_follows_its_rejected_acceptance() -> TestResult {
    let offer = r#"{"type":"handoff.offer","handoff":"W1","from":"north","to":"camp","item":"rice","quantity":100}"#;
    let acceptance = r#"{"type":"handoff.accept","handoff":"W1"}"#;
    let issue = r#"{"type":"stock.issue","site":"camp","item":"rice","quantity":40}"#;
    let mut cluster = start_with_stock(0)?;
    save_operations(&mut cluster, 0, &[offer])?;
    run_seconds(&mut cluster, 5)?;
    check_applied_after_removal(cluster, acceptance, &[acceptance, issue])
}

#[test]
fn a_removed_device_shows_an_issue_as_applied_that_only_its_own_view_rejected() -> TestResult {
    let [receive, issue] = ["receive", "issue"].map(|kind| format_stock_operation(kind, 150));
    check_applied_after_removal(start_with_stock(0)?, &receive, &[&issue])
}

/// Stops node 3 before it learns that its write is confirmed. A snapshot then passes that write and `roles`.
fn change_roles_behind_snapshot(roles: &[Role]) -> Result<Cluster, Violation> {
    let mut config = create_config(2);
    (config.network.min_delay, config.network.max_delay) =
        (LINK_DELAY, LINK_DELAY + LINK_DELAY / 100);
    let mut cluster = start_cluster_with(config)?;
    for node in [0, 1, 2, TABLET] {
        cluster.stall_bulk_lane(node);
    }
    let write = save_operations(&mut cluster, 3, &[PUT])?;
    run_seconds(&mut cluster, 1)?;
    cluster.stop_node(3, false);
    cluster.heal_network();
    wait_until_confirmed(&mut cluster, write)?;
    confirm_roles(&mut cluster, 0, &[(TABLET, roles)])?;
    write_history(&mut cluster, 40)?;
    Ok(cluster)
}

#[test]
fn a_hub_that_a_snapshot_adds_supplies_the_skipped_outcomes_at_once() -> TestResult {
    let mut cluster = change_roles_behind_snapshot(CONFIRMER_ROLES)?;
    for hub in 0..3 {
        cluster.block_direction(hub, 3);
        cluster.block_direction(3, hub);
    }
    cluster.start_node(3)?;
    cluster.run_until(TIMEOUT, |cluster| {
        get_status(cluster, 3).snapshot_download.is_some()
    })?;
    run_seconds(&mut cluster, 4)?;
    assert_eq!(count_fast_forwards(&cluster, 3), 1);
    finish_scenario(&mut cluster)
}

#[test]
fn a_removal_in_a_snapshot_that_awaits_installation_applies_after_a_restart() -> TestResult {
    let mut cluster = change_roles_behind_snapshot(&[])?;
    cluster.stop_node(TABLET, false);
    cluster.start_node(3)?;
    cluster.run_until(TIMEOUT, |cluster| {
        (get_status(cluster, 3).problems.concat()).contains("skipped by a snapshot")
    })?;
    cluster.isolate_nodes(&[3, TABLET]);
    restart_node(&mut cluster, 3, false)?;
    let write = save_operations(&mut cluster, 3, &[PUT])?;
    run_seconds(&mut cluster, 5)?;
    assert_eq!(count_fast_forwards(&cluster, 3), 0);
    cluster.start_node(TABLET)?;
    run_seconds(&mut cluster, 30)?;
    assert_eq!(find_receipt(&cluster, TABLET, write), None);
    finish_scenario(&mut cluster)
}

#[test]
fn a_removed_device_gets_its_revocation_through_a_former_hub() -> TestResult {
    let (former_hub, device) = (2, 3);
    let mut cluster = start_cluster(3, 1)?;
    cluster.isolate_nodes(&[device]);
    run_seconds(&mut cluster, 10)?;
    let write = save_operations(&mut cluster, device, &[PUT])?;
    cluster.stop_node(device, false);
    confirm_roles(&mut cluster, 0, &[(former_hub, &[Role::Writer])])?;
    confirm_roles(&mut cluster, 0, &[(device, &[])])?;
    run_seconds(&mut cluster, 5)?;
    cluster.heal_network();
    for hub in 0..former_hub {
        cluster.block_direction(hub, device);
        cluster.block_direction(device, hub);
    }
    cluster.start_node(device)?;
    run_seconds(&mut cluster, 60)?;
    assert_eq!(
        find_receipt(&cluster, device, write).unwrap().outcome,
        Outcome::Rejected(Reason::WRITER_REVOKED)
    );
    finish_scenario(&mut cluster)
}

#[test]
fn a_readmitted_writer_whose_view_lags_answers_catching_up() -> TestResult {
    let (mut cluster, device) = (start_cluster(1, 1)?, 1);
    confirm_roles(&mut cluster, 0, &[(device, &[kumo_chain::Role::Reader])])?;
    cluster.set_view_delay(device, std::time::Duration::from_secs(20));
    confirm_roles(&mut cluster, 0, &[(device, ADMIN_ROLES)])?;
    let write = cluster.write_operations(device, &[PUT], false)?;
    let expected = kumo_sim::WriteState::Refused(kumo_replica::RequestError::CatchingUp);
    assert_eq!(wait_for_reply(&mut cluster, write)?, expected);
    Ok(())
}
