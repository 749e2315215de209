//! The operations on bulk storage. Each passes through the process's one `RequestRunner`.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use object_store::path::Path;
use object_store::{MultipartId, ObjectStoreExt};
use quirelog_format::{FormatError, ObjectKey, SessionUid};

use super::retry::{AttemptError, Request, RequestRunner};
use super::s3_store::list_uploads;
use super::step_waits::StepWaitGuard;
use super::upload_probe::UploadProbe;
use super::{BulkConfig, BulkStore, Hedging, PackError, Priority, is_object_missing, is_range_missing};

/// The most keys that S3 returns for one request.
const LIST_PAGE_SIZE: usize = 1000;

pub(crate) struct BulkScheduler {
    pub(super) store: Arc<dyn BulkStore>,
    pub(super) runner: RequestRunner,
    upload_probe: UploadProbe,
}

pub(crate) struct DeleteError {
    pub cause: PackError,
    /// Bulk storage answered with 403, which may hold for this object alone.
    pub is_denied: bool,
}

pub(super) fn format_path(key: ObjectKey) -> Path {
    Path::from(key.to_string())
}

impl Request {
    pub(super) fn for_maintenance(operation: &'static str, uid: SessionUid, size_bytes: usize) -> Self {
        let (priority, hedging) = (Priority::Maintenance, Hedging::Late);
        Self { operation, uid, required_pack: None, priority, hedging, size_bytes: size_bytes as u64 }
    }
}

impl BulkScheduler {
    pub fn new(store: Arc<dyn BulkStore>, config: BulkConfig) -> Arc<Self> {
        Arc::new(Self {
            runner: RequestRunner::new(store.clone(), config, true),
            store,
            upload_probe: UploadProbe::default(),
        })
    }

    /// Until the result is dropped, refusals without progress end the maintenance requests of `uid` after `demand_timeout`.
    pub fn register_step_wait(&self, uid: SessionUid) -> StepWaitGuard {
        self.runner.step_waits.register_wait(uid)
    }

    pub fn record_failed_step_upload(&self) {
        self.upload_probe.record_failure();
    }

    /// Fails soon after `record_failed_step_upload`, unless bulk storage responds again.
    pub async fn admit_step_upload(&self) -> Result<(), PackError> {
        self.upload_probe.require_response(&self.store, self.runner.config.demand_timeout).await
    }

    pub fn estimate_max_latency(&self) -> Duration {
        self.runner.estimate_max_latency()
    }

    /// Reads `range` with one ranged GET, repeated if `verify` rejects the bytes.
    pub async fn read_range<T>(
        &self,
        key: ObjectKey,
        range: Range<u64>,
        priority: Priority,
        hedging: Hedging,
        verify: impl Fn(Bytes) -> Result<T, FormatError>,
    ) -> Result<T, PackError> {
        let path = format_path(key);
        let size_bytes = range.end - range.start;
        let request =
            Request { operation: "get", uid: key.uid, required_pack: Some(key.pack), priority, hedging, size_bytes };
        let send = || async {
            match self.store.get_range(&path, range.clone()).await {
                Err(error) if is_range_missing(&error) => {
                    Err(FormatError::Malformed(format!("the object ends before offset {}", range.start)).into())
                }
                result => Ok(verify(result?)?),
            }
        };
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
    pub async fn delete_object(&self, key: ObjectKey) -> Result<(), DeleteError> {
        let (path, is_denied) = (format_path(key), AtomicBool::new(false));
        let request = Request { required_pack: Some(key.pack), ..Request::for_maintenance("delete", key.uid, 0) };
        let send = || async {
            let result = self.store.delete(&path).await;
            is_denied.store(matches!(result, Err(object_store::Error::PermissionDenied { .. })), Ordering::Relaxed);
            Ok(result?)
        };
        match self.runner.run_request(request, send).await {
            Ok(()) | Err(PackError::Missing(_)) => Ok(()),
            Err(cause) => Err(DeleteError { cause, is_denied: is_denied.into_inner() }),
        }
    }

    /// Succeeds also if the upload does not exist.
    pub async fn abort_upload(&self, key: ObjectKey, id: &MultipartId) -> Result<(), PackError> {
        let path = format_path(key);
        let send = || async {
            match self.store.abort_multipart(&path, id).await {
                Err(error) if is_object_missing(&error) => Ok(()),
                result => Ok(result?),
            }
        };
        self.runner.run_request(Request::for_maintenance("abort_multipart", key.uid, 0), send).await
    }

    /// Returns the first unfinished multipart uploads under `prefix`. Only the client of `BulkOptions` can list them.
    pub async fn list_uploads(&self, prefix: &Path) -> Result<Vec<(Path, MultipartId)>, PackError> {
        let send = || async { Ok(list_uploads(&*self.store, prefix).await?) };
        self.runner.run_request(Request::for_maintenance("list_multipart", SessionUid::default(), 0), send).await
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
