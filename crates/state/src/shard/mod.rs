//! A shard: the only authority on the sessions of its slots.
//!
//! A rejected command changes no session. Every decision depends only on the commands applied so far, never on when
//! the machine was flushed or loaded.

mod archive;
mod budget;
mod claim_table;
mod commit;
mod delete_times;
mod demotion;
mod edit;
mod ensemble;
mod epoch;
mod hashed_map;
mod history;
mod index;
mod keys;
mod merge_order;
mod offload;
mod packs;
mod persistence;
mod pinned_bytes;
mod pins;
mod precondition;
mod prefetch;
mod pressure;
mod query;
mod read;
mod refusals;
mod repair;
mod replay;
mod report;
mod session;
mod session_table;
mod snapshots;
mod state_hash;
mod supervisor;
mod tail;
mod workflow_index;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use quirelog_format::{PackId, PinId, SessionId, SessionUid, ShardId, SlotId};
use quirelog_protocol::control::ClusterSettings;
use quirelog_protocol::shard::{
    Command, DeleteRecord, IncarnationKeys, LeaderCommand, LocationVersion, OpenRequest, Rejection, Reply,
    RetentionChange, ShardSequence, StateHashes,
};
use quirelog_protocol::version::VersionRange;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use self::archive::Archive;
use self::budget::Budget;
use self::claim_table::ClaimTable;
pub use self::commit::validate_record;
use self::delete_times::DeleteTimes;
use self::ensemble::Ending;
pub use self::ensemble::{DirectCommits, EpochStatus};
use self::epoch::EndedEpochs;
use self::hashed_map::HashedMap;
use self::history::History;
use self::index::SessionIndex;
use self::persistence::Unflushed;
pub use self::persistence::is_short_lived;
pub use self::read::PendingRead;
use self::refusals::Refusals;
pub use self::repair::{CopyRead, MissingValue};
use self::replay::DeletedKeys;
use self::session::SessionRecord;
use self::session_table::SessionTable;
use self::snapshots::SnapshotClaim;
pub use self::supervisor::ShardSupervisor;

/// The outcome of a command or query that the shard did not reject.
pub enum Answer {
    Ready(Reply),
    /// The reply needs values from storage.
    Pending(Box<PendingRead>),
}

const DONE: Answer = Answer::Ready(Reply::Done);

/// The state that every flush writes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Header {
    shard: ShardId,
    /// The source of uids, epochs, pin ids, tombstones and renewal sequence numbers.
    last_sequence: u64,
    last_pack_sequence: u64,
    budget: Budget,
}

impl Header {
    fn allocate_sequence(&mut self) -> u64 {
        self.last_sequence += 1;
        self.last_sequence
    }

    fn allocate_pack_id(&mut self) -> PackId {
        self.last_pack_sequence += 1;
        PackId::new(self.shard, self.last_pack_sequence)
    }
}

#[derive(Debug, PartialEq, Eq)]
pub struct ShardMachine {
    header: Header,
    /// The highest version that a logged command has required. It selects the rules: see `replay`.
    protocol_version: u32,
    last_retention_change: RetentionChange,
    /// Small sessions whose promotion an operator requested.
    uids_kept_in_bulk: HashedMap<SessionUid, ()>,
    /// Those of `Command::ClaimSnapshot`, oldest first.
    snapshot_claims: VecDeque<SnapshotClaim>,
    claim_table: ClaimTable,
    /// The lowest version that `Command::AtLocation` may have.
    location_fence: LocationVersion,
    history: History,
    direct_commits: DirectCommits,
    /// Includes deleted sessions that still have pins.
    sessions: SessionTable,
    /// The highest assignment version that an open has carried.
    slot_versions: BTreeMap<SlotId, u64>,
    /// The last epochs of deleted sessions and placeholders.
    removed_epochs: EndedEpochs,
    /// The last delete of each id, also if the session exists again.
    tombstones: HashedMap<SessionId, ShardSequence>,
    delete_times: DeleteTimes,
    /// Empty from protocol version 5.
    deleted_keys: DeletedKeys,
    refusals: Refusals,
    garbage: HashedMap<PackId, SessionUid>,
    archive: Archive,
    /// Empty unless the leader has stopped the shard because its replicas differ.
    divergence: StateHashes,
    /// The chunks and segments that this replica lacks. Replicas differ in it, so no decision may depend on it.
    missing_keys: BTreeSet<Vec<u8>>,

    // The rest is derived from `sessions`.
    uids_by_id: BTreeMap<SessionId, SessionUid>,
    /// Every reserved or live pack.
    uids_by_pack: FxHashMap<PackId, SessionUid>,
    uids_by_pin: BTreeMap<PinId, SessionUid>,
    index: SessionIndex,
    unflushed: Unflushed,
}

impl ShardMachine {
    pub fn create(shard: ShardId, settings: ClusterSettings) -> Self {
        Self::create_at_version(shard, settings, VersionRange::get_supported().max)
    }

    /// The shard of a cluster that a release with `protocol_version` has founded.
    pub fn create_at_version(shard: ShardId, settings: ClusterSettings, protocol_version: u32) -> Self {
        let header = Header {
            shard,
            last_sequence: 0,
            last_pack_sequence: 0,
            budget: Budget::new(settings.with_initial_budget()),
        };
        Self::from_header(header, protocol_version)
    }

    pub fn get_protocol_version(&self) -> u32 {
        self.protocol_version
    }

    fn from_header(header: Header, protocol_version: u32) -> Self {
        Self {
            header,
            protocol_version,
            last_retention_change: RetentionChange::default(),
            uids_kept_in_bulk: HashedMap::default(),
            snapshot_claims: VecDeque::new(),
            claim_table: ClaimTable::default(),
            location_fence: LocationVersion::default(),
            history: History::default(),
            direct_commits: DirectCommits::default(),
            sessions: SessionTable::new(),
            slot_versions: BTreeMap::new(),
            removed_epochs: EndedEpochs::default(),
            tombstones: HashedMap::default(),
            delete_times: DeleteTimes::default(),
            deleted_keys: DeletedKeys::default(),
            refusals: Refusals::default(),
            garbage: HashedMap::default(),
            archive: Archive::default(),
            divergence: StateHashes::new(),
            missing_keys: BTreeSet::new(),
            uids_by_id: BTreeMap::new(),
            uids_by_pack: FxHashMap::default(),
            uids_by_pin: BTreeMap::new(),
            index: SessionIndex::default(),
            unflushed: Unflushed::default(),
        }
    }

    /// A log entry may hold any number of commands: epochs come from the machine's own counter.
    pub fn apply(&mut self, command: Command) -> Result<Answer, Rejection> {
        self.raise_protocol_version(command.get_required_version());
        let result = self.apply_command(command);
        self.limit_event_queue();
        self.sessions.drop_decoded_copies();
        result
    }

    fn apply_command(&mut self, command: Command) -> Result<Answer, Rejection> {
        // A leader would propose a rejected decision again and again.
        if !matches!(
            command,
            Command::ExtendHistory { .. }
                | Command::Leader(_)
                | Command::CommitBuffered(_)
                | Command::Ensemble(_)
                | Command::Comparison(_)
        ) {
            self.require_current_history()?;
        }
        match command {
            Command::ExtendHistory { writer, known } => {
                return Ok(Answer::Ready(Reply::Receipt(self.extend_history(writer, known)?)));
            }
            Command::Commit(record) => self.commit_record(record, false)?,
            Command::CommitBuffered(record) => self.commit_record(record, true)?,
            Command::Ensemble(command) => self.change_ensemble(command),
            Command::NextRelease => {}
            Command::Comparison(command) => return Ok(Answer::Ready(self.apply_comparison_command(command))),
            Command::FenceLocation(version) => self.location_fence = self.location_fence.max(version),
            Command::AtLocation { version, .. } if version < self.location_fence => {
                return Err(Rejection::Fenced { last_lsn: None });
            }
            Command::AtLocation { command, .. } => return self.apply_command((*command).into()),
            Command::Open(OpenRequest { session, .. })
            | Command::Pin { session, .. }
            | Command::Snapshot { session, .. }
            | Command::ClaimedSnapshot { session, .. }
                if self.awaits_restore(&session) =>
            {
                return Err(self.request_early_open(session));
            }
            Command::Archive(command) => return self.apply_archive_command(command).map(Answer::Ready),
            Command::ConditionalArchive { precondition, command } => {
                return self.apply_conditionally(precondition, command).map(Answer::Ready);
            }
            Command::Open(request) => return self.open_session(request),
            Command::Close(ownership) => self.request_close(ownership),
            Command::Delete(ownership) => {
                self.seal_epoch(ownership, Ending::Delete)?;
                self.delete_with_tombstone(ownership)?;
            }
            Command::RecordDeletedKeys {
                session,
                key_hashes,
                is_complete,
                position_range,
                previous_delete,
                time_ms,
            } => {
                let keys = Some(IncarnationKeys { key_hashes, is_complete, previous_delete });
                self.replay_deleted_keys(DeleteRecord { session, time_ms, position_range, keys })?;
            }
            Command::RecordDeleteTime { session, previous_delete, time_ms, earliest_ms } => {
                self.record_delete_time(session, previous_delete, time_ms, earliest_ms);
            }
            Command::DateTombstones { time_ms } => {
                return Ok(Answer::Ready(Reply::DeleteTime { time_ms: self.delete_times.date_tombstones(time_ms) }));
            }
            Command::DeleteWithoutTombstone(ownership) => self.delete_session(ownership)?,
            Command::Reserve { ownership, count } => {
                return Ok(Answer::Ready(Reply::Reserved(self.reserve_packs(ownership, count)?)));
            }
            Command::Stage { ownership, pack, blob } => self.stage_blob(ownership, pack, blob)?,
            Command::Edit(edit) => return Ok(Answer::Ready(Reply::Edited(Box::new(self.edit_manifest(edit)?)))),
            Command::Release { ownership, packs } => self.release_packs(ownership, &packs)?,
            Command::IndexWorkflows { ownership, workflows } => self.index_workflows(ownership, workflows)?,
            Command::KeepInBulk(ownership) => self.keep_in_bulk(ownership)?,
            Command::Pin { session, ttl_ms } => return self.create_pin(&session, ttl_ms),
            Command::Snapshot { session, ttl_ms } => return self.create_snapshot(&session, ttl_ms),
            Command::ClaimedSnapshot { session, ttl_ms, request_hash, sequence } => {
                return self.create_claimed_snapshot(&session, ttl_ms, request_hash, sequence);
            }
            Command::RenewPin(pin) => return Ok(Answer::Ready(Reply::PinRenewed { ttl_ms: self.renew_pin(pin)? })),
            Command::ClaimSnapshot { request_hash, pin, lsn } => {
                return Ok(self.claim_snapshot(request_hash, pin, lsn));
            }
            Command::ClaimBoundSnapshot { request_hash, pin, lsn, sequence } => {
                return Ok(
                    self.claim_bound_snapshot(SnapshotClaim { request_hash, pin, lsn, is_released: false }, sequence)
                );
            }
            Command::RecordRefusal { session_hash, request_hash, time_ms, cutoff_ms } => {
                self.refusals.insert((session_hash, request_hash), time_ms, cutoff_ms)?;
            }
            Command::Unpin(pin) => self.release_snapshot(pin),
            Command::ForgetGarbage(packs) => self.forget_garbage(&packs),
            Command::RequestCredit { server, class, minimum_bytes, target_bytes, returned_bytes } => {
                self.header.budget.return_credit((server, class), returned_bytes);
                let grant = self.grant_credit((server, class), minimum_bytes, target_bytes);
                return Ok(Answer::Ready(Reply::Credit(grant)));
            }
            Command::Leader(command) => match command {
                LeaderCommand::ExpirePin { pin, sequence } => self.expire_pin(pin, sequence),
                LeaderCommand::ExpireCredit { server, class, sequence } => {
                    self.header.budget.expire_credit((server, class), sequence);
                    self.header.budget.observe_usage(self.index.hot_bytes);
                }
                LeaderCommand::ExpireEpoch { ownership, sequence } => self.expire_epoch(ownership, sequence),
                LeaderCommand::SetProtocolVersion(_) => {}
                LeaderCommand::SetHotBudget { hot_budget_bytes, map_version } => {
                    self.header.budget.resize(hot_budget_bytes, map_version);
                    self.header.budget.observe_usage(self.index.hot_bytes);
                }
            },
        }
        Ok(DONE)
    }

    /// Runs `change` on a session that exists. Then frees what nothing names any more, updates the indexes, and
    /// schedules the session for the next flush. Every change but a commit goes through here.
    fn update_session<T>(&mut self, uid: SessionUid, change: impl FnOnce(&mut Self, &mut SessionRecord) -> T) -> T {
        let mut session = self.sessions.remove(&uid).expect("the caller found the session");
        let entry_before = session.get_index_entry();
        let output = change(self, &mut session);

        self.collect_dead_packs(&mut session);
        self.drop_cold_indexes(&mut session);
        let needed_ranges = session.get_needed_tail_ranges();
        for first_lsn in session.tail.trim(&needed_ranges) {
            if !self.unflushed.segments.remove_segment(uid, first_lsn) {
                self.unflushed.deleted_keys.push(keys::get_segment_key(uid, first_lsn));
            }
        }
        session.recount_bytes();
        self.expire_bulk_request(&session);
        self.index.replace_entry(&session, &entry_before, &session.get_index_entry());
        self.header.budget.observe_usage(self.index.hot_bytes);

        self.unflushed.changed_sessions.insert(uid);
        if !session.is_deleted || !session.pins.is_empty() {
            self.sessions.insert(uid, session);
        }
        output
    }
}

/// Returns `Rejection::Invalid` with the formatted message unless the condition holds.
macro_rules! ensure_valid {
    ($condition:expr, $($message:tt)+) => {
        let is_valid: bool = $condition;
        if !is_valid {
            return Err(quirelog_protocol::shard::Rejection::Invalid(format!($($message)+)));
        }
    };
}
pub(crate) use ensure_valid;
