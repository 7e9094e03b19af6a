//! Declarations of the faults that were injected, and the clock that times them.

use std::path::Path;
use std::sync::LazyLock;
use std::time::{Instant, SystemTime};

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};

/// Returns the Unix time in seconds. It is monotonic from the first call on.
pub fn read_clock() -> f64 {
    static ORIGIN: LazyLock<(Instant, f64)> = LazyLock::new(|| {
        let unix_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        (Instant::now(), unix_time.as_secs_f64())
    });
    ORIGIN.1 + ORIGIN.0.elapsed().as_secs_f64()
}

/// A range of Unix time, in seconds.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Interval {
    pub start: f64,
    pub end: f64,
}

impl Interval {
    pub fn overlaps(self, other: Interval) -> bool {
        self.start <= other.end && other.start <= self.end
    }

    pub fn contains(self, other: Interval) -> bool {
        self.start <= other.start && other.end <= self.end
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    Kill,
    /// A stop by SIGTERM or SIGINT, during which the node answers `stopping`.
    Shutdown,
    /// A kill that also clears the boot marker, and may drop unsynced writes.
    PowerLoss,
    Pause,
    /// `data/` is deleted, and the boot marker stays.
    Wipe,
    /// The directory is replaced by a copy from [`Fault::backup_time`], and the boot marker stays.
    Restore,
    /// Bytes under `data/` are overwritten while the node is stopped.
    Corruption,
    /// The machine is destroyed, and a new one gets its identity.
    Replacement,
    FullDisk,
    SlowDisk,
    ClockJump,
    Partition,
    OneWayPartition,
    ThreeWayPartition,
    /// Two sides reach each other only through one hub.
    BridgePartition,
    /// Links alternate between passing and dropping all packets.
    DroppingLink,
    BlockedUdp,
    TruckAbsence,
    /// The nodes' site has a budget, which delays only their own views.
    UplinkBudget,
    /// A consequence of other faults: the nodes reach no confirmer majority in the whole interval.
    NoMajority,
}

impl FaultKind {
    pub fn loses_disk(self) -> bool {
        use FaultKind::{Corruption, Replacement, Restore, Wipe};
        matches!(self, Wipe | Restore | Corruption | Replacement)
    }

    /// Whether the fault destroys both copies of a write and of its idempotency key.
    pub fn loses_keys(self) -> bool {
        self.loses_disk() && self != FaultKind::Corruption
    }

    pub fn ends_process(self) -> bool {
        use FaultKind::{Kill, PowerLoss, Shutdown};
        self.loses_disk() || matches!(self, Kill | Shutdown | PowerLoss)
    }

    pub fn splits_network(self) -> bool {
        use FaultKind::{
            BridgePartition, DroppingLink, OneWayPartition, Partition, ThreeWayPartition,
            TruckAbsence,
        };
        matches!(
            self,
            Partition
                | OneWayPartition
                | ThreeWayPartition
                | BridgePartition
                | DroppingLink
                | TruckAbsence
        )
    }

    /// Whether the fault may delay confirmation or a download.
    pub fn may_delay(self) -> bool {
        !matches!(
            self,
            FaultKind::ClockJump | FaultKind::BlockedUdp | FaultKind::UplinkBudget
        )
    }

    pub fn clears_boot_marker(self) -> bool {
        matches!(self, FaultKind::PowerLoss | FaultKind::Replacement)
    }
}

/// One fault. Its interval covers it from before its injection until it is undone.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    pub kind: FaultKind,
    pub nodes: Vec<String>,
    pub interval: Interval,
    /// When the copy of a restore began.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub backup_time: Option<f64>,
}

/// Reads a file with one [`Fault`] per line, each of which must name some of `nodes`.
pub fn read_faults(path: &Path, nodes: &[String]) -> anyhow::Result<Vec<Fault>> {
    let parse_line = |line: &str| {
        let fault: Fault = serde_json::from_str(line)?;
        let unknown = fault.nodes.iter().find(|name| !nodes.contains(name));
        ensure!(unknown.is_none(), "the run has no node named {unknown:?}");
        ensure!(
            fault.backup_time.is_some() == (fault.kind == FaultKind::Restore),
            "backup_time is {:?}; expected one for a restore only",
            fault.backup_time
        );
        Ok(fault)
    };
    let text = std::fs::read_to_string(path);
    let text = text.with_context(|| format!("cannot read {}", path.display()))?;
    let lines = text.lines().zip(1..).filter(|(line, _)| !line.is_empty());
    lines
        .map(|(line, number)| {
            parse_line(line).with_context(|| format!("line {number} of {}", path.display()))
        })
        .collect()
}
