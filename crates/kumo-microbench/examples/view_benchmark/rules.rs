//! Compares the time in which a device applies the truck's confirmed backlog under each version of the rules.

use std::time::Duration;

use anyhow::Result;
use kumo_cluster::workload::{OperationLines, StandardWorkload, Workload, WorkloadArgs};
use kumo_ledger::{Ledger, parse_operation};
use kumo_log::pack::MAX_PACK_ENTRIES;
use kumo_order::TailSnapshot;
use kumo_view::reference::Replay;
use kumo_view::{Context, ViewConfig, ViewKind};

use crate::fixture::{Fixture, read_cpu_ms, read_memory_mib, read_process_counter, verify_view};
use crate::{open_disk_view, run_until_idle};

const START_TIME_MS: i64 = 1_800_000_000_000;
const WRITE_INTERVAL_MS: usize = 43_000;
const DEVICES_PER_ARRIVAL: usize = 5;
/// Longer than every timer of the view.
const IDLE_DURATION: Duration = Duration::from_secs(1000);

/// Times the versions alternately.
#[derive(clap::Args)]
pub struct RulesArguments {
    #[command(flatten)]
    workload: WorkloadArgs,
    #[arg(long, value_delimiter = ',', default_value = "2,5")]
    versions: Vec<u32>,
    #[arg(long, default_value_t = 5)]
    repeats: usize,
    /// The entries in each checkpoint of the backlog.
    #[arg(long, default_value_t = 6000)]
    checkpoint_entries: usize,
    /// Times a device of the truck instead, which receives the unconfirmed backlog without a quorum.
    #[arg(long)]
    unconfirmed: bool,
}

struct Scenario {
    fixture: Fixture,
    setup: TailSnapshot,
    /// One for each checkpoint or arrival of the backlog.
    targets: Vec<TailSnapshot>,
}

pub fn compare_rules(arguments: &RulesArguments) -> Result<()> {
    let workload = StandardWorkload::new(&arguments.workload)?;
    let scenarios = arguments
        .versions
        .iter()
        .map(|&version| build_scenario(arguments, &workload, version))
        .collect::<Result<Vec<_>>>()?;
    for repeat in 0..arguments.repeats {
        for (scenario, version) in scenarios.iter().zip(&arguments.versions) {
            println!(
                "version {version}: {}",
                time_backlog(scenario, repeat + 1 == arguments.repeats)?
            );
        }
    }
    Ok(())
}

fn build_scenario(
    arguments: &RulesArguments,
    workload: &StandardWorkload,
    rules_version: u32,
) -> Result<Scenario> {
    let devices = workload.get_scenario().offline_devices;
    let mut fixture = Fixture::with_rules_version(1 + devices.len() as u8, rules_version)?;
    let mut replay = Replay::new(&Ledger);
    write_log(&mut fixture, &mut replay, 0, workload.open_setup()?)?;
    while fixture.confirm_entries(MAX_PACK_ENTRIES)? {}
    let setup = TailSnapshot::empty(fixture.graph.chain());
    let mut targets = Vec::new();
    for (index, name) in devices.iter().enumerate() {
        write_log(
            &mut fixture,
            &mut replay.clone(),
            index + 1,
            workload.open_device(name)?,
        )?;
        if arguments.unconfirmed && (devices.len() - 1 - index).is_multiple_of(DEVICES_PER_ARRIVAL)
        {
            targets.push(fixture.graph.snapshot());
        }
    }
    while !arguments.unconfirmed && fixture.confirm_entries(arguments.checkpoint_entries)? {
        targets.push(TailSnapshot::empty(fixture.graph.chain()));
    }
    Ok(Scenario {
        fixture,
        setup,
        targets,
    })
}

/// Prepares `lines` on `replay`, and appends them as the log of the writer with `writer_index`.
fn write_log(
    fixture: &mut Fixture,
    replay: &mut Replay<'_>,
    writer_index: usize,
    lines: OperationLines,
) -> Result<()> {
    let (mut id, writer) = fixture.describe_next_entry(writer_index);
    let mut operations = Vec::new();
    for (timestamp_ms, line) in (START_TIME_MS..).step_by(WRITE_INTERVAL_MS).zip(lines) {
        let context = Context {
            timestamp_ms,
            ..Context::new(id, &writer)
        };
        let bytes = replay.prepare_operation(&context, &parse_operation(line?.as_bytes())?);
        replay.apply_operation(&context, &bytes, true);
        operations.push((timestamp_ms, bytes));
        id.index += 1;
    }
    fixture.append_encoded(writer_index, &operations)
}

#[inline(never)]
fn time_backlog(scenario: &Scenario, is_verified: bool) -> Result<String> {
    let directory = tempfile::tempdir()?;
    let open_view = || {
        open_disk_view(
            directory.path(),
            ViewConfig::default(),
            &scenario.fixture.history,
        )
    };
    let (handle, mut worker) = open_view()?;
    handle.set_target(scenario.setup.clone());
    run_until_idle(&mut worker, Duration::ZERO);
    worker.flush()?;
    run_until_idle(&mut worker, IDLE_DURATION);
    // Resets `VmHWM`.
    std::fs::write("/proc/self/clear_refs", "5")?;
    let (start_ms, start_mib, mut now) = (read_cpu_ms(), read_memory_mib("VmRSS")?, IDLE_DURATION);
    let start_bytes = read_process_counter("io", "wchar")?;
    for target in &scenario.targets {
        handle.set_target(target.clone());
        run_until_idle(&mut worker, now);
        while handle.get_status().is_reorder_deferred {
            now += Duration::from_millis(100);
            run_until_idle(&mut worker, now);
        }
    }
    let summary = format!(
        "{:.1} ms, {:.1} MiB more RSS at the peak, {:.1} MB written",
        read_cpu_ms() - start_ms,
        read_memory_mib("VmHWM")? - start_mib,
        (read_process_counter("io", "wchar")? - start_bytes) / 1e6,
    );
    let reader = handle.read(ViewKind::Latest).expect("the worker is idle");
    anyhow::ensure!(
        reader.length() == scenario.fixture.graph.snapshot().count_entries(),
        "the backlog is not applied"
    );
    if is_verified {
        println!(
            "verified; {} operations are rejected",
            verify_view(&reader)?
        );
    }
    Ok(summary)
}
