//! Prints the size of packs in bytes per operation, and the least of five encoding and decoding times
//! in nanoseconds per operation.

use std::hint::black_box;
use std::time::Instant;

use kumo_log::pack;
use kumo_microbench::{
    Pacing, Style, TRUCK_COUNT, apply_style, build_slices, create_workload, encode_operations,
    generate_backlog,
};

/// Pairs of entries and logs in a pack.
const PACK_SHAPES: [(usize, usize); 6] = [
    (8, 1),
    (32, 1),
    (1000, 1),
    (8000, 1),
    (8000, 30),
    (120_000, 30),
];

fn measure_nanoseconds<T>(entry_count: usize, run: impl Fn() -> T) -> u128 {
    let times = (0..5).map(|_| {
        let start = Instant::now();
        black_box(run());
        start.elapsed().as_nanos() / entry_count as u128
    });
    times.min().unwrap_or_default()
}

fn main() {
    let lines = generate_backlog(&create_workload(), TRUCK_COUNT - 1);
    let columns = PACK_SHAPES.map(|(entries, logs)| format!("{entries} in {logs}"));
    println!("| Style | Pacing | {} |", columns.join(" | "));
    println!("|{}", " --- |".repeat(2 + columns.len()));
    let bulk = [(Style::Standard, Pacing::Bulk)];
    for (style, pacing) in bulk
        .into_iter()
        .chain(Style::ALL.map(|style| (style, Pacing::Interactive)))
    {
        let operations = encode_operations(&apply_style(&lines, style));
        let cells = PACK_SHAPES.map(|(entry_count, log_count)| {
            let chunks = operations.chunks(entry_count).take(200);
            let inputs: Vec<_> = chunks
                .map(|chunk| build_slices(chunk, log_count, pacing))
                .collect();
            let packs: Vec<_> = inputs
                .iter()
                .map(|slices| pack::encode(slices).bytes)
                .collect();
            assert!(
                packs
                    .iter()
                    .zip(&inputs)
                    .all(|(bytes, slices)| pack::decode(bytes).as_ref() == Ok(slices))
            );
            let total_count = entry_count * inputs.len();
            let size =
                packs.iter().map(|bytes| bytes.len()).sum::<usize>() as f64 / total_count as f64;
            let encoding = measure_nanoseconds(total_count, || {
                inputs.iter().for_each(|slices| drop(pack::encode(slices)))
            });
            let decoding = measure_nanoseconds(total_count, || {
                packs.iter().for_each(|bytes| drop(pack::decode(bytes)))
            });
            format!("{size:.2} / {encoding} / {decoding}")
        });
        println!("| {style:?} | {pacing:?} | {} |", cells.join(" | "));
    }
}
