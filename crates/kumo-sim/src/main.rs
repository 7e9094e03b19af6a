//! Runs a range of simulator seeds in parallel, or traces one.

use std::collections::BTreeMap;
use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use clap::Parser;
use kumo_sim::{OverloadScenario, RunOptions, Statistics, Violation, run_seed_with_options};
use parking_lot::Mutex;

/// In a run of several seeds, each violation is cut to this length.
const MAX_LINE_CHARACTERS: usize = 240;

/// Runs kumo's protocol, storage and view code under random faults, and checks its promises.
#[derive(Parser)]
struct Arguments {
    /// The first seed. From 10^9 on, runs aim at forked writers, from 10^12 on at damaged disks, and from
    /// 2 * 10^12 on at writes whose two copies are destroyed.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// The number of consecutive seeds.
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// Whether the nodes run the production topology and bulk inbox [default: if the seed is 1 modulo 4].
    #[arg(long)]
    camps: Option<bool>,
    /// Grows every database without a fork from one founder, with no planned hub count.
    #[arg(long)]
    no_plan: bool,
    /// Runs a custom application at rules version 1. Odd seeds start at protocol version 1.
    #[arg(long)]
    custom_application: bool,
    /// Use short periods, and idempotency keys that the nodes issue.
    #[arg(long, conflicts_with = "custom_application")]
    periods: bool,
    /// Also retries writes after a wipe, a restore or damage, and requires that each applies once.
    #[arg(long)]
    late_retries: bool,
    /// Begins the faults once periods have passed, logs are retired, devices have pruned and hubs have compacted.
    #[arg(long)]
    aged: bool,
    /// Give the devices uplink budgets.
    #[arg(long)]
    budgets: bool,
    /// Stalls downloads and recalls lots, so that devices depend on bulletins.
    #[arg(long, conflicts_with_all = ["custom_application", "periods"])]
    lagging: bool,
    /// Returns uneven camps with large backlogs to up to 15 hubs, with costs for computing and sending.
    #[arg(long, conflicts_with_all = ["camps", "no_plan", "custom_application", "periods", "late_retries", "aged", "lagging", "budgets"])]
    overload: bool,
    /// The number of threads [default: one per core].
    #[arg(long)]
    threads: Option<usize>,
    /// Prints only the failing seeds and their number, without the counts of faults and states.
    #[arg(long)]
    quiet: bool,
    /// Logs faults and replies (info), links and checkpoints (debug) or every message (trace).
    #[arg(long)]
    log: Option<tracing::Level>,
}

/// Unless `is_quiet`, it prints the measurements behind every invariant.
fn run_overload_seed(seed: u64, is_quiet: bool) -> Result<Statistics, Violation> {
    let scenario = OverloadScenario::draw(seed);
    if !is_quiet {
        println!("seed {seed}: {scenario}");
    }
    let report = scenario.run()?;
    if !is_quiet {
        println!("seed {seed}: {report}");
    }
    report.check_invariants()?;
    Ok(report.statistics)
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    if let Some(level) = arguments.log {
        let subscriber = tracing_subscriber::fmt()
            .with_max_level(level)
            .without_time();
        subscriber.with_target(false).with_ansi(false).init();
    }
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let (start, next_seed) = (Instant::now(), AtomicU64::new(arguments.seed));
    let (failure_count, totals) = (AtomicU64::new(0), Mutex::new(BTreeMap::<_, u64>::new()));
    let run_seeds = || {
        let seeds = std::iter::repeat_with(|| next_seed.fetch_add(1, Ordering::Relaxed));
        for seed in seeds.take_while(|seed| seed - arguments.seed < arguments.count) {
            let has_mode = arguments.no_plan || arguments.periods || arguments.custom_application;
            let options = RunOptions {
                has_camps: arguments.camps.unwrap_or(seed % 4 == 1 && !has_mode),
                lacks_plan: arguments.no_plan,
                has_custom_application: arguments.custom_application,
                has_short_periods: arguments.periods,
                has_late_retries: arguments.late_retries,
                is_aged: arguments.aged,
                has_lagging_devices: arguments.lagging,
                has_budgets: arguments.budgets,
                defect: None,
            };
            let result = match arguments.overload {
                true => run_overload_seed(seed, arguments.quiet),
                false => run_seed_with_options(seed, options),
            };
            match result {
                Ok(statistics) => {
                    let counts = [
                        ("event", statistics.event_count),
                        ("checked view", statistics.checked_view_count),
                    ];
                    let mut totals = totals.lock();
                    for (name, count) in statistics.counts.into_iter().chain(counts) {
                        *totals.entry(name).or_default() += count;
                    }
                }
                Err(violation) => {
                    let text = violation.to_string().replace('\n', " ");
                    match arguments.count {
                        1 => println!("seed {seed}: {text}"),
                        _ => println!("seed {seed}: {text:.MAX_LINE_CHARACTERS$}"),
                    }
                    failure_count.fetch_add(1, Ordering::Relaxed);
                }
            }
        }
    };
    std::thread::scope(|scope| {
        for _ in 0..arguments.threads.unwrap_or(core_count) {
            scope.spawn(run_seeds);
        }
    });
    if !arguments.quiet {
        for (name, count) in totals.into_inner() {
            println!("{count:>12} {name}");
        }
    }
    let (seed_count, failure_count) = (arguments.count, failure_count.into_inner());
    println!(
        "{failure_count} of {seed_count} seeds failed in {:.1?}",
        start.elapsed()
    );
    ExitCode::from(u8::from(failure_count > 0))
}
