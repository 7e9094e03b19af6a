//! The part of `kumo bench follow` that measures a camp with a budget: its bytes, the age of its view, and its waits.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use kumo_node::UplinkBudget;
use reqwest::Method;
use serde::Serialize;
use tokio::task::JoinSet;
use tokio::time::{Instant, interval, sleep};

use super::{FOLLOWER_WRITE, SECONDS_PER_DAY};
use crate::bench::probe::write_with_retry;
use crate::client::{NodeClient, Receipt, repeat_until};
use crate::launcher::Cluster;
use crate::output::print_step;
use crate::verify::{SavedOperations, verify_cluster};
use crate::workload::{StandardWorkload, is_relative_reversal};

const RECALL: &str = r#"{"type":"lot.hold","hold":"bench","item":"bench","lot":"1"}"#;
const TICK: Duration = Duration::from_millis(200);

/// The options for a budget.
#[derive(Debug, clap::Args)]
pub(super) struct BudgetArgs {
    /// Gives the following camps this budget, and measures their bytes, their view's age and their waits instead of the nodes' costs.
    #[arg(long, value_name = "N", allow_negative_numbers = true)]
    pub uplink_budget_mb_per_day: Option<UplinkBudget>,
    /// Runs the writes and the budget this many times faster. With 144, --seconds 600 are a day.
    #[arg(long, default_value_t = 1, requires = "uplink_budget_mb_per_day", value_parser = clap::value_parser!(u16).range(1..=1000))]
    speedup: u16,
    /// The traffic that depends on the time alone, such as heartbeats, which --speedup cannot compress. It is deducted
    /// from the budget and added to the result. A run without --speedup and without writes measures it.
    #[arg(long, default_value_t = 0.6, requires = "uplink_budget_mb_per_day")]
    idle_mb_per_day: f64,
    /// Operations that each device of the first following camp writes in a day, and does not wait for.
    #[arg(long, default_value_t = 0, requires = "uplink_budget_mb_per_day")]
    follower_operations_per_day: u32,
}

/// The figures of the first following camp. Times of the view are multiplied by --speedup, and waits are not.
#[derive(Serialize)]
pub(super) struct BudgetReport {
    verified: bool,
    measured_hours: f64,
    /// On the emulated link, with IP headers.
    up_mb_per_day: f64,
    down_mb_per_day: f64,
    /// Their sum, with the idle traffic that --speedup has omitted.
    total_mb_per_day: f64,
    /// The bytes that the camp's status reports, divided by those on the link.
    reported_byte_ratio: f64,
    /// The time for which a hub had had an entry that a device of the camp lacked.
    view_age_minutes_max: f64,
    view_age_minutes_mean: f64,
    /// At the end of the run, from the start of a hold on a hub until that device reports it.
    recall_seconds: f64,
    /// Then from the start of a write until that device has its decision.
    decided_write_seconds: f64,
    /// The same until it has confirmed a second one. That downloads the view.
    confirmed_write_seconds: f64,
}

/// The nodes and the load of one run.
pub(super) struct BudgetRun<'a> {
    pub cluster: &'a Arc<Cluster>,
    pub workload: StandardWorkload,
    pub saved: SavedOperations,
    /// The devices of the following camps. The first camp's come first.
    pub followers: Range<usize>,
    pub writers: Range<usize>,
    /// The number of devices whose operations the `writers` save, and their operations per second.
    pub fleet: (usize, u32),
    /// The seconds before the measurement, and of it.
    pub seconds: (u32, u32),
}

impl BudgetArgs {
    fn get_omitted_megabytes(&self) -> f64 {
        self.idle_mb_per_day * (1.0 - 1.0 / f64::from(self.speedup))
    }

    /// Restarts the following camps with `budget`, so that it does not pay for their first view.
    pub async fn apply_budget(
        &self,
        run: &BudgetRun<'_>,
        budget: UplinkBudget,
    ) -> anyhow::Result<()> {
        let megabytes = f64::from(budget) - self.get_omitted_megabytes();
        ensure!(
            megabytes > 0.0,
            "--idle-mb-per-day {} uses up the budget",
            self.idle_mb_per_day
        );
        let arguments = vec![
            format!("--uplink-budget-mb-per-day={megabytes}"),
            format!("--budget-speedup={}", self.speedup),
        ];
        run.cluster
            .set_serve_arguments(run.followers.clone(), arguments);
        run.cluster.stop_nodes(run.followers.clone());
        run.cluster.start_nodes(run.followers.clone()).await
    }

    pub async fn measure(&self, run: BudgetRun<'_>) -> anyhow::Result<BudgetReport> {
        let (cluster, speedup) = (run.cluster, f64::from(self.speedup));
        let camp = run.followers.start..run.followers.start + super::CAMP_SIZE;
        let camp_rate =
            f64::from(self.follower_operations_per_day) * camp.len() as f64 / SECONDS_PER_DAY;
        let (fleet_count, fleet_rate) = (run.fleet.0 - camp.len(), f64::from(run.fleet.1));
        let (stop, stopped) = tokio::sync::watch::channel(());
        let mut loads = JoinSet::new();
        for (nodes, devices, rate) in [
            (run.writers.clone(), 0..fleet_count, fleet_rate),
            (camp.clone(), fleet_count..run.fleet.0, camp_rate),
        ] {
            let clients = Vec::from_iter(nodes.map(|node| cluster.get_client(node).clone()));
            let streams = devices.map(|device| run.workload.generate_device_stream(device));
            let (load, saved) = ((streams.collect(), rate * speedup), run.saved.clone());
            loads.spawn(write_operations(clients, load, saved, stopped.clone()));
        }
        let (follower, site) = (
            cluster.get_client(camp.start),
            &cluster.get_nodes()[camp.start].site,
        );
        let read_bytes = async || -> anyhow::Result<[f64; 3]> {
            let packets = cluster.get_emulator().get_uplink_packets(site);
            let reported = fetch_reported_bytes(cluster, camp.clone()).await?;
            Ok([
                packets[0].transmitted_bytes,
                packets[1].transmitted_bytes,
                reported,
            ]
            .map(|bytes| bytes as f64))
        };
        let mut ages = AgeSampler::default();
        ages.sample_ages(cluster.get_client(0), follower, run.seconds.0)
            .await?;
        print_step(format_args!("following for {} s", run.seconds.1));
        let (start, before) = (Instant::now(), read_bytes().await?);
        let ages = ages
            .sample_ages(cluster.get_client(0), follower, run.seconds.1)
            .await?;
        let (days, after) = (
            start.elapsed().as_secs_f64() * speedup / SECONDS_PER_DAY,
            read_bytes().await?,
        );
        drop(stop);
        loads
            .join_all()
            .await
            .into_iter()
            .collect::<anyhow::Result<()>>()?;

        let recall_seconds = measure_recall(cluster.get_client(0), follower, &run.saved).await?;
        let decided_write_seconds = measure_write(follower, "decided", &run.saved).await?;
        let confirmed_write_seconds = measure_write(follower, "confirmed", &run.saved).await?;

        print_step("verifying every saved operation, all digests, and a plain replay");
        cluster.get_emulator().set_shaping(false);
        tokio::select! {
            result = verify_cluster(cluster, &run.saved) => drop(result?),
            () = repeat_syncs(cluster, run.followers.clone()) => {}
        }
        let [up_bytes, down_bytes, reported_bytes] =
            [0, 1, 2].map(|index| after[index] - before[index]);
        let convert_age = |age: Duration| age.as_secs_f64() * speedup / 60.0;
        Ok(BudgetReport {
            verified: true,
            measured_hours: 24.0 * days,
            up_mb_per_day: up_bytes / 1e6 / days,
            down_mb_per_day: down_bytes / 1e6 / days,
            total_mb_per_day: (up_bytes + down_bytes) / 1e6 / days + self.get_omitted_megabytes(),
            reported_byte_ratio: reported_bytes / (up_bytes + down_bytes),
            view_age_minutes_max: convert_age(ages.iter().copied().max().unwrap_or_default()),
            view_age_minutes_mean: convert_age(
                ages.iter().sum::<Duration>() / ages.len().max(1) as u32,
            ),
            recall_seconds,
            decided_write_seconds,
            confirmed_write_seconds,
        })
    }
}

async fn measure_recall(
    hub: &NodeClient,
    follower: &NodeClient,
    saved: &SavedOperations,
) -> anyhow::Result<f64> {
    let start = Instant::now();
    write_with_retry(hub, RECALL, saved).await?;
    let fetch_holds = async || {
        let status: serde_json::Value = follower.get_json("/v1/status").await?;
        let holds: serde_json::Value = follower.get_json("/v1/holds").await?;
        Ok([status["reported_holds"].clone(), holds["items"].clone()])
    };
    repeat_until(fetch_holds, |lists| {
        lists.iter().any(|list| list[0]["hold"] == "bench")
    })
    .await?;
    Ok(start.elapsed().as_secs_f64())
}

/// Returns the seconds until a write has the result that `wait` names.
async fn measure_write(
    follower: &NodeClient,
    wait: &str,
    saved: &SavedOperations,
) -> anyhow::Result<f64> {
    let start = Instant::now();
    let id = write_with_retry(follower, FOLLOWER_WRITE, saved).await?.id;
    let path = format!("/v1/operations/{id}?wait={wait}");
    let has_result = |receipt: &Receipt| {
        receipt.is_confirmed() || (wait == "decided" && receipt.decision.is_some())
    };
    repeat_until(|| follower.get_json(&path), has_result).await?;
    Ok(start.elapsed().as_secs_f64())
}

type Streams = Vec<Box<dyn Iterator<Item = String> + Send>>;

/// Saves `rate` operations per second from the `streams` in turn, until `stopped` closes. Each has one of the `clients`.
async fn write_operations(
    clients: Vec<NodeClient>,
    (mut streams, rate): (Streams, f64),
    saved: SavedOperations,
    stopped: tokio::sync::watch::Receiver<()>,
) -> anyhow::Result<()> {
    let (start, mut timer, mut written_count) = (Instant::now(), interval(TICK), 0);
    while stopped.has_changed().is_ok() {
        timer.tick().await;
        let due_count = (start.elapsed().as_secs_f64() * rate) as usize;
        let mut batches = vec![Vec::new(); clients.len()];
        for number in std::mem::replace(&mut written_count, due_count)..due_count {
            let index = number % streams.len();
            batches[index % clients.len()]
                .extend(streams[index].find(|line| !is_relative_reversal(line)));
        }
        let requests = clients.iter().zip(batches).map(|(client, batch)| {
            let (client, saved) = (client.clone(), saved.clone());
            async move { saved.write_batch(&client, batch).await.map(drop) }
        });
        JoinSet::from_iter(requests)
            .join_all()
            .await
            .into_iter()
            .collect::<anyhow::Result<()>>()?;
    }
    Ok(())
}

/// The times at which a hub's confirmed view had each length.
#[derive(Default)]
struct AgeSampler(Vec<(u64, Instant)>);

impl AgeSampler {
    /// Returns the ages of the view of `follower` during `seconds`.
    async fn sample_ages(
        &mut self,
        hub: &NodeClient,
        follower: &NodeClient,
        seconds: u32,
    ) -> anyhow::Result<Vec<Duration>> {
        let (end, mut ages) = (
            Instant::now() + Duration::from_secs(seconds.into()),
            Vec::new(),
        );
        while Instant::now() < end {
            let hub_length = hub.wait_for_confirmed_length(0).await?.confirmed_length;
            self.0.push((hub_length, Instant::now()));
            let length = follower
                .wait_for_confirmed_length(0)
                .await?
                .confirmed_length;
            let index = self
                .0
                .partition_point(|(hub_length, _)| *hub_length <= length);
            ages.push(
                self.0
                    .get(index)
                    .map_or(Duration::ZERO, |(_, time)| time.elapsed()),
            );
            sleep(TICK).await;
        }
        Ok(ages)
    }
}

/// The relay's figure, which is the greatest.
async fn fetch_reported_bytes(cluster: &Cluster, nodes: Range<usize>) -> anyhow::Result<u64> {
    let mut byte_count = 0;
    for node in nodes {
        let status: serde_json::Value = cluster.get_client(node).get_json("/v1/status").await?;
        let days = status["uplink"]["days"].as_array().into_iter().flatten();
        byte_count = byte_count.max(days.filter_map(|day| day["byte_count"].as_u64()).sum());
    }
    Ok(byte_count)
}

/// Keeps the views of `nodes` current. A failed attempt only delays the verification.
async fn repeat_syncs(cluster: &Cluster, nodes: Range<usize>) {
    for node in nodes.cycle() {
        let client = cluster.get_client(node);
        client
            .fetch_body(client.build_request(Method::POST, "/v1/sync"))
            .await
            .ok();
        sleep(TICK).await;
    }
}
