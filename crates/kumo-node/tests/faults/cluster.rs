//! Embedded nodes on loopback, and their faults.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;
use std::sync::atomic::{AtomicU16, Ordering};
use std::{fs, io};

use kumo_node::chain::{Change, Member, Role};
use kumo_node::view::ViewKind;
use kumo_node::{DataDirectory, Identity, Node, NodeOptions, Settings};
use tempfile::TempDir;

use super::application::HashChain;
use super::{TIMEOUT, TestResult, retry_until_ok};

pub const HUB_COUNT: usize = 3;
pub const NODE_COUNT: usize = 6;

static NEXT_PORT: AtomicU16 = AtomicU16::new(17_400);

/// What happens to a node between a stop and the next start.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    Restart,
    /// The node has no peers until its next start.
    Disconnect,
    Wipe,
    /// The data returns to its state at the node's previous stop.
    Restore,
}

pub struct Cluster {
    pub nodes: Vec<Node>,
    pub is_connected: [bool; NODE_COUNT],
    first_port: u16,
    root: TempDir,
}

impl Cluster {
    /// Starts the hubs, which have the lowest indexes, and the devices. Every node is an admin.
    pub async fn start() -> TestResult<Self> {
        let founder = Identity::generate_founder("node-0", &HashChain)?;
        let mut cluster = Self {
            nodes: Vec::new(),
            is_connected: [true; NODE_COUNT],
            first_port: NEXT_PORT.fetch_add(NODE_COUNT as u16, Ordering::Relaxed),
            root: tempfile::tempdir()?,
        };
        cluster.add_node(&founder)?;
        for index in 1..NODE_COUNT {
            let identity = Identity::generate(founder.database);
            let build_change = |roles| {
                Change::Put(Member {
                    name: format!("node-{index}"),
                    key: identity.public_key(),
                    roles,
                })
            };
            cluster
                .confirm_change(build_change([Role::Writer, Role::Admin].into()))
                .await?;
            cluster.add_node(&identity)?;
            cluster.nodes[index]
                .wait_for_view(ViewKind::Latest, TIMEOUT, |_| true)
                .await?;
            if index < HUB_COUNT {
                cluster
                    .confirm_change(build_change(
                        [Role::Writer, Role::Admin, Role::Confirmer].into(),
                    ))
                    .await?;
            }
        }
        Ok(cluster)
    }

    pub async fn confirm_change(&self, change: Change) -> TestResult {
        let admin = &self.nodes[0];
        let id =
            retry_until_ok(async || admin.change_membership(vec![change.clone()]).await).await?;
        assert!(admin.wait_for_confirmation(id, TIMEOUT).await?.is_confirmed);
        Ok(())
    }

    pub async fn inject_fault(&mut self, index: usize, fault: Fault) -> TestResult {
        self.nodes[index].shutdown().await?;
        let data_path = self.nodes[index].data_path();
        let backup_path = self.root.path().join(format!("backup-{index}"));
        match fault {
            Fault::Restart | Fault::Disconnect => replace_directory(data_path, &backup_path)?,
            Fault::Restore if backup_path.exists() => replace_directory(&backup_path, data_path)?,
            Fault::Restore | Fault::Wipe => fs::remove_dir_all(data_path)?,
        }
        self.is_connected[index] = fault != Fault::Disconnect;
        self.nodes[index] = self.start_node(index)?;
        Ok(())
    }

    fn add_node(&mut self, identity: &Identity) -> TestResult {
        let index = self.nodes.len();
        self.get_directory(index)
            .initialize(identity, &Settings::default())?;
        self.nodes.push(self.start_node(index)?);
        Ok(())
    }

    fn start_node(&self, index: usize) -> TestResult<Node> {
        let mut address = self.get_address(index);
        let mut peers = Vec::from_iter((0..HUB_COUNT).map(|hub| self.get_address(hub).to_string()));
        if !self.is_connected[index] {
            address.set_port(0);
            peers.clear();
        }
        let settings = Settings {
            listen: Some(address),
            site: Some(format!("site-{index}")),
            peers,
            configured_peers_only: Some(true),
            discovery: Some(false),
            ..Settings::default()
        };
        let options = NodeOptions {
            settings,
            ..NodeOptions::default()
        };
        Ok(Node::start(&self.get_directory(index), HashChain, options)?)
    }

    /// The process id selects the loopback address, so that the ports stay free while a node is stopped.
    fn get_address(&self, index: usize) -> SocketAddr {
        let host = Ipv4Addr::from_bits(0x7f80_0000 | std::process::id());
        (host, self.first_port + index as u16).into()
    }

    fn get_directory(&self, index: usize) -> DataDirectory {
        DataDirectory::new(self.root.path().join(format!("node-{index}")))
            .with_runtime_directory(self.root.path())
    }
}

fn replace_directory(source: &Path, destination: &Path) -> io::Result<()> {
    if destination.exists() {
        fs::remove_dir_all(destination)?;
    }
    fs::create_dir(destination)?;
    for entry in fs::read_dir(source)? {
        let entry = entry?;
        let target = destination.join(entry.file_name());
        if entry.file_type()?.is_dir() {
            replace_directory(&entry.path(), &target)?;
        } else {
            fs::copy(entry.path(), target)?;
        }
    }
    Ok(())
}
