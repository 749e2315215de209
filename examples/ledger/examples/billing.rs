use std::process::ExitCode;
use std::time::Duration;

use quirelog::workflow::Attempt;
use quirelog::{App, Context, Error, Migration, Result};

#[derive(serde::Deserialize)]
struct Invoice {
    customer: String,
    cents: i64,
}

async fn collect_invoice(context: Context, invoice: Invoice) -> Result<i64> {
    let invoice_id: i64 = context
        .transact("post", |db| {
            let sql = "INSERT INTO invoice (customer, cents) VALUES (?1, ?2) RETURNING id";
            Ok(db.query_row(sql, (&invoice.customer, invoice.cents), |row| row.get(0))?)
        })
        .await?;

    let payment_term = Duration::from_secs(14 * 86_400);
    while context.wait_for_signal_with_timeout::<()>("paid", payment_term).await?.is_none() {
        context.run("remind", |attempt| send_reminder(&invoice.customer, attempt)).await?;
    }

    context
        .transact("settle", |db| match db.execute("UPDATE invoice SET is_paid = 1 WHERE id = ?1", [invoice_id])? {
            0 => Err(Error::new(format!("invoice {invoice_id} is missing"))),
            _ => Ok(invoice_id),
        })
        .await
}

async fn send_reminder(customer: &str, attempt: Attempt) -> Result<()> {
    println!("reminding {customer} under the key {}", attempt.idempotency_key());
    Ok(())
}

fn main() -> ExitCode {
    let schema = "CREATE TABLE invoice (id INTEGER PRIMARY KEY, customer TEXT, cents INTEGER, is_paid DEFAULT 0)";
    App::new().migration(1, Migration::from_sql(schema)).workflow("collect_invoice", collect_invoice).serve()
}
