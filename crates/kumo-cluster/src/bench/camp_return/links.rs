//! Cuts, shapes and heals the emulated links, in this process or on every host.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Benchmark;
use crate::bench::profiler::read_unix_time;
use crate::bench::{reset_peak_memory, shape_links, sync_disk};

/// The states of the links during a run, in order.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) enum LinkState {
    /// The returning camps reach neither the hubs nor each other.
    Cut,
    /// The link profile applies too.
    Shaped,
    /// The partition ends at this Unix time.
    Healed { time: f64 },
    /// For the verification.
    Unshaped,
}

impl Benchmark {
    /// Whether the benchmark controls the links. Otherwise its user changes the real network.
    pub(super) fn controls_links(&self) -> bool {
        self.hosts.is_some() || self.has_local_devices()
    }

    pub(super) async fn set_link_state(&self, state: LinkState) -> anyhow::Result<()> {
        match &self.hosts {
            Some(hosts) => hosts.set_link_state(state).await,
            None => self.set_local_link_state(state).await,
        }
    }

    pub(super) async fn set_local_link_state(&self, state: LinkState) -> anyhow::Result<()> {
        let (cluster, emulator) = (&self.cluster, self.cluster.get_emulator());
        let is_local = |node: &usize| cluster.get_nodes()[*node].is_local();
        let camps = self.camps.iter().filter(|nodes| is_local(&nodes.start));
        let sides = Vec::from_iter(camps.cloned().map(Vec::from_iter));
        match state {
            LinkState::Cut => {
                emulator.set_partition(&sides);
                // No connection survives days offline, so the merge must pay for new handshakes.
                emulator.disconnect_partitioned();
            }
            LinkState::Shaped => {
                if self.has_local_devices() {
                    let connected =
                        self.camps[self.camps.len() - 1].end..cluster.list_devices().end;
                    let connected = Vec::from_iter(connected.filter(is_local));
                    cluster.wait_until_disconnected().await?;
                    shape_links(cluster, &sides, &connected, &self.profile).await?;
                }
                sync_disk(cluster).await?;
                reset_peak_memory(cluster);
            }
            LinkState::Healed { time } => {
                if let Ok(delay) = Duration::try_from_secs_f64(time - read_unix_time()) {
                    tokio::time::sleep(delay).await;
                }
                emulator.set_partition(&[]);
            }
            LinkState::Unshaped => {
                emulator.set_partition(&[]);
                emulator.set_shaping(false);
            }
        }
        Ok(())
    }
}
