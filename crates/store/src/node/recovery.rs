//! Forced recovery of the groups whose other members are lost for good. It runs on the disks of a stopped node.
//!
//! The surviving replica applies its log up to any damage and its commit buffer, becomes the only voter, and skips far ahead in terms, log indexes and
//! ids. So nothing that the lost history allocated is used again, and any other replica can rejoin only by snapshot.
//! Each group changes with one atomic write of its applied state; the next start resets the log to match.

use quirelog_protocol::control::NodeId;
use quirelog_protocol::shard::Command;
use raft::eraftpb::EntryType;

use super::commit_buffer::CommitBuffer;
use super::machine::{LoadedState, Machine};
use super::record::{AppliedRecord, LogPosition, LogRecord, Membership};
use super::replica::read_readable_entries;
use super::state_view::create_flush_batch;
use super::writer::{FORMATTED_STAMP, read_log_records};
use crate::storage::{DiskError, DiskResult, Disks, GroupId};

/// More terms and entries than the lost members can have been ahead.
const RECOVERY_GAP: u64 = 1 << 40;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RecoveryOutcome {
    /// The node is now the only voter, with every entry up to `last_index`. `damage` is why later ones are lost.
    Recovered { last_index: u64, damage: Option<String> },
    /// These other members are not lost, so the group was left unchanged.
    HasSurvivors(Vec<NodeId>),
    /// The applied state cannot be loaded, so the group was left unchanged.
    Damaged(String),
}

impl RecoveryOutcome {
    pub fn is_recovered(&self) -> bool {
        matches!(self, Self::Recovered { .. })
    }
}

/// Returns the outcome for each replica of `node`. Blocks on `disks`.
pub fn force_recovery(
    disks: &Disks,
    node: NodeId,
    lost_nodes: &[NodeId],
) -> DiskResult<Vec<(GroupId, RecoveryOutcome)>> {
    let (mut outcomes, mut records) = (Vec::new(), read_log_records(disks)?);
    for (group, mut record) in records.clone().into_iter().filter(|(_, record)| !record.is_discarded) {
        record.resume_log();
        let (applied, machine) = match LoadedState::load(disks, group) {
            Ok(LoadedState { applied, contents: Some((machine, _)), .. }) => (applied, machine),
            Ok(_) if record.last_index == 0 => continue,
            Ok(_) => {
                outcomes.push((group, RecoveryOutcome::Damaged("the applied state is missing".to_owned())));
                continue;
            }
            Err(DiskError::Corrupt(reason)) => {
                outcomes.push((group, RecoveryOutcome::Damaged(reason)));
                continue;
            }
            Err(error) => return Err(error),
        };
        let membership = std::cmp::max_by_key(&record.known_membership, &applied.membership, |known| known.index);
        let survivors: Vec<_> =
            membership.list_nodes().filter(|member| *member != node && !lost_nodes.contains(member)).collect();
        let outcome = if survivors.is_empty() {
            recover_group(disks, group, &record, applied.position, machine, node, lost_nodes)?
        } else {
            RecoveryOutcome::HasSurvivors(survivors)
        };
        outcomes.push((group, outcome));
    }
    for (group, _) in outcomes.iter().filter(|(_, outcome)| outcome.is_recovered()) {
        records.entry(*group).and_modify(|record| (record.loss, record.is_loss_accepted) = (None, true));
    }
    let writes: Vec<_> = records.iter().map(|(&group, record)| record.to_write(group)).collect();
    disks.log.write(disks.log.read_stamp()?.unwrap_or(FORMATTED_STAMP), &writes)?;
    Ok(outcomes)
}

fn recover_group(
    disks: &Disks,
    group: GroupId,
    record: &LogRecord,
    applied: LogPosition,
    mut machine: Machine,
    node: NodeId,
    lost_nodes: &[NodeId],
) -> DiskResult<RecoveryOutcome> {
    // An entry that is not known to be committed may still have been acknowledged.
    let (entries, damage) = read_readable_entries(disks, group, record, applied)?;
    let last_index = applied.index + entries.len() as u64;
    for entry in entries {
        if entry.entry_type == EntryType::EntryNormal && !entry.data.is_empty() {
            machine.apply_entry(group, &entry)?;
        }
    }
    match &mut machine {
        Machine::Shard(machine) => {
            let mut buffer = CommitBuffer::load(disks, group, record.last_index)?.map(|(buffer, _)| buffer);
            for record in buffer.as_mut().map(|buffer| buffer.take_proposals(machine)).unwrap_or_default() {
                // The buffer has checked that each record follows the one before.
                let _ = machine.apply(Command::CommitBuffered(record));
            }
            machine.start_generation();
        }
        Machine::Control(machine) => machine.start_generation(lost_nodes),
    }
    let position = LogPosition {
        term: record.term.max(applied.term) + RECOVERY_GAP,
        index: record.last_index.max(applied.index) + RECOVERY_GAP,
    };
    let membership = Membership { index: position.index, voters: vec![node], learners: Vec::new() };
    match disks.applied.write(group, &create_flush_batch(machine.flush(), &AppliedRecord { position, membership })) {
        // After `Corrupt` the write is durable, and the running node deals with the damaged value.
        Ok(()) | Err(DiskError::Corrupt(_)) => Ok(RecoveryOutcome::Recovered { last_index, damage }),
        Err(error) => Err(error),
    }
}
