//! Limits the local devices to a tablet's CPU time and memory. It needs no privileges.

use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use serde::Serialize;
use tokio::time::{Instant, sleep};

use crate::bench::threads::{read_cpu_seconds, read_private_bytes};
use crate::launcher::Cluster;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(20);
/// An idle device saves at most the CPU time of this period.
const BURST_SECONDS: f64 = 0.1;

/// The resources of each device.
#[derive(Clone, Copy, Debug, clap::Args)]
pub(super) struct TabletArgs {
    /// Gives every local device a tablet's CPU time and memory during the merge.
    #[arg(long, conflicts_with = "silent")]
    tablet: bool,
    /// A tablet's share of one core, in percent. A device that has used more is suspended.
    #[arg(long, default_value_t = 20, requires = "tablet", value_parser = clap::value_parser!(u16).range(1..))]
    tablet_cpu_percent: u16,
    /// A tablet's private memory. The run fails if a device has more.
    #[arg(long, default_value_t = 256, requires = "tablet")]
    tablet_memory_mib: u32,
}

/// The limits of a run, and where they applied.
#[derive(Debug, Serialize)]
pub(super) struct TabletReport {
    pub(super) cpu_percent: u16,
    pub(super) memory_mib: u32,
    pub(super) enforced_device_count: usize,
    /// The devices on other hosts.
    pub(super) unenforced_device_count: usize,
}

struct Device {
    node: usize,
    cpu_seconds: Option<f64>,
    /// The device is suspended while this is negative.
    budget_seconds: f64,
}

/// Resumes the suspended devices when it is dropped.
struct Throttle {
    cluster: Arc<Cluster>,
    devices: Vec<Device>,
}

impl Drop for Throttle {
    fn drop(&mut self) {
        for device in self
            .devices
            .iter()
            .filter(|device| device.budget_seconds < 0.0)
        {
            // It fails only for a device that has been killed.
            let _ = self.cluster.set_paused(device.node, false);
        }
    }
}

fn list_local_devices(cluster: &Cluster) -> impl Iterator<Item = usize> {
    (cluster.list_devices()).filter(|&node| cluster.get_nodes()[node].is_local())
}

impl TabletArgs {
    pub(super) fn build_report(self, cluster: &Cluster) -> Option<TabletReport> {
        let enforced_device_count = list_local_devices(cluster).count();
        self.tablet.then_some(TabletReport {
            cpu_percent: self.tablet_cpu_percent,
            memory_mib: self.tablet_memory_mib,
            enforced_device_count,
            unenforced_device_count: cluster.list_devices().len() - enforced_device_count,
        })
    }

    /// Runs `task` under the limits, if there are any.
    pub(super) async fn run_limited<T>(
        self,
        cluster: &Arc<Cluster>,
        task: impl Future<Output = anyhow::Result<T>>,
    ) -> anyhow::Result<T> {
        tokio::select! {
            result = task => result,
            Err(error) = self.enforce_limits(cluster.clone()), if self.tablet => Err(error),
        }
    }

    async fn enforce_limits(self, cluster: Arc<Cluster>) -> anyhow::Result<()> {
        let create_device = |node| Device {
            node,
            cpu_seconds: None,
            budget_seconds: 0.0,
        };
        let devices = list_local_devices(&cluster).map(create_device).collect();
        let Throttle { cluster, devices } = &mut Throttle { cluster, devices };
        let (cpu_share, mut sample_time) =
            (f64::from(self.tablet_cpu_percent) / 100.0, Instant::now());
        loop {
            let elapsed = std::mem::replace(&mut sample_time, Instant::now()).elapsed();
            for device in devices.iter_mut() {
                let Some(pid) = cluster.get_pid(device.node) else {
                    continue;
                };
                let private_mib = read_private_bytes(pid).unwrap_or(0).div_ceil(1 << 20);
                ensure!(
                    private_mib <= self.tablet_memory_mib.into(),
                    "{} has {private_mib} MiB of private memory; --tablet-memory-mib is {}",
                    cluster.get_nodes()[device.node].name,
                    self.tablet_memory_mib
                );
                let Some(cpu_seconds) = read_cpu_seconds(pid) else {
                    continue;
                };
                let previous_seconds = device
                    .cpu_seconds
                    .replace(cpu_seconds)
                    .unwrap_or(cpu_seconds);
                let was_suspended = device.budget_seconds < 0.0;
                device.budget_seconds +=
                    elapsed.as_secs_f64() * cpu_share - (cpu_seconds - previous_seconds).max(0.0);
                device.budget_seconds = device.budget_seconds.min(BURST_SECONDS * cpu_share);
                if was_suspended != (device.budget_seconds < 0.0) {
                    let _ = cluster.set_paused(device.node, !was_suspended);
                }
            }
            sleep(SAMPLE_INTERVAL).await;
        }
    }
}
