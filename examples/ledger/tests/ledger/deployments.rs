//! Invoices sleep while the serving processes are replaced by the programs in `examples/`.

use std::time::Duration;

use anyhow::Result;
use quirelog_client::{Method, Request, Session};
use quirelog_testkit::{Role, TestCluster, wait_until};
use serde_json::{Value, json};

use crate::cluster::*;

const PAYMENT_TERM: Duration = Duration::from_secs(35 * 86_400);

/// Replaces one serving process at a time.
async fn deploy_release(cluster: &mut TestCluster, name: &str, clock_offset: Duration) -> Result<()> {
    for server in cluster.list_nodes(Role::Server) {
        replace_server(cluster, &server.name, &find_example(name)?, clock_offset)?;
        cluster.wait_until_ready().await?;
    }
    Ok(())
}

/// The steps of invoice `id` that posted an entry, in order.
async fn list_posted_steps(ledger: &Session, id: &str) -> Result<Value> {
    let sql = format!(
        "SELECT group_concat(replace(description, ' {id}', ''), ' ' ORDER BY id) FROM entries \
         WHERE description LIKE '% {id}'"
    );
    Ok(query_row(ledger, &sql).await?[0].take())
}

async fn pay_invoice(ledger: &Session, id: &str) -> Result<Value> {
    ledger.signal_workflow(id, "paid", Value::Null).await?;
    Ok(ledger.wait_for_workflow(id, TIMEOUT).await?.output)
}

async fn list_paused_sessions(cluster: &TestCluster) -> Result<Vec<Value>> {
    let page: Value = cluster.client.call(Request::new(Method::GET, "/v1/sessions?workflows=paused")).await?;
    Ok(page["sessions"].as_array().into_iter().flatten().map(|session| session["id"].clone()).collect())
}

#[tokio::test(flavor = "multi_thread")]
async fn invoice_that_sleeps_through_a_deployment_with_a_marker_finishes_on_the_old_path() -> Result<()> {
    let (mut cluster, ledgers) = start_cluster().await?;
    let ledger = &ledgers[0];
    start_invoice(ledger, "old", PAYMENT_TERM).await?;
    deploy_release(&mut cluster, "tax_with_marker", Duration::ZERO).await?;
    start_invoice(ledger, "new", PAYMENT_TERM).await?;

    restart_cluster(&mut cluster, find_example("tax_with_marker")?, PAYMENT_TERM).await?;
    for (id, expected_steps) in [("old", "issue record_payment"), ("new", "post_tax issue record_payment")] {
        wait_for_mail(&cluster, id).await;
        assert_eq!(pay_invoice(ledger, id).await?, json!({ "paid": { "reminder_count": 1 } }));
        assert_eq!(list_posted_steps(ledger, id).await?, expected_steps);
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn invoice_that_sleeps_through_a_deployment_without_a_marker_pauses_until_it_is_fixed() -> Result<()> {
    let (mut cluster, ledgers) = start_cluster().await?;
    let ledger = &ledgers[0];
    start_invoice(ledger, "old", PAYMENT_TERM).await?;
    deploy_release(&mut cluster, "tax_without_marker", Duration::ZERO).await?;
    assert!(list_paused_sessions(&cluster).await?.is_empty());

    restart_cluster(&mut cluster, find_example("tax_without_marker")?, PAYMENT_TERM).await?;
    let is_listed = async || list_paused_sessions(&cluster).await.ok().filter(|ids| ids == &[ledger.id()]);
    wait_until("the ledger is listed as having a paused workflow", is_listed).await;
    let mismatch = r#"replay mismatch at journal index 0: the journal has transact "issue", but the code expects transact "post_tax""#;
    assert_eq!(ledger.get_workflow("old").await?.error, mismatch);
    // A signal is kept, and a resume without a fix pauses again.
    ledger.signal_workflow("old", "paid", Value::Null).await?;
    ledger.resume_workflow("old").await?;
    assert_eq!(wait_for_status(ledger, "old", "paused").await.error, mismatch);
    assert_eq!((list_posted_steps(ledger, "old").await?, count_mails(&cluster, "old")), (json!("issue"), 0));

    deploy_release(&mut cluster, "tax_with_marker", PAYMENT_TERM).await?;
    wait_for_status(ledger, "old", "completed").await;
    // The payment came after the payment term had ended, so the timeout precedes it.
    assert_eq!(ledger.wait_for_workflow("old", TIMEOUT).await?.output, json!({ "paid": { "reminder_count": 1 } }));
    wait_for_mail(&cluster, "old").await;
    assert_eq!(list_posted_steps(ledger, "old").await?, "issue record_payment");
    assert!(list_paused_sessions(&cluster).await?.is_empty());
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn panic_pauses_only_its_own_workflow() -> Result<()> {
    let (mut cluster, ledgers) = start_cluster().await?;
    let ledger = &ledgers[0];
    deploy_release(&mut cluster, "tax_without_marker", Duration::ZERO).await?;
    start_invoice(ledger, "other", PAYMENT_TERM).await?;
    let invoice = json!({ "customer": "", "amount_cents": 1, "payment_term_seconds": 1 });
    ledger.start_workflow("anonymous", "collect_invoice", invoice).await?;
    assert_eq!(wait_for_status(ledger, "anonymous", "paused").await.error, "panicked: customer is empty");
    assert_eq!(pay_invoice(ledger, "other").await?, json!({ "paid": { "reminder_count": 0 } }));
    assert_eq!(cluster.take_exited_nodes(), []);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn recorded_values_and_concurrent_steps_replay_after_a_restart_of_everything() -> Result<()> {
    let (mut cluster, ledgers) = start_cluster().await?;
    let ledger = &ledgers[0];
    deploy_release(&mut cluster, "card_payments", Duration::ZERO).await?;
    ledger.start_workflow("empty", "take_card_payment", json!(0)).await?;
    assert_eq!(wait_for_status(ledger, "empty", "failed").await.error, "there is nothing to charge");
    let sql = "SELECT count(*) FROM _quirelog_workflow_journal WHERE kind = 'run'";
    assert_eq!(query_row(ledger, sql).await?, json!([2]), "one attempt times out, and one is terminal");

    ledger.start_workflow("card", "take_card_payment", json!(500)).await?;
    let read_description = async || query_row(ledger, "SELECT max(description) FROM entries WHERE id > 1").await.ok();
    let posted =
        wait_until("the payment is posted", async || read_description().await.filter(|row| row[0].is_string()));
    let description = posted.await[0].take();
    restart_cluster(&mut cluster, find_example("card_payments")?, DAY).await?;
    ledger.signal_workflow("card", "capture", Value::Null).await?;
    assert_eq!(ledger.wait_for_workflow("card", TIMEOUT).await?.output, description);
    assert_eq!(query_row(ledger, "SELECT count(*) FROM entries").await?, json!([2]));
    Ok(())
}
