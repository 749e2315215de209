//! Reads the commit buffers and the references that releases up to 0.3.0 have stored. They name single records.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use quirelog_format::CommitRecord;
use quirelog_protocol::codec::decode_message;
use quirelog_protocol::envelope::CommandBatch;
use quirelog_protocol::shard::Command;
use serde::Deserialize;
use xxhash_rust::xxh3::xxh3_64;

use crate::storage::{DiskError, DiskResult, Entry};

#[derive(Deserialize)]
enum StoredCommand {
    Inline(Command),
    /// Stands for `Command::CommitBuffered`.
    Reference {
        log_index: u64,
        record_index: usize,
    },
}

/// The whole data of a Raft `entry`, whose `context` holds its checksum. `read_records` takes an index of the buffer's log.
pub fn restore_records(
    entry: &Entry,
    read_records: impl Fn(u64) -> DiskResult<Vec<CommitRecord>>,
) -> DiskResult<Bytes> {
    let describe_damage = |reason: &str| DiskError::Corrupt(format!("entry {}: {reason}", entry.index));
    let stored_commands: Vec<StoredCommand> = decode_message(&entry.data)
        .map_err(|error| DiskError::Incompatible(format!("entry {}: {error}", entry.index)))?;
    // The log reads the whole write that holds an entry, and caches only the last one. So the indexes must ascend.
    let log_indexes = BTreeSet::from_iter(stored_commands.iter().filter_map(|command| match command {
        StoredCommand::Inline(_) => None,
        StoredCommand::Reference { log_index, .. } => Some(*log_index),
    }));
    let records_by_index: BTreeMap<_, _> =
        log_indexes.into_iter().map(|index| Ok((index, read_records(index)?))).collect::<DiskResult<_>>()?;
    let mut commands = Vec::with_capacity(stored_commands.len());
    for stored_command in stored_commands {
        commands.push(match stored_command {
            StoredCommand::Inline(command) => command,
            StoredCommand::Reference { log_index, record_index } => {
                let record = records_by_index[&log_index].get(record_index);
                Command::CommitBuffered(record.ok_or_else(|| describe_damage("its record is missing"))?.clone())
            }
        });
    }
    let data = CommandBatch::encode(&commands).0;
    // After damage has cut the log, the buffer can use an index again.
    if entry.context != xxh3_64(&data).to_le_bytes()[..] {
        return Err(describe_damage("the commit buffer holds other records than it refers to"));
    }
    Ok(data)
}
