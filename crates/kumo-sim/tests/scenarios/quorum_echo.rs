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
/// running hub reports a quorum, and that in which any node does.
fn measure_false_quorum_seconds(seed: u64) -> Result<[u64; 2], Violation> {
    let mut config = ClusterConfig::new(HUB_COUNT, DEVICE_COUNT);
    config.camp_count = NonZeroUsize::new(2);
    config.seed = seed;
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
    let mut last_seconds = [0; 2];
    for second in 1..=SAMPLED_SECONDS {
        run_seconds(&mut cluster, 1)?;
        for (last_second, node_count) in last_seconds.iter_mut().zip([HUB_COUNT, nodes.end]) {
            let mut statuses = (0..node_count).filter_map(|node| cluster.get_status(node));
            if statuses.any(|status| status.has_quorum) {
                *last_second = second;
            }
        }
    }
    Ok(last_seconds)
}

#[test]
fn the_loss_of_a_quorum_reaches_every_node_on_slow_links_without_an_echo() -> TestResult {
    for seed in 0..3 {
        let [hub_seconds, node_seconds] = measure_false_quorum_seconds(seed)?;
        assert!(
            hub_seconds <= 10,
            "seed {seed}: a hub reports a quorum for {hub_seconds} s after its loss"
        );
        // A device is at most two links from a hub.
        assert!(
            node_seconds <= (hub_seconds + 2 * ONE_WAY_DELAY.as_secs()).min(11),
            "seed {seed}: a device reports a quorum for {node_seconds} s, and the hubs for {hub_seconds} s"
        );
    }
    Ok(())
}

#[test]
#[should_panic(expected = "a device still reports a quorum")]
fn known_issue_a_device_on_slow_links_reports_a_lost_quorum_for_more_than_10_seconds() {
    for seed in 0..20 {
        let [_, seconds] = measure_false_quorum_seconds(seed).unwrap();
        assert!(
            seconds < 10,
            "seed {seed}: a device still reports a quorum {seconds} s after its loss"
        );
    }
}
