//! Which history a node may lack: a `current` hub none, and a device none of its last 100,000 entries.

use super::Index;
use super::failures::parse_change;
use crate::check::fault::{FaultKind, Interval};
use crate::check::record::{Event, StatusSample};

const RETAINED_ENTRY_COUNT: u64 = 100_000;
/// Each snapshot is at a checkpoint that reaches a new multiple of this length.
const SNAPSHOT_INTERVAL: u64 = 65_536;
/// A node may fast-forward this long after an outage.
const FAST_FORWARD_SECONDS: f64 = 60.0;
/// A longer gap between two status samples says nothing about the time between them.
const MAX_SAMPLE_GAP_SECONDS: f64 = 3.0;

/// Whether the node may answer `event`, a read of the history at position `from`, with `pruned`.
pub(super) fn may_be_pruned(index: &Index<'_>, event: &Event, from: u64) -> bool {
    may_lack_history(index, event, from) && !is_current_hub(index, event)
}

/// Whether pruning, a fast-forward or damage can have taken position `from` before `event`.
pub(super) fn may_lack_history(index: &Index<'_>, event: &Event, from: u64) -> bool {
    let (node, end) = (event.node, event.interval.end);
    let next_read = (index.list_reads(node)).find(|(read, _)| read.start > end);
    let length = (index.find_shown_length(end)).max(next_read.map_or(0, |(_, length)| length));
    let is_corruption = |kind| kind == FaultKind::Corruption;
    (from + RETAINED_ENTRY_COUNT < length && !was_always_confirmer(index, node, length))
        || may_have_skipped_position(index, event, from)
        || index.has_fault(node, is_corruption, Interval { start: 0.0, end })
}

fn was_always_confirmer(index: &Index<'_>, node: usize, length: u64) -> bool {
    let name = &index.record.nodes[node];
    let changes = (index.applied_changes.iter())
        .filter(|(position, _)| *position < length)
        .flat_map(|(_, changes)| changes);
    // A new hub is a reader first.
    let mut are_confirmers = (changes.filter(|change| parse_change(change).0 == *name))
        .map(|change| {
            change["roles"]
                .as_array()
                .is_some_and(|roles| roles.contains(&"confirmer".into()))
        })
        .skip_while(|is_confirmer| !is_confirmer && node > 0);
    name.starts_with("hub") && are_confirmers.all(|is_confirmer| is_confirmer)
}

/// Whether the node passed a snapshot that follows position `from` between two reads, soon after an outage.
fn may_have_skipped_position(index: &Index<'_>, event: &Event, from: u64) -> bool {
    let node = event.node;
    let lengths = (index.record.checkpoints.iter()).map(|item| item.confirmed_length);
    let snapshot_lengths = Vec::from_iter(
        (lengths.clone().zip([0].into_iter().chain(lengths)))
            .filter(|(length, previous)| length / SNAPSHOT_INTERVAL > previous / SNAPSHOT_INTERVAL)
            .map(|(length, _)| length)
            .filter(|&length| length > from),
    );
    let origin = (
        Interval {
            start: 0.0,
            end: 0.0,
        },
        0,
    );
    let previous_reads = [origin].into_iter().chain(index.list_reads(node));
    (previous_reads.zip(index.list_reads(node)))
        .take_while(|((previous, _), _)| previous.start <= event.interval.end)
        .any(|((previous, previous_length), (read, length))| {
            let (start, end) = (previous.start, read.end);
            let has_lost_disk =
                || index.has_fault(node, FaultKind::loses_disk, Interval { start, end });
            let start = start - FAST_FORWARD_SECONDS;
            (snapshot_lengths.iter()).any(|&snapshot| {
                snapshot <= length && (snapshot > previous_length || has_lost_disk())
            }) && (index.list_outages(node)).any(|outage| outage.overlaps(Interval { start, end }))
        })
}

/// Whether one process of the node was `current` just before and just after `event`.
fn is_current_hub(index: &Index<'_>, event: &Event) -> bool {
    let is_current =
        |sample: &&StatusSample| sample.status.confirmer_state.as_deref() == Some("current");
    index.statuses_by_node[event.node].windows(2).any(|pair| {
        let interval = Interval {
            start: pair[0].time,
            end: pair[1].time,
        };
        interval.contains(event.interval)
            && interval.end - interval.start <= MAX_SAMPLE_GAP_SECONDS
            && pair.iter().all(is_current)
            && !index.has_fault(event.node, FaultKind::ends_process, interval)
    })
}
