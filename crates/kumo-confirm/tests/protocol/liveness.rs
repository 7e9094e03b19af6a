//! Latency, message counts and progress, in virtual time.

use std::time::Duration;

use kumo_confirm::{PROBE_LIFETIME, QuorumError, WaitReason};
use rand::RngExt;

use crate::{
    node::{Disk, Entry, Restart, get_key},
    simulation::{Conditions, Simulation},
};

const SECOND: Duration = Duration::from_secs(1);
const MILLISECOND: Duration = Duration::from_millis(1);

/// Returns a cluster that has been stable for a while, and its leader.
pub fn start_cluster(confirmer_count: usize, round_trip_ms: u64) -> (Simulation, usize) {
    let conditions = Conditions::with_round_trip(round_trip_ms);
    let mut simulation = Simulation::new(confirmer_count, confirmer_count, conditions, 0);
    simulation.run_for(30 * SECOND);
    let leader = simulation.find_leader().expect("a leader is elected");
    (simulation, leader)
}

fn expect_confirmation(simulation: &mut Simulation, node: usize, limit: Duration) {
    let elapsed = simulation
        .measure_confirmation(node)
        .expect("the write is confirmed");
    println!("confirmed after {elapsed:?}");
    assert!(
        elapsed <= limit,
        "confirmation took {elapsed:?}, expected at most {limit:?}"
    );
}

#[test]
fn new_cluster_confirms_without_waiting_for_a_timeout() {
    for confirmer_count in [1, 2, 3, 15] {
        let conditions = Conditions::with_round_trip(1);
        let mut simulation = Simulation::new(confirmer_count, confirmer_count, conditions, 0);
        expect_confirmation(&mut simulation, 0, 20 * MILLISECOND);
    }
}

#[test]
fn one_round_trip_confirms_with_real_signatures() {
    let (mut simulation, leader) = start_cluster(15, 100);
    simulation
        .nodes
        .iter_mut()
        .for_each(|node| node.host.uses_signatures = true);
    expect_confirmation(&mut simulation, leader, 102 * MILLISECOND);
    simulation.run_for(50 * MILLISECOND);
    assert!(
        simulation
            .nodes
            .iter()
            .all(|node| node.host.disk.history.len() == 1)
    );
}

#[test]
fn invalid_signatures_certify_nothing() {
    let (mut simulation, leader) = start_cluster(3, 10);
    simulation.nodes[leader].host.uses_signatures = true;
    simulation.write(leader);
    simulation.run_for(5 * SECOND);
    assert!(simulation.certified.0.is_empty());
}

#[test]
fn pipelined_checkpoints_get_one_signature_per_confirmer() {
    let (mut simulation, leader) = start_cluster(15, 100);
    for _ in 0..200 {
        simulation.write(leader);
        simulation.run_for(30 * MILLISECOND);
    }
    simulation.run_for(150 * MILLISECOND);
    assert_eq!(simulation.certified.0.len(), 200);
    assert_eq!(simulation.sent_signature_count, 200 * 14);
}

#[test]
fn idle_cluster_writes_nothing() {
    let (mut simulation, leader) = start_cluster(5, 100);
    expect_confirmation(&mut simulation, leader, SECOND);
    simulation.run_for(SECOND);
    let (persist_count, round) = (simulation.persist_count, simulation.highest_round);
    simulation.run_for(60 * SECOND);
    assert_eq!(
        (simulation.persist_count, simulation.highest_round),
        (persist_count, round)
    );
    assert_eq!(simulation.certified.0.len(), 1);
    for node in &simulation.nodes {
        assert_eq!(node.confirmer.leader(), Some(get_key(leader)));
        assert!(node.confirmer.has_quorum(simulation.now));
        assert!(node.host.disk.bodies.len() <= 1);
    }
}

#[test]
fn failover_takes_under_two_seconds() {
    let (mut simulation, _) = start_cluster(15, 100);
    let mut dead_nodes = Vec::new();
    for _ in 0..7 {
        let is_live_leader = |node: &usize| {
            simulation.nodes[*node].confirmer.is_leader() && !dead_nodes.contains(node)
        };
        let leader = (0..15).find(is_live_leader).expect("a leader is elected");
        simulation.write(leader);
        simulation.run_for(70 * MILLISECOND);
        simulation.isolate(leader);
        dead_nodes.push(leader);
        let writer = (0..15)
            .find(|node| !dead_nodes.contains(node))
            .expect("a node is alive");
        expect_confirmation(&mut simulation, writer, 1500 * MILLISECOND);
        simulation.run_for(10 * SECOND);
    }
}

#[test]
fn confirmer_that_stands_last_leads_only_if_no_other_can() {
    let (mut simulation, leader) = start_cluster(3, 100);
    let [next, last] = [1, 2].map(|offset| (leader + offset) % 3);
    simulation.nodes[next].confirmer.set_stands_last(true);
    simulation.run_for(SECOND);
    simulation.isolate(leader);
    expect_confirmation(&mut simulation, next, 1500 * MILLISECOND);
    assert!(simulation.nodes[last].confirmer.is_leader());

    simulation.cut_links.clear();
    simulation.nodes[leader].confirmer.set_stands_last(true);
    simulation.run_for(30 * SECOND);
    simulation.isolate(last);
    expect_confirmation(&mut simulation, next, 2500 * MILLISECOND);
}

#[test]
fn slow_network_keeps_one_leader() {
    for round_trip_ms in [2000, 6000] {
        let (mut simulation, leader) = start_cluster(15, round_trip_ms);
        let round_trip = Duration::from_millis(round_trip_ms);
        simulation.isolate(leader);
        expect_confirmation(&mut simulation, (leader + 1) % 15, 7 * round_trip);
        let round = simulation.highest_round;
        simulation.run_for(60 * SECOND);
        assert_eq!(simulation.highest_round, round);
    }
}

#[test]
fn overloaded_confirmers_keep_confirming() {
    let (mut simulation, _) = start_cluster(7, 10);
    for step in 0..3000 {
        // Each process runs for at most 100 ms, then stalls for up to 3 s.
        for node in 0..7 {
            if simulation.paused_until[node] + 100 * MILLISECOND <= simulation.now {
                let stall = simulation.random.random_range(0..3000) * MILLISECOND;
                simulation.paused_until[node] = simulation.now + stall;
            }
        }
        if step % 20 == 0 {
            simulation.write(step % 7);
        }
        simulation.run_for(100 * MILLISECOND);
    }
    let (confirmed_count, round) = (simulation.certified.0.len(), simulation.highest_round);
    println!("{confirmed_count} of 150 writes confirmed in {round} rounds");
    assert!(confirmed_count >= 135 && round <= 20);
}

#[test]
fn leader_that_cannot_receive_is_replaced() {
    let (mut simulation, leader) = start_cluster(5, 100);
    simulation
        .cut_links
        .extend((0..5).map(|other| (other, leader)));
    expect_confirmation(&mut simulation, (leader + 1) % 5, 3 * SECOND);
}

/// Returns three confirmers with the longest election timeout, of which node 2 leads.
fn start_cluster_with_long_backoff() -> Simulation {
    let (mut simulation, _) = start_cluster(3, 10);
    for _ in 0..6 {
        let now = simulation.now;
        simulation.nodes[2].confirmer.start_election(now);
        simulation.run_for(SECOND);
    }
    simulation
}

#[test]
fn leader_that_cannot_store_a_proposal_resigns_despite_a_long_backoff() {
    let mut simulation = start_cluster_with_long_backoff();
    simulation.nodes[2].host.is_disk_full = true;
    expect_confirmation(&mut simulation, 0, SECOND);
}

#[test]
fn leader_that_cannot_store_its_vote_resigns_despite_a_long_backoff() {
    let mut simulation = start_cluster_with_long_backoff();
    simulation.nodes[2].confirmer.on_persist_failed();
    simulation.run_for(SECOND);
    assert!(matches!(simulation.find_leader(), Some(0 | 1)));
}

#[test]
fn certified_checkpoint_bounds_the_next_failover_after_a_long_backoff() {
    let mut simulation = start_cluster_with_long_backoff();
    expect_confirmation(&mut simulation, 0, SECOND);
    simulation.run_for(SECOND);
    simulation.isolate(2);
    expect_confirmation(&mut simulation, 0, 7 * SECOND);
}

#[test]
fn leader_that_gave_up_and_cannot_write_is_replaced_despite_a_long_backoff() {
    let mut simulation = start_cluster_with_long_backoff();
    simulation.nodes[2].host.is_disk_full = true;
    simulation.restart(2, Restart::PowerLoss);
    // The others would wait 24 s. The new process first tries one election, and waits two timeouts.
    expect_confirmation(&mut simulation, 0, 4 * SECOND);
}

#[test]
fn leader_with_a_full_disk_is_replaced() {
    let (mut simulation, leader) = start_cluster(3, 100);
    simulation.nodes[leader].host.is_disk_full = true;
    expect_confirmation(&mut simulation, (leader + 1) % 3, 2 * SECOND);
}

#[test]
fn isolated_or_restarted_follower_does_not_disturb_the_leader() {
    let (mut simulation, leader) = start_cluster(3, 100);
    let (follower, round) = ((leader + 1) % 3, simulation.highest_round);
    simulation.cut_links.insert((leader, follower));
    simulation.run_for(10 * SECOND);
    simulation.cut_links.clear();
    for restart in [
        Restart::Crash,
        Restart::PowerLoss,
        Restart::Restore(Default::default()),
    ] {
        simulation.restart(follower, restart);
        simulation.run_for(2 * SECOND);
        assert!(simulation.nodes[follower].confirmer.is_current());
    }
    assert_eq!(
        (simulation.find_leader(), simulation.highest_round),
        (Some(leader), round)
    );
}

#[test]
fn rebooted_majority_waits_for_all_confirmers_or_the_operator() {
    let (mut simulation, _) = start_cluster(3, 10);
    simulation.isolate(2);
    simulation.restart(0, Restart::PowerLoss);
    let entry = simulation.write(1);
    simulation.run_for(20 * SECOND);
    assert!(!simulation.is_confirmed(entry));
    let get_reason = |node: usize| {
        simulation.nodes[node]
            .confirmer
            .get_wait_reason(simulation.now)
    };
    let recovering = WaitReason::NoQuorum(QuorumError::MissingConfirmers);
    assert_eq!(get_reason(0), Some(recovering));
    assert_eq!(
        get_reason(2),
        Some(WaitReason::NoQuorum(QuorumError::NoMajority))
    );
    simulation.nodes[0].confirmer.trust_disk();
    expect_confirmation(&mut simulation, 1, SECOND);
}

#[test]
fn restored_confirmers_elect_no_leader_until_one_has_the_known_checkpoints() {
    for confirmer_count in 1..=3 {
        let (mut simulation, leader) = start_cluster(confirmer_count, 10);
        expect_confirmation(&mut simulation, leader, SECOND);
        let history = simulation.nodes[leader].host.disk.history.clone();
        simulation.run_for(SECOND);
        simulation.nodes[0].host.known_checkpoint_count = 1;
        for node in 0..confirmer_count {
            simulation.nodes[node].host.marker = None;
            simulation.restart(node, Restart::Restore(Disk::new_unused().into()));
        }
        simulation.run_for(20 * SECOND);
        assert_eq!(simulation.find_leader(), None);
        let reason = simulation.nodes[0]
            .confirmer
            .get_wait_reason(simulation.now);
        assert_eq!(reason, Some(WaitReason::CatchingUp));
        let last_node = &mut simulation.nodes[confirmer_count - 1];
        last_node.host.copy_history(&history);
        expect_confirmation(&mut simulation, 0, SECOND);
    }
}

#[test]
fn new_epoch_confirms_without_waiting_for_a_timeout() {
    for offset in [0, 1] {
        let (mut simulation, leader) = start_cluster(3, 10);
        let change = Entry::SetConfirmer {
            id: 0,
            node: (leader + offset) % 3,
            is_confirmer: false,
        };
        simulation.write_entry(leader, change);
        simulation.run_for(MILLISECOND);
        expect_confirmation(&mut simulation, leader, 350 * MILLISECOND);
        assert!(simulation.is_confirmed(change));
    }
}

#[test]
fn probe_completes_only_through_a_majority_and_only_in_its_lifetime() {
    let (mut simulation, _) = start_cluster(3, 10);
    simulation.isolate(0);
    let now = simulation.now;
    let probes = [0, 1].map(|node| {
        simulation.nodes[node]
            .confirmer
            .start_probe(now)
            .expect("a confirmer")
    });
    simulation.run_for(PROBE_LIFETIME);
    simulation.cut_links.clear();
    simulation.run_for(SECOND);
    assert_eq!(simulation.completed_probes, probes[1..]);
}

#[test]
fn late_promise_replaces_one_whose_sender_is_cut_off_during_validation() {
    let (mut simulation, candidate) = start_cluster(3, 100);
    let (early, late) = ((candidate + 1) % 3, (candidate + 2) % 3);
    let start_election = |simulation: &mut Simulation, duration| {
        simulation.nodes[candidate]
            .confirmer
            .start_election(simulation.now);
        simulation.advance_node(candidate);
        simulation.run_for(duration);
    };
    // Short leaderships raise the timeout to 24 s.
    (0..6).for_each(|_| start_election(&mut simulation, SECOND));
    simulation.cut_links.insert((late, candidate));
    start_election(&mut simulation, 110 * MILLISECOND);
    simulation.cut_links.clear();
    simulation.isolate(early);
    assert_eq!(simulation.find_leader(), None);
    expect_confirmation(&mut simulation, candidate, 2 * SECOND);
}

/// The answers to its pre-votes would otherwise fill the slow link on which it missed the leader's heartbeats.
#[test]
fn a_lagging_confirmer_that_misses_the_leader_causes_little_traffic() {
    const CONFIRMER_COUNT: usize = 15;
    let (mut simulation, leader) = start_cluster(CONFIRMER_COUNT, 10);
    let lagging = (leader + 1) % CONFIRMER_COUNT;
    simulation.isolate(lagging);
    simulation.node_without_history = Some(lagging);
    for _ in 0..10 {
        expect_confirmation(&mut simulation, leader, SECOND);
    }
    simulation.run_for(SECOND);
    simulation.cut_links = [(leader, lagging), (lagging, leader)].into();
    (
        simulation.sent_certificate_count,
        simulation.sent_pre_vote_count,
    ) = (0, 0);
    simulation.run_for(10 * SECOND);
    assert!(simulation.nodes[lagging].host.disk.history.is_empty());
    let peer_count = CONFIRMER_COUNT - 2;
    let counts = (
        simulation.sent_certificate_count,
        simulation.sent_pre_vote_count,
    );
    assert!(
        (peer_count..=3 * peer_count).contains(&counts.0),
        "{counts:?}"
    );
    assert!(counts.1 <= 30 * CONFIRMER_COUNT, "{counts:?}");
}

/// Returns a cluster, its leader, and an entry that the leader has proposed but cannot send. The leader has
/// the fastest disk, so its promise reaches each candidate first.
fn start_with_stalled_leader(confirmer_count: usize) -> (Simulation, usize, Entry) {
    let (mut simulation, leader) = start_cluster(confirmer_count, 10);
    simulation.sync_delays.fill(20 * MILLISECOND);
    simulation.sync_delays[leader] = Duration::ZERO;
    simulation.stalled_senders.insert(leader);
    let stalled_entry = simulation.write(leader);
    simulation.run_for(SECOND);
    (simulation, leader, stalled_entry)
}

#[test]
fn leader_that_cannot_send_its_entries_is_replaced_although_it_promises_first() {
    for confirmer_count in [3, 5, 15] {
        let (mut simulation, leader, stalled_entry) = start_with_stalled_leader(confirmer_count);
        // The leader resigns 12 s after its proposal, and the fetch of its chain times out 1.5 s later.
        expect_confirmation(&mut simulation, (leader + 1) % confirmer_count, 14 * SECOND);
        assert!(!simulation.is_confirmed(stalled_entry));

        simulation.stalled_senders.clear();
        simulation.run_for(30 * SECOND);
        assert!(simulation.is_confirmed(stalled_entry));
    }
}

#[test]
fn ballot_that_drops_a_promise_times_out_when_the_quorum_needs_that_promise() {
    let (mut simulation, leader, _) = start_with_stalled_leader(3);
    simulation.announces_promises = true;
    let retry_round = simulation.highest_round + 2;
    simulation
        .run_until(14 * SECOND, |simulation| {
            simulation.highest_round == retry_round
        })
        .expect("the candidate retries");
    simulation.isolate((leader + 2) % 3);
    simulation.stalled_senders.clear();
    expect_confirmation(&mut simulation, leader, 5 * SECOND);
}
