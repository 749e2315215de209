//! Shows the work of a held session, and releases it. See journal/held-imports.md.
//!
//! A binding cannot name the import of its target, which follows a delete or is in another cluster. So the release binds each
//! message again. No export shows whether the target is a successor, so the request must say what happens to its messages.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use quirelog_api::hold::{HeldTarget, HeldWork, ReleaseChoices, TargetState, UndoneWork};
use quirelog_engine::BoundSession;
use quirelog_engine::error::{Error, Result};
use quirelog_engine::session::Session;
use quirelog_format::SessionId;
use quirelog_protocol::shard::ShardSequence;

use crate::message::Binding;
use crate::runtime::{Runtime, fetch_binding, wake_session};
use crate::session_restore::check_no_later_restore;
use crate::tables::holds::{self, PendingWork};
use crate::tables::{outbox, undone};
use crate::time::convert_to_ms;

const LOOKUP_CONCURRENCY: usize = 16;
/// How many targets a refusal names.
const MAX_NAMED_TARGET_COUNT: usize = 10;

struct Target {
    id: SessionId,
    work: PendingWork,
    /// The binding of a message that is sent now. `None` if the session does not exist.
    current_binding: Option<Binding>,
}

struct Hold {
    /// The number of active workflows.
    workflow_count: u64,
    targets: Vec<Target>,
    undone: Option<UndoneWork>,
}

impl Target {
    fn get_state(&self, sender: &SessionId) -> TargetState {
        if self.current_binding.is_none() {
            TargetState::Missing
        } else if self.work.has_bound_message && self.id != *sender {
            TargetState::Unconfirmed
        } else {
            TargetState::Present
        }
    }
}

impl Runtime {
    pub async fn get_held_work(&self, target: BoundSession<'_>) -> Result<HeldWork> {
        let session = self.engine.open_bound_session(target, false).await?;
        let Some(Hold { workflow_count, targets, undone }) = self.fetch_hold(&session, None).await? else {
            return Ok(HeldWork { is_held: false, workflow_count: 0, targets: Vec::new(), undone: None });
        };
        let describe_target = |target: &Target| HeldTarget {
            session: target.id.as_str().to_owned(),
            state: target.get_state(session.id()),
            message_count: target.work.message_count,
            call_count: target.work.call_count,
        };
        Ok(HeldWork { is_held: true, workflow_count, targets: targets.iter().map(describe_target).collect(), undone })
    }

    /// Succeeds without a change if the session is not held. `client_sequence` is that of `RestoreRequest`.
    pub async fn release_workflows(
        self: &Arc<Self>,
        target: BoundSession<'_>,
        client_sequence: Option<ShardSequence>,
        choices: &ReleaseChoices,
    ) -> Result<()> {
        let session = self.engine.open_bound_session(target, false).await?;
        let hold = self.fetch_hold(&session, client_sequence).await.map_err(Error::mark_not_committed)?;
        let Some(Hold { targets, undone, .. }) = hold else { return Ok(()) };
        check_undone_choices(session.id(), &undone.unwrap_or_default(), choices)?;
        check_choices(session.id(), &targets, choices)?;
        let write = session.write(|step| {
            if !step.summary().is_held() {
                return Ok(());
            }
            step.remove_size_limit();
            let db = step.get_engine_connection();
            for Target { id, current_binding, .. } in &targets {
                match current_binding.filter(|_| !choices.abandon.contains(id.as_str())) {
                    Some(binding) => holds::rebind_pending_work(db, id, binding)?,
                    // The source may have delivered them, so the next check of a call reports an unknown outcome.
                    None => outbox::delete_messages(db, id, i64::MAX)?,
                }
            }
            undone::apply_choices(step, session.id(), choices, convert_to_ms(self.engine.config.limits.retention))?;
            holds::release_workflows(step)
        });
        write.await?.wait().await??;
        tracing::info!(session = %session.id(), ?choices, "released the session's workflows");
        wake_session(self, &session);
        Ok(())
    }

    /// Returns `None` if `session` is not held.
    async fn fetch_hold(&self, session: &Session, client_sequence: Option<ShardSequence>) -> Result<Option<Hold>> {
        let read = session.read(|step| {
            let db = step.get_engine_connection();
            let read_work = || {
                check_no_later_restore(step, client_sequence)?;
                Ok::<_, Error>((
                    holds::count_active_workflows(db)?,
                    holds::list_pending_work(db)?,
                    undone::read_undone_work(db)?,
                ))
            };
            step.summary().is_held().then(read_work).transpose()
        });
        let Some((workflow_count, work_by_target, undone)) = read.await?.wait().await?? else { return Ok(None) };
        let lookups = stream::iter(work_by_target).map(|(id, work)| self.fetch_target(session, id, work));
        Ok(Some(Hold { workflow_count, targets: lookups.buffered(LOOKUP_CONCURRENCY).try_collect().await?, undone }))
    }

    async fn fetch_target(&self, sender: &Session, id: SessionId, work: PendingWork) -> Result<Target> {
        let mut current_binding = None;
        if self.engine.fetch_existence(&id).await? {
            // A restore that has the release must have the creation of the target.
            self.engine.order_commits(&id, sender.id()).await?;
            let binding = fetch_binding(&self.engine, sender, &id).await?;
            current_binding = Some(binding).filter(|&binding| binding != Binding::Deleted);
        }
        Ok(Target { id, work, current_binding })
    }
}

fn check_undone_choices(session: &SessionId, work: &UndoneWork, choices: &ReleaseChoices) -> Result<()> {
    let groups = [
        (
            work.rewound_count,
            choices.rewound.is_some(),
            "workflows have taken steps since",
            "rewound to rerun, pause or cancel",
        ),
        (
            work.requested_count,
            choices.requested.is_some(),
            "workflows were started by clients since",
            "requested to rerun, pause or cancel",
        ),
        (
            work.received_count,
            choices.received.is_some(),
            "workflows were started by messages since",
            "received to rerun, pause or cancel",
        ),
        (work.signal_count, choices.signals.is_some(), "signals have arrived since", "signals to redeliver or discard"),
    ];
    let undecided = groups.into_iter().filter(|&(count, is_decided, ..)| count > 0 && !is_decided);
    let problems: Vec<_> =
        undecided.map(|(count, _, event, choice)| format!("{count} {event}, so set {choice}")).collect();
    if problems.is_empty() {
        return Ok(());
    }
    Err(Error::invalid_request(format!(
        "session {:?} stays held, because it was restored to an earlier state: {}",
        session.as_str(),
        problems.join("; ")
    )))
}

fn check_choices(session: &SessionId, targets: &[Target], choices: &ReleaseChoices) -> Result<()> {
    if let Some(id) = choices.deliver_to.intersection(&choices.abandon).next() {
        return Err(Error::invalid_request(format!("session {id:?} is in both deliver_to and abandon")));
    }
    let target_ids: BTreeSet<_> = targets.iter().map(|target| target.id.as_str()).collect();
    if let Some(id) = choices.deliver_to.union(&choices.abandon).find(|id| !target_ids.contains(id.as_str())) {
        return Err(Error::invalid_request(format!(
            "session {:?} has no message or call for {id:?}",
            session.as_str()
        )));
    }
    let describe_problem = |target: &Target| match (target.id.as_str(), target.get_state(session)) {
        (id, _) if choices.abandon.contains(id) => None,
        (id, TargetState::Missing) => Some(format!("{id:?} does not exist, so import it or list it in abandon")),
        (id, TargetState::Unconfirmed) if !choices.deliver_to.contains(id) => Some(format!(
            "{id:?} has undelivered messages, so list it in deliver_to if it is the session that they were sent to, or in \
             abandon if another session has taken its id since"
        )),
        _ => None,
    };
    let problems: Vec<_> = targets.iter().filter_map(describe_problem).collect();
    if problems.is_empty() {
        return Ok(());
    }
    Err(Error::invalid_request(format!(
        "session {:?} stays held, because {} of the targets of its messages and calls need a decision: {}",
        session.as_str(),
        problems.len(),
        problems[..problems.len().min(MAX_NAMED_TARGET_COUNT)].join("; ")
    )))
}
