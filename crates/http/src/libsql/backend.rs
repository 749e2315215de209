//! The calls of the service that one HTTP request makes, and the memory of their replies.

use bytes::Bytes;
use quirelog_admission::Permit;
use quirelog_api::sql::{MigrationOptions, Statement, StatementList};
use quirelog_api::transaction::{InteractiveRequest, TransactionEnd};
use quirelog_engine::Limits;
use quirelog_engine::error::{Error, ErrorCode, Outcome, Result};
use quirelog_format::SessionId;
use quirelog_service::{
    Grant, InteractiveBody, ReplyMemory, RequestContext, RequestOptions, SessionService, StatementRequest, Statements,
};
use serde::{Deserialize, Serialize};

use super::output::{RawResult, StepResult};

/// What the next request of an interactive transaction needs.
#[derive(Clone, Serialize, Deserialize)]
pub struct TransactionHandle {
    /// `None` until it has begun.
    id: Option<String>,
    request_index: u64,
    pub is_read_only: bool,
}

impl TransactionHandle {
    pub fn new(is_read_only: bool) -> Self {
        Self { id: None, request_index: 0, is_read_only }
    }

    pub fn has_begun(&self) -> bool {
        self.id.is_some()
    }
}

pub struct RunReply {
    /// Of the statements before `error`.
    pub results: Vec<StepResult>,
    pub error: Option<Error>,
    /// `None` if the transaction has ended.
    pub handle: Option<TransactionHandle>,
}

/// A `StepReply` or an `InteractiveReply`.
#[derive(Deserialize)]
struct RawReply<'a> {
    #[serde(borrow)]
    results: Vec<RawResult<'a>>,
    transaction_id: Option<String>,
    error: Option<Error>,
}

pub struct Backend<'a> {
    service: &'a SessionService,
    session: SessionId,
    grant: Grant,
    /// Covers every reply but the last.
    memory: &'a ReplyMemory,
    last_reply_permit: Option<Permit>,
    total_reply_bytes: usize,
}

impl<'a> Backend<'a> {
    pub fn new(
        service: &'a SessionService,
        session: SessionId,
        grant: Grant,
        options: RequestOptions,
        memory: &'a ReplyMemory,
    ) -> Result<Self> {
        if options.idempotency_key.is_some() {
            return Err(Error::invalid_request(
                "a libSQL request can commit several steps, so it takes no Idempotency-Key",
            ));
        }
        Ok(Self { service, session, grant, memory, last_reply_permit: None, total_reply_bytes: 0 })
    }

    pub fn get_session(&self) -> &SessionId {
        &self.session
    }

    pub fn get_limits(&self) -> &Limits {
        &self.service.engine.config.limits
    }

    pub fn into_permit(self) -> Option<Permit> {
        self.last_reply_permit
    }

    /// Runs `statements` as one step, or unless `is_write` as one query.
    pub async fn execute_step(
        &mut self,
        statements: Vec<Statement<'static>>,
        is_write: bool,
    ) -> Result<Vec<StepResult>> {
        self.reserve_earlier_replies()?;
        let (context, options) = (self.create_context(), MigrationOptions::default());
        let query_statements = if is_write { Vec::new() } else { statements.clone() };
        let request = StatementRequest {
            statements: Statements::from_list(StatementList { statements, ..Default::default() }),
            options,
        };
        let result = match is_write {
            true => self.service.execute_transaction(&context, &request).await,
            false => self.service.execute_query(&context, &request).await,
        };
        let reply = match result {
            // Only an interactive transaction reads an absent session as an empty database.
            Err(error) if !is_write && error.code == ErrorCode::NotFound => {
                self.send_request(&TransactionHandle::new(true), query_statements, Some(TransactionEnd::Commit)).await
            }
            result => result
                .and_then(|reply| self.decode_reply(&context, reply.into_json(), &TransactionHandle::new(!is_write))),
        };
        self.total_reply_bytes += reply.as_ref().err().map_or(0, |error| error.detail.len());
        Ok(reply.map_err(|error| if is_write { error } else { error.mark_not_committed() })?.results)
    }

    pub async fn execute_in_transaction(
        &mut self,
        handle: &TransactionHandle,
        statements: Vec<Statement<'static>>,
    ) -> Result<RunReply> {
        self.reserve_earlier_replies()?;
        self.send_request(handle, statements, None).await
    }

    pub async fn commit_transaction(&mut self, handle: &TransactionHandle) -> Result<()> {
        if handle.has_begun()
            && let Err(error) = self.send_request(handle, Vec::new(), Some(TransactionEnd::Commit)).await
        {
            self.roll_back_transaction(handle).await;
            return Err(if handle.is_read_only { error.mark_not_committed() } else { error });
        }
        Ok(())
    }

    /// It cannot fail: a transaction that the service does not hear from releases its lock, and expires.
    pub async fn roll_back_transaction(&mut self, handle: &TransactionHandle) {
        if handle.has_begun() {
            _ = self.send_request(handle, Vec::new(), Some(TransactionEnd::Rollback)).await;
        }
    }

    async fn send_request(
        &mut self,
        handle: &TransactionHandle,
        statements: Vec<Statement<'static>>,
        end: Option<TransactionEnd>,
    ) -> Result<RunReply> {
        let (transaction_id, request_index) = (handle.id.clone(), handle.request_index);
        let request = InteractiveRequest { transaction_id, request_index, statements, end, ..Default::default() };
        let (context, body) = (self.create_context(), InteractiveBody::encode(&request, handle.is_read_only)?);
        let reply = self.service.execute_interactive(&context, &body).await?;
        self.decode_reply(&context, reply.into_json(), handle)
    }

    /// Each call needs its own, since a context holds an idempotency key.
    fn create_context(&self) -> RequestContext {
        self.service.create_context(self.session.clone(), self.grant.clone(), RequestOptions::default())
    }

    /// Precedes a call, so that a refusal is that of statements which have not run.
    fn reserve_earlier_replies(&mut self) -> Result<()> {
        let max_bytes = self.get_limits().max_result_bytes;
        if self.total_reply_bytes > max_bytes {
            return Err(Error::limit_exceeded(format!(
                "the request's earlier results exceed the limit of {max_bytes} bytes"
            )));
        }
        self.last_reply_permit = None;
        self.memory.reserve_bytes(&self.service.engine, self.total_reply_bytes)
    }

    fn decode_reply(&mut self, context: &RequestContext, json: Bytes, handle: &TransactionHandle) -> Result<RunReply> {
        self.total_reply_bytes += json.len();
        self.last_reply_permit.get_or_insert_with(|| context.reply_memory.take_permit(&self.service.engine));
        let RawReply { results, transaction_id, error } = serde_json::from_slice(&json).map_err(|error| {
            Error::internal(format!("invalid reply from the session's owner: {error}")).with_outcome(Outcome::Unknown)
        })?;
        let request_index = handle.request_index.wrapping_add(1);
        Ok(RunReply {
            results: results.into_iter().map(|result| StepResult::new(result, &json)).collect(),
            error,
            handle: transaction_id.map(|id| TransactionHandle { id: Some(id), request_index, ..*handle }),
        })
    }
}
