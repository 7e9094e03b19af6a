//! Checks a record against the promises. Each file checks one group, and does no I/O.

mod access;
mod availability;
mod catch_up;
mod decisions;
mod durability;
mod failures;
mod history_gaps;
mod monotonicity;
mod order;
mod report;
mod retries;
mod revocations;
mod stalls;
#[cfg(test)]
mod tests;
mod views;

use std::collections::{BTreeMap, HashMap};

use kumo_log::{EntryId, LogId};
use serde_json::Value;

use super::fault::{Fault, FaultKind, Interval};
use super::record::{Entry, Event, Record, Request, StatusSample};
pub use report::Report;
use report::{Exemption, Promise};

/// Returns every violation in `record`, with counts of what was checked.
pub fn check_record(record: &Record) -> Report {
    let mut report = Report::new(record);
    for failure in &record.run_failures {
        report.add_violation(Promise::Convergence, failure.clone());
    }
    // A run that ended early has no final order, against which everything else is checked.
    if record.history.is_empty() && !record.run_failures.is_empty() {
        return report;
    }
    let index = Index::new(record);
    if order::check_final_order(&index, &mut report) {
        durability::check_writes(&index, &mut report);
        retries::check_retries(&index, &mut report);
        monotonicity::check_sessions(&index, &mut report);
        views::check_views(&index, &mut report);
        decisions::check_decisions(&index, &mut report);
        failures::check_failures(&index, &mut report);
        availability::check_responses(&index, &mut report);
        access::check_removed_members(&index, &mut report);
        stalls::check_stalls(&index, &mut report);
    }
    report
}

/// A record with its lookup tables.
struct Index<'a> {
    record: &'a Record,
    /// The final position of each entry, by log and index.
    positions: HashMap<LogId, Vec<u64>>,
    events_by_node: Vec<Vec<&'a Event>>,
    faults_by_node: Vec<Vec<&'a Fault>>,
    statuses_by_node: Vec<Vec<&'a StatusSample>>,
    removals_by_node: Vec<Vec<access::Removal>>,
    /// The attempts of each write, by key.
    attempts: BTreeMap<u64, Vec<&'a Event>>,
    membership_events: Vec<&'a Event>,
    /// The position and changes of each membership entry that took effect.
    applied_changes: Vec<(u64, Vec<Value>)>,
}

impl<'a> Index<'a> {
    fn new(record: &'a Record) -> Index<'a> {
        let list_faults = |name| {
            let faults = record.faults.iter();
            faults.filter(|fault| fault.nodes.contains(name)).collect()
        };
        let mut index = Index {
            record,
            positions: HashMap::new(),
            events_by_node: vec![Vec::new(); record.nodes.len()],
            faults_by_node: record.nodes.iter().map(list_faults).collect(),
            statuses_by_node: vec![Vec::new(); record.nodes.len()],
            removals_by_node: Vec::new(),
            attempts: BTreeMap::new(),
            membership_events: Vec::new(),
            applied_changes: Vec::new(),
        };
        for (entry, position) in record.history.iter().zip(0..) {
            let positions = index.positions.entry(entry.id.log).or_default();
            positions.push(position);
            let changes = entry.parse_changes().filter(|_| entry.reason.is_none());
            index
                .applied_changes
                .extend(changes.map(|changes| (position, changes)));
        }
        for event in &record.events {
            index.events_by_node[event.node].push(event);
            match event.request {
                Request::Write { key } => index.attempts.entry(key).or_default().push(event),
                Request::Membership { .. } => index.membership_events.push(event),
                _ => {}
            }
        }
        for sample in &record.statuses {
            index.statuses_by_node[sample.node].push(sample);
        }
        index.removals_by_node =
            Vec::from_iter((0..record.nodes.len()).map(|node| access::list_removals(&index, node)));
        index
    }

    /// Returns the greatest confirmed length that any node had shown by `time`.
    fn find_shown_length(&self, time: f64) -> u64 {
        let events = (self.record.events.iter()).take_while(|event| event.interval.end <= time);
        let lengths = events.filter_map(|event| Some(event.get_lengths()?.confirmed_length));
        lengths.max().unwrap_or(0)
    }

    /// Lists the successful reads of `node`, each with its confirmed length.
    fn list_reads(&self, node: usize) -> impl Iterator<Item = (Interval, u64)> + Clone {
        let reads = (self.events_by_node[node].iter()).filter(|event| event.is_read());
        reads.filter_map(|event| Some((event.interval, event.get_lengths()?.confirmed_length)))
    }

    /// Lists the intervals in which `node` may have reached no hub: its faults, and its removals.
    fn list_outages(&self, node: usize) -> impl Iterator<Item = Interval> {
        let faults = self.list_faults(node, FaultKind::may_delay);
        let removals = self.removals_by_node[node].iter();
        (faults.map(|fault| fault.interval)).chain(removals.map(|removal| removal.interval))
    }

    /// Returns the entry `id` of the final order.
    fn find_entry(&self, id: EntryId) -> Option<&'a Entry> {
        let position = self.positions.get(&id.log)?.get(id.index as usize)?;
        Some(&self.record.history[*position as usize])
    }

    /// Returns the number of entries of `log` that precede `position` in the final order.
    fn count_entries_before(&self, log: LogId, position: u64) -> u64 {
        let positions = self.positions.get(&log).map_or(&[][..], Vec::as_slice);
        positions.partition_point(|&other| other < position) as u64
    }

    /// Lists the faults of `node` whose kind satisfies `is_relevant`.
    fn list_faults(
        &self,
        node: usize,
        is_relevant: impl Fn(FaultKind) -> bool,
    ) -> impl Iterator<Item = &'a Fault> {
        let faults = self.faults_by_node[node].iter().copied();
        faults.filter(move |fault| is_relevant(fault.kind))
    }

    fn has_fault(
        &self,
        node: usize,
        is_relevant: impl Fn(FaultKind) -> bool,
        interval: Interval,
    ) -> bool {
        (self.list_faults(node, is_relevant)).any(|fault| fault.interval.overlaps(interval))
    }

    /// Lists the faults that destroyed what `node` saved at some time in `interval`.
    fn list_disk_losses(&self, node: usize, interval: Interval) -> impl Iterator<Item = &'a Fault> {
        let faults = self.list_faults(node, FaultKind::loses_disk);
        faults.filter(move |fault| {
            interval.start <= fault.interval.end
                && fault.backup_time.is_none_or(|time| time <= interval.end)
        })
    }

    fn describe_event(&self, event: &Event) -> String {
        const MAX_RESPONSE_CHARACTERS: usize = 400;
        let response = serde_json::to_string(&event.response).unwrap_or_default();
        format!(
            "{} from {:.3} to {:.3}: {} gave {response:.MAX_RESPONSE_CHARACTERS$}",
            self.record.nodes[event.node],
            event.interval.start,
            event.interval.end,
            serde_json::to_string(&event.request).unwrap_or_default(),
        )
    }

    /// Reports that `event` violates `promise`.
    fn report_event(&self, report: &mut Report, promise: Promise, problem: &str, event: &Event) {
        let message = format!("{problem}: {}", self.describe_event(event));
        report.add_violation(promise, message);
    }
}
