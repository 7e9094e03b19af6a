//! `kumo bench heal`: sides without a majority each anchor a tail, then the partition ends.

use std::ops::Range;

use anyhow::ensure;
use serde::Serialize;
use tokio::time::Instant;

use super::{
    CommonArgs, Latencies, Outage, compute_max_seconds, find_max, list_increases, read_id,
};
use crate::bench::reset_peak_memory;
use crate::client::{Checkpoint, Digest, NodeClient, Status};
use crate::launcher::ClusterPlan;
use crate::output::print_step;
use crate::verify::verify_cluster;

/// The devices' total write rate during the heal.
const WRITE_RATE: u32 = 28;

/// The options of `kumo bench heal`.
#[derive(Debug, clap::Args)]
pub struct HealArgs {
    /// The number of hubs on each side. No side may have a majority.
    #[arg(long, value_delimiter = ',', default_value = "5,5,5")]
    sides: Vec<usize>,
    /// Each side's share of the operations.
    #[arg(long, value_delimiter = ',', default_value = "5,3,2")]
    shares: Vec<usize>,
    /// Number of operations on all sides together.
    #[arg(long, default_value_t = 9_600_000)]
    operations: usize,
    /// Number of devices on each side, each in a camp of its own.
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u16).range(1..))]
    devices_per_side: u16,
    /// Operations per request.
    #[arg(long, default_value_t = 4_000, value_parser = clap::value_parser!(u16).range(1..=10_000))]
    batch: u16,
    #[command(flatten)]
    common: CommonArgs,
}

#[derive(Serialize)]
struct HealReport {
    verified: bool,
    /// From the heal until every node has confirmed the entries of all sides.
    heal_seconds: f64,
    /// What `hub-00` serves.
    #[serde(flatten)]
    progress: Progress,
    checkpoint_count: usize,
    max_checkpoint_entries: u64,
    sides: Vec<SideReport>,
    #[serde(flatten)]
    latencies: Latencies,
}

/// How the confirmed length of one node's view grew.
#[derive(Clone, Copy, Serialize)]
struct Progress {
    /// From the heal until it first grew, and its longest pause after that.
    first_confirmation_seconds: f64,
    longest_confirmation_pause_seconds: f64,
    confirmation_step_count: usize,
}

#[derive(Serialize)]
struct SideReport {
    hub_count: usize,
    tail_length: u64,
    /// Whether the last entry of its tail was confirmed at the position that it had.
    is_order_kept: bool,
    /// The most executions on a device during the heal, per confirmed entry.
    applies_per_entry: f64,
    /// The most executions on a device during the heal beyond the entries that were new to it, as a
    /// fraction of its tail.
    reexecuted_fraction: f64,
    /// What its first device serves.
    #[serde(flatten)]
    progress: Progress,
    device_peak_rss_bytes: u64,
    hub_peak_rss_bytes: u64,
}

/// The node indexes of one side.
struct Side {
    hubs: Vec<usize>,
    devices: Vec<usize>,
}

impl Side {
    fn list_nodes(&self) -> Vec<usize> {
        [&self.hubs[..], &self.devices].concat()
    }
}

impl HealArgs {
    pub(in crate::bench) fn run(self, is_json: bool) -> anyhow::Result<()> {
        let hub_count = self
            .sides
            .iter()
            .fold(0, |sum: usize, count| sum.saturating_add(*count));
        ensure!(
            self.sides
                .iter()
                .all(|count| (1..=hub_count / 2).contains(count)),
            "--sides is {:?}; expected each from 1 to half of all hubs",
            self.sides
        );
        ensure!(
            self.shares.len() == self.sides.len()
                && self.shares.iter().all(|share| (1..=1000).contains(share)),
            "--shares is {:?}; expected one number from 1 to 1000 per side",
            self.shares
        );
        let per_side = usize::from(self.devices_per_side);
        let device_count = self.sides.len() * per_side;
        let plan = ClusterPlan::new(hub_count, device_count, device_count)?;
        let (mut hubs, mut devices) = (0..hub_count, hub_count..);
        let take_side = |count: &usize| Side {
            hubs: hubs.by_ref().take(*count).collect(),
            devices: devices.by_ref().take(per_side).collect(),
        };
        let sides: Vec<_> = self.sides.iter().map(take_side).collect();
        (self.common).run(plan, &[], is_json, async |outage| {
            self.measure(outage, &sides).await
        })
    }

    async fn measure(&self, outage: &Outage, sides: &[Side]) -> anyhow::Result<HealReport> {
        let cluster = &outage.cluster;
        let digests = self.write_tails(outage, sides).await?;
        let tail_lengths = digests
            .iter()
            .map(|digest| digest.length - digest.confirmed_length);
        let tail_lengths: Vec<u64> = tail_lengths.collect();
        let initial_length = digests[0].confirmed_length;
        let min_length = initial_length + tail_lengths.iter().sum::<u64>();
        let old_last_ids = read_last_ids(outage, sides, &digests).await?;
        let nodes: Vec<_> = cluster.list_nodes().collect();
        let probes = outage
            .start_probes(&nodes[cluster.list_devices()], WRITE_RATE)
            .await?;

        print_step("the partition ends");
        cluster.get_emulator().disconnect_partitioned();
        cluster.wait_until_disconnected().await?;
        reset_peak_memory(cluster);
        let (before, start) = (outage.fetch_statuses(&nodes).await?, Instant::now());
        cluster.get_emulator().set_partition(&[]);
        let followed = sides.iter().map(|side| side.devices[0]).chain([0]);
        let follow = |client| follow_confirmation(client, start, initial_length..min_length);
        let progress = cluster.map_clients(followed, follow).await?;
        cluster
            .wait_for_confirmed_length(cluster.list_nodes(), min_length)
            .await?;
        let period = start..Instant::now();
        let probes = probes.finish().await?;
        let end_time = Instant::now();
        print_step(format_args!(
            "healed after {:.2} s",
            (end_time - start).as_secs_f64()
        ));
        let after = outage.fetch_statuses(&nodes).await?;

        print_step("verifying every saved operation, all digests, and a plain replay");
        let new_count =
            verify_cluster(cluster, &outage.saved).await?.digest.length - initial_length;
        let path = format!("/v1/checkpoints?from={}", before[0].checkpoint_count);
        let checkpoints: Vec<Checkpoint> = cluster.get_client(0).list_items(&path).await?;
        let lengths = checkpoints
            .iter()
            .map(|checkpoint| checkpoint.confirmed_length);
        let lengths: Vec<_> = [initial_length].into_iter().chain(lengths).collect();
        let last_ids = read_last_ids(outage, sides, &digests).await?;
        let report_side = |(index, side): (usize, &Side)| {
            let is_order_kept = last_ids[index] == old_last_ids[index];
            report_side(
                side,
                is_order_kept,
                progress[index],
                tail_lengths[index],
                new_count,
                [&before, &after],
            )
        };
        Ok(HealReport {
            verified: true,
            heal_seconds: compute_max_seconds(start, &[end_time]),
            progress: progress[sides.len()],
            checkpoint_count: checkpoints.len(),
            max_checkpoint_entries: lengths
                .windows(2)
                .map(|pair| pair[1] - pair[0])
                .max()
                .unwrap_or(0),
            sides: sides.iter().enumerate().map(report_side).collect(),
            latencies: Latencies::select(&probes, &period),
        })
    }

    /// Returns the digest of each side.
    async fn write_tails(&self, outage: &Outage, sides: &[Side]) -> anyhow::Result<Vec<Digest>> {
        let partition: Vec<_> = sides.iter().map(Side::list_nodes).collect();
        outage.start_outage(&partition).await?;
        let total_share: usize = self.shares.iter().sum();
        let mut digests = Vec::new();
        for ((side, nodes), share) in sides.iter().zip(&partition).zip(&self.shares) {
            let count = (self.operations / total_share * share).max(1);
            print_step(format_args!(
                "a side of {} hubs writes {count} operations",
                side.hubs.len()
            ));
            outage
                .write_operations(&side.devices, nodes, count, self.batch.into())
                .await?;
            digests.push(outage.wait_for_equal_views(nodes).await?);
        }
        Ok(digests)
    }
}

/// The id that a hub of each side now has at the last position of that side's digest.
async fn read_last_ids(
    outage: &Outage,
    sides: &[Side],
    digests: &[Digest],
) -> anyhow::Result<Vec<String>> {
    let mut ids = Vec::new();
    for (side, digest) in sides.iter().zip(digests) {
        ids.push(read_id(outage.cluster.get_client(side.hubs[0]), digest.length - 1).await?);
    }
    Ok(ids)
}

/// Follows the confirmed length of `client` through `lengths`. The heal began at `start`.
async fn follow_confirmation(
    client: NodeClient,
    start: Instant,
    mut lengths: Range<u64>,
) -> anyhow::Result<Progress> {
    let mut times = Vec::new();
    while !lengths.is_empty() {
        let digest = client.wait_for_confirmed_length(lengths.start + 1).await?;
        lengths.start = digest.confirmed_length;
        times.push(start.elapsed().as_secs_f64());
    }
    let pauses = times.windows(2).map(|pair| pair[1] - pair[0]);
    Ok(Progress {
        first_confirmation_seconds: times.first().copied().unwrap_or_default(),
        longest_confirmation_pause_seconds: pauses.fold(0.0, f64::max),
        confirmation_step_count: times.len(),
    })
}

/// `new_count` is the number of entries that the heal confirmed. The statuses are of all nodes.
fn report_side(
    side: &Side,
    is_order_kept: bool,
    progress: Progress,
    tail_length: u64,
    new_count: u64,
    [before, after]: [&[Status]; 2],
) -> SideReport {
    let select = |statuses: &[Status], nodes: &[usize]| -> Vec<Status> {
        nodes.iter().map(|node| statuses[*node].clone()).collect()
    };
    let (before_devices, devices) = (select(before, &side.devices), select(after, &side.devices));
    let apply_counts = list_increases(&before_devices, &devices, |status| status.entries_applied);
    let apply_count = apply_counts.max().unwrap_or(0);
    let repeated_count = apply_count.saturating_sub(new_count - tail_length);
    SideReport {
        hub_count: side.hubs.len(),
        tail_length,
        is_order_kept,
        applies_per_entry: apply_count as f64 / new_count as f64,
        reexecuted_fraction: repeated_count as f64 / tail_length as f64,
        progress,
        device_peak_rss_bytes: find_max(&devices, |status| status.peak_rss_bytes),
        hub_peak_rss_bytes: find_max(&select(after, &side.hubs), |status| status.peak_rss_bytes),
    }
}
