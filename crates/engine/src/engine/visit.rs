//! Work that passes over many sessions, and must not leave them open in place of the busy ones.

use quirelog_format::SessionId;

use super::Engine;

impl Engine {
    /// Runs `work`. If that has opened the session `id`, it is closed again unless something else is using it. An offloaded
    /// session to which `work` has committed, as a migration does, is first offloaded again.
    pub async fn visit_session<F: Future>(&self, id: &SessionId, work: impl FnOnce() -> F) -> F::Output {
        let was_open = self.sessions.contains(id);
        let output = work().await;
        if !was_open && let Some(session) = self.sessions.find(id, 0) {
            if session.offloaded_lsn.is_some_and(|lsn| lsn < session.pages().get_state().lsn)
                && let Err(error) = session.pages().offload().await
            {
                tracing::debug!(session = %id, %error, "cannot offload a visited session again");
            }
            self.close_if_unused(session).await;
        }
        output
    }
}
