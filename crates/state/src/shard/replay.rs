//! The rules under which earlier releases applied their log entries, and the migration of their state.
//!
//! A stored log is replayed under the rules of the version at which it was written, or the replicas that had flushed an
//! entry would differ from those that had not. No shard serves below `MIN_PROTOCOL_VERSION`, so an old rule is needed only
//! if `apply` depends on it. This is the only module of the shard that compares versions. See docs/upgrades.md.

use quirelog_protocol::version::MIN_PROTOCOL_VERSION;

use super::ShardMachine;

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
    /// A mark was an `ArchiveEvent::Cut`, which needs no confirmation.
    ConfirmCuts,
    /// The backup's queue had at most 128 MiB and 256 images of a session, and a queued image did not postpone the next.
    QueueUsesFreeBudget,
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
            Self::ConfirmCuts | Self::QueueUsesFreeBudget => 5,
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

    /// Runs each migration up to `protocol_version`. All replicas do so at the same log entry.
    pub(super) fn raise_protocol_version(&mut self, protocol_version: u32) {
        let previous_version = self.protocol_version;
        self.protocol_version = previous_version.max(protocol_version);
        if previous_version < 5 && protocol_version >= 5 {
            self.migrate_to_version_5();
        }
    }

    /// The leader has moved every acknowledged record from the commit buffers to the log, and dissolved the ensemble.
    /// Once the epochs have ended, whatever remains in a buffer of an earlier release is obsolete.
    fn migrate_to_version_5(&mut self) {
        self.close_all_sessions();
    }
}
