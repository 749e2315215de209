//! The OpenAPI document at `/openapi.json`. Paths, methods and scopes come from the route table, and schemas from the
//! types of `quirelog-api`.

mod operations;

use std::sync::LazyLock;

use operations::{Body, Operation, get_operation};
use quirelog_service::Access;
use schemars::SchemaGenerator;
use schemars::generate::SchemaSettings;
use serde_json::{Map, Value, json};

use crate::response::ProblemDetails;
use crate::route::Route;

pub fn build_document() -> Value {
    let settings =
        SchemaSettings::draft2020_12().with(|settings| settings.definitions_path = "/components/schemas".into());
    let mut generator = settings.into_generator();
    let mut paths = json!({});
    for &route in Route::ALL {
        if let Some(operation) = get_operation(route) {
            let method = route.method().as_str().to_lowercase();
            paths[route.path()][method] = describe_operation(route, &operation, &mut generator);
        }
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

pub fn list_query_names(route: Route) -> &'static [String] {
    static NAMES: LazyLock<Vec<Vec<String>>> = LazyLock::new(|| {
        let list_names =
            |operation| describe_query(&operation, &mut SchemaGenerator::default()).keys().cloned().collect();
        Route::ALL.iter().map(|&route| get_operation(route).map(list_names).unwrap_or_default()).collect()
    });
    &NAMES[route as usize]
}

/// Returns the schema of each query parameter, by its name.
fn describe_query(operation: &Operation, generator: &mut SchemaGenerator) -> Map<String, Value> {
    let schema = operation.query.map(|build_schema| build_schema(generator));
    schema.and_then(|schema| schema.get("properties")?.as_object().cloned()).unwrap_or_default()
}

fn describe_operation(route: Route, operation: &Operation, generator: &mut SchemaGenerator) -> Value {
    let problem = json!({"application/problem+json": {"schema": generator.subschema_for::<ProblemDetails>()}});
    let mut description = json!({
        "operationId": route,
        "summary": operation.summary,
        "security": if route.access() == Access::Public { json!([]) } else { json!([{"token": []}, {}]) },
        "description": route.access().describe(),
        "parameters": list_parameters(route, operation, generator),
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

/// The name and description of each optional header that does not depend on the operation.
const COMMON_HEADERS: [(&str, &str); 3] = [
    ("Quirelog-Request-Id", "A unique id of this request. Requests for a snapshot with one UUID get one snapshot"),
    (
        "Quirelog-Copy-Of",
        "The id of the request that this one repeats. It fails with `in_progress` while that is served",
    ),
    (
        "Quirelog-Cluster-Identity",
        "That header of an earlier reply. Another cluster refuses the request with `unavailable`",
    ),
];

fn list_parameters(route: Route, operation: &Operation, generator: &mut SchemaGenerator) -> Vec<Value> {
    let id_schema =
        json!({"type": "string", "minLength": 1, "maxLength": 256, "description": "At most 256 bytes of UTF-8"});
    let path_names = route.path().split('/').filter_map(|segment| segment.strip_prefix('{')?.strip_suffix('}'));
    let mut parameters: Vec<_> =
        path_names.map(|name| json!({"name": name, "in": "path", "required": true, "schema": id_schema})).collect();
    let query = describe_query(operation, generator).into_iter();
    parameters.extend(query.map(|(name, schema)| json!({"name": name, "in": "query", "schema": schema})));
    if operation.has_idempotency_key {
        parameters.push(json!({"name": "Idempotency-Key", "in": "header", "schema": id_schema}));
    }
    let sequence_schema = json!({"type": "integer", "minimum": 0, "maximum": i64::MAX});
    if route.is_bound_write() {
        parameters.push(json!({"name": "Quirelog-Bound-Sequence", "in": "header", "schema": sequence_schema}));
    }
    if route.is_sequenced_change() {
        parameters.push(json!({"name": "Quirelog-Change-Sequence", "in": "header", "schema": sequence_schema}));
    }
    if route.access() != Access::Public {
        parameters.extend(COMMON_HEADERS.map(|(name, description)| {
            json!({"name": name, "in": "header", "description": description, "schema": {"type": "string"}})
        }));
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
