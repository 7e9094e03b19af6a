//! Adds to the generated OpenAPI document what all routes share.

use serde_json::{Value, json};
use utoipa::OpenApi;

use super::error::ErrorBody;

const JSON_TYPE_COUNT: usize = 6;

#[derive(OpenApi)]
#[openapi(
    info(title = "kumo", description = "The HTTP API of one kumo node."),
    components(schemas(ErrorBody))
)]
struct BaseDocument;

/// Returns the document for `routes`, with authentication, errors and the schema of operations.
pub fn complete_document(routes: utoipa::openapi::OpenApi) -> Value {
    let mut document = json!(BaseDocument::openapi().merge_from(routes));
    document["security"] = json!([{"token": []}]);
    document["components"]["securitySchemes"] =
        json!({"token": {"type": "http", "scheme": "bearer"}});
    let mut operation_schema = kumo_ledger::build_operation_schema();
    let components = &mut document["components"]["schemas"];
    extract_components(&mut operation_schema, "Operation", components);
    components["Operation"] = operation_schema;
    let paths = document["paths"]
        .as_object_mut()
        .into_iter()
        .flat_map(|paths| paths.values_mut());
    for operation in paths
        .filter_map(Value::as_object_mut)
        .flat_map(|methods| methods.values_mut())
    {
        operation["responses"]["default"] = json!({
            "description": "An error",
            "content": {"application/json": {"schema": {"$ref": "#/components/schemas/ErrorBody"}}},
        });
    }
    normalize_schemas(&mut document);
    document
}

/// Moves each object schema in `schema` to `components`, so that a generated client has one class for
/// an operation, alone or in a batch. A component is named by its title, or else by `default_name`.
fn extract_components(schema: &mut Value, default_name: &str, components: &mut Value) {
    let name = schema["title"].as_str().unwrap_or(default_name).to_owned();
    if let Some(Value::Array(variants)) = schema.get_mut("oneOf") {
        for variant in variants {
            extract_components(variant, &name, components);
        }
    }
    if let Some(Value::Object(properties)) = schema.get_mut("properties") {
        for (field, property) in properties {
            if let Some(items) = property.get_mut("items") {
                extract_components(items, &format!("{name}.{field}.item"), components);
            }
        }
        let reference = json!({"$ref": format!("#/components/schemas/{name}")});
        components[name] = std::mem::replace(schema, reference);
    }
}

/// Rewrites valid forms that client generators do not support into equivalent ones.
///
/// `allOf` is distributed over a leading `oneOf`, the union of all JSON types becomes the empty
/// schema, and a binary body gets an explicit schema.
fn normalize_schemas(value: &mut Value) {
    if let Some(Value::Array(variants)) = value.pointer("/allOf/0/oneOf") {
        let substitute_variant = |variant: &Value| {
            let mut intersection = value.clone();
            intersection["allOf"][0] = variant.clone();
            intersection
        };
        *value = json!({"oneOf": variants.iter().map(substitute_variant).collect::<Value>()});
    }
    match value {
        Value::Array(values) => values.iter_mut().for_each(normalize_schemas),
        Value::Object(object) => {
            let types = object.get("type").and_then(Value::as_array);
            if types.is_some_and(|types| types.len() == JSON_TYPE_COUNT) {
                object.remove("type");
            }
            if let Some(content) = object.get_mut("application/octet-stream") {
                content["schema"] = json!({"type": "string", "format": "binary"});
            }
            object.values_mut().for_each(normalize_schemas);
        }
        _ => {}
    }
}
