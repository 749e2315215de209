//! Sixteen clients withdraw from one balance in interactive transactions, while its owners are killed.

use std::collections::BTreeMap;

use futures::future::join_all;
use quirelog_client::{Error, Session, Statement};
use quirelog_testkit::{TestCluster, wait_until};

use crate::fixture::*;

const CLIENT_COUNT: i64 = 16;
const INITIAL_CENTS: i64 = 24_000;
const KILL_COUNT: i64 = 4;

/// Withdraws until the balance is too low. Returns the balance that each withdrawal read, with its amount. Only the client
/// checks the balance, and it writes the new one itself.
async fn withdraw_all(session: Session, cents: i64) -> Vec<(i64, i64)> {
    let mut withdrawals = Vec::new();
    loop {
        let withdrawal = session.run_transaction(|transaction| async move {
            let balance = transaction.query_value(Statement::new("SELECT cents FROM account")).await?.as_i64().unwrap();
            if balance < cents {
                return Ok::<_, Error>(None);
            }
            transaction.execute(Statement::new("UPDATE account SET cents = ?").bind(balance - cents)).await?;
            transaction
                .defer_statement(Statement::new("INSERT INTO withdrawal VALUES (?, ?)").bind(balance).bind(cents));
            Ok(Some(balance))
        });
        let Some(balance) = withdrawal.await.unwrap() else { return withdrawals };
        withdrawals.push((balance, cents));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn withdrawals_form_one_serial_history_while_owners_are_killed() {
    let mut cluster = TestCluster::start(|_| {}).await.unwrap();
    let session = cluster.client.session("bank");
    execute_sql(&session, "CREATE TABLE withdrawal (balance INTEGER, cents INTEGER)").await;
    execute_sql(&session, &format!("CREATE TABLE account AS SELECT {INITIAL_CENTS} AS cents")).await;
    let clients: Vec<_> = (1..=CLIENT_COUNT).map(|cents| tokio::spawn(withdraw_all(session.clone(), cents))).collect();
    for kill_index in 1..=KILL_COUNT {
        let threshold = INITIAL_CENTS - kill_index * INITIAL_CENTS / (2 * KILL_COUNT);
        let is_due = async || query_value(&session, "SELECT cents FROM account").await.as_i64() < Some(threshold);
        wait_until("the clients withdraw", async || is_due().await.then_some(())).await;
        cluster.kill_node(&get_owner_name(&session).await).unwrap();
        cluster.start_stopped_nodes().unwrap();
        cluster.wait_until_ready().await.unwrap();
    }
    let acknowledged: Vec<_> = join_all(clients).await.into_iter().flat_map(Result::unwrap).collect();
    assert!(cluster.client.get_retry_count() > 0);

    let by_balance: BTreeMap<_, _> = acknowledged.iter().copied().collect();
    assert_eq!(by_balance.len(), acknowledged.len(), "two withdrawals read the same balance");
    let mut balance = INITIAL_CENTS;
    for (&read_balance, cents) in by_balance.iter().rev() {
        assert_eq!(read_balance, balance);
        balance -= cents;
    }
    assert_eq!((balance, query_value(&session, "SELECT cents FROM account").await), (0, 0.into()));
    let expected_rows: Vec<_> = by_balance.iter().rev().map(|(&balance, &cents)| [balance, cents]).collect();
    assert_eq!(query_rows(&session, "SELECT * FROM withdrawal ORDER BY rowid").await, expected_rows);
    assert_verified(&session).await;
}
