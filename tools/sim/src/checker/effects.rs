//! The history of the engine's sessions as clients and external services see it.
//!
//! An *operation* is one transaction or one workflow, with all its attempts and messages. Each *effect* of an operation
//! appends its own id to a list in one session, and every read returns a whole list. So two observations of a session
//! must be prefixes of each other, unless a delete can lie between them.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;

use super::{Verdict, ensure_condition};
use crate::Check;
use crate::environment::World;

pub type OperationId = usize;
/// Ids rise in program order.
pub type EffectId = u32;

/// Parses the JSON array that the workload's query returns.
pub fn parse_effects(json: &str) -> Vec<EffectId> {
    serde_json::from_str(json).expect("the query returns an array of effect ids")
}

struct Operation {
    /// The session that received it, and that holds its idempotency record.
    session: String,
    start_ms: u64,
    /// Attempts that may have taken effect.
    attempt_count: u32,
    /// Whether it is a workflow whose start and signal were acknowledged.
    is_runnable_workflow: bool,
}

struct Effect {
    operation: OperationId,
    session: String,
    is_observed: bool,
    /// Whether its caller was told that the call did not run.
    is_reported_absent: bool,
    /// The idempotency key of the external call that follows it.
    external_key: Option<String>,
}

#[derive(Debug)]
struct Observation {
    start_ms: u64,
    end_ms: u64,
    list: Vec<EffectId>,
}

struct Delete {
    session: String,
    start_ms: u64,
    outcome: DeleteOutcome,
}

impl Delete {
    fn is_acknowledged_before(&self, limit_ms: u64) -> bool {
        matches!(self.outcome, DeleteOutcome::Acknowledged { time_ms } if time_ms < limit_ms)
    }
}

#[derive(Clone, Copy)]
enum DeleteOutcome {
    Unknown,
    NotCommitted,
    Acknowledged { time_ms: u64 },
}

pub struct EffectHistory {
    world: Arc<World>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    operations: Vec<Operation>,
    effects: Vec<Effect>,
    /// By session.
    observations: BTreeMap<String, Vec<Observation>>,
    deletes: Vec<Delete>,
    /// By session: the LSN of each acknowledged transaction, with the list that it returned.
    acknowledged_states: BTreeMap<String, Vec<(u64, Vec<EffectId>)>>,
}

impl EffectHistory {
    pub fn new(world: Arc<World>) -> Self {
        Self { world, state: Mutex::default() }
    }

    fn update_state(&self, update: impl FnOnce(&mut State) -> Verdict) {
        if let Err((check, detail)) = update(&mut self.state.lock()) {
            self.world.record_violation(check, detail);
        }
    }

    pub fn create_operation(&self, session: &str) -> OperationId {
        let (operations, start_ms) = (&mut self.state.lock().operations, self.world.get_time_ms());
        operations.push(Operation { session: session.into(), start_ms, attempt_count: 0, is_runnable_workflow: false });
        operations.len() - 1
    }

    pub fn create_effect(&self, operation: OperationId, session: &str) -> EffectId {
        let effects = &mut self.state.lock().effects;
        effects.push(Effect {
            operation,
            session: session.into(),
            is_observed: false,
            is_reported_absent: false,
            external_key: None,
        });
        effects.len() as EffectId - 1
    }

    /// Call it before the attempt is sent.
    pub fn record_attempt(&self, operation: OperationId) {
        self.state.lock().operations[operation].attempt_count += 1;
    }

    pub fn record_not_committed(&self, operation: OperationId) {
        self.world.count_event("requests.not_committed");
        self.update_state(|state| {
            state.operations[operation].attempt_count -= 1;
            let is_observed = state.effects.iter().any(|effect| effect.operation == operation && effect.is_observed);
            ensure_condition(
                !is_observed || state.operations[operation].attempt_count > 0,
                Check::NotCommittedIsAbsent,
                || format!("operation {operation} failed as not_committed after its effect was read"),
            )
        });
    }

    pub fn record_runnable_workflow(&self, operation: OperationId) {
        self.state.lock().operations[operation].is_runnable_workflow = true;
    }

    /// The workflows that must complete, with their sessions.
    pub fn list_runnable_workflows(&self) -> Vec<(String, OperationId)> {
        let state = self.state.lock();
        let ids = (0..state.operations.len()).filter(|&id| state.must_complete(id));
        ids.map(|id| (state.operations[id].session.clone(), id)).collect()
    }

    /// Call it before the delete is sent. Returns the argument of `record_delete_outcome`.
    pub fn record_delete_attempt(&self, session: &str) -> usize {
        let (deletes, start_ms) = (&mut self.state.lock().deletes, self.world.get_time_ms());
        deletes.push(Delete { session: session.into(), start_ms, outcome: DeleteOutcome::Unknown });
        deletes.len() - 1
    }

    pub fn record_delete_outcome(&self, index: usize, is_acknowledged: bool) {
        self.state.lock().deletes[index].outcome = if is_acknowledged {
            self.world.count_event("sessions.deleted");
            DeleteOutcome::Acknowledged { time_ms: self.world.get_time_ms() }
        } else {
            DeleteOutcome::NotCommitted
        };
    }

    pub fn has_delete_attempt(&self, session: &str) -> bool {
        self.state.lock().may_be_deleted_since(session, 0)
    }

    /// `session` held `list` at some time from `start_ms` to now.
    pub fn record_observation(&self, session: &str, start_ms: u64, list: Vec<EffectId>) {
        let observation = Observation { start_ms, end_ms: self.world.get_time_ms(), list };
        self.update_state(|state| state.add_observation(session, observation));
    }

    pub fn record_acknowledged_state(&self, session: &str, lsn: u64, list: Vec<EffectId>) {
        self.state.lock().acknowledged_states.entry(session.into()).or_default().push((lsn, list));
    }

    pub fn draw_acknowledged_state(&self, session: &str) -> Option<(u64, Vec<EffectId>)> {
        self.state.lock().acknowledged_states.get(session).map(|states| self.world.draw_item(states))
    }

    /// An external call starts only once the step of `effect`, which returned `list`, is durable.
    pub fn record_external_call(&self, effect: EffectId, key: &str, list: Vec<EffectId>) {
        self.world.count_event("workflows.external_calls");
        self.update_state(|state| {
            let may_repeat = state.may_repeat(effect);
            let Effect { operation, session, external_key, .. } = &mut state.effects[effect as usize];
            let first_key = external_key.get_or_insert_with(|| key.into());
            ensure_condition(first_key == key || may_repeat, Check::ExactlyOnce, || {
                format!("the external call after effect {effect} has the keys {first_key} and {key}")
            })?;
            let (session, start_ms) = (session.clone(), state.operations[*operation].start_ms);
            state.add_observation(&session, Observation { start_ms, end_ms: self.world.get_time_ms(), list })
        });
    }

    /// `effect` is the first of the called workflow.
    pub fn record_call_not_run(&self, effect: EffectId) {
        self.world.count_event("workflows.calls_not_run");
        self.update_state(|state| {
            state.effects[effect as usize].is_reported_absent = true;
            let is_absent = !state.effects[effect as usize].is_observed || state.may_repeat(effect);
            ensure_condition(is_absent, Check::NotCommittedIsAbsent, || format!("the call with effect {effect} ran"))
        });
    }

    /// `list` was read after all workflows had finished.
    pub fn check_completeness(&self, session: &str, list: &[EffectId]) {
        self.update_state(|state| {
            let is_required = |effect: &Effect| {
                // After any delete, the session may be absent when a message arrives.
                effect.session == session
                    && state.must_complete(effect.operation)
                    && !state.may_be_deleted_since(session, 0)
            };
            let missing = (0..).zip(&state.effects).find(|(id, effect)| is_required(effect) && !list.contains(id));
            missing.map_or(Ok(()), |(id, _)| Err((Check::Workflows, format!("{session} lacks effect {id}: {list:?}"))))
        });
    }
}

impl State {
    fn list_deletes(&self, session: &str) -> impl Iterator<Item = &Delete> {
        self.deletes.iter().filter(move |delete| delete.session == session)
    }

    fn may_be_deleted_since(&self, session: &str, since_ms: u64) -> bool {
        self.list_deletes(session).any(|delete| match delete.outcome {
            DeleteOutcome::Unknown => true,
            DeleteOutcome::NotCommitted => false,
            DeleteOutcome::Acknowledged { time_ms } => time_ms >= since_ms,
        })
    }

    fn must_complete(&self, operation: OperationId) -> bool {
        let Operation { session, start_ms, is_runnable_workflow, .. } = &self.operations[operation];
        *is_runnable_workflow && !self.may_be_deleted_since(session, *start_ms)
    }

    /// A delete removes the idempotency record, so the client's own retry may run again. Nothing else may.
    fn may_repeat(&self, effect: EffectId) -> bool {
        let Operation { session, start_ms, attempt_count, .. } =
            &self.operations[self.effects[effect as usize].operation];
        *attempt_count > 1 && self.may_be_deleted_since(session, *start_ms)
    }

    fn add_observation(&mut self, session: &str, observation: Observation) -> Verdict {
        self.check_list(session, &observation.list)?;
        self.check_recreation(session, &observation)?;
        for earlier in self.observations.get(session).into_iter().flatten() {
            self.compare_observations(session, earlier, &observation)?;
        }
        observation.list.iter().for_each(|&id| self.effects[id as usize].is_observed = true);
        self.observations.entry(session.into()).or_default().push(observation);
        Ok(())
    }

    fn check_list(&self, session: &str, list: &[EffectId]) -> Verdict {
        let mut last_effects = BTreeMap::new();
        for &id in list {
            let fail = |check, problem| Err((check, format!("effect {id} {problem}, and {session} holds {list:?}")));
            let Some(effect) = self.effects.get(id as usize).filter(|effect| effect.session == session) else {
                return fail(Check::ConsistentReads, "belongs to another session");
            };
            if self.operations[effect.operation].attempt_count == 0 {
                return fail(Check::NotCommittedIsAbsent, "failed as not_committed");
            }
            if effect.is_reported_absent && !self.may_repeat(id) {
                return fail(Check::NotCommittedIsAbsent, "belongs to a call that did not run");
            }
            if last_effects.insert(effect.operation, id) >= Some(id) && !self.may_repeat(id) {
                return fail(Check::ExactlyOnce, "is repeated or out of order");
            }
        }
        Ok(())
    }

    /// A message may create a session, but only a client's write may create it again after a delete.
    fn check_recreation(&self, session: &str, observation: &Observation) -> Verdict {
        let is_deleted = self.list_deletes(session).any(|delete| delete.is_acknowledged_before(observation.start_ms));
        let is_written = |operation: &Operation| operation.session == session && operation.attempt_count > 0;
        let is_allowed = !is_deleted || observation.list.is_empty() || self.operations.iter().any(is_written);
        ensure_condition(is_allowed, Check::DeletesAreFinal, || {
            format!("a message recreated {session}: {observation:?}")
        })
    }

    /// `later` ended last, but may have started first.
    fn compare_observations(&self, session: &str, earlier: &Observation, later: &Observation) -> Verdict {
        let describe = || format!("{session} had {earlier:?}, and then {later:?}");
        if !self.may_be_deleted_since(session, earlier.start_ms.min(later.start_ms)) {
            let is_extension = later.list.starts_with(&earlier.list);
            return match earlier.end_ms < later.start_ms {
                true => ensure_condition(is_extension, Check::Durability, describe),
                false => ensure_condition(
                    is_extension || earlier.list.starts_with(&later.list),
                    Check::SingleOwner,
                    describe,
                ),
            };
        }
        let is_between =
            |delete: &Delete| earlier.end_ms < delete.start_ms && delete.is_acknowledged_before(later.start_ms);
        if !self.list_deletes(session).any(is_between) {
            return Ok(());
        }
        let returned = later.list.iter().find(|&&id| earlier.list.contains(&id) && !self.may_repeat(id));
        returned.map_or(Ok(()), |id| {
            Err((Check::DeletesAreFinal, format!("effect {id} returned after a delete: {}", describe())))
        })
    }
}
