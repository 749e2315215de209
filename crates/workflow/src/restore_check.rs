//! The check before each external call and message of a workflow with a `RestoreMark`. A step that another history may have taken
//! gets the key or the id that it had there, or the workflow pauses. See journal/one-mark-for-every-restore.md.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use quirelog_engine::error::Result;
use quirelog_engine::session::Step;
use quirelog_format::get_generation;
use quirelog_workflow_protocol::{ArgumentHash, BranchPath};
use rusqlite::Connection;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::Error;
use crate::entry::{Defect, EntryKind, Outcome, StepId};
use crate::message::{LostHistory, Message};
use crate::operations::{OperationId, Operations};
use crate::run_identity::hash_parts;
use crate::step_order::StepOrder;
use crate::tables::lifecycle::{self, WorkflowRow};
use crate::tables::lost_steps::RestoreMark;
use crate::tables::outbox;
use crate::tables::undone::{self, UndoneStep};

const PAUSE_REASON_PREFIX: &str = "the workflow was restored, and cannot tell whether it has taken its step";

type GroupKey = (BranchPath, EntryKind, Arc<str>);

/// The undone steps of one stable branch, kind and name. They are named by their index in `steps`.
#[derive(Default)]
struct StepGroup {
    steps: Vec<(String, Option<ArgumentHash>)>,
    /// Those whose key or id the run has not taken again.
    unclaimed: BTreeSet<usize>,
    indexes_by_id: FxHashMap<String, usize>,
    /// The number of steps with each hash, and those of them that may be unclaimed.
    indexes_by_hash: FxHashMap<i64, (usize, VecDeque<usize>)>,
    /// The operations that match no step. They are new if other operations claim all of `unclaimed`.
    blocked_ids: Vec<OperationId>,
}

/// What `check_operation` has decided.
pub enum Identity {
    /// The step gets the key or the id of this undone step.
    Undone(usize),
    /// It gets the derived one. With `may_claim`, that may be the one of an undone step with other arguments.
    Derived {
        may_claim: bool,
    },
    /// The operation is blocked, and may be checked again later.
    Blocked,
    Unproven(Defect),
}

pub struct RestoreCheck {
    mark: RestoreMark,
    /// The run's first transaction must write it.
    pub unsaved_mark: Option<Box<RestoreMark>>,
    /// Differs after each restore of the session, so that a worker keeps no result of an attempt across one.
    pub restore_id: String,
    groups: FxHashMap<GroupKey, StepGroup>,
}

impl RestoreCheck {
    /// Returns `None` unless the workflow `row` may have lost steps. `retention_ms` is that of `RestoreMark::read_for_run`.
    pub fn read_rows(step: &Step<'_>, row: &WorkflowRow, retention_ms: u64) -> Result<Option<Self>> {
        let mark = RestoreMark::read_for_run(step, row, retention_ms)?;
        let (db, Some((mark, is_changed))) = (step.get_engine_connection(), mark) else { return Ok(None) };
        let (mut groups, steps) = (FxHashMap::<_, StepGroup>::default(), undone::list_undone_steps(db, row.key)?);
        let journaled_steps =
            if steps.is_empty() { Vec::new() } else { undone::list_journaled_steps(db, row.journal_key)? };
        let claimed_ids = FxHashSet::from_iter(journaled_steps.into_iter().map(|step| step.id));
        for UndoneStep { branch, kind, name, argument_hash, id } in steps {
            let is_claimed = claimed_ids.contains(&id);
            groups.entry((branch, kind, name.into())).or_default().add_step(
                id,
                argument_hash.map(Into::into),
                is_claimed,
            );
        }
        let restore_id = format!("{}-{}", outbox::read_origin(db)?, get_generation(step.epoch().0));
        Ok(Some(Self { unsaved_mark: is_changed.then(|| Box::new(mark.clone())), mark, restore_id, groups }))
    }

    /// For the run's operations, before its replay.
    pub fn create_step_order(&self, journal_key: i64) -> StepOrder {
        StepOrder::new(self.mark.get_first_repeated_index(journal_key), self.mark.is_unordered)
    }

    /// The lost history, unless it had ended before the restored state's timer was due.
    fn find_lost_history(&self, operations: &Operations) -> Option<LostHistory> {
        let (history, order) = self.mark.lost_history.zip(operations.step_order.as_ref())?;
        (order.restored_timer_ms <= Some(history.end_ms)).then_some(history)
    }

    /// The mark of the run that follows a `continue_as_new`.
    pub fn build_next_mark(&self, operations: &Operations) -> RestoreMark {
        let mut mark = self.mark.clone();
        mark.lost_history = self.find_lost_history(operations);
        mark.is_unordered = mark.lost_history.is_some() && operations.is_unordered(OperationId::MAX);
        mark
    }

    /// Decides on the key or the id of operation `id`, which is recorded next. Returns `None` if it needs neither.
    pub fn check_operation(&mut self, operations: &mut Operations, id: OperationId) -> Option<Identity> {
        let operation = operations.get(id)?;
        let (group_key, is_unordered) = (create_group_key(&operation.step)?, operations.is_unordered(id));
        if is_unordered && !self.mark.is_accepted && self.find_lost_history(operations).is_some() {
            return Some(Identity::Unproven(Defect(format!(
                "{PAUSE_REASON_PREFIX} {:?} before: the lost steps have no record, and its concurrent steps may have ended in \
                 another order, so this and later steps may get each other's idempotency keys or new message ids; check what \
                 its external calls and messages have done, then resume it to continue, or cancel it by force",
                operation.step.name
            ))));
        }
        let Some(group) = self.groups.get_mut(&group_key) else { return Some(Identity::Derived { may_claim: true }) };
        let hash = operation.argument_hash.filter(is_hash_of_arguments);
        let identity = match operation.step.kind {
            EntryKind::RunKey => group.match_external_call(hash, is_unordered, self.mark.is_accepted),
            _ => group.match_message(hash, is_unordered && !self.mark.is_accepted),
        };
        if matches!(identity, Identity::Blocked) {
            group.blocked_ids.push(id);
            operations.set_blocked(id, true);
        }
        Some(identity)
    }

    /// Gives operation `id` its `identity`. `outcome` and `message` have the derived one.
    pub fn apply_identity(
        &mut self,
        operations: &mut Operations,
        id: OperationId,
        identity: &Identity,
        outcome: &mut Outcome,
        mut message: Option<&mut Message>,
    ) {
        if let Some(history) = self.find_lost_history(operations) {
            message.iter_mut().for_each(|message| message.add_lost_history(history));
            if let Err(error) = outcome
                && error.is_not_run()
            {
                *error = build_lost_message_error(error);
            }
        }
        let group = operations
            .get(id)
            .and_then(|operation| create_group_key(&operation.step))
            .and_then(|key| self.groups.get_mut(&key));
        let (Some(group), Ok(json)) = (group, outcome) else { return };
        let derived_id: String = serde_json::from_str(json).expect("a key or an id is a JSON string");
        let id = group.claim_id(identity, derived_id);
        *json = serde_json::json!(id).to_string();
        message.into_iter().for_each(|message| message.set_id(&id));
        if group.unclaimed.is_empty() {
            group.blocked_ids.drain(..).for_each(|id| operations.set_blocked(id, false));
        }
    }

    /// The pause of a run that awaits a blocked operation. Call it when no other operation is about to end.
    pub fn find_blocked_step(&self, operations: &Operations) -> Option<Defect> {
        let blocked_ids = self.groups.values().flat_map(|group| group.blocked_ids.iter().map(move |&id| (id, group)));
        let is_awaited =
            |(id, _): &(OperationId, _)| operations.get(*id).is_some_and(|operation| !operation.is_suspended);
        let (id, group) = blocked_ids.filter(is_awaited).min_by_key(|(id, _)| *id)?;
        let ids = Vec::from_iter(group.unclaimed.iter().take(3).map(|&index| &group.steps[index].0));
        let continuation = match operations.is_unordered(id) {
            true => "as a new step, unless the arguments of one of those are equal or unknown",
            false => "under the key of its position, with its new arguments",
        };
        Some(Defect(format!(
            "{PAUSE_REASON_PREFIX} {:?} before: its arguments do not identify one of the undone steps of that name, of which \
             {} are not repeated yet, starting with the keys or ids {ids:?}; check what those have done, then resume it to take \
             this one {continuation}, or cancel it by force",
            operations.get(id)?.step.name,
            group.unclaimed.len()
        )))
    }
}

impl StepGroup {
    fn add_step(&mut self, id: String, hash: Option<ArgumentHash>, is_claimed: bool) {
        let (index, hash) = (self.steps.len(), hash.filter(is_hash_of_arguments));
        self.unclaimed.extend((!is_claimed).then_some(index));
        self.indexes_by_id.insert(id.clone(), index);
        if let Some(hash) = hash {
            let (count, indexes) = self.indexes_by_hash.entry(hash.into()).or_default();
            *count += 1;
            indexes.push_back(index);
        }
        self.steps.push((id, hash));
    }

    /// Returns the number of steps with `hash`, and the first of them that is unclaimed.
    fn find_equal_step(&mut self, hash: Option<ArgumentHash>) -> (usize, Option<usize>) {
        let Some((count, indexes)) = hash.and_then(|hash| self.indexes_by_hash.get_mut(&hash.into())) else {
            return (0, None);
        };
        while indexes.pop_front_if(|index| !self.unclaimed.contains(index)).is_some() {}
        (*count, indexes.front().copied())
    }

    /// A hash may omit what tells two external calls apart. So an equal one identifies a step only if it is complete and
    /// unique, or if the order agrees.
    fn match_external_call(&mut self, hash: Option<ArgumentHash>, is_unordered: bool, is_accepted: bool) -> Identity {
        let (equal_count, equal_index) = self.find_equal_step(hash);
        let next_index = self.unclaimed.first().copied();
        // Unlike in a replay, other `names` excuse nothing: the rerun may have reached another function of this step name.
        let has_conflict =
            |index: usize| hash.zip(self.steps[index].1).is_some_and(|(own, other)| own.values != other.values);
        let is_order_trusted = !is_unordered || is_accepted;
        let index =
            equal_index.filter(|_| is_accepted || (equal_count == 1 && hash.is_some_and(ArgumentHash::is_complete)));
        match index.or(next_index.filter(|&index| is_order_trusted && !has_conflict(index))) {
            Some(index) => Identity::Undone(index),
            None if is_accepted || (next_index.is_none() && (!is_unordered || equal_count == 0)) => {
                Identity::Derived { may_claim: !is_unordered }
            }
            None => Identity::Blocked,
        }
    }

    /// The hash covers all of a message, so equal ones are interchangeable. `UnrepeatedMessages` checks a new one.
    fn match_message(&mut self, hash: Option<ArgumentHash>, may_block: bool) -> Identity {
        match self.find_equal_step(hash) {
            (_, Some(index)) => Identity::Undone(index),
            _ if may_block && hash.is_some() && !self.unclaimed.is_empty() => Identity::Blocked,
            _ => Identity::Derived { may_claim: true },
        }
    }

    fn claim_id(&mut self, identity: &Identity, mut id: String) -> String {
        if let Identity::Undone(index) = identity {
            self.unclaimed.remove(index);
            return self.steps[*index].0.clone();
        }
        let may_claim = matches!(identity, Identity::Derived { may_claim: true });
        while let Some(index) = self.indexes_by_id.get(&id) {
            if may_claim && self.unclaimed.remove(index) {
                break;
            }
            id = derive_other_id(&id);
        }
        id
    }
}

fn create_group_key(step: &StepId) -> Option<GroupKey> {
    let has_identity =
        matches!(step.kind, EntryKind::RunKey | EntryKind::Send | EntryKind::Call | EntryKind::SendSignal);
    has_identity.then(|| (step.branch.remove_ordinals(), step.kind, step.name.clone()))
}

fn is_hash_of_arguments(hash: &ArgumentHash) -> bool {
    hash.names != ArgumentHash::RANDOM_DRAWS
}

/// Keeps the version of the UUID `id`, and the time of a message's.
fn derive_other_id(id: &str) -> String {
    let mut bytes = uuid::Uuid::try_parse(id).unwrap_or_default().into_bytes();
    bytes[9..].copy_from_slice(&hash_parts([id])[9..]);
    uuid::Uuid::from_bytes(bytes).to_string()
}

/// Replaces the `not_run` error `refusal` of a message that a lost history may have delivered.
pub fn build_lost_message_error(refusal: &Error) -> Error {
    Error::outcome_unknown(format!("it may have taken effect in steps that a restore has lost, although now {refusal}"))
}

/// No deployment ends such a pause.
pub fn is_identity_pause(reason: &str) -> bool {
    reason.starts_with(PAUSE_REASON_PREFIX)
}

/// Call it at a resume. If this check has paused the workflow, it does not do so again until the next restore.
pub fn accept_after_pause(db: &Connection, key: i64) -> Result<()> {
    if is_identity_pause(&lifecycle::read_error(db, key)?)
        && let Some(mut mark) = RestoreMark::find_row(db, key)?
    {
        mark.is_accepted = true;
        mark.write_row(db, key)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ordered_step_does_not_take_the_key_of_a_function_with_other_values() {
        let match_step = |names, values| {
            let mut group = StepGroup::default();
            group.add_step("supplier".to_owned(), Some(ArgumentHash { names: 1, values: 500 }), false);
            group.match_external_call(Some(ArgumentHash { names, values }), false, false)
        };
        assert!(matches!(match_step(2, 7), Identity::Blocked));
        assert!(matches!(match_step(2, 500), Identity::Undone(0)));
    }
}
