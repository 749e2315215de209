//! Transfers while serving processes fail, and the demo.

use std::process::Command;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::time::Duration;

use anyhow::Result;
use futures::future::try_join_all;
use quirelog_client::{Client, Method, Request};
use quirelog_testkit::{Role, Signal, wait_until};
use serde_json::json;

use crate::cluster::*;

#[tokio::test(flavor = "multi_thread")]
async fn transfers_conserve_money_and_post_once_while_servers_are_killed_and_paused() -> Result<()> {
    let (mut cluster, ledgers) = start_cluster().await?;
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
async fn owner_that_crashes_around_a_message_or_an_external_call_posts_once() -> Result<()> {
    let (mut cluster, ledgers) = start_cluster().await?;
    let [source, target, ..] = &ledgers[..] else { unreachable!("there are eight ledgers") };
    let transfer = json!({ "target_ledger": target.id(), "amount_cents": 5 });
    for (point, name, input) in [
        ("outbox.before_send", "transfer", transfer.clone()),
        ("outbox.before_acknowledge", "transfer", transfer),
        ("workflow.before_attempt", "reconcile", json!("2030-01")),
    ] {
        // Slots move after a restart, so any process may be the one that reaches the point.
        let request = Request::new(Method::PUT, "/_fault_points").with_body(json!({ point: "crash" }));
        for server in cluster.list_nodes(Role::Server) {
            Client::new([server.url])?.send(request.clone()).await?;
        }
        let workflow = run_workflow(source, point, name, input);
        let restart = async {
            wait_until("a serving process crashes", async || cluster.take_exited_nodes().pop()).await;
            restart_cluster(&mut cluster, LEDGER_BINARY, Duration::ZERO).await
        };
        tokio::try_join!(workflow, restart)?;
    }
    let sql = "SELECT (SELECT balance_cents FROM accounts WHERE name = 'cash'), count(*) FROM entries";
    assert_eq!(query_row(source, sql).await?, json!([CAPITAL_CENTS - 10 - 1_300, 5]));
    assert_eq!(query_row(target, sql).await?, json!([CAPITAL_CENTS + 10, 3]));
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

#[test]
fn demo_help_prints_usage_and_starts_no_cluster() -> Result<()> {
    let output = Command::new(LEDGER_BINARY).args(["demo", "--help"]).output()?;
    let text = String::from_utf8(output.stdout)?;
    assert!(output.status.success() && text.contains("Usage: ledger demo") && !text.contains("Started"), "{text}");
    Ok(())
}
