//! The components on the path of the truck merge, each on one thread.
#![allow(missing_docs)]

use std::hint::black_box;

use criterion::{Criterion, Throughput, criterion_group, criterion_main};
use kumo_ledger::{Ledger, parse_operation_into, write_operation_json};
use kumo_log::batch::Batch;
use kumo_log::{DatabaseId, EntryId, Keypair, LogId, LogWriter, PublicKey, pack};
use kumo_microbench::{
    BACKLOG_LENGTH, DEVICE_COUNT, Pacing, TRUCK_COUNT, build_slices, collect_keys, create_workload,
    encode_operations, generate_backlog, get_sample_value,
};
use kumo_store::view_store::{DiskViewStore, IngestionMode, ViewStore};
use kumo_view::{Application, Context, KeyList, Slot, Transaction, Writer};

fn generate_lines() -> Vec<String> {
    generate_backlog(&create_workload(), TRUCK_COUNT - 1)
}

fn benchmark_packs(criterion: &mut Criterion) {
    let operations = encode_operations(&generate_lines()[..4 * BACKLOG_LENGTH]);
    let mut group = criterion.benchmark_group("pack");
    group.throughput(Throughput::Elements(operations.len() as u64));
    for pacing in [Pacing::Bulk, Pacing::Interactive] {
        let slices = build_slices(&operations, DEVICE_COUNT, pacing);
        let bytes = pack::encode(&slices).bytes;
        group.bench_function(format!("encode/{pacing:?}"), |bencher| {
            bencher.iter(|| pack::encode(&slices))
        });
        group.bench_function(format!("decode/{pacing:?}"), |bencher| {
            bencher.iter(|| pack::decode(&bytes))
        });
        group.bench_function(format!("hash/{pacing:?}"), |bencher| {
            bencher.iter(|| pack::compute_hash(&bytes))
        });
    }
    group.finish();

    let mut writer = LogWriter::new(Keypair::from_seed([1; 32]), DatabaseId::default(), [0; 16]);
    let runs = writer.append(&build_slices(&operations[..1], 1, Pacing::Bulk)[0].entries);
    let bytes = Batch::encode(runs.clone()).bytes().clone();
    criterion.bench_function("batch/encode_one_entry", |bencher| {
        bencher.iter(|| Batch::encode(runs.clone()))
    });
    criterion.bench_function("batch/decode_one_entry", |bencher| {
        bencher.iter(|| Batch::decode(bytes.clone()))
    });
}

/// Returns one valid row for every slot and discards writes, so that only the ledger's time counts.
struct ConstantRows(&'static [u8]);

impl Transaction for ConstantRows {
    fn resolve_key(&mut self, _: &[u8]) -> Slot {
        Slot::declared(0)
    }

    fn get(&mut self, _: Slot) -> Option<&[u8]> {
        Some(self.0)
    }

    fn put(&mut self, _: Slot, value: &[u8]) {
        black_box(value);
    }

    fn delete(&mut self, _: Slot) {}

    fn mark_escrowed(&mut self) {}
}

fn benchmark_ledger(criterion: &mut Criterion) {
    let lines = &generate_lines()[..4 * BACKLOG_LENGTH];
    let operations = encode_operations(lines);
    let mut group = criterion.benchmark_group("ledger");
    group.throughput(Throughput::Elements(lines.len() as u64));
    let (mut output, mut keys) = (Vec::new(), KeyList::default());
    group.bench_function("parse_json", |bencher| {
        bencher.iter(|| {
            output.clear();
            lines
                .iter()
                .try_for_each(|line| parse_operation_into(line.as_bytes(), &mut output))
        });
    });
    group.bench_function("write_json", |bencher| {
        bencher.iter(|| {
            output.clear();
            operations
                .iter()
                .for_each(|bytes| write_operation_json(bytes, &mut output));
        });
    });
    group.bench_function("declare_keys", |bencher| {
        bencher.iter(|| {
            keys.clear();
            operations
                .iter()
                .for_each(|bytes| Ledger.declare_keys(bytes, &mut keys));
        });
    });
    let writer = &Writer {
        is_admin: true,
        ..Writer::new(PublicKey::default(), "admin", Ledger.rules_version())
    };
    let context = Context::new(
        EntryId {
            log: LogId::default(),
            index: 0,
        },
        writer,
    );
    let rows = &mut ConstantRows(&[0x99, 0x03, 0, 0, 0]);
    group.bench_function("apply", |bencher| {
        bencher.iter(|| {
            operations
                .iter()
                .filter(|bytes| Ledger.apply(bytes, &context, rows).is_applied())
                .count()
        });
    });
}

fn ingest_keys(store: &mut dyn ViewStore, keys: &[Vec<u8>], should_commit: bool) {
    let mut ingestion = store.begin_ingestion(IngestionMode::Update).unwrap();
    for key in keys {
        if let Some(value) = get_sample_value(key) {
            ingestion.write(key, Some(value)).unwrap();
        }
    }
    if should_commit {
        ingestion.commit().unwrap();
    }
}

fn benchmark_view_store(criterion: &mut Criterion) {
    let directory = tempfile::tempdir().unwrap();
    let mut store = DiskViewStore::open(directory.path()).unwrap();
    let setup: Vec<_> = create_workload().generate_setup().collect();
    ingest_keys(&mut store, &collect_keys(&encode_operations(&setup)), true);
    let owned_keys = collect_keys(&encode_operations(&generate_lines()));
    let keys: Vec<&[u8]> = owned_keys.iter().map(Vec::as_slice).collect();
    let snapshot = store.snapshot();

    let mut group = criterion.benchmark_group("view_store");
    group
        .throughput(Throughput::Elements(keys.len() as u64))
        .sample_size(10);
    group.bench_function("get_sorted", |bencher| {
        bencher.iter(|| {
            snapshot
                .get_sorted(&keys, &mut |_, value| _ = black_box(value))
                .unwrap()
        });
    });
    group.bench_function("get", |bencher| {
        bencher.iter(|| {
            keys.iter()
                .filter_map(|key| snapshot.get(key).unwrap())
                .count()
        });
    });
    group.bench_function("write", |bencher| {
        bencher.iter(|| ingest_keys(&mut store, &owned_keys, false))
    });
}

criterion_group!(
    benches,
    benchmark_packs,
    benchmark_ledger,
    benchmark_view_store
);
criterion_main!(benches);
