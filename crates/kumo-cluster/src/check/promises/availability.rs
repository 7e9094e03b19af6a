//! A running node accepts writes, and without a majority it confirms nothing and refuses membership
//! changes (P5).

use std::collections::HashMap;

use serde_json::Value;

use super::{Index, Promise, Report, durability};
use crate::check::fault::{FaultKind, Interval};
use crate::check::record::{Event, Failure, ReceiptStatus, Request};
use crate::check::recorder::MALFORMED_RESPONSE;

/// A node must accept writes this long after the end of a fault that stopped it.
const RESTART_SECONDS: f64 = 15.0;
/// The documented time within which `no_quorum` arrives.
const NO_QUORUM_SECONDS: f64 = 10.0;

pub(super) fn check_responses(index: &Index<'_>, report: &mut Report) {
    for (node, events) in index.events_by_node.iter().enumerate() {
        let mut last_write_time = 0.0;
        for event in events {
            match (&event.request, &event.response) {
                (_, Err(failure)) if failure.code == MALFORMED_RESPONSE => {
                    index.report_event(report, Promise::P2, "malformed response", event);
                }
                (_, Err(failure)) if !is_allowed(index, event, failure, last_write_time) => {
                    index.report_event(report, Promise::P5, "no fault explains the failure", event);
                }
                (Request::Write { .. }, Ok(_)) => last_write_time = event.interval.start,
                _ => {}
            }
            let mut outages = index.list_faults(node, |kind| kind == FaultKind::NoMajority);
            if let Some(outage) = outages.find(|fault| fault.interval.contains(event.interval)) {
                check_without_majority(index, report, event, outage.interval);
            }
        }
    }
    check_membership(index, report);
}

/// `last_write_time` is the start of the node's last acknowledged write.
fn is_allowed(index: &Index<'_>, event: &Event, failure: &Failure, last_write_time: f64) -> bool {
    let has_recent_fault = |is_relevant: fn(FaultKind) -> bool| {
        let start = event.interval.start - RESTART_SECONDS;
        let end = event.interval.end;
        index.has_fault(event.node, is_relevant, Interval { start, end })
    };
    let is_unresponsive = || {
        has_recent_fault(|kind| {
            kind.ends_process() || matches!(kind, FaultKind::Pause | FaultKind::FullDisk)
        })
    };
    let is_membership = matches!(event.request, Request::Membership { .. });
    match (failure.status, failure.code.as_str()) {
        (None, _) => is_unresponsive(),
        (_, "no_quorum") => {
            let seconds = event.interval.end - event.interval.start;
            is_membership && (seconds <= NO_QUORUM_SECONDS || is_unresponsive())
        }
        (_, "catching_up") if event.is_read() || is_membership => true,
        // A node that lost its disk may have no view until it reaches a peer.
        (_, "catching_up") => {
            let (start, end) = (last_write_time, event.interval.end);
            is_unresponsive()
                || index.has_fault(event.node, FaultKind::loses_disk, Interval { start, end })
        }
        (_, "storage_failed") => has_recent_fault(|kind| kind == FaultKind::FullDisk),
        (Some(403 | 404 | 409 | 410 | 422), _) => true,
        _ => false,
    }
}

fn check_without_majority(index: &Index<'_>, report: &mut Report, event: &Event, outage: Interval) {
    let is_confirmed = (event.get_entries().iter())
        .any(|receipt| receipt.status == Some(ReceiptStatus::Confirmed));
    match (&event.request, &event.response) {
        (Request::Write { key }, Ok(_)) if index.attempts[key][0].interval.start > outage.start => {
            report.add_count("writes_accepted_without_majority", 1);
            if is_confirmed {
                index.report_event(report, Promise::P5, "confirmed without a majority", event);
            }
        }
        (Request::Membership { .. }, Ok(_)) => {
            index.report_event(report, Promise::P5, "accepted without a majority", event);
        }
        _ => {}
    }
}

/// A refused change is never in the order, and an accepted one is there once.
fn check_membership(index: &Index<'_>, report: &mut Report) {
    let format_changes = |changes: &[Value]| Value::from(changes).to_string();
    let mut allowed_counts: HashMap<String, usize> = HashMap::new();
    for event in &index.record.events {
        let Request::Membership { changes } = &event.request else {
            continue;
        };
        let is_refused = event.response.as_ref().is_err_and(Failure::is_refusal);
        *allowed_counts.entry(format_changes(changes)).or_default() += usize::from(!is_refused);
        report.add_count("membership_changes_refused", is_refused.into());
        for receipt in event.get_entries() {
            report.add_count("membership_changes_accepted", 1);
            let start = event.interval.start;
            match index.find_entry(receipt.id) {
                None => durability::check_missing_entry(index, report, start, event, receipt),
                Some(entry) if entry.parse_changes().as_ref() != Some(changes) => {
                    index.report_event(report, Promise::P1, "the entry is another change", event);
                }
                Some(_) => {}
            }
        }
    }
    for entry in &index.record.history {
        // The enrolment before the run has no request.
        let changes = entry.parse_changes().map(|all| format_changes(&all));
        match changes.and_then(|changes| allowed_counts.get_mut(&changes)) {
            Some(0) => {
                let message = format!("a refused membership change is in the order: {entry:?}");
                report.add_violation(Promise::P5, message);
            }
            Some(count) => *count -= 1,
            None => {}
        }
    }
}
