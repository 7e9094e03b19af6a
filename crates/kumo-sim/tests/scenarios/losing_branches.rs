//! What nodes show of the losing branch of a fork, and of the entries that follow it.

use std::time::Duration;

use kumo_log::{EntryId, LogWriter, batch::Batch};
use kumo_sim::{Cluster, NodeId, WriteId, WriteState};
use kumo_view::Displacement;

use crate::snapshots::{count_fast_forwards, create_config, write_history};
use crate::support::*;

const DEVICE: NodeId = 3;

fn find_displacement(cluster: &Cluster, node: NodeId, write: WriteId) -> Option<Displacement> {
    let WriteState::Saved(id) = *cluster.get_write_state(write) else {
        panic!("{write:?} is not saved");
    };
    read_view(cluster, node).find_displacement(id)
}

/// Forks [`DEVICE`], and confirms its longer branch. Returns the isolated losing copy, and its write.
fn confirm_longer_branch(cluster: &mut Cluster) -> Result<(NodeId, WriteId), kumo_sim::Violation> {
    let clone = cluster.fork_node(DEVICE)?;
    cluster.isolate_nodes(&[clone]);
    run_seconds(cluster, 7)?;
    let losing = save_operations(cluster, clone, &[PUT; 3])?;
    let winning = save_operations(cluster, DEVICE, &[PUT; 6])?;
    wait_until_confirmed(cluster, winning)?;
    cluster.stop_node(DEVICE, false);
    Ok((clone, losing))
}

fn check_fork_report(cluster: &mut Cluster, clone: NodeId, losing: WriteId) -> TestResult {
    cluster.run_until(TIMEOUT, |cluster| !cluster.is_member(DEVICE))?;
    run_seconds(cluster, 2)?;
    restart_node(cluster, clone, true)?;
    assert_eq!(
        find_displacement(cluster, clone, losing),
        Some(Displacement::Discarded)
    );
    let problems = get_status(cluster, clone).problems.concat();
    assert!(problems.contains("two branches"), "{problems}");
    Ok(())
}

#[test]
fn a_losing_copy_that_returns_through_a_snapshot_reports_the_fork() -> TestResult {
    let mut cluster = start_cluster_with(create_config(1))?;
    let (clone, losing) = confirm_longer_branch(&mut cluster)?;
    write_history(&mut cluster, 40)?;
    cluster.heal_network();
    cluster.run_until(TIMEOUT, |cluster| count_fast_forwards(cluster, clone) == 1)?;
    assert!(find_displacement(&cluster, clone, losing).is_some());
    check_fork_report(&mut cluster, clone, losing)
}

#[test]
fn a_crash_after_the_winning_checkpoint_hides_no_fork() -> TestResult {
    for (call_count, is_power_loss) in (0..8).flat_map(|count| [(count, false), (count, true)]) {
        let mut cluster = start_cluster(3, 1)?;
        let (clone, losing) = confirm_longer_branch(&mut cluster)?;
        cluster.crash_after_calls(clone, call_count, is_power_loss);
        cluster.heal_network();
        run_seconds(&mut cluster, 10)?;
        restart_node(&mut cluster, clone, is_power_loss)?;
        check_fork_report(&mut cluster, clone, losing)?;
    }
    Ok(())
}

#[test]
fn a_restored_device_that_returns_through_a_snapshot_keeps_its_key_and_receipts() -> TestResult {
    let mut cluster = start_cluster_with(create_config(1))?;
    cluster.isolate_nodes(&[DEVICE]);
    let write = save_operations(&mut cluster, DEVICE, &[PUT])?;
    let backup = cluster.back_up_disk(DEVICE);
    cluster.heal_network();
    confirm_write(&mut cluster, DEVICE)?;
    cluster.restore_disk(DEVICE, &backup);
    write_history(&mut cluster, 40)?;
    cluster.start_node(DEVICE)?;
    run_seconds(&mut cluster, 20)?;
    assert_eq!(count_fast_forwards(&cluster, DEVICE), 1);
    assert_eq!(find_displacement(&cluster, DEVICE, write), None);
    assert!(cluster.is_member(DEVICE));
    finish_scenario(&mut cluster)
}

#[test]
fn an_issue_that_follows_a_losing_branch_stays_in_the_view() -> TestResult {
    let (mut cluster, reader, honest) = (start_cluster(3, 3)?, 4, 5);
    save_operations(&mut cluster, 0, &[format_stock_operation("receive", 1)])?;
    cluster.converge()?;
    let clone = cluster.fork_node(DEVICE)?;
    cluster.isolate_nodes(&[reader, honest, clone]);
    run_seconds(&mut cluster, 7)?;
    let losing = save_operations(&mut cluster, clone, &[PUT; 3])?;
    confirm_write(&mut cluster, DEVICE)?;
    cluster.run_until(TIMEOUT, |cluster| {
        find_receipt(cluster, honest, losing).is_some()
    })?;
    save_operations(&mut cluster, honest, &[format_stock_operation("issue", 1)])?;
    cluster.run_until(TIMEOUT, |cluster| sum_stock(cluster, reader, "north") == 0)?;
    for node in [1, 2, DEVICE, clone] {
        cluster.stop_node(node, false);
    }
    cluster.heal_network();
    for _ in 0..2 {
        run_seconds(&mut cluster, 30)?;
        assert!(read_view(&cluster, reader).has_staged_writes());
        assert_eq!(sum_stock(&cluster, reader, "north"), 0);
        assert_eq!(
            read_view(&cluster, reader).digest(),
            read_view(&cluster, honest).digest()
        );
        restart_node(&mut cluster, reader, true)?;
    }
    finish_scenario(&mut cluster)
}

#[test]
fn a_neighbour_that_returns_through_a_snapshot_reports_the_losing_branch() -> TestResult {
    let (mut cluster, neighbour) = (start_cluster_with(create_config(2))?, DEVICE + 1);
    let clone = cluster.fork_node(DEVICE)?;
    cluster.isolate_nodes(&[clone, neighbour]);
    run_seconds(&mut cluster, 7)?;
    let losing = save_operations(&mut cluster, clone, &[PUT; 3])?;
    cluster.run_until(TIMEOUT, |cluster| {
        find_receipt(cluster, neighbour, losing).is_some()
    })?;
    let winning = save_operations(&mut cluster, DEVICE, &[PUT; 6])?;
    wait_until_confirmed(&mut cluster, winning)?;
    for node in [clone, DEVICE] {
        cluster.stop_node(node, false);
    }
    write_history(&mut cluster, 40)?;
    cluster.heal_network();
    cluster.run_until(TIMEOUT, |cluster| {
        count_fast_forwards(cluster, neighbour) == 1
    })?;
    cluster.run_until(TIMEOUT, |cluster| !cluster.is_member(DEVICE))
}

#[test]
fn a_write_on_a_view_from_before_a_discard_names_no_entry_that_the_view_lacks() -> TestResult {
    let (mut cluster, reader, honest) = (start_cluster(3, 3)?, 4, 5);
    cluster.converge()?;
    let clone = cluster.fork_node(DEVICE)?;
    cluster.isolate_nodes(&[reader, honest, clone]);
    run_seconds(&mut cluster, 7)?;
    let losing = save_operations(&mut cluster, clone, &[PUT; 3])?;
    confirm_write(&mut cluster, DEVICE)?;
    cluster.run_until(TIMEOUT, |cluster| {
        [reader, honest].map(|node| find_receipt(cluster, node, losing).is_some()) == [true; 2]
    })?;
    run_seconds(&mut cluster, 30)?;
    cluster.set_view_delay(reader, Duration::from_secs(40));
    let dependent = save_operations(&mut cluster, honest, &[PUT])?;
    run_seconds(&mut cluster, 2)?;
    for node in [1, 2, DEVICE, clone] {
        cluster.stop_node(node, false);
    }
    cluster.heal_network();
    cluster.run_until(TIMEOUT, |cluster| {
        (get_status(cluster, reader).problems.concat()).contains("close a forked log")
    })?;
    assert_eq!(find_receipt(&cluster, reader, dependent), None);
    save_operations(&mut cluster, reader, &[PUT])?;
    let view = read_view(&cluster, reader);
    assert!(!view.has_staged_writes());
    let items = view.read_history(view.length() - 1, 1).unwrap();
    let WriteState::Saved(dependent_id) = *cluster.get_write_state(dependent) else {
        panic!("{dependent:?} is not saved");
    };
    assert!((items[0].entry().heads).all(|head| head.log != dependent_id.log));

    cluster.set_view_delay(reader, Duration::ZERO);
    run_seconds(&mut cluster, 45)?;
    assert!(is_staged_in_view(&cluster, reader, dependent));
    let later_write = save_operations(&mut cluster, reader, &[PUT])?;
    assert!(is_staged_in_view(&cluster, reader, later_write));
    finish_scenario(&mut cluster)
}

#[test]
fn a_refetched_own_write_that_follows_a_losing_branch_stays_in_the_view() -> TestResult {
    let (mut cluster, restored, honest) = (start_cluster(3, 3)?, 4, 5);
    cluster.converge()?;
    let clone = cluster.fork_node(DEVICE)?;
    cluster.isolate_nodes(&[restored, honest, clone]);
    run_seconds(&mut cluster, 7)?;
    let losing = save_operations(&mut cluster, clone, &[PUT; 3])?;
    confirm_write(&mut cluster, DEVICE)?;
    let wait_until_shown = |cluster: &mut Cluster, node, write| {
        cluster.run_until(TIMEOUT, |cluster| {
            find_receipt(cluster, node, write).is_some()
        })
    };
    wait_until_shown(&mut cluster, restored, losing)?;
    save_operations(&mut cluster, restored, &[PUT])?;
    let backup = cluster.back_up_disk(restored);
    let refetched = save_operations(&mut cluster, restored, &[PUT])?;
    wait_until_shown(&mut cluster, honest, refetched)?;
    let dependent = save_operations(&mut cluster, honest, &[PUT])?;
    cluster.restore_disk(restored, &backup);
    cluster.start_node(restored)?;
    wait_until_readable(&mut cluster, restored)?;
    wait_until_shown(&mut cluster, restored, dependent)?;
    for node in [1, 2, DEVICE, clone] {
        cluster.stop_node(node, false);
    }
    cluster.heal_network();
    run_seconds(&mut cluster, 30)?;
    assert!(is_staged_in_view(&cluster, restored, refetched));
    assert!(is_staged_in_view(&cluster, restored, dependent));
    finish_scenario(&mut cluster)
}

#[test]
fn a_write_on_a_view_from_before_a_discard_names_no_staged_change() -> TestResult {
    let (mut cluster, admin, honest) = (start_cluster(3, 3)?, 4, 5);
    confirm_roles(&mut cluster, 0, &[(admin, ADMIN_ROLES)])?;
    cluster.converge()?;
    let clone = cluster.fork_node(DEVICE)?;
    cluster.isolate_nodes(&[admin, honest, clone]);
    run_seconds(&mut cluster, 7)?;
    let losing = save_operations(&mut cluster, clone, &[PUT; 3])?;
    confirm_write(&mut cluster, DEVICE)?;
    cluster.run_until(TIMEOUT, |cluster| {
        [admin, honest].map(|node| find_receipt(cluster, node, losing).is_some()) == [true; 2]
    })?;
    run_seconds(&mut cluster, 30)?;
    cluster.set_view_delay(admin, Duration::from_secs(40));
    save_operations(&mut cluster, honest, &[PUT])?;
    run_seconds(&mut cluster, 2)?;
    for node in [DEVICE, clone, honest] {
        cluster.stop_node(node, false);
    }
    cluster.heal_network();
    // The hubs answer the admin's probe, but get no proof with which to close the log.
    cluster.stall_bulk_lane(admin);
    cluster.run_until(TIMEOUT, |cluster| {
        (get_status(cluster, admin).problems.concat()).contains("close a forked log")
    })?;
    let change = cluster.change_membership(admin, Vec::new())?;
    run_seconds(&mut cluster, 2)?;
    save_operations(&mut cluster, admin, &[PUT])?;
    let view = read_view(&cluster, admin);
    assert!(!view.has_staged_writes());
    let items = view.read_history(view.length() - 1, 1).unwrap();
    assert!(
        (items[0].entry().heads).all(|head| view.get_log_length(&head.log) >= head.length),
        "the view has a held write without its dependency"
    );

    cluster.set_view_delay(admin, Duration::ZERO);
    let state = wait_for_reply(&mut cluster, change)?;
    assert!(matches!(state, WriteState::Saved(_)), "{state:?}");
    cluster.set_clock_offset(admin, -3_600_000);
    let later_write = save_operations(&mut cluster, admin, &[PUT])?;
    finish_scenario(&mut cluster)?;
    let get_position = |write| find_receipt(&cluster, 0, write).unwrap().position;
    assert!(get_position(change) < get_position(later_write));
    Ok(())
}

#[test]
fn the_other_branch_of_an_own_log_is_no_lost_data_after_a_restart() -> TestResult {
    let mut cluster = start_cluster(3, 1)?;
    let clone = cluster.fork_node(DEVICE)?;
    cluster.isolate_nodes(&[clone]);
    run_seconds(&mut cluster, 7)?;
    cluster.stop_node(1, false);
    cluster.stop_node(2, false);
    save_operations(&mut cluster, clone, &[PUT; 3])?;
    // 100 KB of entries make two runs.
    let value = "x".repeat(1000);
    let large_put = format!(r#"{{"type":"kv.put","key":"k","value":"{value}"}}"#);
    let write = save_operations(&mut cluster, DEVICE, &[&large_put; 100])?;
    cluster.run_until(TIMEOUT, |cluster| find_receipt(cluster, 0, write).is_some())?;
    run_seconds(&mut cluster, 2)?;
    cluster.heal_network();
    cluster.run_until(TIMEOUT, |cluster| {
        (get_status(cluster, clone).problems.concat()).contains("two branches")
    })?;
    restart_node(&mut cluster, clone, false)?;
    let storage = cluster.get_storage(clone).unwrap();
    assert_eq!(storage.list_detached_ranges(), []);
    save_operations(&mut cluster, clone, &[PUT])?;
    assert!(!read_view(&cluster, clone).has_staged_writes());
    Ok(())
}

/// Crashes a copy with three losing writes at each I/O call after it reconnects. The winning branch has
/// `winning_length` entries.
fn check_discards_after_crashes(winning_length: usize) -> TestResult {
    for (call_count, is_power_loss) in (0..8).flat_map(|count| [(count, false), (count, true)]) {
        let mut cluster = start_cluster(3, 1)?;
        let clone = cluster.fork_node(DEVICE)?;
        cluster.isolate_nodes(&[clone]);
        run_seconds(&mut cluster, 7)?;
        let losing_writes = (0..3)
            .map(|_| save_operations(&mut cluster, clone, &[PUT]))
            .collect::<Result<Vec<_>, _>>()?;
        let winning = save_operations(&mut cluster, DEVICE, &vec![PUT; winning_length])?;
        wait_until_confirmed(&mut cluster, winning)?;
        run_seconds(&mut cluster, 2)?;
        // Without a quorum, the key is not removed before `clone` has the checkpoint.
        for node in [1, 2, DEVICE] {
            cluster.stop_node(node, false);
        }
        cluster.crash_after_calls(clone, call_count, is_power_loss);
        cluster.heal_network();
        run_seconds(&mut cluster, 30)?;
        restart_node(&mut cluster, clone, is_power_loss)?;
        run_seconds(&mut cluster, 30)?;
        cluster.start_node(1)?;
        for write in losing_writes {
            check_fork_report(&mut cluster, clone, write)?;
        }
    }
    Ok(())
}

#[test]
fn a_crash_hides_no_losing_branch_of_the_confirmed_length() -> TestResult {
    check_discards_after_crashes(3)
}

#[test]
fn a_crash_hides_no_early_write_of_a_longer_losing_branch() -> TestResult {
    check_discards_after_crashes(2)
}

#[test]
fn a_restart_discards_no_confirmed_write_of_the_winning_copy() -> TestResult {
    for losing_length in [1, 3] {
        let mut cluster = start_cluster(3, 1)?;
        let clone = cluster.fork_node(DEVICE)?;
        cluster.isolate_nodes(&[clone]);
        run_seconds(&mut cluster, 7)?;
        let losing = save_operations(&mut cluster, clone, &vec![PUT; losing_length])?;
        let winning = confirm_write(&mut cluster, DEVICE)?;
        run_seconds(&mut cluster, 2)?;
        import_write(&mut cluster, clone, DEVICE, losing)?;
        restart_node(&mut cluster, DEVICE, false)?;
        assert_eq!(find_displacement(&cluster, DEVICE, winning), None);
        cluster.run_until(TIMEOUT, |cluster| !cluster.is_member(DEVICE))?;
    }
    Ok(())
}

/// Imports the first run of the unconfirmed `write` from `source` into `target`, which must then know of a fork.
fn import_write(
    cluster: &mut Cluster,
    source: NodeId,
    target: NodeId,
    write: WriteId,
) -> TestResult {
    let WriteState::Saved(id) = *cluster.get_write_state(write) else {
        panic!("{write:?} is not saved");
    };
    let graph = cluster.get_storage(source).unwrap().graph().unwrap();
    let batch = Batch::encode(vec![graph.load_run(id).unwrap().unwrap()]);
    let _result = cluster.import_batch(target, &batch)?;
    let problems = get_status(cluster, target).problems.concat();
    assert!(problems.contains("two branches"), "{problems}");
    Ok(())
}

#[test]
fn a_restart_extends_no_losing_branch_by_a_run_of_the_winning_one() -> TestResult {
    let (mut cluster, honest) = (start_cluster(3, 2)?, DEVICE + 1);
    let clone = cluster.fork_node(DEVICE)?;
    cluster.isolate_nodes(&[clone]);
    run_seconds(&mut cluster, 7)?;
    save_operations(&mut cluster, clone, &[PUT; 3])?;
    confirm_write(&mut cluster, DEVICE)?;
    run_seconds(&mut cluster, 2)?;
    cluster.isolate_nodes(&[DEVICE, honest]);
    run_seconds(&mut cluster, 7)?;
    save_operations(&mut cluster, DEVICE, &[PUT; 2])?;
    // It starts at index 3, where the losing branch ends.
    let winning = save_operations(&mut cluster, DEVICE, &[PUT])?;
    cluster.run_until(TIMEOUT, |cluster| {
        find_receipt(cluster, honest, winning).is_some()
    })?;
    let dependent = save_operations(&mut cluster, honest, &[PUT])?;
    import_write(&mut cluster, DEVICE, clone, winning)?;
    import_write(&mut cluster, honest, clone, dependent)?;
    for node in [1, 2, DEVICE, honest] {
        cluster.stop_node(node, false);
    }
    cluster.heal_network();
    run_seconds(&mut cluster, 30)?;
    restart_node(&mut cluster, clone, false)?;
    assert_eq!(find_receipt(&cluster, clone, dependent), None);
    finish_scenario(&mut cluster)
}

#[test]
fn a_crash_hides_no_losing_write_of_a_known_fork() -> TestResult {
    for call_count in 0..8 {
        let mut cluster = start_cluster(3, 1)?;
        let clone = cluster.fork_node(DEVICE)?;
        cluster.isolate_nodes(&[clone]);
        run_seconds(&mut cluster, 7)?;
        let losing = save_operations(&mut cluster, clone, &[PUT])?;
        cluster.isolate_nodes(&[DEVICE]);
        let winning = save_operations(&mut cluster, DEVICE, &[PUT; 2])?;
        import_write(&mut cluster, DEVICE, clone, winning)?;
        cluster.heal_network();
        cluster.isolate_nodes(&[clone]);
        wait_until_confirmed(&mut cluster, winning)?;
        run_seconds(&mut cluster, 2)?;
        cluster.crash_after_calls(clone, call_count, false);
        cluster.heal_network();
        run_seconds(&mut cluster, 10)?;
        restart_node(&mut cluster, clone, false)?;
        check_fork_report(&mut cluster, clone, losing)?;
    }
    Ok(())
}

#[test]
fn a_crash_discards_no_confirmed_entry_that_both_branches_have() -> TestResult {
    for call_count in 0..8 {
        let mut cluster = start_cluster(3, 1)?;
        let (keypair, database) = (cluster.get_keypair(DEVICE), *cluster.chain().database());
        let [mut losing, mut winning] =
            [(); 2].map(|()| LogWriter::new(keypair.clone(), database, [7; 16]));
        sign_operation(&mut winning, &[], b"common");
        let common = sign_operation(&mut losing, &[], b"common");
        let log = common.runs()[0].slice.log;
        assert_eq!(cluster.import_batch(DEVICE, &common)?, Ok(()));
        run_seconds(&mut cluster, 2)?;
        cluster.isolate_nodes(&[DEVICE]);
        run_seconds(&mut cluster, 7)?;
        let batch = sign_operation(&mut losing, &[], b"losing");
        assert_eq!(cluster.import_batch(DEVICE, &batch)?, Ok(()));
        for _ in 0..2 {
            let batch = sign_operation(&mut winning, &[], b"winning");
            assert_eq!(cluster.import_batch(0, &batch)?, Ok(()));
        }
        run_seconds(&mut cluster, 2)?;
        cluster.crash_after_calls(DEVICE, call_count, false);
        cluster.heal_network();
        run_seconds(&mut cluster, 10)?;
        restart_node(&mut cluster, DEVICE, false)?;
        run_seconds(&mut cluster, 10)?;
        let view = read_view(&cluster, DEVICE);
        assert_eq!(
            [0, 1].map(|index| view.find_displacement(EntryId { log, index })),
            [None, Some(Displacement::Discarded)]
        );
    }
    Ok(())
}

#[test]
fn a_copy_that_was_removed_while_offline_marks_its_losing_writes() -> TestResult {
    for winning_length in 1..=3 {
        let mut cluster = start_cluster(3, 1)?;
        let clone = cluster.fork_node(DEVICE)?;
        cluster.isolate_nodes(&[clone]);
        run_seconds(&mut cluster, 7)?;
        let losing = save_operations(
            &mut cluster,
            clone,
            &vec![format_stock_operation("receive", 5); 2],
        )?;
        let winning = save_operations(&mut cluster, DEVICE, &vec![PUT; winning_length])?;
        wait_until_confirmed(&mut cluster, winning)?;
        confirm_roles(&mut cluster, 0, &[(DEVICE, &[])])?;
        cluster.stop_node(DEVICE, false);
        cluster.heal_network();
        run_seconds(&mut cluster, 30)?;
        for _ in 0..2 {
            assert_eq!(
                find_displacement(&cluster, clone, losing),
                Some(Displacement::Discarded)
            );
            assert_eq!(sum_stock(&cluster, clone, "north"), 0);
            restart_node(&mut cluster, clone, true)?;
        }
    }
    Ok(())
}

#[test]
fn a_restart_finds_no_lost_data_after_a_batch_with_two_branches() -> TestResult {
    let mut cluster = start_cluster(3, 2)?;
    let (receiver, keypair) = (DEVICE + 1, cluster.get_keypair(DEVICE).clone());
    let mut first = kumo_log::LogWriter::new(keypair, *cluster.chain().database(), [0; 16]);
    let mut second = first.clone();
    let mut runs = sign_operation(&mut first, &[], b"first").into_parts().1;
    for _ in 0..3 {
        runs.extend(sign_operation(&mut second, &[], b"second").into_parts().1);
    }
    cluster.isolate_nodes(&[receiver]);
    let batch = kumo_log::batch::Batch::encode(runs);
    assert!(cluster.import_batch(receiver, &batch)?.is_err());
    restart_node(&mut cluster, receiver, false)?;
    assert_eq!(
        cluster
            .get_storage(receiver)
            .unwrap()
            .get_detached_entry_count(),
        0
    );
    cluster.heal_network();
    cluster.run_until(TIMEOUT, |cluster| !cluster.is_member(DEVICE))
}

#[test]
fn a_crash_hides_no_losing_branch_of_another_writer() -> TestResult {
    for call_count in 0..8 {
        let mut cluster = start_cluster(3, 2)?;
        let (neighbour, keypair) = (DEVICE + 1, cluster.get_keypair(DEVICE).clone());
        let writer = kumo_log::LogWriter::new(keypair, *cluster.chain().database(), [0; 16]);
        cluster.isolate_nodes(&[neighbour]);
        for (node, bytes) in [(neighbour, b"lose"), (0, b"wins")] {
            let batch = sign_operation(&mut writer.clone(), &[], bytes);
            assert_eq!(cluster.import_batch(node, &batch)?, Ok(()));
        }
        run_seconds(&mut cluster, 10)?;
        let bundle = cluster.export_bundle(0)?;
        cluster.crash_after_calls(neighbour, call_count, false);
        let _ = cluster.import_bundle(neighbour, &bundle, bundle.len(), Default::default())?;
        restart_node(&mut cluster, neighbour, false)?;
        cluster.heal_network();
        cluster.run_until(TIMEOUT, |cluster| !cluster.is_member(DEVICE))?;
    }
    Ok(())
}

#[test]
fn a_write_follows_a_change_that_a_checkpoint_withdraws_before_the_view_has_it() -> TestResult {
    let (mut cluster, admin) = (start_cluster(3, 2)?, 4);
    confirm_roles(&mut cluster, 0, &[(admin, ADMIN_ROLES)])?;
    cluster.converge()?;
    let clone = cluster.fork_node(DEVICE)?;
    cluster.isolate_nodes(&[admin, clone]);
    run_seconds(&mut cluster, 7)?;
    let losing = save_operations(&mut cluster, clone, &[PUT; 3])?;
    cluster.run_until(TIMEOUT, |cluster| {
        find_receipt(cluster, admin, losing).is_some()
    })?;
    cluster.stop_node(clone, false);
    cluster.heal_network();
    // The hubs answer the admin's probe, but get neither the losing branch nor the change.
    cluster.stall_bulk_lane(admin);
    cluster.block_direction(admin, DEVICE);
    run_seconds(&mut cluster, 30)?;
    cluster.set_view_delay(admin, Duration::from_secs(40));
    run_seconds(&mut cluster, 5)?;
    let change = cluster.change_membership(admin, Vec::new())?;
    run_seconds(&mut cluster, 2)?;
    assert_eq!(*cluster.get_write_state(change), WriteState::Pending);
    confirm_write(&mut cluster, DEVICE)?;
    cluster.run_until(TIMEOUT, |cluster| {
        (get_status(cluster, admin).problems.concat()).contains("close a forked log")
    })?;
    run_seconds(&mut cluster, 1)?;
    // A reply that does not wait has arrived by now, and the view takes its next step later.
    cluster.set_view_delay(admin, Duration::ZERO);
    let state = wait_for_reply(&mut cluster, change)?;
    assert!(matches!(state, WriteState::Saved(_)), "{state:?}");
    cluster.set_clock_offset(admin, -3_600_000);
    let later_write = save_operations(&mut cluster, admin, &[PUT])?;
    finish_scenario(&mut cluster)?;
    let get_position = |write| find_receipt(&cluster, 0, write).unwrap().position;
    assert!(get_position(change) < get_position(later_write));
    Ok(())
}
