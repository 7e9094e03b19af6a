//! Seeded runs of writes, late deliveries, anchors, checkpoints, membership changes and restarts.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
    time::Duration,
};

use kumo_chain::{Change, Checkpoint, Role};
use kumo_log::{EntryId, Request};
use kumo_view::{
    AdditiveHash, CheckpointObserver, ConfirmedCapture, Event, Outcome, RebaseStrategy, ViewConfig,
    ViewKind, ViewReader,
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{
    application::*,
    check::{check_converged, check_order, check_replay, read_all_rows},
    world::{LOCAL_MEMBER, MEMBER_COUNT, NEAR, World, describe_member},
};

const ACTION_COUNT: usize = 150;

/// What a client knows from one read of the history and the events since.
#[derive(Default)]
struct Subscriber {
    sequence: u64,
    order: Vec<EntryId>,
    outcomes: BTreeMap<EntryId, Outcome>,
}

/// The view after every third checkpoint.
#[derive(Clone, Default)]
struct Captures(Arc<Mutex<Vec<ConfirmedCapture>>>);

impl CheckpointObserver for Captures {
    fn is_capture_due(&self, checkpoint: &Checkpoint, _: u64, _: u64) -> bool {
        checkpoint.index.is_multiple_of(3)
    }

    fn handle_capture(&self, capture: ConfirmedCapture) {
        self.0.lock().unwrap().push(capture);
    }
}

impl Captures {
    /// Checks that each capture still has its rows, and drops some.
    fn check_rows(&self, random: &mut ChaCha8Rng) {
        self.0.lock().unwrap().retain(|capture| {
            let rows = read_all_rows(capture);
            let terms = rows
                .iter()
                .map(|(key, value)| AdditiveHash::from_row(key, value));
            assert_eq!(
                terms.fold(AdditiveHash::default(), |sum, term| sum + term),
                capture.point.digest.view_hash
            );
            random.random_ratio(3, 4)
        });
    }
}

struct Run {
    world: World,
    random: ChaCha8Rng,
    time_ms: i64,
    has_anchors: bool,
    /// Whether entries use periods and requests, and the rules are raised.
    has_periods: bool,
    subscriber: Subscriber,
    old_reader: Option<ViewReader>,
    captures: Captures,
}

impl Run {
    fn new(seed: u64, adjust_config: impl FnOnce(&mut ViewConfig)) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut pick_size = |small: usize| [0, small, 1 << 24][random.random_range(0..3)];
        let mut config = ViewConfig {
            overlay_bytes: pick_size(4000).max(1500),
            unflushed_bytes: pick_size(1000),
            replay_entry_count: [0, 50, 300_000][seed as usize % 3],
            cache_bytes: pick_size(1000),
            step_entry_count: pick_size(20).max(3),
            min_deferred_entry_count: pick_size(10).max(1) as u64,
            rebase_strategy: [RebaseStrategy::ChangedInputs, RebaseStrategy::WholeSuffix]
                [seed as usize % 2],
            ..ViewConfig::default()
        };
        adjust_config(&mut config);
        let (world, captures) = (World::new(config), Captures::default());
        world.handle.set_observer(captures.clone());
        Self {
            world,
            captures,
            random,
            time_ms: 0,
            has_anchors: seed % 5 < 3,
            has_periods: false,
            subscriber: Subscriber::default(),
            old_reader: None,
        }
    }

    fn with_periods(mut self, period_length: u64) -> Self {
        self.world = World::with_period_length(self.world.config, period_length);
        self.world.handle.set_observer(self.captures.clone());
        Self {
            has_periods: true,
            ..self
        }
    }

    /// Replaces some `operations` by ones that read their context, and gives each a request that often repeats.
    fn add_requests(&mut self, member: usize, operations: &mut [Vec<u8>]) {
        self.world.requests.clear();
        for operation in operations {
            let [kind, form, number, count] =
                [4, 4, 24, 300].map(|end| self.random.random_range(0..end));
            match kind {
                0 => *operation = vec![STAMP, 0, number as u8],
                1 => *operation = vec![REQUIRE_FIRST],
                _ => {}
            }
            self.world.requests.push_back(match form {
                0 => Request::Issued {
                    sequence: 100 * number,
                },
                1 => Request::IssuedEarlier {
                    series: self.world.writers[member].head().log.to_series(),
                    sequence: 100 * number,
                    checkpoint_count: count % 20,
                },
                2 => Request::ShortTag {
                    tag: number as u32,
                    observed_count: count,
                },
                _ => Request::LongTag {
                    tag: number,
                    observed_count: count,
                    index: count % 3,
                },
            });
        }
    }

    fn generate_operations(&mut self) -> Vec<Vec<u8>> {
        let count = [1, 1, 3, 12][self.random.random_range(0..4)];
        let generate_operation = |_| {
            let [first, second, amount] = [12, 12, 9].map(|end| self.random.random_range(0..end));
            let known = &self.subscriber.order;
            match self.random.random_range(0..20) {
                0..=4 => vec![ADD, first, amount],
                5..=7 => vec![TAKE, first, amount],
                8..=10 => vec![MOVE, first, amount, second],
                11 | 12 => vec![LINK, first, second, amount * 9],
                13 | 14 => vec![FOLLOW, first],
                15 => vec![CLEAR, first],
                16 | 17 if !known.is_empty() => {
                    encode_resolve(known[self.random.random_range(0..known.len())])
                }
                18 => vec![OBSERVE, first],
                _ => [vec![WRITE_RESERVED], vec![], vec![DRAW, first, amount]]
                    [usize::from(amount % 3)]
                .clone(),
            }
        };
        (0..count).map(generate_operation).collect()
    }

    fn write_operations(&mut self, member: usize) {
        let mut operations = self.generate_operations();
        if self.has_periods {
            self.add_requests(member, &mut operations);
        }
        let timestamp_ms = self.time_ms + self.random.random_range(-40..40);
        let published = self.world.handle.read(ViewKind::Latest);
        let chain = match &published {
            Some(reader) if member == LOCAL_MEMBER => reader.chain(),
            _ => self.world.chain(),
        };
        if !chain
            .membership()
            .get_roles(&describe_member(member, &[]).key)
            .contains(Role::Writer)
        {
            return;
        }
        if member != LOCAL_MEMBER {
            self.world
                .append_operations(member, timestamp_ms, &operations);
        } else if let Some((id, outcomes)) = self.world.write_locally(timestamp_ms, &operations) {
            let receipts = self
                .world
                .read(ViewKind::Latest)
                .get_receipts(id.log, id.index..u64::MAX)
                .unwrap();
            assert_eq!(
                receipts
                    .iter()
                    .map(|receipt| receipt.outcome)
                    .collect::<Vec<_>>(),
                outcomes
            );
        } else {
            assert!(published.is_none(), "a published view refused a write");
        }
    }

    fn change_membership(&mut self, side: usize) {
        let member = self.random.random_range(2..MEMBER_COUNT);
        let change = match self.random.random_range(0..4) {
            0 => Change::Remove(describe_member(member, &[]).name),
            1 => Change::Put(describe_member(member, &[Role::Writer, Role::Admin])),
            2 if self.has_periods => Change::SetRulesVersion(2),
            3 if self.has_periods => Change::SetPeriodLength(3 * member as u64),
            _ => Change::Put(describe_member(member, &[Role::Writer])),
        };
        self.world.append_changes(side, &[change]);
    }

    fn run_action(&mut self, checkpoint_weight: u32) {
        self.time_ms += 5;
        let side = self.random.random_range(0..2);
        match self.random.random_range(0..80 + checkpoint_weight) {
            0..25 => {
                let member = self.random.random_range(0..MEMBER_COUNT);
                self.write_operations(member);
            }
            25..35 => self.write_operations(LOCAL_MEMBER),
            35..47 => self
                .world
                .deliver_runs(side, self.random.random_range(1..6)),
            47..51 if self.has_anchors => self.world.append_anchor(side, self.time_ms),
            51 => self.change_membership(side),
            52 => {
                if self.random.random() {
                    self.world.worker.flush().unwrap();
                }
                self.old_reader = None;
                self.captures.0.lock().unwrap().clear();
                self.world.restart_view(|_| {});
                self.world.handle.set_observer(self.captures.clone());
                self.subscriber = Subscriber::default();
            }
            47..51 => self.world.now += Duration::from_millis(400),
            53 => self.world.now += Duration::from_secs(400),
            54 | 55 => self.world.set_quorum(self.random.random_ratio(4, 5)),
            56..64 => self.world.set_target(),
            64..80 => {
                for _ in 0..self.random.random_range(1..8) {
                    self.world.worker.step(self.world.now);
                    assert_eq!(self.world.handle.get_status().last_error, None);
                }
                self.check_published_view();
                self.captures.check_rows(&mut self.random);
            }
            _ => drop(
                self.world
                    .confirm_entries(side, self.random.random_range(1..40)),
            ),
        }
    }

    /// Any published view is consistent, has all that earlier ones had, and differs only as its events say.
    fn check_published_view(&mut self) {
        let Some(reader) = self.world.handle.read(ViewKind::Latest) else {
            return;
        };
        let items = check_replay(&reader, &self.world.history);
        check_order(&reader, &items, &self.world.history);
        let subscriber = &mut self.subscriber;
        assert!(
            subscriber
                .order
                .iter()
                .all(|id| id.index < reader.get_log_length(&id.log))
        );
        for event in self
            .world
            .handle
            .read_events(subscriber.sequence, usize::MAX)
            .events
        {
            match event {
                Event::Reordered {
                    position,
                    are_changes_listed,
                } => {
                    subscriber.order.truncate(position as usize);
                    if !are_changes_listed {
                        subscriber.outcomes.clear();
                    }
                }
                Event::OutcomeChanged { id, outcome } => {
                    subscriber
                        .outcomes
                        .entry(id)
                        .and_modify(|known| *known = outcome);
                }
                Event::Appended { .. } | Event::Confirmed { .. } => {}
                Event::Decided { .. } | Event::UrgentRowsReported => {
                    unreachable!("no bulletin is set")
                }
            }
        }
        let order: Vec<_> = items.iter().map(|item| item.id).collect();
        let outcomes: BTreeMap<_, _> = items.iter().map(|item| (item.id, item.outcome)).collect();
        assert!(
            order.starts_with(&subscriber.order),
            "a reorder has no event"
        );
        for (id, outcome) in &subscriber.outcomes {
            assert_eq!(
                outcomes[id], *outcome,
                "the changed outcome of {id} has no event"
            );
        }
        let sequence = self.world.handle.next_event_sequence();
        *subscriber = Subscriber {
            sequence,
            order,
            outcomes,
        };
        if self.random.random_ratio(1, 8)
            && let Some(old_reader) = self.old_reader.replace(reader)
        {
            check_replay(&old_reader, &self.world.history);
        }
    }
}

fn list_seeds(default_end: u64) -> std::ops::Range<u64> {
    let read_variable =
        |name, default| std::env::var(name).map_or(default, |text| text.parse().unwrap());
    read_variable("KUMO_VIEW_FIRST_SEED", 0)..read_variable("KUMO_VIEW_END_SEED", default_end)
}

#[test]
fn tails_without_undo_records_equal_a_plain_replay() {
    // Seed 56 reorders entries that an unfinished round has discarded.
    for seed in list_seeds(24).chain([56]) {
        println!("seed {seed}");
        let mut run = Run::new(seed, |config| {
            config.overlay_bytes = [6000, 1 << 24][seed as usize % 2];
            config.step_entry_count = 6;
        });
        for index in 0..2 * ACTION_COUNT {
            run.world.set_quorum(true);
            run.world.now += Duration::from_millis(300);
            run.run_action(5);
            if index % 8 == 0 {
                (run.world.jobs.lock().unwrap().drain(..)).for_each(|job| job.run());
            }
        }
        check_converged(&mut run.world);
    }
}

#[test]
fn every_published_view_equals_a_plain_replay() {
    let (mut spilled_count, mut reused_count) = (0, 0);
    for seed in list_seeds(80) {
        println!("seed {seed}");
        let mut run = Run::new(seed, |_| {});
        let checkpoint_weight = [1, 5, 25][seed as usize % 3];
        for _ in 0..ACTION_COUNT {
            run.run_action(checkpoint_weight);
        }
        check_converged(&mut run.world);
        let status = run.world.handle.get_status();
        spilled_count += u64::from(status.is_spilled);
        reused_count += status.entries_reused;
        run.world.deliver_runs(NEAR, usize::MAX);
        check_converged(&mut run.world);
        while run.world.confirm_entries(NEAR, 50) {
            run.world.run_until_published();
        }
        check_converged(&mut run.world);
        assert_eq!(
            run.world.read(ViewKind::Latest).digest(),
            run.world.read(ViewKind::Confirmed).digest()
        );
    }
    assert!(spilled_count > 0 && reused_count > 0);
}

#[test]
fn batches_that_end_at_the_byte_limit_equal_a_plain_replay() {
    for seed in list_seeds(36) {
        println!("seed {seed}");
        let mut run = Run::new(seed, |config| {
            config.execution_bytes = [0, 60, 400][seed as usize % 3];
            config.step_entry_count = [6, 1000][seed as usize % 2];
        });
        for _ in 0..ACTION_COUNT {
            run.world.set_quorum(seed % 4 < 2);
            run.world.now += Duration::from_millis(300);
            run.run_action(5);
        }
        check_converged(&mut run.world);
        run.world.confirm_everything();
        check_converged(&mut run.world);
    }
}

#[test]
fn views_with_periods_and_requests_equal_a_plain_replay() {
    for seed in list_seeds(60) {
        println!("seed {seed}");
        let mut run = Run::new(seed, |_| {}).with_periods([3, 10, 25, 60][seed as usize % 4]);
        for _ in 0..ACTION_COUNT {
            run.run_action([5, 12, 25][seed as usize % 3]);
        }
        check_converged(&mut run.world);
        run.world.confirm_everything();
        check_converged(&mut run.world);
    }
}
