//! Requests to bulk storage, with timeouts and retries. They bypass the scheduler of pack requests: an archiver has one
//! upload in flight, and a restore runs in a process of its own.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use object_store::path::Path;
use object_store::{GetOptions, GetRange, ObjectMeta, ObjectStoreExt, PutPayload};
use quirelog_format::{ClusterId, ShardId};
use quirelog_pages::bulk::{BulkGate, BulkStore};
use quirelog_random::Backoff;
use tokio::time::{sleep, timeout};

use crate::{Error, Result, ShardArchive};

const MAX_ATTEMPT_COUNT: u32 = 6;
const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_millis(50), Duration::from_secs(2));
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(10);
/// The slowest transfer that an attempt waits for.
const MIN_BYTES_PER_SECOND: u64 = 256 << 10;
/// The most keys that S3 returns for one request.
const LIST_PAGE_SIZE: usize = 1000;

#[derive(Clone)]
pub struct Bucket {
    pub store: Arc<dyn BulkStore>,
    pub gate: BulkGate,
}

impl Bucket {
    pub fn new(store: Arc<dyn BulkStore>) -> Self {
        Self { store, gate: BulkGate::default() }
    }

    /// Returns the clusters that have a backup here.
    pub async fn list_backups(&self) -> Result<Vec<ClusterId>> {
        let prefix = Path::from("v1");
        let listing = self.send_request("list", &prefix, 0, || self.store.list_with_delimiter(Some(&prefix))).await?;
        let parse_id = |path: &Path| u64::from_str_radix(path.filename()?, 16).ok().map(ClusterId);
        let mut clusters = Vec::new();
        for cluster in listing.common_prefixes.iter().filter_map(parse_id) {
            let bases = ShardArchive::new(self.clone(), cluster, ShardId(0)).list_bases().await?;
            clusters.extend((!bases.is_empty()).then_some(cluster));
        }
        Ok(clusters)
    }

    pub(crate) async fn put_object(&self, path: &Path, payload: PutPayload) -> Result<()> {
        let size_bytes = payload.content_length() as u64;
        self.send_request("put", path, size_bytes, || self.store.put(path, payload.clone())).await.map(drop)
    }

    /// Reads an object, or `range` of it, again while `decode` finds the bytes damaged.
    pub(crate) async fn read_object<T>(
        &self,
        path: &Path,
        range: Option<GetRange>,
        size_hint_bytes: u64,
        decode: impl Fn(Bytes) -> Result<T, String>,
    ) -> Result<T> {
        let read = async || {
            let options = GetOptions { range: range.clone(), ..GetOptions::default() };
            self.store.get_opts(path, options).await?.bytes().await
        };
        let mut attempt_count = 0;
        loop {
            attempt_count += 1;
            match decode(self.send_request("get", path, size_hint_bytes, &read).await?) {
                Err(_) if attempt_count < MAX_ATTEMPT_COUNT => {}
                result => return result.map_err(|problem| Error::Corrupt(format!("{path} {problem}"))),
            }
        }
    }

    pub(crate) async fn get_object_size(&self, path: &Path) -> Result<u64> {
        Ok(self.send_request("head", path, 0, || self.store.head(path)).await?.size)
    }

    pub(crate) async fn copy_object(&self, source: &Path, target: &Path, size_bytes: u64) -> Result<()> {
        self.send_request("copy", source, size_bytes, || self.store.copy(source, target)).await
    }

    pub(crate) async fn delete_object(&self, path: &Path) -> Result<()> {
        match self.send_request("delete", path, 0, || self.store.delete(path)).await {
            Err(Error::Missing(_)) => Ok(()),
            result => result,
        }
    }

    /// Returns the keys under `prefix` after `after`, with their metadata, up to the first that fails `is_included`.
    pub(crate) async fn list_objects(
        &self,
        prefix: &Path,
        mut after: Path,
        is_included: impl Fn(&Path) -> bool,
    ) -> Result<Vec<ObjectMeta>> {
        let mut objects = Vec::<ObjectMeta>::new();
        loop {
            let list =
                || self.store.list_with_offset(Some(prefix), &after).take(LIST_PAGE_SIZE).try_collect::<Vec<_>>();
            let page = self.send_request("list", prefix, 0, list).await?;
            let old_count = objects.len();
            objects.extend(page.into_iter().take_while(|object| is_included(&object.location)));
            match objects.last() {
                Some(last) if objects.len() - old_count == LIST_PAGE_SIZE => after = last.location.clone(),
                _ => return Ok(objects),
            }
        }
    }

    async fn send_request<T, F: Future<Output = object_store::Result<T>>>(
        &self,
        operation: &'static str,
        path: &Path,
        size_bytes: u64,
        send: impl Fn() -> F,
    ) -> Result<T> {
        let limit = ATTEMPT_TIMEOUT + Duration::from_secs(size_bytes / MIN_BYTES_PER_SECOND);
        let (mut backoff, mut attempt_count) = (RETRY_BACKOFF, 0);
        loop {
            self.gate.check().map_err(|error| Error::BulkUnavailable(error.to_string()))?;
            metrics::counter!("quirelog_backup_requests_total", "operation" => operation).increment(1);
            let problem = match timeout(limit, send()).await {
                Ok(Ok(value)) => return Ok(value),
                Ok(Err(object_store::Error::NotFound { .. })) if !matches!(operation, "put" | "list") => {
                    return Err(Error::Missing(path.to_string()));
                }
                Ok(Err(error)) => error.to_string(),
                Err(_) => format!("no response within {limit:?}"),
            };
            attempt_count += 1;
            if attempt_count == MAX_ATTEMPT_COUNT {
                return Err(Error::BulkUnavailable(format!("{operation} of {path} failed: {problem}")));
            }
            sleep(backoff.draw_delay()).await;
        }
    }
}
