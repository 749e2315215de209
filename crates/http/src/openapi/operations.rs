//! The summary and the schemas of each route. A reply that a handler writes without a Rust type has its schema
//! spelled out here.

use quirelog_api::backup::BackupStatus;
use quirelog_api::session::StepEntry;
use quirelog_api::sql::{SqlValue, StatementList};
use quirelog_workflow::{JournalPage, WorkflowInfo, WorkflowPage};
use schemars::{JsonSchema, Schema, SchemaGenerator};
use serde_json::{Map, Value, json};

use crate::Route;
use crate::cluster::{BackupSettings, ClusterVersion, HotBudget, NewStore};
use crate::database::{CloneOptions, ImportQuery};
use crate::migrations::{MigrationQuery, MigrationReply};
use crate::sessions::{ListQuery, MoveOptions};
use crate::slot_map::{SlotMap, SlotMapQuery};
use crate::snapshots::SnapshotOptions;
use crate::transactions::JournalQuery;
use crate::workflow_search::{SearchPage, SearchQuery};
use crate::workflows::{Parameters as RouteParameters, StartBody};

type SchemaBuilder = fn(&mut SchemaGenerator) -> Schema;

pub enum Body {
    Json(SchemaBuilder),
    OptionalJson(SchemaBuilder),
    Database,
    Text,
}

pub struct Operation {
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

    fn with_optional_body(self, build_schema: SchemaBuilder) -> Self {
        Self { body: Some(Body::OptionalJson(build_schema)), ..self }
    }

    fn with_query<T: JsonSchema>(self, names: &'static [&'static str]) -> Self {
        Self { query: Some((T::json_schema, names)), ..self }
    }

    fn with_key(self) -> Self {
        Self { has_idempotency_key: true, ..self }
    }
}

fn define_operation(summary: &'static str, reply: Body) -> Operation {
    Operation { summary, query: None, has_idempotency_key: false, body: None, reply }
}

fn refer_to<T: JsonSchema>() -> Body {
    Body::Json(SchemaGenerator::subschema_for::<T>)
}

const LSN: Body = Body::Json(|_| describe_object(json!({"lsn": "integer"})));
const SEQUENCE: Body = Body::Json(|_| describe_object(json!({"sequence": ["integer", "null"]})));
const EMPTY: Body = Body::Json(|_| describe_object(json!({})));
const RESULTS: Body = Body::Json(describe_results);
const STATUS: Body = Body::Json(|_| describe_status());
const STATUSES: Body = Body::Json(|_| describe_page("sessions", describe_status()));
const JOURNAL: Body = Body::Json(|generator| describe_page("entries", generator.subschema_for::<StepEntry>()));
const SNAPSHOT: Body = Body::Json(|_| describe_object(json!({"snapshot_id": "string", "lsn": "integer"})));
const SNAPSHOTS: Body = Body::Json(|_| {
    let snapshot = describe_object(json!({
        "snapshot_id": "string", "lsn": "integer", "ttl_ms": "integer", "pinned_bytes": "integer",
        "hot_bytes": "integer", "bulk_bytes": "integer", "is_session_deleted": "boolean", "is_archived": "boolean",
    }));
    describe_object(json!({
        "snapshots": describe_array(snapshot), "retained_bytes": "integer", "retained_limit_bytes": "integer",
    }))
});
const PROBLEMS: Body = Body::Json(|_| describe_object(json!({"lsn": "integer", "ok": "boolean", "problems": "array"})));
const WORKFLOW: Body = Body::Json(SchemaGenerator::subschema_for::<WorkflowInfo>);
const MAP: Body = Body::Json(|_| {
    describe_object(json!({"nodes": "array", "hot_budget_bytes": "integer", "cluster_version": "integer"}))
});
const USAGE: Body = Body::Json(|generator| {
    describe_object(json!({
        "nodes": "array", "hot_budget_bytes": "integer", "hot_bytes": "integer", "bulk_bytes": "integer",
        "session_count": "integer", "promotion_backlog_bytes": "integer", "unavailable_shards": "array",
        "shards": "array", "enforced_hot_budget_bytes": "integer", "backup": generator.subschema_for::<BackupStatus>(),
    }))
});
const STORE: Body = Body::Json(|_| describe_object(json!({"name": "string", "held_replica_count": "integer"})));
const HEALTH: Body = Body::Json(|_| describe_object(json!({"status": "string"})));

/// Returns `None` for an internal route.
#[rustfmt::skip]
pub fn get_operation(route: Route) -> Option<Operation> {
    Some(match route {
        Route::DeliverMessages | Route::CopyDatabase | Route::ArmFaultPoints => return None,
        Route::DescribeProcess | Route::ValidateStart => return None,
        Route::Transact => define_operation("Commit statements as one step", RESULTS)
            .with_body::<StatementList>().with_key().with_query::<MigrationQuery>(&["migrate"]),
        Route::Query => define_operation("Read one committed state", RESULTS)
            .with_body::<StatementList>().with_query::<MigrationQuery>(&["migrate"]),
        Route::MigrateSession => define_operation("Run the migrations that it lacks", refer_to::<MigrationReply>()),
        Route::ListJournal => define_operation("List the committed steps", JOURNAL)
            .with_query::<JournalQuery>(&["cursor", "limit"]),
        Route::GetSequence => define_operation("Get the value for Quirelog-Bound-Sequence", SEQUENCE),
        Route::CreateSnapshot => define_operation("Pin the current state, or a past one", SNAPSHOT)
            .with_optional_body(SchemaGenerator::subschema_for::<SnapshotOptions>),
        Route::ListSnapshots => define_operation("List the live snapshots, also of a deleted session", SNAPSHOTS),
        Route::QuerySnapshot => define_operation("Read a pinned state", RESULTS)
            .with_body::<StatementList>(),
        Route::ReleaseSnapshot => define_operation("Release a snapshot", EMPTY),
        Route::ImportDatabase => Operation {
            body: Some(Body::Database),
            ..define_operation("Create the session from a SQLite file", LSN).with_query::<ImportQuery>(&["engine_state"])
        },
        Route::ExportDatabase => define_operation("Download one committed state", Body::Database),
        Route::CloneSession => define_operation("Create a copy of the current state, or of a past one", LSN).with_body::<CloneOptions>(),
        Route::VacuumSession => define_operation("Rebuild the database without free pages", LSN),
        Route::VerifySession => define_operation("Reread every page from the durable tiers", PROBLEMS),
        Route::CheckpointSession => define_operation("Turn the tail into a pack", LSN),
        Route::PromoteSession => define_operation("Move hot packs to bulk storage", LSN),
        Route::CompactSession => define_operation("Merge packs", LSN),
        Route::CleanUpSession => define_operation("Delete data that nothing refers to", LSN),
        Route::PurgeSession => define_operation("Erase a deleted session from the backup", EMPTY),
        Route::MoveSession => define_operation("Move the session's slot", STATUS).with_body::<MoveOptions>(),
        Route::GetSession => define_operation("Get the session's status", STATUS),
        Route::DeleteSession => define_operation("Delete the session", EMPTY),
        Route::ListSessions => define_operation("List sessions in id order", STATUSES)
            .with_query::<ListQuery>(&["prefix", "cursor", "limit", "workflows"]),
        Route::ListWorkflows => define_operation("List the session's workflows", refer_to::<WorkflowPage>())
            .with_query::<RouteParameters>(&["status", "cursor", "limit", "name"]),
        Route::StartWorkflow => define_operation("Start a workflow, once per id", WORKFLOW).with_key()
            .with_body::<StartBody>().with_query::<RouteParameters>(&["wait_ms"]),
        Route::GetWorkflow => define_operation("Get a workflow", WORKFLOW)
            .with_query::<RouteParameters>(&["wait_ms"]),
        Route::ListWorkflowJournal => define_operation("List a workflow's steps", refer_to::<JournalPage>())
            .with_query::<RouteParameters>(&["cursor", "limit"]),
        Route::SignalWorkflow => define_operation("Send a signal", WORKFLOW)
            .with_optional_body(Value::json_schema).with_key(),
        Route::CancelWorkflow => define_operation("Cancel a workflow", WORKFLOW).with_key()
            .with_query::<RouteParameters>(&["force", "wait_ms"]),
        Route::ResumeWorkflow => define_operation("Resume a paused workflow", WORKFLOW).with_key(),
        Route::RetryWorkflow => define_operation("Continue a failed workflow from the step that failed", WORKFLOW)
            .with_key().with_query::<RouteParameters>(&["wait_ms"]),
        Route::SearchWorkflows => define_operation("Find workflows across sessions", refer_to::<SearchPage>())
            .with_query::<SearchQuery>(&["status", "name", "prefix", "cursor", "limit"]),
        Route::GetSlotMap => define_operation("Get the owner of each slot", refer_to::<SlotMap>())
            .with_query::<SlotMapQuery>(&["known_version"]),
        Route::GetCluster => define_operation("Get the nodes and the use of both tiers", USAGE),
        Route::AllocateChangeSequence => define_operation("Allocate a value for Quirelog-Change-Sequence", SEQUENCE),
        Route::SetHotBudget => define_operation("Change the hot tier's budget", MAP)
            .with_body::<HotBudget>(),
        Route::SetClusterVersion => define_operation("End an upgrade, after which no node can be rolled back", MAP)
            .with_body::<ClusterVersion>(),
        Route::ConfigureBackup => define_operation("Change the backup's retention", refer_to::<BackupStatus>())
            .with_body::<BackupSettings>(),
        Route::ReleaseWorkflows => define_operation("Let the workflows of a restored cluster run", EMPTY),
        Route::GetStore => define_operation("Count a store node's replicas", STORE),
        Route::AddStore => define_operation("Add a store node", MAP).with_body::<NewStore>(),
        Route::DrainStore => define_operation("Move its replicas away", MAP),
        Route::RemoveStore => define_operation("Remove a store node", MAP),
        Route::DrainServer => define_operation("Move its slots away", MAP),
        Route::RemoveServer => define_operation("Remove a serving process", MAP),
        Route::CheckHealth => define_operation("Check that the process runs", HEALTH),
        Route::CheckReadiness => define_operation("Check that the process can serve", HEALTH),
        Route::GetMetrics => define_operation("Get Prometheus metrics", Body::Text),
        Route::GetOpenapiDocument => define_operation("Get this document", EMPTY),
    })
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
        "id": "string", "uid": "string", "owner": ["string", "null"], "epoch": "integer", "lsn": "integer",
        "checkpoint_lsn": "integer", "uncached_bytes": ["integer", "null"],
        "size_bytes": "integer", "hot_bytes": "integer", "bulk_bytes": "integer", "tail_bytes": "integer",
        "hot_pack_count": "integer", "bulk_pack_count": "integer", "slot": "integer", "shard": "integer",
        "wake_at": ["string", "null"], "paused_workflow_count": "integer", "failed_workflow_count": "integer",
    }))
}
