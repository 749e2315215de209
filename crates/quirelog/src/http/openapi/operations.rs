//! The public operations. A reply that a handler writes without a Rust type has its schema spelled out here.

use http::Method;
use schemars::{JsonSchema, Schema, SchemaGenerator};
use serde_json::{Map, Value, json};

use crate::http::cluster::{HotBudget, NewStore};
use crate::http::database::CloneOptions;
use crate::http::sessions::{ListQuery, MoveOptions};
use crate::http::snapshots::SnapshotOptions;
use crate::http::transactions::JournalQuery;
use crate::journal;
use crate::sql::{SqlValue, StatementList};
use crate::workflow::{JournalPage, RouteParameters, StartBody, WorkflowInfo, WorkflowPage};

type SchemaBuilder = fn(&mut SchemaGenerator) -> Schema;

pub enum Body {
    Json(SchemaBuilder),
    OptionalJson(SchemaBuilder),
    Database,
    Text,
}

pub struct Operation {
    pub method: Method,
    pub path: String,
    pub id: &'static str,
    pub summary: &'static str,
    /// The query's type, and those of its fields that the operation uses.
    pub query: Option<(SchemaBuilder, &'static [&'static str])>,
    pub has_idempotency_key: bool,
    pub body: Option<Body>,
    pub reply: Body,
}

impl Operation {
    fn with_body<T: JsonSchema>(self) -> Self {
        Self { body: Some(refer_to::<T>()), ..self }
    }

    fn with_query<T: JsonSchema>(self, names: &'static [&'static str]) -> Self {
        Self { query: Some((T::json_schema, names)), ..self }
    }

    fn with_key(self) -> Self {
        Self { has_idempotency_key: true, ..self }
    }
}

/// `route` is a method and a path, in which `~` stands for the path of a session.
fn define_operation(route: &str, id: &'static str, summary: &'static str, reply: Body) -> Operation {
    let (method, path) = route.split_once(' ').expect("a route has a method and a path");
    let (method, path) = (method.parse().expect("the method is valid"), path.replace('~', "/v1/sessions/{session}"));
    Operation { method, path, id, summary, query: None, has_idempotency_key: false, body: None, reply }
}

fn refer_to<T: JsonSchema>() -> Body {
    Body::Json(SchemaGenerator::subschema_for::<T>)
}

pub fn list_operations() -> Vec<Operation> {
    [list_session_operations(), list_workflow_operations(), list_cluster_operations()].into_iter().flatten().collect()
}

#[rustfmt::skip]
fn list_session_operations() -> Vec<Operation> {
    const LSN: Body = Body::Json(|_| describe_object(json!({"lsn": "integer"})));
    const EMPTY: Body = Body::Json(|_| describe_object(json!({})));
    const RESULTS: Body = Body::Json(describe_results);
    const STATUS: Body = Body::Json(|_| describe_status());
    const STATUSES: Body = Body::Json(|_| describe_page("sessions", describe_status()));
    const JOURNAL: Body = Body::Json(|generator| describe_page("entries", generator.subschema_for::<journal::Entry>()));
    const SNAPSHOT: Body = Body::Json(|_| describe_object(json!({"snapshot_id": "string", "lsn": "integer"})));
    const PROBLEMS: Body =
        Body::Json(|_| describe_object(json!({"lsn": "integer", "ok": "boolean", "problems": "array"})));
    vec![
        define_operation("POST ~/transactions", "transact", "Commit statements as one step", RESULTS)
            .with_body::<StatementList>().with_key(),
        define_operation("POST ~/query", "query", "Read one committed state", RESULTS).with_body::<StatementList>(),
        define_operation("GET ~/journal", "list_journal", "List the committed steps", JOURNAL)
            .with_query::<JournalQuery>(&["cursor", "limit"]),
        Operation {
            body: Some(Body::OptionalJson(SchemaGenerator::subschema_for::<SnapshotOptions>)),
            ..define_operation("POST ~/snapshots", "create_snapshot", "Pin the current state", SNAPSHOT)
        },
        define_operation("POST ~/snapshots/{snapshot_id}/query", "query_snapshot", "Read a pinned state", RESULTS)
            .with_body::<StatementList>(),
        define_operation("DELETE ~/snapshots/{snapshot_id}", "release_snapshot", "Release a snapshot", EMPTY),
        Operation {
            body: Some(Body::Database),
            ..define_operation("PUT ~/database", "import_database", "Create the session from a SQLite file", LSN)
        },
        define_operation("GET ~/database", "export_database", "Download one committed state", Body::Database),
        define_operation("POST ~/clone", "clone_session", "Create a copy", LSN).with_body::<CloneOptions>(),
        define_operation("POST ~/vacuum", "vacuum_session", "Rebuild the database without free pages", LSN),
        define_operation("POST ~/verify", "verify_session", "Reread every page from the durable tiers", PROBLEMS),
        define_operation("POST ~/checkpoint", "checkpoint_session", "Turn the tail into a pack", LSN),
        define_operation("POST ~/promote", "promote_session", "Move hot packs to bulk storage", LSN),
        define_operation("POST ~/compact", "compact_session", "Merge packs", LSN),
        define_operation("POST ~/cleanup", "clean_up_session", "Delete data that nothing refers to", LSN),
        define_operation("POST ~/move", "move_session", "Move the session's slot", STATUS).with_body::<MoveOptions>(),
        define_operation("GET ~", "get_session", "Get the session's status", STATUS),
        define_operation("DELETE ~", "delete_session", "Delete the session", EMPTY),
        define_operation("GET /v1/sessions", "list_sessions", "List sessions in id order", STATUSES)
            .with_query::<ListQuery>(&["prefix", "cursor", "limit", "workflows"]),
    ]
}

#[rustfmt::skip]
fn list_workflow_operations() -> Vec<Operation> {
    const WORKFLOW: Body = Body::Json(SchemaGenerator::subschema_for::<WorkflowInfo>);
    let (workflows, journal) = (refer_to::<WorkflowPage>(), refer_to::<JournalPage>());
    vec![
        define_operation("GET ~/workflows", "list_workflows", "List the session's workflows", workflows)
            .with_query::<RouteParameters>(&["status", "cursor", "limit"]),
        define_operation("PUT ~/workflows/{id}", "start_workflow", "Start a workflow, once per id", WORKFLOW)
            .with_body::<StartBody>().with_query::<RouteParameters>(&["wait_ms"]),
        define_operation("GET ~/workflows/{id}", "get_workflow", "Get a workflow", WORKFLOW)
            .with_query::<RouteParameters>(&["wait_ms"]),
        define_operation("GET ~/workflows/{id}/journal", "list_workflow_journal", "List a workflow's steps", journal)
            .with_query::<RouteParameters>(&["cursor", "limit"]),
        Operation {
            body: Some(Body::OptionalJson(Value::json_schema)),
            ..define_operation("POST ~/workflows/{id}/signals/{name}", "signal_workflow", "Send a signal", WORKFLOW)
        }.with_key(),
        define_operation("POST ~/workflows/{id}/cancel", "cancel_workflow", "Cancel a workflow", WORKFLOW)
            .with_query::<RouteParameters>(&["force", "wait_ms"]),
        define_operation("POST ~/workflows/{id}/resume", "resume_workflow", "Resume a paused workflow", WORKFLOW),
    ]
}

#[rustfmt::skip]
fn list_cluster_operations() -> Vec<Operation> {
    const MAP: Body = Body::Json(|_| describe_object(json!({"nodes": "array", "hot_budget_bytes": "integer"})));
    const USAGE: Body = Body::Json(|_| describe_object(json!({
        "nodes": "array", "hot_budget_bytes": "integer", "hot_bytes": "integer", "bulk_bytes": "integer",
        "session_count": "integer", "promotion_backlog_bytes": "integer", "unavailable_shards": "array",
    })));
    const STORE: Body = Body::Json(|_| describe_object(json!({"name": "string", "held_replica_count": "integer"})));
    const HEALTH: Body = Body::Json(|_| describe_object(json!({"status": "string"})));
    vec![
        define_operation("GET /v1/cluster", "get_cluster", "Get the nodes and the use of both tiers", USAGE),
        define_operation("PUT /v1/cluster/hot_budget", "set_hot_budget", "Change the hot tier's budget", MAP)
            .with_body::<HotBudget>(),
        define_operation("GET /v1/cluster/stores/{name}", "get_store", "Count a store node's replicas", STORE),
        define_operation("PUT /v1/cluster/stores/{name}", "add_store", "Add a store node", MAP).with_body::<NewStore>(),
        define_operation("POST /v1/cluster/stores/{name}/drain", "drain_store", "Move its replicas away", MAP),
        define_operation("DELETE /v1/cluster/stores/{name}", "remove_store", "Remove a store node", MAP),
        define_operation("POST /v1/cluster/servers/{name}/drain", "drain_server", "Move its slots away", MAP),
        define_operation("DELETE /v1/cluster/servers/{name}", "remove_server", "Remove a serving process", MAP),
        define_operation("GET /healthz", "check_health", "Check that the process runs", HEALTH),
        define_operation("GET /readyz", "check_readiness", "Check that the process can serve", HEALTH),
        define_operation("GET /metrics", "get_metrics", "Get Prometheus metrics", Body::Text),
    ]
}

/// `fields` maps each required field to its schema, or just to its JSON type or types.
fn describe_object(fields: Value) -> Schema {
    let expand = |schema: &Value| if schema.is_object() { schema.clone() } else { json!({"type": schema}) };
    let properties: Map<_, _> =
        fields.as_object().into_iter().flatten().map(|(name, schema)| (name.clone(), expand(schema))).collect();
    schemars::json_schema!({"type": "object", "required": properties.keys().collect::<Vec<_>>(), "properties": properties})
}

fn describe_array(items: impl serde::Serialize) -> Value {
    json!({"type": "array", "items": items})
}

fn describe_page(field: &str, item: Schema) -> Schema {
    describe_object(json!({field: describe_array(item), "next_cursor": ["string", "null"]}))
}

fn describe_results(generator: &mut SchemaGenerator) -> Schema {
    let result = describe_object(json!({
        "columns": describe_array(String::json_schema(generator)),
        "rows": describe_array(describe_array(generator.subschema_for::<SqlValue>())),
        "changes": "integer",
    }));
    describe_object(json!({"lsn": "integer", "results": describe_array(result)}))
}

fn describe_status() -> Schema {
    describe_object(json!({
        "id": "string", "owner": ["string", "null"], "epoch": "integer", "lsn": "integer", "checkpoint_lsn": "integer",
        "size_bytes": "integer", "hot_bytes": "integer", "bulk_bytes": "integer", "tail_bytes": "integer",
        "hot_pack_count": "integer", "bulk_pack_count": "integer", "slot": "integer", "shard": "integer",
        "wake_at": ["string", "null"], "paused_workflow_count": "integer", "failed_workflow_count": "integer",
    }))
}
