//! Operation bytes to JSON.

use serde::Serialize;
use serde_json::value::RawValue;

use super::schema::{
    FACT_FIELDS, Field, Kind, OBSERVED_HANDOFF_FIELDS, OPERATION_TYPES, PREFIX_FIELDS, Presence,
};
use crate::observed::Observed;
use crate::operation::{FieldReader, Malformed, visit_operations};

type Reader<'a> = FieldReader<'a, false>;

/// Appends an operation as it was written, to `output`.
///
/// Bytes that are not an operation become `{"type": "malformed", "bytes": HEX}`. So does an operation with a value
/// that `serde_json` refuses, which no client of the API can write.
pub fn write_operation_json(operation: &[u8], output: &mut Vec<u8>) {
    let start = output.len();
    let result = visit_operations::<true, Malformed>(operation, |_, _| Ok(()))
        .and_then(|()| write_entry(&mut Reader { input: operation }, output));
    if result.is_err() {
        output.truncate(start);
        output.extend_from_slice(format_malformed(operation).as_bytes());
    }
}

/// Returns a stored value as JSON, in the form of a malformed operation if `serde_json` refuses it.
pub(crate) fn format_value(value: &[u8]) -> Box<RawValue> {
    serde_json::from_slice(value).unwrap_or_else(|_| {
        RawValue::from_string(format_malformed(value)).expect("hexadecimal digits need no escapes")
    })
}

fn format_malformed(bytes: &[u8]) -> String {
    format!(r#"{{"type":"malformed","bytes":"{}"}}"#, hex::encode(bytes))
}

/// Whether `serde_json` reads a valid value. It reserves the member name `$serde_json::private::RawValue`.
fn is_embeddable(value: &[u8]) -> bool {
    !value.contains(&b'$') || serde_json::from_slice::<&RawValue>(value).is_ok()
}

/// Returns what [`write_operation_json`] writes, as a value that serde embeds unchanged.
pub fn format_operation(operation: &[u8]) -> Box<RawValue> {
    let mut json = Vec::with_capacity(2 * operation.len() + 32);
    write_operation_json(operation, &mut json);
    serde_json::from_slice(&json).expect("validated operations are written as valid JSON")
}

/// Writes the operation, with the fields of its prefix as its last members.
fn write_entry(reader: &mut Reader<'_>, output: &mut Vec<u8>) -> Result<(), Malformed> {
    let mut members = Vec::new();
    write_members(reader, &PREFIX_FIELDS, b',', &mut members)?;
    write_operation(reader, output)?;
    output.pop();
    output.extend_from_slice(&members);
    output.push(b'}');
    Ok(())
}

fn write_operation(reader: &mut Reader<'_>, output: &mut Vec<u8>) -> Result<(), Malformed> {
    let operation_type = OPERATION_TYPES
        .iter()
        .find(|candidate| reader.has_next(candidate.tag));
    let operation_type = operation_type.ok_or(Malformed)?;
    reader.read_flag(operation_type.tag)?;
    output.extend_from_slice(br#"{"type":"#);
    write_json(output, operation_type.name)?;
    write_fields(reader, operation_type.fields, b',', output)
}

/// Writes the members and the closing brace of an object, with `separator` before the first one.
fn write_fields(
    reader: &mut Reader<'_>,
    fields: &[Field],
    separator: u8,
    output: &mut Vec<u8>,
) -> Result<(), Malformed> {
    write_members(reader, fields, separator, output)?;
    output.push(b'}');
    Ok(())
}

fn write_members(
    reader: &mut Reader<'_>,
    fields: &[Field],
    mut separator: u8,
    output: &mut Vec<u8>,
) -> Result<(), Malformed> {
    for field in fields {
        if let Kind::Observations = field.kind {
            if Observed::is_next(reader.input) {
                write_members(reader, &FACT_FIELDS, separator, output)?;
                write_members(reader, &OBSERVED_HANDOFF_FIELDS, separator, output)?;
            }
            continue;
        }
        let is_present = reader.has_next(field.tag);
        if !is_present && field.presence != Presence::Recorded {
            continue;
        }
        output.extend_from_slice(&[std::mem::replace(&mut separator, b','), b'"']);
        output.extend_from_slice(field.name.as_bytes());
        output.extend_from_slice(b"\":");
        match is_present {
            true => write_field(reader, field, output)?,
            false => output.extend_from_slice(b"null"),
        }
    }
    Ok(())
}

fn write_field(
    reader: &mut Reader<'_>,
    field: &Field,
    output: &mut Vec<u8>,
) -> Result<(), Malformed> {
    match field.kind {
        Kind::Name { .. } | Kind::Text => {
            let text = str::from_utf8(reader.read_string(field.tag)?);
            write_json(output, text.map_err(|_| Malformed)?)
        }
        Kind::Amount { .. } => write_json(output, reader.read_integer(field.tag, 0, u64::MAX)?),
        Kind::Delta { .. } => write_json(output, reader.read_delta()?),
        Kind::Value => {
            let value = reader.read_string(field.tag)?;
            output.extend_from_slice(value);
            is_embeddable(value).then_some(()).ok_or(Malformed)
        }
        Kind::Observations => Err(Malformed),
        Kind::Flag => write_json(output, reader.read_flag(field.tag)?),
        Kind::Hex => write_json(output, hex::encode(reader.read_string(field.tag)?)),
        Kind::EntryId => write_json(output, reader.read_entry_id()?.to_string()),
        Kind::Objects(_) | Kind::Operations => {
            output.push(b'[');
            for index in 0..reader.read_integer(field.tag, 0, u64::MAX)? {
                if index > 0 {
                    output.push(b',');
                }
                match field.kind {
                    Kind::Objects(fields) => write_fields(reader, fields, b'{', output)?,
                    _ => write_operation(reader, output)?,
                }
            }
            output.push(b']');
            Ok(())
        }
    }
}

fn write_json(output: &mut Vec<u8>, value: impl Serialize) -> Result<(), Malformed> {
    serde_json::to_writer(output, &value).map_err(|_| Malformed)
}
