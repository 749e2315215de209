//! Pauses a workflow that has one of the `import_marks`, in place of running it.

use std::sync::Arc;

use quirelog_engine::error::{Error, Result};
use quirelog_engine::session::Session;

use super::{Runtime, WorkflowSession, wake_task};
use crate::events;
use crate::tables::import_marks::{PAUSE_REASON, has_mark};
use crate::tables::{self, lifecycle};

pub async fn pause_marked_workflow(runtime: &Arc<Runtime>, session: &Arc<Session>, key: i64, id: &str) -> Result<()> {
    let write = session.write(|step| {
        step.remove_size_limit();
        let db = step.get_engine_connection();
        let row = lifecycle::find_by_key(db, key)?.filter(|row| row.status.is_active());
        let (Some(row), true) = (row, has_mark(db, key)?) else { return Ok::<_, Error>(None) };
        // Without a release, no deployment resumes the workflow.
        row.mark_paused(db, PAUSE_REASON, None)?;
        let successor = row.release_successor(db, step.now_ms())?;
        tables::update_summary(step).map(|()| Some(successor))
    });
    if let Some(successor) = session.run_workflow_transaction(write).await?.into_ungated()? {
        events::report_pause(session.id(), id, PAUSE_REASON);
        session.workflows().notify_watchers(key);
        successor.into_iter().for_each(|task| wake_task(runtime, session, task));
    }
    Ok(())
}
