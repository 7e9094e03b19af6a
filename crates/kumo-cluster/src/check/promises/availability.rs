//! Without a majority, a node confirms nothing and refuses membership changes (P5).

use std::collections::HashMap;

use serde_json::Value;

use super::failures::parse_change;
use super::{Index, Promise, Report, durability};
use crate::check::fault::{FaultKind, Interval};
use crate::check::record::{Entry, Event, Failure, ReceiptStatus, Request};

/// Distinguishes the refusal of an offline hub from the other causes of `not_caught_up`.
const NOT_CONNECTED_TEXT: &str = "is not connected";

pub(super) fn check_responses(index: &Index<'_>, report: &mut Report) {
    for event in &index.record.events {
        let mut outages = index.list_faults(event.node, |kind| kind == FaultKind::NoMajority);
        if let Some(outage) = outages.find(|fault| fault.interval.contains(event.interval)) {
            check_without_majority(index, report, event, outage.interval);
        }
    }
    check_membership(index, report);
    check_refused_members(index, report);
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

/// A new name that only refused requests contain gets no role, by any entry.
fn check_refused_members(index: &Index<'_>, report: &mut Report) {
    let mut is_always_refused: HashMap<String, bool> = HashMap::new();
    for event in &index.membership_events {
        let Request::Membership { changes } = &event.request else {
            continue;
        };
        for (name, _) in changes.iter().map(parse_change) {
            let is_new = !index.record.nodes.contains(&name);
            *is_always_refused.entry(name).or_insert(is_new) &=
                event.response.as_ref().is_err_and(Failure::is_refusal);
        }
    }
    for (position, changes) in &index.applied_changes {
        for (name, _) in changes.iter().map(parse_change) {
            if is_always_refused.get(&name) == Some(&true) {
                let message =
                    format!("a refused request changes member {name:?} at position {position}");
                report.add_violation(Promise::P5, message);
            }
        }
    }
}

/// Whether `entry` has the `requested` changes, except any that restate its admin's membership.
fn has_changes(index: &Index<'_>, entry: &Entry, requested: &[Value]) -> bool {
    let mut checkpoints = index
        .record
        .checkpoints
        .iter()
        .take(entry.checkpoint_count as usize);
    let seen_length = checkpoints
        .next_back()
        .map_or(0, |last| last.confirmed_length);
    let is_restated = |change: &Value| {
        let seen = index
            .applied_changes
            .iter()
            .filter(|(position, _)| *position < seen_length);
        let mut seen = seen.flat_map(|(_, changes)| changes);
        match seen.rfind(|earlier| earlier["name"] == change["name"]) {
            Some(earlier) => earlier == change,
            // Only hubs can be members through the genesis record.
            None => parse_change(change).0.starts_with("hub"),
        }
    };
    let actual = entry.parse_changes().unwrap_or_default();
    let expected = requested
        .iter()
        .filter(|change| actual.contains(change) || !is_restated(change));
    expected.eq(&actual)
}

/// A refused change is never in the order, and an accepted one is there once.
fn check_membership(index: &Index<'_>, report: &mut Report) {
    // The last change identifies a request.
    let format_changes = |changes: &[Value]| changes.last().map(Value::to_string);
    let mut allowed_counts: HashMap<_, usize> = HashMap::new();
    for event in &index.record.events {
        let Request::Membership { changes } = &event.request else {
            continue;
        };
        let is_refused = event.response.as_ref().is_err_and(Failure::is_refusal);
        *allowed_counts.entry(format_changes(changes)).or_default() += usize::from(!is_refused);
        report.add_count("membership_changes_refused", is_refused.into());
        let is_offline = (event.response.as_ref())
            .is_err_and(|failure| failure.message.contains(NOT_CONNECTED_TEXT));
        report.add_count("offline_hubs_refused", is_offline.into());
        for receipt in event.get_entries() {
            report.add_count("membership_changes_accepted", 1);
            let start = event.interval.start;
            match index.find_entry(receipt.id) {
                None => durability::check_missing_entry(index, report, start, event, receipt),
                Some(entry) if !has_changes(index, entry, changes) => {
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
