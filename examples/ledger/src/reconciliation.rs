//! Brings the books into line with the bank's statement.

use std::sync::Arc;
use std::time::Duration;

use quirelog::rusqlite::Connection;
use quirelog::workflow::RetryPolicy;
use quirelog::{Context, Result};

use crate::books::post_signed_entry;
use crate::services::{Bank, BankLine};

const BANK_RETRY_POLICY: RetryPolicy = RetryPolicy {
    max_attempts: 30,
    initial_backoff: Duration::from_millis(200),
    max_backoff: Duration::from_secs(900),
    attempt_timeout: Duration::from_secs(10),
};

/// Posts the lines of the statement for `period` that the books lack, and returns their number.
pub async fn reconcile(context: Context, bank: Arc<dyn Bank>, period: String) -> Result<u32> {
    let fetch_statement = |_| bank.fetch_statement(context.session_id(), &period);
    let lines = context.run_with_policy("fetch_statement", BANK_RETRY_POLICY, fetch_statement).await?;
    context.transact("post_bank_lines", |db| post_missing_lines(db, &lines)).await
}

fn post_missing_lines(db: &Connection, lines: &[BankLine]) -> Result<u32> {
    let mut posted_count = 0;
    for BankLine { reference, amount_cents } in lines {
        if db.prepare_cached("SELECT 1 FROM bank_lines WHERE reference = ?1")?.exists([reference])? {
            continue;
        }
        let other_account = if *amount_cents < 0 { "expenses" } else { "revenue" };
        let entry_id = post_signed_entry(db, reference, "cash", other_account, *amount_cents)?;
        db.prepare_cached("INSERT INTO bank_lines VALUES (?1, ?2)")?.execute((reference, entry_id))?;
        posted_count += 1;
    }
    Ok(posted_count)
}
