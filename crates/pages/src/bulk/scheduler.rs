//! The operations on bulk storage. Each passes through the process's one `RequestRunner`.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::{BoxFuture, WeakShared};
use futures::{FutureExt, StreamExt, TryStreamExt};
use object_store::ObjectStoreExt;
use object_store::path::Path;
use parking_lot::Mutex;
use quirelog_format::{Block, FormatError, ObjectKey, PackId, PackIndex, SessionUid};
use rustc_hash::FxHashMap;

use super::retry::{AttemptError, Request, RequestRunner};
use super::{BulkConfig, BulkStore, PackError, Priority};

/// The most keys that S3 returns for one request.
const LIST_PAGE_SIZE: usize = 1000;

/// The priority is part of the identity, so that a demand read never waits in the prefetch queue.
type ReadId = (PackId, Range<u32>, Priority);
type BlockRead = BoxFuture<'static, Result<Vec<Block>, PackError>>;

pub(crate) struct BulkScheduler {
    pub(super) store: Arc<dyn BulkStore>,
    pub(super) runner: RequestRunner,
    reads_in_flight: Mutex<FxHashMap<ReadId, WeakShared<BlockRead>>>,
}

/// Unregisters a read when it finishes or its last waiter is cancelled.
struct ReadRegistration {
    scheduler: Arc<BulkScheduler>,
    id: ReadId,
}

impl Drop for ReadRegistration {
    fn drop(&mut self) {
        self.scheduler.reads_in_flight.lock().remove(&self.id);
    }
}

pub(super) fn format_path(key: ObjectKey) -> Path {
    Path::from(key.to_string())
}

impl Request {
    pub(super) fn for_maintenance(operation: &'static str, uid: SessionUid, size_bytes: usize) -> Self {
        Self { operation, uid, required_pack: None, priority: Priority::Maintenance, size_bytes: size_bytes as u64 }
    }
}

impl BulkScheduler {
    pub fn new(store: Arc<dyn BulkStore>, config: BulkConfig) -> Arc<Self> {
        Arc::new(Self { store, runner: RequestRunner::new(config), reads_in_flight: Mutex::default() })
    }

    /// Reads `range` with one ranged GET, repeated if `verify` rejects the bytes.
    pub async fn read_range<T>(
        &self,
        key: ObjectKey,
        range: Range<u64>,
        priority: Priority,
        verify: impl Fn(Bytes) -> Result<T, FormatError>,
    ) -> Result<T, PackError> {
        let path = format_path(key);
        let size_bytes = range.end - range.start;
        let request = Request { operation: "get", uid: key.uid, required_pack: Some(key.pack), priority, size_bytes };
        let send = || async { Ok(verify(self.store.get_range(&path, range.clone()).await?)?) };
        self.runner.run_request(request, send).await
    }

    /// Reads and verifies `blocks`, sharing the request with any identical read in flight.
    pub fn read_blocks(
        self: &Arc<Self>,
        key: ObjectKey,
        index: &Arc<PackIndex>,
        blocks: Range<u32>,
        priority: Priority,
    ) -> impl Future<Output = Result<Vec<Block>, PackError>> + use<> {
        let id = (key.pack, blocks.clone(), priority);
        let mut reads_in_flight = self.reads_in_flight.lock();
        if let Some(read) = reads_in_flight.get(&id).and_then(WeakShared::upgrade) {
            metrics::counter!("quirelog_bulk_merged_reads_total").increment(1);
            return read;
        }
        let registration = ReadRegistration { scheduler: self.clone(), id: id.clone() };
        let index = index.clone();
        let read = async move {
            let registration = registration;
            let verify = |bytes| index.verify_blocks(blocks.clone(), bytes);
            registration.scheduler.read_range(key, index.get_byte_range(blocks.clone()), priority, verify).await
        };
        let read = read.boxed().shared();
        reads_in_flight.extend(read.downgrade().map(|weak| (id, weak)));
        read
    }

    /// Copies an object inside bulk storage.
    pub async fn copy_object(&self, source: ObjectKey, target: ObjectKey) -> Result<(), PackError> {
        let request = Request { required_pack: Some(source.pack), ..Request::for_maintenance("copy", target.uid, 0) };
        let (source, target) = (format_path(source), format_path(target));
        let send = || async {
            self.store.copy(&source, &target).await?;
            // S3 sends status 200 before the copy finishes, and `object_store` accepts a body without a result.
            match self.store.head(&target).await {
                Err(object_store::Error::NotFound { .. }) => Err(AttemptError::CopyNotApplied),
                result => Ok(result.map(drop)?),
            }
        };
        self.runner.run_request(request, send).await
    }

    /// Succeeds also if the object does not exist.
    pub async fn delete_object(&self, key: ObjectKey) -> Result<(), PackError> {
        let path = format_path(key);
        let request = Request { required_pack: Some(key.pack), ..Request::for_maintenance("delete", key.uid, 0) };
        match self.runner.run_request(request, || async { Ok(self.store.delete(&path).await?) }).await {
            Err(PackError::Missing(_)) => Ok(()),
            result => result,
        }
    }

    /// Returns the next keys under `prefix` that sort after `after`, or none at the end.
    pub async fn list_objects(&self, prefix: &Path, after: &Path) -> Result<Vec<Path>, PackError> {
        let send = || async {
            let objects = self.store.list_with_offset(Some(prefix), after).take(LIST_PAGE_SIZE);
            Ok(objects.map_ok(|object| object.location).try_collect().await?)
        };
        self.runner.run_request(Request::for_maintenance("list", SessionUid::default(), 0), send).await
    }
}
