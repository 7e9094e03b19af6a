//! Operation bytes to JSON.

use jiff::Timestamp;
use kumo_log::codec::decode_zigzag;
use kumo_log::field::{Value, read_field};
use kumo_log::{EntryId, LogId};
use serde::Serialize;
use serde_json::value::RawValue;

use crate::schema::{Field, Kind, PERIOD_MEMBER, Presence, SECONDS_PER_DAY, Schema};

impl Schema {
    /// Appends an operation as it was written, to `output`.
    ///
    /// Bytes that are not an operation become `{"type": "malformed", "bytes": HEX}`. So does an operation with a
    /// value that `serde_json` refuses, which no client of the API can write.
    pub fn write_json(&self, operation: &[u8], output: &mut Vec<u8>) {
        let start = output.len();
        let mut formatter = Formatter {
            schema: self,
            input: operation,
            output,
        };
        if !(self.is_well_formed)(operation) || formatter.write_entry().is_none() {
            output.truncate(start);
            output.extend_from_slice(format_malformed(operation).as_bytes());
        }
    }

    /// Returns what [`Self::write_json`] writes, as a value that serde embeds unchanged.
    pub fn format_operation(&self, operation: &[u8]) -> Box<RawValue> {
        let mut json = Vec::with_capacity(2 * operation.len() + 32);
        self.write_json(operation, &mut json);
        serde_json::from_slice(&json).expect("validated operations are written as valid JSON")
    }
}

/// Returns a stored value as JSON, in the form of a malformed operation if `serde_json` refuses it.
pub fn format_value(value: &[u8]) -> Box<RawValue> {
    serde_json::from_slice(value).unwrap_or_else(|_| {
        RawValue::from_string(format_malformed(value)).expect("hexadecimal digits need no escapes")
    })
}

/// Returns the value of a [`Kind::Date`] as `YYYY-MM-DD`, unless it is out of range.
pub fn format_date(day_count: u64) -> Option<String> {
    let time = convert_time(day_count.checked_mul(SECONDS_PER_DAY as u64)?)?;
    Some(time.strftime("%Y-%m-%d").to_string())
}

fn convert_time(seconds: u64) -> Option<Timestamp> {
    Timestamp::from_second(seconds.try_into().ok()?).ok()
}

fn format_malformed(bytes: &[u8]) -> String {
    format!(r#"{{"type":"malformed","bytes":"{}"}}"#, hex::encode(bytes))
}

/// Whether `serde_json` reads a valid value. It reserves the member name `$serde_json::private::RawValue`.
fn is_embeddable(value: &[u8]) -> bool {
    !value.contains(&b'$') || serde_json::from_slice::<&RawValue>(value).is_ok()
}

/// Each method returns `None` if `input` does not fit the schema.
struct Formatter<'a> {
    schema: &'a Schema,
    input: &'a [u8],
    output: &'a mut Vec<u8>,
}

impl<'a> Formatter<'a> {
    /// Writes the operation, with the fields of its prefix and suffix as its last members.
    fn write_entry(&mut self) -> Option<()> {
        let start = self.output.len();
        self.write_members(self.schema.prefix, b',')?;
        let prefix_members: Vec<u8> = self.output.drain(start..).collect();
        self.write_operation()?;
        self.output.pop();
        self.output.extend_from_slice(&prefix_members);
        self.write_members(self.schema.suffix, b',')?;
        self.output.push(b'}');
        Some(())
    }

    fn write_operation(&mut self) -> Option<()> {
        let mut type_tag = *self.input.first()?;
        let period = self.read_integer()?.checked_sub(1);
        if let (crate::EXTENDED_TYPE, [crate::TYPE, 1, number, rest @ ..]) = (type_tag, self.input)
        {
            (type_tag, self.input) = (*number, rest);
        }
        let operation_type =
            (self.schema.types.iter()).find(|candidate| candidate.tag == type_tag)?;
        self.write_name(b'{', "type");
        self.write_value(operation_type.name)?;
        self.write_members(operation_type.fields, b',')?;
        if let Some(period) = period {
            self.write_name(b',', PERIOD_MEMBER);
            self.write_value(period)?;
        }
        self.output.push(b'}');
        Some(())
    }

    /// Writes members of an object, with `separator` before the first one.
    fn write_members(&mut self, fields: &[Field], mut separator: u8) -> Option<()> {
        for field in fields {
            if let Kind::Observations(fields) = field.kind {
                if !self.input.is_empty() {
                    self.write_members(fields, separator)?;
                }
            } else if self.has_next(field.tag) {
                self.write_name(std::mem::replace(&mut separator, b','), field.name);
                self.write_field(field.tag, field.kind)?;
            } else if field.presence == Presence::Recorded {
                self.write_name(std::mem::replace(&mut separator, b','), field.name);
                self.output.extend_from_slice(b"null");
            }
        }
        Some(())
    }

    fn write_field(&mut self, tag: u8, kind: Kind) -> Option<()> {
        macro_rules! write_value {
            ($value:expr) => {{
                let value = $value;
                self.write_value(value)
            }};
        }
        match kind {
            Kind::Name { .. } | Kind::Text => {
                write_value!(str::from_utf8(self.read_bytes()?).ok()?)
            }
            Kind::Amount { .. } => write_value!(self.read_integer()?),
            Kind::Delta { .. } => write_value!(decode_zigzag(self.read_integer()?)),
            Kind::Value => {
                let value = self.read_bytes()?;
                self.output.extend_from_slice(value);
                is_embeddable(value).then_some(())
            }
            Kind::Observations(_) => None,
            Kind::Ordinal => {
                let input = self.input;
                let number = self.read_integer()?;
                self.input = input;
                write_value!((number != 0).then(|| number.to_string()))
            }
            Kind::Flag => write_value!(self.read_integer()? == 0),
            Kind::Boolean => write_value!(self.read_integer()? == 1),
            Kind::Time => write_value!(convert_time(self.read_integer()?)?.to_string()),
            Kind::Date => write_value!(format_date(self.read_integer()?)?),
            Kind::Hex => write_value!(hex::encode(self.read_bytes()?)),
            Kind::EntryId { .. } => {
                let log = LogId(self.read_bytes()?.try_into().ok()?);
                write_value!(
                    EntryId {
                        log,
                        index: self.read_integer()?
                    }
                    .to_string()
                )
            }
            Kind::List(element) => {
                self.write_list(|this| this.write_field(element.tag, element.kind))
            }
            Kind::Repeated(&kind) => {
                let mut separator = b'[';
                while self.has_next(tag) {
                    self.output.push(std::mem::replace(&mut separator, b','));
                    self.write_field(tag, kind)?;
                }
                self.output.push(b']');
                Some(())
            }
            Kind::Objects { fields, .. } => self.write_list(|this| {
                this.write_members(fields, b'{')?;
                this.output.push(b'}');
                Some(())
            }),
            Kind::Operations => self.write_list(Self::write_operation),
        }
    }

    fn write_list(&mut self, write_element: impl Fn(&mut Self) -> Option<()>) -> Option<()> {
        self.output.push(b'[');
        for index in 0..self.read_integer()? {
            self.output.extend((index > 0).then_some(b','));
            write_element(self)?;
        }
        self.output.push(b']');
        Some(())
    }

    fn write_name(&mut self, separator: u8, name: &str) {
        self.output.extend_from_slice(&[separator, b'"']);
        self.output.extend_from_slice(name.as_bytes());
        self.output.extend_from_slice(b"\":");
    }

    fn write_value(&mut self, value: impl Serialize) -> Option<()> {
        serde_json::to_writer(&mut *self.output, &value).ok()
    }

    fn has_next(&self, tag: u8) -> bool {
        self.input.first() == Some(&tag)
    }

    fn read_integer(&mut self) -> Option<u64> {
        match read_field(&mut self.input).ok()?.1 {
            Value::Integer(integer) => Some(integer),
            Value::Bytes(_) => None,
        }
    }

    fn read_bytes(&mut self) -> Option<&'a [u8]> {
        match read_field(&mut self.input).ok()?.1 {
            Value::Integer(_) => None,
            Value::Bytes(bytes) => Some(bytes),
        }
    }
}
