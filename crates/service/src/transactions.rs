//! Transactions, queries and the session's journal.

use std::io::Write;
use std::sync::Arc;

use quirelog_api::PageOptions;
use quirelog_api::session::StepPage;
use quirelog_api::sql::{SessionVersion, StatementList, StepReply};
use quirelog_engine::error::{Error, ErrorCode, Result};
use quirelog_engine::journal::StepKind;
use quirelog_engine::session::{Session, Step};
use quirelog_engine::sql::{hash_statements, restore_results, shorten_results};
use quirelog_engine::{Engine, journal};
use quirelog_format::Lsn;
use quirelog_workflow::PreparedActions;
use tokio_util::task::AbortOnDropHandle;

use crate::context::RequestContext;
use crate::link::OwnerRequest;
use crate::paging::{truncate_page, validate_page_size};
use crate::reply::{Reply, ReplyMemory};
use crate::service::SessionService;
use crate::statements::{DecodedStatements, StatementRequest};

enum MigrationStatus {
    Skipped,
    /// The session was absent and no migration has created it, so an import or a clone can precede the step.
    Unverified,
    Finished(Result<()>),
}

impl SessionService {
    /// Commits the statements as one step, at most once for the context's idempotency key. It creates and migrates the
    /// session if necessary.
    pub fn execute_transaction(
        &self,
        context: &RequestContext,
        request: &StatementRequest,
    ) -> impl Future<Output = Result<Reply<StepReply>>> {
        self.router
            .route_to_owner(context, OwnerRequest::Transact(request), move || self.run_transaction(context, request))
    }

    /// Reads one committed state.
    pub async fn execute_query(
        &self,
        context: &RequestContext,
        request: &StatementRequest,
    ) -> Result<Reply<StepReply>> {
        let serve = || self.run_with_residency(context, request.options.keep_open, || self.run_query(context, request));
        self.router.route_to_owner(context, OwnerRequest::Query(request), serve).await
    }

    pub async fn list_journal(&self, context: &RequestContext, options: &PageOptions) -> Result<Reply<StepPage>> {
        let serve = || async {
            let limit = validate_page_size(options.limit)?;
            let after_lsn = match options.cursor.as_str() {
                "" => 0,
                cursor => {
                    cursor.parse().map_err(|_| Error::invalid_request(format!("cursor {cursor:?} is not valid")))?
                }
            };
            let session = self.engine.open_bound_session(context.get_read_target(), false).await?;
            let read = session.read(|step| journal::list_entries(step.get_engine_connection(), after_lsn, limit + 1));
            let mut entries = read.await?.wait().await??;
            let next_cursor = truncate_page(&mut entries, limit).map(|last| last.lsn.to_string());
            Ok(Reply::Value(StepPage { entries, next_cursor }))
        };
        self.router.route_to_owner(context, OwnerRequest::ListJournal(options), serve).await
    }

    async fn run_transaction(&self, context: &RequestContext, request: &StatementRequest) -> Result<Reply<StepReply>> {
        let (engine, key, list) = (&self.engine, &context.idempotency_key, request.statements.decode_list()?);
        let actions = self.prepare_workflow_actions(context, &list.borrow_dependent().workflows, key).await?;
        let session = engine.open_or_create_session(context.get_write_target()).await?;
        // A migration would create the session.
        if list.borrow_dependent().if_lsn.is_some() && !session.exists() {
            Box::pin(session.require_present()).await?;
        }
        let may_be_imported_later = self.registry.migrations.is_empty() && !session.exists();
        let migration = match request.skips_migrations() {
            true => MigrationStatus::Skipped,
            false => match session.migrate(&self.registry.migrations).await? {
                Ok(()) if may_be_imported_later => MigrationStatus::Unverified,
                result => MigrationStatus::Finished(result),
            },
        };
        session.warm_up_statements(&list.borrow_dependent().statements).await;
        if !session.is_busy() {
            let sender = (key.as_str(), context.has_client_key, context.token_name.as_deref());
            return commit_statements(engine, &session, sender, &context.reply_memory, list, actions, migration).await;
        }
        let (engine, queued_session, key) = (engine.clone(), session.clone(), key.clone());
        let (has_client_key, token_name) = (context.has_client_key, context.token_name.clone());
        let step = async move {
            let sender = (key.as_str(), has_client_key, token_name.as_deref());
            let reply_memory = ReplyMemory::new(queued_session.get_key());
            (
                commit_statements(&engine, &queued_session, sender, &reply_memory, list, actions, migration).await,
                reply_memory,
            )
        };
        let (result, reply_memory) = Box::pin(session.run_in_queue(step)).await;
        context.reply_memory.take_permit_from(reply_memory);
        result
    }

    async fn run_query(&self, context: &RequestContext, request: &StatementRequest) -> Result<Reply<StepReply>> {
        let (engine, decoded) = (&self.engine, request.statements.decode_list()?);
        let list = decoded.borrow_dependent();
        let session = engine.open_bound_session(context.get_read_target(), false).await?;
        let mut migration = Ok(());
        if !request.skips_migrations() {
            // A migration would create the session.
            if !session.exists() {
                session.require_present().await?;
            }
            migration = session.migrate(&self.registry.migrations).await?;
        }
        let timeline = session.get_timeline();
        let run_statements = |step: &mut Step<'_>| {
            migration.clone().and_then(|()| read_statements(engine, &context.reply_memory, step, timeline, list))
        };
        // A single statement would only repeat the query's own misses.
        let start_prefetch = || (list.statements.len() > 1).then(|| start_prefetch(&session, &decoded))?;
        session.read_with_prefetch(run_statements, Some(&start_prefetch)).await?.wait().await?
    }
}

async fn commit_statements(
    engine: &Engine,
    session: &Arc<Session>,
    (key, has_client_key, token_name): (&str, bool, Option<&str>),
    reply_memory: &ReplyMemory,
    decoded: Arc<DecodedStatements>,
    actions: Option<PreparedActions>,
    migration: MigrationStatus,
) -> Result<Reply<StepReply>> {
    let list = decoded.borrow_dependent();
    let (statements_hash, timeline) = (hash_statements(list), session.get_timeline());
    let request_hash = actions.as_ref().map_or(statements_hash, |actions| actions.extend_hash(statements_hash));
    let mut writer = actions.as_ref().map(|actions| actions.create_writer(session));
    let find_recorded_reply = |step: &mut Step<'_>| {
        let Some(recorded) = step.find_keyed_step(key, request_hash)? else { return Ok(None) };
        let mut reply = start_reply(recorded.lsn);
        reply.extend(restore_results(journal::unmark_reply(&recorded)?));
        finish_reply(engine, reply_memory, reply).map(Some)
    };
    let run_statements = |step: &mut Step<'_>| {
        if let Some(reply) = find_recorded_reply(step)? {
            return Ok(reply);
        }
        match &migration {
            MigrationStatus::Finished(result) => result.clone()?,
            MigrationStatus::Unverified if step.lsn() > Lsn(1) => step.check_no_breaking_migration()?,
            MigrationStatus::Unverified | MigrationStatus::Skipped => {}
        }
        check_version(list, SessionVersion { timeline, lsn: step.lsn().0 - 1 })?;
        let mut reply = start_reply(step.lsn());
        let results_offset = reply.len();
        step.execute_statements(&list.statements, &mut reply)?;
        append_timeline(&mut reply, timeline);
        writer.as_mut().map_or(Ok(()), |writer| writer.write_actions(step))?;
        let kind = StepKind::new("transaction", token_name);
        let mut stored_reply = shorten_results(&reply[results_offset..]);
        if !has_client_key {
            journal::mark_keyless_reply(&mut stored_reply);
        }
        step.append_keyed_journal(kind, key, request_hash, &stored_reply)?;
        finish_reply(engine, reply_memory, reply)
    };
    let gated = match session.write_with_prefetch(run_statements, Some(&|| start_prefetch(session, &decoded))).await {
        Err(error) => return Box::pin(session.replace_refusal_with_repeat(error, find_recorded_reply)).await,
        Ok(gated) => gated,
    };
    let (result, gate) = gated.split();
    if let (Ok(_), Some(writer)) = (&result, writer) {
        writer.wake_workflows();
    }
    // The next request reuses this memory while it is still in the CPU's cache.
    drop(decoded);
    if matches!(migration, MigrationStatus::Skipped) {
        Box::pin(session.reset_migrations_after_repair()).await;
    }
    gate.wait().await.and(result)
}

/// A transaction that waits for the session's lock suspends its task. A prefetch in that task would stop too, and keep
/// bulk permits that the lock's holder may need. So it gets its own task.
fn start_prefetch(session: &Arc<Session>, list: &Arc<DecodedStatements>) -> Option<AbortOnDropHandle<()>> {
    session.pages().may_read_bulk_blocks().then(|| {
        let (session, list) = (session.clone(), list.clone());
        let prefetch = async move { session.prefetch_statements(&list.borrow_dependent().statements).await };
        AbortOnDropHandle::new(tokio::spawn(prefetch))
    })
}

pub fn read_statements(
    engine: &Engine,
    reply_memory: &ReplyMemory,
    step: &mut Step<'_>,
    timeline: u64,
    list: &StatementList<'_>,
) -> Result<Reply<StepReply>> {
    if !list.workflows.is_empty() {
        return Err(Error::invalid_request("a query cannot start or signal workflows"));
    }
    check_version(list, SessionVersion { timeline, lsn: step.lsn().0 })?;
    let mut reply = start_reply(step.lsn());
    step.execute_statements(&list.statements, &mut reply)?;
    append_timeline(&mut reply, timeline);
    finish_reply(engine, reply_memory, reply)
}

/// `current` is the state that the statements start from.
fn check_version(list: &StatementList<'_>, current: SessionVersion) -> Result<()> {
    let Some(lsn) = list.if_lsn else { return Ok(()) };
    let timeline = list.if_timeline.unwrap_or_default();
    // It omits the current timeline, which a client must get from the same read as the LSN.
    let detail = if timeline != current.timeline {
        format!(
            "if_timeline is {timeline}, but the session was created again or restored since then; read it again, and pass \
             that reply's lsn as if_lsn and its timeline as if_timeline"
        )
    } else if lsn != current.lsn {
        format!("if_lsn is {lsn}, but the session's LSN is {}", current.lsn)
    } else {
        return Ok(());
    };
    Err(Error::new(ErrorCode::PreconditionFailed, detail))
}

fn start_reply(lsn: Lsn) -> Vec<u8> {
    let mut reply = Vec::with_capacity(512);
    write!(reply, r#"{{"lsn":{lsn},"results":"#).expect("writing to a vector cannot fail");
    reply
}

/// It follows the results, so the journal stores it with them, and a repeat gets it unchanged in a later timeline.
fn append_timeline(reply: &mut Vec<u8>, timeline: u64) {
    if timeline != 0 {
        write!(reply, r#","timeline":{timeline}"#).expect("writing to a vector cannot fail");
    }
}

fn finish_reply(engine: &Engine, reply_memory: &ReplyMemory, mut reply: Vec<u8>) -> Result<Reply<StepReply>> {
    reply.push(b'}');
    reply_memory.reserve_bytes(engine, reply.len()).map(|()| Reply::Json(reply.into()))
}
