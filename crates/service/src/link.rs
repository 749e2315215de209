//! What the service sends to other serving processes.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use futures::future::BoxFuture;
use quirelog_api::PageOptions;
use quirelog_api::activity::ServerActivity;
use quirelog_api::hold::ReleaseChoices;
use quirelog_api::session::{ImportOptions, RestoreOptions};
use quirelog_api::worker::WorkerInfo;
use quirelog_api::workflow::{CancelOptions, GetWorkflowOptions, NewWorkflow, WaitOptions, WorkflowListOptions};
use quirelog_api::workflow_tree::ChildListOptions;
use quirelog_engine::PastPoint;
use quirelog_engine::error::Result;
use quirelog_format::SessionId;
use quirelog_workflow::{MessageBatch, Release};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use crate::context::RequestContext;
use crate::interactive::InteractiveBody;
use crate::operation::Operation;
use crate::statements::StatementRequest;
use crate::transfer::UploadSlot;

/// Reaches the serving processes of one cluster.
pub trait PeerLink: Send + Sync + 'static {
    /// Sends `request` at most once, and returns the whole reply as JSON, with its memory reserved in `context`. The owner
    /// calls the request's method with `Forwarding`. If no reply arrives, the error has `is_ownership_lost`, unless the
    /// owner has stopped answering health checks.
    fn forward_request<'a>(
        &'a self,
        owner_url: &'a str,
        assignment_version: u64,
        context: &'a RequestContext,
        request: OwnerRequest<'a>,
    ) -> BoxFuture<'a, Result<Bytes>>;

    /// Calls `SessionService::describe_process` at `url`.
    fn describe_process<'a>(&'a self, url: &'a str) -> BoxFuture<'a, Result<ProcessDescription>>;

    /// Calls `SessionService::get_server_activity` at `url`.
    fn fetch_activity<'a>(&'a self, url: &'a str) -> BoxFuture<'a, Result<ServerActivity>>;

    /// Calls `SessionService::validate_start` at `url`.
    fn validate_start<'a>(&'a self, url: &'a str, workflow: &'a NewWorkflow<'a>) -> BoxFuture<'a, Result<()>>;
}

/// An operation that runs on its session's owner, with the arguments of its method.
#[derive(Clone, Copy)]
pub enum OwnerRequest<'a> {
    Transact(&'a StatementRequest),
    Query(&'a StatementRequest),
    Interactive(&'a InteractiveBody),
    ListJournal(&'a PageOptions),
    StartWorkflow { id: &'a str, workflow: &'a NewWorkflow<'a>, options: &'a WaitOptions },
    GetWorkflow { id: &'a str, options: &'a GetWorkflowOptions },
    SignalWorkflow { id: &'a str, name: &'a str, payload: &'a RawValue },
    CancelWorkflow { id: &'a str, options: &'a CancelOptions },
    ResumeWorkflow { id: &'a str },
    RetryWorkflow { id: &'a str, options: &'a WaitOptions },
    RetryWorkflowNow { id: &'a str, options: &'a WaitOptions },
    ListWorkflowChildren { id: &'a str, options: &'a ChildListOptions },
    ListWorkflows(&'a WorkflowListOptions),
    ListWorkflowJournal { id: &'a str, options: &'a PageOptions },
    DeliverMessages(&'a MessageBatch),
    ImportDatabase { upload: &'a UploadSlot, options: &'a ImportOptions },
    CopyDatabase(&'a CopySource),
    RestoreSession(&'a RestoreOptions),
    GetHeldWork,
    ReleaseSessionWorkflows(&'a ReleaseChoices),
    MigrateSession,
    RunMaintenance(Maintenance),
    VerifySession,
    GetSession,
    DeleteSession,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Maintenance {
    Checkpoint,
    Promote,
    Offload,
    Compact,
    Cleanup,
    Vacuum,
}

/// The session that a clone copies, and its past state, if any.
#[derive(Serialize, Deserialize)]
pub struct CopySource(pub SessionId, pub Option<PastPoint>);

#[derive(Serialize, Deserialize)]
pub struct ProcessDescription {
    /// Of Quirelog.
    pub(crate) version: String,
    pub(crate) release: Release,
    pub(crate) code_hash: u64,
    /// Its last migration.
    pub(crate) schema_version: usize,
    /// Of the registered migrations in its map.
    pub(crate) migration_revision: u64,
    pub(crate) workflow_names: BTreeSet<String>,
    /// Those that are connected to it.
    pub(crate) workers: Vec<WorkerInfo>,
    /// The workflows that it has seen in the cluster, each with the time at which it may be forgotten.
    pub(crate) name_expiries_ms: BTreeMap<String, u64>,
}

impl OwnerRequest<'_> {
    pub fn get_operation(self) -> Operation {
        match self {
            Self::Transact(_) => Operation::Transact,
            Self::Query(_) => Operation::Query,
            Self::Interactive(body) if body.is_read_only => Operation::QueryInteractively,
            Self::Interactive(_) => Operation::TransactInteractively,
            Self::ListJournal(_) => Operation::ListJournal,
            Self::StartWorkflow { .. } => Operation::StartWorkflow,
            Self::GetWorkflow { .. } => Operation::GetWorkflow,
            Self::SignalWorkflow { .. } => Operation::SignalWorkflow,
            Self::CancelWorkflow { .. } => Operation::CancelWorkflow,
            Self::ResumeWorkflow { .. } => Operation::ResumeWorkflow,
            Self::RetryWorkflow { .. } => Operation::RetryWorkflow,
            Self::RetryWorkflowNow { .. } => Operation::RetryWorkflowNow,
            Self::ListWorkflowChildren { .. } => Operation::ListWorkflowChildren,
            Self::ListWorkflows(_) => Operation::ListWorkflows,
            Self::ListWorkflowJournal { .. } => Operation::ListWorkflowJournal,
            Self::DeliverMessages(_) => Operation::DeliverMessages,
            Self::ImportDatabase { .. } => Operation::ImportDatabase,
            Self::CopyDatabase(_) => Operation::CopyDatabase,
            Self::RestoreSession(_) => Operation::RestoreSession,
            Self::GetHeldWork => Operation::GetHeldWork,
            Self::ReleaseSessionWorkflows(_) => Operation::ReleaseSessionWorkflows,
            Self::MigrateSession => Operation::MigrateSession,
            Self::RunMaintenance(Maintenance::Checkpoint) => Operation::CheckpointSession,
            Self::RunMaintenance(Maintenance::Promote) => Operation::PromoteSession,
            Self::RunMaintenance(Maintenance::Offload) => Operation::OffloadSession,
            Self::RunMaintenance(Maintenance::Compact) => Operation::CompactSession,
            Self::RunMaintenance(Maintenance::Cleanup) => Operation::CleanUpSession,
            Self::RunMaintenance(Maintenance::Vacuum) => Operation::VacuumSession,
            Self::VerifySession => Operation::VerifySession,
            Self::GetSession => Operation::GetSession,
            Self::DeleteSession => Operation::DeleteSession,
        }
    }
}
