//! `kumo bench tail long`: one hub of three anchors a long tail, then a truck and the majority return.

use anyhow::ensure;
use serde::Serialize;
use tokio::time::Instant;

use super::{
    CommonArgs, Latencies, Outage, compute_max_seconds, find_max, list_increases, read_digest,
    read_last_id, wait_for_entry,
};
use crate::bench::{reset_peak_memory, wait_until_quiet};
use crate::client::NodeClient;
use crate::launcher::ClusterPlan;
use crate::output::print_step;
use crate::verify::{compare_node_digests, verify_history};

const HUB_COUNT: usize = 3;
const RESTART_COUNT: usize = 3;
/// The fleet's write rate while the truck merges.
const WRITE_RATE: u32 = 28;

/// The options of `kumo bench tail long`.
#[derive(Debug, clap::Args)]
pub struct LongTailArgs {
    /// Number of operations in the anchored tail.
    #[arg(long, default_value_t = 9_600_000)]
    operations: usize,
    /// Number of devices that write the tail, each from a camp of its own.
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u16).range(1..))]
    devices: u16,
    /// Operations per request of those devices.
    #[arg(long, default_value_t = 2_000, value_parser = clap::value_parser!(u16).range(1..=10_000))]
    batch: u16,
    /// Number of devices on the truck. They share a LAN.
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u16).range(1..))]
    truck_devices: u16,
    /// Operations that each truck device writes offline, in requests of 100.
    #[arg(long, default_value_t = 8_000)]
    backlog: usize,
    /// Cut off the third hub too, so that nothing is anchored and the truck reorders the whole tail.
    #[arg(long)]
    no_hub: bool,
    #[command(flatten)]
    common: CommonArgs,
}

#[derive(Serialize)]
struct LongTailReport {
    verified: bool,
    #[serde(flatten)]
    tail: TailReport,
    #[serde(flatten)]
    merge: TruckReport,
    /// From the majority's return until every remaining node has confirmed everything.
    confirmation_seconds: f64,
    /// The most executions on a fleet device meanwhile, per entry of the tail.
    confirmation_applies_per_entry: f64,
    confirmation_peak_rss_bytes: u64,
    #[serde(flatten)]
    merge_latencies: Latencies,
}

#[derive(Serialize)]
struct TailReport {
    tail_length: u64,
    write_seconds: f64,
    /// The largest fleet device while the tail grew, and the hub.
    tail_peak_rss_bytes: u64,
    hub_peak_rss_bytes: u64,
    /// The most executions on a fleet device, per entry.
    tail_applies_per_entry: f64,
    /// From SIGKILL until the first read of the whole latest view, in ascending order.
    restart_seconds: Vec<f64>,
}

#[derive(Serialize)]
struct TruckReport {
    merged_operations: u64,
    /// From the truck's return until the latest view of every fleet device has its operations.
    fleet_merge_seconds: f64,
    merge_applies_per_entry: f64,
    merge_peak_rss_bytes: u64,
    /// Until one device of the truck has the whole tail. The others are stopped once the fleet is done.
    truck_seconds: f64,
    truck_peak_rss_bytes: u64,
}

/// The node indexes of each group.
struct Groups {
    fleet: Vec<usize>,
    /// The fleet and the hub that it reaches.
    connected: Vec<usize>,
    /// Each other hub, as a side of its own.
    isolated_hubs: Vec<Vec<usize>>,
    truck: Vec<usize>,
}

impl LongTailArgs {
    pub(super) fn run(self, is_json: bool) -> anyhow::Result<()> {
        let fleet_size = usize::from(self.devices);
        let device_count = fleet_size + usize::from(self.truck_devices);
        let mut plan = ClusterPlan::new(HUB_COUNT, device_count, device_count)?;
        plan.trucks = vec![(fleet_size..device_count).collect()];
        let fleet: Vec<_> = (HUB_COUNT..HUB_COUNT + fleet_size).collect();
        let reachable_count = usize::from(!self.no_hub);
        let groups = Groups {
            connected: (0..reachable_count).chain(fleet.clone()).collect(),
            isolated_hubs: (reachable_count..HUB_COUNT).map(|hub| vec![hub]).collect(),
            truck: (HUB_COUNT + fleet_size..HUB_COUNT + device_count).collect(),
            fleet,
        };
        (self.common).run(plan, &groups.truck, is_json, async |outage| {
            self.measure(outage, &groups).await
        })
    }

    async fn measure(&self, outage: &Outage, groups: &Groups) -> anyhow::Result<LongTailReport> {
        let cluster = &outage.cluster;
        let mut sides = groups.isolated_hubs.clone();
        sides.push(groups.truck.clone());
        outage.start_outage(&sides).await?;
        print_step("the truck writes its backlog");
        let backlog_count = self.backlog * groups.truck.len();
        (outage.write_operations(&groups.truck, &groups.truck, backlog_count, 100)).await?;
        outage.wait_for_equal_views(&groups.truck).await?;
        let tail = self.measure_tail(outage, groups).await?;

        wait_until_quiet(cluster).await?;
        let probes = outage.start_probes(&groups.fleet, WRITE_RATE).await?;
        let merge_start = Instant::now();
        let merge = measure_truck(outage, groups, backlog_count as u64).await?;
        let merge_period = merge_start..Instant::now();

        print_step("the majority returns");
        let nodes = ..groups.truck[0] + 1;
        let digest = read_digest(cluster.get_client(groups.connected[0])).await?;
        reset_peak_memory(cluster);
        let (before, start) = (outage.fetch_statuses(&groups.fleet).await?, Instant::now());
        cluster.get_emulator().set_partition(&[]);
        cluster
            .wait_for_confirmed_length(0..nodes.end, digest.length)
            .await?;
        let confirmation_seconds = start.elapsed().as_secs_f64();
        let after = outage.fetch_statuses(&groups.fleet).await?;
        let apply_counts = list_increases(&before, &after, |status| status.entries_applied);
        let tail_length = digest.length - digest.confirmed_length;
        let probes = probes.finish().await?;

        print_step("verifying every saved operation, all digests, and a plain replay");
        let digest = compare_node_digests(cluster, nodes).await?;
        verify_history(cluster, cluster.list_hubs(), digest, &outage.saved).await?;
        Ok(LongTailReport {
            verified: true,
            tail,
            merge,
            confirmation_seconds,
            confirmation_applies_per_entry: apply_counts.max().unwrap_or(0) as f64
                / tail_length as f64,
            confirmation_peak_rss_bytes: find_max(&after, |status| status.peak_rss_bytes),
            merge_latencies: Latencies::select(&probes, &merge_period),
        })
    }

    async fn measure_tail(&self, outage: &Outage, groups: &Groups) -> anyhow::Result<TailReport> {
        print_step(format_args!(
            "the fleet writes {} operations",
            self.operations
        ));
        let (cluster, fleet) = (&outage.cluster, &groups.fleet);
        reset_peak_memory(cluster);
        let (before, start) = (outage.fetch_statuses(fleet).await?, Instant::now());
        (outage.write_operations(fleet, &groups.connected, self.operations, self.batch.into()))
            .await?;
        let write_seconds = start.elapsed().as_secs_f64();
        let digest = outage.wait_for_equal_views(&groups.connected).await?;
        let after = outage.fetch_statuses(fleet).await?;
        let apply_counts = list_increases(&before, &after, |status| status.entries_applied);
        let tail_length = digest.length - digest.confirmed_length;

        let mut restart_seconds = Vec::new();
        for &device in fleet.iter().cycle().take(RESTART_COUNT) {
            cluster.stop_nodes([device]);
            let start = Instant::now();
            cluster.start_nodes([device]).await?;
            let times = outage.wait_for_length(&[device], digest.length).await?;
            restart_seconds.push(compute_max_seconds(start, &times));
            print_step(format_args!(
                "restart: {:.2} s",
                start.elapsed().as_secs_f64()
            ));
            let restored = outage.wait_for_equal_views(&groups.connected).await?;
            ensure!(
                restored == digest,
                "a restart changed {digest:?} into {restored:?}"
            );
        }
        restart_seconds.sort_by(f64::total_cmp);
        Ok(TailReport {
            tail_length,
            write_seconds,
            tail_peak_rss_bytes: find_max(&after, |status| status.peak_rss_bytes),
            hub_peak_rss_bytes: cluster.get_client(0).get_status().await?.peak_rss_bytes,
            tail_applies_per_entry: apply_counts.max().unwrap_or(0) as f64
                / tail_length.max(1) as f64,
            restart_seconds,
        })
    }
}

async fn measure_truck(
    outage: &Outage,
    groups: &Groups,
    backlog_count: u64,
) -> anyhow::Result<TruckReport> {
    print_step("the truck returns");
    let (cluster, fleet) = (&outage.cluster, &groups.fleet);
    let truck_client = cluster.get_client(groups.truck[0]);
    let last_id = read_last_id(truck_client).await?;
    cluster.get_emulator().disconnect_partitioned();
    cluster.wait_until_disconnected().await?;
    reset_peak_memory(cluster);
    let before = outage.fetch_statuses(fleet).await?;
    let min_length = read_digest(cluster.get_client(groups.connected[0]))
        .await?
        .length
        + backlog_count;
    let start = Instant::now();
    cluster.get_emulator().set_partition(&groups.isolated_hubs);
    // The fleet's own writes add to the length, so the truck's last entry must be there too.
    outage.wait_for_length(fleet, min_length).await?;
    let wait = |client: NodeClient| {
        let id = last_id.clone();
        async move { Ok(wait_for_entry(&client, &id).await) }
    };
    let fleet_times = cluster.map_clients(fleet.iter().copied(), wait).await?;
    let after = outage.fetch_statuses(fleet).await?;
    let fleet_merge_seconds = compute_max_seconds(start, &fleet_times);
    print_step(format_args!(
        "the fleet has merged after {fleet_merge_seconds:.2} s"
    ));

    cluster.stop_nodes(groups.truck[1..].iter().copied());
    let truck_times = outage
        .wait_for_length(&groups.truck[..1], min_length)
        .await?;
    let apply_counts = list_increases(&before, &after, |status| status.entries_applied);
    Ok(TruckReport {
        merged_operations: backlog_count,
        fleet_merge_seconds,
        merge_applies_per_entry: apply_counts.max().unwrap_or(0) as f64
            / backlog_count.max(1) as f64,
        merge_peak_rss_bytes: find_max(&after, |status| status.peak_rss_bytes),
        truck_seconds: compute_max_seconds(start, &truck_times),
        truck_peak_rss_bytes: truck_client.get_status().await?.peak_rss_bytes,
    })
}
