//! Every failed request needs a cause: a fault of its own node, or a documented refusal (P5).

use std::collections::HashMap;

use kumo_log::EntryId;
use serde_json::Value;

use super::{Exemption, Index, Promise, Report, catch_up, history_gaps, retries};
use crate::check::fault::{FaultKind, Interval};
use crate::check::record::{Event, Failure, Request};
use crate::check::recorder::{
    LOST_CHECKPOINT_TEXT, MALFORMED_RESPONSE, RESTORING_OUTCOMES_TEXT, WITHHELD_RECEIPT_TEXT,
};

/// A node must accept writes this long after the end of a fault that stopped it.
pub(super) const RESTART_SECONDS: f64 = 15.0;
/// The documented time within which `no_quorum` arrives.
const NO_QUORUM_SECONDS: f64 = 10.0;
/// A node that fast-forwarded to a snapshot must have its own outcomes this long after the end of a fault.
const OUTCOME_SECONDS: f64 = 60.0;
/// A view must show a stored checkpoint after this time.
const VIEW_LAG_SECONDS: f64 = 10.0;
/// The codes with which the precheck refuses an operation.
const PRECHECK_CODES: [&str; 14] = [
    "already_claimed",
    "already_exists",
    "concurrent_count",
    "condition_failed",
    "excess_quantity",
    "insufficient_stock",
    "lot_expired",
    "lot_held",
    "not_found",
    "not_owner",
    "overflow",
    "site_not_allowed",
    "unknown_item",
    "unknown_site",
];

/// When a member lost and gained the writer role.
#[derive(Default)]
struct WriterRole {
    /// The start of each request that may have revoked it.
    revocation_times: Vec<f64>,
    /// The position of each entry that granted it, the enrolment included.
    grant_positions: Vec<u64>,
    is_held: bool,
}

/// A failed request with the earlier events of its node.
struct FailedRequest<'a> {
    index: &'a Index<'a>,
    event: &'a Event,
    earlier_events: &'a [&'a Event],
    writer_role: Option<&'a WriterRole>,
}

pub(super) fn check_failures(index: &Index<'_>, report: &mut Report) {
    let writer_roles = trace_writer_roles(index);
    for (events, name) in index.events_by_node.iter().zip(&index.record.nodes) {
        for event in events {
            let Err(failure) = &event.response else {
                continue;
            };
            let count = events.partition_point(|other| other.interval.end < event.interval.start);
            let request = FailedRequest {
                index,
                event,
                earlier_events: &events[..count],
                writer_role: writer_roles.get(name).filter(|_| !name.starts_with("hub")),
            };
            if failure.code == MALFORMED_RESPONSE {
                index.report_event(report, Promise::P2, "malformed response", event);
            } else if !request.is_explained(failure) {
                index.report_event(report, Promise::P5, "no fault explains the failure", event);
            } else if failure.is_outcome_skipped() {
                report.add_exemption(Exemption::OwnOutcomePostponed);
            }
        }
    }
}

/// Returns the member that `change` names, and whether it is a writer afterwards.
pub(super) fn parse_change(change: &Value) -> (String, bool) {
    let name = change["name"].as_str().unwrap_or_default().to_owned();
    let mut roles = change["roles"].as_array().into_iter().flatten();
    (name, roles.any(|role| role == "writer"))
}

fn trace_writer_roles(index: &Index<'_>) -> HashMap<String, WriterRole> {
    let mut roles: HashMap<String, WriterRole> = HashMap::new();
    for event in &index.record.events {
        if let Request::Membership { changes } = &event.request
            && !event.response.as_ref().is_err_and(Failure::is_refusal)
        {
            for (name, _) in changes.iter().map(parse_change).filter(|(_, is)| !is) {
                let role = roles.entry(name).or_default();
                role.revocation_times.push(event.interval.start);
            }
        }
    }
    for entry in index.record.history.iter().filter(|e| e.reason.is_none()) {
        for (name, is_writer) in entry.parse_changes().iter().flatten().map(parse_change) {
            let role = roles.entry(name).or_default();
            if is_writer && !role.is_held {
                role.grant_positions.push(entry.position);
            }
            role.is_held = is_writer;
        }
    }
    roles
}

impl FailedRequest<'_> {
    fn is_explained(&self, failure: &Failure) -> bool {
        use Request::{BoundedDigest, History, Membership, MismatchedRetry, Receipt, Write};
        let Interval { start, end } = self.event.interval;
        let has_recent_fault = |kinds| self.has_fault_since(start - RESTART_SECONDS, kinds);
        let is_unresponsive = has_recent_fault(|kind| {
            kind.ends_process() || matches!(kind, FaultKind::Pause | FaultKind::FullDisk)
        });
        match (&self.event.request, failure.status, failure.code.as_str()) {
            (_, None, _) => is_unresponsive,
            (_, Some(503), "stopping") => {
                self.has_fault_since(start, |kind| kind == FaultKind::Shutdown)
            }
            (_, _, "storage_failed") => has_recent_fault(|kind| kind == FaultKind::FullDisk),
            // It stands for `pruned`, which only a history read may get.
            (request, _, "catching_up") if failure.message.contains(RESTORING_OUTCOMES_TEXT) => {
                matches!(request, History { from } if history_gaps::may_lack_history(self.index, self.event, *from))
            }
            // `convergence` requires that the node answers postponed receipts and retries in the end.
            (Write { .. } | Receipt { .. }, _, "catching_up") if failure.is_outcome_skipped() => {
                self.has_fault_since(start - OUTCOME_SECONDS, FaultKind::may_delay)
                    && !self.has_shown_outcome()
                    && self.may_have_skipped_entry()
            }
            (Receipt { id }, _, "catching_up")
                if failure.message.contains(LOST_CHECKPOINT_TEXT) =>
            {
                self.has_fault_since(0.0, FaultKind::loses_disk) && self.may_lack_entry(*id)
            }
            // The retry of a saved write reads its receipt, so it fails only while a read may.
            (Write { key }, _, "catching_up")
                if failure.message.contains(WITHHELD_RECEIPT_TEXT) =>
            {
                self.index.attempts[key][0].interval.start < start
                    && (is_unresponsive || self.may_refuse_reads())
            }
            // So does the retry of another body that the node has saved under a lost key.
            (MismatchedRetry { key }, _, "catching_up")
                if failure.message.contains(WITHHELD_RECEIPT_TEXT)
                    && self.may_have_saved_other_body(*key)
                    && self.may_refuse_reads() =>
            {
                true
            }
            // A node that lost its disk may have no view until it reaches a peer, and the view of a readmitted
            // writer may lack its role.
            (Write { .. } | MismatchedRetry { .. }, _, "catching_up") => {
                let last = self.find_last_success(|event| matches!(event.request, Write { .. }));
                let time = last.map_or(0.0, |event| event.interval.start);
                is_unresponsive
                    || (self.has_fault_since(time, FaultKind::loses_disk)
                        && catch_up::is_within_time_limits(self.index, self.event, false))
                    || self.may_await_grant()
                    || self.may_have_lost_grant()
            }
            (_, _, "catching_up") => is_unresponsive || self.may_refuse_reads(),
            (MismatchedRetry { .. }, Some(422), "idempotency_mismatch") => true,
            // A node that has the key returns the first attempt's receipts, whatever its role and its view are.
            (Write { key } | MismatchedRetry { key }, Some(400..500), _)
                if retries::must_remember_key(self.index, *key, self.event) =>
            {
                false
            }
            (Write { .. } | MismatchedRetry { .. }, _, "not_writer") => self.may_lack_writer_role(),
            (Membership { .. }, _, "no_quorum") => {
                end - start <= NO_QUORUM_SECONDS || is_unresponsive
            }
            // A restore of a whole machine leaves no sign, and may precede the admin's appointment.
            (Membership { .. }, _, "not_admin") => self.find_confirmed_length().is_none(),
            (Write { key }, Some(422), "idempotency_mismatch") => {
                retries::may_have_replaced_key(self.index, *key, self.event)
            }
            (Write { key } | MismatchedRetry { key }, Some(409), "retry_undecidable") => {
                retries::may_be_undecidable(self.index, *key, self.event)
            }
            (Write { key }, Some(409), code) => {
                let mut removals = self.index.removals_by_node[self.event.node].iter();
                let is_revoked = code == "writer_revoked"
                    && removals.any(|removal| removal.interval.start <= end)
                    && self.may_lack_writer_role();
                (PRECHECK_CODES.contains(&code) || is_revoked)
                    && self.index.record.prechecked_writes.contains(key)
            }
            (History { from }, Some(410), "pruned") => {
                history_gaps::may_be_pruned(self.index, self.event, *from)
            }
            (Membership { .. }, Some(404 | 409 | 422), _)
            | (BoundedDigest { .. }, _, "timeout") => true,
            // `durability` checks whether the node may have forgotten the entry.
            (Receipt { id }, Some(404), _) => self.may_lack_entry(*id),
            _ => false,
        }
    }

    /// Whether the entry `id` is beyond the confirmed length that the node has shown since its last disk loss.
    fn may_lack_entry(&self, id: EntryId) -> bool {
        (self.index.find_entry(id))
            .is_none_or(|entry| Some(entry.position) >= self.find_confirmed_length())
    }

    fn has_fault_since(&self, start: f64, is_relevant: fn(FaultKind) -> bool) -> bool {
        let end = self.event.interval.end;
        (self.index).has_fault(self.event.node, is_relevant, Interval { start, end })
    }

    /// Whether another request may have saved the mismatched body under `key`.
    fn may_have_saved_other_body(&self, key: u64) -> bool {
        self.index.events_by_node[self.event.node].iter().any(|other| {
            !std::ptr::eq(*other, self.event)
                && other.interval.start < self.event.interval.end
                && matches!(other.request, Request::MismatchedRetry { key: used } if used == key)
                && !other.response.as_ref().is_err_and(Failure::is_refusal)
                && retries::may_have_replaced_key(self.index, key, other)
        })
    }

    /// Whether the node has answered no read since its last disk loss, and may still be catching up.
    fn may_refuse_reads(&self) -> bool {
        self.find_confirmed_length().is_none()
            && catch_up::is_within_time_limits(self.index, self.event, true)
    }

    fn find_last_success(&self, is_relevant: impl Fn(&Event) -> bool) -> Option<&Event> {
        let mut events = self.earlier_events.iter().rev().copied();
        events.find(|event| event.response.is_ok() && is_relevant(event))
    }

    /// Whether the node has answered the same request with confirmed outcomes, and has kept its disk since.
    fn has_shown_outcome(&self) -> bool {
        let is_same_request = |event: &Event| match (&event.request, &self.event.request) {
            (Request::Write { key }, Request::Write { key: other }) => key == other,
            (Request::Receipt { id }, Request::Receipt { id: other }) => id == other,
            _ => false,
        };
        let is_confirmed = |event: &Event| {
            let last = event.get_entries().last().zip(event.get_lengths());
            last.is_some_and(|(receipt, lengths)| receipt.position < lengths.confirmed_length)
        };
        self.find_last_success(|event| is_same_request(event) && is_confirmed(event))
            .is_some_and(|event| !self.has_fault_since(event.interval.start, FaultKind::loses_disk))
    }

    /// Whether a snapshot can have skipped an entry of the request in this process. Its next read then shows that
    /// entry as confirmed, and the first one that did so followed a fault.
    fn may_have_skipped_entry(&self) -> bool {
        let (index, node) = (self.index, self.event.node);
        let ids = match &self.event.request {
            Request::Receipt { id } => vec![*id],
            Request::Write { key } => (index.attempts[key].iter())
                .flat_map(|attempt| attempt.get_entries().iter().map(|receipt| receipt.id))
                .collect(),
            _ => Vec::new(),
        };
        let positions = ids
            .iter()
            .filter_map(|id| Some(index.find_entry(*id)?.position));
        let Some((first, last)) = positions.clone().min().zip(positions.max()) else {
            // Without a receipt, the entries of a write are unknown. An entry that is never confirmed is in no snapshot.
            return !matches!(self.event.request, Request::Receipt { .. });
        };
        let mut reads = index.list_reads(node);
        let has_fault = |kinds: fn(FaultKind) -> bool, start, end| {
            index.has_fault(node, kinds, Interval { start, end })
        };
        let Interval { start, end } = self.event.interval;
        let was_executed = reads.clone().any(|(read, confirmed_length)| {
            read.end < start
                && confirmed_length > last
                && !has_fault(FaultKind::may_delay, read.start - OUTCOME_SECONDS, read.end)
                && !has_fault(FaultKind::ends_process, read.start, end)
        });
        let next_read = reads.find(|(read, _)| read.start > end);
        let is_unconfirmed = next_read.is_some_and(|(read, confirmed_length)| {
            confirmed_length <= first && !has_fault(FaultKind::ends_process, start, read.end)
        });
        !was_executed && !is_unconfirmed
    }

    /// Returns the confirmed length of the last read, unless the node has lost its disk since.
    fn find_confirmed_length(&self) -> Option<u64> {
        let read = self.find_last_success(Event::is_read)?;
        let has_lost_disk = self.has_fault_since(read.interval.start, FaultKind::loses_disk);
        Some(
            read.get_lengths()
                .filter(|_| !has_lost_disk)?
                .confirmed_length,
        )
    }

    /// Whether the node may have stored a grant of the writer role that its view lacks. A read shows it soon afterwards.
    fn may_await_grant(&self) -> bool {
        let (index, node, start) = (self.index, self.event.node, self.event.interval.end);
        let shown_length = self.find_confirmed_length().unwrap_or(0);
        let later_read = (index.list_reads(node))
            .find(|(read, _)| read.start > start + VIEW_LAG_SECONDS)
            .filter(|(read, _)| {
                let interval = Interval {
                    start,
                    end: read.end,
                };
                let is_stop = |kind: FaultKind| kind.ends_process() || kind == FaultKind::Pause;
                !index.has_fault(node, is_stop, interval)
            });
        let later_length = later_read.map_or(u64::MAX, |(_, length)| length);
        let grants = self
            .writer_role
            .iter()
            .flat_map(|role| &role.grant_positions);
        let mut grants = grants.filter(|grant| (shown_length..later_length).contains(grant));
        self.may_lack_writer_role() && grants.any(|&grant| self.find_grant_time(grant) <= start)
    }

    /// Returns when the entry at `position` was first requested. The enrolment precedes all requests.
    fn find_grant_time(&self, position: u64) -> f64 {
        let changes = self.index.record.history[position as usize]
            .parse_changes()
            .unwrap_or_default();
        let request = self.index.membership_events.iter().find(|event| {
            matches!(&event.request, Request::Membership { changes: sent } if sent.last() == changes.last())
        });
        request.map_or(0.0, |event| event.interval.start)
    }

    /// Whether the node lacks the writer role, and checkpoints that it may have stored before a disk loss.
    fn may_have_lost_grant(&self) -> bool {
        let losses = self
            .index
            .list_faults(self.event.node, FaultKind::loses_disk);
        let last_loss = losses
            .filter(|loss| loss.interval.start <= self.event.interval.end)
            .last();
        self.may_lack_writer_role()
            && last_loss.is_some_and(|loss| {
                let lost_length = self.index.find_shown_length(loss.interval.end);
                self.find_confirmed_length()
                    .is_some_and(|length| length < lost_length)
            })
    }

    /// Whether the node had not yet shown the grant that follows the last possible revocation.
    fn may_lack_writer_role(&self) -> bool {
        self.writer_role.is_some_and(|role| {
            let times = role.revocation_times.iter();
            let revocation_count = times.filter(|&&t| t <= self.event.interval.end).count();
            let grants = &role.grant_positions;
            let last_grant = grants.last().filter(|_| role.is_held);
            let shown_length = self.find_confirmed_length().unwrap_or(0);
            (grants.get(revocation_count).or(last_grant)).is_none_or(|&grant| grant >= shown_length)
        })
    }
}
