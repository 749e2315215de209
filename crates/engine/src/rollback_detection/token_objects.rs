//! The objects in which one process publishes the receipts that its receipt file cannot take in time.
//!
//! There can be hundreds a second, so each one replaces its predecessors. A reader that misses both lists again; the last
//! object of a process stays.

use std::collections::VecDeque;
use std::sync::Arc;

use futures::future::join_all;
use object_store::path::Path;
use parking_lot::Mutex;

use crate::cluster_metadata::{ClusterMetadata, TokenSet};

/// Beyond it, the oldest paths are left to the owner of slot 0, which deletes them once every shard answers.
const MAX_OBSOLETE_PATH_COUNT: usize = 1_024;
/// Above 1, so that a backlog drains.
const MAX_DELETES_PER_WRITE: usize = 4;

pub(super) struct TokenObjects {
    metadata: Arc<ClusterMetadata>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    next_index: u64,
    /// The index and the path of the newest object whose write has succeeded.
    newest: Option<(u64, Path)>,
    /// The replaced objects, and those whose write failed but may have taken effect. No result depends on them.
    obsolete_paths: VecDeque<Path>,
}

impl State {
    fn add_obsolete_path(&mut self, path: Path) {
        if self.obsolete_paths.len() == MAX_OBSOLETE_PATH_COUNT {
            self.obsolete_paths.pop_front();
        }
        self.obsolete_paths.push_back(path);
    }
}

impl TokenObjects {
    pub fn new(metadata: Arc<ClusterMetadata>) -> Arc<Self> {
        Arc::new(Self { metadata, state: Mutex::default() })
    }

    /// Resolves to whether the bucket has `tokens`, which must imply those of all earlier calls. The write runs in a task,
    /// because the bucket can store the object of a request that its caller has dropped.
    pub fn publish_tokens(self: &Arc<Self>, tokens: TokenSet) -> impl Future<Output = bool> + use<> {
        let mut state = self.state.lock();
        let (objects, index) = (self.clone(), state.next_index);
        state.next_index += 1;
        let write = tokio::spawn(objects.write_object(tokens, index));
        async { write.await.unwrap_or(false) }
    }

    async fn write_object(self: Arc<Self>, tokens: TokenSet, index: u64) -> bool {
        let is_written = self.metadata.write_indexed_token_set(&tokens, index).await.is_ok();
        let mut obsolete = Some((index, self.metadata.get_indexed_token_set_path(&tokens, index)));
        let mut state = self.state.lock();
        if is_written && obsolete > state.newest {
            std::mem::swap(&mut obsolete, &mut state.newest);
        }
        if let Some((_, path)) = obsolete {
            state.add_obsolete_path(path);
        }
        let delete_count = state.obsolete_paths.len().min(MAX_DELETES_PER_WRITE);
        tokio::spawn(self.clone().delete_objects(state.obsolete_paths.drain(..delete_count).collect()));
        is_written
    }

    /// A later write repeats the deletes that fail.
    async fn delete_objects(self: Arc<Self>, paths: Vec<Path>) {
        let deletes = paths.into_iter().map(async |path| {
            if self.metadata.delete_objects(vec![path.clone()]).await.is_err() {
                self.state.lock().add_obsolete_path(path);
            }
        });
        join_all(deletes).await;
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::FutureExt;
    use object_store::memory::InMemory;
    use object_store::throttle::{ThrottleConfig, ThrottledStore};
    use quirelog_format::{ClusterId, ClusterIdentity};
    use tokio::time::sleep;

    use super::*;

    const TOKENS: TokenSet = TokenSet { identity: ClusterIdentity(1), shards: Vec::new() };
    /// Above the timeout of a request.
    const LONG_DELAY: Duration = Duration::from_secs(100);

    fn create_objects(config: ThrottleConfig) -> (Arc<ThrottledStore<InMemory>>, Arc<TokenObjects>) {
        let store = Arc::new(ThrottledStore::new(InMemory::new(), config));
        (store.clone(), TokenObjects::new(Arc::new(ClusterMetadata::new(store, ClusterId(7)))))
    }

    async fn check_remaining_object(objects: &TokenObjects, expected_index: u64) {
        sleep(LONG_DELAY).await;
        let expected_path = objects.metadata.get_indexed_token_set_path(&TOKENS, expected_index);
        assert_eq!(objects.metadata.list_token_sets().await, Ok([expected_path].into()));
    }

    #[tokio::test(start_paused = true)]
    async fn objects_of_dropped_publications_are_replaced() {
        let (_, objects) =
            create_objects(ThrottleConfig { wait_put_per_call: Duration::from_millis(200), ..Default::default() });
        for _ in 0..20 {
            assert_eq!(objects.publish_tokens(TOKENS).now_or_never(), None);
            sleep(Duration::from_millis(110)).await;
        }
        check_remaining_object(&objects, 19).await;
    }

    #[tokio::test(start_paused = true)]
    async fn failed_write_is_deleted_and_replaces_no_object() {
        let (store, objects) = create_objects(ThrottleConfig::default());
        assert!(objects.publish_tokens(TOKENS).await);
        // The bucket has the object, but the reply is lost.
        objects.metadata.write_indexed_token_set(&TOKENS, 1).await.unwrap();
        store.config_mut(|config| config.wait_put_per_call = LONG_DELAY);
        assert!(!objects.publish_tokens(TOKENS).await);
        check_remaining_object(&objects, 0).await;
    }

    #[tokio::test(start_paused = true)]
    async fn failed_deletes_are_repeated() {
        let (store, objects) = create_objects(ThrottleConfig::default());
        for (delay, write_count) in [(LONG_DELAY, 10), (Duration::ZERO, 3)] {
            store.config_mut(|config| config.wait_delete_per_call = delay);
            for _ in 0..write_count {
                assert!(objects.publish_tokens(TOKENS).await);
            }
            sleep(LONG_DELAY).await;
        }
        check_remaining_object(&objects, 12).await;
    }
}
