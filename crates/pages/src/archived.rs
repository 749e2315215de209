//! Views of past states from the backup. The hot tier may no longer have their hot blobs, so each view carries its own.

use std::future::ready;
use std::sync::Arc;

use bytes::Bytes;
use futures::TryStreamExt;
use quirelog_format::{ClusterId, PackId, ShardId};
use quirelog_protocol::control::{ControlReply, ControlRequest, NodeId};
use quirelog_protocol::shard::{Command, Query, Rejection, Reply, SessionImage};
use quirelog_protocol::{Store, StoreError, StoreFuture};
use rustc_hash::FxHashMap;

use crate::bulk::BulkStore;
use crate::pin::PinLease;
use crate::read::{PackStore, ReadConfig};
use crate::view::{Retention, Snapshot};
use crate::{Result, View};

/// The hot blobs of one archived view. No other view reads them, or they would hide damage of the hot tier from `verify`.
pub(crate) struct ArchivedBlobs(FxHashMap<PackId, Bytes>);

impl ArchivedBlobs {
    pub fn read_range(&self, pack: PackId, offset: u32, size_bytes: u32) -> Option<Bytes> {
        let blob = self.0.get(&pack)?;
        Some(blob.slice_ref(blob.get(offset as usize..)?.get(..size_bytes as usize)?))
    }
}

/// `image.blobs` must have the hot blob of every pack.
pub(crate) fn create_view(pack_store: &PackStore, mut image: SessionImage, lease: Option<PinLease>) -> Result<View> {
    let _blobs = Arc::new(ArchivedBlobs(image.blobs.drain(..).collect()));
    let pack_store = pack_store.with_archived_blobs(&_blobs);
    Ok(View(Arc::new(Snapshot::from_image(&pack_store, image, Arc::new(Retention::Archive { lease, _blobs }))?)))
}

/// Checks archived states of one cluster without its store nodes.
pub struct ImageVerifier(PackStore);

impl ImageVerifier {
    pub fn new(bulk: Arc<dyn BulkStore>, cluster: ClusterId) -> Self {
        let config = ReadConfig { memory_cache_bytes: 16 << 20, disk_cache: None, ..ReadConfig::default() };
        Self(PackStore::new(Arc::new(AbsentStore), bulk, cluster, config).expect("only a disk cache can fail"))
    }

    /// Reads every page, and compares their sum with the database checksum.
    pub async fn verify_pages(&self, image: SessionImage) -> Result<()> {
        self.open_image(image)?.create_page_stream(true).try_for_each(|_| ready(Ok(()))).await
    }

    pub(crate) fn open_image(&self, image: SessionImage) -> Result<View> {
        create_view(&self.0, image, None)
    }
}

/// A hot tier without any blob.
struct AbsentStore;

fn refuse_call<T: Send + 'static>() -> StoreFuture<T> {
    Box::pin(ready(Err(StoreError::Unavailable("a backup is verified without store nodes".into()))))
}

impl Store for AbsentStore {
    fn submit(&self, _: ShardId, _: Command) -> StoreFuture<Reply> {
        refuse_call()
    }

    fn query(&self, _: ShardId, query: Query) -> StoreFuture<Reply> {
        let Query::ReadBlob { pack, .. } = query else { return refuse_call() };
        Box::pin(ready(Err(Rejection::PackMissing(pack).into())))
    }

    fn call_control(&self, _: ControlRequest) -> StoreFuture<ControlReply> {
        refuse_call()
    }

    fn fetch_map_version(&self, _: NodeId, _: String) -> StoreFuture<u64> {
        refuse_call()
    }
}
