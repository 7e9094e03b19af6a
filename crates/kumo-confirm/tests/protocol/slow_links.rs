//! A follower takes over if its links are much better than the leader's, and only then.

use std::time::Duration;

use crate::{liveness::start_cluster, simulation::Simulation};

const SECOND: Duration = Duration::from_secs(1);
const MILLISECOND: Duration = Duration::from_millis(1);

/// Writes at `node` every 200 ms for `duration`, and returns the longest time without a new certificate.
fn measure_longest_pause(simulation: &mut Simulation, node: usize, duration: Duration) -> Duration {
    let (mut certified_at, mut longest_pause) = (simulation.now, Duration::ZERO);
    for step in 0..duration.as_millis() / 20 {
        if step % 10 == 0 {
            simulation.write(node);
        }
        let certified_count = simulation.certified.0.len();
        simulation.run_for(20 * MILLISECOND);
        longest_pause = longest_pause.max(simulation.now - certified_at);
        if simulation.certified.0.len() > certified_count {
            certified_at = simulation.now;
        }
    }
    longest_pause
}

/// Returns a stable cluster whose leader is `leader`.
fn start_with_leader(confirmer_count: usize, leader: usize) -> Simulation {
    let (mut simulation, _) = start_cluster(confirmer_count, 100);
    let now = simulation.now;
    simulation.nodes[leader].confirmer.start_election(now);
    simulation.advance_node(leader);
    simulation.run_for(10 * SECOND);
    assert_eq!(simulation.find_leader(), Some(leader));
    simulation
}

#[test]
fn leader_with_slow_or_lossy_links_is_replaced_once() {
    // The last index wins among the ballots of one round.
    for (confirmer_count, leader) in [(3, 0), (3, 2), (15, 14)] {
        for (delay_ms, loss_probability) in [
            (150, 0.0),
            (300, 0.0),
            (450, 0.0),
            (1000, 0.0),
            (0, 0.2),
            (0, 0.3),
            (0, 0.4),
        ] {
            let mut simulation = start_with_leader(confirmer_count, leader);
            let (writer, round) = ((leader + 2) % confirmer_count, simulation.highest_round);
            simulation.link_delays[leader] = delay_ms * MILLISECOND;
            simulation.link_loss_probabilities[leader] = loss_probability;
            let pause = measure_longest_pause(&mut simulation, writer, 12 * SECOND);
            let case = format!("{confirmer_count} confirmers, {delay_ms} ms: {pause:?}");
            assert!(pause < 2 * SECOND || loss_probability > 0.0, "{case}");
            assert_eq!(simulation.highest_round, round + 1, "{case}");
            assert!(
                simulation.find_leader().is_some_and(|new| new != leader),
                "{case}"
            );
        }
    }
}

#[test]
fn leader_stays_unless_a_follower_is_much_better_connected() {
    for (delays_ms, loss_probability) in [
        ([80, 0, 0], 0.0),
        ([0, 2000, 0], 0.0),
        ([120, 120, 120], 0.0),
        ([150, 70, 70], 0.0),
        ([0, 200, 200], 0.0),
        ([50, 50, 50], 0.1),
    ] {
        let mut simulation = start_with_leader(3, 0);
        let round = simulation.highest_round;
        simulation.link_delays = delays_ms.map(Duration::from_millis).to_vec();
        simulation.conditions.loss_probability = loss_probability;
        simulation.run_for(300 * SECOND);
        assert_eq!(simulation.highest_round, round, "{delays_ms:?}");
    }
}

#[test]
fn leader_stays_when_all_links_are_slow_for_a_while() {
    let mut simulation = start_with_leader(5, 0);
    let round = simulation.highest_round;
    for duration_ms in (200..4000).step_by(130) {
        simulation.conditions.delay = 300 * MILLISECOND;
        simulation.run_for(duration_ms * MILLISECOND);
        simulation.conditions.delay = 50 * MILLISECOND;
        simulation.run_for(20 * SECOND);
        assert_eq!(simulation.highest_round, round, "{duration_ms} ms");
    }
}

#[test]
fn leadership_does_not_alternate_between_a_slow_disk_and_slow_links() {
    let mut simulation = start_with_leader(5, 0);
    let round = simulation.highest_round;
    simulation.link_delays[0] = 250 * MILLISECOND;
    simulation.sync_delays[1] = 600 * MILLISECOND;
    simulation.run_for(10 * SECOND);
    measure_longest_pause(&mut simulation, 3, 10 * SECOND);
    simulation.run_for(200 * SECOND);
    assert!(simulation.find_leader().is_some_and(|leader| leader > 1));
    assert!(simulation.highest_round <= round + 2);
}
