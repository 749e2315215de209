//! Which transactions must be present or absent, in the database and in the journal.

use std::collections::BTreeMap;

use super::Checker;
use crate::report::Rule;

impl Checker<'_> {
    pub(super) fn check_writes(&mut self) {
        for entry in self.entries {
            let first_sequence = self.entries_by_step_id[&*entry.step_id].sequence;
            if first_sequence != entry.sequence {
                let detail = format!("{} is at sequences {first_sequence} and {}", entry.step_id, entry.sequence);
                self.add_violation(Rule::ExactlyOnce, detail);
            }
        }
        for write in &self.history.writes {
            let id = &write.step.id;
            let is_present = self.entries_by_step_id.contains_key(&**id);
            if is_present && write.find_earliest_start_us().is_none() {
                self.add_violation(Rule::NotCommitted, format!("{id} is present, but every attempt was not_committed"));
            }
            let mut replies = write.list_replies().map(|(_, reply)| reply);
            let Some(first_reply) = replies.next() else { continue };
            if !is_present {
                self.add_violation(Rule::Durability, format!("{id} was acknowledged at LSN {}", first_reply.lsn));
            }
            if let Some(reply) = replies.find(|reply| *reply != first_reply) {
                self.add_violation(Rule::FirstReply, format!("{id} returned {first_reply:?}, then {reply:?}"));
            }
        }
    }

    pub(super) fn check_journal(&mut self) {
        let keyed_writes = self.history.writes.iter().filter(|write| write.has_key);
        let writes: BTreeMap<_, _> = keyed_writes.map(|write| (&*write.step.id, write)).collect();
        let mut journal_keys = Vec::new();
        for entry in &self.final_state.journal {
            let Some(write) = entry.key.as_deref().and_then(|key| writes.get(key)) else { continue };
            journal_keys.push(&write.step.id);
            if let Some((_, reply)) = write.list_replies().find(|(_, reply)| reply.lsn != entry.lsn) {
                let detail = format!("{} has LSN {}, but was acknowledged at {}", write.step.id, entry.lsn, reply.lsn);
                self.add_violation(Rule::Journal, detail);
            }
        }
        let step_ids: Vec<_> =
            self.entries.iter().map(|entry| &entry.step_id).filter(|id| writes.contains_key(&***id)).collect();
        let index_count = step_ids.len().max(journal_keys.len());
        if let Some(index) = (0..index_count).find(|&index| step_ids.get(index) != journal_keys.get(index)) {
            let (key, step_id) = (journal_keys.get(index), step_ids.get(index));
            let detail = format!("transaction {index} is {key:?} in the journal and {step_id:?} in the database");
            self.add_violation(Rule::Journal, detail);
        }
    }
}
