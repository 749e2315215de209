//! Typed calls of a shard's archive.

use quirelog_format::ShardId;
use quirelog_protocol::Store;
use quirelog_protocol::shard::{ArchiveCommand, ArchiveQuery, ArchiveStatus, Command, Query, Reply, RetentionStatus};

use crate::{Error, Result};

pub async fn fetch_status(store: &dyn Store, shard: ShardId) -> Result<ArchiveStatus> {
    match store.query(shard, Query::Archive(ArchiveQuery::GetStatus)).await? {
        Reply::ArchiveStatus(status) => Ok(*status),
        _ => Err(Error::from_unexpected_reply("GetStatus")),
    }
}

pub async fn fetch_retention(store: &dyn Store, shard: ShardId) -> Result<RetentionStatus> {
    match store.query(shard, Query::Archive(ArchiveQuery::GetRetention)).await? {
        Reply::ArchiveRetention(status) => Ok(status),
        _ => Err(Error::from_unexpected_reply("GetRetention")),
    }
}

/// Enqueues `command` before it returns, as `Store::submit` does.
pub fn submit_command(
    store: &dyn Store,
    shard: ShardId,
    command: ArchiveCommand,
) -> impl Future<Output = Result<()>> + use<> {
    let reply = store.submit(shard, Command::Archive(command));
    async { Ok(reply.await.map(drop)?) }
}
