//! The timed part: heals the partition and waits for every peer.

use std::collections::BTreeSet;
use std::time::Duration;

use tokio::time::{Instant, interval, sleep};

use super::Benchmark;
use super::fault::FaultReport;
use super::observer::{Observer, Progress, wait_for_arrival, wait_for_peer};
use super::setup::Setup;
use crate::bench::finality::{ConfirmedLengths, LengthRecorder};
use crate::bench::light_camps::{LightCamps, LightConfig, LightReport};
use crate::bench::probe::{ProbeConfig, ProbeResults, Probes};
use crate::bench::profiler::{Profiler, Profiles};
use crate::bench::threads::{
    ThreadUsages, read_cpu_seconds, read_thread_usages, read_written_bytes,
};
use crate::bench::{reset_peak_memory, shape_links, wait_until_quiet};
use crate::client::{NodeClient, Status};
use crate::emulator::ByteCounts;
use crate::output::print_step;

const LINK_SAMPLE_INTERVAL: Duration = Duration::from_millis(10);
/// The number of fleet devices at which the arrival of the last checkpoint is observed.
const ARRIVAL_SAMPLE_SIZE: usize = 8;

/// The counters of one node at one time.
pub(super) struct NodeCounters {
    pub(super) status: Status,
    pub(super) confirmed_length: u64,
    /// From the emulator for a local node, with TLS framing; otherwise the node's own count.
    pub(super) bytes_received: u64,
    /// Empty for a node on another host.
    pub(super) threads: ThreadUsages,
    /// Zero for a node on another host.
    pub(super) disk_written_bytes: u64,
}

/// The traffic of each truck's uplink at one time.
pub(super) type LinkSample = (Instant, Vec<ByteCounts>);

/// The raw data of the timed part.
pub(super) struct Measurement {
    pub(super) warmup_start: Instant,
    pub(super) settled_time: Instant,
    pub(super) heal_time: Instant,
    /// When each node served the merged view.
    pub(super) completion_times: Vec<Instant>,
    /// What each node served from then until it was idle.
    pub(super) confirmed_lengths: ConfirmedLengths,
    /// When each device of a truck first served the work that it had missed.
    pub(super) catch_up_times: Vec<Instant>,
    /// A sample of the fleet.
    pub(super) arrival_nodes: Vec<usize>,
    /// When each of `arrival_nodes` held the whole backlog.
    pub(super) arrival_times: Vec<Instant>,
    /// The CPU time of this process, which includes the link emulator.
    pub(super) harness_cpu_seconds: f64,
    pub(super) before: Vec<NodeCounters>,
    pub(super) after: Vec<NodeCounters>,
    /// The first sample is from the heal, and the last from the end.
    pub(super) link_samples: Vec<LinkSample>,
    /// The traffic once every node is idle, which includes the reconciles that follow the merge.
    pub(super) idle_link_sample: LinkSample,
    pub(super) progress: Progress,
    pub(super) probes: ProbeResults,
    /// Empty without `--profile`.
    pub(super) profiles: Profiles,
    pub(super) fault: Option<FaultReport>,
    pub(super) light_camps: Option<LightReport>,
}

impl Benchmark {
    pub(super) async fn measure_merge(&self, setup: &Setup) -> anyhow::Result<Measurement> {
        let cluster = &self.cluster;
        let mut light_camps = self.connect_light_camps(setup).await?;
        let mut observer = Observer::start(cluster, setup).await?;
        let progress = observer.subscribe();
        shape_links(cluster, &setup.sync_groups, &self.fleet, &self.profile).await?;
        let min_length = setup.confirmed_length + setup.backlog_count;
        let wait_for_peers = cluster.map_clients(cluster.list_nodes(), |client| {
            wait_for_peer(client, min_length, progress.clone())
        });
        let recorder = LengthRecorder::start(cluster, cluster.list_nodes(), min_length);
        let stride = self.fleet.len().div_ceil(ARRIVAL_SAMPLE_SIZE).max(1);
        let arrival_nodes = Vec::from_iter(self.fleet.iter().copied().rev().step_by(stride));
        let wait_for_arrivals = cluster.map_clients(arrival_nodes.clone(), |client| {
            wait_for_arrival(client, setup.backlog_count, progress.clone())
        });
        let missed_length = setup.confirmed_length;
        let wait_for_catch_ups =
            cluster.map_clients(self.truck.iter().copied(), |client| async move {
                client.wait_for_confirmed_length(missed_length).await?;
                Ok(Instant::now())
            });
        let profiler = self.args.profile.then(|| Profiler::start(cluster));
        let warmup_start = Instant::now();
        let probes = self.start_probes().await?;
        if let Some(camps) = &mut light_camps {
            camps.start_writes(self.args.light_write_rate);
        }
        sleep(Duration::from_secs(self.args.warmup_seconds.into())).await;
        reset_peak_memory(cluster);
        let before = self.read_counters().await?;

        print_step(format_args!(
            "the truck returns with {} operations",
            setup.backlog_count
        ));
        let mut link_samples = vec![self.sample_links()];
        let initial_cpu_seconds = read_own_cpu_seconds();
        let light_bytes = light_camps
            .as_ref()
            .map_or(0, LightCamps::count_received_bytes);
        let heal_time = Instant::now();
        cluster.get_emulator().set_partition(&[]);
        let merge = async {
            tokio::try_join!(
                wait_for_peers,
                wait_for_arrivals,
                wait_for_catch_ups,
                self.inject_fault(setup, heal_time, progress.clone())
            )
        };
        let (completion_times, arrival_times, catch_up_times, fault) = tokio::select! {
            result = observer.supervise(merge) => result?,
            never = self.record_link_samples(&mut link_samples) => match never {},
        };
        link_samples.push(self.sample_links());
        let harness_cpu_seconds = read_own_cpu_seconds() - initial_cpu_seconds;
        print_step(format_args!(
            "every peer has merged after {:.2} s",
            heal_time.elapsed().as_secs_f64()
        ));

        let settled_time = warmup_start + Duration::from_secs(self.args.settle_seconds.into());
        let (length, mut light_report) = (progress.borrow().target_length.unwrap_or(0), None);
        if let Some(mut camps) = light_camps {
            camps.finish_writes(length).await?;
            light_report = Some(camps.build_report(settled_time..heal_time, light_bytes, length));
        }
        // Its polls would keep the hubs busy.
        drop(observer);
        let probes = probes.finish().await?;
        print_step("counting costs until every node is idle");
        wait_until_quiet(cluster).await?;
        let after = self.read_counters().await?;
        let progress = progress.borrow().clone();
        Ok(Measurement {
            warmup_start,
            settled_time,
            heal_time,
            completion_times,
            confirmed_lengths: recorder.finish()?,
            arrival_nodes,
            arrival_times,
            catch_up_times,
            harness_cpu_seconds,
            before,
            after,
            link_samples,
            idle_link_sample: self.sample_links(),
            progress,
            probes,
            profiles: profiler.map(|x| x.take_samples()).unwrap_or_default(),
            fault,
            light_camps: light_report,
        })
    }

    async fn connect_light_camps(&self, setup: &Setup) -> anyhow::Result<Option<LightCamps>> {
        if setup.light_members.is_empty() {
            return Ok(None);
        }
        let config = LightConfig {
            members: &setup.light_members,
            workload: &self.live_workload,
            confirmed: self
                .saved
                .copy_logs(|log| !setup.backlog_lengths.contains_key(log)),
            saved: &self.saved,
            clock_offset: Duration::from_secs_f64(self.clocks.get_fleet_seconds()),
        };
        LightCamps::connect(&self.cluster, config).await.map(Some)
    }

    async fn start_probes(&self) -> anyhow::Result<Probes> {
        let config = ProbeConfig {
            waits_for_decisions: false,
            nodes: self.fleet.clone(),
            write_rate: self.args.write_rate,
            workload: self.live_workload.clone(),
            saved: self.saved.clone(),
        };
        Probes::start(&self.cluster, config).await
    }

    async fn read_counters(&self) -> anyhow::Result<Vec<NodeCounters>> {
        let read = |client: NodeClient| async move {
            let confirmed_length = client.wait_for_confirmed_length(0).await?.confirmed_length;
            let status = client.wait_for_status(|_| true).await?;
            Ok(NodeCounters {
                bytes_received: status.bytes_received,
                confirmed_length,
                threads: ThreadUsages::new(),
                disk_written_bytes: 0,
                status,
            })
        };
        let mut counters = self
            .cluster
            .map_clients(self.cluster.list_nodes(), read)
            .await?;
        for node in self
            .cluster
            .list_nodes()
            .filter(|&node| self.cluster.get_nodes()[node].is_local())
        {
            counters[node].bytes_received =
                self.cluster.get_emulator().get_node_bytes(node).received;
            let pid = self.cluster.get_pid(node);
            counters[node].threads = pid.map(read_thread_usages).unwrap_or_default();
            counters[node].disk_written_bytes = pid.and_then(read_written_bytes).unwrap_or(0);
        }
        Ok(counters)
    }

    fn sample_links(&self) -> LinkSample {
        let sites: BTreeSet<&str> = self
            .truck
            .iter()
            .map(|&node| self.cluster.get_nodes()[node].site.as_str())
            .collect();
        (
            Instant::now(),
            sites
                .iter()
                .map(|site| self.cluster.get_emulator().get_uplink_bytes(site))
                .collect(),
        )
    }

    async fn record_link_samples(&self, samples: &mut Vec<LinkSample>) -> std::convert::Infallible {
        let mut timer = interval(LINK_SAMPLE_INTERVAL);
        loop {
            timer.tick().await;
            samples.push(self.sample_links());
        }
    }
}

fn read_own_cpu_seconds() -> f64 {
    read_cpu_seconds(std::process::id()).unwrap_or(0.0)
}
