//! Forwards requests to another S3 server, so that faults can be injected in front of it.
//!
//! Each data directory gets a bucket of its own there, under a random name. A request changes only in its bucket and its
//! signature, and a response only by an injected fault. The directory keeps the bucket's name and a hash of each write.

use std::io::Read;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, ensure};
use axum::body::{Body, Bytes};
use axum::extract::Request;
use axum::http::{self, HeaderMap, Method, header, request::Parts};
use axum::response::Response;
use futures::TryStreamExt;
use object_store::aws::{AmazonS3, AmazonS3Builder, AwsAuthorizer, AwsCredential};
use object_store::client::HttpRequestBody;
use object_store::{ObjectStore, ObjectStoreExt};
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use crate::catalog::{Catalog, Object, Record, is_counted_key};
use crate::faults::{Faults, sleep_ms};
use crate::stats::{RequestCounters, Stats};
use crate::storage::Storage;

const COPY_SOURCE: &str = "x-amz-copy-source";
const REGION: &str = "us-east-1";
const CREATE_BUCKET_TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, PartialEq)]
enum Operation {
    Get,
    Put,
    PutPart,
    CompleteUpload,
    Copy,
    Delete,
    /// Neither reads nor changes the contents of an object.
    Other,
}

impl Operation {
    fn from_request(request: &Parts, key: &str) -> Self {
        let query = request.uri.query().unwrap_or_default();
        let has_upload_id = query.split('&').any(|parameter| parameter.starts_with("uploadId="));
        match (&request.method, has_upload_id) {
            _ if key.is_empty() => Self::Other,
            (&Method::GET, false) => Self::Get,
            (&Method::PUT, false) if request.headers.contains_key(COPY_SOURCE) => Self::Copy,
            (&Method::PUT, false) => Self::Put,
            (&Method::PUT, true) => Self::PutPart,
            (&Method::POST, true) => Self::CompleteUpload,
            (&Method::DELETE, false) => Self::Delete,
            _ => Self::Other,
        }
    }
}

pub struct Upstream {
    endpoint: String,
    /// The name that clients use.
    bucket: String,
    upstream_bucket: String,
    credential: AwsCredential,
    client: reqwest::Client,
    objects: AmazonS3,
    /// Has every write that was forwarded, and no delete. Only its `overwrite_count` is used.
    writes: Mutex<Catalog>,
    counters: Arc<RequestCounters>,
    faults: Arc<Faults>,
}

impl Upstream {
    /// Creates the bucket if `data_directory` names none, with the objects that the emulator has stored in that directory.
    pub async fn connect(
        endpoint: &str,
        data_directory: &Path,
        bucket: String,
        counters: Arc<RequestCounters>,
        faults: Arc<Faults>,
    ) -> anyhow::Result<Self> {
        let read_variable = |name| std::env::var(name).with_context(|| format!("--upstream requires {name}"));
        let (key_id, secret_key) = (read_variable("AWS_ACCESS_KEY_ID")?, read_variable("AWS_SECRET_ACCESS_KEY")?);
        let storage = Storage::open(data_directory, Arc::default())?;
        let writes = Catalog::open(&data_directory.join("upstream.jsonl"))?;
        let saved_bucket = writes.buckets.keys().next().cloned();
        let upstream_bucket =
            saved_bucket.clone().unwrap_or_else(|| format!("quirelog-{}", uuid::Uuid::new_v4().simple()));
        let objects = AmazonS3Builder::new()
            .with_endpoint(endpoint)
            .with_allow_http(true)
            .with_bucket_name(&upstream_bucket)
            .with_access_key_id(&key_id)
            .with_secret_access_key(&secret_key)
            .build()?;
        let upstream = Self {
            endpoint: endpoint.trim_end_matches('/').into(),
            bucket,
            upstream_bucket,
            credential: AwsCredential { key_id, secret_key, token: None },
            client: reqwest::Client::builder().no_proxy().redirect(reqwest::redirect::Policy::none()).build()?,
            objects,
            writes: Mutex::new(writes),
            counters,
            faults,
        };
        if saved_bucket.is_none() {
            upstream.create_bucket().await?;
            upstream.upload_objects(&storage).await?;
            upstream.writes.lock().append(Record::CreateBucket { bucket: upstream.upstream_bucket.clone() })?;
        }
        Ok(upstream)
    }

    /// S3 servers may answer any request with a 5xx status. A forwarded request leaves the retry to its client.
    async fn create_bucket(&self) -> anyhow::Result<()> {
        let deadline = Instant::now() + CREATE_BUCKET_TIMEOUT;
        loop {
            let response = self.send_request(Method::PUT, "", HeaderMap::new(), Bytes::new()).await?;
            let (status, body) = (response.status(), response.text().await?);
            if status.is_success() || body.contains("BucketAlreadyOwnedByYou") {
                return Ok(());
            }
            ensure!(status.is_server_error() && Instant::now() < deadline, "cannot create a bucket: {status} {body}");
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    }

    async fn upload_objects(&self, storage: &Storage) -> anyhow::Result<()> {
        let objects = storage.lock_catalog().buckets.get(&self.bucket).cloned();
        for (key, object) in objects.unwrap_or_default() {
            let mut contents = Vec::new();
            storage.open_file(&object)?.read_to_end(&mut contents)?;
            self.record_write(&key, &contents)?;
            self.objects.put(&object_store::path::Path::parse(key)?, contents.into()).await?;
        }
        Ok(())
    }

    /// The totals of objects come from the other server's listing.
    pub async fn get_stats(&self) -> anyhow::Result<Stats> {
        let mut objects: Vec<_> = self.objects.list(None).try_collect().await?;
        objects.retain(|object| is_counted_key(object.location.as_ref()));
        Ok(Stats {
            object_count: objects.len() as u64,
            stored_bytes: objects.iter().map(|object| object.size).sum(),
            overwrite_count: self.writes.lock().overwrite_count,
            ..self.counters.get_stats()
        })
    }

    /// Returns `None` if `request` names another bucket.
    pub async fn forward_request(self: Arc<Self>, request: Request) -> anyhow::Result<Option<Response>> {
        let (mut request, body) = request.into_parts();
        let Some(key) = self.strip_bucket(request.uri.path()).map(String::from) else { return Ok(None) };
        let operation = Operation::from_request(&request, &key);
        if let Some(source) = request.headers.get_mut(COPY_SOURCE) {
            let Some(source_key) = self.strip_bucket(source.to_str()?) else { return Ok(None) };
            *source = format!("{}/{source_key}", self.upstream_bucket).try_into()?;
        }
        let (mut chunks, mut body) = (body.into_data_stream(), Vec::new());
        while let Some(chunk) = chunks.try_next().await? {
            self.faults.wait_for_transfer(chunk.len()).await;
            body.extend_from_slice(&chunk);
        }
        if matches!(operation, Operation::Put | Operation::PutPart) {
            self.counters.record_put(&key, body.len() as u64);
        }
        // A task of its own, so that a mutation takes effect even if the client has disconnected.
        let task = async move { self.apply_request(request, operation, key, body.into()).await };
        tokio::spawn(task).await?.map(Some)
    }

    fn strip_bucket<'a>(&self, path: &'a str) -> Option<&'a str> {
        let path = path.strip_prefix('/').unwrap_or(path);
        let (bucket, key) = path.split_once('/').unwrap_or((path, ""));
        (bucket == self.bucket).then_some(key)
    }

    async fn apply_request(
        &self,
        request: Parts,
        operation: Operation,
        key: String,
        body: Bytes,
    ) -> anyhow::Result<Response> {
        if matches!(operation, Operation::Put | Operation::CompleteUpload | Operation::Copy | Operation::Delete) {
            sleep_ms(self.faults.settings().mutation_delay_ms).await;
        }
        match operation {
            // The body of a completion has the hash of each part.
            Operation::Put | Operation::CompleteUpload => self.record_write(&key, &body)?,
            Operation::Copy => {
                self.record_write(&key, request.headers[COPY_SOURCE].as_bytes())?;
                self.counters.record_copy();
            }
            Operation::Delete => self.counters.record_delete(&key),
            _ => {}
        }
        let path = if key.is_empty() { String::new() } else { format!("/{key}") };
        let query = request.uri.query().map(|query| format!("?{query}")).unwrap_or_default();
        let response = self.send_request(request.method, &(path + &query), request.headers, body).await?;
        let response = http::Response::from(response);
        if operation != Operation::Get || !response.status().is_success() {
            return Ok(response.map(Body::new));
        }
        let size_header = response.headers().get(header::CONTENT_LENGTH).context("a GET has no Content-Length")?;
        let size_bytes = size_header.to_str()?.parse()?;
        self.counters.record_get(&key, size_bytes);
        Ok(response.map(|body| self.inject_download_faults(Body::new(body), size_bytes)))
    }

    fn record_write(&self, key: &str, contents: &[u8]) -> std::io::Result<()> {
        let (content_hash, modified_at) = (xxh3_64(contents), SystemTime::now());
        let object = Object { file_name: String::new(), size_bytes: 0, content_hash, modified_at };
        self.writes.lock().append(Record::Put { bucket: self.upstream_bucket.clone(), key: key.into(), object })?;
        Ok(())
    }

    /// `url_suffix` follows the bucket's name.
    async fn send_request(
        &self,
        method: Method,
        url_suffix: &str,
        mut headers: HeaderMap,
        body: Bytes,
    ) -> anyhow::Result<reqwest::Response> {
        for name in [header::HOST, header::AUTHORIZATION, header::TRANSFER_ENCODING] {
            headers.remove(name);
        }
        let url = format!("{}/{}{url_suffix}", self.endpoint, self.upstream_bucket);
        let mut request = http::Request::builder().method(method).uri(url).body(HttpRequestBody::from(body.clone()))?;
        *request.headers_mut() = headers;
        AwsAuthorizer::new(&self.credential, "s3", REGION).try_authorize(&mut request, None)?;
        Ok(self.client.execute(request.map(|_| body).try_into()?).await?)
    }

    fn inject_download_faults(&self, body: Body, size_bytes: u64) -> Body {
        let (faults, mut offset) = (self.faults.clone(), 0);
        let bit_flip = faults.draw_bit_flip(0..size_bytes);
        Body::from_stream(body.into_data_stream().and_then(move |chunk| {
            let (faults, mut chunk) = (faults.clone(), Vec::from(chunk));
            bit_flip.inspect(|bit_flip| bit_flip.apply(&mut chunk, offset));
            offset += chunk.len() as u64;
            async move {
                faults.wait_for_transfer(chunk.len()).await;
                Ok(chunk)
            }
        }))
    }
}
