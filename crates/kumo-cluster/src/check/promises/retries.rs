//! What a node may answer to the retry of a write, with the same body or another.

use std::collections::HashSet;

use kumo_chain::DEFAULT_PERIOD_LENGTH;

use super::{Exemption, Index, Promise, Report, durability};
use crate::check::fault::{Fault, FaultKind, Interval};
use crate::check::record::{Event, Request};

/// A node that reaches a hub must have reloaded its clients' keys after this time.
const RELOAD_SECONDS: f64 = 20.0;
/// From this rules version on, an entry identifies its client's key apart from its body.
const FIRST_KEY_TAG_RULES_VERSION: u32 = 6;

pub(super) fn check_retries(index: &Index<'_>, report: &mut Report) {
    count_retries(index, report);
    let record = index.record;
    let applied = record.history.iter().filter(|entry| entry.reason.is_none());
    let applied_lines: HashSet<_> = applied.filter_map(durability::parse_note).collect();
    let has_key_tags =
        (record.first_rules_version).is_none_or(|version| version >= FIRST_KEY_TAG_RULES_VERSION);
    for event in record.events.iter().filter(|event| event.response.is_ok()) {
        let Request::MismatchedRetry { key } = event.request else {
            continue;
        };
        let is_applied = (event.get_entries().iter())
            .any(|seen| (index.find_entry(seen.id)).is_some_and(|entry| entry.reason.is_none()));
        let problem = if record.issued_keys.contains_key(&key) {
            "an issued key was accepted with another body"
        } else if !may_have_lost_key(index, key, event) {
            "the node forgot a saved write"
        } else if has_key_tags && is_applied && applied_lines.contains(&(key, 0)) {
            "two bodies are applied under one key"
        } else {
            report.add_exemption(Exemption::WriteForgottenWithDisk);
            continue;
        };
        index.report_event(report, Promise::Idempotency, problem, event);
    }
}

/// Counts the acknowledged writes that were acknowledged again after each kind of disk loss.
fn count_retries(index: &Index<'_>, report: &mut Report) {
    for (key, attempts) in &index.attempts {
        let mut saves = attempts.iter().filter(|event| event.response.is_ok());
        let (Some(first), Some(last)) = (saves.next(), saves.next_back()) else {
            continue;
        };
        let (start, end) = (first.interval.end, last.interval.start);
        let losses = index.list_faults(first.node, FaultKind::loses_disk);
        for loss in losses.filter(|loss| loss.interval.overlaps(Interval { start, end })) {
            let name = match (loss.kind, index.record.issued_keys.contains_key(key)) {
                (FaultKind::Corruption, false) => "client_key_retries_after_corruption",
                (FaultKind::Corruption, true) => "issued_key_retries_after_corruption",
                (FaultKind::Restore, false) => "client_key_retries_after_restore",
                (FaultKind::Restore, true) => "issued_key_retries_after_restore",
                (_, false) => "client_key_retries_after_wipe",
                (_, true) => "issued_key_retries_after_wipe",
            };
            report.add_count(name, 1);
        }
    }
}

/// Lists the faults up to `end` that may have destroyed the idempotency key of `attempts`. One damaged file does not,
/// nor does the restore of a copy that has the key.
pub(super) fn list_key_losses<'a>(
    index: &Index<'a>,
    attempts: &[&Event],
    end: f64,
) -> impl Iterator<Item = &'a Fault> {
    let first_save = attempts.iter().find(|event| event.response.is_ok());
    let saved_at = first_save.map_or(f64::INFINITY, |event| event.interval.end);
    let start = attempts[0].interval.start;
    (index.list_faults(attempts[0].node, FaultKind::loses_keys))
        .filter(move |fault| fault.interval.overlaps(Interval { start, end }))
        .skip_while(move |fault| fault.backup_time > Some(saved_at))
}

fn may_have_lost_key(index: &Index<'_>, key: u64, event: &Event) -> bool {
    let mut losses = list_key_losses(index, &index.attempts[&key], event.interval.end);
    losses.next().is_some()
}

/// Whether the node of `event` has acknowledged the write `key`, and must still have its key.
pub(super) fn must_remember_key(index: &Index<'_>, key: u64, event: &Event) -> bool {
    let is_earlier_save = |attempt: &&Event| {
        attempt.node == event.node
            && attempt.response.is_ok()
            && attempt.interval.end < event.interval.start
    };
    index.attempts[&key].iter().any(is_earlier_save) && !may_have_lost_key(index, key, event)
}

/// Whether another body may have taken the client's key of the write `key` before `event`, after its loss.
pub(super) fn may_have_replaced_key(index: &Index<'_>, key: u64, event: &Event) -> bool {
    let is_replacement = |other: &&Event| {
        matches!(other.request, Request::MismatchedRetry { key: used } if used == key)
            && other.interval.start < event.interval.end
            && !(other.response.as_ref()).is_err_and(|failure| failure.is_refusal())
    };
    !index.record.issued_keys.contains_key(&key)
        && may_have_lost_key(index, key, event)
        && index.events_by_node[event.node].iter().any(is_replacement)
}

/// Whether `event`, which has the key of the write `key`, may be `retry_undecidable`.
pub(super) fn may_be_undecidable(index: &Index<'_>, key: u64, event: &Event) -> bool {
    if index.record.issued_keys.contains_key(&key) {
        return matches!(event.request, Request::Write { .. })
            && may_have_expired(index, key, event);
    }
    // Under earlier rules, the entry of a lost key does not show whether it has the same body.
    let is_first_attempt_untagged = (index.record.first_rules_version)
        .is_some_and(|version| version < FIRST_KEY_TAG_RULES_VERSION)
        && may_have_lost_key(index, key, event);
    is_first_attempt_untagged || may_await_reload(index, event)
}

/// Whether an earlier process issued the key of the write `key`, and a whole period may have passed since.
fn may_have_expired(index: &Index<'_>, key: u64, event: &Event) -> bool {
    let (start, end) = (index.attempts[&key][0].interval.start, event.interval.end);
    let earlier_reads = (index.list_reads(event.node)).take_while(|(read, _)| read.end < start);
    let issued_length = earlier_reads.last().filter(|(read, _)| {
        let interval = Interval {
            start: read.start,
            end: start,
        };
        !index.has_fault(event.node, FaultKind::loses_disk, interval)
    });
    let next_read = (index.list_reads(event.node)).find(|(read, _)| read.start > end);
    let length = (index.find_shown_length(end)).max(next_read.map_or(0, |(_, length)| length));
    let period_length = index.record.period_length.unwrap_or(DEFAULT_PERIOD_LENGTH);
    index.has_fault(event.node, FaultKind::ends_process, Interval { start, end })
        && length > issued_length.map_or(0, |(_, length)| length) + period_length
}

/// Whether the node of `event` has lost its keys, and has not yet had [`RELOAD_SECONDS`] without an outage after a
/// hub confirmed one of its later writes.
fn may_await_reload(index: &Index<'_>, event: &Event) -> bool {
    let losses = index.list_faults(event.node, FaultKind::loses_keys);
    let Some(loss) = losses
        .filter(|loss| loss.interval.start <= event.interval.end)
        .last()
    else {
        return false;
    };
    let shows_hub_contact = |earlier: &&&Event| {
        matches!(earlier.request, Request::Write { key } if index.attempts[&key][0].interval.start > loss.interval.end)
            && (earlier.get_entries().last().zip(earlier.get_lengths()))
                .is_some_and(|(seen, lengths)| seen.position < lengths.confirmed_length)
    };
    let mut contacts = index.events_by_node[event.node]
        .iter()
        .filter(shows_hub_contact);
    !contacts.any(|contact| {
        let (start, end) = (
            contact.interval.start,
            contact.interval.end + RELOAD_SECONDS,
        );
        end < event.interval.start
            && !(index.list_outages(event.node))
                .any(|outage| outage.overlaps(Interval { start, end }))
    })
}
