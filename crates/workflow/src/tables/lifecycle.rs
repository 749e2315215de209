//! The workflow rows and every change of their status.

use quirelog_engine::error::{ErrorCode, Result};
use quirelog_engine::session::Step;
use quirelog_faults::{Switch, has_switch};
use rusqlite::{Connection, OptionalExtension, Params};

use super::journal::{Journal, JournalVersion};
use super::undone::{self, RepeatedMessages, UnrepeatedMessages};
use super::{
    Json, Millis, build_corruption_error, calls, deadlines, execute, import_marks, inbox, journal, lineage, lost_steps,
    outbox, progress, query_page, query_value, schema,
};
use crate::entry::{Outcome, is_code_mismatch};
use crate::message::{Caller, MAX_PAYLOAD_BYTES, Message, MessageSeed, OutgoingMessage};
use crate::run_identity::{RunIdentity, RunNumber};
use crate::runtime::Task;
use crate::{Error, Release, Status, Wait, WorkflowParent};

/// Expiry times are rounded up to this fraction of the retention period, so that one wake-up prunes many workflows.
const EXPIRY_BUCKET_COUNT: u64 = 45;
/// The `start_hash` of a workflow that a message has started. Earlier releases store 0.
pub const MESSAGE_START_HASH: i64 = 1;
/// The `wake_at_ms` of a deferred workflow that only the arrival of a worker wakes.
pub const WORKER_WAKE_AT_MS: u64 = i64::MAX as u64;

/// The `sender` of the workflows that a release has queued, and of every message's workflow until that queue is empty.
pub const RERUN_SENDER: &str = "restore";

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Cancellation {
    None = 0,
    Requested = 1,
    Delivered = 2,
    /// Delivered, and requested for the run after `continue_as_new`. Earlier releases read it as `Delivered`.
    RequestedAgain = 3,
}

/// The columns that decide what may happen to a workflow next.
pub struct WorkflowRow {
    pub key: i64,
    pub journal_key: i64,
    pub status: Status,
    pub wake_at_ms: Option<u64>,
    pub cancellation: Cancellation,
    pub start_hash: i64,
    /// Since when no owner has been able to run the workflow.
    pub deferred_at_ms: Option<u64>,
    sender: Option<String>,
}

pub struct NewWorkflow<'a> {
    pub id: &'a str,
    pub name: &'a str,
    pub input: &'a str,
    pub start_hash: i64,
    /// The hash of the idempotency key, if a request starts the workflow.
    pub start_key_hash: Option<i64>,
    pub sender: Option<&'a str>,
    pub caller: Option<&'a Caller>,
    pub token_name: Option<&'a str>,
    pub parent: Option<&'a WorkflowParent>,
}

pub struct Source {
    pub id: String,
    pub name: String,
    pub input: String,
    pub journal: Journal,
    pub identity: RunIdentity,
    pub message_seed: MessageSeed,
    pub has_import_mark: bool,
    /// Whether the workflow is older than a restore or an import, so that it may have sent its next messages already.
    pub is_restored: bool,
    pub unrepeated_messages: UnrepeatedMessages,
    pub repeated_messages: RepeatedMessages,
    /// When the current run began.
    pub started_at_ms: u64,
}

pub struct PausedWorkflow {
    pub key: i64,
    pub name: String,
    pub reason: String,
    /// The code that paused it, if any other may run it again.
    pub release: Option<Release>,
}

macro_rules! select_row {
    ($condition:literal) => {
        concat!(
            "SELECT key, journal_key, status, wake_at_ms, cancellation, start_hash, deferred_at_ms, sender ",
            "FROM _quirelog_workflows WHERE ",
            $condition
        )
    };
}

pub fn find_by_key(db: &Connection, key: i64) -> Result<Option<WorkflowRow>> {
    find_row(db, select_row!("key = ?1"), [key])
}

pub fn find_by_id(db: &Connection, id: &str) -> Result<Option<WorkflowRow>> {
    find_row(db, select_row!("id = ?1"), [id])
}

fn find_row(db: &Connection, sql: &str, parameters: impl Params) -> Result<Option<WorkflowRow>> {
    let row = db.prepare_cached(sql)?.query_row(parameters, |row| {
        let cancellation = match row.get(4)? {
            0 => Cancellation::None,
            1 => Cancellation::Requested,
            3 => Cancellation::RequestedAgain,
            _ => Cancellation::Delivered,
        };
        Ok(WorkflowRow {
            key: row.get(0)?,
            journal_key: row.get(1)?,
            status: row.get(2)?,
            wake_at_ms: row.get::<_, Option<Millis>>(3)?.map(|time| time.0),
            cancellation,
            start_hash: row.get(5)?,
            deferred_at_ms: row.get::<_, Option<Millis>>(6)?.map(|time| time.0),
            sender: row.get(7)?,
        })
    });
    Ok(row.optional()?)
}

pub fn read_source(db: &Connection, key: i64) -> Result<Source> {
    let sql = "SELECT id, name, input, journal_key, created_at_ms, start_hash \
        FROM _quirelog_workflows JOIN _quirelog_workflow_inputs USING (key) WHERE key = ?1";
    let (id, name, input, journal_key, Millis(created_at_ms), start_hash): (String, _, _, _, _, i64) =
        db.prepare_cached(sql)?.query_row([key], |row| row.try_into())?;
    let (journal, origin) = (journal::find_journal(db, journal_key)?, outbox::find_key_origin(db, journal_key)?);
    let is_first_run = journal_key == key;
    let (number, started_at_ms) = match journal.version {
        JournalVersion::One => (RunNumber::Version1 { journal_key }, created_at_ms),
        JournalVersion::Two if is_first_run => (RunNumber::Version2(0), created_at_ms),
        JournalVersion::Two => {
            let sql = "SELECT coalesce(run_number, 0), coalesce(restarted_at_ms, created_at_ms) FROM _quirelog_workflows \
                WHERE key = ?1";
            let (run_number, Millis(started_at_ms)) = db.prepare_cached(sql)?.query_row([key], |row| row.try_into())?;
            (RunNumber::Version2(run_number), started_at_ms)
        }
    };
    let start = match start_hash == MESSAGE_START_HASH {
        true => None,
        false => Some((if is_first_run { origin.clone() } else { outbox::find_key_origin(db, key)? }, created_at_ms)),
    };
    let message_seed = match (&start, number) {
        (None, _) if is_first_run => MessageSeed::from_workflow_id(&id),
        (None, RunNumber::Version2(run_number)) => MessageSeed::from_workflow_id(&id).continue_as_new(run_number),
        (Some((origin, _)), RunNumber::Version2(run_number)) if !is_first_run => {
            MessageSeed { origin: origin.clone(), journal_key: key, created_at_ms }.continue_as_new(run_number)
        }
        _ => MessageSeed { origin, journal_key, created_at_ms },
    };
    let identity = RunIdentity { workflow_id: id.clone(), start, number };
    let (has_import_mark, is_restored) = (import_marks::has_mark(db, key)?, outbox::is_restored_key(db, key)?);
    let (unrepeated_messages, repeated_messages) = match is_restored {
        true => (UnrepeatedMessages::read_rows(db, key, journal_key)?, RepeatedMessages::read_rows(db, key)?),
        false => Default::default(),
    };
    Ok(Source {
        id,
        name,
        input,
        journal,
        identity,
        message_seed,
        has_import_mark,
        is_restored,
        unrepeated_messages,
        repeated_messages,
        started_at_ms,
    })
}

pub fn find_caller(db: &Connection, key: i64) -> Result<Option<Caller>> {
    let caller: Option<Json<_>> = query_value(db, "SELECT caller FROM _quirelog_workflows WHERE key = ?1", [key])?;
    Ok(caller.map(|caller| caller.0))
}

/// The reason of a pause, or the error of a failure. It is empty if there is none.
pub fn read_error(db: &Connection, key: i64) -> Result<String> {
    query_value(db, "SELECT coalesce(error, '') FROM _quirelog_workflows WHERE key = ?1", [key])
}

/// Whether other code may resume the paused workflow `key`.
pub fn is_paused_by_code(db: &Connection, key: i64) -> Result<bool> {
    let has_release: bool = query_value(db, "SELECT output NOT NULL FROM _quirelog_workflows WHERE key = ?1", [key])?;
    Ok(has_release || is_code_mismatch(&read_error(db, key)?))
}

pub fn update_caller(db: &Connection, key: i64, caller: &Caller) -> Result<()> {
    execute(db, "UPDATE _quirelog_workflows SET caller = ?2 WHERE key = ?1", (key, Json(caller))).map(drop)
}

pub fn find_next_paused(db: &Connection, after_key: i64) -> Result<Option<PausedWorkflow>> {
    let sql = "SELECT key, name, coalesce(error, ''), output FROM _quirelog_workflows \
        WHERE status != 'completed' AND status = 'paused' AND key > ?1 ORDER BY key LIMIT 1";
    let workflow = db.prepare_cached(sql)?.query_row([after_key], |row| {
        let release = row.get(3).ok().map(|Json(release)| release);
        Ok(PausedWorkflow { key: row.get(0)?, name: row.get(1)?, reason: row.get(2)?, release })
    });
    Ok(workflow.optional()?)
}

/// The keys and names of at most `limit` workflows that wait for a worker.
pub fn list_awaiting_worker(db: &Connection, after_key: i64, limit: u32) -> Result<Vec<(i64, String)>> {
    let sql = "SELECT key, name FROM _quirelog_workflows WHERE (status IN ('running', 'waiting')) = 1 \
        AND wake_at_ms = ?1 AND key > ?2 AND deferred_at_ms IS NOT NULL ORDER BY key LIMIT ?3";
    query_page(db, sql, (Millis(WORKER_WAKE_AT_MS), after_key, limit), |row| row.try_into())
}

/// SQLite compares the constant with those of the partial indexes. If it were a parameter, each run would compile the statement.
macro_rules! select_due_keys {
    ($is_active:literal) => {
        concat!(
            "SELECT key FROM _quirelog_workflows WHERE (status IN ('running', 'waiting')) = ",
            $is_active,
            " AND wake_at_ms <= ?1 ORDER BY wake_at_ms LIMIT ?2 + 0"
        )
    };
}

/// The keys of at most `limit` active rows whose wake time has passed, oldest first.
pub fn list_runnable(db: &Connection, now_ms: u64, limit: u32) -> Result<Vec<i64>> {
    query_page(db, select_due_keys!(1), (Millis(now_ms), limit), |row| row.get(0))
}

/// The keys of at most `limit` finished rows whose retention has ended, oldest first.
pub fn list_expired(db: &Connection, now_ms: u64, limit: u32) -> Result<Vec<i64>> {
    query_page(db, select_due_keys!(0), (Millis(now_ms), limit), |row| row.get(0))
}

pub fn allocate_key(db: &Connection) -> Result<i64> {
    execute(db, "UPDATE _quirelog_workflow_state SET last_key = last_key + 1", [])?;
    query_value(db, "SELECT last_key FROM _quirelog_workflow_state", [])
}

/// The key of a new journal, which has version 2.
fn allocate_journal_key(db: &Connection) -> Result<i64> {
    schema::ensure_added_columns(db)?;
    let key = allocate_key(db)?;
    if has_switch(Switch::Version1Runs) {
        execute(db, "UPDATE _quirelog_workflow_state SET last_version_1_key = ?1", [key])?;
    }
    Ok(key)
}

/// Returns the task that runs the workflow, unless an earlier workflow from the same sender holds it back.
pub fn insert_workflow(step: &Step<'_>, workflow: &NewWorkflow<'_>) -> Result<Option<Task>> {
    let (db, now_ms) = (step.get_engine_connection(), step.now_ms());
    let (sender, is_first) = workflow.sender.map(|sender| choose_queue(db, sender)).transpose()?.unzip();
    let is_runnable = is_first.unwrap_or(true);
    let key = insert_row(step, &NewWorkflow { sender, ..*workflow }, now_ms, is_runnable.then_some(now_ms), None)?;
    Ok(is_runnable.then_some(Task::Execute(key)))
}

/// The workflow holds back no other from its sender.
pub fn insert_paused_workflow(step: &Step<'_>, workflow: &NewWorkflow<'_>, reason: &str) -> Result<()> {
    let db = step.get_engine_connection();
    let key = insert_row(step, &NewWorkflow { sender: None, ..*workflow }, step.now_ms(), None, None)?;
    let row = find_by_key(db, key)?.ok_or_else(|| build_corruption_error(format!("workflow {key} has no row")))?;
    row.mark_paused(db, reason, None)
}

/// For a workflow without a sender or a caller that has returned `output` already. Updates the summary, and returns the
/// workflow's empty journal.
pub fn insert_completed_workflow(
    step: &mut Step<'_>,
    workflow: &NewWorkflow<'_>,
    output: &str,
    now_ms: u64,
    retention_ms: u64,
) -> Result<Journal> {
    let expires_at_ms = compute_expiry_ms(step, retention_ms);
    let key = insert_row(step, workflow, now_ms, expires_at_ms, Some(output))?;
    super::update_summary_after_short_run(step, workflow.name, expires_at_ms);
    Ok(Journal { key, version: JournalVersion::Two })
}

fn compute_expiry_ms(step: &Step<'_>, retention_ms: u64) -> Option<u64> {
    let bucket_ms = (retention_ms / EXPIRY_BUCKET_COUNT).max(1);
    step.read_time().latest_ms().saturating_add(retention_ms).checked_next_multiple_of(bucket_ms)
}

/// Returns the key. The workflow is completed if it has an `output`, and otherwise running.
fn insert_row(
    step: &Step<'_>,
    workflow: &NewWorkflow<'_>,
    now_ms: u64,
    wake_at_ms: Option<u64>,
    output: Option<&str>,
) -> Result<i64> {
    lost_steps::record_generation(step)?;
    let db = step.get_engine_connection();
    let NewWorkflow { id, name, input, start_hash, start_key_hash, sender, caller, token_name, parent } = *workflow;
    let (key, wake_at, caller) = (allocate_journal_key(db)?, wake_at_ms.map(Millis), caller.map(Json));
    let status = if output.is_some() { Status::Completed } else { Status::Running };
    let sql = "INSERT INTO _quirelog_workflows \
        (key, id, name, status, wake_at_ms, cancellation, sender, journal_key, created_at_ms, start_hash, caller, \
        start_key_hash, output) \
        VALUES (?1, ?2, ?3, ?4, ?5, 0, ?6, ?1, ?7, ?8, ?9, ?10, ?11)";
    execute(
        db,
        sql,
        (key, id, name, status, wake_at, sender, Millis(now_ms), start_hash, caller, start_key_hash, output),
    )?;
    execute(db, "INSERT INTO _quirelog_workflow_inputs VALUES (?1, ?2)", (key, input))?;
    lineage::record_start(db, key, token_name, parent)?;
    if output.is_none() {
        undone::adopt_lost_starts(step, key, id)?;
    }
    Ok(key)
}

/// Whether a request with `start_key_hash` started workflow `key`.
pub fn is_started_by(db: &Connection, key: i64, start_key_hash: i64) -> Result<bool> {
    let sql = "SELECT 1 FROM _quirelog_workflows WHERE key = ?1 AND start_key_hash = ?2";
    Ok(schema::read_version(db)?.has_added_columns && db.prepare_cached(sql)?.exists([key, start_key_hash])?)
}

/// Returns the queue that a workflow from `sender` joins, and whether that is empty.
pub fn choose_queue<'a>(db: &Connection, sender: &'a str) -> Result<(&'a str, bool)> {
    let sql = "SELECT EXISTS (SELECT 1 FROM _quirelog_workflows WHERE sender = ?1), \
        NOT EXISTS (SELECT 1 FROM _quirelog_workflows WHERE sender = ?2)";
    let (has_reruns, is_empty) = db.prepare_cached(sql)?.query_row([RERUN_SENDER, sender], |row| row.try_into())?;
    Ok(if has_reruns { (RERUN_SENDER, false) } else { (sender, is_empty) })
}

fn find_first_from_sender(db: &Connection, sender: &str) -> Result<Option<i64>> {
    query_value(db, "SELECT min(key) FROM _quirelog_workflows WHERE sender = ?1", [sender])
}

impl WorkflowRow {
    fn set_status(&self, db: &Connection, status: Status, wake_at_ms: Option<u64>, error: Option<&str>) -> Result<()> {
        let sql = "UPDATE _quirelog_workflows SET status = ?2, wake_at_ms = ?3, error = ?4, deferred_at_ms = NULL, \
            output = NULL WHERE key = ?1";
        execute(db, sql, (self.key, status, wake_at_ms.map(Millis), error))?;
        let count_change = |counted| i64::from(status == counted) - i64::from(self.status == counted);
        let changes = (count_change(Status::Paused), count_change(Status::Failed));
        if changes != (0, 0) {
            let sql = "UPDATE _quirelog_workflow_state SET paused_count = paused_count + ?1, failed_count = failed_count + ?2";
            execute(db, sql, changes)?;
        }
        Ok(())
    }

    /// Whether the pruner would delete this finished workflow. Once it has begun to, `wake_at_ms` is 0.
    pub fn is_expired(&self, step: &Step<'_>) -> bool {
        self.wake_at_ms.is_some_and(|expiry_ms| expiry_ms <= step.read_time().earliest_ms())
    }

    /// Whether the workflow has finished, and not as one that a retry may continue.
    pub fn has_ended(&self, step: &Step<'_>) -> bool {
        self.status.is_finished() && (self.status != Status::Failed || self.is_expired(step))
    }

    /// Returns whether the row changed.
    pub fn mark_running(&self, db: &Connection, now_ms: u64) -> Result<bool> {
        let is_changed = self.status != Status::Running;
        if is_changed {
            self.set_status(db, Status::Running, Some(now_ms), None)?;
        }
        Ok(is_changed)
    }

    /// Whether the workflow's code has run until all of its branches waited.
    pub fn is_idle(&self) -> bool {
        self.status == Status::Waiting && self.deferred_at_ms.is_none()
    }

    /// Makes a waiting workflow runnable after an event for it, and returns the task that must see the event.
    pub fn wake(&self, db: &Connection, now_ms: u64) -> Result<Option<Task>> {
        if self.is_idle() {
            progress::mark_end_passed(db, self)?;
            self.mark_running(db, now_ms)?;
        }
        Ok(self.status.is_active().then_some(Task::Execute(self.key)))
    }

    /// A waiting workflow has no output, so that column holds `waits`.
    pub fn mark_waiting(
        &self,
        db: &Connection,
        wake_at_ms: Option<u64>,
        waits: &[Wait],
        error: Option<&str>,
    ) -> Result<()> {
        self.set_status(db, Status::Waiting, wake_at_ms, error)?;
        execute(db, "UPDATE _quirelog_workflows SET output = ?2 WHERE key = ?1", (self.key, Json(waits))).map(drop)
    }

    /// The column `output` holds `release`, which is that of `PausedWorkflow`.
    pub fn mark_paused(&self, db: &Connection, reason: &str, release: Option<&Release>) -> Result<()> {
        self.set_status(db, Status::Paused, None, Some(reason))?;
        execute(db, "UPDATE _quirelog_workflows SET output = ?2 WHERE key = ?1", (self.key, release.map(Json)))
            .map(drop)
    }

    /// Leaves the workflow for a later attempt, by a process that may have its code or can migrate the session.
    pub fn defer(
        &self,
        db: &Connection,
        reason: &str,
        wait: &Wait,
        deferred_at_ms: u64,
        retry_at_ms: u64,
    ) -> Result<()> {
        if self.is_idle() {
            progress::mark_end_passed(db, self)?;
        }
        self.mark_waiting(db, Some(retry_at_ms), std::slice::from_ref(wait), Some(reason))?;
        let sql = "UPDATE _quirelog_workflows SET deferred_at_ms = ?2 WHERE key = ?1";
        execute(db, sql, (self.key, Millis(deferred_at_ms))).map(drop)
    }

    pub fn set_cancellation(&self, db: &Connection, cancellation: Cancellation) -> Result<()> {
        let sql = "UPDATE _quirelog_workflows SET cancellation = ?2 WHERE key = ?1";
        execute(db, sql, (self.key, cancellation as i64)).map(drop)
    }

    /// Returns the task that must see the request.
    pub fn request_cancellation(&self, db: &Connection, now_ms: u64) -> Result<Option<Task>> {
        match self.cancellation {
            Cancellation::None => {
                self.set_cancellation(db, Cancellation::Requested)?;
                return self.wake(db, now_ms);
            }
            Cancellation::Delivered => self.set_cancellation(db, Cancellation::RequestedAgain)?,
            Cancellation::Requested | Cancellation::RequestedAgain => {}
        }
        Ok(None)
    }

    /// Lets the next workflow from the same sender begin, and returns its task.
    pub fn release_successor(&self, db: &Connection, now_ms: u64) -> Result<Option<Task>> {
        let Some(sender) = &self.sender else { return Ok(None) };
        execute(db, "UPDATE _quirelog_workflows SET sender = NULL WHERE key = ?1", [self.key])?;
        let Some(key) = find_first_from_sender(db, sender)? else { return Ok(None) };
        let sql = "UPDATE _quirelog_workflows SET wake_at_ms = coalesce(wake_at_ms, ?2) WHERE key = ?1";
        execute(db, sql, (key, Millis(now_ms)))?;
        Ok(Some(Task::Execute(key)))
    }

    /// Stores the result. If the workflow has a caller and is no copy, enqueues the reply and returns the task that delivers it.
    pub fn finish(&self, step: &Step<'_>, outcome: &Outcome, retention_ms: u64) -> Result<Option<Task>> {
        self.finish_with_reply(step, outcome, outcome, retention_ms)
    }

    /// As `finish`, for a workflow whose code has had no chance to complete or undo its steps.
    pub fn cancel_by_force(&self, step: &Step<'_>, retention_ms: u64) -> Result<Option<Task>> {
        let reply = Err(Error::outcome_unknown("the called workflow was cancelled by force"));
        self.finish_with_reply(step, &Err(Error::cancelled()), &reply, retention_ms)
    }

    fn finish_with_reply(
        &self,
        step: &Step<'_>,
        outcome: &Outcome,
        reply: &Outcome,
        retention_ms: u64,
    ) -> Result<Option<Task>> {
        let db = step.get_engine_connection();
        let status = match outcome {
            Ok(_) => Status::Completed,
            Err(error) if error.is_cancelled() => Status::Cancelled,
            Err(_) => Status::Failed,
        };
        let expires_at_ms = compute_expiry_ms(step, retention_ms);
        self.set_status(db, status, expires_at_ms, outcome.as_ref().err().map(Error::message))?;
        let sql = "SELECT id, caller FROM _quirelog_workflows WHERE key = ?1";
        let (callee_id, caller): (String, Option<Json<Caller>>) =
            db.prepare_cached(sql)?.query_row([self.key], |row| row.try_into())?;
        execute(db, "UPDATE _quirelog_workflows SET output = ?2 WHERE key = ?1", (self.key, outcome.as_ref().ok()))?;
        // A retry may continue to wait for them.
        if status != Status::Failed {
            calls::delete_all(db, self.key)?;
        }

        match caller {
            Some(Json(caller)) if !import_marks::is_copy(db, self.key)? => {
                let reply = self.convert_reply(step, &caller, reply)?;
                enqueue_reply(step, caller, callee_id, &reply, None).map(Some)
            }
            _ => Ok(None),
        }
    }

    /// Replaces the errors that would mean something else to `caller`.
    fn convert_reply(&self, step: &Step<'_>, caller: &Caller, outcome: &Outcome) -> Result<Outcome> {
        Ok(match outcome {
            Err(error) if error.is_cancelled() && caller.deadline_ms.is_some() => {
                Err(deadlines::build_cancellation_reply(step, self)?)
            }
            Err(error) if error.is_cancelled() => Err(Error::callee_cancelled()),
            // This workflow did run: it is a call of its own that did not.
            Err(error) if error.is_not_run() => Err(Error::new(error.message())),
            outcome => outcome.clone(),
        })
    }

    /// Gives the workflow a new input and an empty journal, and runs it from `start_ms`. The old journal is left to
    /// the pruner.
    pub fn restart(&self, db: &Connection, input: &str, start_ms: u64) -> Result<()> {
        let journal_key = allocate_journal_key(db)?;
        let sql = "INSERT INTO _quirelog_workflows(key, status, wake_at_ms, cancellation, journal_key, start_hash) \
            VALUES (?1, 'completed', ?2, 0, ?3, 0)";
        execute(db, sql, (journal_key, Millis(start_ms), self.journal_key))?;
        let sql = "UPDATE _quirelog_workflows SET journal_key = ?2, run_number = coalesce(run_number, 0) + 1, \
            restarted_at_ms = ?3 WHERE key = ?1";
        execute(db, sql, (self.key, journal_key, Millis(start_ms)))?;
        execute(db, "UPDATE _quirelog_workflow_inputs SET input = ?2 WHERE key = ?1", (self.key, input))?;
        calls::delete_all(db, self.key)?;
        inbox::delete_run_rows(db, self.key)?;
        match self.cancellation {
            Cancellation::Delivered => self.set_cancellation(db, Cancellation::None)?,
            Cancellation::RequestedAgain => self.set_cancellation(db, Cancellation::Requested)?,
            Cancellation::None | Cancellation::Requested => {}
        }
        self.set_status(db, Status::Running, Some(start_ms), None)
    }
}

pub fn build_ended_error(id: &str, status: Status) -> quirelog_engine::error::Error {
    let detail = format!("workflow {id:?} has ended with the status {status}, so the request had no effect");
    quirelog_engine::error::Error::new(ErrorCode::WorkflowEnded, detail)
}

/// Returns the task that delivers the reply.
pub fn enqueue_reply(
    step: &Step<'_>,
    caller: Caller,
    callee_id: String,
    outcome: &Outcome,
    call_created_at_ms: Option<u64>,
) -> Result<Task> {
    let outcome = match outcome {
        Ok(output) if output.len() > MAX_PAYLOAD_BYTES => Err(Error::outcome_unknown(format!(
            "the called workflow completed, but its output has {} bytes, over the limit of {MAX_PAYLOAD_BYTES}",
            output.len()
        ))),
        outcome => outcome.clone(),
    };
    let message = Message::Reply {
        workflow_key: caller.workflow_key,
        callee_id,
        outcome,
        is_tracked: caller.is_tracked,
        call_created_at_ms,
        workflow_id: caller.workflow_id,
    };
    outbox::enqueue_message(step, &OutgoingMessage { target: caller.session.clone(), message })?;
    Ok(Task::Deliver(caller.session))
}

/// Replies to `caller` again, unless the callee is unfinished. A caller that has had the first reply ignores this one.
pub fn resend_reply(
    step: &Step<'_>,
    callee_id: &str,
    caller: &Caller,
    call_created_at_ms: Option<u64>,
) -> Result<Option<Task>> {
    let sql = "SELECT status, output, error FROM _quirelog_workflows WHERE key = ?1";
    let db = step.get_engine_connection();
    let row: Option<(Status, Option<String>, Option<String>)> = match find_callee(db, callee_id)? {
        Some(callee) => Some(db.prepare_cached(sql)?.query_row([callee.key], |row| row.try_into())?),
        None => None,
    };
    let outcome = match row {
        None => Err(Error::outcome_unknown("its reply was lost, and the called workflow no longer exists")),
        Some((status, ..)) if !status.is_finished() => return Ok(None),
        Some((Status::Completed, Some(output), _)) => Ok(output),
        // The row holds only the error's text, and its kind may have forbidden a compensation.
        Some((.., error)) => Err(Error::outcome_unknown(format!(
            "its reply was lost, and the called workflow ended with: {}",
            error.unwrap_or_default()
        ))),
    };
    enqueue_reply(step, caller.clone(), callee_id.to_owned(), &outcome, call_created_at_ms).map(Some)
}

/// Finds only a workflow that a message has started. Its id is a hash, unlike the ids that clients choose and others can guess.
pub fn find_callee(db: &Connection, callee_id: &str) -> Result<Option<WorkflowRow>> {
    Ok(find_by_id(db, callee_id)?.filter(|row| matches!(row.start_hash, 0 | MESSAGE_START_HASH)))
}

/// Deletes the finished workflows `keys`, stopping after about `row_budget` rows.
pub fn prune_workflows(db: &Connection, keys: &[i64], mut row_budget: u32) -> Result<()> {
    for &key in keys {
        let row = find_by_key(db, key)?.filter(|row| row.status.is_finished());
        let row = row.ok_or_else(|| build_corruption_error(format!("expired workflow {key} is not finished")))?;
        row_budget -= journal::delete_entries(db, row.journal_key, row_budget)?;
        row_budget -= inbox::delete_rows(db, key, row_budget)?;
        if row_budget == 0 {
            // A retry with part of the journal would repeat committed steps, so the row stays expired by any clock.
            execute(db, "UPDATE _quirelog_workflows SET wake_at_ms = 0 WHERE key = ?1", [key])?;
            break;
        }
        row_budget -= 1;
        execute(db, "DELETE FROM _quirelog_workflows WHERE key = ?1", [key])?;
        execute(db, "DELETE FROM _quirelog_workflow_inputs WHERE key IN (?1, -?1)", [key])?;
        import_marks::delete_workflow_rows(db, key)?;
        if row.status == Status::Failed {
            calls::delete_all(db, key)?;
            execute(db, "UPDATE _quirelog_workflow_state SET failed_count = failed_count - 1", [])?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use rusqlite::StatementStatus;

    use super::*;

    #[test]
    fn listings_of_due_rows_are_compiled_once() {
        let db = Connection::open_in_memory().unwrap();
        schema::create_tables(&db).unwrap();
        for now_ms in 1..=3 {
            list_runnable(&db, now_ms, now_ms as u32).unwrap();
            list_expired(&db, now_ms, now_ms as u32).unwrap();
        }
        for sql in [select_due_keys!(1), select_due_keys!(0)] {
            let statement = db.prepare_cached(sql).unwrap();
            let counts = [StatementStatus::Run, StatementStatus::RePrepare].map(|status| statement.get_status(status));
            assert_eq!(counts, [3, 0], "{sql}");
        }
    }
}
