//! One ledger of the fleet: sends its requests, checks each reply, and audits the database against the replies.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use quirelog_client::{Client, Outcome, Statement, StatementResult, Workflow};
use serde::{Deserialize, Serialize};
use serde_json::json;
use uuid::Uuid;

use super::ledger_file::{LedgerFile, RECEIVABLE_ACCOUNT, compute_invoice_amount};
use super::step::{INVOICES_PER_BATCH, Invoice, Operation, RequestBody, STATEMENTS_PER_INVOICE};

pub const WORKFLOW_TIMEOUT: Duration = Duration::from_secs(120);
const CONCURRENT_REQUEST_COUNT: usize = 4;
/// Well below the retention, after which keys and finished workflows are pruned.
const RESOLVE_INTERVAL: Duration = Duration::from_secs(120);

#[derive(Clone, Copy, Serialize, Deserialize)]
struct LedgerRequest {
    key: Uuid,
    operation: Operation,
    /// The newest invoice that was acknowledged before the first attempt. A repetition may return that attempt's reply.
    known_invoice_id: i64,
}

/// What the acknowledged requests did.
#[derive(Default, Serialize, Deserialize)]
pub struct History {
    invoice_count: i64,
    invoice_id_sum: i64,
    max_invoice_id: i64,
    invoiced_amount: i64,
    payment_count: i64,
    paid_amount: i64,
    /// Started workflows, whose steps are added once they have finished.
    workflows: BTreeMap<Uuid, Operation>,
    /// Requests with an unknown outcome, which are repeated under the same key.
    unresolved_requests: BTreeMap<Uuid, LedgerRequest>,
    /// The lateness of each scheduled invoice.
    timer_delays: Vec<Duration>,
    first_wrong_answer: Option<String>,
}

#[derive(Serialize, Deserialize)]
pub struct Ledger {
    pub session_id: String,
    /// The file that it is a clone of.
    pub file: LedgerFile,
    pub is_large: bool,
    #[serde(skip)]
    history: Mutex<History>,
}

#[derive(Deserialize)]
struct ScriptOutput {
    results: Vec<Vec<StatementResult>>,
}

impl Ledger {
    pub fn new(session_id: String, file: LedgerFile, is_large: bool) -> Self {
        Self { session_id, file, is_large, history: Mutex::default() }
    }

    /// Makes the steps of earlier runs the start of the history.
    pub async fn load_history(&self, client: &Client) -> anyhow::Result<()> {
        let [invoice_count, invoice_id_sum, invoiced_amount, posting_count, receivable, ..] =
            self.read_totals(client).await?;
        *self.history.lock() = History {
            invoice_count,
            invoice_id_sum,
            invoiced_amount,
            payment_count: (posting_count - 3 * invoice_count) / 2,
            paid_amount: self.file.receivable_balance + invoiced_amount - receivable,
            ..History::default()
        };
        Ok(())
    }

    /// Keeps the newest invoice id, which later replies are checked against.
    pub fn take_history(&self) -> History {
        let mut history = self.history.lock();
        let remainder = History { max_invoice_id: history.max_invoice_id, ..History::default() };
        std::mem::replace(&mut history, remainder)
    }

    /// Adds the requests that another process sent to this ledger.
    pub fn merge_history(&self, other: History) {
        let mut history = self.history.lock();
        history.invoice_count += other.invoice_count;
        history.invoice_id_sum += other.invoice_id_sum;
        history.max_invoice_id = history.max_invoice_id.max(other.max_invoice_id);
        history.invoiced_amount += other.invoiced_amount;
        history.payment_count += other.payment_count;
        history.paid_amount += other.paid_amount;
        history.workflows.extend(other.workflows);
        history.unresolved_requests.extend(other.unresolved_requests);
        history.timer_delays.extend(other.timer_delays);
        history.first_wrong_answer = history.first_wrong_answer.take().or(other.first_wrong_answer);
    }

    /// A wrong answer is not an error here; it fails the audit.
    pub async fn send_request(&self, client: &Client, operation: Operation) -> Result<(), quirelog_client::Error> {
        let known_invoice_id = self.history.lock().max_invoice_id;
        let request = LedgerRequest { key: self.file.key_kind.generate_request_key(), operation, known_invoice_id };
        let result = self.send_with_key(client, request).await;
        if result.as_ref().is_err_and(|error| error.outcome() == Outcome::Unknown) {
            self.history.lock().unresolved_requests.insert(request.key, request);
        }
        result
    }

    async fn send_with_key(&self, client: &Client, request: LedgerRequest) -> Result<(), quirelog_client::Error> {
        let LedgerRequest { key, operation, known_invoice_id } = request;
        let session = client.session(&self.session_id);
        let reply = match operation.build_request_body(self.file.key_kind) {
            RequestBody::Transaction(statements) => session.transact_with_key(&key.to_string(), &statements).await?,
            RequestBody::Query(statement) => session.query(&[statement]).await?,
            RequestBody::Script(input) => {
                session.start_workflow(&key.to_string(), "sql_script", input).await?;
                self.history.lock().workflows.insert(key, operation);
                return Ok(());
            }
        };
        self.record_check(operation, self.record_reply(operation, &reply.results, known_invoice_id));
        Ok(())
    }

    fn record_check(&self, operation: Operation, result: anyhow::Result<()>) {
        if let Err(error) = result {
            self.history.lock().first_wrong_answer.get_or_insert(format!("{operation:?}: {error:#}"));
        }
    }

    /// `known_invoice_id` was acknowledged before the request was sent, so the request must have seen it.
    fn record_reply(
        &self,
        operation: Operation,
        results: &[StatementResult],
        known_invoice_id: i64,
    ) -> anyhow::Result<()> {
        let [id, value] = parse_first_row(results)?;
        match operation {
            Operation::PostInvoice(Invoice { amount, .. })
            | Operation::RecurringInvoice(Invoice { amount, .. })
            | Operation::ScheduledInvoice { invoice: Invoice { amount, .. }, .. } => {
                ensure!(id > known_invoice_id.max(self.file.invoice_count), "invoice id {id} was already in use");
                let mut history = self.history.lock();
                history.invoice_count += 1;
                history.invoice_id_sum += id;
                history.max_invoice_id = history.max_invoice_id.max(id);
                history.invoiced_amount += amount;
            }
            Operation::PostBatch(invoice) => {
                ensure!(results.len() == INVOICES_PER_BATCH * STATEMENTS_PER_INVOICE, "{} results", results.len());
                for results in results.chunks(STATEMENTS_PER_INVOICE) {
                    self.record_reply(Operation::PostInvoice(invoice), results, known_invoice_id)?;
                }
            }
            Operation::PayInvoice { .. } => {
                let is_generated = id <= self.file.invoice_count;
                ensure!(!is_generated || value == compute_invoice_amount(id), "invoice {id} has amount {value}");
                let mut history = self.history.lock();
                history.payment_count += 1;
                history.paid_amount += value;
            }
            Operation::Reconcile { invoice_id } => {
                let expected = [invoice_id, compute_invoice_amount(invoice_id)];
                ensure!([id, value] == expected, "posting is {:?}, expected {expected:?}", [id, value]);
            }
            Operation::QueryBalance | Operation::QueryReport => {
                let known_invoice_id = known_invoice_id.max(self.file.invoice_count);
                ensure!(id >= known_invoice_id, "newest invoice is {id}, but {known_invoice_id} was acknowledged");
                ensure!(value == 0, "balances add up to {value}");
            }
        }
        Ok(())
    }

    /// Checks that the database holds exactly the acknowledged steps. Returns the lateness of each scheduled invoice.
    pub async fn audit(&self, client: &Client) -> anyhow::Result<Vec<Duration>> {
        self.resolve_requests(client, WORKFLOW_TIMEOUT).await?;
        let actual = self.read_totals(client).await?;
        let mut history = self.history.lock();
        history.first_wrong_answer.take().map_or(Ok(()), |message| Err(anyhow::Error::msg(message)))?;
        ensure!(history.workflows.is_empty(), "workflows {:?} did not finish", history.workflows.keys());
        let History { invoice_count, invoice_id_sum, invoiced_amount, .. } = *history;
        let posting_count = 3 * invoice_count + 2 * history.payment_count;
        let receivable = self.file.receivable_balance + invoiced_amount - history.paid_amount;
        let expected = [invoice_count, invoice_id_sum, invoiced_amount, posting_count, receivable, receivable, 0];
        ensure!(actual == expected, "totals are {actual:?}, expected {expected:?}");
        Ok(std::mem::take(&mut history.timer_delays))
    }

    async fn read_totals(&self, client: &Client) -> anyhow::Result<[i64; 7]> {
        let sql = "SELECT count(*), coalesce(sum(id), 0), coalesce(sum(amount), 0),
                (SELECT count(*) FROM posting WHERE id > 3 * ?1),
                (SELECT balance FROM account WHERE id = ?2),
                (SELECT sum(amount) FROM invoice INDEXED BY open_invoice WHERE NOT is_paid),
                (SELECT sum(balance) FROM account)
            FROM invoice WHERE id > ?1";
        let statement = Statement::new(sql).bind(self.file.invoice_count).bind(RECEIVABLE_ACCOUNT);
        parse_first_row(&client.session(&self.session_id).query(&[statement]).await?.results)
    }

    /// Resolves requests before the engine prunes their keys and workflows. `phase`, from 0 to 1, spreads the ledgers
    /// over the interval.
    pub async fn resolve_periodically(&self, client: &Client, phase: f64) -> Infallible {
        tokio::time::sleep(RESOLVE_INTERVAL.mul_f64(phase)).await;
        loop {
            tokio::time::sleep(RESOLVE_INTERVAL).await;
            // After an error the requests stay in the history, for the next call or the audit.
            drop(Box::pin(self.resolve_requests(client, Duration::ZERO)).await);
        }
    }

    /// Repeats the requests with an unknown outcome, and adds the steps of the workflows that finish within
    /// `workflow_timeout`. It is cancel safe, but calls must not overlap.
    pub async fn resolve_requests(&self, client: &Client, workflow_timeout: Duration) -> anyhow::Result<()> {
        let requests = self.history.lock().unresolved_requests.clone();
        let repeat_request = async |(key, request): (Uuid, LedgerRequest)| {
            if !matches!(request.operation, Operation::QueryBalance | Operation::QueryReport) {
                self.send_with_key(client, request).await?;
            }
            self.history.lock().unresolved_requests.remove(&key);
            anyhow::Ok(())
        };
        stream::iter(requests).map(Ok).try_for_each_concurrent(CONCURRENT_REQUEST_COUNT, repeat_request).await?;

        let (workflows, session) = (self.history.lock().workflows.clone(), client.session(&self.session_id));
        let is_running = |workflow: &Workflow| matches!(workflow.status.as_str(), "running" | "waiting");
        let read_workflow = async |(key, operation): (Uuid, Operation)| {
            let mut workflow = session.get_workflow(&key.to_string()).await?;
            if is_running(&workflow) && !workflow_timeout.is_zero() {
                workflow = session.wait_for_workflow(&key.to_string(), workflow_timeout).await?;
            }
            if !is_running(&workflow) {
                self.history.lock().workflows.remove(&key);
                self.record_check(operation, self.record_workflow(operation, workflow));
            }
            anyhow::Ok(())
        };
        stream::iter(workflows).map(Ok).try_for_each_concurrent(CONCURRENT_REQUEST_COUNT, read_workflow).await
    }

    fn record_workflow(&self, operation: Operation, workflow: Workflow) -> anyhow::Result<()> {
        let Workflow { id, status, output, error, .. } = workflow;
        ensure!(status == "completed", "workflow {id} is {status}: {error}");
        for results in serde_json::from_value::<ScriptOutput>(output)?.results {
            self.record_reply(operation, &results, 0)?;
            if let Operation::ScheduledInvoice { wake_at, .. } = operation {
                let [_, executed_at_ms]: [i64; 2] = parse_first_row(&results)?;
                let delay_ms = executed_at_ms - wake_at.as_millisecond();
                ensure!(delay_ms >= 0, "the timer of workflow {id} fired {} ms early", -delay_ms);
                self.history.lock().timer_delays.push(Duration::from_millis(delay_ms as u64));
            }
        }
        Ok(())
    }
}

fn parse_first_row<T: serde::de::DeserializeOwned>(results: &[StatementResult]) -> anyhow::Result<T> {
    let row = results.first().and_then(|result| result.rows.first()).context("the reply has no row")?;
    serde_json::from_value(json!(row)).with_context(|| format!("unexpected row {row:?}"))
}
