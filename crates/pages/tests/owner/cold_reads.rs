//! SQL on a cold database that grew by inserts takes few sequential round trips to bulk storage.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use quirelog_format::{PageNumber, PageSource, WorkflowSummary};
use quirelog_pages::read::DiskCacheConfig;
use quirelog_pages::{BlockingSource, PagesConfig, View};
use quirelog_sqlite::rusqlite::types::Value;
use quirelog_sqlite::{ConnectionPool, Limits, PoolOptions};
use tokio_util::sync::CancellationToken;

use crate::fixture::{Cluster, create_config};

const ROW_COUNT: i64 = 30_000;
/// About 12,000 pages in 3,000 blocks. The cases take several hundred round trips if they read one page at a time.
const CREATE_LEDGER_SQL: &str = "
    CREATE TABLE invoice (id TEXT PRIMARY KEY, customer INTEGER, cents INTEGER, memo TEXT);
    CREATE INDEX invoice_by_customer ON invoice (customer);
    WITH RECURSIVE s(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < 30000)
    INSERT INTO invoice SELECT printf('%032x', n * 2654435761 % 4294967291), n * 7919 % 101, n, hex(randomblob(40)) FROM s";
const MAX_ROUND_TRIP_COUNT: usize = 200;

fn create_pool() -> ConnectionPool {
    ConnectionPool::new(PoolOptions { page_size: 512, cache_size_bytes: 64 << 10, ..PoolOptions::default() })
}

fn create_cold_config() -> PagesConfig {
    let mut config = create_config();
    config.max_bulk_pack_bytes = 2 << 20;
    config.read.scan_request_bytes = 64 << 10;
    config.read.fill_cluster_bytes_per_s = 0;
    config.read.bulk.hedged_read_share = 0.0;
    config
}

async fn create_ledger() -> Cluster {
    let cluster = Cluster::new();
    let session = cluster.start_server(create_cold_config()).open_session("ledger").await;
    let view = session.get_view().await.unwrap();
    let ((), write_set) = (create_pool().create_database())
        .write(view.to_source(), &Limits::default(), |transaction| {
            transaction.get_engine_connection().execute_batch(CREATE_LEDGER_SQL)
        })
        .unwrap();
    session.commit(view, write_set.unwrap(), WorkflowSummary::default()).await.unwrap().await.unwrap();
    session.promote().await.unwrap();
    cluster.bulk.state.lock().median_latency = Duration::from_millis(10);
    cluster
}

/// Runs `operation` on a server with empty caches, and returns its result and its sequential round trips.
async fn run_cold<T: Send + 'static>(
    cluster: &Cluster,
    config: PagesConfig,
    operation: impl FnOnce(Arc<BlockingSource>) -> T + Send + 'static,
) -> (T, usize) {
    let session = cluster.start_server(config).open_session("ledger").await;
    let source = session.get_view().await.unwrap().create_blocking_source();
    let initial_count = cluster.bulk.state.lock().round_trip_count;
    let result = tokio::task::spawn_blocking(move || operation(source)).await.unwrap();
    (result, cluster.bulk.state.lock().round_trip_count - initial_count)
}

/// Returns the first value of `sql`, or its number of changed rows.
fn run_statement(source: Arc<BlockingSource>, sql: &str) -> Value {
    let result = create_pool().create_database().write(source, &Limits::default(), |transaction| {
        match transaction.get_engine_connection().prepare(sql)? {
            mut statement if statement.column_count() > 0 => statement.query_row([], |row| row.get(0)),
            mut statement => statement.execute([]).map(|change_count| Value::Integer(change_count as i64)),
        }
    });
    result.unwrap().0
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn walk_over_a_scattered_index_is_read_in_parallel_in_both_directions() {
    let cluster = create_ledger().await;
    for sql in [
        "SELECT count(*) FROM invoice INDEXED BY invoice_by_customer WHERE customer >= 0",
        "SELECT count(*) FROM (SELECT id FROM invoice ORDER BY id DESC LIMIT 1000000)",
        "SELECT count(*) FROM (SELECT cents FROM invoice ORDER BY rowid DESC LIMIT 1000000)",
    ] {
        let (value, round_trip_count) =
            run_cold(&cluster, create_cold_config(), |source| run_statement(source, sql)).await;
        assert_eq!(value, Value::Integer(ROW_COUNT), "{sql}");
        assert!(round_trip_count < MAX_ROUND_TRIP_COUNT, "{round_trip_count} round trips for {sql}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn vacuum_copies_scattered_indexes_in_parallel() {
    let vacuum = |source: Arc<BlockingSource>| {
        create_pool().create_database().vacuum(source, &Limits::default()).unwrap().is_some()
    };
    let (has_changed_pages, round_trip_count) = run_cold(&create_ledger().await, create_cold_config(), vacuum).await;
    assert!(has_changed_pages && round_trip_count < MAX_ROUND_TRIP_COUNT, "{round_trip_count} round trips");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn short_walk_reads_a_small_part_of_its_index() {
    let cluster = create_ledger().await;
    let initial_count = cluster.count_bulk_requests("get");
    let sql = "SELECT count(*) FROM (SELECT id FROM invoice ORDER BY id LIMIT 40)";
    let (value, _) = run_cold(&cluster, create_cold_config(), |source| run_statement(source, sql)).await;
    let request_count = cluster.count_bulk_requests("get") - initial_count;
    assert!(value == Value::Integer(40) && request_count < 25, "{request_count} requests");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn unpredictable_reads_download_the_packs_into_the_disk_cache() {
    let cluster = create_ledger().await;
    for (sql, expected_value) in [
        ("DELETE FROM invoice WHERE cents <= 1500", Value::Integer(1500)),
        (
            "INSERT INTO invoice SELECT printf('%032x', random() & 0xffffffff) || 'a' || cents, 1, 1, '' FROM invoice WHERE rowid <= 1500",
            Value::Integer(1500),
        ),
        (
            "SELECT sum(cents) FROM invoice INDEXED BY sqlite_autoindex_invoice_1 WHERE id > ''",
            Value::Integer(ROW_COUNT * (ROW_COUNT + 1) / 2),
        ),
        ("PRAGMA integrity_check", Value::Text("ok".into())),
    ] {
        let (directory, mut config) = (tempfile::tempdir().unwrap(), create_cold_config());
        config.read.disk_cache =
            Some(DiskCacheConfig { directory: directory.path().into(), size_bytes: Some(64 << 20) });
        config.read.memory_cache_bytes = 1 << 20;
        let (value, round_trip_count) = run_cold(&cluster, config, move |source| run_statement(source, sql)).await;
        assert_eq!(value, expected_value, "{sql}");
        assert!(round_trip_count < MAX_ROUND_TRIP_COUNT, "{round_trip_count} round trips for {sql}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn concurrent_streams_share_the_read_ahead_memory_and_return_it() {
    const BUDGET_BYTES: u64 = 1 << 20;
    const STREAM_COUNT: u64 = 32;
    let (cluster, mut config) = (create_ledger().await, create_cold_config());
    config.read.total_read_ahead_bytes = BUDGET_BYTES;
    let request_bytes = u64::from(config.read.scan_request_bytes);
    let server = cluster.start_server(config);
    let session = server.open_session("ledger").await;
    let view: View = session.get_view().await.unwrap();
    cluster.bulk.state.lock().median_latency = Duration::ZERO;
    // Each stream stalls after its window has had time to grow.
    let (mut streams, initial_bytes) = (Vec::new(), cluster.bulk.state.lock().transferred_bytes);
    let consumed_page_count = 2_000;
    for _ in 0..STREAM_COUNT {
        let mut stream = view.stream_pages();
        assert_eq!(
            stream.by_ref().take(consumed_page_count).filter(|page| std::future::ready(page.is_ok())).count().await,
            consumed_page_count
        );
        streams.push(stream);
        assert!(server.pages.pack_store().get_read_ahead_bytes() <= BUDGET_BYTES);
    }
    let requested_bytes = cluster.bulk.state.lock().transferred_bytes - initial_bytes;
    assert!(requested_bytes < BUDGET_BYTES + STREAM_COUNT * (consumed_page_count as u64 * 512 + 3 * request_bytes));
    assert_ne!(server.pages.pack_store().get_read_ahead_bytes(), 0);
    drop(streams);
    assert_eq!(server.pages.pack_store().get_read_ahead_bytes(), 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn listener_precedes_the_first_bulk_wait_and_cancellation_ends_it() {
    let cluster = create_ledger().await;
    cluster.bulk.state.lock().median_latency = Duration::from_secs(3_600);
    let read = |source: Arc<BlockingSource>| {
        let token = CancellationToken::new();
        source.cancel_on(token.clone());
        source.set_bulk_wait_listener(move || token.cancel());
        (5_000..5_100).find_map(|number| source.read_page(PageNumber(number)).err()).and_then(|_| source.take_error())
    };
    let (error, _) = run_cold(&cluster, create_cold_config(), read).await;
    assert_eq!(error, Some(quirelog_pages::read::PackError::Interrupted.into()));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn source_reads_only_pages_in_memory_after_a_failed_fetch() {
    let cluster = create_ledger().await;
    let session = cluster.start_server(create_cold_config()).open_session("ledger").await;
    let view = session.get_view().await.unwrap();
    let (source, bulk) = (view.create_blocking_source(), cluster.bulk.clone());
    let read = move || {
        let first_page = source.read_page(PageNumber(1)).unwrap();
        bulk.state.lock().faults = [crate::mock_bulk::Fault::Error; 1000].into();
        assert!((5_000..5_100).any(|number| source.read_page(PageNumber(number)).is_err()));
        bulk.state.lock().faults.clear();
        let has_waited = (8_000..8_100).all(|number| source.read_page(PageNumber(number)).is_ok());
        assert!(!has_waited, "the source waited for bulk storage again");
        assert_eq!(source.read_page(PageNumber(1)), Ok(first_page));
        source.take_error().unwrap()
    };
    let error = tokio::task::spawn_blocking(read).await.unwrap();
    assert_ne!(error, quirelog_pages::read::PackError::Interrupted.into());
}
