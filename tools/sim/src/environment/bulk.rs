//! Bulk storage. A request takes effect at its own time, even if its sender has since timed out or crashed.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryStreamExt};
use object_store::memory::InMemory;
use object_store::multipart::{MultipartStore, PartId};
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartId, MultipartUpload, ObjectMeta, ObjectStore,
    ObjectStoreExt, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::{Host, World};
use crate::Check;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BulkCondition {
    /// Every request fails without effect.
    Down,
    /// A request may fail without effect, take effect and fail, or take effect seconds later.
    Unreliable,
}

pub struct Bucket {
    world: Arc<World>,
    objects: Arc<InMemory>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// With its end time.
    condition: Option<(BulkCondition, u64)>,
    /// The first contents of every key, deleted ones included.
    written_objects: BTreeMap<Path, Bytes>,
    last_request_time_ms: u64,
}

/// The other objects are the marker, which is rewritten, and the claims.
fn is_pack(path: &Path) -> bool {
    !path.as_ref().contains("/meta/")
}

fn create_unavailable_error() -> Error {
    Error::Generic { store: "simulation", source: "503 SlowDown".into() }
}

fn complete_now<T>(request: impl Future<Output = T>) -> T {
    request.now_or_never().expect("InMemory never waits")
}

impl Bucket {
    pub fn new(world: Arc<World>) -> Self {
        Self { world, objects: Arc::default(), state: Mutex::default() }
    }

    pub fn set_condition(&self, condition: BulkCondition, end_time_ms: u64) {
        self.state.lock().condition = Some((condition, end_time_ms));
    }

    pub fn get_condition(&self) -> Option<BulkCondition> {
        let condition = self.state.lock().condition;
        condition.filter(|(_, end_time_ms)| self.world.get_time_ms() < *end_time_ms).map(|(condition, _)| condition)
    }

    pub fn has_requests_in_flight(&self) -> bool {
        self.world.get_time_ms() <= self.state.lock().last_request_time_ms
    }

    /// `None` if the key was never written.
    pub fn get_written_size_bytes(&self, key: &str) -> Option<u64> {
        self.state.lock().written_objects.get(&Path::from(key)).map(|bytes| bytes.len() as u64)
    }

    /// What a reader would find if the cluster stopped now.
    pub fn copy_objects(&self) -> InMemory {
        self.objects.fork()
    }

    /// Whether two archivers have ever written a segment from the same position.
    pub fn has_overlapping_segments(&self) -> bool {
        let state = self.state.lock();
        let segments = state.written_objects.keys().map(Path::as_ref).filter(|key| key.contains("/segments/"));
        !segments.filter_map(|key| Some(key.rsplit_once('-')?.0)).is_sorted_by(|left, right| left < right)
    }

    /// The keys of packs and of the backup.
    pub fn list_keys(&self) -> BTreeSet<String> {
        let packs = self.objects.list(None).try_filter(|object| std::future::ready(is_pack(&object.location)));
        let keys = packs.map_ok(|object| object.location.to_string());
        complete_now(keys.try_collect()).expect("InMemory can list")
    }

    fn read_object(&self, path: &Path) -> Option<Bytes> {
        complete_now(async { self.objects.get(path).await?.bytes().await }).ok()
    }

    fn apply_request<T>(&self, path: &Path, request: impl Future<Output = T>) -> T {
        if !is_pack(path) {
            return complete_now(request);
        }
        let had_object = self.read_object(path).is_some();
        let result = complete_now(request);
        match self.read_object(path) {
            None if had_object => self.world.count_event("bulk.objects_deleted"),
            None => {}
            Some(bytes) => match self.state.lock().written_objects.insert(path.clone(), bytes.clone()) {
                None => self.world.count_event("bulk.objects_written"),
                Some(first_bytes) if first_bytes != bytes => {
                    self.world.record_violation(Check::ImmutableObjects, format!("{path} got different contents"));
                }
                Some(_) if !had_object => self.world.count_event("bulk.objects_recreated_by_late_request"),
                Some(_) => {}
            },
        }
        result
    }
}

/// One host's access to the bucket.
#[derive(Clone)]
pub struct BulkClient {
    pub bucket: Arc<Bucket>,
    pub host: Host,
}

impl BulkClient {
    async fn send_request<T: Send + 'static, F: Future<Output = Result<T>>>(
        &self,
        path: &Path,
        request: impl FnOnce(Arc<InMemory>, Path) -> F + Send + 'static,
    ) -> Result<T> {
        let (bucket, host, path) = (self.bucket.clone(), self.host, path.clone());
        let world = &self.bucket.world;
        world.extend_trace((host, &path));
        let (is_applied, is_answered, max_latency_ms) = match bucket.get_condition().zip(Some(world.draw_number(0..6)))
        {
            Some((BulkCondition::Down, _) | (BulkCondition::Unreliable, 0)) => (false, false, 30),
            Some((BulkCondition::Unreliable, 1)) => (true, false, 30),
            Some((BulkCondition::Unreliable, 2 | 3)) => (true, true, 4_000),
            _ => (true, true, 30),
        };
        let time_ms = world.get_time_ms() + world.draw_number(1..max_latency_ms);
        {
            let mut state = bucket.state.lock();
            state.last_request_time_ms = state.last_request_time_ms.max(time_ms);
        }
        let (sender, receiver) = oneshot::channel();
        world.schedule_event(time_ms, move || {
            let result = is_applied.then(|| bucket.apply_request(&path, request(bucket.objects.clone(), path.clone())));
            if let Some(result) = result.filter(|_| is_answered) {
                drop(sender.send(result));
            }
            bucket.world.notify_host(host);
        });
        receiver.await.map_err(|_| create_unavailable_error())?
    }
}

impl fmt::Debug for BulkClient {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "bulk client of {:?}", self.host)
    }
}

impl fmt::Display for BulkClient {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(self, formatter)
    }
}

#[async_trait]
impl ObjectStore for BulkClient {
    async fn put_opts(&self, path: &Path, payload: PutPayload, options: PutOptions) -> Result<PutResult> {
        self.send_request(path, async move |objects, path| objects.put_opts(&path, payload, options).await).await
    }

    async fn put_multipart_opts(&self, _: &Path, _: PutMultipartOptions) -> Result<Box<dyn MultipartUpload>> {
        unreachable!("uploads use MultipartStore")
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        self.send_request(path, async move |objects, path| objects.get_opts(&path, options).await).await
    }

    fn delete_stream(&self, paths: BoxStream<'static, Result<Path>>) -> BoxStream<'static, Result<Path>> {
        let client = self.clone();
        let delete_object = move |path: Path| {
            let client = client.clone();
            async move { client.send_request(&path, async |objects, path| objects.delete(&path).await.map(|()| path)).await }
        };
        paths.and_then(delete_object).boxed()
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        let (client, prefix) = (self.clone(), prefix.cloned().unwrap_or_default());
        let list_objects = async |objects: Arc<InMemory>, prefix| Ok(objects.list(Some(&prefix)));
        stream::once(async move { client.send_request(&prefix, list_objects).await }).try_flatten().boxed()
    }

    async fn list_with_delimiter(&self, _: Option<&Path>) -> Result<ListResult> {
        unreachable!("the sweeper lists without a delimiter")
    }

    async fn copy_opts(&self, source: &Path, target: &Path, options: CopyOptions) -> Result<()> {
        let source = source.clone();
        self.send_request(target, async move |objects, target| objects.copy_opts(&source, &target, options).await).await
    }
}

#[async_trait]
impl MultipartStore for BulkClient {
    async fn create_multipart(&self, path: &Path) -> Result<MultipartId> {
        self.send_request(path, async |objects, path| objects.create_multipart(&path).await).await
    }

    async fn put_part(&self, path: &Path, id: &MultipartId, index: usize, data: PutPayload) -> Result<PartId> {
        let id = id.clone();
        self.send_request(path, async move |objects, path| objects.put_part(&path, &id, index, data).await).await
    }

    async fn complete_multipart(&self, path: &Path, id: &MultipartId, parts: Vec<PartId>) -> Result<PutResult> {
        let id = id.clone();
        self.send_request(path, async move |objects, path| objects.complete_multipart(&path, &id, parts).await).await
    }

    async fn abort_multipart(&self, path: &Path, id: &MultipartId) -> Result<()> {
        let id = id.clone();
        self.send_request(path, async move |objects, path| objects.abort_multipart(&path, &id).await).await
    }
}
