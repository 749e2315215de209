//! Orders an operator's changes, so that a late copy of one cannot undo a later one.

use std::collections::BTreeMap;

use quirelog_protocol::control::{ChangeSubject, ControlCommand, ControlReply};
use quirelog_protocol::shard::Rejection;

use super::ControlMachine;

/// The sequence and the command of each subject's last change.
pub type LastChanges = BTreeMap<ChangeSubject, (u64, ControlCommand)>;

/// Why each recent change was refused, by its sequence and subject. A copy must not take effect once the reason has ended.
pub type Refusals = BTreeMap<(u64, ChangeSubject), String>;

const MAX_REFUSAL_COUNT: usize = 256;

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
        let key = (sequence, subject);
        if let Some(reason) = self.refusals.get(&key) {
            return Err(Rejection::Invalid(reason.clone()));
        }
        match self.last_changes.get(&key.1) {
            // A copy of the last change, or a concurrent change that is equal to it.
            Some((last_sequence, last_command)) if *last_sequence >= sequence && *last_command == command => {
                return Ok(ControlReply::Map(self.map.clone()));
            }
            Some(&(last_sequence, _)) if last_sequence >= sequence => return Err(Rejection::Superseded),
            _ => {}
        }
        // The refusal of such a change may have been evicted.
        if self.refusals.len() == MAX_REFUSAL_COUNT && self.refusals.keys().next() > Some(&key) {
            return Err(Rejection::Superseded);
        }
        let result = self.apply(command.clone());
        match &result {
            Ok(_) => _ = self.last_changes.insert(key.1, (sequence, command)),
            Err(Rejection::Invalid(reason)) => self.record_refusal(key, reason.clone()),
            Err(_) => {}
        }
        result
    }

    fn record_refusal(&mut self, key: (u64, ChangeSubject), reason: String) {
        self.refusals.insert(key, reason);
        if self.refusals.len() > MAX_REFUSAL_COUNT {
            self.refusals.pop_first();
        }
        self.is_dirty = true;
    }
}
