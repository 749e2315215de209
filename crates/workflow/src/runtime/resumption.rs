//! Resumes the workflows that were paused by other code than this process's: a release that panicked, or that did not
//! match their journals.
//!
//! A session's code changes only with its owner, so each session with paused workflows is checked once for each
//! assignment of its slot. A workflow that hung is left to an operator.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use quirelog_engine::error::{Error, Result};
use quirelog_engine::session::Session;
use quirelog_format::{SessionId, SessionUid, ShardId};
use quirelog_protocol::shard::{Query, Reply, SessionFilter};
use rustc_hash::FxHashMap;
use tokio::time::{sleep, timeout};

use super::crashes::run_monitored;
use super::dry_run::replay_journal;
use super::{Runtime, Task, wake_task};
use crate::Status;
use crate::entry::is_code_mismatch;
use crate::operations::Exit;
use crate::tables;
use crate::tables::lifecycle::{self, PausedWorkflow};

/// Keeps a scan out of the first moments of a failover, and paces the retries after an error.
const SCAN_DELAY: Duration = Duration::from_secs(1);
/// A former owner can still pause a workflow after the scan that followed the change of the map.
const RESCAN_INTERVAL: Duration = Duration::from_secs(30);
const PAGE_SESSION_COUNT: u32 = 1_000;
const SESSION_CONCURRENCY: usize = 8;

/// By session, the version of the slot assignment under which it was checked, and the incarnation that was checked.
type CheckedSessions = FxHashMap<SessionId, (u64, SessionUid)>;

pub async fn resume_matching_workflows(runtime: Arc<Runtime>) {
    let membership = &runtime.engine.membership;
    let mut checked_sessions = CheckedSessions::default();
    loop {
        sleep(SCAN_DELAY).await;
        let map_version = membership.get_routes().map.version;
        let mut is_complete = true;
        for shard in runtime.engine.list_shards() {
            if let Err(error) = scan_shard(&runtime, shard, &mut checked_sessions).await {
                tracing::debug!(%error, "cannot check the paused workflows of a shard");
                is_complete &= !error.is_retryable();
            }
        }
        checked_sessions.retain(|id, _| runtime.engine.is_owner(id));
        if is_complete {
            _ = timeout(RESCAN_INTERVAL, membership.wait_for_routes(|routes| routes.map.version != map_version)).await;
        }
    }
}

/// Continues after the error of a session, and returns the last one.
async fn scan_shard(runtime: &Arc<Runtime>, shard: ShardId, checked_sessions: &mut CheckedSessions) -> Result<()> {
    let (engine, filter) = (&runtime.engine, SessionFilter::HasPausedWorkflows);
    let (mut after, mut result) = (None, Ok(()));
    loop {
        let query = Query::ListSessions { prefix: String::new(), after, filter, limit: PAGE_SESSION_COUNT };
        let Reply::Sessions(statuses) = engine.store.query(shard, query).await? else {
            return Err(Error::from_unexpected_reply("ListSessions"));
        };
        let unchecked_sessions: Vec<_> = (statuses.iter().filter(|status| engine.is_owner(&status.session)))
            .map(|status| {
                let version = engine.membership.get_routes().get_assignment(&status.session).version;
                (status.session.clone(), (version, status.uid))
            })
            .filter(|(id, version)| checked_sessions.get(id) != Some(version))
            .collect();
        let mut checks = stream::iter(unchecked_sessions)
            .map(|(id, version)| async move { check_session(runtime, &id).await.map(|()| (id, version)) })
            .buffer_unordered(SESSION_CONCURRENCY);
        while let Some(check) = checks.next().await {
            result = check.map(|checked| checked_sessions.extend([checked])).and(result);
        }
        let Some(last) = statuses.get(PAGE_SESSION_COUNT as usize - 1) else { return result };
        after = Some(last.session.clone());
    }
}

async fn check_session(runtime: &Arc<Runtime>, id: &SessionId) -> Result<()> {
    let session = runtime.engine.open_session(id, false).await?;
    let mut after_key = 0;
    while let Some(PausedWorkflow { key, name, reason, release }) =
        session.read_ungated(|step| lifecycle::find_next_paused(step.get_engine_connection(), after_key)).await?
    {
        after_key = key;
        let is_other_code =
            is_code_mismatch(&reason) || release.is_some_and(|release| release != runtime.registry.release);
        if is_other_code && runtime.registry.get_definition(&name).is_some() {
            resume_if_matching(runtime, &session, key, &reason).await?;
        }
    }
    Ok(())
}

async fn resume_if_matching(runtime: &Arc<Runtime>, session: &Arc<Session>, key: i64, reason: &str) -> Result<()> {
    let Some(row) = session.read_ungated(|step| lifecycle::find_by_key(step.get_engine_connection(), key)).await?
    else {
        return Ok(());
    };
    let replay = || async { Ok(replay_journal(runtime, session, &row, None).await?.exit) };
    if matches!(run_monitored(runtime, session, key, replay).await?, Err(_) | Ok(Some(Exit::Paused(_)))) {
        return Ok(());
    }
    let write = session.write(|step| {
        step.remove_size_limit();
        let row = lifecycle::find_by_key(step.get_engine_connection(), key)?.filter(|row| row.status == Status::Paused);
        let Some(row) = row else { return Ok(false) };
        row.mark_running(step.get_engine_connection(), step.now_ms())?;
        tables::update_summary(step).map(|()| true)
    });
    if write.await?.wait().await?? {
        metrics::counter!("quirelog_workflow_automatic_resumes_total").increment(1);
        tracing::info!(session = %session.id(), reason, "resumed a workflow that other code had paused");
        wake_task(runtime, session, Task::Execute(key));
    }
    Ok(())
}
