//! Starts a temporary cluster whose serving processes are this binary, and drives the workflows over HTTP.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use quirelog::jiff::{Timestamp, ToSpan};
use quirelog_client::{Client, Method, Session, Statement};
use quirelog_dev::{DevOptions, LocalCluster, Role, find_quirelog_binary};
use serde_json::{Value, json};

const TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

#[tokio::main]
pub async fn run_demo() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let options = DevOptions { server_binary: Some(std::env::current_exe()?), ..DevOptions::new(directory.path()) };
    let mut cluster = LocalCluster::start(&options, &find_quirelog_binary()?).await?;
    println!("Started a cluster of {} processes.", cluster.nodes().len());
    let result = tokio::select! {
        result = tokio::time::timeout(TIMEOUT, show_workflows(&mut cluster)) => result.context("the demo timed out")?,
        result = tokio::signal::ctrl_c() => Ok(result?),
    };
    cluster.stop().await?;
    result
}

async fn show_workflows(cluster: &mut LocalCluster) -> Result<()> {
    let client = Client::new(cluster.list_nodes(Role::Server).into_iter().map(|node| node.url))?;
    let (acme, holding) = (client.session("acme"), client.session("holding"));
    println!("\nOpening the ledgers acme and holding.");
    for ledger in [&acme, &holding] {
        ledger.start_workflow("open", "open_ledger", json!({ "capital_cents": 5_000_000 })).await?;
        print_result(&client, ledger, "open").await?;
    }

    println!("\nAn invoice whose customer pays after the first reminder.");
    let invoice = json!({ "customer": "ada@example.com", "amount_cents": 120_000, "payment_term_seconds": 1 });
    acme.start_workflow("invoice-1", "collect_invoice", invoice).await?;
    while !read_journal(&client, &acme, "invoice-1").await?.iter().any(|entry| entry["kind"] == "run") {
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    acme.signal_workflow("invoice-1", "paid", Value::Null).await?;
    print_result(&client, &acme, "invoice-1").await?;

    println!("\nReconciliation against a bank that fails two requests out of three.");
    acme.start_workflow("reconcile-1", "reconcile", json!("opening")).await?;
    print_result(&client, &acme, "reconcile-1").await?;

    println!("\nA large transfer from acme to holding waits for approval.");
    acme.start_workflow("transfer-1", "transfer", json!({ "target_ledger": "holding", "amount_cents": 2_000_000 }))
        .await?;
    let owner = acme.get_status().await?.owner.context("acme has no owner")?;
    cluster.kill_node(&owner)?;
    println!("Killed {owner}, which was running it. Approving the transfer.");
    acme.signal_workflow("transfer-1", "approval", json!({ "approver": "Grace", "is_approved": true })).await?;
    print_result(&client, &acme, "transfer-1").await?;

    println!("\nThe month-end close catches up on last month and reports to holding.");
    let closed_until = Timestamp::now().in_tz("UTC")?.first_of_month()?.checked_sub(1.day())?.timestamp();
    let plan = json!({ "time_zone": "UTC", "parent_ledger": "holding", "closed_until": closed_until });
    acme.start_workflow("month-end", "close_months", plan).await?;
    while read_rows(&holding, "SELECT * FROM subsidiary_results").await?.is_empty() {
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    println!("  holding received {}", json!(read_rows(&holding, "SELECT * FROM subsidiary_results").await?));
    let next_close = loop {
        let workflow: Value = client.call(acme.build_workflow_request(Method::GET, "month-end", "")?).await?;
        match workflow["wake_at"].as_str() {
            Some(wake_at) => break wake_at.to_string(),
            None => tokio::time::sleep(POLL_INTERVAL).await,
        }
    };
    println!("  the workflow now sleeps until {next_close}");

    for ledger in [&acme, &holding] {
        println!("\nBalances of {}, in cents:", ledger.id());
        for row in read_rows(ledger, "SELECT name, balance_cents FROM accounts WHERE balance_cents != 0").await? {
            println!("  {:<18} {:>10}", row[0].as_str().unwrap_or_default(), row[1].to_string());
        }
    }
    Ok(())
}

/// Waits for a workflow to complete, and prints its journal and output.
async fn print_result(client: &Client, ledger: &Session, workflow_id: &str) -> Result<()> {
    let workflow = ledger.wait_for_workflow(workflow_id, TIMEOUT).await?;
    for entry in read_journal(client, ledger, workflow_id).await? {
        let get_text = |field: &str| entry[field].as_str().unwrap_or_default();
        let result =
            entry["error"].as_str().map_or_else(|| entry["output"].to_string(), |error| format!("error: {error}"));
        println!("  {:<9} {:<17} {result:.90}", get_text("kind"), get_text("name"));
    }
    ensure!(workflow.status == "completed", "workflow {workflow_id} is {}: {}", workflow.status, workflow.error);
    println!("  {}/{workflow_id} completed with {}", ledger.id(), workflow.output);
    Ok(())
}

async fn read_journal(client: &Client, ledger: &Session, workflow_id: &str) -> Result<Vec<Value>> {
    let mut journal: Value = client.call(ledger.build_workflow_request(Method::GET, workflow_id, "/journal")?).await?;
    Ok(serde_json::from_value(journal["entries"].take())?)
}

async fn read_rows(ledger: &Session, sql: &str) -> Result<Vec<Vec<Value>>> {
    let reply = ledger.query(&[Statement::new(sql)]).await?;
    Ok(reply.results.into_iter().flat_map(|result| result.rows).collect())
}
