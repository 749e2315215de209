//! Views of past states from the backup. The hot tier may no longer have their hot blobs, so each view carries its own.

use std::future::ready;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use futures::TryStreamExt;
use parking_lot::Mutex;
use quirelog_format::{ClusterId, PackId, ShardId};
use quirelog_protocol::control::{ControlReply, ControlRequest};
use quirelog_protocol::shard::{Command, Query, Rejection, Reply, SessionImage};
use quirelog_protocol::{Store, StoreError, StoreFuture};
use rustc_hash::FxHashMap;

use crate::bulk::BulkStore;
use crate::pin::PinLease;
use crate::read::{PackStore, ReadConfig};
use crate::view::{Retention, Snapshot};
use crate::{Result, View};

/// The hot blobs of this process's archived views. A read that the shard cannot serve looks here.
#[derive(Default)]
pub(crate) struct ArchivedBlobs(Mutex<FxHashMap<PackId, Weak<Bytes>>>);

impl ArchivedBlobs {
    /// The blobs stay readable while the result lives.
    fn register_blobs(&self, blobs: Vec<(PackId, Bytes)>) -> Vec<Arc<Bytes>> {
        let mut registered = self.0.lock();
        registered.retain(|_, blob| blob.strong_count() > 0);
        let register_blob = |(pack, blob)| {
            let blob = registered.get(&pack).and_then(Weak::upgrade).unwrap_or_else(|| Arc::new(blob));
            registered.insert(pack, Arc::downgrade(&blob));
            blob
        };
        blobs.into_iter().map(register_blob).collect()
    }

    pub fn read_range(&self, pack: PackId, offset: u32, size_bytes: u32) -> Option<Bytes> {
        let blob = self.0.lock().get(&pack)?.upgrade()?;
        Some(blob.slice_ref(blob.get(offset as usize..)?.get(..size_bytes as usize)?))
    }
}

/// `image.blobs` must have the hot blob of every pack.
pub(crate) fn create_view(pack_store: &PackStore, mut image: SessionImage, lease: Option<PinLease>) -> Result<View> {
    let _blobs = pack_store.0.archived_blobs.register_blobs(std::mem::take(&mut image.blobs));
    Ok(View(Arc::new(Snapshot::from_image(pack_store, image, Arc::new(Retention::Archive { lease, _blobs }))?)))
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
        create_view(&self.0, image, None)?.create_page_stream(true).try_for_each(|_| ready(Ok(()))).await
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
}
