//! Stores a Raft entry with references to the commit records that the replica has already written to its commit buffer.
//!
//! This is local to one disk: Raft, the entry cache and the peers see only whole entries. A reference is written after
//! its record in the same log, so no crash keeps the one without the other. [`ReferencePins`] keeps the buffer's
//! entries on disk until the Raft entries that refer to them are truncated.

use std::collections::{BTreeMap, VecDeque, btree_map};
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
    let (mut commands, mut records_by_index) = (Vec::with_capacity(stored_commands.len()), BTreeMap::new());
    for stored_command in stored_commands {
        commands.push(match stored_command {
            StoredCommand::Inline(command) => command,
            StoredCommand::Reference(RecordLocation { log_index, record_index }) => {
                if let btree_map::Entry::Vacant(slot) = records_by_index.entry(log_index) {
                    slot.insert(read_buffer_entry(log, group, log_index)?);
                }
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
