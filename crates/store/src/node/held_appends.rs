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

/// A request or its answer may be lost. No timeout drops an append: the log would stop once a round trip exceeded it.
const REQUEST_INTERVAL_TICKS: u64 = to_ticks(500);
/// Above the appends with entries that a leader has in flight.
const MAX_APPEND_COUNT: usize = 256;

struct HeldAppend {
    from: NodeId,
    message: GroupMessage,
    /// The entries of `message` that lack a batch, by index.
    incomplete_entries: Vec<(u64, RecordEntry)>,
    requested_at_tick: Option<u64>,
}

/// In order of arrival, and all from one node.
#[derive(Default)]
pub struct HeldAppends(VecDeque<HeldAppend>);

impl HeldAppends {
    /// `message` is an append.
    pub fn push_append(&mut self, from: NodeId, mut message: GroupMessage) {
        // A former leader may never answer.
        self.0.retain(|append| append.from == from);
        if self.0.len() < MAX_APPEND_COUNT {
            let entries = message.list_appended_entries();
            let entries = entries.filter_map(|(index, data)| Some((index, RecordEntry::decode(data)?.ok()?)));
            let incomplete_entries = entries.filter(|(_, entry)| list_omitted_ids(entry).next().is_some()).collect();
            self.0.push_back(HeldAppend { from, message, incomplete_entries, requested_at_tick: None });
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

    /// For when `leader` has evicted a requested entry. It then sends whole entries, as after any lost append.
    pub fn drop_incomplete_appends(&mut self, leader: NodeId) {
        self.0.retain(|append| append.from != leader || append.incomplete_entries.is_empty());
    }

    /// Removes the first append if it is whole.
    pub fn pop_whole_append(&mut self) -> Option<(NodeId, GroupMessage)> {
        let append = self.0.pop_front_if(|append| append.incomplete_entries.is_empty())?;
        Some((append.from, append.message))
    }

    /// The requests for the omitted batches that are due at `tick`, each with its recipient.
    pub fn take_requests(&mut self, tick: u64) -> Vec<(NodeId, GroupMessage)> {
        let mut requests = Vec::new();
        let is_due = |requested_at_tick| tick >= requested_at_tick + REQUEST_INTERVAL_TICKS;
        for append in self.0.iter_mut().filter(|append| append.requested_at_tick.is_none_or(is_due)) {
            append.requested_at_tick = Some(tick);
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
