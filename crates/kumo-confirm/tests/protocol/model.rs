//! Model checking of the real state machine with stateright.
//!
//! A sent message can be delivered at any later time, any number of times, or never. Any confirmer may
//! stand for election at any time, which subsumes every behaviour of timeouts and pre-votes.

mod growth_walks;

use std::{
    cell::RefCell,
    collections::{BTreeMap, HashMap},
    hash::{DefaultHasher, Hash, Hasher},
    sync::Arc,
    time::Duration,
};

use kumo_confirm::{Body, Host};
use stateright::{Checker, Model, Property, UniformChooser};

use crate::{
    node::{CertifiedChain, Disk, Entry, Node, Restart},
    script::{Envelope, create_nodes, get_envelopes},
};

const CONFIRMER_COUNT: usize = 3;
const MAX_CACHED_STEPS: usize = 100_000;

/// How many more of each action an execution may have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Budget {
    election_count: u8,
    write_count: u8,
    restart_count: u8,
}

#[derive(Clone, Copy, PartialEq)]
enum Scope {
    /// Each candidate reaches one other confirmer of its choice, syncs are immediate, certificates are
    /// not announced, and every restart is a wipe. This is small enough to search exhaustively.
    Majorities,
    /// No such restriction.
    Full,
}

struct Protocol {
    budget: Budget,
    scope: Scope,
    growth: Option<Growth>,
}

/// Node 0 is the only first confirmer. Leaders add the others one by one, which makes three epochs,
/// and may then remove node 0. One node at a time may lose its disk while three are confirmers.
#[derive(Clone, Copy)]
struct Growth {
    planned_confirmer_count: u8,
    detects_wipes: bool,
    /// Whether a lost disk may be replaced by one with any prefix of its history, and not only be wiped.
    restores_backups: bool,
    /// Whether the only loss is a restore of node 0 to a backup without history.
    restores_only_founder: bool,
    /// Whether a leader may write an entry other than a role change, given the remaining budget.
    allows_write: fn(Budget) -> bool,
}

const GROWTH: Growth = Growth {
    planned_confirmer_count: 3,
    detects_wipes: true,
    restores_backups: true,
    restores_only_founder: false,
    allows_write: |_| true,
};
/// Each node whose role changes, in order, and whether it becomes a confirmer.
const ROLE_CHANGES: [(usize, bool); 3] = [(1, true), (2, true), (0, false)];

impl Growth {
    fn list_actions(self, state: &State, index: usize) -> Vec<Action> {
        let (own_node, mut actions) = (&state.nodes[index].1, Vec::new());
        let id = own_node.host.chain().confirmers().epoch;
        if let Some(&(node, is_confirmer)) = ROLE_CHANGES.get(id as usize)
            && state.budget.write_count > 0
            && own_node.confirmer.is_leader()
            && state.nodes[node].1.confirmer.is_current()
        {
            actions.push(Action::Write(Entry::SetConfirmer {
                id,
                node,
                is_confirmer,
            }));
        }
        if state.budget.restart_count > 0 && state.can_lose_disk(index) {
            let history = &own_node.host.disk.history;
            let backups = (0..history.len())
                .filter(|_| self.restores_backups)
                .map(|length| Disk {
                    history: history[..length].to_vec(),
                    ..Disk::new_unused()
                });
            let max_count = match self.restores_only_founder {
                true => usize::from(index == 0),
                false => usize::MAX,
            };
            let disks = backups.chain([Disk::default()]).take(max_count);
            actions
                .extend(disks.map(|disk| Action::Restart(Restart::RestoreAndReboot(disk.into()))));
        }
        actions
    }
}

/// A value that hashes and compares by its cached hash.
#[derive(Clone, Debug)]
struct Fingerprinted<T>(u64, Arc<T>);

impl<T: Hash> Fingerprinted<T> {
    fn new(value: T) -> Self {
        let mut hasher = DefaultHasher::new();
        value.hash(&mut hasher);
        Self(hasher.finish(), Arc::new(value))
    }
}

impl<T> Hash for Fingerprinted<T> {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.0.hash(hasher);
    }
}

impl<T> PartialEq for Fingerprinted<T> {
    fn eq(&self, other: &Self) -> bool {
        self.0 == other.0
    }
}

impl<T> Eq for Fingerprinted<T> {}

#[derive(Clone, Debug, PartialEq, Hash)]
struct State {
    nodes: Vec<Fingerprinted<Node>>,
    network: Arc<BTreeMap<u64, Fingerprinted<Envelope>>>,
    /// The confirmer that each node's ballot does not reach.
    unreachable: [Option<usize>; CONFIRMER_COUNT],
    certified: CertifiedChain,
    has_conflict: bool,
    budget: Budget,
}

impl State {
    /// Whether the fault model lets the node at `index` lose its disk.
    fn can_lose_disk(&self, index: usize) -> bool {
        let sets = self
            .nodes
            .iter()
            .map(|node| node.1.host.chain().confirmers());
        sets.max_by_key(|set| set.epoch)
            .is_some_and(|set| set.keys.len() == CONFIRMER_COUNT)
            && (0..CONFIRMER_COUNT)
                .all(|other| other == index || !self.nodes[other].1.has_lost_state)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Action {
    StartElection { unreachable: Option<usize> },
    Write(Entry),
    Deliver(Fingerprinted<Envelope>),
    FinishSync,
    CopyHistory(Fingerprinted<Node>),
    Restart(Restart),
}

/// A node after an action, and what it sent.
type Step = (Fingerprinted<Node>, Vec<Fingerprinted<Envelope>>);

thread_local! {
    /// A node has far fewer states than the system, so most steps repeat.
    static STEPS: RefCell<HashMap<(u64, Action), Step>> = RefCell::default();
}

impl Protocol {
    fn run_step(&self, index: usize, node: &Node, action: &Action) -> Step {
        let mut node = node.clone();
        match action {
            Action::StartElection { .. } => node.confirmer.start_election(Duration::ZERO),
            Action::Write(entry) => node.hold_entry(*entry),
            Action::Deliver(envelope) => envelope.1.deliver(&mut node),
            Action::FinishSync => node.finish_sync(),
            Action::CopyHistory(source) => node.host.copy_history(&source.1.host.disk.history),
            Action::Restart(restart) => node.restart(Duration::ZERO, restart.clone()),
        }
        let mut outputs = node.advance(Duration::ZERO);
        while self.scope == Scope::Majorities && node.syncing.is_some() {
            node.finish_sync();
            outputs.extend(node.advance(Duration::ZERO));
        }
        let mut envelopes = get_envelopes(index, &outputs);
        envelopes.retain(|envelope| match &envelope.message.body {
            // Without signatures, it only affects retransmission.
            Body::Acknowledge { signatures, .. } => !signatures.is_empty(),
            Body::Certified(_) => self.scope == Scope::Full,
            _ => true,
        });
        (
            Fingerprinted::new(node),
            envelopes.into_iter().map(Fingerprinted::new).collect(),
        )
    }

    fn get_step(&self, index: usize, node: &Fingerprinted<Node>, action: &Action) -> Step {
        STEPS.with_borrow_mut(|steps| {
            if steps.len() >= MAX_CACHED_STEPS {
                steps.clear();
            }
            let step = steps.entry((node.0, action.clone()));
            step.or_insert_with(|| self.run_step(index, &node.1, action))
                .clone()
        })
    }

    fn list_actions(&self, state: &State, index: usize) -> Vec<Action> {
        let (node, budget) = (&state.nodes[index].1, state.budget);
        let others = || (0..CONFIRMER_COUNT).filter(|other| *other != index);
        let mut actions = self
            .growth
            .map_or(Vec::new(), |growth| growth.list_actions(state, index));
        match (budget.election_count, self.scope) {
            (0, _) => {}
            (_, Scope::Full) => actions.push(Action::StartElection { unreachable: None }),
            _ => actions.extend(others().map(|other| Action::StartElection {
                unreachable: Some(other),
            })),
        }
        let allows_write = self
            .growth
            .is_none_or(|growth| (growth.allows_write)(budget));
        if allows_write && budget.write_count > 0 && node.confirmer.is_leader() {
            actions.push(Action::Write(Entry::Write(budget.write_count.into())));
            let recovering = state
                .nodes
                .iter()
                .filter(|other| !other.1.confirmer.is_current());
            actions.extend(recovering.map(|other| Action::Write(other.1.get_fresh_entry())));
        }
        if node.syncing.is_some() {
            actions.push(Action::FinishSync);
        }
        let is_ahead = |other: &&Fingerprinted<Node>| {
            other.1.host.disk.history.len() > node.host.disk.history.len()
        };
        actions.extend(
            state
                .nodes
                .iter()
                .filter(is_ahead)
                .cloned()
                .map(Action::CopyHistory),
        );
        if budget.restart_count > 0
            && !self
                .growth
                .is_some_and(|growth| growth.restores_only_founder)
            && node.host.disk != Disk::default()
            && node.host.disk != Disk::new_unused()
        {
            if state.can_lose_disk(index) {
                actions.push(Action::Restart(Restart::Restore(Box::default())));
            }
            if self.scope == Scope::Full {
                actions.extend([Restart::Crash, Restart::TornPowerLoss].map(Action::Restart));
            }
        }
        actions
    }
}

impl Model for Protocol {
    type State = State;
    type Action = (usize, Action);

    fn init_states(&self) -> Vec<State> {
        let mut nodes = create_nodes(CONFIRMER_COUNT, self.growth.map_or(CONFIRMER_COUNT, |_| 1));
        if let Some(growth) = self.growth {
            for node in &mut nodes {
                node.host.planned_confirmer_count = growth.planned_confirmer_count;
                node.host.detects_wipes = growth.detects_wipes;
                node.restart(Duration::ZERO, Restart::Crash);
            }
            // The only confirmer stands for election unasked.
            nodes[0].advance(Duration::ZERO);
        }
        vec![State {
            nodes: nodes.into_iter().map(Fingerprinted::new).collect(),
            network: Arc::default(),
            unreachable: [None; CONFIRMER_COUNT],
            certified: CertifiedChain::default(),
            has_conflict: false,
            budget: self.budget,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        if state.has_conflict {
            return;
        }
        for index in 0..CONFIRMER_COUNT {
            actions.extend(
                self.list_actions(state, index)
                    .into_iter()
                    .map(|action| (index, action)),
            );
        }
        let deliver = |envelope: &Fingerprinted<Envelope>| {
            (envelope.1.recipient, Action::Deliver(envelope.clone()))
        };
        actions.extend(state.network.values().map(deliver));
        if self.scope == Scope::Full {
            // The checker cannot replay a random walk that chose an action without effect.
            actions.retain(|action| self.next_state(state, action.clone()).is_some());
        }
    }

    fn next_state(&self, state: &State, (index, action): Self::Action) -> Option<State> {
        let (node, mut envelopes) = self.get_step(index, &state.nodes[index], &action);
        let unreachable = match action {
            Action::StartElection { unreachable } => unreachable,
            _ => state.unreachable[index],
        };
        envelopes.retain(|envelope| {
            let is_reply = matches!(
                envelope.1.message.body,
                Body::Promise { .. } | Body::Validated { .. } | Body::Acknowledge { .. }
            );
            (is_reply || Some(envelope.1.recipient) != unreachable)
                && !state.network.contains_key(&envelope.0)
        });
        if node == state.nodes[index] && envelopes.is_empty() {
            return None;
        }
        let mut next = state.clone();
        match action {
            Action::StartElection { .. } => next.budget.election_count -= 1,
            Action::Write(_) => next.budget.write_count -= 1,
            Action::Restart(_) => next.budget.restart_count -= 1,
            _ => {}
        }
        next.has_conflict |= !next.certified.merge(&node.1);
        next.unreachable[index] = unreachable;
        next.nodes[index] = node;
        for envelope in envelopes {
            Arc::make_mut(&mut next.network).insert(envelope.0, envelope);
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("certified chains agree", |_, state: &State| {
                !state.has_conflict
            }),
            Property::always(
                "a leader adopts what lower ballots certify",
                |_, state: &State| {
                    state
                        .network
                        .values()
                        .all(|envelope| adopts_certified_chain(state, &envelope.1))
                },
            ),
            Property::sometimes(
                "a disk is lost after the growth",
                |model: &Self, state: &State| {
                    model.growth.is_none() || state.nodes.iter().any(|node| node.1.has_lost_state)
                },
            ),
            Property::sometimes("a write is certified", |_, state: &State| {
                !state.certified.0.is_empty()
            }),
        ]
    }
}

/// Holds one write before a conflict could appear, so a smaller budget finds the same faults.
fn adopts_certified_chain(state: &State, envelope: &Envelope) -> bool {
    let Body::Propose {
        ballot, adoption, ..
    } = &envelope.message.body
    else {
        return true;
    };
    let records = state
        .nodes
        .iter()
        .flat_map(|node| &node.1.host.disk.history);
    let mut votes = records.filter_map(|(_, certificate)| Some(certificate.as_ref()?.vote));
    votes.all(|vote| {
        (vote.epoch, vote.ballot) >= (envelope.message.epoch, *ballot)
            || vote.index < adoption.length
    })
}

fn get_thread_count() -> usize {
    std::thread::available_parallelism().map_or(1, |count| count.get().min(8))
}

fn search_all_states(protocol: Protocol) -> impl Checker<Protocol> {
    let checker = protocol
        .checker()
        .threads(get_thread_count())
        .spawn_dfs()
        .join();
    println!("{} unique states", checker.unique_state_count());
    checker
}

fn check_exhaustively(budget: Budget) {
    let protocol = Protocol {
        budget,
        scope: Scope::Majorities,
        growth: None,
    };
    search_all_states(protocol).assert_properties();
}

fn check_random_walks(state_count: usize, thread_count: usize) {
    let budget = Budget {
        election_count: 4,
        write_count: 4,
        restart_count: 2,
    };
    let checker = Protocol {
        budget,
        scope: Scope::Full,
        growth: None,
    }
    .checker()
    .threads(thread_count);
    let checker = checker
        .target_state_count(state_count)
        .spawn_simulation(0, UniformChooser)
        .join();
    checker.assert_properties();
}

/// Searches exhaustively, and returns whether two certified chains can conflict.
fn find_growth_conflict(growth: Growth, election_count: u8) -> bool {
    let protocol = Protocol {
        budget: Budget {
            election_count,
            write_count: 3,
            restart_count: 1,
        },
        scope: Scope::Majorities,
        growth: Some(growth),
    };
    let checker = search_all_states(protocol);
    let has_conflict = checker.discovery("certified chains agree").is_some();
    if !has_conflict {
        checker.assert_properties();
    }
    has_conflict
}

#[test]
fn a_wiped_founder_is_safe_only_because_it_knows_of_its_loss() {
    for detects_wipes in [true, false] {
        let growth = Growth {
            planned_confirmer_count: 1,
            detects_wipes,
            restores_backups: false,
            ..GROWTH
        };
        assert_eq!(find_growth_conflict(growth, 1), !detects_wipes);
    }
}

#[test]
fn a_restored_founder_is_safe_only_with_the_planned_confirmer_count() {
    assert!(!find_growth_conflict(GROWTH, 1));
    assert!(find_growth_conflict(
        Growth {
            planned_confirmer_count: 1,
            ..GROWTH
        },
        1
    ));
}

#[test]
#[ignore = "takes minutes"]
fn two_elections_and_a_restore_are_safe_with_a_write_before_the_growth() {
    let growth = Growth {
        allows_write: |budget| budget.write_count == 3,
        ..GROWTH
    };
    assert!(!find_growth_conflict(growth, 2));
}

#[test]
#[ignore = "takes minutes"]
fn two_elections_and_a_restore_are_safe_with_a_write_after_the_restore() {
    let growth = Growth {
        allows_write: |budget| budget.restart_count == 0,
        ..GROWTH
    };
    assert!(!find_growth_conflict(growth, 2));
}

#[test]
#[ignore = "takes minutes"]
fn two_elections_with_a_write_during_the_growth_are_safe_only_with_the_planned_count() {
    for planned_confirmer_count in [1, 3] {
        let growth = Growth {
            planned_confirmer_count,
            restores_only_founder: true,
            allows_write: |budget| budget.write_count == 2,
            ..GROWTH
        };
        assert_eq!(
            find_growth_conflict(growth, 2),
            planned_confirmer_count == 1
        );
    }
}

#[test]
#[ignore = "takes over 2 CPU hours and 10 GB"]
fn two_elections_and_a_wipe_or_restore_of_any_hub_are_safe_with_a_write_during_the_growth() {
    let growth = Growth {
        allows_write: |budget| budget.write_count == 2,
        ..GROWTH
    };
    assert!(!find_growth_conflict(growth, 2));
}

#[test]
#[ignore = "takes minutes"]
fn two_elections_and_a_restore_are_safe_with_a_write_after_the_growth() {
    let growth = Growth {
        allows_write: |budget| budget.write_count == 1,
        ..GROWTH
    };
    assert!(!find_growth_conflict(growth, 2));
}

#[test]
#[ignore = "takes minutes"]
fn two_elections_are_safe_with_any_writes_during_a_growth_without_disk_loss() {
    let protocol = Protocol {
        budget: Budget {
            election_count: 2,
            write_count: 3,
            restart_count: 0,
        },
        scope: Scope::Majorities,
        growth: Some(GROWTH),
    };
    let checker = search_all_states(protocol);
    checker.assert_no_discovery("certified chains agree");
    checker.assert_no_discovery("a leader adopts what lower ballots certify");
    checker.assert_any_discovery("a write is certified");
}

#[test]
fn two_elections_are_safe() {
    check_exhaustively(Budget {
        election_count: 2,
        write_count: 1,
        restart_count: 0,
    });
}

#[test]
fn one_election_and_a_wipe_are_safe() {
    check_exhaustively(Budget {
        election_count: 1,
        write_count: 1,
        restart_count: 1,
    });
}

#[test]
fn random_walks_are_safe() {
    check_random_walks(20_000, 1);
}

#[test]
#[ignore = "takes minutes"]
fn two_elections_and_two_writes_are_safe() {
    check_exhaustively(Budget {
        election_count: 2,
        write_count: 2,
        restart_count: 0,
    });
}

#[test]
#[ignore = "takes minutes"]
fn two_elections_and_a_wipe_are_safe() {
    check_exhaustively(Budget {
        election_count: 2,
        write_count: 1,
        restart_count: 1,
    });
}

#[test]
#[ignore = "takes minutes"]
fn many_random_walks_are_safe() {
    check_random_walks(3_000_000, get_thread_count());
}
