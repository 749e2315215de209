//! The state machine of either kind of group, and its creation and loading.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use quirelog_format::ShardId;
use quirelog_protocol::codec::{DecodeError, decode_message};
use quirelog_protocol::control::{ClusterSettings, ControlReply, NodeId, ReplicaCount, StoreInfo};
use quirelog_protocol::envelope::CommandBatch;
use quirelog_protocol::shard::{Command, Ownership, RecordId, Rejection};
use quirelog_state::{Answer, ControlMachine, ShardMachine, StateChanges, StorageError};

use super::record::{APPLIED_RECORD_KEY, AppliedRecord, LogPosition, LogRecord, Membership, decode_record};
use super::record_entry::RecordEntry;
use super::state_view::{StateView, create_flush_batch};
use super::writer::FORMATTED_STAMP;
use crate::storage::{AppliedView, DiskError, DiskResult, Disks, Entry, GroupId};

pub enum Machine {
    Shard(Box<ShardMachine>),
    Control(Box<ControlMachine>),
}

pub enum EntryResult {
    Shard {
        answers: Vec<Result<Answer, Rejection>>,
        /// Of each commit record in the entry.
        ownerships: Vec<Ownership>,
    },
    Control(Result<ControlReply, Rejection>),
}

fn decode_commands(data: &Bytes) -> Result<Vec<Command>, DecodeError> {
    RecordEntry::decode(data).map_or_else(|| CommandBatch(data.clone()).decode(), |entry| entry?.into_commands())
}

fn list_record_ownerships(commands: &[Command]) -> Vec<Ownership> {
    let find_ownership = |command: &Command| match command {
        Command::Commit(record) | Command::CommitBuffered(record) => Some(RecordId::from(record).ownership),
        _ => None,
    };
    commands.iter().filter_map(find_ownership).collect()
}

impl Machine {
    /// An entry that does not decode stops the node: another replica may have applied it, so skipping it could diverge.
    pub fn apply_entry(&mut self, group: GroupId, entry: &Entry) -> DiskResult<EntryResult> {
        let result = match self {
            Self::Shard(machine) => decode_commands(&entry.data).map(|commands| {
                let ownerships = list_record_ownerships(&commands);
                machine.prefetch_tails(&ownerships);
                let answers = commands.into_iter().map(|command| machine.apply(command)).collect();
                EntryResult::Shard { answers, ownerships }
            }),
            Self::Control(machine) => {
                decode_message(&entry.data).map(|command| EntryResult::Control(machine.apply(command)))
            }
        };
        result.map_err(|error| {
            DiskError::Incompatible(format!(
                "cannot decode entry {} of {group}, which a newer release may have written: {error}",
                entry.index
            ))
        })
    }

    /// Makes the next flush rewrite or delete the damaged value at `key`.
    pub fn discard_value(&mut self, key: &[u8]) {
        match self {
            Self::Shard(machine) => machine.discard_value(key),
            Self::Control(machine) => machine.discard_stored_state(),
        }
    }

    pub fn flush(&mut self) -> StateChanges {
        match self {
            Self::Shard(machine) => machine.flush(),
            Self::Control(machine) => machine.flush(),
        }
    }
}

/// The default is the state of an empty replica.
#[derive(Default)]
pub struct LoadedState {
    pub applied: AppliedRecord,
    pub contents: Option<(Machine, Arc<dyn AppliedView>)>,
    /// The error of a damaged value that the load could do without.
    pub damage: Option<DiskError>,
}

impl LoadedState {
    /// Blocks on `disks`.
    pub fn load(disks: &Disks, group: GroupId) -> DiskResult<Self> {
        let view = StateView::new(disks.applied.open_view(group));
        let Some(record) = view.flushed.get(&APPLIED_RECORD_KEY)? else { return Ok(Self::default()) };
        let mut damage = None;
        let machine = match group.to_shard() {
            Some(_) => match ShardMachine::load(&view) {
                Err(error @ StorageError::Corrupt(_)) => {
                    damage = Some(error.into());
                    ShardMachine::load_damaged(&StateView::new(view.flushed.open_unverified()))?
                }
                result => result?,
            }
            .map(|machine| Machine::Shard(machine.into())),
            None => ControlMachine::load(&view)?.map(|machine| Machine::Control(machine.into())),
        };
        let machine = machine.ok_or_else(|| DiskError::Corrupt(format!("the state of {group} is missing")))?;
        Ok(Self { applied: decode_record(&record)?, contents: Some((machine, view.flushed)), damage })
    }
}

/// As `format_disks_with_backup`, with three replicas and the backup off.
pub fn format_disks(
    disks: &Disks,
    node: NodeId,
    settings: ClusterSettings,
    stores: BTreeMap<NodeId, StoreInfo>,
) -> DiskResult<()> {
    format_disks_with_backup(disks, node, settings, stores, ReplicaCount::default(), Duration::ZERO, false)
}

/// Writes the initial replicas of `node`, one of the founding `stores`, to empty `disks`.
///
/// Every group starts at index 1 with an empty log, so a replica without data can only ever join by snapshot.
pub fn format_disks_with_backup(
    disks: &Disks,
    node: NodeId,
    settings: ClusterSettings,
    stores: BTreeMap<NodeId, StoreInfo>,
    replica_count: ReplicaCount,
    backup_retention: Duration,
    is_awaiting_restore: bool,
) -> DiskResult<()> {
    let control = ControlMachine::create_with_replica_count(settings, stores, replica_count);
    let map = control.get_map().clone();
    let shards = (0..).map(ShardId).zip(&map.shard_replicas).map(|(shard, replicas)| {
        let mut machine = ShardMachine::create(shard, settings);
        if is_awaiting_restore {
            machine.await_restore();
        }
        // The founding members must write equal states, so the first cut supplies the time.
        machine.configure_archive(backup_retention.as_millis().try_into().unwrap_or(u64::MAX), 0);
        (GroupId::from(shard), replicas, Machine::Shard(machine.into()))
    });
    let groups =
        [(GroupId::CONTROL, &map.control_replicas, Machine::Control(control.into()))].into_iter().chain(shards);
    let position = LogPosition { term: 1, index: 1 };
    let mut writes = Vec::new();
    for (group, replicas, mut machine) in groups.filter(|(_, replicas, _)| replicas.contains(&node)) {
        let mut membership = Membership { index: position.index, voters: replicas.clone(), learners: Vec::new() };
        membership.voters.sort();
        disks.applied.write(group, &create_flush_batch(machine.flush(), &AppliedRecord { position, membership }))?;
        let mut record = LogRecord { term: position.term, ..Default::default() };
        record.reset_log(position);
        writes.push(record.to_write(group));
    }
    disks.log.write(FORMATTED_STAMP, &writes)
}
