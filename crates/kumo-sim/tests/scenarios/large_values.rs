//! Snapshots and pruning count bytes, so the overwritten versions of large values are neither downloaded nor kept.

use kumo_sim::{Cluster, ClusterConfig, NodeId, Violation};

use crate::snapshot_rows::format_large_put;
use crate::snapshots::count_fast_forwards;
use crate::support::*;

const DEVICE: NodeId = 3;
const RETAINED_BYTES: u64 = 256 << 10;
const PUT_COUNT: u64 = 50;

fn start_with_byte_limit() -> Result<Cluster, Violation> {
    let mut config = ClusterConfig::new(3, 1);
    config.snapshots.retained_bytes = RETAINED_BYTES;
    config.storage.history_segment_bytes = RETAINED_BYTES / 4;
    config.view.replay_entry_count = 2048;
    start_cluster_with(config)
}

fn count_history_bytes(cluster: &Cluster, node: NodeId) -> u64 {
    let history = cluster.get_storage(node).unwrap().history();
    history.estimate_byte_count(0..history.checkpoint_count())
}

#[test]
fn overwritten_values_are_pruned_and_skipped_although_hubs_restart() -> TestResult {
    let mut cluster = start_with_byte_limit()?;
    for round in 0.. {
        let puts = Vec::from_iter(
            (0..PUT_COUNT).map(|index| format_large_put(index % 2, round * PUT_COUNT + index)),
        );
        let write = save_operations(&mut cluster, 0, &puts)?;
        wait_until_confirmed(&mut cluster, write)?;
        if [2, 5].contains(&round) {
            restart_node(&mut cluster, 1 + round as usize % 2, false)?;
        }
        if count_history_bytes(&cluster, 0) > 6 << 20 {
            break;
        }
    }
    run_seconds(&mut cluster, 20)?;
    assert!(count_history_bytes(&cluster, DEVICE) < 3 << 20);
    cluster.wipe_disk(DEVICE);
    finish_scenario(&mut cluster)?;
    assert_eq!(count_fast_forwards(&cluster, DEVICE), 1);
    Ok(())
}

#[test]
fn the_headers_of_small_checkpoints_do_not_count_against_the_retained_bytes() -> TestResult {
    let mut cluster = start_with_byte_limit()?;
    for _ in 0..50 {
        confirm_write(&mut cluster, 0)?;
    }
    let byte_count = count_history_bytes(&cluster, 0);
    let history = cluster.get_storage(0).unwrap().history();
    assert_eq!(history.find_suffix_start(byte_count / 4), None);
    Ok(())
}

#[test]
fn deleting_large_values_causes_a_snapshot_without_them() -> TestResult {
    const KEY_COUNT: u64 = 600;
    let mut cluster = start_with_byte_limit()?;
    let puts = Vec::from_iter((0..KEY_COUNT).map(|key| format_large_put(key, key)));
    let deletes = (0..KEY_COUNT).map(|key| format!(r#"{{"type":"kv.delete","key":"k{key}"}}"#));
    for operations in [puts, deletes.collect()] {
        let write = save_operations(&mut cluster, 0, &operations)?;
        wait_until_confirmed(&mut cluster, write)?;
        run_seconds(&mut cluster, 5)?;
        assert!(get_status(&cluster, 1).snapshot_length > 0);
    }
    assert!(get_status(&cluster, 1).snapshot_length > KEY_COUNT * 3 / 2);
    finish_scenario(&mut cluster)
}
