//! Commands that take effect only if no later change has.

use quirelog_protocol::shard::{ArchiveCommand, Precondition, Rejection, Reply};

use super::ShardMachine;

impl ShardMachine {
    pub(super) fn apply_conditionally(
        &mut self,
        precondition: Precondition,
        command: ArchiveCommand,
    ) -> Result<Reply, Rejection> {
        match precondition {
            Precondition::NoLaterDelete { session, sequence } => match self.tombstones.get(&session) {
                Some(&tombstone) if tombstone > sequence => Err(Rejection::Superseded),
                _ => self.apply_archive_command(command),
            },
            Precondition::NoLaterRetentionChange(change) if change.sequence > self.last_retention_change.sequence => {
                self.apply_archive_command(command).inspect(|_| self.last_retention_change = change)
            }
            Precondition::NoLaterRetentionChange(change)
                if change.retention_ms == self.last_retention_change.retention_ms =>
            {
                Ok(Reply::Done)
            }
            Precondition::NoLaterRetentionChange(_) => Err(Rejection::Superseded),
        }
    }
}
