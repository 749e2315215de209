//! The rules under which earlier releases applied their log entries, and the migration of their state.
//!
//! A stored log is replayed under the rules of the version at which it was written, or the replicas that had flushed an
//! entry would differ from those that had not. No shard serves below `MIN_PROTOCOL_VERSION`, so an old rule is needed only
//! if `apply` depends on it. This is the only module of the shard that compares versions. See docs/upgrades.md.

mod deleted_keys;

pub(super) use deleted_keys::DeletedKeys;
use quirelog_protocol::shard::{DeleteRecord, Rejection};
use quirelog_protocol::version::MIN_PROTOCOL_VERSION;

use super::{ShardMachine, ensure_valid};

/// A change of what a released command does. Each variant describes the behaviour before it.
#[derive(Clone, Copy)]
pub(super) enum Rule {
    /// Only each session's snapshots had a limit.
    ShardSnapshotLimit,
    /// The bytes that only the backup keeps counted against the budget like any others.
    ExemptBackupBytes,
    /// Spans, positions and purges took no account of the history that a forced recovery lost.
    TrackLostHistory,
    /// A repeated `Begin` had no effect, and any shard's end of a restore ended it for a recovered shard too.
    RepeatRestoreAfterRecovery,
    /// A tombstone that a restore had added for an omitted session also covered its restored incarnation.
    IgnoreOmissionTombstones,
    /// Only the size of the dropped records made a large session's next image due.
    ImageIntervalByPages,
    /// A hold on any session retained the dead packs of all sessions.
    HoldOneSession,
    /// `Archive::erasure` stayed empty.
    RecordErasure,
    /// The shard kept `DeletedKeys` instead of `DeleteTimes`.
    DeleteTimes,
    /// A mark was an `ArchiveEvent::Cut`, which needs no confirmation.
    ConfirmCuts,
    /// The backup's queue had at most 128 MiB and 256 images of a session, and a queued image did not postpone the next.
    QueueUsesFreeBudget,
    /// `SessionRecord::last_write_sequence` stayed 0.
    RecordColdness,
    /// Every base copied every session.
    ReuseIdleImages,
    /// A shard kept no trace of the commands that it refused during a restore.
    EarlyOpens,
    /// A shard had queued events only while it was recording, so a forced recovery dropped those of its survivor.
    KeepSurvivorQueue,
    /// The recording stopped at 1,024 queued images of a session, and their pins were removed one at a time.
    UncountedImages,
    /// A replica did not ask its peers for a damaged part of the backup's queue.
    RepairEventQueue,
}

impl Rule {
    pub fn applies_at(self, protocol_version: u32) -> bool {
        let first_version = match self {
            Self::ShardSnapshotLimit
            | Self::ExemptBackupBytes
            | Self::TrackLostHistory
            | Self::RepeatRestoreAfterRecovery
            | Self::IgnoreOmissionTombstones
            | Self::ImageIntervalByPages
            | Self::HoldOneSession
            | Self::RecordErasure => 4,
            Self::DeleteTimes | Self::EarlyOpens => 5,
            Self::ConfirmCuts | Self::QueueUsesFreeBudget | Self::RecordColdness | Self::ReuseIdleImages => 5,
            Self::KeepSurvivorQueue | Self::UncountedImages | Self::RepairEventQueue => 6,
        };
        protocol_version >= first_version
    }
}

impl ShardMachine {
    pub(super) fn follows_rule(&self, rule: Rule) -> bool {
        rule.applies_at(self.protocol_version)
    }

    /// Whether the state is still that of a release which does not run beside this one.
    pub fn needs_upgrade(&self) -> bool {
        self.protocol_version < MIN_PROTOCOL_VERSION
    }

    /// Removes what healthy replicas of an earlier release can differ in. Those releases did not store the end of a shard's
    /// last purge while the backup had never been on, so a replica that restarted had that purge again.
    pub(super) fn normalize_released_state(&mut self) {
        if self.needs_upgrade() {
            self.remove_stale_purges();
        }
    }

    /// Runs each migration up to `protocol_version`. All replicas do so at the same log entry.
    pub(super) fn raise_protocol_version(&mut self, protocol_version: u32) {
        let previous_version = self.protocol_version;
        if protocol_version >= MIN_PROTOCOL_VERSION {
            self.normalize_released_state();
        }
        self.protocol_version = previous_version.max(protocol_version);
        if previous_version < 5 && protocol_version >= 5 {
            self.migrate_to_version_5();
        }
    }

    /// The leader has moved every acknowledged record from the commit buffers to the log, and dissolved the ensemble.
    /// Once the epochs have ended, whatever remains in a buffer of an earlier release is obsolete.
    fn migrate_to_version_5(&mut self) {
        self.close_all_sessions();
        for record in self.deleted_keys.records.values() {
            // A record without `keys` stands for all earlier ones of its id.
            let previous_delete = record.keys.as_ref().map(|keys| keys.previous_delete).unwrap_or_default();
            self.delete_times.insert(&record.session, previous_delete, record.time_ms);
        }
        self.deleted_keys.clear();
    }
}

impl ShardMachine {
    pub(super) fn replay_deleted_keys(&mut self, record: DeleteRecord) -> Result<(), Rejection> {
        ensure_valid!(!self.follows_rule(Rule::DeleteTimes), "RecordDeletedKeys is obsolete");
        self.archive.record_deleted_keys(self.deleted_keys.get_next_index(), record.clone());
        self.deleted_keys.insert(record);
        Ok(())
    }

    pub(super) fn replay_restored_keys(
        &mut self,
        first_index: u64,
        records: Vec<DeleteRecord>,
    ) -> Result<(), Rejection> {
        ensure_valid!(!self.follows_rule(Rule::DeleteTimes), "AddDeletedKeys is obsolete");
        let next_index = self.deleted_keys.get_next_index();
        ensure_valid!(first_index <= next_index, "first_index is {first_index}, expected at most {next_index}");
        records
            .into_iter()
            .skip((next_index - first_index) as usize)
            .for_each(|record| self.deleted_keys.insert(record));
        Ok(())
    }

    /// Call it when a restore of the cut at `cut_time_ms` begins.
    pub(super) fn reset_delete_times(&mut self, cut_time_ms: u64) {
        if self.follows_rule(Rule::DeleteTimes) {
            self.delete_times.reset(cut_time_ms)
        } else {
            self.deleted_keys.clear()
        }
    }
}
