//! Writes the log of all groups, and keeps the witness that proves after a restart that the log lost nothing.

use std::collections::BTreeMap;

use super::record::{APPLIED_RECORD_KEY, AppliedRecord, LogRecord, decode_record};
use crate::storage::{DiskError, DiskResult, Disks, GroupId, LogWrite, WriteStamp};

pub(super) const FORMATTED_STAMP: WriteStamp = WriteStamp { lineage: 0, sequence: 0 };

/// The only writer of a node's log.
pub struct LogWriter {
    disks: Disks,
    stamp: WriteStamp,
}

impl LogWriter {
    /// Compares the log with the witness. Unless they agree, marks every replica as unverified and starts the lineage
    /// `new_lineage`, which must be random. Call it once per start, before [`Node::open`](super::Node::open).
    pub fn open(disks: Disks, new_lineage: u64) -> DiskResult<Self> {
        let witnessed_stamp = disks.witness.read();
        let stored_stamp = disks.log.read_stamp()?;
        let intact_stamp = stored_stamp.filter(|stamp| {
            witnessed_stamp
                .is_some_and(|witnessed| witnessed.lineage == stamp.lineage && witnessed.sequence <= stamp.sequence)
        });
        // A witness left by an earlier cluster says nothing about a freshly formatted directory.
        let is_rolled_back = stored_stamp.is_none_or(|stamp| witnessed_stamp.is_some() && stamp != FORMATTED_STAMP);
        let mut writes = Vec::new();
        if intact_stamp.is_none() {
            tracing::info!(
                "no witness vouches for the log: each replica waits for the other voters, a sole voter for --peers"
            );
            for (group, record) in read_log_records(&disks)? {
                if is_rolled_back && is_only_voter(&disks, group) {
                    return Err(DiskError::Corrupt(format!(
                        "the log lacks acknowledged writes, and {group} has no other voter to recover them from. If \
                         the cluster has other store nodes, empty the data directory to rejoin it. Otherwise restore a \
                         newer copy, or accept the loss: run `quirelog recover-store`, so that no id is used twice, \
                         and then empty the runtime directory"
                    )));
                }
                writes.push(LogRecord { vote_floor: None, ..record }.to_write(group));
            }
        }
        // A copy of this disk may hold one more, unacknowledged write. Skipping its number keeps that copy stale.
        let stamp = match intact_stamp {
            Some(stamp) => WriteStamp { sequence: stamp.sequence + 1, ..stamp },
            None => WriteStamp { lineage: new_lineage, sequence: 0 },
        };
        let mut writer = Self { disks, stamp };
        // Also makes durable whatever a killed process wrote but did not fsync.
        writer.write(&writes)?;
        Ok(writer)
    }

    /// Makes `writes` durable with one fsync. After an error the node must stop.
    pub fn write(&mut self, writes: &[LogWrite]) -> DiskResult<()> {
        self.stamp.sequence += 1;
        self.disks.log.write(self.stamp, writes)?;
        self.disks.witness.write(self.stamp)
    }
}

/// A read error is left for the replica to handle when it opens.
fn is_only_voter(disks: &Disks, group: GroupId) -> bool {
    let Ok(Some(bytes)) = disks.applied.open_view(group).get(&APPLIED_RECORD_KEY) else { return false };
    decode_record(&bytes).is_ok_and(|applied: AppliedRecord| applied.membership.voters.len() == 1)
}

/// An applied state that has outlived its log gets the default record, so it is loaded as an old disk would be.
pub(super) fn read_log_records(disks: &Disks) -> DiskResult<BTreeMap<GroupId, LogRecord>> {
    let mut records =
        BTreeMap::from_iter(disks.applied.list_groups().into_iter().map(|group| (group, LogRecord::default())));
    for (group, bytes) in disks.log.read_records()? {
        records.insert(group, decode_record(&bytes)?);
    }
    Ok(records)
}
