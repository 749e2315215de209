//! Workflows, and the messages that their sessions exchange.

use std::time::Duration;

use futures::future::BoxFuture;
use quirelog_api::hold::{HeldWork, ReleaseChoices};
use quirelog_api::transaction::WorkflowActions;
use quirelog_api::workflow::{
    CancelOptions, GetWorkflowOptions, JournalPage, NewWorkflow, WaitOptions, WorkflowInfo, WorkflowListOptions,
    WorkflowPage,
};
use quirelog_api::workflow_tree::{ChildListOptions, ChildPage};
use quirelog_api::{EmptyReply, PageOptions};
use quirelog_engine::error::{Error, Result};
use quirelog_format::SessionId;
use quirelog_workflow::{MessageBatch, PageRange, Peer, PreparedActions, SessionWorkflows};
use serde_json::value::RawValue;

use crate::authorization::Grant;
use crate::context::RequestContext;
use crate::link::{OwnerRequest, ProcessDescription};
use crate::operation::Operation;
use crate::reply::Reply;
use crate::service::SessionService;

/// Long enough for a workflow without slow compensation, so that the reply usually shows it as cancelled.
const DEFAULT_CANCEL_WAIT_MS: u64 = 1_000;

impl SessionService {
    /// Starts the workflow at most once for each `id`.
    pub async fn start_workflow(
        &self,
        context: &RequestContext,
        id: &str,
        workflow: &NewWorkflow<'_>,
        options: &WaitOptions,
    ) -> Result<Reply<WorkflowInfo>> {
        let serve = || async {
            let validation = self.peers.validate_start(&context.session, workflow).await;
            let (name, input, key) = (&workflow.name, workflow.get_input_json(), &context.idempotency_key);
            let workflows = SessionWorkflows { target: context.get_start_target(), ..self.select_for_write(context) };
            workflows
                .start_workflow(id, name, input, key, validation, get_wait_timeout(options))
                .await
                .map(Reply::Value)
        };
        self.router.route_to_owner(context, OwnerRequest::StartWorkflow { id, workflow, options }, serve).await
    }

    pub async fn get_workflow(
        &self,
        context: &RequestContext,
        id: &str,
        options: &GetWorkflowOptions,
    ) -> Result<Reply<WorkflowInfo>> {
        let serve = || async {
            let (workflows, wait_timeout) =
                (self.select_for_read(context), Duration::from_millis(options.wait_ms.unwrap_or(0)));
            match options.include_input {
                true => workflows.get_workflow_with_input(id, wait_timeout).await.map(Reply::Value),
                false => workflows.get_workflow(id, wait_timeout).await.map(Reply::Value),
            }
        };
        self.router.route_to_owner(context, OwnerRequest::GetWorkflow { id, options }, serve).await
    }

    pub async fn signal_workflow(
        &self,
        context: &RequestContext,
        id: &str,
        name: &str,
        payload: &RawValue,
    ) -> Result<Reply<WorkflowInfo>> {
        let serve = || async {
            let (key, request_id) = (&context.idempotency_key, context.get_request_id_text());
            self.select_for_write(context).send_signal(id, name, payload.get(), key, request_id).await.map(Reply::Value)
        };
        self.router.route_to_owner(context, OwnerRequest::SignalWorkflow { id, name, payload }, serve).await
    }

    pub async fn cancel_workflow(
        &self,
        context: &RequestContext,
        id: &str,
        options: &CancelOptions,
    ) -> Result<Reply<WorkflowInfo>> {
        let wait_timeout = Duration::from_millis(options.wait_ms.unwrap_or(DEFAULT_CANCEL_WAIT_MS));
        let serve = || async {
            let workflows = self.select_for_write(context);
            workflows.cancel_workflow(id, options.force, &context.idempotency_key, wait_timeout).await.map(Reply::Value)
        };
        self.router.route_to_owner(context, OwnerRequest::CancelWorkflow { id, options }, serve).await
    }

    /// Continues a paused workflow.
    pub async fn resume_workflow(&self, context: &RequestContext, id: &str) -> Result<Reply<WorkflowInfo>> {
        let serve = || async {
            self.select_for_write(context).resume_workflow(id, &context.idempotency_key).await.map(Reply::Value)
        };
        self.router.route_to_owner(context, OwnerRequest::ResumeWorkflow { id }, serve).await
    }

    /// Continues a failed workflow from the step that failed.
    pub async fn retry_workflow(
        &self,
        context: &RequestContext,
        id: &str,
        options: &WaitOptions,
    ) -> Result<Reply<WorkflowInfo>> {
        let serve = || async {
            let workflows = self.select_for_write(context);
            workflows.retry_workflow(id, &context.idempotency_key, get_wait_timeout(options)).await.map(Reply::Value)
        };
        self.router.route_to_owner(context, OwnerRequest::RetryWorkflow { id, options }, serve).await
    }

    /// Ends the backoffs of the workflow's `run` steps.
    pub async fn retry_workflow_now(
        &self,
        context: &RequestContext,
        id: &str,
        options: &WaitOptions,
    ) -> Result<Reply<WorkflowInfo>> {
        let serve = || async {
            let workflows = self.select_for_write(context);
            workflows
                .retry_workflow_now(id, &context.idempotency_key, get_wait_timeout(options))
                .await
                .map(Reply::Value)
        };
        self.router.route_to_owner(context, OwnerRequest::RetryWorkflowNow { id, options }, serve).await
    }

    pub async fn list_workflow_children(
        &self,
        context: &RequestContext,
        id: &str,
        options: &ChildListOptions,
    ) -> Result<Reply<ChildPage>> {
        let serve = || async { self.select_for_read(context).list_children(id, options).await.map(Reply::Value) };
        self.router.route_to_owner(context, OwnerRequest::ListWorkflowChildren { id, options }, serve).await
    }

    pub async fn list_workflows(
        &self,
        context: &RequestContext,
        options: &WorkflowListOptions,
    ) -> Result<Reply<WorkflowPage>> {
        let list = || async { self.select_for_read(context).list_workflows(options).await.map(Reply::Value) };
        let serve = || self.run_with_residency(context, options.keep_open, list);
        self.router.route_to_owner(context, OwnerRequest::ListWorkflows(options), serve).await
    }

    pub async fn list_workflow_journal(
        &self,
        context: &RequestContext,
        id: &str,
        options: &PageOptions,
    ) -> Result<Reply<JournalPage>> {
        let serve = || async {
            let range = PageRange { cursor: &options.cursor, limit: options.limit };
            self.select_for_read(context).get_journal(id, range).await.map(Reply::Value)
        };
        self.router.route_to_owner(context, OwnerRequest::ListWorkflowJournal { id, options }, serve).await
    }

    pub async fn get_held_work(&self, context: &RequestContext) -> Result<Reply<HeldWork>> {
        let serve = || async { self.workflows.get_held_work(context.get_read_target()).await.map(Reply::Value) };
        self.router.route_to_owner(context, OwnerRequest::GetHeldWork, serve).await
    }

    /// Ends the hold that follows a restore, or an import with the engine state.
    pub async fn release_session_workflows(
        &self,
        context: &RequestContext,
        choices: &ReleaseChoices,
    ) -> Result<Reply<EmptyReply>> {
        let serve = || async {
            self.workflows
                .release_workflows(context.get_write_target(), context.get_client_sequence(), choices)
                .await?;
            Ok(Reply::Value(EmptyReply {}))
        };
        self.router.route_to_owner(context, OwnerRequest::ReleaseSessionWorkflows(choices), serve).await
    }

    pub async fn deliver_messages(&self, context: &RequestContext, batch: &MessageBatch) -> Result<Reply<()>> {
        let serve = || async { self.workflows.receive_messages(&context.session, batch).await.map(Reply::Value) };
        self.router.route_to_owner(context, OwnerRequest::DeliverMessages(batch), serve).await
    }

    /// Tells another process whether this one's code accepts a start.
    pub async fn validate_start(&self, grant: &Grant, workflow: &NewWorkflow<'_>) -> Result<()> {
        grant.check_access(Operation::ValidateStart.get_access())?;
        self.peers.validate_locally(None, workflow).await.map_err(Error::invalid_request)
    }

    /// Tells another process which workflows this one has.
    pub fn describe_process(&self, grant: &Grant) -> Result<ProcessDescription> {
        grant.check_access(Operation::DescribeProcess.get_access()).map(|()| self.peers.describe_process())
    }

    /// Validates what a transaction's commit does to workflows. Returns `None` if that is nothing.
    pub(crate) async fn prepare_workflow_actions(
        &self,
        context: &RequestContext,
        actions: &WorkflowActions,
        idempotency_key: &str,
    ) -> Result<Option<PreparedActions>> {
        if actions.is_empty() {
            return Ok(None);
        }
        let validate_start = |name: &str, input| {
            let workflow = NewWorkflow { name: name.into(), input };
            async move { self.peers.validate_start(&context.session, &workflow).await }
        };
        // The future would enlarge that of every step.
        Box::pin(PreparedActions::new(
            &self.workflows,
            actions,
            idempotency_key,
            context.token_name.clone(),
            validate_start,
        ))
        .await
        .map(Some)
    }

    fn select_for_read<'a>(&'a self, context: &'a RequestContext) -> SessionWorkflows<'a> {
        SessionWorkflows { runtime: &self.workflows, target: context.get_read_target(), token_name: None }
    }

    fn select_for_write<'a>(&'a self, context: &'a RequestContext) -> SessionWorkflows<'a> {
        SessionWorkflows {
            runtime: &self.workflows,
            target: context.get_write_target(),
            token_name: context.token_name.as_ref(),
        }
    }
}

fn get_wait_timeout(options: &WaitOptions) -> Duration {
    Duration::from_millis(options.wait_ms.unwrap_or(0))
}

impl Peer for SessionService {
    fn send_messages<'a>(&'a self, target: &'a SessionId, batch: &'a MessageBatch) -> BoxFuture<'a, Result<()>> {
        Box::pin(
            async move { self.deliver_messages(&self.create_internal_context(target.clone()), batch).await.map(drop) },
        )
    }
}
