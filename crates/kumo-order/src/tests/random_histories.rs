//! Seeded random histories. `KUMO_ORDER_SEEDS` sets the number of seeds of each test.

use kumo_log::{ForkProof, LogId, Payload, batch::Batch, codec};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{
    check::{check_node, read_tail},
    fleet::{Fleet, OPERATION},
};
use crate::OrderTracker;

const DEFAULT_SEED_COUNT: u64 = 40;
const STEP_COUNT: usize = 300;
const CONFIRMER_COUNT: usize = 3;
/// The last two nodes, which are clones of one process if the history has a fork.
const CLONE_INDEXES: [usize; 2] = [6, 7];

#[derive(Clone, Copy, Default)]
struct Features {
    has_anchors: bool,
    has_checkpoints: bool,
    has_confirmer_changes: bool,
    has_fork: bool,
}

struct History {
    fleet: Fleet,
    random: ChaCha8Rng,
    features: Features,
    now_ms: i64,
    clock_offsets: Vec<i64>,
    /// Nodes exchange entries only within a side.
    sides: Vec<u8>,
    forked_log: Option<LogId>,
}

impl History {
    fn new(seed: u64, features: Features) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut fleet = Fleet::new(CLONE_INDEXES[1] + 1, CONFIRMER_COUNT);
        let [original, clone] = CLONE_INDEXES;
        if features.has_fork {
            fleet.nodes[clone].writer = fleet.nodes[original].writer.clone();
        }
        let skew = [1, 20, 1 << 62][random.random_range(0..3)];
        Self {
            clock_offsets: fleet
                .nodes
                .iter()
                .map(|_| random.random_range(-skew..skew))
                .collect(),
            sides: vec![0; fleet.nodes.len()],
            forked_log: features.has_fork.then(|| fleet.nodes[original].log()),
            fleet,
            random,
            features,
            now_ms: 0,
        }
    }

    fn run_step(&mut self) {
        self.now_ms += self.random.random_range(0..3);
        let index = self.random.random_range(0..self.fleet.nodes.len());
        let confirmer_index = index % CONFIRMER_COUNT;
        let features = self.features;
        match self.random.random_range(0..100) {
            0..25 => self.write(index),
            25..62 => self.send(index),
            62..74 if features.has_anchors && self.can_act_as_confirmer(confirmer_index) => {
                let timestamp_ms = self.read_clock(confirmer_index);
                self.fleet.anchor(confirmer_index, timestamp_ms);
            }
            74..78 if features.has_checkpoints => self.confirm(confirmer_index),
            78..87 => self
                .fleet
                .deliver_checkpoints(index, self.random.random_range(1..4)),
            87..88 => self.fast_forward_to_last_checkpoint(index),
            88..92 => self.spill(index),
            92..94 if !(features.has_fork && CLONE_INDEXES.contains(&index)) => self.restart(index),
            94..96 => self.sides.fill_with(|| self.random.random_range(0..2)),
            96..98 if features.has_confirmer_changes && self.fleet.nodes[0].can_write() => {
                let member_index = self.random.random_range(1..CONFIRMER_COUNT);
                self.fleet.set_confirmer(member_index, self.random.random());
            }
            98..100 => self.prove_fork(confirmer_index),
            _ => {}
        }
        if self.random.random_bool(0.7) {
            check_node(&mut self.fleet, index, self.forked_log);
        }
    }

    fn read_clock(&mut self, index: usize) -> i64 {
        self.now_ms + self.clock_offsets[index] + self.random.random_range(-3..3)
    }

    fn can_act_as_confirmer(&self, index: usize) -> bool {
        let node = &self.fleet.nodes[index];
        let key = super::fleet::build_member(index, true).key;
        node.can_write() && node.graph.chain().confirmers().keys.contains(&key)
    }

    /// Writes, and checks that an older snapshot with the write has the same order as the graph.
    fn write(&mut self, index: usize) {
        let count = [1, 1, 2, 9][self.random.random_range(0..4)];
        let timestamps: Vec<_> = (0..count).map(|_| self.read_clock(index)).collect();
        if !self.fleet.nodes[index].can_write() {
            return;
        }
        let snapshot = self.fleet.nodes[index].graph.snapshot();
        let id = self.fleet.write(index, &timestamps);
        let graph = &self.fleet.nodes[index].graph;
        if self.features.has_fork && CLONE_INDEXES.contains(&index) {
            return;
        }
        let slice = graph
            .load_slice(&id.log, id.index..id.index + count)
            .unwrap()
            .unwrap();
        let extended = snapshot.with_local(graph.tail().find_header(&id.log).unwrap(), &slice);
        assert_eq!(
            extended.compute_heads(None),
            graph.tail().compute_heads(None)
        );
        assert_eq!(
            extended.compute_heads_hash(),
            graph.tail().compute_heads_hash()
        );
        if let Some(mut partial) = snapshot.with_checkpoints(extended.chain(), &extended) {
            partial.add_entries(&extended, &[id.log]).unwrap();
            assert_eq!(partial.compute_heads_hash(), extended.compute_heads_hash());
        }
        let mut tracker = OrderTracker::new(snapshot).unwrap();
        tracker.update(extended).unwrap();
        let ids = read_tail(tracker.order(), 0, 64);
        assert_eq!(
            tracker.update(graph.snapshot()),
            Ok(tracker.order().length())
        );
        assert_eq!(read_tail(tracker.order(), 0, 64), ids);
    }

    /// Sends some logs, from before, at or after the end of what the receiver has.
    fn send(&mut self, to: usize) {
        let from = self.random.random_range(0..self.fleet.nodes.len());
        if from == to || self.sides[from] != self.sides[to] {
            return;
        }
        let max_bytes = self.random.random_range(1..400);
        let skip_probability = [0.0, 0.0, 0.4][self.random.random_range(0..3)];
        self.fleet.send(from, to, max_bytes, |_, stored_length| {
            let shift = [-4, -1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1][self.random.random_range(0..12)];
            let is_skipped = self.random.random_bool(skip_probability);
            (!is_skipped).then(|| stored_length.saturating_add_signed(shift))
        });
    }

    /// Proposes on top of the checkpoints that the node has not applied yet.
    fn confirm(&mut self, index: usize) {
        if self.fleet.nodes[index].graph.chain().last_effect_count()
            < self.fleet.chain.last_effect_count()
        {
            self.fleet.deliver_checkpoints(index, usize::MAX);
        }
        let max_entries = self.random.random_range(1..25);
        self.fleet.confirm_step(index, max_entries);
    }

    fn fast_forward_to_last_checkpoint(&mut self, index: usize) {
        let node = &mut self.fleet.nodes[index];
        let earlier = node.graph.snapshot();
        node.graph.reset(&self.fleet.chain).unwrap();
        let later = node.graph.snapshot();
        if let Some(partial) = earlier.with_checkpoints(later.chain(), &later) {
            for tail in partial.iter_tails() {
                let indexes = tail.lengths.confirmed..tail.lengths.held;
                assert!(indexes.end <= later.get_held_length(&tail.id));
                let load = |snapshot: &crate::TailSnapshot| {
                    snapshot.load_slice(&tail.id, indexes.clone()).unwrap()
                };
                assert!(indexes.is_empty() || load(&partial) == load(&later));
            }
            let expected_length = partial.count_entries();
            let tracker = OrderTracker::new(partial).unwrap();
            assert_eq!(tracker.order().length(), expected_length);
        }
        node.delete_released_batches();
    }

    fn spill(&mut self, index: usize) {
        let node = &mut self.fleet.nodes[index];
        let next_checkpoint = self
            .fleet
            .checkpoints
            .get(node.graph.chain().checkpoint_count() as usize);
        let next_checkpoint = next_checkpoint.filter(|_| self.random.random());
        node.spill(|node| {
            next_checkpoint
                .into_iter()
                .for_each(|next| node.apply_checkpoint(next))
        });
    }

    /// Restarts, and checks that the node holds the same entries and accepts a mark of its old order.
    fn restart(&mut self, index: usize) {
        check_node(&mut self.fleet, index, self.forked_log);
        let node = &mut self.fleet.nodes[index];
        let order = node.tracker.order();
        let mark = order.create_mark(self.random.random_range(0..=order.length()));
        let old_logs: Vec<_> = node.graph.iter_logs().collect();
        node.restart();
        if !self.features.has_fork {
            let tracker = OrderTracker::new(node.graph.snapshot()).unwrap();
            let new_logs: Vec<_> = node.graph.iter_logs().collect();
            let has_kept = |(log, _, lengths): &(_, _, crate::LogLengths)| {
                node.graph.get_held_length(log) >= lengths.held
                    && node.graph.get_stored_length(log) >= lengths.stored
            };
            assert!(old_logs.iter().all(has_kept));
            // A run that was a gap when it arrived can be stored now.
            assert!(new_logs != old_logs || tracker.order().matches_mark(&mark).unwrap());
        }
        check_node(&mut self.fleet, index, self.forked_log);
    }

    fn prove_fork(&mut self, index: usize) {
        let Some(run) = self.fleet.nodes.iter().find_map(|node| node.forks.first()) else {
            return;
        };
        assert_eq!(Some(run.slice.log), self.forked_log);
        let proof = codec::encode(&ForkProof {
            header: run.header,
            losing_branch: run.signed_head(),
        });
        if self.can_act_as_confirmer(index) {
            self.fleet
                .write_payload(index, &[self.now_ms], Payload::ForkProof(&proof));
        }
    }

    /// Closes the forked log with a proof that depends on nothing.
    fn close_forked_log(&mut self) {
        let run = self.fleet.nodes[CLONE_INDEXES[0]]
            .sign(&[0], &[], OPERATION)
            .remove(0);
        let proof = codec::encode(&ForkProof {
            header: run.header,
            losing_branch: run.signed_head(),
        });
        self.fleet.deliver_checkpoints(0, usize::MAX);
        let runs = self.fleet.nodes[0].sign_in_new_log(Payload::ForkProof(&proof));
        self.fleet.nodes[0].insert(Batch::encode(runs));
        self.fleet.confirm_all(0);
    }

    /// Heals, checks that all nodes agree, then confirms everything in small steps.
    fn converge(&mut self) {
        if self.features.has_fork {
            self.close_forked_log();
        }
        let node_count = self.fleet.nodes.len();
        for index in 0..node_count {
            self.fleet.deliver_checkpoints(index, usize::MAX);
            self.fleet.send_all(index, 0);
        }
        for index in 0..node_count {
            self.fleet.send_all(0, index);
            check_node(&mut self.fleet, index, self.forked_log);
            let (first, node) = (&self.fleet.nodes[0], &self.fleet.nodes[index]);
            assert_eq!(node.order, first.order);
            assert_eq!(node.graph.counts().staged, 0);
            assert_eq!(
                node.graph.tail().compute_heads_hash(),
                first.graph.tail().compute_heads_hash()
            );
        }
        let order = &self.fleet.nodes[0].order;
        let mut honest_ids = self
            .fleet
            .seen
            .keys()
            .filter(|id| Some(id.log) != self.forked_log);
        assert!(honest_ids.all(|id| order.contains(id)));

        while self.fleet.confirm_step(0, self.random.random_range(1..80)) {
            let has_effects =
                self.fleet.chain.last_effect_count() == self.fleet.chain.checkpoint_count();
            self.fleet.deliver_checkpoints(0, 1);
            let reorder = check_node(&mut self.fleet, 0, self.forked_log);
            assert!(
                has_effects || reorder.rollback_count == 0,
                "the leader reordered itself"
            );
        }
        let leader = &self.fleet.nodes[0];
        assert_eq!(
            (leader.graph.counts().held, leader.graph.memory_bytes()),
            (0, 0)
        );
        assert!(leader.disk.is_empty());
    }
}

fn run_histories(features: Features) {
    let seed_count = std::env::var("KUMO_ORDER_SEEDS").map(|text| text.parse().unwrap());
    for seed in 0..seed_count.unwrap_or(DEFAULT_SEED_COUNT) {
        println!("seed {seed}");
        let mut history = History::new(seed, features);
        (0..STEP_COUNT).for_each(|_| history.run_step());
        history.converge();
    }
}

#[test]
fn loose_order_matches_the_reference() {
    run_histories(Features::default());
}

#[test]
fn anchored_order_matches_the_reference() {
    run_histories(Features {
        has_anchors: true,
        ..Features::default()
    });
}

#[test]
fn order_matches_the_reference_across_checkpoints() {
    run_histories(Features {
        has_anchors: true,
        has_checkpoints: true,
        ..Features::default()
    });
}

#[test]
fn order_matches_the_reference_across_confirmer_changes() {
    run_histories(Features {
        has_anchors: true,
        has_checkpoints: true,
        has_confirmer_changes: true,
        has_fork: false,
    });
}

#[test]
fn fork_loses_and_misorders_no_other_writers_entry() {
    run_histories(Features {
        has_anchors: true,
        has_checkpoints: true,
        has_confirmer_changes: true,
        has_fork: true,
    });
}
