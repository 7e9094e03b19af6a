//! The nodes of a cluster, their sites and their keys, as a function of a few numbers and a secret.

use anyhow::ensure;
use kumo_chain::{Genesis, MAX_CONFIRMERS, Member, Role};
use kumo_ledger::Ledger;
use kumo_log::{Hash, Keypair};
use kumo_view::Application;
use serde::{Deserialize, Serialize};

use crate::names::{
    format_camp_name, format_device_name, format_emulated_member_name, format_hub_name,
    format_truck_name,
};
use crate::subnet::MAX_NODE_COUNT;

/// The shape of a cluster. Nodes are indexed with the hubs first, then the devices.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterPlan {
    /// The number of hubs. Each is a confirmer, and `hub-00` is the admin.
    pub confirmer_count: usize,
    /// Device `i` is in camp `i * camp_count / device_count`, unless it is on a truck.
    pub camp_count: usize,
    /// The number of devices.
    pub device_count: usize,
    /// The further members of each camp. They are enrolled, but have no process.
    #[serde(default)]
    pub emulated_members_per_camp: usize,
    /// The device indexes of each truck. A truck is a site of its own.
    pub trucks: Vec<Vec<usize>>,
    /// Whether the genesis record names only `hub-00`, so that the other hubs need enrolment.
    #[serde(default)]
    pub has_single_founder: bool,
    /// Whether a genesis record with one confirmer states `confirmer_count` as its planned count. That of
    /// release 0.1.0 does not.
    #[serde(default)]
    pub states_planned_count: bool,
    /// The planned count that the genesis record states instead, so that hubs can be added.
    #[serde(default)]
    pub planned_hub_count: Option<u8>,
    /// Every key and API token derives from it.
    pub secret: String,
    /// The version of the ledger's rules in the genesis record.
    #[serde(default = "get_first_rules_version")]
    pub rules_version: u32,
    /// The engine's settings in the genesis record.
    #[serde(default = "get_first_parameters")]
    pub parameters: kumo_chain::Parameters,
}

/// The parameters of a plan that a release up to 0.2.0 stored.
fn get_first_parameters() -> kumo_chain::Parameters {
    kumo_chain::Parameters::FIRST
}

/// The rules version of a plan that release 0.1.0 stored.
fn get_first_rules_version() -> u32 {
    1
}

impl ClusterPlan {
    /// Creates a plan with no truck and a random secret.
    pub fn new(
        confirmer_count: usize,
        camp_count: usize,
        device_count: usize,
    ) -> anyhow::Result<ClusterPlan> {
        ensure!(
            (1..=MAX_CONFIRMERS).contains(&confirmer_count),
            "--confirmers is {confirmer_count}; expected 1 to {MAX_CONFIRMERS}"
        );
        let max_device_count = MAX_NODE_COUNT - confirmer_count;
        ensure!(
            device_count <= max_device_count,
            "--devices is {device_count}; expected at most {max_device_count}"
        );
        ensure!(
            camp_count <= MAX_NODE_COUNT && (camp_count > 0 || device_count == 0),
            "--camps is {camp_count}; expected 1 to {MAX_NODE_COUNT}"
        );
        let secret = hex::encode(kumo_node::generate_random_bytes::<32>());
        Ok(ClusterPlan {
            confirmer_count,
            camp_count,
            device_count,
            emulated_members_per_camp: 0,
            trucks: Vec::new(),
            has_single_founder: false,
            states_planned_count: true,
            planned_hub_count: None,
            secret,
            rules_version: Ledger.default_rules_version(),
            parameters: Default::default(),
        })
    }

    /// Returns the number of hubs and devices.
    pub fn get_node_count(&self) -> usize {
        self.confirmer_count + self.device_count
    }

    /// Returns the name of the node with index `node`.
    pub fn format_name(&self, node: usize) -> String {
        node.checked_sub(self.confirmer_count)
            .map_or_else(|| format_hub_name(node), format_device_name)
    }

    /// Returns the site of the node with index `node`.
    pub fn format_site(&self, node: usize) -> String {
        let Some(device) = node.checked_sub(self.confirmer_count) else {
            return format_hub_name(node);
        };
        match self
            .trucks
            .iter()
            .position(|devices| devices.contains(&device))
        {
            Some(truck) => format_truck_name(truck),
            None => format_camp_name(self.compute_camp_index(device)),
        }
    }

    pub(super) fn compute_camp_index(&self, device: usize) -> usize {
        device * self.camp_count / self.device_count
    }

    pub(super) fn derive_keypair(&self, node: usize) -> Keypair {
        Keypair::from_seed(self.derive_secret("key", &self.format_name(node)).0)
    }

    /// Returns the names and keys of the members of the camp with `camp_index` that have no process.
    pub(crate) fn derive_emulated_members(&self, camp_index: usize) -> Vec<(String, Keypair)> {
        let count = self.emulated_members_per_camp;
        let derive_member = |index| {
            let name = format_emulated_member_name(index);
            let keypair = Keypair::from_seed(self.derive_secret("key", &name).0);
            (name, keypair)
        };
        (camp_index * count..(camp_index + 1) * count)
            .map(derive_member)
            .collect()
    }

    /// Returns the token with which a benchmark controls the emulated links of its hosts.
    pub(crate) fn derive_host_token(&self) -> String {
        self.derive_secret("host token", "").to_string()
    }

    pub(super) fn derive_api_token(&self, node: usize) -> String {
        self.derive_secret("token", &self.format_name(node))
            .to_string()
    }

    pub(crate) fn derive_genesis(&self) -> Genesis {
        let create_member = |node| Member {
            name: self.format_name(node),
            key: self.derive_keypair(node).public_key(),
            roles: match node {
                0 => [Role::Admin, Role::Confirmer, Role::Writer].into(),
                _ => [Role::Confirmer, Role::Writer].into(),
            },
        };
        let nonce = self.derive_secret("genesis", "").0;
        let founder_count = if self.has_single_founder {
            1
        } else {
            self.confirmer_count
        };
        let mut genesis = Genesis {
            nonce: std::array::from_fn(|index| nonce[index]),
            application: Ledger.name().to_owned(),
            rules_version: self.rules_version,
            parameters: self.parameters,
            members: (0..founder_count).map(create_member).collect(),
        };
        if let Some(count) = self.planned_hub_count {
            genesis.set_planned_confirmer_count(count);
        } else if founder_count == 1 && self.states_planned_count {
            genesis.set_planned_confirmer_count(self.confirmer_count as u8);
        }
        genesis
    }

    fn derive_secret(&self, purpose: &str, name: &str) -> Hash {
        let input = format!("{purpose}/{name}/{}", self.secret);
        Hash::compute("kumo cluster secret 1", &[input.as_bytes()])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn devices_are_spread_over_camps_unless_on_a_truck() {
        let plan = ClusterPlan {
            trucks: vec![vec![4]],
            ..ClusterPlan::new(1, 2, 5).unwrap()
        };
        let sites: Vec<String> = (0..6).map(|node| plan.format_site(node)).collect();
        assert_eq!(
            sites,
            [
                "hub-00", "camp-00", "camp-00", "camp-00", "camp-01", "truck-0"
            ]
        );
        assert_eq!(plan.format_name(5), "device-0004");
    }

    #[test]
    fn database_depends_on_the_secret_only() {
        let (first, second) = (
            ClusterPlan::new(3, 1, 1).unwrap(),
            ClusterPlan::new(3, 1, 1).unwrap(),
        );
        let larger = ClusterPlan {
            device_count: 9,
            ..first.clone()
        };
        assert_eq!(first.derive_genesis(), larger.derive_genesis());
        assert_ne!(first.derive_genesis(), second.derive_genesis());
    }
}
