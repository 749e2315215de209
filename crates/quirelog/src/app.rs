//! The entry point of an application that embeds the engine.

use std::io::Read;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context as _;
use quirelog_engine::clock::CheckedClock;
use quirelog_http::security::Security;
use quirelog_protocol::net::TcpTransport;
use quirelog_protocol::{StoreClient, StoreClientConfig};
use quirelog_workflow::Registry;
use quirelog_workflow_rust::{Context, add_workflow, create_registry};
use rand::seq::SliceRandom;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::runtime::{Builder, Handle, Runtime};

use crate::Migration;
use crate::options::ServeOptions;
use crate::server::Server;

/// For Valgrind, which ends a program whose processes share memory.
#[cfg(target_os = "linux")]
const NO_EXIT_HELPER_VARIABLE: &str = "QUIRELOG_NO_EXIT_HELPER";
const CONNECT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// An idle thread keeps the allocator's pages that it owns. The pool hands out tasks in rotation, so with tokio's 10 s a
/// trickle of tasks kept every thread of the largest burst alive. See journal/serving-memory.md.
const BLOCKING_THREAD_KEEP_ALIVE: Duration = Duration::from_millis(20);

/// The start of an executable holds the offsets of its sections, and the linker's hash of its content.
const BUILD_ID_SOURCE_BYTES: u64 = 1 << 20;

/// A serving process, with the workflows that it can run and the migrations of its sessions.
pub struct App {
    pub(crate) registry: Registry,
}

impl Default for App {
    fn default() -> Self {
        Self { registry: create_registry() }
    }
}

/// Runs a Quirelog serving process with this application's workflows.
#[derive(clap::Parser)]
struct CommandLine {
    #[command(flatten)]
    options: ServeOptions,
}

impl App {
    pub fn new() -> Self {
        Self::default()
    }

    /// Registers `function` as the workflow `name`. Its input and output travel as JSON.
    ///
    /// # Panics
    ///
    /// If `name` is already registered.
    pub fn workflow<I, O, F>(
        mut self,
        name: &str,
        function: impl Fn(Context, I) -> F + Clone + Send + Sync + 'static,
    ) -> Self
    where
        I: DeserializeOwned + Send,
        O: Serialize,
        F: Future<Output = crate::Result<O>> + Send,
    {
        add_workflow(&mut self.registry, name, function);
        self
    }

    /// Registers `migration` under the number `version`. Each session runs it once, before its next step.
    ///
    /// # Panics
    ///
    /// Unless the calls have the versions 1, 2, 3 and so on, in that order.
    pub fn migration(mut self, version: u32, migration: Migration) -> Self {
        let expected_version = self.registry.migrations.len() + 1;
        assert!(
            version as usize == expected_version,
            "migration {version} is out of order: expected {expected_version}"
        );
        Arc::make_mut(&mut self.registry.migrations).push(migration.0);
        self
    }

    /// Sets the `application_version` that `quirelog cluster status` shows for this process.
    pub fn version(mut self, version: &str) -> Self {
        self.registry.release.application_version = Some(version.to_owned());
        self
    }

    /// Serves until SIGINT or SIGTERM, with the options on the process's command line.
    pub fn serve(self) -> ExitCode {
        self.serve_with(quirelog_process::parse_options::<CommandLine>().options)
    }

    /// Serves until SIGINT or SIGTERM.
    pub fn serve_with(self, options: ServeOptions) -> ExitCode {
        quirelog_process::init_queued_logging();
        quirelog_process::install_metrics();
        #[cfg(target_os = "linux")]
        if std::env::var_os(NO_EXIT_HELPER_VARIABLE).is_none()
            && let Err(error) = quirelog_allocator::start_exit_helper()
        {
            tracing::info!(%error, "cannot start the exit helper, so a crash of this process is noticed later");
        }
        #[cfg(target_os = "linux")]
        if options.uses_huge_pages()
            && let Err(error) = quirelog_allocator::start_huge_page_thread()
        {
            tracing::info!(%error, "cannot start the thread that maps huge pages");
        }
        quirelog_process::report_exit(self.run_on_own_runtime(options))
    }

    fn run_on_own_runtime(self, options: ServeOptions) -> anyhow::Result<()> {
        let thread_count = options.threads.map_or_else(std::thread::available_parallelism, Ok)?;
        let workers = Builder::new_multi_thread()
            .worker_threads(thread_count.get())
            .thread_keep_alive(BLOCKING_THREAD_KEEP_ALIVE)
            .enable_all()
            .build()?;
        workers.spawn(quirelog_watchdog::suspend_spare_workers(options.min_active_threads));
        run_before_exit(workers, async { self.run(options, quirelog_process::wait_for_shutdown_signal()).await })
    }

    /// Serves on the caller's multi-threaded tokio runtime until `shutdown_signal` resolves, and then hands the sessions
    /// over. It reads no argument, handles only [fatal signals](crate::workflow#code-that-ends-its-process), installs no logger and ignores the options for threads.
    ///
    /// Dropping the future stops the process's part in the cluster as a crash would.
    pub async fn run(mut self, options: ServeOptions, shutdown_signal: impl Future<Output = ()>) -> anyhow::Result<()> {
        anyhow::ensure!(quirelog_engine::task::can_block(), "App::run needs a multi-threaded tokio runtime");
        anyhow::ensure!(!options.stores.is_empty(), "options.stores is empty");
        quirelog_process::install_metrics();
        quirelog_process::reserve_descriptors();
        self.registry.release.build_id =
            compute_build_id().inspect_err(|error| tracing::warn!(%error, "cannot read the executable")).ok();
        let heartbeats = DedicatedRuntime::start("heartbeat")?;
        let archivers = DedicatedRuntime::start("archiver")?;
        let (heartbeat_runtime, mut shutdown_signal) = (&heartbeats.handle, std::pin::pin!(shutdown_signal));
        let security = Security::load(&options.tls, options.tokens.as_deref())?;
        security.check_listen_address(options.listen)?;
        let listener = quirelog_process::bind_listener(options.listen)?;
        let mut config = options.build_config(listener.local_addr()?)?;
        let bulk = options.bulk.build_store().context("invalid bulk storage options")?;
        config.bulk_location = Some(options.bulk.get_location()?);
        config.build_id = Some(self.registry.release.build_id.clone().unwrap_or_default());
        let transport = Arc::new(TcpTransport::new(&options.tls)?);

        let mut server = Server::listen(listener, &config.limits, security)?;
        let join_cluster = async {
            let store_config = StoreClientConfig {
                is_receipt_sync_strict: options.strict_receipts,
                read_busy_time: quirelog_watchdog::read_mean_busy_time,
                ..StoreClientConfig::new(options.stores.clone())
            };
            let heartbeat_client = heartbeat_runtime.spawn(connect_store(transport.clone(), store_config)).await?;
            let clock = CheckedClock::start(transport, heartbeat_client.watch_map()).await;
            let store = Arc::new(heartbeat_client.fork_client());
            let archiver_client = {
                let _context = archivers.handle.enter();
                heartbeat_client.fork_client()
            };
            config.archiver_channel = Some((archivers.handle.clone(), Arc::new(archiver_client)));
            config.heartbeat_channel = Some((heartbeat_runtime.clone(), Arc::new(heartbeat_client)));
            let (name, url) = (config.name.clone(), config.url.clone());
            server.join_cluster(self, store, bulk, clock, config).await?;
            tracing::info!(name, url, "serving");
            anyhow::Ok(())
        };
        tokio::select! {
            result = join_cluster => result?,
            () = &mut shutdown_signal => return Ok(()),
        }
        shutdown_signal.await;
        tracing::info!("handing sessions over");
        server.stop().await;
        Ok(())
    }
}

/// A step that is still on a blocking thread can no longer commit, so the exit does not wait for it. `runtime` is leaked,
/// because that thread would panic if it polled a timer after the runtime's shutdown.
fn run_before_exit<T>(runtime: Runtime, future: impl Future<Output = T>) -> T {
    let result = runtime.block_on(future);
    std::mem::forget(runtime);
    result
}

/// A runtime that SQL cannot starve. Unlike a `Runtime`, it may be dropped in async code.
struct DedicatedRuntime {
    handle: Handle,
    runtime: Option<Runtime>,
}

impl DedicatedRuntime {
    fn start(thread_name: &str) -> std::io::Result<Self> {
        let runtime = Builder::new_multi_thread().worker_threads(1).thread_name(thread_name).enable_all().build()?;
        Ok(Self { handle: runtime.handle().clone(), runtime: Some(runtime) })
    }
}

impl Drop for DedicatedRuntime {
    fn drop(&mut self) {
        let runtime = self.runtime.take();
        quirelog_process::join_in_background(move || drop(runtime));
    }
}

fn compute_build_id() -> std::io::Result<String> {
    let (file, mut bytes) = (std::fs::File::open(std::env::current_exe()?)?, Vec::new());
    let size_bytes = file.metadata()?.len();
    file.take(BUILD_ID_SOURCE_BYTES).read_to_end(&mut bytes)?;
    Ok(format!("{:016x}", xxhash_rust::xxh3::xxh3_64_with_seed(&bytes, size_bytes)))
}

/// Waits for the store, which may start later than this process.
async fn connect_store(transport: Arc<TcpTransport>, mut config: StoreClientConfig) -> StoreClient {
    // Spreads the first downloads of the cluster map over the store nodes.
    config.seeds.shuffle(&mut rand::rng());
    loop {
        match StoreClient::connect(transport.clone(), config.clone()).await {
            Ok(client) => return client,
            Err(error) => tracing::warn!(%error, "waiting for the store nodes"),
        }
        tokio::time::sleep(CONNECT_RETRY_DELAY).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blocking_read_can_wait_for_a_timer_until_the_process_exits() {
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let handle = run_before_exit(runtime, async { Handle::current() });
        let read = std::thread::spawn(move || handle.block_on(async { tokio::time::sleep(CONNECT_RETRY_DELAY).await }));
        assert!(read.join().is_ok());
    }
}
