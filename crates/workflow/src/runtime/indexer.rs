//! Indexes this process's sessions once their workflows have stopped changing, so that no step pays for the index. The
//! shards list those that they lack, which covers a crashed owner, an upgrade and a restore alike. A session that is closed
//! after its timer is indexed before that, so that it need not be opened again.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use quirelog_engine::Engine;
use quirelog_engine::error::{Error, Result};
use quirelog_engine::session::Session;
use quirelog_format::{SessionId, SessionUid, ShardId};
use quirelog_protocol::shard::{Command, IndexedWorkflows, Ownership, Query, Reply};
use tokio::time::sleep;

use crate::search_index::read_indexed_workflows;

const LISTING_LIMIT: u32 = 1_024;
/// An offloaded session waits for the bucket, which takes no CPU time.
const CONCURRENCY: usize = 8;
/// The rows of woken sessions are sent at multiples of this interval, so that they share packets and log entries. Each waits
/// for at least one, because the shard ignores rows until its leader has moved their commit from its buffer to the log.
const WOKEN_INDEX_INTERVAL_MS: u64 = 250;

/// Each stale session with its revision.
type StaleSessions = BTreeMap<SessionUid, (SessionId, u32)>;

pub async fn index_idle_sessions(engine: Arc<Engine>) {
    let mut previous = StaleSessions::new();
    loop {
        sleep(engine.config.workflow_index_interval).await;
        let mut current = StaleSessions::new();
        for shard in engine.list_shards() {
            if let Err(error) = list_stale_sessions(&engine, shard, &mut current).await {
                tracing::debug!(%shard, %error, "cannot list the sessions that the index of workflows lacks");
            }
        }
        let unchanged = current.extract_if(.., |uid, session| previous.get(uid) == Some(session));
        let ids: Vec<_> = unchanged.map(|(_, (id, _))| id).collect();
        previous = current;
        let engine = &engine;
        let indexing = stream::iter(ids).for_each_concurrent(CONCURRENCY, |id| async move {
            if let Err(error) = engine.visit_session(&id, || index_session(engine, &id)).await {
                tracing::debug!(session = %id, %error, "cannot index the session's workflows");
            }
        });
        indexing.await;
    }
}

async fn list_stale_sessions(engine: &Engine, shard: ShardId, sessions: &mut StaleSessions) -> Result<()> {
    let (slots, mut after) = (engine.list_owned_slots(shard), None);
    while !slots.is_empty() {
        let query = Query::ListUnindexed { slots: slots.clone(), after, limit: LISTING_LIMIT };
        let Reply::UnindexedSessions(page) = engine.store.query(shard, query).await? else {
            return Err(Error::from_unexpected_reply("ListUnindexed"));
        };
        after = page.last().filter(|_| page.len() == LISTING_LIMIT as usize).map(|(id, uid, _)| (id.slot(), *uid));
        sessions.extend(page.into_iter().map(|(id, uid, revision)| (uid, (id, revision))));
        if after.is_none() {
            break;
        }
    }
    Ok(())
}

/// Call it when the last task of `session` has ended. After a failure, the shard lists the session as any other.
pub async fn index_woken_session(engine: &Engine, session: &Session) {
    if !engine.is_wake_finished(session) {
        return;
    }
    let indexing = async {
        let workflows = read_durable_workflows(session).await?;
        let delay_ms = 2 * WOKEN_INDEX_INTERVAL_MS - engine.clock.now_ms() % WOKEN_INDEX_INTERVAL_MS;
        sleep(Duration::from_millis(delay_ms)).await;
        submit_workflows(engine, session, workflows).await
    };
    if let Err(error) = Box::pin(indexing).await {
        tracing::debug!(session = %session.id(), %error, "cannot index the session's workflows");
    }
}

async fn index_session(engine: &Arc<Engine>, id: &SessionId) -> Result<()> {
    let session = engine.open_session(id, false).await?;
    submit_workflows(engine, &session, read_durable_workflows(&session).await?).await
}

/// It needs no check of the epoch, which the shard makes when it applies the rows.
async fn read_durable_workflows(session: &Session) -> Result<IndexedWorkflows> {
    let (workflows, lsn) = session.read_ungated(|step| Ok((read_indexed_workflows(step)?, step.lsn()))).await?;
    session.pages().wait_until_durable(lsn).await.map_err(|error| error.cause)?;
    Ok(workflows)
}

async fn submit_workflows(engine: &Engine, session: &Session, workflows: IndexedWorkflows) -> Result<()> {
    let ownership = Ownership { uid: session.pages().uid(), epoch: session.pages().epoch() };
    engine.store.submit(engine.find_shard(session.id()), Command::IndexWorkflows { ownership, workflows }).await?;
    metrics::counter!("quirelog_workflow_indexings_total").increment(1);
    Ok(())
}
