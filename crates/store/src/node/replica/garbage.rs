//! Withholds a dead pack from the garbage collector and the sweeper until every member's log holds its release.
//!
//! A forced recovery continues from any one member, whose state must not name a deleted object.

use std::collections::BTreeMap;

use quirelog_faults::{Defect, has_defect};
use quirelog_format::PackId;
use quirelog_protocol::control::NodeId;
use quirelog_protocol::shard::{PackStatus, Query, Rejection, Reply};
use quirelog_state::{Answer, ShardMachine};
use raft::ProgressState;

use super::Replica;
use crate::node::context::Context;

/// How far all members hold the leader's log.
pub struct Replication {
    applied_index: u64,
    /// The highest index that every member has synced.
    synced_index: u64,
    /// Whether every member is receiving entries, so that `synced_index` is about to rise.
    is_advancing: bool,
}

/// For packs on the garbage list, an index at or after the entry that put them there.
#[derive(Default)]
pub struct ReleaseIndexes(BTreeMap<PackId, u64>);

impl ReleaseIndexes {
    pub fn filter_answer(
        &mut self,
        machine: &ShardMachine,
        replication: &Replication,
        query: &Query,
        mut answer: Answer,
    ) -> Result<Answer, Rejection> {
        self.0.retain(|&pack, _| machine.is_garbage(pack));
        // A dead pack that is not on the list never had an object, or has passed this check.
        let mut is_deletable = |pack: PackId| {
            !machine.is_garbage(pack)
                || *self.0.entry(pack).or_insert(replication.applied_index) <= replication.synced_index
                || has_defect(Defect::DeleteBeforeAllReplicas)
        };
        match (query, &mut answer) {
            (_, Answer::Ready(Reply::Garbage(objects))) if !objects.is_empty() => {
                objects.retain(|object| is_deletable(object.pack));
                if objects.is_empty() && replication.is_advancing {
                    return Err(Rejection::ReplicaLagging);
                }
            }
            (Query::GetPackStatuses(packs), Answer::Ready(Reply::PackStatuses(statuses))) => {
                for (_, status) in packs.iter().zip(statuses).filter(|(pack, _)| !is_deletable(**pack)) {
                    *status = PackStatus::Live;
                }
            }
            _ => {}
        }
        Ok(answer)
    }
}

pub fn is_deletion_query(query: &Query) -> bool {
    matches!(query, Query::ListGarbage { .. } | Query::GetPackStatuses(_))
}

impl Replica {
    pub(super) fn get_replication(&self, context: &Context) -> Replication {
        let members = || self.raft.raft.prs().iter();
        Replication {
            applied_index: self.applied.index,
            synced_index: members().map(|(_, progress)| progress.matched).min().unwrap_or(0),
            is_advancing: members().all(|(&id, progress)| {
                progress.state == ProgressState::Replicate && self.is_responsive(context, NodeId(id))
            }),
        }
    }
}
