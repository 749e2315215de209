//! The earlier lineages of a node's log, which tell an outdated witness from evidence of a loss.
//!
//! A node that starts with another runtime directory begins a new lineage, and the first directory keeps its witness. The log has
//! every write that this witness names, so it proves no loss. It does not prove that the log is current either.

use super::record::{decode_record, encode_record};
use crate::storage::{DiskResult, GroupId, LogStorage, LogWrite, WriteStamp};

/// Has the form of a commit buffer's id, whose records every release skips when it lists the replicas.
const RECORD_ID: GroupId = GroupId(u32::MAX);
/// Keeps the record under 1 KiB.
const MAX_LINEAGE_COUNT: usize = 48;

/// The last stamp of each lineage, the oldest first.
#[derive(Default)]
pub struct EarlierLineages(Vec<WriteStamp>);

impl EarlierLineages {
    pub fn read(log: &dyn LogStorage) -> DiskResult<Self> {
        let record = log.read_record(RECORD_ID)?;
        Ok(Self(record.map(|bytes| decode_record(&bytes)).transpose()?.unwrap_or_default()))
    }

    /// Whether the log has continued from the write `stamp`.
    pub fn contains(&self, stamp: WriteStamp) -> bool {
        self.0.iter().any(|last| last.lineage == stamp.lineage && last.sequence >= stamp.sequence)
    }

    /// Returns the write that adds the lineage which ends at `last_stamp`.
    pub fn append(mut self, last_stamp: WriteStamp) -> LogWrite {
        self.0.push(last_stamp);
        let record = encode_record(&&self.0[self.0.len().saturating_sub(MAX_LINEAGE_COUNT)..]);
        LogWrite { group: RECORD_ID, clear: false, entries: Vec::new(), truncate_before: None, record }
    }
}
