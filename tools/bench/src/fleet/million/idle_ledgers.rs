//! The idle ledgers. Each one's contents follow from its index and the month ends so far, which one more session records.

use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use jiff::Timestamp;
use quirelog_client::api::transaction::{WorkflowActions, WorkflowStart};
use quirelog_client::{Client, Method, Statement, StepReply, TransactionOptions};
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use super::visit_indexes;

pub const ID_PREFIX: &str = "idle-";
pub const SLEEPER_PREFIX: &str = "reminder-";
const PLAN_SESSION: &str = "million-plan";
const SLEEP: Duration = Duration::from_secs(35 * 86_400);
const SETTLE_TIMEOUT: Duration = Duration::from_secs(120);
const SETTLE_POLL_INTERVAL: Duration = Duration::from_millis(20);
const SCHEMA: [&str; 3] = [
    "CREATE TABLE IF NOT EXISTS account(id INTEGER PRIMARY KEY, balance INTEGER NOT NULL)",
    "CREATE TABLE IF NOT EXISTS invoice(id INTEGER PRIMARY KEY, amount INTEGER NOT NULL, posted_at_ms INTEGER NOT NULL)",
    "CREATE TABLE IF NOT EXISTS posting(id INTEGER PRIMARY KEY, invoice_id INTEGER, account_id INTEGER, amount INTEGER)",
];

/// The first `timer_count` ledgers each post an invoice, at times spread evenly over the period.
#[derive(Clone, Copy, serde::Deserialize)]
pub struct MonthEnd {
    pub start_ms: i64,
    pub duration_ms: i64,
    pub timer_count: u64,
}

impl MonthEnd {
    pub fn get_due_ms(self, index: u64) -> i64 {
        self.start_ms + self.duration_ms * index as i64 / self.timer_count as i64
    }
}

pub fn format_ledger_id(index: u64) -> String {
    format!("{ID_PREFIX}{index:07}")
}

pub fn list_sleeper_ids(index: u64) -> impl Iterator<Item = String> {
    (0..=index % 5).map(|number| format!("{SLEEPER_PREFIX}{number}"))
}

/// Also identifies the ledger, so that one which has another's pages fails the audit.
pub fn compute_amount(index: u64) -> i64 {
    1_000 + index as i64
}

pub fn build_script_start(id: String, wake_at: Timestamp, statements: &[Statement]) -> anyhow::Result<WorkflowStart> {
    let input = serde_json::value::to_raw_value(&json!({"steps": [{"wake_at": wake_at, "statements": statements}]}))?;
    Ok(WorkflowStart { id, name: "sql_script".into(), input: Some(input) })
}

pub fn build_sleepers(index: u64) -> anyhow::Result<Vec<WorkflowStart>> {
    let wake_at = Timestamp::now() + SLEEP;
    list_sleeper_ids(index).map(|id| build_script_start(id, wake_at, &[Statement::new("SELECT 1")])).collect()
}

/// Commits `statements` and the starts, and offloads the session once those workflows sleep.
pub async fn commit_and_offload(
    client: &Client,
    id: &str,
    statements: &[Statement],
    start: Vec<WorkflowStart>,
) -> anyhow::Result<()> {
    let session = client.session(id);
    let actions = WorkflowActions { start, ..WorkflowActions::default() };
    let options = TransactionOptions { workflows: Some(&actions), ..TransactionOptions::default() };
    session.transact_with_options(options, statements).await?;
    let (deadline, request) =
        (Instant::now() + SETTLE_TIMEOUT, || session.build_request(Method::GET, "/workflows?status=running&limit=1"));
    loop {
        tokio::time::sleep(SETTLE_POLL_INTERVAL).await;
        if client.call::<Value>(request()?).await?["workflows"] == json!([]) {
            return Ok(session.run_maintenance("offload").await?);
        }
        ensure!(Instant::now() < deadline, "a workflow still runs after {SETTLE_TIMEOUT:?}");
    }
}

/// Returns the first row of a query that leaves the session closed.
pub async fn query_row<T: DeserializeOwned>(client: &Client, id: &str, statement: Statement) -> anyhow::Result<T> {
    let request = client.session(id).build_request(Method::POST, "/query?keep_open=false")?;
    let reply: StepReply = client.call(request.with_body(json!({"statements": [statement]}))).await?;
    let row = reply.results.first().and_then(|result| result.rows.first()).context("the reply has no row")?;
    serde_json::from_value(json!(row)).with_context(|| format!("unexpected row {row:?}"))
}

pub struct IdleLedgers {
    pub client: Client,
    pub count: u64,
    pub concurrency: usize,
}

impl IdleLedgers {
    /// Runs `visit` on each of the first `count` ledgers.
    pub async fn visit_ledgers<T: Send + 'static, F: Future<Output = anyhow::Result<T>> + Send>(
        &self,
        label: &str,
        count: u64,
        visit: impl Fn(Client, String, u64) -> F + Send + Sync + 'static,
    ) -> anyhow::Result<Vec<T>> {
        let client = self.client.clone();
        visit_indexes(label, (count, self.concurrency), move |index| {
            visit(client.clone(), format_ledger_id(index), index)
        })
        .await
    }

    /// It continues the creation of an interrupted run.
    pub async fn create_ledgers(&self) -> anyhow::Result<()> {
        let create_ledger = |client: Client, id: String, index| async move {
            let accounts = "INSERT OR IGNORE INTO account VALUES (1, 0), (2, 0), (3, 0), (4, ?1), (5, -?1)";
            let mut statements = Vec::from(SCHEMA.map(Statement::new));
            statements.push(Statement::new(accounts).bind(compute_amount(index)));
            commit_and_offload(&client, &id, &statements, build_sleepers(index)?).await
        };
        self.visit_ledgers("creating idle ledgers", self.count, create_ledger).await?;
        let statements = [
            Statement::new("CREATE TABLE IF NOT EXISTS month_end(start_ms, duration_ms, timer_count)"),
            Statement::new("CREATE TABLE IF NOT EXISTS population(idle_count)"),
            Statement::new("INSERT INTO population VALUES (?)").bind(self.count),
        ];
        Ok(self.client.session(PLAN_SESSION).transact(&statements).await.map(drop)?)
    }

    pub async fn check_count(&self) -> anyhow::Result<()> {
        let statement = Statement::new("SELECT max(idle_count) FROM population");
        let [count]: [u64; 1] =
            query_row(&self.client, PLAN_SESSION, statement).await.context("run the phase `create` first")?;
        ensure!(count == self.count, "the cluster has {count} idle ledgers, but --idle-ledgers is {}", self.count);
        Ok(())
    }

    pub async fn record_month_end(
        &self,
        MonthEnd { start_ms, duration_ms, timer_count }: MonthEnd,
    ) -> anyhow::Result<()> {
        let statement =
            Statement::new("INSERT INTO month_end VALUES (?, ?, ?)").bind(start_ms).bind(duration_ms).bind(timer_count);
        Ok(self.client.session(PLAN_SESSION).transact(&[statement]).await.map(drop)?)
    }

    /// Oldest first.
    pub async fn list_month_ends(&self) -> anyhow::Result<Vec<MonthEnd>> {
        let sql =
            "SELECT json_group_array(json_array(start_ms, duration_ms, timer_count) ORDER BY start_ms) FROM month_end";
        let [json]: [String; 1] = query_row(&self.client, PLAN_SESSION, Statement::new(sql)).await?;
        Ok(serde_json::from_str(&json)?)
    }

    /// Checks that each ledger has its own rows, its sleeping workflows, and one invoice for each of its month ends.
    pub async fn audit_ledgers(&self) -> anyhow::Result<()> {
        let month_ends = self.list_month_ends().await?;
        let is_over =
            |month_end: &MonthEnd| month_end.start_ms + month_end.duration_ms < Timestamp::now().as_millisecond();
        ensure!(month_ends.iter().all(is_over), "the last month end is not over");
        let audit_ledger = move |client: Client, id: String, index| {
            let invoice_count = month_ends.iter().filter(|month_end| index < month_end.timer_count).count() as i64;
            async move {
                let sql = "SELECT (SELECT count(*) FROM invoice), (SELECT count(*) FROM posting), sum(balance),
                        sum(balance) FILTER (WHERE id = 1), sum(balance) FILTER (WHERE id = 4),
                        (SELECT count(*) FROM _quirelog_workflows WHERE status IN ('running', 'waiting', 'paused'))
                    FROM account";
                let (totals, amount): ([i64; 6], _) =
                    (query_row(&client, &id, Statement::new(sql)).await?, compute_amount(index));
                let sleeper_count = list_sleeper_ids(index).count() as i64;
                let expected = [invoice_count, 3 * invoice_count, 0, invoice_count * amount, amount, sleeper_count];
                ensure!(totals == expected, "totals are {totals:?}, expected {expected:?}");
                Ok(())
            }
        };
        self.visit_ledgers("auditing idle ledgers", self.count, audit_ledger).await?;
        println!("audit: all {} idle ledgers match", self.count);
        Ok(())
    }
}
