//! The eight invariants of overload, as measurements with limits.

use std::fmt;
use std::time::Duration;

use kumo_log::work::WorkKind;

use super::timeline::Timeline;
use super::workload::PACKED_ENTRY_BYTES;
use super::{HubFault, OverloadScenario};
use crate::cluster::NodeUsage;
use crate::{Cluster, Property, Resources, Statistics, Violation};

pub(crate) const MAX_CORE_STEP: Duration = Duration::from_millis(50);
/// Runs and the limit on fresh writes are not scaled, so the batch of one step has only this many times fewer entries than a real one.
const STEP_SCALE: u32 = 32;
/// How soon after a fault the throughput must be back, and the longest that confirmation may stand still.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(5);
/// From the admission of an entry until its credit returns: five one-way delays between hubs.
const CREDIT_CYCLE: Duration = Duration::from_millis(250);
/// The share of the capacity that a merge must reach.
const MIN_EFFICIENCY: f64 = 0.8;
/// The longest time from storing a snapshot to showing it. The rows of a run take far less.
const INSTALLATION_TIMEOUT: Duration = Duration::from_secs(2);

/// What must hold however much work arrives.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Invariant {
    /// While a majority is connected, a hub stores at most the window of unconfirmed entries, and one batch per hub.
    BoundedTail,
    /// While a majority is connected, the hubs keep their quorum, and neither anchor nor spread unconfirmed entries.
    NoFalseOutage,
    /// A step of a core thread decodes no spilled block, and on a hub takes 50 ms at most.
    BoundedSteps,
    /// A node decodes and applies each entry a few times at most.
    LinearWork,
    /// A control message between hubs waits behind bulk data for a quarter of the election timeout at most.
    ControlFirst,
    /// A hub sends the others its own intake, and relays only after a fault or for a hub with a slow uplink.
    BalancedEgress,
    /// A view installs a stored snapshot at once.
    SnapshotPreempts,
    /// The hubs confirm at 80% of their capacity, also from 5 s after a fault on.
    Recovery,
}

/// One figure of a run.
#[derive(Clone, Debug, PartialEq)]
struct Measurement {
    invariant: Invariant,
    name: &'static str,
    value: f64,
    /// The greatest valid value, unless the run's fault exempts it.
    limit: Option<f64>,
}

impl Measurement {
    fn is_violated(&self) -> bool {
        self.limit.is_some_and(|limit| self.value > limit)
    }
}

impl fmt::Display for Measurement {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let round = |value: f64| (value * 100.0).round() / 100.0;
        write!(formatter, "{}: {}", self.name, round(self.value))?;
        match self.limit {
            Some(limit) => write!(formatter, ", limit {}", round(limit)),
            None => Ok(()),
        }
    }
}

/// The measurements of an overload run.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct OverloadReport {
    /// What happened in the run.
    pub statistics: Statistics,
    /// When every device showed all writes as confirmed.
    pub devices_merged_at: Option<Duration>,
    measurements: Vec<Measurement>,
}

fn find_max(nodes: &[NodeUsage], measure: impl Fn(&NodeUsage) -> f64) -> f64 {
    nodes.iter().map(measure).fold(0.0, f64::max)
}

fn to_milliseconds(duration: Duration) -> f64 {
    duration.as_secs_f64() * 1000.0
}

impl OverloadReport {
    /// Fails if a measurement of `invariant` is above its limit.
    pub fn check_invariant(&self, invariant: Invariant) -> Result<(), Violation> {
        self.check_measurements(|measurement| measurement.invariant == invariant)
    }

    /// Fails if any measurement is above its limit.
    pub fn check_invariants(&self) -> Result<(), Violation> {
        self.check_measurements(|_| true)
    }

    fn check_measurements(
        &self,
        is_checked: impl Fn(&Measurement) -> bool,
    ) -> Result<(), Violation> {
        let violated =
            (self.measurements.iter()).filter(|item| is_checked(item) && item.is_violated());
        let texts = Vec::from_iter(violated.clone().map(Measurement::to_string));
        violated.into_iter().next().map_or(Ok(()), |first| {
            Err(Violation {
                property: Property::Overload(first.invariant),
                message: texts.join("; "),
            })
        })
    }

    pub(super) fn new(scenario: &OverloadScenario, cluster: &Cluster, timeline: &Timeline) -> Self {
        let (hubs, devices) = cluster.usage.nodes.split_at(scenario.hub_count);
        let run = Run {
            scenario,
            resources: scenario.build_resources(),
            timeline,
            hubs,
            devices,
            entry_count: (timeline.entry_count + timeline.fresh_count) as f64,
        };
        let mut report = Self {
            devices_merged_at: timeline.devices_merged_at,
            ..Self::default()
        };
        report.measure_tails(&run);
        report.measure_work(&run);
        report.measure_uplinks(&run);
        report.measure_progress(&run);
        report
    }

    fn add_measurement(
        &mut self,
        invariant: Invariant,
        name: &'static str,
        value: f64,
        limit: impl Into<Option<f64>>,
    ) {
        let limit = limit.into();
        self.measurements.push(Measurement {
            invariant,
            name,
            value,
            limit,
        });
    }

    fn measure_tails(&mut self, run: &Run<'_>) {
        use Invariant::{BoundedTail, NoFalseOutage};
        let (timeline, is_connected) = (run.timeline, !run.timeline.has_outage);
        let batch_count: u64 = run.hubs.iter().map(|hub| hub.max_intake_step).sum();
        let limit = (run.scenario.get_window_entries() + batch_count + timeline.fresh_count) as f64;
        let value = find_max(run.hubs, |hub| hub.max_tail_count as f64);
        self.add_measurement(
            BoundedTail,
            "unconfirmed entries on a hub",
            value,
            is_connected.then_some(limit),
        );
        let value = timeline.anchor_count as f64;
        self.add_measurement(NoFalseOutage, "anchors", value, is_connected.then_some(0.0));
        let value = find_max(run.hubs, |hub| hub.tentative_bytes as f64) / run.get_log_bytes();
        self.add_measurement(
            NoFalseOutage,
            "unconfirmed bytes from a hub to its camps, per log byte",
            value,
            is_connected.then_some(0.1),
        );
        let is_intact = timeline.fault.is_none();
        let value = timeline.no_quorum_duration.as_secs_f64();
        self.add_measurement(
            NoFalseOutage,
            "seconds without a quorum",
            value,
            is_intact.then_some(0.5),
        );
        let value = timeline.leader_change_count as f64;
        self.add_measurement(
            NoFalseOutage,
            "changes of the leader",
            value,
            is_intact.then_some(1.0),
        );
    }

    fn measure_work(&mut self, run: &Run<'_>) {
        use Invariant::{BoundedSteps, LinearWork};
        let value = find_max(run.hubs, |hub| {
            to_milliseconds(hub.max_core_step * STEP_SCALE / run.scenario.scale)
        });
        // After a split, a step may spill one block. Blocks are not scaled, so its time says nothing.
        let is_split = matches!(run.scenario.fault, Some(HubFault::Split(_)));
        let limit = (!is_split).then(|| to_milliseconds(MAX_CORE_STEP));
        self.add_measurement(
            BoundedSteps,
            "milliseconds of a hub's core step",
            value,
            limit,
        );
        for (name, nodes) in [
            ("blocks decoded on a hub's core thread", run.hubs),
            ("blocks decoded on a device's core thread", run.devices),
        ] {
            let value = find_max(nodes, |node| node.core_block_count as f64);
            self.add_measurement(BoundedSteps, name, value, 0.0);
        }
        let nodes = &[run.hubs, run.devices].concat();
        let value =
            find_max(nodes, |node| node.work[WorkKind::DecodedEntry] as f64) / run.entry_count;
        self.add_measurement(LinearWork, "decodes per entry on a node", value, 12.0);
        let count_applies =
            |nodes| find_max(nodes, |node| node.applied_count as f64) / run.entry_count;
        let limit = if run.timeline.has_outage { 4.0 } else { 1.5 };
        self.add_measurement(
            LinearWork,
            "applies per entry on a hub",
            count_applies(run.hubs),
            limit,
        );
        self.add_measurement(
            LinearWork,
            "applies per entry on a device",
            count_applies(run.devices),
            4.0,
        );
    }

    fn measure_uplinks(&mut self, run: &Run<'_>) {
        use Invariant::{BalancedEgress, ControlFirst};
        let has_slow_hub = run.scenario.fault == Some(HubFault::SlowUplink);
        let fast_hubs = &run.hubs[..run.hubs.len() - usize::from(has_slow_hub)];
        let value = find_max(fast_hubs, |hub| to_milliseconds(hub.max_control_delay));
        let limit = to_milliseconds(kumo_confirm::Config::default().min_election_timeout / 4);
        self.add_measurement(
            ControlFirst,
            "milliseconds of a control message in a hub's queue",
            value,
            limit,
        );
        // Any one hub may relay the intake of the slow hub, and what was unconfirmed at a fault.
        let relayed_count = match run.timeline.fault {
            Some(_) => run.scenario.get_window_entries(),
            None => run.hubs[fast_hubs.len()..]
                .iter()
                .map(|hub| hub.intake_count)
                .sum(),
        };
        let value = find_max(run.hubs, |hub| {
            let copy_count = (hub.intake_count + relayed_count) * (run.hubs.len() as u64 - 1);
            hub.mesh_bytes
                .saturating_sub(copy_count * PACKED_ENTRY_BYTES) as f64
        });
        let limit = (!run.timeline.has_outage).then_some(1.0);
        self.add_measurement(
            BalancedEgress,
            "bytes from a hub to the others beyond its intake, per log byte",
            value / run.get_log_bytes(),
            limit,
        );
    }

    fn measure_progress(&mut self, run: &Run<'_>) {
        use Invariant::{Recovery, SnapshotPreempts};
        let timeline = run.timeline;
        let value = timeline.max_installation_delay.as_secs_f64();
        self.add_measurement(
            SnapshotPreempts,
            "seconds of a view behind its stored snapshot",
            value,
            INSTALLATION_TIMEOUT.as_secs_f64(),
        );
        let value = run.find_longest_standstill().as_secs_f64();
        self.add_measurement(
            Recovery,
            "seconds without a confirmation",
            value,
            RECOVERY_TIMEOUT.as_secs_f64(),
        );
        let (start, confirmed_count) = run.find_recovery_start();
        let remaining_share = 1.0 - confirmed_count as f64 / run.entry_count;
        let limit = (run
            .compute_min_duration()
            .mul_f64(remaining_share / MIN_EFFICIENCY)
            + RECOVERY_TIMEOUT
            + start)
            .as_secs_f64();
        let value = timeline.confirmed_at.unwrap_or(timeline.now).as_secs_f64();
        self.add_measurement(Recovery, "seconds until all is confirmed", value, limit);
        let value = timeline
            .merged_at
            .map_or(f64::INFINITY, |time| time.as_secs_f64());
        self.add_measurement(
            Recovery,
            "seconds until every node has merged",
            value,
            super::MERGE_TIMEOUT.as_secs_f64(),
        );
    }
}

impl fmt::Display for OverloadReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.measurements.iter().try_for_each(|measurement| {
            let verdict = if measurement.is_violated() {
                "FAILED"
            } else {
                "ok"
            };
            write!(
                formatter,
                "\n  {verdict:6} {:?}, {measurement}",
                measurement.invariant
            )
        })
    }
}

/// What a finished run has recorded.
struct Run<'a> {
    scenario: &'a OverloadScenario,
    resources: Resources,
    timeline: &'a Timeline,
    hubs: &'a [NodeUsage],
    devices: &'a [NodeUsage],
    entry_count: f64,
}

impl Run<'_> {
    fn get_log_bytes(&self) -> f64 {
        self.entry_count * PACKED_ENTRY_BYTES as f64
    }

    /// The end of the fault, or else the first confirmation, with the entries confirmed by then.
    fn find_recovery_start(&self) -> (Duration, u64) {
        let is_start = |(time, count): &(Duration, u64)| match &self.timeline.fault {
            Some(fault) => *time >= fault.end,
            None => *count > 0,
        };
        (self.timeline.samples.iter().copied().find(is_start)).unwrap_or_default()
    }

    /// The longest time from the recovery's start on in which only single writes were confirmed.
    fn find_longest_standstill(&self) -> Duration {
        let (mut progress, mut longest) = (self.find_recovery_start(), Duration::ZERO);
        let end = self.timeline.confirmed_at.unwrap_or(Duration::MAX);
        for &(time, count) in self
            .timeline
            .samples
            .iter()
            .take_while(|(time, _)| *time <= end)
        {
            longest = longest.max(time.saturating_sub(progress.0));
            if count
                > progress.1
                    + self
                        .timeline
                        .fresh_count
                        .min(self.timeline.entry_count / 200)
            {
                progress = (time, count);
            }
        }
        longest
    }

    /// The time that the slowest stage needs for all entries: a hub's view, credit or uplink, or a camp's uplink.
    fn compute_min_duration(&self) -> Duration {
        let resources = &self.resources;
        let (hub_links, camp_links) = resources.site_links.split_at(self.hubs.len());
        let to_duration = |entry_count: u64, rate: u64| {
            Duration::from_millis(entry_count * PACKED_ENTRY_BYTES * 1000 / rate)
        };
        let hub_durations = self.hubs.iter().zip(hub_links).map(|(hub, link)| {
            let entry_count = match link.upload_rate < self.scenario.hub_upload_rate {
                // It sends its intake to the leader, and the log to its camps.
                true => hub.intake_count + self.entry_count as u64,
                false => hub.intake_count * (self.hubs.len() as u64 - 1),
            };
            let share = self.scenario.get_window_entries() / self.hubs.len() as u64;
            let credit_duration = CREDIT_CYCLE * (hub.intake_count / share) as u32;
            to_duration(entry_count, link.upload_rate).max(credit_duration)
        });
        let flood_count = self.timeline.entry_count - self.scenario.backlogs.iter().sum::<u64>();
        let camp_durations = camp_links.iter().enumerate().map(|(camp, link)| {
            let backlogs = self.scenario.backlogs[camp..]
                .iter()
                .step_by(camp_links.len());
            to_duration(
                backlogs.sum::<u64>() + flood_count * u64::from(camp == 0),
                link.upload_rate,
            )
        });
        let view_duration = resources.compute_view_cost(self.entry_count as u64, 0);
        (hub_durations.chain(camp_durations)).fold(view_duration, Duration::max)
    }
}
