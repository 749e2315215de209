//! The requests of clients' interactive transactions. docs/transactions.md specifies them.

mod body;
mod commit;
mod id;
mod reply;
mod table;

use std::sync::Arc;
use std::sync::atomic::Ordering;

pub use body::InteractiveBody;
use bytes::Bytes;
use commit::{find_commit, replace_error_with_commit, resolve_commit};
use id::TransactionId;
use quirelog_api::transaction::{InteractiveReply, InteractiveRequest, TransactionEnd};
use quirelog_engine::error::{Error, ErrorCode, Outcome, Result};
use quirelog_engine::session::{Session, TransactionAccess, TransactionOptions};
use quirelog_engine::sql::extend_hash_with_statements;
use reply::ReplyBuilder;
pub(crate) use table::TransactionTable;
use table::{AnsweredRequest, Caller, OpenTransaction};
use tokio::time::Instant;

use crate::context::RequestContext;
use crate::link::OwnerRequest;
use crate::reply::Reply;
use crate::service::SessionService;

impl SessionService {
    /// Serves one request of an interactive transaction. A retry of any request is safe.
    pub async fn execute_interactive(
        &self,
        context: &RequestContext,
        body: &InteractiveBody,
    ) -> Result<Reply<InteractiveReply>> {
        let serve = || async {
            let request = body.decode_request()?;
            let caller = Caller { token_id: context.token_id, is_read_only: body.is_read_only };
            let reply = match &request.transaction_id {
                None => self.begin_transaction(context, &request, caller).await,
                Some(id) => self.continue_transaction(context, &request, caller, TransactionId::parse(id)?).await,
            };
            reply.map(Reply::Json)
        };
        let result = self.router.route_to_owner(context, OwnerRequest::Interactive(body), serve).await;
        result.map_err(|error| if allows_rerun(&error) { error.mark_not_committed() } else { error })
    }

    async fn begin_transaction(
        &self,
        context: &RequestContext,
        request: &InteractiveRequest<'_>,
        caller: Caller,
    ) -> Result<Bytes> {
        if request.end == Some(TransactionEnd::Rollback) {
            return Ok(ReplyBuilder::new(b"[]").finish());
        }
        let target = if caller.is_read_only { context.get_read_target() } else { context.get_write_target() };
        let (session, key) = (self.engine.open_or_create_session(target).await?, &context.idempotency_key);
        let mut open = match self.open_transaction(&session, request, caller).await {
            Err(error) if !caller.is_read_only => return replace_error_with_commit(&session, key, error).await,
            result => result?,
        };
        if request.end == Some(TransactionEnd::Commit) {
            return self.commit_transaction(context, &mut open, request, caller.is_read_only, key).await;
        }
        let (reply, is_open) = match execute_request(context, &mut open, request).await {
            Err(error) if error.code == ErrorCode::HotTierFull && context.has_client_key => {
                return replace_error_with_commit(&session, key, error).await;
            }
            result => result?,
        };
        // The lookup follows the statements, so that it finds any commit whose effects they have seen.
        if context.has_client_key
            && !caller.is_read_only
            && let Some(recorded) = find_commit(&session, key).await?
        {
            return Ok(recorded);
        }
        if is_open {
            self.transactions.insert_transaction(open, caller, self.engine.config.limits.transaction_idle_timeout);
        }
        reply
    }

    async fn open_transaction(
        &self,
        session: &Arc<Session>,
        request: &InteractiveRequest<'_>,
        caller: Caller,
    ) -> Result<OpenTransaction> {
        let access = match (caller.is_read_only, request.conflict_count) {
            (true, _) => TransactionAccess::ReadOnly,
            (false, Some(conflict_count)) => TransactionAccess::Rerunnable { conflict_count },
            (false, None) => TransactionAccess::Locking,
        };
        let migrations = &self.registry.migrations;
        let defers_migrations = !caller.is_read_only && session.is_created_by_migration(migrations);
        // A migration would create the session.
        if !defers_migrations && (session.exists() || !caller.is_read_only) {
            session.require_migrations(migrations).await?;
        }
        let mut transaction = session.begin_transaction(TransactionOptions {
            access,
            time_ms: None,
            is_gated: true,
            always_takes_turn: false,
        })?;
        if defers_migrations {
            transaction.defer_migrations(migrations);
        }
        Ok(OpenTransaction {
            id: TransactionId::generate(session, self.engine.clock.now_ms()),
            transaction,
            may_be_imported_later: !defers_migrations && !session.exists(),
            last_request: None,
            last_used_at: Instant::now(),
        })
    }

    async fn continue_transaction(
        &self,
        context: &RequestContext,
        request: &InteractiveRequest<'_>,
        caller: Caller,
        id: TransactionId,
    ) -> Result<Bytes> {
        let Some(slot) = self.transactions.find_slot(&context.session, id, caller)? else {
            return self.answer_for_ended(context, request, caller, id).await;
        };
        let mut guard = slot.lock().await;
        guard.take_if(|open| {
            open.transaction.get_session().is_closed() || request.end == Some(TransactionEnd::Rollback)
        });
        let Some(open) = &mut *guard else {
            self.transactions.remove_entry(&context.session, id);
            drop(guard);
            return self.answer_for_ended(context, request, caller, id).await;
        };
        if let Some(reply) = find_repeated_reply(open, request)? {
            return Ok(reply);
        }
        let (result, is_open) = if request.end == Some(TransactionEnd::Commit) {
            // If this future is dropped, the transaction ends, and a retry learns its outcome from the journal.
            let mut open = guard.take().expect("the slot was checked under the same lock");
            let result =
                self.commit_transaction(context, &mut open, request, caller.is_read_only, &get_key(context, id)).await;
            let is_open =
                result.as_ref().is_err_and(|error| error.is_retryable() && error.outcome == Outcome::NotCommitted);
            *guard = Some(open);
            (result, is_open)
        } else {
            execute_request(context, open, request).await.unwrap_or_else(|error| (Err(error), true))
        };
        match &mut *guard {
            Some(open) if is_open => open.last_used_at = Instant::now(),
            _ => {
                *guard = None;
                self.transactions.remove_entry(&context.session, id);
            }
        }
        result
    }

    /// Answers a request for a transaction that is not open.
    async fn answer_for_ended(
        &self,
        context: &RequestContext,
        request: &InteractiveRequest<'_>,
        caller: Caller,
        id: TransactionId,
    ) -> Result<Bytes> {
        if request.end == Some(TransactionEnd::Rollback) {
            return Ok(ReplyBuilder::new(b"[]").finish());
        }
        let resolve = async {
            let session = self.engine.open_bound_session(context.get_read_target(), true).await?;
            id.check_incarnation(&session)?;
            resolve_commit(&session, &get_key(context, id)).await
        };
        if !caller.is_read_only
            && let Some(reply) = resolve.await.map_err(|error| error.with_outcome(Outcome::Unknown))?
        {
            let reject = || Error::invalid_request(format!("transaction {id} has already committed"));
            return request.end.map(|_| reply).ok_or_else(reject);
        }
        let idle_timeout = self.engine.config.limits.transaction_idle_timeout;
        // Only a commit has the key under which the journal shows the outcome.
        let state = if request.end.is_some() { "is not open and has not committed" } else { "is not open" };
        let detail = format!(
            "transaction {id} {state}: its session changed owners, it was idle for {idle_timeout:?}, or it had ended"
        );
        Err(Error::new(ErrorCode::TransactionLost, detail))
    }
}

/// Whether the transaction has not committed and never will, which also covers every earlier attempt.
fn allows_rerun(error: &Error) -> bool {
    matches!(error.code, ErrorCode::TransactionConflict | ErrorCode::TransactionLost)
}

/// The key of the transaction's commit. A generated key would differ in the client's retry.
fn get_key(context: &RequestContext, id: TransactionId) -> String {
    if context.has_client_key { context.idempotency_key.clone() } else { id.uuid.to_string() }
}

fn hash_request(request: &InteractiveRequest<'_>) -> u64 {
    extend_hash_with_statements(request.deferred_count as u64, &request.statements)
}

/// Returns `None` for the transaction's next request.
fn find_repeated_reply(open: &OpenTransaction, request: &InteractiveRequest<'_>) -> Result<Option<Bytes>> {
    let (last, index) = (open.last_request.as_ref().expect("the begin has been answered"), request.request_index);
    if index == last.index + 1 {
        return Ok(None);
    }
    if index == last.index && request.end.is_none() && hash_request(request) == last.hash {
        return Ok(Some(last.reply.clone()));
    }
    Err(Error::invalid_request(format!(
        "request_index is {index}, but the next new request must have {}",
        last.index + 1
    )))
}

/// Returns the reply, and whether the transaction is still open. After an outer error it is unchanged.
async fn execute_request(
    context: &RequestContext,
    open: &mut OpenTransaction,
    request: &InteractiveRequest<'_>,
) -> Result<(Result<Bytes>, bool)> {
    let execution = open.transaction.execute(&request.statements, request.deferred_count).await?;
    context.is_reply_urgent.store(open.transaction.is_blocking_others(), Ordering::Relaxed);
    let mut reply = ReplyBuilder::new(&execution.results);
    if execution.is_open {
        reply = reply.add_field("transaction_id", &open.id.to_string());
    }
    let reply = match execution.error {
        Some(error) if allows_rerun(&error) => return Ok((Err(error), false)),
        Some(error) => reply.add_field("error", &error.to_problem(false)).finish(),
        None => reply.finish(),
    };
    open.last_request =
        Some(AnsweredRequest { index: request.request_index, hash: hash_request(request), reply: reply.clone() });
    open.last_used_at = Instant::now();
    Ok((Ok(reply), execution.is_open))
}
