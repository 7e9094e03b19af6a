//! Intact entries that follow a destroyed entry of their log.

use kumo_log::{EntryId, LogId, LogWriter, Payload, batch::Batch};
use kumo_replica::RequestError;
use kumo_sim::{Cluster, NodeId, Violation, WriteState};

use crate::support::*;

const DEVICE: NodeId = 3;
const OPERATIONS: [&str; 5] = ["first", "second", "third", "fourth", "fifth"];

/// Has `node` save [`OPERATIONS`] offline, damages those at `damaged_indexes`, and connects it again.
pub fn damage_log(
    node: NodeId,
    damaged_indexes: &[usize],
) -> Result<(Cluster, LogId, Vec<Batch>), Violation> {
    let mut cluster = start_cluster(3, 1)?;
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
    let patterns = damaged_indexes
        .iter()
        .map(|index| &batches[*index].bytes()[..]);
    damage_wal(&mut cluster, node, patterns)?;
    Ok((cluster, log.head().log, batches.into()))
}

/// Damages the first occurrence of each of `patterns` in the WAL of `node`, and starts it on a healed network.
fn damage_wal<'a>(
    cluster: &mut Cluster,
    node: NodeId,
    patterns: impl IntoIterator<Item = &'a [u8]>,
) -> TestResult {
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
    for bytes in patterns {
        let offset = content
            .windows(bytes.len())
            .position(|window| window == bytes);
        file.write_at(offset.unwrap() as u64, &[!bytes[0]]).unwrap();
    }
    cluster.heal_network();
    cluster.start_node(node)?;
    run_seconds(cluster, 30)?;
    assert!(!cluster.get_storage(node).unwrap().list_losses().is_empty());
    Ok(())
}

/// Checks that the member `node` shows exactly [`OPERATIONS`] as confirmed, in order and with their ids in `log`.
fn assert_confirmed(cluster: &Cluster, node: NodeId, log: LogId) {
    let view = read_view(cluster, node);
    assert_eq!(view.length(), cluster.chain().confirmed_length());
    let history = view.read_history(0, 1000).unwrap();
    let actual = (history.iter()).filter_map(|item| match item.entry().payload {
        Payload::Operation { bytes, .. } => Some((item.id, str::from_utf8(bytes).unwrap())),
        _ => None,
    });
    let expected = (0..).map(|index| EntryId { log, index }).zip(OPERATIONS);
    assert_eq!(Vec::from_iter(actual), Vec::from_iter(expected));
    assert!(cluster.is_member(node));
}

#[test]
fn no_waiver_ends_a_log_with_a_gap_and_a_late_copy_confirms_all_of_it() -> TestResult {
    for (node, damaged_indexes) in [(DEVICE, &[0][..]), (DEVICE, &[1, 3]), (1, &[2])] {
        let (mut cluster, log, batches) = damage_log(node, damaged_indexes)?;
        let problems = get_status(&cluster, node).problems.concat();
        assert!(problems.contains("follow a damaged one"), "{problems}");
        // Only a hub has later entries, its anchors, that wait for the lost one.
        let expected = match node {
            DEVICE => RequestError::LogNotMissing(log),
            _ => RequestError::CopyPossible {
                log,
                name: format!("node-{node}"),
            },
        };
        assert_eq!(cluster.waive_logs(0, &[log])?, Err(expected));
        run_seconds(&mut cluster, 10)?;
        for index in damaged_indexes {
            assert_eq!(cluster.import_batch(0, &batches[*index])?, Ok(()));
            run_seconds(&mut cluster, 5)?;
        }
        assert_eq!(
            cluster.chain().get_log_length(&log),
            OPERATIONS.len() as u64
        );
        assert_confirmed(&cluster, node, log);
        for batch in &batches {
            drop(cluster.import_batch(0, batch)?);
        }
        restart_node(&mut cluster, node, true)?;
        finish_scenario(&mut cluster)?;
        assert_confirmed(&cluster, node, log);
        assert_eq!(get_status(&cluster, 0).problems, [""; 0]);
    }
    Ok(())
}

#[test]
fn a_fork_proof_with_only_a_header_closes_no_log() -> TestResult {
    let (mut cluster, log, batches) = damage_log(DEVICE, &[0])?;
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
    assert_confirmed(&cluster, DEVICE, log);
    Ok(())
}

#[test]
fn the_intact_writes_behind_a_destroyed_one_are_ordered_after_a_waiver() -> TestResult {
    for node in [1, DEVICE] {
        let (mut cluster, log, _) = damage_log(node, &[0])?;
        let waivers = get_status(&cluster, node).needed_waivers.into_iter();
        cluster.change_membership(0, waivers.map(kumo_chain::Change::WaiveEntries).collect())?;
        run_seconds(&mut cluster, 10)?;
        let history = read_view(&cluster, 0).read_history(0, 1000).unwrap();
        for (index, operation) in (0..).zip(OPERATIONS).skip(1) {
            let item = history
                .iter()
                .find(|item| item.id == EntryId { log, index });
            assert!(item.unwrap().bytes().ends_with(operation.as_bytes()));
        }
        finish_scenario(&mut cluster)?;
    }
    Ok(())
}

#[test]
fn a_later_write_follows_the_writes_behind_a_damaged_one() -> TestResult {
    let (mut cluster, neighbour) = (start_cluster(3, 2)?, 4);
    cluster.isolate_nodes(&[DEVICE, neighbour]);
    run_seconds(&mut cluster, 30)?;
    save_operations(
        &mut cluster,
        DEVICE,
        &[r#"{"type":"kv.put","key":"Zq7#xW","value":1}"#],
    )?;
    run_seconds(&mut cluster, 5)?;
    cluster.stop_node(neighbour, false);
    let intact_write = save_operations(&mut cluster, DEVICE, &[PUT])?;
    run_seconds(&mut cluster, 5)?;
    damage_wal(&mut cluster, DEVICE, [&b"Zq7#xW"[..]])?;
    let later_write = save_operations(&mut cluster, DEVICE, &[PUT])?;
    run_seconds(&mut cluster, 10)?;
    cluster.start_node(neighbour)?;
    wait_until_confirmed(&mut cluster, intact_write)?;
    finish_scenario(&mut cluster)?;
    let get_position = |write| find_receipt(&cluster, 0, write).unwrap().position;
    assert!(get_position(intact_write) < get_position(later_write));
    Ok(())
}

#[test]
fn a_hub_shows_its_staged_write_that_damage_took_and_a_peer_returned() -> TestResult {
    let (mut cluster, hub) = (start_cluster(3, 1)?, 1);
    cluster.isolate_nodes(&[hub]);
    run_seconds(&mut cluster, 30)?;
    let (key, database) = (
        cluster.get_keypair(DEVICE).clone(),
        *cluster.chain().database(),
    );
    let dependency = sign_operation(
        &mut LogWriter::new(key, database, [0; 16]),
        &[],
        b"dependency",
    );
    assert_eq!(cluster.import_batch(hub, &dependency)?, Ok(()));
    run_seconds(&mut cluster, 2)?;
    let first = save_operations(&mut cluster, hub, &[PUT])?;
    damage_wal(&mut cluster, hub, [&dependency.bytes()[..]])?;
    assert!(is_staged_in_view(&cluster, hub, first));

    let operation = r#"{"type":"kv.put","key":"returned","value":1}"#;
    let second = save_operations(&mut cluster, hub, &[operation])?;
    run_seconds(&mut cluster, 30)?;
    damage_wal(&mut cluster, hub, [&b"returned"[..]])?;
    let WriteState::Saved(id) = *cluster.get_write_state(second) else {
        panic!("{second:?} is not saved");
    };
    let graph = cluster.get_storage(hub).unwrap().graph().unwrap();
    assert_eq!(graph.get_stored_length(&id.log), 1);
    assert!(is_staged_in_view(&cluster, hub, second));
    let third = save_operations(&mut cluster, hub, &[PUT])?;

    assert_eq!(cluster.import_batch(0, &dependency)?, Ok(()));
    finish_scenario(&mut cluster)?;
    let get_position = |write| find_receipt(&cluster, 0, write).unwrap().position;
    assert!([first, second, third].map(get_position).is_sorted());
    Ok(())
}

#[test]
fn a_hub_shows_returned_writes_although_damage_took_all_of_its_staged_ones() {
    let (mut cluster, hub) = (start_cluster(3, 1).unwrap(), 1);
    cluster.isolate_nodes(&[hub]);
    run_seconds(&mut cluster, 30).unwrap();
    let (key, database) = (
        cluster.get_keypair(DEVICE).clone(),
        *cluster.chain().database(),
    );
    let dependency = sign_operation(
        &mut LogWriter::new(key, database, [0; 16]),
        &[],
        b"dependency",
    );
    assert_eq!(cluster.import_batch(hub, &dependency).unwrap(), Ok(()));
    run_seconds(&mut cluster, 2).unwrap();
    let operation = r#"{"type":"kv.put","key":"returned","value":1}"#;
    let write = save_operations(&mut cluster, hub, &[operation]).unwrap();
    damage_wal(&mut cluster, hub, [&dependency.bytes()[..]]).unwrap();
    assert!(is_staged_in_view(&cluster, hub, write));

    damage_wal(&mut cluster, hub, [&b"returned"[..]]).unwrap();
    let WriteState::Saved(id) = *cluster.get_write_state(write) else {
        panic!("{write:?} is not saved");
    };
    let graph = cluster.get_storage(hub).unwrap().graph().unwrap();
    assert_eq!(graph.get_stored_length(&id.log), 1);
    assert!(
        is_staged_in_view(&cluster, hub, write),
        "the view lacks the returned write"
    );
}

#[test]
fn the_repeated_uploads_of_a_removed_writer_do_not_withdraw_the_offer_of_a_waiver() -> TestResult {
    let (mut cluster, log, _) = damage_log(DEVICE, &[1])?;
    cluster.isolate_nodes(&[DEVICE]);
    confirm_roles(&mut cluster, 0, &[(DEVICE, &[])])?;
    let (keypair, database) = (
        cluster.get_keypair(DEVICE).clone(),
        *cluster.chain().database(),
    );
    let end = kumo_log::Head {
        log,
        length: OPERATIONS.len() as u64,
    };
    let batch = sign_operation(
        &mut LogWriter::new(keypair, database, [1; 16]),
        &[end],
        b"later",
    );
    assert_eq!(cluster.import_batch(0, &batch)?, Ok(()));
    let is_offered = |cluster: &Cluster, hub| {
        (get_status(cluster, hub).blocked_writers.iter()).any(|writer| writer.is_waivable())
    };
    cluster.run_until(TIMEOUT, |cluster| {
        (0..3).all(|hub| is_offered(cluster, hub))
    })?;
    cluster.heal_network();
    // The hub asks for the predecessors of the first upload.
    run_seconds(&mut cluster, 5)?;
    for second in 0..700 {
        for hub in 0..3 {
            assert!(
                is_offered(&cluster, hub),
                "hub {hub} offers no waiver after {second} s"
            );
        }
        run_seconds(&mut cluster, 1)?;
    }
    Ok(())
}
