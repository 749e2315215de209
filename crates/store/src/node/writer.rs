//! Writes the log of all groups, and keeps the witness that proves after a restart that the log lost nothing.

use std::collections::BTreeMap;

use super::lineages::EarlierLineages;
use super::record::{LogRecord, Loss};
use crate::storage::{DiskResult, Disks, GroupId, LogWrite, WriteStamp};

pub(super) const FORMATTED_STAMP: WriteStamp = WriteStamp { lineage: 0, sequence: 0 };

/// The only writer of a node's log.
pub struct LogWriter {
    disks: Disks,
    stamp: WriteStamp,
    /// Unset while no replica has been verified. Such a node has promised nothing, so the witness keeps its stamp, and
    /// the current disk still passes the check if it replaces a wrong one.
    is_witnessed: bool,
}

/// Whether the log, which ends at `stamp`, has every write up to `witnessed_stamp`.
pub(super) fn is_log_intact(disks: &Disks, stamp: WriteStamp, witnessed_stamp: Option<WriteStamp>) -> bool {
    !disks.log.has_lost_writes()
        && witnessed_stamp
            .is_some_and(|witnessed| witnessed.lineage == stamp.lineage && witnessed.sequence <= stamp.sequence)
}

impl LogWriter {
    /// Compares the log with the witness. Unless they agree, marks every replica as unverified, stores any evidence of a
    /// loss, and starts the lineage `new_lineage`, which must be random. Call it once per start, before
    /// [`Node::open`](super::Node::open).
    pub fn open(disks: Disks, new_lineage: u64) -> DiskResult<Self> {
        let witnessed_stamp = disks.witness.read();
        let stored_stamp = disks.log.read_stamp()?;
        let intact_stamp = stored_stamp.filter(|stamp| is_log_intact(&disks, *stamp, witnessed_stamp));
        let mut writes = Vec::new();
        if intact_stamp.is_none() {
            tracing::info!(
                "no witness vouches for the log: each replica waits for the other voters, a sole voter for --peers"
            );
            let earlier_lineages = EarlierLineages::read(&*disks.log)?;
            // A witness left by an earlier cluster says nothing about a freshly formatted directory.
            let is_behind_witness = stored_stamp != Some(FORMATTED_STAMP)
                && witnessed_stamp.is_some_and(|witnessed| !earlier_lineages.contains(witnessed));
            writes.extend(stored_stamp.map(|stamp| earlier_lineages.append(stamp)));
            for (group, mut record) in read_log_records(&disks)? {
                if is_behind_witness {
                    record.record_loss(Loss::BehindWitness);
                }
                writes.push(LogRecord { vote_floor: None, ..record }.to_write(group));
            }
        }
        // A copy of this disk may hold one more, unacknowledged write. Skipping its number keeps that copy stale.
        let stamp = match intact_stamp {
            Some(stamp) => WriteStamp { sequence: stamp.sequence + 1, ..stamp },
            None => WriteStamp { lineage: new_lineage, sequence: 0 },
        };
        // Otherwise the next start would take the earlier cluster's witness for evidence.
        let is_witnessed = intact_stamp.is_some() || stored_stamp == Some(FORMATTED_STAMP);
        let mut writer = Self { disks, stamp, is_witnessed };
        // Also makes durable whatever a killed process wrote but did not fsync.
        writer.write(&writes)?;
        Ok(writer)
    }

    /// Makes `writes` durable with one fsync. After an error the node must stop.
    pub fn write(&mut self, writes: &[LogWrite]) -> DiskResult<()> {
        self.stamp.sequence += 1;
        self.disks.log.write(self.stamp, writes)?;
        let is_verified = |write: &LogWrite| {
            !write.group.is_buffer_log()
                && LogRecord::decode(&write.record).is_ok_and(|record| record.vote_floor.is_some())
        };
        self.is_witnessed = self.is_witnessed || writes.iter().any(is_verified);
        if self.is_witnessed { self.disks.witness.write(self.stamp) } else { Ok(()) }
    }
}

/// Includes a record for each applied state that has outlived its log, and the loss that the log itself reports.
pub(super) fn read_log_records(disks: &Disks) -> DiskResult<BTreeMap<GroupId, LogRecord>> {
    let groups = disks.applied.list_groups().into_iter();
    let mut records = BTreeMap::from_iter(groups.map(|group| (group, LogRecord::create_lost(Loss::DamagedLog))));
    for (group, bytes) in disks.log.read_records()?.into_iter().filter(|(group, _)| !group.is_buffer_log()) {
        let mut record = LogRecord::decode(&bytes)?;
        if disks.log.has_lost_writes() {
            (record.vote_floor, record.loss, record.is_loss_accepted) = (None, Some(Loss::DamagedLog), false);
            // The replica may have returned in the lost writes, and its applied state may be the only copy.
            record.is_discarded = false;
        }
        records.insert(group, record);
    }
    Ok(records)
}
