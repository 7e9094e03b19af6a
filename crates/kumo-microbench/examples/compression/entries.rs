//! The truck's backlog, in batches that are cut by time.

use std::collections::BTreeMap;
use std::time::Duration;

use kumo_cluster::workload::Workload;
use kumo_compress::{EntryDecoder, EntryEncoder};
use kumo_log::batch::{Batch, MAX_BATCH_BYTES};
use kumo_log::{EntriesBuilder, EntryFields, Head, LogId, Payload, Run};
use kumo_microbench::{Style, apply_style};
use kumo_view::reference::Replay;
use rand::RngExt;
use rand_distr::Exp1;

use crate::{DATABASE, Device, Source, measure_cpu_time, measure_memory};

const WRITE_INTERVAL_MS: f64 = 43_200.0;

#[derive(clap::Args)]
pub struct EntryArgs {
    /// A change to the names or the text of the operations.
    #[arg(long, value_enum, default_value = "standard")]
    style: Style,
    /// Operations per batch. Each log has one signature in each batch.
    #[arg(long, default_value_t = 12_000)]
    batch: usize,
    /// Timestamps are multiples of this.
    #[arg(long, default_value_t = 1000)]
    timestamp_unit_ms: i64,
    /// The largest error of a device's clock.
    #[arg(long, default_value_t = 0)]
    skew_ms: i64,
    /// The most entries of its sync group that a writer has not received.
    #[arg(long, default_value_t = 0)]
    lag: usize,
}

/// What one device has received: each log's length, and the logs that list its last entry.
#[derive(Default)]
struct HeadTracker {
    logs: BTreeMap<LogId, (u64, Vec<LogId>)>,
    received_count: usize,
}

impl HeadTracker {
    fn receive_run(&mut self, run: &Run) {
        let known = self.logs.entry(run.slice.log).or_default();
        if known.0 < run.slice.end() {
            *known = (run.slice.end(), Vec::new());
            for head in run.slice.entries.get(0).heads {
                if let Some((_, referrers)) = self
                    .logs
                    .get_mut(&head.log)
                    .filter(|log| log.0 == head.length)
                {
                    referrers.push(run.slice.log);
                }
            }
        }
    }

    fn compute_heads(&self, own_log: LogId) -> Vec<Head> {
        (self.logs.iter())
            .filter(|(log, (_, referrers))| {
                **log != own_log && referrers.len() < 2 && !referrers.contains(&own_log)
            })
            .map(|(&log, &(length, _))| Head { log, length })
            .collect()
    }
}

/// Returns the entries of the sync group `names`, each with its true time.
fn write_group(
    source: &mut Source,
    args: &EntryArgs,
    names: &[String],
    mut view: Replay<'_>,
) -> anyhow::Result<Vec<(i64, Run)>> {
    let mut lines = Vec::new();
    for name in names {
        lines.extend(source.read_lines(source.workload.open_device(name)?)?);
    }
    let (lines, random) = (apply_style(&lines, args.style), &mut source.random);
    let mut devices = Vec::from_iter(
        names
            .iter()
            .zip(lines.chunks(lines.len() / names.len()))
            .map(|(name, lines)| {
                let skew_ms = random.random_range(-args.skew_ms..=args.skew_ms);
                (
                    Device::new(name),
                    lines.iter(),
                    HeadTracker::default(),
                    skew_ms,
                )
            }),
    );
    let (mut time_ms, mut runs) = (1_800_000_000_000, Vec::<(i64, Run)>::new());
    while !devices.is_empty() {
        let turn = random.random_range(0..devices.len());
        let (device, lines, tracker, skew_ms) = &mut devices[turn];
        let Some(line) = lines.next() else {
            drop(devices.swap_remove(turn));
            continue;
        };
        let received_count = runs
            .len()
            .saturating_sub(random.random_range(0..=args.lag))
            .max(tracker.received_count);
        runs[tracker.received_count..received_count]
            .iter()
            .for_each(|(_, run)| tracker.receive_run(run));
        tracker.received_count = received_count;
        time_ms += (random.sample::<f64, _>(Exp1) * WRITE_INTERVAL_MS / names.len() as f64) as i64;
        let (bytes, writer_applied) = device.apply_line(&mut view, line)?;
        let mut builder = EntriesBuilder::default();
        builder.push(&EntryFields {
            timestamp_ms: (time_ms + *skew_ms) / args.timestamp_unit_ms * args.timestamp_unit_ms,
            checkpoint_count: 200,
            heads: &tracker.compute_heads(device.next_id.log),
            payload: Payload::Operation {
                bytes: &bytes,
                writer_applied,
                request: None,
            },
        });
        let run = device.log.append(&builder.finish()).remove(0);
        tracker.receive_run(&run);
        runs.push((time_ms, run));
    }
    Ok(runs)
}

fn generate_batches(mut source: Source, args: &EntryArgs) -> anyhow::Result<Vec<Vec<u8>>> {
    let (view, mut runs) = (source.replay_setup()?, Vec::new());
    for names in source.workload.get_scenario().compute_sync_groups() {
        runs.extend(write_group(&mut source, args, &names, view.clone())?);
    }
    runs.sort_by_key(|(time_ms, _)| *time_ms);
    let encode_batch = |runs: &[(i64, Run)]| {
        let mut runs = Vec::from_iter(runs.iter().map(|(_, run)| run.clone()));
        runs.sort_by_key(|run| run.slice.log);
        let logs = runs.chunk_by(|left, right| left.slice.log == right.slice.log);
        Batch::encode(logs.map(Run::concatenate).collect())
            .bytes()
            .to_vec()
    };
    Ok(runs.chunks(args.batch).map(encode_batch).collect())
}

pub fn measure_entries(source: Source, args: &EntryArgs) -> anyhow::Result<()> {
    let (mut encoder, mut decoder) = (EntryEncoder::new(DATABASE), EntryDecoder::new(DATABASE));
    let [mut encoding, mut decoding] = [Duration::ZERO; 2];
    let [mut entry_count, mut batch_bytes, mut coded_bytes] = [0; 3];
    for bytes in source.load_or_generate(|source| generate_batches(source, args))? {
        let (batch, runs) = Batch::decode(bytes.into())?.into_parts();
        let coded = measure_cpu_time(&mut encoding, || encoder.encode_batch(&runs));
        let decoded = measure_cpu_time(&mut decoding, || {
            decoder.decode_batch(&coded, MAX_BATCH_BYTES)
        })?;
        anyhow::ensure!(
            decoded == runs,
            "the decoded runs differ from the encoded ones"
        );
        entry_count += runs
            .iter()
            .map(|run| run.slice.entries.len())
            .sum::<usize>();
        batch_bytes += batch.len();
        coded_bytes += coded.len();
    }
    println!(
        "{:.3} B/operation (batches {:.2}), encoding {} ns, decoding {} ns, encoder {:.1} MiB, decoder {:.1} MiB",
        coded_bytes as f64 / entry_count as f64,
        batch_bytes as f64 / entry_count as f64,
        encoding.as_nanos() / entry_count as u128,
        decoding.as_nanos() / entry_count as u128,
        measure_memory(encoder),
        measure_memory(decoder),
    );
    Ok(())
}
