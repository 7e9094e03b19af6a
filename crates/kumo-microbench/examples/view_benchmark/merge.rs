//! A device that stayed: it applies the truck's confirmed operations to the view of the setup.

use std::{fs, path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use kumo_chain::{ChainState, Checkpoint};
use kumo_log::codec;
use kumo_order::{Graph, TailSnapshot};
use kumo_store::{DiskFileSystem, Storage, StorageConfig};
use kumo_view::{Digest, ViewConfig, ViewKind};
use serde::{Deserialize, Serialize};

use crate::{
    fixture::{History, read_cpu_ms, read_memory_mib, read_process_counter, verify_history},
    open_disk_view, run_until_idle,
};

const SCENARIO_FILE: &str = "scenario";
/// Longer than every timer of the view.
const IDLE_DURATION: Duration = Duration::from_secs(1000);

/// Writes the last checkpoints of a hub, and the flushed view before them.
#[derive(clap::Args)]
pub struct PrepareArguments {
    /// The directory of a stopped hub, as `kumo bench merge --directory` leaves it.
    hub_directory: PathBuf,
    output_directory: PathBuf,
    /// The least number of entries in those checkpoints.
    #[arg(long, default_value_t = 240_000)]
    entries: u64,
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

pub fn prepare_merge(arguments: &PrepareArguments) -> Result<()> {
    let file_system = DiskFileSystem::open(arguments.hub_directory.join("data"))?;
    let storage = Storage::open(Arc::new(file_system), StorageConfig::default())?;
    let (reader, history) = (storage.history(), History::default());
    for index in 0..reader.checkpoint_count() {
        let record = reader.read_record(index)?;
        (history.0.write().unwrap()).push((record.checkpoint, record.pack.to_vec()));
    }
    let last_chain = storage.chain().context("hub_directory has no database")?;
    let position = (last_chain.confirmed_length()).saturating_sub(arguments.entries);
    let first_index = reader.find_checkpoint_index(position)?;
    let first_index = first_index.context("--entries selects no checkpoint")?;
    let chain = reader.read_chain_state(first_index)?;

    let directory = tempfile::tempdir()?;
    let (handle, mut worker) = open_disk_view(directory.path(), ViewConfig::default(), &history)?;
    handle.set_target(TailSnapshot::empty(&chain));
    run_until_idle(&mut worker, Duration::ZERO);
    worker.flush()?;
    run_until_idle(&mut worker, IDLE_DURATION);
    kumo_platform::copy_path(directory.path(), &arguments.output_directory)?;

    handle.set_target(TailSnapshot::empty(last_chain));
    run_until_idle(&mut worker, IDLE_DURATION);
    let view = handle.read(ViewKind::Latest).expect("the worker is idle");
    println!(
        "verified; {} operations are rejected",
        verify_history(&view, &history)?
    );
    let scenario = Scenario {
        chain,
        checkpoints: history.0.read().unwrap()[first_index as usize..].to_vec(),
        expected: view.digest(),
    };
    let path = arguments.output_directory.join(SCENARIO_FILE);
    Ok(fs::write(path, codec::encode(&scenario))?)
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
    kumo_platform::copy_path(&arguments.input_directory, directory.path())?;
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
    let read_io_bytes = || ["rchar", "wchar"].map(|field| read_process_counter("io", field));
    let [initial_read_bytes, initial_written_bytes] = read_io_bytes();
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
    let flush_ms = apply_target(graph.snapshot(), end + IDLE_DURATION);
    let reader = handle.read(ViewKind::Latest).expect("the worker is idle");
    ensure!(
        reader.digest() == expected,
        "the digest is not that of the plain replay"
    );
    let [read_bytes, written_bytes] = read_io_bytes();
    println!(
        "apply {apply_ms:.1} ms in {target_count} targets, flush {flush_ms:.1} ms; RSS {initial_mib:.1} MiB before, \
         {:.1} peak, {:.1} after; read {:.1} MB, wrote {:.1} MB",
        read_memory_mib("VmHWM")?,
        read_memory_mib("VmRSS")?,
        (read_bytes? - initial_read_bytes?) / 1e6,
        (written_bytes? - initial_written_bytes?) / 1e6,
    );
    Ok(())
}
