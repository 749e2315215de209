//! Bulk storage in memory, with scripted faults, a latency distribution and a shared link, on tokio's clock.

use std::collections::{BTreeMap, VecDeque};
use std::fmt;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use async_trait::async_trait;
use futures::stream::{self, BoxStream, StreamExt};
use object_store::memory::InMemory;
use object_store::multipart::{MultipartStore, PartId};
use object_store::path::Path;
use object_store::*;
use parking_lot::Mutex;
use quirelog_pages::bulk::BulkOptions;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::{Instant, sleep, sleep_until};

const LINK_TURN_BYTES: u64 = 16 << 10;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    None,
    Error,
    /// The request is applied, and no response follows.
    LostResponse,
    FlippedBit,
    /// A copy is not applied, and its response has status 200 and no result.
    EmptyCopyResult,
}

#[derive(Debug, Default)]
pub struct MockState {
    /// One entry for each of the next requests.
    pub faults: VecDeque<Fault>,
    pub median_latency: Duration,
    /// Standard deviation of the latency's logarithm.
    pub latency_sigma: f64,
    pub bytes_per_s: Option<f64>,
    /// Whether concurrent transfers take turns on the link, as connections do. Otherwise each waits for all earlier ones.
    pub shares_link: bool,
    /// The operation and key of every request, in order of arrival.
    pub requests: Vec<(&'static str, Path)>,
    pub transferred_bytes: u64,
    /// The longest chain of requests in which each started after the previous one had ended.
    pub round_trip_count: usize,
    /// By part index, for the latest multipart upload.
    pub part_sizes_bytes: BTreeMap<usize, u64>,
    pub link_free_at: Option<Instant>,
    /// No request that is sent before this time gets a response.
    pub outage_ends_at: Option<Instant>,
    /// Until this time, the parts with an index below this bound get `SlowDown`.
    pub part_slow_down: Option<(Instant, usize)>,
}

/// The S3 client's error for status 429. Only the client can construct it.
static SLOW_DOWN_ERROR: LazyLock<Arc<Error>> = LazyLock::new(|| {
    let fetch_error = async {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let options = BulkOptions {
            bulk_bucket: None,
            bulk_endpoint: Some(format!("http://{}", listener.local_addr().unwrap())),
            bulk_region: None,
            bulk_prefix: None,
            bulk_anonymous: true,
        };
        let router = axum::Router::new().fallback(async || axum::http::StatusCode::TOO_MANY_REQUESTS);
        tokio::spawn(axum::serve(listener, router).into_future());
        options.build_store().unwrap().put(&Path::from("key"), PutPayload::new()).await.unwrap_err()
    };
    // The caller's runtime has a paused clock.
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    Arc::new(std::thread::spawn(move || runtime.block_on(fetch_error)).join().unwrap())
});

#[derive(Debug, Default)]
pub struct MockBulk {
    pub objects: InMemory,
    pub state: Mutex<MockState>,
}

impl MockBulk {
    async fn drop_request_in_outage(&self) {
        if self.state.lock().outage_ends_at.is_some_and(|ends_at| Instant::now() < ends_at) {
            std::future::pending::<()>().await;
        }
    }

    async fn handle<T>(
        &self,
        operation: &'static str,
        path: &Path,
        size_bytes: u64,
        apply: impl Future<Output = Result<T>>,
    ) -> Result<(T, Fault)> {
        self.drop_request_in_outage().await;
        let (fault, latency, previous_round_trip_count) = {
            let mut state = self.state.lock();
            state.requests.push((operation, path.clone()));
            state.transferred_bytes += size_bytes;
            let normal: f64 = ChaCha8Rng::seed_from_u64(state.requests.len() as u64).sample(rand_distr::StandardNormal);
            let latency = state.median_latency.mul_f64((normal * state.latency_sigma).exp());
            (state.faults.pop_front().unwrap_or(Fault::None), latency, state.round_trip_count)
        };
        sleep(latency).await;
        if fault == Fault::Error {
            return Err(Error::Generic { store: "mock", source: "503 SlowDown".into() });
        }
        let turn_bytes = if self.state.lock().shares_link { LINK_TURN_BYTES } else { size_bytes.max(1) };
        for offset in (0..size_bytes.max(1)).step_by(turn_bytes as usize) {
            sleep_until(self.reserve_link(turn_bytes.min(size_bytes - offset))).await;
        }
        let result = apply.await;
        {
            let mut state = self.state.lock();
            state.round_trip_count = state.round_trip_count.max(previous_round_trip_count + 1);
        }
        if fault == Fault::LostResponse {
            std::future::pending::<()>().await;
        }
        Ok((result?, fault))
    }

    fn reserve_link(&self, size_bytes: u64) -> Instant {
        let (mut state, now) = (self.state.lock(), Instant::now());
        let duration = Duration::from_secs_f64(state.bytes_per_s.map_or(0.0, |rate| size_bytes as f64 / rate));
        let end = state.link_free_at.map_or(now, |free_at| free_at.max(now)) + duration;
        *state.link_free_at.insert(end)
    }
}

impl fmt::Display for MockBulk {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("MockBulk")
    }
}

#[async_trait]
impl ObjectStore for MockBulk {
    async fn put_opts(&self, path: &Path, payload: PutPayload, options: PutOptions) -> Result<PutResult> {
        let size_bytes = payload.content_length() as u64;
        Ok(self.handle("put", path, size_bytes, self.objects.put_opts(path, payload, options)).await?.0)
    }

    async fn put_multipart_opts(&self, _: &Path, _: PutMultipartOptions) -> Result<Box<dyn MultipartUpload>> {
        unreachable!("uploads use MultipartStore")
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        let Some(GetRange::Bounded(range)) = options.range.clone() else {
            let is_pack = !["/meta/", "/backup/", "/probe"].iter().any(|part| path.as_ref().contains(part));
            assert!(options.head || !is_pack, "every GET of a pack has a range");
            self.drop_request_in_outage().await;
            return self.objects.get_opts(path, options).await;
        };
        let (mut result, fault) =
            self.handle("get", path, range.end - range.start, self.objects.get_opts(path, options)).await?;
        if fault == Fault::FlippedBit {
            let mut bytes = self.objects.get_range(path, range).await?.to_vec();
            bytes[0] ^= 1;
            result.payload = GetResultPayload::Stream(stream::iter([Ok(bytes.into())]).boxed());
        }
        Ok(result)
    }

    fn delete_stream(&self, paths: BoxStream<'static, Result<Path>>) -> BoxStream<'static, Result<Path>> {
        if self.state.lock().faults.pop_front() == Some(Fault::Error) {
            return stream::iter([Err(Error::Generic { store: "mock", source: "503 SlowDown".into() })]).boxed();
        }
        self.objects.delete_stream(paths)
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.objects.list(prefix)
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.objects.list_with_delimiter(prefix).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        if self.state.lock().faults.pop_front_if(|fault| *fault == Fault::EmptyCopyResult).is_some() {
            return Ok(());
        }
        self.handle("copy", to, 0, self.objects.copy_opts(from, to, options)).await.map(drop)
    }
}

#[async_trait]
impl MultipartStore for MockBulk {
    async fn create_multipart(&self, path: &Path) -> Result<MultipartId> {
        self.state.lock().part_sizes_bytes.clear();
        Ok(self.handle("create", path, 0, self.objects.create_multipart(path)).await?.0)
    }

    async fn put_part(&self, path: &Path, id: &MultipartId, index: usize, data: PutPayload) -> Result<PartId> {
        let size_bytes = data.content_length() as u64;
        if self.state.lock().part_slow_down.is_some_and(|(ends_at, bound)| Instant::now() < ends_at && index < bound) {
            return Err(Error::Generic { store: "mock", source: Box::new(SLOW_DOWN_ERROR.clone()) });
        }
        self.state.lock().part_sizes_bytes.insert(index, size_bytes);
        Ok(self.handle("part", path, size_bytes, self.objects.put_part(path, id, index, data)).await?.0)
    }

    async fn complete_multipart(&self, path: &Path, id: &MultipartId, parts: Vec<PartId>) -> Result<PutResult> {
        Ok(self.handle("complete", path, 0, self.objects.complete_multipart(path, id, parts)).await?.0)
    }

    async fn abort_multipart(&self, path: &Path, id: &MultipartId) -> Result<()> {
        self.handle("abort", path, 0, self.objects.abort_multipart(path, id)).await.map(drop)
    }
}
