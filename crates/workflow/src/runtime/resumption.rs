//! Continues the workflows that only other code can continue: those that wait for a worker, and those that a release has
//! paused, because it panicked or did not match their journals.
//!
//! A session's code changes only with its owner, or with a worker that brings new code. So each such session is checked
//! once for each assignment of its slot and each generation of the workers' code. A workflow that hung is left to an operator.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use quirelog_engine::error::{Error, ErrorCode, Result};
use quirelog_engine::session::Session;
use quirelog_format::{SessionId, SessionUid, ShardId};
use quirelog_protocol::shard::{Query, Reply, SessionFilter};
use rustc_hash::FxHashMap;
use tokio::time::timeout;

use super::crashes::run_monitored;
use super::dry_run::replay_journal;
use super::worker_waits::wake_runnable_workflows;
use super::{Runtime, Task, wake_task};
use crate::Status;
use crate::entry::{Defect, is_code_mismatch};
use crate::operations::Exit;
use crate::tables;
use crate::tables::lifecycle::{self, PausedWorkflow};

/// Keeps a scan out of the first moments of a failover, and paces the retries after an error.
const SCAN_DELAY: Duration = Duration::from_secs(1);
/// A former owner can still pause a workflow after the scan that followed the change of the map.
const RESCAN_INTERVAL: Duration = Duration::from_secs(30);
const PAGE_SESSION_COUNT: u32 = 1_000;
const REPLAY_CONCURRENCY: usize = 8;
/// A wake-up mostly waits for its commit.
const WAKE_CONCURRENCY: usize = 64;

/// By session, the version of the slot assignment under which it was checked, and the incarnation that was checked.
type CheckedSessions = FxHashMap<SessionId, (u64, SessionUid)>;

/// Each has its own scan, since the check of a paused workflow needs a replay.
const FILTERS: [SessionFilter; 2] = [SessionFilter::AwaitsWorker, SessionFilter::HasPausedWorkflows];

pub async fn resume_matching_workflows(runtime: Arc<Runtime>) {
    join_all(FILTERS.map(|filter| repeat_scans(&runtime, filter))).await;
}

impl Runtime {
    /// Returns once every workflow that the current code can continue is due.
    pub async fn scan_stopped_workflows(self: &Arc<Self>) -> Result<()> {
        for (filter, shard) in FILTERS
            .into_iter()
            .flat_map(|filter| self.engine.list_shards().map(move |shard| (filter, shard)))
            .collect::<Vec<_>>()
        {
            scan_shard(self, shard, filter, &mut CheckedSessions::default()).await?;
        }
        Ok(())
    }
}

async fn repeat_scans(runtime: &Arc<Runtime>, filter: SessionFilter) {
    let (membership, mut code_generation) = (&runtime.engine.membership, runtime.workers.watch_code_generation());
    let mut checked_sessions = CheckedSessions::default();
    let mut has_new_code = false;
    loop {
        has_new_code = has_new_code || timeout(SCAN_DELAY, code_generation.changed()).await.is_ok();
        if std::mem::take(&mut has_new_code) {
            checked_sessions.clear();
        }
        let routes = membership.get_routes().clone();
        let mut is_complete = true;
        for shard in runtime.engine.list_shards() {
            if let Err(error) = scan_shard(runtime, shard, filter, &mut checked_sessions).await {
                tracing::debug!(%error, ?filter, "cannot check the stopped workflows of a shard");
                is_complete &= !error.is_retryable();
            }
        }
        checked_sessions.retain(|id, _| runtime.engine.is_owner(id));
        if is_complete {
            tokio::select! {
                biased;
                _ = code_generation.changed() => has_new_code = true,
                _ = timeout(RESCAN_INTERVAL, membership.wait_for_routes(|newer| newer.has_gained_slots(&routes))) => {}
            }
        }
    }
}

/// Continues after the error of a session, and returns the last one.
async fn scan_shard(
    runtime: &Arc<Runtime>,
    shard: ShardId,
    filter: SessionFilter,
    checked_sessions: &mut CheckedSessions,
) -> Result<()> {
    let engine = &runtime.engine;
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
            .map(|(id, version)| async move { check_session(runtime, &id, filter).await.map(|()| (id, version)) })
            .buffer_unordered(if filter == SessionFilter::AwaitsWorker {
                WAKE_CONCURRENCY
            } else {
                REPLAY_CONCURRENCY
            });
        while let Some(check) = checks.next().await {
            result = check.map(|checked| checked_sessions.extend([checked])).and(result);
        }
        let Some(last) = statuses.get(PAGE_SESSION_COUNT as usize - 1) else { return result };
        after = Some(last.session.clone());
    }
}

async fn check_session(runtime: &Arc<Runtime>, id: &SessionId, filter: SessionFilter) -> Result<()> {
    let session = runtime.engine.open_session(id, false).await?;
    if filter == SessionFilter::AwaitsWorker {
        return wake_runnable_workflows(runtime, &session).await;
    }
    let mut after_key = 0;
    while let Some(PausedWorkflow { key, name, reason, release }) =
        session.read_ungated(|step| lifecycle::find_next_paused(step.get_engine_connection(), after_key)).await?
    {
        after_key = key;
        let is_mismatch = is_code_mismatch(&reason);
        let excluded_builds =
            Vec::from_iter(release.as_ref().and_then(|release| release.build_id.clone()).filter(|_| !is_mismatch));
        let has_other_code = match runtime.registry.get_definition(&name) {
            Some(_) => is_mismatch || release.is_some_and(|release| release != runtime.registry.release),
            None => {
                (is_mismatch || release.is_some()) && runtime.workers.has_worker(id.as_str(), &name, &excluded_builds)
            }
        };
        if has_other_code {
            resume_if_matching(runtime, &session, key, &reason, excluded_builds).await?;
        }
    }
    Ok(())
}

async fn resume_if_matching(
    runtime: &Arc<Runtime>,
    session: &Arc<Session>,
    key: i64,
    reason: &str,
    excluded_builds: Vec<String>,
) -> Result<()> {
    let Some(row) = session.read_ungated(|step| lifecycle::find_by_key(step.get_engine_connection(), key)).await?
    else {
        return Ok(());
    };
    let replay = || async { Ok(replay_journal(runtime, session, &row, None, excluded_builds).await?.exit) };
    match run_monitored(runtime, session, key, replay).await {
        // The replay keeps ending workers, or no worker can replay this journal.
        Err(error) if error.code == ErrorCode::InvalidRequest => return Ok(()),
        Err(error) => return Err(error),
        // The reason of a bug stays, since another build's mismatch does not show that it is fixed.
        Ok(Ok(Some(Exit::Paused(Defect(new_reason)))))
            if new_reason != reason && is_code_mismatch(reason) && is_code_mismatch(&new_reason) =>
        {
            return replace_reason(session, key, reason, &new_reason).await;
        }
        Ok(Err(_) | Ok(Some(Exit::Paused(_)))) => return Ok(()),
        Ok(Ok(_)) => {}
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

/// It has no effect if the workflow is no longer paused for `reason`.
async fn replace_reason(session: &Session, key: i64, reason: &str, new_reason: &str) -> Result<()> {
    let write = session.write(|step| {
        step.remove_size_limit();
        let db = step.get_engine_connection();
        let paused =
            lifecycle::find_next_paused(db, key - 1)?.filter(|paused| paused.key == key && paused.reason == reason);
        if let Some((paused, row)) = paused.zip(lifecycle::find_by_key(db, key)?) {
            row.mark_paused(db, new_reason, paused.release.as_ref())?;
        }
        tables::update_summary(step)
    });
    write.await?.into_ungated()
}
