//! Ages a cluster before its faults: periods pass, logs retire, devices prune and hubs compact their history.

use std::time::Duration;

use kumo_chain::Change;
use rand::{RngExt, seq::IteratorRandom};
use rand_chacha::ChaCha8Rng;

use super::FaultInjector;
use crate::config::choose;
use crate::violation::violation;
use crate::workload::write_randomly;
use crate::{Cluster, ClusterConfig, Violation};

/// Each round starts a log, so far fewer retire the first ones.
const MAX_ROUND_COUNT: u32 = 200;

/// Sets the limits with which a few dozen writes make `config` old. A founder confirms them.
pub(crate) fn shorten_lifetimes(config: &mut ClusterConfig) {
    config.storage.history_segment_checkpoints = 2;
    config.snapshots.interval = config.snapshots.interval.min(16);
    config.snapshots.device_delay = Duration::ZERO;
}

impl FaultInjector {
    /// Restarts and writes until the first logs are retired, two periods have passed and a hub has compacted its history.
    /// Some devices stay off meanwhile, with unconfirmed writes, and the backups are from before and during that time.
    pub fn age_cluster(
        &mut self,
        cluster: &mut Cluster,
        period_length: u64,
        random: &mut ChaCha8Rng,
    ) -> Result<(), Violation> {
        cluster.catch_up_members()?;
        let changes = vec![
            Change::SetGenerationLogCount(choose(random, &[1, 2, 3])),
            Change::SetPeriodLength(period_length),
        ];
        cluster.change_membership(0, changes)?;
        cluster.catch_up_members()?;
        let (hub_count, node_count) = (cluster.config.hub_count, cluster.nodes.len());
        for node in 0..node_count {
            write_randomly(cluster, node, random)?;
        }
        self.back_up_disks(cluster);
        let mut absent_devices = Vec::from_iter(hub_count..node_count);
        absent_devices
            .retain(|node| cluster.nodes[*node].is_responsive() && random.random_bool(0.4));
        cluster.isolate_nodes(&absent_devices);
        for &device in absent_devices.iter().chain(&absent_devices) {
            write_randomly(cluster, device, random)?;
            cluster.run_for(Duration::from_millis(300))?;
        }
        let first_count = cluster.chain().checkpoint_count();
        for round in 0..MAX_ROUND_COUNT {
            let chain = cluster.chain();
            if chain.horizon() > first_count
                && chain.get_periods_at(chain.checkpoint_count()).index() > 2
                && cluster.has_compacted_history(0)
            {
                // The absent devices return with the first repair of the network.
                return Ok(());
            }
            let is_present = |node: &usize| {
                !absent_devices.contains(node)
                    && cluster.is_member(*node)
                    && cluster.nodes[*node].is_responsive()
            };
            let node = ((0..node_count).filter(is_present).choose(random)).expect("a hub runs");
            cluster.stop_node(node, false);
            cluster.start_node(node)?;
            cluster.run_for(Duration::from_millis(700))?;
            write_randomly(cluster, node, random)?;
            cluster.run_for(Duration::from_millis(700))?;
            if round % 8 == 7 {
                self.back_up_disks(cluster);
            }
        }
        cluster.log_statuses();
        Err(violation!(Liveness, "the cluster does not age"))
    }
}
