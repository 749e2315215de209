//! The storage traits in memory, for tests and simulation. Every completed call is durable, so a crash is modelled by
//! dropping the node with its unexecuted jobs.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Bound, Range};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;

use crate::storage::{
    AppliedStorage, AppliedView, DiskError, DiskResult, Disks, Entry, GroupId, LogStorage, LogWrite, StateValue,
    ValueCheck, Witness, WriteStamp,
};

/// The contents of a data directory. A clone is a backup, and the default is an empty directory.
#[derive(Clone, Default)]
pub struct DiskImage {
    stamp: Option<WriteStamp>,
    has_lost_writes: bool,
    records: BTreeMap<GroupId, Bytes>,
    /// A removed entry reads as corrupt.
    pub entries: BTreeMap<GroupId, BTreeMap<u64, Entry>>,
    pub maps: BTreeMap<GroupId, Arc<MemoryMap>>,
    staged_maps: BTreeMap<GroupId, MemoryMap>,
    scrubbed_value_count: usize,
    /// While set, every write fails.
    pub is_failing: bool,
}

impl DiskImage {
    /// As after the quarantine of a log that cannot be opened.
    pub fn remove_log(&mut self) {
        (self.stamp, self.records, self.entries) = Default::default();
    }

    /// As after damage that cuts the log back to its state in `earlier_image`. The applied state stays.
    pub fn cut_log(&mut self, earlier_image: Self) {
        self.has_lost_writes |= self.stamp != earlier_image.stamp;
        (self.stamp, self.records, self.entries) = (earlier_image.stamp, earlier_image.records, earlier_image.entries);
    }
}

/// One group's applied state.
#[derive(Clone, Default)]
pub struct MemoryMap {
    /// A value of `None` reads as corrupt.
    pub values: BTreeMap<Bytes, Option<Bytes>>,
    /// These read as corrupt too, except in an unverified view.
    flipped_keys: BTreeSet<Bytes>,
}

impl MemoryMap {
    /// Does nothing if the value is absent or already damaged.
    pub fn flip_bit(&mut self, key: &Bytes, offset: usize) {
        if let Some(Some(value)) = self.values.get_mut(key)
            && self.flipped_keys.insert(key.clone())
        {
            let mut bytes = value.to_vec();
            bytes[offset % value.len()] ^= 1;
            *value = bytes.into();
        }
    }

    fn check_value(&self, key: &[u8], value: &Option<Bytes>) -> DiskResult<Bytes> {
        let value = value.clone().filter(|_| !self.flipped_keys.contains(key));
        value.ok_or_else(|| DiskError::Corrupt(format!("value of key {key:02x?} is damaged")))
    }
}

/// One machine's data directory and witness.
#[derive(Default)]
pub struct MemoryDisk {
    pub image: Mutex<DiskImage>,
    /// Set it to `None` to model a power loss.
    pub witness: Mutex<Option<WriteStamp>>,
}

impl MemoryDisk {
    pub fn to_disks(self: &Arc<Self>) -> Disks {
        Disks { log: self.clone(), applied: self.clone(), witness: self.clone() }
    }

    fn change_image(&self, change: impl FnOnce(&mut DiskImage)) -> DiskResult<()> {
        let mut image = self.image.lock();
        if image.is_failing {
            return Err(DiskError::Io("injected write failure".to_owned()));
        }
        change(&mut image);
        Ok(())
    }
}

impl LogStorage for MemoryDisk {
    fn read_stamp(&self) -> DiskResult<Option<WriteStamp>> {
        Ok(self.image.lock().stamp)
    }

    fn has_lost_writes(&self) -> bool {
        self.image.lock().has_lost_writes
    }

    fn read_records(&self) -> DiskResult<Vec<(GroupId, Bytes)>> {
        Ok(self.image.lock().records.clone().into_iter().collect())
    }

    fn read_record(&self, group: GroupId) -> DiskResult<Option<Bytes>> {
        Ok(self.image.lock().records.get(&group).cloned())
    }

    fn read_entries(&self, group: GroupId, indexes: Range<u64>, max_bytes: usize) -> DiskResult<Vec<Entry>> {
        let image = self.image.lock();
        let (mut entries, mut size_bytes) = (Vec::new(), 0);
        for index in indexes {
            let entry = image.entries.get(&group).and_then(|entries| entries.get(&index));
            let entry = entry.ok_or_else(|| DiskError::Corrupt(format!("entry {index} of {group} is missing")))?;
            size_bytes += entry.data.len();
            entries.push(entry.clone());
            if size_bytes >= max_bytes {
                break;
            }
        }
        Ok(entries)
    }

    fn write(&self, stamp: WriteStamp, writes: &[LogWrite]) -> DiskResult<()> {
        self.change_image(|image| {
            for write in writes {
                let entries = image.entries.entry(write.group).or_default();
                if write.clear {
                    entries.clear();
                }
                if let Some(first) = write.entries.first() {
                    entries.split_off(&first.index);
                }
                entries.extend(write.entries.iter().map(|entry| (entry.index, entry.clone())));
                if let Some(index) = write.truncate_before {
                    *entries = entries.split_off(&index);
                }
                image.records.insert(write.group, write.record.clone());
            }
            (image.stamp, image.has_lost_writes) = (Some(stamp), false);
        })
    }

    fn reclaim_space(&self) -> DiskResult<Vec<GroupId>> {
        Ok(Vec::new())
    }
}

impl AppliedStorage for MemoryDisk {
    fn list_groups(&self) -> Vec<GroupId> {
        self.image.lock().maps.keys().copied().collect()
    }

    fn open_view(&self, group: GroupId) -> Arc<dyn AppliedView> {
        self.image.lock().maps.get(&group).cloned().unwrap_or_default()
    }

    fn write(&self, group: GroupId, changes: &[(Bytes, Option<StateValue>)]) -> DiskResult<()> {
        self.change_image(|image| {
            let MemoryMap { values, flipped_keys } = Arc::make_mut(image.maps.entry(group).or_default());
            for (key, value) in changes {
                flipped_keys.remove(key);
                match value {
                    Some(value) => values.insert(key.clone(), Some(value.encode(key))),
                    None => values.remove(key),
                };
            }
        })
    }

    fn begin_staging(&self, group: GroupId) -> DiskResult<()> {
        self.change_image(|image| drop(image.staged_maps.remove(&group)))
    }

    fn stage(&self, group: GroupId, pairs: &[(Bytes, Bytes)]) -> DiskResult<()> {
        let pairs = pairs.iter().map(|(key, value)| (key.clone(), Some(value.clone())));
        self.change_image(|image| image.staged_maps.entry(group).or_default().values.extend(pairs))
    }

    fn install_staged(&self, group: GroupId) -> DiskResult<()> {
        self.change_image(|image| {
            let staged_map = image.staged_maps.remove(&group).unwrap_or_default();
            image.maps.insert(group, Arc::new(staged_map));
        })
    }

    fn scrub_next_range(&self) -> Option<(GroupId, DiskError)> {
        let mut image = self.image.lock();
        image.scrubbed_value_count += 1;
        let values = image.maps.iter().flat_map(|(group, map)| map.values.iter().map(move |pair| (*group, map, pair)));
        let index = image.scrubbed_value_count.checked_rem(values.clone().count())?;
        let (group, map, (key, value)) = values.clone().nth(index)?;
        Some((group, map.check_value(key, value).err()?))
    }
}

impl AppliedView for MemoryMap {
    fn get(&self, key: &[u8]) -> DiskResult<Option<Bytes>> {
        self.values.get(key).map(|value| self.check_value(key, value)).transpose()
    }

    fn scan(&self, prefix: &[u8], after: Option<&[u8]>, max_bytes: usize) -> DiskResult<Vec<(Bytes, Bytes)>> {
        let start = after.filter(|&after| after >= prefix).map_or(Bound::Included(prefix), Bound::Excluded);
        let (mut pairs, mut size_bytes) = (Vec::new(), 0);
        for (key, value) in self.values.range::<[u8], _>((start, Bound::Unbounded)) {
            if !key.starts_with(prefix) || size_bytes >= max_bytes.max(1) {
                break;
            }
            let value = self.check_value(key, value)?;
            size_bytes += key.len() + value.len();
            pairs.push((key.clone(), value));
        }
        Ok(pairs)
    }

    fn open_unverified(&self) -> Arc<dyn AppliedView> {
        Arc::new(Self { values: self.values.clone(), flipped_keys: BTreeSet::new() })
    }

    fn find_damaged_keys(&self, is_intact: &ValueCheck<'_>) -> DiskResult<Vec<Bytes>> {
        let pairs = self
            .values
            .iter()
            .filter(|(key, value)| !self.check_value(key, value).is_ok_and(|value| is_intact(key, &value)));
        Ok(pairs.map(|(key, _)| key.clone()).collect())
    }
}

impl Witness for MemoryDisk {
    fn read(&self) -> Option<WriteStamp> {
        *self.witness.lock()
    }

    fn write(&self, stamp: WriteStamp) -> DiskResult<()> {
        *self.witness.lock() = Some(stamp);
        Ok(())
    }
}
