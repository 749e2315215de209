//! The HTTP server: the S3 API behind the request-level faults, and the `/_faults` and `/_stats` routes.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, ensure};
use axum::body::{Body, Bytes};
use axum::extract::{Path, Request, State};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, put};
use axum::serve::ListenerExt;
use axum::{Json, Router};
use s3s::service::{S3Service, S3ServiceBuilder};
use s3s::{S3Error, s3_error};
use tokio::net::TcpListener;

use crate::api::Api;
use crate::catalog::Record;
use crate::faults::{FaultSettings, Faults};
use crate::stats::{RequestCounters, Stats};
use crate::storage::Storage;
use crate::upstream::Upstream;

#[derive(Clone, Debug, clap::Args)]
pub struct S3Options {
    /// Directory that holds the objects
    #[arg(long, env = "QUIRELOG_DATA_DIR")]
    pub data_dir: PathBuf,
    /// Address of the S3 API
    #[arg(long, env = "QUIRELOG_LISTEN", default_value = "127.0.0.1:7420")]
    pub listen: SocketAddr,
    /// Bucket to create at start
    #[arg(long, env = "QUIRELOG_BULK_BUCKET", default_value = "quirelog")]
    pub bucket: String,
    /// Listen beyond loopback, although anyone who can connect can read and delete every object
    #[arg(long)]
    pub allow_unauthenticated_network: bool,
    /// For tests of another S3 server: forward requests to a new bucket there, with the credentials in AWS_ACCESS_KEY_ID and
    /// AWS_SECRET_ACCESS_KEY, and only inject faults. The bucket is never deleted
    #[arg(long, env = "QUIRELOG_S3_UPSTREAM", value_name = "URL")]
    pub upstream: Option<String>,
}

/// A bound listener and an open directory.
pub struct S3Server {
    listener: TcpListener,
    state: Arc<ServerState>,
}

enum Backend {
    Directory { service: S3Service, storage: Arc<Storage> },
    Upstream(Arc<Upstream>),
}

impl Backend {
    async fn open(options: S3Options, counters: Arc<RequestCounters>, faults: Arc<Faults>) -> anyhow::Result<Self> {
        if let Some(endpoint) = &options.upstream {
            let upstream = Upstream::connect(endpoint, &options.data_dir, options.bucket, counters, faults).await;
            return Ok(Self::Upstream(Arc::new(
                upstream.with_context(|| format!("cannot use --upstream {endpoint}"))?,
            )));
        }
        let storage = Storage::open(&options.data_dir, counters)
            .with_context(|| format!("cannot open data directory {}", options.data_dir.display()))?;
        storage.commit([Record::CreateBucket { bucket: options.bucket }])?;
        let storage = Arc::new(storage);
        Ok(Self::Directory { service: S3ServiceBuilder::new(Api::new(storage.clone(), faults)).build(), storage })
    }

    async fn get_stats(&self) -> Result<Stats, (StatusCode, String)> {
        match self {
            Self::Directory { storage, .. } => Ok(storage.get_stats()),
            Self::Upstream(upstream) => upstream.get_stats().await.map_err(describe_upstream_error),
        }
    }

    async fn handle_request(&self, request: Request) -> Response {
        match self {
            Self::Directory { service, .. } => match service.call(request.map(s3s::Body::http_body_unsync)).await {
                Ok(response) => response.map(Body::new),
                Err(_) => StatusCode::INTERNAL_SERVER_ERROR.into_response(),
            },
            Self::Upstream(upstream) => match upstream.clone().forward_request(request).await {
                Ok(response) => response.unwrap_or_else(|| render_error(s3_error!(NoSuchBucket))),
                Err(error) => describe_upstream_error(error).into_response(),
            },
        }
    }
}

fn describe_upstream_error(error: anyhow::Error) -> (StatusCode, String) {
    (StatusCode::BAD_GATEWAY, format!("{error:#}\n"))
}

struct ServerState {
    backend: Backend,
    counters: Arc<RequestCounters>,
    faults: Arc<Faults>,
    is_loopback: bool,
}

impl S3Server {
    pub async fn bind(options: S3Options) -> anyhow::Result<Self> {
        let is_loopback = options.listen.ip().is_loopback();
        ensure!(
            is_loopback || options.allow_unauthenticated_network,
            "--listen {} is not a loopback address, and the S3 emulator checks no credentials; \
             on a private test network, pass --allow-unauthenticated-network",
            options.listen
        );
        let (address, counters, faults) = (options.listen, Arc::<RequestCounters>::default(), Arc::new(Faults::new()));
        let backend = Backend::open(options, counters.clone(), faults.clone()).await?;
        let listener = quirelog_process::bind_listener(address)?;
        Ok(Self { listener, state: Arc::new(ServerState { backend, counters, faults, is_loopback }) })
    }

    pub fn local_address(&self) -> std::io::Result<SocketAddr> {
        self.listener.local_addr()
    }

    /// Serves until the future is dropped.
    pub async fn serve(self) -> anyhow::Result<()> {
        let router = Router::new()
            .route("/_faults", put(replace_faults).get(get_faults))
            .route("/_stats", get(get_stats))
            .route("/_stats/get_bytes/{key_part}", get(sum_get_bytes))
            .route("/healthz", get(async || "ok\n"))
            .route("/readyz", get(async || "ok\n"))
            .route("/metrics", get(render_metrics))
            .fallback(handle_s3_request)
            .layer(axum::middleware::map_request_with_state(self.state.clone(), refuse_foreign_host))
            .with_state(self.state);
        let listener = self.listener.tap_io(|stream| {
            if let Err(error) = stream.set_nodelay(true) {
                tracing::warn!(%error, "cannot set TCP_NODELAY");
            }
        });
        Ok(axum::serve(listener, router).await?)
    }
}

/// Keeps a web page from reaching a loopback emulator, across origins or through DNS rebinding.
async fn refuse_foreign_host(
    State(state): State<Arc<ServerState>>,
    request: Request,
) -> Result<Request, (StatusCode, &'static str)> {
    let host = request.headers().get(header::HOST).and_then(|host| host.to_str().ok());
    let is_foreign_host = state.is_loopback && !host.is_none_or(quirelog_process::is_loopback_authority);
    if is_foreign_host || request.headers().contains_key(header::ORIGIN) {
        return Err((StatusCode::FORBIDDEN, "requests must have a loopback Host and no Origin header\n"));
    }
    Ok(request)
}

async fn replace_faults(
    State(state): State<Arc<ServerState>>,
    body: Bytes,
) -> Result<Json<FaultSettings>, (StatusCode, String)> {
    let settings = serde_json::from_slice::<FaultSettings>(&body)
        .map_err(|error| error.to_string())
        .and_then(|settings| settings.validate().map(|()| settings))
        .map_err(|message| (StatusCode::BAD_REQUEST, message))?;
    state.faults.replace_settings(settings);
    Ok(Json(settings))
}

async fn get_faults(State(state): State<Arc<ServerState>>) -> Json<FaultSettings> {
    Json(state.faults.settings())
}

async fn get_stats(State(state): State<Arc<ServerState>>) -> Result<Json<Stats>, (StatusCode, String)> {
    state.backend.get_stats().await.map(Json)
}

async fn sum_get_bytes(State(state): State<Arc<ServerState>>, Path(key_part): Path<String>) -> Json<u64> {
    Json(state.counters.sum_get_bytes(&key_part))
}

async fn render_metrics(State(state): State<Arc<ServerState>>) -> Result<String, (StatusCode, String)> {
    let stats = serde_json::json!(state.backend.get_stats().await?);
    Ok(stats.as_object().into_iter().flatten().map(|(name, value)| format!("quirelog_s3_{name} {value}\n")).collect())
}

async fn handle_s3_request(State(state): State<Arc<ServerState>>, mut request: Request) -> Response {
    let settings = state.faults.settings();
    if settings.outage {
        return render_error(s3_error!(ServiceUnavailable, "injected outage"));
    }
    settings.wait_for_latency().await;
    if rand::random_bool(settings.error_rate) {
        return render_error(s3_error!(SlowDown, "injected error"));
    }
    // `s3s` decodes a chunked upload only while it verifies the signature, and would otherwise store the framing.
    if request.headers().get("x-amz-content-sha256").is_some_and(|hash| hash.as_bytes().starts_with(b"STREAMING-")) {
        return render_error(s3_error!(NotImplemented, "aws-chunked uploads are not supported"));
    }
    request.headers_mut().remove(header::AUTHORIZATION);
    let response = state.backend.handle_request(request).await;
    if rand::random_bool(settings.drop_response_rate) {
        // The server drops this future when the client closes the connection.
        std::future::pending::<()>().await;
    }
    response
}

fn render_error(error: S3Error) -> Response {
    let response = error.to_http_response();
    response.map_or_else(|_| StatusCode::INTERNAL_SERVER_ERROR.into_response(), |response| response.map(Body::new))
}
