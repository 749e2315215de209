//! Uploads one object as a stream of parts, in bounded memory. The object appears only when `finish` succeeds, or
//! after a `finish` whose outcome is unknown.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::Shared;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, TryStreamExt};
use object_store::multipart::PartId;
use object_store::{MultipartId, ObjectStoreExt};
use quirelog_format::ObjectKey;

use super::retry::Request;
use super::scheduler::format_path;
use super::{BulkScheduler, PackError};
use crate::task::{TaskHandle, spawn_cancellable};

/// One connection to S3 carries about 85 MB/s, so this many keep up with compression.
const MAX_PARTS_IN_FLIGHT: usize = 6;

/// Dropping an unfinished upload aborts it in the background.
pub(crate) struct Upload {
    scheduler: Arc<BulkScheduler>,
    key: ObjectKey,
    /// Present from the first part until the upload is complete.
    multipart_id: Option<Shared<TaskHandle<MultipartId>>>,
    /// By index. Parts finish in any order, so that a slow one does not stop the others.
    finished_parts: BTreeMap<usize, PartId>,
    parts_in_flight: FuturesUnordered<TaskHandle<(usize, PartId)>>,
    size_bytes: u64,
}

impl Upload {
    pub fn new(scheduler: Arc<BulkScheduler>, key: ObjectKey) -> Self {
        let (finished_parts, parts_in_flight) = Default::default();
        Self { scheduler, key, multipart_id: None, finished_parts, parts_in_flight, size_bytes: 0 }
    }

    /// Starts to upload the next part, first waiting for an earlier one if too many are in flight.
    pub async fn add_part(&mut self, bytes: Bytes) -> Result<(), PackError> {
        let (scheduler, path) = (self.scheduler.clone(), format_path(self.key));
        let start_multipart = || {
            let (scheduler, path) = (scheduler.clone(), path.clone());
            let request = Request::for_maintenance("create_multipart", self.key.uid, 0);
            let creation = spawn_cancellable(async move {
                let send = || async { Ok(scheduler.store.create_multipart(&path).await?) };
                scheduler.runner.run_request(request, send).await
            });
            creation.shared()
        };
        let id = self.multipart_id.get_or_insert_with(start_multipart).clone();
        self.wait_for_parts(MAX_PARTS_IN_FLIGHT - 1).await?;
        let part_index = self.finished_parts.len() + self.parts_in_flight.len();
        let request = Request::for_maintenance("put_part", self.key.uid, bytes.len());
        self.size_bytes += request.size_bytes;
        self.parts_in_flight.push(spawn_cancellable(async move {
            let id = id.await?;
            let send = || async { Ok(scheduler.store.put_part(&path, &id, part_index, bytes.clone().into()).await?) };
            Ok((part_index, scheduler.runner.run_request(request, send).await?))
        }));
        Ok(())
    }

    /// Ends the object with `bytes`. Without earlier parts this is a single PUT.
    pub async fn finish(mut self, mut bytes: Bytes) -> Result<(), PackError> {
        let (scheduler, path) = (self.scheduler.clone(), format_path(self.key));
        let Some(id) = self.multipart_id.clone() else {
            let send = || async { Ok(scheduler.store.put(&path, bytes.clone().into()).await.map(drop)?) };
            return scheduler
                .runner
                .run_request(Request::for_maintenance("put", self.key.uid, bytes.len()), send)
                .await;
        };
        // Cloudflare R2 requires parts of one size, and a last part that is no larger.
        while !bytes.is_empty() {
            self.add_part(bytes.split_to(bytes.len().min(scheduler.runner.config.part_size_bytes.max(1)))).await?;
        }
        self.wait_for_parts(0).await?;
        let id = id.await?;
        let send = || async {
            let parts = self.finished_parts.values().cloned().collect();
            let Err(error) = scheduler.store.complete_multipart(&path, &id, parts).await else {
                return Ok(());
            };
            // An earlier attempt may have completed the upload and lost its response. Nothing else writes this key.
            match scheduler.store.head(&path).await {
                Ok(object) if object.size == self.size_bytes => Ok(()),
                Ok(_) | Err(object_store::Error::NotFound { .. }) => Err(error.into()),
                Err(head_error) => Err(head_error.into()),
            }
        };
        scheduler.runner.run_request(Request::for_maintenance("complete_multipart", self.key.uid, 0), send).await?;
        self.multipart_id = None;
        Ok(())
    }

    async fn wait_for_parts(&mut self, max_in_flight: usize) -> Result<(), PackError> {
        while self.parts_in_flight.len() > max_in_flight
            && let Some((part_index, part)) = self.parts_in_flight.try_next().await?
        {
            self.finished_parts.insert(part_index, part);
        }
        Ok(())
    }
}

impl Drop for Upload {
    fn drop(&mut self) {
        let (Some(id), Ok(runtime)) = (self.multipart_id.take(), tokio::runtime::Handle::try_current()) else { return };
        let (scheduler, key) = (self.scheduler.clone(), self.key);
        runtime.spawn(async move {
            let Ok(id) = id.await else { return };
            if let Err(error) = scheduler.abort_upload(key, &id).await {
                tracing::warn!(%key, %error, "multipart upload is left to the sweep");
            }
        });
    }
}
