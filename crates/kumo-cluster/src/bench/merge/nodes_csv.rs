//! When each node finished each phase of the merge, as CSV.

use std::fmt::Write;
use std::time::SystemTime;

use anyhow::Context;
use tokio::time::Instant;

use super::Benchmark;
use super::measure::Measurement;

const HEADER: &str = "name,site,pid,heal_unix_seconds,arrival_seconds,catch_up_seconds,merge_seconds,received_bytes\n";

impl Benchmark {
    /// Replaces the content of the file that `--nodes-csv` names, if any.
    pub(super) fn write_nodes_csv(&self, content: &str) -> anyhow::Result<()> {
        self.args.nodes_csv.as_ref().map_or(Ok(()), |path| {
            std::fs::write(path, content)
                .with_context(|| format!("cannot write --nodes-csv {}", path.display()))
        })
    }

    /// Formats one row per node. A cell is empty if the phase was not observed at that node.
    pub(super) fn format_nodes_csv(&self, measurement: &Measurement) -> String {
        let unix_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let heal_seconds = unix_time.as_secs_f64() - measurement.compute_seconds(Instant::now());
        let mut output = HEADER.to_owned();
        for (index, node) in self.cluster.get_nodes().iter().enumerate() {
            let format_time = |nodes: &[usize], times: &[Instant]| {
                let time = nodes.iter().zip(times).find(|(node, _)| **node == index);
                time.map(|(_, time)| format!("{:.3}", measurement.compute_seconds(*time)))
                    .unwrap_or_default()
            };
            let pid = node.is_local().then(|| self.cluster.get_pid(index));
            let [before, after] =
                [&measurement.before, &measurement.after].map(|nodes| nodes[index].bytes_received);
            let _ = writeln!(
                output,
                "{},{},{},{heal_seconds:.3},{},{},{:.3},{}",
                node.name,
                node.site,
                pid.flatten().map(|pid| pid.to_string()).unwrap_or_default(),
                format_time(&measurement.arrival_nodes, &measurement.arrival_times),
                format_time(&self.truck, &measurement.catch_up_times),
                measurement.compute_seconds(measurement.completion_times[index]),
                after.saturating_sub(before),
            );
        }
        output
    }
}
