//! JSON to operation bytes.

use std::borrow::Cow;
use std::fmt;

use jiff::Timestamp;
use kumo_log::codec::encode_zigzag;
use kumo_log::field::{write_bytes, write_integer};
use serde::de::{MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;
use smallvec::SmallVec;

use crate::limits::{
    MAX_LIST_LENGTH, MAX_NAME_BYTES, MAX_OPERATION_BYTES, MAX_TEXT_BYTES, MAX_TIME, MAX_VALUE_BYTES,
};
use crate::normalize_name;
use crate::schema::{
    BATCH_TYPE, Field, Kind, MAX_INTEGER, PERIOD_MEMBER, Presence, SECONDS_PER_DAY, Schema,
};
use crate::value::{compact_value, parse_integer, parse_string};

/// No object of a schema has more members, so more than these need not be kept.
const MAX_MEMBER_COUNT: usize = 64;
/// No list of fields in a schema is longer.
const MAX_FIELD_COUNT: usize = 20;
/// A batch contains a decision, and that the operations of its target.
const MAX_NESTING_DEPTH: usize = 2;
const TIME_DESCRIPTION: &str = "an RFC 3339 time from 1970 on, such as \"2027-01-09T14:30:00Z\"";
const DATE_DESCRIPTION: &str = "a date from \"1970-01-01\" to \"9999-12-30\"";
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
    /// Returns an error for the whole operation.
    #[cold]
    pub fn new(problem: impl Into<String>) -> Self {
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
    pub fn add_parent(mut self, parent: &str) -> Self {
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

impl Schema {
    /// Validates an operation and appends its bytes to `output`, which an error leaves unchanged. With `is_recorded`,
    /// `json` is as history returns it, and keeps the fields that its writer's node recorded.
    pub fn parse_json(
        &self,
        json: &[u8],
        output: &mut Vec<u8>,
        is_recorded: bool,
    ) -> Result<(), ParseError> {
        let json = str::from_utf8(json)
            .map_err(|error| ParseError::new(format!("is not valid UTF-8: {error}")))?;
        let start = output.len();
        let mut result = Encoder {
            schema: self,
            output,
            is_recorded,
            depth: 0,
        }
        .encode_operation(json);
        let byte_count = output.len() - start;
        if result.is_ok() && !is_recorded && byte_count > MAX_OPERATION_BYTES {
            result = Err(ParseError::from_size(byte_count, MAX_OPERATION_BYTES));
        }
        result.inspect_err(|_| output.truncate(start))
    }
}

struct Encoder<'a> {
    schema: &'a Schema,
    output: &'a mut Vec<u8>,
    is_recorded: bool,
    /// The number of operations around the current one.
    depth: usize,
}

impl Encoder<'_> {
    fn encode_operation(&mut self, json: &str) -> Result<(), ParseError> {
        let is_nested = self.depth > 0;
        let mut members = Members::parse(json)?;
        let operation_type = (members.take("type"))
            .ok_or_else(|| ParseError::new("is missing"))
            .and_then(|json| {
                let name = parse_string(json).unwrap_or_default();
                match self
                    .schema
                    .types
                    .iter()
                    .find(|candidate| candidate.name == name)
                {
                    None => Err(ParseError::from_mismatch("an operation type", json)),
                    Some(found) if is_nested && found.name == BATCH_TYPE => {
                        Err(ParseError::new("must not be \"batch\" inside a batch"))
                    }
                    Some(found) => Ok(found),
                }
            })
            .map_err(|error| error.add_parent("type"))?;
        if let Some(check_members) = operation_type.check_members {
            check_members(&mut members, self.is_recorded)?;
        }
        let prefix = self.encode_observations(&mut members, self.schema.prefix)?;
        let suffix = self.encode_observations(&mut members, self.schema.suffix)?;
        let type_value = match members.take(PERIOD_MEMBER).filter(|_| self.is_recorded) {
            Some(json) => {
                1 + parse_amount(json, 0).map_err(|error| error.add_parent(PERIOD_MEMBER))? as u64
            }
            None => 0,
        };
        self.output.extend(prefix.iter().filter(|_| !is_nested));
        crate::write_type(self.output, operation_type.tag, type_value);
        self.encode_fields(members, operation_type.fields)?;
        self.output.extend(suffix.iter().filter(|_| !is_nested));
        Ok(())
    }

    /// Removes the members of the recorded `fields`, and returns their bytes unless the JSON is a client's.
    fn encode_observations(
        &self,
        members: &mut Members<'_>,
        fields: &[Field],
    ) -> Result<Vec<u8>, ParseError> {
        let mut bytes = Vec::new();
        if (members.0.iter()).any(|(name, _)| name.starts_with("observed_")) {
            let mut encoder = Encoder {
                output: &mut bytes,
                ..*self
            };
            for field in fields {
                if let Some(json) = members
                    .take(field.name)
                    .filter(|json| self.is_recorded && *json != "null")
                {
                    (encoder.encode_field(field.tag, field.kind, json))
                        .map_err(|error| error.add_parent(field.name))?;
                }
            }
        }
        Ok(bytes)
    }

    fn encode_fields(
        &mut self,
        mut members: Members<'_>,
        fields: &[Field],
    ) -> Result<(), ParseError> {
        let mut values = [None; MAX_FIELD_COUNT];
        let mut observations = SmallVec::<[Vec<u8>; 4]>::new();
        for (field, value) in fields.iter().zip(&mut values) {
            *value = match (field.kind, field.presence) {
                (Kind::Observations(fields), _) => {
                    observations.push(self.encode_observations(&mut members, fields)?);
                    None
                }
                (_, Presence::Recorded) if !self.is_recorded => None,
                (_, Presence::Recorded) => members.take(field.name).filter(|json| *json != "null"),
                _ => members.take(field.name),
            };
        }
        let mut observations = observations.iter();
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
            if let Kind::Observations(_) = field.kind
                && let Some(bytes) = observations.next()
            {
                self.output.extend_from_slice(bytes);
            }
            let result = match value {
                Some(json) => self.encode_field(field.tag, field.kind, json),
                None if field.presence == Presence::Required => Err(ParseError::new("is missing")),
                None => continue,
            };
            result.map_err(|error| error.add_parent(field.name))?;
        }
        Ok(())
    }

    fn encode_field(&mut self, tag: u8, kind: Kind, json: &str) -> Result<(), ParseError> {
        let read_string = || {
            parse_string(json).ok_or_else(|| ParseError::from_mismatch("a Unicode string", json))
        };
        let read_integer = |min| parse_amount(json, min);
        match kind {
            Kind::Name { min_bytes } => {
                self.write_text(
                    tag,
                    &normalize_name(&read_string()?),
                    min_bytes,
                    MAX_NAME_BYTES,
                )?;
            }
            Kind::Text => self.write_text(tag, &read_string()?, 0, MAX_TEXT_BYTES)?,
            Kind::Amount { min } => write_integer(self.output, tag, read_integer(min)? as u64),
            Kind::Delta { is_zero_valid } => match read_integer(-MAX_INTEGER)? {
                0 if !is_zero_valid && !self.is_recorded => {
                    return Err(ParseError::new("must not be 0"));
                }
                delta => write_integer(self.output, tag, encode_zigzag(delta)),
            },
            Kind::Value => {
                match compact_value(json).map_err(|error| ParseError::new(error.to_string()))? {
                    value if value.len() > MAX_VALUE_BYTES => {
                        return Err(ParseError::from_size(value.len(), MAX_VALUE_BYTES));
                    }
                    value => write_bytes(self.output, tag, value.as_bytes()),
                }
            }
            Kind::Observations(_) | Kind::Ordinal => {}
            Kind::Boolean => match json.parse::<bool>() {
                Ok(value) => write_integer(self.output, tag, value.into()),
                Err(_) => return Err(ParseError::from_mismatch("true or false", json)),
            },
            Kind::Time => match parse_time(&read_string()?) {
                Some(seconds) => write_integer(self.output, tag, seconds),
                None => return Err(ParseError::from_mismatch(TIME_DESCRIPTION, json)),
            },
            Kind::Date => match parse_time(&format!("{}T00:00:00Z", read_string()?)) {
                Some(seconds) => write_integer(self.output, tag, seconds / SECONDS_PER_DAY as u64),
                None => return Err(ParseError::from_mismatch(DATE_DESCRIPTION, json)),
            },
            Kind::Flag if json == "true" => write_integer(self.output, tag, 0),
            Kind::Flag => return Err(ParseError::from_mismatch("true", json)),
            Kind::EntryId { index_tag } => match read_string()?.parse::<kumo_log::EntryId>() {
                Ok(id) => {
                    write_bytes(self.output, tag, &id.log.0);
                    write_integer(self.output, index_tag, id.index);
                }
                Err(_) => return Err(ParseError::from_mismatch("an entry id (LOG:INDEX)", json)),
            },
            Kind::Hex => match hex::decode(&*read_string()?) {
                Ok(bytes) => write_bytes(self.output, tag, &bytes),
                Err(_) => return Err(ParseError::from_mismatch("hexadecimal digits", json)),
            },
            _ => self.encode_array(tag, kind, json)?,
        }
        Ok(())
    }

    fn write_text(
        &mut self,
        tag: u8,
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
        write_bytes(self.output, tag, text.as_bytes());
        Ok(())
    }

    fn encode_array(&mut self, tag: u8, kind: Kind, json: &str) -> Result<(), ParseError> {
        let min_length = match kind {
            Kind::Objects { min_length, .. } => min_length,
            Kind::Operations if self.depth == MAX_NESTING_DEPTH => {
                return Err(ParseError::new("is nested too deeply"));
            }
            Kind::Operations => 1,
            _ => 0,
        };
        let (elements, length) = serde_json::Deserializer::from_str(json)
            .deserialize_seq(ElementVisitor)
            .map_err(|_| ParseError::from_mismatch("an array", json))?;
        if !(min_length..=MAX_LIST_LENGTH).contains(&length) {
            let problem =
                format!("must have {min_length} to {MAX_LIST_LENGTH} elements, not {length}");
            return Err(ParseError::new(problem));
        }
        if !matches!(kind, Kind::Repeated(_)) {
            write_integer(self.output, tag, length as u64);
        }
        for (index, element) in elements.iter().enumerate() {
            let json = element.get();
            let result = match kind {
                Kind::List(field) => self.encode_field(field.tag, field.kind, json),
                Kind::Repeated(&kind) => self.encode_field(tag, kind, json),
                Kind::Objects { fields, .. } => {
                    Members::parse(json).and_then(|members| self.encode_fields(members, fields))
                }
                _ => Encoder {
                    output: self.output,
                    depth: self.depth + 1,
                    ..*self
                }
                .encode_operation(json),
            };
            result.map_err(|error| error.add_parent(&format!("[{index}]")))?;
        }
        Ok(())
    }
}

fn parse_amount(json: &str, min: i64) -> Result<i64, ParseError> {
    let integer =
        parse_integer(json.as_bytes()).filter(|integer| (min..=MAX_INTEGER).contains(integer));
    integer.ok_or_else(|| {
        ParseError::from_mismatch(format!("an integer from {min} to {MAX_INTEGER}"), json)
    })
}

/// Returns the Unix seconds of an RFC 3339 time.
fn parse_time(text: &str) -> Option<u64> {
    let seconds = u64::try_from(text.parse::<Timestamp>().ok()?.as_second()).ok();
    seconds.filter(|&seconds| seconds <= MAX_TIME)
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

/// The names and unparsed values of an object's members.
pub struct Members<'a>(SmallVec<[(Cow<'a, str>, &'a str); 12]>);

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

    /// Whether there is a member called `name`.
    pub fn contains(&self, name: &str) -> bool {
        self.0.iter().any(|member| member.0 == name)
    }

    /// Adds a member.
    pub fn push(&mut self, name: &'a str, json: &'a str) {
        self.0.push((name.into(), json));
    }

    /// Removes the first member called `name`, and returns its value.
    #[inline]
    pub fn take(&mut self, name: &str) -> Option<&'a str> {
        let index = self.0.iter().position(|member| member.0 == name)?;
        Some(self.0.swap_remove(index).1)
    }
}

/// Returns the first [`MAX_LIST_LENGTH`] elements of an array, and its length.
struct ElementVisitor;

impl<'de> Visitor<'de> for ElementVisitor {
    type Value = (Vec<&'de RawValue>, usize);

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an array")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut array: A) -> Result<Self::Value, A::Error> {
        let (mut elements, mut length) = (Vec::new(), 0);
        while let Some(element) = array.next_element()? {
            length += 1;
            if length <= MAX_LIST_LENGTH {
                elements.push(element);
            }
        }
        Ok((elements, length))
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
