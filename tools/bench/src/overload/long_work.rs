//! The abuses that hold a serving process's threads: long SQL functions, stuck workflow code and cold reports. And snapshots.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Context;
use futures::{StreamExt, TryStreamExt, stream};
use quirelog_client::{Client, ClientOptions, Session, Statement};
use quirelog_testkit::BulkProbe;
use serde_json::json;
use uuid::Uuid;

use crate::app::StuckCode;
use crate::cluster::BenchCluster;
use crate::fleet::cluster::build_normal_bulk_settings;

/// Takes about a second, in one instruction of SQLite.
const LONG_FUNCTION_QUERY: &str = "SELECT printf('%.*c', 3000000, 'a') LIKE '%' || printf('%.*c', 250, 'a') || 'b'";
/// How long each workflow holds its thread. It is below the step timeout, so that a phase leaves no thread behind.
const STUCK_DURATION: Duration = Duration::from_secs(1);
const WORKFLOW_TIMEOUT: Duration = Duration::from_secs(120);

const SNAPSHOT_TTL: Duration = Duration::from_secs(60);

const COLD_LEDGER_COUNT: i64 = 70;
const SETUP_CONCURRENCY: usize = 8;
/// About 12 MiB, in an order that differs from the index's.
const COLD_LEDGER_STATEMENTS: [&str; 2] = [
    "CREATE TABLE invoice (id BLOB PRIMARY KEY, cents INTEGER, memo TEXT)",
    "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 40000)
    INSERT INTO invoice SELECT unhex(printf('%04x', i * 40503 % 65521)), 1, printf('%.*c', 280, 'a') FROM n",
];
/// The client of a report leaves after this long.
const REPORT_TIMEOUT: Duration = Duration::from_secs(1);

pub struct LongWork {
    client: Client,
    /// Random, so that runs on the same cluster use different sessions.
    run_id: Uuid,
    /// Each abuse has its own cold ledgers, because reading them makes them warm.
    cold_ledger_set_index: AtomicUsize,
}

impl LongWork {
    pub fn new(cluster: &BenchCluster) -> anyhow::Result<Self> {
        let options = ClientOptions { retry_timeout: Duration::ZERO, ..cluster.client_options.clone() };
        Ok(Self {
            client: Client::with_options(&cluster.urls, options)?,
            run_id: Uuid::new_v4(),
            cold_ledger_set_index: 0.into(),
        })
    }

    /// Returns whether the answer was right.
    pub async fn run_long_function(&self) -> anyhow::Result<bool> {
        let reply = self.create_session().transact(&[Statement::new(LONG_FUNCTION_QUERY)]).await?;
        Ok(reply.results[0].rows == [[0]])
    }

    pub async fn run_stuck_workflow(&self, code: StuckCode) -> anyhow::Result<bool> {
        let session = self.create_session();
        session.start_workflow("stuck", "hold_thread", json!([code, STUCK_DURATION])).await?;
        Ok(session.wait_for_workflow("stuck", WORKFLOW_TIMEOUT).await?.status == "completed")
    }

    /// Creates the ledgers of `run_cold_report` and `run_scan`, and gives bulk storage its usual latency.
    pub async fn create_cold_ledgers(&self, cluster: &BenchCluster) -> anyhow::Result<()> {
        let (nodes, _) = cluster.local.as_ref().context("cold-reports and scans cannot be used with --urls")?;
        self.cold_ledger_set_index.fetch_add(1, Relaxed);
        let source = self.create_session();
        source.transact(&COLD_LEDGER_STATEMENTS.map(Statement::new)).await?;
        source.run_maintenance("promote").await?;
        let clone_source = async |index| source.clone_to(self.get_cold_ledger(index).id()).await.map(drop);
        stream::iter(0..COLD_LEDGER_COUNT).map(Ok).try_for_each_concurrent(SETUP_CONCURRENCY, clone_source).await?;
        BulkProbe(nodes.find_node("s3")?.url.clone()).set_faults(build_normal_bulk_settings()).await
    }

    pub async fn run_cold_report(&self, index: i64) -> anyhow::Result<bool> {
        let ledger = self.get_cold_ledger(index % COLD_LEDGER_COUNT);
        let report = [Statement::new("SELECT count(*), sum(cents) FROM invoice WHERE id < x'10'")];
        let reply = tokio::time::timeout(REPORT_TIMEOUT, ledger.query(&report)).await??;
        let row_count = (1..=40_000_u64).filter(|number| number * 40_503 % 65_521 < 0x1000).count();
        Ok(reply.results[0].rows == [[row_count; 2]])
    }

    pub async fn run_scan(&self, index: i64) -> anyhow::Result<bool> {
        let scan = [Statement::new("SELECT sum(length(memo)) FROM invoice")];
        Ok(self.get_cold_ledger(index % COLD_LEDGER_COUNT).query(&scan).await?.results[0].rows == [[40_000 * 280]])
    }

    /// Replaces 100 KB, which the previous snapshot then keeps in the hot tier.
    pub async fn write_and_snapshot(&self) -> anyhow::Result<()> {
        let session = self.client.session(format!("snapshots-{}", self.run_id));
        let statements = [
            "CREATE TABLE IF NOT EXISTS item (id INTEGER PRIMARY KEY, value)",
            "REPLACE INTO item VALUES (1, randomblob(100000))",
        ];
        session.transact(&statements.map(Statement::new)).await?;
        Ok(session.create_snapshot(SNAPSHOT_TTL).await.map(drop)?)
    }

    fn create_session(&self) -> Session {
        self.client.session(format!("abuse-{}", Uuid::new_v4()))
    }

    fn get_cold_ledger(&self, index: i64) -> Session {
        self.client.session(format!("cold-{}-{}-{index}", self.run_id, self.cold_ledger_set_index.load(Relaxed)))
    }
}
