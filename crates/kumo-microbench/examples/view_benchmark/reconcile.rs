//! Times the posting index and the reconciler's plan on the history of a stopped hub.

use std::path::{Path, PathBuf};
use std::{fs, sync::Arc, time::Duration, time::Instant};

use anyhow::{Context, Result};
use kumo_clock::{ClockId, Timestamp, WriterClock};
use kumo_ledger::postings::{RunLengths, extend_index};
use kumo_log::{Payload, PublicKey, pack};
use kumo_order::TailSnapshot;
use kumo_store::{DiskFileSystem, Storage, StorageConfig};
use kumo_view::{
    ConfirmedHistory, HistoryThreads, HubClocks, ViewConfig, ViewKind, ViewReader, Writer,
};
use rustix::time::{ClockId as SystemClock, clock_gettime};

use crate::{fixture::History, open_disk_view, run_until_idle};

/// A shorter reconcile is not that of a merge.
const MIN_RECONCILE_BYTES: usize = 10_000;

/// Indexes a hub's history up to the first large reconcile, and plans that reconciliation.
#[derive(clap::Args)]
pub struct ReconcileArguments {
    hub_directory: PathBuf,
    /// Keeps the view and the index for later runs, and receives the operations as `operations.jsonl`.
    output_directory: PathBuf,
    /// The threads of the plan.
    #[arg(long, default_value_t = 4)]
    threads: usize,
    /// Reads all history. After a run without this, that times the indexing of the reconciles.
    #[arg(long)]
    whole: bool,
}

struct Hub<'a> {
    view: &'a ViewReader,
    writer: Writer,
    directory: &'a Path,
    thread_count: usize,
}

impl Hub<'_> {
    fn borrow_history(&self) -> ConfirmedHistory<'_> {
        ConfirmedHistory {
            rows: self.view,
            order: self.view,
            writer: &self.writer,
            data_directory: self.directory,
            pending_entry_count: 0,
            threads: Some(self),
        }
    }
}

impl HistoryThreads for Hub<'_> {
    fn run_on_each(&self, job: &(dyn Fn(&ConfirmedHistory<'_>) + Sync)) {
        std::thread::scope(|scope| {
            for _ in 0..self.thread_count {
                scope.spawn(|| job(&self.borrow_history()));
            }
        });
    }
}

pub fn run_reconcile(arguments: &ReconcileArguments) -> Result<()> {
    let (hub_data_directory, directory) = (
        arguments.hub_directory.join("data"),
        &arguments.output_directory,
    );
    let storage = Storage::open(
        Arc::new(DiskFileSystem::open(&hub_data_directory)?),
        StorageConfig::default(),
    )?;
    let (reader, history) = (storage.history(), History::default());
    for index in 0..reader.checkpoint_count() {
        let record = reader.read_record(index)?;
        if !arguments.whole && has_large_reconcile(&record.pack)? {
            break;
        }
        (history.0.write().unwrap()).push((record.checkpoint, record.pack.to_vec()));
    }
    fs::create_dir_all(directory)?;
    let chain = reader.read_chain_state(history.0.read().unwrap().len() as u64)?;
    let (handle, mut worker) = open_disk_view(directory, ViewConfig::default(), &history)?;
    handle.set_target(TailSnapshot::empty(&chain));
    run_until_idle(&mut worker, Duration::ZERO);
    worker.flush()?;
    run_until_idle(&mut worker, Duration::from_secs(1000));
    let view = (handle.read(ViewKind::Confirmed)).expect("the worker is idle");
    measure_step(&format!("index of {} entries", view.length()), || {
        while extend_index(&view, directory, RunLengths::default(), &|| false)? {}
        Ok(())
    })?;

    let key = chain.confirmers().keys[0];
    let clocks = read_hub_clocks(&hub_data_directory, key)?;
    let writer = Writer::from_chain(&chain, key, chain.checkpoint_count());
    let hub = Hub {
        view: &view,
        writer,
        directory,
        thread_count: arguments.threads,
    };
    let history = hub.borrow_history();
    let mut reconciler = (view
        .application()
        .create_reconciler(hub.writer.rules_version))
    .context("the rules have no reconciler")?;
    measure_step("scan of the stock table", || {
        Ok(reconciler.observe_history(&history, Duration::ZERO)?)
    })?;
    let operations = measure_step("plan", || {
        Ok(reconciler.plan_operations(&history, &clocks, Duration::from_secs(200))?)
    })?;
    let byte_count: usize = operations.iter().map(Vec::len).sum();
    println!("{} operations, {byte_count} bytes", operations.len());
    let lines =
        (operations.iter()).map(|bytes| format!("{}\n", kumo_ledger::format_operation(bytes)));
    Ok(fs::write(
        directory.join("operations.jsonl"),
        String::from_iter(lines),
    )?)
}

fn has_large_reconcile(pack_bytes: &[u8]) -> Result<bool> {
    let is_large_reconcile = |payload| {
        matches!(payload, Payload::Operation { bytes, .. }
            if bytes.len() >= MIN_RECONCILE_BYTES && kumo_ledger::format_operation(bytes).get().contains("stock.reconcile"))
    };
    Ok(pack::decode(pack_bytes)?.iter().any(|slice| {
        (0..slice.entries.len())
            .any(|offset| is_large_reconcile(slice.entries.get_content(offset).payload))
    }))
}

/// Returns the clock samples that the hub has stored, and the time of the last one.
fn read_hub_clocks(data_directory: &Path, writer: PublicKey) -> Result<HubClocks> {
    let state: serde_json::Value =
        serde_json::from_slice(&fs::read(data_directory.join("clock.json"))?)?;
    let tracker = &state["version_1"]["tracker"];
    let clock: ClockId = serde_json::from_value(tracker["current"]["id"].clone())?;
    let timestamp_ms = (tracker["hub_samples"]["samples"].as_array())
        .and_then(|samples| samples.last()?[1]["local_ms"].as_i64())
        .context("clock.json has no sample")?;
    Ok(HubClocks {
        samples: serde_json::from_value(tracker["hub_samples"].clone())?,
        now: Timestamp {
            clock: WriterClock { writer, clock },
            timestamp_ms,
        },
    })
}

fn measure_step<T>(name: &str, run_step: impl FnOnce() -> Result<T>) -> Result<T> {
    let (start, start_cpu) = (Instant::now(), clock_gettime(SystemClock::ProcessCPUTime));
    let result = run_step()?;
    let cpu_time = Duration::try_from(clock_gettime(SystemClock::ProcessCPUTime) - start_cpu)?;
    println!("{name}: {:.2?}, CPU {cpu_time:.2?}", start.elapsed());
    Ok(result)
}
