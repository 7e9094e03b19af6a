//! Samples the progress of a merge. All times are from the return of the camps.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use kumo_view::ViewKind;

use crate::{Cluster, NodeId};

#[derive(Debug, Default)]
pub(super) struct Timeline {
    started_at: Duration,
    first_length: u64,
    pub now: Duration,
    /// The entries of the backlogs and the flood.
    pub entry_count: u64,
    /// The single writes during the merge.
    pub fresh_count: u64,
    pub confirmed_count: u64,
    /// The time and `confirmed_count` of each sample.
    pub samples: Vec<(Duration, u64)>,
    /// When the chain first had `entry_count` entries.
    pub confirmed_at: Option<Duration>,
    /// When every device showed all writes as confirmed.
    pub devices_merged_at: Option<Duration>,
    /// When every running node showed all writes as confirmed.
    pub merged_at: Option<Duration>,
    pub fault: Option<Range<Duration>>,
    /// Whether some running hub has had links to no majority.
    pub has_outage: bool,
    /// The sum of the samples' durations in which most running hubs reported no quorum.
    pub no_quorum_duration: Duration,
    pub anchor_count: u64,
    pub leader_change_count: u64,
    leader: Option<NodeId>,
    /// For each node that stores a snapshot or a step ahead of its view, the resulting length and when it was first seen.
    stored_snapshots: BTreeMap<NodeId, (u64, Duration)>,
    /// The longest time that a view stayed behind a stored snapshot or step.
    pub max_installation_delay: Duration,
}

pub(super) fn is_leader(cluster: &Cluster, hub: NodeId) -> bool {
    (cluster.get_status(hub))
        .is_some_and(|status| status.has_quorum && status.leader == status.name)
}

fn get_confirmed_length(cluster: &Cluster, node: NodeId) -> u64 {
    let view = cluster.get_view(node);
    (view.and_then(|view| view.read(ViewKind::Confirmed))).map_or(0, |view| view.confirmed_length())
}

impl Timeline {
    pub fn new(cluster: &Cluster, entry_count: u64) -> Self {
        Self {
            started_at: cluster.now(),
            first_length: cluster.chain().confirmed_length(),
            entry_count,
            ..Self::default()
        }
    }

    pub fn record_sample(&mut self, cluster: &Cluster) {
        let previous = std::mem::replace(&mut self.now, cluster.now() - self.started_at);
        let length = cluster.chain().confirmed_length();
        self.confirmed_count = length - self.first_length;
        self.samples.push((self.now, self.confirmed_count));
        self.record_hubs(cluster, self.now - previous);
        self.record_snapshots(cluster);
        self.confirmed_at
            .take_if(|_| self.confirmed_count < self.entry_count);
        if self.confirmed_count >= self.entry_count {
            self.confirmed_at.get_or_insert(self.now);
            let end_length = self.first_length + self.entry_count + self.fresh_count;
            let mut devices = cluster.config.hub_count..cluster.nodes.len();
            if devices.all(|node| get_confirmed_length(cluster, node) >= end_length) {
                self.devices_merged_at.get_or_insert(self.now);
            }
            let mut nodes =
                (0..cluster.nodes.len()).filter(|node| cluster.nodes[*node].is_responsive());
            if self.confirmed_count >= self.entry_count + self.fresh_count
                && nodes.all(|node| get_confirmed_length(cluster, node) == length)
            {
                self.merged_at = Some(self.now);
            }
        }
        if self.now.subsec_millis() == 0 {
            self.log_progress(cluster);
        }
    }

    fn record_hubs(&mut self, cluster: &Cluster, interval: Duration) {
        let hub_count = cluster.config.hub_count;
        let (mut quorum_balance, mut anchor_count, mut leaders) = (0, 0, Vec::new());
        for hub in (0..hub_count).filter(|hub| cluster.nodes[*hub].is_responsive()) {
            let status = cluster.get_status(hub).expect("the hub runs");
            self.has_outage |= cluster.count_linked_hubs(hub) < hub_count / 2;
            quorum_balance += if status.has_quorum { 1 } else { -1 };
            let anchors = (status.counters.iter()).find(|(name, _)| *name == "anchors_written");
            anchor_count += anchors.expect("the status counts anchors").1;
            leaders.extend(is_leader(cluster, hub).then_some(hub));
        }
        self.anchor_count = self.anchor_count.max(anchor_count);
        self.no_quorum_duration += interval * u32::from(quorum_balance < 0);
        if let [leader] = leaders[..] {
            let previous = self.leader.replace(leader);
            self.leader_change_count += u64::from(previous.is_some_and(|hub| hub != leader));
        }
    }

    fn record_snapshots(&mut self, cluster: &Cluster) {
        for node in cluster.config.hub_count..cluster.nodes.len() {
            let view_length = get_confirmed_length(cluster, node);
            let stored_length = (cluster.get_status(node)).map_or(0, |status| {
                let step = (status.snapshot_download)
                    .filter(|step| step.stored_chunk_count == step.chunk_count);
                (status.snapshot_length).max(step.map_or(0, |step| step.confirmed_length))
            });
            let (length, since) =
                *(self.stored_snapshots.entry(node)).or_insert((stored_length, self.now));
            self.max_installation_delay = self.max_installation_delay.max(self.now - since);
            if view_length >= length {
                self.stored_snapshots.remove(&node);
            }
        }
    }

    fn log_progress(&self, cluster: &Cluster) {
        let count_unconfirmed = |hub| Some(cluster.get_status(hub)?.unconfirmed_entry_count);
        let (hubs, nodes) = (0..cluster.config.hub_count, 0..cluster.nodes.len());
        tracing::info!(
            "{:?}: {} confirmed, leader {:?}, {} anchors, tails {:?}, views {:?}",
            self.now,
            self.confirmed_count,
            self.leader,
            self.anchor_count,
            Vec::from_iter(hubs.filter_map(count_unconfirmed)),
            Vec::from_iter(nodes.map(|node| get_confirmed_length(cluster, node))),
        );
    }
}
