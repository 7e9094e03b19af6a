//! Prints the bytes and the CPU time of the steps that a hub's stored differences give, and which tables take them.

use std::{path::PathBuf, sync::Arc, time::Instant};

use anyhow::Context;
use clap::Parser;
use kumo_compress::{ChangeEncoder, Costs, Part};
use kumo_store::{DiskFileSystem, FileSystem};
use kumo_sync::steps::{ChangeList, DifferenceIndex, StepMerger};

#[derive(Parser)]
struct Args {
    /// The directory that has `differences`, of a hub that is not running.
    directory: PathBuf,
    /// The number of differences in each step.
    #[arg(long, default_value_t = usize::MAX)]
    length: usize,
    /// Keep one model for all steps.
    #[arg(long)]
    keep_model: bool,
}

fn main() -> anyhow::Result<()> {
    let args = Args::parse();
    let file_system: Arc<dyn FileSystem> = Arc::new(DiskFileSystem::open(&args.directory)?);
    let index = DifferenceIndex::open(&*file_system)?;
    let start_count = index.get_start_count().context("no difference is stored")?;
    let plan = index
        .plan_step([start_count; 2], u64::MAX, 0)
        .context("no step is possible")?;
    let differences = index
        .find_differences(plan.id)
        .context("the plan has no differences")?;
    let (mut costs, mut row_counts, mut encoder) =
        (Costs::new(), [[0_u64; 3]; 256], ChangeEncoder::default());
    let (mut changes, mut seconds) = (ChangeList::default(), [0.0; 2]);
    for infos in differences.chunks(args.length) {
        if !args.keep_model {
            encoder = ChangeEncoder::default();
        }
        encoder.take_costs();
        let (mut merger, _) = StepMerger::open(&file_system, infos, infos[0].start_count)?;
        loop {
            let started_at = Instant::now();
            merger.merge_piece(&mut changes)?;
            seconds[0] += started_at.elapsed().as_secs_f64();
            if changes.is_empty() {
                break;
            }
            for change in changes.iter() {
                let kind = change
                    .base
                    .map_or(0, |_| 1 + usize::from(change.value.is_none()));
                row_counts[usize::from(change.key[0])][kind] += 1;
            }
            let started_at = Instant::now();
            encoder.encode_piece(&changes.list_abbreviated());
            seconds[1] += started_at.elapsed().as_secs_f64();
        }
        for (part, byte_count) in encoder.take_costs() {
            *costs.entry(part).or_default() += byte_count;
        }
    }
    for (table, counts) in (0..=u8::MAX)
        .zip(row_counts)
        .filter(|(_, counts)| *counts != [0; 3])
    {
        let describe_part = |(part, byte_count): (&Part, &usize)| {
            let (other, label) = match *part {
                Part::Keys { table } => (table, "keys".into()),
                Part::Layouts { table } => (table, "layouts".into()),
                Part::Segment { table, index } => (table, format!("segment {index}")),
                _ => return None,
            };
            (other == table && *byte_count >= 5000)
                .then(|| format!("{label} {} kB", byte_count / 1000))
        };
        let parts = Vec::from_iter(costs.iter().filter_map(describe_part)).join(", ");
        println!(
            "{}: {counts:?} rows inserted, changed and deleted; {parts}",
            table.escape_ascii()
        );
    }
    let difference_bytes: u64 = differences.iter().map(|info| info.byte_count).sum();
    println!(
        "{} differences of {difference_bytes} bytes; {} bytes as steps; merging {:.2} s, encoding {:.2} s",
        differences.len(),
        costs.values().sum::<usize>(),
        seconds[0],
        seconds[1]
    );
    Ok(())
}
