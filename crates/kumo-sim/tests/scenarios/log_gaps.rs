//! Intact entries that follow a destroyed entry of their log.

use kumo_log::{LogId, LogWriter, batch::Batch};
use kumo_replica::RequestError;
use kumo_sim::{Cluster, NodeId, Violation};

use crate::support::*;

const DEVICE: NodeId = 3;
const OPERATIONS: [&str; 5] = ["first", "second", "third", "fourth", "fifth"];

/// Has `node` save [`OPERATIONS`] offline, damages those at `damaged_indexes`, and connects it again.
fn damage_log(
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

#[test]
fn no_waiver_ends_a_log_with_a_gap_and_a_late_copy_confirms_all_of_it() -> TestResult {
    for (node, damaged_indexes) in [(DEVICE, &[0][..]), (DEVICE, &[1, 3]), (1, &[2])] {
        let (mut cluster, log, batches) = damage_log(node, damaged_indexes)?;
        let problems = get_status(&cluster, node).problems.concat();
        assert!(problems.contains("follow a damaged one"), "{problems}");
        // Only a hub has later entries, its anchors, that wait for the lost one.
        let expected = (node == DEVICE).then_some(RequestError::LogNotMissing(log));
        assert_eq!(cluster.waive_logs(0, &[log])?.err(), expected);
        run_seconds(&mut cluster, 10)?;
        for index in damaged_indexes {
            assert_eq!(cluster.import_batch(0, &batches[*index])?, Ok(()));
            run_seconds(&mut cluster, 5)?;
        }
        assert_eq!(
            cluster.chain().get_log_length(&log),
            OPERATIONS.len() as u64
        );
    }
    Ok(())
}

#[test]
#[should_panic(expected = "the intact write is not ordered")]
fn known_issue_an_intact_write_behind_a_damaged_one_is_never_ordered() {
    let (cluster, ..) = damage_log(DEVICE, &[0]).unwrap();
    let history = read_view(&cluster, 0).read_history(0, 1000).unwrap();
    assert!(
        (history.iter()).any(|item| item.bytes().ends_with(OPERATIONS[1].as_bytes())),
        "the intact write is not ordered"
    );
}
