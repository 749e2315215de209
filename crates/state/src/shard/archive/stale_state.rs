//! Releases 0.2.0 and 0.3.0 did not store an `ArchiveState` that equalled the default. In a shard whose backup had never run,
//! a replica therefore kept the value that it had flushed during a purge or a restore. See journal/stale-archive-state.md.

use quirelog_format::Epoch;
use quirelog_protocol::shard::RestoreStage;

use super::ArchiveState;
use crate::shard::ShardMachine;

impl ShardMachine {
    /// Ends a stored restore stage that the rest of the loaded state disproves, since it would reject the log's `Open` commands.
    pub(in crate::shard) fn end_stale_restore(&mut self) {
        let restore_stage = self.archive.state.restore_stage;
        // A forced recovery, which raises the generation too, changes other fields.
        let is_stale = self.archive.state == ArchiveState { restore_stage, ..ArchiveState::default() }
            && match restore_stage {
                RestoreStage::Awaiting => self.get_generation() > 0,
                // The epochs of admitted sessions prove nothing.
                RestoreStage::Restoring(_) => {
                    self.archive.extension.early_opens.admitted_ids.is_empty()
                        && self.sessions.keys().any(|uid| self.sessions.load(uid).epoch != Epoch::default())
                }
                _ => false,
            };
        if is_stale {
            self.archive.state.restore_stage = RestoreStage::Running;
        }
    }

    /// A purge at position 0 precedes the first event, so unless a forced recovery lost a backup, it has nothing to erase there.
    pub(in crate::shard) fn remove_stale_purges(&mut self) {
        let state = &mut self.archive.state;
        if !state.may_have_lost_backup() {
            state.purges.retain(|_, purge| purge.position > 0);
        }
    }
}
