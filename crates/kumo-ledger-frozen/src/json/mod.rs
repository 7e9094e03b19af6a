//! Conversion between the JSON of the API and operation bytes.

pub mod schema;

pub use kumo_schema::ParseError;
pub(crate) use kumo_schema::{format_value, normalize_name, value};
use serde_json::value::RawValue;

use self::schema::SCHEMA;

/// Validates a client's operation and returns its bytes.
pub fn parse_operation(json: &[u8]) -> Result<Vec<u8>, ParseError> {
    let mut output = Vec::new();
    parse_operation_into(json, &mut output).map(|()| output)
}

/// Like [`parse_operation`], but appends to `output`, which an error leaves unchanged.
pub fn parse_operation_into(json: &[u8], output: &mut Vec<u8>) -> Result<(), ParseError> {
    SCHEMA.parse_json(json, output, false)
}

/// Parses an operation as history returns it, with the fields that its writer's node recorded.
pub fn parse_recorded_operation(json: &[u8]) -> Result<Vec<u8>, ParseError> {
    let mut output = Vec::new();
    SCHEMA.parse_json(json, &mut output, true).map(|()| output)
}

/// See [`Schema::write_json`](kumo_schema::Schema::write_json).
pub fn write_operation_json(operation: &[u8], output: &mut Vec<u8>) {
    SCHEMA.write_json(operation, output);
}

/// Returns what [`write_operation_json`] writes, as a value that serde embeds unchanged.
pub fn format_operation(operation: &[u8]) -> Box<RawValue> {
    SCHEMA.format_operation(operation)
}

/// Returns the JSON Schema of a client's operation.
pub fn build_operation_schema() -> serde_json::Value {
    SCHEMA.build_json_schema()
}

/// The JSON name of the `index`th field with `field_tag` in an operation of `type_tag`.
pub(crate) fn find_field_name(type_tag: u8, field_tag: u8, index: usize) -> Option<&'static str> {
    let mut types = schema::OPERATION_TYPES.iter();
    let fields = types.find(|candidate| candidate.tag == type_tag)?.fields;
    let mut fields = fields.iter().filter(|field| field.tag == field_tag);
    fields.nth(index).map(|field| field.name)
}
