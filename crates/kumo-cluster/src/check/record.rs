//! Everything that a run observed: requests, responses, faults and the final state.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::path::Path;

use anyhow::{Context, ensure};
use kumo_log::{EntryId, LogId, PublicKey};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use serde_json::value::RawValue;

use super::fault::{Fault, Interval};
use super::recorder::{MISSING_OUTCOME_TEXT, UNVERIFIED_ENTRY_TEXT};
use crate::client::Digest;

const FORMAT_VERSION: u32 = 2;

/// The lengths of the view that answered.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lengths {
    pub confirmed_length: u64,
    pub length: u64,
}

/// A response other than a success.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Failure {
    /// The HTTP status, or `None` if no complete response arrived.
    pub status: Option<u16>,
    pub code: String,
    pub message: String,
}

impl Failure {
    /// Whether the response says that nothing was saved.
    pub fn is_refusal(&self) -> bool {
        matches!(self.status, Some(400..500)) && self.code != "invalid_change"
            || self.code == "no_quorum"
    }

    /// Whether the response says that a snapshot skipped the entry, so that only a hub has its outcome.
    pub fn is_outcome_skipped(&self) -> bool {
        [MISSING_OUTCOME_TEXT, UNVERIFIED_ENTRY_TEXT]
            .iter()
            .any(|text| self.message.contains(text))
    }
}

/// The state of one entry, as a node reported it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Receipt {
    #[serde(with = "entry_id_text")]
    pub id: EntryId,
    pub position: u64,
    /// `None` if the entry is applied.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reason: Option<String>,
    /// Absent from an item of a history page.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub status: Option<ReceiptStatus>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub guaranteed: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub decision: Option<crate::client::Decision>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ReceiptStatus {
    Tentative,
    Pending,
    Confirmed,
}

/// What a client asked for.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Request {
    /// One attempt to save [`Record::writes`]`[key]`. Its idempotency key is `key`, or [`Record::issued_keys`]`[key]`.
    Write {
        key: u64,
    },
    /// Another body under the idempotency key of a saved write.
    MismatchedRetry {
        key: u64,
    },
    /// `changes` has the form in which history lists them.
    Membership {
        changes: Vec<Value>,
    },
    Receipt {
        #[serde(with = "entry_id_text")]
        id: EntryId,
    },
    History {
        from: u64,
    },
    Digest,
    /// A digest of the confirmed view, which must have at least this length.
    BoundedDigest {
        min_confirmed_length: u64,
    },
    /// A `confirmed` event, with the items that the stream had shown at its positions. The interval
    /// starts with the connection.
    ConfirmedEvent,
    Stock {
        site: String,
    },
    Value {
        key: String,
    },
}

/// The body of a successful response.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Body {
    /// Receipts, or the items of a history page.
    Entries(Vec<Receipt>),
    Digest(Digest),
    Rows(Value),
}

/// One request and its response.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Event {
    /// An index of [`Record::nodes`].
    pub node: usize,
    pub interval: Interval,
    pub request: Request,
    /// Whether the request had `view=confirmed`.
    pub is_confirmed_view: bool,
    pub response: Result<(Lengths, Body), Failure>,
}

impl Event {
    pub fn get_lengths(&self) -> Option<Lengths> {
        self.response.as_ref().ok().map(|(lengths, _)| *lengths)
    }

    /// Returns the receipts or history items of the response.
    pub fn get_entries(&self) -> &[Receipt] {
        match &self.response {
            Ok((_, Body::Entries(entries))) => entries,
            _ => &[],
        }
    }

    /// Whether the response is from the node's current view. A resumed stream repeats older ones.
    pub fn is_read(&self) -> bool {
        use Request::{ConfirmedEvent, Membership, MismatchedRetry, Write};
        !matches!(
            self.request,
            Write { .. } | MismatchedRetry { .. } | Membership { .. } | ConfirmedEvent
        )
    }
}

/// An item of the final history.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    #[serde(with = "entry_id_text")]
    pub id: EntryId,
    pub position: u64,
    pub writer: String,
    pub timestamp_ms: i64,
    pub checkpoint_count: u64,
    pub heads: Vec<(LogId, u64)>,
    pub kind: EntryKind,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub weight: Option<u64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub request: Option<kumo_log::Request>,
    pub operation: Option<Box<RawValue>>,
    pub writer_outcome: Option<Outcome>,
    pub reason: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EntryKind {
    Operation,
    Membership,
    Anchor,
    ForkProof,
    Empty,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Applied,
    Rejected,
}

impl Entry {
    /// Returns the changes of a membership entry.
    pub fn parse_changes(&self) -> Option<Vec<Value>> {
        let operation = self.operation.as_ref();
        let json = operation.filter(|_| self.kind == EntryKind::Membership)?;
        let mut body: Value = serde_json::from_str(json.get()).ok()?;
        serde_json::from_value(body["changes"].take()).ok()
    }
}

/// An item of the final list of checkpoints.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Checkpoint {
    pub confirmed_length: u64,
    pub cuts: Vec<BTreeMap<LogId, u64>>,
}

/// The fields of `/v1/status` that show whether a node's writes progress, and why not.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Status {
    pub confirmed_length: u64,
    pub own_unconfirmed_count: u64,
    pub checkpoint_count: u64,
    pub known_checkpoint_count: u64,
    pub snapshot_download: Option<Value>,
    pub confirmation_wait: Option<String>,
    pub problems: Vec<String>,
    pub confirmer_state: Option<String>,
    pub peers: Vec<Peer>,
    #[serde(default)]
    pub counters: StepCounters,
}

/// The steps that a process has installed, and those that it could not use. Release 0.4.0 has neither counter.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct StepCounters {
    pub steps_installed: u64,
    pub steps_failed: u64,
}

/// A linked peer. Only their number is checked.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Peer {}

/// A node's status at a Unix time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StatusSample {
    pub node: usize,
    pub time: f64,
    pub status: Status,
}

/// The observations of one run.
#[derive(Clone, Debug, Default)]
pub struct Record {
    /// The names of the nodes.
    pub nodes: Vec<String>,
    /// Their keys.
    pub keys: Vec<PublicKey>,
    /// The period length of the genesis record, or `None` for the default.
    pub period_length: Option<u64>,
    /// The operations of each write, as JSON. Each has the note `KEY/LINE`.
    pub writes: BTreeMap<u64, Vec<String>>,
    /// The idempotency key of each write that has one from its node.
    pub issued_keys: BTreeMap<u64, String>,
    /// The writes that were first sent with the precheck.
    pub prechecked_writes: BTreeSet<u64>,
    /// In the order in which they ended.
    pub events: Vec<Event>,
    pub faults: Vec<Fault>,
    /// In the order of time for each node.
    pub statuses: Vec<StatusSample>,
    /// What went wrong outside any request: a crash, or no convergence after the faults.
    pub run_failures: Vec<String>,
    /// The rules version at the start of the run, or `None` for the newest.
    pub first_rules_version: Option<u32>,
    /// The order after the faults have stopped. All of it is confirmed.
    pub history: Vec<Entry>,
    pub checkpoints: Vec<Checkpoint>,
}

/// One line of a record's file.
#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Line {
    Version(u32),
    FirstRulesVersion(u32),
    Node(String),
    Key(PublicKey),
    PeriodLength(std::num::NonZeroU64),
    Write((u64, Vec<String>)),
    IssuedKey((u64, String)),
    PrecheckedWrite(u64),
    Event(Event),
    Fault(Fault),
    Status(StatusSample),
    RunFailure(String),
    Entry(Entry),
    Checkpoint(Checkpoint),
}

impl Record {
    /// Writes the record as JSON lines.
    pub fn save(&self, path: &Path) -> anyhow::Result<()> {
        let write = || -> std::io::Result<()> {
            let file = &mut BufWriter::new(File::create(path)?);
            write_lines(file, "version", [FORMAT_VERSION])?;
            write_lines(file, "first_rules_version", self.first_rules_version)?;
            write_lines(file, "node", &self.nodes)?;
            write_lines(file, "key", &self.keys)?;
            write_lines(file, "period_length", self.period_length)?;
            write_lines(file, "fault", &self.faults)?;
            write_lines(file, "run_failure", &self.run_failures)?;
            write_lines(file, "write", &self.writes)?;
            write_lines(file, "issued_key", &self.issued_keys)?;
            write_lines(file, "prechecked_write", &self.prechecked_writes)?;
            write_lines(file, "event", &self.events)?;
            write_lines(file, "status", &self.statuses)?;
            write_lines(file, "entry", &self.history)?;
            write_lines(file, "checkpoint", &self.checkpoints)?;
            file.flush()
        };
        write().with_context(|| format!("cannot write {}", path.display()))
    }

    /// Reads what [`Record::save`] wrote.
    pub fn load(path: &Path) -> anyhow::Result<Record> {
        let file = File::open(path).with_context(|| format!("cannot read {}", path.display()))?;
        let mut record = Record::default();
        for (line, number) in BufReader::new(file).lines().zip(1..) {
            let line = serde_json::from_str(&line?);
            match line.with_context(|| format!("line {number} of {}", path.display()))? {
                Line::Version(version) => ensure!(
                    version == FORMAT_VERSION,
                    "{} has version {version}; expected {FORMAT_VERSION}",
                    path.display()
                ),
                Line::FirstRulesVersion(version) => record.first_rules_version = Some(version),
                Line::Node(name) => record.nodes.push(name),
                Line::Key(key) => record.keys.push(key),
                Line::PeriodLength(length) => record.period_length = Some(length.get()),
                Line::Write(write) => record.writes.extend([write]),
                Line::IssuedKey(key) => record.issued_keys.extend([key]),
                Line::PrecheckedWrite(key) => record.prechecked_writes.extend([key]),
                Line::Event(event) => record.events.push(event),
                Line::Fault(fault) => record.faults.push(fault),
                Line::Status(sample) => record.statuses.push(sample),
                Line::RunFailure(message) => record.run_failures.push(message),
                Line::Entry(entry) => record.history.push(entry),
                Line::Checkpoint(checkpoint) => record.checkpoints.push(checkpoint),
            }
        }
        Ok(record)
    }
}

fn write_lines(
    file: &mut impl Write,
    tag: &str,
    items: impl IntoIterator<Item = impl Serialize>,
) -> std::io::Result<()> {
    items.into_iter().try_for_each(|item| {
        write!(file, "{{\"{tag}\":")?;
        serde_json::to_writer(&mut *file, &item)?;
        file.write_all(b"}\n")
    })
}

/// An entry id as `LOG:INDEX`.
mod entry_id_text {
    use kumo_log::EntryId;
    use serde::{Deserialize, Deserializer, Serializer, de::Error};

    pub fn serialize<S: Serializer>(id: &EntryId, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(id)
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(deserializer: D) -> Result<EntryId, D::Error> {
        let text = String::deserialize(deserializer)?;
        text.parse().map_err(D::Error::custom)
    }
}
