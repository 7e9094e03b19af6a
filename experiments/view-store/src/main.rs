//! Loads the standard view into each store, applies the keys of the 9.36 million operations that the
//! fleet writes, and then measures the truck merge. Times are CPU milliseconds.
//!
//! Run with `cargo run --release`.

#[allow(dead_code)]
mod custom;

use std::path::Path;
use std::sync::Arc;

use kumo_microbench::{
    TRUCK_COUNT, collect_keys, create_workload, encode_operations, generate_backlog,
    get_sample_value,
};
use kumo_store::view_store::{DiskViewStore, IngestionMode, ViewStore};
use lsm_tree::compaction::Leveled;
use lsm_tree::config::{CompressionPolicy, PinningPolicy};
use lsm_tree::{
    AbstractTree, AnyTree, Cache, CompressionType, Config, SeqNo, SequenceNumberCounter,
};
use rustix::time::{ClockId, clock_gettime};

type Keys = Vec<Vec<u8>>;

trait Store {
    /// Returns how many of `keys` exist.
    fn read_keys(&self, keys: &Keys) -> usize;
    fn write_keys(&mut self, keys: &Keys);
    /// Runs one step, and returns whether there was any to do.
    fn run_compaction(&mut self) -> bool;
}

fn list_rows(keys: &Keys) -> impl Iterator<Item = (&[u8], &[u8])> {
    keys.iter()
        .filter_map(|key| Some((&key[..], get_sample_value(key)?)))
}

struct View<S>(S);

impl<S: ViewStore> Store for View<S> {
    fn read_keys(&self, keys: &Keys) -> usize {
        let (keys, mut count) = (keys.iter().map(Vec::as_slice).collect::<Vec<_>>(), 0);
        self.0
            .snapshot()
            .get_sorted(&keys, &mut |_, _| count += 1)
            .unwrap();
        count
    }

    fn write_keys(&mut self, keys: &Keys) {
        let mut ingestion = self.0.begin_ingestion(IngestionMode::Update).unwrap();
        list_rows(keys).for_each(|(key, value)| ingestion.write(key, Some(value)).unwrap());
        ingestion.commit().unwrap();
    }

    fn run_compaction(&mut self) -> bool {
        self.0.compact().unwrap()
    }
}

impl Store for AnyTree {
    fn read_keys(&self, keys: &Keys) -> usize {
        keys.iter()
            .filter_map(|key| self.get(key, SeqNo::MAX).unwrap())
            .count()
    }

    fn write_keys(&mut self, keys: &Keys) {
        let mut ingestion = self.ingestion().unwrap();
        list_rows(keys).for_each(|(key, value)| ingestion.write(key, value).unwrap());
        ingestion.finish().unwrap();
    }

    fn run_compaction(&mut self) -> bool {
        let version = self.current_version().id();
        let strategy = Leveled::default().with_table_target_size(2 << 20);
        self.compact(Arc::new(strategy), SeqNo::MAX).unwrap();
        self.current_version().id() != version
    }
}

fn open_tree(directory: &Path, compression: CompressionType) -> Box<dyn Store> {
    let config = Config::new(
        directory,
        SequenceNumberCounter::default(),
        SequenceNumberCounter::default(),
    )
    .use_cache(Arc::new(Cache::with_capacity_bytes(4 << 20)))
    .data_block_compression_policy(CompressionPolicy::all(compression))
    .filter_block_pinning_policy(PinningPolicy::all(true))
    .index_block_pinning_policy(PinningPolicy::all(true))
    .filter_block_partitioning_policy(PinningPolicy::all(false))
    .index_block_partitioning_policy(PinningPolicy::all(false));
    Box::new(config.open().unwrap())
}

fn measure_cpu<T>(run: impl FnOnce() -> T) -> (f64, T) {
    let read_clock = || {
        let time = clock_gettime(ClockId::ProcessCPUTime);
        time.tv_sec as f64 * 1e3 + time.tv_nsec as f64 / 1e6
    };
    let (start, result) = (read_clock(), run());
    (read_clock() - start, result)
}

fn measure_directory(path: &Path) -> u64 {
    match std::fs::read_dir(path) {
        Ok(entries) => entries
            .map(|entry| measure_directory(&entry.unwrap().path()))
            .sum(),
        Err(_) => path.metadata().unwrap().len(),
    }
}

/// `merge_steps` has the keys of the merge as 30 sorted lists, each key in its first step only.
fn run_scenario(
    name: &str,
    open: fn(&Path) -> Box<dyn Store>,
    setup: &Keys,
    backlogs: &[Keys],
    merge_steps: &[Keys],
) {
    let directory = tempfile::tempdir().unwrap();
    let mut store = open(directory.path());
    let (merge, fleet) = backlogs.split_last().unwrap();
    let (load_ms, ()) = measure_cpu(|| store.write_keys(setup));
    let (mut peak_bytes, mut compaction_ms) = (0, 0.0);
    for keys in fleet {
        store.write_keys(keys);
        while let (step_ms, true) = measure_cpu(|| store.run_compaction()) {
            compaction_ms += step_ms;
            peak_bytes = measure_directory(directory.path()).max(peak_bytes);
        }
    }
    let (read_ms, found_count) = measure_cpu(|| store.read_keys(merge));
    let (stepwise_ms, stepwise_count) = measure_cpu(|| {
        merge_steps
            .iter()
            .map(|keys| store.read_keys(keys))
            .sum::<usize>()
    });
    assert_eq!(found_count, stepwise_count);
    let (write_ms, ()) = measure_cpu(|| store.write_keys(merge));
    println!(
        "| {name} | {load_ms:.0} | {read_ms:.0} | {stepwise_ms:.0} | {write_ms:.0} | {:.0} | {:.1} | {found_count} |",
        compaction_ms / fleet.len() as f64,
        peak_bytes as f64 / 1e6,
    );
}

fn main() {
    let workload = create_workload();
    let setup = collect_keys(&encode_operations(
        &workload.generate_setup().collect::<Vec<_>>(),
    ));
    let encode_backlog = |index| encode_operations(&generate_backlog(&workload, index));
    let backlogs: Vec<Keys> = (0..TRUCK_COUNT)
        .map(|index| collect_keys(&encode_backlog(index)))
        .collect();
    let mut seen = std::collections::HashSet::new();
    let mut merge_steps: Vec<Keys> = encode_backlog(TRUCK_COUNT - 1)
        .chunks(8000)
        .map(collect_keys)
        .collect();
    merge_steps
        .iter_mut()
        .for_each(|keys| keys.retain(|key| seen.insert(key.clone())));

    println!("The merge reads {} keys.", seen.len());
    println!(
        "| Store | Load | Read at once | Read in 30 steps | Write | Compaction per merge | Peak MB | Found |"
    );
    for _ in 0..3 {
        let run = |name, open| run_scenario(name, open, &setup, &backlogs, &merge_steps);
        run("custom", |path| {
            Box::new(View(custom::CustomViewStore::open(path).unwrap()))
        });
        run("1 KiB pages", |path| {
            Box::new(View(
                DiskViewStore::open_with_page_size(path, 1024).unwrap(),
            ))
        });
        run("2 KiB pages", |path| {
            Box::new(View(
                DiskViewStore::open_with_page_size(path, 2048).unwrap(),
            ))
        });
        run("4 KiB pages", |path| {
            Box::new(View(
                DiskViewStore::open_with_page_size(path, 4096).unwrap(),
            ))
        });
        run("lsm-tree", |path| open_tree(path, CompressionType::None));
    }
}
