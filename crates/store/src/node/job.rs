//! Disk work that the core hands to its driver.

use raft::GetEntriesContext;

use super::machine::LoadedState;
use super::message::GroupMessage;
use super::record::AppliedRecord;
use crate::storage::{DiskResult, Disks, Entry, GroupId};
use quirelog_protocol::control::NodeId;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JobKind {
    /// Runs in any order.
    Read,
    /// The writes of one group run one at a time, in order.
    Write,
}

pub(super) type Work = Box<dyn FnOnce(&Disks) -> DiskResult<Outcome> + Send>;

pub struct Job {
    pub group: GroupId,
    pub kind: JobKind,
    pub(super) generation: u64,
    pub(super) work: Work,
}

/// The result of a job, for [`Input::Completed`](super::Input::Completed).
pub struct Completion {
    pub(super) group: GroupId,
    pub(super) generation: u64,
    pub(super) result: DiskResult<Outcome>,
}

pub(super) enum Outcome {
    Done,
    Responded,
    Flushed(AppliedRecord),
    /// The read may fail because the log was truncated meanwhile, which only the replica can tell.
    EntriesRead {
        first_index: u64,
        continuation: GetEntriesContext,
        entries: DiskResult<Vec<Entry>>,
    },
    ChunkRead {
        to: NodeId,
        chunk: GroupMessage,
    },
    ChunkStaged,
    Installed(Box<LoadedState>),
}

impl Job {
    /// Blocks on `disks`.
    pub fn execute(self, disks: &Disks) -> Completion {
        Completion { group: self.group, generation: self.generation, result: (self.work)(disks) }
    }
}
