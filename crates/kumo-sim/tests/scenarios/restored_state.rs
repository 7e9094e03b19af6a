//! What a node must regain after a restart: the data that its disk lost, and the requests that it had accepted.

use std::time::Duration;

use kumo_chain::{Change, Member, Role};
use kumo_replica::{OperatorRequest, Reply, Request, RequestError};
use kumo_sim::{Cluster, NodeId, Violation, WriteId, WriteState};

use crate::support::*;

const DEVICE: NodeId = 3;

/// Repeats a write until `node` no longer answers that it is catching up.
fn save_first_write(cluster: &mut Cluster, node: NodeId) -> Result<WriteId, Violation> {
    save_first_operation(cluster, node, PUT, false)
}

fn save_first_operation(
    cluster: &mut Cluster,
    node: NodeId,
    operation: &str,
    precheck: bool,
) -> Result<WriteId, Violation> {
    let deadline = cluster.now() + TIMEOUT;
    loop {
        let write = cluster.write_operations(node, &[operation], precheck)?;
        match wait_for_reply(cluster, write)? {
            WriteState::Saved(_) => return Ok(write),
            state => assert_eq!(state, WriteState::Refused(RequestError::CatchingUp)),
        }
        assert!(cluster.now() < deadline, "node {node} accepts no write");
        cluster.run_for(Duration::from_millis(10))?;
    }
}

#[test]
fn a_node_that_lost_data_catches_up_before_its_first_write() -> TestResult {
    for (node, is_damaged) in [(1, false), (DEVICE, false), (DEVICE, true)] {
        let mut cluster = start_cluster(3, 1)?;
        confirm_write(&mut cluster, 0)?;
        let backup = cluster.back_up_disk(node);
        let shown_write = confirm_write(&mut cluster, node)?;
        run_seconds(&mut cluster, 3)?;
        cluster.stop_node(node, is_damaged);
        match is_damaged {
            true => cluster.truncate_file(node, "history"),
            false => cluster.restore_disk(node, &backup),
        }
        cluster.start_node(node)?;
        save_first_write(&mut cluster, node)?;
        let chain = cluster.get_storage(node).unwrap().chain().unwrap();
        let WriteState::Saved(id) = *cluster.get_write_state(shown_write) else {
            panic!("{shown_write:?} is not saved");
        };
        assert!(
            chain.get_log_length(&id.log) > id.index,
            "node {node} wrote before it caught up"
        );
        finish_scenario(&mut cluster)?;
    }
    Ok(())
}

#[test]
fn a_node_that_lost_data_and_reaches_no_peer_writes_after_its_search() -> TestResult {
    for node in [1, DEVICE] {
        let mut cluster = start_cluster(3, 1)?;
        let backup = cluster.back_up_disk(node);
        confirm_write(&mut cluster, node)?;
        run_seconds(&mut cluster, 1)?;
        cluster.isolate_nodes(&[node]);
        cluster.restore_disk(node, &backup);
        cluster.start_node(node)?;
        let started_at = cluster.now();
        save_first_write(&mut cluster, node)?;
        assert_eq!((cluster.now() - started_at).as_secs(), 5);
        finish_scenario(&mut cluster)?;
    }
    Ok(())
}

#[test]
fn a_node_that_lost_data_regains_unconfirmed_entries_before_its_first_write() -> TestResult {
    for (node, is_wiped) in [(5, false), (5, true), (1, false), (1, true)] {
        let mut cluster = start_cluster(5, 1)?;
        let backup = cluster.back_up_disk(node);
        confirm_write(&mut cluster, 0)?;
        run_seconds(&mut cluster, 1)?;
        (2..5).for_each(|hub| cluster.stop_node(hub, false));
        run_seconds(&mut cluster, 20)?;
        let receive = format_stock_operation("receive", 1);
        let shown_write = save_operations(&mut cluster, node, &[receive])?;
        run_seconds(&mut cluster, 10)?;
        assert!(find_receipt(&cluster, 0, shown_write).is_some());
        match is_wiped {
            true => cluster.wipe_disk(node),
            false => cluster.restore_disk(node, &backup),
        }
        cluster.start_node(node)?;
        // The precheck passes only on a view with `shown_write`. A hub serves no read of that view without a quorum.
        save_first_operation(
            &mut cluster,
            node,
            &format_stock_operation("issue", 1),
            true,
        )?;
        if node == 5 {
            wait_until_readable(&mut cluster, node)?;
            assert!(
                find_receipt(&cluster, node, shown_write).is_some(),
                "is_wiped is {is_wiped}"
            );
        }
        finish_scenario(&mut cluster)?;
    }
    Ok(())
}

#[test]
fn a_device_whose_files_are_restored_without_a_reboot_regains_unconfirmed_entries_first() {
    check_restore_without_reboot(Cluster::restore_files);
}

#[test]
fn a_device_whose_file_system_is_rolled_back_without_a_reboot_regains_unconfirmed_entries_first() {
    check_restore_without_reboot(Cluster::restore_disk);
}

fn check_restore_without_reboot(restore: fn(&mut Cluster, NodeId, &kumo_sim::Backup)) {
    let mut cluster = start_cluster(3, 1).unwrap();
    confirm_write(&mut cluster, 0).unwrap();
    cluster.stop_node(1, false);
    cluster.stop_node(2, false);
    run_seconds(&mut cluster, 20).unwrap();
    let backup = cluster.back_up_disk(DEVICE);
    let shown_write = save_operations(&mut cluster, DEVICE, &[PUT]).unwrap();
    let is_uploaded = |cluster: &Cluster| find_receipt(cluster, 0, shown_write).is_some();
    cluster.run_until(TIMEOUT, is_uploaded).unwrap();
    restore(&mut cluster, DEVICE, &backup);
    cluster.start_node(DEVICE).unwrap();
    save_first_write(&mut cluster, DEVICE).unwrap();
    let is_regained = |cluster: &Cluster| find_receipt(cluster, DEVICE, shown_write).is_some();
    let was_regained = is_regained(&cluster);
    cluster.run_until(TIMEOUT, is_regained).unwrap();
    assert!(
        was_regained,
        "the device wrote without an entry that it had shown"
    );
}

#[test]
fn an_only_hub_serves_no_view_without_a_checkpoint_that_it_sent_before_its_sync() -> TestResult {
    let mut cluster = start_cluster(1, 1)?;
    confirm_write(&mut cluster, 1)?;
    run_seconds(&mut cluster, 1)?;
    let backup = cluster.back_up_disk(0);
    cluster.set_sync_delay(0, Duration::from_millis(300));
    let write = save_operations(&mut cluster, 1, &[PUT])?;
    let is_shown_as_confirmed = |cluster: &Cluster, node| {
        find_receipt(cluster, node, write).is_some_and(|receipt| receipt.is_confirmed)
    };
    cluster.run_until(TIMEOUT, |cluster| is_shown_as_confirmed(cluster, 1))?;
    assert!(!is_shown_as_confirmed(&cluster, 0));
    cluster.restore_disk(0, &backup);
    cluster.set_sync_delay(0, Duration::ZERO);
    cluster.isolate_nodes(&[0]);
    for _ in 0..2 {
        cluster.stop_node(0, false);
        cluster.start_node(0)?;
        run_seconds(&mut cluster, 20)?;
        assert!(cluster.get_view(0).is_none(), "the hub serves its old view");
    }
    cluster.heal_network();
    wait_until_readable(&mut cluster, 0)?;
    assert!(is_shown_as_confirmed(&cluster, 0));
    cluster.trust_disk(0)?;
    confirm_write(&mut cluster, 1)?;
    finish_scenario(&mut cluster)
}

fn approve_admin(cluster: &mut Cluster, hub: NodeId) -> TestResult {
    let request = OperatorRequest::ApproveAdmin(format!("node-{DEVICE}"));
    let reply = cluster.run_command(hub, Request::Recover(request))?;
    assert!(matches!(reply, Ok(Reply::MissingApprovals(_))), "{reply:?}");
    Ok(())
}

fn has_role(cluster: &Cluster, node: NodeId, role: Role) -> bool {
    let key = cluster.get_keypair(node).public_key();
    cluster.chain().membership().get_roles(&key).contains(role)
}

#[test]
fn an_approval_of_an_admin_outlasts_restarts_for_one_hour() -> TestResult {
    for (delay_seconds, is_admin_expected) in [(1, true), (1801, false)] {
        let mut cluster = start_cluster(3, 1)?;
        approve_admin(&mut cluster, 0)?;
        for _ in 0..2 {
            for hub in 0..3 {
                restart_node(&mut cluster, hub, true)?;
                cluster.converge()?;
            }
            run_seconds(&mut cluster, delay_seconds)?;
        }
        approve_admin(&mut cluster, 1)?;
        run_seconds(&mut cluster, 5)?;
        assert_eq!(has_role(&cluster, DEVICE, Role::Admin), is_admin_expected);
    }
    Ok(())
}

#[test]
fn an_approval_that_took_effect_does_not_count_again_after_a_restart() -> TestResult {
    let mut cluster = start_cluster(3, 1)?;
    (0..2).try_for_each(|hub| approve_admin(&mut cluster, hub))?;
    cluster.run_until(TIMEOUT, |cluster| has_role(cluster, DEVICE, Role::Admin))?;
    confirm_roles(&mut cluster, 0, &[(DEVICE, &[Role::Writer])])?;
    (0..3).try_for_each(|hub| restart_node(&mut cluster, hub, false))?;
    run_seconds(&mut cluster, 20)?;
    assert!(!has_role(&cluster, DEVICE, Role::Admin));
    Ok(())
}

#[test]
fn an_approval_that_took_effect_while_its_hub_was_stopped_does_not_count_again() -> TestResult {
    let mut cluster = start_cluster(3, 1)?;
    approve_admin(&mut cluster, 0)?;
    run_seconds(&mut cluster, 1)?;
    cluster.stop_node(0, false);
    confirm_write(&mut cluster, 1)?;
    approve_admin(&mut cluster, 1)?;
    cluster.run_until(TIMEOUT, |cluster| has_role(cluster, DEVICE, Role::Admin))?;
    confirm_roles(&mut cluster, 2, &[(DEVICE, &[Role::Writer])])?;
    cluster.start_node(0)?;
    run_seconds(&mut cluster, 20)?;
    approve_admin(&mut cluster, 1)?;
    run_seconds(&mut cluster, 5)?;
    assert!(!has_role(&cluster, DEVICE, Role::Admin));
    approve_admin(&mut cluster, 0)?;
    cluster.run_until(TIMEOUT, |cluster| has_role(cluster, DEVICE, Role::Admin))
}

fn get_confirmed_length(cluster: &Cluster, node: NodeId) -> u64 {
    let chain = cluster.get_storage(node).unwrap().chain().unwrap();
    chain.confirmed_length()
}

#[test]
fn a_lagging_device_does_not_end_the_peer_search_of_a_restored_node() -> TestResult {
    let (mut cluster, lagging_device) = (start_cluster(3, 2)?, DEVICE + 1);
    confirm_write(&mut cluster, 0)?;
    run_seconds(&mut cluster, 3)?;
    let backup = cluster.back_up_disk(DEVICE);
    cluster.stop_node(lagging_device, false);
    confirm_write(&mut cluster, DEVICE)?;
    let expected_length = cluster.chain().confirmed_length();
    run_seconds(&mut cluster, 3)?;
    // The power loss clears the boot marker, so only the damaged file shows the loss.
    cluster.stop_node(DEVICE, true);
    cluster.restore_disk(DEVICE, &backup);
    cluster.truncate_file(DEVICE, "history");
    cluster.isolate_nodes(&[DEVICE, lagging_device]);
    cluster.start_node(lagging_device)?;
    run_seconds(&mut cluster, 10)?;
    cluster.start_node(DEVICE)?;
    run_seconds(&mut cluster, 3)?;
    let write = cluster.write_operations(DEVICE, &[PUT], false)?;
    assert_eq!(
        wait_for_reply(&mut cluster, write)?,
        WriteState::Refused(RequestError::CatchingUp)
    );
    finish_scenario(&mut cluster)?;
    assert!(get_confirmed_length(&cluster, DEVICE) >= expected_length);
    Ok(())
}

#[test]
fn a_restored_node_waits_for_a_checkpoint_whose_download_exceeds_60_seconds() -> TestResult {
    let create_change = |index: u32| {
        let seed = kumo_log::Hash::compute("member", &[&index.to_le_bytes()]);
        Change::Put(Member {
            name: format!("{index:0120}"),
            key: kumo_log::Keypair::from_seed(seed.0).public_key(),
            roles: [Role::Reader].into(),
        })
    };
    let mut cluster = start_cluster(3, 1)?;
    let backup = cluster.back_up_disk(DEVICE);
    let change = cluster.change_membership(0, (0..2000).map(create_change).collect())?;
    wait_until_confirmed(&mut cluster, change)?;
    let expected_length = cluster.chain().confirmed_length();
    run_seconds(&mut cluster, 3)?;
    cluster.restore_disk(DEVICE, &backup);
    cluster.set_lane_rate(Some(4_000));
    cluster.start_node(DEVICE)?;
    for _ in 0..70 {
        run_seconds(&mut cluster, 1)?;
        cluster.report_bulk_progress(DEVICE);
    }
    assert!(get_confirmed_length(&cluster, DEVICE) < expected_length);
    save_first_write(&mut cluster, DEVICE)?;
    assert!(
        get_confirmed_length(&cluster, DEVICE) >= expected_length,
        "the node wrote during its download"
    );
    Ok(())
}

/// Restores the only hub to before a checkpoint that device 1 has, and trusts its disk while they are unlinked.
fn trust_restored_hub(seed: u64) -> Result<Cluster, Violation> {
    let mut config = kumo_sim::ClusterConfig::new(1, 1);
    config.seed = seed;
    let mut cluster = start_cluster_with(config)?;
    confirm_write(&mut cluster, 1)?;
    run_seconds(&mut cluster, 1)?;
    let backup = cluster.back_up_disk(0);
    // The hub has not shown the lost checkpoint to its own clients.
    cluster.set_view_delay(0, Duration::from_secs(10));
    confirm_write(&mut cluster, 1)?;
    run_seconds(&mut cluster, 1)?;
    cluster.restore_disk(0, &backup);
    cluster.isolate_nodes(&[0]);
    cluster.start_node(0)?;
    cluster.trust_disk(0)?;
    Ok(cluster)
}

#[test]
fn a_trusted_hub_fetches_a_longer_chain_that_connects_just_before_its_election() -> TestResult {
    for seed in 0..4 {
        let mut cluster = trust_restored_hub(seed)?;
        cluster.heal_network();
        cluster.run_until(TIMEOUT, |cluster| {
            let status = get_status(cluster, 0);
            status.known_checkpoint_count > status.checkpoint_count
        })?;
        cluster.stall_bulk_lane(1);
        run_seconds(&mut cluster, 2)?;
        cluster.heal_network();
        confirm_write(&mut cluster, 1)?;
        finish_scenario(&mut cluster)?;
    }
    Ok(())
}

#[test]
fn a_backup_with_higher_ballots_than_the_marker_is_not_current() -> TestResult {
    for is_file_copy in [false, true] {
        let mut cluster = start_cluster(1, 0)?;
        confirm_write(&mut cluster, 0)?;
        run_seconds(&mut cluster, 1)?;
        let older_backup = cluster.back_up_disk(0);
        for _ in 0..4 {
            restart_node(&mut cluster, 0, false)?;
            run_seconds(&mut cluster, 10)?;
        }
        let backup = cluster.back_up_disk(0);
        // Like `recover follow`, this lowers the ballots.
        cluster.stop_node(0, true);
        cluster.restore_disk(0, &older_backup);
        cluster.start_node(0)?;
        run_seconds(&mut cluster, 60)?;
        let get_state = |cluster: &Cluster| get_status(cluster, 0).confirmer_state;
        assert_eq!(
            get_state(&cluster),
            Some(kumo_replica::ConfirmerState::Current)
        );
        if is_file_copy {
            cluster.restore_files(0, &backup);
        } else {
            confirm_write(&mut cluster, 0)?;
            run_seconds(&mut cluster, 1)?;
            cluster.restore_disk(0, &backup);
        }
        cluster.start_node(0)?;
        run_seconds(&mut cluster, 60)?;
        assert_eq!(
            get_state(&cluster),
            Some(kumo_replica::ConfirmerState::Recovering),
            "is_file_copy {is_file_copy}"
        );
    }
    Ok(())
}
