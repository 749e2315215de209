//! Applies the settlement of each shard that was restored in place, and then releases the shards' workflows.
//!
//! Until then such a shard refuses the messages of live outboxes, whose higher sequence numbers would make it drop the lost ones.

use futures::{StreamExt, TryStreamExt, stream};
use quirelog_engine::SettlementFailure;
use quirelog_engine::error::{Error, ErrorCode, Result};
use quirelog_format::SessionId;

use super::{SessionRepair, decode_repairs};
use crate::message::{MessageBatch, Redelivery};
use crate::runtime::Runtime;

const SESSION_CONCURRENCY: usize = 64;

impl Runtime {
    /// Ends the hold of a restored cluster, or of its restored shards. It can be repeated after a failure.
    pub async fn release_restored_shards(&self) -> Result<()> {
        let apply_repairs = |bytes: Vec<u8>| async move {
            let repairs = stream::iter(decode_repairs(&bytes)?).map(|(session, repair)| async move {
                match self.repair_session(&session, repair).await {
                    Err(error) if error.code == ErrorCode::CorruptData => Ok(Some((session, error))),
                    result => result.map(|()| None),
                }
            });
            let failures: Vec<_> = repairs.buffer_unordered(SESSION_CONCURRENCY).try_collect().await?;
            let Some((_, error)) = failures.iter().flatten().next() else { return Ok(()) };
            let mut repairs = decode_repairs(&bytes)?;
            for (session, _) in failures.iter().flatten() {
                repairs.entry(session.clone()).or_default().is_damaged = true;
            }
            let revised_settlement = Some(serde_json::to_vec(&repairs).expect("repairs serialize to JSON"));
            Err(SettlementFailure { error: error.clone(), revised_settlement })
        };
        self.engine.release_workflows(apply_repairs).await
    }

    async fn repair_session(
        &self,
        session: &SessionId,
        SessionRepair { needs_hold, is_skippable, batches, .. }: SessionRepair,
    ) -> Result<()> {
        let peer = self.get_peer()?;
        // Only an existing session is held, and a message may create it.
        let last_batch = MessageBatch { redelivery: Some(Redelivery { needs_hold }), ..MessageBatch::default() };
        for batch in batches.into_iter().chain([last_batch]) {
            let Err(error) = peer.send_messages(session, &batch).await else { continue };
            let is_damaged = error.code == ErrorCode::CorruptData;
            if is_damaged && is_skippable {
                tracing::warn!(%session, %error, "the release skips the listed messages and the hold of a damaged session");
                return Ok(());
            }
            let remedy = if is_damaged {
                "; repair that session, or compare the messages again to have its messages listed, and repeat the release"
            } else {
                ""
            };
            let detail =
                format!("cannot settle the messages of session {:?}: {}{remedy}", session.as_str(), error.detail);
            return Err(Error { detail, ..error });
        }
        Ok(())
    }
}
