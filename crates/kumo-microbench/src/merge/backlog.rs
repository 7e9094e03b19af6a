//! The truck's backlog, in batches that are cut by time.

use std::collections::BTreeMap;

use kumo_cluster::workload::Workload;
use kumo_log::batch::Batch;
use kumo_log::{EntriesBuilder, EntryFields, Head, LogId, Run};
use rand::RngExt;
use rand_distr::Exp1;

use super::Fleet;
use crate::{Style, apply_style};

const WRITE_INTERVAL_MS: f64 = 43_200.0;

/// How the truck writes and uploads.
#[derive(clap::Parser)]
pub struct BacklogArgs {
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
    fleet: &mut Fleet,
    args: &BacklogArgs,
    names: &[String],
) -> anyhow::Result<Vec<(i64, Run)>> {
    let (mut lines, mut view) = (Vec::new(), fleet.view.clone());
    for name in names {
        lines.extend(
            fleet
                .open_lines(Workload::open_device, name)?
                .collect::<Result<Vec<_>, _>>()?,
        );
    }
    let writers = Vec::from_iter(names.iter().map(|name| fleet.create_writer(name)));
    let (lines, random) = (apply_style(&lines, args.style), &mut fleet.random);
    let mut devices = Vec::from_iter(
        writers
            .into_iter()
            .zip(lines.chunks(lines.len() / names.len()))
            .map(|(writer, lines)| {
                let skew_ms = random.random_range(-args.skew_ms..=args.skew_ms);
                (writer, lines.iter(), HeadTracker::default(), skew_ms)
            }),
    );
    let (mut time_ms, mut runs) = (fleet.time_ms as i64, Vec::<(i64, Run)>::new());
    while !devices.is_empty() {
        let turn = random.random_range(0..devices.len());
        let ((writer, log), lines, tracker, skew_ms) = &mut devices[turn];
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
        let timestamp_ms = (time_ms + *skew_ms) / args.timestamp_unit_ms * args.timestamp_unit_ms;
        let operation = writer.write_line(&mut view, line.clone(), timestamp_ms)?;
        let mut builder = EntriesBuilder::default();
        builder.push(&EntryFields {
            timestamp_ms,
            checkpoint_count: writer.checkpoint_count,
            heads: &tracker.compute_heads(operation.id.log),
            payload: operation.to_payload(),
        });
        let run = log.append(&builder.finish()).remove(0);
        tracker.receive_run(&run);
        runs.push((time_ms, run));
    }
    Ok(runs)
}

/// Returns the encoded batches of a truck that leaves with the present view of `fleet`.
pub fn generate_batches(fleet: &mut Fleet, args: &BacklogArgs) -> anyhow::Result<Vec<Vec<u8>>> {
    let mut runs = Vec::new();
    for names in fleet.workload.get_scenario().compute_sync_groups() {
        runs.extend(write_group(fleet, args, &names)?);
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
