//! The S3 client, with what `object_store` lacks: error codes for HEAD, downloads that outlast a connection, listings that
//! stay within their prefix, and a listing of multipart uploads.

use std::any::Any;
use std::fmt;
use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use http::{Method, StatusCode};
use object_store::aws::{AmazonS3, AwsAuthorizer};
use object_store::client::{HttpRequestBody, HttpService};
use object_store::multipart::{MultipartStore, PartId};
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::signer::Signer;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartId, MultipartUpload, ObjectMeta, ObjectStore,
    ObjectStoreExt, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};
use serde::Deserialize;

use super::BulkStore;
use super::download::resume_after_failures;
use super::response::{is_argument_invalid, is_status_unavailable};
use super::transport::Transport;

pub(super) fn create_error(source: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> Error {
    Error::Generic { store: "S3", source: source.into() }
}

/// Returns the first unfinished multipart uploads under `prefix`. Only the client of `BulkOptions` can list them.
pub async fn list_uploads(store: &dyn BulkStore, prefix: &Path) -> Result<Vec<(Path, MultipartId)>> {
    match (store as &dyn Any).downcast_ref::<S3Store>() {
        Some(store) => store.list_uploads(prefix).await,
        None => Ok(Vec::new()),
    }
}

#[derive(Debug)]
pub(super) struct S3Store {
    objects: Arc<PrefixStore<AmazonS3>>,
    bucket: AmazonS3,
    prefix: Path,
    transport: Transport,
    /// `None` if requests are not signed.
    signing_region: Option<String>,
}

#[derive(Deserialize)]
struct UploadListing {
    #[serde(default, rename = "Upload")]
    uploads: Vec<ListedUpload>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct ListedUpload {
    key: String,
    upload_id: MultipartId,
}

impl S3Store {
    pub fn new(bucket: AmazonS3, prefix: Path, transport: Transport, signing_region: Option<String>) -> Self {
        Self {
            objects: Arc::new(PrefixStore::new(bucket.clone(), prefix.clone())),
            bucket,
            prefix,
            transport,
            signing_region,
        }
    }

    /// Returns the first page of the unfinished multipart uploads under `prefix`, or none if the service refuses the call.
    async fn list_uploads(&self, prefix: &Path) -> Result<Vec<(Path, MultipartId)>> {
        let full_prefix: Path = self.prefix.parts().chain(prefix.parts()).collect();
        // Only a presigned URL shows the bucket's address. Its query is replaced.
        let mut url = self.bucket.signed_url(Method::GET, &Path::default(), Duration::from_secs(1)).await?;
        url.query_pairs_mut().clear().append_pair("uploads", "").append_pair("prefix", &format!("{full_prefix}/"));
        let mut request = http::Request::get(url.as_str()).body(HttpRequestBody::empty()).map_err(create_error)?;
        if let Some(region) = &self.signing_region {
            let credential = self.bucket.credentials().get_credential().await?;
            AwsAuthorizer::new(&credential, "s3", region).try_authorize(&mut request, None)?;
        }
        let response = self.transport.call(request).await.map_err(create_error)?;
        let status = response.status();
        let body = response.into_body().bytes().await.map_err(create_error)?;
        if matches!(status, StatusCode::FORBIDDEN | StatusCode::METHOD_NOT_ALLOWED | StatusCode::NOT_IMPLEMENTED) {
            tracing::warn!(%status, "cannot list multipart uploads, which needs s3:ListBucketMultipartUploads");
            return Ok(Vec::new());
        }
        if !status.is_success() {
            return Err(create_error(format!("the listing of multipart uploads got status {status}")));
        }
        let listing: UploadListing = quick_xml::de::from_reader(&body[..]).map_err(create_error)?;
        let strip_prefix = |key| Some(Path::parse(key).ok()?.prefix_match(&self.prefix)?.collect());
        Ok(listing
            .uploads
            .into_iter()
            .filter_map(|upload| Some((strip_prefix(upload.key)?, upload.upload_id)))
            .collect())
    }
}

impl fmt::Display for S3Store {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.objects.fmt(formatter)
    }
}

#[async_trait]
impl ObjectStore for S3Store {
    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        if !options.head {
            return Ok(resume_after_failures(self.objects.clone(), path, self.objects.get_opts(path, options).await?));
        }
        match self.objects.get_opts(path, options).await {
            // The response to a HEAD has no body, and only the error code in the body tells `NoSuchKey` from a gateway's 404,
            // and `SlowDown` from an outage.
            Err(error) if matches!(error, Error::NotFound { .. }) || is_status_unavailable(&error) => {
                self.objects.get_opts(path, GetOptions::default()).await
            }
            result => result,
        }
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.list_with_offset(prefix, &Path::default())
    }

    /// An `offset` that precedes all keys under `prefix` is not sent, because SeaweedFS would list other keys, or none.
    fn list_with_offset(&self, prefix: Option<&Path>, offset: &Path) -> BoxStream<'static, Result<ObjectMeta>> {
        let (prefix, offset) = (prefix.cloned().unwrap_or_default(), offset.clone());
        let objects = match offset <= prefix {
            true => self.objects.list(Some(&prefix)),
            false => self.objects.list_with_offset(Some(&prefix), &offset),
        };
        objects
            .try_filter(move |object| ready(object.location.prefix_matches(&prefix) && object.location > offset))
            .boxed()
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.objects.list_with_delimiter(prefix).await
    }

    async fn put_opts(&self, path: &Path, payload: PutPayload, options: PutOptions) -> Result<PutResult> {
        self.objects.put_opts(path, payload, options).await
    }

    async fn put_multipart_opts(&self, path: &Path, options: PutMultipartOptions) -> Result<Box<dyn MultipartUpload>> {
        self.objects.put_multipart_opts(path, options).await
    }

    fn delete_stream(&self, paths: BoxStream<'static, Result<Path>>) -> BoxStream<'static, Result<Path>> {
        self.objects.delete_stream(paths)
    }

    async fn copy_opts(&self, source: &Path, target: &Path, options: CopyOptions) -> Result<()> {
        match self.objects.copy_opts(source, target, options).await {
            // For a missing source SeaweedFS answers `InvalidArgument`, not `NoSuchKey`. That code has other causes too.
            Err(error) if is_argument_invalid(&error) => self.head(source).await.and(Err(error)),
            result => result,
        }
    }
}

#[async_trait]
impl MultipartStore for S3Store {
    async fn create_multipart(&self, path: &Path) -> Result<MultipartId> {
        self.objects.create_multipart(path).await
    }

    async fn put_part(&self, path: &Path, id: &MultipartId, index: usize, data: PutPayload) -> Result<PartId> {
        self.objects.put_part(path, id, index, data).await
    }

    async fn complete_multipart(&self, path: &Path, id: &MultipartId, parts: Vec<PartId>) -> Result<PutResult> {
        self.objects.complete_multipart(path, id, parts).await
    }

    async fn abort_multipart(&self, path: &Path, id: &MultipartId) -> Result<()> {
        self.objects.abort_multipart(path, id).await
    }
}
