//! The index of workflows: terms in memory, and rows only in storage.
//!
//! A commit that changes a session's `ListingVersion::revision` makes the session stale, and a stale session matches every
//! search until its owner has indexed it again. So the index may lose any entry, and no decision depends on it.

use std::collections::BTreeMap;
use std::ops::Bound;

use bytes::Bytes;
use quirelog_format::{ListingVersion, SessionId, SessionUid, SlotId};
use quirelog_protocol::shard::{
    IndexedWorkflows, MAX_INDEXED_ROWS_BYTES, Ownership, Rejection, Reply, SearchCandidate, SessionFilter,
    WorkflowSearch, WorkflowTerms,
};

use super::query::find_listing_start;
use super::{Answer, PendingRead, ShardMachine, ensure_valid, keys};
use crate::storage::{StateStorage, StateWrite, StorageError, decode_value, encode_value};

/// Its fields are those of `WorkflowTerms`, which would be padded.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Entry {
    names: u64,
    completed_names: u32,
    statuses: u8,
    /// Whether storage has, or is about to get, the session's current `IndexedWorkflows`.
    is_stored: bool,
}

impl Entry {
    fn new(WorkflowTerms { names, statuses, completed_names }: WorkflowTerms, is_stored: bool) -> Self {
        Self { names, completed_names, statuses, is_stored }
    }

    fn get_terms(self) -> WorkflowTerms {
        WorkflowTerms { names: self.names, statuses: self.statuses, completed_names: self.completed_names }
    }
}

#[derive(Debug, Default, PartialEq, Eq)]
pub struct WorkflowIndex {
    /// The sessions whose `ListingVersion` is not the default.
    entries: BTreeMap<SessionId, Entry>,
    stale_sessions: BTreeMap<(SlotId, SessionUid), (SessionId, ListingVersion)>,
    /// `None` deletes the stored value.
    unflushed: BTreeMap<SessionUid, Option<(SlotId, IndexedWorkflows)>>,
}

impl WorkflowIndex {
    /// Call it when the session's `ListingVersion` changes. A delete changes it to the default.
    pub fn replace_version(&mut self, id: &SessionId, uid: SessionUid, old: ListingVersion, new: ListingVersion) {
        if old.revision != new.revision {
            return self.reset_session(id, uid, new);
        }
        self.entries.entry(id.clone()).or_default().completed_names |= new.short_run_names;
        self.stale_sessions.entry((id.slot(), uid)).and_modify(|(_, version)| *version = new);
        if new == ListingVersion::default() {
            self.entries.remove(id);
        }
    }

    /// Forgets what was indexed of the session, whose version is `version`.
    pub fn reset_session(&mut self, id: &SessionId, uid: SessionUid, version: ListingVersion) {
        let old_entry = if version.revision == 0 {
            self.stale_sessions.remove(&(id.slot(), uid));
            self.entries.remove(id)
        } else {
            self.stale_sessions.insert((id.slot(), uid), (id.clone(), version));
            self.entries.insert(id.clone(), Entry::new(WorkflowTerms::ALL, false))
        };
        if old_entry.is_some_and(|entry| entry.is_stored) {
            self.unflushed.insert(uid, None);
        }
    }

    /// Returns whether `workflows` is what a stale session lacked.
    fn accept_workflows(&mut self, slot: SlotId, uid: SessionUid, workflows: &IndexedWorkflows) -> bool {
        let is_current = |_: &_, (_, version): &mut (_, ListingVersion)| version.revision == workflows.revision;
        let Some((_, (id, version))) = self.stale_sessions.extract_if((slot, uid)..=(slot, uid), is_current).next()
        else {
            return false;
        };
        let completed_names = workflows.terms.completed_names | version.short_run_names;
        self.entries.insert(id, Entry::new(WorkflowTerms { completed_names, ..workflows.terms }, true));
        true
    }

    /// Returns the stale sessions of `slots` after `after`, in slot order, each with its revision. `slots` is in that order.
    pub fn list_stale(&self, slots: &[SlotId], after: Option<(SlotId, SessionUid)>, limit: usize) -> Reply {
        let ranges =
            slots.iter().filter(|slot| after.is_none_or(|(first_slot, _)| first_slot <= **slot)).map(|&slot| {
                let start =
                    after.filter(|key| key.0 == slot).map_or(Bound::Included((slot, SessionUid(0))), Bound::Excluded);
                self.stale_sessions.range((start, Bound::Included((slot, SessionUid(u64::MAX)))))
            });
        let sessions = ranges.flatten().map(|((_, uid), (id, version))| (id.clone(), *uid, version.revision));
        Reply::UnindexedSessions(sessions.take(limit).collect())
    }

    pub fn flush(&mut self) -> impl Iterator<Item = StateWrite> + use<> {
        std::mem::take(&mut self.unflushed).into_iter().map(|(uid, value)| match value {
            Some(value) => encode_value(keys::get_workflows_key(uid), &value),
            None => (keys::get_workflows_key(uid), None),
        })
    }

    /// Call it once every session has its version. A damaged value leaves its session stale.
    pub fn load_values(&mut self, storage: &dyn StateStorage) -> Result<(), StorageError> {
        storage.scan_prefix(keys::WORKFLOWS_PREFIX, &mut |key, value| {
            let Some(keys::Key::Workflows(uid)) = keys::Key::parse(key) else { return Ok(()) };
            match decode_value::<(SlotId, IndexedWorkflows)>(key, value) {
                Ok((slot, workflows)) if self.accept_workflows(slot, uid, &workflows) => {}
                Ok(_) | Err(StorageError::Corrupt(_)) => drop(self.unflushed.insert(uid, None)),
                Err(error) => return Err(error),
            }
            Ok(())
        })
    }
}

/// The candidates of a search, each with its uid if storage has its rows.
pub struct SearchRead(Vec<(SearchCandidate, Option<SessionUid>)>);

impl SearchRead {
    pub fn resolve(self, storage: &dyn StateStorage) -> Result<Reply, StorageError> {
        let read_rows = |uid| -> Result<Option<Bytes>, StorageError> {
            let key = keys::get_workflows_key(uid);
            let value = storage.get(&key)?.map(|value| decode_value::<(SlotId, IndexedWorkflows)>(&key, value));
            Ok(value.transpose()?.and_then(|(_, workflows)| workflows.rows))
        };
        let candidates = self.0.into_iter().map(|(candidate, uid)| match uid {
            Some(uid) => Ok(SearchCandidate { rows: read_rows(uid)?, ..candidate }),
            None => Ok(candidate),
        });
        candidates.collect::<Result<_, _>>().map(Reply::SearchCandidates)
    }
}

impl ShardMachine {
    pub(super) fn index_workflows(
        &mut self,
        ownership: Ownership,
        workflows: IndexedWorkflows,
    ) -> Result<(), Rejection> {
        let (slot, uid) = (self.find_owned_session(ownership)?.id.slot(), ownership.uid);
        let size_bytes = workflows.rows.as_ref().map_or(0, Bytes::len);
        ensure_valid!(
            size_bytes <= MAX_INDEXED_ROWS_BYTES,
            "rows of {size_bytes} bytes exceed {MAX_INDEXED_ROWS_BYTES}"
        );
        if self.index.workflows.accept_workflows(slot, uid, &workflows) {
            // The rows may share the buffer of a whole log entry.
            let rows = workflows.rows.as_deref().map(Bytes::copy_from_slice);
            self.index.workflows.unflushed.insert(uid, Some((slot, IndexedWorkflows { rows, ..workflows })));
        }
        Ok(())
    }

    pub(super) fn discard_indexed_workflows(&mut self, uid: SessionUid) {
        if let Some(session) =
            self.sessions.get(&uid).filter(|session| session.is_visible() && session.summary.listing.revision > 0)
        {
            self.index.workflows.reset_session(&session.id, uid, session.summary.listing);
        }
        self.index.workflows.unflushed.insert(uid, None);
    }

    pub(super) fn search_workflows(&self, search: &WorkflowSearch) -> Answer {
        let index = &self.index.workflows;
        let start = find_listing_start(&search.prefix, search.start.clone());
        let entries = start.into_iter().flat_map(|start| index.entries.range((start, Bound::Unbounded)));
        let passes_filter = |id| match search.filter {
            SessionFilter::HasPausedWorkflows => self.index.paused.contains(id),
            SessionFilter::HasFailedWorkflows => self.index.failed.contains(id),
            _ => true,
        };
        // The terms come first, because a comparison of each id would read its heap allocation.
        let matches = entries
            .map(|(id, entry)| (id, entry, search.may_match_completed(&entry.get_terms())))
            .filter(|(_, entry, has_completed)| *has_completed || search.may_match_incomplete(&entry.get_terms()))
            .take_while(|(id, ..)| id.as_str().starts_with(&search.prefix))
            .filter(|(id, ..)| passes_filter(*id));
        let candidates = matches.take(search.limit as usize).map(|(id, entry, has_completed)| {
            let uid = (entry.is_stored && !has_completed).then(|| self.uids_by_id[id]);
            match uid.and_then(|uid| index.unflushed.get(&uid)?.as_ref()) {
                Some((_, workflows)) => (SearchCandidate { session: id.clone(), rows: workflows.rows.clone() }, None),
                None => (SearchCandidate { session: id.clone(), rows: None }, uid),
            }
        });
        Answer::Pending(Box::new(PendingRead::from_search(SearchRead(candidates.collect()))))
    }
}
