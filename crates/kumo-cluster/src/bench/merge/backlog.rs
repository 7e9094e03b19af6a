//! The truck's offline work, written entry by entry inside its sync groups.
//!
//! Four days pass in about a minute: before each write, the device's wall clock is set to the time of its
//! sync group, which advances by a random interval per operation.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use kumo_log::{EntryId, LogId};
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::Exp1;
use tokio::time::{MissedTickBehavior, interval, sleep};

use super::Benchmark;
use crate::client::NodeClient;
use crate::output::print_step;
use crate::tasks::map_concurrently;
use crate::verify::{SavedOperations, read_batch};
use crate::workload::OperationLines;

const SYNC_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// How long ago the truck left.
const OFFLINE_SECONDS: f64 = 4.0 * 86_400.0;
/// The mean time between two operations of one device.
const WRITE_INTERVAL_SECONDS: f64 = OFFLINE_SECONDS / 8_000.0;

struct Device {
    client: NodeClient,
    lines: OperationLines,
    /// The entries that it has written.
    ids: Vec<EntryId>,
}

/// The wall clock of a sync group, in which writes are a Poisson process.
struct GroupClock {
    offset_seconds: f64,
    mean_interval_seconds: f64,
    generator: ChaCha8Rng,
}

impl GroupClock {
    /// Advances by the time of `operation_count` operations, and returns the new offset.
    fn advance(&mut self, operation_count: usize) -> f64 {
        let factor: f64 = self.generator.sample(Exp1);
        self.offset_seconds += factor * self.mean_interval_seconds * operation_count as f64;
        self.offset_seconds
    }
}

/// Devices that share a LAN.
struct SyncGroup {
    clients: Vec<NodeClient>,
    clock: Mutex<GroupClock>,
    saved: SavedOperations,
    batch_size: usize,
    request_interval: Duration,
}

impl Benchmark {
    /// Cuts the truck's sync groups off from the fleet and from each other, and returns them.
    pub(super) fn partition_truck(&self) -> anyhow::Result<Vec<Vec<usize>>> {
        let find_nodes = |names: Vec<String>| {
            names
                .iter()
                .map(|name| self.cluster.find_node(name))
                .collect()
        };
        let groups = self
            .workload
            .get_scenario()
            .compute_sync_groups()
            .into_iter();
        let groups: Vec<Vec<usize>> = groups.map(find_nodes).collect::<anyhow::Result<_>>()?;
        self.cluster.get_emulator().set_partition(&groups);
        // No connection survives days offline, so the merge must pay for new handshakes.
        self.cluster.get_emulator().disconnect_partitioned();
        Ok(groups)
    }

    /// Returns the number of operations written, and the length of each log that has them.
    pub(super) async fn write_backlog(
        &self,
        groups: Vec<Vec<usize>>,
    ) -> anyhow::Result<(u64, HashMap<LogId, u64>)> {
        let mut sync_groups = Vec::new();
        for (group_index, nodes) in groups.into_iter().enumerate() {
            let clients: Vec<NodeClient> = nodes
                .iter()
                .map(|&node| self.cluster.get_client(node).clone())
                .collect();
            let mut devices = Vec::new();
            for client in &clients {
                devices.push(Device {
                    client: client.clone(),
                    lines: self.workload.open_device(client.get_name())?,
                    ids: Vec::new(),
                });
            }
            let clock = GroupClock {
                offset_seconds: -OFFLINE_SECONDS,
                mean_interval_seconds: WRITE_INTERVAL_SECONDS / clients.len() as f64,
                generator: ChaCha8Rng::seed_from_u64(group_index as u64),
            };
            let group = SyncGroup {
                clients,
                clock: Mutex::new(clock),
                saved: self.saved.clone(),
                batch_size: self.args.backlog_batch.into(),
                request_interval: Duration::from_secs(1) / self.args.backlog_rate.min(1_000_000),
            };
            sync_groups.push((Arc::new(group), devices));
        }
        let ids = map_concurrently(sync_groups, usize::MAX, |(group, devices)| {
            group.write_all(devices)
        })
        .await?
        .concat();
        let mut lengths = HashMap::new();
        for id in &ids {
            let length = lengths.entry(id.log).or_default();
            *length = (id.index + 1).max(*length);
        }
        print_step(format_args!("the truck has saved {} operations", ids.len()));
        Ok((ids.len() as u64, lengths))
    }
}

impl SyncGroup {
    async fn write_all(self: Arc<Self>, mut devices: Vec<Device>) -> anyhow::Result<Vec<EntryId>> {
        // One write per device proves that the group has connected, before the rest needs heads.
        for device in &mut devices {
            self.write_next(device).await?;
        }
        self.wait_until_synced().await?;
        let write = |device| self.clone().write_remaining(device);
        let ids = map_concurrently(devices, usize::MAX, write).await?;
        self.wait_until_synced().await?;
        Ok(ids.concat())
    }

    async fn write_remaining(self: Arc<Self>, mut device: Device) -> anyhow::Result<Vec<EntryId>> {
        let mut timer = interval(self.request_interval);
        timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
        while self.write_next(&mut device).await? {
            timer.tick().await;
        }
        device.client.set_clock_offset(0.0).await?;
        Ok(device.ids)
    }

    /// Sends one request. Returns `false` if `device` has run out of operations.
    async fn write_next(&self, device: &mut Device) -> anyhow::Result<bool> {
        let Some(batch) = read_batch(&mut device.lines, self.batch_size)? else {
            return Ok(false);
        };
        let offset_seconds = self.clock.lock().advance(batch.len());
        device.client.set_clock_offset(offset_seconds).await?;
        let ids = self.saved.write_batch(&device.client, batch).await?;
        device.ids.extend(ids);
        Ok(true)
    }

    async fn wait_until_synced(&self) -> anyhow::Result<()> {
        loop {
            let mut digests = Vec::new();
            for client in &self.clients {
                digests.push(client.get_digest().await?);
            }
            if digests.iter().all(|digest| *digest == digests[0]) {
                return Ok(());
            }
            sleep(SYNC_POLL_INTERVAL).await;
        }
    }
}
