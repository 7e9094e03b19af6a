//! A device that stayed: it applies the truck's confirmed operations to the view of the setup.

use std::{
    fs,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Result, ensure};
use kumo_chain::{ChainState, Checkpoint};
use kumo_log::{Head, codec};
use kumo_order::{Graph, TailSnapshot};
use kumo_view::{Digest, ViewConfig, ViewKind};
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use crate::{
    fixture::{Fixture, History, read_cpu_ms, read_memory_mib, verify_view},
    open_disk_view, run_until_idle,
};

const TRUCK_DEVICE_COUNT: usize = 30;
const SYNC_GROUP_DEVICE_COUNT: usize = 6;
const SCENARIO_FILE: &str = "scenario";

/// Writes the flushed view of a workload's setup, and the checkpoints of its last 30 devices.
#[derive(clap::Args)]
pub struct PrepareArguments {
    /// A workload directory, as `kumo bench workload` writes it.
    workload_directory: PathBuf,
    output_directory: PathBuf,
    /// Entries per checkpoint.
    #[arg(long, default_value_t = 131_072)]
    checkpoint_entries: usize,
}

/// Applies the checkpoints that `prepare-merge` wrote, in a fresh process.
#[derive(clap::Args)]
pub struct MergeArguments {
    input_directory: PathBuf,
    /// Checkpoints that arrive between two runs of the worker.
    #[arg(long, default_value_t = 1)]
    checkpoints_per_target: usize,
    /// The simulated time between two targets, in microseconds.
    #[arg(long, default_value_t = 100_000)]
    interval_us: u64,
    /// The budget of the cache of resolved rows, in MiB.
    #[arg(long, default_value_t = ViewConfig::default().cache_bytes >> 20)]
    cache_mib: usize,
}

#[derive(Serialize, Deserialize)]
struct Scenario {
    chain: ChainState,
    checkpoints: Vec<(Checkpoint, Vec<u8>)>,
    /// From a plain replay.
    expected: Digest,
}

fn read_operations(
    path: &Path,
    mut next_timestamp: impl FnMut() -> i64,
) -> Result<Vec<(i64, String)>> {
    let text = fs::read_to_string(path)?;
    Ok(text
        .lines()
        .map(|line| (next_timestamp(), line.to_owned()))
        .collect())
}

pub fn list_device_files(workload_directory: &Path) -> Result<Vec<PathBuf>> {
    let files = fs::read_dir(workload_directory.join("devices"))?;
    let mut paths = files
        .map(|file| Ok(file?.path()))
        .collect::<Result<Vec<_>>>()?;
    paths.sort();
    Ok(paths)
}

/// Appends four days of each truck device's operations. An entry has up to three heads in its sync group.
fn append_backlog(fixture: &mut Fixture, workload_directory: &Path) -> Result<()> {
    let paths = list_device_files(workload_directory)?;
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let mut logs = Vec::new();
    for path in &paths[paths.len().saturating_sub(TRUCK_DEVICE_COUNT)..] {
        let mut timestamp_ms = 1_800_000_000_000;
        let operations = read_operations(path, || {
            timestamp_ms += random.random_range(0..86_000);
            timestamp_ms
        })?;
        logs.push((logs.len() + 1, fixture.get_log(logs.len() + 1), operations));
    }
    for group in logs.chunks(SYNC_GROUP_DEVICE_COUNT) {
        for (writer, own_log, operations) in group {
            fixture.append_with_heads(*writer, operations, |timestamp_ms| {
                let count = random.random_range(1..=3);
                let heads = group
                    .sample(&mut random, count)
                    .map(|(_, log, others)| Head {
                        log: *log,
                        length: others.partition_point(|other| other.0 < timestamp_ms) as u64,
                    });
                heads
                    .filter(|head| head.log != *own_log && head.length > 0)
                    .collect()
            })?;
        }
    }
    Ok(())
}

pub fn prepare_merge(arguments: &PrepareArguments) -> Result<()> {
    let mut fixture = Fixture::new(TRUCK_DEVICE_COUNT as u8 + 1)?;
    fixture.confirm_setup(&arguments.workload_directory)?;
    let (handle, mut worker) = open_disk_view(
        &arguments.output_directory,
        ViewConfig::default(),
        &fixture.history,
    )?;
    handle.set_target(fixture.graph.snapshot());
    run_until_idle(&mut worker, Duration::ZERO);
    run_until_idle(&mut worker, Duration::from_secs(1000));
    let chain = fixture.graph.chain().clone();

    append_backlog(&mut fixture, &arguments.workload_directory)?;
    while fixture.confirm_entries(arguments.checkpoint_entries)? {}
    let stores = kumo_view::ViewStores::in_memory();
    let application = std::sync::Arc::new(kumo_ledger::Ledger);
    let (handle, mut worker) = kumo_view::open_view(
        ViewConfig::default(),
        application,
        stores,
        fixture.history.clone(),
    );
    handle.set_target(fixture.graph.snapshot());
    run_until_idle(&mut worker, Duration::ZERO);
    let reader = handle.read(ViewKind::Latest).expect("the worker is idle");
    println!(
        "verified; {} operations are rejected",
        verify_view(&reader)?
    );
    let checkpoints =
        fixture.history.0.read().unwrap()[chain.checkpoint_count() as usize..].to_vec();
    let scenario = Scenario {
        chain,
        checkpoints,
        expected: reader.digest(),
    };
    Ok(fs::write(
        arguments.output_directory.join(SCENARIO_FILE),
        codec::encode(&scenario),
    )?)
}

pub fn run_merge(arguments: &MergeArguments) -> Result<()> {
    let Scenario {
        mut chain,
        checkpoints,
        expected,
    } = codec::decode(
        "scenario",
        &fs::read(arguments.input_directory.join(SCENARIO_FILE))?,
    )?;
    let directory = tempfile::tempdir()?;
    copy_directory(&arguments.input_directory, directory.path())?;
    let (history, first_index) = (History::default(), chain.checkpoint_count() as usize);
    // The setup's checkpoints are never read, so any record can stand for them.
    let placeholder = (checkpoints[0].0.clone(), Vec::new());
    *history.0.write().unwrap() = std::iter::repeat_n(placeholder, first_index)
        .chain(checkpoints)
        .collect();
    let config = ViewConfig {
        cache_bytes: arguments.cache_mib << 20,
        ..ViewConfig::default()
    };
    let (handle, mut worker) = open_disk_view(directory.path(), config, &history)?;
    let (mut graph, interval) = (
        Graph::new(&chain),
        Duration::from_micros(arguments.interval_us),
    );
    let mut apply_target = |target: TailSnapshot, now| {
        let start_ms = read_cpu_ms();
        handle.set_target(target);
        run_until_idle(&mut worker, now);
        read_cpu_ms() - start_ms
    };
    apply_target(graph.snapshot(), Duration::ZERO);
    let (initial_mib, mut apply_ms, mut target_count) = (read_memory_mib("VmRSS")?, 0.0, 0);
    for records in history.0.read().unwrap()[first_index..].chunks(arguments.checkpoints_per_target)
    {
        for (checkpoint, pack) in records {
            chain = chain.apply(checkpoint)?;
            graph.apply_checkpoint(checkpoint, pack, &chain)?;
        }
        apply_ms += apply_target(graph.snapshot(), interval * target_count);
        target_count += 1;
    }
    let end = interval * target_count + Duration::from_millis(500);
    apply_ms += apply_target(graph.snapshot(), end);
    let flush_ms = apply_target(graph.snapshot(), end + Duration::from_secs(1000));
    let reader = handle.read(ViewKind::Latest).expect("the worker is idle");
    ensure!(
        reader.digest() == expected,
        "the digest is not that of the plain replay"
    );
    println!(
        "apply {apply_ms:.1} ms in {target_count} targets, flush {flush_ms:.1} ms; RSS {initial_mib:.1} MiB before, \
         {:.1} peak, {:.1} after",
        read_memory_mib("VmHWM")?,
        read_memory_mib("VmRSS")?,
    );
    Ok(())
}

fn copy_directory(source: &Path, destination: &Path) -> Result<()> {
    fs::create_dir_all(destination)?;
    for file in fs::read_dir(source)? {
        let file = file?;
        match file.file_type()?.is_dir() {
            true => copy_directory(&file.path(), &destination.join(file.file_name()))?,
            false => drop(fs::copy(file.path(), destination.join(file.file_name()))?),
        }
    }
    Ok(())
}
