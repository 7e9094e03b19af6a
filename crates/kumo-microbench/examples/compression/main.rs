//! Prints the bytes, CPU time and memory of the adaptive codecs, beside the bytes of batches and snapshot chunks.

mod entries;
mod rows;

use std::path::PathBuf;
use std::time::Duration;

use clap::Parser;
use kumo_compress::{Costs, Part};
use kumo_log::codec::{encode, read_bytes, read_varint};
use kumo_microbench::merge::{BacklogArgs, Fleet, FleetArgs, generate_batches};
use rustix::time::{ClockId, clock_gettime};

#[derive(Parser)]
struct Args {
    #[command(flatten)]
    fleet: FleetArgs,
    /// A file that keeps the generated input. If it exists, it is used instead of the options that describe the input.
    #[arg(long)]
    cache: Option<PathBuf>,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// The truck's upload.
    Entries(BacklogArgs),
    /// The truck's download.
    Rows(rows::RowArgs),
}

fn load_or_generate(
    cache: Option<PathBuf>,
    generate: impl FnOnce() -> anyhow::Result<Vec<Vec<u8>>>,
) -> anyhow::Result<Vec<Vec<u8>>> {
    let Some(path) = cache else { return generate() };
    if !path.exists() {
        std::fs::write(&path, encode(&generate()?))?;
    }
    Ok(parse_list(&std::fs::read(path)?)?
        .into_iter()
        .map(Vec::from)
        .collect())
}

/// Prints each part that is at least 0.1% of the total, divided by `divisor`.
fn print_costs(costs: Costs, divisor: f64, unit: &str) {
    let total: usize = costs.values().sum();
    for (part, byte_count) in costs.into_iter().filter(|(_, count)| count * 1000 >= total) {
        let label = match part {
            Part::Field {
                tag,
                operation_type,
            } => format!("field {tag:02x} of type {operation_type:02x}"),
            Part::Keys { table } => format!("keys of {}", table.escape_ascii()),
            Part::Actions { table } => format!("actions of {}", table.escape_ascii()),
            Part::Layouts { table } => format!("layouts of {}", table.escape_ascii()),
            Part::Segment { table, index } => {
                format!("segment {index} of {}", table.escape_ascii())
            }
            _ => format!("{part:?}").to_lowercase(),
        };
        println!("{:8.3} {unit}  {label}", byte_count as f64 / divisor);
    }
}

/// Parses a serialized list of byte strings.
fn parse_list(mut bytes: &[u8]) -> anyhow::Result<Vec<&[u8]>> {
    let input = &mut bytes;
    let count = read_varint(input)?;
    (0..count)
        .map(|_| Ok(read_varint(input).and_then(|length| read_bytes(input, length))?))
        .collect()
}

/// Adds the thread's CPU time for `run` to `total`.
fn measure_cpu_time<T>(total: &mut Duration, run: impl FnOnce() -> T) -> T {
    let start = clock_gettime(ClockId::ThreadCPUTime);
    let result = run();
    *total += Duration::try_from(clock_gettime(ClockId::ThreadCPUTime) - start).unwrap_or_default();
    result
}

/// Returns the heap memory that dropping `value` frees, in MiB.
fn measure_memory<T>(value: T) -> f64 {
    -allocation_counter::measure(|| drop(value)).bytes_current as f64 / f64::from(1 << 20)
}

fn main() -> anyhow::Result<()> {
    let Args {
        fleet,
        cache,
        command,
    } = Args::parse();
    let input = load_or_generate(cache, || match &command {
        Command::Entries(args) => generate_batches(&mut Fleet::new(fleet)?, args),
        Command::Rows(_) => rows::generate_views(&mut Fleet::new(fleet)?),
    })?;
    match command {
        Command::Entries(_) => entries::measure_entries(input),
        Command::Rows(args) => rows::measure_rows(input, &args),
    }
}
