//! Disk work that the core hands to its driver.

use bytes::Bytes;
use quirelog_format::PinId;
use raft::GetEntriesContext;

use super::machine::LoadedState;
use super::message::{Copies, GroupMessage};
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

/// A result inside a variant is that of a read which may meet a damaged value.
pub(super) enum Outcome {
    Done,
    Responded {
        /// The new pins whose reply could not be read.
        unsent_pins: Vec<PinId>,
        result: DiskResult<()>,
    },
    Flushed(AppliedRecord, DiskResult<()>),
    /// The read may fail because the log was truncated meanwhile, which only the replica can tell.
    EntriesRead {
        first_index: u64,
        continuation: GetEntriesContext,
        entries: DiskResult<Vec<Entry>>,
    },
    ChunkRead {
        to: NodeId,
        chunk: DiskResult<GroupMessage>,
    },
    ChunkStaged,
    Installed {
        state: Box<LoadedState>,
        /// The entries of the retained log that follow `state`, if the replica has such a log and can read it.
        retained_entries: Option<Vec<Entry>>,
    },
    Founded(Box<LoadedState>),
    Scrubbed(Vec<Bytes>),
    CopiesRead {
        to: NodeId,
        copies: Copies,
        result: DiskResult<()>,
    },
}

impl Job {
    /// Blocks on `disks`.
    pub fn execute(self, disks: &Disks) -> Completion {
        Completion { group: self.group, generation: self.generation, result: (self.work)(disks) }
    }
}
