//! The last notice of each shard, which heartbeat replies carry. See `quirelog_protocol::heartbeat`.

use std::time::Duration;

use parking_lot::Mutex;
use quirelog_format::ShardId;
use quirelog_protocol::heartbeat::{NOTICE_VALIDITY_MS, ShardNotice};
use tokio::time::Instant;

const VALIDITY: Duration = Duration::from_millis(NOTICE_VALIDITY_MS);

#[derive(Default)]
pub struct Notices {
    /// In the order of their shards, with the time of the request that they answer.
    last_reply: Mutex<Option<(Vec<ShardNotice>, Instant)>>,
}

impl Notices {
    pub fn replace_notices(&self, notices: Vec<ShardNotice>, requested_at: Instant) {
        *self.last_reply.lock() = Some((notices, requested_at));
    }

    /// Returns `None` unless the shard has lately reported that it serves requests.
    pub fn find_notice(&self, shard: ShardId) -> Option<ShardNotice> {
        let last_reply = self.last_reply.lock();
        let (notices, _) = last_reply.as_ref().filter(|(_, requested_at)| requested_at.elapsed() < VALIDITY)?;
        notices.binary_search_by_key(&shard, |notice| notice.shard).ok().map(|index| notices[index])
    }
}
