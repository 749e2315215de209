//! Messages between sessions, as the outbox stores them and as they travel.

use quirelog_format::SessionId;
use serde::{Deserialize, Serialize};

use super::entry::Outcome;

/// The limit on a message's input or result.
pub const MAX_PAYLOAD_BYTES: usize = 1 << 20;
/// Above any encoded batch: a page of 1 MiB, then one message whose payload at most doubles when it is escaped.
pub const MAX_BATCH_BYTES: usize = 4 << 20;

/// The workflow that waits for the result of a `call`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Caller {
    pub session: SessionId,
    pub workflow_key: i64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Message {
    Start { workflow_id: String, name: String, input: String, caller: Option<Caller> },
    Reply { workflow_key: i64, callee_id: String, outcome: Outcome },
}

impl Message {
    pub fn get_payload_size_bytes(&self) -> usize {
        match self {
            Self::Start { input, .. } => input.len(),
            Self::Reply { outcome, .. } => outcome.as_ref().map_or(0, String::len),
        }
    }
}

pub struct OutgoingMessage {
    pub target: SessionId,
    pub message: Message,
}

/// The oldest unacknowledged messages from one session to another, in order.
#[derive(Serialize, Deserialize)]
pub struct MessageBatch {
    /// Identifies the sender's outbox. It is random, so a re-created or cloned session is a new sender.
    pub origin: String,
    /// Each message with its sequence number in that outbox.
    pub messages: Vec<(i64, Message)>,
}

/// The inbox holds signals and replies. The prefixes keep their names apart.
pub fn format_signal_inbox_name(signal_name: &str) -> String {
    format!("signal:{signal_name}")
}

pub fn format_reply_inbox_name(callee_id: &str) -> String {
    format!("reply:{callee_id}")
}
