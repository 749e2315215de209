//! Timers, signals, external calls and transfers on real processes, while steps are lost before they become durable
//! and under the fault harness's random faults.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Result;
use futures::future::try_join_all;
use jiff::Timestamp;
use quirelog_client::{Client, Method, Session};
use quirelog_dev::{LocalCluster, Role, Signal};
use quirelog_harness::random_faults::inject_faults;
use quirelog_harness::report::Report;
use quirelog_testkit::TestCluster;
use serde_json::{Value, json};

use crate::cluster::*;

const WORKER_COUNT: usize = 96;
const FAULT_ROUND_COUNT: usize = 4;
/// Longer than the payment term, so that the timers of all unpaid invoices expire while nothing can become durable.
const STORE_PAUSE: Duration = Duration::from_millis(1300);

/// Lets the owners run ahead of the paused store nodes, then kills both, which loses those steps.
async fn lose_steps_in_flight(cluster: &mut LocalCluster, round: usize) -> Result<()> {
    let stores = cluster.list_nodes(Role::Store);
    stores.iter().try_for_each(|store| cluster.signal_node(&store.name, Signal::STOP))?;
    tokio::time::sleep(STORE_PAUSE).await;
    cluster.kill_node(&format!("server-{}", round % 3))?;
    stores.iter().try_for_each(|store| cluster.kill_node(&store.name))?;
    cluster.start_stopped_nodes()?;
    cluster.wait_until_ready().await
}

/// Checks the timers of an invoice that nobody pays, and returns the idempotency keys of its reminders.
async fn run_unpaid_invoice(client: &Client, ledger: &Session, id: &str) -> Result<Vec<String>> {
    let invoice = json!({ "customer": "ada@example.com", "amount_cents": 1, "payment_term_seconds": 1 });
    run_workflow(ledger, id, "collect_invoice", invoice).await?;
    let journal: Value = client.call(ledger.build_workflow_request(Method::GET, id, "/journal")?).await?;
    let list_fields = |kind: &str, field: &str| -> Vec<String> {
        let entries = journal["entries"].as_array().into_iter().flatten().filter(|entry| entry["kind"] == kind);
        entries.map(|entry| entry[field].as_str().expect("the field is text").to_owned()).collect()
    };
    let (deadlines, wake_times) = (list_fields("timer", "output"), list_fields("sleep", "committed_at"));
    assert_eq!((deadlines.len(), wake_times.len()), (4, 4), "{journal}");
    for (deadline, wake_time) in deadlines.iter().zip(&wake_times) {
        assert!(wake_time.parse::<Timestamp>()? >= deadline.parse()?, "a timer fired early: {journal}");
    }
    let keys = list_fields("run_key", "output");
    assert_eq!(keys.len(), 3, "{journal}");
    Ok(keys)
}

/// Only the signal can end this workflow within the timeout.
async fn run_paid_invoice(ledger: &Session, id: &str) -> Result<()> {
    let invoice = json!({ "customer": "ada@example.com", "amount_cents": 1, "payment_term_seconds": 35 * 86_400 });
    ledger.start_workflow(id, "collect_invoice", invoice).await?;
    ledger.signal_workflow(id, "paid", Value::Null).await?;
    assert_eq!(ledger.wait_for_workflow(id, TIMEOUT).await?.output, json!({ "paid": { "reminder_count": 0 } }));
    Ok(())
}

/// Runs workflows until `apply_faults` returns, and checks them. It gets the number of paid invoices so far.
async fn check_workflows_under_faults(
    timeout: Duration,
    apply_faults: impl AsyncFnOnce(&mut TestCluster, &Cell<i64>) -> Result<()>,
) -> Result<()> {
    let (mut cluster, ledgers) = start_cluster().await?;
    let client = cluster.client.clone();
    try_join_all(ledgers.iter().map(|ledger| start_invoice(ledger, ledger.id(), 35 * DAY))).await?;
    let (unpaid_count, paid_count, is_stopped) = (Cell::new(0), Cell::new(0), Cell::new(false));

    let run_worker = async |worker_index: usize| {
        let ledger = &ledgers[worker_index % ledgers.len()];
        let mut keys = Vec::new();
        for id in (0..).map(|index| format!("{worker_index}-{index}")).take_while(|_| !is_stopped.get()) {
            if worker_index < ledgers.len() {
                run_paid_invoice(ledger, &id).await?;
                let input =
                    json!({ "target_ledger": ledgers[(worker_index + 1) % ledgers.len()].id(), "amount_cents": 5 });
                run_workflow(ledger, &format!("{id}-transfer"), "transfer", input).await?;
                paid_count.update(|count| count + 1);
            } else {
                keys.extend(run_unpaid_invoice(&client, ledger, &id).await?);
                unpaid_count.update(|count| count + 1);
            }
        }
        anyhow::Ok(keys)
    };
    let faults = async {
        apply_faults(&mut cluster, &paid_count).await?;
        is_stopped.set(true);
        anyhow::Ok(())
    };
    let load = async { tokio::try_join!(try_join_all((0..WORKER_COUNT).map(run_worker)), faults) };
    let (journaled_keys, ()) = tokio::time::timeout(timeout, load).await??;

    // Keys are random, so a mail that was sent before its key was durable would carry a key that no journal has.
    let mailed_keys: BTreeSet<_> = read_sent_mails(&cluster)?.into_iter().map(|(_, key)| key).collect();
    assert_eq!(mailed_keys, journaled_keys.into_iter().flatten().collect());
    let sql = "SELECT (SELECT balance_cents FROM accounts WHERE name = 'cash'), count(*) FROM entries";
    let rows = try_join_all(ledgers.iter().map(|ledger| query_row(ledger, sql))).await?;
    let sum_column = |index: usize| rows.iter().filter_map(|row| row[index].as_i64()).sum::<i64>();
    let ledger_count = ledgers.len() as i64;
    assert_eq!(sum_column(0), ledger_count * CAPITAL_CENTS + paid_count.get());
    assert_eq!(sum_column(1), 2 * ledger_count + 2 * unpaid_count.get() + 4 * paid_count.get());
    eprintln!("{} unpaid invoices, {} paid invoices and transfers", unpaid_count.get(), paid_count.get());

    // The invoices that slept through all faults have sent no mail yet, or `mailed_keys` would have had its key.
    restart_cluster(&mut cluster, LEDGER_BINARY, 35 * DAY).await?;
    for ledger in &ledgers {
        wait_for_mail(&cluster, ledger.id()).await;
        ledger.signal_workflow(ledger.id(), "paid", Value::Null).await?;
        let workflow = ledger.wait_for_workflow(ledger.id(), TIMEOUT).await?;
        assert_eq!(workflow.output, json!({ "paid": { "reminder_count": 1 } }));
        assert_eq!(count_mails(&cluster, ledger.id()), 1);
    }
    Ok(())
}

async fn check_workflows_under_random_faults(duration: Duration) -> Result<()> {
    let report = Report::default();
    let apply_faults = async |cluster: &mut TestCluster, _: &Cell<i64>| inject_faults(cluster, duration, &report).await;
    check_workflows_under_faults(duration + 2 * TIMEOUT, apply_faults).await?;
    eprintln!("{report}");
    assert!(report.has_passed());
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn workflows_keep_their_guarantees_when_unacknowledged_steps_are_lost() -> Result<()> {
    check_workflows_under_faults(2 * TIMEOUT, async |cluster, paid_count| {
        for round in 0..FAULT_ROUND_COUNT {
            let target_count = paid_count.get() + 20;
            while paid_count.get() < target_count {
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
            lose_steps_in_flight(cluster, round).await?;
        }
        Ok(())
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn workflows_keep_their_guarantees_under_random_faults() -> Result<()> {
    check_workflows_under_random_faults(Duration::from_secs(6)).await
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "takes over three minutes, in which every kind of fault occurs several times"]
async fn workflows_keep_their_guarantees_under_every_kind_of_fault() -> Result<()> {
    check_workflows_under_random_faults(Duration::from_secs(180)).await
}
