//! Seeded runs with every fault of the fault model, followed by a check that confirmation resumes.

use std::time::Duration;

use kumo_confirm::Host;
use rand::RngExt;

use crate::{
    node::{Disk, Entry, Restart, get_key},
    simulation::{Conditions, Simulation},
};

const STEP_COUNT: usize = 120;

struct Scenario {
    simulation: Simulation,
    backups: Vec<Vec<Disk>>,
    /// The most nodes that may have lost durable state at once.
    max_lost_count: usize,
    /// Membership changes keep at least this many confirmers. `None` disables them.
    min_confirmer_count: Option<usize>,
    pending_change: Option<Entry>,
}

impl Scenario {
    fn inject_fault(&mut self) {
        let simulation = &mut self.simulation;
        let node_count = simulation.nodes.len();
        let any_node = simulation.random.random_range(0..node_count);
        let leader = simulation
            .find_leader()
            .filter(|_| simulation.random.random_bool(0.4));
        let node = leader.unwrap_or(any_node);
        match simulation.random.random_range(0..20) {
            0 => simulation.isolate(node),
            1 => simulation
                .cut_links
                .extend((0..node_count).map(|other| (other, node))),
            2 => simulation
                .cut_links
                .extend([(node, any_node), (any_node, (node + 1) % node_count)]),
            3..=7 => simulation.cut_links.clear(),
            8 => simulation.restart(node, Restart::Crash),
            9 => simulation.restart(node, Restart::PowerLoss),
            10 => simulation.restart(node, Restart::TornPowerLoss),
            11 if any_node == 0 => {
                (0..node_count).for_each(|node| simulation.restart(node, Restart::TornPowerLoss))
            }
            12 => simulation.paused_until[node] = simulation.now + Duration::from_secs(2),
            13 | 14 => {
                let now = simulation.now;
                simulation.nodes[node].confirmer.start_election(now);
                simulation.advance_node(node);
            }
            15 => {
                for (index, other) in simulation.nodes.iter_mut().enumerate() {
                    other.host.is_disk_full = index == node && any_node % 2 == 0;
                }
            }
            16 | 17 => self.restore_disk(node),
            _ => self.change_confirmers(any_node),
        }
    }

    fn restore_disk(&mut self, node: usize) {
        let simulation = &mut self.simulation;
        let others = simulation
            .nodes
            .iter()
            .enumerate()
            .filter(|(index, _)| *index != node);
        if others.filter(|(_, other)| other.has_lost_state).count() >= self.max_lost_count {
            return;
        }
        let backups = &self.backups[node];
        let disk = backups[simulation.random.random_range(0..backups.len())].clone();
        if simulation.random.random_bool(0.3) {
            simulation.nodes[node].host.marker = None;
        }
        simulation.restart(node, Restart::Restore(Box::new(disk)));
    }

    fn change_confirmers(&mut self, node: usize) {
        let simulation = &mut self.simulation;
        self.pending_change
            .take_if(|entry| simulation.is_confirmed(*entry));
        let (Some(min_count), None) = (self.min_confirmer_count, self.pending_change) else {
            return;
        };
        let host = &simulation.nodes[node].host;
        let confirmers = host.chain().confirmers();
        let is_confirmer = confirmers.find_index(&get_key(node)).is_some();
        if host.disk.history.len() < simulation.certified.0.len()
            || (is_confirmer && confirmers.keys.len() == min_count)
        {
            return;
        }
        if !is_confirmer && !simulation.nodes[node].confirmer.is_current() {
            return simulation.nodes[node].confirmer.request_recovery();
        }
        let entry = Entry::SetConfirmer {
            id: simulation.entries.len() as u64,
            node,
            is_confirmer: !is_confirmer,
        };
        self.pending_change = Some(entry);
        simulation.write_entry(node, entry);
    }

    fn run(mut self, seed: u64) -> Simulation {
        let node_count = self.simulation.nodes.len();
        for _ in 0..STEP_COUNT {
            self.inject_fault();
            let simulation = &mut self.simulation;
            let node = simulation.random.random_range(0..node_count);
            self.backups[node].push(simulation.nodes[node].synced.clone());
            simulation.write(node);
            let milliseconds = 1 << simulation.random.random_range(0..12);
            simulation.run_for(Duration::from_millis(milliseconds));
        }
        let mut simulation = self.simulation;
        simulation.cut_links.clear();
        simulation
            .nodes
            .iter_mut()
            .for_each(|node| node.host.is_disk_full = false);
        simulation.write(0);
        let has_converged = |simulation: &Simulation| {
            simulation.certified.0.len() == simulation.entries.len()
                && simulation.nodes.iter().all(|node| {
                    node.host.disk.history.len() == simulation.entries.len()
                        && (node.confirmer.is_current() || !node.confirmer.is_confirmer())
                })
        };
        let elapsed = simulation.run_until(Duration::from_secs(300), has_converged);
        assert!(
            elapsed.is_some(),
            "seed {seed}: confirmation did not resume"
        );
        assert!(
            simulation
                .entries
                .iter()
                .all(|entry| simulation.is_confirmed(*entry)),
            "seed {seed}"
        );
        simulation
    }
}

/// Runs `default_seed_count` seeds, or as many as `KUMO_SEED_COUNT` says.
fn run_seeds(
    node_count: usize,
    confirmer_count: usize,
    changes_membership: bool,
    default_seed_count: u64,
) {
    let seed_count = std::env::var("KUMO_SEED_COUNT").map(|text| text.parse().expect("a number"));
    let mut epoch_count = 0;
    for seed in 0..seed_count.unwrap_or(default_seed_count) {
        let conditions = Conditions {
            delay: Duration::from_millis([0, 5, 50][seed as usize % 3]),
            jitter: Duration::from_millis(40),
            sync_duration: Duration::from_millis([1, 30][seed as usize % 2]),
            loss_probability: [0.0, 0.02, 0.1, 0.2, 0.05][seed as usize % 5],
            duplication_probability: 0.1,
            straggler_probability: 0.02,
        };
        let scenario = Scenario {
            simulation: Simulation::new(node_count, confirmer_count, conditions, seed),
            backups: vec![vec![Disk::default()]; node_count],
            max_lost_count: (confirmer_count - 1) / 2,
            min_confirmer_count: changes_membership.then_some(confirmer_count),
            pending_change: None,
        };
        println!("seed {seed}");
        epoch_count += scenario.run(seed).nodes[0].host.chain().confirmers().epoch;
    }
    assert_eq!(epoch_count > 0, changes_membership);
}

#[test]
fn one_confirmer_survives_random_faults() {
    run_seeds(2, 1, false, 10);
}

#[test]
fn three_confirmers_survive_random_faults() {
    run_seeds(3, 3, false, 60);
}

#[test]
fn five_confirmers_survive_random_faults() {
    run_seeds(5, 5, false, 30);
}

#[test]
fn changing_confirmers_survive_random_faults() {
    run_seeds(5, 3, true, 40);
}
