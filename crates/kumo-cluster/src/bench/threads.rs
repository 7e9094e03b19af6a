//! The CPU time of a local process by thread, and its disk writes, from `/proc`.

use std::collections::{BTreeMap, HashMap};
use std::fs;
use std::path::Path;

use serde::Serialize;

/// `USER_HZ`, the unit of the times in `/proc`.
const TICKS_PER_SECOND: f64 = 100.0;

/// The name of the threads that run the sockets and HTTP.
pub const NETWORK_THREAD: &str = "network";

/// The state and the counters of one thread.
pub struct ThreadSample {
    /// The name without `kumo-`.
    pub name: String,
    /// The kernel's letter, such as `R` for runnable and `D` for uninterruptible sleep.
    pub state: char,
    /// The time on a core.
    pub cpu_nanos: u64,
    /// The time in the run queue.
    pub queue_nanos: u64,
    run_count: u64,
}

/// What the threads with one name have used.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct ThreadUsage {
    /// User and system time.
    pub cpu_seconds: f64,
    /// How often a thread was put on a core.
    pub run_count: f64,
}

/// The usage of one process by thread name.
pub type ThreadUsages = BTreeMap<String, ThreadUsage>;

/// Reads the usage of the running threads of the process `pid`. It is empty without `/proc`.
pub fn read_thread_usages(pid: u32) -> ThreadUsages {
    let mut usages = ThreadUsages::new();
    for thread in read_threads(pid).into_values() {
        let total = usages.entry(thread.name).or_default();
        total.cpu_seconds += thread.cpu_nanos as f64 / 1e9;
        total.run_count += thread.run_count as f64;
    }
    usages
}

/// Reads the running threads of the process `pid`, by id.
pub fn read_threads(pid: u32) -> HashMap<u32, ThreadSample> {
    let read_task = |task: fs::DirEntry| {
        let id = task.file_name().to_str()?.parse().ok()?;
        Some((id, read_thread(&task.path(), id == pid)?))
    };
    let tasks = fs::read_dir(format!("/proc/{pid}/task"));
    let tasks = tasks.into_iter().flatten().flatten();
    tasks.filter_map(read_task).collect()
}

/// Reads the number of bytes that the process `pid` has caused to be written to block devices.
pub fn read_written_bytes(pid: u32) -> Option<u64> {
    let text = fs::read_to_string(format!("/proc/{pid}/io")).ok()?;
    let mut lines = text.lines();
    lines.find_map(|line| line.strip_prefix("write_bytes: ")?.parse().ok())
}

/// Reads the user and system time of the process `pid`, its ended threads included.
pub fn read_cpu_seconds(pid: u32) -> Option<f64> {
    let text = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let fields = text.rsplit_once(')')?.1.split_whitespace();
    let ticks = fields
        .skip(11)
        .take(2)
        .map(|field| field.parse::<f64>().ok());
    Some(ticks.sum::<Option<f64>>()? / TICKS_PER_SECOND)
}

/// Reads the resident anonymous memory of the process `pid`.
pub fn read_private_bytes(pid: u32) -> Option<u64> {
    let text = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let value = text
        .lines()
        .find_map(|line| line.strip_prefix("RssAnon:"))?;
    let kibibytes: u64 = value.split_whitespace().next()?.parse().ok()?;
    Some(kibibytes << 10)
}

fn read_thread(task_directory: &Path, is_main: bool) -> Option<ThreadSample> {
    let status = fs::read_to_string(task_directory.join("stat")).ok()?;
    let (name, fields) = status.split_once('(')?.1.rsplit_once(") ")?;
    let statistics = fs::read_to_string(task_directory.join("schedstat")).ok()?;
    let mut numbers = statistics.split_whitespace().map(str::parse);
    Some(ThreadSample {
        // The main thread has the program's name, and runs the sockets of a device.
        name: (name
            .strip_prefix("kumo-")
            .filter(|_| !is_main)
            .unwrap_or(NETWORK_THREAD))
        .to_owned(),
        state: fields.chars().next()?,
        cpu_nanos: numbers.next()?.ok()?,
        queue_nanos: numbers.next()?.ok()?,
        run_count: numbers.next()?.ok()?,
    })
}

/// Returns the mean increase of each thread's usage over `(before, after)` pairs of processes.
pub fn compute_mean_increases(processes: &[(&ThreadUsages, &ThreadUsages)]) -> ThreadUsages {
    let mut means = ThreadUsages::new();
    let process_count = processes.len() as f64;
    for (before, after) in processes {
        for (name, end) in *after {
            let start = before.get(name).copied().unwrap_or_default();
            let mean = means.entry(name.clone()).or_default();
            mean.cpu_seconds += (end.cpu_seconds - start.cpu_seconds).max(0.0) / process_count;
            mean.run_count += (end.run_count - start.run_count).max(0.0) / process_count;
        }
    }
    means
}

/// Lists the threads that used at least a millisecond, busiest first.
pub fn format_thread_usages(usages: &ThreadUsages) -> String {
    let mut usages: Vec<_> = usages.iter().collect();
    usages.retain(|(_, usage)| usage.cpu_seconds >= 0.001);
    usages.sort_by(|(_, left), (_, right)| right.cpu_seconds.total_cmp(&left.cpu_seconds));
    let format_usage = |(name, usage): (&String, &ThreadUsage)| {
        format!(
            "{name} {:.3} s in {:.0} runs",
            usage.cpu_seconds, usage.run_count
        )
    };
    let parts: Vec<_> = usages.into_iter().map(format_usage).collect();
    parts.join(", ")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn mean_counts_a_thread_that_started_later_from_zero() {
        let create_usages = |cpu_seconds, run_count| {
            ThreadUsages::from([(
                "core".to_owned(),
                ThreadUsage {
                    cpu_seconds,
                    run_count,
                },
            )])
        };
        let (empty, first, second) = (
            ThreadUsages::new(),
            create_usages(1.0, 4.0),
            create_usages(3.0, 6.0),
        );
        let means = compute_mean_increases(&[(&empty, &first), (&first, &second)]);
        assert_eq!(format_thread_usages(&means), "core 1.500 s in 3 runs");
    }
}
