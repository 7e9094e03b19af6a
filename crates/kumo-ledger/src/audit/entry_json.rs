//! The JSON of history items.
//!
//! It is written directly, since serde would parse each operation's JSON again and escape text that
//! needs none. `journal/interfaces/http-api.md` has the figures.

use std::collections::HashMap;

use kumo_chain::{Change, decode_changes};
use kumo_log::{Anchor, LogId, Payload, PublicKey, codec};
use kumo_view::ViewReader;
use serde_json::value::RawValue;
use serde_json::{Value, json};

/// Writes the entries of one view as the items of `GET /v1/history`.
pub struct EntryWriter<'a> {
    reader: &'a ViewReader,
    /// The result of [`format_writer`] for each log.
    writer_names: HashMap<LogId, String, foldhash::fast::RandomState>,
}

impl<'a> EntryWriter<'a> {
    /// Creates a writer for the entries of `reader`.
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
        let format_name = || format_writer(self.reader, &item.writer);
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
        match item.outcome.reason().map(|reason| reason.name()) {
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
            crate::write_operation_json(bytes, output);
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
                .filter(|change| !matches!(change, Change::MarkCandidate { .. }))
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

/// Returns the JSON of the writer's name, followed by the member `writer_key` if several keys have had that name.
fn format_writer(reader: &ViewReader, key: &PublicKey) -> String {
    let name = get_writer_name(reader, key);
    match reader.chain().membership().count_keys_named(&name) {
        ..=1 => Value::from(name).to_string(),
        _ => format!(r#"{},"writer_key":"{key}""#, Value::from(name)),
    }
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
        Change::WaiveEntries(waiver) => {
            let ranges =
                (waiver.kept_ranges.iter()).map(|range| [range.start, range.end.saturating_sub(1)]);
            json!({"type": "log.waive", "log": waiver.log, "kept_ranges": Vec::from_iter(ranges)})
        }
        Change::SetGenerationLogCount(count) => {
            json!({"type": "generation.set", "log_count": count})
        }
        Change::SetPeriodLength(length) => json!({"type": "period.set", "length": length}),
        _ => json!({"type": "invalid"}),
    }
}
