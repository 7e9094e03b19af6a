//! When each stage of the merge began and ended.

use serde::Serialize;
use tokio::time::Instant;

use super::measure::Measurement;
use crate::bench::statistics::Samples;

/// One event, in seconds from the heal.
#[derive(Debug, Serialize)]
pub(super) struct Stage {
    pub(super) stage: &'static str,
    pub(super) seconds: f64,
}

/// Lists the events in the order in which they happened. The samples are the completion times. `final_times` says when
/// the same groups had the last reconcile.
pub(super) fn build_timeline(
    measurement: &Measurement,
    backlog_count: u64,
    [hubs, fleet, truck]: [&Samples; 3],
    final_times: [Option<Instant>; 3],
) -> Vec<Stage> {
    let find_time = |series: &[(Instant, u64)], threshold: u64| {
        let sample = series.iter().find(|(_, count)| *count >= threshold.max(1));
        sample.map(|(time, _)| measurement.compute_seconds(*time))
    };
    let find_percentage = |series: &[(Instant, u64)], percent: u64| {
        find_time(series, series.last()?.1 * percent / 100)
    };
    let upload = measurement.list_link_bytes(|bytes| bytes.sent);
    let download = measurement.list_link_bytes(|bytes| bytes.received);
    let progress = &measurement.progress;
    let confirmed: Vec<_> = progress.list_checkpoints().collect();
    let arrivals = measurement.arrival_times.iter();
    let arrivals: Samples = arrivals
        .map(|time| measurement.compute_seconds(*time))
        .collect();
    let find_arrival =
        |percent| (arrivals.get_count() > 0).then(|| arrivals.get_percentile(percent));
    let final_seconds = final_times.map(|time| Some(measurement.compute_seconds(time?)));
    let stages = [
        ("connect: first byte at a hub", find_percentage(&upload, 0)),
        ("upload: 2% of the bytes", find_percentage(&upload, 2)),
        ("upload: 98% of the bytes", find_percentage(&upload, 98)),
        (
            "verify: a hub has stored 99%",
            find_time(&progress.stored_counts, backlog_count * 99 / 100),
        ),
        (
            "order: a hub has ordered 99%",
            find_time(&progress.ordered_counts, backlog_count * 99 / 100),
        ),
        ("confirm: first operation", find_percentage(&confirmed, 0)),
        ("confirm: half", find_percentage(&confirmed, 50)),
        ("confirm: all", find_percentage(&confirmed, 100)),
        ("fan-out: at half of the sampled devices", find_arrival(50)),
        ("fan-out: at all of them", find_arrival(100)),
        ("apply: last hub", Some(hubs.get_max())),
        ("apply: first fleet device", Some(fleet.get_percentile(0))),
        ("apply: half of the fleet", Some(fleet.get_percentile(50))),
        ("apply: last fleet device", Some(fleet.get_max())),
        ("catch-up: 2% of the bytes", find_percentage(&download, 2)),
        ("catch-up: 98% of the bytes", find_percentage(&download, 98)),
        (
            "catch-up: first truck device",
            Some(truck.get_percentile(0)),
        ),
        ("catch-up: last truck device", Some(truck.get_max())),
        ("final: last hub", final_seconds[0]),
        ("final: last fleet device", final_seconds[1]),
        ("final: last truck device", final_seconds[2]),
    ];
    let stages = stages.into_iter();
    let mut timeline: Vec<Stage> = stages
        .filter_map(|(stage, seconds)| {
            Some(Stage {
                stage,
                seconds: seconds?,
            })
        })
        .collect();
    timeline.sort_by(|left, right| left.seconds.total_cmp(&right.seconds));
    timeline
}
