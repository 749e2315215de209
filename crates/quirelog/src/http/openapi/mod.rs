//! The OpenAPI document at `/openapi.json`. Schemas are derived from the types that handlers parse and serialize, and
//! each operation's scope comes from the access policy.

mod operations;

use http::{Method, Request};
use operations::{Body, Operation, list_operations};
use schemars::SchemaGenerator;
use schemars::generate::SchemaSettings;
use serde_json::{Value, json};

use super::response::Problem;
use crate::security::describe_requirement;

pub const OPENAPI_PATH: &str = "/openapi.json";

pub fn build_document() -> Value {
    let settings =
        SchemaSettings::draft2020_12().with(|settings| settings.definitions_path = "/components/schemas".into());
    let mut generator = settings.into_generator();
    let mut paths = json!({});
    for operation in list_operations() {
        let method = operation.method.as_str().to_lowercase();
        paths[&operation.path][method] = describe_operation(&operation, &mut generator);
    }
    json!({
        "openapi": "3.1.0",
        "info": {"title": "Quirelog", "version": env!("CARGO_PKG_VERSION")},
        "paths": paths,
        "components": {
            "schemas": generator.take_definitions(true),
            "securitySchemes": {"token": {"type": "http", "scheme": "bearer"}},
        },
    })
}

fn describe_operation(operation: &Operation, generator: &mut SchemaGenerator) -> Value {
    let requirement = find_requirement(&operation.method, &operation.path);
    let problem = json!({"application/problem+json": {"schema": generator.subschema_for::<Problem>()}});
    let mut description = json!({
        "operationId": operation.id,
        "summary": operation.summary,
        "security": if requirement.is_some() { json!([{"token": []}, {}]) } else { json!([]) },
        "description": requirement.unwrap_or_else(|| "Needs no token.".into()),
        "parameters": list_parameters(operation, generator),
        "responses": {
            "200": {"description": "Success", "content": describe_content(&operation.reply, generator)},
            "default": {"description": "An error", "content": problem},
        },
    });
    if let Some(body) = &operation.body {
        let is_required = !matches!(body, Body::OptionalJson(_));
        description["requestBody"] = json!({"required": is_required, "content": describe_content(body, generator)});
    }
    description
}

fn find_requirement(method: &Method, path: &str) -> Option<String> {
    let request = Request::builder().method(method).uri(path.replace(['{', '}'], "")).body(());
    describe_requirement(&request.expect("the paths of operations are valid").into_parts().0)
}

fn list_parameters(operation: &Operation, generator: &mut SchemaGenerator) -> Vec<Value> {
    let id_schema = json!({"type": "string", "minLength": 1, "maxLength": 256});
    let path_names = operation.path.split('/').filter_map(|segment| segment.strip_prefix('{')?.strip_suffix('}'));
    let mut parameters: Vec<_> =
        path_names.map(|name| json!({"name": name, "in": "path", "required": true, "schema": id_schema})).collect();
    if let Some((build_schema, names)) = operation.query {
        let query = build_schema(generator);
        parameters.extend(
            names
                .iter()
                .map(|name| json!({"name": name, "in": "query", "schema": query.as_value()["properties"][name]})),
        );
    }
    if operation.has_idempotency_key {
        parameters.push(json!({"name": "Idempotency-Key", "in": "header", "schema": id_schema}));
    }
    parameters
}

fn describe_content(body: &Body, generator: &mut SchemaGenerator) -> Value {
    match body {
        Body::Json(build_schema) | Body::OptionalJson(build_schema) => {
            json!({"application/json": {"schema": build_schema(generator)}})
        }
        Body::Database => json!({"application/vnd.sqlite3": {}}),
        Body::Text => json!({"text/plain": {"schema": {"type": "string"}}}),
    }
}
