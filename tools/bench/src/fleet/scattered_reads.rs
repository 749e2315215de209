//! Operations on a large ledger whose pages are scattered over its file, each with a check of its result.

use anyhow::ensure;
use quirelog_client::{Session, Statement, StepReply};
use serde_json::{Value, json};
use uuid::Uuid;

use super::ledger_file::{CUSTOMER_COUNT, LedgerFile};

const BATCH_ROW_COUNT: u64 = 1_000;

async fn check_query(session: &Session, sql: &str, expected: Value) -> anyhow::Result<()> {
    let reply = session.query(&[Statement::new(sql)]).await?;
    let actual = json!(reply.results.first().map(|result| &result.rows));
    ensure!(actual == json!([[expected]]), "{sql} returned {actual}, expected {expected}");
    Ok(())
}

fn check_change_count(reply: &StepReply) -> anyhow::Result<()> {
    let change_count: u64 = reply.results.iter().map(|result| result.changes).sum();
    ensure!(change_count == BATCH_ROW_COUNT, "{change_count} rows changed, expected {BATCH_ROW_COUNT}");
    Ok(())
}

/// SQLite counts the entries of the table's smallest index.
pub async fn count_postings(session: &Session, file: &LedgerFile) -> anyhow::Result<()> {
    check_query(session, "SELECT count(*) FROM posting", json!(3 * file.invoice_count)).await
}

pub async fn check_integrity(session: &Session) -> anyhow::Result<()> {
    check_query(session, "PRAGMA integrity_check", json!("ok")).await
}

/// One statement for each invoice, with a random key and a random customer.
pub async fn insert_batch(session: &Session) -> anyhow::Result<()> {
    let build_insert = |_| {
        Statement::new("INSERT INTO invoice VALUES (NULL, ?, ?, 0, 1, 0, '')")
            .bind(Uuid::new_v4().to_string())
            .bind(rand::random_range(1..=CUSTOMER_COUNT))
    };
    check_change_count(&session.transact(&(0..BATCH_ROW_COUNT).map(build_insert).collect::<Vec<_>>()).await?)
}

/// The same rows in a single statement.
pub async fn insert_selected_rows(session: &Session) -> anyhow::Result<()> {
    let keys: Vec<_> = (0..BATCH_ROW_COUNT).map(|_| Uuid::new_v4().to_string()).collect();
    let sql = "INSERT INTO invoice SELECT NULL, value, 1 + abs(random() % ?), 0, 1, 0, '' FROM json_each(?)";
    let statement = Statement::new(sql).bind(CUSTOMER_COUNT).bind(json!(keys).to_string());
    check_change_count(&session.transact(&[statement]).await?)
}

/// The rows are adjacent, and their index entries are not.
pub async fn delete_oldest_postings(session: &Session) -> anyhow::Result<()> {
    let statement = Statement::new(format!("DELETE FROM posting WHERE id <= {BATCH_ROW_COUNT}"));
    check_change_count(&session.transact(&[statement]).await?)
}

pub async fn vacuum_ledger(session: &Session) -> anyhow::Result<()> {
    session.run_maintenance("vacuum").await?;
    check_query(session, "PRAGMA freelist_count", json!(0)).await
}
