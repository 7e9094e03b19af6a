//! One random run: a workload under faults, then a liveness phase.

use std::num::NonZeroUsize;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use kumo_chain::UNPLANNED_CONFIRMER_COUNT;
use kumo_replica::Demand;
use rand::{
    RngExt, SeedableRng,
    seq::{IteratorRandom, SliceRandom},
};
use rand_chacha::ChaCha8Rng;

use crate::config::choose;
use crate::faults::{FaultInjector, aging::shorten_lifetimes};
use crate::lagging_devices::LaggingDevices;
use crate::upgrade::UpgradePlan;
use crate::violation::violation;
use crate::workload::{draw_operation, write_randomly};
use crate::{Cluster, ClusterConfig, Defect, NodeId, Statistics, Violation, WriteId, WriteState};

const STEP_COUNTS: std::ops::Range<u32> = 30..120;
/// How long a majority may take to replace its leader and confirm a write.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(30);

/// The probability that a step retries writes after a loss of data, and the most that it retries.
const LATE_RETRY_PROBABILITY: f64 = 0.2;
const LATE_RETRY_COUNT: usize = 4;

/// The settings of devices in bytes per day, from one that allows no update to one that allows all.
const BUDGETS: [Option<u64>; 5] = [
    None,
    Some(1_000),
    Some(200_000),
    Some(20_000_000),
    Some(1 << 32),
];
/// The probability that a step changes what a device's clients wait for, and the choices.
const DEMAND_PROBABILITY: f64 = 0.15;
const DEMANDS: [Demand; 6] = [
    Demand::None,
    Demand::None,
    Demand::None,
    Demand::Upload,
    Demand::Confirmation,
    Demand::View,
];

/// From this seed on, every run starts with a forked device. Of the other runs, 1 in 16 has a fork.
pub const FIRST_FORK_SEED: u64 = 1_000_000_000;

/// From this seed on, runs often damage nodes that have unconfirmed writes. Only odd ones start with a fork.
pub const FIRST_DAMAGE_SEED: u64 = 1_000_000_000_000;

/// What a run has besides the workload and the faults that its seed determines. Any combination is valid.
#[derive(Clone, Copy, Debug, Default)]
pub struct RunOptions {
    /// See [`run_seed_with_camps`].
    pub has_camps: bool,
    /// See [`run_seed_without_plan`].
    pub lacks_plan: bool,
    /// See [`run_seed_with_custom_application`].
    pub has_custom_application: bool,
    /// See [`run_seed_with_periods`].
    pub has_short_periods: bool,
    /// Clients also retry their writes after a wipe, a restore or damage.
    pub has_late_retries: bool,
    /// The faults begin once periods have passed, logs are retired, devices have pruned and hubs have compacted.
    pub is_aged: bool,
    /// Downloads often stall while hubs recall lots, so that devices depend on bulletins. It needs the ledger.
    pub has_lagging_devices: bool,
    /// Devices have budgets during the faults, and their clients wait at random. Afterwards all wait for the view.
    pub has_budgets: bool,
    /// A deliberate bug.
    pub defect: Option<Defect>,
}

/// Runs the simulation that `seed` and `options` determine.
pub fn run_seed_with_options(seed: u64, options: RunOptions) -> Result<Statistics, Violation> {
    catch_panic(|| simulate(seed, options, |_| {}))
}

/// Runs the simulation that `seed` determines.
pub fn run_seed(seed: u64) -> Result<Statistics, Violation> {
    run_seed_with_defect(seed, None)
}

/// Like [`run_seed`], with a deliberate bug.
pub fn run_seed_with_defect(seed: u64, defect: Option<Defect>) -> Result<Statistics, Violation> {
    run_seed_with_options(
        seed,
        RunOptions {
            defect,
            ..Default::default()
        },
    )
}

/// Like [`run_seed`], for a database that grows from one founder with no planned count, as by default.
pub fn run_seed_without_plan(seed: u64) -> Result<Statistics, Violation> {
    run_seed_with_options(
        seed,
        RunOptions {
            lacks_plan: true,
            ..Default::default()
        },
    )
}

/// Like [`run_seed`], with one or two camps: see [`ClusterConfig::camp_count`].
pub fn run_seed_with_camps(seed: u64) -> Result<Statistics, Violation> {
    run_seed_with_options(
        seed,
        RunOptions {
            has_camps: true,
            ..Default::default()
        },
    )
}

/// Like [`run_seed`], with a custom application at rules version 1. An odd seed starts at protocol version 1.
pub fn run_seed_with_custom_application(seed: u64) -> Result<Statistics, Violation> {
    run_seed_with_options(
        seed,
        RunOptions {
            has_custom_application: true,
            ..Default::default()
        },
    )
}

/// Like [`run_seed`], with short periods and keys that the nodes issue. An even seed has the ledger's newest rules, and
/// an odd one a custom application.
pub fn run_seed_with_periods(seed: u64) -> Result<Statistics, Violation> {
    run_seed_with_options(
        seed,
        RunOptions {
            has_short_periods: true,
            ..Default::default()
        },
    )
}

fn apply_options(config: &mut ClusterConfig, options: RunOptions) {
    let seed = config.seed;
    config.defect = options.defect;
    config.camp_count = select_camp_count(seed).filter(|_| options.has_camps);
    config.has_custom_application = options.has_custom_application;
    if options.has_short_periods {
        config.has_custom_application |= seed % 2 == 1;
        config.rules_version = Some(config.application().rules_version());
        config.parameters.period_length = [4, 20, 100][seed as usize % 3];
        config.has_issued_keys = true;
    } else if options.has_custom_application && seed % 2 == 1 {
        config.parameters = kumo_chain::Parameters::FIRST;
    }
    if options.is_aged {
        shorten_lifetimes(config);
    }
}

/// Like [`run_seed`], but a database that grows from one founder refuses promotions past its plan, as in
/// production. `has_camps` and `has_plan` select [`run_seed_with_camps`] and [`run_seed_without_plan`].
pub fn run_seed_with_enforced_plan(
    seed: u64,
    has_camps: bool,
    has_plan: bool,
) -> Result<Statistics, Violation> {
    let options = RunOptions {
        has_camps,
        lacks_plan: !has_plan,
        ..Default::default()
    };
    catch_panic(|| {
        simulate(seed, options, |config| {
            config.allows_growth_past_plan &= !config.has_single_founder;
        })
    })
}

/// Whether the database of [`run_seed`] grows from one founder.
pub fn has_single_founder(seed: u64) -> bool {
    let (config, ..) = draw_config(seed, true);
    config.has_single_founder
}

fn select_camp_count(seed: u64) -> Option<NonZeroUsize> {
    NonZeroUsize::new(1 + seed.count_ones() as usize % 2)
}

fn is_fork_seed(seed: u64) -> bool {
    seed >= FIRST_FORK_SEED && (seed < FIRST_DAMAGE_SEED || seed % 2 == 1)
}

pub(crate) fn catch_panic<T>(run: impl FnOnce() -> Result<T, Violation>) -> Result<T, Violation> {
    let result = catch_unwind(AssertUnwindSafe(run));
    result.unwrap_or_else(|payload| {
        let message = payload.downcast_ref::<String>().map(String::as_str);
        let message = message.or(payload.downcast_ref::<&str>().copied());
        Err(violation!(
            Robustness,
            "panic: {}",
            message.unwrap_or_default()
        ))
    })
}

/// Returns the configuration, whether the faults target the hubs, and the generator for the rest of the run.
fn draw_config(seed: u64, has_plan: bool) -> (ClusterConfig, bool, ChaCha8Rng) {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    random.set_stream(1);
    let mut config = ClusterConfig::draw(seed, &mut random);
    let is_aimed_at_forks = is_fork_seed(seed);
    let is_aimed_at_hubs =
        !is_aimed_at_forks && config.confirmer_count >= 3 && random.random_bool(0.4);
    if is_aimed_at_hubs {
        (config.device_count, config.spare_count) = (1, 0);
    }
    config.has_single_founder = !is_aimed_at_forks && (random.random_bool(0.3) || !has_plan);
    if config.has_single_founder {
        config.planned_confirmer_count = Some(if has_plan {
            config.confirmer_count as u8
        } else {
            UNPLANNED_CONFIRMER_COUNT
        });
    }
    (config, is_aimed_at_hubs, random)
}

fn simulate(
    seed: u64,
    options: RunOptions,
    configure: impl FnOnce(&mut ClusterConfig),
) -> Result<Statistics, Violation> {
    let (mut config, is_aimed_at_hubs, mut random) = draw_config(seed, !options.lacks_plan);
    let random = &mut random;
    // A stream of its own, so that the faults of a seed do not depend on its options.
    let option_random = &mut ChaCha8Rng::seed_from_u64(seed);
    option_random.set_stream(3);
    apply_options(&mut config, options);
    configure(&mut config);
    let mut upgrade = UpgradePlan::draw(&mut config);
    let is_aimed_at_damage = seed >= FIRST_DAMAGE_SEED;
    let is_aimed_at_forks = is_fork_seed(seed);
    tracing::info!("{config:?}, is_aimed_at_hubs: {is_aimed_at_hubs}");
    let mut cluster = Cluster::start(config)?;
    cluster.ends_with_waivers = true;
    let mut injector = FaultInjector::new(random, is_aimed_at_hubs);
    let fault_percent = choose(random, &[8, 15, 30]);
    if cluster.config.has_single_founder {
        injector.grow_cluster(&mut cluster, random)?;
    }
    cluster.run_for(Duration::from_millis(choose(random, &[0, 2000, 2000])))?;
    if options.is_aged {
        injector.age_cluster(&mut cluster, choose(option_random, &[4, 20]), option_random)?;
    }
    if is_aimed_at_forks {
        injector.aim_at_forks(&mut cluster)?;
    }
    if is_aimed_at_damage {
        injector.aim_at_damage();
    }
    let devices = cluster.config.hub_count..cluster.nodes.len();
    for node in devices.clone().filter(|_| options.has_budgets) {
        cluster.set_uplink_budget(node, choose(option_random, &BUDGETS))?;
    }
    let mut lagging_devices = LaggingDevices::default();
    for _ in 0..random.random_range(STEP_COUNTS) {
        if options.has_lagging_devices {
            lagging_devices.run_step(&mut cluster, option_random)?;
        }
        if options.has_budgets && option_random.random_bool(DEMAND_PROBABILITY) {
            let node = option_random.random_range(devices.clone());
            cluster.set_demand(node, choose(option_random, &DEMANDS))?;
        }
        upgrade.request_raise(&mut cluster)?;
        upgrade.request_retirement(&mut cluster)?;
        match random.random_range(0..100) {
            percent if percent < fault_percent => injector.inject_faults(&mut cluster, random)?,
            percent if percent < fault_percent + 20 => {
                injector.repair_fault(&mut cluster, random)?
            }
            95.. => retry_writes(&mut cluster, random)?,
            _ => {
                let nodes =
                    (0..cluster.nodes.len()).filter(|node| cluster.nodes[*node].is_responsive());
                if let Some(node) = nodes.choose(random) {
                    write_randomly(&mut cluster, node, random)?;
                }
            }
        }
        if options.has_late_retries && option_random.random_bool(LATE_RETRY_PROBABILITY) {
            retry_after_losses(&mut cluster, option_random)?;
        }
        let longest_us = if is_aimed_at_hubs {
            4_000_000
        } else {
            1_500_000
        };
        let limit_us = choose(random, &[100, 3000, 30_000, 300_000, longest_us]);
        cluster.run_for(Duration::from_micros(random.random_range(0..limit_us)))?;
    }
    if options.has_lagging_devices {
        cluster.resume_downloads();
        lagging_devices.check_writes(&cluster)?;
    }
    for node in (0..cluster.nodes.len()).filter(|_| options.has_budgets) {
        cluster.set_demand(node, Demand::View)?;
    }
    // A stream of its own, so that the check leaves the draws of the later phases unchanged.
    check_progress_under_faults(&mut cluster, &mut ChaCha8Rng::seed_from_u64(seed))?;
    cluster.check_stalls_are_explained()?;
    (cluster.nodes.iter_mut()).for_each(|node| node.is_dormant = false);
    cluster.converge()?;
    retry_writes(&mut cluster, random)?;
    if options.has_late_retries {
        retry_after_losses(&mut cluster, option_random)?;
    }
    check_progress_without_minority(&mut cluster, random)?;
    for node in 0..cluster.nodes.len() {
        write_randomly(&mut cluster, node, random)?;
    }
    cluster.converge()?;
    cluster.check_histories()?;
    cluster.check_stalls_are_explained()?;
    cluster.confirm_blocked_writes()?;
    check_repaired_nodes(&mut cluster, random)?;
    Ok(summarize_run(cluster))
}

/// Requires that members which were damaged vote, write and read as intact ones do.
fn check_repaired_nodes(cluster: &mut Cluster, random: &mut ChaCha8Rng) -> Result<(), Violation> {
    let is_repaired =
        |node: &NodeId| cluster.nodes[*node].is_damaged && !cluster.nodes[*node].needs_repair;
    let nodes: Vec<_> = (0..cluster.nodes.len()).filter(is_repaired).collect();
    if nodes.is_empty() {
        return Ok(());
    }
    cluster.statistics.count_event("check of repaired nodes");
    check_progress_without_minority(cluster, random)?;
    for node in nodes {
        write_randomly(cluster, node, random)?;
    }
    cluster.converge()?;
    cluster.check_histories()
}

/// Disables a minority of the confirmers for good, and requires the others to confirm a write.
fn check_progress_without_minority(
    cluster: &mut Cluster,
    random: &mut ChaCha8Rng,
) -> Result<(), Violation> {
    let mut confirmers = cluster.list_confirmers();
    confirmers.shuffle(random);
    let (minority, majority) = confirmers.split_at((confirmers.len() - 1) / 2);
    // A hub with undiscovered damage may yet stop, and would then be one failure too many.
    if majority.iter().any(|hub| cluster.nodes[*hub].needs_repair) {
        return Ok(());
    }
    for &hub in minority {
        match random.random_range(0..6) {
            0 => cluster.stop_node(hub, false),
            1 => cluster.pause_node(hub),
            2 => cluster.set_free_bytes(hub, Some(choose(random, &[0, 300]))),
            3 => majority
                .iter()
                .for_each(|other| cluster.block_direction(hub, *other)),
            4 => majority
                .iter()
                .for_each(|other| cluster.block_direction(*other, hub)),
            _ => cluster.block_direction(hub, majority[0]),
        }
    }
    require_confirmation(cluster, majority, random, |_| true)
}

/// Requires an intact, connected majority to confirm a write while every other fault continues.
fn check_progress_under_faults(
    cluster: &mut Cluster,
    random: &mut ChaCha8Rng,
) -> Result<(), Violation> {
    let Some(majority) = cluster.find_working_majority() else {
        return Ok(());
    };
    cluster
        .statistics
        .count_event("progress check under faults");
    let epoch = cluster.chain().confirmers().epoch;
    // A pending membership change or a scheduled crash may yet end the majority.
    require_confirmation(cluster, &majority, random, |cluster| {
        cluster.chain().confirmers().epoch == epoch
            && majority
                .iter()
                .all(|hub| cluster.nodes[*hub].is_responsive())
    })
}

/// Writes on the first hub of `majority`, and waits for the confirmation while `is_required` holds.
fn require_confirmation(
    cluster: &mut Cluster,
    majority: &[NodeId],
    random: &mut ChaCha8Rng,
    is_required: impl Fn(&Cluster) -> bool,
) -> Result<(), Violation> {
    let write = cluster.write_operations(majority[0], &[draw_operation(random)], false)?;
    let deadline = cluster.now() + PROGRESS_TIMEOUT;
    while !cluster.is_confirmed(write) && is_required(cluster) {
        if cluster.now() >= deadline {
            cluster.log_statuses();
            return Err(violation!(
                Liveness,
                "hubs {majority:?} do not confirm {write:?}"
            ));
        }
        cluster.run_for(Duration::from_millis(100))?;
    }
    Ok(())
}

/// Retries every write without a reply, and a few with one.
fn retry_writes(cluster: &mut Cluster, random: &mut ChaCha8Rng) -> Result<(), Violation> {
    for write in (0..cluster.checker.ledger.writes.len()).map(WriteId) {
        if *cluster.get_write_state(write) == WriteState::Unknown || random.random_bool(0.05) {
            cluster.retry_write(write)?;
        }
    }
    Ok(())
}

/// Retries a few of the writes whose disks have lost data, and sends another body under the key of one.
fn retry_after_losses(cluster: &mut Cluster, random: &mut ChaCha8Rng) -> Result<(), Violation> {
    let writes = (0..cluster.checker.ledger.writes.len()).map(WriteId);
    let writes = writes.filter(|write| cluster.accepts_late_retry(*write));
    let writes = writes.sample(random, LATE_RETRY_COUNT);
    if let Some(write) = writes.first() {
        cluster.check_key_mismatch(*write)?;
    }
    (writes.into_iter()).try_for_each(|write| cluster.retry_after_loss(write).map(drop))
}

fn summarize_run(cluster: Cluster) -> Statistics {
    let chain = cluster.chain().clone();
    let writes = (0..cluster.checker.ledger.writes.len()).map(WriteId);
    let is_lost = |write: &WriteId| {
        matches!(cluster.get_write_state(*write), WriteState::Saved(_))
            && !cluster.is_confirmed(*write)
    };
    let nodes = 0..cluster.nodes.len();
    let counters = nodes
        .clone()
        .filter_map(|node| cluster.get_status(node))
        .flat_map(|status| status.counters);
    let sum_counters = |expected| {
        let matching = counters.clone().filter(|(name, _)| *name == expected);
        matching.map(|(_, count)| count).sum()
    };
    let [fast_forward_count, step_count, failed_step_count] =
        ["snapshot_jumps", "steps_installed", "steps_failed"].map(sum_counters);
    let storages = nodes.filter_map(|node| cluster.get_storage(node));
    let incomplete_count = storages
        .clone()
        .filter_map(|storage| storage.chain())
        .filter(|chain| chain.logs_known_from() > 0)
        .count();
    let archive_count = (storages.clone().filter_map(|storage| storage.chain()))
        .flat_map(|chain| chain.iter_archive_ids())
        .count();
    let pruned_count = storages
        .filter(|storage| storage.history().get_first_index() > 0)
        .count();
    let counts = [
        ("checkpoint", chain.checkpoint_count()),
        ("confirmed entry", chain.confirmed_length()),
        ("epoch change", chain.confirmers().epoch),
        (
            "retired log",
            chain
                .logs()
                .iter()
                .filter(|(log, state)| chain.is_retired(log, state))
                .count() as u64,
        ),
        ("node without all retired logs", incomplete_count as u64),
        ("archive of retired logs", archive_count as u64),
        (
            "confirmed rules raise",
            u64::from(chain.rules_version() > chain.genesis().rules_version),
        ),
        (
            "period start",
            chain.get_periods_at(chain.checkpoint_count()).index(),
        ),
        (
            "closed log",
            chain
                .logs()
                .resident()
                .values()
                .filter(|log| log.is_closed)
                .count() as u64,
        ),
        (
            "write lost with its only copy or a fork",
            writes.filter(is_lost).count() as u64,
        ),
        ("fast-forward of a running process", fast_forward_count),
        ("installed step", step_count),
        ("failed step", failed_step_count),
        ("device with pruned history", pruned_count as u64),
        ("simulated second", cluster.now().as_secs()),
    ];
    let mut statistics = cluster.statistics;
    statistics.counts.extend(counts);
    statistics
}
