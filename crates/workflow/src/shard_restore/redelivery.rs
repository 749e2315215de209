//! Orders the messages that one restored session lacks, and puts them into batches.

use std::collections::{BTreeSet, VecDeque};

use quirelog_format::SessionId;

use super::visitors::SentMessages;
use crate::message::{MAX_PAYLOAD_BYTES, Message, MessageBatch, Redelivery};
use crate::tables::outbox::MAX_BATCH_MESSAGE_COUNT;
use crate::tables::traffic::Positions;

/// The messages of one origin for one target.
pub struct Queue {
    /// `None` if only the plan of an earlier run has the messages.
    pub sender: Option<SessionId>,
    pub origin: String,
    first_origin: Option<String>,
    /// Each with its sequence number.
    pub messages: VecDeque<(i64, Message)>,
}

impl Queue {
    pub fn new(
        sender: Option<SessionId>,
        origin: String,
        SentMessages { first_origin, messages, .. }: SentMessages,
    ) -> Self {
        Self { sender, origin, first_origin, messages: messages.into_iter().collect() }
    }

    /// Removes the messages that a target with `positions` has.
    pub fn remove_received(&mut self, positions: &Positions) {
        let position = positions.get(&self.origin);
        self.messages.retain(|(sequence, _)| Some(sequence) > position);
    }
}

pub fn list_started_ids(queues: &[Queue]) -> BTreeSet<String> {
    let find_id = |(_, message): &(i64, Message)| match message {
        Message::Start { workflow_id, .. } => Some(workflow_id.clone()),
        _ => None,
    };
    queues.iter().flat_map(|queue| &queue.messages).filter_map(find_id).collect()
}

/// Each origin keeps its order. The order between origins is lost, so a signal waits for the start of its workflow.
pub fn build_batches(mut queues: Vec<Queue>) -> Vec<MessageBatch> {
    let (mut unstarted_ids, mut batches, mut payload_bytes) =
        (list_started_ids(&queues), Vec::<MessageBatch>::new(), 0);
    loop {
        queues.retain(|queue| !queue.messages.is_empty());
        let is_ready = |queue: &Queue| match &queue.messages[0].1 {
            Message::Signal(signal) => !unstarted_ids.contains(&signal.workflow_id),
            _ => true,
        };
        let index = queues.iter().position(is_ready).unwrap_or_default();
        let Some(queue) = queues.get_mut(index) else { return batches };
        let (sequence, message) = queue.messages.pop_front().expect("the empty queues are removed");
        if let Message::Start { workflow_id, .. } = &message {
            unstarted_ids.remove(workflow_id);
        }
        payload_bytes += message.get_payload_size_bytes();
        let can_take_message = |batch: &MessageBatch| {
            batch.origin == queue.origin
                && batch.messages.len() < MAX_BATCH_MESSAGE_COUNT as usize
                && payload_bytes <= MAX_PAYLOAD_BYTES
        };
        if !batches.last().is_some_and(can_take_message) {
            let (origin, first_origin) = (queue.origin.clone(), queue.first_origin.clone());
            let redelivery = Some(Redelivery { needs_hold: false });
            batches.push(MessageBatch { origin, first_origin, redelivery, ..MessageBatch::default() });
            payload_bytes = message.get_payload_size_bytes();
        }
        batches.last_mut().expect("a batch was added").messages.push((sequence, message));
    }
}
