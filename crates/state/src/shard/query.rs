//! Queries. The driver makes them linearizable; the machine only reads its current state.

use std::collections::{BTreeSet, BinaryHeap};
use std::ops::Bound;

use quirelog_format::{SLOT_COUNT, SessionId, SessionUid, SlotId};
use quirelog_protocol::shard::{
    DueSession, GarbageObject, Query, Rejection, Reply, SessionFilter, SessionStatus, ShardSequence, ShardUsage,
    Tombstone,
};

use super::read::ImageReply;
use super::session::SessionRecord;
use super::{Answer, ShardMachine};

impl ShardMachine {
    pub fn query(&self, query: &Query) -> Result<Answer, Rejection> {
        self.require_current_history()?;
        Ok(Answer::Ready(match query {
            Query::GetSession(id) | Query::ListPins(id) | Query::GetTombstone(id) if self.awaits_restore(id) => {
                return Err(Rejection::Restoring);
            }
            Query::ListSessions { .. } | Query::SearchWorkflows(_) | Query::ListUnindexed { .. }
                if self.is_restoring() =>
            {
                return Err(Rejection::Restoring);
            }
            Query::CheckHistory(known) => Reply::Receipt(self.check_history(*known)?),
            Query::CheckEpoch(ownership) => self.find_owned_session(*ownership).map(|_| Reply::Done)?,
            Query::LoadSession { ownership, preload_bytes } => {
                return Ok(self.read_current_image(
                    self.find_owned_session(*ownership)?,
                    *preload_bytes,
                    ImageReply::Image,
                ));
            }
            Query::LoadPin { pin, preload_bytes } => return self.read_pinned_image(*pin, *preload_bytes),
            Query::ReadBlob { pack, offset, size_bytes } => return self.read_blob(*pack, *offset, *size_bytes),
            Query::GetSession(id) => Reply::Status(Box::new(self.find_visible_session(id)?.get_status())),
            Query::ListSessions { prefix, after, filter, limit } => {
                Reply::Sessions(self.list_sessions(prefix, after.as_ref(), *filter, *limit as usize))
            }
            Query::ListDue { slots, until_ms, limit } => Reply::Due {
                sessions: self.list_due(slots, *until_ms, *limit as usize),
                sequence: ShardSequence(self.header.last_sequence),
            },
            Query::ListColdest { server, slots, limit } => {
                Reply::Coldest(self.list_coldest(*server, slots, *limit as usize))
            }
            Query::ListWaking { slots, after, until_ms, limit } => {
                Reply::Waking(self.list_waking(slots, *after, *until_ms, *limit as usize))
            }
            Query::SearchWorkflows(search) => return Ok(self.search_workflows(search)),
            Query::ListUnindexed { slots, after, limit } => {
                self.index.workflows.list_stale(slots, *after, *limit as usize)
            }
            Query::ListGarbage { limit } => Reply::Garbage(
                self.garbage.iter().take(*limit as usize).map(|(&pack, &uid)| GarbageObject { uid, pack }).collect(),
            ),
            Query::GetPackStatuses(ids) => {
                Reply::PackStatuses(ids.iter().map(|id| self.get_pack_status(*id)).collect())
            }
            Query::ListPins(id) => Reply::Pins(self.list_pins(id)),
            Query::Archive(query) => return self.query_archive(query),
            // A store node answers these before they reach the machine.
            Query::GetHistoryStatus | Query::OfferBucketCheck | Query::ReportBucketCheck { .. } => {
                Reply::HistoryStatus(Default::default())
            }
            Query::ListBulkObjects { after, limit } => {
                Reply::BulkObjects(self.list_bulk_objects(*after, *limit as usize))
            }
            Query::GetUsage => Reply::Usage(self.get_usage()),
            Query::GetDeleteTime(session) => {
                Reply::DeleteTime { time_ms: self.delete_times.find_time_ms(session).ok_or(Rejection::NotFound)? }
            }
            Query::FindUndatedTombstone => {
                self.has_undated_tombstone().then_some(Reply::Done).ok_or(Rejection::NotFound)?
            }
            Query::ListRefusals { session_hash } => {
                Reply::Refusals(self.refusals.list_request_hashes(*session_hash).collect())
            }
            Query::GetTombstone(id) => {
                let is_recreated = self.find_visible_session(id).is_ok();
                Reply::Tombstone(self.tombstones.get(id).map(|&sequence| Tombstone { sequence, is_recreated }))
            }
        }))
    }

    pub fn get_usage(&self) -> ShardUsage {
        let budget = &self.header.budget;
        let thresholds = self.get_thresholds();
        let promotion_backlog_bytes = self
            .iterate_over_threshold(thresholds)
            .map(|session| session.get_unpromoted_bytes() - thresholds.promotion_bytes)
            .sum();
        ShardUsage {
            session_count: self.index.session_count,
            held_session_count: match self.are_workflows_paused() {
                true => self.index.session_count,
                false => self.index.held.len() as u64,
            },
            hot_bytes: self.index.hot_bytes,
            hot_budget_bytes: budget.get_enforced_bytes(),
            share_bytes: budget.get_share_bytes(),
            bulk_bytes: self.index.bulk_bytes,
            bulk_object_count: self.index.bulk_object_count,
            garbage_object_count: self.garbage.len() as u64,
            promotion_backlog_bytes,
            promotion_threshold_bytes: thresholds.promotion_bytes,
            max_hot_database_bytes: thresholds.hot_database_bytes,
        }
    }

    pub(super) fn find_visible_session(&self, id: &SessionId) -> Result<&SessionRecord, Rejection> {
        let session = self.uids_by_id.get(id).map(|uid| &self.sessions[uid]);
        session.filter(|session| session.is_visible()).ok_or(Rejection::NotFound)
    }

    fn list_sessions(
        &self,
        prefix: &str,
        after: Option<&SessionId>,
        filter: SessionFilter,
        limit: usize,
    ) -> Vec<SessionStatus> {
        let Some(start) = find_listing_start(prefix, after.cloned().map_or(Bound::Unbounded, Bound::Excluded)) else {
            return Vec::new();
        };
        let range = (start, Bound::Unbounded);
        let ids: &mut dyn Iterator<Item = &SessionId> = match filter {
            SessionFilter::All => &mut self.uids_by_id.range(range).map(|(id, _)| id),
            SessionFilter::HasPausedWorkflows => &mut self.index.paused.range(range),
            SessionFilter::AwaitsWorker => &mut self.index.awaiting_worker.range(range),
            SessionFilter::HasFailedWorkflows => &mut self.index.failed.range(range),
            SessionFilter::HasHeldWorkflows => &mut self.index.held.range(range),
        };
        ids.take_while(|id| id.as_str().starts_with(prefix))
            .filter_map(|id| Some(self.sessions.load(self.uids_by_id.get(id)?)))
            .filter(|session| session.is_visible())
            .take(limit)
            .map(|session| session.get_status())
            .collect()
    }

    fn list_due(&self, slots: &[SlotId], until_ms: u64, limit: usize) -> Vec<DueSession> {
        let mut is_requested = vec![false; usize::from(SLOT_COUNT)];
        let mut earliest: BinaryHeap<(u64, SessionUid)> = BinaryHeap::new();
        for &slot in slots.iter().filter(|_| !self.is_restoring()) {
            let Some(is_slot_requested @ false) = is_requested.get_mut(usize::from(slot.0)) else { continue };
            *is_slot_requested = true;
            for entry in self.index.iterate_waking(slot, until_ms).take_while(|_| !self.are_workflows_paused()) {
                earliest.push(entry);
                if earliest.len() > limit && earliest.pop() == Some(entry) {
                    break;
                }
            }
        }

        let mut maintenance_uids: BTreeSet<SessionUid> = BTreeSet::new();
        let maintenance_order: Vec<SessionUid> = self
            .iterate_maintenance_due()
            .filter(|(slot, _)| is_requested[usize::from(slot.0)])
            .chain(self.iterate_returning(if self.is_restoring() { &[] } else { slots }))
            .filter(|&(_, uid)| maintenance_uids.insert(uid))
            .map(|(_, uid)| uid)
            .take(limit)
            .collect();
        let waking_uids = earliest.into_sorted_vec().into_iter().map(|(_, uid)| uid);
        let mut listed_uids = BTreeSet::new();
        waking_uids
            .chain(maintenance_order)
            .filter(|uid| listed_uids.insert(*uid))
            .map(|uid| DueSession {
                session: self.sessions[&uid].id.clone(),
                wake_at_ms: self.sessions[&uid].summary.wake_at_ms,
                needs_maintenance: maintenance_uids.contains(&uid),
            })
            .collect()
    }
}

/// The later of `start` and the first id with `prefix`, or `None` if no id can have it.
pub(super) fn find_listing_start(prefix: &str, start: Bound<SessionId>) -> Option<Bound<SessionId>> {
    match &start {
        Bound::Included(id) | Bound::Excluded(id) if id.as_str() >= prefix => Some(start),
        _ if prefix.is_empty() => Some(Bound::Unbounded),
        _ => SessionId::new(prefix).ok().map(Bound::Included),
    }
}

impl SessionRecord {
    fn get_status(&self) -> SessionStatus {
        SessionStatus {
            session: self.id.clone(),
            uid: self.uid,
            epoch: self.epoch,
            server: self.owner.map(|owner| owner.server),
            state: self.state,
            summary: self.summary,
            manifest: self.manifest.clone(),
            tail_bytes: self.bytes.tail,
            hot_bytes: self.bytes.hot,
            bulk_bytes: self.bytes.bulk,
        }
    }
}
