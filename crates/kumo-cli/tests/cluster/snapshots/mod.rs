//! Snapshots, fast-forwards and pruning, with the default settings, on real processes behind emulated links.

mod bootstrap;
mod catch_up;
mod pruning;
mod repair;
mod slow_link;

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use kumo_cluster::client::{Digest, MAX_PAGE_SIZE, Receipt};
use kumo_cluster::emulator::{LinkProfile, LinkShape};
use kumo_cluster::launcher::{Cluster, ClusterConfig, ClusterPlan};
use kumo_log::Hash;
use kumo_replica::SnapshotConfig;
use serde_json::{Value, json};
use tokio::runtime::Runtime;

use crate::support::{WAIT_TIMEOUT, wait_until};

const HUB: usize = 0;
/// The rows of a wide view. Its snapshot has several chunks, and less than half the bytes of its history.
const WIDE_KEY_COUNT: u64 = 24_000;
const WIDE_VALUE_DIGITS: usize = 192;
/// The bytes per second of a shaped uplink, over which a wide view takes a few seconds.
const UPLINK_RATE: f64 = 800e3;

/// A cluster with blocking calls. Its nodes are indexed with the hubs first.
struct TestCluster {
    cluster: Arc<Cluster>,
    runtime: Runtime,
}

impl TestCluster {
    /// Starts the hubs and enrols the devices, which stay stopped. Shaping is off.
    fn start(hub_count: usize, camp_count: usize, device_count: usize) -> Self {
        let camp_uplink = LinkShape {
            down_rate: Some(UPLINK_RATE),
            ..LinkShape::default()
        };
        Self::start_with_uplink(hub_count, camp_count, device_count, camp_uplink)
    }

    fn start_with_uplink(
        hub_count: usize,
        camp_count: usize,
        device_count: usize,
        camp_uplink: LinkShape,
    ) -> Self {
        let plan = ClusterPlan::new(hub_count, camp_count, device_count).unwrap();
        let config = ClusterConfig {
            executable: env!("CARGO_BIN_EXE_kumo").into(),
            links: LinkProfile {
                camp_uplink,
                ..LinkProfile::default()
            },
            ..ClusterConfig::new(plan).unwrap()
        };
        let runtime = Runtime::new().unwrap();
        let cluster = runtime.block_on(async { Cluster::create(config) }).unwrap();
        let test = Self { cluster, runtime };
        test.run_task(test.cluster.start_hubs());
        test.run_task(test.cluster.get_client(HUB).wait_for_confirmed_length(0));
        test
    }

    #[track_caller]
    fn run_task<T, E: std::fmt::Debug>(&self, task: impl Future<Output = Result<T, E>>) -> T {
        let limited_task = async { tokio::time::timeout(WAIT_TIMEOUT, task).await };
        self.runtime.block_on(limited_task).unwrap().unwrap()
    }

    fn start_node(&self, node: usize) {
        self.run_task(self.cluster.start_nodes([node]));
    }

    /// Kills `node`, and removes everything but its identity and settings.
    fn wipe_node(&self, node: usize) {
        self.cluster.stop_nodes([node]);
        std::fs::remove_dir_all(self.get_data_path(node, "")).unwrap();
    }

    fn get_data_path(&self, node: usize, name: &str) -> PathBuf {
        let directory = &self.cluster.get_nodes()[node].data_directory;
        directory.join("data").join(name)
    }

    /// The body of a 200, or else the HTTP status.
    fn get_json(&self, node: usize, path: &str) -> Result<Value, Option<u16>> {
        let request = self.cluster.get_client(node).get_json(path);
        (self.runtime.block_on(request)).map_err(|error| error.get_status())
    }

    fn get_status(&self, node: usize) -> Value {
        self.get_json(node, "/v1/status").unwrap()
    }

    /// The number at the JSON `pointer` of the status.
    fn get_count(&self, node: usize, pointer: &str) -> u64 {
        let status = self.get_status(node);
        status.pointer(pointer).and_then(Value::as_u64).unwrap()
    }

    fn count_fast_forwards(&self, node: usize) -> u64 {
        self.get_count(node, "/counters/snapshot_jumps")
    }

    fn get_confirmed_digest(&self, node: usize) -> Digest {
        self.run_task(self.cluster.get_client(node).wait_for_confirmed_digest(0))
    }

    fn write_operation(&self, node: usize, operation: &Value) -> Receipt {
        let client = self.cluster.get_client(node);
        self.run_task(client.write_operation(&operation.to_string()))
    }

    /// Confirms one put per position of `positions`. Their values have `digit_count` random digits, and their
    /// keys repeat after `key_count`.
    fn write_puts(&self, positions: Range<u64>, key_count: u64, digit_count: usize) {
        let client = self.cluster.get_client(HUB);
        let format_put = |position: u64| {
            let digits = Hash::compute("test value", &[&position.to_le_bytes()]).to_string();
            let mut value = digits;
            while value.len() < digit_count {
                value += &Hash::compute("test value", &[value.as_bytes()]).to_string();
            }
            let (key, value) = (position % key_count, &value[..digit_count]);
            format!(r#"{{"type":"kv.put","key":"k{key:05}","value":"{value}"}}"#)
        };
        for start in positions.clone().step_by(MAX_PAGE_SIZE) {
            let end = positions.end.min(start + MAX_PAGE_SIZE as u64);
            let puts: Vec<_> = (start..end).map(format_put).collect();
            self.run_task(client.write_batch::<serde::de::IgnoredAny>(&puts, Default::default()));
            self.run_task(client.wait_for_confirmed_length(end));
        }
    }

    /// Writes puts up to the `interval_count`th next multiple of the snapshot interval, and waits until the
    /// first hub stores the certified snapshot there. Returns its confirmed length.
    fn write_until_snapshot(&self, interval_count: u64, key_count: u64, digit_count: usize) -> u64 {
        let interval = SnapshotConfig::default().interval;
        let start = self.get_confirmed_digest(HUB).length;
        let end = (start / interval + interval_count) * interval;
        self.write_puts(start..end, key_count, digit_count);
        self.wait_for_snapshot(HUB, end);
        end
    }

    /// Returns the size of the wide view's snapshot.
    fn write_wide_view(&self) -> u64 {
        self.write_until_snapshot(1, WIDE_KEY_COUNT, WIDE_VALUE_DIGITS);
        measure_directory(&self.get_data_path(HUB, "snapshot"))
    }

    fn wait_for_snapshot(&self, node: usize, min_length: u64) {
        wait_until("the node stores the snapshot", || {
            self.get_count(node, "/snapshot_length") >= min_length
        });
    }

    /// Waits until `node` and the first hub show the same, fully confirmed view.
    fn wait_for_same_view(&self, node: usize) {
        let deadline = Instant::now() + WAIT_TIMEOUT;
        loop {
            let [expected, actual] = [HUB, node].map(|node| self.get_json(node, "/v1/digest"));
            let is_confirmed = |digest: &Value| digest["length"] == digest["confirmed_length"];
            if actual == expected && actual.as_ref().is_ok_and(is_confirmed) {
                return;
            }
            let status = self.get_status(node);
            assert!(Instant::now() < deadline, "expected {expected:?}: {status}");
            std::thread::sleep(Duration::from_millis(20));
        }
    }

    /// The lines of the log of `node` that contain `fragment`.
    fn find_log_lines(&self, node: usize, fragment: &str) -> Vec<String> {
        let name = &self.cluster.get_nodes()[node].name;
        let path = (self.cluster.get_directory()).join(format!("logs/{name}.log"));
        let log = std::fs::read_to_string(path).unwrap();
        let lines = log.lines().filter(|line| line.contains(fragment));
        lines.map(str::to_owned).collect()
    }
}

fn build_increment(key: &str) -> Value {
    json!({"type": "kv.transact", "conditions": [], "mutations": [{"key": key, "add": 1}]})
}

/// The total length of the files below `path`. A file that is removed meanwhile counts as empty.
fn measure_directory(path: &Path) -> u64 {
    let entries = std::fs::read_dir(path).into_iter().flatten().flatten();
    let lengths = entries.map(|entry| match entry.metadata() {
        Ok(metadata) if metadata.is_dir() => measure_directory(&entry.path()),
        metadata => metadata.map_or(0, |metadata| metadata.len()),
    });
    lengths.sum()
}
