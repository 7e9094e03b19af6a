//! Follows the merge with long polls: the checkpoints at a few hubs, and each peer's confirmed length.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use kumo_log::LogId;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use super::setup::Setup;
use crate::client::{Checkpoint, NodeClient, Page, Status, repeat_until};
use crate::launcher::Cluster;

/// Checkpoints are followed at several hubs, so that the loss of one does not look like a pause.
const OBSERVED_HUB_COUNT: usize = 3;
/// A view can lag its chain, and only the status shows the chain, so the status is polled.
const STATUS_INTERVAL: Duration = Duration::from_millis(20);
/// The interval for a hub on another host, where the requests share the truck's link.
const REMOTE_STATUS_INTERVAL: Duration = Duration::from_secs(1);

/// The shortest interval between two requests for the status of a sampled device.
const MIN_ARRIVAL_INTERVAL: Duration = Duration::from_millis(5);

/// The confirmation of the truck's backlog so far.
#[derive(Clone, Debug)]
pub(super) struct Progress {
    /// For each log of the truck, its confirmed length and its full length.
    log_lengths: HashMap<String, (u64, u64)>,
    /// The index of the first checkpoint after the setup, where both lists below start.
    first_index: u64,
    /// When each checkpoint was first held by an observed hub.
    checkpoint_times: Vec<Instant>,
    /// The truck's entries that are confirmed after each checkpoint that a hub's view has applied.
    backlog_counts: Vec<u64>,
    /// The entries that an observed hub has verified and stored since the setup, over time. The
    /// fleet's own writes are included.
    pub(super) stored_counts: Vec<(Instant, u64)>,
    /// The same, less those that wait for a dependency.
    pub(super) ordered_counts: Vec<(Instant, u64)>,
    /// The checkpoint count at which the whole backlog is confirmed, once that has happened.
    target_checkpoint_count: Option<u64>,
    confirmed_length: u64,
    /// The confirmed length at which the whole backlog is confirmed, once that has happened.
    pub(super) target_length: Option<u64>,
}

impl Progress {
    fn new(
        backlog_lengths: &HashMap<LogId, u64>,
        checkpoint_count: u64,
        confirmed_length: u64,
    ) -> Progress {
        Progress {
            log_lengths: backlog_lengths
                .iter()
                .map(|(log, &length)| (log.to_string(), (0, length)))
                .collect(),
            first_index: checkpoint_count,
            checkpoint_times: Vec::new(),
            backlog_counts: Vec::new(),
            stored_counts: Vec::new(),
            ordered_counts: Vec::new(),
            target_checkpoint_count: backlog_lengths.is_empty().then_some(checkpoint_count),
            confirmed_length,
            target_length: backlog_lengths.is_empty().then_some(confirmed_length),
        }
    }

    fn get_next_index(&self) -> u64 {
        self.first_index + self.backlog_counts.len() as u64
    }

    /// Records that a hub holds `checkpoint_count` checkpoints at `time`.
    fn record_checkpoint_count(&mut self, checkpoint_count: u64, time: Instant) {
        let count = checkpoint_count.saturating_sub(self.first_index) as usize;
        self.checkpoint_times
            .resize(count.max(self.checkpoint_times.len()), time);
    }

    /// Ignores a checkpoint that another hub has already reported.
    fn add_checkpoint(&mut self, checkpoint: &Checkpoint, time: Instant) {
        if checkpoint.index != self.get_next_index() {
            return;
        }
        self.record_checkpoint_count(checkpoint.index + 1, time);
        self.confirmed_length = checkpoint.confirmed_length;
        for (log, &length) in checkpoint.cuts.iter().flatten() {
            if let Some((confirmed_length, full_length)) = self.log_lengths.get_mut(log) {
                *confirmed_length = length.min(*full_length);
            }
        }
        let backlog_count = self
            .log_lengths
            .values()
            .map(|(confirmed_length, _)| confirmed_length)
            .sum();
        self.backlog_counts.push(backlog_count);
        if self
            .log_lengths
            .values()
            .all(|(confirmed_length, full_length)| confirmed_length == full_length)
        {
            self.target_length
                .get_or_insert(checkpoint.confirmed_length);
            self.target_checkpoint_count
                .get_or_insert(checkpoint.index + 1);
        }
    }

    pub(super) fn get_backlog_count(&self) -> u64 {
        self.backlog_counts.last().copied().unwrap_or(0)
    }

    /// Returns the time of each checkpoint, and the truck's entries that are confirmed after it.
    pub(super) fn list_checkpoints(&self) -> impl Iterator<Item = (Instant, u64)> {
        self.checkpoint_times
            .iter()
            .copied()
            .zip(self.backlog_counts.iter().copied())
    }

    /// Returns the most entries of the truck in one checkpoint.
    pub(super) fn compute_largest_checkpoint(&self) -> u64 {
        let previous_counts = [&0].into_iter().chain(&self.backlog_counts);
        let pairs = self.backlog_counts.iter().zip(previous_counts);
        pairs
            .map(|(count, previous_count)| count - previous_count)
            .max()
            .unwrap_or(0)
    }

    /// Returns the longest time without a checkpoint between `start` and `end`, in seconds.
    pub(super) fn compute_longest_pause(&self, start: Instant, end: Instant) -> f64 {
        let times = self
            .checkpoint_times
            .iter()
            .copied()
            .filter(|time| (start..end).contains(time));
        let times: Vec<Instant> = [start].into_iter().chain(times).chain([end]).collect();
        times
            .windows(2)
            .map(|pair| (pair[1] - pair[0]).as_secs_f64())
            .fold(0.0, f64::max)
    }
}

/// Follows the checkpoints until it is dropped.
pub(super) struct Observer {
    progress: Arc<watch::Sender<Progress>>,
    tasks: JoinSet<anyhow::Result<()>>,
}

impl Observer {
    pub(super) async fn start(cluster: &Cluster, setup: &Setup) -> anyhow::Result<Observer> {
        let checkpoint_count = cluster.get_client(0).get_status().await?.checkpoint_count;
        let progress = Progress::new(
            &setup.backlog_lengths,
            checkpoint_count,
            setup.confirmed_length,
        );
        let progress = Arc::new(watch::Sender::new(progress));
        let mut tasks = JoinSet::new();
        for hub in cluster.get_nodes()[cluster.list_hubs()]
            .iter()
            .rev()
            .take(OBSERVED_HUB_COUNT)
        {
            let interval = if hub.is_local() {
                STATUS_INTERVAL
            } else {
                REMOTE_STATUS_INTERVAL
            };
            tasks.spawn(follow_checkpoints(hub.client.clone(), progress.clone()));
            tasks.spawn(follow_status(
                hub.client.clone(),
                interval,
                progress.clone(),
            ));
        }
        Ok(Observer { progress, tasks })
    }

    pub(super) fn subscribe(&self) -> watch::Receiver<Progress> {
        self.progress.subscribe()
    }

    /// Runs `task`, but fails if the observation fails.
    pub(super) async fn supervise<T>(
        &mut self,
        task: impl Future<Output = anyhow::Result<T>>,
    ) -> anyhow::Result<T> {
        tokio::select! {
            result = task => result,
            Some(Ok(Err(error))) = self.tasks.join_next() => Err(error),
        }
    }
}

async fn follow_checkpoints(
    hub: NodeClient,
    progress: Arc<watch::Sender<Progress>>,
) -> anyhow::Result<()> {
    loop {
        let known_length = progress.borrow().confirmed_length;
        hub.wait_for_confirmed_length(known_length + 1).await?;
        let path = format!(
            "/v1/checkpoints?from={}&limit=1000",
            progress.borrow().get_next_index()
        );
        let page: Page<Checkpoint> = repeat_until(|| hub.get_json(&path), |_| true).await?;
        progress.send_modify(|progress| {
            let time = Instant::now();
            page.items
                .iter()
                .for_each(|checkpoint| progress.add_checkpoint(checkpoint, time));
        });
    }
}

async fn follow_status(
    hub: NodeClient,
    interval: Duration,
    progress: Arc<watch::Sender<Progress>>,
) -> anyhow::Result<()> {
    let count_received = |status: &Status| {
        status
            .counters
            .get("entries_received")
            .copied()
            .unwrap_or(0)
    };
    let initial_count = count_received(&hub.wait_for_status(|_| true).await?);
    loop {
        let status = hub.wait_for_status(|_| true).await?;
        let stored_count = count_received(&status).saturating_sub(initial_count);
        let ordered_count = stored_count.saturating_sub(status.staged_entry_count);
        // No receiver waits for a time, so none is woken.
        progress.send_if_modified(|progress| {
            let time = Instant::now();
            progress.record_checkpoint_count(status.checkpoint_count, time);
            progress.stored_counts.push((time, stored_count));
            progress.ordered_counts.push((time, ordered_count));
            false
        });
        sleep(interval).await;
    }
}

/// Returns when `client` first held the checkpoint with the last of `backlog_count` operations.
///
/// To cost the device little, it is polled only once a hub has nearly all of them, and ever less often.
pub(super) async fn wait_for_arrival(
    client: NodeClient,
    backlog_count: u64,
    progress: watch::Receiver<Progress>,
) -> anyhow::Result<Instant> {
    let is_near_end = |progress: &Progress| {
        let stored_count = progress.stored_counts.last().map_or(0, |(_, count)| *count);
        stored_count.max(progress.get_backlog_count()) >= backlog_count * 19 / 20
    };
    while !is_near_end(&progress.borrow()) {
        sleep(MIN_ARRIVAL_INTERVAL).await;
    }
    let (start, mut observations) = (Instant::now(), Vec::new());
    loop {
        let status = client.wait_for_status(|_| true).await?;
        observations.push((status.checkpoint_count, Instant::now()));
        let target_count = progress.borrow().target_checkpoint_count;
        if let Some(time) = target_count.and_then(|count| find_completion(&observations, count)) {
            return Ok(time);
        }
        sleep(MIN_ARRIVAL_INTERVAL.max(start.elapsed() / 20)).await;
    }
}

/// Returns the time of the first observation that reaches `target`.
fn find_completion(observations: &[(u64, Instant)], target: u64) -> Option<Instant> {
    let observation = observations.iter().find(|(value, _)| *value >= target);
    observation.map(|(_, time)| *time)
}

/// Returns when `client` first served a confirmed view with the whole backlog.
///
/// The target length is known only after a hub has applied the last checkpoint, which a device may
/// do sooner. So the peer is polled from `min_length`, a lower bound, and judged afterwards.
pub(super) async fn wait_for_peer(
    client: NodeClient,
    mut min_length: u64,
    mut progress: watch::Receiver<Progress>,
) -> anyhow::Result<Instant> {
    let mut observations: Vec<(u64, Instant)> = Vec::new();
    loop {
        let is_complete = |progress: &Progress| {
            progress.target_length.is_some_and(|target_length| {
                find_completion(&observations, target_length).is_some()
            })
        };
        let target_length = progress.borrow().target_length;
        if let Some(time) =
            target_length.and_then(|target_length| find_completion(&observations, target_length))
        {
            return Ok(time);
        }
        let digest = tokio::select! {
            digest = client.wait_for_confirmed_length(target_length.unwrap_or(min_length)) => digest?,
            true = async { progress.wait_for(is_complete).await.is_ok() }, if !observations.is_empty() => continue,
        };
        observations.push((digest.confirmed_length, Instant::now()));
        min_length = digest.confirmed_length + 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn target_is_the_first_checkpoint_with_the_whole_backlog() {
        let (log, start) = (LogId([7; 16]), Instant::now());
        let at = |second| start + Duration::from_secs(second);
        let mut progress = Progress::new(&HashMap::from([(log, 5)]), 0, 0);
        for (index, confirmed_length, log_length, second) in
            [(0, 10, 2, 1), (0, 10, 2, 2), (1, 20, 5, 4), (2, 30, 6, 5)]
        {
            let cuts = vec![[(log.to_string(), log_length)].into()];
            progress.add_checkpoint(
                &Checkpoint {
                    index,
                    confirmed_length,
                    cuts,
                },
                at(second),
            );
        }
        assert_eq!(
            (progress.target_length, progress.get_backlog_count()),
            (Some(20), 5)
        );
        assert_eq!(progress.compute_longest_pause(at(0), at(6)), 3.0);
    }
}
