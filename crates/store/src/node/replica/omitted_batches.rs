//! A leader does not send its followers the batches that their owner has sent them; see `held_appends`.

use bytes::Bytes;
use quirelog_protocol::control::NodeId;
use raft::ProgressState;
use raft::eraftpb::Message;

use super::Replica;
use crate::node::commit_buffer::BatchId;
use crate::node::context::Context;
use crate::node::message::GroupMessage;
use crate::node::record_entry::{BatchSource, RecordEntry};

impl Replica {
    /// A follower that keeps up is expected to hold each batch that the leader still buffers. After a lost append, Raft
    /// probes the follower with whole entries.
    pub(super) fn omit_buffered_batches(&self, append: &mut Message) {
        let progress = self.raft.raft.prs().get(append.to);
        if progress.is_some_and(|progress| progress.state == ProgressState::Replicate)
            && self.get_ensemble().is_some_and(|ensemble| ensemble.members.contains_key(&NodeId(append.to)))
        {
            let find_reference = |id| self.buffer.contents.find_batch(id).map(|_| BatchSource::Omitted);
            for entry in append.entries.iter_mut() {
                if let Some(data) = RecordEntry::replace_batches(&entry.data, find_reference) {
                    entry.data = data;
                }
            }
        }
    }

    /// Passes the held appends that are whole to Raft.
    pub(super) fn deliver_held_appends(&mut self, context: &mut Context) {
        self.held_appends.restore_batches(|id| Some(self.buffer.contents.find_batch(id)?.1.commands.0.clone()));
        while let Some((from, append)) = self.held_appends.pop_whole_append() {
            self.deliver_message(context, from, append);
        }
    }

    /// Call it after a whole round of inputs, in which the owner's request often follows the leader's append.
    pub(super) fn request_omitted_batches(&mut self, context: &mut Context) {
        self.deliver_held_appends(context);
        for (leader, request) in self.held_appends.take_requests(context.tick) {
            metrics::counter!("quirelog_store_batch_requests_total").increment(1);
            context.send(leader, self.group, request);
        }
    }

    pub(super) fn send_omitted_batches(&self, context: &mut Context, to: NodeId, index: u64, ids: &[BatchId]) {
        let entry = self.raft.store().find_cached_entry(index);
        let entry = entry.and_then(|entry| RecordEntry::decode(&entry.data)?.ok());
        let batches = entry.into_iter().flat_map(|entry| entry.batches).filter_map(|(id, source)| match source {
            BatchSource::Inline(data) if ids.contains(&id) => Some((id, data)),
            _ => None,
        });
        context.send(to, self.group, GroupMessage::Batches(batches.collect()));
    }

    pub(super) fn handle_omitted_batches(&mut self, from: NodeId, batches: &[(BatchId, Bytes)]) {
        if batches.is_empty() {
            self.held_appends.drop_incomplete_appends(from);
        }
        self.held_appends.restore_batches(|id| Some(batches.iter().find(|batch| batch.0 == id)?.1.clone()));
    }
}
