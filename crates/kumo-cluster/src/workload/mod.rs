//! Workloads of the truck merge: the seeded standard workload, and workload directories.
//!
//! A workload is a set of streams of operations, each operation one line of JSON. Streams are
//! iterators because the standard workload has more than 10 million operations.

mod catalog;
mod device;
mod directory;
mod field;
mod reversal;
mod rich;
mod size;
mod standard;

use std::io;

use serde::{Deserialize, Serialize};

pub use directory::{WorkloadDirectory, write_workload};
pub use reversal::{is_relative_reversal, resolve_reversal};
pub use size::WorkloadSize;
pub use standard::{CampLayout, DataKind, OFFLINE_DAYS, StandardWorkload, WorkloadArgs};

/// A stream of operations as JSON lines, without line terminators.
pub type OperationLines = Box<dyn Iterator<Item = io::Result<String>> + Send>;

/// A source of operations for the merge benchmark.
pub trait Workload: Send + Sync {
    /// Returns which devices are offline, and which of them share a LAN meanwhile.
    fn get_scenario(&self) -> Scenario;

    /// Returns the names of the devices that have operations, sorted.
    fn list_writers(&self) -> Vec<String>;

    /// Opens the operations that are confirmed everywhere before the truck leaves.
    fn open_setup(&self) -> io::Result<OperationLines>;

    /// Opens what the device `name` writes after the setup and before the truck leaves.
    fn open_earlier(&self, name: &str) -> io::Result<OperationLines>;

    /// Opens the operations of the device `name`. The stream is empty if it has none.
    fn open_device(&self, name: &str) -> io::Result<OperationLines>;

    /// Returns the **shard** of the fleet device `name`. Devices of different shards share no counted stock row.
    fn get_shard(&self, _name: &str) -> usize {
        0
    }

    /// Returns the lengths of [`Workload::open_earlier`] and [`Workload::open_device`] for `name`.
    fn count_operations(&self, name: &str) -> io::Result<[usize; 2]> {
        Ok([
            count_lines(self.open_earlier(name)?)?,
            count_lines(self.open_device(name)?)?,
        ])
    }
}

/// Returns the length of `lines`, or its first error.
fn count_lines(mut lines: OperationLines) -> io::Result<usize> {
    lines.try_fold(0, |count, line| line.map(|_| count + 1))
}

/// The content of `scenario.json`. Other keys are ignored.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scenario {
    /// The truck's devices.
    pub offline_devices: Vec<String>,
    /// Each list shares a LAN while offline. An offline device in no list is alone.
    #[serde(default)]
    pub offline_sync_groups: Vec<Vec<String>>,
}

impl Scenario {
    /// Returns disjoint groups that cover `offline_devices`. Lists that share a device are joined.
    pub fn compute_sync_groups(&self) -> Vec<Vec<String>> {
        let mut groups: Vec<Vec<String>> = Vec::new();
        let singletons = self.offline_devices.iter().map(std::slice::from_ref);
        let lists = self.offline_sync_groups.iter().map(Vec::as_slice);
        for list in lists.chain(singletons) {
            let is_offline = |name: &&String| self.offline_devices.contains(name);
            let mut group: Vec<String> = list.iter().filter(is_offline).cloned().collect();
            let overlaps = |other: &mut Vec<String>| other.iter().any(|name| list.contains(name));
            group.extend(groups.extract_if(.., overlaps).flatten());
            group.sort();
            group.dedup();
            if !group.is_empty() {
                groups.push(group);
            }
        }
        groups.sort();
        groups
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sync_groups_are_disjoint_and_cover_the_offline_devices() {
        let scenario: Scenario = serde_json::from_str(
            r#"{"offline_devices": ["a", "b", "c", "d"], "comment": 1,
                "offline_sync_groups": [["a", "b"], ["b", "c", "online"], []]}"#,
        )
        .unwrap();
        assert_eq!(
            scenario.compute_sync_groups(),
            [vec!["a", "b", "c"], vec!["d"]]
        );
    }
}
