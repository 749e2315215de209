//! The application on a cluster of real processes. It needs the `quirelog` binary of the same build.

use std::process::Command;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::time::Duration;

use anyhow::Result;
use futures::future::try_join_all;
use quirelog_client::{Client, Session, Statement};
use quirelog_dev::{DevOptions, LocalCluster, Role, Signal, find_quirelog_binary};
use serde_json::{Value, json};
use tempfile::TempDir;

const LEDGER_BINARY: &str = env!("CARGO_BIN_EXE_ledger");
const LEDGER_COUNT: usize = 8;
pub const CAPITAL_CENTS: i64 = 1_000_000_000;
pub const TIMEOUT: Duration = Duration::from_secs(120);

pub async fn start_cluster() -> Result<(LocalCluster, Vec<Session>, TempDir)> {
    let directory = tempfile::tempdir()?;
    let options = DevOptions {
        server_binary: Some(LEDGER_BINARY.into()),
        wrapper: ["env", "QUIRELOG_LOG=warn,ledger=info"].map(String::from).into(),
        ..DevOptions::new(directory.path())
    };
    let cluster = LocalCluster::start(&options, &find_quirelog_binary()?).await?;
    let client = Client::new(cluster.list_nodes(Role::Server).into_iter().map(|node| node.url))?;
    let ledgers: Vec<_> = (0..LEDGER_COUNT).map(|index| client.session(format!("ledger-{index}"))).collect();
    for ledger in &ledgers {
        run_workflow(ledger, "open", "open_ledger", json!({ "capital_cents": CAPITAL_CENTS })).await?;
    }
    Ok((cluster, ledgers, directory))
}

pub async fn run_workflow(ledger: &Session, id: &str, name: &str, input: Value) -> Result<()> {
    ledger.start_workflow(id, name, input).await?;
    let workflow = ledger.wait_for_workflow(id, TIMEOUT).await?;
    assert_eq!(workflow.status, "completed", "{workflow:?}");
    Ok(())
}

pub async fn query_row(ledger: &Session, sql: &str) -> Result<Value> {
    Ok(json!(ledger.query(&[Statement::new(sql)]).await?.results[0].rows[0]))
}

#[tokio::test(flavor = "multi_thread")]
async fn transfers_conserve_money_and_post_once_while_servers_are_killed_and_paused() -> Result<()> {
    let (mut cluster, ledgers, _directory) = start_cluster().await?;
    let (completed_count, is_stopped) = (AtomicU32::new(0), AtomicBool::new(false));

    // Returns each completed transfer as (source index, target index, amount).
    let send_transfers = async |worker_index: usize| {
        let mut transfers = Vec::new();
        while !is_stopped.load(Ordering::Relaxed) {
            let source = worker_index % LEDGER_COUNT;
            let target = (source + 1 + transfers.len() % (LEDGER_COUNT - 1)) % LEDGER_COUNT;
            let amount_cents = (1 + worker_index * 100 + transfers.len() % 97) as i64;
            let input = json!({ "target_ledger": ledgers[target].id(), "amount_cents": amount_cents });
            run_workflow(&ledgers[source], &format!("{worker_index}-{}", transfers.len()), "transfer", input).await?;
            transfers.push((source, target, amount_cents));
            completed_count.fetch_add(1, Ordering::Relaxed);
        }
        anyhow::Ok(transfers)
    };
    let wait_for_progress = async || {
        let target_count = completed_count.load(Ordering::Relaxed) + 100;
        while completed_count.load(Ordering::Relaxed) < target_count {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    let inject_faults = async {
        for (round, ledger) in ledgers.iter().enumerate().take(6) {
            wait_for_progress().await;
            let owner = ledger.get_status().await?.owner.expect("the ledger has an owner");
            let is_pause = round % 3 == 2;
            if is_pause {
                cluster.signal_node(&owner, Signal::STOP)?
            } else {
                cluster.kill_node(&owner)?
            }
            run_workflow(ledger, "probe", "sql_script", json!({ "steps": [] })).await?;
            if is_pause {
                cluster.signal_node(&owner, Signal::CONT)?
            } else {
                cluster.start_node(&owner)?
            }
            cluster.wait_until_ready().await?;
        }
        wait_for_progress().await;
        is_stopped.store(true, Ordering::Relaxed);
        anyhow::Ok(())
    };
    let load = async { tokio::try_join!(try_join_all((0..2 * LEDGER_COUNT).map(send_transfers)), inject_faults) };
    let (transfers, ()) = tokio::time::timeout(TIMEOUT, load).await??;

    let mut expected_cash_and_entry_counts = [(CAPITAL_CENTS, 1); LEDGER_COUNT];
    for (source, target, amount_cents) in transfers.into_iter().flatten() {
        for (index, change_cents) in [(source, -amount_cents), (target, amount_cents)] {
            expected_cash_and_entry_counts[index].0 += change_cents;
            expected_cash_and_entry_counts[index].1 += 1;
        }
    }
    let sql = "SELECT (SELECT balance_cents FROM accounts WHERE name = 'cash'), count(*), count(DISTINCT description) FROM entries";
    for (ledger, (cash_cents, entry_count)) in ledgers.iter().zip(expected_cash_and_entry_counts) {
        assert_eq!(query_row(ledger, sql).await?, json!([cash_cents, entry_count, entry_count]), "{}", ledger.id());
    }
    eprintln!("{completed_count:?} transfers");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn long_sleep_survives_a_crash_of_every_process() -> Result<()> {
    let (mut cluster, ledgers, _directory) = start_cluster().await?;
    let invoice = json!({ "customer": "ada@example.com", "amount_cents": 700, "payment_term_seconds": 35 * 86_400 });
    ledgers[0].start_workflow("invoice", "collect_invoice", invoice).await?;
    while ledgers[0].get_workflow("invoice").await?.status != "waiting" {}
    let wake_sql = "SELECT wake_at_ms FROM _quirelog_workflows WHERE id = 'invoice'";
    let wake_at_ms = query_row(&ledgers[0], wake_sql).await?;

    for node in cluster.nodes().to_vec() {
        cluster.kill_node(&node.name)?;
    }
    cluster.start_stopped_nodes()?;
    cluster.wait_until_ready().await?;
    assert_eq!(query_row(&ledgers[0], wake_sql).await?, wake_at_ms);
    ledgers[0].signal_workflow("invoice", "paid", Value::Null).await?;
    let workflow = ledgers[0].wait_for_workflow("invoice", TIMEOUT).await?;
    assert_eq!(workflow.output, json!({ "paid": { "reminder_count": 0 } }));
    Ok(())
}

#[test]
fn demo_runs_to_its_final_balances() -> Result<()> {
    let output = Command::new(LEDGER_BINARY).arg("demo").output()?;
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let words = String::from_utf8(output.stdout)?.split_whitespace().collect::<Vec<_>>().join(" ");
    assert!(words.contains("Balances of holding, in cents: cash 7000000"), "{words}");
    Ok(())
}
