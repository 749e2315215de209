//! The HTTP client below `object_store`. It follows no redirect, gives unsigned uploads a checksum, records the progress of
//! transfers, and fails a request whose response did not come from S3.

use std::net::SocketAddr;
use std::time::Duration;

use async_trait::async_trait;
use base64::prelude::{BASE64_STANDARD, Engine};
use futures::{StreamExt, TryStreamExt, stream};
use http::header::{AUTHORIZATION, CONTENT_LENGTH};
use http::{HeaderValue, Method};
use http_body_util::BodyExt;
use md5::{Digest, Md5};
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpRequestBody, HttpResponse, HttpResponseBody,
    HttpService,
};
use object_store::{ClientConfigKey, ClientOptions};

use super::progress::Progress;
use super::response::ExpectedResponse;

/// An upload records its progress each time that the connection takes this much.
const UPLOAD_CHUNK_BYTES: usize = 64 << 10;

type BoxError = Box<dyn std::error::Error + Send + Sync>;

/// Clones share their connections.
#[derive(Clone, Debug)]
pub(super) struct Transport(reqwest::Client);

impl Transport {
    /// `get_option` returns the value of one of `object_store`'s client options, which the environment can set.
    pub fn new(get_option: impl Fn(ClientConfigKey) -> Option<String>) -> Result<Self, BoxError> {
        let is_enabled = |key| {
            get_option(key).is_some_and(|value| matches!(&*value.to_lowercase(), "1" | "true" | "on" | "yes" | "y"))
        };
        let mut builder = reqwest::Client::builder()
            .redirect(reqwest::redirect::Policy::none())
            .https_only(!is_enabled(ClientConfigKey::AllowHttp))
            .danger_accept_invalid_certs(is_enabled(ClientConfigKey::AllowInvalidCertificates))
            .user_agent(get_option(ClientConfigKey::UserAgent).unwrap_or_else(|| "quirelog".into()))
            .no_gzip()
            .no_brotli()
            .no_zstd()
            .no_deflate();
        if is_enabled(ClientConfigKey::Http2Only) {
            builder = builder.http2_prior_knowledge();
        } else if is_enabled(ClientConfigKey::Http1Only) {
            builder = builder.http1_only();
        }
        if is_enabled(ClientConfigKey::RandomizeAddresses) {
            builder = builder.dns_resolver(ShufflingResolver);
        }
        if let Some(value) = get_option(ClientConfigKey::PoolIdleTimeout) {
            builder = builder.pool_idle_timeout(Duration::from(value.parse::<humantime::Duration>()?));
        }
        if let Some(value) = get_option(ClientConfigKey::PoolMaxIdlePerHost) {
            builder = builder.pool_max_idle_per_host(value.parse()?);
        }
        let mut certificates = Vec::new();
        if let Some(url) = get_option(ClientConfigKey::ProxyUrl) {
            let excluded_hosts = get_option(ClientConfigKey::ProxyExcludes);
            let excluded_hosts = excluded_hosts.and_then(|hosts| reqwest::NoProxy::from_string(&hosts));
            builder = builder.proxy(reqwest::Proxy::all(url)?.no_proxy(excluded_hosts));
            if let Some(pem) = get_option(ClientConfigKey::ProxyCaCertificate) {
                certificates.push(reqwest::Certificate::from_pem(pem.as_bytes())?);
            }
        }
        builder = match is_enabled(ClientConfigKey::NoSystemCertificates) {
            true => builder.tls_certs_only(certificates),
            false => builder.tls_certs_merge(certificates),
        };
        Ok(Self(builder.build()?))
    }
}

impl HttpConnector for Transport {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.clone()))
    }
}

#[async_trait]
impl HttpService for Transport {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let (progress, expected_response) = (Progress::get_current(), ExpectedResponse::from_request(&request));
        let (parts, body) = request.into_parts();
        let mut headers = parts.headers;
        // A signature covers the hash of the payload, which S3 then verifies.
        if parts.method == Method::PUT && body.content_length() > 0 && !headers.contains_key(AUTHORIZATION) {
            headers.insert("content-md5", compute_content_md5(body.clone()).await?);
        }
        let body = match body.content_length() {
            0 => reqwest::Body::from(""),
            size_bytes => {
                headers.insert(CONTENT_LENGTH, size_bytes.into());
                split_upload(body, progress.clone())
            }
        };
        let request = self.0.request(parts.method, parts.uri.to_string()).headers(headers).body(body);
        let response = http::Response::from(request.send().await.map_err(convert_error)?);
        progress.record_transfer();
        let observe_body = |body: reqwest::Body| {
            HttpResponseBody::new(body.map_err(convert_error).map_frame(move |frame| {
                progress.record_transfer();
                frame
            }))
        };
        expected_response.check_response(response.map(observe_body)).await
    }
}

/// It yields after each chunk, because an upload of 32 MiB would hold a thread that runs steps for 50 ms.
async fn compute_content_md5(body: HttpRequestBody) -> Result<HeaderValue, HttpError> {
    let (mut frames, mut hasher) = (body.into_data_stream(), Md5::new());
    while let Some(frame) = frames.try_next().await? {
        for chunk in frame.chunks(UPLOAD_CHUNK_BYTES) {
            hasher.update(chunk);
            tokio::task::yield_now().await;
        }
    }
    Ok(HeaderValue::try_from(BASE64_STANDARD.encode(hasher.finalize())).expect("base64 is a valid header value"))
}

fn split_upload(body: HttpRequestBody, progress: Progress) -> reqwest::Body {
    let split_frame = |frame: bytes::Bytes| {
        let (size_bytes, offsets) = (frame.len(), (0..frame.len()).step_by(UPLOAD_CHUNK_BYTES));
        stream::iter(offsets.map(move |offset| frame.slice(offset..size_bytes.min(offset + UPLOAD_CHUNK_BYTES))))
            .map(Ok::<_, HttpError>)
    };
    let chunks = body.into_data_stream().map_ok(split_frame).try_flatten();
    reqwest::Body::wrap_stream(chunks.inspect(move |_| progress.record_transfer()))
}

/// The message has the causes, which say what failed, and not the URL, which may be signed.
fn convert_error(error: reqwest::Error) -> HttpError {
    let error = error.without_url();
    let causes = std::iter::successors(Some(&error as &dyn std::error::Error), |error| error.source());
    let message = causes.map(ToString::to_string).collect::<Vec<_>>().join(": ");
    HttpError::new_boxed(HttpErrorKind::Unknown, message.into())
}

/// Spreads the connections over all addresses of the endpoint, as `object_store`'s own client does.
struct ShufflingResolver;

impl reqwest::dns::Resolve for ShufflingResolver {
    fn resolve(&self, name: reqwest::dns::Name) -> reqwest::dns::Resolving {
        Box::pin(async move {
            let mut addresses: Vec<SocketAddr> = tokio::net::lookup_host((name.as_str(), 0)).await?.collect();
            addresses.sort_by_cached_key(|_| quirelog_random::draw_value::<u64>());
            Ok(Box::new(addresses.into_iter()) as reqwest::dns::Addrs)
        })
    }
}
