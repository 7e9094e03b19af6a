//! The JSON of history items.
//!
//! It is written directly, since serde would parse each operation's JSON again and escape text that
//! needs none. `journal/http-api.md` has the figures.

use std::collections::HashMap;

use kumo_chain::{Change, decode_changes};
use kumo_log::{Anchor, LogId, Payload, PublicKey, codec};
use kumo_view::ViewReader;
use serde_json::value::RawValue;
use serde_json::{Value, json};
use utoipa::ToSchema;

use super::operations::{OutcomeName, get_reason_name};

#[derive(ToSchema)]
#[expect(
    dead_code,
    reason = "it only describes the response in the OpenAPI document"
)]
#[serde(rename_all = "snake_case")]
enum EntryKind {
    Operation,
    Membership,
    Anchor,
    ForkProof,
    Empty,
}

/// One entry of the order.
#[derive(ToSchema)]
#[expect(dead_code, reason = "it only describes what `EntryWriter` writes")]
pub struct HistoryItem {
    position: u64,
    /// `LOG:INDEX`.
    id: String,
    /// Lowercase hex, which sorts as the ordering rule sorts logs.
    log: String,
    index: u64,
    /// The writer's member name.
    writer: String,
    /// The writer's wall clock.
    timestamp_ms: i64,
    /// The number of checkpoints that the writer had.
    checkpoint_count: u64,
    /// The entries that the writer had seen beyond those checkpoints, as `[log, length]`.
    heads: Vec<Vec<Value>>,
    kind: EntryKind,
    /// The weight of an anchor.
    weight: Option<u64>,
    /// The operation or the membership change, as it was written.
    #[schema(required, value_type = Option<Object>)]
    operation: Option<Box<RawValue>>,
    /// What an operation records of its write's idempotency key.
    #[schema(value_type = Option<Object>)]
    request: Option<kumo_log::Request>,
    /// The outcome that the writer of an operation saw.
    #[schema(required)]
    writer_outcome: Option<OutcomeName>,
    outcome: OutcomeName,
    /// Why the entry is rejected.
    #[schema(required)]
    reason: Option<&'static str>,
}

/// Writes the entries of one view as [`HistoryItem`] objects.
pub struct EntryWriter<'a> {
    reader: &'a ViewReader,
    /// The name of each log's writer, as JSON.
    writer_names: HashMap<LogId, String, foldhash::fast::RandomState>,
}

impl<'a> EntryWriter<'a> {
    pub fn new(reader: &'a ViewReader) -> Self {
        Self {
            reader,
            writer_names: HashMap::default(),
        }
    }

    /// Returns `item` as a value that serde embeds unchanged.
    pub fn format_item(&mut self, item: &kumo_view::HistoryItem) -> Box<RawValue> {
        let mut output = Vec::new();
        self.write_item(item, &mut output);
        serde_json::from_slice(&output).expect("an item is written as valid JSON")
    }

    /// Appends `item` to `output`.
    pub fn write_item(&mut self, item: &kumo_view::HistoryItem, output: &mut Vec<u8>) {
        let (entry, log) = (item.entry(), encode_log(item.id.log));
        let format_name = || Value::from(get_writer_name(self.reader, &item.writer)).to_string();
        let writer_name = self
            .writer_names
            .entry(item.id.log)
            .or_insert_with(format_name);
        write_number(output, r#"{"position":"#, item.position);
        write_text(output, r#","id":""#, log);
        write_number(output, ":", item.id.index);
        write_text(output, r#"","log":""#, log);
        write_number(output, r#"","index":"#, item.id.index);
        write_text(output, r#","writer":"#, writer_name);
        write_number(output, r#","timestamp_ms":"#, entry.timestamp_ms);
        write_number(output, r#","checkpoint_count":"#, entry.checkpoint_count);
        output.extend_from_slice(br#","heads":["#);
        for (index, head) in entry.heads.enumerate() {
            write_text(
                output,
                if index == 0 { r#"[""# } else { r#",[""# },
                encode_log(head.log),
            );
            write_number(output, r#"","#, head.length);
            output.push(b']');
        }
        output.push(b']');
        write_payload(output, entry.payload);
        match get_reason_name(item.outcome) {
            None => output.extend_from_slice(br#","outcome":"applied","reason":null}"#),
            Some(reason) => {
                write_text(
                    output,
                    r#","outcome":"rejected","reason":"#,
                    Value::from(reason).to_string(),
                );
                output.push(b'}');
            }
        }
    }
}

/// Writes the members `request`, `kind`, `weight`, `operation` and `writer_outcome`.
fn write_payload(output: &mut Vec<u8>, payload: Payload<'_>) {
    let mut operation = Value::Null;
    match payload {
        Payload::Operation {
            bytes,
            writer_applied,
            request,
        } => {
            if let Some(request) = request {
                write_text(output, r#","request":"#, json!(request).to_string());
            }
            output.extend_from_slice(br#","kind":"operation","operation":"#);
            kumo_ledger::write_operation_json(bytes, output);
            let outcome = if writer_applied {
                r#""applied""#
            } else {
                r#""rejected""#
            };
            return write_text(output, r#","writer_outcome":"#, outcome);
        }
        Payload::Membership(body) => {
            let changes: Vec<Value> = decode_changes(body)
                .unwrap_or_default()
                .iter()
                .map(describe_change)
                .collect();
            operation = json!({"type": "membership", "changes": changes});
            output.extend_from_slice(br#","kind":"membership""#);
        }
        Payload::Anchor(body) => {
            let weight = codec::decode::<Anchor>("anchor", body).map_or(0, |anchor| anchor.weight);
            write_number(output, r#","kind":"anchor","weight":"#, weight);
        }
        Payload::ForkProof(_) => output.extend_from_slice(br#","kind":"fork_proof""#),
        Payload::Empty => output.extend_from_slice(br#","kind":"empty""#),
    }
    write_text(output, r#","operation":"#, operation.to_string());
    output.extend_from_slice(br#","writer_outcome":null"#);
}

#[inline]
fn write_text(output: &mut Vec<u8>, prefix: &str, text: impl AsRef<[u8]>) {
    output.extend_from_slice(prefix.as_bytes());
    output.extend_from_slice(text.as_ref());
}

#[inline]
fn write_number(output: &mut Vec<u8>, prefix: &str, number: impl itoa::Integer) {
    write_text(output, prefix, itoa::Buffer::new().format(number));
}

fn encode_log(log: LogId) -> [u8; 32] {
    let mut text = [0; 32];
    hex::encode_to_slice(log.0, &mut text).expect("a log id has 32 hex digits");
    text
}

/// The member name of `key`.
pub fn get_writer_name(reader: &ViewReader, key: &PublicKey) -> String {
    let member = reader.chain().membership().get_member(key);
    member.map_or_else(|| key.to_string(), |member| member.name.clone())
}

fn describe_change(change: &Change) -> Value {
    match change {
        Change::Put(member) => {
            let roles: Vec<_> = member.roles.iter().collect();
            json!({"type": "member.put", "name": member.name, "public_key": member.key, "roles": roles})
        }
        Change::Remove(name) => json!({"type": "member.remove", "name": name}),
        Change::SetRulesVersion(version) => json!({"type": "rules.set", "version": version}),
        Change::SetPeriodLength(length) => json!({"type": "period.set", "length": length}),
        _ => json!({"type": "invalid"}),
    }
}
