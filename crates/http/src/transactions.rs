//! Transactions, queries and the session's journal.

use std::io::Write;
use std::sync::Arc;

use quirelog_api::sql::StatementList;
use quirelog_engine::Engine;
use quirelog_engine::error::{Error, Result};
use quirelog_engine::journal;
use quirelog_engine::session::{Session, Step};
use quirelog_engine::sql::{hash_statements, restore_results, shorten_results, validate_statements};
use quirelog_format::Lsn;
use serde::Deserialize;
use serde_json::json;
use tokio_util::task::AbortOnDropHandle;

use super::body::reserve_parsed_memory;
use super::migrations::{migrate_existing_session, skips_migrations};
use super::request::parse_body;
use super::{Response, Router, SessionRequest, build_json_response, build_raw_json_response};

const DEFAULT_PAGE_SIZE: u32 = 1_000;
const MAX_PAGE_SIZE: u32 = 10_000;

enum MigrationStatus {
    Skipped,
    /// The session was absent and no migration has created it, so an import or a clone can precede the step.
    Unverified,
    Finished(Result<()>),
}

pub async fn run_transaction(router: &Router, request: &SessionRequest) -> Result<Response> {
    let (engine, list, skips_migrations) = (&router.engine, parse_statements(request)?, skips_migrations(request)?);
    let session = engine.open_or_create_session(request.get_target()).await?;
    if request.has_unbound_key && session.pages().last_delete().is_some() {
        Box::pin(engine.check_deleted_key(&session, &request.idempotency_key)).await?;
    }
    let may_be_imported_later = router.registry.migrations.is_empty() && !session.exists();
    let migration = match skips_migrations {
        true => MigrationStatus::Skipped,
        false => match session.migrate(&router.registry.migrations).await? {
            Ok(()) if may_be_imported_later => MigrationStatus::Unverified,
            result => MigrationStatus::Finished(result),
        },
    };
    session.warm_up_statements(&list.statements).await;
    if !session.is_busy() {
        return commit_statements(engine, &session, request, list, migration).await;
    }
    drop(list);
    let (engine, queued_session, copy) = (engine.clone(), session.clone(), request.copy_without_upload());
    let step = async move {
        let result = match copy.parse_body() {
            Ok(list) => commit_statements(&engine, &queued_session, &copy, list, migration).await,
            Err(error) => Err(error),
        };
        (result, copy.reply_memory)
    };
    let (result, reply_memory) = Box::pin(session.run_in_queue(step)).await;
    request.reply_memory.take_permit_from(reply_memory);
    result
}

async fn commit_statements(
    engine: &Engine,
    session: &Arc<Session>,
    request: &SessionRequest,
    list: StatementList<'_>,
    migration: MigrationStatus,
) -> Result<Response> {
    let (key, request_hash) = (&request.idempotency_key, hash_statements(&list));
    let run_statements = |step: &mut Step<'_>| {
        if let Some(recorded) = step.find_keyed_step(key, request_hash)? {
            let mut reply = start_reply(recorded.lsn);
            reply.extend(restore_results(&recorded.reply));
            return finish_reply(engine, request, reply);
        }
        match &migration {
            MigrationStatus::Finished(result) => result.clone()?,
            MigrationStatus::Unverified if step.lsn() > Lsn(1) => step.check_no_breaking_migration()?,
            MigrationStatus::Unverified | MigrationStatus::Skipped => {}
        }
        let mut reply = start_reply(step.lsn());
        let results_offset = reply.len();
        step.execute_statements(&list.statements, &mut reply)?;
        step.append_keyed_journal("transaction", key, request_hash, &shorten_results(&reply[results_offset..]))?;
        finish_reply(engine, request, reply)
    };
    let gated = session.write_with_prefetch(run_statements, Some(&|| start_prefetch(session, request))).await?;
    // The next request reuses this memory while it is still in the CPU's cache.
    drop(list);
    if matches!(migration, MigrationStatus::Skipped) {
        Box::pin(session.reset_migration_state()).await;
    }
    Ok(build_raw_json_response(gated.wait().await??))
}

/// A transaction that waits for the session's lock suspends its task. A prefetch in that task would stop too, and keep
/// bulk permits that the lock's holder may need. So it gets its own task, and its own copy of the statements.
fn start_prefetch(session: &Arc<Session>, request: &SessionRequest) -> Option<AbortOnDropHandle<()>> {
    if !session.pages().has_bulk_packs() {
        return None;
    }
    let (session, body) = (session.clone(), request.body.clone());
    let mut permit = session.get_admission().request_memory.create_permit(session.get_key());
    reserve_parsed_memory(&body, &mut permit).ok()?;
    Some(AbortOnDropHandle::new(tokio::spawn(async move {
        let _permit = permit;
        if let Ok(StatementList { statements }) = parse_body(&body) {
            session.prefetch_statements(&statements).await;
        }
    })))
}

pub async fn run_query(router: &Router, request: &SessionRequest) -> Result<Response> {
    let (engine, list) = (&router.engine, parse_statements(request)?);
    let session = engine.open_bound_session(request.get_target(), false).await?;
    let migration =
        if skips_migrations(request)? { Ok(()) } else { migrate_existing_session(router, &session).await? };
    let run_statements =
        |step: &mut Step<'_>| migration.clone().and_then(|()| execute_query(engine, request, step, &list));
    // A single statement would only repeat the query's own misses.
    let start_prefetch = || (list.statements.len() > 1).then(|| start_prefetch(&session, request))?;
    let query = session.read_with_prefetch(run_statements, Some(&start_prefetch));
    query.await?.wait().await?
}

pub fn parse_statements(request: &SessionRequest) -> Result<StatementList<'_>> {
    let list: StatementList = request.parse_body()?;
    validate_statements(&list)?;
    Ok(list)
}

pub fn execute_query(
    engine: &Engine,
    request: &SessionRequest,
    step: &mut Step<'_>,
    list: &StatementList<'_>,
) -> Result<Response> {
    let mut reply = start_reply(step.lsn());
    step.execute_statements(&list.statements, &mut reply)?;
    finish_reply(engine, request, reply).map(build_raw_json_response)
}

#[derive(Deserialize, schemars::JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct JournalQuery {
    #[serde(default)]
    cursor: String,
    limit: Option<u32>,
}

pub async fn list_journal(engine: &Arc<Engine>, request: &SessionRequest) -> Result<Response> {
    let query: JournalQuery = request.parse_query()?;
    let limit = validate_page_size(query.limit)?;
    let after_lsn = match query.cursor.as_str() {
        "" => 0,
        cursor => cursor.parse().map_err(|_| Error::invalid_request(format!("cursor {cursor:?} is not valid")))?,
    };
    let session = engine.open_bound_session(request.get_target(), false).await?;
    let gated = session.read(|step| journal::list_entries(step.get_engine_connection(), after_lsn, limit + 1)).await?;
    let mut entries = gated.wait().await??;
    let next_cursor = truncate_page(&mut entries, limit).map(|last| last.lsn.to_string());
    Ok(build_json_response(&json!({"entries": entries, "next_cursor": next_cursor})))
}

pub fn validate_page_size(limit: Option<u32>) -> Result<u32> {
    match limit.unwrap_or(DEFAULT_PAGE_SIZE) {
        limit @ 1..=MAX_PAGE_SIZE => Ok(limit),
        limit => Err(Error::invalid_request(format!("limit must be 1 to {MAX_PAGE_SIZE}, but is {limit}"))),
    }
}

/// Cuts `items` to `limit`, and returns the last one that is kept if any was cut.
pub fn truncate_page<T>(items: &mut Vec<T>, limit: u32) -> Option<&T> {
    let has_more = items.len() > limit as usize;
    items.truncate(limit as usize);
    items.last().filter(|_| has_more)
}

fn start_reply(lsn: Lsn) -> Vec<u8> {
    let mut reply = Vec::with_capacity(512);
    write!(reply, r#"{{"lsn":{lsn},"results":"#).expect("writing to a vector cannot fail");
    reply
}

fn finish_reply(engine: &Engine, request: &SessionRequest, mut reply: Vec<u8>) -> Result<Vec<u8>> {
    reply.push(b'}');
    request.reply_memory.reserve_bytes(engine, reply.len()).map(|()| reply)
}
