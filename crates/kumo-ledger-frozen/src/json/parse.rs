//! JSON to operation bytes.

use std::borrow::Cow;
use std::fmt;

use kumo_log::codec::encode_zigzag;
use kumo_log::field::{write_bytes, write_integer};
use serde::de::{MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;
use smallvec::SmallVec;

use super::normalize_name;
use super::schema::{
    FACT_FIELDS, Field, Kind, MAX_INTEGER, OBSERVED_HANDOFF_FIELDS, OPERATION_TYPES, PREFIX_FIELDS,
    Presence,
};
use super::value::{compact_value, parse_integer, parse_string};
use crate::operation::write_entry_id;
use crate::{
    MAX_LIST_LENGTH, MAX_NAME_BYTES, MAX_OPERATION_BYTES, MAX_TEXT_BYTES, MAX_VALUE_BYTES, tag,
};

/// No object of the schema has more members, so more than these need not be kept.
const MAX_MEMBER_COUNT: usize =
    MAX_FIELD_COUNT + FACT_FIELDS.len() + OBSERVED_HANDOFF_FIELDS.len() + PREFIX_FIELDS.len();
/// No list of fields in the schema is longer.
const MAX_FIELD_COUNT: usize = 12;
/// Error messages quote at most this many characters of the input.
const MAX_QUOTED_CHARACTERS: usize = 48;

/// JSON is not a valid operation.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{} {problem}", if field.is_empty() { "the operation".into() } else { format!("field `{field}`") })]
pub struct ParseError {
    /// The path of the offending field, such as `operations[2].quantity`; empty for the whole text.
    pub field: String,
    /// What is wrong with it.
    pub problem: String,
    /// Whether a value or the whole operation exceeds its size limit.
    pub is_too_large: bool,
}

impl ParseError {
    #[cold]
    fn new(problem: impl Into<String>) -> Self {
        Self {
            field: String::new(),
            problem: problem.into(),
            is_too_large: false,
        }
    }

    #[cold]
    fn from_mismatch(expected: impl fmt::Display, json: &str) -> Self {
        Self::new(format!("must be {expected}, not {}", shorten_text(json)))
    }

    #[cold]
    fn from_size(byte_count: usize, limit: usize) -> Self {
        Self {
            is_too_large: true,
            ..Self::new(format!(
                "has {byte_count} bytes, above the limit of {limit}"
            ))
        }
    }

    /// Prepends a field name or an `[index]` to the path.
    #[cold]
    fn add_parent(mut self, parent: &str) -> Self {
        let needs_dot = !self.field.is_empty() && !self.field.starts_with('[');
        let separator = if needs_dot { "." } else { "" };
        self.field = format!("{}{separator}{}", shorten_text(parent), self.field);
        self
    }
}

fn shorten_text(text: &str) -> String {
    match text.char_indices().nth(MAX_QUOTED_CHARACTERS) {
        Some((length, _)) => format!("{}...", &text[..length]),
        None => text.to_owned(),
    }
}

/// Validates a client's operation and returns its bytes.
pub fn parse_operation(json: &[u8]) -> Result<Vec<u8>, ParseError> {
    let mut output = Vec::with_capacity(json.len().min(MAX_OPERATION_BYTES));
    parse_operation_into(json, &mut output).map(|()| output)
}

/// Like [`parse_operation`], but appends to `output`, which an error leaves unchanged.
pub fn parse_operation_into(json: &[u8], output: &mut Vec<u8>) -> Result<(), ParseError> {
    Encoder::encode_document(json, output, false)
}

/// Parses an operation as history returns it, with the fields that its writer's node recorded.
pub fn parse_recorded_operation(json: &[u8]) -> Result<Vec<u8>, ParseError> {
    let mut output = Vec::new();
    Encoder::encode_document(json, &mut output, true).map(|()| output)
}

struct Encoder<'a> {
    output: &'a mut Vec<u8>,
    is_recorded: bool,
}

impl Encoder<'_> {
    fn encode_document(
        json: &[u8],
        output: &mut Vec<u8>,
        is_recorded: bool,
    ) -> Result<(), ParseError> {
        let json = str::from_utf8(json)
            .map_err(|error| ParseError::new(format!("is not valid UTF-8: {error}")))?;
        let start = output.len();
        let mut result = Encoder {
            output,
            is_recorded,
        }
        .encode_operation(json, false);
        let byte_count = output.len() - start;
        if result.is_ok() && !is_recorded && byte_count > MAX_OPERATION_BYTES {
            result = Err(ParseError::from_size(byte_count, MAX_OPERATION_BYTES));
        }
        result.inspect_err(|_| output.truncate(start))
    }

    fn encode_operation(&mut self, json: &str, is_nested: bool) -> Result<(), ParseError> {
        let mut members = Members::parse(json)?;
        let operation_type = (members.take("type"))
            .ok_or_else(|| ParseError::new("is missing"))
            .and_then(|json| {
                let name = parse_string(json).unwrap_or_default();
                match OPERATION_TYPES
                    .iter()
                    .find(|candidate| candidate.name == name)
                {
                    None => Err(ParseError::from_mismatch("an operation type", json)),
                    Some(found) if is_nested && found.tag == tag::BATCH => {
                        Err(ParseError::new("must not be \"batch\" inside a batch"))
                    }
                    Some(found) => Ok(found),
                }
            })
            .map_err(|error| error.add_parent("type"))?;
        for field in &PREFIX_FIELDS {
            if let Some(json) = members
                .take(field.name)
                .filter(|_| self.is_recorded && !is_nested)
            {
                self.encode_field(field, json)
                    .map_err(|error| error.add_parent(field.name))?;
            }
        }
        write_integer(self.output, operation_type.tag, 0);
        if operation_type.tag == tag::HANDOFF_ACCEPT {
            check_waybill_content(&members)?;
        }
        if operation_type.tag == tag::STOCK_COUNT && !self.is_recorded {
            reset_resent_count(&mut members);
        }
        let observations = self.encode_observations(&mut members, operation_type.tag)?;
        self.encode_fields(members, operation_type.fields, &observations)
    }

    /// Removes the members that a node records, and returns their bytes. A client may send back an operation
    /// from history or a conflict; its node then records them again.
    fn encode_observations(
        &self,
        members: &mut Members<'_>,
        type_tag: u8,
    ) -> Result<Vec<u8>, ParseError> {
        let mut bytes = Vec::new();
        if !members
            .0
            .iter()
            .any(|(name, _)| name.starts_with("observed_"))
        {
            return Ok(bytes);
        }
        let handoff_fields = match type_tag {
            tag::HANDOFF_ACCEPT | tag::HANDOFF_CANCEL => &OBSERVED_HANDOFF_FIELDS[..],
            _ => &[],
        };
        let mut encoder = Encoder {
            output: &mut bytes,
            is_recorded: true,
        };
        for field in FACT_FIELDS.iter().chain(handoff_fields) {
            if let Some(json) = members.take(field.name).filter(|_| self.is_recorded) {
                (encoder.encode_field(field, json))
                    .map_err(|error| error.add_parent(field.name))?;
            }
        }
        Ok(bytes)
    }

    fn encode_fields(
        &mut self,
        mut members: Members<'_>,
        fields: &[Field],
        observations: &[u8],
    ) -> Result<(), ParseError> {
        let mut values = [None; MAX_FIELD_COUNT];
        for (field, value) in fields.iter().zip(&mut values) {
            *value = match field.presence {
                Presence::Recorded
                    if !self.is_recorded || matches!(field.kind, Kind::Observations) =>
                {
                    None
                }
                Presence::Recorded => members.take(field.name).filter(|json| *json != "null"),
                _ => members.take(field.name),
            };
        }
        // A misspelt field is reported as unknown, not as the missing one.
        if let Some((name, _)) = members.0.first() {
            return Err(report_extra_member(name, fields).add_parent(name));
        }
        let alternatives = fields
            .iter()
            .zip(values)
            .filter(|(field, _)| field.presence == Presence::Alternative);
        if alternatives.clone().next().is_some()
            && alternatives
                .clone()
                .filter(|(_, value)| value.is_some())
                .count()
                != 1
        {
            let names: Vec<_> = alternatives.map(|(field, _)| field.name).collect();
            return Err(ParseError::new(format!(
                "must have exactly one of `{}`",
                names.join("`, `")
            )));
        }
        for (field, value) in fields.iter().zip(values) {
            if let Kind::Observations = field.kind {
                self.output.extend_from_slice(observations);
            }
            let result = match value {
                Some(json) => self.encode_field(field, json),
                None if field.presence == Presence::Required => Err(ParseError::new("is missing")),
                None => continue,
            };
            result.map_err(|error| error.add_parent(field.name))?;
        }
        Ok(())
    }

    fn encode_field(&mut self, field: &Field, json: &str) -> Result<(), ParseError> {
        let read_string = || {
            parse_string(json).ok_or_else(|| ParseError::from_mismatch("a Unicode string", json))
        };
        let read_integer = |min| {
            let integer = parse_integer(json.as_bytes())
                .filter(|integer| (min..=MAX_INTEGER).contains(integer));
            integer.ok_or_else(|| {
                ParseError::from_mismatch(format!("an integer from {min} to {MAX_INTEGER}"), json)
            })
        };
        match field.kind {
            Kind::Name { min_bytes } => {
                self.write_text(
                    field,
                    &normalize_name(&read_string()?),
                    min_bytes,
                    MAX_NAME_BYTES,
                )?;
            }
            Kind::Text => self.write_text(field, &read_string()?, 0, MAX_TEXT_BYTES)?,
            Kind::Amount { min } => {
                write_integer(self.output, field.tag, read_integer(min)? as u64)
            }
            Kind::Delta { is_zero_valid } => match read_integer(-MAX_INTEGER)? {
                0 if !is_zero_valid => return Err(ParseError::new("must not be 0")),
                delta => write_integer(self.output, field.tag, encode_zigzag(delta)),
            },
            Kind::Value => {
                match compact_value(json).map_err(|error| ParseError::new(error.to_string()))? {
                    value if value.len() > MAX_VALUE_BYTES => {
                        return Err(ParseError::from_size(value.len(), MAX_VALUE_BYTES));
                    }
                    value => write_bytes(self.output, field.tag, value.as_bytes()),
                }
            }
            Kind::Observations => {}
            Kind::Flag if json == "true" => write_integer(self.output, field.tag, 0),
            Kind::Flag => return Err(ParseError::from_mismatch("true", json)),
            Kind::EntryId => match read_string()?.parse() {
                Ok(id) => write_entry_id(self.output, id),
                Err(_) => return Err(ParseError::from_mismatch("an entry id (LOG:INDEX)", json)),
            },
            Kind::Hex => match hex::decode(&*read_string()?) {
                Ok(bytes) => write_bytes(self.output, field.tag, &bytes),
                Err(_) => return Err(ParseError::from_mismatch("hexadecimal digits", json)),
            },
            Kind::Objects(fields) => self.encode_list(json, 0, |encoder, json| {
                encoder.encode_fields(Members::parse(json)?, fields, &[])
            })?,
            Kind::Operations => self.encode_list(json, 1, |encoder, json| {
                encoder.encode_operation(json, true)
            })?,
        }
        Ok(())
    }

    fn write_text(
        &mut self,
        field: &Field,
        text: &str,
        min_bytes: usize,
        max_bytes: usize,
    ) -> Result<(), ParseError> {
        if !(min_bytes..=max_bytes).contains(&text.len()) {
            let problem = format!(
                "must have {min_bytes} to {max_bytes} bytes, not {}",
                text.len()
            );
            return Err(ParseError::new(problem));
        }
        write_bytes(self.output, field.tag, text.as_bytes());
        Ok(())
    }

    fn encode_list(
        &mut self,
        json: &str,
        min_length: usize,
        encode_element: impl Fn(&mut Self, &str) -> Result<(), ParseError>,
    ) -> Result<(), ParseError> {
        let elements: Vec<&RawValue> =
            serde_json::from_str(json).map_err(|_| ParseError::from_mismatch("an array", json))?;
        let length = elements.len();
        if !(min_length..=MAX_LIST_LENGTH).contains(&length) {
            let problem =
                format!("must have {min_length} to {MAX_LIST_LENGTH} elements, not {length}");
            return Err(ParseError::new(problem));
        }
        write_integer(self.output, tag::LIST_LENGTH, length as u64);
        for (index, element) in elements.iter().enumerate() {
            encode_element(self, element.get())
                .map_err(|error| error.add_parent(&format!("[{index}]")))?;
        }
        Ok(())
    }
}

/// An acceptance by content needs all of it.
fn check_waybill_content(members: &Members<'_>) -> Result<(), ParseError> {
    let has_member = |name: &&str| members.0.iter().any(|member| member.0 == *name);
    let given = ["from", "to", "item", "lot"].into_iter().find(has_member);
    let missing = ["from", "to", "item", "quantity"]
        .into_iter()
        .find(|name| !has_member(name));
    given.zip(missing).map_or(Ok(()), |(given, missing)| {
        Err(ParseError::new(format!("is missing, and required with `{given}`")).add_parent(missing))
    })
}

fn report_extra_member(name: &str, fields: &[Field]) -> ParseError {
    ParseError::new(match fields.iter().find(|field| field.name == name) {
        Some(field) if field.presence == Presence::Recorded => {
            "is recorded by the node, and cannot be set"
        }
        Some(_) => "is repeated",
        None if name == "type" => "is repeated or not allowed here",
        None => "is unknown",
    })
}

/// Only a count from history or a conflict has `observed_count_id`. Another count may have corrected the same error,
/// so its `observed_quantity` is discarded too. Stock may have moved since, so it gets an `instance` that matches no
/// row, which requests a recount.
fn reset_resent_count(members: &mut Members<'_>) {
    let has_quantity = members
        .0
        .iter()
        .any(|(name, _)| name == "observed_quantity");
    if has_quantity && members.take("observed_count_id").is_some() {
        members.take("observed_quantity");
        let instance = members.take("instance").unwrap_or("0");
        members.0.push(("instance".into(), instance));
    }
}

/// The names and unparsed values of an object's members.
struct Members<'a>(SmallVec<[(Cow<'a, str>, &'a str); MAX_FIELD_COUNT]>);

impl<'a> Members<'a> {
    fn parse(json: &'a str) -> Result<Self, ParseError> {
        let mut members = Self(SmallVec::new());
        let mut deserializer = serde_json::Deserializer::from_str(json);
        (deserializer.deserialize_map(&mut members))
            .and_then(|()| deserializer.end())
            .map_err(|error| match error.is_data() {
                true => ParseError::from_mismatch("a JSON object", json),
                false => ParseError::new(format!("is not valid JSON: {error}")),
            })?;
        Ok(members)
    }

    /// Removes the first member called `name`, and returns its value.
    #[inline]
    fn take(&mut self, name: &str) -> Option<&'a str> {
        let index = self.0.iter().position(|member| member.0 == name)?;
        Some(self.0.swap_remove(index).1)
    }
}

impl<'de> Visitor<'de> for &mut Members<'de> {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<(), A::Error> {
        #[derive(Deserialize)]
        #[serde(transparent)]
        struct Name<'a>(#[serde(borrow)] Cow<'a, str>);

        while let Some((name, value)) = map.next_entry::<Name<'de>, &RawValue>()? {
            if self.0.len() < MAX_MEMBER_COUNT
                || name.0 == "type" && self.0.len() == MAX_MEMBER_COUNT
            {
                self.0.push((name.0, value.get()));
            }
        }
        Ok(())
    }
}
