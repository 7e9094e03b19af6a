//! Quorums, idle clusters and confirmers that lose state (Autobase, etcd).

use std::time::Duration;

use kumo_replica::ConfirmerState;
use kumo_sim::ClusterConfig;

use crate::support::*;

#[test]
fn the_last_write_is_confirmed_and_afterwards_no_log_grows() -> TestResult {
    let mut cluster = start_cluster(3, 1)?;
    for node in [3, 0] {
        confirm_write(&mut cluster, node)?;
        run_seconds(&mut cluster, 2)?;
        let chain = cluster.chain().clone();
        run_seconds(&mut cluster, 60)?;
        assert_eq!(cluster.chain(), &chain);
        for node in 0..4 {
            assert_eq!(read_view(&cluster, node).length(), chain.confirmed_length());
            assert_eq!(
                cluster
                    .get_storage(node)
                    .unwrap()
                    .graph()
                    .unwrap()
                    .memory_bytes(),
                0
            );
        }
    }
    Ok(())
}

#[test]
fn each_majority_of_five_confirms_while_the_rest_are_offline() -> TestResult {
    let mut cluster = start_cluster(5, 1)?;
    for round in 0..5 {
        let offline = [round, (round + 1) % 5];
        cluster.heal_network();
        cluster.isolate_nodes(&offline);
        let minority_write = save_operations(&mut cluster, round, &[PUT])?;
        confirm_write(&mut cluster, 5)?;
        assert!(!cluster.is_confirmed(minority_write));
    }
    finish_scenario(&mut cluster)
}

#[test]
fn separated_minorities_confirm_nothing_and_converge_after_healing() -> TestResult {
    let mut cluster = start_cluster(4, 2)?;
    cluster.isolate_nodes(&[0, 1, 4]);
    let count = cluster.chain().checkpoint_count();
    for node in 0..6 {
        save_operations(&mut cluster, node, &[PUT])?;
        run_seconds(&mut cluster, 3)?;
    }
    assert_eq!(cluster.chain().checkpoint_count(), count);
    assert!((0..6).all(|node| !get_status(&cluster, node).has_quorum));
    assert_eq!(
        read_view(&cluster, 4).digest(),
        read_view(&cluster, 0).digest()
    );
    finish_scenario(&mut cluster)
}

#[test]
fn fifteen_confirmers_confirm_with_seven_stopped_and_not_with_eight() -> TestResult {
    let mut cluster = start_cluster(15, 1)?;
    (0..7).for_each(|hub| cluster.stop_node(hub, false));
    confirm_write(&mut cluster, 15)?;
    cluster.stop_node(7, false);
    let write = save_operations(&mut cluster, 15, &[PUT])?;
    run_seconds(&mut cluster, 10)?;
    assert!(!cluster.is_confirmed(write));
    finish_scenario(&mut cluster)
}

#[test]
fn eight_of_fifteen_confirmers_keep_confirming_through_repeated_partitions() -> TestResult {
    let mut config = ClusterConfig::new(15, 0);
    config.network.min_delay = Duration::from_millis(40);
    config.network.max_delay = Duration::from_millis(60);
    let mut cluster = start_cluster_with(config)?;
    let mut leader = find_leader(&cluster);
    for round in 0..10 {
        let minority: Vec<_> = (0..7).map(|offset| (leader + offset) % 15).collect();
        cluster.isolate_nodes(&minority);
        let (writer, started_at) = ((leader + 7) % 15, cluster.now());
        confirm_write(&mut cluster, writer)?;
        let elapsed = cluster.now() - started_at;
        assert!(elapsed.as_secs() < 8, "round {round}: {elapsed:?}");
        cluster.heal_network();
        run_seconds(&mut cluster, 2)?;
        leader = find_leader_of(&cluster, writer);
    }
    finish_scenario(&mut cluster)
}

#[test]
fn the_hub_shared_by_two_quorums_does_not_vote_after_a_wipe_or_a_restore() -> TestResult {
    for is_wipe in [true, false] {
        let mut cluster = start_cluster(3, 0)?;
        let backup = cluster.back_up_disk(1);
        cluster.isolate_nodes(&[2]);
        confirm_write(&mut cluster, 0)?;
        if is_wipe {
            cluster.wipe_disk(1)
        } else {
            cluster.restore_disk(1, &backup)
        }
        cluster.heal_network();
        cluster.isolate_nodes(&[0]);
        cluster.start_node(1)?;
        let write = save_operations(&mut cluster, 2, &[PUT])?;
        run_seconds(&mut cluster, 20)?;
        assert!(!cluster.is_confirmed(write) && cluster.get_view(1).is_none());
        assert_eq!(
            get_status(&cluster, 1).confirmer_state,
            Some(ConfirmerState::Recovering)
        );
        finish_scenario(&mut cluster)?;
    }
    Ok(())
}

#[test]
fn after_every_hub_reboots_confirmation_waits_for_all_or_for_trusted_disks() -> TestResult {
    let mut cluster = start_cluster(3, 0)?;
    confirm_write(&mut cluster, 0)?;
    (0..3).for_each(|hub| cluster.stop_node(hub, true));
    (0..2).try_for_each(|hub| restart_node(&mut cluster, hub, true))?;
    let write = save_operations(&mut cluster, 0, &[PUT])?;
    run_seconds(&mut cluster, 20)?;
    assert!(!cluster.is_confirmed(write) && get_status(&cluster, 0).confirmation_wait.is_some());
    (0..2).try_for_each(|hub| cluster.trust_disk(hub))?;
    wait_until_confirmed(&mut cluster, write)?;
    finish_scenario(&mut cluster)
}

/// Reboots hub 0, and requires that it confirms a write with no operator's command.
fn check_confirmation_after_reboot(cluster: &mut kumo_sim::Cluster) -> TestResult {
    restart_node(cluster, 0, true)?;
    let write = save_operations(cluster, 0, &[PUT])?;
    run_seconds(cluster, 120)?;
    let is_confirmed = cluster.is_confirmed(write);
    cluster.trust_disk(0)?;
    wait_until_confirmed(cluster, write)?;
    assert!(is_confirmed, "an intact majority waits for trust-disk");
    Ok(())
}

#[test]
#[should_panic(expected = "an intact majority waits for trust-disk")]
fn known_issue_a_stopped_and_a_rebooted_hub_of_three_need_an_operator() {
    let mut cluster = start_cluster(3, 0).unwrap();
    cluster.stop_node(2, false);
    check_confirmation_after_reboot(&mut cluster).unwrap();
}

#[test]
#[should_panic(expected = "an intact majority waits for trust-disk")]
fn known_issue_a_rebooted_single_hub_without_a_plan_needs_an_operator() {
    let mut config = kumo_sim::ClusterConfig::new(1, 0);
    config.planned_confirmer_count = Some(kumo_chain::UNPLANNED_CONFIRMER_COUNT);
    check_confirmation_after_reboot(&mut start_cluster_with(config).unwrap()).unwrap();
}

#[test]
fn a_restored_image_and_a_lagging_hub_wait_for_the_hub_that_has_their_checkpoint() -> TestResult {
    let (restored, lagging, holder) = (0, 1, 2);
    let mut cluster = start_cluster(3, 0)?;
    let image = cluster.back_up_disk(restored);
    cluster.stop_node(lagging, false);
    confirm_write(&mut cluster, holder)?;
    cluster.stop_node(holder, false);
    cluster.restore_disk(restored, &image);
    cluster.start_node(lagging)?;
    restart_node(&mut cluster, restored, true)?;
    wait_until_readable(&mut cluster, lagging)?;
    let write = save_operations(&mut cluster, lagging, &[PUT])?;
    run_seconds(&mut cluster, 120)?;
    assert!(!cluster.is_confirmed(write));
    finish_scenario(&mut cluster)
}

#[test]
fn a_leader_with_a_full_disk_does_not_stop_confirmation() -> TestResult {
    let mut cluster = start_cluster(3, 1)?;
    let leader = find_leader(&cluster);
    cluster.set_free_bytes(leader, Some(0));
    confirm_write(&mut cluster, (leader + 1) % 3)?;
    assert!(cluster.get_view(leader).is_some());
    finish_scenario(&mut cluster)
}

#[test]
fn a_leader_whose_disk_fills_at_any_write_is_replaced_before_the_election_timeout() -> TestResult {
    for free_bytes in (0..2000).step_by(50) {
        let mut cluster = start_cluster(3, 0)?;
        let leader = find_leader(&cluster);
        cluster.set_free_bytes(leader, Some(free_bytes));
        for _ in 0..3 {
            let started_at = cluster.now();
            confirm_write(&mut cluster, (leader + 1) % 3)?;
            let elapsed = cluster.now() - started_at;
            assert!(elapsed.as_millis() < 750, "{free_bytes} bytes: {elapsed:?}");
        }
    }
    Ok(())
}

#[test]
fn a_leader_that_reaches_the_majority_only_through_a_full_disk_is_replaced() -> TestResult {
    let mut cluster = start_cluster(5, 0)?;
    let leader = find_leader(&cluster);
    let [relay, majority @ ..] = [1, 2, 3, 4].map(|offset| (leader + offset) % 5);
    majority
        .iter()
        .for_each(|hub| cluster.block_direction(*hub, leader));
    run_seconds(&mut cluster, 10)?;
    cluster.set_free_bytes(relay, Some(0));
    confirm_write(&mut cluster, majority[0])?;
    finish_scenario(&mut cluster)
}

#[test]
fn a_device_whose_hub_has_a_full_disk_is_confirmed_once_space_returns() -> TestResult {
    let mut cluster = start_cluster(1, 1)?;
    cluster.set_free_bytes(0, Some(0));
    let write = save_operations(&mut cluster, 1, &[PUT])?;
    run_seconds(&mut cluster, 10)?;
    assert!(!cluster.is_confirmed(write));
    cluster.set_free_bytes(0, None);
    wait_until_confirmed(&mut cluster, write)
}

#[test]
fn a_leader_that_cannot_hear_is_replaced() -> TestResult {
    let mut cluster = start_cluster(3, 0)?;
    let leader = find_leader(&cluster);
    let followers = [(leader + 1) % 3, (leader + 2) % 3];
    followers
        .iter()
        .for_each(|follower| cluster.block_direction(*follower, leader));
    confirm_write(&mut cluster, followers[0])?;
    assert_ne!(
        get_status(&cluster, followers[0]).leader,
        Some(format!("node-{leader}"))
    );
    finish_scenario(&mut cluster)
}
