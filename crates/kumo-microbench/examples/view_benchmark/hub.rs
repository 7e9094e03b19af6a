//! Times a hub's view and its posting index on the history of a stopped hub.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::path::PathBuf;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use kumo_ledger::postings::{IndexRequest, RunLengths, encode_key_range, extend_index};
use kumo_order::TailSnapshot;
use kumo_store::{DiskFileSystem, Storage, StorageConfig};
use kumo_view::{LoadJob, StoreJob, ViewConfig, ViewKind};
use rustix::time::{ClockId, clock_gettime};

use crate::fixture::{History, read_cpu_ms, read_memory_mib, read_process_counter};
use crate::{open_disk_view, run_until_idle};

/// Applies all of a hub's history to a new view, and then indexes it.
#[derive(clap::Args)]
pub struct HubArguments {
    /// The directory of a stopped hub, as `kumo bench return --directory` leaves it.
    hub_directory: PathBuf,
    /// Receives the view and the index.
    output_directory: PathBuf,
    /// The entries before this position, such as the initial stock, are not timed.
    #[arg(long, default_value_t = 0)]
    start: u64,
    /// Prints a hash of all postings.
    #[arg(long)]
    hash_postings: bool,
    /// Loads each checkpoint on the thread of the view.
    #[arg(long)]
    no_read_ahead: bool,
    /// Omits the index.
    #[arg(long)]
    view_only: bool,
    /// Indexes by a replay, without the view's execution traces.
    #[arg(long)]
    no_traces: bool,
    /// The budget of the cache of resolved rows, in MiB.
    #[arg(long, default_value_t = ViewConfig::default().cache_bytes >> 20)]
    cache_mib: usize,
    /// The budget of the changes that the store lacks, in MiB.
    #[arg(long, default_value_t = ViewConfig::default().unflushed_bytes >> 20)]
    unflushed_mib: usize,
    /// The entries of one step of the view.
    #[arg(long, default_value_t = ViewConfig::default().step_entry_count)]
    step_entries: usize,
}

pub fn run_hub(arguments: &HubArguments) -> Result<()> {
    let file_system = DiskFileSystem::open(arguments.hub_directory.join("data"))?;
    let storage = Storage::open(Arc::new(file_system), StorageConfig::default())?;
    let (reader, history) = (storage.history(), History::default());
    for index in 0..reader.checkpoint_count() {
        let record = reader.read_record(index)?;
        (history.0.write().unwrap()).push((record.checkpoint, record.pack.to_vec()));
    }
    let chain = storage.chain().context("hub_directory has no database")?;
    let directory = &arguments.output_directory;
    std::fs::create_dir(directory)?;
    let config = ViewConfig {
        cache_bytes: arguments.cache_mib << 20,
        unflushed_bytes: arguments.unflushed_mib << 20,
        step_entry_count: arguments.step_entries,
        ..ViewConfig::default()
    };
    let (handle, mut worker) = open_disk_view(directory, config, &history)?;
    let (load_sender, load_jobs) = mpsc::channel();
    std::thread::spawn(move || load_jobs.iter().for_each(LoadJob::run));
    if !arguments.no_read_ahead {
        worker.set_load_runner(move |job| drop(load_sender.send(job)));
    }
    let (store_sender, store_jobs) = mpsc::channel();
    std::thread::spawn(move || store_jobs.iter().for_each(|job: StoreJob| job.run()));
    worker.set_job_runner(move |job| drop(store_sender.send(job)));
    handle.set_trace_start((!arguments.no_traces).then_some(0));
    let first_index = reader.find_checkpoint_index(arguments.start)?;
    let first_chain = reader.read_chain_state(first_index.context("--start is too large")?)?;
    let mut apply_chain = |chain| {
        handle.set_target(TailSnapshot::empty(chain));
        run_until_idle(&mut worker, Duration::ZERO);
        worker.flush()?;
        run_until_idle(&mut worker, Duration::ZERO);
        Ok(())
    };
    let read_view = || (handle.read(ViewKind::Confirmed)).expect("the worker is idle");
    let index_view = || {
        let view = read_view();
        while !arguments.view_only
            && extend_index(&view, directory, RunLengths::default(), &|| false)?
        {
            let service = view.application().get_history_service();
            let length = service.and_then(|service| service.read_indexed_length(directory));
            handle.set_trace_start(length.filter(|_| !arguments.no_traces));
        }
        Ok(())
    };
    apply_chain(&first_chain)?;
    index_view()?;
    let entry_count = chain.confirmed_length() - first_chain.confirmed_length();
    measure_stage("view", entry_count, || apply_chain(chain))?;
    measure_stage("index", entry_count, index_view)?;
    let view = read_view();
    println!("{:?}", view.digest());
    if arguments.hash_postings {
        let request = IndexRequest {
            history: &view,
            data_directory: directory,
            lengths: RunLengths::default(),
            keys: encode_key_range(&[]),
            end: view.length(),
            cancellation: &false.into(),
        };
        let mut hasher = DefaultHasher::new();
        request.read_index(|index| index.describe_postings(|text| text.hash(&mut hasher)))?;
        println!("postings: {:x}", hasher.finish());
    }
    Ok(())
}

#[inline(never)]
fn measure_stage(
    name: &str,
    entry_count: u64,
    run_stage: impl FnOnce() -> Result<()>,
) -> Result<()> {
    let (start_ms, start_bytes) = (read_cpu_ms(), read_process_counter("io", "wchar")?);
    let (start, process_start) = (Instant::now(), clock_gettime(ClockId::ProcessCPUTime));
    run_stage()?;
    let process_time = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime) - process_start)?;
    let per_entry = |seconds: f64| seconds * 1e6 / entry_count as f64;
    println!(
        "{name}, µs per entry: {:.2} on its thread, {:.2} on all, {:.2} elapsed; wrote {:.0} MB; peak RSS {:.0} MiB",
        per_entry((read_cpu_ms() - start_ms) / 1e3),
        per_entry(process_time.as_secs_f64()),
        per_entry(start.elapsed().as_secs_f64()),
        (read_process_counter("io", "wchar")? - start_bytes) / 1e6,
        read_memory_mib("VmHWM")?,
    );
    Ok(())
}
