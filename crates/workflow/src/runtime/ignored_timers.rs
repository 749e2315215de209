//! Repeats the deadline check of a retry whenever its workflow is loaded, because other code may have been deployed since.
//! The expiry of a timer that the retry ignored is journaled, so code that reacts to it would take the timeout.
//! See journal/bug-retry-advice-takes-timeout.md.

use std::sync::Arc;

use quirelog_engine::error::{Error, Result};
use quirelog_engine::session::Session;

use super::dry_run::replay_until;
use super::{Runtime, WorkflowSession};
use crate::entry::Defect;
use crate::missed_deadlines::{format_ignored_timer_reason, is_ignored_timer_reason};
use crate::tables::{lifecycle, ordering};

/// Returns the pause of workflow `key`, if this process's code reacts to a timer that a retry has ignored.
pub async fn check_ignored_timers(runtime: &Arc<Runtime>, session: &Arc<Session>, key: i64) -> Result<Option<Defect>> {
    let read = session.read_ungated(|step| {
        let Some(row) = lifecycle::find_by_key(step.get_engine_connection(), key)? else { return Ok(None) };
        Ok(Some((ordering::read_overrides(step.get_engine_connection(), row.journal_key)?, row)))
    });
    let Some((overrides, row)) = session.run_workflow_transaction(read).await? else { return Ok(None) };
    let accepted_reason = overrides.accepted_reason.filter(|reason| is_ignored_timer_reason(reason));
    let (mut accepted_timers, mut defect) = (Vec::new(), None);
    for ignored_timer in overrides.ignored_timers {
        let mut dry_run = replay_until(runtime, session, &row, Some(&ignored_timer.step)).await?;
        let timer = dry_run.find_reaction(session, &row, &ignored_timer).await?;
        match timer.as_ref().map(format_ignored_timer_reason) {
            Some(reason) if Some(&reason) == accepted_reason.as_ref() => accepted_timers.push(ignored_timer),
            reason => defect = defect.or(reason.map(Defect)),
        }
    }
    // A `resume` of code that ignores the timer must not accept the reaction of code that is deployed later.
    if accepted_reason.is_some() {
        let write = session.write(|step| {
            step.remove_size_limit();
            if lifecycle::find_by_key(step.get_engine_connection(), key)?.is_some() {
                ordering::update_overrides(step.get_engine_connection(), row.journal_key, |overrides| {
                    overrides.accepted_reason = None;
                    overrides.ignored_timers.retain(|timer| !accepted_timers.contains(timer));
                })?;
            }
            Ok::<_, Error>(())
        });
        session.run_workflow_transaction(write).await?.into_ungated()?;
    }
    Ok(defect)
}
