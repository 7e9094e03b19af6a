//! The part of the status that a driver follows continuously.

use kumo_log::PublicKey;

use super::Replica;
use crate::context::Context;

/// A node's relation to the confirmers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct HubRoute {
    /// Whether it has a route to a confirmer.
    pub is_in_hub_contact: bool,
    /// The leader of a reachable majority.
    pub leader: Option<PublicKey>,
    /// The present epoch, if the node is one of its confirmers.
    pub confirmer_epoch: Option<u64>,
    /// Whether its uplink has a budget.
    pub is_metered: bool,
}

impl Replica {
    /// Unlike [`get_status`](Self::get_status), this is cheap enough to follow each [`advance`](Self::advance).
    pub fn get_hub_route(&self) -> HubRoute {
        let Context {
            storage,
            peers,
            env,
        } = &self.context;
        if !storage.has_chain() {
            return HubRoute::default();
        }
        HubRoute {
            is_in_hub_contact: self.links.is_in_hub_contact(storage, peers),
            leader: peers.local_status().leader,
            is_metered: self.budgets.site.is_metered(),
            confirmer_epoch: storage
                .is_confirmer(&env.key())
                .then(|| storage.chain().confirmers().epoch),
        }
    }
}
