//! The figures of the light camps. `docs/benchmarks.md` defines each of them.

use std::fmt;
use std::ops::{Range, RangeBounds};

use serde::Serialize;
use tokio::time::Instant;

use super::camp::Observations;
use super::{CampHandle, LightCamps};
use crate::bench::statistics::Samples;

#[derive(Clone, Debug, Serialize)]
pub(in crate::bench) struct LightReport {
    camp_count: usize,
    quic_camp_count: usize,
    uplink_change_count: usize,
    seconds_p50: f64,
    pub seconds_max: f64,
    bytes_per_camp: u64,
    write_count: usize,
    confirm_latency_ms_p50: f64,
    confirm_latency_ms_p99: f64,
    confirm_latency_ms_p99_by_second: Vec<f64>,
    warmup_confirm_latency_ms_p99: f64,
}

impl Observations {
    /// When the camp first had a certificate for `confirmed_length` entries.
    pub fn find_arrival(&self, confirmed_length: u64) -> Option<Instant> {
        let index = self
            .lengths
            .partition_point(|(length, _)| *length < confirmed_length);
        self.lengths.get(index).map(|(_, time)| *time)
    }
}

/// Returns the milliseconds of the writes that started during `period`.
fn select_latencies(camps: &[CampHandle], period: impl RangeBounds<Instant>) -> Samples {
    let latencies = camps
        .iter()
        .flat_map(|camp| camp.observations.lock().latencies.clone());
    latencies
        .filter(|(start, _)| period.contains(start))
        .map(|(_, latency)| latency.as_millis() as f64)
        .collect()
}

impl LightCamps {
    /// Describes the merge that followed `warmup` and ended at `confirmed_length`. The camps had received
    /// `initial_bytes` at its start.
    pub fn build_report(
        &self,
        warmup: Range<Instant>,
        initial_bytes: u64,
        confirmed_length: u64,
    ) -> LightReport {
        let (byte_count, camps, start) = (
            self.count_received_bytes() - initial_bytes,
            self.camps.lock(),
            warmup.end,
        );
        let arrivals = camps
            .iter()
            .filter_map(|camp| camp.observations.lock().find_arrival(confirmed_length));
        let (seconds, latencies) = (
            Samples::from_iter(arrivals.map(|time| (time - start).as_secs_f64())),
            select_latencies(&camps, start..),
        );
        let get_time = |second| start + std::time::Duration::from_secs(second);
        LightReport {
            camp_count: camps.len(),
            quic_camp_count: camps
                .iter()
                .filter(|camp| camp.transport.list_links().iter().any(|link| link.is_quic))
                .count(),
            uplink_change_count: camps
                .iter()
                .map(|camp| camp.observations.lock().uplink_count - 1)
                .sum(),
            seconds_p50: seconds.get_percentile(50),
            seconds_max: seconds.get_max(),
            bytes_per_camp: byte_count / camps.len() as u64,
            write_count: latencies.get_count(),
            confirm_latency_ms_p50: latencies.get_percentile(50),
            confirm_latency_ms_p99: latencies.get_percentile(99),
            confirm_latency_ms_p99_by_second: (0..seconds.get_max().ceil() as u64)
                .map(|second| {
                    select_latencies(&camps, get_time(second)..get_time(second + 1))
                        .get_percentile(99)
                })
                .collect(),
            warmup_confirm_latency_ms_p99: select_latencies(&camps, warmup).get_percentile(99),
        }
    }
}

impl fmt::Display for LightReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{} merged in {:.2} s; write to confirmed p50 {} ms, p99 {} ms",
            self.camp_count,
            self.seconds_max,
            self.confirm_latency_ms_p50,
            self.confirm_latency_ms_p99
        )
    }
}
