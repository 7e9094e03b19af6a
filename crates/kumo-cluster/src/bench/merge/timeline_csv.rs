//! The progress of the merge against time, as CSV.

use std::fmt::Write;
use std::time::Duration;

use anyhow::Context;
use tokio::time::Instant;

use super::Benchmark;
use super::measure::Measurement;

const ROW_INTERVAL: Duration = Duration::from_millis(100);

/// A column's name, and its values by ascending time. It is 0 before the first one.
type Column = (&'static str, Vec<(Instant, u64)>);

impl Benchmark {
    /// Replaces the content of the file that `--timeline-csv` names, if any.
    pub(super) fn write_timeline_csv(&self, content: &str) -> anyhow::Result<()> {
        self.args.timeline_csv.as_ref().map_or(Ok(()), |path| {
            std::fs::write(path, content)
                .with_context(|| format!("cannot write --timeline-csv {}", path.display()))
        })
    }

    pub(super) fn format_timeline_csv(&self, measurement: &Measurement) -> String {
        let count_merged = |nodes: &[usize]| {
            let mut times =
                Vec::from_iter(nodes.iter().map(|&node| measurement.completion_times[node]));
            times.sort_unstable();
            times.into_iter().zip(1..).collect()
        };
        let uploaded = measurement.list_link_bytes(|bytes| bytes.sent);
        let downloaded = measurement.list_link_bytes(|bytes| bytes.received);
        let confirmed = measurement.progress.list_checkpoints().collect();
        let hubs = Vec::from_iter(self.cluster.list_hubs());
        let columns = [
            ("uploaded_bytes", uploaded),
            ("downloaded_bytes", downloaded),
            ("confirmed_operations", confirmed),
            ("merged_hubs", count_merged(&hubs)),
            ("merged_fleet_devices", count_merged(&self.fleet)),
            ("merged_truck_devices", count_merged(&self.truck)),
        ];
        format_columns(measurement.heal_time, &columns)
    }
}

/// Formats one row per [`ROW_INTERVAL`] from `start`, until every column has its last value.
fn format_columns(start: Instant, columns: &[Column]) -> String {
    let names = Vec::from_iter(columns.iter().map(|(name, _)| *name));
    let mut output = format!("seconds,{}\n", names.join(","));
    let last_samples = columns.iter().filter_map(|(_, samples)| samples.last());
    let end = last_samples.fold(start, |end, (time, _)| end.max(*time));
    let mut time = start;
    while time < end + ROW_INTERVAL {
        let format_value = |(_, samples): &Column| {
            let count = samples.partition_point(|(sample_time, _)| *sample_time <= time);
            let sample = samples[..count].last();
            sample.map_or(0, |(_, value)| *value).to_string()
        };
        let values = Vec::from_iter(columns.iter().map(format_value)).join(",");
        let _ = writeln!(output, "{:.1},{values}", (time - start).as_secs_f64());
        time += ROW_INTERVAL;
    }
    output
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_row_has_the_latest_value_of_each_column() {
        let start = Instant::now();
        let at = |milliseconds| start + Duration::from_millis(milliseconds);
        let columns = [
            ("bytes", vec![(at(0), 1), (at(20), 5), (at(100), 9)]),
            ("peers", vec![(at(250), 2)]),
            ("empty", Vec::new()),
        ];
        assert_eq!(
            format_columns(start, &columns),
            "seconds,bytes,peers,empty\n0.0,1,0,0\n0.1,9,0,0\n0.2,9,0,0\n0.3,9,2,0\n"
        );
    }
}
