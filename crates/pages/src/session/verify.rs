//! Verification of what the durable tiers hold, independent of anything in this process's memory.

use std::sync::Arc;

use futures::TryStreamExt;
use quirelog_format::Lsn;
use quirelog_protocol::shard::{Query, Reply};

use super::PageSession;
use crate::error::expect_reply;
use crate::maintenance::verify_warm_set;
use crate::view::Snapshot;
use crate::{Error, Result, View};

/// An estimate of the requests that a scan holds when the read-ahead budget is exhausted.
const UNBUDGETED_REQUEST_COUNT: u64 = 4;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Verification {
    pub lsn: Lsn,
    /// Empty if the session is intact.
    pub problems: Vec<String>,
}

impl PageSession {
    pub(super) async fn verify(self: &Arc<Self>) -> Result<Verification> {
        let pool = &self.services.memory_pools.verifications;
        let _memory = pool.reserve_and_charge(&self.services.memory, self.estimate_verification_bytes()).await?;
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

    /// The tail and the indexes are in memory both encoded and decoded.
    fn estimate_verification_bytes(&self) -> u64 {
        let state = self.state.lock();
        let index_bytes: u64 = state.manifest.packs.iter().map(|info| u64::from(info.index_size_bytes)).sum();
        let read_bytes = UNBUDGETED_REQUEST_COUNT * u64::from(self.services.config.read.scan_request_bytes);
        2 * (state.tail_bytes + index_bytes) + read_bytes.min(state.current.size_bytes())
    }
}
