//! Orders an operator's changes, so that a late copy of one cannot undo a later one.

use std::collections::BTreeMap;

use quirelog_protocol::control::{ChangeSubject, ControlCommand, ControlReply};
use quirelog_protocol::shard::Rejection;

use super::ControlMachine;

/// The sequence and the command of each subject's last change.
pub type LastChanges = BTreeMap<ChangeSubject, (u64, ControlCommand)>;

impl ControlMachine {
    pub(super) fn apply_in_sequence(
        &mut self,
        subject: ChangeSubject,
        sequence: u64,
        command: ControlCommand,
    ) -> Result<ControlReply, Rejection> {
        if sequence > self.map.version {
            return Err(Rejection::SequenceUnallocated);
        }
        let change = (sequence, command.clone());
        match self.last_changes.get(&subject) {
            Some(last_change) if *last_change == change => Ok(ControlReply::Map(self.map.clone())),
            Some(&(last_sequence, _)) if last_sequence >= sequence => Err(Rejection::Superseded),
            _ => self.apply(command).inspect(|_| _ = self.last_changes.insert(subject, change)),
        }
    }
}
