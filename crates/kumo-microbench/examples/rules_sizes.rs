//! Prints what a version of the ledger's rules adds to the truck's upload and to the snapshot.
//!
//! `cargo run --release -p kumo-microbench --example rules_sizes -- --data rich`

use std::collections::BTreeMap;

use clap::Parser;
use kumo_cluster::workload::{OperationLines, StandardWorkload, Workload, WorkloadArgs};
use kumo_ledger::{Ledger, parse_operation};
use kumo_log::{EntryId, LogId, PublicKey, pack};
use kumo_microbench::{Pacing, build_slices};
use kumo_store::snapshot::RowChunker;
use kumo_view::reference::Replay;
use kumo_view::{Context, Writer};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// About the number of entries in one uploaded batch.
const PACK_ENTRY_COUNT: usize = 6000;

#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    workload: WorkloadArgs,
    /// Enters the opening stock by counts, so that every row has been counted.
    #[arg(long)]
    counted: bool,
    /// The version that is compared with the one before it.
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u32).range(2..))]
    rules_version: u32,
}

/// Writes `lines` in a new log, and returns the operations as they are signed.
fn write_log(
    replay: &mut Replay<'_>,
    writer: &Writer,
    log: LogId,
    lines: OperationLines,
) -> anyhow::Result<Vec<Vec<u8>>> {
    let mut operations = Vec::new();
    for (index, line) in (0..).zip(lines) {
        let context = Context::new(EntryId { log, index }, writer);
        let bytes = replay.prepare_operation(&context, &parse_operation(line?.as_bytes())?);
        replay.apply_operation(&context, &bytes, false);
        operations.push(bytes);
    }
    Ok(operations)
}

/// Returns the compressed size of each table.
fn measure_snapshot(replay: &Replay<'_>) -> BTreeMap<char, usize> {
    let (mut sizes, mut rows) = (BTreeMap::new(), replay.rows().iter().peekable());
    while let Some(&(first_key, _)) = rows.peek() {
        let mut chunker = RowChunker::default();
        while rows
            .next_if(|(key, value)| chunker.push_row(key, value))
            .is_some()
        {}
        let content = chunker.finish_chunk().expect("the chunk has a row");
        *sizes.entry(first_key[0] as char).or_default() += content.compress().len();
    }
    sizes
}

/// Returns the sizes of the upload and of the snapshot.
fn measure_version(arguments: &Arguments, rules_version: u32) -> anyhow::Result<[usize; 2]> {
    let workload = StandardWorkload::new(&arguments.workload)?;
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let mut write = |replay: &mut Replay<'_>, name: &str, lines| {
        let writer = Writer::new(PublicKey::default(), name, rules_version);
        write_log(replay, &writer, LogId(random.random()), lines)
    };
    let mut setup = workload.open_setup()?;
    if arguments.counted {
        let convert_to_count = |line: String| match line.contains("stock.receive") {
            true => (line.replace("stock.receive", "stock.count"))
                .replace("\"quantity\"", "\"counted\""),
            false => line,
        };
        setup = Box::new(setup.map(move |line| line.map(convert_to_count)));
    }
    let mut fleet = Replay::new(&Ledger);
    write(&mut fleet, "hub-00", setup)?;
    let (mut truck, mut backlog) = (fleet.clone(), Vec::new());
    let offline_devices = workload.get_scenario().offline_devices;
    for name in workload.list_writers() {
        let lines = workload.open_device(&name)?;
        if offline_devices.contains(&name) {
            backlog.extend(write(&mut truck, &name, lines)?);
        } else {
            write(&mut fleet, &name, lines)?;
        }
    }
    let measure_pack = |operations| {
        pack::encode(&build_slices(operations, 1, Pacing::Interactive))
            .bytes
            .len()
    };
    let upload_bytes = backlog.chunks(PACK_ENTRY_COUNT).map(measure_pack).sum();
    let table_bytes = measure_snapshot(&fleet);
    let snapshot_bytes = table_bytes.values().sum();
    println!(
        "version {rules_version}: upload {:.3} bytes per operation, snapshot {snapshot_bytes} bytes {table_bytes:?}",
        upload_bytes as f64 / backlog.len() as f64
    );
    Ok([upload_bytes, snapshot_bytes])
}

fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    let (before, after) = (
        measure_version(&arguments, arguments.rules_version - 1)?,
        measure_version(&arguments, arguments.rules_version)?,
    );
    let [upload, snapshot] =
        [0, 1].map(|index| 100.0 * (after[index] as f64 / before[index] as f64 - 1.0));
    println!("upload {upload:+.2}%, snapshot {snapshot:+.2}%");
    Ok(())
}
