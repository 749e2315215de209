//! The forms in which a client can post an invoice, and the SQL that they share.

use std::time::Duration;

use anyhow::{Context as _, ensure};
use quirelog::{Context, Error};
use quirelog_client::{Client, Method, Session, Statement, Workflow};
use rusqlite::params;
use serde::{Deserialize, Serialize};
use serde_json::json;
use uuid::Uuid;

use super::workload::Invoice;

/// The workers in `clients/python` and `clients/typescript` register the same name, and run the same statements.
pub const WORKFLOW_NAME: &str = "post_invoice";
/// No ledger reaches it, so every invoice is posted.
pub const CREDIT_LIMIT: i64 = 1 << 50;
const WORKFLOW_TIMEOUT: Duration = Duration::from_secs(30);

const READ_RECEIVABLE: &str = "SELECT balance FROM account WHERE account_id = 1";
/// It writes what the client has computed from its read, so a lost update voids the run.
const SET_RECEIVABLE: &str = "UPDATE account SET balance = ? WHERE account_id = 1";
const INSERT_INVOICE: &str = "INSERT INTO invoice VALUES (?, ?, ?)";
const INSERT_POSTINGS: &str = "INSERT INTO posting VALUES (1, ?1, ?2), (2, ?1, ?3), (3, ?1, ?4)";
const ADD_TO_BALANCE: &str = "UPDATE account SET balance = balance + ? WHERE account_id = ?";

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum StepKind {
    /// One request with all statements
    Batch,
    /// An interactive transaction of two round trips, which reads a balance, checks a credit limit and writes
    Transaction,
    /// A workflow with that transaction as its only step, started and awaited in one request
    Workflow,
}

#[derive(Serialize, Deserialize)]
pub struct WorkflowInput {
    invoice_id: i64,
    customer_id: i32,
    gross: i64,
    revenue: i64,
    tax: i64,
    credit_limit: i64,
}

/// With `receivable`, it sets that balance instead of adding to it.
pub fn build_statements(invoice: &Invoice, receivable: Option<i64>) -> [Statement; 5] {
    let [gross, revenue, tax] = invoice.compute_postings();
    let add_to_balance = |account_id: i64, amount: i64| Statement::new(ADD_TO_BALANCE).bind(amount).bind(account_id);
    [
        Statement::new(INSERT_INVOICE).bind(invoice.invoice_id).bind(invoice.customer_id).bind(gross),
        Statement::new(INSERT_POSTINGS).bind(invoice.invoice_id).bind(gross).bind(revenue).bind(tax),
        receivable.map_or_else(|| add_to_balance(1, gross), |balance| Statement::new(SET_RECEIVABLE).bind(balance)),
        add_to_balance(2, revenue),
        add_to_balance(3, tax),
    ]
}

pub async fn post_in_transaction(session: &Session, invoice: &Invoice) -> anyhow::Result<()> {
    let key = invoice.idempotency_key.to_string();
    let post = session.run_transaction_with_key(&key, |transaction| async move {
        let balance = transaction.query_value(Statement::new(READ_RECEIVABLE)).await?;
        let receivable = balance.as_i64().context("the balance is not an integer")? + invoice.compute_postings()[0];
        ensure!(receivable <= CREDIT_LIMIT, "the balance {receivable} exceeds the credit limit");
        for statement in build_statements(invoice, Some(receivable)) {
            transaction.defer_statement(statement);
        }
        Ok(())
    });
    post.await
}

pub async fn post_in_workflow(client: &Client, session: &Session, invoice: &Invoice) -> anyhow::Result<()> {
    let ([gross, revenue, tax], Invoice { invoice_id, customer_id, .. }) = (invoice.compute_postings(), *invoice);
    let input = WorkflowInput { invoice_id, customer_id, gross, revenue, tax, credit_limit: CREDIT_LIMIT };
    let workflow = run_workflow(client, session, invoice.idempotency_key, input).await?;
    // The output is the new balance, and no balance is negative.
    ensure!(workflow.output.as_i64() >= Some(gross), "wrong answer {workflow:?}");
    Ok(())
}

/// Runs a workflow whose invoice exceeds its credit limit, and so posts nothing.
pub async fn check_refusal(client: &Client, session: &Session) -> anyhow::Result<()> {
    let input = WorkflowInput { invoice_id: 0, customer_id: 0, gross: 1, revenue: -1, tax: 0, credit_limit: 0 };
    let workflow = run_workflow(client, session, Uuid::now_v7(), input).await?;
    ensure!(workflow.error.to_string().contains("exceeds the credit limit"), "wrong answer {workflow:?}");
    Ok(())
}

async fn run_workflow(client: &Client, session: &Session, id: Uuid, input: WorkflowInput) -> anyhow::Result<Workflow> {
    let query = format!("?wait_ms={}", WORKFLOW_TIMEOUT.as_millis());
    let request = session.build_workflow_request(Method::PUT, &id.to_string(), &query)?;
    Ok(client.call(request.with_body(json!({"name": WORKFLOW_NAME, "input": input})).without_timeout()).await?)
}

/// The workflow in Rust. Returns the new balance of the receivable account.
pub async fn run_invoice_workflow(context: Context, input: WorkflowInput) -> quirelog::Result<i64> {
    let WorkflowInput { invoice_id, customer_id, gross, revenue, tax, credit_limit } = input;
    let post = context.transact("post", |db| {
        let receivable = db.prepare_cached(READ_RECEIVABLE)?.query_row([], |row| row.get::<_, i64>(0))? + gross;
        if receivable > credit_limit {
            return Err(Error::new(format!("the balance {receivable} exceeds the credit limit")));
        }
        db.prepare_cached(INSERT_INVOICE)?.execute(params![invoice_id, customer_id, gross])?;
        db.prepare_cached(INSERT_POSTINGS)?.execute([invoice_id, gross, revenue, tax])?;
        db.prepare_cached(SET_RECEIVABLE)?.execute([receivable])?;
        db.prepare_cached(ADD_TO_BALANCE)?.execute([revenue, 2])?;
        db.prepare_cached(ADD_TO_BALANCE)?.execute([tax, 3])?;
        Ok(receivable)
    });
    post.await
}
