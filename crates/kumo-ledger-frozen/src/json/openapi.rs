//! A JSON Schema of the operations, for the API's description.

use serde_json::{Value, json};

use super::schema::{Field, Kind, MAX_INTEGER, OPERATION_TYPES, OperationType, Presence};
use crate::{MAX_LIST_LENGTH, MAX_NAME_BYTES, MAX_TEXT_BYTES, tag};

/// Returns the JSON Schema of a client's operation. JSON Schema counts characters, so its string
/// lengths are upper bounds of the limits in bytes.
pub fn build_operation_schema() -> Value {
    describe_types(OPERATION_TYPES.iter())
}

fn describe_types<'a>(types: impl Iterator<Item = &'a OperationType>) -> Value {
    let schemas = types.map(|operation_type| {
        let mut schema = describe_object(operation_type.fields, &["type"]);
        schema["title"] = operation_type.name.into();
        schema["properties"]["type"] = json!({"type": "string", "enum": [operation_type.name]});
        schema
    });
    json!({"oneOf": schemas.collect::<Value>()})
}

fn describe_object(fields: &[Field], other_required: &[&str]) -> Value {
    let list_names = |presence| {
        let fields = fields
            .iter()
            .filter(move |field| field.presence == presence);
        fields.map(|field| field.name)
    };
    let properties = (fields.iter())
        .filter(|field| field.presence != Presence::Recorded)
        .map(|field| (field.name, describe_kind(field.kind)));
    let mut required: Vec<&str> = list_names(Presence::Required).collect();
    required.extend(other_required);
    let mut schema = json!({
        "type": "object",
        "properties": properties.collect::<Value>(),
        "required": required,
        "additionalProperties": false,
    });
    let alternatives: Vec<_> = list_names(Presence::Alternative).collect();
    if !alternatives.is_empty() {
        schema["description"] = format!("Has exactly one of: {}.", alternatives.join(", ")).into();
    }
    schema
}

fn describe_kind(kind: Kind) -> Value {
    let describe_array = |items: Value, min_length: usize| json!({"type": "array", "items": items, "minItems": min_length, "maxItems": MAX_LIST_LENGTH});
    match kind {
        Kind::Name { min_bytes } => {
            json!({"type": "string", "minLength": min_bytes, "maxLength": MAX_NAME_BYTES})
        }
        Kind::Text => json!({"type": "string", "maxLength": MAX_TEXT_BYTES}),
        Kind::Amount { min } => json!({"type": "integer", "minimum": min, "maximum": MAX_INTEGER}),
        Kind::Delta { .. } => describe_kind(Kind::Amount { min: -MAX_INTEGER }),
        Kind::Value => json!({"type": ["object", "array", "string", "number", "boolean", "null"]}),
        Kind::Observations | Kind::Hex => false.into(),
        Kind::Flag => json!({"type": "boolean", "enum": [true]}),
        Kind::EntryId => json!({"type": "string", "pattern": "^[0-9a-f]{32}:[0-9]+$"}),
        Kind::Objects(fields) => describe_array(describe_object(fields, &[]), 0),
        Kind::Operations => {
            let types = OPERATION_TYPES
                .iter()
                .filter(|candidate| candidate.tag != tag::BATCH);
            describe_array(describe_types(types), 1)
        }
    }
}
