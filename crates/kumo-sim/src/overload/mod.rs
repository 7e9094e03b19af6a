//! One overload run: every camp writes a backlog while it is offline, and all return at once.

mod invariants;
mod scenario;
mod timeline;
mod workload;

use std::time::Duration;

use rand::{RngExt, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;

use crate::cluster::Usage;
use crate::run::catch_panic;
use crate::{Cluster, Defect, NodeId, Violation};
pub(crate) use invariants::MAX_CORE_STEP;
pub use invariants::{Invariant, OverloadReport};
pub use scenario::{HubFault, OverloadScenario};
use timeline::Timeline;
use workload::write_entries;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// After this time, every link of an isolated camp has failed.
const OFFLINE_DURATION: Duration = Duration::from_secs(6);
/// A merge that takes this long has collapsed. A working one takes a quarter of it at most.
const MERGE_TIMEOUT: Duration = Duration::from_secs(150);
const FLOOD_DURATION: Duration = Duration::from_secs(8);
/// How often some device writes one entry during the merge.
const FRESH_WRITE_INTERVAL: Duration = Duration::from_millis(500);

impl OverloadScenario {
    /// Runs the scenario. A broken promise is an error; the invariants are for [`OverloadReport::check_invariants`].
    pub fn run(&self) -> Result<OverloadReport, Violation> {
        catch_panic(|| {
            let mut random = ChaCha8Rng::seed_from_u64(self.seed);
            random.set_stream(5);
            let cluster = Cluster::start(self.build_config())?;
            let mut merge = Merge {
                scenario: self,
                cluster,
                random,
                timeline: Timeline::default(),
            };
            merge.write_backlogs()?;
            merge.run_merge()?;
            let mut report = OverloadReport::new(self, &merge.cluster, &merge.timeline);
            if merge.timeline.merged_at.is_some() {
                merge.cluster.converge()?;
                merge.cluster.check_histories()?;
            }
            report.statistics = merge.cluster.statistics;
            Ok(report)
        })
    }
}

struct Merge<'a> {
    scenario: &'a OverloadScenario,
    cluster: Cluster,
    random: ChaCha8Rng,
    timeline: Timeline,
}

impl Merge<'_> {
    fn list_camp_devices(&self, camp: usize) -> Vec<NodeId> {
        let first = self.scenario.hub_count + camp;
        Vec::from_iter((first..self.cluster.nodes.len()).step_by(self.scenario.camp_links.len()))
    }

    fn write_backlogs(&mut self) -> Result<(), Violation> {
        self.cluster.converge()?;
        for camp in 0..self.scenario.camp_links.len() {
            let devices = self.list_camp_devices(camp);
            self.cluster.isolate_nodes(&devices);
            self.cluster.reset_links(devices[0]);
        }
        self.cluster.run_for(OFFLINE_DURATION / 2)?;
        for (device, entry_count) in (self.scenario.hub_count..).zip(&self.scenario.backlogs) {
            write_entries(&mut self.cluster, device, *entry_count, &mut self.random)?;
        }
        self.cluster.run_for(OFFLINE_DURATION)
    }

    /// Runs until every node that runs shows all entries as confirmed, or until [`MERGE_TIMEOUT`].
    fn run_merge(&mut self) -> Result<(), Violation> {
        let scenario = self.scenario;
        self.cluster.heal_network();
        if let Some(HubFault::Split(_)) = scenario.fault {
            self.split_fleet();
        }
        if scenario.defect == Some(Defect::DelayedView) {
            let device = self.cluster.nodes.len() - 1;
            self.cluster.set_view_delay(device, Duration::from_secs(1));
        }
        self.cluster.usage = Usage::new(self.cluster.nodes.len());
        self.timeline = Timeline::new(&self.cluster, scenario.backlogs.iter().sum());
        let fault_count = self.timeline.entry_count * self.random.random_range(15..45) / 100;
        while self.timeline.merged_at.is_none() && self.timeline.now < MERGE_TIMEOUT {
            self.write_new_entries()?;
            self.cluster.run_for(POLL_INTERVAL)?;
            self.timeline.record_sample(&self.cluster);
            let is_fault_due = match scenario.fault {
                Some(HubFault::Split(duration)) => self.timeline.now >= duration,
                _ => self.timeline.confirmed_count >= fault_count,
            };
            if self.timeline.fault.is_none() && is_fault_due {
                self.inject_fault()?;
            }
        }
        Ok(())
    }

    fn write_new_entries(&mut self) -> Result<(), Violation> {
        let (now, hub_count) = (self.timeline.now, self.scenario.hub_count);
        if self.timeline.confirmed_at.is_some()
            || !now
                .as_millis()
                .is_multiple_of(FRESH_WRITE_INTERVAL.as_millis())
        {
            return Ok(());
        }
        let flood_count = match now < FLOOD_DURATION {
            true => self.scenario.flood_rate * FRESH_WRITE_INTERVAL.as_millis() as u64 / 1000,
            false => 0,
        };
        write_entries(&mut self.cluster, hub_count, flood_count, &mut self.random)?;
        self.timeline.entry_count += flood_count;
        let device = self
            .random
            .random_range(hub_count..self.cluster.nodes.len());
        self.timeline.fresh_count += 1;
        write_entries(&mut self.cluster, device, 1, &mut self.random)
    }

    /// Isolates the largest minority of the hubs with a third of the camps.
    fn split_fleet(&mut self) {
        let mut side = self.select_hubs((self.scenario.hub_count - 1) / 2);
        for camp in (0..self.scenario.camp_links.len()).step_by(3) {
            side.extend(self.list_camp_devices(camp));
        }
        self.cluster.isolate_nodes(&side);
    }

    /// The leader, and random other hubs.
    fn select_hubs(&mut self, count: usize) -> Vec<NodeId> {
        let mut hubs = Vec::from_iter(0..self.scenario.hub_count);
        hubs.shuffle(&mut self.random);
        hubs.sort_by_key(|hub| !timeline::is_leader(&self.cluster, *hub));
        hubs.truncate(count);
        hubs
    }

    fn inject_fault(&mut self) -> Result<(), Violation> {
        let (start, minority_count) = (self.timeline.now, (self.scenario.hub_count - 1) / 2);
        match self.scenario.fault {
            Some(HubFault::PausedMajority(duration)) => {
                let mut hubs = Vec::from_iter(0..self.scenario.hub_count);
                hubs.shuffle(&mut self.random);
                hubs.truncate(self.scenario.hub_count / 2 + 1);
                hubs.iter().for_each(|hub| self.cluster.pause_node(*hub));
                self.timeline.fault = Some(start..start + duration);
                while self.timeline.now < start + duration {
                    self.cluster.run_for(POLL_INTERVAL)?;
                    self.timeline.record_sample(&self.cluster);
                }
                (hubs.iter()).try_for_each(|hub| self.cluster.resume_node(*hub))?;
            }
            Some(fault @ (HubFault::LostLeader | HubFault::LostMinority)) => {
                let is_single = fault == HubFault::LostLeader;
                for hub in self.select_hubs(if is_single { 1 } else { minority_count }) {
                    self.cluster.stop_node(hub, false);
                }
            }
            Some(HubFault::Split(_)) => self.cluster.heal_network(),
            Some(HubFault::SlowUplink | HubFault::SlowView | HubFault::SlowCore(_)) | None => {
                return Ok(());
            }
        }
        self.timeline.fault = Some(start..self.timeline.now);
        Ok(())
    }
}
