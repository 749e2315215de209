//! Workflows and their journals as the API shows them.

pub use quirelog_api::workflow::{JournalEntry, JournalPage, Status, Wait, WaitKind, WorkflowInfo, WorkflowPage};
