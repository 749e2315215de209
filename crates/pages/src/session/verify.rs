//! Verification of what the durable tiers hold, independent of anything in this process's memory.

use std::sync::Arc;

use futures::TryStreamExt;
use quirelog_format::Lsn;
use quirelog_protocol::shard::{Query, Reply};

use super::Session;
use crate::error::expect_reply;
use crate::maintenance::verify_warm_set;
use crate::view::Snapshot;
use crate::{Error, Result, View};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Verification {
    pub lsn: Lsn,
    /// Empty if the session is intact.
    pub problems: Vec<String>,
}

impl Session {
    pub(super) async fn verify(self: &Arc<Self>) -> Result<Verification> {
        let expected = self.state.lock().current;
        self.wait_until_durable(expected.lsn).await.map_err(|error| error.cause)?;
        let (reply, retention) = {
            // With no edit in flight, the session's holds are those of the manifest in the reply.
            let _edit_guard = self.edit_lock.lock().await;
            let reply = self.send_query(Query::LoadSession { ownership: self.ownership, preload_bytes: 0 }).await?;
            (reply, self.state.lock().retention.clone())
        };
        expect_reply!(Reply::Image(image) = reply);
        let stored = image.tail.last().map_or(image.manifest.state, |record| record.state);
        let result = async {
            if stored.lsn <= expected.lsn && stored != expected {
                return Err(Error::Internal(format!("shard has {stored:?}, expected {expected:?}")));
            }
            let view = View(Arc::new(Snapshot::from_image(&self.services.pack_store, *image, retention)?));
            view.create_page_stream(true).try_for_each(|_| async { Ok(()) }).await?;
            verify_warm_set(&view).await
        };
        match result.await {
            Ok(()) => Ok(Verification { lsn: stored.lsn, problems: Vec::new() }),
            Err(Error::Corrupt(damage)) => Ok(Verification { lsn: stored.lsn, problems: vec![damage.to_string()] }),
            Err(Error::Internal(problem)) => Ok(Verification { lsn: stored.lsn, problems: vec![problem] }),
            Err(error) => Err(error),
        }
    }
}
