//! The shape of a simulated cluster.

use std::num::NonZeroUsize;
use std::time::Duration;

use kumo_replica::{ReplayLimits, SnapshotConfig};
use kumo_store::StorageConfig;
use kumo_view::{RebaseStrategy, ViewConfig};
use rand::{Rng, RngExt, seq::IndexedRandom};

/// About 80 times the events of an average random run.
const MAX_RANDOM_RUN_EVENTS: u64 = 1_000_000;

/// Nodes are numbered from 0: hubs first, then devices, then spare devices.
#[derive(Clone, Debug)]
pub struct ClusterConfig {
    /// Determines keys, delays and the topology.
    pub seed: u64,
    /// Admins and writers, which may be confirmers.
    pub hub_count: usize,
    /// The first this many hubs are the confirmers of the genesis record.
    pub confirmer_count: usize,
    /// Replaces the planned confirmer count of the genesis record.
    pub planned_confirmer_count: Option<u8>,
    /// Whether promotions may exceed the plan, as in earlier releases. With a plan of 1, every epoch must
    /// then resume by itself.
    pub allows_growth_past_plan: bool,
    /// Replaces the rules version of the genesis record.
    pub rules_version: Option<u32>,
    /// Whether the nodes run a minimal application at rules version 1, and not the ledger.
    pub has_custom_application: bool,
    /// Whether every second write has a key that its node issued.
    pub has_issued_keys: bool,
    /// The engine's settings in the genesis record.
    pub parameters: kumo_chain::Parameters,
    /// Writers of the genesis record.
    pub device_count: usize,
    /// Running nodes that are not members at first.
    pub spare_count: usize,
    /// Whether the genesis record names only node 0, so that the other hubs and devices need enrolment.
    /// During convergence, an operator then vouches for the intact hubs of a small epoch.
    pub has_single_founder: bool,
    /// Whether every node starts with the genesis record, and not only node 0.
    pub is_genesis_preinstalled: bool,
    /// The number of sites of the devices. With one or more, the nodes run the production topology and bulk inbox.
    /// Otherwise the simulator chooses the links, in more shapes and sooner than the nodes would.
    pub camp_count: Option<NonZeroUsize>,
    /// Delays and message faults.
    pub network: NetworkConfig,
    /// Makes computing and sending take time. It requires `camp_count`.
    pub resources: Option<crate::Resources>,
    /// The longest fsync.
    pub max_sync_delay: Duration,
    /// The longest wait of the view worker between two steps.
    pub max_view_delay: Duration,
    /// Every node's storage limits.
    pub storage: StorageConfig,
    /// Every node's view limits.
    pub view: ViewConfig,
    /// Every node's snapshot settings.
    pub snapshots: SnapshotConfig,
    /// A run fails beyond this many events, so that a storm of messages ends it instead of hanging it.
    pub max_event_count: u64,
    /// A deliberate bug, to show that a checker can fail.
    pub defect: Option<Defect>,
}

/// The behaviour of links that are not partitioned.
#[derive(Clone, Copy, Debug)]
pub struct NetworkConfig {
    /// The shortest one-way delay.
    pub min_delay: Duration,
    /// The longest one-way delay.
    pub max_delay: Duration,
    /// The probability that a message is duplicated, or that a confirmer's is lost or overtaken.
    pub fault_probability: f64,
    /// The probability that two nodes have a link that the hierarchy does not need.
    pub lateral_probability: f64,
}

/// A bug in the driver or the environment that breaks one promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Defect {
    /// fsync on devices reports success and does nothing.
    IgnoredFsync,
    /// A retry is sent with a new idempotency key.
    ForgottenIdempotencyKey,
    /// A wiped confirmer starts with the marker of a new key, and any number may be wiped.
    ForgedBootMarker,
    /// A write depends on less than its client has read: the read went to another node.
    MissingDependencies,
    /// One node's application differs from the others'.
    DivergentApplication,
    /// A membership change that was appended is answered with `no_quorum`.
    RefusalAfterAppend,
    /// Probes cross partitions, so a change is accepted with no majority reachable.
    HiddenPartition,
    /// Writes are refused while there is no majority.
    RefusedOfflineWrites,
    /// Links to the last device never deliver bulk messages.
    StalledBulkLane,
    /// A power loss returns a device's disk to its state at the start of the process.
    DeferredSync,
    /// A peer that is no member authenticates with the key of a member.
    WrongPeerKey,
    /// A request for a new confirmer first adds the key as a reader, whatever its answer.
    EnrolmentBeforeRefusal,
    /// The status lists no problem and no reason to wait.
    EmptyStatus,
    /// The status always says that no peer is reachable.
    WrongCause,
    /// A retry after the loss of data is sent without its idempotency key.
    ForgottenKeyAfterLoss,
    /// A hub with an intact disk refuses to trust it.
    FalseDataLoss,
    /// Every retry of an unanswered write is refused as undecidable.
    UndecidableRetry,
    /// A promotion that takes effect is answered as abandoned.
    FalseAbandonment,
    /// Hubs report every decided entry as applied.
    WrongDecision,
    /// A node that has a bulletin with an urgent row runs no precheck.
    PrecheckSkippedByBulletin,
    /// Hubs admit every backlog at once.
    UnlimitedAdmission,
    /// The messages between confirmers are lost for 10 s of an overload run's merge, on links that stay open.
    DroppedVotes,
    /// Every bulk message between hubs is sent four times.
    RepeatedMeshMessages,
    /// During an overload run's merge, the view of the last device waits 1 s before each step.
    DelayedView,
}

impl ClusterConfig {
    /// A cluster with production limits, a fast network and `hub_count` confirmers.
    pub fn new(hub_count: usize, device_count: usize) -> Self {
        Self {
            seed: 0,
            hub_count,
            confirmer_count: hub_count,
            planned_confirmer_count: Some(1),
            allows_growth_past_plan: true,
            device_count,
            spare_count: 0,
            has_single_founder: false,
            is_genesis_preinstalled: false,
            camp_count: None,
            network: NetworkConfig {
                min_delay: Duration::from_micros(200),
                max_delay: Duration::from_millis(5),
                fault_probability: 0.0,
                lateral_probability: 0.0,
            },
            resources: None,
            max_sync_delay: Duration::from_millis(2),
            max_view_delay: Duration::from_millis(1),
            storage: StorageConfig::default(),
            view: ViewConfig::default(),
            snapshots: SnapshotConfig::default(),
            max_event_count: u64::MAX,
            defect: None,
            rules_version: None,
            has_custom_application: false,
            has_issued_keys: false,
            parameters: Default::default(),
        }
    }

    pub(crate) fn application(&self) -> &'static dyn kumo_view::Application {
        match self.has_custom_application {
            true => &crate::custom_application::CustomApplication,
            false => &kumo_ledger::Ledger,
        }
    }

    /// Draws a small cluster, often with limits so low that spilling and compaction happen.
    pub(crate) fn draw(seed: u64, random: &mut impl Rng) -> Self {
        let shapes = [
            (1, 1),
            (2, 2),
            (3, 3),
            (3, 3),
            (3, 3),
            (4, 3),
            (4, 4),
            (5, 3),
            (5, 5),
        ];
        let (hub_count, confirmer_count) = choose(random, &shapes);
        let mut config = Self::new(hub_count, random.random_range(1..=4));
        config.seed = seed;
        config.max_event_count = MAX_RANDOM_RUN_EVENTS;
        config.confirmer_count = confirmer_count;
        config.spare_count = random.random_range(0..=1);
        config.is_genesis_preinstalled = random.random();
        config.network.max_delay = Duration::from_millis(choose(random, &[2, 20, 20, 100, 300]));
        config.network.fault_probability = choose(random, &[0.0, 0.01, 0.1]);
        config.network.lateral_probability = choose(random, &[0.0, 0.2, 0.6]);
        config.max_sync_delay = Duration::from_millis(choose(random, &[1, 10, 150]));
        config.max_view_delay = Duration::from_millis(choose(random, &[1, 10, 100]));
        config.storage.wal_segment_bytes = choose(random, &[600, 5000, 1 << 20]);
        config.storage.history_segment_checkpoints = choose(random, &[2, 8, 4096]);
        config.storage.tail_memory_bytes = choose(random, &[0, 4000, 32 << 20]);
        config.view.overlay_bytes = choose(random, &[300, 3000, 32 << 20]);
        config.view.unflushed_bytes = choose(random, &[0, 1000, 12 << 20]);
        config.view.replay_entry_count = config.view.unflushed_bytes as u64 / 16;
        config.view.cache_bytes = choose(random, &[0, 12 << 20]);
        config.view.step_entry_count = choose(random, &[2, 16, 131_072]);
        config.view.min_deferred_entry_count = choose(random, &[1, 4, 1024]);
        let strategies = [RebaseStrategy::ChangedInputs, RebaseStrategy::WholeSuffix];
        config.view.rebase_strategy = choose(random, &strategies);
        config.snapshots = SnapshotConfig {
            interval: choose(random, &[4, 16, 65_536]),
            debounce_delay: Duration::from_millis(choose(random, &[0, 500])),
            device_delay: Duration::from_secs(choose(random, &[0, 300])),
            retained_entry_count: choose(random, &[0, 10]),
            retained_bytes: SnapshotConfig::default().retained_bytes,
            reserved_bytes: 0,
            uses_steps: true,
            step_copy_delay_per_row: Duration::from_millis(20),
            step_overhead_bytes: 0,
            replay_limits: ReplayLimits {
                margin_bytes: 0,
                streaming_margin_bytes: choose(random, &[0, 16 << 20]),
            },
        };
        // Steps would otherwise replace most downloads of snapshots.
        if config.view.cache_bytes > 0 {
            config.snapshots.step_overhead_bytes = 4 << 10;
        }
        config
    }
}

/// Returns a random item of `items`, which must not be empty.
pub(crate) fn choose<T: Copy>(random: &mut impl Rng, items: &[T]) -> T {
    *items.choose(random).expect("items is not empty")
}
