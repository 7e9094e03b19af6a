//! Wiped, restored, cloned and forked writers (SSB, Hypercore, Mapeo, go-ssb, ODK).

use std::time::Duration;

use kumo_log::{Head, LogId, LogWriter};
use kumo_replica::{BranchRequest, Destination, RpcRequest, SignedRequest};
use kumo_sim::{Cluster, ClusterConfig, WriteState};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::snapshots::{count_fast_forwards, create_config, write_history};
use crate::support::*;

#[test]
fn a_wiped_device_writes_again_and_its_earlier_writes_stay() -> TestResult {
    let mut cluster = start_cluster(3, 1)?;
    let first = confirm_write(&mut cluster, 3)?;
    cluster.wipe_disk(3);
    restart_node(&mut cluster, 3, true)?;
    cluster.isolate_nodes(&[3]);
    let second = save_operations(&mut cluster, 3, &[PUT])?;
    finish_scenario(&mut cluster)?;
    assert!(cluster.is_confirmed(first) && cluster.is_confirmed(second));
    Ok(())
}

#[test]
fn a_restored_device_writes_offline_and_both_branches_are_kept() -> TestResult {
    let mut cluster = start_cluster(3, 1)?;
    confirm_write(&mut cluster, 3)?;
    let backup = cluster.back_up_disk(3);
    let lost_locally = confirm_write(&mut cluster, 3)?;
    cluster.isolate_nodes(&[3]);
    cluster.restore_disk(3, &backup);
    restart_node(&mut cluster, 3, false)?;
    assert_eq!(find_receipt(&cluster, 3, lost_locally), None);
    let offline = save_operations(&mut cluster, 3, &[PUT])?;
    finish_scenario(&mut cluster)?;
    assert!(find_receipt(&cluster, 3, lost_locally).is_some() && cluster.is_confirmed(offline));
    assert!(cluster.is_member(3));
    Ok(())
}

#[test]
fn a_copied_data_directory_writes_through_another_hub_and_both_branches_are_kept() -> TestResult {
    let mut cluster = start_cluster(3, 1)?;
    confirm_write(&mut cluster, 3)?;
    let clone = cluster.clone_node(3);
    cluster.isolate_nodes(&[0, clone]);
    restart_node(&mut cluster, clone, false)?;
    let on_clone = save_operations(&mut cluster, clone, &[PUT, PUT])?;
    confirm_write(&mut cluster, 3)?;
    assert!(!cluster.is_confirmed(on_clone));
    finish_scenario(&mut cluster)?;
    assert!(cluster.is_confirmed(on_clone) && cluster.is_member(3));
    Ok(())
}

#[test]
fn a_forked_writer_is_removed_and_writes_that_depend_on_either_branch_stay() -> TestResult {
    let mut cluster = start_cluster(3, 3)?;
    cluster.stop_node(3, false);
    let clone = cluster.fork_node(3)?;
    cluster.isolate_nodes(&[0, 4, clone]);
    wait_until_readable(&mut cluster, 3)?;
    wait_until_readable(&mut cluster, clone)?;
    run_seconds(&mut cluster, 6)?;
    let losing = save_operations(&mut cluster, clone, &[PUT; 3])?;
    confirm_write(&mut cluster, 3)?;
    cluster.run_until(TIMEOUT, |cluster| {
        find_receipt(cluster, 4, losing).is_some()
    })?;
    let dependents = [
        save_operations(&mut cluster, 4, &[PUT])?,
        save_operations(&mut cluster, 5, &[PUT])?,
    ];
    finish_scenario(&mut cluster)?;
    assert!(dependents.iter().all(|write| cluster.is_confirmed(*write)));
    assert!(!cluster.is_confirmed(losing) && !cluster.is_member(3));
    assert_eq!(
        cluster
            .chain()
            .logs()
            .resident()
            .values()
            .filter(|log| log.is_closed)
            .count(),
        1
    );
    Ok(())
}

#[test]
fn a_device_accepts_writes_while_its_earlier_ones_wait_for_a_discarded_branch() -> TestResult {
    let mut cluster = start_cluster(3, 2)?;
    let clone = cluster.fork_node(3)?;
    cluster.isolate_nodes(&[4, clone]);
    run_seconds(&mut cluster, 7)?;
    let losing = save_operations(&mut cluster, clone, &[PUT; 3])?;
    confirm_write(&mut cluster, 3)?;
    cluster.run_until(TIMEOUT, |cluster| {
        find_receipt(cluster, 4, losing).is_some()
    })?;
    let dependent = save_operations(&mut cluster, 4, &[PUT])?;
    run_seconds(&mut cluster, 1)?;
    // Without a majority the fork is not closed, but hub 0 supplies the confirmed branch.
    (1..3).for_each(|hub| cluster.stop_node(hub, false));
    cluster.heal_network();
    cluster.run_until(TIMEOUT, |cluster| is_staged_in_view(cluster, 4, dependent))?;
    let later = save_operations(&mut cluster, 4, &[PUT])?;
    finish_scenario(&mut cluster)?;
    assert!(cluster.is_confirmed(dependent) && cluster.is_confirmed(later));
    Ok(())
}

#[test]
fn no_entry_reaches_a_peer_before_its_fsync() -> TestResult {
    let mut config = ClusterConfig::new(1, 1);
    config.max_sync_delay = Duration::from_millis(500);
    // Spilling merges consecutive entries under the last one's signature.
    config.storage.tail_memory_bytes = 0;
    let mut cluster = start_cluster_with(config)?;
    for _ in 0..20 {
        let writes: Vec<_> = (0..32)
            .map(|_| cluster.write_operations(1, &[PUT], false))
            .collect::<Result<_, _>>()?;
        cluster.run_for(Duration::from_millis(100))?;
        for write in writes {
            assert!(
                !cluster.is_confirmed(write)
                    || *cluster.get_write_state(write) != WriteState::Pending
            );
        }
        restart_node(&mut cluster, 1, true)?;
    }
    finish_scenario(&mut cluster)
}

#[test]
fn no_entry_of_a_leader_is_confirmed_before_its_fsync() -> TestResult {
    let mut config = ClusterConfig::new(3, 0);
    config.max_sync_delay = Duration::from_secs(2);
    let mut cluster = start_cluster_with(config)?;
    for _ in 0..100 {
        cluster.run_until(TIMEOUT, |cluster| get_status(cluster, 0).leader.is_some())?;
        let write = cluster.write_operations(find_leader(&cluster), &[PUT], false)?;
        while *cluster.get_write_state(write) == WriteState::Pending {
            assert!(!cluster.is_confirmed(write));
            cluster.run_for(Duration::from_millis(10))?;
        }
        cluster.converge()?;
    }
    Ok(())
}

#[test]
fn a_retry_after_a_crash_at_any_call_saves_the_write_once() -> TestResult {
    // Node 0 is a leader, which may propose its own entries before they are durable.
    for (hub_count, node) in [(1, 0), (1, 1), (3, 0), (3, 1), (3, 2)] {
        let mut cluster = start_cluster(hub_count, 1)?;
        let mut expected_quantity = 0;
        for (call_count, is_power_loss) in (0..12).flat_map(|count| [(count, false), (count, true)])
        {
            cluster.crash_after_calls(node, call_count, is_power_loss);
            let write =
                cluster.write_operations(node, &[format_stock_operation("receive", 1)], false)?;
            run_seconds(&mut cluster, 1)?;
            cluster.converge()?;
            cluster.retry_write(write)?;
            cluster.converge()?;
            expected_quantity += 1;
            assert_eq!(sum_stock(&cluster, node, "north"), expected_quantity);
        }
    }
    Ok(())
}

#[test]
fn a_retry_after_a_clock_jump_and_the_hourly_sweep_saves_nothing() -> TestResult {
    let mut cluster = start_cluster(1, 0)?;
    let write = save_operations(&mut cluster, 0, &[format_stock_operation("receive", 1)])?;
    cluster.set_clock_offset(0, 20 * 365 * 86_400_000);
    run_seconds(&mut cluster, 3700)?;
    confirm_write(&mut cluster, 0)?;
    restart_node(&mut cluster, 0, false)?;
    cluster.retry_write(write)?;
    finish_scenario(&mut cluster)?;
    assert_eq!(sum_stock(&cluster, 0, "north"), 1);
    Ok(())
}

#[test]
fn a_cloned_process_skips_the_incarnation_that_its_twin_has_opened() -> TestResult {
    let mut cluster = start_cluster(1, 1)?;
    let clone = cluster.fork_node(1)?;
    run_seconds(&mut cluster, 6)?;
    let first = confirm_write(&mut cluster, 1)?;
    run_seconds(&mut cluster, 1)?;
    // The clone finds its log in use, and opens the incarnation with the next nonce.
    confirm_write(&mut cluster, clone)?;
    run_seconds(&mut cluster, 1)?;
    let WriteState::Saved(id) = *cluster.get_write_state(first) else {
        panic!("{first:?} is not saved");
    };
    let (chain, keypair) = (cluster.chain(), cluster.get_keypair(1).clone());
    let mut fork = LogWriter::new(
        keypair,
        *chain.database(),
        chain.logs().get(&id.log).unwrap().header.nonce,
    );
    cluster.isolate_nodes(&[1]);
    assert_eq!(
        cluster.import_batch(1, &sign_operation(&mut fork, &[], b"fork"))?,
        Ok(())
    );
    let last = save_operations(&mut cluster, 1, &[PUT])?;
    finish_scenario(&mut cluster)?;
    assert!(cluster.is_confirmed(last));
    Ok(())
}

#[test]
fn a_cloned_process_relays_the_winning_branch_beyond_its_own_length() -> TestResult {
    (0..30).try_for_each(|seed| {
        let config = ClusterConfig {
            seed,
            ..ClusterConfig::new(1, 3)
        };
        relay_winning_branch(config, 0)
    })
}

#[test]
fn a_cloned_process_relays_the_winning_branch_after_a_fast_forward_that_hid_the_fork() -> TestResult
{
    let mut config = ClusterConfig::new(1, 3);
    config.snapshots = create_config(3).snapshots;
    relay_winning_branch(config, 40)
}

/// The clone of node 1 wins. Node 1 misses `checkpoint_count` more checkpoints, and then carries a write of it.
fn relay_winning_branch(config: ClusterConfig, checkpoint_count: u64) -> TestResult {
    let mut cluster = start_cluster_with(config)?;
    let (clone, carrier, receiver) = (cluster.fork_node(1)?, 2, 3);
    run_seconds(&mut cluster, 6)?;
    cluster.isolate_nodes(&[1]);
    save_operations(&mut cluster, 1, &[PUT])?;
    let winning = save_operations(&mut cluster, clone, &[PUT; 3])?;
    wait_until_confirmed(&mut cluster, winning)?;
    if checkpoint_count > 0 {
        // The carrier skips them too, since it would otherwise supply them.
        cluster.stop_node(carrier, false);
    }
    write_history(&mut cluster, checkpoint_count)?;
    cluster.start_node(carrier)?;
    cluster.run_until(TIMEOUT, |cluster| {
        get_status(cluster, carrier).checkpoint_count == cluster.chain().checkpoint_count()
    })?;
    // Node 1 drops its branch, and then gets a later entry of the other one.
    cluster.isolate_nodes(&[0, receiver]);
    let relayed = save_operations(&mut cluster, clone, &[PUT])?;
    cluster.run_until(TIMEOUT, |cluster| {
        find_receipt(cluster, carrier, relayed).is_some()
    })?;
    cluster.heal_network();
    cluster.isolate_nodes(&[1, carrier]);
    cluster.isolate_nodes(&[clone]);
    cluster.run_until(TIMEOUT, |cluster| {
        find_receipt(cluster, 1, relayed).is_some()
    })?;
    cluster.heal_network();
    // A hub could confirm the fork proof of node 1 first, which closes the log.
    cluster.isolate_nodes(&[1, receiver]);
    assert_eq!(count_fast_forwards(&cluster, 1) > 0, checkpoint_count > 0);
    assert_eq!(find_receipt(&cluster, receiver, relayed), None);
    cluster.run_until(TIMEOUT, |cluster| {
        find_receipt(cluster, receiver, relayed).is_some()
    })?;
    finish_scenario(&mut cluster)
}

#[test]
fn a_fork_proof_that_waits_behind_the_losing_branch_is_appended_again() -> TestResult {
    let mut cluster = start_cluster(3, 1)?;
    let open_log = || {
        LogWriter::new(
            cluster.get_keypair(3).clone(),
            *cluster.chain().database(),
            [0; 16],
        )
    };
    let (mut losing, mut winning) = (open_log(), open_log());
    let winning_batch = sign_operation(&mut winning, &[], b"winning");
    // Hub 0 anchors the longer branch, and then appends its proof to the log of those anchors.
    cluster.isolate_nodes(&[0]);
    for _ in 0..2 {
        assert_eq!(
            cluster.import_batch(0, &sign_operation(&mut losing, &[], b"losing"))?,
            Ok(())
        );
    }
    run_seconds(&mut cluster, 10)?;
    for hub in [0, 1] {
        assert_eq!(cluster.import_batch(hub, &winning_batch)?, Ok(()));
    }
    run_seconds(&mut cluster, 10)?;
    // The other hubs never get the losing branch, so they cannot prove the fork.
    cluster.heal_network();
    cluster.stall_bulk_lane(0);
    cluster.run_until(TIMEOUT, |cluster| {
        get_status(cluster, 0).checkpoint_count > 0
    })?;
    cluster.reset_links(0);
    finish_scenario(&mut cluster)?;
    run_seconds(&mut cluster, 10)?;
    assert!(
        cluster
            .chain()
            .logs()
            .get(&winning.head().log)
            .unwrap()
            .is_closed
            && !cluster.is_member(3)
    );
    assert_eq!(get_status(&cluster, 0).staged_entry_count, 0);
    Ok(())
}

#[test]
fn a_membership_change_follows_shown_entries_that_a_fork_stages_before_it_is_appended() -> TestResult
{
    for seed in 0..8 {
        let mut cluster = start_cluster_with(ClusterConfig {
            seed,
            ..ClusterConfig::new(3, 1)
        })?;
        let clone = cluster.fork_node(3)?;
        cluster.isolate_nodes(&[0, clone]);
        run_seconds(&mut cluster, 7)?;
        let losing = save_operations(&mut cluster, clone, &[PUT; 3])?;
        confirm_write(&mut cluster, 3)?;
        cluster.run_until(TIMEOUT, |cluster| {
            find_receipt(cluster, 0, losing).is_some()
        })?;
        let dependent = save_operations(&mut cluster, 0, &[PUT])?;
        // The winning branch reaches hub 0 while the change waits for a majority.
        (1..3).for_each(|hub| cluster.stop_node(hub, false));
        let change = cluster.change_membership(0, Vec::new())?;
        cluster.heal_network();
        cluster.run_until(TIMEOUT, |cluster| is_staged_in_view(cluster, 0, dependent))?;
        finish_scenario(&mut cluster)?;
        let [dependent, change] =
            [dependent, change].map(|write| find_receipt(&cluster, 0, write).unwrap());
        assert!(dependent.position < change.position, "seed {seed}");
    }
    Ok(())
}

#[test]
fn new_evidence_of_a_known_fork_is_not_reported_before_the_interval_ends() -> TestResult {
    const OPERATION_BYTES: usize = 10_000;
    let mut cluster = start_cluster(1, 2)?;
    // Node 2 reports to node 1, and no confirmer closes the log.
    cluster.stop_node(0, false);
    run_seconds(&mut cluster, 10)?;
    let import_branch = |cluster: &mut Cluster, seed| {
        let mut operation = [0; OPERATION_BYTES];
        ChaCha8Rng::seed_from_u64(seed).fill_bytes(&mut operation);
        let mut log = LogWriter::new(
            cluster.get_keypair(1).clone(),
            *cluster.chain().database(),
            [0; 16],
        );
        // The head does not exist, so that no view shows a branch.
        let missing = Head {
            log: LogId([9; 16]),
            length: 1,
        };
        assert_eq!(
            cluster.import_batch(2, &sign_operation(&mut log, &[missing], &operation))?,
            Ok(())
        );
        cluster.run_for(Duration::from_millis(100))
    };
    import_branch(&mut cluster, 0)?;
    let mut previous_bytes = cluster.statistics().message_bytes;
    for (seeds, expected_report_count) in [(1..2, 1), (2..20, 0)] {
        seeds
            .into_iter()
            .try_for_each(|seed| import_branch(&mut cluster, seed))?;
        let sent_bytes = cluster.statistics().message_bytes - previous_bytes;
        assert_eq!(sent_bytes / OPERATION_BYTES as u64, expected_report_count);
        previous_bytes += sent_bytes;
    }
    Ok(())
}

#[test]
fn a_losing_branch_that_ends_below_the_confirmed_length_removes_its_writer() -> TestResult {
    for (losing_length, is_relayed) in (1..6).flat_map(|length| [(length, false), (length, true)]) {
        let mut cluster = start_cluster(1, 2)?;
        let clone = cluster.fork_node(2)?;
        run_seconds(&mut cluster, 6)?;
        cluster.isolate_nodes(&[2]);
        save_operations(&mut cluster, 2, &vec![PUT; losing_length])?;
        for _ in 0..3 {
            let winning = save_operations(&mut cluster, clone, &[PUT; 2])?;
            wait_until_confirmed(&mut cluster, winning)?;
            confirm_write(&mut cluster, 0)?;
        }
        cluster.stop_node(clone, false);
        cluster.heal_network();
        if is_relayed {
            cluster.block_direction(0, 2);
            cluster.block_direction(2, 0);
        }
        run_seconds(&mut cluster, 40)?;
        assert!(
            !cluster.is_member(2),
            "{losing_length} entries, relayed: {is_relayed}"
        );
        finish_scenario(&mut cluster)?;
    }
    Ok(())
}

#[test]
fn a_report_of_the_confirmed_branch_or_of_a_forged_one_removes_no_writer() -> TestResult {
    let mut cluster = start_cluster(1, 2)?;
    let open_log = || {
        LogWriter::new(
            cluster.get_keypair(1).clone(),
            *cluster.chain().database(),
            [0; 16],
        )
    };
    let (mut winning, mut losing) = (open_log(), open_log());
    let losing_head = sign_operation(&mut losing, &[], b"losing").runs()[0].signed_head();
    let mut heads = vec![kumo_log::SignedHead {
        hash: Default::default(),
        ..losing_head
    }];
    for index in 0..6 {
        let batch = sign_operation(&mut winning, &[], b"winning");
        heads.push(batch.runs()[0].signed_head());
        assert_eq!(cluster.import_batch(1, &batch)?, Ok(()));
        if index % 3 == 2 {
            cluster.converge()?;
            cluster.isolate_nodes(&[1]);
        }
    }
    for head in heads.into_iter().chain([losing_head]) {
        let proof = kumo_log::ForkProof {
            header: winning.header(),
            losing_branch: head,
        };
        let call = BranchRequest {
            proof,
            is_known_fork: true,
        }
        .to_call(Destination::NearestConfirmer);
        let request = SignedRequest::sign(
            cluster.get_keypair(2),
            cluster.chain().database(),
            [0; 16],
            &call,
        );
        cluster.inject_message(2, &request.into_message());
        run_seconds(&mut cluster, 3)?;
        let is_closed = cluster
            .chain()
            .logs()
            .get(&head.head.log)
            .unwrap()
            .is_closed;
        assert_eq!(is_closed, head == losing_head, "{head:?}");
    }
    Ok(())
}
