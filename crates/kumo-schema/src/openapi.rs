//! A JSON Schema of the operations, for the API's description.

use serde_json::{Value, json};

use crate::limits::{MAX_LIST_LENGTH, MAX_NAME_BYTES, MAX_TEXT_BYTES};
use crate::schema::{BATCH_TYPE, Field, Kind, MAX_INTEGER, OperationType, Presence, Schema};

impl Schema {
    /// Returns the JSON Schema of a client's operation. JSON Schema counts characters, so its string
    /// lengths are upper bounds of the limits in bytes.
    pub fn build_json_schema(&self) -> Value {
        self.describe_types(self.types.iter())
    }

    fn describe_types<'a>(&self, types: impl Iterator<Item = &'a OperationType>) -> Value {
        let schemas = types.map(|operation_type| {
            let mut schema = self.describe_object(operation_type.fields, &["type"]);
            schema["title"] = operation_type.name.into();
            schema["properties"]["type"] = json!({"type": "string", "enum": [operation_type.name]});
            schema
        });
        json!({"oneOf": schemas.collect::<Value>()})
    }

    fn describe_object(&self, fields: &[Field], other_required: &[&str]) -> Value {
        let list_names = |presence| {
            let fields = fields
                .iter()
                .filter(move |field| field.presence == presence);
            fields.map(|field| field.name)
        };
        let properties = (fields.iter())
            .filter(|field| field.presence != Presence::Recorded)
            .map(|field| (field.name, self.describe_kind(field.kind)));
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
            schema["description"] =
                format!("Has exactly one of: {}.", alternatives.join(", ")).into();
        }
        schema
    }

    fn describe_kind(&self, kind: Kind) -> Value {
        let describe_array = |items: Value, min_length: usize| json!({"type": "array", "items": items, "minItems": min_length, "maxItems": MAX_LIST_LENGTH});
        match kind {
            Kind::Name { min_bytes } => {
                json!({"type": "string", "minLength": min_bytes, "maxLength": MAX_NAME_BYTES})
            }
            Kind::Text => json!({"type": "string", "maxLength": MAX_TEXT_BYTES}),
            Kind::Amount { min } => {
                json!({"type": "integer", "minimum": min, "maximum": MAX_INTEGER})
            }
            Kind::Delta { .. } => self.describe_kind(Kind::Amount { min: -MAX_INTEGER }),
            Kind::Value => {
                json!({"type": ["object", "array", "string", "number", "boolean", "null"]})
            }
            Kind::Observations(_) | Kind::Hex | Kind::Ordinal => false.into(),
            Kind::Boolean => json!({"type": "boolean"}),
            Kind::Time => json!({"type": "string", "format": "date-time"}),
            Kind::Date => json!({"type": "string", "format": "date"}),
            Kind::List(element) => describe_array(self.describe_kind(element.kind), 0),
            Kind::Repeated(&kind) => describe_array(self.describe_kind(kind), 0),
            Kind::Flag => json!({"type": "boolean", "enum": [true]}),
            Kind::EntryId { .. } => json!({"type": "string", "pattern": "^[0-9a-f]{32}:[0-9]+$"}),
            Kind::Objects { fields, min_length } => {
                describe_array(self.describe_object(fields, &[]), min_length)
            }
            Kind::Operations => {
                let types = self
                    .types
                    .iter()
                    .filter(|candidate| candidate.name != BATCH_TYPE);
                describe_array(self.describe_types(types), 1)
            }
        }
    }
}
