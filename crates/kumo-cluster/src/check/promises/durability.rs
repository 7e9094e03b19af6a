//! Every acknowledged write is in the final order exactly once (P1), with the further promises on
//! idempotency keys, batches and reservations.

use std::collections::hash_map::Entry::{Occupied, Vacant};
use std::collections::{BTreeMap, HashMap, HashSet};

use kumo_log::EntryId;
use serde::Deserialize;

use super::{Exemption, Index, Promise, Report, retries};
use crate::check::MISMATCHED_OPERATION;
use crate::check::fault::{FaultKind, Interval};
use crate::check::record::{Entry, EntryKind, Event, Receipt, Request};
use crate::verify::model::AutomaticOperation;
use crate::verify::operation::{fingerprint_written, parse_recorded};

/// The number of a member's newest client keys that every view recognizes.
const REMEMBERED_KEY_COUNT: usize = 256;

/// The fields of an operation that link it to its request and its reservation.
#[derive(Default, Deserialize)]
struct Labels<'a> {
    note: Option<String>,
    reservation: Option<&'a str>,
}

fn parse_labels(entry: &Entry) -> Labels<'_> {
    let json = entry.operation.as_ref().map_or("", |json| json.get());
    serde_json::from_str(json).unwrap_or_default()
}

pub(super) fn parse_note(entry: &Entry) -> Option<(u64, usize)> {
    let note = parse_labels(entry).note?;
    let (key, line) = note.split(' ').next()?.split_once('/')?;
    Some((key.parse().ok()?, line.parse().ok()?))
}

pub(super) fn check_writes(index: &Index<'_>, report: &mut Report) {
    let copy_counts = count_copies(index, report);
    let mut reservation_times = HashMap::new();
    for (key, attempts) in &index.attempts {
        let (node, lines) = (attempts[0].node, &index.record.writes[key]);
        let absent = vec![0; lines.len()];
        check_copies(
            index,
            report,
            attempts,
            copy_counts.get(key).unwrap_or(&absent),
        );
        let start = attempts[0].interval.start;
        if let Some(name) = find_new_reservation(&lines[0]) {
            reservation_times.insert(name, start);
        }
        let successes = attempts.iter().filter(|event| event.response.is_ok());
        for (number, event) in successes.enumerate() {
            if event.get_entries().len() != lines.len() {
                index.report_event(report, Promise::P1, "a line has no receipt", event);
            }
            match number {
                0 => report.add_count("acknowledged_operations", lines.len()),
                _ => report.add_count("repeated_writes", 1),
            }
            for (line, receipt) in event.get_entries().iter().enumerate() {
                let Some(entry) = index.find_entry(receipt.id) else {
                    check_missing_entry(index, report, start, event, receipt);
                    continue;
                };
                if parse_note(entry) != Some((*key, line)) {
                    let problem = format!("{} is another operation", receipt.id);
                    index.report_event(report, Promise::P1, &problem, event);
                }
                if receipt.guaranteed && entry.reason.is_some() {
                    let name = parse_labels(entry).reservation.unwrap_or_default();
                    let start = reservation_times.get(name).copied().unwrap_or(start);
                    check_rejected_guarantee(index, report, node, start, entry);
                }
                report.add_count("guaranteed_receipts", receipt.guaranteed.into());
            }
        }
    }
    check_later_requests(index, report);
}

fn find_new_reservation(operation: &str) -> Option<String> {
    operation.contains("stock.reserve").then_some(())?;
    let batch: serde_json::Value = serde_json::from_str(operation).ok()?;
    Some(batch["operations"][1]["reservation"].as_str()?.to_owned())
}

/// Checks that a client sent each operation of the order. Returns how often each line of each write
/// is there.
fn count_copies(index: &Index<'_>, report: &mut Report) -> HashMap<u64, Vec<usize>> {
    // The first applied entry of each line, and the further ones that their node has not reversed.
    let (mut applied_lines, mut repeats) = (HashMap::new(), BTreeMap::new());
    let mut counts: HashMap<u64, Vec<usize>> = HashMap::new();
    let history = index.record.history.iter();
    for entry in history.filter(|entry| entry.kind == EntryKind::Operation) {
        let json = entry.operation.as_ref().map_or("", |json| json.get());
        let recorded = parse_recorded(&entry.writer, json).ok();
        let find_request = || {
            let (key, line) = parse_note(entry)?;
            let writer = &index.record.nodes[index.attempts.get(&key)?[0].node];
            let lines = index.record.writes.get(&key)?;
            let sent = fingerprint_written(writer, lines.get(line)?).ok()?;
            (sent == recorded.as_ref()?.1).then_some((key, line, lines.len()))
        };
        match find_request() {
            Some((key, line, line_count)) => {
                let copy_count =
                    &mut counts.entry(key).or_insert_with(|| vec![0; line_count])[line];
                *copy_count += 1;
                // Only a release before 0.3.0, under rules 1 and 2, writes an entry without its request.
                let is_applied_request = entry.reason.is_none()
                    && (index
                        .record
                        .first_rules_version
                        .is_none_or(|version| version > 2)
                        || entry.request.is_some()
                        || json.contains("\"observed_request\""));
                if is_applied_request {
                    match applied_lines.entry((key, line)) {
                        Occupied(_) => _ = repeats.insert(entry.id, entry),
                        Vacant(slot) => _ = slot.insert(entry),
                    }
                } else if *copy_count == 1 && entry.reason.as_deref() == Some("duplicate") {
                    report.add_violation(
                        Promise::Idempotency,
                        format!("no earlier copy of {entry:?}"),
                    );
                }
            }
            None if recorded.as_ref().is_some_and(|(bytes, _)| {
                AutomaticOperation::classify_entry(&entry.writer, entry.request, bytes).is_some()
            }) =>
            {
                report.add_count("automatic_operations", 1)
            }
            // `retries` checks whether the node was allowed to save it.
            None if recorded.map(|(_, fingerprint)| fingerprint)
                == fingerprint_written(&entry.writer, MISMATCHED_OPERATION).ok() => {}
            None => match find_reversed_retry(index, entry, &applied_lines) {
                Some(id) if entry.reason.is_none() => {
                    repeats.remove(&id);
                    report.add_exemption(Exemption::RetryReversedByNode);
                }
                Some(_) => {}
                None => report.add_violation(Promise::P1, format!("no client sent {entry:?}")),
            },
        }
    }
    for entry in repeats.values() {
        report.add_violation(Promise::Idempotency, format!("applied twice: {entry:?}"));
    }
    counts
}

/// Returns the entry that `reversal` reverses, if that is its writer's copy of an earlier one of `applied_lines`, under
/// a client's key that the view has forgotten.
fn find_reversed_retry(
    index: &Index<'_>,
    reversal: &Entry,
    applied_lines: &HashMap<(u64, usize), &Entry>,
) -> Option<EntryId> {
    let operation: serde_json::Value =
        serde_json::from_str(reversal.operation.as_ref()?.get()).ok()?;
    let target = index.find_entry(operation["id"].as_str()?.parse().ok()?)?;
    let (key, line) = parse_note(target)?;
    let is_retry = operation["type"] == "entry.reverse"
        && target.writer == reversal.writer
        && !index.record.issued_keys.contains_key(&key)
        && applied_lines.get(&(key, line))?.position < target.position;
    let positions = applied_lines.get(&(key, line))?.position..target.position;
    let other_keys: HashSet<u64> = (index.record.history.iter())
        .filter(|entry| positions.contains(&entry.position) && entry.writer == target.writer)
        .filter_map(|entry| Some(parse_note(entry)?.0))
        .filter(|other| *other != key && !index.record.issued_keys.contains_key(other))
        .collect();
    (is_retry && other_keys.len() >= REMEMBERED_KEY_COUNT).then_some(target.id)
}

/// `counts` has the number of entries of each line.
fn check_copies(index: &Index<'_>, report: &mut Report, attempts: &[&Event], counts: &[usize]) {
    let (first, last) = (attempts[0], attempts[attempts.len() - 1]);
    let (start, end) = (first.interval.start, last.interval.end);
    let losses: Vec<_> = (index.list_disk_losses(first.node, Interval { start, end })).collect();
    // Idempotency keys are on the node's disk, so each loss between attempts allows one more copy.
    let max_count = 1 + retries::list_key_losses(index, attempts, end).count();
    let is_refused = |event: &&Event| event.response.as_ref().is_err_and(|f| f.is_refusal());
    let mut ids: Vec<_> = (attempts.iter())
        .filter_map(|event| Some(event.get_entries().first()?.id))
        .collect();
    ids.dedup();
    if counts.iter().any(|&count| count > max_count) || ids.len() > max_count {
        index.report_event(report, Promise::Idempotency, "saved twice", last);
    } else if attempts.iter().all(is_refused) && counts.iter().any(|&count| count > 0) {
        index.report_event(report, Promise::Atomicity, "refused, but saved", last);
    } else if counts.iter().any(|&count| count != counts[0]) {
        match losses
            .iter()
            .all(|fault| fault.kind == FaultKind::Corruption)
        {
            true => index.report_event(report, Promise::Atomicity, "partly saved", last),
            false => report.add_exemption(Exemption::WritePartlyLostWithDisk),
        }
    } else if counts[0] > 1 || ids.len() > 1 {
        report.add_exemption(Exemption::WriteRepeatedAfterDiskLoss);
    }
}

/// An acknowledged entry may be missing only if its node lost the disk that had it, and did not
/// report it as confirmed before that. `start` is the time of the write's first attempt.
pub(super) fn check_missing_entry(
    index: &Index<'_>,
    report: &mut Report,
    start: f64,
    event: &Event,
    receipt: &Receipt,
) {
    let end = event.interval.end;
    let losses = index.list_disk_losses(event.node, Interval { start, end });
    // A loss that ended before the acknowledgment cannot have destroyed what was acknowledged.
    let losses = losses.filter(|fault| event.interval.start <= fault.interval.end);
    // The mirror has a second copy, and the start after each corruption repairs the damaged one.
    let losses = losses.filter(|fault| fault.kind != FaultKind::Corruption);
    let loss_time = losses.map(|fault| fault.interval.start).reduce(f64::min);
    let is_all_confirmed = |later: &&&Event| {
        let lengths = later.get_lengths().filter(|_| !later.is_confirmed_view);
        later.interval.start > end && lengths.is_some_and(|l| l.confirmed_length == l.length)
    };
    let events = &index.events_by_node[event.node];
    let later_events = &events[events.partition_point(|other| other.interval.end <= end)..];
    let is_exempt = loss_time.is_some_and(|time| {
        let mut before_loss = later_events.iter().take_while(|e| e.interval.end < time);
        before_loss.find(is_all_confirmed).is_none()
    });
    if is_exempt {
        report.add_exemption(Exemption::EntryLostWithDisk);
    } else {
        let problem = format!("{} is not in the final order", receipt.id);
        index.report_event(report, Promise::P1, &problem, event);
    }
}

/// `start` is when the reservation was requested. A device that lost its disk after that may have
/// forgotten earlier issues, and a removed one is rejected.
fn check_rejected_guarantee(
    index: &Index<'_>,
    report: &mut Report,
    node: usize,
    start: f64,
    entry: &Entry,
) {
    let end = f64::INFINITY;
    let has_lost_disk = index.has_fault(node, FaultKind::loses_disk, Interval { start, end });
    if entry.reason.as_deref() == Some("writer_revoked") {
        report.add_exemption(Exemption::GuaranteeEndedByRemoval);
    } else if has_lost_disk {
        report.add_exemption(Exemption::GuaranteeEndedByDiskLoss);
    } else {
        let message = format!("a guaranteed entry is rejected: {entry:?}");
        report.add_violation(Promise::Reservation, message);
    }
}

/// A node remembers its entries unless it has lost its disk.
fn check_later_requests(index: &Index<'_>, report: &mut Report) {
    let mut start_times = HashMap::new();
    for attempts in index.attempts.values() {
        let ids = attempts.iter().filter_map(|e| e.get_entries().last());
        start_times.extend(ids.map(|receipt| (receipt.id, attempts[0].interval.start)));
    }
    for event in &index.record.events {
        let (Request::Receipt { id }, Err(failure)) = (&event.request, &event.response) else {
            continue;
        };
        let (Some(&start), Some(404 | 410)) = (start_times.get(id), failure.status) else {
            continue;
        };
        let end = event.interval.end;
        if !index.has_fault(event.node, FaultKind::loses_disk, Interval { start, end }) {
            index.report_event(report, Promise::P1, "the node forgot a saved write", event);
        } else {
            report.add_exemption(Exemption::WriteForgottenWithDisk);
        }
    }
}
