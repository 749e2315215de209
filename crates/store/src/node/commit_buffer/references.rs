//! Stores a Raft entry with references to the batches that the replica has already written to its commit buffer.
//!
//! This is local to one disk: Raft and the entry cache see only whole entries. A reference is written after its batch
//! in the same log, so no crash keeps the one without the other. [`ReferencePins`] keeps the buffer's entries on disk
//! until the Raft entries that refer to them are truncated.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use quirelog_format::CommitRecord;
use quirelog_protocol::codec::decode_message;
use quirelog_protocol::envelope::CommandBatch;

use super::batch::{BatchId, RecordBatch};
use super::released_formats::restore_records;
use crate::node::record_entry::{BatchSource, RecordEntry};
use crate::storage::{DiskError, DiskResult, Entry, GroupId, LogStorage};

/// A stored entry can be a hundredth of its whole size, so a limit on bytes does not bound a read of them.
const MAX_ENTRIES_PER_READ: u64 = 64;
/// The `context` of a stored entry that is a batch, or that refers to batches. That of a whole Raft entry is empty.
const BATCH_FORMAT: Bytes = Bytes::from_static(&[1]);

pub fn create_buffer_entry(index: u64, batch: &RecordBatch) -> Entry {
    Entry { index, data: batch.commands.0.clone(), context: BATCH_FORMAT, ..Default::default() }
}

/// Replaces each batch of `entry` that `find_log_index` finds, and returns whether there was one.
pub fn replace_stored_batches(entry: &mut Entry, find_log_index: impl Fn(BatchId) -> Option<u64>) -> bool {
    let data = RecordEntry::replace_batches(&entry.data, |id| find_log_index(id).map(BatchSource::Stored));
    data.map(|data| (entry.data, entry.context) = (data, BATCH_FORMAT)).is_some()
}

/// As [`LogStorage::read_entries`] for a Raft log, with every reference resolved. An entry is also `Corrupt` if one of
/// its records is.
pub fn read_whole_entries(
    log: &dyn LogStorage,
    group: GroupId,
    indexes: Range<u64>,
    max_bytes: usize,
) -> DiskResult<Vec<Entry>> {
    let (mut entries, mut size_bytes) = (Vec::new(), 0);
    loop {
        let start = indexes.start + entries.len() as u64;
        let end = indexes.end.min(start + MAX_ENTRIES_PER_READ);
        for mut entry in log.read_entries(group, start..end, max_bytes - size_bytes)? {
            if !entry.context.is_empty() {
                entry.data = read_whole_data(log, group, &entry)?;
                entry.context.clear();
            }
            size_bytes += entry.data.len();
            let is_last = size_bytes >= max_bytes || entry.index + 1 >= indexes.end;
            entries.push(entry);
            if is_last {
                return Ok(entries);
            }
        }
    }
}

fn read_whole_data(log: &dyn LogStorage, group: GroupId, entry: &Entry) -> DiskResult<Bytes> {
    if entry.context != BATCH_FORMAT {
        return restore_records(entry, |index| Ok(read_buffer_entry(log, group, index)?.1));
    }
    let Some(Ok(mut record_entry)) = RecordEntry::decode(&entry.data) else {
        return Err(DiskError::Incompatible(format!("entry {} of {group} is not a list of batches", entry.index)));
    };
    let mut references: Vec<_> = (record_entry.batches.iter_mut())
        .filter_map(
            |(id, source)| if let BatchSource::Stored(index) = *source { Some((index, *id, source)) } else { None },
        )
        .collect();
    // The log reads the whole write that holds an entry, and caches only the last one. So the indexes must ascend.
    references.sort_unstable_by_key(|(log_index, ..)| *log_index);
    for (log_index, id, source) in references {
        let (batch, _) = read_buffer_entry(log, group, log_index)?;
        // After damage has cut the log, the buffer can use an index again.
        if batch.id != id {
            let index = entry.index;
            return Err(DiskError::Corrupt(format!("entry {index} of {group} refers to {id:?}, not {:?}", batch.id)));
        }
        *source = BatchSource::Inline(batch.commands.0);
    }
    Ok(record_entry.encode())
}

/// One entry of the commit buffer of `group`, and its records.
pub fn read_buffer_entry(
    log: &dyn LogStorage,
    group: GroupId,
    index: u64,
) -> DiskResult<(RecordBatch, Vec<CommitRecord>)> {
    let Entry { data, context, .. } = log.read_entries(group.get_buffer_log(), index..index + 1, 1)?.swap_remove(0);
    let commands = CommandBatch(data);
    // Up to release 0.3.0, an entry is a list of records.
    let records = if context == BATCH_FORMAT { commands.decode_commits() } else { decode_message(&commands.0) };
    let describe_error =
        |reason: &str| DiskError::Incompatible(format!("entry {index} of the commit buffer of {group}: {reason}"));
    let records: Vec<CommitRecord> = records.map_err(|error| describe_error(&error.to_string()))?;
    let first_record = records.first().ok_or_else(|| describe_error("it has no record"))?;
    let batch =
        if context == BATCH_FORMAT { RecordBatch::new(first_record, commands) } else { RecordBatch::encode(&records) };
    Ok((batch, records))
}

/// The entries of a commit buffer that a stored Raft entry may refer to.
#[derive(Default)]
pub struct ReferencePins(VecDeque<Pin>);

/// The Raft entry at `raft_index` may refer to the buffer's entries from `buffer_index` on.
struct Pin {
    raft_index: u64,
    buffer_index: u64,
}

impl ReferencePins {
    /// `buffer_index` never decreases, so the first pin covers the later ones. `raft_index` decreases after a conflict.
    pub fn add_pin(&mut self, raft_index: u64, buffer_index: u64) {
        self.0.push_back(Pin { raft_index, buffer_index });
    }

    /// The Raft entries up to `truncated_index` are removed by a write that precedes the buffer's next.
    pub fn release_pins(&mut self, truncated_index: u64) {
        while self.0.pop_front_if(|pin| pin.raft_index <= truncated_index).is_some() {}
    }

    pub fn get_first_buffer_index(&self) -> Option<u64> {
        self.0.front().map(|pin| pin.buffer_index)
    }
}

#[cfg(test)]
mod tests {
    use quirelog_format::{Epoch, SessionUid};
    use quirelog_protocol::shard::WriterId;

    use super::*;
    use crate::disk::open_disks;
    use crate::storage::{LogWrite, WriteStamp};

    fn count_bytes_read_by_thread() -> usize {
        let counters = std::fs::read_to_string("/proc/thread-self/io").unwrap();
        counters.lines().find_map(|line| line.strip_prefix("rchar: ")).unwrap().parse().unwrap()
    }

    /// Each write holds batches and a pack. The leader has received the batches in another order.
    #[test]
    #[cfg(target_os = "linux")]
    fn entry_with_references_reads_each_log_write_once() {
        const WRITE_COUNT: u64 = 10;
        const RECORDS_PER_WRITE: u64 = 20;
        const PACK_BYTES: usize = 512 << 10;
        let (directory, group) = (tempfile::tempdir().unwrap(), GroupId(1));
        let log = open_disks(&directory.path().join("data"), &directory.path().join("runtime")).unwrap().log;
        let create_record = |index: u64| CommitRecord {
            uid: SessionUid(index),
            epoch: Epoch(1),
            previous_checksum: Default::default(),
            state: Default::default(),
            summary: Default::default(),
            deltas: vec![1; 500].into(),
        };
        let create_entry = |index, data: Vec<u8>| Entry { index, data: data.into(), ..Default::default() };
        let create_write =
            |group, entries| LogWrite { group, clear: false, entries, truncate_before: None, record: vec![0].into() };
        let list_indexes = |write: u64| (1..=RECORDS_PER_WRITE).map(move |offset| write * RECORDS_PER_WRITE + offset);
        let create_batch = |index| RecordBatch::encode(&[create_record(index)]);
        for write in 0..WRITE_COUNT {
            let records = list_indexes(write).map(|index| create_buffer_entry(index, &create_batch(index)));
            let pack = create_entry(write + 1, vec![2; PACK_BYTES]);
            let writes = [create_write(group.get_buffer_log(), records.collect()), create_write(group, vec![pack])];
            log.write(WriteStamp { lineage: 1, sequence: write }, &writes).unwrap();
        }
        let mut indexes: Vec<_> = (0..WRITE_COUNT).flat_map(list_indexes).collect();
        indexes.sort_by_key(|index| index % RECORDS_PER_WRITE);
        let batches: Vec<_> = indexes.iter().copied().map(create_batch).collect();
        let expected = create_entry(WRITE_COUNT + 1, RecordEntry::new(WriterId::default(), &batches).encode().into());
        let mut entry = expected.clone();
        let find_log_index = |id| Some(indexes[batches.iter().position(|batch| batch.id == id)?]);
        assert!(replace_stored_batches(&mut entry, find_log_index));
        log.write(WriteStamp { lineage: 1, sequence: WRITE_COUNT }, &[create_write(group, vec![entry])]).unwrap();

        let initial_bytes = count_bytes_read_by_thread();
        let entries = read_whole_entries(&*log, group, expected.index..expected.index + 1, 1 << 20).unwrap();
        let read_bytes = count_bytes_read_by_thread() - initial_bytes;
        assert_eq!(entries, [expected]);
        assert!(read_bytes < 2 * WRITE_COUNT as usize * PACK_BYTES, "read {read_bytes} bytes");
    }
}
