//! The idempotency keys of `run` steps. They are derived, so a step that a restore loses repeats under the same key.

use quirelog_faults::{Defect, has_defect};
use quirelog_format::SessionId;
use xxhash_rust::xxh3::Xxh3;

use crate::entry::StepId;

/// Tells one run from every other, also from those of other incarnations of its session. It stays the same if a restore
/// makes the workflow continue as new a second time.
pub struct RunIdentity {
    pub workflow_id: String,
    /// The random origin that the session had when a request started the workflow, and the time of that start. `None` if a
    /// message started it, because its id is then derived from the identity of its sender.
    pub start: Option<(String, u64)>,
    pub number: RunNumber,
}

#[derive(Clone, Copy)]
pub enum RunNumber {
    /// Earlier releases did not count the runs.
    Version1 {
        journal_key: i64,
    },
    Version2(i64),
}

impl RunIdentity {
    /// A UUID. A copy of the run in another `session` derives another one.
    pub fn derive_idempotency_key(&self, session: &SessionId, step: &StepId) -> String {
        let (origin, created_at_ms) = self.start.as_ref().map_or(("", 0), |(origin, time_ms)| (origin, *time_ms));
        let (journal_version, number) = match self.number {
            RunNumber::Version1 { journal_key } => (1, journal_key),
            RunNumber::Version2(number) => (2, number),
        };
        let numbers = format!("{created_at_ms} {journal_version} {number} {}", step.occurrence);
        let branch = if has_defect(Defect::KeyIgnoresBranch) { "" } else { step.branch.as_str() };
        let hash = hash_parts([session.as_str(), origin, &self.workflow_id, &numbers, branch, &step.name]);
        uuid::Builder::from_random_bytes(hash).into_uuid().to_string()
    }
}

/// Stored ids depend on it.
pub fn hash_parts<'a>(parts: impl IntoIterator<Item = &'a str>) -> [u8; 16] {
    let mut hasher = Xxh3::new();
    for part in parts {
        hasher.update(&(part.len() as u64).to_le_bytes());
        hasher.update(part.as_bytes());
    }
    hasher.digest128().to_le_bytes()
}
