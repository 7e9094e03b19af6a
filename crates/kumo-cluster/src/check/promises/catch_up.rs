//! How long a node that has lost its disk may answer `catching_up` (P5).

use super::Index;
use super::failures::RESTART_SECONDS;
use crate::check::fault::{FaultKind, Interval};
use crate::check::record::{Event, StatusSample};

/// The wait of a node that has a view and no peer.
const PEER_SEARCH_SECONDS: f64 = 5.0;
/// The wait without progress.
const STALL_SECONDS: f64 = 60.0;
const MAX_WAIT_SECONDS: f64 = 600.0;

/// Whether the node of `event` may still refuse writes, or reads if `is_read`. Each limit is extended by [`RESTART_SECONDS`].
pub(super) fn is_within_time_limits(index: &Index<'_>, event: &Event, is_read: bool) -> bool {
    let (node, now) = (event.node, event.interval.start);
    // A read also waits for what the node has shown before, and a node without a view waits for a peer.
    let needs_peer = is_read || !has_restored_view(index, event);
    let interruptions = match needs_peer {
        true => Vec::from_iter(index.list_outages(node)),
        false => (index.list_faults(node, |kind| kind.ends_process() || kind == FaultKind::Pause))
            .map(|fault| fault.interval)
            .collect(),
    };
    let started_at = (interruptions.iter())
        .filter(|interval| interval.start <= event.interval.end)
        .map(|interval| interval.end)
        .fold(index.record.events[0].interval.start, f64::max);
    let samples = Vec::from_iter(
        (index.statuses_by_node[node].iter().copied())
            .filter(|sample| (started_at..=now).contains(&sample.time)),
    );
    let progress = samples
        .windows(2)
        .rfind(|pair| has_progress(pair[0], pair[1]));
    let progress_at = progress.map_or(started_at, |pair| pair[1].time);
    let is_isolated =
        !samples.is_empty() && samples.iter().all(|sample| sample.status.peers.is_empty());
    let deadline = match is_isolated && !needs_peer {
        true => started_at + PEER_SEARCH_SECONDS,
        false => (progress_at + STALL_SECONDS).min(started_at + MAX_WAIT_SECONDS),
    };
    now <= deadline + RESTART_SECONDS
}

/// Whether the node was behind at `previous`, and has fetched something by `sample`.
fn has_progress(previous: &StatusSample, sample: &StatusSample) -> bool {
    let (previous, status) = (&previous.status, &sample.status);
    status.snapshot_download != previous.snapshot_download
        || previous.checkpoint_count < previous.known_checkpoint_count.min(status.checkpoint_count)
}

/// Whether the last disk loss before `event` restored a copy in which the node had a view.
fn has_restored_view(index: &Index<'_>, event: &Event) -> bool {
    let list_losses = |end: f64| {
        (index.list_faults(event.node, FaultKind::loses_disk))
            .filter(move |loss| loss.interval.start <= end)
    };
    let last_loss = list_losses(event.interval.end).last();
    last_loss
        .and_then(|loss| loss.backup_time)
        .is_some_and(|end| {
            list_losses(end).last().is_none_or(|earlier| {
                let start = earlier.interval.end;
                (index.list_reads(event.node))
                    .any(|(read, _)| Interval { start, end }.contains(read))
            })
        })
}
