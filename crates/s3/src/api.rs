//! The S3 operations.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Read};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::SystemTime;

use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use md5::{Digest, Md5};
use parking_lot::Mutex;
use s3s::dto::{self, ETag, StreamingBlob};
use s3s::{S3, S3Error, S3Request, S3Response, S3Result, s3_error};

use crate::catalog::{Object, Record};
use crate::faults::{Faults, sleep_ms};
use crate::listing::list_objects;
use crate::storage::{PendingFile, Storage};

const READ_CHUNK_BYTES: u64 = 256 << 10;
const MIN_PART_BYTES: u64 = 5 << 20;

struct Upload {
    bucket: String,
    key: String,
    initiated_at: SystemTime,
    parts: BTreeMap<i32, Arc<PendingFile>>,
}

pub struct Api {
    storage: Arc<Storage>,
    faults: Arc<Faults>,
    uploads: Mutex<BTreeMap<String, Upload>>,
}

/// The `-1` suffix is that of a multipart upload. It tells clients that the tag is not an MD5 hash.
pub fn format_etag(object: &Object) -> ETag {
    ETag::Strong(format!("{:032x}-1", object.content_hash))
}

fn convert_io_error(error: io::Error) -> S3Error {
    match error.kind() {
        io::ErrorKind::NotFound => s3_error!(NoSuchKey),
        _ => S3Error::internal_error(error),
    }
}

fn respond<T>(output: T) -> S3Result<S3Response<T>> {
    Ok(S3Response::new(output))
}

impl Api {
    pub fn new(storage: Arc<Storage>, faults: Arc<Faults>) -> Self {
        Self { storage, faults, uploads: Mutex::default() }
    }

    fn with_bucket<T>(&self, bucket: &str, read: impl FnOnce(&BTreeMap<String, Object>) -> T) -> S3Result<T> {
        self.storage.lock_catalog().buckets.get(bucket).map(read).ok_or_else(|| s3_error!(NoSuchBucket))
    }

    fn find_object(&self, bucket: &str, key: &str) -> S3Result<Object> {
        self.with_bucket(bucket, |objects| objects.get(key).cloned())?.ok_or_else(|| s3_error!(NoSuchKey))
    }

    /// Runs `operation` on a blocking thread after `delay_ms`, even if the caller is cancelled.
    async fn run_detached<T: Send + 'static>(
        &self,
        delay_ms: f64,
        operation: impl FnOnce(&Storage) -> io::Result<T> + Send + 'static,
    ) -> S3Result<T> {
        let storage = self.storage.clone();
        let task = tokio::spawn(async move {
            sleep_ms(delay_ms).await;
            tokio::task::spawn_blocking(move || operation(&storage)).await?
        });
        task.await.map_err(S3Error::internal_error)?.map_err(convert_io_error)
    }

    async fn publish_object(&self, bucket: String, key: String, file: PendingFile) -> S3Result<Object> {
        self.with_bucket(&bucket, |_| ())?;
        self.run_detached(self.faults.settings().mutation_delay_ms, |storage| storage.publish(bucket, key, file)).await
    }

    async fn delete_keys(&self, bucket: String, keys: Vec<String>) -> S3Result<()> {
        self.with_bucket(&bucket, |_| ())?;
        self.run_detached(self.faults.settings().mutation_delay_ms, move |storage| {
            keys.iter().for_each(|key| storage.counters.record_delete(key));
            storage.commit(keys.into_iter().map(|key| Record::Delete { bucket: bucket.clone(), key }))
        })
        .await
    }

    /// Holds no blocking thread between chunks, or a few hundred slow uploads would stop every read.
    async fn receive_body(
        &self,
        key: &str,
        body: Option<StreamingBlob>,
        content_md5: Option<String>,
    ) -> S3Result<PendingFile> {
        let mut writer = self.run_detached(0.0, Storage::create_file).await?;
        let mut hasher = content_md5.is_some().then(Md5::new);
        let mut chunks = stream::iter(body).flatten().map_err(io::Error::other);
        while let Some(chunk) = chunks.try_next().await.map_err(convert_io_error)? {
            self.faults.wait_for_transfer(chunk.len()).await;
            let append_chunk = move |_: &Storage| {
                hasher.iter_mut().for_each(|hasher| hasher.update(&chunk));
                writer.append_bytes(&chunk).map(|()| (writer, hasher))
            };
            (writer, hasher) = self.run_detached(0.0, append_chunk).await?;
        }
        if hasher.map(|hasher| BASE64_STANDARD.encode(hasher.finalize())) != content_md5 {
            return Err(s3_error!(BadDigest, "the body does not match Content-MD5"));
        }
        let file = writer.finish();
        self.storage.counters.record_put(key, file.object.size_bytes);
        Ok(file)
    }

    fn stream_range(&self, file: File, range: Range<u64>) -> StreamingBlob {
        let bit_flip = self.faults.draw_bit_flip(range.clone());
        let (file, faults) = (Arc::new(file), self.faults.clone());
        let read_chunk = move |start: u64| {
            let (file, faults) = (file.clone(), faults.clone());
            let end = range.end.min(start + READ_CHUNK_BYTES);
            async move {
                let mut chunk = vec![0; (end - start) as usize];
                faults.wait_for_transfer(chunk.len()).await;
                let read = move || file.read_exact_at(&mut chunk, start).map(|()| chunk);
                let mut chunk = tokio::task::spawn_blocking(read).await??;
                bit_flip.inspect(|bit_flip| bit_flip.apply(&mut chunk, start));
                Ok::<_, io::Error>(Bytes::from(chunk))
            }
        };
        StreamingBlob::wrap(stream::iter(range.step_by(READ_CHUNK_BYTES as usize)).then(read_chunk))
    }

    /// Returns the parts that a completion request names, in order.
    fn select_parts(&self, input: &dto::CompleteMultipartUploadInput) -> S3Result<Vec<Arc<PendingFile>>> {
        let uploads = self.uploads.lock();
        let upload = uploads.get(&input.upload_id).ok_or_else(|| s3_error!(NoSuchUpload))?;
        let named_parts = input.multipart_upload.as_ref().and_then(|upload| upload.parts.as_deref());
        let named_parts = named_parts.ok_or_else(|| s3_error!(InvalidPart))?;
        if !named_parts.is_sorted_by(|first, second| first.part_number < second.part_number) {
            return Err(s3_error!(InvalidPartOrder));
        }
        let parts: Option<Vec<_>> =
            named_parts.iter().map(|part| upload.parts.get(&part.part_number?).cloned()).collect();
        let parts = parts.ok_or_else(|| s3_error!(InvalidPart))?;
        if parts.iter().rev().skip(1).any(|part| part.object.size_bytes < MIN_PART_BYTES) {
            return Err(s3_error!(EntityTooSmall));
        }
        Ok(parts)
    }
}

#[async_trait::async_trait]
impl S3 for Api {
    async fn create_bucket(
        &self,
        request: S3Request<dto::CreateBucketInput>,
    ) -> S3Result<S3Response<dto::CreateBucketOutput>> {
        let bucket = request.input.bucket;
        self.run_detached(0.0, |storage| storage.commit([Record::CreateBucket { bucket }])).await?;
        respond(Default::default())
    }

    async fn head_bucket(
        &self,
        request: S3Request<dto::HeadBucketInput>,
    ) -> S3Result<S3Response<dto::HeadBucketOutput>> {
        respond(self.with_bucket(&request.input.bucket, |_| Default::default())?)
    }

    async fn list_buckets(&self, _: S3Request<dto::ListBucketsInput>) -> S3Result<S3Response<dto::ListBucketsOutput>> {
        let describe_bucket = |name: &String| dto::Bucket {
            name: Some(name.clone()),
            creation_date: Some(SystemTime::UNIX_EPOCH.into()),
            ..Default::default()
        };
        let buckets = self.storage.lock_catalog().buckets.keys().map(describe_bucket).collect();
        respond(dto::ListBucketsOutput { buckets: Some(buckets), ..Default::default() })
    }

    async fn list_objects_v2(
        &self,
        request: S3Request<dto::ListObjectsV2Input>,
    ) -> S3Result<S3Response<dto::ListObjectsV2Output>> {
        respond(self.with_bucket(&request.input.bucket.clone(), |objects| list_objects(objects, request.input))?)
    }

    async fn list_objects(
        &self,
        request: S3Request<dto::ListObjectsInput>,
    ) -> S3Result<S3Response<dto::ListObjectsOutput>> {
        let page = self.list_objects_v2(request.map_input(Into::into)).await?.output;
        respond(dto::ListObjectsOutput {
            name: page.name,
            prefix: page.prefix,
            delimiter: page.delimiter,
            marker: page.start_after,
            max_keys: page.max_keys,
            contents: page.contents,
            common_prefixes: page.common_prefixes,
            is_truncated: page.is_truncated,
            next_marker: page.next_continuation_token,
            ..Default::default()
        })
    }

    async fn head_object(
        &self,
        request: S3Request<dto::HeadObjectInput>,
    ) -> S3Result<S3Response<dto::HeadObjectOutput>> {
        let object = self.find_object(&request.input.bucket, &request.input.key)?;
        respond(dto::HeadObjectOutput {
            content_length: Some(object.size_bytes as i64),
            e_tag: Some(format_etag(&object)),
            last_modified: Some(object.modified_at.into()),
            ..Default::default()
        })
    }

    async fn get_object(&self, request: S3Request<dto::GetObjectInput>) -> S3Result<S3Response<dto::GetObjectOutput>> {
        let input = request.input;
        // An overwrite removes the file, so it is opened under the catalog's lock.
        let open_object = |object: &Object| (object.clone(), self.storage.open_file(object));
        let opened_object = self.with_bucket(&input.bucket, |objects| objects.get(&input.key).map(open_object))?;
        let (object, file) = opened_object.ok_or_else(|| s3_error!(NoSuchKey))?;
        let range = input.range.map_or(Ok(0..object.size_bytes), |range| range.check(object.size_bytes))?;
        let file = file.map_err(convert_io_error)?;
        self.storage.counters.record_get(&input.key, range.end - range.start);
        respond(dto::GetObjectOutput {
            content_length: Some((range.end - range.start) as i64),
            content_range: input
                .range
                .map(|_| format!("bytes {}-{}/{}", range.start, range.end - 1, object.size_bytes)),
            e_tag: Some(format_etag(&object)),
            last_modified: Some(object.modified_at.into()),
            body: Some(self.stream_range(file, range)),
            ..Default::default()
        })
    }

    async fn put_object(&self, request: S3Request<dto::PutObjectInput>) -> S3Result<S3Response<dto::PutObjectOutput>> {
        let input = request.input;
        if input.if_match.is_some() || input.if_none_match.is_some() {
            return Err(s3_error!(NotImplemented, "conditional writes are not supported"));
        }
        let file = self.receive_body(&input.key, input.body, input.content_md5).await?;
        let object = self.publish_object(input.bucket, input.key, file).await?;
        respond(dto::PutObjectOutput { e_tag: Some(format_etag(&object)), ..Default::default() })
    }

    async fn copy_object(
        &self,
        request: S3Request<dto::CopyObjectInput>,
    ) -> S3Result<S3Response<dto::CopyObjectOutput>> {
        let input = request.input;
        let dto::CopySource::Bucket { bucket, key, .. } = input.copy_source else {
            return Err(s3_error!(NotImplemented, "the copy source must be a bucket and a key"));
        };
        let source = self.find_object(&bucket, &key)?;
        let file = self.run_detached(0.0, move |storage| storage.link_file(&source)).await?;
        self.storage.counters.record_copy();
        let object = self.publish_object(input.bucket, input.key, file).await?;
        let result = dto::CopyObjectResult {
            e_tag: Some(format_etag(&object)),
            last_modified: Some(object.modified_at.into()),
            ..Default::default()
        };
        respond(dto::CopyObjectOutput { copy_object_result: Some(result), ..Default::default() })
    }

    async fn delete_object(
        &self,
        request: S3Request<dto::DeleteObjectInput>,
    ) -> S3Result<S3Response<dto::DeleteObjectOutput>> {
        self.delete_keys(request.input.bucket, vec![request.input.key]).await?;
        respond(Default::default())
    }

    async fn delete_objects(
        &self,
        request: S3Request<dto::DeleteObjectsInput>,
    ) -> S3Result<S3Response<dto::DeleteObjectsOutput>> {
        let keys: Vec<_> = request.input.delete.objects.into_iter().map(|object| object.key).collect();
        self.delete_keys(request.input.bucket, keys.clone()).await?;
        let deleted = keys.into_iter().map(|key| dto::DeletedObject { key: Some(key), ..Default::default() });
        respond(dto::DeleteObjectsOutput { deleted: Some(deleted.collect()), ..Default::default() })
    }

    async fn create_multipart_upload(
        &self,
        request: S3Request<dto::CreateMultipartUploadInput>,
    ) -> S3Result<S3Response<dto::CreateMultipartUploadOutput>> {
        let (bucket, key) = (request.input.bucket, request.input.key);
        self.with_bucket(&bucket, |_| ())?;
        let upload_id = uuid::Uuid::new_v4().simple().to_string();
        let upload = Upload {
            bucket: bucket.clone(),
            key: key.clone(),
            initiated_at: SystemTime::now(),
            parts: BTreeMap::new(),
        };
        self.uploads.lock().insert(upload_id.clone(), upload);
        respond(dto::CreateMultipartUploadOutput {
            bucket: Some(bucket),
            key: Some(key),
            upload_id: Some(upload_id),
            ..Default::default()
        })
    }

    async fn upload_part(
        &self,
        request: S3Request<dto::UploadPartInput>,
    ) -> S3Result<S3Response<dto::UploadPartOutput>> {
        let input = request.input;
        let file = self.receive_body(&input.key, input.body, input.content_md5).await?;
        let e_tag = Some(format_etag(&file.object));
        let mut uploads = self.uploads.lock();
        let upload = uploads.get_mut(&input.upload_id).ok_or_else(|| s3_error!(NoSuchUpload))?;
        upload.parts.insert(input.part_number, Arc::new(file));
        respond(dto::UploadPartOutput { e_tag, ..Default::default() })
    }

    async fn complete_multipart_upload(
        &self,
        request: S3Request<dto::CompleteMultipartUploadInput>,
    ) -> S3Result<S3Response<dto::CompleteMultipartUploadOutput>> {
        let input = request.input;
        let parts = self.select_parts(&input)?;
        self.uploads.lock().remove(&input.upload_id);
        let concatenate_parts = move |storage: &Storage| {
            let mut contents: Box<dyn Read> = Box::new(io::empty());
            for part in &parts {
                contents = Box::new(contents.chain(part.open()?));
            }
            storage.write_file(contents)
        };
        let file = self.run_detached(0.0, concatenate_parts).await?;
        let object = self.publish_object(input.bucket.clone(), input.key.clone(), file).await?;
        respond(dto::CompleteMultipartUploadOutput {
            bucket: Some(input.bucket),
            key: Some(input.key),
            e_tag: Some(format_etag(&object)),
            ..Default::default()
        })
    }

    async fn abort_multipart_upload(
        &self,
        request: S3Request<dto::AbortMultipartUploadInput>,
    ) -> S3Result<S3Response<dto::AbortMultipartUploadOutput>> {
        self.uploads.lock().remove(&request.input.upload_id).ok_or_else(|| s3_error!(NoSuchUpload))?;
        respond(Default::default())
    }

    async fn list_multipart_uploads(
        &self,
        request: S3Request<dto::ListMultipartUploadsInput>,
    ) -> S3Result<S3Response<dto::ListMultipartUploadsOutput>> {
        let input = request.input;
        let prefix = input.prefix.as_deref().unwrap_or_default();
        let uploads = self.uploads.lock();
        let matches =
            uploads.iter().filter(|(_, upload)| upload.bucket == input.bucket && upload.key.starts_with(prefix));
        let uploads = matches.map(|(upload_id, upload)| dto::MultipartUpload {
            upload_id: Some(upload_id.clone()),
            key: Some(upload.key.clone()),
            initiated: Some(upload.initiated_at.into()),
            ..Default::default()
        });
        respond(dto::ListMultipartUploadsOutput {
            uploads: Some(uploads.collect()),
            is_truncated: Some(false),
            bucket: Some(input.bucket),
            ..Default::default()
        })
    }
}
