//! The timed part: heals the partition, and observes the nodes until the stock is final.

use std::time::Duration;

use anyhow::Context;
use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use tokio::time::{interval, timeout};

use super::Benchmark;
use super::links::LinkState;
use super::observer::Observer;
use super::recording::{CampRecord, NodeRecord, ProbeRecord, Recording};
use super::report::TimelineRow;
use super::setup::Setup;
use crate::bench::finality::LengthRecorder;
use crate::bench::probe::{ProbeConfig, Probes};
use crate::bench::profiler::{Profiler, convert_to_unix_time, read_unix_time};
use crate::bench::threads::read_threads;
use crate::bench::{reset_peak_memory, wait_until_idle};
use crate::names::{format_camp_name, parse_camp_index};
use crate::output::print_step;

/// Every host has the request before its time.
const HOST_HEAL_DELAY_SECONDS: f64 = 1.0;
const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);
const RECONCILED_POLL_INTERVAL: Duration = Duration::from_millis(500);

impl Benchmark {
    /// Returns what was observed, also if the merge has failed.
    pub(super) async fn measure_merge(&self, setup: &Setup) -> anyhow::Result<Recording> {
        let cluster = &self.cluster;
        self.pin_nodes()?;
        reset_peak_memory(cluster);
        let profiler = Profiler::start(cluster);
        let observer = Observer::start(cluster, setup, self.create_recording(setup)).await?;
        let min_length = setup.status.confirmed_length + u64::from(self.args.operations);
        let recorder = LengthRecorder::start(cluster, cluster.list_nodes(), min_length);
        let config = ProbeConfig {
            waits_for_decisions: setup.status.lag_entry_count.is_some(),
            nodes: cluster.list_devices().collect(),
            write_rate: self.args.write_rate,
            workload: self.workload.clone(),
            saved: self.saved.clone(),
        };
        let probes = Probes::start(cluster, config).await?;
        let probe_results = probes.get_results();
        self.run_stage("the heal", self.heal_links(&observer))
            .await?;
        let observe = async {
            cluster.supervise(self.wait_for_merge(&observer)).await?;
            print_step("every peer has merged; waiting for the last reconcile");
            let finish = self.wait_until_final(&observer, probes, &recorder);
            self.run_stage("the final stock", finish).await
        };
        let result = observe.await;
        let mut recording = observer.finish();
        recording.is_idle = matches!(result, Ok(true));
        recording.error = result.err().map(|error| format!("{error:#}"));
        recording.add_profiles(profiler.take_samples());
        if let Some(hosts) = &self.hosts {
            recording.add_profiles(hosts.take_report().await.profiles);
        }
        for (node, lengths) in (recording.nodes.iter_mut()).zip(recorder.finish()?.into_nodes()) {
            let convert = |(length, time)| (length, convert_to_unix_time(time));
            node.confirmed_lengths = lengths.into_iter().map(convert).collect();
        }
        let probes = probe_results.list_measurements().into_iter();
        recording.probes.extend(probes.map(|probe| ProbeRecord {
            kind: probe.kind,
            node: probe.node,
            start_time: convert_to_unix_time(probe.start),
            latency_seconds: probe.latency.map(|latency| latency.as_secs_f64()),
        }));
        Ok(recording)
    }

    fn create_recording(&self, setup: &Setup) -> Recording {
        let create_camp = |index| {
            let site = format_camp_name(index);
            let uplink = self.profile.get_camp_uplink(&site);
            CampRecord {
                operation_count: self.layout.count_camp_operations(index) as u64,
                last_checkpoint_index: None,
                has_mixed_uplink: self.profile.has_mixed_uplink(&site),
                round_trip_seconds: uplink.round_trip.as_secs_f64(),
                rates: [uplink.up_rate, uplink.down_rate],
            }
        };
        let nodes = self.cluster.get_nodes().iter().map(|node| NodeRecord {
            name: node.name.clone(),
            camp_index: parse_camp_index(&node.site),
            ..NodeRecord::default()
        });
        Recording {
            nodes: nodes.collect(),
            camps: (0..self.args.camps).map(create_camp).collect(),
            hub_rate: self.profile.hub_link.up_rate,
            initial_length: setup.status.confirmed_length,
            initial_checkpoint_count: setup.status.checkpoint_count,
            entries_per_signature: self.args.entries_per_signature,
            is_heal_time_estimated: !self.controls_links(),
            emulated_member_count: self.cluster.get_plan().emulated_members_per_camp
                * self.args.camps,
            has_host_emulators: self.hosts.is_some(),
            ..Recording::default()
        }
    }

    async fn heal_links(&self, observer: &Observer) -> anyhow::Result<()> {
        let mut heal_time = read_unix_time();
        if self.controls_links() {
            heal_time += self.hosts.as_ref().map_or(0.0, |_| HOST_HEAL_DELAY_SECONDS);
            self.set_link_state(LinkState::Healed { time: heal_time })
                .await?;
        } else {
            print_step("heal the camps' links now, and note the Unix time");
            let find_link = |recording: &Recording| recording.find_hub_time(|x| x.has_uplink);
            (observer.wait_until(|recording| find_link(recording).is_some())).await;
            heal_time = find_link(&observer.lock_recording()).unwrap_or(heal_time);
        }
        observer.lock_recording().heal_time = heal_time;
        print_step(format_args!("{} camps return", self.camps.len()));
        Ok(())
    }

    async fn wait_for_merge(&self, observer: &Observer) -> anyhow::Result<()> {
        let is_merged = |recording: &Recording| {
            let length = recording.find_target_length().unwrap_or(u64::MAX);
            (recording.nodes.iter())
                .all(|node| node.is_lost || node.find_status(f64::MAX).confirmed_length >= length)
        };
        let print_progress = async {
            let mut timer = interval(PROGRESS_INTERVAL);
            print_step(TimelineRow::HEADER);
            loop {
                timer.tick().await;
                print_step(TimelineRow::new(
                    &observer.lock_recording(),
                    read_unix_time(),
                ));
            }
        };
        let merge = async {
            self.inject_fault(observer).await?;
            observer.wait_until(is_merged).await;
            Ok(())
        };
        let seconds = self.args.merge_timeout_seconds;
        tokio::select! {
            result = timeout(Duration::from_secs(seconds.into()), merge) => {
                result.ok().with_context(|| format!("not every peer has merged after {seconds} s"))?
            }
            never = print_progress => never,
        }
    }

    /// Ends the fresh writes, and waits until every node has all that the hubs write afterwards. Returns `false` if they
    /// may write more.
    async fn wait_until_final(
        &self,
        observer: &Observer,
        probes: Probes,
        recorder: &LengthRecorder,
    ) -> anyhow::Result<bool> {
        let cluster = &self.cluster;
        probes.finish().await?;
        let is_running =
            |&hub: &usize| observer.lock_recording().nodes[hub].is_running(read_unix_time());
        let hubs = Vec::from_iter(cluster.list_hubs().filter(is_running));
        let idle_timeout = Duration::from_secs(self.args.final_timeout_seconds.into());
        // Hubs stay busy with their indexes long after the last reconcile.
        let is_idle = tokio::select! {
            is_idle = wait_until_idle(cluster, hubs.clone(), idle_timeout) => is_idle?,
            result = self.wait_until_reconciled(&hubs) => result.map(|()| true)?,
        };
        let statuses = cluster.fetch_statuses(hubs.clone()).await?;
        let length = statuses.iter().map(|status| status.confirmed_length).max();
        let nodes = Vec::from_iter(hubs.into_iter().chain(cluster.list_devices()));
        (recorder.wait_for_length(&nodes, length.unwrap_or(0))).await;
        Ok(is_idle)
    }

    /// Waits until the hub that reconciles has nothing to do at the greatest length of `hubs`.
    async fn wait_until_reconciled(&self, hubs: &[usize]) -> anyhow::Result<()> {
        let mut timer = interval(RECONCILED_POLL_INTERVAL);
        loop {
            timer.tick().await;
            let statuses = self.cluster.fetch_statuses(hubs.to_vec()).await?;
            let length = statuses.iter().map(|status| status.length).max();
            if (statuses.iter()).any(|status| status.reconciled_length >= length) {
                return Ok(());
            }
        }
    }

    /// Applies `--hub-cores` to every thread of every node.
    fn pin_nodes(&self) -> anyhow::Result<()> {
        let Some(hub_core_count) = self.args.hub_cores.map(usize::from) else {
            return Ok(());
        };
        let cores = list_own_cores()?;
        let (hub_cores, device_cores) = cores.split_at(hub_core_count);
        let cluster = &self.cluster;
        for (nodes, cores) in [
            (cluster.list_hubs(), hub_cores),
            (cluster.list_devices(), device_cores),
        ] {
            let mut set = CpuSet::new();
            cores.iter().for_each(|&core| set.set(core));
            let threads = nodes.filter_map(|node| cluster.get_pid(node));
            for id in threads.flat_map(|pid| read_threads(pid).into_keys()) {
                // The thread may have ended.
                let _ = sched_setaffinity(Pid::from_raw(id as i32), &set);
            }
        }
        Ok(())
    }
}

/// Returns the cores on which this process may run.
pub(super) fn list_own_cores() -> std::io::Result<Vec<usize>> {
    let cores = sched_getaffinity(None)?;
    Ok((0..CpuSet::MAX_CPU)
        .filter(|&core| cores.is_set(core))
        .collect())
}
