//! The objects below `meta/receipts/`, in which processes publish their consistency tokens. Each is written once.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::TryStreamExt;
use object_store::path::Path;
use quirelog_format::{ClusterIdentity, ShardId};
use quirelog_protocol::shard::KnownHistory;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::encoding::encode_object;
use super::requests::{send_hedged, send_request};
use super::{BucketError, ClusterMetadata};

const DIRECTORY: &str = "receipts";
/// A startup verification reads many objects at once, so their requests are repeated less often than the marker's.
const HEDGE_INTERVAL: Duration = Duration::from_secs(5);

/// What some shards have acknowledged to one process.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TokenSet {
    pub identity: ClusterIdentity,
    pub shards: Vec<(ShardId, KnownHistory)>,
}

pub type TokenSets = BTreeMap<Path, TokenSet>;

impl ClusterMetadata {
    pub async fn read_token_set(&self, path: &Path) -> Result<Option<TokenSet>, BucketError> {
        self.read_object(path, HEDGE_INTERVAL).await
    }

    /// The name is a hash of the contents, so a deletion never removes newer receipts.
    pub async fn write_token_set(&self, tokens: &TokenSet) -> Result<(), BucketError> {
        let text = encode_object(tokens);
        let path = self.get_metadata_path(&format!("{DIRECTORY}/{:016x}", xxh3_64(text.as_bytes())));
        self.write_text(&path, text).await
    }

    /// The name has `index`, so that deleting this object removes no other write of the same contents.
    pub fn get_indexed_token_set_path(&self, tokens: &TokenSet, index: u64) -> Path {
        let hash = xxh3_64(encode_object(tokens).as_bytes());
        self.get_metadata_path(&format!("{DIRECTORY}/{hash:016x}-{index}"))
    }

    pub async fn write_indexed_token_set(&self, tokens: &TokenSet, index: u64) -> Result<Path, BucketError> {
        let path = self.get_indexed_token_set_path(tokens, index);
        self.write_text(&path, encode_object(tokens)).await.map(|()| path)
    }

    pub async fn list_token_sets(&self) -> Result<BTreeSet<Path>, BucketError> {
        let prefix = self.get_metadata_path(DIRECTORY);
        let list = || self.store.list(Some(&prefix)).map_ok(|object| object.location).try_collect();
        send_request(&prefix, send_hedged(HEDGE_INTERVAL, list)).await
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use object_store::memory::InMemory;
    use object_store::throttle::{ThrottleConfig, ThrottledStore};
    use quirelog_format::ClusterId;
    use tokio::time::sleep;

    use super::super::requests::REQUEST_TIMEOUT;
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn listing_and_read_outlast_a_lost_reply() {
        let delay = 10 * REQUEST_TIMEOUT;
        let config = ThrottleConfig { wait_list_per_call: delay, wait_get_per_call: delay, ..Default::default() };
        let store = Arc::new(ThrottledStore::new(InMemory::new(), config));
        let metadata = ClusterMetadata::new(store.clone(), ClusterId(7));
        let tokens = TokenSet { identity: ClusterIdentity(1), shards: Vec::new() };
        let path = metadata.write_indexed_token_set(&tokens, 1).await.unwrap();
        let end_fault = async {
            sleep(HEDGE_INTERVAL / 2).await;
            store.config_mut(|config| *config = ThrottleConfig::default());
        };
        let (paths, object, ()) = futures::join!(metadata.list_token_sets(), metadata.read_token_set(&path), end_fault);
        assert_eq!((paths, object), (Ok([path].into()), Ok(Some(tokens))));
    }
}
