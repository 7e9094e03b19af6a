//! The truck's offline work, written entry by entry inside its sync groups.
//!
//! Each write gets the time of its sync group, which advances by a random interval per operation.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use kumo_log::{EntryId, LogId};
use parking_lot::Mutex;
use tokio::time::{MissedTickBehavior, interval, sleep};

use super::Benchmark;
use super::clocks::SimulatedClocks;
use crate::bench::crew::{Crew, Departure, GroupClock, Turns};
use crate::client::NodeClient;
use crate::output::print_step;
use crate::tasks::map_concurrently;
use crate::verify::{SavedOperations, read_batch};
use crate::workload::{OFFLINE_DAYS, OperationLines};

const SYNC_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The mean time between two operations of one device.
const WRITE_INTERVAL_SECONDS: f64 = OFFLINE_DAYS as f64 * 86_400.0 / 8_000.0;

struct Device {
    client: NodeClient,
    lines: OperationLines,
    /// The entries that it has written.
    ids: Vec<EntryId>,
}

/// Devices that share a LAN.
struct SyncGroup {
    clients: Vec<NodeClient>,
    clock: Mutex<GroupClock>,
    node_clocks: SimulatedClocks,
    saved: SavedOperations,
    batch_size: usize,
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

    /// Returns the length of each log that the truck has written, and the simulated seconds at its last write.
    pub(super) async fn write_backlog(
        &self,
        groups: Vec<Vec<usize>>,
        departure: Departure,
    ) -> anyhow::Result<(HashMap<LogId, u64>, f64)> {
        let verification = departure.replay_history(&self.cluster).await?;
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
            let interval_seconds = WRITE_INTERVAL_SECONDS / clients.len() as f64;
            let clock = GroupClock::new(&departure, interval_seconds, group_index as u64);
            let group = SyncGroup {
                clients,
                clock: Mutex::new(clock),
                node_clocks: self.clocks.clone(),
                saved: self.saved.clone(),
                batch_size: self.args.backlog_batch.into(),
            };
            sync_groups.push((Arc::new(group), devices, nodes));
        }
        let groups = Vec::from_iter(sync_groups.iter().map(|(group, ..)| group.clone()));
        let (rate, unit_ms) = (self.args.backlog_rate, self.args.timestamp_unit_ms);
        let write = |(group, devices, nodes): (Arc<SyncGroup>, _, Vec<usize>)| {
            let crew = Crew::new(&self.cluster, &nodes, &departure, &verification);
            async move {
                let ids = match rate {
                    Some(rate) => group.write_concurrently(devices, rate).await?,
                    None => group.write_in_turn(devices, crew?, unit_ms).await?,
                };
                group.wait_until_synced().await?;
                Ok(ids)
            }
        };
        let ids = map_concurrently(sync_groups, usize::MAX, write)
            .await?
            .concat();
        let mut lengths = HashMap::new();
        for id in &ids {
            let length = lengths.entry(id.log).or_default();
            *length = (id.index + 1).max(*length);
        }
        print_step(format_args!("the truck has saved {} operations", ids.len()));
        let end_times = groups
            .iter()
            .map(|group| group.clock.lock().get_offset_seconds());
        Ok((lengths, end_times.fold(0.0, f64::max)))
    }
}

impl SyncGroup {
    /// A random device writes next, having seen every earlier write. Every device imports the entries.
    async fn write_in_turn(
        &self,
        devices: Vec<Device>,
        mut crew: Crew,
        unit_ms: i64,
    ) -> anyhow::Result<Vec<EntryId>> {
        let streams = devices.into_iter().map(|device| device.lines);
        let (mut turns, mut ids) = (Turns::new(streams, unit_ms)?, Vec::new());
        while !turns.is_finished() {
            let runs = crew.write_in_turn(&mut turns, &mut self.clock.lock(), &self.saved)?;
            ids.extend(runs.iter().map(|run| run.slice.get_id(0)));
            for bundle in crew.encode_bundles(runs).await {
                let import = |client: NodeClient| {
                    let bundle = bundle.clone();
                    async move { Ok(client.import_bundle(bundle).await?) }
                };
                map_concurrently(self.clients.clone(), usize::MAX, import).await?;
            }
        }
        Ok(ids)
    }

    async fn write_concurrently(
        self: &Arc<Self>,
        mut devices: Vec<Device>,
        rate: u32,
    ) -> anyhow::Result<Vec<EntryId>> {
        // One write per device proves that the group has connected, before the rest needs heads.
        for device in &mut devices {
            self.write_next(device).await?;
        }
        self.wait_until_synced().await?;
        let write = |device| self.clone().write_remaining(device, rate);
        let ids = map_concurrently(devices, usize::MAX, write).await?;
        Ok(ids.concat())
    }

    async fn write_remaining(
        self: Arc<Self>,
        mut device: Device,
        rate: u32,
    ) -> anyhow::Result<Vec<EntryId>> {
        let mut timer = interval(Duration::from_secs(1) / rate.min(1_000_000));
        timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
        while self.write_next(&mut device).await? {
            timer.tick().await;
        }
        Ok(device.ids)
    }

    /// Sends one request. Returns `false` if `device` has run out of operations.
    async fn write_next(&self, device: &mut Device) -> anyhow::Result<bool> {
        let Some(batch) = read_batch(&mut device.lines, self.batch_size)? else {
            return Ok(false);
        };
        let offset_seconds = self.clock.lock().advance(batch.len());
        self.node_clocks
            .advance_node(&device.client, offset_seconds)
            .await?;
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
