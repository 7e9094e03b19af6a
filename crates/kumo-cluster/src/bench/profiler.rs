//! Samples the threads of local nodes from `/proc`, to show whether they compute, wait for the disk or sleep.

use std::collections::{BTreeMap, HashMap};
use std::convert::Infallible;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;

use super::threads::{NETWORK_THREAD, ThreadSample, read_threads};
use crate::launcher::Cluster;
use crate::records::append_record;

const HOST_RECORD_INTERVAL: Duration = Duration::from_secs(4);
pub(super) const MIN_INTERVAL: Duration = Duration::from_millis(400);
/// The profiler sleeps this many times as long as it works.
const IDLE_RATIO: u32 = 3;

/// The most active state among the threads of a process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum ProcessState {
    /// A thread has or awaits a core.
    Runnable,
    /// A thread is in uninterruptible sleep, as for the disk.
    Blocked,
    Asleep,
}

/// What one process did since its previous sample.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProcessSample {
    /// Unix times.
    period: Range<f64>,
    /// At the end of the period.
    state: ProcessState,
    /// By thread name, the microseconds on a core and in the run queue.
    threads: BTreeMap<String, [u64; 2]>,
}

/// The samples of each node, by name.
pub type Profiles = BTreeMap<String, Vec<ProcessSample>>;

/// Returns the seconds since the Unix epoch.
pub fn read_unix_time() -> f64 {
    (SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()).as_secs_f64()
}

/// Returns the Unix time of the past `instant`.
pub fn convert_to_unix_time(instant: tokio::time::Instant) -> f64 {
    read_unix_time() - instant.elapsed().as_secs_f64()
}

/// Samples the local nodes of a cluster until it is dropped.
pub struct Profiler {
    profiles: Arc<Mutex<Profiles>>,
    _task: JoinSet<anyhow::Result<()>>,
}

impl Profiler {
    pub fn start(cluster: &Arc<Cluster>) -> Self {
        Self::start_with_interval(cluster, MIN_INTERVAL)
    }

    /// Samples each node about once per `min_interval`.
    pub fn start_with_interval(cluster: &Arc<Cluster>, min_interval: Duration) -> Self {
        let (profiles, mut task) = (Arc::default(), JoinSet::new());
        task.spawn(record_samples(
            cluster.clone(),
            Arc::clone(&profiles),
            min_interval,
        ));
        Self {
            profiles,
            _task: task,
        }
    }

    /// Returns the samples since the previous call.
    pub fn take_samples(&self) -> Profiles {
        std::mem::take(&mut self.profiles.lock())
    }
}

/// One record of the file of `kumo cluster host --profile`.
#[derive(Default, Serialize, Deserialize)]
pub struct HostProfile {
    /// The samples since the previous record.
    pub profiles: Profiles,
    /// An error in the log of one of the host's nodes.
    pub logged_error: Option<String>,
}

/// Appends a [`HostProfile`] to the file at `path` every few seconds.
pub async fn write_host_profile(cluster: &Arc<Cluster>, path: &Path) -> anyhow::Result<Infallible> {
    let profiler = Profiler::start(cluster);
    loop {
        let record = HostProfile {
            profiles: profiler.take_samples(),
            logged_error: cluster.check_logs().err().map(|error| error.to_string()),
        };
        append_record(path, &record)?;
        tokio::time::sleep(HOST_RECORD_INTERVAL).await;
    }
}

/// A process's threads by id, and the Unix time at which they were read.
type Reading = (HashMap<u32, ThreadSample>, f64);

async fn record_samples(
    cluster: Arc<Cluster>,
    profiles: Arc<Mutex<Profiles>>,
    min_interval: Duration,
) -> anyhow::Result<()> {
    let mut previous_readings = HashMap::<usize, Reading>::new();
    loop {
        let get_process = |node| Some((node, cluster.get_pid(node)?));
        let processes = Vec::from_iter(cluster.list_nodes().filter_map(get_process));
        let read_process = |(node, pid)| (node, (read_threads(pid), read_unix_time()));
        let start = Instant::now();
        let read_all = move || HashMap::from_iter(processes.into_iter().map(read_process));
        let readings: HashMap<usize, Reading> = tokio::task::spawn_blocking(read_all).await?;
        for (node, reading) in &readings {
            if let Some(previous) = previous_readings.get(node) {
                let name = cluster.get_nodes()[*node].name.clone();
                let sample = compute_sample(previous, reading);
                profiles.lock().entry(name).or_default().push(sample);
            }
        }
        previous_readings = readings;
        // A random interval cannot stay in phase with the nodes' timers.
        let interval = min_interval.max(IDLE_RATIO * start.elapsed());
        tokio::time::sleep(interval.mul_f64(rand::random_range(0.5..1.5))).await;
    }
}

fn compute_sample((before, start): &Reading, (after, end): &Reading) -> ProcessSample {
    let mut threads = BTreeMap::<String, [u64; 2]>::new();
    for (id, thread) in after {
        let get_times = |thread: &ThreadSample| [thread.cpu_nanos, thread.queue_nanos];
        let (first, last) = (before.get(id).map_or([0; 2], get_times), get_times(thread));
        if first != last {
            let totals = threads.entry(thread.name.clone()).or_default();
            (0..2).for_each(|index| {
                totals[index] += last[index].saturating_sub(first[index]) / 1_000
            });
        }
    }
    let has_state = |state| after.values().any(|thread| thread.state == state);
    let state = match (has_state('R'), has_state('D')) {
        (true, _) => ProcessState::Runnable,
        (_, true) => ProcessState::Blocked,
        _ => ProcessState::Asleep,
    };
    ProcessSample {
        period: *start..*end,
        state,
        threads,
    }
}

/// How a group of nodes spent its time. A percentage of 100 is one core, or all of the time.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct TimeShares {
    node_count: usize,
    compute_percent: f64,
    /// The CPU time of the threads that run the sockets and HTTP.
    network_percent: f64,
    runnable_percent: f64,
    disk_percent: f64,
    asleep_percent: f64,
    /// The mean of a node, by thread name.
    cpu_seconds: BTreeMap<String, f64>,
    /// The same for the time in the run queue.
    queue_seconds: BTreeMap<String, f64>,
}

impl TimeShares {
    /// Sums the samples of each node within its period of Unix times. Returns `None` if there is none.
    pub fn compute<'a>(
        nodes: impl IntoIterator<Item = (&'a [ProcessSample], Range<f64>)>,
    ) -> Option<Self> {
        let (mut shares, mut state_seconds) = (Self::default(), [0.0; 3]);
        for (samples, period) in nodes.into_iter().filter(|(samples, _)| !samples.is_empty()) {
            shares.node_count += 1;
            for sample in samples {
                let Range { start, end } = sample.period;
                let seconds = end.min(period.end) - start.max(period.start);
                if seconds <= 0.0 {
                    continue;
                }
                state_seconds[sample.state as usize] += seconds;
                for (name, times) in &sample.threads {
                    let totals = [&mut shares.cpu_seconds, &mut shares.queue_seconds];
                    for (totals, &micros) in totals.into_iter().zip(times) {
                        *totals.entry(name.clone()).or_default() +=
                            micros as f64 / 1e6 * seconds / (end - start);
                    }
                }
            }
        }
        let total_seconds = Some(state_seconds.iter().sum::<f64>()).filter(|&sum| sum > 0.0)?;
        let compute_percent = |seconds: f64| 100.0 * seconds / total_seconds;
        let network_seconds = shares.cpu_seconds.get(NETWORK_THREAD).map_or(0.0, |x| *x);
        shares.network_percent = compute_percent(network_seconds);
        shares.compute_percent =
            compute_percent(shares.cpu_seconds.values().sum::<f64>() - network_seconds);
        [
            shares.runnable_percent,
            shares.disk_percent,
            shares.asleep_percent,
        ] = state_seconds.map(compute_percent);
        for seconds in (shares.cpu_seconds.values_mut()).chain(shares.queue_seconds.values_mut()) {
            *seconds /= shares.node_count as f64;
        }
        Some(shares)
    }

    /// Returns the shares, the CPU seconds and the run-queue seconds as three lines of text.
    pub fn format_lines(&self) -> [String; 3] {
        let format_threads = |seconds: &BTreeMap<String, f64>| {
            let mut threads = Vec::from_iter(seconds.iter().filter(|(_, x)| **x >= 0.005));
            threads.sort_by(|left, right| right.1.total_cmp(left.1));
            let parts = threads.iter().map(|(name, x)| format!("{name} {x:.2}"));
            Vec::from_iter(parts).join(", ")
        };
        [
            format!(
                "computing {:.1}%, sending {:.1}%; runnable {:.1}%, on disk {:.1}%, asleep {:.1}%",
                self.compute_percent,
                self.network_percent,
                self.runnable_percent,
                self.disk_percent,
                self.asleep_percent
            ),
            format!("CPU s: {}", format_threads(&self.cpu_seconds)),
            format!("run queue s: {}", format_threads(&self.queue_seconds)),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shares_count_the_part_of_each_sample_within_the_period() {
        let create_sample = |period, state, name: &str, micros| ProcessSample {
            period,
            state,
            threads: [(name.to_owned(), [micros, 0])].into(),
        };
        let samples = [
            create_sample(0.0..2.0, ProcessState::Runnable, "core", 2_000_000),
            create_sample(2.0..5.0, ProcessState::Asleep, "network", 500_000),
            create_sample(5.0..6.0, ProcessState::Blocked, "core", 900_000),
        ];
        let shares = TimeShares::compute([(&samples[..], 1.0..5.0)]).unwrap();
        assert_eq!(
            shares.format_lines()[..2],
            [
                "computing 25.0%, sending 12.5%; runnable 25.0%, on disk 0.0%, asleep 75.0%",
                "CPU s: core 1.00, network 0.50"
            ]
        );
        assert_eq!(TimeShares::compute([(&samples[..], 7.0..8.0)]), None);
    }
}
