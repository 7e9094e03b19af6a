//! Where the nodes' time went, with `--profile`.

use std::collections::BTreeMap;

use super::super::Benchmark;
use super::super::measure::Measurement;
use crate::bench::profiler::{TimeShares, convert_to_unix_time};
use crate::bench::statistics::Samples;

impl Benchmark {
    /// Returns the shares of each group. A node counts until it has merged, or until 90% of all nodes have.
    pub(super) fn compute_time_shares(
        &self,
        measurement: &Measurement,
    ) -> BTreeMap<&'static str, TimeShares> {
        let ends = measurement.completion_times.iter().copied();
        let ends = Vec::from_iter(ends.map(convert_to_unix_time));
        let start = convert_to_unix_time(measurement.heal_time);
        let p90 = Samples::from_iter(ends.iter().copied()).get_percentile(90);
        let compute_shares = |(name, nodes): (_, &[usize])| {
            let samples = nodes.iter().filter_map(|&node| {
                let samples = measurement
                    .profiles
                    .get(&self.cluster.get_nodes()[node].name)?;
                Some((&samples[..], start..ends[node].min(p90)))
            });
            Some((name, TimeShares::compute(samples)?))
        };
        let hubs = Vec::from_iter(self.cluster.list_hubs());
        let groups = [
            ("hubs", &hubs[..]),
            ("fleet", &self.fleet),
            ("truck", &self.truck),
        ];
        groups.into_iter().filter_map(compute_shares).collect()
    }
}
