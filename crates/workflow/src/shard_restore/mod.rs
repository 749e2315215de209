//! Settles the messages between a shard that is restored in place and the other shards. See journal/shard-restore.md.
//!
//! The restored sessions lack their last steps, and nothing records those. But the backup has every state of the other sessions:
//!
//! - A message that a lost step received was in its sender's outbox in one of those states. It is delivered again under its origin
//!   and sequence number, so its target drops it if it has it.
//! - A message that a lost step sent has raised its target's position above the last sequence number of any surviving state. It
//!   cannot be withdrawn, so it is listed, and its sender is held.
//!
//! The restore's command plans this with `Settlement::plan`, and the release of the shard's workflows applies it.

mod planning;
mod redelivery;
mod release;
mod state_reader;
mod visitors;

use std::collections::BTreeMap;

use quirelog_format::{SessionId, ShardId};
use serde::{Deserialize, Serialize};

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
    /// `None` if the sender's first workflow is lost too.
    pub sender: Option<SessionId>,
    pub target: SessionId,
    pub target_lsn: u64,
    /// Empty if the messages were only replies, signals, retries or cancellations.
    pub started_workflows: Vec<StartedWorkflow>,
}

#[derive(Serialize)]
pub struct StartedWorkflow {
    pub id: String,
    pub name: String,
    pub input: String,
}

/// A message for an incarnation of `target`, or a signal for a workflow, that the restored shard does not have.
#[derive(Serialize)]
pub struct LostTarget {
    pub sender: SessionId,
    pub target: SessionId,
    pub message: serde_json::Value,
}

/// What the release does, for each restored session that needs anything.
type Repairs = BTreeMap<SessionId, SessionRepair>;

#[derive(Default, Serialize, Deserialize)]
struct SessionRepair {
    needs_hold: bool,
    /// Each has its `redelivery`. Those of one origin are in order.
    batches: Vec<MessageBatch>,
}

impl Settlement {
    /// The contents of the `SettlementStage::Planned` of `shard`.
    pub fn encode_repairs(&self, shard: ShardId, shard_count: u16) -> Vec<u8> {
        let repairs = self.repairs.iter().filter(|(session, _)| session.slot().shard(shard_count) == shard);
        serde_json::to_vec(&BTreeMap::from_iter(repairs)).expect("repairs serialize to JSON")
    }
}
