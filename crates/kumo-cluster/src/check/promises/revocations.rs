//! When a removed node may, and when it must, show its own later entries as `writer_revoked`.

use super::access::Removal;
use super::{Index, Promise, Report};
use crate::check::fault::{FaultKind, Interval};
use crate::check::record::{EntryKind, Event, Receipt};

/// A hub shows a checkpoint at most this long after it has signed a revocation from it.
const VIEW_LAG_SECONDS: f64 = 10.0;
/// A readmitted node without a fault must have the checkpoint of its removal after this time.
const READMISSION_SECONDS: f64 = 60.0;

/// Requires that `node`, once it has shown a revocation, shows no later own operation as applied. This covers every
/// receipt and new write, and not only the tails that are replayed.
pub(super) fn check_revoked_outcomes(
    index: &Index<'_>,
    report: &mut Report,
    node: usize,
    removal: &Removal,
) {
    for event in &index.events_by_node[node] {
        let is_applied = |seen: &Receipt| {
            seen.reason.is_none()
                && (index.find_entry(seen.id)).is_some_and(|entry| {
                    entry.kind == EntryKind::Operation
                        && entry.writer == index.record.nodes[node]
                        && entry.position >= removal.confirmed_length
                })
        };
        if precedes_removal(removal, event)
            && event.get_entries().iter().any(is_applied)
            && must_apply_revocation(index, removal, event)
        {
            let problem = "an operation is applied although the node has shown its revocation";
            index.report_event(report, Promise::P4, problem, event);
        }
    }
}

/// Whether the node of `event` can have a hub's statement of `removal`, and may still lack its checkpoint.
pub(super) fn may_apply_revocation(index: &Index<'_>, removal: &Removal, event: &Event) -> bool {
    precedes_removal(removal, event)
        && removal.interval.start <= event.interval.end
        && !is_unconfirmed_on_every_hub(index, removal, event.interval.end)
        && !is_readmission_overdue(index, removal, event)
}

/// Whether a hub can have told the node of `event` the final outcome `seen` during `removal`, and the node may still lack
/// its readmission.
pub(super) fn may_know_outcome(
    index: &Index<'_>,
    removal: &Removal,
    event: &Event,
    seen: &Receipt,
) -> bool {
    let precedes_readmission = |position: u64| {
        let mut lengths = (index.record.checkpoints.iter()).map(|item| item.confirmed_length);
        let end = lengths.find(|&length| length > position);
        get_confirmed_length(event) <= Some(position) && Some(seen.position) < end
    };
    removal.interval.start <= event.interval.end
        && removal
            .readmission_position
            .is_none_or(precedes_readmission)
        && !is_readmission_overdue(index, removal, event)
}

/// Whether the node of `event` has shown the revocation at the same confirmed length, and has neither lost its
/// disk nor been readmitted since.
pub(super) fn must_apply_revocation(index: &Index<'_>, removal: &Removal, event: &Event) -> bool {
    let name = &index.record.nodes[event.node];
    let mut earlier_events = (index.events_by_node[event.node].iter()).filter(|earlier| {
        (removal.interval.start..event.interval.start).contains(&earlier.interval.end)
    });
    let shows_revocation = |earlier: &&Event| {
        let (start, end) = (earlier.interval.start, event.interval.end);
        get_confirmed_length(earlier) == get_confirmed_length(event)
            && earlier.get_entries().iter().any(|seen| {
                seen.reason.as_deref() == Some("writer_revoked")
                    && (index.find_entry(seen.id)).is_some_and(|entry| {
                        entry.writer == *name && entry.position >= removal.confirmed_length
                    })
            })
            && !index.has_fault(event.node, FaultKind::loses_disk, Interval { start, end })
    };
    precedes_removal(removal, event)
        && event.interval.end < removal.interval.end
        && earlier_events.any(shows_revocation)
}

fn get_confirmed_length(event: &Event) -> Option<u64> {
    Some(event.get_lengths()?.confirmed_length)
}

fn precedes_removal(removal: &Removal, event: &Event) -> bool {
    get_confirmed_length(event).is_some_and(|length| length < removal.confirmed_length)
}

/// Whether each hub's process still lacked the checkpoint of `removal` after `time`.
fn is_unconfirmed_on_every_hub(index: &Index<'_>, removal: &Removal, time: f64) -> bool {
    let nodes = index.record.nodes.iter().zip(&index.events_by_node);
    let mut hubs = nodes.filter(|(name, _)| name.starts_with("hub"));
    hubs.all(|(_, events)| {
        events.iter().any(|later| {
            let (start, end) = (removal.interval.start, later.interval.end);
            later.interval.start > time + VIEW_LAG_SECONDS
                && precedes_removal(removal, later)
                && !index.has_fault(later.node, FaultKind::ends_process, Interval { start, end })
        })
    })
}

fn is_readmission_overdue(index: &Index<'_>, removal: &Removal, event: &Event) -> bool {
    let (start, end) = (
        event.interval.start - READMISSION_SECONDS,
        event.interval.end,
    );
    removal.readmission_position.is_some_and(|position| {
        !index.has_fault(event.node, FaultKind::may_delay, Interval { start, end })
            && (index.record.events.iter())
                .take_while(|earlier| earlier.interval.end < start)
                .any(|earlier| get_confirmed_length(earlier) > Some(position))
    })
}
