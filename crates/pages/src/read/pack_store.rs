//! What all sessions of a process share to reach packs: both tiers, the caches and the budgets.

use std::io;
use std::ops::Range;
use std::sync::{Arc, Weak};

use super::read_ahead_budget::create_read_ahead_pool;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use quirelog_admission::Pool;
use quirelog_format::{ClusterId, FormatError, ObjectKey, PackId, PackIndex, PackInfo, Page, SessionUid, Tier};
use quirelog_protocol::shard::{Query, Rejection, Reply};
use quirelog_protocol::{Store, StoreError};

use super::fill::Filler;
use super::merged_reads::MergedReads;
use super::whole_reads::WholeReads;
use super::{PackError, ReadConfig};
use crate::Damage;
use crate::archived::ArchivedBlobs;
use crate::bulk::{BulkScheduler, BulkStore, Hedging, Priority};
use crate::cache::{ColdIndexCache, DiskCache, MemoryCache};
use crate::task::TaskHandle;

/// Number of reads of a hot blob that must fail their checksum before it is reported as corrupt.
const MAX_HOT_READ_ATTEMPTS: u32 = 3;

/// One per process. Cloning shares it. Only the clone that an archived view reads through has the second field.
#[derive(Clone)]
pub struct PackStore(pub(crate) Arc<Shared>, pub(super) Weak<ArchivedBlobs>);

pub(crate) struct Shared {
    pub store: Arc<dyn Store>,
    pub bulk: Arc<BulkScheduler>,
    pub merged_reads: MergedReads,
    pub cluster: ClusterId,
    pub(super) config: ReadConfig,
    pub memory: MemoryCache,
    pub cold_indexes: ColdIndexCache,
    pub(super) disk: Option<Arc<DiskCache>>,
    pub(super) read_ahead_memory: Pool,
    pub(super) whole_reads: WholeReads,
    pub(super) filler: Option<Arc<Filler>>,
    _fill_task: Option<TaskHandle<()>>,
}

impl PackStore {
    /// Fails only if the disk cache's directory is not writable. With a disk cache, it needs a tokio runtime.
    pub fn new(
        store: Arc<dyn Store>,
        bulk_store: Arc<dyn BulkStore>,
        cluster: ClusterId,
        config: ReadConfig,
    ) -> io::Result<Self> {
        let disk = config.disk_cache.as_ref().map(|disk_config| DiskCache::start(disk_config, cluster));
        let disk = disk.transpose()?.flatten();
        let filled_disk = disk.clone().filter(|_| config.fill_cluster_bytes_per_s > 0);
        let (filler, fill_task) = filled_disk.map(|disk| Filler::start(disk, &config)).unzip();
        let bulk = BulkScheduler::new(bulk_store, config.bulk.clone());
        let shared = Shared {
            store,
            bulk: bulk.clone(),
            merged_reads: MergedReads::default(),
            cluster,
            memory: MemoryCache::new(config.memory_cache_bytes),
            cold_indexes: ColdIndexCache::new(config.memory_cache_bytes),
            disk,
            read_ahead_memory: create_read_ahead_pool(&config),
            whole_reads: WholeReads::new(bulk, config.bulk.max_bytes),
            filler,
            _fill_task: fill_task,
            config,
        };
        Ok(Self(Arc::new(shared), Weak::new()))
    }

    /// Returns a clone that reads from `blobs`, while they live, whatever the shard cannot serve.
    pub(crate) fn with_archived_blobs(&self, blobs: &Arc<ArchivedBlobs>) -> Self {
        Self(self.0.clone(), Arc::downgrade(blobs))
    }

    /// Puts `pages`, which must be the versions that `pack` holds, in the memory cache.
    pub fn cache_pages(&self, pack: &PackInfo, pages: impl IntoIterator<Item = Page>) {
        for page in pages {
            self.0.memory.insert_page(pack.into(), page);
        }
    }

    pub fn get_memory_cache_bytes(&self) -> u64 {
        self.0.memory.size_bytes()
    }

    pub(crate) fn set_memory_cache_capacity(&self, capacity_bytes: u64) {
        self.0.memory.set_capacity(capacity_bytes);
    }

    /// Copies the object of a bulk pack to the key of a reserved pack, without downloading it.
    pub async fn copy_bulk_pack(
        &self,
        source: (SessionUid, PackId),
        target: (SessionUid, PackId),
    ) -> Result<(), PackError> {
        let (source, target) = (self.get_object_key(source.0, source.1), self.get_object_key(target.0, target.1));
        self.0.bulk.copy_object(source, target).await
    }

    /// Reads and verifies the whole hot blob of a pack, bypassing the caches.
    pub async fn read_hot_blob(&self, info: &PackInfo) -> Result<Bytes, PackError> {
        if info.tier == Tier::Cold {
            return Ok(Bytes::new());
        }
        let verify = |blob: Bytes| {
            if info.tier == Tier::Bulk {
                PackIndex::decode(info, &blob)?;
            } else {
                let index = PackIndex::decode_from_pack(info, &blob)?;
                index.verify_blocks(0..index.block_count(), blob.clone())?;
            }
            Ok(blob)
        };
        self.read_hot_range(info.id, 0..info.hot_size_bytes(), verify).await
    }

    /// Reads the index at the end of a bulk pack's object. Also returns its bytes, which equal the pack's hot blob.
    pub(crate) async fn read_bulk_index(
        &self,
        uid: SessionUid,
        info: &PackInfo,
        priority: Priority,
        hedging: Hedging,
    ) -> Result<(PackIndex, Bytes), PackError> {
        let range = info.size_bytes.saturating_sub(info.index_size_bytes.into())..info.size_bytes;
        let decode = |bytes: Bytes| Ok((PackIndex::decode(info, &bytes)?, bytes));
        self.0.bulk.read_range(self.get_object_key(uid, info.id), range, priority, hedging, decode).await
    }

    /// Reads `range` of the hot blob of `pack`, again if `verify` rejects the bytes.
    pub(super) async fn read_hot_range<T>(
        &self,
        pack: PackId,
        range: Range<u64>,
        verify: impl Fn(Bytes) -> Result<T, FormatError>,
    ) -> Result<T, PackError> {
        let (offset, size_bytes) = (range.start as u32, (range.end - range.start) as u32);
        let read_archived_range = || self.1.upgrade()?.read_range(pack, offset, size_bytes);
        let mut attempt_count = 0;
        loop {
            attempt_count += 1;
            metrics::counter!("quirelog_hot_reads_total").increment(1);
            metrics::counter!("quirelog_hot_read_bytes_total").increment(size_bytes.into());
            let bytes = match self.0.store.query(pack.shard(), Query::ReadBlob { pack, offset, size_bytes }).await {
                Ok(Reply::Blob(bytes)) => bytes,
                Ok(_) => return Err(PackError::StoreUnavailable("reply to ReadBlob is not Blob".into())),
                Err(_) if let Some(bytes) = read_archived_range() => bytes,
                Err(StoreError::Rejected(Rejection::PackMissing(_))) => return Err(PackError::Missing(pack)),
                Err(StoreError::Rejected(Rejection::ValueLost)) => {
                    return Err(PackError::Corrupt(Damage::from_lost_value(Some(pack))));
                }
                Err(error) => return Err(PackError::StoreUnavailable(error.to_string())),
            };
            match verify(bytes) {
                Ok(value) => return Ok(value),
                Err(_) if attempt_count < MAX_HOT_READ_ATTEMPTS => {}
                Err(error) => return Err(PackError::from_failed_verification(pack, Tier::Hot, error)),
            }
        }
    }

    pub(crate) fn get_object_key(&self, uid: SessionUid, pack: PackId) -> ObjectKey {
        ObjectKey { cluster: self.0.cluster, uid, pack }
    }

    /// Starts `work` at once, off the threads that run steps if the configuration allows.
    pub(super) fn start_computation<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> BoxFuture<'static, T> {
        if !self.0.config.use_blocking_threads {
            return std::future::ready(work()).boxed();
        }
        let task = tokio::task::spawn_blocking(work);
        async move {
            match task.await.map_err(tokio::task::JoinError::try_into_panic) {
                Ok(value) => value,
                Err(Ok(panic)) => std::panic::resume_unwind(panic),
                // The runtime is shutting down and is about to drop the waiting task too.
                Err(Err(_)) => std::future::pending().await,
            }
        }
        .boxed()
    }
}
