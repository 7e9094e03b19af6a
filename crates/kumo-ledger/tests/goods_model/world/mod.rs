//! One random history of shelves, trucks, clerks and faults.

mod accounts;
mod checks;
mod decisions;
mod deferred;
mod infrastructure;
mod mistakes;
mod movements;
mod postings;
mod shipments;

use std::collections::{BTreeMap, BTreeSet};

use kumo_log::EntryId;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

pub use self::accounts::read_loss;
pub use self::checks::{Statistics, list_conflicts, read_row};
use self::deferred::DeferredRecord;
use self::shipments::Truck;
use crate::faults::Fault;
use crate::fleet::{
    Disk, FIRST_PERIOD_RULES_VERSION, Fleet, HOUR_MS, HUB_COUNT, Key, MINUTE_MS, Precheck,
    RULES_VERSION,
};

const SITES: [&str; 3] = ["depot", "north", "south"];
const ITEMS: [&str; 2] = ["insulin", "rice"];
const DEVICES_PER_SITE: usize = 2;
/// The histories from this seed on have mistyped quantities. Those of the lower, pinned seeds stay as they are.
pub const FIRST_AMENDMENT_SEED: u64 = 1_000_000_000;
/// The histories from this seed on also have the [`DELIVERY_FEATURES`], and a third of them only [`SOUND_FEATURES`].
pub const FIRST_DELIVERY_SEED: u64 = 2_000_000_000;
/// The histories from this seed on also have diverted deliveries, short early acceptances, and more acknowledgments.
pub const FIRST_DIVERSION_SEED: u64 = 3_000_000_000;
/// The histories from this seed on also have receipts with `sent` and `closes`, and may start under rules version 6.
pub const FIRST_CLOSURE_SEED: u64 = 4_000_000_000;

/// A site and an item.
type RowKey = (&'static str, &'static str);
type Shelves = BTreeMap<RowKey, i64>;

/// Something that only some histories have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Feature {
    Counts,
    HotRow,
    Batches,
    StaleCounts,
    Theft,
    RecordingDelays,
    DeferredRecords,
    LateRecords,
    ErroneousEntries,
    OppositeDecisions,
    SkippedPrechecks,
    ReusedNames,
    MistypedNames,
    RepeatedReceipts,
    FalseReturns,
    Retries,
    RequestFloods,
    Policies,
    Reservations,
    Removals,
    LostEntries,
    ShortPeriods,
    EarlierRules,
    Reconciles,
    WrongClocks,
    Reboots,
    MistypedQuantities,
    Rules5,
    PartialDeliveries,
    ExcessGoods,
    UnloadingTasks,
    MistypedReceipts,
    MistypedLateRecords,
    CountsBeforeReceipts,
    RevertedAmendments,
    BatchedDecisions,
    LossAcknowledgments,
    DivertedDeliveries,
    ShortEarlyAcceptances,
    Closures,
    Rules6,
}

const DELIVERY_FEATURES: [Feature; 10] = {
    use Feature::*;
    [
        Rules5,
        PartialDeliveries,
        ExcessGoods,
        UnloadingTasks,
        MistypedReceipts,
        MistypedLateRecords,
        CountsBeforeReceipts,
        RevertedAmendments,
        BatchedDecisions,
        LossAcknowledgments,
    ]
};

/// With only these, clocks are right, entries are prompt or dated, and clerks repair each of their mistakes.
const SOUND_FEATURES: [Feature; 15] = {
    use Feature::*;
    [
        Counts,
        HotRow,
        Batches,
        LateRecords,
        ErroneousEntries,
        MistypedQuantities,
        Removals,
        Reconciles,
        Reboots,
        PartialDeliveries,
        UnloadingTasks,
        MistypedReceipts,
        MistypedLateRecords,
        BatchedDecisions,
        LossAcknowledgments,
    ]
};

const FEATURE_PROBABILITIES: [(Feature, f64); 26] = [
    (Feature::Counts, 0.85),
    (Feature::HotRow, 0.5),
    (Feature::Batches, 0.3),
    (Feature::StaleCounts, 0.15),
    (Feature::Theft, 0.3),
    (Feature::RecordingDelays, 0.4),
    (Feature::LateRecords, 0.3),
    (Feature::ErroneousEntries, 0.3),
    (Feature::OppositeDecisions, 0.2),
    (Feature::SkippedPrechecks, 0.3),
    (Feature::ReusedNames, 0.3),
    (Feature::MistypedNames, 0.2),
    (Feature::RepeatedReceipts, 0.3),
    (Feature::FalseReturns, 0.2),
    (Feature::Retries, 0.3),
    (Feature::RequestFloods, 0.04),
    (Feature::Policies, 0.25),
    (Feature::Reservations, 0.2),
    (Feature::Removals, 0.15),
    (Feature::LostEntries, 0.15),
    (Feature::ShortPeriods, 0.4),
    (Feature::EarlierRules, 0.2),
    (Feature::Reconciles, 0.8),
    (Feature::WrongClocks, 0.4),
    (Feature::Reboots, 0.3),
    (Feature::DeferredRecords, 0.3),
];

/// One request of a clerk, and the entries that record it.
#[derive(Clone)]
struct Record {
    operation: Value,
    kind: RecordKind,
    /// The node of its first attempt.
    node: usize,
    /// The rows whose balance it changes.
    keys: Vec<RowKey>,
    /// When the work was done.
    time_ms: i64,
    /// Whether it was entered from paper, with `occurred_at`.
    is_late: bool,
    /// The rules version of its writer.
    rules_version: u32,
    /// The first attempt, and any retry.
    attempts: Vec<EntryId>,
    /// The decisions that void it, and whether each embeds it. Those of earlier rules do not.
    reversals: Vec<(EntryId, bool)>,
    /// The quantity that has moved, if `operation` has another.
    right_quantity: Option<u64>,
    /// The amendments to that quantity.
    amendments: Vec<EntryId>,
    /// The right corrections of its conflict.
    corrections: Vec<EntryId>,
    /// Whether a clerk has made a wrong decision on it.
    is_contested: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum RecordKind {
    /// Goods have moved.
    Movement,
    Count,
    /// No goods have moved, and a clerk will reverse the entry.
    Erroneous,
    /// No goods have moved, and nobody notices that.
    FalseReceipt,
}

/// A request that its client will repeat after its node has been restored.
#[derive(Clone)]
struct Retry {
    record: usize,
    node: usize,
    key: Key,
    backup: Disk,
}

#[derive(Clone)]
pub struct World {
    pub fleet: Fleet,
    pub features: BTreeSet<Feature>,
    pub statistics: Statistics,
    pub step_count: usize,
    /// Whether even a flagged row must equal its shelf in the end.
    is_sound: bool,
    seed: u64,
    shelves: Shelves,
    /// The last time at which goods left each shelf without a record.
    theft_times_ms: BTreeMap<RowKey, i64>,
    records: Vec<Record>,
    retries: Vec<Retry>,
    deferred_records: Vec<DeferredRecord>,
    trucks: Vec<Truck>,
    /// The row and the quantity of each `loss.acknowledge`, and the index of its record.
    acknowledgments: Vec<(RowKey, i64, usize)>,
    /// The tasks that no receipt has claimed yet.
    unloading_tasks: Vec<String>,
    /// The name, row and holder of each reservation.
    reservations: Vec<(String, RowKey, usize)>,
    completed_probability: f64,
    sync_probabilities: Vec<f64>,
    sync_weight: u32,
    max_step_ms: i64,
}

impl World {
    pub fn new(seed: u64, fault: Option<Fault>) -> Self {
        Self::with_max_rules_version(seed, fault, RULES_VERSION)
    }

    pub fn with_max_rules_version(seed: u64, fault: Option<Fault>, max_rules_version: u32) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(!seed);
        let mut features: BTreeSet<_> = (FEATURE_PROBABILITIES.iter())
            .filter_map(|&(feature, probability)| {
                random.random_bool(probability).then_some(feature)
            })
            .collect();
        features.extend((seed >= FIRST_AMENDMENT_SEED).then_some(Feature::MistypedQuantities));
        let mut is_sound = false;
        if seed >= FIRST_DELIVERY_SEED {
            features.extend(
                DELIVERY_FEATURES
                    .into_iter()
                    .filter(|_| random.random_bool(0.4)),
            );
            is_sound = random.random_ratio(1, 3);
            if is_sound {
                features.retain(|feature| SOUND_FEATURES.contains(feature));
                features.insert(Feature::Reconciles);
                // A late record may rely on a count that a removal rejects.
                if features.contains(&Feature::LateRecords) {
                    features.remove(&Feature::Removals);
                }
            }
        }
        if seed >= FIRST_DIVERSION_SEED {
            let added_features = [
                Feature::DivertedDeliveries,
                Feature::ShortEarlyAcceptances,
                Feature::LossAcknowledgments,
            ];
            features.extend(added_features.into_iter().filter(|_| random.random()));
        }
        if seed >= FIRST_CLOSURE_SEED {
            features.extend([Feature::Closures, Feature::PartialDeliveries]);
            features.extend(random.random_bool(0.3).then_some(Feature::Rules6));
        }
        features.extend(fault.iter().flat_map(|fault| fault.list_needed_features()));
        let rules_version = match features.contains(&Feature::EarlierRules) {
            true => choose_value(&mut random, &[1, 2, 3, 4, 4, 4]),
            false if features.contains(&Feature::Rules5) => FIRST_PERIOD_RULES_VERSION,
            false if features.contains(&Feature::Rules6) => kumo_ledger::RULES_VERSION_6,
            false => max_rules_version,
        };
        let mut fleet = Fleet::new(seed, SITES.len() * DEVICES_PER_SITE, rules_version, fault);
        fleet.max_rules_version = max_rules_version;
        let period_length = choose_value(&mut random, &[3, 6, 12]);
        if features.contains(&Feature::ShortPeriods) {
            fleet.period_length = period_length;
        }
        for node in &mut fleet.nodes {
            node.clock.drift_ppm = random.random_range(-90..=90) * i64::from(!is_sound);
        }
        Self {
            sync_probabilities: fleet
                .nodes
                .iter()
                .map(|_| choose_value(&mut random, &[1.0, 1.0, 0.5, 0.1]))
                .collect(),
            fleet,
            features,
            is_sound,
            statistics: Statistics::default(),
            step_count: choose_value(&mut random, &[16, 50, 100]),
            seed,
            shelves: Shelves::new(),
            theft_times_ms: BTreeMap::new(),
            records: Vec::new(),
            retries: Vec::new(),
            deferred_records: Vec::new(),
            trucks: Vec::new(),
            acknowledgments: Vec::new(),
            unloading_tasks: Vec::new(),
            reservations: Vec::new(),
            completed_probability: choose_value(&mut random, &[0.0, 0.5, 1.0]),
            sync_weight: choose_value(&mut random, &[4, 15, 40]),
            max_step_ms: choose_value(&mut random, &[5 * MINUTE_MS, HOUR_MS, 6 * HOUR_MS]),
        }
    }

    /// Runs the history without the steps in `skipped_steps`. Returns the first violation.
    pub fn run_history(&mut self, skipped_steps: &BTreeSet<usize>) -> Result<(), String> {
        self.stock_shelves();
        for step in (0..self.step_count).filter(|step| !skipped_steps.contains(step)) {
            self.start_step(step);
            self.run_random_action();
            if self.has_feature(Feature::MistypedQuantities) && step % 3 == 0 {
                self.amend_mistyped_entry();
            }
            if self.seed >= FIRST_DELIVERY_SEED {
                self.run_delivery_action();
            }
            if self.fleet.is_raised() && self.fleet.random.random_bool(0.1) {
                self.check_alternative(Self::check_merge)?;
            }
        }
        // The unconfirmed entries merge in three orders.
        for step in self.step_count..self.step_count + 3 {
            self.start_step(step);
            self.check_alternative(Self::check_ending)?;
        }
        Ok(())
    }

    /// Each step has its own random stream and time, so that skipping one changes the others little.
    fn start_step(&mut self, step: usize) {
        self.fleet.random = ChaCha8Rng::seed_from_u64(self.seed);
        self.fleet.random.set_stream(step as u64 + 1);
        let jitter_ms = self
            .fleet
            .random
            .random_range(0..self.max_step_ms / 2 - 20_000);
        let now_ms = crate::fleet::START_MS + (step as i64 + 1) * self.max_step_ms / 2 + jitter_ms;
        let is_ending = step >= self.step_count;
        self.write_deferred_records(now_ms, |deferred| is_ending || deferred.due_at_ms <= now_ms);
        self.fleet.now_ms = now_ms;
    }

    fn stock_shelves(&mut self) {
        for key @ (site, item) in iter_row_keys() {
            let quantity = choose_value(&mut self.fleet.random, &[0, 2, 6, 12]);
            self.shelves.insert(key, quantity);
            if quantity > 0 {
                let operation = json!({"type": "stock.receive", "site": site, "item": item, "quantity": quantity});
                self.fleet.write_entry(0, &operation, Precheck::On).unwrap();
            }
        }
        self.create_unloading_tasks();
        for node in 0..self.fleet.nodes.len() {
            self.step_clock();
            self.fleet.synchronize_with_hub(node);
        }
    }

    fn run_random_action(&mut self) {
        type Action = fn(&mut World);
        let actions: [(Action, u32); _] = [
            (Self::move_goods, 24),
            (Self::count_shelves, 12),
            (Self::steal_goods, 2),
            (Self::write_late_record, 4),
            (Self::write_retry, 4),
            (Self::reserve_stock, 3),
            (Self::dispatch_truck, 9),
            (Self::receive_truck, 9),
            (Self::write_false_receipt, 4),
            (Self::join_stray_receipt, 3),
            (Self::write_erroneous_entry, 3),
            (Self::reverse_erroneous_entry, 4),
            (Self::decide_conflict, 7),
            (Self::set_policy, 3),
            (Self::remove_member, 2),
            (Self::lose_entries, 3),
            (Self::raise_rules, 6),
            (Self::step_clock, 3),
            (Self::restart_node, 3),
            (Self::reconcile_on_hub, 8),
            (Self::synchronize_peers, 10),
            (Self::synchronize_node, self.sync_weight),
        ];
        actions
            .choose_weighted(&mut self.fleet.random, |action| action.1)
            .unwrap()
            .0(self);
    }

    fn run_delivery_action(&mut self) {
        // Steps are at least 20 s apart, and two clock samples together err by up to 5 s.
        self.fleet.now_ms += 10_000;
        match self.fleet.random.random_range(0..16) {
            0 => self.dispatch_truck(),
            1 | 2 => self.receive_truck(),
            3 | 4 => self.acknowledge_loss(),
            5 => self.revert_amendment(),
            _ => {}
        }
    }

    /// Like [`Self::is_sampled`], but takes no random number without `feature`, so that pinned seeds keep their history.
    fn is_enabled_and_sampled(&mut self, feature: Feature, probability: f64) -> bool {
        self.is_enabled(feature) && self.fleet.random.random_bool(probability)
    }

    /// Rules 5 have known defects with the [`DELIVERY_FEATURES`], so those start after the raise.
    fn is_enabled(&self, feature: Feature) -> bool {
        self.has_feature(feature) && self.fleet.has_max_rules_version()
    }

    fn has_feature(&self, feature: Feature) -> bool {
        self.features.contains(&feature)
    }

    fn is_sampled(&mut self, feature: Feature, probability: f64) -> bool {
        self.fleet.random.random_bool(probability) && self.has_feature(feature)
    }

    fn has_current_rules(&self, node: usize) -> bool {
        self.fleet.get_rules_version(node) >= FIRST_PERIOD_RULES_VERSION
    }

    fn choose_node(&mut self) -> usize {
        self.fleet.random.random_range(0..self.fleet.nodes.len())
    }

    /// Chooses the node that records work at `site`, which usually is one of its devices.
    fn choose_writer(&mut self, site: &str) -> usize {
        let first =
            HUB_COUNT + DEVICES_PER_SITE * SITES.iter().position(|other| *other == site).unwrap();
        match self.fleet.random.random_bool(0.6) {
            true => first + self.fleet.random.random_range(0..DEVICES_PER_SITE),
            false => self.choose_node(),
        }
    }

    fn choose_row(&mut self) -> RowKey {
        if self.is_sampled(Feature::HotRow, 0.7) {
            return (SITES[self.seed as usize % 2], ITEMS[0]);
        }
        (
            choose_value(&mut self.fleet.random, &SITES),
            choose_value(&mut self.fleet.random, &ITEMS),
        )
    }

    /// Chooses the index of a record that `is_eligible` accepts.
    fn choose_record(&mut self, is_eligible: impl Fn(&Self, &Record) -> bool) -> Option<usize> {
        let indexes = Vec::from_iter(
            (0..self.records.len()).filter(|&index| is_eligible(self, &self.records[index])),
        );
        indexes.choose(&mut self.fleet.random).copied()
    }

    /// Whether an entry of `record` exists.
    fn is_saved(&self, record: &Record) -> bool {
        record.attempts.iter().any(|&id| !self.fleet.is_lost(id))
    }
}

fn iter_row_keys() -> impl Iterator<Item = RowKey> {
    SITES
        .into_iter()
        .flat_map(|site| ITEMS.map(|item| (site, item)))
}

fn choose_value<T: Copy>(random: &mut ChaCha8Rng, values: &[T]) -> T {
    *values.choose(random).unwrap()
}

fn build_batch(mut operations: Vec<Value>) -> Value {
    match operations.len() {
        1 => operations.remove(0),
        _ => json!({"type": "batch", "operations": operations}),
    }
}
