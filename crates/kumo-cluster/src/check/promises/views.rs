//! Replays the final order, and compares each response with the replay at its confirmed length:
//! confirmed answers never change (P2), and equal entries give equal views (P4).

use std::collections::{BTreeMap, HashMap};

use kumo_chain::{DEFAULT_PERIOD_LENGTH, Member, Role};
use kumo_ledger::Ledger;
use kumo_ledger::query::{self, PageRequest};
use kumo_log::PublicKey;
use kumo_view::{Application, Reason};
use serde_json::{Value, json};

use super::{Index, Promise, Report, access, order, revocations};
use crate::check::fault::FaultKind;
use crate::check::record::{
    Body, Entry, EntryKind, Event, Lengths, Outcome, ReceiptStatus, Record, Request,
};
use crate::client::{Digest, MAX_PAGE_SIZE};
use crate::verify::model::{Model, OperationEntry};

/// Hashing or copying the replay visits every row. A run may visit this many, and
/// [`ROW_VISITS_PER_ENTRY`] more per entry; beyond that, such checks are sampled.
const INITIAL_ROW_VISITS: usize = 20_000_000;
const ROW_VISITS_PER_ENTRY: usize = 40;

impl Model {
    /// The hubs are the first confirmers, and the first of them is the admin.
    fn from_record(record: &Record) -> Model {
        let hubs = record.nodes.iter().filter(|name| name.starts_with("hub"));
        let create_member = |(index, name): (usize, &String)| Member {
            name: name.clone(),
            key: record
                .keys
                .get(index)
                .copied()
                .unwrap_or(PublicKey([0; 32])),
            roles: [Role::Admin, Role::Confirmer, Role::Writer]
                .into_iter()
                .skip(index.min(1))
                .collect(),
        };
        Model::new(
            hubs.enumerate().map(create_member),
            record
                .first_rules_version
                .unwrap_or(Ledger.default_rules_version()),
            record.period_length.unwrap_or(DEFAULT_PERIOD_LENGTH),
        )
    }

    /// Applies `entry`, and returns whether `reason` is its outcome.
    fn apply_entry(&mut self, entry: &Entry, is_revoked: bool, reason: Option<&str>) -> bool {
        let operation = entry.operation.as_ref();
        let Some(json) = operation.filter(|_| entry.kind == EntryKind::Operation) else {
            return true;
        };
        let entry = OperationEntry {
            id: entry.id,
            writer: &entry.writer,
            timestamp_ms: entry.timestamp_ms,
            checkpoint_count: entry.checkpoint_count,
            request: entry.request,
            bytes: &kumo_ledger::parse_recorded_operation(json.get().as_bytes())
                .unwrap_or_default(),
            is_applied_by_writer: entry.writer_outcome == Some(Outcome::Applied),
        };
        self.apply_operation(&entry, is_revoked)
            .reason()
            .map(Reason::name)
            == reason
    }

    fn read_rows(&self, request: &Request) -> Option<Value> {
        let (rows, limit) = (&self.replay, MAX_PAGE_SIZE);
        let page = PageRequest { after: None, limit };
        Some(match request {
            Request::Stock { site } => {
                json!(query::list_stock(rows, Some(site), None, page).ok()?.items)
            }
            Request::Value { key } => json!(Vec::from_iter(query::get_value(rows, key).ok()?)),
            _ => return None,
        })
    }
}

struct Checker<'a, 'b> {
    index: &'a Index<'a>,
    report: &'b mut Report,
    model: Model,
    remaining_row_visits: usize,
    /// The unconfirmed tails that were read completely.
    tails: Vec<order::Segment<'a>>,
}

pub(super) fn check_views(index: &Index<'_>, report: &mut Report) {
    compare_digests(index, report);
    let mut events_by_length: BTreeMap<u64, Vec<(&Event, Lengths)>> = BTreeMap::new();
    for event in &index.record.events {
        if let Some(lengths) = event.get_lengths() {
            let events = events_by_length.entry(lengths.confirmed_length);
            events.or_default().push((event, lengths));
        }
    }
    let mut checker = Checker {
        index,
        report,
        model: Model::from_record(index.record),
        remaining_row_visits: INITIAL_ROW_VISITS,
        tails: Vec::new(),
    };
    for (node, removals) in index.removals_by_node.iter().enumerate() {
        for removal in removals {
            revocations::check_revoked_outcomes(index, checker.report, node, removal);
        }
    }
    let (history, mut start) = (&index.record.history, 0);
    let ends = (index.record.checkpoints.iter()).map(|checkpoint| checkpoint.confirmed_length);
    checker.check_events(&events_by_length.remove(&0).unwrap_or_default());
    for end in ends {
        checker.apply_checkpoint(&history[start as usize..end as usize], end);
        if end as usize == history.len() {
            checker.remaining_row_visits = usize::MAX;
        }
        checker.check_events(&events_by_length.remove(&end).unwrap_or_default());
        start = end;
    }
    order::check_segments(index, checker.report, &checker.tails);
    for (event, _) in events_by_length.into_values().flatten() {
        let problem = "no checkpoint of the final order has this confirmed length";
        index.report_event(report, Promise::P2, problem, event);
    }
}

/// Views of the same confirmed length, or of the same entries, must have the same hashes.
fn compare_digests(index: &Index<'_>, report: &mut Report) {
    let mut first_digests: HashMap<(u64, &str), (&Event, &Digest)> = HashMap::new();
    for event in &index.record.events {
        let Ok((_, Body::Digest(digest))) = &event.response else {
            continue;
        };
        let (promise, heads_hash) = match digest.length == digest.confirmed_length {
            true => (Promise::P2, ""),
            false => (Promise::P4, digest.heads_hash.as_str()),
        };
        let (first_event, first) = *first_digests
            .entry((digest.confirmed_length, heads_hash))
            .or_insert((event, digest));
        let name = match promise {
            Promise::P2 => "confirmed_digests_compared",
            _ => "tentative_digests_compared",
        };
        report.add_count(name, usize::from(first_event.node != event.node));
        if (first.length, &first.order_hash, &first.view_hash)
            != (digest.length, &digest.order_hash, &digest.view_hash)
        {
            let problem = format!("differs from {}", index.describe_event(first_event));
            index.report_event(report, promise, &problem, event);
        }
    }
}

impl Checker<'_, '_> {
    fn apply_checkpoint(&mut self, entries: &[Entry], confirmed_length: u64) {
        for entry in entries {
            if !self
                .model
                .apply_entry(entry, false, entry.reason.as_deref())
            {
                let message = format!("a plain replay gives another outcome for {entry:?}");
                self.report.add_violation(Promise::P4, message);
            }
        }
        if self.model.rules_version < Ledger.default_rules_version() {
            self.report
                .add_count("entries_under_old_rules", entries.len());
        }
        let applied = entries.iter().filter(|entry| entry.reason.is_none());
        let changes = applied.filter_map(Entry::parse_changes).flatten();
        self.model.finish_checkpoint(confirmed_length, changes);
        let is_revoked = |entry: &&Entry| entry.reason.as_deref() == Some("writer_revoked");
        let is_conflict = |entry: &&Entry| {
            entry.reason.is_some() && entry.writer_outcome == Some(Outcome::Applied)
        };
        let (report, all) = (&mut *self.report, || entries.iter());
        report.add_count("revoked_operations", all().filter(is_revoked).count());
        report.add_count("conflicts", all().filter(is_conflict).count());
        report.add_count("anchors", all().flat_map(|entry| entry.weight).count());
        let row_visits = ROW_VISITS_PER_ENTRY * entries.len();
        self.remaining_row_visits = self.remaining_row_visits.saturating_add(row_visits);
    }

    /// Returns whether the budget allows one more visit of every row.
    fn spend_row_visits(&mut self) -> bool {
        let remaining = (self.remaining_row_visits).checked_sub(self.model.replay.rows().len());
        self.remaining_row_visits = remaining.unwrap_or(self.remaining_row_visits);
        remaining.is_some()
    }

    /// Checks responses whose confirmed length is the model's.
    fn check_events(&mut self, events: &[(&Event, Lengths)]) {
        let mut is_hash_checked = false;
        for &(event, lengths) in events {
            let is_all_confirmed = lengths.length == lengths.confirmed_length;
            let min_length = match event.request {
                Request::BoundedDigest {
                    min_confirmed_length,
                } => {
                    self.report.add_count("reads_with_min_confirmed_length", 1);
                    min_confirmed_length
                }
                _ => 0,
            };
            let is_event = matches!(event.request, Request::ConfirmedEvent);
            self.report.add_count("confirmed_events", is_event.into());
            let is_correct = match &event.response {
                _ if lengths.confirmed_length < min_length => false,
                _ if event.is_confirmed_view && !is_all_confirmed => false,
                Ok((_, Body::Entries(_))) => {
                    self.check_tail(event, lengths);
                    self.has_final_entries(event, lengths)
                }
                Ok((_, Body::Rows(rows))) if is_all_confirmed => {
                    self.report.add_count("row_reads_replayed", 1);
                    self.model.read_rows(&event.request).as_ref() == Some(rows)
                }
                // `compare_digests` covers the other digests of this length.
                Ok((_, Body::Digest(digest)))
                    if is_all_confirmed && !is_hash_checked && self.spend_row_visits() =>
                {
                    is_hash_checked = true;
                    self.report.add_count("view_hashes_replayed", 1);
                    crate::verify::format_replay_hash(&self.model.replay) == digest.view_hash
                }
                _ => true,
            };
            if !is_correct {
                let problem = "differs from the final order at its confirmed length";
                (self.index).report_event(self.report, Promise::P2, problem, event);
            }
        }
    }

    /// Whether exactly the entries below the confirmed length are confirmed, and those are final.
    fn has_final_entries(&mut self, event: &Event, lengths: Lengths) -> bool {
        event.get_entries().iter().all(|seen| {
            // A removed node learns the positions of its own entries without their checkpoints.
            let is_reported = seen.status == Some(ReceiptStatus::Confirmed)
                && seen.position >= lengths.confirmed_length
                && (self.index.removals_by_node[event.node].iter())
                    .any(|removal| revocations::may_know_outcome(self.index, removal, event, seen))
                && (self.index.find_entry(seen.id))
                    .is_some_and(|entry| entry.writer == self.index.record.nodes[event.node]);
            let is_confirmed = is_reported || seen.position < lengths.confirmed_length;
            self.report
                .add_count("confirmed_entries_compared", is_confirmed.into());
            let is_final = |entry: &Entry| match is_confirmed {
                true => entry.position == seen.position && entry.reason == seen.reason,
                false => entry.position >= lengths.confirmed_length,
            };
            (seen.status).is_none_or(|status| (status == ReceiptStatus::Confirmed) == is_confirmed)
                && (self.index.find_entry(seen.id)).map_or(!is_confirmed, is_final)
        })
    }

    /// Checks the outcomes of a history page that has the start of the unconfirmed tail, and the
    /// order of one that has all of it.
    fn check_tail(&mut self, event: &Event, lengths: Lengths) {
        let (index, start, page) = (self.index, lengths.confirmed_length, event.get_entries());
        let tail = &page[page.partition_point(|seen| seen.position < start)..];
        if !matches!(event.request, Request::History { .. })
            || tail.first().is_none_or(|first| first.position != start)
        {
            return;
        }
        let entries: Vec<&Entry> = (tail.iter())
            .map_while(|seen| index.find_entry(seen.id))
            .collect();
        if entries.len() as u64 == lengths.length - start {
            self.report.add_count("tentative_orders_recomputed", 1);
            let anchors = entries.iter().filter(|entry| entry.weight.is_some());
            let writers = anchors.map(|entry| entry.writer.as_str());
            self.tails.push(order::Segment {
                staged_writer: may_lack_dependencies(index, event, start)
                    .then(|| index.record.nodes[event.node].as_str()),
                description: index.describe_event(event),
                start,
                confirmers: (writers.filter(|name| self.model.has_role(name, Role::Confirmer)))
                    .collect(),
                entries: entries.clone(),
                cuts: &[],
            });
        }
        if self.spend_row_visits() {
            self.report
                .add_count("tentative_outcomes_replayed", entries.len());
            let name = &index.record.nodes[event.node];
            // A removed node may know that its entries after `removal` are revoked, and the outcomes of the earlier ones.
            let find_difference = |removal: Option<&access::Removal>| {
                let mut model = self.model.clone();
                entries.iter().zip(tail).find(|(entry, seen)| {
                    let removal = removal.filter(|_| entry.writer == *name);
                    let is_revoked =
                        removal.is_some_and(|removal| entry.position >= removal.confirmed_length);
                    if removal.is_some() && !is_revoked {
                        match find_final_reason(entry) {
                            Some(reason) => model.replay.insert_rejection(entry.id, reason),
                            None => model.replay.insert_applied_id(entry.id),
                        }
                    }
                    !model.apply_entry(entry, is_revoked, seen.reason.as_deref())
                })
            };
            let removals = &index.removals_by_node[event.node];
            let is_explained = |removal: &access::Removal| {
                revocations::may_apply_revocation(index, removal, event)
                    && find_difference(Some(removal)).is_none()
            };
            let difference = find_difference(None).or_else(|| {
                (removals.iter())
                    .filter(|removal| revocations::must_apply_revocation(index, removal, event))
                    .find_map(|removal| find_difference(Some(removal)))
            });
            if let Some((_, seen)) = difference
                && !removals.iter().any(is_explained)
            {
                let problem = format!("a plain replay gives another outcome than {seen:?}");
                index.report_event(self.report, Promise::P4, &problem, event);
            }
        }
    }
}

fn find_final_reason(entry: &Entry) -> Option<Reason> {
    let mut reasons = Ledger.reasons().iter().chain(&[
        Reason::WRITER_REVOKED,
        Reason::MALFORMED,
        Reason::DUPLICATE,
    ]);
    reasons
        .find(|reason| entry.reason.as_deref() == Some(reason.name()))
        .copied()
}

/// Whether a corruption may have taken a dependency of the own writes that `event` shows. Each write follows all
/// earlier ones of its node, so that ends once one of the running process is within `confirmed_length`.
fn may_lack_dependencies(index: &Index<'_>, event: &Event, confirmed_length: u64) -> bool {
    let restarts = Vec::from_iter(
        (index.list_faults(event.node, FaultKind::ends_process))
            .filter(|fault| fault.interval.start <= event.interval.end),
    );
    let started_at = (restarts.iter().map(|fault| fault.interval.end)).fold(0.0, f64::max);
    let is_confirmed_write = |write: &&Event| {
        matches!(write.request, Request::Write { key } if index.attempts[&key].iter().all(|attempt| attempt.interval.start > started_at))
            && (write.get_entries().iter())
                .filter_map(|receipt| index.find_entry(receipt.id))
                .any(|entry| entry.position < confirmed_length)
    };
    restarts
        .iter()
        .any(|fault| fault.kind == FaultKind::Corruption)
        && !index.events_by_node[event.node]
            .iter()
            .any(is_confirmed_write)
}
