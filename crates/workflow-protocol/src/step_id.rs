//! How a step is matched to its journal entries.

use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::EntryKind;

/// The branch in which a step began, such as `0.1/2.0`. The workflow's function has the empty path.
///
/// Each element is the ordinal of a combinator in the parent branch, and the index of one of its branches. An SDK whose
/// language schedules the branches itself may use only the empty path: the core accepts any number of steps in a branch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct BranchPath(Arc<str>);

impl BranchPath {
    pub fn create_child(&self, combinator_ordinal: u32, branch_index: usize) -> Self {
        let separator = if self.is_root() { "" } else { "/" };
        Self(format!("{}{separator}{combinator_ordinal}.{branch_index}", self.0).into())
    }

    /// Keeps only the index of each element, as in `1/0`.
    pub fn remove_ordinals(&self) -> Self {
        let indexes = self.0.split('/').map(|element| element.split_once('.').map_or(element, |(_, index)| index));
        Self(Vec::from_iter(indexes).join("/").into())
    }

    pub fn is_root(&self) -> bool {
        self.0.is_empty()
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl From<&str> for BranchPath {
    fn from(text: &str) -> Self {
        Self(text.into())
    }
}

/// Unique among the steps of one run.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StepId {
    #[serde(default, skip_serializing_if = "BranchPath::is_root")]
    pub branch: BranchPath,
    pub kind: EntryKind,
    pub name: Arc<str>,
    /// The number of earlier steps with the same branch, kind and name.
    pub occurrence: u32,
}

impl StepId {
    /// Whether [`Job::Cancel`](crate::Job::Cancel) ends the step.
    pub fn is_cancellable(&self) -> bool {
        !matches!(self.kind, EntryKind::Time | EntryKind::Random | EntryKind::Version)
    }

    /// The id of another entry of the same step, such as the `timer` entry of a `sleep`.
    pub fn replace_kind(&self, kind: EntryKind) -> Self {
        Self { kind, ..self.clone() }
    }
}

impl fmt::Display for StepId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} {:?}", self.kind, self.name)?;
        if self.occurrence > 0 {
            write!(formatter, " (occurrence {})", u64::from(self.occurrence) + 1)?;
        }
        if self.branch.is_root() { Ok(()) } else { write!(formatter, " in branch {}", self.branch.0) }
    }
}
