//! Logs that devices have forgotten.

use kumo_chain::{ChainState, Change};
use kumo_log::{Head, LogId, LogWriter};
use kumo_replica::Request;
use kumo_sim::{Cluster, NodeId, Violation, WriteId, WriteState};
use kumo_sync::replication::Message;

use crate::snapshots::{INTERVAL, create_config, write_history};
use crate::support::*;

const HUB: NodeId = 0;
/// A device that restarts often, one that is away meanwhile, and one that joins it.
const BUSY: NodeId = 3;
const LATE: NodeId = 4;
const RELAY: NodeId = 5;
const GENERATION_LOG_COUNT: u64 = 2;

pub fn start_with_short_generations() -> Result<Cluster, Violation> {
    start_with_config(create_config(3))
}

fn start_with_config(config: kumo_sim::ClusterConfig) -> Result<Cluster, Violation> {
    let mut cluster = start_cluster_with(config)?;
    let change = cluster.change_membership(
        HUB,
        vec![Change::SetGenerationLogCount(GENERATION_LOG_COUNT)],
    )?;
    wait_until_confirmed(&mut cluster, change)?;
    cluster.converge()?;
    Ok(cluster)
}

/// Retires every log so far, and certifies a snapshot without them.
pub fn retire_logs(cluster: &mut Cluster) -> TestResult {
    let count = cluster.chain().checkpoint_count();
    while cluster.chain().horizon() <= count {
        restart_node(cluster, BUSY, false)?;
        confirm_write(cluster, BUSY)?;
    }
    write_history(cluster, 40)?;
    run_seconds(cluster, 5)
}

/// Gives `node` only the newest snapshot.
pub fn wipe_node(cluster: &mut Cluster, node: NodeId) -> TestResult {
    cluster.wipe_disk(node);
    cluster.start_node(node)?;
    wait_until_readable(cluster, node)?;
    run_seconds(cluster, 30)
}

fn get_chain(cluster: &Cluster, node: NodeId) -> &ChainState {
    cluster.get_storage(node).unwrap().chain().unwrap()
}

fn get_log(cluster: &Cluster, write: WriteId) -> LogId {
    match cluster.get_write_state(write) {
        WriteState::Saved(id) => id.log,
        state => panic!("{write:?} is {state:?}"),
    }
}

fn open_log(cluster: &Cluster, nonce: u8) -> LogWriter {
    LogWriter::new(
        cluster.get_keypair(LATE).clone(),
        *cluster.chain().database(),
        kumo_chain::set_birth_count([nonce; 16], cluster.chain().next_birth_count()),
    )
}

#[test]
fn the_logs_of_a_device_and_of_a_snapshot_do_not_grow_with_restarts() -> TestResult {
    const RESTART_COUNT: usize = 50;
    let cluster = &mut start_with_short_generations()?;
    for _ in 0..RESTART_COUNT {
        restart_node(cluster, BUSY, false)?;
        confirm_write(cluster, BUSY)?;
    }
    write_history(cluster, 80)?;
    finish_scenario(cluster)?;
    assert!(get_chain(cluster, HUB).logs().iter().count() > RESTART_COUNT);
    for chain in [
        get_chain(cluster, RELAY),
        &cluster.chain().without_retired_logs(),
    ] {
        assert!(
            chain.logs().iter().count() < 10,
            "{} logs",
            chain.logs().iter().count()
        );
    }
    Ok(())
}

#[test]
#[should_panic(expected = "the device keeps a log for each of its starts")]
fn known_issue_the_logs_of_a_device_grow_with_its_own_restarts() {
    const RESTART_COUNT: usize = 20;
    let cluster = &mut start_with_short_generations().unwrap();
    for _ in 0..RESTART_COUNT {
        restart_node(cluster, LATE, false).unwrap();
        confirm_write(cluster, LATE).unwrap();
    }
    retire_logs(cluster).unwrap();
    write_history(cluster, 80).unwrap();
    finish_scenario(cluster).unwrap();
    let count_logs = |node| get_chain(cluster, node).logs().iter().count();
    assert!(count_logs(RELAY) < RESTART_COUNT, "no log was forgotten");
    assert!(
        count_logs(LATE) < RESTART_COUNT,
        "the device keeps a log for each of its starts"
    );
}

#[test]
fn the_confirmed_and_the_late_entries_of_a_restored_device_each_appear_once() -> TestResult {
    let cluster = &mut start_with_short_generations()?;
    // The hubs confirm the first write, and the device does not learn that.
    (0..3).for_each(|hub| cluster.stall_bulk_lane(hub));
    let first_write = save_operations(cluster, LATE, &[format_stock_operation("receive", 1)])?;
    run_seconds(cluster, 1)?;
    cluster.heal_network();
    cluster.isolate_nodes(&[LATE]);
    let late_write = save_operations(cluster, LATE, &[format_stock_operation("receive", 10)])?;
    wait_until_confirmed(cluster, first_write)?;
    assert!(
        !find_receipt(cluster, LATE, first_write)
            .unwrap()
            .is_confirmed
    );
    let backup = cluster.back_up_disk(LATE);
    for _ in 0..2 {
        retire_logs(cluster)?;
        cluster.restore_disk(LATE, &backup);
        finish_scenario(cluster)?;
        assert!(cluster.is_confirmed(late_write));
        assert_eq!(
            [HUB, LATE, RELAY].map(|node| sum_stock(cluster, node, "north")),
            [11; 3]
        );
    }
    Ok(())
}

#[test]
fn a_device_takes_the_entries_of_a_retired_log_only_after_asking_a_hub() -> TestResult {
    let cluster = &mut start_with_short_generations()?;
    let mut log = open_log(cluster, 1);
    let batches = [b"old", b"new"].map(|bytes| sign_operation(&mut log, &[], bytes));
    assert_eq!(cluster.import_batch(HUB, &batches[0])?, Ok(()));
    run_seconds(cluster, 2)?;
    retire_logs(cluster)?;
    wipe_node(cluster, RELAY)?;
    let error = cluster.import_batch(RELAY, &batches[0])?.unwrap_err();
    assert!(error.to_string().contains("only a hub knows"), "{error}");
    run_seconds(cluster, 5)?;
    for batch in &batches {
        assert_eq!(cluster.import_batch(RELAY, batch)?, Ok(()));
    }
    finish_scenario(cluster)?;
    assert_eq!(get_chain(cluster, BUSY).get_log_length(&log.head().log), 2);
    Ok(())
}

#[test]
fn a_relay_requests_a_refused_entry_as_soon_as_a_hub_has_looked_up_its_log() -> TestResult {
    // The three durations end in different phases of the relay's longest retry delay.
    for offline_seconds in [70, 80, 90] {
        let mut config = create_config(3);
        config.network.lateral_probability = 1.0;
        let cluster = &mut start_with_config(config)?;
        cluster.isolate_nodes(&[LATE]);
        let write = save_operations(cluster, LATE, &[PUT])?;
        retire_logs(cluster)?;
        wipe_node(cluster, RELAY)?;
        cluster.heal_network();
        cluster.isolate_nodes(&[LATE, RELAY]);
        run_seconds(cluster, offline_seconds)?;
        let log = get_log(cluster, write);
        let is_known = |cluster: &Cluster| get_chain(cluster, RELAY).is_log_known(&log, 0);
        assert!(!is_known(cluster));
        cluster.heal_network();
        (0..=BUSY).for_each(|node| cluster.block_direction(LATE, node));
        cluster.run_until(TIMEOUT, is_known)?;
        run_seconds(cluster, 3)?;
        assert!(
            cluster.is_confirmed(write),
            "the relay delays the write after {offline_seconds} s offline"
        );
        finish_scenario(cluster)?;
    }
    Ok(())
}

#[test]
#[should_panic(expected = "the offline device refuses the entry of an old log")]
fn known_issue_a_device_without_a_hub_takes_no_entry_of_a_forgotten_generation() {
    let cluster = &mut start_with_short_generations().unwrap();
    let batch = sign_operation(&mut open_log(cluster, 1), &[], b"late");
    retire_logs(cluster).unwrap();
    wipe_node(cluster, RELAY).unwrap();
    cluster.isolate_nodes(&[RELAY]);
    cluster.import_batch(RELAY, &batch).unwrap().ok();
    run_seconds(cluster, 30).unwrap();
    let result = cluster.import_batch(RELAY, &batch).unwrap();
    assert_eq!(
        result,
        Ok(()),
        "the offline device refuses the entry of an old log"
    );
}

#[test]
fn an_entry_that_depends_on_a_retired_log_is_confirmed() -> TestResult {
    let cluster = &mut start_with_short_generations()?;
    let write = confirm_write(cluster, BUSY)?;
    retire_logs(cluster)?;
    wipe_node(cluster, RELAY)?;
    let (mut log, head) = (
        open_log(cluster, 1),
        Head {
            log: get_log(cluster, write),
            length: 1,
        },
    );
    assert_eq!(get_chain(cluster, RELAY).get_log_length(&head.log), 0);
    assert_eq!(
        cluster.import_batch(RELAY, &sign_operation(&mut log, &[head], b""))?,
        Ok(())
    );
    run_seconds(cluster, 10)?;
    assert_eq!(cluster.chain().get_log_length(&log.head().log), 1);
    finish_scenario(cluster)
}

#[test]
fn wiped_hubs_resolve_the_receipts_and_catch_a_fork_of_a_retired_log() -> TestResult {
    let cluster = &mut start_with_short_generations()?;
    let write = confirm_write(cluster, BUSY)?;
    let log = open_log(cluster, 1);
    let branches = [b"first", b"other"].map(|bytes| sign_operation(&mut log.clone(), &[], bytes));
    assert_eq!(cluster.import_batch(HUB, &branches[0])?, Ok(()));
    run_seconds(cluster, 2)?;
    let receipt = find_receipt(cluster, HUB, write);
    retire_logs(cluster)?;
    for hub in 0..3 {
        wipe_node(cluster, hub)?;
        cluster.converge()?;
        assert_eq!(find_receipt(cluster, hub, write), receipt);
    }
    assert_eq!(cluster.import_batch(HUB, &branches[1])?, Ok(()));
    cluster.run_until(TIMEOUT, |cluster| !cluster.is_member(LATE))?;
    finish_scenario(cluster)?;
    let state = get_chain(cluster, RELAY)
        .logs()
        .get(&log.head().log)
        .unwrap();
    assert_eq!((state.is_closed, state.length), (true, 1));
    Ok(())
}

#[test]
fn a_former_hub_asks_a_hub_that_only_the_snapshot_names() -> TestResult {
    let mut config = kumo_sim::ClusterConfig {
        spare_count: 1,
        ..create_config(2)
    };
    config.network.lateral_probability = 1.0;
    let (cluster, old_hub, new_hub) = (&mut start_with_config(config)?, 2, RELAY);
    cluster.isolate_nodes(&[old_hub]);
    let write = save_operations(cluster, old_hub, &[PUT])?;
    let roles = [
        (new_hub, CONFIRMER_ROLES),
        (0, ADMIN_ROLES),
        (1, ADMIN_ROLES),
        (2, ADMIN_ROLES),
    ];
    confirm_roles(cluster, HUB, &roles)?;
    retire_logs(cluster)?;
    [0, 1, BUSY, LATE]
        .into_iter()
        .for_each(|node| cluster.stop_node(node, false));
    cluster.heal_network();
    wait_until_confirmed(cluster, write)?;
    cluster.run_until(TIMEOUT, |cluster| {
        get_chain(cluster, old_hub).checkpoint_count() == cluster.chain().checkpoint_count()
    })?;
    finish_scenario(cluster)
}

#[test]
fn a_wiped_hub_installs_a_snapshot_without_another_hub() -> TestResult {
    let cluster = &mut start_with_short_generations()?;
    retire_logs(cluster)?;
    wipe_node(cluster, RELAY)?;
    (0..RELAY).for_each(|node| cluster.stop_node(node, false));
    cluster.wipe_disk(HUB);
    cluster.start_node(HUB)?;
    cluster.run_until(TIMEOUT, |cluster| {
        get_status(cluster, HUB).checkpoint_count == cluster.chain().checkpoint_count()
    })?;
    finish_scenario(cluster)
}

#[test]
fn a_hub_without_the_retired_logs_signs_no_revocation() -> TestResult {
    let mut config = create_config(3);
    config.network.lateral_probability = 1.0;
    let cluster = &mut start_with_config(config)?;
    let backup = cluster.back_up_disk(LATE);
    confirm_write(cluster, LATE)?;
    cluster.converge()?;
    cluster.stop_node(LATE, false);
    retire_logs(cluster)?;
    confirm_roles(cluster, HUB, &[(LATE, &[])])?;
    wipe_node(cluster, RELAY)?;
    (0..RELAY).for_each(|node| cluster.stop_node(node, false));
    cluster.wipe_disk(HUB);
    cluster.start_node(HUB)?;
    run_seconds(cluster, 30)?;
    cluster.restore_disk(LATE, &backup);
    cluster.start_node(LATE)?;
    run_seconds(cluster, 30)?;
    finish_scenario(cluster)?;
    run_seconds(cluster, 30)?;
    assert_eq!(
        read_view(cluster, LATE)
            .revocation()
            .unwrap()
            .confirmed_lengths
            .len(),
        1
    );
    Ok(())
}

/// `late_node` writes while it is isolated for a generation. It then reaches only a hub that was enrolled after the
/// newest snapshot, through `relay` if there is one.
fn check_lookup_at_new_hub(late_node: NodeId, relay: Option<NodeId>) -> TestResult {
    let mut config = kumo_sim::ClusterConfig {
        spare_count: 1,
        ..create_config(2)
    };
    config.network.lateral_probability = 1.0;
    let (cluster, new_hub) = (&mut start_with_config(config)?, RELAY);
    cluster.isolate_nodes(&[late_node]);
    save_operations(cluster, late_node, &[PUT])?;
    retire_logs(cluster)?;
    while cluster.chain().confirmed_length() % INTERVAL != 1 {
        confirm_write(cluster, HUB)?;
    }
    run_seconds(cluster, 5)?;
    let snapshot_count = cluster.chain().confirmed_length() / INTERVAL;
    confirm_roles(cluster, HUB, &[(new_hub, CONFIRMER_ROLES)])?;
    run_seconds(cluster, 30)?;
    assert_eq!(
        cluster.chain().confirmed_length() / INTERVAL,
        snapshot_count
    );
    for node in (0..new_hub).filter(|node| *node != late_node && Some(*node) != relay) {
        cluster.stop_node(node, false);
    }
    cluster.heal_network();
    if relay.is_some() {
        cluster.block_direction(new_hub, late_node);
    }
    cluster.run_until(TIMEOUT, |cluster| {
        get_chain(cluster, late_node).checkpoint_count() == cluster.chain().checkpoint_count()
    })?;
    finish_scenario(cluster)
}

#[test]
fn a_device_looks_up_its_log_at_a_hub_that_is_newer_than_the_snapshot() -> TestResult {
    check_lookup_at_new_hub(LATE, None)
}

#[test]
fn a_device_behind_a_relay_looks_up_its_log_at_a_hub_that_is_newer_than_the_snapshot() -> TestResult
{
    check_lookup_at_new_hub(LATE, Some(BUSY))
}

#[test]
fn a_hub_looks_up_its_log_at_a_hub_that_is_newer_than_the_snapshot() -> TestResult {
    check_lookup_at_new_hub(2, None)
}

#[test]
fn an_only_hub_with_an_entry_of_a_retired_log_replays_the_history_of_a_device() -> TestResult {
    let cluster = &mut restore_hubs(1, u64::MAX, LATE)?;
    cluster.run_for(TIMEOUT)?;
    assert!(has_all_checkpoints(cluster, HUB));
    assert!(!cluster.get_storage(HUB).unwrap().has_detached_entries());
    Ok(())
}

#[test]
fn restored_hubs_detach_an_entry_of_a_retired_log_and_catch_up_from_pruned_devices() -> TestResult {
    for hub_count in [1, 2] {
        let cluster = &mut restore_hubs(hub_count, INTERVAL, LATE)?;
        // The entry survives a power loss.
        for _ in 0..2 {
            cluster.run_for(TIMEOUT)?;
            for hub in 0..hub_count {
                assert!(has_all_checkpoints(cluster, hub), "hub {hub} stays behind");
                let storage = cluster.get_storage(hub).unwrap();
                assert_eq!(storage.get_detached_entry_count(), 1);
                let problems = get_status(cluster, hub).problems.join("\n");
                assert!(
                    problems.contains("1 saved entries of an old log"),
                    "{problems}"
                );
            }
            cluster.stop_node(HUB, true);
            cluster.start_node(HUB)?;
        }
        cluster.run_for(TIMEOUT)?;
        (0..hub_count).try_for_each(|hub| cluster.trust_disk(hub))?;
        confirm_write(cluster, HUB)?;
        cluster.converge()?;
    }
    Ok(())
}

#[test]
fn a_restored_only_hub_that_writes_offline_catches_up_from_pruned_devices() -> TestResult {
    let cluster = &mut restore_hubs(1, INTERVAL, LATE)?;
    cluster.isolate_nodes(&[HUB]);
    run_seconds(cluster, 60)?;
    let write = save_operations(cluster, HUB, &[PUT])?;
    cluster.heal_network();
    cluster.run_for(TIMEOUT)?;
    assert!(has_all_checkpoints(cluster, HUB), "the hub stays behind");
    cluster.trust_disk(HUB)?;
    wait_until_confirmed(cluster, write)?;
    cluster.converge()
}

#[test]
#[should_panic(expected = "the only hub stays behind")]
fn known_issue_an_only_hub_whose_backup_has_an_own_unconfirmed_write_stays_behind_pruned_devices() {
    let cluster = &mut restore_hubs(1, INTERVAL, HUB).unwrap();
    cluster.run_for(TIMEOUT).unwrap();
    assert!(
        has_all_checkpoints(cluster, HUB),
        "the only hub stays behind"
    );
}

#[test]
fn a_detached_entry_counts_once_after_the_hub_imports_the_history_of_its_log() -> TestResult {
    for is_confirmed in [false, true] {
        let cluster = &mut start_with_config(create_pruning_config(1, INTERVAL))?;
        let [mut first_log, mut log] = [1, 2].map(|nonce| open_log(cluster, nonce));
        let dependency = sign_operation(&mut first_log, &[], b"dependency");
        let staged = sign_operation(&mut log, &[first_log.head()], b"staged");
        assert_eq!(cluster.import_batch(HUB, &staged)?, Ok(()));
        run_seconds(cluster, 2)?;
        let backup = cluster.back_up_disk(HUB);
        if is_confirmed {
            assert_eq!(cluster.import_batch(HUB, &dependency)?, Ok(()));
        }
        retire_logs(cluster)?;
        run_seconds(cluster, 30)?;
        let records = cluster.export_bundle(HUB)?;
        cluster.restore_disk(HUB, &backup);
        cluster.start_node(HUB)?;
        cluster.run_for(TIMEOUT)?;
        let count_detached =
            |cluster: &Cluster| cluster.get_storage(HUB).unwrap().get_detached_entry_count();
        assert_eq!(count_detached(cluster), 1);
        cluster.trust_disk(HUB)?;
        for record in records.into_iter().rev() {
            if let Ok(Message::Checkpoints(_)) = Message::decode(&record) {
                cluster
                    .run_command(HUB, Request::BackfillRecord(record))?
                    .unwrap();
            }
        }
        cluster.run_until(TIMEOUT, |cluster| count_detached(cluster) == 0)?;
        assert_eq!(
            get_status(cluster, HUB).staged_entry_count,
            u64::from(!is_confirmed)
        );
        assert_eq!(cluster.import_batch(HUB, &dependency)?, Ok(()));
        finish_scenario(cluster)?;
        assert_eq!(cluster.chain().get_log_length(&log.head().log), 1);
    }
    Ok(())
}

fn create_pruning_config(hub_count: usize, retained_entry_count: u64) -> kumo_sim::ClusterConfig {
    let mut config = create_config(5);
    (config.hub_count, config.confirmer_count) = (hub_count, hub_count);
    config.snapshots.retained_entry_count = retained_entry_count;
    config.snapshots.device_delay = std::time::Duration::ZERO;
    config
}

fn has_all_checkpoints(cluster: &Cluster, node: NodeId) -> bool {
    get_status(cluster, node).checkpoint_count == cluster.chain().checkpoint_count()
}

/// Restores all `hub_count` hubs with a staged entry of `writer`, whose log has since been retired. The devices keep
/// `retained_entry_count` entries.
fn restore_hubs(
    hub_count: usize,
    retained_entry_count: u64,
    writer: NodeId,
) -> Result<Cluster, Violation> {
    let mut cluster = start_with_config(create_pruning_config(hub_count, retained_entry_count))?;
    let lost_head = Head {
        length: 1,
        ..open_log(&cluster, 1).head()
    };
    let mut log = LogWriter::new(
        cluster.get_keypair(writer).clone(),
        *cluster.chain().database(),
        kumo_chain::set_birth_count([2; 16], cluster.chain().next_birth_count()),
    );
    let staged = sign_operation(&mut log, &[lost_head], b"staged");
    assert_eq!(cluster.import_batch(HUB, &staged)?, Ok(()));
    run_seconds(&mut cluster, 2)?;
    let backups = Vec::from_iter((0..hub_count).map(|hub| cluster.back_up_disk(hub)));
    retire_logs(&mut cluster)?;
    run_seconds(&mut cluster, 30)?;
    for (hub, backup) in backups.iter().enumerate() {
        cluster.restore_disk(hub, backup);
    }
    (0..hub_count).try_for_each(|hub| cluster.start_node(hub))?;
    Ok(cluster)
}
