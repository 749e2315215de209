//! Restores the batches that a leader has omitted from its appends, before Raft sees them.
//!
//! An append waits here, with those behind it, until the owner's request or the leader's answer supplies each batch. So
//! to Raft and to `replica::fencing` this is part of the network: it delays a message, drops it, or delivers it whole.

use std::collections::VecDeque;

use bytes::Bytes;
use quirelog_protocol::control::NodeId;

use super::commit_buffer::BatchId;
use super::config::to_ticks;
use super::message::GroupMessage;
use super::record_entry::{BatchSource, RecordEntry};

/// The leader does not answer once it has evicted the entry, and then sends it again as after any lost append.
const TIMEOUT_TICKS: u64 = to_ticks(200);
/// Above the appends with entries that a leader has in flight.
const MAX_APPEND_COUNT: usize = 256;

struct HeldAppend {
    from: NodeId,
    message: GroupMessage,
    /// The entries of `message` that lack a batch, by index.
    incomplete_entries: Vec<(u64, RecordEntry)>,
    deadline_tick: u64,
    is_requested: bool,
}

/// In order of arrival, and all from one node.
#[derive(Default)]
pub struct HeldAppends(VecDeque<HeldAppend>);

impl HeldAppends {
    /// `message` is an append.
    pub fn push_append(&mut self, tick: u64, from: NodeId, mut message: GroupMessage) {
        // A former leader may never answer.
        self.0.retain(|append| append.from == from);
        if self.0.len() < MAX_APPEND_COUNT {
            let entries = message.list_appended_entries();
            let entries = entries.filter_map(|(index, data)| Some((index, RecordEntry::decode(data)?.ok()?)));
            let incomplete_entries = entries.filter(|(_, entry)| list_omitted_ids(entry).next().is_some()).collect();
            let deadline_tick = tick + TIMEOUT_TICKS;
            self.0.push_back(HeldAppend { from, message, incomplete_entries, deadline_tick, is_requested: false });
        }
    }

    /// Inserts each omitted batch that `find_batch` returns.
    pub fn restore_batches(&mut self, find_batch: impl Fn(BatchId) -> Option<Bytes>) {
        for HeldAppend { message, incomplete_entries, .. } in &mut self.0 {
            incomplete_entries.retain_mut(|(index, entry)| {
                for (id, source) in entry.batches.iter_mut().filter(|(_, source)| is_omitted(source)) {
                    *source = find_batch(*id).map_or(BatchSource::Omitted, BatchSource::Inline);
                }
                let is_complete = list_omitted_ids(entry).next().is_none();
                if is_complete && let Some((_, data)) = message.list_appended_entries().find(|found| found.0 == *index)
                {
                    *data = entry.encode();
                }
                !is_complete
            });
        }
    }

    /// Removes the first append if it is whole, after dropping those that have timed out at `tick`.
    pub fn pop_whole_append(&mut self, tick: u64) -> Option<(NodeId, GroupMessage)> {
        let has_timed_out =
            |append: &mut HeldAppend| !append.incomplete_entries.is_empty() && tick >= append.deadline_tick;
        while self.0.pop_front_if(has_timed_out).is_some() {}
        let append = self.0.pop_front_if(|append| append.incomplete_entries.is_empty())?;
        Some((append.from, append.message))
    }

    /// The requests for the omitted batches that none has named yet, each with its recipient.
    pub fn take_requests(&mut self) -> Vec<(NodeId, GroupMessage)> {
        let mut requests = Vec::new();
        for append in self.0.iter_mut().filter(|append| !append.is_requested) {
            append.is_requested = true;
            requests.extend(append.incomplete_entries.iter().map(|(index, entry)| {
                (append.from, GroupMessage::BatchRequest { index: *index, ids: list_omitted_ids(entry).collect() })
            }));
        }
        requests
    }
}

fn is_omitted(source: &BatchSource) -> bool {
    matches!(source, BatchSource::Omitted)
}

fn list_omitted_ids(entry: &RecordEntry) -> impl Iterator<Item = BatchId> {
    entry.batches.iter().filter(|(_, source)| is_omitted(source)).map(|(id, _)| *id)
}
