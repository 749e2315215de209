//! Forced recovery of the groups that have lost their majority for good. It runs on the disks of stopped nodes.
//!
//! The replica that the [`RecoveryPlan`] names applies its log up to any damage and the survivors' commit buffers, becomes the only voter, and skips far
//! ahead in terms, log indexes and ids. So nothing that the lost history allocated is used again, and any other replica can rejoin only by snapshot.
//! Each group changes with one atomic write of its applied state; the next start resets the log to match. All functions block on `disks`.

mod plan;

use std::collections::{BTreeMap, BTreeSet};

use quirelog_format::{CommitRecord, get_generation};
use quirelog_protocol::control::{ControlCommand, NodeId, StoreInfo};
use quirelog_protocol::shard::{Command, KnownHistory, RecordId};
use quirelog_state::ControlMachine;
use raft::eraftpb::EntryType;

pub use self::plan::{
    GroupPlan, RecoveryInput, RecoveryPlan, SurvivingReplica, SurvivorReport, SurvivorReports, list_known_nodes,
};
use super::commit_buffer::CommitBuffer;
use super::machine::{LoadedState, Machine};
use super::record::{AppliedRecord, LogPosition, LogRecord, Membership};
use super::replica::read_readable_entries;
use super::state_view::create_flush_batch;
use super::writer::{FORMATTED_STAMP, is_log_intact, read_log_records};
use crate::storage::{DiskError, DiskResult, Disks, GroupId, LogWrite};

/// More terms and entries than the lost members can have been ahead.
pub(super) const RECOVERY_GAP: u64 = 1 << 40;
const MAX_PAGE_BYTES: usize = 4 << 20;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RecoveryOutcome {
    /// The node is now the only voter, with every entry up to `last_index`. `damage` is why later ones are lost.
    Recovered { last_index: u64, damage: Option<String> },
    /// The applied state cannot be loaded, so the group was left unchanged.
    Damaged(String),
}

impl RecoveryOutcome {
    pub fn is_recovered(&self) -> bool {
        matches!(self, Self::Recovered { .. })
    }
}

/// Plans and recovers with `node` as the only survivor. Returns the outcome of each recovered or damaged replica.
pub fn force_recovery(
    disks: &Disks,
    node: NodeId,
    lost_nodes: &[NodeId],
) -> DiskResult<Vec<(GroupId, RecoveryOutcome)>> {
    let report = create_report(disks)?;
    let mut outcomes: Vec<_> =
        report.load_errors.iter().map(|(&group, reason)| (group, RecoveryOutcome::Damaged(reason.clone()))).collect();
    let plan = RecoveryPlan::create(&[(node, report)].into(), lost_nodes);
    for (group, _) in plan.list_groups_of(node) {
        outcomes.push((group, recover_group(disks, group, &plan, lost_nodes, Vec::new())?));
    }
    Ok(outcomes)
}

pub fn create_report(disks: &Disks) -> DiskResult<SurvivorReport> {
    let mut report = SurvivorReport::default();
    for (group, record) in read_resumed_records(disks)?.into_iter().filter(|(_, record)| !record.is_discarded) {
        match replay_log(disks, group, &record) {
            Ok(Some((replica, machine))) => {
                if let Machine::Control(machine) = machine {
                    report.identity = machine.get_identity();
                    report.location_path = machine.get_location_path().map(str::to_owned);
                    let map = machine.get_map();
                    report.shard_count = map.settings.shard_count;
                    report.store_addresses = map.stores.iter().map(|(&id, info)| (id, info.address.clone())).collect();
                }
                report.replicas.insert(group, replica);
            }
            Ok(None) => {}
            Err(DiskError::Corrupt(reason)) => drop(report.load_errors.insert(group, reason)),
            Err(error) => return Err(error),
        }
    }
    Ok(report)
}

/// Whether the node's next start leaves its replicas verified. `disks` must have the node's own witness.
pub fn has_witness(disks: &Disks) -> DiskResult<bool> {
    Ok(disks.log.read_stamp()?.is_some_and(|stamp| is_log_intact(disks, stamp, disks.witness.read())))
}

fn read_resumed_records(disks: &Disks) -> DiskResult<BTreeMap<GroupId, LogRecord>> {
    let mut records: BTreeMap<_, _> = read_log_records(disks)?.into_iter().collect();
    records.values_mut().for_each(LogRecord::resume_log);
    Ok(records)
}

/// A write ends the log's own report of lost writes, so it also stores that loss in the records of the other groups.
fn write_log(disks: &Disks, write: LogWrite) -> DiskResult<()> {
    let mut records = if disks.log.has_lost_writes() { read_log_records(disks)? } else { BTreeMap::new() };
    records.remove(&write.group);
    let writes: Vec<_> = records.into_iter().map(|(group, record)| record.to_write(group)).chain([write]).collect();
    disks.log.write(disks.log.read_stamp()?.unwrap_or(FORMATTED_STAMP), &writes)
}

/// Applies the readable log in memory. Returns `None` for an empty replica.
fn replay_log(disks: &Disks, group: GroupId, record: &LogRecord) -> DiskResult<Option<(SurvivingReplica, Machine)>> {
    let (applied, mut machine) = match LoadedState::load(disks, group)? {
        LoadedState { applied, contents: Some((machine, _)), .. } => (applied, machine),
        _ if record.last_index == 0 => return Ok(None),
        _ => return Err(DiskError::Corrupt("the applied state is missing".to_owned())),
    };
    let membership = std::cmp::max_by_key(&record.known_membership, &applied.membership, |known| known.index).clone();
    // An entry that is not known to be committed may still have been acknowledged.
    let (entries, damage) = read_readable_entries(disks, group, record, applied.position)?;
    let (mut last_position, mut has_unapplied_change) = (applied.position, false);
    for entry in entries {
        last_position = LogPosition { term: entry.term, index: entry.index };
        if entry.entry_type != EntryType::EntryNormal {
            // A start applies the log only up to the stored commit index, which may be older than `membership`.
            has_unapplied_change |= entry.index > membership.index.min(record.commit_index);
        } else if !entry.data.is_empty() {
            machine.apply_entry(group, &entry)?;
        }
    }
    let is_rolled_back =
        matches!(&machine, Machine::Shard(machine) if machine.check_history(KnownHistory::default()).is_err());
    let replica = SurvivingReplica {
        last_position,
        generation: get_machine_generation(&machine),
        // Copied disks that have started together have witnesses, but their history stays unconfirmed until a hold ends.
        has_loss: record.loss.is_some() || damage.is_some() || record.is_history_unconfirmed,
        is_verified: record.vote_floor.is_some(),
        partners: record.restrictions.get_own().map(|own| own.partners.nodes.clone()).unwrap_or_default(),
        damage,
        membership,
        has_unapplied_change,
        requires_recovery: is_rolled_back || record.is_loss_accepted,
        recovered_position: LogPosition {
            term: record.term.max(applied.position.term) + RECOVERY_GAP,
            index: record.last_index.max(applied.position.index) + RECOVERY_GAP,
        },
    };
    Ok(Some((replica, machine)))
}

fn get_machine_generation(machine: &Machine) -> u64 {
    match machine {
        Machine::Shard(machine) => machine.get_generation(),
        Machine::Control(machine) => get_generation(machine.get_map().version),
    }
}

/// Returns the next records of the commit buffer of `group` after `cursor`, and none at its end.
pub fn read_buffered_records(disks: &Disks, group: GroupId, cursor: Option<RecordId>) -> DiskResult<Vec<CommitRecord>> {
    let buffer = match CommitBuffer::load(disks, group, 0) {
        Ok(Some((buffer, _))) => buffer,
        Ok(None) | Err(DiskError::Corrupt(_)) => return Ok(Vec::new()),
        Err(error) => return Err(error),
    };
    let mut size_bytes = 0;
    let has_capacity = |record: &&CommitRecord| {
        let has_capacity = size_bytes < MAX_PAGE_BYTES;
        size_bytes += record.deltas.len();
        has_capacity
    };
    let records = buffer.contents.list_records().into_iter().filter(|record| Some(RecordId::from(*record)) > cursor);
    Ok(records.take_while(has_capacity).cloned().collect())
}

/// `other_records` are those of the other holders' commit buffers. Repeating the call changes nothing.
pub fn recover_group(
    disks: &Disks,
    group: GroupId,
    plan: &RecoveryPlan,
    lost_nodes: &[NodeId],
    other_records: Vec<CommitRecord>,
) -> DiskResult<RecoveryOutcome> {
    let (survivors, rehearsal_identity, plan) = (&plan.survivors, plan.rehearsal_identity, &plan.groups[&group]);
    let mut record = read_resumed_records(disks)?.remove(&group).unwrap_or_default();
    let (SurvivingReplica { last_position, damage, .. }, mut machine) = replay_log(disks, group, &record)?
        .ok_or_else(|| DiskError::Corrupt(format!("the replica of {group} that was reported is missing")))?;
    // Written first, so that a new plan after an interruption includes the group.
    (record.loss, record.is_loss_accepted) = (None, true);
    write_log(disks, record.to_write(group))?;
    let outcome = RecoveryOutcome::Recovered { last_index: last_position.index, damage };
    if last_position == plan.position {
        return Ok(outcome);
    }
    match &mut machine {
        Machine::Shard(machine) => {
            let buffer = CommitBuffer::load(disks, group, record.last_index)?.map(|(buffer, _)| buffer);
            for record in CommitBuffer::merge_proposals(buffer, other_records, machine) {
                // The buffer has checked that each record follows the one before.
                let _ = machine.apply(Command::CommitBuffered(record));
            }
            machine.recover_from_survivor(plan.used_generation);
        }
        Machine::Control(machine) => {
            machine.start_generation(lost_nodes);
            while get_generation(machine.get_map().version) <= plan.used_generation {
                machine.start_generation(lost_nodes);
            }
            if let Some(identity) = rehearsal_identity {
                machine.replace_identity(identity);
            }
            add_unlisted_survivors(machine, survivors);
        }
    }
    let applied = AppliedRecord { position: plan.position, membership: create_membership(plan) };
    match disks.applied.write(group, &create_flush_batch(machine.flush(), &applied)) {
        // After `Corrupt` the write is durable, and the running node deals with the damaged value.
        Ok(()) | Err(DiskError::Corrupt(_)) => Ok(outcome),
        Err(error) => Err(error),
    }
}

/// The map may predate a survivor, and a node that has held a replica does not ask to be added. Its announcement completes
/// the entry.
fn add_unlisted_survivors(machine: &mut ControlMachine, survivors: &BTreeSet<NodeId>) {
    for &node in survivors {
        if !machine.get_map().stores.contains_key(&node) {
            let info =
                StoreInfo { name: String::new(), address: String::new(), zone: String::new(), is_draining: false };
            machine.apply(ControlCommand::AddStore { node, info }).expect("a node id is not 0");
        }
    }
}

fn create_membership(plan: &GroupPlan) -> Membership {
    Membership { index: plan.position.index, voters: vec![plan.node], learners: Vec::new() }
}

/// Deletes the replicas of `node` whose groups other nodes have recovered. They could otherwise elect a leader of the
/// lost history.
pub fn discard_replaced_replicas(disks: &Disks, node: NodeId, plan: &RecoveryPlan) -> DiskResult<()> {
    for (group, mut record) in read_resumed_records(disks)? {
        let Some(plan) = plan.groups.get(&group).filter(|plan| plan.other_holders.contains(&node)) else { continue };
        record.is_loss_accepted = false;
        record.discard_replica(&create_membership(plan));
        write_log(disks, LogWrite { clear: true, ..record.to_write(group) })?;
        disks.applied.begin_staging(group)?;
        disks.applied.install_staged(group)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use quirelog_format::ClusterId;
    use quirelog_protocol::control::ClusterSettings;

    use super::*;
    use crate::memory::MemoryDisk;
    use crate::node::format_disks;
    use crate::storage::Entry;

    const SHARD: GroupId = GroupId(1);

    /// Reports a replica that has applied a membership change at index 2, and has stored `commit_index`.
    fn report_replica(commit_index: u64) -> SurvivingReplica {
        let disks = Arc::new(MemoryDisk::default()).to_disks();
        let settings = ClusterSettings {
            cluster_id: ClusterId(7),
            shard_count: 1,
            hot_budget_bytes: 1 << 30,
            promotion_threshold_bytes: 8 << 20,
        };
        let info = StoreInfo { name: String::new(), address: String::new(), zone: String::new(), is_draining: false };
        format_disks(&disks, NodeId(1), settings, [1, 2, 3].map(|id| (NodeId(id), info.clone())).into()).unwrap();
        let mut record = read_resumed_records(&disks).unwrap().remove(&SHARD).unwrap();
        (record.last_index, record.commit_index) = (2, commit_index);
        record.update_membership(&Membership { index: 2, voters: vec![NodeId(1), NodeId(2)], learners: Vec::new() });
        let change = Entry { entry_type: EntryType::EntryConfChange, term: 1, index: 2, ..Default::default() };
        write_log(&disks, LogWrite { entries: vec![change], ..record.to_write(SHARD) }).unwrap();
        create_report(&disks).unwrap().replicas.remove(&SHARD).unwrap()
    }

    #[test]
    fn known_membership_change_above_the_stored_commit_index_is_unapplied() {
        assert!(report_replica(1).has_unapplied_change);
        assert!(!report_replica(2).has_unapplied_change);
    }
}
