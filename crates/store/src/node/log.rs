//! One group's log as raft-rs sees it. It never touches the disk.
//!
//! Every entry that is not yet applied is in the cache. An older entry is read by a job, only for a lagging follower.

use std::cell::RefCell;
use std::collections::VecDeque;

use raft::eraftpb::{HardState, Snapshot};
use raft::{GetEntriesContext, RaftState, StorageError};

use super::record::{AppliedRecord, LogPosition, LogRecord, Membership};
use crate::storage::{Entry, GroupId, LogWrite};

/// Charged for each entry on top of its data, so that byte limits also bound empty entries.
const ENTRY_OVERHEAD_BYTES: usize = 96;

pub fn get_entry_bytes(entry: &Entry) -> usize {
    entry.data.len() + ENTRY_OVERHEAD_BYTES
}

pub struct GroupLog {
    group: GroupId,
    pub record: LogRecord,
    pub membership: Membership,
    /// The entries up to `record.last_index`.
    cache: VecDeque<Entry>,
    cache_bytes: usize,
    /// Entries read from disk, present only while the message that needs them is built.
    pub fetched_entries: Vec<Entry>,
    /// The reads that raft-rs asked for: the first index, and the context that resumes it.
    pub requested_reads: RefCell<Vec<(u64, GetEntriesContext)>>,
    /// The applied state as of the last completed flush.
    pub flushed: AppliedRecord,
    /// Set when a snapshot was refused because `flushed` does not list its receiver.
    pub is_flush_requested: RefCell<bool>,
}

impl LogRecord {
    /// The position of the last removed entry.
    pub fn get_base(&self) -> LogPosition {
        self.term_starts.first().copied().unwrap_or_default()
    }

    pub fn find_term(&self, index: u64) -> Option<u64> {
        let start = self.term_starts.iter().rev().find(|start| start.index <= index)?;
        (index <= self.last_index).then_some(start.term)
    }

    /// Describes an empty log that continues after `base`.
    pub fn reset_log(&mut self, base: LogPosition) {
        self.term_starts = vec![base];
        self.last_index = base.index;
        self.commit_index = base.index;
    }

    /// The write that stores this record and changes no entry.
    pub fn to_write(&self, group: GroupId) -> LogWrite {
        LogWrite { group, clear: false, entries: Vec::new(), truncate_before: None, record: self.encode() }
    }
}

impl GroupLog {
    /// `unapplied_entries` are the entries after `applied`.
    pub fn new(group: GroupId, record: LogRecord, applied: AppliedRecord, unapplied_entries: Vec<Entry>) -> Self {
        assert_eq!(applied.position.index + unapplied_entries.len() as u64, record.last_index);
        Self {
            group,
            record,
            membership: applied.membership.clone(),
            cache_bytes: unapplied_entries.iter().map(get_entry_bytes).sum(),
            cache: unapplied_entries.into(),
            fetched_entries: Vec::new(),
            requested_reads: RefCell::default(),
            flushed: applied,
            is_flush_requested: RefCell::default(),
        }
    }

    pub fn get_first_cached_index(&self) -> u64 {
        self.record.last_index + 1 - self.cache.len() as u64
    }

    pub fn find_cached_entry(&self, index: u64) -> Option<&Entry> {
        self.cache.get(index.checked_sub(self.get_first_cached_index())? as usize)
    }

    /// The entries after `index`, which is at least the applied index.
    pub fn list_entries_after(&self, index: u64) -> impl Iterator<Item = &Entry> {
        self.cache.range((index + 1 - self.get_first_cached_index()) as usize..)
    }

    /// Replaces the entries from the first of `entries` on, and returns the write that does the same on disk.
    pub fn append(&mut self, entries: Vec<Entry>) -> LogWrite {
        if let Some(first) = entries.first() {
            let kept_count = (first.index - self.get_first_cached_index()) as usize;
            self.cache_bytes -= self.cache.drain(kept_count..).map(|entry| get_entry_bytes(&entry)).sum::<usize>();
            self.record.term_starts.retain(|start| start.index < first.index);
        }
        for entry in &entries {
            if self.record.term_starts.last().is_none_or(|start| start.term != entry.term) {
                self.record.term_starts.push(LogPosition { term: entry.term, index: entry.index });
            }
            self.record.last_index = entry.index;
            self.cache_bytes += get_entry_bytes(entry);
            self.cache.push_back(entry.clone());
        }
        LogWrite { entries, ..self.record.to_write(self.group) }
    }

    /// Evicts the entries up to `replicated_index`, and further ones up to `applied_index` while over `max_bytes`.
    pub fn evict_entries(&mut self, replicated_index: u64, applied_index: u64, max_bytes: usize) {
        while let Some(entry) = self.cache.front()
            && entry.index <= applied_index
            && (entry.index <= replicated_index || self.cache_bytes > max_bytes)
        {
            self.cache_bytes -= get_entry_bytes(entry);
            self.cache.pop_front();
        }
    }

    /// Removes the entries up to `index`, which the applied state on disk must cover.
    pub fn truncate(&mut self, index: u64) -> LogWrite {
        let term = self.record.find_term(index).expect("the truncation index is in the log");
        self.evict_entries(index, index, 0);
        self.record.term_starts.retain(|start| start.index > index);
        self.record.term_starts.insert(0, LogPosition { term, index });
        LogWrite { truncate_before: Some(index + 1), ..self.record.to_write(self.group) }
    }
}

/// The entries below `end_index` that fit `max_bytes`, but at least one.
fn collect_entries<'a>(entries: impl Iterator<Item = &'a Entry>, end_index: u64, max_bytes: u64) -> Vec<Entry> {
    let mut size_bytes = 0;
    let is_within_limits = |entry: &&Entry| {
        let is_first = size_bytes == 0;
        size_bytes += get_entry_bytes(entry) as u64;
        entry.index < end_index && (is_first || size_bytes <= max_bytes)
    };
    entries.take_while(is_within_limits).cloned().collect()
}

impl raft::Storage for GroupLog {
    fn initial_state(&self) -> raft::Result<RaftState> {
        let LogRecord { term, vote, commit_index, .. } = self.record;
        let hard_state = HardState { term, vote, commit: commit_index, ..Default::default() };
        Ok(RaftState::new(hard_state, self.membership.to_conf_state()))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        context: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        let max_bytes = max_size.into().unwrap_or(u64::MAX);
        if low <= self.record.get_base().index {
            Err(StorageError::Compacted.into())
        } else if low >= self.get_first_cached_index() {
            Ok(collect_entries(self.list_entries_after(low - 1), high, max_bytes))
        } else if self.fetched_entries.first().is_some_and(|entry| entry.index == low) {
            // The read stopped at the first entry past `max_bytes`. Cutting that off would halve a message of large packs.
            Ok(collect_entries(self.fetched_entries.iter(), high, u64::MAX))
        } else {
            assert!(context.can_async(), "entry {low} of {} is needed at once but is not cached", self.group);
            self.requested_reads.borrow_mut().push((low, context));
            Err(StorageError::LogTemporarilyUnavailable.into())
        }
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        let error = if index > self.record.last_index { StorageError::Unavailable } else { StorageError::Compacted };
        self.record.find_term(index).ok_or(error.into())
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.record.get_base().index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.record.last_index)
    }

    /// Returns only the position. The replica streams the contents; see `replica::snapshot`.
    fn snapshot(&self, _request_index: u64, to: u64) -> raft::Result<Snapshot> {
        let flushed = &self.flushed;
        if !flushed.membership.list_nodes().any(|node| node.0 == to) {
            self.is_flush_requested.replace(true);
            return Err(StorageError::SnapshotTemporarilyUnavailable.into());
        }
        let mut snapshot = Snapshot::default();
        snapshot.mut_metadata().index = flushed.position.index;
        snapshot.mut_metadata().term = flushed.position.term;
        Ok(snapshot)
    }
}

#[cfg(test)]
mod tests {
    use raft::Storage;

    use super::*;
    use crate::node::record::Loss;

    #[test]
    fn append_message_holds_every_fetched_entry() {
        let position = LogPosition { term: 1, index: 3 };
        let mut record = LogRecord::create_lost(Loss::Empty);
        record.last_index = position.index;
        let applied = AppliedRecord { position, membership: Membership::default() };
        let mut log = GroupLog::new(GroupId(1), record, applied, Vec::new());
        let create_pack = |index| Entry { index, data: vec![0; 512 << 10].into(), ..Default::default() };
        log.fetched_entries = vec![create_pack(1), create_pack(2)];
        assert_eq!(log.entries(1, 4, 1 << 20, GetEntriesContext::empty(true)).unwrap().len(), 2);
    }
}
