//! Uploads one object of the backup in parts.

use std::time::Duration;

use bytes::Bytes;
use object_store::multipart::PartId;
use object_store::path::Path;
use object_store::{MultipartId, ObjectStoreExt};
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::{Bucket, Error, Result};

const MAX_PARTS_IN_FLIGHT: usize = 4;

/// Dropping an unfinished upload aborts it in the background.
pub(crate) struct MultipartUpload {
    bucket: Bucket,
    path: Path,
    id: MultipartId,
    pub part_size_bytes: usize,
    size_bytes: u64,
    finished_parts: Vec<(usize, PartId)>,
    parts_in_flight: JoinSet<Result<(usize, PartId)>>,
    started_at: Instant,
    is_finished: bool,
}

impl MultipartUpload {
    pub async fn start(bucket: &Bucket, path: &Path, part_size_bytes: usize) -> Result<Self> {
        let id = bucket.send_request("create_multipart", path, 0, || bucket.store.create_multipart(path)).await?;
        Ok(Self {
            bucket: bucket.clone(),
            path: path.clone(),
            id,
            part_size_bytes,
            size_bytes: 0,
            finished_parts: Vec::new(),
            parts_in_flight: JoinSet::new(),
            started_at: Instant::now(),
            is_finished: false,
        })
    }

    /// Starts to upload the next part, first waiting for an earlier one if too many are in flight.
    pub async fn add_part(&mut self, bytes: Bytes) -> Result<()> {
        self.wait_for_parts(MAX_PARTS_IN_FLIGHT - 1).await?;
        let (bucket, path, id) = (self.bucket.clone(), self.path.clone(), self.id.clone());
        let (part_index, size_bytes) = (self.finished_parts.len() + self.parts_in_flight.len(), bytes.len() as u64);
        self.size_bytes += size_bytes;
        self.parts_in_flight.spawn(async move {
            let send = || bucket.store.put_part(&path, &id, part_index, bytes.clone().into());
            Ok((part_index, bucket.send_request("put_part", &path, size_bytes, send).await?))
        });
        Ok(())
    }

    /// Ends the object with `last_part`. Returns the time since `start`.
    pub async fn finish(mut self, last_part: Bytes) -> Result<Duration> {
        if !last_part.is_empty() {
            self.add_part(last_part).await?;
        }
        self.wait_for_parts(0).await?;
        self.finished_parts.sort_unstable_by_key(|(part_index, _)| *part_index);
        let (store, path) = (&self.bucket.store, &self.path);
        let complete = || async {
            let parts = self.finished_parts.iter().map(|(_, part)| part.clone()).collect();
            let Err(error) = store.complete_multipart(path, &self.id, parts).await else { return Ok(()) };
            // An earlier attempt may have completed the upload, or still be doing so. The key only ever gets these bytes,
            // except from a purge, whose next pass checks the object.
            match store.head(path).await {
                Ok(object) if object.size == self.size_bytes => Ok(()),
                _ => Err(object_store::Error::Generic { store: "S3", source: error.into() }),
            }
        };
        self.bucket.send_request("complete_multipart", path, self.size_bytes, complete).await?;
        self.is_finished = true;
        Ok(self.started_at.elapsed())
    }

    async fn wait_for_parts(&mut self, max_in_flight: usize) -> Result<()> {
        while self.parts_in_flight.len() > max_in_flight
            && let Some(result) = self.parts_in_flight.join_next().await
        {
            let describe_error =
                |error| Error::BulkUnavailable(format!("a part of {} has no result: {error}", self.path));
            self.finished_parts.push(result.map_err(describe_error)??);
        }
        Ok(())
    }
}

impl Drop for MultipartUpload {
    fn drop(&mut self) {
        let (false, Ok(runtime)) = (self.is_finished, tokio::runtime::Handle::try_current()) else { return };
        let (bucket, path, id) = (self.bucket.clone(), self.path.clone(), self.id.clone());
        runtime.spawn(async move {
            if let Err(error) = bucket.abort_upload(&path, &id).await {
                tracing::warn!(%path, %error, "multipart upload is left to the sweep");
            }
        });
    }
}

impl Bucket {
    /// Returns the first unfinished multipart uploads under `prefix`.
    pub(crate) async fn list_uploads(&self, prefix: &Path) -> Result<Vec<(Path, MultipartId)>> {
        self.send_request("list", prefix, 0, || quirelog_pages::bulk::list_uploads(&*self.store, prefix)).await
    }

    /// Succeeds also if the upload does not exist.
    pub(crate) async fn abort_upload(&self, path: &Path, id: &MultipartId) -> Result<()> {
        match self.send_request("abort_multipart", path, 0, || self.store.abort_multipart(path, id)).await {
            Err(Error::Missing(_)) => Ok(()),
            result => result,
        }
    }
}
