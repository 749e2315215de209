//! Every step that any owner attempted, and what is known to be committed.
//!
//! Each step writes random bytes, so its database checksum identifies it. A step is known to be committed once it is
//! acknowledged or is the result of an open, a confirmed read or a pin, and then so are its ancestors.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use quirelog_format::{DatabaseState, Epoch, Lsn, Page, SessionId, SessionUid, WorkflowSummary};
use quirelog_pages::{CommitError, Outcome, OwnedSession};
use quirelog_protocol::shard::Ownership;

use super::{Verdict, ensure_condition};
use crate::Check;
use crate::environment::World;

const DELETED_LSN: Lsn = Lsn(u64::MAX);

pub struct Step {
    pub session: SessionId,
    pub ownership: Ownership,
    pub base: DatabaseState,
    pub state: DatabaseState,
    /// Stands in for the journal entry.
    pub summary: WorkflowSummary,
    /// The whole database after the step.
    pub pages: Vec<Page>,
    pub start_time_ms: u64,
}

/// A point in the history of a session id. Uids rise, so later points compare greater.
type Position = (SessionUid, Lsn);

/// What was known when a read started, and so what its result must include.
pub struct ReadStart {
    session: SessionId,
    position: Position,
    newest_epoch: Option<Epoch>,
}

pub struct History {
    world: Arc<World>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// By checksum.
    steps: BTreeMap<u64, Arc<Step>>,
    not_committed_checksums: BTreeSet<u64>,
    committed_steps: BTreeMap<Position, Arc<Step>>,
    /// The LSN at which each epoch started.
    epochs: BTreeMap<SessionUid, BTreeMap<Epoch, Lsn>>,
    newest_positions: BTreeMap<SessionId, Position>,
    /// The epochs whose delete may have taken effect.
    deletes: BTreeSet<Ownership>,
    acknowledged_start_times_ms: BTreeMap<SessionId, u64>,
}

fn get_ownership(session: &OwnedSession) -> Ownership {
    Ownership { uid: session.uid(), epoch: session.epoch() }
}

impl History {
    pub fn new(world: Arc<World>) -> Self {
        Self { world, state: Mutex::default() }
    }

    fn update_state(&self, update: impl FnOnce(&mut State) -> Verdict) {
        if let Err((check, detail)) = update(&mut self.state.lock()) {
            self.world.record_violation(check, detail);
        }
    }

    /// `None` at LSN 0. Any other state that no step produced is a violation.
    pub fn find_step(&self, database: DatabaseState) -> Option<Arc<Step>> {
        let mut step = None;
        self.update_state(|state| state.find_step(database).map(|found| step = found));
        step
    }

    /// Call it before the step is sent.
    pub fn record_attempt(&self, step: Step) -> Arc<Step> {
        let step = Arc::new(step);
        self.state.lock().steps.insert(step.state.checksum.0, step.clone());
        step
    }

    pub fn record_outcome(&self, step: &Arc<Step>, result: &Result<(), CommitError>) {
        tracing::debug!(session = %step.session, ownership = ?step.ownership, lsn = %step.state.lsn, ?result, "step");
        self.update_state(|state| match result.as_ref().map_err(|error| error.outcome) {
            Ok(()) => {
                self.world.count_event("steps.acknowledged");
                state.acknowledged_start_times_ms.insert(step.session.clone(), step.start_time_ms);
                state.mark_committed(step)
            }
            Err(Outcome::NotCommitted) => {
                self.world.count_event("steps.not_committed");
                state.not_committed_checksums.insert(step.state.checksum.0);
                let committed = state.committed_steps.get(&(step.ownership.uid, step.state.lsn));
                let is_absent = committed.is_none_or(|committed| committed.state != step.state);
                ensure_condition(is_absent, Check::NotCommittedIsAbsent, || format!("{:?} is committed", step.state))
            }
            Err(Outcome::Unknown) => {
                self.world.count_event("steps.unknown");
                Ok(())
            }
        });
    }

    pub fn start_read(&self, session: &SessionId) -> ReadStart {
        let state = self.state.lock();
        let position = state.newest_positions.get(session).copied().unwrap_or_default();
        ReadStart { session: session.clone(), position, newest_epoch: state.get_newest_epoch(position.0) }
    }

    pub fn record_open(&self, start: &ReadStart, session: &OwnedSession) {
        let (ownership, database) = (get_ownership(session), session.get_state());
        tracing::debug!(session = %session.id(), ?ownership, lsn = %database.lsn, "opened");
        self.update_state(|state| {
            let expected_summary = state.find_step(database)?.map(|step| step.summary).unwrap_or_default();
            ensure_condition(session.get_summary() == expected_summary, Check::Atomicity, || {
                format!("{database:?} has {:?}, expected {expected_summary:?}", session.get_summary())
            })?;
            state.check_read(start, ownership.uid, database, Check::Durability)?;
            let is_new = state.epochs.entry(ownership.uid).or_default().insert(ownership.epoch, database.lsn).is_none();
            ensure_condition(is_new, Check::SingleOwner, || format!("{ownership:?} was granted twice"))?;
            let next_step = state.committed_steps.get(&(ownership.uid, database.lsn.next()));
            next_step.map_or(Ok(()), |step| state.check_fencing(step))
        });
    }

    pub fn record_confirmed_read(&self, start: &ReadStart, session: &OwnedSession, database: DatabaseState) {
        self.update_state(|state| {
            ensure_condition(start.newest_epoch <= Some(session.epoch()), Check::SingleOwner, || {
                format!("epoch {} confirmed a read that started in {:?}", session.epoch(), start.newest_epoch)
            })?;
            state.check_read(start, session.uid(), database, Check::SingleOwner)
        });
    }

    pub fn record_pin(&self, start: &ReadStart, database: DatabaseState) {
        self.update_state(|state| match state.find_step(database)? {
            Some(step) => state.check_read(start, step.ownership.uid, database, Check::Durability),
            None => state.check_absence(start),
        });
    }

    pub fn record_not_found(&self, start: &ReadStart) {
        self.update_state(|state| state.check_absence(start));
    }

    pub fn record_delete_attempt(&self, session: &OwnedSession) {
        self.state.lock().deletes.insert(get_ownership(session));
    }

    pub fn record_delete_outcome(&self, session: &OwnedSession, result: &Result<(), CommitError>) {
        let mut state = self.state.lock();
        match result {
            Ok(()) => state.advance_position(session.id(), (session.uid(), DELETED_LSN)),
            Err(error) if error.outcome == Outcome::NotCommitted => drop(state.deletes.remove(&get_ownership(session))),
            Err(_) => {}
        }
    }

    /// Whether an open has already returned a later epoch.
    pub fn is_superseded(&self, ownership: Ownership) -> bool {
        self.state.lock().get_newest_epoch(ownership.uid) > Some(ownership.epoch)
    }

    pub fn has_acknowledged_step_since(&self, session: &SessionId, time_ms: u64) -> bool {
        self.state.lock().acknowledged_start_times_ms.get(session).is_some_and(|&start_ms| start_ms >= time_ms)
    }
}

impl State {
    fn find_step(&self, database: DatabaseState) -> Result<Option<Arc<Step>>, (Check, String)> {
        let step = self.steps.get(&database.checksum.0);
        let expected = step.map(|step| step.state).unwrap_or_default();
        ensure_condition(database == expected, Check::Atomicity, || format!("no step produced {database:?}"))?;
        Ok(step.cloned())
    }

    fn get_newest_epoch(&self, uid: SessionUid) -> Option<Epoch> {
        self.epochs.get(&uid)?.keys().next_back().copied()
    }

    fn advance_position(&mut self, session: &SessionId, position: Position) {
        let newest = self.newest_positions.entry(session.clone()).or_default();
        *newest = position.max(*newest);
    }

    fn check_read(&mut self, start: &ReadStart, uid: SessionUid, database: DatabaseState, check: Check) -> Verdict {
        let position = (uid, database.lsn);
        ensure_condition(position >= start.position, check, || {
            format!("{} is at {position:?}, expected at least {:?}", start.session, start.position)
        })?;
        if uid != start.position.0 {
            self.check_absence(start)?;
        }
        self.advance_position(&start.session, position);
        let Some(step) = self.find_step(database)? else { return Ok(()) };
        ensure_condition((&step.session, step.ownership.uid) == (&start.session, uid), Check::Atomicity, || {
            format!("{} with uid {uid} holds a step of {} with {:?}", start.session, step.session, step.ownership)
        })?;
        self.mark_committed(&step)
    }

    fn check_absence(&self, start: &ReadStart) -> Verdict {
        let (uid, lsn) = start.position;
        let may_be_absent = lsn == Lsn(0) || self.deletes.iter().any(|ownership| ownership.uid == uid);
        ensure_condition(may_be_absent, Check::Durability, || format!("{} vanished after LSN {lsn}", start.session))
    }

    fn mark_committed(&mut self, step: &Arc<Step>) -> Verdict {
        self.advance_position(&step.session, (step.ownership.uid, step.state.lsn));
        let mut ancestor = Some(step.clone());
        while let Some(step) = ancestor {
            let is_allowed = !self.not_committed_checksums.contains(&step.state.checksum.0);
            ensure_condition(is_allowed, Check::NotCommittedIsAbsent, || format!("{:?} is committed", step.state))?;
            self.check_fencing(&step)?;
            if let Some(other) = self.committed_steps.insert((step.ownership.uid, step.state.lsn), step.clone()) {
                return ensure_condition(other.state == step.state, Check::SingleOwner, || {
                    format!("{:?} and {:?} both committed LSN {}", other.ownership, step.ownership, step.state.lsn)
                });
            }
            ancestor = self.find_step(step.base)?;
        }
        Ok(())
    }

    /// Every later epoch must have started with the committed `step`.
    fn check_fencing(&self, step: &Step) -> Verdict {
        let Ownership { uid, epoch } = step.ownership;
        let mut later_epochs = self.epochs[&uid].range(Epoch(epoch.0 + 1)..);
        match later_epochs.find(|(_, start_lsn)| **start_lsn < step.state.lsn) {
            None => Ok(()),
            Some((later_epoch, start_lsn)) => Err((
                Check::SingleOwner,
                format!(
                    "epoch {epoch} committed LSN {}, but epoch {later_epoch} started at {start_lsn}",
                    step.state.lsn
                ),
            )),
        }
    }
}
