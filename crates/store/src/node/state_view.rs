//! A group's applied state as its state machine expects to read it: with every flush so far, finished or not.

use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use quirelog_state::{ScanVisitor, StateChanges, StateStorage, StorageError, is_short_lived};

use super::record::{APPLIED_RECORD_KEY, AppliedRecord, encode_record};
use crate::storage::{AppliedStorage, AppliedView, DiskError, DiskResult, GroupId, StateValue};

/// Neighboring keys are spread over many files, and a large scan reads each of those in long runs.
const SCAN_BYTES: usize = 16 << 20;

type Changes = Vec<(Bytes, Option<StateValue>)>;

/// The changes of one flush in key order, sorted by the first job that needs them.
pub type FlushBatch = Arc<LazyLock<Changes, Box<dyn FnOnce() -> Changes + Send>>>;

pub fn create_flush_batch(changes: StateChanges, applied: &AppliedRecord) -> FlushBatch {
    let record = (APPLIED_RECORD_KEY, Some(encode_record(applied).into()));
    Arc::new(LazyLock::new(Box::new(move || {
        let mut changes: Changes = changes.map(|(key, value)| (key.into(), value)).chain([record]).collect();
        changes.sort_unstable_by(|left, right| left.0.cmp(&right.0));
        changes
    })))
}

/// Gives the short-lived values a file of their own. Among the others, their garbage would have a compaction copy the file.
/// After `Corrupt` all changes are durable, as for [`AppliedStorage::write`].
pub fn write_flush_batch(storage: &dyn AppliedStorage, group: GroupId, changes: &Changes) -> DiskResult<()> {
    let (short_lived_values, other_changes): (Changes, Changes) = changes
        .iter()
        .cloned()
        .partition(|(key, value)| value.is_some() && group.to_shard().is_some() && is_short_lived(key));
    // The second write reports a damaged value again, unless it has replaced it.
    if !short_lived_values.is_empty()
        && let Err(error @ (DiskError::Io(_) | DiskError::Incompatible(_))) = storage.write(group, &short_lived_values)
    {
        return Err(error);
    }
    storage.write(group, &other_changes)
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

    fn list_changes_from(&self, key: &[u8]) -> &[(Bytes, Option<StateValue>)] {
        let changes = self.running_flush.as_ref().map_or(&[][..], |changes| changes);
        &changes[changes.partition_point(|(changed_key, _)| changed_key < key)..]
    }
}

impl StateStorage for StateView {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, StorageError> {
        match self.list_changes_from(key).first() {
            Some((changed_key, value)) if changed_key == key => Ok(value.as_ref().map(|value| value.encode(key))),
            _ => Ok(self.flushed.get(key)?),
        }
    }

    fn scan_prefix(&self, prefix: &[u8], visit: &mut ScanVisitor<'_>) -> Result<(), StorageError> {
        let mut changes =
            self.list_changes_from(prefix).iter().take_while(|(key, _)| key.starts_with(prefix)).peekable();
        let mut visit_change =
            |key: &Bytes, value: Option<StateValue>| value.map_or(Ok(()), |value| visit(key, value.encode(key)));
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
                visit_change(&key, change.map_or(Some(value.into()), |change| change.1.clone()))?;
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::disk::open_disks;

    /// The newest file of a map is its current state, so removing it equals a crash before it got its name.
    #[test]
    fn backup_events_are_stored_in_an_earlier_file_and_their_deletions_with_the_state() {
        let (directory, group) = (tempfile::tempdir().unwrap(), GroupId(1));
        let open_storage =
            || open_disks(&directory.path().join("data"), &directory.path().join("runtime")).unwrap().applied;
        let keys = [&b"h"[..], b"j\0\0\0\0\0\0\0\x01", b"j\0\0\0\0\0\0\0\x02"].map(Bytes::from_static);
        let [old_values, new_values] = [[Some("old"), Some("events"), None], [Some("new"), None, Some("events")]]
            .map(|values| values.map(|value| value.map(Bytes::from)));
        let read_values =
            |storage: &dyn AppliedStorage| keys.clone().map(|key| storage.open_view(group).get(&key).unwrap());
        let storage = open_storage();
        for values in [old_values.clone(), new_values.clone()] {
            let values = values.map(|value| value.map(StateValue::from));
            write_flush_batch(&*storage, group, &keys.clone().into_iter().zip(values).collect()).unwrap();
        }
        assert_eq!(read_values(&*storage), new_values);
        drop(storage);

        std::fs::remove_file(directory.path().join("data/applied/1-0/3.values")).unwrap();
        let [header, old_events, _] = old_values;
        assert_eq!(read_values(&*open_storage()), [header, old_events, new_values[2].clone()]);
    }
}
