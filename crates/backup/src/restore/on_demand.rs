//! Restores the sessions that clients ask for ahead of the others, and lets them open. See journal/restore-on-demand.md.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::convert::Infallible;
use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use quirelog_format::{SessionId, SessionUid, ShardId};
use quirelog_protocol::shard::{ArchiveQuery, Query, Reply, RestoreCommand};
use tokio::time::{MissedTickBehavior, interval};

use super::{Omissions, Target};
use crate::chain::Chain;
use crate::plan::ShardPlan;
use crate::{Bucket, Error, Result};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// For each shard. Each holds the image of one session in memory.
const MAX_ADMISSION_COUNT: usize = 32;

/// One source shard's plan, by session id.
pub(super) struct OnDemandShard<'a> {
    plan: &'a ShardPlan,
    /// Has no chains, and a bucket in which no request waits behind those for the other sessions.
    reader: ShardPlan,
    chains: HashMap<&'a SessionId, &'a Chain>,
    omitted_uids: BTreeMap<&'a SessionId, SessionUid>,
}

impl<'a> OnDemandShard<'a> {
    pub fn new(plan: &'a ShardPlan, bucket: Bucket) -> Self {
        Self {
            plan,
            reader: plan.create_reader(bucket),
            chains: plan.chains.iter().map(|chain| (&chain.session, chain)).collect(),
            omitted_uids: plan.omitted_sessions.iter().map(|(uid, session)| (session, *uid)).collect(),
        }
    }
}

impl Target<'_> {
    /// Serves the requests that `shard` of the target has noted, until it fails. `omissions` gets each requested session that it has to leave out.
    pub(super) async fn serve_requests(
        &self,
        shard: ShardId,
        sources: &[OnDemandShard<'_>],
        omissions: &Mutex<Omissions>,
    ) -> Result<Infallible> {
        let (mut admissions, mut started_ids) = (FuturesUnordered::new(), BTreeSet::new());
        let mut ticks = interval(POLL_INTERVAL);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let poll = |mut ticks: tokio::time::Interval| async {
            ticks.tick().await;
            (self.list_ids(shard, ArchiveQuery::ListRequestedSessions).await, ticks)
        };
        let mut next_poll = Box::pin(poll(ticks));
        loop {
            tokio::select! {
                biased;
                Some(result) = admissions.next() => drop(started_ids.remove(&result?)),
                (ids, ticks) = &mut next_poll => {
                    next_poll = Box::pin(poll(ticks));
                    for id in ids? {
                        if started_ids.len() < MAX_ADMISSION_COUNT && started_ids.insert(id.clone()) {
                            let source = &sources[usize::from(self.shard_map.find_source(&id).0)];
                            admissions.push(async move { self.admit_session(source, &id, omissions).await.map(|()| id) });
                        }
                    }
                }
            }
        }
    }

    async fn admit_session(
        &self,
        shard: &OnDemandShard<'_>,
        id: &SessionId,
        omissions: &Mutex<Omissions>,
    ) -> Result<()> {
        let (mut state, mut omitted_uid) = (None, shard.omitted_uids.get(id).copied());
        if let Some(&chain) = shard.chains.get(id) {
            match self.restore_batch(&shard.reader, std::slice::from_ref(chain)).await?.pop_first() {
                None => state = Some((self.shard_map.convert_uid(id, chain.uid)?, chain.last_lsn)),
                Some((uid, line)) => {
                    shard.plan.check_cut_after_omission().await?;
                    omissions.lock().unwrap_or_else(PoisonError::into_inner).insert(uid, line);
                    omitted_uid = Some(uid);
                }
            }
        }
        let tombstone = omitted_uid.map(|uid| self.compute_omission_tombstone(id, uid)).transpose()?;
        let tombstone = tombstone.or(shard.plan.tombstones.get(id).copied());
        self.submit(self.shard_map.find_target(id), RestoreCommand::Admit { session: id.clone(), state, tombstone })
            .await
    }

    /// The ids that this run or an earlier one has admitted.
    pub(super) async fn list_admitted_ids(&self, shard: ShardId) -> Result<BTreeSet<SessionId>> {
        self.list_ids(shard, ArchiveQuery::ListAdmittedSessions).await.map(BTreeSet::from_iter)
    }

    async fn list_ids(&self, shard: ShardId, query: ArchiveQuery) -> Result<Vec<SessionId>> {
        match self.store.query(shard, Query::Archive(query)).await? {
            Reply::SessionIds(ids) => Ok(ids),
            _ => Err(Error::from_unexpected_reply("a listing of early opens")),
        }
    }
}
