//! While a saved write is not progressing, the status of its node names a true cause.

use super::{Index, Promise, Report};
use crate::check::fault::{FaultKind, Interval};
use crate::check::record::{Request, Status, StatusSample};

/// How long a saved write may make no progress on a node that names no true cause.
const EXPLANATION_SECONDS: f64 = 20.0;
/// A longer gap between two samples means that the node did not run.
const MAX_SAMPLE_GAP_SECONDS: f64 = 3.0;
/// Phrases that attribute a stall to the node's own connection.
const CONNECTION_PHRASES: [&str; 2] = ["uplink", "no peer is reachable"];

pub(super) fn check_stalls(index: &Index<'_>, report: &mut Report) {
    for (node, samples) in index.statuses_by_node.iter().enumerate() {
        check_node(index, report, node, samples);
    }
}

fn check_node(index: &Index<'_>, report: &mut Report, node: usize, samples: &[&StatusSample]) {
    let removals = &index.removals_by_node[node];
    let mut events = index.events_by_node[node].iter().peekable();
    // The length of the final order that has every write saved `EXPLANATION_SECONDS` ago.
    let mut required_length = 0;
    let mut unexplained_since = samples.first().map_or(0.0, |sample| sample.time);
    for (previous, sample) in samples.iter().zip(samples.iter().skip(1)) {
        let (status, start) = (&sample.status, sample.time - EXPLANATION_SECONDS);
        while let Some(event) = events.next_if(|event| event.interval.end <= start) {
            if let (Request::Write { .. }, Some(receipt)) =
                (&event.request, event.get_entries().last())
                && let Some(entry) = index.find_entry(receipt.id)
            {
                required_length = required_length.max(entry.position + 1);
            }
        }
        let is_stalled = status.confirmed_length < required_length;
        let is_removed = (removals.iter())
            .any(|removal| (removal.interval.start..=removal.interval.end).contains(&sample.time));
        if names_true_cause(index, sample, is_removed) {
            report.add_count("status_samples_that_explain_a_stall", is_stalled.into());
        } else if sample.time - previous.time <= MAX_SAMPLE_GAP_SECONDS
            && !is_progressing(&previous.status, status)
        {
            if !is_stalled || unexplained_since > start {
                continue;
            }
            let (name, time) = (&index.record.nodes[node], sample.time);
            let message = format!("{name} names no true cause of a stall at {time:.3}: {status:?}");
            report.add_violation(Promise::Diagnosis, message);
        }
        unexplained_since = sample.time;
    }
}

/// Whether own writes were confirmed, or the node received checkpoints that it is known to lack.
fn is_progressing(previous: &Status, status: &Status) -> bool {
    let was_behind = previous.checkpoint_count < previous.known_checkpoint_count;
    status.own_unconfirmed_count < previous.own_unconfirmed_count.max(1)
        || was_behind && status.confirmed_length > previous.confirmed_length
        || status.snapshot_download != previous.snapshot_download
}

fn names_true_cause(index: &Index<'_>, sample: &StatusSample, is_removed: bool) -> bool {
    let (status, end) = (&sample.status, sample.time);
    let has_phrase = |phrases: &[&str]| {
        let mut texts = status.problems.iter().chain(&status.confirmation_wait);
        texts.any(|text| phrases.iter().any(|phrase| text.contains(phrase)))
    };
    let (now, past) = (Interval { start: end, end }, Interval { start: 0.0, end });
    let has_any_fault = |is_relevant: fn(FaultKind) -> bool, interval| {
        let mut faults = index.record.faults.iter();
        faults.any(|fault| is_relevant(fault.kind) && fault.interval.overlaps(interval))
    };
    let is_down = |kind: FaultKind| kind.ends_process() || kind == FaultKind::Pause;
    let names = index.record.nodes.iter().enumerate();
    let mut hubs = names.filter(|(_, name)| name.starts_with("hub"));
    let is_wait_true = match has_phrase(&CONNECTION_PHRASES) {
        true => {
            has_any_fault(FaultKind::splits_network, now)
                || hubs.all(|(hub, _)| index.has_fault(hub, is_down, now))
        }
        false => has_any_fault(FaultKind::may_delay, now),
    };
    let is_disk_full = index.has_fault(sample.node, |kind| kind == FaultKind::FullDisk, now);
    let has_budget = index.has_fault(sample.node, |kind| kind == FaultKind::UplinkBudget, now);
    // The general report of a stall names no cause.
    let has_cause = (status.confirmation_wait.as_ref())
        .is_some_and(|text| !text.contains("has been unconfirmed for"));
    has_cause && (is_wait_true || is_removed)
        || has_budget && has_phrase(&["budget"])
        || is_disk_full && has_phrase(&["full", "space"])
        || has_any_fault(FaultKind::loses_disk, past)
            && has_phrase(&["missing entries", "wait for", "waits for"])
}
