//! The commit of a client's interactive transaction, and its record in the journal.

use bytes::Bytes;
use quirelog_api::transaction::{InteractiveRequest, TransactionCommit};
use quirelog_engine::error::{Error, ErrorCode, Result};
use quirelog_engine::journal::{StepKind, unmark_reply};
use quirelog_engine::session::{Ending, Session, Step};
use quirelog_engine::sql::{restore_results, shorten_results};
use quirelog_format::Lsn;

use super::reply::ReplyBuilder;
use super::table::OpenTransaction;
use crate::context::RequestContext;
use crate::service::SessionService;

/// The stored hash of every interactive transaction, since another run of a function may send other statements.
const REQUEST_HASH: u64 = u64::from_le_bytes(*b"interact");

impl SessionService {
    /// After a retryable error that is `NotCommitted`, `open` can still commit.
    pub(super) async fn commit_transaction(
        &self,
        context: &RequestContext,
        open: &mut OpenTransaction,
        request: &InteractiveRequest<'_>,
        is_read_only: bool,
        key: &str,
    ) -> Result<Bytes> {
        match self.run_commit(context, open, request, is_read_only, key).await {
            Err(error) if !is_read_only => replace_error_with_commit(open.transaction.get_session(), key, error).await,
            result => result,
        }
    }

    async fn run_commit(
        &self,
        context: &RequestContext,
        open: &mut OpenTransaction,
        request: &InteractiveRequest<'_>,
        is_read_only: bool,
        key: &str,
    ) -> Result<Bytes> {
        let (statements, deferred_count) = (&*request.statements, request.deferred_count);
        let session = open.transaction.get_session().clone();
        let needs_record = request.output.is_some() || !request.workflows.is_empty();
        let build_reply = |results: &[u8], Lsn(lsn)| {
            let commit = TransactionCommit { lsn, timeline: session.get_timeline(), output: request.output.clone() };
            ReplyBuilder::new(results).add_field("commit", &commit).finish()
        };
        // Without a write, the transaction is serialized at the state that it read, and needs no validation.
        if let Some(lsn) = open.transaction.get_read_only_lsn().filter(|_| statements.is_empty() && !needs_record) {
            let has_key = context.has_client_key && !is_read_only;
            let recorded = if has_key { find_commit(&session, key).await? } else { None };
            return Ok(recorded.unwrap_or_else(|| build_reply(b"[]", lsn)));
        }
        if is_read_only || (!needs_record && open.transaction.is_preview_sufficient(statements)) {
            let execution = open.transaction.execute(statements, deferred_count).await?;
            execution.error.map_or(Ok(()), Err)?;
            if let Some(lsn) = open.transaction.get_read_only_lsn() {
                return Ok(build_reply(&execution.results, lsn));
            }
            open.transaction.commit_migrations().await?;
            let detail =
                "a query has written to the absent session; nothing has committed, so run the transaction again";
            return Err(Error::new(ErrorCode::TransactionConflict, detail));
        }
        let actions = self.prepare_workflow_actions(context, &request.workflows, key).await?;
        open.transaction.commit_migrations().await?;
        let mut writer = actions.as_ref().map(|actions| actions.create_writer(&session));
        let may_be_imported_later = open.may_be_imported_later;
        let write_step = |step: &mut Step<'_>| {
            if let Some(reply) = find_recorded_reply(step, key)? {
                return Ok((reply, false));
            }
            let results = step.take_transaction_result()?;
            if may_be_imported_later && step.lsn() > Lsn(1) {
                step.check_no_breaking_migration()?;
            }
            if !step.has_transaction_written() && !needs_record {
                return Ok((build_reply(&results, Lsn(step.lsn().0 - 1)), false));
            }
            let reply = build_reply(&results, step.lsn());
            context.reply_memory.reserve_bytes(&self.engine, reply.len())?;
            writer.as_mut().map_or(Ok(()), |writer| writer.write_actions(step))?;
            let kind = StepKind::new("transaction", context.token_name.as_deref());
            step.append_keyed_journal(kind, key, REQUEST_HASH, &shorten_results(&reply))?;
            Ok::<_, Error>((reply, true))
        };
        let (result, gate) =
            open.transaction.finish(Ending::Commit { statements, deferred_count }, write_step).await?.split();
        if let (Ok((_, true)), Some(writer)) = (&result, writer) {
            writer.wake_workflows();
        }
        gate.wait().await.and(result).map(|(reply, _)| reply)
    }
}

/// Returns the reply to the durable commit under `key`, if the session has one by now.
pub(super) async fn find_commit(session: &Session, key: &str) -> Result<Option<Bytes>> {
    if !session.exists() {
        return Ok(None);
    }
    let Some(reply) = session.read_ungated(|step| find_recorded_reply(step, key)).await? else { return Ok(None) };
    session.confirm().await?.wait().await.map(|_| Some(reply))
}

/// Migrations and statements run before the lookup of `key`, and can fail because of the effects of a commit under it. A
/// final `error` would then tell the client that nothing has committed.
pub(super) async fn replace_error_with_commit(session: &Session, key: &str, error: Error) -> Result<Bytes> {
    if error.is_retryable() {
        return session.replace_refusal_with_repeat(error, |step| find_recorded_reply(step, key)).await;
    }
    let recorded = find_commit(session, key).await;
    recorded.map_err(|lookup_error| lookup_error.with_outcome(error.outcome))?.ok_or(error)
}

/// As `find_commit`, but `None` is final for a transaction that is no longer open: the write lock awaits a commit in
/// progress, and the gate proves that no later owner has one.
pub(super) async fn resolve_commit(session: &Session, key: &str) -> Result<Option<Bytes>> {
    let find_reply = |step: &mut Step<'_>| find_recorded_reply(step, key);
    match session.write(find_reply).await {
        Ok(gated) => gated.wait().await?,
        Err(error) => session.replace_refusal_with_repeat(error, find_reply).await.map(Some),
    }
}

fn find_recorded_reply(step: &mut Step<'_>, key: &str) -> Result<Option<Bytes>> {
    let Some(recorded) = step.find_keyed_step(key, REQUEST_HASH)? else { return Ok(None) };
    Ok(Some(restore_results(unmark_reply(&recorded)?).into()))
}
