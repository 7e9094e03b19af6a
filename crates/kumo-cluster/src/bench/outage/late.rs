//! `kumo bench tail late`: late writes that sort before a whole unanchored tail.

use std::time::Duration;

use anyhow::ensure;
use serde::Serialize;
use tokio::time::{Instant, sleep};

use super::{CommonArgs, Outage, read_digest};
use crate::bench::statistics::Samples;
use crate::client::{MAX_PAGE_SIZE, Status};
use crate::launcher::ClusterPlan;
use crate::output::print_step;
use crate::verify::verify_history;

/// The device that has the tail. Node 0 is the hub, which is cut off.
const HOLDER: usize = 1;
const LATE_BATCH_SIZE: usize = 100;
const BYTE_POLL_INTERVAL: Duration = Duration::from_micros(100);

/// The options of `kumo bench tail late`.
#[derive(Debug, clap::Args)]
pub struct LateArgs {
    /// Number of unconfirmed operations that one device has.
    #[arg(long, default_value_t = 200_000)]
    operations: usize,
    /// The number of late writes of each kind of trial.
    #[arg(long, value_delimiter = ',', default_value = "1,8000")]
    late_counts: Vec<usize>,
    /// Trials of each kind. Each has its own device, whose writes precede everything before.
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(1..=30))]
    trials: u8,
    /// Seconds before each trial.
    #[arg(long, default_value_t = 6)]
    interval_seconds: u16,
    #[command(flatten)]
    common: CommonArgs,
}

#[derive(Serialize)]
struct LateReport {
    verified: bool,
    tail_operations: usize,
    late_writes: Vec<LateWriteReport>,
    peak_rss_bytes: u64,
}

#[derive(Serialize)]
struct LateWriteReport {
    late_count: usize,
    /// From just before the holder stores the first late write until its view has all of them.
    milliseconds_median: f64,
    milliseconds_max: f64,
    /// The same from the first byte on the new connection, so with the handshakes and the transfer.
    connection_milliseconds_median: f64,
    connection_milliseconds_max: f64,
    /// Executions at the holder per trial.
    applies_mean: f64,
}

#[derive(Debug)]
struct Trial {
    milliseconds: f64,
    connection_milliseconds: f64,
    apply_count: u64,
}

impl LateArgs {
    pub(super) fn run(self, is_json: bool) -> anyhow::Result<()> {
        ensure!(
            !self.late_counts.contains(&0),
            "--late-counts has 0; expected at least 1"
        );
        let device_count = 1 + self.late_counts.len() * usize::from(self.trials);
        let plan = ClusterPlan::new(1, 1, device_count)?;
        (self.common).run(
            plan,
            &Vec::from_iter(HOLDER + 1..=device_count),
            is_json,
            async |outage| self.measure(outage).await,
        )
    }

    async fn measure(&self, outage: &Outage) -> anyhow::Result<LateReport> {
        let cluster = &outage.cluster;
        let mut sides: Vec<_> = cluster.list_nodes().map(|node| vec![node]).collect();
        outage.start_isolation(&sides);
        let late_counts = self.late_counts.iter();
        let late_counts =
            late_counts.flat_map(|count| std::iter::repeat_n(*count, self.trials.into()));
        let trials: Vec<_> = (HOLDER + 1..).zip(late_counts).collect();

        print_step("writing the late operations, then the tail");
        for &(device, late_count) in trials.iter().rev() {
            outage
                .write_operations(&[device], &[], late_count, LATE_BATCH_SIZE)
                .await?;
            sleep(Duration::from_millis(kumo_log::TIMESTAMP_UNIT_MS as u64)).await;
        }
        (outage.write_operations(&[HOLDER], &[], self.operations, MAX_PAGE_SIZE)).await?;

        let mut results = Vec::new();
        for &(device, late_count) in &trials {
            sleep(Duration::from_secs(self.interval_seconds.into())).await;
            sides[device].clear();
            sides[HOLDER] = vec![HOLDER, device];
            let trial = measure_trial(outage, &sides, late_count).await?;
            print_step(format_args!("{late_count} late: {trial:.1?}"));
            results.push(trial);
            cluster.stop_nodes([device]);
        }

        print_step("verifying the holder's view against a plain replay");
        let holder = cluster.get_client(HOLDER);
        let peak_rss_bytes = holder.get_status().await?.peak_rss_bytes;
        let digest = read_digest(holder).await?;
        verify_history(cluster, HOLDER..HOLDER + 1, digest, &outage.saved).await?;
        let summarize = |(late_count, trials): (&usize, &[Trial])| {
            let collect =
                |get_value: fn(&Trial) -> f64| trials.iter().map(get_value).collect::<Samples>();
            let milliseconds = collect(|trial| trial.milliseconds);
            let connection_milliseconds = collect(|trial| trial.connection_milliseconds);
            LateWriteReport {
                late_count: *late_count,
                milliseconds_median: milliseconds.get_percentile(50),
                milliseconds_max: milliseconds.get_max(),
                connection_milliseconds_median: connection_milliseconds.get_percentile(50),
                connection_milliseconds_max: connection_milliseconds.get_max(),
                applies_mean: collect(|trial| trial.apply_count as f64).compute_mean(),
            }
        };
        let results = self
            .late_counts
            .iter()
            .zip(results.chunks(self.trials.into()));
        Ok(LateReport {
            verified: true,
            tail_operations: self.operations,
            late_writes: results.map(summarize).collect(),
            peak_rss_bytes,
        })
    }
}

/// Joins a late device to the holder.
async fn measure_trial(
    outage: &Outage,
    sides: &[Vec<usize>],
    late_count: usize,
) -> anyhow::Result<Trial> {
    let (emulator, holder) = (
        outage.cluster.get_emulator(),
        outage.cluster.get_client(HOLDER),
    );
    let (before, status) = (read_digest(holder).await?, holder.get_status().await?);
    emulator.disconnect_partitioned();
    outage.cluster.wait_until_disconnected().await?;
    let count_bytes =
        || emulator.get_node_bytes(HOLDER).received + emulator.get_node_bytes(HOLDER).sent;
    let byte_count = count_bytes();
    let mut start = Instant::now();
    emulator.set_partition(sides);
    // The wait for the next dial is no part of the merge. Tokio's timer is too coarse for this poll.
    while count_bytes() == byte_count {
        start = Instant::now();
        std::thread::sleep(BYTE_POLL_INTERVAL);
        tokio::task::yield_now().await;
    }
    let get_received_count = |status: &Status| status.counters.get("entries_received").copied();
    let mut arrival_time = start;
    loop {
        let poll_time = Instant::now();
        if get_received_count(&holder.get_status().await?) != get_received_count(&status) {
            break;
        }
        arrival_time = poll_time;
    }
    while read_digest(holder).await?.length < before.length + late_count as u64 {}
    let [milliseconds, connection_milliseconds] =
        [arrival_time, start].map(|time| time.elapsed().as_secs_f64() * 1e3);

    let path = format!("/v1/history?from={}&limit=1", before.confirmed_length);
    let page: serde_json::Value = holder.get_json(path).await?;
    let late_name = &outage.cluster.get_nodes()[sides[HOLDER][1]].name;
    let first_writer = &page["items"][0]["writer"];
    ensure!(
        first_writer == late_name,
        "the tail begins with {first_writer}; expected {late_name}"
    );
    Ok(Trial {
        milliseconds,
        connection_milliseconds,
        apply_count: holder.get_status().await?.entries_applied - status.entries_applied,
    })
}
