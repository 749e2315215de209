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

use super::error::HranaError;
use super::output::{RawResult, StepResult};
use super::state::ProcessIdentity;

/// Several times the size of the ids that the service generates.
const MAX_TRANSACTION_ID_BYTES: usize = 256;
/// The statements of one request that get the cause of their transaction's abort. Later ones get a short message.
const MAX_REPEATED_CAUSE_COUNT: usize = 100;
/// A result's column, decoded and then encoded, beyond its bytes in the service's reply.
const COLUMN_OVERHEAD_BYTES: usize = 128;
/// A statement's SQL is copied into the service's request, into the fallback of a query, and into their encoding.
const SQL_COPY_COUNT: usize = 3;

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

    pub fn has_valid_size(&self) -> bool {
        self.id.as_ref().is_none_or(|id| id.len() <= MAX_TRANSACTION_ID_BYTES)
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
    column_count: usize,
    /// The request's permit. It includes `script_bytes` and `sql_copy_bytes`.
    request_memory: &'a mut Permit,
    script_bytes: usize,
    sql_copy_bytes: usize,
    repeated_cause_count: usize,
    /// Selects the incarnation of the session for all later writes. Without it, each call selects the current one.
    bound_sequence: Option<u64>,
    /// Whether a later request of the pipeline has SQL.
    pub has_later_request: bool,
    /// Whether the pipeline has a `close`, and the transaction of its baton is still open.
    pub closes_earlier_transaction: bool,
    /// Whether the pipeline has a `close`.
    pub closes_stream: bool,
    /// Set if admission has refused the request. Every call but a rollback then fails with it.
    pub refusal: Option<Error>,
    pub has_refused_call: bool,
}

impl<'a> Backend<'a> {
    pub fn new(
        service: &'a SessionService,
        session: SessionId,
        grant: Grant,
        options: RequestOptions,
        memory: &'a ReplyMemory,
        request_memory: &'a mut Permit,
    ) -> Result<Self> {
        if options.idempotency_key.is_some() {
            return Err(Error::invalid_request(
                "a libSQL request can commit several steps, so it takes no Idempotency-Key",
            ));
        }
        Ok(Self {
            request_memory,
            script_bytes: 0,
            sql_copy_bytes: 0,
            service,
            session,
            grant,
            memory,
            last_reply_permit: None,
            total_reply_bytes: 0,
            column_count: 0,
            repeated_cause_count: 0,
            bound_sequence: options.bound_sequence,
            has_later_request: false,
            closes_earlier_transaction: false,
            closes_stream: false,
            refusal: None,
            has_refused_call: false,
        })
    }

    pub fn reserve_script_memory(&mut self, size_bytes: usize) -> Result<()> {
        replace_charge(self.request_memory, &mut self.script_bytes, size_bytes)
    }

    /// Returns the error of a further statement of the transaction that has ended with `abort`.
    pub fn repeat_abort(&mut self, abort: &HranaError) -> HranaError {
        self.repeated_cause_count += 1;
        if self.repeated_cause_count <= MAX_REPEATED_CAUSE_COUNT { abort.clone() } else { abort.remove_cause() }
    }

    /// Precedes a call that a write may follow, so that this write cannot create the session again after a delete.
    pub async fn bind_to_incarnation(&mut self) -> Result<()> {
        if self.bound_sequence.is_none() && self.refusal.is_none() {
            let tombstone = self.service.engine.fetch_tombstone(&self.session).await?;
            self.bound_sequence = Some(tombstone.map_or(0, |tombstone| tombstone.sequence.0));
        }
        Ok(())
    }

    pub fn get_session(&self) -> &SessionId {
        &self.session
    }

    pub fn get_process_identity(&self) -> ProcessIdentity {
        let engine = &self.service.engine;
        ProcessIdentity { name: engine.config.name.clone(), server_id: engine.membership.server.0 }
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
        self.check_admitted()?;
        self.reserve_memory(&statements)?;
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
        // The caller may run the statements again.
        if is_write && result.as_ref().is_err_and(|error| error.code == ErrorCode::SqlError) {
            self.bound_sequence = Some(context.get_bound_sequence().0);
        }
        self.total_reply_bytes += result.as_ref().err().map_or(0, |error| error.detail.len());
        let reply = match result {
            // Only an interactive transaction reads an absent session as an empty database.
            Err(error) if !is_write && error.code == ErrorCode::NotFound => {
                self.send_request(&TransactionHandle::new(true), query_statements, Some(TransactionEnd::Commit)).await
            }
            result => result
                .and_then(|reply| self.decode_reply(&context, reply.into_json(), &TransactionHandle::new(!is_write))),
        };
        Ok(reply.map_err(|error| if is_write { error } else { error.mark_not_committed() })?.results)
    }

    pub async fn execute_in_transaction(
        &mut self,
        handle: &TransactionHandle,
        statements: Vec<Statement<'static>>,
    ) -> Result<RunReply> {
        self.reserve_memory(&statements)?;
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
        if !matches!(end, Some(TransactionEnd::Rollback)) {
            self.check_admitted()?;
        }
        let (transaction_id, request_index) = (handle.id.clone(), handle.request_index);
        let request = InteractiveRequest { transaction_id, request_index, statements, end, ..Default::default() };
        let (context, body) = (self.create_context(), InteractiveBody::encode(&request, handle.is_read_only)?);
        let reply = self.service.execute_interactive(&context, &body).await;
        self.total_reply_bytes += reply.as_ref().err().map_or(0, |error| error.detail.len());
        self.decode_reply(&context, reply?.into_json(), handle)
    }

    fn check_admitted(&mut self) -> Result<()> {
        self.has_refused_call = self.refusal.is_some();
        self.refusal.clone().map_or(Ok(()), Err)
    }

    /// Each call needs its own, since a context holds an idempotency key.
    fn create_context(&self) -> RequestContext {
        let options = RequestOptions { bound_sequence: self.bound_sequence, ..RequestOptions::default() };
        self.service.create_context(self.session.clone(), self.grant.clone(), options)
    }

    /// For the earlier replies and the next call's `statements`, which may repeat a stored text. It precedes that call, so
    /// that a refusal is that of statements which have not run.
    fn reserve_memory(&mut self, statements: &[Statement<'_>]) -> Result<()> {
        let max_bytes = self.get_limits().max_result_bytes;
        if self.total_reply_bytes > max_bytes {
            return Err(Error::limit_exceeded(format!(
                "the request's earlier results exceed the limit of {max_bytes} bytes"
            )));
        }
        self.last_reply_permit = None;
        let sql_bytes: usize = statements.iter().map(|statement| statement.sql.len()).sum();
        replace_charge(self.request_memory, &mut self.sql_copy_bytes, SQL_COPY_COUNT * sql_bytes)?;
        self.memory
            .reserve_bytes(&self.service.engine, self.total_reply_bytes + self.column_count * COLUMN_OVERHEAD_BYTES)
    }

    fn decode_reply(&mut self, context: &RequestContext, json: Bytes, handle: &TransactionHandle) -> Result<RunReply> {
        self.total_reply_bytes += json.len();
        self.last_reply_permit.get_or_insert_with(|| context.reply_memory.take_permit(&self.service.engine));
        let RawReply { results, transaction_id, error } = serde_json::from_slice(&json).map_err(|error| {
            Error::internal(format!("invalid reply from the session's owner: {error}")).with_outcome(Outcome::Unknown)
        })?;
        self.column_count += results.iter().map(RawResult::count_columns).sum::<usize>();
        let request_index = handle.request_index.wrapping_add(1);
        Ok(RunReply {
            results: results.into_iter().map(|result| StepResult::new(result, &json)).collect(),
            error,
            handle: transaction_id.map(|id| TransactionHandle { id: Some(id), request_index, ..*handle }),
        })
    }
}

/// `charged_bytes` is a part of `permit`, and becomes `size_bytes`.
fn replace_charge(permit: &mut Permit, charged_bytes: &mut usize, size_bytes: usize) -> Result<()> {
    permit.try_resize(permit.amount() - *charged_bytes + size_bytes)?;
    *charged_bytes = size_bytes;
    Ok(())
}
