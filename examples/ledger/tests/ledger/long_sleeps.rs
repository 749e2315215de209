//! Weeks pass for a cluster of real processes: each restart sets the serving processes' clocks further ahead.

use anyhow::Result;
use quirelog_testkit::wait_until;
use serde_json::{Value, json};

use crate::cluster::*;

#[tokio::test(flavor = "multi_thread")]
async fn long_sleep_survives_a_crash_of_every_process() -> Result<()> {
    let (mut cluster, ledgers) = start_cluster().await?;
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

#[tokio::test(flavor = "multi_thread")]
async fn timer_of_35_days_fires_once_and_not_early_across_restarts_of_everything() -> Result<()> {
    let (mut cluster, ledgers) = start_cluster().await?;
    let ledger = &ledgers[0];
    start_invoice(ledger, "long", 35 * DAY).await?;
    // Its reminder shows that the session was woken shortly before the other deadline.
    start_invoice(ledger, "short", 34 * DAY).await?;
    let count_expiries = async || {
        wait_for_status(ledger, "long", "waiting").await;
        let sql = "SELECT count(*) FROM _quirelog_workflow_journal JOIN _quirelog_workflows \
            ON position >> 24 = journal_key WHERE id = 'long' AND kind = 'sleep'";
        query_row(ledger, sql).await
    };

    restart_cluster(&mut cluster, LEDGER_BINARY, 35 * DAY - DAY / 24).await?;
    wait_for_mail(&cluster, "short").await;
    assert_eq!((count_expiries().await?, count_mails(&cluster, "long")), (json!([0]), 0));

    restart_cluster(&mut cluster, LEDGER_BINARY, 35 * DAY).await?;
    wait_for_mail(&cluster, "long").await;
    restart_cluster(&mut cluster, LEDGER_BINARY, 36 * DAY).await?;
    assert_eq!((count_expiries().await?, count_mails(&cluster, "long")), (json!([1]), 1));
    ledger.signal_workflow("long", "paid", Value::Null).await?;
    assert_eq!(ledger.wait_for_workflow("long", TIMEOUT).await?.output, json!({ "paid": { "reminder_count": 1 } }));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn idle_ledger_closes_each_month_in_order_and_prunes_finished_workflows() -> Result<()> {
    let (mut cluster, ledgers) = start_cluster().await?;
    let [ledger, parent, idle_ledger, ..] = &ledgers[..] else { unreachable!("there are eight ledgers") };
    let plan = json!({ "time_zone": "Europe/Oslo", "parent_ledger": parent.id(), "jitter_seconds": 60 });
    ledger.start_workflow("months", "close_months", plan).await?;
    wait_for_status(ledger, "months", "waiting").await;
    start_invoice(ledger, "voided", 400 * DAY).await?;
    let idle_lsn = idle_ledger.get_status().await?.lsn;

    // Any 95 days contain at least three month ends.
    restart_cluster(&mut cluster, LEDGER_BINARY, 95 * DAY).await?;
    let sql = "SELECT count(*), count(DISTINCT period), group_concat(period ORDER BY rowid) \
        = group_concat(period ORDER BY period), sum(profit_cents) FROM subsidiary_results WHERE rowid <= 3";
    let results = wait_until("three months are consolidated", async || {
        query_row(parent, sql).await.ok().filter(|row| row[0] == 3)
    });
    // The invoice, and three times the bank's fee and interest.
    assert_eq!(results.await, json!([3, 3, 1, 700 - 3 * 1_300]));

    // The status route does not open the session.
    let is_pruned = async || idle_ledger.get_status().await.ok().filter(|status| status.lsn > idle_lsn);
    wait_until("the idle ledger is pruned", is_pruned).await;
    assert_eq!(idle_ledger.get_workflow("open").await.unwrap_err().code(), Some("not_found"));

    ledger.cancel_workflow("voided").await?;
    wait_for_status(ledger, "voided", "cancelled").await;
    assert_eq!(query_row(ledger, "SELECT balance_cents FROM accounts WHERE name = 'receivables'").await?, json!([0]));
    Ok(())
}
