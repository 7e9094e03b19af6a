//! A leader resigns if its disk is much slower than those of a majority, and only then.

use std::time::Duration;

use crate::simulation::Simulation;

const WRITE_INTERVAL: Duration = Duration::from_millis(100);

/// Returns a stable cluster and its leader.
fn start_cluster(confirmer_count: usize) -> (Simulation, usize) {
    crate::liveness::start_cluster(confirmer_count, 100)
}

/// Writes at `node` for `duration`, and returns the longest time until a write was confirmed.
fn run_writes(simulation: &mut Simulation, node: usize, duration: Duration) -> Duration {
    let (end, mut max_latency) = (simulation.now + duration, Duration::ZERO);
    while simulation.now < end {
        let latency = simulation.measure_confirmation(node);
        max_latency = max_latency.max(latency.expect("the write is confirmed"));
        simulation.run_for(WRITE_INTERVAL);
    }
    max_latency
}

#[test]
fn leader_with_a_slow_disk_is_replaced_once() {
    for (confirmer_count, sync_delay_ms) in [(3, 500), (3, 5000), (15, 1000)] {
        let (mut simulation, leader) = start_cluster(confirmer_count);
        let (writer, round) = ((leader + 2) % confirmer_count, simulation.highest_round);
        simulation.sync_delays[leader] = Duration::from_millis(sync_delay_ms);
        let max_latency = run_writes(&mut simulation, writer, Duration::from_secs(3));
        println!("the longest confirmation took {max_latency:?}");
        assert!(max_latency < Duration::from_secs(1));
        assert!(simulation.find_leader().is_some_and(|new| new != leader));
        run_writes(&mut simulation, writer, Duration::from_secs(20));
        assert_eq!(simulation.highest_round, round + 1);
    }
}

#[test]
fn leader_stays_unless_a_majority_is_much_faster() {
    for sync_delays_ms in [
        [2000, 2000, 2000],
        [2000, 1500, 0],
        [100, 0, 0],
        [0, 2000, 0],
    ] {
        let (mut simulation, leader) = start_cluster(3);
        let round = simulation.highest_round;
        for (offset, delay_ms) in sync_delays_ms.into_iter().enumerate() {
            simulation.sync_delays[(leader + offset) % 3] = Duration::from_millis(delay_ms);
        }
        run_writes(&mut simulation, leader, Duration::from_secs(30));
        assert_eq!(simulation.highest_round, round, "{sync_delays_ms:?}");
    }
}

#[test]
fn leader_stays_after_isolated_slow_syncs() {
    let (mut simulation, leader) = start_cluster(3);
    let round = simulation.highest_round;
    for _ in 0..10 {
        simulation.sync_delays[leader] = Duration::from_millis(800);
        run_writes(&mut simulation, leader, WRITE_INTERVAL);
        simulation.sync_delays[leader] = Duration::ZERO;
        run_writes(&mut simulation, leader, Duration::from_secs(2));
    }
    assert_eq!(simulation.highest_round, round);
}

#[test]
fn one_ballot_replaces_a_lost_leader_if_all_disks_are_slow() {
    for (confirmer_count, sync_seconds) in [(3, 2), (5, 4), (15, 4)] {
        let (mut simulation, leader) = start_cluster(confirmer_count);
        let (writer, sync_delay) = (
            (leader + 2) % confirmer_count,
            Duration::from_secs(sync_seconds),
        );
        simulation.sync_delays.fill(sync_delay);
        // The first candidate's disk is the slowest.
        simulation.sync_delays[(leader + 1) % confirmer_count] = sync_delay * 3 / 2;
        run_writes(&mut simulation, writer, Duration::from_secs(10));
        let round = simulation.highest_round;
        simulation.isolate(leader);
        let latency = run_writes(&mut simulation, writer, WRITE_INTERVAL);
        println!("{confirmer_count} confirmers: {latency:?}");
        assert_eq!(simulation.highest_round, round + 1);
        assert!(latency < 6 * sync_delay, "{latency:?}");
    }
}

#[test]
fn candidate_whose_disk_hangs_gives_way_within_seconds() {
    let (mut simulation, leader) = start_cluster(5);
    simulation.sync_delays[(leader + 1) % 5] = Duration::from_secs(600);
    simulation.isolate(leader);
    let latency = run_writes(&mut simulation, (leader + 3) % 5, WRITE_INTERVAL);
    assert!(latency < Duration::from_secs(5), "{latency:?}");
}
