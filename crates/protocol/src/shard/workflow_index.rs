//! The shard's index of workflows, with which a search opens no session that is idle. See journal/workflow-index.md.

use bytes::Bytes;
use quirelog_format::SessionId;
use serde::{Deserialize, Serialize};

use super::SessionFilter;

/// The most that the index stores of one session's workflows.
pub const MAX_INDEXED_ROWS_BYTES: usize = 640;

/// Bloom filters over the workflows of a session, or the bits that a search asks for. The shard only compares them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkflowTerms {
    /// Of the workflows that have not completed.
    pub names: u64,
    pub statuses: u8,
    /// Hashed as `ListingVersion::short_run_names` is.
    pub completed_names: u32,
}

impl WorkflowTerms {
    pub const ALL: Self = Self { names: u64::MAX, statuses: u8::MAX, completed_names: u32::MAX };
}

/// A session's workflows at one `ListingVersion::revision`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexedWorkflows {
    pub revision: u32,
    pub terms: WorkflowTerms,
    /// All workflows that have not completed, if they fit.
    pub rows: Option<Bytes>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkflowSearch {
    pub prefix: String,
    pub start: std::ops::Bound<SessionId>,
    pub filter: SessionFilter,
    /// A workflow that has not completed must have one of the statuses.
    pub terms: WorkflowTerms,
    pub includes_completed: bool,
    pub limit: u32,
}

impl WorkflowSearch {
    pub fn may_match_incomplete(&self, terms: &WorkflowTerms) -> bool {
        terms.statuses & self.terms.statuses != 0 && terms.names & self.terms.names == self.terms.names
    }

    pub fn may_match_completed(&self, terms: &WorkflowTerms) -> bool {
        let (names, required_names) = (terms.completed_names, self.terms.completed_names);
        self.includes_completed && names != 0 && names & required_names == required_names
    }
}

/// A session that may have a workflow that a search asks for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SearchCandidate {
    pub session: SessionId,
    /// `IndexedWorkflows::rows`, if they are current and have every match. Otherwise only the session's owner knows.
    pub rows: Option<Bytes>,
}
