//! The bytes of the devices' uplinks, their budgets, and what their clients wait for.

use kumo_replica::{Demand, Input};

use super::{Cluster, NodeId, events::ProcessEvent};
use crate::Violation;

/// The packet headers and the acknowledgment of a message.
const MESSAGE_OVERHEAD_BYTES: u64 = 120;

/// The uplink of one device. Its bytes count only once it has a site.
#[derive(Clone, Debug, Default)]
pub(crate) struct Uplink {
    pub site: Option<String>,
    pub bytes_per_day: Option<u64>,
    pub demand: Demand,
    /// The bytes of all its processes, and of those before the present one.
    pub byte_counts: (u64, u64),
}

impl Cluster {
    /// Restarts the device `node` with its site's name, and with `bytes_per_day` as its setting of the budget.
    pub fn set_uplink_budget(
        &mut self,
        node: NodeId,
        bytes_per_day: Option<u64>,
    ) -> Result<(), Violation> {
        self.stop_node(node, false);
        self.nodes[node].uplink.site = Some(format!("site-{}", self.get_site(node).0));
        self.nodes[node].uplink.bytes_per_day = bytes_per_day;
        self.start_node(node)
    }

    /// Sets what the clients of `node` wait for, also after a restart.
    pub fn set_demand(&mut self, node: NodeId, demand: Demand) -> Result<(), Violation> {
        self.nodes[node].uplink.demand = demand;
        self.report_uplink_usage(node);
        self.handle_event(node, ProcessEvent::Input(Input::ViewPublished))?;
        self.handle_event(node, ProcessEvent::Advance)
    }

    /// The bytes of the messages between `node` and the hubs, since its first [budget](Self::set_uplink_budget).
    pub fn count_uplink_bytes(&self, node: NodeId) -> u64 {
        self.nodes[node].uplink.byte_counts.0
    }

    /// Counts a message of `byte_count` bytes between `nodes`.
    pub(super) fn record_uplink_bytes(&mut self, nodes: [NodeId; 2], byte_count: usize) {
        let (hub, device) = (nodes[0].min(nodes[1]), nodes[0].max(nodes[1]));
        if hub < self.config.hub_count && self.nodes[device].uplink.site.is_some() {
            self.nodes[device].uplink.byte_counts.0 += byte_count as u64 + MESSAGE_OVERHEAD_BYTES;
            self.report_uplink_usage(device);
        }
    }

    fn report_uplink_usage(&mut self, node: NodeId) {
        let Uplink {
            demand,
            byte_counts: (total, earlier),
            ..
        } = self.nodes[node].uplink;
        if let Some(process) = &mut self.nodes[node].process {
            process.replica.set_uplink_usage(total - earlier, demand);
        }
    }
}
