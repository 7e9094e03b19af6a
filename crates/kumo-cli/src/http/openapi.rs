//! Adds to the generated OpenAPI document what all routes share.

use serde_json::{Value, json};
use utoipa::OpenApi;

use super::error::ErrorBody;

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
    document["components"]["schemas"]["Operation"] = kumo_ledger::build_operation_schema();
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
    document
}
