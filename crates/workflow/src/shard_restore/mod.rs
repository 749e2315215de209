//! Settles the messages between a shard that is restored in place and the other shards. See journal/shard-restore.md.
//!
//! The restored sessions lack their last steps, and nothing records those. But the backup has every state of the other sessions:
//!
//! - A message that a lost step received was in its sender's outbox in one of those states. It is delivered again under its origin
//!   and sequence number, so its target drops it if it has it.
//! - A message that a lost step sent has raised its target's position above the last sequence number of any surviving state. It
//!   cannot be withdrawn, so it is listed, and its sender is held.
//!
//! A shard that a forced recovery has set back counts as restored, and its surviving states count among those of the other sessions.
//!
//! The operator's command plans this with `Settlement::plan`, and the release of the shard's workflows applies it.

mod planning;
mod redelivery;
mod release;
mod state_reader;
mod surviving_sequences;
mod visitors;

use std::collections::BTreeMap;

use quirelog_engine::error::{Error, Result};
use quirelog_format::{SessionId, ShardId};
use serde::{Deserialize, Serialize};

pub(crate) use self::state_reader::query_archived_state;
use crate::WorkflowParent;
use crate::message::MessageBatch;

/// The result of `Settlement::plan`.
#[derive(Default, Serialize)]
pub struct Settlement {
    /// The messages that may have left their senders, and that the restored sessions lack.
    pub redelivered_message_count: u64,
    pub lost_sends: Vec<LostSend>,
    pub lost_targets: Vec<LostTarget>,
    /// One line for each part of the backup that could not be read. Its messages are neither delivered again nor listed.
    pub unchecked: Vec<String>,
    /// The sessions that stay held after the release of their shard.
    pub held_sessions: Vec<SessionId>,
    #[serde(skip)]
    repairs: Repairs,
}

/// Messages that a lost step sent, and that took effect in one step of `target`.
#[derive(Serialize)]
pub struct LostSend {
    /// `None` if no restored session has the origin of the messages, and none of them is a start or a signal.
    pub sender: Option<SessionId>,
    pub target: SessionId,
    pub target_lsn: u64,
    pub started_workflows: Vec<StartedWorkflow>,
    /// Both lists are empty if the messages were retries or cancellations, or had no effect.
    pub inbox_messages: Vec<InboxMessage>,
}

#[derive(Serialize)]
pub struct StartedWorkflow {
    pub id: String,
    pub name: String,
    pub input: String,
    pub parent: Option<WorkflowParent>,
    /// Whether `parent` is in its restored session, or is started by a message that the release delivers again. Only such a
    /// workflow repeats the message under the same id. `None` if the message does not tell, as those of release 0.3.0.
    pub is_parent_restored: Option<bool>,
    /// The key of `parent`, if that has called the workflow.
    #[serde(skip)]
    pub(crate) caller_key: Option<i64>,
}

/// A reply or a signal that a workflow of the target has received.
#[derive(Serialize)]
pub struct InboxMessage {
    pub workflow_id: String,
    /// `signal:` and the signal's name, or `reply:` and the id of the called workflow or of the signal that it answers.
    pub name: String,
    /// The JSON of the payload, the output or the error.
    pub value: String,
    pub is_error: bool,
    /// The id of the workflow that has sent the signal. For a signal of release 0.4.0, only if its restored session has it.
    pub sent_by: Option<String>,
    /// As `StartedWorkflow::is_parent_restored`, for `sent_by`.
    pub is_sender_restored: Option<bool>,
    #[serde(skip)]
    pub(crate) receipt: Option<SignalReceipt>,
}

/// What the reply to a signal shows of its sender.
pub(crate) struct SignalReceipt {
    pub signal_id: String,
    pub session: String,
    pub workflow_key: i64,
}

/// A message for an incarnation of `target`, or a signal for a workflow, that the restored shard does not have or cannot read.
#[derive(Serialize)]
pub struct LostTarget {
    /// `None` if the backup has lost the sender since an earlier run of the command.
    pub sender: Option<SessionId>,
    pub target: SessionId,
    pub message: serde_json::Value,
}

/// What the release does, for each restored session that needs anything.
type Repairs = BTreeMap<SessionId, SessionRepair>;

#[derive(Default, Serialize, Deserialize)]
struct SessionRepair {
    needs_hold: bool,
    /// Whether the release continues if the session is damaged. The report then says so, and lists all messages of `batches`.
    #[serde(default)]
    is_skippable: bool,
    /// Whether a release has failed for the session's damage, which the comparison need not meet.
    #[serde(default)]
    is_damaged: bool,
    /// Each has its `redelivery`. Those of one origin are in order.
    batches: Vec<MessageBatch>,
}

fn decode_repairs(bytes: &[u8]) -> Result<Repairs> {
    serde_json::from_slice(bytes)
        .map_err(|error| Error::internal(format!("invalid settlement of a shard's restore: {error}")))
}

impl Settlement {
    /// The contents of the `SettlementStage::Planned` of `shard`.
    pub fn encode_repairs(&self, shard: ShardId, shard_count: u16) -> Vec<u8> {
        let repairs = self.repairs.iter().filter(|(session, _)| session.slot().shard(shard_count) == shard);
        serde_json::to_vec(&BTreeMap::from_iter(repairs)).expect("repairs serialize to JSON")
    }
}
