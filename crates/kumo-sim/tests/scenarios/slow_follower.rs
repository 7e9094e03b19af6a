//! A hub that follows the leader over a slow uplink with a short round trip, and takes many writes.

use std::time::Duration;

use kumo_sim::{Cluster, NodeId, Violation, WriteId};

use crate::support::*;

/// Starts five hubs, and has a follower write what its uplink sends in about 4.5 s. Returns it and its last write.
fn write_backlog() -> Result<(Cluster, NodeId, WriteId), Violation> {
    let mut cluster = start_cluster(5, 0)?;
    let follower = (find_leader(&cluster) + 1) % 5;
    let mut write = confirm_write(&mut cluster, follower)?;
    cluster.set_uplink_rate(follower, 64_000);
    for first_index in (0..8_000_u32).step_by(1000) {
        let operations = Vec::from_iter((first_index..first_index + 1000).map(|index| {
            let value = kumo_log::Hash::compute("value", &[&index.to_le_bytes()]);
            format!(r#"{{"type":"kv.put","key":"k","value":"{value}"}}"#)
        }));
        write = save_operations(&mut cluster, follower, &operations)?;
    }
    Ok((cluster, follower, write))
}

#[test]
fn a_connected_follower_uploads_a_series_of_requests_once() -> TestResult {
    let (mut cluster, follower, write) = write_backlog()?;
    run_seconds(&mut cluster, 7)?;
    assert!(cluster.is_confirmed(write));
    assert_eq!(cluster.get_uplink_delay(follower), Duration::ZERO);
    finish_scenario(&mut cluster)
}

#[test]
fn its_upload_moves_to_the_next_leader() -> TestResult {
    let (mut cluster, follower, write) = write_backlog()?;
    run_seconds(&mut cluster, 1)?;
    assert!(!cluster.is_confirmed(write));
    let leader = find_leader_of(&cluster, follower);
    cluster.stop_node(leader, true);
    cluster.run_until(Duration::from_secs(15), |cluster| {
        cluster.is_confirmed(write)
    })
}
