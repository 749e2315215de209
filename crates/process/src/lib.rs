//! What every Quirelog process shares: options, logging, metrics and signals.

mod descriptors;
mod logging;
mod metric_descriptions;
mod options;
mod resource_limits;
mod resources;
mod stage_timer;
mod text_file;
mod threads;

use std::fs::DirBuilder;
use std::io;
use std::net::SocketAddr;
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;
use std::sync::OnceLock;
use std::time::Duration;

pub use descriptors::{get_descriptor_limit, reserve_descriptors};
pub use logging::{init_logging, init_queued_logging, report_exit};
pub use metric_descriptions::METRIC_DESCRIPTIONS;
pub use metrics_exporter_prometheus::PrometheusHandle;
use metrics_exporter_prometheus::{Matcher, PrometheusBuilder};
pub use options::{describe_toml_error, parse_duration, parse_options, parse_size_bytes, try_parse_options};
pub use resource_limits::{read_memory_limit_bytes, read_thread_limit};
pub use stage_timer::{STAGE_METRIC_NAME, STAGE_NAMES, Stage, StageTimer};
pub use text_file::read_text_file;
pub use threads::join_in_background;
use tokio::net::{TcpListener, TcpSocket};
use tokio::signal::unix::{SignalKind, signal};

const LATENCY_BUCKETS_S: [f64; 14] =
    [0.0005, 0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 2.5, 10.0, 60.0];
/// After a failover, a whole cluster's clients connect at once. The usual backlog of 128 would drop or degrade them.
const LISTEN_BACKLOG: u32 = 4_096;
const METRICS_UPKEEP_INTERVAL: Duration = Duration::from_secs(2);

/// Installs the process's Prometheus recorder on the first call. Call it before any metric handle is created.
pub fn install_metrics() -> &'static PrometheusHandle {
    static HANDLE: OnceLock<PrometheusHandle> = OnceLock::new();
    HANDLE.get_or_init(|| {
        let builder = PrometheusBuilder::new().set_buckets(&LATENCY_BUCKETS_S).and_then(|builder| {
            builder.set_buckets_for_metric(Matcher::Full(STAGE_METRIC_NAME.into()), &stage_timer::STAGE_BUCKETS_S)
        });
        let recorder = builder.expect("no bucket list is empty").build_recorder();
        let handle = recorder.handle();
        // An application's own recorder, if it installed one, receives the metrics instead.
        let _ = metrics::set_global_recorder(recorder);
        metric_descriptions::describe_metrics();
        // Histograms buffer every sample until upkeep, so without it memory grows between scrapes.
        let upkeep_handle = handle.clone();
        std::thread::spawn(move || {
            loop {
                resources::record_resource_usage();
                std::thread::sleep(METRICS_UPKEEP_INTERVAL);
                upkeep_handle.run_upkeep();
            }
        });
        handle
    })
}

/// Handles SIGINT and SIGTERM from this call on, and resolves at the first one. Needs a tokio runtime.
pub fn wait_for_shutdown_signal() -> impl Future<Output = ()> + Send {
    let mut interrupt = signal(SignalKind::interrupt()).expect("SIGINT can be handled");
    let mut terminate = signal(SignalKind::terminate()).expect("SIGTERM can be handled");
    async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    }
}

/// Needs a tokio runtime. An error names `address`.
pub fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let bind = || {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        socket.listen(LISTEN_BACKLOG)
    };
    bind().map_err(|error| io::Error::new(error.kind(), format!("cannot listen on {address}: {error}")))
}

/// Creates `path` and its missing parents, closed to other users. An existing directory keeps its mode.
pub fn create_private_directory(path: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(path)
}

/// Whether a `Host` header, with or without a port, is `localhost` or a loopback address.
pub fn is_loopback_authority(authority: &str) -> bool {
    authority.parse::<http::uri::Authority>().is_ok_and(|authority| {
        let host = authority.host();
        host.eq_ignore_ascii_case("localhost")
            || host.trim_matches(['[', ']']).parse::<std::net::IpAddr>().is_ok_and(|address| address.is_loopback())
    })
}
