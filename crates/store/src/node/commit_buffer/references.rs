//! Stores a Raft entry with references to the commit records that the replica has already written to its commit buffer.
//!
//! This is local to one disk: Raft, the entry cache and the peers see only whole entries. A reference is written after
//! its record in the same log, so no crash keeps the one without the other. [`ReferencePins`] keeps the buffer's
//! entries on disk until the Raft entries that refer to them are truncated.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use quirelog_format::CommitRecord;
use quirelog_protocol::codec::{decode_message, encode_message};
use quirelog_protocol::envelope::CommandBatch;
use quirelog_protocol::shard::Command;
use raft::eraftpb::EntryType;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::storage::{DiskError, DiskResult, Entry, GroupId, LogStorage};

/// A stored entry can be a hundredth of its whole size, so a limit on bytes does not bound a read of them.
const MAX_ENTRIES_PER_READ: u64 = 64;

/// Where a commit buffer has stored a record.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RecordLocation {
    pub log_index: u64,
    /// Among the records of that entry.
    pub record_index: usize,
}

#[derive(Serialize, Deserialize)]
enum StoredCommand {
    Inline(Command),
    /// Stands for `Command::CommitBuffered`.
    Reference(RecordLocation),
}

/// Replaces each record of `entry` that `find_location` finds, and returns whether there was one. The entry's
/// `context`, which is otherwise empty, then holds a checksum of its whole data.
pub fn replace_records(entry: &mut Entry, find_location: impl Fn(&CommitRecord) -> Option<RecordLocation>) -> bool {
    if entry.entry_type != EntryType::EntryNormal {
        return false;
    }
    let store_command = |command| match &command {
        Command::CommitBuffered(record) if let Some(location) = find_location(record) => {
            StoredCommand::Reference(location)
        }
        _ => StoredCommand::Inline(command),
    };
    let commands = CommandBatch(entry.data.clone()).decode().unwrap_or_default();
    let stored_commands: Vec<_> = commands.into_iter().map(store_command).collect();
    let has_reference = stored_commands.iter().any(|command| matches!(command, StoredCommand::Reference(_)));
    if has_reference {
        entry.context = compute_checksum(&entry.data).to_vec().into();
        entry.data = encode_message(&stored_commands).into();
    }
    has_reference
}

fn compute_checksum(data: &[u8]) -> [u8; 8] {
    xxh3_64(data).to_le_bytes()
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
                restore_records(log, group, &mut entry)?;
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

fn restore_records(log: &dyn LogStorage, group: GroupId, entry: &mut Entry) -> DiskResult<()> {
    let entry_index = entry.index;
    let describe_damage = |reason: &str| DiskError::Corrupt(format!("entry {entry_index} of {group}: {reason}"));
    let stored_commands: Vec<StoredCommand> =
        decode_message(&entry.data).map_err(|error| DiskError::Incompatible(format!("{group}: {error}")))?;
    // The log reads the whole write that holds an entry, and caches only the last one. So the indexes must ascend.
    let log_indexes = BTreeSet::from_iter(stored_commands.iter().filter_map(|command| match command {
        StoredCommand::Inline(_) => None,
        StoredCommand::Reference(location) => Some(location.log_index),
    }));
    let read_records = |index| Ok((index, read_buffer_entry(log, group, index)?));
    let records_by_index: BTreeMap<_, _> = log_indexes.into_iter().map(read_records).collect::<DiskResult<_>>()?;
    let mut commands = Vec::with_capacity(stored_commands.len());
    for stored_command in stored_commands {
        commands.push(match stored_command {
            StoredCommand::Inline(command) => command,
            StoredCommand::Reference(RecordLocation { log_index, record_index }) => {
                let record = records_by_index[&log_index].get(record_index);
                Command::CommitBuffered(record.ok_or_else(|| describe_damage("its record is missing"))?.clone())
            }
        });
    }
    entry.data = CommandBatch::encode(&commands).0;
    // After damage has cut the log, the buffer can use an index again.
    if std::mem::take(&mut entry.context) != compute_checksum(&entry.data)[..] {
        return Err(describe_damage("the commit buffer holds other records than it refers to"));
    }
    Ok(())
}

/// The records of one entry of the commit buffer of `group`.
pub fn read_buffer_entry(log: &dyn LogStorage, group: GroupId, index: u64) -> DiskResult<Vec<CommitRecord>> {
    let entries = log.read_entries(group.get_buffer_log(), index..index + 1, 1)?;
    decode_message(&entries[0].data)
        .map_err(|error| DiskError::Incompatible(format!("entry {index} of the commit buffer of {group}: {error}")))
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

    use super::*;
    use crate::disk::open_disks;
    use crate::storage::{LogWrite, WriteStamp};

    fn count_bytes_read_by_thread() -> usize {
        let counters = std::fs::read_to_string("/proc/thread-self/io").unwrap();
        counters.lines().find_map(|line| line.strip_prefix("rchar: ")).unwrap().parse().unwrap()
    }

    /// Each write holds records and a pack. A leader proposes the records in the order of their sessions.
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
        for write in 0..WRITE_COUNT {
            let records =
                list_indexes(write).map(|index| create_entry(index, encode_message(&vec![create_record(index)])));
            let pack = create_entry(write + 1, vec![2; PACK_BYTES]);
            let writes = [create_write(group.get_buffer_log(), records.collect()), create_write(group, vec![pack])];
            log.write(WriteStamp { lineage: 1, sequence: write }, &writes).unwrap();
        }
        let mut indexes: Vec<_> = (0..WRITE_COUNT).flat_map(list_indexes).collect();
        indexes.sort_by_key(|index| index % RECORDS_PER_WRITE);
        let commands: Vec<_> = indexes.into_iter().map(|index| Command::CommitBuffered(create_record(index))).collect();
        let expected = create_entry(WRITE_COUNT + 1, CommandBatch::encode(&commands).0.into());
        let mut entry = expected.clone();
        assert!(replace_records(&mut entry, |record| Some(RecordLocation {
            log_index: record.uid.0,
            record_index: 0
        })));
        log.write(WriteStamp { lineage: 1, sequence: WRITE_COUNT }, &[create_write(group, vec![entry])]).unwrap();

        let initial_bytes = count_bytes_read_by_thread();
        let entries = read_whole_entries(&*log, group, expected.index..expected.index + 1, 1 << 20).unwrap();
        let read_bytes = count_bytes_read_by_thread() - initial_bytes;
        assert_eq!(entries, [expected]);
        assert!(read_bytes < 2 * WRITE_COUNT as usize * PACK_BYTES, "read {read_bytes} bytes");
    }
}
