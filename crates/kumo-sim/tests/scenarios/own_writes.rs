//! A node's writes follow its earlier ones and what it had shown, with a lagging view or a damaged disk.

use std::time::Duration;

use kumo_sim::{ClusterConfig, WriteState};

use crate::support::*;

const HOUR_MS: i64 = 3600 * 1000;

#[test]
fn a_write_follows_an_answered_membership_change_while_the_view_lags() -> TestResult {
    let mut cluster = start_cluster(3, 0)?;
    cluster.set_view_delay(0, Duration::from_secs(1));
    let change = cluster.change_membership(0, Vec::new())?;
    while *cluster.get_write_state(change) == WriteState::Pending {
        assert!(cluster.now() < TIMEOUT, "{change:?} has no reply");
        cluster.run_for(Duration::from_micros(100))?;
    }
    cluster.isolate_nodes(&[0]);
    cluster.set_clock_offset(0, -HOUR_MS);
    let write = save_operations(&mut cluster, 0, &[PUT])?;
    cluster.set_view_delay(0, Duration::ZERO);
    finish_scenario(&mut cluster)?;
    let get_position = |write| find_receipt(&cluster, 0, write).unwrap().position;
    assert!(get_position(change) < get_position(write));
    Ok(())
}

#[test]
fn a_staged_write_follows_an_entry_that_it_saw_through_a_lost_anchor() -> TestResult {
    let mut checked_count = 0;
    for seed in 0..40 {
        let mut cluster = start_cluster_with(ClusterConfig {
            seed,
            ..ClusterConfig::new(2, 2)
        })?;
        cluster.stop_node(1, false);
        run_seconds(&mut cluster, 10)?;
        let earlier = save_operations(&mut cluster, 2, &[PUT])?;
        run_seconds(&mut cluster, 10)?;
        cluster.set_clock_offset(3, -HOUR_MS);
        cluster.isolate_nodes(&[3]);
        let later = save_operations(&mut cluster, 3, &[PUT])?;
        cluster.flip_bit(3, "wal/");
        restart_node(&mut cluster, 3, false)?;
        let receipts = find_receipt(&cluster, 3, earlier).zip(find_receipt(&cluster, 3, later));
        if let Some((earlier, later)) = receipts {
            assert!(earlier.position < later.position);
            checked_count += u32::from(read_view(&cluster, 3).has_staged_writes());
        }
        finish_scenario(&mut cluster)?;
    }
    assert!(checked_count > 0, "no seed damaged the anchor");
    Ok(())
}
