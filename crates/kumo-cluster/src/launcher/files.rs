//! The directory of a cluster: `plan.json`, `peers.txt`, `nodes/NAME/` and `logs/NAME.log`.

use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tempfile::{NamedTempFile, TempDir};

use super::ClusterPlan;

const FORMAT_VERSION: u32 = 1;
const PLAN_FILE: &str = "plan.json";
const LOG_TAIL_LINE_COUNT: usize = 12;

/// The content of `plan.json`.
#[derive(Serialize, Deserialize)]
pub(super) struct StoredPlan {
    version: u32,
    pub(super) plan: ClusterPlan,
    pub(super) subnet_number: u8,
    /// Devices are enrolled once, so that a later launch does not undo a removal.
    pub(super) enrolled_device_count: usize,
}

/// A locked cluster directory.
pub(super) struct ClusterDirectory {
    pub(super) path: PathBuf,
    _lock: File,
    _temporary: Option<TempDir>,
}

impl ClusterDirectory {
    /// Creates and locks `path`. Without one, uses a temporary directory that is deleted on drop.
    pub(super) fn open(path: Option<&Path>) -> anyhow::Result<ClusterDirectory> {
        let (path, temporary) = match path {
            Some(path) => (std::path::absolute(path)?, None),
            None => {
                let directory = TempDir::with_prefix("kumo-cluster-")
                    .context("cannot create a temporary directory")?;
                (std::path::absolute(directory.path())?, Some(directory))
            }
        };
        let lock = ["nodes", "logs"]
            .iter()
            .try_for_each(|name| fs::create_dir_all(path.join(name)))
            .and_then(|()| File::open(&path))
            .with_context(|| format!("cannot create the cluster directory {}", path.display()))?;
        match lock.try_lock() {
            Ok(()) => Ok(ClusterDirectory {
                path,
                _lock: lock,
                _temporary: temporary,
            }),
            Err(TryLockError::WouldBlock) => {
                bail!("another launcher is running in {}", path.display())
            }
            Err(TryLockError::Error(error)) => {
                Err(error).with_context(|| format!("cannot lock {}", path.display()))
            }
        }
    }

    pub(super) fn get_node_path(&self, name: &str) -> PathBuf {
        self.path.join("nodes").join(name)
    }

    pub(super) fn get_log_path(&self, name: &str) -> PathBuf {
        self.path.join("logs").join(format!("{name}.log"))
    }

    pub(super) fn get_peers_path(&self) -> PathBuf {
        self.path.join("peers.txt")
    }

    /// Returns the log of the node `name`, which is empty if the node has never run.
    pub(super) fn read_log(&self, name: &str) -> String {
        let bytes = fs::read(self.get_log_path(name)).unwrap_or_default();
        String::from_utf8_lossy(&bytes).into_owned()
    }

    /// Returns the last lines of the log of the node `name`.
    pub(super) fn read_log_tail(&self, name: &str) -> String {
        let text = self.read_log(name);
        let lines: Vec<&str> = text.lines().collect();
        lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..].join("\n")
    }

    /// Reads the plan of an earlier launch, which must be able to grow into `plan`.
    pub(super) fn read_plan(&self, plan: &ClusterPlan) -> anyhow::Result<Option<StoredPlan>> {
        let path = self.path.join(PLAN_FILE);
        if !path.exists() {
            return Ok(None);
        }
        let stored: StoredPlan = read_json(&path)?;
        let (version, stored_count) = (stored.version, stored.plan.confirmer_count);
        ensure!(
            version == FORMAT_VERSION,
            "{} has version {version}; expected {FORMAT_VERSION}",
            path.display()
        );
        ensure!(
            stored_count == plan.confirmer_count,
            "--confirmers is {}, but the cluster in {} has {stored_count}",
            plan.confirmer_count,
            self.path.display()
        );
        Ok(Some(stored))
    }

    pub(super) fn write_plan(
        &self,
        plan: &ClusterPlan,
        subnet_number: u8,
        enrolled_device_count: usize,
    ) -> anyhow::Result<()> {
        let stored = StoredPlan {
            version: FORMAT_VERSION,
            plan: plan.clone(),
            subnet_number,
            enrolled_device_count,
        };
        write_json(&self.path.join(PLAN_FILE), &stored)
    }
}

pub(super) fn has_plan(directory: &Path) -> bool {
    directory.join(PLAN_FILE).exists()
}

/// Parses the JSON file at `path`.
pub fn read_json<T: DeserializeOwned>(path: &Path) -> anyhow::Result<T> {
    let read = || -> io::Result<T> { Ok(serde_json::from_slice(&fs::read(path)?)?) };
    read().with_context(|| format!("cannot read {}", path.display()))
}

/// Replaces the file at `path` atomically. Its mode is 0600.
pub fn write_json(path: &Path, value: &impl Serialize) -> anyhow::Result<()> {
    let write = || -> io::Result<()> {
        let mut file = NamedTempFile::new_in(path.parent().unwrap_or(Path::new(".")))?;
        file.write_all(&serde_json::to_vec_pretty(value)?)?;
        file.as_file().sync_data()?;
        Ok(file.persist(path).map(drop)?)
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}
