//! A group's applied state as its state machine expects to read it: with every flush so far, finished or not.

use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use quirelog_state::{ScanVisitor, StateChanges, StateStorage, StorageError};

use super::record::{APPLIED_RECORD_KEY, AppliedRecord, encode_record};
use crate::storage::{AppliedView, DiskError};

/// Neighboring keys are spread over many files, and a large scan reads each of those in long runs.
const SCAN_BYTES: usize = 16 << 20;

type Changes = Vec<(Bytes, Option<Bytes>)>;

/// The changes of one flush in key order, encoded by the first job that needs them.
pub type FlushBatch = Arc<LazyLock<Changes, Box<dyn FnOnce() -> Changes + Send>>>;

pub fn create_flush_batch(changes: StateChanges, applied: &AppliedRecord) -> FlushBatch {
    let record = (APPLIED_RECORD_KEY, Some(encode_record(applied)));
    Arc::new(LazyLock::new(Box::new(move || {
        let mut changes: Changes = changes.map(|(key, value)| (key.into(), value)).chain([record]).collect();
        changes.sort_unstable_by(|left, right| left.0.cmp(&right.0));
        changes
    })))
}

#[derive(Clone)]
pub struct StateView {
    /// The state as of the last completed flush.
    pub flushed: Arc<dyn AppliedView>,
    pub running_flush: Option<FlushBatch>,
}

impl StateView {
    pub fn new(flushed: Arc<dyn AppliedView>) -> Self {
        Self { flushed, running_flush: None }
    }

    fn list_changes_from(&self, key: &[u8]) -> &[(Bytes, Option<Bytes>)] {
        let changes = self.running_flush.as_ref().map_or(&[][..], |changes| changes);
        &changes[changes.partition_point(|(changed_key, _)| changed_key < key)..]
    }
}

impl StateStorage for StateView {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, StorageError> {
        match self.list_changes_from(key).first() {
            Some((changed_key, value)) if changed_key == key => Ok(value.clone()),
            _ => Ok(self.flushed.get(key)?),
        }
    }

    fn scan_prefix(&self, prefix: &[u8], visit: &mut ScanVisitor<'_>) -> Result<(), StorageError> {
        let mut changes =
            self.list_changes_from(prefix).iter().take_while(|(key, _)| key.starts_with(prefix)).peekable();
        let mut visit_change = |key: &Bytes, value: Option<Bytes>| value.map_or(Ok(()), |value| visit(key, value));
        let mut last_key: Option<Bytes> = None;
        loop {
            let pairs = self.flushed.scan(prefix, last_key.as_deref(), SCAN_BYTES)?;
            let Some((key, _)) = pairs.last() else { break };
            last_key = Some(key.clone());
            for (key, value) in pairs {
                while let Some((added_key, added_value)) = changes.next_if(|change| change.0 < key) {
                    visit_change(added_key, added_value.clone())?;
                }
                let change = changes.next_if(|change| change.0 == key);
                visit_change(&key, change.map_or(Some(value), |change| change.1.clone()))?;
            }
        }
        changes.try_for_each(|(key, value)| visit_change(key, value.clone()))
    }
}

impl From<DiskError> for StorageError {
    fn from(error: DiskError) -> Self {
        match error {
            DiskError::Corrupt(message) => Self::Corrupt(message),
            DiskError::Io(message) | DiskError::Incompatible(message) => Self::Io(message),
        }
    }
}

impl From<StorageError> for DiskError {
    fn from(error: StorageError) -> Self {
        match error {
            StorageError::Corrupt(message) => Self::Corrupt(message),
            StorageError::Io(message) => Self::Io(message),
        }
    }
}
