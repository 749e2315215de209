//! The step that restores a session to one of its past states. See journal/session-restore.md.

mod pruned_signals;

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use quirelog_api::session::RestoreReply;
use quirelog_engine::Engine;
use quirelog_engine::error::{Error, ErrorCode, Result};
use quirelog_engine::journal::{StepKind, copy_undone_entries, has_expired_entries};
use quirelog_engine::session::{ReplacedState, Session, Step};
use quirelog_format::{Lsn, PageSource, SessionUid};
use quirelog_pages::View;
use quirelog_protocol::shard::ShardSequence;

pub(crate) use self::pruned_signals::{PrunedSignals, SignalSearch};
use crate::tables::undone::Losses;
use crate::tables::{self, holds, restore, signals, undone};
use crate::time::convert_to_ms;

const JOURNAL_KIND: &str = "restore";
/// A signal stays accepted if the restore copies it. The others changed nothing that a repeat could miss.
const LASTING_KINDS: [&str; 3] = [JOURNAL_KIND, signals::JOURNAL_KIND, signals::REFUSAL_JOURNAL_KIND];
/// How many signals or workflows a refusal names.
const MAX_NAMED_LOSS_COUNT: usize = 10;
/// The workflows can prune more signals during a search.
const MAX_SEARCH_COUNT: u32 = 3;

/// One attempt to replace the database.
struct Attempt {
    uid: SessionUid,
    restored_lsn: Lsn,
    sequence: ShardSequence,
    pruned_signals: PrunedSignals,
    may_search: bool,
    /// Set if the attempt has failed for lack of that search.
    next_search: Option<SignalSearch>,
}

pub struct RestoreRequest {
    pub idempotency_key: String,
    pub token_name: Option<Arc<str>>,
    pub hash: u64,
    /// The shard's sequence at the start of the client's call, if the client has sent it.
    pub client_sequence: Option<ShardSequence>,
    pub accepts_unlisted: bool,
    /// Of keys and finished workflows.
    pub retention: Duration,
}

impl RestoreRequest {
    /// Returns the reply to an earlier copy of the request. A restore ends the epoch, so no copy commits between this check and
    /// a restore in the same epoch.
    pub async fn find_first_reply(&self, session: &Session) -> Result<Option<RestoreReply>> {
        let read = session.read(|step| match step.find_keyed_step(&self.idempotency_key, self.hash)? {
            Some(recorded) => serde_json::from_slice(&recorded.reply)
                .map_err(|error| Error::internal(format!("invalid reply at LSN {}: {error}", recorded.lsn))),
            None => check_no_later_restore(step, self.client_sequence).map(|()| None),
        });
        read.await?.wait().await?
    }

    /// Fails unless the existing `session` is the incarnation `uid`, or has been restored from it.
    pub async fn check_incarnation(session: &Session, uid: SessionUid) -> Result<()> {
        let read = session.read(|step| holds::continues_incarnation(step.get_engine_connection(), uid));
        if uid == session.pages().uid() || read.await?.wait().await?? {
            return Ok(());
        }
        let detail = format!(
            "that state is from before session {:?} was deleted and created again; delete the current session first, which \
             discards its rows, workflows and messages, or clone the state to another id",
            session.id().as_str()
        );
        Err(Error::new(ErrorCode::AlreadyExists, detail))
    }

    /// Replaces the database of `session`, or its `deleted` state, with `past`. The shard must have allocated `sequence` after the
    /// request arrived. As `Session::replace_database`, it must not be dropped halfway.
    pub async fn restore_state(
        self,
        engine: &Engine,
        session: &Arc<Session>,
        past: &View,
        deleted: Option<&View>,
        sequence: ShardSequence,
    ) -> Result<RestoreReply> {
        let (request, uid, restored_lsn) = (Arc::new(self), past.get_uid(), past.state().lsn);
        let (mut pruned_signals, mut search_count) = (PrunedSignals::default(), 0);
        loop {
            let may_search = search_count < MAX_SEARCH_COUNT;
            let attempt = Attempt { uid, restored_lsn, sequence, pruned_signals, may_search, next_search: None };
            let (request, attempt) = (request.clone(), Arc::new(Mutex::new(attempt)));
            let merged_attempt = attempt.clone();
            let replace = session.replace_database(past, deleted, move |session, step, replaced| {
                request.merge_tables(session, step, &replaced, &mut merged_attempt.lock())
            });
            let result = replace.await;
            let Some(search) = attempt.lock().next_search.take() else { return result };
            pruned_signals = std::mem::take(&mut attempt.lock().pruned_signals);
            pruned_signals.read_backup(engine, session.id(), uid, restored_lsn, search).await?;
            search_count += 1;
        }
    }

    /// Runs on the past state.
    fn merge_tables(
        &self,
        session: &Session,
        step: &mut Step<'_>,
        replaced: &ReplacedState<'_>,
        attempt: &mut Attempt,
    ) -> Result<RestoreReply> {
        let Attempt { uid, restored_lsn, sequence, ref pruned_signals, may_search, .. } = *attempt;
        self.check_retention(step, replaced, restored_lsn)?;
        step.remove_size_limit();
        let db = step.get_engine_connection();
        tables::ensure_tables(db, session.id())?;
        let losses = match tables::has_tables(replaced.connection)? {
            true => {
                let last_restore_lsn = find_last_restore_lsn(replaced, restored_lsn)?;
                undone::record_undone_workflows(step, restored_lsn, replaced, pruned_signals, last_restore_lsn)?
            }
            false => Losses::default(),
        };
        if may_search && pruned_signals.needs_search(&losses.search, restored_lsn) {
            attempt.next_search = Some(losses.search);
            return Err(Error::invalid_request("the restore lacks the signals of pruned runs"));
        }
        self.check_losses(&losses, pruned_signals, restored_lsn)?;
        let is_lasting = |kind: &str, lsn: Lsn| {
            LASTING_KINDS.contains(&kind) && losses.signal_lsns.binary_search(&(lsn.0 as i64)).is_err()
        };
        let undone_step_count = copy_undone_entries(replaced.connection, db, restored_lsn, is_lasting)?;
        restore::restore_workflows(session, step)?;
        holds::record_restore_sequence(db, sequence)?;
        holds::record_incarnations(db, replaced.connection, uid)?;
        let is_held = step.summary().is_held() || holds::has_work(db)?;
        if is_held { holds::hold_workflows(step) } else { tables::update_summary(step) }?;

        let (key, lsn) = (&self.idempotency_key, step.lsn().0);
        if let Some(recorded) = step.find_keyed_step(key, self.hash)? {
            let detail =
                format!("idempotency key {key:?} was used at LSN {}, before the session's delete", recorded.lsn);
            return Err(Error::new(ErrorCode::IdempotencyConflict, detail));
        }
        let reply = RestoreReply {
            lsn,
            restored_lsn: restored_lsn.0,
            replaced_lsn: replaced.lsn.0,
            undone_step_count,
            is_held,
        };
        let json = serde_json::to_vec(&reply).expect("a reply serializes to JSON");
        step.append_keyed_journal(StepKind::new(JOURNAL_KIND, self.token_name.as_deref()), key, self.hash, &json)
            .map(|()| reply)
    }

    fn check_losses(&self, losses: &Losses, pruned_signals: &PrunedSignals, restored_lsn: Lsn) -> Result<()> {
        let Losses { signal_lsns, retried_callee_ids, signalling_transaction_lsns, uncounted_run_ids, search } = losses;
        let mut problems = Vec::new();
        if !signal_lsns.is_empty() {
            problems.push(format!(
                "{} signals cannot be delivered again, because a workflow has continued as new since, starting with those that \
                 arrived at the LSNs {:?}",
                signal_lsns.len(),
                &signal_lsns[..signal_lsns.len().min(MAX_NAMED_LOSS_COUNT)]
            ));
        }
        if !signalling_transaction_lsns.is_empty() {
            problems.push(format!(
                "{} workflows have continued as new since, and lose the signals that undone transactions sent them, the last at the \
                 LSNs {:?}",
                signalling_transaction_lsns.len(),
                &signalling_transaction_lsns[..signalling_transaction_lsns.len().min(MAX_NAMED_LOSS_COUNT)]
            ));
        }
        if !pruned_signals.covers_unrecorded_steps(search, restored_lsn) {
            problems.push(format!(
                "{} workflows have continued as new since, and lose any signals that transactions up to LSN {} sent them",
                search.keys.len(),
                search.last_unrecorded_lsn
            ));
        }
        if let Some(failure) = pruned_signals.failure.as_ref().filter(|_| !problems.is_empty()) {
            problems.push(format!("those signals cannot be read from the backup ({failure})"));
        }
        if !uncounted_run_ids.is_empty() {
            problems.push(format!(
                "{} workflows could not be resumed, because they may have continued as new under release 0.3.0 or earlier, so \
                 their messages would take effect twice, starting with {:?}",
                uncounted_run_ids.len(),
                &uncounted_run_ids[..uncounted_run_ids.len().min(MAX_NAMED_LOSS_COUNT)]
            ));
        }
        if !retried_callee_ids.is_empty() {
            problems.push(format!(
                "{} called workflows would stay failed, although their callers have retried them since, starting with {:?}",
                retried_callee_ids.len(),
                &retried_callee_ids[..retried_callee_ids.len().min(MAX_NAMED_LOSS_COUNT)]
            ));
        }
        if self.accepts_unlisted || problems.is_empty() {
            return Ok(());
        }
        Err(Error::invalid_request(format!(
            "the restore would undo work that no release brings back: {}; choose a later state, or pass accept_unlisted=true \
             and repeat that work yourself, under new keys",
            problems.join("; ")
        )))
    }

    fn check_retention(&self, step: &Step<'_>, replaced: &ReplacedState<'_>, restored_lsn: Lsn) -> Result<()> {
        let cutoff_ms = step.read_time().earliest_ms().saturating_sub(convert_to_ms(self.retention));
        if self.accepts_unlisted || !has_expired_entries(replaced.connection, restored_lsn, cutoff_ms)? {
            return Ok(());
        }
        Err(Error::invalid_request(format!(
            "steps after LSN {restored_lsn} may be older than the --retention of {:?}, so the restore may undo keys and \
             workflows that it cannot list; pass accept_unlisted=true to restore anyway",
            self.retention
        )))
    }
}

/// Returns 0 unless `replaced` has a restore after `restored_lsn`.
fn find_last_restore_lsn(replaced: &ReplacedState<'_>, restored_lsn: Lsn) -> Result<u64> {
    if !replaced.connection.table_exists(Some("main"), "_quirelog_journal")? {
        return Ok(0);
    }
    // The name of a token may follow the kind.
    let sql = "SELECT coalesce(max(lsn), 0) FROM _quirelog_journal WHERE lsn > ?1 AND instr(kind, ?2) = 1";
    Ok(replaced.connection.query_row(sql, (restored_lsn.0 as i64, JOURNAL_KIND), |row| row.get::<_, i64>(0))? as u64)
}

/// Refuses a restore or a release that was sent before the session's last restore. A client that still waits for the reply sends
/// it again with the sequence of the refusal.
pub(crate) fn check_no_later_restore(step: &Step<'_>, client_sequence: Option<ShardSequence>) -> Result<()> {
    let Some(client_sequence) = client_sequence else { return Ok(()) };
    match holds::find_restore_sequence(step.get_engine_connection())? {
        Some(sequence) if sequence > client_sequence => {
            let detail = "the session was restored after the request's Quirelog-Bound-Sequence";
            Err(Error {
                current_sequence: Some(sequence),
                ..Error::new(ErrorCode::Superseded, detail).mark_not_committed()
            })
        }
        _ => Ok(()),
    }
}
