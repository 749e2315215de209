//! The workflows that the benchmarks run through the library.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quirelog::workflow::join_all;
use quirelog::{App, Context, Error, Result};
use quirelog_dev::DevOptions;
use serde::{Deserialize, Serialize};

use crate::fleet::ledger_file::compute_invoice_amount;
use crate::post_invoice::{WORKFLOW_NAME, run_invoice_workflow};

pub const COUNTER_SCHEMA: &str = "CREATE TABLE counter AS SELECT 0 AS value";
pub const INVOICE_QUERY: &str = "SELECT amount FROM invoice WHERE id = ?";
const FAN_OUT_COUNT: i64 = 100;

/// When each timed workflow first reached each iteration. It is outside the workflow, so a replay changes nothing.
static ITERATION_TIMES: Mutex<BTreeMap<String, Vec<Instant>>> = Mutex::new(BTreeMap::new());

/// An operation of `Context`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, clap::ValueEnum)]
pub enum LibraryOperation {
    Query,
    Transaction,
    TenTransactions,
    ExternalCall,
    Signal,
    Send,
    Call,
    HundredCalls,
}

#[derive(Serialize, Deserialize)]
pub struct TimingPlan {
    pub operation: LibraryOperation,
    /// One for each iteration.
    pub invoice_ids: Vec<i64>,
    pub peer_session: String,
}

#[derive(Serialize, Deserialize)]
pub struct LongWorkflowPlan {
    pub segment_count: u32,
    pub segment_step_count: u32,
    pub has_signal_per_step: bool,
}

/// Where a workflow holds its thread, and how.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum StuckCode {
    LoopingFunction,
    SpinningTransaction,
    SleepingTransaction,
    BlockingCall,
}

pub fn create_app() -> App {
    App::new()
        .workflow("echo", async |_: Context, value: i64| Ok(value))
        .workflow("count", async |context: Context, step_count: u32| run_counting_steps(&context, step_count).await)
        .workflow("await_signal", async |context: Context, (): ()| context.wait_for_signal::<i64>("go").await)
        .workflow("call_peer", async |context: Context, (peer, value): (String, i64)| {
            call_peer(&context, &peer, value).await
        })
        .workflow("sleep", async |context: Context, seconds: u64| {
            context.sleep("sleep", Duration::from_secs(seconds)).await
        })
        .workflow("time_operation", time_operation)
        .workflow("run_segments", run_segments)
        .workflow("hold_thread", hold_thread)
        .workflow(WORKFLOW_NAME, run_invoice_workflow)
}

/// Makes a cluster's serving processes run `create_app`.
pub fn configure_app(options: &mut DevOptions) {
    options.server_binary = Some("quirelog-bench-server".into());
}

/// Returns the counter's new value.
async fn run_counting_steps(context: &Context, step_count: u32) -> Result<i64> {
    let mut value = 0;
    for _ in 0..step_count {
        let sql = "UPDATE counter SET value = value + 1 RETURNING value";
        value =
            context.transact("increment", |db| Ok(db.prepare_cached(sql)?.query_row([], |row| row.get(0))?)).await?;
    }
    Ok(value)
}

async fn hold_thread(context: Context, (code, duration): (StuckCode, Duration)) -> Result<()> {
    let spin = || {
        let started_at = Instant::now();
        while started_at.elapsed() < duration {}
        Ok(())
    };
    let sleep = || {
        std::thread::sleep(duration);
        Ok(())
    };
    match code {
        StuckCode::LoopingFunction => spin(),
        StuckCode::SpinningTransaction => context.transact("spin", |_| spin()).await,
        StuckCode::SleepingTransaction => context.transact("sleep", |_| sleep()).await,
        StuckCode::BlockingCall => context.run("sleep", async |_| sleep()).await,
    }
}

async fn call_peer(context: &Context, peer_session: &str, value: i64) -> Result<i64> {
    context.with_session_creation().call(peer_session, "echo", &value).await
}

async fn run_segments(context: Context, plan: LongWorkflowPlan) -> Result<i64> {
    let mut value = 0;
    for step_index in 0..plan.segment_count * plan.segment_step_count {
        if plan.has_signal_per_step || step_index.is_multiple_of(plan.segment_step_count) {
            context.wait_for_signal::<()>("go").await?;
        }
        value = run_counting_steps(&context, 1).await?;
    }
    Ok(value)
}

/// Returns the duration of each iteration. The signal `start` lets the benchmark buffer other signals first.
async fn time_operation(context: Context, plan: TimingPlan) -> Result<Vec<Duration>> {
    context.wait_for_signal::<()>("start").await?;
    let record_time = |index| {
        let mut times_by_id = ITERATION_TIMES.lock();
        let times = times_by_id.entry(context.workflow_id().into()).or_default();
        times.extend((times.len() == index).then(Instant::now));
    };
    for (index, &invoice_id) in plan.invoice_ids.iter().enumerate() {
        record_time(index);
        if !run_operation(&context, &plan, invoice_id).await? {
            return Err(Error::new(format!("{:?} gave a wrong answer for invoice {invoice_id}", plan.operation)));
        }
    }
    record_time(plan.invoice_ids.len());
    let times = ITERATION_TIMES.lock().remove(context.workflow_id()).unwrap_or_default();
    Ok(times.windows(2).map(|pair| pair[1] - pair[0]).collect())
}

/// Returns whether the answer was right. The caller checks the counter and the workflows that `send` started.
async fn run_operation(context: &Context, plan: &TimingPlan, id: i64) -> Result<bool> {
    Ok(match plan.operation {
        LibraryOperation::Query => {
            let query = context.transact("query", |db| {
                Ok(db.prepare_cached(INVOICE_QUERY)?.query_row([id], |row| row.get::<_, i64>(0))?)
            });
            query.await? == compute_invoice_amount(id)
        }
        LibraryOperation::Transaction => run_counting_steps(context, 1).await? > 0,
        LibraryOperation::TenTransactions => run_counting_steps(context, 10).await? > 0,
        LibraryOperation::ExternalCall => context.run("echo", async |_| Ok(id)).await? == id,
        LibraryOperation::Signal => context.wait_for_signal::<i64>("go").await? == id,
        LibraryOperation::Send => {
            !context.with_session_creation().send(&plan.peer_session, "count", &1).await?.is_empty()
        }
        LibraryOperation::Call => call_peer(context, &plan.peer_session, id).await? == id,
        LibraryOperation::HundredCalls => {
            let values = id..id + FAN_OUT_COUNT;
            let replies = join_all(values.clone().map(|value| call_peer(context, &plan.peer_session, value))).await;
            replies.into_iter().eq(values.map(Ok))
        }
    })
}
