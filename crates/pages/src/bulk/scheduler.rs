//! The operations on bulk storage. Each passes through the process's one `RequestRunner`.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use object_store::ObjectStoreExt;
use object_store::path::Path;
use quirelog_format::{FormatError, ObjectKey, SessionUid};

use super::retry::{AttemptError, Request, RequestRunner};
use super::{BulkConfig, BulkStore, PackError, Priority};

/// The most keys that S3 returns for one request.
const LIST_PAGE_SIZE: usize = 1000;

pub(crate) struct BulkScheduler {
    pub(super) store: Arc<dyn BulkStore>,
    pub(super) runner: RequestRunner,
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
        Arc::new(Self { store, runner: RequestRunner::new(config) })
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
