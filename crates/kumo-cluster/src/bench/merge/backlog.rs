//! The truck's offline work, written entry by entry inside its sync groups.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use kumo_log::{EntryId, LogId};
use parking_lot::Mutex;
use tokio::time::sleep;

use super::Benchmark;
use crate::client::NodeClient;
use crate::output::print_step;
use crate::tasks::map_concurrently;
use crate::verify::{SavedOperations, read_batch};
use crate::workload::OperationLines;

const SYNC_POLL_INTERVAL: Duration = Duration::from_millis(20);

struct Device {
    client: NodeClient,
    lines: OperationLines,
}

/// Devices that share a LAN.
struct SyncGroup {
    clients: Vec<NodeClient>,
    /// The devices that have operations left and no request in flight.
    idle_devices: Mutex<Vec<Device>>,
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

    /// Returns the number of operations written, and the length of each log that has them.
    pub(super) async fn write_backlog(
        &self,
        groups: Vec<Vec<usize>>,
    ) -> anyhow::Result<(u64, HashMap<LogId, u64>)> {
        let mut sync_groups = Vec::new();
        for nodes in groups {
            let clients: Vec<NodeClient> = nodes
                .iter()
                .map(|&node| self.cluster.get_client(node).clone())
                .collect();
            let mut devices = Vec::new();
            for client in &clients {
                devices.push(Device {
                    client: client.clone(),
                    lines: self.workload.open_device(client.get_name())?,
                });
            }
            let (saved, batch_size) = (self.saved.clone(), self.args.backlog_batch.into());
            sync_groups.push(Arc::new(SyncGroup {
                clients,
                idle_devices: Mutex::new(devices),
                saved,
                batch_size,
            }));
        }
        let concurrency = self.args.backlog_concurrency;
        let ids = map_concurrently(sync_groups, usize::MAX, |group| {
            group.write_all(concurrency)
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
    async fn write_all(self: Arc<Self>, concurrency: u8) -> anyhow::Result<Vec<EntryId>> {
        // One write per device proves that the group has connected, before the rest needs heads.
        let mut ids = Vec::new();
        let devices = std::mem::take(&mut *self.idle_devices.lock());
        for device in devices {
            ids.extend(self.write_next(device).await?);
        }
        self.wait_until_synced().await?;
        ids.extend(
            map_concurrently(0..concurrency, usize::MAX, |_| self.clone().run_worker())
                .await?
                .concat(),
        );
        self.wait_until_synced().await?;
        Ok(ids)
    }

    async fn run_worker(self: Arc<Self>) -> anyhow::Result<Vec<EntryId>> {
        let mut ids = Vec::new();
        while let Some(device) = self.take_random_device() {
            ids.extend(self.write_next(device).await?);
        }
        Ok(ids)
    }

    fn take_random_device(&self) -> Option<Device> {
        let mut devices = self.idle_devices.lock();
        let device_count = devices.len();
        (device_count > 0).then(|| devices.swap_remove(rand::random_range(0..device_count)))
    }

    /// Sends one request, and makes `device` idle again unless it has run out of operations.
    async fn write_next(&self, mut device: Device) -> anyhow::Result<Vec<EntryId>> {
        let Some(batch) = read_batch(&mut device.lines, self.batch_size)? else {
            return Ok(Vec::new());
        };
        let ids = self.saved.write_batch(&device.client, batch).await?;
        self.idle_devices.lock().push(device);
        Ok(ids)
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
