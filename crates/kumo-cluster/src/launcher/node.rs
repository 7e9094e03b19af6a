//! One node of a cluster: its addresses, its client and its data directory.

use std::fs;
use std::num::NonZeroU8;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use kumo_chain::Genesis;
use kumo_log::Keypair;
use kumo_node::{DataDirectory, Identity, Settings};
use parking_lot::Mutex;
use rustix::thread::CpuSet;

use super::ClusterPlan;
use super::clock::ClockOffset;
use super::placement::Addresses;
use crate::client::NodeClient;
use crate::names::SiteKind;

/// One node of a [`Cluster`](super::Cluster).
pub struct Node {
    /// `hub-NN` or `device-NNNN`.
    pub name: String,
    /// The node's own name for a hub, otherwise `camp-NN` or `truck-N`.
    pub site: String,
    /// The base URL of the HTTP API.
    pub api_url: String,
    /// The bearer token of the HTTP API.
    pub token: String,
    /// The node's directory, if it is local.
    pub data_directory: PathBuf,
    /// A client of the HTTP API.
    pub client: NodeClient,
    pub(crate) keypair: Keypair,
    pub(super) addresses: Addresses,
    pub(super) clock_offset: Arc<ClockOffset>,
    /// The CPU affinity of its next processes, unless that is the launcher's.
    pub(super) cores: Mutex<Option<CpuSet>>,
}

impl Node {
    pub(super) fn new(
        plan: &ClusterPlan,
        index: usize,
        addresses: Addresses,
        data_directory: PathBuf,
        http: &reqwest::Client,
    ) -> Node {
        let (name, token) = (plan.format_name(index), plan.derive_api_token(index));
        let api_url = format!("http://{}", addresses.api);
        Node {
            client: NodeClient::new(http.clone(), &name, &api_url, &token),
            name,
            site: plan.format_site(index),
            api_url,
            token,
            data_directory,
            keypair: plan.derive_keypair(index),
            addresses,
            clock_offset: Arc::default(),
            cores: Mutex::new(None),
        }
    }

    /// Whether this launcher runs the node, as opposed to another host.
    pub fn is_local(&self) -> bool {
        self.addresses.is_local
    }

    /// Returns whether the node is a hub, in a camp or on a truck.
    pub fn get_site_kind(&self) -> SiteKind {
        SiteKind::classify(&self.site)
    }

    /// Creates the node's directory if it is missing, and brings its settings up to date. Unless
    /// `is_new_key`, the key may have voted before, so a new directory gets no boot marker.
    pub(super) fn prepare_directory(
        &self,
        genesis: &Genesis,
        peers_path: &Path,
        peers: Vec<String>,
        is_new_key: bool,
    ) -> anyhow::Result<()> {
        let directory = DataDirectory::new(&self.data_directory);
        let settings = Settings {
            listen: Some(self.addresses.listen),
            api: Some(self.addresses.api),
            advertise: self.addresses.dial.map(|address| address.to_string()),
            site: Some(self.site.clone()),
            peers,
            peers_file: Some(peers_path.to_owned()),
            discovery: Some(false),
            configured_peers_only: self.addresses.is_confined.then_some(true),
            ..Settings::default()
        };
        if !directory.is_initialized() {
            self.remove_boot_marker(genesis);
            directory.initialize(&self.create_identity(genesis), &settings)?;
            self.set_first_format_version()?;
            if !is_new_key {
                self.remove_boot_marker(genesis);
            }
        }
        if directory.read_api_token().ok().as_ref() != Some(&self.token) {
            directory.write_api_token(&self.token)?;
        }
        let stored_settings = directory.read_settings()?;
        let settings = settings.merge(stored_settings.clone());
        if settings != stored_settings {
            directory.write_settings(&settings)?;
        }
        Ok(())
    }

    /// Lets a program of any release start on the new directory. A newer one raises the version.
    fn set_first_format_version(&self) -> anyhow::Result<()> {
        let path = self.data_directory.join("identity.json");
        let mut identity: serde_json::Value = serde_json::from_slice(&fs::read(&path)?)?;
        identity["version"] = 1.into();
        Ok(fs::write(path, identity.to_string())?)
    }

    /// Sets `planned_hubs = 1`, so that the only hub resumes by itself. Release 0.1.0 refuses that setting.
    pub(super) fn set_single_hub_plan(&self) -> anyhow::Result<()> {
        let directory = DataDirectory::new(&self.data_directory);
        let mut settings = directory.read_settings()?;
        if settings.planned_hubs.is_none() {
            settings.planned_hubs = Some(NonZeroU8::MIN);
            directory.write_settings(&settings)?;
        }
        Ok(())
    }

    /// Removes the boot marker, as a reboot does.
    pub(super) fn remove_boot_marker(&self, genesis: &Genesis) {
        let path = DataDirectory::new(&self.data_directory)
            .get_marker_path(&self.create_identity(genesis));
        // A marker that is already missing is the intended result.
        let _ = fs::remove_file(path);
    }

    fn create_identity(&self, genesis: &Genesis) -> Identity {
        Identity::from_genesis(self.keypair.clone(), genesis.clone())
    }
}
