//! Reports of a quorum that nodes repeat to each other after the majority has stopped.

use std::num::NonZeroUsize;
use std::time::Duration;

use kumo_sim::{ClusterConfig, Violation};

use crate::support::*;

const HUB_COUNT: usize = 15;
const DEVICE_COUNT: usize = 4;
const ONE_WAY_DELAY: Duration = Duration::from_secs(2);
const SAMPLED_SECONDS: u64 = 60;

/// Stops 8 followers, and cuts the leader's links to 5 of the other 6. Returns the last second in which a
/// running node reports a quorum.
fn measure_false_quorum_seconds() -> Result<u64, Violation> {
    let mut config = ClusterConfig::new(HUB_COUNT, DEVICE_COUNT);
    config.camp_count = NonZeroUsize::new(2);
    let mut cluster = start_cluster_with(config)?;
    let nodes = 0..HUB_COUNT + DEVICE_COUNT;
    for node in nodes.clone() {
        // A message passes the queues of its sender and its receiver.
        cluster.set_queue_delay(node, ONE_WAY_DELAY / 2);
    }
    run_seconds(&mut cluster, 30)?;
    let leader = find_leader(&cluster);
    let followers = Vec::from_iter((0..HUB_COUNT).filter(|hub| *hub != leader));
    let (stopped, running) = followers.split_at(HUB_COUNT / 2 + 1);
    for hub in &running[1..] {
        cluster.block_direction(leader, *hub);
        cluster.block_direction(*hub, leader);
    }
    run_seconds(&mut cluster, 30)?;
    assert!(get_status(&cluster, leader).has_quorum);
    for hub in stopped {
        cluster.stop_node(*hub, true);
    }
    let mut last_second = 0;
    for second in 1..=SAMPLED_SECONDS {
        run_seconds(&mut cluster, 1)?;
        let mut statuses = nodes.clone().filter_map(|node| cluster.get_status(node));
        if statuses.any(|status| status.has_quorum) {
            last_second = second;
        }
    }
    Ok(last_second)
}

#[test]
#[should_panic(expected = "a quorum is reported after its loss")]
fn known_issue_nodes_on_slow_links_report_a_quorum_for_over_ten_seconds_after_its_loss() {
    let seconds = measure_false_quorum_seconds().unwrap();
    assert!(seconds < SAMPLED_SECONDS, "the false report never ends");
    assert!(
        seconds <= 10,
        "a quorum is reported after its loss, for {seconds} s"
    );
}
