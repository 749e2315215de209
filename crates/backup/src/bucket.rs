//! The backup's requests to bulk storage. They have the timeouts, retries and rate limit of the requests for packs, but
//! not their queue, so that neither kind waits for the other.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryFutureExt, TryStreamExt};
use object_store::path::Path;
use object_store::{GetOptions, GetRange, ObjectMeta, ObjectStoreExt, PutPayload};
use quirelog_format::{ClusterId, ShardId};
use quirelog_pages::bulk::{BulkConfig, BulkStore, Priority, RequestRunner, is_object_missing, is_range_missing};
use tokio::sync::Semaphore;
use tokio::time::Instant;

use crate::state_memory::StateMemory;
use crate::{Error, Result, ShardArchive};

/// Number of reads that must fail their checksum before the stored bytes, not the transfer, are blamed.
const MAX_ATTEMPT_COUNT: u32 = 6;
/// A restore reads all shards at once, and each read takes a connection and a share of the link.
const MAX_CONCURRENT_READS: usize = 128;
/// The runner gives a quarter to maintenance, which admits the 512 copies of a restore.
const MAX_REQUEST_COUNT: u64 = 2048;
/// A larger read has the time limit of maintenance, and a smaller one that of a scan.
const MAX_SCAN_BYTES: u64 = 1 << 20;
/// The most keys that S3 returns for one request.
const LIST_PAGE_SIZE: usize = 1000;

/// Each takes up to about 64 MiB. After an outage, every shard has one to upload.
const MAX_LARGE_SEGMENT_COUNT: usize = 4;

/// Clones share their limits.
#[derive(Clone)]
pub struct Bucket {
    pub store: Arc<dyn BulkStore>,
    runner: Arc<RequestRunner>,
    read_permits: Arc<Semaphore>,
    pub(crate) large_segment_permits: Arc<Semaphore>,
    pub(crate) state_memory: Arc<StateMemory>,
}

impl Bucket {
    /// For a restore or a verification, in which every request may take as long as maintenance.
    pub fn new(store: Arc<dyn BulkStore>) -> Self {
        let config = BulkConfig::default();
        Self::with_config(store, BulkConfig { scan_timeout: config.maintenance_timeout, ..config })
    }

    /// Takes the gate, the timeouts and the retries from `config`. The callers bound the bytes in flight.
    pub fn with_config(store: Arc<dyn BulkStore>, config: BulkConfig) -> Self {
        let config = BulkConfig { max_requests: MAX_REQUEST_COUNT, max_bytes: u64::MAX / 2, ..config };
        let runner = Arc::new(RequestRunner::without_metrics(store.clone(), config));
        let [read_permits, large_segment_permits] =
            [MAX_CONCURRENT_READS, MAX_LARGE_SEGMENT_COUNT].map(|count| Arc::new(Semaphore::new(count)));
        Self { store, runner, read_permits, large_segment_permits, state_memory: StateMemory::new(u64::MAX).into() }
    }

    /// Refuses to load a past state above `limit_bytes`, and loads large ones in turn so that their sum stays within it.
    pub fn limit_state_memory(self, limit_bytes: u64) -> Self {
        Self { state_memory: StateMemory::new(limit_bytes).into(), ..self }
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

    /// Returns the duration of the attempt that succeeded.
    pub(crate) async fn put_object(&self, path: &Path, payload: PutPayload) -> Result<Duration> {
        let put = || {
            let started_at = Instant::now();
            self.store.put(path, payload.clone()).map_ok(move |_| started_at.elapsed())
        };
        self.send_request("put", path, payload.content_length() as u64, put).await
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
            match self.store.get_opts(path, options).await {
                Err(error) if is_range_missing(&error) => Ok(None),
                result => result?.bytes().await.map(Some),
            }
        };
        let _permit = self.read_permits.acquire().await;
        let mut attempt_count = 0;
        loop {
            attempt_count += 1;
            let bytes = self.send_request("get", path, size_hint_bytes, &read).await?;
            match bytes.ok_or_else(|| "ends before the range that was read".to_owned()).and_then(&decode) {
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
    pub async fn list_objects(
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

    pub(crate) async fn send_request<T, F: Future<Output = object_store::Result<T>>>(
        &self,
        operation: &'static str,
        path: &Path,
        size_bytes: u64,
        send: impl Fn() -> F,
    ) -> Result<T> {
        let priority = match operation {
            "get" | "head" | "list" if size_bytes <= MAX_SCAN_BYTES => Priority::Scan,
            _ => Priority::Maintenance,
        };
        let send_counted = || async {
            metrics::counter!("quirelog_backup_requests_total", "operation" => operation).increment(1);
            match send().await {
                Err(error) if is_object_missing(&error) && !matches!(operation, "put" | "list") => Ok(None),
                result => result.map(Some),
            }
        };
        let result = self.runner.run_operation(operation, priority, size_bytes, send_counted).await;
        let value = result.map_err(|cause| Error::BulkUnavailable(format!("{path}: {cause}")))?;
        value.ok_or_else(|| Error::Missing(path.to_string()))
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use object_store::memory::InMemory;
    use object_store::throttle::{ThrottleConfig, ThrottledStore};
    use tokio::time::sleep;

    use super::*;

    fn build_bucket(config: ThrottleConfig) -> (Bucket, Arc<ThrottledStore<InMemory>>) {
        let store = Arc::new(ThrottledStore::new(InMemory::new(), config));
        (Bucket::new(store.clone()), store)
    }

    #[tokio::test(start_paused = true)]
    async fn unanswered_upload_of_a_full_segment_is_repeated_within_seconds() {
        let (bucket, store) =
            build_bucket(ThrottleConfig { wait_put_per_call: Duration::from_secs(3600), ..Default::default() });
        let (started_at, path) = (Instant::now(), Path::from("segment"));
        let end_fault = async {
            sleep(Duration::from_secs(1)).await;
            store.config_mut(|config| config.wait_put_per_call = Duration::from_secs(1));
        };
        let (upload_time, ()) = tokio::join!(bucket.put_object(&path, vec![0; 32 << 20].into()), end_fault);
        assert!(started_at.elapsed() < Duration::from_secs(15), "{:?}", started_at.elapsed());
        // The archiver paces itself by this duration.
        assert_eq!(upload_time, Ok(Duration::from_secs(1)));
    }

    #[tokio::test(start_paused = true)]
    async fn slow_reads_of_all_shards_succeed_with_bounded_concurrency() {
        let (bucket, _) =
            build_bucket(ThrottleConfig { wait_get_per_call: Duration::from_secs(11), ..Default::default() });
        let path = Path::from("segment");
        bucket.put_object(&path, "index".into()).await.unwrap();
        let read = async |_| bucket.clone().read_object(&path, None, 0, |_| Ok(Instant::now())).await.unwrap();
        let end_times = join_all((0..1024).map(read)).await;
        let is_in_first_round = |time: &&Instant| **time - *end_times.iter().min().unwrap() < Duration::from_secs(11);
        assert!(end_times.iter().filter(is_in_first_round).count() <= 128);
    }
}
