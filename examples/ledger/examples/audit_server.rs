//! The serving process for the black-box audit in `tools/audit/`: the ledger application, plus workflows whose external
//! calls, messages and timers the audit can observe. It connects to any address in their input: use it only in tests.

use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use ledger::services::{FlakyBank, LogMailer};
use quirelog::jiff::Timestamp;
use quirelog::workflow::{RetryPolicy, Schedule};
use quirelog::{Context, Error, Result};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

#[global_allocator]
static ALLOCATOR: quirelog::Allocator = quirelog::Allocator;

const BANK_POLICY: RetryPolicy = RetryPolicy {
    max_attempts: 1_000,
    initial_backoff: Duration::from_millis(10),
    max_backoff: Duration::from_millis(200),
    attempt_timeout: Duration::from_secs(2),
};

#[derive(Serialize, Deserialize)]
struct Payments {
    bank_address: String,
    target_ledger: String,
    payment_index: u32,
    payment_count: u32,
    notices_per_payment: u32,
}

/// Reserves, pays, confirms and announces one payment, then continues as new with the next.
async fn make_payments(context: Context, payments: Payments) -> Result<()> {
    let (workflow_id, payment_index) = (context.workflow_id(), payments.payment_index);
    let recorded_value = context.random_u64().await.to_string();
    // A reservation that is lost and executed again draws another nonce, which the bank or the target then sees.
    let nonce: String = context
        .transact("reserve", |db| {
            let insert = "INSERT INTO payments VALUES (?1, ?2, ?3, hex(randomblob(8)), NULL) RETURNING nonce";
            Ok(db.query_row(insert, (workflow_id, payment_index, &recorded_value), |row| row.get(0))?)
        })
        .await?;
    let payment = json!([workflow_id, payment_index, recorded_value, nonce]);
    let receipt: String = context
        .run_with_policy("pay", BANK_POLICY, async |attempt| {
            let request = json!({"key": attempt.idempotency_key(), "payment": payment});
            request_receipt(&payments.bank_address, &request).await.map_err(|error| Error::new(error.to_string()))
        })
        .await?;
    context
        .transact("confirm", |db| {
            Ok(db.execute("UPDATE payments SET receipt = ?1 WHERE nonce = ?2", (&receipt, &nonce))?)
        })
        .await?;
    for notice_index in 0..payments.notices_per_payment {
        let notice = (workflow_id, payment_index, notice_index, &receipt);
        context.with_session_creation().send(&payments.target_ledger, "record_notice", &notice).await?;
    }
    if payment_index + 1 == payments.payment_count {
        return Ok(());
    }
    context.continue_as_new(&Payments { payment_index: payment_index + 1, ..payments }).await
}

/// Sends one line of JSON. The bank replies with a JSON string, or closes the connection to fail the attempt.
async fn request_receipt(bank_address: &str, request: &Value) -> anyhow::Result<String> {
    let mut stream = TcpStream::connect(bank_address).await?;
    stream.write_all(format!("{request}\n").as_bytes()).await?;
    let mut reply = String::new();
    stream.take(256).read_to_string(&mut reply).await?;
    Ok(serde_json::from_str(&reply)?)
}

async fn record_notice(context: Context, notice: (String, u32, u32, String)) -> Result<usize> {
    let insert = "INSERT INTO notices VALUES (?1, ?2, ?3, ?4, unixepoch('subsec'))";
    context.transact("record", |db| Ok(db.execute(insert, notice.clone())?)).await
}

/// Starts `sql_script` with the input `script` in the session `target`, without waiting for it.
async fn send_script(context: Context, (target, script): (String, Value)) -> Result<()> {
    context.with_session_creation().send(&target, "sql_script", &script).await.map(drop)
}

#[derive(Serialize, Deserialize)]
struct Occurrences {
    cron_expression: String,
    previous_time: Timestamp,
    end_time: Timestamp,
}

/// Records one occurrence of a schedule with the three clocks that the step can read, then continues as new.
async fn record_occurrences(context: Context, occurrences: Occurrences) -> Result<()> {
    let schedule = Schedule::new(&occurrences.cron_expression, "UTC")?;
    let occurrence = context.sleep_until_next("occurrence", &schedule, occurrences.previous_time).await?;
    let workflow_time = context.now().await;
    context
        .transact("record", |db| {
            let insert = "INSERT INTO occurrences VALUES (?1 / 1e3, ?2 / 1e3, unixepoch('subsec'), ?3 / 1e3)";
            Ok(db.execute(insert, [occurrence, workflow_time, Timestamp::now()].map(Timestamp::as_millisecond))?)
        })
        .await?;
    if occurrence >= occurrences.end_time {
        return Ok(());
    }
    context.continue_as_new(&Occurrences { previous_time: occurrence, ..occurrences }).await
}

fn main() -> ExitCode {
    ledger::create_app(Arc::new(FlakyBank::default()), Arc::new(LogMailer))
        .workflow("make_payments", make_payments)
        .workflow("record_notice", record_notice)
        .workflow("send_script", send_script)
        .workflow("record_occurrences", record_occurrences)
        .serve()
}
