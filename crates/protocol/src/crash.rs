//! What serving processes tell the control group about application code that may end them. See
//! journal/crash-attribution.md.

use quirelog_format::SessionId;
use serde::{Deserialize, Serialize};

use crate::control::ServerId;

/// The cluster version that has `CodeEvent::{Claimed, Withdrawn}` and `ControlRequest::ListTrackingServers`.
pub const CODE_CLAIM_VERSION: u32 = 6;

/// A piece of application code, and the data that it runs on.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CodeId {
    /// `None` for `CodeUnit::InputDecoder`, whose data is the same in every session.
    pub session: Option<SessionId>,
    pub unit: CodeUnit,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum CodeUnit {
    Workflow { id: String },
    Migration { version: u32, build_id: String },
    InputDecoder { workflow_name: String, input_and_build_hash: u64 },
}

/// Ordered by the weight of the evidence.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum CrashState {
    /// A process was lost while it ran the code.
    Suspected,
    /// A further one was, which ran other suspected code too. A process runs such code one piece at a time.
    Isolated,
    /// The code ended a process, and must not run until an operator acts.
    Blamed { cause: String },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CodeEvent {
    /// The loss of this process now counts against the code.
    Started,
    /// The same, for code that a lost process may have been running.
    Inherited,
    /// The process has survived the code, which ends any suspicion but no blame.
    Finished,
    /// The blame has had its effect, or its cause was repaired.
    Cleared,
    /// As `Started`, unless another process tracks the code.
    Claimed,
    /// Ends a claim under which the code has not run, so any suspicion stays.
    Withdrawn,
}

/// Also a stored format: only append variants.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CrashCommand {
    RecordEvents {
        server: ServerId,
        events: Vec<(CodeId, CodeEvent)>,
    },
    /// The last message of a process. Without `code`, the thread that ended it was in no workflow or migration.
    ReportCrash {
        server: ServerId,
        code: Option<CodeId>,
        cause: String,
    },
}
