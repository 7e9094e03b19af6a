//! The result of checking a record.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::Serialize;

use crate::check::fault::FaultKind;
use crate::check::record::Record;

const MAX_EXAMPLES_PER_PROMISE: usize = 1_000;
/// The text report omits most examples beyond this count; the JSON report has them.
const MAX_PRINTED_EXAMPLES: usize = 10;

/// A promise of `docs/guarantees.md`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub enum Promise {
    P1,
    P2,
    P3,
    P4,
    P5,
    Convergence,
    Idempotency,
    Atomicity,
    Reservation,
    CatchUp,
    Access,
    Diagnosis,
}

/// A documented limit that excuses a record. [`Report::failures`] counts the excused failed requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Exemption {
    EntryLostWithDisk,
    WritePartlyLostWithDisk,
    WriteForgottenWithDisk,
    WriteRepeatedAfterDiskLoss,
    RetryReversedByNode,
    GuaranteeEndedByDiskLoss,
    GuaranteeEndedByRemoval,
    LowerConfirmedLengthAfterDiskLoss,
    WritePrecedesEntryShownBeforeDiskLoss,
    LowerConfirmedLengthAfterHubReboot,
    TailWithStagedWrites,
    OwnOutcomePostponed,
}

/// The violations of one promise.
#[derive(Debug, Default, Serialize)]
pub struct Violations {
    pub count: u64,
    pub examples: Vec<String>,
}

#[derive(Debug, Serialize)]
pub struct Report {
    pub violation_count: u64,
    pub violations: BTreeMap<Promise, Violations>,
    /// What was observed and checked.
    pub counts: BTreeMap<&'static str, u64>,
    /// The records that would be violations without a documented limit of their promise.
    pub exemptions: BTreeMap<Exemption, u64>,
    pub faults: BTreeMap<FaultKind, u64>,
    /// Failed requests, by error code.
    pub failures: BTreeMap<String, u64>,
}

impl Report {
    pub(super) fn new(record: &Record) -> Report {
        let samples =
            (record.statuses.iter()).filter(|sample| sample.status.counters.steps_installed > 0);
        let stepping_nodes = BTreeSet::from_iter(samples.map(|sample| sample.node));
        let counts = [
            ("nodes", record.nodes.len()),
            ("requests", record.events.len()),
            ("entries", record.history.len()),
            ("checkpoints", record.checkpoints.len()),
            ("nodes_with_steps", stepping_nodes.len()),
        ];
        let mut report = Report {
            violation_count: 0,
            violations: BTreeMap::new(),
            counts: counts.map(|(name, count)| (name, count as u64)).into(),
            exemptions: BTreeMap::new(),
            faults: BTreeMap::new(),
            failures: BTreeMap::new(),
        };
        for fault in &record.faults {
            *report.faults.entry(fault.kind).or_default() += 1;
        }
        let responses = record.events.iter().map(|event| &event.response);
        for failure in responses.filter_map(|response| response.as_ref().err()) {
            *report.failures.entry(failure.code.clone()).or_default() += 1;
        }
        report
    }

    pub(super) fn add_violation(&mut self, promise: Promise, message: String) {
        let violations = self.violations.entry(promise).or_default();
        self.violation_count += 1;
        violations.count += 1;
        // After the first examples, powers of two show what else there is.
        if violations.examples.len() < MAX_EXAMPLES_PER_PROMISE
            || violations.count.is_power_of_two()
        {
            violations.examples.push(message);
        }
    }

    pub(super) fn add_exemption(&mut self, exemption: Exemption) {
        *self.exemptions.entry(exemption).or_default() += 1;
    }

    pub(super) fn add_count(&mut self, name: &'static str, count: usize) {
        *self.counts.entry(name).or_default() += count as u64;
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (name, count) in &self.counts {
            writeln!(formatter, "{name:40}{count:>10}")?;
        }
        writeln!(formatter, "faults: {:?}", self.faults)?;
        writeln!(formatter, "exemptions: {:?}", self.exemptions)?;
        writeln!(formatter, "failed requests: {:?}", self.failures)?;
        for (promise, violations) in &self.violations {
            writeln!(formatter, "{promise:?}: {} violations", violations.count)?;
            for (example, number) in violations.examples.iter().zip(1usize..) {
                if number <= MAX_PRINTED_EXAMPLES || number.is_power_of_two() {
                    writeln!(formatter, "  {example}")?;
                }
            }
        }
        write!(formatter, "violations: {}", self.violation_count)
    }
}
