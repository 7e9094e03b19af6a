//! Intact entries that follow a destroyed entry of their log.

use kumo_log::{EntryId, LogId, LogWriter, Payload, batch::Batch};
use kumo_replica::RequestError;
use kumo_sim::{Cluster, ClusterConfig, NodeId, Violation};

use crate::support::*;

const DEVICE: NodeId = 3;
const OPERATIONS: [&str; 5] = ["first", "second", "third", "fourth", "fifth"];

/// Has `node` save [`OPERATIONS`] offline, damages those at `damaged_indexes`, and connects it again.
fn damage_log(
    rules_version: u32,
    node: NodeId,
    damaged_indexes: &[usize],
) -> Result<(Cluster, LogId, Vec<Batch>), Violation> {
    let mut cluster = start_cluster_with(ClusterConfig {
        rules_version: Some(rules_version),
        ..ClusterConfig::new(3, 1)
    })?;
    let mut log = LogWriter::new(
        cluster.get_keypair(node).clone(),
        *cluster.chain().database(),
        [0; 16],
    );
    let batches = OPERATIONS.map(|text| sign_operation(&mut log, &[], text.as_bytes()));
    cluster.isolate_nodes(&[node]);
    run_seconds(&mut cluster, 30)?;
    for batch in &batches {
        assert_eq!(cluster.import_batch(node, batch)?, Ok(()));
        run_seconds(&mut cluster, 2)?;
    }
    let file_system = cluster.get_storage(node).unwrap().file_system().clone();
    cluster.stop_node(node, false);
    // This tells the checker that the disk is damaged.
    cluster.delete_file(node, "integrity/");
    let segment = file_system.list_directory("wal").unwrap().pop().unwrap();
    let file = file_system
        .open_file(&format!("wal/{}", segment.name))
        .unwrap();
    let mut content = vec![0; segment.length as usize];
    file.read_at(0, &mut content).unwrap();
    for bytes in damaged_indexes.iter().map(|index| batches[*index].bytes()) {
        let offset = content
            .windows(bytes.len())
            .position(|window| window == bytes);
        file.write_at(offset.unwrap() as u64, &[!bytes[0]]).unwrap();
    }
    cluster.heal_network();
    cluster.start_node(node)?;
    run_seconds(&mut cluster, 30)?;
    assert!(!cluster.get_storage(node).unwrap().list_losses().is_empty());
    Ok((cluster, log.head().log, batches.into()))
}

/// Checks that the confirmed operations are those at `indexes`, and that `node` finds each by its id in `log`.
fn assert_confirmed(cluster: &Cluster, node: NodeId, log: LogId, indexes: &[u64]) {
    let view = read_view(cluster, node);
    assert_eq!(view.length(), cluster.chain().confirmed_length());
    let history = view.read_history(0, 1000).unwrap();
    let actual = history
        .iter()
        .filter_map(|item| match item.entry().payload {
            Payload::Operation { bytes, .. } => Some((item.id, str::from_utf8(bytes).unwrap())),
            _ => None,
        });
    let expected = (indexes.iter()).map(|&index| {
        (
            view.resolve_entry_id(EntryId { log, index }),
            OPERATIONS[index as usize],
        )
    });
    assert_eq!(Vec::from_iter(actual), Vec::from_iter(expected));
    assert!(cluster.is_member(node));
}

#[test]
fn a_waiver_orders_the_intact_entries_once_although_the_lost_ones_return() -> TestResult {
    for (node, damaged_indexes, intact_indexes) in [
        (DEVICE, &[0][..], &[1, 2, 3, 4][..]),
        (DEVICE, &[1, 3], &[0, 2, 4]),
        (1, &[2], &[0, 1, 3, 4]),
    ] {
        let (mut cluster, log, batches) = damage_log(3, node, damaged_indexes)?;
        for node in [0, node] {
            let problems = get_status(&cluster, node).problems.concat();
            assert!(
                problems.contains(&format!("`kumo log waive {log}` on a hub")),
                "{problems}"
            );
        }
        assert_eq!(cluster.waive_logs(1, &[log])?, Ok(()));
        run_seconds(&mut cluster, 10)?;
        assert_confirmed(&cluster, node, log, intact_indexes);
        for batch in &batches {
            drop(cluster.import_batch(0, batch)?);
        }
        restart_node(&mut cluster, node, true)?;
        finish_scenario(&mut cluster)?;
        assert_confirmed(&cluster, node, log, intact_indexes);
        assert_eq!(get_status(&cluster, 0).problems, [""; 0]);
    }
    Ok(())
}

#[test]
fn entries_that_are_confirmed_before_the_closure_are_not_copied() -> TestResult {
    let (mut cluster, log, batches) = damage_log(3, DEVICE, &[0])?;
    let leader = find_leader(&cluster);
    let follower = (leader + 1) % 3;
    cluster.isolate_nodes(&[follower, DEVICE]);
    assert_eq!(cluster.waive_logs(follower, &[log])?, Ok(()));
    cluster.stop_node(DEVICE, false);
    for batch in &batches[..3] {
        assert_eq!(cluster.import_batch(leader, batch)?, Ok(()));
    }
    run_seconds(&mut cluster, 2)?;
    cluster.heal_network();
    cluster.run_until(TIMEOUT, |cluster| cluster.chain().logs()[&log].is_closed)?;
    assert_eq!(cluster.chain().get_log_length(&log), 3);
    cluster.start_node(DEVICE)?;
    run_seconds(&mut cluster, 10)?;
    assert_confirmed(&cluster, DEVICE, log, &[0, 1, 2, 3, 4]);
    Ok(())
}

#[test]
fn a_crash_or_a_restore_repeats_no_copy() -> TestResult {
    for (call_count, is_power_loss) in (0..16).flat_map(|count| [(count, false), (count, true)]) {
        let (mut cluster, log, _) = damage_log(3, DEVICE, &[1, 3])?;
        let backup = cluster.back_up_disk(DEVICE);
        cluster.crash_after_calls(DEVICE, call_count, is_power_loss);
        assert_eq!(cluster.waive_logs(0, &[log])?, Ok(()));
        run_seconds(&mut cluster, 5)?;
        for _ in 0..2 {
            restart_node(&mut cluster, DEVICE, is_power_loss)?;
            run_seconds(&mut cluster, 10)?;
            assert_confirmed(&cluster, DEVICE, log, &[0, 2, 4]);
            cluster.restore_disk(DEVICE, &backup);
        }
    }
    Ok(())
}

#[test]
fn a_closure_has_no_effect_under_rules_version_2() -> TestResult {
    let (mut cluster, log, batches) = damage_log(2, DEVICE, &[0])?;
    assert_eq!(
        cluster.waive_logs(0, &[log])?,
        Err(RequestError::LogNotMissing(log))
    );
    let mut builder = kumo_log::EntriesBuilder::default();
    builder.push(&kumo_log::EntryFields {
        timestamp_ms: 0,
        checkpoint_count: cluster.chain().checkpoint_count(),
        heads: &[],
        payload: Payload::ForkProof(&kumo_log::codec::encode(&batches[0].runs()[0].header)),
    });
    let mut hub_log = LogWriter::new(
        cluster.get_keypair(0).clone(),
        *cluster.chain().database(),
        [0; 16],
    );
    for batch in [
        &Batch::encode(hub_log.append(&builder.finish())),
        &batches[0],
    ] {
        assert_eq!(cluster.import_batch(0, batch)?, Ok(()));
        run_seconds(&mut cluster, 5)?;
        assert_eq!(cluster.chain().get_log_length(&hub_log.head().log), 1);
    }
    assert_confirmed(&cluster, DEVICE, log, &[0, 1, 2, 3, 4]);
    Ok(())
}
