//! Spreads one bucket over several S3 emulators by the hash of each key, because one machine cannot serve a large cluster.
//!
//! A router has no state, so each machine runs its own, and an object's bytes cross the network once.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::{Context, ensure};
use axum::body::{Body, Bytes};
use axum::http::request::Parts;
use axum::http::{self, HeaderValue, Method, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::serve::ListenerExt;
use futures::future::try_join_all;
use percent_encoding::percent_decode_str;
use xxhash_rust::xxh3::xxh3_64;

const COPY_SOURCE: &str = "x-amz-copy-source";
/// Each emulator keeps the sources of its copies under this prefix, by their ETag. Its own copies are hard links, so many
/// clones of one ledger take the space of one on each emulator.
const COPY_SOURCE_PREFIX: &str = "_copy-sources/";

#[derive(clap::Args)]
pub struct BulkRouterOptions {
    /// A loopback address for the S3 API
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:7421")]
    listen: SocketAddr,
    /// The emulators, separated by commas. All routers need the same order
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',', required = true)]
    backends: Vec<String>,
}

pub async fn run_bulk_router(options: BulkRouterOptions) -> anyhow::Result<()> {
    ensure!(options.listen.ip().is_loopback(), "--listen {} is not a loopback address", options.listen);
    serve_bulk_router(quirelog_process::bind_listener(options.listen)?, options.backends).await
}

pub async fn serve_bulk_router(listener: tokio::net::TcpListener, backends: Vec<String>) -> anyhow::Result<()> {
    let client = reqwest::Client::builder().no_proxy().tls_certs_only([]).build()?;
    let router = Arc::new(BulkRouter { client, backends });
    let respond = async move |request: Parts, body: Bytes| match router.route_request(request, body).await {
        Ok(response) => response,
        Err(error) => (StatusCode::BAD_GATEWAY, format!("{error:#}")).into_response(),
    };
    let service = axum::Router::new().fallback(respond).layer(axum::extract::DefaultBodyLimit::disable());
    Ok(axum::serve(listener.tap_io(|stream| drop(stream.set_nodelay(true))), service).await?)
}

struct BulkRouter {
    client: reqwest::Client,
    backends: Vec<String>,
}

impl BulkRouter {
    async fn route_request(&self, request: Parts, body: Bytes) -> anyhow::Result<Response> {
        let path = request.uri.path().trim_matches('/');
        if path.starts_with('_') || !path.contains('/') {
            return self.broadcast_request(&request, body).await;
        }
        let backend = self.find_backend(path);
        let response = match request.headers.get(COPY_SOURCE) {
            Some(source) => self.copy_object(backend, &request, source.to_str()?.trim_start_matches('/')).await?,
            None => self.build_request(backend, &request).body(body).send().await?,
        };
        Ok(convert_response(response))
    }

    /// `path` is the percent-encoded bucket and key.
    fn find_backend(&self, path: &str) -> &str {
        let hash = xxh3_64(&percent_decode_str(path).collect::<Vec<_>>());
        &self.backends[(hash % self.backends.len() as u64) as usize]
    }

    fn build_request(&self, backend: &str, request: &Parts) -> reqwest::RequestBuilder {
        let url = format!("http://{backend}{}", request.uri);
        self.client.request(request.method.clone(), url).headers(request.headers.clone())
    }

    async fn copy_object(&self, backend: &str, request: &Parts, source: &str) -> anyhow::Result<reqwest::Response> {
        let source_url = format!("http://{}/{source}", self.find_backend(source));
        let head = self.client.head(&source_url).send().await?;
        let Some(etag) = head.headers().get(header::ETAG) else {
            // The reply to a HEAD lacks the error's code.
            return Ok(self.client.get(&source_url).send().await?);
        };
        let bucket = source.split('/').next().unwrap_or_default();
        let local_source = format!("{bucket}/{COPY_SOURCE_PREFIX}{}", etag.to_str()?.trim_matches('"'));
        let mut copy_request = request.clone();
        copy_request.headers.insert(COPY_SOURCE, HeaderValue::from_str(&local_source)?);
        let local_url = format!("http://{backend}/{local_source}");
        // An emulator's copy fails while another router's upload replaces its source.
        loop {
            let response = self.build_request(backend, &copy_request).send().await?;
            if response.status() != StatusCode::NOT_FOUND {
                return Ok(response);
            }
            if self.client.head(&local_url).send().await?.status() == StatusCode::NOT_FOUND {
                let download = self.client.get(&source_url).send().await?.error_for_status()?;
                ensure!(download.headers().get(header::ETAG) == Some(etag), "{source} changed during its copy");
                self.client.put(&local_url).body(download.bytes().await?).send().await?.error_for_status()?;
            }
        }
    }

    /// For listings, deletes of several keys, and the emulator's own routes.
    async fn broadcast_request(&self, request: &Parts, body: Bytes) -> anyhow::Result<Response> {
        let requests =
            self.backends.iter().map(|backend| self.build_request(backend, request).body(body.clone()).send());
        let mut responses = try_join_all(requests).await?;
        let failed_index = responses.iter().position(|response| !response.status().is_success());
        let path = request.uri.path();
        if failed_index.is_some() || request.method != Method::GET || path == "/_faults" || path == "/readyz" {
            return Ok(convert_response(responses.swap_remove(failed_index.unwrap_or(0))));
        }
        let bodies = try_join_all(responses.into_iter().map(reqwest::Response::text)).await?;
        let body = if path.starts_with("/_stats") {
            sum_stats(&bodies)?
        } else if bodies[0].contains("<ListMultipartUploadsResult") {
            merge_upload_listings(&bodies)
        } else {
            merge_listings(&bodies)?
        };
        Ok(body.into_response())
    }
}

fn convert_response(response: reqwest::Response) -> Response {
    http::Response::from(response).map(Body::new)
}

/// Each body is a number, or an object of numbers.
fn sum_stats(bodies: &[String]) -> anyhow::Result<String> {
    if let Ok(total) = bodies.iter().map(|body| body.parse::<u64>()).sum::<Result<u64, _>>() {
        return Ok(total.to_string());
    }
    let mut totals = BTreeMap::<String, u64>::new();
    for body in bodies {
        for (name, value) in serde_json::from_str::<BTreeMap<String, u64>>(body)? {
            *totals.entry(name).or_default() += value;
        }
    }
    Ok(serde_json::to_string(&totals)?)
}

fn iterate_elements<'a>(xml: &'a str, tag: &str) -> impl Iterator<Item = &'a str> + use<'a> {
    let end_tag = format!("</{tag}>");
    let parts: Vec<_> = xml.split(&format!("<{tag}>")).skip(1).collect();
    parts.into_iter().filter_map(move |part| Some(part.split_once(&end_tag)?.0))
}

fn merge_upload_listings(bodies: &[String]) -> String {
    let uploads = bodies.iter().flat_map(|body| iterate_elements(body, "Upload"));
    let elements: String = uploads.map(|upload| format!("<Upload>{upload}</Upload>")).collect();
    format!("<ListMultipartUploadsResult>{elements}</ListMultipartUploadsResult>")
}

/// The emulator's continuation token is the last name of its page, and the benchmark's keys have no escaped character. The merged
/// page ends with the earliest token, since only up to there does it have the names of every emulator.
fn merge_listings(bodies: &[String]) -> anyhow::Result<String> {
    let last_name = bodies.iter().flat_map(|body| iterate_elements(body, "NextContinuationToken")).min();
    let mut xml = format!("<ListBucketResult><IsTruncated>{}</IsTruncated>", last_name.is_some());
    xml.extend(last_name.map(|name| format!("<NextContinuationToken>{name}</NextContinuationToken>")));
    for (tag, name_tag) in [("Contents", "Key"), ("CommonPrefixes", "Prefix")] {
        let mut elements = BTreeMap::new();
        for element in bodies.iter().flat_map(|body| iterate_elements(body, tag)) {
            elements
                .insert(iterate_elements(element, name_tag).next().context("a listed element has no name")?, element);
        }
        elements.retain(|name, _| {
            !name.starts_with(COPY_SOURCE_PREFIX) && last_name.is_none_or(|last_name| *name <= last_name)
        });
        xml.extend(elements.values().map(|element| format!("<{tag}>{element}</{tag}>")));
    }
    Ok(xml + "</ListBucketResult>")
}
