//! The summary and the types of each route.

use quirelog_api::activity::ClusterActivity;
use quirelog_api::backup::{BackupSettings, BackupStatus};
use quirelog_api::cluster::{
    BucketCheckReply, ClusterDescription, ClusterStatus, ClusterVersion, HealthReply, HotBudget, NewStore,
    ReadinessReply, Replication, SequenceReply, SlotMap, SlotMapOptions, StoreStatus,
};
use quirelog_api::hold::{HeldWork, ReleaseChoices};
use quirelog_api::migration::{MigrationList, MigrationRegistration};
use quirelog_api::session::{
    CloneOptions, ImportOptions, LsnReply, MigrationReply, MoveOptions, RestoreOptions, RestoreReply,
    SessionListOptions, SessionPage, SessionStatus, StepPage, Verification,
};
use quirelog_api::snapshot::{Snapshot, SnapshotList, SnapshotOptions};
use quirelog_api::sql::{MigrationOptions, StatementList, StepReply};
use quirelog_api::transaction::{InteractiveReply, InteractiveRequest};
use quirelog_api::worker::WorkerList;
use quirelog_api::workflow::{
    CancelOptions, GetWorkflowOptions, JournalPage, NewWorkflow, SearchOptions, SearchPage, WaitOptions, WorkflowInfo,
    WorkflowListOptions, WorkflowPage,
};
use quirelog_api::workflow_tree::{ChildListOptions, ChildPage, TreeOptions, WorkflowTree};
use quirelog_api::{EmptyReply, PageOptions};
use schemars::{JsonSchema, Schema, SchemaGenerator};
use serde_json::Value;

use crate::route::Route;

type SchemaBuilder = fn(&mut SchemaGenerator) -> Schema;

pub enum Body {
    Json(SchemaBuilder),
    OptionalJson(SchemaBuilder),
    Database,
    Text,
}

pub struct Operation {
    pub summary: &'static str,
    pub query: Option<SchemaBuilder>,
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

    fn with_query<T: JsonSchema>(self) -> Self {
        Self { query: Some(T::json_schema), ..self }
    }

    fn with_key(self) -> Self {
        Self { has_idempotency_key: true, ..self }
    }
}

fn define_operation<Reply: JsonSchema>(summary: &'static str) -> Operation {
    define_raw_operation(summary, refer_to::<Reply>())
}

fn define_raw_operation(summary: &'static str, reply: Body) -> Operation {
    Operation { summary, query: None, has_idempotency_key: false, body: None, reply }
}

fn refer_to<T: JsonSchema>() -> Body {
    Body::Json(SchemaGenerator::subschema_for::<T>)
}

/// Returns `None` for an internal route, for a file of the console, and for one that libSQL specifies.
#[rustfmt::skip]
pub fn get_operation(route: Route) -> Option<Operation> {
    Some(match route {
        Route::DeliverMessages | Route::CopyDatabase | Route::ArmFaultPoints => return None,
        Route::DescribeProcess | Route::GetServerActivity | Route::ValidateStart => return None,
        Route::GetConsole | Route::GetConsoleIndex | Route::GetConsoleFile => return None,
        Route::ExecuteLibsqlPipeline | Route::ExecuteLibsqlV2Pipeline | Route::ExecuteLibsqlCursor => return None,
        Route::CheckLibsqlVersion | Route::CheckLibsqlV2Version => return None,
        Route::Transact => define_operation::<StepReply>("Commit statements as one step")
            .with_body::<StatementList>().with_key().with_query::<MigrationOptions>(),
        Route::Query => define_operation::<StepReply>("Read one committed state")
            .with_body::<StatementList>().with_query::<MigrationOptions>(),
        Route::TransactInteractively => define_operation::<InteractiveReply>("Begin, continue or end an interactive transaction")
            .with_body::<InteractiveRequest>().with_key(),
        Route::QueryInteractively => define_operation::<InteractiveReply>("Begin, continue or end a read-only interactive transaction")
            .with_body::<InteractiveRequest>(),
        Route::MigrateSession => define_operation::<MigrationReply>("Run the migrations that it lacks"),
        Route::ListJournal => define_operation::<StepPage>("List the committed steps")
            .with_query::<PageOptions>(),
        Route::GetSequence => define_operation::<SequenceReply>("Get the value for Quirelog-Bound-Sequence"),
        Route::CreateSnapshot => define_operation::<Snapshot>("Pin the current state, or a past one")
            .with_optional_body(SchemaGenerator::subschema_for::<SnapshotOptions>),
        Route::ListSnapshots => define_operation::<SnapshotList>("List the live snapshots, also of a deleted session"),
        Route::QuerySnapshot => define_operation::<StepReply>("Read a pinned state")
            .with_body::<StatementList>(),
        Route::ReleaseSnapshot => define_operation::<EmptyReply>("Release a snapshot"),
        Route::ImportDatabase => Operation {
            body: Some(Body::Database),
            ..define_operation::<LsnReply>("Create the session from a SQLite file").with_query::<ImportOptions>()
        },
        Route::RestoreSession => define_operation::<RestoreReply>("Restore the session to a past state, and hold its workflows")
            .with_body::<RestoreOptions>().with_key(),
        Route::GetHeldWork => define_operation::<HeldWork>("Show what the release of a restored or imported session would let run"),
        Route::ReleaseSessionWorkflows => define_operation::<EmptyReply>("Let the workflows and messages of a restored or imported session run")
            .with_optional_body(SchemaGenerator::subschema_for::<ReleaseChoices>),
        Route::ExportDatabase => define_raw_operation("Download one committed state", Body::Database),
        Route::CloneSession => define_operation::<LsnReply>("Create a copy of the current state, or of a past one").with_body::<CloneOptions>(),
        Route::VacuumSession => define_operation::<LsnReply>("Rebuild the database without free pages"),
        Route::VerifySession => define_operation::<Verification>("Reread every page from the durable tiers"),
        Route::CheckpointSession => define_operation::<LsnReply>("Turn the tail into a pack"),
        Route::PromoteSession => define_operation::<LsnReply>("Move hot packs to bulk storage"),
        Route::OffloadSession => define_operation::<LsnReply>("Move the whole session out of the hot tier"),
        Route::CompactSession => define_operation::<LsnReply>("Merge packs"),
        Route::CleanUpSession => define_operation::<LsnReply>("Delete data that nothing refers to"),
        Route::PurgeSession => define_operation::<EmptyReply>("Erase a deleted session from the backup"),
        Route::MoveSession => define_operation::<SessionStatus>("Move the session's slot").with_body::<MoveOptions>(),
        Route::GetSession => define_operation::<SessionStatus>("Get the session's status"),
        Route::DeleteSession => define_operation::<EmptyReply>("Delete the session"),
        Route::ListSessions => define_operation::<SessionPage>("List sessions in id order")
            .with_query::<SessionListOptions>(),
        Route::ListWorkflows => define_operation::<WorkflowPage>("List the session's workflows")
            .with_query::<WorkflowListOptions>(),
        Route::StartWorkflow => define_operation::<WorkflowInfo>("Start a workflow, once per id").with_key()
            .with_body::<NewWorkflow>().with_query::<WaitOptions>(),
        Route::GetWorkflow => define_operation::<WorkflowInfo>("Get a workflow")
            .with_query::<GetWorkflowOptions>(),
        Route::ListWorkflowChildren => define_operation::<ChildPage>("List the workflows that a workflow has started")
            .with_query::<ChildListOptions>(),
        Route::GetWorkflowTree => define_operation::<WorkflowTree>("Get a workflow and its descendants, across sessions")
            .with_query::<TreeOptions>(),
        Route::ListWorkflowJournal => define_operation::<JournalPage>("List a workflow's steps")
            .with_query::<PageOptions>(),
        Route::SignalWorkflow => define_operation::<WorkflowInfo>("Send a signal")
            .with_optional_body(Value::json_schema).with_key(),
        Route::CancelWorkflow => define_operation::<WorkflowInfo>("Cancel a workflow").with_key()
            .with_query::<CancelOptions>(),
        Route::ResumeWorkflow => define_operation::<WorkflowInfo>("Resume a paused workflow").with_key(),
        Route::RetryWorkflow => define_operation::<WorkflowInfo>("Continue a failed workflow from the step that failed")
            .with_key().with_query::<WaitOptions>(),
        Route::RetryWorkflowNow => define_operation::<WorkflowInfo>("End the backoffs of a workflow's `run` steps")
            .with_key().with_query::<WaitOptions>(),
        Route::SearchWorkflows => define_operation::<SearchPage>("Find workflows across sessions")
            .with_query::<SearchOptions>(),
        Route::ListWorkers => define_operation::<WorkerList>("List the connected workers"),
        Route::ListMigrations => define_operation::<MigrationList>("List the registered migrations"),
        Route::RegisterMigrations => define_operation::<MigrationList>("Register migrations, with the scope `write` for their prefix")
            .with_body::<MigrationRegistration>(),
        // OpenAPI cannot describe a WebSocket.
        Route::OpenStream => return None,
        Route::GetSlotMap => define_operation::<SlotMap>("Get the owner of each slot")
            .with_query::<SlotMapOptions>(),
        Route::GetCluster => define_operation::<ClusterStatus>("Get the nodes and the use of both tiers"),
        Route::GetClusterActivity => define_operation::<ClusterActivity>("Get the counters of every serving process"),
        Route::AllocateChangeSequence => define_operation::<SequenceReply>("Allocate a value for Quirelog-Change-Sequence"),
        Route::SetHotBudget => define_operation::<ClusterDescription>("Change the hot tier's budget")
            .with_body::<HotBudget>(),
        Route::SetReplicaCount => define_operation::<ClusterDescription>("Change the number of replicas of each shard")
            .with_body::<Replication>(),
        Route::SetClusterVersion => define_operation::<ClusterDescription>("End an upgrade, after which no node can be rolled back")
            .with_body::<ClusterVersion>(),
        Route::ConfigureBackup => define_operation::<BackupStatus>("Change the backup's retention")
            .with_body::<BackupSettings>(),
        Route::SkipBucketCheck => define_operation::<BucketCheckReply>("Declare that no store disk was restored, so that shards resume without the bucket"),
        Route::ReleaseWorkflows => define_operation::<EmptyReply>("Let the workflows of a restored cluster or shard run"),
        Route::GetStore => define_operation::<StoreStatus>("Count a store node's replicas"),
        Route::AddStore => define_operation::<ClusterDescription>("Add a store node").with_body::<NewStore>(),
        Route::DrainStore => define_operation::<ClusterDescription>("Move its replicas away"),
        Route::RemoveStore => define_operation::<ClusterDescription>("Remove a store node"),
        Route::DrainServer => define_operation::<ClusterDescription>("Move its slots away"),
        Route::RemoveServer => define_operation::<ClusterDescription>("Remove a serving process"),
        Route::CheckHealth => define_operation::<HealthReply>("Check that the process runs"),
        Route::CheckReadiness => define_operation::<ReadinessReply>("Check that the process can serve"),
        Route::GetMetrics => define_raw_operation("Get Prometheus metrics", Body::Text),
        Route::GetOpenapiDocument => define_operation::<EmptyReply>("Get this document"),
    })
}
