//! What misbehaving clients and ledgers do beside the ordinary load.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::Context;
use parking_lot::Mutex;
use quirelog_client::Statement;
use rand::distr::{Alphanumeric, SampleString};
use rand::rngs::SmallRng;
use rustix::thread::{CpuSet, sched_setaffinity};
use serde_json::json;
use tokio::runtime::{Builder, Runtime};
use uuid::Uuid;

use super::{MAX_CONNECTION_COUNT, Run};
use crate::app::StuckCode;
use crate::cpu::read_allowed_cores;
use crate::http::encode_request;
use crate::load::{LatencyStats, LoadPlan, run_open_loop};
use crate::post_invoice::{Invoice, create_invoice_generator};

const SLOW_QUERY_ROW_COUNT: u64 = 300_000;
const LARGE_REQUEST_BYTES: usize = 4 << 20;
/// With the 8 KiB that each request is charged, a sixteenth of the default `--request-memory`.
const STALLED_UPLOAD_BYTES: usize = (16 << 20) - (8 << 10);
const UNREAD_REPLY_BYTES: usize = 16 << 20;

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Abuse {
    /// Steps on one ledger at twice the capacity
    Steps,
    /// 1,000 queries/s of 300,000 rows on one ledger
    SlowQueries,
    /// 100 steps/s of 4 MiB on one ledger
    LargeRequests,
    /// 100 requests/s that declare 16 MiB and send one byte, each for another session
    StalledUploads,
    /// 10 steps/s whose replies of 16 MiB are never read, each on another session
    UnreadReplies,
    /// 2 steps/s that spend a second in one SQL function, each on another session
    LongFunctions,
    /// 5 workflows/s that loop for a second without awaiting, each on another session
    LoopingWorkflows,
    /// The same inside a transaction
    SpinningTransactions,
    /// 5 workflows/s that sleep for a second inside a transaction
    SleepingTransactions,
    /// 5 workflows/s whose external call blocks for a second
    BlockingCalls,
    /// 20 reports/s on 70 ledgers in bulk storage, whose clients leave after a second
    ColdReports,
    /// 64 concurrent scans of whole ledgers in bulk storage
    Scans,
    /// 100 steps/s on one ledger, each followed by a snapshot that is kept
    Snapshots,
}

/// Sends the abuse from one core, so that it does not delay the ordinary steps inside the benchmark.
pub struct AbuseRuntime(Option<Runtime>);

impl AbuseRuntime {
    pub fn start() -> anyhow::Result<Self> {
        let mut cores = CpuSet::new();
        read_allowed_cores(std::process::id())?.last().into_iter().for_each(|core| cores.set(*core as usize));
        let confine_thread = move || _ = sched_setaffinity(None, &cores);
        let mut builder = Builder::new_multi_thread();
        Ok(Self(Some(builder.worker_threads(1).on_thread_start(confine_thread).enable_all().build()?)))
    }

    pub async fn run_future<T: Send + 'static>(
        &self,
        future: impl Future<Output = anyhow::Result<T>> + Send + 'static,
    ) -> anyhow::Result<T> {
        self.0.as_ref().context("the runtime has stopped")?.spawn(future).await?
    }
}

impl Drop for AbuseRuntime {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

impl Abuse {
    pub fn needs_workflows(self) -> bool {
        matches!(
            self,
            Self::LoopingWorkflows | Self::SpinningTransactions | Self::SleepingTransactions | Self::BlockingCalls
        )
    }
}

impl Run {
    pub(super) async fn offer_abuse(self: Arc<Self>, abuse: Abuse, capacity: f64) -> anyhow::Result<LatencyStats> {
        let (rate_per_s, max_in_flight_count) = match abuse {
            Abuse::Steps => (2.0 * capacity, MAX_CONNECTION_COUNT as u32),
            Abuse::SlowQueries => (1_000.0, 256),
            Abuse::LargeRequests | Abuse::StalledUploads | Abuse::Scans | Abuse::Snapshots => (100.0, 64),
            Abuse::UnreadReplies => (10.0, 64),
            Abuse::LongFunctions => (2.0, 64),
            Abuse::ColdReports => (20.0, 256),
            Abuse::LoopingWorkflows
            | Abuse::SpinningTransactions
            | Abuse::SleepingTransactions
            | Abuse::BlockingCalls => (5.0, 64),
        };
        let (run, create_invoice) = (self.clone(), create_invoice_generator(1)?);
        // Alternating between two documents changes every page.
        let large_bodies = Arc::new([(); 2].map(|()| create_large_body()));
        // They are closed at the end of the phase.
        let connections = Arc::new(Mutex::new(Vec::new()));
        let create_request = move |rng: &mut SmallRng, _| {
            let invoice = create_invoice(rng, run.next_invoice_id.fetch_add(1, Relaxed));
            let (run, large_bodies, connections) = (run.clone(), large_bodies.clone(), connections.clone());
            (0, async move {
                let (client, ledger_index) = (&run.abusive_client, run.options.ledgers as usize);
                let large_body = &large_bodies[invoice.invoice_id as usize % 2];
                let start_request = async |request: Vec<u8>| {
                    run.raw_client.start_request(&request).await.map(|connection| connections.lock().push(connection))
                };
                let count_answer = |is_right: bool| _ = run.wrong_answer_count.fetch_add(u64::from(!is_right), Relaxed);
                let run_workflow = async |code| run.long_work.run_stuck_workflow(code).await.map(count_answer);
                let result = match abuse {
                    Abuse::Steps => run.post_invoice_once(client, Invoice { ledger_index, ..invoice }).await,
                    Abuse::SlowQueries => run.run_slow_query(ledger_index).await,
                    Abuse::LargeRequests => client.transact(ledger_index, Uuid::now_v7(), large_body).await.map(drop),
                    Abuse::StalledUploads => start_request(encode_stalled_upload()).await,
                    Abuse::UnreadReplies => start_request(encode_step_with_large_reply()).await,
                    Abuse::LongFunctions => run.long_work.run_long_function().await.map(count_answer),
                    Abuse::LoopingWorkflows => run_workflow(StuckCode::LoopingFunction).await,
                    Abuse::SpinningTransactions => run_workflow(StuckCode::SpinningTransaction).await,
                    Abuse::SleepingTransactions => run_workflow(StuckCode::SleepingTransaction).await,
                    Abuse::BlockingCalls => run_workflow(StuckCode::BlockingCall).await,
                    Abuse::ColdReports => run.long_work.run_cold_report(invoice.invoice_id).await.map(count_answer),
                    Abuse::Scans => run.long_work.run_scan(invoice.invoice_id).await.map(count_answer),
                    Abuse::Snapshots => run.long_work.write_and_snapshot().await,
                };
                result.is_ok()
            })
        };
        let plan = LoadPlan::new(rate_per_s, self.options.duration, max_in_flight_count);
        run_open_loop(plan, create_request).await.map(|[stats]| stats)
    }

    async fn run_slow_query(&self, ledger_index: usize) -> anyhow::Result<()> {
        let sql = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT ?) SELECT count(*) FROM n";
        let statement = Statement::new(sql).bind(SLOW_QUERY_ROW_COUNT);
        let [row_count]: [serde_json::Value; 1] = self.abusive_client.query_row(ledger_index, statement).await?;
        self.wrong_answer_count.fetch_add(u64::from(row_count != SLOW_QUERY_ROW_COUNT), Relaxed);
        Ok(())
    }
}

fn create_large_body() -> [Statement; 2] {
    let document = Alphanumeric.sample_string(&mut rand::rng(), LARGE_REQUEST_BYTES);
    [
        Statement::new("CREATE TABLE IF NOT EXISTS attachment (attachment_id INTEGER PRIMARY KEY, document TEXT)"),
        Statement::new("INSERT OR REPLACE INTO attachment VALUES (1, ?)").bind(document),
    ]
}

fn create_step_path() -> String {
    format!("/v1/sessions/abuse-{}/transactions", Uuid::new_v4())
}

fn encode_stalled_upload() -> Vec<u8> {
    format!("POST {} HTTP/1.1\r\nContent-Length: {STALLED_UPLOAD_BYTES}\r\n\r\n{{", create_step_path()).into_bytes()
}

fn encode_step_with_large_reply() -> Vec<u8> {
    let body = json!({"statements": [{"sql": format!("SELECT printf('%.*c', {UNREAD_REPLY_BYTES}, 'a')")}]});
    encode_request("POST", &create_step_path(), None, &body.to_string())
}
