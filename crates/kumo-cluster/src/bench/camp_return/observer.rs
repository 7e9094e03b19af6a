//! Fills a [`Recording`] through the nodes' HTTP API. A node that does not answer delays no other.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::recording::{CheckpointRecord, Counters, Recording, StatusSample};
use super::setup::Setup;
use crate::bench::profiler::read_unix_time;
use crate::client::{Checkpoint, ClientError, NodeClient, Page, Status};
use crate::launcher::Cluster;

const HUB_INTERVAL: Duration = Duration::from_millis(250);
/// For a device that is linked to a hub. It is longer if the relays would answer more than [`MAX_RELAY_REQUEST_RATE`] requests per second.
const RELAY_INTERVAL: Duration = Duration::from_millis(500);
const MAX_RELAY_REQUEST_RATE: u32 = 1_000;
const DEVICE_INTERVAL: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// After this long, another hub is asked for the checkpoints.
const CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(3);

/// Follows the nodes until it is finished.
pub(super) struct Observer {
    recording: Arc<Mutex<Recording>>,
    _tasks: JoinSet<()>,
}

impl Observer {
    /// `recording` has the nodes and camps, without samples. Returns once every node has one.
    pub async fn start(
        cluster: &Arc<Cluster>,
        setup: &Setup,
        recording: Recording,
    ) -> anyhow::Result<Self> {
        let is_returning = |index: usize| index < setup.backlogs.len();
        let select_names = |is_selected: &dyn Fn(Option<usize>) -> bool| {
            let nodes = (recording.nodes.iter()).filter(|node| is_selected(node.camp_index));
            Arc::new(HashSet::from_iter(nodes.map(|node| node.name.clone())))
        };
        let hubs = select_names(&|camp| camp.is_none());
        let returning_devices = select_names(&|camp| camp.is_some_and(is_returning));
        let relay_interval = RELAY_INTERVAL
            .max(Duration::from_secs(recording.camps.len() as u64) / MAX_RELAY_REQUEST_RATE);
        let (recording, mut tasks) = (Arc::new(Mutex::new(recording)), JoinSet::new());
        let statuses = cluster.fetch_statuses(cluster.list_nodes()).await?;
        for (node, previous) in statuses.into_iter().enumerate() {
            let is_hub = cluster.list_hubs().contains(&node);
            let mut sampler = StatusSampler {
                recording: recording.clone(),
                client: cluster.get_client(node).clone(),
                node,
                is_hub,
                relay_interval,
                uplink_peers: Arc::clone(if is_hub { &returning_devices } else { &hubs }),
                previous: previous.clone(),
            };
            sampler.record_status(previous, read_unix_time());
            tasks.spawn(sampler.run());
        }
        let mut logs = HashMap::new();
        for (camp_index, lengths) in setup.backlogs.iter().enumerate() {
            let create_entry =
                |(log, &length): (&kumo_log::LogId, _)| (log.to_string(), (camp_index, 0..length));
            logs.extend(lengths.iter().map(create_entry));
        }
        tasks.spawn(follow_checkpoints(cluster.clone(), logs, recording.clone()));
        Ok(Self {
            recording,
            _tasks: tasks,
        })
    }

    pub fn lock_recording(&self) -> MutexGuard<'_, Recording> {
        self.recording.lock()
    }

    pub async fn wait_until(&self, is_done: impl Fn(&Recording) -> bool) {
        while !is_done(&self.recording.lock()) {
            sleep(POLL_INTERVAL).await;
        }
    }

    pub fn record_fault(&self, paused_hubs: &[usize]) {
        let mut recording = self.recording.lock();
        recording.fault_time = Some(read_unix_time());
        for &hub in paused_hubs {
            recording.nodes[hub].is_paused_by_fault = true;
        }
    }

    pub fn finish(self) -> Recording {
        Recording {
            end_time: read_unix_time(),
            ..std::mem::take(&mut self.recording.lock())
        }
    }
}

struct StatusSampler {
    recording: Arc<Mutex<Recording>>,
    client: NodeClient,
    node: usize,
    is_hub: bool,
    relay_interval: Duration,
    /// The names of the nodes across a camp's uplink.
    uplink_peers: Arc<HashSet<String>>,
    previous: Status,
}

impl StatusSampler {
    async fn run(mut self) {
        loop {
            let interval = match (self.is_hub, self.has_uplink(&self.previous)) {
                (true, _) => HUB_INTERVAL,
                (_, true) => self.relay_interval,
                _ => DEVICE_INTERVAL,
            };
            sleep(interval.mul_f64(rand::random_range(0.5..1.5))).await;
            let start_time = read_unix_time();
            self.update_node(|node| node.pending_request_time = Some(start_time));
            let result = self.client.get_status().await;
            self.update_node(|node| node.pending_request_time = None);
            match result {
                Ok(status) => self.record_status(status, start_time),
                Err(ClientError::Transport { source, .. }) if source.is_connect() => {
                    self.update_node(|node| node.is_lost |= self.is_hub && !source.is_timeout());
                }
                Err(_) => {}
            }
        }
    }

    /// The recording has no nodes once the observer has finished.
    fn update_node(&self, update: impl FnOnce(&mut super::recording::NodeRecord)) {
        self.recording.lock().nodes.get_mut(self.node).map(update);
    }

    fn has_uplink(&self, status: &Status) -> bool {
        let mut names = status.peers.iter().filter_map(|peer| peer.name.as_ref());
        names.any(|name| self.uplink_peers.contains(name))
    }

    fn record_status(&mut self, status: Status, start_time: f64) {
        let is_restarted = status.run_id != self.previous.run_id;
        if is_restarted {
            self.previous = Status::default();
        }
        let (time, previous) = (read_unix_time(), &self.previous);
        let has_uplink = self.has_uplink(&status);
        let count_increase = |name: &str| {
            let [now, before] = [&status, previous].map(|x| x.counters.get(name).map_or(0, |x| *x));
            now.saturating_sub(before)
        };
        self.update_node(|node| {
            let last = node.statuses.last().map(|last| last.counters);
            let last = last.unwrap_or_default();
            let add_increase = |total: u64, get_count: fn(&Status) -> u64| {
                total + get_count(&status).saturating_sub(get_count(previous))
            };
            node.is_lost |= self.is_hub && is_restarted;
            node.statuses.push(StatusSample {
                time,
                latency_seconds: (time - start_time) as f32,
                confirmed_length: status.confirmed_length,
                length: status.length,
                checkpoint_count: status.checkpoint_count,
                has_quorum: status.quorum,
                is_leader: status.leader.as_deref() == Some(self.client.get_name()),
                has_uplink,
                rss_bytes: match status.peak_rss_bytes > previous.peak_rss_bytes {
                    true => status.peak_rss_bytes,
                    false => status.rss_bytes,
                },
                counters: Counters {
                    entries_applied: add_increase(last.entries_applied, |x| x.entries_applied),
                    entries_received: last.entries_received + count_increase("entries_received"),
                    anchors_written: last.anchors_written + count_increase("anchors_written"),
                    bytes_sent: add_increase(last.bytes_sent, |x| x.bytes_sent),
                    bytes_received: add_increase(last.bytes_received, |x| x.bytes_received),
                    uplink_bytes: last.uplink_bytes + count_increase("uplink_message_bytes_sent"),
                },
            });
        });
        self.previous = status;
    }
}

/// For each log of a backlog, the index of its camp and its unconfirmed indexes.
type UnconfirmedLogs = HashMap<String, (usize, std::ops::Range<u64>)>;

/// Reads the checkpoints from the most advanced hubs, until they have confirmed all of `logs`.
async fn follow_checkpoints(
    cluster: Arc<Cluster>,
    mut logs: UnconfirmedLogs,
    recording: Arc<Mutex<Recording>>,
) {
    for attempt in 0.. {
        sleep(POLL_INTERVAL).await;
        let (hubs, next_index) = {
            let recording = recording.lock();
            let length = recording.checkpoints.last().map(|x| x.confirmed_length);
            let length = length.unwrap_or(recording.initial_length);
            let hubs = (recording.list_hubs().enumerate())
                .filter(|(_, hub)| hub.find_status(f64::MAX).confirmed_length > length);
            (
                Vec::from_iter(hubs.map(|(index, _)| index)),
                recording.initial_checkpoint_count + recording.checkpoints.len() as u64,
            )
        };
        let Some(&hub) = hubs.get(attempt % hubs.len().max(1)) else {
            continue;
        };
        let path = format!("/v1/checkpoints?from={next_index}&limit=1000");
        let request = cluster.get_client(hub).get_json::<Page<Checkpoint>>(path);
        let Ok(Ok(page)) = timeout(CHECKPOINT_TIMEOUT, request).await else {
            continue;
        };
        let checkpoints = (page.items.iter().zip(next_index..))
            .take_while(|(checkpoint, index)| checkpoint.index == *index);
        for (checkpoint, _) in checkpoints {
            add_checkpoint(&mut recording.lock(), &mut logs, checkpoint);
            if logs.is_empty() {
                return;
            }
        }
    }
}

fn add_checkpoint(recording: &mut Recording, logs: &mut UnconfirmedLogs, checkpoint: &Checkpoint) {
    let (mut operation_count, mut finished_camps) =
        (recording.count_confirmed_operations(), vec![]);
    for (log, &length) in checkpoint.cuts.iter().flatten() {
        if let Some((camp_index, indexes)) = logs.get_mut(log) {
            let end = length.clamp(indexes.start, indexes.end);
            operation_count += end - std::mem::replace(&mut indexes.start, end);
            if indexes.is_empty() {
                finished_camps.push(*camp_index);
                logs.remove(log);
            }
        }
    }
    finished_camps.retain(|index| logs.values().all(|(other, _)| other != index));
    for index in finished_camps {
        if let Some(camp) = recording.camps.get_mut(index) {
            camp.last_checkpoint_index = Some(recording.checkpoints.len());
        }
    }
    recording.checkpoints.push(CheckpointRecord {
        confirmed_length: checkpoint.confirmed_length,
        operation_count,
    });
}

#[cfg(test)]
mod tests {
    use super::super::recording::CampRecord;
    use super::*;

    #[test]
    fn a_camp_is_confirmed_with_its_last_log_and_the_target_with_the_last_camp() {
        let create_camp = |operation_count| CampRecord {
            operation_count,
            ..CampRecord::default()
        };
        let mut recording = Recording {
            camps: [7, 1].map(create_camp).into(),
            ..Recording::default()
        };
        let logs = [("a", (0, 0..5)), ("b", (0, 0..2)), ("c", (1, 0..1))];
        let mut logs = logs.map(|(log, value)| (log.to_owned(), value)).into();
        let cuts = [("a", 5), ("fresh", 9), ("c", 1), ("b", 1), ("b", 2)];
        for (index, (log, length)) in (0..).zip(cuts) {
            assert_eq!(recording.find_target_length(), None);
            let checkpoint = Checkpoint {
                index,
                confirmed_length: 100 + index,
                cuts: vec![[(log.to_owned(), length)].into()],
            };
            add_checkpoint(&mut recording, &mut logs, &checkpoint);
        }
        let indexes = [0, 1].map(|camp| recording.camps[camp].last_checkpoint_index);
        assert_eq!(indexes, [Some(4), Some(2)]);
        assert_eq!(recording.find_target_length(), Some(104));
    }
}
