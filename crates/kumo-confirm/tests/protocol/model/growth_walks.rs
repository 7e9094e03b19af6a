//! Seeded random walks of the growth with any write and any disk loss, whose exhaustive searches take hours of CPU time.

use std::collections::{BTreeMap, HashSet};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use stateright::{Expectation, Model};

use super::{
    Action, Budget, CONFIRMER_COUNT, Fingerprinted, GROWTH, Growth, Protocol, Scope, State,
};
use crate::node::{Entry, Restart};

const WALK_COUNT: u64 = 10_000;
const MAX_STEP_COUNT: usize = 120;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum DiskLoss {
    Wipe,
    WipeAndReboot,
    Restore { history_length: usize },
}

/// The budgeted actions of one walk, and its result.
#[derive(Debug, Default)]
struct Walk {
    /// For each proposed entry, whether it is other than a role change.
    writes: Vec<bool>,
    loss: Option<(usize, DiskLoss)>,
    has_election_after_loss: bool,
    violated_property: Option<&'static str>,
}

impl Walk {
    fn record_action(&mut self, node: usize, action: &Action) {
        match action {
            Action::Write(entry) => self
                .writes
                .push(!matches!(entry, Entry::SetConfirmer { .. })),
            Action::StartElection { .. } => self.has_election_after_loss = self.loss.is_some(),
            Action::Restart(restart) => {
                let loss = match restart {
                    Restart::RestoreAndReboot(disk) if disk.has_kept_data => DiskLoss::Restore {
                        history_length: disk.history.len(),
                    },
                    Restart::RestoreAndReboot(_) => DiskLoss::WipeAndReboot,
                    _ => DiskLoss::Wipe,
                };
                self.loss = Some((node, loss));
            }
            _ => {}
        }
    }
}

/// Takes weighted random actions until none leads to a new state, or a property is violated.
fn run_walk(growth: Growth, seed: u64) -> Walk {
    let protocol = Protocol {
        budget: Budget {
            election_count: 2,
            write_count: 3,
            restart_count: 1,
        },
        scope: Scope::Majorities,
        growth: Some(growth),
    };
    let mut properties = protocol.properties();
    properties.retain(|property| property.expectation == Expectation::Always);
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    // With equal weights, nearly every walk would use its elections before the first role change.
    let [early_election, late_election, write, restart, copy] = [3..12, 0..6, 0..3, 0..6, 0..4]
        .map(|exponents| 0.5_f64.powi(random.random_range(exponents)));
    let get_weight = |state: &State, action: &Action| match action {
        Action::StartElection { .. } if state.budget.restart_count > 0 => early_election,
        Action::StartElection { .. } => late_election,
        Action::Write(Entry::Write(_)) if state.budget.write_count == 2 => 8.0 * write,
        Action::Write(Entry::Write(_)) => write / 8.0,
        Action::Restart(_) => restart,
        Action::CopyHistory(_) => copy,
        _ => 1.0,
    };
    let (mut state, mut walk) = (protocol.init_states().remove(0), Walk::default());
    let mut visited_hashes = HashSet::new();
    while walk.violated_property.is_none() && visited_hashes.len() < MAX_STEP_COUNT {
        let mut actions = Vec::new();
        protocol.actions(&state, &mut actions);
        // Sorting by exponentially distributed delays is a weighted shuffle. Positive floats sort as their bits.
        actions.sort_by_cached_key(|(_, action)| {
            (-random.random::<f64>().ln() / get_weight(&state, action)).to_bits()
        });
        let Some((next, (node, action))) = (actions.into_iter())
            .filter_map(|action| Some((protocol.next_state(&state, action.clone())?, action)))
            .find(|(next, _)| visited_hashes.insert(Fingerprinted::new(next).0))
        else {
            break;
        };
        state = next;
        walk.record_action(node, &action);
        walk.violated_property = (properties.iter())
            .find(|property| !(property.condition)(&protocol, &state))
            .map(|property| property.name);
    }
    walk
}

#[test]
fn random_walks_of_the_growth_are_safe_with_any_write_and_disk_loss() {
    let (mut write_counts, mut loss_counts) = (BTreeMap::new(), BTreeMap::new());
    for seed in 0..WALK_COUNT {
        let walk = run_walk(GROWTH, seed);
        assert_eq!(walk.violated_property, None, "seed {seed}: {walk:?}");
        if walk.writes == [false, true, false] && walk.has_election_after_loss {
            *loss_counts.entry(walk.loss).or_insert(0) += 1;
        }
        *write_counts.entry(walk.writes).or_insert(0) += 1;
    }
    println!("{write_counts:?}\n{loss_counts:?}");
    write_counts.retain(|writes, _| writes.len() == 3);
    assert_eq!(
        write_counts.len(),
        8,
        "an order of writes and role changes is missing"
    );
    // Two kinds of wipe, and backups with 0, 1 and 2 checkpoints.
    assert_eq!(
        loss_counts.len(),
        5 * CONFIRMER_COUNT,
        "a disk loss between a write during the growth and an election is missing"
    );
}

#[test]
fn random_walks_find_the_conflict_of_a_write_during_an_unplanned_growth() {
    let growth = Growth {
        planned_confirmer_count: 1,
        ..GROWTH
    };
    let seed = (0..WALK_COUNT).find(|seed| {
        let walk = run_walk(growth, *seed);
        walk.violated_property.is_some() && walk.writes == [false, true, false]
    });
    println!("first seed: {seed:?}");
    assert!(seed.is_some());
}
