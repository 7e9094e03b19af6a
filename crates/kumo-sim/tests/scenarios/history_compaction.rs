//! Hubs compact their old history, and still supply all of it.

use kumo_replica::ConfirmerState;
use kumo_sim::{Cluster, ClusterConfig, NodeId};

use crate::snapshots::{count_fast_forwards, create_config, write_history};
use crate::support::*;

/// Whether `hub` stores the first checkpoints in a compacted segment.
fn is_compacted(cluster: &Cluster, hub: NodeId) -> bool {
    let files = cluster
        .get_storage(hub)
        .unwrap()
        .file_system()
        .list_directory("history");
    (files.unwrap().iter())
        .any(|file| file.name.starts_with("0000000000000000-") && file.name.ends_with(".compacted"))
}

#[test]
fn a_wiped_hub_reads_from_a_snapshot_and_is_current_once_it_has_the_compacted_history() -> TestResult
{
    let mut config = create_config(0);
    // A hub that has data would replay any history.
    config.snapshots.replay_limits.streaming_margin_bytes = u64::MAX;
    let mut cluster = start_cluster_with(config)?;
    for hub in 0..3 {
        write_history(&mut cluster, 30)?;
        cluster.run_until(TIMEOUT, |cluster| {
            (0..3).all(|hub| is_compacted(cluster, hub))
        })?;
        cluster.wipe_disk(hub);
        restart_node(&mut cluster, hub, true)?;
        assert_eq!(count_fast_forwards(&cluster, hub), 1);
        cluster.run_until(TIMEOUT, |cluster| {
            get_status(cluster, hub).confirmer_state == Some(ConfirmerState::Current)
        })?;
        assert_eq!(
            cluster
                .get_storage(hub)
                .unwrap()
                .history()
                .find_missing_range(0),
            None
        );
    }
    finish_scenario(&mut cluster)
}

#[test]
fn a_new_device_verifies_compacted_history_of_several_epochs() -> TestResult {
    let mut config = ClusterConfig {
        spare_count: 1,
        ..ClusterConfig::new(1, 1)
    };
    config.storage.history_segment_checkpoints = 4;
    let (mut cluster, [hub, device, new_hub]) = (start_cluster_with(config)?, [0, 1, 2]);
    write_history(&mut cluster, 10)?;
    confirm_roles(&mut cluster, hub, &[(new_hub, CONFIRMER_ROLES)])?;
    write_history(&mut cluster, 30)?;
    run_seconds(&mut cluster, 60)?;
    assert!(is_compacted(&cluster, hub) && is_compacted(&cluster, new_hub));
    cluster.wipe_disk(device);
    restart_node(&mut cluster, device, true)?;
    assert_eq!(count_fast_forwards(&cluster, device), 0);
    assert_eq!(
        read_view(&cluster, device).digest(),
        read_view(&cluster, hub).digest()
    );
    finish_scenario(&mut cluster)
}
